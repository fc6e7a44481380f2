//! Calls whose timeout excludes the time on the link.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{
    Channel, Frame, LinkFaults, PeerSelector, Priority, Session, Transport, TransportError,
};

use crate::support::*;

const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns two gateways, and the first one's session with the second.
async fn connect_gateways(network: &TestNetwork) -> ([Transport; 2], Session) {
    let nodes = ["alpha", "beta"].map(|name| start_organization(network, name, 1).0.remove(0));
    let session = connect_stable(&nodes[0], get_organization_link(&nodes[1])).await;
    (nodes, session)
}

#[tokio::test]
async fn large_frames_and_those_behind_them_outlast_the_timeout_in_both_directions() {
    let run_calls = async |slow_index: usize| {
        let network = TestNetwork::new();
        let (nodes, session) = connect_gateways(&network).await;
        let faults = LinkFaults { egress_bytes_per_second: Some(200_000), ..Default::default() };
        nodes[slow_index].set_faults(faults);
        let payloads = [vec![1; 1 << 20], vec![2]];
        let call =
            |payload: &Vec<u8>| session.call_with_idle_timeout(CHANNEL, payload, IDLE_TIMEOUT);
        let responses = join_all(payloads.iter().map(call)).await;
        let lengths = Vec::from_iter(responses.into_iter().map(|result| result.map(|it| it.len())));
        assert_eq!(lengths, [Ok(1 << 20), Ok(1)], "slow_index is {slow_index}");
    };
    tokio::join!(run_calls(0), run_calls(1));
}

#[tokio::test]
async fn unanswered_request_times_out_while_other_frames_arrive() {
    const SILENT_CHANNEL: Channel = Channel::new(62, Priority::Normal);
    let network = TestNetwork::new();
    let (nodes, session) = connect_gateways(&network).await;
    let held_frames = Mutex::new(Vec::new());
    let hold_frames = move |_: &Session, frames: Vec<Frame>| held_frames.lock().extend(frames);
    nodes[1].register(SILENT_CHANNEL, Arc::new(hold_frames));
    let send_traffic = async {
        loop {
            session.call(CHANNEL, &[0; 10_000], TIMEOUT).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let call = session.call_with_idle_timeout(SILENT_CHANNEL, b"", IDLE_TIMEOUT);
    tokio::select! {
        result = tokio::time::timeout(TIMEOUT, call) => {
            assert_eq!(result, Ok(Err(TransportError::Timeout(IDLE_TIMEOUT))));
        }
        () = send_traffic => {}
    }
}

#[tokio::test]
async fn call_times_out_if_the_peer_sends_only_keepalives() {
    let network = TestNetwork::new();
    let (nodes, session) = connect_gateways(&network).await;
    nodes[1].get_session(get_organization_link(&nodes[0])).unwrap().set_reading_paused(true);
    let call = session.call_with_idle_timeout(CHANNEL, b"", IDLE_TIMEOUT);
    let result = tokio::time::timeout(TIMEOUT, call).await.unwrap();
    assert_eq!(result, Err(TransportError::Timeout(IDLE_TIMEOUT)));
}

#[tokio::test]
async fn only_a_peer_that_answers_no_probe_is_silent() {
    let network = TestNetwork::new();
    let (nodes, session) = connect_gateways(&network).await;
    let mut silence = std::pin::pin!(session.wait_until_silent(IDLE_TIMEOUT));
    tokio::select! {
        biased;
        () = tokio::time::sleep(IDLE_TIMEOUT * 3 / 2) => {}
        () = &mut silence => panic!("an idle peer counts as silent"),
    }
    nodes[1].set_faults(LinkFaults::block(PeerSelector::All));
    tokio::time::timeout(TIMEOUT, silence).await.unwrap();
}

#[tokio::test]
async fn stall_of_the_own_node_is_not_silence() {
    const DURATION: Duration = Duration::from_millis(160);
    let network = TestNetwork::new();
    let (_nodes, session) = connect_gateways(&network).await;
    // Both nodes run on this thread, so each turn of its runtime outlasts `DURATION`.
    let stall_runtime = async {
        for _ in 0..10 {
            std::thread::sleep(DURATION);
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        () = session.wait_until_silent(DURATION) => panic!("a stall counts as silence"),
        () = stall_runtime => {}
    }
}
