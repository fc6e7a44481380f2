//! What a retired root key signs stops neither a member nor the station.

use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_federation::RealmCondition;
use realmlog_federation::wire::{CertifiedHeaders, Message};
use realmlog_protocol::{CommitHeader, CommitRun, Hash, Resume, Signable, Signed};
use realmlog_transport::Link;

use crate::support::{Consortium, recover_from_peer, wait_until};
use crate::tenures::{append_transfer, import_runs};

/// Rotates the root of organization 0, and gives every node its new entry.
fn rotate_root(consortium: &mut Consortium) {
    let organization = &mut consortium.organizations[0];
    organization.keys.rotate_root_key();
    let keys = organization.keys.clone();
    *organization.station.signer.lock() = keys.clone();
    for node in &organization.nodes {
        node.store_evidence(&keys.evidence);
        node.transport.replace_identity(keys.identity.clone(), keys.station_key.clone()).unwrap();
    }
    let mut nodes = consortium.organizations.iter().flat_map(|organization| &organization.nodes);
    nodes
        .try_for_each(|node| {
            let record = consortium.get_gateway(0).transport.directory().get_own_organization();
            node.transport.directory().insert_entry(record.entry.clone())
        })
        .unwrap();
}

fn sign_resume(realm: &TestRealm, commit_hash: Hash, keys: &TestOrganization) -> Signed<Resume> {
    let station_certificate = keys.control.get_checkpoint().station_certificate;
    let commit_number = realm.get_head().header.number;
    Resume { realm: realm.id, commit_number, commit_hash, station_certificate }.sign(&keys.root_key)
}

async fn send_resume(consortium: &Consortium, resume: Signed<Resume>, keys: &TestOrganization) {
    consortium.get_gateway(1).store_evidence(&keys.evidence);
    let message = Message::Resume { resume: Box::new(resume), evidence: Vec::new() };
    consortium.send_message(2, 1, &message).await;
}

