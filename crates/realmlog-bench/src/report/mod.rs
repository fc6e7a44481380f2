//! A run's figures and verdict, merged from the results of its parts.

mod accounting;
mod histogram;
mod limits;
mod plot;
mod results;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::Serialize;

pub use histogram::{LatencyHistogram, LatencySeries, SERIES_INTERVAL};
pub use plot::render_latency_plot;
pub use results::{LoadResult, PartResult};

use crate::deployment::NodeUsage;
use crate::model::expected::TrafficProfile;
use crate::model::{Micros, Model};
use crate::observer::{ViolationKind, Violations};
use crate::workload::FaultKind;

/// The result of `bench run`. `docs/benchmarks.md` defines the fields.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub size: &'static str,
    pub seed: u64,
    pub passed: bool,
    pub failed_limits: Vec<String>,
    pub skipped_keys: Vec<String>,
    pub violation_count: u64,
    pub offered_events_per_second: f64,
    #[serde(flatten)]
    pub cost: CostFigures,
    #[serde(flatten)]
    pub latency: LatencyFigures,
    #[serde(flatten)]
    pub recovery: RecoveryFigures,
    pub violations: Violations,
    /// Nodes that exited, were unreachable or were behind at the end.
    pub node_problems: Vec<String>,
    pub external_faults: Vec<ObservedFault>,
    pub failure_counts: BTreeMap<String, u64>,
    pub operation_counts: BTreeMap<String, u64>,
    pub model: TrafficProfile,
    pub start_unix_seconds: f64,
    pub timeline: Vec<TimelineInterval>,
    pub late_counts: BTreeMap<usize, [u64; 3]>,
    pub counters: BTreeMap<String, u64>,
    pub nodes: Vec<NodeUsage>,
}

/// Rates and resource use during the measurement.
#[derive(Clone, Debug, Serialize)]
pub struct CostFigures {
    pub events_per_second: f64,
    pub deliveries_per_second: f64,
    pub deliveries_per_cpu_second: f64,
    pub server_cpu_microseconds_per_delivery: f64,
    pub server_cpu_microseconds_per_event: f64,
    pub server_cores: f64,
    pub generator_cores: f64,
    pub steal_cores: f64,
    pub max_host_steal_cores: f64,
    pub max_node_cores: f64,
    pub busiest_thread_cores: f64,
    pub busiest_thread_node: String,
    pub busiest_thread_name: String,
    pub max_node_memory_mib: f64,
    pub max_node_egress_mbit_per_second: f64,
    pub max_node_disk_mib_per_second: f64,
    pub evidence_transfers_per_node: f64,
}

/// Latencies from the scheduled submit time.
#[derive(Clone, Debug, Serialize)]
pub struct LatencyFigures {
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    pub delivery_p50_ms: f64,
    pub delivery_p99_ms: f64,
    pub worst_organization_delivery_p99_ms: f64,
    pub burst_delivery_p99_ms: f64,
    pub subscription_count: usize,
    pub subscriber_p50_ms: f64,
    pub subscriber_p99_ms: f64,
    pub subscribed_delivery_p99_ms: f64,
    pub revocation_commit_p99_ms: f64,
    pub revocation_enforcement_ms: f64,
    pub max_generator_delay_ms: f64,
}

/// The effects of faults.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryFigures {
    pub valid_commit_fraction: f64,
    pub retry_count: u64,
    pub unanswered_backlog_count: u64,
    pub failover_seconds: f64,
    pub catch_up_seconds: f64,
    pub catch_up_path: Vec<usize>,
    /// `None` if an organization never became current, and 0 without a join.
    pub join_seconds: Option<f64>,
    /// `None` without a control run.
    pub join_commit_p99_ratio: Option<f64>,
}

/// A fault that the operator applied. Times are relative to the start of the warmup.
#[derive(Clone, Debug, Serialize)]
pub struct ObservedFault {
    pub kind: FaultKind,
    pub start_seconds: f64,
    pub end_seconds: f64,
    pub host_indexes: Vec<usize>,
    pub node_count: usize,
}

/// All events that were scheduled in one interval. Only the `healthy` figures omit faulted paths.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineInterval {
    /// Relative to the start of the warmup.
    pub start_seconds: f64,
    pub event_count: u64,
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    pub delivery_p50_ms: f64,
    pub delivery_p99_ms: f64,
    pub delivery_max_ms: f64,
    pub healthy_commit_p99_ms: f64,
    pub healthy_delivery_p99_ms: f64,
}

