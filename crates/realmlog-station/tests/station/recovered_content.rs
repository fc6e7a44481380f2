//! Which organizations a recovery asks for content after it has imported a realm.

use std::sync::Arc;

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_protocol::*;
use realmlog_station::Reopening;
use realmlog_transport::Transport;
use tokio::sync::oneshot;

use crate::acceptances::{mirror_commits_with_bodies, transfer_to_cluster};
use crate::harness::*;
use crate::notices::UnreachablePeers;
use crate::recovery::{commit_key, create_peers, start_partner};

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
        let cluster = Cluster::start(1).await;
        let (node, peers) =
            (cluster.wait_for_leader().await, create_peers(&cluster, &cluster.keys));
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

    /// Lets the station sign, and ends its wait for the silent sources in `realm`.
    async fn reopen_realm(&self, realm: RealmId) {
        let station = &self.cluster.nodes[0].station;
        let is_closed = || station.get_status().closed_realms.iter().any(|it| it.realm == realm);
        wait_for("the claim", async || is_closed().then_some(())).await;
        station.skip_unreachable_organizations().await.unwrap();
        let reopening = Reopening { realms: vec![realm], ..Reopening::default() };
        station.reopen_realms(reopening).await.unwrap();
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
    fixture.wait_for_report(MEMBER).await;
    assert_eq!(fixture.cluster.nodes[0].ledgers.governed.get_head(&realm), None);
    fixture.enable_report(NON_MEMBER, false);

    fixture.wait_for_body(realm, 1).await;
}

#[tokio::test]
async fn only_members_are_asked_for_the_redactions_of_an_imported_closed_realm() {
    let fixture = Fixture::start().await;
    for index in [FORMER_STATION, MEMBER] {
        fixture.enable_report(index, true);
        fixture.wait_for_report(index).await;
    }

    let _ = fixture.mirror_realm(Action::RealmClose, None);
    fixture.enable_report(NON_MEMBER, false);

    let get_recovery = || fixture.cluster.nodes[0].station.get_status().recovery;
    wait_for("the end of the recovery", async || get_recovery().is_none().then_some(())).await;
    assert_eq!(*fixture.peers.redaction_sources.lock().unwrap(), [fixture.get_id(MEMBER)]);
}

#[tokio::test]
async fn node_whose_report_overlaps_an_import_is_asked_for_its_bodies() {
    let fixture = Fixture::start().await;
    let (first_realm, _) = fixture.mirror_realm(Action::MessagePost, Some(1));
    fixture.enable_report(MEMBER, false);
    fixture.wait_for_report(MEMBER).await;
    fixture.reopen_realm(first_realm).await;
    let get_closed_realms = || fixture.cluster.nodes[0].station.get_status().closed_realms;
    wait_for("the opening", async || get_closed_realms().is_empty().then_some(())).await;
    let (sender, receiver) = oneshot::channel::<()>();
    *fixture.peers.body_response_barrier.lock().unwrap() = Some(receiver);
    fixture.enable_report(FORMER_STATION, true);
    let is_requested = || fixture.peers.body_response_barrier.lock().unwrap().is_none();
    wait_for("a request for the other realm's body", async || is_requested().then_some(())).await;

    let (realm, _) = fixture.mirror_realm(Action::MessagePost, Some(1));
    fixture.reopen_realm(realm).await;

    fixture.wait_for_body(realm, 1).await;
    assert!(!fixture.has_reported(FORMER_STATION));
    drop(sender);
}

#[tokio::test]
async fn only_a_count_drops_a_claim_and_opens_a_realm_that_lacks_a_body() {
    let fixture = Fixture::start().await;
    let (station, governed) =
        (&fixture.cluster.nodes[0].station, &fixture.cluster.nodes[0].ledgers.governed);
    let (realm, _) = fixture.mirror_realm(Action::MessagePost, Some(LAST_COMMIT_NUMBER));
    fixture.enable_report(MEMBER, false);
    fixture.wait_for_report(MEMBER).await;
    fixture.peers.reports.lock().unwrap().insert(fixture.get_id(NON_MEMBER), vec![(realm, 9)]);
    fixture.wait_for_report(NON_MEMBER).await;
    fixture.reopen_realm(realm).await;
    let is_awaited = || station.get_status().realms_awaiting_commits == [realm];
    wait_for("the missing claim", async || is_awaited().then_some(())).await;

    let kept_counts = vec![(realm, LAST_COMMIT_NUMBER + 1)];
    station.reopen_realms(Reopening { kept_counts, ..Reopening::default() }).await.unwrap();

    wait_for("the opening", async || station.get_status().closed_realms.is_empty().then_some(()))
        .await;
    assert_eq!(governed.get_commit_count(&realm), LAST_COMMIT_NUMBER + 1);
}

#[tokio::test]
async fn late_claim_makes_the_station_ask_again_for_a_body_before_the_imported_page() {
    let fixture = Fixture::start().await;
    let (realm, mirror_post) = fixture.mirror_realm(Action::MessagePost, Some(1));
    for index in [FORMER_STATION, MEMBER] {
        fixture.enable_report(index, false);
        fixture.wait_for_report(index).await;
    }
    fixture.reopen_realm(realm).await;
    let get_closed_realms = || fixture.cluster.nodes[0].station.get_status().closed_realms;
    wait_for("the opening", async || get_closed_realms().is_empty().then_some(())).await;
    fixture.enable_report(FORMER_STATION, true);

    mirror_post();

    fixture.wait_for_body(realm, 1).await;
}
