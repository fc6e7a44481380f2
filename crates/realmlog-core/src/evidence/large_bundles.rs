//! The eviction order of the bundles whose scope lists make a bound by count meaningless.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use realmlog_protocol::EvidenceId;

/// Bounds the bytes of the bundles that are not pinned.
#[derive(Default)]
pub(super) struct LargeBundles {
    /// Each with the bytes of its chain, the oldest first.
    queue: VecDeque<(EvidenceId, usize)>,
    byte_count: usize,
    /// The part of `byte_count` that the last eviction found pinned.
    pinned_bytes: usize,
    pins: HashMap<u64, Vec<EvidenceId>>,
    pin_count: u64,
}

impl LargeBundles {
    pub fn insert_bundle(&mut self, id: EvidenceId, byte_count: usize) {
        self.queue.push_back((id, byte_count));
        self.byte_count += byte_count;
    }

    /// Returns the key for [`Self::remove_pin`].
    pub fn add_pin(&mut self, ids: Vec<EvidenceId>) -> u64 {
        self.pin_count += 1;
        self.pins.insert(self.pin_count, ids);
        self.pin_count
    }

    pub fn remove_pin(&mut self, key: u64) {
        self.pins.remove(&key);
        self.pinned_bytes = 0;
    }

    /// Removes and returns the oldest bundles, if the unpinned ones exceed `max_bytes`. A quarter
    /// is freed at once, so that the pins are rarely read.
    pub fn take_excess(&mut self, max_bytes: usize) -> Vec<EvidenceId> {
        let mut evicted_ids = Vec::new();
        if self.byte_count - self.pinned_bytes <= max_bytes {
            return evicted_ids;
        }
        let pinned_ids: HashSet<_> = self.pins.values().flatten().collect();
        let pinned = self.queue.iter().filter(|(id, _)| pinned_ids.contains(id));
        self.pinned_bytes = pinned.map(|(_, byte_count)| byte_count).sum();
        self.queue.retain(|(id, byte_count)| {
            let is_kept =
                self.byte_count - self.pinned_bytes <= max_bytes / 4 * 3 || pinned_ids.contains(id);
            if !is_kept {
                self.byte_count -= byte_count;
                evicted_ids.push(*id);
            }
            is_kept
        });
        evicted_ids
    }
}
