//! A volume's manifest: its catalog entry and its evidence, signed by the station.
//!
//! A station whose backup is older than the volume continues from it. The volume's key is not in
//! the manifest, since whoever has that key can alter the objects.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_ledger::{EvidenceClosure, Ledger, SizedCache};
use realmlog_protocol::{
    AuthorityCheckpoint, Domain, Entry, EvidenceId, EvidenceObject, Generation, Grant, Hash,
    RealmId, Signature, Signed, SigningKey, StationIdentity, decode, encode,
};

use crate::archive::Session;
use crate::error::Result;
use crate::volume::{Part, TAG_BYTES, Volume, VolumeId};

/// About 100,000 ids. An object whose id is evicted is written again at its next use.
const MAX_EVIDENCE_ID_BYTES: usize = 16 << 20;
/// A manifest has all the evidence that its volume needs, if that has at most this size.
const MAX_COMPLETE_EVIDENCE_BYTES: usize = 64 << 10;
/// Otherwise it omits each object that this many earlier manifests have.
const EVIDENCE_COPY_COUNT: u8 = 3;

/// The station that writes volumes.
#[derive(Clone)]
pub struct VolumeSigner {
    /// The station key that has committed.
    pub signing_key: SigningKey,
    /// Its certificate.
    pub identity: StationIdentity,
    /// The checkpoint of the control realm.
    pub checkpoint: AuthorityCheckpoint,
    /// The volumes' keys derive from it. It is in the replicated state, and so in every backup.
    pub secret: Hash,
    /// Reads a realm's generation from the governed ledger.
    pub read_generation: fn(&Ledger, &RealmId) -> Generation,
}

/// A grant that was live when its volume was written.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ArchivedGrant {
    /// The grant, signed by its issuer.
    pub grant: Signed<Grant>,
    /// The bundle that its holder presents, if the station has built one.
    pub credential: Option<EvidenceId>,
    /// The annotations under [`Self::compute_name_keys`].
    pub names: [Option<Vec<u8>>; 2],
}

impl ArchivedGrant {
    /// Returns the annotation keys of the name of `grant` and of the name of its person.
    pub fn compute_name_keys(grant: &Grant) -> [Hash; 2] {
        [
            Domain::Annotation.hash(&(0u8, grant.name_hash)),
            Self::compute_person_name_key(grant.person),
        ]
    }

    /// Returns the annotation key of the name of `person`.
    pub fn compute_person_name_key(person: realmlog_protocol::PersonId) -> Hash {
        Domain::Annotation.hash(&(1u8, person))
    }
}

/// A write-once value of the station's replicated state, which the station does not interpret.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Annotation {
    /// Its first value stays.
    pub key: Hash,
    /// In a log of annotations, the key before this one. A recovery restores no log across a gap.
    pub previous_key: Option<Hash>,
    /// At most 1 KiB.
    pub value: Bytes,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// Its key is zero, and so is the manifest's length.
    pub volume: Volume,
    pub key_check: [u8; TAG_BYTES],
    /// The volume before this one in the catalog.
    pub previous: Option<VolumeId>,
    pub index_seed: Hash,
    /// Authenticates the commits for a station that cannot derive the key.
    pub commits_hash: Hash,
    /// Those of the volume's realms that are not the original one.
    pub generations: Vec<(RealmId, Generation)>,
    /// What the commits and the checkpoint need, dependencies first. See [`EVIDENCE_COPY_COUNT`].
    pub evidence: Vec<EvidenceObject>,
    pub checkpoint: AuthorityCheckpoint,
    pub identity: StationIdentity,
    /// Parents first. They follow the other fields if there are any, since version 0.2.0 wrote none.
    #[borsh(skip)]
    pub grants: Vec<ArchivedGrant>,
    /// Of realms whose close is in this or an earlier volume. They follow `grants` if there are any.
    #[borsh(skip)]
    pub closed_redactions: Vec<Entry>,
    /// Oldest first. They follow `closed_redactions` if there are any.
    #[borsh(skip)]
    pub annotations: Vec<Annotation>,
}

pub(crate) fn hash_object(part: Part, bytes: &[u8]) -> Hash {
    Domain::StateKey.hash(&("archive object", part as u8, bytes))
}

