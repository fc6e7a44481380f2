//! Divides the last part of a disk budget between the parties that write to one ledger.
//!
//! Above the limit of [`WriteClass::Bulk`], a party may add as many bytes as remain free below the limit
//! of [`WriteClass::Content`]. The fastest writer therefore stops first, and leaves room for the others.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::{DiskBudget, WriteClass};

/// A ledger below this fraction of the budget is not what fills the disk, and cannot make room.
pub const SMALL_LEDGER_DIVISOR: u64 = 10;
/// Each party may add this fraction of the bytes between the two limits, whatever remains.
const MIN_SHARE_DIVISOR: u64 = 64;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);

/// The bytes that each party has added to a ledger since the use exceeded the limit for bulk writes.
pub struct DiskShares<Party> {
    budget: Arc<DiskBudget>,
    measure_ledger: Box<dyn Fn() -> Option<u64> + Send + Sync>,
    /// Whether `state` has a party, so that the common case takes no lock.
    has_growth: AtomicBool,
    state: Mutex<ShareState<Party>>,
}

struct ShareState<Party> {
    growths: HashMap<Party, Growth>,
    /// The size of the ledger without the recorded growth.
    baseline_bytes: u64,
    measurement: Option<Measurement>,
}

#[derive(Default)]
struct Growth {
    releasable_bytes: u64,
    /// What the ledger cannot release until the party has archived more than `archived_time`.
    unarchived_bytes: u64,
    archived_time: u64,
}

#[derive(Clone, Copy)]
struct Measurement {
    time: Instant,
    ledger_bytes: u64,
}

impl DiskBudget {
    /// Returns the bytes that one party may add, or `None` if the use is too low for shares to apply.
    pub fn get_share_bytes(&self) -> Option<u64> {
        let (used_bytes, bulk_limit) =
            (self.count_stored_bytes(), self.get_class_limit(WriteClass::Bulk));
        (used_bytes > bulk_limit).then(|| {
            let content_limit = self.get_class_limit(WriteClass::Content);
            let min_share_bytes = content_limit.saturating_sub(bulk_limit) / MIN_SHARE_DIVISOR;
            content_limit.saturating_sub(used_bytes).max(min_share_bytes)
        })
    }
}

impl<Party: Eq + Hash> DiskShares<Party> {
    /// `measure_ledger` returns the bytes of the ledger's files.
    pub fn new(
        budget: Arc<DiskBudget>,
        measure_ledger: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) -> Self {
        let state = Mutex::new(ShareState::new());
        Self { budget, measure_ledger: Box::new(measure_ledger), has_growth: false.into(), state }
    }

    /// Returns whether the use is high enough for shares to apply. Otherwise it forgets all growth.
    pub fn is_enforced(&self) -> bool {
        let is_enforced = self.budget.get_share_bytes().is_some();
        if !is_enforced && self.has_growth.load(Relaxed) {
            let mut state = self.state.lock();
            *state = ShareState::new();
            self.has_growth.store(false, Relaxed);
        }
        is_enforced
    }

    /// Counts `byte_count` bytes that `party` has added to the ledger.
    pub fn record_growth(&self, party: Party, byte_count: u64) {
        self.add_growth(party, byte_count, |growth| growth.releasable_bytes += byte_count);
    }

    /// The same for bytes that stay until `party` has archived more than `archived_time`.
    pub fn record_unarchived_growth(&self, party: Party, byte_count: u64, archived_time: u64) {
        self.add_growth(party, byte_count, |growth| {
            growth.advance_archived_time(archived_time);
            growth.unarchived_bytes += byte_count;
        });
    }

    /// Counts the growth of the parties whose archived time has advanced as releasable.
    pub fn update_archived_times(&self, find_archived_time: impl Fn(&Party) -> Option<u64>) {
        for (party, growth) in &mut self.state.lock().growths {
            growth.advance_archived_time(find_archived_time(party).unwrap_or(0));
        }
    }

    fn add_growth(&self, party: Party, byte_count: u64, update: impl FnOnce(&mut Growth)) {
        if self.is_enforced() {
            let mut state = self.state.lock();
            if state.growths.is_empty() {
                // A later baseline would miss what the ledger has released since this growth.
                let ledger_bytes = (self.measure_ledger)().unwrap_or(0);
                state.baseline_bytes = ledger_bytes.saturating_sub(byte_count);
            }
            update(state.growths.entry(party).or_default());
            self.has_growth.store(true, Relaxed);
        }
    }

    /// Returns whether `party` may add more.
    pub fn has_share(&self, party: &Party, now: Instant) -> bool {
        if !self.is_enforced() {
            return true;
        }
        let budget = &self.budget;
        let Some(share_bytes) = budget.get_share_bytes() else { return true };
        let is_within_share = |state: &ShareState<Party>| {
            state.growths.get(party).is_none_or(|growth| growth.count_bytes() <= share_bytes)
        };
        let mut state = self.state.lock();
        if is_within_share(&state) {
            return true;
        }
        if state.measurement.is_none_or(|last| now >= last.time + MEASUREMENT_INTERVAL)
            && let Some(ledger_bytes) = (self.measure_ledger)()
        {
            state.deduct_freed_bytes(ledger_bytes, now);
        }
        let is_ledger_small = |measurement: Measurement| {
            measurement.ledger_bytes < budget.get_limit_bytes() / SMALL_LEDGER_DIVISOR
        };
        // The rest of the budget is for erasures, however small the ledger is.
        is_within_share(&state)
            || (state.measurement.is_some_and(is_ledger_small)
                && budget.count_stored_bytes() <= budget.get_class_limit(WriteClass::Mirror))
    }
}

