//! The part of a realm's next station before the transfer commits: it copies the realm into the governed
//! ledger, confirms the copy, and deletes it if the transfer fails.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{
    ErrorCode, OrganizationId, RealmId, Rejection, Transfer, encode, reject, require,
};
use realmlog_transport::{Link, NodeId, create_call_handler};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::archive_adoption::ArchiveSkip;
use super::body_fetcher::BodySource;
use super::importer::{BodyPolicy, Importer};
use super::outgoing_transfers::SUBMISSION_TIMEOUT;
use super::transfer_messages::{
    COPY_CHANNEL, CopyProgress, CopyRequest, CopyStatus, SourceResponse,
};
use crate::TransferFault;
use crate::machine::{Command, IncomingCopy, Opening};
use crate::node::Node;

const MAX_CONCURRENT_REQUESTS: usize = 256;
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// A copy is abandoned when its station has not asked for it for this long.
const IDLE_TIMEOUT: Duration = SUBMISSION_TIMEOUT.saturating_add(Duration::from_secs(2));
const DISCARD_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIRROR_POLL_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The leader's work on one copy.
struct CopyJob {
    request_time: Instant,
    /// The task that imports, if the station has asked this node for the copy.
    task: Option<CopyTask>,
    /// Set while the deletion is proposed, so that no confirmation overlaps it.
    is_discarding: bool,
}

struct CopyTask {
    /// The station's leader, and the last commit that it has asked for.
    target: watch::Sender<(NodeId, u64)>,
    /// Changes after each attempt. Its `commit_count` is not maintained.
    progress: watch::Receiver<CopyProgress>,
    handle: JoinHandle<()>,
}

impl Drop for CopyTask {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

impl CopyJob {
    fn new() -> Self {
        Self { request_time: Instant::now(), task: None, is_discarding: false }
    }
}

#[derive(Default)]
pub(crate) struct IncomingTransfers(Mutex<HashMap<RealmId, CopyJob>>);

pub(super) fn register_copy_handler(node: &Arc<Node>) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
    let handler = create_call_handler(node, move |node, session, request, responder| {
        let (node, caller) = (node.clone(), session.peer());
        if let Some(status) = node.screen_copy_request(&caller.organization, &request) {
            return responder.respond(&encode(&status));
        }
        let Ok(permit) = permits.clone().try_acquire_owned() else { return };
        tokio::spawn(async move {
            let status = node.answer_copy_request(caller, request).await;
            responder.respond(&encode(&status.unwrap_or_else(describe_delay)));
            drop(permit);
        });
    });
    node.transport.register(COPY_CHANNEL, handler);
}

fn describe_delay(failure: Rejection) -> CopyStatus {
    CopyStatus::Copying(CopyProgress { failure: Some(failure), ..CopyProgress::default() })
}

/// Imports through each requested head, until it is aborted.
async fn run_copy(
    node: Arc<Node>,
    (realm, tenure): (RealmId, u32),
    mut target: watch::Receiver<(NodeId, u64)>,
    progress: watch::Sender<CopyProgress>,
) {
    // One importer for all heads, so that the copy waits only once for a replica that is down or full.
    let mut importer = Importer::new(&node);
    loop {
        let (source, head_number) = *target.borrow_and_update();
        let source = BodySource::TransferringStation(Link::Bulk(source));
        let result =
            node.advance_copy(&mut importer, realm, tenure, source, head_number, &progress).await;
        let is_full = result.as_ref().is_err_and(|it| it.code == ErrorCode::LimitExceeded);
        progress.send_modify(|progress| {
            progress.awaits_archive = is_full && node.maintenance.archive.get().is_some();
            progress.failure = result.clone().err();
        });
        match result {
            Ok(()) if target.changed().await.is_err() => return,
            Ok(()) => {}
            Err(_) => {
                importer = Importer::new(&node);
                sleep(RETRY_DELAY).await
            }
        }
    }
}

