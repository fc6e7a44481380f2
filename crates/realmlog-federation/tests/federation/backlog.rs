//! Which node of a station serves the backlog of an outage.

use std::time::Duration;

use realmlog_federation::wire::{PageRequest, REQUEST_CHANNEL, Request, Response};
use realmlog_protocol::{decode, encode};
use realmlog_transport::{Link, LinkFaults, PeerSelector};

use crate::support::{Consortium, TIMEOUT, wait_until};

/// Only all the realms together lack enough events for a bulk connection.
const REALM_COUNT: usize = 24;
const POSTS_PER_REALM: usize = 50;

#[tokio::test]
async fn followers_serve_many_small_gaps_and_the_commits_that_follow_a_long_outage() {
    let mut consortium = Consortium::start(&[3, 1]);
    let mut realms = Vec::from_iter((0..REALM_COUNT).map(|_| consortium.create_realm(0, &[1])));
    for realm in &realms {
        consortium.wait_for_head(realm, &[1]).await;
    }
    let get_counters = |index: usize| consortium.organizations[0].nodes[index].get_counters();
    consortium.block_links(1, &[0]);
    tokio::time::sleep(Duration::from_secs(9)).await;
    realms.iter_mut().for_each(|realm| _ = consortium.commit_posts(realm, 0, POSTS_PER_REALM));
    tokio::time::sleep(Duration::from_millis(100)).await;
    let initial_counters = get_counters(0);

    // The followers connect first, because a late dial would be hedged with one to the gateway.
    let (member, station) = (&consortium.get_gateway(1).transport, &consortium.organizations[0]);
    let gateway = station.nodes[0].transport.local_node();
    member.set_faults(LinkFaults::block(PeerSelector::Nodes(vec![gateway])));
    for follower in &station.nodes[1..] {
        member.connect(Link::Bulk(follower.transport.local_node()), TIMEOUT).await.unwrap();
    }
    consortium.block_links(1, &[]);
    wait_until("the member asks for an offload", || get_counters(0).stream_offloads == 1).await;
    consortium.commit_posts(&mut realms[0], 0, 1);
    for realm in &realms {
        consortium.wait_for_head(realm, &[1]).await;
    }

    assert_eq!(get_counters(0).history_pages_served, initial_counters.history_pages_served);
    assert_eq!(get_counters(0).live_events_sent, initial_counters.live_events_sent);
}

#[tokio::test]
async fn a_follower_waits_for_a_commit_that_it_has_not_applied() {
    let mut consortium = Consortium::start(&[3, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let follower = Link::Bulk(consortium.organizations[0].nodes[1].transport.local_node());
    let session = consortium.get_gateway(1).transport.connect(follower, TIMEOUT).await.unwrap();
    let number = realm.get_head().header.number + 1;
    let request = PageRequest {
        realm: realm.id,
        first_number: number,
        last_number: number,
        max_bytes: 1 << 16,
    };

    let response = session.call(REQUEST_CHANNEL, &encode(&Request::History(request)), TIMEOUT);
    tokio::time::sleep(Duration::from_millis(100)).await;
    consortium.commit_posts(&mut realm, 0, 1);

    assert!(matches!(decode(&response.await.unwrap()), Ok(Response::History(_))));
}
