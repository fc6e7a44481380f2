//! Multiscalar multiplication with one digit position (window) per lane.
//!
//! Both methods compute, for every window, the sum of digit times point over all terms. One vector
//! addition advances eight windows of one term. Horner's rule then combines the window sums.

use super::buckets::Buckets;
use super::digits::{Layout, recode_scalar};
use super::field::LIMB_COUNT;
use super::packed_point::PackedPoint;
use super::point::{Addends, AffinePoint, Points};
use super::vector::{LANE_COUNT, Simd};
use crate::prefetch_value;
use crate::unroll::unroll;

type Term<'a> = crate::verify::Term<'a, AffinePoint>;

/// The measured crossovers between the methods. Wider windows need fewer additions per term, and
/// have more buckets to sum. See `journal/signature-verification.md`.
const MIN_TERMS_FOR_BUCKETS: usize = 110;
const MIN_TERMS_FOR_MEDIUM_LAYOUT: usize = 80;
const MIN_TERMS_FOR_WIDE_LAYOUT: usize = 700;

/// Returns whether 8 times the sum of `terms` is the identity.
pub fn is_sum_small_order<S: Simd>(simd: S, terms: &[Term<'_>]) -> bool {
    let long_count = terms.iter().filter(|term| term.scalar[16..] != [0; 16]).count();
    let sum = match terms.len() {
        ..MIN_TERMS_FOR_BUCKETS => sum_with_tables(simd, terms),
        term_count => sum_with_buckets(simd, terms, [term_count, long_count].map(select_layout)),
    };
    simd.run(
        #[inline(always)]
        || sum.unpack().find_small_order() & 1 == 1,
    )
}

fn select_layout(term_count: usize) -> &'static Layout {
    match term_count {
        MIN_TERMS_FOR_WIDE_LAYOUT.. => &Layout::WIDE,
        MIN_TERMS_FOR_MEDIUM_LAYOUT.. => &Layout::MEDIUM,
        _ => &Layout::NARROW,
    }
}

/// Straus's method: each digit selects from a table of 1 to 8 times the term's point.
pub fn sum_with_tables<S: Simd>(simd: S, terms: &[Term<'_>]) -> PackedPoint<S> {
    const LAYOUT: &Layout = &Layout::NARROW;
    simd.run(
        #[inline(always)]
        || {
            let mut all_sums = [[Points::identity(simd); LAYOUT.groups.len()]; 2];
            for chunk in terms.chunks(LANE_COUNT) {
                let mut tables = Points::from_affine(simd, chunk.iter().map(|term| term.point))
                    .compute_multiples();
                transpose_addends(&mut tables);
                for (term, table) in chunk.iter().zip(&tables) {
                    let halves =
                        recode_scalar(&term.scalar, [LAYOUT; 2]).into_iter().zip(&mut all_sums);
                    for (half, window_sums) in halves.filter(|(half, _)| *half != LAYOUT.bias) {
                        for (group, sums) in LAYOUT.groups.iter().zip(window_sums) {
                            let digits = group.get_digits(simd, half);
                            sums.add_signed(&table.select_multiples(digits), digits.negative);
                        }
                    }
                }
            }
            let upper_total = combine_windows(PackedPoint::identity(simd), &all_sums[1], LAYOUT);
            combine_windows(upper_total, &all_sums[0], LAYOUT)
        },
    )
}

/// Pippenger's method: each digit selects the bucket to which the term's point is added.
///
/// The lower and the upper half of the scalars have their own `layouts` and take one pass each.
pub fn sum_with_buckets<S: Simd>(
    simd: S,
    terms: &[Term<'_>],
    layouts: [&Layout; 2],
) -> PackedPoint<S> {
    let identity = simd.run(
        #[inline(always)]
        || PackedPoint::identity(simd),
    );
    [1, 0].into_iter().fold(identity, |total, index| {
        let mut halves = Vec::with_capacity(terms.len());
        let all_halves =
            terms.iter().map(|term| (term.point, recode_scalar(&term.scalar, layouts)[index]));
        halves.extend(all_halves.filter(|(_, half)| *half != layouts[index].bias));
        combine_windows(total, &sum_windows(simd, &halves, layouts[index]), layouts[index])
    })
}

/// Returns the window sums of each group of `layout`, over points and their recoded `halves`.
fn sum_windows<S: Simd>(
    simd: S,
    halves: &[(&AffinePoint, u128)],
    layout: &Layout,
) -> Vec<Points<S>> {
    let mut all_buckets: Vec<_> =
        layout.groups.iter().map(|group| Buckets::new(simd, group.get_max_magnitude())).collect();
    simd.run(
        #[inline(always)]
        || {
            for (index, chunk) in halves.chunks(LANE_COUNT).enumerate() {
                let next_chunk = halves.iter().skip((index + 1) * LANE_COUNT).take(LANE_COUNT);
                next_chunk.for_each(|(point, _)| prefetch_value(*point));
                let addends = Points::from_affine(simd, chunk.iter().map(|(point, _)| *point))
                    .prepare_addends();
                for (lane, (_, half)) in chunk.iter().enumerate() {
                    for (group, buckets) in layout.groups.iter().zip(&mut all_buckets) {
                        buckets.add_point(
                            &addends.broadcast_lane(lane),
                            group.get_digits(simd, *half),
                        );
                    }
                }
            }
        },
    );
    all_buckets.iter().map(|buckets| buckets.compute_weighted_sums(simd)).collect()
}

/// Returns 2^128 times `total`, plus each window sum times the weight of its window in `layout`.
fn combine_windows<S: Simd>(
    total: PackedPoint<S>,
    window_sums: &[Points<S>],
    layout: &Layout,
) -> PackedPoint<S> {
    window_sums[0].x.get_simd().run(
        #[inline(always)]
        || {
            let mut total = total;
            for (sums, group) in window_sums.iter().zip(layout.groups).rev() {
                let addends = sums.prepare_addends();
                for lane in (0..LANE_COUNT).rev() {
                    for _ in 0..group.width {
                        total = total.double();
                    }
                    total = total.add_lane(&addends, lane);
                }
            }
            total
        },
    )
}

/// Exchanges lane `i` of `addends[j]` with lane `j` of `addends[i]`.
#[inline(always)]
fn transpose_addends<S: Simd>(addends: &mut [Addends<S>; LANE_COUNT]) {
    for coordinate in 0..4 {
        for limb in 0..LIMB_COUNT {
            let rows = unroll!(8, |index| addends[index].0[coordinate].0[limb]);
            for (row, addend) in S::transpose(&rows).iter().zip(addends.iter_mut()) {
                addend.0[coordinate].0[limb] = *row;
            }
        }
    }
}
