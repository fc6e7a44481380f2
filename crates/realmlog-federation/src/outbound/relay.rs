//! Relays for wide, busy realms: the station's plan, and forwarding as a relay.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::OptionFuture;
use realmlog_ledger::{AppliedBatch, AppliedCommit, RealmHead};
use realmlog_protocol::{EvidenceId, OrganizationId, RealmId, encode};
use realmlog_transport::Link;
use tokio::time::sleep_until;

use super::OutboundState;
use super::fan_out::{OutgoingRun, Streams, count_events, estimate_bytes, is_too_large_to_push};
use super::relay_duties::IntakePosition;
use super::relay_plan::{
    Action, Bandwidth, Input, PLANNING_INTERVAL, RelayPlan, order_by_preference,
};
use crate::context::{Context, decode_response};
use crate::topology::Audience;
use crate::wire::{CommitReference, EvidenceRequest, HeadsKind, Message, REQUEST_CHANNEL, Request};

/// How often the station probes the relays of a busy realm.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A relayed realm is served directly after this many intervals below a quarter of the rate that
/// starts relaying.
const MAX_QUIET_INTERVALS: u32 = 4;
/// A realm that has had no commit for this many intervals is forgotten.
const MAX_IDLE_INTERVALS: u32 = 10;
/// A new gateway plans with members that have not connected yet for this long, so that their order
/// of arrival does not decide the tree.
const RECONNECTION_DURATION: Duration = Duration::from_secs(1);
/// A relay that lacks more commits than this, about 15 s of a busy realm, asks to be replaced.
const MAX_RELAY_LAG_COMMITS: u64 = 512;
/// A follower plans only for realms with runs of this many events, which spares it a lookup per run.
const MIN_STANDBY_RUN_EVENTS: usize = 8;

pub(super) struct WideRealm {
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
    fn new(head: RealmHead, announced_number: u64) -> Self {
        Self {
            head,
            announced_number,
            checked_number: announced_number,
            interval_event_count: 0,
            bandwidth: Bandwidth::default(),
            quiet_interval_count: 0,
            idle_interval_count: 0,
            plan: RelayPlan::default(),
        }
    }

    /// Returns the relay of `receiver`, or `None` if it is served directly.
    pub fn find_relay(&self, receiver: &OrganizationId) -> Option<&OrganizationId> {
        self.plan.find_relay(receiver)
    }
}

impl Context {
    /// Passes `input` to the plan of `realm`, and carries out its actions.
    fn send_plan_input(self: &Arc<Self>, realm: &mut WideRealm, input: Input) {
        for action in realm.plan.handle(input, Instant::now()) {
            match action {
                Action::Assign { relay, targets } => {
                    // An overflowed stream would drop the message.
                    let message = Message::AssignRelay { realm: realm.head.realm, targets };
                    self.send_message(Link::Organization(relay), &message);
                }
                Action::Probe(member) => self.start_probe(realm, member),
            }
        }
    }

    /// The request has the priority of runs, so its answer shows that they have arrived. A relay's
    /// request names the head, which a relay of version 0.2 or later applies before it answers.
    fn start_probe(self: &Arc<Self>, realm: &WideRealm, member: OrganizationId) {
        let (is_relay, RealmHead { realm, number, .. }) =
            (realm.plan.is_relay(&member), realm.head);
        let head = EvidenceRequest::new(EvidenceId::ZERO, Some(CommitReference { realm, number }));
        let request = encode(&Request::Evidence(Vec::from_iter(is_relay.then_some(head))));
        let session = self.transport.get_session(Link::Organization(member));
        let call = session.map(|session| session.call(REQUEST_CHANNEL, &request, PROBE_TIMEOUT));
        let context = self.clone();
        self.spawn_task(async move {
            let input = match OptionFuture::from(call).await {
                Some(Ok(payload)) if decode_response(&payload).is_err() => {
                    Input::ProbeDeclined(member)
                }
                Some(Ok(_)) => Input::ProbeAnswered(member),
                _ => Input::ProbeFailed(member),
            };
            if let Some(realm) = context.outbound.state.lock().wide_realms.get_mut(&realm) {
                context.send_plan_input(realm, input);
            }
        });
    }

