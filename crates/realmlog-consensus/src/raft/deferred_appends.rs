//! The append request that the leader holds back for each follower, merged from several.
//!
//! `append_stream` decides what to defer. A read barrier on the follower ends the deferral.

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::send_policy::MAX_BUSY_INTERVAL;
use crate::NodeIndex;
use crate::message::{AppendRequest, Body, NO_RESPONSE, RaftRequest};
use crate::records::{RaftId, get_index_or_zero, get_node_index};
use crate::replica::Replica;

/// A merged request is sent once it has this many bytes or entries.
const MAX_DEFERRED_BYTES: usize = 512 << 10;
const MAX_DEFERRED_ENTRIES: usize = 64;

struct Deferred {
    target: RaftId,
    request_id: u64,
    request: AppendRequest,
}

#[derive(Default)]
struct Follower {
    deferred: Option<Deferred>,
    /// The commit index that was last sent with or after the entries that it covers.
    sent_index: u64,
    /// The commit index that a read barrier on the follower waits for.
    awaited_index: u64,
    /// When the last two read barriers on the follower began, the earlier one first.
    barrier_times: [Option<Instant>; 2],
}

impl Follower {
    fn record_barrier(&mut self, commit_index: u64, now: Instant) {
        self.awaited_index = self.awaited_index.max(commit_index);
        self.barrier_times = [self.barrier_times[1], Some(now)];
    }

    fn has_frequent_barriers(&self, now: Instant) -> bool {
        self.barrier_times[0].is_some_and(|time| now - time < 2 * MAX_BUSY_INTERVAL)
    }

    fn is_due(&self) -> bool {
        let is_large = |Deferred { request, .. }: &Deferred| {
            request.entries.len() >= MAX_DEFERRED_ENTRIES
                || request.estimate_bytes() >= MAX_DEFERRED_BYTES
        };
        self.sent_index < self.awaited_index || self.deferred.as_ref().is_some_and(is_large)
    }

    fn send_deferred(&mut self, replica: &Replica) -> bool {
        let Some(Deferred { target, request_id, request }) = self.deferred.take() else {
            return true;
        };
        self.sent_index = get_index_or_zero(request.committed.min(request.get_last()));
        // A request that only announces a commit index needs no response.
        let request_id = if request.entries.is_empty() { NO_RESPONSE } else { request_id };
        replica.send_message(target, request_id, Body::Raft(RaftRequest::Append(request)))
    }
}

/// The methods that return a `bool` return false if a message was certainly dropped.
#[derive(Default)]
pub(crate) struct DeferredAppends(Mutex<HashMap<NodeIndex, Follower>>);

impl DeferredAppends {
    fn update_follower(&self, target: RaftId, update: impl FnOnce(&mut Follower) -> bool) -> bool {
        update(self.0.lock().entry(get_node_index(target)).or_default())
    }

    /// Merges `request`, the next one of the stream `request_id`, into the deferred request.
    pub(super) fn merge_request(
        &self,
        replica: &Replica,
        target: RaftId,
        request_id: u64,
        request: AppendRequest,
    ) -> bool {
        self.update_follower(target, |follower| {
            match &mut follower.deferred {
                Some(deferred)
                    if deferred.request_id == request_id
                        && deferred.request.get_last() == request.previous =>
                {
                    deferred.request.entries.extend(request.entries);
                    deferred.request.committed = request.committed;
                }
                deferred => *deferred = Some(Deferred { target, request_id, request }),
            }
            !follower.is_due() || follower.send_deferred(replica)
        })
    }

    pub(super) fn send_deferred(&self, replica: &Replica, target: RaftId) -> bool {
        self.update_follower(target, |follower| follower.send_deferred(replica))
    }

    pub(super) fn has_frequent_barriers(&self, target: RaftId, now: Instant) -> bool {
        self.update_follower(target, |follower| follower.has_frequent_barriers(now))
    }

    /// Defers nothing more until `target` has been told that `commit_index` is committed.
    pub fn expedite_through(&self, replica: &Replica, target: RaftId, commit_index: u64) -> bool {
        self.update_follower(target, |follower| {
            follower.record_barrier(commit_index, Instant::now());
            !follower.is_due() || follower.send_deferred(replica)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn occasional_barriers_are_not_frequent() {
        let (mut follower, mut now) = (Follower::default(), Instant::now());
        for (interval_count, expected) in [(0, false), (3, false), (1, true), (1, true), (3, false)]
        {
            now += interval_count * MAX_BUSY_INTERVAL;
            follower.record_barrier(1, now);
            assert_eq!(follower.has_frequent_barriers(now), expected, "{interval_count}");
        }
    }
}
