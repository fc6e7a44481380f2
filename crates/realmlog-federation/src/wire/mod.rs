//! The messages that nodes exchange. `docs/federation.md` says when each is sent.
//!
//! Every frame is the Borsh encoding of one [`Message`], [`Request`] or [`Response`].

mod bounds;
mod byte_message;
mod compact;
mod dropping;
mod erasure;
mod lookup;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use bounds::create_frame_budget;
pub(crate) use byte_message::{ByteMessage, MessageBuffer, write_evidence_message};
use bytes::Bytes;
pub(crate) use compact::{decode_compact_run, encode_applied_run};
pub use compact::{decode_compact_runs, encode_compact_run};
pub use dropping::{
    DROPPING_CHANNEL, DroppingSummary, KeptCommits, LaterStation, RealmCoverage, STATION_CHANNEL,
};
pub use erasure::{
    ERASURE_CHANNEL, ErasureSummary, RedactionPage, RedactionRequest, StationRetention,
};
pub use lookup::{LOOKUP_CHANNEL, LookupRequest, LookupResponse};
pub use realmlog_engine::heads::{AnnouncedHead, HeadsKind};
pub use realmlog_ledger::ChangeCursor;
pub use realmlog_protocol::RevocationSegment;
use realmlog_protocol::{
    Body, CertifiedRun, CommitCertificate, CommitHeader, Cursor, EvidenceId, EvidenceObject, Hash,
    OrganizationId, RealmId, Resume, Signed,
};
use realmlog_store::codec::{CodecError, StreamCapacity};
pub use realmlog_store::codec::{StreamDecoder, StreamEncoder};
use realmlog_transport::{Channel, Priority};

/// Carries [`Message`]s.
pub const STREAM_CHANNEL: Channel = Channel::new(32, Priority::Normal);
/// Carries calls whose payload is a [`Request`] and whose answer is a [`Response`].
pub const REQUEST_CHANNEL: Channel = Channel::new(33, Priority::Normal);
/// One empty frame per session says that every node of the sender decodes a succession.
pub const SUCCESSION_SUPPORT_CHANNEL: Channel = Channel::new(7, Priority::High);

/// The most runs, commits and entries in one frame or page, and the most items in one of its lists.
/// A node sends less than half as many.
pub const MAX_FRAME_ITEMS: usize = 1 << 16;
/// The most items in one [`Request::Evidence`] or [`Request::Bodies`].
pub const MAX_REQUEST_ITEMS: usize = 512;
/// The most revocation entries that one [`Response::Evidence`] adds to the requested objects.
pub const MAX_ANCESTOR_COUNT: u32 = 16_384;
/// The most entries in one [`Response::Revocations`], which then has 2 MiB.
pub const MAX_SEGMENT_LENGTH: u32 = 65_536;
/// The size at which a history page or a list of bodies ends.
pub const MAX_PAGE_BYTES: u32 = 2 << 20;

