//! The simulated kernel: its state, and the way in which threads enter it.

mod clock;
mod descriptors;
mod dispatch;
mod epoll;
mod files;
mod launcher;
mod machine;
mod processes;
mod scheduler;
mod sockets;
mod trap;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};

use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::clock::Time;
pub use self::launcher::run_simulation;
use crate::{Host, Trace};

static KERNEL: AtomicPtr<Kernel> = AtomicPtr::new(std::ptr::null_mut());
/// Set while [`KERNEL`] is borrowed. System calls then go to the real kernel.
static IS_IN_KERNEL: AtomicBool = AtomicBool::new(false);

struct Kernel {
    seed: u64,
    /// Draws all delays and losses.
    rng: SmallRng,
    scheduler: scheduler::Scheduler,
    processes: processes::ProcessTable,
    descriptors: descriptors::DescriptorTable,
    files: files::FileTable,
    ports: sockets::PortTable,
    /// By port.
    hosts: BTreeMap<u16, Host>,
}

/// How a thread continues after one attempt at a system call. Results are `-errno` on failure.
enum Step {
    Return(i64),
    /// Returns the result after other threads have run for this long.
    ReturnAfter(i64, Time),
    /// Makes another attempt once the thread is woken or the deadline has passed.
    Wait(Option<Time>),
    /// The thread has ended.
    Exit,
}

impl Step {
    fn fail(errno: i32) -> Self {
        Self::Return(-i64::from(errno))
    }
}

/// One attempt at a system call.
#[derive(Clone, Copy)]
struct Attempt {
    /// When the first attempt was made.
    started_at: Time,
    has_waited: bool,
}

impl Kernel {
    fn new(seed: u64) -> Self {
        Self {
            seed,
            rng: SmallRng::seed_from_u64(seed),
            scheduler: scheduler::Scheduler::new(),
            processes: processes::ProcessTable::new(),
            descriptors: Default::default(),
            files: Default::default(),
            ports: Default::default(),
            hosts: BTreeMap::new(),
        }
    }
}

fn with_kernel<T>(operation: impl FnOnce(&mut Kernel) -> T) -> T {
    assert!(is_active(), "no simulation is active");
    assert!(!IS_IN_KERNEL.swap(true, Ordering::SeqCst), "the kernel was entered twice");
    // SAFETY: the kernel is never freed, and `IS_IN_KERNEL` makes this the only reference.
    let result = operation(unsafe { &mut *KERNEL.load(Ordering::Relaxed) });
    IS_IN_KERNEL.store(false, Ordering::SeqCst);
    result
}

/// Repeats `make_attempt` until it has a result, and runs other threads while this one waits.
fn run_system_call(mut make_attempt: impl FnMut(&mut Kernel, Attempt) -> Step) -> i64 {
    let mut attempt = Attempt { started_at: clock::get_time(), has_waited: false };
    loop {
        let (result, switch) = with_kernel(|kernel| match make_attempt(kernel, attempt) {
            Step::Return(result) => (Some(result), None),
            Step::ReturnAfter(result, delay) => {
                (Some(result), kernel.suspend_thread(Some(clock::get_time() + delay), false))
            }
            Step::Wait(deadline) => (None, kernel.suspend_thread(deadline, true)),
            Step::Exit => (None, kernel.select_next_thread()),
        });
        if let Some(switch) = switch {
            // SAFETY: the scheduler has just planned it, and no kernel reference is live.
            unsafe { switch.perform() };
        }
        match result {
            Some(result) => return result,
            None => attempt.has_waited = true,
        }
    }
}

/// Returns whether the caller runs in a simulation.
pub fn is_active() -> bool {
    !KERNEL.load(Ordering::Relaxed).is_null()
}

/// Returns the trace up to now. Panics outside a simulation, as do the functions below.
pub fn get_trace() -> Trace {
    with_kernel(|kernel| kernel.scheduler.get_trace())
}

/// Changes the conditions of each process that listens on `port`. The first call for a port must
/// precede the start of such a process.
pub fn update_host(port: u16, update: impl Fn(&mut Host)) {
    with_kernel(|kernel| update(kernel.hosts.entry(port).or_default()));
}

/// Resets all connections between the host of `port` and other hosts, and drops what is in flight.
pub fn reset_connections(port: u16) {
    with_kernel(|kernel| kernel.reset_connections(port));
}

/// Blocks until this process gets SIGTERM, which then no longer ends it. A signal handler cannot
/// do that, because all simulated processes would share it.
pub fn wait_for_sigterm() {
    run_system_call(|kernel, attempt| kernel.wait_for_sigterm(attempt));
}
