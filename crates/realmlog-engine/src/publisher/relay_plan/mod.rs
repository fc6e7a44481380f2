//! The station's division of one realm's members into groups, each served through a relay. A relay
//! receives from the station or, in a tree of three levels, from another relay.
//!
//! A relay is replaced if it receives much later than the other relays, which **probes** behind the
//! station's frames show, or if most of its targets **report** it. A change affects one group and its
//! parent, and the station's fan-out stays within a limit. See `journal/relays.md`.

mod bandwidth;
mod layout;

use std::time::{Duration, Instant};

pub(super) use bandwidth::Bandwidth;
use foldhash::{HashMap, HashSet};
use layout::compute_fan_out;
pub(super) use layout::order_by_preference;
use realmlog_protocol::OrganizationId;

/// How often the station measures wide realms, revises plans and announces relayed heads.
pub(super) const PLANNING_INTERVAL: Duration = Duration::from_millis(500);
/// How long a report counts. Its target may be served directly, and cannot report again.
const REPORT_DURATION: Duration = Duration::from_secs(10);
/// For this long, reports and probes do not count against a new relay or those below it, which must
/// catch up. Nor do reports against a relay that was late itself.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A relay is slow if its probe takes this long, and [`SLOW_RELAY_FACTOR`] times the median of its level.
const MIN_SLOW_DURATION: Duration = Duration::from_millis(240);
const SLOW_RELAY_FACTOR: u32 = 3;
/// If the median probe takes this long, the station's own link is full, and it serves no target.
const LATE_PROBE_DURATION: Duration = Duration::from_millis(500);
/// How long a replaced relay does not become one again.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);
/// A member that was unavailable for this long has a backlog, and counts as a replaced relay.
pub(super) const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub(super) enum Input<'a> {
    /// The members to serve through relays, the best relay first, or none if the realm needs no
    /// relays. The `unavailable` ones are only targets. `level_count` is the most hops to a member.
    Members {
        members: &'a [OrganizationId],
        unavailable: &'a [OrganizationId],
        level_count: u32,
    },
    /// A new session, on which a relay needs its assignment again.
    Connected(OrganizationId),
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
    /// The call of an [`Action::Probe`] has been answered.
    ProbeAnswered(OrganizationId),
    /// The relay has answered that it is far behind.
    ProbeDeclined(OrganizationId),
    ProbeFailed(OrganizationId),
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
    /// The group whose relay serves this group's relay, or `None` for the station.
    parent: Option<usize>,
    /// The relay, and then the others in the order in which they would replace it.
    members: Vec<OrganizationId>,
    replaced_at: Option<Instant>,
    /// The targets that have reported this relay, and when.
    reporters: Vec<(OrganizationId, Instant)>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    is_unavailable: bool,
    /// Since when each revision has found it unavailable.
    unavailable_since: Option<Instant>,
    reported_at: Option<Instant>,
    is_served_directly: bool,
    demoted_at: Option<Instant>,
    /// When the probe in flight was sent.
    probed_at: Option<Instant>,
    last_probe_duration: Duration,
    /// When it last reported its relay, or answered a probe after [`LATE_PROBE_DURATION`].
    late_at: Option<Instant>,
}

impl Member {
    /// Returns how long the probe in flight has been unanswered.
    fn get_delay(&self, now: Instant) -> Duration {
        self.probed_at.map_or(Duration::ZERO, |time| now - time)
    }

    fn can_relay(&self, now: Instant) -> bool {
        !self.is_unavailable && self.demoted_at.is_none_or(|time| now >= time + DEMOTION_DURATION)
    }
}

#[derive(Default)]
pub(super) struct RelayPlan {
    fan_out: usize,
    level_count: u32,
    /// Those without a parent come first.
    groups: Vec<Group>,
    members: HashMap<OrganizationId, Member>,
    /// What the relays have been told.
    assignments: Assignments,
    relays_by_target: HashMap<OrganizationId, OrganizationId>,
}

