//! Commits reach every node of every member, by push or by pull.

use realmlog_federation::wire::{
    AnnouncedHead, HeadsKind, Message, PageRequest, Request, Response, RunWithBodies, decode_page,
};
use realmlog_protocol::{Action, RealmId, Signable};
use realmlog_transport::{LinkFaults, PeerSelector};

use crate::support::{Consortium, build_large_body, wait_until};

fn build_history_request(realm: RealmId, first_number: u64, last_number: u64) -> Request {
    Request::History(PageRequest { realm, first_number, last_number, max_bytes: 1 << 20 })
}

#[tokio::test]
async fn live_commits_are_verified_once_per_organization() {
    let mut consortium = Consortium::start(&[3, 3, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    let before = consortium.get_gateway(1).get_counters();
    for _ in 0..20 {
        consortium.commit_posts(&mut realm, 0, 2);
        consortium.wait_for_head(&realm, &[1, 2]).await;
    }
    let after = consortium.get_gateway(1).get_counters();
    assert_eq!(after.events_verified - before.events_verified, 40);
    assert_eq!(after.history_pages_fetched, before.history_pages_fetched);
    for follower in &consortium.organizations[1].nodes[1..] {
        assert_eq!(follower.get_counters().events_verified, 0);
        assert!(follower.has_body(&realm, 42));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_member_replays_from_a_follower_and_resumes_after_a_restart() {
    let mut consortium = Consortium::start(&[2, 2]);
    let mut realm = consortium.create_realm(0, &[]);
    consortium.commit_posts(&mut realm, 0, 12_000);
    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 1);
    consortium.commit_at_station(&mut realm, 0);

    wait_until("the replay starts", || consortium.get_gateway(1).get_head_number(&realm).is_some())
        .await;
    consortium.restart_node(1, 0, true).await;
    consortium.commit_posts(&mut realm, 0, 5);
    consortium.wait_for_head(&realm, &[1]).await;
    assert!(consortium.get_gateway(1).get_counters().events_applied < 12_000);
    assert!(consortium.organizations[0].nodes[1].get_counters().history_pages_served > 0);
    assert!(consortium.organizations[1].nodes.iter().all(|node| node.has_body(&realm, 6_000)));
}

#[tokio::test]
async fn resynchronization_announces_only_changed_and_new_realms() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realms: Vec<_> = (0..30).map(|_| consortium.create_realm(0, &[1])).collect();
    for realm in &realms {
        consortium.wait_for_head(realm, &[1]).await;
    }
    consortium.connect_all(&[0, 1]).await;
    consortium.block_links(1, &[0]);
    let before = consortium.get_gateway(0).get_counters().heads_sent;
    consortium.commit_posts(&mut realms[7], 0, 3);
    let new_realm = consortium.create_realm(0, &[1]);
    consortium.block_links(1, &[]);

    consortium.wait_for_head(&realms[7], &[1]).await;
    consortium.wait_for_head(&new_realm, &[1]).await;
    let head_count = consortium.get_gateway(0).get_counters().heads_sent - before;
    assert!((2..10).contains(&head_count), "{head_count} heads were announced");
}

#[tokio::test]
async fn a_lost_mirror_is_refetched_without_new_traffic() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.commit_posts(&mut realm, 0, 5);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.restart_node(1, 0, false).await;
    consortium.wait_for_head(&realm, &[1]).await;

    let mirror = &consortium.get_gateway(1).ledgers.mirror;
    mirror.reset().unwrap();
    consortium.wait_for_head(&realm, &[1]).await;
    assert!(mirror.has_evidence(&consortium.organizations[0].person.evidence_id).unwrap());
}

#[tokio::test]
async fn siblings_catch_up_in_both_directions_while_the_station_is_unreachable() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.commit_posts(&mut realm, 0, 10);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.block_links(0, &[1]);
    for node_index in [1, 0] {
        consortium.restart_node(1, node_index, false).await;
        consortium.wait_for_head(&realm, &[1]).await;
    }
    consortium.commit_posts(&mut realm, 0, 10);
    consortium.change_gateway(1, 1);
    consortium.block_links(0, &[]);
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_member_supplies_commits_when_the_station_is_unreachable() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    consortium.block_links(0, &[2]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.commit_posts(&mut realm, 0, 600);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    assert!(consortium.get_gateway(2).has_body(&realm, 300));
}

#[tokio::test]
async fn a_removed_organization_gets_commits_through_its_removal_only() {
    let mut consortium = Consortium::start(&[1, 1, 1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2, 3]);
    consortium.wait_for_head(&realm, &[1, 2, 3]).await;
    consortium.block_links(2, &[0, 1, 3]);
    let mut states_at_removal = Vec::new();
    for index in [1, 2] {
        let (organization, root) = (consortium.get_keys(index).id, realm.get_root_circle());
        consortium.append_action(&mut realm, 0, root, Action::OrganizationRemove { organization });
        states_at_removal.push((index, realm.clone()));
        consortium.append_posts(&mut realm, 0, 3);
    }
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[3]).await;
    consortium.block_links(2, &[]);

    for (index, expected) in &states_at_removal {
        consortium.wait_for_head(expected, &[*index]).await;
        let removal_number = expected.get_head().header.number;
        for source in [0, 3] {
            let response = consortium
                .send_request(
                    *index,
                    source,
                    &build_history_request(realm.id, removal_number, u64::MAX),
                )
                .await;
            match response {
                Response::History(page) => {
                    assert_eq!(decode_page(&page).unwrap().certified.run.commits.len(), 1)
                }
                other => assert_eq!((source, other), (3, Response::NotFound)),
            }
        }
    }
    let response = consortium.send_request(4, 0, &build_history_request(realm.id, 0, 0)).await;
    assert_eq!(response, Response::NotFound, "organization 4 was never a member");
}

