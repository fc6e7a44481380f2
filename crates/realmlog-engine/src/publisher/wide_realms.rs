//! Measures the governed realms that have many members, and keeps a relay plan for the busy ones.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_core::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId};

use super::outages::Outages;
use super::relay_plan::{
    self, Bandwidth, Input, PLANNING_INTERVAL, RelayPlan, order_by_preference,
};
use super::runs::{count_events, estimate_bytes};
use super::streams::Streams;
use super::{Action, Audience, CommitRun, LedgerRole, Ledgers};
use crate::heads::HeadsKind;

/// How often the station probes the relays of a busy realm.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A relayed realm is served directly after this many intervals below a quarter of the rate that
/// starts relaying.
const MAX_QUIET_INTERVALS: u32 = 4;
/// A realm that has had no commit for this many intervals is forgotten.
const MAX_IDLE_INTERVALS: u32 = 10;
/// A new gateway plans with members that have not connected yet for this long, so that their order
/// of arrival does not decide the tree.
const RECONNECTION_DURATION: Duration = Duration::from_secs(1);
/// A follower plans only for realms with runs of this many events, which spares it a lookup per run.
pub const MIN_STANDBY_RUN_EVENTS: usize = 8;

/// The settings under `[federation.relay]`.
#[derive(Clone, Copy, Debug)]
pub struct RelayThresholds {
    pub min_organization_count: usize,
    pub min_deliveries_per_second: u64,
    pub max_bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeOutcome {
    Answered,
    /// The relay is far behind.
    Declined,
    Failed,
}

#[derive(Default)]
struct WideRealm {
    head: RealmHead,
    announced_number: u64,
    /// The head at the last check of the relays.
    checked_number: u64,
    interval_event_count: u64,
    bandwidth: Bandwidth,
    /// Planning intervals since the last one in which the realm was busy enough for relays.
    quiet_interval_count: u32,
    idle_interval_count: u32,
    plan: RelayPlan,
}

impl WideRealm {
    fn update_plan(&mut self, input: Input<'_>, streams: &mut Streams, now: Instant) {
        let RealmHead { realm, number, .. } = self.head;
        for action in self.plan.handle(input, now) {
            streams.push_action(match action {
                relay_plan::Action::Assign { relay, targets } => {
                    Action::AssignRelay { relay, realm, targets }
                }
                relay_plan::Action::Probe(member) => {
                    let commit_number = self.plan.is_relay(&member).then_some(number);
                    Action::Probe { member, realm, commit_number }
                }
            });
        }
    }

    /// Returns the deliveries of the current interval as a multiple of those that start relaying.
    fn compute_load(&self, member_count: usize, thresholds: &RelayThresholds) -> f64 {
        let delivery_count = self.interval_event_count as f64 * member_count as f64;
        match thresholds.min_deliveries_per_second {
            0 => 1.0,
            min_rate => delivery_count / (min_rate as f64 * PLANNING_INTERVAL.as_secs_f64()),
        }
    }

    fn revise_plan(
        &mut self,
        thresholds: &RelayThresholds,
        is_reconnecting: bool,
        outages: &Outages,
        streams: &mut Streams,
        ledgers: &impl Ledgers,
        now: Instant,
    ) {
        let audience = ledgers.get_audience(&self.head.realm);
        let members = audience.as_ref().map_or(&[][..], |audience| &audience.organizations);
        let is_unavailable = |id: &OrganizationId| {
            streams.by_peer.get(id).map_or(!is_reconnecting, |stream| stream.is_suspended)
        };
        let available_count = members.iter().filter(|id| !is_unavailable(id)).count();
        let cannot_relay = |id: &OrganizationId| is_unavailable(id) || outages.has_backlog(id, now);
        let unavailable = &Vec::from_iter(members.iter().copied().filter(cannot_relay));
        let load = self.compute_load(available_count, thresholds);
        // A realm is also quiet during an election.
        self.quiet_interval_count =
            if load < 0.25 && !is_reconnecting { self.quiet_interval_count + 1 } else { 0 };
        let is_busy = match self.plan.is_empty() {
            true => load >= 1.0,
            false => self.quiet_interval_count <= MAX_QUIET_INTERVALS,
        };
        let is_relayed = is_busy
            && available_count >= thresholds.min_organization_count
            && self.idle_interval_count <= MAX_IDLE_INTERVALS;
        let members = &if is_relayed {
            order_members(&self.head.realm, members, ledgers)
        } else {
            Vec::new()
        };
        let level_count = self.bandwidth.get_level_count();
        self.update_plan(Input::Members { members, unavailable, level_count }, streams, now);
    }
}

pub(super) struct WideRealms {
    thresholds: RelayThresholds,
    /// The realms that are wide enough for relays and have recent commits.
    by_id: HashMap<RealmId, WideRealm>,
    /// Since when this node has had a session with another organization.
    first_session_at: Option<Instant>,
    outages: Outages,
    /// `None` without a realm.
    next_planning_at: Option<Instant>,
    /// `None` if no realm had relays at the last check.
    next_check_at: Option<Instant>,
}

impl WideRealms {
    pub fn new(thresholds: RelayThresholds) -> Self {
        let by_id = HashMap::default();
        Self {
            thresholds,
            by_id,
            first_session_at: None,
            outages: Outages::default(),
            next_planning_at: None,
            next_check_at: None,
        }
    }

