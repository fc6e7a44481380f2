//! Bounds what client connections hold together, and closes those that only hold.
//!
//! Large bodies in transit count against `body_memory`. All else that a request holds, from its
//! head to the last byte of its response, is its connection's backlog.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use hyper::rt::Executor;
use parking_lot::Mutex;
use realmlog_protocol::Rejection;
use slab::Slab;
use tokio::sync::Notify;

use crate::body_memory::{BodyKind, BodyMemory, Charge, MIN_CHARGED_BYTES};
use crate::placement::Placement;

/// Above this sum, connections are closed.
const MAX_BACKLOG_BYTES: usize = 256 << 20;
/// A stream holds its request indefinitely. Above this sum, the oldest streams are closed first.
const MAX_STREAM_BACKLOG_BYTES: usize = MAX_BACKLOG_BYTES / 2;
/// This much of each backlog is not counted, so a connection with a few small requests stays open.
const UNCOUNTED_BACKLOG_BYTES: usize = 48 << 10;

#[derive(Default)]
struct Activity {
    eviction: Arc<Notify>,
    usage: Mutex<Usage>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The value of [`Connections::request_count`] at the last request.
    last_request: u64,
    open_request_count: usize,
    backlog_bytes: usize,
    /// The part of `backlog_bytes` that the requests of open streams hold.
    stream_bytes: usize,
    /// Also set when the socket has closed by itself.
    is_evicted: bool,
}

impl Usage {
    fn get_counted_bytes(&self) -> usize {
        if self.is_evicted { 0 } else { self.backlog_bytes.saturating_sub(UNCOUNTED_BACKLOG_BYTES) }
    }

    fn get_counted_stream_bytes(&self) -> usize {
        Self { backlog_bytes: self.stream_bytes, ..*self }.get_counted_bytes()
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    /// One entry for each open socket.
    open: Mutex<Slab<Arc<Activity>>>,
    socket_closed: Notify,
    request_count: AtomicU64,
    /// The sum of [`Usage::get_counted_bytes`].
    backlog_bytes: AtomicUsize,
    /// Separate budgets, so that unread responses delay no write.
    uploads: Arc<BodyMemory>,
    responses: Arc<BodyMemory>,
}

impl Connections {
    /// Runs `serve` until it ends or the node needs the connection's resources.
    pub fn spawn_connection<Task: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        placement: Placement,
        serve: impl FnOnce(Arc<ClientConnection>) -> Task,
    ) {
        let (all, activity) = (self.clone(), Arc::<Activity>::default());
        let key = self.open.lock().insert(activity.clone());
        let connection = ClientConnection {
            all: all.clone(),
            activity: activity.clone(),
            placement: placement.clone(),
            is_deferrable: Arc::default(),
        };
        connection.record_request();
        let task = serve(Arc::new(connection));
        placement.execute(async move {
            tokio::select! {
                () = task => {}
                () = activity.eviction.notified() => {}
            }
            // A cancelled request can keep its `ClientConnection` after the socket is closed.
            all.update_usage(&activity, |usage| usage.is_evicted = true);
            all.open.lock().remove(key);
            all.socket_closed.notify_waiters();
        });
    }

    /// Returns once at most `max_count` sockets are open. It closes those whose last request is
    /// oldest, if possible ones with none in progress.
    pub async fn close_excess_connections(&self, max_count: usize) {
        loop {
            let socket_closed = self.socket_closed.notified();
            {
                let open = self.open.lock();
                if open.len() <= max_count {
                    return;
                }
                self.evict_first_connection(&open, |usage| {
                    (!usage.is_evicted, usage.open_request_count > 0, usage.last_request)
                });
            }
            socket_closed.await;
        }
    }

    fn evict_first_connection<Rank: Ord>(
        &self,
        open: &Slab<Arc<Activity>>,
        get_rank: impl Fn(&Usage) -> Rank,
    ) {
        let activities = open.iter().map(|(_, activity)| activity);
        if let Some(activity) = activities.min_by_key(|activity| get_rank(&activity.usage.lock())) {
            self.evict_connection(activity);
        }
    }

    fn evict_connection(&self, activity: &Activity) {
        self.update_usage(activity, |usage| usage.is_evicted = true);
        activity.eviction.notify_one();
    }

