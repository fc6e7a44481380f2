//! What `realmlog doctor` reports about the station's retention.

use std::time::Duration;

use super::{Finding, Severity};
use crate::config::Period;
use crate::node::Node;
use crate::retention::{Proposal, list_members, read_retention_record};

fn format_period(period_ms: Option<u64>) -> String {
    period_ms.map_or("unlimited".to_owned(), |it| Period(Duration::from_millis(it)).to_string())
}

/// Reports the effective period, and each node whose configuration says otherwise.
pub(super) fn check_retention(node: &Node) -> Vec<Finding> {
    let create_warning = |message| Finding::new("retention", Severity::Warning, message);
    let record = match read_retention_record(node) {
        Ok(Some(record)) => record,
        Ok(None) => return Vec::new(),
        Err(error) => return vec![create_warning(format!("cannot read its record: {error}"))],
    };
    if record.pending_origin.is_some() {
        let indexes = record.list_awaited_nodes(&list_members(node));
        return vec![create_warning(format!(
            "no message expires until the nodes {indexes:?} have reported their message_retention; \
             start, upgrade or remove them"
        ))];
    }
    let period_ms = record.decision.period_ms;
    let period = format_period(period_ms);
    let remaining_ms = period_ms.map_or(0, |period_ms| {
        let first_expiry_time = record.decision.start_time.saturating_add(period_ms);
        first_expiry_time.saturating_sub(node.clock.get_time_ms())
    });
    let mut summary = match (period_ms, remaining_ms.div_ceil(1000)) {
        (None, _) => "the station keeps all messages".to_owned(),
        (_, 0) => format!("the station erases messages after {period}"),
        (_, seconds) => {
            format!("the station erases messages after {period}, and none in the next {seconds} s")
        }
    };
    let delay_seconds = record.decision.compute_delay_ms(node.clock.get_time_ms()) / 1000;
    if delay_seconds > 0 {
        summary += &format!("; downtimes or steps of the clocks add {delay_seconds} s");
    }
    let mut findings = vec![Finding::new("retention", Severity::Ok, summary)];
    let has_only_defaults = record.proposals.values().all(|it| matches!(it, Proposal::Default(_)));
    for (index, proposal) in record.proposals {
        let key = match proposal {
            Proposal::Default(_) if has_only_defaults => "default_message_retention",
            Proposal::Default(_) => continue,
            _ => "storage.message_retention",
        };
        if proposal.get_period_ms() != period_ms {
            let value =
                proposal.get_period_ms().map_or("not set".to_owned(), |it| format_period(Some(it)));
            findings.push(create_warning(format!(
                "{key} is {value} on node {index}, but the station's period is {period}; give all \
                 nodes the same storage.message_retention"
            )));
        }
    }
    findings
}