    /// Returns `None` if every member of `realm` is served directly.
    pub fn find_plan(&self, realm: &RealmId) -> Option<&RelayPlan> {
        self.by_id.get(realm).map(|realm| &realm.plan).filter(|plan| !plan.is_empty())
    }

    pub fn get_timeout(&self) -> Option<Instant> {
        self.next_check_at.or(self.next_planning_at)
    }

    /// Counts the events of `run` if its realm is wide.
    pub fn track_run(
        &mut self,
        CommitRun { head, commits }: CommitRun<'_>,
        audience: &Audience,
        streams: &mut Streams,
        ledgers: &impl Ledgers,
        now: Instant,
    ) {
        let member_count = audience.organizations.len();
        if member_count < self.thresholds.min_organization_count
            && !self.by_id.contains_key(&head.realm)
        {
            return;
        }
        if self.by_id.is_empty() {
            (self.next_planning_at, self.next_check_at) =
                (Some(now + PLANNING_INTERVAL), Some(now));
        }
        let is_reconnecting = self.is_reconnecting(now);
        let number = head.number.saturating_sub(commits.len() as u64);
        let realm = self.by_id.entry(head.realm).or_insert_with(|| WideRealm {
            announced_number: number,
            checked_number: number,
            ..WideRealm::default()
        });
        (realm.head, realm.idle_interval_count) = (*head, 0);
        realm.interval_event_count += count_events(commits) as u64;
        realm.bandwidth.add_bytes(estimate_bytes(commits));
        // A burst must not reach every member directly before the interval ends.
        if realm.plan.is_empty() && realm.compute_load(member_count, &self.thresholds) >= 1.0 {
            realm.revise_plan(
                &self.thresholds,
                is_reconnecting,
                &self.outages,
                streams,
                ledgers,
                now,
            );
        }
    }

    /// Keeps a follower's plans current, so that as a new gateway it sends no run to every member.
    pub fn track_standby_run(
        &mut self,
        run: CommitRun<'_>,
        streams: &mut Streams,
        ledgers: &impl Ledgers,
        now: Instant,
    ) {
        if count_events(run.commits) >= MIN_STANDBY_RUN_EVENTS
            && let Some(audience) = ledgers.get_audience(&run.head.realm)
        {
            self.track_run(run, &audience, streams, ledgers, now);
        }
    }

    /// Repeats the assignments of `member`, whose session has started.
    pub fn handle_connection(
        &mut self,
        member: OrganizationId,
        streams: &mut Streams,
        now: Instant,
    ) {
        self.first_session_at.get_or_insert(now);
        self.outages.record_connection(member, now);
        for realm in self.by_id.values_mut() {
            realm.update_plan(Input::Connected(member), streams, now);
        }
    }

    /// Replaces `member`, whose stream has been closed, wherever it is a relay.
    pub fn handle_disconnection(
        &mut self,
        member: OrganizationId,
        streams: &mut Streams,
        now: Instant,
    ) {
        self.outages.record_disconnection(member, now);
        if streams.by_peer.is_empty() {
            // This node has stopped leading or is cut off itself, so no member is behind another.
            (self.first_session_at, self.outages) = Default::default();
        }
        // If both ends dial at once, one session replaces the other.
        if !self.is_reconnecting(now) {
            for realm in self.by_id.values_mut() {
                realm.update_plan(Input::Disconnected(member), streams, now);
            }
        }
    }

