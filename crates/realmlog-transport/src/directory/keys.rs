//! What this node knows about each organization's keys. The transport, the station and the
//! federation layer all ask [`Directory::judge_key`]. No verdict of rules V1 to V9 depends on it.

use realmlog_protocol::{
    KeyEpoch, KeyLineage, KeyStanding, OrganizationId, Signed, StationIdentity, judge_key,
};

use super::{Directory, DirectoryState, MAX_ORGANIZATIONS};
use crate::error::DirectoryError;
use crate::records::{ConsortiumRoot, OrganizationRecord};

impl Directory {
    /// Judges a verified `key` by the root that the consortium has confirmed, by the organization's
    /// entry, and by the key epochs in the evidence that this node has seen.
    pub fn judge_key(&self, key: KeyLineage<'_>) -> KeyStanding {
        self.state.read().judge_key(key)
    }

    /// Returns the key epoch below which the keys of the root of `record` are retired.
    pub fn get_required_key_epoch(&self, record: &OrganizationRecord) -> KeyEpoch {
        self.state.read().observed_epochs.get_epoch(record.get_lineage()).max(record.key_epoch)
    }

    pub fn get_confirmed_root(&self, id: &OrganizationId) -> Option<Signed<ConsortiumRoot>> {
        self.state.read().confirmed_roots.get(id).cloned()
    }

    /// Lists the newest statement about each organization, in ascending order of id.
    pub fn list_confirmed_roots(&self) -> Vec<Signed<ConsortiumRoot>> {
        self.state.read().confirmed_roots.values().cloned().collect()
    }

    /// Verifies and keeps `statement`, unless the stored one has at least its version.
    pub fn insert_confirmed_root(
        &self,
        statement: Signed<ConsortiumRoot>,
    ) -> Result<(), DirectoryError> {
        let organization = statement.organization;
        let is_stored = |state: &DirectoryState| {
            let stored = state.confirmed_roots.get(&organization);
            stored.is_some_and(|stored| stored.version >= statement.version)
        };
        if is_stored(&self.state.read()) {
            return Ok(());
        }
        if !statement.is_well_formed()
            || !self.consortium_key.as_ref().is_some_and(|key| statement.is_signed_by(key))
        {
            return Err(DirectoryError::InvalidRootStatement(organization));
        }
        let mut state = self.state.write();
        if is_stored(&state) {
            return Ok(());
        }
        let roots = &mut state.confirmed_roots;
        if roots.len() >= MAX_ORGANIZATIONS && !roots.contains_key(&organization) {
            return Err(DirectoryError::Full(MAX_ORGANIZATIONS));
        }
        roots.insert(organization, statement);
        self.publish_change(state);
        Ok(())
    }

    /// Notes a peer's `identity` of the own organization, if it is valid and extends the own lineage.
    pub(crate) fn record_own_identity(&self, identity: &StationIdentity) {
        let Ok(root) = identity.verify_root() else { return };
        let Ok(station) = root.verify_certificate(&identity.certificate) else { return };
        let key = KeyLineage { roots: &root.lineage, key_epoch: station.key_epoch };
        if station.organization == self.own_organization
            && self.judge_key(key) == KeyStanding::Current
        {
            self.shown_own_epoch.send_if_modified(|key_epoch| {
                std::mem::replace(key_epoch, station.key_epoch.max(*key_epoch)) < station.key_epoch
            });
        }
    }

    /// Retires the keys that `key` supersedes. Returns whether that may be any.
    pub(crate) fn observe_key(&self, key: KeyLineage<'_>) -> bool {
        let is_new = |state: &DirectoryState| {
            key.key_epoch > state.observed_epochs.get_epoch(key)
                && state.judge_key(key) == KeyStanding::Current
        };
        if !is_new(&self.state.read()) {
            return false;
        }
        let DirectoryState { observed_epochs, records, .. } = &mut *self.state.write();
        observed_epochs.insert_key(key, |id| records.contains_key(id));
        true
    }
}

impl DirectoryState {
    pub(super) fn judge_key(&self, key: KeyLineage<'_>) -> KeyStanding {
        let organization = key.get_organization();
        let record = self.records.get(&organization).filter(|record| !self.is_overruled(record));
        let listed = record.map(|record| match organization == self.own_organization {
            // Siblings get a new key one after another, so the entry's epoch retires none of them.
            true => KeyLineage { key_epoch: KeyEpoch::default(), ..record.get_lineage() },
            false => record.get_lineage(),
        });
        let observed = KeyLineage { key_epoch: self.observed_epochs.get_epoch(key), ..key };
        let known_keys = [self.get_confirmed_lineage(&organization), listed].into_iter().flatten();
        known_keys.map(|known| judge_key(key, known)).fold(judge_key(key, observed), Ord::max)
    }

    /// Returns whether the consortium has confirmed a root that conflicts with that of `record`.
    pub(super) fn is_overruled(&self, record: &OrganizationRecord) -> bool {
        self.get_confirmed_lineage(&record.id).is_some_and(|confirmed| {
            judge_key(record.get_lineage(), confirmed) == KeyStanding::Conflicting
        })
    }

    /// The consortium has no say in which nodes are this node's siblings.
    fn get_confirmed_lineage(&self, id: &OrganizationId) -> Option<KeyLineage<'_>> {
        let statement = self.confirmed_roots.get(id).filter(|_| *id != self.own_organization)?;
        Some(statement.get_lineage())
    }
}
