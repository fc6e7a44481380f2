//! Authenticated reads, and the resolution of names to ids.

use realmlog_protocol::{Action, CircleId, ErrorCode, EventId, Identity, OrganizationId, RealmId};
use serde_json::json;

use super::circle_paths::{select_circle, split_circle_path};
use crate::transport::Request;
use crate::{
    AcceptanceQuery, Author, CircleList, Client, ClientError, Denial, EventDetail, EventPage,
    EventQuery, ExplainRequest, Explanation, Head, MAX_PAGE_ITEMS, MemberList, OrganizationView,
    PersonLabel, ReadQuery, RealmAcceptance, RealmQuery, RealmView, Result, Subscription,
    select_by_name,
};

impl Client {
    /// Returns the newest commit of `realm` that the node has applied.
    pub async fn get_head(&self, realm: RealmId) -> Result<Head> {
        self.fetch_head(realm, None).await
    }

    /// Waits, for at most `retry_timeout`, until the node has applied `commit_number`, which is
    /// that of a [`Committed`](crate::Committed) or [`Head::get_min_commit`].
    pub async fn wait_for_commit(&self, realm: RealmId, commit_number: u64) -> Result<Head> {
        self.fetch_head(realm, Some(commit_number)).await
    }

    /// Like [`Self::list_realms`], but only those that `reference` resolves to: by id prefix, or by
    /// name unless they are pending.
    pub async fn find_realms(&self, reference: &str) -> Result<Vec<RealmView>> {
        self.refresh_views(self.query_realms(reference, None).await?).await
    }

    /// Accepts the invitation to a realm, so that its name resolves for this person and their
    /// agents. `reference` is an id, an id prefix or the name of one pending realm.
    pub async fn accept_realm(&self, reference: &str) -> Result<RealmView> {
        let realm = self.find_invitation(reference).await?.id;
        self.submit_acceptance(realm, AcceptanceQuery::default()).await
    }

    /// Returns the realm that [`Self::accept_realm`] would accept.
    pub async fn find_invitation(&self, reference: &str) -> Result<RealmView> {
        let mut views = self.query_realms(reference, Some(true)).await?;
        if views.is_empty() {
            views = self.find_realms(reference).await?;
        }
        select_realm(reference, views)
    }

    /// Like [`Self::accept_realm`], with the options for a successor realm.
    pub async fn submit_acceptance(
        &self,
        realm: RealmId,
        query: AcceptanceQuery,
    ) -> Result<RealmView> {
        const PATH: &str = "/v1/acceptances";
        let acceptance = RealmAcceptance::new(realm, self.credential().key());
        let mut request = Request::post_change(PATH, &acceptance);
        request.path = Request::get(PATH, &query)?.path;
        let view = self.fetch_json(request).await;
        view.inspect(|RealmView { id, head, .. }| _ = self.observe_head(*id, head))
    }

    /// Returns the name and settings of `realm`.
    pub async fn get_realm(&self, realm: RealmId) -> Result<RealmView> {
        let view = self.get_json(&format!("/v1/realms/{realm}"), &self.create_query(realm)).await;
        view.inspect(|RealmView { head, .. }| _ = self.observe_head(realm, head))
    }

    /// Returns the circles of `realm` that this client may see, parents first.
    pub async fn list_circles(&self, realm: RealmId) -> Result<CircleList> {
        let list: CircleList = self
            .get_json(&format!("/v1/realms/{realm}/circles"), &self.create_query(realm))
            .await?;
        self.observe_head(realm, &list.head);
        let secrets = list.circles.iter().filter_map(|circle| Some((circle.id, circle.secret?)));
        self.state.lock().secrets.extend(secrets);
        self.observe_original_ids(&list);
        Ok(list)
    }

    /// Returns the members of `circle`.
    pub async fn list_members(&self, realm: RealmId, circle: CircleId) -> Result<MemberList> {
        let path = format!("/v1/realms/{realm}/circles/{circle}/members");
        let list = self.get_json(&path, &self.create_query(realm)).await;
        list.inspect(|MemberList { head, .. }| _ = self.observe_head(realm, head))
    }

