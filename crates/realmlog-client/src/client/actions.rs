//! Shorthands for the realm, circle, member and message actions.

use std::cmp::Reverse;

use bytes::Bytes;
use realmlog_protocol::{
    Action, CircleDescriptor, CircleId, CircleSecret, ErrorCode, Genesis, Identity,
    MessageReference, OrganizationId, Predecessor, RealmId, Role, encode,
};

use super::RealmPosition;
use crate::connection::is_closed_redaction;
use crate::{
    BodyStatus, CircleView, Citation, Client, ClientError, Committed, Draft, Result,
    collect_write_results,
};

/// The rules of a new realm. Every station supports them; `realm.upgrade` selects later ones.
const INITIAL_RULES_VERSION: u32 = 1;
/// A station paces removals. It orders this many within the retry timeout, however many circles they reach.
const REMOVAL_BATCH_EVENTS: usize = 16;

impl Client {
    /// Creates a realm that `station` orders, with this client's person as its owner.
    pub async fn create_realm(&self, name: &str, station: OrganizationId) -> Result<RealmId> {
        self.send_genesis(create_descriptor(name)?, None, station, None).await
    }

    /// Creates a realm that names `predecessor` as the state that it continues.
    pub async fn create_successor_realm(
        &self,
        name: &str,
        station: OrganizationId,
        predecessor: Predecessor,
    ) -> Result<RealmId> {
        self.send_genesis(create_descriptor(name)?, None, station, Some(predecessor)).await
    }

    /// Creates a child of `parent`, with this client's person as its owner. Fails if a visible child
    /// has that name, since neither could then be opened by it.
    pub async fn create_circle(
        &self,
        realm: RealmId,
        parent: CircleId,
        name: &str,
    ) -> Result<CircleId> {
        let descriptor = create_descriptor(name)?;
        // The check must cover the circles of other clients.
        let head = self.get_station_head(realm).await?;
        let is_duplicate =
            |view: &CircleView| view.parent == Some(parent) && view.name.as_deref() == Some(name);
        if self.list_circles(realm).await?.circles.iter().any(is_duplicate) {
            return Err(ClientError::InvalidInput(format!("circle {name:?} already exists")));
        }
        let draft = Draft::new(parent, Action::CircleCreate, descriptor);
        let drafts = vec![draft.with_checked_commit(head.commit_number)];
        let committed = self.send_all(realm, drafts).await?.swap_remove(0)?;
        Ok(CircleId(committed.event_id.0))
    }

    /// Adds a member of the parent circle to `circle`. The root circle adds a person to the realm.
    pub async fn add_member(
        &self,
        realm: RealmId,
        circle: CircleId,
        member: Identity,
        role: Role,
    ) -> Result<Committed> {
        self.send(realm, circle, Action::MemberAdd { member, role }, Bytes::new()).await
    }

    /// Removes `member` from `circle` and its descendants.
    pub async fn remove_member(
        &self,
        realm: RealmId,
        circle: CircleId,
        member: Identity,
    ) -> Result<Committed> {
        self.send(realm, circle, Action::MemberRemove { member }, Bytes::new()).await
    }

    /// Removes all members of `organization`. If the station refuses to end so many memberships in
    /// one event, its members are first removed one by one, the highest roles first.
    pub async fn remove_organization(
        &self,
        realm: RealmId,
        organization: OrganizationId,
    ) -> Result<Committed> {
        let (root, action) = (realm.get_root_circle(), Action::OrganizationRemove { organization });
        loop {
            let error = match self.send(realm, root, action.clone(), Bytes::new()).await {
                Err(error) if error.code() == ErrorCode::LimitExceeded => error,
                result => return result,
            };
            if let Some(rejection) = self.explain(realm, root, Some(action.clone())).await?.error {
                return Err(ClientError::Refused(rejection));
            }
            let mut members = self.list_members(realm, root).await?.members;
            members.retain(|view| view.member.organization == organization);
            let signer = self.credential().identity();
            members.sort_by_key(|view| (view.member.get_identity() == signer, Reverse(view.role)));
            // The last one is left to `action`, so that the log has that event.
            members.pop();
            if members.is_empty() {
                return Err(error);
            }
            for views in members.chunks(REMOVAL_BATCH_EVENTS) {
                let members = views.iter().map(|view| view.member.get_identity());
                let drafts =
                    members.map(|member| Draft::new(root, Action::MemberRemove { member }, ""));
                let mut results = self.send_all(realm, drafts.collect()).await?;
                results.retain(|result| {
                    !result.as_ref().is_err_and(|error| error.code() == ErrorCode::UnknownMember)
                });
                collect_write_results(results)?;
            }
        }
    }

