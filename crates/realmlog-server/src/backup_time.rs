//! The time of the last backup of a station without an archive. Its members keep all later commits, since
//! a restore can get those only from them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_protocol::{KeyEpoch, RealmId, Rejection, Timestamp, decode, encode, reject};
use realmlog_station::{AnnotationLog, LogEnd, Station};

use crate::node::Node;

/// The times of the backups that their clients have stored and verified.
const BACKUP_TIME_LOG: AnnotationLog = AnnotationLog("backup time");
/// The time and the recovery epoch of each backup that has begun before one was confirmed. A station that is
/// restored from its first backup has only this item, with an earlier epoch than its own.
const FIRST_BACKUP_LOG: AnnotationLog = AnnotationLog("first backup");
/// The time of a confirmed backup, and its commit counts of the realms that its time may not cover.
const COMMIT_COUNT_LOG: AnnotationLog = AnnotationLog("backup commit counts");
/// What fits in the 1 KiB of an annotation.
const MAX_COUNTS_PER_VALUE: usize = 25;
const MAX_UNCONFIRMED_BACKUPS: usize = 16;
/// An announced time that precedes every commit. Zero would announce that there is no backup.
const EARLIEST_TIME: Timestamp = 1;
/// A station that cannot commit can still be backed up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

type CommitCounts = Vec<(RealmId, u64)>;
/// A backup's station time, which can be constant, and the random id that its client has chosen.
pub(crate) type BackupKey = (Timestamp, Option<u64>);

/// What a node keeps in memory about backups.
#[derive(Default)]
pub(crate) struct Backups {
    /// The last backups that have begun on this node, oldest first.
    unconfirmed: Mutex<VecDeque<(BackupKey, BackupContents)>>,
    recorded: Mutex<RecordedCounts>,
}

/// What a backup has at least. The default covers no commit.
#[derive(Clone, Default)]
struct BackupContents {
    /// It has every commit through this time. `None` in a recovery, since the commits that return later
    /// keep their earlier times.
    covered_time: Option<Timestamp>,
    /// The counts that [`COMMIT_COUNT_LOG`] lacks.
    commit_counts: CommitCounts,
}

/// The first `value_count` values of [`COMMIT_COUNT_LOG`].
#[derive(Default)]
struct RecordedCounts {
    value_count: u32,
    /// The highest count of each realm, and the time of its backup.
    by_realm: BTreeMap<RealmId, (u64, Timestamp)>,
}

impl RecordedCounts {
    fn read_new_values(&mut self, station: &Station) {
        while let Ok(Some(value)) = station.read_log_value(COMMIT_COUNT_LOG, self.value_count) {
            let (time, counts): (Timestamp, CommitCounts) = decode(&value).unwrap_or_default();
            for (realm, commit_count) in counts {
                let entry = self.by_realm.entry(realm).or_default();
                *entry = (commit_count, time).max(*entry);
            }
            self.value_count += 1;
        }
    }
}

fn find_tenure_start(node: &Node, realm: &RealmId) -> Option<u64> {
    Some(node.ledgers.governed.list_tenures(realm)?.last()?.0)
}

/// Returns the recorded counts of the transferred realms, and of those that a later backup than
/// [`read_backup_time`] has.
pub(crate) fn list_backup_commit_counts(node: &Node) -> BTreeMap<RealmId, u64> {
    let backup_time = read_backup_time(&node.station);
    let mut recorded = node.backups.recorded.lock();
    recorded.read_new_values(&node.station);
    let counts = recorded.by_realm.iter().filter(|(realm, (_, time))| {
        *time > backup_time || find_tenure_start(node, realm) > Some(0)
    });
    counts.map(|(realm, (commit_count, _))| (*realm, *commit_count)).collect()
}

fn read_backup_contents(node: &Node) -> BackupContents {
    // Before the heads, so that each realm that counts as open has its recovered commits.
    let status = node.station.get_status();
    let is_complete =
        !status.is_halted && status.recovery.is_none() && status.closed_realms.is_empty();
    // Not the barrier's time, which a proposal in flight precedes. No later commit precedes the applied time.
    let time = status.station_time.saturating_sub(1).max(EARLIEST_TIME);
    let closed_realms = BTreeSet::from_iter(status.closed_realms.iter().map(|it| it.realm));
    let recorded_counts = list_backup_commit_counts(node);
    let mut heads = node.ledgers.governed.list_heads();
    heads.retain(|head| {
        let recorded_count = recorded_counts.get(&head.realm).copied().unwrap_or(0);
        let tenure_start = find_tenure_start(node, &head.realm).unwrap_or(0);
        let is_covered_by_time =
            is_complete && recorded_count >= tenure_start && head.timestamp <= time;
        !is_covered_by_time
            && !status.is_halted
            && !closed_realms.contains(&head.realm)
            && head.station == node.station.get_organization()
            && head.number >= recorded_count
    });
    let commit_counts = heads.iter().map(|head| (head.realm, head.number + 1)).collect();
    BackupContents { covered_time: is_complete.then_some(time), commit_counts }
}

