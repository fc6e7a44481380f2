//! Lets a node that accepts no connection from other organizations work by dialing out.
//!
//! A gateway that has accepted no such connection for a while asks other members to dial it. If they
//! fail, it is *outbound-only*: it keeps a link to every member, and opens bulk sessions on request.
//! Only an accepted connection counts as a success, whatever a peer answers. See `journal/firewalls.md`.

mod callbacks;

use std::sync::Weak;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use realmlog_protocol::{OrganizationId, decode, encode};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::callbacks::open_by_callback;
use crate::dialer::{connect_tls, exchange_greetings};
use crate::gossip::select_random_links;
use crate::handler::{Frame, Handler};
use crate::handshake::{HANDSHAKE_TIMEOUT, Purpose};
use crate::link::{Link, NodeId};
use crate::session::Session;
use crate::tls::ProtocolVersion;
use crate::transport::{Shared, Transport};
use realmlog_engine::connection::framing::{Channel, Priority};

/// Follows the error of an outbound-only node that cannot connect to another organization.
pub const BOTH_UNREACHABLE_MESSAGE: &str = "this node accepts no connection either, so the two \
    organizations exchange nothing until one of them opens its peer port";

pub(crate) const REACHABILITY_CHANNEL: Channel = Channel::new(4, Priority::High);
/// Leaves the peer time for one handshake.
const CALL_TIMEOUT: Duration = HANDSHAKE_TIMEOUT.saturating_add(Duration::from_secs(2));
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The interval is also 1 s for each organization, so a consortium makes at most one check a second.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(20);
const MAX_PROBED_MEMBERS: usize = 8;
/// How long the first member is the only one that is asked.
const FANOUT_DELAY: Duration = Duration::from_secs(1);
const MAX_REASON_CHARS: usize = 300;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    /// Asks the receiver to dial the sender. It does not if its directory has another `address`.
    Probe { address: String },
    /// From the gateway of `organization`, or passed on by a sibling.
    Announcement { organization: OrganizationId, is_outbound_only: bool },
    /// Asks `target` to open a bulk session with `caller`. The two gateways pass it on.
    Callback { caller: NodeId, target: NodeId },
}

/// The response to a probe or a callback.
type DialResult = Result<(), String>;

#[derive(Default)]
pub(crate) struct Reachability(Mutex<State>);

#[derive(Default)]
struct State {
    /// When this node last authenticated an inbound connection of another organization.
    last_inbound_time: Option<Instant>,
    is_outbound_only: bool,
    outbound_only_peers: HashSet<OrganizationId>,
    /// The nodes whose probe this node is serving.
    probed_nodes: HashSet<NodeId>,
}

impl Reachability {
    pub fn record_inbound_connection(&self) {
        self.0.lock().last_inbound_time = Some(Instant::now());
    }

    pub fn is_outbound_only(&self) -> bool {
        self.0.lock().is_outbound_only
    }

    pub fn is_peer_outbound_only(&self, organization: &OrganizationId) -> bool {
        self.0.lock().outbound_only_peers.contains(organization)
    }

    fn has_inbound_since(&self, time: Instant) -> bool {
        self.0.lock().last_inbound_time >= Some(time)
    }
}

impl Transport {
    /// Asks other members to dial this node. Returns one's error if none connects, and `None` if none tries.
    pub async fn check_reachability(&self) -> Option<Result<(), String>> {
        let (start_time, address) = (Instant::now(), self.get_published_address()?);
        let request = &Message::Probe { address };
        let request_probe = |(index, link)| async move {
            if index > 0 {
                sleep(FANOUT_DELAY).await;
            }
            send_request(&self.connect(link, HANDSHAKE_TIMEOUT).await.ok()?, request).await
        };
        let links = select_random_links(self, MAX_PROBED_MEMBERS).into_iter().enumerate();
        let mut probes = FuturesUnordered::from_iter(links.map(request_probe));
        let mut outcome = None;
        while let Some(result) = probes.next().await {
            if self.0.reachability.has_inbound_since(start_time) {
                outcome = Some(Ok(()));
                break;
            }
            outcome = outcome.or(result.filter(Result::is_err));
        }
        self.set_outbound_only(outcome.as_ref()?.as_ref().err());
        outcome
    }

