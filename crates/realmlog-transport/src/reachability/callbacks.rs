//! Opens a bulk session with a node of an outbound-only member, by asking that node to dial.

use super::{DialResult, Message, send_request};
use crate::error::TransportError;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::link::{Link, NodeId};
use crate::session::Session;
use crate::transport::Transport;

/// Returns a bulk session that `target` has dialed.
pub(crate) async fn open_by_callback(
    transport: &Transport,
    target: NodeId,
) -> Result<Session, TransportError> {
    let find_session = || {
        let sessions = transport.list_sessions().into_iter();
        sessions.filter(|session| session.link() == Link::Bulk(target)).max_by_key(Session::id)
    };
    if let Some(session) = find_session() {
        return Ok(session);
    }
    let result = forward_callback(transport, transport.local_node(), target).await;
    result.map_err(TransportError::ConnectFailed)?;
    find_session().ok_or(TransportError::NotConnected)
}

/// Another organization may only ask this one's nodes to dial its own.
pub(super) fn is_permitted(session: &Session, caller: NodeId, target: NodeId) -> bool {
    session.is_own_organization()
        || (session.link() == Link::Organization(caller.organization)
            && target.organization == session.info().local_node.organization)
}

pub(super) async fn serve_callback(
    transport: &Transport,
    caller: NodeId,
    target: NodeId,
) -> DialResult {
    if transport.directory().get_address(caller).is_none() {
        return Err(format!("node {caller} is not in the directory"));
    }
    if target == transport.local_node() {
        let attempt = tokio::time::timeout(HANDSHAKE_TIMEOUT, transport.dial_bulk_session(caller));
        let result = attempt.await.unwrap_or(Err(TransportError::Timeout(HANDSHAKE_TIMEOUT)));
        result.map(drop).map_err(|error| error.to_string())
    } else if transport.0.is_gateway() {
        forward_callback(transport, caller, target).await
    } else {
        Err(format!("node {} is not the gateway", transport.local_node()))
    }
}

/// Sends the request one hop towards `target`.
async fn forward_callback(transport: &Transport, caller: NodeId, target: NodeId) -> DialResult {
    let link = if target.organization == transport.local_node().organization {
        Link::Sibling(target.index)
    } else if transport.0.is_gateway() {
        Link::Organization(target.organization)
    } else {
        Link::Sibling(transport.gateway().ok_or("no gateway is known")?)
    };
    let session = transport.get_session(link).ok_or("no link leads to the node")?;
    let response = send_request(&session, &Message::Callback { caller, target }).await;
    response.ok_or("the request to dial got no response")?
}
