//! Pipelined replication to one follower: sends requests without waiting, within a window.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{Fuse, Stream, StreamExt};
use openraft::errors::RPCError;
use openraft::raft::{AppendEntriesRequest, AppendResult};
use tokio::time::{Instant, Sleep};

use super::Types;
use super::client::create_unreachable_error;
use super::send_policy::SendPolicy;
use crate::MessageClass;
use crate::disk_room::limit_to_budget;
use crate::message::{AppendRequest, Body, NO_RESPONSE, RaftRequest, Response};
use crate::planted_bug::PlantedBug;
use crate::records::{LogId, RaftId, get_index_or_zero, get_node_index};
use crate::replica::Replica;
use crate::responses::{MAX_QUEUED_RESPONSES, ResponseQueue};

const UNACKNOWLEDGED_BYTES: RangeInclusive<usize> = 1 << 20..=8 << 20;

pub(super) type StreamItem = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Default)]
struct Timer(Option<Pin<Box<Sleep>>>);

impl Timer {
    /// Returns whether `deadline` has passed, and otherwise schedules a wake-up for it.
    fn poll_deadline(&mut self, deadline: Option<Instant>, context: &mut Context<'_>) -> bool {
        // `Sleep::reset` to a later time would still wake the runtime at the earlier one.
        if self.0.as_ref().map(|sleep| sleep.deadline()) != deadline {
            self.0 = deadline.map(|deadline| Box::pin(tokio::time::sleep_until(deadline)));
        }
        self.0.as_mut().is_some_and(|sleep| sleep.as_mut().poll(context).is_ready())
    }
}

/// Keeps a stream's responses in the order of their requests, which openraft requires. Requests
/// advance through the log, and a response covers all earlier ones, so a late response is dropped.
#[derive(Default)]
struct ResponseOrder {
    acknowledged: Option<LogId>,
}

impl ResponseOrder {
    /// Returns false if a later request has been acknowledged.
    fn accept_response(&mut self, response: &Response) -> bool {
        match *response {
            Response::Appended(last) => {
                self.acknowledged = self.acknowledged.max(last);
                self.acknowledged == last
            }
            Response::Conflict { log_id, .. } => Some(log_id) > self.acknowledged,
            _ => true,
        }
    }
}

/// The wait for a stream's next acknowledgement. Its timeout excludes the entries' time on the link.
enum ResponseWait {
    /// Until the deadline. The entries may still be in transit then.
    Sent(Instant),
    InTransit(BoxFuture<'static, bool>),
    /// The follower has the request, and the stream fails at the deadline.
    Delivered(Instant),
}

impl ResponseWait {
    fn get_deadline(&self) -> Option<Instant> {
        match self {
            Self::Sent(deadline) | Self::Delivered(deadline) => Some(*deadline),
            Self::InTransit(_) => None,
        }
    }
}

pub(super) struct AppendStream<'a, S> {
    replica: &'a Replica,
    target: RaftId,
    requests: Fuse<S>,
    has_sent_request: bool,
    responses: ResponseQueue,
    response_order: ResponseOrder,
    /// The last log id and the size of each request that awaits its response.
    unacknowledged: VecDeque<(Option<LogId>, usize)>,
    unacknowledged_bytes: usize,
    response_wait: Option<ResponseWait>,
    policy: SendPolicy,
    timer: Timer,
}

impl<'a, S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> AppendStream<'a, S> {
    pub fn new(replica: &'a Replica, target: RaftId, requests: S) -> Self {
        Self {
            replica,
            target,
            requests: requests.fuse(),
            has_sent_request: false,
            responses: replica.node.responses.open_queue(),
            response_order: ResponseOrder::default(),
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            response_wait: None,
            policy: SendPolicy::default(),
            timer: Timer::default(),
        }
    }

    /// Sends or defers `request`, and returns its result if that is known at once.
    fn submit_request(&mut self, request: AppendRequest) -> Option<StreamItem> {
        let (replica, target) = (self.replica, self.target);
        replica.visible_index.fetch_max(get_index_or_zero(request.committed), Ordering::SeqCst);
        let is_first = !std::mem::replace(&mut self.has_sent_request, true);
        let (last, byte_count, has_entries) =
            (request.get_last(), request.estimate_bytes(), !request.entries.is_empty());
        if PlantedBug::AnswerBeforeReplication.is_enabled() && !is_first {
            replica.send_message(target, NO_RESPONSE, Body::Raft(RaftRequest::Append(request)));
            return Some(Ok(Ok(last.map(Into::into))));
        }
        if !self.may_send(has_entries, request.committed) {
            return Some(self.fail_stream());
        }
        // A stream's first request may be a probe, and always needs a prompt response.
        let is_accepted = if is_first {
            replica.send_message(
                target,
                self.responses.request_id,
                Body::Raft(RaftRequest::Append(request)),
            )
        } else {
            self.send_or_defer(request)
        };
        if is_first || has_entries {
            self.unacknowledged.push_back((last, byte_count));
            self.unacknowledged_bytes += byte_count;
        }
        (!is_accepted).then(|| self.fail_stream())
    }

    /// A silent follower gets no requests, so that a leader that can send but not receive is
    /// replaced. A follower with a full disk gets entries only if no quorum exists without it, or
    /// for a short time under a budget: it releases history only once it has applied the archive's updates.
    fn may_send(&self, has_entries: bool, committed: Option<LogId>) -> bool {
        if has_entries && self.is_reserve_spared(committed) {
            return false;
        }
        let peers = &self.replica.peers;
        peers.is_writable(self.target)
            || (peers.was_writable_recently(self.target)
                && self.replica.node.config.disk.get_budget().is_strict())
            || (peers.is_reachable(self.target)
                && !(has_entries && self.replica.has_writable_quorum()))
    }

