//! Refuses a second process that runs as a sibling. The one at the published address is the original.

use std::io;
use std::time::Duration;

use tokio::time::timeout;

use crate::dialer::{connect_tls, exchange_greetings};
use crate::handshake::{Purpose, SessionInfo};
use crate::tls::get_peer_key;
use crate::transport::Shared;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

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
    let mut stream = connect_tls(shared, &address.peer_address, new.peer).await?;
    if get_peer_key(&stream) == Some(&new.tls_key) {
        return Ok(true);
    }
    exchange_greetings(shared, &mut stream, new.peer, Purpose::Bulk).await.map(|_| false)
}
