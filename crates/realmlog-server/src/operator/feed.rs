//! The stream of applied commits, through which benchmarks and checkers observe deliveries.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use borsh::BorshSerialize;
use parking_lot::{Mutex, RwLock};
use realmlog_ledger::AppliedBatch;
use realmlog_protocol::require;
use serde::Deserialize;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::FeedRecord;
use super::routes::{NodeState, RouteError};
use crate::node::Node;

const MAX_SUBSCRIBERS: usize = 16;
/// A subscriber that falls further behind is disconnected.
const MAX_BUFFERED_BYTES: usize = 64 << 20;

/// The open feeds of one node.
#[derive(Default)]
pub(super) struct FeedHub(RwLock<Vec<Weak<Subscriber>>>);

#[derive(Default)]
struct Subscriber {
    buffer: Mutex<Vec<u8>>,
    has_records: Notify,
}

impl FeedHub {
    pub fn attach(node: &Node) -> Arc<Self> {
        let hub = Arc::new(Self::default());
        let listener_hub = hub.clone();
        node.ledgers.add_listener(Arc::new(move |batch| listener_hub.publish_batch(batch)));
        hub
    }

    fn publish_batch(&self, batch: &AppliedBatch) {
        for subscriber in self.0.read().iter().filter_map(Weak::upgrade) {
            let records = batch.list_commits().map(|commit| FeedRecord {
                realm: commit.realm,
                commit_number: commit.number,
                entry_count: commit.entry_count as u32,
                state_digest: commit.state_digest,
            });
            append_records(&mut subscriber.buffer.lock(), records);
            subscriber.has_records.notify_one();
        }
    }
}

impl Subscriber {
    async fn take_bytes(&self) -> io::Result<Vec<u8>> {
        loop {
            let bytes = std::mem::take(&mut *self.buffer.lock());
            match bytes.len() {
                0 => self.has_records.notified().await,
                MAX_BUFFERED_BYTES.. => return Err(io::Error::other("the feed's buffer is full")),
                _ => return Ok(bytes),
            }
        }
    }
}

fn append_records(buffer: &mut Vec<u8>, records: impl Iterator<Item = FeedRecord>) {
    if buffer.len() < MAX_BUFFERED_BYTES {
        records.for_each(|record| record.serialize(buffer).expect("writing to a Vec cannot fail"));
    }
}

#[derive(Deserialize)]
pub(super) struct FeedQuery {
    #[serde(default)]
    interval_ms: u16,
}

pub(super) async fn open_feed(
    State(node): NodeState,
    Extension(hub): Extension<Arc<FeedHub>>,
    Query(query): Query<FeedQuery>,
) -> Result<Body, RouteError> {
    let subscriber = Arc::new(Subscriber::default());
    {
        let mut subscribers = hub.0.write();
        subscribers.retain(|subscriber| subscriber.strong_count() > 0);
        require!(
            subscribers.len() < MAX_SUBSCRIBERS,
            Overloaded,
            "{MAX_SUBSCRIBERS} feeds are already open"
        );
        subscribers.push(Arc::downgrade(&subscriber));
    }
    // The heads are read after subscribing, so that no commit falls between them and the stream.
    let heads = node.ledgers.list_heads().into_iter().map(|head| FeedRecord {
        realm: head.realm,
        commit_number: head.number,
        entry_count: 0,
        state_digest: head.state_digest,
    });
    let mut head_bytes = Vec::new();
    append_records(&mut head_bytes, heads);
    subscriber.buffer.lock().splice(..0, head_bytes);

    let interval = Duration::from_millis(query.interval_ms.into());
    let stream = futures::stream::try_unfold(
        (subscriber, Instant::now()),
        move |(subscriber, next_write_at)| async move {
            if next_write_at > Instant::now() {
                tokio::time::sleep_until(next_write_at).await;
            }
            let bytes = subscriber.take_bytes().await?;
            io::Result::Ok(Some((bytes, (subscriber, Instant::now() + interval))))
        },
    );
    Ok(Body::from_stream(stream))
}
