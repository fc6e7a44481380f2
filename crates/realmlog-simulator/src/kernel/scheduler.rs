//! Threads, futexes and the queue of future events.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::anyhow;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use super::clock::{self, MICROSECOND, MILLISECOND, Time};
use super::descriptors::ObjectId;
use super::launcher::IS_INTERRUPTED;
use super::machine::{Address, Call, Context, Switch};
use super::processes::{LAUNCHER_PROCESS, ProcessId};
use super::sockets::Segment;
use super::{Attempt, Kernel, Step};
use crate::Trace;

pub(super) type ThreadId = i32;

pub(super) const LAUNCHER_THREAD: ThreadId = 1;
/// How often a thread that wakes another one is preempted.
const PREEMPTION_PROBABILITY: f64 = 0.2;

pub(super) enum Event {
    Run(ThreadId),
    Deliver(ObjectId, Segment),
}

/// An event's time, and its sequence number among all events.
type EventKey = (Time, u64);

pub(super) struct Thread {
    pub process: ProcessId,
    /// Boxed, because a [`Switch`] holds its address.
    context: Box<Context>,
    next_run: Option<EventKey>,
    /// Whether [`Kernel::wake_thread`] ends its wait.
    is_wakeable: bool,
    /// The futex word that is cleared when the thread exits.
    exit_futex: Option<Address>,
    entropy_request_count: u64,
}

impl Thread {
    fn new(process: ProcessId, context: Context, exit_futex: Option<Address>) -> Self {
        let context = Box::new(context);
        Self {
            process,
            context,
            next_run: None,
            is_wakeable: true,
            exit_futex,
            entropy_request_count: 0,
        }
    }
}

pub(super) struct Scheduler {
    pub current_thread: ThreadId,
    pub threads: BTreeMap<ThreadId, Thread>,
    last_thread: ThreadId,
    events: BTreeMap<EventKey, Event>,
    event_count: u64,
    futex_waiters: BTreeMap<Address, VecDeque<ThreadId>>,
    trace_hasher: DefaultHasher,
    context_switch_count: u64,
}

impl Scheduler {
    pub fn new() -> Self {
        let launcher = Thread::new(LAUNCHER_PROCESS, Context::capture(), None);
        Self {
            current_thread: LAUNCHER_THREAD,
            threads: [(LAUNCHER_THREAD, launcher)].into(),
            last_thread: LAUNCHER_THREAD,
            events: BTreeMap::new(),
            event_count: 0,
            futex_waiters: BTreeMap::new(),
            trace_hasher: DefaultHasher::new(),
            context_switch_count: 0,
        }
    }

    pub fn get_trace(&self) -> Trace {
        Trace {
            hash: self.trace_hasher.finish(),
            context_switch_count: self.context_switch_count,
            simulated_time: Duration::from_nanos(clock::get_time()),
        }
    }

    pub fn get_current_thread(&mut self) -> &mut Thread {
        self.threads.get_mut(&self.current_thread).expect("the running thread exists")
    }

    pub fn add_event(&mut self, time: Time, event: Event) -> EventKey {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
        (time, self.event_count)
    }

    /// Runs thread `id` at `time`, unless it has ended or runs earlier.
    pub fn schedule_thread(&mut self, id: ThreadId, time: Time) {
        let Some(thread) = self.threads.get(&id) else { return };
        if let Some(key) = thread.next_run {
            if key.0 <= time {
                return;
            }
            self.events.remove(&key);
        }
        let key = self.add_event(time, Event::Run(id));
        self.threads.entry(id).and_modify(|thread| thread.next_run = Some(key));
    }
}

impl Kernel {
    pub(super) fn start_thread(
        &mut self,
        process: ProcessId,
        context: Context,
        exit_futex: Option<Address>,
    ) -> ThreadId {
        self.scheduler.last_thread += 1;
        let id = self.scheduler.last_thread;
        self.scheduler.threads.insert(id, Thread::new(process, context, exit_futex));
        self.wake_thread(id);
        id
    }

    pub(super) fn exit_thread(&mut self) -> Step {
        let thread = self.scheduler.threads.remove(&self.scheduler.current_thread);
        if let Some(address) = thread.and_then(|thread| thread.exit_futex) {
            address.write(0u32);
            self.wake_futex(address, 1);
        }
        Step::Exit
    }

    /// Ends the wait of thread `id`, if it has one, after a scheduling delay.
    pub(super) fn wake_thread(&mut self, id: ThreadId) {
        let thread = self.scheduler.threads.get_mut(&id).filter(|thread| thread.is_wakeable);
        let Some(thread) = thread else { return };
        thread.is_wakeable = false;
        let process = thread.process;
        let time = clock::get_time() + self.draw_scheduling_delay(process);
        self.scheduler.schedule_thread(id, time);
    }

    /// Most delays are microseconds. The rare long ones reorder what usually has a fixed order.
    pub(super) fn draw_scheduling_delay(&mut self, process: ProcessId) -> Time {
        let max_delay = match self.rng.random_range(0..10_000) {
            0..3 => 50 * MILLISECOND,
            3..100 => 3 * MILLISECOND,
            _ => 100 * MICROSECOND,
        };
        let host = self.find_host(process).unwrap_or_default();
        let max_delay = max_delay + host.max_scheduling_delay.as_nanos() as Time;
        self.rng.random_range(5 * MICROSECOND..max_delay)
    }

