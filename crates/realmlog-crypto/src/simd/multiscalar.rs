//! Multiscalar multiplication with one digit position (window) per lane.
//!
//! Both methods compute, for every window, the sum of digit times point over all terms. One vector
//! addition advances eight windows of one term. Horner's rule then combines the window sums.

use super::digits::{Digits, RecodedScalar};
use super::field::{Elements, LIMB_COUNT};
use super::packed_point::PackedPoint;
use super::point::{Addends, AffinePoint, Points};
use super::vector::{LANE_COUNT, Simd, Vector};
use crate::unroll::unroll;

type Term<'a> = crate::verify::Term<'a, AffinePoint>;

/// Approximate crossovers between the methods, in 128-bit scalar halves.
const MIN_SIZE_FOR_6_BIT_BUCKETS: usize = 270;
const MIN_SIZE_FOR_8_BIT_BUCKETS: usize = 1200;

/// Returns whether 8 times the sum of `terms` is the identity.
pub fn is_sum_small_order<S: Simd>(simd: S, terms: &[Term<'_>]) -> bool {
    let long_count = terms.iter().filter(|term| term.scalar[16..] != [0; 16]).count();
    let sum = match terms.len() + long_count {
        MIN_SIZE_FOR_8_BIT_BUCKETS.. => sum_with_buckets::<S, 8>(simd, terms),
        MIN_SIZE_FOR_6_BIT_BUCKETS.. => sum_with_buckets::<S, 6>(simd, terms),
        _ => sum_with_tables(simd, terms),
    };
    simd.run(
        #[inline(always)]
        || sum.unpack().find_small_order() & 1 == 1,
    )
}

/// Straus's method: each digit selects from a table of 1 to 8 times the term's point.
pub fn sum_with_tables<S: Simd>(simd: S, terms: &[Term<'_>]) -> PackedPoint<S> {
    simd.run(
        #[inline(always)]
        || {
            let mut window_sums = [Points::identity(simd); RecodedScalar::<4>::GROUP_COUNT];
            for chunk in terms.chunks(LANE_COUNT) {
                let mut tables = load_points(simd, chunk).compute_multiples();
                transpose_addends(&mut tables);
                for (term, table) in chunk.iter().zip(&tables) {
                    let scalar = RecodedScalar::<4>::new(&term.scalar);
                    for (group_index, sums) in window_sums.iter_mut().enumerate() {
                        if let Some(digits) = scalar.get_digits(simd, group_index) {
                            sums.add_signed(&table.select_multiples(digits), digits.negative);
                        }
                    }
                }
            }
            combine_windows(simd, &window_sums, 4)
        },
    )
}

/// Pippenger's method: each digit selects the bucket to which the term's point is added.
///
/// The lower and the upper half of the scalars take one pass each. That halves the memory of the
/// buckets, and the second pass skips the terms with short scalars.
pub fn sum_with_buckets<S: Simd, const WIDTH: usize>(
    simd: S,
    terms: &[Term<'_>],
) -> PackedPoint<S> {
    let groups_per_pass = RecodedScalar::<WIDTH>::GROUP_COUNT / 2;
    let mut all_buckets: Vec<_> = (0..groups_per_pass).map(|_| Buckets(Vec::new())).collect();
    let mut window_sums = Vec::with_capacity(2 * groups_per_pass);
    for first_group_index in [0, groups_per_pass] {
        for buckets in &mut all_buckets {
            buckets.reset(simd, RecodedScalar::<WIDTH>::DIGIT_BIAS as usize);
        }
        for chunk in terms.chunks(LANE_COUNT) {
            add_to_buckets::<S, WIDTH>(simd, chunk, first_group_index, &mut all_buckets);
        }
        window_sums.extend(all_buckets.iter().map(|buckets| buckets.compute_weighted_sums(simd)));
    }
    combine_windows(simd, &window_sums, WIDTH)
}

/// Adds up to eight `terms` to `all_buckets`, which has one item per group of digits.
fn add_to_buckets<S: Simd, const WIDTH: usize>(
    simd: S,
    terms: &[Term<'_>],
    first_group_index: usize,
    all_buckets: &mut [Buckets<S>],
) {
    let mut scalars = [RecodedScalar::<WIDTH>::ZERO; LANE_COUNT];
    for (scalar, term) in scalars.iter_mut().zip(terms) {
        *scalar = RecodedScalar::new(&term.scalar);
    }
    if scalars.iter().all(|scalar| scalar.is_zero_from(first_group_index)) {
        return;
    }
    let addends = load_points(simd, terms).prepare_addends();
    simd.run(
        #[inline(always)]
        || {
            for (offset, buckets) in all_buckets.iter_mut().enumerate() {
                for (lane, scalar) in scalars.iter().enumerate() {
                    if let Some(digits) = scalar.get_digits(simd, first_group_index + offset) {
                        buckets.add_point(&addends.broadcast_lane(lane), digits);
                    }
                }
            }
        },
    );
}

/// Returns the sum over groups `g` and lanes `i` of 2^(`width` (8 g + i)) times the window sum.
fn combine_windows<S: Simd>(simd: S, window_sums: &[Points<S>], width: usize) -> PackedPoint<S> {
    simd.run(
        #[inline(always)]
        || {
            let mut total = PackedPoint::identity(simd);
            for sums in window_sums.iter().rev() {
                let addends = sums.prepare_addends();
                for lane in (0..LANE_COUNT).rev() {
                    for _ in 0..width {
                        total = total.double();
                    }
                    total = total.add_lane(&addends, lane);
                }
            }
            total
        },
    )
}

fn load_points<S: Simd>(simd: S, terms: &[Term<'_>]) -> Points<S> {
    Points::from_affine(simd, terms.iter().map(|term| term.point))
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

/// The 20 limbs of one point per lane, padded to three 8 by 8 matrices and transposed, so that
/// `[part][lane]` is a third of one point. This is faster than gather and scatter instructions.
type TransposedPoints<S> = [[Vector<S>; LANE_COUNT]; 3];

/// One point per digit magnitude and lane. Magnitude 0 is written but never summed.
struct Buckets<S: Simd>(Vec<TransposedPoints<S>>);

impl<S: Simd> Buckets<S> {
    fn reset(&mut self, simd: S, max_magnitude: usize) {
        let identity = simd.run(
            #[inline(always)]
            || transpose_points(&Points::identity(simd)),
        );
        self.0.clear();
        self.0.resize(max_magnitude + 1, identity);
    }

    /// `addend` has one point, whose z is 1, in every lane.
    #[inline(always)]
    fn add_point(&mut self, addend: &Addends<S>, Digits { magnitudes, negative }: Digits<S>) {
        let mut points = self.load_points(magnitudes.as_lanes());
        points.add_affine(addend, negative);
        let parts = transpose_points(&points);
        for (lane, magnitude) in magnitudes.as_lanes().iter().enumerate() {
            let bucket = &mut self.0[*magnitude as usize];
            for part in 0..3 {
                bucket[part][lane] = parts[part][lane];
            }
        }
    }

    #[inline(always)]
    fn load_points(&self, magnitudes: &[u64; LANE_COUNT]) -> Points<S> {
        let buckets = unroll!(8, |lane| &self.0[magnitudes[lane] as usize]);
        let limbs = unroll!(3, |part| S::transpose(&unroll!(8, |lane| buckets[lane][part][lane])));
        let coordinates = limbs.as_flattened().as_chunks().0;
        Points {
            x: Elements(coordinates[0]),
            y: Elements(coordinates[1]),
            z: Elements(coordinates[2]),
            t: Elements(coordinates[3]),
        }
    }

    /// Returns, in each lane, the sum of magnitude times bucket.
    fn compute_weighted_sums(&self, simd: S) -> Points<S> {
        simd.run(
            #[inline(always)]
            || {
                let (mut suffix_sums, mut totals) =
                    (Points::identity(simd), Points::identity(simd));
                for magnitude in (1..self.0.len() as u64).rev() {
                    let points = self.load_points(&[magnitude; LANE_COUNT]);
                    suffix_sums.add_signed(&points.prepare_addends(), 0);
                    totals.add_signed(&suffix_sums.prepare_addends(), 0);
                }
                totals
            },
        )
    }
}

#[inline(always)]
fn transpose_points<S: Simd>(points: &Points<S>) -> TransposedPoints<S> {
    let padded = [points.x.0, points.y.0, points.z.0, points.t.0, points.t.0];
    let parts = padded.as_flattened().as_chunks().0;
    [S::transpose(&parts[0]), S::transpose(&parts[1]), S::transpose(&parts[2])]
}
