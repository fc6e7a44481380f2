//! Outcomes, order and retries.

use bytes::Bytes;
use futures::future::join_all;
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::*;
use realmlog_station::{ClientId, StationConfig};

use crate::harness::*;

#[tokio::test]
async fn a_large_batch_through_a_follower_commits_in_order_on_every_replica() {
    let cluster = Cluster::start(3).await;
    let (owner, genesis) = cluster.create_realm().await;
    let mut submissions: Vec<_> = (0..5000).map(|_| build_post(&owner, &genesis)).collect();
    submissions.insert(7, build_event(&owner, &genesis, vec![0; MAX_BODY_BYTES].into(), |_| {}));
    let outcomes =
        cluster.find_follower().station.submit(ClientId::generate(), submissions.clone()).await;
    let receipts: Vec<_> = outcomes.into_iter().map(expect_receipt).collect();
    assert_eq!(receipts.len(), submissions.len());
    assert!(receipts.is_sorted_by(|left, right| left.get_cursor() < right.get_cursor()));
    let authority = cluster.keys.identity.verify().unwrap();
    for (submission, receipt) in submissions.iter().zip(&receipts).step_by(97) {
        receipt.verify(&submission.event.compute_id(), &authority).unwrap();
    }
    for node in &cluster.nodes {
        node.station.read_authority().await.unwrap();
        let head = node.ledgers.governed.get_head(&genesis.realm).unwrap();
        assert_eq!(head.state_digest, receipts.last().unwrap().header.state_digest);
    }
}

#[tokio::test]
async fn replicas_that_apply_on_one_core_and_on_several_build_the_same_commits() {
    let build_config = |core_count| StationConfig { core_count, ..StationConfig::default() };
    let mut cluster = Cluster::start_with_config(3, build_config(4)).await;
    cluster.restart_node(2, build_config(1), false).await;
    let mut realms = Vec::new();
    for _ in 0..7 {
        realms.push(cluster.create_realm().await);
    }
    let posts = realms.iter().cycle().take(1500).map(|(owner, genesis)| build_post(owner, genesis));
    let mut submissions: Vec<_> = posts.collect();
    submissions.insert(700, build_post(&realms[0].0, &realms[1].1));
    let submit_batch = async || {
        let station = &cluster.nodes[0].station;
        let outcomes = station.submit(ClientId::generate(), submissions.clone()).await;
        (!outcomes.iter().any(|outcome| matches!(outcome, Outcome::Unknown(_)))).then_some(outcomes)
    };
    let mut outcomes = wait_for("final outcomes", submit_batch).await;

    assert_eq!(expect_refusal(outcomes.remove(700)).get_rule(), Some(8));
    submissions.remove(700);
    let receipts: Vec<_> = outcomes.into_iter().map(expect_receipt).collect();
    for (submission, receipt) in submissions.iter().zip(&receipts) {
        assert!(receipt.includes_event(&submission.event.compute_id()));
    }
    for node in &cluster.nodes {
        wait_for("a barrier", async || node.station.read_authority().await.ok()).await;
        for Receipt { header, .. } in &receipts[receipts.len() - realms.len()..] {
            let head = node.ledgers.governed.get_head(&header.realm).unwrap();
            assert_eq!(head.commit_hash, header.compute_hash());
        }
    }
}

