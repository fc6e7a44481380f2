//! Passes committed entries to the state machine.
//!
//! A small batch finds the state machine's code and data outside the CPU's cache. So under load, a
//! follower that serves no reads collects its committed proposals and applies them together.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout};

use crate::records::{Entry, EntryContent};
use crate::replica::Replica;
use crate::{CommittedProposal, Role};

/// A longer backlog is applied in several calls, between which other tasks run.
const MAX_APPLY_BYTES: usize = 4 << 20;
const MAX_DEFERRED_BYTES: usize = 1 << 20;
/// Commits that follow one another within this time count as load.
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(80);
const MAX_DELAY: Duration = Duration::from_millis(250);
/// A follower defers nothing for this long after a read barrier.
const READER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct ApplyQueue {
    /// Held while entries are applied, which keeps them in order.
    backlog: Mutex<Backlog>,
    last_commit_at: parking_lot::Mutex<Option<Instant>>,
    last_read_at: parking_lot::Mutex<Option<Instant>>,
    entries_deferred: Notify,
    reader_arrived: Notify,
}

#[derive(Default)]
struct Backlog {
    entries: Vec<Entry>,
    byte_count: usize,
}

impl ApplyQueue {
    /// Queues the next committed entry. [`Self::apply_or_defer`] must follow.
    pub async fn push_entry(&self, replica: &Replica, entry: Entry) -> io::Result<()> {
        let mut backlog = self.backlog.lock().await;
        if backlog.byte_count >= MAX_APPLY_BYTES {
            apply_entries(replica, take(&mut *backlog).entries).await?;
            tokio::task::yield_now().await;
        }
        backlog.byte_count += entry.estimate_bytes();
        backlog.entries.push(entry);
        Ok(())
    }

    /// Applies the queued entries, unless nothing waits for them.
    pub async fn apply_or_defer(&self, replica: &Replica) -> io::Result<()> {
        let now = Instant::now();
        let is_recent =
            |time: Option<Instant>, max_age| time.is_some_and(|time| now - time < max_age);
        let is_busy = is_recent(self.last_commit_at.lock().replace(now), MAX_BUSY_INTERVAL);
        let mut backlog = self.backlog.lock().await;
        let is_foreign_proposal = |entry: &Entry| {
            matches!(entry.content, EntryContent::Proposal(_))
                && entry.log_id.ballot.leader != replica.raft_id
        };
        if is_busy
            && backlog.byte_count < MAX_DEFERRED_BYTES
            && replica.node.get_health().role == Role::Follower
            && !is_recent(*self.last_read_at.lock(), READER_TIMEOUT)
            && backlog.entries.iter().all(is_foreign_proposal)
        {
            self.entries_deferred.notify_one();
            return Ok(());
        }
        apply_entries(replica, take(&mut *backlog).entries).await
    }

    pub async fn apply_backlog(&self, replica: &Replica) -> io::Result<()> {
        let mut backlog = self.backlog.lock().await;
        apply_entries(replica, take(&mut *backlog).entries).await
    }

    /// Ends the deferral, because a read barrier is about to wait for the state machine.
    pub fn record_read(&self) {
        let now = Instant::now();
        if self.last_read_at.lock().replace(now).is_none_or(|time| now - time >= READER_TIMEOUT) {
            self.reader_arrived.notify_one();
        }
    }
}

/// Applies deferred entries when they are due, for as long as the replica runs.
pub(crate) async fn apply_deferred_entries(replica: Arc<Replica>) {
    loop {
        replica.apply_queue.entries_deferred.notified().await;
        let _ = timeout(MAX_DELAY, replica.apply_queue.reader_arrived.notified()).await;
        // Aborting this task must not interrupt the state machine. A failure halts the replica.
        let replica = Arc::clone(&replica);
        let _ =
            tokio::spawn(async move { replica.apply_queue.apply_backlog(&replica).await }).await;
    }
}

async fn apply_entries(replica: &Replica, entries: Vec<Entry>) -> io::Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    let mut state = replica.node.machine.get_applied();
    state.generation = replica.lineage.generation;
    let (mut proposals, mut proposal_ids) = (Vec::new(), Vec::new());
    let (entry_count, last_index) = (entries.len(), entries[entries.len() - 1].log_id.index);
    for entry in entries {
        let byte_count = entry.estimate_bytes() as u64;
        let start = replica.uncheckpointed_bytes.fetch_add(byte_count, Ordering::Relaxed);
        if (start + 1..=start + byte_count).contains(&replica.node.config.checkpoint_log_bytes) {
            replica.checkpoint_due.notify_one();
        }
        state.last = Some(entry.log_id);
        match entry.content {
            EntryContent::Blank => {}
            EntryContent::Membership(membership) => state.membership = Arc::new(membership),
            EntryContent::Proposal(proposal) => {
                state.time_ms = state.time_ms.max(proposal.time_ms);
                proposal_ids.push(proposal.proposal_id);
                proposals.push(CommittedProposal {
                    log_index: entry.log_id.index,
                    time_ms: state.time_ms,
                    payload: proposal.payload,
                    context: replica.proposals.take_context(proposal.proposal_id),
                });
            }
        }
    }
    let outputs = replica.node.machine.apply_proposals(proposals, state, &replica.is_halted).await;
    replica.unapplied_room.release_through(last_index);
    let outputs = outputs.map_err(|error| replica.report_machine_error(error))?;
    assert_eq!(outputs.len(), proposal_ids.len(), "apply must return one output per proposal");
    // Blank and membership entries can change this replica's role.
    if entry_count > proposal_ids.len() {
        replica.node.supervisor_wakeup.notify_one();
    }
    for (proposal_id, output) in proposal_ids.into_iter().zip(outputs) {
        replica.proposals.complete_proposal(proposal_id, Ok(output));
    }
    Ok(())
}
