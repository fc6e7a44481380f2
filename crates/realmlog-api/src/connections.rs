//! Bounds what client connections hold together, and closes those that only hold.
//!
//! Large request and response bodies share one memory budget. When that or the file descriptors
//! run out, the connections that have been stalled or idle for longest make room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_protocol::{Rejection, require};
use slab::Slab;
use tokio::sync::Notify;

/// The bytes of all partly received requests and unsent responses.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Smaller bodies are never refused, so revocations and operators' requests always pass.
const MIN_CHARGED_BYTES: usize = 16 << 10;
/// Under pressure, a connection is closed once it has held a body for this long.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Activity {
    closed: Notify,
    /// The value of [`Connections::request_count`] at the last request.
    last_request: AtomicU64,
    open_request_count: AtomicUsize,
}

struct HeldBody {
    activity: Arc<Activity>,
    byte_count: usize,
    held_since: Instant,
}

#[derive(Default)]
struct Memory {
    /// In order of age.
    bodies: BTreeMap<u64, HeldBody>,
    next_key: u64,
    byte_count: usize,
}

impl Memory {
    fn remove_body(&mut self, key: u64) -> Option<HeldBody> {
        self.bodies.remove(&key).inspect(|body| self.byte_count -= body.byte_count)
    }

    fn make_room(&mut self, byte_count: usize, now: Instant) -> Result<(), Rejection> {
        while self.byte_count + byte_count > MAX_BUFFERED_BYTES {
            let oldest = self.bodies.first_key_value();
            let stalled = oldest.filter(|(_, body)| now - body.held_since >= MAX_HOLD_DURATION);
            let stalled = stalled.map(|(key, _)| *key).and_then(|key| self.remove_body(key));
            require!(
                stalled.map(|body| body.activity.closed.notify_one()).is_some(),
                Overloaded,
                "this node buffers {MAX_BUFFERED_BYTES} bytes of requests and responses"
            );
        }
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    open: Mutex<Slab<Arc<Activity>>>,
    request_count: AtomicU64,
    memory: Mutex<Memory>,
}

impl Connections {
    pub fn register(self: &Arc<Self>) -> Arc<ClientConnection> {
        let activity = Arc::<Activity>::default();
        let key = self.open.lock().insert(activity.clone());
        let connection =
            ClientConnection { all: self.clone(), key, activity, is_deferrable: Arc::default() };
        connection.record_request();
        Arc::new(connection)
    }

    /// Closes the connection whose last request is oldest, if possible one with none in progress.
    pub fn close_idlest_connection(&self) {
        let get_rank = |activity: &&Arc<Activity>| {
            let is_busy = activity.open_request_count.load(Ordering::Relaxed) > 0;
            (is_busy, activity.last_request.load(Ordering::Relaxed))
        };
        let open = self.open.lock();
        if let Some(activity) = open.iter().map(|(_, activity)| activity).min_by_key(get_rank) {
            activity.closed.notify_one();
        }
    }
}

/// One client's connection, from its acceptance on.
pub struct ClientConnection {
    all: Arc<Connections>,
    key: usize,
    activity: Arc<Activity>,
    /// Set while the connection carries only submissions, which wait for the tick anyway.
    pub is_deferrable: Arc<AtomicBool>,
}

impl Drop for ClientConnection {
    fn drop(&mut self) {
        self.all.open.lock().remove(self.key);
    }
}

impl ClientConnection {
    /// Resolves when the node needs this connection's resources. The caller must then drop its socket.
    pub async fn wait_until_evicted(&self) {
        self.activity.closed.notified().await;
    }

    pub(crate) fn record_request(&self) {
        let request_count = self.all.request_count.fetch_add(1, Ordering::Relaxed);
        self.activity.last_request.store(request_count, Ordering::Relaxed);
    }

    /// Counts the connection as busy until the result is dropped.
    pub(crate) fn open_request(&self) -> OpenRequest {
        self.record_request();
        self.activity.open_request_count.fetch_add(1, Ordering::Relaxed);
        OpenRequest(self.activity.clone())
    }

    pub(crate) fn create_charge(&self) -> Charge {
        Charge { all: self.all.clone(), activity: self.activity.clone(), key: None }
    }

    /// Returns `bytes`, which count against the budget until their last copy is dropped.
    pub(crate) fn charge_bytes(&self, bytes: Bytes) -> Result<Bytes, Rejection> {
        struct ChargedBytes(Bytes, Charge);

        impl AsRef<[u8]> for ChargedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        if bytes.len() < MIN_CHARGED_BYTES {
            return Ok(bytes);
        }
        let mut charged = ChargedBytes(bytes, self.create_charge());
        charged.1.grow_to(charged.0.len(), Instant::now())?;
        Ok(Bytes::from_owner(charged))
    }
}

pub(crate) struct OpenRequest(Arc<Activity>);

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.0.open_request_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// One body's share of the budget.
pub(crate) struct Charge {
    all: Arc<Connections>,
    activity: Arc<Activity>,
    key: Option<u64>,
}

impl Charge {
    /// Raises the share to `byte_count`, or fails with `overloaded`. The body's age stays.
    pub fn grow_to(&mut self, byte_count: usize, now: Instant) -> Result<(), Rejection> {
        if byte_count < MIN_CHARGED_BYTES {
            return Ok(());
        }
        let memory = &mut *self.all.memory.lock();
        let key = *self.key.get_or_insert(memory.next_key);
        memory.next_key += 1;
        let held_since = memory.remove_body(key).map_or(now, |body| body.held_since);
        memory.make_room(byte_count, now)?;
        memory.byte_count += byte_count;
        memory
            .bodies
            .insert(key, HeldBody { activity: self.activity.clone(), byte_count, held_since });
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            self.all.memory.lock().remove_body(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn is_evicted(connection: &ClientConnection) -> bool {
        connection.wait_until_evicted().now_or_never().is_some()
    }

    #[test]
    fn a_full_budget_refuses_large_bodies_until_the_oldest_one_has_stalled() {
        let (connections, now) = (Arc::<Connections>::default(), Instant::now());
        let [first, second, third] = [(); 3].map(|()| connections.register());
        let [mut oldest, mut newer, mut waiting] =
            [&first, &second, &third].map(|connection| connection.create_charge());
        oldest.grow_to(MAX_BUFFERED_BYTES / 2, now).unwrap();
        newer.grow_to(MAX_BUFFERED_BYTES / 2, now).unwrap();

        waiting.grow_to(MIN_CHARGED_BYTES - 1, now).unwrap();
        assert!(waiting.grow_to(MIN_CHARGED_BYTES, now).is_err());
        assert!(!is_evicted(&first));

        waiting.grow_to(MIN_CHARGED_BYTES, now + MAX_HOLD_DURATION).unwrap();
        assert_eq!(
            [&first, &second, &third].map(|connection| is_evicted(connection)),
            [true, false, false]
        );
        drop((oldest, newer, waiting));
        assert_eq!(connections.memory.lock().byte_count, 0);
    }

    #[test]
    fn an_idle_connection_is_closed_before_an_older_busy_one() {
        let connections = Arc::<Connections>::default();
        let busy = connections.register();
        let _request = busy.open_request();
        let [used, idle] = [(); 2].map(|()| connections.register());
        used.record_request();
        connections.close_idlest_connection();
        assert_eq!(
            [&busy, &used, &idle].map(|connection| is_evicted(connection)),
            [false, false, true]
        );
    }
}
