//! Counts the memory of the realm states of a node's ledgers.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::ledger::Shared;
use crate::realm::Realm;

/// With the search indexes and the buffers at their bounds, a node then stays within 1 GiB.
const DEFAULT_TARGET_BYTES: usize = 384 << 20;

/// Returns what a busy node's queues, indexes and caches leave of `memory_limit`.
pub(super) fn subtract_buffer_bytes(memory_limit: usize) -> usize {
    memory_limit - (memory_limit / 2).min(256 << 20)
}

/// The memory that the states of one node's ledgers share.
#[derive(Debug)]
pub struct StateBudget {
    /// Above this, states that are not in use are unloaded.
    pub(super) target_bytes: usize,
    /// The memory that the whole process may use.
    pub(super) memory_limit: usize,
    /// The states in memory, and those that are being loaded.
    used_bytes: AtomicUsize,
    start_time: Instant,
    pub(super) last_load_ms: AtomicU64,
    ledgers: Mutex<Vec<Weak<Shared>>>,
    /// One for short loads, and one for long ones.
    pub(super) load_queues: [Arc<tokio::sync::Mutex<()>>; 2],
}

impl Default for StateBudget {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

impl StateBudget {
    /// Returns the budget of a process that may use `memory_limit` bytes.
    pub fn new(memory_limit: usize) -> Self {
        Self {
            target_bytes: DEFAULT_TARGET_BYTES.min(subtract_buffer_bytes(memory_limit) / 2),
            memory_limit,
            used_bytes: AtomicUsize::new(0),
            start_time: Instant::now(),
            last_load_ms: AtomicU64::new(0),
            ledgers: Mutex::default(),
            load_queues: Default::default(),
        }
    }

    /// Returns the estimated memory of the states.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Returns the milliseconds since the budget's creation, from 1 on.
    #[inline]
    pub(super) fn read_clock_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64 + 1
    }

    pub(super) fn is_above_target(&self) -> bool {
        self.get_used_bytes() > self.target_bytes
    }

    /// Returns the memory that states that are not in use keep, however much the others need.
    pub(super) fn get_min_cache_bytes(&self) -> usize {
        self.target_bytes / 4
    }

    pub(crate) fn add_ledger(&self, shared: &Arc<Shared>) {
        let mut ledgers = self.ledgers.lock();
        ledgers.retain(|ledger| ledger.strong_count() > 0);
        ledgers.push(Arc::downgrade(shared));
    }

    pub(super) fn list_ledgers(&self) -> Vec<Arc<Shared>> {
        self.ledgers.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Counts `byte_count` as used until the result is dropped.
    pub(super) fn reserve_bytes(&self, byte_count: usize) -> Reservation<'_> {
        self.used_bytes.fetch_add(byte_count, Relaxed);
        Reservation(self, byte_count)
    }
}

pub(crate) struct Reservation<'a>(&'a StateBudget, usize);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.used_bytes.fetch_sub(self.1, Relaxed);
    }
}

/// The sums over one ledger's realms.
pub(crate) struct StateAccount {
    pub budget: Arc<StateBudget>,
    byte_count: AtomicUsize,
    pub(super) unloaded_count: AtomicUsize,
    pub(super) large_count: AtomicUsize,
    pub(super) large_unloaded_count: AtomicUsize,
    /// Whether states could be unloaded after a checkpoint that has not begun.
    pub is_checkpoint_awaited: AtomicBool,
}

impl StateAccount {
    pub fn new(budget: Arc<StateBudget>) -> Self {
        let [byte_count, unloaded_count, large_count, large_unloaded_count] = Default::default();
        let is_checkpoint_awaited = AtomicBool::new(false);
        Self {
            budget,
            byte_count,
            unloaded_count,
            large_count,
            large_unloaded_count,
            is_checkpoint_awaited,
        }
    }
}

impl Drop for StateAccount {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(*self.byte_count.get_mut(), Relaxed);
    }
}

/// What one realm adds to its [`StateAccount`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Charge {
    byte_count: usize,
    is_unloaded: bool,
    is_large: bool,
}

/// The memory and the recent use of one realm's state.
#[derive(Default)]
pub(crate) struct StateUsage {
    charge: Charge,
    last_use_ms: AtomicU64,
    /// The last use before the state was unloaded, or 0.
    pub(super) previous_use_ms: u64,
    /// The consecutive loads that have followed the previous use closely.
    pub(super) reload_count: u8,
    /// Tells a loader whether the checkpoint that it has read is still the realm's.
    pub(super) load_count: u32,
    /// Held by the thread that decodes the state, and by the task that waits for such a thread.
    pub(super) load_locks: std::sync::OnceLock<Arc<LoadLocks>>,
}

#[derive(Default)]
pub(super) struct LoadLocks {
    pub thread: Mutex<()>,
    /// Holds the time at which the state has last found no room.
    pub task: tokio::sync::Mutex<Option<tokio::time::Instant>>,
}

impl StateUsage {
    /// Records a use at the time of that of `other`, which saves reading the clock.
    pub fn copy_last_use(&mut self, other: &Self) {
        *self.last_use_ms.get_mut() = other.get_last_use_ms();
    }

    pub(super) fn get_last_use_ms(&self) -> u64 {
        self.last_use_ms.load(Relaxed)
    }

    pub(super) fn get_idle_time(&self, now_ms: u64) -> Duration {
        Duration::from_millis(now_ms.saturating_sub(self.get_last_use_ms()))
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.charge.byte_count
    }

    pub(super) fn get_load_locks(&self) -> Arc<LoadLocks> {
        self.load_locks.get_or_init(Arc::default).clone()
    }
}

impl Content {
    /// Counts a copy of the realm's state and the log of its changes, unless the memory lacks room.
    pub fn reserve_state_copy(&self, realm: &Realm) -> Result<Reservation<'_>> {
        let (budget, byte_count) = (&self.states.budget, 2 * realm.usage.get_byte_count());
        match budget.get_used_bytes() + byte_count <= budget.memory_limit / 4 * 3 {
            true => Ok(budget.reserve_bytes(byte_count)),
            false => {
                Err(LedgerError::InsufficientMemory { realm: realm.get_head().realm, byte_count })
            }
        }
    }

    /// Delays the unloading of the realm's state.
    #[inline]
    pub fn record_state_use(&self, realm: &Realm) {
        realm.usage.last_use_ms.store(self.states.budget.read_clock_ms(), Relaxed);
    }

    /// Brings the budget up to date after a change of the realm's state.
    #[inline]
    pub fn update_state_charge(&self, realm: &mut Realm) {
        let charge = match realm.is_dropped {
            true => Charge::default(),
            false => Charge {
                byte_count: realm.get_resident_state().map_or(0, |it| it.estimate_heap_bytes()),
                is_unloaded: realm.get_loaded_state().is_none(),
                is_large: realm.has_large_state(),
            },
        };
        let previous = std::mem::replace(&mut realm.usage.charge, charge);
        let update_sum = |sum: &AtomicUsize, get_term: fn(Charge) -> usize| {
            if get_term(previous) != get_term(charge) {
                sum.fetch_add(get_term(charge).wrapping_sub(get_term(previous)), Relaxed);
            }
        };
        let account = &self.states;
        update_sum(&account.byte_count, |it| it.byte_count);
        update_sum(&account.budget.used_bytes, |it| it.byte_count);
        update_sum(&account.unloaded_count, |it| it.is_unloaded.into());
        update_sum(&account.large_count, |it| it.is_large.into());
        update_sum(&account.large_unloaded_count, |it| (it.is_large && it.is_unloaded).into());
    }
}
