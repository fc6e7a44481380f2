//! Polling with a timeout.

use std::time::{Duration, Instant};

use anyhow::Result;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats `attempt` until it succeeds. After `timeout`, returns its last error.
pub async fn retry_until_ok<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let started_at = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if started_at.elapsed() >= timeout => {
                return Err(error.context(format!("timed out after {timeout:?}")));
            }
            Err(_) => {}
        }
        let interval = (started_at.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        tokio::time::sleep(interval).await;
    }
}
