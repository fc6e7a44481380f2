//! P5, and the part of P3 that concerns revoked grants.

use foldhash::HashMap;
use realmlog_protocol::{GrantId, OrganizationId};

use super::index::keep_earliest;
use super::log_model::{LogModel, Logs};
use super::{HistoryIndex, Report, check_rule};
use crate::history::{NodeIndex, Record, SentEvent, Time};

type StorageTimes = HashMap<(GrantId, OrganizationId), Time>;

pub fn check_revocations(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    let mut storage_times = StorageTimes::default();
    for record in history.records {
        match record {
            Record::RevocationStored { grant, stations, time } => {
                for station in stations {
                    keep_earliest(&mut storage_times, (*grant, *station), *time);
                }
            }
            Record::LiveGrants { node, time, grants } => {
                check_live_grants(history, *node, *time, grants, report)
            }
            _ => {}
        }
    }
    logs.values().for_each(|log| check_log(history, log, &storage_times, report));
    for read in history.list_reads() {
        let served_after = history.find_last_start(read);
        check_rule!(
            report,
            "P5 read_after_revocation",
            !history.is_revoked_before(read.grant, served_after),
            "{} served a read after time {served_after} under the revoked grant {}",
            history.get_node_name(read.node),
            read.grant
        );
    }
}

/// Clients do not see admissions. But an entry was admitted and ordered after it was signed, so
/// the signing times of earlier entries are lower bounds for the frontier and the commit time.
fn check_log(
    history: &HistoryIndex,
    log: &LogModel,
    storage_times: &StorageTimes,
    report: &mut Report,
) {
    let mut frontier_times = HashMap::<OrganizationId, Time>::default();
    let mut ordered_after = 0;
    for entry in &log.entries {
        let (SentEvent { id, grant, signed_at, .. }, cursor) = (entry.sent, entry.read.cursor);
        let frontier_time =
            frontier_times.entry(history.get_grant_organization(*grant)).or_default();
        check_rule!(
            report,
            "P5 commit_after_revocation",
            !history.is_revoked_before(*grant, *signed_at),
            "event {id} at {cursor} was signed after the revocation of grant {grant} was confirmed"
        );
        check_rule!(
            report,
            "P3 revoked_at_frontier",
            !history.is_revoked_before(*grant, *frontier_time),
            "event {id} at {cursor} follows an entry admitted after grant {grant} was revoked"
        );
        let station = log.stations.get(entry.tenure).copied().unwrap_or_default();
        let mut stored_at =
            history.list_chain(*grant).filter_map(|link| storage_times.get(&(*link, station)));
        check_rule!(
            report,
            "P5 stored_revocation_ignored",
            stored_at.all(|time| *time >= ordered_after),
            "event {id} was ordered at {cursor} after the station stored the revocation of grant {grant}"
        );
        *frontier_time = (*frontier_time).max(*signed_at);
        ordered_after = ordered_after.max(*signed_at);
    }
}

fn check_live_grants(
    history: &HistoryIndex,
    node: NodeIndex,
    time: Time,
    live_grants: &[GrantId],
    report: &mut Report,
) {
    let (name, organization) = &history.nodes[node];
    for grant in history.grants.values().filter(|grant| grant.person.organization == *organization)
    {
        let (id, is_live) = (grant.id, live_grants.contains(&grant.id));
        check_rule!(
            report,
            "P1 lost_grant",
            is_live || history.may_be_revoked(id) || history.may_be_expired(id, time),
            "{name} does not list the confirmed grant {id}"
        );
        check_rule!(
            report,
            "P1 lost_revocation",
            !is_live || !history.is_revoked_before(id, Time::MAX),
            "{name} lists the revoked grant {id} as live"
        );
    }
}
