//! What a whole delegation chain allows.

use realmlog_protocol::{CircleScope, Scope, Selection};
use serde::{Deserialize, Serialize};

/// The intersection of the scopes of a chain's grants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectiveScope {
    /// The realms, circles and actions that remain.
    #[serde(flatten)]
    pub scope: Scope,
    /// A circle must also match each of these lists. Their intersection with `circles` depends on
    /// which circles descend from which, and only a realm's members may know that.
    pub within_circles: Vec<Vec<CircleScope>>,
}

impl EffectiveScope {
    /// Intersects `scopes`, which are in the order from a grant up to its ancestors.
    pub fn from_chain<'a>(scopes: impl IntoIterator<Item = &'a Scope>) -> Self {
        let mut result = Self { scope: Scope::ANY, within_circles: Vec::new() };
        for scope in scopes {
            intersect_selection(&mut result.scope.realms, &scope.realms);
            intersect_selection(&mut result.scope.actions, &scope.actions);
            result.limit_circles(&scope.circles);
        }
        result
    }

    fn limit_circles(&mut self, limit: &Selection<CircleScope>) {
        let Selection::Only(limit_items) = limit else { return };
        let Selection::Only(items) = &self.scope.circles else {
            return self.scope.circles = limit.clone();
        };
        if covers_circles(limit_items, items) {
            return;
        }
        if covers_circles(items, limit_items) {
            self.scope.circles = limit.clone();
        } else if items.iter().chain(limit_items).any(|item| item.include_descendants) {
            self.within_circles.push(limit_items.clone());
        } else {
            intersect_selection(&mut self.scope.circles, limit);
        }
    }
}

fn covers_circles(outer_items: &[CircleScope], inner_items: &[CircleScope]) -> bool {
    inner_items.iter().all(|inner| {
        outer_items.iter().any(|outer| {
            outer.circle == inner.circle && outer.include_descendants >= inner.include_descendants
        })
    })
}

fn intersect_selection<T: Clone + PartialEq>(selection: &mut Selection<T>, limit: &Selection<T>) {
    match selection {
        Selection::Any => *selection = limit.clone(),
        Selection::Only(items) => items.retain(|item| limit.has_match(|allowed| allowed == item)),
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{CircleId, Hash};

    use super::*;

    /// A negative number stands for a circle with its descendants.
    fn build_circles(numbers: &[i8]) -> Vec<CircleScope> {
        let build_item = |number: &i8| CircleScope {
            circle: CircleId(Hash([number.unsigned_abs(); 32])),
            include_descendants: *number < 0,
        };
        numbers.iter().map(build_item).collect()
    }

    #[test]
    fn circles_are_intersected_unless_that_needs_their_ancestry() {
        for (child, parent, expected, expected_limit) in [
            (&[1, 2][..], &[2, 3][..], &[2][..], None),
            (&[1], &[2], &[], None),
            (&[1], &[-1, 2], &[1], None),
            (&[-1, 2], &[1], &[1], None),
            (&[2], &[-1], &[2], Some(&[-1][..])),
        ] {
            let scopes = [child, parent].map(|numbers| Scope {
                circles: Selection::Only(build_circles(numbers)),
                ..Scope::ANY
            });
            let actual = EffectiveScope::from_chain(&scopes);
            assert_eq!(actual.scope.circles, Selection::Only(build_circles(expected)));
            assert_eq!(actual.within_circles, Vec::from_iter(expected_limit.map(build_circles)));
        }
    }
}
