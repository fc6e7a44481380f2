//! Threads of a lower priority than the node's event loop, which serves Raft.

use std::sync::OnceLock;

use realmlog_ledger::{ThreadPriority, lower_thread_priority};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

const THREAD_COUNT: usize = 2;

/// A runtime that its first task starts.
pub(crate) struct SideRuntime {
    thread_name: &'static str,
    runtime: OnceLock<Runtime>,
}

impl SideRuntime {
    pub fn new(thread_name: &'static str) -> Self {
        Self { thread_name, runtime: OnceLock::new() }
    }

    pub fn get_handle(&self) -> &Handle {
        let runtime = self.runtime.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(THREAD_COUNT).thread_name(self.thread_name).enable_all();
            builder.on_thread_start(|| lower_thread_priority(ThreadPriority::Delivery));
            builder.build().expect("cannot start the threads for clients")
        });
        runtime.handle()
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
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
