//! P6 on every read route, at a node that holds the bodies.

use realmlog_client::{Client, EventQuery};
use realmlog_protocol::{Action, ErrorCode, ExpectedVersion, Permission, Role};
use serde_json::Value;

use super::{Project, get_error_code};

const SECRET_TEXT: &str = "confidential text";

/// Fills `shared/private` and returns the paths that name it, each of which shows its content.
async fn create_private_paths(project: &Project) -> Vec<String> {
    let Project { alice, realm, private, .. } = project;
    let event_id = alice.post_message(*realm, *private, SECRET_TEXT).await.unwrap().event_id;
    alice.put_record(*realm, *private, "key", SECRET_TEXT, ExpectedVersion::Any).await.unwrap();
    let suffixes = [
        format!("events?circle={private}"),
        format!("events/{event_id}"),
        format!("circles/{private}/members"),
        format!("circles/{private}/records"),
        format!("circles/{private}/record?key=key"),
        format!("circles/{private}/record?key=key&proof=true"),
        format!("subscription?circle={private}"),
    ];
    suffixes.map(|suffix| format!("/v1/realms/{realm}/{suffix}")).into()
}

async fn assert_refused(
    project: &Project,
    reader: &Client,
    paths: &[String],
    expected_codes: &[&str],
) {
    for path in paths {
        let response = project.build_request(reader, "GET", path).send().await.unwrap();
        assert!(response.status().is_client_error(), "{path}: {}", response.status());
        let problem: Value = response.json().await.unwrap();
        assert!(expected_codes.contains(&problem["code"].as_str().unwrap()), "{path}: {problem}");
    }
}

#[tokio::test]
async fn only_members_with_scope_read_a_circle() {
    let project = Project::start(1).await;
    let Project { alice, realm, private, .. } = &project;
    let (paths, organization) =
        (create_private_paths(&project).await, project.federation.organization(0));
    for path in &paths {
        assert_eq!(
            project.build_request(alice, "GET", path).send().await.unwrap().status(),
            200,
            "{path}"
        );
    }

    let carol = organization.enroll_person("carol").await.unwrap();
    for outsider in [&carol, &organization.connect_administrator().await.unwrap()] {
        let realm_paths = ["", "/head", "/circles", "/events", "/subscription"]
            .map(|suffix| format!("/v1/realms/{realm}{suffix}"));
        assert_refused(
            &project,
            outsider,
            &[&paths[..], &realm_paths].concat(),
            &["not_realm_member"],
        )
        .await;
        assert!(outsider.list_realms().await.unwrap().is_empty());
        assert_eq!(outsider.explain(*realm, *private, None).await.unwrap().commit_number, None);
    }

    for circle in [realm.get_root_circle(), project.tasks] {
        alice.add_member(*realm, circle, carol.credential().identity(), Role::Admin).await.unwrap();
    }
    let agent = project.create_agent(alice, "agent", &[Permission::Read]).await;
    for (reader, code) in [(&carol, "not_circle_member"), (&agent, "out_of_scope")] {
        assert_refused(&project, reader, &paths, &[code, "not_found"]).await;
        let page = reader.list_events(*realm, &EventQuery::default()).await.unwrap();
        assert_eq!(page.events.len() as u64 + page.skipped_count, page.head.event_count);
        let visible =
            serde_json::to_string(&(page, reader.list_circles(*realm).await.unwrap())).unwrap();
        assert!(visible.contains("tasks"));
        for hidden in [SECRET_TEXT, "private", &private.to_string()] {
            assert!(!visible.contains(hidden), "{visible}");
        }
    }
}

#[tokio::test]
async fn membership_opens_the_history_and_removal_closes_it() {
    let project = Project::start(1).await;
    let Project { alice, realm, private, .. } = &project;
    let paths = create_private_paths(&project).await;
    let carol = project.federation.organization(0).enroll_person("carol").await.unwrap();
    for circle in [realm.get_root_circle(), *private] {
        alice
            .add_member(*realm, circle, carol.credential().identity(), Role::Reader)
            .await
            .unwrap();
    }
    let record = carol.get_record(*realm, *private, "key").await.unwrap().unwrap();
    assert_eq!(record.value.unwrap().as_text(), Some(SECRET_TEXT));

    alice.remove_member(*realm, *private, carol.credential().identity()).await.unwrap();
    assert_refused(&project, &carol, &paths, &["not_circle_member", "not_found"]).await;
}

#[tokio::test]
async fn write_only_agent_writes_and_reads_nothing() {
    let project = Project::start(1).await;
    let Project { realm, tasks, .. } = project;
    let agent = project.create_agent(&project.alice, "agent", &[Permission::MessagePost]).await;
    let event_id = agent.post_message(realm, tasks, "result").await.unwrap().event_id;
    assert_eq!(get_error_code(agent.get_event(realm, event_id).await), ErrorCode::NotFound);
    assert_eq!(
        get_error_code(agent.list_events(realm, &EventQuery::default()).await),
        ErrorCode::OutOfScope
    );
    assert!(
        agent
            .list_circles(realm)
            .await
            .unwrap()
            .circles
            .iter()
            .all(|circle| circle.secret.is_none())
    );

    assert_eq!(
        get_error_code(agent.post_message(realm, project.private, "").await),
        ErrorCode::OutOfScope
    );
    let sibling = project.create_agent(&project.alice, "sibling", &[Permission::Read]).await;
    let actions = &["message.post", "read"][..];
    for (reader, expected) in [(&agent, actions), (&project.alice, actions), (&sibling, &[])] {
        let denials = reader.list_denials().await.unwrap();
        assert_eq!(Vec::from_iter(denials.iter().map(|denial| &denial.action)), expected);
    }
}

#[tokio::test]
async fn denials_of_a_silent_node_are_not_omitted() {
    let project = Project::start(3).await;
    let organization = project.federation.organization(0);
    project.alice.list_denials().await.unwrap();
    organization.node(2).stop().await.unwrap();
    let reader = crate::partners::create_reader(&project.alice, organization.node(0));
    let read = || async { Ok(reader.list_realms().await?) };
    realmlog_testkit::retry_until_ok(crate::support::TIMEOUT, read).await.unwrap();
    assert_eq!(get_error_code(reader.list_denials().await), ErrorCode::ReplicaBehind);
}

#[tokio::test]
async fn revoked_reader_learns_only_which_link_ended() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let mut paths = create_private_paths(&project).await;
    paths.extend(
        ["realms", "grants", "chain", "denials", "status", "organizations"]
            .map(|name| format!("/v1/{name}")),
    );
    let agent =
        project.create_agent(alice, "agent", &[Permission::Read, Permission::MessagePost]).await;
    alice.revoke_grant(alice.credential().grant_id()).await.unwrap();
    for reader in [alice, &agent] {
        assert_refused(&project, reader, &paths, &["grant_revoked"]).await;
    }
    let explanation = agent.explain(*realm, *tasks, Some(Action::MessagePost)).await.unwrap();
    assert_eq!((explanation.rule.as_deref(), explanation.commit_number), (Some("V5"), None));
    assert_eq!(explanation.failing_link.unwrap().name.as_deref(), Some("alice"));
}
