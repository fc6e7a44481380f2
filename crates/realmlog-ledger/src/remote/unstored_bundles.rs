//! The bundles of fetched commits for which the disk budget has no room.
//!
//! Readers find them like stored ones. They do not count as stored, so no new commit relies on them.

use foldhash::HashMap;
use realmlog_protocol::{EvidenceId, EvidenceObject};

use crate::ledger::Ledger;

const MAX_GENERATION_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct UnstoredBundles {
    current: HashMap<EvidenceId, EvidenceObject>,
    previous: HashMap<EvidenceId, EvidenceObject>,
    /// Of `current`.
    byte_count: usize,
}

impl UnstoredBundles {
    pub fn get_object(&self, id: &EvidenceId) -> Option<EvidenceObject> {
        self.current.get(id).or_else(|| self.previous.get(id)).cloned()
    }
}

impl Ledger {
    /// Keeps `objects` in memory for reads. They are all that the ledger lacks of the bundles of one
    /// fetched block, and the caller bounds their size.
    pub fn cache_unstored_bundles(&self, objects: Vec<(EvidenceId, EvidenceObject)>) {
        let content = self.shared.lock_content();
        let bundles = &mut *content.remote.unstored_bundles.lock();
        if bundles.byte_count > MAX_GENERATION_BYTES {
            // A cached block must not outlast its bundles.
            content.remote.forget_answers(|_| true);
            (bundles.previous, bundles.byte_count) = (std::mem::take(&mut bundles.current), 0);
        }
        for (id, object) in objects {
            let byte_count = size_of_val(&object) + borsh::object_length(&object).unwrap_or(0);
            if bundles.current.insert(id, object).is_none() {
                bundles.byte_count += byte_count;
            }
        }
    }
}
