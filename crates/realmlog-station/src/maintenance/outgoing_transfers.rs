//! The part of a realm's station in a transfer: it lets the next station copy the realm, pauses the realm
//! for the last commits, and has the transfer ordered once the copy is confirmed.
//!
//! The owner's repeated submissions drive all of it, and its state is only in the leader's memory. So a
//! client that stops, a restart or a change of leader leaves the realm open.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_consensus::Priority;
use realmlog_core::VerifiedEntry;
use realmlog_ledger::{LedgerError, RealmHead, StateUse};
use realmlog_protocol::{
    ErrorCode, Hash, OrganizationId, RealmId, Rejection, Transfer, decode, encode, reject, require,
};
use realmlog_transport::{Link, ProtocolVersion, Session};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::transfer_messages::{COPY_CHANNEL, CopyProgress, CopyRequest, CopyStatus};
use super::transfer_versions::build_upgrade_error;
use crate::TransferFault;
use crate::errors::{convert_check_error, convert_ledger_error};
use crate::machine::{Command, Proposal};
use crate::node::Node;
use crate::replication::EvidenceCollector;

/// How long one submission waits for the copy. With [`MAX_PAUSE`] it is below a request's timeout.
const COPY_WAIT: Duration = Duration::from_secs(1);
/// The longest that a realm takes no commits while it waits for the confirmation.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// How long a realm stays open after a pause without a confirmation.
const PAUSE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_FAILED_PAUSES: u32 = 4;
/// Lets the next station's answer to a timeout arrive.
const RESPONSE_MARGIN: Duration = Duration::from_millis(600);
/// A transfer ends when no submission has arrived for this long.
pub(super) const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(15);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers the default `min_local_history`, for which an archive can leave commits on a full disk.
const ARCHIVE_STALL_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const MAX_CONCURRENT_BODY_READS: usize = 2;
/// Bounds the next station's text in an answer to the client.
const MAX_CAUSE_BYTES: usize = 512;

/// A transfer that an owner has requested, and that has neither committed nor failed.
struct PendingTransfer {
    next_station: OrganizationId,
    tenure: u32,
    /// `None` while a submission is being handled.
    idle_since: Option<Instant>,
    entitlement: Entitlement,
    monitor: CopyMonitor,
}

/// The next station's right to the bodies of a pending transfer.
#[derive(Clone)]
pub(super) struct Entitlement {
    /// The last submission of the transfer.
    entry: Arc<VerifiedEntry>,
    /// The head at which `entry` was last authorized. No later body is served without a new check.
    head_number: u64,
    pub body_reads: Arc<Semaphore>,
}

impl PendingTransfer {
    fn is_expired(&self) -> bool {
        self.idle_since.is_some_and(|time| time.elapsed() >= SUBMISSION_TIMEOUT)
    }
}

/// Decides from the next station's answers when to pause and when to give up.
#[derive(Clone)]
struct CopyMonitor {
    progress: CopyProgress,
    /// The highest `commit_count` so far, and when it was first reported.
    best_progress: (u64, Instant),
    answer_time: Instant,
    /// When the copy last advanced, or waited for the archive.
    activity_time: Instant,
    /// The head of the previous request.
    requested_number: Option<u64>,
    failed_pause_count: u32,
    next_pause_time: Instant,
}

impl CopyMonitor {
    fn new(now: Instant) -> Self {
        Self {
            progress: CopyProgress::default(),
            best_progress: (0, now),
            answer_time: now,
            activity_time: now,
            requested_number: None,
            failed_pause_count: 0,
            next_pause_time: now,
        }
    }

    fn record_progress(&mut self, progress: CopyProgress, head_number: u64, now: Instant) {
        let commit_count = progress.commit_count.min(head_number + 1);
        if commit_count > self.best_progress.0 {
            (self.best_progress, self.activity_time) = ((commit_count, now), now);
        } else if progress.awaits_archive {
            self.activity_time = now;
        }
        (self.progress, self.answer_time) = (CopyProgress { commit_count, ..progress }, now);
    }

    /// Returns whether the copy has reached the head of the previous request, so that little remains.
    fn is_caught_up(&self) -> bool {
        let CopyProgress { commit_count, failure, awaits_archive } = &self.progress;
        failure.is_none()
            && !awaits_archive
            && self.requested_number.is_some_and(|number| *commit_count > number)
    }

