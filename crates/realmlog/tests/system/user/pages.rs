//! Pages of events in both directions and with filters, against a filter over the whole log.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use realmlog_client::{Client, Draft, EventOrder, EventPage, EventQuery, EventView};
use realmlog_protocol::{
    Action, ErrorCode, ExpectedVersion, MessageReference, Permission, RealmId,
};

use super::{Project, get_error_code, get_text};

/// Writes about three index blocks. Most events are in the circle that Bob is not in.
async fn write_mixed_events(project: &Project, rng: &mut StdRng, batch_count: usize) {
    let Project { alice, bob, realm, tasks, private, .. } = project;
    let agent = project.create_agent(bob, "agent", &[Permission::MessagePost]).await;
    for batch_index in 0..batch_count {
        let choices =
            [(alice, *private, 700), (alice, *tasks, 60), (bob, *tasks, 20), (&agent, *tasks, 2)];
        let (writer, circle, max_count) = choices[batch_index % choices.len()];
        let drafts = (0..rng.random_range(1..=max_count))
            .map(|number| Draft::new(circle, Action::MessagePost, number.to_string()));
        assert!(writer.send_all(*realm, drafts.collect()).await.unwrap().iter().all(Result::is_ok));
        if rng.random_bool(0.2) {
            alice.put_record(*realm, circle, "key", "value", ExpectedVersion::Any).await.unwrap();
        }
    }
    let last = alice.post_message(*realm, *private, "last").await.unwrap();
    bob.wait_for_commit(*realm, last.commit_number).await.unwrap();
}

async fn list_pages(reader: &Client, realm: RealmId, query: EventQuery) -> Vec<EventPage> {
    let (mut next, mut pages) = (Some(query), Vec::new());
    while let Some(query) = next {
        let page = reader.list_events(realm, &query).await.unwrap();
        next = query.continue_after(&page);
        pages.push(page);
    }
    pages
}

fn create_random_query(rng: &mut StdRng, log: &[EventView]) -> EventQuery {
    let mut draw = |probability| rng.random_bool(probability).then(|| log.choose(rng).unwrap());
    EventQuery {
        after: draw(0.3).map(|event| event.cursor),
        before: draw(0.3).map(|event| event.cursor),
        circle: draw(0.4).map(|event| event.circle),
        author: draw(0.4).map(|event| event.author.get_identity()),
        since: draw(0.2).map(|event| event.timestamp),
        until: draw(0.2).map(|event| event.timestamp),
        action: *[None, None, Some(Permission::RecordPut), Some(Permission::CircleCreate)]
            .choose(rng)
            .unwrap(),
        order: *[EventOrder::Oldest, EventOrder::Newest].choose(rng).unwrap(),
        limit: Some(rng.random_range(20..400)),
        ..EventQuery::default()
    }
}

fn is_match(query: &EventQuery, event: &EventView) -> bool {
    query.after.is_none_or(|after| event.cursor > after)
        && query.before.is_none_or(|before| event.cursor < before)
        && query.circle.is_none_or(|circle| event.circle == circle)
        && query.author.is_none_or(|author| event.author.get_identity() == author)
        && query.action.is_none_or(|action| event.action.get_permission() == action)
        && query.since.is_none_or(|since| event.timestamp >= since)
        && query.until.is_none_or(|until| event.timestamp < until)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_query_equals_a_filter_over_the_readable_log() {
    let (project, mut rng) = (Project::start(1).await, StdRng::seed_from_u64(1));
    let Project { alice, bob, realm, private, .. } = &project;
    // The second round extends the blocks that the first has indexed.
    for batch_count in [80, 30] {
        write_mixed_events(&project, &mut rng, batch_count).await;
        for (reader, query_count) in [(alice, 25), (bob, 100)] {
            let log =
                reader.collect_events(*realm, &EventQuery::default(), usize::MAX).await.unwrap();
            assert_eq!(log.events.len() as u64 + log.skipped_count, log.head.event_count);
            assert!(log.head.event_count > 4_096);
            assert_eq!(
                log.events.iter().any(|event| event.circle == *private),
                std::ptr::eq(reader, alice)
            );
            let queries = (0..query_count).map(|_| create_random_query(&mut rng, &log.events));
            let unfiltered_query = EventQuery { limit: Some(50), ..EventQuery::default() };
            for query in Vec::from_iter(queries.chain([unfiltered_query])) {
                let mut expected =
                    Vec::from_iter(log.events.iter().filter(|event| is_match(&query, event)));
                if query.order == EventOrder::Newest {
                    expected.reverse();
                }
                let pages = list_pages(reader, *realm, query).await;
                for page in pages.iter().filter(|page| page.has_more) {
                    assert!(page.events.last().is_none_or(|event| event.cursor == page.cursor));
                }
                assert!(pages.iter().flat_map(|page| &page.events).eq(expected), "{query:?}");
            }
        }
    }
}

#[tokio::test]
async fn pages_do_not_depend_on_the_author_action_or_time_of_a_hidden_event() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, private, .. } = &project;
    let visible = bob.post_message(*realm, *tasks, "visible").await.unwrap();
    alice.wait_for_commit(*realm, visible.commit_number).await.unwrap();
    let hidden = alice.post_message(*realm, *private, "hidden").await.unwrap();
    bob.wait_for_commit(*realm, hidden.commit_number).await.unwrap();
    let time = alice.get_event(*realm, hidden.event_id).await.unwrap().event.timestamp;
    let nobody = project.federation.organization(0).enroll_person("carol").await.unwrap();

    for order in [EventOrder::Oldest, EventOrder::Newest] {
        let base = EventQuery {
            order,
            after: Some(visible.get_cursor()),
            limit: Some(1),
            ..EventQuery::default()
        };
        let mut responses = Vec::new();
        for query in [
            EventQuery { author: Some(alice.credential().identity()), ..base },
            EventQuery { author: Some(nobody.credential().identity()), ..base },
            EventQuery { action: Some(Permission::MessagePost), ..base },
            EventQuery { action: Some(Permission::RecordPut), ..base },
            EventQuery { since: Some(time), ..base },
            EventQuery { since: Some(time + 1), ..base },
            EventQuery { until: Some(time), ..base },
            EventQuery { until: Some(time + 1), ..base },
        ] {
            responses.push(serde_json::to_string(&list_pages(bob, *realm, query).await).unwrap());
        }
        responses.dedup();
        assert_eq!(responses.len(), 1, "{responses:#?}");
    }
    for (query, expected) in [
        (
            EventQuery { message: Some(hidden.event_id), ..EventQuery::default() },
            ErrorCode::NotFound,
        ),
        (
            EventQuery {
                circle: Some(*private),
                order: EventOrder::Newest,
                ..EventQuery::default()
            },
            ErrorCode::NotCircleMember,
        ),
    ] {
        assert_eq!(get_error_code(bob.list_events(*realm, &query).await), expected);
    }
}

