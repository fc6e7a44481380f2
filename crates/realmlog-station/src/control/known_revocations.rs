//! Whether a grant of any organization is revoked, as far as this station has been told.

use realmlog_core::VerifiedBundle;
use realmlog_protocol::{ErrorCode, Rejection};

use crate::errors::convert_check_error;
use crate::node::Node;

impl Node {
    /// Returns whether the grant of `bundle`, or one that it depends on, is revoked. It is for
    /// display only: another organization's notice arrives after the revocation.
    pub fn is_known_revoked(&self, bundle: &VerifiedBundle) -> Result<bool, Rejection> {
        // No grant has expired at time zero, so an expiry hides no revocation.
        let is_revocation = |verdict: Result<(), Rejection>| match verdict {
            Err(rejection) if rejection.code.is_retryable() => Err(rejection),
            verdict => Ok(verdict.is_err_and(|error| error.code == ErrorCode::GrantRevoked)),
        };
        let organization = bundle.get_organization();
        if organization == self.read_state().control.get_organization() {
            return is_revocation(self.read_state().control.check_bundle(bundle, 0));
        }
        for notice in self.list_foreign_checkpoints(&organization) {
            if notice.list_evidence_ids().iter().all(|id| self.is_evidence_available(id)) {
                let checkpoint = self.evidence.resolve_checkpoint(notice.get_checkpoint());
                if is_revocation(checkpoint.map_err(convert_check_error)?.check_bundle(bundle, 0))?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
