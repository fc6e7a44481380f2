//! One stream for all of a reader's realms.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use realmlog_client::{
    AllRealmsItem, AllRealmsSubscription, Client, EventQuery, InRealm, StaleReason,
};
use realmlog_protocol::{Action, Cursor, ErrorCode, MessageReference, Permission, RealmId, Role};
use tokio::time::timeout;

use super::{Project, get_error_code, get_text};
use crate::support::TIMEOUT;

async fn read_post(subscription: &mut AllRealmsSubscription) -> (RealmId, String) {
    loop {
        let InRealm { realm, item } =
            timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
        if item.action == Action::MessagePost {
            return (realm, get_text(&item).to_owned());
        }
    }
}

/// Fails on a post that comes first.
async fn wait_for_reason(
    subscription: &mut AllRealmsSubscription,
    realm: RealmId,
    expected: StaleReason,
) {
    let wait = async {
        loop {
            match subscription.next_item().await.unwrap() {
                AllRealmsItem::Progress(progress)
                    if (progress.realm, progress.item.stale_reason) == (realm, Some(expected)) =>
                {
                    return;
                }
                AllRealmsItem::Event(event) => assert_ne!(event.item.action, Action::MessagePost),
                _ => {}
            }
        }
    };
    timeout(TIMEOUT, wait).await.unwrap()
}

