//! Tracks which peers claim to be ahead in which realms, and picks the source to pull from.
//!
//! Claims are unsigned. One from a sibling or the realm's station is retried until it is met; any
//! other is dropped once it has failed, and never delays a better one for more than one page.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::RealmId;
use realmlog_transport::Link;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::RealmCondition;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::AnnouncedHead;

/// An organization with more lagging realms is asked for its heads again.
const MAX_CLAIMS_PER_ORGANIZATION: usize = 1 << 14;
/// How long another member is used before the claim's source is tried again.
const FALLBACK_DURATION: Duration = Duration::from_secs(4);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How often a claim about an unknown realm is retried after the peer has refused it.
const MAX_UNKNOWN_REALM_FAILURES: u32 = 6;
/// A gap of more events than this is pulled on a bulk connection, from a follower if possible.
const MIN_BULK_EVENTS: u64 = 1_024;
/// The most lagging realms whose small pages are verified and applied on the runtime's threads.
const MAX_INLINE_REALMS: usize = 8;
const MAX_EVIDENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long pushed runs may wait for evidence before their commits are pulled as well.
const MAX_EVIDENCE_WAIT: Duration = Duration::from_secs(2);
/// The same during a large fetch, whose source a second copy of the commits would slow down.
const MAX_LARGE_EVIDENCE_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Claim {
    source: Link,
    last_number: u64,
    failure_count: u32,
    /// Whether the source has been more than `MIN_BULK_EVENTS` ahead.
    is_large: bool,
}

struct LaggingRealm {
    claims: Vec<Claim>,
    /// Notified when another source makes a claim.
    new_source: Arc<Notify>,
    started_at: Instant,
    initial_commit_count: u64,
    initial_event_count: u64,
    last_error: Option<String>,
}

#[derive(Default)]
struct CatchUpState {
    realms: HashMap<RealmId, LaggingRealm>,
    claim_counts: HashMap<Link, usize>,
}

impl CatchUpState {
    fn find_claim(&mut self, realm: &RealmId, source: Link) -> Option<&mut Claim> {
        self.realms.get_mut(realm)?.claims.iter_mut().find(|claim| claim.source == source)
    }

    fn remove_claims(&mut self, realm: &RealmId, is_removed: impl FnMut(&mut Claim) -> bool) {
        let Some(lagging) = self.realms.get_mut(realm) else { return };
        for claim in lagging.claims.extract_if(.., is_removed) {
            *self.claim_counts.entry(claim.source).or_default() -= 1;
        }
    }
}

#[derive(Default)]
pub(crate) struct CatchUp(Mutex<CatchUpState>);

impl CatchUp {
    /// Returns whether so many realms are pulled that even small pages must leave the runtime's
    /// threads. Each step of a Raft round would otherwise wait for a page of every realm.
    pub fn is_busy(&self) -> bool {
        self.0.lock().realms.len() > MAX_INLINE_REALMS
    }

    pub fn is_lagging(&self, realm: &RealmId) -> bool {
        self.0.lock().realms.contains_key(realm)
    }

    pub fn list_realms(&self) -> Vec<RealmId> {
        self.0.lock().realms.keys().copied().collect()
    }
}

impl Context {
    /// Notes that `source` says it holds `realm` through `last_number`, and starts pulling.
    /// Returns whether the claim was recorded.
    pub fn record_claim(self: &Arc<Self>, realm: RealmId, source: Link, last_number: u64) -> bool {
        let head = self.ledgers.mirror.get_head(&realm);
        if head.is_some_and(|head| head.number >= last_number)
            || !self.is_accepting_commits(&realm, source.into())
        {
            return false;
        }
        let state = &mut *self.catch_up.0.lock();
        if let Some(claim) = state.find_claim(&realm, source) {
            claim.last_number = claim.last_number.max(last_number);
            return true;
        }
        let claim_count = state.claim_counts.entry(source).or_default();
        if *claim_count >= MAX_CLAIMS_PER_ORGANIZATION && !matches!(source, Link::Sibling(_)) {
            self.inbound.forget_cursor(source);
            return false;
        }
        *claim_count += 1;
        let lagging = state.realms.entry(realm).or_insert_with(|| {
            let new_source = Arc::<Notify>::default();
            self.spawn_task(self.clone().run_catch_up(realm, new_source.clone()));
            LaggingRealm {
                claims: Vec::new(),
                new_source,
                started_at: Instant::now(),
                initial_commit_count: head.map_or(0, |head| head.number + 1),
                initial_event_count: head.map_or(0, |head| head.event_count),
                last_error: None,
            }
        });
        lagging.claims.push(Claim { source, last_number, failure_count: 0, is_large: false });
        lagging.new_source.notify_waiters();
        true
    }

