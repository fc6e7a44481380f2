//! Wide realms are delivered through relays, which cannot leak or withhold anything.

use realmlog_core::testing::TestRealm;
use realmlog_federation::wire::{
    AnnouncedHead, CommitReference, EvidenceRequest, HeadsKind, MAX_PAGE_BYTES, Message,
    PageRequest, Request, Response,
};
use realmlog_federation::{FederationConfig, RelayConfig};
use realmlog_protocol::{Action, CircleId, EvidenceId, Signable};

use realmlog_transport::{LinkFaults, LinkRule, PeerSelector};

use crate::support::{Consortium, TIMEOUT};

const MEMBERS: [usize; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

/// Returns a realm whose plan has three relays of two targets each, and those relays.
async fn start_relayed_realm() -> (Consortium, TestRealm, Vec<usize>) {
    start_realm_with_byte_limit(RelayConfig::default().max_bytes_per_second).await
}

async fn start_realm_with_byte_limit(
    max_bytes_per_second: u64,
) -> (Consortium, TestRealm, Vec<usize>) {
    let relay = RelayConfig {
        min_organization_count: 8,
        min_deliveries_per_second: 0,
        max_bytes_per_second,
    };
    let mut consortium = Consortium::start_with_config(
        &[2, 1, 1, 1, 1, 1, 1, 1, 1],
        &FederationConfig { relay, ..Default::default() },
    );
    let mut realm = consortium.create_realm(0, &MEMBERS);
    consortium.connect_all(&[&MEMBERS[..], &[0]].concat()).await;
    let mut relays = Vec::new();
    let find_relays = async {
        while relays.len() < 3 {
            consortium.commit_posts(&mut realm, 0, 1);
            consortium.wait_for_head(&realm, &MEMBERS).await;
            relays = MEMBERS.to_vec();
            relays.retain(|member| {
                consortium.get_gateway(*member).get_counters().relayed_events_sent > 0
            });
        }
    };
    tokio::time::timeout(TIMEOUT, find_relays).await.expect("the station assigns relays");
    (consortium, realm, relays)
}

#[tokio::test]
async fn relays_reduce_egress_and_circle_bodies_bypass_them() {
    let (consortium, mut realm, relays) = start_relayed_realm().await;
    let insider = MEMBERS.into_iter().find(|member| !relays.contains(member)).unwrap();
    let root = realm.get_root_circle();
    let before = consortium.get_gateway(0).get_counters().live_events_sent;
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    consortium.add_member(&mut realm, 0, circle, insider);
    consortium.append_action(&mut realm, 0, circle, Action::MessagePost);
    let private_number = realm.get_head().header.number;
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &MEMBERS).await;

    assert_eq!(consortium.get_gateway(0).get_counters().live_events_sent - before, 4 * 3);
    consortium
        .wait_for_nodes(&[insider], "has the circle's body", |node| {
            node.has_body(&realm, private_number)
        })
        .await;
    for member in MEMBERS {
        assert!(consortium.get_gateway(member).has_body(&realm, private_number + 1));
        assert_eq!(
            consortium.get_gateway(member).has_body(&realm, private_number),
            member == insider
        );
    }
}

#[tokio::test]
async fn a_withholding_relay_is_bypassed_without_further_traffic() {
    let (consortium, mut realm, relays) = start_relayed_realm().await;
    consortium.block_links(relays[0], &MEMBERS);
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &MEMBERS).await;
    assert!(
        MEMBERS
            .iter()
            .any(|member| consortium.get_gateway(*member).get_counters().relay_bypasses > 0)
    );

    consortium.connect_all(&[0, relays[0]]).await;
    let before = consortium.get_gateway(relays[0]).get_counters().relayed_events_sent;
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &MEMBERS).await;
    assert_eq!(consortium.get_gateway(relays[0]).get_counters().relayed_events_sent, before);
}

