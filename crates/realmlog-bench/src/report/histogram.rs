//! Latency histograms that can be written to a result file and merged.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::model::Micros;

/// Quantiles are rounded up by less than 1%.
const SIGNIFICANT_DIGITS: u8 = 2;
/// The width of one interval of a [`LatencySeries`].
pub const SERIES_INTERVAL: Micros = 500_000;

/// A distribution of latencies. Its serialized form lists (microseconds, count) pairs.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(from = "Vec<(Micros, u64)>", into = "Vec<(Micros, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

impl LatencyHistogram {
    /// Adds one latency.
    pub fn record(&mut self, latency: Micros) {
        self.record_count(latency, 1);
    }

    /// Adds all latencies of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter_recorded().for_each(|bucket| {
            self.record_count(bucket.value_iterated_to(), bucket.count_at_value())
        });
    }

    /// Returns the number of latencies.
    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the latency at `quantile` in milliseconds, or 0 if the histogram is empty.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    fn record_count(&mut self, latency: Micros, count: u64) {
        if self.0.record_n(latency, count).is_err() {
            self.0.saturating_record_n(latency, count);
        }
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("SIGNIFICANT_DIGITS is at most 5"))
    }
}

impl From<Vec<(Micros, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(Micros, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(latency, count)| histogram.record_count(latency, count));
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(Micros, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        histogram
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

/// Latencies by scheduled submit time, one histogram per [`SERIES_INTERVAL`].
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LatencySeries(pub Vec<LatencyHistogram>);

impl LatencySeries {
    /// Adds the `latency` of an event that was scheduled at `time`.
    pub fn record(&mut self, time: Micros, latency: Micros) {
        self.get_interval((time / SERIES_INTERVAL) as usize).record(latency);
    }

    /// Adds all latencies of `other`.
    pub fn merge(&mut self, other: &Self) {
        other
            .0
            .iter()
            .enumerate()
            .for_each(|(index, histogram)| self.get_interval(index).merge(histogram));
    }

    /// Combines the intervals that overlap `start..end`.
    pub fn combine_intervals(&self, start: Micros, end: Micros) -> LatencyHistogram {
        let mut combined = LatencyHistogram::default();
        let intervals = self.0.iter().take(end.div_ceil(SERIES_INTERVAL) as usize);
        intervals
            .skip((start / SERIES_INTERVAL) as usize)
            .for_each(|histogram| combined.merge(histogram));
        combined
    }

    fn get_interval(&mut self, index: usize) -> &mut LatencyHistogram {
        if self.0.len() <= index {
            self.0.resize_with(index + 1, LatencyHistogram::default);
        }
        &mut self.0[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_survive_serialization_and_merging() {
        let (mut low, mut high) = (LatencyHistogram::default(), LatencyHistogram::default());
        (1..=500).for_each(|milliseconds| low.record(milliseconds * 1000));
        (501..=1000).for_each(|milliseconds| high.record(milliseconds * 1000));
        low.merge(&serde_json::from_str(&serde_json::to_string(&high).unwrap()).unwrap());
        assert_eq!(low.get_count(), 1000);
        assert!((990.0..999.0).contains(&low.get_quantile_ms(0.99)));
    }
}
