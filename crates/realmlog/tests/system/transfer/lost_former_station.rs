//! A transfer whose former station is lost before the new one has all bodies.

use realmlog_client::BodyStatus;
use realmlog_protocol::Role;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn operator_skips_only_the_bodies_that_no_member_holds() {
    let partners = Partners::start(1).await;
    let Partners { persons, organizations, .. } = &partners;
    let (owner, member, realm) = (&persons[0], &persons[2], partners.realm);
    let root = realm.get_root_circle();
    owner.credential().save(partners.cli.directory().join("owner.json")).unwrap();
    let private_circle = owner.create_circle(realm, root, "private").await.unwrap();
    owner.post_message(realm, private_circle, "only at the former station").await.unwrap();
    let circle = owner.create_circle(realm, root, "shared").await.unwrap();
    owner.add_member(realm, circle, member.credential().identity(), Role::Owner).await.unwrap();
    let post = owner.post_message(realm, circle, "also at a member").await.unwrap();
    let wait_for_body = async |reader: &realmlog_client::Client| {
        let read_body = || async {
            let status = reader.get_event(realm, post.event_id).await?.event.body_status;
            ensure!(status == BodyStatus::Available, "the body is {status:?}");
            Ok(())
        };
        retry_until_ok(TIMEOUT, read_body).await.unwrap();
    };
    wait_for_body(member).await;
    let acceptance = format!("accept-transfer {realm} --output acceptance.json");
    let skip = format!("{acceptance} --skip-bodies");
    let early_skip = partners.format_station_command(1, &skip);
    partners.cli.assert_failure(&early_skip, "no unfinished transfer").await;
    partners.run_station_command(1, &acceptance).await;
    let nodes = [0, 2, 1].map(|index| organizations[index].node(0).operator().clone());
    commit_transfers_before_copy(&partners, 0).await;
    organizations[1].node(0).stop().await.unwrap();
    submit_transfer(&partners).await;
    wait_for_equal_heads(&nodes[..2], realm).await;
    organizations[0].node(0).kill().unwrap();
    organizations[1].start().await.unwrap();
    wait_for_equal_heads(&nodes[1..], realm).await;

    partners.run_station_command(1, &skip).await;

    let reader = &persons[1];
    member.add_member(realm, circle, reader.credential().identity(), Role::Reader).await.unwrap();
    wait_for_body(reader).await;
}
