//! Runs a command's future, and ends it cleanly on SIGINT or SIGTERM.

use anyhow::{Result, bail};
use futures::FutureExt;
use futures::future::Either;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

pub const INTERRUPTION_MESSAGE: &str = "interrupted by a signal";

/// Runs `command` on a single-threaded runtime. See [`run_on_runtime`].
pub fn run_until_interrupted(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on_runtime(&mut Builder::new_current_thread(), command)
}

/// Runs `command` to its end. A signal drops it and all tasks, so that their destructors remove
/// child processes and temporary files.
pub fn run_on_runtime(
    builder: &mut Builder,
    command: impl Future<Output = Result<()>>,
) -> Result<()> {
    crate::standard_output::enable_interruption()?;
    builder.enable_all().build()?.block_on(async {
        let termination = listen_for_termination()?;
        tokio::select! {
            result = command => result,
            () = termination => bail!(INTERRUPTION_MESSAGE),
        }
    })
}

/// Installs the handlers now and returns a future of the first SIGINT or SIGTERM.
pub fn listen_for_termination() -> Result<impl Future<Output = ()>> {
    if realmlog_simulator::is_active() {
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new().spawn(move || {
            realmlog_simulator::wait_for_sigterm();
            sender.send(())
        })?;
        return Ok(Either::Left(receiver.map(drop)));
    }
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(Either::Right(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }))
}
