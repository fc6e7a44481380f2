//! One node's order of the tasks of one prefix. It only advises: the station judges every claim.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::{RecordKey, Timestamp};

/// A proposed task is withheld from other callers for this long, or until its claim commits.
const PROPOSAL_DURATION: Duration = Duration::from_secs(1);
/// Each lost claim widens the window by this many tasks, and each proposal narrows it by one. About
/// one claim in eight is therefore lost while several nodes propose the same queue.
const WINDOW_GROWTH: usize = 8;
const MAX_WINDOW: usize = 16_384;
/// The order is strict again this long after the last lost claim.
const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// What a task costs in its maps.
const TASK_BYTES: usize = 176;
/// A queue shrinks to no fewer tasks.
const MIN_TASKS: usize = 4_096;

/// What the state says about a task that the queue considers free.
pub(super) enum Availability {
    Free,
    /// The task is held or delayed until this time.
    At(Timestamp),
    /// Its policy admits only other workers.
    Denied,
    /// The version is replaced, deleted, immutable or in its last attempt, or its policy excludes
    /// every worker of the queue.
    Never,
}

#[derive(Clone, Copy)]
enum TaskStatus {
    Free,
    /// Until this station time.
    Waiting(Timestamp),
    /// At this time.
    Proposed(Instant),
}

#[derive(Default)]
pub(super) struct Queue {
    /// The version and status of each task.
    tasks: HashMap<RecordKey, (u64, TaskStatus)>,
    /// By version, which is the order of the puts.
    free: BTreeMap<u64, RecordKey>,
    waiting: BTreeMap<(Timestamp, u64), RecordKey>,
    proposed: BTreeMap<(Instant, u64), RecordKey>,
    /// How many of the oldest free tasks a proposal may pass over.
    window: usize,
    window_end: Option<Instant>,
    /// The puts from this version are still to be scanned.
    pub next_version: u64,
    /// The lowest version and the earliest free time of the waiting tasks that did not fit.
    dropped: Option<(u64, Timestamp)>,
}

impl Queue {
    pub fn count_bytes(&self) -> usize {
        self.tasks.len() * TASK_BYTES
    }

