//! Catching up: one [`machine`] per realm that is or may be behind, each with a [`driver`] task.
//! This file holds the machines, passes them the peers' heads, and reports on them.

mod announcements;
mod backlog;
mod backup_pulls;
mod driver;
mod excluded_stations;
mod machine;
#[cfg(test)]
mod tests;

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use machine::{Action, CatchUpMachine, Input, MIN_BULK_EVENTS, Observation};
use parking_lot::Mutex;
use realmlog_engine::backlog::PullSchedule;
use realmlog_ledger::RealmHead;
use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::Link;
use tokio::sync::Notify;

use crate::RealmCondition;
use crate::context::Context;
use crate::wire::AnnouncedHead;

/// An organization that is ahead in more realms is asked for its heads again.
const MAX_REALMS_PER_ORGANIZATION: usize = 1 << 14;
/// The most lagging realms whose small pages are verified and applied on the runtime's threads.
const MAX_INLINE_REALMS: usize = 8;

/// The mirror's position when a realm was first observed to lag.
#[derive(Clone, Copy)]
struct LagStart {
    time: Instant,
    commit_count: u64,
    event_count: u64,
}

#[derive(Default)]
struct TrackedRealm {
    machine: CatchUpMachine,
    observe_at: Option<Instant>,
    /// Notified when `observe_at` becomes earlier.
    wake_up: Arc<Notify>,
    lag_start: Option<LagStart>,
    /// See [`Observation::deferred_until`].
    deferred_until: Option<Instant>,
}

impl TrackedRealm {
    fn request_observation(&mut self, time: Instant) {
        if self.observe_at.is_none_or(|observe_at| time < observe_at) {
            self.observe_at = Some(time);
            self.wake_up.notify_one();
        }
    }
}

#[derive(Default)]
struct CatchUpState {
    realms: HashMap<RealmId, TrackedRealm>,
    lagging_count: usize,
    /// The number of machines that hold a head of each source.
    realm_counts: HashMap<Link, usize>,
    schedule: PullSchedule,
    /// The realms whose pull may still be deferred, each with the events that it lacks.
    deferred_realms: BinaryHeap<(u64, RealmId)>,
    /// Whether [`Context::release_deferred_pulls`] runs.
    is_releasing: bool,
}

impl CatchUpState {
    fn end_deferral(&mut self, realm: &RealmId) {
        if let Some(tracked) = self.realms.get_mut(realm)
            && tracked.deferred_until.take().is_some()
        {
            tracked.request_observation(Instant::now());
        }
    }

    /// Passes `input` to the machine of `realm`, and carries out the actions that concern this state.
    fn send_input(&mut self, realm: &RealmId, input: Input) -> Vec<Action> {
        let Some(tracked) = self.realms.get_mut(realm) else { return Vec::new() };
        self.lagging_count -= usize::from(tracked.machine.is_lagging());
        let actions = tracked.machine.handle(input, Instant::now());
        self.lagging_count += usize::from(tracked.machine.is_lagging());
        for action in &actions {
            match action {
                Action::ObserveAt(time) => tracked.request_observation(*time),
                Action::ReleaseSource(source) => {
                    *self.realm_counts.entry(*source).or_default() -= 1
                }
                _ => {}
            }
        }
        actions
    }
}

#[derive(Default)]
pub(crate) struct CatchUp(Mutex<CatchUpState>, excluded_stations::Replays);

impl CatchUp {
    /// Returns whether so many realms are pulled that even small pages must leave the runtime's
    /// threads. Each step of a Raft round would otherwise wait for a page of every realm.
    pub fn is_busy(&self) -> bool {
        self.0.lock().lagging_count > MAX_INLINE_REALMS
    }

    /// A node that has stopped being the gateway has closed the session itself.
    pub fn record_disconnection(&self, peer: OrganizationId, is_gateway: bool) {
        let schedule = &mut self.0.lock().schedule;
        match is_gateway {
            true => schedule.record_disconnection(peer, Instant::now()),
            false => *schedule = PullSchedule::default(),
        }
    }

    /// Returns when `peer` was disconnected, if this ends an outage.
    pub fn record_connection(&self, peer: OrganizationId) -> Option<Instant> {
        self.0.lock().schedule.record_connection(peer, Instant::now())
    }

    /// Starts the pull of `realm` now, if it is deferred.
    pub fn end_deferral(&self, realm: &RealmId) {
        self.0.lock().end_deferral(realm);
    }

    pub fn has_lagging_realm(&self) -> bool {
        self.0.lock().lagging_count > 0
    }

    pub fn is_lagging(&self, realm: &RealmId) -> bool {
        self.0.lock().realms.get(realm).is_some_and(|tracked| tracked.machine.is_lagging())
    }

    /// See [`CatchUpMachine::is_claim_stalled`].
    pub fn is_claim_stalled(&self, realm: &RealmId, source: Link) -> bool {
        self.0.lock().realms.get(realm).is_some_and(|it| it.machine.is_claim_stalled(source))
    }

