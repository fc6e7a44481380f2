//! Replicates each node's `message_retention` and the time at which the organization turned it on,
//! and derives this node's policy from them.
//!
//! Each node also saves the last record in its identity directory, and publishes it again if a
//! recovery has lost it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_client::files::write_private_file;
use realmlog_ledger::RetentionPolicy;
use realmlog_protocol::{Domain, Hash, Rejection, Timestamp, decode, encode};
use realmlog_station::Annotation;
use realmlog_transport::NodeIndex;

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// An item of a log of annotations, of which the last counts.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct RetentionRecord {
    /// `None` while retention is off.
    start_time: Option<Timestamp>,
    /// The period of each node that sets `storage.message_retention`.
    periods_ms: BTreeMap<NodeIndex, u64>,
    /// Of all records so far.
    min_period_ms: Option<u64>,
    /// Orders the records of all histories. It is 0 before the first one.
    change_time: Timestamp,
}

/// The periods in one node's configuration.
#[derive(Clone, Copy)]
struct NodeSetting {
    index: NodeIndex,
    period_ms: Option<u64>,
    /// From `default_message_retention`, with which the node follows its siblings.
    default_period_ms: Option<u64>,
}

impl RetentionRecord {
    /// Returns the record that reflects `node`. If that turns retention on, it starts at `time`.
    ///
    /// `earlier_start` is since when the node's files show retention, which counts until the first record.
    fn apply_setting(
        &self,
        node: NodeSetting,
        is_member: impl Fn(NodeIndex) -> bool,
        time: Timestamp,
        earlier_start: Option<Timestamp>,
    ) -> Self {
        let mut next = self.clone();
        let earlier_start = earlier_start.filter(|_| self.change_time == 0);
        match (node.period_ms, node.default_period_ms) {
            // Only a station that has no record yet takes a default as a setting.
            (None, Some(_)) if self.change_time > 0 => return next,
            (None, None) => {
                next.periods_ms.retain(|index, _| *index != node.index && is_member(*index))
            }
            (period_ms, _) => {
                next.periods_ms.retain(|index, _| is_member(*index));
                next.periods_ms.extend(period_ms.map(|period| (node.index, period)));
            }
        }
        let period_ms = node.period_ms.or(node.default_period_ms);
        let is_on = period_ms.is_some() || !next.periods_ms.is_empty();
        next.start_time = is_on.then(|| {
            self.start_time.unwrap_or(earlier_start.map_or(time, |start| start.min(time)))
        });
        next.min_period_ms = self.min_period_ms.into_iter().chain(period_ms).min();
        // Retention that an earlier release has turned off needs a record too, or those files would count later.
        if next != *self || earlier_start.is_some() {
            next.change_time = time.max(self.change_time + 1);
        }
        next
    }

    fn compute_checksum(&self) -> Hash {
        Domain::StateKey.hash(self)
    }

    fn read_file(path: &Path) -> anyhow::Result<Self> {
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        let (record, checksum): (Self, Hash) = decode(&std::fs::read(path)?)?;
        ensure!(record.compute_checksum() == checksum, "its checksum does not match");
        Ok(record)
    }

    fn build_policy(&self, node: NodeSetting) -> RetentionPolicy {
        let longest_period_ms = self.periods_ms.values().max().copied();
        let default_period_ms = node.default_period_ms.map(|own| longest_period_ms.unwrap_or(own));
        let period_ms = self.start_time.and(node.period_ms.or(default_period_ms));
        let min_period_ms = self.min_period_ms.into_iter().chain(period_ms).min();
        RetentionPolicy { period_ms, start_time: self.start_time.unwrap_or(0), min_period_ms }
    }
}

fn compute_key(index: u32) -> Hash {
    Domain::StateKey.hash(&("retention", index))
}

