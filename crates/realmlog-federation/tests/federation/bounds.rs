//! A dishonest peer's input costs a bounded amount, and stops no realm.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Instant;

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_federation::wire::{
    ChangeCursor, MAX_FRAME_ITEMS, Message, RunWithBodies, STREAM_CHANNEL, StreamEncoder,
    encode_compact_run,
};
use realmlog_federation::{FederationConfig, MisbehaviourProof};
use realmlog_protocol::limits::MAX_SCOPE_ITEMS;
use realmlog_protocol::{
    Action, CertifiedRun, Commit, CommitCertificate, CommitRun, EvidenceId, EvidenceObject,
    GrantKind, GrantTerms, Hash, RealmId, Selection, Signable, Transfer, encode,
};
use realmlog_transport::Link;

use crate::support::{Consortium, Node, Organization, TIMEOUT, wait_until};

/// Starts a realm of station 0, with members 1 and 2. Organization 3 is not in it.
async fn start_realm() -> (Consortium, TestRealm) {
    let mut consortium = Consortium::start(&[1, 2, 1, 1]);
    let realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2, 3]).await;
    for index in [1, 2] {
        consortium.get_gateway(1).store_evidence(&consortium.get_keys(index).evidence);
    }
    (consortium, realm)
}

fn append_transfer(consortium: &Consortium, realm: &mut TestRealm) {
    let keys = consortium.get_keys(1);
    let acceptance = keys.sign_leaf(Transfer::hash_acceptance(realm.id, keys.id, 1));
    let transfer = Transfer { station: keys.id, tenure: 1, acceptance };
    let action = Action::RealmTransfer(Box::new(transfer));
    consortium.append_action(realm, 0, realm.get_root_circle(), action);
}

fn build_empty_commit(handoff: Option<CommitCertificate>) -> Commit {
    let handoff = realmlog_protocol::Handoff::from_parts(handoff, None);
    Commit { timestamp: 0, state_digest: Hash::ZERO, handoff, entries: Vec::new() }
}

fn append_commit(run: &CertifiedRun, commit: Commit, certifier: &TestOrganization) -> CertifiedRun {
    let mut run = run.run.clone();
    run.commits.push(commit);
    certifier.certify_run(run)
}

fn read_head_certificate(node: &Node, realm: &TestRealm) -> Option<CommitCertificate> {
    node.ledgers.mirror.read_certificate(&realm.id, realm.get_head().header.number).unwrap()
}

#[tokio::test]
async fn a_commit_that_a_relay_appends_strips_no_certificate() {
    for is_transfer in [false, true] {
        let (consortium, mut realm) = start_realm().await;
        consortium.append_posts(&mut realm, 0, 2);
        if is_transfer {
            append_transfer(&consortium, &mut realm);
        }
        let genuine = realm.take_run(consortium.get_keys(0));
        let appended = build_empty_commit(Some(genuine.certificate.clone()));
        consortium.send_run(2, 1, &append_commit(&genuine, appended, consortium.get_keys(2))).await;

        consortium.wait_for_head(&realm, &[1]).await;
        for node in &consortium.organizations[1].nodes {
            assert_eq!(read_head_certificate(node, &realm), Some(genuine.certificate.clone()));
        }
    }
}

#[tokio::test]
async fn a_transfer_is_not_applied_from_a_run_that_its_station_continues() {
    let (consortium, mut realm) = start_realm().await;
    let (node, station) = (consortium.get_gateway(1), consortium.get_keys(0));
    let head_number = node.get_head_number(&realm);
    append_transfer(&consortium, &mut realm);
    let genuine = realm.take_run(station);

    consortium.send_run(2, 1, &append_commit(&genuine, build_empty_commit(None), station)).await;
    wait_until("the run is discarded", || node.get_counters().runs_discarded > 0).await;
    assert_eq!(node.get_head_number(&realm), head_number);

    consortium.send_run(2, 1, &genuine).await;
    consortium.wait_for_head(&realm, &[1]).await;
    assert_eq!(read_head_certificate(node, &realm), Some(genuine.certificate));
}

/// The lineages together exceed what one group of a resolution may hold.
#[tokio::test]
async fn deep_evidence_is_stored_in_groups_and_its_commit_applies() {
    const AGENT_COUNT: usize = 180;
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1]).await;
    let (writer, root) = (&mut consortium.organizations[2], realm.get_root_circle());
    let (mut entries, mut bundle_ids) = (Vec::new(), Vec::new());
    for _ in 0..AGENT_COUNT {
        let (agent, objects) = writer.keys.add_agent_with_own_lineage(&writer.person);
        writer.keys.publish_evidence(objects);
        let event = realm.build_event(&agent, root, Action::MessagePost).sign(&agent.key);
        entries.push(writer.keys.admit_event(event));
        bundle_ids.push(agent.evidence_id);
    }
    assert!(realm.commit_entries(entries).iter().all(Result::is_ok));

    consortium.block_links(2, &[0, 1]);
    consortium.commit_at_station(&mut realm, 0);
    let node = consortium.get_gateway(1);
    let is_stored = |id| node.ledgers.mirror.has_evidence(id).unwrap();
    wait_until("a bundle is stored", || bundle_ids.iter().any(is_stored)).await;
    let received_count = node.get_counters().evidence_objects_received as usize;
    assert!(received_count < consortium.get_keys(2).evidence.len() - AGENT_COUNT);
    consortium.wait_for_head(&realm, &[1]).await;
}

