//! Which keys and sources a recovering station trusts, and what it does about missing commits.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_protocol::*;
use realmlog_station::{ClientId, ClosedRealmState, Reopening, StationKeys};
use realmlog_transport::{
    Channel, Frame, LinkFaults, MemberList, PeerSelector, Priority, Session, Transport,
};

use crate::acceptances::{mirror_commits, mirror_commits_with_bodies, transfer_to_cluster};
use crate::harness::*;
use crate::notices::UnreachablePeers;

const CHECKPOINT_CHANNEL: Channel = Channel::new(21, Priority::Normal);
const USED_KEYS_CHANNEL: Channel = Channel::new(53, Priority::Normal);

fn certify_key(cluster: &Cluster, counter: u32) -> StationKeys {
    let (station, mut identity) = (&cluster.nodes[0].station, cluster.keys.identity.clone());
    let (signing_key, key_epoch) =
        (SigningKey::generate(), KeyEpoch { root_generation: 0, counter });
    let checkpoint = station.read_control_state(|control| control.get_checkpoint());
    identity.certificate = StationCertificate {
        station_key: signing_key.public_key(),
        key_epoch,
        revocation_count: checkpoint.revocation_count,
        revocation_hash: checkpoint.revocation_hash,
        ..identity.certificate.content
    }
    .sign(&cluster.root_key);
    StationKeys { signing_key, identity }
}

/// Commits key `counter`, which starts a recovery if `declares_loss`.
pub async fn commit_key(cluster: &Cluster, counter: u32, declares_loss: bool) -> StationKeys {
    let (station, keys) = (&cluster.nodes[0].station, certify_key(cluster, counter));
    let key_epoch = keys.identity.certificate.key_epoch;
    if declares_loss {
        station.declare_data_loss(&[0], key_epoch).await.unwrap();
    }
    station.install_keys(keys.clone()).unwrap();
    let is_committed = || station.get_status().key_epoch == Some(key_epoch);
    wait_for("the new key epoch", async || is_committed().then_some(())).await;
    if declares_loss {
        send_member_list(cluster, &keys, Vec::new()).await.unwrap();
    }
    keys
}

/// Sends the consortium's report for the recovery under `keys`.
pub async fn send_member_list(
    cluster: &Cluster,
    keys: &StationKeys,
    organizations: Vec<OrganizationId>,
) -> Result<(), Rejection> {
    let station_certificate = keys.identity.verify().unwrap().certificate_id;
    let list = MemberList { station_certificate, organizations };
    cluster.nodes[0]
        .station
        .accept_member_list(list.sign(cluster.network.get_consortium_key()))
        .await
}

/// Returns peers whose reported heads `keys` have certified. The station must have committed `keys`.
pub fn create_peers(cluster: &Cluster, keys: &StationKeys) -> Arc<UnreachablePeers> {
    let (cache, peers) =
        (cluster.nodes[0].ledgers.governed.get_evidence_cache(), UnreachablePeers::default());
    let certifier = cache.get_station(&keys.identity.verify().unwrap().certificate_id).unwrap();
    *peers.certifier.lock().unwrap() = Some(certifier);
    Arc::new(peers)
}

/// Signs a revocation log that holds only `grant`, and gives `node` its evidence.
fn sign_revocation(node: &TestNode, keys: &StationKeys, grant: GrantId) -> (EventId, Admission) {
    let StationAuthority { organization, certificate_id, .. } = keys.identity.verify().unwrap();
    let entry = RevocationEntry { organization, count: 1, previous: EvidenceId::ZERO, grant };
    let evidence = [EvidenceObject::Revocation(entry)];
    node.ledgers.mirror.get_evidence_cache().verify_and_insert(&evidence);
    let mut batch = node.ledgers.mirror.begin_batch();
    batch.put_evidence(&evidence).unwrap();
    batch.finish().unwrap();
    let checkpoint = AuthorityCheckpoint {
        organization,
        station_certificate: certificate_id,
        revocation_count: 1,
        revocation_hash: evidence[0].compute_id(),
    };
    let mut admissions = Admission::sign_batch(&keys.signing_key, checkpoint, 0, &[EventId::ZERO]);
    (EventId::ZERO, admissions.remove(0))
}