    /// Like [`Self::record_claim`], and also notes whether the missing commits hold many events.
    pub fn record_announced_head(self: &Arc<Self>, source: Link, head: &AnnouncedHead) -> bool {
        let own_count = self.ledgers.mirror.get_head(&head.realm).map_or(0, |own| own.event_count);
        let is_recorded = self.record_claim(head.realm, source, head.number);
        if is_recorded
            && head.event_count > own_count + MIN_BULK_EVENTS
            && let Some(claim) = self.catch_up.0.lock().find_claim(&head.realm, source)
        {
            claim.is_large = true;
        }
        is_recorded
    }

    pub fn has_unmet_claim(&self, realm: &RealmId, source: Link) -> bool {
        let next_number = self.get_next_number(realm);
        let is_unmet = |claim: &Claim| claim.source == source && claim.last_number >= next_number;
        self.catch_up
            .0
            .lock()
            .realms
            .get(realm)
            .is_some_and(|lagging| lagging.claims.iter().any(is_unmet))
    }

    pub fn get_catch_up_progress(&self, realm: &RealmId) -> Option<RealmCondition> {
        let head = self.ledgers.mirror.get_head(realm);
        let is_waiting_for_evidence = self.live_runs.is_waiting_for_evidence(realm);
        let state = self.catch_up.0.lock();
        let lagging = state.realms.get(realm)?;
        let applied_commit_count = head.map_or(0, |head| head.number + 1);
        let target_commit_count =
            self.find_best_claim(realm, lagging)?.last_number.saturating_add(1);
        let remaining_count =
            target_commit_count.checked_sub(applied_commit_count).filter(|count| *count > 0)?;
        let seconds = lagging.started_at.elapsed().as_secs_f64().max(1e-3);
        let commit_count = applied_commit_count.saturating_sub(lagging.initial_commit_count);
        let event_count =
            head.map_or(0, |head| head.event_count).saturating_sub(lagging.initial_event_count);
        Some(RealmCondition::CatchingUp {
            applied_commit_count,
            target_commit_count,
            events_per_second: event_count as f64 / seconds,
            seconds_left: (commit_count > 0)
                .then(|| remaining_count as f64 * seconds / commit_count as f64),
            is_waiting_for_evidence,
            last_error: lagging.last_error.clone(),
        })
    }

    /// Returns, per source, the number of claimed commits that are not applied.
    pub fn sum_lag_by_source(&self) -> HashMap<Link, u64> {
        let mut lags = HashMap::<Link, u64>::default();
        for (realm, lagging) in &self.catch_up.0.lock().realms {
            let next_number = self.get_next_number(realm);
            for claim in &lagging.claims {
                let lag = lags.entry(claim.source).or_default();
                *lag = lag.saturating_add(
                    claim.last_number.saturating_add(1).saturating_sub(next_number),
                );
            }
        }
        lags
    }

