//! The calls between a realm's station and its next station during the copy that precedes a transfer.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::CommitId;
use realmlog_protocol::{Body, Cursor, Hash, RealmId, Rejection};
use realmlog_transport::{Channel, Priority};

/// Carries a [`CopyRequest`] to the next station, which answers with a [`CopyStatus`].
pub(super) const COPY_CHANNEL: Channel = Channel::new(11, Priority::Normal);
/// Carries a [`SourceRequest`] to the realm's station, which answers with a [`SourceResponse`].
pub(super) const SOURCE_CHANNEL: Channel = Channel::new(12, Priority::Normal);
/// Keeps a [`SourceRequest`] within the channel's payload limit.
pub(super) const MAX_REQUESTED_BODIES: usize = 1024;

/// Asks the next station to replicate the log through the station's head, with all bodies.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct CopyRequest {
    pub realm: RealmId,
    /// The tenure that the transfer would begin.
    pub tenure: u32,
    pub head_number: u64,
    pub head_hash: Hash,
    /// The time after which an unfinished copy is answered with its progress.
    pub timeout_ms: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum CopyStatus {
    /// A majority of the next station holds the requested head with its bodies, and keeps them until it
    /// knows that the transfer has failed.
    Replicated,
    Copying(CopyProgress),
    Refused(Rejection),
    /// A node of the next station runs version 0.3.0. This build sends `Refused` instead, because an
    /// earlier one orders the transfer without a copy after this response.
    Unsupported,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CopyProgress {
    /// The number of replicated commits.
    pub commit_count: u64,
    /// Why the last attempt to continue has failed.
    pub failure: Option<Rejection>,
    /// Whether the copy waits for the next station's archive.
    pub awaits_archive: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SourceRequest {
    /// Only the next station of a pending transfer gets bodies.
    Bodies { realm: RealmId, cursors: Vec<Cursor> },
    /// Asks whether the transfer that would begin `tenure` at the caller can still commit.
    Status { realm: RealmId, tenure: u32 },
    /// A recovering station asks which of these transfers in its restored logs the former station has
    /// replaced. Version 0.3.0 drops the request.
    Denials(Vec<(RealmId, CommitId)>),
    /// A recovering station asks which of its realms the receiver orders on a branch that does not
    /// begin with these tenures. Each realm is named by the hash of no tenures, which only its members
    /// can compute. Version 0.3.0 drops the request.
    Branches(Vec<(Hash, TenureDigest)>),
}

/// Identifies the first `count` tenures of a realm.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TenureDigest {
    pub count: u32,
    pub hash: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SourceResponse {
    /// One item for each of the first cursors. `None` is a body that the station has lost or erased.
    Bodies(Vec<Option<Body>>),
    /// The station still governs the realm, and orders that transfer only after a new confirmation.
    NoTransfer,
    /// A node of the station runs version 0.3.0, so it commits a transfer without a copy.
    Unsupported,
    /// The transfer is pending or has committed, or this node cannot answer.
    Unknown,
    /// The realms that the station has continued without the named transfer.
    Denials(Vec<RealmId>),
    /// The realms that the station orders on another branch, each with all its tenures.
    Branches(Vec<(RealmId, TenureDigest)>),
}