/// Starts another organization, which answers each request for checkpoints with `response`.
pub fn start_partner(cluster: &Cluster, seed: u64, response: Vec<u8>) -> Transport {
    let TestOrganization { identity, station_key, .. } =
        TestOrganization::new(seed, &Arc::default());
    let name = format!("partner-{seed}");
    let partner = cluster.network.add_organization(&name, identity, station_key, 1).remove(0);
    let return_checkpoints = move |_: &Session, frames: Vec<Frame>| {
        for responder in frames.into_iter().filter_map(|frame| frame.responder) {
            responder.respond(&response);
        }
    };
    partner.register(CHECKPOINT_CHANNEL, Arc::new(return_checkpoints));
    let return_no_keys = |_: &Session, frames: Vec<Frame>| {
        for responder in frames.into_iter().filter_map(|frame| frame.responder) {
            responder.respond(&encode(&Some(Vec::<EvidenceId>::new())));
        }
    };
    partner.register(USED_KEYS_CHANNEL, Arc::new(return_no_keys));
    cluster.nodes[0].transport.set_gateway(Some(0), 1);
    partner.set_gateway(Some(0), 1);
    cluster.network.start(&partner);
    partner
}

#[tokio::test]
async fn repeated_recovery_trusts_the_key_of_the_loss_and_no_earlier_one() {
    let cluster = Cluster::start(1).await;
    let node = cluster.wait_for_leader().await;
    let (old_epoch_signer, lost_epoch_signer) =
        (cluster.add_signer(None).await, cluster.add_signer(None).await);
    let lost_keys = commit_key(&cluster, 1, false).await;
    let response = encode(&vec![
        sign_revocation(node, &cluster.keys, old_epoch_signer.grant_id),
        sign_revocation(node, &lost_keys, lost_epoch_signer.grant_id),
    ]);
    let (partner, peers) =
        (start_partner(&cluster, 1, response), create_peers(&cluster, &lost_keys));
    let heads = vec![(RealmId::default(), 9)];
    peers.reports.lock().unwrap().insert(partner.local_node().organization, heads);

    // Neither recovery can ask a peer before the station has its peer services.
    for counter in [2, 3] {
        commit_key(&cluster, counter, true).await;
    }
    node.station.set_peer_services(peers.clone());

    let get_min_key_epoch = async || peers.min_key_epochs.lock().unwrap().first().copied();
    let min_key_epoch = wait_for("a request for lost commits", get_min_key_epoch).await;
    let find_revocation =
        |grant| node.station.read_control_state(|control| control.find_revocation_commit(grant));
    let revoked = [&old_epoch_signer.grant_id, &lost_epoch_signer.grant_id]
        .map(|grant| find_revocation(grant).unwrap().is_some());
    assert_eq!(revoked, [false, true]);
    assert_eq!(min_key_epoch, lost_keys.identity.certificate.key_epoch);
}

#[tokio::test]
async fn head_under_a_key_that_was_retired_before_the_loss_closes_no_realm() {
    let cluster = Cluster::start(1).await;
    let (node, peers) = (cluster.wait_for_leader().await, create_peers(&cluster, &cluster.keys));
    let partner = start_partner(&cluster, 1, encode(&Vec::<u8>::new()));
    let entry = partner.directory().get_own_organization().entry.clone();
    node.transport.directory().insert_entry(entry).unwrap();
    let partner_id = partner.local_node().organization;
    // A head that the partner lists during the rotation would be a lost commit.
    peers.reports.lock().unwrap().insert(partner_id, Vec::new());
    node.station.set_peer_services(peers.clone());
    commit_key(&cluster, 1, false).await;
    peers.reports.lock().unwrap().insert(partner_id, vec![(RealmId::default(), 9)]);

    commit_key(&cluster, 2, true).await;

    let has_ended = || node.station.get_status().recovery.is_none();
    wait_for("the end of the recovery", async || has_ended().then_some(())).await;
    assert_eq!(node.station.get_status().closed_realms, []);
}

