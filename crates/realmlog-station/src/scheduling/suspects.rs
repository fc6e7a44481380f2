//! Remembers who sends bad signatures. One bad signature makes a whole batch slow to verify.

use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;

/// The number of bad signatures within [`WINDOW`] that isolates their sender.
const MAX_BAD_SIGNATURES: usize = 32;
const WINDOW: Duration = Duration::from_secs(10);
const ISOLATION_DURATION: Duration = Duration::from_secs(60);
const MAX_TRACKED_SENDERS: usize = 16_384;

pub(crate) struct Suspects<Sender> {
    records: HashMap<Sender, Record>,
}

struct Record {
    bad_signature_count: usize,
    expires_at: Instant,
}

impl<Sender> Default for Suspects<Sender> {
    fn default() -> Self {
        Self { records: HashMap::default() }
    }
}

impl<Sender: Copy + Eq + Hash> Suspects<Sender> {
    pub fn record_bad_signature(&mut self, sender: Sender, now: Instant) {
        if self.records.len() >= MAX_TRACKED_SENDERS {
            self.records.retain(|_, record| record.is_isolated(now));
            if self.records.len() >= MAX_TRACKED_SENDERS / 2 {
                self.records.clear();
            }
        }
        let record = self
            .records
            .entry(sender)
            .or_insert(Record { bad_signature_count: 0, expires_at: now });
        if record.expires_at <= now {
            *record = Record { bad_signature_count: 0, expires_at: now + WINDOW };
        }
        record.bad_signature_count += 1;
        if record.is_isolated(now) {
            record.expires_at = now + ISOLATION_DURATION;
        }
    }

    pub fn is_isolated(&self, sender: &Sender, now: Instant) -> bool {
        self.records.get(sender).is_some_and(|record| record.is_isolated(now))
    }
}

impl Record {
    fn is_isolated(&self, now: Instant) -> bool {
        self.bad_signature_count >= MAX_BAD_SIGNATURES && now < self.expires_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_of_bad_signatures_isolates_and_the_isolation_ends() {
        let (mut suspects, start) = (Suspects::default(), Instant::now());
        for index in 0..MAX_BAD_SIGNATURES as u32 {
            suspects.record_bad_signature("burst", start);
            suspects.record_bad_signature("occasional", start + WINDOW / 8 * index);
        }
        assert!(suspects.is_isolated(&"burst", start + WINDOW * 4));
        assert!(!suspects.is_isolated(&"occasional", start + WINDOW * 4));
        assert!(!suspects.is_isolated(&"burst", start + ISOLATION_DURATION));
    }
}
