//! The tables of a workload file. Field names are the file's keys, which `docs/workloads.md` defines.

use realmlog_testkit::Impairment;
use serde::{Deserialize, Serialize};

use super::Target;

/// The top level of a workload file.
#[derive(Clone, Debug, Deserialize)]
pub struct WorkloadFile {
    pub schema_version: u32,
    pub name: String,
    pub seed: u64,
    #[serde(default)]
    pub description: String,
    pub quantiles: Vec<f64>,
    pub topology: TopologySettings,
    pub network: Network,
    pub traffic: TrafficSettings,
    pub event_mix: EventMix,
    pub body_bytes: BodyBytes,
    #[serde(default)]
    pub churn_per_1000_events: Churn,
    pub basis: BasisAges,
    #[serde(default)]
    pub invalid: InvalidMix,
    pub pass: PassConditions,
    pub(super) full: Option<Scale>,
    pub(super) small: Option<Scale>,
}

/// The `[topology]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct TopologySettings {
    pub nodes_per_organization: usize,
    pub organization_size_zipf_exponent: f64,
    pub organization_selection_exponent: f64,
    pub agent_owner_zipf_exponent: f64,
    pub station_placement: StationPlacement,
    pub max_circle_member_fraction: f64,
}

/// How a realm's station is drawn from its member organizations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StationPlacement {
    Uniform,
    SizeWeighted,
}

/// The `[network]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct Network {
    pub round_trip_ms: f64,
    pub local_round_trip_ms: f64,
    pub jitter_ms: f64,
    pub remote_organization_fraction: f64,
    pub remote_round_trip_ms: f64,
}

/// The `[traffic]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct TrafficSettings {
    pub realm_zipf_exponent: f64,
    pub organization_zipf_exponent: f64,
    pub signer_zipf_exponent: f64,
    pub agent_event_fraction: f64,
    pub circle_event_fraction: f64,
    pub rank_shuffle_interval_seconds: f64,
    pub interarrival_coefficient_of_variation: f64,
    pub state_key_count: usize,
    pub state_key_zipf_exponent: f64,
    pub max_events_per_submission: usize,
    pub duplicate_submission_fraction: f64,
    pub submission_timeout_ms: f64,
}

/// The `[event_mix]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct EventMix {
    pub message: f64,
    pub reaction: f64,
    pub edit: f64,
    pub redaction: f64,
    pub state_write: f64,
    pub tool_result: f64,
}

/// A key of `[event_mix]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentKind {
    Message,
    Reaction,
    Edit,
    Redaction,
    StateWrite,
    ToolResult,
}

impl EventMix {
    /// Returns each kind with its fraction.
    pub fn list_fractions(&self) -> [(ContentKind, f64); 6] {
        [
            (ContentKind::Message, self.message),
            (ContentKind::Reaction, self.reaction),
            (ContentKind::Edit, self.edit),
            (ContentKind::Redaction, self.redaction),
            (ContentKind::StateWrite, self.state_write),
            (ContentKind::ToolResult, self.tool_result),
        ]
    }
}

/// The `[body_bytes]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct BodyBytes {
    pub message: Vec<f64>,
    pub reaction: Vec<f64>,
    pub state_write: Vec<f64>,
    pub tool_result: Vec<f64>,
    pub compressible_fraction: f64,
}

/// The `[churn_per_1000_events]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Churn {
    pub agent_grant: f64,
    pub agent_revocation: f64,
    pub person_grant: f64,
    pub person_revocation: f64,
    pub realm_member_add: f64,
    pub realm_member_remove: f64,
    pub circle_member_change: f64,
    pub realm_creation: f64,
}

/// A key of `[churn_per_1000_events]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChurnKind {
    AgentGrant,
    AgentRevocation,
    PersonGrant,
    PersonRevocation,
    RealmMemberAdd,
    RealmMemberRemove,
    CircleMemberChange,
    RealmCreation,
}

impl Churn {
    /// Returns each kind with its count per 1,000 content events.
    pub fn list_rates(&self) -> [(ChurnKind, f64); 8] {
        [
            (ChurnKind::AgentGrant, self.agent_grant),
            (ChurnKind::AgentRevocation, self.agent_revocation),
            (ChurnKind::PersonGrant, self.person_grant),
            (ChurnKind::PersonRevocation, self.person_revocation),
            (ChurnKind::RealmMemberAdd, self.realm_member_add),
            (ChurnKind::RealmMemberRemove, self.realm_member_remove),
            (ChurnKind::CircleMemberChange, self.circle_member_change),
            (ChurnKind::RealmCreation, self.realm_creation),
        ]
    }
}

/// The `[basis]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct BasisAges {
    pub person_age_ms: Vec<f64>,
    pub agent_age_ms: Vec<f64>,
}

/// The `[invalid]` table.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct InvalidMix {
    pub event_fraction: f64,
    pub bad_signature: f64,
    pub revoked_grant: f64,
    pub broken_delegation: f64,
    pub non_member: f64,
    pub outside_circle: f64,
    pub wrong_basis_digest: f64,
    pub wrong_realm: f64,
}

/// A kind of submission that must be rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum InvalidKind {
    BadSignature,
    RevokedGrant,
    BrokenDelegation,
    NonMember,
    OutsideCircle,
    WrongBasisDigest,
    WrongRealm,
}

impl InvalidMix {
    /// Returns each kind with its fraction of the invalid submissions.
    pub fn list_fractions(&self) -> [(InvalidKind, f64); 7] {
        [
            (InvalidKind::BadSignature, self.bad_signature),
            (InvalidKind::RevokedGrant, self.revoked_grant),
            (InvalidKind::BrokenDelegation, self.broken_delegation),
            (InvalidKind::NonMember, self.non_member),
            (InvalidKind::OutsideCircle, self.outside_circle),
            (InvalidKind::WrongBasisDigest, self.wrong_basis_digest),
            (InvalidKind::WrongRealm, self.wrong_realm),
        ]
    }
}