    /// Posts a message.
    pub async fn post_message(
        &self,
        realm: RealmId,
        circle: CircleId,
        content: impl Into<Bytes>,
    ) -> Result<Committed> {
        self.send(realm, circle, Action::MessagePost, content).await
    }

    /// Replaces the content of one of this person's messages.
    pub async fn edit_message(
        &self,
        realm: RealmId,
        circle: CircleId,
        message: MessageReference,
        content: impl Into<Bytes>,
    ) -> Result<Committed> {
        self.send(realm, circle, Action::MessageEdit(message), content).await
    }

    /// Erases the content of a message and its edits, also if they commit later. Fails with
    /// `invalid_request` if the post is in another circle.
    ///
    /// A closed realm makes no commit, so there it returns `None` once the body reads as redacted.
    pub async fn redact_message(
        &self,
        realm: RealmId,
        circle: CircleId,
        message: MessageReference,
    ) -> Result<Option<Committed>> {
        if let Ok(post) = self.get_applied_event(realm, message.post).await
            && post.event.circle != circle
        {
            return Err(ClientError::InvalidInput(format!(
                "post {} is in circle {}, not {circle}",
                message.post, post.event.circle
            )));
        }
        let result = self.send(realm, circle, Action::MessageRedact(message), Bytes::new()).await;
        self.confirm_redaction(result).await
    }

    /// Takes the `result` of a `message.redact`. In a closed realm, waits until the body reads as
    /// redacted and returns `None`. The outcome stays unknown if that takes over `retry_timeout`.
    pub async fn confirm_redaction(&self, result: Result<Committed>) -> Result<Option<Committed>> {
        if let Err(ClientError::Unknown { reason, submission }) = &result
            && is_closed_redaction(submission, reason)
            && let Action::MessageRedact(message) = submission.event.action
        {
            let mut backoff = self.connection.transport().start_backoff();
            while let Ok(post) = self.get_event(submission.event.realm, message.post).await {
                if post.event.body_status == BodyStatus::Redacted {
                    return Ok(None);
                }
                if !backoff.wait().await {
                    break;
                }
            }
        }
        result.map(Some)
    }

    pub(super) async fn send_genesis(
        &self,
        descriptor: Vec<u8>,
        citation: Option<Citation>,
        station: OrganizationId,
        predecessor: Option<Predecessor>,
    ) -> Result<RealmId> {
        let owner = self.credential().identity();
        let genesis = Genesis { station, owner, rules_version: INITIAL_RULES_VERSION, predecessor };
        let action = Action::RealmCreate(Box::new(genesis));
        let draft = Draft { citation, ..Draft::new(CircleId::ZERO, action, descriptor) };
        let position = RealmPosition::create_initial(station);
        loop {
            let credential = self.credential();
            let mut results =
                self.sign_and_submit(RealmId::ZERO, position, vec![draft.clone()]).await;
            match results.swap_remove(0) {
                Err(error) if self.wait_for_renewal(&credential, error.code()).await => {}
                result => return Ok(RealmId(result?.event_id.0)),
            }
        }
    }
}

fn create_descriptor(name: &str) -> Result<Vec<u8>> {
    CircleDescriptor::check_name(name).map_err(ClientError::Refused)?;
    Ok(encode(&CircleDescriptor { secret: CircleSecret::generate(), name: name.to_owned() }))
}
