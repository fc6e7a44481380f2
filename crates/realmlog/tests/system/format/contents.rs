//! The events of an archive's shared realms, and the answers that a node gives about them.

use std::time::Duration;

use realmlog_client::{Client, EventQuery, RecordWrite};
use realmlog_protocol::{ExpectedVersion, MessageReference, RealmId, Scope};
use realmlog_testkit::Node;
use serde_json::{Value, json};

const HOUR: Duration = Duration::from_secs(3_600);

/// Commits edits, redactions and record writes, and an event of an agent that is then revoked.
/// Returns the last commit number.
pub async fn write_events(author: &Client, realm: RealmId, label: &str) -> u64 {
    let (circle, identity) = (realm.get_root_circle(), author.credential().identity());
    for (name, is_redacted) in [("edited", false), ("redacted", true)] {
        let post = author.post_message(realm, circle, format!("{label} {name}")).await.unwrap();
        let message = MessageReference { author: identity, post: post.event_id };
        author.edit_message(realm, circle, message, format!("{label} {name} 2")).await.unwrap();
        if is_redacted {
            author.redact_message(realm, circle, message).await.unwrap();
        }
    }
    let [held, deleted] = ["held", "deleted"].map(|name| format!("{label} {name}"));
    let write = RecordWrite { hold: Some(HOUR), ..ExpectedVersion::Any.into() };
    for key in [&held, &deleted, &held] {
        author.put_record(realm, circle, key, key.clone(), write).await.unwrap();
    }
    author.delete_record(realm, circle, &deleted, ExpectedVersion::Any).await.unwrap();

    let credential = author.delegate(label, Scope::ANY, HOUR).await.unwrap();
    let agent = Client::new(author.connection().clone(), credential);
    let last = agent.post_message(realm, circle, format!("{label} by an agent")).await.unwrap();
    let revocation = author.revoke_grant(agent.credential().grant_id()).await.unwrap();
    author.wait_for_revocation(revocation.revocation_count).await.unwrap();
    last.commit_number
}

/// Describes what `node` stores of `realm`, through routes that need no peer.
pub async fn describe_stored_realm(node: &Node, realm: RealmId) -> Value {
    let head = node.operator().get_head(realm).await.unwrap().expect("the node lacks the realm");
    let bodies = node.operator().count_bodies(realm).await.unwrap();
    json!([head.commit_number, head.state_digest, bodies.present, bodies.redacted])
}

/// Describes every event and record of `realm` as `reader` gets them.
pub async fn describe_answers(reader: &Client, realm: RealmId) -> Value {
    // A page ends early if the archive is slow.
    let (mut query, mut events) = (EventQuery::default(), Vec::new());
    loop {
        let page = reader.list_events(realm, &query).await.unwrap();
        events.extend(page.events);
        if !page.has_more {
            break;
        }
        query.after = Some(page.cursor);
    }
    let events = events.iter().map(|event| {
        let position = (event.cursor.commit_number, event.cursor.entry_index);
        json!([position, event.event_id, event.timestamp, event.body_status, event.content])
    });
    let mut records =
        reader.list_records(realm, realm.get_root_circle(), "").await.unwrap().records;
    // The order in which the archives list them.
    records.sort_by_key(|view| view.hashed_key);
    let records = records.iter().map(|record| {
        json!([record.key, record.value, record.version, record.hold.map(|hold| hold.until)])
    });
    events.chain(records).collect()
}
