//! Fair queuing: every backlogged group gets the same share of bytes, and so does every backlogged
//! sender within a group.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

use super::Party;

/// Items by group and sender. The caller bounds the size.
pub(super) struct FairQueue<Sender, Item> {
    /// One turn for each item. An outer group spends a turn on whichever of its groups is first.
    turns: Schedule<Sender, ()>,
    /// By outer group. A group spends a turn on whichever of its items is first.
    group_turns: HashMap<Sender, Schedule<Sender, ()>>,
    groups: HashMap<Sender, Schedule<Sender, Item>>,
    total_bytes: usize,
}

impl<Sender, Item> Default for FairQueue<Sender, Item> {
    fn default() -> Self {
        let (turns, group_turns, groups) = Default::default();
        Self { turns, group_turns, groups, total_bytes: 0 }
    }
}

impl<Sender: Party, Item> FairQueue<Sender, Item> {
    pub fn push(&mut self, sender: Sender, byte_count: usize, item: Item) {
        let group = sender.get_group().unwrap_or(sender);
        let outer_group = group.get_group().unwrap_or(group);
        self.turns.push(outer_group, byte_count, ());
        self.group_turns.entry(outer_group).or_default().push(group, byte_count, ());
        self.groups.entry(group).or_default().push(sender, byte_count, item);
        self.total_bytes += byte_count;
    }

    /// Moves items to `batch` while `batch_bytes` stays within `max_bytes`. A batch of zero bytes
    /// takes any item.
    pub fn pop_batch(&mut self, max_bytes: usize, batch_bytes: &mut usize, batch: &mut Vec<Item>) {
        self.filter_batch(max_bytes, batch_bytes, batch, Some);
    }

    /// Like [`Self::pop_batch`], but an item that `filter` consumes takes no space in the batch.
    pub fn filter_batch(
        &mut self,
        max_bytes: usize,
        batch_bytes: &mut usize,
        batch: &mut Vec<Item>,
        mut filter: impl FnMut(Item) -> Option<Item>,
    ) {
        while let Some((item, byte_count)) = self.pop_within(match *batch_bytes {
            0 => usize::MAX,
            _ => max_bytes.saturating_sub(*batch_bytes),
        }) {
            if let Some(item) = filter(item) {
                *batch_bytes += byte_count;
                batch.push(item);
            }
        }
    }

    /// Returns whether, with `byte_count` more bytes, `sender` and each of its groups would have at
    /// least half the average backlog of their kind.
    pub fn is_heavy_sender(&self, sender: Sender, byte_count: usize) -> bool {
        let group = sender.get_group().unwrap_or(sender);
        let outer_group = group.get_group().unwrap_or(group);
        self.turns.is_heavy_sender(outer_group, byte_count)
            && self
                .group_turns
                .get(&outer_group)
                .is_some_and(|it| it.is_heavy_sender(group, byte_count))
            && self.groups.get(&group).is_some_and(|it| it.is_heavy_sender(sender, byte_count))
    }

    pub fn pop_within(&mut self, max_bytes: usize) -> Option<(Item, usize)> {
        let outer_group = self.turns.peek()?.0;
        let group_turns = self.group_turns.get_mut(&outer_group)?;
        let group = group_turns.peek()?.0;
        let schedule = self.groups.get_mut(&group)?;
        schedule.peek().filter(|(_, byte_count, _)| *byte_count <= max_bytes)?;
        let (item, byte_count) = schedule.pop()?;
        if schedule.items.is_empty() {
            self.groups.remove(&group);
        }
        group_turns.pop();
        if group_turns.items.is_empty() {
            self.group_turns.remove(&outer_group);
        }
        self.turns.pop();
        self.total_bytes -= byte_count;
        Some((item, byte_count))
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }
}

/// Orders items by virtual end time (self-clocked fair queuing), so that a small item of an idle
/// sender passes the large items of busy ones. An item starts where its sender's previous one
/// ends, or now.
struct Schedule<Sender, Item> {
    /// Keyed by virtual end time, then by arrival.
    items: BTreeMap<(u64, u64), (Sender, usize, Item)>,
    /// The virtual end time of each sender's last queued item, and the size of all its items.
    end_times: HashMap<Sender, (u64, usize)>,
    total_bytes: usize,
    virtual_time: u64,
    arrival_count: u64,
}

