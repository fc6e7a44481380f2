//! Ends the holds of an offboarded person and of their agents.
//!
//! Only its holder or a circle's admin can end a hold, by writing the record. So the value is
//! written back under a temporary grant with the holder's identity.

use std::collections::HashMap;

use realmlog_client::{
    Client, ClientError, MAX_PAGE_ITEMS, RecordListQuery, RecordView, RecordWrite, Result,
};
use realmlog_protocol::{
    AgentId, CircleId, ErrorCode, ExpectedVersion, Grant, GrantKind, RealmId, Rejection, SigningKey,
};
use serde::Serialize;
use tokio::sync::Mutex;

/// Releases holds with the temporary key of `person`, whose revocation also ends its agents.
pub struct HoldReleaser<'a> {
    person: &'a Client,
    agents: Mutex<HashMap<AgentId, Client>>,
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
    pub key: Option<String>,
    pub error: Rejection,
}

/// Returns whether `error` leaves open if a hold can be, or has been, released.
pub fn is_inconclusive(error: &ClientError) -> bool {
    error.is_retryable() || error.is_outcome_unknown()
}

impl<'a> HoldReleaser<'a> {
    pub fn new(person: &'a Client) -> Self {
        Self { person, agents: Mutex::default() }
    }

    /// Adds each hold of the person in `realm` to `report`. Fails if it may have missed one.
    pub async fn release_holds(&self, realm: RealmId, report: &mut HoldReport) -> Result<()> {
        for circle in
            self.person.list_circles(realm).await?.circles.iter().filter(|view| view.readable)
        {
            let mut query = RecordListQuery::default();
            loop {
                let page =
                    self.person.collect_records(realm, circle.id, &query, MAX_PAGE_ITEMS).await?;
                for view in page.records.iter().filter(|view| self.is_own_hold(realm, view)) {
                    match self.release_hold(realm, circle.id, view).await {
                        Ok(()) => report.released_hold_count += 1,
                        // Another write has replaced the hold.
                        Err(error) if error.code() == ErrorCode::VersionConflict => {}
                        Err(error) if is_inconclusive(&error) => return Err(error),
                        Err(error) => report.remaining_holds.push(RemainingHold {
                            circle: circle.id,
                            key: view.key.clone(),
                            error: error.to_rejection(),
                        }),
                    }
                }
                query.after = page.next;
                if query.after.is_none() {
                    break;
                }
            }
        }
        Ok(())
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
    ) -> Result<()> {
        let (Some(key), Some(value), Some(event_id)) = (&view.key, &view.value, view.event_id)
        else {
            return Err(ClientError::NotFound("the record's value is gone".into()));
        };
        let mut holder = self.person.clone();
        let mut write = RecordWrite::from(ExpectedVersion::Exact(view.version));
        let chain = self.person.get_event(realm, event_id).await?.chain;
        for link in chain.iter().filter(|link| link.grant.kind == GrantKind::Agent) {
            match self.renew_agent(&holder, &link.grant).await {
                Ok(agent) => holder = agent,
                Err(error) if is_inconclusive(&error) => return Err(error),
                // A revoked agent cannot be renewed, but the person may be an admin.
                Err(_) => {
                    (holder, write.override_hold) = (self.person.clone(), true);
                    break;
                }
            }
        }
        holder.put_record(realm, circle, key, value.0.clone(), write).await.map(drop)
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
