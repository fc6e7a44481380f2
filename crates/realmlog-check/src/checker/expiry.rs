//! P3: an expired grant neither writes nor reads.

use foldhash::HashMap;
use realmlog_protocol::{GrantId, OrganizationId};

use super::index::CLOCK_TOLERANCE;
use super::log_model::Logs;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Interval, Record, Time};

pub fn check_expiries(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    let slow_periods = list_slow_clock_periods(history);
    // Station time may stand still while a clock of the organization is behind.
    let was_expired_throughout = |grant: GrantId, interval: Interval| {
        let mut periods =
            slow_periods.get(&history.get_grant_organization(grant)).into_iter().flatten();
        history.find_expiry(grant).is_some_and(|time| time + CLOCK_TOLERANCE < interval.start)
            && !periods.any(|slow| slow.start <= interval.end && interval.start <= slow.end)
    };
    for entry in logs.values().flat_map(|log| &log.entries) {
        let (id, grant) = (entry.sent.id, entry.sent.grant);
        let end = history.confirmation_times.get(&id).copied().unwrap_or(Time::MAX);
        check_rule!(
            report,
            "P3 commit_after_expiry",
            !was_expired_throughout(grant, Interval { start: entry.sent.signed_at, end }),
            "event {id} at {} was signed after grant {grant} had expired",
            entry.read.cursor
        );
    }
    for read in history.list_reads() {
        let interval = Interval { start: history.find_last_start(read), ..read.interval };
        check_rule!(
            report,
            "P3 read_after_expiry",
            !was_expired_throughout(read.grant, interval),
            "{} served a read in {interval:?} under the expired grant {}",
            history.get_node_name(read.node),
            read.grant
        );
    }
}

fn list_slow_clock_periods(history: &HistoryIndex) -> HashMap<OrganizationId, Vec<Interval>> {
    let mut periods = HashMap::<_, Vec<Interval>>::default();
    for record in history.records {
        match record {
            Record::SlowClock { organization, time } => {
                let period = Interval { start: *time, end: Time::MAX };
                periods.entry(*organization).or_default().push(period);
            }
            Record::Healed { time } => {
                for period in periods.values_mut().flatten() {
                    period.end = period.end.min(*time + CLOCK_TOLERANCE);
                }
            }
            _ => {}
        }
    }
    periods
}
