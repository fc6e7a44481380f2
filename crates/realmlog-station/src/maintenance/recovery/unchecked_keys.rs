//! A station can rotate its key after a rollback that it has not noticed. The archive and each
//! organization are therefore asked until they have shown no commit or revocation beyond the station's.
//! Until then, such a commit of the retired key halts the station, and a recovery takes both back.
//! That answer is final, so that a rotation ends a thief's power over a running station.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_archive::Catalog;
use realmlog_consensus::Priority;
use realmlog_protocol::{
    AuthorityCheckpoint, EvidenceId, KeyEpoch, KeyStanding, OrganizationId, Rejection, Timestamp,
    decode, encode, reject, require,
};
use realmlog_transport::{Link, NodeId, OrganizationRecord};
use tokio::time::timeout;

use super::rotation_log::RotationLog;
use crate::errors::{convert_archive_error, convert_ledger_error};
use crate::machine::{
    Command, RecordKey, StationState, read_last_recovery, read_unchecked_key_epoch,
};
use crate::maintenance::repeat_on_change;
use crate::node::Node;

/// The longest that the archive and silent partners delay a rotation.
const ROTATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for an organization that shares no known realm with the station.
const NON_PARTNER_TIMEOUT: Duration = Duration::from_millis(100);

/// The nodes that have shown no lost commit, each with the station's key epoch at that time.
type CheckedNodes = Mutex<BTreeSet<(NodeId, KeyEpoch)>>;

pub(super) async fn run_key_checks(node: Arc<Node>) {
    let checked_nodes = &CheckedNodes::default();
    let check_sources =
        |node: Arc<Node>| async move { node.check_retired_keys(checked_nodes).await };
    let watch_directory = async {
        let mut changes = node.transport.directory().subscribe();
        while changes.changed().await.is_ok() {
            if node
                .read_rotation_log()
                .is_ok_and(|log| !node.list_unchecked_sources(&log).is_empty())
            {
                node.maintenance.request_work();
            }
        }
    };
    let checks = repeat_on_change(node.clone(), "check of a retired key", check_sources);
    tokio::join!(checks, watch_directory);
}

/// The consortium's statements have their time as their version. Without one, nothing shows that the
/// organization preceded a rotation that did not know it. After a rename or readmission, nothing shows that
/// it did not.
fn get_admission_time(record: &OrganizationRecord) -> Timestamp {
    let membership = record.entry.membership.as_ref().filter(|membership| membership.version > 0);
    membership.map_or(Timestamp::MAX, |it| if it.is_replacement() { 0 } else { it.version })
}

impl Node {
    /// Call it on the leader before it commits `new_epoch`.
    pub(in crate::maintenance) async fn prepare_rotation(
        &self,
        new_epoch: KeyEpoch,
    ) -> Result<(), Rejection> {
        let _guard = self.maintenance.rotation_log_lock.lock().await;
        let Some(key_epoch) = self.read_state().get_key_epoch() else { return Ok(()) };
        if !self.is_whole() || !self.has_machine_version(StationState::RELEASE_0_4_VERSION)? {
            return Ok(());
        }
        let (mut log, time) =
            (self.read_pruned_rotation_log()?, self.consensus.compute_agreed_time());
        let time = time.ok_or_else(|| reject!(AuthorityUnavailable, "no majority answers"))?;
        log.add_rotation(key_epoch, time, &self.list_sources());
        let checked_nodes = &CheckedNodes::default();
        let check_source = async |(id, min_epoch)| {
            // An organization can have joined its first realm in the lost history.
            let is_partner = id == self.organization
                || !self.ledgers.list_realms_of_organization(&id).is_empty();
            let duration = if is_partner { ROTATION_TIMEOUT } else { NON_PARTNER_TIMEOUT };
            let check = self.check_source(id, min_epoch, key_epoch, checked_nodes);
            matches!(timeout(duration, check).await, Ok(Ok(()))).then_some(id)
        };
        let results = join_all(self.list_unchecked_sources(&log).into_iter().map(check_source));
        results.await.into_iter().flatten().for_each(|id| log.record_check(id, new_epoch));
        self.put_rotation_log(&log).await
    }