/// What the next station knows of a copy that its station no longer asks for.
struct AbandonedCopy {
    /// Whether this station may have confirmed the copy's head.
    is_confirmable: bool,
    /// Whether the mirror has a commit after that head.
    has_later_commit: bool,
    /// The station of the mirror's next commit is this one.
    is_transferred: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Disposal {
    Keep,
    Discard,
    /// The transfer may have committed, with only this copy left to hold the bodies.
    AskStation,
}

impl AbandonedCopy {
    fn select_disposal(&self) -> Disposal {
        match self {
            Self { is_transferred: true, .. } => Disposal::Keep,
            // A transfer directly follows a confirmed head.
            Self { is_confirmable: false, .. } | Self { has_later_commit: true, .. } => {
                Disposal::Discard
            }
            _ => Disposal::AskStation,
        }
    }
}

/// Deletes the copies of failed transfers.
pub(super) async fn poll_abandoned_copies(node: Arc<Node>) {
    let jobs = &node.maintenance.incoming_transfers.0;
    loop {
        sleep(DISCARD_POLL_INTERVAL).await;
        if !node.is_leader() {
            jobs.lock().clear();
            continue;
        }
        let realms = node.ledgers.governed.list_incoming_copies();
        jobs.lock().retain(|realm, job| {
            job.task.take_if(|_| job.request_time.elapsed() >= IDLE_TIMEOUT);
            job.task.is_some() || realms.contains(realm)
        });
        for realm in realms {
            let request_time = jobs.lock().entry(realm).or_insert_with(CopyJob::new).request_time;
            if request_time.elapsed() >= IDLE_TIMEOUT
                && let Err(rejection) = node.discard_abandoned_copy(realm, request_time).await
            {
                tracing::warn!(%realm, %rejection, "cannot delete the copy of a failed transfer");
            }
        }
    }
}

impl Node {
    /// Returns the answer to `request` unless this node must work on it. Only the realm's station gets
    /// further, and only for a transfer that the operator has accepted.
    fn screen_copy_request(
        &self,
        caller: &OrganizationId,
        request: &CopyRequest,
    ) -> Option<CopyStatus> {
        let CopyRequest { realm, tenure, .. } = *request;
        let screen_request = || {
            match self.require_copy_support() {
                Err(rejection) if rejection.code == ErrorCode::UpgradeRequired => {
                    return Ok(Some(CopyStatus::Refused(rejection)));
                }
                result => result?,
            }
            self.require_leadership()?;
            self.read_state().check_operational()?;
            let opening = self.read_state().openings.realms.get(&realm).cloned();
            opening.filter(Opening::is_closed).map_or(Ok(()), |it| it.check_open(&realm))?;
            let leaf = Transfer::hash_acceptance(realm, self.organization, tenure);
            if !self.has_acceptance_record(leaf)? {
                return Ok(Some(CopyStatus::Refused(reject!(
                    InvalidTransfer,
                    "it has no record of the acceptance; run `realmlog station accept-transfer` again"
                ))));
            }
            let is_callers_tenure = |state: &RealmState| {
                let settings = state.get_settings();
                settings.is_some_and(|it| it.station == *caller && it.tenure + 1 == tenure)
            };
            require!(
                self.ledgers.mirror.read_partial_state(&realm, is_callers_tenure) == Some(true),
                ReplicaBehind,
                "its mirror has not reached the present tenure of realm {realm}"
            );
            let result = self.peers.get().map_or(Ok(()), |peers| peers.check_realm(&realm));
            Ok(result.err().map(CopyStatus::Refused))
        };
        screen_request().unwrap_or_else(|failure| Some(describe_delay(failure)))
    }

