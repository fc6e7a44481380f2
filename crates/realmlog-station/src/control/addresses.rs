//! Reads the revocations of persons and enrolment addresses, and lifts those of addresses.

use realmlog_archive::Annotation;
use realmlog_core::RevocationStatus;
use realmlog_protocol::{Actor, Hash, Rejection, reject};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::{AddressKey, build_restoration};

impl Station {
    /// Fails with `upgrade_required` unless every replica can revoke a person as a whole. Call it
    /// after a read barrier.
    pub async fn require_person_revocations(&self) -> Result<(), Rejection> {
        self.node.require_person_revocations().await
    }

    /// Returns the revocations of each of `addresses`: those of the persons who had it as their name.
    pub fn read_address_revocations(
        &self,
        addresses: &[String],
    ) -> Result<Vec<RevocationStatus>, Rejection> {
        let key = self.read_address_key()?;
        addresses.iter().map(|it| self.read_revocation_status(key.derive_subject(it))).collect()
    }

    /// Returns the annotation that lets `address` be enrolled again, if it is revoked and has
    /// `revocation_count` revocations.
    pub fn build_address_restoration(
        &self,
        address: &str,
        revocation_count: u32,
    ) -> Result<Option<Annotation>, Rejection> {
        let subject = self.read_address_key()?.derive_subject(address);
        let status = self.read_revocation_status(subject)?;
        let id = status.find_revocation_id(subject).filter(|_| status.count == revocation_count);
        Ok(id.as_ref().map(build_restoration))
    }

    /// Returns the revocations of `subject`, such as a person id.
    pub fn read_revocation_status(&self, subject: Hash) -> Result<RevocationStatus, Rejection> {
        self.read_control_state(|control| control.read_revocation_status(subject))
    }

    /// Returns a secret of `actor` that renewals and recoveries keep, and that no partner can derive.
    pub fn derive_idempotency_secret(&self, actor: &Actor) -> Result<Hash, Rejection> {
        Ok(self.read_address_key()?.derive_idempotency_secret(actor))
    }

    fn read_address_key(&self) -> Result<AddressKey, Rejection> {
        let key = AddressKey::read(&self.node.ledgers.governed).map_err(convert_ledger_error)?;
        key.ok_or_else(|| reject!(NotFound, "the organization has committed no control event"))
    }
}
