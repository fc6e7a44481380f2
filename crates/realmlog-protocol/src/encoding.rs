//! The canonical encoding and domain-separated hashing.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::{Hash, append_tagged_hashes, hash_tagged};

use crate::{Rejection, reject};

/// The format version, which is the second byte of every hashed object.
pub const FORMAT_VERSION: u8 = 1;

/// The first byte of every hashed object. Tags below `0x10` belong to Merkle nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    Evidence = 0x10,
    RootKey = 0x11,
    RootRotation = 0x12,
    StationCertificate = 0x13,
    Resume = 0x14,
    Grant = 0x15,
    Person = 0x16,
    Agent = 0x17,
    Name = 0x18,
    ControlRealm = 0x19,
    ControlEvent = 0x1a,
    ControlAttestation = 0x1b,
    Event = 0x20,
    Body = 0x21,
    Message = 0x22,
    RecordKey = 0x23,
    Admission = 0x24,
    BatchRoot = 0x25,
    Attestation = 0x26,
    Entry = 0x27,
    Entries = 0x28,
    Commit = 0x29,
    Handoff = 0x2a,
    TransferAcceptance = 0x2b,
    Succession = 0x2c,
    Transaction = 0x2d,
    IdempotencyKey = 0x2e,
    Idempotency = 0x2f,
    StateKey = 0x30,
    StateValue = 0x31,
    StateDigest = 0x32,
    ReadToken = 0x40,
    NodeKey = 0x41,
    DirectoryName = 0x42,
    DirectoryAddresses = 0x43,
    Enrolment = 0x44,
    Annotation = 0x45,
    DirectoryRoot = 0x46,
    MemberList = 0x47,
    RealmAcceptance = 0x48,
    PersonLabel = 0x49,
    DisplayName = 0x4a,
    RecoveryConfirmation = 0x4b,
}

impl Domain {
    /// Returns `SHA-256(tag || FORMAT_VERSION || borsh(value))`.
    #[inline]
    pub fn hash(self, value: &impl BorshSerialize) -> Hash {
        hash_tagged(self as u8, &(FORMAT_VERSION, value))
    }

    /// Returns [`Self::hash`] of each of `values`, computed in parallel lanes where the CPU allows.
    pub fn hash_batch(self, values: impl ExactSizeIterator<Item: BorshSerialize>) -> Vec<Hash> {
        let mut hashes = Vec::with_capacity(values.len());
        self.append_hashes(values, &mut hashes);
        hashes
    }

    /// Like [`Self::hash_batch`], into an existing vector.
    pub fn append_hashes(
        self,
        values: impl ExactSizeIterator<Item: BorshSerialize>,
        hashes: &mut Vec<Hash>,
    ) {
        append_tagged_hashes(self as u8, values.map(|value| (FORMAT_VERSION, value)), hashes);
    }
}

/// Returns the canonical encoding of `value`.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("collections have fewer than 2^32 items")
}

/// Like [`encode`], into a buffer that starts with `capacity` bytes, so that it seldom grows.
pub fn encode_with_capacity(value: &impl BorshSerialize, capacity: usize) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(capacity);
    value.serialize(&mut buffer).expect("collections have fewer than 2^32 items");
    buffer
}

/// Decodes exactly one `T` from `bytes`. Trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Rejection> {
    borsh::from_slice(bytes).map_err(|error| {
        reject!(Malformed, "{} bytes are not a canonical encoding: {error}", bytes.len())
    })
}
