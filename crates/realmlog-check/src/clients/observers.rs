//! Records what each node has applied, and waits for the federation to recover.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all, try_join_all};
use realmlog_protocol::{Basis, RealmId};
use realmlog_testkit::{FeedRecord, HeadView, retry_until_ok};
use tokio::time::sleep;

use super::{RecordedApi, Workload};
use crate::deployment::LIVENESS_TIMEOUT;
use crate::history::{NodeIndex, Record};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
const FEED_INTERVAL: Duration = Duration::from_millis(100);

impl RecordedApi {
    /// Records the feed and the heads of every node until it is dropped.
    pub async fn observe_nodes(&self) -> Infallible {
        let observe_node = |node| {
            join(
                repeat_forever(move || self.record_feed(node)),
                repeat_forever(move || self.record_heads(node)),
            )
        };
        join_all((0..self.nodes.len()).map(observe_node)).await;
        std::future::pending().await
    }

    async fn record_feed(&self, node: NodeIndex) -> Result<()> {
        let mut feed =
            self.nodes[node].operator().with_timeout(POLL_TIMEOUT).open_feed(FEED_INTERVAL).await?;
        let convert = |FeedRecord { realm, commit_number, entry_count, state_digest }| {
            (realm, Basis { commit_number, state_digest }, entry_count)
        };
        loop {
            let commits = feed.read_records().await?.into_iter().map(convert).collect();
            let time = Some(self.recorder.get_time());
            self.recorder.add_record(Record::Applied { node, commits, time });
        }
    }

    pub async fn record_heads(&self, node: NodeIndex) -> Result<Vec<(RealmId, Basis)>> {
        let start = self.recorder.get_time();
        let views = self.nodes[node].operator().with_timeout(POLL_TIMEOUT).list_heads().await?;
        let convert = |HeadView { realm, commit_number, state_digest, .. }| {
            (realm, Basis { commit_number, state_digest })
        };
        let heads: Vec<_> = views.into_iter().map(convert).collect();
        let interval = self.recorder.get_interval_since(start);
        self.recorder.add_record(Record::Heads { node, interval, heads: heads.clone() });
        Ok(heads)
    }

    /// Waits until `node` has applied the given commit number of each realm.
    pub(super) async fn wait_for_commits(
        &self,
        node: NodeIndex,
        targets: &[(RealmId, u64)],
    ) -> Result<()> {
        let compare_heads = || async {
            let heads = self.record_heads(node).await?;
            for (realm, target) in targets {
                let head =
                    heads.iter().find(|(id, _)| id == realm).map(|(_, head)| head.commit_number);
                ensure!(
                    head >= Some(*target),
                    "realm {realm} is at commit {head:?}, expected {target}"
                );
            }
            Ok(())
        };
        let result = retry_until_ok(LIVENESS_TIMEOUT, compare_heads).await;
        result.with_context(|| format!("{} did not catch up", self.nodes[node]))
    }

    /// Returns the newest head of `realm` on any node that answers.
    pub async fn find_newest_head(&self, realm: RealmId) -> Result<HeadView> {
        let nodes = self.nodes.iter().filter(|node| node.is_responsive());
        let requests = nodes
            .map(async |node| node.operator().with_timeout(POLL_TIMEOUT).get_head(realm).await);
        let heads = join_all(requests).await.into_iter().flatten().flatten();
        heads
            .max_by_key(|head| head.commit_number)
            .with_context(|| format!("no node has realm {realm}"))
    }
}

impl Workload {
    /// Waits until the nodes of each realm's permanent members have every confirmed commit.
    pub async fn wait_for_members(&self) -> Result<()> {
        let wait_for_organization = async |organization| {
            let realms = self.realms.iter().filter(|realm| realm.is_following(organization));
            let targets: Vec<_> = realms
                .map(|realm| (realm.id, self.get_confirmed_head(realm.id).commit_number))
                .collect();
            let nodes = self.api.list_node_indexes(organization);
            try_join_all(nodes.map(|node| self.api.wait_for_commits(node, &targets))).await
        };
        try_join_all((0..self.api.organizations.len()).map(wait_for_organization)).await.map(drop)
    }

    /// Records a heal. Waits until every node has caught up and votes, and every member can write.
    pub async fn wait_for_recovery(&self) -> Result<()> {
        self.api.recorder.add_record(Record::Healed { time: self.api.recorder.get_time() });
        self.wait_for_members().await?;
        for node in &self.api.nodes {
            retry_until_ok(LIVENESS_TIMEOUT, || node.wait_until_ready()).await?;
        }
        self.require_commits_from_all_members().await
    }

    /// Commits a post of each permanent member in each realm.
    pub async fn require_commits_from_all_members(&self) -> Result<()> {
        let posts = self.realms.iter().flat_map(|realm| {
            let members = realm.plan.members.iter().filter(|index| realm.is_following(**index));
            let persons = members.map(|index| &self.permanent_persons[*index]);
            persons.map(|person| self.require_commit(person, self.draft_post(realm, 0, 0)))
        });
        try_join_all(posts).await.map(drop)
    }
}

/// Errors are expected while the node is down.
async fn repeat_forever<T, F: Future<Output = Result<T>>>(request: impl Fn() -> F) {
    loop {
        let _ = request().await;
        sleep(POLL_INTERVAL).await;
    }
}
