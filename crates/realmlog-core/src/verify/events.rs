//! Rules V1 to V3, for events with or without an admission.

use std::sync::Arc;

use realmlog_protocol::{
    Action, ErrorCode, Event, EventId, OrganizationId, RealmId, Rejection, Signable, SignedEvent,
    Transfer, reject, require,
};

use super::{EventFacts, Unverified, VerifiedEvent, Verifier};
use crate::{
    CheckError, VerifiedBundle,
    signature_batch::{SignatureBatch, SignatureResults, SignatureSlot},
};

/// An event whose signature is not verified yet.
pub(super) struct ResolvedEvent {
    pub id: EventId,
    /// The verdict of rules V1 and V2.
    pub facts: Result<EventFacts, Box<CheckError>>,
}

/// The slot of a signature that cannot matter, because an earlier check has failed.
pub(super) const UNUSED_SLOT: SignatureSlot = SignatureSlot::Decided(false);

impl Verifier<'_> {
    /// Checks rules V1 to V3 and returns one result per event, in order.
    pub fn verify_events(
        &self,
        events: Vec<SignedEvent>,
    ) -> Vec<Result<VerifiedEvent, Box<Unverified<SignedEvent>>>> {
        self.verify_boxed_events(events.into_iter().map(Box::new).collect())
    }

    /// Like [`Self::verify_events`], but a valid event is not copied.
    pub fn verify_boxed_events(
        &self,
        events: Vec<Box<SignedEvent>>,
    ) -> Vec<Result<VerifiedEvent, Box<Unverified<SignedEvent>>>> {
        let ids = Event::DOMAIN.hash_batch(events.iter().map(|event| &event.content));
        let inputs =
            events.iter().zip(&ids).map(|(event, id)| (&event.content, EventId(*id), None));
        let resolved = self.resolve_events(inputs);
        let mut batch = SignatureBatch::with_capacity(self.policy, events.len());
        let slots: Vec<_> = events
            .iter()
            .zip(&resolved)
            .map(|(event, resolved)| resolved.queue_signature(event, &mut batch))
            .collect();
        let results = batch.verify();
        let inputs = events.into_iter().zip(resolved).zip(slots);
        let verdicts =
            inputs.map(|((event, resolved), slot)| match resolved.conclude(slot, &results) {
                Ok(facts) => Ok(VerifiedEvent { event, facts }),
                Err(error) => Err(Box::new(Unverified { input: *event, error: *error })),
            });
        verdicts.collect()
    }

    /// Each event comes with its id, and the realm in whose log it appears, if any.
    pub(super) fn resolve_events<'a>(
        &self,
        inputs: impl Iterator<Item = (&'a Event, EventId, Option<&'a RealmId>)> + Clone,
    ) -> Vec<ResolvedEvent> {
        let bundles =
            self.evidence.find_bundles(inputs.clone().map(|(event, ..)| &event.evidence_id));
        let resolve_event = |((event, id, realm), bundle)| ResolvedEvent {
            id,
            facts: self.resolve_event(event, id, realm, bundle).map_err(Box::new),
        };
        inputs.zip(bundles).map(resolve_event).collect()
    }

    /// Rules V1 and V2. `bundle` is the event's, if the cache holds it.
    #[inline]
    fn resolve_event(
        &self,
        event: &Event,
        id: EventId,
        realm: Option<&RealmId>,
        bundle: Option<Arc<VerifiedBundle>>,
    ) -> Result<EventFacts, CheckError> {
        event.check_structure()?;
        if let Some(realm) = realm {
            check_target_realm(event, id, realm)?;
        }
        let bundle = bundle.map_or_else(|| self.evidence.get_bundle(&event.evidence_id), Ok)?;
        require!(
            !bundle.chain.ends_in_administrator,
            InvalidEvidence,
            "bundle {} ends in an administrator, not a person or agent",
            event.evidence_id
        );
        let is_accepted_transfer = match &event.action {
            Action::RealmTransfer(transfer) => self.is_transfer_accepted(event.realm, transfer)?,
            _ => false,
        };
        Ok(EventFacts { id, bundle, is_accepted_transfer, is_content: event.action.is_content() })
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

impl ResolvedEvent {
    /// Returns whether rules V1 and V2 hold and the signer belongs to `organization`.
    pub fn is_from(&self, organization: &OrganizationId) -> bool {
        self.facts.as_ref().is_ok_and(|facts| facts.bundle.get_organization() == *organization)
    }

    pub fn queue_signature<'a>(
        &'a self,
        event: &'a SignedEvent,
        batch: &mut SignatureBatch<'a>,
    ) -> SignatureSlot {
        self.facts.as_ref().map_or(UNUSED_SLOT, |facts| {
            batch.add_signature(&facts.bundle.key, facts.id.0, &event.signature)
        })
    }

    /// Rule V3.
    #[inline]
    pub fn conclude(
        self,
        slot: SignatureSlot,
        results: &SignatureResults,
    ) -> Result<EventFacts, Box<CheckError>> {
        let facts = self.facts?;
        if results.is_valid(slot) {
            return Ok(facts);
        }
        let (id, key) = (facts.id, facts.bundle.grant.subject_key);
        Err(Box::new(reject!(InvalidSignature, "event {id} is not signed by key {key}").into()))
    }
}

/// The part of rule V1 that compares an event with the log in which it appears.
#[inline]
pub(crate) fn check_target_realm(
    event: &Event,
    id: EventId,
    realm: &RealmId,
) -> Result<(), Rejection> {
    let target = event.get_target_realm(id);
    require!(target == *realm, WrongRealm, "the event is addressed to realm {target}, not {realm}");
    Ok(())
}
