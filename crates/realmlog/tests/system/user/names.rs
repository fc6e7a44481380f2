//! What the server enforces about names: acceptance of invitations, and readable names and keys.

use anyhow::ensure;
use realmlog_client::{Client, Connection, ConnectionOptions, RealmAcceptance};
use realmlog_protocol::{
    Action, CircleDescriptor, CircleSecret, ErrorCode, ExpectedVersion, RecordBody, RecordKey,
    Role, SigningKey, encode,
};
use realmlog_testkit::retry_until_ok;
use serde_json::Value;

use super::{Project, get_error_code};
use crate::support::{TIMEOUT, create_shared_realm};

#[tokio::test]
async fn acceptance_holds_on_every_node_after_a_disk_loss() {
    let project = Project::start(3).await;
    let Project { alice, bob, federation, .. } = &project;
    let pending = create_shared_realm(alice, bob).await;
    let organization = federation.organization(1);
    let leader = organization.wait_for_leader().await.unwrap();
    leader.kill().unwrap();
    leader.wipe_disk().unwrap();
    leader.start().unwrap();
    for endpoint in project.list_endpoints(bob) {
        let connection = Connection::new(ConnectionOptions::new([endpoint])).unwrap();
        let client = Client::new(connection, bob.credential());
        let names_have_arrived = retry_until_ok(TIMEOUT, || async {
            let views = client.list_realms().await?;
            ensure!(views.iter().filter(|view| view.name.is_some()).count() == 2, "{views:?}");
            Ok(())
        });
        names_have_arrived.await.unwrap();
        assert_eq!(client.resolve_realm("shared").await.unwrap(), project.realm);
        assert!(client.get_realm(pending).await.unwrap().is_pending);
    }
}

#[tokio::test]
async fn read_token_cannot_accept_and_a_short_id_prefix_matches_nothing() {
    let project = Project::start(1).await;
    let Project { alice, bob, .. } = &project;
    let pending = create_shared_realm(alice, bob).await;
    let forged = RealmAcceptance::new(pending, &SigningKey::generate());
    let request = project.build_request(bob, "POST", "/v1/acceptances").json(&forged);
    let problem: Value = request.send().await.unwrap().json().await.unwrap();
    assert_eq!(problem["code"], "invalid_signature");
    assert!(bob.get_realm(pending).await.unwrap().is_pending);
    // An inviter can choose the first digits of an id, and give the realm those as its name.
    assert!(bob.find_realms(&pending.to_string()[..7]).await.unwrap().is_empty());

    // A creator who has left and returned needs no acceptance.
    let (root, identity) = (pending.get_root_circle(), alice.credential().identity());
    let action = Action::MemberSetRole { member: bob.credential().identity(), role: Role::Owner };
    alice.send(pending, root, action, "").await.unwrap();
    let left = alice.send(pending, root, Action::MemberLeave, "").await.unwrap();
    bob.wait_for_commit(pending, left.commit_number).await.unwrap();
    bob.add_member(pending, root, identity, Role::Writer).await.unwrap();
    assert!(!alice.get_realm(pending).await.unwrap().is_pending);
}

#[tokio::test]
async fn node_refuses_an_unreadable_name_or_key_from_any_client() {
    let project = Project::start(1).await;
    let Project { bob, realm, tasks, .. } = &project;
    let descriptor = CircleDescriptor { secret: CircleSecret::generate(), name: "a/b".into() };
    let record = RecordBody { key: "k".repeat(2_049), value: "value".into() };
    let (key, expected) = (RecordKey::ZERO, ExpectedVersion::Any);
    let put = Action::RecordPut { key, expected, hold_until: None, override_hold: false };
    for (action, content) in [(Action::CircleCreate, encode(&descriptor)), (put, encode(&record))] {
        let result = bob.send(*realm, *tasks, action, content).await;
        assert_eq!(get_error_code(result), ErrorCode::InvalidRequest);
    }
}
