//! Queries over realm heads, states and metadata.

use bytes::Bytes;
use realmlog_core::RealmState;
use realmlog_protocol::{
    BatchSignature, CommitCertificate, EvidenceId, Hash, Identity, OrganizationId, RealmId,
    Signature, StateKey, StateProof,
};

use crate::changes::ChangeCursor;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::history::LedgerHistory;
use crate::keys::hash_identity;
use crate::ledger::Ledger;
use crate::realm::{Realm, RealmHead, ResidentState, SharedRealm};

impl Ledger {
    /// Returns the head of `realm`, or `None` if the ledger has no commit of it. It does not wait
    /// for the realm's writer.
    pub fn get_head(&self, realm: &RealmId) -> Option<RealmHead> {
        self.shared.lock_content().changes.lock().get_head(realm)
    }

    /// Returns the number of the next commit of `realm`, which is 0 if this ledger lacks it.
    pub fn get_commit_count(&self, realm: &RealmId) -> u64 {
        self.get_head(realm).map_or(0, |head| head.number + 1)
    }

    /// Calls `read` with the state of `realm`, which blocks the realm's writer meanwhile. `read`
    /// may read from the ledger, but not write to it.
    ///
    /// It blocks while the state is loaded, so an event loop first awaits [`Ledger::prepare_state`].
    /// If the state cannot be loaded, the ledger fails and this returns `None`.
    pub fn read_state<R>(&self, realm: &RealmId, read: impl FnOnce(&RealmState) -> R) -> Option<R> {
        self.shared.read_or_fail(|content| content.read_realm(realm, |_, state| read(state))).ok()
    }

    /// Like [`Ledger::read_state`] for a `read` of only what [`RealmState::decode_without_records`]
    /// keeps. It loads no large state.
    pub fn read_partial_state<R>(
        &self,
        realm: &RealmId,
        read: impl FnOnce(&RealmState) -> R,
    ) -> Option<R> {
        let read = |_: &Realm, state: &RealmState| read(state);
        self.shared.read_or_fail(|content| content.read_partial_state(realm, true, read)).ok()
    }

    /// Like [`Ledger::read_partial_state`] for a `read` of only settings, tenures, circles and members.
    /// The rest of the state may lack the latest copied commits, which saves a follower their hashing.
    pub fn read_membership<R>(
        &self,
        realm: &RealmId,
        read: impl FnOnce(&RealmState) -> R,
    ) -> Option<R> {
        let read = |_: &Realm, state: &RealmState| read(state);
        self.shared.read_or_fail(|content| content.read_partial_state(realm, false, read)).ok()
    }

    /// Like [`Ledger::read_state`], with the history that a dry run of the check needs.
    pub fn read_state_with_history<R>(
        &self,
        realm: &RealmId,
        read: impl FnOnce(&RealmState, &LedgerHistory) -> R,
    ) -> Result<R> {
        self.shared.read(|content| content.read_realm(realm, add_history(content, read))?)
    }

    /// Like [`Ledger::read_partial_state`], with the realm's history.
    pub fn read_partial_state_with_history<R>(
        &self,
        realm: &RealmId,
        read: impl FnOnce(&RealmState, &LedgerHistory) -> R,
    ) -> Result<R> {
        self.shared
            .read(|content| content.read_partial_state(realm, true, add_history(content, read))?)
    }

