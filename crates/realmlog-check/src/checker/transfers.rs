//! P4: a transfer that cannot reach its new station leaves the realm writable where it was.

use super::log_model::Logs;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Answer, Record};

pub fn check_blocked_transfers(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    for record in history.records {
        let Record::BlockedTransfer { transfer, interval } = record else { continue };
        let realm = history.events[transfer].realm;
        let Some(log) = logs.get(&realm) else { continue };
        // The new station may have confirmed its copy before it was cut off.
        if log.find_entry(*transfer).is_some() {
            continue;
        }
        let refusals = history.list_answers().filter(|(_, event, answer)| {
            event.id == *transfer
                && matches!(answer, Answer::Refused(code, _) if !code.is_retryable())
        });
        let refused_at = refusals.map(|(request, ..)| request.interval.end).min();
        let entries_before = log.entries.iter().filter(|entry| {
            history.confirmation_times.get(&entry.sent.id).is_some_and(|at| *at <= interval.start)
        });
        let tenure = entries_before.map(|entry| entry.tenure).max();
        let is_writable = history.list_receipts().any(|(request, event, _)| {
            refused_at.is_some_and(|time| time <= event.signed_at)
                && request.interval.end <= interval.end
                && log.find_entry(event.id).is_some_and(|entry| Some(entry.tenure) == tenure)
        });
        report.add_observations("failed_transfers", 1);
        check_rule!(
            report,
            "P4 unwritable_after_failed_transfer",
            is_writable,
            "transfer {transfer} was refused at {refused_at:?}, but the station of realm {realm} confirmed no later event in {interval:?}"
        );
    }
}
