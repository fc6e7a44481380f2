//! Collects the denials of the organization's other nodes, since a request can go to any of them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use realmlog_api::{Api, SiblingDenials};
use realmlog_client::Denial;
use realmlog_protocol::{GrantId, decode, encode};
use realmlog_transport::{Channel, Frame, Link, Priority, Session, Transport};

/// Carries calls with a grant id, whose answer is a JSON list of [`Denial`]s.
const DENIAL_CHANNEL: Channel = Channel::new(58, Priority::Low);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn register_handler(transport: &Transport, api: Api) {
    let handler = move |_: &Session, frames: Vec<Frame>| {
        for Frame { payload, responder } in frames {
            if let (Ok(grant), Some(responder)) = (decode(&payload), responder)
                && let Ok(denials) = api.list_local_denials(&grant)
            {
                responder
                    .respond(&serde_json::to_vec(&denials).expect("denials serialize to JSON"));
            }
        }
    };
    transport.register_internal(DENIAL_CHANNEL, Arc::new(handler));
}

/// Asks each sibling in the directory for its denials under `grant`.
pub(crate) async fn fetch_denials(transport: &Transport, grant: GrantId) -> SiblingDenials {
    let call_sibling = async |index| -> Option<Vec<Denial>> {
        let session = transport.get_session(Link::Sibling(index))?;
        let payload = session.call(DENIAL_CHANNEL, &encode(&grant), CALL_TIMEOUT).await.ok()?;
        serde_json::from_slice(&payload).ok()
    };
    let record = transport.directory().get_own_organization();
    let mut indexes = Vec::from_iter(record.nodes.iter().map(|node| node.index));
    indexes.retain(|index| *index != transport.local_node().index);
    let responses = join_all(indexes.iter().map(|index| call_sibling(*index))).await;
    let mut result = SiblingDenials::default();
    for (index, response) in indexes.into_iter().zip(responses) {
        match response {
            Some(denials) => result.denials.extend(denials),
            None => result.missing_nodes.push(index),
        }
    }
    result
}
