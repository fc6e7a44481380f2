//! The append request that the leader holds back for each follower, merged from several.
//!
//! `append_stream` decides what to defer. A read barrier on the follower ends the deferral.

use foldhash::HashMap;
use parking_lot::Mutex;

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
}

impl Follower {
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

    /// Defers nothing more until `target` has been told that `commit_index` is committed.
    pub fn expedite_through(&self, replica: &Replica, target: RaftId, commit_index: u64) -> bool {
        self.update_follower(target, |follower| {
            follower.awaited_index = follower.awaited_index.max(commit_index);
            !follower.is_due() || follower.send_deferred(replica)
        })
    }
}
