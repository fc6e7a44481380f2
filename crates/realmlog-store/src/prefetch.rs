//! Loads the index and dictionary slots of upcoming appends into the CPU's cache.

use realmlog_protocol::{BatchSignature, Entry};

use crate::codec::ValueClass::{Identifier, Transient};
use crate::index::IndexKey;
use crate::writer::StoreWriter;

impl StoreWriter<'_> {
    /// Speeds up looking for `key` and encoding `entry` soon. It changes nothing.
    #[inline]
    pub fn prefetch_entry(&self, key: IndexKey, Entry { event, admission }: &Entry) {
        let (state, checkpoint) = (&*self.state, &admission.checkpoint);
        state.memtable.prefetch_slot(key.0);
        for id in [&event.circle.0, &event.evidence_id.0, &checkpoint.revocation_hash.0] {
            state.literals.prefetch_slot(Identifier, &id.0);
        }
        self.prefetch_signature(&admission.batch);
    }

    /// Speeds up encoding `batch` soon. It changes nothing.
    #[inline]
    pub fn prefetch_signature(&self, batch: &BatchSignature) {
        let siblings = batch.path.siblings.iter().map(|hash| &hash.0);
        siblings
            .chain(batch.signature.0.as_chunks().0)
            .for_each(|value| self.state.literals.prefetch_slot(Transient, value));
    }
}
