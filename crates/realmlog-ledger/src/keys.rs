//! The index keys and snapshot keys of a ledger. Their numbers are part of the storage format.

use realmlog_protocol::{EventId, EvidenceId, Hash, Identity, MessageId, RealmId};
use realmlog_store::{IndexKey, KeyHasher, SnapshotKey};

pub(crate) const LEDGER_STATE_KEY: SnapshotKey = (0, [0; 32]);
pub(crate) const CALLER_BLOB_KEY: SnapshotKey = (1, [0; 32]);
pub(crate) const REALM_SUMMARY_NAMESPACE: u8 = 2;
pub(crate) const REALM_STATE_NAMESPACE: u8 = 3;
/// A large state without its records. Releases up to 0.3.0 neither read nor update it.
pub(crate) const PARTIAL_STATE_NAMESPACE: u8 = 4;

/// What a record can be looked up by.
#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    /// The first chunk of a commit.
    Commit(&'a RealmId, u64),
    /// The chunk that holds an event.
    Event(&'a EventId),
    /// The chunks that hold a message's edits.
    Edit(&'a MessageId),
    /// The chunk that holds a message's first redaction.
    Redaction(&'a MessageId),
    /// The chunk that holds a redaction that matches this post's circle and author.
    RedactedPost(&'a EventId),
    Evidence(&'a EvidenceId),
    /// A body stored after its commit, by the entry's position as a record version.
    LateBody(&'a RealmId, u64),
    /// A certificate stored after its commit.
    LateCertificate(&'a RealmId, u64),
    ControlLookup(&'a Hash),
    /// The mountain range over this many commit hashes.
    CommitHashes(&'a RealmId, u64),
    /// The chunk that holds the first redaction that named this post before it was in the log.
    EarlyRedaction(&'a EventId),
    /// The first few redactions of a closed realm that name this post.
    ClosedRedaction(&'a EventId),
    ClosedRedactionIndex(&'a RealmId, u64),
    /// The redaction of this message of a closed realm, if it is not under [`Self::ClosedRedaction`].
    ClosedMessageRedaction(&'a MessageId),
    /// The chunk that holds the redaction that took effect with this record write.
    DeferredRedaction(&'a EventId),
}

impl Key<'_> {
    #[inline]
    pub fn hash(self, hasher: KeyHasher) -> IndexKey {
        match self {
            Self::Commit(realm, number) => hasher.hash_sequence_number(0, realm.as_bytes(), number),
            Self::Event(id) => hasher.hash_id(1, id.as_bytes()),
            Self::Edit(id) => hasher.hash_id(2, id.as_bytes()),
            Self::Redaction(id) => hasher.hash_id(3, id.as_bytes()),
            Self::RedactedPost(id) => hasher.hash_id(4, id.as_bytes()),
            Self::Evidence(id) => hasher.hash_id(5, id.as_bytes()),
            Self::LateBody(realm, at) => hasher.hash_sequence_number(6, realm.as_bytes(), at),
            Self::LateCertificate(realm, number) => {
                hasher.hash_sequence_number(7, realm.as_bytes(), number)
            }
            // Existing index runs have unused keys in namespace 8.
            Self::ControlLookup(key) => hasher.hash_id(9, key.as_bytes()),
            Self::CommitHashes(realm, count) => {
                hasher.hash_sequence_number(12, realm.as_bytes(), count)
            }
            Self::EarlyRedaction(id) => hasher.hash_id(13, id.as_bytes()),
            Self::ClosedRedaction(id) => hasher.hash_id(24, id.as_bytes()),
            Self::ClosedMessageRedaction(id) => hasher.hash_id(28, id.as_bytes()),
            Self::DeferredRedaction(id) => hasher.hash_id(29, id.as_bytes()),
            Self::ClosedRedactionIndex(realm, index) => {
                hasher.hash_sequence_number(25, realm.as_bytes(), index)
            }
        }
    }
}

/// Returns a fingerprint of `identity` that others cannot predict.
pub(crate) fn hash_identity(hasher: KeyHasher, identity: &Identity) -> u64 {
    hasher.hash_id(10, identity.organization.as_bytes()).0
        ^ hasher.hash_id(11, identity.person.as_bytes()).0
}
