//! Measures a realm's byte rate, and derives from it how many copies a sender can send.
//!
//! A third level of relays lowers the copies per sender from √n to ∛n, but adds a hop and more than
//! doubles the relays. It is used only while two levels would exceed the configured rate or the link.

use super::{PLANNING_INTERVAL, compute_fan_out};

/// Intervals in a row above the configured rate that add a level. A shorter burst is merely queued.
const MIN_HEAVY_INTERVALS: u32 = 6;
/// Intervals in a row with late relays that show the limit of the station's link.
const MIN_CONGESTED_INTERVALS: u32 = 4;

#[derive(Default)]
pub(in crate::publisher) struct Bandwidth {
    interval_byte_count: usize,
    /// The highest recent rate of one copy, which decays by a tenth per interval.
    bytes_per_second: f64,
    /// What the station's link has proved to carry of this realm. It grows by 1% per interval.
    link_bytes_per_second: Option<f64>,
    heavy_interval_count: u32,
    congested_interval_count: u32,
    has_third_level: bool,
}

impl Bandwidth {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.interval_byte_count += byte_count;
    }

    /// Returns the most hops from the station to a member.
    pub fn get_level_count(&self) -> u32 {
        2 + u32::from(self.has_third_level)
    }

    /// Returns how many copies the station may send, those to members that report their relay included.
    pub fn get_max_fan_out(&self, max_bytes_per_second: u64) -> usize {
        let rate = self.bytes_per_second.max(self.compute_interval_rate()).max(1.0);
        // Two levels leave room for a whole group. A station that needs three has none to spare.
        let factor = if self.has_third_level { 1.0 } else { 2.0 };
        (self.limit_to_link(factor * max_bytes_per_second as f64) / rate) as usize
    }

    /// `is_congested` if most relays of the first level are late.
    pub fn finish_interval(
        &mut self,
        max_bytes_per_second: u64,
        member_count: usize,
        is_congested: bool,
    ) {
        let count_run = |count: u32, is_extended: bool| if is_extended { count + 1 } else { 0 };
        let (max_rate, fan_out) =
            (max_bytes_per_second as f64, compute_fan_out(member_count, 2) as f64);
        let interval_rate = self.compute_interval_rate();
        self.interval_byte_count = 0;
        self.bytes_per_second = interval_rate.max(0.9 * self.bytes_per_second);
        self.heavy_interval_count =
            count_run(self.heavy_interval_count, interval_rate * fan_out > max_rate);
        self.congested_interval_count = count_run(self.congested_interval_count, is_congested);
        self.link_bytes_per_second = self.link_bytes_per_second.map(|rate| 1.01 * rate);
        if self.congested_interval_count >= MIN_CONGESTED_INTERVALS {
            let copy_count = compute_fan_out(member_count, self.get_level_count()) as f64;
            self.link_bytes_per_second = Some(self.bytes_per_second * copy_count);
            self.has_third_level = true;
        }
        self.has_third_level |= self.heavy_interval_count >= MIN_HEAVY_INTERVALS;
        self.has_third_level &=
            self.bytes_per_second * fan_out > self.limit_to_link(max_rate) / 2.0;
    }

    fn compute_interval_rate(&self) -> f64 {
        self.interval_byte_count as f64 / PLANNING_INTERVAL.as_secs_f64()
    }

    fn limit_to_link(&self, rate: f64) -> f64 {
        self.link_bytes_per_second.map_or(rate, |link_rate| link_rate.min(rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_RATE: u64 = 32_000_000;

    /// Returns the number of levels for 299 members after `seconds` at `bytes_per_second`.
    fn apply_load(
        bandwidth: &mut Bandwidth,
        seconds: u32,
        bytes_per_second: usize,
        is_congested: bool,
    ) -> u32 {
        for _ in 0..2 * seconds {
            bandwidth.add_bytes(bytes_per_second / 2);
            bandwidth.finish_interval(MAX_RATE, 299, is_congested);
        }
        bandwidth.get_level_count()
    }

    #[test]
    fn only_a_lasting_rate_adds_a_level_which_ends_at_half_of_it() {
        let bandwidth = &mut Bandwidth::default();
        assert_eq!(apply_load(bandwidth, 2, 20_000_000, false), 2);
        assert_eq!(apply_load(bandwidth, 30, 1_200_000, false), 2);
        assert_eq!(apply_load(bandwidth, 3, 4_000_000, false), 3);
        assert_eq!(bandwidth.get_max_fan_out(MAX_RATE), 8);
        assert_eq!(apply_load(bandwidth, 30, 1_200_000, false), 3);
        assert_eq!(apply_load(bandwidth, 5, 800_000, false), 2);
    }

    #[test]
    fn a_slow_link_adds_a_level_and_limits_the_copies_for_a_while() {
        let bandwidth = &mut Bandwidth::default();
        assert_eq!(apply_load(bandwidth, 1, 500_000, true), 2);
        assert_eq!(apply_load(bandwidth, 1, 500_000, true), 3);
        assert_eq!(bandwidth.get_max_fan_out(MAX_RATE), 17);
        assert_eq!(apply_load(bandwidth, 30, 500_000, false), 3);
        assert_eq!(apply_load(bandwidth, 10, 500_000, false), 2);
    }
}
