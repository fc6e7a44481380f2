//! A recording handler and helpers shared by the tests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use realmlog_transport::testing::TestNetwork;
use realmlog_transport::{Channel, Frame, Handler, Link, Priority, Session, SessionId, Transport};

pub const CHANNEL: Channel = Channel::new(61, Priority::Normal);
pub const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    Up(SessionId),
    Frame(Bytes),
    Down(SessionId),
}

/// Echoes requests, and records one-way frames and the events of non-bulk sessions.
#[derive(Default)]
pub struct Recorder(Mutex<Vec<Event>>);

impl Recorder {
    pub fn list_events(&self) -> Vec<Event> {
        self.0.lock().clone()
    }

    pub fn list_payloads(&self) -> Vec<Bytes> {
        let select_payload = |event| match event {
            Event::Frame(payload) => Some(payload),
            _ => None,
        };
        self.list_events().into_iter().filter_map(select_payload).collect()
    }

    fn record_session_event(&self, session: &Session, event: Event) {
        if !matches!(session.link(), Link::Bulk(_)) {
            self.0.lock().push(event);
        }
    }
}

impl Handler for Recorder {
    fn handle_frames(&self, _session: &Session, frames: Vec<Frame>) {
        for Frame { payload, responder } in frames {
            match responder {
                Some(responder) => responder.respond(&payload),
                None => self.0.lock().push(Event::Frame(payload)),
            }
        }
    }

    fn handle_session_up(&self, session: &Session) {
        self.record_session_event(session, Event::Up(session.id()));
    }

    fn handle_session_down(&self, session: &Session) {
        self.record_session_event(session, Event::Down(session.id()));
    }
}

pub fn start_nodes(network: &TestNetwork, nodes: &[Transport]) -> Vec<Arc<Recorder>> {
    let start_node = |node: &Transport| {
        let recorder = Arc::new(Recorder::default());
        node.register(CHANNEL, recorder.clone());
        node.set_gateway(Some(0), 1);
        network.start(node);
        recorder
    };
    nodes.iter().map(start_node).collect()
}

pub fn start_organization(
    network: &TestNetwork,
    name: &str,
    node_count: u16,
) -> (Vec<Transport>, Vec<Arc<Recorder>>) {
    let nodes = network.add_generated_organization(name, node_count);
    let recorders = start_nodes(network, &nodes);
    (nodes, recorders)
}

pub fn get_organization_link(node: &Transport) -> Link {
    Link::Organization(node.local_node().organization)
}

/// Returns the session of `link` once a simultaneous dial can no longer replace it.
pub async fn connect_stable(node: &Transport, link: Link) -> Session {
    loop {
        let session = node.connect(link, TIMEOUT).await.unwrap();
        tokio::time::sleep(Duration::from_millis(300)).await;
        if session.call(CHANNEL, b"", TIMEOUT).await.is_ok() {
            return session;
        }
    }
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    while !condition() {
        assert!(tokio::time::Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
