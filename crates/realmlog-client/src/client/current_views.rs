//! Realm lists that respect this client's positions, and reads of the stations' current heads.

use foldhash::HashSet;
use realmlog_protocol::{CircleId, ErrorCode, RealmId, reject};
use serde::de::DeserializeOwned;

use crate::{
    Client, ClientError, Head, ReadQuery, RealmList, RealmListQuery, RealmView, Result,
    UnreadableHolds,
};

impl Client {
    /// Waits until the node has every commit that the station of `realm` has made. Later reads of
    /// this client reflect them. Call it before a write that depends on what a read does not show.
    pub async fn get_station_head(&self, realm: RealmId) -> Result<Head> {
        let head = self.get_head(realm).await?;
        if head.station == self.credential().organization_id() {
            return Ok(head);
        }
        let query = ReadQuery { min_commit: self.get_min_commit(realm) };
        let path = format!("/v1/realms/{realm}/station-head");
        let result = self.get_json(&path, &query).await;
        result.inspect(|head| _ = self.observe_head(realm, head))
    }

    /// Like [`Self::get_station_head`], but returns `None` if the station is unreachable after 5 s.
    pub async fn find_station_head(&self, realm: RealmId) -> Result<Option<Head>> {
        const STATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
        if let Ok(result) =
            tokio::time::timeout(STATION_TIMEOUT, self.get_station_head(realm)).await
        {
            return result.map(Some);
        }
        let path = format!("/v1/realms/{realm}/station-head");
        let mut request = crate::transport::Request::get(&path, &())?;
        request.authorization = Some(self.get_authorization());
        match self.connection.transport().send_once(&request).await {
            Err(error) if error.code() == realmlog_protocol::ErrorCode::StationUnavailable => {
                Ok(None)
            }
            _ => self.get_station_head(realm).await.map(Some),
        }
    }

    /// Returns the realms of this client's person that its scope includes. Fails with
    /// `replica_behind` if no node can list all of them.
    pub async fn list_realms(&self) -> Result<Vec<RealmView>> {
        let realms = self.get_json("/v1/realms", &()).await?;
        let list = self.complete_realm_list(RealmList { realms, ..RealmList::default() }).await?;
        if list.is_incomplete {
            let rejection =
                reject!(ReplicaBehind, "the node lacks a realm that this client has used");
            return Err(ClientError::Api(Box::new(rejection.into())));
        }
        Ok(list.realms)
    }

    /// Like [`Self::list_realms`], but omits the realms that the node cannot serve yet, and says so.
    pub async fn get_realm_list(&self) -> Result<RealmList> {
        self.fetch_realm_list(RealmListQuery::default()).await
    }

    /// Like [`Self::get_realm_list`], after the node has asked every station for its heads. Waits
    /// for at most `retry_timeout` while the node catches up. Only a person can call it.
    pub async fn get_current_realm_list(&self) -> Result<RealmList> {
        let mut backoff = self.connection.transport().start_backoff();
        let mut is_first_attempt = true;
        loop {
            let list = self.fetch_realm_list(RealmListQuery { ask_stations: true }).await?;
            // An unreachable station gets two attempts, so that it delays no caller for long.
            let should_retry =
                !list.lagging_stations.is_empty() || (list.is_incomplete && is_first_attempt);
            if !should_retry || !backoff.wait().await {
                return Ok(list);
            }
            is_first_attempt = false;
        }
    }

    /// Lists the circles of `realm` that this person has left and in which they, or their agents,
    /// still hold a record. Only a person can call it.
    pub async fn list_unreadable_holds(&self, realm: RealmId) -> Result<Vec<CircleId>> {
        let query = ReadQuery { min_commit: self.get_min_commit(realm) };
        let path = format!("/v1/realms/{realm}/unreadable-holds");
        self.get_json(&path, &query).await.map(|UnreadableHolds { circles }| circles)
    }

    /// Like [`Self::list_unreadable_holds`], for all realms that this person has left. It needs the
    /// temporary key of an offboarding.
    pub async fn list_former_realm_holds(&self) -> Result<Vec<crate::CircleReference>> {
        self.get_from_upgraded_node("/v1/former-realm-holds", &()).await
    }

