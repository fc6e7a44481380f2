//! A body is withheld only after a redaction or by retention (P1), and is then erased (P6).

use foldhash::HashMap;
use realmlog_protocol::{Action, OrganizationId};

use super::log_model::{LogEntry, LogModel, Logs};
use super::{HistoryIndex, Report, check_rule};
use crate::history::{ReadBody, Record, Time};

/// Per organization that sets it, `message_retention`.
type Retentions = HashMap<OrganizationId, Time>;

pub fn check_bodies(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    let mut retentions = Retentions::default();
    for record in history.records {
        if let Record::Retention { organization, duration } = record {
            retentions.insert(*organization, *duration);
        }
    }
    for log in logs.values() {
        for entry in &log.entries {
            let (id, body) = (entry.sent.id, entry.read.body);
            check_rule!(
                report,
                "P1 lost_body",
                body != ReadBody::InTransit
                    && is_explained(history, log, entry, body, &retentions, Time::MAX),
                "the final log has {body:?} for event {id} at {}",
                entry.read.cursor
            );
            let post = history.find_misdirected_post(entry.sent);
            let Some(post) = post.and_then(|post| log.find_entry(post.id)) else { continue };
            let (cursor, post_cursor) = (entry.read.cursor, post.read.cursor);
            let is_post_redacted = log
                .find_redaction(post)
                .is_some_and(|other| other.read.cursor < cursor.max(post_cursor));
            // Nothing else can erase an edit in the same wrong circle.
            check_rule!(
                report,
                "P6 misdirected_redaction",
                is_post_redacted && (cursor < post_cursor || log.covers_body(entry)),
                "redaction {id} committed in another circle than its post, and leaves that readable or erases nothing"
            );
        }
    }
    for read in history.list_reads() {
        let Some(log) = logs.get(&read.realm) else { continue };
        let (name, realm) = (history.get_node_name(read.node), read.realm);
        let reflected_commit = history.served_commits.get_reflected_commit(read);
        for event in &read.events {
            let Some(entry) = log.find_entry(event.id) else { continue };
            let (cursor, body) = (event.cursor, event.body);
            check_rule!(
                report,
                "P1 wrong_body",
                is_explained(history, log, entry, body, &retentions, read.interval.end),
                "{name} served {body:?} for {cursor} of realm {realm} ({:?})",
                read.interval
            );
            let redaction = log.find_redaction(entry).map(|redaction| redaction.read.cursor);
            check_rule!(
                report,
                "P6 redacted_body_served",
                !matches!(body, ReadBody::Content(_))
                    || redaction.is_none_or(|redaction| {
                        redaction.commit_number > reflected_commit.max(cursor.commit_number)
                    }),
                "{name} served the body at {cursor} of realm {realm} after its redaction at {redaction:?} ({:?})",
                read.interval
            );
        }
    }
    check_erasures(history, logs, &retentions, report);
}

/// Returns whether a node may answer `body` for `entry` at `time`. A node can lack a body that
/// expired at any organization before it was fetched.
fn is_explained(
    history: &HistoryIndex,
    log: &LogModel,
    entry: &LogEntry,
    body: ReadBody,
    retentions: &Retentions,
    time: Time,
) -> bool {
    let expected = entry.sent.content_checksum;
    match body {
        ReadBody::None => expected.is_none(),
        ReadBody::Content(checksum) => expected == Some(checksum),
        ReadBody::InTransit => expected.is_some(),
        ReadBody::Redacted => log.find_redaction(entry).is_some(),
        ReadBody::Gone if history.exemptions.is_body_lost(entry.sent.id, time) => true,
        ReadBody::Gone => {
            matches!(entry.sent.action, Action::MessagePost | Action::MessageEdit(_))
                && retentions.values().any(|retention| entry.sent.signed_at + retention <= time)
        }
        ReadBody::Malformed => false,
    }
}

fn check_erasures(
    history: &HistoryIndex,
    logs: &Logs,
    retentions: &Retentions,
    report: &mut Report,
) {
    let mut healed_at = 0;
    let mut members = HashMap::default();
    for record in history.records {
        match record {
            Record::Healed { time } => healed_at = *time,
            Record::Realm { realm, organizations, .. } => _ = members.insert(*realm, organizations),
            Record::BodiesOnDisk { node, time, max_erasure_time, serial_numbers } => {
                let (name, organization) = &history.nodes[*node];
                let is_overdue = |entry: &LogEntry, delay: Time| {
                    history.confirmation_times.get(&entry.sent.id).is_some_and(|confirmed_at| {
                        healed_at.max(*confirmed_at) + delay + max_erasure_time < *time
                    })
                };
                for event in history.list_messages(serial_numbers) {
                    let Some(log) = logs.get(&event.realm) else { continue };
                    let Some(entry) = log.find_entry(event.id) else { continue };
                    // A former member receives no later redactions.
                    let is_member =
                        members.get(&event.realm).is_some_and(|list| list.contains(organization));
                    let (cursor, realm) = (entry.read.cursor, event.realm);
                    let redaction = log.find_redaction(entry).filter(|_| is_member);
                    check_rule!(
                        report,
                        "P6 redacted_body_on_disk",
                        !redaction
                            .is_some_and(|other| is_overdue(other, 0) && is_overdue(entry, 0)),
                        "the files of {name} hold the redacted body at {cursor} of realm {realm}"
                    );
                    check_rule!(
                        report,
                        "P6 expired_body_on_disk",
                        !retentions.get(organization).is_some_and(|age| is_overdue(entry, *age)),
                        "the files of {name} hold the expired body at {cursor} of realm {realm}"
                    );
                }
            }
            _ => {}
        }
    }
}
