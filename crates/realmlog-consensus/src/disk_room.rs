//! Keeps what a replica receives from its leader within the disk budget.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_store::disk::{Disk, DiskBudget, RoomReservation, WriteClass};

use crate::message::{AppendRequest, Body, NO_RESPONSE};
use crate::peers::{CONTACT_TIMEOUT, RELEASE_TIMEOUT};
use crate::records::{Entry, LogId, RaftId, get_node_index};
use crate::recovery::Doubt;
use crate::replica::Replica;
use crate::wal::SEGMENT_BYTES;

/// The share of the budget that one log segment or one replication window may take.
const BUDGET_DIVISOR: u64 = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the size within `byte_counts` that suits the budget of `disk`.
pub(crate) fn limit_to_budget(disk: &Disk, byte_counts: RangeInclusive<usize>) -> usize {
    clamp_share(disk.get_budget(), byte_counts)
}

fn clamp_share(budget: &DiskBudget, byte_counts: RangeInclusive<usize>) -> usize {
    let share = budget.get_limit_bytes() / BUDGET_DIVISOR;
    share.clamp(*byte_counts.start() as u64, *byte_counts.end() as u64) as usize
}

/// Returns whether a follower of an earlier release that is as full as `budget` takes `byte_count` bytes
/// of erasures, and then a segment. An entry that it cannot take holds up every later revocation.
pub fn has_legacy_erasure_room(budget: &DiskBudget, byte_count: usize) -> bool {
    let margin_bytes = clamp_share(budget, SEGMENT_BYTES) + SEGMENT_BYTES.start() / 2;
    budget.has_room(WriteClass::LegacyErasure, (2 * byte_count + margin_bytes) as u64)
}

/// Reserves room for a log segment of `preferred_bytes`, or else for one of `min_bytes`, which the
/// admission of its entries has covered. Returns the capacity with the reservation.
pub(crate) fn reserve_segment_room(
    disk: &Disk,
    preferred_bytes: usize,
    min_bytes: usize,
) -> (usize, RoomReservation) {
    let budget = disk.get_budget();
    let has_room = budget.has_room(WriteClass::Replication, preferred_bytes as u64);
    let capacity = if has_room { preferred_bytes.max(min_bytes) } else { min_bytes };
    (capacity, budget.reserve_room(capacity as u64))
}

/// The room that the state machine will need for the log's unapplied entries, by their indexes.
#[derive(Default)]
pub(crate) struct UnappliedRoom(Mutex<VecDeque<(u64, RoomReservation)>>);

impl UnappliedRoom {
    /// Replaces the reservations from the index of `entry` on.
    pub fn reserve_entry(&self, replica: &Replica, entry: &Entry) {
        let (budget, mut reservations) = (replica.node.config.disk.get_budget(), self.0.lock());
        while reservations.pop_back_if(|(index, _)| *index >= entry.log_id.index).is_some() {}
        let reservation = budget.reserve_deferred_room(entry.estimate_bytes() as u64);
        reservations.push_back((entry.log_id.index, reservation));
    }

    pub fn release_through(&self, last_index: u64) {
        let mut reservations = self.0.lock();
        while reservations.pop_front_if(|(index, _)| *index <= last_index).is_some() {}
    }
}

/// The leader's last committed entry, and the time since which later ones have waited for this follower.
#[derive(Default)]
pub(crate) struct CommitStall(Mutex<Option<(Option<LogId>, Instant)>>);

impl CommitStall {
    /// Returns whether the station has committed nothing for a while, and may be unable to without the
    /// entries of `request`. Refusing them would then block the erasures and revocations behind them.
    fn record_request(&self, replica: &Replica, request: &AppendRequest) -> bool {
        let mut stall = self.0.lock();
        if replica.has_writable_quorum()
            || (request.get_last() <= request.committed && replica.is_dispensable())
        {
            *stall = None;
            return false;
        }
        stall.take_if(|(committed, _)| *committed != request.committed);
        let (_, start_time) = stall.get_or_insert((request.committed, Instant::now()));
        start_time.elapsed() >= RELEASE_TIMEOUT / 2
    }
}

/// Shortens the entries of `request` to a prefix that has room, and returns that room. Entries that
/// the log already has need none. Applying a prefix can free the room for the rest.
pub(crate) fn admit_entries(
    replica: &Replica,
    request: &mut AppendRequest,
) -> Option<RoomReservation> {
    let is_stalled = replica.commit_stall.record_request(replica, request);
    let reserve_room = |entries: &[Entry]| reserve_append_room(replica, entries, is_stalled);
    let entries = &mut request.entries;
    if let Some(room) = reserve_room(entries) {
        return Some(room);
    }
    let is_stored = |Entry { log_id, .. }: &&Entry| {
        replica.wal.get_id_before(log_id.index + 1) == Some(Some(*log_id))
    };
    let stored_count = entries.iter().take_while(is_stored).count();
    let mut new_count = entries.len() - stored_count;
    while new_count > 0 {
        if let Some(room) = reserve_room(&entries[stored_count..][..new_count]) {
            entries.truncate(stored_count + new_count);
            return Some(room);
        }
        new_count /= 2;
    }
    entries.truncate(stored_count);
    None
}

