//! Fetches missing bodies: a circle's history after joining it, and bodies that a relay lacked.
//! Those that the realm's station lacks too are marked as gone, so that nothing waits for them.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_ledger::{AppliedBatch, AppliedRun, Ledgers, RepairPlan, RepairScope};
use realmlog_protocol::{Body, Cursor, OrganizationId, RealmId, encode};
use realmlog_transport::{Link, Priority, Session};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout, timeout_at};

use super::is_entitled_to_circle;
use super::sources::BodySources;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::hedging::run_hedged;
use crate::wire::{
    MAX_PAGE_BYTES, MAX_REQUEST_ITEMS, Message, PageRequest, Request, Response, STREAM_CHANNEL,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The delay between the first `MAX_FAST_RETRIES` attempts doubles up to this.
const MAX_FAST_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_FAST_RETRIES: u32 = 20;
const SLOW_RETRY_DELAY: Duration = Duration::from_secs(20);
/// Bodies that are gone are requested again after this delay, which quadruples up to the maximum.
const MIN_GONE_RETRY_DELAY: Duration = Duration::from_secs(15);
const MAX_GONE_RETRY_DELAY: Duration = Duration::from_secs(6 * 3_600);
const MAX_INLINE_BODIES: usize = 16;

/// The task of a realm that lacks bodies.
#[derive(Default)]
pub(crate) struct BodyRepair {
    /// Notified of new work.
    wake_up: Arc<Notify>,
    /// Why the last attempt failed.
    failure: Option<String>,
}

/// The result of one response.
struct BodyBatch {
    /// How many of the first cursors it has answered.
    answer_count: usize,
    /// Those of them that are still missing.
    missing: Vec<Cursor>,
    /// Whether it ends early without filling a page. An honest source does that only at a read error.
    is_truncated: bool,
}

pub(crate) type BodyRepairs = Mutex<HashMap<RealmId, BodyRepair>>;

pub(super) fn extract_bodies(response: Response, cursor_count: usize) -> Result<Vec<Option<Body>>> {
    match response {
        Response::Bodies(bodies) if (1..=cursor_count).contains(&bodies.len()) => Ok(bodies),
        _ => Err(FederationError::InvalidResponse(format!("expected 1 to {cursor_count} bodies"))),
    }
}

impl Context {
    /// The mirror's listener. A change of membership may entitle the node to earlier bodies.
    pub fn schedule_body_repairs(self: &Arc<Self>, batch: &AppliedBatch) {
        for run in &batch.runs {
            if run.membership_changed || self.lacks_entitled_body(run) {
                self.schedule_body_repair(run.head.realm);
            }
        }
    }

    fn lacks_entitled_body(&self, run: &AppliedRun) -> bool {
        let mut circles = run.missing_body_circles.iter();
        circles.len() > 0
            && self.ledgers.mirror.read_membership(&run.head.realm, |state| {
                circles.any(|circle| is_entitled_to_circle(state, &self.organization, circle))
            }) == Some(true)
    }

    /// Returns `None` if no circle to which the own organization is entitled lacks a body in `scope`.
    fn plan_body_repair(&self, realm: &RealmId, scope: RepairScope) -> Result<Option<RepairPlan>> {
        if self.find_final_transfer(realm).is_some() || self.is_taken_over_from_copy(realm) {
            return Ok(None);
        }
        Ok(self.ledgers.mirror.plan_body_repair(realm, scope, |state, circle| {
            is_entitled_to_circle(state, &self.organization, circle)
        })?)
    }

    /// Returns whether the mirror of `realm` ends in a transfer to this station, whose governed ledger
    /// has the bodies from a copy or an import.
    fn is_taken_over_from_copy(&self, realm: &RealmId) -> bool {
        self.ledgers.mirror.get_head(realm).is_some_and(|head| head.station == self.organization)
            && (self.ledgers.governed.has_incoming_copy(realm)
                || self.is_mirror_copy_imported(realm))
    }

    fn needs_body_repair(&self, realm: &RealmId, scope: RepairScope) -> bool {
        !matches!(self.plan_body_repair(realm, scope), Ok(None))
    }

    /// Starts a repair if the mirror lacks bodies of `realm` to which it is entitled.
    pub fn schedule_body_repair(self: &Arc<Self>, realm: RealmId) {
        match self.body_repairs.lock().entry(realm) {
            Entry::Occupied(entry) => entry.get().wake_up.notify_one(),
            Entry::Vacant(entry) if self.needs_body_repair(&realm, RepairScope::All) => {
                let wake_up = entry.insert(BodyRepair::default()).wake_up.clone();
                self.spawn_task(self.clone().run_body_repair(realm, wake_up));
            }
            Entry::Vacant(_) => {}
        }
    }

    pub fn list_body_failures(&self) -> Vec<(RealmId, String)> {
        let mut failures: Vec<_> = self
            .body_repairs
            .lock()
            .iter()
            .filter_map(|(realm, repair)| Some((*realm, repair.failure.clone()?)))
            .collect();
        failures.retain(|(realm, _)| !self.is_mirror_copy_imported(realm));
        failures
    }

    /// Returns whether this station governs `realm` and has every commit of the mirror's copy,
    /// which then serves no read.
    fn is_mirror_copy_imported(&self, realm: &RealmId) -> bool {
        let Ledgers { governed, mirror } = &self.ledgers;
        governed.is_governed_by(realm, &self.organization)
            && mirror.get_commit_count(realm) <= governed.get_commit_count(realm)
    }

    /// Ends the backoff of the repairs for which `link` is the first source.
    pub fn retry_body_repairs(&self, link: Link) {
        for (realm, repair) in self.body_repairs.lock().iter() {
            if matches!(link, Link::Sibling(_))
                || self.get_mirrored_station(realm).map(Link::Organization) == Some(link)
            {
                repair.wake_up.notify_one();
            }
        }
    }

    /// Makes one attempt to fetch, from `sources`, the bodies in transit to which the node is
    /// entitled. Succeeds if each is then stored, redacted or gone.
    pub async fn repair_bodies(self: &Arc<Self>, realm: RealmId, sources: Vec<Link>) -> Result<()> {
        self.repair_bodies_in_scope(realm, RepairScope::InTransit, sources).await
    }

    /// Fetches the bodies in transit that `source` holds, and marks no other body as gone.
    pub async fn fetch_available_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        source: Link,
    ) -> Result<()> {
        let Some(plan) = self.plan_body_repair(&realm, RepairScope::InTransit)? else {
            return Ok(());
        };
        let mut sources = BodySources::new(vec![source], None);
        self.fetch_planned_bodies(realm, &plan, &mut sources).await.map(drop)
    }

    /// Like [`Self::repair_bodies`]. With [`RepairScope::All`], the station must also deny again
    /// the bodies that are marked as gone.
    pub async fn repair_bodies_in_scope(
        self: &Arc<Self>,
        realm: RealmId,
        scope: RepairScope,
        sources: Vec<Link>,
    ) -> Result<()> {
        let Some(plan) = self.plan_body_repair(&realm, scope)? else {
            return Ok(());
        };
        let count_missing =
            || self.ledgers.mirror.get_realm_usage(&realm).map(|usage| usage.missing_body_count);
        let initial_count = count_missing();
        let authority = self.find_body_authority(&realm, plan.commit_count - 1);
        let mut sources = BodySources::new(sources, authority.map(Link::Organization));
        if self.fetch_planned_bodies(realm, &plan, &mut sources).await? == 0 {
            return Ok(());
        }
        let build_error =
            |cause, is_awaited| FederationError::BodiesUnavailable { realm, cause, is_awaited };
        if !self.is_gateway() && count_missing() < initial_count {
            return Err(build_error("the gateway is still fetching them".to_owned(), true));
        }
        // A realm that is behind may have another station by now.
        if self.has_authoritative_claim(&realm) {
            return Err(build_error("the realm is catching up".to_owned(), true));
        }
        let Some(plan) = self.plan_body_repair(&realm, scope)? else {
            return Ok(());
        };
        let last_number = plan.commit_count - 1;
        let station = self.find_body_authority(&realm, last_number);
        let station = station.ok_or(FederationError::RealmStopped(realm))?;
        // The own archive lacks the bodies of a realm that has left since the restored backup.
        let governed = &self.ledgers.governed;
        if station == self.organization
            && (governed.get_head(&realm).is_none() || governed.count_remote_commits(&realm) > 0)
        {
            return Err(build_error("the next station has certified no commit".to_owned(), true));
        }
        self.settle_bodies(realm, &plan, station).await.map_err(|error| {
            build_error(format!("organization {station} has not supplied them: {error}"), false)
        })
    }

    /// Returns the station of commit `number`, which holds every body through it that is not gone.
    /// Its successor does only once it has certified a commit.
    fn find_body_authority(&self, realm: &RealmId, number: u64) -> Option<OrganizationId> {
        self.ledgers.mirror.find_station_at(realm, number)
    }

    /// Fetches the bodies of `plan` from `station`, and marks those that it lacks as gone.
    ///
    /// A node that is behind or has lost data lacks bodies too. So its answers count only on a
    /// session on which it has first answered an authority probe for the plan's last commit.
    async fn settle_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        plan: &RepairPlan,
        station: OrganizationId,
    ) -> Result<()> {
        let settle = async |link| -> Result<()> {
            let session = self.probe_authority(link, realm, plan.commit_count - 1).await?;
            let mut sources = BodySources::new(vec![link], Some(link));
            if self.fetch_planned_bodies(realm, plan, &mut sources).await? == 0 {
                return Ok(());
            }
            if sources.links.is_empty() {
                return Err(FederationError::Unavailable);
            }
            self.confirm_denials(link, realm, plan.commit_count).await?;
            if session.is_closed() {
                return Err(FederationError::Unavailable);
            }
            let mut batch = self.ledgers.mirror.begin_batch();
            batch.mark_bodies_gone(&realm, plan)?;
            Ok(batch.finish().map(drop)?)
        };
        let mut result = settle(Link::Organization(station)).await;
        for link in self.list_bulk_links(station) {
            if result.is_err() {
                result = settle(link).await;
            }
        }
        result
    }

    /// Returns the session on which the node at `link` has confirmed that it governs commit `number`.
    async fn probe_authority(&self, link: Link, realm: RealmId, number: u64) -> Result<Session> {
        let session = self.get_call_session(link, REQUEST_TIMEOUT).await?;
        let page = PageRequest::for_authority_probe(realm, number);
        self.call_peer(link, &Request::History(page), REQUEST_TIMEOUT).await?;
        Ok(session)
    }

    /// Like [`Self::request_bodies`], from the gateway of the station of the mirror's last commit.
    pub async fn request_station_bodies(
        &self,
        realm: RealmId,
        cursors: &[Cursor],
    ) -> Result<Vec<Option<Body>>> {
        let number = self.get_next_number(&realm).saturating_sub(1);
        let station = self.find_body_authority(&realm, number).ok_or(FederationError::NotFound)?;
        self.register_peer(station);
        let link = Link::Organization(station);
        let session = self.probe_authority(link, realm, number).await?;
        let bodies = self.request_bodies(link, realm, cursors).await?;
        if session.is_closed() { Err(FederationError::Unavailable) } else { Ok(bodies) }
    }

    /// Returns the station, other members, the former station and the siblings.
    pub fn list_body_sources(&self, realm: &RealmId) -> Vec<Link> {
        let mut sources = self.list_fallback_sources(realm);
        let former = self.ledgers.mirror.read_membership(realm, |state| {
            state.list_tenures().iter().nth_back(1).map(|(_, station)| *station)
        });
        if let Some(former_station) = former.flatten() {
            self.register_peer(former_station);
            sources.push(Link::Organization(former_station));
        }
        sources.extend(self.list_sibling_links());
        sources
    }

    /// Checks and stores bodies of applied commits, and copies those from a peer to the siblings.
    /// Returns the cursors of the stored ones.
    pub fn store_late_bodies(
        &self,
        source: Link,
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    ) -> Result<HashSet<Cursor>> {
        if bodies.is_empty() {
            return Ok(HashSet::default());
        }
        if self.is_paused_for_space(&realm) {
            return Err(FederationError::RealmStopped(realm));
        }
        let mut stored = Vec::new();
        let mut batch = self.ledgers.mirror.begin_batch();
        for (cursor, body) in bodies {
            if batch.put_body(&realm, cursor, body.clone())? {
                stored.push((cursor, body));
            }
        }
        batch.finish()?;
        let byte_count = stored.iter().map(|(_, body)| body.content.len() as u64).sum();
        self.record_realm_growth(&realm, byte_count);
        self.counters.bodies_fetched.add(stored.len());
        let cursors = stored.iter().map(|(cursor, _)| *cursor).collect();
        if self.get_link_organization(source) != self.organization && !stored.is_empty() {
            // A sibling that misses this message fetches the bodies itself.
            let payload = encode(&Message::Bodies { realm, bodies: stored });
            for link in self.list_sibling_links() {
                let _ = self.transport.send(
                    link,
                    STREAM_CHANNEL.with_priority(Priority::Low),
                    &payload,
                );
            }
        }
        Ok(cursors)
    }

    async fn run_body_repair(self: Arc<Self>, realm: RealmId, wake_up: Arc<Notify>) {
        if !self.is_gateway() {
            // The gateway fetches the same bodies and copies them here.
            sleep(3 * MIN_RETRY_DELAY).await;
        }
        let mut gone_delay = MIN_GONE_RETRY_DELAY;
        let mut gone_retry_time = Instant::now() + gone_delay;
        loop {
            self.repair_bodies_in_transit(realm, &wake_up).await;
            if Instant::now() >= gone_retry_time {
                if let Ok(Some(plan)) = self.plan_body_repair(&realm, RepairScope::All) {
                    let sources = &mut BodySources::new(self.list_body_sources(&realm), None);
                    let _ = self.fetch_planned_bodies(realm, &plan, sources).await;
                }
                gone_delay = MAX_GONE_RETRY_DELAY.min(4 * gone_delay);
                gone_retry_time = Instant::now() + gone_delay;
            }
            {
                let mut repairs = self.body_repairs.lock();
                if !self.needs_body_repair(&realm, RepairScope::All) {
                    repairs.remove(&realm);
                    return;
                }
            }
            if !self.needs_body_repair(&realm, RepairScope::InTransit) {
                let _ = timeout_at(gone_retry_time.into(), wake_up.notified()).await;
            }
        }
    }

    /// Repeats [`Self::repair_bodies`] until it succeeds.
    async fn repair_bodies_in_transit(self: &Arc<Self>, realm: RealmId, wake_up: &Notify) {
        for failure_count in 0.. {
            let result = self.repair_bodies(realm, self.list_body_sources(&realm)).await;
            if let Some(repair) = self.body_repairs.lock().get_mut(&realm) {
                repair.failure = match &result {
                    Ok(()) | Err(FederationError::BodiesUnavailable { is_awaited: true, .. }) => {
                        None
                    }
                    Err(error) => Some(error.to_string()),
                };
            }
            let Err(error) = result else { return };
            tracing::debug!(%realm, %error, "bodies are still missing");
            sleep(MAX_FAST_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8)))).await;
            if failure_count >= MAX_FAST_RETRIES {
                let _ = timeout(SLOW_RETRY_DELAY, wake_up.notified()).await;
            }
        }
    }

    /// Returns the number of bodies of `plan` that are still missing. Removes the `sources` that fail.
    async fn fetch_planned_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        plan: &RepairPlan,
        sources: &mut BodySources,
    ) -> Result<u64> {
        let body_count = self.fetch_bodies(realm, plan.cursors.clone(), sources).await?;
        Ok(body_count + self.scan_and_fetch(realm, plan, sources).await?)
    }

    /// Returns the number of bodies in the `scan_range` of `plan` that are still missing.
    async fn scan_and_fetch(
        self: &Arc<Self>,
        realm: RealmId,
        plan: &RepairPlan,
        sources: &mut BodySources,
    ) -> Result<u64> {
        let (circles, range) = (Arc::new(plan.circles.clone()), &plan.scan_range);
        let mut start = Cursor { commit_number: range.start, entry_index: 0 };
        let mut body_count = 0;
        while start.commit_number < range.end.min(self.get_next_number(&realm))
            && (body_count == 0 || !sources.links.is_empty())
        {
            let (mirror, circles) = (self.ledgers.mirror.clone(), circles.clone());
            let read_page = move || {
                mirror.list_missing_bodies(&realm, start, |circle| circles.contains(circle))
            };
            let page = self.workers.run_job(true, read_page).await?;
            let cursors = page.bodies.iter().map(|body| body.position).collect();
            body_count += self.fetch_bodies(realm, cursors, sources).await?;
            start = page.next;
        }
        if body_count == 0 {
            self.ledgers.mirror.finish_body_scan(&realm, plan);
        }
        Ok(body_count)
    }

    /// Returns the number of `cursors` that are still missing. Removes the `sources` that fail.
    async fn fetch_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        mut cursors: Vec<Cursor>,
        sources: &mut BodySources,
    ) -> Result<u64> {
        for source in sources.links.clone() {
            let mut unresolved = Vec::new();
            while !cursors.is_empty() {
                let backups =
                    sources.links.iter().copied().filter(|link| *link != source).collect();
                let fetch_batch = |link| self.fetch_body_batch(link, realm, &cursors);
                // What a backup lacks may be on its way from `source`.
                let fetch_backup = |link| async move {
                    let batch = fetch_batch(link).await.ok()??;
                    (batch.missing.is_empty() && !batch.is_truncated).then_some(Some(batch))
                };
                let start_time = Instant::now();
                let fetch = run_hedged(fetch_batch(source), backups, fetch_backup);
                let batch = timeout(sources.get_timeout(source), fetch).await;
                let Some(batch) = batch.unwrap_or(Ok(None))? else {
                    sources.remove_source(source);
                    break;
                };
                if batch.missing.len() == batch.answer_count {
                    sources.record_unproductive_response(source, start_time.elapsed());
                }
                cursors.drain(..batch.answer_count);
                unresolved.extend(batch.missing);
                if batch.is_truncated {
                    sources.remove_source(source);
                    break;
                }
            }
            cursors.splice(..0, unresolved);
        }
        Ok(cursors.len() as u64)
    }

    /// Stores one response of `source`. Returns `None` if the request failed.
    async fn fetch_body_batch(
        self: &Arc<Self>,
        source: Link,
        realm: RealmId,
        cursors: &[Cursor],
    ) -> Result<Option<BodyBatch>> {
        let Ok(bodies) = self.request_bodies(source, realm, cursors).await else { return Ok(None) };
        let answers: Vec<_> = cursors.iter().copied().zip(bodies).collect();
        let mut lengths: HashMap<_, _> = answers
            .iter()
            .filter_map(|(cursor, body)| Some((*cursor, body.as_ref()?.content.len() as u64)))
            .collect();
        let _room = self.reserve_history_room(realm, lengths.values().sum()).await?;
        let (context, answer_count) = (self.clone(), answers.len());
        let store = move || context.store_answers(source, realm, answers);
        let missing = self.workers.run_job(answer_count > MAX_INLINE_BODIES, store).await?;
        missing.iter().for_each(|cursor| _ = lengths.remove(cursor));
        let is_truncated = answer_count < cursors.len().min(MAX_REQUEST_ITEMS)
            && lengths.values().sum::<u64>() < u64::from(MAX_PAGE_BYTES / 2);
        Ok(Some(BodyBatch { answer_count, missing, is_truncated }))
    }

    /// Returns one unchecked item for each of the first `cursors`, and at least one.
    pub async fn request_bodies(
        &self,
        source: Link,
        realm: RealmId,
        cursors: &[Cursor],
    ) -> Result<Vec<Option<Body>>> {
        let cursor_count = cursors.len().min(MAX_REQUEST_ITEMS);
        let request = Request::Bodies { realm, cursors: cursors[..cursor_count].to_vec() };
        extract_bodies(self.call_peer(source, &request, REQUEST_TIMEOUT).await?, cursor_count)
    }

    /// Stores the bodies in `answers`, and returns the cursors that are neither stored nor redacted.
    fn store_answers(
        &self,
        source: Link,
        realm: RealmId,
        answers: Vec<(Cursor, Option<Body>)>,
    ) -> Result<Vec<Cursor>> {
        let mut cursors: Vec<_> = answers.iter().map(|(cursor, _)| *cursor).collect();
        let bodies = answers.into_iter().filter_map(|(cursor, body)| Some((cursor, body?)));
        let stored = self.store_late_bodies(source, realm, bodies.collect())?;
        cursors.retain(|cursor| !stored.contains(cursor));
        Ok(self.ledgers.mirror.filter_missing_bodies(&realm, &cursors)?)
    }
}
