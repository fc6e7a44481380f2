//! The time of the last backup of a station without an archive. Its members keep all later commits, since
//! a restore can get those only from them.

use std::time::Duration;

use realmlog_protocol::{KeyEpoch, Rejection, Timestamp, decode, encode, reject};
use realmlog_station::{AnnotationLog, LogEnd, Station};

use crate::node::Node;

/// The times of the backups that their clients have stored and verified.
const BACKUP_TIME_LOG: AnnotationLog = AnnotationLog("backup time");
/// The time and the recovery epoch of each backup that has begun before one was confirmed. A station that is
/// restored from its first backup has only this item, with an earlier epoch than its own.
const FIRST_BACKUP_LOG: AnnotationLog = AnnotationLog("first backup");
/// A station that cannot commit can still be backed up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

fn decode_time(end: &LogEnd) -> Result<Timestamp, Rejection> {
    end.last_value.as_ref().map_or(Ok(0), |value| decode(value))
}

fn convert_to_commit_time(station_time: Timestamp) -> Timestamp {
    station_time.saturating_sub(1).max(1)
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
    read_time().unwrap_or(1)
}

fn announces_backups(node: &Node) -> bool {
    let is_hidden = node.faults.lock().as_ref().is_some_and(|faults| faults.hides_backups);
    !is_hidden && node.config.archive.is_none()
}

/// Call it before the checkpoint of a backup that will have every commit before `station_time`.
pub(crate) async fn record_backup_start(node: &Node, station_time: Timestamp) {
    let station = &node.station;
    if !announces_backups(node) || read_backup_time(station) > 0 {
        return;
    }
    let append_start = async {
        let start = (convert_to_commit_time(station_time), station.read_adopted_recovery_epoch()?);
        station.append_without_time(&station.read_log_end(FIRST_BACKUP_LOG)?, encode(&start)).await
    };
    let result = tokio::time::timeout(WRITE_TIMEOUT, append_start).await;
    if !matches!(result, Ok(Ok(()))) {
        tracing::warn!(?result, "cannot record the start of the station's first backup");
    }
}

/// Records that a durable backup has every commit before `station_time`.
pub(crate) async fn record_backup_time(
    node: &Node,
    station_time: Timestamp,
) -> Result<(), Rejection> {
    if !announces_backups(node) {
        return Ok(());
    }
    let time = convert_to_commit_time(station_time);
    let append_time = async {
        loop {
            let end = node.station.read_log_end(BACKUP_TIME_LOG)?;
            if decode_time(&end)? >= time {
                return Ok(());
            }
            node.station.append_without_time(&end, encode(&time)).await?;
        }
    };
    let result = tokio::time::timeout(WRITE_TIMEOUT, append_time).await;
    result.map_err(|_| reject!(StationUnavailable, "no commit within {WRITE_TIMEOUT:?}"))?
}
