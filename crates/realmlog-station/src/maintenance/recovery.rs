//! Detects that the whole station has lost data, and fetches it back from its peers.

use std::sync::Arc;
use std::time::Duration;

use realmlog_consensus::{NodeIndex, Priority};
use realmlog_core::{RealmState, VerifiedCheckpoint, VerifiedStation, is_bug_planted};
use realmlog_ledger::{Ledger, RealmHead};
use realmlog_protocol::{
    AuthorityCheckpoint, ErrorCode, EvidenceId, EvidenceObject, KeyEpoch, KeyStanding,
    OrganizationId, RealmId, Rejection, decode, encode, reject, require,
};
use realmlog_transport::{Channel, Link, create_call_handler};
use tokio::time::{Instant, sleep};

use super::jobs::JobSet;
use super::repeat_on_change;
use crate::errors::{convert_check_error, convert_consensus_error, convert_ledger_error};
use crate::leader_requests::LeaderRequest;
use crate::machine::{
    Command, MAX_REPLACED_CHECKPOINTS, Proposal, RecordKey, RecoveryProgress, SignedCheckpoint,
    StationState, read_last_recovery, read_replaced_checkpoints,
};
use crate::node::Node;

/// An empty request to a peer, which answers with the caller's own checkpoints that it holds.
const CHECKPOINT_CHANNEL: Channel = Channel::new(21, realmlog_transport::Priority::Normal);
/// Reports of a peer being ahead that may wait for a barrier. Peers repeat the dropped ones.
pub(super) const MAX_HEAD_CHECKS: usize = 64;
pub(super) const MAX_CONCURRENT_PEERS: usize = 32;
const MAX_REVOCATIONS_PER_PROPOSAL: usize = 4096;
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn register_checkpoint_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, session, (), responder| {
        if node.is_leader() {
            let caller = session.peer().organization;
            // Without an answer, the caller asks again.
            if let Ok(replaced) = read_replaced_checkpoints(&node.ledgers.governed, caller) {
                responder
                    .respond(&encode(&[node.list_foreign_checkpoints(&caller), replaced].concat()));
            }
        }
    });
    node.transport.register(CHECKPOINT_CHANNEL, handler);
}

/// One job for each peer in the recovery under a key epoch.
type ReportJobs = JobSet<(Option<KeyEpoch>, OrganizationId)>;

pub(super) async fn run_recoveries(node: Arc<Node>) {
    let jobs = JobSet::new(MAX_CONCURRENT_PEERS, node.maintenance.work_requested.clone());
    repeat_on_change(node, "recovery", |node| recover_from_peers(node, &jobs)).await
}

/// Makes one attempt for each of `peers` that has none in progress. Fails unless all have reported.
async fn request_reports(
    node: &Arc<Node>,
    jobs: &ReportJobs,
    peers: &[OrganizationId],
) -> Result<(), Rejection> {
    let key_epoch = node.read_state().get_key_epoch();
    jobs.cancel_other_jobs(peers.iter().map(|peer| (key_epoch, *peer)));
    let attempts = Vec::from_iter(peers.iter().map(|&peer| {
        let node = node.clone();
        ((key_epoch, peer), async move { node.recover_from_peer(peer).await })
    }));
    for ((_, peer), status) in jobs.run_round(attempts).await {
        status.failure.map_or(Ok(()), Err)?;
        require!(
            !status.is_running,
            StationUnavailable,
            "organization {peer} is still sending its report"
        );
    }
    Ok(())
}

/// Asks every organization in the directory, because the lost data may have added partners.
async fn recover_from_peers(node: Arc<Node>, jobs: &ReportJobs) -> Result<(), Rejection> {
    // The restored directory may be old, and grows as peers connect.
    while let Some(organizations) =
        node.list_unreported_organizations().filter(|_| node.is_leader())
    {
        node.adopt_archive().await?;
        if organizations.is_empty() {
            jobs.cancel_other_jobs([]);
            node.recover_awaited_commits().await?;
            // The awaited commits can name further members.
            if node.list_unreported_organizations().is_some_and(|list| !list.is_empty()) {
                continue;
            }
            if let Err(rejection) = node.advance_recovery(RecoveryProgress::Completed).await {
                return node.reopen_recovered_realms().await.and(Err(rejection));
            }
            tracing::info!("the station has recovered from all its peers");
            break;
        }
        node.recover_latest_key_first(&organizations).await?;
        if let Err(rejection) = request_reports(&node, jobs, &organizations).await {
            // A skipped organization may never return, so the other realms must go on without it.
            if node.shared_state.mode.borrow().is_operational {
                let result = node.recover_awaited_commits().await;
                node.reopen_recovered_realms().await.and(result)?;
            }
            return Err(rejection);
        }
    }
    jobs.cancel_other_jobs([]);
    node.maintenance.archive_gaps.clear().await;
    Ok(())
}

