//! Records what every node holds at the end of a run, and each realm's final log.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use realmlog_client::{BodyStatus, Credential, EventQuery, GrantQuery};
use realmlog_protocol::Permission;
use realmlog_testkit::retry_until_ok;

use super::api::summarize_event;
use super::{Realm, Workload};
use crate::deployment::LIVENESS_TIMEOUT;
use crate::history::{NodeIndex, ReadEvent, Record};

impl Workload {
    /// Reads every log, with its bodies, the records and the live grants from every node.
    pub async fn record_node_states(&self) -> Result<()> {
        try_join_all(self.realms.iter().map(|realm| self.wait_for_temporary_members(realm)))
            .await?;
        let record_node = async |(organization, node): (usize, NodeIndex)| {
            let result = self.record_node_state(organization, node).await;
            result
                .with_context(|| format!("cannot read the final state of {}", self.api.nodes[node]))
        };
        try_join_all(self.api.list_nodes().map(record_node)).await.map(drop)
    }

    async fn wait_for_temporary_members(&self, realm: &Realm) -> Result<()> {
        let (target, reader) =
            (self.get_confirmed_head(realm.id).commit_number, self.get_full_reader(realm));
        let list_members = async |node| {
            let query =
                EventQuery { min_commit: Some(target), limit: Some(1), ..EventQuery::default() };
            self.api.read_page(node, reader, realm.id, query).await?;
            let client = self.api.create_client(node, reader);
            Ok(client.list_members(realm.id, realm.circles[0]).await?.members)
        };
        let members = self.retry_on_nodes(reader, list_members).await?;
        for (organization, node) in self.api.list_nodes() {
            let id = self.api.organizations[organization].id();
            if members.iter().any(|view| view.member.organization == id)
                && !realm.is_diverged_at(organization)
            {
                self.api.wait_for_commits(node, &[(realm.id, target)]).await?;
            }
        }
        Ok(())
    }

    async fn record_node_state(&self, organization: usize, node: NodeIndex) -> Result<()> {
        for realm in &self.realms {
            if realm.is_following(organization) {
                let reader = &self.permanent_persons[organization];
                let min_commit = self.get_confirmed_head(realm.id).commit_number;
                retry_until_ok(LIVENESS_TIMEOUT, || self.read_log(node, reader, realm, min_commit))
                    .await?;
                let read_records =
                    || self.api.read_records(node, reader, realm.id, realm.circles[0]);
                retry_until_ok(LIVENESS_TIMEOUT, read_records).await?;
            }
            // A node that never had the realm answers with an error.
            if let Ok(counts) = self.api.nodes[node].operator().count_bodies(realm.id).await {
                self.api.recorder.add_record(Record::BodyCount {
                    node,
                    realm: realm.id,
                    body_count: counts.present,
                });
            }
        }
        retry_until_ok(LIVENESS_TIMEOUT, || self.api.record_heads(node)).await?;
        let client = self.api.create_client(node, &self.administrators[organization]);
        let list_grants = || async { Ok(client.list_grants(GrantQuery::default()).await?) };
        let grants = retry_until_ok(LIVENESS_TIMEOUT, list_grants).await?;
        let grants = grants.iter().map(|view| view.id).collect();
        let time = self.api.recorder.get_time();
        self.api.recorder.add_record(Record::LiveGrants { node, time, grants });
        Ok(())
    }

    /// Fails if a body that `reader` may read is unavailable.
    pub async fn read_log(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: &Realm,
        min_commit: u64,
    ) -> Result<Vec<ReadEvent>> {
        let query = EventQuery { min_commit: Some(min_commit), ..EventQuery::default() };
        self.read_events(node, reader, realm, query).await
    }

    /// Like [`Self::read_log`], with the `record.check` events.
    async fn read_whole_log(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: &Realm,
        min_commit: u64,
    ) -> Result<Vec<ReadEvent>> {
        let mut events = self.read_log(node, reader, realm, min_commit).await?;
        let (action, before) = (Some(Permission::Read), events.last().map(|event| event.cursor));
        let query =
            EventQuery { action, before, min_commit: Some(min_commit), ..EventQuery::default() };
        events.extend(self.read_events(node, reader, realm, query).await?);
        events.sort_by_key(|event| event.cursor);
        Ok(events)
    }

    async fn read_events(
        &self,
        node: NodeIndex,
        reader: &Credential,
        realm: &Realm,
        mut query: EventQuery,
    ) -> Result<Vec<ReadEvent>> {
        let mut events = Vec::new();
        loop {
            let page = self.api.read_page(node, reader, realm.id, query).await?;
            for event in &page.events {
                let is_available = event.body_status != BodyStatus::Unavailable;
                ensure!(
                    is_available,
                    "the body at {} of realm {} is unavailable",
                    event.cursor,
                    realm.id
                );
                events.push(summarize_event(event));
            }
            query.after = Some(page.cursor);
            if !page.has_more {
                return Ok(events);
            }
        }
    }

    /// Commits one more event and records the log through it. The event's basis is read from a
    /// node, so that it commits even if confirmed commits were lost.
    pub async fn record_final_log(&self, realm: &Realm) -> Result<()> {
        let reader = self.get_full_reader(realm);
        let get_head =
            async |node| Ok(self.api.create_client(node, reader).get_head(realm.id).await?);
        let mut draft = self.draft_post(realm, 0, 0);
        draft.basis = self.retry_on_nodes(reader, get_head).await?.get_basis();
        let receipt = self.require_receipt(reader, &self.api.sign_event(reader, draft)).await?;
        let read_log =
            |node| self.read_whole_log(node, reader, realm, receipt.cursor.commit_number);
        let events = self.retry_on_nodes(reader, read_log).await?;
        self.api.recorder.add_record(Record::FinalLog { realm: realm.id, events });
        Ok(())
    }
}
