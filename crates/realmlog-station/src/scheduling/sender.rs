//! Names the parties between which queues and memory are shared.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{EvidenceId, OrganizationId};

/// Identifies one client connection. Unlike a signer's id, no other client can claim it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClientId(u64);

impl ClientId {
    /// Returns a random id, which is therefore distinct across the nodes of a station.
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

/// A party that may belong to a group. Resources are shared between groups, then within each.
pub(crate) trait Party: Copy + Eq + Hash {
    fn get_group(self) -> Option<Self> {
        None
    }
}

/// The origin of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    /// A connection, and the signer that the request's first event claims. A false claim affects
    /// only that connection's share.
    Client(ClientId, Option<EvidenceId>),
    /// Another organization's leader.
    Peer(OrganizationId),
}

impl Party for Sender {
    fn get_group(self) -> Option<Self> {
        match self {
            Self::Client(client, signer) => signer.map(|_| Self::Client(client, None)),
            Self::Peer(_) => None,
        }
    }
}

/// A sender's traffic for one station.
impl Party for (OrganizationId, Sender) {
    fn get_group(self) -> Option<Self> {
        Some((self.0, self.1.get_group()?))
    }
}

impl Party for OrganizationId {}
impl Party for ClientId {}
impl Party for () {}

/// A group number and a member number, which is zero for the group itself.
#[cfg(test)]
impl Party for (u32, u32) {
    fn get_group(self) -> Option<Self> {
        (self.1 != 0).then_some((self.0, 0))
    }
}
