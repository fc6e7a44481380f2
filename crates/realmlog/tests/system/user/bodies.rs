//! Bodies that arrive after their commits, or never.

use realmlog_client::{BodyStatus, Client, Draft, EventOrder, EventQuery};
use realmlog_protocol::{Action, CircleId, ExpectedVersion, Permission, Role};
use tokio::time::timeout;

use super::{Project, get_text};
use crate::support::TIMEOUT;

const POST_COUNT: usize = 4_000;

/// Fills a new circle, and adds Bob, whose organization has none of its bodies yet.
async fn join_filled_circle(project: &Project, texts: &[String]) -> CircleId {
    let Project { alice, bob, realm, .. } = project;
    let circle = alice.create_circle(*realm, realm.get_root_circle(), "history").await.unwrap();
    let drafts = texts.iter().map(|text| Draft::new(circle, Action::MessagePost, text.clone()));
    assert!(alice.send_all(*realm, drafts.collect()).await.unwrap().iter().all(Result::is_ok));
    let put = alice.put_record(*realm, circle, "key", "value", ExpectedVersion::Any).await.unwrap();
    bob.wait_for_commit(*realm, put.commit_number).await.unwrap();
    let identity = bob.credential().identity();
    let added = alice.add_member(*realm, circle, identity, Role::Reader).await.unwrap();
    bob.wait_for_commit(*realm, added.commit_number).await.unwrap();
    circle
}

async fn follow_posts(reader: &Client, project: &Project, circle: CircleId) -> Vec<String> {
    let query = EventQuery { circle: Some(circle), ..EventQuery::default() };
    let (mut subscription, mut texts) = (reader.subscribe(project.realm, query), Vec::new());
    while texts.len() < POST_COUNT {
        let event = timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
        assert_eq!(event.body_status, BodyStatus::Available, "at {}", event.cursor);
        texts.extend((event.action == Action::MessagePost).then(|| get_text(&event).to_owned()));
    }
    texts
}

#[tokio::test(flavor = "multi_thread")]
async fn new_member_reads_every_body_of_the_history_at_once() {
    let project = Project::start(1).await;
    let Project { bob, realm, .. } = &project;
    let texts = Vec::from_iter((0..POST_COUNT).map(|number| format!("{number:04000}")));
    let circle = join_filled_circle(&project, &texts).await;

    let list_posts = async |query: EventQuery| {
        let events = bob.collect_events(*realm, &query, usize::MAX).await.unwrap().events;
        let posts = events.iter().filter(|event| event.action == Action::MessagePost);
        Vec::from_iter(posts.map(|event| get_text(event).to_owned()))
    };
    let backwards = EventQuery {
        order: EventOrder::Newest,
        action: Some(Permission::MessagePost),
        ..EventQuery::default()
    };
    let (streamed, scanned, mut searched, record, listing) = tokio::join!(
        follow_posts(bob, &project, circle),
        list_posts(EventQuery::default()),
        list_posts(backwards),
        bob.get_record(*realm, circle, "key"),
        bob.list_records(*realm, circle, ""),
    );

    searched.reverse();
    assert!(streamed == texts && scanned == texts && searched == texts);
    for view in [record.unwrap().unwrap(), listing.unwrap().records.remove(0)] {
        assert_eq!(view.value.as_deref(), Some(&b"value"[..]));
    }
}
