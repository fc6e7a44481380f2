//! Makes reads on a restarted node wait for the commits that it has missed while it was down.
//!
//! After every start, the first heads that each sibling lists are the minimum for reads. A node
//! without siblings takes them from the stations. A head counts only while it is being pulled, so a
//! lost source blocks nothing. This is for freshness only: the station's gate keeps reads monotonic.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{RealmId, Rejection, reject, require};
use realmlog_transport::Link;

use crate::context::Context;

/// How long a source has to connect, and then to list its heads. It exceeds the reconnect backoff.
const LISTING_TIMEOUT: Duration = Duration::from_millis(2_500);
/// A station that connects later than this after the start is not waited for.
const STATION_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A station's heads may be false. They delay the list of realms, and its own realms, this long at most.
const MAX_REALM_LIST_DELAY: Duration = Duration::from_secs(30);
const MAX_REALM_DELAY: Duration = Duration::from_secs(600);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
enum Listing {
    AwaitedSince(Instant),
    Complete,
}

#[derive(Default)]
pub(crate) struct InitialHeads {
    /// When the node had loaded its data and could accept connections.
    started_at: OnceLock<Instant>,
    listings: Mutex<HashMap<Link, Listing>>,
    /// The listed commit numbers that the mirror lacked, with their sources.
    numbers: Mutex<BTreeMap<RealmId, Vec<(Link, u64)>>>,
}

impl InitialHeads {
    pub fn record_start(&self) {
        self.started_at.get_or_init(Instant::now);
    }

    fn get_uptime(&self) -> Duration {
        self.started_at.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Returns whether the heads that `source` sends now belong to its first listing.
    pub fn is_initial_listing(&self, source: Link) -> bool {
        match self.listings.lock().get(&source) {
            Some(Listing::AwaitedSince(time)) => {
                is_sibling(source) || time.elapsed() < LISTING_TIMEOUT
            }
            _ => false,
        }
    }

    /// Records a head that is being pulled, if it belongs to the first listing of `source`.
    pub fn record_head(&self, realm: RealmId, source: Link, number: u64) {
        if self.is_initial_listing(source) {
            let mut numbers = self.numbers.lock();
            let heads = numbers.entry(realm).or_default();
            heads.retain(|(other, _)| *other != source);
            heads.push((source, number));
        }
    }

    pub fn complete_listing(&self, source: Link) {
        self.listings.lock().entry(source).and_modify(|listing| *listing = Listing::Complete);
    }
}

impl Context {
    /// Starts to wait for the heads of a new session, unless `source` has listed them and all are reached.
    /// The end of its last session may have stopped a pull, which the new listing resumes.
    pub fn await_initial_heads(&self, source: Link) {
        let heads = &self.initial_heads;
        if is_sibling(source)
            || (heads.get_uptime() < STATION_CONNECT_TIMEOUT
                && self.list_sibling_links().is_empty())
        {
            let mut numbers = heads.numbers.lock();
            numbers.retain(|realm, heads| !self.has_reached_heads(realm, heads));
            let mut listings = heads.listings.lock();
            if !numbers.is_empty() || !matches!(listings.get(&source), Some(Listing::Complete)) {
                listings.insert(source, Listing::AwaitedSince(Instant::now()));
            }
        }
    }

