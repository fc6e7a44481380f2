//! Which organizations a recovery asks again after it has imported further commits.

use std::sync::Arc;

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_protocol::*;
use realmlog_station::Reopening;
use realmlog_transport::Transport;
use tokio::sync::oneshot;

use crate::acceptances::{mirror_commits_with_bodies, transfer_to_cluster};
use crate::harness::*;
use crate::notices::UnreachablePeers;
use crate::recovery::{commit_key, start_partner};

/// The indexes of the partners, which are also their seeds.
const FORMER_STATION: usize = 0;
const MEMBER: usize = 1;
const NON_MEMBER: usize = 2;
const LAST_COMMIT_NUMBER: u64 = 3;

/// A recovering station, whose partners answer only after [`Self::enable_report`].
struct Fixture {
    cluster: Cluster,
    peers: Arc<UnreachablePeers>,
    partners: [Transport; 3],
}

impl Fixture {
    async fn start() -> Self {
        let (cluster, peers) = (Cluster::start(1).await, Arc::<UnreachablePeers>::default());
        let node = cluster.wait_for_leader().await;
        let partners =
            [0, 1, 2].map(|seed| start_partner(&cluster, seed, encode(&Vec::<u8>::new())));
        for partner in &partners {
            let entry = partner.directory().get_own_organization().entry.clone();
            node.transport.directory().insert_entry(entry).unwrap();
        }
        commit_key(&cluster, 1, true).await;
        node.station.set_peer_services(peers.clone());
        Self { cluster, peers, partners }
    }

    fn get_id(&self, index: usize) -> OrganizationId {
        self.partners[index].local_node().organization
    }

    fn enable_report(&self, index: usize, has_bodies: bool) {
        let body = has_bodies.then(TestRealm::build_default_body);
        self.peers.bodies.lock().unwrap().insert(self.get_id(index), body);
        self.peers.reports.lock().unwrap().insert(self.get_id(index), Vec::new());
    }

    fn has_reported(&self, index: usize) -> bool {
        let recovery = self.cluster.nodes[0].station.get_status().recovery;
        !recovery.unwrap_or_default().unreported_organizations.contains(&self.get_id(index))
    }

    async fn wait_for_report(&self, index: usize) {
        wait_for("the report", async || self.has_reported(index).then_some(())).await;
    }

    /// Mirrors a genesis, a post, a transfer to the station and `last_action`, without the body of
    /// commit `absent_number`. The returned function mirrors a further post without its body.
    fn mirror_realm(
        &self,
        last_action: Action,
        absent_number: Option<u64>,
    ) -> (RealmId, impl FnOnce()) {
        let (cache, keys) = (Arc::default(), &self.cluster.keys);
        let [mut former, mut member] =
            [FORMER_STATION, MEMBER].map(|seed| TestOrganization::new(seed as u64, &cache));
        let owner = member.add_person();
        former.publish_evidence([keys.identity.list_evidence(), member.evidence.clone()].concat());
        let node = &self.cluster.nodes[0];
        let mut genesis = TestRealm::build_genesis(former.id, &owner);
        genesis.nonce[0] = node.ledgers.mirror.list_heads().len() as u8;
        let mut realm = TestRealm::new(RealmId(genesis.compute_hash()), &former);
        realm.commit_entry(member.admit_event(genesis.sign(&owner.key))).unwrap();
        let root = realm.get_root_circle();
        realm.submit_action(&owner, &member, root, Action::MessagePost).unwrap();
        transfer_to_cluster(&self.cluster, &mut realm, &owner, &member);
        realm.handoff = Some(former.sign_leaf(realm.get_head().hash));
        realm.submit_action(&owner, &member, root, last_action).unwrap();
        let mut station = former;
        station.station_key = keys.signing_key.clone();
        station.control = realmlog_core::ControlState::new(keys.identity.genesis.compute_id());
        station.control.commit_identity(station.time, &keys.identity, &cache).unwrap();
        let build_body =
            |number| (Some(number) != absent_number).then(TestRealm::build_default_body);
        let bodies = (0..=LAST_COMMIT_NUMBER).map(build_body).collect();
        mirror_commits_with_bodies(node, &mut realm, &station, bodies);
        (realm.id, move || {
            realm.submit_action(&owner, &member, root, Action::MessagePost).unwrap();
            mirror_commits_with_bodies(node, &mut realm, &station, vec![None]);
        })
    }

