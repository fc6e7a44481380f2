//! The real process's main thread, which gives each new process a thread with fresh local storage.

use std::ffi::{CString, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};

use super::{KERNEL, Kernel, Step, is_active, run_system_call, trap};
use crate::EntryPoint;

const MAIN_STACK_BYTES: usize = 8 << 20;
const MEMORY_DIRECTORY: &str = "/dev/shm";
/// Containers often limit [`MEMORY_DIRECTORY`] to 64 MiB.
const MIN_MEMORY_DIRECTORY_BYTES: u64 = 2 << 30;
const INHERITED_VARIABLES: [&str; 2] = ["REALMLOG_PLANTED_BUG", "RUST_BACKTRACE"];

/// Set by a real SIGINT or SIGTERM.
pub(super) static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Runs `entry_point` with `arguments` as the first simulated process, and returns its exit status.
///
/// The calling process must have one thread, and should exit afterwards: it stays simulated.
pub fn run_simulation(seed: u64, entry_point: EntryPoint, arguments: Vec<OsString>) -> Result<u8> {
    ensure!(!is_active(), "a simulation is already active");
    let thread_count = std::fs::read_dir("/proc/self/task")?.count();
    ensure!(thread_count == 1, "the simulation needs 1 thread, and the process has {thread_count}");
    let temporary_directory = create_temporary_directory()?;
    let mut kernel = Box::new(Kernel::new(seed));
    kernel.start_first_process(arguments, list_variables(temporary_directory.path())?);
    for signal in [libc::SIGINT, libc::SIGTERM] {
        let flags = libc::SA_RESTART | libc::SA_RESETHAND;
        trap::install_handler(signal, handle_interrupt as *const (), flags)?;
    }
    KERNEL.store(Box::into_raw(kernel), Ordering::SeqCst);
    trap::install_traps()?;
    loop {
        let (mut launch, mut result) = (None, None);
        run_system_call(|kernel, _| {
            (launch, result) =
                (kernel.processes.launches.pop_front(), kernel.processes.result.take());
            if launch.is_some() || result.is_some() { Step::Return(0) } else { Step::Wait(None) }
        });
        if let Some(result) = result {
            return result;
        }
        let Some((process, arguments)) = launch else { continue };
        let run_process = move || {
            run_system_call(|kernel, _| kernel.move_thread_to_process(process));
            let status = std::panic::catch_unwind(|| entry_point(arguments)).unwrap_or(101);
            run_system_call(|kernel, _| kernel.exit_process(status));
        };
        let builder = std::thread::Builder::new().name("main".into()).stack_size(MAIN_STACK_BYTES);
        builder.spawn(run_process).context("cannot start a simulated process")?;
    }
}

extern "C" fn handle_interrupt(_: i32) {
    IS_INTERRUPTED.store(true, Ordering::Relaxed);
}

fn create_temporary_directory() -> Result<tempfile::TempDir> {
    let path = CString::new(MEMORY_DIRECTORY)?;
    // SAFETY: an all-zero `statvfs` is valid, and stays so if the call fails.
    let usage = unsafe {
        let mut usage: libc::statvfs = std::mem::zeroed();
        libc::statvfs(path.as_ptr(), &mut usage);
        usage
    };
    let parent = match usage.f_bavail * usage.f_frsize >= MIN_MEMORY_DIRECTORY_BYTES {
        true => MEMORY_DIRECTORY.into(),
        false => std::env::temp_dir(),
    };
    let directory = tempfile::Builder::new().prefix("realmlog-").tempdir_in(&parent);
    directory.with_context(|| format!("cannot create a directory in {}", parent.display()))
}

/// Returns the environment of the first process.
fn list_variables(temporary_directory: &Path) -> Result<Vec<CString>> {
    let inherited = std::env::vars_os()
        .filter(|(name, _)| INHERITED_VARIABLES.iter().any(|other| name == other));
    let variables = inherited.chain([("TMPDIR".into(), temporary_directory.into())]);
    let join = |(name, value): (OsString, OsString)| {
        Ok(CString::new([name.as_bytes(), b"=", value.as_bytes()].concat())?)
    };
    variables.map(join).collect()
}
