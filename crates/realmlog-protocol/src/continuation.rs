//! The nonces with which `realm continue` marks its events. They affect no verdict.

use crate::{Action, Event};

/// The genesis of a continuation counts the earlier attempts in its nonce, which is otherwise random.
const MAX_ATTEMPT_COUNT: u64 = 1 << 16;

/// A copied record cites at most this many commits after the named one. That bound tells a citation
/// from a random nonce.
pub const MAX_OMITTED_COMMITS: u64 = 1 << 24;

/// The nonce of the `member.set_role` that follows the records and policies of a copied circle.
pub const RECORDS_END_NONCE: u64 = u64::from_le_bytes(*b"records.");
/// The nonce of the `member.set_role` that follows its members.
pub const MEMBERS_END_NONCE: u64 = u64::from_le_bytes(*b"members.");

impl Event {
    /// Returns whether this is the genesis of a realm that claims the name of its predecessor.
    pub fn begins_continuation(&self) -> bool {
        matches!(&self.action, Action::RealmCreate(genesis) if genesis.predecessor.is_some())
            && u64::from_le_bytes(self.nonce) < MAX_ATTEMPT_COUNT
    }
}
