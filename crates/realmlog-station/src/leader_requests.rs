//! Runs the idempotent operations that only the leader can perform, from any node.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_archive::Annotation;
use realmlog_consensus::Health;
use realmlog_protocol::{
    ErrorCode, Hash, KeyEpoch, OrganizationId, RealmId, Rejection, Signed, SignedControlEvent,
    decode, encode, reject, require,
};
use realmlog_transport::{
    Channel, Link, MemberList, NodeIndex, Priority, TransportError, create_call_handler,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::ClientId;
use crate::generations::GenerationEntry;
use crate::maintenance::Reopening;
use crate::node::Node;

const LEADER_CHANNEL: Channel = Channel::new(18, Priority::High);
/// How long a request waits for this organization to elect a leader.
pub(crate) const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Lets the leader's own answer to a timeout, which names the cause, reach the follower.
const RESPONSE_MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum LeaderRequest {
    SubmitControl(ClientId, Vec<SignedControlEvent>),
    /// Like `WriteAnnotations`, before `StationState::SUCCESSION_VERSION`.
    WriteUnloggedAnnotations(Vec<(Hash, Bytes)>),
    PushRevocations {
        timeout_ms: u32,
    },
    Halt {
        max_key_epoch: Option<KeyEpoch>,
    },
    SkipUnreachableOrganizations,
    AcceptTransfer(RealmId),
    StoreGenerations(Vec<GenerationEntry>),
    SkipArchiveFailure,
    ReopenRealms(Reopening),
    SkipArchiveFailureWithTimeout {
        read_timeout_seconds: u32,
    },
    MarkFork {
        realm: RealmId,
        new_station: OrganizationId,
    },
    WriteAnnotations(Vec<Annotation>),
    AcceptMemberList(Signed<MemberList>),
    RecordLateTransfer(RealmId, realmlog_ledger::LateTransfer),
    ConfirmLateTransfer(RealmId, Hash),
    WriteAnnotationInReserve(Annotation),
    TakeOverArchive,
}

pub(crate) fn register_leader_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, request, responder| {
        let node = node.clone();
        tokio::spawn(
            async move { responder.respond(&encode(&node.execute_request(request).await)) },
        );
    });
    node.transport.register_internal(LEADER_CHANNEL, handler);
}

impl Node {
    /// Executes `request` on the leader, and again on the next one if the leader changes.
    pub async fn call_leader<Response: BorshDeserialize>(
        &self,
        request: LeaderRequest,
    ) -> Result<Response, Rejection> {
        let mut deadline = Instant::now() + self.config.request_timeout;
        if let LeaderRequest::PushRevocations { timeout_ms } = request {
            deadline += Duration::from_millis(timeout_ms.into());
        }
        loop {
            let response: Result<Vec<u8>, Rejection> = match self.wait_for_leader(deadline).await? {
                None => self.execute_request(request.clone()).await,
                Some(leader) => match self
                    .call_leader_node(leader, LEADER_CHANNEL, &encode(&request), deadline)
                    .await
                {
                    Ok(response) => decode(&response)?,
                    Err(_) => continue,
                },
            };
            match response {
                Err(rejection) if rejection.code == ErrorCode::StationUnavailable => {
                    sleep(RETRY_DELAY).await
                }
                response => return decode(&response?),
            }
        }
    }

    /// Like [`Self::call_leader`], and waits until this node has applied the request's effects.
    pub async fn call_leader_and_apply<Response: BorshDeserialize>(
        &self,
        request: LeaderRequest,
    ) -> Result<Response, Rejection> {
        let health = self.consensus.get_health();
        let response = self.call_leader(request).await?;
        if !health.is_leader() || health != self.consensus.get_health() {
            self.wait_for_barrier().await?;
        }
        Ok(response)
    }