/// Reserves room for `entries` in the log and in the state machine, and for the segment that the log
/// may then preallocate. `is_stalled` is the result of [`CommitStall::record_request`].
fn reserve_append_room(
    replica: &Replica,
    entries: &[Entry],
    is_stalled: bool,
) -> Option<RoomReservation> {
    // The leader keeps sending for this time, because it cannot tell a full budget from a full
    // file system, whose reserve is only for entries that no quorum can commit without this node.
    let is_recent = |time: Instant| time.elapsed() < RELEASE_TIMEOUT + CONTACT_TIMEOUT;
    if replica.node.is_file_system_full()
        && replica.has_writable_quorum()
        && replica.node.last_writable_time.lock().is_some_and(is_recent)
    {
        return None;
    }
    let disk = &replica.node.config.disk;
    let byte_count = 2 * entries.iter().map(Entry::estimate_bytes).sum::<usize>() as u64;
    let segment_bytes = limit_to_budget(disk, SEGMENT_BYTES) as u64;
    let budget = disk.get_budget();
    // Without a writable quorum, only the file system limits erasures and revocations. Content can still
    // arrive then, since the leader has accepted it while a quorum had room.
    let has_room = budget.has_room(WriteClass::Replication, byte_count + segment_bytes)
        || is_stalled
        || (!replica.has_writable_quorum()
            && (entries.iter().all(Entry::is_exempt_from_budget)
                || budget.has_room(WriteClass::FullQuorum, byte_count)));
    has_room.then(|| budget.reserve_room(byte_count))
}

/// Returns whether the leader may send entries to `target`. A follower with a full disk gets them only
/// if no quorum exists without it, or for a short time under a budget: it releases history only once
/// it has applied the archive's updates.
pub(crate) fn may_send_entries(replica: &Replica, target: RaftId, has_uncommitted: bool) -> bool {
    let peers = &replica.peers;
    // A backlog must not use the file system's reserve. A full leader appends no content, so its
    // followers keep up with it.
    if !has_uncommitted && peers.is_file_system_full(target) && !replica.node.is_disk_full() {
        return false;
    }
    peers.is_writable(target)
        || (peers.was_writable_recently(target)
            && replica.node.config.disk.get_budget().is_strict())
        || (peers.is_reachable(target) && !replica.has_writable_quorum())
}

/// Tells the leader if `request` uses the file system's reserve for entries that have already committed.
pub(crate) fn report_full_file_system(replica: &Replica, request: &AppendRequest) {
    if replica.node.is_file_system_full()
        && !request.entries.is_empty()
        && request.get_last() <= request.committed
    {
        replica.send_message(request.vote.ballot.leader, NO_RESPONSE, Body::FileSystemFull);
    }
}

/// The room of one incoming snapshot.
pub(crate) struct SnapshotRoom {
    initial_used_bytes: u64,
    /// Whether a chunk has passed the limit, so that the later ones do not wait for a release.
    is_above_limit: bool,
}

impl SnapshotRoom {
    pub fn new(replica: &Replica) -> Self {
        let initial_used_bytes = replica.node.config.disk.get_budget().get_used_bytes();
        Self { initial_used_bytes, is_above_limit: false }
    }

    /// Returns `None` if the node has not released enough history in time, unless the station has no
    /// quorum without it. The old state then exceeds the budget until the snapshot replaces it.
    pub async fn reserve_chunk(
        &mut self,
        replica: &Replica,
        byte_count: u64,
    ) -> Option<RoomReservation> {
        let (budget, start_time) = (replica.node.config.disk.get_budget(), Instant::now());
        loop {
            if let Some(room) = budget.try_reserve_room(WriteClass::Replication, byte_count) {
                return Some(room);
            }
            if self.is_above_limit || start_time.elapsed() >= RELEASE_TIMEOUT / 2 {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let snapshot_bytes =
            budget.get_used_bytes().saturating_sub(self.initial_used_bytes) + byte_count;
        if can_rejoin(replica)
            || replica.node.is_file_system_full()
            || snapshot_bytes > budget.get_class_limit(WriteClass::Replication)
            || replica.node.machine.get_applied().last.is_none()
        {
            tracing::warn!("storage.disk_budget has no room for the leader's snapshot");
            return None;
        }
        if !std::mem::replace(&mut self.is_above_limit, true) {
            tracing::warn!(
                "the station has no quorum without this node, which may exceed storage.disk_budget \
                 until the leader's snapshot has replaced its state"
            );
        }
        Some(budget.reserve_room(byte_count))
    }
}

/// Returns whether the other voters are a quorum, or all of them run, so that the leader can start a
/// new lineage without losing a commit.
fn can_rejoin(replica: &Replica) -> bool {
    let (membership, reports) = (replica.get_membership(), replica.node.collect_reports());
    let is_intact = |id| id == replica.raft_id || replica.peers.is_reachable(id);
    let is_present = |id: &RaftId| is_intact(*id) || reports.contains_key(&get_node_index(*id));
    let can_reseed =
        membership.has_quorum(is_intact) && membership.voter_sets.iter().flatten().all(is_present);
    replica.is_dispensable() || can_reseed
}

/// Discards the state that a snapshot would replace and joins again, if the station allows for that.
pub(crate) fn discard_outdated_state(replica: &Replica) {
    if replica.node.machine.get_applied().last.is_some() && can_rejoin(replica) {
        let description = "the disk cannot hold both the old state and the snapshot";
        replica.node.report_doubt(Doubt::NoRoom, description);
    }
}