#[tokio::test]
async fn uncertified_head_counts_as_the_known_takeover_only_with_its_hash() {
    let cluster = Cluster::start(1).await;
    let (node, peers) = (cluster.wait_for_leader().await, Arc::<UnreachablePeers>::default());
    let partner = start_partner(&cluster, 1, encode(&Vec::<u8>::new()));
    let entry = partner.directory().get_own_organization().entry.clone();
    node.transport.directory().insert_entry(entry).unwrap();
    let mut former = TestOrganization::new(1, &Arc::default());
    former.publish_evidence(cluster.keys.identity.list_evidence());
    let owner = former.add_person();
    let mut realm = TestRealm::create(&former, &owner, &former);
    transfer_to_cluster(&cluster, &mut realm, &owner, &former);
    commit_key(&cluster, 1, true).await;
    mirror_commits(node, &mut realm, &former);
    let takeover = node.ledgers.mirror.get_head(&realm.id).unwrap();
    peers.reports.lock().unwrap().insert(former.id, vec![(realm.id, takeover.number)]);
    *peers.uncertified_hash.lock().unwrap() = Some(Hash([9; 32]));
    let has_reported = || {
        let recovery = node.station.get_status().recovery;
        recovery.is_none_or(|recovery| !recovery.unreported_organizations.contains(&former.id))
    };

    node.station.set_peer_services(peers.clone());

    let has_retried = || peers.uncertified_request_count.load(Ordering::Relaxed) > 1;
    wait_for("a second attempt", async || has_retried().then_some(())).await;
    assert!(!has_reported(), "a head on another branch was skipped");
    *peers.uncertified_hash.lock().unwrap() = Some(takeover.commit_hash);
    wait_for("the former station's report", async || has_reported().then_some(())).await;
}

/// Starts a recovery under key `counter` at `leader`, with that key on every node of `cluster`.
async fn start_recovery(cluster: &Cluster, leader: &TestNode, counter: u32) -> Signed<MemberList> {
    let keys = certify_key(cluster, counter);
    let StationAuthority { certificate_id, key_epoch, .. } = keys.identity.verify().unwrap();
    leader.station.declare_data_loss(&[0, 1, 2], key_epoch).await.unwrap();
    cluster.nodes.iter().for_each(|node| node.station.install_keys(keys.clone()).unwrap());
    let is_committed = || leader.station.get_status().key_epoch == Some(key_epoch);
    wait_for("the new key epoch", async || is_committed().then_some(())).await;
    let list = MemberList { station_certificate: certificate_id, organizations: Vec::new() };
    list.sign(cluster.network.get_consortium_key())
}

