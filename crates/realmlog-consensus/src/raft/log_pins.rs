//! Keeps the entries after a snapshot until its target has them, however long the transfer takes.
//! Otherwise the target would need another snapshot as soon as it had installed this one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::records::RaftId;

/// A pin ends after this long without progress, because the entries may hold erased bodies.
const PIN_IDLE_TIMEOUT: Duration = Duration::from_secs(300);

struct Pin {
    /// The first entry that the target will need.
    first_index: u64,
    progress_time: Instant,
}

/// The pin of each target that this leader is sending a snapshot to, or has sent one.
///
/// Raft's steps take this lock under their own, so no callback runs while it is held.
#[derive(Default)]
pub(crate) struct LogPins(Mutex<BTreeMap<RaftId, Pin>>);

impl LogPins {
    pub fn pin_entries(&self, target: RaftId, first_index: u64) {
        self.0.lock().insert(target, Pin { first_index, progress_time: Instant::now() });
    }

    pub fn record_progress(&self, target: RaftId) {
        self.0.lock().entry(target).and_modify(|pin| pin.progress_time = Instant::now());
    }

    pub fn remove_pin(&self, target: RaftId) {
        self.0.lock().remove(&target);
    }

    /// Ends the pins of the targets that have left the station.
    pub fn retain_members(&self, is_member: impl Fn(&RaftId) -> bool) {
        let former_members = self.list_targets().into_iter().filter(|target| !is_member(target));
        former_members.for_each(|target| self.remove_pin(target));
    }

    fn list_targets(&self) -> Vec<RaftId> {
        self.0.lock().keys().copied().collect()
    }

    /// Advances each pin past the entries that its target has stored, and ends those whose target
    /// needs none below `expired_end`. Returns the first index that is still pinned.
    pub fn advance_pins(
        &self,
        expired_end: u64,
        get_matched_index: impl Fn(RaftId) -> Option<u64>,
    ) -> Option<u64> {
        let targets = self.list_targets();
        let matched_indexes =
            BTreeMap::from_iter(targets.iter().map(|id| (*id, get_matched_index(*id))));
        let mut pins = self.0.lock();
        pins.retain(|target, pin| {
            let next_index =
                matched_indexes.get(target).copied().flatten().map_or(0, |index| index + 1);
            if next_index > pin.first_index {
                *pin = Pin { first_index: next_index, progress_time: Instant::now() };
            }
            next_index < pin.first_index.max(expired_end)
                && pin.progress_time.elapsed() < PIN_IDLE_TIMEOUT
        });
        pins.values().map(|pin| pin.first_index).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callbacks_run_without_the_lock_and_a_concurrent_pin_is_kept() {
        let pins = LogPins::default();
        pins.pin_entries(1, 10);

        pins.retain_members(|_| !pins.0.is_locked());
        let pinned_index = pins.advance_pins(100, |_| {
            assert!(!pins.0.is_locked(), "a Raft step that starts a snapshot would deadlock");
            pins.pin_entries(2, 15);
            Some(19)
        });

        assert_eq!((pinned_index, pins.list_targets()), (Some(15), vec![1, 2]));
    }
}
