//! Hashes entries in groups, which lets SHA-256 run in parallel lanes.

use realmlog_crypto::prefetch_value;
use realmlog_protocol::{
    Domain, EntriesSummary, Entry, EntrySummary, Event, EventId, Hash, Signable,
};

use super::Verifier;
use crate::SignaturePolicy;

/// A group stays in the CPU's cache until its entries are resolved.
const GROUP_LENGTH: usize = 32;

pub(super) struct EntryHashes {
    pub event_id: EventId,
    pub attestation_hash: Hash,
    /// What the admission's signature must cover. `None` if its path is malformed or it is trusted.
    pub admission_message: Option<Hash>,
    /// The `entries_hash` of a commit that has only this entry and no handoff, as most commits do.
    pub sole_entries_hash: Hash,
}

/// Returns the hashes of each of `entries`, lazily and in order.
pub(super) fn hash_entries<'a>(
    mut entries: impl Iterator<Item = &'a Entry>,
    Verifier { evidence, policy }: Verifier<'a>,
) -> impl Iterator<Item = EntryHashes> {
    let mut group = Vec::with_capacity(GROUP_LENGTH);
    std::iter::from_fn(move || {
        group.clear();
        group.extend(entries.by_ref().take(GROUP_LENGTH).inspect(|entry| prefetch_value(*entry)));
        evidence.prefetch_bundles(group.iter().map(|entry| &entry.event.evidence_id));
        (!group.is_empty()).then(|| hash_group(&group, policy))
    })
    .flatten()
}

fn hash_group(entries: &[&Entry], policy: SignaturePolicy) -> Vec<EntryHashes> {
    let event_ids = Event::DOMAIN.hash_batch(entries.iter().map(|entry| &entry.event.content));
    let attestation_hashes = Domain::Attestation
        .hash_batch(entries.iter().map(|entry| entry.get_attestation_preimage()));
    let get_leaf_preimage =
        |index: usize| entries[index].admission.get_leaf_preimage(EventId(event_ids[index]));
    let leaves = match policy {
        SignaturePolicy::Verify => {
            Domain::Admission.hash_batch((0..entries.len()).map(get_leaf_preimage))
        }
        SignaturePolicy::Trusted => Vec::new(),
    };
    let roots: Vec<_> = leaves
        .iter()
        .zip(entries)
        .map(|(leaf, entry)| entry.admission.batch.path.compute_root(*leaf))
        .collect();
    let messages = Domain::BatchRoot.hash_batch(roots.iter().map(|root| root.unwrap_or_default()));
    let first_entry_hashes =
        Domain::Entry.hash_batch(event_ids.iter().zip(&attestation_hashes).map(|(id, hash)| {
            EntrySummary { entry_index: 0, event_id: EventId(*id), attestation_hash: *hash }
        }));
    let sole_entries_hashes = Domain::Entries
        .hash_batch(first_entry_hashes.iter().map(|hash| EntriesSummary::new(None, &[*hash])));
    let collect_hashes = |index: usize| EntryHashes {
        event_id: EventId(event_ids[index]),
        attestation_hash: attestation_hashes[index],
        admission_message: roots.get(index).copied().flatten().map(|_| messages[index]),
        sole_entries_hash: sole_entries_hashes[index],
    };
    (0..entries.len()).map(collect_hashes).collect()
}
