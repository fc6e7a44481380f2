//! The head of each realm, and the order in which realms last changed.
//!
//! Reading a head takes no realm's lock, so it never waits for a writer of lower priority.

use foldhash::HashMap;
pub use realmlog_core::ChangeCursor;
use realmlog_protocol::{OrganizationId, RealmId};

use crate::realm::{Realm, RealmHead};

/// One bit for each organization that a realm has or had. Organizations can share a bit.
#[derive(Clone, Copy, Default)]
struct OrganizationFilter {
    words: [u64; 7],
    organization_count: usize,
}

impl OrganizationFilter {
    fn new<'a>(organizations: impl ExactSizeIterator<Item = &'a OrganizationId>) -> Self {
        let mut filter = Self { organization_count: organizations.len(), ..Self::default() };
        for (word_index, mask) in organizations.map(Self::locate_bit) {
            filter.words[word_index] |= mask;
        }
        filter
    }

    fn locate_bit(organization: &OrganizationId) -> (usize, u64) {
        let [first, second, ..] = *organization.as_bytes();
        (usize::from(first) % 7, 1 << (second % 64))
    }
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
    heads: Vec<RealmHead>,
    /// Indexed like `sequences`.
    filters: Vec<OrganizationFilter>,
    indexes: HashMap<RealmId, usize>,
    free_indexes: Vec<usize>,
}

impl ChangeLog {
    pub fn new() -> Self {
        let cursor = ChangeCursor { epoch: rand::random_range(1..=u64::MAX), sequence: 0 };
        Self { cursor, ..Self::default() }
    }

    /// Stores the head of `realm` and moves it to the end of the log.
    pub fn record_change(&mut self, realm: &mut Realm) {
        let head = *realm.get_head();
        if realm.change_sequence == 0 {
            realm.change_index = self.free_indexes.pop().unwrap_or_else(|| {
                self.sequences.push(0);
                self.heads.push(head);
                self.filters.push(OrganizationFilter::default());
                self.heads.len() - 1
            });
            self.indexes.insert(head.realm, realm.change_index);
        }
        self.cursor.sequence += 1;
        realm.change_sequence = self.cursor.sequence;
        let (index, organizations) = (realm.change_index, &realm.summary.organizations);
        (self.sequences[index], self.heads[index]) = (realm.change_sequence, head);
        // A realm never forgets an organization.
        if self.filters[index].organization_count != organizations.len() {
            self.filters[index] = OrganizationFilter::new(organizations.keys());
        }
    }

    pub fn remove_realm(&mut self, realm: &Realm) {
        let index = realm.change_index;
        (self.sequences[index], self.filters[index]) = Default::default();
        self.indexes.retain(|_, other_index| *other_index != index);
        self.free_indexes.push(index);
    }

    pub fn get_head(&self, realm: &RealmId) -> Option<RealmHead> {
        Some(self.heads[*self.indexes.get(realm)?])
    }

    /// Lists the heads of the realms that changed after `sequence`, in no particular order.
    pub fn list_heads_after(&self, sequence: u64) -> impl Iterator<Item = &RealmHead> {
        self.list_indexes_after(sequence).map(|index| &self.heads[index])
    }

    /// Lists the realms of `organization` that changed after `sequence`, and a few others.
    pub fn list_candidate_realms(
        &self,
        organization: &OrganizationId,
        sequence: u64,
    ) -> Vec<RealmId> {
        let (word_index, mask) = OrganizationFilter::locate_bit(organization);
        let indexes = self.list_indexes_after(sequence);
        let indexes = indexes.filter(|index| self.filters[*index].words[word_index] & mask != 0);
        indexes.map(|index| self.heads[index].realm).collect()
    }

    /// Returns the sequence number of `cursor`, or zero if it is from another epoch.
    pub fn resolve_cursor(&self, cursor: ChangeCursor) -> u64 {
        if cursor.epoch == self.cursor.epoch { cursor.sequence } else { 0 }
    }

    fn list_indexes_after(&self, sequence: u64) -> impl Iterator<Item = usize> {
        let count = if sequence < self.cursor.sequence { self.sequences.len() } else { 0 };
        (0..count).filter(move |index| self.sequences[*index] > sequence)
    }
}
