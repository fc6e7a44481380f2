//! Accepts connections from other nodes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::descriptors::{SocketReservation, compute_max_handshakes};
use crate::duplicates::check_sibling_process;
use crate::handshake::{
    Greeting, HANDSHAKE_TIMEOUT, Purpose, Request, Response, SessionInfo, Verdict, read_message,
    write_message,
};
use crate::link::NodeIndex;
use crate::session_table::RegisteredSession;
use crate::tls::TlsStream;
use crate::transport::Shared;

/// At the limit on handshakes, a new connection closes those that have sent nothing in this time,
const FIRST_BYTE_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// and those whose first byte is older than this.
const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long a request for the gateway waits for an election to end.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn accept_connections(shared: Arc<Shared>, listener: TcpListener) {
    let handshake_count = Arc::new(watch::Sender::new(0));
    let is_full = watch::Sender::new(false);
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let max_count = compute_max_handshakes();
        if *handshake_count.borrow() >= max_count {
            is_full.send_replace(true);
            let _ = handshake_count.subscribe().wait_for(|count| *count < max_count).await;
            is_full.send_replace(false);
        }
        let reservation = SocketReservation::new(&handshake_count);
        let handshake = answer_unless_evicted(shared.clone(), socket, is_full.subscribe());
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake);
        shared.spawn(async move {
            if let Err(error) = handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                tracing::debug!(%address, %error, "inbound handshake failed");
            }
            drop(reservation);
        });
    }
}

async fn answer_unless_evicted(
    shared: Arc<Shared>,
    socket: TcpStream,
    mut is_full: watch::Receiver<bool>,
) -> io::Result<()> {
    tokio::select! {
        biased;
        result = socket.readable() => result?,
        error = wait_for_eviction(&mut is_full, FIRST_BYTE_GRACE_PERIOD) => return Err(error),
    }
    tokio::select! {
        biased;
        result = answer_handshake(shared, socket) => result,
        error = wait_for_eviction(&mut is_full, HANDSHAKE_GRACE_PERIOD) => Err(error),
    }
}

async fn wait_for_eviction(
    is_full: &mut watch::Receiver<bool>,
    grace_period: Duration,
) -> io::Error {
    tokio::time::sleep(grace_period).await;
    let _ = is_full.wait_for(|is_full| *is_full).await;
    io::Error::other(format!(
        "evicted after {grace_period:?} at the limit on concurrent handshakes"
    ))
}

async fn answer_handshake(shared: Arc<Shared>, socket: TcpStream) -> io::Result<()> {
    let mut stream = shared.tls.accept(socket).await?;
    let request: Request = read_message(&mut stream).await?;
    let (purpose, later_identity) =
        (request.purpose, request.greeting.find_later_identity(&shared));
    let admitted = match authenticate_request(&shared, &stream, request) {
        Ok(info) => admit_session(&shared, info, purpose).await,
        Err(error) => {
            shared.counters.refused_handshakes.fetch_add(1, Ordering::Relaxed);
            tracing::debug!(%error, "refused a peer");
            Err(Verdict::Refused(error.to_string()))
        }
    };
    let greeting = Greeting::new(&shared);
    match admitted {
        Ok(session) => {
            write_message(&mut stream, &Response { greeting, verdict: Verdict::Accepted }).await?;
            session.spawn_connection(stream);
            Ok(())
        }
        Err(verdict) => {
            let later_identity = later_identity.filter(|_| matches!(verdict, Verdict::Refused(_)));
            write_message(&mut stream, &Response { greeting, verdict }).await?;
            // A dialer of 6391ee76 or earlier closes the connection without reading it.
            let Some(identity) = later_identity else { return Ok(()) };
            write_message(&mut stream, &identity).await
        }
    }
}

fn authenticate_request(
    shared: &Shared,
    stream: &TlsStream,
    request: Request,
) -> io::Result<SessionInfo> {
    if request.target != shared.local_node {
        let message = format!("this is node {}, not {}", shared.local_node, request.target);
        return Err(io::Error::other(message));
    }
    request.greeting.authenticate(shared, stream, request.purpose)
}

async fn admit_session(
    shared: &Arc<Shared>,
    info: SessionInfo,
    purpose: Purpose,
) -> Result<RegisteredSession, Verdict> {
    shared.faults.delay_handshake(info.peer).await;
    if info.peer.organization != shared.local_node.organization {
        shared.reachability.record_inbound_connection();
    }
    if let Purpose::Gateway { unreachable } = purpose {
        let gateway = wait_for_gateway(shared, unreachable).await;
        if gateway != Some(shared.local_node.index) {
            return Err(Verdict::Redirected(gateway));
        }
    }
    let refuse = |reason: &str| Verdict::Refused(reason.to_owned());
    if purpose == Purpose::Sibling {
        check_sibling_process(shared, &info).await.map_err(refuse)?;
    }
    RegisteredSession::register(shared, info).map_err(refuse)
}

/// Waits for a gateway other than `unreachable`. Holding the request through an election lets the
/// dialer learn its result at once, without polling.
async fn wait_for_gateway(shared: &Shared, unreachable: Option<NodeIndex>) -> Option<NodeIndex> {
    let mut gateway = shared.gateway.subscribe();
    let elected =
        gateway.wait_for(|gateway| gateway.index.is_some() && gateway.index != unreachable);
    let _ = timeout(ELECTION_TIMEOUT, elected).await;
    shared.gateway.borrow().index
}