/// Appends one commit with a post by each of `count` new agents of organization 2, and returns the
/// id of the last bundle. Each bundle has 8 KiB.
fn append_posts_of_new_agents(
    consortium: &mut Consortium,
    realm: &mut TestRealm,
    count: usize,
) -> EvidenceId {
    let Organization { keys, person, .. } = &mut consortium.organizations[2];
    let realms = Selection::Only(vec![realm.id; MAX_SCOPE_ITEMS]);
    let build_entry = |_| {
        let list_realms = |terms: &mut GrantTerms| terms.scope.realms = realms.clone();
        let agent = keys.add_grant(Some(person), GrantKind::Agent, list_realms).unwrap();
        let event = realm.build_event(&agent, realm.get_root_circle(), Action::MessagePost);
        keys.admit_event(event.sign(&agent.key))
    };
    let entries = Vec::from_iter((0..count).map(build_entry));
    let last_id = entries[count - 1].event.evidence_id;
    assert!(realm.commit_entries(entries).iter().all(Result::is_ok));
    last_id
}

#[tokio::test]
async fn evidence_of_runs_has_a_quota_that_stops_no_station_that_commits() {
    let evidence_quota_bytes = NonZero::new(100 << 10).unwrap();
    let config = FederationConfig { evidence_quota_bytes, ..FederationConfig::default() };
    let mut consortium = Consortium::start_with_config(&[1, 1, 1], &config);
    let (mut realm, flooded) =
        (consortium.create_realm(0, &[1, 2]), consortium.create_realm(2, &[1]));
    for realm in [&realm, &flooded] {
        consortium.wait_for_head(realm, &[1]).await;
    }
    consortium.connect_all(&[1, 2]).await;

    // Each run names 120 KiB, and follows a gap that is never filled.
    let mut stored_run_count = 0;
    loop {
        let mut unapplied = flooded.clone();
        let id = append_posts_of_new_agents(&mut consortium, &mut unapplied, 14);
        let (keys, member) = (consortium.get_keys(2), consortium.get_gateway(1));
        let run = CommitRun { first_number: 1_000, ..unapplied.take_run(keys).run };
        let evidence = keys.evidence.iter().cloned().map(Arc::new).collect();
        let proof = MisbehaviourProof::InvalidCommit { certified: keys.certify_run(run), evidence };
        consortium.send_message(2, 1, &Message::Proof(Arc::new(proof))).await;
        let is_stored = || member.ledgers.mirror.has_evidence(&id).unwrap();
        let is_refused = || member.get_counters().evidence_quota_refusals > 0;
        wait_until("the run's evidence is judged", || is_stored() || is_refused()).await;
        if !is_stored() {
            break;
        }
        stored_run_count += 1;
        // The station's two events have raised its allowance to two runs, and the sender's is one.
        assert!(stored_run_count <= 3);
    }
    assert_eq!(stored_run_count, 3);

    consortium.block_links(2, &[0, 1]);
    for _ in 0..10 {
        append_posts_of_new_agents(&mut consortium, &mut realm, 7);
        consortium.commit_at_station(&mut realm, 0);
        consortium.wait_for_head(&realm, &[1]).await;
    }
}

async fn expect_closed_session(consortium: &Consortium, messages: &[Message]) {
    let link = Link::Organization(consortium.get_keys(1).id);
    let session = consortium.get_gateway(3).transport.connect(link, TIMEOUT).await.unwrap();
    for message in messages {
        let _ = session.send(STREAM_CHANNEL, &encode(message));
    }
    wait_until("the session is closed", || session.is_closed()).await;
}

#[tokio::test]
async fn a_frame_of_too_many_commits_is_refused_while_it_is_decoded() {
    let (consortium, mut realm) = start_realm().await;
    let commits = vec![build_empty_commit(None); MAX_FRAME_ITEMS];
    let run =
        CommitRun { realm: RealmId::ZERO, first_number: 0, previous_hash: Hash::ZERO, commits };
    let run = RunWithBodies { certified: consortium.get_keys(3).certify_run(run), bodies: vec![] };
    let mut bytes = Vec::new();
    encode_compact_run(&run, &mut StreamEncoder::default(), &mut bytes);

    expect_closed_session(&consortium, &[Message::CompactRuns(bytes)]).await;
    assert_eq!(consortium.get_gateway(1).get_counters().messages_malformed, 1);
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_flood_of_subscriptions_closes_the_session() {
    let (consortium, _) = start_realm().await;
    let messages = vec![Message::Subscribe(ChangeCursor::default()); 1_000];
    expect_closed_session(&consortium, &messages).await;
}

#[tokio::test]
async fn pushed_roots_have_a_quota_per_sender() {
    let (consortium, _) = start_realm().await;
    let node = consortium.get_gateway(1);
    let push_objects = async |sender, objects: &[EvidenceObject]| {
        let message = Message::Evidence(objects.iter().cloned().map(Arc::new).collect());
        consortium.send_message(sender, 1, &message).await;
    };
    let mut invented = TestOrganization::new(100, &Arc::default());
    let roots = invented.build_root_forks(6_000);
    let start_time = Instant::now();
    push_objects(3, &invented.evidence).await;
    for chunk in roots.chunks(512) {
        push_objects(3, chunk).await;
    }

    // A sender's objects are stored in order, and bundles do not count as keys.
    let person = invented.add_person();
    push_objects(3, &invented.evidence[invented.evidence.len() - 1..]).await;
    let is_stored = |id| node.ledgers.mirror.has_evidence(&id).unwrap();
    wait_until("the last push is stored", || is_stored(person.evidence_id)).await;
    let stored_count = roots.iter().filter(|root| is_stored(root.compute_id())).count() as u64;
    assert!((1_024..=2_048 + 4 * (start_time.elapsed().as_secs() + 1)).contains(&stored_count));

    let other_root = &roots[roots.len() - 1..];
    push_objects(2, other_root).await;
    wait_until("another sender's root is stored", || is_stored(other_root[0].compute_id())).await;
}
