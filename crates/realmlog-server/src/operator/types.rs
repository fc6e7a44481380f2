//! Requests and responses of the operator routes.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::Context;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_client::secrets::redact_secrets;
use realmlog_crypto::sha256;
use realmlog_protocol::{Hash, KeyEpoch, OrganizationId, RealmId, decode, encode};
use realmlog_station::TransferFault;
use realmlog_store::disk::DiskFaults;
use realmlog_transport::{LinkFaults, NodeAddress, NodeIndex};
use serde::{Deserialize, Serialize};

use crate::identity::{DirectoryFile, NodeSecrets};

/// `GET /operator/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub version: String,
    pub organization: OrganizationId,
    /// Absent until the organization has joined a consortium.
    pub organization_name: Option<String>,
    pub node_index: NodeIndex,
    pub process_id: u32,
    /// Whether this node is a voter in contact with a leader, and has the disk space to follow it.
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

impl NodeStatus {
    /// Lists the members of the Raft group that the directory lacks.
    pub fn list_unpublished_members(&self) -> impl Iterator<Item = NodeIndex> {
        let indexes = self.consensus.members.iter().map(|member| member.node_index);
        indexes.filter(|index| self.nodes.iter().all(|address| address.index != *index))
    }
}

/// A link that the node keeps connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkView {
    /// `node N` for a sibling, else the organization's name.
    pub peer: String,
    pub is_sibling: bool,
    pub is_connected: bool,
    /// Whether two processes run as this sibling.
    #[serde(default)]
    pub is_duplicated: bool,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transfer: Option<TransferFault>,
    /// Whether the members learn of no backup that this node takes, as with version 0.3.0.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub hides_backups: bool,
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

/// An item of `GET /operator/directory`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberView {
    pub id: OrganizationId,
    pub name: Option<String>,
    #[serde(default)]
    pub is_withdrawn: bool,
    pub key_epoch: KeyEpoch,
    pub nodes: Vec<NodeAddress>,
}

/// `POST /operator/invitations`, answered with a [`JoinToken`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InvitationRequest {
    /// The stopped node whose index the new node takes.
    pub replaced_index: Option<NodeIndex>,
}

/// Lets one new node authenticate the inviting node and fetch the organization's secrets from it.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct JoinToken {
    pub url: String,
    pub ca_certificate_pem: String,
    pub secret: String,
}

impl JoinToken {
    const PREFIX: &str = "realmlog-join-1.";
}

impl fmt::Display for JoinToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", Self::PREFIX, BASE64_URL_SAFE_NO_PAD.encode(encode(self)))
    }
}

impl FromStr for JoinToken {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let encoded = text.trim().strip_prefix(Self::PREFIX);
        let token =
            encoded.and_then(|encoded| decode(&BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?).ok());
        token.context("the join token is not the whole output of `realmlog node invite`")
    }
}

/// `POST /join`, with [`JoinToken::secret`] as the bearer token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub peer_address: String,
    pub client_url: String,
}

/// The answer to a [`JoinRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinResponse {
    pub node_index: NodeIndex,
    pub secrets: NodeSecrets,
    pub directory: DirectoryFile,
    pub archive: Option<ArchiveSetup>,
    /// The station's period of retention, as the inviting node knows it.
    pub message_retention: Option<String>,
}

/// The inviting node's archive.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ArchiveSetup {
    /// The `[archive]` table, as TOML.
    pub config_table: String,
    /// The content of the file at [`Self::SECRET_PATH`].
    pub secret_access_key: Option<String>,
}

impl ArchiveSetup {
    /// Relative to the node's directory.
    pub const SECRET_PATH: &str = "identity/archive.secret";
}

/// An item of `GET /operator/diagnostics`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub subject: String,
    pub severity: Severity,
    pub message: String,
}

impl Finding {
    pub fn new(subject: &str, severity: Severity, message: impl Into<String>) -> Self {
        Self {
            subject: subject.to_owned(),
            severity,
            message: redact_secrets(&message.into()).into_owned(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Warning,
    Failure,
}

/// Returns the token that can read `/metrics` only. It does not reveal `operator_token`.
pub fn derive_metrics_token(operator_token: &str) -> String {
    sha256(&encode(&("metrics token", operator_token))).to_string()
}
