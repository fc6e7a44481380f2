//! The random draws that make a generated history resemble one that real traffic has committed.

use std::ops::Range;

use rand::RngExt;

use crate::model::distribution::SeededRng;

pub(super) const EDIT_FRACTION: f64 = 0.04;
pub(super) const REDACTION_FRACTION: f64 = 0.01;
const BURST_FRACTION: f64 = 0.5;
const QUIET_COMMIT_LENGTHS: Range<f64> = 1.0..4.0;
const BURST_COMMIT_LENGTHS: Range<f64> = 1.0..1_000.0;
const BODY_LENGTHS: Range<f64> = 32.0..1_536.0;
const LARGE_BODY_LENGTHS: Range<f64> = 2_048.0..65_536.0;
const LARGE_BODY_FRACTION: f64 = 0.003;
const OLD_BASIS_FRACTION: f64 = 0.1;
/// In rounds, each of which takes about a second of commit time.
const OLD_BASIS_AGES: Range<f64> = 1.0..60.0;

fn draw_log_uniform(range: Range<f64>, rng: &mut SeededRng) -> usize {
    rng.random_range(range.start.ln()..range.end.ln()).exp() as usize
}

/// Divides the events of one round, which is either quiet or a burst, into commits.
pub(super) fn draw_commit_lengths(mut event_count: usize, rng: &mut SeededRng) -> Vec<usize> {
    let is_burst = rng.random_bool(BURST_FRACTION);
    let range = if is_burst { BURST_COMMIT_LENGTHS } else { QUIET_COMMIT_LENGTHS };
    let mut lengths = Vec::new();
    while event_count > 0 {
        lengths.push(draw_log_uniform(range.clone(), rng).clamp(1, event_count));
        event_count -= lengths[lengths.len() - 1];
    }
    lengths
}

pub(super) fn draw_body_length(rng: &mut SeededRng) -> usize {
    let is_large = rng.random_bool(LARGE_BODY_FRACTION);
    draw_log_uniform(if is_large { LARGE_BODY_LENGTHS } else { BODY_LENGTHS }, rng)
}

/// Returns how many rounds before the current one an event's basis lies.
pub(super) fn draw_basis_age(rng: &mut SeededRng) -> usize {
    if rng.random_bool(OLD_BASIS_FRACTION) { draw_log_uniform(OLD_BASIS_AGES, rng) } else { 0 }
}
