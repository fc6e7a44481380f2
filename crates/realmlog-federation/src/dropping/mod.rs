//! History that the mirror drops: which realms it may drop, and how it reads their commits again.

mod coverage;
mod fetch;
mod later_stations;
mod lookup;
mod policy;
mod room;
mod station_shares;
mod summaries;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_ledger::{
    AppliedBatch, Coverage, RealmHead, ReleasePolicy, RemoteCommit, RemoteHistory, RemoteKey,
};
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_store::disk::BudgetLevel;
use realmlog_transport::Link;

pub(crate) use self::room::estimate_evidence_bytes;
pub(crate) use self::station_shares::StationShares;
use crate::context::Context;
use crate::error::{FederationError, Result};

/// The longest that a read waits for all sources together.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Dropping {
    /// Held by the one lookup that may read a whole dropped history.
    scan_lock: tokio::sync::Mutex<()>,
    /// Whether commits may have been refused for lack of space, and not been asked for again.
    has_paused: AtomicBool,
    /// The heads that each station's last listing lacked. It may need their logs for a recovery.
    heads_ahead: Mutex<HashMap<OrganizationId, HashMap<RealmId, u64>>>,
    /// The realms that the own station has released, each with the last commit number of its tenure. It is
    /// a copy, since its reader holds the mirror's lock, and `None` until the first one is made.
    released_realms: Mutex<Option<BTreeMap<RealmId, u64>>>,
    summaries: summaries::Summaries,
    later_stations: later_stations::LaterStations,
}

struct PeerHistory(Weak<Context>);

impl PeerHistory {
    fn run_query<T>(
        &self,
        query: impl AsyncFnOnce(&Arc<Context>) -> Result<T>,
    ) -> Result<T, String> {
        let context = self.0.upgrade().ok_or(FederationError::ShuttingDown.to_string())?;
        let result = context.runtime.block_on(context.shutdown.run_until_cancelled(async {
            tokio::time::timeout(READ_TIMEOUT, query(&context)).await
        }));
        let cause = match result {
            Some(Ok(Ok(value))) => return Ok(value),
            Some(Ok(Err(error))) => error.to_string(),
            Some(Err(_)) => format!("no answer within {READ_TIMEOUT:?}"),
            None => FederationError::ShuttingDown.to_string(),
        };
        context.counters.dropped_reads_failed.add(1);
        Err(format!(
            "this node has dropped it, and neither the realm's station nor a member has supplied it: {cause}"
        ))
    }
}

impl RemoteHistory for PeerHistory {
    fn read_commits(&self, realm: &RealmId, number: u64) -> Result<Vec<RemoteCommit>, String> {
        self.run_query(async |context| context.fetch_dropped_block(*realm, number).await)
    }

    fn read_commits_without_bodies(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Vec<RemoteCommit>, String> {
        self.run_query(async |context| context.fetch_commits_without_bodies(*realm, number).await)
    }

    fn find_commits(&self, realm: &RealmId, key: RemoteKey) -> Result<Vec<u64>, String> {
        self.run_query(async |context| context.find_dropped_commits(*realm, key).await)
    }

    fn get_policy(&self, realm: &RealmId) -> ReleasePolicy {
        self.0.upgrade().map_or(ReleasePolicy::Keep, |context| context.select_release_policy(realm))
    }

    fn get_coverage(&self, head: &RealmHead) -> Coverage {
        let coverage = self.0.upgrade().and_then(|context| context.find_coverage(head));
        coverage.unwrap_or(Coverage::EMPTY)
    }
}

impl Context {
    /// Allows the mirror to drop history from now on.
    pub fn enable_dropping(self: &Arc<Self>) -> Result<()> {
        self.exempt_earlier_realms()?;
        self.register_lookup_handler();
        self.register_station_handler();
        self.start_dropping_summaries();
        self.ledgers.mirror.set_remote_history(Arc::new(PeerHistory(Arc::downgrade(self))));
        Ok(())
    }

    /// Keeps the realms of `heads` until they advance or `station` lists them.
    pub fn set_heads_ahead(&self, station: OrganizationId, heads: &[RealmHead]) {
        let numbers = heads.iter().map(|head| (head.realm, head.number)).collect();
        self.dropping.heads_ahead.lock().insert(station, numbers);
    }

    /// Asks for a new listing from each station that lacked a head, if the mirror is short of room. Such a
    /// realm is kept until its head advances, which an idle or paused one does not.
    pub fn recheck_heads_ahead(&self) {
        if self.ledgers.mirror.get_disk_budget().get_level() < BudgetLevel::Short {
            return;
        }
        let heads = self.dropping.heads_ahead.lock().clone();
        for (station, numbers) in heads {
            if numbers.iter().any(|(realm, number)| self.get_next_number(realm) == number + 1) {
                self.resubscribe(Link::Organization(station));
            }
        }
    }

    fn is_ahead_of_station(&self, head: &RealmHead) -> bool {
        let heads = self.dropping.heads_ahead.lock();
        let number = heads.get(&head.station).and_then(|numbers| numbers.get(&head.realm)).copied();
        drop(heads);
        // A former station does not list the realm either.
        number == Some(head.number)
            && self.find_later_station(head).is_none()
            && !self.has_announced_successor(head)
    }

    /// The mirror's listener. A fetched block has only the bodies to which the node was entitled.
    pub fn forget_outdated_blocks(&self, batch: &AppliedBatch) {
        for run in batch.runs.iter().filter(|run| run.membership_changed) {
            self.ledgers.mirror.forget_remote_commits(&run.head.realm);
        }
    }
}
