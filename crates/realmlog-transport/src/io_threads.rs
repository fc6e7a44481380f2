//! Threads that take the connections' tasks off the event loop while it is saturated.
//!
//! A node runs its tasks on one thread, because a wake-up of another thread costs more than most of
//! them. Once that thread is busy, each connection's task moves to an I/O thread at its next wake-up,
//! with its system calls, TLS and parsing. Its socket and timers stay registered with the event loop.
//! See `journal/io-threads.md`.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

const LOAD_WINDOW: Duration = Duration::from_millis(100);
const MAX_THREAD_COUNT: usize = 8;
/// With fewer cores, the second one is needed for large batches, and takes only a wide fan-out.
const MIN_CORES_FOR_ANY_LOAD: usize = 3;

/// When the I/O threads are needed. A load is the busy time of the event loop and of those threads,
/// as a fraction of a window.
struct Thresholds {
    load: f64,
    /// A lower load suffices with a wide fan-out, whose writes delay each Raft round.
    fan_out_load: f64,
    /// The socket reads and writes on organization links that count as a wide fan-out. Their rate
    /// would not do: it falls when the event loop is saturated, because the ticks become longer.
    fan_out_calls_per_tick: usize,
}

const START_THRESHOLDS: Thresholds =
    Thresholds { load: 0.6, fan_out_load: 0.35, fan_out_calls_per_tick: 128 };
const CONTINUE_THRESHOLDS: Thresholds =
    Thresholds { load: 0.5, fan_out_load: 0.25, fan_out_calls_per_tick: 64 };

/// A node's I/O threads, which start on first use. Clones share them.
#[derive(Clone)]
pub struct IoThreads(Arc<Shared>);

struct Shared {
    thread_count: usize,
    /// Whether a load without a wide fan-out starts the threads too.
    takes_any_load: bool,
    /// The socket calls on organization links, and the ticks, in the current window.
    call_count: AtomicUsize,
    tick_count: AtomicUsize,
    /// Holds `None` if the threads could not be started.
    runtime: OnceLock<Option<Runtime>>,
    is_active: AtomicBool,
    window: Mutex<LoadWindow>,
}

struct LoadWindow {
    start_time: Instant,
    /// The busy time of the event loop and the I/O threads before `start_time`.
    busy_duration: Duration,
}

impl LoadWindow {
    /// Starts the next window, and returns the load of the one that has ended.
    fn advance(&mut self, now: Instant, busy_duration: Duration) -> f64 {
        let previous = std::mem::replace(self, Self { start_time: now, busy_duration });
        busy_duration
            .saturating_sub(previous.busy_duration)
            .div_duration_f64(now - previous.start_time)
    }
}

struct LoadSample {
    load: f64,
    calls_per_tick: usize,
}

impl LoadSample {
    fn needs_threads(&self, takes_any_load: bool, is_active: bool) -> bool {
        let thresholds = if is_active { CONTINUE_THRESHOLDS } else { START_THRESHOLDS };
        let is_wide = self.calls_per_tick >= thresholds.fan_out_calls_per_tick;
        (takes_any_load && self.load >= thresholds.load)
            || (is_wide && self.load >= thresholds.fan_out_load)
    }
}

impl IoThreads {
    /// With a `core_count` below 2, tasks leave the event loop only when they are pinned.
    pub fn new(core_count: usize) -> Self {
        let thread_count = match core_count {
            0 | 1 => 0,
            _ => ((core_count - 1) / 2).clamp(1, MAX_THREAD_COUNT),
        };
        let window = LoadWindow { start_time: Instant::now(), busy_duration: Duration::ZERO };
        Self(Arc::new(Shared {
            thread_count,
            takes_any_load: core_count >= MIN_CORES_FOR_ANY_LOAD,
            call_count: AtomicUsize::new(0),
            tick_count: AtomicUsize::new(0),
            runtime: OnceLock::new(),
            is_active: AtomicBool::new(false),
            window: Mutex::new(window),
        }))
    }

