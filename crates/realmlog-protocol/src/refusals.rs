//! Which refusals hold for every copy of an event. `vectors/refusals.json` has this table for the SDKs.

use serde::Serialize;

use crate::{Action, ErrorCode, Outcome, Rejection};

/// Between nodes, an overtaken event is a `version_conflict` with this message, which all releases decode.
pub const OVERTAKEN_MESSAGE: &str =
    "an earlier attempt committed a later event of this request, and did not commit this one";

/// Whether the refusal of one copy of an event holds for the copies that reach the station later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Permanence {
    Always,
    /// Only if the action expects an exact version, which a record never has twice.
    WithExactVersion,
    Never,
}

impl ErrorCode {
    /// Applies to the outcome of one event. The error of a whole request is no verdict on its events.
    pub const fn get_permanence(self) -> Permanence {
        use ErrorCode::*;
        match self {
            // These depend only on the submitted bytes.
            Malformed | WrongRealm | BodyTooLarge | InvalidEvidence | InvalidSignature
            | BodyMismatch => Permanence::Always,
            // A missing right can only be gained after the event's basis.
            NotRealmMember | NotCircleMember | InsufficientRole | RoleNewerThanBasis
            | OutOfScope => Permanence::Always,
            RealmClosed | DuplicateTransaction | IdempotencyConflict => Permanence::Always,
            VersionConflict => Permanence::WithExactVersion,
            _ => Permanence::Never,
        }
    }
}

impl Action {
    /// Returns whether a refusal with `code` also holds for a copy that reaches the station later.
    pub const fn is_refusal_permanent(&self, code: ErrorCode) -> bool {
        match code.get_permanence() {
            Permanence::Always => true,
            Permanence::WithExactVersion => self.get_expected_version().is_some(),
            Permanence::Never => false,
        }
    }
}

impl Outcome {
    /// Returns the outcome that a client gets, if it differs from this one between nodes.
    pub fn translate_for_client(&self) -> Option<Self> {
        let Self::Refused(reason) = self else { return None };
        match reason.code {
            ErrorCode::VersionConflict if reason.message == OVERTAKEN_MESSAGE => {
                Some(Self::Refused(Rejection::new(ErrorCode::Overtaken, OVERTAKEN_MESSAGE)))
            }
            _ => None,
        }
    }
}