    async fn wait_for_body(&self, realm: RealmId, number: u64) {
        let governed = &self.cluster.nodes[0].ledgers.governed;
        let read_body = async || governed.read_commit(&realm, number).ok()??.bodies.remove(0);
        wait_for("the body", read_body).await;
    }
}

#[tokio::test]
async fn former_station_that_reported_before_the_import_supplies_its_body() {
    let fixture = Fixture::start().await;
    fixture.enable_report(FORMER_STATION, true);
    fixture.wait_for_report(FORMER_STATION).await;

    let (realm, _) = fixture.mirror_realm(Action::MessagePost, Some(1));
    fixture.enable_report(MEMBER, false);

    fixture.wait_for_body(realm, 1).await;
}

#[tokio::test]
async fn only_members_report_again_after_the_import_of_a_closed_realm() {
    let fixture = Fixture::start().await;
    for index in [FORMER_STATION, MEMBER] {
        fixture.enable_report(index, true);
        fixture.wait_for_report(index).await;
    }
    fixture.peers.reports.lock().unwrap().remove(&fixture.get_id(FORMER_STATION));

    let _ = fixture.mirror_realm(Action::RealmClose, None);
    fixture.enable_report(NON_MEMBER, false);

    let get_source = async || fixture.peers.redaction_sources.lock().unwrap().first().copied();
    assert_eq!(wait_for("a request for redactions", get_source).await, fixture.get_id(MEMBER));
    assert!(fixture.has_reported(FORMER_STATION));
}

#[tokio::test]
async fn report_that_overlaps_an_import_is_repeated() {
    let fixture = Fixture::start().await;
    let (sender, receiver) = oneshot::channel::<()>();
    *fixture.peers.body_response_barrier.lock().unwrap() = Some(receiver);
    let _ = fixture.mirror_realm(Action::MessagePost, Some(1));
    fixture.enable_report(MEMBER, true);
    let is_requested = || fixture.peers.body_response_barrier.lock().unwrap().is_none();
    wait_for("a request for the other realm's body", async || is_requested().then_some(())).await;

    let (realm, _) = fixture.mirror_realm(Action::MessagePost, Some(LAST_COMMIT_NUMBER));
    fixture.enable_report(NON_MEMBER, false);
    fixture.wait_for_report(NON_MEMBER).await;
    drop(sender);

    fixture.wait_for_body(realm, LAST_COMMIT_NUMBER).await;
}

#[tokio::test]
async fn dismissal_of_a_claim_opens_a_realm_that_lacks_a_body() {
    let fixture = Fixture::start().await;
    let station = &fixture.cluster.nodes[0].station;
    let (realm, mirror_post) = fixture.mirror_realm(Action::MessagePost, None);
    fixture.enable_report(MEMBER, false);
    fixture.wait_for_report(MEMBER).await;
    fixture.peers.reports.lock().unwrap().insert(fixture.get_id(NON_MEMBER), vec![(realm, 9)]);
    fixture.wait_for_report(NON_MEMBER).await;
    station.skip_unreachable_organizations().await.unwrap();
    mirror_post();

    let reopening = Reopening { realms: vec![realm], includes_all_reported: false };
    station.reopen_realms(reopening).await.unwrap();

    let status = station.get_status();
    assert_eq!(status.realms_awaiting_commits, []);
    assert_eq!(status.recovery.unwrap().closed_realms, []);
}

#[tokio::test]
async fn former_station_reports_again_for_a_body_before_the_imported_page() {
    let fixture = Fixture::start().await;
    let (realm, mirror_post) = fixture.mirror_realm(Action::MessagePost, Some(1));
    fixture.enable_report(FORMER_STATION, false);
    fixture.wait_for_report(FORMER_STATION).await;
    fixture.enable_report(FORMER_STATION, true);

    mirror_post();
    fixture.enable_report(MEMBER, false);

    fixture.wait_for_body(realm, 1).await;
}