    /// Returns whether `requests` are a probe, and this node lacks too many commits to relay soon.
    pub fn declines_probe(&self, requests: &[EvidenceRequest]) -> bool {
        matches!(requests, [EvidenceRequest { id: EvidenceId::ZERO, named_by: Some(head), .. }]
            if head.number > self.get_next_number(&head.realm) + MAX_RELAY_LAG_COMMITS)
    }

    /// Returns whether this node sends `realm` to relays as its station's gateway.
    pub fn is_tree_root(&self, realm: &RealmId) -> bool {
        let has_relays = |wide: &WideRealm| !wide.plan.is_empty();
        self.is_gateway()
            && self.outbound.state.lock().wide_realms.get(realm).is_some_and(has_relays)
    }

    /// Repeats the assignments of `member`, whose session has started.
    pub(super) fn start_relaying_with(
        self: &Arc<Self>,
        state: &mut OutboundState,
        member: OrganizationId,
    ) {
        state.first_session_at.get_or_insert_with(Instant::now);
        for realm in state.wide_realms.values_mut() {
            self.send_plan_input(realm, Input::Connected(member));
        }
    }

    /// Returns whether this node receives `realm` as a relay or through one.
    pub fn is_in_relay_tree(&self, realm: &RealmId) -> bool {
        let has_duty =
            |station| self.outbound.state.lock().duties.list_targets(&station, realm).is_some();
        self.intake.is_relayed(realm) || self.get_mirrored_station(realm).is_some_and(has_duty)
    }

    /// Returns whether `organization` receives `realm` from this node as part of a relay tree.
    pub fn is_next_hop(&self, realm: &RealmId, organization: &OrganizationId) -> bool {
        let (station, state) = (self.get_mirrored_station(realm), self.outbound.state.lock());
        let targets = station.as_ref().and_then(|id| state.duties.list_targets(id, realm));
        let is_direct =
            |wide: &WideRealm| !wide.plan.is_empty() && wide.find_relay(organization).is_none();
        targets.into_iter().flatten().any(|target| target == organization)
            || state.wide_realms.get(realm).is_some_and(is_direct)
    }

    /// Replaces `member`, whose session has ended, wherever it is a relay, and stops relaying for it.
    pub(super) fn end_relaying_with(
        self: &Arc<Self>,
        state: &mut OutboundState,
        member: OrganizationId,
    ) {
        if !state.streams.keys().any(|link| matches!(link, Link::Organization(_))) {
            state.first_session_at = None;
        }
        if state.duties.has_station(&member) {
            state.duties.withdraw_station(&member, self.get_received_position());
            self.intake.request_batch();
        }
        // If both ends dial at once, one session replaces the other.
        if !is_reconnecting(state.first_session_at) {
            for realm in state.wide_realms.values_mut() {
                self.send_plan_input(realm, Input::Disconnected(member));
            }
        }
    }

    /// Keeps a follower's plans current, so that as a new gateway it sends no run to every member.
    pub(super) fn track_standby_realms(self: &Arc<Self>, batch: &AppliedBatch) {
        for run in
            batch.runs.iter().filter(|run| count_events(&run.commits) >= MIN_STANDBY_RUN_EVENTS)
        {
            if let Some(audience) = self.topology.get_audience(&run.head.realm) {
                self.track_wide_realm(
                    &mut self.outbound.state.lock(),
                    &run.head,
                    &run.commits,
                    &audience,
                );
            }
        }
    }

    /// Counts published events of a wide realm, and starts the planning task with the first realm.
    pub(super) fn track_wide_realm(
        self: &Arc<Self>,
        state: &mut OutboundState,
        head: &RealmHead,
        commits: &[Arc<AppliedCommit>],
        audience: &Audience,
    ) {
        if audience.organizations.len() < self.config.relay.min_organization_count
            && !state.wide_realms.contains_key(&head.realm)
        {
            return;
        }
        if state.wide_realms.is_empty() {
            self.spawn_task(self.clone().run_relay_planning());
        }
        let previous_number = head.number.saturating_sub(commits.len() as u64);
        let realm = state.wide_realms.entry(head.realm);
        let realm = realm.or_insert_with(|| WideRealm::new(*head, previous_number));
        (realm.head, realm.idle_interval_count) = (*head, 0);
        realm.interval_event_count += count_events(commits) as u64;
        realm.bandwidth.add_bytes(estimate_bytes(commits));
        // A burst must not reach every member directly before the interval ends.
        if realm.plan.is_empty()
            && self.compute_relay_load(realm, audience.organizations.len()) >= 1.0
        {
            self.revise_plan(&state.streams, state.first_session_at, realm);
        }
    }

