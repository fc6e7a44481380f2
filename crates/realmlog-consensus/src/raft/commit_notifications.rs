//! Append requests that only announce a commit index.
//!
//! They get no response. Under load they are deferred, because the next entries carry the commit
//! index too. A follower's read barrier needs the index at once and ends the deferral.

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::NodeIndex;
use crate::message::{AppendRequest, Body, NO_RESPONSE, RaftRequest};
use crate::records::{RaftId, get_index_or_zero, get_node_index};
use crate::replica::Replica;

#[derive(Default)]
struct Follower {
    deferred: Option<(RaftId, AppendRequest)>,
    /// The commit index that was last sent after the entries that it covers.
    sent_index: u64,
    /// The commit index that a read barrier on the follower waits for.
    awaited_index: u64,
}

impl Follower {
    fn send_deferred(&mut self, replica: &Replica) {
        if let Some((target, request)) = self.deferred.take() {
            self.sent_index = get_index_or_zero(request.committed);
            replica.send_message(target, NO_RESPONSE, Body::Raft(RaftRequest::Append(request)));
        }
    }

    fn send_if_awaited(&mut self, replica: &Replica) {
        if self.sent_index < self.awaited_index {
            self.send_deferred(replica);
        }
    }
}

#[derive(Default)]
pub(crate) struct CommitNotifications(Mutex<HashMap<NodeIndex, Follower>>);

impl CommitNotifications {
    fn update_follower(&self, target: RaftId, update: impl FnOnce(&mut Follower)) {
        update(self.0.lock().entry(get_node_index(target)).or_default());
    }

    /// Replaces the deferred notification for `target` with `request`.
    pub(super) fn defer_request(&self, replica: &Replica, target: RaftId, request: AppendRequest) {
        self.update_follower(target, |follower| {
            follower.deferred = Some((target, request));
            follower.send_if_awaited(replica);
        });
    }

    pub(super) fn send_deferred(&self, replica: &Replica, target: RaftId) {
        self.update_follower(target, |follower| follower.send_deferred(replica));
    }

    /// Records that entries carry `commit_index` to `target`.
    pub(super) fn discard_deferred(&self, target: RaftId, commit_index: u64) {
        self.update_follower(target, |follower| {
            follower.deferred = None;
            follower.sent_index = commit_index;
        });
    }

    /// Defers nothing more until `target` has been told that `commit_index` is committed.
    pub fn expedite_through(&self, replica: &Replica, target: RaftId, commit_index: u64) {
        self.update_follower(target, |follower| {
            follower.awaited_index = follower.awaited_index.max(commit_index);
            follower.send_if_awaited(replica);
        });
    }
}
