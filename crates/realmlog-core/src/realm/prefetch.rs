//! Loads what stage 2 will read into the CPU's cache. Nothing here affects a result.

use realmlog_crypto::{MerkleMap, prefetch_value};
use realmlog_protocol::{Action, Domain, StateKey};

use super::RealmState;
use crate::{VerifiedCommit, VerifiedEntry};

/// The commits of a long run that are prefetched together.
const GROUP_LENGTH: usize = 32;

impl RealmState {
    /// Speeds up a long run. Call it before each commit with all later ones. Returns those that
    /// this call has prefetched.
    pub fn prefetch_commits<'a>(&self, remaining: &'a [VerifiedCommit]) -> &'a [VerifiedCommit] {
        if remaining.is_empty() || !remaining.len().is_multiple_of(GROUP_LENGTH) {
            return &[];
        }
        let group = &remaining[..GROUP_LENGTH];
        let entries = group.iter().flat_map(|commit| &commit.entries).take(2 * GROUP_LENGTH);
        Self::prefetch_entries(&Vec::from_iter(entries.map(|entry| (self, entry))));
        group
    }

    /// Speeds up applying each entry to the state beside it.
    ///
    /// Each loop takes one dependent step for all entries, so that their cache misses overlap.
    pub fn prefetch_entries(items: &[(&Self, &VerifiedEntry)]) {
        if items.len() <= 1 {
            return;
        }
        for group in items.chunk_by(|(left, _), (right, _)| std::ptr::eq(*left, *right)) {
            prefetch_value(group[0].0);
            for (_, entry) in group {
                prefetch_value(&entry.get_event().content);
                prefetch_value(&entry.get_entry().admission.time);
                entry.facts.bundle.prefetch_summary();
                prefetch_value(&*entry.checkpoint);
            }
        }
        let circles: Vec<_> = items
            .iter()
            .map(|(state, entry)| {
                state
                    .get_circle(&entry.get_entry().event.circle)
                    .inspect(|circle| prefetch_value(*circle))
            })
            .collect();
        let frontiers: Vec<_> = items
            .iter()
            .map(|(state, entry)| {
                state.log.commit_hashes.prefetch_peaks();
                state
                    .get_frontier(&entry.checkpoint.get_checkpoint().organization)
                    .inspect(|frontier| prefetch_value(*frontier))
            })
            .collect();
        for ((_, entry), circle) in items.iter().zip(circles) {
            let signer = entry.facts.bundle.get_identity();
            circle
                .and_then(|circle| circle.members.get(&signer))
                .into_iter()
                .for_each(prefetch_value);
        }

        let (mut maps, mut keys) =
            (Vec::with_capacity(items.len()), Vec::with_capacity(items.len()));
        for ((state, entry), frontier) in items.iter().zip(frontiers) {
            let (checkpoint, entry) = (entry.checkpoint.get_checkpoint(), entry.get_entry());
            if frontier.is_none_or(|frontier| {
                frontier.checkpoint.revocation_count < checkpoint.revocation_count
            }) {
                keys.push(StateKey::Frontier(checkpoint.organization));
            }
            if let Action::RecordPut { key, .. } = entry.event.action {
                keys.push(StateKey::Record(entry.event.circle, key));
            }
            maps.resize(keys.len(), state.map.get_merkle_map());
        }
        MerkleMap::prefetch_paths(maps.into_iter().zip(&Domain::StateKey.hash_batch(keys.iter())));
    }
}