/// A one-way message. Nothing in it is trusted unless it comes from the own organization.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks for the heads of the shared realms that changed since the cursor. The default cursor
    /// asks for all of them.
    Subscribe(ChangeCursor),
    Heads {
        kind: HeadsKind,
        heads: Vec<AnnouncedHead>,
    },
    /// Every change up to this cursor has been sent or announced on this session.
    Cursor(ChangeCursor),
    Runs(#[borsh(deserialize_with = "bounds::read_runs")] Vec<RunWithBodies>),
    /// Runs in the compact encoding, with one default-sized dictionary per session and direction.
    CompactRuns(Vec<u8>),
    /// Evidence ahead of its first use, dependencies first.
    Evidence(#[borsh(deserialize_with = "bounds::read_list")] Vec<Arc<EvidenceObject>>),
    /// Bodies without their commits.
    Bodies {
        realm: RealmId,
        #[borsh(deserialize_with = "bounds::read_list")]
        bodies: Vec<(Cursor, Body)>,
    },
    /// The station asks the receiver to forward this realm's runs. No targets end the assignment.
    AssignRelay {
        realm: RealmId,
        #[borsh(deserialize_with = "bounds::read_list")]
        targets: Vec<OrganizationId>,
    },
    /// The sender's relay has stalled, so the station should send this realm directly.
    BypassRelay(RealmId),
    Proof(Arc<MisbehaviourProof>),
    /// `evidence` is the closure of the station certificate, without revocation entries.
    Resume {
        resume: Box<Signed<Resume>>,
        #[borsh(deserialize_with = "bounds::read_list")]
        evidence: Vec<Arc<EvidenceObject>>,
    },
    /// Commits that the receiver certified and that are beyond the heads it has just listed.
    CertificatesAhead(Vec<CertifiedHeaders>),
    /// Like `Evidence`, but no event waits for it, so it is verified with the next runs.
    PooledEvidence(#[borsh(deserialize_with = "bounds::read_list")] Vec<Arc<EvidenceObject>>),
    /// Runs that a sibling has applied, as one [`realmlog_ledger::CopyFrame`].
    CopiedRuns(Vec<u8>),
    /// Revocation entries ahead of their first use. It needs `ProtocolVersion::V4`.
    Revocations(RevocationSegment),
    /// From a gateway to a sibling. It needs `ProtocolVersion::V4`.
    RefusedHead(RefusedHead),
}

/// A commit that a gateway has no room for, and so does not copy to its siblings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusedHead {
    pub realm: RealmId,
    pub number: u64,
    /// The station of the last commit that the gateway has read.
    pub station: OrganizationId,
    /// Whether the gateway has stopped serving the realm.
    pub is_effective: bool,
}

/// Commits, and the bodies to which the receiver is entitled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct RunWithBodies<Run = CertifiedRun> {
    pub certified: Run,
    /// One per entry, in order. Missing items count as `None`.
    pub bodies: Vec<Option<Body>>,
}

/// Consecutive commit headers and the certificate of the last one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeaders {
    #[borsh(deserialize_with = "bounds::read_list")]
    pub headers: Vec<CommitHeader>,
    pub certificate: CommitCertificate,
}

/// Bytes that convict a station to anyone who holds the realm's log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MisbehaviourProof {
    /// One commit of `certified` is invalid. `evidence` is what the run names, valid or not,
    /// without valid revocation entries.
    InvalidCommit {
        #[borsh(deserialize_with = "bounds::read_single_run")]
        certified: CertifiedRun,
        #[borsh(deserialize_with = "bounds::read_list")]
        evidence: Vec<Arc<EvidenceObject>>,
    },
    /// The two chains give different hashes for one commit number.
    Fork([CertifiedHeaders; 2]),
}

impl MisbehaviourProof {
    /// Returns whether the proof holds a commit in the extended format.
    pub(crate) fn has_extended_format(&self) -> bool {
        matches!(self, Self::InvalidCommit { certified, .. }
            if certified.run.commits.iter().any(|commit| commit.has_extended_format()))
    }

    /// Returns the realm that the proof concerns, or `None` if it is malformed.
    pub fn get_realm(&self) -> Option<RealmId> {
        match self {
            Self::InvalidCommit { certified, .. } => Some(certified.run.realm),
            Self::Fork([chain, _]) => Some(chain.headers.first()?.realm),
        }
    }
}

/// A call to any node, on any kind of link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Request {
    History(PageRequest),
    Evidence(#[borsh(deserialize_with = "bounds::read_request_items")] Vec<EvidenceRequest>),
    Bodies {
        realm: RealmId,
        #[borsh(deserialize_with = "bounds::read_request_items")]
        cursors: Vec<Cursor>,
    },
    /// A restored station asks for the receiver's heads of the realms that the caller governs.
    MirroredHeads,
    /// Asks for a revocation entry and its ancestors, [`MAX_SEGMENT_LENGTH`] at most.
    Revocations(EvidenceRequest),
    /// Asks for the former station's newest certificate of the transfer in `commit`.
    TransferCertificate {
        commit: CommitReference,
        hash: Hash,
    } = 6,
    /// Asks which station ordered the caller's removal from a realm.
    RemovalStation(RealmId),
    /// Asks for the hash of a commit, without a certificate. Version 0.3.0 cannot decode it.
    CommitHash(CommitReference),
}

impl Request {
    /// Returns the first commit whose content or evidence is requested.
    pub(crate) fn get_first_commit(&self) -> Option<CommitReference> {
        match self {
            Self::History(page) => {
                Some(CommitReference { realm: page.realm, number: page.first_number })
            }
            Self::Evidence(requests) => requests.first()?.named_by,
            _ => None,
        }
    }
}

