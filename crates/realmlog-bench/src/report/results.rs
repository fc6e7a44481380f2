//! The content of one part's result file. Results of several parts merge without loss.

use std::collections::BTreeMap;

use realmlog_testkit::Counters;
use serde::{Deserialize, Serialize};

use super::{LatencyHistogram, LatencySeries};
use crate::deployment::NodeUsage;
use crate::model::Micros;
use crate::model::schedule::ExternalFault;
use crate::observer::Violations;

/// What one host measured.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct PartResult {
    pub workload_fingerprint: String,
    pub host_index: usize,
    /// When the warmup began.
    pub start_unix_seconds: f64,
    /// `None` on a host without a generator.
    pub load: Option<LoadResult>,
    pub nodes: Vec<NodeUsage>,
    /// The increase of the nodes' counters during the measurement.
    pub counters: Counters,
    /// The names and last log lines of nodes that ended by themselves.
    pub exited_nodes: Vec<String>,
    /// Evidence objects that the nodes received since they started, and how many of them they lacked.
    pub evidence_received_count: u64,
    pub evidence_new_count: u64,
    pub generator_cpu_seconds: f64,
    /// The host's steal time during the measurement, over its duration.
    pub steal_cores: f64,
}

/// What the clients of some organizations sent and received. Times are relative to the start of the warmup.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LoadResult {
    pub organization_count: usize,
    /// Content events whose receipt arrived during the measurement.
    pub event_count: u64,
    /// Deliveries that were applied during the measurement.
    pub delivery_count: u64,
    /// Latencies that count toward limits: outside bursts, and without paths through faulted organizations.
    pub commit_latencies: LatencyHistogram,
    pub delivery_latencies_by_receiver: BTreeMap<usize, LatencyHistogram>,
    pub burst_delivery_latencies: LatencyHistogram,
    pub subscription_count: usize,
    /// Until events reached a subscriber, and until the same events reached the subscriber's organization.
    pub subscriber_latencies: LatencyHistogram,
    pub subscribed_delivery_latencies: LatencyHistogram,
    /// All latencies, those of faulted paths included.
    pub commit_series: LatencySeries,
    pub delivery_series: LatencySeries,
    /// The same without faulted paths.
    pub healthy_commit_series: LatencySeries,
    pub healthy_delivery_series: LatencySeries,
    /// By organization: the latencies above their limit, with it as signer, station and receiver.
    pub late_counts: BTreeMap<usize, [u64; 3]>,
    /// Commit latencies of the realms that `server_join` targets, without faulted paths.
    pub join_commit_series: LatencySeries,
    pub revocation_commit_latencies: LatencyHistogram,
    pub revocation_enforcement: Micros,
    /// By `FAULT_INDEX.ORGANIZATION`: the earliest scheduled time and the earliest receipt among the events after a leader crash.
    pub first_events_after_crash: BTreeMap<String, (Micros, Micros)>,
    pub catch_up_duration: Micros,
    /// The signer, station and, for a delivery, receiver of the event that ended the catch-up.
    pub catch_up_path: Vec<usize>,
    /// `None` without `--external-faults`. Every part has the same.
    pub external_faults: Option<Vec<ExternalFault>>,
    /// The time that each joining organization took to become current, or `None` if it never did.
    pub join_durations: Vec<Option<Micros>>,
    /// Valid events that committed, and those that did not, by error code.
    pub valid_commit_count: u64,
    pub failure_counts: BTreeMap<String, u64>,
    pub operation_counts: BTreeMap<String, u64>,
    pub retry_count: u64,
    pub unanswered_backlog_count: u64,
    /// Events that may have committed without a receipt, and log entries without a receipt.
    pub unresolved_event_count: u64,
    pub unexplained_entry_count: u64,
    pub max_dispatch_delay: Micros,
    pub violations: Violations,
    /// Nodes that were unreachable or behind at the end.
    pub convergence_problems: Vec<String>,
}

impl LoadResult {
    /// Adds the result of another part.
    pub fn merge(&mut self, other: &Self) {
        self.organization_count += other.organization_count;
        self.event_count += other.event_count;
        self.delivery_count += other.delivery_count;
        self.commit_latencies.merge(&other.commit_latencies);
        self.delivery_latencies_by_receiver.extend(other.delivery_latencies_by_receiver.clone());
        self.burst_delivery_latencies.merge(&other.burst_delivery_latencies);
        self.subscription_count += other.subscription_count;
        self.subscriber_latencies.merge(&other.subscriber_latencies);
        self.subscribed_delivery_latencies.merge(&other.subscribed_delivery_latencies);
        self.commit_series.merge(&other.commit_series);
        self.delivery_series.merge(&other.delivery_series);
        self.healthy_commit_series.merge(&other.healthy_commit_series);
        self.healthy_delivery_series.merge(&other.healthy_delivery_series);
        for (organization, counts) in &other.late_counts {
            let totals = self.late_counts.entry(*organization).or_default();
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        }
        self.join_commit_series.merge(&other.join_commit_series);
        self.revocation_commit_latencies.merge(&other.revocation_commit_latencies);
        self.revocation_enforcement = self.revocation_enforcement.max(other.revocation_enforcement);
        other
            .first_events_after_crash
            .iter()
            .for_each(|(crash, times)| self.record_event_after_crash(crash, *times));
        self.record_catch_up(&other.catch_up_path, other.catch_up_duration);
        self.external_faults.clone_from(&other.external_faults);
        self.join_durations.extend(&other.join_durations);
        self.valid_commit_count += other.valid_commit_count;
        add_counts(&mut self.failure_counts, &other.failure_counts);
        add_counts(&mut self.operation_counts, &other.operation_counts);
        self.retry_count += other.retry_count;
        self.unanswered_backlog_count += other.unanswered_backlog_count;
        self.unresolved_event_count += other.unresolved_event_count;
        self.unexplained_entry_count += other.unexplained_entry_count;
        self.max_dispatch_delay = self.max_dispatch_delay.max(other.max_dispatch_delay);
        self.violations.merge(&other.violations);
        self.convergence_problems.extend_from_slice(&other.convergence_problems);
    }

    pub(super) fn record_catch_up(&mut self, path: &[usize], duration: Micros) {
        if duration > self.catch_up_duration {
            (self.catch_up_duration, self.catch_up_path) = (duration, path.to_vec());
        }
    }

    /// Counts `latency` against the organizations of `path` if it exceeds `limit_ms`, unless that is 0.
    pub(super) fn count_if_late(&mut self, path: &[usize], latency: Micros, limit_ms: f64) {
        if limit_ms > 0.0 && latency as f64 > limit_ms * 1000.0 {
            for (role, organization) in path.iter().enumerate() {
                self.late_counts.entry(*organization).or_default()[role] += 1;
            }
        }
    }

    pub(super) fn record_event_after_crash(&mut self, crash: &str, times: (Micros, Micros)) {
        let earliest = self.first_events_after_crash.entry(crash.to_owned()).or_insert(times);
        *earliest = (earliest.0.min(times.0), earliest.1.min(times.1));
    }
}

pub(super) fn add_counts(totals: &mut BTreeMap<String, u64>, counts: &BTreeMap<String, u64>) {
    counts.iter().for_each(|(name, count)| *totals.entry(name.clone()).or_default() += count);
}