impl RelayPlan {
    pub fn handle(&mut self, input: Input<'_>, now: Instant) -> Vec<Action> {
        let mut actions = Vec::new();
        let may_have_changed = match input {
            Input::Members { members, unavailable, level_count } => {
                self.set_members(members, unavailable, level_count, now);
                true
            }
            Input::Connected(id) => {
                self.members.entry(id).and_modify(|member| member.is_unavailable = false);
                let targets = self.assignments.get(&id).cloned();
                actions.extend(targets.map(|targets| Action::Assign { relay: id, targets }));
                false
            }
            Input::Disconnected(id) => {
                self.members.entry(id).and_modify(|member| member.is_unavailable = true);
                self.replace_unavailable_relays(now)
            }
            Input::Report { target, max_fan_out } => self.handle_report(target, max_fan_out, now),
            Input::Check { has_sent_runs } => {
                self.start_probes(has_sent_runs, now, &mut actions);
                false
            }
            Input::ProbeAnswered(id) => self.end_probe(id, now),
            Input::ProbeDeclined(id) => {
                self.members.entry(id).and_modify(|member| member.probed_at = None);
                matches!(self.find_position(&id), Some((index, 0)) if self.replace_relay_with_next(index, now))
            }
            Input::ProbeFailed(id) => {
                self.members.entry(id).and_modify(|member| member.probed_at = None);
                false
            }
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

    pub fn is_relay(&self, member: &OrganizationId) -> bool {
        self.assignments.contains_key(member)
    }

    pub fn count_members(&self) -> usize {
        self.members.len()
    }

    /// Returns whether most relays of the first level are late, which the station must be causing.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.compute_median_delay(true, now) >= LATE_PROBE_DURATION
    }

    pub fn list_targets(&self) -> impl Iterator<Item = &OrganizationId> {
        self.relays_by_target.keys()
    }

    /// Makes the groups hold exactly `members`. A new member joins the smallest group.
    fn set_members(
        &mut self,
        members: &[OrganizationId],
        unavailable: &[OrganizationId],
        level_count: u32,
        now: Instant,
    ) {
        let [expected, unavailable] = [members, unavailable].map(HashSet::from_iter);
        let is_congested = self.is_congested(now);
        for (id, member) in &mut self.members {
            member.is_served_directly &= !is_congested;
            member.is_unavailable = unavailable.contains(id) || !expected.contains(id);
            member.unavailable_since =
                member.is_unavailable.then(|| member.unavailable_since.unwrap_or(now));
            if member.unavailable_since.is_some_and(|time| now >= time + MIN_OUTAGE_DURATION) {
                member.demoted_at = Some(now);
            }
            if member.reported_at.take_if(|time| now >= *time + REPORT_DURATION).is_some() {
                member.is_served_directly = false;
            }
        }
        self.replace_unavailable_relays(now);
        self.members.retain(|id, _| expected.contains(id));
        let mut new_members = members.to_vec();
        new_members.retain(|id| !self.members.contains_key(id));
        for id in &new_members {
            let is_unavailable = unavailable.contains(id);
            self.members.insert(*id, Member { is_unavailable, ..Member::default() });
        }
        let has_lost_relay = self.groups.iter().any(|group| !expected.contains(&group.members[0]));
        let fan_out = compute_fan_out(members.len(), level_count);
        if (self.fan_out, self.level_count) != (fan_out, level_count)
            || has_lost_relay
            || self.groups.is_empty()
        {
            (self.fan_out, self.level_count) = (fan_out, level_count);
            new_members = members.to_vec();
            new_members.sort_by_key(|id| !self.members[id].can_relay(now));
            let parents = layout::list_parents(members.len(), fan_out);
            let relays = new_members.drain(..parents.len());
            let build_group =
                |(relay, parent)| Group { parent, members: vec![relay], ..Group::default() };
            self.groups = relays.zip(parents).map(build_group).collect();
        }
        for group in &mut self.groups {
            group.members.retain(|id| expected.contains(id));
        }
        let mut target_counts =
            Vec::from_iter((0..self.groups.len()).map(|index| self.list_children(index).count()));
        for id in new_members {
            let index = (0..self.groups.len()).min_by_key(|index| target_counts[*index]);
            let index = index.expect("a tree with a member has a group");
            target_counts[index] += 1;
            self.groups[index].members.push(id);
        }
    }

    /// Lists the members that the relay of group `index` serves, unless the station does.
    fn list_children(&self, index: usize) -> impl Iterator<Item = &OrganizationId> {
        let groups = self.groups.iter().filter(move |group| group.parent == Some(index));
        groups.map(|group| &group.members[0]).chain(&self.groups[index].members[1..])
    }

    /// Lists the members that can replace the relay of group `index` without relaying already: those
    /// of its own group, and then those of the groups below it.
    fn list_successors(&self, index: usize, now: Instant) -> impl Iterator<Item = &OrganizationId> {
        let below = self.groups.iter().filter(move |group| group.parent == Some(index));
        let members = [&self.groups[index]].into_iter().chain(below);
        members
            .flat_map(|group| &group.members[1..])
            .filter(move |id| self.members[id].can_relay(now))
    }

    /// Returns the index of the group of `id`, and its index in that group.
    fn find_position(&self, id: &OrganizationId) -> Option<(usize, usize)> {
        self.groups.iter().enumerate().find_map(|(group_index, group)| {
            Some((group_index, group.members.iter().position(|other| other == id)?))
        })
    }

    /// Returns whether a relay was replaced.
    fn replace_unavailable_relays(&mut self, now: Instant) -> bool {
        let mut is_replaced = false;
        for index in 0..self.groups.len() {
            if self.members[&self.groups[index].members[0]].is_unavailable {
                is_replaced |= self.replace_relay_with_next(index, now);
            }
        }
        is_replaced
    }

    /// A target can be slow itself, or lie, so only most of a relay's targets can replace it. The
    /// target is served directly while the fan-out is below `max_fan_out`, and otherwise by another relay.
    fn handle_report(&mut self, target: OrganizationId, max_fan_out: usize, now: Instant) -> bool {
        let Some((own_index, member_index)) = self.find_position(&target) else { return false };
        let is_relay = member_index == 0;
        let index = if is_relay { self.groups[own_index].parent } else { Some(own_index) };
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now < time + GRACE_PERIOD);
        let is_at_fault = |index: &usize| {
            let relay = &self.members[&self.groups[*index].members[0]];
            !self.is_catching_up(*index, now) && !is_recent(relay.late_at)
        };
        let index = index.filter(is_at_fault).filter(|_| !self.is_congested(now));
        let top_count = self.groups.partition_point(|group| group.parent.is_none());
        let direct_count = self.members.values().filter(|member| member.is_served_directly).count();
        let is_served_directly = top_count + direct_count < max_fan_out;
        let member = self.members.get_mut(&target).filter(|member| member.reported_at.is_none());
        let Some((index, member)) = index.zip(member) else { return false };
        (member.reported_at, member.is_served_directly) = (Some(now), is_served_directly);
        member.late_at = Some(now);
        let group = &mut self.groups[index];
        group.reporters.retain(|(_, time)| now < *time + REPORT_DURATION);
        group.reporters.push((target, now));
        let reporters = Vec::from_iter(group.reporters.iter().map(|(id, _)| *id));
        let other_count = self.list_children(index).filter(|id| !reporters.contains(id)).count();
        if reporters.len() > other_count {
            self.replace_relay_with_next(index, now);
        } else if !is_served_directly && is_relay {
            self.groups[own_index].parent = Some((index + reporters.len()) % top_count);
        } else if !is_served_directly {
            self.groups[index].members.remove(member_index);
            let next_index = (index + reporters.len()) % self.groups.len();
            self.groups[next_index].members.push(target);
        }
        true
    }

