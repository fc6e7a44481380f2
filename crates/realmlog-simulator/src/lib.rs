//! Runs this executable, and every copy that it spawns, deterministically in one process.
//!
//! A seccomp filter traps each system call whose result depends on timing or entropy, and a
//! simulated kernel answers it. Threads become coroutines of one operating-system thread, and a
//! process becomes a set of them. Time advances only while all of them wait. The simulated code
//! needs no change, but its processes share all `static` items. See `docs/simulation.md`.

use std::ffi::OsString;
use std::time::Duration;

#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
#[expect(unsafe_code, reason = "it implements system calls and context switches")]
mod kernel;
#[cfg(not(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu")))]
#[path = "unsupported.rs"]
mod kernel;

pub use kernel::{
    get_trace, is_active, reset_connections, run_simulation, update_host, wait_for_sigterm,
};

/// The `main` of every simulated process: takes its arguments and returns its exit status.
pub type EntryPoint = fn(Vec<OsString>) -> u8;

/// The conditions of the process that listens on a port. Any other process is near all hosts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Host {
    /// Hosts with equal values share a local network.
    pub site: usize,
    /// The one-way delay between two sites is the sum of their values.
    pub uplink_delay: Duration,
    /// The probability that a segment to or from another host has to be retransmitted.
    pub loss_probability: f64,
    /// The upper bound of a uniform extra delay before a woken thread runs.
    pub max_scheduling_delay: Duration,
}

/// What a simulation has done so far.
#[derive(Clone, Copy, Debug)]
pub struct Trace {
    /// Covers the time and thread of every context switch.
    pub hash: u64,
    pub context_switch_count: u64,
    pub simulated_time: Duration,
}
