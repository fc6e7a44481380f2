//! Fetches the bodies that the archive lacks. A commit may have been archived before the peer with its
//! body reported. And a realm that left the station in the lost history had its archived bodies erased.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_archive::{Archive, ArchiveError};
use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_ledger::{BodyStatus, MissingBody};
use realmlog_protocol::{Body, Cursor, RealmId, Rejection};
use tokio::sync::Mutex;

use super::archive_adoption::ArchiveSkip;
use super::body_fetcher::{BodyFetcher, BodySource};
use crate::errors::{convert_archive_error, convert_ledger_error};
use crate::machine::Command;
use crate::node::Node;

/// The size at which a supplement is written, counting 1 KiB per body for its commit.
const SUPPLEMENT_BYTES: usize = 4 << 20;
const OUTAGE_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// What a search of each realm's archived commits has found. So they are read once, and not once per peer.
#[derive(Default)]
pub(crate) struct ArchiveGaps {
    searches: Mutex<HashMap<RealmId, Search>>,
    /// Why the last read of a realm's search has failed.
    errors: parking_lot::Mutex<HashMap<RealmId, String>>,
    /// When the consecutive failures of the whole store began.
    outage_start_time: parking_lot::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Search {
    searched: Range<u64>,
    /// The first commit of each block that lacks a body.
    block_starts: Vec<u64>,
}

impl ArchiveGaps {
    pub async fn clear(&self) {
        self.searches.lock().await.clear();
        self.errors.lock().clear();
        self.outage_start_time.lock().take();
    }

    pub fn has_outage_lasted(&self, timeout: Duration) -> bool {
        self.outage_start_time.lock().is_some_and(|time| time.elapsed() >= timeout)
    }

    /// Resets `outage_start_time` when the store answers, since no search runs while its peer is down.
    pub async fn poll_outage_end(&self, archive: &Arc<Archive>) {
        loop {
            tokio::time::sleep(OUTAGE_PROBE_INTERVAL).await;
            if self.has_outage_lasted(Duration::ZERO) && archive.require_volumes().await.is_ok() {
                self.outage_start_time.lock().take();
            }
        }
    }

    pub fn get_error(&self) -> Option<String> {
        self.errors.lock().values().next().cloned()
    }

    /// Calls [`Archive::list_missing_bodies`], and records its outcome. The end is `u64::MAX` if the
    /// store is unreachable and `skip` covers that.
    async fn search_block(
        &self,
        archive: &Arc<Archive>,
        realm: RealmId,
        first_number: u64,
        skip: &ArchiveSkip,
    ) -> Result<(Vec<MissingBody>, u64), Rejection> {
        let mut result = archive.list_missing_bodies(realm, first_number, None).await;
        if let (Err(error @ ArchiveError::Damaged { .. }), Some(skip)) = (&result, &skip.damage) {
            // The status names the object while its reads are retried.
            self.errors.lock().insert(realm, error.to_string());
            result = archive.list_missing_bodies(realm, first_number, Some(skip.clone())).await;
        }
        Ok(self.record_read(realm, result, skip)?.unwrap_or((Vec::new(), u64::MAX)))
    }

    /// Records the `result` of a read for the status and for the operator's skip. Returns `None` if the
    /// store is unreachable and `skip` covers that.
    pub(super) fn record_read<T>(
        &self,
        realm: RealmId,
        result: Result<T, ArchiveError>,
        skip: &ArchiveSkip,
    ) -> Result<Option<T>, Rejection> {
        let mut result = result.map(Some);
        let is_unreachable = matches!(result, Err(ArchiveError::Unreachable(_)));
        let mut start_time = self.outage_start_time.lock();
        *start_time = is_unreachable.then(|| start_time.unwrap_or_else(Instant::now));
        if let (Err(error), Some(damage)) = (&result, &skip.damage)
            && skip.includes_store
            && is_unreachable
        {
            damage.errors.record_error(error);
            result = Ok(None);
        }
        match &result {
            Ok(_) => self.errors.lock().remove(&realm),
            Err(error) => self.errors.lock().insert(realm, error.to_string()),
        };
        result.map_err(convert_archive_error)
    }

