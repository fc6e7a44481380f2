//! One level of relays for wide, busy realms: the station's plan, and forwarding as a relay.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use realmlog_ledger::{AppliedBatch, AppliedCommit, RealmHead};
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::Link;

use super::OutboundState;
use super::fan_out::{OutgoingRun, Streams, count_events, is_too_large_to_push};
use crate::context::Context;
use crate::topology::Audience;
use crate::wire::{HeadsKind, Message};

/// How often the station measures wide realms, revises plans and announces relayed heads.
const PLANNING_INTERVAL: Duration = Duration::from_millis(500);
/// How long an organization that bypassed its relay is served directly.
const BYPASS_DURATION: Duration = Duration::from_secs(10);
/// How long a bypassed relay is not used.
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);
/// A realm that has had no commit for this many intervals is forgotten.
const MAX_IDLE_INTERVALS: u32 = 10;
const MAX_ASSIGNMENTS_PER_STATION: usize = 1_024;

type RelayPlan = HashMap<OrganizationId, Vec<OrganizationId>>;

pub(super) struct WideRealm {
    head: RealmHead,
    announced_number: u64,
    interval_event_count: u64,
    idle_interval_count: u32,
    targets_by_relay: RelayPlan,
    relays_by_target: HashMap<OrganizationId, OrganizationId>,
    /// Organizations that are served directly, and relay nothing, until the given time.
    excluded_until: HashMap<OrganizationId, Instant>,
}

impl WideRealm {
    /// Returns the relay of `receiver`, or `None` if it is served directly.
    pub fn find_relay(&self, receiver: &OrganizationId) -> Option<&OrganizationId> {
        self.relays_by_target
            .get(receiver)
            .filter(|relay| self.targets_by_relay.contains_key(relay))
    }

    /// Serves the targets of `relay` directly until the next plan.
    pub fn remove_relay(&mut self, relay: &OrganizationId) {
        self.targets_by_relay.remove(relay);
    }

    fn replace_plan(&mut self, streams: &mut Streams, plan: RelayPlan) {
        let realm = self.head.realm;
        let dismissed = self.targets_by_relay.keys().filter(|relay| !plan.contains_key(relay));
        let changed = plan
            .iter()
            .filter(|(relay, targets)| self.targets_by_relay.get(relay) != Some(targets));
        let changed = changed.map(|(relay, targets)| (relay, targets.clone()));
        for (relay, targets) in dismissed.map(|relay| (relay, Vec::new())).chain(changed) {
            if let Some(stream) = streams.get_mut(&Link::Organization(*relay)) {
                stream.send_message(&Message::AssignRelay { realm, targets });
            }
        }
        let pairs =
            plan.iter().flat_map(|(relay, targets)| targets.iter().map(|target| (*target, *relay)));
        self.relays_by_target = pairs.collect();
        self.targets_by_relay = plan;
    }
}

/// Splits `candidates` into groups of about their count's square root, each led by a relay. The
/// order differs per realm, which spreads the work of relaying.
fn build_plan(realm: &RealmId, mut candidates: Vec<OrganizationId>) -> RelayPlan {
    candidates.sort_by_cached_key(|id| FixedState::default().hash_one((realm, id)));
    let groups = candidates.chunks(candidates.len().isqrt() + 1);
    groups.map(|group| (group[0], group[1..].to_vec())).collect()
}

