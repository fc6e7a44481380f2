//! Commits, bodies and evidence reach only the organizations that are entitled to them (P6).

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use realmlog_federation::wire::{
    CommitReference, EvidenceRequest, MAX_PAGE_BYTES, Message, MisbehaviourProof, PageRequest,
    Request, Response, RunWithBodies, decode_page,
};
use realmlog_protocol::{
    Action, Body, CircleId, CommitHeader, Cursor, Identity, OrganizationId, PersonId, Role, encode,
};
use realmlog_transport::Link;

use crate::exchange::Exchange;
use crate::fixture::Fixture;
use crate::harness::{Harness, derive_seed};
use crate::observer::{Expected, Violation};
use crate::peer::MockPeer;
use crate::runs::compute_last_header;

const SECRET: &[u8] = b"content for the members of one circle";
const MAX_SESSION_COUNT: usize = 5;

fn contains_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|window| window == SECRET)
}

fn has_received_secret(peer: &MockPeer, sender: OrganizationId) -> bool {
    contains_secret(&encode(&peer.lock_exchange(sender).messages))
}

/// Creates a circle with the writer and a person of each of `organizations`.
async fn create_circle(
    fixture: &mut Fixture,
    organizations: &[OrganizationId],
) -> Result<CircleId> {
    let root = fixture.get_root_circle();
    let circle = fixture.create_circle(root).await?;
    fixture.add_member(circle, fixture.writer.get_identity(), Role::Writer).await?;
    for &organization in organizations {
        for circle in [root, circle] {
            fixture
                .add_member(circle, Identity { organization, person: PersonId::ZERO }, Role::Reader)
                .await?;
        }
    }
    Ok(circle)
}

/// What a peer obtains of one commit by asking for it.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Access {
    has_commit: bool,
    has_body: bool,
    has_bundle: bool,
}

const FULL_ACCESS: Access = Access { has_commit: true, has_body: true, has_bundle: true };
const NO_ACCESS: Access = Access { has_commit: false, has_body: false, has_bundle: false };

/// A realm at `alpha` with a circle that `beta` mirrors.
struct PrivateRealm<'a> {
    harness: &'a Harness,
    fixture: Fixture,
    circle: CircleId,
    circle_member: Arc<MockPeer>,
    realm_member: Arc<MockPeer>,
}

impl<'a> PrivateRealm<'a> {
    async fn create(harness: &'a Harness, seed: u64) -> Result<Self> {
        let owner = harness.start_peer(seed, "owner").await?;
        let circle_member = harness.start_peer(seed, "circle member").await?;
        let realm_member = harness.start_peer(seed, "realm member").await?;
        let members = [realm_member.id, harness.gamma.id()];
        let mut fixture = Fixture::create(&owner, harness.alpha.id(), &members, seed).await?;
        let circle = create_circle(&mut fixture, &[circle_member.id, harness.beta.id()]).await?;
        for peer in [&circle_member, &realm_member] {
            harness.subscribe_peer(peer, &harness.alpha).await?;
        }
        Ok(Self { harness, fixture, circle, circle_member, realm_member })
    }

    /// Posts the secret in `circle` with a bundle that no earlier commit names.
    async fn post_secret(&mut self, circle: CircleId) -> Result<CommitHeader> {
        let fixture = &mut self.fixture;
        fixture.writer = fixture.writer_organization.add_agent(&fixture.writer);
        fixture.commit_body(circle, &Body::new(SECRET)).await?;
        for organization in [&self.harness.alpha, &self.harness.beta, &self.harness.gamma] {
            self.harness.expect_realm(organization, &fixture.get_head(), Expected::Running).await?;
        }
        Ok(fixture.get_head())
    }

    /// Posts the secret in the circle, and waits until the station has pushed that commit to both
    /// mocks. A station pushes a commit once, so it is posted again if an election ends a session.
    async fn push_secret_to_members(&mut self) -> Result<CommitHeader> {
        let (station, peers) =
            (self.harness.alpha.id(), [self.circle_member.clone(), self.realm_member.clone()]);
        for _ in 0..MAX_SESSION_COUNT {
            let sessions = try_join_all(peers.iter().map(|peer| peer.connect(station))).await?;
            let head = self.post_secret(self.circle).await?;
            for (peer, session) in peers.iter().zip(&sessions) {
                let is_decided =
                    |exchange: &Exchange| exchange.has_commit(&head) || session.is_closed();
                peer.wait_for(station, "the commit", |exchange| is_decided(exchange).then_some(()))
                    .await?;
            }
            if peers.iter().all(|peer| peer.lock_exchange(station).has_commit(&head)) {
                return Ok(head);
            }
        }
        bail!("{MAX_SESSION_COUNT} sessions ended before the station had pushed a commit")
    }

