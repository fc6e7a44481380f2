//! Restricts a replica from its start until it has caught up with a leader.
//!
//! Its disk may have been rolled back, and no counter need show that: the sibling that has its lost
//! acknowledgements can lose the counter in a power loss. That sibling's log keeps the entries, so
//! the replica compares with the logs of all voters. `journal/rollback-check.md` has the argument.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::NodeIndex;
use crate::records::{LogId, RaftId, get_node_index};
use crate::recovery::Report;
use crate::replica::Replica;

/// The time for a running voter to connect and report, before the replica follows a leader without it.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The time for a disconnected voter to restart, before the replica votes without it.
const RESTART_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest wait for a connected voter, which may be unable to open its log or to win an election.
const CONNECTED_VOTER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct CatchUpGuard {
    has_caught_up: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The last entry that each sibling has reported, or `None` if it cannot lead.
    log_ends: BTreeMap<NodeIndex, Option<LogId>>,
    wait: Option<Wait>,
}

struct Wait {
    started_at: Instant,
    /// When each awaited voter last had a connection. Each candidate has its own set of those.
    connection_times: BTreeMap<NodeIndex, Instant>,
}

impl State {
    fn start_wait(&mut self) -> &mut Wait {
        self.wait
            .get_or_insert(Wait { started_at: Instant::now(), connection_times: BTreeMap::new() })
    }
}

impl CatchUpGuard {
    fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::Relaxed)
    }

    /// Records that the log has an entry of the current leader, and so all commits of earlier ones.
    /// That leader knows the counter of each acknowledgement that it has counted itself.
    pub fn record_catch_up(&self) {
        self.has_caught_up.store(true, Ordering::Relaxed);
    }

    /// Records an append request that was not refused for its ballot.
    pub fn record_leader_contact(&self, has_leader_entry: impl FnOnce() -> bool) {
        if self.has_caught_up() {
            return;
        }
        match has_leader_entry() {
            true => self.record_catch_up(),
            false => self.state.lock().wait = None,
        }
    }
}

impl Replica {
    /// Records the log of `sender`. The ballot of its last entry has won an election, perhaps with a
    /// vote that this disk has lost.
    pub fn record_sibling_log(&self, sender: NodeIndex, report: &Report) {
        if self.catch_up_guard.has_caught_up() {
            return;
        }
        let can_lead = !report.is_recovering
            && report.lineage == self.lineage
            && report.membership.is_voter(report.raft_id);
        let last = report.usable_last.filter(|_| can_lead);
        if let Some(last) = last {
            self.step_raft(|core| core.adopt_ballot(self, last.ballot));
        }
        self.catch_up_guard.state.lock().log_ends.insert(sender, last);
    }

    /// Returns whether every other voter has reported or has had [`REPORT_TIMEOUT`] since the first call.
    pub fn has_awaited_reports(&self) -> bool {
        let voters = self.list_other_voters();
        let mut state = self.catch_up_guard.state.lock();
        voters.iter().all(|id| state.log_ends.contains_key(&get_node_index(*id)))
            || state.start_wait().started_at.elapsed() >= REPORT_TIMEOUT
    }

    /// Returns whether this replica may vote for `candidate`, which can be itself and whose log ends
    /// at `last`. It first waits for the voters whose logs are unknown or longer.
    pub fn may_vote_for(&self, candidate: RaftId, last: Option<LogId>) -> bool {
        if self.catch_up_guard.has_caught_up() {
            return true;
        }
        if !self.is_confirmed() {
            return false;
        }
        let voters = self.list_other_voters();
        let mut state = self.catch_up_guard.state.lock();
        let indexes = voters.iter().copied().map(get_node_index);
        let silent = indexes.filter(|index| !state.log_ends.contains_key(index));
        // That includes a voter whose promotion this disk has lost.
        let ahead = state.log_ends.iter().filter(|(_, end)| **end > last).map(|(index, _)| *index);
        let awaited =
            Vec::from_iter(silent.chain(ahead).filter(|it| *it != get_node_index(candidate)));
        if awaited.is_empty() {
            return true;
        }
        // The time of this replica's own isolation is no evidence about the others.
        if !voters.iter().any(|id| self.peers.is_reachable(*id)) {
            state.wait = None;
            return false;
        }
        let Wait { started_at, connection_times } = state.start_wait();
        let connected = awaited.iter().filter(|index| self.node.network.is_connected(**index));
        connection_times.extend(connected.map(|index| (*index, Instant::now())));
        let is_gone =
            |index| connection_times.get(index).unwrap_or(started_at).elapsed() >= RESTART_TIMEOUT;
        awaited.iter().all(is_gone) || started_at.elapsed() >= CONNECTED_VOTER_TIMEOUT
    }

    fn list_other_voters(&self) -> Vec<RaftId> {
        let (membership, own_index) = (self.get_membership(), self.node.config.node_index);
        let voters = membership.voter_sets.iter().flatten().copied();
        voters.filter(|id| get_node_index(*id) != own_index).collect()
    }
}
