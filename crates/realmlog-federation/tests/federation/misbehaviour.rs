//! Dishonest stations are quarantined with proofs, and nobody else can stop a realm.

use std::sync::Arc;
use std::time::Duration;

use realmlog_core::testing::TestRealm;
use realmlog_federation::RealmCondition;
use realmlog_federation::wire::{
    AnnouncedHead, CertifiedHeaders, HeadsKind, Message, MisbehaviourProof,
};
use realmlog_ledger::{Ledger, LedgerKind};
use realmlog_protocol::{
    Action, CertifiedRun, Commit, ErrorCode, EvidenceObject, Hash, Resume, Signable,
};
use realmlog_store::disk::{Disk, DiskFaults};

use crate::support::{Consortium, Organization, wait_until};

/// Returns one valid commit and one changed by `corrupt`, certified by organization 0.
fn certify_invalid_run(
    consortium: &Consortium,
    realm: &TestRealm,
    corrupt: impl FnOnce(&mut Commit),
) -> CertifiedRun {
    let mut realm = realm.clone();
    consortium.append_posts(&mut realm, 0, 2);
    corrupt(&mut realm.run.commits[1]);
    consortium.get_keys(0).certify_run(realm.run)
}

/// Returns a continuation of `realm` that differs from the one that the station commits.
fn build_fork(consortium: &Consortium, realm: &TestRealm) -> TestRealm {
    let mut fork = realm.clone();
    fork.time += 1;
    consortium.append_posts(&mut fork, 0, 1);
    fork
}

fn rotate_station_key(consortium: &mut Consortium) {
    let station = &mut consortium.organizations[0];
    station.keys.rotate_station_key();
    *station.station.signer.lock() = station.keys.clone();
    for node in &station.nodes {
        node.store_evidence(&station.keys.evidence);
        node.transport
            .replace_identity(station.keys.identity.clone(), station.keys.station_key.clone())
            .unwrap();
    }
}

async fn start_realm(node_counts: &[u16]) -> (Consortium, TestRealm) {
    let mut consortium = Consortium::start(node_counts);
    let realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    (consortium, realm)
}

async fn wait_for_quarantine(consortium: &Consortium, realm: &TestRealm, expected_number: u64) {
    consortium.wait_for_nodes(&[1, 2], "quarantines the realm", |node| {
        matches!(node.get_condition(realm), Some(RealmCondition::Quarantined { commit_number, .. }) if commit_number == expected_number)
    }).await;
}

#[tokio::test]
async fn an_invalid_commit_quarantines_one_realm_at_every_member() {
    let corruptions: [fn(&mut Commit); 3] = [
        |commit| commit.state_digest = Hash::ZERO,
        |commit| commit.entries[0].event.signature.0[40] ^= 1,
        |commit| commit.entries.clear(),
    ];
    for corrupt in corruptions {
        let (mut consortium, realm) = start_realm(&[1, 2, 2]).await;
        consortium.send_run(0, 1, &certify_invalid_run(&consortium, &realm, corrupt)).await;
        wait_for_quarantine(&consortium, &realm, 4).await;
        for node in
            consortium.organizations[1..].iter().flat_map(|organization| &organization.nodes)
        {
            assert_eq!(node.get_head_number(&realm), Some(3));
            assert_eq!(node.get_condition(&realm), consortium.get_gateway(1).get_condition(&realm));
        }
        let other_realm = consortium.create_realm(0, &[1, 2]);
        consortium.wait_for_head(&other_realm, &[1, 2]).await;

        consortium.restart_node(1, 0, true).await;
        assert!(consortium.get_gateway(1).federation.check_realm(&realm.id).is_err());
        consortium.restart_node(2, 1, false).await;
        wait_for_quarantine(&consortium, &realm, 4).await;
    }
}

#[tokio::test]
async fn a_proof_carries_the_invalid_bundle_that_its_commit_names() {
    let (consortium, mut realm) = start_realm(&[1, 1, 1]).await;
    let (keys, person) = (consortium.get_keys(0), &consortium.organizations[0].person);
    let Some(EvidenceObject::Grant(mut part)) = keys.evidence.last().cloned() else {
        panic!("no bundle")
    };
    part.grant.signature.0[40] ^= 1;
    let forged = EvidenceObject::Grant(part);
    let mut event = realm.build_event(person, realm.get_root_circle(), Action::MessagePost);
    event.evidence_id = forged.compute_id();
    let run = certify_invalid_run(&consortium, &realm, |commit| {
        commit.entries = vec![keys.admit_event(event.sign(&person.key))]
    });

    consortium.send_message(0, 1, &Message::Evidence(vec![Arc::new(forged)])).await;
    consortium.send_run(0, 1, &run).await;
    wait_for_quarantine(&consortium, &realm, 4).await;
}

