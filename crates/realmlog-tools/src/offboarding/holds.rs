//! Ends the holds of an offboarded person and of their agents.
//!
//! Only its holder or a circle's admin can end a hold, by writing the record. So the value is
//! written back under a temporary grant with the holder's identity. A task's claim is released
//! instead, since a put would start a new task.

use std::collections::HashMap;
use std::time::Duration;

use futures::StreamExt;
use realmlog_client::{
    Client, ClientError, EventOrder, EventQuery, MAX_PAGE_ITEMS, RecordListQuery, RecordView,
    RecordWrite, Result, TaskClaim,
};
use realmlog_protocol::{
    Action, AgentId, CircleId, ErrorCode, EventId, ExpectedVersion, Grant, GrantKind, Permission,
    RealmId, RecordKey, Rejection, SigningKey, TaskAttempt,
};
use serde::Serialize;
use tokio::sync::Mutex;

use crate::tasks::reject_lost_claim;

const MAX_CONCURRENT_RELEASES: usize = 64;

/// Releases holds with the temporary key of `person`, whose revocation also ends its agents.
pub struct HoldReleaser<'a> {
    person: &'a Client,
    agents: Mutex<HashMap<AgentId, Client>>,
}

/// The person's claims in one circle. They are read once, newest first and only as far as needed.
struct ClaimSearch {
    /// The last `task.claim` of each record, whose signer is the holder.
    claims: HashMap<RecordKey, (TaskAttempt, EventId)>,
    next_query: Option<EventQuery>,
}

impl ClaimSearch {
    fn start(person: &Client, circle: CircleId) -> Mutex<Self> {
        let query = EventQuery {
            circle: Some(circle),
            author: Some(person.credential().identity()),
            action: Some(Permission::Read),
            order: EventOrder::Newest,
            ..EventQuery::default()
        };
        Mutex::new(Self { claims: HashMap::new(), next_query: Some(query) })
    }

    /// Returns `None` if the claim of `task` is newer than the search, or not in the node's log.
    async fn find_claim(
        &mut self,
        person: &Client,
        realm: RealmId,
        task: TaskAttempt,
    ) -> Result<Option<EventId>> {
        loop {
            if let Some((claimed_task, event_id)) = self.claims.get(&task.key) {
                return Ok(Some(*event_id).filter(|_| *claimed_task == task));
            }
            let Some(query) = self.next_query else { return Ok(None) };
            let page = person.list_events(realm, &query).await?;
            for event in &page.events {
                if let Action::TaskClaim { task, .. } = event.action {
                    self.claims.entry(task.key).or_insert((task, event.event_id));
                }
            }
            self.next_query = query.continue_after(&page);
        }
    }
}

/// The holds of the person in one realm.
#[derive(Default, Serialize)]
pub struct HoldReport {
    pub released_hold_count: usize,
    pub remaining_holds: Vec<RemainingHold>,
}

#[derive(Serialize)]
pub struct RemainingHold {
    pub circle: CircleId,
    /// `None` if the key is unknown, or if the circle could not be searched.
    pub key: Option<String>,
    pub error: Rejection,
}

impl HoldReport {
    /// Adds a permanent failure in `result` to the remaining holds, and returns any other.
    fn add_failure(
        &mut self,
        circle: CircleId,
        key: Option<String>,
        result: Result<()>,
    ) -> Result<()> {
        match result {
            Err(error) if !is_inconclusive(&error) => {
                self.remaining_holds.push(RemainingHold {
                    circle,
                    key,
                    error: error.to_rejection(),
                });
                Ok(())
            }
            result => result,
        }
    }
}

/// Returns whether `error` leaves open if a hold can be, or has been, released.
fn is_inconclusive(error: &ClientError) -> bool {
    error.is_retryable() || error.is_outcome_unknown()
}

impl<'a> HoldReleaser<'a> {
    pub fn new(person: &'a Client) -> Self {
        Self { person, agents: Mutex::default() }
    }

    /// Adds each hold of the person in `realm` to `report`. Fails if it may have missed one.
    pub async fn release_holds(&self, realm: RealmId, report: &mut HoldReport) -> Result<()> {
        let list_circles = async {
            self.person.synchronize_realm_clock(realm).await?;
            self.person.list_circles(realm).await
        };
        let circles = match list_circles.await {
            // An admin has removed the person since the realm was listed.
            Err(error) if error.code() == ErrorCode::NotRealmMember => return Ok(()),
            result => result?.circles,
        };
        for circle in circles.iter().filter(|view| view.readable).map(|view| view.id) {
            let result = self.release_circle_holds(realm, circle, report).await;
            report.add_failure(circle, None, result)?;
        }
        let unreadable_circles = self.person.list_unreadable_holds(realm).await?;
        report.remaining_holds.extend(unreadable_circles.into_iter().map(|circle| {
            let error =
                Rejection::new(ErrorCode::NotCircleMember, "the person has left the circle");
            RemainingHold { circle, key: None, error }
        }));
        Ok(())
    }

