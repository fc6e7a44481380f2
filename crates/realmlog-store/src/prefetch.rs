//! Loads the index and dictionary slots of upcoming appends into the CPU's cache.

use realmlog_protocol::Entry;

use crate::codec::ValueClass::{Identifier, Transient};
use crate::index::IndexKey;
use crate::writer::StoreWriter;

impl StoreWriter<'_> {
    /// Speeds up looking for `key` and encoding `entry` soon. It changes nothing.
    #[inline]
    pub fn prefetch_entry(&mut self, key: IndexKey, Entry { event, admission }: &Entry) {
        let (state, checkpoint) = (&mut *self.state, &admission.checkpoint);
        state.memtable.prefetch_slot(key.0);
        for id in [&event.circle.0, &event.evidence_id.0, &checkpoint.revocation_hash.0] {
            state.literals.prefetch_slot(Identifier, &id.0);
        }
        for hash in &admission.batch.path.siblings {
            state.literals.prefetch_slot(Transient, &hash.0);
        }
    }
}