#[tokio::test]
async fn members_find_a_fork_by_comparing_heads() {
    let (consortium, mut realm) = start_realm(&[1, 1, 1]).await;
    let mut fork = build_fork(&consortium, &realm);
    consortium.append_posts(&mut realm, 0, 3);
    consortium.send_run(0, 1, &realm.take_run(consortium.get_keys(0))).await;
    consortium.send_run(0, 2, &fork.take_run(consortium.get_keys(0))).await;
    wait_for_quarantine(&consortium, &realm, 3).await;
}

#[tokio::test]
async fn a_member_cannot_quarantine_or_extend_a_realm() {
    let (consortium, mut realm) = start_realm(&[1, 1, 1]).await;
    let (station, member) = (consortium.get_keys(0), consortium.get_keys(2));
    consortium.get_gateway(2).store_evidence(&member.evidence);
    let mut altered = certify_invalid_run(&consortium, &realm, |_| {});
    altered.run.commits[1].state_digest = Hash::ZERO;
    let self_certified =
        [member.certify_run(altered.run.clone()), build_fork(&consortium, &realm).take_run(member)];
    let head = *realm.get_head();
    let genuine =
        CertifiedHeaders { headers: vec![head.header], certificate: station.sign_leaf(head.hash) };
    let mut forged = genuine.clone();
    forged.headers[0].timestamp += 1;
    let self_signed = CertifiedHeaders {
        certificate: member.sign_leaf(forged.headers[0].compute_hash()),
        ..forged.clone()
    };

    for chain in [genuine.clone(), forged, self_signed] {
        consortium
            .send_message(
                2,
                1,
                &Message::Proof(Arc::new(MisbehaviourProof::Fork([genuine.clone(), chain]))),
            )
            .await;
    }
    for certified in self_certified.into_iter().chain([altered]) {
        consortium.send_run(2, 1, &certified).await;
        let proof = MisbehaviourProof::InvalidCommit { certified, evidence: Vec::new() };
        consortium.send_message(2, 1, &Message::Proof(Arc::new(proof))).await;
    }
    consortium
        .wait_for_nodes(&[1], "discards the runs", |node| node.get_counters().runs_discarded >= 6)
        .await;
    assert_eq!(consortium.get_gateway(1).get_head_hash(&realm), Some(head.hash));
    consortium.commit_posts(&mut realm, 0, 3);
    consortium.wait_for_head(&realm, &[1]).await;
    assert!(consortium.get_gateway(1).federation.list_proofs().is_empty());
}

#[tokio::test]
async fn a_retired_key_neither_extends_nor_quarantines() {
    let (mut consortium, mut realm) = start_realm(&[1, 1, 1]).await;
    let invalid = certify_invalid_run(&consortium, &realm, |commit| commit.entries.clear());
    let extension = build_fork(&consortium, &realm).take_run(consortium.get_keys(0));
    rotate_station_key(&mut consortium);
    let certificate_id = consortium.get_keys(0).control.get_checkpoint().station_certificate;
    consortium
        .wait_for_nodes(&[1], "has a new certificate for the head", |node| {
            node.ledgers.mirror.read_certificate(&realm.id, 2).unwrap().unwrap().station_certificate
                == certificate_id
        })
        .await;

    consortium.send_run(2, 1, &invalid).await;
    consortium.send_run(2, 1, &extension).await;
    consortium
        .wait_for_nodes(&[1], "discards the runs", |node| node.get_counters().runs_discarded >= 2)
        .await;
    consortium.commit_posts(&mut realm, 0, 3);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    assert!(consortium.get_gateway(1).federation.list_proofs().is_empty());
}

#[tokio::test]
async fn a_commit_under_a_stolen_key_makes_only_its_receiver_diverge() {
    let (mut consortium, mut realm) = start_realm(&[1, 1, 1]).await;
    consortium.block_links(1, &[2]);
    let mut fork = build_fork(&consortium, &realm);
    consortium.send_run(0, 1, &fork.take_run(consortium.get_keys(0))).await;
    consortium.wait_for_head(&fork, &[1]).await;
    rotate_station_key(&mut consortium);
    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[2]).await;
    let diverged = Some(RealmCondition::Diverged { commit_number: 3 });
    consortium
        .wait_for_nodes(&[1], "has diverged", |node| node.get_condition(&realm) == diverged)
        .await;

    consortium.block_links(1, &[]);
    consortium
        .wait_for_nodes(&[2], "records the divergence", |node| {
            node.federation.get_status().realms_with_diverged_members == [realm.id]
        })
        .await;
    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[2]).await;
}

