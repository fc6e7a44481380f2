//! The leader's send queue for one follower. raft-rs says which entries the follower needs, and the
//! link reads them from the log and sends them when they are due, within a window of bytes.

use std::collections::VecDeque;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::send_policy::SendPolicy;
use crate::MessageClass;
use crate::disk_room::{limit_to_budget, may_send_entries};
use crate::message::{AppendRequest, Body, NO_RESPONSE, RaftRequest, generate_request_id};
use crate::planted_bug::PlantedBug;
use crate::records::{Ballot, Entry, LogId, RaftId, Vote, get_next_index, get_node_index};
use crate::replica::Replica;
use crate::snapshot::send_snapshot;

const UNACKNOWLEDGED_BYTES: RangeInclusive<usize> = 1 << 20..=8 << 20;
/// A request takes no further entry once it has this many bytes.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// Deferred entries are sent once they reach one of these.
const MAX_DEFERRED_BYTES: u64 = 512 << 10;
const MAX_DEFERRED_ENTRIES: u64 = 64;
/// Each further one would delay the replacement of a leader that can send but not receive.
const MAX_UNANSWERED_HEARTBEATS: u32 = 3;

/// What a link needs to know about its leader. Each end is that of a range of indexes from zero.
pub(super) struct LeaderState {
    pub vote: Vote,
    pub is_vote_durable: bool,
    pub log_end: u64,
    pub committed_end: u64,
    /// The end of the entries that this link's follower has acknowledged.
    pub matched_end: u64,
    pub appended_bytes: u64,
    pub now: Instant,
}

/// What a link reports to raft-rs.
pub(super) enum LinkEvent {
    /// The link has dropped its queue, because entries may be lost or have been purged.
    Interrupted,
    Stored {
        end: u64,
    },
    SnapshotFailed,
    HigherBallot(Ballot),
}

/// Aborts its task when it is dropped.
struct LinkTask(AbortHandle);

impl Drop for LinkTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

enum Mode {
    /// raft-rs has not said where the follower's log continues.
    Idle,
    /// Heartbeats ask whether the follower has the entry before the unsent ones.
    Locating,
    Sending,
    /// The next entries are being read from disk.
    Reading {
        _task: LinkTask,
    },
    Snapshot {
        _task: LinkTask,
    },
}

/// The wait for the next acknowledgement. Its timeout excludes the entries' time on the link.
enum ResponseWait {
    /// Until the deadline. The entries may still be in transit then.
    Sent(Instant),
    InTransit {
        _task: LinkTask,
    },
    /// The follower has the request, and the link is interrupted at the deadline.
    Delivered(Instant),
}

struct SentRequest {
    start: u64,
    end: u64,
    byte_count: usize,
    sent_at: Instant,
}

pub(super) struct FollowerLink {
    pub target: RaftId,
    /// Advances with each restart, which makes the conflicts of earlier requests obsolete.
    pub request_id: u64,
    first_request_id: u64,
    pub responded_at: Instant,
    mode: Mode,
    unsent: Range<u64>,
    /// Entries from the start of `unsent` that were read from disk.
    loaded_entries: Vec<Entry>,
    unacknowledged: VecDeque<SentRequest>,
    response_wait: Option<ResponseWait>,
    /// The end of the entries that the follower has been told are committed.
    announced_end: u64,
    /// The end of the committed entries that a read barrier on the follower waits for.
    awaited_end: u64,
    /// The leader's `appended_bytes` when nothing was deferred.
    flushed_bytes: u64,
    /// Whether `policy` forbids deferring what is unsent.
    is_due: bool,
    /// Whether the follower could not be sent to, which is tried again with the next heartbeat.
    is_stalled: bool,
    heartbeat_deadline: Instant,
    last_heartbeat_at: Instant,
    /// The number of heartbeats since the follower's last message.
    unanswered_count: u32,
    pub policy: SendPolicy,
}

impl FollowerLink {
    pub fn new(target: RaftId, now: Instant) -> Self {
        let request_id = generate_request_id();
        Self {
            target,
            request_id,
            first_request_id: request_id,
            responded_at: now,
            mode: Mode::Idle,
            unsent: 0..0,
            loaded_entries: Vec::new(),
            unacknowledged: VecDeque::new(),
            response_wait: None,
            announced_end: 0,
            awaited_end: 0,
            flushed_bytes: 0,
            is_due: false,
            is_stalled: false,
            heartbeat_deadline: now,
            last_heartbeat_at: now,
            unanswered_count: 0,
            policy: SendPolicy::default(),
        }
    }