    /// Proves the value or absence of `key` at the head of `realm`, and calls `read`, which must not
    /// use the ledger, with that same state.
    ///
    /// If the head has no stored certificate, `certify` is called with its hash and no lock held.
    /// The proof is `None` if that gives no certificate either.
    pub fn prove_state<R>(
        &self,
        realm: &RealmId,
        key: &StateKey,
        certify: impl FnOnce(Hash) -> Option<CommitCertificate>,
        read: impl FnOnce(&RealmState) -> R,
    ) -> Result<(Option<StateProof>, R)> {
        let batch = BatchSignature { signature: Signature::ZERO, path: Default::default() };
        let placeholder = CommitCertificate { station_certificate: EvidenceId::ZERO, batch };
        let (proof, value) = self.shared.read(|content| {
            let shared = content.get_realm(realm).ok_or(LedgerError::UnknownRealm(*realm))?;
            content.preload_state(&shared)?;
            let mut exclusive = shared.write();
            let state = content.load_state(&mut exclusive)?;
            let proof = state.build_proof(key, placeholder);
            proof.map(|proof| (proof, read(state))).ok_or(LedgerError::UnknownRealm(*realm))
        })?;
        let stored = self.read_certificate(realm, proof.summary.number)?;
        let certificate = stored.or_else(|| certify(proof.compute_commit_hash()));
        Ok((certificate.map(|certificate| StateProof { certificate, ..proof }), value))
    }

    /// Returns the number of realms.
    pub fn get_realm_count(&self) -> usize {
        self.shared.lock_content().realms.read().len()
    }

    /// Returns the number of realms whose state is in memory.
    pub fn count_loaded_states(&self) -> usize {
        let realms = self.shared.lock_content().list_realms();
        // A realm that is locked has a writer, which needs its state.
        let is_loaded = |realm: &&SharedRealm| {
            realm.try_read().is_none_or(|realm| realm.get_loaded_state().is_some())
        };
        realms.iter().filter(is_loaded).count()
    }

    /// Lists the heads of all realms, in no particular order.
    pub fn list_heads(&self) -> Vec<RealmHead> {
        self.shared.lock_content().changes.lock().list_heads_after(0).copied().collect()
    }

    /// Lists the realms of which `organization` is or was a member or the station, in id order.
    pub fn list_realms_of_organization(&self, organization: &OrganizationId) -> Vec<RealmId> {
        self.list_changed_realms_of_organization(organization, ChangeCursor::default()).0
    }

    /// Like [`Ledger::list_realms_of_organization`], for the realms of [`Ledger::list_changes_since`].
    pub fn list_changed_realms_of_organization(
        &self,
        organization: &OrganizationId,
        cursor: ChangeCursor,
    ) -> (Vec<RealmId>, ChangeCursor) {
        let content = self.shared.lock_content();
        let changes = content.changes.lock();
        let mut ids = changes.list_candidate_realms(organization, changes.resolve_cursor(cursor));
        let next_cursor = changes.cursor;
        drop(changes);
        let has_organization =
            |realm: &Realm| realm.summary.organizations.contains_key(organization);
        ids.retain(|id| content.inspect_realm(id, has_organization) == Some(true));
        ids.sort_unstable();
        (ids, next_cursor)
    }

    /// Lists the realms whose station is `organization` and that have no member elsewhere, in id
    /// order.
    pub fn list_unshared_realms(&self, organization: &OrganizationId) -> Vec<RealmId> {
        self.filter_realms(|realm| {
            let mut organizations = realm.summary.organizations.iter();
            realm.get_head().station == *organization
                && organizations.all(|(id, removal)| id == organization || removal.is_some())
        })
    }

    /// Lists the realms of which `identity` is a member, in id order.
    pub fn list_realms_of_person(&self, identity: &Identity) -> Vec<RealmId> {
        let hasher = self.shared.lock_content().store.get_key_hasher();
        let fingerprint = hash_identity(hasher, identity);
        self.filter_realms(|realm| has_member(realm, identity, fingerprint))
    }

    /// Returns the sum of the member counts of all realms. It loads no state.
    pub fn count_realm_members(&self) -> usize {
        let count_members = |realm: &Realm| match &realm.state {
            ResidentState::Loaded(state) => {
                state.get_root_circle().map_or(0, |root| root.members.len())
            }
            ResidentState::Unloaded(unloaded) => unloaded.members.len(),
        };
        self.shared
            .lock_content()
            .list_realms()
            .iter()
            .map(|realm| count_members(&realm.read()))
            .sum()
    }

