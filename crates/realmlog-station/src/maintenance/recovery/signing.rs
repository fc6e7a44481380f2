//! When a recovering station signs again, and when its recovery ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use realmlog_consensus::Priority;
use realmlog_protocol::{KeyEpoch, RealmId, Rejection, reject, require};
use tokio::time::Instant;

use super::MAX_REALMS_PER_PROPOSAL;
use super::realms::Step;
use crate::generations::HeadLog;
use crate::machine::{ANY_REALM, Command, MarkKind, RealmMark, RecoveryProgress};
use crate::node::Node;

/// How long a recovery that has all reports waits for a sibling's log of heads.
pub(super) const HEAD_LOG_TIMEOUT: Duration = Duration::from_secs(60);
/// How long any other step waits for it.
pub(super) const HEAD_LOG_CALL_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn advance_recovery(
        &self,
        progress: RecoveryProgress,
    ) -> Result<(), Rejection> {
        self.replicate_command(Command::AdvanceRecovery(progress), Priority::High).await?;
        self.maintenance.request_work();
        Ok(())
    }

    /// Commits `progress` for the recovery under `key_epoch`. Another one can have started while the
    /// caller has waited for the logs of heads, and has its own sources.
    async fn resume_signing(
        &self,
        key_epoch: KeyEpoch,
        progress: RecoveryProgress,
    ) -> Result<(), Rejection> {
        self.replicate_command(Command::ResumeSigning(key_epoch, progress), Priority::High).await?;
        self.maintenance.request_work();
        require!(
            self.read_state().get_key_epoch() == Some(key_epoch),
            StationUnavailable,
            "the recovery's key epoch {key_epoch} has been replaced"
        );
        Ok(())
    }

    /// Returns the key epoch of the recovery, once its realms have their openings.
    fn find_begun_recovery_epoch(&self) -> Option<KeyEpoch> {
        let state = self.read_state();
        state.get_key_epoch().filter(|_| state.openings.has_begun)
    }

    /// Ends the recovery if all sources have reported, and `steps` cover every claim.
    pub(super) async fn complete_recovery(
        &self,
        steps: &BTreeMap<RealmId, Step>,
    ) -> Result<(), Rejection> {
        let _guard = self.maintenance.recovery.planning_lock.lock().await;
        let Some(key_epoch) = self.find_begun_recovery_epoch() else { return Ok(()) };
        let Some(recovery) = self.read_state().recovery.clone() else { return Ok(()) };
        let is_planned = |realm: &RealmId| {
            steps.get(realm).map(|step| step.revision)
                == self.get_opening(realm).map(|it| it.revision)
        };
        if !self.has_all_reports() || !self.list_closed_realms().iter().all(is_planned) {
            return Ok(());
        }
        if !recovery.is_authority_restored {
            self.prepare_signing(false).await?;
        }
        self.resume_signing(key_epoch, RecoveryProgress::Completed).await?;
        self.maintenance.archive_gaps.clear().await;
        tracing::info!("the station has recovered from all its peers");
        Ok(())
    }

    /// Lets the station sign without the sources that have not reported. It reopens no realm.
    pub async fn skip_unreported_sources(&self) -> Result<(), Rejection> {
        let _guard = self.maintenance.recovery.planning_lock.lock().await;
        self.require_adopted_archive()?;
        if self.read_state().recovery.as_ref().is_none_or(|it| it.is_authority_restored) {
            return Ok(());
        }
        let key_epoch = self.find_begun_recovery_epoch().ok_or_else(|| {
            reject!(
                StationUnavailable,
                "the recovery begins once every node of the station runs this version"
            )
        })?;
        self.prepare_signing(true).await?;
        // The logs of heads can now open a realm.
        self.lock_progress().steps.clear();
        self.resume_signing(key_epoch, RecoveryProgress::UnreachableOrganizationsSkipped).await
    }

    /// Records what may be lost before the station signs again. Without `is_skip`, the operator has
    /// accepted no loss, so this fails if revocations are known to be lost.
    async fn prepare_signing(&self, is_skip: bool) -> Result<(), Rejection> {
        let deadline =
            Instant::now() + if is_skip { HEAD_LOG_CALL_TIMEOUT } else { HEAD_LOG_TIMEOUT };
        let lost_count = self.count_lost_revocations(deadline).await;
        self.lock_progress().lost_revocation_count = lost_count.unwrap_or(0);
        require!(
            is_skip || lost_count.unwrap_or(0) == 0,
            AuthorityUnavailable,
            "{} revocations have reached neither a peer nor the archive",
            lost_count.unwrap_or(0)
        );
        let mut lost_realms = self.list_lost_realms(deadline).await.unwrap_or(vec![ANY_REALM]);
        // A realm with a claim is lost only once the operator gives it up.
        let claimed_realms = self.list_closed_realms();
        let claimed_realms = BTreeSet::from_iter(claimed_realms.iter().map(HeadLog::truncate_id));
        lost_realms.retain(|realm| !claimed_realms.contains(realm));
        self.mark_lost_realms(&lost_realms).await?;
        if is_skip && lost_count != Some(0) {
            let control_realm = self.organization.derive_control_realm();
            self.add_marks(RealmMark::UnprovenRevocations, &[control_realm]).await?;
        }
        Ok(())
    }

    /// Takes the ids of [`HeadLog::truncate_id`].
    pub(super) async fn mark_lost_realms(&self, realms: &[RealmId]) -> Result<(), Rejection> {
        let head_number = self.read_state().control.get_head().map(|head| head.header.number);
        self.add_marks(RealmMark::Lost(head_number.map_or(0, |number| number + 1)), realms).await
    }

    pub async fn add_marks(&self, mark: RealmMark, realms: &[RealmId]) -> Result<(), Rejection> {
        for realms in realms.chunks(MAX_REALMS_PER_PROPOSAL) {
            let command = Command::AddRealmMarks(mark, realms.to_vec());
            self.replicate_command(command, Priority::High).await?;
        }
        Ok(())
    }

    /// Proposes nothing if none of `realms` has a mark of `kind`.
    pub async fn remove_marks(
        &self,
        kind: MarkKind,
        mut realms: Vec<RealmId>,
    ) -> Result<(), Rejection> {
        realms.retain(|realm| kind.has_mark(&self.ledgers.governed, realm));
        for realms in realms.chunks(MAX_REALMS_PER_PROPOSAL) {
            let command = Command::RemoveRealmMarks(kind, realms.to_vec());
            self.replicate_command(command, Priority::High).await?;
        }
        Ok(())
    }
}
