//! Calls whose timeout excludes the time that their bytes, and those ahead of them, spend on the link.
//!
//! Frames of one priority arrive in order, and a node answers a request on an unregistered channel at
//! once. The answer to such a *delivery probe* therefore proves that the peer has received all earlier
//! frames of that priority, and that every response that it had queued by then has arrived.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until};

use crate::error::TransportError;
use crate::session::Session;
use realmlog_engine::connection::framing::{Channel, Priority};

/// Has no handler in any version.
const DELIVERY_PROBE_CHANNEL: Channel = Channel::new(2, Priority::High);
/// A request behind at least this many bytes, its own included, is followed by a probe at once.
const MIN_PROBED_BYTES: usize = 256 << 10;
/// A session that carries less than this on average does not extend a timeout.
const MIN_BYTES_PER_SECOND: f64 = 4096.0;
/// Exceeds the longest interruption that a session survives.
const STALL_TOLERANCE: Duration = Duration::from_secs(7);
/// Bounds a call to a peer that sends bytes and withholds the response.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(20 * 60);
const SILENCE_STEP_COUNT: u32 = 16;

impl Session {
    /// Resolves once the peer has received the frames that are queued at `priority` now. It has no
    /// timeout: it fails if the session closes, as one does whose peer is silent.
    pub fn confirm_delivery(
        &self,
        priority: Priority,
    ) -> impl Future<Output = Result<(), TransportError>> + Send + use<> {
        let response = self.start_call(DELIVERY_PROBE_CHANNEL.with_priority(priority), &[]);
        async move {
            match response.await {
                Ok(_) | Err(TransportError::NoResponse) => Ok(()),
                Err(error) => Err(error),
            }
        }
    }

    /// Returns once nothing has arrived for `duration`, although the peer was probed after a quarter
    /// of it. A node that is merely busy with a request answers the probe. The time is counted in
    /// steps, so that a stall of this node is not taken for the peer's silence.
    pub async fn wait_until_silent(&self, duration: Duration) {
        let (mut received_bytes, mut step_count) = (self.get_traffic().received_bytes, 0);
        while step_count < SILENCE_STEP_COUNT {
            sleep(duration / SILENCE_STEP_COUNT).await;
            let previous_bytes =
                std::mem::replace(&mut received_bytes, self.get_traffic().received_bytes);
            step_count = if previous_bytes == received_bytes { step_count + 1 } else { 0 };
            if step_count == SILENCE_STEP_COUNT / 4 {
                // The call queues the probe, and any received byte counts as its answer.
                drop(self.confirm_delivery(Priority::High));
            }
        }
    }

    /// Like [`Self::call`], for a request or response that can be large. `timeout` limits how long
    /// the peer may take to respond, and not how long the link takes to carry the frames.
    pub fn call_with_idle_timeout(
        &self,
        channel: Channel,
        payload: &[u8],
        timeout: Duration,
    ) -> impl Future<Output = Result<Bytes, TransportError>> + Send + use<> {
        let (session, initial_traffic) = (self.clone(), self.get_traffic());
        let response = self.start_call(channel, payload);
        let upload = (payload.len() + initial_traffic.queued_bytes >= MIN_PROBED_BYTES)
            .then(|| self.confirm_delivery(channel.priority));
        async move {
            let start_time = Instant::now();
            let wait_until_idle = async {
                if let Some(upload) = upload {
                    let _ = upload.await;
                }
                session.wait_until_idle(channel.priority, timeout).await;
            };
            let wait_until_too_slow = async {
                sleep_until(start_time + timeout).await;
                // A live peer sends at least a keepalive.
                if session.get_traffic().received_bytes == initial_traffic.received_bytes {
                    return;
                }
                loop {
                    let byte_count = session.get_traffic().count_bytes_since(&initial_traffic);
                    let transfer_time = byte_count as f64 / MIN_BYTES_PER_SECOND;
                    let extension = STALL_TOLERANCE + Duration::from_secs_f64(transfer_time);
                    let deadline = start_time + timeout + extension.min(MAX_TRANSFER_DURATION);
                    if deadline <= Instant::now() {
                        return;
                    }
                    sleep_until(deadline).await;
                }
            };
            tokio::select! {
                biased;
                result = response => return result,
                () = wait_until_idle => {}
                () = wait_until_too_slow => {}
            }
            Err(TransportError::Timeout(timeout))
        }
    }

    /// Returns once `timeout` has passed and no earlier frame of `priority` is in transit. After a
    /// slow probe it waits again, because a request may have arrived only just before that probe.
    async fn wait_until_idle(&self, priority: Priority, timeout: Duration) {
        loop {
            sleep(timeout).await;
            let probe_time = Instant::now();
            if self.confirm_delivery(priority).await.is_ok() && probe_time.elapsed() < timeout / 2 {
                return;
            }
        }
    }
}
