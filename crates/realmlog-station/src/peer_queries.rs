//! Queries few peers while they answer, without letting silent ones hide the others.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use tokio::time::{Instant, timeout};

const INITIAL_CONCURRENCY: usize = 6;
const DOUBLING_INTERVAL: Duration = Duration::from_millis(400);
/// Limits the concurrency to 384 queries, after 2.4 s.
const MAX_DOUBLING_COUNT: u128 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Starts `queries` in order and yields each result. The concurrency doubles every [`DOUBLING_INTERVAL`].
pub fn run_peer_queries<Query: Future>(queries: Vec<Query>) -> impl Stream<Item = Query::Output> {
    let start_time = Instant::now();
    let state = (queries.into_iter(), FuturesUnordered::new());
    stream::unfold(state, move |(mut pending, mut running)| async move {
        loop {
            let doubling_count = start_time.elapsed().as_millis() / DOUBLING_INTERVAL.as_millis();
            let concurrency = INITIAL_CONCURRENCY << doubling_count.min(MAX_DOUBLING_COUNT);
            running.extend(pending.by_ref().take(concurrency - running.len()));
            if let Ok(result) = timeout(POLL_INTERVAL, running.next()).await {
                return Some((result?, (pending, running)));
            }
        }
    })
}
