//! The order in which realms last changed.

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

#[derive(Default)]
pub(crate) struct ChangeLog {
    pub cursor: ChangeCursor,
    /// Changes through this sequence number are in a durable checkpoint.
    pub saved_sequence: u64,
    /// The latest change of each realm, or zero once it is dropped. A change is one store, and a
    /// listing scans 8 bytes per realm.
    sequences: Vec<u64>,
    /// Indexed like `sequences`.
    realms: Vec<RealmId>,
    free_indexes: Vec<usize>,
}

impl ChangeLog {
    pub fn new() -> Self {
        let cursor = ChangeCursor { epoch: rand::random_range(1..=u64::MAX), sequence: 0 };
        Self { cursor, ..Self::default() }
    }

    /// Moves `realm` to the end of the log.
    pub fn record_change(&mut self, realm: &mut Realm) {
        if realm.change_sequence == 0 {
            realm.change_index = self.free_indexes.pop().unwrap_or_else(|| {
                self.sequences.push(0);
                self.realms.push(RealmId::ZERO);
                self.realms.len() - 1
            });
            self.realms[realm.change_index] = realm.get_head().realm;
        }
        self.cursor.sequence += 1;
        realm.change_sequence = self.cursor.sequence;
        self.sequences[realm.change_index] = realm.change_sequence;
    }

    pub fn remove_realm(&mut self, realm: &Realm) {
        self.sequences[realm.change_index] = 0;
        self.free_indexes.push(realm.change_index);
    }

    /// Lists the realms that changed after `sequence`, in no particular order.
    pub fn list_realms_after(&self, sequence: u64) -> Vec<RealmId> {
        if sequence >= self.cursor.sequence {
            return Vec::new();
        }
        let changes = self.sequences.iter().zip(&self.realms);
        changes.filter(|(latest, _)| **latest > sequence).map(|(_, realm)| *realm).collect()
    }
}
