//! Holds pushed evidence until it is needed. A push usually has one bundle, which costs several times as
//! much by itself as in a batch. Nothing is verified on the task that reads a socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::SignaturePolicy;
use realmlog_protocol::{EvidenceId, OrganizationId, RevocationSegment};

use super::push_queue::{PushQueue, PushQuota, SegmentQueue};
use super::{MAX_SMALL_REQUEST_OBJECTS, SharedObject, Urgency, is_key};
use crate::context::Context;
use crate::workers::run_by_size;

/// The most objects that one call verifies. A longer queue is drained by a thread of its own.
const MAX_SLICE_OBJECTS: usize = 1_024;
/// More entries in queued segments are stored off the runtime's threads.
const MAX_INLINE_REVOCATIONS: usize = 8_192;

#[derive(Default)]
struct Pool<Queue = PushQueue> {
    queue: Mutex<Queue>,
    /// Held while objects are on their way to the mirror.
    writer: Mutex<()>,
}

#[derive(Default)]
pub(crate) struct EvidencePools {
    /// Verified by the station's next cycle or notice that lacks evidence.
    urgent: Pool,
    /// Verified on the next intake tick.
    member: Pool,
    /// Stored before either of the others, whose station certificates may depend on them.
    segments: Pool<SegmentQueue>,
    quotas: Mutex<HashMap<OrganizationId, PushQuota>>,
    is_draining: AtomicBool,
}

impl EvidencePools {
    fn count_objects(&self) -> usize {
        [&self.urgent, &self.member].iter().map(|pool| pool.queue.lock().count_objects()).sum()
    }

    fn count_revocations(&self) -> usize {
        self.segments.queue.lock().count_entries()
    }
}

impl Context {
    /// Queues a push of `byte_count` bytes. What exceeds a bound is fetched when it is needed.
    pub fn receive_pushed_evidence(
        self: &Arc<Self>,
        sender: OrganizationId,
        urgency: Urgency,
        objects: Vec<SharedObject>,
        byte_count: usize,
    ) {
        let (pools, now) = (&self.evidence_pools, Instant::now());
        if !pools.quotas.lock().entry(sender).or_default().admit_push(&objects, byte_count, now)
            || !self.charge_push(sender, byte_count)
        {
            return;
        }
        let (pool, has_urgent_key) = match urgency {
            // A new key retires the earlier ones without an event.
            Urgency::Immediate => (&pools.urgent, objects.iter().any(|object| is_key(object))),
            Urgency::Pooled => (&pools.member, false),
        };
        let mut queue = pool.queue.lock();
        queue.add_objects(sender, objects, byte_count);
        let is_due = has_urgent_key || queue.count_objects() >= MAX_SLICE_OBJECTS;
        drop(queue);
        if is_due {
            self.start_draining();
        }
    }

    /// Like [`Self::receive_pushed_evidence`] for a segment of a revocation log.
    pub fn receive_pushed_revocations(
        self: &Arc<Self>,
        sender: OrganizationId,
        segment: RevocationSegment,
    ) {
        let pools = &self.evidence_pools;
        if pools.quotas.lock().entry(sender).or_default().admit_segment(&segment, Instant::now()) {
            pools.segments.queue.lock().add_segment(sender, segment);
        }
        if pools.count_revocations() > MAX_INLINE_REVOCATIONS {
            self.start_draining();
        }
    }

    fn start_draining(self: &Arc<Self>) {
        if !self.evidence_pools.is_draining.swap(true, Ordering::AcqRel) {
            let context = self.clone();
            self.runtime.spawn_blocking(move || context.drain_pools());
        }
    }

    pub fn store_urgent_evidence(&self) {
        self.store_slice(&self.evidence_pools.urgent, &self.evidence_pools.member);
    }

    pub fn store_pooled_evidence(&self) {
        self.store_slice(&self.evidence_pools.member, &self.evidence_pools.urgent);
    }

    /// Verifies and stores pushed evidence that may include `ids`.
    pub fn store_pushes_of(&self, ids: &[EvidenceId]) {
        self.store_urgent_evidence();
        if !ids.iter().all(|id| self.evidence_cache.contains(id)) {
            self.store_pooled_evidence();
        }
    }

    /// Like [`Self::store_pushes_of`], but much work leaves the runtime's threads.
    pub(super) async fn wait_for_pushes_of(self: &Arc<Self>, ids: Vec<EvidenceId>) {
        let (pools, context) = (&self.evidence_pools, self.clone());
        let is_large = pools.is_draining.load(Ordering::Acquire)
            || pools.count_objects() > MAX_SMALL_REQUEST_OBJECTS;
        run_by_size(is_large, move || context.store_pushes_of(&ids)).await;
    }

    /// The caller has set `is_draining`.
    fn drain_pools(&self) {
        let pools = &self.evidence_pools;
        while !self.shutdown.is_cancelled() {
            self.store_urgent_evidence();
            self.store_pooled_evidence();
            pools.is_draining.store(false, Ordering::Release);
            let is_empty = pools.count_objects() + pools.count_revocations() == 0;
            if is_empty || pools.is_draining.swap(true, Ordering::AcqRel) {
                return;
            }
        }
    }

    fn store_queued_segments(&self) {
        let pool = &self.evidence_pools.segments;
        let _writer = pool.writer.lock();
        let segments = pool.queue.lock().take_segments();
        for (sender, segment) in segments {
            self.store_pushed_segment(segment, Some(sender));
        }
    }

    /// Stores a slice of `other` too if it may hold a dependency.
    fn store_slice(&self, pool: &Pool, other: &Pool) {
        let store_from = |pool: &Pool| {
            let _writer = pool.writer.lock();
            let objects = pool.queue.lock().take_objects(MAX_SLICE_OBJECTS);
            self.store_queued_segments();
            self.store_pushed_evidence(&objects, SignaturePolicy::Verify)
        };
        let mut rejected = store_from(pool);
        if !rejected.is_empty() {
            rejected.extend(store_from(other));
            self.store_pushed_evidence(&rejected, SignaturePolicy::Verify);
        }
    }
}
