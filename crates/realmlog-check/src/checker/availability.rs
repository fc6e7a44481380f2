//! P4: nothing succeeds without a majority, and every node catches up after a heal.

use foldhash::HashMap;
use realmlog_protocol::{OrganizationId, RealmId};

use super::log_model::Logs;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Interval, NodeIndex, Record, SECOND, Time};

const MAX_CATCH_UP_TIME: Time = 30 * SECOND;

pub fn check_availability(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    check_rule!(report, "liveness no_final_log", !logs.is_empty(), "the history has no final log");
    for record in history.records {
        match record {
            Record::Failure { message } => {
                report.add_violation("liveness failure", message.clone())
            }
            Record::Realm { realm, .. } => check_rule!(
                report,
                "liveness no_final_log",
                logs.contains_key(realm),
                "the history has no final log of realm {realm}"
            ),
            Record::MajorityLost { organization, interval } => {
                check_outage(history, *organization, *interval, report);
            }
            Record::Healed { time } => check_catch_up(history, *time, report),
            Record::LeaderKilled { organization, time } => {
                report.failover_seconds.extend(measure_failover(history, *organization, *time));
            }
            _ => {}
        }
    }
}

fn convert_to_seconds(time: Time) -> f64 {
    (time / 1_000) as f64 / 1e3
}

fn check_outage(
    history: &HistoryIndex,
    organization: OrganizationId,
    outage: Interval,
    report: &mut Report,
) {
    let is_own = |grant| history.get_grant_organization(grant) == organization;
    let commits = history
        .list_receipts()
        .filter(|(_, event, receipt)| is_own(event.grant) || receipt.station == Some(organization))
        .map(|(request, event, _)| {
            ("an event", Interval { start: event.signed_at, ..request.interval })
        });
    let reads = history.list_reads().filter(|read| is_own(read.grant));
    let grants = history.grants.values().filter(|grant| is_own(grant.id));
    let operations = commits
        .chain(reads.map(|read| ("a read", read.interval)))
        .chain(grants.map(|grant| ("a grant", grant.interval)));
    for (operation, interval) in operations {
        check_rule!(
            report,
            "P4 success_without_majority",
            !outage.contains(interval),
            "organization {organization} had no majority, but {operation} succeeded in {interval:?}"
        );
    }
}

/// Returns the commit that each node must reach in each realm after a heal at `healed_at`.
fn list_targets(history: &HistoryIndex, healed_at: Time) -> HashMap<(NodeIndex, RealmId), u64> {
    let mut confirmed_heads = HashMap::<RealmId, u64>::default();
    for (request, event, receipt) in history.list_receipts() {
        if request.interval.end <= healed_at {
            let head = confirmed_heads.entry(event.realm).or_default();
            *head = receipt.cursor.commit_number.max(*head);
        }
    }
    let mut targets = HashMap::default();
    for record in history.records {
        if let Record::Realm { realm, organizations, time } = record
            && *time <= healed_at
            && let Some(head) = confirmed_heads.get(realm)
        {
            let is_member = |node: &NodeIndex| {
                let organization = history.get_node_organization(*node);
                organizations.contains(&organization)
                    && !history.exemptions.is_diverged(organization, *realm, healed_at)
            };
            targets.extend(
                (0..history.nodes.len()).filter(is_member).map(|node| ((node, *realm), *head)),
            );
        }
    }
    targets
}

fn check_catch_up(history: &HistoryIndex, healed_at: Time, report: &mut Report) {
    let targets = list_targets(history, healed_at);
    let mut delays = HashMap::default();
    for record in history.records {
        let Record::Heads { node, interval, heads } = record else { continue };
        for (realm, head) in heads.iter().filter(|_| interval.start >= healed_at) {
            if targets.get(&(*node, *realm)).is_some_and(|target| head.commit_number >= *target) {
                delays.entry((*node, *realm)).or_insert(interval.end.saturating_sub(healed_at));
            }
        }
    }
    for (&(node, realm), target) in &targets {
        let delay = delays.get(&(node, realm)).copied();
        let seconds = delay.map(convert_to_seconds);
        report.max_catch_up_seconds = report.max_catch_up_seconds.max(seconds.unwrap_or_default());
        check_rule!(
            report,
            "P4 slow_catch_up",
            delay.is_some_and(|delay| delay <= MAX_CATCH_UP_TIME),
            "after the heal at {} s, {} reached commit {target} of realm {realm} {}",
            convert_to_seconds(healed_at),
            history.get_node_name(node),
            seconds.map_or("at no time".to_owned(), |seconds| format!("in {seconds} s"))
        );
    }
}

fn measure_failover(
    history: &HistoryIndex,
    station: OrganizationId,
    killed_at: Time,
) -> Option<f64> {
    let receipts = history.list_receipts().filter(|(_, event, receipt)| {
        event.signed_at > killed_at
            && receipt.station == Some(station)
            && history.get_grant_organization(event.grant) != station
    });
    let resumed_at = receipts.map(|(request, ..)| request.interval.end).min()?;
    Some(convert_to_seconds(resumed_at.saturating_sub(killed_at)))
}
