//! Pauses the realms of the stations that fill the disk, before they displace any other realm.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_ledger::{AppliedBatch, Ledgers};
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_store::disk::DiskShares;

use crate::context::Context;

pub(crate) struct StationShares {
    shares: DiskShares<OrganizationId>,
    /// The accounts whose commits have been refused, and not been asked for again.
    paused_accounts: Mutex<HashSet<OrganizationId>>,
    /// The accounts that have been paused or have waited for room since the shares took effect, with
    /// the time from which their history may use their share.
    throttled_accounts: Mutex<HashMap<OrganizationId, Instant>>,
}

impl StationShares {
    pub fn new(ledgers: &Ledgers) -> Self {
        Self {
            shares: ledgers.mirror.create_disk_shares(),
            paused_accounts: Mutex::default(),
            throttled_accounts: Mutex::default(),
        }
    }
}

impl Context {
    /// The mirror's listener.
    pub fn record_batch_growth(&self, batch: &AppliedBatch) {
        if !self.station_shares.shares.is_enforced() {
            return;
        }
        let mut realms = HashSet::default();
        for run in batch.runs.iter().filter(|run| realms.insert(run.head.realm)) {
            let usage = self.ledgers.mirror.get_realm_usage(&run.head.realm).unwrap_or_default();
            let byte_count = usage.get_total_bytes().saturating_sub(run.previous_total_bytes);
            self.record_realm_growth(&run.head.realm, byte_count);
        }
    }

    /// Counts `byte_count` stored bytes against the station of `realm`.
    pub fn record_realm_growth(&self, realm: &RealmId, byte_count: u64) {
        if let Some(station) = self.get_mirrored_station(realm) {
            self.record_station_growth(&station, byte_count);
        }
    }

    pub fn record_station_growth(&self, station: &OrganizationId, byte_count: u64) {
        self.station_shares.shares.record_growth(self.get_quota_account(station), byte_count);
    }

    /// Returns whether the mirror may store more for the realms of `station`.
    pub fn has_station_share(&self, station: &OrganizationId) -> bool {
        let account = self.get_quota_account(station);
        let has_share = account == self.organization
            || self.station_shares.shares.has_share(&account, Instant::now());
        if !has_share && self.station_shares.paused_accounts.lock().insert(account) {
            self.station_shares.throttled_accounts.lock().insert(account, Instant::now());
            tracing::warn!(%station, "a station has used its share of the disk budget, so its realms do not advance");
        }
        has_share
    }

    /// Returns whether `realm` is mirrored and its station has used its share of the disk budget.
    pub fn is_share_exhausted(&self, realm: &RealmId) -> bool {
        self.station_shares.shares.is_enforced()
            && self.get_mirrored_station(realm).is_some_and(|id| !self.has_station_share(&id))
    }

    /// Returns whether history of `realm` may use the share of its station: after a pause, or once the
    /// shares have been in effect for `delay` since the first call.
    pub(super) fn request_backlog_share(&self, realm: &RealmId, delay: Duration) -> bool {
        let StationShares { shares, throttled_accounts, .. } = &self.station_shares;
        if !shares.is_enforced() {
            throttled_accounts.lock().clear();
            return false;
        }
        // No share limits the own station. The replay of a realm that it has released is its successor's.
        let station = self.ledgers.mirror.get_head(realm).and_then(|head| {
            if head.station != self.organization {
                return Some(head.station);
            }
            self.find_later_station(&head)
                .filter(|_| self.ledgers.governed.get_head(realm).is_none())
        });
        station.is_some_and(|station| {
            let (account, now) = (self.get_quota_account(&station), Instant::now());
            let start_time = *throttled_accounts.lock().entry(account).or_insert(now + delay);
            start_time <= now && self.has_station_share(&station)
        })
    }

    /// Catches up with the stations that have a share again.
    pub fn resume_paused_stations(&self) {
        let StationShares { shares, paused_accounts, throttled_accounts } = &self.station_shares;
        if !shares.is_enforced() {
            throttled_accounts.lock().clear();
        }
        let has_share = |account: &OrganizationId| shares.has_share(account, Instant::now());
        let resumed_count = paused_accounts.lock().extract_if(has_share).count();
        if resumed_count > 0 {
            self.resubscribe_to_all();
        }
    }
}
