//! Rules V1 to V4 for events and entries.
//!
//! Each input passes through three steps, so that signatures are verified together while errors
//! are still reported in rule order: resolve its evidence, queue its signatures, and conclude.

use realmlog_protocol::{
    Action, Entry, ErrorCode, Event, EventId, GrantKind, Hash, RealmId, Rejection, SignedEvent,
    Transfer, require,
};

use super::{
    EventFacts, Unverified, VerifiedEntry, VerifiedEvent, Verifier,
    entry_hashes::{EntryHashes, hash_entries},
};
use crate::{
    CheckError, VerifiedCheckpoint,
    signature_batch::{SignatureBatch, SignatureResults, SignatureSlot},
};

/// The hashes and evidence of an entry whose signatures are not verified yet.
pub(super) struct ResolvedEntry {
    pub event_id: EventId,
    pub attestation_hash: Hash,
    pub sole_entries_hash: Hash,
    admission_message: Option<Hash>,
    facts: Result<EventFacts, CheckError>,
    checkpoint: Result<VerifiedCheckpoint, CheckError>,
}

/// The producer signature and the admission signature of one entry.
pub(super) type EntrySlots = [SignatureSlot; 2];

/// The slot of a signature that cannot matter, because an earlier check has failed.
const UNUSED_SLOT: SignatureSlot = SignatureSlot::Decided(false);

impl Verifier<'_> {
    /// Checks rules V1 to V3 and returns one result per event, in order.
    pub fn verify_events(
        &self,
        events: Vec<SignedEvent>,
    ) -> Vec<Result<VerifiedEvent, Box<Unverified<SignedEvent>>>> {
        self.evidence.prefetch_bundles(events.iter().map(|event| &event.evidence_id));
        let resolved: Vec<_> = events
            .iter()
            .map(|event| self.resolve_event(event, event.compute_id(), None))
            .collect();
        let mut batch = SignatureBatch::new(self.policy);
        let slots: Vec<_> = events
            .iter()
            .zip(&resolved)
            .map(|(event, facts)| queue_producer_signature(&mut batch, event, facts))
            .collect();
        let results = batch.verify();
        let conclude = |((event, facts), slot)| match conclude_event(facts, slot, &results) {
            Ok(facts) => Ok(VerifiedEvent { event, facts }),
            Err(error) => Err(Box::new(Unverified { input: event, error })),
        };
        events.into_iter().zip(resolved).zip(slots).map(conclude).collect()
    }

    /// Checks rules V1 to V3 and the stateless part of V4, and returns one result per entry.
    pub fn verify_entries(
        &self,
        entries: Vec<Entry>,
    ) -> Vec<Result<VerifiedEntry, Box<Unverified<Entry>>>> {
        let inputs = entries.iter().zip(hash_entries(entries.iter(), *self));
        let resolved: Vec<_> =
            inputs.map(|(entry, hashes)| self.resolve_entry(entry, hashes, None)).collect();
        let mut batch = SignatureBatch::new(self.policy);
        let slots: Vec<_> = entries
            .iter()
            .zip(&resolved)
            .map(|(entry, resolved)| resolved.queue_signatures(entry, &mut batch))
            .collect();
        let results = batch.verify();
        let inputs = entries.into_iter().zip(resolved).zip(slots);
        inputs.map(|((entry, resolved), slots)| resolved.conclude(entry, slots, &results)).collect()
    }

    /// `realm` is the realm in whose log the entry appears, if any.
    pub(super) fn resolve_entry(
        &self,
        entry: &Entry,
        hashes: EntryHashes,
        realm: Option<&RealmId>,
    ) -> ResolvedEntry {
        let EntryHashes { event_id, attestation_hash, admission_message, sole_entries_hash } =
            hashes;
        ResolvedEntry {
            event_id,
            attestation_hash,
            sole_entries_hash,
            admission_message,
            facts: self.resolve_event(&entry.event, event_id, realm),
            checkpoint: self.evidence.resolve_checkpoint(&entry.admission.checkpoint),
        }
    }

    /// Rules V1 and V2.
    fn resolve_event(
        &self,
        event: &Event,
        id: EventId,
        realm: Option<&RealmId>,
    ) -> Result<EventFacts, CheckError> {
        event.check_structure()?;
        if let Some(realm) = realm {
            check_target_realm(event, id, realm)?;
        }
        let bundle = self.evidence.get_bundle(&event.evidence_id)?;
        require!(
            bundle.grant.kind != GrantKind::Administrator,
            InvalidEvidence,
            "bundle {} ends in an administrator, not a person or agent",
            event.evidence_id
        );
        let is_accepted_transfer = match &event.action {
            Action::RealmTransfer(transfer) => self.is_transfer_accepted(event.realm, transfer)?,
            _ => false,
        };
        Ok(EventFacts { id, bundle, is_accepted_transfer })
    }

    fn is_transfer_accepted(
        &self,
        realm: RealmId,
        transfer: &Transfer,
    ) -> Result<bool, CheckError> {
        let leaf = Transfer::hash_acceptance(realm, transfer.station, transfer.tenure);
        // Rule V9 reports this signature, so a trusted source has not refused an invalid one.
        let verifier = Verifier::new(self.evidence, crate::SignaturePolicy::Verify);
        match verifier.verify_station_signature(
            leaf,
            &transfer.acceptance,
            ErrorCode::InvalidTransfer,
        ) {
            Ok(station) => Ok(station.organization == transfer.station),
            Err(CheckError::Invalid(_)) => Ok(false),
            Err(pending) => Err(pending),
        }
    }
}

