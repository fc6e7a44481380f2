//! The transfers that this station has made or accepted. They are in the replicated state, because
//! its signature no longer proves either once the key is retired.

use borsh::BorshSerialize;
use bytes::Bytes;
use realmlog_consensus::Priority;
use realmlog_protocol::{
    Action, Domain, Hash, KeyEpoch, KeyStanding, RealmId, Rejection, Transfer, reject, require,
};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, RecordKey};
use crate::node::Node;

/// A hash that the station has signed.
#[derive(Clone, Copy, BorshSerialize)]
pub(super) enum SignedLeaf {
    TransferCommit(Hash),
    Acceptance(Hash),
}

impl SignedLeaf {
    fn to_record_key(self) -> RecordKey {
        RecordKey::Annotation(Domain::StateKey.hash(&("signed transfer", self)))
    }
}

impl Station {
    /// Returns whether this station has ended a tenure with the commit `commit_hash`, and has
    /// recorded that. It does so before it deletes its copy of the realm.
    pub fn has_transfer_record(&self, commit_hash: &Hash) -> bool {
        self.node.has_signature_record(SignedLeaf::TransferCommit(*commit_hash)) == Ok(true)
    }
}

impl Node {
    pub(super) fn is_recorded(&self, key: RecordKey) -> Result<bool, Rejection> {
        Ok(key.read_value(&self.ledgers.governed).map_err(convert_ledger_error)?.is_some())
    }

    /// Replicates an empty record under `key`. Returns false if it existed.
    pub(super) async fn put_empty_record(&self, key: RecordKey) -> Result<bool, Rejection> {
        let is_new = !self.is_recorded(key)?;
        if is_new {
            let command = Command::PutRecords(vec![(key, Bytes::new())]);
            self.replicate_command(command, Priority::Normal).await?;
        }
        Ok(is_new)
    }

    pub(super) fn has_signature_record(&self, leaf: SignedLeaf) -> Result<bool, Rejection> {
        self.is_recorded(leaf.to_record_key())
    }

    /// Returns false if `leaf` was already recorded.
    pub(super) async fn record_signature(&self, leaf: SignedLeaf) -> Result<bool, Rejection> {
        self.put_empty_record(leaf.to_record_key()).await
    }

    pub(super) async fn record_own_transfers(&self, realm: &RealmId) -> Result<(), Rejection> {
        for transfer in self.ledgers.list_transfers(realm, ..).map_err(convert_ledger_error)? {
            if transfer.former_station == self.organization {
                self.record_signature(SignedLeaf::TransferCommit(transfer.hash)).await?;
            }
        }
        Ok(())
    }

    /// Returns whether this station's operator has accepted the transfer with the hash `leaf`.
    pub fn has_acceptance_record(&self, leaf: Hash) -> Result<bool, Rejection> {
        self.has_signature_record(SignedLeaf::Acceptance(leaf))
    }

    /// Returns `None` unless `action` is a transfer whose acceptance has a valid certificate.
    pub(super) fn judge_acceptance_key(
        &self,
        action: &Action,
    ) -> Result<Option<(KeyEpoch, KeyStanding)>, Rejection> {
        let Action::RealmTransfer(transfer) = action else { return Ok(None) };
        let certificate_id = transfer.acceptance.station_certificate;
        self.load_evidence(&certificate_id)?;
        Ok(self
            .evidence
            .find_station(&certificate_id)
            .map(|key| (key.key_epoch, self.judge_key(&key))))
    }

    /// Fails if `action` is a transfer whose acceptance has a withdrawn organization's key, a
    /// conflicting key, or a retired one unless `is_confirmed`. Rule V9 reports an invalid acceptance.
    pub fn check_acceptance_key(
        &self,
        action: &Action,
        is_confirmed: bool,
    ) -> Result<(), Rejection> {
        if let Action::RealmTransfer(transfer) = action {
            require!(
                !self.transport.directory().is_peer_withdrawn(&transfer.station),
                InvalidTransfer,
                "organization {} is not a member of the consortium",
                transfer.station
            );
        }
        let Some((key_epoch, standing)) = self.judge_acceptance_key(action)? else { return Ok(()) };
        require!(
            standing == KeyStanding::Current || (standing == KeyStanding::Retired && is_confirmed),
            InvalidTransfer,
            "the acceptance's key {key_epoch} is {standing}; run `realmlog station accept-transfer` again"
        );
        Ok(())
    }

    /// Fails unless this station has accepted the transfer in commit `number` of the mirror. The
    /// former station may have ordered an acceptance that a retired key forged.
    pub(super) fn check_own_acceptance(
        &self,
        realm: RealmId,
        number: u64,
    ) -> Result<(), Rejection> {
        let (leaf, action) = self.read_acceptance(realm, number)?;
        if self.has_acceptance_record(leaf)? {
            Ok(())
        } else {
            self.check_acceptance_key(&action, false)
        }
    }

    /// Returns the hash of the acceptance and the transfer in commit `number` of the mirror.
    pub(super) fn read_acceptance(
        &self,
        realm: RealmId,
        number: u64,
    ) -> Result<(Hash, Action), Rejection> {
        let commit = self.ledgers.mirror.read_commit_without_bodies(&realm, number);
        let entry =
            commit.map_err(convert_ledger_error)?.and_then(|mut commit| commit.entries.pop());
        let Some(action @ Action::RealmTransfer(transfer)) =
            entry.as_ref().map(|entry| &entry.event.action)
        else {
            return Err(reject!(ReplicaBehind, "commit {number} of realm {realm} has no transfer"));
        };
        let leaf = Transfer::hash_acceptance(realm, transfer.station, transfer.tenure);
        Ok((leaf, action.clone()))
    }
}