    fn list_claimants(&self, realm: &RealmId) -> Vec<Link> {
        let state = self.0.lock();
        let claims = state.realms.get(realm).map(|tracked| tracked.machine.list_claims());
        claims.into_iter().flatten().map(|(source, _)| source).collect()
    }

    /// Returns the last commit of `realm` that any source claims, or 0.
    pub fn get_highest_claim(&self, realm: &RealmId) -> u64 {
        let state = self.0.lock();
        let claims = state.realms.get(realm).map(|tracked| tracked.machine.list_claims());
        claims.into_iter().flatten().map(|(_, number)| number).max().unwrap_or(0)
    }

    /// Lists each source with the last commit of `realm` that it claims.
    pub fn list_claims(&self, realm: &RealmId) -> Vec<(Link, u64)> {
        let state = self.0.lock();
        state.realms.get(realm).into_iter().flat_map(|it| it.machine.list_claims()).collect()
    }

    pub fn list_lagging_realms(&self) -> Vec<RealmId> {
        let state = self.0.lock();
        let lagging = state.realms.iter().filter(|(_, tracked)| tracked.machine.is_lagging());
        lagging.map(|(realm, _)| *realm).collect()
    }

    /// Reports a change that the machine of `realm` may be waiting for.
    pub fn request_observation(&self, realm: &RealmId) {
        if let Some(tracked) = self.0.lock().realms.get_mut(realm) {
            tracked.request_observation(Instant::now());
        }
    }

    fn get_observation_time(&self, realm: &RealmId) -> Option<Instant> {
        self.0.lock().realms.get(realm)?.observe_at
    }

    fn send_input(&self, realm: &RealmId, input: Input) {
        self.0.lock().send_input(realm, input);
    }

    /// Also returns whether the machine has become idle, and so has been dropped.
    fn send_observation(
        &self,
        realm: &RealmId,
        observe: impl FnOnce() -> Observation,
    ) -> (Vec<Action>, bool) {
        // Cleared first, so that a request during `observe` causes another observation.
        self.0.lock().realms.entry(*realm).and_modify(|tracked| tracked.observe_at = None);
        let mut observation = observe();
        let Observation { next_number: commit_count, event_count, .. } = observation;
        let mut state = self.0.lock();
        observation.deferred_until = state.realms.get(realm).and_then(|it| it.deferred_until);
        let actions = state.send_input(realm, Input::Observation(observation));
        let tracked = state.realms.get_mut(realm).expect("only its driver drops a machine");
        let start = LagStart { time: Instant::now(), commit_count, event_count };
        tracked.lag_start =
            tracked.machine.is_lagging().then(|| tracked.lag_start.unwrap_or(start));
        let is_idle = tracked.machine.is_idle();
        if is_idle {
            state.realms.remove(realm);
        }
        (actions, is_idle)
    }
}

impl Context {
    /// Notes that `source` says it holds `realm` through `last_number`, and starts pulling.
    /// Returns whether the claim was recorded.
    pub fn record_claim(self: &Arc<Self>, realm: RealmId, source: Link, last_number: u64) -> bool {
        let head = AnnouncedHead { realm, number: last_number, state_digest: None, event_count: 0 };
        self.record_announced_head(source, &head, false)
    }

    /// Like [`Self::record_claim`], and also notes whether the missing commits hold many events.
    /// With `is_bulk`, even a few are pulled from a follower.
    pub fn record_announced_head(
        self: &Arc<Self>,
        source: Link,
        head: &AnnouncedHead,
        is_bulk: bool,
    ) -> bool {
        self.send_head_to_machine(source, head, |own_head| {
            let own_count = own_head.map_or(0, |own| own.event_count);
            let is_large = is_bulk || head.event_count > own_count + MIN_BULK_EVENTS;
            Input::Claim { source, last_number: head.number, is_large }
        })
    }

    /// Notes a `head` of `source` whose commits are pulled only if they do not arrive by push.
    pub fn await_pushed_head(
        self: &Arc<Self>,
        source: Link,
        head: AnnouncedHead,
        is_relayed: bool,
    ) {
        self.send_head_to_machine(source, &head, |own_head| Input::Announcement {
            source,
            head,
            is_relayed,
            next_number: own_head.map_or(0, |own| own.number + 1),
        });
    }

