//! The calls of the lookup channel.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::RemoteKey;
use realmlog_protocol::RealmId;
use realmlog_transport::{Channel, Priority};

use super::bounds;

/// Carries calls whose payload is a [`LookupRequest`] and whose answer is an optional [`LookupResponse`].
pub const LOOKUP_CHANNEL: Channel = Channel::new(37, Priority::Normal);

/// Asks a station which of the commits through `last_number` match `key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupRequest {
    pub realm: RealmId,
    pub key: RemoteKey,
    pub last_number: u64,
}

/// Has every matching commit, and maybe others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupResponse {
    #[borsh(deserialize_with = "bounds::read_list")]
    pub commit_numbers: Vec<u64>,
}
