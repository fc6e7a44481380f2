//! Counts what a removal would change, without applying it.

use realmlog_protocol::{Action, CircleId, Event, Identity, Role};

use super::RealmState;

impl RealmState {
    /// Returns how many memberships `event` would end, or 0 if `signer`'s role is too low for it.
    pub fn count_removed_memberships(&self, event: &Event, signer: &Identity) -> usize {
        let has_role = |role: Role| {
            self.get_membership(&event.circle, signer).is_some_and(|own| own.role >= role)
        };
        match &event.action {
            Action::MemberLeave => self.count_memberships(&event.circle, signer),
            Action::MemberRemove { member } if has_role(Role::Admin) => {
                self.count_memberships(&event.circle, member)
            }
            Action::OrganizationRemove { organization } if has_role(Role::Owner) => {
                let counts = self
                    .list_circles()
                    .filter_map(|(_, circle)| circle.member_counts.get(organization));
                counts.map(|count| *count as usize).sum()
            }
            _ => 0,
        }
    }

    /// Counts the memberships in `circle` and its descendants. Recursion is bounded by circle depth.
    fn count_memberships(&self, circle: &CircleId, member: &Identity) -> usize {
        let circle = self.get_circle(circle).filter(|circle| circle.members.contains_key(member));
        circle.map_or(0, |circle| {
            1 + circle
                .children
                .iter()
                .map(|child| self.count_memberships(child, member))
                .sum::<usize>()
        })
    }
}
