//! Organization links and the tick.

use std::time::Duration;

use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{LinkFaults, LinkRule, PeerSelector};

use crate::support::*;

#[tokio::test]
async fn link_follows_the_gateway() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 3);
    let link = get_organization_link(&beta[0]);
    for (term, gateway) in [(2, 2), (3, 1), (4, 0)] {
        beta.iter().for_each(|node| node.set_gateway(None, term));
        wait_until("the link is down", || alpha[0].get_session(link).is_none()).await;
        beta.iter().for_each(|node| node.set_gateway(Some(gateway), term));
        assert_eq!(connect_stable(&alpha[0], link).await.peer().index, gateway);
    }

    beta[0].shutdown();
    wait_until("the link is down", || alpha[0].get_session(link).is_none()).await;
    beta[1..].iter().for_each(|node| node.set_gateway(Some(2), 5));
    assert_eq!(connect_stable(&alpha[0], link).await.peer().index, 2);
}

#[tokio::test]
async fn peer_dials_an_announced_successor_before_the_handover() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 3);
    let link = get_organization_link(&beta[0]);
    let old_session = connect_stable(&alpha[0], link).await;
    assert!(!beta[1].announce_successor(2), "a follower has no organization session");
    assert!(beta[0].announce_successor(2));
    old_session.call(CHANNEL, b"", TIMEOUT).await.unwrap();

    // The old session stays open and the successor maintains no link, so only the notice causes a dial.
    beta[2].set_gateway(Some(2), 2);
    wait_until("the successor is connected", || {
        alpha[0].get_session(link).is_some_and(|session| session.peer().index == 2)
    })
    .await;
    assert!(old_session.is_closed());
}

#[tokio::test]
async fn wrong_successor_notice_keeps_the_link_usable() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 4);
    let link = get_organization_link(&beta[0]);
    let rule = LinkRule::block(PeerSelector::All);
    beta[3].set_faults(LinkFaults { rules: vec![rule], ..LinkFaults::default() });
    // The notice names a node that loses the election, an unknown one, a silent one, and the sender.
    for (term, (gateway, announced, successor)) in
        (2..).zip([(0, 2, 1), (1, 99, 2), (2, 3, 0), (0, 0, 1)])
    {
        let session = connect_stable(&alpha[0], link).await;
        assert_eq!(session.peer().index, gateway);
        assert!(beta[usize::from(gateway)].announce_successor(announced));
        session.call(CHANNEL, b"", TIMEOUT).await.unwrap();
        beta.iter().for_each(|node| node.set_gateway(Some(successor), term));
    }
    assert_eq!(connect_stable(&alpha[0], link).await.peer().index, 1);
}

#[tokio::test]
async fn gateway_of_a_later_term_replaces_a_stale_one() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 2);
    let link = get_organization_link(&alpha[0]);
    let stale = connect_stable(&beta[0], link).await;
    beta[1].set_gateway(Some(1), 2);
    let current = connect_stable(&beta[1], link).await;
    wait_until("the stale gateway is refused", || {
        let mut errors = beta[0].list_links().into_iter().filter_map(|status| status.last_error);
        errors.any(|error| error.contains("later term"))
    })
    .await;
    assert!(stale.is_closed() && !current.is_closed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_dials_leave_one_connection_per_pair() {
    let network = TestNetwork::new();
    let start_node = |index| start_organization(&network, &format!("org-{index}"), 1).0.remove(0);
    let nodes: Vec<_> = (0..8).map(start_node).collect();
    let pairs = nodes.iter().flat_map(|node| nodes.iter().map(move |peer| (node, peer)));
    let pairs: Vec<_> =
        pairs.filter(|(node, peer)| node.local_node() != peer.local_node()).collect();
    let dials = pairs.iter().map(|(node, peer)| connect_stable(node, get_organization_link(peer)));
    futures::future::join_all(dials).await;
    wait_until("each pair has one session", || {
        pairs.iter().all(|(node, peer)| {
            let link = get_organization_link(peer);
            node.list_sessions().iter().filter(|session| session.link() == link).count() == 1
        })
    })
    .await;
}

#[tokio::test]
async fn frames_arrive_in_order_while_pacing_starts_and_ends() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, recorders) = start_organization(&network, "beta", 1);
    let session = connect_stable(&alpha[0], get_organization_link(&beta[0])).await;
    let delay = LinkRule { delay_ms: 20.0, ..LinkRule::default() };
    alpha[0].set_faults(LinkFaults { rules: vec![delay], ..LinkFaults::default() });
    let (mut expected, nodes) = (Vec::new(), [&alpha[0], &beta[0]]);

    while !nodes.iter().all(|node| node.ticker().is_paced()) {
        assert!(expected.len() < 10_000, "the load has not started the pacing");
        expected.push(vec![expected.len() as u8; 16 << 10]);
        session.send(CHANNEL, &expected[expected.len() - 1]).unwrap();
        // The receiver measures its round trip only when it sends too.
        beta[0].send(get_organization_link(&alpha[0]), CHANNEL, b"reply").unwrap();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    // One frame fills the socket, and one may wait for longer than the pacing lasts.
    expected.extend([vec![1; 12 << 20], vec![2]]);
    session.send(CHANNEL, &expected[expected.len() - 2]).unwrap();
    session.wait_until_queue_below(1).await.unwrap();
    session.send_lazily(CHANNEL, &[2], Duration::from_secs(3600)).unwrap();

    wait_until("all frames arrive", || recorders[0].list_payloads().len() == expected.len()).await;
    assert!(recorders[0].list_payloads() == expected);
    wait_until("the pacing ends", || !nodes.iter().any(|node| node.ticker().is_paced())).await;
    session.send(CHANNEL, b"idle").unwrap();
    wait_until("a later frame arrives", || recorders[0].list_payloads().len() > expected.len())
        .await;
}

#[tokio::test]
async fn node_is_dialed_again_after_a_failed_attempt() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 1);
    beta[0].set_gateway(None, 2);
    alpha[0].maintain_link(beta[0].local_node().organization);
    wait_until("the first attempt fails", || alpha[0].list_links()[0].last_error.is_some()).await;
    beta[0].set_gateway(Some(0), 2);
    connect_stable(&alpha[0], get_organization_link(&beta[0])).await;
}
