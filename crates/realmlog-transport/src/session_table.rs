//! The open sessions, the choice between two sessions on one link, and a session's life cycle.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::descriptors::SocketReservation;
use crate::dialer::DialPacer;
use crate::dialer::ensure_link;
use crate::handshake::SessionInfo;
use crate::link::{Link, NodeIndex};
use crate::session::{Session, SessionId};
use crate::tls::TlsStream;
use crate::transport::Shared;

/// Two sessions that open within this time of each other count as a simultaneous dial.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(1);
/// How long a sibling counts as duplicated after a second process of it was last refused.
pub(crate) const DUPLICATE_REPORT_DURATION: Duration = Duration::from_secs(30);
/// The bulk sessions that one organization may hold; a further one closes its oldest.
const MAX_BULK_SESSIONS_PER_ORGANIZATION: usize = 32;

/// The condition of a link that this node keeps connected.
#[derive(Clone, Debug)]
pub struct LinkStatus {
    pub link: Link,
    pub is_connected: bool,
    /// Whether two processes have recently run as this sibling at once.
    pub is_duplicated: bool,
    /// Why the latest attempt to connect failed.
    pub last_error: Option<String>,
}

#[derive(Default)]
pub(crate) struct SessionTable {
    pub dial_pacer: DialPacer,
    state: RwLock<TableState>,
    pub session_opened: Notify,
}

#[derive(Default)]
struct TableState {
    sessions: HashMap<SessionId, Session>,
    links: HashMap<Link, LinkState>,
}

#[derive(Default)]
struct LinkState {
    /// The latest session, open or not. Inbound bulk sessions are never a link's session.
    session: Option<Session>,
    duplicate_seen_at: Option<Instant>,
    is_maintained: bool,
    is_dialing: bool,
    /// The consecutive sessions that ended soon after they opened.
    short_session_count: u32,
    last_error: Option<String>,
    bulk_dial_lock: Arc<tokio::sync::Mutex<()>>,
}

impl LinkState {
    fn get_open_session(&self) -> Option<&Session> {
        self.session.as_ref().filter(|session| !session.is_closed())
    }

    fn is_duplicated(&self) -> bool {
        self.duplicate_seen_at.is_some_and(|time| time.elapsed() < DUPLICATE_REPORT_DURATION)
    }

    fn is_required(&self, shared: &Shared, link: Link) -> bool {
        match link {
            Link::Sibling(_) => shared.list_sibling_links().contains(&link),
            Link::Organization(id) => {
                (self.is_maintained || shared.reachability.is_outbound_only())
                    && shared.is_gateway()
                    && !shared.directory.is_peer_withdrawn(&id)
            }
            Link::Bulk(_) => false,
        }
    }

    fn update_dialing(&mut self, shared: &Shared, link: Link) -> bool {
        self.is_dialing = self.get_open_session().is_none() && self.is_required(shared, link);
        self.is_dialing
    }
}

impl SessionTable {
    pub fn get(&self, link: Link) -> Option<Session> {
        self.read_link(link, |state| state.get_open_session().cloned())
    }

    pub fn list(&self) -> Vec<Session> {
        self.state
            .read()
            .sessions
            .values()
            .filter(|session| !session.is_closed())
            .cloned()
            .collect()
    }

    pub fn list_required_links(&self, shared: &Shared) -> Vec<LinkStatus> {
        let table = self.state.read();
        let required = table.links.iter().filter(|(link, state)| state.is_required(shared, **link));
        let describe = |(link, state): (&Link, &LinkState)| LinkStatus {
            link: *link,
            is_connected: state.get_open_session().is_some(),
            is_duplicated: state.is_duplicated(),
            last_error: state.last_error.clone().filter(|_| state.get_open_session().is_none()),
        };
        required.map(describe).collect()
    }

    pub fn is_maintained(&self, link: Link) -> bool {
        self.read_link(link, |state| state.is_maintained)
    }

    /// Returns whether `link` was not maintained before.
    pub fn mark_maintained(&self, link: Link) -> bool {
        !self.is_maintained(link)
            && !self.update_link(link, |state| std::mem::replace(&mut state.is_maintained, true))
    }

    /// Returns true if the caller must now dial `link` until [`Self::continue_dialing`] is false.
    pub fn begin_dialing(&self, shared: &Shared, link: Link) -> bool {
        self.update_link(link, |state| !state.is_dialing && state.update_dialing(shared, link))
    }

    /// Like [`Self::begin_dialing`], although `link` has a session.
    pub fn begin_dialing_successor(&self, shared: &Shared, link: Link) -> bool {
        self.update_link(link, |state| {
            state.is_required(shared, link) && !std::mem::replace(&mut state.is_dialing, true)
        })
    }

    pub fn continue_dialing(&self, shared: &Shared, link: Link) -> bool {
        self.update_link(link, |state| state.update_dialing(shared, link))
    }

    pub fn record_error(&self, link: Link, error: String) {
        self.update_link(link, |state| state.last_error = Some(error));
    }

    /// Records that the process of `refused` is not the one at its node's published address.
    pub fn report_duplicate(&self, refused: &SessionInfo) {
        self.update_link(refused.link, |state| {
            if !state.is_duplicated() {
                tracing::error!(node = %refused.peer, "two processes run as one node");
            }
            state.duplicate_seen_at = Some(Instant::now());
        });
    }

    pub fn get_last_peer_index(&self, link: Link) -> Option<NodeIndex> {
        self.read_link(link, |state| state.session.as_ref().map(|session| session.peer().index))
    }

    pub fn get_short_session_count(&self, link: Link) -> u32 {
        self.read_link(link, |state| state.short_session_count)
    }

