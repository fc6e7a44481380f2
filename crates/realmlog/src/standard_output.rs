//! Writes to standard output, and abandons a blocked write after SIGINT or SIGTERM.
//!
//! A blocked write stops the runtime thread that polls the signal handlers. So one thread does
//! the writes that can block, and another waits for the signals.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{LazyLock, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use socket2::Socket;
use tokio::runtime::Builder;

use crate::runtime::{INTERRUPTION_MESSAGE, listen_for_termination};

/// How long one write may block once a signal has arrived.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// The bytes to write, and the channel for the result.
type WriteRequest = (Vec<u8>, Sender<io::Result<()>>);

/// A handle of standard output whose writes never wait for a reader.
enum NonblockingOutput {
    File(File),
    Socket(Socket),
}

impl NonblockingOutput {
    /// Returns `None` for a terminal, and for a pipe that this process cannot reopen.
    fn open() -> Option<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
        let file_type = file.metadata().ok()?.file_type();
        if file_type.is_socket() {
            Some(Self::Socket(OwnedFd::from(file).into()))
        } else if file_type.is_fifo() {
            // `O_NONBLOCK` on the inherited descriptor would also affect other processes.
            let mut options = File::options();
            options.write(true).custom_flags(libc::O_NONBLOCK);
            options.open("/proc/self/fd/1").ok().map(Self::File)
        } else {
            (!file.is_terminal()).then_some(Self::File(file))
        }
    }

    /// Returns how many of `bytes` it has written, which is 0 if the output is full.
    fn write_prefix(&self, bytes: &[u8]) -> io::Result<usize> {
        let result = match self {
            Self::File(file) => (&*file).write(bytes),
            Self::Socket(socket) => socket.send_with_flags(bytes, libc::MSG_DONTWAIT),
        };
        result.or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted => Ok(0),
            _ => Err(error),
        })
    }
}

static NONBLOCKING_OUTPUT: LazyLock<Option<NonblockingOutput>> =
    LazyLock::new(NonblockingOutput::open);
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
pub fn write_bytes(mut bytes: Vec<u8>) -> Result<()> {
    let Some(writer) = WRITER.get() else { return Ok(write_and_flush(&bytes)?) };
    if let Some(output) = &*NONBLOCKING_OUTPUT {
        let written_count = output.write_prefix(&bytes)?;
        if written_count == bytes.len() {
            return Ok(());
        }
        bytes.drain(..written_count);
    }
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
