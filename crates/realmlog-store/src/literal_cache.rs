//! Recently read literals by location, which saves readers one system call per reference.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use crate::codec::ValueClass;
use crate::record::{SLOT_COUNT, get_slot_index};

/// A direct-mapped table. A record has several references, so a lookup writes no shared memory.
#[derive(Default)]
pub(crate) struct LiteralCache(OnceLock<Box<[Slot]>>);

/// A sequence lock: `version` is odd during a write, and a read counts only if it did not change.
#[derive(Default)]
struct Slot {
    version: AtomicU64,
    /// Zero, which is inside a record header, marks an empty slot.
    location: AtomicU64,
    words: [AtomicU64; 4],
}

impl LiteralCache {
    pub fn get_value(&self, class: ValueClass, location: u64) -> Option<[u8; 32]> {
        let slot = self.get_slot(class, location);
        let version = slot.version.load(Acquire);
        let is_match = version.is_multiple_of(2) && slot.location.load(Relaxed) == location;
        let mut value = [0; 32];
        for (bytes, word) in value.as_chunks_mut().0.iter_mut().zip(&slot.words) {
            *bytes = word.load(Relaxed).to_ne_bytes();
        }
        fence(Acquire);
        (is_match && slot.version.load(Relaxed) == version).then_some(value)
    }

    /// Does nothing if another thread is writing the same slot.
    pub fn insert(&self, class: ValueClass, location: u64, value: [u8; 32]) {
        let slot = self.get_slot(class, location);
        let version = slot.version.fetch_or(1, Acquire);
        if !version.is_multiple_of(2) {
            return;
        }
        fence(Release);
        slot.location.store(location, Relaxed);
        for (bytes, word) in value.as_chunks().0.iter().zip(&slot.words) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        slot.version.store(version + 2, Release);
    }

    fn get_slot(&self, class: ValueClass, location: u64) -> &Slot {
        let slots = self.0.get_or_init(|| (0..SLOT_COUNT).map(|_| Slot::default()).collect());
        let hash = (location.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        &slots[usize::from(get_slot_index(class, hash))]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_writers_of_one_slot_never_cause_a_mixed_value() {
        let (cache, class) = (&LiteralCache::default(), ValueClass::Transient);
        let shares_slot = |location: &u64| {
            std::ptr::eq(cache.get_slot(class, *location), cache.get_slot(class, 1))
        };
        std::thread::scope(|scope| {
            for (byte, location) in (1..5).zip((1..).filter(shares_slot)) {
                scope.spawn(move || {
                    for _ in 0..100_000 {
                        cache.insert(class, location, [byte; 32]);
                        assert!(
                            cache
                                .get_value(class, location)
                                .is_none_or(|value| value == [byte; 32])
                        );
                    }
                });
            }
        });
        cache.insert(class, 1, [9; 32]);
        assert_eq!(cache.get_value(class, 1), Some([9; 32]));
    }
}
