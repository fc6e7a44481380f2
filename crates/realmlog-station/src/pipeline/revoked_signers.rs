//! Remembers the signers whose events this leader has refused as revoked. It selects how their further
//! requests are queued, and decides no outcome.

use foldhash::HashSet;
use parking_lot::RwLock;
use realmlog_engine::sequencer::Sender;
use realmlog_protocol::{ErrorCode, EvidenceId, Rejection};

/// At this size the set starts anew. A sender's next refusal enters it again.
const MAX_SENDER_COUNT: usize = 1 << 16;

/// The signers that this leader has refused as revoked, each with the connection that sent the event.
#[derive(Default)]
pub(crate) struct RevokedSigners(RwLock<HashSet<Sender>>);

impl RevokedSigners {
    /// Records the `rejection` of a verified event of the bundle `id`.
    pub(super) fn record_refusal(&self, sender: Sender, id: EvidenceId, rejection: &Rejection) {
        if rejection.code == ErrorCode::GrantRevoked && is_signer_of(sender, id) {
            let mut senders = self.0.write();
            if senders.len() >= MAX_SENDER_COUNT {
                senders.clear();
            }
            senders.insert(sender);
        }
    }

    pub fn has_sender(&self, sender: &Sender) -> bool {
        self.0.read().contains(sender)
    }
}

pub(super) fn is_signer_of(sender: Sender, bundle_id: EvidenceId) -> bool {
    matches!(sender, Sender::Client(_, Some(id)) if id == bundle_id)
}
