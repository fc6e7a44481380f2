//! The rules of protected records, reserved keys and maximum holds.

use realmlog_protocol::limits::{DEFAULT_MAX_HOLD_MILLISECONDS, MAX_POLICIES};
use realmlog_protocol::{
    Actor, AgentId, CircleId, Event, Identity, RecordKey, Rejection, Role, Selection, StoredPolicy,
    Timestamp, reject, require,
};

use super::{Candidate, RealmState, RecordTable};

/// A `record.put` that the next operation of its transaction can protect.
#[derive(Clone, Copy)]
pub(super) struct PrecedingPut {
    circle: CircleId,
    key: RecordKey,
    is_creation: bool,
}

impl RealmState {
    pub fn get_protection(&self, circle: CircleId, key: RecordKey) -> Option<&StoredPolicy> {
        self.map.get_record_tables()?.protections.get(&(circle, key))
    }

    pub fn get_reservation(&self, circle: CircleId, key: RecordKey) -> Option<&StoredPolicy> {
        self.map.get_record_tables()?.reservations.get(&(circle, key))
    }

    /// Returns the protections and the reservations, which share their memory with this state.
    pub fn clone_policy_tables(&self) -> (RecordTable<StoredPolicy>, RecordTable<StoredPolicy>) {
        let tables = self.map.get_record_tables();
        tables.map(|it| (it.protections.clone(), it.reservations.clone())).unwrap_or_default()
    }

    /// Returns how many milliseconds after its commit time a hold in `circle` may end.
    pub fn get_max_hold(&self, circle: CircleId) -> u64 {
        let max_hold = self.map.get_record_tables().and_then(|it| it.max_holds.get(&circle));
        max_hold.copied().unwrap_or(DEFAULT_MAX_HOLD_MILLISECONDS)
    }

    /// Returns whether the record is immutable, or will be once it exists.
    pub fn is_immutable(&self, circle: CircleId, key: RecordKey) -> bool {
        let policies = [self.get_reservation(circle, key), self.get_protection(circle, key)];
        policies.into_iter().flatten().any(|stored| stored.policy.is_immutable)
    }

    /// Returns whether a policy can keep every member from replacing the record. That stays the same for as
    /// long as a value is current.
    pub fn has_restricted_writers(&self, circle: CircleId, key: RecordKey) -> bool {
        let policies = [self.get_reservation(circle, key), self.get_protection(circle, key)];
        let mut policies = policies.into_iter().flatten().map(|stored| &stored.policy);
        policies.any(|policy| policy.is_immutable || policy.writers != Selection::Any)
    }

    /// Returns whether the record's policies admit a member who may write in `circle`.
    pub fn has_admitted_writer(&self, circle: CircleId, key: RecordKey) -> bool {
        let policies = [self.get_reservation(circle, key), self.get_protection(circle, key)];
        let is_admitted = |identity| {
            let actor = Actor { identity, agent: AgentId::ZERO };
            policies.iter().flatten().all(|stored| stored.policy.has_writer(&actor))
        };
        let mut members = self.get_circle(&circle).into_iter().flat_map(|it| it.members.iter());
        !self.is_immutable(circle, key)
            && members.any(|(id, membership)| membership.role >= Role::Writer && is_admitted(*id))
    }

    /// Checks that the record's reservation and protection let `actor` put, delete or claim it.
    #[inline]
    pub fn check_policies(
        &self,
        circle: CircleId,
        key: RecordKey,
        actor: &Actor,
    ) -> Result<(), Rejection> {
        let Some(tables) = self.map.get_record_tables() else { return Ok(()) };
        for (name, table) in
            [("reservation", &tables.reservations), ("protection", &tables.protections)]
        {
            let Some(StoredPolicy { author, policy }) = table.get(&(circle, key)) else { continue };
            require!(
                !policy.is_immutable || self.get_record(circle, key).is_none(),
                NotAuthor,
                "record {key} is immutable under the {name} by {author}"
            );
            require!(
                policy.has_writer(actor),
                NotAuthor,
                "the {name} of record {key} by {author} does not admit {} as a writer{}",
                actor.identity,
                if policy.excludes_agents { ", or excludes this agent" } else { "" }
            );
        }
        Ok(())
    }

    /// Checks the hold or delay of `event` at commit time `time`, whatever the realm's rules version.
    pub fn check_max_hold(&self, event: &Event, time: Timestamp) -> Result<(), Rejection> {
        let Some(end) = event.action.get_hold_end() else { return Ok(()) };
        let (duration, max_hold) = (end.saturating_sub(time), self.get_max_hold(event.circle));
        require!(
            duration <= max_hold,
            LimitExceeded,
            "the hold or delay lasts {duration} ms, and the maximum hold of circle {} is {max_hold} ms",
            event.circle
        );
        Ok(())
    }

    /// Call it before the put is applied.
    pub(super) fn describe_put(&self, circle: CircleId, key: RecordKey) -> PrecedingPut {
        PrecedingPut { circle, key, is_creation: self.get_record(circle, key).is_none() }
    }

    pub(super) fn check_protection(
        &self,
        Candidate { event, facts, .. }: Candidate<'_>,
        key: RecordKey,
        preceding_put: Option<PrecedingPut>,
    ) -> Result<(), Rejection> {
        let put = preceding_put
            .filter(|put| {
                event.continues_transaction() && (put.circle, put.key) == (event.circle, key)
            })
            .ok_or_else(|| {
                reject!(
                    InvalidTransaction,
                    "record.protect must directly follow a put of record {key}"
                )
            })?;
        let signer = facts.bundle.get_identity();
        let creator = self.get_protection(event.circle, key).map(|stored| stored.author);
        require!(
            put.is_creation || creator == Some(signer),
            NotAuthor,
            "{signer} has not created record {key} with a protection, and so cannot set one"
        );
        self.check_policy_capacity(creator, &signer)
    }

    pub(super) fn check_reservation(
        &self,
        Candidate { event, facts, .. }: Candidate<'_>,
        key: RecordKey,
        has_policy: bool,
    ) -> Result<(), Rejection> {
        require!(
            self.get_record(event.circle, key).is_none(),
            VersionConflict,
            "record {key} exists, and a reservation can change only while it is absent"
        );
        let author = self.get_reservation(event.circle, key).map(|stored| stored.author);
        match has_policy {
            true => self.check_policy_capacity(author, &facts.bundle.get_identity()),
            false => Ok(()),
        }
    }

    /// `replaced_author` is the author of the policy that the new one replaces.
    fn check_policy_capacity(
        &self,
        replaced_author: Option<Identity>,
        Identity { organization, .. }: &Identity,
    ) -> Result<(), Rejection> {
        let tables = self.map.get_record_tables();
        require!(
            replaced_author.is_some_and(|author| author.organization == *organization)
                || tables.is_none_or(|it| it.has_policy_capacity(organization, MAX_POLICIES)),
            LimitExceeded,
            "organization {organization} has as many protections and reservations as remain free of the realm's {MAX_POLICIES}"
        );
        Ok(())
    }
}
