//! Names the parties between which queues and memory are shared.

use std::hash::Hash;
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_crypto::sha256;
use realmlog_protocol::{EvidenceId, OrganizationId};

const CONNECTION_MASK: u64 = u32::MAX as u64;

/// Identifies one client connection. Unlike a signer's id, no other client can claim it.
///
/// The high 32 bits stand for the source address. The low ones are zero only in the id of that address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClientId(u64);

impl ClientId {
    /// Returns a random id, which is therefore distinct across the nodes of a station.
    pub fn generate() -> Self {
        Self::generate_with_prefix(rand::random())
    }

    /// Returns a random id in the group of `address`. An IPv6 /64 network counts as one address.
    pub fn generate_for_address(address: IpAddr) -> Self {
        Self::generate_with_prefix(match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => {
                let hash = sha256(&address.octets()[..8]);
                u32::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
            }
        })
    }

    fn generate_with_prefix(prefix: u32) -> Self {
        Self(u64::from(prefix) << 32 | rand::random_range(1..=CONNECTION_MASK))
    }
}

/// A party that may belong to a group, which may belong to an outer group. Resources are shared
/// between groups, then within each.
pub trait Party: Copy + Eq + Hash {
    fn get_group(self) -> Option<Self> {
        None
    }
}

/// The origin of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sender {
    /// A connection, and the signer that the request's first event claims. A false claim affects
    /// only that connection's share.
    Client(ClientId, Option<EvidenceId>),
    /// Another organization's leader.
    Peer(OrganizationId),
}

impl Party for Sender {
    fn get_group(self) -> Option<Self> {
        match self {
            Self::Client(client, Some(_)) => Some(Self::Client(client, None)),
            Self::Client(client, None) => Some(Self::Client(client.get_group()?, None)),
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

impl Party for ClientId {
    fn get_group(self) -> Option<Self> {
        (self.0 & CONNECTION_MASK != 0).then_some(Self(self.0 & !CONNECTION_MASK))
    }
}

impl Party for OrganizationId {}
impl Party for () {}

/// A group number and a member number, which is zero for the group itself.
#[cfg(test)]
impl Party for (u32, u32) {
    fn get_group(self) -> Option<Self> {
        (self.1 != 0).then_some((self.0, 0))
    }
}

/// Returns a signer on a new connection from `address`.
#[cfg(test)]
pub(super) fn create_test_sender(address: &str) -> Sender {
    Sender::Client(ClientId::generate_for_address(address.parse().unwrap()), Some(EvidenceId::ZERO))
}