    /// Returns whether the follower's backlog would use its file system's reserve, although no entry
    /// awaits a commit. A full leader appends no content, so its followers keep up with it.
    fn is_reserve_spared(&self, committed: Option<LogId>) -> bool {
        let replica = self.replica;
        replica.peers.is_file_system_full(self.target)
            && !replica.node.is_disk_full()
            && replica.get_history_end() <= committed
    }

    fn send_or_defer(&mut self, request: AppendRequest) -> bool {
        let now = Instant::now();
        let is_acknowledged =
            self.unacknowledged.front().is_none_or(|(last, _)| *last > request.committed);
        let mut may_wait =
            self.policy.record_commit(get_index_or_zero(request.committed), is_acknowledged, now);
        if let Some(entry) = request.entries.last() {
            may_wait = self.policy.record_entries(entry.log_id.index, now);
        }
        let is_accepted = self.replica.deferred_appends.merge_request(
            self.replica,
            self.target,
            self.responses.request_id,
            request,
        );
        self.policy.record_deferral(now);
        is_accepted && (may_wait || self.send_deferred(now))
    }

    fn send_deferred(&mut self, now: Instant) -> bool {
        self.policy.record_send(now);
        self.replica.deferred_appends.send_deferred(self.replica, self.target)
    }

    /// Stops waiting for responses, because openraft drains a closed stream even after an error.
    fn fail_stream(&mut self) -> StreamItem {
        self.acknowledge_through(self.unacknowledged.back().and_then(|(last, _)| *last));
        Err(create_unreachable_error(self.target))
    }

    /// An acknowledgement covers all earlier requests, which were merged or whose responses were lost.
    fn acknowledge_through(&mut self, acknowledged: Option<LogId>) {
        while let Some((_, byte_count)) =
            self.unacknowledged.pop_front_if(|(last, _)| *last <= acknowledged)
        {
            self.unacknowledged_bytes -= byte_count;
        }
        self.response_wait = None;
    }

    /// Sends the deferred request when it is due, and fails when a response is overdue.
    fn poll_deadlines(&mut self, context: &mut Context<'_>) -> Poll<StreamItem> {
        let node = &self.replica.node;
        let compute_deadline = || Instant::now() + node.config.leader_timeout;
        if !self.unacknowledged.is_empty() {
            self.response_wait.get_or_insert_with(|| ResponseWait::Sent(compute_deadline()));
        }
        loop {
            if let Some(ResponseWait::InTransit(delivery)) = &mut self.response_wait
                && let Poll::Ready(is_delivered) = delivery.poll_unpin(context)
            {
                if !is_delivered {
                    return Poll::Ready(self.fail_stream());
                }
                self.response_wait = Some(ResponseWait::Delivered(compute_deadline()));
            }
            let response_deadline =
                self.response_wait.as_ref().and_then(ResponseWait::get_deadline);
            let deadline = self.policy.get_deadline().into_iter().chain(response_deadline).min();
            if !self.timer.poll_deadline(deadline, context) {
                return Poll::Pending;
            }
            if deadline != response_deadline {
                if !self.send_deferred(Instant::now()) {
                    return Poll::Ready(self.fail_stream());
                }
            } else if matches!(self.response_wait, Some(ResponseWait::Sent(_)))
                && self.unacknowledged_bytes > 0
            {
                // Another stream would queue the same entries behind these.
                let target = get_node_index(self.target);
                let delivery = node.network.confirm_delivery(target, MessageClass::Log);
                self.response_wait = Some(ResponseWait::InTransit(delivery));
            } else {
                return Poll::Ready(self.fail_stream());
            }
        }
    }
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Stream for AppendStream<'_, S> {
    type Item = StreamItem;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<StreamItem>> {
        let stream = self.get_mut();
        while let Poll::Ready(Some(response)) = stream.responses.receiver.poll_recv(context) {
            if !stream.response_order.accept_response(&response) {
                continue;
            }
            if let Response::Appended(last) = response {
                stream.acknowledge_through(last);
            }
            return Poll::Ready(Some(
                response.into_append_result().map_or_else(|| stream.fail_stream(), Ok),
            ));
        }
        let window_bytes = limit_to_budget(&stream.replica.node.config.disk, UNACKNOWLEDGED_BYTES);
        while stream.unacknowledged_bytes < window_bytes
            && stream.unacknowledged.len() < MAX_QUEUED_RESPONSES
            && let Poll::Ready(Some(request)) = stream.requests.poll_next_unpin(context)
        {
            if let Some(result) = stream.submit_request(request.into()) {
                return Poll::Ready(Some(result));
            }
        }
        if stream.requests.is_done() && stream.unacknowledged.is_empty() {
            return Poll::Ready(None);
        }
        stream.poll_deadlines(context).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Ballot;

    #[test]
    fn responses_that_a_later_acknowledgement_overtook_are_dropped() {
        let create_id = |index| LogId { ballot: Ballot { term: 1, leader: 1 }, index };
        let create_success = |index| Response::Appended(Some(create_id(index)));
        let create_conflict = |index| Response::Conflict { log_id: create_id(index), hint: None };
        let mut order = ResponseOrder::default();
        for (response, is_expected) in [
            (create_success(5), true),
            (create_success(4), false),
            (create_success(5), true),
            (create_conflict(5), false),
            (create_conflict(6), true),
        ] {
            assert_eq!(order.accept_response(&response), is_expected);
        }
    }
}
