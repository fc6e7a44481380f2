//! What one worker has seen of one record, and how each read, claim and write changes that.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::ExpectedVersion;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeenVersion {
    /// The version that the worker's next write expects.
    pub version: ExpectedVersion,
    /// Of the value that the worker last read or wrote. A new claim requires that value.
    /// After a claim has conflicted with a listing, it is of the record's version at that time.
    pub fingerprint: Option<u64>,
    /// A read does not replace a claim's version: that would let a late result overwrite another.
    pub is_claim: bool,
    /// Whether the entry is of a key prefix. A later listing cannot replace it.
    pub is_listing: bool,
}

impl SeenVersion {
    /// Fails every write until the record is read. Version 0 is the genesis, so no record has it.
    pub const UNKNOWN: Self = Self {
        version: ExpectedVersion::Exact(0),
        fingerprint: None,
        is_claim: false,
        is_listing: false,
    };
}

#[derive(Clone, Copy, Debug)]
pub enum Observation {
    Read {
        version: ExpectedVersion,
        fingerprint: Option<u64>,
    },
    /// Of a key prefix, whose entry keeps the head of the worker's first listing as a version.
    Listing {
        head_version: u64,
    },
    /// The worker may not have received the result of the latest `Read`.
    CancelledRead,
    /// The worker may not have received the value that its latest claim returned.
    CancelledClaim,
    Write {
        version: ExpectedVersion,
        fingerprint: Option<u64>,
        is_claim: bool,
        /// Whether the write expected a version or the record's absence.
        is_conditional: bool,
    },
    WriteConflict,
    ClaimConflict {
        /// Of the only version that a repeated claim accepts. `None` accepts any.
        fingerprint: Option<u64>,
    },
}

impl Observation {
    /// A listing at an unknown head. No record has version 0, so none counts as older than it.
    pub const UNKNOWN_LISTING: Self = Self::Listing { head_version: 0 };

    /// Returns whether the record counts as read or claimed from now on.
    pub fn is_read_or_claim(self) -> bool {
        !matches!(self, Self::Write { is_claim: false, .. } | Self::WriteConflict)
    }

    /// Returns the worker's new entry. A record that it has only overwritten has none.
    pub fn update_entry(self, old: Option<SeenVersion>) -> Option<SeenVersion> {
        let claim = old.filter(|old| old.is_claim);
        match self {
            Self::Read { version, fingerprint } => Some(SeenVersion {
                version: claim.map_or(version, |claim| claim.version),
                fingerprint,
                is_claim: claim.is_some(),
                is_listing: false,
            }),
            // A later listing may end before a key whose absence the first has shown.
            Self::Listing { head_version } => old.or(Some(SeenVersion {
                version: ExpectedVersion::Exact(head_version),
                is_listing: true,
                ..SeenVersion::UNKNOWN
            })),
            // No value has the fingerprint 0, so a new claim fails too.
            Self::CancelledRead => {
                Some(SeenVersion { fingerprint: Some(0), ..claim.unwrap_or(SeenVersion::UNKNOWN) })
            }
            // A new claim returns the value again, so it needs no read.
            Self::CancelledClaim => Some(SeenVersion::UNKNOWN),
            Self::Write { version, fingerprint, is_claim, is_conditional } => {
                let entry = SeenVersion { version, fingerprint, is_claim, is_listing: false };
                (is_claim || is_conditional || old.is_some()).then_some(entry)
            }
            // The outdated version stays, so that a repeated write fails too.
            Self::WriteConflict => old.map(|old| SeenVersion { is_claim: false, ..old }),
            Self::ClaimConflict { fingerprint } => Some(SeenVersion {
                version: old.unwrap_or(SeenVersion::UNKNOWN).version,
                fingerprint,
                ..SeenVersion::UNKNOWN
            }),
        }
    }
}
