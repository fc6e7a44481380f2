//! What the federation layer reports to operators.

use std::fmt;

use realmlog_protocol::{OrganizationId, RealmId};
use realmlog_transport::Link;
use serde::{Deserialize, Serialize};

use crate::context::Context;

/// The most realms that [`FederationStatus::realms`] lists.
const MAX_LISTED_REALMS: usize = 1_000;

/// Why a mirrored realm is not simply current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "condition", rename_all = "snake_case")]
pub enum RealmCondition {
    /// Commits are being fetched.
    CatchingUp {
        applied_commit_count: u64,
        target_commit_count: u64,
        events_per_second: f64,
        seconds_left: Option<f64>,
        is_waiting_for_evidence: bool,
        last_error: Option<String>,
    },
    /// The next commit needs a `rules_version` that this build lacks.
    UpgradeRequired { rules_version: u32 },
    /// The station certified an invalid commit, or two commits, at `commit_number`.
    Quarantined { commit_number: u64, reason: String },
    /// The applied commit `commit_number` conflicts with the station's current key epoch.
    Diverged { commit_number: u64 },
    /// The mirror policy or a quota excludes the realm.
    RefusedByPolicy { reason: String },
}

/// A predicate that follows the realm's id or name.
impl fmt::Display for RealmCondition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CatchingUp {
                applied_commit_count,
                target_commit_count,
                seconds_left,
                last_error,
                ..
            } => {
                write!(
                    formatter,
                    "is catching up: {applied_commit_count} of {target_commit_count} commits"
                )?;
                if let Some(seconds) = seconds_left {
                    write!(formatter, ", {seconds:.0} s left")?;
                }
                last_error.iter().try_for_each(|error| write!(formatter, "; last error: {error:?}"))
            }
            Self::UpgradeRequired { rules_version } => {
                write!(formatter, "needs rules_version {rules_version}; the node must be upgraded")
            }
            Self::Quarantined { commit_number, reason } => {
                write!(formatter, "is quarantined at commit {commit_number}: {reason:?}")
            }
            Self::Diverged { commit_number } => {
                write!(formatter, "has diverged from its station at commit {commit_number}")
            }
            Self::RefusedByPolicy { reason } => {
                write!(formatter, "is excluded by the node's mirror_policy: {reason}")
            }
        }
    }
}

/// A realm that is behind or stopped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RealmStatus {
    pub realm: RealmId,
    /// The last applied commit.
    pub commit: Option<u64>,
    #[serde(flatten)]
    pub condition: RealmCondition,
}

/// A history that `source` has offered within the last minute, and that rests on a retired or
/// conflicting key. The realm is not stopped, and takes any other history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedHistory {
    pub realm: RealmId,
    pub source: OrganizationId,
    pub reason: String,
}

/// An organization that shares a realm with this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub organization: OrganizationId,
    /// Always false on a node that is not the gateway.
    pub is_connected: bool,
    /// Bytes that wait to be sent to the peer.
    pub queued_bytes: u64,
    /// Commits that the peer has announced and this node has not applied.
    pub lag_commit_count: u64,
}

/// The state of one node's federation layer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FederationStatus {
    pub is_gateway: bool,
    pub stopped_realm_count: u64,
    pub catching_up_realm_count: u64,
    /// Stopped realms first, and at most 1,000 in all.
    pub realms: Vec<RealmStatus>,
    /// Realms that run here although another member has proved that it diverged.
    pub realms_with_diverged_members: Vec<RealmId>,
    #[serde(default)]
    pub refused_histories: Vec<RefusedHistory>,
    pub peers: Vec<PeerStatus>,
}

impl Context {
    pub fn build_status(&self) -> FederationStatus {
        let stopped = self.list_stopped_realms();
        let mut catching_up = self.list_lagging_realms();
        catching_up.retain(|realm| self.get_stop_condition(realm).is_none());
        let build_realm_status = |realm: &RealmId| {
            let commit = self.ledgers.mirror.get_head(realm).map(|head| head.number);
            Some(RealmStatus { realm: *realm, commit, condition: self.get_realm_condition(realm)? })
        };
        let realms = stopped.iter().chain(&catching_up).take(MAX_LISTED_REALMS);
        FederationStatus {
            is_gateway: self.is_gateway(),
            stopped_realm_count: stopped.len() as u64,
            catching_up_realm_count: catching_up.len() as u64,
            realms: realms.filter_map(build_realm_status).collect(),
            realms_with_diverged_members: self.incidents.list_running_realms_with_proofs(),
            refused_histories: self.refusals.list_refusals(&self.ledgers),
            peers: self.list_peer_statuses(),
        }
    }