    pub fn has_used_request_id(&self, request_id: u64) -> bool {
        (self.first_request_id..=self.request_id).contains(&request_id)
    }

    fn restart(&mut self, mode: Mode, unsent: Range<u64>) {
        self.request_id += 1;
        (self.mode, self.unsent, self.response_wait) = (mode, unsent, None);
        self.loaded_entries = Vec::new();
        self.unacknowledged.clear();
        (self.announced_end, self.is_due, self.policy) = (0, true, SendPolicy::default());
    }

    fn interrupt(&mut self) -> Option<LinkEvent> {
        self.restart(Mode::Idle, 0..0);
        Some(LinkEvent::Interrupted)
    }

    /// Continues with `range`. Its entries wait until the follower is known to have the previous one.
    pub fn start_probe(&mut self, range: Range<u64>, matched_end: u64, now: Instant) {
        if range.start == matched_end {
            self.restart(Mode::Sending, range);
        } else {
            self.restart(Mode::Locating, range);
            self.heartbeat_deadline = now;
        }
    }

    /// Adds `range`, of which the link may have sent a part as a probe.
    pub fn enqueue_entries(&mut self, range: Range<u64>, committed_end: u64, now: Instant) {
        let is_sending = matches!(self.mode, Mode::Sending | Mode::Reading { .. });
        if !is_sending || range.start > self.unsent.end {
            return self.restart(Mode::Sending, range);
        }
        self.unsent.end = self.unsent.end.max(range.end);
        self.is_due |= range.end <= committed_end || !self.policy.record_entries(range.end, now);
    }

    pub fn record_commit(&mut self, committed_end: u64, matched_end: u64, now: Instant) {
        let is_acknowledged = matched_end >= committed_end;
        self.is_due |= !self.policy.record_commit(committed_end, is_acknowledged, now);
    }

    pub fn expedite_below(&mut self, committed_end: u64) {
        self.awaited_end = self.awaited_end.max(committed_end);
    }

    pub fn end_deferral(&mut self) {
        self.is_due = true;
    }

    /// An acknowledgement covers all earlier requests, whose responses may have been lost.
    /// Interrupts the link if the follower has had room for only a part of a request.
    pub fn record_acknowledgement(&mut self, replica: &Replica, end: u64) -> Option<LinkEvent> {
        // The entries served as a heartbeat. A standby's next ones follow within two intervals.
        let interval_count = 1 + u32::from(self.policy.is_busy_standby());
        let interval = replica.node.config.heartbeat_interval * interval_count;
        while let Some(request) = self.unacknowledged.pop_front_if(|request| request.end <= end) {
            self.response_wait = None;
            self.heartbeat_deadline = self.heartbeat_deadline.max(request.sent_at + interval);
        }
        let is_partial = self.unacknowledged.front().is_some_and(|request| request.start < end);
        if is_partial { self.interrupt() } else { None }
    }

    fn get_response_deadline(&self) -> Option<Instant> {
        match self.response_wait {
            Some(ResponseWait::Sent(deadline) | ResponseWait::Delivered(deadline)) => {
                Some(deadline)
            }
            Some(ResponseWait::InTransit { .. }) | None => None,
        }
    }

    pub fn get_deadline(&self) -> Instant {
        let deadlines = self.policy.get_deadline().into_iter().chain(self.get_response_deadline());
        deadlines.fold(self.heartbeat_deadline, Instant::min)
    }

