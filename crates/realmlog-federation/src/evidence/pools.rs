//! Holds pushed evidence until it is needed. A push usually has one bundle, which costs several times as
//! much by itself as in a batch.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::SignaturePolicy;
use realmlog_protocol::{EvidenceObject, OrganizationId};

use super::SharedObject;
use crate::context::Context;

/// An organization may push 2,000 objects per second, and 60,000 at once.
const PUSH_COST: Duration = Duration::from_micros(500);
const PUSH_BURST: Duration = Duration::from_secs(30);
const MAX_POOLED_OBJECTS: usize = 1_024;

#[derive(Default)]
struct Pool {
    objects: Mutex<Vec<SharedObject>>,
    /// Held while objects are on their way to the mirror.
    writer: Mutex<()>,
}

#[derive(Default)]
pub(crate) struct EvidencePools {
    /// Verified by the station's next cycle that lacks evidence.
    urgent: Pool,
    /// Verified on the next intake tick.
    member: Pool,
    /// Per organization, the instant at which its token bucket for pushes is full again.
    budgets: Mutex<HashMap<OrganizationId, Instant>>,
}

impl Context {
    /// Handles evidence for the station. What exceeds the rate limit is fetched when it is needed.
    pub fn receive_urgent_evidence(&self, sender: OrganizationId, objects: Vec<SharedObject>) {
        // Keys and revocations take effect without an event.
        let has_only_grants =
            objects.iter().all(|object| matches!(**object, EvidenceObject::Grant(_)));
        if self.add_to_pool(&self.evidence_pools.urgent, sender, objects) || !has_only_grants {
            self.store_urgent_evidence();
        }
    }

    /// Like [`Self::receive_urgent_evidence`], for commits that another station will publish.
    pub fn receive_pooled_evidence(&self, sender: OrganizationId, objects: Vec<SharedObject>) {
        if self.add_to_pool(&self.evidence_pools.member, sender, objects) {
            self.store_pooled_evidence();
        }
    }

    pub fn store_urgent_evidence(&self) {
        self.store_pool(&self.evidence_pools.urgent, &self.evidence_pools.member);
    }

    pub fn store_pooled_evidence(&self) {
        self.store_pool(&self.evidence_pools.member, &self.evidence_pools.urgent);
    }

    /// Returns whether `pool` is full.
    fn add_to_pool(&self, pool: &Pool, sender: OrganizationId, objects: Vec<SharedObject>) -> bool {
        if !self.charge_push_budget(sender, objects.len()) {
            return false;
        }
        let mut pooled = pool.objects.lock();
        pooled.extend(objects);
        pooled.len() >= MAX_POOLED_OBJECTS
    }

    /// Stores `other` too if it may hold a dependency.
    fn store_pool(&self, pool: &Pool, other: &Pool) {
        let drain_pool = |pool: &Pool| {
            let _writer = pool.writer.lock();
            let objects = std::mem::take(&mut *pool.objects.lock());
            self.store_pushed_evidence(&objects, SignaturePolicy::Verify)
        };
        let mut rejected = drain_pool(pool);
        if !rejected.is_empty() {
            rejected.extend(drain_pool(other));
            self.store_pushed_evidence(&rejected, SignaturePolicy::Verify);
        }
    }

    fn charge_push_budget(&self, sender: OrganizationId, object_count: usize) -> bool {
        let now = Instant::now();
        let mut budgets = self.evidence_pools.budgets.lock();
        let refilled_at = budgets.entry(sender).or_insert(now);
        let charged = now.max(*refilled_at) + PUSH_COST * object_count as u32;
        let is_allowed = charged <= now + PUSH_BURST;
        if is_allowed {
            *refilled_at = charged;
        }
        is_allowed
    }
}
