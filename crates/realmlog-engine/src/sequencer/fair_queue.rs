//! Fair queuing: every backlogged group gets the same share of bytes, and so does every backlogged
//! sender within a group.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;

use super::Party;

/// A larger item gets its turn like one of this size, and its sender waits for the rest afterwards.
/// It would otherwise time out behind the many smaller ones of its share, in every attempt.
const MAX_TURN_BYTES: usize = 64 << 10;

type Senders<Sender, Item> = Schedule<Sender, SenderQueue<Item>>;

/// Items by outer group, group and sender. The caller bounds the size.
pub(super) struct FairQueue<Sender, Item>(
    Schedule<Sender, Schedule<Sender, Senders<Sender, Item>>>,
);

impl<Sender, Item> Default for FairQueue<Sender, Item> {
    fn default() -> Self {
        Self(Schedule::default())
    }
}

/// Returns the outer group and the group of `sender`.
fn find_groups<Sender: Party>(sender: Sender) -> (Sender, Sender) {
    let group = sender.get_group().unwrap_or(sender);
    (group.get_group().unwrap_or(group), group)
}

impl<Sender: Party, Item> FairQueue<Sender, Item> {
    pub fn push(&mut self, sender: Sender, byte_count: usize, item: Item) {
        let (outer_group, group) = find_groups(sender);
        self.0.push(outer_group, byte_count, |groups| {
            groups.push(group, byte_count, |senders| {
                senders.push(sender, byte_count, |queue| queue.0.push_back((item, byte_count)))
            })
        });
    }

    /// Moves items to `batch` while `batch_bytes` stays within `max_bytes`. A batch of zero bytes
    /// takes any item.
    pub fn pop_batch(&mut self, max_bytes: usize, batch_bytes: &mut usize, batch: &mut Vec<Item>) {
        batch.extend(std::iter::from_fn(|| self.pop_for_batch(max_bytes, batch_bytes)));
    }

    /// Returns the next item of [`Self::pop_batch`].
    pub fn pop_for_batch(&mut self, max_bytes: usize, batch_bytes: &mut usize) -> Option<Item> {
        let (item, byte_count) = self.pop_within(match *batch_bytes {
            0 => usize::MAX,
            _ => max_bytes.saturating_sub(*batch_bytes),
        })?;
        *batch_bytes += byte_count;
        Some(item)
    }

    pub fn pop_within(&mut self, max_bytes: usize) -> Option<(Item, usize)> {
        self.0.peek().filter(|(_, byte_count)| *byte_count <= max_bytes)?;
        self.0.pop(true)
    }

    /// Removes the next item if `predicate` accepts it. Its sender keeps the turn.
    pub fn discard_if(&mut self, predicate: impl FnOnce(&Item) -> bool) -> Option<Item> {
        self.0.peek().filter(|(item, _)| predicate(item))?;
        self.0.pop(false).map(|(item, _)| item)
    }

    /// Returns whether, with `byte_count` more bytes, `sender` and each of its groups would have at
    /// least half the average backlog of their kind.
    pub fn is_heavy_sender(&self, sender: Sender, byte_count: usize) -> bool {
        let (outer_group, group) = find_groups(sender);
        let groups = self.0.find_heavy_member(outer_group, byte_count);
        let senders = groups.and_then(|groups| groups.find_heavy_member(group, byte_count));
        senders.is_some_and(|senders| senders.is_heavy_member(sender, byte_count))
    }

    pub fn is_empty(&self) -> bool {
        self.0.turns.is_empty()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.0.total_bytes
    }
}

/// Items, each with its size.
trait Queue: Default {
    type Item;

    fn peek(&self) -> Option<&(Self::Item, usize)>;

    /// The item counts against its sender's share only if it `is_served`.
    fn pop(&mut self, is_served: bool) -> Option<(Self::Item, usize)>;
}

struct SenderQueue<Item>(VecDeque<(Item, usize)>);

impl<Item> Default for SenderQueue<Item> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Item> Queue for SenderQueue<Item> {
    type Item = Item;

    fn peek(&self) -> Option<&(Item, usize)> {
        self.0.front()
    }

    fn pop(&mut self, _: bool) -> Option<(Item, usize)> {
        self.0.pop_front()
    }
}

/// A virtual time, and a serial number that keeps equal ones in their order of arrival.
type Turn = (u64, u64);

/// Orders its members by the virtual end time of their first items (self-clocked fair queuing), so
/// that a small item of an idle member passes the large items of busy ones. An item starts where
/// its member's previous one ends, or now.
struct Schedule<Sender, Inner> {
    members: HashMap<Sender, Member<Inner>>,
    /// The members that have items.
    turns: BTreeMap<Turn, Sender>,
    /// The others, by their `start_time`, until the virtual time reaches it.
    idle_members: BTreeMap<Turn, Sender>,
    total_bytes: usize,
    virtual_time: u64,
    turn_count: u64,
}

