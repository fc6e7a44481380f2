//! Tells a hung node from a slow request, long before the request's timeout.
//!
//! A request can be slow because of its realm's station or the client's link. So a silent node and
//! the others are all asked for `/v1/node` on new connections, and it is hung only if it loses by far.

use std::future::pending;
use std::io;
use std::time::Duration;

use futures::future::select_ok;
use tokio::time::{Instant, sleep, timeout};

use super::node::Node;

/// How long a node may be silent before it is checked, and may then lag the fastest other node.
pub(super) const SUSPICION_DELAY: Duration = Duration::from_millis(250);
/// A node may also take this many times as long as the fastest other node.
const LATENCY_FACTOR: u32 = 3;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);

/// The latest check of a node.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    time: Instant,
    is_hung: bool,
}

/// Returns an error once `nodes[index]`, which has a request since `start_time`, is found hung.
pub(super) async fn wait_until_hung(
    nodes: &[Node],
    index: usize,
    start_time: Instant,
) -> io::Error {
    if nodes.len() == 1 {
        return pending().await;
    }
    let node = &nodes[index];
    loop {
        // Requests share one check, and sleep while they hold the lock.
        let mut verdict = node.verdict.lock().await;
        match *verdict {
            Some(Verdict { time, is_hung: true }) if time > start_time => {
                return io::Error::new(
                    io::ErrorKind::TimedOut,
                    "the node is silent while another answers",
                );
            }
            Some(Verdict { time, is_hung: false }) if time.elapsed() < CHECK_INTERVAL => {
                sleep(CHECK_INTERVAL.saturating_sub(time.elapsed())).await
            }
            _ if node.measure_silence() < SUSPICION_DELAY => sleep(SUSPICION_DELAY).await,
            _ => {
                let is_hung = timeout(CHECK_TIMEOUT, is_hung(nodes, index)).await.unwrap_or(false);
                *verdict = Some(Verdict { time: Instant::now(), is_hung });
            }
        }
    }
}

async fn is_hung(nodes: &[Node], index: usize) -> bool {
    let (node, start_time) = (&nodes[index], Instant::now());
    let others = nodes.iter().enumerate().filter(|(other_index, _)| *other_index != index);
    let wait_for_other = async {
        if select_ok(others.map(|(_, other)| Box::pin(other.send_probe()))).await.is_err() {
            return pending().await;
        }
        sleep(start_time.elapsed() * LATENCY_FACTOR + SUSPICION_DELAY).await;
    };
    tokio::select! {
        biased;
        // A refused connection says nothing about the open ones, which end by themselves.
        _ = node.send_probe() => false,
        () = wait_for_other => node.measure_silence() > start_time.elapsed(),
    }
}