    /// Sends each relay target the heads by which it can tell that its relay has stalled.
    pub(super) fn announce_relayed_heads(&self, state: &mut OutboundState) {
        let mut heads_by_target = HashMap::<_, Vec<_>>::default();
        for realm in state
            .wide_realms
            .values_mut()
            .filter(|realm| realm.announced_number != realm.head.number)
        {
            realm.announced_number = realm.head.number;
            for target in realm.plan.list_targets() {
                heads_by_target
                    .entry(*target)
                    .or_default()
                    .extend(self.build_visible_head(&realm.head, target));
            }
        }
        for (target, heads) in heads_by_target {
            if let Some(stream) = state.streams.get_mut(&Link::Organization(target)) {
                stream.send_message(&Message::Heads { kind: HeadsKind::Relayed, heads });
            }
        }
    }

    /// Handles the report of `target` that its relay has stalled.
    pub fn bypass_relay(self: &Arc<Self>, target: OrganizationId, realm: &RealmId) {
        let state = &mut *self.outbound.state.lock();
        if let Some(realm) = state.wide_realms.get_mut(realm) {
            let max_fan_out =
                realm.bandwidth.get_max_fan_out(self.config.relay.max_bytes_per_second);
            let report = Input::Report { target, max_fan_out };
            self.send_plan_input(realm, report);
        }
    }

    /// Stores an assignment, possibly before its realm has arrived. It takes effect only while
    /// `sender` is the realm's station.
    pub fn accept_relay_assignment(
        &self,
        sender: OrganizationId,
        realm: RealmId,
        mut targets: Vec<OrganizationId>,
    ) {
        targets.retain(|target| self.transport.directory().get_organization(target).is_some());
        let mut state = self.outbound.state.lock();
        state.duties.assign_targets(sender, realm, targets, self.get_received_position());
        self.intake.set_relayed_station(Link::Organization(sender), true);
        self.intake.request_batch();
    }

    fn get_received_position(&self) -> IntakePosition {
        IntakePosition { push_count: self.intake.count_received_pushes(), time: Instant::now() }
    }

    /// Stops relaying to withdrawn targets, now that the intake has processed `push_count` frames.
    pub fn complete_relay_withdrawals(&self, push_count: u64) {
        let processed = IntakePosition { push_count, time: Instant::now() };
        let is_pending =
            |station, realm: &RealmId| self.has_unmet_claim(realm, Link::Organization(station));
        let mut state = self.outbound.state.lock();
        for station in state.duties.complete_withdrawals(processed, is_pending) {
            self.intake.set_relayed_station(Link::Organization(station), false);
        }
    }

    /// Buffers applied runs of the realms that this node relays.
    pub fn forward_relayed_runs(self: &Arc<Self>, batch: &AppliedBatch) {
        let OutboundState { streams, duties, has_relayed_runs, .. } =
            &mut *self.outbound.state.lock();
        if duties.is_empty() {
            return;
        }
        for applied in &batch.runs {
            let (commits, realm) = (&applied.commits, &applied.head.realm);
            let targets = duties.list_targets(&applied.head.station, realm);
            let Some((targets, certificate)) = targets.zip(applied.certificate.as_ref()) else {
                continue;
            };
            if commits.is_empty() {
                continue;
            }
            *has_relayed_runs = true;
            let announcement = is_too_large_to_push(commits).then(|| Message::Heads {
                kind: HeadsKind::Changed,
                heads: vec![(&applied.head).into()],
            });
            self.ledgers.mirror.read_state(realm, |state| {
                let run = OutgoingRun { commits, certificate, state };
                for target in targets.filter(|target| run.is_visible_to(target)) {
                    match (&announcement, streams.get_mut(&Link::Organization(*target))) {
                        (Some(announcement), Some(stream)) => stream.send_message(announcement),
                        _ => self.buffer_run(streams, &run, target),
                    }
                    self.counters.relayed_events_sent.add(count_events(commits));
                }
            });
        }
    }

    pub fn flush_relayed_runs(self: &Arc<Self>) {
        let state = &mut *self.outbound.state.lock();
        if std::mem::take(&mut state.has_relayed_runs) && self.send_buffers(&mut state.streams) > 0
        {
            self.transport.ticker().flush_sessions();
        }
    }