#[tokio::test]
async fn a_resume_lifts_the_quarantine_unless_it_would_undo_a_commit() {
    let (mut consortium, mut realm) = start_realm(&[1, 2, 1]).await;
    consortium.block_links(1, &[2]);
    let mut fork = build_fork(&consortium, &realm);
    let empty_commit = Commit { entries: Vec::new(), ..fork.run.commits[0].clone() };
    let mut invalid = fork.run.clone();
    invalid.commits = vec![empty_commit];
    let invalid = consortium.get_keys(0).certify_run(invalid);
    consortium.send_run(0, 2, &fork.take_run(consortium.get_keys(0))).await;
    for member in [1, 2] {
        consortium.send_run(0, member, &invalid).await;
    }
    wait_for_quarantine(&consortium, &realm, 3).await;

    rotate_station_key(&mut consortium);
    let station_certificate = consortium.get_keys(0).control.get_checkpoint().station_certificate;
    let resume = Resume {
        realm: realm.id,
        commit_number: 2,
        commit_hash: realm.get_head().hash,
        station_certificate,
    };
    consortium.commit_posts(&mut realm, 0, 2);
    let (keys, federation) = (consortium.get_keys(0), &consortium.get_gateway(0).federation);
    assert!(federation.submit_resume(resume.clone().sign(&keys.station_key)).is_err());
    federation.submit_resume(resume.sign(&keys.root_key)).unwrap();

    consortium.wait_for_head(&realm, &[1]).await;
    let diverged = Some(RealmCondition::Diverged { commit_number: 3 });
    consortium
        .wait_for_nodes(&[2], "has diverged", |node| node.get_condition(&realm) == diverged)
        .await;
    // Organization 2 now sends its proof again, which the new key epoch has voided.
    consortium.block_links(1, &[]);
    consortium.connect_all(&[1, 2]).await;
    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_resume_stops_an_unquarantined_member_only_if_it_is_past_it_under_the_old_key() {
    let (mut consortium, mut realm) = start_realm(&[1, 1, 1]).await;
    consortium.block_links(1, &[2]);
    let mut fork = build_fork(&consortium, &realm);
    consortium.send_run(0, 1, &fork.take_run(consortium.get_keys(0))).await;
    consortium.wait_for_head(&fork, &[1]).await;
    consortium.block_links(2, &[0, 1]);
    rotate_station_key(&mut consortium);
    let keys = consortium.get_keys(0);
    let station_certificate = keys.control.get_checkpoint().station_certificate;
    let resume = Resume {
        realm: realm.id,
        commit_number: 2,
        commit_hash: realm.get_head().hash,
        station_certificate,
    }
    .sign(&keys.root_key);
    let (past_member, current_member) = (consortium.get_gateway(1), consortium.get_gateway(2));
    past_member.store_evidence(&keys.evidence);
    consortium.block_links(1, &[0, 2]);
    past_member.federation.submit_resume(resume.clone()).unwrap();
    assert_eq!(
        past_member.get_condition(&realm),
        Some(RealmCondition::Diverged { commit_number: 3 })
    );

    consortium.block_links(2, &[]);
    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[2]).await;
    current_member.federation.submit_resume(resume).unwrap();
    assert!(current_member.federation.check_realm(&realm.id).is_ok());
}

#[tokio::test]
async fn a_member_past_a_resume_continues_if_the_new_key_certifies_its_head() {
    let (mut consortium, mut realm) = start_realm(&[1, 2, 1]).await;
    let commit_hash = realm.get_head().hash;
    consortium.commit_posts(&mut realm, 0, 2);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.block_links(2, &[0]);
    rotate_station_key(&mut consortium);
    let keys = consortium.get_keys(0);
    let station_certificate = keys.control.get_checkpoint().station_certificate;
    let resume = Resume { realm: realm.id, commit_number: 2, commit_hash, station_certificate };

    for node in [0, 2].map(|index| consortium.get_gateway(index)) {
        node.store_evidence(&keys.evidence);
        node.federation.submit_resume(resume.clone().sign(&keys.root_key)).unwrap();
    }

    consortium.restart_node(2, 0, true).await;
    let diverged = Some(RealmCondition::Diverged { commit_number: 3 });
    assert_eq!(consortium.get_gateway(2).get_condition(&realm), diverged);
    consortium.wait_for_nodes(&[2], "continues", |node| node.get_condition(&realm).is_none()).await;
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    for node in &consortium.organizations[1].nodes {
        assert_eq!(node.federation.check_realm(&realm.id), Ok(()));
    }
}

