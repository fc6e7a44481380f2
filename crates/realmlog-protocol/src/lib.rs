//! The signed objects of realmlog, with their encoding, limits and error codes.
//!
//! `docs/protocol.md` is the normative text. Field order and enum variant order in this crate are
//! the byte layout, and golden vectors pin them.

mod action;
mod admission;
mod body;
mod commit;
pub mod continuation;
mod control;
mod encoding;
mod error;
mod event;
mod evidence;
mod generation;
mod grant;
mod handoff;
mod ids;
mod key_standing;
pub mod limits;
mod organization;
mod policy;
mod read_token;
mod receipt;
mod refusals;
mod revocation_segment;
mod scope;
mod signature;
mod state;
mod task;
mod transaction;

pub use action::{Action, ExpectedVersion, Genesis, MessageReference, Predecessor, Transfer};
pub use admission::{Admission, AuthorityCheckpoint};
pub use body::{Body, BodyDigest, CircleDescriptor, CircleSecret, RecordBody};
pub use commit::{
    CertifiedRun, Commit, CommitCertificate, CommitHeader, CommitRun, Cursor, EntriesSummary,
    Entry, EntrySummary, hash_entry,
};
pub use control::{
    ControlAction, ControlEvent, GrantReplacement, REVOCATION_PREFIX_BYTES, SignedControlEvent,
    derive_revocation_id,
};
pub use encoding::{Domain, FORMAT_VERSION, decode, encode, encode_with_capacity};
pub use error::{ErrorCode, Rejection};
pub use event::{
    Basis, Event, SignedEvent, Submission, encode_checked_commit, encode_invitation_nonce,
};
pub use evidence::{EvidenceBundle, EvidenceObject, GrantEvidence, RevocationEntry};
pub use generation::Generation;
pub use grant::{Grant, GrantKind, GrantTerms, hash_name};
pub use handoff::{Handoff, Succession};
pub use ids::{
    Actor, AgentId, CircleId, EventId, EvidenceId, GrantId, Identity, MessageId, OrganizationId,
    PersonId, RealmId, RecordKey, TransactionId,
};
pub use key_standing::{KeyLineage, KeyStanding, judge_key};
pub use organization::{
    KeyEpoch, OrganizationGenesis, Resume, RootAuthority, RootRotation, StationAuthority,
    StationCertificate, StationIdentity, hash_root_key,
};
pub use policy::{PolicyWriter, StoredPolicy, WritePolicy};
pub use read_token::ReadToken;
pub use realmlog_crypto::{Hash, PublicKey, Signature, SigningKey, VerifyingKey};
pub use receipt::{Outcome, Receipt, ReceiptBuilder};
pub use refusals::{OVERTAKEN_MESSAGE, Permanence};
pub use revocation_segment::{HashedSegment, RevocationSegment};
pub use scope::{CircleScope, Permission, Scope, Selection};
pub use signature::{BatchSignature, Signable, Signed, StationSignature};
pub use state::{
    CircleRecord, Frontier, Hold, Membership, RealmSettings, Record, Role, StateKey, StateProof,
    StateSummary, StateValue,
};
pub use task::{TaskAttempt, TaskState};
pub use transaction::{
    Idempotency, IdempotencyRecord, TransactionLink, build_fence_rejection, check_transaction,
    encode_fence_token, find_failed_operation, find_fence_token, link_transaction,
};

/// Milliseconds since the Unix epoch.
pub type Timestamp = u64;

/// The highest `rules_version` that this build implements. Versions start at 1.
pub const RULES_VERSION: u32 = 2;
