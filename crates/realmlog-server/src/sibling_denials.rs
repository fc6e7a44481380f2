//! Collects the denials of the organization's other nodes, since a request can go to any of them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use realmlog_api::Api;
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

/// Returns the denials under `grant` of the siblings that answer.
pub(crate) async fn fetch_denials(transport: &Transport, grant: GrantId) -> Vec<Denial> {
    let sessions = transport.list_sessions().into_iter();
    let siblings = sessions.filter(|session| matches!(session.link(), Link::Sibling(_)));
    let calls = siblings.map(|session| session.call(DENIAL_CHANNEL, &encode(&grant), CALL_TIMEOUT));
    let payloads = join_all(calls).await.into_iter().flatten();
    payloads.flat_map(|payload| serde_json::from_slice::<Vec<_>>(&payload)).flatten().collect()
}