#[tokio::test]
#[should_panic = "known issue: the proof needs a withheld bundle"]
async fn station_cannot_make_a_proof_uncheckable() {
    let (consortium, realm) = start_realm(&[1, 1, 1, 1]).await;
    // Only member 1 has the bundle of organization 3, whose holder has signed for another realm.
    let mut other_realm = realm.clone();
    other_realm.id = Default::default();
    let Organization { keys, person, .. } = &consortium.organizations[3];
    consortium.get_gateway(1).store_evidence(&keys.evidence);
    let event = other_realm.build_event(person, realm.get_root_circle(), Action::MessagePost);
    let entry = keys.admit_event(event.sign(&person.key));
    let run = certify_invalid_run(&consortium, &realm, |commit| commit.entries = vec![entry]);

    consortium.send_run(0, 1, &run).await;

    let is_quarantined = |index| {
        let condition = consortium.get_gateway(index).get_condition(&realm);
        matches!(condition, Some(RealmCondition::Quarantined { .. }))
    };
    wait_until("member 1 has the proof", || is_quarantined(1)).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(is_quarantined(2), "known issue: the proof needs a withheld bundle");
}

/// Makes a member convict two realms in turn. Returns whether its files still hold the second proof
/// after a power loss that follows it by `delay`.
async fn is_proof_durable_after(delay: Duration, faults: DiskFaults) -> bool {
    let mut consortium = Consortium::start(&[1, 1]);
    let realms = [(); 2].map(|()| consortium.create_realm(0, &[1]));
    let member = consortium.get_gateway(1);
    member.disk.set_faults(faults);
    for realm in &realms {
        consortium.wait_for_head(realm, &[1]).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        consortium
            .send_run(
                0,
                1,
                &certify_invalid_run(&consortium, realm, |commit| commit.state_digest = Hash::ZERO),
            )
            .await;
        wait_until("the realm is quarantined", || {
            matches!(member.get_condition(realm), Some(RealmCondition::Quarantined { .. }))
        })
        .await;
    }
    tokio::time::sleep(delay).await;
    member.disk.simulate_power_loss().unwrap();
    let (path, options) = (member.directory.path().join("mirror"), Default::default());
    let mirror = Ledger::open(&path, LedgerKind::Mirror, Arc::default(), Disk::new(), options);
    mirror.unwrap().get_realm_metadata(&realms[1].id, "misbehaviour").is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_does_not_wait_for_the_interval_between_syncs() {
    // On a loaded machine, one sync can take as long as that interval.
    for _ in 0..10 {
        if is_proof_durable_after(Duration::from_secs(2), DiskFaults::default()).await {
            return;
        }
    }
    panic!("no proof was durable after 2 s");
}

#[tokio::test(flavor = "multi_thread")]
async fn reported_quarantine_survives_a_power_loss() {
    let faults = DiskFaults { sync_delay_ms: 5_000, ..DiskFaults::default() };
    assert!(
        is_proof_durable_after(Duration::ZERO, faults).await,
        "a quarantine is reported before its proof is durable"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn realm_refuses_events_with_a_retryable_error_while_its_proof_is_synced() {
    let (consortium, realm) = start_realm(&[1, 1, 1]).await;
    let member = consortium.get_gateway(1);
    member.disk.set_faults(DiskFaults { sync_delay_ms: 5_000, ..DiskFaults::default() });
    let run = certify_invalid_run(&consortium, &realm, |commit| commit.state_digest = Hash::ZERO);
    let get_error_code = || member.federation.check_realm(&realm.id).err().map(|error| error.code);

    consortium.send_run(0, 1, &run).await;

    wait_until("the realm is stopped", || get_error_code().is_some()).await;
    assert_eq!(get_error_code(), Some(ErrorCode::ReplicaBehind));
    member.disk.set_faults(DiskFaults::default());
    wait_until("the realm is quarantined", || get_error_code() == Some(ErrorCode::Quarantined))
        .await;
}

#[tokio::test]
async fn full_gateway_does_not_pause_a_quarantined_realm_at_its_sibling() {
    let (mut consortium, realm) = start_realm(&[1, 2, 1]).await;
    let mut other_realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&other_realm, &[1]).await;
    let run = certify_invalid_run(&consortium, &realm, |commit| commit.state_digest = Hash::ZERO);
    consortium.send_run(0, 1, &run).await;
    wait_for_quarantine(&consortium, &realm, 4).await;
    let nodes = &consortium.organizations[1].nodes;
    nodes[0].disk.get_budget().set_usage(100_000, 100_000);

    let head = AnnouncedHead { realm: realm.id, number: 9, state_digest: None, event_count: 0 };
    let heads = Message::Heads { kind: HeadsKind::Changed, heads: vec![head] };
    consortium.send_message(0, 1, &heads).await;
    consortium.commit_posts(&mut other_realm, 0, 1);

    let sibling = &nodes[1].federation;
    wait_until("the sibling reads the other realm's missed commit", || {
        sibling.find_scanned_head(&other_realm.id).is_some()
    })
    .await;
    sibling.check_disk_share(&realm.id).unwrap();
}
