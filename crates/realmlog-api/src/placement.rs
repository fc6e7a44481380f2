//! Chooses the threads on which the tasks of a client connection run.
//!
//! They start on the node's event loop, where a small request costs no wake-up of another thread.
//! That loop also serves Raft, revocations and operators. So a connection that transfers large
//! bodies, or sends what the station refuses, continues on threads of a lower priority.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::rt::Executor;
use parking_lot::Mutex;
use realmlog_client::pipelining::MAX_PIPELINED_BODY_BYTES;
use realmlog_protocol::Outcome;
use realmlog_transport::IoThreads;
use tokio::runtime::Handle;

use crate::side_runtime::SideRuntime;

/// A connection returns to the event loop after this long without heavy use.
const RETURN_DELAY: Duration = Duration::from_secs(1);

/// Spawns the tasks of one connection. Clones share its state.
#[derive(Clone)]
pub(crate) struct Placement(Arc<Shared>);

struct Shared {
    io_threads: IoThreads,
    heavy_runtime: Arc<SideRuntime>,
    last_heavy_use: Mutex<Option<Instant>>,
}

impl Placement {
    pub fn new(io_threads: IoThreads, heavy_runtime: Arc<SideRuntime>) -> Self {
        Self(Arc::new(Shared { io_threads, heavy_runtime, last_heavy_use: Mutex::default() }))
    }

    /// Records a request or response body of at least `byte_count` bytes.
    pub fn record_body(&self, byte_count: usize) {
        if byte_count > MAX_PIPELINED_BODY_BYTES {
            self.record_heavy_use();
        }
    }

    pub fn record_outcomes(&self, outcomes: &[Outcome]) {
        if outcomes.iter().any(Outcome::is_overloaded) {
            self.record_heavy_use();
        }
    }

    fn record_heavy_use(&self) {
        *self.0.last_heavy_use.lock() = Some(Instant::now());
    }

    /// Returns `None` unless the connection has had heavy use lately.
    fn select_runtime(&self) -> Option<Handle> {
        let mut last_heavy_use = self.0.last_heavy_use.lock();
        last_heavy_use.take_if(|time| time.elapsed() >= RETURN_DELAY);
        last_heavy_use.map(|_| self.0.heavy_runtime.get_handle().clone())
    }
}

impl<Task: Future<Output = ()> + Send + 'static> Executor<Task> for Placement {
    fn execute(&self, task: Task) {
        let placement = self.clone();
        self.0.io_threads.spawn_pinnable_task(task, move || placement.select_runtime());
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::reject;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn only_a_connection_with_heavy_use_leaves_the_event_loop() {
        let create_outcome = |rejection| [Outcome::Unknown(rejection)];
        for (byte_count, outcomes, is_heavy) in [
            (MAX_PIPELINED_BODY_BYTES, create_outcome(reject!(Timeout, "")), false),
            (MAX_PIPELINED_BODY_BYTES + 1, create_outcome(reject!(Timeout, "")), true),
            (0, create_outcome(reject!(Overloaded, "")), true),
        ] {
            let placement =
                Placement::new(IoThreads::new(0), Arc::new(SideRuntime::start("heavy").unwrap()));
            placement.record_body(byte_count);
            placement.record_outcomes(&outcomes);
            // The test's own delays must not end the heavy use.
            placement
                .0
                .last_heavy_use
                .lock()
                .iter_mut()
                .for_each(|time| *time += 600 * RETURN_DELAY);
            let (sender, receiver) = oneshot::channel();
            placement.execute(async { _ = sender.send(std::thread::current()) });
            assert_eq!(receiver.await.unwrap().name() == Some("heavy"), is_heavy);
        }
    }
}
