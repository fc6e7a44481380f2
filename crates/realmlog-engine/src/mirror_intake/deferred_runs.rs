//! Accounts for the runs that leave their batch so as not to delay it: those that lack evidence,
//! and those from senders of bad signatures.

use std::hash::Hash;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::RealmId;

use super::RunRange;

/// Runs beyond these bounds are dropped and pulled later.
const MAX_DEFERRED_BYTES: usize = 64 << 20;
const MAX_DEFERRED_BYTES_PER_PEER: usize = 16 << 20;
/// How long a peer's runs are verified at low priority after its last bad one.
const ISOLATION_DURATION: Duration = Duration::from_secs(10);

/// The memory of deferred runs, which [`super::Input::Released`] returns.
#[derive(Debug)]
#[must_use = "the memory stays reserved until it is released"]
pub struct Reservation<Link> {
    link: Link,
    byte_count: usize,
    /// The realm of a run that waits for evidence.
    waiting_realm: Option<RealmId>,
}

/// The runs of one realm that wait for evidence.
struct WaitingRuns {
    run_count: usize,
    /// The first commit of any run since `run_count` was 0.
    first_number: u64,
}

pub(super) struct DeferredRuns<Link> {
    byte_count: usize,
    bytes_by_link: HashMap<Link, usize>,
    waiting_runs: HashMap<RealmId, WaitingRuns>,
    isolated_until: HashMap<Link, Instant>,
}

impl<Link> Default for DeferredRuns<Link> {
    fn default() -> Self {
        let (bytes_by_link, waiting_runs, isolated_until) = Default::default();
        Self { byte_count: 0, bytes_by_link, waiting_runs, isolated_until }
    }
}

impl<Link: Copy + Eq + Hash> DeferredRuns<Link> {
    /// Returns whether `link` was not isolated before.
    pub fn isolate_link(&mut self, link: Link, now: Instant) -> bool {
        self.isolated_until.insert(link, now + ISOLATION_DURATION).is_none()
    }

    pub fn list_isolated_links(&mut self, now: Instant) -> Vec<Link> {
        self.isolated_until.retain(|_, end_time| now < *end_time);
        self.isolated_until.keys().copied().collect()
    }

    pub fn reserve_bytes(&mut self, link: Link, byte_count: usize) -> Option<Reservation<Link>> {
        let link_bytes = self.bytes_by_link.entry(link).or_default();
        if *link_bytes >= MAX_DEFERRED_BYTES_PER_PEER || self.byte_count >= MAX_DEFERRED_BYTES {
            return None;
        }
        *link_bytes += byte_count;
        self.byte_count += byte_count;
        Some(Reservation { link, byte_count, waiting_realm: None })
    }

    /// Like [`Self::reserve_bytes`], for a run that waits for evidence.
    pub fn reserve_wait(
        &mut self,
        RunRange { realm, link, first_number, .. }: RunRange<Link>,
        byte_count: usize,
    ) -> Option<Reservation<Link>> {
        let reservation = self.reserve_bytes(link, byte_count)?;
        let runs =
            self.waiting_runs.entry(realm).or_insert(WaitingRuns { run_count: 0, first_number });
        runs.run_count += 1;
        runs.first_number = runs.first_number.min(first_number);
        Some(Reservation { waiting_realm: Some(realm), ..reservation })
    }

    /// Returns the realm whose last waiting run `reservation` was for, if there is one.
    pub fn release(&mut self, reservation: Reservation<Link>) -> Option<RealmId> {
        *self.bytes_by_link.entry(reservation.link).or_default() -= reservation.byte_count;
        self.byte_count -= reservation.byte_count;
        let realm = reservation.waiting_realm?;
        let runs = self.waiting_runs.get_mut(&realm)?;
        runs.run_count -= 1;
        (runs.run_count == 0).then(|| self.waiting_runs.remove(&realm)).map(|_| realm)
    }

    pub fn get_first_waiting_number(&self, realm: &RealmId) -> Option<u64> {
        self.waiting_runs.get(realm).map(|runs| runs.first_number)
    }
}