async fn post_text(writer: &Client, realm: RealmId, text: &str) {
    writer.post_message(realm, realm.get_root_circle(), text.to_owned()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_event_of_300_realms_arrives_once_across_a_node_failure() {
    let project = Project::start(3).await;
    let (bob, organization) = (&project.bob, project.federation.organization(1));
    // A new connection starts at the first node.
    let reader = Client::new(organization.connect().unwrap(), bob.credential());
    let create_realms = async || {
        try_join_all((0..150).map(|_| bob.create_realm("realm", organization.id()))).await.unwrap()
    };
    let mut realms = create_realms().await;
    let mut subscription =
        reader.subscribe_to_all_realms(reader.get_current_cursors().await.unwrap());
    subscription.next_item().await.unwrap();
    realms.extend(create_realms().await);
    for text in ["0", "1", "2"] {
        futures::future::join_all(realms.iter().map(|realm| post_text(bob, *realm, text))).await;
    }

    let mut texts = BTreeMap::<_, String>::new();
    for index in 0..3 * realms.len() {
        if index == 100 {
            organization.node(0).kill().unwrap();
        } else if index == 500 {
            subscription = reader.subscribe_to_all_realms(subscription.get_cursors());
        }
        let (realm, text) = read_post(&mut subscription).await;
        *texts.entry(realm).or_default() += &text;
    }
    assert_eq!(texts, BTreeMap::from_iter(realms.iter().map(|realm| (*realm, "012".to_owned()))));
    post_text(bob, realms[0], "last").await;
    assert_eq!(read_post(&mut subscription).await, (realms[0], "last".to_owned()));
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_follows_acceptance_removal_scope_and_revocation() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, private, .. } = &project;
    let agent = project.create_agent(bob, "agent", &[Permission::Read]).await;
    let [mut subscription, mut narrow] =
        [bob, &agent].map(|reader| reader.subscribe_to_all_realms([]));
    let offer = alice.create_realm("offer", alice.credential().organization_id()).await.unwrap();
    let (root, identity) = (offer.get_root_circle(), bob.credential().identity());
    post_text(alice, offer, "history").await;
    let added = alice.add_member(offer, root, identity, Role::Reader).await.unwrap();
    bob.wait_for_commit(offer, added.commit_number).await.unwrap();
    alice.post_message(*realm, *private, "hidden").await.unwrap();
    alice.post_message(*realm, *tasks, "task").await.unwrap();

    assert_eq!(read_post(&mut subscription).await, (*realm, "task".to_owned()));
    assert!(!subscription.get_cursors().contains_key(&offer));
    bob.accept_realm(&offer.to_string()).await.unwrap();
    assert_eq!(read_post(&mut subscription).await, (offer, "history".to_owned()));

    alice.remove_member(offer, root, identity).await.unwrap();
    post_text(alice, offer, "while removed").await;
    wait_for_reason(&mut subscription, offer, StaleReason::AccessEnded).await;
    alice.add_member(offer, root, identity, Role::Reader).await.unwrap();
    assert_eq!(read_post(&mut subscription).await, (offer, "while removed".to_owned()));

    assert_eq!(read_post(&mut narrow).await, (*realm, "task".to_owned()));
    let markers = realmlog_client::get_marker_ids(*realm);
    let ids = narrow.get_cursors().into_keys().filter(|id| !markers.contains(id));
    assert_eq!(Vec::from_iter(ids), [*realm]);
    bob.revoke_grant(agent.credential().grant_id()).await.unwrap();
    alice.post_message(*realm, *tasks, "later").await.unwrap();
    assert_eq!(get_error_code(narrow.next_event().await), ErrorCode::GrantRevoked);

    let cursor = Cursor { commit_number: 1, entry_index: 9_999 };
    let mut invalid = bob.subscribe_to_all_realms([(offer, cursor)]);
    let error = loop {
        match invalid.next_event().await {
            Ok(event) => assert_eq!(event.realm, *realm),
            Err(error) => break error,
        }
    };
    assert_eq!(error.code(), ErrorCode::InvalidCursor);
    assert_eq!(read_post(&mut subscription).await, (*realm, "later".to_owned()));
    project.federation.organization(0).node(0).kill().unwrap();
    wait_for_reason(&mut subscription, offer, StaleReason::StationUnreachable).await;
}

#[tokio::test]
async fn open_realm_refuses_the_cursor_of_a_closed_redaction() {
    let Project { alice, realm, .. } = &Project::start(1).await;
    let commit_number = alice.get_head(*realm).await.unwrap().commit_number;
    for commit_number in [commit_number - 1, commit_number] {
        let cursor = Cursor { commit_number, entry_index: 4_096 };
        let query = EventQuery { after: Some(cursor), ..EventQuery::default() };
        let before_query = EventQuery { before: Some(cursor), ..EventQuery::default() };
        let mut subscription = alice.subscribe(*realm, query);
        let mut all_realms = alice.subscribe_to_all_realms([(*realm, cursor)]);
        let codes = [
            get_error_code(alice.list_events(*realm, &query).await),
            get_error_code(alice.list_events(*realm, &before_query).await),
            get_error_code(timeout(TIMEOUT, subscription.next_event()).await.unwrap()),
            get_error_code(timeout(TIMEOUT, all_realms.next_event()).await.unwrap()),
        ];
        assert_eq!(codes, [ErrorCode::InvalidCursor; 4], "{cursor}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_closed_realm_delivers_each_redaction_once_and_reports_staleness() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, .. } = &project;
    let (realm, root) = (*realm, realm.get_root_circle());
    let mut posts = Vec::new();
    for text in ["first", "second"] {
        posts.push(alice.post_message(realm, root, text).await.unwrap().event_id);
    }
    let mut subscription = bob.subscribe_to_all_realms([]);
    while read_post(&mut subscription).await.1 != "second" {}
    alice.send(realm, root, Action::RealmClose, "").await.unwrap();
    let event = timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
    assert_eq!(event.item.action, Action::RealmClose);

    for post in posts {
        let message = MessageReference { author: alice.credential().identity(), post };
        alice.redact_message(realm, root, message).await.unwrap();
        let event = timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
        assert_eq!(event.item.action, Action::MessageRedact(message));
    }
    project.federation.organization(0).node(0).kill().unwrap();
    wait_for_reason(&mut subscription, realm, StaleReason::StationUnreachable).await;
}

#[tokio::test]
async fn stream_without_realms_ends_with_its_grant() {
    let project = Project::start(1).await;
    let carol = project.federation.organization(0).enroll_person("carol").await.unwrap();
    let mut subscription = carol.subscribe_to_all_realms([]);
    assert!(matches!(subscription.next_item().await.unwrap(), AllRealmsItem::Heartbeat(None)));

    carol.revoke_grant(carol.credential().grant_id()).await.unwrap();

    assert_eq!(get_error_code(subscription.next_event().await), ErrorCode::GrantRevoked);
}

#[tokio::test]
async fn tail_resumes_all_realms_from_its_cursor_file() {
    let project = Project::start(1).await;
    let (alice, cli) = (&project.alice, project.create_cli());
    let tail = async |count| {
        let mut command = cli.build_command(&format!(
            "tail --all --json --cursor-file cursors.json --count {count}"
        ));
        let output = timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap_or_default()
    };
    tail(0).await;

    for text in ["first", "second"] {
        post_text(alice, project.realm, text).await;
        let event = tail(1).await;
        assert_eq!(
            (&event["realm"], &event["content"]["text"]),
            (&project.realm.to_string().into(), &text.into())
        );
    }
}
