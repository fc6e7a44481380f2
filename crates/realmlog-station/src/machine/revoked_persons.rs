//! What the station adds to the control realm's revocation of a person: it revokes their enrolment
//! address too, stores restorations, and records when their earlier grants ended.

use realmlog_archive::{Annotation, ArchivedGrant};
use realmlog_core::{ControlCommit, ControlState, VerifiedBundle, VerifiedControlEvent};
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{
    Actor, ControlAction, Domain, EvidenceObject, GrantId, GrantKind, Hash, PersonId, Rejection,
    Timestamp, decode, encode, reject,
};

use super::control_log::{ControlContent, read_control_commit};
use super::{Machine, RecordKey, StationState};

/// The key under which addresses are hashed, so that partners cannot test the revocation log for one.
///
/// It derives from the archive's secret, which every backup holds. An organization that an earlier
/// release has set up keeps the one from the signature of its first control event. Neither leaves it.
pub(crate) struct AddressKey(Hash);

impl AddressKey {
    /// Returns `None` before the first control event or [`RecordKey::AddressKeySeed`].
    pub fn read(governed: &Ledger) -> Result<Option<Self>, LedgerError> {
        if let Some(seed) = RecordKey::AddressKeySeed.read_value(governed)? {
            return Ok(Some(Self(Domain::Enrolment.hash(&("address key seed", &seed[..])))));
        }
        let mut contents =
            (0..).map_while(|number| read_control_commit(governed, number).transpose());
        let find_key = |content| match content {
            Ok(ControlContent::Events(events)) => {
                Some(Ok(Self(Domain::Enrolment.hash(&("address key", &events.first()?.signature)))))
            }
            content => content.err().map(Err),
        };
        contents.find_map(find_key).transpose()
    }

    /// Returns the secret with which `actor` hashes its idempotency keys.
    pub fn derive_idempotency_secret(&self, actor: &Actor) -> Hash {
        Domain::Idempotency.hash(&(self.0, 3u8, actor))
    }

    /// Returns the revocation subject of `address`. Only ASCII letters are folded, since the other
    /// case mappings depend on the build.
    pub fn derive_subject(&self, address: &str) -> Hash {
        Domain::Enrolment.hash(&(self.0, address.to_ascii_lowercase()))
    }
}

/// Returns the annotation that lifts the revocation `revocation_id`.
pub(crate) fn build_restoration(revocation_id: &GrantId) -> Annotation {
    let key = Domain::Annotation.hash(&("restoration", revocation_id));
    Annotation { key, previous_key: None, value: Default::default() }
}

/// Returns the subject of `grant`, if that is a person's live grant.
pub(super) fn find_person(control: &ControlState, grant: &GrantId) -> Option<PersonId> {
    control.find_target_person(&ControlAction::Revoke(*grant))
}

/// Returns the time and the number of the last control commit that ended all grants of `person`.
fn read_person_revocation(
    governed: &Ledger,
    person: PersonId,
) -> Result<Option<(Timestamp, u64)>, LedgerError> {
    let value = RecordKey::PersonRevocation(person).read_value(governed)?;
    Ok(value.and_then(|value| decode(&value).ok()))
}

/// Returns whether `bundle` is a person's, all of whose grants were revoked after it had been issued.
/// Only live grants are revoked, so an expired one would otherwise pass for renewable.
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
    /// Returns the subject of the address that `action` revokes together with a person: their name,
    /// if that is an email address.
    pub(super) fn find_revoked_address(
        &self,
        control: &ControlState,
        action: &ControlAction,
    ) -> Result<Option<Hash>, LedgerError> {
        let person = control.find_target_person(action);
        let Some(person) = person.filter(|_| action.get_new_grant().is_none()) else {
            return Ok(None);
        };
        let key = RecordKey::Annotation(ArchivedGrant::compute_person_name_key(person));
        let name = key.read_value(&self.ledger)?;
        let name = name.and_then(|json| serde_json::from_slice::<String>(&json).ok());
        let Some(address) = name.filter(|name| name.contains('@')) else { return Ok(None) };
        Ok(AddressKey::read(&self.ledger)?.map(|key| key.derive_subject(&address)))
    }

    /// Returns the refusal of `event` if it is a new grant of a person whose grants all ended after
    /// its basis. A renewal therefore does not outlive a replacement of the key that it renews.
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
                "the grants of person {person} were revoked in control commit {number}, after the new grant's basis {basis}"
            )
        }))
    }

    /// Stores what `commit` has changed about persons outside the control state.
    pub(super) fn store_person_changes(
        &self,
        batch: &mut LedgerBatch<'_>,
        commit: &ControlCommit,
    ) -> Result<(), LedgerError> {
        // The grant of a replacement has the commit's own time.
        let value = (commit.header.timestamp.saturating_sub(1), commit.header.number);
        for person in &commit.revoked_persons {
            RecordKey::PersonRevocation(*person).write_value(batch, &encode(&value))?;
        }
        self.put_annotations(
            batch,
            &Vec::from_iter(commit.restorations.iter().map(build_restoration)),
        )
    }

    /// Call it after the control commit that has revoked a single grant of each of `persons`.
    pub(super) fn record_persons_without_grant(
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
        let mut seen_persons = foldhash::HashSet::default();
        persons.retain(|id| seen_persons.insert(*id) && !state.control.has_person_grant(*id));
        let value = encode(&(head.header.timestamp, head.header.number));
        persons
            .into_iter()
            .try_for_each(|person| RecordKey::PersonRevocation(person).write_value(batch, &value))
    }
}