impl Report {
    /// Merges `parts` and judges them by the model's limits. `control_parts` are those of a run without joins, or empty.
    pub fn build(
        model: &Model,
        parts: &[PartResult],
        control_parts: &[PartResult],
    ) -> Result<Self> {
        let (workload, mut load) = (&model.workload, merge_loads(model, parts)?);
        let control_load =
            (!control_parts.is_empty()).then(|| merge_loads(model, control_parts)).transpose()?;
        let surplus_count =
            load.unexplained_entry_count.saturating_sub(load.unresolved_event_count);
        load.violations.record(ViolationKind::DuplicateCommits, surplus_count, || {
            format!("the logs hold {surplus_count} entries more than all submissions that can have committed")
        });
        let mut counters = BTreeMap::new();
        parts.iter().for_each(|part| results::add_counts(&mut counters, &part.counters));
        let external_faults = load.external_faults.iter().flatten().map(|fault| ObservedFault {
            kind: fault.kind,
            start_seconds: to_seconds(fault.interval.start),
            end_seconds: to_seconds(fault.interval.end),
            host_indexes: fault.host_indexes.clone(),
            node_count: fault.nodes.len(),
        });
        let mut report = Self {
            external_faults: external_faults.collect(),
            workload: workload.common.name.clone(),
            size: workload.size.get_name(),
            seed: workload.common.seed,
            passed: false,
            failed_limits: Vec::new(),
            skipped_keys: workload.skipped_keys.clone(),
            violation_count: load.violations.count_all(),
            offered_events_per_second: workload.scale.events_per_second,
            cost: CostFigures::compute(model, parts, &load),
            latency: LatencyFigures::compute(&load),
            recovery: RecoveryFigures::compute(model, &load, control_load.as_ref()),
            timeline: build_timeline(&load),
            late_counts: load.late_counts,
            violations: load.violations,
            node_problems: parts
                .iter()
                .flat_map(|part| part.exited_nodes.clone())
                .chain(load.convergence_problems)
                .collect(),
            failure_counts: load.failure_counts,
            operation_counts: load.operation_counts,
            model: TrafficProfile::compute(model),
            start_unix_seconds: parts[0].start_unix_seconds,
            counters,
            nodes: parts.iter().flat_map(|part| part.nodes.clone()).collect(),
        };
        report.failed_limits = limits::list_failed_limits(model, &report);
        report.passed = report.failed_limits.is_empty() && report.skipped_keys.is_empty();
        Ok(report)
    }
}

/// The results of hosts without a generator may be missing, because those machines may have been lost.
fn merge_loads(model: &Model, parts: &[PartResult]) -> Result<LoadResult> {
    let (mut load, mut host_indexes) = (LoadResult::default(), BTreeSet::new());
    let fingerprint = model.workload.compute_fingerprint();
    for part in parts {
        ensure!(
            part.workload_fingerprint == fingerprint,
            "the result of host {} is of another workload, size, seed or rate",
            part.host_index
        );
        ensure!(
            host_indexes.insert(part.host_index),
            "two results are of host {}",
            part.host_index
        );
        part.load.iter().for_each(|part_load| load.merge(part_load));
    }
    let (covered_count, expected_count) =
        (load.organization_count, model.schedule.final_organization_count);
    ensure!(
        covered_count == expected_count,
        "the results cover {covered_count} of {expected_count} organizations; a generator's result is missing"
    );
    Ok(load)
}

/// Returns the quotient, or 0 if `divisor` is 0.
fn divide_or_zero(dividend: f64, divisor: f64) -> f64 {
    if divisor == 0.0 { 0.0 } else { dividend / divisor }
}

fn to_seconds(duration: Micros) -> f64 {
    duration as f64 / 1e6
}

impl CostFigures {
    fn compute(model: &Model, parts: &[PartResult], load: &LoadResult) -> Self {
        let (seconds, nodes) =
            (model.workload.scale.measurement_seconds, parts.iter().flat_map(|part| &part.nodes));
        let find_maximum =
            |get_value: fn(&NodeUsage) -> f64| nodes.clone().map(get_value).fold(0.0, f64::max);
        let sum_parts =
            |get_value: fn(&PartResult) -> f64| parts.iter().map(get_value).sum::<f64>();
        let cpu_seconds: f64 = nodes.clone().map(|node| node.cpu_seconds).sum();
        let get_thread_cores = |node: &NodeUsage| node.busiest_thread.cores;
        let busiest_node = nodes
            .clone()
            .max_by(|left, right| get_thread_cores(left).total_cmp(&get_thread_cores(right)));
        let busiest_node = busiest_node.cloned().unwrap_or_default();
        Self {
            events_per_second: load.event_count as f64 / seconds,
            deliveries_per_second: load.delivery_count as f64 / seconds,
            deliveries_per_cpu_second: divide_or_zero(load.delivery_count as f64, cpu_seconds),
            server_cpu_microseconds_per_delivery: divide_or_zero(
                cpu_seconds * 1e6,
                load.delivery_count as f64,
            ),
            server_cpu_microseconds_per_event: divide_or_zero(
                cpu_seconds * 1e6,
                load.event_count as f64,
            ),
            server_cores: cpu_seconds / seconds,
            generator_cores: sum_parts(|part| part.generator_cpu_seconds) / seconds,
            steal_cores: sum_parts(|part| part.steal_cores),
            max_host_steal_cores: parts.iter().map(|part| part.steal_cores).fold(0.0, f64::max),
            max_node_cores: find_maximum(|node| node.cpu_seconds) / seconds,
            busiest_thread_cores: busiest_node.busiest_thread.cores,
            busiest_thread_node: busiest_node.name,
            busiest_thread_name: busiest_node.busiest_thread.name,
            max_node_memory_mib: find_maximum(|node| node.peak_memory_mib),
            max_node_egress_mbit_per_second: find_maximum(|node| node.egress_bytes as f64 * 8e-6)
                / seconds,
            max_node_disk_mib_per_second: find_maximum(|node| {
                node.disk_bytes as f64 / f64::from(1 << 20)
            }) / seconds,
            evidence_transfers_per_node: divide_or_zero(
                sum_parts(|part| part.evidence_received_count as f64),
                sum_parts(|part| part.evidence_new_count as f64),
            ),
        }
    }
}

