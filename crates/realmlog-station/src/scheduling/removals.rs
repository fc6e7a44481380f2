//! Paces the removals of each realm. One event can end thousands of memberships, and every replica
//! and member applies it in line with the commits of all other realms.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::limits::MAX_CIRCLES;
use realmlog_protocol::{RealmId, Rejection, require};
use tokio::time::Instant;

/// The memberships that a realm may end at once. Applying that takes about 20 ms.
const MAX_BURST_MEMBERSHIPS: usize = 2 * MAX_CIRCLES;
/// A realm may end one further membership in this time.
const MEMBERSHIP_INTERVAL: Duration = Duration::from_micros(12);

/// For each realm, the time at which its whole burst is available again.
#[derive(Default)]
pub(crate) struct RemovalPacer(Mutex<HashMap<RealmId, Instant>>);

impl RemovalPacer {
    /// Fails with `overloaded` if the removal must wait, and with `limit_exceeded` if it never fits.
    pub fn reserve_memberships(
        &self,
        realm: RealmId,
        count: usize,
        now: Instant,
    ) -> Result<(), Rejection> {
        require!(
            count <= MAX_BURST_MEMBERSHIPS,
            LimitExceeded,
            "one event may end {MAX_BURST_MEMBERSHIPS} memberships, not {count}; first remove members \
             one by one, as `realmlog realm remove-organization` does"
        );
        let mut refill_times = self.0.lock();
        refill_times.retain(|_, time| *time > now);
        let refill_time = refill_times.entry(realm).or_insert(now);
        let next_time = *refill_time + MEMBERSHIP_INTERVAL * count as u32;
        require!(
            next_time <= now + MEMBERSHIP_INTERVAL * MAX_BURST_MEMBERSHIPS as u32,
            Overloaded,
            "realm {realm} has just ended many memberships, so {count} more must wait"
        );
        *refill_time = next_time;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{ErrorCode, Hash};

    use super::*;

    #[test]
    fn a_realm_waits_after_its_burst_and_delays_no_other() {
        let (pacer, now) = (RemovalPacer::default(), Instant::now());
        let reserve = |byte, count, delay| {
            pacer
                .reserve_memberships(RealmId(Hash([byte; 32])), count, now + delay)
                .err()
                .map(|error| error.code)
        };
        assert_eq!(
            reserve(1, MAX_BURST_MEMBERSHIPS + 1, Duration::ZERO),
            Some(ErrorCode::LimitExceeded)
        );
        assert_eq!(reserve(1, MAX_BURST_MEMBERSHIPS, Duration::ZERO), None);
        assert_eq!(reserve(1, 1, Duration::ZERO), Some(ErrorCode::Overloaded));
        assert_eq!(reserve(2, MAX_BURST_MEMBERSHIPS, Duration::ZERO), None);
        assert_eq!(reserve(1, 10, 10 * MEMBERSHIP_INTERVAL), None);
        assert_eq!(reserve(1, 1, 10 * MEMBERSHIP_INTERVAL), Some(ErrorCode::Overloaded));
    }
}
