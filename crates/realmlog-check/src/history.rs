//! The record of a run: what clients sent and received, and when faults began and ended.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use realmlog_client::EventOrder;
use realmlog_protocol::{
    Action, AgentId, Basis, CircleId, Cursor, ErrorCode, EventId, GrantId, Hash, Hold, Identity,
    OrganizationId, Permission, RealmId, RecordKey, Scope, Timestamp, TransactionLink,
};
use serde::{Deserialize, Serialize};

/// Microseconds since the start of the run, on the one monotonic clock that all clients share.
pub type Time = u64;
/// An index into the `nodes` of [`Record::Start`].
pub type NodeIndex = usize;

pub const SECOND: Time = 1_000_000;

/// One line of a history file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The wall-clock time of [`Time`] zero, and each node's name and organization.
    Start {
        unix_time_ms: Timestamp,
        nodes: Vec<(String, OrganizationId)>,
    },
    /// From `time` on, each of `organizations` always has a member in `realm`.
    Realm {
        realm: RealmId,
        organizations: Vec<OrganizationId>,
        time: Time,
    },
    /// The nodes of `organization` remove message bodies at the age `duration`.
    Retention {
        organization: OrganizationId,
        duration: Time,
    },
    Grant(IssuedGrant),
    /// One attempt to revoke `grant`.
    Revocation {
        grant: GrantId,
        interval: Interval,
        is_committed: bool,
    },
    /// By `time`, `stations` were reported to have stored the revocation of `grant`.
    RevocationStored {
        grant: GrantId,
        stations: Vec<OrganizationId>,
        time: Time,
    },
    /// The grants that a node listed as live at the end of the run, by `time`.
    LiveGrants {
        node: NodeIndex,
        time: Time,
        grants: Vec<GrantId>,
    },
    Event(SentEvent),
    Request(Request),
    Read(Read),
    /// A read that a node answered with an error that is not retryable.
    ReadRefusal {
        node: NodeIndex,
        grant: GrantId,
        realm: RealmId,
        interval: Interval,
        code: ErrorCode,
    },
    /// Commits from a node's operator feed. An entry count of 0 is unknown.
    Applied {
        node: NodeIndex,
        commits: Vec<(RealmId, Basis, u32)>,
        /// When they had arrived.
        #[serde(default)]
        time: Option<Time>,
    },
    /// All heads of a node.
    Heads {
        node: NodeIndex,
        interval: Interval,
        heads: Vec<(RealmId, Basis)>,
    },
    /// The number of bodies of `realm` that a node says it holds.
    BodyCount {
        node: NodeIndex,
        realm: RealmId,
        body_count: u64,
    },
    /// After `time`, some files of a node held these message bodies. Erasure from those files may
    /// take `max_erasure_time`.
    BodiesOnDisk {
        node: NodeIndex,
        time: Time,
        max_erasure_time: Time,
        serial_numbers: Vec<u64>,
    },
    /// The whole log, through an event that was signed after every other observation.
    FinalLog {
        realm: RealmId,
        events: Vec<ReadEvent>,
    },
    Fault {
        kind: String,
        description: String,
        time: Time,
    },
    LeaderKilled {
        organization: OrganizationId,
        time: Time,
    },
    /// Throughout `interval`, no majority of this organization's intact nodes was running.
    MajorityLost {
        organization: OrganizationId,
        interval: Interval,
    },
    /// From `time` until the next heal, a clock of this organization is behind.
    SlowClock {
        organization: OrganizationId,
        time: Time,
    },
    /// What its siblings reported after the removal of `node` was confirmed, and before it joined.
    NodeRemoval {
        node: NodeIndex,
        reports: Vec<VoterReport>,
    },
    StationLoss(StationLoss),
    /// By `time`, an archive held commit `commit_number` of `realm`.
    Archived {
        realm: RealmId,
        commit_number: u64,
        time: Time,
    },
    /// Throughout `interval`, which began with the attempt, `transfer` could not reach its new station.
    BlockedTransfer {
        transfer: EventId,
        interval: Interval,
    },
    /// Every fault has been removed, and every operator procedure has ended.
    Healed {
        time: Time,
    },
    /// A node crashed, or an operation that must succeed did not.
    Failure {
        message: String,
    },
}

/// Contains an operation: `start` is before it was sent, and `end` after its answer arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    pub start: Time,
    pub end: Time,
}

impl Interval {
    pub fn contains(&self, other: Interval) -> bool {
        self.start < other.start && other.end < self.end
    }
}

/// Declares what a recovery may lose: what only `station` and `skipped_holder` had.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StationLoss {
    pub station: OrganizationId,
    /// From before the backup until the restored nodes start, which is over a second after every
    /// disk was destroyed.
    pub interval: Interval,
    /// The organization without whose report the operator reopened the station's realms.
    pub skipped_holder: Option<OrganizationId>,
}

/// Whether the last membership in a replica's Raft log has a removed node as a voter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoterReport {
    pub is_voter: bool,
    pub applied_index: u64,
    pub last_log_index: u64,
}

/// A person's or agent's grant whose commit was confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuedGrant {
    pub id: GrantId,
    pub person: Identity,
    pub agent: AgentId,
    /// The earliest expiry in `chain`.
    pub expires_at: Option<Timestamp>,
    /// The grants from the person's down to this one.
    pub chain: Vec<(GrantId, Scope)>,
    pub interval: Interval,
}

