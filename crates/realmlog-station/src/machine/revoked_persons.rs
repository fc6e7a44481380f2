//! Records when a revocation has left a person without a grant.
//!
//! Only live grants are revoked, so the person's expired ones would otherwise pass for renewable, and
//! a grant in flight would restore the person.

use foldhash::HashSet;
use realmlog_core::{ControlState, VerifiedBundle, VerifiedControlEvent};
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{
    ControlAction, EvidenceObject, GrantId, GrantKind, PersonId, Rejection, Timestamp, decode,
    encode, reject,
};

use super::{Machine, RecordKey, StationState};

/// Returns the subject of `grant`, if that is a person's live grant.
pub(super) fn find_person(control: &ControlState, grant: &GrantId) -> Option<PersonId> {
    let grant = &control.get_grant(grant)?.grant;
    (grant.kind == GrantKind::Person).then_some(grant.person)
}

/// Returns the time and the number of the last control commit that left `person` without a grant.
fn read_person_revocation(
    governed: &Ledger,
    person: PersonId,
) -> Result<Option<(Timestamp, u64)>, LedgerError> {
    let value = RecordKey::PersonRevocation(person).read_value(governed)?;
    Ok(value.and_then(|value| decode(&value).ok()))
}

/// Returns whether `bundle` is a person's, whose last grant was revoked after it had been issued.
pub(crate) fn is_person_revoked(
    governed: &Ledger,
    bundle: &VerifiedBundle,
) -> Result<bool, LedgerError> {
    if bundle.grant.kind != GrantKind::Person {
        return Ok(false);
    }
    let Some((revoked_at, _)) = read_person_revocation(governed, bundle.grant.person)? else {
        return Ok(false);
    };
    Ok(match governed.get_evidence(&bundle.evidence_id)? {
        Some(EvidenceObject::Grant(part)) => part.proof.summary.timestamp <= revoked_at,
        // A restore has lost the grant.
        _ => true,
    })
}

impl Machine {
    /// Returns the refusal of `event` if it is a new grant of a person who was revoked after its basis.
    pub(super) fn refuse_outdated_grant(
        &self,
        control: &ControlState,
        event: &VerifiedControlEvent,
    ) -> Result<Option<Rejection>, LedgerError> {
        let event = event.get_event();
        let ControlAction::Grant(grant) = &event.action else { return Ok(None) };
        // The root's events have no basis.
        if grant.kind != GrantKind::Person
            || event.signer.is_none()
            || control.get_grant(&grant.compute_id()).is_some()
        {
            return Ok(None);
        }
        let (person, basis) = (grant.person, event.basis.commit_number);
        let revocation = read_person_revocation(&self.ledger, person)?;
        Ok(revocation.filter(|(_, number)| *number > basis).map(|(_, number)| {
            reject!(
                GrantRevoked,
                "person {person} was revoked in control commit {number}, after the grant's basis {basis}"
            )
        }))
    }

    /// Call it after the control commit that has revoked a grant of each of `persons`.
    pub(super) fn record_revoked_persons(
        &self,
        batch: &mut LedgerBatch<'_>,
        state: &StationState,
        mut persons: Vec<PersonId>,
    ) -> Result<(), LedgerError> {
        let Some(head) = state.control.get_head().filter(|_| !persons.is_empty()) else {
            return Ok(());
        };
        if !state.has_machine_version(&self.ledger, StationState::INTEGRITY_VERSION)? {
            return Ok(());
        }
        let mut without_grant = HashSet::from_iter(persons.iter().copied());
        for (_, live) in state.control.list_grants() {
            if live.grant.kind == GrantKind::Person {
                without_grant.remove(&live.grant.person);
            }
        }
        persons.retain(|person| without_grant.remove(person));
        let value = encode(&(head.header.timestamp, head.header.number));
        persons
            .into_iter()
            .try_for_each(|person| RecordKey::PersonRevocation(person).write_value(batch, &value))
    }
}