#[tokio::test]
async fn bad_input_is_refused_with_its_code_and_takes_no_log_position() {
    let cluster = Cluster::start(1).await;
    let (owner, genesis) = cluster.create_realm().await;
    let outsider = cluster.add_signer(None).await;
    let edit_event = |edit: fn(&mut Event)| build_event(&owner, &genesis, Bytes::new(), edit);
    let replace_body = |body| Submission { body, ..build_post(&owner, &genesis) };
    let mut forged = build_post(&owner, &genesis);
    forged.event = forged.event.content.sign(&outsider.key);
    let (submissions, expected_codes): (Vec<_>, Vec<_>) = [
        (forged, ErrorCode::InvalidSignature),
        (replace_body(None), ErrorCode::BodyMismatch),
        (replace_body(Some(Body::new(vec![0; 9 << 20]))), ErrorCode::BodyTooLarge),
        (edit_event(|event| event.evidence_id = EvidenceId::ZERO), ErrorCode::InvalidEvidence),
        (edit_event(|event| event.basis.state_digest = Hash::ZERO), ErrorCode::WrongBasisDigest),
        (edit_event(|event| event.basis.commit_number = u64::MAX), ErrorCode::UnknownBasis),
        (build_post(&outsider, &genesis), ErrorCode::NotRealmMember),
        (build_genesis(&outsider, RULES_VERSION + 1), ErrorCode::UpgradeRequired),
        // Later events of the realm would not be sent.
        (
            edit_event(|event| event.evidence_id = EvidenceId(Hash([1; 32]))),
            ErrorCode::UnknownEvidence,
        ),
    ]
    .into_iter()
    .unzip();
    let node = &cluster.nodes[0];
    let codes: Vec<_> = node
        .station
        .submit(ClientId::generate(), submissions)
        .await
        .into_iter()
        .map(expect_refusal)
        .collect();
    assert_eq!(codes, expected_codes);
    assert_eq!(
        node.ledgers.governed.list_heads().iter().map(|head| head.event_count).sum::<u64>(),
        1
    );
    let outcomes = node
        .station
        .submit(
            ClientId::generate(),
            vec![edit_event(|event| event.realm = RealmId(Hash([1; 32])))],
        )
        .await;
    assert!(
        matches!(&outcomes[0], Outcome::Unknown(rejection) if rejection.code == ErrorCode::UnknownRealm)
    );
    assert_eq!(node.station.submit(ClientId::generate(), Vec::new()).await, []);
}

#[tokio::test]
async fn a_retry_gets_the_original_receipt_after_its_grant_is_revoked() {
    let cluster = Cluster::start(1).await;
    let (node, (owner, genesis)) = (&cluster.nodes[0], cluster.create_realm().await);
    let agent = cluster.add_signer(Some(&owner)).await;
    let post = build_post(&agent, &genesis);
    let copies = node.station.submit(ClientId::generate(), vec![post.clone(), post.clone()]).await;
    let mut receipts: Vec<_> = copies.into_iter().map(expect_receipt).collect();
    receipts.push(expect_receipt(node.submit_event(&post).await));
    node.submit_control_event(cluster.build_revocation(&owner)).await.unwrap();
    receipts.push(expect_receipt(node.submit_event(&post).await));
    for receipt in &receipts {
        assert_eq!((receipt.header, receipt.entry_index), (receipts[0].header, 0));
        receipt.verify(&post.event.compute_id(), &cluster.keys.identity.verify().unwrap()).unwrap();
    }
    assert_eq!(expect_receipt(node.submit_event(&build_genesis(&owner, 1)).await).header, genesis);
    assert_eq!(
        expect_refusal(node.submit_event(&build_post(&agent, &genesis)).await),
        ErrorCode::GrantRevoked
    );
    assert_eq!(node.ledgers.governed.get_head(&genesis.realm).unwrap().event_count, 2);
}

#[tokio::test]
async fn only_an_event_that_never_committed_expires() {
    let cluster = Cluster::start(1).await;
    let (node, (owner, genesis)) = (&cluster.nodes[0], cluster.create_realm().await);
    let not_after = genesis.timestamp + 3000;
    let build_expiring =
        || build_event(&owner, &genesis, Bytes::new(), |event| event.not_after = Some(not_after));
    let (early, late) = (build_expiring(), build_expiring());
    let receipt = expect_receipt(node.submit_event(&early).await);
    wait_for("not_after", async || {
        node.station.read_authority().await.ok().filter(|view| view.get_time() > not_after)
    })
    .await;
    assert_eq!(expect_receipt(node.submit_event(&early).await).header, receipt.header);
    assert!(matches!(node.submit_event(&late).await, Outcome::Expired(_)));
    node.submit_control_event(cluster.build_revocation(&owner)).await.unwrap();
    assert!(matches!(node.submit_event(&late).await, Outcome::Expired(_)));
}