    /// Returns `result` after other threads had a turn.
    pub(super) fn yield_thread(&mut self, result: i64) -> Step {
        let process = self.get_current_process_id();
        Step::ReturnAfter(result, self.draw_scheduling_delay(process))
    }

    /// Returns `result`, and sometimes yields first. A caller must hold no lock that simulated
    /// processes share, because it can be killed here.
    pub(super) fn preempt_randomly(&mut self, result: i64) -> Step {
        match self.rng.random_bool(PREEMPTION_PROBABILITY) {
            true => self.yield_thread(result),
            false => Step::Return(result),
        }
    }

    /// Suspends the running thread until `deadline`. Returns nothing if it is the next to run.
    pub(super) fn suspend_thread(
        &mut self,
        deadline: Option<Time>,
        is_wakeable: bool,
    ) -> Option<Switch> {
        self.scheduler.get_current_thread().is_wakeable = is_wakeable;
        if let Some(deadline) = deadline {
            let process = self.get_current_process_id();
            let delay = if is_wakeable { self.draw_scheduling_delay(process) } else { 0 };
            let time = deadline.max(clock::get_time()) + delay;
            self.scheduler.schedule_thread(self.scheduler.current_thread, time);
        }
        self.select_next_thread()
    }

    /// Advances time and delivers segments until a thread can run.
    pub(super) fn select_next_thread(&mut self) -> Option<Switch> {
        let id = loop {
            if IS_INTERRUPTED.swap(false, Ordering::Relaxed) {
                self.end_simulation(Err(anyhow!("interrupted by a signal")));
            }
            let Some(((time, _), event)) = self.scheduler.events.pop_first() else {
                self.end_simulation(Err(anyhow!("deadlock: no thread waits with a timeout")));
                continue;
            };
            clock::advance_time(time);
            match event {
                Event::Deliver(socket, segment) => self.deliver_segment(socket, segment),
                Event::Run(id) => {
                    let Some(thread) = self.scheduler.threads.get_mut(&id) else { continue };
                    (thread.next_run, thread.is_wakeable) = (None, false);
                    if self.processes.enter_process(thread.process, id) {
                        break id;
                    }
                }
            }
        };
        let scheduler = &mut self.scheduler;
        (clock::get_time(), id).hash(&mut scheduler.trace_hasher);
        scheduler.context_switch_count += 1;
        let previous_id = std::mem::replace(&mut scheduler.current_thread, id);
        let source = scheduler.threads.get_mut(&previous_id).map(|thread| &raw mut *thread.context);
        (id != previous_id).then(|| Switch::new(source, &scheduler.threads[&id].context))
    }

    pub(super) fn handle_futex(&mut self, call: Call, attempt: Attempt) -> Step {
        let (address, operation) = (call.get_address(0), call.get_integer(1));
        let absolute_clock = match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_WAIT => None,
            libc::FUTEX_WAIT_BITSET if operation & libc::FUTEX_CLOCK_REALTIME != 0 => {
                Some(libc::CLOCK_REALTIME)
            }
            libc::FUTEX_WAIT_BITSET => Some(libc::CLOCK_MONOTONIC),
            libc::FUTEX_WAKE | libc::FUTEX_WAKE_BITSET => {
                return match self.wake_futex(address, call.get_integer(2) as usize) {
                    0 => Step::Return(0),
                    woken_count => self.preempt_randomly(woken_count as i64),
                };
            }
            _ => return self.refuse_call(call),
        };
        let (id, futexes) = (self.scheduler.current_thread, &mut self.scheduler.futex_waiters);
        if attempt.has_waited {
            let Some(waiters) = futexes.get_mut(&address) else { return Step::Return(0) };
            let index = waiters.iter().position(|waiter| *waiter == id);
            let has_timed_out = index.and_then(|index| waiters.remove(index)).is_some();
            return if has_timed_out { Step::fail(libc::ETIMEDOUT) } else { Step::Return(0) };
        }
        if address.read() != Some(call.get_integer(2)) {
            return Step::fail(libc::EAGAIN);
        }
        futexes.entry(address).or_default().push_back(id);
        let compute_deadline =
            |timeout| clock::compute_deadline(timeout, absolute_clock, attempt.started_at);
        Step::Wait(call.get_address(3).read().map(compute_deadline))
    }

    /// Returns the number of woken threads.
    fn wake_futex(&mut self, address: Address, max_count: usize) -> usize {
        let mut waiters = self.scheduler.futex_waiters.remove(&address).unwrap_or_default();
        waiters.retain(|id| self.scheduler.threads.contains_key(id));
        let woken_count = waiters.len().min(max_count);
        waiters.drain(..woken_count).for_each(|id| self.wake_thread(id));
        if !waiters.is_empty() {
            self.scheduler.futex_waiters.insert(address, waiters);
        }
        woken_count
    }

    /// Each thread has its own stream, so that one thread's requests do not change another's bytes.
    pub(super) fn fill_random(&mut self, output: Address, length: usize) -> Step {
        let (id, mut hasher) = (self.scheduler.current_thread, DefaultHasher::new());
        let thread = self.scheduler.get_current_thread();
        thread.entropy_request_count += 1;
        (self.seed, id, thread.entropy_request_count).hash(&mut hasher);
        let mut bytes = vec![0; length];
        StdRng::seed_from_u64(hasher.finish()).fill_bytes(&mut bytes);
        output.write_bytes(&bytes);
        Step::Return(length as i64)
    }
}
