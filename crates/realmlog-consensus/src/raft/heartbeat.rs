//! One heartbeat to one follower. openraft sends no other until this one has ended.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::append_stream::StreamItem;
use super::client::create_unreachable_error;
use crate::message::{AppendRequest, Body, RaftRequest};
use crate::records::{RaftId, get_index_or_zero};
use crate::replica::Replica;

/// Each further attempt would delay the replacement of a leader that can send but not receive.
const MAX_ATTEMPTS: usize = 3;

/// Sends `request`, and again after each `retry_interval` without a response. A response to any
/// attempt counts, since openraft refuses proposals without one, however long a round trip takes.
pub(super) async fn send_heartbeat(
    replica: &Replica,
    target: RaftId,
    request: AppendRequest,
    retry_interval: Duration,
) -> StreamItem {
    replica.visible_index.fetch_max(get_index_or_zero(request.committed), Ordering::SeqCst);
    let mut responses = replica.node.responses.open_queue();
    for attempt in 1..=MAX_ATTEMPTS {
        let body = Body::Raft(RaftRequest::Append(request.clone()));
        // A silent follower gets no heartbeats, so that it replaces a leader that cannot receive.
        if !replica.peers.is_reachable(target)
            || !replica.send_message(target, responses.request_id, body)
        {
            break;
        }
        let timeout = if attempt < MAX_ATTEMPTS {
            retry_interval
        } else {
            replica.node.config.leader_timeout
        };
        if let Some(response) = responses.receive_within(timeout).await {
            return response.into_append_result().ok_or_else(|| create_unreachable_error(target));
        }
    }
    Err(create_unreachable_error(target))
}
