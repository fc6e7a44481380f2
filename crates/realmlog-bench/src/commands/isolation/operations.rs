//! Heavy reads and operations. Each returns its measurement and whether its result was right.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{BodyStatus, Draft, EventOrder, EventQuery};
use realmlog_protocol::{
    Action, CircleId, ExpectedVersion, Hash, Identity, MessageReference, OrganizationId, PersonId,
    Role,
};
use realmlog_testkit::retry_until_ok;
use tokio::time::sleep;

use super::Fixture;
use super::probe::{Measurement, Probe};

const BATCH_EVENTS: usize = 1_000;
const CONCURRENT_BATCHES: usize = 8;
const CONCURRENT_CREATIONS: usize = 256;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(300);
/// The organization of the invented members.
const ORGANIZATION: OrganizationId = OrganizationId(Hash([7; 32]));
/// Posts of this size fill the Raft log, so that checkpoints start.
const FILLER_BYTES: usize = 512 << 10;
const FILLER_INTERVAL: Duration = Duration::from_millis(40);

fn create_addition(circle: CircleId, number: usize) -> Draft {
    let mut person = PersonId(Hash([1; 32]));
    person.0.0[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
    let member = Identity { organization: ORGANIZATION, person };
    Draft::new(circle, Action::MemberAdd { member, role: Role::Reader }, "")
}

impl Fixture {
    pub async fn resolve_names(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        let station = self.federation.organization(0).id();
        let create_realm =
            async |number| self.owner.create_realm(&format!("realm-{number}"), station).await;
        let creations = stream::iter(0..self.scale_count(17_000)).map(create_realm);
        let realms: Vec<_> = creations.buffered(CONCURRENT_CREATIONS).try_collect().await?;
        let resolve_name = async |number: usize| {
            Ok(self.owner.resolve_realm(&format!("realm-{number}")).await? == realms[number])
        };
        probe.measure(check_all((0..self.scale_count(100)).map(resolve_name))).await
    }

    pub async fn list_members(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        let (circle, added_count) = (self.realm.get_root_circle(), self.scale_count(99_998));
        self.commit_drafts(added_count, move |number| create_addition(circle, number)).await?;
        let read_list = async |_| {
            Ok(self.owner.list_members(self.realm, circle).await?.members.len() == added_count + 2)
        };
        probe.measure(check_all((0..self.scale_count(40)).map(read_list))).await
    }

    pub async fn read_pages(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        let (circle, event_count) = (self.realm.get_root_circle(), self.scale_count(10_000));
        self.commit_drafts(event_count, move |_| Draft::new(circle, Action::MessagePost, "text"))
            .await?;
        let query = EventQuery { limit: Some(event_count), ..EventQuery::default() };
        let read_page = async |_| {
            let page = self.owner.collect_events(self.realm, &query, event_count).await?;
            Ok(page.events.len() == event_count)
        };
        probe.measure(check_all((0..self.scale_count(200)).map(read_page))).await
    }

    pub async fn remove_organization(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        let (root, member_count) = (self.realm.get_root_circle(), self.scale_count(1_000));
        let mut circles = vec![root];
        for number in 1..self.scale_count(1_024) {
            circles.push(self.owner.create_circle(self.realm, root, &number.to_string()).await?);
        }
        self.commit_drafts(member_count, move |number| create_addition(root, number)).await?;
        let addition_count = (circles.len() - 1) * member_count;
        let create_draft = move |number| {
            create_addition(circles[1 + number / member_count], number % member_count)
        };
        self.commit_drafts(addition_count, create_draft).await?;
        let remove = async {
            self.owner.remove_organization(self.realm, ORGANIZATION).await?;
            Ok(self.owner.list_members(self.realm, root).await?.members.len() == 2)
        };
        probe.measure(remove).await
    }

    pub async fn write_checkpoints(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        let (realm, circle) = (self.realm, self.realm.get_root_circle());
        let put_records = async |first_number: usize| {
            let owner = self.owner.clone();
            let put_batch = async move {
                let mut drafts = Vec::new();
                for key in (first_number..).take(BATCH_EVENTS).map(|number| number.to_string()) {
                    drafts.push(
                        owner
                            .create_record_draft(realm, circle, &key, "", ExpectedVersion::Absent)
                            .await?,
                    );
                }
                owner
                    .send_all(realm, drafts)
                    .await?
                    .into_iter()
                    .try_for_each(|result| result.map(drop))
            };
            anyhow::Ok(tokio::spawn(put_batch).await??)
        };
        let batches =
            stream::iter((0..self.scale_count(4_000_000)).step_by(BATCH_EVENTS)).map(put_records);
        batches.buffer_unordered(CONCURRENT_BATCHES).try_collect::<()>().await?;
        self.wait_for_replicas().await?;
        let leader = self.federation.organization(0).wait_for_leader().await?;
        let write_until_checkpoints = async {
            for _ in 0..self.scale_count(2) {
                let start_index = leader.get_status().await?.consensus.applied_index;
                while leader.get_status().await?.consensus.checkpoint_index <= start_index {
                    self.owner
                        .put_record(realm, circle, "0", vec![0; FILLER_BYTES], ExpectedVersion::Any)
                        .await?;
                    sleep(FILLER_INTERVAL / self.divisor as u32).await;
                }
            }
            Ok(self.owner.get_record(realm, circle, "1").await?.is_some())
        };
        probe.measure(write_until_checkpoints).await
    }

    pub async fn redact_message(self: Arc<Self>, probe: Probe) -> Result<(Measurement, bool)> {
        let (realm, circle) = (self.realm, self.realm.get_root_circle());
        let post = self.owner.post_message(realm, circle, "text").await?.event_id;
        let message = MessageReference { author: self.owner.credential().identity(), post };
        let create_edit = move |_| Draft::new(circle, Action::MessageEdit(message), "text");
        self.commit_drafts(self.scale_count(200_000), create_edit).await?;
        let redact = async {
            self.owner.redact_message(realm, circle, message).await?;
            let query = EventQuery { order: EventOrder::Newest, ..EventQuery::default() };
            let events = self.owner.list_events(realm, &query).await?.events;
            let mut edits =
                events.iter().filter(|event| event.action == Action::MessageEdit(message));
            Ok(edits.clone().count() > 0
                && edits.all(|edit| edit.body_status == BodyStatus::Redacted))
        };
        probe.measure(redact).await
    }

    /// Commits a draft for each number below `count`, and waits until every node has them.
    async fn commit_drafts(
        &self,
        count: usize,
        create_draft: impl Fn(usize) -> Draft,
    ) -> Result<()> {
        let commit_batch = async |first_number: usize| {
            let drafts = (first_number..count).take(BATCH_EVENTS).map(&create_draft).collect();
            let (owner, realm) = (self.owner.clone(), self.realm);
            let results =
                tokio::spawn(async move { owner.send_all(realm, drafts).await }).await??;
            results.into_iter().try_for_each(|result| anyhow::Ok(result.map(drop)?))
        };
        let batches = stream::iter((0..count).step_by(BATCH_EVENTS)).map(commit_batch);
        batches.buffer_unordered(CONCURRENT_BATCHES).try_collect::<()>().await?;
        self.wait_for_replicas().await
    }

    async fn wait_for_replicas(&self) -> Result<()> {
        let expected = self.owner.get_head(self.realm).await?.commit_number;
        for node in self.federation.list_local_nodes() {
            let compare_heads = || async {
                let actual =
                    node.operator().get_head(self.realm).await?.map(|head| head.commit_number);
                anyhow::ensure!(
                    actual == Some(expected),
                    "a node is at {actual:?}, expected {expected}"
                );
                Ok(())
            };
            retry_until_ok(CATCH_UP_TIMEOUT, compare_heads).await?;
        }
        Ok(())
    }
}

/// Runs all `checks` at once, and returns whether each passed.
pub async fn check_all(checks: impl Iterator<Item: Future<Output = Result<bool>>>) -> Result<bool> {
    Ok(try_join_all(checks).await?.into_iter().all(|is_correct| is_correct))
}
