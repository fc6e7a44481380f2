//! Decides which history requests a node serves now.
//!
//! Every member of a wide realm can lack the same commits at once. Serving them all would fill this
//! node's link, delay its live streams, and finish none of them early. It therefore serves a few
//! organizations per realm and refuses the others at once, which then pull from those.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{OrganizationId, RealmId};

use crate::history::PageBudgets;
use crate::wire::{MAX_PAGE_BYTES, PageRequest};

pub(super) const MAX_CALLERS_PER_REALM: usize = 3;
/// A request of at most this size needs no slot: a refusal would save less than it costs.
const MAX_SMALL_PAGE_BYTES: u32 = 64 << 10;
/// A caller keeps its slot for this long after requesting a full page, which is not its last.
const SLOT_RETENTION: Duration = Duration::from_secs(1);
/// A caller that has been refused the same commit for this long has no other source, and is served.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(4);
/// A refusal is forgotten after this long. It exceeds the longest round of a pull.
const REFUSAL_RETENTION: Duration = Duration::from_secs(20);
/// How long a request waits for memory. It is below the caller's shortest timeout.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(2);

/// Occupies a caller's slot until its last clone is dropped.
type Slot = Arc<()>;

enum Caller {
    Served { slot: Weak<()>, retained_until: Instant },
    Refused { first_number: u64, since: Instant },
}

impl Caller {
    fn has_slot(&self, now: Instant) -> bool {
        matches!(self, Self::Served { slot, retained_until } if slot.strong_count() > 0 || now < *retained_until)
    }

    fn is_current(&self, now: Instant) -> bool {
        self.has_slot(now)
            || matches!(self, Self::Refused { since, .. } if now < *since + REFUSAL_RETENTION)
    }
}

/// The recent callers of each realm. It has no I/O, lock or clock.
#[derive(Default)]
struct Slots {
    callers: HashMap<RealmId, HashMap<OrganizationId, Caller>>,
    /// The number of realms at which those without a current caller are removed.
    sweep_length: usize,
}

impl Slots {
    fn acquire_slot(
        &mut self,
        caller: OrganizationId,
        request: &PageRequest,
        slot_count: usize,
        now: Instant,
    ) -> Option<Slot> {
        if self.callers.len() > self.sweep_length {
            self.callers.retain(|_, callers| callers.values().any(|it| it.is_current(now)));
            self.sweep_length = 2 * self.callers.len() + 64;
        }
        let callers = self.callers.entry(request.realm).or_default();
        callers.retain(|_, other| other.is_current(now));
        let is_full = callers.values().filter(|other| other.has_slot(now)).count() >= slot_count;
        let (slot, retained_until) = match callers.get(&caller) {
            Some(Caller::Served { slot, retained_until }) => (slot.upgrade(), *retained_until),
            _ if !is_full => (None, now),
            Some(Caller::Refused { first_number, since })
                if *first_number == request.first_number =>
            {
                (now >= *since + MAX_REFUSAL_DURATION).then_some((None, now))?
            }
            _ => {
                let first_number = request.first_number;
                callers.insert(caller, Caller::Refused { first_number, since: now });
                return None;
            }
        };
        let is_full_page = request.max_bytes >= MAX_PAGE_BYTES;
        let retained_until = if is_full_page { now + SLOT_RETENTION } else { retained_until };
        let slot = slot.unwrap_or_default();
        callers.insert(caller, Caller::Served { slot: Arc::downgrade(&slot), retained_until });
        Some(slot)
    }
}

#[derive(Default)]
pub(super) struct PageAdmission {
    slots: Mutex<Slots>,
    memory: PageBudgets,
}

impl PageAdmission {
    /// Returns what to hold until the page is sent, or `None` if the request is refused. The realm
    /// has `slot_count` slots. Without that the caller needs only memory.
    pub async fn admit_request(
        &self,
        caller: OrganizationId,
        request: &PageRequest,
        slot_count: Option<usize>,
    ) -> Option<impl Send + use<>> {
        let slot = match slot_count.filter(|_| request.max_bytes > MAX_SMALL_PAGE_BYTES) {
            None => None,
            Some(count) => {
                Some(self.slots.lock().acquire_slot(caller, request, count, Instant::now())?)
            }
        };
        let byte_count = request.max_bytes.clamp(super::MIN_TASK_BYTES as u32, MAX_PAGE_BYTES);
        let memory = self.memory.reserve_served_bytes(caller, byte_count);
        Some((slot, tokio::time::timeout(MEMORY_TIMEOUT, memory).await.ok()??))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use realmlog_protocol::Hash;

    use super::*;

    fn get_caller(index: u8) -> OrganizationId {
        OrganizationId(Hash([index; 32]))
    }

    fn build_request(first_number: u64, max_bytes: u32) -> PageRequest {
        PageRequest { realm: RealmId::ZERO, first_number, last_number: u64::MAX, max_bytes }
    }

    #[test]
    fn a_realm_has_few_callers_and_each_keeps_its_slot_between_full_pages() {
        let (mut slots, start) = (Slots::default(), Instant::now());
        let request = build_request(0, MAX_PAGE_BYTES);
        let mut acquire = |index, request: &_, now| {
            slots.acquire_slot(get_caller(index), request, MAX_CALLERS_PER_REALM, now)
        };
        let held = Vec::from_iter((0..10).filter_map(|index| acquire(index, &request, start)));
        assert_eq!(held.len(), MAX_CALLERS_PER_REALM);
        let other_realm = PageRequest { realm: RealmId(Hash([1; 32])), ..request };
        assert!(acquire(9, &other_realm, start).is_some());

        drop(held);
        assert!(acquire(9, &request, start + SLOT_RETENTION / 2).is_none());
        assert!(acquire(0, &request, start + SLOT_RETENTION / 2).is_some());
        assert!(acquire(9, &request, start + SLOT_RETENTION).is_some());
    }

    #[test]
    fn callers_that_never_leave_delay_only_a_caller_that_has_another_source() {
        let (mut slots, start) = (Slots::default(), Instant::now());
        let mut acquire = |index, first_number, now| {
            slots.acquire_slot(
                get_caller(index),
                &build_request(first_number, 1 << 20),
                MAX_CALLERS_PER_REALM,
                now,
            )
        };
        let _held = Vec::from_iter((0..10).map(|index| acquire(index, 5, start)));

        assert!(acquire(8, 5, start + MAX_REFUSAL_DURATION / 2).is_none());
        assert!(acquire(8, 5, start + MAX_REFUSAL_DURATION).is_some());
        assert!(acquire(9, 6, start + MAX_REFUSAL_DURATION).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn unsent_pages_are_bounded_per_caller_and_per_node() {
        let (admission, request) = (PageAdmission::default(), build_request(0, MAX_PAGE_BYTES));
        let admit = |index| admission.admit_request(get_caller(index), &request, None);
        let mut pages = Vec::from_iter(std::iter::from_fn(|| admit(0).now_or_never().unwrap()));
        assert_eq!(pages.len(), 40);
        for (index, expected_count) in [(1, 26), (2, 1)] {
            let count_before = pages.len();
            while let Some(page) = admit(index).await {
                pages.push(page);
            }
            assert_eq!(pages.len() - count_before, expected_count, "caller {index}");
        }

        let mut waiting = Box::pin(admit(2));
        assert!((&mut waiting).now_or_never().is_none());
        pages.drain(..2);
        assert!(waiting.await.is_some());
    }
}
