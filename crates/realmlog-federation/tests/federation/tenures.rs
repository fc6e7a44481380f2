//! Transfers between stations, and stations restored from an old copy.

use std::time::Duration;

use realmlog_core::testing::TestRealm;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_federation::wire::{
    CertifiedHeaders, Message, MisbehaviourProof, PageRequest, Request, Response, decode_page,
};
use realmlog_ledger::BodyStatus;
use realmlog_protocol::{Action, CertifiedRun, CircleId, Event, Signable, Transfer};
use realmlog_transport::{LinkFaults, LinkRule};

use crate::support::{
    Consortium, Organization, build_large_body, copy_from_peer, recover_from_peer, wait_until,
};

pub fn import_runs(consortium: &Consortium, station: usize, runs: Vec<CertifiedRun>) {
    let node = consortium.get_gateway(station);
    consortium
        .organizations
        .iter()
        .for_each(|organization| node.store_evidence(&organization.keys.evidence));
    let mut batch = node.ledgers.governed.begin_batch();
    for run in Verifier::new(&node.cache, SignaturePolicy::Trusted).verify_runs(runs) {
        let run = run.unwrap();
        let (realm, bodies) = (
            run.commits[0].get_header().realm,
            vec![Some(TestRealm::build_default_body()); run.commits.len()],
        );
        batch.apply_commits(&realm, run.commits, bodies, Some(run.certificate)).unwrap();
        batch.set_own_station(&realm, &consortium.get_keys(station).id).unwrap();
    }
    batch.finish().unwrap();
}

/// Appends a transfer to organization `to`, signed by the person of organization 0.
pub fn append_transfer(consortium: &Consortium, realm: &mut TestRealm, to: usize, tenure: u32) {
    let (station, root) = (consortium.get_keys(to).id, realm.get_root_circle());
    let hash = Transfer::hash_acceptance(realm.id, station, tenure);
    let transfer =
        Transfer { station, tenure, acceptance: consortium.get_keys(to).sign_leaf(hash) };
    consortium.append_action(realm, 0, root, Action::RealmTransfer(Box::new(transfer)));
}

/// Rotates the key of organization `index`, and waits until organization `observer` knows that.
pub async fn rotate_key(consortium: &mut Consortium, index: usize, observer: usize) {
    let Organization { keys, nodes, .. } = &mut consortium.organizations[index];
    keys.rotate_station_key();
    nodes[0].transport.replace_identity(keys.identity.clone(), keys.station_key.clone()).unwrap();
    let (id, key_epoch) = (keys.id, keys.identity.certificate.key_epoch);
    consortium
        .wait_for_nodes(&[observer], "knows the new key epoch", |node| {
            node.transport.directory().get_organization(&id).unwrap().key_epoch == key_epoch
        })
        .await;
}

#[tokio::test]
async fn a_retired_tenure_between_two_current_ones_is_replayed() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    let root = realm.get_root_circle();
    // The first tenure fills more than one page.
    for _ in 0..3 {
        let Organization { keys, person, .. } = &consortium.organizations[0];
        let mut event = realm.build_event(person, root, Action::MessagePost);
        event.body = Some(build_large_body().compute_digest());
        realm.commit_entry(keys.admit_event(event.sign(&person.key))).unwrap();
    }
    append_transfer(&consortium, &mut realm, 1, 1);
    realm.handoff = Some(consortium.commit_at_station(&mut realm, 0).certificate);
    consortium.append_posts(&mut realm, 0, 1);
    append_transfer(&consortium, &mut realm, 0, 2);
    let second_tenure = realm.take_run(consortium.get_keys(1));
    realm.handoff = Some(second_tenure.certificate.clone());
    import_runs(&consortium, 0, vec![second_tenure]);
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[2]).await;

    rotate_key(&mut consortium, 1, 2).await;
    consortium.get_gateway(2).ledgers.mirror.reset().unwrap();

    consortium.wait_for_head(&realm, &[2]).await;
}

