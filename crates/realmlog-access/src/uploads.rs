//! Reads large request bodies within a memory budget, of which each account has a share.

use std::collections::HashMap;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use parking_lot::Mutex;

use crate::error::{AccessError, Result};

/// A body of 1 MiB in JSON escapes.
pub const MAX_UPLOAD_BYTES: usize = 8 << 20;
const MAX_OWNER_BYTES: usize = 32 << 20;
const MAX_TOTAL_BYTES: usize = 512 << 20;
/// The limit on connections bounds smaller bodies, so that other uploads cannot block them.
const MAX_EXEMPT_BYTES: usize = 4 << 10;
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
    /// Reserves the length of `body` for `owner`, and then reads it.
    pub async fn read_body(&self, owner: String, body: Body) -> Result<(Bytes, Reservation<'_>)> {
        let length = body.size_hint().upper().and_then(|length| usize::try_from(length).ok());
        let max_bytes = length.map_or(MAX_UPLOAD_BYTES, |length| length.min(MAX_UPLOAD_BYTES));
        let reservation = self.reserve_bytes(owner, max_bytes)?;
        let upload = tokio::time::timeout(UPLOAD_TIMEOUT, axum::body::to_bytes(body, max_bytes));
        let bytes = upload.await.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("the request is incomplete or exceeds {MAX_UPLOAD_BYTES} bytes");
            AccessError::new(StatusCode::PAYLOAD_TOO_LARGE, "invalid_request", message)
        })?;
        Ok((bytes, reservation))
    }

    fn reserve_bytes(&self, owner: String, length: usize) -> Result<Reservation<'_>> {
        let byte_count = if length <= MAX_EXEMPT_BYTES { 0 } else { length };
        if byte_count > 0 {
            let mut usage = self.0.lock();
            let owner_bytes = usage.bytes_by_owner.get(&owner).unwrap_or(&0) + byte_count;
            if owner_bytes > MAX_OWNER_BYTES || usage.total_bytes + byte_count > MAX_TOTAL_BYTES {
                return Err(AccessError::over_limit(format!(
                    "concurrent uploads may have {MAX_OWNER_BYTES} bytes per person, and {MAX_TOTAL_BYTES} in all"
                )));
            }
            usage.total_bytes += byte_count;
            usage.bytes_by_owner.insert(owner.clone(), owner_bytes);
        }
        Ok(Reservation { budget: self, owner, byte_count })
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
}