#[tokio::test]
async fn one_signer_cannot_fill_the_queue_for_others_or_for_membership_changes() {
    let config = StationConfig { max_queued_bytes: 1 << 20, ..StationConfig::default() };
    let cluster = Cluster::start_with_config(1, config).await;
    let (station, (owner, genesis)) = (&cluster.nodes[0].station, cluster.create_realm().await);
    let (agent, member) =
        (cluster.add_signer(Some(&owner)).await, cluster.add_signer(None).await.get_identity());
    let mut submissions: Vec<_> = (0..1000).map(|_| build_post(&owner, &genesis)).collect();
    submissions.push(build_post(&agent, &genesis));
    submissions.push(build_event(&owner, &genesis, Bytes::new(), |event| {
        event.action = Action::MemberAdd { member, role: Role::Reader }
    }));
    let client = ClientId::generate();
    // The runtime has one thread, so all of these are queued before the first cycle starts.
    let mut requests: Vec<_> = submissions
        .into_iter()
        .map(|submission| (client, submission))
        // What one connection submits in a signer's name does not count against another.
        .chain([(ClientId::generate(), build_post(&owner, &genesis))])
        .map(|(client, submission)| {
            Box::pin(futures::future::maybe_done(station.submit(client, vec![submission])))
        })
        .collect();
    for request in &mut requests {
        let _ = futures::poll!(request);
    }
    join_all(&mut requests).await;
    let mut outcomes: Vec<_> =
        requests.iter_mut().flat_map(|request| request.as_mut().take_output().unwrap()).collect();
    outcomes.drain(1000..).for_each(|outcome| drop(expect_receipt(outcome)));
    let is_overloaded = |outcome: &&Outcome| matches!(outcome, Outcome::Unknown(rejection) if rejection.code == ErrorCode::Overloaded);
    // The queue holds 1,021 posts. The signer gets the first eighth and half of the rest.
    assert_eq!(outcomes.iter().filter(is_overloaded).count(), 1000 - 127 - 447);
    assert_eq!(station.get_status().queued_bytes, 0);
}

#[tokio::test]
async fn a_sender_of_bad_signatures_is_verified_apart_from_others() {
    let cluster = Cluster::start(1).await;
    let (node, (owner, genesis)) = (&cluster.nodes[0], cluster.create_realm().await);
    let agent = cluster.add_signer(Some(&owner)).await;
    let mut forged = build_post(&agent, &genesis);
    forged.event = forged.event.content.sign(&owner.key);
    let client = ClientId::generate();
    node.station.submit(client, vec![forged; 40]).await;
    expect_receipt(node.station.submit(client, vec![build_post(&owner, &genesis)]).await.remove(0));
    // The signer whom the forgeries named is not affected on another connection.
    expect_receipt(node.submit_event(&build_post(&agent, &genesis)).await);
    assert_eq!(node.station.get_counters().events_isolated, 0);
    expect_receipt(node.station.submit(client, vec![build_post(&agent, &genesis)]).await.remove(0));
    assert_eq!(node.station.get_counters().events_isolated, 1);
}

#[tokio::test]
async fn a_repeat_of_a_large_batch_gets_its_receipts_from_memory() {
    let cluster = Cluster::start(1).await;
    let (owner, genesis) = cluster.create_realm().await;
    let station = &cluster.nodes[0].station;
    let mut submissions = Vec::from_iter((0..64).map(|_| build_post(&owner, &genesis)));
    let submit_batch = async |submissions: &[Submission]| {
        let outcomes = station.submit(ClientId::generate(), submissions.to_vec()).await;
        Vec::from_iter(outcomes.into_iter().map(expect_receipt))
    };
    let (originals, copies) = tokio::join!(submit_batch(&submissions), submit_batch(&submissions));
    assert_eq!(originals, copies);
    submissions.insert(10, build_post(&owner, &genesis));
    let mut receipts = submit_batch(&submissions).await;
    assert!(receipts.remove(10).get_cursor() > originals[63].get_cursor());
    assert_eq!(receipts, originals);
    assert_eq!(station.get_counters().receipts_reused, 2 * 64);
}
