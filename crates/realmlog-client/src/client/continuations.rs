//! Creates and finds the successor of a realm, and moves grants to it.

use realmlog_protocol::{
    CircleDescriptor, CircleId, CircleScope, ErrorCode, EventId, Generation, GrantKind,
    OrganizationId, Predecessor, RealmId, Role, Scope, Selection, encode, reject,
};

use crate::{CircleList, Citation, Client, ClientError, Continuation, Head, ReadQuery, Result};

impl Client {
    /// Compares `successor` with the node's latest state of the realm that it continues. Fails with
    /// `invalid_request` unless it continues a realm of this person.
    pub async fn get_continuation(&self, successor: RealmId) -> Result<Continuation> {
        let query = ReadQuery { min_commit: self.get_min_commit(successor) };
        let path = format!("/v1/realms/{successor}/continuation");
        let continuation: Continuation = self.get_from_upgraded_node(&path, &query).await?;
        self.observe_head(successor, &continuation.head);
        self.observe_head(continuation.predecessor.realm, &continuation.predecessor_head);
        Ok(continuation)
    }

    /// Like [`Self::get_continuation`], with `None` for a realm that continues no realm of this person.
    pub async fn find_continuation(&self, successor: RealmId) -> Result<Option<Continuation>> {
        match self.get_continuation(successor).await {
            Err(error) if error.code() == ErrorCode::InvalidRequest => Ok(None),
            result => result.map(Some),
        }
    }

    /// Lists the circles that `circle` continues, latest first. For a realm that cannot be a successor,
    /// it requests only the head that a write needs anyway.
    pub async fn list_original_circles(
        &self,
        realm: RealmId,
        circle: CircleId,
    ) -> Result<Vec<CircleId>> {
        let position = match self.get_position(realm) {
            Some(position) => position,
            None => self.get_recent_position(realm).await?,
        };
        let find_ids = || self.state.lock().original_ids.get(&circle).cloned();
        if may_be_successor(position.generation) && find_ids().is_none() {
            self.list_circles(realm).await?;
        }
        Ok(find_ids().unwrap_or_default())
    }

    pub(super) fn observe_original_ids(&self, list: &CircleList) {
        let mut state = self.state.lock();
        for view in list.circles.iter().filter(|_| may_be_successor(list.head.generation)) {
            let ids = state.original_ids.entry(view.id).or_default();
            // A node that lacks a predecessor lists fewer.
            if ids.len() < view.original_ids.len() {
                ids.clone_from(&view.original_ids);
            }
        }
    }

    /// Lists this person's open realms that an owner of `realm` has created as its successor.
    pub async fn list_successors(&self, realm: RealmId) -> Result<Vec<RealmId>> {
        let mut successors = Vec::new();
        for view in self.list_all_realms().await?.realms {
            if view.settings.predecessor.is_some_and(|named| named.realm == realm)
                && !view.settings.closed
                && self.find_continuation(view.id).await?.is_some_and(|it| it.is_owner_valid)
            {
                successors.push(view.id);
            }
        }
        Ok(successors)
    }

    /// As an owner of `realm`, creates its empty successor from the node's head, with the same name.
    /// Continue with [`Self::copy_circles`] and [`Self::accept_realm`].
    pub async fn begin_continuation(
        &self,
        realm: RealmId,
        station: OrganizationId,
    ) -> Result<RealmId> {
        let (view, circles) = (self.get_realm(realm).await?, self.list_circles(realm).await?);
        if view.role != Role::Owner || self.credential().grant().kind != GrantKind::Person {
            return Err(ClientError::Refused(reject!(
                InsufficientRole,
                "realm {realm} has no successor yet, and only a person who is its owner can create one"
            )));
        }
        let root = circles.circles.into_iter().next();
        let descriptor = root.and_then(|root| Some((root.secret?, root.name?)));
        let salt = self.get_applied_event(realm, EventId(realm.0)).await?.salt;
        let (Some((secret, name)), Some(salt)) = (descriptor, salt) else {
            return Err(ClientError::NotFound(format!(
                "the node lacks the name of realm {realm}, or runs release 0.3.0"
            )));
        };
        // A repetition creates the same realm, unless an earlier attempt has been closed.
        let mut attempts = self.list_all_realms().await?.realms;
        attempts.retain(|view| {
            view.settings.closed && view.settings.predecessor.is_some_and(|it| it.realm == realm)
        });
        let citation = Citation { nonce: attempts.len() as u64, salt };
        let Head { commit_number, state_digest, .. } = view.head;
        let predecessor = Predecessor { realm, commit_number, state_digest };
        let descriptor = encode(&CircleDescriptor { secret, name });
        self.send_genesis(descriptor, Some(citation), station, Some(predecessor)).await
    }
}

fn may_be_successor(generation: Generation) -> bool {
    generation.first_commit == 1
}

impl Continuation {
    /// Returns `scope` with the counterparts in `successor` of its realm and circles. It keeps the
    /// originals, whose history stays readable, and adds nothing for a circle without a copy.
    pub fn extend_scope(&self, successor: RealmId, scope: &Scope) -> Scope {
        let mut scope = scope.clone();
        match &mut scope.realms {
            Selection::Only(realms) if !realms.contains(&self.predecessor.realm) => return scope,
            Selection::Only(realms) if !realms.contains(&successor) => realms.push(successor),
            _ => {}
        }
        if let Selection::Only(items) = &mut scope.circles {
            for item in items.clone() {
                let circle = self.circles.iter().find(|circle| circle.original == item.circle);
                let copy = circle.and_then(|circle| circle.copy);
                let copy = copy.map(|circle| CircleScope { circle, ..item });
                items.extend(copy.filter(|copy| !items.contains(copy)));
            }
        }
        scope
    }
}