    /// Returns whether `update` has raised `backlog_bytes` above [`MAX_BACKLOG_BYTES`].
    fn update_usage(&self, activity: &Activity, update: impl FnOnce(&mut Usage)) -> bool {
        let usage = &mut *activity.usage.lock();
        let old_bytes = usage.get_counted_bytes();
        update(usage);
        let new_bytes = usage.get_counted_bytes();
        let change = new_bytes.abs_diff(old_bytes);
        if new_bytes < old_bytes {
            self.backlog_bytes.fetch_sub(change, Ordering::Relaxed);
        }
        new_bytes > old_bytes
            && self.backlog_bytes.fetch_add(change, Ordering::Relaxed) + change > MAX_BACKLOG_BYTES
    }

    fn evict_largest_backlog(&self) {
        let open = self.open.lock();
        self.evict_excess_streams(&open);
        if self.is_backlog_full() {
            self.evict_first_connection(&open, |usage| Reverse(usage.get_counted_bytes()));
        }
    }

    fn is_backlog_full(&self) -> bool {
        self.backlog_bytes.load(Ordering::Relaxed) > MAX_BACKLOG_BYTES
    }

    /// Closes the oldest streams while the backlog is full and they exceed [`MAX_STREAM_BACKLOG_BYTES`].
    fn evict_excess_streams(&self, open: &Slab<Arc<Activity>>) {
        let usages = open.iter().map(|(_, activity)| (activity, *activity.usage.lock()));
        let mut streams: Vec<_> =
            usages.filter(|(_, usage)| usage.get_counted_stream_bytes() > 0).collect();
        let mut stream_bytes: usize =
            streams.iter().map(|(_, usage)| usage.get_counted_stream_bytes()).sum();
        streams.sort_unstable_by_key(|(_, usage)| usage.last_request);
        for (activity, usage) in streams {
            if stream_bytes <= MAX_STREAM_BACKLOG_BYTES || !self.is_backlog_full() {
                return;
            }
            stream_bytes -= usage.get_counted_stream_bytes();
            self.evict_connection(activity);
        }
    }
}

/// One client's connection, from its acceptance on.
pub struct ClientConnection {
    all: Arc<Connections>,
    activity: Arc<Activity>,
    pub(crate) placement: Placement,
    /// Set while the connection carries only submissions, which wait for the tick anyway.
    pub is_deferrable: Arc<AtomicBool>,
}

impl ClientConnection {
    fn update_usage(&self, update: impl FnOnce(&mut Usage)) {
        if self.all.update_usage(&self.activity, update) {
            self.all.evict_largest_backlog();
        }
    }

    pub(crate) fn record_request(&self) {
        let request_count = self.all.request_count.fetch_add(1, Ordering::Relaxed);
        self.activity.usage.lock().last_request = request_count;
    }

    /// Counts the connection as busy, and `byte_count` in its backlog, until the result is dropped.
    pub(crate) fn open_request(self: &Arc<Self>, byte_count: usize) -> OpenRequest {
        self.update_usage(|usage| {
            usage.open_request_count += 1;
            usage.backlog_bytes += byte_count;
        });
        OpenRequest { connection: self.clone(), byte_count, stream_bytes: 0 }
    }

    /// The eviction of an upload fails only that request. That of a response closes the connection.
    pub(crate) fn create_charge(&self, kind: BodyKind) -> Charge {
        match kind {
            BodyKind::Upload => Charge::new(self.all.uploads.clone(), kind, Arc::default()),
            _ => Charge::new(self.all.responses.clone(), kind, self.activity.eviction.clone()),
        }
    }
}

/// A part of a connection's backlog.
pub(crate) struct OpenRequest {
    pub connection: Arc<ClientConnection>,
    byte_count: usize,
    stream_bytes: usize,
}

