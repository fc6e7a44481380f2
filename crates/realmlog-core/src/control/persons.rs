//! Revokes a person as a whole, and restores them.
//!
//! A subject, which is a person or an enrolment address, has a series of revocation ids. They go
//! into the revocation log, and so reach peers, the archive and a restored station. A restoration
//! names one of them and stays outside the log: a recovery that loses it leaves the subject revoked.

use realmlog_protocol::{
    ControlAction, Grant, GrantId, GrantKind, GrantReplacement, Hash, PersonId, Rejection,
    Timestamp, derive_revocation_id, require,
};

use super::commits::Changes;
use super::{ControlState, LiveGrant, VerifiedControlEvent};

/// The revocations of a person or an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RevocationStatus {
    /// How many there have been, which is the index of the next one.
    pub count: u32,
    /// Whether the last one is in force.
    pub is_revoked: bool,
}

impl RevocationStatus {
    /// Returns the id of the revocation of `subject` that is in force.
    pub fn find_revocation_id(self, subject: Hash) -> Option<GrantId> {
        self.is_revoked.then(|| derive_revocation_id(subject, self.count - 1))
    }
}

impl VerifiedControlEvent {
    /// Makes the revocation of a person's last grant revoke the person. Raft entries of earlier
    /// state machine versions replay without this call.
    ///
    /// `address` is the subject that is revoked together with the person.
    pub fn include_person(mut self, address: Option<Hash>) -> Self {
        (self.includes_person, self.address) = (true, address);
        self
    }

    /// Keeps the id in a `RevokePerson` from standing for a grant, an agent or another person, also
    /// if the log already has such an entry. Raft entries of earlier state machine versions replay
    /// without this call.
    pub fn separate_ids(mut self) -> Self {
        self.separates_ids = true;
        self
    }
}

impl ControlState {
    /// Fails if the [`crate::RevocationHistory`] cannot be read.
    pub fn read_revocation_status(&self, subject: Hash) -> Result<RevocationStatus, Rejection> {
        let mut status = RevocationStatus::default();
        loop {
            let id = derive_revocation_id(subject, status.count);
            // A recovery can return a restoration before the revocation that it names.
            let is_restored = self.is_restored(&id)?;
            if !is_restored && self.find_revocation_commit(&id)?.is_none() {
                return Ok(status);
            }
            status = RevocationStatus { count: status.count + 1, is_revoked: !is_restored };
        }
    }

    /// Returns whether `person` has an unrevoked grant of an own key.
    pub fn has_person_grant(&self, person: PersonId) -> bool {
        !self.live_grants.list_person_grants(person).is_empty()
    }

    /// Returns whether `person` has a live grant at `time` that is no offboarding key.
    pub fn has_person_key(&self, person: PersonId, time: Timestamp) -> bool {
        let ids = self.live_grants.list_person_grants(person);
        let mut grants = ids.iter().filter_map(|id| self.get_grant(id));
        grants.any(|live| !live.is_expired_at(time) && !live.grant.is_offboarding_key(time))
    }

    /// Like [`Self::has_person_key`], at the time of the last commit.
    pub fn has_person_key_at_head(&self, person: PersonId) -> bool {
        self.has_person_key(person, self.log.get_head_timestamp())
    }

    /// Returns the person whose own grants `action` changes.
    pub fn find_target_person(&self, action: &ControlAction) -> Option<PersonId> {
        let grant = match action {
            ControlAction::RevokePerson { person, .. } => return Some(*person),
            ControlAction::Revoke(id) | ControlAction::RevokeOnly(id) => &self.get_grant(id)?.grant,
            ControlAction::Grant(_) | ControlAction::ReplaceGrants(_) => action.get_new_grant()?,
        };
        (grant.kind == GrantKind::Person).then_some(grant.person)
    }

    /// Returns the commit of the revocation of `person` with `index`, unless they have been restored.
    pub(super) fn find_person_revocation(
        &self,
        person: PersonId,
        index: u32,
    ) -> Result<Option<u64>, Rejection> {
        match self.read_revocation_status(person.0)?.is_revoked {
            true => self.find_revocation_commit(&derive_revocation_id(person.0, index)),
            false => Ok(None),
        }
    }

    /// Fails if `grant` is for a revoked person, unless it is an offboarding key.
    pub fn check_person_not_revoked(
        &self,
        grant: &Grant,
        time: Timestamp,
    ) -> Result<(), Rejection> {
        require!(
            grant.kind != GrantKind::Person
                || grant.is_offboarding_key(time)
                || !self.read_revocation_status(grant.person.0)?.is_revoked,
            GrantRevoked,
            "person {} is revoked; only `realmlog person rotate-key --previous-bundle` of a version after 0.3.0 restores them",
            grant.person
        );
        Ok(())
    }

