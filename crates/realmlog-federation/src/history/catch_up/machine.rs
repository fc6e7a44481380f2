//! Decides whether one realm is behind, and which source to pull from. It has no I/O, lock or clock.
//!
//! Everything that peers say about their heads is unsigned:
//!
//! - A **claim** is a head whose commits will not be pushed. The realm lags while one is unmet.
//! - An **announcement** is a head whose commits should be on their way. It becomes a claim if they
//!   stop arriving.
//!
//! One pull runs at a time. A **round** tries the routes of one claim in turn, and a round that does
//! not meet its target is followed by a backoff or the end of the claim. Siblings and the realm's
//! station are **authoritative**: their claims come first until they fail, and are retried. Any
//! other source has a time limit, and the station is asked right after it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use realmlog_transport::Link;

use super::announcements::Announcements;
use crate::wire::AnnouncedHead;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long a source that is not authoritative may pull. It doubles with each round without progress.
const MIN_PULL_DURATION: Duration = Duration::from_secs(2);
const MAX_PULL_DURATION: Duration = Duration::from_secs(512);
/// Such a pull is not cancelled before this while it applies [`MIN_FAST_EVENTS`] per
/// [`MIN_PULL_DURATION`], since that would discard its pages in flight.
const MAX_FAST_PULL_DURATION: Duration = Duration::from_secs(8);
const MIN_FAST_EVENTS: u64 = 1_024;
const MAX_DRY_RUN_DOUBLINGS: u32 = 9;
/// How long a realm lags before members are asked in place of its station or a sibling. A change of
/// leader closes sessions for less, and would otherwise turn each of their pulls into five.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);
/// How often a claim about an unknown realm is retried after its source has refused it.
const MAX_UNKNOWN_REALM_FAILURES: u32 = 6;
/// A gap of more events than this is pulled on a bulk connection, from a follower if possible.
pub(super) const MIN_BULK_EVENTS: u64 = 1_024;

#[derive(Debug)]
pub(super) enum Input {
    /// `is_large` if the source is more than [`MIN_BULK_EVENTS`] ahead.
    Claim { source: Link, last_number: u64, is_large: bool },
    /// `is_relayed` if `source` is the station, and has sent the commits to a relay.
    /// `next_number` is the mirror's next commit, which can be ahead of the last observation.
    Announcement { source: Link, head: AnnouncedHead, is_relayed: bool, next_number: u64 },
    /// The result of the last [`Action::Pull`].
    PullEnded(Result<(), PullFailure>),
    /// The answer to [`Action::ObserveAt`]. Pulls start and stop only on this input.
    Observation(Observation),
}

#[derive(Clone, Debug)]
pub(super) struct PullFailure {
    pub kind: FailureKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureKind {
    /// The source has no session. Its next one lists its heads again.
    Disconnected,
    /// The source may succeed later.
    Transient,
    /// The source serves other members, which can then supply the commits.
    Busy,
    /// The source lacks the commits or has sent invalid ones.
    Refused,
    /// The source's commits rely on a retired key.
    RetiredKey,
}

/// The node's state of the realm. Unless a pull runs, it includes every push received before.
#[derive(Clone, Debug, Default)]
pub(super) struct Observation {
    /// The first commit that the mirror lacks.
    pub next_number: u64,
    pub event_count: u64,
    /// `None` before commit 0.
    pub station: Option<Link>,
    /// Some connected members other than the station.
    pub members: Vec<Link>,
    /// The last commit in the governed ledger.
    pub governed_number: Option<u64>,
    /// The first commit of the pushed runs that wait behind the gap.
    pub buffered_number: Option<u64>,
    /// The last commit that arrived by a pull.
    pub pulled_number: Option<u64>,
    /// While the next commit waits for evidence, how long it may do so before it is pulled too.
    pub evidence_timeout: Option<Duration>,
    /// Whether the realm has recently needed so much evidence that its relay is expected to be late.
    pub is_relay_delay_expected: bool,
    /// Until then no round starts, because the realm is part of the backlog of an outage.
    pub deferred_until: Option<Instant>,
    pub is_stopped: bool,
    pub is_closed_to_peers: bool,
    pub is_closed_to_siblings: bool,
}

impl Observation {
    pub fn accepts_source(&self, source: Link) -> bool {
        !if is_sibling(source) { self.is_closed_to_siblings } else { self.is_closed_to_peers }
    }

    fn has_governed_copy(&self, number: u64) -> bool {
        self.governed_number >= Some(number)
    }