/// The delay is below the time after which a target reports its relay.
#[tokio::test]
async fn a_relay_that_receives_slowly_is_replaced() {
    let (consortium, mut realm, relays) = start_relayed_realm().await;
    let peers = PeerSelector::Organizations(vec![consortium.get_keys(relays[0]).id]);
    let rules = vec![LinkRule { peers, delay_ms: 700.0, ..LinkRule::default() }];
    consortium.get_gateway(0).transport.set_faults(LinkFaults { rules, ..LinkFaults::default() });

    let is_new_relay = |member: &usize| {
        !relays.contains(member)
            && consortium.get_gateway(*member).get_counters().relayed_events_sent > 0
    };
    let commit_until_replaced = async {
        while !MEMBERS.iter().any(is_new_relay) {
            consortium.commit_posts(&mut realm, 0, 1);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, commit_until_replaced).await.expect("a member takes over");
    consortium.wait_for_head(&realm, &MEMBERS).await;
}

#[tokio::test]
async fn a_pull_during_the_grace_period_does_not_hide_a_withholding_relay() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    consortium.append_posts(&mut realm, 0, 1);
    let heads =
        vec![AnnouncedHead { realm: realm.id, number: 3, state_digest: None, event_count: 0 }];
    consortium
        .send_message(0, 1, &Message::Heads { kind: HeadsKind::Relayed, heads: heads.clone() })
        .await;
    consortium.connect_all(&[0, 1]).await;
    consortium.send_run(0, 2, &realm.take_run(consortium.get_keys(0))).await;
    consortium.wait_for_head(&realm, &[2]).await;
    consortium.send_message(2, 1, &Message::Heads { kind: HeadsKind::Changed, heads }).await;
    consortium
        .wait_for_nodes(&[1], "reports its relay", |node| node.get_counters().relay_bypasses == 1)
        .await;
}