/// Keeps the ledgers' policy current for as long as the node runs.
pub(crate) async fn follow_retention(node: Arc<Node>) {
    let to_milliseconds =
        |period: Option<crate::config::Period>| RetentionPolicy::from_period(period?.0).period_ms;
    let setting = NodeSetting {
        index: node.config.node_index,
        period_ms: to_milliseconds(node.config.storage.message_retention),
        default_period_ms: to_milliseconds(node.config.default_message_retention),
    };
    let path = node.config.identity().get_retention_path();
    let saved_record = RetentionRecord::read_file(&path).unwrap_or_else(|error| {
        tracing::warn!(%error, ?path, "cannot read the saved retention record");
        RetentionRecord::default()
    });
    let mut follower = RecordFollower {
        node,
        setting,
        record: RetentionRecord::default(),
        record_count: 0,
        saved_record,
        first_time: None,
    };
    while follower.publish_setting().await.is_err() {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    follower.save_record().await;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if follower.read_new_records().is_ok_and(|has_changed| has_changed) {
            // A sibling that does not yet know this node's setting may have turned retention off, or
            // have turned it on from its default.
            let is_follower = setting.period_ms.is_none() && setting.default_period_ms.is_some();
            while !is_follower && follower.publish_setting().await.is_err() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            follower.set_policy(follower.get_latest_record());
        }
        follower.save_record().await;
    }
}

struct RecordFollower {
    node: Arc<Node>,
    setting: NodeSetting,
    record: RetentionRecord,
    record_count: u32,
    /// The one in the identity directory, which is later than `record` if a recovery has lost it.
    saved_record: RetentionRecord,
    /// The station time of the first attempt to publish.
    first_time: Option<Timestamp>,
}

impl RecordFollower {
    fn get_latest_record(&self) -> &RetentionRecord {
        std::cmp::max_by_key(&self.saved_record, &self.record, |record| record.change_time)
    }

    /// Saves `record` if it is the latest. After a failure, the next call repeats the write.
    async fn save_record(&mut self) {
        if self.record.change_time > self.saved_record.change_time {
            let path = self.node.config.identity().get_retention_path();
            let content = encode(&(&self.record, self.record.compute_checksum()));
            let write = tokio::task::spawn_blocking(move || write_private_file(&path, &content));
            if let Ok(Ok(())) = write.await {
                self.saved_record = self.record.clone();
            }
        }
    }

    fn read_new_records(&mut self) -> Result<bool, Rejection> {
        let previous_count = self.record_count;
        while let Some(value) =
            self.node.station.read_annotation(&compute_key(self.record_count))?
        {
            (self.record, self.record_count) = (decode(&value)?, self.record_count + 1);
        }
        Ok(self.record_count > previous_count)
    }

    /// Returns once the last record reflects this node's setting.
    async fn publish_setting(&mut self) -> Result<(), Rejection> {
        loop {
            let authority = self.node.station.read_authority().await;
            if authority.is_err() {
                self.follow_restored_record().await;
            }
            // A recovery restores the archived records before the station has authority.
            let time = *self.first_time.get_or_insert(authority?.get_time());
            self.read_new_records()?;
            let ledgers = [&self.node.ledgers.governed, &self.node.ledgers.mirror];
            let earlier_start = ledgers.iter().filter_map(|it| it.find_retention_start()).min();
            let status = self.node.station.get_consensus().get_status();
            let is_member = |index| status.has_member(index);
            let next = self.get_latest_record().apply_setting(
                self.setting,
                is_member,
                time,
                earlier_start,
            );
            // A full station refuses the record, and may need retention to free space.
            self.set_policy(&next);
            if next == self.record {
                return Ok(());
            }
            let (key, previous_key) =
                (compute_key(self.record_count), self.record_count.checked_sub(1).map(compute_key));
            self.node
                .station
                .write_annotations(vec![Annotation {
                    key,
                    previous_key,
                    value: encode(&next).into(),
                }])
                .await?;
        }
    }

