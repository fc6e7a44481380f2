//! Stable error codes.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Why an event or request was not accepted. Only `code` is stable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[error("{code}{}: {message}", code.get_rule().map(|rule| format!(" (rule V{rule})")).unwrap_or_default())]
pub struct Rejection {
    pub code: ErrorCode,
    pub message: String,
}

impl Rejection {
    #[cold]
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

/// Builds a [`Rejection`] from an [`ErrorCode`] variant and a format string.
#[macro_export]
macro_rules! reject {
    ($code:ident, $($message:tt)+) => {
        $crate::Rejection::new($crate::ErrorCode::$code, format!($($message)+))
    };
}

/// Returns a [`Rejection`] from the enclosing function unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $code:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::reject!($code, $($message)+).into());
        }
    };
}

macro_rules! define_error_codes {
    ($($variant:ident = $number:literal $name:literal,)*) => {
        /// A stable reason. Codes 10 to 89 belong to rule V1 to V8 by their first digit, and
        /// codes 90 to 119 to rule V9.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[borsh(use_discriminant = true)]
        #[repr(u8)]
        pub enum ErrorCode {
            $(#[serde(rename = $name)] $variant = $number,)*
            /// Only the realm's station asserts that an event is absent. Only a read reports it.
            #[serde(rename = "unverified_absence")]
            UnverifiedAbsence = 198,
            /// A write may have taken effect or may still do so. Only a client reports it.
            #[serde(rename = "unknown_outcome")]
            UnknownOutcome = 199,
        }

        impl ErrorCode {
            /// Every code that a server sends in Borsh, in numeric order.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name that JSON and the documentation use.
            pub const fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                    Self::UnverifiedAbsence => "unverified_absence",
                    Self::UnknownOutcome => "unknown_outcome",
                }
            }
        }
    };
}

define_error_codes! {
    Malformed = 10 "malformed",
    WrongRealm = 11 "wrong_realm",
    BodyTooLarge = 12 "body_too_large",
    InvalidEvidence = 20 "invalid_evidence",
    InvalidSignature = 30 "invalid_signature",
    InvalidAdmission = 40 "invalid_admission",
    RetiredKeyEpoch = 41 "retired_key_epoch",
    CheckpointConflict = 42 "checkpoint_conflict",
    GrantRevoked = 50 "grant_revoked",
    GrantExpired = 51 "grant_expired",
    UnknownBasis = 60 "unknown_basis",
    WrongBasisDigest = 61 "wrong_basis_digest",
    StaleBasis = 62 "stale_basis",
    EventExpired = 63 "event_expired",
    DuplicateEvent = 70 "duplicate_event",
    DuplicateTransaction = 71 "duplicate_transaction",
    IdempotencyConflict = 72 "idempotency_conflict",
    NotRealmMember = 80 "not_realm_member",
    NotCircleMember = 81 "not_circle_member",
    InsufficientRole = 82 "insufficient_role",
    RoleNewerThanBasis = 83 "role_newer_than_basis",
    OutOfScope = 84 "out_of_scope",
    RealmClosed = 90 "realm_closed",
    EntryAfterFinal = 91 "entry_after_final",
    InvalidGenesis = 92 "invalid_genesis",
    AlreadyMember = 93 "already_member",
    UnknownMember = 94 "unknown_member",
    NotParentMember = 95 "not_parent_member",
    LastOwner = 96 "last_owner",
    NotAuthor = 97 "not_author",
    VersionConflict = 98 "version_conflict",
    RecordHeld = 99 "record_held",
    UnknownRecord = 100 "unknown_record",
    LimitExceeded = 101 "limit_exceeded",
    InvalidUpgrade = 102 "invalid_upgrade",
    InvalidTransfer = 103 "invalid_transfer",
    InvalidTransaction = 104 "invalid_transaction",
    // Commits.
    InvalidCertificate = 120 "invalid_certificate",
    WrongStation = 121 "wrong_station",
    WrongCommitNumber = 122 "wrong_commit_number",
    WrongPreviousHash = 123 "wrong_previous_hash",
    InvalidEntryCount = 124 "invalid_entry_count",
    DecreasingTimestamp = 125 "decreasing_timestamp",
    InvalidHandoff = 126 "invalid_handoff",
    WrongStateDigest = 127 "wrong_state_digest",
    // Control realms.
    UnknownGrant = 140 "unknown_grant",
    InvalidGrant = 141 "invalid_grant",
    RevocationNotPermitted = 142 "revocation_not_permitted",
    // Requests. These are never the verdict on an entry.
    BodyMismatch = 160 "body_mismatch",
    UnknownRealm = 161 "unknown_realm",
    UnknownEvidence = 162 "unknown_evidence",
    UpgradeRequired = 163 "upgrade_required",
    Unauthenticated = 164 "unauthenticated",
    Forbidden = 165 "forbidden",
    NotFound = 166 "not_found",
    InvalidRequest = 167 "invalid_request",
    RequestTooLarge = 168 "request_too_large",
    InvalidCursor = 169 "invalid_cursor",
    Quarantined = 170 "quarantined",
    Diverged = 171 "diverged",
    TransactionAborted = 172 "transaction_aborted",
    // Transient conditions.
    Overloaded = 200 "overloaded",
    AuthorityUnavailable = 201 "authority_unavailable",
    StationUnavailable = 202 "station_unavailable",
    StorageUnavailable = 203 "storage_unavailable",
    ReplicaBehind = 204 "replica_behind",
    Timeout = 205 "timeout",
    Internal = 206 "internal",
    // Only clients get this code. See `Outcome::translate_for_client`.
    Overtaken = 207 "overtaken",
}

impl ErrorCode {
    /// Returns `n` if this code reports a failure of rule V`n`.
    pub const fn get_rule(self) -> Option<u8> {
        match self as u8 {
            number @ 10..90 => Some(number / 10),
            90..120 => Some(9),
            _ => None,
        }
    }

    /// Returns whether the same request can succeed once a transient condition ends.
    pub const fn is_retryable(self) -> bool {
        self as u8 >= Self::Overloaded as u8
    }

    /// Returns whether an event with this verdict is invalid at every later position too.
    pub const fn is_expiry(self) -> bool {
        matches!(self, Self::StaleBasis | Self::EventExpired)
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}