#[tokio::test]
async fn no_current_key_covers_a_transfer_that_a_conflicting_lineage_certified() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    [1, 2].into_iter().for_each(|member| consortium.add_member(&mut realm, 0, root, member));
    let first_tenure = consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    let mut forged = realm.clone();
    append_transfer(&consortium, &mut forged, 2, 1);
    let conflicting = consortium.get_keys(0).fork_lineage(9, 1);
    let (forged_transfer, forged_hash) = (forged.take_run(&conflicting), forged.get_head().hash);
    forged.handoff = Some(forged_transfer.certificate.clone());
    consortium.append_posts(&mut forged, 2, 1);
    consortium.organizations[0].keys.rotate_root_key();
    rotate_key(&mut consortium, 0, 1).await;
    let station = &consortium.organizations[0];
    *station.station.signer.lock() = station.keys.clone();

    consortium.get_gateway(2).store_evidence(&conflicting.evidence);
    import_runs(&consortium, 2, vec![first_tenure, forged_transfer]);
    let member = consortium.get_gateway(1);
    consortium.connect_all(&[1, 2]).await;
    consortium.commit_at_station(&mut forged, 2);

    let is_applied = || member.get_head_hash(&realm) != Some(realm.get_head().hash);
    let is_refused = || member.find_refusal(&realm).is_some();
    wait_until("the member has judged the history", || is_applied() || is_refused()).await;
    assert!(!is_applied(), "the member applied the forged transfer");
    let reason = member.find_refusal(&realm).unwrap();
    assert!(reason.contains(&forged_hash.to_string()), "{reason}");
    consortium.commit_posts(&mut realm, 0, 3);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn after_a_transfer_only_the_new_station_counts() {
    let mut consortium = Consortium::start(&[1, 1, 1, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 2);
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    consortium.append_action(&mut realm, 0, circle, Action::MessagePost);
    let mut fork = realm.clone();
    append_transfer(&consortium, &mut realm, 1, 1);
    let first_tenure = consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.get_gateway(1).federation.complete_bodies(realm.id).await.unwrap();
    assert!(consortium.get_gateway(1).has_body(&realm, 3), "the new station gets every circle");

    realm.handoff = Some(first_tenure.certificate.clone());
    import_runs(&consortium, 1, vec![first_tenure]);
    consortium.add_member(&mut realm, 0, root, 3);
    consortium.commit_at_station(&mut realm, 1);
    consortium.wait_for_head(&realm, &[0, 2, 3]).await;
    consortium
        .wait_for_nodes(&[1], "drops its mirror", |node| {
            node.ledgers.mirror.get_head(&realm.id).is_none()
        })
        .await;

    for post_count in [1, 3] {
        let before = consortium.get_gateway(2).get_counters().runs_discarded;
        consortium.append_posts(&mut fork, 0, post_count);
        consortium.send_run(0, 2, &fork.take_run(consortium.get_keys(0))).await;
        consortium
            .wait_for_nodes(&[2], "discards the run", |node| {
                node.get_counters().runs_discarded > before
            })
            .await;
    }
    assert!(consortium.get_gateway(2).federation.list_proofs().is_empty());

    // A member that lost its disk replays both tenures from the new station alone, even though the
    // former station has retired the key that certified the first one.
    rotate_key(&mut consortium, 0, 3).await;
    *consortium.organizations[0].station.signer.lock() = consortium.get_keys(0).clone();
    consortium.get_gateway(0).store_evidence(&consortium.get_keys(0).evidence);
    consortium.block_links(3, &[0, 2]);
    consortium.get_gateway(3).ledgers.mirror.reset().unwrap();
    consortium.wait_for_head(&realm, &[3]).await;
}

#[tokio::test]
async fn a_restored_station_is_warned_and_recovers_from_a_member() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let station = &mut consortium.organizations[0];
    let agent = station.keys.add_agent(&station.person);
    station.keys.revoke_grant(None, agent.grant_id).unwrap();
    consortium.commit_posts(&mut realm, 0, 10);
    consortium.wait_for_head(&realm, &[1]).await;
    assert!(consortium.organizations[0].station.commits_ahead.lock().is_empty());

    consortium.restart_node(0, 0, false).await;
    let commits_ahead = &consortium.organizations[0].station.commits_ahead;
    wait_until("the station is warned", || commits_ahead.lock().contains(&(realm.id, 11))).await;
    consortium.connect_all(&[0, 1]).await;
    let node = consortium.get_gateway(0);
    recover_from_peer(&node.federation, consortium.get_keys(1).id, Default::default())
        .await
        .unwrap();
    let revocation_hash = consortium.get_keys(0).control.get_checkpoint().revocation_hash;

    assert_eq!(node.get_head_hash(&realm), Some(realm.get_head().hash));
    assert!(node.has_body(&realm, 11) && node.ledgers.has_evidence(&revocation_hash).unwrap());
}

