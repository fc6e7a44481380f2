//! P6: readers get exactly the events of their circles, and nodes hold no other circle's bodies.

use foldhash::HashSet;
use realmlog_client::EventOrder;
use realmlog_protocol::{Cursor, Permission, Role};

use super::log_model::{LogEntry, LogModel, Logs, RolePeriod};
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Read, ReadFilter, Record};

pub fn check_disclosures(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    for record in history.records {
        match record {
            Record::Read(read) if logs.contains_key(&read.realm) => {
                check_read(history, read, &logs[&read.realm], report);
            }
            Record::BodiesOnDisk { node, serial_numbers, .. } => {
                let (name, organization) = &history.nodes[*node];
                let messages = history.list_messages(serial_numbers);
                let circles: HashSet<_> = messages.map(|sent| (sent.realm, sent.circle)).collect();
                for (realm, circle) in circles {
                    check_rule!(
                        report,
                        "P6 body_on_foreign_disk",
                        logs.get(&realm).is_none_or(|log| log.was_entitled(*organization, circle)),
                        "the files of {name} hold a body of circle {circle}"
                    );
                }
            }
            Record::BodyCount { node, realm, body_count } if logs.contains_key(realm) => {
                let ((name, organization), log) = (&history.nodes[*node], &logs[realm]);
                let mut circles: HashSet<_> =
                    log.entries.iter().map(|entry| entry.circle).collect();
                circles.retain(|circle| log.was_entitled(*organization, *circle));
                let bodies =
                    log.entries.iter().filter(|entry| entry.sent.content_checksum.is_some());
                let max_count = bodies.filter(|entry| circles.contains(&entry.circle)).count();
                check_rule!(
                    report,
                    "P6 excess_bodies",
                    *body_count <= max_count as u64,
                    "{name} holds {body_count} bodies of realm {realm}, but was entitled to {max_count}"
                );
            }
            _ => {}
        }
    }
}

fn check_read(history: &HistoryIndex, read: &Read, log: &LogModel, report: &mut Report) {
    let (grant, name, realm) =
        (history.grants[&read.grant], history.get_node_name(read.node), read.realm);
    let is_readable = |circle, is_in_force: &dyn Fn(&RolePeriod) -> bool| {
        log.is_in_scope(grant, realm, circle, Permission::Read)
            && log.list_periods(circle, grant.person, Role::Reader).any(is_in_force)
    };
    let reflected_commit = history.served_commits.get_reflected_commit(read);
    if let Some(circle) = read.records.as_ref().map(|(circle, _)| *circle).or(read.filter.circle) {
        check_rule!(
            report,
            "P6 read_by_outsider",
            is_readable(circle, &|period| covers_commit(period, reflected_commit)),
            "{name} listed the records or events of circle {circle} to grant {} ({:?})",
            grant.id,
            read.interval
        );
    }
    for entry in read.events.iter().filter_map(|event| log.find_entry(event.id)) {
        check_rule!(
            report,
            "P2 unselected_event",
            is_selected(history, &read.filter, entry),
            "{name} served {} of realm {realm} for {:?}",
            entry.read.cursor,
            read.filter
        );
        check_rule!(
            report,
            "P6 read_by_outsider",
            is_readable(entry.circle, &|period| may_cover_read(
                period,
                read,
                entry,
                reflected_commit
            )),
            "{name} served {} of realm {realm} to grant {}, which may not read its circle ({:?})",
            entry.read.cursor,
            grant.id,
            read.interval
        );
    }
    let received: HashSet<_> = read.events.iter().map(|event| event.id).collect();
    let range = log.list_range(read.after, read.through);
    // Any other count would depend on which hidden events match the filter.
    let skipped_count = range.iter().filter(|entry| !received.contains(&entry.sent.id)).count();
    check_rule!(
        report,
        "P6 revealing_count",
        read.skipped_count.is_none_or(|count| count == skipped_count as u64),
        "{name} counted {:?} skipped events in realm {realm} for {:?}, expected {skipped_count}",
        read.skipped_count,
        read.filter
    );
    check_rule!(
        report,
        "P6 revealing_cursor",
        has_public_cursor(read),
        "{name} ended a page of realm {realm} for {:?} at the range {:?} to {:?}, expected its last event",
        read.filter,
        read.after,
        read.through
    );
    for entry in range.iter().filter(|entry| is_selected(history, &read.filter, entry)) {
        check_rule!(
            report,
            "P2 omitted_event",
            received.contains(&entry.sent.id)
                || !is_readable(entry.circle, &|period| must_cover_read(period, read, entry)),
            "{name} omitted {} of realm {realm} for grant {} ({:?})",
            entry.read.cursor,
            grant.id,
            read.interval
        );
    }
}

/// A page with more to come ends at its last event, or where it began. Any other cursor would show where
/// a search had stopped among hidden events.
fn has_public_cursor(read: &Read) -> bool {
    let get_version = |cursor: Option<Cursor>| cursor.map(Cursor::to_record_version);
    match (read.continuation, read.events.first().zip(read.events.last())) {
        (None, _) => true,
        (Some(EventOrder::Oldest), Some((_, last))) => read.through == Some(last.cursor),
        (Some(EventOrder::Newest), Some((first, _))) => {
            get_version(read.after) == first.cursor.to_record_version().checked_sub(1)
        }
        // No cursor precedes the genesis.
        (Some(_), None) => read.after.unwrap_or_default() == read.through.unwrap_or_default(),
    }
}

fn is_selected(history: &HistoryIndex, filter: &ReadFilter, entry: &LogEntry) -> bool {
    filter.circle.is_none_or(|circle| circle == entry.circle)
        && filter.author.is_none_or(|author| author == history.grants[&entry.sent.grant].person)
        && filter
            .action
            .map_or(entry.sent.is_listed(), |action| action == entry.sent.action.get_filter())
        && filter.since.is_none_or(|since| entry.read.timestamp >= since)
        && filter.until.is_none_or(|until| entry.read.timestamp < until)
}

/// A page is judged at its head. A subscription is judged at an unreported head, which is at or
/// after the entry's commit and `reflected_commit`, and holds no event signed after its end.
fn may_cover_read(
    period: &RolePeriod,
    read: &Read,
    entry: &LogEntry,
    reflected_commit: u64,
) -> bool {
    match read.head {
        Some(head) => covers_commit(period, head.commit_number),
        None => {
            let min_head = reflected_commit.max(entry.read.cursor.commit_number);
            period.start.signed_at <= read.interval.end
                && period.end.is_none_or(|end| end.commit_number > min_head)
        }
    }
}

fn must_cover_read(period: &RolePeriod, read: &Read, entry: &LogEntry) -> bool {
    match read.head {
        Some(head) => covers_commit(period, head.commit_number),
        None => {
            period.start.commit_number <= entry.read.cursor.commit_number
                && period.end.is_none_or(|end| end.signed_at > read.interval.end)
        }
    }
}

fn covers_commit(period: &RolePeriod, commit_number: u64) -> bool {
    period.start.commit_number <= commit_number
        && period.end.is_none_or(|end| end.commit_number > commit_number)
}
