//! Keeps the records in the result of a cancelled call from counting as read.
//!
//! A host ignores that result, also if its cancellation arrives after the server has responded.

use std::collections::VecDeque;
use std::sync::Mutex;

use rmcp::handler::server::tool::ToolCallContext;
use rmcp::model::{CallToolRequestParams, CallToolResponse, RequestId};
use rmcp::service::RequestContext;
use rmcp::{ErrorData, RoleServer};

use super::AgentTools;
use crate::seen_versions::{Cancellations, track_reads};

/// Completed calls whose cancellation can still arrive.
const MAX_RECENT_CALLS: usize = 256;

/// The records that each recent call has read or claimed, the newest call last.
pub type RecentReads = Mutex<VecDeque<(RequestId, Cancellations)>>;

impl AgentTools {
    /// Stops a read-only call when it is cancelled. A write runs to its end, to record its version.
    pub(super) async fn run_cancellable_call(
        &self,
        request: CallToolRequestParams,
        context: RequestContext<RoleServer>,
    ) -> Result<CallToolResponse, ErrorData> {
        let (router, id, token) = (Self::tool_router(), context.id.clone(), context.ct.clone());
        let annotations = router.get(&request.name).and_then(|tool| tool.annotations.as_ref());
        let is_read_only = annotations.is_some_and(|hints| hints.read_only_hint == Some(true));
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
        let (result, cancellations) = track_reads(call).await;
        if !cancellations.is_empty() {
            let mut recent_reads = self.recent_reads.lock().unwrap();
            if recent_reads.len() == MAX_RECENT_CALLS {
                recent_reads.pop_front();
            }
            recent_reads.push_back((id.clone(), cancellations));
        }
        if token.is_cancelled() {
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
