//! Bounds the memory of history pages in flight, without letting stalled sources block others.
//!
//! A page counts as its `max_bytes` until it arrives, and then as at most twice its size, which is
//! about what it takes once decoded. A second instance counts the pages that this node serves, by
//! caller, until they are sent.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::wire::MAX_PAGE_BYTES;

const SHARED_BYTES: usize = 128 << 20;
const MAX_BYTES_PER_SOURCE: usize = 80 << 20;
/// Unanswered requests. A source refuses those beyond 48 MiB, requests for evidence included.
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
}

impl Default for PageBudgets {
    fn default() -> Self {
        Self {
            shared: Arc::new(Semaphore::new(SHARED_BYTES)),
            small_page_writers: Semaphore::new(MAX_SMALL_PAGE_WRITERS),
            by_source: Mutex::default(),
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
        let requested = self.by_source.lock().entry(source).or_default().requested.clone();
        requested.acquire_many_owned(byte_count).await.ok()
    }

    /// Reserves `byte_count`. Without `may_wait` it returns `None` if the budget is in use.
    pub(crate) async fn reserve_bytes(
        &self,
        source: OrganizationId,
        byte_count: u32,
        may_wait: bool,
    ) -> Option<Reservation> {
        let SourceBudget { limit, guaranteed, .. } =
            self.by_source.lock().entry(source).or_default().clone();
        let acquire = async |budget: Arc<Semaphore>| match may_wait {
            true => budget.acquire_many_owned(byte_count).await.ok(),
            false => budget.try_acquire_many_owned(byte_count).ok(),
        };
        let within_limit = acquire(limit).await?;
        tokio::select! {
            biased;
            Some(memory) = acquire(guaranteed) => Some(Reservation([within_limit, memory])),
            Some(memory) = acquire(self.shared.clone()) => Some(Reservation([within_limit, memory])),
            else => None,
        }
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
