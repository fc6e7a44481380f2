//! The transport handlers: decodes messages and requests, and dispatches them.

mod page_admission;

use std::sync::{Arc, Weak};
use std::time::Instant;

use borsh::BorshDeserialize;
use bytes::Bytes;
use foldhash::HashMap;
use page_admission::{MAX_CALLERS_PER_REALM, PageAdmission};
use parking_lot::Mutex;
use realmlog_engine::publisher::Input;
use realmlog_protocol::{OrganizationId, decode, encode, reject};
use realmlog_transport::{
    Channel, Frame, Handler, Link, NodeId, Responder, Session, TokenBucket, create_frame_handler,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::context::Context;
use crate::error::Result;
use crate::evidence::{Urgency, is_large_request};
use crate::intake::PushedData;
use crate::wire::{
    ByteMessage, ChangeCursor, CommitReference, HeadsKind, MAX_PAGE_BYTES, Message, PageRequest,
    REQUEST_CHANNEL, Request, Response, STREAM_CHANNEL,
};
use crate::workers::run_remote_read;

/// The memory that the tasks started by one link's messages and requests may hold, apart from history.
const TASK_BUDGET_BYTES_PER_LINK: usize = 48 << 20;
/// The same for all bulk links of one organization, which chooses their number.
const TASK_BUDGET_BYTES_PER_BULK_PEER: usize = 4 * TASK_BUDGET_BYTES_PER_LINK;
const QUEUED_FRAME_OVERHEAD_BYTES: usize = 128;
const MIN_TASK_BYTES: usize = 4 << 10;
const RESERVED_BYTES_PER_BODY: usize = 32 << 10;
/// A ledger runs 16 fetches of remote history at a time, for its clients and all peers together.
const MAX_REMOTE_BODY_READS_PER_PEER: usize = 4;

#[derive(Default)]
pub(crate) struct InboundStreams {
    /// Per peer, every head up to this cursor is applied here or has a claim.
    cursors: Mutex<HashMap<Link, ChangeCursor>>,
    task_budgets: Mutex<HashMap<Link, Arc<Semaphore>>>,
    page_admission: PageAdmission,
    remote_body_reads: Mutex<HashMap<OrganizationId, Arc<Semaphore>>>,
    /// Limits the messages of a few bytes whose cost grows with the number of realms.
    listing_quotas: Mutex<HashMap<OrganizationId, TokenBucket<64, 4>>>,
}

impl InboundStreams {
    pub fn forget_cursor(&self, link: Link) {
        self.cursors.lock().remove(&link);
    }

    pub fn has_cursor(&self, link: Link) -> bool {
        self.cursors.lock().contains_key(&link)
    }

    /// A forgotten cursor stays forgotten until the next complete listing.
    fn advance_cursor(&self, link: Link, cursor: ChangeCursor) {
        self.cursors.lock().entry(link).and_modify(|known| *known = cursor);
    }

    async fn acquire_remote_read(&self, caller: OrganizationId) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(MAX_REMOTE_BODY_READS_PER_PEER));
        let permits =
            self.remote_body_reads.lock().entry(caller).or_insert_with(create_permits).clone();
        permits.acquire_owned().await.ok()
    }

    fn reserve_task_bytes(&self, link: Link, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let (link, budget_bytes) = match link {
            Link::Bulk(node) => {
                (Link::Bulk(NodeId { index: 0, ..node }), TASK_BUDGET_BYTES_PER_BULK_PEER)
            }
            _ => (link, TASK_BUDGET_BYTES_PER_LINK),
        };
        let create_budget = || Arc::new(Semaphore::new(budget_bytes));
        let budget = self.task_budgets.lock().entry(link).or_insert_with(create_budget).clone();
        budget.try_acquire_many_owned(byte_count.max(MIN_TASK_BYTES) as u32).ok()
    }
}

struct StreamHandler(Weak<Context>);

impl StreamHandler {
    /// Bulk links carry only requests.
    fn get_context(&self, session: &Session) -> Option<Arc<Context>> {
        self.0.upgrade().filter(|context| {
            !matches!(session.link(), Link::Bulk(_)) && !context.shutdown.is_cancelled()
        })
    }
}