/// An event that a client signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentEvent {
    pub id: EventId,
    pub realm: RealmId,
    pub circle: CircleId,
    pub grant: GrantId,
    pub basis: Basis,
    pub not_after: Option<Timestamp>,
    #[serde(default)]
    pub transaction: Option<TransactionLink>,
    pub action: Action,
    /// The CRC-32 of the content that readers must get.
    pub content_checksum: Option<u32>,
    /// Identifies the body of a post or edit in a node's files.
    pub serial_number: Option<u64>,
    /// No copy was submitted before this time.
    pub signed_at: Time,
}

impl SentEvent {
    /// Returns whether pages without an `action` and subscriptions show the event.
    pub fn is_listed(&self) -> bool {
        !self.action.needs_transaction()
    }
}

/// One submission request, for one realm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub node: NodeIndex,
    pub interval: Interval,
    pub answers: Vec<(EventId, Answer)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Committed(ReceiptSummary),
    Refused(ErrorCode, String),
    Expired,
    /// The outcome `unknown`, or no response.
    Unknown(ErrorCode, String),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReceiptSummary {
    pub cursor: Cursor,
    pub commit_hash: Hash,
    pub previous_hash: Hash,
    pub state_digest: Hash,
    /// False if a Merkle path, the signature or the realm is wrong.
    pub is_valid: bool,
    /// The signer, unless its certificate could not be fetched.
    pub station: Option<OrganizationId>,
}

/// A page of events, a listing of records, or all that one subscription delivered. A page of the
/// newest events is recorded as the page in log order that covers the same range. Cursors,
/// `min_commit` and record versions are tokens, which differ from positions after a recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub node: NodeIndex,
    pub grant: GrantId,
    pub realm: RealmId,
    pub interval: Interval,
    pub after: Option<Cursor>,
    pub min_commit: Option<u64>,
    /// The commit that a page or listing reflects. A subscription has none.
    pub head: Option<Basis>,
    /// The server claims to have sent every readable event through this cursor.
    pub through: Option<Cursor>,
    pub events: Vec<ReadEvent>,
    /// For a listing, the circle and all its records.
    pub records: Option<(CircleId, Vec<ReadRecord>)>,
    #[serde(default)]
    pub filter: ReadFilter,
    /// For a page, the events after `after` and through `through` that it claims to have left out.
    pub skipped_count: Option<u64>,
    /// For a page with more to come, the direction in which it continues.
    pub continuation: Option<EventOrder>,
}

/// The conditions that a page put on its events.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReadFilter {
    pub circle: Option<CircleId>,
    pub author: Option<Identity>,
    pub action: Option<Permission>,
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
}

/// An event as a reader received it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadEvent {
    pub cursor: Cursor,
    pub id: EventId,
    pub timestamp: Timestamp,
    pub body: ReadBody,
}

/// What a reader received of an event's body.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadBody {
    /// The event has no body.
    None,
    /// The CRC-32 of the content.
    Content(u32),
    InTransit,
    Redacted,
    Gone,
    Malformed,
}

/// A record as a reader received it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadRecord {
    pub key: RecordKey,
    pub version: u64,
    pub hold: Option<Hold>,
    pub value_checksum: Option<u32>,
}

/// Collects the records of a run in memory.
pub(crate) struct Recorder {
    started_at: Instant,
    records: Mutex<Vec<Record>>,
}

impl Recorder {
    pub fn new(nodes: Vec<(String, OrganizationId)>) -> Self {
        let start = Record::Start { unix_time_ms: realmlog_client::get_current_time(), nodes };
        Self { started_at: Instant::now(), records: Mutex::new(vec![start]) }
    }

    pub fn get_time(&self) -> Time {
        self.started_at.elapsed().as_micros() as Time
    }

    pub fn get_interval_since(&self, start: Time) -> Interval {
        Interval { start, end: self.get_time() }
    }

    pub fn add_record(&self, record: Record) {
        self.records.lock().push(record);
    }

    pub fn add_failure(&self, message: String) {
        self.print_progress(&message);
        self.add_record(Record::Failure { message });
    }

    /// Ignores a closed standard error, at which `eprintln!` would panic in the middle of a fault.
    pub fn print_progress(&self, message: &str) {
        let seconds = self.started_at.elapsed().as_secs_f64();
        _ = std::io::stderr().write_all(format!("{seconds:7.2} s  {message}\n").as_bytes());
    }

    pub fn take_records(&self) -> Vec<Record> {
        std::mem::take(&mut self.records.lock())
    }
}

/// Writes one JSON record per line.
pub fn save_history(path: &Path, records: &[Record]) -> Result<()> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    let mut writer = BufWriter::new(file);
    for record in records {
        serde_json::to_writer(&mut writer, record)?;
        writer.write_all(b"\n")?;
    }
    Ok(writer.flush()?)
}

/// Reads a file that [`save_history`] wrote.
pub fn load_history(path: &Path) -> Result<Vec<Record>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |(line_number, line): (u64, std::io::Result<String>)| {
        serde_json::from_str(&line?)
            .with_context(|| format!("{}: line {line_number} is not a record", path.display()))
    };
    (1..).zip(BufReader::new(file).lines()).map(parse_line).collect()
}
