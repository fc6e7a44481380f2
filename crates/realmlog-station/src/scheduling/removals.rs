//! Paces the removals of each realm. One event can end thousands of memberships, and every replica
//! and member applies it in line with the commits of all other realms.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::limits::MAX_CIRCLES;
use realmlog_protocol::{RealmId, Rejection, require};
use tokio::time::Instant;

/// One member can be in every circle. Applying this many takes about 35 ms.
const MAX_EVENT_MEMBERSHIPS: usize = MAX_CIRCLES;
/// A removal waits while its realm is further ahead of the rate than this.
const MAX_BURST_MEMBERSHIPS: u32 = 512;
/// A realm may end one membership in this time, which is about three times what that takes.
const MEMBERSHIP_INTERVAL: Duration = Duration::from_micros(25);

/// For each realm, the time by which the rate allows all its removals so far.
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
            count <= MAX_EVENT_MEMBERSHIPS,
            LimitExceeded,
            "one event may end {MAX_EVENT_MEMBERSHIPS} memberships, not {count}; first remove members \
             one by one, as `realmlog realm remove-organization` does"
        );
        let mut refill_times = self.0.lock();
        refill_times.retain(|_, time| *time > now);
        let refill_time = refill_times.entry(realm).or_insert(now);
        require!(
            count == 0 || *refill_time <= now + MEMBERSHIP_INTERVAL * MAX_BURST_MEMBERSHIPS,
            Overloaded,
            "realm {realm} has just ended many memberships, so {count} more must wait"
        );
        *refill_time += MEMBERSHIP_INTERVAL * count as u32;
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
            reserve(1, MAX_EVENT_MEMBERSHIPS + 1, Duration::ZERO),
            Some(ErrorCode::LimitExceeded)
        );
        assert_eq!(reserve(1, MAX_BURST_MEMBERSHIPS as usize, Duration::ZERO), None);
        assert_eq!(reserve(1, 10, Duration::ZERO), None);
        assert_eq!(reserve(2, MAX_EVENT_MEMBERSHIPS, Duration::ZERO), None);
        assert_eq!(reserve(1, 1, 9 * MEMBERSHIP_INTERVAL), Some(ErrorCode::Overloaded));
        assert_eq!(reserve(1, 1, 10 * MEMBERSHIP_INTERVAL), None);
    }
}