    /// Returns one page of the events that this client may read. It can be short, or empty.
    pub async fn list_events(&self, realm: RealmId, query: &EventQuery) -> Result<EventPage> {
        let query =
            EventQuery { min_commit: self.raise_min_commit(realm, query.min_commit), ..*query };
        let page = self.get_json(&format!("/v1/realms/{realm}/events"), &query).await;
        page.inspect(|EventPage { head, .. }| _ = self.observe_head(realm, head))
    }

    /// Joins pages until there are `limit` events or no more match. It ignores `query.limit`.
    pub async fn collect_events(
        &self,
        realm: RealmId,
        query: &EventQuery,
        limit: usize,
    ) -> Result<EventPage> {
        let read_page = async |query: EventQuery, limit: usize| {
            let query = EventQuery { limit: Some(limit.min(MAX_PAGE_ITEMS)), ..query };
            self.list_events(realm, &query).await
        };
        let mut result = read_page(*query, limit).await?;
        while result.events.len() < limit
            && let Some(query) = query.continue_after(&result)
        {
            let mut page = read_page(query, limit - result.events.len()).await?;
            result.events.append(&mut page.events);
            let skipped_count = result.skipped_count + page.skipped_count;
            result = EventPage { events: result.events, skipped_count, ..page };
        }
        Ok(result)
    }

    /// Returns one event with its signed header and delegation chain. It fails with `not_found` only
    /// after the node has reached the station's head.
    pub async fn get_event(&self, realm: RealmId, event_id: EventId) -> Result<EventDetail> {
        match self.get_applied_event(realm, event_id).await {
            Err(error)
                if matches!(error.code(), ErrorCode::NotFound | ErrorCode::UnverifiedAbsence) => {}
            result => return result,
        }
        self.get_station_head(realm).await?;
        self.get_applied_event(realm, event_id).await
    }

    /// Like [`Self::get_event`], but also fails with `not_found` if the node has not applied the event yet.
    pub async fn get_applied_event(
        &self,
        realm: RealmId,
        event_id: EventId,
    ) -> Result<EventDetail> {
        let path = format!("/v1/realms/{realm}/events/{event_id}");
        let detail = self.get_json(&path, &self.create_query(realm)).await;
        detail.inspect(|EventDetail { head, .. }| _ = self.observe_head(realm, head))
    }

    /// Follows the events after `query.after`. The stream opens when it is first read.
    pub fn subscribe(&self, realm: RealmId, query: EventQuery) -> Subscription {
        Subscription::new(self.clone(), realm, query)
    }

    /// Asks whether this client could perform `action` (`None`: read) in `circle`, and why not.
    pub async fn explain(
        &self,
        realm: RealmId,
        circle: CircleId,
        action: Option<Action>,
    ) -> Result<Explanation> {
        self.explain_with_key(realm, circle, action, None).await
    }

    /// Like [`Self::explain`], for the first operation of a transaction under `idempotency_key`.
    pub async fn explain_with_key(
        &self,
        realm: RealmId,
        circle: CircleId,
        action: Option<Action>,
        idempotency_key: Option<&str>,
    ) -> Result<Explanation> {
        let idempotency_key = match idempotency_key {
            Some(key) => Some(self.hash_idempotency_key(realm, key).await?),
            None => None,
        };
        let min_commit = self.get_min_commit(realm);
        let request = ExplainRequest { realm, circle, action, min_commit, idempotency_key };
        loop {
            let credential = self.credential();
            let explanation: Explanation =
                self.fetch_json(Request::post_json("/v1/explain", &request)).await?;
            match &explanation.error {
                Some(error) if self.wait_for_renewal(&credential, error.code).await => {}
                _ => return Ok(explanation),
            }
        }
    }

    /// Returns the recent denials of requests under this client's grant, newest first. Fails with
    /// `replica_behind` if a node of the organization does not answer.
    pub async fn list_denials(&self) -> Result<Vec<Denial>> {
        self.get_json("/v1/denials", &[("complete", true)]).await
    }

    /// Gives `person`, of another organization, a name that only this person and their agents see.
    /// An empty `text` removes it.
    pub async fn label_person(&self, person: Identity, text: &str) -> Result<Author> {
        self.submit_name_change(
            "/v1/labels",
            None,
            &PersonLabel::new(person, text, self.credential().key()),
        )
        .await
    }

    /// Returns the persons that this person has labelled.
    pub async fn list_labels(&self) -> Result<Vec<Author>> {
        self.get_json("/v1/labels", &()).await
    }

