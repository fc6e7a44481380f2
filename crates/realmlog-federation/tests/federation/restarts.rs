//! When a restarted node may serve reads of its mirror.

use std::time::{Duration, Instant};

use realmlog_federation::RealmCondition;
use realmlog_federation::wire::{
    AnnouncedHead, CommitReference, HeadsKind, Message, Request, Response, STREAM_CHANNEL,
};
use realmlog_protocol::{RealmId, encode};
use realmlog_transport::Link;

use crate::support::*;

/// After this time a node no longer waits for a source to connect.
const LISTING_TIMEOUT: Duration = Duration::from_millis(2_500);

async fn wait_until_readable(node: &Node, realm: Option<&RealmId>) {
    let wait = async { while node.federation.wait_for_initial_heads(realm).await.is_err() {} };
    tokio::time::timeout(TIMEOUT, wait).await.unwrap();
}

#[tokio::test]
async fn empty_mirror_is_readable_only_at_the_head_of_its_sibling_or_station() {
    for node_count in [1, 2] {
        let mut consortium = Consortium::start(&[1, node_count]);
        let mut realm = consortium.create_realm(0, &[1]);
        consortium.commit_posts(&mut realm, 0, 100);
        consortium.wait_for_head(&realm, &[1]).await;
        for selection in [Some(&realm.id), None] {
            let started_at = Instant::now();
            consortium.restart_node(1, 0, false).await;

            let node = consortium.get_gateway(1);
            wait_until_readable(node, selection).await;

            let is_at_head = node.get_head_hash(&realm) == Some(realm.get_head().hash);
            assert!(is_at_head || started_at.elapsed() >= LISTING_TIMEOUT);
        }
    }
}

#[tokio::test]
async fn neither_an_unreachable_source_nor_a_false_head_blocks_reads() {
    for node_count in [1, 2] {
        let mut consortium = Consortium::start(&[1, node_count, 1]);
        let realm = consortium.create_realm(0, &[1, 2]);
        consortium.wait_for_head(&realm, &[1, 2]).await;
        consortium.organizations[0].nodes.clear();
        consortium.organizations[1].nodes.truncate(1);
        consortium.restart_node(1, 0, true).await;
        let heads = vec![AnnouncedHead {
            realm: realm.id,
            number: 1_000,
            state_digest: None,
            event_count: 0,
        }];
        consortium.connect_all(&[1, 2]).await;
        consortium.send_message(2, 1, &Message::Heads { kind: HeadsKind::Changed, heads }).await;

        for selection in [Some(&realm.id), None] {
            wait_until_readable(consortium.get_gateway(1), selection).await;
        }
    }
}

#[tokio::test]
async fn a_sibling_that_cannot_serve_an_unknown_realm_does_not_block_its_station() {
    let mut consortium = Consortium::start(&[1, 2]);
    consortium.block_links(0, &[1]);
    let realm = consortium.create_realm(0, &[1]);
    let follower = &consortium.organizations[1].nodes[1].transport;
    let get_session = || follower.get_session(Link::Sibling(0));
    wait_until("the siblings are connected", || get_session().is_some()).await;
    let head = AnnouncedHead { realm: realm.id, number: 0, state_digest: None, event_count: 1 };
    let message = Message::Heads { kind: HeadsKind::Changed, heads: vec![head] };
    get_session().unwrap().send(STREAM_CHANNEL, &encode(&message)).unwrap();
    let is_catching_up = || {
        let condition = consortium.get_gateway(1).get_condition(&realm);
        matches!(condition, Some(RealmCondition::CatchingUp { .. }))
    };
    wait_until("the gateway pulls from its sibling", is_catching_up).await;

    consortium.block_links(0, &[]);

    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_node_names_the_hash_of_a_commit_only_to_an_entitled_organization() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let (number, hash) = (realm.get_head().header.number, realm.get_head().hash);
    let request = Request::CommitHash(CommitReference { realm: realm.id, number });

    assert_eq!(consortium.send_request(0, 1, &request).await, Response::CommitHash(hash));
    assert_eq!(consortium.send_request(2, 1, &request).await, Response::NotFound);
}

#[tokio::test]
async fn a_gateway_reports_no_heads_to_a_station_while_a_sibling_has_later_commits() {
    let mut consortium = Consortium::start(&[1, 2]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let number = consortium.get_gateway(1).get_head_number(&realm).unwrap() + 1;
    let head = AnnouncedHead { realm: realm.id, number, state_digest: None, event_count: 0 };
    let message = Message::Heads { kind: HeadsKind::Changed, heads: vec![head] };
    let follower = &consortium.organizations[1].nodes[1].transport;
    let announce_head = || {
        let session = follower.get_session(Link::Sibling(0));
        session.is_some_and(|session| session.send(STREAM_CHANNEL, &encode(&message)).is_ok())
            && consortium.get_gateway(1).federation.list_lagging_realms().contains(&realm.id)
    };
    wait_until("the gateway lags behind its sibling", announce_head).await;

    let response = consortium.send_request(0, 1, &Request::MirroredHeads).await;

    assert_eq!(response, Response::Unavailable);
    consortium.commit_posts(&mut realm, 0, 1);
    consortium.wait_for_head(&realm, &[1]).await;
    wait_until_readable(consortium.get_gateway(1), None).await;
    let response = consortium.send_request(0, 1, &Request::MirroredHeads).await;
    assert_eq!(response, Response::MirroredHeads(vec![(realm.id, number)]));
}

#[tokio::test]
async fn history_requests_find_the_head_of_a_station() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let member = consortium.get_gateway(1);
    let old_head = member.ledgers.get_head(&realm.id).unwrap();
    for post_count in [0, 1, 1, 4, 23] {
        consortium.commit_posts(&mut realm, 0, post_count);
        let station_head = consortium.get_gateway(0).ledgers.get_head(&realm.id).unwrap();

        let commit_count =
            realmlog_federation::probe_commit_count(&member.transport, old_head).await;

        assert_eq!(commit_count, Some(station_head.number + 1));
    }
}
