//! Responses that outlast their timeout or exceed a frame, and sources that trickle.

use realmlog_core::testing::TestRealm;
use realmlog_federation::wire::{PageRequest, Request, Response, decode_page};
use realmlog_ledger::BodyStatus;
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{Action, CircleId, Signable};
use realmlog_transport::LinkFaults;

use crate::support::{Consortium, Node, build_large_body};

/// A large body takes 7 s.
const SLOW_BYTES_PER_SECOND: u64 = 150_000;
/// Three large bodies take longer than the tests wait. An injected limit sends 128 KiB at a time,
/// so a much lower one would close the session.
const TRICKLE_BYTES_PER_SECOND: u64 = 45_000;

/// Appends a post of the largest size by the station, organization 0, and returns its number.
fn append_large_post(consortium: &Consortium, realm: &mut TestRealm, circle: CircleId) -> u64 {
    let station = &consortium.organizations[0];
    let mut event = realm.build_event(&station.person, circle, Action::MessagePost);
    event.body = Some(build_large_body().compute_digest());
    realm.commit_entry(station.keys.admit_event(event.sign(&station.person.key))).unwrap();
    realm.get_head().header.number
}

/// Also ends the blocks of organization `index`.
fn limit_ingress(consortium: &Consortium, index: usize, bytes_per_second: u64) {
    let faults =
        LinkFaults { ingress_bytes_per_second: Some(bytes_per_second), ..Default::default() };
    consortium.get_gateway(index).transport.set_faults(faults);
}

fn make_station_trickle(consortium: &Consortium) {
    let egress_bytes_per_second = Some(TRICKLE_BYTES_PER_SECOND);
    let faults = LinkFaults { egress_bytes_per_second, ..Default::default() };
    consortium.get_gateway(0).transport.set_faults(faults);
}

fn count_received_bytes(consortium: &Consortium, index: usize) -> usize {
    let counters = consortium.get_gateway(index).transport.get_counters();
    (counters.organization_received_bytes + counters.bulk_received_bytes) as usize
}

async fn wait_for_large_body(consortium: &Consortium, realm: &TestRealm, number: u64) {
    let has_body = |node: &Node| matches!(node.read_body(realm, number), BodyStatus::Present(_));
    consortium.wait_for_nodes(&[1], "has the body", has_body).await;
}

#[tokio::test]
async fn a_large_commit_is_pulled_once_over_a_slow_link() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.block_links(1, &[0]);
    let root = realm.get_root_circle();
    append_large_post(&consortium, &mut realm, root);
    consortium.commit_at_station(&mut realm, 0);

    limit_ingress(&consortium, 1, SLOW_BYTES_PER_SECOND);

    consortium.wait_for_head(&realm, &[1]).await;
    assert_eq!(count_received_bytes(&consortium, 1) / MAX_BODY_BYTES, 1);
}

#[tokio::test]
async fn the_bodies_of_a_joined_circle_arrive_over_a_slow_link() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let root = realm.get_root_circle();
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    let number = append_large_post(&consortium, &mut realm, circle);
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1]).await;
    limit_ingress(&consortium, 1, SLOW_BYTES_PER_SECOND);

    consortium.add_member(&mut realm, 0, circle, 1);
    consortium.commit_at_station(&mut realm, 0);

    wait_for_large_body(&consortium, &realm, number).await;
    assert_eq!(count_received_bytes(&consortium, 1) / MAX_BODY_BYTES, 1);
}

#[tokio::test]
async fn evidence_arrives_over_a_slow_link() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let station = &mut consortium.organizations[0];
    let agents = Vec::from_iter((0..60).map(|_| station.keys.add_agent(&station.person)));
    for agent in &agents {
        let root = realm.get_root_circle();
        realm.submit_action(agent, &station.keys, root, Action::MessagePost).unwrap();
    }
    limit_ingress(&consortium, 1, 8_000);

    consortium.commit_at_station(&mut realm, 0);

    consortium.wait_for_head(&realm, &[1]).await;
    // Once on the gateway link and, when that is overdue, once on a bulk link.
    assert!(consortium.get_gateway(1).get_counters().evidence_max_requests_per_object <= 2);
}

#[tokio::test]
async fn a_member_supplies_the_commits_that_the_station_trickles() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    consortium.block_links(1, &[0, 2]);
    let root = realm.get_root_circle();
    for _ in 0..3 {
        append_large_post(&consortium, &mut realm, root);
        consortium.commit_at_station(&mut realm, 0);
    }
    consortium.wait_for_head(&realm, &[2]).await;
    make_station_trickle(&consortium);

    // The station's claim comes first.
    consortium.block_links(1, &[2]);
    consortium.connect_all(&[0, 1]).await;
    consortium.block_links(1, &[]);

    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_member_supplies_the_bodies_that_the_station_trickles() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    let root = realm.get_root_circle();
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    consortium.add_member(&mut realm, 0, circle, 2);
    let numbers = [(); 3].map(|()| append_large_post(&consortium, &mut realm, circle));
    consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[0, 1, 2]).await;
    make_station_trickle(&consortium);

    consortium.add_member(&mut realm, 0, circle, 1);
    consortium.commit_at_station(&mut realm, 0);

    wait_for_large_body(&consortium, &realm, numbers[2]).await;
}

#[tokio::test]
async fn a_page_counts_the_bodies_that_its_source_lacks() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    let root = realm.get_root_circle();
    let circle = CircleId(consortium.append_action(&mut realm, 0, root, Action::CircleCreate));
    let first_number = realm.get_head().header.number + 1;
    for _ in 0..4 {
        append_large_post(&consortium, &mut realm, circle);
        consortium.commit_at_station(&mut realm, 0);
        consortium.wait_for_head(&realm, &[1, 2]).await;
    }
    consortium.connect_all(&[1, 2]).await;

    let request =
        PageRequest { realm: realm.id, first_number, last_number: u64::MAX, max_bytes: 2 << 20 };
    let response = consortium.send_request(1, 2, &Request::History(request)).await;

    let Response::History(page) = response else { panic!("the response is {response:?}") };
    assert_eq!(decode_page(&page).unwrap().certified.run.commits.len(), 1);
}

#[tokio::test]
async fn a_new_node_gets_a_run_whose_bodies_exceed_a_frame() {
    let mut consortium = Consortium::start(&[1, 2, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    consortium.connect_all(&[1, 2]).await;
    consortium.block_links(0, &[1, 2]);
    let root = realm.get_root_circle();
    let numbers = [(); 20].map(|()| append_large_post(&consortium, &mut realm, root));
    let certified = consortium.commit_at_station(&mut realm, 0);
    consortium.send_run(2, 1, &certified).await;
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.block_links(0, &[2]);
    wait_for_large_body(&consortium, &realm, numbers[19]).await;

    consortium.restart_node(1, 1, false).await;

    consortium.wait_for_head(&realm, &[1]).await;
    for number in numbers {
        wait_for_large_body(&consortium, &realm, number).await;
    }
}