    async fn run_catch_up(self: Arc<Self>, realm: RealmId, new_source: Arc<Notify>) {
        self.intake_queue.apply_received_copies().await;
        self.intake_queue.wait_for_received_pushes().await;
        let started_at = Instant::now();
        while self.live_runs.is_waiting_for_evidence(&realm)
            && started_at.elapsed()
                < match self.evidence_fetcher.large_resolutions.is_any_running() {
                    true => MAX_LARGE_EVIDENCE_WAIT,
                    false => MAX_EVIDENCE_WAIT,
                }
        {
            sleep(MAX_EVIDENCE_POLL_INTERVAL.min(MIN_RETRY_DELAY + started_at.elapsed() / 2)).await;
        }
        while let Some(claim) = self.select_claim(&realm) {
            // Dropping a pull is safe: a run is applied whole or not at all.
            let result = tokio::select! {
                result = Box::pin(self.pull_claim(realm, claim)) => result,
                () = self.wait_for_better_claim(&realm, claim, &new_source) => Err(FederationError::Unavailable),
            };
            if let Err(error) = result
                && self.record_failure(&realm, claim, &error)
            {
                let delay =
                    MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << claim.failure_count.min(8)));
                let _ = timeout(delay, new_source.notified()).await;
            }
        }
        self.discard_unclaimed_runs(&realm);
    }

    /// Returns the best unmet claim. If there is none, the realm is no longer lagging.
    fn select_claim(&self, realm: &RealmId) -> Option<Claim> {
        let next_number = self.get_next_number(realm);
        let mut state = self.catch_up.0.lock();
        state.remove_claims(realm, |claim| {
            claim.last_number < next_number
                || !self.is_accepting_commits(realm, claim.source.into())
        });
        let claim = self.find_best_claim(realm, state.realms.get(realm)?);
        if claim.is_none() {
            state.realms.remove(realm);
        }
        claim
    }

    fn find_best_claim(&self, realm: &RealmId, lagging: &LaggingRealm) -> Option<Claim> {
        lagging.claims.iter().copied().min_by_key(|claim| {
            let is_sibling = matches!(claim.source, Link::Sibling(_));
            (!self.is_preferred(realm, claim), claim.failure_count, !is_sibling)
        })
    }

    /// An unknown realm has no fallback sources. A sibling that cannot serve it, as after a power loss
    /// that kept commits but not their certificate, must therefore yield to the other claims.
    fn is_preferred(&self, realm: &RealmId, claim: &Claim) -> bool {
        self.is_authoritative(realm, claim.source)
            && (claim.failure_count == 0 || self.get_next_number(realm) > 0)
    }

    fn is_authoritative(&self, realm: &RealmId, source: Link) -> bool {
        matches!(source, Link::Sibling(_))
            || self.get_mirrored_station(realm).map(Link::Organization) == Some(source)
    }

    /// Returns once an unauthoritative `current` claim should yield to another one.
    async fn wait_for_better_claim(&self, realm: &RealmId, current: Claim, new_source: &Notify) {
        loop {
            // The timeout also covers a claim that becomes authoritative with the genesis.
            let has_timed_out = timeout(MAX_RETRY_DELAY, new_source.notified()).await.is_err();
            let is_stalled = has_timed_out && self.get_next_number(realm) == 0;
            let state = self.catch_up.0.lock();
            let mut others =
                state.realms[realm].claims.iter().filter(|claim| claim.source != current.source);
            let is_better = |other: &Claim| {
                self.is_preferred(realm, other) || (is_stalled && other.failure_count == 0)
            };
            if !self.is_authoritative(realm, current.source) && others.any(is_better) {
                return;
            }
        }
    }

    /// Pulls up to the claim or the first buffered run. Returns the error of the claim's source if
    /// no source succeeds.
    async fn pull_claim(self: &Arc<Self>, realm: RealmId, claim: Claim) -> Result<()> {
        // Read in this order, a verified run is seen in the buffer, at its writer or in the mirror.
        let buffered_number = self.reorder_buffer.get_first_buffered_number(&realm);
        let has_writer = self.reorder_buffer.has_writer(&realm);
        let next_number = self.get_next_number(&realm);
        if has_writer || buffered_number.is_some_and(|number| number <= next_number) {
            sleep(MIN_RETRY_DELAY).await;
            return Ok(());
        }
        let last_number =
            buffered_number.map_or(claim.last_number, |number| claim.last_number.min(number - 1));
        let mut sources = Vec::new();
        if self.ledgers.governed.get_head(&realm).is_some_and(|head| head.number >= next_number) {
            sources.push(Link::Bulk(self.transport.local_node()));
        }
        if claim.is_large || last_number.saturating_sub(next_number) > MIN_BULK_EVENTS {
            let links = self.list_bulk_links(self.get_link_organization(claim.source));
            sources.extend(links.into_iter().filter(|link| match (claim.source, link) {
                (Link::Sibling(index), Link::Bulk(node)) => node.index == index,
                _ => true,
            }));
        }
        sources.push(claim.source);

        let mut claim_error = FederationError::NotFound;
        for source in sources {
            match self.pull_commits(realm, source.into(), last_number).await {
                Ok(()) => return Ok(()),
                Err(error) if source == claim.source => claim_error = error,
                Err(error) => tracing::debug!(%realm, ?source, %error, "cannot pull commits"),
            }
        }
        for source in
            self.list_fallback_sources(&realm).into_iter().filter(|link| *link != claim.source)
        {
            let _ =
                timeout(FALLBACK_DURATION, self.pull_commits(realm, source.into(), last_number))
                    .await;
            if self.get_next_number(&realm) > next_number {
                return Ok(());
            }
        }
        match claim_error {
            FederationError::RetiredKey => {
                self.pull_retired_commits(realm, claim.source, claim.last_number).await
            }
            error => Err(error),
        }
    }

    /// Returns whether the claim is kept for another attempt.
    fn record_failure(&self, realm: &RealmId, claim: Claim, error: &FederationError) -> bool {
        tracing::debug!(%realm, source = ?claim.source, %error, "cannot pull claimed commits");
        // If the claim is dropped, the next session with its source must list every head.
        self.inbound.forget_cursor(claim.source);
        let is_unknown_realm = self.get_next_number(realm) == 0;
        let may_succeed = error.is_transient() || claim.failure_count < MAX_UNKNOWN_REALM_FAILURES;
        let mut state = self.catch_up.0.lock();
        let is_kept = self.transport.get_session(claim.source).is_some()
            && self.get_stop_condition(realm).is_none()
            && (self.is_authoritative(realm, claim.source) || (is_unknown_realm && may_succeed));
        state.remove_claims(realm, |other| {
            other.failure_count += u32::from(other.source == claim.source);
            other.source == claim.source && !is_kept
        });
        if let Some(lagging) = state.realms.get_mut(realm) {
            lagging.last_error = Some(error.to_string());
        }
        is_kept
    }
}
