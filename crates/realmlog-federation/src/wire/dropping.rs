//! The frames that tell a mirror what it may drop.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{OrganizationId, RealmId, Timestamp};
use realmlog_transport::{Channel, Priority};

use super::bounds;

/// Carries [`DroppingSummary`]s. Its priority puts the first one ahead of a session's heads.
pub const DROPPING_CHANNEL: Channel = Channel::new(38, Priority::High);

/// Replaces the sender's previous summary.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DroppingSummary {
    /// The stations that can supply their history, in order, each with the commit time up to which it
    /// has archived. A station lists only itself. For a sibling, a gateway lists its peers.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub stations: Vec<(OrganizationId, Timestamp)>,
    /// For a sibling, the commits that their station cannot supply, in order.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub kept_commits: Vec<KeptCommits>,
}

/// Commits that a mirror must keep for as long as its head is not after `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeptCommits {
    pub realm: RealmId,
    pub first_number: u64,
    pub last_number: u64,
}

/// Carries calls between siblings whose payload is a [`RealmId`] and whose answer is an optional
/// [`LaterStation`].
pub const STATION_CHANNEL: Channel = Channel::new(39, Priority::Normal);

/// The station that governs a realm's commit `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaterStation {
    pub station: OrganizationId,
    pub last_number: u64,
}
