//! Carries display names to other organizations. The connection authenticates whose they are.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use realmlog_api::{Api, DisplayNameSender};
use realmlog_protocol::{OrganizationId, decode, encode};
use realmlog_transport::{Channel, Frame, Link, Priority, Session, Transport};

use crate::node::Node;

/// Carries calls to any node. The response is a `bool`, which is false if the call should be repeated.
const NAME_CHANNEL: Channel = Channel::new(59, Priority::Low);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn register_handler(transport: &Transport, api: Api) {
    let (callers, own_organization) =
        (Arc::new(Mutex::new(HashSet::new())), transport.local_node().organization);
    let handler = move |session: &Session, frames: Vec<Frame>| {
        let caller = session.peer().organization;
        for Frame { payload, responder } in frames {
            let Some(responder) = responder.filter(|_| caller != own_organization) else {
                continue;
            };
            // One call per organization at a time bounds the work that a peer can cause.
            if !callers.lock().insert(caller) {
                responder.respond(&encode(&false));
                continue;
            }
            let (api, callers) = (api.clone(), callers.clone());
            tokio::spawn(async move {
                let result = api.store_display_names(caller, &payload).await;
                callers.lock().remove(&caller);
                responder.respond(&encode(&!result.is_err_and(|error| error.code.is_retryable())));
            });
        }
    };
    transport.register(NAME_CHANNEL, Arc::new(handler));
}

impl DisplayNameSender for Node {
    fn send_display_names(
        &self,
        organization: OrganizationId,
        request: Vec<u8>,
    ) -> BoxFuture<'_, bool> {
        call_nodes(&self.transport, organization, request).boxed()
    }
}

/// Tries the nodes of `organization` in turn.
async fn call_nodes(transport: &Transport, organization: OrganizationId, request: Vec<u8>) -> bool {
    for node in transport.directory().list_nodes(&organization) {
        let result = transport.call(Link::Bulk(node), NAME_CHANNEL, &request, CALL_TIMEOUT).await;
        if result.is_ok_and(|response| decode(&response).is_ok_and(|is_final: bool| is_final)) {
            return true;
        }
    }
    false
}