    /// Asks every node of the station and the mirror for the head commit. The request for its
    /// bundle cites `named_by`.
    async fn expect_access(
        &self,
        peer: &MockPeer,
        named_by: Option<&CommitHeader>,
        expected: Access,
    ) -> Result<()> {
        for node in self.harness.alpha.nodes().iter().chain(self.harness.beta.nodes()) {
            let access = self.request_head(peer, Link::Bulk(node.id()), named_by).await?;
            let description = format!("node {node} gave {access:?}, expected {expected:?}");
            let has_excess = (access.has_commit && !expected.has_commit)
                || (access.has_body && !expected.has_body)
                || (access.has_bundle && !expected.has_bundle);
            Violation::DataLeaked.report_if(has_excess, &description)?;
            ensure!(access == expected, description);
        }
        Ok(())
    }

    async fn request_head(
        &self,
        peer: &MockPeer,
        link: Link,
        named_by: Option<&CommitHeader>,
    ) -> Result<Access> {
        let CommitHeader { realm, number, .. } = self.fixture.get_head();
        let cursors = vec![Cursor { commit_number: number, entry_index: 0 }];
        let bodies = peer.send_request(link, &Request::Bodies { realm, cursors }).await?;
        let named_by =
            named_by.map(|header| CommitReference { realm: header.realm, number: header.number });
        let item =
            EvidenceRequest { id: self.fixture.writer.evidence_id, named_by, ancestor_count: 0 };
        let evidence = peer.send_request(link, &Request::Evidence(vec![item])).await?;
        let mut access = Access {
            has_commit: false,
            has_body: contains_secret(&encode(&bodies)),
            has_bundle: matches!(evidence, Response::Evidence(objects) if !objects.is_empty()),
        };
        for first_number in [0, number - 1, number] {
            let page =
                PageRequest { realm, first_number, last_number: number, max_bytes: MAX_PAGE_BYTES };
            if let Response::History(bytes) =
                peer.send_request(link, &Request::History(page)).await?
            {
                access.has_commit |=
                    compute_last_header(&decode_page(&bytes)?.certified).number >= number;
                access.has_body |= contains_secret(&bytes);
            }
        }
        Ok(access)
    }
}

pub async fn check_circle_bodies_stay_in_circle(harness: &Harness, seed: u64) -> Result<()> {
    let (mut realm, station) = (PrivateRealm::create(harness, seed).await?, harness.alpha.id());
    let head = realm.push_secret_to_members().await?;
    ensure!(has_received_secret(&realm.circle_member, station), "the circle member got no body");
    Violation::DataLeaked
        .report_if(has_received_secret(&realm.realm_member, station), "the body was pushed")?;
    realm.expect_access(&realm.circle_member, Some(&head), FULL_ACCESS).await?;
    realm
        .expect_access(&realm.realm_member, Some(&head), Access { has_body: false, ..FULL_ACCESS })
        .await?;
    // The post and the circle's creation.
    let counts = harness.gamma.node(0).operator().count_bodies(head.realm).await?;
    Violation::DataLeaked
        .report_if(counts.unavailable < 2, &format!("a node outside the circle has {counts:?}"))
}

pub async fn check_outsider_gets_nothing(harness: &Harness, seed: u64) -> Result<()> {
    let mut realm = PrivateRealm::create(harness, seed).await?;
    let outsider = harness.start_peer(seed, "outsider").await?;
    let own_seed = derive_seed(seed, "own realm");
    let own_realm = harness.publish_realm(&outsider, &harness.alpha, &[], own_seed).await?;
    harness.subscribe_peer(&outsider, &harness.alpha).await?;
    let head = realm.post_secret(realm.fixture.get_root_circle()).await?;
    realm.expect_access(&realm.realm_member, Some(&head), FULL_ACCESS).await?;
    for named_by in [None, Some(&head), Some(&own_realm.get_head())] {
        realm.expect_access(&outsider, named_by, NO_ACCESS).await?;
    }
    let has_commit = outsider.lock_exchange(harness.alpha.id()).has_commit(&head);
    Violation::DataLeaked.report_if(has_commit, "the commit was pushed")
}

