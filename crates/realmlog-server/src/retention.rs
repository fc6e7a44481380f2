//! Replicates each node's `message_retention` and the time at which the organization turned it on,
//! and derives this node's policy from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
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
    fn apply_setting(
        &self,
        node: NodeSetting,
        is_member: impl Fn(NodeIndex) -> bool,
        time: Timestamp,
    ) -> Self {
        let mut next = self.clone();
        match (node.period_ms, node.default_period_ms) {
            // Only a station that has no record yet takes a default as a setting.
            (None, Some(_)) if self.min_period_ms.is_some() => return next,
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
        next.start_time = is_on.then(|| self.start_time.unwrap_or(time));
        next.min_period_ms = self.min_period_ms.into_iter().chain(period_ms).min();
        next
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
    let mut follower = RecordFollower {
        node,
        setting,
        record: RetentionRecord::default(),
        record_count: 0,
        first_time: None,
    };
    while follower.publish_setting().await.is_err() {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if follower.read_new_records().is_ok_and(|has_changed| has_changed) {
            // A sibling that does not yet know this node's setting may have turned retention off.
            while follower.setting.period_ms.is_some() && follower.publish_setting().await.is_err()
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            follower.set_policy(&follower.record);
        }
    }
}

struct RecordFollower {
    node: Arc<Node>,
    setting: NodeSetting,
    record: RetentionRecord,
    record_count: u32,
    /// The station time of the first attempt to publish.
    first_time: Option<Timestamp>,
}

impl RecordFollower {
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
            // Before the first record, only the ledgers show since when the node has had retention.
            let ledgers = [&self.node.ledgers.governed, &self.node.ledgers.mirror];
            let starts = ledgers
                .map(|ledger| ledger.find_retention_start().filter(|_| self.record_count == 0));
            let time = starts.into_iter().flatten().fold(time, Timestamp::min);
            let status = self.node.station.get_consensus().get_status();
            let next =
                self.record.apply_setting(self.setting, |index| status.has_member(index), time);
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
        if self.setting.period_ms.is_some()
            && self.node.station.get_consensus().wait_for_read_barrier().await.is_ok()
            && self.read_new_records().is_ok()
            && self.record.start_time.is_some()
        {
            self.set_policy(&self.record);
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
            record = record.apply_setting(*setting, |index| index < 3, 100 * position);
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
