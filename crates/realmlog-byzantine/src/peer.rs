//! A consortium member with a real transport, which sends and serves whatever it is given.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use realmlog_core::testing::TestOrganization;
use realmlog_federation::wire::{
    HeadsKind, Message, REQUEST_CHANNEL, Request, Response, STREAM_CHANNEL,
};
use realmlog_protocol::{
    CertifiedRun, CommitHeader, Entry, EvidenceObject, OrganizationId, Outcome, Signable,
    SigningKey, VerifyingKey, decode, encode,
};
use realmlog_testkit::{LocalFederation, retry_until_ok};
use realmlog_transport::{
    AddressRecord, Channel, ConsortiumMembership, DEFAULT_MAX_TICK_INTERVAL, DirectoryEntry, Frame,
    Handler, Link, NodeAddress, Session, Transport, TransportConfig, TransportError,
};
use tokio::net::TcpListener;

use crate::TIMEOUT;
use crate::exchange::{Exchange, find_head};
use crate::outbox::OutgoingMessage;
use crate::runs::attach_bodies;
use crate::station_wire::{
    COPY_CHANNEL, CopyRequest, CopyStatus, EVENT_CHANNEL, EventItem, SOURCE_CHANNEL,
    SOURCE_STATUS_TAG, UNKNOWN_SOURCE_STATUS,
};

/// One mock organization of one node. Dropping it closes its connections.
pub struct MockPeer {
    pub id: OrganizationId,
    /// The seed of its [`TestOrganization`].
    pub seed: u64,
    pub transport: Transport,
    exchanges: Arc<Mutex<HashMap<OrganizationId, Exchange>>>,
    copies: Arc<Mutex<Copies>>,
    /// By channel number.
    transfer_handlers: Arc<Mutex<HashMap<u8, Arc<dyn Handler>>>>,
}

/// The mock's part as a realm's next station.
#[derive(Default)]
struct Copies {
    /// The response to each request. `None` drops the request.
    status: Option<CopyStatus>,
    requests: Vec<CopyRequest>,
}

impl MockPeer {
    /// Listens on `address` with a membership that `consortium_key` signs.
    pub async fn start(
        federation: &LocalFederation,
        consortium_key: &SigningKey,
        address: IpAddr,
        seed: u64,
    ) -> Result<Arc<Self>> {
        let TestOrganization { id, identity, station_key, .. } =
            TestOrganization::new(seed, &Arc::default());
        let listener = TcpListener::bind((address, 0)).await?;
        let peer_address = listener.local_addr()?.to_string();
        let nodes = vec![NodeAddress { index: 0, peer_address, client_url: String::new() }];
        let name = format!("mock-{seed:016x}");
        let membership = ConsortiumMembership { organization: id, name, version: 0 };
        let pinned_key = federation.derive_consortium_key().public_key();
        let transport = Transport::new(TransportConfig {
            node_index: 0,
            entry: DirectoryEntry {
                addresses: AddressRecord { identity, version: 0, nodes }.sign(&station_key),
                membership: Some(membership.sign(consortium_key)),
            },
            station_key,
            consortium_key: Some(VerifyingKey::parse(&pinned_key)?),
            max_tick_interval: DEFAULT_MAX_TICK_INTERVAL,
            core_count: 1,
        })?;
        for organization in federation.list_organizations() {
            transport.directory().insert_entry(organization.directory_entry().clone())?;
        }
        let peer = Self {
            id,
            seed,
            transport,
            exchanges: Arc::default(),
            copies: Arc::default(),
            transfer_handlers: Arc::default(),
        };
        peer.register_handlers();
        peer.register_transfer_handlers();
        peer.transport.start_without_gossip(listener);
        peer.transport.set_gateway(Some(0), 1);
        Ok(Arc::new(peer))
    }

    fn register_handlers(&self) {
        type HandleFrame = fn(&mut Exchange, &Session, &[u8]) -> Result<Vec<u8>>;
        let handlers: [(_, HandleFrame); 3] = [
            (STREAM_CHANNEL, Exchange::handle_message),
            (REQUEST_CHANNEL, Exchange::handle_request),
            (EVENT_CHANNEL, Exchange::handle_events),
        ];
        for (channel, handle_frame) in handlers {
            let exchanges = self.exchanges.clone();
            let handle_frames = move |session: &Session, frames: Vec<Frame>| {
                let mut exchanges = exchanges.lock();
                let exchange = exchanges.entry(session.peer().organization).or_default();
                for Frame { payload, responder } in frames {
                    match (handle_frame(exchange, session, &payload), responder) {
                        (Ok(response), Some(responder)) => match &mut exchange.unanswered_calls {
                            Some(calls) => calls.push(responder),
                            None => responder.respond(&response),
                        },
                        (Ok(_), None) => {}
                        (Err(error), _) => {
                            eprintln!("a mock dropped a frame on {channel:?}: {error}")
                        }
                    }
                }
            };
            self.transport.register(channel, Arc::new(handle_frames));
        }
    }