impl StationState {
    /// Returns whether the commit of `key_epoch` will start, or has started, a recovery.
    fn has_declared_loss(&self, key_epoch: KeyEpoch) -> bool {
        self.is_halted || (self.recovery.is_some() && self.get_key_epoch() >= Some(key_epoch))
    }
}

impl Node {
    pub async fn halt(&self, max_key_epoch: Option<KeyEpoch>) -> Result<(), Rejection> {
        if self.shared_state.mode.borrow().is_whole() {
            // This loss went unnoticed, so the logs of heads may have begun after it.
            self.generations.head_log.set_complete(false);
        }
        self.replicate_command(Command::Halt { max_key_epoch }, Priority::High).await.map(drop)
    }

    /// Returns the lowest key epoch that can have signed lost data. The station had retired the
    /// earlier keys before the loss, so it holds everything that it signed with them.
    pub fn read_halt_key_epoch(&self) -> Result<KeyEpoch, Rejection> {
        let value = RecordKey::HaltKeyEpoch.read_value(&self.ledgers.governed);
        value.map_err(convert_ledger_error)?.map_or(Ok(KeyEpoch::default()), |value| decode(&value))
    }

    /// Takes back the own checkpoints that `peer` holds, and returns their key epochs.
    pub async fn recover_revocations(
        &self,
        peer: OrganizationId,
    ) -> Result<Vec<KeyEpoch>, Rejection> {
        let response = self
            .transport
            .call(Link::Organization(peer), CHECKPOINT_CHANNEL, &[], self.config.request_timeout)
            .await;
        let response = response.map_err(|error| {
            reject!(StationUnavailable, "organization {peer} is unreachable: {error}")
        })?;
        let mut key_epochs = Vec::new();
        let checkpoints: Vec<SignedCheckpoint> = decode(&response)?;
        for (index, signed) in checkpoints.iter().enumerate().take(2 + MAX_REPLACED_CHECKPOINTS) {
            let checkpoint = match self.verify_own_checkpoint(peer, signed).await {
                // A peer does not check a notice's signature, and keeps a replaced one for good.
                Err(rejection) if index > 0 && rejection.code == ErrorCode::InvalidAdmission => {
                    continue;
                }
                result => result?,
            };
            self.recover_checkpoint(checkpoint.get_checkpoint()).await?;
            if self.judge_key(checkpoint.get_station()) != KeyStanding::Conflicting {
                self.halt_on_reused_key_epoch(checkpoint.get_station()).await?;
                key_epochs.push(checkpoint.get_station().key_epoch);
            }
        }
        Ok(key_epochs)
    }

    /// Halts the station and fails if `key` is another key of its current key epoch, which the lost
    /// data has then used. Realms that have seen `key` refuse every checkpoint of the current one.
    pub(super) async fn halt_on_reused_key_epoch(
        &self,
        key: &VerifiedStation,
    ) -> Result<(), Rejection> {
        let key_epoch = key.key_epoch;
        let is_reused = |state: &StationState| {
            state.get_key_epoch() == Some(key_epoch)
                && state.control.get_checkpoint().station_certificate != key.certificate_id
        };
        if !is_reused(&self.read_state()) {
            return Ok(());
        }
        tracing::error!(%key_epoch, "a peer holds another key of this key epoch; halting");
        self.halt(Some(key_epoch)).await?;
        Err(reject!(StationUnavailable, "key epoch {key_epoch} has already been used"))
    }

