//! One point with its four coordinates in four lanes, for serial chains of doublings.
//!
//! The formulas are those of `point`, arranged so that each takes two vector multiplications.

use super::field::{Elements, Field, Product, combine};
use super::point::{Addends, Points};
use super::vector::{LANE_COUNT, Simd};

/// The lanes of the coordinates.
const X: u64 = 0;
const Y: u64 = 1;
const Z: u64 = 2;
const T: u64 = 3;
/// The source index for which `shuffle` yields zero.
const NONE: u64 = 8;

/// Lanes 0 to 3 hold x, y, z and t. The other lanes are ignored.
#[derive(Clone, Copy)]
pub struct PackedPoint<S: Simd>(Product<S>);

impl<S: Simd> PackedPoint<S> {
    #[inline(always)]
    pub fn identity(simd: S) -> Self {
        Self(Field::from_integer(simd, 1).widen().clear_lanes(1 << X | 1 << T))
    }

    /// Returns this point in every lane.
    #[inline(always)]
    pub fn unpack(self) -> Points<S> {
        let broadcast = |lane| self.0.broadcast_lane(lane as usize);
        Points { x: broadcast(X), y: broadcast(Y), z: broadcast(Z), t: broadcast(T) }
    }

    #[inline(always)]
    pub fn double(self) -> Self {
        let inputs =
            [&shuffle_half(&self.0, [X, Y, Z, X]), &shuffle_half(&self.0, [NONE, NONE, NONE, Y])];
        let squares = Elements(S::square_four_lanes(&combine(inputs, []).0));
        // The lanes of x^2, y^2, z^2 and (x + y)^2.
        let [a, b, z, s] = [0, 1, 2, 3];
        // e = a + b - s, g = a - b, f = a + 2z - b, h = a + b
        Self::multiply_halves(combine(
            [
                &shuffle(&squares, [a; LANE_COUNT]),
                &shuffle(&squares, [b, NONE, NONE, b, z, b, z, b]),
                &shuffle(&squares, [NONE, NONE, NONE, NONE, z, NONE, z, NONE]),
            ],
            [&shuffle(&squares, [s, b, b, s, b, NONE, b, NONE])],
        ))
    }

    /// Adds the point in lane `lane` of `addends`.
    #[inline(always)]
    pub fn add_lane(self, addends: &Addends<S>, lane: usize) -> Self {
        let [difference, sum, z, scaled_t] = addends.broadcast_lane(lane).0;
        let right = difference.blend(1 << 1, &sum).blend(1 << 2, &z).blend(1 << 3, &scaled_t);
        let left = combine(
            [&shuffle_half(&self.0, [Y, Y, Z, T]), &shuffle_half(&self.0, [NONE, X, NONE, NONE])],
            [&shuffle_half(&self.0, [X, NONE, NONE, NONE])],
        );
        let products = Elements(S::multiply_four_lanes(&left.0, &right.0));
        let [a, b, z, c] = [0, 1, 2, 3];
        // e = b - a, g = 2z + c, f = 2z - c, h = b + a
        Self::multiply_halves(combine(
            [
                &shuffle(&products, [b, z, z, b, z, b, z, b]),
                &shuffle(&products, [NONE, z, z, NONE, z, a, z, a]),
                &shuffle(&products, [NONE, c, c, NONE, NONE, NONE, NONE, NONE]),
            ],
            [&shuffle(&products, [a, NONE, NONE, a, c, NONE, c, NONE])],
        ))
    }

    /// Turns the lanes (e, g, g, e, f, h, f, h) into the point (e f, g h, g f, e h).
    #[inline(always)]
    fn multiply_halves(factors: Field<S>) -> Self {
        let other_half = factors.get_simd().load_lanes([4, 5, 6, 7, 0, 1, 2, 3]);
        Self(Elements(S::multiply_four_lanes(&factors.0, &factors.permute(other_half).0)))
    }
}

/// Returns the elements whose lane `i` is lane `sources[i]` of `elements`, or zero for `NONE`.
#[inline(always)]
fn shuffle<S: Simd>(elements: &Product<S>, sources: [u64; LANE_COUNT]) -> Product<S> {
    let sources = elements.get_simd().load_lanes(sources);
    elements.permute(sources).clear_lanes(S::find_equal(sources, NONE))
}

/// Like `shuffle`, where only lanes 0 to 3 of the result matter.
#[inline(always)]
fn shuffle_half<S: Simd>(
    elements: &Product<S>,
    [first, second, third, fourth]: [u64; 4],
) -> Product<S> {
    shuffle(elements, [first, second, third, fourth, first, second, third, fourth])
}
