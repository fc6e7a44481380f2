//! Reads large request bodies within a memory budget, of which each account has a share.

use std::collections::HashMap;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::error::{AccessError, Result};
use crate::http_client::estimate_upload_duration;

/// A body of 1 MiB in JSON escapes.
pub const MAX_UPLOAD_BYTES: usize = 8 << 20;
const MAX_OWNER_BYTES: usize = 32 << 20;
const MAX_TOTAL_BYTES: usize = 512 << 20;
/// The limit on connections bounds smaller bodies, so that other uploads cannot block them.
const MAX_EXEMPT_BYTES: usize = 4 << 10;
/// How long a body may pause, or lag behind the minimum upload rate.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    bytes_by_owner: HashMap<String, usize>,
}

#[derive(Default)]
pub struct UploadBudget(Mutex<Usage>);

/// Returns its bytes to the budget when it is dropped.
pub struct Reservation<'a> {
    budget: &'a UploadBudget,
    owner: String,
    byte_count: usize,
}

impl UploadBudget {
    /// Reads `body`, and reserves for `owner` its declared length, or else what has arrived.
    pub async fn read_body(&self, owner: String, body: Body) -> Result<(Bytes, Reservation<'_>)> {
        let declared_length = body.size_hint().lower().min(MAX_UPLOAD_BYTES as u64) as usize;
        let mut reservation = self.reserve_bytes(owner, declared_length)?;
        let (mut chunks, mut buffer) =
            (body.into_data_stream(), Vec::with_capacity(declared_length));
        let start_time = Instant::now();
        loop {
            // A body that arrives at less than the minimum rate must not keep its reservation.
            let due_time = Instant::now().min(start_time + estimate_upload_duration(buffer.len()));
            let Ok(Ok(chunk)) = timeout_at(due_time + UPLOAD_TIMEOUT, chunks.try_next()).await
            else {
                let message =
                    format!("the request's body is incomplete after {} bytes", buffer.len());
                let status = StatusCode::SERVICE_UNAVAILABLE;
                return Err(AccessError::new(status, "temporarily_unavailable", message));
            };
            let Some(chunk) = chunk else {
                // The reservation does not cover spare capacity.
                return Ok((buffer.into_boxed_slice().into(), reservation));
            };
            let length = buffer.len() + chunk.len();
            if length > MAX_UPLOAD_BYTES {
                let message = format!("the request exceeds {MAX_UPLOAD_BYTES} bytes");
                return Err(AccessError::new(
                    StatusCode::PAYLOAD_TOO_LARGE,
                    "invalid_request",
                    message,
                ));
            }
            reservation.grow_to(length)?;
            buffer.extend_from_slice(&chunk);
        }
    }

    fn reserve_bytes(&self, owner: String, length: usize) -> Result<Reservation<'_>> {
        let mut reservation = Reservation { budget: self, owner, byte_count: 0 };
        reservation.grow_to(length)?;
        Ok(reservation)
    }
}

impl Reservation<'_> {
    fn grow_to(&mut self, length: usize) -> Result<()> {
        if length <= MAX_EXEMPT_BYTES.max(self.byte_count) {
            return Ok(());
        }
        let (mut usage, added_bytes) = (self.budget.0.lock(), length - self.byte_count);
        let owner_bytes = usage.bytes_by_owner.get(&self.owner).unwrap_or(&0) + added_bytes;
        if owner_bytes > MAX_OWNER_BYTES || usage.total_bytes + added_bytes > MAX_TOTAL_BYTES {
            return Err(AccessError::over_limit(format!(
                "concurrent uploads may have {MAX_OWNER_BYTES} bytes per person, and {MAX_TOTAL_BYTES} in all"
            )));
        }
        usage.total_bytes += added_bytes;
        usage.bytes_by_owner.insert(self.owner.clone(), owner_bytes);
        self.byte_count = length;
        Ok(())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let usage = &mut *self.budget.0.lock();
        usage.total_bytes -= self.byte_count;
        if let Some(owner_bytes) = usage.bytes_by_owner.get_mut(&self.owner) {
            *owner_bytes -= self.byte_count;
            if *owner_bytes == 0 {
                usage.bytes_by_owner.remove(&self.owner);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uploads_are_limited_per_owner_and_in_total() {
        let budget = UploadBudget::default();
        let reserve = |owner: usize, length| budget.reserve_bytes(owner.to_string(), length).ok();
        let mut reservations = Vec::new();
        for owner in 0..MAX_TOTAL_BYTES / MAX_OWNER_BYTES {
            reservations.push(reserve(owner, MAX_OWNER_BYTES).unwrap());
            assert!(reserve(owner, MAX_EXEMPT_BYTES + 1).is_none());
        }
        assert!(reserve(usize::MAX, MAX_EXEMPT_BYTES + 1).is_none());
        assert!(reserve(0, MAX_EXEMPT_BYTES).is_some());
        reservations.clear();
        assert!(reserve(0, MAX_OWNER_BYTES).is_some());
        assert!(budget.0.lock().bytes_by_owner.is_empty());
    }

    fn create_chunked_body(chunks: Vec<std::io::Result<Vec<u8>>>) -> Body {
        Body::from_stream(futures::stream::iter(chunks))
    }

    #[tokio::test]
    async fn chunked_body_reserves_only_its_length() {
        let (budget, mut reservations) = (UploadBudget::default(), Vec::new());
        let read_chunks = |chunk_count| {
            let chunks = (0..chunk_count).map(|_| Ok(vec![0; 512 << 10])).collect();
            budget.read_body("owner".into(), create_chunked_body(chunks))
        };
        assert_eq!(read_chunks(17).await.err().unwrap().status, StatusCode::PAYLOAD_TOO_LARGE);
        for _ in 0..MAX_OWNER_BYTES >> 20 {
            reservations.push(read_chunks(2).await.unwrap().1);
        }
        assert_eq!(read_chunks(1).await.err().unwrap().status, StatusCode::TOO_MANY_REQUESTS);
        reservations.clear();
        assert_eq!(budget.0.lock().total_bytes, 0);
    }

    #[tokio::test]
    async fn truncated_body_is_retryable() {
        let chunks = vec![Ok(vec![0]), Err(std::io::ErrorKind::UnexpectedEof.into())];
        let budget = UploadBudget::default();
        let result = budget.read_body("owner".into(), create_chunked_body(chunks)).await;
        assert_eq!(result.err().unwrap().status, StatusCode::SERVICE_UNAVAILABLE);
    }
}
