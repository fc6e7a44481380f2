//! Passes siblings' Raft requests to openraft in order, and sends the responses as they complete.

use std::sync::Arc;

use futures::StreamExt;
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;

use super::Raft;
use crate::disk_room::{report_full_file_system, reserve_append_room};
use crate::message::{RaftRequest, Response};
use crate::replica::{Replica, Requester};

/// Bounds the requests that are queued or wait for the disk.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 4096;

pub(crate) struct RequestQueue {
    sender: mpsc::UnboundedSender<(Requester, RaftRequest, OwnedSemaphorePermit)>,
    free_bytes: Arc<Semaphore>,
}

impl RequestQueue {
    pub fn start(replica: &Arc<Replica>, raft: &Raft, tasks: &mut JoinSet<()>) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (replica, raft) = (Arc::clone(replica), raft.clone());
        tasks.spawn(async move {
            let (replica, raft) = (&replica, &raft);
            let requests = futures::stream::poll_fn(|context| receiver.poll_recv(context));
            // Without a cooperative yield, each request reaches openraft on its first poll.
            let serve = |(requester, request, permit)| {
                tokio::task::unconstrained(async move {
                    if let Some(response) = execute_request(replica, raft, request).await {
                        replica.send_response(requester, response);
                    }
                    drop(permit);
                })
            };
            requests.for_each_concurrent(None, serve).await;
        });
        Self { sender, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)) }
    }

    /// Drops the request if the queue is full.
    pub fn enqueue_request(&self, requester: Requester, request: RaftRequest) {
        let content_bytes = match &request {
            RaftRequest::Append(request) => request.estimate_bytes(),
            RaftRequest::Vote { .. } | RaftRequest::TransferLeader { .. } => 0,
        };
        let byte_count = (REQUEST_OVERHEAD_BYTES + content_bytes) as u32;
        if let Ok(permit) = Arc::clone(&self.free_bytes).try_acquire_many_owned(byte_count) {
            let _ = self.sender.send((requester, request, permit));
        }
    }
}

/// Returns `None` if the request has no response, or if Raft has stopped.
async fn execute_request(replica: &Replica, raft: &Raft, request: RaftRequest) -> Option<Response> {
    match request {
        RaftRequest::Append(request) => {
            if !replica.accept_entries(&request) {
                return None;
            }
            replica.record_leader_contact(request.vote.ballot);
            report_full_file_system(replica, &request);
            // The leader repeats a request that gets no response.
            let _room = match request.entries.is_empty() {
                true => None,
                false => Some(reserve_append_room(replica, request.estimate_bytes())?),
            };
            raft.append_entries(request.into()).await.ok().map(Response::from_append_result)
        }
        RaftRequest::Vote { is_pre_vote, vote, last, transfer_from } => {
            let request = VoteRequest {
                vote: vote.into(),
                last_log_id: last.map(Into::into),
                leadership_transfer_from: transfer_from.map(Into::into),
            };
            let result =
                if is_pre_vote { raft.pre_vote(request).await } else { raft.vote(request).await };
            result.ok().map(|response| Response::Vote {
                vote: response.vote.into(),
                last: response.last_log_id.map(Into::into),
                is_granted: response.vote_granted,
            })
        }
        RaftRequest::TransferLeader { from, to, last } => {
            let request = TransferLeaderRequest::new(from.into(), to, last.map(Into::into));
            if let Err(error) = Box::pin(raft.handle_transfer_leader(request)).await.ok()? {
                tracing::info!(%error, "refused a leadership transfer");
            }
            None
        }
    }
}
