//! Copies a realm's state quickly, so that encoding it delays no writer.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{CircleId, OrganizationId, Record};

use super::RealmState;
use super::state_map::{MapSnapshot, StateMap};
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

    /// Decodes a **partial** state: one with its head, settings, tenures, frontiers, circles, members
    /// and maximum holds, which can only be read. `visit_record` gets each record.
    pub fn decode_without_records(
        reader: &mut impl io::Read,
        visit_record: impl FnMut(CircleId, &Record),
    ) -> io::Result<Self> {
        let log = CommitLog::deserialize_reader(reader)?;
        let map = StateMap::decode_without_records(reader, visit_record)?;
        let (tenures, last_authority_change) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { log, map, tenures, last_authority_change })
    }

    /// Reads an encoded state, and returns about the memory that it needs when it is decoded.
    pub fn estimate_decoded_bytes(reader: &mut impl io::Read) -> io::Result<usize> {
        CommitLog::deserialize_reader(reader)?;
        let byte_count = StateMap::estimate_decoded_bytes(reader)?;
        io::copy(reader, &mut io::sink()).map(|_| byte_count)
    }
}

impl StateSnapshot {
    /// Returns a snapshot of only what [`RealmState::decode_without_records`] keeps, unless that is
    /// most of the items.
    pub fn copy_without_records(&self) -> Option<Self> {
        let map = self.map.copy_without_records()?;
        Some(Self { log: self.log.clone(), map, tenures: self.tenures.clone(), ..*self })
    }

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
