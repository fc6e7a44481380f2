//! A memory budget for large bodies. When it is used up, stalled bodies are evicted for new ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_protocol::{Rejection, reject};
use tokio::sync::Notify;

const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// Smaller bodies are never refused, so revocations and operators' requests always pass.
pub(crate) const MIN_CHARGED_BYTES: usize = 16 << 10;
/// Any body can be evicted once it has been held for this long.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);
/// An upload can be evicted sooner, after this long without new bytes.
const MAX_UPLOAD_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BodyKind {
    Upload,
    /// It is refused if no other body has stalled.
    ReadResponse,
    /// It reports an outcome, or goes to an operator, so it evicts the oldest body of any age.
    PriorityResponse,
}

#[derive(Default)]
pub(crate) struct BodyMemory(Mutex<HeldBodies>);

#[derive(Default)]
struct HeldBodies {
    /// In order of age.
    bodies: BTreeMap<u64, HeldBody>,
    next_key: u64,
    byte_count: usize,
}

struct HeldBody {
    eviction: Arc<Notify>,
    byte_count: usize,
    held_since: Instant,
    /// When an upload last grew.
    grown_at: Option<Instant>,
}

impl HeldBodies {
    fn remove_body(&mut self, key: u64) -> Option<HeldBody> {
        self.bodies.remove(&key).inspect(|body| self.byte_count -= body.byte_count)
    }

    /// Of the paused uploads it selects the newest, so that the older ones on slow links complete.
    fn find_stalled_body(&self, now: Instant) -> Option<u64> {
        let (oldest_key, oldest) = self.bodies.first_key_value()?;
        if now - oldest.held_since >= MAX_HOLD_DURATION {
            return Some(*oldest_key);
        }
        let is_paused =
            |body: &HeldBody| body.grown_at.is_some_and(|time| now - time >= MAX_UPLOAD_PAUSE);
        self.bodies.iter().rfind(|(_, body)| is_paused(body)).map(|(key, _)| *key)
    }

    fn evict_until_free(
        &mut self,
        byte_count: usize,
        kind: BodyKind,
        now: Instant,
    ) -> Result<(), Rejection> {
        while self.byte_count + byte_count > MAX_BUFFERED_BYTES {
            let oldest = self.bodies.keys().next().filter(|_| kind == BodyKind::PriorityResponse);
            let stalled = self
                .find_stalled_body(now)
                .or(oldest.copied())
                .and_then(|key| self.remove_body(key));
            let create_error = || {
                reject!(Overloaded, "this node buffers {MAX_BUFFERED_BYTES} bytes of such bodies")
            };
            stalled.ok_or_else(create_error)?.eviction.notify_one();
        }
        Ok(())
    }
}

pub(crate) fn create_eviction_error() -> Rejection {
    reject!(Overloaded, "the request body stalled while this node's buffers were full")
}

/// One body's share of the budget.
pub(crate) struct Charge {
    memory: Arc<BodyMemory>,
    eviction: Arc<Notify>,
    kind: BodyKind,
    key: Option<u64>,
}

impl Charge {
    pub fn new(memory: Arc<BodyMemory>, kind: BodyKind, eviction: Arc<Notify>) -> Self {
        Self { memory, eviction, kind, key: None }
    }

    /// Returns what is notified when the body must be dropped.
    pub fn get_eviction_signal(&self) -> Arc<Notify> {
        self.eviction.clone()
    }

    /// Raises the share to `byte_count`, or fails with `overloaded`. The body's age stays.
    pub fn grow_to(&mut self, byte_count: usize, now: Instant) -> Result<(), Rejection> {
        if byte_count < MIN_CHARGED_BYTES {
            return Ok(());
        }
        let held = &mut *self.memory.0.lock();
        let key = *self.key.get_or_insert(held.next_key);
        held.next_key += 1;
        let held_since = held.remove_body(key).map_or(now, |body| body.held_since);
        held.evict_until_free(byte_count, self.kind, now)?;
        held.byte_count += byte_count;
        let (eviction, grown_at) =
            (self.eviction.clone(), (self.kind == BodyKind::Upload).then_some(now));
        held.bodies.insert(key, HeldBody { eviction, byte_count, held_since, grown_at });
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            self.memory.0.lock().remove_body(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn is_evicted(charge: &Charge) -> bool {
        charge.eviction.notified().now_or_never().is_some()
    }

    #[test]
    fn a_full_budget_refuses_large_responses_until_the_oldest_one_has_stalled() {
        let (memory, now) = (Arc::<BodyMemory>::default(), Instant::now());
        let [mut oldest, mut newer, mut waiting] =
            [(); 3].map(|()| Charge::new(memory.clone(), BodyKind::ReadResponse, Arc::default()));
        oldest.grow_to(MAX_BUFFERED_BYTES / 2, now).unwrap();
        newer.grow_to(MAX_BUFFERED_BYTES / 2, now).unwrap();

        waiting.grow_to(MIN_CHARGED_BYTES - 1, now).unwrap();
        assert!(waiting.grow_to(MIN_CHARGED_BYTES, now + MAX_UPLOAD_PAUSE).is_err());
        assert!(!is_evicted(&oldest));

        waiting.grow_to(MIN_CHARGED_BYTES, now + MAX_HOLD_DURATION).unwrap();
        assert_eq!([&oldest, &newer, &waiting].map(is_evicted), [true, false, false]);
        drop((oldest, newer, waiting));
        assert_eq!(memory.0.lock().byte_count, 0);
    }

    #[test]
    fn a_priority_response_evicts_a_body_that_has_not_stalled() {
        let (memory, now) = (Arc::<BodyMemory>::default(), Instant::now());
        let [mut page, mut receipts] = [BodyKind::ReadResponse, BodyKind::PriorityResponse]
            .map(|kind| Charge::new(memory.clone(), kind, Arc::default()));
        page.grow_to(MAX_BUFFERED_BYTES, now).unwrap();
        receipts.grow_to(MIN_CHARGED_BYTES, now).unwrap();
        assert!(is_evicted(&page));
    }

    #[test]
    fn the_newest_paused_upload_is_evicted_for_another() {
        let (memory, now) = (Arc::<BodyMemory>::default(), Instant::now());
        let [mut oldest, mut paused, mut active, mut waiting] =
            [(); 4].map(|()| Charge::new(memory.clone(), BodyKind::Upload, Arc::default()));
        oldest.grow_to(MAX_BUFFERED_BYTES / 4, now).unwrap();
        paused.grow_to(MAX_BUFFERED_BYTES / 4, now).unwrap();
        active.grow_to(MAX_BUFFERED_BYTES / 2, now + MAX_UPLOAD_PAUSE / 2).unwrap();
        assert!(waiting.grow_to(MIN_CHARGED_BYTES, now + MAX_UPLOAD_PAUSE / 2).is_err());

        waiting.grow_to(MIN_CHARGED_BYTES, now + MAX_UPLOAD_PAUSE).unwrap();
        assert_eq!([&oldest, &paused, &active].map(is_evicted), [false, true, false]);
    }
}
