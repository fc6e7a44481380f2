//! Eight 64-bit lanes, on any instruction set that implements [`Simd`].
//!
//! Intrinsics are inlined only into a function that has their target features. Every function of
//! the kernel is therefore `inline(always)`, or wraps its body in [`Simd::run`].

use std::ops::{Add, BitAnd, BitOr, BitXor, Shl, Shr, Sub};

use bytemuck::Pod;

use super::field::Limbs;

pub const LANE_COUNT: usize = 8;

/// One bit per lane; bit 0 is lane 0.
pub type Mask = u8;

/// An operation on each pair of lanes. Arithmetic wraps.
#[derive(Clone, Copy)]
pub enum Operator {
    Add,
    Sub,
    BitAnd,
    BitOr,
    BitXor,
    Shl,
    Shr,
}

/// An instruction set. A value of an implementing type proves that the CPU supports it.
pub trait Simd: Copy {
    const NAME: &str;

    /// The 64 bytes of the lanes.
    type Register: Pod;

    /// Calls `function` from a function that has the target features and is not inlined.
    fn run<R>(self, function: impl FnOnce() -> R) -> R;

    fn apply_operator(operator: Operator, left: Vector<Self>, right: Vector<Self>) -> Vector<Self>;

    /// Returns `sum + left * right`, for factors below 2^26.
    fn add_small_product(sum: Vector<Self>, left: Vector<Self>, right: u64) -> Vector<Self>;

    /// Returns the lanes of `vector` that equal `value`.
    fn find_equal(vector: Vector<Self>, value: u64) -> Mask;

    /// Returns the lanes of `vector` whose highest bit is set.
    fn find_negative(vector: Vector<Self>) -> Mask;

    /// Takes the lanes in `mask` from `selected` and the remaining lanes from `default`.
    fn blend(default: Vector<Self>, mask: Mask, selected: Vector<Self>) -> Vector<Self>;

    /// Returns the vector whose lane `i` is lane `indexes[i] % 8` of `vector`.
    fn permute(vector: Vector<Self>, indexes: Vector<Self>) -> Vector<Self>;

    /// Transposes an 8 by 8 matrix.
    fn transpose(rows: &[Vector<Self>; LANE_COUNT]) -> [Vector<Self>; LANE_COUNT];

    /// Converts integers below `FIELD_BOUND` to the form that `multiply` takes. Zero stays zero.
    fn encode_operand(limb: Vector<Self>) -> Vector<Self>;

    /// Reverses `encode_operand`.
    fn decode_operand(limb: Vector<Self>) -> Vector<Self>;

    /// Multiplies encoded field elements. The result's limbs are integers below `PRODUCT_BOUND`.
    fn multiply(left: &Limbs<Self>, right: &Limbs<Self>) -> Limbs<Self>;

    /// Returns the same limbs as `multiply(limbs, limbs)`, from 15 limb products instead of 25.
    fn square(limbs: &Limbs<Self>) -> Limbs<Self>;

    /// Like `multiply`, where only lanes 0 to 3 of the result matter.
    #[inline(always)]
    fn multiply_four_lanes(left: &Limbs<Self>, right: &Limbs<Self>) -> Limbs<Self> {
        Self::multiply(left, right)
    }

    /// Like `square`, where only lanes 0 to 3 of the result matter.
    #[inline(always)]
    fn square_four_lanes(limbs: &Limbs<Self>) -> Limbs<Self> {
        Self::square(limbs)
    }

    #[inline(always)]
    fn load_lanes(self, lanes: [u64; LANE_COUNT]) -> Vector<Self> {
        Vector { register: bytemuck::must_cast(lanes), simd: self }
    }

    #[inline(always)]
    fn splat(self, value: u64) -> Vector<Self> {
        self.load_lanes([value; LANE_COUNT])
    }

    /// Returns the vector whose lane `i` is `get_word(&items[i])`. Unused lanes repeat the last item.
    #[inline(always)]
    fn gather_lanes<T>(self, items: &[T], get_word: impl Fn(&T) -> u64) -> Vector<Self> {
        let mut lanes = [0; LANE_COUNT];
        for (index, lane) in lanes.iter_mut().enumerate() {
            *lane = get_word(&items[index.min(items.len() - 1)]);
        }
        self.load_lanes(lanes)
    }
}

/// Eight `u64` values.
#[derive(Clone, Copy)]
pub struct Vector<S: Simd> {
    pub register: S::Register,
    pub simd: S,
}

impl<S: Simd> Vector<S> {
    #[inline(always)]
    pub fn as_lanes(&self) -> &[u64; LANE_COUNT] {
        bytemuck::must_cast_ref(&self.register)
    }
}

macro_rules! implement_operators {
    ($($operator:ident $method:ident),*) => {$(
        impl<S: Simd> $operator for Vector<S> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                S::apply_operator(Operator::$operator, self, other)
            }
        }

        impl<S: Simd> $operator<u64> for Vector<S> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: u64) -> Self {
                self.$method(self.simd.splat(other))
            }
        }
    )*};
}

implement_operators!(Add add, Sub sub, BitAnd bitand, BitOr bitor, BitXor bitxor, Shl shl, Shr shr);
