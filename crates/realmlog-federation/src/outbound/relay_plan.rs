//! The station's division of one realm's members into groups, each served through a relay.
//!
//! A change affects one group only, and the station's fan-out stays within a limit however many
//! members report their relay. See `journal/relays.md`.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use realmlog_protocol::{OrganizationId, RealmId};

/// How long a member that has reported its relay is served directly, and cannot report again.
const BYPASS_DURATION: Duration = Duration::from_secs(10);
/// After a relay is replaced, reports during this time still concern the former one.
const REPORT_DELAY: Duration = Duration::from_secs(2);

/// The targets of each relay.
pub(super) type Assignments = HashMap<OrganizationId, Vec<OrganizationId>>;

#[derive(Default)]
struct Group {
    /// The relay, and then the others in the order in which they would replace it.
    members: Vec<OrganizationId>,
    replaced_at: Option<Instant>,
}

struct Report {
    reported_at: Instant,
    is_served_directly: bool,
}

#[derive(Default)]
pub(super) struct RelayPlan {
    groups: Vec<Group>,
    reports: HashMap<OrganizationId, Report>,
}

impl RelayPlan {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Makes the groups hold exactly `members`, about the square root of their count in each. New
    /// members join in an order that differs per realm, which spreads the work of relaying.
    pub fn set_members(&mut self, realm: &RealmId, members: &[OrganizationId], now: Instant) {
        self.reports.retain(|_, report| now < report.reported_at + BYPASS_DURATION);
        let mut new_members: HashSet<_> = members.iter().copied().collect();
        self.retain_members(|member| new_members.remove(member));
        let mut new_members = Vec::from_iter(new_members);
        new_members.sort_by_cached_key(|id| FixedState::default().hash_one((realm, id)));
        let group_size = members.len().isqrt() + 1;
        for member in new_members {
            match self.groups.iter_mut().find(|group| group.members.len() < group_size) {
                Some(group) => group.members.push(member),
                None => self.groups.push(Group { members: vec![member], replaced_at: None }),
            }
        }
    }

    pub fn retain_members(&mut self, mut is_retained: impl FnMut(&OrganizationId) -> bool) {
        self.groups.retain_mut(|group| {
            group.members.retain(&mut is_retained);
            !group.members.is_empty()
        });
    }

    /// Handles the report of `target` that its relay has stalled: the next member of its group takes
    /// over, and `target` is served directly while the fan-out is below `max_fan_out`.
    pub fn handle_report(&mut self, target: OrganizationId, max_fan_out: usize, now: Instant) {
        let direct_count = self.reports.values().filter(|report| report.is_served_directly).count();
        let is_served_directly = self.groups.len() + direct_count < max_fan_out;
        let group = self.groups.iter_mut().find(|group| group.members[1..].contains(&target));
        let Some(group) = group.filter(|_| !self.reports.contains_key(&target)) else { return };
        self.reports.insert(target, Report { reported_at: now, is_served_directly });
        if group.replaced_at.is_none_or(|replaced_at| now >= replaced_at + REPORT_DELAY) {
            group.members.rotate_left(1);
            group.replaced_at = Some(now);
        }
    }

    pub fn list_assignments(&self) -> Assignments {
        let is_relayed = |id: &OrganizationId| {
            self.reports.get(id).is_none_or(|report| !report.is_served_directly)
        };
        let list_targets =
            |group: &Group| group.members[1..].iter().copied().filter(is_relayed).collect();
        self.groups.iter().map(|group| (group.members[0], list_targets(group))).collect()
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Domain;

    use super::*;

    fn build_plan(member_count: u32, now: Instant) -> (RelayPlan, Vec<OrganizationId>) {
        let members: Vec<_> =
            (0..member_count).map(|index| OrganizationId(Domain::Grant.hash(&index))).collect();
        let mut plan = RelayPlan::default();
        plan.set_members(&RealmId::ZERO, &members, now);
        (plan, members)
    }

    fn count_changed_groups(before: &Assignments, after: &Assignments) -> usize {
        after.iter().filter(|(relay, targets)| before.get(relay) != Some(targets)).count()
    }

    #[test]
    fn fan_out_stays_bounded_when_every_member_keeps_reporting() {
        let start = Instant::now();
        let (mut plan, members) = build_plan(299, start);
        for now in (0..200).map(|step| start + Duration::from_millis(500) * step) {
            members.iter().for_each(|member| plan.handle_report(*member, 25, now));
            plan.set_members(&RealmId::ZERO, &members, now);
            let target_count: usize = plan.list_assignments().values().map(Vec::len).sum();
            assert!((17..=25).contains(&(members.len() - target_count)));
        }
    }

    #[test]
    fn reports_about_one_relay_replace_it_once_and_leave_other_groups() {
        let now = Instant::now();
        let (mut plan, members) = build_plan(299, now);
        let before = plan.list_assignments();
        let (relay, targets) = before.iter().next().unwrap();
        plan.handle_report(*relay, 19, now);
        assert_eq!(plan.list_assignments(), before);
        targets[1..].iter().for_each(|target| plan.handle_report(*target, 19, now));
        plan.set_members(&RealmId::ZERO, &members, now);
        let after = plan.list_assignments();
        assert_eq!(count_changed_groups(&before, &after), 1);
        assert_eq!(after[&targets[0]], [&targets[3..], &[*relay]].concat());
    }

    #[test]
    fn a_member_that_leaves_changes_only_its_group() {
        let now = Instant::now();
        let (mut plan, members) = build_plan(299, now);
        let before = plan.list_assignments();
        plan.set_members(&RealmId::ZERO, &members[1..], now);
        assert_eq!(count_changed_groups(&before, &plan.list_assignments()), 1);
    }
}
