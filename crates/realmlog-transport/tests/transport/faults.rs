//! Injected link faults and dead-peer detection.

use std::time::{Duration, Instant};

use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{Link, LinkFaults, LinkRule, PeerSelector, TransportError};

use crate::support::*;

#[tokio::test]
async fn delay_and_bandwidth_limits_are_lower_bounds() {
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 1);
    let (beta, _) = start_organization(&network, "beta", 1);
    let session = connect_stable(&alpha[0], get_organization_link(&beta[0])).await;
    let delay_rule = LinkRule { delay_ms: 150.0, jitter_ms: 5.0, ..LinkRule::default() };
    for faults in [
        LinkFaults { rules: vec![delay_rule], ..LinkFaults::default() },
        LinkFaults { egress_bytes_per_second: Some(1_000_000), ..LinkFaults::default() },
        LinkFaults { ingress_bytes_per_second: Some(1_000_000), ..LinkFaults::default() },
    ] {
        alpha[0].set_faults(faults.clone());
        let started_at = Instant::now();
        let response = session.call(CHANNEL, &[1; 200_000], TIMEOUT).await.unwrap();
        assert_eq!(response.len(), 200_000);
        assert!(started_at.elapsed() >= Duration::from_millis(150), "{faults:?}");
    }
}

#[tokio::test]
async fn one_way_block_holds_frames_until_it_is_lifted() {
    let network = TestNetwork::new();
    let (nodes, recorders) = start_organization(&network, "alpha", 2);
    let session = connect_stable(&nodes[0], Link::Sibling(1)).await;
    let rule = LinkRule { block_outbound: true, ..LinkRule::default() };
    nodes[0].set_faults(LinkFaults { rules: vec![rule], ..LinkFaults::default() });
    session.send(CHANNEL, b"held").unwrap();
    nodes[1].send(Link::Sibling(0), CHANNEL, b"passes").unwrap();
    wait_until("the open direction delivers", || !recorders[0].list_payloads().is_empty()).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(recorders[1].list_payloads().is_empty());
    nodes[0].set_faults(LinkFaults::default());
    wait_until("the held frame arrives", || recorders[1].list_payloads() == [&b"held"[..]]).await;
}

#[tokio::test]
async fn blocked_peer_is_detected_and_reconnected() {
    let network = TestNetwork::new();
    let (nodes, _) = start_organization(&network, "alpha", 3);
    let blocked = connect_stable(&nodes[0], Link::Sibling(1)).await;
    let healthy = connect_stable(&nodes[0], Link::Sibling(2)).await;
    nodes[1].set_faults(LinkFaults::block(PeerSelector::Nodes(vec![nodes[0].local_node()])));
    healthy.send(CHANNEL, b"one-way traffic is acknowledged by a keepalive").unwrap();
    assert_eq!(blocked.call(CHANNEL, b"", TIMEOUT).await, Err(TransportError::SessionClosed));
    assert!(nodes[0].connect(Link::Sibling(1), Duration::from_secs(1)).await.is_err());
    assert!(!healthy.is_closed());
    nodes[1].set_faults(LinkFaults::default());
    assert_ne!(connect_stable(&nodes[0], Link::Sibling(1)).await.id(), blocked.id());
}