    pub fn get_bulk_dial_lock(&self, link: Link) -> Arc<tokio::sync::Mutex<()>> {
        self.update_link(link, |state| state.bulk_dial_lock.clone())
    }

    fn read_link<R: Default>(&self, link: Link, read: impl FnOnce(&LinkState) -> R) -> R {
        self.state.read().links.get(&link).map(read).unwrap_or_default()
    }

    fn update_link<R>(&self, link: Link, update: impl FnOnce(&mut LinkState) -> R) -> R {
        update(self.state.write().links.entry(link).or_default())
    }
}

impl TableState {
    fn close_excess_bulk_session(&self, new: &SessionInfo) {
        let sessions = self.sessions.values().filter(|session| {
            matches!(session.link(), Link::Bulk(peer) if peer.organization == new.peer.organization)
                && !session.is_closed()
        });
        if sessions.clone().count() >= MAX_BULK_SESSIONS_PER_ORGANIZATION
            && let Some(oldest) = sessions.min_by_key(|session| session.id())
        {
            oldest.close_with_reason("the organization has too many bulk sessions");
        }
    }
}

/// Decides between two open sessions of one link. Both ends reach the same decision.
fn check_replacement(old: &SessionInfo, new: &SessionInfo) -> Result<(), &'static str> {
    if old.peer != new.peer && new.gateway_term < old.gateway_term {
        return Err("a gateway of a later term is connected");
    }
    let is_dialed_by_lower_node =
        |info: &SessionInfo| info.is_outbound == (info.local_node < info.peer);
    let is_simultaneous =
        old.tls_key == new.tls_key && old.opened_at.elapsed() < SIMULTANEOUS_DIAL_WINDOW;
    if is_simultaneous && is_dialed_by_lower_node(old) && !is_dialed_by_lower_node(new) {
        return Err("a simultaneously dialed session takes precedence");
    }
    Ok(())
}

/// A session's entry in the table. Dropping it closes the session and redials its link.
pub(crate) struct RegisteredSession {
    shared: Arc<Shared>,
    session: Session,
    predecessor: Option<Session>,
    _reservation: SocketReservation,
}

impl RegisteredSession {
    /// Enters a new session in the table, in place of its link's previous one.
    pub fn register(shared: &Arc<Shared>, mut info: SessionInfo) -> Result<Self, &'static str> {
        let is_sibling = info.peer.organization == shared.local_node.organization;
        let is_bulk = matches!(info.link, Link::Bulk(_));
        let _reservation = shared.descriptors.reserve_peer_socket(is_sibling, is_bulk)?;
        info.opened_at = Instant::now();
        let session = Session::new(info, shared.ticker.clone());
        let info = session.info();
        // Checked under the lock: whoever changes these conditions then closes listed sessions.
        let mut table = shared.sessions.state.write();
        if let Some(reason) = shared.find_reason_to_close(info) {
            return Err(reason);
        }
        let mut predecessor = None;
        if matches!(info.link, Link::Bulk(_)) && !info.is_outbound {
            table.close_excess_bulk_session(info);
        } else {
            let link_state = table.links.entry(info.link).or_default();
            if let Some(old) = link_state.get_open_session() {
                check_replacement(old.info(), info)?;
                old.close_with_reason("replaced by a newer session");
            }
            link_state.last_error = None;
            predecessor = link_state.session.replace(session.clone());
        }
        table.sessions.insert(session.id(), session.clone());
        drop(table);
        shared.counters.opened_sessions.fetch_add(1, Ordering::Relaxed);
        shared.sessions.session_opened.notify_waiters();
        Ok(Self { shared: shared.clone(), session, predecessor, _reservation })
    }

    /// Starts the task that tells the handlers about the session and moves its bytes.
    pub fn spawn_connection(self, stream: TlsStream) -> Session {
        let session = self.session.clone();
        let connection = Connection::new(self.shared.clone(), session.clone(), stream);
        let io_threads = self.shared.io_threads.clone();
        match session.link() {
            Link::Sibling(_) => io_threads.spawn_sibling_task(self.run_connection(connection)),
            _ => io_threads.spawn_task(self.run_connection(connection)),
        }
        session
    }

    async fn run_connection(mut self, connection: Connection) {
        if let Some(predecessor) = self.predecessor.take() {
            predecessor.finished().cancelled().await;
        }
        let session = &self.session;
        tracing::debug!(link = ?session.link(), peer = %session.peer(), session = session.id(), "session opened");
        let handlers = self.shared.handlers.list(session);
        handlers.iter().for_each(|handler| handler.handle_session_up(session));
        if let Err(error) = connection.run().await {
            session.close_with_reason(&error.to_string());
        }
        handlers.iter().for_each(|handler| handler.handle_session_down(session));
    }
}

impl Drop for RegisteredSession {
    fn drop(&mut self) {
        let Self { shared, session, predecessor, .. } = self;
        session.close_with_reason("the handshake failed");
        let finished = session.finished().clone();
        match predecessor.take() {
            // This session never ran, so its successor must wait for its predecessor instead.
            Some(predecessor) => shared.spawn(async move {
                let _finished = finished.drop_guard();
                predecessor.finished().cancelled().await;
            }),
            None => finished.cancel(),
        }
        let mut table = shared.sessions.state.write();
        table.sessions.remove(&session.id());
        if let Some(state) = table.links.get_mut(&session.link()) {
            let is_short = session.info().opened_at.elapsed() < SIMULTANEOUS_DIAL_WINDOW;
            state.short_session_count =
                if is_short { state.short_session_count.saturating_add(1) } else { 0 };
        }
        drop(table);
        ensure_link(shared, session.link());
    }
}
