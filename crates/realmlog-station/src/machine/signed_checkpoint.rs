//! A checkpoint together with its organization's signature.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::{VerifiedCheckpoint, VerifiedEntry, VerifiedStation};
use realmlog_protocol::{Admission, AuthorityCheckpoint, EventId, EvidenceId, SigningKey};

/// Any admission proves its checkpoint. Revocation entries are not signed, so a station that has
/// lost its own log takes it back from a peer only with this proof.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignedCheckpoint {
    /// Zero, which is no event's id, if the admission was made only for its checkpoint.
    event_id: EventId,
    admission: Admission,
}

impl SignedCheckpoint {
    pub fn sign(station_key: &SigningKey, checkpoint: AuthorityCheckpoint) -> Self {
        let admission =
            Admission::sign_batch(station_key, checkpoint, 0, &[EventId::ZERO]).swap_remove(0);
        Self { event_id: EventId::ZERO, admission }
    }

    pub fn from_entry(entry: &VerifiedEntry) -> Self {
        Self { event_id: entry.get_event_id(), admission: entry.get_entry().admission.clone() }
    }

    pub fn get_checkpoint(&self) -> &AuthorityCheckpoint {
        &self.admission.checkpoint
    }

    pub fn list_evidence_ids(&self) -> Vec<EvidenceId> {
        let ids =
            [self.get_checkpoint().station_certificate, self.get_checkpoint().revocation_hash];
        ids.into_iter().filter(|id| *id != EvidenceId::ZERO).collect()
    }

    /// `resolved` is this checkpoint, resolved against its evidence.
    pub fn has_valid_signature(&self, resolved: &VerifiedCheckpoint) -> bool {
        self.is_signed_by(resolved.get_station())
    }

    pub fn is_signed_by(&self, station: &VerifiedStation) -> bool {
        self.admission
            .batch
            .covers_leaf(self.admission.compute_leaf(&self.event_id), &station.station_key)
    }
}