    async fn list_blocks(
        &self,
        archive: &Arc<Archive>,
        realm: RealmId,
        numbers: Range<u64>,
        skip: &ArchiveSkip,
    ) -> Result<Vec<u64>, Rejection> {
        let mut realms = self.searches.lock().await;
        let Search { searched, block_starts } = realms.entry(realm).or_default();
        if searched.is_empty() || numbers.start < searched.start {
            (*searched, *block_starts) = (numbers.start..numbers.start, Vec::new());
        }
        while searched.end < numbers.end {
            let (missing, end) = self.search_block(archive, realm, searched.end, skip).await?;
            // The store may answer the search for the next peer.
            if end == u64::MAX {
                break;
            }
            block_starts.extend((!missing.is_empty()).then_some(searched.end));
            searched.end = end;
        }
        Ok(block_starts.clone())
    }
}

impl Node {
    /// Returns the number of commits of `realm` before its last departure from this station, if it has
    /// come back since, and otherwise zero.
    pub(super) fn count_commits_before_departure(&self, realm: &RealmId) -> u64 {
        let find_departure = |state: &RealmState| {
            let ((_, station), earlier) = state.list_tenures().split_last()?;
            let index = earlier.iter().rposition(|(_, station)| *station == self.organization)?;
            (*station == self.organization).then(|| state.list_tenures()[index + 1].0)
        };
        let ledger = self.ledgers.select_ledger(realm);
        ledger.and_then(|ledger| ledger.read_membership(realm, find_departure)?).unwrap_or(0)
    }

    /// Adds to the archive what this node or `source` holds of the bodies that it lacks in the commits
    /// `numbers`, without the blocks that `skip` gives up.
    pub(super) async fn supplement_archive(
        &self,
        source: BodySource,
        realm: RealmId,
        numbers: Range<u64>,
        skip: ArchiveSkip,
    ) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        let numbers = numbers.start..numbers.end.min(governed.count_remote_commits(&realm));
        let Some(archive) = self.maintenance.archive.get().filter(|_| !numbers.is_empty()) else {
            return Ok(());
        };
        let (mut bodies, mut byte_count) = (BTreeMap::new(), 0);
        let gaps = &self.maintenance.archive_gaps;
        for block_start in gaps.list_blocks(archive, realm, numbers, &skip).await? {
            let (mut missing, _) = gaps.search_block(archive, realm, block_start, &skip).await?;
            let mut page = Some(self.take_restored_bodies(realm, &mut missing)?);
            let mut fetcher = BodyFetcher::new(self, source, realm, &missing);
            while let Some(found) = page {
                byte_count +=
                    found.iter().map(|(_, body)| body.content.len() + 1024).sum::<usize>();
                bodies.extend(found);
                if byte_count >= SUPPLEMENT_BYTES {
                    self.write_supplement(archive, realm, std::mem::take(&mut bodies)).await?;
                    byte_count = 0;
                }
                page = fetcher.fetch_page().await?;
            }
        }
        self.write_supplement(archive, realm, bodies).await
    }

    /// Takes the bodies that the restored files still hold out of `missing`.
    fn take_restored_bodies(
        &self,
        realm: RealmId,
        missing: &mut Vec<MissingBody>,
    ) -> Result<Vec<(Cursor, Body)>, Rejection> {
        let mut bodies = Vec::new();
        for expected in std::mem::take(missing) {
            let entry = match self.ledgers.governed.read_entry(&realm, expected.position) {
                Err(error) if error.is_remote_failure() => None,
                result => result.map_err(convert_ledger_error)?,
            };
            match entry.map(|entry| entry.body) {
                Some(BodyStatus::Present(body)) => bodies.push((expected.position, body)),
                _ => missing.push(expected),
            }
        }
        Ok(bodies)
    }

    pub(super) async fn write_supplement(
        &self,
        archive: &Arc<Archive>,
        realm: RealmId,
        bodies: BTreeMap<Cursor, Body>,
    ) -> Result<(), Rejection> {
        if bodies.is_empty() {
            return Ok(());
        }
        let _guard = self.maintenance.archive_lock.lock().await;
        let update = archive.prepare_supplement(self.begin_round().await?, realm, bodies).await;
        let command = Command::UpdateArchive(Box::new(update.map_err(convert_archive_error)?));
        self.replicate_command(command, Priority::High).await.map(drop)
    }
}