impl Growth {
    fn count_bytes(&self) -> u64 {
        self.releasable_bytes + self.unarchived_bytes
    }

    fn advance_archived_time(&mut self, archived_time: u64) {
        // A new leader announces 1 until its first round. A recovery's counts are below any time.
        if archived_time > self.archived_time || (2..self.archived_time).contains(&archived_time) {
            self.releasable_bytes += std::mem::take(&mut self.unarchived_bytes);
            self.archived_time = archived_time;
        }
    }
}

/// Scales `byte_counts` down to a sum of at most `max_bytes`, and returns that sum.
fn limit_total_bytes(byte_counts: Vec<&mut u64>, max_bytes: u64) -> u64 {
    let total_bytes: u64 = byte_counts.iter().map(|count| **count).sum();
    let remaining_bytes = total_bytes.min(max_bytes);
    let ratio = remaining_bytes as f64 / total_bytes.max(1) as f64;
    byte_counts.into_iter().for_each(|count| *count = (*count as f64 * ratio) as u64);
    remaining_bytes
}

impl<Party> ShareState<Party> {
    fn new() -> Self {
        Self { growths: HashMap::default(), baseline_bytes: 0, measurement: None }
    }

    /// Credits what the ledger has released to the parties, in proportion to their growth. Unarchived
    /// bytes come last, or their party would take over the share of one whose bytes are released.
    fn deduct_freed_bytes(&mut self, ledger_bytes: u64, time: Instant) {
        let growths = self.growths.values_mut();
        let (unarchived, releasable) =
            growths.map(|it| (&mut it.unarchived_bytes, &mut it.releasable_bytes)).unzip();
        let added_bytes = ledger_bytes.saturating_sub(self.baseline_bytes);
        limit_total_bytes(releasable, added_bytes - limit_total_bytes(unarchived, added_bytes));
        // It never rises, or the removal of a temporary file would count as a release.
        self.baseline_bytes = self.baseline_bytes.min(ledger_bytes);
        self.measurement = Some(Measurement { time, ledger_bytes });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;

    use super::*;

    const LIMIT_BYTES: u64 = 100_000;

    fn create_shares(used_bytes: u64, ledger_bytes: u64) -> (DiskShares<u8>, Arc<AtomicU64>) {
        let (budget, size) = (Arc::<DiskBudget>::default(), Arc::new(AtomicU64::new(ledger_bytes)));
        budget.set_usage(used_bytes, LIMIT_BYTES);
        let measured_size = size.clone();
        (DiskShares::new(budget, move || Some(measured_size.load(Relaxed))), size)
    }

    #[test]
    fn each_busy_party_stops_at_half_of_the_remaining_room() {
        let ((shares, ledger_bytes), now) = (create_shares(80_000, 80_000), Instant::now());
        for (party, expected_bytes) in [(0, 85_010), (1, 87_510), (2, 88_760)] {
            while shares.has_share(&party, now) {
                shares.budget.set_usage(ledger_bytes.fetch_add(10, Relaxed) + 10, LIMIT_BYTES);
                shares.record_growth(party, 10);
            }
            assert_eq!(shares.budget.get_used_bytes(), expected_bytes);
        }
        shares.budget.set_usage(79_000, LIMIT_BYTES);
        assert!(shares.has_share(&0, now));
    }

    #[test]
    fn bytes_released_before_the_share_is_exceeded_do_not_count() {
        let ((shares, ledger_bytes), now) = (create_shares(81_000, 81_000), Instant::now());
        for round_index in 0..30 {
            ledger_bytes.store(82_000, Relaxed);
            shares.record_growth(0, 1_000);
            assert!(shares.has_share(&0, now + round_index * MEASUREMENT_INTERVAL));
            ledger_bytes.store(81_000, Relaxed);
        }
    }

    #[test]
    fn unarchived_bytes_get_no_credit_for_the_releases_of_another_party() {
        let ((shares, ledger_bytes), mut now) = (create_shares(85_000, 85_000), Instant::now());
        shares.record_unarchived_growth(0, 5_001, 7);
        for archived_time in 1..30 {
            ledger_bytes.store(87_000, Relaxed);
            shares.record_unarchived_growth(1, 2_000, archived_time);
            shares.update_archived_times(|party| Some([7, archived_time + 1][*party as usize]));
            ledger_bytes.store(85_000, Relaxed);
            now += MEASUREMENT_INTERVAL;
            assert_eq!([0, 1].map(|party| shares.has_share(&party, now)), [false, true]);
        }
        ledger_bytes.store(84_000, Relaxed);
        assert!(shares.has_share(&0, now + MEASUREMENT_INTERVAL));
    }

    #[test]
    fn released_bytes_and_small_ledgers_do_not_count() {
        let ((shares, ledger_bytes), now) = (create_shares(88_000, 30_000), Instant::now());
        shares.record_growth(0, 3_000);
        assert!(!shares.has_share(&0, now));
        ledger_bytes.store(28_000, Relaxed);
        assert!(shares.has_share(&0, now + MEASUREMENT_INTERVAL));

        let (shares, _) = create_shares(88_000, 9_000);
        shares.record_growth(0, 3_000);
        assert!(shares.has_share(&0, now));
        shares.budget.set_usage(95_001, LIMIT_BYTES);
        assert_eq!([0, 1].map(|party| shares.has_share(&party, now)), [false, true]);
    }
}
