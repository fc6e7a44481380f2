//! Realm transfer under load, and the end of a realm.

use anyhow::ensure;
use realmlog_client::EventQuery;
use realmlog_protocol::{Action, ErrorCode, Outcome, Predecessor, RULES_VERSION};
use realmlog_testkit::retry_until_ok;

use crate::partners::*;
use crate::support::*;

async fn transfer_realm(partners: &Partners, new_station: usize) {
    partners
        .run_station_command(
            new_station,
            &format!("accept-transfer {} --output acceptance.json", partners.realm),
        )
        .await;
    let endpoint = partners.organizations[0].node(0).client_url();
    partners
        .cli
        .run_json(&format!(
            "realm transfer acceptance.json --credential owner.json --endpoint {endpoint}"
        ))
        .await;
}

#[tokio::test]
async fn realm_moves_between_stations_and_back_with_every_event_and_body() {
    let partners = Partners::start(3).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let private_circle =
        owner.create_circle(realm, realm.get_root_circle(), "private").await.unwrap();
    for _ in 0..3 {
        owner.send(realm, private_circle, Action::CircleCreate, vec![0; 1 << 20]).await.unwrap();
    }
    let basis = owner.get_head(realm).await.unwrap().get_basis();
    let early_event = [owner.credential().sign_event(
        realm,
        private_circle,
        basis,
        Action::CircleCreate,
        "x".into(),
    )];
    let submit_early_event = async || match owner.connection().submit(&early_event).await.remove(0)
    {
        Outcome::Committed(receipt) => receipt.header,
        other => panic!("{other:?}"),
    };
    let early_commit = submit_early_event().await;

    let mut writer = BackgroundWriter::start(&partners.persons[2], realm);
    for new_station in [1, 2, 0, 1] {
        writer.wait_for_progress().await;
        transfer_realm(&partners, new_station).await;
        writer.wait_for_progress().await;
        let station = &partners.organizations[new_station];
        let leader = station.wait_for_leader().await.unwrap();
        assert_eq!(leader.operator().get_head(realm).await.unwrap().unwrap().station, station.id());
        assert_eq!(leader.operator().count_bodies(realm).await.unwrap().unavailable, 0);
        assert_eq!(submit_early_event().await, early_commit);
    }
    partners.organizations[0].nodes().iter().for_each(|node| node.kill().unwrap());
    writer.wait_for_progress().await;
    partners.organizations[0].start().await.unwrap();
    writer.finish_and_verify(owner).await;
    partners.wait_for_equal_heads().await;
    let has_private_bodies = || async {
        let counts = partners.organizations[0].node(0).operator().count_bodies(realm).await?;
        ensure!(
            counts.unavailable == 0,
            "the former station lacks bodies of its own circle: {counts:?}"
        );
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_private_bodies).await.unwrap();
}

#[tokio::test]
async fn closed_realm_stays_readable_and_continues_in_a_successor_at_another_station() {
    let partners = Partners::start(1).await;
    let (owner, member, realm) = (&partners.persons[0], &partners.persons[1], partners.realm);
    let send = async |action| owner.send(realm, realm.get_root_circle(), action, "").await;
    let upgrade = Action::RealmUpgrade { rules_version: RULES_VERSION + 1 };
    assert_eq!(send(upgrade).await.unwrap_err().code(), ErrorCode::UpgradeRequired);
    let header = send(Action::RealmClose).await.unwrap().receipt.header;
    assert_eq!(
        member.post_message(realm, realm.get_root_circle(), "late").await.unwrap_err().code(),
        ErrorCode::RealmClosed
    );
    let query = EventQuery { min_commit: Some(header.number), ..EventQuery::default() };
    assert_eq!(
        member.list_events(realm, &query).await.unwrap().events.last().unwrap().action,
        Action::RealmClose
    );

    let predecessor =
        Predecessor { realm, commit_number: header.number, state_digest: header.state_digest };
    let successor = member
        .create_successor_realm("next", partners.organizations[2].id(), predecessor)
        .await
        .unwrap();
    member.post_message(successor, successor.get_root_circle(), "first").await.unwrap();
    assert_eq!(member.get_realm(successor).await.unwrap().settings.predecessor, Some(predecessor));
}
