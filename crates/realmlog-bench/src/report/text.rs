//! The report as text for a terminal.

use std::fmt;

use super::Report;

/// The most violations and node problems that the text shows.
const MAX_DETAIL_COUNT: usize = 20;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cost, latency, recovery, .. } = self;
        let verdict = if self.passed { "passed" } else { "FAILED" };
        write!(
            formatter,
            "{} ({}, seed {}): {verdict}",
            self.workload.escape_debug(),
            self.size,
            self.seed
        )?;
        let join = recovery
            .join_seconds
            .map_or("never completed".into(), |seconds| format!("{seconds:.2} s"));
        let join_ratio = recovery
            .join_commit_p99_ratio
            .map(|ratio| format!(", commit p99 {ratio:.2} times the control run's"));
        let subscribers = (latency.subscription_count > 0).then(|| {
            format!(
                "p50 {:.1} ms, p99 {:.1} ms; delivery of the same events: p99 {:.1} ms",
                latency.subscriber_p50_ms,
                latency.subscriber_p99_ms,
                latency.subscribed_delivery_p99_ms
            )
        });
        let rows = [
            ("Failed limits", self.failed_limits.join(", ")),
            ("Skipped keys", self.skipped_keys.join(", ").escape_debug().to_string()),
            ("Violations", self.violation_count.to_string()),
            (
                "Throughput",
                format!(
                    "{:.0} events/s, {:.0} deliveries/s",
                    cost.events_per_second, cost.deliveries_per_second
                ),
            ),
            (
                "Committed",
                format!(
                    "{:.4}% of valid events, {} retries",
                    recovery.valid_commit_fraction * 100.0,
                    recovery.retry_count
                ),
            ),
            (
                "Not committed",
                self.failure_counts
                    .iter()
                    .map(|(code, count)| format!("{count} {code}"))
                    .collect::<Vec<_>>()
                    .join(", "),
            ),
            (
                "Commit",
                format!("p50 {:.1} ms, p99 {:.1} ms", latency.commit_p50_ms, latency.commit_p99_ms),
            ),
            (
                "Delivery",
                format!(
                    "p50 {:.1} ms, p99 {:.1} ms",
                    latency.delivery_p50_ms, latency.delivery_p99_ms
                ),
            ),
            ("Worst receiver", format!("p99 {:.1} ms", latency.worst_organization_delivery_p99_ms)),
            ("Burst delivery", format!("p99 {:.1} ms", latency.burst_delivery_p99_ms)),
            ("Subscribers", subscribers.unwrap_or_default()),
            (
                "Revocation",
                format!(
                    "commit p99 {:.1} ms, enforced within {:.1} ms",
                    latency.revocation_commit_p99_ms, latency.revocation_enforcement_ms
                ),
            ),
            (
                "Recovery",
                format!(
                    "failover {:.2} s, catch-up {:.2} s",
                    recovery.failover_seconds, recovery.catch_up_seconds
                ),
            ),
            (
                "Join",
                if recovery.join_seconds == Some(0.0) {
                    String::new()
                } else {
                    join + &join_ratio.unwrap_or_default()
                },
            ),
            (
                "Server CPU",
                format!(
                    "{:.1} cores, {:.0} deliveries per CPU-second, {:.1} us per event",
                    cost.server_cores,
                    cost.deliveries_per_cpu_second,
                    cost.server_cpu_microseconds_per_event
                ),
            ),
            (
                "Busiest node",
                format!(
                    "{:.2} cores, {:.0} MiB, {:.0} Mbit/s egress, {:.1} MiB/s disk",
                    cost.max_node_cores,
                    cost.max_node_memory_mib,
                    cost.max_node_egress_mbit_per_second,
                    cost.max_node_disk_mib_per_second
                ),
            ),
            (
                "Busiest thread",
                format!(
                    "{:.2} cores: {} of {}",
                    cost.busiest_thread_cores,
                    cost.busiest_thread_name.escape_debug(),
                    cost.busiest_thread_node.escape_debug()
                ),
            ),
            ("Steal time", format!("{:.2} cores", cost.steal_cores)),
            ("Evidence", format!("{:.2} transfers per node", cost.evidence_transfers_per_node)),
            (
                "Generator",
                format!(
                    "{:.1} cores, at most {:.1} ms behind schedule",
                    cost.generator_cores, latency.max_generator_delay_ms
                ),
            ),
        ];
        for (label, value) in rows.iter().filter(|(_, value)| !value.is_empty()) {
            write!(formatter, "\n  {label:<15} {value}")?;
        }
        self.violations
            .examples
            .iter()
            .chain(&self.node_problems)
            .take(MAX_DETAIL_COUNT)
            .try_for_each(|detail| write!(formatter, "\n  - {detail}"))
    }
}
