//! The interface on platforms without a simulated kernel, where no simulation is ever active.

use std::ffi::OsString;

use crate::{EntryPoint, Host, Trace};

pub fn run_simulation(_: u64, _: EntryPoint, _: Vec<OsString>) -> anyhow::Result<u8> {
    anyhow::bail!("the simulation needs x86-64 Linux with glibc")
}

pub fn is_active() -> bool {
    false
}

pub fn get_trace() -> Trace {
    unreachable!("no simulation is active")
}

pub fn update_host(_: u16, _: impl Fn(&mut Host)) {
    unreachable!("no simulation is active")
}

pub fn reset_connections(_: u16) {
    unreachable!("no simulation is active")
}

pub fn wait_for_sigterm() {
    unreachable!("no simulation is active")
}
