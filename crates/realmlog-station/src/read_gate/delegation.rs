//! Lets a follower whose disk is slow make its floors durable on the leader's disk.
//!
//! The follower first records the *delegate* in its own file. From then on an answer may leave once
//! either node has synced its floor. A process that finds a delegate in the file takes over that node's
//! floors before it serves anything, or else counts its floors as lost. See `journal/read-gate.md`.

use std::sync::Arc;
use std::time::Duration;

use realmlog_protocol::{RealmId, decode, encode};
use realmlog_transport::{Channel, Link, NodeIndex, Priority, create_call_handler};
use tokio::time::{Instant, sleep, timeout};

use super::POLL_INTERVAL;
use super::floor_file::{FloorRecord, Header};
use crate::node::Node;

/// Carries a [`Request`] between siblings. Release 0.3.0 has no handler.
const DELEGATION_CHANNEL: Channel = Channel::new(52, Priority::High);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a start waits for the delegate, which may be starting too.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// An answer can wait for two syncs, so longer ones would break the limit for deliveries.
const MIN_SLOW_SYNC: Duration = Duration::from_millis(60);
const MIN_SLOW_SYNC_COUNT: u32 = 2;
/// The leader's sync must be this many times faster, the round trip included.
const MIN_SPEEDUP: u32 = 4;
/// A delegation ends after this long without a slow sync. A failed trial is repeated after it.
const DELEGATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
enum Request {
    /// The response says whether each realm's floor is durably at least that count. An empty list
    /// causes a sync too.
    Raise(Vec<(RealmId, u64)>),
    /// The response has all floors and whether they are complete, once the gate is open.
    List,
}

pub(super) fn register_delegation_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, _, request, responder| match request {
        Request::Raise(counts) => {
            let node = node.clone();
            tokio::spawn(async move {
                responder.respond(&encode(&node.raise_delegated_floors(&counts).await));
            });
        }
        Request::List => {
            let state = node.read_gate.state.read();
            if state.is_open {
                let floors = Vec::from_iter(state.floors.list_floors());
                responder.respond(&encode(&(floors, state.floors.get_header().is_complete)));
            }
        }
    });
    node.transport.register_internal(DELEGATION_CHANNEL, handler);
}

/// Delegates to the leader while this node's syncs are slow and the leader's are not.
pub(super) async fn supervise_delegation(node: Arc<Node>) {
    let mut progress = node.read_gate.sync_progress.subscribe();
    loop {
        let (mut slow_count, mut next_trial_at) = (0, Instant::now());
        let _ = progress.changed().await;
        progress.mark_changed();
        let mut deadline = Instant::now() + DELEGATION_TIMEOUT;
        while tokio::time::timeout_at(deadline, progress.changed()).await.is_ok() {
            let sync_duration = progress.borrow_and_update().duration;
            if sync_duration < MIN_SLOW_SYNC {
                slow_count = 0;
                continue;
            }
            (slow_count, deadline) = (slow_count + 1, Instant::now() + DELEGATION_TIMEOUT);
            if slow_count >= MIN_SLOW_SYNC_COUNT
                && Instant::now() >= next_trial_at
                && !node.delegate_to_leader(sync_duration / MIN_SPEEDUP).await
            {
                // A former leader may be gone, and a start would then count the floors as lost.
                node.set_delegate(None);
                next_trial_at = deadline;
            }
        }
        node.set_delegate(None);
    }
}

impl Node {
    async fn call_delegate<T: borsh::BorshDeserialize>(
        &self,
        delegate: NodeIndex,
        request: &Request,
    ) -> Option<T> {
        let session = self.transport.get_session(Link::Sibling(delegate))?;
        decode(&session.call(DELEGATION_CHANNEL, &encode(request), CALL_TIMEOUT).await.ok()?).ok()
    }

    /// Returns whether the leader is the delegate, or has become it by syncing within `max_duration`.
    async fn delegate_to_leader(&self, max_duration: Duration) -> bool {
        let Some(leader) = self.consensus.get_health().leader else { return false };
        if self.read_gate.state.read().floors.get_header().delegate == Some(leader) {
            return true;
        }
        let request = Request::Raise(Vec::new());
        let is_fast =
            timeout(max_duration, self.call_delegate(leader, &request)).await == Ok(Some(true));
        if is_fast {
            self.set_delegate(Some(leader));
        }
        is_fast
    }

    /// The sync that changes the delegate has every floor, so it replaces the previous delegate's.
    fn set_delegate(&self, delegate: Option<NodeIndex>) {
        let state = &mut *self.read_gate.state.write();
        let header = state.floors.get_header();
        // A closed gate may still await the floors of an earlier process's delegate.
        if state.is_open && header.delegate != delegate {
            tracing::info!(
                ?delegate,
                "changing the sibling that records this node's served positions"
            );
            state.floors.set_header(Header { delegate, ..header });
            self.read_gate.sync_requested.notify_one();
        }
    }

    /// Makes the next start independent of the delegate. Call it after the gate's tasks have ended.
    pub(crate) async fn end_delegation(&self) {
        self.set_delegate(None);
        let (gate, mirror) = (self.read_gate.clone(), self.ledgers.mirror.clone());
        // A failed sync is logged, and leaves the delegate in the file.
        let _ = tokio::task::spawn_blocking(move || {
            gate.sync_floors(|| mirror.flush().map_err(std::io::Error::other))
        })
        .await;
    }

    async fn raise_delegated_floors(&self, counts: &[(RealmId, u64)]) -> bool {
        let raise_floor = |(realm, count): &(RealmId, u64)| {
            self.raise_floor(realm).ok()?;
            self.read_gate.state.read().floors.find_sync_number(realm, *count)
        };
        let Some(sync_numbers) = counts.iter().map(raise_floor).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let request_sync = || self.read_gate.state.write().floors.request_empty_sync();
        self.wait_for_floor_sync(sync_numbers.into_iter().max().unwrap_or_else(request_sync))
            .await
            .is_ok()
    }

    /// Returns whether the delegate has durably recorded the current floors of `realms`.
    pub(super) async fn delegate_floors(&self, realms: &[RealmId]) -> bool {
        let durable_number = self.read_gate.sync_progress.borrow().durable_number;
        let plan = self.read_gate.state.read().floors.plan_delegation(realms, durable_number);
        let Some((delegate, counts)) = plan else { return false };
        let is_recorded = self.call_delegate(delegate, &Request::Raise(counts)).await == Some(true);
        self.counters.read_gate_delegations.add(is_recorded.into());
        is_recorded
    }

    /// Takes over the floors of the delegate, if there is one. Returns `false` if some may be missing.
    pub(super) async fn recover_delegated_floors(&self) -> bool {
        let Some(delegate) = self.read_gate.state.read().floors.get_header().delegate else {
            return true;
        };
        let fetch_floors = async {
            loop {
                match self.call_delegate::<(Vec<FloorRecord>, bool)>(delegate, &Request::List).await
                {
                    Some(response) => return response,
                    None => sleep(POLL_INTERVAL).await,
                }
            }
        };
        let Ok((records, is_complete)) = timeout(RECOVERY_TIMEOUT, fetch_floors).await else {
            tracing::warn!(
                delegate,
                "the sibling that has this node's served positions does not answer"
            );
            return false;
        };
        let is_merged =
            self.read_gate.state.write().floors.merge_delegated_floors(records, is_complete);
        self.read_gate.sync_requested.notify_one();
        is_merged
    }
}