    /// Returns whether the relay of group `index`, or the one above it, is in its [`GRACE_PERIOD`].
    fn is_catching_up(&self, index: usize, now: Instant) -> bool {
        let indexes = self.groups[index].parent.into_iter().chain([index]);
        indexes
            .filter_map(|index| self.groups[index].replaced_at)
            .any(|time| now < time + GRACE_PERIOD)
    }

    /// Probes each relay, and some members that could replace a slow one.
    fn start_probes(&mut self, has_sent_runs: bool, now: Instant, actions: &mut Vec<Action>) {
        let relays = self.groups.iter().filter(|_| has_sent_runs).map(|group| group.members[0]);
        let mut ids = Vec::from_iter(relays);
        for index in self.list_slow_groups(now) {
            ids.extend(self.list_successors(index, now).take(self.fan_out));
        }
        for id in ids {
            if let Some(member) = self.members.get_mut(&id).filter(|it| it.probed_at.is_none()) {
                member.probed_at = Some(now);
                actions.push(Action::Probe(id));
            }
        }
    }

    /// The first member that answers in time replaces a relay above it that is still slow.
    fn end_probe(&mut self, id: OrganizationId, now: Instant) -> bool {
        let Some(member) = self.members.get_mut(&id) else { return false };
        let Some(probed_at) = member.probed_at.take() else { return false };
        member.last_probe_duration = now - probed_at;
        if member.last_probe_duration >= LATE_PROBE_DURATION {
            member.late_at = Some(now);
        }
        let can_relay = member.can_relay(now);
        let Some((own_index, 1..)) = self.find_position(&id) else { return false };
        if !can_relay || now - probed_at >= self.compute_slow_duration(true, now) / 2 {
            return false;
        }
        let is_above = |index: &usize| {
            [Some(own_index), self.groups[own_index].parent].contains(&Some(*index))
        };
        let index = self.list_slow_groups(now).into_iter().find(is_above);
        index.inspect(|index| self.replace_relay(*index, id, now)).is_some()
    }

