//! Replays record writes and claims with their versions and holds (P3), and judges record listings (P2).

use foldhash::HashMap;
use realmlog_protocol::{Action, Actor, CircleId, ExpectedVersion, Hold, RecordKey, TaskState};

use super::policy_model::{PolicyModel, get_record_name};
use super::{Report, check_rule};
use crate::history::{ReadEvent, ReadRecord, SentEvent};

const VERSIONS_PER_COMMIT: u64 = 4096;

/// The number of a commit that wrote a record, and the result.
type Change = (u64, Option<ReadRecord>);

#[derive(Default)]
pub struct RecordModel {
    /// Per record, its changes in order.
    changes: HashMap<(CircleId, RecordKey), Vec<Change>>,
    /// By the version that they have claimed.
    tasks: HashMap<u64, TaskState>,
    policies: PolicyModel,
}

impl RecordModel {
    /// Checks and applies the event if it writes, claims or checks a record.
    pub fn apply_event(
        &mut self,
        read: &ReadEvent,
        sent: &SentEvent,
        actor: Actor,
        report: &mut Report,
    ) {
        let latest = get_record_name(sent).and_then(|name| self.changes.get(&name)?.last()?.1);
        self.policies.apply_event(read, sent, actor, latest.is_some(), report);
        let (key, expected, override_hold) = match sent.action {
            Action::RecordPut { key, expected, override_hold, .. }
            | Action::RecordDelete { key, expected, override_hold } => {
                (key, expected, Some(override_hold))
            }
            Action::RecordCheck { key, expected } => (key, expected, None),
            Action::TaskClaim { task, .. }
            | Action::TaskExtend { task, .. }
            | Action::TaskRelease { task, .. } => (task.key, task.expected, None),
            _ => return,
        };
        let ReadEvent { id, cursor, timestamp, .. } = *read;
        let changes = self.changes.entry((sent.circle, key)).or_default();
        let previous = changes.last().and_then(|(_, record)| *record);
        let actual = previous
            .map_or(ExpectedVersion::Absent, |record| ExpectedVersion::Exact(record.version));
        check_rule!(
            report,
            "P3 version_conflict",
            expected == ExpectedVersion::Any || expected == actual,
            "event {id} at {cursor} expects version {expected:?}, but the record has {actual:?}"
        );
        if sent.action.get_task().is_some() {
            let next = previous.and_then(|record| {
                let task = self.tasks.entry(record.version).or_default();
                Some(ReadRecord {
                    hold: change_task(task, record.hold, &sent.action, actor, timestamp)?,
                    ..record
                })
            });
            check_rule!(
                report,
                "P3 invalid_claim",
                next.is_some(),
                "event {id} at {cursor} has time {timestamp} and {:?}, but the record is {previous:?}",
                sent.action
            );
            report.add_observations("committed_task_actions", 1);
            return changes.push((cursor.commit_number, next.or(previous)));
        }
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
        let histories = self.changes.iter().filter(|((other, _), _)| *other == circle);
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

/// Returns the hold after `action`, or `None` if `actor` may not perform it at `time`.
fn change_task(
    state: &mut TaskState,
    hold: Option<Hold>,
    action: &Action,
    actor: Actor,
    time: u64,
) -> Option<Option<Hold>> {
    let is_current = action.get_task()?.attempt == state.attempt_count
        && state.attempt_count > 0
        && hold.is_some_and(|hold| hold.holder == actor);
    match *action {
        Action::TaskClaim { task, hold_until, is_last_attempt } => {
            let is_free = !state.is_last_attempt
                && task.attempt == state.attempt_count + 1
                && time >= state.available_at
                && hold.is_none_or(|hold| time >= hold.until);
            *state = TaskState { attempt_count: task.attempt, is_last_attempt, available_at: 0 };
            is_free.then_some(Some(Hold { holder: actor, until: hold_until }))
        }
        Action::TaskExtend { hold_until, .. } => {
            is_current.then_some(Some(Hold { holder: actor, until: hold_until }))
        }
        _ => {
            state.available_at = action.get_hold_end()?;
            is_current.then_some(None)
        }
    }
}
