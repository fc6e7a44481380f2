//! The disk space that a node may use, and the admission of writers to it.
//!
//! Every write through a [`Disk`] counts at once. A writer with unbounded input asks for room
//! first, and each [`WriteClass`] stops at its own limit. What is above the last limit is left for
//! the checkpoints and compactions that free space. Erasures and revocations ask for no room: each
//! ends something that was admitted earlier, which bounds them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Disk;

/// What a node does at its present disk use. Each level includes the measures of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BudgetLevel {
    /// Nothing is released.
    Ample,
    /// The governed ledger releases archived history.
    Release,
    /// The mirror releases history.
    Short,
    /// The operator is warned.
    Warning,
    /// [`WriteClass::Content`] has no room.
    Exhausted,
}

/// Who asks for room. The value is the percentage of the headroom that the class leaves free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    /// History that can wait: replays, late bodies and imports.
    Bulk = 200,
    /// The station's new events and grants.
    Content = 100,
    /// New commits of other stations.
    Mirror = 50,
    /// Erasures, while a replica may run a release that takes no log entry at the end of its budget.
    LegacyErasure = 35,
    /// What the leader has already accepted: log entries and snapshots.
    Replication = 25,
    /// Log entries while no quorum has room, without the next segment.
    FullQuorum = 10,
    /// The output of a compaction, before its input is removed. Beyond its limit, only it can help.
    Compaction = 5,
}

/// The headroom is a tenth of the budget, up to this.
const MAX_HEADROOM_BYTES: u64 = 2 << 30;
/// A write that starts within its class's limit may end this percentage of the headroom beyond it.
const OVERRUN_PERCENT: u64 = 50;
/// The percentage of the headroom that only checkpoints and compactions use.
const RESERVE_PERCENT: u64 = 15;
/// How long a refused writer counts as waiting.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The use of a node's disk. There is no limit before the first measurement.
#[derive(Debug)]
pub struct DiskBudget {
    limit_bytes: AtomicU64,
    /// The last measurement, corrected by the writes and removals since.
    used_bytes: AtomicU64,
    /// The room of writes in progress. What they have written so far is in `used_bytes` too.
    reserved_bytes: AtomicU64,
    /// The room of accepted writes that have not begun.
    deferred_bytes: AtomicU64,
    /// The room of the logs' bytes and the index entries that stores hold only in memory.
    buffered_bytes: AtomicU64,
    /// See [`DiskBudget::set_standby_bytes`].
    standby_bytes: AtomicU64,
    /// The part of the standby room that checkpoints in progress have filled.
    checkpoint_bytes: AtomicU64,
    /// The sum of all growth. It and `rename_count` tell a measurement what it may have missed.
    grown_bytes: AtomicU64,
    rename_count: AtomicU64,
    /// See [`DiskBudget::is_strict`].
    is_strict: AtomicBool,
    has_inherited_excess: AtomicBool,
    last_refusal_time: Mutex<Option<Instant>>,
    is_shortage_injected: AtomicBool,
    is_usage_injected: AtomicBool,
}

