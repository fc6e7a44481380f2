//! Opens connections, and keeps sibling and organization links connected.

mod pacer;
mod resolvers;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::pacer::DialPacer;
pub(crate) use self::resolvers::{PeerResolvers, ResolvedAddress};
use crate::handshake::{
    Greeting, HANDSHAKE_TIMEOUT, Purpose, Request, Response, SessionInfo, Verdict, read_message,
    write_message,
};
use crate::link::{Link, NodeId, NodeIndex};
use crate::reachability::BOTH_UNREACHABLE_MESSAGE;
use crate::session::Session;
use crate::session_table::RegisteredSession;
use crate::successor::SUCCESSOR_NOTICE_PERIOD;
use crate::tls::TlsStream;
use crate::transport::Shared;

const TCP_CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long one node may leave a handshake unanswered before the next is tried beside it.
const NEXT_CANDIDATE_DELAY: Duration = Duration::from_millis(600);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A node that was rolled back to before it had siblings waits only briefly for them to dial it.
const MAX_SIBLING_BACKOFF: Duration = Duration::from_millis(500);

pub(crate) enum DialOutcome {
    Connected(Session),
    Redirected(Option<NodeIndex>),
}

/// Makes one attempt to open a session with `target`.
pub(crate) async fn dial_node(
    shared: &Arc<Shared>,
    target: NodeId,
    purpose: Purpose,
) -> io::Result<DialOutcome> {
    let Some(address) = shared.directory.get_address(target) else {
        return Err(io::Error::other(format!("node {target} is not in the directory")));
    };
    let attempt = async {
        let resolved = shared.resolvers.resolve_peer(target, &address.peer_address).await?;
        timeout(HANDSHAKE_TIMEOUT, request_session(shared, &resolved, target, purpose)).await?
    };
    attempt.await.map_err(|error| io::Error::other(format!("{}: {error}", address.peer_address)))
}

async fn request_session(
    shared: &Arc<Shared>,
    address: &ResolvedAddress<'_>,
    target: NodeId,
    purpose: Purpose,
) -> io::Result<DialOutcome> {
    let is_sibling = target.organization == shared.local_node.organization;
    let reservation = shared.descriptors.reserve_peer_socket(is_sibling, purpose == Purpose::Bulk);
    let reservation = reservation.map_err(io::Error::other)?;
    let mut stream = connect_tls(shared, address, target).await?;
    let (info, verdict) = exchange_greetings(shared, &mut stream, target, purpose).await?;
    if let Verdict::Redirected(gateway) = verdict {
        return Ok(DialOutcome::Redirected(gateway));
    }
    drop(reservation);
    let session = RegisteredSession::register(shared, info).map_err(io::Error::other)?;
    Ok(DialOutcome::Connected(session.spawn_connection(stream)))
}

pub(crate) async fn connect_tls(
    shared: &Shared,
    address: &ResolvedAddress<'_>,
    target: NodeId,
) -> io::Result<TlsStream> {
    shared.faults.delay_handshake(target).await;
    let socket = address.route.connect(&address.socket_addresses, TCP_CONNECT_TIMEOUT).await?;
    let stream = shared.tls.connect(socket).await?;
    if target.organization == shared.local_node.organization {
        shared.sibling_addresses.record_connection(target.index, address.published, &stream);
    }
    Ok(stream)
}

/// Fails if the other end refuses the session or is not `target`.
pub(crate) async fn exchange_greetings(
    shared: &Shared,
    stream: &mut TlsStream,
    target: NodeId,
    purpose: Purpose,
) -> io::Result<(SessionInfo, Verdict)> {
    let request = Request { greeting: Greeting::new(shared), target, purpose };
    write_message(stream, &request).await?;
    let Response { greeting, verdict } = read_message(stream).await?;
    if let Verdict::Refused(reason) = verdict {
        if target.organization != shared.local_node.organization
            && let Ok(identity) = read_message(stream).await
        {
            shared.directory.record_own_identity(&identity);
        }
        let reason: String = reason.chars().take(300).collect();
        return Err(io::Error::other(format!("the peer refused the session: {reason:?}")));
    }
    let info = greeting.authenticate(shared, stream, purpose)?;
    if info.peer != target {
        return Err(io::Error::other(format!("reached node {}; expected {target}", info.peer)));
    }
    Ok((info, verdict))
}

/// Starts a task that dials `link` until it is connected, unless none is needed or one runs.
pub(crate) fn ensure_link(shared: &Arc<Shared>, link: Link) {
    let organization = match link {
        Link::Sibling(_) => shared.local_node.organization,
        Link::Organization(organization) => organization,
        Link::Bulk(_) => return,
    };
    if shared.is_running() && shared.sessions.begin_dialing(shared, link) {
        let gateway_hint = shared.sessions.get_last_peer_index(link);
        shared.spawn(LinkDialer::new(shared, link, organization, gateway_hint).run());
    }
}

/// Dials the node that `gateway` has named as its successor, which answers once another node than
/// `gateway` leads. Meanwhile the end of the current session starts no second attempt.
pub(crate) fn dial_successor(shared: &Arc<Shared>, gateway: NodeId, successor: NodeIndex) {
    let link = Link::Organization(gateway.organization);
    if shared.is_running() && shared.sessions.begin_dialing_successor(shared, link) {
        let mut dialer = LinkDialer::new(shared, link, gateway.organization, Some(gateway.index));
        shared.spawn(async move {
            dialer.start_attempt(successor);
            let deadline = Instant::now() + SUCCESSOR_NOTICE_PERIOD + NEXT_CANDIDATE_DELAY;
            dialer.receive_result(deadline).await;
            dialer.run().await
        });
    }
}