#[tokio::test]
async fn delayed_completion_does_not_end_the_next_recovery() {
    let cluster = Cluster::start(3).await;
    for node in &cluster.nodes {
        node.station.set_peer_services(Arc::<UnreachablePeers>::default());
    }
    let send_list = async |node: &TestNode, list: Signed<MemberList>| {
        let send = async || node.station.accept_member_list(list.clone()).await.ok();
        wait_for("the member list", send).await
    };
    // A member list is accepted only once all nodes have announced their version.
    let leader = cluster.wait_for_leader().await;
    send_list(leader, start_recovery(&cluster, leader, 1).await).await;
    let has_ended = || cluster.nodes.iter().all(|it| it.station.get_status().recovery.is_none());
    wait_for("the end of the first recovery", async || has_ended().then_some(())).await;
    let (isolated_node, siblings) = cluster.nodes.split_first().unwrap();
    let sibling_ids = siblings.iter().map(|node| node.transport.local_node()).collect();
    isolated_node.transport.set_faults(LinkFaults::block(PeerSelector::Nodes(sibling_ids)));
    let find_leader = async || siblings.iter().find(|node| node.station.is_leader());
    let leader = wait_for("another leader", find_leader).await;
    // The completion of this recovery waits for the isolated node's log of heads.
    send_list(leader, start_recovery(&cluster, leader, 2).await).await;
    tokio::time::sleep(Duration::from_secs(2)).await;

    start_recovery(&cluster, leader, 3).await;
    isolated_node.transport.set_faults(LinkFaults::default());

    // A skip runs after the pending completion, and ends no recovery.
    let skip = async || leader.station.skip_unreachable_organizations().await.ok();
    wait_for("the skip", skip).await;
    let recovery = leader.station.get_status().recovery;
    assert!(recovery.expect("a recovery ended without its member list").is_member_list_awaited);
}

#[tokio::test]
async fn recovery_waits_for_the_member_list_of_its_own_key_and_for_each_listed_member() {
    let cluster = Cluster::start(1).await;
    let station = &cluster.wait_for_leader().await.station;
    station.set_peer_services(Arc::<UnreachablePeers>::default());
    let (keys, member) = (certify_key(&cluster, 1), OrganizationId(Hash([7; 32])));
    station.declare_data_loss(&[0], keys.identity.certificate.key_epoch).await.unwrap();
    station.install_keys(keys.clone()).unwrap();
    wait_for("the recovery", async || station.get_status().recovery).await;
    let station_certificate = keys.identity.verify().unwrap().certificate_id;
    let forged_list = MemberList { station_certificate, organizations: Vec::new() };

    let forged = station.accept_member_list(forged_list.sign(&cluster.root_key)).await;
    let outdated = send_member_list(&cluster, &cluster.keys, Vec::new()).await;

    for result in [forged, outdated] {
        assert_eq!(result.unwrap_err().code, ErrorCode::InvalidRequest);
    }
    assert!(station.get_status().recovery.unwrap().is_member_list_awaited);
    send_member_list(&cluster, &keys, vec![member]).await.unwrap();
    let recovery = station.get_status().recovery.unwrap();
    assert_eq!(
        (recovery.is_member_list_awaited, recovery.unreported_organizations),
        (false, vec![member])
    );
}

#[tokio::test]
async fn certificate_of_a_commit_that_a_recovery_has_yet_to_import_halts_nothing() {
    let cluster = Cluster::start(1).await;
    let node = cluster.wait_for_leader().await;
    let mut signer = TestOrganization::new(1, &Arc::default());
    let owner = signer.add_person();
    let mut realm = TestRealm::create(&signer, &owner, &signer);
    let key_epoch = commit_key(&cluster, 1, true).await.identity.certificate.key_epoch;
    send_member_list(&cluster, &cluster.keys, vec![signer.id]).await.unwrap();
    node.station.set_peer_services(Arc::<UnreachablePeers>::default());
    node.station.skip_unreachable_organizations().await.unwrap();
    // A peer has returned commit 0, and withholds the rest of its report.
    mirror_commits(node, &mut realm, &signer);

    node.station.report_peer_ahead(realm.id, 0, key_epoch);

    // Each grant takes a Raft round, as the report's barrier and a halt do.
    for _ in 0..4 {
        cluster.add_signer(None).await;
    }
    node.station.read_authority().await.unwrap();
    node.station.report_peer_ahead(realm.id, 1, key_epoch);
    wait_for("the halt", async || node.station.read_authority().await.err()).await;
}

