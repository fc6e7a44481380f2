//! The station keys of one node. They are installed on each node and never enter the Raft log.

use parking_lot::RwLock;
use realmlog_protocol::{
    CommitCertificate, EvidenceId, Hash, PublicKey, Rejection, SigningKey, StationCertificate,
    StationIdentity, reject, require,
};

use crate::machine::StationState;
use crate::node::Node;

/// Leaves under one signature. Each doubling adds 32 bytes to every admission and certificate,
/// and halves the 10 microseconds of signing that they share.
pub(crate) const MAX_SIGNATURE_LEAVES: usize = 16;

/// A station key and the root's certificate for it.
#[derive(Clone, Debug)]
pub struct StationKeys {
    /// The private key.
    pub signing_key: SigningKey,
    /// The chain from the organization's genesis to the certificate of `signing_key`.
    pub identity: StationIdentity,
}

/// The newest keys, and the one before, which signs until the newest has committed.
pub(crate) struct KeyRing(RwLock<(StationKeys, Option<SigningKey>)>);

impl KeyRing {
    pub fn new(keys: StationKeys) -> Self {
        Self(RwLock::new((keys, None)))
    }

    pub fn add_keys(&self, keys: StationKeys) {
        let (newest, previous) = &mut *self.0.write();
        if newest.identity != keys.identity {
            *previous = Some(std::mem::replace(newest, keys).signing_key);
        }
    }

    pub fn get_newest_identity(&self) -> StationIdentity {
        self.0.read().0.identity.clone()
    }

    fn find_key(&self, public_key: &PublicKey) -> Option<SigningKey> {
        let (newest, previous) = &*self.0.read();
        std::iter::once(&newest.signing_key)
            .chain(previous)
            .find(|key| key.public_key() == *public_key)
            .cloned()
    }
}

/// The key of the current epoch.
pub(crate) struct Signer {
    pub key: SigningKey,
    pub certificate_id: EvidenceId,
}

impl Node {
    /// Returns the key of the epoch in `state`, or the reason why this replica must not sign.
    pub fn get_signer(&self, state: &StationState) -> Result<Signer, Rejection> {
        require!(
            self.consensus.get_health().may_sign(),
            AuthorityUnavailable,
            "this replica is recovering its data"
        );
        let key = self.find_signing_key(&state.check_operational()?.certificate)?;
        self.check_key_not_replaced(state)?;
        Ok(Signer { key, certificate_id: state.control.get_checkpoint().station_certificate })
    }

    pub fn find_signing_key(
        &self,
        certificate: &StationCertificate,
    ) -> Result<SigningKey, Rejection> {
        self.keys.find_key(&certificate.station_key).ok_or_else(|| {
            reject!(
                AuthorityUnavailable,
                "this node lacks the station key of key_epoch {}",
                certificate.key_epoch
            )
        })
    }

    /// Signs `leaves`, such as the hashes of applied commits, and returns one signature for each.
    pub fn sign_leaves(&self, leaves: &[Hash]) -> Result<Vec<CommitCertificate>, Rejection> {
        self.sign_in_batches(leaves, MAX_SIGNATURE_LEAVES)
    }

    /// Like [`Self::sign_leaves`], with `batch_length` leaves under each signature.
    pub fn sign_in_batches(
        &self,
        leaves: &[Hash],
        batch_length: usize,
    ) -> Result<Vec<CommitCertificate>, Rejection> {
        let Signer { key, certificate_id } = self.get_signer(&self.read_state())?;
        let batches = leaves.chunks(batch_length);
        self.counters.signatures_made.add(batches.len());
        Ok(batches
            .flat_map(|batch| CommitCertificate::sign_leaves(&key, certificate_id, batch))
            .collect())
    }
}
