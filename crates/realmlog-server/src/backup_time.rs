//! The time of the last backup of a station without an archive. Its members keep all later commits, since
//! a restore can get those only from them.

use std::time::Duration;

use realmlog_protocol::{Rejection, Timestamp, decode, encode};
use realmlog_station::{AnnotationLog, LogEnd, Station};

use crate::node::Node;

const BACKUP_TIME_LOG: AnnotationLog = AnnotationLog("backup time");
/// A station that cannot commit can still be backed up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

fn decode_time(end: &LogEnd) -> Result<Timestamp, Rejection> {
    end.last_value.as_ref().map_or(Ok(0), |value| decode(value))
}

/// Returns the commit time through which the last backup has every commit, or zero without a backup.
pub(crate) fn read_backup_time(station: &Station) -> Timestamp {
    station.read_log_end(BACKUP_TIME_LOG).and_then(|end| decode_time(&end)).unwrap_or(1)
}

/// Records that a backup has every commit before `station_time`.
pub(crate) async fn record_backup_time(node: &Node, station_time: Timestamp) {
    let is_hidden = node.faults.lock().as_ref().is_some_and(|faults| faults.hides_backups);
    if is_hidden || node.config.archive.is_some() {
        return;
    }
    let time = station_time.saturating_sub(1).max(1);
    let append_time = async {
        loop {
            let end = node.station.read_log_end(BACKUP_TIME_LOG)?;
            if decode_time(&end)? >= time {
                return Ok::<_, Rejection>(());
            }
            node.station.append_without_time(&end, encode(&time)).await?;
        }
    };
    let result = tokio::time::timeout(WRITE_TIMEOUT, append_time).await;
    if !matches!(result, Ok(Ok(()))) {
        tracing::warn!(
            ?result,
            "cannot record the time of a backup, so the members do not learn of it"
        );
    }
}
