//! Remembers the signers whose events this leader has refused as revoked. It selects how their further
//! events are queued and checked, and decides no outcome.

use foldhash::HashSet;
use parking_lot::RwLock;
use realmlog_protocol::EvidenceId;

/// At this size the set starts anew. A signer's next refusal enters them again.
const MAX_SIGNER_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct RevokedSigners(RwLock<HashSet<EvidenceId>>);

impl RevokedSigners {
    pub(super) fn insert_signer(&self, bundle_id: EvidenceId) {
        let mut ids = self.0.write();
        if ids.len() >= MAX_SIGNER_COUNT {
            ids.clear();
        }
        ids.insert(bundle_id);
    }

    pub(super) fn has_signer(&self, bundle_id: &EvidenceId) -> bool {
        self.0.read().contains(bundle_id)
    }
}
