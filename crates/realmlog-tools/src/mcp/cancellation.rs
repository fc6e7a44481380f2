//! Keeps the records in the result of a cancelled call from counting as read.
//!
//! A host ignores that result, also if its cancellation arrives after the server has responded.

use std::collections::VecDeque;
use std::sync::Mutex;

use rmcp::handler::server::tool::ToolCallContext;
use rmcp::model::{CallToolRequestParams, CallToolResponse, CancelledNotificationParam, RequestId};
use rmcp::service::RequestContext;
use rmcp::{ErrorData, RoleServer};
use serde::Deserialize;

use super::AgentTools;
use crate::seen_versions::{Cancellations, track_reads};

/// Completed calls whose cancellation can still arrive.
pub const MAX_RECENT_CALLS: usize = 256;

/// The records that each recent call has read or claimed, the newest call last.
pub type RecentReads = Mutex<VecDeque<(RequestId, Cancellations)>>;

#[derive(Deserialize)]
struct Notification {
    method: String,
    params: CancelledNotificationParam,
}

impl AgentTools {
    /// Applies the JSON-RPC `message` if it is a cancellation. A transport without sessions drops those.
    pub fn observe_message(&self, message: &[u8]) {
        if let Ok(Notification { method, params }) = serde_json::from_slice(message)
            && let Some(request_id) =
                params.request_id.filter(|_| method == "notifications/cancelled")
        {
            // No receiver means that no call is running.
            let _ = self.cancelled_ids.send(request_id.clone());
            self.cancel_reads(&request_id);
        }
    }

    /// Stops a read-only call when it is cancelled. A write runs to its end, to record its version.
    pub(super) async fn run_cancellable_call(
        &self,
        request: CallToolRequestParams,
        context: RequestContext<RoleServer>,
    ) -> Result<CallToolResponse, ErrorData> {
        let (router, id, token) = (Self::tool_router(), context.id.clone(), context.ct.clone());
        let annotations = router.get(&request.name).and_then(|tool| tool.annotations.as_ref());
        let is_read_only = annotations.is_some_and(|hints| hints.read_only_hint == Some(true));
        // The cancellation of a wait is likely, and can reach another server of this agent.
        let may_be_ignored = request.name == "wait" && !self.seen_versions.has_files();
        let mut cancelled_ids = self.cancelled_ids.subscribe();
        let call = async {
            let call = router.call(ToolCallContext::new(self, request, context));
            if !is_read_only {
                return self.seen_versions.run_with_snapshot(call).await;
            }
            tokio::select! {
                biased;
                () = token.cancelled() => {
                    Err(ErrorData::invalid_request("the call was cancelled", None))
                }
                result = call => result,
            }
        };
        let forward_cancellation = async {
            // A receiver that has lagged may have missed this call's id.
            while cancelled_ids.recv().await.is_ok_and(|other| other != id) {}
            token.cancel();
            std::future::pending().await
        };
        let (result, cancellations) = tokio::select! {
            biased;
            output = forward_cancellation => output,
            output = track_reads(call) => output,
        };
        if !cancellations.is_empty() {
            let mut recent_reads = self.recent_reads.lock().unwrap();
            if recent_reads.len() == MAX_RECENT_CALLS {
                recent_reads.pop_front();
            }
            recent_reads.push_back((id.clone(), cancellations));
        }
        if token.is_cancelled() || may_be_ignored {
            self.cancel_reads(&id);
        }
        result
    }

    pub(super) fn cancel_reads(&self, request_id: &RequestId) {
        let mut recent_reads = self.recent_reads.lock().unwrap();
        let index = recent_reads.iter().rposition(|(id, _)| id == request_id);
        if let Some((_, cancellations)) = index.and_then(|index| recent_reads.remove(index)) {
            self.seen_versions.cancel_reads(&cancellations);
        }
    }
}
