//! Bounds what client connections hold together, and closes those that only hold.
//!
//! When the file descriptors run out, the connection that has been idle for longest is closed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use hyper::rt::Executor;
use parking_lot::Mutex;
use realmlog_protocol::Rejection;
use slab::Slab;
use tokio::sync::Notify;

use crate::body_memory::{BodyMemory, Charge, MIN_CHARGED_BYTES};
use crate::placement::Placement;

#[derive(Default)]
struct Activity {
    closed: Arc<Notify>,
    /// The value of [`Connections::request_count`] at the last request.
    last_request: AtomicU64,
    open_request_count: AtomicUsize,
}

#[derive(Default)]
pub(crate) struct Connections {
    open: Mutex<Slab<Arc<Activity>>>,
    request_count: AtomicU64,
    /// Separate budgets, so that unread responses delay no write.
    uploads: Arc<BodyMemory>,
    responses: Arc<BodyMemory>,
}

impl Connections {
    pub fn register(self: &Arc<Self>, placement: Placement) -> Arc<ClientConnection> {
        let activity = Arc::<Activity>::default();
        let key = self.open.lock().insert(activity.clone());
        let connection = ClientConnection {
            all: self.clone(),
            key,
            activity,
            placement,
            is_deferrable: Arc::default(),
        };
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
    pub(crate) placement: Placement,
    /// Set while the connection carries only submissions, which wait for the tick anyway.
    pub is_deferrable: Arc<AtomicBool>,
}

impl Drop for ClientConnection {
    fn drop(&mut self) {
        self.all.open.lock().remove(self.key);
    }
}

impl ClientConnection {
    /// Spawns the task that serves this connection, on threads that suit its traffic.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.placement.execute(task);
    }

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

    /// Returns the share of a request body. Its eviction fails only that request.
    pub(crate) fn start_upload(&self) -> Charge {
        Charge::for_upload(self.all.uploads.clone())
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
        self.placement.record_body(bytes.len());
        let charge = Charge::for_response(self.all.responses.clone(), self.activity.closed.clone());
        let mut charged = ChargedBytes(bytes, charge);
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use realmlog_transport::IoThreads;

    use super::*;
    use crate::side_runtime::SideRuntime;

    fn is_evicted(connection: &ClientConnection) -> bool {
        connection.wait_until_evicted().now_or_never().is_some()
    }

    #[test]
    fn an_idle_connection_is_closed_before_an_older_busy_one() {
        let connections = Arc::<Connections>::default();
        let placement = Placement::new(IoThreads::new(0), Arc::new(SideRuntime::new("heavy")));
        let busy = connections.register(placement.clone());
        let _request = busy.open_request();
        let [used, idle] = [(); 2].map(|()| connections.register(placement.clone()));
        used.record_request();
        connections.close_idlest_connection();
        assert_eq!(
            [&busy, &used, &idle].map(|connection| is_evicted(connection)),
            [false, false, true]
        );
    }
}