/// Recovers from a peer that has dropped commits 0 to 9 of `realm`, and then, after
/// `return_commits`, from another.
async fn recover_dropped_realm(cluster: &Cluster, realm: RealmId, return_commits: impl FnOnce()) {
    let (node, peers) = (&cluster.nodes[0], create_peers(cluster, &cluster.keys));
    let partners = [1, 2].map(|seed| start_partner(cluster, seed, encode(&Vec::<u8>::new())));
    for partner in &partners {
        let entry = partner.directory().get_own_organization().entry.clone();
        node.transport.directory().insert_entry(entry).unwrap();
    }
    let [first, second] = partners.each_ref().map(|partner| partner.local_node().organization);
    commit_key(cluster, 1, true).await;
    peers.reports.lock().unwrap().insert(first, vec![(realm, 9)]);
    node.station.set_peer_services(peers.clone());
    let get_recovery = || node.station.get_status().recovery;
    let has_first_report = || get_recovery().unwrap().unreported_organizations == [second];
    wait_for("the first report", async || has_first_report().then_some(())).await;
    return_commits();
    peers.reports.lock().unwrap().insert(second, Vec::new());
    wait_for("the end of the recovery", async || get_recovery().is_none().then_some(())).await;
}

#[tokio::test]
async fn later_peer_opens_no_dropped_realm_with_a_prefix_of_its_log() {
    let cluster = Cluster::start(1).await;
    let node = cluster.wait_for_leader().await;
    let mut former = TestOrganization::new(3, &Arc::default());
    former.publish_evidence(cluster.keys.identity.list_evidence());
    let owner = former.add_person();
    let mut realm = TestRealm::create(&former, &owner, &former);
    transfer_to_cluster(&cluster, &mut realm, &owner, &former);
    let id = realm.id;

    recover_dropped_realm(&cluster, id, || mirror_commits(node, &mut realm, &former)).await;

    assert_eq!(node.ledgers.governed.get_head(&id), None);
    assert_eq!(
        node.station.select_readable_ledger(&id).err().unwrap().code,
        ErrorCode::ReplicaBehind
    );
    assert_eq!(node.station.get_status().realms_awaiting_commits, [id]);
}

#[tokio::test]
async fn genesis_of_a_dropped_realm_does_not_commit_again() {
    let cluster = Cluster::start(1).await;
    let node = cluster.wait_for_leader().await;
    let genesis = build_genesis(&cluster.add_signer(None).await, 1);
    let realm = RealmId(genesis.event.compute_id().0);

    recover_dropped_realm(&cluster, realm, || {}).await;

    let outcome = node.station.submit(ClientId::generate(), vec![genesis]).await;
    assert!(format!("{outcome:?}").contains("may have lost commits"), "{outcome:?}");
    assert!(node.ledgers.governed.get_head(&realm).is_none());
}