    /// Tries the nodes in turn, for at most `retry_timeout`, until one omits no realm. Once each
    /// node was tried, a list with `has_all_known_realms` suffices.
    pub(crate) async fn list_all_realms(&self) -> Result<RealmList> {
        let transport = self.connection.transport();
        let mut backoff = transport.start_backoff();
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let node_index = transport.get_preferred_index();
            let list = self.get_realm_list().await?;
            if !list.is_incomplete
                || (list.has_all_known_realms && attempt_count >= transport.count_nodes())
            {
                return Ok(list);
            }
            transport.report_node_fault(node_index);
            let rejection = reject!(ReplicaBehind, "no node can list all realms yet");
            backoff.wait_or_fail(ClientError::Api(Box::new(rejection.into()))).await?;
        }
    }

    /// Repeats [`Self::find_realms`] until it finds a realm or the node's list is complete.
    pub(super) async fn find_unlisted_realms(&self, reference: &str) -> Result<Vec<RealmView>> {
        let transport = self.connection.transport();
        let mut backoff = transport.start_backoff();
        loop {
            let node_index = transport.get_preferred_index();
            let list: RealmList = self.get_json("/v1/realm-list", &()).await?;
            let views = self.find_realms(reference).await?;
            if !list.is_incomplete || !views.is_empty() {
                return Ok(views);
            }
            transport.prefer_next_node(node_index);
            let rejection =
                reject!(ReplicaBehind, "no node can tell yet whether realm {reference:?} exists");
            backoff.wait_or_fail(ClientError::Api(Box::new(rejection.into()))).await?;
        }
    }

    /// Reads a route that release 0.3.0 lacks. Tries each node once.
    pub(super) async fn get_from_upgraded_node<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl serde::Serialize,
    ) -> Result<T> {
        let transport = self.connection.transport();
        let mut remaining_count = transport.count_nodes();
        loop {
            remaining_count -= 1;
            let node_index = transport.get_preferred_index();
            match self.get_json(path, query).await {
                Err(error) if error.code() == ErrorCode::NotFound && remaining_count > 0 => {
                    transport.prefer_next_node(node_index)
                }
                result => return result.map_err(explain_missing_route),
            }
        }
    }

    async fn fetch_realm_list(&self, query: RealmListQuery) -> Result<RealmList> {
        self.complete_realm_list(self.get_json("/v1/realm-list", &query).await?).await
    }

    /// Reads each realm again that is listed before this client's position, or known and unlisted.
    async fn complete_realm_list(&self, mut list: RealmList) -> Result<RealmList> {
        let listed_realms = HashSet::from_iter(list.realms.iter().map(|view| view.id));
        let outdated_views = list.realms.extract_if(.., |view| !self.observe_view(view));
        let mut outdated_realms = Vec::from_iter(outdated_views.map(|view| view.id));
        let known_realms = self.list_known_realms().into_iter();
        let mut unlisted_realms = known_realms.filter(|realm| !listed_realms.contains(realm));
        // The node cannot serve the realms that an incomplete list omits.
        if list.is_incomplete {
            list.has_all_known_realms &= unlisted_realms.next().is_none();
        } else {
            outdated_realms.extend(unlisted_realms);
        }
        for realm in outdated_realms {
            let min_commit = self.get_min_commit(realm);
            if self.state.lock().unavailable_commits.get(&realm) == Some(&min_commit) {
                (list.is_incomplete, list.has_all_known_realms) = (true, false);
            } else {
                list.realms.extend(self.read_view(realm).await?);
            }
        }
        list.realms.sort_by(|left, right| (&left.name, left.id).cmp(&(&right.name, right.id)));
        Ok(list)
    }

    /// Returns `false` if another read can give a view that reflects this client's position better.
    fn observe_view(&self, view: &RealmView) -> bool {
        self.observe_head(view.id, &view.head);
        // The node applies no later commit of a stopped realm.
        view.stop_reason.is_some()
            || Some(view.head.get_min_commit()) >= self.get_min_commit(view.id)
    }

    /// Reads each of `views` again that precedes this client's position. A list has no `min_commit`.
    pub(super) async fn refresh_views(&self, views: Vec<RealmView>) -> Result<Vec<RealmView>> {
        let mut current_views = Vec::with_capacity(views.len());
        for view in views {
            if self.observe_view(&view) {
                current_views.push(view);
            } else {
                current_views.extend(self.read_view(view.id).await?);
            }
        }
        Ok(current_views)
    }

    /// Returns `None` if this client may not see `realm` as of its position.
    async fn read_view(&self, realm: RealmId) -> Result<Option<RealmView>> {
        use ErrorCode::{NotRealmMember, OutOfScope, UnknownRealm};
        let min_commit = self.get_min_commit(realm);
        let read = async {
            // A station knows its own realms without a wait, which for a lost realm would never end.
            let station = self.get_position(realm).map(|position| position.station);
            if station == Some(self.credential().organization_id()) {
                let head = self.get_json(&format!("/v1/realms/{realm}/head"), &()).await?;
                self.observe_head(realm, &head);
            }
            self.get_realm(realm).await
        };
        match read.await {
            Err(error) if error.code() == ErrorCode::ReplicaBehind => {
                self.state.lock().unavailable_commits.insert(realm, min_commit);
                Err(error)
            }
            Err(error) if matches!(error.code(), NotRealmMember | OutOfScope | UnknownRealm) => {
                self.state.lock().refused_commits.insert(realm, min_commit);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Lists the realms that have a position, except those that were refused at that position.
    fn list_known_realms(&self) -> Vec<RealmId> {
        let state = self.state.lock();
        let realms = HashSet::from_iter(state.realms.keys().chain(state.streamed_commits.keys()));
        let is_refused =
            |realm| state.refused_commits.get(realm) == Some(&state.get_min_commit(realm));
        realms.into_iter().filter(|realm| !is_refused(*realm)).copied().collect()
    }
}

/// The routes of this module give `not_found` only on a node that lacks them.
fn explain_missing_route(error: ClientError) -> ClientError {
    match error.code() {
        ErrorCode::NotFound => ClientError::Refused(reject!(
            UpgradeRequired,
            "the node cannot ask other stations for their heads; upgrade your organization's nodes"
        )),
        _ => error,
    }
}