impl<Sender, Item> Default for Schedule<Sender, Item> {
    fn default() -> Self {
        let (items, end_times) = Default::default();
        Self { items, end_times, total_bytes: 0, virtual_time: 0, arrival_count: 0 }
    }
}

impl<Sender: Party, Item> Schedule<Sender, Item> {
    fn push(&mut self, sender: Sender, byte_count: usize, item: Item) {
        let (end_time, sender_bytes) =
            self.end_times.entry(sender).or_insert((self.virtual_time, 0));
        *end_time += byte_count as u64;
        *sender_bytes += byte_count;
        self.items.insert((*end_time, self.arrival_count), (sender, byte_count, item));
        self.total_bytes += byte_count;
        self.arrival_count += 1;
    }

    fn is_heavy_sender(&self, sender: Sender, byte_count: usize) -> bool {
        let sender_bytes = self.end_times.get(&sender).map_or(0, |(_, bytes)| *bytes);
        2 * (sender_bytes + byte_count) * self.end_times.len() >= self.total_bytes
    }

    fn peek(&self) -> Option<&(Sender, usize, Item)> {
        self.items.values().next()
    }

    fn pop(&mut self) -> Option<(Item, usize)> {
        let ((end_time, _), (sender, byte_count, item)) = self.items.pop_first()?;
        self.virtual_time = end_time;
        self.total_bytes -= byte_count;
        if let Entry::Occupied(mut entry) = self.end_times.entry(sender) {
            entry.get_mut().1 -= byte_count;
            if entry.get().0 == end_time {
                entry.remove();
            }
        }
        Some((item, byte_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sequencer::sender::create_test_sender;

    fn drain_items<Item>(queue: &mut FairQueue<impl Party, Item>) -> Vec<Item> {
        std::iter::from_fn(|| queue.pop_within(usize::MAX)).map(|(item, _)| item).collect()
    }

    #[test]
    fn a_light_sender_passes_a_backlog_and_each_sender_keeps_its_order() {
        for light_sender in [(1, 2), (2, 1)] {
            let mut queue = FairQueue::default();
            ["a1", "a2", "a3"].into_iter().for_each(|item| queue.push((1, 1), 1000, item));
            ["b1", "b2"].into_iter().for_each(|item| queue.push(light_sender, 10, item));
            assert!(queue.pop_within(9).is_none());
            assert_eq!(drain_items(&mut queue), ["b1", "b2", "a1", "a2", "a3"]);
            assert!(queue.is_empty() && queue.turns.end_times.is_empty());
        }
    }

    #[test]
    fn a_group_gains_nothing_by_naming_many_senders() {
        let mut queue = FairQueue::default();
        (1..=50).for_each(|member| queue.push((1, member), 100, 'a'));
        (0..3).for_each(|_| queue.push((2, 1), 100, 'b'));
        assert!(String::from_iter(drain_items(&mut queue)).starts_with("ababab"));
    }

    #[test]
    fn an_address_gains_nothing_by_opening_many_connections() {
        let (mut queue, other_sender) = (FairQueue::default(), create_test_sender("192.0.2.2"));
        (0..50).for_each(|_| queue.push(create_test_sender("192.0.2.1"), 100, 'a'));
        (0..3).for_each(|_| queue.push(other_sender, 100, 'b'));
        assert!(String::from_iter(drain_items(&mut queue)).starts_with("ababab"));
        assert!(queue.group_turns.is_empty());
    }

    #[test]
    fn a_stream_of_new_senders_does_not_starve_a_backlog() {
        let mut queue = FairQueue::default();
        (0..10).for_each(|_| queue.push((0, 0), 100, true));
        let mut backlog_served_count = 0;
        for group in 1..200 {
            queue.push((group, 0), 100, false);
            backlog_served_count += usize::from(queue.pop_within(100).unwrap().0);
        }
        assert_eq!(backlog_served_count, 10);
    }
}