#[tokio::test]
async fn resume_of_a_retired_root_stops_no_member() {
    let mut consortium = Consortium::start(&[1, 2, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let mut control_realm = consortium.create_realm(0, &[1]);
    let first = consortium.get_keys(0).clone();
    rotate_root(&mut consortium);
    let second = consortium.get_keys(0).clone();
    rotate_root(&mut consortium);
    for realm in [&mut realm, &mut control_realm] {
        consortium.commit_posts(realm, 0, 1);
        consortium.wait_for_head(realm, &[1]).await;
    }
    consortium.connect_all(&[0, 1, 2]).await;

    for keys in [first.fork_lineage(9, 1), first.fork_lineage(9, 3), first, second] {
        let resume = sign_resume(&realm, Hash::ZERO, &keys);
        send_resume(&consortium, resume.clone(), &keys).await;
        let error = consortium.get_gateway(1).federation.submit_resume(resume).unwrap_err();
        assert!(error.to_string().contains("retired"), "{error}");
    }
    let current = consortium.get_keys(0);
    send_resume(&consortium, sign_resume(&control_realm, Hash::ZERO, current), current).await;
    consortium
        .wait_for_nodes(&[1], "obeys the current root", |node| {
            matches!(node.get_condition(&control_realm), Some(RealmCondition::Diverged { .. }))
        })
        .await;

    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn resume_that_arrives_after_its_root_was_retired_still_lifts_a_quarantine() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let mut invalid = realm.clone();
    consortium.append_posts(&mut invalid, 0, 1);
    let CommitRun { mut commits, .. } = invalid.run.clone();
    commits[0].state_digest = Hash::ZERO;
    let invalid_run = consortium.get_keys(0).certify_run(CommitRun { commits, ..invalid.run });
    consortium.connect_all(&[0, 1, 2]).await;
    consortium.send_run(2, 1, &invalid_run).await;
    consortium
        .wait_for_nodes(&[1], "quarantines the realm", |node| {
            matches!(node.get_condition(&realm), Some(RealmCondition::Quarantined { .. }))
        })
        .await;
    rotate_root(&mut consortium);
    let resuming_keys = consortium.get_keys(0).clone();
    let resume = sign_resume(&realm, realm.get_head().hash, &resuming_keys);
    rotate_root(&mut consortium);

    send_resume(&consortium, resume, &resuming_keys).await;

    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn certificate_of_a_conflicting_lineage_does_not_halt_the_station() {
    let mut consortium = Consortium::start(&[1, 1]);
    let realm = consortium.create_realm(0, &[1]);
    let conflicting = consortium.get_keys(0).fork_lineage(9, 3);
    rotate_root(&mut consortium);
    consortium.get_gateway(0).store_evidence(&conflicting.evidence);
    let certify_header = |keys: &TestOrganization, number| {
        let header = CommitHeader { number, ..realm.get_head().header };
        CertifiedHeaders {
            headers: vec![header],
            certificate: keys.sign_leaf(header.compute_hash()),
        }
    };
    let chains = vec![certify_header(&conflicting, 8), certify_header(consortium.get_keys(0), 9)];
    consortium.connect_all(&[0, 1]).await;

    consortium.send_message(1, 0, &Message::CertificatesAhead(chains)).await;

    let reports = &consortium.organizations[0].station.commits_ahead;
    wait_until("a commit is reported", || !reports.lock().is_empty()).await;
    assert_eq!(*reports.lock(), [(realm.id, 9)]);
}

#[tokio::test]
async fn recovery_takes_no_commit_of_a_conflicting_lineage() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let genuine_hash = realm.get_head().hash;
    let conflicting = consortium.get_keys(0).fork_lineage(9, 1);
    consortium.append_posts(&mut realm, 0, 1);
    consortium.get_gateway(1).store_evidence(&conflicting.evidence);
    let run = realm.take_run(&conflicting);
    consortium.send_run(0, 1, &run).await;
    consortium.wait_for_head(&realm, &[1]).await;
    rotate_root(&mut consortium);
    consortium.connect_all(&[0, 1]).await;

    let station = consortium.get_gateway(0);
    let peer = consortium.get_keys(1).id;
    recover_from_peer(&station.federation, peer, Default::default()).await.unwrap();

    for ledger in [&station.ledgers.governed, &station.ledgers.mirror] {
        assert_eq!(ledger.get_head(&realm.id).unwrap().commit_hash, genuine_hash);
    }
}

#[tokio::test]
async fn member_that_knows_neither_of_two_rotations_quarantines_their_fork() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.connect_all(&[1, 2]).await;
    let member = consortium.get_gateway(1);

    for (seed, rotation_count) in [(8, 2), (9, 1)] {
        let (keys, mut fork) =
            (consortium.get_keys(0).fork_lineage(seed, rotation_count), realm.clone());
        fork.time += seed;
        consortium.append_posts(&mut fork, 0, 1);
        member.store_evidence(&keys.evidence);
        consortium.send_run(2, 1, &fork.take_run(&keys)).await;
        let number = Some(fork.get_head().header.number);
        wait_until("the member has that position", || member.get_head_number(&realm) == number)
            .await;
    }

    wait_until("the member quarantines the realm", || {
        matches!(member.get_condition(&realm), Some(RealmCondition::Quarantined { .. }))
    })
    .await;
    assert_eq!(member.federation.list_proofs().len(), 1);
}

#[tokio::test]
async fn pending_resume_of_a_former_station_stops_nothing_after_its_successors_first_commit() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut control_realm = consortium.create_realm(0, &[1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 1);
    let mut keys = owner.keys.clone();
    keys.rotate_station_key();
    let resumes =
        [&realm, &control_realm].map(|realm| sign_resume(realm, realm.get_head().hash, &keys));
    append_transfer(&consortium, &mut realm, 2, 1);
    let first_tenure = consortium.commit_at_station(&mut realm, 0);
    consortium.commit_posts(&mut control_realm, 0, 1);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.wait_for_head(&control_realm, &[1]).await;
    consortium.connect_all(&[0, 1, 2]).await;

    // The member is past both, and the station never certifies a head with the new key.
    let former_link = Link::Organization(keys.id);
    for resume in resumes {
        send_resume(&consortium, resume, &keys).await;
    }
    let member = consortium.get_gateway(1);
    wait_until("the member has verified a Resume", || {
        member.transport.get_session(former_link).is_none()
    })
    .await;
    realm.handoff = Some(first_tenure.certificate.clone());
    import_runs(&consortium, 2, vec![first_tenure]);
    consortium.append_posts(&mut realm, 0, 1);
    consortium.commit_at_station(&mut realm, 2);
    consortium.wait_for_head(&realm, &[1]).await;
    wait_until("the later Resume has timed out", || {
        matches!(member.get_condition(&control_realm), Some(RealmCondition::Diverged { .. }))
    })
    .await;

    assert_eq!(member.get_condition(&realm), None);
}
