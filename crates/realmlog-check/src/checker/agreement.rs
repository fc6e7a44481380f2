//! P1 and P2: all observations of a position are equal, and the final log still has it.

use foldhash::HashMap;
use realmlog_protocol::{Basis, Cursor, Hash, RealmId};

use super::index::CLOCK_TOLERANCE;
use super::log_model::{LogModel, Logs};
use super::{HistoryIndex, Report, check_rule};
use crate::history::{Read, ReadEvent, Record};

pub fn check_commits(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    check_digests(history, logs, report);
    check_commit_hashes(history, report);
    logs.values().for_each(|log| check_final_log(history, log, report));
    for read in history.list_reads() {
        if let Some(log) = logs.get(&read.realm) {
            check_read(history, read, log, report);
        }
    }
}

fn check_digests(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    let mut entry_counts = HashMap::<_, u32>::default();
    for entry in logs.values().flat_map(|log| &log.entries) {
        *entry_counts.entry((entry.sent.realm, entry.read.cursor.commit_number)).or_default() += 1;
    }
    let mut digests = HashMap::default();
    let mut check_commit = |node, realm: RealmId, commit: Basis, entry_count: u32| {
        let (name, number) = (history.get_node_name(node), commit.commit_number);
        let (digest, first_name) =
            *digests.entry((realm, number)).or_insert((commit.state_digest, name));
        check_rule!(
            report,
            "P2 different_digests",
            digest == commit.state_digest,
            "{first_name} and later {name} report different digests for commit {number} of realm {realm}"
        );
        let final_count = entry_counts.get(&(realm, number));
        check_rule!(
            report,
            "P1 lost_commit",
            !logs.contains_key(&realm)
                || final_count.is_some_and(|count| [0, *count].contains(&entry_count)),
            "{name} reported a commit {number} of realm {realm} that the final log lacks"
        );
    };
    for record in history.records {
        match record {
            Record::Applied { node, commits, .. } => {
                commits
                    .iter()
                    .for_each(|&(realm, commit, count)| check_commit(*node, realm, commit, count));
            }
            Record::Heads { node, heads, .. } => {
                heads.iter().for_each(|&(realm, head)| check_commit(*node, realm, head, 0));
            }
            Record::Read(Read { node, realm, head: Some(head), .. }) => {
                check_commit(*node, *realm, *head, 0)
            }
            _ => {}
        }
    }
    for (request, event, receipt) in history.list_receipts() {
        let commit = Basis {
            commit_number: receipt.cursor.commit_number,
            state_digest: receipt.state_digest,
        };
        check_commit(request.node, event.realm, commit, 0);
    }
    for entry in logs.values().flat_map(|log| log.entries.iter().skip(1)) {
        let (basis, ReadEvent { id, cursor, .. }) = (entry.sent.basis, entry.read);
        let observed = digests.get(&(entry.sent.realm, basis.commit_number));
        check_rule!(
            report,
            "P3 wrong_basis",
            basis.commit_number < cursor.commit_number
                && observed.is_none_or(|(digest, _)| *digest == basis.state_digest),
            "the basis of event {id} at {cursor} is not an earlier commit of its realm"
        );
    }
}

fn check_commit_hashes(history: &HistoryIndex, report: &mut Report) {
    let mut hashes = HashMap::<_, Hash>::default();
    for (_, event, receipt) in history.list_receipts() {
        let (realm, number) = (event.realm, receipt.cursor.commit_number);
        let previous = number.checked_sub(1).map(|number| (number, receipt.previous_hash));
        for (number, hash) in previous.into_iter().chain([(number, receipt.commit_hash)]) {
            check_rule!(
                report,
                "P1 fork",
                *hashes.entry((realm, number)).or_insert(hash) == hash,
                "receipts certify two different commits {number} of realm {realm}"
            );
        }
    }
}

fn check_final_log(history: &HistoryIndex, log: &LogModel, report: &mut Report) {
    let mut previous: Option<&ReadEvent> = None;
    for entry in &log.entries {
        let ReadEvent { id, cursor, timestamp, .. } = *entry.read;
        check_rule!(
            report,
            "P2 gap",
            previous.map_or(cursor == Cursor::default(), |previous| is_successor(
                previous.cursor,
                cursor
            )),
            "event {id} at {cursor} does not follow the entry before it"
        );
        let confirmed_at = history.confirmation_times.get(&id);
        let max_timestamp = confirmed_at
            .map_or(u64::MAX, |time| history.start_unix_time_ms + (time + CLOCK_TOLERANCE) / 1_000);
        let min_timestamp = previous.map_or(0, |previous| previous.timestamp);
        check_rule!(
            report,
            "P2 wrong_time",
            (min_timestamp..=max_timestamp).contains(&timestamp),
            "event {id} has time {timestamp}, outside {min_timestamp}..={max_timestamp}"
        );
        previous = Some(entry.read);
    }
}

fn is_successor(previous: Cursor, next: Cursor) -> bool {
    next == Cursor { entry_index: previous.entry_index + 1, ..previous }
        || next == Cursor { commit_number: previous.commit_number + 1, entry_index: 0 }
}

fn check_read(history: &HistoryIndex, read: &Read, log: &LogModel, report: &mut Report) {
    let (name, realm) = (history.get_node_name(read.node), read.realm);
    check_rule!(
        report,
        "P2 stale_read",
        read.head.is_none_or(|head| Some(head.commit_number) >= read.min_commit),
        "{name} served realm {realm} below min_commit {:?}",
        read.min_commit
    );
    if let (Some(head), Some((circle, records))) = (read.head, &read.records) {
        check_rule!(
            report,
            "P2 wrong_records",
            log.records.matches_listing(*circle, head.commit_number, records),
            "{name} listed {records:?} in circle {circle} at commit {}",
            head.commit_number
        );
    }
    let mut previous = read.after;
    for event in &read.events {
        let ReadEvent { id, cursor, .. } = *event;
        check_rule!(
            report,
            "P2 reordered_read",
            previous.replace(cursor) < Some(cursor),
            "{name} repeated or reordered {cursor} of realm {realm}"
        );
        let is_in_log = log.find_entry(id).is_some_and(|entry| {
            (cursor, event.timestamp) == (entry.read.cursor, entry.read.timestamp)
        });
        check_rule!(
            report,
            "P4 uncommitted_read",
            is_in_log,
            "{name} served event {id} at {cursor} of realm {realm}, which differs from the final log"
        );
    }
}