fn decode_time(end: &LogEnd) -> Result<Timestamp, Rejection> {
    end.last_value.as_ref().map_or(Ok(0), |value| decode(value))
}

/// Returns the commit time through which the last backup has every commit, or zero without a backup.
pub(crate) fn read_backup_time(station: &Station) -> Timestamp {
    let read_time = || {
        let confirmed_time = decode_time(&station.read_log_end(BACKUP_TIME_LOG)?)?;
        if confirmed_time > 0 {
            return Ok::<_, Rejection>(confirmed_time);
        }
        let Some(value) = station.read_log_end(FIRST_BACKUP_LOG)?.last_value else { return Ok(0) };
        let (time, recovery_epoch): (Timestamp, KeyEpoch) = decode(&value)?;
        Ok(if station.read_adopted_recovery_epoch()? == recovery_epoch { 0 } else { time })
    };
    read_time().unwrap_or(EARLIEST_TIME)
}

fn announces_backups(node: &Node) -> bool {
    let is_hidden = node.faults.lock().as_ref().is_some_and(|faults| faults.hides_backups);
    !is_hidden && node.config.archive.is_none()
}

/// Call it before the checkpoint of a backup, after the read barrier of the time in `key`. With `skip_scrub`
/// it covers no commit, since the members may have the only intact copies.
pub(crate) async fn record_backup_start(node: &Node, key: BackupKey, skip_scrub: bool) {
    let station = &node.station;
    if !announces_backups(node) {
        return;
    }
    let contents = if skip_scrub { BackupContents::default() } else { read_backup_contents(node) };
    let time = contents.covered_time.unwrap_or(EARLIEST_TIME);
    {
        let mut unconfirmed = node.backups.unconfirmed.lock();
        unconfirmed.push_back((key, contents));
        if unconfirmed.len() > MAX_UNCONFIRMED_BACKUPS {
            unconfirmed.pop_front();
        }
    }
    if read_backup_time(station) > 0 {
        return;
    }
    let append_start = async {
        let start = (time, station.read_adopted_recovery_epoch()?);
        append_value(station, &station.read_log_end(FIRST_BACKUP_LOG)?, encode(&start)).await
    };
    let result = tokio::time::timeout(WRITE_TIMEOUT, append_start).await;
    if !matches!(result, Ok(Ok(()))) {
        tracing::warn!(?result, "cannot record the start of the station's first backup");
    }
}

/// Records that the backup that [`record_backup_start`] has begun with `key` is durable. For an unknown `key`
/// it records that the station has a backup, so that members keep their commits, and then fails.
pub(crate) async fn record_backup_time(node: &Node, key: BackupKey) -> Result<(), Rejection> {
    if !announces_backups(node) {
        return Ok(());
    }
    let (station, station_time) = (&node.station, key.0);
    let entry = node.backups.unconfirmed.lock().iter().find(|it| it.0 == key).cloned();
    let is_known = entry.is_some();
    let (_, BackupContents { covered_time, commit_counts }) = entry.unwrap_or_default();
    for counts in commit_counts.chunks(MAX_COUNTS_PER_VALUE) {
        let value = encode(&(station_time, counts));
        let is_recorded = || {
            let mut recorded = node.backups.recorded.lock();
            recorded.read_new_values(station);
            let find_count = |realm| recorded.by_realm.get(realm).map(|(count, _)| count);
            Ok(counts.iter().all(|(realm, count)| find_count(realm) >= Some(count)))
        };
        append_until(station, COMMIT_COUNT_LOG, value, |_| is_recorded()).await?;
    }
    let time = covered_time.unwrap_or_else(|| read_backup_time(station).max(EARLIEST_TIME));
    append_until(station, BACKUP_TIME_LOG, encode(&time), |end| Ok(decode_time(end)? >= time))
        .await?;
    is_known.then_some(()).ok_or_else(|| {
        reject!(NotFound, "this node has begun no backup at time {station_time} since its start")
    })
}

/// A released leader cannot decode the request of [`Station::append_without_time`].
async fn append_value(station: &Station, end: &LogEnd, value: Vec<u8>) -> Result<(), Rejection> {
    match station.get_status().is_upgrade_complete {
        true => station.append_without_time(end, value).await,
        false => station.append_to_log(end, value).await,
    }
}

/// Appends `value` to `log` until `is_recorded` holds, since another node may append at the same index.
async fn append_until(
    station: &Station,
    log: AnnotationLog,
    value: Vec<u8>,
    is_recorded: impl Fn(&LogEnd) -> Result<bool, Rejection>,
) -> Result<(), Rejection> {
    let append_loop = async {
        loop {
            let end = station.read_log_end(log)?;
            if is_recorded(&end)? {
                return Ok(());
            }
            append_value(station, &end, value.clone()).await?;
        }
    };
    let result = tokio::time::timeout(WRITE_TIMEOUT, append_loop).await;
    result.map_err(|_| reject!(StationUnavailable, "no commit within {WRITE_TIMEOUT:?}"))?
}