    /// Asks each source that has yet to answer about a retired key, and records the answers.
    async fn check_retired_keys(&self, checked_nodes: &CheckedNodes) -> Result<(), Rejection> {
        if !self.is_leader() || !self.is_whole() {
            return Ok(());
        }
        let key_epoch = self.read_state().get_key_epoch().unwrap_or_default();
        let log = self.update_rotation_log(|_| {}).await?;
        let check_source = async |(id, min_epoch)| {
            // Otherwise `prepare_rotation` has recorded a rotation that has yet to commit.
            if min_epoch >= key_epoch {
                return Ok(None);
            }
            self.check_source(id, min_epoch, key_epoch, checked_nodes).await.map(|()| Some(id))
        };
        let results: Vec<Result<_, Rejection>> =
            join_all(self.list_unchecked_sources(&log).into_iter().map(check_source)).await;
        let ids = results.iter().flatten().flatten();
        self.update_rotation_log(|log| ids.for_each(|id| log.record_check(*id, key_epoch))).await?;
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Returns the earliest retired key of which `organization` may hold lost commits.
    pub(super) fn find_unchecked_epoch(
        &self,
        organization: &OrganizationId,
    ) -> Result<Option<KeyEpoch>, Rejection> {
        let record = self.transport.directory().get_organization(organization);
        let Some(record) = record.filter(|it| it.id != self.organization) else { return Ok(None) };
        Ok(self.read_rotation_log()?.find_unchecked_epoch(&record.id, get_admission_time(&record)))
    }

    /// The same for the archive. A recovery adopts its volumes instead.
    pub(super) fn find_unchecked_archive_epoch(&self) -> Result<Option<KeyEpoch>, Rejection> {
        let log = self.read_pruned_rotation_log()?;
        Ok(log.find_unchecked_epoch(&self.organization, Timestamp::MAX).filter(|_| self.is_whole()))
    }

    /// Returns the earliest key whose revocations a recovery takes back. The station may have learned of
    /// their holder only after it had halted.
    pub(super) fn find_min_revocation_epoch(&self) -> Result<KeyEpoch, Rejection> {
        let sources = self.list_unchecked_sources(&self.read_pruned_rotation_log()?).into_iter();
        Ok(sources.map(|(_, key_epoch)| key_epoch).fold(self.read_halt_key_epoch()?, Ord::min))
    }

    /// Lists the organizations that are not withdrawn, and their admission times. The own one stands for
    /// the archive.
    fn list_sources(&self) -> Vec<(OrganizationId, Timestamp)> {
        let directory = self.transport.directory();
        let records = directory.list_organizations();
        let sources = records.iter().filter(|record| {
            record.id == self.organization || !directory.is_peer_withdrawn(&record.id)
        });
        sources.map(|record| (record.id, get_admission_time(record))).collect()
    }

    fn list_unchecked_sources(&self, log: &RotationLog) -> Vec<(OrganizationId, KeyEpoch)> {
        let sources = self.list_sources().into_iter();
        sources.filter_map(|(id, time)| Some((id, log.find_unchecked_epoch(&id, time)?))).collect()
    }

    /// Fails unless `source` holds nothing that the station lacks. `key_epoch` is the station's.
    async fn check_source(
        &self,
        source: OrganizationId,
        min_epoch: KeyEpoch,
        key_epoch: KeyEpoch,
        checked_nodes: &CheckedNodes,
    ) -> Result<(), Rejection> {
        if source == self.organization {
            return self.check_archived_commits(min_epoch).await;
        }
        let mut nodes = self.transport.directory().list_nodes(&source);
        nodes.retain(|node| !checked_nodes.lock().contains(&(*node, key_epoch)));
        let check_node = async |node: NodeId| {
            self.check_peer_heads(self.select_report_link(node), min_epoch, key_epoch).await?;
            checked_nodes.lock().insert((node, key_epoch));
            Ok(())
        };
        let (results, result) = tokio::join!(
            join_all(nodes.into_iter().map(check_node)),
            self.check_peer_revocations(source, min_epoch),
        );
        results.into_iter().chain([result]).collect()
    }

    /// Fails if `peer` holds a revocation of a key from `min_epoch` on that the station lacks. A false
    /// claim has the same effect as silence, so it is not verified.
    async fn check_peer_revocations(
        &self,
        peer: OrganizationId,
        min_epoch: KeyEpoch,
    ) -> Result<(), Rejection> {
        for signed in self.fetch_own_checkpoints(peer).await? {
            let AuthorityCheckpoint { station_certificate, revocation_hash, .. } =
                *signed.get_checkpoint();
            self.load_evidence(&station_certificate)?;
            let is_ignored = self.evidence.get_station(&station_certificate).is_ok_and(|key| {
                key.key_epoch < min_epoch || self.judge_key(&key) == KeyStanding::Conflicting
            });
            require!(
                is_ignored
                    || revocation_hash == EvidenceId::ZERO
                    || (self.ledgers.governed.has_evidence(&revocation_hash))
                        .map_err(convert_ledger_error)?,
                ReplicaBehind,
                "organization {peer} holds revocation entry {revocation_hash}, which this station lacks; `realmlog station recover` takes it back"
            );
        }
        Ok(())
    }

    /// Fails unless the station has all that its archive holds of `min_key_epoch` and later ones.
    async fn check_archived_commits(&self, min_key_epoch: KeyEpoch) -> Result<(), Rejection> {
        let Some(archive) = self.maintenance.archive.get() else {
            let volume_count = Catalog::read(&self.ledgers.governed).volume_count;
            require!(volume_count == 0, StorageUnavailable, "node.toml has no [archive] table");
            return Ok(());
        };
        let has_lost_data = archive.has_lost_data(min_key_epoch, self.list_moved_realms()).await;
        require!(
            !has_lost_data.map_err(convert_archive_error)?,
            ReplicaBehind,
            "the archive has data of key epoch {min_key_epoch} or later that this station lacks; `realmlog station recover` takes it back"
        );
        Ok(())
    }

    fn is_whole(&self) -> bool {
        self.shared_state.mode.borrow().is_whole()
    }

    fn read_rotation_log(&self) -> Result<RotationLog, Rejection> {
        let value = RecordKey::RotationLog.read_value(&self.ledgers.governed);
        value.map_err(convert_ledger_error)?.map_or(Ok(RotationLog::default()), |it| decode(&it))
    }

    /// Leaves out the keys before the last recovery, once that has finished.
    fn read_pruned_rotation_log(&self) -> Result<RotationLog, Rejection> {
        let recovery = read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        let mut log = self.read_rotation_log()?;
        if let Some((recovery_epoch, _)) = recovery.filter(|_| self.is_whole()) {
            log.remove_rotations_before(recovery_epoch);
        }
        Ok(log)
    }

    async fn update_rotation_log(
        &self,
        update: impl FnOnce(&mut RotationLog),
    ) -> Result<RotationLog, Rejection> {
        let _guard = self.maintenance.rotation_log_lock.lock().await;
        let mut log = self.read_pruned_rotation_log()?;
        update(&mut log);
        self.put_rotation_log(&log).await.map(|()| log)
    }

    /// Replicates `log` and its earliest unchecked key, if either has changed.
    async fn put_rotation_log(&self, log: &RotationLog) -> Result<(), Rejection> {
        let key_epoch = self.list_unchecked_sources(log).into_iter().map(|(_, it)| it).min();
        let stored_epoch =
            read_unchecked_key_epoch(&self.ledgers.governed).map_err(convert_ledger_error)?;
        if (log, key_epoch) == (&self.read_rotation_log()?, stored_epoch) {
            return Ok(());
        }
        let records = vec![
            (RecordKey::RotationLog, encode(log).into()),
            (RecordKey::UncheckedKeyEpoch, encode(&key_epoch).into()),
        ];
        self.replicate_command(Command::PutRecords(records), Priority::High).await.map(drop)
    }

    /// Fails if the node at `link` lists a commit that the station lacks. Halts the station if a key from
    /// `min_epoch` on has certified it, and `key_epoch` is still current.
    async fn check_peer_heads(
        &self,
        link: Link,
        min_epoch: KeyEpoch,
        key_epoch: KeyEpoch,
    ) -> Result<(), Rejection> {
        let (peers, mut result) = (self.get_peers()?, Ok(()));
        for (realm, number) in peers.fetch_mirrored_heads(link).await? {
            if number < self.count_final_commits(&realm)? {
                continue;
            }
            result = Err(reject!(
                ReplicaBehind,
                "{link:?} lists commit {number} of realm {realm}, which this station lacks; `realmlog station recover` takes it back"
            ));
            let key = peers.fetch_certified_commit(link, realm, number).await?.certifier;
            // A commit of the current key halts the station when its holder shows it.
            if key.organization == self.organization
                && (min_epoch..key_epoch).contains(&key.key_epoch)
                && self.judge_key(&key) != KeyStanding::Conflicting
            {
                self.wait_for_barrier().await?;
                if self.is_whole() && self.lacks_commit(&realm, number, key_epoch) {
                    tracing::error!(%realm, number, ?link, key_epoch = %key.key_epoch, "a peer holds a commit of a retired key that this station lacks; halting");
                    self.halt(Some(key_epoch)).await?;
                    break;
                }
            }
        }
        result
    }
}