    /// Counts `peer` as reported once all its nodes have: any one of them can alone hold a commit.
    pub(super) async fn recover_from_peer(&self, peer: OrganizationId) -> Result<(), Rejection> {
        let start_time = std::time::Instant::now();
        self.recover_revocations(peer).await?;
        self.check_used_keys(peer).await?;
        let peers = self.peers.get().expect("recovery starts once peer services are set");
        let min_key_epoch = self.read_halt_key_epoch()?;
        let mut dropped_heads =
            peers.recover_from_peer(peer, min_key_epoch).await.ok_or_else(|| {
                reject!(
                    StationUnavailable,
                    "organization {peer} has not returned this station's commits"
                )
            })?;
        let (nodes, mut absent_nodes) = (self.transport.directory().list_nodes(&peer), Vec::new());
        // A single node is the gateway.
        for &node in nodes.iter().filter(|_| nodes.len() > 1) {
            match peers.recover_from_node(node, min_key_epoch, None).await {
                Some(heads) => dropped_heads.extend(heads),
                None => absent_nodes.push(node),
            }
        }
        self.record_answer(peer, absent_nodes.is_empty());
        self.recover_deferred_revocations(peer).await?;
        // The lost data may hold a whole tenure, which must be known so that it is not begun again.
        let has_unknown_tenure = |head: &RealmHead| {
            let known_end =
                self.read_state().incomplete_realms.get(&head.realm).copied().unwrap_or(0);
            let has_tenure = |state: &RealmState| {
                state
                    .list_tenures()
                    .iter()
                    .any(|(start, station)| *station == self.organization && *start >= known_end)
            };
            self.ledgers.mirror.read_state(&head.realm, has_tenure) == Some(true)
        };
        let mut transfer_result = Ok(());
        for head in self.list_mirrors_ahead(has_unknown_tenure) {
            self.recover_own_frontier(&head.realm).await?;
            if self.is_incoming_transfer(&head) {
                self.record_recovered_transfer(peer, head).await?;
                // A station that signs has a job for each transfer, which checks its acceptance.
                if self.shared_state.mode.borrow().is_operational {
                    continue;
                }
            }
            let result = self.import_realm(head).await;
            // A transfer needs its former station, so its failure delays only that station's report.
            if !self.is_incoming_transfer(&head) {
                result?;
            } else if self.find_certifying_station(&head) == Some(peer) {
                transfer_result = transfer_result.and(result);
            }
        }
        for (realm, last_number) in dropped_heads {
            self.await_dropped_commits(peer, realm, last_number).await?;
        }
        let import_guard = self.maintenance.import_lock.lock().await;
        let invalidation_count = self.count_invalidations(peer);
        drop(import_guard);
        let realms = self.ledgers.governed.list_realms_of_organization(&peer);
        for node in nodes.into_iter().filter(|node| !absent_nodes.contains(node)) {
            if !is_bug_planted("bodies_from_first_peer") {
                for realm in &realms {
                    self.complete_bodies(Link::Bulk(node), *realm).await?;
                }
            }
            self.recover_closed_redactions(node, &realms).await?;
        }
        self.remove_deferrals(peer, start_time);
        self.set_absent_nodes(peer, absent_nodes.clone());
        if let Some(node) = absent_nodes.first() {
            return Err(reject!(
                StationUnavailable,
                "{node} has not returned this station's commits"
            ));
        }
        transfer_result?;
        // Each imported page then precedes this check, or finds `peer` among the reported ones.
        let _import_guard = self.maintenance.import_lock.lock().await;
        require!(
            self.count_invalidations(peer) == invalidation_count,
            StationUnavailable,
            "organization {peer} may hold bodies or redactions of commits that were imported during its report"
        );
        if let Some(head) = self.list_deferred_heads().iter().find(|head| head.peer == peer) {
            let partial_reports = &mut self.lock_observations().deferrals.partial_reports;
            if partial_reports.insert(peer, invalidation_count).is_none() {
                tracing::info!(%peer, "a report is complete except for deferred commits");
            }
            return Err(reject!(
                StationUnavailable,
                "organization {peer} holds commits of realm {} under an earlier key, which wait for the other organizations",
                head.realm
            ));
        }
        self.advance_recovery(RecoveryProgress::OrganizationReported(peer)).await
    }

    /// Admissions in the lost commits prove revocations too.
    pub(super) async fn recover_own_frontier(&self, realm: &RealmId) -> Result<(), Rejection> {
        let read_frontier = |state: &RealmState| state.get_frontier(&self.organization).copied();
        match self.ledgers.mirror.read_state(realm, read_frontier).flatten() {
            Some(frontier) => self.recover_checkpoint(&frontier.checkpoint).await,
            None => Ok(()),
        }
    }

    async fn verify_own_checkpoint(
        &self,
        peer: OrganizationId,
        signed: &SignedCheckpoint,
    ) -> Result<VerifiedCheckpoint, Rejection> {
        self.fetch_evidence(peer, signed.list_evidence_ids()).await;
        let checkpoint = self
            .evidence
            .resolve_checkpoint(signed.get_checkpoint())
            .map_err(convert_check_error)?;
        require!(
            signed.get_checkpoint().organization == self.organization
                && signed.has_valid_signature(&checkpoint),
            InvalidAdmission,
            "organization {peer} returned a revocation log that this station did not sign"
        );
        Ok(checkpoint)
    }

