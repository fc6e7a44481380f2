//! A memory bound that many owners share fairly.

use std::iter::successors;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::Party;

/// While less than this fraction of the capacity is in use, no owner is recorded.
const UNATTRIBUTED_DIVISOR: usize = 8;
/// A group may hold this many times what remains free.
const GROUP_FACTOR: usize = 4;
/// An outer group may hold this many times what it leaves free. Of 64 MiB, it leaves over 4 MiB.
const OUTER_GROUP_FACTOR: usize = 11;

/// Grants reservations by the dynamic threshold rule: an owner may hold no more than remains free.
/// One greedy owner thus gets about half of the capacity, `n` of them `1 / (n + 1)` each, one
/// group about four fifths, and a newcomer always finds room.
pub(crate) struct Budget<Owner> {
    capacity_bytes: usize,
    usage: Mutex<Usage<Owner>>,
}

struct Usage<Owner> {
    total_bytes: usize,
    bytes_by_owner: HashMap<Owner, usize>,
}

/// A share of a [`Budget`], returned on drop.
pub(crate) struct Reservation<Owner: Party> {
    budget: Arc<Budget<Owner>>,
    owner: Option<Owner>,
    byte_count: usize,
}

impl<Owner: Party> Budget<Owner> {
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
        let is_contended =
            usage.total_bytes + byte_count > self.capacity_bytes / UNATTRIBUTED_DIVISOR;
        if is_contended {
            let free_bytes = self.capacity_bytes - usage.total_bytes;
            let exceeds_limit = |party: Owner, limit_bytes| {
                usage.bytes_by_owner.get(&party).unwrap_or(&0) + byte_count > limit_bytes
            };
            let group = owner.get_group();
            if exceeds_limit(owner, free_bytes)
                || group.is_some_and(|group| exceeds_limit(group, GROUP_FACTOR * free_bytes))
                || group.and_then(Party::get_group).is_some_and(|group| {
                    exceeds_limit(group, OUTER_GROUP_FACTOR * (free_bytes - byte_count))
                })
            {
                return None;
            }
            for party in successors(Some(owner), |party| party.get_group()) {
                *usage.bytes_by_owner.entry(party).or_default() += byte_count;
            }
        }
        usage.total_bytes += byte_count;
        Some(Reservation { budget: self.clone(), owner: is_contended.then_some(owner), byte_count })
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.usage.lock().total_bytes
    }
}

impl<Owner: Party> Drop for Reservation<Owner> {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.total_bytes -= self.byte_count;
        for party in successors(self.owner, |party| party.get_group()) {
            match usage.bytes_by_owner.get_mut(&party) {
                Some(bytes) if *bytes > self.byte_count => *bytes -= self.byte_count,
                _ => drop(usage.bytes_by_owner.remove(&party)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduling::sender::create_test_sender;

    #[test]
    fn an_address_with_many_connections_leaves_room_for_the_largest_request() {
        let budget = Budget::new(64 << 20);
        let byte_counts = [4 << 20, 1 << 20, 1 << 10].into_iter().flat_map(|count| [count; 2000]);
        let reserve = |(index, byte_count)| {
            budget.try_reserve(create_test_sender(&format!("2001:db8::{index:x}")), byte_count)
        };
        let reservations = Vec::from_iter(byte_counts.enumerate().filter_map(reserve));
        assert!(budget.try_reserve(create_test_sender("2001:db8:0:1::1"), 4 << 20).is_some());
        drop(reservations);
        assert!(budget.usage.lock().bytes_by_owner.is_empty());
    }

    #[test]
    fn a_greedy_owner_leaves_room_for_others() {
        let budget = Budget::new(100);
        let reservations: Vec<_> = std::iter::from_fn(|| budget.try_reserve((1, 1), 1)).collect();
        assert_eq!(reservations.len(), 12 + 44);
        assert!(budget.try_reserve((1, 2), 10).is_some());
        assert!(budget.try_reserve((2, 1), 45).is_none());
        drop(reservations);
        assert_eq!(budget.get_reserved_bytes(), 0);
        assert!(budget.usage.lock().bytes_by_owner.is_empty());
    }

    #[test]
    fn a_group_with_many_members_leaves_room_for_other_groups() {
        let budget = Budget::new(100);
        let reservations: Vec<_> =
            (1..200).filter_map(|member| budget.try_reserve((1, member), 1)).collect();
        assert_eq!(reservations.len(), 12 + 71);
        assert!(budget.try_reserve((2, 1), 17).is_some());
    }
}