/// A member whose relay is over a second late pulls by itself, so the change of gateway is repeated
/// until one is not slowed down by the machine's load.
#[tokio::test]
async fn after_a_change_of_gateway_only_the_relays_pull_from_the_station() {
    let (mut consortium, mut realm, relays) = start_relayed_realm().await;
    let change_gateways = async {
        for node_index in [1, 0].into_iter().cycle() {
            consortium.commit_posts(&mut realm, 0, 1);
            consortium.wait_for_head(&realm, &MEMBERS).await;
            consortium.block_links(0, &MEMBERS);
            consortium.change_gateway(0, node_index);
            let count_pages = || consortium.get_gateway(0).get_counters().history_pages_served;
            let count_before = count_pages();
            consortium.commit_posts(&mut realm, 0, 1);
            consortium.block_links(0, &[]);
            consortium.wait_for_head(&realm, &MEMBERS).await;
            if count_pages() - count_before == relays.len() as u64 {
                return;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, change_gateways).await.expect("no target pulls from the station");
}

/// A follower forgets an idle realm after 5 s, so an attempt that takes longer is repeated.
#[tokio::test]
async fn a_new_gateway_has_its_tree_before_it_publishes_and_serves_only_its_relays() {
    let change_gateway = async {
        loop {
            let (mut consortium, mut realm, relays) = start_relayed_realm().await;
            let (station, root) = (&consortium.organizations[0], realm.get_root_circle());
            let sign_post = |_| {
                realm
                    .build_event(&station.person, root, Action::MessagePost)
                    .sign(&station.person.key)
            };
            let entries = station.keys.admit_events((0..8).map(sign_post).collect());
            assert!(realm.commit_entries(entries).iter().all(Result::is_ok));
            consortium.commit_at_station(&mut realm, 0);
            consortium.wait_for_head(&realm, &MEMBERS).await;
            consortium.block_links(0, &MEMBERS);
            consortium.change_gateway(0, 1);
            consortium.block_links(0, &[]);
            let mut served_count = 0;
            for member in MEMBERS {
                consortium.connect_all(&[0, member]).await;
                let page = PageRequest {
                    realm: realm.id,
                    first_number: 0,
                    last_number: 0,
                    max_bytes: 1 << 20,
                };
                let response = consortium.send_request(member, 0, &Request::History(page)).await;
                served_count += usize::from(matches!(response, Response::History(_)));
            }
            if served_count == relays.len() {
                return;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, change_gateway).await.expect("the relays' targets are refused");
}

#[tokio::test]
async fn a_member_that_a_busy_station_refuses_catches_up_from_other_members() {
    let mut consortium = Consortium::start(&[1; 5]);
    let mut realm = consortium.create_realm(0, &[1, 2, 3, 4]);
    consortium.connect_all(&[0, 1, 2, 3, 4]).await;
    consortium.wait_for_head(&realm, &[1, 2, 3, 4]).await;
    consortium.block_links(4, &[0, 1, 2, 3]);
    consortium.commit_posts(&mut realm, 0, 40);
    consortium.wait_for_head(&realm, &[1, 2, 3]).await;

    let page =
        PageRequest { realm: realm.id, first_number: 0, last_number: 0, max_bytes: MAX_PAGE_BYTES };
    let occupy_slots = async || {
        for member in [1, 2, 3] {
            let response = consortium.send_request(member, 0, &Request::History(page)).await;
            assert!(matches!(response, Response::History(_) | Response::Unavailable));
        }
    };
    occupy_slots().await;
    consortium.block_links(4, &[]);
    tokio::select! {
        () = consortium.wait_for_head(&realm, &[4]) => {}
        () = async { loop { occupy_slots().await } } => {}
    }
    assert!(consortium.get_gateway(0).get_counters().history_requests_refused > 0);
}

/// A recovery needs the report of each node, so no other source can replace one that refuses.
#[tokio::test]
async fn a_busy_node_serves_a_station_the_commits_that_it_has_certified() {
    let mut consortium = Consortium::start(&[1; 6]);
    let mut realm = consortium.create_realm(0, &[1, 2, 3, 4, 5]);
    consortium.connect_all(&[0, 1, 2, 3, 4, 5]).await;
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1, 2, 3, 4, 5]).await;
    let is_served = async |caller, number| {
        let request = Request::History(PageRequest::for_commit(realm.id, number, MAX_PAGE_BYTES));
        matches!(consortium.send_request(caller, 1, &request).await, Response::History(_))
    };

    // A slot lasts for 1 s, so a round counts only if the last member is still refused.
    let request_while_busy = async {
        for number in [0, 1].into_iter().cycle() {
            for member in [2, 3, 4] {
                is_served(member, number).await;
            }
            assert!(is_served(0, number).await, "the station was refused commit {number}");
            if !is_served(5, number).await {
                return;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, request_while_busy).await.expect("the slots are occupied");
}

#[tokio::test]
async fn a_realm_above_its_byte_limit_reaches_every_member_through_three_levels() {
    let (consortium, mut realm, _) = start_realm_with_byte_limit(1).await;
    let count_copies = || consortium.get_gateway(0).get_counters().live_events_sent;
    let commit_until_two_copies_suffice = async {
        loop {
            let count_before = count_copies();
            consortium.commit_posts(&mut realm, 0, 1);
            consortium.wait_for_head(&realm, &MEMBERS).await;
            if count_copies() - count_before == 2 {
                return;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, commit_until_two_copies_suffice).await.expect("a level is added");
}

#[tokio::test]
async fn a_probe_waits_for_its_commit_unless_the_relay_is_far_behind() {
    let mut consortium = Consortium::start(&[1, 1]);
    let realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let send_probe = async |lag: u64| {
        let head =
            CommitReference { realm: realm.id, number: realm.get_head().header.number + lag };
        let request = Request::Evidence(vec![EvidenceRequest::new(EvidenceId::ZERO, Some(head))]);
        consortium.send_request(0, 1, &request).await
    };

    let start_time = std::time::Instant::now();
    assert_eq!(send_probe(1).await, Response::Evidence(Vec::new()));
    assert!(start_time.elapsed().as_millis() >= 500);
    assert_eq!(send_probe(1_000).await, Response::Unavailable);
}
