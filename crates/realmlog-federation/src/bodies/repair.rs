//! Fetches missing bodies: a circle's history after joining it, and bodies that a relay lacked.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_ledger::{AppliedBatch, AppliedRun, RepairPlan};
use realmlog_protocol::{Body, Cursor, RealmId, encode};
use realmlog_transport::{Link, Priority};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::is_entitled_to_circle;
use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{MAX_REQUEST_ITEMS, Message, Request, Response, STREAM_CHANNEL};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The delay between the first `MAX_FAST_RETRIES` attempts doubles up to this.
const MAX_FAST_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_FAST_RETRIES: u32 = 20;
const SLOW_RETRY_DELAY: Duration = Duration::from_secs(600);
const MAX_INLINE_BODIES: usize = 16;

/// The realms with a repair task, which is notified of new work.
pub(crate) type BodyRepairs = Mutex<HashMap<RealmId, Arc<Notify>>>;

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

    /// Returns `None` if every circle to which the own organization is entitled is complete.
    fn plan_body_repair(&self, realm: &RealmId) -> Result<Option<RepairPlan>> {
        Ok(self.ledgers.mirror.plan_body_repair(realm, |state, circle| {
            is_entitled_to_circle(state, &self.organization, circle)
        })?)
    }

    fn needs_body_repair(&self, realm: &RealmId) -> bool {
        !matches!(self.plan_body_repair(realm), Ok(None))
    }

    /// Starts a repair if the mirror lacks bodies of `realm` to which it is entitled.
    pub fn schedule_body_repair(self: &Arc<Self>, realm: RealmId) {
        match self.body_repairs.lock().entry(realm) {
            Entry::Occupied(entry) => entry.get().notify_one(),
            Entry::Vacant(entry) if self.needs_body_repair(&realm) => {
                self.spawn_task(
                    self.clone().run_body_repair(realm, entry.insert(Arc::default()).clone()),
                );
            }
            Entry::Vacant(_) => {}
        }
    }

    /// Ends the backoff of the repairs for which `link` is the first source.
    pub fn retry_body_repairs(&self, link: Link) {
        for (realm, wake_up) in self.body_repairs.lock().iter() {
            if matches!(link, Link::Sibling(_))
                || self.get_mirrored_station(realm).map(Link::Organization) == Some(link)
            {
                wake_up.notify_one();
            }
        }
    }

    /// Makes one attempt to fetch, from `sources`, every missing body to which the node is entitled.
    pub async fn repair_bodies(
        self: &Arc<Self>,
        realm: RealmId,
        mut sources: Vec<Link>,
    ) -> Result<()> {
        let Some(plan) = self.plan_body_repair(&realm)? else { return Ok(()) };
        let mut body_count = self.fetch_bodies(realm, plan.cursors.clone(), &mut sources).await?;
        body_count += self.scan_and_fetch(realm, &plan, &mut sources).await?;
        if body_count > 0 {
            return Err(FederationError::BodiesUnavailable { realm, body_count });
        }
        Ok(())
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
    pub(super) fn store_late_bodies(
        &self,
        source: Link,
        realm: RealmId,
        bodies: Vec<(Cursor, Body)>,
    ) -> Result<HashSet<Cursor>> {
        if bodies.is_empty() {
            return Ok(HashSet::default());
        }
        let mut stored = Vec::new();
        let mut batch = self.ledgers.mirror.begin_batch();
        for (cursor, body) in bodies {
            if batch.put_body(&realm, cursor, body.clone())? {
                stored.push((cursor, body));
            }
        }
        batch.finish()?;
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
        let mut failure_count = 0;
        if !self.is_gateway() {
            // The gateway fetches the same bodies and copies them here.
            sleep(3 * MIN_RETRY_DELAY).await;
        }
        loop {
            if let Err(error) = self.repair_bodies(realm, self.list_body_sources(&realm)).await {
                tracing::debug!(%realm, %error, "bodies are still missing");
                sleep(MAX_FAST_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << failure_count.min(8))))
                    .await;
                // No event reports the end of a local failure, so it never starts the slow retries.
                let is_local = matches!(error, FederationError::Ledger(_));
                failure_count += u32::from(!is_local || failure_count < MAX_FAST_RETRIES);
                if failure_count > MAX_FAST_RETRIES {
                    let _ = timeout(SLOW_RETRY_DELAY, wake_up.notified()).await;
                }
            }
            let mut repairs = self.body_repairs.lock();
            if !self.needs_body_repair(&realm) {
                repairs.remove(&realm);
                return;
            }
        }
    }

    /// Returns the number of bodies in `range` that are still missing.
    async fn scan_and_fetch(
        self: &Arc<Self>,
        realm: RealmId,
        plan: &RepairPlan,
        sources: &mut Vec<Link>,
    ) -> Result<u64> {
        let (circles, range) = (Arc::new(plan.circles.clone()), &plan.scan_range);
        let mut start = Cursor { commit_number: range.start, entry_index: 0 };
        let mut body_count = 0;
        while start.commit_number < range.end.min(self.get_next_number(&realm))
            && (body_count == 0 || !sources.is_empty())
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
        sources: &mut Vec<Link>,
    ) -> Result<u64> {
        for source in sources.clone() {
            let mut unresolved = Vec::new();
            while !cursors.is_empty() {
                let Ok(bodies) = self.request_bodies(source, realm, &cursors).await else {
                    sources.retain(|link| *link != source);
                    break;
                };
                let answers: Vec<_> = cursors.drain(..bodies.len()).zip(bodies).collect();
                let (context, is_large) = (self.clone(), answers.len() > MAX_INLINE_BODIES);
                let store = move || context.store_answers(source, realm, answers);
                unresolved.extend(self.workers.run_job(is_large, store).await?);
            }
            cursors.splice(..0, unresolved);
        }
        Ok(cursors.len() as u64)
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
        match self.call_peer(source, &request, REQUEST_TIMEOUT).await? {
            Response::Bodies(bodies) if (1..=cursor_count).contains(&bodies.len()) => Ok(bodies),
            _ => Err(FederationError::InvalidResponse(format!(
                "expected 1 to {cursor_count} bodies"
            ))),
        }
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
