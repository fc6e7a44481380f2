//! Drives the station's archive: every node confirms new volumes, and the leader writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use realmlog_archive::{Archive, ErasureContext, Round, VolumeSigner};
use realmlog_consensus::Priority;
use realmlog_protocol::{ErrorCode, Hash, KeyEpoch, RealmId, Rejection, decode, reject};
use realmlog_transport::Link;

use crate::Station;
use crate::errors::{convert_archive_error, convert_consensus_error, convert_ledger_error};
use crate::machine::{Command, RecordKey, read_assumed_generation};
use crate::maintenance::AnnotationListing;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Listing the unsettled realms takes time in proportion to the number of realms.
const UNSETTLED_REALMS_INTERVAL: Duration = Duration::from_secs(5);
/// The interval between rounds while the disk is short or a redaction is not archived, if the
/// configured one is longer.
const URGENT_ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// The same while a revocation is not archived and no partner can store it.
const REVOCATION_ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// The same while a writer waits for room.
const AWAITED_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// The pause after a check of damaged or unlisted volumes, in multiples of its duration.
const CHECK_PAUSE_FACTOR: u32 = 10;
/// The longest time between two erasures in unlisted volumes while they fail, besides that pause.
const UNLISTED_RETRY_INTERVAL: Duration = Duration::from_secs(10);

impl Station {
    /// Gives the station its archive. Call it before [`Self::set_peer_services`], which lets a recovery begin.
    pub fn set_archive(&self, archive: Arc<Archive>) {
        self.node.maintenance.archive.get_or_init(|| archive);
    }

    /// Keeps the archive current, for as long as the returned future is polled.
    pub async fn run_archiving(self, archive: Arc<Archive>) {
        tokio::join!(
            confirm_volumes(&self.node, &archive),
            write_rounds(&self.node, &archive),
            recheck_damaged_volumes(&archive),
            copy_manifests(&self.node, &archive),
            self.repeat_unlisted_erasure(&archive),
            self.node.maintenance.archive_gaps.poll_outage_end(&archive),
        );
    }

    /// Returns the last commit number of each realm that the station has released after a transfer,
    /// and that has not begun to return.
    pub fn list_released_realms(&self) -> BTreeMap<RealmId, u64> {
        let mut realms = self.node.list_moved_realms();
        realms.retain(|realm, _| self.node.ledgers.governed.get_head(realm).is_none());
        realms
    }

    /// Returns the archived commit count of each open realm, while the archive announces no time because
    /// lost commits may return.
    pub fn list_archived_commit_counts(&self) -> BTreeMap<RealmId, u64> {
        if self.node.maintenance.archive.get().is_none() || !self.node.awaits_lost_commits() {
            return BTreeMap::new();
        }
        let governed = &self.node.ledgers.governed;
        let closed_realms = BTreeSet::from_iter(self.node.list_closed_realms());
        let realms = governed.list_heads().into_iter().map(|head| head.realm);
        let open_realms = realms.filter(|realm| !closed_realms.contains(realm));
        open_realms.map(|realm| (realm, governed.count_remote_commits(&realm))).collect()
    }

    /// See [`Archive::erase_unlisted_bodies`].
    pub async fn erase_unlisted_bodies(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        let barrier = self.node.consensus.wait_for_read_barrier().await;
        let time = barrier.map_err(convert_consensus_error)?.time_ms;
        // A recovery has yet to list the later volumes.
        let secret = self.node.require_adopted_archive().and(self.node.read_archive_secret());
        let Ok(secret) = secret else { return Ok(()) };
        self.node.require_archive_ownership(archive).await?;
        let key_epoch = self.node.read_state().get_key_epoch().unwrap_or_default();
        let context = ErasureContext {
            key_epoch,
            secret,
            time,
            released_realms: self.list_released_realms(),
        };
        archive.erase_unlisted_bodies(context).await.map_err(convert_archive_error)
    }

    async fn repeat_unlisted_erasure(&self, archive: &Arc<Archive>) {
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            if !self.node.is_leader() || self.node.require_adopted_archive().is_err() {
                archive.set_unlisted_error(None);
                continue;
            }
            let (start_time, mut interval) = (Instant::now(), archive.get_options().interval);
            let result = self.erase_unlisted_bodies(archive).await;
            let failure = result.err().filter(|it| it.code == ErrorCode::StorageUnavailable);
            if failure.is_some() {
                interval = interval.min(UNLISTED_RETRY_INTERVAL);
            }
            // The other checks report a store that is unreachable, and notice its return sooner.
            let is_reachable = failure.is_none() || archive.check_location().await.is_ok();
            archive.set_unlisted_error(failure.filter(|_| is_reachable).map(|it| it.message));
            if is_reachable {
                tokio::time::sleep(interval.max(start_time.elapsed() * CHECK_PAUSE_FACTOR)).await;
            }
        }
    }
}