    /// Revokes the grants of the log of `checkpoint`, back to the common prefix. An honest peer may
    /// hold a checkpoint of a conflicting lineage or of a key retired before the loss, which revokes
    /// nothing.
    pub(super) async fn recover_checkpoint(
        &self,
        checkpoint: &AuthorityCheckpoint,
    ) -> Result<(), Rejection> {
        let AuthorityCheckpoint { station_certificate, mut revocation_hash, .. } = *checkpoint;
        self.load_evidence(&station_certificate)?;
        let station =
            self.evidence.get_station(&station_certificate).map_err(convert_check_error)?;
        if self.judge_key(&station) == KeyStanding::Conflicting
            || station.key_epoch < self.read_halt_key_epoch()?
        {
            return Ok(());
        }
        let current = self.read_state().control.get_checkpoint();
        let mut grants = Vec::new();
        while revocation_hash != EvidenceId::ZERO {
            let Some(EvidenceObject::Revocation(entry)) =
                self.ledgers.get_evidence(&revocation_hash).map_err(convert_ledger_error)?
            else {
                return Err(reject!(
                    UnknownEvidence,
                    "revocation entry {revocation_hash} is not stored"
                ));
            };
            if self.evidence.has_revocation_prefix(&current, entry.count, &revocation_hash)
                == Ok(true)
            {
                break;
            }
            grants.push(entry.grant);
            revocation_hash = entry.previous;
        }
        grants.reverse();
        for grants in grants.chunks(MAX_REVOCATIONS_PER_PROPOSAL) {
            self.replicate_command(Command::RecoverRevocations(grants.to_vec()), Priority::High)
                .await?;
        }
        Ok(())
    }

    /// Halts the station if, after a barrier, it lacks a commit that its current key certified.
    pub fn report_peer_ahead(
        self: &Arc<Self>,
        realm: RealmId,
        commit_number: u64,
        key_epoch: KeyEpoch,
    ) {
        let Ok(permit) = self.maintenance.head_checks.clone().try_acquire_owned() else { return };
        let node = self.clone();
        tokio::spawn(async move {
            if node.wait_for_barrier().await.is_ok()
                && node.lacks_commit(&realm, commit_number, key_epoch)
            {
                tracing::error!(%realm, commit_number, %key_epoch, "a peer holds a commit that this station lacks; halting");
                let halt = LeaderRequest::Halt { max_key_epoch: Some(key_epoch) };
                if let Err(rejection) = node.call_leader::<()>(halt).await {
                    tracing::error!(%rejection, "the station could not be halted");
                }
            }
            drop(permit);
        });
    }

    fn lacks_commit(&self, realm: &RealmId, commit_number: u64, key_epoch: KeyEpoch) -> bool {
        let state = self.read_state();
        let is_exempt = state.is_halted
            || state.incomplete_realms.contains_key(realm)
            || state.get_key_epoch() > Some(key_epoch);
        let has_commit = |ledger: &Ledger| {
            ledger.get_head(realm).is_some_and(|head| head.number >= commit_number)
        };
        // The station certifies its removals and transfers from the mirror, also before their import.
        let awaits_import = state.recovery.is_some() && has_commit(&self.ledgers.mirror);
        !(is_exempt || awaits_import || has_commit(&self.ledgers.governed))
    }

    /// Halts the station, after forming its Raft group again from `voters` if it has none.
    pub async fn declare_data_loss(
        &self,
        voters: &[NodeIndex],
        new_key_epoch: KeyEpoch,
    ) -> Result<(), Rejection> {
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        let mut status = self.consensus.get_status();
        while status.is_election_pending {
            require!(
                Instant::now() < deadline,
                StationUnavailable,
                "the station is still starting or electing a leader"
            );
            sleep(ELECTION_POLL_INTERVAL).await;
            status = self.consensus.get_status();
        }
        if status.health.leader.is_some() {
            self.wait_for_barrier().await?;
            // The leader may already have the new key, and a second halt would void it.
            if self.read_state().has_declared_loss(new_key_epoch)
                || read_last_recovery(&self.ledgers.governed)
                    .map_err(convert_ledger_error)?
                    .is_some_and(|(key_epoch, _)| key_epoch == new_key_epoch)
            {
                return Ok(());
            }
            return self.call_leader(LeaderRequest::Halt { max_key_epoch: None }).await;
        }
        let payload =
            Proposal::from(Command::Halt { max_key_epoch: None }).encode_with_entries(&[]);
        self.consensus.force_recovery(voters, Some(payload)).await.map_err(convert_consensus_error)
    }
}