    /// Returns whether [`Self::list_realms_of_person`] includes `realm`.
    pub fn has_member(&self, realm: &RealmId, identity: &Identity) -> bool {
        let content = self.shared.lock_content();
        let fingerprint = hash_identity(content.store.get_key_hasher(), identity);
        content.inspect_realm(realm, |realm| has_member(realm, identity, fingerprint)) == Some(true)
    }

    /// Returns the last commit of `realm` that `organization` may receive: the head for a member
    /// or the station, and the commit that removed a former one.
    pub fn get_last_visible_commit(
        &self,
        realm: &RealmId,
        organization: &OrganizationId,
    ) -> Option<u64> {
        self.shared.lock_content().inspect_realm(realm, |realm| {
            let removal_number = realm.summary.organizations.get(organization)?;
            Some(removal_number.unwrap_or(realm.get_head().number))
        })?
    }

    /// Lists the station of `realm` and the organizations that have a member in it.
    pub fn list_current_organizations(&self, realm: &RealmId) -> Vec<OrganizationId> {
        let organizations = self.shared.lock_content().inspect_realm(realm, |realm| {
            let organizations = realm.summary.organizations.iter();
            organizations.filter(|(_, removal)| removal.is_none()).map(|(id, _)| *id).collect()
        });
        organizations.unwrap_or_default()
    }

    /// Returns whether [`Ledger::list_current_organizations`] has `organization`.
    pub fn has_current_organization(&self, realm: &RealmId, organization: &OrganizationId) -> bool {
        let is_current =
            |realm: &Realm| realm.summary.organizations.get(organization) == Some(&None);
        self.shared.lock_content().inspect_realm(realm, is_current) == Some(true)
    }

    /// Returns the position after the latest change.
    pub fn get_change_cursor(&self) -> ChangeCursor {
        self.shared.lock_content().changes.lock().cursor
    }

    /// Lists the heads of the realms that changed after `cursor`, or of all realms if `cursor` is
    /// from another epoch, and returns the cursor that covers them.
    pub fn list_changes_since(&self, cursor: ChangeCursor) -> (Vec<RealmHead>, ChangeCursor) {
        let content = self.shared.lock_content();
        let changes = content.changes.lock();
        (
            changes.list_heads_after(changes.resolve_cursor(cursor)).copied().collect(),
            changes.cursor,
        )
    }

    /// Returns the caller's value `name` for `realm`.
    pub fn get_realm_metadata(&self, realm: &RealmId, name: &str) -> Option<Bytes> {
        self.shared.lock_content().state.lock().metadata.get(name)?.get(realm).cloned()
    }

    /// Lists the realms that have the caller's value `name`.
    pub fn list_realm_metadata(&self, name: &str) -> Vec<(RealmId, Bytes)> {
        let values = self.shared.lock_content().state.lock().metadata.get(name).cloned();
        values.into_iter().flatten().collect()
    }

    fn filter_realms(&self, is_match: impl Fn(&Realm) -> bool) -> Vec<RealmId> {
        let realms = self.shared.lock_content().list_realms();
        let guards = realms.iter().map(|realm| realm.read());
        let mut ids: Vec<_> =
            guards.filter(|realm| is_match(realm)).map(|realm| realm.get_head().realm).collect();
        ids.sort_unstable();
        ids
    }
}

fn add_history<R>(
    content: &Content,
    read: impl FnOnce(&RealmState, &LedgerHistory) -> R,
) -> impl FnOnce(&Realm, &RealmState) -> Result<R> {
    move |realm, state| {
        let history = LedgerHistory::new(content, &realm.summary.view, &realm.recent_commits);
        let value = read(state, &history);
        Ok(history.into_result().map(|()| value)?)
    }
}

/// Does not load the realm's state. `fingerprint` is that of `identity`.
fn has_member(realm: &Realm, identity: &Identity, fingerprint: u64) -> bool {
    match &realm.state {
        ResidentState::Loaded(state) => {
            state.get_root_circle().is_some_and(|circle| circle.members.contains_key(identity))
        }
        ResidentState::Unloaded(unloaded) => unloaded.members.binary_search(&fingerprint).is_ok(),
    }
}
