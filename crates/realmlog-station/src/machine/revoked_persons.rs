//! Records when a revocation has left a person without a grant.
//!
//! Only live grants are revoked, so the person's expired ones would otherwise pass for renewable.

use foldhash::HashSet;
use realmlog_core::{ControlState, VerifiedBundle};
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{EvidenceObject, GrantId, GrantKind, PersonId, Timestamp, decode, encode};

use super::{Machine, RecordKey, StationState};

/// Returns the subject of `grant`, if that is a person's live grant.
pub(super) fn find_person(control: &ControlState, grant: &GrantId) -> Option<PersonId> {
    let grant = &control.get_grant(grant)?.grant;
    (grant.kind == GrantKind::Person).then_some(grant.person)
}

/// Returns whether `bundle` is a person's, whose last grant was revoked after it had been issued.
pub(crate) fn is_person_revoked(
    governed: &Ledger,
    bundle: &VerifiedBundle,
) -> Result<bool, LedgerError> {
    if bundle.grant.kind != GrantKind::Person {
        return Ok(false);
    }
    let value = RecordKey::PersonRevocation(bundle.grant.person).read_value(governed)?;
    let Some(revoked_at) = value.and_then(|value| decode::<Timestamp>(&value).ok()) else {
        return Ok(false);
    };
    Ok(match governed.get_evidence(&bundle.evidence_id)? {
        Some(EvidenceObject::Grant(part)) => part.proof.summary.timestamp <= revoked_at,
        // A restore has lost the grant.
        _ => true,
    })
}

impl Machine {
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
        let value = encode(&head.header.timestamp);
        persons
            .into_iter()
            .try_for_each(|person| RecordKey::PersonRevocation(person).write_value(batch, &value))
    }
}
