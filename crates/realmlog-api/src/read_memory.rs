//! Bounds the results that reads hold while they wait for a barrier, before they become responses.

use axum::Json;
use borsh::BorshSerialize;
use realmlog_audit::Encoded;
use realmlog_client::{
    CircleList, CommitStations, Content, EventDetail, Head, RealmView, RecordResponse,
};
use realmlog_protocol::Role;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::error::ApiError;

const MAX_RESULT_BYTES: usize = 64 << 20;
/// A smaller result, such as a head, never waits. Its request's share of the backlog covers it.
const MIN_RESERVED_BYTES: usize = 4 << 10;
/// The estimate for one item of a list, with its name.
pub(crate) const VIEW_BYTES: usize = 512;

/// What `Reader::read_realm` can return.
pub(crate) trait ReadResult {
    fn estimate_heap_bytes(&self) -> usize;
}

pub(crate) struct ReadMemory(Semaphore);

impl Default for ReadMemory {
    fn default() -> Self {
        Self(Semaphore::new(MAX_RESULT_BYTES))
    }
}

fn count_permits(byte_count: usize) -> u32 {
    if byte_count < MIN_RESERVED_BYTES { 0 } else { byte_count.min(MAX_RESULT_BYTES) as u32 }
}

impl ReadMemory {
    /// Returns the result of `read` with a reservation of `measure(result)` bytes. Without room, it
    /// drops the result, waits for that room and repeats `read`.
    pub async fn reserve_result<T, Read: Future<Output = T>>(
        &self,
        read: impl Fn() -> Read,
        measure: impl Fn(&T) -> usize,
    ) -> (T, Option<SemaphorePermit<'_>>) {
        let result = read().await;
        let permit_count = count_permits(measure(&result));
        if let Ok(reservation) = self.0.try_acquire_many(permit_count) {
            return (result, Some(reservation));
        }
        drop(result);
        let reservation = self.0.acquire_many(permit_count).await;
        (Box::pin(read()).await, reservation.ok())
    }
}

macro_rules! implement_for_small_types {
    ($($name:ty),*) => {$(
        impl ReadResult for $name {
            fn estimate_heap_bytes(&self) -> usize {
                0
            }
        }
    )*};
}

implement_for_small_types!((), bool, u64, ApiError, Head, RealmView, Role);

impl<T: ReadResult> ReadResult for Option<T> {
    fn estimate_heap_bytes(&self) -> usize {
        self.as_ref().map_or(0, T::estimate_heap_bytes)
    }
}

impl<First: ReadResult, Second: ReadResult> ReadResult for (First, Second) {
    fn estimate_heap_bytes(&self) -> usize {
        self.0.estimate_heap_bytes() + self.1.estimate_heap_bytes()
    }
}

/// For items that own no memory, or share it with the realm's state.
impl<Key: Copy, Value> ReadResult for Vec<(Key, Value)> {
    fn estimate_heap_bytes(&self) -> usize {
        size_of_val(&self[..])
    }
}

impl<T: BorshSerialize> ReadResult for Json<Encoded<T>> {
    fn estimate_heap_bytes(&self) -> usize {
        borsh::object_length(&self.0.0).unwrap_or(MAX_RESULT_BYTES)
    }
}

impl ReadResult for Vec<realmlog_protocol::CircleId> {
    fn estimate_heap_bytes(&self) -> usize {
        size_of_val(&self[..])
    }
}

impl ReadResult for CommitStations {
    fn estimate_heap_bytes(&self) -> usize {
        size_of_val(&self.stations[..])
    }
}

impl ReadResult for CircleList {
    fn estimate_heap_bytes(&self) -> usize {
        self.circles.len() * VIEW_BYTES
    }
}

impl ReadResult for Content {
    fn estimate_heap_bytes(&self) -> usize {
        self.len()
    }
}

impl ReadResult for RecordResponse {
    fn estimate_heap_bytes(&self) -> usize {
        self.record.as_ref().map_or(0, |record| record.value.estimate_heap_bytes())
    }
}

impl ReadResult for EventDetail {
    fn estimate_heap_bytes(&self) -> usize {
        self.event.content.estimate_heap_bytes() + self.chain.len() * VIEW_BYTES
    }
}