impl Handler for StreamHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        let Some(context) = self.get_context(session) else { return };
        for frame in frames.iter().take_while(|_| !session.is_closed()) {
            if let Err(error) = context.handle_payload(session, &frame.payload) {
                return context.close_malformed_session(session, &error);
            }
        }
    }

    fn handle_session_up(&self, session: &Session) {
        let Some(context) = self.get_context(session) else { return };
        let link = session.link();
        if let Link::Organization(peer) = link
            && let Some(close_time) = context.catch_up.record_connection(peer)
        {
            context.withdraw_evidence_offers(&peer, close_time);
        }
        context.refresh_topology();
        context.add_to_audiences(session.peer().organization);
        context.open_outbound_stream(session);
        context.await_initial_heads(link);
        let cursor = context.inbound.cursors.lock().get(&link).copied().unwrap_or_default();
        context.send_message(link, &Message::Subscribe(cursor));
        context.send_incidents(link);
        context.retry_body_repairs(link);
    }

    fn handle_session_down(&self, session: &Session) {
        let Some(context) = self.get_context(session) else { return };
        context.close_outbound_stream(session.link());
        if let Link::Organization(peer) = session.link() {
            if context.transport.get_session(session.link()).is_none() {
                context.catch_up.record_disconnection(peer, context.is_gateway());
            }
            // A gateway that has been replaced is likely to be frozen, cut off or restarting.
            context.evidence_fetcher.penalize_source(Link::Bulk(session.peer()));
        }
    }
}

impl Context {
    pub fn register_handlers(self: &Arc<Self>) {
        self.transport.register(STREAM_CHANNEL, Arc::new(StreamHandler(Arc::downgrade(self))));
        self.register_reader_handler();
        self.register_call_handler(REQUEST_CHANNEL, Self::handle_request);
    }