    async fn release_circle_holds(
        &self,
        realm: RealmId,
        circle: CircleId,
        report: &mut HoldReport,
    ) -> Result<()> {
        let (mut query, claims) =
            (RecordListQuery::default(), ClaimSearch::start(self.person, circle));
        loop {
            let page = self.person.collect_records(realm, circle, &query, MAX_PAGE_ITEMS).await?;
            let release = |view: RecordView| async {
                (view.key.clone(), self.release_current_hold(realm, circle, view, &claims).await)
            };
            let holds = page.records.into_iter().filter(|view| self.is_own_hold(realm, view));
            let releases = futures::stream::iter(Vec::from_iter(holds.map(release)));
            let results: Vec<_> = releases.buffered(MAX_CONCURRENT_RELEASES).collect().await;
            report.released_hold_count +=
                results.iter().filter(|(_, it)| matches!(it, Ok(true))).count();
            for (key, result) in results {
                report.add_failure(circle, key, result.map(drop))?;
            }
            query.after = page.next;
            if query.after.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns false if another write has ended the hold. One that the person or an agent had sent
    /// before the revocation can instead have extended it.
    async fn release_current_hold(
        &self,
        realm: RealmId,
        circle: CircleId,
        view: RecordView,
        claims: &Mutex<ClaimSearch>,
    ) -> Result<bool> {
        match (self.release_hold(realm, circle, &view, claims).await, &view.key) {
            (Err(error), Some(key)) if error.code() == ErrorCode::VersionConflict => {
                self.person.get_station_head(realm).await?;
                let current = self.person.get_record(realm, circle, key).await?;
                match current.filter(|view| self.is_own_hold(realm, view)) {
                    Some(view) => {
                        self.release_hold(realm, circle, &view, claims).await.map(|()| true)
                    }
                    None => Ok(false),
                }
            }
            (result, _) => result.map(|()| true),
        }
    }

    fn is_own_hold(&self, realm: RealmId, view: &RecordView) -> bool {
        view.hold.is_some_and(|hold| {
            hold.holder.identity == self.person.credential().identity()
                && hold.until > self.person.get_realm_time(realm)
        })
    }

    async fn release_hold(
        &self,
        realm: RealmId,
        circle: CircleId,
        view: &RecordView,
        claims: &Mutex<ClaimSearch>,
    ) -> Result<()> {
        let (Some(key), Some(value), Some(event_id)) = (&view.key, &view.value, view.event_id)
        else {
            return Err(ClientError::NotFound("the record's value is gone".into()));
        };
        let mut holder = self.person.clone();
        let mut write = RecordWrite::from(ExpectedVersion::Exact(view.version));
        let agent = view.hold.map_or(AgentId::ZERO, |hold| hold.holder.agent);
        let renewed_agent = self.agents.lock().await.get(&agent).cloned();
        let mut chain = Vec::new();
        if let Some(renewed_agent) = renewed_agent {
            holder = renewed_agent;
        } else if agent != AgentId::ZERO {
            let event_id = match view.task {
                Some(task) => {
                    let (key, expected) = (view.hashed_key, ExpectedVersion::Exact(view.version));
                    let task = TaskAttempt { key, expected, attempt: task.attempt_count };
                    self.find_claim(realm, circle, task, claims).await?
                }
                None => event_id,
            };
            chain = self.person.get_event(realm, event_id).await?.chain;
        }
        for link in chain.iter().filter(|link| link.grant.kind == GrantKind::Agent) {
            match self.renew_agent(&holder, &link.grant).await {
                Ok(agent) => holder = agent,
                Err(error) if is_inconclusive(&error) || view.task.is_some() => return Err(error),
                // A revoked agent cannot be renewed, but the person may be an admin.
                Err(_) => {
                    (holder, write.override_hold) = (self.person.clone(), true);
                    break;
                }
            }
        }
        if let Some(task) = view.task {
            let (key, version, attempt) = (key.clone(), view.version, task.attempt_count);
            let claim = TaskClaim { circle, key, version, attempt, commit_number: 0 };
            let is_released = holder.release_task(realm, &claim, Duration::ZERO).await?;
            let create_error = || ClientError::Refused(reject_lost_claim(&claim));
            return is_released.then_some(()).ok_or_else(create_error);
        }
        holder.put_record(realm, circle, key, value.0.clone(), write).await.map(drop)
    }

    async fn find_claim(
        &self,
        realm: RealmId,
        circle: CircleId,
        task: TaskAttempt,
        claims: &Mutex<ClaimSearch>,
    ) -> Result<EventId> {
        let mut claims = claims.lock().await;
        let mut event_id = claims.find_claim(self.person, realm, task).await?;
        // A claim that was sent before the revocation can have committed since the search began.
        if event_id.is_none() {
            *claims = ClaimSearch::start(self.person, circle).into_inner();
            event_id = claims.find_claim(self.person, realm, task).await?;
        }
        event_id.ok_or_else(|| {
            ClientError::NotFound("the task's claim is not in this node's log".into())
        })
    }

    async fn renew_agent(&self, issuer: &Client, grant: &Grant) -> Result<Client> {
        let mut agents = self.agents.lock().await;
        if let Some(agent) = agents.get(&grant.agent) {
            return Ok(agent.clone());
        }
        let key = SigningKey::generate();
        let mut request = issuer.create_renewal(grant, key.public_key())?;
        let issuer_grant = issuer.credential().grant().clone();
        (request.terms.scope, request.terms.expires_at) =
            (issuer_grant.scope, issuer_grant.expires_at);
        request.terms.delegation_depth = None;
        let agent =
            Client::new(issuer.connection().clone(), issuer.issue_credential(key, request).await?);
        agents.insert(grant.agent, agent.clone());
        Ok(agent)
    }
}
