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
    growths: HashMap<Party, u64>,
    /// The size of the ledger without the recorded growth.
    baseline_bytes: u64,
    measurement: Option<Measurement>,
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
        if self.is_enforced() {
            let mut state = self.state.lock();
            if state.growths.is_empty() {
                // A later baseline would miss what the ledger has released since this growth.
                let ledger_bytes = (self.measure_ledger)().unwrap_or(0);
                state.baseline_bytes = ledger_bytes.saturating_sub(byte_count);
            }
            *state.growths.entry(party).or_default() += byte_count;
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
            state.growths.get(party).is_none_or(|growth| *growth <= share_bytes)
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

impl<Party> ShareState<Party> {
    fn new() -> Self {
        Self { growths: HashMap::default(), baseline_bytes: 0, measurement: None }
    }

    /// Credits what the ledger has released to the parties, in proportion to their growth.
    fn deduct_freed_bytes(&mut self, ledger_bytes: u64, time: Instant) {
        let recorded_bytes: u64 = self.growths.values().sum();
        let remaining_bytes = recorded_bytes.min(ledger_bytes.saturating_sub(self.baseline_bytes));
        let ratio = remaining_bytes as f64 / recorded_bytes.max(1) as f64;
        self.growths.values_mut().for_each(|growth| *growth = (*growth as f64 * ratio) as u64);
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
