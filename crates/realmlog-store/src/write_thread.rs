//! A thread that copies full buffers to the page cache while the next ones are filled.
//!
//! The copy is a third of the time of an append, but the thread costs a wake-up and moves the buffer
//! to another core. A store therefore uses it only at rates at which appends are the bottleneck.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::disk::DiskFile;

/// The thread is used while each `RATE_WINDOW_BYTES` are appended within `MAX_WINDOW_DURATION`.
const RATE_WINDOW_BYTES: usize = 32 << 20;
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce() + Send>;

/// Starts its thread on first use. The thread ends when this is dropped.
#[derive(Default)]
pub(crate) struct WriteThread {
    /// Holds at most one job per log.
    jobs: Option<mpsc::Sender<Job>>,
    window_start: Option<Instant>,
    window_bytes: usize,
    was_fast: bool,
}

impl WriteThread {
    /// Counts `byte_count` appended bytes, and returns whether their rate justifies the thread.
    pub fn record_append(&mut self, byte_count: usize) -> bool {
        let is_fast =
            self.window_start.get_or_insert_with(Instant::now).elapsed() < MAX_WINDOW_DURATION;
        self.window_bytes += byte_count;
        if self.window_bytes >= RATE_WINDOW_BYTES {
            (self.window_start, self.window_bytes, self.was_fast) = (None, 0, is_fast);
        }
        is_fast && self.was_fast
    }

    /// Starts writing `bytes` at `offset` of `file`, after all earlier writes. Takes `bytes` unless
    /// it fails.
    pub fn start_write(
        &mut self,
        file: DiskFile,
        offset: u64,
        bytes: &mut Vec<u8>,
    ) -> io::Result<PendingWrite> {
        let jobs = match &mut self.jobs {
            Some(jobs) => jobs,
            None => {
                let (jobs, receiver) = mpsc::channel::<Job>();
                let run_jobs = move || receiver.into_iter().for_each(|job| job());
                std::thread::Builder::new().name("ledger-write".to_owned()).spawn(run_jobs)?;
                self.jobs.insert(jobs)
            }
        };
        let (bytes, (sender, result)) = (Arc::new(std::mem::take(bytes)), mpsc::sync_channel(1));
        let shared_bytes = Arc::clone(&bytes);
        let _ = jobs.send(Box::new(move || {
            let result = file.write_all_at(&shared_bytes, offset);
            drop(shared_bytes);
            let _ = sender.send(result);
        }));
        Ok(PendingWrite { bytes, result })
    }
}

/// A write in progress. Dropping it waits for the write, so that none outlives its store.
pub(crate) struct PendingWrite {
    pub bytes: Arc<Vec<u8>>,
    result: mpsc::Receiver<io::Result<()>>,
}

impl PendingWrite {
    /// Waits for the write, and returns its buffer and its result.
    pub fn wait_for_result(mut self) -> (Vec<u8>, io::Result<()>) {
        let result = self.result.recv().unwrap_or_else(|error| Err(io::Error::other(error)));
        (Arc::unwrap_or_clone(std::mem::take(&mut self.bytes)), result)
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        let _ = self.result.recv();
    }
}
