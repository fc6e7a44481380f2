//! Thread priorities, which keep commit latency low when the cores are busy.

/// How urgent a thread's work is, below that of requests and consensus. The values are nice values.
#[derive(Clone, Copy, Debug)]
pub enum ThreadPriority {
    /// Verifying and applying live commits of other stations.
    Delivery = 4,
    /// History, checkpoints and erasure.
    Background = 9,
}

/// Lowers the calling thread to `priority`. Only Linux has a nice value per thread.
pub fn lower_thread_priority(priority: ThreadPriority) {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        // A thread inherits its creator's value, so the main thread is the reference.
        let result = getpriority_process(Some(getpid()))
            .and_then(|main_priority| setpriority_process(None, main_priority + priority as i32));
        if let Err(error) = result {
            tracing::debug!(%error, ?priority, "cannot lower the thread's priority");
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = priority;
}