    /// Returns whether the tasks run on the I/O threads now.
    pub fn is_active(&self) -> bool {
        self.0.is_active.load(Ordering::Relaxed)
    }

    /// Returns the number of I/O threads that run the tasks now.
    pub(crate) fn count_active_threads(&self) -> usize {
        if self.is_active() { self.0.thread_count } else { 0 }
    }

    /// Counts one socket read or write on an organization link.
    pub(crate) fn record_organization_call(&self) {
        self.0.call_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn record_tick(&self) {
        self.0.tick_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Spawns `task` on the current runtime, from which it moves while that is saturated.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        match self.0.thread_count {
            0 => drop(tokio::spawn(task)),
            _ => self.spawn_pinnable_task(task, || None),
        }
    }

    /// Like [`Self::spawn_task`], for a connection that carries Raft's messages. They must not wait
    /// behind the writes to all peers on a thread that exists only for those.
    pub(crate) fn spawn_sibling_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        match self.0.takes_any_load {
            true => self.spawn_task(task),
            false => drop(tokio::spawn(task)),
        }
    }

    /// Like [`Self::spawn_task`], but while `select_runtime` returns a runtime, `task` runs on that.
    pub fn spawn_pinnable_task(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
        select_runtime: impl Fn() -> Option<Handle> + Send + Sync + 'static,
    ) {
        let task = MovableTask {
            future: Box::pin(task),
            select_runtime: Box::new(select_runtime),
            event_loop: Handle::current(),
            threads: self.0.clone(),
        };
        tokio::spawn(task.run_to_end());
    }
}

struct MovableTask {
    future: Pin<Box<dyn Future<Output = ()> + Send>>,
    select_runtime: Box<dyn Fn() -> Option<Handle> + Send + Sync>,
    event_loop: Handle,
    threads: Arc<Shared>,
}

impl MovableTask {
    async fn run_to_end(self) {
        let mut unfinished = self.run_until_moved().await;
        while let Some((task, runtime)) = unfinished {
            // Dropping the set cancels the task.
            let mut moved = JoinSet::new();
            moved.spawn_on(task.run_until_moved(), &runtime);
            unfinished = moved.join_all().await.swap_remove(0);
        }
    }

    /// Runs the task to its end, or returns it with the other runtime on which it belongs.
    async fn run_until_moved(mut self) -> Option<(Self, Handle)> {
        let current_id = Handle::current().id();
        let next_runtime = poll_fn(|context| {
            let pinned = (self.select_runtime)();
            let runtime =
                pinned.as_ref().unwrap_or_else(|| self.threads.select_runtime(&self.event_loop));
            if runtime.id() != current_id {
                return Poll::Ready(Some(runtime.clone()));
            }
            let _context = (current_id != self.event_loop.id()).then(|| self.event_loop.enter());
            self.future.as_mut().poll(context).map(|()| None)
        });
        let next_runtime = next_runtime.await?;
        Some((self, next_runtime))
    }
}

impl Shared {
    fn select_runtime<'a>(&'a self, event_loop: &'a Handle) -> &'a Handle {
        let is_active = self.thread_count > 0 && self.review_load(event_loop);
        self.get_runtime().filter(|_| is_active).map_or(event_loop, Runtime::handle)
    }

    /// Returns whether the I/O threads are active, which changes only at the end of a window.
    fn review_load(&self, event_loop: &Handle) -> bool {
        let now = Instant::now();
        if let Some(mut window) = self.window.try_lock()
            && now.saturating_duration_since(window.start_time) >= LOAD_WINDOW
        {
            let runtimes = self.get_runtime().map(Runtime::handle).into_iter().chain([event_loop]);
            let busy_duration = runtimes.map(measure_busy_duration).sum();
            let [call_count, tick_count] =
                [&self.call_count, &self.tick_count].map(|count| count.swap(0, Ordering::Relaxed));
            let load = window.advance(now, busy_duration);
            let sample = LoadSample { load, calls_per_tick: call_count / tick_count.max(1) };
            let is_active = sample
                .needs_threads(self.takes_any_load, self.is_active.load(Ordering::Relaxed))
                && self.runtime.get_or_init(|| start_runtime(self.thread_count)).is_some();
            self.is_active.store(is_active, Ordering::Relaxed);
        }
        self.is_active.load(Ordering::Relaxed)
    }

