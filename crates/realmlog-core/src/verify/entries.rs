//! Rules V1 to V3 and the stateless part of V4, for admitted entries.
//!
//! Each entry passes through three steps, so that signatures are verified together while errors
//! are still reported in rule order: resolve its evidence, queue its signatures, and conclude.

use std::sync::Arc;

use realmlog_crypto::prefetch_value;
use realmlog_protocol::{
    BatchSignature, Domain, Entry, Event, EventId, Hash, RealmId, Signable, reject,
};

use super::{
    Unverified, VerifiedEntry, Verifier,
    events::{ResolvedEvent, UNUSED_SLOT},
    verified::BoxedEntry,
};
use crate::{
    CheckError, SignaturePolicy, VerifiedCheckpoint,
    signature_batch::{SignatureBatch, SignatureResults, SignatureSlot},
};

/// Entries are hashed in groups, which fill the SHA-256 lanes and stay in the CPU's cache.
const GROUP_LENGTH: usize = 64;

/// The hashes and evidence of an entry whose signatures are not verified yet.
pub(super) struct ResolvedEntry {
    event: ResolvedEvent,
    attestation_hash: Hash,
    /// See [`EntryHashes::admission_message`].
    admission_message: Option<Hash>,
    /// Whether the admission names the signer's organization.
    is_admitted_by_signer: bool,
    /// Whether no other event shares the admission's signature.
    is_admitted_alone: bool,
    /// Whether this node has verified or made both signatures before.
    pub has_known_signatures: bool,
    checkpoint: Result<Arc<VerifiedCheckpoint>, Box<CheckError>>,
}

/// What is derived from an entry without any evidence.
#[derive(Clone, Copy)]
struct EntryHashes {
    event_id: EventId,
    attestation_hash: Hash,
    /// What the admission's signature must cover; zero if it is trusted. `None` if its path is
    /// malformed.
    admission_message: Option<Hash>,
}

/// The producer signature and the admission signature of one entry.
pub(super) type EntrySlots = [SignatureSlot; 2];

/// An entry and the realm in whose log it appears, if any.
pub(super) type LoggedEntry<'a> = (&'a Entry, Option<&'a RealmId>);

