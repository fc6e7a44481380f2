//! No well-signed event and no request ends a node or fails with `internal`.
//!
//! The nodes of this suite check for overflow, so an unguarded subtraction fails the test too.
//! `REALMLOG_FAULT_SEED=N` generates other input.

mod events;
mod requests;

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use realmlog_client::{Client, RecordPage};
use realmlog_protocol::{Action, CircleId, RealmId};

use self::events::EventGenerator;
use self::requests::RequestGenerator;
use crate::support::start_federation;

const ROUND_COUNT: usize = 25;
/// With few events between two listings, a node follows the log and does not rebuild its index.
const WRITES_PER_ROUND: usize = 12;
const EXTREME_NUMBERS: [u64; 10] =
    [0, 1, 4_095, 4_096, u32::MAX as u64, 1 << 50, 1 << 52, 1 << 63, u64::MAX - 1, u64::MAX];
const KEYS: [&str; 8] = ["a", "a/1", "a/2", "b", "é", "é/\u{10ffff}", "", "\0"];

fn choose_item<T: Clone>(rng: &mut StdRng, items: &[T]) -> T {
    items.choose(rng).unwrap().clone()
}

/// Asserts that the listing of `circle` has each record of the state once.
async fn assert_complete_listing(
    requests: &RequestGenerator,
    (index, client): (usize, &Client),
    (realm, circle): (RealmId, CircleId),
) {
    let path = format!("/v1/realms/{realm}/circles/{circle}/record-states");
    let states: RecordPage = requests.fetch_json(index, &path).await;
    let listing = client.list_records(realm, circle, "").await.unwrap();
    let [actual, expected] = [listing, states].map(|page| {
        let mut versions = Vec::from_iter(page.records.iter().map(|record| record.version));
        versions.sort_unstable();
        versions
    });
    assert_eq!(actual, expected, "the versions of circle {circle} at organization {index}");
}

#[tokio::test(flavor = "multi_thread")]
async fn arbitrary_events_and_requests_end_no_node() {
    let seed = std::env::var("REALMLOG_FAULT_SEED").map_or(1, |text| text.parse().unwrap());
    let federation = start_federation(2, 1).await;
    let mut clients = Vec::new();
    for organization in federation.list_organizations() {
        clients.push(organization.enroll_person("person").await.unwrap());
    }
    let mut events = EventGenerator::create_realm(&clients, StdRng::seed_from_u64(seed)).await;
    let mut requests =
        RequestGenerator::new(&federation, &clients, StdRng::seed_from_u64(!seed)).await;
    for round in 0..ROUND_COUNT {
        // The redactions of a closed realm are stored outside its log.
        if round == ROUND_COUNT - 3 {
            let realm = events.realm;
            clients[0].send(realm, realm.get_root_circle(), Action::RealmClose, "").await.unwrap();
        }
        for _ in 0..WRITES_PER_ROUND {
            events.submit_arbitrary_write().await;
        }
        let head = clients[0].get_head(events.realm).await.unwrap();
        for (index, client) in clients.iter().enumerate() {
            client.wait_for_commit(events.realm, head.get_min_commit()).await.unwrap();
            for &(circle, _) in &events.circles {
                assert_complete_listing(&requests, (index, client), (events.realm, circle)).await;
            }
        }
        requests.generation = head.generation;
        requests.call_every_route(&mut events, head.commit_number).await;
    }
    requests.assert_responses().await;
    for node in federation.list_local_nodes() {
        assert!(node.is_running(), "{node} has exited: {}", node.read_log_tail());
    }
    let expected = BTreeSet::from(events::GENERATED_ACTIONS);
    let uncommitted = Vec::from_iter(expected.difference(&events.committed_actions));
    assert!(uncommitted.is_empty(), "seed {seed} has committed no {uncommitted:?}");
}
