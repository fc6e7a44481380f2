//! Point decompression as in RFC 8032, section 5.1.3, with the two relaxations of ZIP-215: y need
//! not be reduced, and x = 0 may have either sign bit.

use super::field::{Field, combine};
use super::point::{AffinePoint, CURVE_D};
use super::vector::{LANE_COUNT, Simd, Vector};
use crate::unroll::unroll;

/// A square root of -1.
const SQRT_MINUS_ONE: [u64; 4] =
    [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
/// The number of vectors whose exponentiations are interleaved to hide instruction latency.
const MAX_INTERLEAVED: usize = 3;

/// Decodes each encoding, giving `None` if no curve point has its y coordinate.
pub fn decompress_points<S: Simd>(simd: S, encodings: &[[u8; 32]]) -> Vec<Option<AffinePoint>> {
    let mut points = Vec::with_capacity(encodings.len().next_multiple_of(LANE_COUNT));
    for chunk in encodings.chunks(MAX_INTERLEAVED * LANE_COUNT) {
        match chunk.len().div_ceil(LANE_COUNT) {
            1 => decompress_vectors::<S, 1>(simd, chunk, &mut points),
            2 => decompress_vectors::<S, 2>(simd, chunk, &mut points),
            _ => decompress_vectors::<S, MAX_INTERLEAVED>(simd, chunk, &mut points),
        }
    }
    points.truncate(encodings.len());
    points
}

fn decompress_vectors<S: Simd, const COUNT: usize>(
    simd: S,
    encodings: &[[u8; 32]],
    points: &mut Vec<Option<AffinePoint>>,
) {
    let ratios: [Ratio<S>; COUNT] =
        std::array::from_fn(|index| Ratio::new(simd, &encodings[index * LANE_COUNT..]));
    let powers = raise_to_root_exponent(ratios.each_ref().map(|ratio| ratio.product));
    for (ratio, power) in ratios.iter().zip(&powers) {
        points.extend(ratio.recover_points(power));
    }
}

/// Eight encodings and their equations x^2 = u / v. The denominator v is never zero.
struct Ratio<S: Simd> {
    words: [Vector<S>; 4],
    u: Field<S>,
    v: Field<S>,
    /// u v.
    product: Field<S>,
}

impl<S: Simd> Ratio<S> {
    /// Reads the first eight of `encodings`.
    fn new(simd: S, encodings: &[[u8; 32]]) -> Self {
        simd.run(
            #[inline(always)]
            || {
                let words =
                    unroll!(4, |index| simd.gather_lanes(encodings, |bytes| u64::from_le_bytes(
                        bytes.as_chunks().0[index]
                    )));
                let one = Field::from_integer(simd, 1).widen();
                let y_squared = Field::from_words(&words).square();
                let u = combine([&y_squared], [&one]);
                let v =
                    combine([&y_squared.reduce().multiply(&Field::splat(simd, CURVE_D)), &one], []);
                Self { words, u, v, product: u.multiply(&v).reduce() }
            },
        )
    }

    /// Finishes the decompression, given `power` = (u v)^((p - 5) / 8).
    fn recover_points(&self, power: &Field<S>) -> [Option<AffinePoint>; LANE_COUNT] {
        let simd = power.get_simd();
        simd.run(
            #[inline(always)]
            || {
                // v candidate^2 = u (u v)^((p - 1) / 4), which is u or -u exactly if u / v is a square.
                let candidate = self.u.multiply(power).reduce();
                let scaled_square = candidate.square().reduce().multiply(&self.v);
                let is_root = combine([&scaled_square], [&self.u.widen()]).find_zero();
                let is_root_of_negation =
                    combine([&scaled_square, &self.u.widen()], []).find_zero();
                let rotated = candidate.multiply(&Field::splat(simd, SQRT_MINUS_ONE)).reduce();
                let root = candidate.blend(is_root_of_negation, &rotated);

                let has_wrong_sign =
                    S::find_equal((root.to_words()[0] & 1) ^ (self.words[3] >> 63), 1);
                let negated_root =
                    combine([&Field::from_integer(simd, 0).widen()], [&root.widen()]);
                let x = root.blend(has_wrong_sign, &negated_root).to_words();
                let y = Field::from_words(&self.words).to_words();
                let rows = S::transpose(&[x[0], x[1], x[2], x[3], y[0], y[1], y[2], y[3]]);
                let is_valid = is_root | is_root_of_negation;
                std::array::from_fn(|lane| {
                    (is_valid >> lane & 1 == 1).then_some(AffinePoint(*rows[lane].as_lanes()))
                })
            },
        )
    }
}

/// Raises `base` to (p - 5) / 8 = 2^252 - 3. Each `ones_n` is `base` to the power 2^n - 1.
fn raise_to_root_exponent<S: Simd, const COUNT: usize>(
    base: [Field<S>; COUNT],
) -> [Field<S>; COUNT] {
    let ones_2 = square_then_multiply(&base, 1, &base);
    let ones_4 = square_then_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_then_multiply(&ones_4, 1, &base);
    let ones_10 = square_then_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_then_multiply(&ones_10, 10, &ones_10);
    let ones_40 = square_then_multiply(&ones_20, 20, &ones_20);
    let ones_50 = square_then_multiply(&ones_40, 10, &ones_10);
    let ones_100 = square_then_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_then_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_then_multiply(&ones_200, 50, &ones_50);
    square_then_multiply(&ones_250, 2, &base)
}

/// Returns `values` to the power 2^`squaring_count`, times `factors`.
fn square_then_multiply<S: Simd, const COUNT: usize>(
    values: &[Field<S>; COUNT],
    squaring_count: usize,
    factors: &[Field<S>; COUNT],
) -> [Field<S>; COUNT] {
    values[0].get_simd().run(
        #[inline(always)]
        || {
            let mut values = *values;
            for _ in 0..squaring_count {
                for value in &mut values {
                    *value = value.square().reduce();
                }
            }
            for (value, factor) in values.iter_mut().zip(factors) {
                *value = value.multiply(factor).reduce();
            }
            values
        },
    )
}
