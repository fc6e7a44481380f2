//! The interface between a replica and the connections to its siblings.

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::NodeIndex;

/// The scheduling class of a message. Order is required only within one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageClass {
    /// Votes, heartbeats, acknowledgements and read barriers: small and urgent.
    Control,
    /// Log entries.
    Log,
    /// Snapshot chunks.
    Snapshot,
}

/// Authenticated one-way messages to the other nodes of this organization. The receiving side
/// passes each message to [`Consensus::handle_message`](crate::Consensus::handle_message).
pub trait Network: Send + Sync + 'static {
    /// Queues `message` for `target` without blocking. Returns false if it was certainly dropped.
    /// Loss, delay and reordering cost time, never safety.
    fn send_message(&self, target: NodeIndex, class: MessageClass, message: Bytes) -> bool;

    /// Resolves to true once `target` has received the messages of `class` that are queued now, and
    /// to false if they may have been lost. A response is overdue only some time after that.
    fn confirm_delivery(&self, target: NodeIndex, class: MessageClass) -> BoxFuture<'static, bool>;

    /// Returns whether a connection to `target` is open.
    fn is_connected(&self, target: NodeIndex) -> bool;

    /// Returns whether the connected process of `sibling` is known to listen at its published address.
    fn is_at_published_address(&self, sibling: NodeIndex) -> bool;

    /// Lists the other nodes of this organization that have a known address.
    fn list_siblings(&self) -> Vec<NodeIndex>;
}
