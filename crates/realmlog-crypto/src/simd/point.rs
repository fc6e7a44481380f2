//! Points of the curve -x^2 + y^2 = 1 + d x^2 y^2, one per lane.
//!
//! The formulas and their variable names are those of Hisil, Wong, Carter and Dawson for extended
//! coordinates. They are complete: they hold for all curve points, including equal, opposite and
//! small-order ones.

use super::digits::Digits;
use super::field::{Field, Product, combine};
use super::vector::{LANE_COUNT, Mask, Simd};
use crate::unroll::unroll;

/// d = -121665 / 121666.
pub const CURVE_D: [u64; 4] =
    [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const TWICE_CURVE_D: [u64; 4] =
    [0xebd69b9426b2f159, 0x00e0149a8283b156, 0x198e80f2eef3d130, 0x2406d9dc56dffce7];

/// One curve point in memory: four little-endian words of x, then four of y.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AffinePoint(pub(super) [u64; 8]);

/// Eight points (x/z, y/z), with t = x y / z.
#[derive(Clone, Copy)]
pub struct Points<S: Simd> {
    pub x: Product<S>,
    pub y: Product<S>,
    pub z: Product<S>,
    pub t: Product<S>,
}

/// Eight points, prepared as the right operand of an addition: y - x, y + x, z and 2 d t.
#[derive(Clone, Copy)]
pub struct Addends<S: Simd>(pub [Field<S>; 4]);

impl<S: Simd> Points<S> {
    #[inline(always)]
    pub fn identity(simd: S) -> Self {
        let (zero, one) = (Field::from_integer(simd, 0), Field::from_integer(simd, 1));
        Self { x: zero.widen(), y: one.widen(), z: one.widen(), t: zero.widen() }
    }

    /// Loads up to eight points. Unused lanes hold the identity.
    pub fn from_affine<'a>(simd: S, points: impl Iterator<Item = &'a AffinePoint>) -> Self {
        simd.run(
            #[inline(always)]
            || {
                let mut rows = [simd.load_lanes([0, 0, 0, 0, 1, 0, 0, 0]); LANE_COUNT];
                for (row, point) in rows.iter_mut().zip(points) {
                    *row = simd.load_lanes(point.0);
                }
                let words = S::transpose(&rows);
                let coordinates = words.as_chunks().0;
                let (x, y) =
                    (Field::from_words(&coordinates[0]), Field::from_words(&coordinates[1]));
                let z = Field::from_integer(simd, 1).widen();
                Self { x: x.widen(), y: y.widen(), z, t: x.multiply(&y) }
            },
        )
    }

    pub fn prepare_addends(&self) -> Addends<S> {
        let simd = self.x.get_simd();
        simd.run(
            #[inline(always)]
            || {
                let scaled_t = self.t.reduce().multiply(&Field::splat(simd, TWICE_CURVE_D));
                Addends([
                    combine([&self.y], [&self.x]),
                    combine([&self.y, &self.x], []),
                    self.z.reduce(),
                    scaled_t.reduce(),
                ])
            },
        )
    }

    /// Adds `other`, or subtracts it in the lanes in `negative`.
    pub fn add_signed(&mut self, other: &Addends<S>, negative: Mask) {
        self.x.get_simd().run(
            #[inline(always)]
            || self.add_points::<false>(other, negative),
        );
    }

    /// Like `add_signed` for an `other` whose z is 1, with one multiplication fewer.
    #[inline(always)]
    pub fn add_affine(&mut self, other: &Addends<S>, negative: Mask) {
        self.add_points::<true>(other, negative);
    }

    #[inline(always)]
    fn add_points<const IS_AFFINE: bool>(&mut self, other: &Addends<S>, negative: Mask) {
        // Negating `other` swaps y - x with y + x, and negates c, which swaps f with g.
        let [difference, sum, z, scaled_t] = &other.0;
        let z = if IS_AFFINE { &self.z } else { &self.z.reduce().multiply(z) };
        let c = self.t.reduce().multiply(scaled_t);
        let (f, g) = (combine([z, z], [&c]), combine([z, z, &c], []));
        let a = combine([&self.y], [&self.x]).multiply(&difference.blend(negative, sum));
        let b = combine([&self.y, &self.x], []).multiply(&sum.blend(negative, difference));
        let (e, h) = (combine([&b], [&a]), combine([&b, &a], []));
        self.z = f.multiply(&g);
        self.t = e.multiply(&h);
        self.x = e.multiply(&f.blend(negative, &g));
        self.y = h.multiply(&g.blend(negative, &f));
    }

    /// Multiplies by 2^`count`.
    pub fn double_repeatedly(&mut self, count: usize) {
        self.x.get_simd().run(
            #[inline(always)]
            || {
                for remaining in (0..count).rev() {
                    let (a, b) = (self.x.reduce().square(), self.y.reduce().square());
                    let sum_squared = combine([&self.x, &self.y], []).square();
                    let z_squared = self.z.reduce().square();
                    // All four are negated, which leaves their products unchanged.
                    let (g, h) = (combine([&a], [&b]), combine([&a, &b], []));
                    let e = combine([&a, &b], [&sum_squared]);
                    let f = combine([&a, &z_squared, &z_squared], [&b]);
                    (self.y, self.x, self.z) = (g.multiply(&h), e.multiply(&f), f.multiply(&g));
                    if remaining == 0 {
                        self.t = e.multiply(&h);
                    }
                }
            },
        );
    }

    /// Returns 1 to 8 times `self`, whose z must be 1.
    pub fn compute_multiples(mut self) -> [Addends<S>; 8] {
        self.x.get_simd().run(
            #[inline(always)]
            || {
                let first = self.prepare_addends();
                let mut multiples = [first; 8];
                for multiple in &mut multiples[1..] {
                    self.add_affine(&first, 0);
                    *multiple = self.prepare_addends();
                }
                multiples
            },
        )
    }

    /// Returns the lanes in which 8 times the point is the identity.
    #[inline(always)]
    pub fn find_small_order(mut self) -> Mask {
        self.double_repeatedly(3);
        // No curve point has z = 0. Testing it makes all-zero coordinates fail instead of pass.
        self.x.reduce().find_zero()
            & combine([&self.y], [&self.z]).find_zero()
            & !self.z.reduce().find_zero()
    }
}

impl<S: Simd> Addends<S> {
    #[inline(always)]
    pub fn identity(simd: S) -> Self {
        let one = Field::from_integer(simd, 1);
        Self([one, one, one, Field::from_integer(simd, 0)])
    }

    /// Returns the point of `lane` in every lane.
    #[inline(always)]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self(unroll!(4, |index| self.0[index].broadcast_lane(lane)))
    }

    /// Takes the lanes in `mask` from `other` and the remaining lanes from `self`.
    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        Self(unroll!(4, |index| self.0[index].blend(mask, &other.0[index])))
    }

    /// Given 1 to 8 times one point in the lanes of `self`, returns its multiple by each magnitude.
    #[inline(always)]
    pub fn select_multiples(&self, Digits { magnitudes, .. }: Digits<S>) -> Self {
        let multiples = Self(unroll!(4, |index| self.0[index].permute(magnitudes - 1)));
        multiples.blend(S::find_equal(magnitudes, 0), &Self::identity(magnitudes.simd))
    }
}
