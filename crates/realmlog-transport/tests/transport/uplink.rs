//! The measurement of the own link's queuing delay.

use std::time::Duration;

use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{LinkFaults, Session, Transport, UplinkMonitor};

use crate::support::*;

/// A limited link needs about 50 s for the frames of one session.
const LIMITED_BYTES_PER_SECOND: Option<u64> = Some(200_000);
const LONG_DELAY: Duration = Duration::from_secs(1);

/// Returns a sender, its receivers and its sessions with them.
async fn connect_receivers(
    network: &TestNetwork,
    receiver_count: usize,
) -> (Transport, Vec<Transport>, Vec<Session>) {
    let start_node = |index| start_organization(network, &format!("org{index}"), 1).0.remove(0);
    let (sender, receivers) = (start_node(0), Vec::from_iter((1..=receiver_count).map(start_node)));
    let connections = receivers.iter().map(|it| connect_stable(&sender, get_organization_link(it)));
    let sessions = futures::future::join_all(connections).await;
    (sender, receivers, sessions)
}

fn queue_frames(sessions: &[Session]) {
    sessions.iter().for_each(|session| session.send(CHANNEL, &vec![0; 10 << 20]).unwrap());
}

#[tokio::test]
async fn a_full_link_shows_as_delay_unless_it_has_one_receiver() {
    let network = TestNetwork::new();
    let (sender, _receivers, sessions) = connect_receivers(&network, 2).await;
    let faults =
        LinkFaults { egress_bytes_per_second: LIMITED_BYTES_PER_SECOND, ..LinkFaults::default() };
    sender.set_faults(faults);
    queue_frames(&sessions);
    let mut monitor = UplinkMonitor::default();
    let is_delayed = || monitor.measure_delay(sender.list_sessions()) > Some(LONG_DELAY);
    wait_until("the delay is long", is_delayed).await;
    assert_eq!(monitor.measure_delay(sessions[..1].to_vec()), None);
}

#[tokio::test]
async fn a_slow_receiver_shows_no_delay_although_it_is_the_busiest() {
    let network = TestNetwork::new();
    let (sender, receivers, sessions) = connect_receivers(&network, 2).await;
    let faults =
        LinkFaults { ingress_bytes_per_second: LIMITED_BYTES_PER_SECOND, ..LinkFaults::default() };
    receivers[0].set_faults(faults);
    queue_frames(&sessions[..1]);
    let mut monitor = UplinkMonitor::default();
    monitor.measure_delay(sender.list_sessions());
    tokio::time::sleep(LONG_DELAY * 3 / 2).await;
    assert!(monitor.measure_delay(sender.list_sessions()) < Some(LONG_DELAY));
}
