//! Refuses a second process that runs as a sibling. The one at the published address is the original.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::dialer::{connect_tls, exchange_greetings};
use crate::handshake::{Purpose, SessionInfo};
use crate::session_table::DUPLICATE_REPORT_DURATION;
use crate::tls::get_peer_key;
use crate::transport::{Shared, Transport};
use realmlog_engine::connection::framing::{Channel, Priority};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// An empty frame tells the original that a sibling has refused a second process of it.
pub(crate) const DUPLICATE_CHANNEL: Channel = Channel::new(3, Priority::Low);

/// The time of the latest frame on [`DUPLICATE_CHANNEL`].
#[derive(Default)]
pub(crate) struct DuplicateNotices(Mutex<Option<Instant>>);

impl DuplicateNotices {
    pub fn record_notice(&self) {
        *self.0.lock() = Some(Instant::now());
    }
}

impl Transport {
    /// Returns whether a sibling has recently refused another process that runs as this node.
    pub fn is_duplicated(&self) -> bool {
        self.0
            .duplicate_notices
            .0
            .lock()
            .is_some_and(|time| time.elapsed() < DUPLICATE_REPORT_DURATION)
    }
}

/// Judges the process that has dialed this node for the sibling session `new`.
pub(crate) async fn check_sibling_process(
    shared: &Shared,
    new: &SessionInfo,
) -> Result<(), &'static str> {
    let is_same_process =
        || shared.sessions.get(new.link).map(|session| session.info().tls_key == new.tls_key);
    if is_same_process() == Some(true) {
        return Ok(());
    }
    match timeout(PROBE_TIMEOUT, is_at_published_address(shared, new)).await {
        Ok(Ok(true)) => Ok(()),
        Ok(Ok(false)) => {
            shared.sessions.report_duplicate(new);
            if let Some(session) = shared.sessions.get(new.link) {
                let _ = session.send(DUPLICATE_CHANNEL, &[]);
            }
            Err("another process runs as this node at its published address")
        }
        // The node may have a new address. The session of a dead process ends within seconds.
        _ if is_same_process() == Some(false) => Err("another process is connected as this node"),
        _ => Ok(()),
    }
}

/// Fails unless some process of the node of `new` answers at its published address.
async fn is_at_published_address(shared: &Shared, new: &SessionInfo) -> io::Result<bool> {
    let address = shared.directory.get_address(new.peer).ok_or(io::ErrorKind::NotFound)?;
    let address = shared.resolvers.resolve_peer(new.peer, &address.peer_address).await?;
    let mut stream = connect_tls(shared, &address, new.peer).await?;
    if get_peer_key(&stream) == Some(&new.tls_key) {
        return Ok(true);
    }
    exchange_greetings(shared, &mut stream, new.peer, Purpose::Bulk).await.map(|_| false)
}