    /// Keeps a recovery from importing expired messages, if the node's own setting confirms the record.
    async fn follow_restored_record(&mut self) {
        // The archive can hold a later start.
        let has_read_archive = self.node.config.archive.is_none()
            || self.node.station.get_status().recovery.is_some_and(|it| it.archive.is_none());
        if self.setting.period_ms.is_some()
            && has_read_archive
            && self.node.station.get_consensus().wait_for_read_barrier().await.is_ok()
            && self.read_new_records().is_ok()
            && self.get_latest_record().start_time.is_some()
        {
            self.set_policy(self.get_latest_record());
        }
    }

    fn set_policy(&self, record: &RetentionRecord) {
        for ledger in [&self.node.ledgers.governed, &self.node.ledgers.mirror] {
            ledger.set_retention_policy(record.build_policy(self.setting));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_setting(
        index: NodeIndex,
        period_ms: Option<u64>,
        default_period_ms: Option<u64>,
    ) -> NodeSetting {
        NodeSetting { index, period_ms, default_period_ms }
    }

    /// Applies each setting at the time 100 times its position, and returns the policy of `node`.
    fn build_policy(settings: &[NodeSetting], node: NodeSetting) -> (Option<u64>, Timestamp) {
        let mut record = RetentionRecord::default();
        for (position, setting) in (1..).zip(settings) {
            record = record.apply_setting(*setting, |index| index < 3, 100 * position, None);
        }
        let policy = record.build_policy(node);
        (policy.period_ms, policy.start_time)
    }

    #[test]
    fn start_stays_until_every_node_has_turned_retention_off() {
        let [first, second] = [0, 1].map(|index| create_setting(index, Some(30), None));
        let [first_off, second_off] = [0, 1].map(|index| create_setting(index, None, None));
        assert_eq!(build_policy(&[first, second], second), (Some(30), 100));
        assert_eq!(build_policy(&[first, second_off], second_off), (None, 100));
        assert_eq!(build_policy(&[first, second, first_off, first], first), (Some(30), 100));
        assert_eq!(
            build_policy(&[first, second, first_off, second_off, first], first),
            (Some(30), 500)
        );
    }

    #[test]
    fn own_setting_overrides_the_default() {
        let (first, joined) =
            (create_setting(0, Some(30), None), create_setting(1, Some(5), Some(30)));
        assert_eq!(build_policy(&[joined], joined), (Some(5), 100));
        assert_eq!(build_policy(&[first, joined], joined), (Some(5), 100));
    }

    #[test]
    fn start_in_the_files_counts_only_for_the_first_record() {
        let (on, off) = (create_setting(0, Some(30), None), create_setting(0, None, None));
        let apply_setting = |record: &RetentionRecord, node, start| {
            record.apply_setting(node, |_| true, 100, start)
        };
        let empty = RetentionRecord::default();
        assert_eq!(apply_setting(&empty, off, None), empty);
        assert_eq!(apply_setting(&empty, on, Some(7)).start_time, Some(7));
        let ended = apply_setting(&empty, off, Some(7));
        assert_eq!(apply_setting(&ended, off, Some(7)), ended);
        assert_eq!(apply_setting(&ended, create_setting(1, None, Some(30)), Some(7)), ended);
        let started = apply_setting(&ended, on, Some(7));
        assert_eq!((started.start_time, started.change_time), (Some(100), 101));
    }

    #[test]
    fn joined_node_follows_its_siblings() {
        let (first, joined) =
            (create_setting(0, Some(30), None), create_setting(1, None, Some(30)));
        let (longer, off) = (create_setting(0, Some(90), None), create_setting(0, None, None));
        assert_eq!(build_policy(&[first, joined], joined), (Some(30), 100));
        assert_eq!(build_policy(&[first, joined, longer], joined), (Some(90), 100));
        assert_eq!(build_policy(&[first, joined, off, joined], joined).0, None);
        assert_eq!(build_policy(&[joined], joined), (Some(30), 100));
        assert_eq!(build_policy(&[joined, first, off], joined).0, None);
        let removed = create_setting(3, Some(90), None);
        assert_eq!(build_policy(&[removed, first], joined), (Some(30), 100));
    }
}
