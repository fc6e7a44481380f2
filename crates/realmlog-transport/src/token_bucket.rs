//! A rate limit that reads no clock.

use std::time::{Duration, Instant};

/// Allows `BURST` tokens at once, and `PER_SECOND` in the long run.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket<const BURST: u32, const PER_SECOND: u32> {
    /// When the bucket is full again, or `None` if it was never used.
    refilled_at: Option<Instant>,
}

impl<const BURST: u32, const PER_SECOND: u32> TokenBucket<BURST, PER_SECOND> {
    /// Takes `token_count` tokens. Returns false, taking none, if the bucket has fewer.
    pub fn try_take(&mut self, token_count: usize, now: Instant) -> bool {
        let Ok(token_count) = u32::try_from(token_count) else { return false };
        let token_time = Duration::from_secs(1) / PER_SECOND;
        let refilled_at = self.refilled_at.map_or(now, |time| time.max(now));
        let refilled_at = refilled_at + token_time * token_count;
        let is_allowed = refilled_at <= now + token_time * BURST;
        if is_allowed {
            self.refilled_at = Some(refilled_at);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_the_rate_and_a_refusal_takes_nothing() {
        let (mut bucket, start) = (TokenBucket::<10, 2>::default(), Instant::now());
        assert!(!bucket.try_take(11, start) && bucket.try_take(10, start));
        assert!(!bucket.try_take(1, start) && bucket.try_take(0, start));
        let later = start + Duration::from_secs(1);
        assert!(!bucket.try_take(3, later) && bucket.try_take(2, later));
        assert!(!bucket.try_take(11, later + Duration::from_secs(3_600)));
    }
}