/// The `[pass]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PassConditions {
    pub max_lost_commits: u64,
    pub max_conflicting_commits: u64,
    pub max_digest_mismatches: u64,
    pub max_sequence_gaps: u64,
    pub max_invalid_events_accepted: u64,
    pub max_duplicate_commits: u64,
    pub max_commits_without_majority: u64,
    pub max_uncommitted_events_reported_final: u64,
    pub min_valid_commit_fraction: f64,
}

/// The `[small]` or `[full]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct Scale {
    pub organization_count: usize,
    pub person_count: usize,
    pub agent_count: usize,
    pub realm_count: usize,
    pub events_per_second: f64,
    pub server_core_limit: usize,
    pub node_core_limit: usize,
    #[serde(default)]
    pub largest_node_core_limits: Vec<usize>,
    #[serde(default)]
    pub subscriptions_per_organization: usize,
    pub node_bandwidth_mbit_per_second: f64,
    pub warmup_seconds: f64,
    pub measurement_seconds: f64,
    pub drain_seconds: f64,
    pub realm_classes: Vec<RealmClass>,
    #[serde(default)]
    pub bursts: Vec<Burst>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    pub limits: Limits,
    #[serde(default)]
    pub expected: Expected,
}

impl Scale {
    /// Returns the cores of each node of `organization`.
    pub fn get_node_core_limit(&self, organization: usize) -> usize {
        self.largest_node_core_limits.get(organization).copied().unwrap_or(self.node_core_limit)
    }
}

/// An element of `realm_classes`.
#[derive(Clone, Debug, Deserialize)]
pub struct RealmClass {
    pub name: String,
    pub realm_count: usize,
    pub traffic_fraction: f64,
    pub organization_range: [usize; 2],
    pub member_range: [usize; 2],
    pub circle_range: [usize; 2],
    pub max_circle_depth: usize,
    pub history_event_range: [usize; 2],
    pub station_organization_rank: Option<usize>,
}

/// An element of `bursts`.
#[derive(Clone, Debug, Deserialize)]
pub struct Burst {
    pub at_seconds: f64,
    pub ramp_seconds: f64,
    pub duration_seconds: f64,
    pub rate_multiplier: f64,
    pub target: Target,
}

/// An element of `faults`.
#[derive(Clone, Debug, Deserialize)]
pub struct Fault {
    pub at_seconds: f64,
    pub duration_seconds: f64,
    pub kind: FaultKind,
    pub target: Target,
    #[serde(default)]
    pub count: usize,
    #[serde(default)]
    pub event_count: usize,
}

/// The `kind` of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    LeaderCrash,
    OrganizationRestart,
    StationMajorityLoss,
    PowerLoss,
    NodeLoss,
    SlowDisk,
    SlowReceiver,
    Partition,
    OneWayPartition,
    LeaderUplinkLoss,
    SlowLeaderCpu,
    SlowLeaderDisk,
    SlowLeaderLinks,
    LeaderFreeze,
    Overload,
    NewSigners,
    BacklogRevocation,
    MassKeyRotation,
    InvalidRelay,
    InvalidStation,
    ServerJoin,
    ReplaySourceCrash,
    /// A kind that this build does not know. It is listed in `skipped_keys` and not applied.
    #[serde(other)]
    Unknown,
}

impl FaultKind {
    /// Returns whether the runner can apply this kind.
    pub fn is_supported(self) -> bool {
        self != Self::Unknown
    }

    /// Returns what the fault does to a leader that keeps running.
    pub fn get_impairment(self) -> Option<Impairment> {
        match self {
            Self::LeaderUplinkLoss => Some(Impairment::UplinkLoss),
            Self::SlowLeaderCpu => Some(Impairment::SlowCpu),
            Self::SlowLeaderDisk => Some(Impairment::SlowDisk),
            Self::SlowLeaderLinks => Some(Impairment::SlowLinks),
            _ => None,
        }
    }

    /// Returns whether the fault applies to the leader of each of its organizations, and to no other node.
    pub fn is_leader_fault(self) -> bool {
        matches!(self, Self::LeaderCrash | Self::LeaderFreeze) || self.get_impairment().is_some()
    }

    /// Returns whether `--external-faults` leaves this kind to the operator.
    pub fn can_be_external(self) -> bool {
        matches!(self, Self::NodeLoss | Self::Partition)
    }
}

/// The `limits` table of a size.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Limits {
    pub commit_p99_ms: f64,
    pub delivery_p99_ms: f64,
    pub worst_organization_delivery_p99_ms: f64,
    pub burst_delivery_p99_ms: f64,
    #[serde(default)]
    pub subscriber_p99_ms: f64,
    pub revocation_enforcement_ms: f64,
    pub failover_seconds: f64,
    pub catch_up_seconds: f64,
    pub join_seconds: f64,
    pub join_commit_p99_ratio: f64,
    pub evidence_transfers_per_node: f64,
    pub node_memory_mib: f64,
}

/// The optional `expected` table of a size: a self-check of the generator.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Expected {
    pub mean_fanout: Option<f64>,
    pub deliveries_per_second: Option<f64>,
    pub mean_body_bytes: Option<f64>,
    pub busiest_organization_event_fraction: Option<f64>,
    pub busiest_station_event_fraction: Option<f64>,
}

/// Returns the workload file's spelling of a unit enum variant, such as `leader_crash`.
pub fn format_key(kind: impl Serialize) -> String {
    serde_json::to_value(kind)
        .ok()
        .and_then(|value| value.as_str().map(str::to_owned))
        .unwrap_or_default()
}