impl OpenRequest {
    /// Counts the request's present bytes as held by a stream, which keeps its parsed request.
    pub fn mark_as_stream(&mut self) {
        let old_count = std::mem::replace(&mut self.stream_bytes, self.byte_count);
        self.connection.update_usage(|usage| {
            usage.stream_bytes = usage.stream_bytes - old_count + self.stream_bytes
        });
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn set_byte_count(&mut self, byte_count: usize) {
        let old_count = std::mem::replace(&mut self.byte_count, byte_count);
        self.connection.update_usage(|usage| {
            usage.backlog_bytes = usage.backlog_bytes - old_count + byte_count;
        });
    }

    /// Returns `bytes`. They and this request stay counted until their last copy is dropped.
    pub fn charge_bytes(mut self, bytes: Bytes, kind: BodyKind) -> Result<Bytes, Rejection> {
        let mut charge = None;
        if bytes.len() < MIN_CHARGED_BYTES {
            self.set_byte_count(self.byte_count + bytes.len());
        } else {
            self.connection.placement.record_body(bytes.len());
            let charge = charge.insert(self.connection.create_charge(kind));
            charge.grow_to(bytes.len(), Instant::now())?;
        }
        Ok(self.attach_to_bytes(bytes, charge))
    }

    /// Returns `bytes`, whose last copy releases this request and `charge`.
    pub fn attach_to_bytes(self, bytes: Bytes, charge: Option<Charge>) -> Bytes {
        struct ChargedBytes {
            bytes: Bytes,
            _charges: (OpenRequest, Option<Charge>),
        }

        impl AsRef<[u8]> for ChargedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }

        Bytes::from_owner(ChargedBytes { bytes, _charges: (self, charge) })
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.connection.update_usage(|usage| {
            usage.open_request_count -= 1;
            usage.backlog_bytes -= self.byte_count;
            usage.stream_bytes -= self.stream_bytes;
        });
    }
}

#[cfg(test)]
mod tests {
    use realmlog_transport::IoThreads;

    use super::*;
    use crate::side_runtime::SideRuntime;

    fn open_connections<const COUNT: usize>() -> (Arc<Connections>, [Arc<ClientConnection>; COUNT])
    {
        let connections = Arc::<Connections>::default();
        let runtime = Arc::new(SideRuntime::start("heavy").unwrap());
        let open_connection = |_| {
            let mut result = None;
            let placement = Placement::new(IoThreads::new(0), runtime.clone());
            connections.spawn_connection(placement, |connection| {
                result = Some(connection);
                std::future::pending()
            });
            result.unwrap()
        };
        (connections.clone(), std::array::from_fn(open_connection))
    }

    fn is_evicted(connection: &Arc<ClientConnection>) -> bool {
        connection.activity.usage.lock().is_evicted
    }

    #[tokio::test]
    async fn an_idle_connection_is_closed_before_an_older_busy_one() {
        let (connections, [busy, used, idle]) = open_connections();
        let _request = busy.open_request(0);
        used.record_request();
        connections.close_excess_connections(2).await;
        assert_eq!([&busy, &used, &idle].map(is_evicted), [false, false, true]);
        // `idle` outlives its socket, and must not be selected again.
        connections.close_excess_connections(1).await;
        assert_eq!([&busy, &used].map(is_evicted), [false, true]);
    }

    #[tokio::test]
    async fn streams_that_fill_the_backlog_are_closed_before_a_larger_request() {
        let (_connections, [writer, readers @ ..]) = open_connections::<9>();
        let _streams = readers.each_ref().map(|reader| {
            let mut request = reader.open_request(MAX_BACKLOG_BYTES / 8);
            request.mark_as_stream();
            request
        });
        let _request = writer.open_request(MAX_BACKLOG_BYTES / 4);
        assert!(!is_evicted(&writer));
        assert!(readers[..2].iter().all(is_evicted));
        assert!(!readers[2..].iter().any(is_evicted));
    }

    #[tokio::test]
    async fn a_full_backlog_closes_the_connection_that_holds_most() {
        let (connections, [medium, large, small]) = open_connections();
        let requests = [
            medium.open_request(MAX_BACKLOG_BYTES / 4 + UNCOUNTED_BACKLOG_BYTES),
            large.open_request(MAX_BACKLOG_BYTES / 4 * 3 + UNCOUNTED_BACKLOG_BYTES),
            small.open_request(UNCOUNTED_BACKLOG_BYTES),
        ];
        assert_eq!([&medium, &large, &small].map(is_evicted), [false; 3]);
        let response = small.open_request(0).charge_bytes("x".into(), BodyKind::ReadResponse);
        assert_eq!([&medium, &large, &small].map(is_evicted), [false, true, false]);
        drop((requests, response.unwrap()));
        assert_eq!(connections.backlog_bytes.load(Ordering::Relaxed), 0);
    }
}
