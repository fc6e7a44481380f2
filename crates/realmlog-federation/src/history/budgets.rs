//! Bounds the memory of history pages in flight, without letting stalled sources block others.
//!
//! A page counts as its `max_bytes` until it arrives, and then as at most twice its size, which is
//! about what it takes once decoded. A second instance counts the pages that this node serves, by
//! caller, until they are sent.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::wire::MAX_PAGE_BYTES;

const SHARED_BYTES: usize = 128 << 20;
const MAX_BYTES_PER_SOURCE: usize = 80 << 20;
/// Unanswered requests. A source of version 0.1 refuses those beyond 48 MiB, with those for evidence.
const MAX_REQUESTED_BYTES_PER_SOURCE: usize = 32 << 20;
/// What each source can use even while others hold all of `SHARED_BYTES`.
const GUARANTEED_BYTES_PER_SOURCE: usize = MAX_PAGE_BYTES as usize;
/// Threads that apply small pages. More would only contend for the store's lock.
const MAX_SMALL_PAGE_WRITERS: usize = 2;

pub(crate) struct Reservation([OwnedSemaphorePermit; 2]);

impl Reservation {
    /// Releases what a page of `byte_count` does not need.
    pub fn shrink_to_page(&mut self, byte_count: u64) {
        for permit in &mut self.0 {
            drop(permit.split(permit.num_permits().saturating_sub(2 * byte_count as usize)));
        }
    }
}

#[derive(Clone)]
struct SourceBudget {
    limit: Arc<Semaphore>,
    guaranteed: Arc<Semaphore>,
    requested: Arc<Semaphore>,
}

impl Default for SourceBudget {
    fn default() -> Self {
        Self {
            limit: Arc::new(Semaphore::new(MAX_BYTES_PER_SOURCE)),
            guaranteed: Arc::new(Semaphore::new(GUARANTEED_BYTES_PER_SOURCE)),
            requested: Arc::new(Semaphore::new(MAX_REQUESTED_BYTES_PER_SOURCE)),
        }
    }
}

pub(crate) struct PageBudgets {
    shared: Arc<Semaphore>,
    pub(super) small_page_writers: Semaphore,
    by_source: Mutex<HashMap<OrganizationId, SourceBudget>>,
    /// When the last page arrived from each source.
    arrival_times: Mutex<HashMap<OrganizationId, Instant>>,
}

impl Default for PageBudgets {
    fn default() -> Self {
        Self {
            shared: Arc::new(Semaphore::new(SHARED_BYTES)),
            small_page_writers: Semaphore::new(MAX_SMALL_PAGE_WRITERS),
            by_source: Mutex::default(),
            arrival_times: Mutex::default(),
        }
    }
}

impl PageBudgets {
    /// Waits until a request for `byte_count` may be sent. Hold the result until it is answered.
    pub(super) async fn reserve_request(
        &self,
        source: OrganizationId,
        byte_count: u32,
    ) -> Option<OwnedSemaphorePermit> {
        acquire_bytes(self.get_budget(source).requested, byte_count, true).await
    }

    /// Reserves `byte_count`. Without `may_wait` it returns `None` if the budget is in use.
    pub(super) async fn reserve_bytes(
        &self,
        source: OrganizationId,
        byte_count: u32,
        may_wait: bool,
    ) -> Option<Reservation> {
        let budget = self.get_budget(source);
        let within_limit = acquire_bytes(budget.limit, byte_count, may_wait).await?;
        self.reserve_memory(budget.guaranteed, within_limit, may_wait).await
    }

    /// Returns `None` at once if `caller` is at its limit, and otherwise waits for memory.
    pub(crate) async fn reserve_served_bytes(
        &self,
        caller: OrganizationId,
        byte_count: u32,
    ) -> Option<Reservation> {
        let budget = self.get_budget(caller);
        let within_limit = acquire_bytes(budget.limit, byte_count, false).await?;
        self.reserve_memory(budget.guaranteed, within_limit, true).await
    }

    async fn reserve_memory(
        &self,
        guaranteed: Arc<Semaphore>,
        within_limit: OwnedSemaphorePermit,
        may_wait: bool,
    ) -> Option<Reservation> {
        let acquire = |budget| acquire_bytes(budget, within_limit.num_permits() as u32, may_wait);
        let memory = tokio::select! {
            biased;
            Some(memory) = acquire(guaranteed) => memory,
            Some(memory) = acquire(self.shared.clone()) => memory,
            else => return None,
        };
        Some(Reservation([within_limit, memory]))
    }

    fn get_budget(&self, source: OrganizationId) -> SourceBudget {
        self.by_source.lock().entry(source).or_default().clone()
    }

    pub(super) fn record_arrival(&self, source: OrganizationId) {
        self.arrival_times.lock().insert(source, Instant::now());
    }

    pub(super) fn has_recent_arrival(&self, source: OrganizationId, max_age: Duration) -> bool {
        self.arrival_times.lock().get(&source).is_some_and(|time| time.elapsed() < max_age)
    }
}

async fn acquire_bytes(
    budget: Arc<Semaphore>,
    byte_count: u32,
    may_wait: bool,
) -> Option<OwnedSemaphorePermit> {
    match may_wait {
        true => budget.acquire_many_owned(byte_count).await.ok(),
        false => budget.try_acquire_many_owned(byte_count).ok(),
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    #[tokio::test]
    async fn every_source_gets_a_page_and_the_total_is_bounded() {
        let (budgets, mut reservations) = (PageBudgets::default(), Vec::new());
        for source in (0..10).map(|index| OrganizationId(Hash([index; 32]))) {
            let count_before = reservations.len();
            while let Some(reservation) = budgets.reserve_bytes(source, MAX_PAGE_BYTES, false).await
            {
                reservations.push(reservation);
            }
            assert!(reservations.len() > count_before);
        }
        assert_eq!(reservations.len(), 10 + SHARED_BYTES / MAX_PAGE_BYTES as usize);
    }
}