    /// Waits until the mirror has the initial heads of `realm`, or of all realms if it is `None`.
    pub async fn wait_for_initial_heads(&self, realm: Option<&RealmId>) -> Result<(), Rejection> {
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let result = realm.map_or_else(
                || self.check_all_initial_heads(),
                |realm| self.check_initial_head(realm),
            );
            if result.is_ok() || is_last_attempt {
                return result;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the mirror has every commit that this node knows a sibling to have, apart
    /// from stalled claims. A sibling cannot send the commits that it has dropped, and their station
    /// serves none until this node has reported. That sibling reports its own heads.
    pub fn has_sibling_heads(&self) -> bool {
        let (heads, siblings) = (&self.initial_heads, self.list_sibling_links());
        let is_awaited = |realm: &RealmId, source: Link| {
            is_sibling(source) && !self.catch_up.is_claim_stalled(realm, source)
        };
        let has_sibling_claim = |realm: &RealmId| {
            siblings.iter().any(|it| self.has_unmet_claim(realm, *it) && is_awaited(realm, *it))
        };
        // The end of a session drops its claims until the next listing.
        let lacks_initial_head = |(realm, listed): (&RealmId, &Vec<(Link, u64)>)| {
            let next_number = self.get_next_number(realm);
            listed
                .iter()
                .any(|(source, number)| *number >= next_number && is_awaited(realm, *source))
        };
        !(siblings.iter().any(|sibling| self.is_listing_awaited(*sibling))
            || self.catch_up.list_lagging_realms().iter().any(has_sibling_claim)
            || (heads.get_uptime() < MAX_REALM_LIST_DELAY
                && heads.numbers.lock().iter().any(lacks_initial_head)))
    }

    fn check_initial_head(&self, realm: &RealmId) -> Result<(), Rejection> {
        if self.ledgers.governed.is_governed_by(realm, &self.organization) {
            return Ok(());
        }
        self.check_listings(self.get_mirrored_station(realm).map(Link::Organization))?;
        let numbers = self.initial_heads.numbers.lock();
        numbers.get(realm).map_or(Ok(()), |heads| self.check_heads(realm, heads, MAX_REALM_DELAY))
    }

    fn check_all_initial_heads(&self) -> Result<(), Rejection> {
        self.check_listings(None)?;
        let (mut numbers, mut reached_realms) = (self.initial_heads.numbers.lock(), Vec::new());
        let result = numbers.iter().try_for_each(|(realm, heads)| {
            if self.has_reached_heads(realm, heads) {
                reached_realms.push(*realm);
            }
            self.check_heads(realm, heads, MAX_REALM_LIST_DELAY)
        });
        reached_realms.iter().for_each(|realm| drop(numbers.remove(realm)));
        result
    }

    fn has_reached_heads(&self, realm: &RealmId, heads: &[(Link, u64)]) -> bool {
        heads.iter().all(|(_, number)| *number < self.get_next_number(realm))
    }

    /// Without siblings, the source is `station`, or any organization if that is unknown.
    fn check_listings(&self, station: Option<Link>) -> Result<(), Rejection> {
        let (heads, mut sources) = (&self.initial_heads, self.list_sibling_links());
        if sources.is_empty() && heads.get_uptime() < STATION_CONNECT_TIMEOUT + LISTING_TIMEOUT {
            let records = self.transport.directory().list_organizations().into_iter();
            let peers = records.filter(|record| record.id != self.organization);
            sources.extend(peers.map(|record| Link::Organization(record.id)));
            sources.retain(|source| station.is_none_or(|station| station == *source));
        }
        require!(
            !sources.iter().any(|source| self.is_listing_awaited(*source)),
            ReplicaBehind,
            "this node has restarted and has not yet learned its peers' heads"
        );
        Ok(())
    }

    fn is_listing_awaited(&self, source: Link) -> bool {
        let listing = self.initial_heads.listings.lock().get(&source).copied();
        match listing {
            None => self.initial_heads.get_uptime() < LISTING_TIMEOUT,
            Some(Listing::AwaitedSince(time)) => {
                time.elapsed() < LISTING_TIMEOUT
                    || (is_sibling(source) && self.transport.get_session(source).is_some())
            }
            Some(Listing::Complete) => false,
        }
    }

    fn check_heads(
        &self,
        realm: &RealmId,
        heads: &[(Link, u64)],
        max_station_delay: Duration,
    ) -> Result<(), Rejection> {
        let is_from_station = |source: Link| {
            self.initial_heads.get_uptime() < max_station_delay
                && self
                    .get_mirrored_station(realm)
                    .is_none_or(|id| source == Link::Organization(id))
        };
        let missing = heads.iter().find(|&&(source, number)| {
            number >= self.get_next_number(realm)
                && (is_sibling(source) || is_from_station(source))
                && self.has_unmet_claim(realm, source)
        });
        missing.map_or(Ok(()), |_| {
            Err(reject!(ReplicaBehind, "this node has restarted and is still fetching commits"))
        })
    }
}

fn is_sibling(link: Link) -> bool {
    matches!(link, Link::Sibling(_))
}