#[tokio::test]
async fn a_false_claim_does_not_stall_the_realm() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.connect_all(&[1, 2]).await;
    let heads = vec![AnnouncedHead {
        realm: realm.id,
        number: u64::MAX,
        state_digest: None,
        event_count: 0,
    }];
    consortium.send_message(2, 1, &Message::Heads { kind: HeadsKind::Changed, heads }).await;
    consortium.connect_all(&[1, 2]).await;
    consortium.commit_posts(&mut realm, 0, 5);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium
        .wait_for_nodes(&[1], "drops the claim", |node| node.get_condition(&realm).is_none())
        .await;
}

#[tokio::test]
async fn a_slow_peer_overflows_only_its_own_stream_and_then_catches_up() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let (mut realm, mut other_realm) =
        (consortium.create_realm(0, &[1]), consortium.create_realm(0, &[2]));
    consortium.wait_for_head(&realm, &[1]).await;
    let slow_transport = &consortium.get_gateway(1).transport;
    slow_transport
        .set_faults(LinkFaults { ingress_bytes_per_second: Some(200_000), ..Default::default() });
    let station = &consortium.organizations[0];
    while station.nodes[0].get_counters().stream_overflows == 0 {
        assert!(realm.get_head().header.number < 200, "the stream never overflowed");
        let mut event =
            realm.build_event(&station.person, realm.get_root_circle(), Action::MessagePost);
        event.body = Some(build_large_body().compute_digest());
        realm.commit_entry(station.keys.admit_event(event.sign(&station.person.key))).unwrap();
        consortium.commit_at_station(&mut realm, 0);
        consortium.commit_posts(&mut other_realm, 0, 1);
        consortium.wait_for_head(&other_realm, &[2]).await;
    }
    consortium.commit_posts(&mut realm, 0, 3);
    consortium.commit_posts(&mut other_realm, 0, 1);
    consortium.wait_for_head(&other_realm, &[2]).await;
    slow_transport.set_faults(LinkFaults::default());
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_restart_keeps_commits_that_name_a_revocation_log() {
    let mut consortium = Consortium::start(&[1, 1]);
    let station = &mut consortium.organizations[0];
    let agent = station.keys.add_agent(&station.person);
    station.keys.revoke_grant(None, agent.grant_id).unwrap();
    let realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.block_links(0, &[1]);
    consortium.restart_node(1, 0, true).await;
    assert_eq!(consortium.get_gateway(1).get_head_number(&realm), Some(1));
}

