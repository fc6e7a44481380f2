//! The adapters between openraft and this crate's log, state machine and messages.

mod append_stream;
mod client;
mod conversions;
mod deferred_appends;
mod election_backoff;
mod heartbeat;
mod log_pins;
mod log_storage;
mod machine;
mod send_policy;
mod server;

use std::io;
use std::sync::Arc;

use openraft::raft::ClientWriteResult;
use openraft::raft::responder::Responder;

pub(crate) use self::deferred_appends::DeferredAppends;
use self::election_backoff::ElectionBackoff;
pub(crate) use self::log_pins::LogPins;
pub(crate) use self::machine::create_snapshot;
pub(crate) use self::server::RequestQueue;
use crate::planted_bug::PlantedBug;
use crate::records::{Proposal, RaftId};
use crate::replica::Replica;
use crate::{ConsensusConfig, ConsensusError};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Proposal,
        R = (),
        Node = openraft::EmptyNode,
        Responder<T> = Callback<T>,
);

pub(crate) type Raft = openraft::Raft<Types, Adapter>;
pub(crate) type WriteCallback = Callback<ClientWriteResult<Types>>;

/// Implements openraft's storage, state machine and network factory traits.
#[derive(Clone)]
pub(crate) struct Adapter(Arc<Replica>, Arc<ElectionBackoff>);

/// Receives the result of a write on openraft's task, which saves a channel and a wake-up.
pub(crate) struct Callback<T>(Box<dyn FnOnce(T) + Send>);

impl<T> Callback<T> {
    pub fn new(callback: impl FnOnce(T) + Send + 'static) -> Self {
        Self(Box::new(callback))
    }
}

impl<T: Send + 'static> Responder<Types, T> for Callback<T> {
    fn on_complete(self, result: T) {
        self.0(result);
    }
}

pub(crate) fn create_raft_config(
    config: &ConsensusConfig,
) -> Result<openraft::Config, ConsensusError> {
    let heartbeat_ms = config.heartbeat_interval.as_millis() as u64;
    let raft_config = openraft::Config {
        cluster_name: "station".to_owned(),
        heartbeat_interval: heartbeat_ms,
        // A follower waits for `election_timeout_max` plus a random time between the two bounds.
        election_timeout_min: heartbeat_ms.saturating_add(1),
        election_timeout_max: config.leader_timeout.as_millis() as u64 / 2,
        enable_pre_vote: Some(true),
        // A restarted leader would campaign without a pre-vote, and depose its successor.
        enable_leader_restore: Some(false),
        // The `compaction` module decides when to checkpoint and purge.
        snapshot_policy: openraft::SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        backoff: Some("20ms 40ms ...250ms".to_owned()),
        // A follower whose log reverted halts before it answers, unless a test plants this bug.
        allow_log_reversion: Some(PlantedBug::VoteWithEmptyDisk.is_enabled()),
        ..openraft::Config::default()
    };
    raft_config.validate().map_err(|_| {
        ConsensusError::InvalidOperation(format!(
            "heartbeat_interval ({:?}) must be at least 1 ms and below half of leader_timeout ({:?})",
            config.heartbeat_interval, config.leader_timeout
        ))
    })
}

pub(crate) async fn start_raft(replica: &Arc<Replica>) -> io::Result<Raft> {
    let config = Arc::new(create_raft_config(&replica.node.config).map_err(io::Error::other)?);
    let adapter = Adapter(Arc::clone(replica), Arc::default());
    Raft::new(replica.raft_id, config, adapter.clone(), adapter.clone(), adapter)
        .await
        .map_err(io::Error::other)
}

/// Returns the last log index that `member` has stored, if this replica leads and knows it.
pub(crate) fn get_matched_index(raft: &Raft, member: RaftId) -> Option<u64> {
    read_metrics(raft, |metrics| Some(metrics.replication.as_ref()?.get(&member)?.as_ref()?.index))
}

/// Returns the term of the last entry that `replica` knows to be committed.
fn get_committed_term(replica: &Replica) -> u64 {
    let committed = replica.wal.read_state(|state| state.committed);
    committed.max(replica.node.machine.applied.borrow().last).map_or(0, |last| last.ballot.term)
}

/// Returns the error that stopped openraft, if it has stopped.
pub(crate) fn get_fatal_error(raft: &Raft) -> Option<String> {
    read_metrics(raft, |metrics| metrics.running_state.as_ref().err().map(ToString::to_string))
}

fn read_metrics<T>(raft: &Raft, read: impl FnOnce(&openraft::RaftMetrics<Types>) -> T) -> T {
    use openraft::async_runtime::watch::WatchReceiver;

    read(&raft.metrics().borrow_watched())
}
