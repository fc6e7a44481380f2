//! Replays record writes with their versions and holds (P3), and judges record listings (P2).

use foldhash::HashMap;
use realmlog_protocol::{Action, Actor, CircleId, ExpectedVersion, Hold, RecordKey};

use super::{Report, check_rule};
use crate::history::{ReadEvent, ReadRecord, SentEvent};

const VERSIONS_PER_COMMIT: u64 = 4096;

/// The number of a commit that wrote a record, and the result.
type Change = (u64, Option<ReadRecord>);

/// Per record, its changes in order.
#[derive(Default)]
pub struct RecordModel(HashMap<(CircleId, RecordKey), Vec<Change>>);

impl RecordModel {
    /// Checks and applies the event if it writes or checks a record.
    pub fn apply_event(
        &mut self,
        read: &ReadEvent,
        sent: &SentEvent,
        actor: Actor,
        report: &mut Report,
    ) {
        let (key, expected, override_hold) = match sent.action {
            Action::RecordPut { key, expected, override_hold, .. }
            | Action::RecordDelete { key, expected, override_hold } => {
                (key, expected, Some(override_hold))
            }
            Action::RecordCheck { key, expected } => (key, expected, None),
            _ => return,
        };
        let ReadEvent { id, cursor, timestamp, .. } = *read;
        let changes = self.0.entry((sent.circle, key)).or_default();
        let previous = changes.last().and_then(|(_, record)| *record);
        let actual = previous
            .map_or(ExpectedVersion::Absent, |record| ExpectedVersion::Exact(record.version));
        check_rule!(
            report,
            "P3 version_conflict",
            expected == ExpectedVersion::Any || expected == actual,
            "event {id} at {cursor} expects version {expected:?}, but the record has {actual:?}"
        );
        let Some(override_hold) = override_hold else { return };
        let hold = previous.and_then(|record| record.hold);
        check_rule!(
            report,
            "P3 hold_ignored",
            override_hold
                || hold.is_none_or(|hold| hold.holder == actor || timestamp >= hold.until),
            "event {id} at {cursor} has time {timestamp}, but the record has {hold:?}"
        );
        let next = match sent.action {
            Action::RecordPut { hold_until, .. } => Some(ReadRecord {
                key,
                version: cursor.commit_number * VERSIONS_PER_COMMIT + u64::from(cursor.entry_index),
                hold: hold_until.map(|until| Hold { holder: actor, until }),
                value_checksum: sent.content_checksum,
            }),
            _ => None,
        };
        check_rule!(
            report,
            "P3 absent_record_deleted",
            previous.is_some() || next.is_some(),
            "event {id} at {cursor} deletes a record that does not exist"
        );
        changes.push((cursor.commit_number, next));
    }

    /// Returns whether `records` are those of `circle` after commit `commit_number`. A value may
    /// arrive after its commit.
    pub fn matches_listing(
        &self,
        circle: CircleId,
        commit_number: u64,
        records: &[ReadRecord],
    ) -> bool {
        let histories = self.0.iter().filter(|((other, _), _)| *other == circle);
        let expected: Vec<_> = histories
            .filter_map(|(_, changes)| {
                changes.iter().rfind(|(number, _)| *number <= commit_number)?.1
            })
            .collect();
        let is_listed = |record: &ReadRecord| {
            records.contains(record)
                || records.contains(&ReadRecord { value_checksum: None, ..*record })
        };
        expected.len() == records.len() && expected.iter().all(is_listed)
    }
}