#[tokio::test]
async fn recovery_from_a_slow_member_succeeds_when_another_member_overtakes_it() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let Organization { keys, person, .. } = &consortium.organizations[0];
    let mut realm = TestRealm::create(keys, person, keys);
    let root = realm.get_root_circle();
    [1, 2].into_iter().for_each(|member| consortium.add_member(&mut realm, 0, root, member));
    let first_run = consortium.commit_at_station(&mut realm, 0);
    // Only an event whose basis is not the previous commit is looked up in the mirror.
    let events = [1, 2].map(|nonce: u64| Event {
        nonce: (u64::MAX - nonce).to_le_bytes(),
        ..realm.build_event(person, root, Action::MessagePost)
    });
    for event in events {
        realm.commit_entry(keys.admit_event(event.sign(&person.key))).unwrap();
    }
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.restart_node(0, 0, false).await;
    rotate_key(&mut consortium, 0, 1).await;
    consortium.connect_all(&[0, 1, 2]).await;
    let (node, slow_member) = (consortium.get_gateway(0), consortium.get_gateway(2));
    node.store_evidence(&consortium.get_keys(0).evidence);
    let verifier = Verifier::new(&node.cache, SignaturePolicy::Trusted);
    let run = verifier.verify_runs(vec![first_run]).remove(0).unwrap();
    let mut batch = node.ledgers.mirror.begin_batch();
    batch.apply_commits(&realm.id, run.commits, Vec::new(), Some(run.certificate)).unwrap();
    batch.finish().unwrap();
    let rules = vec![LinkRule { delay_ms: 400.0, ..LinkRule::default() }];
    slow_member.transport.set_faults(LinkFaults { rules, ..LinkFaults::default() });
    let recover_from = |index, min_key_epoch| {
        copy_from_peer(&node.federation, consortium.get_keys(index).id, min_key_epoch)
    };

    // A first page below `min_key_epoch` starts a dry run, which then waits for its own page.
    let overtake = async {
        wait_until("the first page", || node.get_counters().history_pages_fetched > 0).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        recover_from(1, Default::default()).await
    };
    let new_epoch = consortium.get_keys(0).identity.certificate.key_epoch;
    tokio::try_join!(recover_from(2, new_epoch), overtake).unwrap();

    assert_eq!(node.get_head_hash(&realm), Some(realm.get_head().hash));
}