impl LatencyFigures {
    fn compute(load: &LoadResult) -> Self {
        let (mut deliveries, by_receiver) =
            (LatencyHistogram::default(), load.delivery_latencies_by_receiver.values());
        by_receiver.clone().for_each(|latencies| deliveries.merge(latencies));
        Self {
            commit_p50_ms: load.commit_latencies.get_quantile_ms(0.5),
            commit_p99_ms: load.commit_latencies.get_quantile_ms(0.99),
            delivery_p50_ms: deliveries.get_quantile_ms(0.5),
            delivery_p99_ms: deliveries.get_quantile_ms(0.99),
            worst_organization_delivery_p99_ms: by_receiver
                .map(|latencies| latencies.get_quantile_ms(0.99))
                .fold(0.0, f64::max),
            burst_delivery_p99_ms: load.burst_delivery_latencies.get_quantile_ms(0.99),
            subscription_count: load.subscription_count,
            subscriber_p50_ms: load.subscriber_latencies.get_quantile_ms(0.5),
            subscriber_p99_ms: load.subscriber_latencies.get_quantile_ms(0.99),
            subscribed_delivery_p99_ms: load.subscribed_delivery_latencies.get_quantile_ms(0.99),
            revocation_commit_p99_ms: load.revocation_commit_latencies.get_quantile_ms(0.99),
            revocation_enforcement_ms: load.revocation_enforcement as f64 / 1000.0,
            max_generator_delay_ms: load.max_dispatch_delay as f64 / 1000.0,
        }
    }
}

impl RecoveryFigures {
    fn compute(model: &Model, load: &LoadResult, control_load: Option<&LoadResult>) -> Self {
        let valid_count = load.valid_commit_count + load.failure_counts.values().sum::<u64>();
        let joins = model.schedule.list_faults(FaultKind::ServerJoin);
        let joiner_count = joins.clone().map(|fault| fault.joining_organizations.len()).sum();
        let join_duration = (0..joiner_count).try_fold(0, |longest: Micros, index| {
            Some(longest.max((*load.join_durations.get(index)?)?))
        });
        let compute_join_p99 = |load: &LoadResult| {
            let mut latencies = LatencyHistogram::default();
            for interval in joins.clone().map(|fault| &fault.interval) {
                let end = join_duration.map_or(model.schedule.drain_end, |duration| {
                    interval.end.max(interval.start + duration)
                });
                latencies.merge(&load.join_commit_series.combine_intervals(interval.start, end));
            }
            latencies.get_quantile_ms(0.99)
        };
        Self {
            valid_commit_fraction: divide_or_zero(
                load.valid_commit_count as f64,
                valid_count as f64,
            ),
            retry_count: load.retry_count,
            unanswered_backlog_count: load.unanswered_backlog_count,
            failover_seconds: to_seconds(
                load.first_events_after_crash
                    .values()
                    .map(|(start, end)| end - start)
                    .max()
                    .unwrap_or(0),
            ),
            catch_up_seconds: to_seconds(load.catch_up_duration),
            catch_up_path: load.catch_up_path.clone(),
            join_seconds: join_duration.map(to_seconds),
            join_commit_p99_ratio: control_load
                .map(|control| divide_or_zero(compute_join_p99(load), compute_join_p99(control))),
        }
    }
}

fn build_timeline(load: &LoadResult) -> Vec<TimelineInterval> {
    let empty = LatencyHistogram::default();
    let summarize = |(index, commits): (usize, &LatencyHistogram)| {
        let deliveries = load.delivery_series.0.get(index).unwrap_or(&empty);
        let compute_p99 =
            |series: &LatencySeries| series.0.get(index).unwrap_or(&empty).get_quantile_ms(0.99);
        TimelineInterval {
            start_seconds: to_seconds(index as Micros * SERIES_INTERVAL),
            event_count: commits.get_count(),
            commit_p50_ms: commits.get_quantile_ms(0.5),
            commit_p99_ms: commits.get_quantile_ms(0.99),
            delivery_p50_ms: deliveries.get_quantile_ms(0.5),
            delivery_p99_ms: deliveries.get_quantile_ms(0.99),
            delivery_max_ms: deliveries.get_quantile_ms(1.0),
            healthy_commit_p99_ms: compute_p99(&load.healthy_commit_series),
            healthy_delivery_p99_ms: compute_p99(&load.healthy_delivery_series),
        }
    };
    load.commit_series.0.iter().enumerate().map(summarize).collect()
}