/// Asks for commits from `first_number`. The page may end before or after `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRequest {
    pub realm: RealmId,
    pub first_number: u64,
    pub last_number: u64,
    pub max_bytes: u32,
}

impl PageRequest {
    /// Marks an authority probe.
    const AUTHORITY_PROBE_BYTES: u32 = 2;
    /// Marks a request for dropped commits.
    const DROPPED_COMMITS_BYTES: u32 = (1 << 20) + 3;

    /// Asks for commit `number` alone.
    pub fn for_commit(realm: RealmId, number: u64, max_bytes: u32) -> Self {
        Self { realm, first_number: number, last_number: number, max_bytes }
    }

    /// Asks for commit `number`, which a node returns only if its station governs that commit and
    /// can sign. Only such a node holds every body through it that is not gone.
    pub(crate) fn for_authority_probe(realm: RealmId, number: u64) -> Self {
        Self::for_commit(realm, number, Self::AUTHORITY_PROBE_BYTES)
    }

    /// Asks for commits that the caller has dropped. A node that has dropped them too refuses, so
    /// that members do not ask one another in a cycle.
    pub(crate) fn for_dropped_commits(realm: RealmId, numbers: std::ops::Range<u64>) -> Self {
        let max_bytes = Self::DROPPED_COMMITS_BYTES;
        Self { realm, first_number: numbers.start, last_number: numbers.end - 1, max_bytes }
    }

    pub(crate) fn is_for_dropped_commits(&self) -> bool {
        self.max_bytes == Self::DROPPED_COMMITS_BYTES
    }

    pub(crate) fn is_authority_probe(&self) -> bool {
        self.max_bytes == Self::AUTHORITY_PROBE_BYTES
    }
}

/// A commit of a realm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CommitReference {
    pub realm: RealmId,
    pub number: u64,
}

/// Asks for one evidence object, without its dependencies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceRequest {
    pub id: EvidenceId,
    /// A commit that names the object or one that depends on it, which entitles the caller.
    pub named_by: Option<CommitReference>,
    /// For a revocation entry, how many entries before it are also requested.
    pub ancestor_count: u32,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Response {
    /// One run, as written by [`encode_page`].
    History(Vec<u8>),
    /// The requested objects that the node has and the caller is entitled to, in any order.
    Evidence(#[borsh(deserialize_with = "bounds::read_list")] Vec<Arc<EvidenceObject>>),
    /// One item for each of the first cursors of the request.
    Bodies(#[borsh(deserialize_with = "bounds::read_request_items")] Vec<Option<Body>>),
    /// The last commit number of each realm.
    MirroredHeads(Vec<(RealmId, u64)>),
    /// The node lacks the data, or the caller is not entitled to it.
    NotFound,
    /// The node is overloaded or cannot sign now. The caller may retry.
    Unavailable,
    /// Ends with the requested entry.
    Revocations(RevocationSegment),
    TransferCertificate(CommitCertificate) = 8,
    /// The node has dropped the caller's own commits, and no other node has supplied them.
    Dropped,
    RemovalStation(OrganizationId),
    CommitHash(Hash),
}

/// Encodes a history page compactly, with a dictionary of its own.
pub fn encode_page(page: &RunWithBodies) -> Vec<u8> {
    let mut output = Vec::with_capacity(page.bodies.len() * 512);
    encode_compact_run(page, &mut StreamEncoder::with_capacity(StreamCapacity::LARGE), &mut output);
    output
}

/// Reverses [`encode_page`].
pub fn decode_page(input: &[u8]) -> Result<RunWithBodies, CodecError> {
    decode_page_with(input, Bytes::copy_from_slice)
}

/// Like [`decode_page`], but each body keeps all of `input` in memory instead of a copy of its part.
pub(crate) fn decode_shared_page(input: &Bytes) -> Result<RunWithBodies, CodecError> {
    decode_page_with(input, |content| input.slice_ref(content))
}

fn decode_page_with(
    mut input: &[u8],
    build_content: impl Fn(&[u8]) -> Bytes,
) -> Result<RunWithBodies, CodecError> {
    let (decoder, budget) =
        (&mut StreamDecoder::with_capacity(StreamCapacity::LARGE), &mut create_frame_budget());
    let page = compact::decode_run_with(&mut input, decoder, budget, build_content)?;
    match input.len() as u64 {
        0 => Ok(page),
        value => Err(CodecError::InvalidValue { field: "bytes after the page", value }),
    }
}