    async fn answer_copy_request(
        self: &Arc<Self>,
        caller: NodeId,
        request: CopyRequest,
    ) -> Result<CopyStatus, Rejection> {
        let CopyRequest { realm, head_number, head_hash, timeout_ms, .. } = request;
        let governed = &self.ledgers.governed;
        let mut progress = self.start_copy(caller, &request)?;
        let is_passed = || {
            IncomingCopy::read(governed, &realm).is_some_and(|copy| copy.is_confirmable)
                && governed.get_commit_count(&realm) > head_number
        };
        let wait_duration = MAX_REQUEST_TIMEOUT.min(Duration::from_millis(timeout_ms.into()));
        let wait = async {
            while !is_passed() && progress.changed().await.is_ok() {}
            if self.has_transfer_fault(TransferFault::WithholdConfirmation) {
                std::future::pending().await
            }
        };
        if timeout(wait_duration, wait).await.is_ok() {
            // A later leader may have deleted the copy.
            self.wait_for_authority().await?;
            self.require_leadership()?;
            let has_head = || {
                let header = governed.read_commit_header(&realm, head_number);
                header.is_ok_and(|header| header.is_some_and(|it| it.compute_hash() == head_hash))
            };
            if is_passed() && has_head() {
                return Ok(CopyStatus::Replicated);
            }
        }
        let commit_count = governed.get_commit_count(&realm);
        let mut progress = CopyProgress { commit_count, ..progress.borrow().clone() };
        // The copy takes its commits from the mirror, and waits without a failure while that is paused.
        let find_pause = || self.peers.get()?.check_mirror_room(&realm).err();
        progress.failure = progress.failure.or_else(find_pause);
        Ok(CopyStatus::Copying(progress))
    }

    /// Starts or continues the copy for `request`.
    fn start_copy(
        self: &Arc<Self>,
        caller: NodeId,
        request: &CopyRequest,
    ) -> Result<watch::Receiver<CopyProgress>, Rejection> {
        let mut jobs = self.maintenance.incoming_transfers.0.lock();
        let job = jobs.entry(request.realm).or_insert_with(CopyJob::new);
        require!(!job.is_discarding, StationUnavailable, "it is deleting an earlier copy");
        job.request_time = Instant::now();
        job.task.take_if(|task| task.target.borrow().0.organization != caller.organization);
        let task = job.task.get_or_insert_with(|| {
            let (target, receiver) = watch::channel((caller, request.head_number));
            let (sender, progress) = watch::channel(CopyProgress::default());
            let copy = run_copy(self.clone(), (request.realm, request.tenure), receiver, sender);
            CopyTask { target, progress, handle: tokio::spawn(copy) }
        });
        task.target.send_replace((caller, request.head_number));
        Ok(task.progress.clone())
    }

    /// Replicates the mirror's commits of `realm` at least through `head_number`.
    async fn advance_copy(
        &self,
        importer: &mut Importer<'_>,
        realm: RealmId,
        tenure: u32,
        source: BodySource,
        head_number: u64,
        progress: &watch::Sender<CopyProgress>,
    ) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        let mut copy = None;
        while copy.is_none() || governed.get_commit_count(&realm) <= head_number {
            let head = self.ledgers.mirror.get_head(&realm);
            let head = head.filter(|head| head.station != self.organization).ok_or_else(|| {
                reject!(ReplicaBehind, "its mirror has no other station's log of realm {realm}")
            })?;
            copy = Some(self.register_copy(realm, tenure).await?);
            if governed.get_commit_count(&realm) > head.number {
                sleep(MIRROR_POLL_INTERVAL).await;
            }
            let import = importer.import_from_mirror(head, BodyPolicy::Require(source), false);
            match import.await {
                Err(Rejection { message, .. }) if importer.lacks_space() => {
                    return Err(reject!(
                        LimitExceeded,
                        "{message}; raise the budget or add an archive"
                    ));
                }
                result => result?,
            }
        }
        let Some(copy) = copy.filter(|copy| !copy.is_confirmable) else { return Ok(()) };
        if let Some(archive) = self.maintenance.archive.get()
            && copy.has_earlier_copy
        {
            // The deletion of an earlier copy has erased the bodies that earlier backups list.
            progress.send_modify(|progress| progress.awaits_archive = true);
            let numbers = 0..copy.initial_commit_count;
            self.supplement_archive(source, realm, numbers, ArchiveSkip::default()).await?;
            self.write_round(archive).await?;
        }
        let copy = IncomingCopy { is_confirmable: true, ..copy };
        self.replicate_command(Command::PutIncomingCopy(realm, copy), Priority::Normal).await?;
        tracing::info!(%realm, head_number, "this station has copied a realm for a transfer");
        Ok(())
    }

