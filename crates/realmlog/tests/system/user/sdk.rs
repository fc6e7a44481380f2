//! The Rust SDK against honest nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use realmlog_client::{
    BodyStatus, Client, Connection, ConnectionOptions, Draft, EventQuery, get_current_time,
};
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{
    Action, Basis, ErrorCode, ExpectedVersion, MessageReference, Outcome, Permission, RealmId,
    RecordBody, Role, Scope, encode,
};

use super::{HOUR, Project, get_error_code, get_text};
use crate::support::TIMEOUT;

#[tokio::test]
async fn batches_keep_their_order_across_requests_and_pages() {
    let project = Project::start(1).await;
    let Project { bob, realm, tasks, .. } = &project;
    let mut query =
        EventQuery { limit: Some(700), ..project.create_live_query(Some(*tasks)).await };
    let mut expected: Vec<_> = (0..2_500).map(|number| number.to_string().into_bytes()).collect();
    expected.extend([vec![], vec![0xff; MAX_BODY_BYTES], vec![0; MAX_BODY_BYTES]]);
    let drafts =
        expected.iter().map(|content| Draft::new(*tasks, Action::MessagePost, content.clone()));
    assert!(bob.send_all(*realm, drafts.collect()).await.unwrap().iter().all(Result::is_ok));

    let mut contents = Vec::new();
    loop {
        let page = bob.list_events(*realm, &query).await.unwrap();
        contents.extend(page.events.into_iter().map(|event| event.content.unwrap().to_vec()));
        query.after = Some(page.cursor);
        if !page.has_more {
            break;
        }
    }
    assert!(contents == expected);
    let oversized = bob.post_message(*realm, *tasks, vec![0; MAX_BODY_BYTES + 1]).await;
    assert_eq!(get_error_code(oversized), ErrorCode::BodyTooLarge);
}

#[tokio::test]
async fn write_is_signed_again_when_the_role_is_newer_than_the_known_basis() {
    let Project { alice, bob, realm, private, federation: _federation, .. } =
        Project::start(1).await;
    let added =
        alice.add_member(realm, private, bob.credential().identity(), Role::Writer).await.unwrap();
    let posted = bob.post_message(realm, private, "text").await.unwrap();
    assert_eq!(posted.commit_number, added.commit_number + 1);
}

#[tokio::test]
async fn exactly_one_competing_agent_claims_a_record() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let version = alice
        .put_record(*realm, *tasks, "task", "open", ExpectedVersion::Absent)
        .await
        .unwrap()
        .get_record_version();
    let mut agents = Vec::new();
    for person in [alice, bob].repeat(4) {
        agents.push(project.create_agent(person, "worker", &[Permission::RecordPut]).await);
    }
    let claims = try_join_all(
        agents
            .iter()
            .map(|agent| agent.claim_record(*realm, *tasks, "task", "claimed", version, HOUR)),
    )
    .await
    .unwrap();
    let winners: Vec<_> =
        agents.iter().zip(claims).filter_map(|(agent, claim)| Some((agent, claim?))).collect();
    let [(winner, version)] = winners[..] else { panic!("{} agents won", winners.len()) };

    assert_eq!(
        get_error_code(alice.put_record(*realm, *tasks, "task", "", ExpectedVersion::Any).await),
        ErrorCode::RecordHeld
    );
    assert!(alice.get_record(*realm, *tasks, "task").await.unwrap().unwrap().hold.is_some());
    winner
        .put_record(*realm, *tasks, "task", "done", ExpectedVersion::Exact(version))
        .await
        .unwrap();
    bob.delete_record(*realm, *tasks, "task", ExpectedVersion::Any).await.unwrap();
    assert_eq!(bob.get_record(*realm, *tasks, "task").await.unwrap(), None);
}

