//! Points of the curve -x^2 + y^2 = 1 + d x^2 y^2, one per lane.
//!
//! The formulas and their variable names are those of Hisil, Wong, Carter and Dawson for extended
//! coordinates. They are complete: they hold for all curve points, including equal, opposite and
//! small-order ones.

use super::digits::Digits;
use super::field::{Field, Product, combine};
use super::vector::{LANE_COUNT, Mask, Vector, transpose};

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
pub struct Points {
    pub x: Product,
    pub y: Product,
    pub z: Product,
    pub t: Product,
}

/// Eight points, prepared as the right operand of an addition: y - x, y + x, z and 2 d t.
#[derive(Clone, Copy)]
pub struct Addends(pub [Field; 4]);

impl Points {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn identity() -> Self {
        let (zero, one) = (Field::from_integer(0).widen(), Field::from_integer(1).widen());
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Loads up to eight points. Unused lanes hold the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_affine<'a>(points: impl Iterator<Item = &'a AffinePoint>) -> Self {
        let mut rows = [Vector::from_lanes([0, 0, 0, 0, 1, 0, 0, 0]); LANE_COUNT];
        for (row, point) in rows.iter_mut().zip(points) {
            *row = Vector::from_lanes(point.0);
        }
        let words = transpose(rows);
        let coordinates = words.as_chunks().0;
        let (x, y) = (Field::from_words(coordinates[0]), Field::from_words(coordinates[1]));
        Self { x: x.widen(), y: y.widen(), z: Field::from_integer(1).widen(), t: x * y }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_addends(self) -> Addends {
        let scaled_t = (self.t.reduce() * Field::splat(TWICE_CURVE_D)).reduce();
        Addends([
            combine([self.y], [self.x]),
            combine([self.y, self.x], []),
            self.z.reduce(),
            scaled_t,
        ])
    }

    /// Adds `other`, or subtracts it in the lanes in `negative`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_signed(&mut self, other: &Addends, negative: Mask) {
        self.add_with_z_product(other, negative, self.z.reduce() * other.0[2]);
    }

    /// Like `add_signed` for an `other` whose z is 1, with one multiplication fewer.
    #[inline(always)]
    pub fn add_affine(&mut self, other: &Addends, negative: Mask) {
        self.add_with_z_product(other, negative, self.z);
    }

    #[inline(always)]
    fn add_with_z_product(&mut self, other: &Addends, negative: Mask, z_product: Product) {
        // Negating `other` swaps y - x with y + x, and negates c, which swaps f with g.
        let [difference, sum, _, scaled_t] = &other.0;
        let c = self.t.reduce() * *scaled_t;
        let (f, g) = (combine([z_product, z_product], [c]), combine([z_product, z_product, c], []));
        let a = combine([self.y], [self.x]) * difference.blend(negative, *sum);
        let b = combine([self.y, self.x], []) * sum.blend(negative, *difference);
        let (e, h) = (combine([b], [a]), combine([b, a], []));
        self.z = f * g;
        self.t = e * h;
        self.x = e * f.blend(negative, g);
        self.y = h * g.blend(negative, f);
    }

    /// Multiplies by 2^`count`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double_repeatedly(&mut self, count: usize) {
        for remaining in (0..count).rev() {
            let (a, b) = (self.x.reduce().square(), self.y.reduce().square());
            let sum_squared = combine([self.x, self.y], []).square();
            let z_squared = self.z.reduce().square();
            // All four are negated, which leaves their products unchanged.
            let (g, h) = (combine([a], [b]), combine([a, b], []));
            let (e, f) = (combine([a, b], [sum_squared]), combine([a, z_squared, z_squared], [b]));
            (self.y, self.x, self.z) = (g * h, e * f, f * g);
            if remaining == 0 {
                self.t = e * h;
            }
        }
    }

    /// Returns 1 to 8 times `self`, whose z must be 1.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_multiples(mut self) -> [Addends; 8] {
        let first = self.to_addends();
        let mut multiples = [first; 8];
        for multiple in &mut multiples[1..] {
            self.add_affine(&first, 0);
            *multiple = self.to_addends();
        }
        multiples
    }

    /// Returns the lanes in which 8 times the point is the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_small_order(mut self) -> Mask {
        self.double_repeatedly(3);
        // No curve point has z = 0. Testing it makes all-zero coordinates fail instead of pass.
        self.x.reduce().find_zero()
            & combine([self.y], [self.z]).find_zero()
            & !self.z.reduce().find_zero()
    }
}

impl Addends {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn identity() -> Self {
        let one = Field::from_integer(1);
        Self([one, one, one, Field::from_integer(0)])
    }

    /// Returns the points whose lane `i` is lane `indexes[i] % 8` of `self`.
    #[inline(always)]
    pub fn permute(&self, indexes: Vector) -> Self {
        let [difference, sum, z, scaled_t] = &self.0;
        Self([
            difference.permute(indexes),
            sum.permute(indexes),
            z.permute(indexes),
            scaled_t.permute(indexes),
        ])
    }

    /// Overwrites the lanes in `mask` with those of `other`.
    #[inline(always)]
    pub fn assign_lanes(&mut self, mask: Mask, other: &Self) {
        for index in 0..4 {
            self.0[index] = self.0[index].blend(mask, other.0[index]);
        }
    }

    /// Given 1 to 8 times one point in the lanes of `self`, returns its multiple by each magnitude.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn select_multiples(&self, digits: Digits) -> Self {
        let mut multiples = self.permute(digits.magnitudes - 1);
        multiples.assign_lanes(digits.magnitudes.find_equal(0), &Self::identity());
        multiples
    }
}