    pub fn get_realm_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        self.get_reported_stop_condition(realm)
            .or_else(|| self.get_space_condition(realm))
            .or_else(|| self.get_catch_up_progress(realm))
    }

    /// Lists the realms that are being pulled, or that wait for disk space.
    pub fn list_lagging_realms(&self) -> Vec<RealmId> {
        let mut realms = self.list_realms_without_space();
        realms.retain(|realm| !self.catch_up.is_lagging(realm));
        realms.extend(self.catch_up.list_lagging_realms());
        realms
    }

    /// A copy without this organization can name a former station, so there any source is credible
    /// until a pull fails. A copy that continues after this organization's removal shows a new invitation,
    /// so there a failed pull changes nothing.
    pub fn list_claimed_commit_counts(&self) -> Vec<(RealmId, u64)> {
        let find_count = |realm| {
            let RealmCondition::CatchingUp {
                applied_commit_count,
                target_commit_count,
                last_error,
                ..
            } = self.get_realm_condition(&realm)?
            else {
                return None;
            };
            let is_joining =
                !self.ledgers.mirror.has_current_organization(&realm, &self.organization);
            let last_visible =
                self.ledgers.mirror.get_last_visible_commit(&realm, &self.organization);
            let is_rejoining = last_visible.is_some_and(|number| number + 1 < applied_commit_count);
            let is_credible = is_joining && (last_error.is_none() || is_rejoining);
            (self.has_authoritative_claim(&realm) || is_credible)
                .then_some((realm, target_commit_count))
        };
        self.list_lagging_realms().into_iter().filter_map(find_count).collect()
    }

    /// Returns why this node accepts no more commits of `realm` from other organizations.
    pub fn get_stop_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        self.incidents.get_condition(realm).or_else(|| {
            self.policy.get_condition(realm).filter(|_| !self.has_obsolete_refusal(realm))
        })
    }

    /// Like [`Self::get_stop_condition`], but returns `CatchingUp` for a verdict that a power loss can undo,
    /// and for a refusal that a running replay can end.
    pub fn get_reported_stop_condition(&self, realm: &RealmId) -> Option<RealmCondition> {
        use RealmCondition::{CatchingUp, Diverged, Quarantined, RefusedByPolicy};
        let cause = match self.get_stop_condition(realm)? {
            Quarantined { .. } | Diverged { .. } if self.incidents.has_unsynced_proof(realm) => {
                "a misbehaviour proof is being saved"
            }
            RefusedByPolicy { .. } if self.has_unfinished_replay(realm) => {
                "the replay has not passed a former station that the mirror policy excludes"
            }
            condition => return Some(condition),
        };
        let commit_count = self.get_next_number(realm);
        Some(CatchingUp {
            applied_commit_count: commit_count,
            target_commit_count: commit_count,
            events_per_second: 0.0,
            seconds_left: None,
            is_waiting_for_evidence: false,
            last_error: Some(cause.to_owned()),
        })
    }

    fn list_stopped_realms(&self) -> Vec<RealmId> {
        let mut paused_realms = self.policy.list_paused_realms();
        paused_realms.retain(|realm| !self.has_obsolete_refusal(realm));
        [self.incidents.list_stopped_realms(), paused_realms].concat()
    }

    fn list_peer_statuses(&self) -> Vec<PeerStatus> {
        let lags = self.sum_lag_by_source();
        let build_peer_status = |organization| {
            let link = Link::Organization(organization);
            let session = self.transport.get_session(link);
            PeerStatus {
                organization,
                is_connected: session.is_some(),
                queued_bytes: session.map_or(0, |session| session.queued_bytes() as u64),
                lag_commit_count: lags.get(&link).copied().unwrap_or(0),
            }
        };
        self.topology.list_organizations().into_iter().map(build_peer_status).collect()
    }
}
