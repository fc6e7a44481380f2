//! Tasks: records that workers claim without writing their values.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ExpectedVersion, Record, RecordKey, Timestamp};

/// Names one claim of one version of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TaskAttempt {
    pub key: RecordKey,
    pub expected: ExpectedVersion,
    /// 1 for the first claim of the version.
    pub attempt: u32,
}

/// The claims of a record's current version. The default is that of a version without any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TaskState {
    pub attempt_count: u32,
    /// No claim can follow, so the task is dead once its hold has ended.
    pub is_last_attempt: bool,
    /// The commit time before which a release forbids the next claim.
    pub available_at: Timestamp,
}

impl TaskState {
    /// Returns the commit time from which `record` can be claimed, unless `is_last_attempt`.
    pub fn get_claim_time(&self, record: &Record) -> Timestamp {
        self.available_at.max(record.get_hold_end())
    }

    pub fn is_dead(&self, record: &Record, time: Timestamp) -> bool {
        self.is_last_attempt && time >= record.get_hold_end()
    }
}