    /// Fails if the transfer must be given up at `now`. The message continues the next station's name.
    fn check_timeouts(&self, now: Instant) -> Result<(), Rejection> {
        require!(
            now - self.answer_time < SILENCE_TIMEOUT,
            InvalidTransfer,
            "has not answered for {SILENCE_TIMEOUT:?}"
        );
        require!(
            self.failed_pause_count < MAX_FAILED_PAUSES,
            InvalidTransfer,
            "has not confirmed its copy in {MAX_FAILED_PAUSES} pauses of {MAX_PAUSE:?}"
        );
        let (failure, duration) = (&self.progress.failure, now - self.best_progress.1);
        if now - self.activity_time < STALL_TIMEOUT && duration < ARCHIVE_STALL_TIMEOUT {
            return Ok(());
        }
        let code = match failure.as_ref().map(|failure| failure.code) {
            Some(ErrorCode::LimitExceeded) => ErrorCode::LimitExceeded,
            _ => ErrorCode::InvalidTransfer,
        };
        let cause = describe_cause(failure.as_ref());
        Err(Rejection::new(
            code,
            format!("has copied no commit for {}s{cause}", duration.as_secs()),
        ))
    }
}

fn describe_cause(failure: Option<&Rejection>) -> String {
    let truncate = |text: &str| format!(": {}", &text[..text.floor_char_boundary(MAX_CAUSE_BYTES)]);
    failure.map(|failure| truncate(&failure.message)).unwrap_or_default()
}

#[derive(Default)]
pub(crate) struct OutgoingTransfers {
    pending: Mutex<HashMap<RealmId, PendingTransfer>>,
    paused_realms: Mutex<Vec<RealmId>>,
}

impl OutgoingTransfers {
    /// Lists the realms in which the leader proposes nothing but their transfer.
    pub fn list_paused_realms(&self) -> Vec<RealmId> {
        self.paused_realms.lock().clone()
    }

    /// Returns `None` unless a transfer of `realm` to `caller` is pending.
    pub(super) fn find_entitlement(
        &self,
        realm: &RealmId,
        caller: &OrganizationId,
    ) -> Option<Entitlement> {
        let pending = self.pending.lock();
        let transfer = pending.get(realm).filter(|transfer| !transfer.is_expired())?;
        (transfer.next_station == *caller).then(|| transfer.entitlement.clone())
    }
}

/// The exclusive right of one submission to advance a pending transfer. Dropping it ends the pause.
pub(crate) struct TransferAttempt {
    node: Arc<Node>,
    realm: RealmId,
    transfer: Transfer,
    monitor: CopyMonitor,
    /// Whether a later submission continues the transfer.
    is_pending: bool,
    pause_start_time: Option<Instant>,
}

impl Drop for TransferAttempt {
    fn drop(&mut self) {
        self.resume_realm();
        let mut pending = self.node.maintenance.outgoing_transfers.pending.lock();
        match pending.get_mut(&self.realm).filter(|_| self.is_pending) {
            Some(transfer) => {
                (transfer.idle_since, transfer.monitor) =
                    (Some(Instant::now()), self.monitor.clone())
            }
            None => drop(pending.remove(&self.realm)),
        }
    }
}

/// The permission to propose a transfer. Drop it once the proposal is decided.
pub(crate) struct TransferPermit {
    /// The commit that the transfer must follow. `None` only with [`TransferFault::CommitBeforeCopy`].
    pub confirmed_head: Option<Hash>,
    _attempt: TransferAttempt,
}

impl TransferAttempt {
    /// `entry` has `transfer` as its action, and was authorized at the head `head_number`.
    fn begin(
        node: &Arc<Node>,
        entry: &VerifiedEntry,
        transfer: &Transfer,
        head_number: u64,
    ) -> Result<Self, Rejection> {
        let (realm, entry) = (entry.get_event().realm, Arc::new(entry.clone()));
        let mut pending = node.maintenance.outgoing_transfers.pending.lock();
        pending.retain(|_, transfer| !transfer.is_expired());
        let current = pending.entry(realm).or_insert_with(|| PendingTransfer {
            next_station: transfer.station,
            tenure: transfer.tenure,
            idle_since: Some(Instant::now()),
            entitlement: Entitlement {
                entry: entry.clone(),
                head_number,
                body_reads: Arc::new(Semaphore::new(MAX_CONCURRENT_BODY_READS)),
            },
            monitor: CopyMonitor::new(Instant::now()),
        });
        require!(
            (current.next_station, current.tenure) == (transfer.station, transfer.tenure)
                && current.idle_since.is_some(),
            ReplicaBehind,
            "another request is transferring realm {realm} to station {}",
            current.next_station
        );
        (current.entitlement.entry, current.entitlement.head_number) = (entry, head_number);
        let idle_duration = current.idle_since.take().map_or(Duration::ZERO, |time| time.elapsed());
        // The next station was not asked meanwhile.
        current.monitor.answer_time += idle_duration;
        Ok(Self {
            node: node.clone(),
            realm,
            transfer: transfer.clone(),
            monitor: current.monitor.clone(),
            is_pending: false,
            pause_start_time: None,
        })
    }

