//! Names of nodes and of the links between them.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::OrganizationId;
use serde::{Deserialize, Serialize};

/// A node's stable slot in its organization. A node keeps it when its disk is replaced.
pub type NodeIndex = u16;

/// One node of one organization.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeId {
    pub organization: OrganizationId,
    pub index: NodeIndex,
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.organization, self.index)
    }
}

/// The destination and traffic class of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    /// A node of the own organization. Always kept connected, and flushed at once.
    Sibling(NodeIndex),
    /// The gateway of another organization. Exists only while this node is the gateway, and is
    /// read and written on the node's tick.
    Organization(OrganizationId),
    /// A separate connection to any node, for history and snapshots. Opened on demand, flushed at
    /// once and closed when idle.
    Bulk(NodeId),
}
