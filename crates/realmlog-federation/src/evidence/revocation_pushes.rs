//! Encodes and stores the segments of revocation logs that are pushed ahead of their first use.

use std::sync::Arc;

use parking_lot::Mutex;
use realmlog_engine::publisher::RevocationPush;
use realmlog_ledger::EvidenceReader;
use realmlog_protocol::{EvidenceId, HashedSegment, OrganizationId, RevocationSegment, encode};
use realmlog_transport::{ProtocolVersion, Session};

use super::Urgency;
use super::quota::REVOCATION_BYTES;
use crate::cache::GenerationalCache;
use crate::context::Context;
use crate::error::Result;
use crate::wire::{Message, write_evidence_message};

/// A peer of an earlier release gets this many of the last entries as objects, and fetches the rest.
const MAX_PUSHED_OBJECTS: u64 = 64;
const MESSAGE_CACHE_CAPACITY: usize = 8;

pub(super) struct RevocationMessage {
    pub payload: Vec<u8>,
    pub entry_count: usize,
}

/// The last id, the number of entries, and the urgency if the entries are sent as objects.
type MessageKey = (EvidenceId, u64, Option<Urgency>);

/// Nearly all peers get the same message.
pub(super) type MessageCache =
    Mutex<GenerationalCache<MessageKey, Arc<RevocationMessage>, MESSAGE_CACHE_CAPACITY>>;

impl Context {
    /// Returns `None` if the entries of `push` cannot be read.
    pub(super) fn build_revocation_message(
        &self,
        push: &RevocationPush,
        session: &Session,
    ) -> Option<Arc<RevocationMessage>> {
        let key @ (last_id, max_count, object_urgency) = match session.protocol_version()
            >= ProtocolVersion::V4
        {
            true => (push.last_id, push.entry_count, None),
            false => (push.last_id, push.entry_count.min(MAX_PUSHED_OBJECTS), Some(push.urgency)),
        };
        let mut messages = self.evidence_source.revocation_messages.lock();
        if let Some(message) = messages.get(&key) {
            return Some(message.clone());
        }
        let segment = self.ledgers.read_revocation_segment(&last_id, max_count as usize).ok()??;
        let (entry_count, mut payload) = (segment.grants.len(), Vec::new());
        match object_urgency {
            None => payload = encode(&Message::Revocations(segment)),
            Some(urgency) => {
                let objects = Vec::from_iter(segment.list_objects().map(|(_, it)| encode(&it)));
                write_evidence_message(urgency, objects.iter().map(Vec::as_slice), &mut payload);
            }
        }
        let message = Arc::new(RevocationMessage { payload, entry_count });
        messages.insert(key, message.clone());
        Some(message)
    }

    /// Stores the new entries of `segment`, which `sender` has pushed or else a sibling has copied. A
    /// segment that continues no log here is dropped, and its entries are fetched when they are needed.
    pub fn store_pushed_segment(&self, segment: RevocationSegment, sender: Option<OrganizationId>) {
        if let Err(error) = self.try_store_pushed_segment(segment, sender) {
            tracing::warn!(%error, "cannot store pushed revocation entries");
        }
    }

    fn try_store_pushed_segment(
        &self,
        segment: RevocationSegment,
        sender: Option<OrganizationId>,
    ) -> Result<()> {
        let segment = HashedSegment::new(segment);
        let length = segment.grants.len();
        let segment = segment.copy_range(self.count_stored_entries(&segment)..length);
        let byte_count = segment.grants.len() * REVOCATION_BYTES;
        let is_stored = byte_count > 0
            && (segment.previous == EvidenceId::ZERO
                || self.load_small_local_evidence(&segment.previous)?)
            && sender.is_none_or(|sender| self.charge_push(sender, byte_count))
            && self.store_revocations(&segment)?;
        if is_stored && sender.is_some() && self.is_gateway() {
            self.copy_revocations_to_siblings(segment);
        }
        Ok(())
    }
}