impl Context {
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
        let realm = state.wide_realms.entry(head.realm).or_insert_with(|| WideRealm {
            head: *head,
            announced_number: head.number,
            interval_event_count: 0,
            idle_interval_count: 0,
            targets_by_relay: HashMap::default(),
            relays_by_target: HashMap::default(),
            excluded_until: HashMap::default(),
        });
        (realm.head, realm.idle_interval_count) = (*head, 0);
        realm.interval_event_count += count_events(commits) as u64;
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
            for target in realm.relays_by_target.keys() {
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

    /// Serves `target` and the rest of its group directly, and suspends their relay.
    pub fn bypass_relay(&self, target: OrganizationId, realm: &RealmId) {
        let state = &mut *self.outbound.state.lock();
        let Some(wide_realm) = state.wide_realms.get_mut(realm) else { return };
        let Some(relay) = wide_realm.find_relay(&target).copied() else { return };
        wide_realm.remove_relay(&relay);
        let now = Instant::now();
        wide_realm
            .excluded_until
            .extend([(target, now + BYPASS_DURATION), (relay, now + SUSPENSION_DURATION)]);
        if let Some(stream) = state.streams.get_mut(&Link::Organization(relay)) {
            stream.send_message(&Message::AssignRelay { realm: *realm, targets: Vec::new() });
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
        targets.sort_unstable();
        targets.dedup();
        targets.shrink_to_fit();
        let mut state = self.outbound.state.lock();
        let assignments = state.assignments.entry(sender).or_default();
        if targets.is_empty() {
            assignments.remove(&realm);
        } else if assignments.len() < MAX_ASSIGNMENTS_PER_STATION {
            assignments.insert(realm, targets);
        }
    }

    /// Buffers applied runs of the realms that this node relays.
    pub fn forward_relayed_runs(self: &Arc<Self>, batch: &AppliedBatch) {
        let OutboundState { streams, assignments, has_relayed_runs, .. } =
            &mut *self.outbound.state.lock();
        if assignments.is_empty() {
            return;
        }
        for applied in &batch.runs {
            let (commits, realm) = (&applied.commits, &applied.head.realm);
            let targets =
                assignments.get(&applied.head.station).and_then(|realms| realms.get(realm));
            let Some((targets, certificate)) = targets.zip(applied.certificate.as_ref()) else {
                continue;
            };
            if commits.is_empty() || is_too_large_to_push(commits) {
                continue;
            }
            *has_relayed_runs = true;
            self.ledgers.mirror.read_state(realm, |state| {
                let run = OutgoingRun { commits, certificate, state };
                for target in targets.iter().filter(|target| run.is_visible_to(target)) {
                    self.buffer_run(streams, &run, target);
                    self.counters.relayed_events_sent.add(count_events(commits));
                }
            });
        }
    }

    pub fn flush_relayed_runs(self: &Arc<Self>) {
        let state = &mut *self.outbound.state.lock();
        if std::mem::take(&mut state.has_relayed_runs) && self.send_buffers(&mut state.streams) > 0
        {
            self.transport.flush_now();
        }
    }

    async fn run_relay_planning(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PLANNING_INTERVAL).await;
            let state = &mut *self.outbound.state.lock();
            self.announce_relayed_heads(state);
            state.wide_realms.retain(|_, realm| {
                realm.idle_interval_count += 1;
                let plan = self.plan_relays(&state.streams, realm);
                realm.replace_plan(&mut state.streams, plan);
                realm.idle_interval_count <= MAX_IDLE_INTERVALS
            });
            if state.wide_realms.is_empty() {
                return;
            }
        }
    }

    fn plan_relays(&self, streams: &Streams, realm: &mut WideRealm) -> RelayPlan {
        let now = Instant::now();
        realm.excluded_until.retain(|_, until| *until > now);
        let audience = self.topology.get_audience(&realm.head.realm);
        let mut candidates =
            audience.map(|audience| audience.organizations.clone()).unwrap_or_default();
        candidates.retain(|id| {
            streams.get(&Link::Organization(*id)).is_some_and(|stream| !stream.is_overflowed)
        });
        let delivery_count =
            std::mem::take(&mut realm.interval_event_count) * candidates.len() as u64;
        let rate = delivery_count as f64 / PLANNING_INTERVAL.as_secs_f64();
        // The lower threshold for a relayed realm keeps its plan stable.
        let factor = if realm.relays_by_target.is_empty() { 1.0 } else { 0.25 };
        if candidates.len() < self.config.relay.min_organization_count
            || rate < factor * self.config.relay.min_deliveries_per_second as f64
            || realm.idle_interval_count > MAX_IDLE_INTERVALS
        {
            return RelayPlan::default();
        }
        candidates.retain(|id| !realm.excluded_until.contains_key(id));
        build_plan(&realm.head.realm, candidates)
    }
}
