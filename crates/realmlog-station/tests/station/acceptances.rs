//! Acceptances of a transfer whose key is no longer current.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_protocol::*;
use realmlog_transport::{Channel, Frame, Link, Priority, Session, Transport};

use crate::harness::*;
use crate::notices::UnreachablePeers;
use crate::recovery::commit_key;

const COPY_CHANNEL: Channel = Channel::new(11, Priority::Normal);
const SOURCE_CHANNEL: Channel = Channel::new(12, Priority::Normal);
/// `CopyStatus::Replicated`.
const REPLICATED: [u8; 1] = [0];
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

fn store_evidence(node: &TestNode, objects: &[EvidenceObject]) {
    node.ledgers.mirror.get_evidence_cache().verify_and_insert(objects);
    let mut batch = node.ledgers.mirror.begin_batch();
    batch.put_evidence(objects).unwrap();
    batch.finish().unwrap();
}

/// Moves the appended commits of `realm` to the mirror of `node`.
pub fn mirror_commits(node: &TestNode, realm: &mut TestRealm, station: &TestOrganization) {
    mirror_commits_with_bodies(node, realm, station, Vec::new());
}

/// Like [`mirror_commits`], with one of `bodies` per entry. The commits share one certificate.
pub fn mirror_commits_with_bodies(
    node: &TestNode,
    realm: &mut TestRealm,
    station: &TestOrganization,
    bodies: Vec<Option<Body>>,
) {
    store_evidence(node, &station.evidence);
    let verifier = Verifier::new(node.ledgers.mirror.get_evidence_cache(), SignaturePolicy::Verify);
    let run = verifier.verify_runs(vec![realm.take_run(station)]).remove(0).unwrap();
    let mut batch = node.ledgers.mirror.begin_batch();
    let outcome = batch.apply_commits(&realm.id, run.commits, bodies, Some(run.certificate));
    assert_eq!(outcome.unwrap().failure, None);
    batch.finish().unwrap();
}

/// Appends a transfer that the first key of `cluster` has accepted.
pub fn transfer_to_cluster(
    cluster: &Cluster,
    realm: &mut TestRealm,
    owner: &TestSigner,
    former: &TestOrganization,
) {
    let (station, key) = (cluster.keys.identity.verify().unwrap(), &cluster.keys.signing_key);
    let leaves = [Transfer::hash_acceptance(realm.id, station.organization, 1)];
    let acceptance = StationSignature::sign_leaves(key, station.certificate_id, &leaves).remove(0);
    let transfer = Box::new(Transfer { station: station.organization, tenure: 1, acceptance });
    let root = realm.get_root_circle();
    realm.submit_action(owner, former, root, Action::RealmTransfer(transfer)).unwrap();
}

/// Lists the organization of `retired` with its next key, which it returns with a transport that has not started.
fn add_rotated_target(
    cluster: &Cluster,
    retired: &TestOrganization,
) -> (TestOrganization, Transport) {
    let node = &cluster.nodes[0];
    let mut current = retired.clone();
    current.rotate_station_key();
    store_evidence(node, &current.evidence);
    let (identity, key) = (current.identity.clone(), current.station_key.clone());
    let target = cluster.network.add_organization("target", identity, key, 1).remove(0);
    let entry = target.directory().get_own_organization().entry.clone();
    node.transport.directory().insert_entry(entry).unwrap();
    (current, target)
}

/// Answers each call on `channel` with the result of `respond`.
fn answer_calls(
    transport: &Transport,
    channel: Channel,
    respond: impl Fn() -> Vec<u8> + Send + Sync + 'static,
) {
    let handle_frames = move |_: &Session, frames: Vec<Frame>| {
        let responders = frames.into_iter().filter_map(|frame| frame.responder);
        responders.for_each(|responder| responder.respond(&respond()));
    };
    transport.register(channel, Arc::new(handle_frames));
}

async fn connect_target(cluster: &Cluster, target: &Transport) {
    let node = &cluster.nodes[0];
    [&node.transport, target].into_iter().for_each(|gateway| gateway.set_gateway(Some(0), 1));
    cluster.network.start(target);
    let link = Link::Organization(node.transport.local_node().organization);
    target.connect(link, CALL_TIMEOUT).await.unwrap();
}

/// Adds a member of `organization` to the realm of `head`, and returns the new head.
async fn add_member(
    node: &TestNode,
    owner: &TestSigner,
    head: &CommitHeader,
    organization: OrganizationId,
) -> CommitHeader {
    let member = Identity { organization, person: PersonId(Hash([1; 32])) };
    let set_action =
        |event: &mut Event| event.action = Action::MemberAdd { member, role: Role::Reader };
    let event = build_event(owner, head, Default::default(), set_action);
    expect_receipt(node.submit_event(&event).await).header
}

