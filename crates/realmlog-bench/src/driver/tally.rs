//! What a generator thread counts beside receipts.

use std::collections::BTreeMap;

use realmlog_protocol::ErrorCode;

use crate::model::Micros;

/// A valid event that did not commit although its signer stayed authorized.
#[derive(Clone, Copy, Debug)]
pub struct FailedEvent {
    pub scheduled_time: Micros,
    pub organization: usize,
    pub station: usize,
    /// The last refusal, or `timeout` if there was no answer.
    pub code: ErrorCode,
}

/// A revocation and something that followed it: its own commit, or a commit of the revoked key.
#[derive(Clone, Copy, Debug)]
pub struct RevocationSample {
    pub organization: usize,
    /// The station of the commit.
    pub station: usize,
    pub submit_time: Micros,
    pub commit_time: Micros,
}

/// The counters of one or more workers.
#[derive(Debug, Default)]
pub struct Tally {
    pub submitted_count: u64,
    pub answered_count: u64,
    pub retry_count: u64,
    /// Events without a receipt of which a copy may still have committed.
    pub unresolved_count: u64,
    /// Backlog events that were sent and never got a final answer.
    pub unanswered_backlog_count: u64,
    /// The longest delay between an arrival's scheduled time and its dispatch.
    pub max_dispatch_delay: Micros,
    pub failed_events: Vec<FailedEvent>,
    pub revocations: Vec<RevocationSample>,
    /// Commits of keys whose revocation had been submitted.
    pub revoked_key_commits: Vec<RevocationSample>,
    /// Completed churn operations and rejected invalid submissions, by name.
    pub operation_counts: BTreeMap<String, u64>,
}

impl Tally {
    /// Adds `count` to the operation `name`.
    pub fn count_operations(&mut self, name: impl Into<String>, count: usize) {
        *self.operation_counts.entry(name.into()).or_default() += count as u64;
    }

    pub(super) fn record_dispatch_delay(&mut self, delay: Micros) {
        self.max_dispatch_delay = self.max_dispatch_delay.max(delay);
    }

    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: Self) {
        self.submitted_count += other.submitted_count;
        self.answered_count += other.answered_count;
        self.retry_count += other.retry_count;
        self.unresolved_count += other.unresolved_count;
        self.unanswered_backlog_count += other.unanswered_backlog_count;
        self.record_dispatch_delay(other.max_dispatch_delay);
        self.failed_events.extend(other.failed_events);
        self.revocations.extend(other.revocations);
        self.revoked_key_commits.extend(other.revoked_key_commits);
        other
            .operation_counts
            .into_iter()
            .for_each(|(name, count)| self.count_operations(name, count as usize));
    }
}
