//! Requests and responses of the operator routes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Hash, KeyEpoch, OrganizationId, RealmId};
use realmlog_store::disk::DiskFaults;
use realmlog_transport::{LinkFaults, NodeAddress, NodeIndex};
use serde::{Deserialize, Serialize};

/// `GET /operator/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub version: String,
    pub organization: OrganizationId,
    /// Absent until the organization has joined a consortium.
    pub organization_name: Option<String>,
    pub node_index: NodeIndex,
    pub process_id: u32,
    /// Whether this node is a voter in contact with a leader.
    pub is_ready: bool,
    pub is_leader: bool,
    /// This node's clock, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    pub uptime_seconds: u64,
    /// The key epoch of the own directory entry.
    pub key_epoch: KeyEpoch,
    pub nodes: Vec<NodeAddress>,
    pub links: Vec<LinkView>,
    pub disk_available_bytes: u64,
    pub disk_size_bytes: u64,
    pub consensus: realmlog_consensus::Status,
    pub station: serde_json::Value,
    pub federation: serde_json::Value,
}

/// A link that the node keeps connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkView {
    /// `node N` for a sibling, else the organization's name.
    pub peer: String,
    pub is_sibling: bool,
    pub is_connected: bool,
    pub last_error: Option<String>,
}

/// `GET /operator/counters`: every numeric value, named `COMPONENT_FIELD`.
pub type Counters = BTreeMap<String, u64>;

/// An item of `GET /operator/heads`: the last commit of a realm that this node has applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadView {
    pub realm: RealmId,
    pub station: OrganizationId,
    pub commit_number: u64,
    pub commit_hash: Hash,
    pub state_digest: Hash,
    pub timestamp: u64,
    pub event_count: u64,
}

/// `GET /operator/realms/{realm}/bodies`: how many of a realm's non-empty bodies this node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyCounts {
    pub present: u64,
    pub unavailable: u64,
    pub redacted: u64,
}

/// `POST /operator/faults`: replaces all injected faults. Needs `server --fault-injection`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    pub link: LinkFaults,
    pub disk: DiskFaults,
    pub clock_offset_ms: i64,
}

/// A record of `GET /operator/feed`, in Borsh. The feed starts with one record per realm for its
/// current head, with `entry_count` 0. Commits that follow may repeat what those heads cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedRecord {
    pub realm: RealmId,
    pub commit_number: u64,
    pub entry_count: u32,
    pub state_digest: Hash,
}

impl FeedRecord {
    pub const ENCODED_BYTES: usize = 76;
}