    async fn execute_request(&self, request: LeaderRequest) -> Result<Vec<u8>, Rejection> {
        self.require_leadership()?;
        Ok(match request {
            LeaderRequest::SubmitControl(client, events) => {
                encode(&self.commit_control_events(client, events).await?)
            }
            LeaderRequest::WriteUnloggedAnnotations(values) => {
                let convert = |(key, value)| Annotation { key, previous_key: None, value };
                encode(&self.commit_annotations(values.into_iter().map(convert).collect()).await?)
            }
            LeaderRequest::WriteAnnotations(annotations) => {
                encode(&self.commit_annotations(annotations).await?)
            }
            LeaderRequest::TakeOverArchive => encode(&self.confirm_archive_ownership().await?),
            LeaderRequest::WriteAnnotationInReserve(annotation) => {
                encode(&self.commit_annotation_in_reserve(annotation).await?)
            }
            LeaderRequest::PushRevocations { timeout_ms } => encode(
                &self.push_checkpoint_durably(Duration::from_millis(timeout_ms.into())).await?,
            ),
            LeaderRequest::Halt { max_key_epoch } => encode(&self.halt(max_key_epoch).await?),
            LeaderRequest::SkipUnreachableOrganizations => {
                encode(&self.skip_unreported_sources().await?)
            }
            LeaderRequest::AcceptMemberList(list) => encode(&self.accept_member_list(list).await?),
            LeaderRequest::StoreGenerations(entries) => {
                encode(&self.store_generations(&entries).await?)
            }
            LeaderRequest::SkipArchiveFailure => encode(&self.skip_archive_failure(None).await?),
            LeaderRequest::SkipArchiveFailureWithTimeout { read_timeout_seconds } => {
                encode(&self.skip_archive_failure(Some(read_timeout_seconds)).await?)
            }
            LeaderRequest::ReopenRealms(reopening) => encode(&self.reopen_realms(reopening).await?),
            LeaderRequest::MarkFork { realm, new_station } => {
                encode(&self.mark_fork(realm, new_station).await?)
            }
            LeaderRequest::RecordLateTransfer(realm, transfer) => {
                encode(&self.commit_late_transfer(realm, transfer).await?)
            }
            LeaderRequest::ConfirmLateTransfer(realm, hash) => {
                encode(&self.commit_transfer_confirmation(realm, hash).await?)
            }
            LeaderRequest::AcceptTransfer(realm) => encode(&self.accept_transfer(realm).await?),
        })
    }

    /// Returns the leader's node index, or `None` if this node leads.
    pub async fn wait_for_leader(&self, deadline: Instant) -> Result<Option<NodeIndex>, Rejection> {
        let (now, own_index) = (Instant::now(), self.transport.local_node().index);
        require!(
            now < deadline,
            AuthorityUnavailable,
            "this organization's leader did not answer in time"
        );
        let mut health = self.consensus.watch_health();
        let has_leader = |health: &Health| {
            health.is_leader() || health.leader.is_some_and(|leader| leader != own_index)
        };
        match timeout_at(deadline.min(now + LEADER_TIMEOUT), health.wait_for(has_leader)).await {
            Ok(Ok(health)) => Ok(health.leader.filter(|_| !health.is_leader())),
            _ => Err(reject!(
                AuthorityUnavailable,
                "this node is not in contact with a majority of its station"
            )),
        }
    }

    /// Fails as soon as `leader` no longer leads. After any other failure it pauses, so that the
    /// caller can retry at once. Only `NotConnected` means that the request was not sent.
    pub async fn call_leader_node(
        &self,
        leader: NodeIndex,
        channel: Channel,
        payload: &[u8],
        deadline: Instant,
    ) -> Result<Bytes, TransportError> {
        let mut health = self.consensus.watch_health();
        let timeout = deadline + RESPONSE_MARGIN - Instant::now();
        let result = match self.transport.get_session(Link::Sibling(leader)) {
            None => Err(TransportError::NotConnected),
            Some(session) => tokio::select! {
                biased;
                result = session.call_with_idle_timeout(channel, payload, timeout) => result,
                _ = health.wait_for(|health| health.leader != Some(leader)) => return Err(TransportError::NoResponse),
            },
        };
        if result.is_err() {
            sleep(RETRY_DELAY).await;
        }
        result
    }
}
