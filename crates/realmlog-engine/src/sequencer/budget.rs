//! A memory bound that many owners share fairly.

use std::iter::successors;

use foldhash::HashMap;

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
pub struct Budget<Owner> {
    capacity_bytes: usize,
    total_bytes: usize,
    bytes_by_owner: HashMap<Owner, usize>,
}

/// A share of a [`Budget`].
#[must_use = "the bytes stay reserved until `Budget::release`"]
pub struct Reservation<Owner> {
    owner: Option<Owner>,
    byte_count: usize,
}

impl<Owner: Party> Budget<Owner> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, total_bytes: 0, bytes_by_owner: HashMap::default() }
    }

    pub fn try_reserve(&mut self, owner: Owner, byte_count: usize) -> Option<Reservation<Owner>> {
        let is_contended =
            self.total_bytes + byte_count > self.capacity_bytes / UNATTRIBUTED_DIVISOR;
        if is_contended {
            let free_bytes = self.capacity_bytes - self.total_bytes;
            let exceeds_limit = |party: Owner, limit_bytes| {
                self.bytes_by_owner.get(&party).unwrap_or(&0) + byte_count > limit_bytes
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
                *self.bytes_by_owner.entry(party).or_default() += byte_count;
            }
        }
        self.total_bytes += byte_count;
        Some(Reservation { owner: is_contended.then_some(owner), byte_count })
    }

    pub fn release(&mut self, Reservation { owner, byte_count }: Reservation<Owner>) {
        self.total_bytes -= byte_count;
        for party in successors(owner, |party| party.get_group()) {
            match self.bytes_by_owner.get_mut(&party) {
                Some(bytes) if *bytes > byte_count => *bytes -= byte_count,
                _ => drop(self.bytes_by_owner.remove(&party)),
            }
        }
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.total_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sequencer::sender::create_test_sender;

    #[test]
    fn an_address_with_many_connections_leaves_room_for_the_largest_request() {
        let mut budget = Budget::new(64 << 20);
        let byte_counts = [4 << 20, 1 << 20, 1 << 10].into_iter().flat_map(|count| [count; 2000]);
        let reserve = |(index, byte_count)| {
            budget.try_reserve(create_test_sender(&format!("2001:db8::{index:x}")), byte_count)
        };
        let reservations = Vec::from_iter(byte_counts.enumerate().filter_map(reserve));
        let largest = budget.try_reserve(create_test_sender("2001:db8:0:1::1"), 4 << 20);
        budget.release(largest.unwrap());
        reservations.into_iter().for_each(|reservation| budget.release(reservation));
        assert!(budget.bytes_by_owner.is_empty());
    }

    #[test]
    fn a_greedy_owner_leaves_room_for_others() {
        let mut budget = Budget::new(100);
        let reservations: Vec<_> = std::iter::from_fn(|| budget.try_reserve((1, 1), 1)).collect();
        assert_eq!(reservations.len(), 12 + 44);
        let other = budget.try_reserve((1, 2), 10);
        budget.release(other.unwrap());
        assert!(budget.try_reserve((2, 1), 45).is_none());
        reservations.into_iter().for_each(|reservation| budget.release(reservation));
        assert_eq!(budget.get_reserved_bytes(), 0);
        assert!(budget.bytes_by_owner.is_empty());
    }

    #[test]
    fn a_group_with_many_members_leaves_room_for_other_groups() {
        let mut budget = Budget::new(100);
        let reservations: Vec<_> =
            (1..200).filter_map(|member| budget.try_reserve((1, member), 1)).collect();
        assert_eq!(reservations.len(), 12 + 71);
        assert!(budget.try_reserve((2, 1), 17).is_some());
    }
}
