//! The state that all parts of one node's federation layer share, and its access to peers.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use realmlog_core::EvidenceCache;
use realmlog_ledger::Ledgers;
use realmlog_protocol::{CommitCertificate, Hash, OrganizationId, RealmId, decode, encode};
use realmlog_transport::{Link, NodeId, Priority, Session, Transport, TransportError};
use tokio_util::sync::CancellationToken;

use crate::error::{FederationError, Result};
use crate::wire::{Message, REQUEST_CHANNEL, Request, Response, STREAM_CHANNEL};
use crate::{
    FederationConfig, StationLink, bodies, counters, evidence, history, inbound, initial_heads,
    intake, key_epochs, misbehaviour, outbound, policy, topology, workers,
};

/// How many other members are tried after the sender and the station have failed.
const MAX_FALLBACK_MEMBERS: usize = 4;

pub(crate) struct Context {
    pub config: FederationConfig,
    pub organization: OrganizationId,
    pub ledgers: Ledgers,
    pub evidence_cache: Arc<EvidenceCache>,
    pub transport: Transport,
    pub station: OnceLock<Arc<dyn StationLink>>,
    pub runtime: tokio::runtime::Handle,
    pub shutdown: CancellationToken,
    pub workers: workers::WorkerPool,
    /// See [`Self::select_workers`].
    pub relay_workers: workers::WorkerPool,
    pub counters: counters::Counters,
    pub topology: topology::Topology,
    pub key_epochs: key_epochs::KeyEpochs,
    pub policy: policy::PolicyState,
    pub inbound: inbound::InboundStreams,
    pub initial_heads: initial_heads::InitialHeads,
    pub outbound: outbound::Outbound,
    pub siblings: outbound::SiblingOutbox,
    pub intake: intake::Intake,
    pub catch_up: history::CatchUp,
    pub page_budgets: history::PageBudgets,
    pub refusals: history::Refusals,
    pub evidence_source: evidence::EvidenceSource,
    pub evidence_pools: evidence::EvidencePools,
    pub evidence_fetcher: evidence::EvidenceFetcher,
    pub evidence_shares: realmlog_store::disk::DiskShares<evidence::SenderAccount>,
    pub body_repairs: bodies::BodyRepairs,
    pub early_bodies: bodies::EarlyBodies,
    pub final_transfers: crate::former_station::FinalTransfers,
    pub dropping: crate::dropping::Dropping,
    pub station_shares: crate::dropping::StationShares,
    pub erasures: crate::erasure::Erasures,
    pub incidents: misbehaviour::Incidents,
    pub succession_support: crate::succession_support::SuccessionSupport,
    /// Asks for an fsync of the mirror.
    pub sync_request: tokio::sync::Notify,
    pub realm_added: tokio::sync::Notify,
    /// Shared by recoveries, during which the mirror holds parts of governed realms.
    pub recovery_lock: tokio::sync::RwLock<()>,
    /// See [`Self::resume_settled_realms`].
    pub collecting_realms: parking_lot::Mutex<foldhash::HashSet<RealmId>>,
}

