//! Spaces a node's attempts to connect to other organizations.
//!
//! A new gateway dials hundreds of peers. On a machine that is short of CPU time, handshakes that
//! all start at once all time out, are repeated, and delay Raft heartbeats until another election
//! starts them again. A limit on concurrent attempts would let unreachable peers hold up reachable
//! ones, so the rate is limited instead, by how late the node's timers fire. See `journal/consortium-scale.md`.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const ATTEMPTS_PER_BURST: u32 = 4;
const PROBE_DELAY: Duration = Duration::from_millis(1);
/// How long the probe's timer may take on an idle node, whose timers are rounded up to 1 ms.
const EXPECTED_PROBE_DURATION: Duration = Duration::from_millis(3);
const LATENESS_FACTOR: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DialPacer(Mutex<Burst>);

#[derive(Default)]
struct Burst {
    attempt_count: u32,
    last_attempt: Option<Instant>,
}

impl DialPacer {
    /// Waits until an attempt may start. Returns `false`, and counts none, if it is no longer needed by then.
    pub async fn wait_for_turn(&self, is_needed: impl Fn() -> bool) -> bool {
        let mut burst = self.0.lock().await;
        if burst.last_attempt.is_some_and(|time| time.elapsed() > MAX_PAUSE) {
            burst.attempt_count = 0;
        }
        if burst.attempt_count == ATTEMPTS_PER_BURST && is_needed() {
            let probe_start = Instant::now();
            sleep(PROBE_DELAY).await;
            if let Some(lateness) = probe_start.elapsed().checked_sub(EXPECTED_PROBE_DURATION) {
                sleep((lateness * LATENESS_FACTOR).min(MAX_PAUSE)).await;
            }
            burst.attempt_count = 0;
        }
        let is_needed = is_needed();
        if is_needed {
            burst.attempt_count = (burst.attempt_count + 1).min(ATTEMPTS_PER_BURST);
            burst.last_attempt = Some(Instant::now());
        }
        is_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn late_timer_delays_the_next_burst() {
        const STALL: Duration = Duration::from_millis(23);
        let pacer = DialPacer::default();
        for _ in 0..ATTEMPTS_PER_BURST {
            assert!(pacer.wait_for_turn(|| true).await);
        }
        assert!(!pacer.wait_for_turn(|| false).await);
        let start = Instant::now();
        tokio::join!(biased; pacer.wait_for_turn(|| true), async { std::thread::sleep(STALL) });
        assert!(start.elapsed() >= (STALL - EXPECTED_PROBE_DURATION) * LATENESS_FACTOR);
    }
}
