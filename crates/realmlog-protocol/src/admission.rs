//! Admissions: an organization's statement that its signer's grants were live.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, SigningKey};
use serde::{Deserialize, Serialize};

use crate::{BatchSignature, Domain, EventId, EvidenceId, OrganizationId, Timestamp};

/// A station key and a revocation log of one organization.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AuthorityCheckpoint {
    pub organization: OrganizationId,
    pub station_certificate: EvidenceId,
    pub revocation_count: u64,
    /// The last entry of the revocation log, or zero if it is empty.
    pub revocation_hash: EvidenceId,
}

/// States that an event was checked against `checkpoint` at `time`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Admission {
    pub checkpoint: AuthorityCheckpoint,
    pub time: Timestamp,
    pub batch: BatchSignature,
}

impl Admission {
    /// Admits all `event_ids` with one signature and returns one admission per event, in order.
    pub fn sign_batch(
        station_key: &SigningKey,
        checkpoint: AuthorityCheckpoint,
        time: Timestamp,
        event_ids: &[EventId],
    ) -> Vec<Self> {
        Self::sign_groups(station_key, checkpoint, time, event_ids, &[event_ids.len()])
    }

    /// Like [`Self::sign_batch`], with the groups of [`BatchSignature::sign_groups`].
    pub fn sign_groups(
        station_key: &SigningKey,
        checkpoint: AuthorityCheckpoint,
        time: Timestamp,
        event_ids: &[EventId],
        group_lengths: &[usize],
    ) -> Vec<Self> {
        let preimages = event_ids.iter().map(|id| build_leaf_preimage(*id, &checkpoint, time));
        let leaves = Domain::Admission.hash_batch(preimages);
        let batches = BatchSignature::sign_groups(station_key, &leaves, group_lengths);
        batches.into_iter().map(|batch| Self { checkpoint, time, batch }).collect()
    }

    /// Returns the leaf that `batch` must cover for this to admit `event_id`.
    pub fn compute_leaf(&self, event_id: &EventId) -> Hash {
        Domain::Admission.hash(&self.get_leaf_preimage(*event_id))
    }

    /// Returns the value that is hashed under [`Domain::Admission`].
    pub fn get_leaf_preimage(&self, event_id: EventId) -> impl BorshSerialize {
        build_leaf_preimage(event_id, &self.checkpoint, self.time)
    }
}

fn build_leaf_preimage(
    event_id: EventId,
    checkpoint: &AuthorityCheckpoint,
    time: Timestamp,
) -> impl BorshSerialize {
    (event_id, checkpoint, time)
}