    /// Returns the record of the copy of `realm`, after replicating it if needed.
    async fn register_copy(&self, realm: RealmId, tenure: u32) -> Result<IncomingCopy, Rejection> {
        let governed = &self.ledgers.governed;
        let earlier = IncomingCopy::read(governed, &realm);
        if let Some(copy) = earlier.filter(|copy| copy.tenure == tenure) {
            return Ok(copy);
        }
        // No release is proposed meanwhile.
        let _import_guard = self.maintenance.import_lock.lock().await;
        let head = governed.get_head(&realm);
        require!(
            earlier.is_some() || head.is_none_or(|head| head.station != self.organization),
            StationUnavailable,
            "it has not recovered its own tenure of realm {realm}"
        );
        let key_epoch = self.read_state().get_key_epoch();
        let initial_commit_count = governed.get_commit_count(&realm);
        let copy = IncomingCopy {
            tenure,
            ..earlier.unwrap_or(IncomingCopy {
                tenure,
                key_epoch,
                initial_commit_count,
                has_earlier_copy: head.is_some()
                    || self.read_state().incomplete_realms.contains_key(&realm),
                is_confirmable: false,
            })
        };
        self.replicate_command(Command::PutIncomingCopy(realm, copy), Priority::Normal).await?;
        Ok(copy)
    }

    /// Deletes the copy of `realm` if its transfer cannot commit, and no request has followed `request_time`.
    async fn discard_abandoned_copy(
        &self,
        realm: RealmId,
        request_time: Instant,
    ) -> Result<(), Rejection> {
        let (governed, health) = (&self.ledgers.governed, self.consensus.get_health());
        let Some(copy) = IncomingCopy::read(governed, &realm) else { return Ok(()) };
        // The lost commits may hold the transfer, after which the former station has deleted its copy.
        let mode = *self.shared_state.mode.borrow();
        if !mode.is_operational || (mode.is_recovering && mode.key_epoch != copy.key_epoch) {
            return Ok(());
        }
        let (commit_count, mirror_head) =
            (governed.get_commit_count(&realm), self.ledgers.mirror.get_head(&realm));
        let is_own =
            |head: RealmHead| head.station == self.organization && head.number >= commit_count;
        let abandoned = AbandonedCopy {
            is_confirmable: copy.is_confirmable,
            has_later_commit: mirror_head.is_some_and(|head| head.number >= commit_count),
            is_transferred: mirror_head.is_some_and(is_own),
        };
        let has_failed = match (abandoned.select_disposal(), governed.get_head(&realm)) {
            (Disposal::Keep, _) => false,
            (Disposal::AskStation, Some(head)) => {
                let status = self.request_source_status(head.station, realm, copy.tenure).await;
                matches!(status, Some(SourceResponse::NoTransfer))
            }
            _ => true,
        };
        let set_discarding = |is_discarding| {
            let mut jobs = self.maintenance.incoming_transfers.0.lock();
            let job = jobs.get_mut(&realm).filter(|job| job.request_time == request_time);
            job.map(|job| job.is_discarding = is_discarding).is_some()
        };
        if !has_failed || !set_discarding(true) {
            return Ok(());
        }
        let discard = async {
            self.prepare_deletion(&realm).await?;
            let _import_guard = self.maintenance.import_lock.lock().await;
            require!(
                health == self.consensus.get_health(),
                StationUnavailable,
                "the leader has changed"
            );
            self.replicate_command(Command::DiscardIncomingCopy(realm), Priority::Removal).await
        };
        let result = discard.await;
        set_discarding(false);
        result.map(|_| tracing::info!(%realm, "deleted the copy of a failed transfer"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_is_discarded_only_if_its_transfer_cannot_commit() {
        for (is_confirmable, has_later_commit, is_transferred, expected) in [
            (false, false, false, Disposal::Discard),
            (false, true, false, Disposal::Discard),
            (false, true, true, Disposal::Keep),
            (true, false, false, Disposal::AskStation),
            (true, true, false, Disposal::Discard),
            (true, true, true, Disposal::Keep),
        ] {
            let copy = AbandonedCopy { is_confirmable, has_later_commit, is_transferred };
            assert_eq!(copy.select_disposal(), expected);
        }
    }
}