    fn pause_realm(&mut self) {
        self.pause_start_time = Some(Instant::now());
        self.node.maintenance.outgoing_transfers.paused_realms.lock().push(self.realm);
    }

    fn resume_realm(&mut self) {
        let (realm, transfers) = (self.realm, &self.node.maintenance.outgoing_transfers);
        if let Some(start_time) = self.pause_start_time.take() {
            transfers.paused_realms.lock().retain(|other| *other != realm);
            tracing::info!(%realm, duration = ?start_time.elapsed(), "the pause for a transfer has ended");
        }
    }

    fn get_head(&self) -> Result<RealmHead, Rejection> {
        let head = self.node.ledgers.governed.get_head(&self.realm);
        head.ok_or_else(|| reject!(StationUnavailable, "realm {} has left this node", self.realm))
    }

    /// Waits for the copy, and pauses the realm if little remains. Fails with `replica_behind` if the
    /// client must submit the transfer again.
    async fn request_permit(mut self) -> Result<TransferPermit, Rejection> {
        let deadline = Instant::now() + COPY_WAIT;
        if self.node.has_transfer_fault(TransferFault::CommitBeforeCopy) {
            return Ok(TransferPermit { confirmed_head: None, _attempt: self });
        }
        let session = self.connect_to_next_station().await?;
        let head = self.get_head()?;
        let status = match &session {
            Some(session) if session.protocol_version() < ProtocolVersion::V3 => {
                Some(CopyStatus::Unsupported)
            }
            Some(session) => self.request_copy(session, &head, deadline).await,
            None => None,
        };
        let is_caught_up = match status {
            Some(
                CopyStatus::Unsupported
                | CopyStatus::Refused(Rejection { code: ErrorCode::UpgradeRequired, .. }),
            ) => return Err(build_upgrade_error(self.transfer.station)),
            Some(CopyStatus::Refused(rejection)) => {
                let cause = describe_cause(Some(&rejection));
                return Err(self.describe_failure(reject!(InvalidTransfer, "refuses it{cause}")));
            }
            Some(CopyStatus::Replicated) => {
                let progress = CopyProgress { commit_count: head.number + 1, ..Default::default() };
                self.monitor.record_progress(progress, head.number, Instant::now());
                true
            }
            Some(CopyStatus::Copying(progress)) => {
                self.monitor.record_progress(progress, head.number, Instant::now());
                self.monitor.is_caught_up()
            }
            None => false,
        };
        self.monitor.requested_number = Some(head.number);
        if let Some(session) = session.filter(|_| is_caught_up)
            && Instant::now() >= self.monitor.next_pause_time
        {
            self.pause_realm();
            if let Some(hash) = self.confirm_head(&session).await? {
                return Ok(TransferPermit { confirmed_head: Some(hash), _attempt: self });
            }
            self.resume_realm();
            self.monitor.failed_pause_count += 1;
            self.monitor.next_pause_time = Instant::now() + PAUSE_INTERVAL;
        }
        let result = self.monitor.check_timeouts(Instant::now());
        result.map_err(|failure| self.describe_failure(failure))?;
        self.is_pending = true;
        let CopyProgress { commit_count, failure, .. } = &self.monitor.progress;
        Err(reject!(
            ReplicaBehind,
            "station {} has copied {commit_count} of the realm's {} commits{}; submit the transfer again to continue",
            self.transfer.station,
            head.number + 1,
            describe_cause(failure.as_ref())
        ))
    }