    /// Lists the groups whose relay is late by its own fault, as far as the station can tell.
    fn list_slow_groups(&self, now: Instant) -> Vec<usize> {
        let [top_duration, lower_duration] =
            [true, false].map(|is_top| self.compute_slow_duration(is_top, now));
        let get_delay = |index: usize| self.members[&self.groups[index].members[0]].get_delay(now);
        let is_slow = |index: &usize| match self.groups[*index].parent {
            None => get_delay(*index) >= top_duration,
            Some(parent) => get_delay(*index) >= lower_duration && get_delay(parent) < top_duration,
        };
        (0..self.groups.len())
            .filter(is_slow)
            .filter(|index| !self.is_catching_up(*index, now))
            .collect()
    }

    /// A burst or a busy station delays all relays of one level alike.
    fn compute_slow_duration(&self, is_top: bool, now: Instant) -> Duration {
        MIN_SLOW_DURATION.max(SLOW_RELAY_FACTOR * self.compute_median_delay(is_top, now))
    }

    /// Returns the median over the relays that receive from the station, or over the others.
    fn compute_median_delay(&self, is_top: bool, now: Instant) -> Duration {
        let get_delay = |group: &Group| {
            let relay = &self.members[&group.members[0]];
            relay.get_delay(now).max(relay.last_probe_duration)
        };
        let groups = self.groups.iter().filter(|group| group.parent.is_none() == is_top);
        let mut delays = Vec::from_iter(groups.map(get_delay));
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Returns `false` if no member can replace the relay of group `index`.
    fn replace_relay_with_next(&mut self, index: usize, now: Instant) -> bool {
        let others = (0..self.groups.len()).flat_map(|other| self.list_successors(other, now));
        let successor = self.list_successors(index, now).chain(others).next().copied();
        successor.inspect(|successor| self.replace_relay(index, *successor, now)).is_some()
    }

    /// The former relay becomes the last member of the group that `successor` leaves.
    fn replace_relay(&mut self, index: usize, successor: OrganizationId, now: Instant) {
        let Some((successor_group, member_index)) = self.find_position(&successor) else { return };
        self.groups[successor_group].members.remove(member_index);
        let group = &mut self.groups[index];
        let former = std::mem::replace(&mut group.members[0], successor);
        group.reporters.clear();
        group.replaced_at = Some(now);
        self.groups[successor_group].members.push(former);
        // A member whose session has ended has done nothing wrong.
        let former = self.members.entry(former).or_default();
        former.demoted_at = (!former.is_unavailable).then_some(now).or(former.demoted_at);
    }

    /// Tells the relays what has changed.
    fn revise_assignments(&mut self, actions: &mut Vec<Action>) {
        let is_relayed = |id: &OrganizationId| !self.members[id].is_served_directly;
        let build_assignment = |(index, group): (usize, &Group)| {
            (group.members[0], self.list_children(index).copied().filter(is_relayed).collect())
        };
        let assignments: Assignments =
            self.groups.iter().enumerate().map(build_assignment).collect();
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
