//! P2, P3 and P7 for transactions: each is whole in the log and in every read, and a key commits once.

use foldhash::{HashMap, HashSet};
use realmlog_protocol::{AgentId, Hash, Identity, TransactionId};

use super::log_model::{LogEntry, LogModel, Logs};
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Read, Record, SentEvent};

const KEY_LIFETIME_MS: u64 = 24 * 60 * 60 * 1_000;

pub fn check_transactions(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    for log in logs.values() {
        log.entries.chunk_by(is_same_transaction).for_each(|group| check_group(group, report));
        check_keys(history, log, report);
    }
    for record in history.records {
        if let Record::Read(read) = record
            && let Some(log) = logs.get(&read.realm)
        {
            check_read(read, log, report);
        }
    }
}

fn get_transaction_id(entry: &LogEntry) -> Option<TransactionId> {
    entry.sent.transaction.map(|link| link.id)
}

fn is_same_transaction(left: &LogEntry, right: &LogEntry) -> bool {
    get_transaction_id(left) == get_transaction_id(right)
        && left.read.cursor.commit_number == right.read.cursor.commit_number
}

fn check_group(group: &[LogEntry], report: &mut Report) {
    let Some(link) = group[0].sent.transaction else { return };
    let indexes = group.iter().filter_map(|entry| Some(entry.sent.transaction?.index));
    check_rule!(
        report,
        "P3 partial_transaction",
        indexes.clone().eq(0..link.count),
        "the log has the operations {:?} of the {} of transaction {} at {}",
        Vec::from_iter(indexes),
        link.count,
        link.id,
        group[0].read.cursor
    );
    report.add_observations("committed_transactions", 1);
}

/// Returns the actor and idempotency key of `event`, and its fingerprint.
fn get_key(history: &HistoryIndex, event: &SentEvent) -> Option<((Identity, AgentId, Hash), Hash)> {
    let (idempotency, grant) = (event.transaction?.idempotency?, history.grants[&event.grant]);
    Some(((grant.person, grant.agent, idempotency.key), idempotency.fingerprint))
}

fn check_keys(history: &HistoryIndex, log: &LogModel, report: &mut Report) {
    let mut last_uses = HashMap::default();
    for LogEntry { read, sent, .. } in &log.entries {
        let Some((key, _)) = get_key(history, sent) else { continue };
        let previous = last_uses.insert(key, read);
        check_rule!(
            report,
            "P7 repeated_transaction",
            previous.is_none_or(|previous| read.timestamp >= previous.timestamp + KEY_LIFETIME_MS),
            "the idempotency key of event {} at {} was used by {previous:?}",
            read.id,
            read.cursor
        );
    }
}

/// Returns whether `candidates` have another use of the key of `event`, with its fingerprint or with another.
pub fn has_used_key<'a>(
    history: &HistoryIndex,
    candidates: impl Iterator<Item = &'a SentEvent>,
    event: &SentEvent,
    has_same_fingerprint: bool,
) -> bool {
    let Some((key, fingerprint)) = get_key(history, event) else { return false };
    let others = candidates.filter(|other| other.id != event.id);
    others.filter_map(|other| get_key(history, other)).any(|(other_key, other_fingerprint)| {
        other_key == key && (other_fingerprint == fingerprint) == has_same_fingerprint
    })
}

/// Checks that an unfiltered read that shows an operation shows those of the same circle too.
fn check_read(read: &Read, log: &LogModel, report: &mut Report) {
    if read.filter.action.is_some() {
        return;
    }
    let shown_ids = HashSet::from_iter(read.events.iter().map(|event| event.id));
    for shown in [read.events.first(), read.events.last()].into_iter().flatten() {
        let Some(entry) = log.find_entry(shown.id) else { continue };
        let Some(id) = get_transaction_id(entry) else { continue };
        let is_missing = |other: &&LogEntry| {
            get_transaction_id(other) == Some(id)
                && other.circle == entry.circle
                && other.sent.is_listed()
                && Some(other.read.cursor) > read.after
                && !shown_ids.contains(&other.read.id)
        };
        let missing = log.entries.iter().find(is_missing).map(|other| other.read.cursor);
        check_rule!(
            report,
            "P2 partial_transaction_read",
            missing.is_none(),
            "a read shows {} of transaction {id}, but not {missing:?}",
            shown.cursor
        );
    }
}