    /// Installs the default handlers, behind ones that let [`Self::replace_handler`] change them.
    fn register_transfer_handlers(&self) {
        for channel in [COPY_CHANNEL, SOURCE_CHANNEL] {
            let handlers = self.transfer_handlers.clone();
            let dispatch_frames = move |session: &Session, frames: Vec<Frame>| {
                let handler = handlers.lock()[&channel.number].clone();
                handler.handle_frames(session, frames)
            };
            self.transport.register(channel, Arc::new(dispatch_frames));
        }
        let copies = self.copies.clone();
        let answer_copy_requests = move |_: &Session, frames: Vec<Frame>| {
            let mut copies = copies.lock();
            for Frame { payload, responder } in frames {
                copies.requests.extend(decode::<CopyRequest>(&payload));
                if let Some((responder, status)) = responder.zip(copies.status.as_ref()) {
                    responder.respond(&encode(status));
                }
            }
        };
        self.replace_handler(COPY_CHANNEL, Arc::new(answer_copy_requests));
        let answer_status_requests = |_: &Session, frames: Vec<Frame>| {
            let requests =
                frames.into_iter().filter(|it| it.payload.first() == Some(&SOURCE_STATUS_TAG));
            let responders = requests.filter_map(|frame| frame.responder);
            responders.for_each(|responder| responder.respond(&UNKNOWN_SOURCE_STATUS));
        };
        self.replace_handler(SOURCE_CHANNEL, Arc::new(answer_status_requests));
    }

    /// `channel` must be [`COPY_CHANNEL`] or [`SOURCE_CHANNEL`].
    pub fn replace_handler(&self, channel: Channel, handler: Arc<dyn Handler>) {
        self.transfer_handlers.lock().insert(channel.number, handler);
    }

    pub fn set_copy_status(&self, status: Option<CopyStatus>) {
        self.copies.lock().status = status;
    }

    pub fn list_copy_requests(&self) -> Vec<CopyRequest> {
        self.copies.lock().requests.clone()
    }