    /// Passes the calls on `channel` to `handle_call`, and counts every other frame as malformed.
    pub fn register_call_handler<T: BorshDeserialize + 'static>(
        self: &Arc<Self>,
        channel: Channel,
        handle_call: fn(&Arc<Self>, &Session, T, Responder),
    ) {
        let handler = create_frame_handler(self, move |context, session, frame| {
            match (decode(&frame.payload), frame.responder) {
                (Ok(request), Some(responder)) => handle_call(context, session, request, responder),
                _ => context.counters.messages_malformed.add(1),
            }
        });
        self.transport.register(channel, handler);
    }

    /// Returns whether `peer` may make this node list its realms now.
    fn admit_listing(&self, peer: OrganizationId) -> bool {
        let mut quotas = self.inbound.listing_quotas.lock();
        peer == self.organization || quotas.entry(peer).or_default().try_take(1, Instant::now())
    }

    /// Asks `link` for all its heads.
    pub fn resubscribe(&self, link: Link) {
        self.inbound.forget_cursor(link);
        self.send_message(link, &Message::Subscribe(ChangeCursor::default()));
    }

    /// Runs work that a message from `link` caused. If that peer has too much work pending, the
    /// message is dropped: heads are listed again, and the next session repeats proofs.
    pub fn spawn_peer_task(
        &self,
        link: Link,
        byte_count: usize,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let Some(reservation) = self.inbound.reserve_task_bytes(link, byte_count) else {
            if self.inbound.has_cursor(link) {
                tracing::warn!(
                    ?link,
                    "dropping heads or proofs: the peer has too much work pending"
                );
            }
            return self.inbound.forget_cursor(link);
        };
        self.spawn_task(async move {
            if let Err(error) = task.await {
                tracing::debug!(?link, %error, "cannot act on a message");
            }
            drop(reservation);
        });
    }

    /// The dictionary and the cursor are only right if no message is skipped.
    pub fn close_malformed_session(&self, session: &Session, error: &dyn std::error::Error) {
        tracing::warn!(peer = %session.peer(), %error, "closing a session after a malformed message");
        self.counters.messages_malformed.add(1);
        self.inbound.forget_cursor(session.link());
        session.close();
    }

    /// Queues what the intake task handles, and handles any other message now.
    fn handle_payload(self: &Arc<Self>, session: &Session, payload: &Bytes) -> Result<()> {
        let data = if let Some(runs) = ByteMessage::CompactRuns.extract_content(payload) {
            Some(PushedData::CompactRuns(runs))
        } else if let Some(runs) = ByteMessage::CopiedRuns.extract_content(payload) {
            Some(PushedData::CopiedRuns(runs))
        } else {
            self.handle_message(session.link(), payload)?
        };
        if let Some(data) = data {
            self.queue_frame(session, data, payload.len() + QUEUED_FRAME_OVERHEAD_BYTES);
        }
        Ok(())
    }

    fn handle_message(self: &Arc<Self>, link: Link, payload: &[u8]) -> Result<Option<PushedData>> {
        let (context, sender) = (self.clone(), self.get_link_organization(link));
        let message = decode(payload)?;
        if let Message::Evidence(objects) | Message::PooledEvidence(objects) = &message {
            self.counters.evidence_objects_received.add(objects.len());
        }
        if matches!(
            message,
            Message::Subscribe(_) | Message::Heads { kind: HeadsKind::Complete, .. }
        ) && !self.admit_listing(sender)
        {
            return Err(reject!(Overloaded, "the peer asks for too many listings of heads").into());
        }
        let is_copy = sender == self.organization;
        match message {
            Message::Subscribe(cursor) => self.answer_subscription(link, cursor),
            Message::Heads { kind: kind @ (HeadsKind::Comparison | HeadsKind::Relayed), heads } => {
                return Ok(Some(PushedData::Heads(kind, heads)));
            }
            Message::Heads { kind, heads } => {
                if kind == HeadsKind::Complete {
                    self.inbound.cursors.lock().insert(link, ChangeCursor::default());
                }
                self.receive_heads(link, kind, heads);
            }
            Message::Cursor(cursor) => {
                self.initial_heads.complete_listing(link);
                self.record_listing(link);
                self.inbound.advance_cursor(link, cursor);
            }
            Message::Runs(runs) => return Ok(Some(PushedData::Runs(runs))),
            Message::CompactRuns(runs) => return Ok(Some(PushedData::CompactRuns(runs.into()))),
            Message::CopiedRuns(runs) => return Ok(Some(PushedData::CopiedRuns(runs.into()))),
            Message::Evidence(objects) if is_copy => {
                return Ok(Some(PushedData::Evidence(objects)));
            }
            Message::Revocations(segment) => {
                self.counters.evidence_objects_received.add(segment.grants.len());
                if is_copy {
                    return Ok(Some(PushedData::Revocations(segment)));
                }
                self.receive_pushed_revocations(sender, segment)
            }
            Message::Bodies { realm, bodies } if is_copy => {
                return Ok(Some(PushedData::Bodies(realm, bodies)));
            }
            Message::Evidence(objects) => {
                self.receive_pushed_evidence(sender, Urgency::Immediate, objects, payload.len())
            }
            Message::PooledEvidence(objects) => {
                self.receive_pushed_evidence(sender, Urgency::Pooled, objects, payload.len())
            }
            Message::Bodies { realm, bodies } => self.receive_bodies(link, realm, bodies),
            Message::AssignRelay { realm, targets } => {
                self.accept_relay_assignment(sender, realm, targets)
            }
            Message::BypassRelay(realm) => {
                self.send_publisher_input(Input::RelayReported { realm, target: sender })
            }
            Message::Proof(proof) => self.spawn_peer_task(link, payload.len(), async move {
                context.receive_proof(link, &proof).await
            }),
            Message::Resume { resume, evidence } => {
                self.spawn_peer_task(link, payload.len(), async move {
                    context
                        .resolve_certificates(
                            link,
                            resume.realm,
                            &[resume.station_certificate],
                            &evidence,
                        )
                        .await?;
                    // The verdict depends on the head, which pending copies may advance.
                    context.apply_received_copies().await;
                    context.receive_resume(*resume).await
                })
            }
            Message::RefusedHead(refused) if is_copy => self.record_gateway_refusal(refused),
            Message::RefusedHead(_) => {}
            Message::CertificatesAhead(chains) => {
                self.spawn_peer_task(link, payload.len(), async move {
                    context.receive_certificates_ahead(link, chains).await
                })
            }
        }
        Ok(None)
    }

    fn handle_request(self: &Arc<Self>, session: &Session, request: Request, responder: Responder) {
        let (context, caller) = (self.clone(), session.peer().organization);
        let byte_count = match &request {
            // A restored station would sign again the positions that only a sibling holds.
            Request::MirroredHeads if !self.has_sibling_heads() || !self.admit_listing(caller) => {
                return responder.respond(&encode(&Response::Unavailable));
            }
            Request::History(page) => {
                return self.spawn_task(context.answer_page_request(
                    session.clone(),
                    *page,
                    responder,
                ));
            }
            Request::Bodies { cursors, .. } => {
                (cursors.len() * RESERVED_BYTES_PER_BODY).min(MAX_PAGE_BYTES as usize)
            }
            Request::Evidence(requests) if is_large_request(requests) => MAX_PAGE_BYTES as usize,
            Request::Revocations(_) => MAX_PAGE_BYTES as usize,
            Request::TransferCertificate { .. }
            | Request::RemovalStation(_)
            | Request::CommitHash(_) => RESERVED_BYTES_PER_BODY,
            // Live commits wait for evidence, so a small request is never queued behind history.
            Request::Evidence(_) | Request::MirroredHeads => 0,
        };
        let Some(reservation) = self.inbound.reserve_task_bytes(session.link(), byte_count) else {
            return responder.respond(&encode(&Response::Unavailable));
        };
        let session = session.clone();
        self.spawn_task(async move {
            responder.respond(&context.build_response(session, request, byte_count > 0).await);
            drop(reservation);
        });
    }

    async fn answer_page_request(
        self: Arc<Self>,
        session: Session,
        page: PageRequest,
        responder: Responder,
    ) {
        let caller = session.peer().organization;
        // Only other members have other sources. Of those, a relay's own targets have no better
        // one, and a whole group waits for a relay. A recovering station needs each node's copy.
        let is_exempt = !self.is_current_receiver(&page.realm, &caller)
            || self.is_next_hop(&page.realm, &caller)
            || Some(page.first_number) <= self.find_last_certified_number(&page.realm, &caller);
        let slot_count = match is_exempt {
            true => None,
            // This link carries the relays' runs, and the followers and members can serve instead.
            false if self.is_tree_root(&page.realm) && !self.list_sibling_links().is_empty() => {
                Some(0)
            }
            false => Some(MAX_CALLERS_PER_REALM),
        };
        let admission = self.inbound.page_admission.admit_request(caller, &page, slot_count);
        let Some(_admission) = admission.await else {
            self.counters.history_requests_refused.add(1);
            return responder.respond(&encode(&Response::Unavailable));
        };
        self.wait_for_replication(&page, &caller).await;
        // Even short pages leave this thread: a restarted node asks for hundreds at once.
        responder
            .respond(&self.build_response(session.clone(), Request::History(page), true).await);
        // A session that closes has discarded the page.
        let _ = session.wait_until_sent().await;
    }

    async fn build_response(
        self: &Arc<Self>,
        session: Session,
        request: Request,
        is_large: bool,
    ) -> Vec<u8> {
        let caller = session.peer().organization;
        if request == Request::MirroredHeads && !self.prepare_report(caller).await {
            return encode(&Response::Unavailable);
        }
        self.apply_received_copies().await;
        if let Request::Evidence(requests) = &request {
            if self.declines_probe(requests) {
                return encode(&Response::Unavailable);
            }
            self.wait_for_naming_commit(&caller, requests).await;
        }
        let (workers, context) = (self.select_workers(request.get_first_commit()), self.clone());
        if self.reads_remote_history(&request) {
            let _permit = match request {
                Request::Bodies { .. } => self.inbound.acquire_remote_read(caller).await,
                _ => None,
            };
            let response = run_remote_read(move || context.serve_request(&session, request)).await;
            return response.unwrap_or_else(|| encode(&Response::Unavailable));
        }
        workers.run_job(is_large, move || context.serve_request(&session, request)).await
    }

    fn reads_remote_history(&self, request: &Request) -> bool {
        let first_commit = match request {
            Request::Bodies { realm, cursors } => cursors
                .first()
                .map(|cursor| CommitReference { realm: *realm, number: cursor.commit_number }),
            _ => request.get_first_commit(),
        };
        first_commit.is_some_and(|CommitReference { realm, number }| {
            [&self.ledgers.governed, &self.ledgers.mirror]
                .iter()
                .any(|ledger| number < ledger.count_remote_commits(&realm))
                // The first read of a damaged mirror's files blocks for long too.
                || self.ledgers.mirror.get_salvaged_realm(&realm).is_some()
        })
    }

    /// Answers a call on another channel with up to a page, which `serve` builds for the caller.
    /// If it returns `None`, the call fails.
    pub fn answer_in_background<Answer: Into<Option<Vec<u8>>>>(
        self: &Arc<Self>,
        session: &Session,
        responder: Responder,
        serve: impl FnOnce(&Self, &OrganizationId) -> Answer + Send + 'static,
    ) {
        let Some(reservation) =
            self.inbound.reserve_task_bytes(session.link(), MAX_PAGE_BYTES as usize)
        else {
            return;
        };
        let (context, caller) = (self.clone(), session.peer().organization);
        self.spawn_task(async move {
            let response = run_remote_read(move || serve(&context, &caller).into()).await;
            if let Some(response) = response.flatten() {
                responder.respond(&response);
            }
            drop(reservation);
        });
    }

    fn serve_request(&self, session: &Session, request: Request) -> Vec<u8> {
        let caller = &session.peer().organization;
        match request {
            Request::History(page) => {
                encode(&self.serve_history(caller, page, self.can_send_succession(session)))
            }
            Request::Bodies { realm, cursors } => {
                encode(&Response::Bodies(self.serve_bodies(caller, &realm, &cursors)))
            }
            Request::MirroredHeads => {
                let heads = self.include_salvaged_heads(caller, self.serve_mirrored_heads(caller));
                encode(&heads.map_or(Response::Unavailable, Response::MirroredHeads))
            }
            Request::TransferCertificate { commit, hash } => {
                encode(&self.serve_transfer_certificate(commit, hash))
            }
            Request::RemovalStation(realm) => encode(&self.serve_removal_station(caller, &realm)),
            Request::CommitHash(commit) => encode(&self.serve_commit_hash(caller, commit)),
            Request::Revocations(request) => encode(&self.serve_revocations(caller, &request)),
            Request::Evidence(requests) => self.serve_evidence(caller, &requests),
        }
    }
}
