//! Eight independent signature equations, one per lane. This finds the invalid signatures of a
//! failed batch at a cost that does not depend on how many there are.

use super::digits::{Digits, Layout, recode_scalar};
use super::point::{Addends, AffinePoint, Points};
use super::vector::{Mask, Simd};
use crate::verify::Equation;

/// Evaluates one to eight `equations` and returns the lanes of those that hold.
pub fn find_valid_equations<S: Simd>(simd: S, equations: &[Equation<'_, AffinePoint>]) -> Mask {
    let operands = [0, 1].map(|index| {
        let terms =
            equations.iter().map(|equation| [&equation.key_term, &equation.base_term][index]);
        let scalars: Vec<_> =
            terms.clone().map(|term| recode_scalar(&term.scalar, [&Layout::NARROW; 2])).collect();
        (scalars, Points::from_affine(simd, terms.map(|term| term.point)).compute_multiples())
    });
    let commitments =
        Points::from_affine(simd, equations.iter().map(|equation| equation.commitment));
    simd.run(
        #[inline(always)]
        || {
            let mut totals = Points::identity(simd);
            let group = Layout::NARROW.groups[0];
            for bit in (0..256).step_by(group.width as usize).rev() {
                totals.double_repeatedly(group.width as usize);
                for (scalars, multiples) in &operands {
                    let windows = simd
                        .gather_lanes(scalars, |halves| (halves[bit / 128] >> (bit % 128)) as u64);
                    let digits = group.extract_digits(windows);
                    totals.add_signed(&select_per_lane(multiples, digits), digits.negative);
                }
            }
            totals.add_signed(&commitments.prepare_addends(), 0);
            totals.find_small_order()
        },
    )
}

/// Returns, in each lane, the entry of `multiples` (1 to 8 times a point) for that lane's magnitude.
#[inline(always)]
fn select_per_lane<S: Simd>(multiples: &[Addends<S>; 8], digits: Digits<S>) -> Addends<S> {
    let mut selected = Addends::identity(digits.magnitudes.simd);
    for (multiple, magnitude) in multiples.iter().zip(1..) {
        selected = selected.blend(S::find_equal(digits.magnitudes, magnitude), multiple);
    }
    selected
}