impl ResolvedEntry {
    /// Returns the errors that are known before any signature is verified.
    pub fn list_errors(&self) -> impl Iterator<Item = &CheckError> {
        self.facts.as_ref().err().into_iter().chain(self.checkpoint.as_ref().err())
    }

    pub fn queue_signatures<'a>(
        &'a self,
        entry: &'a Entry,
        batch: &mut SignatureBatch<'a>,
    ) -> EntrySlots {
        let producer_slot = queue_producer_signature(batch, &entry.event, &self.facts);
        let admission_slot = match (&self.facts, &self.checkpoint) {
            (Ok(facts), Ok(checkpoint))
                if facts.bundle.get_organization() == checkpoint.get_checkpoint().organization =>
            {
                batch.add_batch_signature(
                    &checkpoint.get_station().station_key,
                    || self.admission_message,
                    &entry.admission.batch,
                )
            }
            _ => UNUSED_SLOT,
        };
        [producer_slot, admission_slot]
    }

    /// Returns the verified entry or its first failure. It succeeds if both `slots` are valid.
    pub fn conclude(
        self,
        entry: Entry,
        [producer_slot, admission_slot]: EntrySlots,
        results: &SignatureResults,
    ) -> Result<VerifiedEntry, Box<Unverified<Entry>>> {
        let Self { event_id, attestation_hash, facts, checkpoint, .. } = self;
        let verdict = conclude_event(facts, producer_slot, results).and_then(|facts| {
            let checkpoint = checkpoint?;
            require!(
                results.is_valid(admission_slot),
                InvalidAdmission,
                "the admission of event {event_id} is not signed by organization {}",
                facts.bundle.get_organization()
            );
            Ok((facts, checkpoint))
        });
        match verdict {
            Ok((facts, checkpoint)) => {
                Ok(VerifiedEntry { entry, facts, attestation_hash, checkpoint })
            }
            Err(error) => Err(Box::new(Unverified { input: entry, error })),
        }
    }
}

/// The part of rule V1 that compares an event with the log in which it appears.
pub(crate) fn check_target_realm(
    event: &Event,
    id: EventId,
    realm: &RealmId,
) -> Result<(), Rejection> {
    let target = event.get_target_realm(id);
    require!(target == *realm, WrongRealm, "the event is addressed to realm {target}, not {realm}");
    Ok(())
}

fn queue_producer_signature<'a>(
    batch: &mut SignatureBatch<'a>,
    event: &'a SignedEvent,
    facts: &'a Result<EventFacts, CheckError>,
) -> SignatureSlot {
    facts.as_ref().map_or(UNUSED_SLOT, |facts| {
        batch.add_signature(&facts.bundle.key, facts.id.0, &event.signature)
    })
}

/// Rule V3.
fn conclude_event(
    facts: Result<EventFacts, CheckError>,
    slot: SignatureSlot,
    results: &SignatureResults,
) -> Result<EventFacts, CheckError> {
    let facts = facts?;
    require!(
        results.is_valid(slot),
        InvalidSignature,
        "event {} is not signed by key {}",
        facts.id,
        facts.bundle.grant.subject_key
    );
    Ok(facts)
}