    /// Returns whether the latest check found that other members cannot connect to this node.
    pub fn is_outbound_only(&self) -> bool {
        self.0.reachability.is_outbound_only()
    }

    fn get_published_address(&self) -> Option<String> {
        Some(self.0.directory.get_address(self.0.local_node)?.peer_address)
    }

    fn set_outbound_only(&self, reason: Option<&String>) {
        let is_outbound_only = reason.is_some();
        let was_outbound_only =
            std::mem::replace(&mut self.0.reachability.0.lock().is_outbound_only, is_outbound_only);
        if was_outbound_only == is_outbound_only {
            return;
        }
        match reason {
            Some(reason) => tracing::warn!(reason, "other members cannot connect to this node"),
            None => tracing::info!("other members can connect to this node again"),
        }
        for session in self.list_sessions() {
            if matches!(session.link(), Link::Organization(_)) {
                send_announcement(&session, self.0.local_node.organization, is_outbound_only);
            }
        }
        self.0.reconcile_sessions();
    }

    /// Returns whether every member has a link, and at least one has dialed it.
    fn is_fully_linked(&self, organization_count: usize) -> bool {
        let mut sessions = self.list_sessions();
        sessions.retain(|session| matches!(session.link(), Link::Organization(_)));
        sessions.len() + 1 >= organization_count
            && sessions.iter().any(|session| !session.info().is_outbound)
    }
}

/// Checks the gateway's reachability after a change of its address, and when no member dials it.
pub(crate) async fn monitor_reachability(transport: Transport) {
    let mut address = transport.get_published_address();
    // An inbound connection from `evidence_start_time` on replaces the check at `next_check_time`.
    let (mut evidence_start_time, mut next_check_time) = (Instant::now(), Instant::now());
    let mut retry_delay = POLL_INTERVAL;
    loop {
        sleep(POLL_INTERVAL).await;
        let previous_address = std::mem::replace(&mut address, transport.get_published_address());
        let (has_moved, now) = (address != previous_address, Instant::now());
        if has_moved {
            (evidence_start_time, next_check_time, retry_delay) = (now, now, POLL_INTERVAL);
        }
        if now < next_check_time || !transport.0.is_gateway() {
            continue;
        }
        let organization_count = transport.directory().list_organizations().len();
        if organization_count == 1 {
            continue;
        }
        let interval = MIN_CHECK_INTERVAL.max(Duration::from_secs(organization_count as u64));
        let is_conclusive = if transport.0.reachability.has_inbound_since(evidence_start_time) {
            transport.set_outbound_only(None);
            true
        } else {
            let is_unchanged = !has_moved && retry_delay == POLL_INTERVAL;
            (is_unchanged && transport.is_fully_linked(organization_count))
                || transport.check_reachability().await.is_some()
        };
        retry_delay = if is_conclusive { POLL_INTERVAL } else { interval.min(2 * retry_delay) };
        evidence_start_time = Instant::now();
        next_check_time = evidence_start_time + if is_conclusive { interval } else { retry_delay };
    }
}

/// Returns `None` without a valid response.
async fn send_request(session: &Session, request: &Message) -> Option<DialResult> {
    if session.info().protocol_version == ProtocolVersion::V2 {
        return None;
    }
    let response = session.call(REACHABILITY_CHANNEL, &encode(request), CALL_TIMEOUT).await.ok()?;
    let sanitize_reason = |reason: String| {
        reason.chars().filter(|character| !character.is_control()).take(MAX_REASON_CHARS).collect()
    };
    Some(decode::<DialResult>(&response).ok()?.map_err(sanitize_reason))
}

