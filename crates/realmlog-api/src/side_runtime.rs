//! Threads of a lower priority than the node's event loop, which serves Raft.

use std::io;

use realmlog_ledger::{ThreadPriority, lower_thread_priority};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

const THREAD_COUNT: usize = 2;

/// Holds `None` only while it is dropped.
pub(crate) struct SideRuntime(Option<Runtime>);

impl SideRuntime {
    /// Call it when the node starts, because a runtime needs file descriptors.
    pub fn start(thread_name: &'static str) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(THREAD_COUNT).thread_name(thread_name).enable_all();
        builder.on_thread_start(|| lower_thread_priority(ThreadPriority::Delivery));
        Ok(Self(Some(builder.build()?)))
    }

    #[expect(clippy::expect_used, reason = "only `drop` takes the runtime")]
    pub fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("the runtime is not dropped yet").handle()
    }

    /// Dropping the result cancels `task`.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(task, self.get_handle());
        tasks.join_all().await.swap_remove(0)
    }
}

impl Drop for SideRuntime {
    fn drop(&mut self) {
        // A plain drop blocks, which panics in an async context.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
