//! Which of the organization's nodes have readers. For the others, copies are sent and applied late.

use std::hash::Hash;
use std::time::{Duration, Instant};

use foldhash::HashMap;

/// Covers the time from a request's arrival until it has registered as a subscriber.
const READ_WINDOW: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// Each copy wakes its receiver, so those for a follower without readers wait for a Raft message.
const MAX_COPY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Readers<Link> {
    read_at: Option<Instant>,
    report_sent_at: Option<Instant>,
    report_received_at: HashMap<Link, Instant>,
}

impl<Link> Default for Readers<Link> {
    fn default() -> Self {
        Self { read_at: None, report_sent_at: None, report_received_at: HashMap::default() }
    }
}

impl<Link: Eq + Hash> Readers<Link> {
    pub fn record_read(&mut self, now: Instant) {
        self.read_at = Some(now);
    }

    pub fn has_recent_read(&self, now: Instant) -> bool {
        self.read_at.is_some_and(|time| now < time + READ_WINDOW)
    }

    /// Returns whether a report to the gateway is due, and counts it as sent.
    pub fn claim_report(&mut self, now: Instant) -> bool {
        let is_due = self.report_sent_at.is_none_or(|time| now >= time + REPORT_INTERVAL);
        if is_due {
            self.report_sent_at = Some(now);
        }
        is_due
    }

    pub fn record_report(&mut self, sibling: Link, now: Instant) {
        self.report_received_at.insert(sibling, now);
    }

    pub fn get_copy_delay(&self, sibling: Link, now: Instant) -> Duration {
        match self.report_received_at.get(&sibling) {
            Some(time) if now < *time + REPORT_LIFETIME => Duration::ZERO,
            _ => MAX_COPY_DELAY,
        }
    }
}