#[tokio::test]
async fn list_then_watch_misses_no_concurrent_write() {
    let Project { alice, realm, tasks, federation: _federation, .. } = Project::start(1).await;
    let keys: Vec<_> = (0..1_300).map(|number| format!("task/{number}")).collect();
    let put =
        async |key: &String| alice.put_record(realm, tasks, key, "", ExpectedVersion::Absent).await;
    try_join_all(keys[..1_200].iter().map(&put)).await.unwrap();
    let write = async {
        for key in &keys[1_200..] {
            put(key).await.unwrap();
        }
        alice.post_message(realm, tasks, "end").await.unwrap();
    };
    let ((), listing) = tokio::join!(write, alice.list_then_watch(realm, tasks));
    let (records, mut subscription) = listing.unwrap();
    let mut seen: BTreeSet<_> = records.into_iter().map(|record| record.key.unwrap()).collect();
    while let Some(key) = subscription.next_event().await.unwrap().key {
        seen.insert(key);
    }
    assert!(seen == BTreeSet::from_iter(keys.clone()));
    for (reference, expected_count) in [("shared", 1), (&realm.to_string()[..8], 1), ("share", 0)] {
        assert_eq!(alice.find_realms(reference).await.unwrap().len(), expected_count);
    }
    assert_eq!(alice.list_records(realm, tasks, "task/129").await.unwrap().records.len(), 11);
}

#[tokio::test]
async fn misleading_and_redacted_bodies_are_not_shown() {
    let Project { alice, realm, tasks, federation: _federation, .. } = Project::start(1).await;
    let draft =
        alice.create_record_draft(realm, tasks, "own key", "", ExpectedVersion::Any).await.unwrap();
    let content = encode(&RecordBody { key: "another key".into(), value: "value".into() });
    let put = alice.send(realm, tasks, draft.action, content).await.unwrap();
    let post = alice.post_message(realm, tasks, "first").await.unwrap();
    let message = MessageReference { author: alice.credential().identity(), post: post.event_id };
    let edit = alice.edit_message(realm, tasks, message, "second").await.unwrap();
    let edit_view = alice.get_event(realm, edit.event_id).await.unwrap().event;
    assert_eq!(get_text(&edit_view), "second");
    assert_eq!(
        edit_view.message_id,
        alice.get_event(realm, post.event_id).await.unwrap().event.message_id
    );

    alice.redact_message(realm, tasks, message).await.unwrap();
    for (committed, expected) in
        [(put, BodyStatus::Malformed), (post, BodyStatus::Redacted), (edit, BodyStatus::Redacted)]
    {
        let event = alice.get_event(realm, committed.event_id).await.unwrap().event;
        assert_eq!((event.body_status, event.key, event.content), (expected, None, None));
    }
}

#[tokio::test]
async fn renewal_outlasts_the_first_grant_with_no_failed_write() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let first = alice.delegate("agent", Scope::ANY, Duration::from_secs(4)).await.unwrap();
    let agent = Client::new(alice.connection().clone(), first.clone());
    let mut subscription = agent.subscribe(*realm, project.create_live_query(None).await);
    subscription.next_item().await.unwrap();
    let renewal = tokio::spawn(agent.clone().run_renewal(alice.clone(), HOUR));
    while get_current_time() < first.find_expiry().unwrap() + 1_000 {
        let committed = agent.post_message(*realm, *tasks, "text").await.unwrap();
        let event = subscription.next_event().await.unwrap();
        assert_eq!(
            (event.event_id, event.author.agent),
            (committed.event_id, Some(first.grant().agent))
        );
        assert_eq!(event.author.agent_name.as_deref(), Some("agent"));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    renewal.abort();
    agent.set_credential(first);
    assert_eq!(
        get_error_code(agent.post_message(*realm, *tasks, "text").await),
        ErrorCode::GrantExpired
    );
}

#[tokio::test]
async fn submission_to_an_unknown_realm_is_refused_without_the_retry_timeout() {
    let project = Project::start(1).await;
    let (realm, basis) = (RealmId(project.tasks.0), Basis::ZERO);
    let credential = project.alice.credential();
    let post = credential.sign_event(realm, project.tasks, basis, Action::MessagePost, "".into());
    let options = ConnectionOptions {
        retry_timeout: HOUR,
        ..ConnectionOptions::new(project.list_endpoints(&project.alice))
    };
    let (connection, submissions) = (Connection::new(options).unwrap(), [post]);
    let outcomes = tokio::time::timeout(TIMEOUT, connection.submit(&submissions)).await.unwrap();
    assert!(
        matches!(&outcomes[..], [Outcome::Refused(reason)] if reason.code == ErrorCode::UnknownRealm),
        "{outcomes:?}"
    );
}
