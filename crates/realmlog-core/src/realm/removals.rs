//! Counts what a removal would change, without applying it.

use realmlog_protocol::{Action, CircleId, Event, Identity, Role};

use super::RealmState;

/// The part of an event's work that grows with its realm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RemovalWork {
    /// The memberships that it ends.
    pub membership_count: usize,
    /// The members and circles that it scans, however few memberships it ends.
    pub scanned_count: usize,
}

impl RemovalWork {
    /// Returns the number of ended memberships that take as long.
    pub fn compute_cost(self) -> usize {
        const SCANNED_ITEMS_PER_MEMBERSHIP: usize = 256;
        self.membership_count + self.scanned_count / SCANNED_ITEMS_PER_MEMBERSHIP
    }
}

impl RealmState {
    /// Returns the work of `event`, which is none if `signer`'s role is too low for it.
    pub fn estimate_removal_work(&self, event: &Event, signer: &Identity) -> RemovalWork {
        let required_role = match event.action {
            Action::MemberRemove { .. } => Some(Role::Admin),
            Action::OrganizationRemove { .. } => Some(Role::Owner),
            _ => None,
        };
        match self.get_membership(&event.circle, signer).map(|own| own.role) >= required_role {
            true => self.estimate_permitted_removal_work(event, signer),
            false => RemovalWork::default(),
        }
    }

    /// Returns the work of `event` if `signer` has the role for it, which an earlier event can give.
    pub fn estimate_permitted_removal_work(&self, event: &Event, signer: &Identity) -> RemovalWork {
        let estimate_member = |member| RemovalWork {
            membership_count: self.count_memberships(&event.circle, member),
            scanned_count: 0,
        };
        match &event.action {
            Action::MemberLeave => estimate_member(signer),
            Action::MemberRemove { member } => estimate_member(member),
            Action::OrganizationRemove { organization } => {
                let scanned_count = self.get_root_circle().map_or(0, |root| root.members.len());
                let mut work = RemovalWork { membership_count: 0, scanned_count };
                for (_, circle) in self.list_circles() {
                    let count = circle.member_counts.get(organization);
                    work.membership_count += count.map_or(0, |count| *count as usize);
                    work.scanned_count += 1;
                }
                work
            }
            // Each of these reads and writes a fixed number of values. A new action must be classified here.
            Action::RealmCreate(_)
            | Action::RealmClose
            | Action::RealmUpgrade { .. }
            | Action::RealmTransfer(_)
            | Action::MemberAdd { .. }
            | Action::MemberSetRole { .. }
            | Action::CircleCreate
            | Action::MessagePost
            | Action::MessageEdit(_)
            | Action::MessageRedact(_)
            | Action::RecordPut { .. }
            | Action::RecordDelete { .. }
            | Action::RecordCheck { .. }
            | Action::RecordProtect { .. }
            | Action::RecordReserve { .. }
            | Action::CircleSetMaxHold { .. }
            | Action::TaskClaim { .. }
            | Action::TaskExtend { .. }
            | Action::TaskRelease { .. } => RemovalWork::default(),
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
