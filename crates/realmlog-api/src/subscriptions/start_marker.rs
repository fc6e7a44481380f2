//! Keeps a stream that starts during a recovery from replaying a realm that arrives later.
//!
//! The realm list cannot name a realm that only a skipped organization knows of. It adds a **start
//! marker** instead: a cursor under the zero id that names the recovery.

use std::collections::BTreeMap;

use realmlog_protocol::{Cursor, Identity, KeyEpoch, RealmId, limits::MAX_ENTRIES_PER_COMMIT};

use crate::ApiState;
use crate::error::Result;
use crate::reader::RealmSource;

pub(super) const START_MARKER_ID: RealmId = RealmId::ZERO;

impl ApiState {
    /// Returns the cursors that a stream which starts now needs besides those of the listed realms.
    pub(crate) fn list_start_cursors(&self) -> BTreeMap<RealmId, String> {
        let encode_marker = |KeyEpoch { root_generation, counter }| {
            (
                START_MARKER_ID,
                Cursor { commit_number: counter.into(), entry_index: root_generation }.to_string(),
            )
        };
        self.station.find_unfinished_recovery_epoch().map(encode_marker).into_iter().collect()
    }

    /// Returns the cursor of the last commit of `realm` that precedes `marker`, if `person` was a member
    /// by then and that recovery has opened the realm late.
    pub(super) fn find_recovered_cursor(
        &self,
        realm: RealmId,
        person: &Identity,
        marker: Cursor,
    ) -> Result<Option<Cursor>> {
        let Ok(counter) = marker.commit_number.try_into() else { return Ok(None) };
        let key_epoch = KeyEpoch { root_generation: marker.entry_index, counter };
        let Some(commit_count) = self.station.count_recovered_commits(realm, key_epoch)? else {
            return Ok(None);
        };
        let was_member = RealmSource::open_stored(self, realm)?.read_partial_state(|state| {
            let membership = state.get_membership(&realm.get_root_circle(), person);
            Ok(membership.is_some_and(|it| it.get_join_number() < commit_count))
        })?;
        Ok(was_member.then(|| {
            let entry_index = MAX_ENTRIES_PER_COMMIT as u32 - 1;
            let position = Cursor { commit_number: commit_count - 1, entry_index };
            self.station.get_generation(&realm).encode_cursor(position)
        }))
    }
}
