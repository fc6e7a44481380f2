//! Proposes this node's `message_retention` to its station, and gives the ledgers the station's policy.

mod clock_gaps;
mod peer_clocks;
mod record;
mod saved_boot_time;
mod saved_decision;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use realmlog_ledger::RetentionPolicy;
use realmlog_protocol::{KeyEpoch, Rejection, Timestamp, decode, encode, reject};
use realmlog_station::AnnotationLog;
use realmlog_transport::NodeIndex;
use tokio::time::Instant;

pub(crate) use self::peer_clocks::register_expected_time_handler;
use self::record::{Decision, NodeInput, Origin};
pub(crate) use self::record::{Proposal, RetentionRecord};
use self::saved_boot_time::SavedBootTime;
pub(crate) use self::saved_decision::mark_as_copy;
use self::saved_decision::{read_saved_decision, write_saved_decision};
use crate::config::{NodeConfig, Period};
use crate::node::Node;

const RECORD_LOG: AnnotationLog = AnnotationLog("station retention");
/// Release 0.3.0 wrote [`EarlierRecord`]s to it.
const EARLIER_RECORD_LOG: AnnotationLog = AnnotationLog("retention");
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Replaces [`POLL_INTERVAL`] while messages expire, since each poll then needs a read barrier.
const BARRIER_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a read barrier a node expires messages, since it may not know a later record.
const MAX_RECORD_AGE_MS: u64 = 3_000;
/// How far the clocks must deviate from the monotonic clock between two polls to count as stepped.
const MIN_CLOCK_STEP_MS: u64 = 60_000;

/// The start, the period of each node, the shortest period so far and the revision.
type EarlierRecord = (Option<Timestamp>, BTreeMap<NodeIndex, u64>, Option<u64>, Timestamp);

fn build_proposal(config: &NodeConfig) -> Proposal {
    let convert = |period: Option<Period>| RetentionPolicy::from_period(period?.0).period_ms;
    match (convert(config.storage.message_retention), convert(config.default_message_retention)) {
        (Some(period_ms), _) => Proposal::Period(period_ms),
        (None, Some(period_ms)) => Proposal::Default(period_ms),
        (None, None) if config.node_index == 0 => Proposal::Unlimited,
        (None, None) => Proposal::Follow,
    }
}

/// Returns the period that the node announces until it has read the record. Nothing expires by it.
pub(crate) fn read_initial_period(config: &NodeConfig) -> Option<Duration> {
    match read_saved_decision(&config.identity().get_retention_path()) {
        Some((decision, _)) => decision.period_ms.map(Duration::from_millis),
        None => config.storage.message_retention.map(|period| period.0),
    }
}

/// Returns the last record that `node` has applied.
pub(crate) fn read_retention_record(node: &Node) -> Result<Option<RetentionRecord>, Rejection> {
    node.station.read_log_end(RECORD_LOG)?.last_value.map(|value| decode(&value)).transpose()
}

/// Returns the latest period that `node` knows. The ledgers' policy follows the record only after a
/// poll and a read barrier, and a restored record can be older than the saved decision.
pub(crate) fn read_latest_period(node: &Node) -> Option<Duration> {
    let saved = read_saved_decision(&node.config.identity().get_retention_path());
    let saved_revision = saved.map_or(0, |(decision, _)| decision.revision);
    match read_retention_record(node) {
        Ok(Some(RetentionRecord { decision, pending_origin: None, .. }))
            if decision.revision >= saved_revision =>
        {
            decision.period_ms.map(Duration::from_millis)
        }
        _ => node.ledgers.governed.get_message_retention(),
    }
}

pub(crate) fn list_members(node: &Node) -> Vec<NodeIndex> {
    let members = node.station.get_consensus().get_status().members;
    members.iter().map(|member| member.node_index).collect()
}

/// Keeps the record and the ledgers' policy current for as long as the node runs.
pub(crate) async fn follow_retention(node: Arc<Node>) {
    let saved = read_saved_decision(&node.config.identity().get_retention_path());
    let boot_time = SavedBootTime::read(node.config.identity().get_boot_time_path());
    let has_period = saved.as_ref().is_some_and(|(decision, _)| decision.period_ms.is_some());
    let expected_time = match boot_time.compute_expected_time() {
        None if has_period => peer_clocks::find_expected_time(&node).await,
        expected_time => expected_time,
    };
    let last_reading = expected_time.map(|time| (time, Instant::now()));
    let proposal = build_proposal(&node.config);
    let mut follower = RecordFollower { proposal, saved, node, last_reading, boot_time };
    loop {
        // Without a new barrier, expiry stops after `MAX_RECORD_AGE_MS`.
        let is_expiring = follower.update_policy().await.unwrap_or(false);
        tokio::time::sleep(if is_expiring { BARRIER_INTERVAL } else { POLL_INTERVAL }).await;
    }
}

