//! Has the siblings load a large state before its realm's next entry is proposed. A replica applies
//! the log in order, so a load during that would delay its reads of all realms.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_ledger::StateUse;
use realmlog_protocol::{RealmId, Timestamp, decode, encode};
use realmlog_transport::{Channel, Link, Priority, ProtocolVersion, Session, create_call_handler};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// A `RealmId` for a sibling, which starts loading that state, and answers whether it is ready.
const STATE_CHANNEL: Channel = Channel::new(43, Priority::High);
/// A sibling that takes longer to answer is not waited for.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Once half of the siblings have a state, the others get as long again, and at least this.
const MIN_MINORITY_TIMEOUT: Duration = Duration::from_secs(1);
/// A node keeps a state for longer after its use, unless other loads need the memory.
const RESIDENCE_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct SiblingStates {
    /// When the waits for each realm have last ended.
    confirmation_times: Mutex<HashMap<RealmId, Instant>>,
    /// The states that this node is loading for its leader.
    loading_realms: Mutex<HashSet<RealmId>>,
}

pub(crate) fn register_state_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, realm: RealmId, responder| {
        let is_ready = !node.ledgers.governed.needs_state_preparation(&realm, StateUse::Access);
        responder.respond(&encode(&is_ready));
        if !is_ready && node.sibling_states.loading_realms.lock().insert(realm) {
            let (load, node) = (
                node.ledgers.governed.prepare_state(realm, StateUse::Access),
                Arc::downgrade(node),
            );
            tokio::spawn(async move {
                if let Err(error) = load.await {
                    tracing::warn!(%realm, %error, "cannot load a state for the leader");
                }
                node.upgrade().map(|node| node.sibling_states.loading_realms.lock().remove(&realm));
            });
        }
    });
    node.transport.register_internal(STATE_CHANNEL, handler);
}

/// Returns whether a sibling may have unloaded a large state of `realm` by `time`.
pub(super) fn may_lack_state(node: &Node, realm: &RealmId, time: Timestamp) -> bool {
    let is_old = |head_time| Duration::from_millis(time.saturating_sub(head_time)) > RESIDENCE_TIME;
    node.ledgers.governed.find_large_state_time(realm).is_some_and(is_old)
        && (node.sibling_states.confirmation_times.lock().get(realm))
            .is_none_or(|time| time.elapsed() > RESIDENCE_TIME)
}

/// Returns once each sibling that answers has the state of `realm`, or after [`LOAD_TIMEOUT`] or
/// [`MIN_MINORITY_TIMEOUT`].
pub(super) async fn wait_for_siblings(node: &Node, realm: RealmId) {
    if node.ledgers.governed.find_large_state_time(&realm).is_none() {
        return;
    }
    let (request, start_time) = (encode(&realm), Instant::now());
    let mut deadline = start_time + LOAD_TIMEOUT;
    let mut sessions = node.transport.list_sessions();
    sessions.retain(|session| {
        matches!(session.link(), Link::Sibling(_))
            && session.protocol_version() >= ProtocolVersion::V4
    });
    // Each round renews the use of the state at the siblings that already have it.
    loop {
        let answers = join_all(sessions.iter().map(|it| is_loading(it, &request))).await;
        let (loading_count, now) = (answers.into_iter().filter(|it| *it).count(), Instant::now());
        if loading_count == 0 || now >= deadline {
            break;
        }
        if 2 * loading_count <= sessions.len() {
            deadline = deadline.min(now + MIN_MINORITY_TIMEOUT.max(now - start_time));
        }
        sleep(POLL_INTERVAL).await;
    }
    let mut times = node.sibling_states.confirmation_times.lock();
    times.retain(|_, time| time.elapsed() <= RESIDENCE_TIME);
    times.insert(realm, Instant::now());
}

async fn is_loading(session: &Session, request: &[u8]) -> bool {
    let response = session.call(STATE_CHANNEL, request, CALL_TIMEOUT).await;
    response.is_ok_and(|response| decode(&response) == Ok(false))
}
