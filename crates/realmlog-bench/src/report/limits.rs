//! Compares a report with the workload's `pass`, `limits` and `expected` tables.

use super::Report;
use crate::model::Model;
use crate::observer::ViolationKind;
use crate::workload::{PassConditions, format_key};

/// Returns the keys of the conditions that `report` fails.
pub(super) fn list_failed_limits(model: &Model, report: &Report) -> Vec<String> {
    let (scale, pass) = (&model.workload.scale, &model.workload.common.pass);
    let (limits, Report { cost, latency, recovery, .. }) = (&scale.limits, report);
    // A limit of 0 does not apply. A figure that could not be measured exceeds any other limit.
    let upper_bounds = [
        ("commit_p99_ms", limits.commit_p99_ms, Some(latency.commit_p99_ms)),
        ("delivery_p99_ms", limits.delivery_p99_ms, Some(latency.delivery_p99_ms)),
        (
            "worst_organization_delivery_p99_ms",
            limits.worst_organization_delivery_p99_ms,
            Some(latency.worst_organization_delivery_p99_ms),
        ),
        (
            "burst_delivery_p99_ms",
            limits.burst_delivery_p99_ms,
            Some(latency.burst_delivery_p99_ms),
        ),
        ("subscriber_p99_ms", limits.subscriber_p99_ms, Some(latency.subscriber_p99_ms)),
        (
            "revocation_enforcement_ms",
            limits.revocation_enforcement_ms,
            Some(latency.revocation_enforcement_ms),
        ),
        ("failover_seconds", limits.failover_seconds, Some(recovery.failover_seconds)),
        ("catch_up_seconds", limits.catch_up_seconds, Some(recovery.catch_up_seconds)),
        ("join_seconds", limits.join_seconds, recovery.join_seconds),
        (
            "join_commit_p99_ratio",
            limits.join_commit_p99_ratio,
            if model.needs_control_run() { recovery.join_commit_p99_ratio } else { Some(0.0) },
        ),
        (
            "evidence_transfers_per_node",
            limits.evidence_transfers_per_node,
            Some(cost.evidence_transfers_per_node),
        ),
        ("node_memory_mib", limits.node_memory_mib, Some(cost.max_node_memory_mib)),
    ];
    let upper_bounds = upper_bounds
        .map(|(key, limit, value)| (key, limit > 0.0 && value.is_none_or(|value| value > limit)));
    let conditions = [
        (
            "min_valid_commit_fraction",
            recovery.valid_commit_fraction < pass.min_valid_commit_fraction,
        ),
        ("unanswered_backlog_count", recovery.unanswered_backlog_count > 0),
        ("node_problems", !report.node_problems.is_empty()),
    ];
    let failed_keys = upper_bounds
        .into_iter()
        .chain(conditions)
        .filter(|(_, has_failed)| *has_failed)
        .map(|(key, _)| key);
    let failed_keys =
        failed_keys.chain(report.model.list_mismatches(&scale.expected)).map(str::to_owned);
    let violations = report
        .violations
        .counts
        .iter()
        .filter(|(kind, count)| **count > get_allowed_count(pass, **kind));
    violations.map(|(kind, _)| format!("max_{}", format_key(kind))).chain(failed_keys).collect()
}

fn get_allowed_count(pass: &PassConditions, kind: ViolationKind) -> u64 {
    match kind {
        ViolationKind::LostCommits => pass.max_lost_commits,
        ViolationKind::ConflictingCommits => pass.max_conflicting_commits,
        ViolationKind::DigestMismatches => pass.max_digest_mismatches,
        ViolationKind::SequenceGaps => pass.max_sequence_gaps,
        ViolationKind::InvalidEventsAccepted => pass.max_invalid_events_accepted,
        ViolationKind::DuplicateCommits => pass.max_duplicate_commits,
        ViolationKind::CommitsWithoutMajority => pass.max_commits_without_majority,
        ViolationKind::UncommittedEventsReportedFinal => pass.max_uncommitted_events_reported_final,
        ViolationKind::InvalidReceipts
        | ViolationKind::WrongBodies
        | ViolationKind::LeakedBodies
        | ViolationKind::PartialTransactions => 0,
    }
}

#[cfg(test)]
mod tests {
    use crate::deployment::NodeUsage;
    use crate::model::create_test_model;
    use crate::report::{LoadResult, PartResult, Report};

    fn build_report(
        change: impl FnOnce(&mut PartResult, &mut LoadResult),
    ) -> anyhow::Result<Report> {
        let model = create_test_model(|_| ());
        let mut part = PartResult {
            workload_fingerprint: model.workload.compute_fingerprint(),
            ..PartResult::default()
        };
        let mut load = LoadResult {
            organization_count: 20,
            valid_commit_count: 1000,
            ..LoadResult::default()
        };
        change(&mut part, &mut load);
        Report::build(&model, &[PartResult { load: Some(load), ..part }], &[])
    }

    #[test]
    fn each_exceeded_limit_fails_the_run_under_its_key() {
        assert!(build_report(|_, load| load.commit_latencies.record(140_000)).unwrap().passed);
        type Change = fn(&mut PartResult, &mut LoadResult);
        let cases: [(&str, Change); 8] = [
            ("commit_p99_ms", |_, load| load.commit_latencies.record(151_000)),
            ("burst_delivery_p99_ms", |_, load| load.burst_delivery_latencies.record(501_000)),
            ("failover_seconds", |_, load| load.record_event_after_crash("0.0", (0, 2_100_000))),
            ("min_valid_commit_fraction", |_, load| {
                load.failure_counts.extend([("timeout".into(), 2)])
            }),
            ("max_duplicate_commits", |_, load| {
                (load.unexplained_entry_count, load.unresolved_event_count) = (3, 2)
            }),
            ("node_problems", |_, load| load.convergence_problems.push("behind".into())),
            ("node_memory_mib", |part, _| {
                part.nodes.push(NodeUsage { peak_memory_mib: 513.0, ..NodeUsage::default() })
            }),
            ("evidence_transfers_per_node", |part, _| {
                (part.evidence_received_count, part.evidence_new_count) = (21, 10)
            }),
        ];
        for (key, change) in cases {
            let report = build_report(change).unwrap();
            assert_eq!((report.passed, report.failed_limits), (false, vec![key.to_owned()]));
        }
    }

    #[test]
    fn results_of_another_workload_or_of_too_few_organizations_are_refused() {
        assert!(build_report(|part, _| part.workload_fingerprint.clear()).is_err());
        assert!(build_report(|_, load| load.organization_count = 19).is_err());
    }
}
