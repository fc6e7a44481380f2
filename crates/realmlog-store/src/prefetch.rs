//! Loads the dictionary slots of upcoming appends into the CPU's cache.
//!
//! Misses overlap only if few instructions lie between them, so slots are first listed and then read.

use realmlog_protocol::{AuthorityCheckpoint, BatchSignature, Entry};

use crate::codec::{ValueClass, hash_value};
use crate::record::get_slot_index;
use crate::store::Store;

/// The slots that some appends will use.
pub struct PrefetchList {
    literal_slots: Vec<u16>,
}

impl PrefetchList {
    /// Creates a list with room for `entry_count` entries.
    pub fn with_capacity(entry_count: usize) -> Self {
        Self { literal_slots: Vec::with_capacity(20 * entry_count) }
    }

    /// Adds what encoding `entry` reads.
    #[inline]
    pub fn add_entry(&mut self, Entry { event, admission }: &Entry) {
        let AuthorityCheckpoint { organization, station_certificate, revocation_hash, .. } =
            &admission.checkpoint;
        let checkpoint_ids = [&organization.0, &station_certificate.0, &revocation_hash.0];
        for id in checkpoint_ids.into_iter().chain([&event.circle.0, &event.evidence_id.0]) {
            self.literal_slots.push(get_slot_index(ValueClass::Identifier, hash_value(&id.0)));
        }
        self.add_signature(&admission.batch);
    }

    /// Adds what encoding `batch` reads.
    #[inline]
    pub fn add_signature(&mut self, batch: &BatchSignature) {
        let values =
            batch.path.siblings.iter().map(|hash| &hash.0).chain(batch.signature.0.as_chunks().0);
        self.literal_slots
            .extend(values.map(|value| get_slot_index(ValueClass::Transient, hash_value(value))));
    }
}

impl Store {
    /// Speeds up the appends of `list` if they come next. It changes nothing.
    pub fn prefetch_slots(&self, list: &PrefetchList) {
        self.state.lock().literals.prefetch_slots(&list.literal_slots);
    }
}

/// Performs the memory reads of `words`, none of which waits for another.
#[inline]
pub(crate) fn load_words(words: impl Iterator<Item = u64>) {
    std::hint::black_box(words.fold(0, |combined, word| combined ^ word));
}
