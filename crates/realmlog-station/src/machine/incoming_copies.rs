//! The copy of another station's realm that this station holds for a transfer that has not committed.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::{INCOMING_COPY_METADATA, Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{KeyEpoch, RealmId, decode, encode};

use super::{Failure, Machine};

/// Marks a realm of the governed ledger from before its first imported commit until the takeover.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct IncomingCopy {
    /// The tenure that the transfer would begin.
    pub tenure: u32,
    /// The key epoch in which the copy began. A loss of data since then has changed the key epoch.
    pub key_epoch: Option<KeyEpoch>,
    /// The commits that the station still held from its own earlier tenure.
    pub initial_commit_count: u64,
    /// Whether the station has held the realm before, so that its archive may have erased bodies of it.
    pub has_earlier_copy: bool,
    /// Whether the station may have confirmed the copy, so that the transfer may have committed.
    pub is_confirmable: bool,
}

impl IncomingCopy {
    pub fn read(governed: &Ledger, realm: &RealmId) -> Option<Self> {
        decode(&governed.get_realm_metadata(realm, INCOMING_COPY_METADATA)?).ok()
    }
}

impl Machine {
    pub(super) fn put_incoming_copy(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
        copy: IncomingCopy,
    ) -> Result<(), LedgerError> {
        // The realm may have been taken over since the proposal.
        let is_governed = self.ledger.get_head(&realm).is_some_and(|head| {
            head.station == self.organization && !self.ledger.has_incoming_copy(&realm)
        });
        if is_governed {
            return Ok(());
        }
        batch.set_realm_metadata(&realm, INCOMING_COPY_METADATA, Some(encode(&copy).into()))
    }

    /// Makes the copy of `realm`, if it has one, an ordinary realm of the governed ledger.
    pub(super) fn remove_copy_record(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: &RealmId,
    ) -> Result<(), LedgerError> {
        match self.ledger.has_incoming_copy(realm) {
            true => batch.set_realm_metadata(realm, INCOMING_COPY_METADATA, None),
            false => Ok(()),
        }
    }

    pub(super) fn discard_incoming_copy(
        &self,
        batch: &mut LedgerBatch<'_>,
        realm: RealmId,
    ) -> Result<(), Failure> {
        let Some(copy) = IncomingCopy::read(&self.ledger, &realm) else { return Ok(()) };
        // Without a commit of the other station, nothing shows that it holds the own tenure.
        let head = self.ledger.get_head(&realm);
        if let Some(head) = head.filter(|head| head.number >= copy.initial_commit_count) {
            self.check_recovery_allows_release(realm)?;
            self.drop_governed_copy(batch, head)?;
        }
        Ok(self.remove_copy_record(batch, &realm)?)
    }
}