    /// Drops the tasks that are needed last. A scan finds them again.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        let max_count = (max_bytes / TASK_BYTES).max(MIN_TASKS);
        while self.tasks.len() > max_count {
            if self.waiting.len() > max_count / 2
                && let Some((&(time, version), &key)) = self.waiting.last_key_value()
            {
                let (first_version, first_time) = self.dropped.unwrap_or((version, time));
                self.dropped = Some((first_version.min(version), first_time.min(time)));
                self.remove_task(&key);
            } else if self.free.len() > max_count / 2
                && let Some((&version, &key)) = self.free.last_key_value()
            {
                self.next_version = self.next_version.min(version);
                self.remove_task(&key);
            } else {
                break;
            }
        }
        self.tasks.shrink_to_fit();
    }

    /// Returns whether a waiting task with `version` can be missing from the scanned puts.
    pub fn may_have_dropped(&self, version: u64) -> bool {
        self.dropped.is_some_and(|(first, _)| (first..self.next_version).contains(&version))
    }

    /// Makes the next request scan for the dropped tasks.
    pub fn request_rescan(&mut self) {
        self.dropped = self.dropped.map(|(version, _)| (version, 0));
    }

    /// Makes the next requests check each waiting task against the state, after missed changes.
    pub fn discard_free_times(&mut self) {
        for ((_, version), key) in std::mem::take(&mut self.waiting) {
            self.insert_task(key, version);
        }
        self.request_rescan();
    }

    pub fn get_version(&self, key: &RecordKey) -> Option<u64> {
        self.tasks.get(key).map(|(version, _)| *version)
    }

    pub fn count_free_tasks(&self) -> usize {
        self.free.len()
    }

    pub fn get_window(&self) -> usize {
        self.window
    }

    pub fn has_proposal_before(&self, time: Instant) -> bool {
        self.proposed.first_key_value().is_some_and(|((proposal_time, _), _)| *proposal_time < time)
    }

    /// Adds a free task, or makes a task free.
    pub fn insert_task(&mut self, key: RecordKey, version: u64) {
        self.set_status(key, version, TaskStatus::Free);
    }

    fn set_status(&mut self, key: RecordKey, version: u64, status: TaskStatus) {
        self.remove_task(&key);
        self.tasks.insert(key, (version, status));
        match status {
            TaskStatus::Free => self.free.insert(version, key),
            TaskStatus::Waiting(time) => self.waiting.insert((time, version), key),
            TaskStatus::Proposed(time) => self.proposed.insert((time, version), key),
        };
    }

    pub fn remove_task(&mut self, key: &RecordKey) -> Option<u64> {
        let (version, status) = self.tasks.remove(key)?;
        match status {
            TaskStatus::Free => self.free.remove(&version),
            TaskStatus::Waiting(time) => self.waiting.remove(&(time, version)),
            TaskStatus::Proposed(time) => self.proposed.remove(&(time, version)),
        };
        Some(version)
    }

    /// Makes a task of this queue wait until the station's `time`.
    pub fn delay_task(&mut self, key: RecordKey, time: Timestamp) {
        if let Some(version) = self.remove_task(&key) {
            self.set_status(key, version, TaskStatus::Waiting(time));
        }
    }

    /// Frees the tasks whose hold or proposal has ended, and adapts the window to a worker's lost claims.
    pub fn advance_time(&mut self, station_time: Timestamp, now: Instant, lost_count: usize) {
        while let Some((&(end, version), &key)) = self.waiting.first_key_value()
            && end <= station_time
        {
            self.insert_task(key, version);
        }
        while let Some((&(start, version), &key)) = self.proposed.first_key_value()
            && start + PROPOSAL_DURATION <= now
        {
            self.insert_task(key, version);
        }
        if let Some((version, _)) = self.dropped.take_if(|(_, time)| *time <= station_time) {
            self.next_version = self.next_version.min(version);
            // The scan finds them again, in their order among the dropped ones.
            for key in self.free.split_off(&self.next_version).into_values() {
                self.tasks.remove(&key);
            }
        }
        if Some(now) >= self.window_end {
            self.window = 0;
        }
        if lost_count > 0 {
            self.window = (self.window + lost_count * WINDOW_GROWTH).min(MAX_WINDOW);
            self.window_end = Some(now + WINDOW_DURATION);
        }
    }

    /// Returns the version of the first task to propose, for a uniform `random` number in `0.0..1.0`.
    /// Its square favors old tasks, so that none is passed over for long.
    pub fn select_start(&self, random: f64) -> u64 {
        let offset = self.window.min(self.free.len()) as f64 * random * random;
        self.free.keys().nth(offset as usize).copied().unwrap_or(0)
    }

    /// Looks at the first free task from version `start`. Returns its version and key, and whether
    /// it is now proposed.
    pub fn propose_task(
        &mut self,
        start: u64,
        now: Instant,
        check_task: impl FnOnce(RecordKey, u64) -> Availability,
    ) -> Option<(u64, Option<RecordKey>)> {
        let (&version, &key) = self.free.range(start..).next()?;
        match check_task(key, version) {
            Availability::Free => {
                self.set_status(key, version, TaskStatus::Proposed(now));
                self.window = self.window.saturating_sub(1);
                return Some((version, Some(key)));
            }
            Availability::At(end) => self.set_status(key, version, TaskStatus::Waiting(end)),
            Availability::Denied => {}
            Availability::Never => _ = self.remove_task(&key),
        }
        Some((version, None))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use realmlog_protocol::{Domain, Hash};

    use super::*;

    fn convert_time(time: Timestamp) -> Instant {
        static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
        *START_TIME + Duration::from_millis(time)
    }

    fn create_queue(count: u8) -> Queue {
        let mut queue = Queue::default();
        (1..=count).rev().for_each(|byte| queue.insert_task(build_key(byte), byte.into()));
        queue
    }

    fn build_key(byte: u8) -> RecordKey {
        RecordKey(Hash([byte; 32]))
    }

    fn propose_version(queue: &mut Queue, time: Timestamp, lost_count: usize) -> Option<u64> {
        queue.advance_time(time, convert_time(time), lost_count);
        let start = queue.select_start(0.99);
        queue
            .propose_task(start, convert_time(time), |_, _| Availability::Free)
            .map(|(version, _)| version)
    }

    #[test]
    fn proposes_the_oldest_task_once_until_its_proposal_or_its_delay_ends() {
        let mut queue = create_queue(3);
        assert_eq!([1, 1].map(|time| propose_version(&mut queue, time, 0)), [Some(1), Some(2)]);
        queue.delay_task(build_key(1), 5_000);
        queue.remove_task(&build_key(3));
        let versions =
            [1_000, 1_001, 1_001, 5_000].map(|time| propose_version(&mut queue, time, 0));
        assert_eq!(versions, [None, Some(2), None, Some(1)]);
    }

    #[test]
    fn lost_claims_widen_the_window_for_one_second() {
        let mut queue = create_queue(100);
        assert_eq!(propose_version(&mut queue, 1, 2), Some(16));
        assert_eq!(propose_version(&mut queue, 1_000, 0), Some(15));
        assert_eq!(propose_version(&mut queue, 1_001, 0), Some(1));
    }

    #[test]
    fn dropped_tasks_are_scanned_again_once_the_first_is_free() {
        let mut queue = Queue { next_version: 10_000, ..Queue::default() };
        for version in 0..10_000_u64 {
            let key = RecordKey(Domain::RecordKey.hash(&version));
            queue.insert_task(key, version);
            queue.delay_task(key, 100 + version);
        }
        queue.shrink_to(0);
        let first_dropped = MIN_TASKS as u64;
        assert_eq!(queue.count_bytes(), MIN_TASKS * TASK_BYTES);
        assert!(
            queue.may_have_dropped(first_dropped) && !queue.may_have_dropped(first_dropped - 1)
        );
        for (time, expected) in [(99 + first_dropped, 10_000), (100 + first_dropped, first_dropped)]
        {
            queue.advance_time(time, convert_time(time), 0);
            assert_eq!((queue.next_version, queue.count_free_tasks()), (expected, MIN_TASKS));
        }
    }

    #[test]
    fn only_a_denied_task_stays_free_for_other_workers() {
        let mut queue = create_queue(3);
        let verdicts = [Availability::Never, Availability::At(9), Availability::Denied];
        for (version, verdict) in (1..).zip(verdicts) {
            assert_eq!(
                queue.propose_task(0, convert_time(1), |_, _| verdict),
                Some((version, None))
            );
        }
        assert_eq!(
            [1, 1, 9].map(|time| propose_version(&mut queue, time, 0)),
            [Some(3), None, Some(2)]
        );
    }
}