#[tokio::test]
async fn message_has_its_edits_and_its_redaction_and_nothing_else() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, private, .. } = &project;
    let post = alice.post_message(*realm, *tasks, "0").await.unwrap().event_id;
    let message = MessageReference { author: alice.credential().identity(), post };
    let drafts = (1..40).flat_map(|number| {
        [
            Draft::new(*tasks, Action::MessageEdit(message), number.to_string()),
            Draft::new(*tasks, Action::MessagePost, "another message"),
            Draft::new(*private, Action::MessageEdit(message), "names no message"),
        ]
    });
    alice.send_all(*realm, drafts.collect()).await.unwrap();

    let query = EventQuery { message: Some(post), limit: Some(7), ..EventQuery::default() };
    let mut expected = Vec::from_iter((0..40).map(|number| number.to_string()));
    for order in [EventOrder::Oldest, EventOrder::Newest] {
        let pages = list_pages(alice, *realm, EventQuery { order, ..query }).await;
        assert_eq!(
            Vec::from_iter(pages.iter().flat_map(|page| &page.events).map(get_text)),
            expected
        );
        expected.reverse();
    }
    alice.redact_message(*realm, *tasks, message).await.unwrap();
    let output = project
        .create_cli()
        .run_json(&format!("events {realm} --message {post} --newest --limit 2"))
        .await;
    assert_eq!(output["events"][0]["action"]["type"], "message.redact");
    assert_eq!(output["events"][1]["body_status"], "redacted");
}

#[tokio::test]
async fn events_command_filters_and_pages_backwards() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    for (writer, text) in [(alice, "a1"), (alice, "a2"), (bob, "b1"), (alice, "a3")] {
        writer.post_message(*realm, *tasks, text).await.unwrap();
    }
    let cli = project.create_cli();
    let list_texts = async |options: &str| {
        let command = format!("events shared/tasks --action message.post {options}");
        let page: EventPage = serde_json::from_value(cli.run_json(&command).await).unwrap();
        (Vec::from_iter(page.events.iter().map(get_text)).join(" "), page.cursor)
    };

    let (texts, cursor) = list_texts("--newest --limit 2 --author alice --since 1h").await;
    assert_eq!(texts, "a3 a2");
    assert_eq!(list_texts(&format!("--newest --before {cursor}")).await.0, "a1");
    assert_eq!(
        list_texts("--since 2020-01-01 --until 2999-01-01T00:00:00+01:00").await.0,
        "a1 a2 b1 a3"
    );
    let short_id = format!("{:.12}", bob.credential().identity().person);
    assert_eq!(list_texts(&format!("--author {short_id}@beta")).await.0, "b1");
    cli.assert_failure("events shared --author bob@beta", "whose names are private").await;
    assert_eq!(list_texts("--until 1h").await.0, "");
    cli.assert_failure("events shared --since yesterday", "expected a time").await;
    let mut subscription =
        alice.subscribe(*realm, EventQuery { since: Some(1), ..EventQuery::default() });
    assert_eq!(get_error_code(subscription.next_item().await), ErrorCode::InvalidRequest);
}
