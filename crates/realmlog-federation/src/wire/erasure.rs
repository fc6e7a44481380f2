//! The frames of the erasure channel.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::ClosedRedactions;
use realmlog_protocol::{Entry, EvidenceObject, OrganizationId, RealmId};
use realmlog_transport::{Channel, Priority};

use super::bounds;

/// Carries [`ErasureSummary`]s, and calls whose payload is a [`RedactionRequest`] and whose answer
/// is an optional [`RedactionPage`].
pub const ERASURE_CHANNEL: Channel = Channel::new(36, Priority::Low);

/// A station and its `message_retention` in milliseconds.
pub type StationRetention = (OrganizationId, Option<u64>);

/// Replaces the sender's previous summary.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ErasureSummary {
    /// The sender's retention, or for a sibling that of every other station.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub retentions: Vec<StationRetention>,
    /// The shared realms that the sender governs, or for a sibling those that it mirrors.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub closed_realms: Vec<ClosedRedactions>,
    /// For a sibling, the organizations to which the gateway is connected, in order.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub connected_stations: Vec<OrganizationId>,
}

/// Asks for the redactions of a closed realm, in the order in which the receiver stored them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RedactionRequest {
    pub realm: RealmId,
    pub first_index: u64,
}

/// The answer to a [`RedactionRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RedactionPage {
    #[borsh(deserialize_with = "bounds::read_request_items")]
    pub entries: Vec<Entry>,
    /// What the entries name, without revocation entries.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub evidence: Vec<Arc<EvidenceObject>>,
}
