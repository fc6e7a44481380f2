//! Remembers who sends bad signatures. One bad signature makes a whole batch slow to verify.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::Party;

/// The number of bad signatures within [`WINDOW`] that isolates their sender.
const MAX_BAD_SIGNATURES: usize = 32;
/// The number that isolates a whole group, whichever of its members they name.
const MAX_GROUP_BAD_SIGNATURES: usize = 4096;
const WINDOW: Duration = Duration::from_secs(10);
const ISOLATION_DURATION: Duration = Duration::from_secs(60);
const MAX_TRACKED_SENDERS: usize = 16_384;

pub(super) struct Suspects<Sender> {
    records: HashMap<Sender, Record>,
}

struct Record {
    /// The bad signatures that are left until isolation.
    remaining_count: usize,
    expires_at: Instant,
}

impl<Sender> Default for Suspects<Sender> {
    fn default() -> Self {
        Self { records: HashMap::default() }
    }
}

impl<Sender: Party> Suspects<Sender> {
    pub fn record_bad_signature(&mut self, sender: Sender, now: Instant) {
        self.charge_party(sender, MAX_BAD_SIGNATURES, now);
        if let Some(group) = sender.get_group() {
            self.charge_party(group, MAX_GROUP_BAD_SIGNATURES, now);
        }
    }

    fn charge_party(&mut self, sender: Sender, max_count: usize, now: Instant) {
        if self.records.len() >= MAX_TRACKED_SENDERS {
            self.records.retain(|_, record| record.is_isolated(now));
            if self.records.len() >= MAX_TRACKED_SENDERS / 2 {
                self.records.clear();
            }
        }
        let record = self
            .records
            .entry(sender)
            .or_insert(Record { remaining_count: max_count, expires_at: now });
        if record.expires_at <= now {
            *record = Record { remaining_count: max_count, expires_at: now + WINDOW };
        }
        record.remaining_count = record.remaining_count.saturating_sub(1);
        if record.is_isolated(now) {
            record.expires_at = now + ISOLATION_DURATION;
        }
    }

    pub fn is_isolated(&self, sender: &Sender, now: Instant) -> bool {
        let parties = sender.get_group().into_iter().chain([*sender]);
        parties.filter_map(|party| self.records.get(&party)).any(|record| record.is_isolated(now))
    }
}

impl Record {
    fn is_isolated(&self, now: Instant) -> bool {
        self.remaining_count == 0 && now < self.expires_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_of_bad_signatures_isolates_and_the_isolation_ends() {
        let (mut suspects, mut now) = (Suspects::default(), Instant::now());
        for _ in 0..10 * MAX_BAD_SIGNATURES {
            now += Duration::from_secs(1);
            suspects.record_bad_signature((1, 1), now);
            assert!(!suspects.is_isolated(&(1, 1), now));
        }
        (0..MAX_BAD_SIGNATURES).for_each(|_| suspects.record_bad_signature((1, 2), now));
        assert!(suspects.is_isolated(&(1, 2), now + WINDOW * 4));
        assert!(!suspects.is_isolated(&(1, 1), now));
        assert!(!suspects.is_isolated(&(1, 2), now + ISOLATION_DURATION));
    }

    #[test]
    fn a_group_that_spreads_bad_signatures_over_its_members_is_isolated() {
        let (mut suspects, now) = (Suspects::default(), Instant::now());
        for member in 1..=MAX_GROUP_BAD_SIGNATURES as u32 {
            assert!(!suspects.is_isolated(&(1, member), now));
            suspects.record_bad_signature((1, member), now);
        }
        assert!(suspects.is_isolated(&(1, u32::MAX), now));
        assert!(!suspects.is_isolated(&(2, 1), now));
    }
}
