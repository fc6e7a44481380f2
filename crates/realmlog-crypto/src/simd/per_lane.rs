//! Eight independent signature equations, one per lane. This finds the invalid signatures of a
//! failed batch at a cost that does not depend on how many there are.

use super::digits::{Digits, RecodedScalar};
use super::point::{Addends, AffinePoint, Points};
use super::vector::{LANE_COUNT, Mask, Simd};
use crate::verify::Equation;

const WIDTH: usize = 4;
type Recoded = RecodedScalar<WIDTH>;

/// Evaluates one to eight `equations` and returns the lanes of those that hold.
pub fn find_valid_equations<S: Simd>(simd: S, equations: &[Equation<'_, AffinePoint>]) -> Mask {
    let operands = [0, 1].map(|index| {
        let terms =
            equations.iter().map(|equation| [&equation.key_term, &equation.base_term][index]);
        let scalars: Vec<_> = terms.clone().map(|term| Recoded::new(&term.scalar)).collect();
        (scalars, Points::from_affine(simd, terms.map(|term| term.point)).compute_multiples())
    });
    let commitments =
        Points::from_affine(simd, equations.iter().map(|equation| equation.commitment));
    simd.run(
        #[inline(always)]
        || {
            let mut totals = Points::identity(simd);
            for window in (0..Recoded::GROUP_COUNT * LANE_COUNT).rev() {
                totals.double_repeatedly(WIDTH);
                for (scalars, multiples) in &operands {
                    let groups =
                        simd.gather_lanes(scalars, |scalar| scalar.groups[window / LANE_COUNT]);
                    let digits =
                        Recoded::extract_digits(groups >> (window % LANE_COUNT * WIDTH) as u64);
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