type AttemptResult = (NodeIndex, io::Result<DialOutcome>);

struct LinkDialer {
    shared: Arc<Shared>,
    link: Link,
    organization: realmlog_protocol::OrganizationId,
    gateway_hint: Option<NodeIndex>,
    in_flight: BTreeSet<NodeIndex>,
    result_sender: mpsc::UnboundedSender<AttemptResult>,
    results: mpsc::UnboundedReceiver<AttemptResult>,
}

impl LinkDialer {
    fn new(
        shared: &Arc<Shared>,
        link: Link,
        organization: realmlog_protocol::OrganizationId,
        gateway_hint: Option<NodeIndex>,
    ) -> Self {
        // Bounded by one attempt per node of the organization.
        let (result_sender, results) = mpsc::unbounded_channel();
        let (shared, in_flight) = (shared.clone(), BTreeSet::new());
        Self { shared, link, organization, gateway_hint, in_flight, result_sender, results }
    }

    async fn run(mut self) {
        // A peer that accepts sessions and closes them at once also meets the backoff.
        let mut failure_count = self.shared.sessions.get_short_session_count(self.link);
        if failure_count > 1 {
            sleep(compute_backoff(self.link, failure_count - 2)).await;
        }
        while self.shared.sessions.continue_dialing(&self.shared, self.link) {
            self.try_candidates().await;
            if !self.shared.sessions.continue_dialing(&self.shared, self.link) {
                return;
            }
            let deadline = Instant::now() + compute_backoff(self.link, failure_count);
            failure_count = failure_count.saturating_add(1);
            let hint = self.gateway_hint;
            while self.gateway_hint == hint && self.receive_result(deadline).await.is_some() {
                if !self.shared.sessions.continue_dialing(&self.shared, self.link) {
                    return;
                }
            }
        }
    }

    /// Tries each node once, the presumed gateway first, and follows redirects.
    async fn try_candidates(&mut self) {
        let mut candidates: VecDeque<NodeIndex> = match self.link {
            Link::Sibling(index) => [index].into(),
            _ => {
                let nodes = self.shared.directory.list_nodes(&self.organization);
                nodes.iter().map(|node| node.index).collect()
            }
        };
        while self.shared.sessions.get(self.link).is_none() {
            let hint_position =
                candidates.iter().position(|&index| Some(index) == self.gateway_hint);
            let Some(index) = candidates.remove(hint_position.unwrap_or(0)) else { return };
            if !self.in_flight.contains(&index) && self.wait_for_turn().await {
                self.start_attempt(index);
                let deadline = Instant::now() + NEXT_CANDIDATE_DELAY;
                while self.receive_result(deadline).await.is_some_and(|finished| finished != index)
                {
                }
            }
        }
    }

    /// Returns whether the link still needs an attempt. Siblings never wait behind other organizations.
    async fn wait_for_turn(&self) -> bool {
        let is_needed =
            || self.shared.is_gateway() && self.shared.sessions.get(self.link).is_none();
        matches!(self.link, Link::Sibling(_))
            || self.shared.sessions.dial_pacer.wait_for_turn(is_needed).await
    }

    /// An attempt runs to its end even if the link connects meanwhile: the peer may already have
    /// accepted it in place of the other session.
    fn start_attempt(&mut self, index: NodeIndex) {
        self.in_flight.insert(index);
        let purpose = match self.link {
            Link::Sibling(_) => Purpose::Sibling,
            _ => Purpose::Gateway { unreachable: self.gateway_hint.filter(|&hint| hint != index) },
        };
        let target = NodeId { organization: self.organization, index };
        let (shared, result_sender) = (self.shared.clone(), self.result_sender.clone());
        self.shared.spawn(async move {
            let _ = result_sender.send((index, dial_node(&shared, target, purpose).await));
        });
    }

    /// Waits until `deadline` for an attempt to end, and returns the node that it dialed.
    async fn receive_result(&mut self, deadline: Instant) -> Option<NodeIndex> {
        let (index, result) =
            tokio::time::timeout_at(deadline, self.results.recv()).await.ok()??;
        self.in_flight.remove(&index);
        match result {
            Ok(DialOutcome::Connected(_)) => self.gateway_hint = Some(index),
            Ok(DialOutcome::Redirected(Some(gateway))) => self.gateway_hint = Some(gateway),
            Ok(DialOutcome::Redirected(None)) => {
                self.shared.sessions.record_error(self.link, format!("node {index} has no leader"));
            }
            Err(error) => {
                tracing::debug!(link = ?self.link, %error, "cannot connect");
                let is_partner = self.shared.sessions.is_maintained(self.link);
                let message = match is_partner && self.shared.reachability.is_outbound_only() {
                    true => format!("{error}; {BOTH_UNREACHABLE_MESSAGE}"),
                    false => error.to_string(),
                };
                self.shared.sessions.record_error(self.link, message);
            }
        }
        Some(index)
    }
}

fn compute_backoff(link: Link, failure_count: u32) -> Duration {
    let max_backoff =
        if matches!(link, Link::Sibling(_)) { MAX_SIBLING_BACKOFF } else { MAX_BACKOFF };
    let limit = (MIN_BACKOFF * (1 << failure_count.min(16))).min(max_backoff);
    limit.mul_f64(rand::random_range(0.5..=1.0))
}
