//! Fair queuing: every backlogged sender gets the same share of bytes.

use std::collections::BTreeMap;
use std::hash::Hash;

use foldhash::HashMap;

/// Orders items by virtual end time (self-clocked fair queuing), so that a small item of an idle
/// sender passes the large items of busy ones. An item starts where its sender's previous one
/// ends, or now. The caller bounds the size.
pub(crate) struct FairQueue<Sender, Item> {
    /// Keyed by virtual end time, then by arrival.
    items: BTreeMap<(u64, u64), Queued<Sender, Item>>,
    /// The virtual end time of each sender's last queued item.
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
        *end_time += byte_count as u64;
        self.items.insert((*end_time, self.arrival_count), Queued { sender, byte_count, item });
        self.arrival_count += 1;
        self.total_bytes += byte_count;
    }

    /// Moves items to `batch` while they fit in `remaining_bytes`. An empty batch takes any item.
    pub fn pop_batch(&mut self, remaining_bytes: &mut usize, batch: &mut Vec<Item>) {
        while let Some((item, byte_count)) =
            self.pop_within(if batch.is_empty() { usize::MAX } else { *remaining_bytes })
        {
            *remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            batch.push(item);
        }
    }

    fn pop_within(&mut self, max_bytes: usize) -> Option<(Item, usize)> {
        let first = self.items.first_entry().filter(|first| first.get().byte_count <= max_bytes)?;
        let ((end_time, _), Queued { sender, byte_count, item }) = first.remove_entry();
        self.virtual_time = end_time;
        if self.end_times.get(&sender) == Some(&end_time) {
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
        assert!(queue.pop_within(9).is_none());
        assert_eq!(drain_items(&mut queue), ["b1", "b2", "a1", "a2", "a3"]);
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