impl Manifest {
    /// Returns the object's bytes.
    pub fn sign(&self, key: &SigningKey) -> Vec<u8> {
        let mut content = encode(self);
        if !self.annotations.is_empty() {
            content.extend(encode(&(&self.grants, &self.closed_redactions, &self.annotations)));
        } else if !self.closed_redactions.is_empty() {
            content.extend(encode(&(&self.grants, &self.closed_redactions)));
        } else if !self.grants.is_empty() {
            content.extend(encode(&self.grants));
        }
        encode(&(key.sign(&hash_object(Part::Manifest, &content)), content))
    }

    /// Returns `None` unless a station key of the organization has signed `bytes` as the manifest of `id`.
    pub fn verify(session: &Session, id: VolumeId, bytes: &[u8]) -> Option<Self> {
        let (signature, content): (Signature, Vec<u8>) = decode(bytes).ok()?;
        let mut remainder = &content[..];
        let mut manifest = Self::deserialize(&mut remainder).ok()?;
        if !remainder.is_empty() {
            manifest.grants = Vec::deserialize(&mut remainder).ok()?;
        }
        if !remainder.is_empty() {
            manifest.closed_redactions = Vec::deserialize(&mut remainder).ok()?;
        }
        if !remainder.is_empty() {
            manifest.annotations = decode(remainder).ok()?;
        }
        let station = manifest.identity.verify().ok()?;
        let is_valid = (station.organization, station.key_epoch, manifest.volume.id)
            == (session.archive.organization, id.key_epoch, id)
            && station.station_key.verify(&hash_object(Part::Manifest, &content), &signature);
        manifest.volume.lengths[Part::Manifest as usize] = bytes.len() as u64;
        is_valid.then_some(manifest)
    }
}

/// The evidence that this node knows to be in the manifests of listed volumes.
pub(crate) struct ArchivedEvidence {
    /// The number of manifests that have each object.
    ids: SizedCache<EvidenceId, u8>,
    /// The last manifest that this node has written, and its objects.
    last_written: (VolumeId, Vec<EvidenceId>),
}

impl Default for ArchivedEvidence {
    fn default() -> Self {
        Self { ids: SizedCache::new(MAX_EVIDENCE_ID_BYTES), last_written: Default::default() }
    }
}

impl Session {
    /// Returns the objects that the manifest of `volume` needs for `roots`.
    pub fn collect_evidence(
        &self,
        volume: VolumeId,
        roots: &[EvidenceId],
    ) -> Result<Vec<EvidenceObject>> {
        let ArchivedEvidence { ids, last_written } = &mut *self.archive.evidence.lock();
        let (last_volume, last_ids) = std::mem::take(last_written);
        let count_copies = |id: &EvidenceId| ids.get(id).map_or(0, |count| *count);
        if self.is_listed(&last_volume)? {
            for id in last_ids {
                ids.insert(id, Arc::new(count_copies(&id).saturating_add(1)), 0);
            }
        }
        let is_complete = self.is_closure_small(roots)?;
        let is_omitted = |id: &EvidenceId| !is_complete && count_copies(id) >= EVIDENCE_COPY_COUNT;
        let closure = EvidenceClosure::find(&*self.governed, roots, is_omitted)?;
        let (new_ids, objects) = closure.collect_objects()?.into_iter().unzip();
        *last_written = (volume, new_ids);
        Ok(objects)
    }

    /// Returns whether `roots` and their dependencies fit in [`MAX_COMPLETE_EVIDENCE_BYTES`].
    fn is_closure_small(&self, roots: &[EvidenceId]) -> Result<bool> {
        let (mut pending_ids, mut byte_count) = (roots.to_vec(), 0);
        let mut visited_ids = BTreeSet::from([EvidenceId::ZERO]);
        while let Some(id) = pending_ids.pop() {
            if visited_ids.insert(id)
                && let Some(object) = self.governed.get_evidence(&id)?
            {
                byte_count += encode(&object).len();
                if byte_count > MAX_COMPLETE_EVIDENCE_BYTES {
                    return Ok(false);
                }
                pending_ids.extend(object.list_dependencies());
            }
        }
        Ok(true)
    }
}
