//! Private names for people of other organizations.

use std::time::Duration;

use futures::future::try_join_all;
use realmlog_client::{
    Client, Connection, ConnectionOptions, EventQuery, PersonLabel, RecordWrite,
};
use realmlog_protocol::{ErrorCode, ExpectedVersion, Hash, Identity, Permission, PersonId, Role};

use super::{Project, get_error_code};

#[tokio::test(flavor = "multi_thread")]
async fn label_names_a_person_in_every_read_of_its_owner_only() {
    let project = Project::start(3).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let (organization, cli) = (project.federation.organization(0), project.create_cli());
    let carol = organization.enroll_person("carol").await.unwrap();
    for circle in [realm.get_root_circle(), *tasks] {
        alice
            .add_member(*realm, circle, carol.credential().identity(), Role::Reader)
            .await
            .unwrap();
    }
    let identity = bob.credential().identity();
    alice.label_person(identity, "first").await.unwrap();
    cli.run_json("person label first@beta Bob").await;
    let agent = project.create_agent(alice, "agent", &[Permission::Read]).await;
    let query = project.create_live_query(Some(*tasks)).await;
    let mut readers = Vec::new();
    for (index, (reader, expected)) in
        [(&carol, None), (alice, Some("Bob")), (&agent, Some("Bob")), (&carol, None)]
            .into_iter()
            .enumerate()
    {
        // The first and the last share a node with the second, and so its rendered events.
        let options =
            ConnectionOptions::new([organization.node(usize::from(index == 2)).client_url()]);
        let reader = Client::new(Connection::new(options).unwrap(), reader.credential());
        let mut subscription = reader.subscribe(*realm, query);
        subscription.next_item().await.unwrap();
        readers.push((reader, subscription, expected));
    }
    let hold = RecordWrite { hold: Some(Duration::from_secs(60)), ..ExpectedVersion::Any.into() };
    let put = bob.put_record(*realm, *tasks, "key", "value", hold).await.unwrap();

    for (reader, mut subscription, expected) in readers {
        let streamed = subscription.next_event().await.unwrap().author;
        let members = reader.list_members(*realm, *tasks).await.unwrap().members.into_iter();
        let authors = [
            streamed,
            reader.list_events(*realm, &query).await.unwrap().events.remove(0).author,
            reader.get_event(*realm, put.event_id).await.unwrap().event.author,
            members
                .map(|view| view.member)
                .find(|member| member.get_identity() == identity)
                .unwrap(),
            reader.get_record(*realm, *tasks, "key").await.unwrap().unwrap().holder.unwrap(),
            reader
                .list_records(*realm, *tasks, "")
                .await
                .unwrap()
                .records
                .remove(0)
                .holder
                .unwrap(),
        ];
        assert_eq!(authors.each_ref().map(|author| author.person_name.as_deref()), [expected; 6]);
    }
    assert_eq!(cli.run_json("events shared --author Bob@beta").await["events"][0]["key"], "key");
    assert_eq!(cli.run_json("person labels").await["persons"][0]["person_name"], "Bob");
    assert_eq!(get_error_code(agent.label_person(identity, "other").await), ErrorCode::Forbidden);
    assert_eq!(get_error_code(agent.list_labels().await), ErrorCode::Forbidden);
    assert_eq!(get_error_code(carol.resolve_person("Bob@beta").await), ErrorCode::NotFound);

    cli.run_json("person label Bob@beta --remove").await;
    let query = EventQuery { author: Some(identity), ..query };
    assert_eq!(alice.list_events(*realm, &query).await.unwrap().events[0].author.person_name, None);
}

#[tokio::test]
async fn concurrent_labels_all_count_and_invalid_ones_are_refused() {
    let project = Project::start(1).await;
    let Project { alice, bob, .. } = &project;
    let create_identity =
        |byte| Identity { person: PersonId(Hash([byte; 32])), ..bob.credential().identity() };
    try_join_all((0..8).map(|byte| alice.label_person(create_identity(byte), "twin")))
        .await
        .unwrap();
    alice.label_person(create_identity(8), &"\"".repeat(256)).await.unwrap();

    assert_eq!(alice.list_labels().await.unwrap().len(), 9);
    assert_eq!(get_error_code(alice.resolve_person("twin@beta").await), ErrorCode::InvalidRequest);
    for (identity, text) in [
        (alice.credential().identity(), "me"),
        (create_identity(0), "a\nb"),
        (create_identity(0), &"x".repeat(257)),
    ] {
        assert_eq!(
            get_error_code(alice.label_person(identity, text).await),
            ErrorCode::InvalidRequest
        );
    }
    let forged = PersonLabel::new(create_identity(0), "forged", bob.credential().key());
    let response =
        project.build_request(alice, "POST", "/v1/labels").json(&forged).send().await.unwrap();
    assert!(response.text().await.unwrap().contains("invalid_signature"));
}
