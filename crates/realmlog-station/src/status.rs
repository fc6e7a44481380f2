//! What a station node reports about itself.

use realmlog_consensus::NodeIndex;
use realmlog_protocol::{AuthorityCheckpoint, KeyEpoch, OrganizationId, RealmId, Timestamp};
use realmlog_transport::NodeId;
use serde::{Deserialize, Serialize};

use crate::machine::StationState;
use crate::node::Node;

/// One node's applied state, read without a barrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationStatus {
    /// Whether this node leads.
    pub is_leader: bool,
    /// The leader, while this node is in contact with one.
    pub leader_node: Option<NodeIndex>,
    /// Why this node does not sign, if it does not.
    pub signing_blocked_reason: Option<String>,
    /// The committed key epoch. `None` until a new station has had a leader.
    pub key_epoch: Option<KeyEpoch>,
    /// The key epoch of the newest station key on this node.
    pub installed_key_epoch: KeyEpoch,
    /// The checkpoint of new admissions.
    pub checkpoint: AuthorityCheckpoint,
    /// The revocations of all other organizations that this station has stored.
    pub foreign_revocation_count: u64,
    /// The number of the control realm's last commit.
    pub control_commit: Option<u64>,
    /// The highest `rules_version` that this station's realms may use.
    pub rules_version: u32,
    /// Whether every replica has agreed to the newest rules of the state machine.
    #[serde(default)]
    pub is_upgrade_complete: bool,
    /// The highest version of the state machine that this node supports. Release 0.3.0 omits it.
    #[serde(default)]
    pub max_machine_version: Option<u32>,
    /// Station time at the last applied Raft entry.
    pub station_time: Timestamp,
    /// The estimated size of the submissions that this node has not answered.
    pub queued_bytes: usize,
    /// Whether the station may have lost data and waits for a new key epoch.
    pub is_halted: bool,
    /// Present while the station fetches lost data from its peers.
    pub recovery: Option<RecoveryStatus>,
    /// The realms that a recovery keeps closed, also after its end.
    #[serde(default)]
    pub closed_realms: Vec<ClosedRealm>,
    /// Those of `closed_realms` whose state is [`ClosedRealmState::MissingCommits`].
    #[serde(default)]
    pub realms_awaiting_commits: Vec<RealmId>,
    /// What this node, as the leader, has given up of the archive in the current key epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_archive_errors: Vec<String>,
    /// Whether this node only reads the archive until `realmlog archive take-over`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_archive_take_over_awaited: bool,
}

/// The progress of a recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryStatus {
    /// The organizations with a node whose claims are not yet collected.
    pub unreported_organizations: Vec<OrganizationId>,
    /// Whether the consortium's list of members is missing, so that further organizations may exist.
    #[serde(default)]
    pub is_member_list_awaited: bool,
    /// Present until the archive has been read, which comes first.
    #[serde(default)]
    pub archive: Option<AdoptionStatus>,
    /// Why the archive cannot be searched for missing bodies, which the report of a member requires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body_search_error: Option<String>,
    /// Whether this node has no room for the commits and bodies of a report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disk_full: bool,
    /// The nodes for which an organization counts as unreported. Only the leader knows.
    #[serde(default)]
    pub absent_nodes: Vec<NodeId>,
    /// The realms of this station that the recovery has not opened.
    #[serde(default)]
    pub closed_realms: Vec<RealmId>,
    /// The revocations that the nodes have applied and the recovery has not found. Only the leader
    /// knows, and only from complete logs of heads once it is about to sign.
    #[serde(default)]
    pub lost_revocation_count: u64,
}

/// A realm that takes no commits and serves no reads because of a recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedRealm {
    /// The realm's id.
    pub realm: RealmId,
    /// Only the leader knows a state other than `Importing`.
    pub state: ClosedRealmState,
    /// The cause, and the operator's remedy if there is one.
    pub reason: String,
}

/// Why a realm is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClosedRealmState {
    /// The leader has every claimed commit, and a source has not reported.
    AwaitingSources,
    /// No node has sent the commits of a claim, or a member has not sent the head that it lists.
    MissingCommits,
    /// Two claims conflict.
    Stopped,
    /// The leader is selecting or importing its history.
    Importing,
    /// The last attempt at that failed.
    Failing,
}

/// The bodies that a station lacks of one of its realms. They read as `gone`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingBodies {
    /// The realm's id.
    pub realm: RealmId,
    /// Excludes redacted and expired bodies.
    pub body_count: u64,
    /// The number of the first commit that lacks a body.
    pub first_commit: u64,
    /// The number of the last one.
    pub last_commit: u64,
}

/// How far a recovery has read the archive. Only the leader knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptionStatus {
    /// The volumes that are still to be imported.
    pub remaining_volume_count: u64,
    /// Why the last attempt failed, if none has imported a volume since.
    pub error: Option<String>,
}

impl Node {
    pub fn get_status(&self) -> StationStatus {
        let health = self.consensus.get_health();
        let recovery = self.get_recovery_status();
        let station_time = self.consensus.get_status().time_ms;
        let is_upgrade_complete =
            self.has_machine_version(StationState::LATEST_VERSION) == Ok(true);
        let closed_realms = self.describe_closed_realms();
        let awaiting =
            closed_realms.iter().filter(|it| it.state == ClosedRealmState::MissingCommits);
        let realms_awaiting_commits = awaiting.map(|closed| closed.realm).collect();
        let is_archive_take_over_awaited = self.is_archive_take_over_awaited();
        let skipped_archive_errors = self.get_skipped_errors().list_errors();
        let state = self.read_state();
        StationStatus {
            is_leader: health.is_leader(),
            leader_node: health.leader,
            signing_blocked_reason: self
                .get_signer(&state)
                .err()
                .map(|rejection| rejection.message),
            key_epoch: state.get_key_epoch(),
            installed_key_epoch: self.keys.get_newest_identity().certificate.key_epoch,
            checkpoint: state.control.get_checkpoint(),
            foreign_revocation_count: state.count_foreign_revocations(),
            control_commit: state.control.get_head().map(|head| head.header.number),
            rules_version: state.rules_version,
            is_upgrade_complete,
            max_machine_version: Some(self.config.max_machine_version),
            station_time,
            queued_bytes: self.inbox.get_unanswered_bytes(),
            is_halted: state.is_halted,
            recovery,
            closed_realms,
            realms_awaiting_commits,
            skipped_archive_errors,
            is_archive_take_over_awaited,
        }
    }
}