impl Default for DiskBudget {
    fn default() -> Self {
        Self {
            limit_bytes: u64::MAX.into(),
            used_bytes: 0.into(),
            reserved_bytes: 0.into(),
            deferred_bytes: 0.into(),
            buffered_bytes: 0.into(),
            standby_bytes: 0.into(),
            checkpoint_bytes: 0.into(),
            grown_bytes: 0.into(),
            rename_count: 0.into(),
            is_strict: false.into(),
            has_inherited_excess: false.into(),
            last_refusal_time: Mutex::default(),
            is_shortage_injected: false.into(),
            is_usage_injected: false.into(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum RoomKind {
    InProgress,
    Deferred,
    Buffered,
}

/// Room that counts as used until it is dropped, which its owner does after the write.
#[derive(Debug)]
#[must_use = "dropping it frees the room"]
pub struct RoomReservation {
    budget: Arc<DiskBudget>,
    byte_count: u64,
    kind: RoomKind,
}

impl RoomReservation {
    /// Changes the reserved room to `byte_count`, without asking whether it fits.
    pub(crate) fn resize(&mut self, byte_count: u64) {
        if byte_count != self.byte_count {
            let difference = byte_count.wrapping_sub(self.byte_count);
            self.budget.select_counter(self.kind).fetch_add(difference, Relaxed);
            self.byte_count = byte_count;
        }
    }
}

impl Drop for RoomReservation {
    fn drop(&mut self) {
        self.budget.select_counter(self.kind).fetch_sub(self.byte_count, Relaxed);
    }
}

/// The bytes of one checkpoint, which count against the standby room until it is dropped.
pub(crate) struct CheckpointRoom {
    budget: Arc<DiskBudget>,
    byte_count: u64,
}

impl CheckpointRoom {
    pub fn new(disk: &Disk) -> Self {
        Self { budget: Arc::clone(disk.get_budget()), byte_count: 0 }
    }

    pub fn record_write(&mut self, byte_count: u64) {
        self.byte_count += byte_count;
        self.budget.checkpoint_bytes.fetch_add(byte_count, Relaxed);
    }
}

impl Drop for CheckpointRoom {
    fn drop(&mut self) {
        self.budget.checkpoint_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl DiskBudget {
    /// Replaces the estimated use. `measure` returns the used and the free bytes of the disk. The
    /// limit is their sum, or `budget_bytes` if that is less.
    pub fn update_usage(
        &self,
        budget_bytes: Option<u64>,
        measure: impl FnOnce() -> io::Result<(u64, u64)>,
    ) -> io::Result<()> {
        let (grown_bytes, rename_count) =
            (self.grown_bytes.load(Relaxed), self.rename_count.load(Relaxed));
        let (mut used_bytes, free_bytes) = measure()?;
        let capacity = used_bytes.saturating_add(free_bytes);
        used_bytes = used_bytes.saturating_add(self.grown_bytes.load(Relaxed) - grown_bytes);
        if self.rename_count.load(Relaxed) != rename_count {
            used_bytes = used_bytes.max(self.get_used_bytes());
        }
        let limit_bytes = capacity.min(budget_bytes.unwrap_or(u64::MAX));
        let is_first = self.limit_bytes.swap(limit_bytes, Relaxed) == u64::MAX;
        self.used_bytes.store(used_bytes, Relaxed);
        let has_excess = match is_first {
            true => used_bytes > self.get_class_limit(WriteClass::Replication),
            false => self.has_inherited_excess.load(Relaxed) && self.is_exhausted(),
        };
        self.has_inherited_excess.store(has_excess, Relaxed);
        self.is_strict.store(budget_bytes == Some(limit_bytes) && !has_excess, Relaxed);
        Ok(())
    }

    /// Injects a use and a limit, for a disk that is not measured. Writes then change neither.
    pub fn set_usage(&self, used_bytes: u64, limit_bytes: u64) {
        self.is_usage_injected.store(true, Relaxed);
        self.used_bytes.store(used_bytes, Relaxed);
        self.limit_bytes.store(limit_bytes, Relaxed);
    }

    /// Returns what a change of `byte_count` bytes counts for.
    fn weigh_bytes(&self, byte_count: u64) -> u64 {
        if self.is_usage_injected.load(Relaxed) { 0 } else { byte_count }
    }

    /// Returns whether the classes after [`WriteClass::Mirror`] have a limit. A file system enforces
    /// its own, and a node that has started above its budget must write in order to release.
    pub fn is_strict(&self) -> bool {
        self.is_strict.load(Relaxed)
    }

    pub(super) fn record_growth(&self, byte_count: u64) {
        let byte_count = self.weigh_bytes(byte_count);
        self.grown_bytes.fetch_add(byte_count, Relaxed);
        self.used_bytes.update(Relaxed, Relaxed, |used| used.saturating_add(byte_count));
    }

    pub(super) fn record_removal(&self, byte_count: u64) {
        self.used_bytes
            .update(Relaxed, Relaxed, |used| used.saturating_sub(self.weigh_bytes(byte_count)));
    }

    pub(super) fn record_rename(&self) {
        self.rename_count.fetch_add(1, Relaxed);
    }

    /// Returns the bytes that the node may use.
    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed)
    }

    /// Returns the bytes that the node uses.
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Returns the use without the reservations of writes in progress.
    fn count_lasting_bytes(&self) -> u64 {
        self.count_stored_bytes()
            .saturating_add(self.weigh_bytes(self.deferred_bytes.load(Relaxed)))
    }

    fn count_committed_bytes(&self) -> u64 {
        let byte_count = self.reserved_bytes.load(Relaxed);
        self.count_lasting_bytes().saturating_add(self.weigh_bytes(byte_count))
    }

    /// Returns the use once the stores have written what they hold in memory.
    pub(super) fn count_stored_bytes(&self) -> u64 {
        self.get_used_bytes().saturating_add(self.weigh_bytes(self.buffered_bytes.load(Relaxed)))
    }

    fn select_counter(&self, kind: RoomKind) -> &AtomicU64 {
        match kind {
            RoomKind::InProgress => &self.reserved_bytes,
            RoomKind::Deferred => &self.deferred_bytes,
            RoomKind::Buffered => &self.buffered_bytes,
        }
    }

    fn compute_limit(&self, headroom_percent: u64) -> u64 {
        let limit_bytes = self.get_limit_bytes();
        limit_bytes - (limit_bytes / 10).min(MAX_HEADROOM_BYTES) * headroom_percent / 100
    }

    /// Sets the room that removals, revocations and checkpoints may need at any time. Under a strict
    /// budget, the classes before [`WriteClass::LegacyErasure`] leave it free.
    pub fn set_standby_bytes(&self, byte_count: u64) {
        self.standby_bytes.store(byte_count, Relaxed);
    }

    /// Returns by how much the standby room lowers the limits of `class`.
    pub fn compute_standby_offset(&self, class: WriteClass) -> u64 {
        let is_lowered = class as u64 > WriteClass::LegacyErasure as u64 && self.is_strict();
        let standby_bytes = if is_lowered { self.standby_bytes.load(Relaxed) } else { 0 };
        standby_bytes.saturating_sub(self.checkpoint_bytes.load(Relaxed))
    }

    /// Returns the use from which `class` has no room.
    pub fn get_class_limit(&self, class: WriteClass) -> u64 {
        self.compute_limit(class as u64).saturating_sub(self.compute_standby_offset(class))
    }

    /// Returns whether the level is [`BudgetLevel::Exhausted`]. A write in progress counts only with
    /// what it has written, since its reservation would count those bytes twice.
    pub fn is_exhausted(&self) -> bool {
        self.count_lasting_bytes() > self.get_class_limit(WriteClass::Content)
    }

    /// Returns whether `class` may write `byte_count` bytes. A refusal makes the node release.
    pub fn has_room(&self, class: WriteClass, byte_count: u64) -> bool {
        let percent = class as u64;
        let start = self.count_committed_bytes().saturating_add(self.compute_standby_offset(class));
        let end_percent = percent.saturating_sub(OVERRUN_PERCENT).max(RESERVE_PERCENT.min(percent));
        let has_room = (percent < WriteClass::Mirror as u64 && !self.is_strict())
            || (class == WriteClass::Compaction && start > self.compute_limit(percent))
            || (start <= self.compute_limit(percent)
                && start.saturating_add(self.weigh_bytes(byte_count))
                    <= self.compute_limit(end_percent));
        if !has_room {
            *self.last_refusal_time.lock() = Some(Instant::now());
        }
        has_room
    }

    /// Reserves `byte_count` bytes if `class` has room for them.
    pub fn try_reserve_room(
        self: &Arc<Self>,
        class: WriteClass,
        byte_count: u64,
    ) -> Option<RoomReservation> {
        self.has_room(class, byte_count).then(|| self.reserve_room(byte_count))
    }

    /// Reserves `byte_count` bytes for a prefetch, if one headroom then remains below the limit of
    /// [`WriteClass::Bulk`]. A refusal does not make the node release.
    pub fn try_reserve_spare_room(self: &Arc<Self>, byte_count: u64) -> Option<RoomReservation> {
        let room = self.reserve_room(byte_count);
        let offset = self.compute_standby_offset(WriteClass::Bulk);
        let limit_bytes = self.compute_limit(WriteClass::Bulk as u64 + 100).saturating_sub(offset);
        (self.count_committed_bytes() <= limit_bytes).then_some(room)
    }

    /// Reserves `byte_count` bytes for a write that has already been admitted.
    pub fn reserve_room(self: &Arc<Self>, byte_count: u64) -> RoomReservation {
        self.create_reservation(byte_count, RoomKind::InProgress)
    }

    /// Reserves `byte_count` bytes for a write that is certain to happen later.
    pub fn reserve_deferred_room(self: &Arc<Self>, byte_count: u64) -> RoomReservation {
        self.create_reservation(byte_count, RoomKind::Deferred)
    }

    /// Returns an empty reservation, which a store resizes to what it holds only in memory.
    pub(crate) fn create_buffer_room(self: &Arc<Self>) -> RoomReservation {
        self.create_reservation(0, RoomKind::Buffered)
    }

    fn create_reservation(self: &Arc<Self>, byte_count: u64, kind: RoomKind) -> RoomReservation {
        self.select_counter(kind).fetch_add(byte_count, Relaxed);
        RoomReservation { budget: Arc::clone(self), byte_count, kind }
    }

    /// Returns whether a writer has just been refused. The node then releases all that it can.
    pub fn is_room_awaited(&self) -> bool {
        self.last_refusal_time.lock().is_some_and(|time| time.elapsed() < WAIT_TIMEOUT)
    }

    /// Returns the highest level that the use has reached.
    pub fn get_level(&self) -> BudgetLevel {
        let (used_bytes, tenth) = (self.count_committed_bytes(), self.get_limit_bytes() / 10);
        let standby_bytes = self.compute_standby_offset(WriteClass::Content);
        if self.is_exhausted() {
            BudgetLevel::Exhausted
        } else if used_bytes.saturating_add(standby_bytes) > 8 * tenth {
            BudgetLevel::Warning
        } else if used_bytes > 6 * tenth || self.is_shortage_injected() || self.is_room_awaited() {
            BudgetLevel::Short
        } else if used_bytes > 5 * tenth {
            BudgetLevel::Release
        } else {
            BudgetLevel::Ample
        }
    }

    pub(super) fn inject_shortage(&self, is_short: bool) {
        self.is_shortage_injected.store(is_short, Relaxed);
    }

    /// Returns [`super::DiskFaults::is_short`].
    pub fn is_shortage_injected(&self) -> bool {
        self.is_shortage_injected.load(Relaxed)
    }
}

impl Disk {
    /// Returns the budget that all clones of this handle share.
    pub fn get_budget(&self) -> &Arc<DiskBudget> {
        &self.budget
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_is_exhausted_if_buffered_bytes_leave_content_no_room() {
        let budget = Arc::<DiskBudget>::default();
        budget.update_usage(Some(100_000), || Ok((89_000, u64::MAX))).unwrap();
        let mut buffer_room = budget.create_buffer_room();
        for (byte_count, is_full) in [(1_000, false), (1_001, true), (0, false)] {
            buffer_room.resize(byte_count);
            assert_eq!(budget.has_room(WriteClass::Content, 1), !is_full);
            assert_eq!(budget.is_exhausted(), is_full);
        }
    }
}
