//! One level of relays for wide, busy realms: the station's plan, and forwarding as a relay.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::OptionFuture;
use realmlog_ledger::{AppliedBatch, AppliedCommit, RealmHead};
use realmlog_protocol::{OrganizationId, RealmId, encode};
use realmlog_transport::Link;
use tokio::time::sleep_until;

use super::OutboundState;
use super::fan_out::{OutgoingRun, Streams, count_events, is_too_large_to_push};
use super::relay_duties::IntakePosition;
use super::relay_plan::{Action, Input, RelayPlan};
use crate::context::Context;
use crate::topology::Audience;
use crate::wire::{HeadsKind, Message, REQUEST_CHANNEL, Request};

/// How often the station measures wide realms, revises plans and announces relayed heads.
const PLANNING_INTERVAL: Duration = Duration::from_millis(500);
/// How often the station probes the relays of a busy realm.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// A relayed realm is served directly after this many intervals below a quarter of the rate that
/// starts relaying.
const MAX_QUIET_INTERVALS: u32 = 4;
/// A realm that has had no commit for this many intervals is forgotten.
const MAX_IDLE_INTERVALS: u32 = 10;
/// Members that report their relay are served directly up to this rate, about 0.7 Gbit/s.
const MAX_DIRECT_DELIVERIES_PER_SECOND: f64 = 125_000.0;

pub(super) struct WideRealm {
    head: RealmHead,
    announced_number: u64,
    /// The head at the last check of the relays.
    checked_number: u64,
    interval_event_count: u64,
    /// The highest recent rate, which decays by a tenth per interval.
    events_per_second: f64,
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
            events_per_second: 0.0,
            quiet_interval_count: 0,
            idle_interval_count: 0,
            plan: RelayPlan::new(head.realm),
        }
    }

    /// Returns the relay of `receiver`, or `None` if it is served directly.
    pub fn find_relay(&self, receiver: &OrganizationId) -> Option<&OrganizationId> {
        self.plan.find_relay(receiver)
    }
}

impl Context {
    /// Passes `input` to the plan of `realm`, and carries out its actions.
    fn send_plan_input(
        self: &Arc<Self>,
        streams: &mut Streams,
        realm: &mut WideRealm,
        input: Input,
    ) {
        for action in realm.plan.handle(input, Instant::now()) {
            match action {
                Action::Assign { relay, targets } => {
                    if let Some(stream) = streams.get_mut(&Link::Organization(relay)) {
                        stream.send_message(&Message::AssignRelay {
                            realm: realm.head.realm,
                            targets,
                        });
                    }
                }
                Action::Probe(member) => self.start_probe(realm.head.realm, member),
            }
        }
    }

    /// An empty request has the priority of runs, so its answer shows that they have arrived.
    fn start_probe(self: &Arc<Self>, realm: RealmId, member: OrganizationId) {
        let request = encode(&Request::Evidence(Vec::new()));
        let session = self.transport.get_session(Link::Organization(member));
        let call = session.map(|session| session.call(REQUEST_CHANNEL, &request, PROBE_TIMEOUT));
        let context = self.clone();
        self.spawn_task(async move {
            OptionFuture::from(call).await;
            let OutboundState { streams, wide_realms, .. } = &mut *context.outbound.state.lock();
            if let Some(realm) = wide_realms.get_mut(&realm) {
                context.send_plan_input(streams, realm, Input::ProbeEnded(member));
            }
        });
    }

    /// Replaces `member`, whose session has ended, wherever it is a relay, and stops relaying for it.
    pub(super) fn end_relaying_with(
        self: &Arc<Self>,
        state: &mut OutboundState,
        member: OrganizationId,
    ) {
        if state.duties.has_station(&member) {
            state.duties.withdraw_station(&member, self.get_received_position());
            self.intake_queue.request_batch();
        }
        for realm in state.wide_realms.values_mut() {
            self.send_plan_input(&mut state.streams, realm, Input::Disconnected(member));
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
        // A burst must not reach every member directly before the interval ends.
        if realm.plan.is_empty()
            && self.compute_relay_load(realm, audience.organizations.len()) >= 1.0
        {
            self.revise_plan(&mut state.streams, realm);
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
            let max_fan_out = MAX_DIRECT_DELIVERIES_PER_SECOND / realm.events_per_second.max(1.0);
            let report = Input::Report { target, max_fan_out: max_fan_out as usize };
            self.send_plan_input(&mut state.streams, realm, report);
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
        self.intake_queue.set_relayed_station(Link::Organization(sender), true);
        self.intake_queue.request_batch();
    }

    fn get_received_position(&self) -> IntakePosition {
        IntakePosition {
            push_count: self.intake_queue.count_received_pushes(),
            time: Instant::now(),
        }
    }

    /// Stops relaying to withdrawn targets, now that the intake has processed `push_count` frames.
    pub fn complete_relay_withdrawals(&self, push_count: u64) {
        let processed = IntakePosition { push_count, time: Instant::now() };
        let is_pending =
            |station, realm: &RealmId| self.has_unmet_claim(realm, Link::Organization(station));
        let mut state = self.outbound.state.lock();
        for station in state.duties.complete_withdrawals(processed, is_pending) {
            self.intake_queue.set_relayed_station(Link::Organization(station), false);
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
            let has_relays = {
                let state = &mut *self.outbound.state.lock();
                for realm in state.wide_realms.values_mut() {
                    let has_sent_runs = realm.checked_number != realm.head.number;
                    realm.checked_number = realm.head.number;
                    self.send_plan_input(&mut state.streams, realm, Input::Check { has_sent_runs });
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
                self.revise_plan(&mut state.streams, realm);
                let event_count = std::mem::take(&mut realm.interval_event_count) as f64;
                realm.events_per_second = (event_count / PLANNING_INTERVAL.as_secs_f64())
                    .max(0.9 * realm.events_per_second);
                realm.idle_interval_count <= MAX_IDLE_INTERVALS
            });
            if state.wide_realms.is_empty() {
                return;
            }
        }
    }

    fn revise_plan(self: &Arc<Self>, streams: &mut Streams, realm: &mut WideRealm) {
        let audience = self.topology.get_audience(&realm.head.realm);
        let mut members =
            audience.map(|audience| audience.organizations.clone()).unwrap_or_default();
        members.retain(|id| {
            streams.get(&Link::Organization(*id)).is_some_and(|stream| !stream.is_overflowed)
        });
        let load = self.compute_relay_load(realm, members.len());
        realm.quiet_interval_count = if load < 0.25 { realm.quiet_interval_count + 1 } else { 0 };
        let is_busy = match realm.plan.is_empty() {
            true => load >= 1.0,
            false => realm.quiet_interval_count <= MAX_QUIET_INTERVALS,
        };
        if !is_busy
            || members.len() < self.config.relay.min_organization_count
            || realm.idle_interval_count > MAX_IDLE_INTERVALS
        {
            members.clear();
        }
        self.send_plan_input(streams, realm, Input::Members(&members));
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
