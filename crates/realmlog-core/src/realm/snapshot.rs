//! Copies a realm's state quickly, so that encoding it delays no writer.

use std::io;

use borsh::BorshSerialize;
use realmlog_protocol::OrganizationId;

use super::{RealmState, state_map::MapSnapshot};
use crate::commit_log::CommitLog;

/// The content of a [`RealmState`] at one commit.
pub struct StateSnapshot {
    log: CommitLog,
    map: MapSnapshot,
    tenures: Vec<(u64, OrganizationId)>,
    last_authority_change: u64,
}

impl RealmState {
    /// Copies the memberships, and shares the records with this state.
    pub fn take_snapshot(&self) -> StateSnapshot {
        StateSnapshot {
            log: self.log.clone(),
            map: self.map.take_snapshot(),
            tenures: self.tenures.clone(),
            last_authority_change: self.last_authority_change,
        }
    }
}

impl StateSnapshot {
    /// Writes the Borsh encoding of the [`RealmState`].
    pub fn write_encoding(self, writer: &mut impl io::Write) -> io::Result<()> {
        self.log.serialize(writer)?;
        self.map.write_encoding(writer)?;
        (self.tenures, self.last_authority_change).serialize(writer)
    }
}

impl BorshSerialize for RealmState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.take_snapshot().write_encoding(writer)
    }
}
