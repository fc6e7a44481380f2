//! A member withholds a station's expired messages by the clocks of its own majority.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use realmlog_federation::wire::{Request, Response};
use realmlog_protocol::{Cursor, RealmId};

use crate::support::{Consortium, wait_until};

const RETENTION_MS: u64 = 1_000;

async fn set_station_retention(consortium: &mut Consortium, retention: Option<Duration>) {
    consortium.organizations[0].ledger_options.message_retention = retention;
    let governed = &consortium.get_gateway(0).ledgers.governed;
    governed.begin_checkpoint(Default::default()).write().unwrap();
    consortium.restart_node(0, 0, true).await;
}

#[tokio::test]
async fn own_clock_of_a_member_neither_withholds_messages_nor_stores_a_cutoff() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1, 2]);
    let [expired, unexpired] = [(); 2].map(|()| {
        realm.time += 2 * RETENTION_MS;
        consortium.commit_posts(&mut realm, 0, 1);
        realm.get_head().header
    });
    consortium.wait_for_head(&realm, &[1, 2]).await;
    // By the system's clock, both posts have expired.
    let majority_time = Arc::new(Mutex::new(None));
    let (mirror, clock) = (consortium.get_gateway(1).ledgers.mirror.clone(), majority_time.clone());
    mirror.set_retention_clock(Box::new(move || clock.lock().map(|time| time..=time)));
    let key = RealmId(consortium.get_keys(0).id.0);
    let read_expiry = || mirror.get_realm_metadata(&key, "station_expiry");
    let cursors =
        [expired, unexpired].map(|header| Cursor { commit_number: header.number, entry_index: 0 });
    let request = Request::Bodies { realm: realm.id, cursors: cursors.to_vec() };
    let list_served = async |consortium: &Consortium| {
        let response = consortium.send_request(2, 1, &request).await;
        let Response::Bodies(bodies) = response else { panic!("unexpected {response:?}") };
        Vec::from_iter(bodies.iter().map(Option::is_some))
    };

    set_station_retention(&mut consortium, Some(Duration::from_millis(RETENTION_MS))).await;
    wait_until("the member has stored the retention", || read_expiry().is_some()).await;
    assert_eq!(list_served(&consortium).await, [false, false]);
    *majority_time.lock() = Some(unexpired.timestamp);
    assert_eq!(list_served(&consortium).await, [false, true]);

    // Member 2 always has a majority, and so shows when an announcement has arrived.
    let other_mirror = consortium.get_gateway(2).ledgers.mirror.clone();
    other_mirror.set_retention_clock(Box::new(|| Some(0..=0)));
    let read_other_expiry = || other_mirror.get_realm_metadata(&key, "station_expiry");
    let previous_expiry = read_expiry();
    wait_until("member 2 has stored the retention", || read_other_expiry() == previous_expiry)
        .await;
    *majority_time.lock() = None;
    set_station_retention(&mut consortium, None).await;
    wait_until("member 2 has stored the change", || read_other_expiry() != previous_expiry).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    *majority_time.lock() = Some(unexpired.timestamp);
    wait_until("the member has stored the change", || read_expiry() != previous_expiry).await;
    *majority_time.lock() = Some(unexpired.timestamp + 2 * RETENTION_MS);
    assert_eq!(list_served(&consortium).await, [false, true]);
}
