//! The rules of claims that leave a record's version and value unchanged.

use realmlog_protocol::{
    Action, CircleId, Hold, Record, RecordKey, Rejection, StateKey, StateValue, TaskAttempt,
    TaskState, Timestamp, reject, require,
};

use super::preconditions::check_version;
use super::{Candidate, RealmState, RecordTable, reducer::Reducer};

impl RealmState {
    /// Returns `None` unless the record's current version has been claimed.
    pub fn get_task(&self, circle: CircleId, key: RecordKey) -> Option<TaskState> {
        self.get_tasks()?.get(&(circle, key)).copied()
    }

    /// Returns the claimed records of all circles.
    pub fn get_tasks(&self) -> Option<&RecordTable<TaskState>> {
        self.map.get_record_tables().map(|tables| &tables.tasks)
    }

    /// A claim changes no version, so only this separates it from a put of the same actor that holds
    /// the record, or whose signer has found the record free.
    pub(super) fn check_unclaimed(
        &self,
        Candidate { event, timestamp, .. }: Candidate<'_>,
        key: RecordKey,
    ) -> Result<(), Rejection> {
        let record =
            self.get_task(event.circle, key).and_then(|_| self.get_record(event.circle, key));
        let time = record.map_or(0, Record::get_hold_end);
        require!(timestamp >= time, RecordHeld, "record {key} is claimed as a task until {time}");
        Ok(())
    }

    pub(super) fn check_task(
        &self,
        Candidate { event, facts, timestamp, .. }: Candidate<'_>,
        &TaskAttempt { key, expected, attempt }: &TaskAttempt,
    ) -> Result<(), Rejection> {
        let (record, actor) = (self.get_record(event.circle, key), facts.bundle.get_actor());
        check_version(record, &key, expected)?;
        let record = record.ok_or_else(|| reject!(UnknownRecord, "record {key} does not exist"))?;
        self.check_policies(event.circle, key, &actor)?;
        let task = self.get_task(event.circle, key).unwrap_or_default();
        let is_claim = matches!(event.action, Action::TaskClaim { .. });
        let count = task.attempt_count;
        let valid_attempt = u64::from(count) + u64::from(is_claim);
        // The count of a version only grows, so this refusal is as permanent as that of a version.
        require!(
            u64::from(attempt) >= valid_attempt.max(1) && !(is_claim && task.is_last_attempt),
            VersionConflict,
            "attempt {attempt} of record {key} is outdated or follows its last; it has had {count}"
        );
        require!(
            u64::from(attempt) == valid_attempt,
            RecordHeld,
            "record {key} has had {count} attempts, which attempt {attempt} does not follow"
        );
        if is_claim {
            let time = task.get_claim_time(record);
            require!(timestamp >= time, RecordHeld, "record {key} is held or delayed until {time}");
        } else {
            require!(
                record.hold.as_ref().is_some_and(|hold| hold.holder == actor),
                RecordHeld,
                "attempt {attempt} of record {key} was released, or is another actor's"
            );
        }
        self.check_max_hold(event, timestamp)
    }
}

impl Reducer<'_> {
    /// Makes the signer hold the record until `hold_until`, or ends its hold.
    pub fn set_hold(
        &mut self,
        Candidate { event, facts, .. }: Candidate<'_>,
        key: RecordKey,
        hold_until: Option<Timestamp>,
    ) {
        let record = self.map.get_circle(&event.circle).and_then(|it| it.records.get(&key));
        let &Record { version, body, .. } = record.expect("rule V9 found the record");
        let hold =
            hold_until.map(|until| Box::new(Hold { holder: facts.bundle.get_actor(), until }));
        let value = StateValue::Record(Record { version, body, hold });
        self.write_value(StateKey::Record(event.circle, key), Some(value));
    }

    pub fn release_task(&mut self, candidate: Candidate<'_>, key: RecordKey, available_at: u64) {
        let circle = candidate.event.circle;
        let task = self.map.get_record_tables().and_then(|it| it.tasks.get(&(circle, key)));
        let task = TaskState { available_at, ..*task.expect("rule V9 found a claim") };
        self.write_value(StateKey::Task(circle, key), Some(StateValue::Task(task)));
        self.set_hold(candidate, key, None);
    }
}
