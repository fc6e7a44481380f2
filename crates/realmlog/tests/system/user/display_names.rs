//! The names that people declare to a circle.

use std::time::Duration;

use realmlog_client::{Client, EventOrder, EventQuery, RecordWrite, format_display_name_key};
use realmlog_protocol::{CircleId, ErrorCode, ExpectedVersion, Permission, Role};

use super::{Project, get_error_code};

/// Returns Bob's display name as `reader` sees it among the members of `circle`.
async fn read_member_name(project: &Project, reader: &Client, circle: CircleId) -> Option<String> {
    let members = reader.list_members(project.realm, circle).await.unwrap().members;
    let identity = project.bob.credential().identity();
    let view = members.into_iter().find(|view| view.member.get_identity() == identity);
    view.unwrap().member.display_name
}

#[tokio::test]
async fn display_name_appears_in_every_read_of_its_circle_only() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, private, .. } = &project;
    let (cli, identity) = (project.create_cli(), bob.credential().identity());
    let query = project.create_live_query(Some(*tasks)).await;
    // Two subscribers of a node share their rendered events.
    let mut subscriptions = [alice.subscribe(*realm, query), alice.subscribe(*realm, query)];
    for subscription in &mut subscriptions {
        subscription.next_item().await.unwrap();
    }
    bob.post_message(*realm, *tasks, "before").await.unwrap();
    cli.run_json("person share-name shared/tasks alice@alpha\" -c bob").await;
    let hold = RecordWrite { hold: Some(Duration::from_secs(60)), ..ExpectedVersion::Any.into() };
    let put = bob.put_record(*realm, *tasks, "key", "value", hold).await.unwrap();
    alice.wait_for_commit(*realm, put.commit_number).await.unwrap();

    let expected = Some("alice@alpha\"");
    let mut authors = vec![
        alice.list_events(*realm, &query).await.unwrap().events.remove(0).author,
        alice.get_event(*realm, put.event_id).await.unwrap().event.author,
        alice.get_record(*realm, *tasks, "key").await.unwrap().unwrap().holder.unwrap(),
        alice.list_records(*realm, *tasks, "key").await.unwrap().records.remove(0).holder.unwrap(),
    ];
    for mut subscription in subscriptions.into_iter().chain([alice.subscribe(*realm, query)]) {
        assert_eq!(subscription.next_event().await.unwrap().author.display_name, None);
        authors.push(subscription.next_event().await.unwrap().author);
    }
    for author in authors {
        assert_eq!((author.display_name.as_deref(), author.person_name), (expected, None));
    }
    assert_eq!(read_member_name(&project, alice, *tasks).await.as_deref(), expected);
    let output = cli.build_command("events shared/tasks").output().await.unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains(r#"@beta "alice@alpha\"""#), "{text}");
    assert_eq!(
        get_error_code(alice.resolve_person("alice@alpha\"@beta").await),
        ErrorCode::NotFound
    );

    alice.add_member(*realm, *private, identity, Role::Writer).await.unwrap();
    let added = alice.get_head(*realm).await.unwrap().commit_number;
    bob.wait_for_commit(*realm, added).await.unwrap();
    let post = bob.post_message(*realm, *private, "elsewhere").await.unwrap();
    alice.wait_for_commit(*realm, post.commit_number).await.unwrap();
    let query =
        EventQuery { author: Some(identity), order: EventOrder::Newest, ..Default::default() };
    let events = alice.list_events(*realm, &query).await.unwrap().events;
    assert_eq!([0, 1].map(|index| events[index].author.display_name.as_deref()), [None, expected]);
    for circle in [realm.get_root_circle(), *private] {
        assert_eq!(read_member_name(&project, alice, circle).await, None);
    }
}

#[tokio::test]
async fn only_a_valid_name_signed_by_its_person_counts() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let key = format_display_name_key(bob.credential().identity());
    let agent =
        project.create_agent(bob, "agent", &[Permission::Read, Permission::RecordPut]).await;
    let long_name = "x".repeat(257);
    for (signer, value, expected) in [
        (bob, "Bob", Some("Bob")),
        (alice, "Bob", None),
        (&agent, "Bob", None),
        (bob, "a\nb", None),
        (bob, &long_name, None),
        (bob, "Robert", Some("Robert")),
    ] {
        let put = signer.put_record(*realm, *tasks, &key, value.to_owned(), ExpectedVersion::Any);
        alice.wait_for_commit(*realm, put.await.unwrap().commit_number).await.unwrap();
        assert_eq!(read_member_name(&project, alice, *tasks).await.as_deref(), expected, "{value}");
    }
    assert_eq!(get_error_code(agent.share_name(*realm, *tasks, "B").await), ErrorCode::Forbidden);

    project.create_cli().run_json("person share-name shared/tasks --remove -c bob").await;
    alice.post_message(*realm, *tasks, "a later commit").await.unwrap();
    assert_eq!(read_member_name(&project, alice, *tasks).await, None);
}