    /// Runs `operation`, and then `complete` with its result unless the link has restarted.
    fn spawn_task<T, F: Future<Output = T> + Send + 'static>(
        &self,
        replica: &Replica,
        operation: impl FnOnce(Arc<Replica>) -> F,
        complete: impl FnOnce(&mut Self, &Replica, T) -> Option<LinkEvent> + Send + 'static,
    ) -> LinkTask {
        let (address, replica) = ((self.target, self.request_id), replica.get_shared());
        let operation = operation(replica.clone());
        let task = tokio::spawn(async move {
            let result = operation.await;
            replica.step_raft(|core| {
                core.update_link(&replica, address, |link| complete(link, &replica, result))
            });
        });
        LinkTask(task.abort_handle())
    }

    pub fn start_snapshot(&mut self, replica: &Replica, vote: Vote) {
        let target = self.target;
        self.restart(Mode::Idle, 0..0);
        let first_index = get_next_index(replica.node.machine.get_checkpoint().last);
        replica.log_pins.pin_entries(target, first_index);
        let complete = move |link: &mut Self, replica: &Replica, result| {
            link.mode = Mode::Idle;
            Some(match result {
                Ok((Vote { ballot, .. }, _)) if ballot > vote.ballot => {
                    LinkEvent::HigherBallot(ballot)
                }
                Ok((_, last)) => LinkEvent::Stored { end: get_next_index(last) },
                Err(error) => {
                    tracing::debug!(target_raft_id = target, %error, "a snapshot transfer failed");
                    replica.log_pins.remove_pin(target);
                    LinkEvent::SnapshotFailed
                }
            })
        };
        let transfer = async move |replica: Arc<_>| send_snapshot(&replica, target, vote).await;
        self.mode = Mode::Snapshot { _task: self.spawn_task(replica, transfer, complete) };
    }

    /// Sends the heartbeat, the entries and the commit index that are due.
    pub fn send_due_requests(
        &mut self,
        replica: &Replica,
        leader: &LeaderState,
    ) -> Option<LinkEvent> {
        let is_heartbeat_due = leader.now >= self.heartbeat_deadline;
        if is_heartbeat_due {
            self.heartbeat_deadline = leader.now + replica.node.config.heartbeat_interval;
            self.is_stalled = false;
        }
        if !leader.is_vote_durable {
            return None;
        }
        let heartbeat_event = is_heartbeat_due.then(|| self.send_heartbeat(replica, leader));
        heartbeat_event
            .flatten()
            .or_else(|| self.send_unsent(replica, leader))
            .or_else(|| self.check_response_wait(replica, leader.now))
    }

    fn send_request(
        &self,
        replica: &Replica,
        leader: &LeaderState,
        request_id: u64,
        previous: Option<LogId>,
        entries: Vec<Entry>,
    ) -> bool {
        let committed = replica.wal.read_state(|state| state.committed);
        let request = AppendRequest { vote: leader.vote, previous, committed, entries };
        replica.send_message(self.target, request_id, Body::Raft(RaftRequest::Append(request)))
    }

    /// A silent follower gets no requests, so that it replaces a leader that can send but not receive.
    /// Without a quorum no follower gets any, because its lease would block the majority's election.
    fn send_heartbeat(&mut self, replica: &Replica, leader: &LeaderState) -> Option<LinkEvent> {
        if replica.peers.has_sent_since(self.target, self.last_heartbeat_at.into_std()) {
            self.unanswered_count = 0;
        }
        if self.unanswered_count == MAX_UNANSWERED_HEARTBEATS
            || !replica.peers.is_reachable(self.target)
            || !replica.has_reachable_quorum()
        {
            return None;
        }
        let is_locating = matches!(self.mode, Mode::Locating);
        let end = if is_locating { self.unsent.start } else { leader.matched_end };
        let previous = replica.wal.get_id_before(end);
        if self.send_request(replica, leader, self.request_id, previous.flatten(), Vec::new()) {
            (self.last_heartbeat_at, self.unanswered_count) =
                (leader.now, self.unanswered_count + 1);
        }
        self.probe_full_follower(replica, leader);
        let needs_restart = match self.mode {
            Mode::Idle => leader.matched_end < leader.log_end,
            Mode::Locating => previous.is_none(),
            Mode::Sending => {
                let has_unqueued_entries = self.unsent.end < leader.log_end;
                (has_unqueued_entries && leader.matched_end >= self.unsent.end)
                    || (!self.unsent.is_empty()
                        && replica.wal.get_id_before(self.unsent.start).is_none())
            }
            Mode::Reading { .. } | Mode::Snapshot { .. } => false,
        };
        if needs_restart { self.interrupt() } else { None }
    }

    /// Asks a follower that gets no entries whether it has the committed ones. Their acknowledgement
    /// can be lost, and it would then never apply them.
    fn probe_full_follower(&self, replica: &Replica, leader: &LeaderState) {
        if matches!(self.mode, Mode::Sending)
            && leader.matched_end < leader.committed_end
            && !may_send_entries(replica, self.target, leader.committed_end < leader.log_end)
            && let Some(previous) = replica.wal.get_id_before(leader.committed_end)
        {
            // The leader ignores a conflict with this id, which precedes the link's last restart.
            self.send_request(replica, leader, self.first_request_id, previous, Vec::new());
        }
    }

    fn has_unsent(&self, leader: &LeaderState) -> bool {
        !self.unsent.is_empty() || self.announced_end < leader.committed_end.min(self.unsent.end)
    }

    fn send_unsent(&mut self, replica: &Replica, leader: &LeaderState) -> Option<LinkEvent> {
        if self.has_unsent(leader) && !self.is_due {
            self.policy.record_deferral(leader.now);
            self.is_due = self.announced_end < self.awaited_end
                || self.unsent.end - self.unsent.start >= MAX_DEFERRED_ENTRIES
                || leader.appended_bytes - self.flushed_bytes >= MAX_DEFERRED_BYTES
                || self.policy.get_deadline().is_some_and(|deadline| deadline <= leader.now);
            if !self.is_due {
                return None;
            }
        }
        self.policy.record_send(leader.now);
        let start = self.unsent.start;
        while matches!(self.mode, Mode::Sending) && self.has_unsent(leader) && !self.is_stalled {
            let byte_count: usize =
                self.unacknowledged.iter().map(|request| request.byte_count).sum();
            if byte_count >= limit_to_budget(&replica.node.config.disk, UNACKNOWLEDGED_BYTES) {
                break;
            }
            self.is_stalled = !self.send_next_request(replica, leader);
        }
        if !self.has_unsent(leader) {
            (self.is_due, self.flushed_bytes) = (false, leader.appended_bytes);
        }
        let end = self.unsent.start;
        (PlantedBug::AnswerBeforeReplication.is_enabled() && end > start)
            .then_some(LinkEvent::Stored { end })
    }

    /// Sends entries or a commit index, or starts reading the entries. Returns false if it cannot.
    fn send_next_request(&mut self, replica: &Replica, leader: &LeaderState) -> bool {
        let Some(previous) = replica.wal.get_id_before(self.unsent.start) else { return false };
        let mut entries = std::mem::take(&mut self.loaded_entries);
        if self.unsent.is_empty() {
            if !replica.peers.is_reachable(self.target) {
                return false;
            }
        } else if !may_send_entries(replica, self.target, leader.committed_end < leader.log_end) {
            return false;
        } else if entries.is_empty() {
            match replica.wal.read_cached_entries(self.unsent.clone(), MAX_REQUEST_BYTES) {
                Some(cached_entries) => entries = cached_entries,
                None => {
                    self.start_reading(replica);
                    return true;
                }
            }
        }
        let (start, end) = (self.unsent.start, self.unsent.start + entries.len() as u64);
        let byte_count = entries.iter().map(Entry::estimate_bytes).sum();
        // A request that only announces a commit index needs no response.
        let request_id = if entries.is_empty() { NO_RESPONSE } else { self.request_id };
        if !self.send_request(replica, leader, request_id, previous, entries) {
            return false;
        }
        if request_id != NO_RESPONSE {
            self.unacknowledged.push_back(SentRequest {
                start,
                end,
                byte_count,
                sent_at: leader.now,
            });
        }
        (self.unsent.start, self.announced_end) = (end, end.min(leader.committed_end));
        true
    }

    fn start_reading(&mut self, replica: &Replica) {
        let range = self.unsent.clone();
        let read = async move |replica: Arc<Replica>| {
            replica.read_log_entries(range, MAX_REQUEST_BYTES).await
        };
        // A failed read has halted the replica. After a purge, the link finds no previous entry.
        let complete = |link: &mut Self, _: &Replica, result: io::Result<Vec<Entry>>| {
            (link.mode, link.loaded_entries) = (Mode::Sending, result.unwrap_or_default());
            None
        };
        self.mode = Mode::Reading { _task: self.spawn_task(replica, read, complete) };
    }

    fn check_response_wait(&mut self, replica: &Replica, now: Instant) -> Option<LinkEvent> {
        let timeout = replica.node.config.leader_timeout;
        match self.response_wait {
            None if !self.unacknowledged.is_empty() => {
                self.response_wait = Some(ResponseWait::Sent(now + timeout));
            }
            Some(ResponseWait::Sent(deadline)) if deadline <= now => {
                // Sending the entries again would queue them behind these.
                let network = &replica.node.network;
                let delivery =
                    network.confirm_delivery(get_node_index(self.target), MessageClass::Log);
                let complete = move |link: &mut Self, _: &Replica, is_delivered: bool| {
                    if !matches!(link.response_wait, Some(ResponseWait::InTransit { .. })) {
                        return None;
                    }
                    link.response_wait = Some(ResponseWait::Delivered(Instant::now() + timeout));
                    if is_delivered { None } else { link.interrupt() }
                };
                let _task = self.spawn_task(replica, |_| delivery, complete);
                self.response_wait = Some(ResponseWait::InTransit { _task });
            }
            Some(ResponseWait::Delivered(deadline)) if deadline <= now => return self.interrupt(),
            _ => {}
        }
        None
    }
}
