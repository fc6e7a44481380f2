//! A station that has handed a realm over must never order it again.

use realmlog_protocol::Action;

use crate::partners::Partners;
use crate::support::{TIMEOUT, wait_for_equal_heads};
use crate::transfer::transfer_realm;

/// Backs organization 0 up, destroys its disk and recovers it.
async fn restore_former_station(partners: &Partners) {
    // Gives the former station time to delete its copy before the backup.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;

    let node = partners.organizations[0].node(0);
    partners.run_station_command(0, "backup backup.bin").await;
    node.wipe_disk().unwrap();
    partners.run_station_command(0, "restore backup.bin").await;
    node.start().unwrap();
    realmlog_testkit::retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(0, "key.json").await;
    partners.run_station_command(0, "recover key.json").await;
}

#[tokio::test]
async fn restored_station_does_not_take_a_transferred_realm_back_from_a_former_member() {
    let partners = Partners::start(1).await;
    let (owner, member, realm) = (&partners.persons[0], &partners.persons[1], partners.realm);
    let circle = realm.get_root_circle();
    let removal = Action::OrganizationRemove { organization: partners.organizations[2].id() };
    owner.send(realm, circle, removal, "").await.unwrap();
    partners.wait_for_equal_heads().await;
    let arguments = format!("accept-transfer {realm} --output acceptance.json");
    let transfer = partners.run_station_command(1, &arguments).await["transfer"].take();
    let transfer = Action::RealmTransfer(serde_json::from_value(transfer).unwrap());
    owner.send(realm, circle, transfer, "").await.unwrap();
    member.post_message(realm, circle, "after the transfer").await.unwrap();
    let operators = [0, 1].map(|index| partners.organizations[index].node(0).operator().clone());
    wait_for_equal_heads(&operators, realm).await;

    // Organization 2 still holds a head that names organization 0 as the station.
    restore_former_station(&partners).await;

    let previous = member.post_message(realm, circle, "after the recovery").await.unwrap();
    let next = owner.post_message(realm, circle, "through the former station").await.unwrap();
    assert_eq!(next.receipt.header.previous_hash, previous.receipt.header.compute_hash());
    wait_for_equal_heads(&operators, realm).await;
}

#[tokio::test]
async fn restored_station_confirms_a_transfer_that_it_made_two_keys_earlier() {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    transfer_realm(&partners, 1).await;
    owner.post_message(realm, realm.get_root_circle(), "after the transfer").await.unwrap();
    partners.certify_key(0, "second-key.json").await;
    partners.run_station_command(0, "install-key second-key.json").await;

    // The backup lacks the realm, and every certificate that members hold is then retired.
    restore_former_station(&partners).await;

    owner.post_message(realm, realm.get_root_circle(), "after the recovery").await.unwrap();
    partners.wait_for_equal_heads().await;
}
