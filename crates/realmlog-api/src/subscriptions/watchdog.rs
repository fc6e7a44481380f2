//! Ends a stream whose connection has stopped polling it, once its reader's grants or token end.
//!
//! A stream that is polled checks them itself, and one that is not would keep its subscriptions.

use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use futures::StreamExt;
use parking_lot::Mutex;
use realmlog_client::{HEARTBEAT_INTERVAL, Problem};

use super::messages::render_message;
use crate::ApiState;
use crate::reader::Reader;

/// A stream whose client reads is polled at least once in this time.
const CHECK_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_secs(1));

struct WatchedStream {
    chunks: BodyDataStream,
    was_polled: bool,
    waker: Waker,
}

/// Returns a body with the messages of `body`.
pub(super) fn add_watchdog(api: Arc<ApiState>, reader: Reader, body: Body) -> Body {
    let (chunks, waker) = (body.into_data_stream(), Waker::noop().clone());
    let stream = Arc::new(Mutex::new(WatchedStream { chunks, was_polled: false, waker }));
    tokio::spawn(watch_stream(api, reader, Arc::downgrade(&stream)));
    Body::from_stream(futures::stream::poll_fn(move |context| {
        let mut stream = stream.lock();
        stream.was_polled = true;
        stream.waker.clone_from(context.waker());
        stream.chunks.poll_next_unpin(context)
    }))
}

async fn watch_stream(api: Arc<ApiState>, reader: Reader, stream: Weak<Mutex<WatchedStream>>) {
    let error = loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let was_polled = match stream.upgrade() {
            // The lock is held during a poll, for which this task must not block.
            Some(stream) => {
                stream.try_lock().is_none_or(|mut stream| std::mem::take(&mut stream.was_polled))
            }
            None => return,
        };
        if !was_polled
            && let Err(error) = reader.authorize(&api).await
            && !error.0.code.is_retryable()
        {
            break error;
        }
    };
    if let Some(stream) = stream.upgrade() {
        let message = render_message("close", None, &Problem::from(error.0));
        let mut stream = stream.lock();
        stream.chunks = Body::from(message).into_data_stream();
        stream.waker.wake_by_ref();
    }
}
