//! Marks the realms whose generation may have been only in a lost manifest.
//!
//! The recovery starts such a realm's generation at the marked commit, so no token of a lost history
//! becomes valid again.

use realmlog_archive::LaterVolume;
use realmlog_protocol::{RealmId, Rejection, require};

use crate::errors::convert_ledger_error;
use crate::machine::{MarkKind, RealmMark, StationState, read_last_recovery};
use crate::node::Node;

impl Node {
    /// Call it before the import of `volume`, which has no manifest. Within the restored key epoch, a
    /// realm gets its first generation only by a transfer or after a recovery.
    pub(super) async fn mark_unknown_generations(
        &self,
        volume: &LaterVolume,
    ) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        let may_follow_recovery = volume.has_later_key_epoch
            || read_last_recovery(governed).map_err(convert_ledger_error)?.is_some();
        for runs in volume.runs.chunk_by(|left, right| left.run.realm == right.run.realm) {
            let (realm, mut commits) =
                (runs[0].run.realm, runs.iter().flat_map(|it| &it.run.commits));
            // No generation includes the genesis.
            let first_commit = if commits.any(|commit| commit.get_handoff_certificate().is_some()) {
                1
            } else if may_follow_recovery {
                governed.get_commit_count(&realm).max(1)
            } else {
                continue;
            };
            if self.get_generation(&realm).is_original()
                && !MarkKind::UnknownGeneration.has_mark(governed, &realm)
            {
                require!(
                    self.has_machine_version(StationState::INTEGRITY_VERSION)?,
                    UpgradeRequired,
                    "a volume without a manifest is imported once every node of the station has reported this version"
                );
                self.add_marks(RealmMark::UnknownGeneration(first_commit), &[realm]).await?;
            }
        }
        Ok(())
    }

    /// Lists the realms whose logs `volume` continues, if its manifest shows their generations.
    pub(super) fn list_known_generations(&self, volume: &LaterVolume) -> Vec<RealmId> {
        let runs = volume.runs.iter().map(|it| &it.run).filter(|run| {
            volume.checkpoint.is_some()
                && !volume.is_supplement
                && run.first_number == self.ledgers.governed.get_commit_count(&run.realm)
        });
        runs.map(|run| run.realm).collect()
    }
}
