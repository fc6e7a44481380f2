//! Pauses the realms of the stations that fill the disk, before they displace any other realm.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_ledger::{AppliedBatch, Coverage, Ledgers, RealmHead};
use realmlog_protocol::{OrganizationId, RealmId, Timestamp, decode, encode};
use realmlog_store::disk::DiskShares;

use crate::context::Context;
use crate::error::Result;

/// The mirror's metadata, under a station's id, with its archived time at its last pause.
const PAUSE_METADATA_NAME: &str = "archived_time_at_pause";

pub(crate) struct StationShares {
    shares: DiskShares<OrganizationId>,
    /// The accounts whose commits have been refused, and not been asked for again.
    paused_accounts: Mutex<HashSet<OrganizationId>>,
    /// The accounts that have been paused or have waited for room since the shares took effect, with
    /// the time from which their history may use their share.
    throttled_accounts: Mutex<HashMap<OrganizationId, Instant>>,
    /// [`PAUSE_METADATA_NAME`] at the start. A restart forgets the growth, and must not renew the share
    /// of a station whose commits still wait for its archive.
    earlier_pauses: HashMap<OrganizationId, Timestamp>,
}

impl StationShares {
    pub fn new(ledgers: &Ledgers) -> Self {
        let pauses = ledgers.mirror.list_realm_metadata(PAUSE_METADATA_NAME).into_iter();
        Self {
            earlier_pauses: pauses
                .filter_map(|(id, value)| Some((OrganizationId(id.0), decode(&value).ok()?)))
                .collect(),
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
            let head = self.ledgers.mirror.get_head(&run.head.realm);
            // An idle station announces no later time that would make these bytes releasable.
            if let Some(head) = head.filter(|head| self.is_head_covered(head)) {
                let account = self.get_quota_account(&self.find_present_station(&head));
                self.station_shares.shares.record_growth(account, byte_count);
            } else {
                self.record_realm_growth(&run.head.realm, byte_count);
            }
        }
    }

    /// Returns whether the station's archive or backup already has the commit `head`.
    fn is_head_covered(&self, head: &RealmHead) -> bool {
        matches!(self.find_coverage(head), Some(Coverage::Prefix { commit_count, time })
            if head.number < commit_count || head.timestamp <= time)
    }

    /// Counts `byte_count` stored bytes against the present station of `realm`.
    pub fn record_realm_growth(&self, realm: &RealmId, byte_count: u64) {
        let shares = &self.station_shares.shares;
        let Some(head) = self.ledgers.mirror.get_head(realm) else { return };
        if !shares.is_enforced() {
            return;
        }
        let station = self.find_present_station(&head);
        // In a replay, the announcement of the head's station does not show that the commits stay.
        if station == OrganizationId::ZERO
            || (self.find_archived_time(&station).is_none_or(|time| time == 0)
                && self.find_coverage(&head) == Some(Coverage::EMPTY))
        {
            shares.record_unarchived_growth(self.get_quota_account(&station), byte_count, 0);
        } else {
            self.record_station_growth(&station, byte_count);
        }
    }

    pub fn record_station_growth(&self, station: &OrganizationId, byte_count: u64) {
        let (shares, account) = (&self.station_shares.shares, self.get_quota_account(station));
        match self.find_archive_progress(station) {
            None | Some(0) => shares.record_growth(account, byte_count),
            Some(time) => shares.record_unarchived_growth(account, byte_count, time),
        }
    }

    /// Call it when a station may have announced a later archived time.
    pub(super) fn update_archived_shares(&self) {
        self.station_shares
            .shares
            .update_archived_times(|account| self.find_archive_progress(account));
    }

    /// Returns whether the mirror may store more for the realms of `station`.
    pub fn has_station_share(&self, station: &OrganizationId) -> bool {
        let account = self.get_quota_account(station);
        let has_share = account == self.organization || self.has_account_share(&account);
        if !has_share && self.station_shares.paused_accounts.lock().insert(account) {
            self.station_shares.throttled_accounts.lock().insert(account, Instant::now());
            tracing::warn!(%station, "a station has used its share of the disk budget, so its realms do not advance");
        }
        has_share
    }

    fn has_account_share(&self, account: &OrganizationId) -> bool {
        let StationShares { shares, earlier_pauses, .. } = &self.station_shares;
        let is_still_paused = |pause_time: &Timestamp| {
            shares.is_enforced()
                && self.find_archive_progress(account).is_none_or(|it| it == 1 || it == *pause_time)
        };
        !earlier_pauses.get(account).is_some_and(is_still_paused)
            && shares.has_share(account, Instant::now())
    }

    /// Stores the archived time of each paused station that has an archive, if that has advanced.
    fn save_pauses(&self) -> Result<()> {
        let (mirror, accounts) =
            (&self.ledgers.mirror, self.station_shares.paused_accounts.lock().clone());
        for account in accounts {
            let (id, time) =
                (RealmId(account.0), self.find_archive_progress(&account).unwrap_or(0));
            let saved = mirror.get_realm_metadata(&id, PAUSE_METADATA_NAME);
            let saved = saved.and_then(|value| decode(&value).ok()).unwrap_or(0);
            if time > saved || (time > 1 && time != saved) {
                let mut batch = mirror.begin_batch();
                batch.set_realm_metadata(&id, PAUSE_METADATA_NAME, Some(encode(&time).into()))?;
                batch.finish()?;
                self.sync_request.notify_one();
            }
        }
        Ok(())
    }

    /// Returns whether `realm` is mirrored and its present station has used its share of the disk budget.
    pub fn is_share_exhausted(&self, realm: &RealmId) -> bool {
        self.station_shares.shares.is_enforced()
            && self
                .ledgers
                .mirror
                .get_head(realm)
                .is_some_and(|head| !self.has_station_share(&self.find_present_station(&head)))
    }

    /// Returns whether the mirror keeps the commits of `realm` until its station's archive or backup has them.
    pub fn keeps_uncopied_commits(&self, realm: &RealmId) -> bool {
        let coverage = self.ledgers.mirror.get_head(realm).and_then(|it| self.find_coverage(&it));
        matches!(coverage, Some(Coverage::Prefix { .. }))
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
                return Some(self.find_present_station(&head));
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
        let StationShares { shares, paused_accounts, throttled_accounts, .. } =
            &self.station_shares;
        if !shares.is_enforced() {
            throttled_accounts.lock().clear();
        }
        let has_share = |account: &OrganizationId| self.has_account_share(account);
        let resumed_count = paused_accounts.lock().extract_if(has_share).count();
        if resumed_count > 0 {
            self.resubscribe_to_all();
        }
        self.store_pauses();
    }

    /// Also call it at a shutdown, which can precede the round of maintenance after a pause.
    pub fn store_pauses(&self) {
        if let Err(error) = self.save_pauses() {
            tracing::warn!(%error, "cannot store the pause of a station");
        }
    }
}
