//! P2: no token names two commits, and none of a lost commit is accepted.

use foldhash::HashMap;
use realmlog_protocol::{Cursor, EventId, RealmId};

use super::{HistoryIndex, Report, check_rule};
use crate::history::{ReadEvent, Record};

/// A generation's offset is a multiple of this. No run reaches it with its commit numbers.
const OFFSET_UNIT: u64 = 1_000_000;
/// The lowest offset.
const MIN_OFFSET: u64 = 5_000 * OFFSET_UNIT;

fn convert_commit(token: u64) -> u64 {
    if token < MIN_OFFSET { token } else { token % OFFSET_UNIT }
}

fn convert_cursor(token: Cursor) -> Cursor {
    Cursor { commit_number: convert_commit(token.commit_number), ..token }
}

/// Replaces each token in `records` with the position that it names.
pub fn convert_tokens(records: &mut [Record]) {
    let convert_events = |events: &mut [ReadEvent]| {
        events.iter_mut().for_each(|event| event.cursor = convert_cursor(event.cursor))
    };
    for record in records {
        match record {
            Record::FinalLog { events, .. } => convert_events(events),
            Record::Read(read) => {
                convert_events(&mut read.events);
                read.after = read.after.map(convert_cursor);
                read.through = read.through.map(convert_cursor);
                read.min_commit = read.min_commit.map(convert_commit);
                for record in read.records.iter_mut().flat_map(|(_, records)| records) {
                    let token = Cursor::from_record_version(record.version);
                    record.version = convert_cursor(token).to_record_version();
                }
            }
            _ => {}
        }
    }
}

/// Judges the history as it was recorded, with its tokens and its lost commits.
pub fn check_tokens(history: &HistoryIndex, report: &mut Report) {
    let mut losses = history.records.iter().filter_map(|record| match record {
        Record::StationLoss(loss) => Some(loss.interval.end),
        _ => None,
    });
    // Without a loss, the rules on the final log imply those below.
    let Some(first_loss_time) = losses.next() else { return };
    // Per commit token, the timestamp of its commit.
    let mut timestamps = HashMap::<(RealmId, u64), u64>::default();
    let mut event_ids = HashMap::<(RealmId, Cursor), EventId>::default();
    for (realm, event) in list_events(history) {
        let key = (realm, event.cursor.commit_number);
        check_rule!(
            report,
            "P2 reused_token",
            *timestamps.entry(key).or_insert(event.timestamp) == event.timestamp
                && *event_ids.entry((realm, event.cursor)).or_insert(event.id) == event.id,
            "the cursor {} of realm {realm} names two commits, one with event {}",
            event.cursor,
            event.id
        );
    }
    let mut final_timestamps = HashMap::default();
    for record in history.records {
        let Record::FinalLog { realm, events } = record else { continue };
        for event in events {
            let number = convert_commit(event.cursor.commit_number);
            final_timestamps.insert((*realm, number), event.timestamp);
        }
    }
    for read in history.list_reads().filter(|read| read.interval.end > first_loss_time) {
        let is_final = |token: u64, timestamp: u64| {
            final_timestamps.get(&(read.realm, convert_commit(token))) == Some(&timestamp)
        };
        let Some(event) = read.events.last() else { continue };
        let tokens = read.after.map(|cursor| cursor.commit_number).into_iter();
        // A read that returns a later commit of the final log has treated the token as one of it.
        for token in tokens.chain(read.min_commit) {
            let is_lost =
                timestamps.get(&(read.realm, token)).is_some_and(|it| !is_final(token, *it));
            check_rule!(
                report,
                "P2 lost_token_accepted",
                !is_lost
                    || convert_commit(event.cursor.commit_number) < convert_commit(token)
                    || !is_final(event.cursor.commit_number, event.timestamp),
                "{} continued from the lost commit {token} of realm {} to {} ({:?})",
                history.get_node_name(read.node),
                read.realm,
                event.cursor,
                read.interval
            );
        }
    }
}

fn list_events<'a>(history: &HistoryIndex<'a>) -> impl Iterator<Item = (RealmId, &'a ReadEvent)> {
    history.records.iter().flat_map(|record| {
        let (realm, events) = match record {
            Record::Read(read) => (read.realm, &read.events[..]),
            Record::FinalLog { realm, events } => (*realm, &events[..]),
            _ => (RealmId::ZERO, &[][..]),
        };
        events.iter().map(move |event| (realm, event))
    })
}
