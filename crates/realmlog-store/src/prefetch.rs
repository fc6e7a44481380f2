//! Loads the index and dictionary slots of upcoming appends into the CPU's cache.

use realmlog_protocol::Entry;

use crate::codec::ValueClass::{Identifier, Transient};
use crate::index::IndexKey;
use crate::store::Store;

impl Store {
    /// Speeds up inserting `keys` and encoding `entries` next. It changes nothing.
    pub fn prefetch_appends<'a>(
        &self,
        keys: &[IndexKey],
        entries: impl Iterator<Item = &'a Entry>,
    ) {
        let mut state = self.state.lock();
        for Entry { event, admission } in entries {
            let checkpoint = &admission.checkpoint;
            for id in [&event.circle.0, &event.evidence_id.0, &checkpoint.revocation_hash.0] {
                state.literals.prefetch_slot(Identifier, &id.0);
            }
            for hash in admission.batch.path.siblings.iter() {
                state.literals.prefetch_slot(Transient, &hash.0);
            }
        }
        keys.iter().for_each(|key| state.memtable.prefetch_slot(key.0));
    }
}