    /// Returns `None` if the next station is unreachable, and fails if it could never copy the realm.
    async fn connect_to_next_station(&self) -> Result<Option<Session>, Rejection> {
        let (realm, station, transport) = (self.realm, self.transfer.station, &self.node.transport);
        require!(
            transport.directory().get_organization(&station).is_some(),
            InvalidTransfer,
            "organization {station} is not in the consortium's directory"
        );
        self.node.require_next_station_member(realm, station)?;
        Ok(transport.connect(Link::Organization(station), COPY_WAIT).await.ok())
    }

    /// Returns the hash of the paused realm's head, if the next station confirms it within [`MAX_PAUSE`].
    async fn confirm_head(&self, session: &Session) -> Result<Option<Hash>, Rejection> {
        let deadline = Instant::now() + MAX_PAUSE;
        loop {
            let head = self.get_head()?;
            let status = timeout_at(deadline, self.request_copy(session, &head, deadline)).await;
            if !matches!(status, Ok(Some(CopyStatus::Replicated))) {
                return Ok(None);
            }
            // Proposals from before the pause can have been applied meanwhile.
            if self.get_head()? == head {
                return Ok(Some(head.commit_hash));
            }
        }
    }

    /// Returns `None` if the next station does not answer.
    async fn request_copy(
        &self,
        session: &Session,
        head: &RealmHead,
        deadline: Instant,
    ) -> Option<CopyStatus> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let request = encode(&CopyRequest {
            realm: self.realm,
            tenure: self.transfer.tenure,
            head_number: head.number,
            head_hash: head.commit_hash,
            timeout_ms: timeout.as_millis() as u32,
        });
        decode(&session.call(COPY_CHANNEL, &request, timeout + RESPONSE_MARGIN).await.ok()?).ok()
    }

    fn describe_failure(&self, Rejection { code, message, .. }: Rejection) -> Rejection {
        let (realm, station) = (self.realm, self.transfer.station);
        tracing::warn!(%realm, %station, cause = message, "a transfer has failed");
        Rejection::new(
            code,
            format!("the realm stays at its station, because station {station} {message}"),
        )
    }
}

impl Node {
    /// Advances `transfer`, which is the action of `entry`. A failure is the verdict on this submission.
    pub async fn prepare_transfer(
        self: &Arc<Self>,
        entry: &VerifiedEntry,
        transfer: &Transfer,
    ) -> Result<TransferPermit, Rejection> {
        let head_number = self.authorize_transfer(entry, transfer.station).await?;
        TransferAttempt::begin(self, entry, transfer, head_number)?.request_permit().await
    }

    /// Fails unless `entitlement` lets `caller` read the bodies through commit `last_number`. A copy
    /// follows the realm's head, so a later commit repeats the authorization.
    pub(super) async fn check_entitlement(
        &self,
        caller: OrganizationId,
        entitlement: &Entitlement,
        last_number: u64,
    ) -> Result<(), Rejection> {
        let realm = entitlement.entry.get_event().realm;
        self.require_next_station_member(realm, caller)?;
        if last_number <= entitlement.head_number {
            return Ok(());
        }
        let head_number = self.authorize_transfer(&entitlement.entry, caller).await?;
        require!(
            last_number <= head_number,
            ReplicaBehind,
            "commit {last_number} follows the head {head_number} of realm {realm}"
        );
        Ok(())
    }

    fn require_next_station_member(
        &self,
        realm: RealmId,
        station: OrganizationId,
    ) -> Result<(), Rejection> {
        require!(
            self.ledgers.governed.has_current_organization(&realm, &station),
            InvalidTransfer,
            "organization {station} has no member in realm {realm}"
        );
        Ok(())
    }

    /// Fails unless `entry` could commit now. Returns the number of the head that it could follow, through
    /// which it entitles `next_station` to every body.
    async fn authorize_transfer(
        &self,
        entry: &VerifiedEntry,
        next_station: OrganizationId,
    ) -> Result<u64, Rejection> {
        let (event, governed) = (entry.get_event(), &self.ledgers.governed);
        let realm = event.realm;
        let time = self.wait_for_barrier().await?;
        governed.prepare_state(realm, StateUse::Access).await.map_err(convert_ledger_error)?;
        self.require_leadership()?;
        let verdict = governed.read_state_with_history(&realm, |state, history| {
            let station = state.get_settings().map(|settings| settings.station);
            require!(
                station == Some(self.organization),
                WrongStation,
                "this organization is not the station of realm {realm}"
            );
            let result = state.check_event(event, entry.get_bundle(), time, history);
            result.map_err(convert_check_error)?;
            Ok(state.get_head().map_or(0, |head| head.header.number))
        });
        let head_number = verdict.map_err(|error| match error {
            LedgerError::UnknownRealm(_) => reject!(UnknownRealm, "{error}"),
            error => convert_ledger_error(error),
        })??;
        require!(
            entry.is_accepted_transfer(),
            InvalidTransfer,
            "the acceptance is not signed by organization {next_station}"
        );
        self.check_acceptance_key(&event.action, true)?;
        self.require_finished_recovery()?;
        self.require_copy_support()?;
        self.check_station_rules(entry).await.map(|()| head_number)
    }

