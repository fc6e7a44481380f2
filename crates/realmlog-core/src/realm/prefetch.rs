//! Loads what stage 2 will read into the CPU's cache. Nothing here affects a result.

use realmlog_crypto::prefetch_value;

use super::RealmState;
use crate::{VerifiedEntry, table::prefetch_item};

impl RealmState {
    /// Speeds up applying each entry to the state beside it.
    ///
    /// Each loop takes one dependent step for all entries, so that their cache misses overlap.
    pub(super) fn prefetch_entries(items: &[(&Self, &VerifiedEntry)]) {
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