/// Repeats `transfer` while its copy is pending.
async fn submit_until_final(node: &TestNode, transfer: &Submission) -> Outcome {
    wait_for("the end of the copy", async || {
        let outcome = node.submit_event(transfer).await;
        let is_pending = matches!(&outcome, Outcome::Refused(it) if it.code.is_retryable());
        (!is_pending).then_some(outcome)
    })
    .await
}

/// Transfers the realm of `head` to a station that confirms every copy.
async fn transfer_to_mock(cluster: &Cluster, owner: &TestSigner, head: &CommitHeader) -> Transport {
    let node = &cluster.nodes[0];
    let (keys, target) = add_rotated_target(cluster, &TestOrganization::new(1, &Arc::default()));
    answer_calls(&target, COPY_CHANNEL, || REPLICATED.to_vec());
    connect_target(cluster, &target).await;
    let head = add_member(node, owner, head, keys.id).await;
    expect_receipt(submit_until_final(node, &build_transfer(owner, &head, &keys)).await);
    target
}

fn build_transfer(owner: &TestSigner, head: &CommitHeader, keys: &TestOrganization) -> Submission {
    let acceptance = keys.sign_leaf(Transfer::hash_acceptance(head.realm, keys.id, 1));
    let transfer = Box::new(Transfer { station: keys.id, tenure: 1, acceptance });
    let set_action = |event: &mut Event| event.action = Action::RealmTransfer(transfer);
    build_event(owner, head, Default::default(), set_action)
}

#[tokio::test]
async fn station_orders_no_transfer_that_a_retired_key_has_accepted() {
    let cluster = Cluster::start(1).await;
    let (node, (owner, head)) = (&cluster.nodes[0], cluster.create_realm().await);
    let retired = TestOrganization::new(1, &Arc::default());
    let (current, target) = add_rotated_target(&cluster, &retired);
    let head = add_member(node, &owner, &head, current.id).await;
    let submit_transfer = async |keys: &TestOrganization| {
        submit_until_final(node, &build_transfer(&owner, &head, keys)).await
    };
    let (has_record, request_count) =
        (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (is_accepted, counter) = (has_record.clone(), request_count.clone());
    answer_calls(&target, COPY_CHANNEL, move || {
        counter.fetch_add(1, Ordering::Relaxed);
        match is_accepted.load(Ordering::Relaxed) {
            true => REPLICATED.to_vec(),
            // `CopyStatus::Refused`.
            false => encode(&(2u8, reject!(InvalidTransfer, "it has no record of the acceptance"))),
        }
    });

    assert_eq!(expect_refusal(submit_transfer(&retired).await), ErrorCode::InvalidTransfer);
    connect_target(&cluster, &target).await;
    wait_for("a refusal after the target's denial", async || {
        assert_eq!(expect_refusal(submit_transfer(&retired).await), ErrorCode::InvalidTransfer);
        (request_count.load(Ordering::Relaxed) > 0).then_some(())
    })
    .await;
    // The station itself copies nothing for an acceptance that its operator has not made.
    let link = Link::Organization(node.transport.local_node().organization);
    let request = encode(&(head.realm, 2u32, head.number, head.compute_hash(), 0u32));
    // Both gateways dial, and one of the two sessions closes the other.
    let response = wait_for("an answer on the remaining session", async || {
        let result = target.call(link, COPY_CHANNEL, &request, CALL_TIMEOUT).await;
        (result != Err(realmlog_transport::TransportError::SessionClosed)).then(|| result.unwrap())
    })
    .await;
    let (tag, rejection): (u8, Rejection) = decode(&response).unwrap();
    assert!(tag == 2 && rejection.message.contains("no record of the acceptance"), "{rejection}");
    let mut unlisted = retired.clone();
    unlisted.id = OrganizationId(Hash([7; 32]));
    expect_refusal(submit_transfer(&unlisted).await);
    let links = node.transport.list_links();
    assert!(links.iter().all(|status| status.link != Link::Organization(unlisted.id)));
    has_record.store(true, Ordering::Relaxed);
    expect_receipt(submit_transfer(&current).await);
}

/// A follower is in this state if it applies the release before it gets its leader's copy.
#[tokio::test]
async fn released_realm_is_lacking_while_the_mirror_has_no_copy() {
    let cluster = Cluster::start(1).await;
    let (node, (owner, head)) = (&cluster.nodes[0], cluster.create_realm().await);
    let (station, peers) = (&node.station, Arc::<UnreachablePeers>::default());
    station.set_peer_services(peers.clone());
    let _target = transfer_to_mock(&cluster, &owner, &head).await;
    wait_for("complete floors", async || (!station.may_lack_realms()).then_some(())).await;

    *peers.allows_release.lock().unwrap() = true;
    let is_released = || node.ledgers.get_head(&head.realm).is_none();
    wait_for("the release", async || is_released().then_some(())).await;

    assert!(station.may_lack_realms() && !station.has_all_known_realms());
    assert_eq!(station.list_realms_below_floor(), [head.realm]);
    assert_eq!(station.count_releases(), 1);
}

/// The checkpoint of the shutdown covers the release, so the next process does not apply it.
#[tokio::test]
async fn released_realm_is_lacking_after_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let (node, (owner, head)) = (&cluster.nodes[0], cluster.create_realm().await);
    let peers = Arc::<UnreachablePeers>::default();
    node.station.set_peer_services(peers.clone());
    let _target = transfer_to_mock(&cluster, &owner, &head).await;
    wait_for("complete floors", async || (!node.station.may_lack_realms()).then_some(())).await;
    *peers.allows_release.lock().unwrap() = true;
    let is_released = || node.ledgers.get_head(&head.realm).is_none();
    wait_for("the release", async || is_released().then_some(())).await;

    cluster.restart_node(0, Default::default(), false).await;

    let station = &cluster.nodes[0].station;
    wait_for("a read barrier", async || station.read_authority().await.ok()).await;
    assert!(station.may_lack_realms() && !station.has_all_known_realms());
    assert_eq!(station.list_realms_below_floor(), [head.realm]);
}

