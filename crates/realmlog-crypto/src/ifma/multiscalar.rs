//! Multiscalar multiplication with one digit position (window) per lane.
//!
//! Both methods compute, for every window, the sum of digit times point over all terms. One vector
//! addition advances eight windows of one term. Horner's rule then combines the window sums.

use super::digits::RecodedScalar;
use super::field::{Elements, LIMB_COUNT};
use super::packed_point::PackedPoint;
use super::point::{Addends, AffinePoint, Points};
use super::vector::{LANE_COUNT, Vector, transpose};
use crate::verify::Term;

/// Approximate crossovers between the methods, in 128-bit scalar halves.
const MIN_SIZE_FOR_6_BIT_BUCKETS: usize = 360;
const MIN_SIZE_FOR_8_BIT_BUCKETS: usize = 800;

/// Returns whether 8 times the sum of `terms` is the identity.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn is_sum_small_order(terms: &[Term<AffinePoint>]) -> bool {
    let long_count = terms.iter().filter(|term| term.scalar.as_bytes()[16..] != [0; 16]).count();
    let sum = match terms.len() + long_count {
        MIN_SIZE_FOR_8_BIT_BUCKETS.. => sum_with_buckets::<8>(terms),
        MIN_SIZE_FOR_6_BIT_BUCKETS.. => sum_with_buckets::<6>(terms),
        _ => sum_with_tables(terms),
    };
    sum.unpack().find_small_order() & 1 == 1
}

/// Straus's method: each digit selects from a table of 1 to 8 times the term's point.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn sum_with_tables(terms: &[Term<AffinePoint>]) -> PackedPoint {
    let mut window_sums = [Points::identity(); RecodedScalar::<4>::GROUP_COUNT];
    for chunk in terms.chunks(LANE_COUNT) {
        let mut tables = load_points(chunk).compute_multiples();
        transpose_addends(&mut tables);
        for (term, table) in chunk.iter().zip(&tables) {
            let scalar = RecodedScalar::<4>::new(&term.scalar);
            for (group_index, sums) in window_sums.iter_mut().enumerate() {
                if let Some(digits) = scalar.get_digits(group_index) {
                    sums.add_signed(&table.select_multiples(digits), digits.negative);
                }
            }
        }
    }
    combine_windows(&window_sums, 4)
}

/// Pippenger's method: each digit selects the bucket to which the term's point is added.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn sum_with_buckets<const WIDTH: usize>(terms: &[Term<AffinePoint>]) -> PackedPoint {
    let scalars: Vec<_> =
        terms.iter().map(|term| RecodedScalar::<WIDTH>::new(&term.scalar)).collect();
    let addends: Vec<_> =
        terms.chunks(LANE_COUNT).map(|chunk| load_points(chunk).to_addends()).collect();
    let mut buckets = Buckets(Vec::new());
    let mut window_sums = Vec::with_capacity(RecodedScalar::<WIDTH>::GROUP_COUNT);
    for group_index in 0..RecodedScalar::<WIDTH>::GROUP_COUNT {
        buckets.reset(RecodedScalar::<WIDTH>::DIGIT_BIAS as usize);
        for (index, scalar) in scalars.iter().enumerate() {
            let Some(digits) = scalar.get_digits(group_index) else { continue };
            let addend = addends[index / LANE_COUNT].permute(Vector::splat(index as u64));
            let mut points = buckets.load(digits.magnitudes);
            points.add_affine(&addend, digits.negative);
            buckets.store(digits.magnitudes, &points);
        }
        window_sums.push(buckets.compute_weighted_sums());
    }
    combine_windows(&window_sums, WIDTH)
}

/// Returns the sum over groups `g` and lanes `i` of 2^(`width` (8 g + i)) times the window sum.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn combine_windows(window_sums: &[Points], width: usize) -> PackedPoint {
    let mut total = PackedPoint::identity();
    for sums in window_sums.iter().rev() {
        let addends = sums.to_addends();
        for lane in (0..LANE_COUNT).rev() {
            for _ in 0..width {
                total = total.double();
            }
            total = total.add_lane(&addends, lane);
        }
    }
    total
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_points(terms: &[Term<AffinePoint>]) -> Points {
    Points::from_affine(terms.iter().map(|term| &term.point))
}

/// Exchanges lane `i` of `addends[j]` with lane `j` of `addends[i]`.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose_addends(addends: &mut [Addends; LANE_COUNT]) {
    for coordinate in 0..4 {
        for limb in 0..LIMB_COUNT {
            let mut rows = [Vector::splat(0); LANE_COUNT];
            for (row, addend) in rows.iter_mut().zip(addends.iter()) {
                *row = addend.0[coordinate].0[limb];
            }
            for (row, addend) in transpose(rows).iter().zip(addends.iter_mut()) {
                addend.0[coordinate].0[limb] = *row;
            }
        }
    }
}

/// The 20 limbs of one point per lane, padded to three 8 by 8 matrices and transposed, so that
/// `[part][lane]` is a third of one point. This is faster than gather and scatter instructions.
type TransposedPoints = [[Vector; LANE_COUNT]; 3];

/// One point per digit magnitude and lane. Magnitude 0 is written but never summed.
struct Buckets(Vec<TransposedPoints>);

impl Buckets {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn reset(&mut self, max_magnitude: usize) {
        self.0.clear();
        self.0.resize(max_magnitude + 1, transpose_points(&Points::identity()));
    }

    #[inline(always)]
    fn load(&self, magnitudes: Vector) -> Points {
        let mut parts = [[magnitudes; LANE_COUNT]; 3];
        for (lane, magnitude) in magnitudes.to_lanes().iter().enumerate() {
            let bucket = &self.0[*magnitude as usize];
            for part in 0..3 {
                parts[part][lane] = bucket[part][lane];
            }
        }
        let limbs = [transpose(parts[0]), transpose(parts[1]), transpose(parts[2])];
        let coordinates = limbs.as_flattened().as_chunks().0;
        Points {
            x: Elements(coordinates[0]),
            y: Elements(coordinates[1]),
            z: Elements(coordinates[2]),
            t: Elements(coordinates[3]),
        }
    }

    #[inline(always)]
    fn store(&mut self, magnitudes: Vector, points: &Points) {
        let parts = transpose_points(points);
        for (lane, magnitude) in magnitudes.to_lanes().iter().enumerate() {
            let bucket = &mut self.0[*magnitude as usize];
            for part in 0..3 {
                bucket[part][lane] = parts[part][lane];
            }
        }
    }

    /// Returns, in each lane, the sum of magnitude times bucket.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compute_weighted_sums(&self) -> Points {
        let (mut suffix_sums, mut totals) = (Points::identity(), Points::identity());
        for magnitude in (1..self.0.len() as u64).rev() {
            suffix_sums.add_signed(&self.load(Vector::splat(magnitude)).to_addends(), 0);
            totals.add_signed(&suffix_sums.to_addends(), 0);
        }
        totals
    }
}

#[inline(always)]
fn transpose_points(points: &Points) -> TransposedPoints {
    let padded = [points.x.0, points.y.0, points.z.0, points.t.0, points.t.0];
    let parts = padded.as_flattened().as_chunks().0;
    [transpose(parts[0]), transpose(parts[1]), transpose(parts[2])]
}
