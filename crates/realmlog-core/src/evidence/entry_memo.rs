//! Remembers the entries that this node has admitted, so that their signatures are not verified a
//! second time when they return in another station's commit.

use parking_lot::RwLock;
use realmlog_protocol::{Entry, EventId, Hash, OrganizationId};

use crate::{EvidenceCache, VerifiedEntry};

/// 1 MiB, which covers about a second of a busy organization's admissions.
const SLOT_COUNT: usize = 1 << 14;

/// An event id and an attestation hash. Together they cover every byte of an entry, and through
/// its evidence ids both public keys.
type EntryHashes = (EventId, Hash);

/// A direct-mapped table, allocated at its first use.
#[derive(Default)]
pub(super) struct EntryMemo(RwLock<Option<(OrganizationId, Vec<EntryHashes>)>>);

fn compute_slot_index((EventId(Hash(bytes)), _): &EntryHashes) -> usize {
    usize::from(u16::from_le_bytes([bytes[0], bytes[1]])) % SLOT_COUNT
}

impl EvidenceCache {
    /// Lets later checks of exactly these `entries` skip both signatures. All are of this node's
    /// organization, and none may have been verified under [`crate::SignaturePolicy::Trusted`].
    pub fn remember_admitted_entries<'a>(&self, entries: impl Iterator<Item = &'a VerifiedEntry>) {
        let mut memo = self.entry_memo.0.write();
        for entry in entries {
            let (_, slots) = memo.get_or_insert_with(|| {
                let empty_slot = (EventId(Hash::ZERO), Hash::ZERO);
                (entry.get_bundle().get_organization(), vec![empty_slot; SLOT_COUNT])
            });
            let hashes = entry.get_hashes();
            slots[compute_slot_index(&hashes)] = hashes;
        }
    }

    /// Returns whether each of `entries` is remembered, or an empty list if none can be.
    pub(crate) fn find_admitted_entries<'a>(
        &self,
        entries: impl Iterator<Item = (&'a Entry, EntryHashes)>,
    ) -> Vec<bool> {
        let Some((organization, slots)) = &*self.entry_memo.0.read() else { return Vec::new() };
        let is_remembered = |(entry, hashes): (&Entry, EntryHashes)| {
            entry.admission.checkpoint.organization == *organization
                && slots[compute_slot_index(&hashes)] == hashes
        };
        entries.map(is_remembered).collect()
    }
}
