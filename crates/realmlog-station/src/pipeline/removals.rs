//! Paces the removals of each realm and person. One event can end thousands of memberships, and every
//! replica and member applies it in line with the commits of all other realms.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_core::RemovalWork;
use realmlog_protocol::limits::MAX_CIRCLES;
use realmlog_protocol::{Identity, RealmId, Rejection, require};
use tokio::time::Instant;

/// One member can be in every circle. Applying this many takes about 35 ms.
const MAX_EVENT_MEMBERSHIPS: usize = MAX_CIRCLES;
/// A removal waits while its realm is further ahead of the rate than this.
const MAX_BURST_MEMBERSHIPS: u32 = 512;
/// A realm may end one membership in this time, which is about three times what that takes.
const MEMBERSHIP_INTERVAL: Duration = Duration::from_micros(25);
/// Like [`MAX_BURST_MEMBERSHIPS`], for one person in all realms. The largest request of
/// `member.leave` events in realms of two circles fits.
const MAX_PERSON_BURST_MEMBERSHIPS: u32 = 8192;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Realm(RealmId),
    Person(Identity),
}

/// For each account, the time by which the rate allows all its removals so far.
#[derive(Default)]
pub(crate) struct RemovalPacer(Mutex<HashMap<Account, Instant>>);

impl RemovalPacer {
    /// Fails with `overloaded` if the removal must wait, and with `limit_exceeded` if it never fits.
    pub fn reserve_memberships(
        &self,
        realm: RealmId,
        signer: Identity,
        work: RemovalWork,
        now: Instant,
    ) -> Result<(), Rejection> {
        let (count, cost) = (work.membership_count, work.compute_cost());
        require!(
            count <= MAX_EVENT_MEMBERSHIPS,
            LimitExceeded,
            "one event may end {MAX_EVENT_MEMBERSHIPS} memberships, not {count}; first remove members \
             one by one, as `realmlog realm remove-organization` does"
        );
        if cost == 0 {
            return Ok(());
        }
        let mut refill_times = self.0.lock();
        refill_times.retain(|_, time| *time > now);
        let limits = [
            (Account::Realm(realm), MAX_BURST_MEMBERSHIPS),
            (Account::Person(signer), MAX_PERSON_BURST_MEMBERSHIPS),
        ];
        for (account, max_burst) in limits {
            require!(
                refill_times
                    .get(&account)
                    .is_none_or(|time| *time <= now + MEMBERSHIP_INTERVAL * max_burst),
                Overloaded,
                "realm {realm} or signer {signer} has just ended many memberships, so {count} more must wait"
            );
        }
        for (account, _) in limits {
            *refill_times.entry(account).or_insert(now) += MEMBERSHIP_INTERVAL * cost as u32;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{ErrorCode, Hash, PersonId};

    use super::*;

    fn build_signer(byte: u8) -> Identity {
        Identity { organization: Default::default(), person: PersonId(Hash([byte; 32])) }
    }

    #[test]
    fn scans_and_removals_in_many_realms_are_paced() {
        let (pacer, now) = (RemovalPacer::default(), Instant::now());
        let is_accepted = |realm, person, membership_count, scanned_count| {
            let work = RemovalWork { membership_count, scanned_count };
            pacer
                .reserve_memberships(RealmId(Hash([realm; 32])), build_signer(person), work, now)
                .is_ok()
        };
        let verdicts = [1, 2, 3, 4].map(|realm| is_accepted(realm, 1, MAX_EVENT_MEMBERSHIPS, 0));
        assert_eq!(verdicts, [true, true, true, false]);
        assert_eq!([2, 3, 4].map(|person| is_accepted(4, person, 0, 100_000)), [true, true, false]);
    }

    #[test]
    fn a_realm_waits_after_its_burst_and_delays_no_other() {
        let (pacer, now) = (RemovalPacer::default(), Instant::now());
        let reserve = |byte, membership_count, delay| {
            let work = RemovalWork { membership_count, scanned_count: 0 };
            pacer
                .reserve_memberships(RealmId(Hash([byte; 32])), build_signer(0), work, now + delay)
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
