//! The probability distributions of the workload format.

use rand::{RngExt, SeedableRng};

/// The generator behind every draw. Its output is the same on every platform.
pub type SeededRng = rand::rngs::Xoshiro256PlusPlus;

/// Creates the generator for element `index` of the stream `purpose`, independent of all other streams.
pub fn create_rng(seed: u64, purpose: &str, index: usize) -> SeededRng {
    let mix = |state: u64, value: u64| SeededRng::seed_from_u64(state).random::<u64>() ^ value;
    SeededRng::seed_from_u64(mix(purpose.bytes().map(u64::from).fold(seed, mix), index as u64))
}

/// Returns the value of the log-uniform `range` for element `index` of `count`.
pub fn interpolate_range([low, high]: [usize; 2], index: usize, count: usize) -> usize {
    let position = (index as f64 + 0.5) / count as f64;
    let value = (low as f64 + 1.0) * ((high as f64 + 2.0) / (low as f64 + 1.0)).powf(position);
    (value as usize).saturating_sub(1).clamp(low, high)
}

/// Divides `total` in proportion to `weights`, giving each at least `minimum`.
pub fn apportion(total: usize, weights: &[f64], minimum: usize) -> Vec<usize> {
    let remainder = total.saturating_sub(minimum * weights.len()) as f64;
    let weight_sum: f64 = weights.iter().sum();
    let (mut cumulative_weight, mut assigned) = (0.0, 0);
    let mut shares = Vec::with_capacity(weights.len());
    for weight in weights {
        cumulative_weight += weight;
        let boundary = (remainder * cumulative_weight / weight_sum).round() as usize;
        shares.push(minimum + boundary - assigned);
        assigned = boundary;
    }
    shares
}

/// A Zipf distribution over any number of ranks up to a maximum. Index 0 is rank 1.
#[derive(Clone)]
pub struct Zipf {
    exponent: f64,
    cumulative_weights: Vec<f64>,
}

impl Zipf {
    /// Creates the distribution in which rank r has the weight r^-`exponent`.
    pub fn new(exponent: f64, max_rank_count: usize) -> Self {
        let accumulate = |sum: &mut f64, rank: usize| {
            *sum += (rank as f64).powf(-exponent);
            Some(*sum)
        };
        Self {
            exponent,
            cumulative_weights: (1..=max_rank_count.max(1)).scan(0.0, accumulate).collect(),
        }
    }

    /// Draws an index below `rank_count`, which is limited to 1 to `max_rank_count`.
    pub fn sample(&self, rank_count: usize, rng: &mut SeededRng) -> usize {
        let weights =
            &self.cumulative_weights[..rank_count.clamp(1, self.cumulative_weights.len())];
        let threshold = rng.random::<f64>() * weights[weights.len() - 1];
        weights.partition_point(|weight| *weight <= threshold).min(weights.len() - 1)
    }

    /// Returns the probability of `index` among `rank_count` ranks.
    pub fn get_probability(&self, index: usize, rank_count: usize) -> f64 {
        (index as f64 + 1.0).powf(-self.exponent) / self.cumulative_weights[rank_count - 1]
    }
}

/// A distribution given by its values at the workload's `quantiles`.
#[derive(Clone)]
pub struct QuantileDistribution {
    points: Vec<(f64, f64)>,
}

impl QuantileDistribution {
    /// Creates the distribution from validated `quantiles` and `values`.
    pub fn new(quantiles: &[f64], values: &[f64]) -> Self {
        Self { points: quantiles.iter().copied().zip(values.iter().copied()).collect() }
    }

    /// Draws a value.
    pub fn sample(&self, rng: &mut SeededRng) -> f64 {
        self.interpolate(rng.random())
    }

    /// Integrates the distribution exactly.
    pub fn compute_mean(&self) -> f64 {
        let integrate = |segment: &[(f64, f64)]| {
            let ((start, low), (end, high)) = (segment[0], segment[1]);
            let mean = if low == 0.0 || low == high {
                (low + high) / 2.0
            } else {
                (high - low) / (high / low).ln()
            };
            mean * (end - start)
        };
        self.points.windows(2).map(integrate).sum()
    }

    fn interpolate(&self, quantile: f64) -> f64 {
        let index = self
            .points
            .partition_point(|point| point.0 <= quantile)
            .clamp(1, self.points.len() - 1);
        let ((start, low), (end, high)) = (self.points[index - 1], self.points[index]);
        let position = (quantile - start) / (end - start);
        if low == 0.0 { high * position } else { low * (high / low).powf(position) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_follows_the_documented_formula() {
        assert_eq!(interpolate_range([0, 14], 0, 1), 3);
        assert_eq!(interpolate_range([3, 16], 0, 1000), 3);
        assert_eq!(interpolate_range([3, 16], 999, 1000), 16);
        assert_eq!(interpolate_range([300, 300], 0, 1), 300);
    }

    #[test]
    fn shares_add_up_and_respect_the_minimum() {
        assert_eq!(apportion(103, &[75.0, 25.0, 0.0], 1), [76, 26, 1]);
        assert_eq!(apportion(1, &[1.0, 1.0], 1), [1, 1]);
    }

    #[test]
    fn quantiles_interpolate_the_logarithm_except_from_zero() {
        let distribution = QuantileDistribution::new(&[0.0, 0.5, 1.0], &[0.0, 10.0, 1000.0]);
        assert!((distribution.interpolate(0.25) - 5.0).abs() < 1e-9);
        assert!((distribution.interpolate(0.75) - 100.0).abs() < 1e-9);
        let mut rng = create_rng(1, "test", 0);
        let sample_mean =
            (0..200_000).map(|_| distribution.sample(&mut rng)).sum::<f64>() / 200_000.0;
        assert!((sample_mean / distribution.compute_mean() - 1.0).abs() < 0.02);
    }

    #[test]
    fn zipf_samples_match_their_probabilities() {
        let (zipf, mut rng) = (Zipf::new(1.0, 100), create_rng(1, "test", 0));
        let mut frequencies = [0.0; 3];
        (0..110_000).for_each(|_| frequencies[zipf.sample(3, &mut rng)] += 1.0 / 110_000.0);
        for (index, expected) in [6.0_f64 / 11.0, 3.0 / 11.0, 2.0 / 11.0].into_iter().enumerate() {
            assert!((frequencies[index] - expected).abs() < 0.01);
            assert!((zipf.get_probability(index, 3) - expected).abs() < 1e-9);
        }
    }
}