    /// Returns `false` if `head` is reached, cannot be accepted or exceeds the quota of `source`.
    fn send_head_to_machine(
        self: &Arc<Self>,
        source: Link,
        head: &AnnouncedHead,
        build_input: impl FnOnce(Option<RealmHead>) -> Input,
    ) -> bool {
        let (realm, own_head) = (head.realm, self.ledgers.mirror.get_head(&head.realm));
        if own_head.is_some_and(|own| own.number >= head.number) {
            return false;
        }
        if !self.is_accepting_commits(&realm, source.into()) || self.is_replaying_excluded(&realm) {
            self.pull_confirmed_transfer(realm, source, head.number);
            self.start_excluded_replay(realm, source, head.number);
            self.record_refused_claim(realm, source, head.number);
            // A restored station learns only later that it has transferred the realm.
            let governed_head = self.ledgers.governed.get_head(&realm);
            if governed_head
                .is_some_and(|own| own.station == self.organization && own.number < head.number)
            {
                self.inbound.forget_cursor(source);
            }
            return false;
        }
        if own_head.is_some_and(|own| self.has_refused_commit(&own)) {
            self.record_refused_claim(realm, source, head.number);
        }
        let state = &mut *self.catch_up.0.lock();
        if !state.realms.get(&realm).is_some_and(|tracked| tracked.machine.has_source(source)) {
            let realm_count = state.realm_counts.entry(source).or_default();
            if *realm_count >= MAX_REALMS_PER_ORGANIZATION && !matches!(source, Link::Sibling(_)) {
                self.inbound.forget_cursor(source);
                return false;
            }
            *realm_count += 1;
        }
        let tracked = state.realms.entry(realm).or_insert_with(|| {
            let tracked = TrackedRealm::default();
            self.spawn_task(self.clone().drive_machine(realm, tracked.wake_up.clone()));
            tracked
        });
        let input = build_input(own_head);
        if let Some(own) = own_head.filter(|own| source == Link::Organization(own.station))
            && matches!(input, Input::Claim { .. })
            && !tracked.machine.is_lagging()
        {
            let event_count = head.event_count.saturating_sub(own.event_count);
            tracked.deferred_until =
                state.schedule.schedule_pull(&own.station, event_count, Instant::now());
            if tracked.deferred_until.is_some() {
                state.deferred_realms.push((event_count, realm));
                if !std::mem::replace(&mut state.is_releasing, true) {
                    self.spawn_task(self.clone().release_deferred_pulls());
                }
            }
        }
        state.send_input(&realm, input);
        true
    }

    pub fn has_unmet_claim(&self, realm: &RealmId, source: Link) -> bool {
        let next_number = self.get_next_number(realm);
        let state = self.catch_up.0.lock();
        let tracked = state.realms.get(realm);
        tracked.and_then(|tracked| tracked.machine.get_claimed_number(source)) >= Some(next_number)
    }

    pub fn is_authoritative_source(&self, realm: &RealmId, source: Link) -> bool {
        matches!(source, Link::Sibling(_))
            || self.get_mirrored_station(realm).map(Link::Organization) == Some(source)
    }

    /// Returns whether the station of `realm` or a sibling claims commits that the mirror lacks. Any
    /// other organization's claim may be false, and so must delay nothing.
    pub fn has_authoritative_claim(&self, realm: &RealmId) -> bool {
        let mut claimants = self.catch_up.list_claimants(realm).into_iter();
        claimants.any(|source| self.is_authoritative_source(realm, source))
    }

    pub fn get_catch_up_progress(&self, realm: &RealmId) -> Option<RealmCondition> {
        let head = self.ledgers.mirror.get_head(realm);
        // A mirror that is replaying may not have reached the commit that admits the claimant.
        let is_credible = |source| {
            let claimant = self.get_link_organization(source);
            self.get_last_visible_commit(realm, &claimant).is_some()
                || !self.ledgers.mirror.has_current_organization(realm, &self.organization)
        };
        if !self.catch_up.list_claimants(realm).into_iter().any(is_credible) {
            return None;
        }
        let is_waiting_for_evidence = self.intake.get_first_waiting_number(realm).is_some();
        let applied_commit_count = head.map_or(0, |head| head.number + 1);
        let event_count = head.map_or(0, |head| head.event_count);
        let state = self.catch_up.0.lock();
        let TrackedRealm { machine, lag_start, .. } = state.realms.get(realm)?;
        let station = head.map(|head| Link::Organization(head.station));
        let target_commit_count = machine.get_target_number(station)?.saturating_add(1);
        let remaining_count =
            target_commit_count.checked_sub(applied_commit_count).filter(|count| *count > 0)?;
        let now =
            LagStart { time: Instant::now(), commit_count: applied_commit_count, event_count };
        let start = lag_start.unwrap_or(now);
        let seconds = (now.time - start.time).as_secs_f64().max(1e-3);
        let commit_count = applied_commit_count.saturating_sub(start.commit_count);
        Some(RealmCondition::CatchingUp {
            applied_commit_count,
            target_commit_count,
            events_per_second: event_count.saturating_sub(start.event_count) as f64 / seconds,
            seconds_left: (commit_count > 0)
                .then(|| remaining_count as f64 * seconds / commit_count as f64),
            is_waiting_for_evidence,
            last_error: machine.get_last_error().map(str::to_owned),
        })
    }

    /// Returns, per source, the number of claimed commits that are not applied.
    pub fn sum_lag_by_source(&self) -> HashMap<Link, u64> {
        let mut lags = HashMap::<Link, u64>::default();
        for (realm, tracked) in &self.catch_up.0.lock().realms {
            let next_number = self.get_next_number(realm);
            for (source, last_number) in tracked.machine.list_claims() {
                let lag = lags.entry(source).or_default();
                *lag =
                    lag.saturating_add(last_number.saturating_add(1).saturating_sub(next_number));
            }
        }
        lags
    }
}
