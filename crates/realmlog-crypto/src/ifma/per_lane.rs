//! Eight independent signature equations, one per lane. This finds the invalid signatures of a
//! failed batch at a cost that does not depend on how many there are.

use super::digits::{Digits, RecodedScalar};
use super::point::{Addends, AffinePoint, Points};
use super::vector::{LANE_COUNT, Mask, Vector, gather_lanes};
use crate::verify::Equation;

const WIDTH: usize = 4;
type Recoded = RecodedScalar<WIDTH>;

/// Evaluates one to eight `equations` and returns the lanes of those that hold.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn find_valid_equations(equations: &[Equation<AffinePoint>]) -> Mask {
    let operands = [0, 1].map(|index| {
        let terms =
            equations.iter().map(|equation| [&equation.key_term, &equation.base_term][index]);
        let scalars: Vec<_> = terms.clone().map(|term| Recoded::new(&term.scalar)).collect();
        (scalars, Points::from_affine(terms.map(|term| &term.point)).compute_multiples())
    });
    let mut totals = Points::identity();
    for window in (0..Recoded::GROUP_COUNT * LANE_COUNT).rev() {
        totals.double_repeatedly(WIDTH);
        for (scalars, multiples) in &operands {
            let groups = gather_lanes(scalars, |scalar| scalar.groups[window / LANE_COUNT]);
            let digits =
                Recoded::extract_digits(groups, Vector::splat((window % LANE_COUNT) as u64));
            totals.add_signed(&select_per_lane(multiples, digits), digits.negative);
        }
    }
    let commitments = Points::from_affine(equations.iter().map(|equation| &equation.commitment));
    totals.add_signed(&commitments.to_addends(), 0);
    totals.find_small_order()
}

/// Returns, in each lane, the entry of `multiples` (1 to 8 times a point) for that lane's magnitude.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn select_per_lane(multiples: &[Addends; 8], digits: Digits) -> Addends {
    let mut selected = Addends::identity();
    for (multiple, magnitude) in multiples.iter().zip(1..) {
        selected.assign_lanes(digits.magnitudes.find_equal(magnitude), multiple);
    }
    selected
}
