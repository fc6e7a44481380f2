//! The handles of a running replica. The signatures are final; the replica behind them follows.

use std::marker::PhantomData;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::sync::watch;

use crate::{ConsensusConfig, ConsensusError, Health, Network, NodeIndex, StateMachine, Status};

/// Marks `directory` as part of a new station of the nodes `voters`. Call it on at least one of
/// them. The station forms when all of them run and none has any data.
pub fn initialize(_directory: &Path, _voters: &[NodeIndex]) -> Result<(), ConsensusError> {
    Err(ConsensusError::Stopped)
}

/// Whether a proposal may use the reserved queue and disk space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Content.
    Normal,
    /// Revocations and key rotations.
    High,
}

/// The result of a linearizable read barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadBarrier {
    /// The local state machine has applied at least this log index.
    pub log_index: u64,
    /// A time that a majority of clocks has reached, and not below station time.
    pub time_ms: u64,
}

/// Resolves once the proposal is applied locally. Dropping it does not cancel the proposal.
pub struct PendingProposal<Output>(PhantomData<fn() -> Output>);

impl<Output> Future for PendingProposal<Output> {
    type Output = Result<Output, ConsensusError>;

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(Err(ConsensusError::Stopped))
    }
}

/// The write handle of a replica.
pub struct Proposer<M: StateMachine>(PhantomData<fn() -> M>);

impl<M: StateMachine> Clone for Proposer<M> {
    fn clone(&self) -> Self {
        Self(PhantomData)
    }
}

impl<M: StateMachine> Proposer<M> {
    /// Queues `payload` on the leader without blocking. Proposals enter the log in call order.
    pub fn propose(
        &self,
        _payload: Bytes,
        _priority: Priority,
        _context: M::Context,
    ) -> PendingProposal<M::Output> {
        PendingProposal(PhantomData)
    }
}

/// The handle of a running replica.
#[derive(Clone)]
pub struct Consensus(watch::Sender<Health>);

impl Consensus {
    /// Opens the log and starts the replica. It does not wait for a leader.
    pub async fn start<M: StateMachine>(
        _config: ConsensusConfig,
        _network: Arc<dyn Network>,
        _state_machine: M,
    ) -> Result<(Self, Proposer<M>), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Processes a message from the sibling `sender`, without blocking.
    pub fn handle_message(&self, _sender: NodeIndex, _message: Bytes) {}
    /// Waits until the local state reflects everything applied anywhere before this call.
    pub async fn wait_for_read_barrier(&self) -> Result<ReadBarrier, ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Returns the role, leader and term.
    pub fn get_health(&self) -> Health {
        *self.0.borrow()
    }
    /// Subscribes to changes of role, leader and term.
    pub fn watch_health(&self) -> watch::Receiver<Health> {
        self.0.subscribe()
    }
    /// Returns the replica's state for operators and metrics.
    pub fn get_status(&self) -> Status {
        Status::default()
    }
    /// Reports damage that a reader found in the state machine's files, which starts recovery.
    pub fn report_corruption(&self, _description: &str) {}
    /// Writes a checkpoint and removes the entries that it covers from this node's log.
    pub async fn compact_log(&self) -> Result<(), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Adds the running, empty node `node_index` as a learner. It becomes a voter once caught up.
    pub async fn add_node(&self, _node_index: NodeIndex) -> Result<(), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Removes the node `node_index` from the station.
    pub async fn remove_node(&self, _node_index: NodeIndex) -> Result<(), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Hands leadership to the most current other voter, if this node leads.
    pub async fn transfer_leadership(&self) -> Result<(), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Restarts a station that may have lost commits, from the longest log among `voters`.
    /// `first_payload` is applied before any new proposal.
    pub async fn force_recovery(
        &self,
        _voters: &[NodeIndex],
        _first_payload: Option<Bytes>,
    ) -> Result<(), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Waits until the replica stops. An error is a storage failure: the process must exit.
    pub async fn wait_until_stopped(&self) -> Result<(), ConsensusError> {
        Err(ConsensusError::Stopped)
    }
    /// Transfers leadership, writes a checkpoint and stops the replica.
    pub async fn shut_down(&self) {}
}