impl Verifier<'_> {
    /// Checks rules V1 to V3 and the stateless part of V4, and returns one result per entry.
    pub fn verify_entries(
        &self,
        entries: Vec<Entry>,
    ) -> Vec<Result<VerifiedEntry, Box<Unverified<Entry>>>> {
        self.verify_boxed_entries(entries.into_iter().map(|entry| Box::new([entry])).collect())
    }

    /// Like [`Self::verify_entries`], but a valid entry is not copied.
    pub fn verify_boxed_entries(
        &self,
        entries: Vec<BoxedEntry>,
    ) -> Vec<Result<VerifiedEntry, Box<Unverified<Entry>>>> {
        let resolved =
            self.resolve_entries(&Vec::from_iter(entries.iter().map(|entry| (&entry[0], None))));
        let mut batch = SignatureBatch::with_capacity(self.policy, entries.len());
        let slots: Vec<_> = entries
            .iter()
            .zip(&resolved)
            .map(|(entry, resolved)| resolved.queue_signatures(&entry[0], &mut batch))
            .collect();
        let results = batch.verify();
        let inputs = entries.into_iter().zip(resolved).zip(slots);
        inputs.map(|((entry, resolved), slots)| resolved.conclude(entry, slots, &results)).collect()
    }

    pub(super) fn resolve_entries(&self, entries: &[LoggedEntry<'_>]) -> Vec<ResolvedEntry> {
        let mut resolved = Vec::with_capacity(entries.len());
        for group in entries.chunks(GROUP_LENGTH) {
            resolved.extend(self.resolve_group(group, &self.hash_group(group)));
        }
        resolved
    }

    /// Looks up the evidence that `resolved`, an earlier result for `entries`, has lacked.
    pub(super) fn resolve_entries_again(
        &self,
        entries: &[LoggedEntry<'_>],
        resolved: &mut [ResolvedEntry],
    ) {
        let indexes: Vec<_> =
            (0..resolved.len()).filter(|index| resolved[*index].lacks_evidence()).collect();
        for indexes in indexes.chunks(GROUP_LENGTH) {
            let copy_input = |index: &usize| {
                let ResolvedEntry { ref event, attestation_hash, admission_message, .. } =
                    resolved[*index];
                let hashes =
                    EntryHashes { event_id: event.id, attestation_hash, admission_message };
                (entries[*index], hashes)
            };
            let (group, hashes): (Vec<_>, Vec<_>) = indexes.iter().map(copy_input).unzip();
            group.iter().for_each(|(entry, _)| prefetch_value(*entry));
            for (index, entry) in indexes.iter().zip(self.resolve_group(&group, &hashes)) {
                resolved[*index] = entry;
            }
        }
    }

    fn hash_group(&self, group: &[LoggedEntry<'_>]) -> Vec<EntryHashes> {
        let entries = group.iter().map(|(entry, _)| *entry);
        entries.clone().for_each(prefetch_value);
        let ids = Event::DOMAIN.hash_batch(entries.clone().map(|entry| &entry.event.content));
        let attestation_hashes = Entry::compute_attestation_hashes(entries);
        let messages = self.compute_admission_messages(group, &ids);
        let build_hashes = |((id, attestation_hash), admission_message)| EntryHashes {
            event_id: EventId(id),
            attestation_hash,
            admission_message,
        };
        ids.into_iter().zip(attestation_hashes).zip(messages).map(build_hashes).collect()
    }

    fn resolve_group(
        &self,
        group: &[LoggedEntry<'_>],
        hashes: &[EntryHashes],
    ) -> impl Iterator<Item = ResolvedEntry> {
        let inputs = group.iter().zip(hashes);
        let events = self.resolve_events(
            inputs.clone().map(|((entry, realm), hashes)| (&*entry.event, hashes.event_id, *realm)),
        );
        let checkpoints = self
            .evidence
            .resolve_checkpoints(group.iter().map(|(entry, _)| &entry.admission.checkpoint));
        let admitted_here = match self.policy {
            SignaturePolicy::Verify => {
                self.evidence.find_admitted_entries(inputs.map(|((entry, _), hashes)| {
                    (*entry, (hashes.event_id, hashes.attestation_hash))
                }))
            }
            SignaturePolicy::Trusted => Vec::new(),
        };
        events.into_iter().zip(checkpoints).enumerate().map(move |(index, (event, checkpoint))| {
            let admission = &group[index].0.admission;
            ResolvedEntry {
                attestation_hash: hashes[index].attestation_hash,
                admission_message: hashes[index].admission_message,
                is_admitted_by_signer: event.is_from(&admission.checkpoint.organization),
                is_admitted_alone: admission.batch.path.siblings.is_empty(),
                has_known_signatures: admitted_here.get(index) == Some(&true),
                event,
                checkpoint,
            }
        })
    }

    fn compute_admission_messages(
        &self,
        group: &[LoggedEntry<'_>],
        event_ids: &[Hash],
    ) -> Vec<Option<Hash>> {
        if self.policy == SignaturePolicy::Trusted {
            return vec![Some(Hash::ZERO); group.len()];
        }
        let admissions = group.iter().map(|(entry, _)| &entry.admission);
        let preimages = admissions
            .clone()
            .zip(event_ids)
            .map(|(admission, id)| admission.get_leaf_preimage(EventId(*id)));
        let leaves = Domain::Admission.hash_batch(preimages);
        BatchSignature::compute_messages(admissions.map(|admission| &admission.batch).zip(&leaves))
    }
}

impl ResolvedEntry {
    /// Returns the event id and the attestation hash.
    pub fn get_hashes(&self) -> (EventId, Hash) {
        (self.event.id, self.attestation_hash)
    }

    fn lacks_evidence(&self) -> bool {
        self.list_errors().any(|error| matches!(error, CheckError::Pending(_)))
    }

    /// Returns the errors that are known before any signature is verified.
    pub fn list_errors(&self) -> impl Iterator<Item = &CheckError> {
        let errors =
            self.event.facts.as_ref().err().into_iter().chain(self.checkpoint.as_ref().err());
        errors.map(Box::as_ref)
    }

    pub fn queue_signatures<'a>(
        &'a self,
        entry: &'a Entry,
        batch: &mut SignatureBatch<'a>,
    ) -> EntrySlots {
        if self.has_known_signatures && self.list_errors().next().is_none() {
            return [SignatureSlot::Decided(true); 2];
        }
        let producer_slot = self.event.queue_signature(&entry.event, batch);
        let admission_slot = match (self.admission_message, &self.checkpoint) {
            (Some(message), Ok(checkpoint)) if self.is_admitted_by_signer => {
                let key = &checkpoint.get_station().station_key;
                match self.is_admitted_alone {
                    true => batch.add_signature(key, message, &entry.admission.batch.signature),
                    false => batch.add_batch_signature(key, Some(message), &entry.admission.batch),
                }
            }
            _ => UNUSED_SLOT,
        };
        [producer_slot, admission_slot]
    }

    /// Returns the verified entry or its first failure. It succeeds if both `slots` are valid.
    #[inline]
    pub fn conclude(
        self,
        entry: BoxedEntry,
        [producer_slot, admission_slot]: EntrySlots,
        results: &SignatureResults,
    ) -> Result<VerifiedEntry, Box<Unverified<Entry>>> {
        let Self { event, attestation_hash, checkpoint, .. } = self;
        let error = match (event.conclude(producer_slot, results), checkpoint) {
            (Ok(facts), Ok(checkpoint)) if results.is_valid(admission_slot) => {
                return Ok(VerifiedEntry { entry, facts, attestation_hash, checkpoint });
            }
            (Err(error), _) | (_, Err(error)) => *error,
            (Ok(facts), Ok(_)) => CheckError::Invalid(reject!(
                InvalidAdmission,
                "the admission of event {} is not signed by organization {}",
                facts.id,
                facts.bundle.get_organization()
            )),
        };
        let [input] = *entry;
        Err(Box::new(Unverified { input, error }))
    }
}