#[tokio::test]
async fn an_imported_tenure_is_served_with_its_own_stations_certificate() {
    let consortium = Consortium::start(&[1, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let certified = realm.take_run(&owner.keys);
    import_runs(&consortium, 1, vec![certified.clone()]);
    let request =
        PageRequest { realm: realm.id, first_number: 0, last_number: 0, max_bytes: 1 << 20 };
    consortium.connect_all(&[0, 1]).await;
    let Response::History(page) = consortium.send_request(0, 1, &Request::History(request)).await
    else {
        panic!("no page")
    };
    assert_eq!(decode_page(&page).unwrap().certified, certified);
}

#[tokio::test]
async fn a_body_is_gone_once_its_station_has_denied_it_and_then_delays_no_transfer() {
    let consortium = Consortium::start(&[1, 2, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    [1, 2].into_iter().for_each(|member| consortium.add_member(&mut realm, 0, root, member));
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.block_links(0, &[1, 2]);
    // The station holds a post and the transfer without their bodies, as after a restore.
    consortium.append_posts(&mut realm, 0, 1);
    append_transfer(&consortium, &mut realm, 1, 1);
    let certified = realm.take_run(consortium.get_keys(0));
    let station = consortium.get_gateway(0);
    let verifier = Verifier::new(&station.cache, SignaturePolicy::Trusted);
    let run = verifier.verify_runs(vec![certified.clone()]).remove(0).unwrap();
    let mut batch = station.ledgers.governed.begin_batch();
    batch.apply_commits(&realm.id, run.commits, Vec::new(), None).unwrap();
    batch.finish().unwrap();
    consortium.organizations[1].nodes[0].store_evidence(&consortium.get_keys(1).evidence);
    consortium.connect_all(&[1, 2]).await;
    consortium.send_run(2, 1, &certified).await;
    consortium.wait_for_head(&realm, &[1]).await;

    let new_station = consortium.get_gateway(1);
    assert!(new_station.federation.complete_bodies(realm.id).await.is_err());
    assert_eq!(new_station.read_body(&realm, 3), BodyStatus::Unavailable);

    consortium.block_links(0, &[]);
    consortium
        .wait_for_nodes(&[1, 2], "knows that the body is gone", |node| {
            node.get_head_number(&realm) == Some(4) && node.read_body(&realm, 3) == BodyStatus::Gone
        })
        .await;
    new_station.federation.complete_bodies(realm.id).await.unwrap();
}

#[tokio::test]
async fn an_organization_that_was_removed_before_a_transfer_gets_its_removal_afterwards() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    let removal_number = realm.get_head().header.number + 1;
    consortium.block_links(2, &[0, 1]);
    let (root, member) =
        (realm.get_root_circle(), consortium.organizations[2].person.get_identity());
    consortium.append_action(&mut realm, 0, root, Action::MemberRemove { member });
    append_transfer(&consortium, &mut realm, 1, 1);
    realm.handoff = Some(consortium.commit_at_station(&mut realm, 0).certificate);
    consortium.wait_for_head(&realm, &[1]).await;
    let request =
        PageRequest { realm: realm.id, first_number: 0, last_number: u64::MAX, max_bytes: 1 << 20 };
    let Response::History(page) = consortium.send_request(1, 0, &Request::History(request)).await
    else {
        panic!("no page")
    };
    import_runs(&consortium, 1, vec![decode_page(&page).unwrap().certified]);
    consortium.commit_posts(&mut realm, 1, 1);
    consortium.wait_for_head(&realm, &[0]).await;
    let mut batch = consortium.get_gateway(0).ledgers.governed.begin_batch();
    batch.drop_realm(&realm.id).unwrap();
    batch.finish().unwrap();

    consortium.block_links(2, &[]);

    consortium
        .wait_for_nodes(&[2], "has its removal", |node| {
            node.get_head_number(&realm) == Some(removal_number)
        })
        .await;
}

#[tokio::test]
async fn a_station_that_has_a_commit_only_in_its_mirror_makes_no_body_gone() {
    let consortium = Consortium::start(&[1, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 1);
    consortium.append_posts(&mut realm, 0, 1);
    let certified = realm.take_run(consortium.get_keys(0));
    // Both hold the commits without their bodies, as while the station replays them after a restore.
    for node in [0, 1].map(|index| consortium.get_gateway(index)) {
        node.store_evidence(&consortium.get_keys(0).evidence);
        let verifier = Verifier::new(&node.cache, SignaturePolicy::Trusted);
        let run = verifier.verify_runs(vec![certified.clone()]).remove(0).unwrap();
        let mut batch = node.ledgers.mirror.begin_batch();
        batch.apply_commits(&realm.id, run.commits, Vec::new(), Some(run.certificate)).unwrap();
        batch.finish().unwrap();
    }
    consortium.connect_all(&[0, 1]).await;

    let member = consortium.get_gateway(1);
    assert!(member.federation.complete_bodies(realm.id).await.is_err());
    assert_eq!(member.read_body(&realm, 2), BodyStatus::Unavailable);
}

fn extract_headers(CertifiedRun { run, certificate }: CertifiedRun) -> CertifiedHeaders {
    let mut previous_hash = run.previous_hash;
    let headers = (run.first_number..).zip(&run.commits).map(|(number, commit)| {
        let header = commit.compute_header(run.realm, number, previous_hash);
        previous_hash = header.compute_hash();
        header
    });
    CertifiedHeaders { headers: headers.collect(), certificate }
}

#[tokio::test]
async fn fork_proof_of_former_station_is_withheld_from_replaying_sibling() {
    let mut consortium = Consortium::start(&[1, 1, 2]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 2);
    let mut fork = realm.clone();
    consortium.append_posts(&mut fork, 0, 1);
    append_transfer(&consortium, &mut realm, 1, 1);
    let first_tenure = consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    realm.handoff = Some(first_tenure.certificate.clone());
    import_runs(&consortium, 1, vec![first_tenure.clone()]);
    consortium.append_posts(&mut realm, 0, 1);
    consortium.commit_at_station(&mut realm, 1);
    consortium.wait_for_head(&realm, &[2]).await;

    rotate_key(&mut consortium, 0, 2).await;
    let member = consortium.get_gateway(2);
    member.store_evidence(&consortium.get_keys(0).evidence);
    let chains = [first_tenure, fork.take_run(consortium.get_keys(0))].map(extract_headers);
    consortium.send_message(1, 2, &Message::Proof(MisbehaviourProof::Fork(chains).into())).await;
    wait_until("the proof is stored", || !member.federation.list_proofs().is_empty()).await;

    consortium.restart_node(2, 1, false).await;
    consortium.wait_for_head(&realm, &[2]).await;
    // Proofs have a lower priority than commits.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let sibling = &consortium.organizations[2].nodes[1];
    assert_eq!(sibling.get_condition(&realm), None);
    assert!(sibling.federation.list_proofs().is_empty());
}

#[tokio::test]
async fn a_former_station_copies_missing_bodies_to_its_mirror_without_a_peer() {
    let consortium = Consortium::start(&[1, 1]);
    consortium.block_links(0, &[0, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 1);
    consortium.append_posts(&mut realm, 0, 1);
    let post_number = realm.get_head().header.number;
    append_transfer(&consortium, &mut realm, 1, 1);
    let (node, tenure) = (consortium.get_gateway(0), consortium.commit_at_station(&mut realm, 0));
    let verifier = Verifier::new(&node.cache, SignaturePolicy::Trusted);
    let run = verifier.verify_runs(vec![tenure]).remove(0).unwrap();
    let (mut batch, bodies) = (node.ledgers.mirror.begin_batch(), vec![None; run.commits.len()]);
    batch.apply_commits(&realm.id, run.commits, bodies, Some(run.certificate)).unwrap();
    batch.finish().unwrap();
    assert_eq!(node.read_body(&realm, post_number), BodyStatus::Unavailable);

    node.federation.copy_governed_bodies(realm.id).await.unwrap();

    assert!(node.has_body(&realm, post_number));
}