struct RecordFollower {
    node: Arc<Node>,
    proposal: Proposal,
    saved: Option<(Decision, Origin)>,
    /// The last time by the clocks that the record accounts for, and when this node has read it.
    last_reading: Option<(Timestamp, Instant)>,
    /// Keeps `last_reading` across a restart.
    boot_time: SavedBootTime,
}

impl RecordFollower {
    /// Publishes this node's input if the record lacks it. Returns whether messages expire.
    async fn update_policy(&mut self) -> Result<bool, Rejection> {
        let station = self.node.station.clone();
        let mut has_barrier = false;
        loop {
            let consensus = station.get_consensus();
            let bounds = consensus.compute_time_bounds().zip(consensus.compute_clock_bounds());
            let (time, clocks) =
                bounds.ok_or_else(|| reject!(AuthorityUnavailable, "no majority answers"))?;
            let (min_time, now) = (*time.start(), Instant::now());
            let expected_time =
                self.last_reading.map(|(time, instant)| time + (now - instant).as_millis() as u64);
            if has_barrier {
                let barrier = consensus.wait_for_read_barrier().await;
                barrier.map_err(|error| reject!(AuthorityUnavailable, "{error}"))?;
            }
            let recovery_epoch = station.read_adopted_recovery_epoch().inspect_err(|_| {
                self.set_policy(self.node.ledgers.governed.get_retention_policy().suspend())
            })?;
            let end = station.read_log_end(RECORD_LOG)?;
            let record = end
                .last_value
                .as_ref()
                .map_or(Ok(RetentionRecord::create_initial()), |it| decode(it))?;
            let mut saved = self.saved.clone();
            if saved.is_none() && record.pending_origin.is_some() {
                let is_recovered = recovery_epoch != KeyEpoch::default();
                let origin = if is_recovered { Origin::Copy } else { Origin::EarlierFormat };
                saved = self.read_earlier_decision(*time.start())?.map(|it| (it, origin));
            }
            // A station that has never had retention needs no record.
            if end.last_value.is_none()
                && saved.is_none()
                && self.proposal.get_period_ms().is_none()
            {
                return Ok(false);
            }
            let next = record.apply_input(&NodeInput {
                index: self.node.config.node_index,
                proposal: self.proposal,
                saved,
                members: &list_members(&self.node),
                recovery_epoch,
                min_time,
                max_time: *time.end(),
                unstepped_time: expected_time.filter(|it| it + MIN_CLOCK_STEP_MS <= min_time),
                corrected_time: Some(*clocks.end())
                    .filter(|it| Some(it + MIN_CLOCK_STEP_MS) <= expected_time),
            });
            let policy = record.build_policy(time.start() + MAX_RECORD_AGE_MS);
            let is_expiring = policy.period_ms.is_some() && !policy.is_suspended();
            if !has_barrier && (is_expiring || next != record) {
                has_barrier = true;
            } else if next != record && record.pending_origin.is_none() {
                // Every member has proposed, so none runs release 0.3.0.
                station.append_without_time(&end, encode(&next)).await?;
            } else if next != record {
                station.append_to_log(&end, encode(&next)).await?;
            } else {
                // `min_time` also drops while a node is down and another one's clock is behind.
                let reading =
                    expected_time.map_or(min_time, |it| it.min(*clocks.end()).max(min_time));
                self.last_reading = Some((reading, now));
                self.set_policy(policy);
                self.boot_time.update(reading + now.elapsed().as_millis() as u64).await;
                if record.pending_origin.is_none() {
                    self.save_decision(record.decision).await;
                }
                return Ok(is_expiring);
            }
        }
    }

    fn read_earlier_decision(&self, time: Timestamp) -> Result<Option<Decision>, Rejection> {
        let Some(value) = self.node.station.read_log_end(EARLIER_RECORD_LOG)?.last_value else {
            return Ok(None);
        };
        let (start_time, periods_ms, min_period_ms, revision): EarlierRecord = decode(&value)?;
        Ok(Some(Decision {
            period_ms: start_time.and(periods_ms.into_values().max().or(min_period_ms)),
            start_time: start_time.unwrap_or(0),
            renewal_time: time,
            min_period_ms,
            revision,
            ..Decision::default()
        }))
    }

    /// After a failure, the next call repeats the write.
    async fn save_decision(&mut self, decision: Decision) {
        let saved = Some((decision.clone(), Origin::Original));
        if self.saved != saved {
            let path = self.node.config.identity().get_retention_path();
            let write = tokio::task::spawn_blocking(move || write_saved_decision(&path, &decision));
            if let Ok(Ok(())) = write.await {
                self.saved = saved;
            }
        }
    }

    fn set_policy(&self, policy: RetentionPolicy) {
        for ledger in [&self.node.ledgers.governed, &self.node.ledgers.mirror] {
            if ledger.get_retention_policy() != policy {
                ledger.set_retention_policy(policy);
            }
        }
    }
}
