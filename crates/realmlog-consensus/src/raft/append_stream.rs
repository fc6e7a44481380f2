//! Pipelined replication to one follower: sends requests without waiting, within a window.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::{Fuse, Stream, StreamExt};
use openraft::errors::RPCError;
use openraft::raft::{AppendEntriesRequest, AppendResult};
use tokio::time::{Instant, Sleep};

use super::Types;
use super::client::create_unreachable_error;
use crate::message::{AppendRequest, Body, NO_RESPONSE, RaftRequest, Response};
use crate::planted_bug::PlantedBug;
use crate::records::{LogId, RaftId, get_index_or_zero};
use crate::replica::Replica;
use crate::responses::{MAX_QUEUED_RESPONSES, ResponseQueue};

const MAX_UNACKNOWLEDGED_BYTES: usize = 8 << 20;
/// While entries follow one another within this time, a commit notification waits this long.
const COMMIT_NOTIFICATION_DELAY: Duration = Duration::from_millis(20);

pub(super) type StreamItem = Result<AppendResult<Types>, RPCError<Types>>;

/// A timer that is allocated on first use and is cheap to move forward.
#[derive(Default)]
struct Timer {
    sleep: Option<Pin<Box<Sleep>>>,
    is_running: bool,
}

impl Timer {
    /// Has no effect on a running timer.
    fn start(&mut self, duration: Duration) {
        match &mut self.sleep {
            _ if self.is_running => {}
            Some(sleep) => sleep.as_mut().reset(Instant::now() + duration),
            None => self.sleep = Some(Box::pin(tokio::time::sleep(duration))),
        }
        self.is_running = true;
    }

    fn stop(&mut self) {
        self.is_running = false;
    }

    fn poll_expired(&mut self, context: &mut Context<'_>) -> bool {
        let is_expired = self.is_running
            && self.sleep.as_mut().is_some_and(|sleep| sleep.as_mut().poll(context).is_ready());
        self.is_running &= !is_expired;
        is_expired
    }
}

pub(super) struct AppendStream<'a, S> {
    replica: &'a Replica,
    target: RaftId,
    requests: Fuse<S>,
    responses: ResponseQueue,
    /// The last log id and the size of each request that awaits its response.
    unacknowledged: VecDeque<(Option<LogId>, usize)>,
    unacknowledged_bytes: usize,
    response_timer: Timer,
    notification_timer: Timer,
    last_sent_at: Option<Instant>,
    is_busy: bool,
}

impl<'a, S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> AppendStream<'a, S> {
    pub fn new(replica: &'a Replica, target: RaftId, requests: S) -> Self {
        Self {
            replica,
            target,
            requests: requests.fuse(),
            responses: replica.node.responses.open_queue(),
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
            response_timer: Timer::default(),
            notification_timer: Timer::default(),
            last_sent_at: None,
            is_busy: false,
        }
    }

    /// Returns the request's result if it is known at once.
    fn send_request(&mut self, request: AppendRequest) -> Option<StreamItem> {
        let (replica, target) = (self.replica, self.target);
        replica.visible_index.fetch_max(get_index_or_zero(request.committed), Ordering::SeqCst);
        let has_entries = !request.entries.is_empty();
        // A stream's first request is a heartbeat or a probe even if it has no entries.
        if !has_entries && self.last_sent_at.is_some() {
            self.notify_commit(request);
            return None;
        }
        let last = request.entries.last().map(|entry| entry.log_id).or(request.previous);
        if has_entries {
            replica
                .commit_notifications
                .discard_deferred(target, get_index_or_zero(request.committed.min(last)));
            self.notification_timer.stop();
        }
        let byte_count = request.estimate_bytes();
        let body = Body::Raft(RaftRequest::Append(request));
        if PlantedBug::AnswerBeforeReplication.is_enabled() && self.last_sent_at.is_some() {
            replica.send_message(target, NO_RESPONSE, body);
            return Some(Ok(Ok(last.map(Into::into))));
        }
        if !self.may_send(has_entries)
            || !replica.send_message(target, self.responses.request_id, body)
        {
            return Some(Err(create_unreachable_error(target)));
        }
        let now = Instant::now();
        self.is_busy = self
            .last_sent_at
            .replace(now)
            .is_some_and(|previous| now - previous < COMMIT_NOTIFICATION_DELAY);
        self.unacknowledged.push_back((last, byte_count));
        self.unacknowledged_bytes += byte_count;
        None
    }

    /// A silent follower gets no heartbeats, so that a leader that can send but not receive is
    /// replaced. A follower with a full disk gets entries only if no quorum exists without it.
    fn may_send(&self, has_entries: bool) -> bool {
        let peers = &self.replica.peers;
        peers.is_writable(self.target)
            || (peers.is_reachable(self.target)
                && !(has_entries && self.replica.has_writable_quorum()))
    }

    fn notify_commit(&mut self, request: AppendRequest) {
        self.replica.commit_notifications.defer_request(self.replica, self.target, request);
        if self.is_busy {
            self.notification_timer.start(COMMIT_NOTIFICATION_DELAY);
        } else {
            self.replica.commit_notifications.send_deferred(self.replica, self.target);
        }
    }

    /// An acknowledgement covers all earlier requests, whose responses may have been lost.
    fn acknowledge_through(&mut self, acknowledged: Option<LogId>) {
        while let Some((_, byte_count)) =
            self.unacknowledged.pop_front_if(|(last, _)| *last <= acknowledged)
        {
            self.unacknowledged_bytes -= byte_count;
        }
        self.response_timer.stop();
    }
}

impl<S: Stream<Item = AppendEntriesRequest<Types>> + Unpin> Stream for AppendStream<'_, S> {
    type Item = StreamItem;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<StreamItem>> {
        let stream = self.get_mut();
        if let Poll::Ready(Some(response)) = stream.responses.receiver.poll_recv(context) {
            if let Response::Appended(last) = response {
                stream.acknowledge_through(last);
            }
            return Poll::Ready(Some(
                response
                    .into_append_result()
                    .ok_or_else(|| create_unreachable_error(stream.target)),
            ));
        }
        while stream.unacknowledged_bytes < MAX_UNACKNOWLEDGED_BYTES
            && stream.unacknowledged.len() < MAX_QUEUED_RESPONSES
            && let Poll::Ready(Some(request)) = stream.requests.poll_next_unpin(context)
        {
            if let Some(result) = stream.send_request(request.into()) {
                return Poll::Ready(Some(result));
            }
        }
        if stream.notification_timer.poll_expired(context) {
            stream.replica.commit_notifications.send_deferred(stream.replica, stream.target);
        }
        if stream.unacknowledged.is_empty() {
            return if stream.requests.is_done() { Poll::Ready(None) } else { Poll::Pending };
        }
        stream.response_timer.start(stream.replica.node.config.leader_timeout);
        if stream.response_timer.poll_expired(context) {
            // openraft drains a closed stream to its end, even after an error.
            stream.unacknowledged.clear();
            stream.unacknowledged_bytes = 0;
            return Poll::Ready(Some(Err(create_unreachable_error(stream.target))));
        }
        Poll::Pending
    }
}