    /// Returns the consortium's directory.
    pub async fn list_organizations(&self) -> Result<Vec<OrganizationView>> {
        self.get_json("/v1/organizations", &()).await
    }

    /// Returns the node's station health and peer lag.
    pub async fn get_status(&self) -> Result<serde_json::Value> {
        self.get_json("/v1/status", &()).await
    }

    /// Resolves an organization's name, id or id prefix.
    pub async fn resolve_organization(&self, reference: &str) -> Result<OrganizationId> {
        if let Ok(id) = reference.parse() {
            return Ok(id);
        }
        let views = self.list_organizations().await?;
        Ok(select_by_name("organization", reference, views, |view| (view.id, Some(&view.name)))?.id)
    }

    /// Resolves a realm's id, id prefix or name. The name of a pending realm does not resolve.
    pub async fn resolve_realm(&self, reference: &str) -> Result<RealmId> {
        if let Ok(id) = reference.parse() {
            return Ok(id);
        }
        let mut views = self.find_realms(reference).await?;
        if views.is_empty()
            && self.query_realms(reference, Some(true)).await.is_ok_and(|views| !views.is_empty())
        {
            return Err(ClientError::NotFound(format!(
                "realm {reference:?} is a pending invitation; check it with `realmlog realm list`, \
                 and accept it with `realmlog realm accept`"
            )));
        }
        if views.is_empty() {
            views = self.find_unlisted_realms(reference).await?;
        }
        let view = select_realm(reference, views)?;
        self.observe_head(view.id, &view.head);
        Ok(view.id)
    }

    /// Resolves `REALM`, which is the root circle, or `REALM/CIRCLE/CHILD`. A whole circle id can
    /// follow the realm directly. A circle is `not_found` only at the station's head. A `path`
    /// that ends with `/` is an `invalid_request`.
    pub async fn resolve_circle(&self, path: &str) -> Result<(RealmId, CircleId)> {
        let (realm, circle_path) = split_circle_path(path)?;
        let realm = self.resolve_realm(realm).await?;
        if circle_path.is_empty() {
            return Ok((realm, realm.get_root_circle()));
        }
        if let Ok(circle) = circle_path.parse() {
            return Ok((realm, circle));
        }
        match self.resolve_applied_circle(realm, circle_path).await {
            Err(ClientError::NotFound(_)) => _ = self.get_station_head(realm).await?,
            result => return result,
        }
        self.resolve_applied_circle(realm, circle_path).await
    }

    async fn resolve_applied_circle(
        &self,
        realm: RealmId,
        circle_path: &str,
    ) -> Result<(RealmId, CircleId)> {
        let mut list = self.list_circles(realm).await?;
        let lacks_name = list.circles.iter().any(|view| view.name.is_none());
        if lacks_name && select_circle(realm, circle_path, &list.circles).is_err() {
            let query = json!({ "complete": true, "min_commit": list.head.get_min_commit() });
            list = self.get_json(&format!("/v1/realms/{realm}/circles"), &query).await?;
        }
        Ok((realm, select_circle(realm, circle_path, &list.circles)?))
    }

    async fn query_realms(&self, reference: &str, pending: Option<bool>) -> Result<Vec<RealmView>> {
        let query = RealmQuery { reference: Some(reference.to_owned()), pending };
        let mut views: Vec<RealmView> = self.get_json("/v1/realms", &query).await?;
        let ids = Vec::from_iter(views.iter().map(|view| view.id));
        // A name passes to the accepted successor.
        views.retain(|view| {
            view.name.as_deref() != Some(reference)
                || view.successor.is_none_or(|id| !ids.contains(&id))
        });
        Ok(views)
    }

    fn create_query(&self, realm: RealmId) -> ReadQuery {
        ReadQuery { min_commit: self.get_min_commit(realm) }
    }

    async fn fetch_head(&self, realm: RealmId, min_commit: Option<u64>) -> Result<Head> {
        let query = ReadQuery { min_commit: self.raise_min_commit(realm, min_commit) };
        let head = self.get_json(&format!("/v1/realms/{realm}/head"), &query).await;
        head.inspect(|head| _ = self.observe_head(realm, head))
    }
}

fn select_realm(reference: &str, views: Vec<RealmView>) -> Result<RealmView> {
    select_by_name("realm", reference, views, |view| (view.id, view.name.as_deref()))
}
