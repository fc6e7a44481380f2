//! Organization links and the flush tick.

use std::sync::Arc;

use parking_lot::Mutex;
use realmlog_transport::testing::TestNetwork;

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
async fn frames_of_a_flush_hook_leave_on_the_same_tick() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, recorders) = start_organization(&network, "beta", 1);
    let session = connect_stable(&alpha[0], get_organization_link(&beta[0])).await;
    let pending = Arc::new(Mutex::new(vec![b"first", b"other"]));
    alpha[0].add_flush_hook(move || {
        pending.lock().drain(..).for_each(|payload| session.send(CHANNEL, payload).unwrap());
    });
    let tick_count = alpha[0].get_counters().flush_ticks;
    alpha[0].request_flush();
    wait_until("both frames arrive", || recorders[0].list_payloads().len() == 2).await;
    assert_eq!(alpha[0].get_counters().flush_ticks, tick_count + 1);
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
