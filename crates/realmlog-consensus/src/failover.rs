//! Starts an election without the election timeout when the leader's process has ended.
//!
//! A majority must have lost its connections to it, so that a minority's broken links depose no
//! leader. No read relies on a lease, so an unnecessary election costs only time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::message::{Body, NO_RESPONSE, RaftRequest};
use crate::records::{LogId, RaftId, Vote, get_node_index};
use crate::replica::{Replica, Requester, RunningReplica};

/// A live leader reconnects within this time.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(100);
/// A follower that is still disconnected repeats its report within this time.
const REPORT_LIFETIME: Duration = Duration::from_millis(750);

/// The leader that each sibling has lost, and when it last said so.
pub(crate) type DisconnectionReports = Mutex<BTreeMap<RaftId, (Vote, Instant)>>;

#[derive(Default)]
pub(crate) struct LeaderLinkMonitor {
    disconnected_at: Option<Instant>,
}

impl LeaderLinkMonitor {
    /// Tells the other voters if the leader has stayed disconnected. Returns whether it is now.
    pub fn report_disconnection(&mut self, replica: &Replica) -> bool {
        let Some((vote, last)) = find_disconnected_leader(replica) else {
            self.disconnected_at = None;
            return false;
        };
        if self.disconnected_at.get_or_insert_with(Instant::now).elapsed() >= RECONNECT_TIMEOUT {
            for &id in replica.get_membership().members.iter().filter(|id| **id != replica.raft_id)
            {
                replica.send_message(id, NO_RESPONSE, Body::LeaderDisconnected { vote, last });
            }
        }
        true
    }
}

/// Of a majority that has lost the same leader, the follower with the most current log campaigns.
pub(crate) fn handle_leader_disconnected(
    running: &RunningReplica,
    sender: Requester,
    sender_vote: Vote,
    sender_last: Option<LogId>,
) {
    let to = running.replica.raft_id;
    if let Some((from, last)) = find_disconnected_leader(&running.replica)
        && from == sender_vote
        && (last, to) > (sender_last, sender.raft_id)
        && completes_majority(running, sender.raft_id, from)
    {
        let (replica, request) = (&running.replica, RaftRequest::TransferLeader { from, to, last });
        replica.step_raft(|core| core.handle_request(replica, sender, request));
    }
}

/// Records the report of `sender`, and returns whether the reporters and this replica are a quorum.
fn completes_majority(running: &RunningReplica, sender: RaftId, vote: Vote) -> bool {
    let (replica, mut reports) = (&running.replica, running.disconnection_reports.lock());
    reports.retain(|_, (lost_vote, time)| *lost_vote == vote && time.elapsed() < REPORT_LIFETIME);
    reports.insert(sender, (vote, Instant::now()));
    replica.get_membership().has_quorum(|id| id == replica.raft_id || reports.contains_key(&id))
}

/// Returns the leader's vote and the last log id of a voter that has no connection to its leader.
fn find_disconnected_leader(replica: &Replica) -> Option<(Vote, Option<LogId>)> {
    let (vote, last) = replica.wal.read_state(|state| (state.vote, state.last));
    let vote = vote.filter(|vote| vote.is_committed && vote.ballot.leader != replica.raft_id)?;
    let is_disconnected = !replica.node.network.is_connected(get_node_index(vote.ballot.leader));
    let is_voter = replica.is_confirmed() && replica.get_membership().is_voter(replica.raft_id);
    (is_disconnected && is_voter).then_some((vote, last))
}
