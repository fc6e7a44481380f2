//! What each organization may push, and the order in which pushed evidence is verified. No I/O.

use std::collections::VecDeque;
use std::time::Instant;

use foldhash::HashMap;
use realmlog_engine::publisher::MAX_PUSHED_REVOCATIONS;
use realmlog_protocol::{EvidenceObject, OrganizationId, RevocationSegment};
use realmlog_transport::TokenBucket;

use super::{SharedObject, is_key};

/// A larger object counts as several.
const BYTES_PER_TOKEN: usize = 2 << 10;
/// Storing this many entries of a segment takes less time than verifying one bundle.
const REVOCATIONS_PER_TOKEN: usize = 16;
/// All queued segments are stored in one call.
const MAX_QUEUED_REVOCATIONS: usize = 1 << 17;
const MAX_QUEUED_REVOCATIONS_PER_SENDER: usize = 1 << 14;
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_BYTES_PER_SENDER: usize = 16 << 20;
/// The objects of one sender that are verified before those of the next.
const OBJECTS_PER_TURN: usize = 128;

/// Anyone can invent organizations and key lineages, while an honest sender has a few keys.
pub(super) type KeyQuota = TokenBucket<2_048, 4>;

#[derive(Default)]
pub(super) struct PushQuota {
    objects: TokenBucket<60_000, 2_000>,
    keys: KeyQuota,
    max_revocation_count: u64,
}

impl PushQuota {
    /// Returns whether `objects`, which had `byte_count` bytes, are within the quota. A revocation
    /// entry that repeats a position may fork a log, which is never evicted, so it counts as a key.
    pub fn admit_push(
        &mut self,
        objects: &[SharedObject],
        byte_count: usize,
        now: Instant,
    ) -> bool {
        let (mut key_count, mut max_count) = (0, self.max_revocation_count);
        for object in objects {
            match &**object {
                EvidenceObject::Revocation(entry) if entry.count > max_count => {
                    max_count = entry.count
                }
                EvidenceObject::Revocation(_) => key_count += 1,
                object => key_count += usize::from(is_key(object)),
            }
        }
        let token_count = objects.len().max(byte_count / BYTES_PER_TOKEN);
        let is_admitted =
            self.objects.try_take(token_count, now) && self.keys.try_take(key_count, now);
        if is_admitted {
            self.max_revocation_count = max_count;
        }
        is_admitted
    }

    /// Like [`Self::admit_push`]. A segment forks a log at most once.
    pub fn admit_segment(&mut self, segment: &RevocationSegment, now: Instant) -> bool {
        let length = segment.grants.len();
        let key_count = usize::from(segment.first_count <= self.max_revocation_count);
        let is_admitted = (1..=MAX_PUSHED_REVOCATIONS).contains(&(length as u64))
            && self.objects.try_take(length.div_ceil(REVOCATIONS_PER_TOKEN), now)
            && self.keys.try_take(key_count, now);
        if is_admitted {
            let last_count = segment.first_count.saturating_add(length as u64 - 1);
            self.max_revocation_count = self.max_revocation_count.max(last_count);
        }
        is_admitted
    }
}

/// Unverified segments, in the order of their arrival.
#[derive(Default)]
pub(super) struct SegmentQueue {
    segments: Vec<(OrganizationId, RevocationSegment)>,
    sender_entry_counts: HashMap<OrganizationId, usize>,
    entry_count: usize,
}

impl SegmentQueue {
    /// A short segment counts as [`REVOCATIONS_PER_TOKEN`] entries.
    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    /// Drops `segment` if the queue or the sender's share of it is full.
    pub fn add_segment(&mut self, sender: OrganizationId, segment: RevocationSegment) {
        let sender_entry_count = self.sender_entry_counts.entry(sender).or_default();
        if self.entry_count < MAX_QUEUED_REVOCATIONS
            && *sender_entry_count < MAX_QUEUED_REVOCATIONS_PER_SENDER
        {
            let entry_count = segment.grants.len().max(REVOCATIONS_PER_TOKEN);
            *sender_entry_count += entry_count;
            self.entry_count += entry_count;
            self.segments.push((sender, segment));
        }
    }

    pub fn take_segments(&mut self) -> Vec<(OrganizationId, RevocationSegment)> {
        std::mem::take(self).segments
    }
}

struct SenderQueue {
    sender: OrganizationId,
    /// Each with its share of its message's bytes.
    objects: VecDeque<(SharedObject, usize)>,
    byte_count: usize,
}

/// Unverified objects. Senders take turns, and each one's objects keep their order.
#[derive(Default)]
pub(super) struct PushQueue {
    senders: VecDeque<SenderQueue>,
    object_count: usize,
    byte_count: usize,
}

impl PushQueue {
    pub fn count_objects(&self) -> usize {
        self.object_count
    }

