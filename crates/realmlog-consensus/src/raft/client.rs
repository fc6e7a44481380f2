//! openraft's outgoing requests, as messages to a sibling.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
    RaftNetworkFactory,
};
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};

use super::append_stream::{AppendStream, StreamItem};
use super::election_backoff::{ElectionBackoff, MAX_BACKOFF};
use super::heartbeat::send_heartbeat;
use super::{Adapter, Types, get_committed_term};
use crate::machine_host::AppliedState;
use crate::message::{Body, NO_RESPONSE, RaftRequest, Response};
use crate::records::{RaftId, get_node_index};
use crate::replica::Replica;
use crate::snapshot::send_snapshot;

pub(crate) struct Client {
    replica: Arc<Replica>,
    election_backoff: Arc<ElectionBackoff>,
    target: RaftId,
    sends_heartbeats: bool,
}

pub(super) fn create_unreachable_error(target: RaftId) -> RPCError<Types> {
    Unreachable::new(&io::Error::other(format!(
        "node {} does not accept requests",
        get_node_index(target)
    )))
    .into()
}

impl RaftNetworkFactory<Types> for Adapter {
    type Network = Client;

    async fn new_client(&mut self, target: RaftId, _node: &openraft::EmptyNode) -> Client {
        let (replica, election_backoff) = (Arc::clone(&self.0), Arc::clone(&self.1));
        Client { replica, election_backoff, target, sends_heartbeats: false }
    }

    async fn new_heartbeat_client(&mut self, target: RaftId, node: &openraft::EmptyNode) -> Client {
        Client { sends_heartbeats: true, ..self.new_client(target, node).await }
    }
}

impl Client {
    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let mut responses = self.replica.node.responses.open_queue();
        let request = RaftRequest::Vote {
            is_pre_vote,
            vote: request.vote.into(),
            last: request.last_log_id.map(Into::into),
            transfer_from: request.leadership_transfer_from.map(Into::into),
        };
        self.replica.send_message(self.target, responses.request_id, Body::Raft(request));
        // A voter syncs its vote first. openraft ignores the response if the election is over.
        let sync_timeout = if is_pre_vote { Duration::ZERO } else { MAX_BACKOFF };
        let timeout = self.replica.node.config.leader_timeout + sync_timeout;
        match responses.receive_within(timeout).await {
            Some(Response::Vote { vote, last, is_granted }) => Ok(VoteResponse {
                vote: vote.into(),
                last_log_id: last.map(Into::into),
                vote_granted: is_granted,
            }),
            _ => Err(create_unreachable_error(self.target)),
        }
    }
}

impl NetVote<Types> for Client {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // A pre-vote that fails changes no state, and the current election goes on.
        if self.election_backoff.is_active(get_committed_term(&self.replica)) {
            return Err(
                Unreachable::new(&io::Error::other("the election backoff is active")).into()
            );
        }
        self.request_vote(request, true).await
    }
}

impl NetStreamAppend<Types> for Client {
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, StreamItem>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (replica, target, retry_interval) = (&*self.replica, self.target, option.soft_ttl());
        let responses = if self.sends_heartbeats {
            requests
                .then(move |request| {
                    send_heartbeat(replica, target, request.into(), retry_interval)
                })
                .boxed()
        } else {
            AppendStream::new(replica, target, requests).boxed()
        };
        Box::pin(async { Ok(responses) })
    }
}

impl NetSnapshot<Types> for Client {
    type SnapshotData = AppliedState;

    /// Sends the last checkpoint, which covers at least as much as `snapshot`.
    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, AppliedState>,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // openraft resumes replication after `snapshot`, also if the checkpoint covers more.
        let first_index = snapshot.meta.last_log_id.map_or(0, |last| last.index + 1);
        self.replica.log_pins.pin_entries(self.target, first_index);
        let result = tokio::select! {
            closed = cancellation => Err(closed.into()),
            result = send_snapshot(&self.replica, self.target, vote.into()) => result
                .map(|vote| SnapshotResponse::new(vote.into()))
                .map_err(|error| Unreachable::new(&error).into()),
        };
        result.inspect_err(|_| self.replica.log_pins.remove_pin(self.target))
    }
}

impl NetTransferLeader<Types> for Client {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let request = RaftRequest::TransferLeader {
            from: (*request.from_leader()).into(),
            to: *request.to_node_id(),
            last: request.last_log_id().copied().map(Into::into),
        };
        if !self.replica.send_message(self.target, NO_RESPONSE, Body::Raft(request)) {
            return Err(create_unreachable_error(self.target));
        }
        Ok(Ok(()))
    }
}

impl NetBackoff<Types> for Client {
    /// Selects the backoff of openraft's configuration.
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}