/// Ends once this node has written the missing copies as the leader. The rounds report a failing store.
///
/// They destroy nothing and only an upgrade lacks them, so only a recovered station needs permission.
async fn copy_manifests(node: &Node, archive: &Arc<Archive>) {
    while !node.is_leader()
        || node.require_adopted_archive().is_err()
        || (node.read_recovery_epoch() != Ok(KeyEpoch::default())
            && node.require_archive_ownership(archive).await.is_err())
        || archive.write_missing_manifest_copies().await.is_err()
    {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn recheck_damaged_volumes(archive: &Arc<Archive>) {
    loop {
        let start_time = Instant::now();
        archive.recheck_damaged_volume().await;
        tokio::time::sleep(POLL_INTERVAL.max(start_time.elapsed() * CHECK_PAUSE_FACTOR)).await;
    }
}

async fn confirm_volumes(node: &Node, archive: &Arc<Archive>) {
    loop {
        archive.set_unsettled_realms(node.list_unsettled_realms());
        let listing_time = Instant::now();
        while listing_time.elapsed() < UNSETTLED_REALMS_INTERVAL {
            let is_confirmed = archive.confirm_volumes().await;
            tokio::time::sleep(if is_confirmed { POLL_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}

async fn write_rounds(node: &Node, archive: &Arc<Archive>) {
    let (ledger, options) = (&node.ledgers.governed, archive.get_options());
    let (mut last_round, mut last_failure) = (None::<(Instant, u64)>, None);
    let (mut archived_revocation_count, mut archived_closed_redaction_count) = (0, 0);
    let mut has_awaited_commits = false;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if node.awaits_lost_commits() {
            has_awaited_commits = true;
            archive.clear_archived_time();
        } else if std::mem::take(&mut has_awaited_commits) {
            last_round = None;
        }
        if !node.is_leader() || node.require_adopted_archive().is_err() {
            (last_round, last_failure) = (None, None);
            archive.set_write_error(None);
            continue;
        }
        let closed_redaction_count = ledger.count_closed_redactions();
        let has_redaction = closed_redaction_count != archived_closed_redaction_count
            || !archive.list_redacted_realms().is_empty();
        let interval = match ledger.is_disk_short() {
            _ if ledger.get_disk_budget().is_room_awaited() => {
                options.interval.min(AWAITED_ROUND_INTERVAL)
            }
            true => options.interval.min(URGENT_ROUND_INTERVAL),
            false if has_redaction => options.interval.min(URGENT_ROUND_INTERVAL),
            false => options.interval,
        };
        let revocation_count = *node.shared_state.revocation_count.borrow();
        let interval =
            match revocation_count == archived_revocation_count || node.has_connected_partner() {
                true => interval,
                false => interval.min(REVOCATION_ROUND_INTERVAL),
            };
        let start = (Instant::now(), ledger.count_appended_bytes());
        if last_round.is_some_and(|(time, byte_count)| {
            time.elapsed() < interval && start.1.abs_diff(byte_count) < options.round_bytes
        }) {
            continue;
        }
        let result = node.write_round(archive).await;
        let has_failed = result.as_ref().is_err_and(|it| it.code == ErrorCode::StorageUnavailable);
        node.maintenance.round_failures.record_round(has_failed);
        let failure = result.clone().unwrap_or_else(|rejection| Some(rejection.message));
        if let (None, Some(error)) = (&last_failure, &failure) {
            tracing::warn!(error, "archiving failed and will be retried");
        }
        archive.set_write_error(failure.clone());
        last_failure = failure;
        if result.is_ok() {
            (last_round, archived_revocation_count) = (Some(start), revocation_count);
            archived_closed_redaction_count = closed_redaction_count;
        } else {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Node {
    /// Returns whether a recovery may still add commits, which keep their earlier times.
    fn awaits_lost_commits(&self) -> bool {
        let is_recovering = {
            let state = self.read_state();
            state.is_halted || state.recovery.is_some()
        };
        is_recovering || !self.list_closed_realms().is_empty()
    }

    pub fn read_archive_secret(&self) -> Result<Hash, Rejection> {
        let value = RecordKey::ArchiveSecret
            .read_value(&self.ledgers.governed)
            .map_err(convert_ledger_error)?;
        decode(&value.ok_or_else(|| {
            reject!(StationUnavailable, "the leader has not stored the archive's secret yet")
        })?)
    }

    /// A recovering station writes volumes too, once it has adopted those of the lost history.
    pub async fn begin_round(&self) -> Result<Round, Rejection> {
        let round = self.create_round().await?;
        self.require_adopted_archive().map(|()| round)
    }

    /// Like [`Self::begin_round`], also during an adoption.
    pub async fn create_round(&self) -> Result<Round, Rejection> {
        if let Some(archive) = self.maintenance.archive.get() {
            self.require_archive_ownership(archive).await?;
        }
        self.build_round().await
    }

    /// The caller must check the ownership before it changes the archive.
    async fn build_round(&self) -> Result<Round, Rejection> {
        let secret = self.read_archive_secret()?;
        let barrier =
            self.consensus.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
        let (signing_key, identity, checkpoint) = {
            let state = self.read_state();
            let identity = match &state.recovery {
                Some(_) => state.control.get_identity().expect("a key's commit starts a recovery"),
                None => state.check_operational()?,
            };
            (
                self.find_signing_key(&identity.certificate)?,
                identity.clone(),
                state.control.get_checkpoint(),
            )
        };
        let read_generation = read_assumed_generation;
        let signer = VolumeSigner { signing_key, identity, checkpoint, secret, read_generation };
        let applied_time =
            if self.awaits_lost_commits() { 0 } else { self.consensus.get_status().time_ms };
        let mut round = Round::new(barrier.time_ms, applied_time, signer);
        if self.is_history_provisional()? {
            round.mark_as_adoption();
        }
        Ok(round)
    }

    /// Returns the damage that has kept the round from erasing a body.
    pub async fn write_round(&self, archive: &Arc<Archive>) -> Result<Option<String>, Rejection> {
        let _round_guard = self.maintenance.round_lock.lock().await;
        let is_provisional = self.is_history_provisional()?;
        let mut round = self.build_round().await?;
        self.require_adopted_archive()?;
        let (mut grants, mut annotations) = Default::default();
        // A recovery may ignore the grants and annotations of these volumes, so a later round archives them.
        if !is_provisional {
            grants = self.list_new_grants(archive.archived_grant_end.load(Ordering::Relaxed))?;
            annotations = self.list_new_annotations()?;
        }
        let AnnotationListing { annotations, mut batch_count, has_backlog } = annotations;
        // A grant can depend on an earlier annotation, so it must not be archived first.
        let (grants, grant_listing) = if has_backlog { Default::default() } else { grants };
        round.set_grants(grants);
        round.set_annotations(annotations);
        let mut grant_listing = Some(grant_listing);
        loop {
            let _guard = self.maintenance.archive_lock.lock().await;
            self.require_leadership()?;
            archive.set_unsettled_realms(self.list_unsettled_realms());
            round.set_moved_realms(self.list_moved_realms());
            // A station that only reads the archive must notice its rollback too.
            self.halt_after_rollback(archive).await?;
            self.require_archive_ownership(archive).await?;
            // A full store must not stop erasures. `follow_archive_ownership` repeats a failed write.
            _ = self.publish_owner_sites(archive).await;
            let update = archive.prepare_update(&mut round).await.map_err(convert_archive_error)?;
            let Some(update) = update else {
                return Ok(round
                    .get_erasure_error()
                    .map(|error| format!("an erasure waits for a repair: {error}")));
            };
            self.require_shared_archive(&update)
                .await
                .inspect_err(|_| archive.discard_update(&update))?;
            // It must pass on a full disk, which it relieves.
            self.replicate_command(Command::UpdateArchive(Box::new(update)), Priority::High)
                .await?;
            if let Some(listing) = grant_listing.take().filter(|_| !round.has_write_error()) {
                self.confirm_archived_grants(archive, listing);
            }
            if let Some(count) = batch_count.take().filter(|_| !round.has_write_error()) {
                let command = Command::SetArchivedAnnotationBatchCount(count);
                self.replicate_command(command, Priority::High).await?;
            }
        }
    }

    /// Halts the station, and fails, if the archive proves that its state has been rolled back.
    pub async fn halt_after_rollback(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        let key_epoch = self.read_state().get_key_epoch();
        let Some(proof) = self.find_rollback_proof(archive).await? else { return Ok(()) };
        self.wait_for_barrier().await?;
        if self.find_rollback_proof(archive).await?.as_ref() == Some(&proof) {
            tracing::error!(%proof, "the station has been rolled back; halting");
            self.halt(key_epoch).await?;
        }
        Err(reject!(AuthorityUnavailable, "{proof}"))
    }

    /// Returns the last commit number of each realm that the station has released after a transfer.
    pub fn list_moved_realms(&self) -> BTreeMap<RealmId, u64> {
        let state = self.read_state();
        let ends = state.incomplete_realms.iter();
        ends.filter_map(|(realm, end)| Some((*realm, end.checked_sub(1)?))).collect()
    }

    fn has_connected_partner(&self) -> bool {
        let partners = self.peers.get().map(|peers| peers.list_partner_organizations());
        let has_session = |id| self.transport.get_session(Link::Organization(id)).is_some();
        partners.into_iter().flatten().any(has_session)
    }

    /// Lists, in id order, the realms whose log a transfer or a recovery can still extend.
    pub fn list_unsettled_realms(&self) -> Vec<RealmId> {
        let ledger = &self.ledgers.governed;
        let mut heads = ledger.list_heads();
        heads.retain(|head| {
            head.station != self.organization
                || !self.shared_state.mode.borrow().is_operational
                || self.read_state().check_realm_complete(ledger, &head.realm).is_err()
        });
        let mut realms = Vec::from_iter(heads.into_iter().map(|head| head.realm));
        realms.sort_unstable();
        realms
    }
}
