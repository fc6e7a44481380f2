//! Bodies that arrive after their commits, or never.

use realmlog_client::{
    BodyStatus, Client, Draft, EventOrder, EventQuery, Problem, Subscription, SubscriptionItem,
};
use realmlog_protocol::{
    Action, CircleId, Cursor, ErrorCode, ExpectedVersion, Permission, Role, Scope,
};
use tokio::time::timeout;

use super::{HOUR, Project, get_error_code, get_text};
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
async fn reads_do_not_pass_a_body_on_a_slow_link() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, private, .. } = &project;
    let post = alice.post_message(*realm, *private, "x".repeat(1 << 20)).await.unwrap();
    let station = project.federation.organization(0).node(0).clone();
    station
        .update_faults(|faults| faults.link.egress_bytes_per_second = Some(10_000))
        .await
        .unwrap();
    let added = alice.add_member(*realm, *private, bob.credential().identity(), Role::Reader).await;
    bob.wait_for_commit(*realm, added.unwrap().commit_number).await.unwrap();
    let after = Cursor::from_record_version(post.get_cursor().to_record_version() - 1);
    let query = EventQuery { after: Some(after), ..EventQuery::default() };
    let agent = bob.delegate("agent", Scope::default(), HOUR).await.unwrap();
    let agent = Client::new(bob.connection().clone(), agent);
    let [mut subscription, mut revoked] =
        [bob, &agent].map(|reader| reader.subscribe(*realm, query));

    let wait_until_stale = async |subscription: &mut Subscription| {
        while subscription.get_stale_reason().is_none() {
            let item = subscription.next_item().await.unwrap();
            assert!(matches!(item, SubscriptionItem::Progress(_)), "{item:?}");
            assert_eq!(subscription.get_cursor(), Some(after));
        }
    };
    let page =
        project.build_request(bob, "GET", &format!("/v1/realms/{realm}/events?after={after}"));
    let (page, detail, ..) = tokio::join!(
        page.send(),
        bob.get_event(*realm, post.event_id),
        wait_until_stale(&mut subscription),
        wait_until_stale(&mut revoked),
    );
    assert_eq!(page.unwrap().json::<Problem>().await.unwrap().code, ErrorCode::ReplicaBehind);
    assert_eq!(detail.unwrap().event.body_status, BodyStatus::Unavailable);
    bob.revoke_grant(agent.credential().grant_id()).await.unwrap();
    assert_eq!(get_error_code(revoked.next_event().await), ErrorCode::GrantRevoked);

    station.update_faults(|faults| faults.link.egress_bytes_per_second = None).await.unwrap();
    let event = timeout(TIMEOUT, subscription.next_event()).await.unwrap().unwrap();
    assert_eq!((event.event_id, get_text(&event).len()), (post.event_id, 1 << 20));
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