fn send_announcement(session: &Session, organization: OrganizationId, is_outbound_only: bool) {
    if session.info().protocol_version != ProtocolVersion::V2 {
        let message = Message::Announcement { organization, is_outbound_only };
        let _ = session.send(REACHABILITY_CHANNEL, &encode(&message));
    }
}

/// Dials `node`, one attempt at a time, and only at the address that it has published.
async fn serve_probe(shared: &Shared, node: NodeId, address: &str) -> Option<DialResult> {
    if shared.directory.get_address(node)?.peer_address != address {
        return None;
    }
    let _reservation = shared.descriptors.reserve_peer_socket(false, true).ok()?;
    if !shared.reachability.0.lock().probed_nodes.insert(node) {
        return None;
    }
    let attempt = async {
        let resolved = shared.resolvers.resolve_peer(node, address).await?;
        let mut stream = connect_tls(shared, &resolved, node).await?;
        exchange_greetings(shared, &mut stream, node, Purpose::Bulk).await.map(drop)
    };
    let result = match timeout(HANDSHAKE_TIMEOUT, attempt).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("no handshake within {HANDSHAKE_TIMEOUT:?}")),
    };
    shared.reachability.0.lock().probed_nodes.remove(&node);
    Some(result)
}

pub(crate) struct ReachabilityHandler(pub Weak<Shared>);

impl Handler for ReachabilityHandler {
    fn handle_frames(&self, session: &Session, frames: Vec<Frame>) {
        let Some(shared) = self.0.upgrade() else { return };
        for Frame { payload, responder } in frames {
            let Ok(message) = decode(&payload) else { continue };
            let (transport, session) = (Transport(shared.clone()), session.clone());
            match (message, responder) {
                (Message::Announcement { organization, is_outbound_only }, _) => {
                    record_announcement(&shared, &session, organization, is_outbound_only);
                }
                (Message::Probe { address }, Some(responder)) => shared.spawn(async move {
                    if let Some(result) = serve_probe(&transport.0, session.peer(), &address).await
                    {
                        responder.respond(&encode(&result));
                    }
                }),
                (Message::Callback { caller, target }, Some(responder)) => {
                    if callbacks::is_permitted(&session, caller, target) {
                        shared.spawn(async move {
                            let result = callbacks::serve_callback(&transport, caller, target);
                            responder.respond(&encode(&result.await));
                        });
                    }
                }
                (_, None) => {}
            }
        }
    }

    fn handle_session_up(&self, session: &Session) {
        let Some(shared) = self.0.upgrade() else { return };
        match session.link() {
            Link::Organization(organization) => {
                record_announcement(&shared, session, organization, false);
                if shared.reachability.is_outbound_only() {
                    send_announcement(session, shared.local_node.organization, true);
                }
            }
            Link::Sibling(_) if shared.is_gateway() => {
                let peers = shared.reachability.0.lock().outbound_only_peers.clone();
                peers.into_iter().for_each(|peer| send_announcement(session, peer, true));
            }
            _ => {}
        }
    }
}

/// Stores what `session` says about `organization`. A gateway passes a change on to its siblings.
fn record_announcement(
    shared: &Shared,
    session: &Session,
    organization: OrganizationId,
    is_outbound_only: bool,
) {
    let is_from_gateway = session.link() == Link::Organization(organization);
    if !is_from_gateway && !session.is_own_organization() {
        return;
    }
    let mut state = shared.reachability.0.lock();
    let has_changed = match is_outbound_only {
        true => state.outbound_only_peers.insert(organization),
        false => state.outbound_only_peers.remove(&organization),
    };
    drop(state);
    if is_from_gateway && has_changed {
        let links = shared.list_sibling_links().into_iter();
        for sibling in links.filter_map(|link| shared.sessions.get(link)) {
            send_announcement(&sibling, organization, is_outbound_only);
        }
    }
}
