//! A memory bound that many owners share fairly.

use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

/// Grants reservations by the dynamic threshold rule: an owner may hold no more than remains free.
/// One greedy owner thus gets half of the capacity, `n` of them `1 / (n + 1)` each, and a
/// newcomer always finds room.
pub(crate) struct Budget<Owner> {
    capacity_bytes: usize,
    usage: Mutex<Usage<Owner>>,
}

struct Usage<Owner> {
    total_bytes: usize,
    bytes_by_owner: HashMap<Owner, usize>,
}

/// A share of a [`Budget`], returned on drop.
pub(crate) struct Reservation<Owner: Copy + Eq + Hash> {
    budget: Arc<Budget<Owner>>,
    owner: Owner,
    byte_count: usize,
}

impl<Owner: Copy + Eq + Hash> Budget<Owner> {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        let usage = Usage { total_bytes: 0, bytes_by_owner: HashMap::default() };
        Arc::new(Self { capacity_bytes, usage: Mutex::new(usage) })
    }

    pub fn try_reserve(
        self: &Arc<Self>,
        owner: Owner,
        byte_count: usize,
    ) -> Option<Reservation<Owner>> {
        let mut usage = self.usage.lock();
        let owned_bytes = usage.bytes_by_owner.get(&owner).copied().unwrap_or(0);
        if owned_bytes + byte_count > self.capacity_bytes - usage.total_bytes {
            return None;
        }
        usage.total_bytes += byte_count;
        usage.bytes_by_owner.insert(owner, owned_bytes + byte_count);
        Some(Reservation { budget: self.clone(), owner, byte_count })
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.usage.lock().total_bytes
    }
}

impl<Owner: Copy + Eq + Hash> Drop for Reservation<Owner> {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.total_bytes -= self.byte_count;
        match usage.bytes_by_owner.get_mut(&self.owner) {
            Some(owned_bytes) if *owned_bytes > self.byte_count => *owned_bytes -= self.byte_count,
            _ => drop(usage.bytes_by_owner.remove(&self.owner)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_owner_leaves_room_for_others() {
        let budget = Budget::new(100);
        let reservations: Vec<_> = std::iter::from_fn(|| budget.try_reserve("greedy", 1)).collect();
        assert_eq!(reservations.len(), 50);
        assert!(budget.try_reserve("newcomer", 10).is_some());
        assert!(budget.try_reserve("newcomer", 51).is_none());
        drop(reservations);
        assert_eq!(budget.get_reserved_bytes(), 0);
        assert!(budget.usage.lock().bytes_by_owner.is_empty());
    }
}
