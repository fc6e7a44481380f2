//! Passes committed entries to the state machine.
//!
//! A small batch finds the state machine's code and data outside the CPU's cache. So under load, a
//! follower that serves no reads collects its committed proposals and applies them together.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Notify};
use tokio::time::Instant;

use crate::records::{Entry, EntryContent, get_next_index};
use crate::replica::Replica;
use crate::{CommittedProposal, Role};

/// A longer backlog is applied in several calls, between which other tasks run.
const MAX_APPLY_BYTES: usize = 4 << 20;
/// Deferred entries stay within the log's cache.
const MAX_DEFERRED_BYTES: usize = 1 << 20;
const MAX_DEFERRED_ENTRIES: u64 = 128;
/// Commits that follow one another within this time count as load.
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(80);
const MAX_DELAY: Duration = Duration::from_millis(250);
/// A follower defers nothing for this long after a read barrier.
const READER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct ApplyQueue {
    /// Held while entries are applied or a snapshot is installed, which keeps them in order.
    apply_lock: tokio::sync::Mutex<()>,
    deferral: Mutex<Deferral>,
    deferral_started: Notify,
    apply_requested: Notify,
}

#[derive(Default)]
struct Deferral {
    last_commit_at: Option<Instant>,
    last_read_at: Option<Instant>,
    entry_count: u64,
    byte_count: usize,
}

impl ApplyQueue {
    /// Has the newly committed entries of `range` applied, later if nothing waits for them.
    pub fn record_commit(&self, replica: &Replica, range: Range<u64>, now: Instant) {
        let is_recent =
            |time: Option<Instant>, max_age| time.is_some_and(|time| now - time < max_age);
        let mut deferral = self.deferral.lock();
        let measure_foreign_proposal = |index| {
            let entry = replica.wal.find_committed_entry(index)?;
            let is_proposal = matches!(entry.content, EntryContent::Proposal(_));
            (is_proposal && entry.log_id.ballot.leader != replica.raft_id)
                .then(|| entry.estimate_bytes())
        };
        if is_recent(deferral.last_commit_at.replace(now), MAX_BUSY_INTERVAL)
            && replica.node.get_health().role == Role::Follower
            && !is_recent(deferral.last_read_at, READER_TIMEOUT)
            && deferral.entry_count + (range.end - range.start) < MAX_DEFERRED_ENTRIES
            && let Some(byte_count) =
                range.clone().map(measure_foreign_proposal).sum::<Option<usize>>()
            && deferral.byte_count + byte_count < MAX_DEFERRED_BYTES
        {
            if deferral.entry_count == 0 {
                self.deferral_started.notify_one();
            }
            deferral.entry_count += range.end - range.start;
            deferral.byte_count += byte_count;
        } else {
            self.request_apply();
        }
    }

    pub fn request_apply(&self) {
        self.apply_requested.notify_one();
    }

    /// Ends the deferral, because a read barrier is about to wait for the state machine.
    pub fn record_read(&self) {
        let mut deferral = self.deferral.lock();
        deferral.last_read_at = Some(Instant::now());
        if deferral.entry_count > 0 {
            self.request_apply();
        }
    }

    /// Applies all that is committed now. No other entry is applied while the result exists.
    pub async fn apply_committed_entries(
        &self,
        replica: &Replica,
    ) -> io::Result<MutexGuard<'_, ()>> {
        let guard = self.apply_lock.lock().await;
        {
            let mut deferral = self.deferral.lock();
            (deferral.entry_count, deferral.byte_count) = (0, 0);
        }
        let end = replica.wal.read_state(|state| get_next_index(state.committed));
        let mut start = get_next_index(replica.node.machine.applied.borrow().last);
        while start < end {
            let entries = replica.read_log_entries(start..end, MAX_APPLY_BYTES).await?;
            if entries.first().is_none_or(|entry| entry.log_id.index != start) {
                let description = format!("the log lacks the committed entry {start}");
                replica.node.report_failure(description.clone());
                return Err(io::Error::other(description));
            }
            start += entries.len() as u64;
            apply_entries(replica, entries).await?;
            if start < end {
                tokio::task::yield_now().await;
            }
        }
        Ok(guard)
    }
}

/// Applies committed entries when they are due, until the replica halts. Aborting it would interrupt
/// the state machine.
pub(crate) async fn run_apply_loop(replica: Arc<Replica>) {
    let queue = &replica.apply_queue;
    loop {
        let wait_for_deferral_end = async {
            queue.deferral_started.notified().await;
            tokio::time::sleep(MAX_DELAY).await;
        };
        tokio::select! {
            biased;
            () = queue.apply_requested.notified() => {}
            () = wait_for_deferral_end => {}
        }
        // A failure halts the replica.
        if replica.is_halted() || queue.apply_committed_entries(&replica).await.is_err() {
            return;
        }
    }
}

async fn apply_entries(replica: &Replica, entries: Vec<Entry>) -> io::Result<()> {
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
