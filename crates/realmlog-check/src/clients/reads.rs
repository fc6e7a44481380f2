//! Pages, record listings and subscriptions, by members, former members, revoked signers and outsiders.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use realmlog_client::{EventOrder, EventQuery, get_current_time};
use realmlog_protocol::{Cursor, Permission, RealmId};

use super::{Realm, Workload};
use crate::history::NodeIndex;

const NODES_PER_SUBSCRIPTION: usize = 3;

impl Workload {
    pub(super) async fn read_random_page(&self, rng: &mut StdRng) {
        let (Realm { id: realm, circles, .. }, reader) =
            (self.choose_realm(rng), self.choose_signer(rng));
        let realm = *realm;
        let query = EventQuery {
            after: rng.random_bool(0.9).then(|| self.choose_cursor(realm, rng)),
            limit: Some(rng.random_range(1..40)),
            min_commit: rng.random_bool(0.3).then(|| self.get_confirmed_head(realm).commit_number),
            ..EventQuery::default()
        };
        let node = match rng.random_bool(0.1) {
            true => rng.random_range(0..self.api.nodes.len()),
            false => self.choose_own_node(&reader, rng),
        };
        // A failed read discloses nothing and promises nothing.
        let _ = self.api.read_page(node, &reader, realm, query).await;
        let actions = [Permission::MessagePost, Permission::RecordPut, Permission::MemberAdd];
        let mut search = EventQuery {
            circle: rng.random_bool(0.3).then(|| circles[rng.random_range(0..circles.len())]),
            author: rng.random_bool(0.3).then(|| self.choose_signer(rng).identity()),
            action: rng.random_bool(0.3).then(|| actions[rng.random_range(0..actions.len())]),
            since: rng.random_bool(0.2).then(|| get_current_time() - rng.random_range(0..10_000)),
            until: rng.random_bool(0.2).then(|| get_current_time() - rng.random_range(0..5_000)),
            ..query
        };
        if rng.random_bool(0.5) {
            search = EventQuery {
                order: EventOrder::Newest,
                after: None,
                before: query.after,
                ..search
            };
        }
        let _ = self.api.read_page(node, &reader, realm, search).await;
    }

    /// Frequent reads that always have the authority, so that a step back of a node is seen.
    pub(super) async fn read_random_head(&self, rng: &mut StdRng) {
        let realm = &self.realms[rng.random_range(0..self.realms.len())];
        let organization = realm.plan.members[rng.random_range(0..realm.plan.members.len())];
        let node = rng.random_range(self.api.list_node_indexes(organization));
        let _ = self.read_head(node, organization, realm).await;
    }

    /// Reads the first event of `realm`, with the head, as the permanent person of `organization`.
    pub async fn read_head(
        &self,
        node: NodeIndex,
        organization: usize,
        realm: &Realm,
    ) -> Result<()> {
        let (reader, limit) = (&self.permanent_persons[organization], Some(1));
        let query = EventQuery { limit, ..EventQuery::default() };
        self.api.read_page(node, reader, realm.id, query).await.map(drop)
    }

    pub(super) async fn list_random_records(&self, rng: &mut StdRng) {
        let (realm, reader) = (self.choose_realm(rng), self.choose_signer(rng));
        let circle = realm.circles[rng.random_range(0..realm.circles.len())];
        let node = self.choose_own_node(&reader, rng);
        let _ = self.api.read_records(node, &reader, realm.id, circle).await;
    }

    /// Follows a realm, and resumes from the last cursor on other nodes.
    pub(super) async fn follow_random_subscription(&self, rng: &mut StdRng) {
        let (realm, reader) = (self.choose_realm(rng).id, self.choose_signer(rng));
        let (position, mut after) = (self.choose_cursor(realm, rng), None);
        for _ in 0..NODES_PER_SUBSCRIPTION {
            if self.is_load_suspended() {
                return;
            }
            let node = self.choose_own_node(&reader, rng);
            let duration = Duration::from_millis(rng.random_range(200..4_000));
            after = after.or(Some(self.api.get_generation(node, realm).encode_cursor(position)));
            after = self.api.follow_subscription(node, &reader, realm, after, duration).await;
        }
    }

    fn choose_cursor(&self, realm: RealmId, rng: &mut StdRng) -> Cursor {
        Cursor {
            commit_number: self.choose_recent_commit(realm, rng).commit_number,
            entry_index: 0,
        }
    }
}