#[tokio::test]
async fn recovered_station_lacks_an_awaited_realm_without_a_head() {
    let cluster = Cluster::start(1).await;
    let station = &cluster.wait_for_leader().await.station;
    let realm = RealmId(Hash([5; 32]));
    let reopen = |realms, kept_counts| {
        station.reopen_realms(Reopening { realms, includes_all_reported: true, kept_counts })
    };

    recover_dropped_realm(&cluster, realm, || {}).await;
    reopen(vec![realm], Vec::new()).await.unwrap();

    // The gate reopens in the background.
    for _ in 0..100 {
        assert!(!station.has_all_known_realms(), "the list omits the awaited realm");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(station.get_status().closed_realms[0].state, ClosedRealmState::MissingCommits);
    let refusal = reopen(Vec::new(), vec![(realm, 4)]).await.unwrap_err();
    assert!(refusal.message.contains("{0, 10}"), "{refusal}");
    reopen(Vec::new(), vec![(realm, 0)]).await.unwrap();
    let is_given_up =
        || station.get_status().closed_realms.is_empty() && station.has_all_known_realms();
    wait_for("the end of the opening", async || is_given_up().then_some(())).await;
}

#[tokio::test]
async fn recovering_station_lacks_an_awaited_realm_without_a_head() {
    let cluster = Cluster::start(1).await;
    let (node, peers) = (cluster.wait_for_leader().await, create_peers(&cluster, &cluster.keys));
    let genesis = build_genesis(&cluster.add_signer(None).await, 1);
    let (station, realm) = (&node.station, RealmId(genesis.event.compute_id().0));
    let partners = [1, 2].map(|seed| start_partner(&cluster, seed, encode(&Vec::<u8>::new())));
    for partner in &partners {
        let entry = partner.directory().get_own_organization().entry.clone();
        node.transport.directory().insert_entry(entry).unwrap();
    }
    commit_key(&cluster, 1, true).await;
    station.set_peer_services(peers.clone());
    station.skip_unreachable_organizations().await.unwrap();
    wait_for("all known realms", async || station.has_all_known_realms().then_some(())).await;

    peers.reports.lock().unwrap().insert(partners[0].local_node().organization, vec![(realm, 9)]);
    let is_awaited = || station.get_status().realms_awaiting_commits == [realm];
    wait_for("the report", async || is_awaited().then_some(())).await;

    assert!(!station.has_all_known_realms());
}

#[tokio::test]
async fn run_that_exceeds_a_proposal_is_imported_with_all_its_bodies() {
    const POST_COUNT: u64 = 12;
    let cluster = Cluster::start(1).await;
    let node = cluster.wait_for_leader().await;
    let mut former = TestOrganization::new(3, &Arc::default());
    former.publish_evidence(cluster.keys.identity.list_evidence());
    let owner = former.add_person();
    let mut realm = TestRealm::create(&former, &owner, &former);
    let (id, body) = (realm.id, Body::new(vec![7; limits::MAX_BODY_BYTES]));
    let mut bodies = vec![Some(TestRealm::build_default_body())];
    for _ in 0..POST_COUNT {
        let mut event = realm.build_event(&owner, realm.get_root_circle(), Action::MessagePost);
        event.body = Some(body.compute_digest());
        realm.commit_entry(former.admit_event(event.sign(&owner.key))).unwrap();
        bodies.push(Some(body.clone()));
    }
    transfer_to_cluster(&cluster, &mut realm, &owner, &former);
    bodies.push(Some(TestRealm::build_default_body()));
    let partner = start_partner(&cluster, 1, encode(&Vec::<u8>::new()));
    let entry = partner.directory().get_own_organization().entry.clone();
    node.transport.directory().insert_entry(entry).unwrap();
    commit_key(&cluster, 1, true).await;
    mirror_commits_with_bodies(node, &mut realm, &former, bodies);
    let peers = Arc::<UnreachablePeers>::default();
    peers.reports.lock().unwrap().insert(partner.local_node().organization, Vec::new());

    node.station.set_peer_services(peers);

    let is_imported = || node.ledgers.governed.get_commit_count(&id) == POST_COUNT + 2;
    wait_for("the import", async || is_imported().then_some(())).await;
    for number in 1..=POST_COUNT {
        let commit = node.ledgers.governed.read_commit(&id, number).unwrap().unwrap();
        assert!(commit.bodies == [Some(body.clone())], "commit {number} lacks its body");
    }
}

#[tokio::test]
async fn declaration_that_is_repeated_after_its_recovery_halts_nothing() {
    let cluster = Cluster::start(1).await;
    let station = &cluster.wait_for_leader().await.station;
    let key_epoch = commit_key(&cluster, 1, true).await.identity.certificate.key_epoch;
    station.set_peer_services(Arc::<UnreachablePeers>::default());
    let has_ended = || station.get_status().recovery.is_none();
    wait_for("the end of the recovery", async || has_ended().then_some(())).await;

    station.declare_data_loss(&[0], key_epoch).await.unwrap();

    assert!(!station.get_status().is_halted);
}
