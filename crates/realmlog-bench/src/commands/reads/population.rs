//! The realm of `bench reads`, and what each read of it must return.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_client::{Client, Committed, Draft, EventQuery};
use realmlog_protocol::{
    Action, CircleId, Cursor, EventId, ExpectedVersion, MessageReference, Permission, RealmId,
    Role, Timestamp,
};
use realmlog_testkit::Organization;

pub const BATCH_EVENTS: usize = 1_000;
const CONCURRENT_BATCHES: usize = 8;
/// Every third event writes a record in the root circle.
pub const RECORD_INTERVAL: usize = 3;
const BODY_BYTES: usize = 256;
/// Each circle has a quarter of the posts of the previous one. The last has 1 in 16,384.
const CIRCLE_COUNT: usize = 8;
/// Each author has a 32nd of the events of the previous one. The last has 1 in 32,768.
const AUTHOR_COUNT: usize = 4;
/// Each batch ends with this many edits of one of its posts.
const EDITS_PER_BATCH: usize = 2;

pub struct Population {
    pub realm: RealmId,
    /// The first is the root circle.
    pub circles: Vec<CircleId>,
    /// Each is in every circle.
    pub authors: Vec<Client>,
    /// In log order.
    pub events: Vec<WrittenEvent>,
}

#[derive(Clone, Copy)]
pub struct WrittenEvent {
    pub cursor: Cursor,
    pub id: EventId,
    pub timestamp: Timestamp,
    pub action: Permission,
    /// The post that an edit changes.
    pub post: Option<EventId>,
    /// Determines the content and a record's key. `None` for an event of the set-up.
    pub number: Option<usize>,
    pub circle_index: usize,
    pub author_index: usize,
}

pub fn format_content(number: usize) -> String {
    // Padding by `format!` takes a tenth of the client's time for a page.
    let digits = number.to_string();
    " ".repeat(BODY_BYTES - digits.len()) + &digits
}

pub fn format_key(number: usize) -> String {
    format!("task/{number:010}")
}

impl Population {
    /// Creates a realm with `event_count` events after its genesis.
    pub async fn create(organization: &Organization, event_count: usize) -> Result<Self> {
        let owner = organization.enroll_person("person-0").await?;
        let realm = owner.create_realm("realm", organization.id()).await?;
        let mut circles = vec![realm.get_root_circle()];
        for index in 1..CIRCLE_COUNT {
            circles.push(owner.create_circle(realm, circles[0], &index.to_string()).await?);
        }
        let mut authors = vec![owner.clone()];
        for index in 1..AUTHOR_COUNT {
            let author = organization.enroll_person(&format!("person-{index}")).await?;
            for circle in &circles {
                owner
                    .add_member(realm, *circle, author.credential().identity(), Role::Writer)
                    .await?;
            }
            authors.push(author);
        }
        let set_up = owner.collect_events(realm, &EventQuery::default(), usize::MAX).await?.events;
        let mut events = Vec::from_iter(set_up.iter().map(|event| WrittenEvent {
            cursor: event.cursor,
            id: event.event_id,
            timestamp: event.timestamp,
            action: event.action.get_permission(),
            post: None,
            number: None,
            circle_index: circles.iter().take_while(|circle| **circle != event.circle).count(),
            author_index: 0,
        }));
        let number_count = event_count + 1 - events.len();
        let spawn_batch = async |first_number: usize| {
            let numbers = first_number..number_count.min(first_number + BATCH_EVENTS);
            tokio::spawn(write_batch(realm, circles.clone(), authors.clone(), numbers)).await?
        };
        let batches = stream::iter((0..number_count).step_by(BATCH_EVENTS)).map(spawn_batch);
        events.extend(batches.buffer_unordered(CONCURRENT_BATCHES).try_concat().await?);
        events.sort_unstable_by_key(|event| event.cursor);
        Ok(Self { realm, circles, authors, events })
    }
}

/// Draws an index below `count`, each `2^bit_count` times as likely as the next.
fn draw_skewed_index(rng: &mut StdRng, count: usize, bit_count: u32) -> usize {
    (count - 1).min((rng.random::<u64>().trailing_zeros() / bit_count) as usize)
}

async fn write_batch(
    realm: RealmId,
    circles: Vec<CircleId>,
    authors: Vec<Client>,
    numbers: std::ops::Range<usize>,
) -> Result<Vec<WrittenEvent>> {
    let mut rng = StdRng::seed_from_u64(numbers.start as u64);
    let is_record = |number: &usize| number.is_multiple_of(RECORD_INTERVAL);
    let posts = numbers.clone().filter(|number| !is_record(number));
    let edit_numbers = Vec::from_iter(posts.skip(1).take(EDITS_PER_BATCH));
    let mut plans = vec![Vec::new(); AUTHOR_COUNT];
    for number in numbers.filter(|number| !edit_numbers.contains(number)) {
        let circle_index =
            if is_record(&number) { 0 } else { draw_skewed_index(&mut rng, CIRCLE_COUNT, 2) };
        plans[draw_skewed_index(&mut rng, AUTHOR_COUNT, 5)].push((number, circle_index));
    }
    let mut events = Vec::new();
    for (author_index, plan) in plans.into_iter().enumerate().filter(|(_, plan)| !plan.is_empty()) {
        let (author, mut drafts) = (&authors[author_index], Vec::new());
        for &(number, circle_index) in &plan {
            let (circle, key, content) =
                (circles[circle_index], format_key(number), format_content(number));
            drafts.push(match is_record(&number) {
                true => {
                    author
                        .create_record_draft(realm, circle, &key, content, ExpectedVersion::Absent)
                        .await?
                }
                false => Draft::new(circle, Action::MessagePost, content),
            });
        }
        for ((number, circle_index), result) in
            plan.into_iter().zip(author.send_all(realm, drafts).await?)
        {
            let action =
                if is_record(&number) { Permission::RecordPut } else { Permission::MessagePost };
            events.push(WrittenEvent::new(&result?, action, number, circle_index, author_index));
        }
    }
    let Some(&post) = events.iter().find(|event| event.action == Permission::MessagePost) else {
        return Ok(events);
    };
    let (author, circle) = (&authors[post.author_index], circles[post.circle_index]);
    let message = MessageReference { author: author.credential().identity(), post: post.id };
    for number in edit_numbers {
        let committed = author.edit_message(realm, circle, message, format_content(number)).await?;
        let edit = WrittenEvent::new(
            &committed,
            Permission::MessageEdit,
            number,
            post.circle_index,
            post.author_index,
        );
        events.push(WrittenEvent { post: Some(post.id), ..edit });
    }
    Ok(events)
}

impl WrittenEvent {
    fn new(
        committed: &Committed,
        action: Permission,
        number: usize,
        circle_index: usize,
        author_index: usize,
    ) -> Self {
        Self {
            cursor: committed.get_cursor(),
            id: committed.event_id,
            timestamp: committed.receipt.header.timestamp,
            action,
            post: None,
            number: Some(number),
            circle_index,
            author_index,
        }
    }
}