#[tokio::test]
async fn retired_key_makes_its_station_take_over_only_what_the_operator_has_accepted() {
    let cluster = Cluster::start(1).await;
    let (node, station) = (&cluster.nodes[0], cluster.keys.identity.verify().unwrap());
    node.station.set_peer_services(Arc::<UnreachablePeers>::default());
    let mut former = TestOrganization::new(1, &Arc::default());
    former.publish_evidence(cluster.keys.identity.list_evidence());
    let mut realms = [(); 2].map(|()| {
        let owner = former.add_person();
        (TestRealm::create(&former, &owner, &former), owner)
    });
    let [accepted, forged] = realms.each_mut().map(|(realm, _)| {
        mirror_commits(node, realm, &former);
        realm.id
    });
    let error = node.station.accept_transfer(accepted).await.unwrap_err();
    assert!(error.code.is_retryable() || error.code == ErrorCode::UpgradeRequired, "{error}");
    let (identity, key) = (former.identity.clone(), former.station_key.clone());
    let source = cluster.network.add_organization("former", identity, key, 1).remove(0);
    let entry = source.directory().get_own_organization().entry.clone();
    node.transport.directory().insert_entry(entry).unwrap();
    // `SourceResponse::NoTransfer`.
    answer_calls(&source, SOURCE_CHANNEL, || vec![1]);
    connect_target(&cluster, &source).await;
    wait_for("the acceptance", async || node.station.accept_transfer(accepted).await.ok()).await;
    let leaf = Transfer::hash_acceptance(accepted, station.organization, 1);
    assert!(!node.station.has_transfer_record(&leaf), "a peer could have the acceptance renewed");
    commit_key(&cluster, 1, false).await;
    let is_retired = || {
        let roots = &cluster.keys.identity.verify_root().unwrap().lineage;
        let key = KeyLineage { roots, key_epoch: station.key_epoch };
        node.transport.directory().judge_key(key) == KeyStanding::Retired
    };
    wait_for("the retirement of the first key", async || is_retired().then_some(())).await;
    for (realm, owner) in &mut realms {
        transfer_to_cluster(&cluster, realm, owner, &former);
        mirror_commits(node, realm, &former);
    }
    let wait_for_cause = async |realm, cause| {
        let has_cause = || {
            let blocked = node.station.list_blocked_realms();
            blocked.iter().any(|(id, reason)| *id == realm && reason.message.contains(cause))
        };
        wait_for(cause, async || has_cause().then_some(())).await
    };

    // A takeover that has begun waits for the bodies, which these peers never send.
    wait_for_cause(accepted, "has not sent all bodies").await;
    wait_for_cause(forged, "the acceptance's key 0.0 is a retired key epoch").await;
    node.station.accept_transfer(forged).await.unwrap();
    wait_for_cause(forged, "has not sent all bodies").await;
}
