//! Queues the events that other organizations send.

use std::sync::Arc;

use realmlog_engine::sequencer::{MAX_REQUEST_BYTES, NewRequest, Sender};
use realmlog_protocol::{Outcome, decode, reject};
use realmlog_transport::{Frame, Session, create_frame_handler};

use super::wire::{EVENT_CHANNEL, WireItem};
use super::{Reply, add_delivery_costs, encode_outcomes};
use crate::node::Node;

pub(crate) fn register_intake(node: &Arc<Node>) {
    node.transport.register(EVENT_CHANNEL, create_frame_handler(node, accept_frame));
}

/// Dropping a malformed frame's responder tells the peer that there is no response.
fn accept_frame(node: &Arc<Node>, session: &Session, Frame { payload, responder }: Frame) {
    let Some(responder) = responder.filter(|_| payload.len() <= 2 * MAX_REQUEST_BYTES) else {
        return;
    };
    let Ok(mut items) = decode::<Vec<WireItem>>(&payload) else { return };
    let batch_lengths = match items.last() {
        Some(WireItem::Lookup(lookup)) => lookup.to_batch_lengths(items.len()),
        _ => None,
    };
    items.pop_if(|_| batch_lengths.is_some());
    let sender = Sender::Peer(session.peer().organization);
    let items = items.into_iter().map(WireItem::into_work);
    let mut request = NewRequest::new(sender, items, batch_lengths.unwrap_or_default());
    // Every bound counts estimated bytes, which padded paths and messages must not defeat.
    let (byte_count, max_bytes) = (payload.len(), request.get_byte_count() * 3 / 2);
    if byte_count > max_bytes {
        // No verdict, because an earlier copy may have committed.
        let failure = reject!(
            Internal,
            "the forwarded message has {byte_count} bytes; the limit for its events is {max_bytes}"
        );
        let outcomes = vec![Outcome::Unknown(failure); request.get_event_count()];
        return responder.respond(&encode_outcomes(&outcomes));
    }
    add_delivery_costs(node, &mut request);
    node.inbox.push_request(request, Reply::Remote(responder));
}
