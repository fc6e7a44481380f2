//! Writes to standard output, and abandons a blocked write after SIGINT or SIGTERM.
//!
//! A blocked write stops the runtime thread that polls the signal handlers. So one thread writes,
//! and another waits for the signals.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::runtime::Builder;

use crate::runtime::{INTERRUPTION_MESSAGE, listen_for_termination};

/// How long one write may block once a signal has arrived.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// The bytes to write, and the channel for the result.
type WriteRequest = (Vec<u8>, Sender<io::Result<()>>);

static WRITER: OnceLock<Sender<WriteRequest>> = OnceLock::new();
static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Installs the signal handlers, and makes later calls of [`write_bytes`] interruptible.
pub fn enable_interruption() -> Result<()> {
    if realmlog_simulator::is_active() || WRITER.get().is_some() {
        return Ok(());
    }
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let termination = runtime.block_on(async { listen_for_termination() })?;
    thread::Builder::new().spawn(move || {
        runtime.block_on(termination);
        IS_INTERRUPTED.store(true, Ordering::Relaxed);
    })?;
    let (sender, requests) = mpsc::channel::<WriteRequest>();
    thread::Builder::new().spawn(move || {
        for (bytes, result_sender) in requests {
            _ = result_sender.send(write_and_flush(&bytes));
        }
    })?;
    _ = WRITER.set(sender);
    Ok(())
}

/// Returns once `bytes` are flushed. After an error, a prefix of them may have been written.
pub fn write_bytes(bytes: Vec<u8>) -> Result<()> {
    let Some(writer) = WRITER.get() else { return Ok(write_and_flush(&bytes)?) };
    let (sender, receiver) = mpsc::channel();
    writer.send((bytes, sender))?;
    loop {
        match receiver.recv_timeout(WRITE_TIMEOUT) {
            Err(RecvTimeoutError::Timeout) => {
                ensure!(!IS_INTERRUPTED.load(Ordering::Relaxed), INTERRUPTION_MESSAGE)
            }
            result => return Ok(result??),
        }
    }
}

fn write_and_flush(bytes: &[u8]) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(bytes)?;
    output.flush()
}
