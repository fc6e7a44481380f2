//! Rare work that runs in the background: key epochs, versions, transfers and recovery.

mod archive_access;
mod archive_adoption;
mod archived_annotations;
mod archived_bodies;
mod archived_grants;
mod blocked_realms;
mod body_fetcher;
mod body_skip;
mod copy_source;
mod import_pacer;
mod import_retention;
mod importer;
mod incoming_transfers;
mod jobs;
mod key_epochs;
mod late_claims;
mod outgoing_transfers;
mod recovery;
mod transfer_faults;
mod transfer_messages;
mod transfer_records;
mod transfer_versions;
mod transfers;
mod versions;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use realmlog_archive::Archive;
use realmlog_protocol::{RealmId, Rejection};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::task::JoinSet;

pub(crate) use self::archived_annotations::AnnotationListing;
pub use self::recovery::Reopening;
pub use self::transfer_faults::TransferFault;
use crate::node::Node;
pub(crate) use outgoing_transfers::TransferPermit;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Maintenance {
    /// Changes whenever something outside the replicated state may have created work.
    work_requested: watch::Sender<()>,
    /// Held while commits move between the mirror and the governed ledger, but never while waiting
    /// for another organization.
    import_lock: Mutex<()>,
    pub archive: OnceLock<Arc<Archive>>,
    /// Held from the reading of a volume's commits until the catalog lists it.
    pub archive_lock: Mutex<()>,
    /// Held for a whole round, before `archive_lock`. A round ends only when the last volume names
    /// its revocation count, so two rounds with different counts would write volumes without end.
    pub round_lock: Mutex<()>,
    /// Serializes the leader's updates of `RecordKey::RotationLog`.
    rotation_log_lock: tokio::sync::Mutex<()>,
    pub archive_ownership: crate::archive_ownership::ArchiveOwnership,
    pub round_failures: archive_access::RoundFailures,
    adoption: archive_adoption::AdoptionProgress,
    pub archive_gaps: archived_bodies::ArchiveGaps,
    incomplete_grants: archived_grants::IncompleteGrants,
    /// Why the last attempt to take over each transferred realm failed.
    transfer_failures: parking_lot::Mutex<HashMap<RealmId, Rejection>>,
    pub outgoing_transfers: outgoing_transfers::OutgoingTransfers,
    incoming_transfers: incoming_transfers::IncomingTransfers,
    transfer_fault: parking_lot::Mutex<Option<TransferFault>>,
    head_checks: Arc<Semaphore>,
    recovery: recovery::RecoveryTasks,
}

impl Default for Maintenance {
    fn default() -> Self {
        Self {
            work_requested: watch::Sender::default(),
            import_lock: Mutex::default(),
            archive: OnceLock::new(),
            archive_lock: Mutex::default(),
            round_lock: Mutex::default(),
            rotation_log_lock: Default::default(),
            archive_ownership: Default::default(),
            round_failures: Default::default(),
            adoption: Default::default(),
            archive_gaps: Default::default(),
            incomplete_grants: Default::default(),
            transfer_failures: Default::default(),
            outgoing_transfers: Default::default(),
            transfer_fault: Default::default(),
            incoming_transfers: Default::default(),
            head_checks: Arc::new(Semaphore::new(recovery::MAX_HEAD_CHECKS)),
            recovery: Default::default(),
        }
    }
}

impl Maintenance {
    pub fn request_work(&self) {
        self.work_requested.send_replace(());
    }
}

pub(crate) fn start_maintenance(node: &Arc<Node>, tasks: &mut JoinSet<()>) {
    recovery::start_recovery(node, tasks);
    versions::register_version_handlers(node);
    transfers::register_mirror_listener(node);
    transfer_versions::register_space_handler(node);
    incoming_transfers::register_copy_handler(node);
    copy_source::register_source_handler(node);
    import_pacer::register_space_handler(node);
    archive_access::register_access_handler(node);
    tasks.spawn(archive_access::poll_archive_access(node.clone()));
    tasks.spawn(repeat_on_change(node.clone(), "key epoch", key_epochs::reconcile_keys));
    tasks.spawn(repeat_on_change(node.clone(), "rules version", versions::enable_rules_version));
    tasks.spawn(repeat_on_change(
        node.clone(),
        "machine version",
        versions::enable_machine_version,
    ));
    tasks.spawn(transfers::run_transfers(node.clone()));
    tasks.spawn(incoming_transfers::poll_abandoned_copies(node.clone()));
}

/// Runs the idempotent `step` after each change of leader, mode or requested work, until it succeeds.
async fn repeat_on_change<Step: Future<Output = Result<(), Rejection>>>(
    node: Arc<Node>,
    task_name: &'static str,
    step: impl Fn(Arc<Node>) -> Step,
) {
    let mut health = node.consensus.watch_health();
    let mut mode = node.shared_state.mode.subscribe();
    let mut work_requested = node.maintenance.work_requested.subscribe();
    let (mut last_failure, mut retry_delay) = (None, MIN_RETRY_DELAY);
    loop {
        let failure = step(node.clone()).await.err();
        match &failure {
            Some(_) if failure == last_failure => {
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2)
            }
            Some(rejection) => {
                tracing::warn!(task_name, %rejection, "a station task failed and will be retried")
            }
            None => retry_delay = MIN_RETRY_DELAY,
        }
        last_failure = failure;
        tokio::select! {
            _ = health.changed() => {}
            _ = mode.changed() => {}
            _ = work_requested.changed() => {}
            () = tokio::time::sleep(retry_delay), if last_failure.is_some() => {}
        }
    }
}