    fn get_runtime(&self) -> Option<&Runtime> {
        self.runtime.get()?.as_ref()
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        // A plain drop blocks, which panics in an async context.
        if let Some(runtime) = self.runtime.take().flatten() {
            runtime.shutdown_background();
        }
    }
}

fn start_runtime(thread_count: usize) -> Option<Runtime> {
    let result = Builder::new_multi_thread().worker_threads(thread_count).thread_name("io").build();
    result.inspect_err(|error| tracing::warn!(%error, "cannot start the I/O threads")).ok()
}

fn measure_busy_duration(runtime: &Handle) -> Duration {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index)).sum()
}

#[cfg(test)]
mod tests {
    use std::thread::{self, ThreadId};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::watch;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[test]
    fn threads_start_above_the_load_at_which_they_stop() {
        let mut window = LoadWindow { start_time: Instant::now(), busy_duration: Duration::ZERO };
        let mut is_active = false;
        for (load, expected) in [(0.55, false), (0.7, true), (0.55, true), (0.4, false)] {
            let busy_duration = window.busy_duration + LOAD_WINDOW.mul_f64(load);
            let load = window.advance(window.start_time + LOAD_WINDOW, busy_duration);
            is_active = LoadSample { load, calls_per_tick: 0 }.needs_threads(true, is_active);
            assert_eq!(is_active, expected, "{load}");
        }
    }

    #[test]
    fn a_node_with_two_cores_needs_its_thread_only_for_a_wide_fan_out() {
        let threads = IoThreads::new(2);
        assert_eq!(threads.0.thread_count, 1);
        let mut is_active = false;
        for (load, calls_per_tick, expected) in [
            (1.0, 100, false),
            (0.3, 500, false),
            (0.4, 150, true),
            (0.3, 100, true),
            (1.0, 50, false),
        ] {
            let sample = LoadSample { load, calls_per_tick };
            is_active = sample.needs_threads(threads.0.takes_any_load, is_active);
            assert_eq!(is_active, expected, "load {load}, calls_per_tick {calls_per_tick}");
        }
    }

    /// Spawns a task that echoes bytes after a timer, and reports the thread of each.
    async fn spawn_echo(threads: &IoThreads) -> (TcpStream, watch::Receiver<ThreadId>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = listener.accept().await.unwrap().0;
        let (sender, receiver) = watch::channel(thread::current().id());
        threads.spawn_task(async move {
            while let Ok(byte) = server.read_u8().await {
                sleep(Duration::from_millis(1)).await;
                sender.send_replace(thread::current().id());
                server.write_u8(byte).await.unwrap();
            }
        });
        (client, receiver)
    }

    #[tokio::test]
    async fn connection_leaves_a_saturated_event_loop_and_returns() {
        let (mut client, mut echo_thread) = spawn_echo(&IoThreads::new(3)).await;
        let run_phases = async {
            for is_saturated in [true, false, true] {
                for byte in (0..=u8::MAX).cycle() {
                    match is_saturated {
                        true => thread::sleep(LOAD_WINDOW),
                        false => sleep(LOAD_WINDOW).await,
                    }
                    client.write_u8(byte).await.unwrap();
                    assert_eq!(client.read_u8().await.unwrap(), byte);
                    if (*echo_thread.borrow_and_update() != thread::current().id()) == is_saturated
                    {
                        break;
                    }
                }
            }
            drop(client);
            assert!(echo_thread.changed().await.is_err());
        };
        timeout(Duration::from_secs(60), run_phases).await.unwrap();
    }
}