    /// Drops `objects` if the queue or the sender's share of it is full.
    pub fn add_objects(
        &mut self,
        sender: OrganizationId,
        objects: Vec<SharedObject>,
        byte_count: usize,
    ) {
        if objects.is_empty() || self.byte_count >= MAX_QUEUED_BYTES {
            return;
        }
        let index = self.senders.iter().position(|queue| queue.sender == sender);
        let index = index.unwrap_or_else(|| {
            self.senders.push_back(SenderQueue { sender, objects: VecDeque::new(), byte_count: 0 });
            self.senders.len() - 1
        });
        let (queue, object_bytes) = (&mut self.senders[index], byte_count / objects.len());
        if queue.byte_count < MAX_QUEUED_BYTES_PER_SENDER {
            queue.byte_count += object_bytes * objects.len();
            self.byte_count += object_bytes * objects.len();
            self.object_count += objects.len();
            queue.objects.extend(objects.into_iter().map(|object| (object, object_bytes)));
        }
    }

    /// Removes and returns at most `max_count` objects.
    pub fn take_objects(&mut self, max_count: usize) -> Vec<SharedObject> {
        let mut objects = Vec::with_capacity(self.object_count.min(max_count));
        while objects.len() < max_count
            && let Some(mut queue) = self.senders.pop_front()
        {
            let count = queue.objects.len().min(OBJECTS_PER_TURN).min(max_count - objects.len());
            for (object, byte_count) in queue.objects.drain(..count) {
                queue.byte_count -= byte_count;
                self.byte_count -= byte_count;
                objects.push(object);
            }
            self.senders.extend((!queue.objects.is_empty()).then_some(queue));
        }
        self.object_count -= objects.len();
        objects
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use realmlog_protocol::{EvidenceId, GrantId, Hash, RevocationEntry};

    use super::*;

    fn build_entries(sender: u8, counts: impl Iterator<Item = u64>) -> Vec<SharedObject> {
        let (organization, previous) = (OrganizationId(Hash([sender; 32])), EvidenceId::ZERO);
        let build_entry =
            |count| RevocationEntry { organization, count, previous, grant: GrantId::ZERO };
        counts.map(|count| Arc::new(EvidenceObject::Revocation(build_entry(count)))).collect()
    }

    #[test]
    fn a_growing_log_is_admitted_and_forks_use_the_key_quota() {
        let (mut quota, now) = (PushQuota::default(), Instant::now());
        assert!(quota.admit_push(&build_entries(0, 1..=10_000), 0, now));
        assert!(quota.admit_push(&build_entries(0, 1..=2_048), 0, now));
        assert!(!quota.admit_push(&build_entries(0, 1..=1), 0, now));
        assert!(quota.admit_push(&build_entries(0, 10_001..=10_001), 0, now));
        assert!(!quota.admit_push(&build_entries(0, 10_002..=10_002), 100 << 20, now));
    }

    fn build_segment(first_count: u64, length: usize) -> RevocationSegment {
        let (organization, previous) = (OrganizationId::ZERO, EvidenceId::ZERO);
        RevocationSegment {
            organization,
            first_count,
            previous,
            grants: vec![GrantId::ZERO; length],
        }
    }

    #[test]
    fn segments_that_fork_use_the_key_quota_and_a_flood_leaves_room_for_other_senders() {
        let (mut quota, now) = (PushQuota::default(), Instant::now());
        let admit_fork = |_: &_| quota.admit_segment(&build_segment(1, 1), now);
        assert_eq!((0..3_000).filter(admit_fork).count(), 1 + 2_048);
        assert!(quota.admit_segment(&build_segment(2, 4_096), now));

        let mut queue = SegmentQueue::default();
        for sender in [0; 100].into_iter().chain([1]) {
            queue.add_segment(OrganizationId(Hash([sender; 32])), build_segment(1, 4_096));
        }
        assert_eq!(queue.take_segments().len(), 4 + 1);
        assert_eq!(queue.count_entries(), 0);
    }

    #[test]
    fn a_flood_is_bounded_and_delays_another_sender_by_one_turn() {
        let (mut queue, senders) =
            (PushQueue::default(), [0, 1].map(|byte| OrganizationId(Hash([byte; 32]))));
        for _ in 0..100 {
            queue.add_objects(senders[0], build_entries(0, 0..512), 1 << 20);
        }
        queue.add_objects(senders[1], build_entries(1, 0..2), 200);
        assert_eq!(queue.count_objects(), 16 * 512 + 2);
        let expected = [(0, 0..128), (1, 0..2), (0, 128..130)]
            .map(|(sender, counts)| build_entries(sender, counts));
        assert_eq!(queue.take_objects(132), expected.concat());
        queue.take_objects(usize::MAX);
        assert_eq!((queue.count_objects(), queue.byte_count), (0, 0));
    }
}
