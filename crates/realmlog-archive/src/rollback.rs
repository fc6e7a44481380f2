//! Finds proof in the archive that the station has lost committed state, as after a start from
//! snapshots of all its disks.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use realmlog_protocol::{KeyEpoch, RealmId, Signed, StationCertificate};

use crate::archive::{Archive, Session};
use crate::checking::ArchiveReport;
use crate::error::{ArchiveError, Result};
use crate::manifest::hash_object;
use crate::unlisted::Attempts;
use crate::volume::{Part, VolumeId};

/// A signed volume that cannot be a failed upload of the station's present history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollbackProof {
    id: VolumeId,
    reason: String,
}

impl fmt::Display for RollbackProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, reason } = self;
        write!(formatter, "archive object {} {reason}", id.get_name(Part::Manifest))
    }
}

impl Archive {
    /// Examines the volumes after the catalog's last one. A replica that is behind finds a proof too,
    /// so it counts only if a second call finds the same after a read barrier.
    ///
    /// `certificate` is the station's current one. Volumes of keys below `min_key_epoch` prove nothing.
    /// For `moved_realms`, see [`crate::Round::set_moved_realms`].
    pub async fn find_rollback_proof(
        self: &Arc<Self>,
        certificate: Signed<StationCertificate>,
        min_key_epoch: KeyEpoch,
        moved_realms: BTreeMap<RealmId, u64>,
    ) -> Result<Option<RollbackProof>> {
        self.run_job(async move |session| {
            session.find_rollback_proof(&certificate, min_key_epoch, &moved_realms).await
        })
        .await
    }

    /// Returns whether an unlisted volume of `min_key_epoch` or later has, or may have, a commit or a
    /// revocation that the station lacks. Fails in a location without the station's volumes.
    pub async fn has_lost_data(
        self: &Arc<Self>,
        min_key_epoch: KeyEpoch,
        moved_realms: BTreeMap<RealmId, u64>,
    ) -> Result<bool> {
        self.run_job(async move |session| {
            let (report, mut has_lost_data) = (&mut ArchiveReport::default(), false);
            let check_group = async |attempts: Attempts| {
                for (id, parts) in attempts {
                    has_lost_data = has_lost_data
                        || (id.key_epoch >= min_key_epoch
                            && !session.is_listed(&id)?
                            && session.report_lost_data(id, &parts, &moved_realms, report).await?);
                }
                Ok(())
            };
            // A store that is unmounted before or during the listing has listed nothing.
            session.archive.objects.require_volumes().await?;
            session.visit_groups(check_group).await?;
            session.archive.objects.require_volumes().await?;
            Ok(has_lost_data)
        })
        .await
    }
}

impl Session {
    async fn find_rollback_proof(
        &self,
        certificate: &Signed<StationCertificate>,
        min_key_epoch: KeyEpoch,
        moved_realms: &BTreeMap<RealmId, u64>,
    ) -> Result<Option<RollbackProof>> {
        let next_number = self.catalog.volume_count;
        for number in [next_number, next_number + 1] {
            let mut attempts = self.list_attempts(&VolumeId::format_directory_name(number)).await?;
            // A recovery has adopted those of earlier keys, or its operator has skipped them.
            attempts.retain(|id, _| id.key_epoch >= min_key_epoch);
            for (id, parts) in attempts {
                let Some(manifest) = self.find_manifest(id, &parts).await? else { continue };
                let reason = if number > next_number
                    && manifest.identity.certificate == *certificate
                {
                    format!("follows volume {next_number}, which this station does not list")
                } else if id.key_epoch > certificate.key_epoch
                    // A trial restore of an earlier release can have left the volume, but not the lease.
                    && self.read_lease().await?.is_some_and(|it| it.holder > certificate.key_epoch)
                {
                    format!(
                        "is of key epoch {}, whose recovery has replaced this station",
                        id.key_epoch
                    )
                } else if self.has_lost_revocation(&manifest)? {
                    "has a revocation that this station lacks".to_owned()
                } else {
                    let mut report = ArchiveReport::default();
                    let find_loss = async {
                        self.report_lost_commits(id, &parts, moved_realms, &mut report).await?;
                        let Some(loss) = report.lost_commits.pop_first() else { return Ok(None) };
                        let name = id.get_name(Part::Commits);
                        let bytes = self.archive.objects.read_object(&name).await?;
                        let is_signed = hash_object(Part::Commits, &bytes) == manifest.commits_hash;
                        Ok(is_signed.then_some(loss))
                    };
                    match find_loss.await {
                        Ok(Some((realm, [_, last]))) => {
                            format!("has commit {last} of realm {realm}, which this station lacks")
                        }
                        Ok(None) | Err(ArchiveError::Damaged { .. }) => continue,
                        Err(error) => return Err(error),
                    }
                };
                return Ok(Some(RollbackProof { id, reason }));
            }
        }
        Ok(None)
    }
}
