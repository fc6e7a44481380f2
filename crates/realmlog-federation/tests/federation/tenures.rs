//! Transfers between stations, and stations restored from an old copy.

use realmlog_core::testing::TestRealm;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_federation::wire::{PageRequest, Request, Response, decode_page};
use realmlog_protocol::{Action, CertifiedRun, CircleId, Transfer};

use crate::support::{Consortium, wait_until};

fn import_runs(consortium: &Consortium, station: usize, runs: Vec<CertifiedRun>) {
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
    let station = consortium.get_keys(1).id;
    let acceptance =
        consortium.get_keys(1).sign_leaf(Transfer::hash_acceptance(realm.id, station, 1));
    consortium.append_action(
        &mut realm,
        0,
        root,
        Action::RealmTransfer(Box::new(Transfer { station, tenure: 1, acceptance })),
    );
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
    let former = &mut consortium.organizations[0];
    former.keys.rotate_station_key();
    former.nodes[0]
        .transport
        .replace_identity(former.keys.identity.clone(), former.keys.station_key.clone())
        .unwrap();
    let (former_id, key_epoch) = (former.keys.id, former.keys.identity.certificate.key_epoch);
    consortium
        .wait_for_nodes(&[3], "knows the new key epoch", |node| {
            node.transport.directory().get_organization(&former_id).unwrap().key_epoch == key_epoch
        })
        .await;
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
    node.federation.recover_from_peer(consortium.get_keys(1).id).await.unwrap();
    let revocation_hash = consortium.get_keys(0).control.get_checkpoint().revocation_hash;

    assert_eq!(node.get_head_hash(&realm), Some(realm.get_head().hash));
    assert!(node.has_body(&realm, 11) && node.ledgers.has_evidence(&revocation_hash).unwrap());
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
