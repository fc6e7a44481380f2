//! Divides the open file limit between storage, peers and clients.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::watch;

/// The shares below are in parts of this many.
const SHARE_DIVISOR: usize = 32;
/// No socket takes these, because a node stops if its storage cannot open a file.
const STORAGE_SHARE: usize = 6;
const HANDSHAKE_SHARE: usize = 1;
const CLIENT_SHARE: usize = 24;
/// Bulk sessions are refused first, which leaves room for the links between gateways.
const BULK_SHARE: usize = 16;
const PEER_SHARE: usize = 22;
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
const MAX_CLIENT_CONNECTIONS: usize = 65_536;

/// The limit of a running process can be changed, so it is read for each decision.
fn compute_share(share: usize) -> usize {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (file_limit.min(u32::MAX.into()) * share as u64 / SHARE_DIVISOR as u64) as usize
}

pub(crate) fn compute_max_handshakes() -> usize {
    compute_share(HANDSHAKE_SHARE).clamp(1, MAX_CONCURRENT_HANDSHAKES)
}

/// Counts the sockets of a node's sessions and dials. Clones share the count.
#[derive(Clone, Default)]
pub struct DescriptorBudget {
    peer_socket_count: Arc<watch::Sender<usize>>,
}

impl DescriptorBudget {
    /// Returns how many client connections fit beside storage and the current peer sockets.
    pub fn compute_max_clients(&self) -> usize {
        let socket_count = compute_share(SHARE_DIVISOR - STORAGE_SHARE - HANDSHAKE_SHARE);
        let free_count = socket_count.saturating_sub(*self.peer_socket_count.borrow());
        free_count.min(compute_share(CLIENT_SHARE)).clamp(1, MAX_CLIENT_CONNECTIONS)
    }

    /// Returns a receiver that changes whenever a peer socket opens or closes.
    pub fn watch_peer_sockets(&self) -> watch::Receiver<usize> {
        self.peer_socket_count.subscribe()
    }

    /// Counts a socket until the result is dropped. One to a sibling is never refused.
    pub(crate) fn reserve_peer_socket(
        &self,
        is_sibling: bool,
        is_bulk: bool,
    ) -> Result<SocketReservation, &'static str> {
        let max_count = compute_share(if is_bulk { BULK_SHARE } else { PEER_SHARE });
        if !is_sibling && *self.peer_socket_count.borrow() >= max_count {
            return Err("the open file limit leaves no descriptor for another peer connection");
        }
        Ok(SocketReservation::new(&self.peer_socket_count))
    }
}

/// Counts in a number of sockets until it is dropped.
pub(crate) struct SocketReservation(Arc<watch::Sender<usize>>);

impl SocketReservation {
    pub fn new(socket_count: &Arc<watch::Sender<usize>>) -> Self {
        socket_count.send_modify(|count| *count += 1);
        Self(socket_count.clone())
    }
}

impl Drop for SocketReservation {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}
