//! The messages between the replicas of one station.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::records::{Ballot, Entry, Lineage, LogId, RaftId, Vote, encode_into};
use crate::recovery::Report;
use crate::{ConsensusError, MessageClass, NodeIndex, ReadBarrier};

const PROTOCOL_VERSION: u8 = 1;
/// The `request_id` of a request that needs no response.
pub(crate) const NO_RESPONSE: u64 = 0;

/// Returns the first of a series of request ids. Responses to another series or process match none.
pub(crate) fn generate_request_id() -> u64 {
    rand::random_range(1..1 << 63)
}

/// Precedes every message. All fields are zero if the sender runs no Raft replica.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub lineage: Lineage,
    pub sender: RaftId,
    /// The sender's durable staleness counter, or zero until it has heard from `target`.
    pub sender_counter: u64,
    /// The counter values that the sender jumped over when it started.
    pub skipped_counters: Range<u64>,
    pub target: RaftId,
    /// The highest staleness counter that the sender has seen from `target`.
    pub target_counter: u64,
    pub clock_ms: u64,
    pub is_disk_full: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Message {
    pub header: Header,
    pub request_id: u64,
    pub body: Body,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    Report {
        report: Box<Report>,
        needs_reply: bool,
    },
    Command(Command),
    Raft(RaftRequest),
    Snapshot {
        transfer_id: u64,
        step: SnapshotStep,
    },
    /// Asks a voter to confirm that it has granted no higher ballot.
    ConfirmLeader(Ballot),
    /// Asks the leader for a read barrier, and confirms its ballot.
    ReadIndex(Ballot),
    Response(Response),
    /// The sender has no connection to the leader of `vote`, and its log ends at `last`.
    LeaderDisconnected {
        vote: Vote,
        last: Option<LogId>,
    },
    /// Asks a voter to verify its checkpoint. An earlier build drops it.
    VerifyState,
    StateVerdict {
        is_intact: bool,
    },
    /// Tells the node that has or offers this id that no leader has an intact state. An earlier
    /// build drops it.
    PreservationRequest(RaftId),
    /// The sender's state is damaged too, and it will preserve that state if it joins under this id.
    PreservationPromise(RaftId),
    /// The sender has received committed entries while its file system is full. An earlier build
    /// drops it.
    FileSystemFull,
    /// Asks the node that has or offers `raft_id` for an item that is damaged in the leader's state.
    /// An earlier build drops it.
    ReadItem {
        raft_id: RaftId,
        key: Bytes,
    },
}

/// An operator's request, forwarded to the node that can execute it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Command {
    AddNode(NodeIndex),
    RemoveNode(NodeIndex),
    ForceRecovery { voters: BTreeSet<NodeIndex>, first_payload: Option<Bytes> },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum RaftRequest {
    Append(AppendRequest),
    Vote { is_pre_vote: bool, vote: Vote, last: Option<LogId>, transfer_from: Option<Vote> },
    TransferLeader { from: Vote, to: RaftId, last: Option<LogId> },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AppendRequest {
    pub vote: Vote,
    pub previous: Option<LogId>,
    pub committed: Option<LogId>,
    pub entries: Vec<Entry>,
}

impl AppendRequest {
    pub fn get_last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id).or(self.previous)
    }

    pub fn estimate_bytes(&self) -> usize {
        self.entries.iter().map(Entry::estimate_bytes).sum()
    }
}

/// One idempotent step of a snapshot transfer.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum SnapshotStep {
    Begin,
    Chunk { relative_path: String, offset: u64, content: Bytes },
    Install { vote: Vote, metadata: Bytes },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Response {
    Command(Result<(), ConsensusError>),
    Appended(Option<LogId>),
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    Vote {
        vote: Vote,
        last: Option<LogId>,
        is_granted: bool,
    },
    SnapshotStepDone,
    SnapshotInstalled(Vote),
    SnapshotFailed(String),
    LeaderConfirmed {
        voter: RaftId,
        ballot: Ballot,
    },
    ReadIndex(ReadBarrier),
    /// `None` if the node's files may hold a copy that it cannot supply.
    Item(Option<Option<Bytes>>),
}

impl Message {
    pub fn get_class(&self) -> MessageClass {
        match &self.body {
            // A commit notification must not overtake the entries that it follows.
            Body::Raft(RaftRequest::Append(request))
                if !request.entries.is_empty() || self.request_id == NO_RESPONSE =>
            {
                MessageClass::Log
            }
            Body::Snapshot { .. } | Body::Response(Response::Item(_)) => MessageClass::Snapshot,
            _ => MessageClass::Control,
        }
    }

    pub fn encode(&self) -> Bytes {
        const BASE_CAPACITY: usize = 192;
        let content_bytes = match &self.body {
            Body::Raft(RaftRequest::Append(request)) => request.estimate_bytes(),
            _ => 0,
        };
        let mut buffer = Vec::with_capacity(BASE_CAPACITY + content_bytes);
        encode_into(&mut buffer, &(PROTOCOL_VERSION, self));
        buffer.into()
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes.split_first() {
            Some((&PROTOCOL_VERSION, message)) => borsh::from_slice(message),
            _ => Err(io::Error::other(format!(
                "protocol version is {:?}; expected {PROTOCOL_VERSION}",
                bytes.first()
            ))),
        }
    }
}