    fn is_authoritative(&self, source: Link) -> bool {
        is_sibling(source) || self.station == Some(source)
    }
}

fn is_sibling(source: Link) -> bool {
    matches!(source, Link::Sibling(_))
}

/// Where a pull gets its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PullRoute {
    /// This node's governed ledger, from which a former station starts its mirror.
    Governed,
    /// Bulk connections to the nodes behind a link.
    Bulk(Link),
    Direct(Link),
    /// A dry run to a commit under a current key, and then a pull.
    Retired(Link),
}

impl PullRoute {
    pub fn get_source(self) -> Option<Link> {
        match self {
            Self::Governed => None,
            Self::Bulk(source) | Self::Direct(source) | Self::Retired(source) => Some(source),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Send an observation at this time or earlier. Each observation cancels earlier requests.
    ObserveAt(Instant),
    Pull {
        route: PullRoute,
        last_number: u64,
    },
    CancelPull,
    /// The mirror has reached an announced head, whose digest may show a fork.
    CompareHead(Link, AnnouncedHead),
    /// Ask the station to send the realm without its relay.
    BypassRelay(Link),
    /// A claim has failed, so its source must list all its heads again.
    RequestHeads(Link),
    /// The realm no longer lags, so no gap before a buffered run will be filled.
    DiscardBufferedRuns,
    /// The machine has forgotten a source.
    ReleaseSource(Link),
}

#[derive(Clone, Copy, Debug)]
struct Claim {
    source: Link,
    last_number: u64,
    is_large: bool,
    /// 0 if the last round met its target, and otherwise 1 plus the later rounds without progress.
    failure_count: u32,
    /// How the last round that has failed ended at `source`.
    failure_kind: Option<FailureKind>,
    retry_at: Instant,
}

impl Claim {
    fn is_preferred(&self, observation: &Observation) -> bool {
        self.failure_count == 0 && observation.is_authoritative(self.source)
    }

    /// The lowest rank has the next round. Claims that are not preferred take turns.
    fn get_rank(&self, observation: &Observation) -> impl Ord + use<> {
        let is_preferred = self.is_preferred(observation);
        (!is_preferred, !(is_preferred && is_sibling(self.source)), self.retry_at)
    }
}

#[derive(Debug)]
struct Round {
    claimant: Link,
    /// The mirror's next commit when the round began.
    first_number: u64,
    /// Whether the claim is authoritative and the round began within [`FALLBACK_DELAY`].
    is_early: bool,
    /// Whether the claimant was too busy.
    is_busy: bool,
    /// The routes that have not been tried.
    routes: VecDeque<PullRoute>,
    /// How the claimant's last pull failed.
    failure_kind: FailureKind,
    has_dry_run_timeout: bool,
}

#[derive(Debug)]
struct Pull {
    route: PullRoute,
    first_number: u64,
    first_event_count: u64,
    started_at: Instant,
    result: Option<Result<(), PullFailure>>,
}

/// The time that failed dry runs have used. They leave nothing behind, so their timeouts must grow.
///
/// A timeout that all sources share soon fits a long tenure, but each dishonest source doubles it.
/// One per source is immune to that, but makes every honest source fail at each step. Each kind
/// therefore gets half of the time.
#[derive(Debug, Default)]
struct DryRunTimes {
    shared: Duration,
    per_source: Duration,
}

impl DryRunTimes {
    fn uses_shared_timeout(&self) -> bool {
        self.shared <= self.per_source
    }

    fn get_timeout(&self, claim: &Claim) -> Duration {
        let shared = if self.uses_shared_timeout() { self.shared } else { Duration::ZERO };
        let [min_timeout, max_timeout] = [claim.failure_count, MAX_DRY_RUN_DOUBLINGS]
            .map(|count| MIN_PULL_DURATION * (1 << count.min(MAX_DRY_RUN_DOUBLINGS)));
        (MIN_PULL_DURATION + shared).clamp(min_timeout, max_timeout)
    }

    fn record_failure(&mut self, duration: Duration) {
        match self.uses_shared_timeout() {
            true => self.shared += duration,
            false => self.per_source += duration,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct CatchUpMachine {
    claims: Vec<Claim>,
    announcements: Announcements,
    lagging_since: Option<Instant>,
    round: Option<Round>,
    pull: Option<Pull>,
    last_error: Option<String>,
    dry_run_times: DryRunTimes,
}

impl CatchUpMachine {
    pub fn handle(&mut self, input: Input, now: Instant) -> Vec<Action> {
        let observe_at = match input {
            Input::Claim { source, last_number, is_large } => {
                self.add_claim(source, last_number, is_large, now).then_some(now)
            }
            Input::Announcement { source, head, is_relayed, next_number } => {
                // A node that is already catching up cannot attribute a delay to its relay.
                let awaits_relay =
                    is_relayed && self.get_claimed_number(source) < Some(next_number);
                Some(self.announcements.add_head(source, head, awaits_relay, now))
            }
            Input::PullEnded(result) => self.pull.as_mut().map(|pull| {
                pull.result = Some(result);
                now
            }),
            Input::Observation(observation) => return self.handle_observation(&observation, now),
        };
        Vec::from_iter(observe_at.map(Action::ObserveAt))
    }

    /// Returns whether the machine holds nothing, and can be dropped.
    pub fn is_idle(&self) -> bool {
        !self.is_lagging() && self.announcements.is_empty()
    }

    pub fn is_lagging(&self) -> bool {
        self.lagging_since.is_some()
    }

    pub fn has_source(&self, source: Link) -> bool {
        self.get_claimed_number(source).is_some() || self.announcements.has_source(source)
    }

    pub fn get_claimed_number(&self, source: Link) -> Option<u64> {
        self.list_claims().find(|(other, _)| *other == source).map(|(_, number)| number)
    }

    /// Returns whether consecutive rounds have failed to meet the claim of `source`, and the last one
    /// has applied no commit from any route although `source` has not refused the request.
    pub fn is_claim_stalled(&self, source: Link) -> bool {
        self.claims.iter().any(|claim| {
            claim.source == source
                && claim.failure_count > 1
                && claim.failure_kind != Some(FailureKind::Refused)
        })
    }

    pub fn list_claims(&self) -> impl Iterator<Item = (Link, u64)> {
        self.claims.iter().map(|claim| (claim.source, claim.last_number))
    }

    /// Returns the last commit of the most credible claim.
    pub fn get_target_number(&self, station: Option<Link>) -> Option<u64> {
        let rank = |claim: &&Claim| {
            (station != Some(claim.source) && !is_sibling(claim.source), claim.failure_count)
        };
        self.claims.iter().min_by_key(rank).map(|claim| claim.last_number)
    }

    pub fn get_last_error(&self) -> Option<&str> {
        self.last_error.as_deref()
    }

    /// Returns whether `source` had no claim.
    fn add_claim(&mut self, source: Link, last_number: u64, is_large: bool, now: Instant) -> bool {
        self.lagging_since.get_or_insert(now);
        if let Some(claim) = self.claims.iter_mut().find(|claim| claim.source == source) {
            claim.last_number = claim.last_number.max(last_number);
            claim.is_large |= is_large;
            return false;
        }
        self.claims.push(Claim {
            source,
            last_number,
            is_large,
            failure_count: 0,
            failure_kind: None,
            retry_at: now,
        });
        true
    }

    fn handle_observation(&mut self, observation: &Observation, now: Instant) -> Vec<Action> {
        let mut actions = Vec::new();
        let mut sources = Vec::from_iter(self.claims.iter().map(|claim| claim.source));
        sources.extend(self.announcements.list_sources());

        for (source, head) in self.announcements.take_overdue_heads(
            observation,
            self.pull.is_some(),
            now,
            &mut actions,
        ) {
            let is_large = head.event_count > observation.event_count + MIN_BULK_EVENTS;
            self.add_claim(source, head.number, is_large, now);
        }
        self.claims.retain(|claim| {
            let is_unmet = claim.last_number >= observation.next_number;
            let is_accepted = observation.accepts_source(claim.source);
            // A recovery closes a realm to peers until it has imported the transfer, and the
            // source does not repeat the head of an idle realm.
            let exceeds_import =
                observation.governed_number.is_some_and(|number| number < claim.last_number);
            if is_unmet && !is_accepted && exceeds_import {
                actions.push(Action::RequestHeads(claim.source));
            }
            is_unmet && is_accepted
        });
        let pull_deadline = match self.pull.take_if(|pull| pull.result.is_some()) {
            None if self.pull.is_some() => self.supervise_pull(observation, now, &mut actions),
            ended => {
                ended.into_iter().for_each(|pull| self.conclude_pull(pull, observation, now));
                self.start_pull(observation, now, &mut actions)
            }
        };
        if self.claims.is_empty() && self.pull.is_none() && self.lagging_since.take().is_some() {
            (self.last_error, self.dry_run_times) = (None, DryRunTimes::default());
            actions.push(Action::DiscardBufferedRuns);
        }

        for source in sources {
            let release = Action::ReleaseSource(source);
            if !self.has_source(source) && !actions.contains(&release) {
                actions.push(release);
            }
        }
        let deadlines = pull_deadline.into_iter().chain(self.announcements.get_next_check_time());
        actions.extend(deadlines.min().map(Action::ObserveAt));
        actions
    }

    /// Cancels the running pull if it must yield. Returns when to judge it again.
    fn supervise_pull(
        &mut self,
        observation: &Observation,
        now: Instant,
        actions: &mut Vec<Action>,
    ) -> Option<Instant> {
        let (round, pull) = (self.round.as_mut()?, self.pull.as_mut()?);
        let source = pull.route.get_source()?;
        let claim = self.claims.iter().find(|claim| claim.source == round.claimant);
        let deadline = match claim {
            None => now,
            Some(_) if observation.is_authoritative(source) => return None,
            Some(_)
                if source == round.claimant
                    && round.routes.is_empty()
                    && self.claims.len() == 1 =>
            {
                return None;
            }
            Some(claim) => {
                let is_better =
                    |other: &Claim| other.source != claim.source && other.is_preferred(observation);
                if self.claims.iter().any(is_better) {
                    round.routes.clear();
                    now
                } else if matches!(pull.route, PullRoute::Retired(_))
                    && !self.claims.iter().any(|other| observation.is_authoritative(other.source))
                {
                    let deadline = pull.started_at + self.dry_run_times.get_timeout(claim);
                    round.has_dry_run_timeout |= now >= deadline;
                    deadline
                } else {
                    let duration = MIN_PULL_DURATION * (1 << claim.failure_count.min(8));
                    let event_count =
                        observation.event_count.saturating_sub(pull.first_event_count);
                    let earned_count = (event_count / MIN_FAST_EVENTS).min(u8::MAX.into()) as u32;
                    let earned = MAX_FAST_PULL_DURATION.min(MIN_PULL_DURATION * (1 + earned_count));
                    pull.started_at + duration.clamp(earned, MAX_PULL_DURATION)
                }
            }
        };
        if now >= deadline {
            let message = "the source was too slow".to_owned();
            pull.result = Some(Err(PullFailure { kind: FailureKind::Transient, message }));
            actions.push(Action::CancelPull);
        }
        Some(deadline)
    }

    fn conclude_pull(&mut self, pull: Pull, observation: &Observation, now: Instant) {
        let Some(round) = &mut self.round else { return };
        let failure = match pull.result {
            Some(Err(failure)) => failure,
            _ if observation.next_number > pull.first_number => {
                let claims = self.claims.iter_mut().filter(|claim| claim.source == round.claimant);
                claims.for_each(|claim| claim.failure_count = 0);
                self.round = None;
                return;
            }
            _ => PullFailure {
                kind: FailureKind::Refused,
                message: "the source supplied no new commit".to_owned(),
            },
        };
        if matches!(pull.route, PullRoute::Retired(_)) {
            self.dry_run_times.record_failure(now - pull.started_at);
        }
        if let (PullRoute::Direct(source), FailureKind::RetiredKey) = (pull.route, failure.kind) {
            round.routes.push_front(PullRoute::Retired(source));
        }
        if pull.route.get_source() == Some(round.claimant) {
            if failure.kind == FailureKind::Busy
                && !std::mem::replace(&mut round.is_busy, true)
                && std::mem::take(&mut round.is_early)
            {
                round.routes.extend(list_routes(&observation.members, round.claimant, observation));
            }
            if failure.kind == FailureKind::Busy
                && matches!(pull.route, PullRoute::Bulk(Link::Organization(_)))
            {
                // The gateway's link carries the live streams, so the members are asked before it.
                let is_gateway = |route: &PullRoute| *route == PullRoute::Direct(round.claimant);
                round.routes.make_contiguous().sort_by_key(is_gateway);
            }
            round.failure_kind = failure.kind;
            self.last_error = Some(failure.message);
        }
    }

    /// Starts the next pull, if one is due. Returns when to decide again.
    fn start_pull(
        &mut self,
        observation: &Observation,
        now: Instant,
        actions: &mut Vec<Action>,
    ) -> Option<Instant> {
        self.end_finished_round(observation, now, actions);
        let claim = match &self.round {
            Some(round) => *self.claims.iter().find(|claim| claim.source == round.claimant)?,
            None => {
                let retry_at = self.claims.iter().map(|claim| claim.retry_at).min()?;
                let start_at = observation.evidence_timeout.zip(self.lagging_since);
                let start_at =
                    start_at.map_or(retry_at, |(wait, since)| retry_at.max(since + wait));
                let start_at = observation.deferred_until.map_or(start_at, |it| it.max(start_at));
                if now < start_at {
                    return Some(start_at);
                }
                let due_claims = self.claims.iter().filter(|claim| claim.retry_at <= now);
                *due_claims.min_by_key(|claim| claim.get_rank(observation))?
            }
        };
        let gap_end =
            observation.buffered_number.filter(|number| *number > observation.next_number);
        let last_number = gap_end.map_or(claim.last_number, |end| claim.last_number.min(end - 1));
        let is_early = observation.is_authoritative(claim.source)
            && self.lagging_since.is_some_and(|since| now < since + FALLBACK_DELAY);
        let plan = || plan_round(&claim, last_number, is_early, observation);
        let round = self.round.get_or_insert_with(plan);
        let route = round.routes.pop_front()?;
        // The commit under a current key may lie beyond the gap.
        let last_number =
            if matches!(route, PullRoute::Retired(_)) { claim.last_number } else { last_number };
        let (first_number, first_event_count) = (observation.next_number, observation.event_count);
        self.pull =
            Some(Pull { route, first_number, first_event_count, started_at: now, result: None });
        actions.push(Action::Pull { route, last_number });
        self.supervise_pull(observation, now, actions)
    }

    /// Ends a round whose claim has ended or whose routes have all failed.
    fn end_finished_round(
        &mut self,
        observation: &Observation,
        now: Instant,
        actions: &mut Vec<Action>,
    ) {
        let find_claim =
            |round: &Round| self.claims.iter().position(|claim| claim.source == round.claimant);
        let index = self.round.as_ref().and_then(find_claim);
        let round = self.round.take_if(|round| index.is_none() || round.routes.is_empty());
        let Some((round, index)) = round.zip(index) else { return };
        let claim = &mut self.claims[index];
        if let Some(since) = self.lagging_since.filter(|_| round.is_early) {
            let retry_at = now + MIN_RETRY_DELAY.max(now - since);
            (claim.failure_count, claim.retry_at) = (1, retry_at.min(since + FALLBACK_DELAY));
            return;
        }
        let has_advanced = observation.next_number > round.first_number;
        let may_be_true = observation.is_authoritative(claim.source)
            || has_advanced
            || round.has_dry_run_timeout
            || (observation.next_number == 0
                && (matches!(round.failure_kind, FailureKind::Transient | FailureKind::Busy)
                    || claim.failure_count < MAX_UNKNOWN_REALM_FAILURES));
        claim.failure_count = if has_advanced { 1 } else { claim.failure_count.saturating_add(1) };
        claim.failure_kind = Some(round.failure_kind);
        let delay = MIN_RETRY_DELAY * (1 << (claim.failure_count - 1).min(8));
        // The early rounds of an authoritative claim have already used the shorter delays.
        let has_asked_members =
            observation.is_authoritative(claim.source) && !has_advanced && !round.is_busy;
        let min_delay = if has_asked_members { FALLBACK_DELAY } else { MIN_RETRY_DELAY };
        claim.retry_at = now + delay.clamp(min_delay, MAX_RETRY_DELAY);
        // A sibling does not repeat its claim, and any other cause of a closed realm can end.
        let is_unneeded = observation.is_stopped
            || (observation.is_closed_to_peers && observation.has_governed_copy(claim.last_number));
        if !may_be_true || round.failure_kind == FailureKind::Disconnected || is_unneeded {
            actions.push(Action::RequestHeads(self.claims.remove(index).source));
        }
    }
}

/// Other members are asked only for an authoritative claim, so that a false one costs them nothing.
fn plan_round(claim: &Claim, last_number: u64, is_early: bool, observation: &Observation) -> Round {
    let is_large = claim.is_large || last_number - observation.next_number > MIN_BULK_EVENTS;
    let mut routes = VecDeque::new();
    routes.extend(
        observation.has_governed_copy(observation.next_number).then_some(PullRoute::Governed),
    );
    routes.extend(is_large.then_some(PullRoute::Bulk(claim.source)));
    routes.push_back(PullRoute::Direct(claim.source));
    routes.extend(list_routes(observation.station.as_slice(), claim.source, observation));
    if observation.is_authoritative(claim.source) && !is_early {
        routes.extend(list_routes(&observation.members, claim.source, observation));
    }
    Round {
        claimant: claim.source,
        first_number: observation.next_number,
        routes,
        failure_kind: FailureKind::Transient,
        has_dry_run_timeout: false,
        is_early,
        is_busy: false,
    }
}

fn list_routes(
    sources: &[Link],
    claimant: Link,
    observation: &Observation,
) -> impl Iterator<Item = PullRoute> {
    let is_usable =
        move |source: &&Link| **source != claimant && observation.accepts_source(**source);
    sources.iter().filter(is_usable).map(|source| PullRoute::Direct(*source))
}
