//! The station's division of one realm's members into groups, each served through a relay. It has no
//! I/O, lock or clock.
//!
//! A relay is replaced if it receives the realm much later than the other relays, which **probes**
//! behind its runs show, or if most of its targets **report** it. A change affects one group, and the
//! station's fan-out stays within a limit. See `journal/relays.md`.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use realmlog_protocol::{OrganizationId, RealmId};

/// How long a report counts. Its target may be served directly, and cannot report again.
const REPORT_DURATION: Duration = Duration::from_secs(10);
/// After a relay is replaced, reports during this time still concern the former one.
const REPORT_DELAY: Duration = Duration::from_secs(2);
/// A relay is slow if its probe takes this long, and [`SLOW_RELAY_FACTOR`] times the median relay's.
const MIN_SLOW_DURATION: Duration = Duration::from_millis(240);
const SLOW_RELAY_FACTOR: u32 = 3;
/// How long a replaced relay cannot become one again by answering a probe.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub(super) enum Input<'a> {
    /// The members to serve through relays, which are none if the realm needs no relays.
    Members(&'a [OrganizationId]),
    Disconnected(OrganizationId),
    /// `target` says that its relay has stalled. The station can send `max_fan_out` copies.
    Report {
        target: OrganizationId,
        max_fan_out: usize,
    },
    /// A periodic check, with whether runs have been sent since the last one.
    Check {
        has_sent_runs: bool,
    },
    /// The call of an [`Action::Probe`] has ended, with an answer or a timeout.
    ProbeEnded(OrganizationId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// No targets end an assignment.
    Assign { relay: OrganizationId, targets: Vec<OrganizationId> },
    /// Send a call behind everything that is queued for this member.
    Probe(OrganizationId),
}

type Assignments = HashMap<OrganizationId, Vec<OrganizationId>>;

#[derive(Default)]
struct Group {
    /// The relay, and then the others in the order in which they would replace it.
    members: Vec<OrganizationId>,
    replaced_at: Option<Instant>,
    /// The targets that have reported this relay, and when.
    accusers: Vec<(OrganizationId, Instant)>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    reported_at: Option<Instant>,
    is_served_directly: bool,
    demoted_at: Option<Instant>,
    /// When the probe in flight was sent.
    probed_at: Option<Instant>,
    last_probe_duration: Duration,
}

impl Member {
    /// Returns how long the probe in flight has been unanswered.
    fn get_delay(&self, now: Instant) -> Duration {
        self.probed_at.map_or(Duration::ZERO, |time| now - time)
    }
}

pub(super) struct RelayPlan {
    realm: RealmId,
    groups: Vec<Group>,
    members: HashMap<OrganizationId, Member>,
    /// What the relays have been told.
    assignments: Assignments,
    relays_by_target: HashMap<OrganizationId, OrganizationId>,
}

impl RelayPlan {
    pub fn new(realm: RealmId) -> Self {
        let (members, assignments, relays_by_target) = Default::default();
        Self { realm, groups: Vec::new(), members, assignments, relays_by_target }
    }

    pub fn handle(&mut self, input: Input<'_>, now: Instant) -> Vec<Action> {
        let mut actions = Vec::new();
        let may_have_changed = match input {
            Input::Members(members) => self.set_members(members, now),
            Input::Disconnected(member) => self.retain_members(|other| *other != member),
            Input::Report { target, max_fan_out } => self.handle_report(target, max_fan_out, now),
            Input::Check { has_sent_runs } => {
                self.start_probes(has_sent_runs, now, &mut actions);
                false
            }
            Input::ProbeEnded(member) => self.end_probe(member, now),
        };
        if may_have_changed {
            self.revise_assignments(&mut actions);
        }
        actions
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Returns the relay of `receiver`, or `None` if it is served directly.
    pub fn find_relay(&self, receiver: &OrganizationId) -> Option<&OrganizationId> {
        self.relays_by_target.get(receiver)
    }

    pub fn list_targets(&self) -> impl Iterator<Item = &OrganizationId> {
        self.relays_by_target.keys()
    }

    /// Makes the groups hold exactly `members`, about the square root of their count in each. New
    /// members join in an order that differs per realm, which spreads the work of relaying.
    fn set_members(&mut self, members: &[OrganizationId], now: Instant) -> bool {
        for member in self.members.values_mut() {
            if member.reported_at.take_if(|time| now >= *time + REPORT_DURATION).is_some() {
                member.is_served_directly = false;
            }
        }
        let mut new_members: HashSet<_> = members.iter().copied().collect();
        self.retain_members(|member| new_members.remove(member));
        let mut new_members = Vec::from_iter(new_members);
        new_members.sort_by_cached_key(|id| FixedState::default().hash_one((self.realm, id)));
        let group_size = members.len().isqrt() + 1;
        for member in new_members {
            self.members.insert(member, Member::default());
            match self.groups.iter_mut().find(|group| group.members.len() < group_size) {
                Some(group) => group.members.push(member),
                None => self.groups.push(Group { members: vec![member], ..Group::default() }),
            }
        }
        true
    }

    /// Returns whether a member was removed.
    fn retain_members(&mut self, mut is_retained: impl FnMut(&OrganizationId) -> bool) -> bool {
        let member_count = self.members.len();
        self.members.retain(|id, _| is_retained(id));
        self.groups.retain_mut(|group| {
            group.members.retain(|id| self.members.contains_key(id));
            !group.members.is_empty()
        });
        self.members.len() < member_count
    }

    /// A target can be slow itself, or lie, so only most of a group can replace its relay. The target
    /// is served directly while the fan-out is below `max_fan_out`, and otherwise by another relay.
    fn handle_report(&mut self, target: OrganizationId, max_fan_out: usize, now: Instant) -> bool {
        let direct_count = self.members.values().filter(|member| member.is_served_directly).count();
        let index = self.groups.iter().position(|group| group.members[1..].contains(&target));
        let member = self.members.get_mut(&target).filter(|member| member.reported_at.is_none());
        let Some((index, member)) = index.zip(member) else { return false };
        member.reported_at = Some(now);
        member.is_served_directly = self.groups.len() + direct_count < max_fan_out;
        let (is_served_directly, group) = (member.is_served_directly, &mut self.groups[index]);
        if group.replaced_at.is_some_and(|replaced_at| now < replaced_at + REPORT_DELAY) {
            return true;
        }
        group.accusers.retain(|(_, time)| now < *time + REPORT_DURATION);
        group.accusers.push((target, now));
        let has_left = |(id, _): &&(OrganizationId, _)| !group.members.contains(id);
        let target_count = group.members.len() - 1 + group.accusers.iter().filter(has_left).count();
        if 2 * group.accusers.len() > target_count {
            self.replace_relay(index, 1, now);
        } else if !is_served_directly {
            group.members.retain(|id| *id != target);
            let next_index = (index + group.accusers.len()) % self.groups.len();
            self.groups[next_index].members.push(target);
        }
        true
    }

    /// Probes each relay, and the members that could replace a slow one.
    fn start_probes(&mut self, has_sent_runs: bool, now: Instant, actions: &mut Vec<Action>) {
        let slow_duration = self.compute_slow_duration(now);
        for group in &self.groups {
            let is_slow = self.members[&group.members[0]].get_delay(now) >= slow_duration;
            let count = if is_slow { group.members.len() } else { usize::from(has_sent_runs) };
            for id in &group.members[..count] {
                if let Some(member) = self.members.get_mut(id)
                    && member.probed_at.is_none()
                {
                    member.probed_at = Some(now);
                    actions.push(Action::Probe(*id));
                }
            }
        }
    }

    /// The first member that answers in time replaces a relay that is still slow.
    fn end_probe(&mut self, id: OrganizationId, now: Instant) -> bool {
        let Some(member) = self.members.get_mut(&id) else { return false };
        let Some(probed_at) = member.probed_at.take() else { return false };
        member.last_probe_duration = now - probed_at;
        let is_eligible = member.demoted_at.is_none_or(|time| now >= time + DEMOTION_DURATION);
        let position = self.groups.iter().enumerate().find_map(|(group_index, group)| {
            Some((group_index, group.members.iter().position(|other| *other == id)?))
        });
        let Some((group_index, member_index @ 1..)) = position else { return false };
        let slow_duration = self.compute_slow_duration(now);
        let relay_delay = self.members[&self.groups[group_index].members[0]].get_delay(now);
        let is_replaced =
            is_eligible && relay_delay >= slow_duration && now - probed_at < slow_duration / 2;
        if is_replaced {
            self.replace_relay(group_index, member_index, now);
        }
        is_replaced
    }

    /// All relays receive the same runs, so a burst or a busy station delays them alike.
    fn compute_slow_duration(&self, now: Instant) -> Duration {
        let get_delay = |group: &Group| {
            let relay = &self.members[&group.members[0]];
            relay.get_delay(now).max(relay.last_probe_duration)
        };
        let mut delays = Vec::from_iter(self.groups.iter().map(get_delay));
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        MIN_SLOW_DURATION.max(SLOW_RELAY_FACTOR * median)
    }

    fn replace_relay(&mut self, group_index: usize, successor_index: usize, now: Instant) {
        let group = &mut self.groups[group_index];
        let successor = group.members.remove(successor_index);
        let former = std::mem::replace(&mut group.members[0], successor);
        group.members.push(former);
        group.accusers.clear();
        group.replaced_at = Some(now);
        self.members.entry(former).or_default().demoted_at = Some(now);
    }

    /// Tells the relays what has changed.
    fn revise_assignments(&mut self, actions: &mut Vec<Action>) {
        let is_relayed = |id: &OrganizationId| !self.members[id].is_served_directly;
        let list_targets =
            |group: &Group| group.members[1..].iter().copied().filter(is_relayed).collect();
        let assignments: Assignments =
            self.groups.iter().map(|group| (group.members[0], list_targets(group))).collect();
        if assignments == self.assignments {
            return;
        }
        let dismissed = self.assignments.keys().filter(|relay| !assignments.contains_key(relay));
        actions.extend(dismissed.map(|&relay| Action::Assign { relay, targets: Vec::new() }));
        self.relays_by_target.clear();
        for (&relay, targets) in &assignments {
            self.relays_by_target.extend(targets.iter().map(|target| (*target, relay)));
            if self.assignments.get(&relay) != Some(targets) {
                actions.push(Action::Assign { relay, targets: targets.clone() });
            }
        }
        self.assignments = assignments;
    }
}

#[cfg(test)]
mod tests;
