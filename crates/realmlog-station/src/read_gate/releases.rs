//! Keeps lists of realms incomplete between the release of a transferred realm and its arrival in the
//! mirror. The leader's mirror has the realm by then, but a follower's may not.
//!
//! Raft no longer keeps a released realm from going back, so the release becomes its floor.

use std::collections::BTreeMap;
use std::io;

use realmlog_ledger::RealmHead;
use realmlog_protocol::RealmId;

use super::floor_file::Header;
use super::{GateState, ReadGate};
use crate::node::Node;

/// The realms with a member here that this process has deleted from its governed ledger.
#[derive(Default)]
pub(super) struct Releases {
    pub count: u64,
    /// The commit count of each, until the mirror reaches it.
    awaited_commit_counts: BTreeMap<RealmId, u64>,
    /// The sync that makes their floors durable.
    sync_number: u64,
}

impl GateState {
    /// Declares the floors complete, and adds those of the releases that have had none.
    pub(super) fn complete_floors(&mut self) {
        self.floors.set_header(Header { is_complete: true, ..self.floors.get_header() });
        for (realm, commit_count) in self.releases.awaited_commit_counts.clone() {
            self.raise_release_floor(realm, commit_count);
        }
    }

    fn raise_release_floor(&mut self, realm: RealmId, commit_count: u64) {
        // A node that has lost its floors may have served a later state.
        if self.floors.get_header().is_complete || self.floors.get_commit_count(&realm).is_some() {
            let sync_number = self.floors.raise_floor((realm, commit_count, Default::default()));
            self.releases.sync_number = sync_number.max(self.releases.sync_number);
        }
    }
}

impl ReadGate {
    /// Call it before the governed ledger deletes the realm of `head`.
    pub fn record_release(&self, head: &RealmHead) {
        let state = &mut *self.state.write();
        state.releases.count += 1;
        state.releases.awaited_commit_counts.insert(head.realm, head.number + 1);
        state.raise_release_floor(head.realm, head.number + 1);
        self.sync_requested.notify_one();
    }

    /// Makes the floors of all releases durable. Call it before a restart would no longer apply them
    /// again. Blocks.
    pub fn save_releases(&self) -> io::Result<()> {
        let sync_number = self.state.read().releases.sync_number;
        if self.sync_progress.borrow().durable_number >= sync_number {
            return Ok(());
        }
        self.sync_floors(|| Ok(())).map(drop)
    }
}

impl Node {
    /// Lists the realms that the station has released, and that the mirror has yet to replace.
    pub(super) fn list_unmirrored_releases(&self) -> Vec<RealmId> {
        let counts = self.read_gate.state.read().releases.awaited_commit_counts.clone();
        let (mirrored, unmirrored): (Vec<_>, Vec<_>) = counts
            .into_iter()
            .partition(|(realm, count)| self.ledgers.mirror.get_commit_count(realm) >= *count);
        for release in mirrored {
            let counts = &mut self.read_gate.state.write().releases.awaited_commit_counts;
            counts.retain(|realm, count| (*realm, *count) != release);
        }
        // The governed ledger has a realm before its deletion, and after its return.
        let is_lacking = |(realm, count): (RealmId, u64)| {
            (self.ledgers.governed.get_commit_count(&realm) < count).then_some(realm)
        };
        unmirrored.into_iter().filter_map(is_lacking).collect()
    }
}
