//! Compares what the nodes hold at the end of a run with the receipts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use realmlog_client::Client;
use realmlog_protocol::{Basis, RealmId};
use realmlog_testkit::{HeadView, Node, retry_until_ok};

use super::setup::create_realm;
use super::traffic::TrafficLog;
use crate::observer::{ViolationKind, Violations};

/// Twice the catch-up time of promise P4, for loaded machines.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

/// The end of a realm's log according to the receipts.
#[derive(Clone, Copy)]
pub struct ExpectedHead {
    pub realm: RealmId,
    pub event_count: u64,
    pub commit: Basis,
}

impl ExpectedHead {
    /// Describes a log of `other_count` events and one for each of `commits`, which include the last.
    pub fn new(
        realm: RealmId,
        other_count: u64,
        commits: impl ExactSizeIterator<Item = Basis>,
    ) -> Self {
        let event_count = other_count + commits.len() as u64;
        let commit = commits.max_by_key(|commit| commit.commit_number).unwrap_or(Basis::ZERO);
        Self { realm, event_count, commit }
    }

    /// Creates a realm of `owner` and `member`.
    pub async fn create_pair_realm(owner: &Client, member: &Client) -> Result<Self> {
        let realm = create_realm(owner, &[member.credential().identity()]).await?;
        Ok(Self { realm, event_count: 2, commit: owner.get_head(realm).await?.get_basis() })
    }

    /// Waits until all `nodes` have caught up, and records those whose head is another one.
    pub async fn check_nodes(
        &self,
        nodes: &[Arc<Node>],
        violations: &mut Violations,
    ) -> Result<()> {
        let heads = try_join_all(nodes.iter().map(|node| self.wait_for_head(node))).await?;
        for (node, head) in nodes.iter().zip(heads) {
            self.check_head(&node.to_string(), head, violations);
        }
        Ok(())
    }

    async fn wait_for_head(&self, node: &Node) -> Result<Option<HeadView>> {
        let get_head = || node.operator().get_head(self.realm);
        let current_head = retry_until_ok(CATCH_UP_TIMEOUT, || async {
            let head = get_head().await?;
            let number = head.map(|head| head.commit_number);
            ensure!(number >= Some(self.commit.commit_number), "node {node} is behind");
            Ok(head)
        });
        match current_head.await {
            Ok(head) => Ok(head),
            Err(_) => get_head().await,
        }
    }

    fn check_head(&self, node: &str, head: Option<HeadView>, violations: &mut Violations) {
        let Self { realm, event_count: expected_count, commit } = *self;
        let count = head.map_or(0, |head| head.event_count);
        let describe =
            || format!("{node} has {count} events of realm {realm}; expected {expected_count}");
        violations.record(
            ViolationKind::LostCommits,
            expected_count.saturating_sub(count),
            describe,
        );
        let surplus_count = count.saturating_sub(expected_count);
        violations.record(ViolationKind::DuplicateCommits, surplus_count, describe);
        let differs = count == expected_count
            && head.is_some_and(|head| head.state_digest != commit.state_digest);
        violations.record(ViolationKind::DigestMismatches, differs.into(), || {
            format!("{node} and the last receipt differ in the state digest of realm {realm}")
        });
    }
}

/// Waits until `nodes` have the head of `realm` that `owner` sees, and returns it.
pub async fn wait_for_current_head(
    owner: &Client,
    realm: RealmId,
    nodes: &[Arc<Node>],
) -> Result<ExpectedHead> {
    let head = owner.get_head(realm).await?;
    let head = ExpectedHead { realm, event_count: head.event_count, commit: head.get_basis() };
    let mut violations = Violations::default();
    head.check_nodes(nodes, &mut violations).await?;
    ensure!(violations.examples.is_empty(), "the set-up failed: {:?}", violations.examples);
    Ok(head)
}

/// Waits until each of `gateways` is connected to `peer_count` other organizations.
pub async fn wait_for_links(gateways: &[Arc<Node>], peer_count: usize) -> Result<()> {
    for node in gateways {
        let check_links = || async {
            let links = node.get_status().await?.links;
            let count = links.iter().filter(|link| link.is_connected && !link.is_sibling).count();
            ensure!(count >= peer_count, "{node} has {count} of {peer_count} links");
            Ok(())
        };
        retry_until_ok(CATCH_UP_TIMEOUT, check_links).await.context("the set-up failed")?;
    }
    Ok(())
}

impl TrafficLog {
    /// Returns the violations in the receipts and at `nodes`, which must hold exactly these posts
    /// and `other_count` earlier or concurrent events of `realm`.
    pub async fn check_nodes(
        &self,
        realm: RealmId,
        other_count: u64,
        nodes: &[Arc<Node>],
    ) -> Result<Violations> {
        let mut violations = self.violations.clone();
        let commits = self.samples.iter().map(|sample| sample.commit);
        ExpectedHead::new(realm, other_count, commits).check_nodes(nodes, &mut violations).await?;
        Ok(violations)
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Hash, OrganizationId};

    use super::*;

    #[test]
    fn head_that_differs_from_the_receipts_is_a_violation() {
        let expected = ExpectedHead::new(RealmId::ZERO, 4, [Basis::ZERO].into_iter());
        for (event_count, state_digest, expected_kind) in [
            (5, Hash::ZERO, None),
            (4, Hash::ZERO, Some(ViolationKind::LostCommits)),
            (6, Hash::ZERO, Some(ViolationKind::DuplicateCommits)),
            (5, Hash([1; 32]), Some(ViolationKind::DigestMismatches)),
        ] {
            let head = HeadView {
                realm: RealmId::ZERO,
                station: OrganizationId::ZERO,
                commit_number: 0,
                commit_hash: Hash::ZERO,
                state_digest,
                timestamp: 0,
                event_count,
            };
            let mut violations = Violations::default();
            expected.check_head("node", Some(head), &mut violations);
            assert_eq!(
                Vec::from_iter(violations.counts.into_keys()),
                Vec::from_iter(expected_kind)
            );
        }
    }
}