    pub fn lock_exchange(&self, organization: OrganizationId) -> MappedMutexGuard<'_, Exchange> {
        MutexGuard::map(self.exchanges.lock(), |all| all.entry(organization).or_default())
    }

    /// Waits until `find` returns a value for the exchange with `organization`.
    pub async fn wait_for<T>(
        &self,
        organization: OrganizationId,
        description: &str,
        find: impl Fn(&Exchange) -> Option<T>,
    ) -> Result<T> {
        retry_until_ok(TIMEOUT, || async {
            find(&self.lock_exchange(organization))
                .with_context(|| format!("the mock has not received {description}"))
        })
        .await
    }

    /// Waits until `organization` has pushed the commit with `header`.
    pub async fn wait_for_commit(
        &self,
        organization: OrganizationId,
        header: &CommitHeader,
    ) -> Result<()> {
        let description = format!("commit {}", header.number);
        self.wait_for(organization, &description, |exchange| {
            exchange.has_commit(header).then_some(())
        })
        .await
    }

    /// Returns the session with the gateway of `organization`.
    pub async fn connect(&self, organization: OrganizationId) -> Result<Session> {
        self.transport.maintain_link(organization);
        retry_until_ok(TIMEOUT, || async {
            let session = self.transport.connect(Link::Organization(organization), TIMEOUT).await?;
            ensure!(!session.is_closed(), "the session is closed");
            Ok(session)
        })
        .await
    }

    pub async fn send_message(
        &self,
        organization: OrganizationId,
        message: &Message,
    ) -> Result<()> {
        self.queue_message(organization, OutgoingMessage::Encoded(encode(message))).await
    }

    async fn queue_message(
        &self,
        organization: OrganizationId,
        message: OutgoingMessage,
    ) -> Result<()> {
        let session = self.connect(organization).await?;
        Ok(self.lock_exchange(organization).outbox.send_message(&session, message)?)
    }

    /// Pushes `run` in plain Borsh, as a relay does.
    pub async fn push_run(&self, organization: OrganizationId, run: &CertifiedRun) -> Result<()> {
        self.send_message(organization, &Message::Runs(vec![attach_bodies(run)])).await
    }

    /// Pushes a valid `log`, and like a real station announces and serves it on each new session.
    pub async fn push_log(&self, organization: OrganizationId, log: &CertifiedRun) -> Result<()> {
        self.lock_exchange(organization).served_runs.insert(log.run.realm, vec![log.clone()]);
        self.push_run(organization, log).await
    }

    /// Pushes `run` with the session's dictionary, as a station does.
    pub async fn push_compact_run(
        &self,
        organization: OrganizationId,
        run: &CertifiedRun,
    ) -> Result<()> {
        self.queue_message(organization, OutgoingMessage::CompactRun(Box::new(attach_bodies(run))))
            .await
    }

    pub fn serve_evidence(&self, organization: OrganizationId, objects: &[Arc<EvidenceObject>]) {
        let objects = objects.iter().map(|object| (object.compute_id(), object.clone()));
        self.lock_exchange(organization).served_evidence.extend(objects);
    }

    /// Pushes `objects`, and serves them too.
    pub async fn push_evidence(
        &self,
        organization: OrganizationId,
        objects: Vec<Arc<EvidenceObject>>,
    ) -> Result<()> {
        self.serve_evidence(organization, &objects);
        self.send_message(organization, &Message::Evidence(objects)).await
    }

    /// Serves `runs`, which replace earlier ones of their realm, and announces the end of the last.
    pub async fn announce_runs(
        &self,
        organization: OrganizationId,
        kind: HeadsKind,
        runs: Vec<CertifiedRun>,
    ) -> Result<()> {
        let head = find_head(&runs).context("runs is empty")?;
        let message = OutgoingMessage::Encoded(encode(&Message::Heads { kind, heads: vec![head] }));
        let session = self.connect(organization).await?;
        // Under one lock, so that no answer to a `Subscribe` announces the head first.
        let mut exchange = self.lock_exchange(organization);
        exchange.served_runs.insert(head.realm, runs);
        match kind {
            HeadsKind::Relayed => exchange.relayed_realms.insert(head.realm),
            _ => exchange.relayed_realms.remove(&head.realm),
        };
        Ok(exchange.outbox.send_message(&session, message)?)
    }

    pub async fn send_request(&self, link: Link, request: &Request) -> Result<Response> {
        retry_until_ok(TIMEOUT, || async {
            let payload = encode(request);
            let response =
                decode(&self.transport.call(link, REQUEST_CHANNEL, &payload, TIMEOUT).await?)?;
            ensure!(response != Response::Unavailable, "{link:?} is unavailable");
            Ok(response)
        })
        .await
    }

    /// Returns the result of the first call that its session outlives.
    pub async fn call_gateway(
        &self,
        organization: OrganizationId,
        channel: Channel,
        payload: &[u8],
    ) -> Result<Result<Vec<u8>, TransportError>> {
        retry_until_ok(TIMEOUT, || async {
            let session = self.connect(organization).await?;
            let result = session.call(channel, payload, TIMEOUT).await;
            ensure!(result.is_ok() || !session.is_closed(), "the session closed during the call");
            Ok(result.map(Vec::from))
        })
        .await
    }

    pub async fn submit_once(
        &self,
        organization: OrganizationId,
        items: &[EventItem],
    ) -> Result<Vec<Outcome>> {
        let response = self.call_gateway(organization, EVENT_CHANNEL, &encode(&items)).await??;
        let outcomes: Vec<Outcome> = decode(&response)?;
        ensure!(
            outcomes.len() == items.len(),
            "{} items got {} outcomes",
            items.len(),
            outcomes.len()
        );
        Ok(outcomes)
    }

    /// Sends `items` to the gateway of `organization` until no outcome is transient.
    pub async fn submit_items(
        &self,
        organization: OrganizationId,
        items: &[EventItem],
    ) -> Result<Vec<Outcome>> {
        retry_until_ok(TIMEOUT, || async {
            let outcomes = self.submit_once(organization, items).await?;
            let is_final = |outcome: &Outcome| match outcome {
                Outcome::Refused(rejection) => !rejection.code.is_retryable(),
                outcome => !matches!(outcome, Outcome::Unknown(_)),
            };
            ensure!(outcomes.iter().all(is_final), "the outcomes are {outcomes:?}");
            Ok(outcomes)
        })
        .await
    }

    pub async fn submit_entry(&self, station: OrganizationId, entry: &Entry) -> Result<Outcome> {
        let item = EventItem::from_entry(entry.clone());
        Ok(self.submit_items(station, &[item]).await?.remove(0))
    }
}

impl Drop for MockPeer {
    fn drop(&mut self) {
        self.transport.shutdown();
    }
}
