//! A transfer in commits that a recovery has given up.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{CommitCertificate, Hash, OrganizationId};

use crate::CommitId;

/// A valid transfer of a realm that its recovered station has continued on another branch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LateTransfer {
    /// The new station.
    pub station: OrganizationId,
    /// The commit that holds the transfer.
    pub commit: CommitId,
    /// The hash and the original certificate of `commit`, and of the station's earlier transfers on
    /// that branch.
    pub certificates: Vec<(Hash, CommitCertificate)>,
    /// Whether the station's operator has confirmed that no stolen key forged it.
    pub is_confirmed: bool,
}

impl LateTransfer {
    /// The most items of `certificates`.
    pub const MAX_CERTIFICATE_COUNT: usize = 16;

    /// Returns the original certificate of the transfer with this commit `hash`.
    pub fn find_certificate(&self, hash: &Hash) -> Option<&CommitCertificate> {
        self.certificates.iter().find(|(own, _)| own == hash).map(|(_, certificate)| certificate)
    }
}
