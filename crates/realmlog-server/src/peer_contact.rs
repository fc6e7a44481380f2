//! Whether siblings and other organizations answer, as any node of the organization sees it.
//!
//! An idle session to a frozen node stays open for half a minute, so a link is probed for as long
//! as somebody asks about it. Only the gateway has links to other organizations, and its siblings
//! ask it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use realmlog_federation::Federation;
use realmlog_protocol::{OrganizationId, decode, encode};
use realmlog_transport::{
    Channel, Link, Priority, Session, SessionId, Transport, TransportError, create_call_handler,
};

use crate::operator::CLOCK_CHANNEL;

/// Carries calls from a follower to its gateway: organization ids and whether to probe them, and a
/// [`PeerState`] for each.
const CONTACT_CHANNEL: Channel = Channel::new(57, Priority::High);
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// What the gateway knows about another organization.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerState {
    pub is_reachable: bool,
    /// Commits that the organization has announced and the gateway has not applied.
    pub lag_commit_count: u64,
}

pub(crate) struct PeerContact {
    transport: Transport,
    federation: Federation,
    probes: Mutex<HashMap<Link, Probe>>,
}

#[derive(Clone, Copy)]
struct Probe {
    session_id: SessionId,
    has_timed_out: bool,
    /// `None` while a probe is in flight.
    next_start: Option<Instant>,
}

impl PeerContact {
    /// Registers a handler, so `transport` must not have started.
    pub fn start(transport: Transport, federation: Federation) -> Arc<Self> {
        let contact = Arc::new(Self { transport, federation, probes: Mutex::default() });
        let handler = create_call_handler(&contact, |contact, _, request, responder| {
            let (peers, is_probed): (Vec<_>, _) = request;
            responder.respond(&encode(&contact.list_local_states(&peers, is_probed)));
        });
        contact.transport.register_internal(CONTACT_CHANNEL, handler);
        contact
    }

    /// Returns one state for each of `peers`. Without a gateway, none of them is reachable.
    pub async fn list_peer_states(self: &Arc<Self>, peers: &[OrganizationId]) -> Vec<PeerState> {
        let states = self.ask_gateway(peers, true).await;
        states.unwrap_or_else(|| vec![PeerState::default(); peers.len()])
    }

    /// Returns those of `peers` to which the gateway reports no session. It sends them nothing.
    pub async fn list_disconnected(
        self: &Arc<Self>,
        peers: &[OrganizationId],
    ) -> BTreeSet<OrganizationId> {
        let states = self.ask_gateway(peers, false).await.into_iter().flatten();
        peers
            .iter()
            .zip(states)
            .filter(|(_, state)| !state.is_reachable)
            .map(|(peer, _)| *peer)
            .collect()
    }

    async fn ask_gateway(
        self: &Arc<Self>,
        peers: &[OrganizationId],
        is_probed: bool,
    ) -> Option<Vec<PeerState>> {
        let index = self.transport.gateway()?;
        if index == self.transport.local_node().index {
            return Some(self.list_local_states(peers, is_probed));
        }
        let (link, request) = (Link::Sibling(index), encode(&(peers, is_probed)));
        let response = self.transport.call(link, CONTACT_CHANNEL, &request, GATEWAY_TIMEOUT).await;
        decode(&response.ok()?).ok()
    }

    /// Returns whether `link` has a session whose last probe was answered, and starts the next
    /// probe if it is due.
    pub fn is_link_responsive(self: &Arc<Self>, link: Link) -> bool {
        let Some(session) = self.transport.get_session(link) else { return false };
        let now = Instant::now();
        let initial =
            Probe { session_id: session.id(), has_timed_out: false, next_start: Some(now) };
        let mut probes = self.probes.lock();
        let probe = probes.entry(link).or_insert(initial);
        if probe.session_id != session.id() {
            *probe = initial;
        }
        if probe.next_start.take_if(|start| *start <= now).is_some() {
            tokio::spawn(self.clone().probe_session(session));
        }
        !probe.has_timed_out
    }

    async fn probe_session(self: Arc<Self>, session: Session) {
        let result = session.call(CLOCK_CHANNEL, &[], PROBE_TIMEOUT).await;
        let mut probes = self.probes.lock();
        let probe = probes.get_mut(&session.link());
        if let Some(probe) = probe.filter(|probe| probe.session_id == session.id()) {
            probe.has_timed_out = matches!(result, Err(TransportError::Timeout(_)));
            probe.next_start = Some(Instant::now() + PROBE_INTERVAL);
        }
    }

    fn list_local_states(
        self: &Arc<Self>,
        peers: &[OrganizationId],
        is_probed: bool,
    ) -> Vec<PeerState> {
        let statuses = self.federation.get_status().peers.into_iter();
        let lags: HashMap<_, _> =
            statuses.map(|peer| (peer.organization, peer.lag_commit_count)).collect();
        let build_state = |peer: &OrganizationId| PeerState {
            is_reachable: match is_probed {
                true => self.is_link_responsive(Link::Organization(*peer)),
                false => self.transport.get_session(Link::Organization(*peer)).is_some(),
            },
            lag_commit_count: lags.get(peer).copied().unwrap_or(0),
        };
        peers.iter().map(build_state).collect()
    }
}
