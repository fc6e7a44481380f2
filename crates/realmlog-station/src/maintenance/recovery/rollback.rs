//! Asks the other organizations and the archive whether this station has signed something that its state
//! lacks, before a new leader signs without a voter that could reveal a rollback.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use realmlog_archive::{Archive, RollbackProof};
use realmlog_core::VerifiedStation;
use realmlog_protocol::{KeyEpoch, KeyStanding, Rejection, decode};
use realmlog_transport::Link;
use tokio::time::{sleep, timeout};

use super::revocations::CHECKPOINT_CHANNEL;
use crate::errors::{convert_archive_error, convert_check_error};
use crate::machine::{Command, Proposal, SignedCheckpoint};
use crate::node::Node;

const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) fn register_rollback_check(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.consensus.set_rollback_check(Box::new(move || {
        let node = weak_node.upgrade();
        Box::pin(async move { node?.check_for_rollback().await })
    }));
}

impl Node {
    /// Returns the payload that halts the station, if another node or the archive proves a rollback.
    async fn check_for_rollback(&self) -> Option<Bytes> {
        self.read_state().check_operational().ok()?;
        let log_error = |rejection| tracing::error!(%rejection, "cannot check for a rollback");
        let key = self.load_own_key().map_err(log_error).ok()?;
        // The lost commit may have invited an organization that is no partner in this state.
        let records = self.transport.directory().list_organizations();
        let others = records.iter().filter(|it| it.id != self.organization && !it.is_withdrawn());
        let nodes = others.flat_map(|record| self.transport.directory().list_nodes(&record.id));
        let queries = nodes.map(|node| self.ask_for_proof(Link::Bulk(node), &key).left_future());
        let queries = queries.chain([self.find_archived_proof().right_future()]);
        let mut proofs = FuturesUnordered::from_iter(queries).filter_map(std::future::ready);
        let proof = timeout(CHECK_TIMEOUT, proofs.next()).await.ok()??;
        tracing::error!(proof, "the station has been rolled back; halting");
        // The logs of heads may have been rolled back too.
        self.generations.head_log.set_complete(false);
        let halt = Command::Halt { max_key_epoch: Some(key.key_epoch) };
        Some(Proposal::from(halt).encode_with_entries(&[]))
    }

    fn load_own_key(&self) -> Result<Arc<VerifiedStation>, Rejection> {
        let id = self.read_state().control.get_checkpoint().station_certificate;
        self.load_evidence(&id)?;
        self.evidence.get_station(&id).map_err(convert_check_error)
    }

    /// Repeats the search for as long as the archive fails. An elected node has applied every committed
    /// entry, so one search suffices.
    async fn find_archived_proof(&self) -> Option<String> {
        let archive = self.maintenance.archive.get()?;
        loop {
            match self.find_rollback_proof(archive).await {
                Ok(proof) => return proof.map(|proof| proof.to_string()),
                Err(error) => tracing::debug!(%error, "cannot check the archive for a rollback"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// See [`Archive::find_rollback_proof`]. A retired key counts until the archive is checked for it.
    pub(crate) async fn find_rollback_proof(
        &self,
        archive: &Arc<Archive>,
    ) -> Result<Option<RollbackProof>, Rejection> {
        let certificate = self.read_state().control.get_identity().map(|it| it.certificate.clone());
        let Some(certificate) = certificate else { return Ok(None) };
        let key_epoch = certificate.key_epoch;
        let min_key_epoch = self.find_unchecked_archive_epoch()?.unwrap_or(key_epoch);
        let proof =
            archive.find_rollback_proof(certificate, min_key_epoch, self.list_moved_realms());
        proof.await.map_err(convert_archive_error)
    }

    /// Repeats the queries for as long as the node at `link` is connected and cannot answer them.
    async fn ask_for_proof(&self, link: Link, key: &VerifiedStation) -> Option<String> {
        loop {
            match self.find_lost_commit(link, key.key_epoch).await {
                Ok(None) => return self.find_lost_revocation(link, key).await,
                Ok(proof) => return proof,
                Err(_) => self.transport.get_session(link)?,
            };
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn find_lost_commit(
        &self,
        link: Link,
        key_epoch: KeyEpoch,
    ) -> Result<Option<String>, Rejection> {
        let (peers, mut result) = (self.get_peers()?, Ok(None));
        let mut heads = peers.fetch_mirrored_heads(link).await?;
        heads.retain(|(realm, number)| self.lacks_commit(realm, *number, key_epoch));
        for (realm, number) in heads {
            match peers.fetch_certified_commit(link, realm, number).await {
                Ok(commit)
                    if commit.certifier.organization == self.organization
                        && self.judge_key(&commit.certifier) != KeyStanding::Conflicting
                        && self.lacks_commit(&realm, number, commit.certifier.key_epoch) =>
                {
                    return Ok(Some(format!("{link:?} holds commit {number} of realm {realm}")));
                }
                Ok(_) => {}
                Err(rejection) => result = Err(rejection),
            }
        }
        result
    }

    /// Only an organization's leader answers.
    async fn find_lost_revocation(&self, link: Link, key: &VerifiedStation) -> Option<String> {
        let response = self.transport.call(link, CHECKPOINT_CHANNEL, &[], CHECK_TIMEOUT).await;
        let own_count = self.read_state().control.get_checkpoint().revocation_count;
        let checkpoints: Vec<SignedCheckpoint> = decode(&response.ok()?).ok()?;
        let count = checkpoints.iter().take(2).find_map(|signed| {
            let checkpoint = signed.get_checkpoint();
            let is_ahead = checkpoint.organization == self.organization
                && checkpoint.revocation_count > own_count;
            (is_ahead && signed.is_signed_by(key)).then_some(checkpoint.revocation_count)
        })?;
        Some(format!("{link:?} holds {count} revocations, expected at most {own_count}"))
    }
}