    /// A source that has not reported may hold bodies of the realm, or another transfer of it. Only its
    /// present station could import those, or stop its branch.
    fn require_finished_recovery(&self) -> Result<(), Rejection> {
        // Until the station signs, the state machine gives every event a retryable error.
        require!(
            self.read_state().recovery.as_ref().is_none_or(|it| !it.is_authority_restored)
                || self.has_transfer_fault(TransferFault::IgnoreRecovery),
            InvalidTransfer,
            "the realm's station transfers no realm until every organization has reported to its recovery, or is withdrawn; its `realmlog doctor` names them"
        );
        Ok(())
    }

    /// Fails if the state machine would refuse `entry`, such as after its grant's revocation.
    async fn check_station_rules(&self, entry: &VerifiedEntry) -> Result<(), Rejection> {
        let mut evidence = EvidenceCollector::for_new_events();
        evidence.add_closures(&self.ledgers, entry.get_entry().list_evidence_ids())?;
        let proposal =
            Proposal { command: Some(Command::CheckEntries), ..evidence.into_proposal() };
        let applied =
            self.replicate(proposal, vec![(entry.clone(), None)], Priority::Normal).await?;
        applied.entry_verdicts.into_iter().try_for_each(|verdict| verdict.map(drop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfer_fails_after_the_timeout_of_its_cause() {
        let full_disk = Some(reject!(LimitExceeded, "full"));
        for (silent_seconds, stalled_seconds, failure, awaits_archive, failed_pauses, expected) in [
            (9, 29, None, false, 3, None),
            (10, 0, None, false, 0, Some(ErrorCode::InvalidTransfer)),
            (0, 30, None, false, 0, Some(ErrorCode::InvalidTransfer)),
            (0, 30, full_disk.clone(), false, 0, Some(ErrorCode::LimitExceeded)),
            (0, 899, full_disk.clone(), true, 0, None),
            (0, 900, full_disk, true, 0, Some(ErrorCode::LimitExceeded)),
            (0, 0, None, false, 4, Some(ErrorCode::InvalidTransfer)),
        ] {
            let now = Instant::now() + Duration::from_secs(1000);
            let monitor = CopyMonitor {
                progress: CopyProgress { commit_count: 1, failure, awaits_archive },
                best_progress: (1, now - Duration::from_secs(stalled_seconds)),
                answer_time: now - Duration::from_secs(silent_seconds),
                activity_time: now
                    - Duration::from_secs(if awaits_archive { 0 } else { stalled_seconds }),
                failed_pause_count: failed_pauses,
                ..CopyMonitor::new(now)
            };
            assert_eq!(monitor.check_timeouts(now).err().map(|failure| failure.code), expected);
        }
    }

    #[test]
    fn restart_after_a_long_wait_for_the_archive_is_no_stall() {
        let start_time = Instant::now();
        let mut monitor = CopyMonitor::new(start_time);
        for (seconds, awaits_archive, is_pending) in
            [(300, true, true), (305, false, true), (330, false, false)]
        {
            let now = start_time + Duration::from_secs(seconds);
            monitor.record_progress(CopyProgress { awaits_archive, ..Default::default() }, 9, now);
            assert_eq!(monitor.check_timeouts(now).is_ok(), is_pending, "after {seconds} s");
        }
    }

    #[test]
    fn counts_that_repeat_or_exceed_the_head_are_no_progress() {
        let start_time = Instant::now();
        let mut monitor = CopyMonitor::new(start_time);
        for (seconds, commit_count) in [(0, 100), (1, 0), (2, 100), (3, u64::MAX)] {
            let progress = CopyProgress { commit_count, ..CopyProgress::default() };
            monitor.record_progress(progress, 99, start_time + Duration::from_secs(seconds));
        }
        assert_eq!(monitor.best_progress, (100, start_time));
    }
}