    pub(super) fn check_person_revocation(
        &self,
        verified: &VerifiedControlEvent,
        person: PersonId,
        revocation_count: u32,
    ) -> Result<(), Rejection> {
        if let Some(revoker) = &verified.event.signer {
            require!(
                self.get_grant(revoker).is_some_and(|it| it.grant.kind == GrantKind::Administrator),
                RevocationNotPermitted,
                "grant {revoker} may not revoke person {person}"
            );
        }
        let count = self.read_revocation_status(person.0)?.count;
        require!(
            count == revocation_count,
            VersionConflict,
            "person {person} has been revoked {count} times, but revocation_count is {revocation_count}"
        );
        let id = derive_revocation_id(person.0, count);
        let has_other_subject = self.get_grant(&id).is_some()
            || self.has_agent_grant(id)
            || self.live_grants.find_person_by_revocation_id(id).is_some_and(|it| it != person);
        require!(
            !(verified.separates_ids && has_other_subject),
            RevocationNotPermitted,
            "{person} is no person: its revocation id {id} belongs to a grant, an agent or another person"
        );
        Ok(())
    }

    pub(super) fn revoke_person(
        &mut self,
        verified: &VerifiedControlEvent,
        person: PersonId,
        changes: &mut Changes,
    ) -> Result<(), Rejection> {
        // Other stations test only grant ids, so each live grant needs an entry of its own.
        for grant in self.live_grants.list_person_grants(person) {
            self.append_revocation(grant, changes);
        }
        self.append_person_revocation(verified, person, changes)
    }

    /// Revokes `person`, of whom `verified` has just revoked a grant, if that was their last key.
    pub(super) fn revoke_person_without_key(
        &mut self,
        verified: &VerifiedControlEvent,
        person: PersonId,
        time: Timestamp,
        changes: &mut Changes,
    ) -> Result<(), Rejection> {
        if !verified.includes_person
            || self.has_person_key(person, time)
            || self.read_revocation_status(person.0)?.is_revoked
        {
            return Ok(());
        }
        self.append_person_revocation(verified, person, changes)
    }

    fn append_person_revocation(
        &mut self,
        verified: &VerifiedControlEvent,
        person: PersonId,
        changes: &mut Changes,
    ) -> Result<(), Rejection> {
        for subject in [person.0].into_iter().chain(verified.address) {
            let index = self.read_revocation_status(subject)?.count;
            self.append_revocation(derive_revocation_id(subject, index), changes);
        }
        changes.revoked_persons.push(person);
        Ok(())
    }

    pub(super) fn check_replacement(
        &self,
        GrantReplacement { grant, revocation_count, required_grant }: &GrantReplacement,
    ) -> Result<(), Rejection> {
        let (person, id) = (grant.person, grant.compute_id());
        require!(grant.kind == GrantKind::Person, InvalidGrant, "grant {id} is not a person's");
        let status = self.read_revocation_status(person.0)?;
        require!(
            status.count == *revocation_count,
            GrantRevoked,
            "person {person} has been revoked {} times, but revocation_count is {revocation_count}",
            status.count
        );
        if let Some(required_id) = required_grant {
            require!(
                self.live_grants.list_person_grants(person).contains(required_id),
                GrantRevoked,
                "grant {required_id} of person {person} has ended"
            );
        }
        Ok(())
    }

    pub(super) fn replace_grants(
        &mut self,
        (id, live): (GrantId, LiveGrant),
        changes: &mut Changes,
    ) -> Result<(), Rejection> {
        let person = live.grant.person;
        let status = self.read_revocation_status(person.0)?;
        let replaced_ids = self.live_grants.list_person_grants(person);
        self.add_grant((id, live), changes);
        for replaced_id in replaced_ids {
            self.append_revocation(replaced_id, changes);
        }
        let restoration = status.find_revocation_id(person.0);
        self.revoked_grants.restorations.extend(restoration);
        changes.restorations.extend(restoration);
        changes.revoked_persons.push(person);
        Ok(())
    }

    /// Removes the grants that a person has received while the revocation `id` was lost.
    pub(super) fn remove_grants_of_revoked_person(
        &mut self,
        id: GrantId,
        changes: &mut Changes,
    ) -> Result<(), Rejection> {
        let Some(person) = self.live_grants.find_person_by_revocation_id(id) else { return Ok(()) };
        if self.read_revocation_status(person.0)?.is_revoked {
            for grant in self.live_grants.list_person_grants(person) {
                self.live_grants.remove_grant(grant, &mut changes.removed_grants);
            }
        }
        Ok(())
    }
}
