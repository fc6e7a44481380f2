//! Ordering, requests, bounds and session events.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{Channel, Link, MAX_FRAME_BYTES, Priority, TransportError};

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frames_of_all_sizes_arrive_in_order() {
    let network = TestNetwork::new();
    let (nodes, recorders) = start_organization(&network, "alpha", 2);
    let session = connect_stable(&nodes[0], Link::Sibling(1)).await;
    let mut expected: Vec<Bytes> =
        (0..3000usize).map(|index| vec![index as u8; index * 7 % 20_000].into()).collect();
    expected.insert(100, vec![7; MAX_FRAME_BYTES].into());
    for payload in &expected {
        session.wait_until_queue_below(1 << 20).await.unwrap();
        session.send(CHANNEL, payload).unwrap();
    }
    assert_eq!(session.call(CHANNEL, b"last", TIMEOUT).await.unwrap(), &b"last"[..]);
    assert!(recorders[1].list_payloads() == expected);
    assert!(nodes[0].get_counters().sibling_sent_bytes > MAX_FRAME_BYTES as u64);
    assert_eq!(nodes[0].get_counters().egress_bytes, 0);
}

#[tokio::test]
async fn queue_is_bounded_while_the_receiver_is_paused() {
    let network = TestNetwork::new();
    let (nodes, recorders) = start_organization(&network, "alpha", 2);
    let session = connect_stable(&nodes[0], Link::Sibling(1)).await;
    let oversized = session.send(CHANNEL, &vec![0; MAX_FRAME_BYTES + 1]);
    assert!(matches!(oversized, Err(TransportError::FrameTooLarge { .. })));

    let receiver = nodes[1].get_session(Link::Sibling(0)).unwrap();
    receiver.set_reading_paused(true);
    let mut sent_count = 0;
    while session.send(CHANNEL, &vec![0; 1 << 20]).is_ok() {
        sent_count += 1;
        assert!(sent_count < 100, "the queue accepted {sent_count} MiB");
        tokio::task::yield_now().await;
    }
    assert!(recorders[1].list_payloads().is_empty());
    session.send(CHANNEL.with_priority(Priority::High), b"urgent").unwrap();
    let early_wait = tokio::time::timeout(Duration::from_millis(50), session.wait_until_sent());
    assert!(early_wait.await.is_err(), "frames count as sent while the receiver is paused");
    receiver.set_reading_paused(false);
    session.wait_until_sent().await.unwrap();
    assert_eq!(session.queued_bytes(), 0);
    wait_until("all frames arrive", || recorders[1].list_payloads().len() == sent_count + 1).await;
    assert_ne!(recorders[1].list_payloads()[sent_count].len(), b"urgent".len());
}

#[tokio::test]
async fn restarted_sibling_gets_a_new_session_after_the_old_one_is_down() {
    let network = TestNetwork::new();
    let (nodes, recorders) = start_organization(&network, "alpha", 2);
    let old = connect_stable(&nodes[0], Link::Sibling(1)).await;
    nodes[1].get_session(Link::Sibling(0)).unwrap().set_reading_paused(true);
    let pending = old.call(CHANNEL, b"unanswered", TIMEOUT);
    start_nodes(&network, &[network.recreate(&nodes[1])]);
    assert_eq!(pending.await, Err(TransportError::SessionClosed));

    let new = connect_stable(&nodes[0], Link::Sibling(1)).await;
    let events = recorders[0].list_events();
    assert_eq!(events.last(), Some(&Event::Up(new.id())));
    assert!(events.contains(&Event::Down(old.id())));
    for pair in events.chunks_exact(2) {
        assert!(matches!(pair, [Event::Up(up), Event::Down(down)] if up == down), "{events:?}");
    }
}

#[tokio::test]
async fn internal_channel_is_unreachable_from_another_organization() {
    const INTERNAL: Channel = Channel::new(9, Priority::High);
    let network = TestNetwork::new();
    let (alpha, _) = start_organization(&network, "alpha", 2);
    let (beta, _) = start_organization(&network, "beta", 1);
    alpha[0].register_internal(INTERNAL, Arc::new(Recorder::default()));
    let bulk_link = Link::Bulk(alpha[0].local_node());
    assert_eq!(alpha[1].call(bulk_link, INTERNAL, b"vote", TIMEOUT).await.unwrap(), &b"vote"[..]);
    for link in [bulk_link, get_organization_link(&alpha[0])] {
        let response = beta[0].call(link, INTERNAL, b"vote", TIMEOUT).await;
        assert_eq!(response, Err(TransportError::NoResponse));
    }
}

#[tokio::test]
#[should_panic(expected = "channel 9 has no entry in peer_limits.rs")]
async fn channel_without_limits_cannot_be_opened_to_other_organizations() {
    let nodes = TestNetwork::new().add_generated_organization("alpha", 1);
    nodes[0].register(Channel::new(9, Priority::High), Arc::new(Recorder::default()));
}
