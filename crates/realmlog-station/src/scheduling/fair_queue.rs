//! Start-time fair queuing: every backlogged sender gets the same share of bytes.

use std::collections::BTreeMap;
use std::hash::Hash;

use foldhash::HashMap;

/// Orders items by virtual start time. An item of a sender with nothing queued starts now, and any
/// other item starts where its sender's previous one ends. The caller bounds the size.
pub(crate) struct FairQueue<Sender, Item> {
    /// Keyed by virtual start time, then by arrival.
    items: BTreeMap<(u64, u64), Queued<Sender, Item>>,
    /// The virtual end time of the last item of each sender that may still be ahead.
    end_times: HashMap<Sender, u64>,
    virtual_time: u64,
    arrival_count: u64,
    total_bytes: usize,
}

struct Queued<Sender, Item> {
    sender: Sender,
    byte_count: usize,
    item: Item,
}

impl<Sender, Item> Default for FairQueue<Sender, Item> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            end_times: HashMap::default(),
            virtual_time: 0,
            arrival_count: 0,
            total_bytes: 0,
        }
    }
}

impl<Sender: Copy + Eq + Hash, Item> FairQueue<Sender, Item> {
    pub fn push(&mut self, sender: Sender, byte_count: usize, item: Item) {
        let end_time = self.end_times.entry(sender).or_insert(self.virtual_time);
        self.items.insert((*end_time, self.arrival_count), Queued { sender, byte_count, item });
        *end_time += byte_count as u64;
        self.arrival_count += 1;
        self.total_bytes += byte_count;
    }

    /// Removes the next item, unless it is larger than `max_bytes`, and returns it with its size.
    pub fn pop_within(&mut self, max_bytes: usize) -> Option<(Item, usize)> {
        let first = self.items.first_entry().filter(|first| first.get().byte_count <= max_bytes)?;
        let ((start_time, _), Queued { sender, byte_count, item }) = first.remove_entry();
        // Advancing by each sender's share keeps a stream of new senders from starving old ones.
        let share = byte_count.div_ceil(self.end_times.len().max(1)) as u64;
        self.virtual_time = start_time.max(self.virtual_time + share);
        if self.end_times.get(&sender) == Some(&(start_time + byte_count as u64)) {
            self.end_times.remove(&sender);
        }
        self.total_bytes -= byte_count;
        Some((item, byte_count))
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_items<Item>(queue: &mut FairQueue<u32, Item>) -> Vec<Item> {
        std::iter::from_fn(|| queue.pop_within(usize::MAX)).map(|(item, _)| item).collect()
    }

    #[test]
    fn a_light_sender_passes_a_backlog_and_each_sender_keeps_its_order() {
        let mut queue = FairQueue::default();
        ["a1", "a2", "a3"].into_iter().for_each(|item| queue.push(1, 1000, item));
        ["b1", "b2"].into_iter().for_each(|item| queue.push(2, 10, item));
        assert!(queue.pop_within(999).is_none());
        assert_eq!(drain_items(&mut queue), ["a1", "b1", "b2", "a2", "a3"]);
        assert!(queue.end_times.is_empty());
    }

    #[test]
    fn a_stream_of_new_senders_does_not_starve_a_backlog() {
        let mut queue = FairQueue::default();
        (0..10).for_each(|_| queue.push(0, 100, true));
        let mut backlog_served_count = 0;
        for sender in 1..200 {
            queue.push(sender, 100, false);
            backlog_served_count += usize::from(queue.pop_within(100).unwrap().0);
        }
        assert_eq!(backlog_served_count, 10);
    }
}
