//! The intervals that the station has not observed, which do not count toward a message's age.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::Timestamp;

/// They are in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockGaps(Vec<Gap>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Gap {
    start: Timestamp,
    end: Timestamp,
    /// Whether a node has measured it as a step of the clocks. Otherwise it may be a downtime.
    is_step: bool,
}

impl ClockGaps {
    /// Appends a possible downtime. No correction has followed the previous one, whose first `validity_ms`
    /// now count, as a shorter downtime would. A station with short uptimes would otherwise expire nothing.
    pub fn add_gap(&mut self, Range { start, end }: Range<Timestamp>, validity_ms: u64) {
        if let Some(previous) = self.0.iter_mut().rfind(|gap| !gap.is_step) {
            previous.start = previous.end.min(previous.start + validity_ms);
        }
        self.0.push(Gap { start, end, is_step: false });
    }

    /// Appends a forward step of the clocks, of which nothing ever counts.
    pub fn add_step(&mut self, Range { start, end }: Range<Timestamp>) {
        self.0.push(Gap { start, end, is_step: true });
    }

    /// Removes what is after `time`, to which the clocks have been set back.
    pub fn truncate_gaps(&mut self, time: Timestamp) {
        self.0.retain(|gap| gap.start < time);
        self.0.iter_mut().for_each(|gap| gap.end = gap.end.min(time));
    }

    /// Removes the gaps before which every message has expired at `time`.
    pub fn remove_expired_gaps(&mut self, time: Timestamp, period_ms: u64) {
        let cutoff =
            time.saturating_sub(self.compute_delay_ms(time, period_ms)).saturating_sub(period_ms);
        self.0.retain(|gap| gap.end > cutoff);
    }

    /// Returns the total length of the gaps within the last `period_ms` that count before `time`.
    pub fn compute_delay_ms(&self, time: Timestamp, period_ms: u64) -> u64 {
        let cutoff = time.saturating_sub(period_ms);
        self.0.iter().rev().fold(0, |delay_ms, gap| {
            let is_crossed = cutoff.saturating_sub(delay_ms) < gap.end;
            delay_ms + if is_crossed { gap.end - gap.start } else { 0 }
        })
    }
}
