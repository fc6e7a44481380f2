//! Scrubs both ledgers: slowly on a schedule, and at full speed when an operator asks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_ledger::{Ledgers, ThreadPriority, lower_thread_priority};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// A node that restarts more often than its interval still gets scrubs.
const MAX_INITIAL_DELAY: Duration = Duration::from_secs(6 * 60 * 60);
const SCHEDULED_BYTES_PER_SECOND: f64 = (8 << 20) as f64;

/// The response of `/operator/scrub`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// The scrubs that this process has finished.
    pub finished_count: u64,
    /// The `finished_count` at which every request of an operator is served.
    pub requested_count: u64,
    /// Whether a scrub is in progress.
    pub is_running: bool,
    /// The bytes that the current or last scrub has verified.
    pub verified_bytes: u64,
    /// The size of the ledgers when that scrub began.
    pub total_bytes: u64,
    /// The first error in each ledger, from the last finished scrub.
    pub errors: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Scrubber {
    status: Mutex<ScrubStatus>,
    requested: Notify,
}

impl Scrubber {
    pub fn get_status(&self) -> ScrubStatus {
        self.status.lock().clone()
    }

    /// Requests a scrub that begins after this call, and lifts the rate limit until it ends.
    pub fn request_scrub(&self) -> ScrubStatus {
        let mut status = self.status.lock();
        status.requested_count = status.finished_count + 1 + u64::from(status.is_running);
        self.requested.notify_one();
        status.clone()
    }

    pub async fn run_schedule(self: Arc<Self>, ledgers: Ledgers, interval: Option<Duration>) {
        let interval = interval.unwrap_or(DEFAULT_INTERVAL);
        let mut delay = interval.min(MAX_INITIAL_DELAY);
        loop {
            let _ = tokio::time::timeout(delay, self.requested.notified()).await;
            delay = interval;
            let (scrubber, ledgers) = (self.clone(), ledgers.clone());
            let (sender, receiver) = oneshot::channel();
            // A pooled thread could not raise its priority again.
            let thread = std::thread::Builder::new().name("scrub".to_owned()).spawn(move || {
                lower_thread_priority(ThreadPriority::Background);
                sender.send(scrubber.scrub_ledgers(&ledgers))
            });
            let errors = match thread {
                Ok(_) => receiver.await.expect("a panic in the thread ends the process"),
                Err(error) => vec![format!("cannot start the scrub thread: {error}")],
            };
            errors.iter().for_each(|error| tracing::error!(error, "the scrub failed"));
            let mut status = self.status.lock();
            (status.errors, status.is_running) = (errors, false);
            status.finished_count += 1;
        }
    }

    fn scrub_ledgers(&self, ledgers: &Ledgers) -> Vec<String> {
        let (ledgers, start) = ([&ledgers.governed, &ledgers.mirror], Instant::now());
        let total_bytes = ledgers.iter().flat_map(|ledger| ledger.measure_disk_usage()).sum();
        let mut status = self.status.lock();
        (status.is_running, status.verified_bytes, status.total_bytes) = (true, 0, total_bytes);
        drop(status);
        let report_step = |byte_count| {
            let mut status = self.status.lock();
            status.verified_bytes += byte_count;
            if status.requested_count <= status.finished_count {
                let seconds = status.verified_bytes as f64 / SCHEDULED_BYTES_PER_SECOND;
                drop(status);
                std::thread::sleep(
                    Duration::from_secs_f64(seconds).saturating_sub(start.elapsed()),
                );
            }
        };
        let errors = ledgers.iter().filter_map(|ledger| match ledger.scrub_erasures(report_step) {
            Ok(event) => event.map(|(realm, id)| {
                format!("the body of event {id} in realm {realm} is erased without a redaction: it is damaged, or a recovery has lost the redaction")
            }),
            Err(error) => Some(error.to_string()),
        });
        errors.collect()
    }
}