#[tokio::test]
async fn a_member_that_enters_the_directory_by_connecting_gets_the_next_commit() {
    let mut consortium = Consortium::start_with_empty_directories(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let [station, member] = [0, 1].map(|index| consortium.get_gateway(index).transport.directory());
    member.insert_entry(station.get_own_organization().entry.clone()).unwrap();
    consortium.connect_all(&[1, 0]).await;
    consortium.wait_for_head(&realm, &[1]).await;

    consortium.commit_posts(&mut realm, 0, 1);

    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_new_gateway_announces_a_commit_that_its_predecessor_copied_only_to_it() {
    let mut consortium = Consortium::start(&[1, 3]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let [gateway, successor, follower] = &consortium.organizations[1].nodes[..] else {
        unreachable!()
    };
    let blocked = PeerSelector::Nodes(vec![follower.transport.local_node()]);
    gateway.transport.set_faults(LinkFaults::block(blocked));
    consortium.commit_posts(&mut realm, 0, 1);
    wait_until("the successor has the commit", || successor.get_head_number(&realm) == Some(2))
        .await;

    gateway.transport.shutdown();
    consortium.change_gateway(1, 1);

    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn copies_replace_pulls_again_after_either_sibling_restarts() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = consortium.create_realm(0, &[1]);
    for (node_index, keeps_data) in [(1, true), (1, true), (1, false), (0, true)] {
        consortium.restart_node(1, node_index, keeps_data).await;
        let mut page_counts = Vec::new();
        while !matches!(page_counts[..], [.., earlier, _, latest] if earlier == latest) {
            assert!(page_counts.len() < 200, "the follower pulls every commit");
            consortium.commit_posts(&mut realm, 0, 1);
            consortium.wait_for_head(&realm, &[1]).await;
            page_counts
                .push(consortium.organizations[1].nodes[1].get_counters().history_pages_fetched);
        }
    }
}

#[tokio::test]
async fn few_commits_of_many_events_are_pulled_from_a_follower() {
    let mut consortium = Consortium::start(&[2, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.connect_all(&[0, 1]).await;
    // Only the follower gets the commit, so it is neither pushed nor served by the gateway.
    let gateway = consortium.organizations[0].nodes.remove(0);
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.organizations[0].nodes.insert(0, gateway);

    let number = realm.get_head().header.number;
    let heads =
        vec![AnnouncedHead { realm: realm.id, number, state_digest: None, event_count: 10_000 }];
    consortium.send_message(0, 1, &Message::Heads { kind: HeadsKind::Changed, heads }).await;
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn many_lagging_realms_are_pulled_at_once() {
    let mut consortium = Consortium::start(&[1, 2]);
    consortium.block_links(1, &[0]);
    let mut realms: Vec<_> = (0..40).map(|_| consortium.create_realm(0, &[1])).collect();
    for realm in &mut realms {
        consortium.commit_posts(realm, 0, 40);
    }
    consortium.block_links(1, &[]);
    for realm in &realms {
        consortium.wait_for_head(realm, &[1]).await;
    }
}

#[tokio::test]
async fn runs_that_cannot_be_buffered_behind_a_gap_are_not_verified() {
    let mut consortium = Consortium::start(&[1, 1]);
    let [mut realm, mut other_realm] = [(); 2].map(|()| consortium.create_realm(0, &[1]));
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.wait_for_head(&other_realm, &[1]).await;
    consortium.connect_all(&[0, 1]).await;
    let (station, member) = (&consortium.organizations[0], consortium.get_gateway(1));
    let initial_count = member.get_counters().events_verified;
    // No node has this commit, so the gap stays open.
    consortium.append_posts(&mut realm, 0, 1);
    realm.take_run(&station.keys);

    let run_count = 24;
    for _ in 0..run_count {
        let mut event =
            realm.build_event(&station.person, realm.get_root_circle(), Action::MessagePost);
        event.body = Some(build_large_body().compute_digest());
        realm.commit_entry(station.keys.admit_event(event.sign(&station.person.key))).unwrap();
        let run = RunWithBodies {
            certified: realm.take_run(&station.keys),
            bodies: vec![Some(build_large_body())],
        };
        consortium.send_message(0, 1, &Message::Runs(vec![run])).await;
        // This run follows on the same link, so it shows that the one above was processed.
        consortium.append_posts(&mut other_realm, 0, 1);
        consortium.send_run(0, 1, &other_realm.take_run(&station.keys)).await;
        consortium.wait_for_head(&other_realm, &[1]).await;
    }
    let verified_count = member.get_counters().events_verified - initial_count - run_count;
    assert!((1..=16).contains(&verified_count), "{verified_count} runs of 1 MiB were verified");
}

#[tokio::test]
async fn a_lagging_realm_verifies_each_commit_once_however_it_is_repeated() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.connect_all(&[0, 1]).await;
    let (station, member) = (consortium.get_keys(0), consortium.get_gateway(1));
    let initial_count = member.get_counters().events_verified;
    // No node has this commit, so the gap stays open.
    consortium.append_posts(&mut realm, 0, 1);
    let gap = realm.take_run(station);
    consortium.append_posts(&mut realm, 0, 1);
    consortium.send_run(0, 1, &realm.take_run(station)).await;
    wait_until("the realm lags", || member.get_condition(&realm).is_some()).await;

    for _ in 0..3 {
        // Each run repeats the commits of the one before.
        let expected_count = member.get_counters().events_verified + 2;
        consortium.append_posts(&mut realm, 0, 2);
        consortium.send_run(0, 1, &station.certify_run(realm.run.clone())).await;
        let is_verified = || member.get_counters().events_verified >= expected_count;
        wait_until("the run is verified", is_verified).await;
    }
    assert_eq!(member.get_counters().events_verified - initial_count, 7);

    consortium.send_run(0, 1, &gap).await;
    wait_until("the gap is filled", || member.get_head_number(&realm) > Some(2)).await;
    consortium.send_run(0, 1, &realm.take_run(station)).await;
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_burst_is_copied_to_siblings_without_a_pull() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.connect_all(&[0, 1]).await;
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1]).await;
    let follower = &consortium.organizations[1].nodes[1];
    let page_count = follower.get_counters().history_pages_fetched;

    consortium.commit_posts(&mut realm, 0, 1_000);
    consortium.wait_for_head(&realm, &[1]).await;
    assert_eq!(follower.get_counters().history_pages_fetched, page_count);
}
