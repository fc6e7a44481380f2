//! Removals that end more memberships than a station applies at once.

use realmlog_client::{Draft, EventOrder, EventQuery};
use realmlog_protocol::{Action, ErrorCode, Hash, Identity, PersonId, Role};

use super::{Project, get_error_code};

#[tokio::test]
async fn large_organization_is_removed_in_steps() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, .. } = &project;
    let (root, organization) = (realm.get_root_circle(), bob.credential().organization_id());
    let mut circles = vec![root];
    for number in 0..99 {
        circles.push(alice.create_circle(*realm, root, &number.to_string()).await.unwrap());
    }
    for circle in &circles {
        let create_addition = |byte| {
            let member = Identity { organization, person: PersonId(Hash([byte; 32])) };
            Draft::new(*circle, Action::MemberAdd { member, role: Role::Reader }, "")
        };
        let results = alice.send_all(*realm, (1..=200).map(create_addition).collect()).await;
        assert!(results.unwrap().iter().all(Result::is_ok));
    }
    let action = Action::OrganizationRemove { organization };
    let results = [alice, bob].map(|client| client.send(*realm, root, action.clone(), ""));
    let codes = futures::future::join_all(results).await.into_iter().map(get_error_code);
    assert_eq!(Vec::from_iter(codes), [ErrorCode::LimitExceeded, ErrorCode::InsufficientRole]);

    project.create_cli().run_json("realm remove-organization shared beta").await;
    for circle in [root, circles[99], project.tasks] {
        assert_eq!(alice.list_members(*realm, circle).await.unwrap().members.len(), 1);
    }
    let query = EventQuery { order: EventOrder::Newest, ..EventQuery::default() };
    let events = alice.collect_events(*realm, &query, 201).await.unwrap().events;
    assert_eq!(events[0].action, action);
    assert_eq!(events[200].action, Action::MemberRemove { member: bob.credential().identity() });
}
