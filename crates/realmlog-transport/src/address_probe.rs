//! Finds out whether the connected process of a sibling is the one at its published address.
//!
//! A removed node, a replaced node and a copy all hold the station key and can claim a node's index.
//! Only the address that the operator has published distinguishes them from that node.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::dialer::connect_tls;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::link::{Link, NodeId, NodeIndex};
use crate::tls::{TlsStream, get_peer_key};
use crate::transport::{Shared, Transport};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SiblingAddresses(Mutex<HashMap<NodeIndex, ProbeState>>);

#[derive(Default)]
struct ProbeState {
    /// The address and TLS key of the latest connection that this node has opened to the sibling.
    listener: Option<(String, Vec<u8>)>,
    /// The address and TLS key for which the latest probe has ended.
    probed: Option<(String, Vec<u8>)>,
    is_probing: bool,
}

impl SiblingAddresses {
    /// Records which process has answered at `address`.
    pub fn record_connection(&self, index: NodeIndex, address: &str, stream: &TlsStream) {
        let listener = get_peer_key(stream).map(|key| (address.to_owned(), key.to_vec()));
        self.0.lock().entry(index).or_default().listener = listener;
    }
}

impl Transport {
    /// Returns whether the connected process of sibling `index` answers at its published address.
    /// Returns `None` without a session or an address, and until the first probe has ended. Unless the
    /// address is confirmed, it starts a probe.
    pub fn is_at_published_address(&self, index: NodeIndex) -> Option<bool> {
        let session = self.get_session(Link::Sibling(index))?;
        let address = self.0.directory.get_address(session.peer())?.peer_address;
        let expected = (address, session.info().tls_key.clone());
        let mut states = self.0.sibling_addresses.0.lock();
        let state = states.entry(index).or_default();
        if state.listener.as_ref() == Some(&expected) {
            return Some(true);
        }
        let result = (state.probed.as_ref() == Some(&expected)).then_some(false);
        if !std::mem::replace(&mut state.is_probing, true) {
            self.0.spawn(probe_address(self.0.clone(), session.peer(), expected));
        }
        result
    }
}

async fn probe_address(shared: Arc<Shared>, sibling: NodeId, expected: (String, Vec<u8>)) {
    if let Ok(address) = shared.resolvers.resolve_peer(sibling, &expected.0).await {
        // `connect_tls` records a success.
        let _ = timeout(HANDSHAKE_TIMEOUT, connect_tls(&shared, &address, sibling)).await;
    }
    let states = &shared.sibling_addresses.0;
    states.lock().entry(sibling.index).or_default().probed = Some(expected);
    sleep(PROBE_INTERVAL).await;
    states.lock().entry(sibling.index).or_default().is_probing = false;
}
