//! Limits a refusal to what its signer may read. It never changes whether an entry is valid.

use realmlog_protocol::{Action, ErrorCode, Event, Rejection};

use super::RealmState;
use crate::VerifiedBundle;

impl RealmState {
    /// Returns the refusal to report to the holder of `bundle`, whose `event` has failed with
    /// `rejection` in this state. It names a rule that `event` breaks, but not always the first.
    pub fn restrict_refusal(
        &self,
        event: &Event,
        bundle: &VerifiedBundle,
        rejection: Rejection,
    ) -> Rejection {
        use ErrorCode::*;
        if matches!(event.action, Action::RealmCreate(_)) {
            return rejection;
        }
        let access_verdict = match rejection.code {
            UnknownBasis | WrongBasisDigest | NotRealmMember => {
                self.check_realm_access(bundle).map(drop)
            }
            NotCircleMember | InsufficientRole | RoleNewerThanBasis | OutOfScope => {
                let permission = event.action.get_permission();
                self.check_realm_access(bundle)
                    .and_then(|_| self.check_scope(bundle, &event.circle, permission))
            }
            // A refused edit names only what its own header says.
            NotAuthor if matches!(event.action, Action::MessageEdit(_)) => Ok(()),
            code @ (VersionConflict | RecordHeld | NotAuthor) => self
                .check_read(bundle, &event.circle)
                .map_err(|_| Rejection::new(code, "the details need `read` in the circle")),
            _ => Ok(()),
        };
        access_verdict.err().unwrap_or(rejection)
    }
}