    /// Checks the relays until `deadline`. Realms without relays cause no wake-up before then.
    async fn check_relays_until(self: &Arc<Self>, deadline: Instant) {
        loop {
            let has_relays = self.is_gateway() && {
                let state = &mut *self.outbound.state.lock();
                for realm in state.wide_realms.values_mut() {
                    let has_sent_runs = realm.checked_number != realm.head.number;
                    realm.checked_number = realm.head.number;
                    self.send_plan_input(realm, Input::Check { has_sent_runs });
                }
                state.wide_realms.values().any(|realm| !realm.plan.is_empty())
            };
            let check_time = Instant::now() + CHECK_INTERVAL;
            if !has_relays || check_time >= deadline {
                return sleep_until(deadline.into()).await;
            }
            sleep_until(check_time.into()).await;
        }
    }

    async fn run_relay_planning(self: Arc<Self>) {
        loop {
            self.check_relays_until(Instant::now() + PLANNING_INTERVAL).await;
            let state = &mut *self.outbound.state.lock();
            self.announce_relayed_heads(state);
            state.wide_realms.retain(|_, realm| {
                realm.idle_interval_count += 1;
                let (member_count, is_congested) =
                    (realm.plan.count_members(), realm.plan.is_congested(Instant::now()));
                realm.bandwidth.finish_interval(
                    self.config.relay.max_bytes_per_second,
                    member_count,
                    is_congested,
                );
                self.revise_plan(&state.streams, state.first_session_at, realm);
                realm.interval_event_count = 0;
                realm.idle_interval_count <= MAX_IDLE_INTERVALS
            });
            if state.wide_realms.is_empty() {
                return;
            }
        }
    }

    fn revise_plan(
        self: &Arc<Self>,
        streams: &Streams,
        first_session_at: Option<Instant>,
        realm: &mut WideRealm,
    ) {
        let audience = self.topology.get_audience(&realm.head.realm);
        let members = audience.as_ref().map_or(&[][..], |audience| &audience.organizations);
        let is_reconnecting = is_reconnecting(first_session_at);
        let is_unavailable = |id: &OrganizationId| {
            let stream = streams.get(&Link::Organization(*id));
            stream.map_or(!is_reconnecting, |stream| stream.is_overflowed)
        };
        let unavailable = &Vec::from_iter(members.iter().copied().filter(is_unavailable));
        let available_count = members.len() - unavailable.len();
        let load = self.compute_relay_load(realm, available_count);
        // A realm is also quiet during an election.
        realm.quiet_interval_count =
            if load < 0.25 && !is_reconnecting { realm.quiet_interval_count + 1 } else { 0 };
        let is_busy = match realm.plan.is_empty() {
            true => load >= 1.0,
            false => realm.quiet_interval_count <= MAX_QUIET_INTERVALS,
        };
        let is_relayed = is_busy
            && available_count >= self.config.relay.min_organization_count
            && realm.idle_interval_count <= MAX_IDLE_INTERVALS;
        let members =
            &if is_relayed { self.order_members(&realm.head.realm, members) } else { Vec::new() };
        let level_count = realm.bandwidth.get_level_count();
        self.send_plan_input(realm, Input::Members { members, unavailable, level_count });
    }

    fn order_members(&self, realm: &RealmId, members: &[OrganizationId]) -> Vec<OrganizationId> {
        let member_counts = self.ledgers.governed.read_membership(realm, |state| {
            let counts = &state.get_root_circle()?.member_counts;
            Some(members.iter().map(|id| (*id, counts.get(id).copied().unwrap_or(0))).collect())
        });
        order_by_preference(realm, member_counts.flatten().unwrap_or_default())
    }

    /// Returns the deliveries of the current interval as a multiple of those that start relaying.
    fn compute_relay_load(&self, realm: &WideRealm, member_count: usize) -> f64 {
        let min_rate = self.config.relay.min_deliveries_per_second as f64;
        let delivery_count = realm.interval_event_count as f64 * member_count as f64;
        if min_rate == 0.0 {
            1.0
        } else {
            delivery_count / (min_rate * PLANNING_INTERVAL.as_secs_f64())
        }
    }
}

fn is_reconnecting(first_session_at: Option<Instant>) -> bool {
    first_session_at.is_none_or(|time| time.elapsed() < RECONNECTION_DURATION)
}