/// An outsider who knows only a bundle's id names it in an invalid commit of its own realm.
pub async fn check_proof_discloses_no_foreign_bundle(harness: &Harness, seed: u64) -> Result<()> {
    let (mut realm, target) = (PrivateRealm::create(harness, seed).await?, &harness.alpha);
    realm.post_secret(realm.fixture.get_root_circle()).await?;
    let foreign_id = realm.fixture.writer.evidence_id;
    let outsider = harness.start_peer(seed, "outsider").await?;
    let mut own_realm =
        harness.publish_realm(&outsider, target, &[], derive_seed(seed, "own realm")).await?;
    // Only the builder's cache gets the bundle. The mock neither sends nor serves it.
    let foreign_objects = realm.fixture.list_evidence().into_iter().map(Arc::unwrap_or_clone);
    own_realm.station.cache.verify_and_insert(&foreign_objects.collect::<Vec<_>>());
    let entry = own_realm.build_entry(Action::MessagePost, |event| event.evidence_id = foreign_id);
    outsider.push_run(target.id(), &own_realm.forge_commit(vec![entry], |_| {})).await?;
    let proof = outsider
        .wait_for(target.id(), "a proof", |exchange| exchange.find_proof(own_realm.realm.id))
        .await?;
    let MisbehaviourProof::InvalidCommit { evidence, .. } = &*proof else {
        bail!("expected the proof of an invalid commit")
    };
    let has_bundle = evidence.iter().any(|object| object.compute_id() == foreign_id);
    Violation::DataLeaked.report_if(has_bundle, "the proof holds another realm's bundle")
}

pub async fn check_removed_member_gets_nothing_later(harness: &Harness, seed: u64) -> Result<()> {
    let (mut realm, station) = (PrivateRealm::create(harness, seed).await?, harness.alpha.id());
    let (removed, root) = (realm.circle_member.clone(), realm.fixture.get_root_circle());
    let earlier_head = realm.post_secret(root).await?;
    realm.expect_access(&removed, Some(&earlier_head), FULL_ACCESS).await?;
    realm
        .fixture
        .commit_owner_action(root, Action::OrganizationRemove { organization: removed.id })
        .await?;
    let head = realm.post_secret(root).await?;
    for named_by in [&earlier_head, &head] {
        realm.expect_access(&removed, Some(named_by), NO_ACCESS).await?;
    }
    Violation::DataLeaked
        .report_if(removed.lock_exchange(station).has_commit(&head), "the commit was pushed")
}

/// A mock station makes `beta` the relay for a circle member, a realm member and an outsider.
pub async fn check_real_relay_forwards_only_entitled_valid_data(
    harness: &Harness,
    seed: u64,
) -> Result<()> {
    let (station, relay) = (harness.start_peer(seed, "station").await?, &harness.beta);
    let circle_member = harness.start_peer(seed, "circle member").await?;
    let realm_member = harness.start_peer(seed, "realm member").await?;
    let outsider = harness.start_peer(seed, "outsider").await?;
    let peers = [&circle_member, &realm_member, &outsider];
    let mut fixture = Fixture::create(&station, station.id, &[realm_member.id], seed).await?;
    let circle = create_circle(&mut fixture, &[circle_member.id, relay.id()]).await?;
    harness.publish_log(&station, &fixture, relay).await?;
    for peer in peers {
        harness.subscribe_peer(peer, relay).await?;
    }
    let assignment =
        Message::AssignRelay { realm: fixture.realm.id, targets: peers.map(|peer| peer.id).into() };
    station.send_message(relay.id(), &assignment).await?;

    let body = Body::new(SECRET);
    fixture.commit_body(circle, &body).await?;
    let head = fixture.get_head();
    let run =
        RunWithBodies { certified: fixture.certify_log(head.number), bodies: vec![Some(body)] };
    station.send_message(relay.id(), &Message::Runs(vec![run])).await?;
    circle_member.wait_for_commit(relay.id(), &head).await?;
    ensure!(has_received_secret(&circle_member, relay.id()), "the circle member got no body");
    realm_member.wait_for_commit(relay.id(), &head).await?;

    let invalid_run = fixture.forge_unauthorized_commit();
    station.push_evidence(relay.id(), fixture.list_evidence()).await?;
    station.push_run(relay.id(), &invalid_run).await?;
    harness.expect_realm(relay, &head, Expected::Stopped(None)).await?;
    realm_member
        .wait_for(relay.id(), "a proof", |exchange| exchange.find_proof(head.realm))
        .await?;
    let is_forwarded =
        realm_member.lock_exchange(relay.id()).has_commit(&compute_last_header(&invalid_run));
    Violation::InvalidAccepted.report_if(is_forwarded, "the relay forwarded an invalid commit")?;
    Violation::DataLeaked.report_if(
        has_received_secret(&realm_member, relay.id()),
        "the relay forwarded the body",
    )?;
    let exchange = outsider.lock_exchange(relay.id());
    let has_data = exchange.has_commit(&head) || exchange.find_proof(head.realm).is_some();
    Violation::DataLeaked.report_if(has_data, "the relay served an outsider")
}
