//! Peers and siblings that speak only `realmlog/2`.

use std::sync::Arc;
use std::time::Duration;

use realmlog_transport::testing::{TestNetwork, answer_release_probes};
use realmlog_transport::{
    Channel, Frame, Link, Priority, ProtocolVersion, Session, Transport, UPGRADE_MESSAGE,
};

use crate::support::*;

const TIME_CHANNEL: Channel = Channel::new(40, Priority::Normal);

/// Returns a current node, and an unstarted peer or sibling that offers only `realmlog/2`.
fn add_nodes(network: &TestNetwork, is_sibling: bool) -> (Transport, Transport) {
    let mut nodes = network.add_generated_organization("alpha", 1 + u16::from(is_sibling));
    if !is_sibling {
        nodes.extend(network.add_generated_organization("beta", 1));
    }
    (nodes[0].clone(), network.recreate_with_protocol(&nodes[1], ProtocolVersion::V2))
}

fn get_link(source: &Transport, target: &Transport) -> Link {
    match source.local_node().organization == target.local_node().organization {
        true => Link::Sibling(target.local_node().index),
        false => get_organization_link(target),
    }
}

#[tokio::test]
async fn release_before_0_3_0_is_refused_until_it_is_upgraded() {
    for is_sibling in [false, true] {
        let network = TestNetwork::new();
        let (current, old) = add_nodes(&network, is_sibling);
        let recorders = start_nodes(&network, &[current.clone(), old.clone()]);
        let has_refusal = |node: &Transport| {
            let mut errors = node.list_links().into_iter().filter_map(|link| link.last_error);
            errors.any(|error| error.contains(UPGRADE_MESSAGE))
        };

        wait_until("both ends report the refusal", || {
            let _ = current.send(get_link(&current, &old), CHANNEL, b"from the current node");
            let _ = old.send(get_link(&old, &current), CHANNEL, b"from the old node");
            has_refusal(&current) && has_refusal(&old)
        })
        .await;

        assert!(current.needs_upgrade(old.local_node()));
        assert!(recorders.iter().all(|recorder| recorder.list_payloads().is_empty()));
        let upgraded = network.recreate(&old);
        start_nodes(&network, std::slice::from_ref(&upgraded));
        let session = connect_stable(&current, get_link(&current, &upgraded)).await;
        assert_eq!(session.protocol_version(), ProtocolVersion::V4);
        assert!(!current.needs_upgrade(old.local_node()));
    }
}

#[tokio::test]
async fn release_0_3_0_is_accepted_in_both_directions() {
    for is_sibling in [false, true] {
        let network = TestNetwork::new();
        let (current, previous) = add_nodes(&network, is_sibling);
        answer_release_probes(&previous);
        start_nodes(&network, &[current.clone(), previous.clone()]);

        for (source, target) in [(&current, &previous), (&previous, &current)] {
            for link in [get_link(source, target), Link::Bulk(target.local_node())] {
                let session = connect_stable(source, link).await;
                assert_eq!(session.protocol_version(), ProtocolVersion::V2);
            }
        }
    }
}

#[tokio::test]
async fn late_or_missing_response_refuses_nothing_and_loses_no_frame() {
    let network = TestNetwork::new();
    let (current, previous) = add_nodes(&network, false);
    let (sender, mut probes) = tokio::sync::mpsc::unbounded_channel();
    let hold_probes = move |_: &Session, frames: Vec<Frame>| {
        frames.into_iter().for_each(|frame| sender.send(frame.responder.unwrap()).unwrap());
    };
    previous.register(TIME_CHANNEL, Arc::new(hold_probes));
    let recorders = start_nodes(&network, &[current.clone(), previous.clone()]);
    let link = Link::Bulk(current.local_node());
    let closed_session = previous.connect(link, TIMEOUT).await.unwrap();
    let _unanswered_probe = probes.recv().await.unwrap();
    closed_session.close();

    let session = previous.connect(link, TIMEOUT).await.unwrap();
    let probe = probes.recv().await.unwrap();
    // This outlasts the 6 s after which a session without a sign of life closes.
    let payloads = Vec::from_iter((0..16u8).map(|number| vec![number]));
    for payload in &payloads {
        session.send(CHANNEL, payload).unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    assert!(recorders[0].list_payloads().is_empty());
    probe.respond(&[0]);

    wait_until("the held frames arrive", || recorders[0].list_payloads() == payloads).await;
    assert!(!current.needs_upgrade(previous.local_node()));
}

#[tokio::test]
async fn frames_before_the_response_are_bounded() {
    let network = TestNetwork::new();
    let (current, previous) = add_nodes(&network, false);
    let ignore_probes = |_: &Session, frames: Vec<Frame>| std::mem::forget(frames);
    previous.register(TIME_CHANNEL, Arc::new(ignore_probes));
    let recorders = start_nodes(&network, &[current.clone(), previous.clone()]);
    let session = previous.connect(Link::Bulk(current.local_node()), TIMEOUT).await.unwrap();

    wait_until("the session closes", || {
        let _ = session.send(CHANNEL, &[0; 64 << 10]);
        session.is_closed()
    })
    .await;

    assert!(recorders[0].list_payloads().is_empty());
    assert!(!current.needs_upgrade(previous.local_node()));
}
