//! Asks further sources while a slow one is still sending.
//!
//! A transfer is not cancelled for being slow, since this node's own link may be the cause. It runs
//! on beside those from the other sources, so a source that trickles bytes delays nothing for long.

use std::collections::VecDeque;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use realmlog_transport::Link;
use tokio::time::{Instant, sleep_until};

/// How long a source is the only one. The delay doubles with each backup that is running.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_secs(8);

/// Runs `attempt` on one of `sources` after another, and returns the first success. Attempts that
/// fail are repeated after a delay. It never returns otherwise, so race it with the primary source.
pub(crate) async fn wait_for_backup_source<T, Attempt: Future<Output = Option<T>>>(
    sources: Vec<Link>,
    attempt: impl Fn(Link) -> Attempt,
) -> T {
    let (mut untried, mut failed) = (VecDeque::from(sources), Vec::new());
    let mut running = FuturesUnordered::new();
    loop {
        running.extend(untried.pop_front().map(|source| {
            let result = attempt(source);
            async move { result.await.ok_or(source) }
        }));
        let deadline = Instant::now() + HEDGE_DELAY * (1 << running.len().min(8));
        tokio::select! {
            Some(result) = running.next() => match result {
                Ok(value) => return value,
                Err(source) => failed.push(source),
            },
            () = sleep_until(deadline) => untried.extend(failed.drain(..)),
        }
    }
}

/// Returns the result of `primary`, or the success of a backup that starts after [`HEDGE_DELAY`].
pub(crate) async fn run_hedged<T, E, Attempt: Future<Output = Option<T>>>(
    primary: impl Future<Output = Result<T, E>>,
    backup_sources: Vec<Link>,
    attempt: impl Fn(Link) -> Attempt,
) -> Result<T, E> {
    let backup = async {
        tokio::time::sleep(HEDGE_DELAY).await;
        wait_for_backup_source(backup_sources, attempt).await
    };
    tokio::select! {
        biased;
        result = primary => result,
        value = backup => Ok(value),
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Returns the index of the source that wins, and when. A source without a duration fails.
    async fn race_sources(durations_seconds: &[Option<u64>]) -> (u16, u64) {
        let attempt = async |source| {
            let Link::Sibling(index) = source else { return None };
            sleep(Duration::from_secs(durations_seconds[usize::from(index)]?)).await;
            Some(index)
        };
        let backups = (1..durations_seconds.len() as u16).map(Link::Sibling).collect();
        let (start_time, primary) = (Instant::now(), attempt(Link::Sibling(0)));
        let index = run_hedged(async { primary.await.ok_or(()) }, backups, attempt).await;
        (index.unwrap(), start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_sources_are_neither_cancelled_nor_awaited() {
        assert_eq!(race_sources(&[Some(7), Some(0)]).await, (0, 7));
        assert_eq!(race_sources(&[Some(100), None, Some(100)]).await, (0, 100));
        assert_eq!(race_sources(&[Some(1000), None, Some(1)]).await, (2, 9));
        assert_eq!(race_sources(&[Some(1000), Some(1000), Some(1)]).await, (2, 25));
    }
}
