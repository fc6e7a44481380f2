//! Withholds a person's labels, display names and pending realms after a recovery, until the person
//! confirms them. The recovery may have lost later changes, and no other organization can show that.

use realmlog_protocol::{KeyEpoch, PersonId, Timestamp};

use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;

/// The station's last recovery.
#[derive(Clone, Copy)]
pub(crate) struct LastRecovery {
    pub key_epoch: KeyEpoch,
    /// When the station began to sign again.
    pub time: Timestamp,
}

impl ApiState {
    pub(crate) fn read_last_recovery(&self) -> Result<Option<LastRecovery>> {
        Ok(self
            .station
            .read_last_recovery()?
            .map(|(key_epoch, time)| LastRecovery { key_epoch, time }))
    }

    /// Returns the last recovery, unless `person` has confirmed what it restored.
    pub(crate) fn find_unconfirmed_recovery(
        &self,
        person: PersonId,
    ) -> Result<Option<LastRecovery>> {
        let Some(recovery) = self.read_last_recovery()? else { return Ok(None) };
        let key = AnnotationKey::RecoveryConfirmation(person, recovery.key_epoch);
        Ok(self.read_annotation::<bool>(key)?.is_none().then_some(recovery))
    }
}
