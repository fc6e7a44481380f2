//! Polls the real nodes' heads and realm conditions, and compares them with what is expected.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use foldhash::HashMap;
use futures::future::try_join_all;
use realmlog_federation::{FederationStatus, RealmCondition};
use realmlog_protocol::{CommitHeader, ErrorCode, Hash, RealmId};
use realmlog_testkit::{Node, NodeId, Organization};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The context of an error that breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("invalid data was accepted")]
    InvalidAccepted,
    #[error("a realm with a valid log stalled")]
    RealmStalled,
    #[error("a realm with a valid log was quarantined or diverged")]
    RealmStopped,
    #[error("data reached a peer that is not entitled to it")]
    DataLeaked,
}

impl Violation {
    /// Fails with this violation and `description` if `has_occurred`.
    pub fn report_if(self, has_occurred: bool, description: &str) -> Result<()> {
        if has_occurred { Err(anyhow!("{description}").context(self)) } else { Ok(()) }
    }
}

/// The state in which a realm is expected, at a given head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expected {
    Running,
    /// Not stopped, and at or before the head.
    NotAhead,
    /// Quarantined with this code in the reason, or without a code also diverged.
    Stopped(Option<ErrorCode>),
    /// Running, once an earlier stop has ended.
    Resumed,
    UpgradeRequired,
}

/// What one node reports about one realm.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub head: Option<(u64, Hash)>,
    pub condition: Option<RealmCondition>,
}

impl Observation {
    fn is_stopped(&self) -> bool {
        use RealmCondition::{Diverged, Quarantined};
        matches!(self.condition, Some(Quarantined { .. } | Diverged { .. }))
    }

    /// Returns whether the realm is in the `expected` state at `head`. Fails if it never can be.
    fn compare(&self, head: &CommitHeader, expected: Expected) -> Result<bool, Violation> {
        let is_at_head = self.head == Some((head.number, head.compute_hash()));
        if !is_at_head && self.head.is_some_and(|(number, _)| number >= head.number) {
            return Err(Violation::InvalidAccepted);
        }
        let has_condition = match (expected, &self.condition) {
            (Expected::Running | Expected::NotAhead | Expected::UpgradeRequired, _)
                if self.is_stopped() =>
            {
                return Err(Violation::RealmStopped);
            }
            (Expected::NotAhead, _) => return Ok(true),
            (Expected::Running | Expected::Resumed, _) => !self.is_stopped(),
            (Expected::Stopped(None), _) => self.is_stopped(),
            (
                Expected::Stopped(Some(code)),
                Some(RealmCondition::Quarantined { commit_number, reason }),
            ) => *commit_number == head.number + 1 && reason.contains(code.as_str()),
            (Expected::UpgradeRequired, Some(RealmCondition::UpgradeRequired { .. })) => true,
            _ => false,
        };
        Ok(is_at_head && has_condition)
    }
}

struct Snapshot {
    requested_at: Instant,
    realms: HashMap<RealmId, Observation>,
}

/// One polling task per node, shared by all concurrent cases.
pub struct Observer {
    snapshots: HashMap<NodeId, watch::Receiver<Snapshot>>,
    _tasks: JoinSet<()>,
}

impl Observer {
    pub fn start(nodes: Vec<Arc<Node>>) -> Self {
        let (mut snapshots, mut tasks) = (HashMap::default(), JoinSet::new());
        for node in nodes {
            let empty = Snapshot { requested_at: Instant::now(), realms: HashMap::default() };
            let (sender, receiver) = watch::channel(empty);
            snapshots.insert(node.id(), receiver);
            tasks.spawn(async move {
                loop {
                    // A node that stays down makes the waits for its snapshots time out.
                    if let Ok(snapshot) = read_snapshot(&node).await {
                        sender.send_replace(snapshot);
                    }
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            });
        }
        Self { snapshots, _tasks: tasks }
    }

    /// Waits until every node of `organization` reports the realm of `head` as `expected`.
    pub async fn expect_realm(
        &self,
        organization: &Organization,
        head: &CommitHeader,
        expected: Expected,
    ) -> Result<()> {
        let waits =
            organization.nodes().iter().map(|node| self.expect_at_node(node, head, expected));
        try_join_all(waits).await.map(drop)
    }

    async fn expect_at_node(
        &self,
        node: &Node,
        head: &CommitHeader,
        expected: Expected,
    ) -> Result<()> {
        let (started_at, mut snapshots) = (Instant::now(), self.snapshots[&node.id()].clone());
        let (mut observation, mut result) = (Observation::default(), Ok(false));
        let decision = snapshots.wait_for(|snapshot| {
            if snapshot.requested_at > started_at {
                observation = snapshot.realms.get(&head.realm).cloned().unwrap_or_default();
                result = observation.compare(head, expected);
            }
            result != Ok(false)
        });
        drop(tokio::time::timeout(TIMEOUT, decision).await);
        let violation = match (result, expected) {
            (Ok(true), _) => return Ok(()),
            (Ok(false), Expected::Running | Expected::Resumed) => Some(Violation::RealmStalled),
            (result, _) => result.err(),
        };
        let (realm, number) = (head.realm, head.number);
        let error = Err(anyhow!(
            "expected realm {realm} {expected:?} at commit {number}, but node {node} reports {observation:?}"
        ));
        match violation {
            Some(violation) => error.context(violation),
            None => error,
        }
    }
}

async fn read_snapshot(node: &Node) -> Result<Snapshot> {
    let (requested_at, mut realms) = (Instant::now(), HashMap::<_, Observation>::default());
    let status: FederationStatus =
        serde_json::from_value(node.operator().get_status().await?.federation)?;
    for realm in status.realms {
        realms.entry(realm.realm).or_default().condition = Some(realm.condition);
    }
    for head in node.operator().list_heads().await? {
        realms.entry(head.realm).or_default().head = Some((head.commit_number, head.commit_hash));
    }
    Ok(Snapshot { requested_at, realms })
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: CommitHeader = CommitHeader {
        realm: RealmId::ZERO,
        number: 5,
        previous_hash: Hash::ZERO,
        timestamp: 0,
        entries_hash: Hash::ZERO,
        state_digest: Hash::ZERO,
    };

    #[test]
    fn later_or_different_head_is_an_accepted_invalid_commit() {
        for head in [(6, HEAD.compute_hash()), (5, Hash::ZERO)] {
            let observation = Observation { head: Some(head), condition: None };
            for expected in [Expected::Running, Expected::NotAhead, Expected::Stopped(None)] {
                assert_eq!(observation.compare(&HEAD, expected), Err(Violation::InvalidAccepted));
            }
        }
    }

    #[test]
    fn quarantine_matches_only_its_own_code_and_stops_a_valid_realm() {
        let reason = "wrong_state_digest".to_owned();
        let observation = Observation {
            head: Some((5, HEAD.compute_hash())),
            condition: Some(RealmCondition::Quarantined { commit_number: 6, reason }),
        };
        let compare = |expected| observation.compare(&HEAD, expected);
        assert_eq!(compare(Expected::Stopped(Some(ErrorCode::WrongStateDigest))), Ok(true));
        assert_eq!(compare(Expected::Stopped(Some(ErrorCode::GrantRevoked))), Ok(false));
        assert_eq!(compare(Expected::Running), Err(Violation::RealmStopped));
    }
}
