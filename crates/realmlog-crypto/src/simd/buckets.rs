//! The buckets of Pippenger's method for eight windows, one per lane.

use super::digits::Digits;
use super::field::Elements;
use super::point::{Addends, Points};
use super::vector::{LANE_COUNT, Simd, Vector};
use crate::unroll::unroll;

/// The 20 limbs of one point per lane, padded to three 8 by 8 matrices and transposed, so that
/// `[part][lane]` is a third of one point. This is faster than gather and scatter instructions.
type TransposedPoints<S> = [[Vector<S>; LANE_COUNT]; 3];

/// One point per digit magnitude and lane. Magnitude 0 is written but never summed.
pub struct Buckets<S: Simd>(Vec<TransposedPoints<S>>);

impl<S: Simd> Buckets<S> {
    pub fn new(simd: S, max_magnitude: u64) -> Self {
        let identity = simd.run(
            #[inline(always)]
            || transpose_points(&Points::identity(simd)),
        );
        Self(vec![identity; max_magnitude as usize + 1])
    }

    /// `addend` has one point, whose z is 1, in every lane.
    #[inline(always)]
    pub fn add_point(&mut self, addend: &Addends<S>, Digits { magnitudes, negative }: Digits<S>) {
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
    pub fn compute_weighted_sums(&self, simd: S) -> Points<S> {
        simd.run(
            #[inline(always)]
            || {
                let max_magnitude = self.0.len() as u64 - 1;
                let [mut suffix_sums, mut totals] =
                    [self.load_points(&[max_magnitude; LANE_COUNT]); 2];
                for magnitude in (1..max_magnitude).rev() {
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
