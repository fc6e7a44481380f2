//! Judges a history against the promises.
//!
//! The checker takes only data types from `realmlog-protocol`. Its rules are written from the
//! documentation, and it calls nothing that servers use to reach a verdict.

mod agreement;
mod authority;
mod availability;
mod bodies;
mod confidentiality;
mod expiry;
mod index;
mod log_model;
mod lost_history;
mod outcomes;
mod policy_model;
mod record_model;
mod served_order;
#[cfg(test)]
mod tests;
mod tokens;
mod transactions;
mod transfers;
mod voters;

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;

use self::index::HistoryIndex;
use crate::history::{Answer, Read, Record};

/// Further violations of a rule are only counted.
const MAX_EXAMPLES_PER_RULE: usize = 3;

/// The verdict on a history, and how much the history exercised.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub committed_event_count: usize,
    /// The number of faults by kind.
    pub faults: BTreeMap<String, u64>,
    pub violation_count: u64,
    /// The violations by rule. A rule's name starts with its promise.
    pub violations: BTreeMap<&'static str, RuleViolations>,
    /// The longest time from a heal until a node had every commit confirmed before it.
    pub max_catch_up_seconds: f64,
    /// Per killed leader, the time until its station confirmed a new event of another organization.
    /// It includes the effect of any overlapping fault.
    pub failover_seconds: Vec<f64>,
    /// The number of answers, reads, committed events and control events by kind.
    pub observations: BTreeMap<String, u64>,
}

#[derive(Debug, Default, Serialize)]
pub struct RuleViolations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Report {
    fn add_violation(&mut self, rule: &'static str, message: String) {
        self.violation_count += 1;
        let violations = self.violations.entry(rule).or_default();
        violations.count += 1;
        if violations.examples.len() < MAX_EXAMPLES_PER_RULE {
            violations.examples.push(message);
        }
    }

    fn add_observations(&mut self, name: &str, count: usize) {
        *self.observations.entry(name.to_owned()).or_default() += count as u64;
    }

    fn count_record(&mut self, record: &Record) {
        if let Record::Fault { kind, .. } = record {
            *self.faults.entry(kind.clone()).or_default() += 1;
        }
        let mut add_count = |name: &str, count: usize| self.add_observations(name, count);
        match record {
            Record::Grant(_) => add_count("grants", 1),
            Record::Revocation { is_committed: true, .. } => add_count("revocations", 1),
            Record::Applied { commits, .. } => add_count("applied_commits", commits.len()),
            Record::Read(Read { records: Some((_, records)), .. }) => {
                add_count("listed_records", records.len())
            }
            Record::Read(read) if read.head.is_some() => {
                add_count("page_events", read.events.len())
            }
            Record::Read(read) => add_count("subscription_events", read.events.len()),
            Record::Request(request) => {
                for (_, answer) in &request.answers {
                    match answer {
                        Answer::Committed(_) => add_count("receipts", 1),
                        Answer::Refused(code, _) => add_count(&format!("refused_{code}"), 1),
                        Answer::Expired => add_count("expired", 1),
                        Answer::Unknown(..) => add_count("unknown", 1),
                    }
                }
            }
            _ => {}
        }
    }
}

/// Adds a violation of `rule` to `report` unless the condition holds.
macro_rules! check_rule {
    ($report:expr, $rule:literal, $condition:expr, $($message:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            $report.add_violation($rule, format!($($message)+));
        }
    }};
}
use check_rule;

/// Applies every rule. Fails only if `records` refers to a node, grant or event that it lacks.
pub fn check_history(records: &[Record]) -> Result<Report> {
    let mut report = Report::default();
    records.iter().for_each(|record| report.count_record(record));
    let (mut records, recorded) = (records.to_vec(), HistoryIndex::build(records)?);
    tokens::check_tokens(&recorded, &mut report);
    tokens::convert_tokens(&mut records);
    let exemptions = lost_history::remove_lost_history(&recorded, &mut records, &mut report);
    let mut history = HistoryIndex::build(&records)?;
    history.exemptions = exemptions;
    let logs = log_model::replay_logs(&history, &mut report);
    report.committed_event_count = logs.values().map(|log| log.entries.len()).sum();
    for entry in logs.values().flat_map(|log| &log.entries) {
        report.add_observations(&format!("committed_{}", entry.sent.action.get_name()), 1);
    }
    agreement::check_commits(&history, &logs, &mut report);
    served_order::check_served_order(&history, &logs, &mut report);
    bodies::check_bodies(&history, &logs, &mut report);
    expiry::check_expiries(&history, &logs, &mut report);
    voters::check_removals(&history, &mut report);
    transactions::check_transactions(&history, &logs, &mut report);
    outcomes::check_requests(&history, &logs, &mut report);
    authority::check_revocations(&history, &logs, &mut report);
    confidentiality::check_disclosures(&history, &logs, &mut report);
    availability::check_availability(&history, &logs, &mut report);
    transfers::check_blocked_transfers(&history, &logs, &mut report);
    Ok(report)
}
