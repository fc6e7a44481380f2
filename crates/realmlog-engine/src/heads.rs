//! The heads that a node announces to its peers.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::RealmHead;
use realmlog_protocol::{Hash, RealmId};

/// A longer listing takes several messages.
pub const MAX_HEADS_PER_MESSAGE: usize = 1 << 17;

/// Why heads are announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeadsKind {
    /// All realms that the sender publishes to the receiver, which fetches what it lacks.
    Complete,
    /// Realms whose commits will not be pushed. The receiver fetches what it lacks.
    Changed,
    /// Realms whose commits are on their way through a relay.
    Relayed,
    /// A member's heads of mirrored realms, which expose forks and withheld commits.
    Comparison,
    /// Like `Changed`, and the sender's followers should serve the commits. It needs `realmlog/4`.
    Offloaded,
}

/// An unsigned claim about the last commit of a realm that the receiver may see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnnouncedHead {
    pub realm: RealmId,
    pub number: u64,
    /// Absent if the commit is not the sender's head, as for a removed organization.
    pub state_digest: Option<Hash>,
    /// Entries in the log through that commit, or 0 if unknown. It only selects the link of a pull.
    pub event_count: u64,
}

impl From<&RealmHead> for AnnouncedHead {
    fn from(head: &RealmHead) -> Self {
        let RealmHead { realm, number, state_digest, event_count, .. } = *head;
        Self { realm, number, state_digest: Some(state_digest), event_count }
    }
}

impl AnnouncedHead {
    pub fn without_digest(realm: RealmId, number: u64) -> Self {
        Self { realm, number, state_digest: None, event_count: 0 }
    }
}