struct Member<Inner> {
    queue: Inner,
    byte_count: usize,
    /// The virtual start time of the first item.
    start_time: u64,
    /// The key in `turns` or `idle_members`.
    turn: Turn,
}

impl<Inner: Queue> Member<Inner> {
    fn compute_turn_time(&self) -> Option<u64> {
        let (_, byte_count) = self.queue.peek()?;
        Some(self.start_time + MAX_TURN_BYTES.min(*byte_count) as u64)
    }
}

impl<Sender, Inner> Default for Schedule<Sender, Inner> {
    fn default() -> Self {
        let (members, turns, idle_members) = Default::default();
        Self { members, turns, idle_members, total_bytes: 0, virtual_time: 0, turn_count: 0 }
    }
}

impl<Sender: Party, Inner: Queue> Schedule<Sender, Inner> {
    /// `push_item` adds an item of `byte_count` bytes to the queue of `sender`.
    fn push(&mut self, sender: Sender, byte_count: usize, push_item: impl FnOnce(&mut Inner)) {
        let member = self.members.entry(sender).or_insert_with(|| Member {
            queue: Inner::default(),
            byte_count: 0,
            start_time: self.virtual_time,
            turn: Turn::default(),
        });
        let previous_time = member.compute_turn_time();
        push_item(&mut member.queue);
        member.byte_count += byte_count;
        self.total_bytes += byte_count;
        if let Some(time) = member.compute_turn_time().filter(|time| Some(*time) != previous_time) {
            match previous_time {
                Some(_) => self.turns.remove(&member.turn),
                None => self.idle_members.remove(&member.turn),
            };
            self.turn_count += 1;
            member.turn = (time, self.turn_count);
            self.turns.insert(member.turn, sender);
        }
    }

    fn is_heavy_member(&self, sender: Sender, byte_count: usize) -> bool {
        let sender_bytes = self.members.get(&sender).map_or(0, |member| member.byte_count);
        !self.turns.is_empty()
            && 2 * (sender_bytes + byte_count) * self.turns.len() >= self.total_bytes
    }

    fn find_heavy_member(&self, sender: Sender, byte_count: usize) -> Option<&Inner> {
        let member = self.members.get(&sender)?;
        self.is_heavy_member(sender, byte_count).then_some(&member.queue)
    }

    /// Nobody owes anything once all have been served.
    fn remove_idle_members(&mut self) {
        while let Some(entry) = self.idle_members.first_entry()
            && (entry.key().0 <= self.virtual_time || self.turns.is_empty())
        {
            self.members.remove(&entry.remove());
        }
    }
}

impl<Sender: Party, Inner: Queue> Queue for Schedule<Sender, Inner> {
    type Item = Inner::Item;

    fn peek(&self) -> Option<&(Inner::Item, usize)> {
        self.members.get(self.turns.values().next()?)?.queue.peek()
    }

    fn pop(&mut self, is_served: bool) -> Option<(Inner::Item, usize)> {
        let ((time, _), sender) = self.turns.pop_first()?;
        let member = self.members.get_mut(&sender)?;
        let (item, byte_count) = member.queue.pop(is_served)?;
        member.byte_count -= byte_count;
        self.total_bytes -= byte_count;
        if is_served {
            self.virtual_time = self.virtual_time.max(time);
            self.turn_count += 1;
            member.start_time += byte_count as u64;
            member.turn.1 = self.turn_count;
        }
        let next_time = member.compute_turn_time();
        member.turn.0 = next_time.unwrap_or(member.start_time);
        match next_time {
            Some(_) => self.turns.insert(member.turn, sender),
            None => self.idle_members.insert(member.turn, sender),
        };
        self.remove_idle_members();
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
            assert!(queue.is_empty() && queue.0.members.is_empty());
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
        assert!(queue.0.members.is_empty());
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

    #[test]
    fn a_large_item_waits_no_longer_than_others_and_its_sender_repays_it() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push((1, 1), 100 << 10, 'a'));
        queue.push((1, 2), 1000 << 10, 'b');
        let mut pop_item = || queue.pop_within(usize::MAX).unwrap().0;
        assert_eq!([pop_item(), pop_item(), pop_item()], ['a', 'b', 'a']);
        queue.push((1, 2), 1000 << 10, 'b');
        assert_eq!(drain_items(&mut queue).iter().position(|item| *item == 'b'), Some(8));
    }

    #[test]
    fn a_discarded_item_costs_its_sender_no_turn() {
        let mut queue = FairQueue::default();
        "xxxxaa".chars().for_each(|item| queue.push((1, 1), 100, item));
        "bbbb".chars().for_each(|item| queue.push((2, 1), 100, item));
        let mut items = String::new();
        while !queue.is_empty() {
            if queue.discard_if(|item| *item == 'x').is_none() {
                items.push(queue.pop_within(100).unwrap().0);
            }
        }
        assert_eq!(items, "ababbb");
    }
}