impl Context {
    /// Runs `task` until it ends or the federation layer shuts down. Callable on any thread.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    pub fn is_gateway(&self) -> bool {
        self.transport.gateway() == Some(self.transport.local_node().index)
    }

    pub fn certify_commits(&self, commit_hashes: &[Hash]) -> Option<Vec<CommitCertificate>> {
        self.station.get()?.certify_commits(commit_hashes)
    }

    /// Returns the number of the next commit that the mirror of `realm` needs.
    pub fn get_next_number(&self, realm: &RealmId) -> u64 {
        self.ledgers.mirror.get_commit_count(realm)
    }

    /// Returns the station of the next commit of a mirrored realm.
    pub fn get_mirrored_station(&self, realm: &RealmId) -> Option<OrganizationId> {
        self.ledgers.mirror.get_head(realm).map(|head| head.station)
    }

    /// Returns the last commit of `realm` that `organization` may receive from this node.
    pub fn get_last_visible_commit(
        &self,
        realm: &RealmId,
        organization: &OrganizationId,
    ) -> Option<u64> {
        let ledger = self.ledgers.select_ledger(realm)?;
        if *organization == self.organization {
            return Some(ledger.get_head(realm)?.number);
        }
        ledger.get_last_visible_commit(realm, organization)
    }

    pub fn get_link_organization(&self, link: Link) -> OrganizationId {
        match link {
            Link::Sibling(_) => self.organization,
            Link::Organization(organization) | Link::Bulk(NodeId { organization, .. }) => {
                organization
            }
        }
    }

    pub fn list_sibling_links(&self) -> Vec<Link> {
        let local_node = self.transport.local_node();
        let nodes = self.transport.directory().list_nodes(&self.organization).into_iter();
        nodes.filter(|node| *node != local_node).map(|node| Link::Sibling(node.index)).collect()
    }

    /// Returns the station of `realm` and some connected members, which may all hold its data.
    pub fn list_fallback_sources(&self, realm: &RealmId) -> Vec<Link> {
        let members = self.sample_connected_members(realm, MAX_FALLBACK_MEMBERS);
        let organizations = self.get_mirrored_station(realm).into_iter().chain(members);
        organizations.map(Link::Organization).collect()
    }

    /// Sends `message` if `link` is connected. A session whose queue is full is closed, because
    /// the next session repeats whatever was lost.
    pub fn send_message(&self, link: Link, message: &Message) {
        let Some(session) = self.transport.get_session(link) else { return };
        match session.send(STREAM_CHANNEL, &encode(message)) {
            Err(TransportError::QueueFull { .. }) => session.close(),
            Err(error @ TransportError::FrameTooLarge { .. }) => {
                tracing::warn!(peer = %session.peer(), %error, "cannot send a message");
            }
            _ => {}
        }
    }

    /// Only a bulk link is opened for a call; others fail at once if they are down.
    pub async fn get_call_session(&self, link: Link, timeout: Duration) -> Result<Session> {
        Ok(match link {
            Link::Bulk(_) => self.transport.connect(link, timeout.min(CONNECT_TIMEOUT)).await?,
            _ => self.transport.get_session(link).ok_or(TransportError::NotConnected)?,
        })
    }

    /// `timeout` excludes the time on the link. See [`crate::hedging`] for sources that are slow.
    pub async fn call_peer(
        &self,
        link: Link,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response> {
        decode_response(&self.request_payload(link, request, timeout).await?)
    }

    /// Like [`Self::call_peer`], but leaves [`decode_response`] to the caller.
    pub async fn request_payload(
        &self,
        link: Link,
        request: &Request,
        timeout: Duration,
    ) -> Result<Bytes> {
        let channel = REQUEST_CHANNEL.with_priority(match request {
            Request::History(_) | Request::Bodies { .. } => Priority::Low,
            // The runs that are queued on this link may all wait for the answer.
            Request::Evidence(requests) if !evidence::is_large_request(requests) => Priority::High,
            _ => Priority::Normal,
        });
        let session = self.get_call_session(link, timeout).await?;
        Ok(session.call_with_idle_timeout(channel, &encode(request), timeout).await?)
    }
}

/// Decodes `payload`, and turns a refusal into an error.
pub(crate) fn decode_response(payload: &[u8]) -> Result<Response> {
    match decode(payload)? {
        Response::NotFound => Err(FederationError::NotFound),
        Response::Unavailable => Err(FederationError::Unavailable),
        Response::Dropped => Err(FederationError::Dropped),
        response => Ok(response),
    }
}

/// The longest wait for a connection that is opened on demand.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);

/// Returns the error for a response whose variant does not match its request.
pub(crate) fn build_variant_error() -> FederationError {
    FederationError::InvalidResponse("its variant does not match the request".to_owned())
}
