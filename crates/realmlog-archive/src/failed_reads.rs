//! Remembers for how long each unreadable object has been retried, so that a recovery waits once per
//! object, and not once per realm in it.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;

use crate::error::{ArchiveError, Result};

const MAX_OBJECTS: usize = 4096;

/// By object name, the cause of its last failed read, and the longest retry since it was last readable.
#[derive(Default)]
pub(crate) struct FailedReads(Mutex<HashMap<String, (String, Duration)>>);

impl FailedReads {
    /// Records and returns `result`.
    pub fn record_read<T>(&self, name: &str, result: Result<T>) -> Result<T> {
        let mut objects = self.0.lock();
        let retry_duration = objects.remove(name).map_or(Duration::ZERO, |(_, duration)| duration);
        if let Err(ArchiveError::Unreachable(cause)) = &result {
            if objects.len() >= MAX_OBJECTS {
                objects.clear();
            }
            objects.insert(name.to_owned(), (cause.clone(), retry_duration));
        }
        result
    }

    /// Records that the read which has just failed with `cause` was retried for `duration`.
    pub fn record_retries(&self, cause: &str, duration: Duration) {
        for object in self.0.lock().values_mut().filter(|object| object.0 == cause) {
            object.1 = object.1.max(duration);
        }
    }

    /// Returns whether the object that has just failed with `cause` was retried for over `timeout`.
    pub fn has_timed_out(&self, cause: &str, timeout: Duration) -> bool {
        let objects = self.0.lock();
        objects.values().filter(|object| object.0 == cause).map(|object| object.1).min()
            > Some(timeout)
    }
}
