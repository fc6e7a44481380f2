//! Tells which retired keys can have signed data that an organization holds and the station lacks.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{KeyEpoch, OrganizationId, Timestamp};

/// The value of [`crate::machine::RecordKey::RotationLog`]. The station's own id stands for its archive.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RotationLog {
    /// The time at which each key was retired, since the last recovery.
    retirement_times: BTreeMap<KeyEpoch, Timestamp>,
    /// Each organization has shown that it holds no lost data of the keys below its epoch.
    min_unchecked_epochs: BTreeMap<OrganizationId, KeyEpoch>,
}

impl RotationLog {
    /// Records that `key_epoch` is retired at `time`, when the station knows `organizations`.
    pub fn add_rotation(
        &mut self,
        key_epoch: KeyEpoch,
        time: Timestamp,
        organizations: &[(OrganizationId, Timestamp)],
    ) {
        for (id, admission_time) in organizations {
            let min_epoch = self.find_unchecked_epoch(id, *admission_time).unwrap_or(key_epoch);
            self.min_unchecked_epochs.insert(*id, min_epoch);
        }
        self.retirement_times.insert(key_epoch, time);
    }

    /// Records that `organization` holds no lost data of the keys below `key_epoch`.
    pub fn record_check(&mut self, organization: OrganizationId, key_epoch: KeyEpoch) {
        self.min_unchecked_epochs.insert(organization, key_epoch);
    }

    /// Forgets the keys before a finished recovery, which has asked every member of the consortium.
    pub fn remove_rotations_before(&mut self, recovery_epoch: KeyEpoch) {
        self.retirement_times.retain(|key_epoch, _| *key_epoch >= recovery_epoch);
    }

    /// Returns the earliest retired key about which `organization` has yet to answer. A rollback can have
    /// hidden it from a rotation, if the consortium had admitted it by then.
    pub fn find_unchecked_epoch(
        &self,
        organization: &OrganizationId,
        admission_time: Timestamp,
    ) -> Option<KeyEpoch> {
        let min_epoch = self.min_unchecked_epochs.get(organization);
        let mut rotations = self.retirement_times.iter();
        let rotation = rotations.find(|(key_epoch, time)| {
            min_epoch.map_or(admission_time <= **time, |min_epoch| *key_epoch >= min_epoch)
        });
        rotation.map(|(key_epoch, _)| *key_epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_organization_answers_once_for_the_keys_retired_since_its_admission() {
        let build_epoch = |counter| KeyEpoch { counter, ..KeyEpoch::default() };
        let [known, silent, hidden] =
            [1, 2, 3].map(|byte| OrganizationId(realmlog_protocol::Hash([byte; 32])));
        let mut log = RotationLog::default();
        log.add_rotation(build_epoch(0), 100, &[(known, 0), (silent, 900)]);
        log.record_check(known, build_epoch(1));
        log.add_rotation(build_epoch(1), 200, &[(known, 0), (silent, 900)]);
        for (organization, admission_time, expected) in [
            (known, 0, Some(1)),
            (silent, 900, Some(0)),
            (hidden, 100, Some(0)),
            (hidden, 101, Some(1)),
            (hidden, 201, None),
        ] {
            let key_epoch = log.find_unchecked_epoch(&organization, admission_time);
            assert_eq!(key_epoch, expected.map(build_epoch), "admitted at {admission_time}");
        }
        log.record_check(hidden, build_epoch(2));
        assert_eq!(log.find_unchecked_epoch(&hidden, 0), None);
        log.remove_rotations_before(build_epoch(2));
        assert_eq!(log.find_unchecked_epoch(&silent, 900), None);
    }
}