    pub fn handle_report(
        &mut self,
        realm: &RealmId,
        target: OrganizationId,
        streams: &mut Streams,
        now: Instant,
    ) {
        if let Some(realm) = self.by_id.get_mut(realm) {
            let max_fan_out = realm.bandwidth.get_max_fan_out(self.thresholds.max_bytes_per_second);
            realm.update_plan(Input::Report { target, max_fan_out }, streams, now);
        }
    }

    pub fn end_probe(
        &mut self,
        realm: &RealmId,
        member: OrganizationId,
        outcome: ProbeOutcome,
        streams: &mut Streams,
        now: Instant,
    ) {
        let input = match outcome {
            ProbeOutcome::Answered => Input::ProbeAnswered(member),
            ProbeOutcome::Declined => Input::ProbeDeclined(member),
            ProbeOutcome::Failed => Input::ProbeFailed(member),
        };
        if let Some(realm) = self.by_id.get_mut(realm) {
            realm.update_plan(input, streams, now);
        }
    }

    pub fn handle_timeout(&mut self, streams: &mut Streams, ledgers: &impl Ledgers, now: Instant) {
        if self.get_timeout().is_none_or(|timeout| now < timeout) {
            return;
        }
        if self.next_planning_at.is_some_and(|time| time <= now) {
            self.finish_interval(streams, ledgers, now);
        }
        self.next_check_at = None;
        if ledgers.is_gateway() {
            self.check_relays(streams, now);
        }
    }

    /// Sends each relay target the heads by which it can tell that its relay has stalled.
    pub fn announce_relayed_heads(&mut self, streams: &mut Streams, ledgers: &impl Ledgers) {
        let mut announcements = Vec::new();
        for realm in self.by_id.values_mut() {
            if std::mem::replace(&mut realm.announced_number, realm.head.number)
                != realm.head.number
            {
                announcements.extend(realm.plan.list_targets().map(|target| (*target, realm.head)));
            }
        }
        streams.announce_heads(HeadsKind::Relayed, announcements, ledgers);
    }

    fn finish_interval(&mut self, streams: &mut Streams, ledgers: &impl Ledgers, now: Instant) {
        self.announce_relayed_heads(streams, ledgers);
        let (thresholds, is_reconnecting) = (&self.thresholds, self.is_reconnecting(now));
        self.by_id.retain(|_, realm| {
            realm.idle_interval_count += 1;
            realm.bandwidth.finish_interval(
                thresholds.max_bytes_per_second,
                realm.plan.count_members(),
                realm.plan.is_congested(now),
            );
            realm.revise_plan(thresholds, is_reconnecting, &self.outages, streams, ledgers, now);
            realm.interval_event_count = 0;
            realm.idle_interval_count <= MAX_IDLE_INTERVALS
        });
        self.next_planning_at = (!self.by_id.is_empty()).then(|| now + PLANNING_INTERVAL);
    }

    fn check_relays(&mut self, streams: &mut Streams, now: Instant) {
        for realm in self.by_id.values_mut() {
            let has_sent_runs = realm.checked_number != realm.head.number;
            realm.checked_number = realm.head.number;
            realm.update_plan(Input::Check { has_sent_runs }, streams, now);
        }
        let has_relays = self.by_id.values().any(|realm| !realm.plan.is_empty());
        self.next_check_at = Some(now + CHECK_INTERVAL)
            .filter(|time| has_relays && Some(*time) < self.next_planning_at);
    }

    fn is_reconnecting(&self, now: Instant) -> bool {
        self.first_session_at.is_none_or(|time| now < time + RECONNECTION_DURATION)
    }
}

fn order_members(
    realm: &RealmId,
    members: &[OrganizationId],
    ledgers: &impl Ledgers,
) -> Vec<OrganizationId> {
    let member_counts = ledgers.read_membership(LedgerRole::Governed, realm, |state| {
        let counts = &state.get_root_circle()?.member_counts;
        Some(members.iter().map(|id| (*id, counts.get(id).copied().unwrap_or(0))).collect())
    });
    order_by_preference(realm, member_counts.flatten().unwrap_or_default())
}
