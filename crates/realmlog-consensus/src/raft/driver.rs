//! The lock around [`RaftCore`], and the task that gives it proposals and timeouts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::RaftCore;
use crate::records::RaftId;
use crate::replica::Replica;
use crate::wal::Wal;

/// An obsolete timer that is this close is replaced at once, which is cheaper than letting it wake the thread.
const MIN_OBSOLETE_TIMER_DELAY: Duration = Duration::from_millis(30);

pub(crate) struct RaftDriver {
    core: Mutex<RaftCore>,
    runtime: Handle,
    /// Signals proposals or a changed deadline to the driver task.
    pub wakeup: Arc<Notify>,
}

impl RaftDriver {
    /// Call it within the runtime. [`Replica::start_raft`] must follow.
    pub fn new(raft_id: RaftId, wal: &Arc<Wal>) -> io::Result<Self> {
        let core = Mutex::new(RaftCore::new(raft_id, wal)?);
        Ok(Self { core, runtime: Handle::current(), wakeup: Arc::default() })
    }

    /// Returns the last log index that `member` has stored, if this replica leads and knows it.
    pub fn get_matched_index(&self, member: RaftId) -> Option<u64> {
        self.core.lock().get_matched_end(member)?.checked_sub(1)
    }

    /// Ends the tasks of a halted replica's links.
    pub fn stop_replication(&self) {
        self.core.lock().leadership = None;
    }
}

impl Replica {
    pub fn start_raft(&self) {
        self.step_raft(|core| {
            core.update_membership(self);
            core.schedule_first_election(self);
        });
    }

    /// Gives Raft an input, and acts on its output. Returns `None` once the replica has halted.
    pub fn step_raft<T>(&self, handle_input: impl FnOnce(&mut RaftCore) -> T) -> Option<T> {
        let mut core = self.raft.core.lock();
        let result = self.step_locked(&mut core, handle_input)?;
        let (deadline, armed_deadline) = (core.get_deadline(self), core.armed_deadline);
        let is_imminent = armed_deadline < core.now + MIN_OBSOLETE_TIMER_DELAY;
        drop(core);
        if deadline < armed_deadline || (deadline > armed_deadline && is_imminent) {
            self.raft.wakeup.notify_one();
        }
        Some(result)
    }

    /// Like [`Self::step_raft`], on a thread outside the runtime.
    pub(super) fn step_raft_from_thread(&self, handle_input: impl FnOnce(&mut RaftCore)) {
        let _context = self.raft.runtime.enter();
        self.step_raft(handle_input);
    }

    fn step_locked<T>(
        &self,
        core: &mut RaftCore,
        handle_input: impl FnOnce(&mut RaftCore) -> T,
    ) -> Option<T> {
        if self.is_halted() {
            return None;
        }
        core.now = Instant::now();
        let result = handle_input(core);
        core.process_output(self);
        Some(result)
    }

    /// Submits the queued proposals, handles the expired deadlines and returns the next one.
    fn drive_raft(&self) -> Option<Instant> {
        let unsubmitted = self.proposals.take_unsubmitted(&self.wal);
        let mut core = self.raft.core.lock();
        let refusals = self.step_locked(&mut core, |core| {
            let refusals = core.submit_proposals(self, unsubmitted.proposals);
            drop(unsubmitted.rooms);
            core.handle_timeouts(self);
            refusals
        })?;
        let deadline = core.get_deadline(self);
        core.armed_deadline = deadline;
        drop(core);
        for (proposal_id, error) in refusals {
            self.proposals.complete_proposal(proposal_id, Err(error));
        }
        Some(deadline)
    }
}

/// Runs until the replica halts.
pub(crate) async fn run_driver(replica: Arc<Replica>) {
    while let Some(deadline) = replica.drive_raft() {
        let _ = timeout_at(deadline, replica.raft.wakeup.notified()).await;
    }
}
