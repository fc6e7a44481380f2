//! Loads what stage 2 will read into the CPU's cache. Nothing here affects a result.

use realmlog_crypto::prefetch_value;

use super::RealmState;
use crate::{VerifiedCommit, VerifiedEntry, table::prefetch_item};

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
        for (state, entry) in items {
            state.map.prefetch_items(
                &entry.get_event().circle,
                &entry.facts.bundle.chain.identity.organization,
            );
            state.log.commit_hashes.prefetch_peaks();
        }
        for (state, entry) in items {
            if let Some(circle) = state.get_circle(&entry.get_event().circle) {
                prefetch_item(&circle.members, &entry.facts.bundle.chain.identity);
            }
        }
    }
}
