//! The closed realms that a stream of all realms has read to their end. They hold no subscription,
//! and the stream opens one again when it gets a redaction.

use std::collections::VecDeque;

use realmlog_protocol::RealmId;

use super::hub::Hub;

/// How much this node has of a realm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RealmCounts {
    pub commit_count: u64,
    pub redaction_count: u64,
}

impl RealmCounts {
    pub fn read(hub: &Hub, realm: &RealmId) -> Self {
        let redaction_count = hub.get_redaction_count(realm);
        Self { commit_count: hub.get_commit_count(realm), redaction_count }
    }
}

#[derive(Default)]
pub(super) struct IdleRealms {
    /// The least recently checked come first.
    realms: VecDeque<(RealmId, RealmCounts)>,
    /// [`Hub::count_closed_redactions`] before the last check of all realms.
    redaction_total: u64,
}

impl IdleRealms {
    /// `counts` must be current, since only a later redaction causes a check of all realms.
    pub fn insert_realm(&mut self, realm: RealmId, counts: RealmCounts) {
        self.realms.push_back((realm, counts));
    }

    /// Removes and returns the realms whose counts have changed. It checks all of them after a redaction
    /// in any closed realm, and otherwise the next `batch_size`, which a recovery can have changed.
    pub fn take_changed_realms(&mut self, hub: &Hub, batch_size: usize) -> Vec<RealmId> {
        let mut changed_realms = Vec::new();
        if self.realms.is_empty() {
            return changed_realms;
        }
        let total = hub.count_closed_redactions();
        let has_redaction = std::mem::replace(&mut self.redaction_total, total) != total;
        let mut unchecked_count = if has_redaction { usize::MAX } else { batch_size };
        self.realms.retain(|(realm, counts)| {
            let has_changed = unchecked_count > 0 && RealmCounts::read(hub, realm) != *counts;
            unchecked_count = unchecked_count.saturating_sub(1);
            changed_realms.extend(has_changed.then_some(*realm));
            !has_changed
        });
        changed_realms
    }

    /// Returns the first `batch_size` realms, and moves them to the end.
    pub fn rotate_batch(&mut self, batch_size: usize) -> Vec<RealmId> {
        let batch = Vec::from_iter(self.realms.iter().take(batch_size).map(|(realm, _)| *realm));
        self.realms.rotate_left(batch.len());
        batch
    }
}
