//! Grant churn: new persons, agents and sub-agents, short lifetimes, and revocations at every link.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use realmlog_client::{Credential, EventQuery, get_current_time};
use realmlog_protocol::{CircleScope, GrantKind, Permission, Scope, Selection};

use super::Workload;
use super::population::Signer;
use crate::deployment::CORE_ORGANIZATION_COUNT;
use crate::history::NodeIndex;

/// Beyond this many, the oldest revoked signer stops sending requests.
const MAX_REVOKED_SIGNERS: usize = 6;
/// How long an expired signer keeps sending requests.
const EXPIRED_SIGNER_ACTIVITY_MS: u64 = 4_000;

impl Workload {
    pub(super) fn add_signer(&self, credential: Credential) {
        let (mut signers, now) = (self.signers.lock(), get_current_time());
        signers.retain(|signer| {
            signer
                .credential
                .find_expiry()
                .is_none_or(|time| now < time + EXPIRED_SIGNER_ACTIVITY_MS)
        });
        signers.push_back(Signer { credential, is_revoked: false });
    }

    pub(super) fn list_live_signers(&self) -> Vec<Credential> {
        let signers = self.signers.lock();
        signers
            .iter()
            .filter(|signer| !signer.is_revoked)
            .map(|signer| signer.credential.clone())
            .collect()
    }

    fn mark_revoked(&self, target: &Credential) {
        let mut signers = self.signers.lock();
        for signer in signers.iter_mut() {
            signer.is_revoked |=
                signer.credential.bundle().list_grants().any(|link| link == target.grant());
        }
        let mut revoked_count = signers.iter().filter(|signer| signer.is_revoked).count();
        signers.retain(|signer| {
            let is_dropped = signer.is_revoked && revoked_count > MAX_REVOKED_SIGNERS;
            revoked_count -= usize::from(is_dropped);
            !is_dropped
        });
    }

    fn get_administrator(&self, subject: &Credential) -> &Credential {
        &self.administrators[self.api.get_organization_index(subject)]
    }

    pub(super) async fn issue_random_grant(&self, rng: &mut StdRng) {
        let Ok(_guard) = self.grant_gate.try_read() else { return };
        let parent = self.choose_signer(rng);
        let (issuer, scope) = match rng.random_bool(0.15) {
            true => (self.get_administrator(&parent), Scope::ANY),
            false => (&parent, self.choose_scope(rng)),
        };
        let lifetime =
            rng.random_bool(0.3).then(|| Duration::from_millis(rng.random_range(500..6_000)));
        let node = self.choose_own_node(issuer, rng);
        if let Ok(credential) = self.api.issue_grant(node, issuer, scope, lifetime).await {
            self.add_signer(credential);
        }
    }

    fn choose_scope(&self, rng: &mut StdRng) -> Scope {
        let realm = self.choose_realm(rng);
        let circle = realm.circles[rng.random_range(0..realm.circles.len())];
        let circles = vec![CircleScope { circle, include_descendants: rng.random() }];
        match rng.random_range(0..8) {
            0 => Scope { realms: Selection::Only(vec![realm.id]), ..Scope::ANY },
            1 | 2 => Scope { circles: Selection::Only(circles), ..Scope::ANY },
            3 => Scope { actions: Selection::Only(vec![Permission::MessagePost]), ..Scope::ANY },
            _ => Scope::ANY,
        }
    }

    /// Revokes a signer while it writes, and then tries its key on every node of its organization.
    pub(super) async fn revoke_random_grant(&self, rng: &mut StdRng) {
        let get_weight =
            |signer: &Credential| if signer.grant().kind == GrantKind::Person { 1 } else { 12 };
        let signers = self.list_live_signers();
        let Ok(target) = signers.choose_weighted(rng, get_weight) else { return };
        let (administrator, grant) = (self.get_administrator(target), target.grant_id());
        let revoker = if rng.random() { administrator } else { target };
        let (node, writer_node) =
            (self.choose_own_node(target, rng), self.choose_own_node(target, rng));
        let concurrent_post = [self.sign_post(target, &self.realms[0])];
        let revoke = async {
            let Ok(revocation_count) = self.api.revoke_grant(node, revoker, grant).await else {
                return;
            };
            self.mark_revoked(target);
            let nodes = self.api.list_node_indexes(self.api.get_organization_index(target));
            let _ = tokio::join!(
                self.probe_nodes(target, nodes),
                self.api.deliver_revocation(node, administrator, grant, revocation_count),
                self.submit_events(node, &concurrent_post),
            );
        };
        tokio::join!(self.submit_events(writer_node, &concurrent_post), revoke);
    }

    /// Sends each of `nodes` a read and new posts for two realms as `signer`.
    pub async fn probe_nodes(
        &self,
        signer: &Credential,
        nodes: impl IntoIterator<Item = NodeIndex>,
    ) {
        let probe_node = |node| async move {
            let posts = [0, 1].map(|index| [self.sign_post(signer, &self.realms[index])]);
            let query = EventQuery { limit: Some(1), ..EventQuery::default() };
            let _ = tokio::join!(
                self.submit_events(node, &posts[0]),
                self.submit_events(node, &posts[1]),
                self.api.read_page(node, signer, self.realms[0].id, query),
            );
        };
        let probes: Vec<_> = nodes.into_iter().map(probe_node).collect();
        join_all(probes).await;
    }

    /// Creates an agent that the random load does not use, and that has written to two realms.
    pub async fn require_agent(&self, organization: usize) -> Result<Credential> {
        let agent = self.require_grant(&self.permanent_persons[organization]).await?;
        for realm in &self.realms[..2] {
            self.require_commit(&agent, self.draft_post(realm, 0, 0)).await?;
        }
        Ok(agent)
    }

    /// Revokes `target` and returns the revocation count, or fails after the liveness timeout.
    pub async fn require_revocation(&self, target: &Credential) -> Result<u64> {
        let administrator = self.get_administrator(target);
        self.retry_on_nodes(target, |node| {
            self.api.revoke_grant(node, administrator, target.grant_id())
        })
        .await
    }

    /// Revokes `target` and waits until every other station has stored the revocation.
    pub async fn require_stored_revocation(&self, target: &Credential) -> Result<()> {
        let (administrator, grant) = (self.get_administrator(target), target.grant_id());
        let revocation_count = self.require_revocation(target).await?;
        let deliver = |node| async move {
            let station_count =
                self.api.deliver_revocation(node, administrator, grant, revocation_count).await?;
            ensure!(
                station_count >= CORE_ORGANIZATION_COUNT - 1,
                "only {station_count} other stations stored the revocation of grant {grant}"
            );
            Ok(())
        };
        self.retry_on_nodes(target, deliver).await
    }
}
