//! The stateless part of checking control events.

use foldhash::HashMap;
use realmlog_protocol::{
    EventId, Hash, PublicKey, Rejection, Signable, SignedControlEvent, VerifyingKey, reject,
    require,
};

use super::AgentLineage;
use crate::{
    SignaturePolicy,
    signature_batch::{SignatureBatch, SignatureSlot},
};

/// A control event that, with any grant in it, is signed by one known key.
#[derive(Clone, Debug)]
pub struct VerifiedControlEvent {
    pub(super) event: SignedControlEvent,
    pub(super) id: EventId,
    pub(super) signer_key: PublicKey,
    /// Both are set by [`Self::include_agent`].
    pub(super) includes_agent: bool,
    pub(super) lineage: Option<AgentLineage>,
    /// Both are set by [`Self::include_person`].
    pub(super) includes_person: bool,
    pub(super) address: Option<Hash>,
    /// Set by [`Self::separate_ids`].
    pub(super) separates_ids: bool,
}

impl VerifiedControlEvent {
    pub fn get_event(&self) -> &SignedControlEvent {
        &self.event
    }

    pub fn get_event_id(&self) -> EventId {
        self.id
    }

    pub fn get_signer_key(&self) -> PublicKey {
        self.signer_key
    }
}

/// Verifies each event under the key beside it, in one batch.
///
/// [`crate::ControlState::build_commit`] checks that the key is the signer's at its position.
pub fn verify_control_events(
    events: Vec<(SignedControlEvent, PublicKey)>,
    policy: SignaturePolicy,
) -> Vec<Result<VerifiedControlEvent, Rejection>> {
    let events: Vec<_> = events
        .into_iter()
        .map(|(event, signer_key)| VerifiedControlEvent {
            id: event.compute_id(),
            event,
            signer_key,
            includes_agent: false,
            lineage: None,
            includes_person: false,
            address: None,
            separates_ids: false,
        })
        .collect();
    if policy == SignaturePolicy::Trusted {
        return events.into_iter().map(Ok).collect();
    }
    let mut keys = HashMap::default();
    for VerifiedControlEvent { signer_key, .. } in &events {
        keys.entry(*signer_key).or_insert_with(|| VerifyingKey::parse(signer_key).ok());
    }
    let mut batch = SignatureBatch::with_capacity(policy, events.len());
    let mut slots = Vec::with_capacity(events.len());
    for VerifiedControlEvent { event, id, signer_key, .. } in &events {
        slots.push(keys[signer_key].as_ref().map_or([SignatureSlot::Decided(false); 2], |key| {
            let grant_slot = match event.action.get_new_grant() {
                Some(grant) => batch.add_signature(key, grant.compute_hash(), &grant.signature),
                None => SignatureSlot::Decided(true),
            };
            [batch.add_signature(key, id.0, &event.signature), grant_slot]
        }));
    }
    let results = batch.verify();
    let conclude = |(verified, slots): (VerifiedControlEvent, [SignatureSlot; 2])| {
        require!(
            slots.iter().all(|slot| results.is_valid(*slot)),
            InvalidSignature,
            "control event {} is not signed by key {}",
            verified.id,
            verified.signer_key
        );
        if let Some(grant) = verified.event.action.get_new_grant() {
            VerifyingKey::parse(&grant.subject_key).map_err(|error| {
                reject!(InvalidGrant, "subject_key {}: {error}", grant.subject_key)
            })?;
        }
        Ok(verified)
    };
    events.into_iter().zip(slots).map(conclude).collect()
}
