//! The order in which realms last changed.

use std::collections::BTreeMap;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::RealmId;

use crate::realm::Realm;

/// A position in one ledger's sequence of changes. The default precedes every change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeCursor {
    /// Drawn at random whenever the ledger is opened, installed or reset.
    pub epoch: u64,
    /// Increases with every change within the epoch.
    pub sequence: u64,
}

pub(crate) struct ChangeLog {
    pub cursor: ChangeCursor,
    /// Changes through this sequence number are in a durable checkpoint.
    pub saved_sequence: u64,
    realms_by_sequence: BTreeMap<u64, RealmId>,
}

impl ChangeLog {
    pub fn new() -> Self {
        let cursor = ChangeCursor { epoch: rand::random_range(1..=u64::MAX), sequence: 0 };
        Self { cursor, saved_sequence: 0, realms_by_sequence: BTreeMap::new() }
    }

    /// Moves `realm` to the end of the log.
    pub fn record_change(&mut self, realm: &mut Realm) {
        self.remove_realm(realm);
        self.cursor.sequence += 1;
        realm.change_sequence = self.cursor.sequence;
        self.realms_by_sequence.insert(realm.change_sequence, realm.get_head().realm);
    }

    pub fn remove_realm(&mut self, realm: &Realm) {
        self.realms_by_sequence.remove(&realm.change_sequence);
    }

    pub fn list_realms_after(&self, sequence: u64) -> Vec<RealmId> {
        let range = (Bound::Excluded(sequence), Bound::Unbounded);
        self.realms_by_sequence.range(range).map(|(_, realm)| *realm).collect()
    }
}
