//! Objects that the catalog does not list: failed uploads, and volumes that a recovery has not adopted.
//! The latter can hold the only copy of commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use realmlog_protocol::{KeyEpoch, RealmId};

use crate::archive::Session;
use crate::checking::ArchiveReport;
use crate::error::{ArchiveError, Result};
use crate::volume::{Part, VOLUMES_PER_GROUP, Volume, VolumeId};

/// The shortest time between two listings of whole groups.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// The objects of each attempt to write a volume.
pub(crate) type Attempts = BTreeMap<VolumeId, BTreeSet<Part>>;

impl Session {
    /// Lists the objects whose name starts with the path segments of `prefix`.
    pub async fn list_attempts(&self, prefix: &str) -> Result<Attempts> {
        let (names, mut attempts) =
            (self.archive.objects.list_objects(prefix).await?, Attempts::new());
        for (id, part) in names.iter().filter_map(|name| VolumeId::parse_name(name)) {
            attempts.entry(id).or_default().insert(part);
        }
        Ok(attempts)
    }

    /// Calls `visit` with the objects of each group, also of those beyond the catalog.
    pub async fn visit_groups(&self, visit: impl AsyncFnMut(Attempts) -> Result<()>) -> Result<()> {
        let list_group =
            async |number| self.list_attempts(&VolumeId::format_group_name(number)).await;
        self.visit_groups_with(list_group, visit).await
    }

    /// Like [`Self::visit_groups`]. `list_group` takes the number of a group's first volume.
    pub async fn visit_groups_with(
        &self,
        list_group: impl AsyncFn(u64) -> Result<Attempts>,
        mut visit: impl AsyncFnMut(Attempts) -> Result<()>,
    ) -> Result<()> {
        for first_number in (0..).step_by(VOLUMES_PER_GROUP as usize) {
            let attempts = list_group(first_number).await?;
            if attempts.is_empty() && first_number >= self.catalog.volume_count {
                break;
            }
            visit(attempts).await?;
        }
        Ok(())
    }

    /// Deletes the manifest first, so that no recovery selects a volume that lacks an object.
    async fn delete_attempt(&self, id: VolumeId, parts: BTreeSet<Part>) -> Result<()> {
        if parts.contains(&Part::Manifest) {
            self.archive.objects.delete_object(&id.get_manifest_copy_name()).await?;
        }
        for part in parts.into_iter().rev() {
            self.archive.objects.delete_object(&id.get_name(part)).await?;
        }
        Ok(())
    }

    /// Deletes this node's last upload if it was never proposed, so that a failure which repeats leaves no
    /// copies. The station has `key_epoch`. A recovery, which changes that, may have adopted the upload.
    pub async fn remove_unproposed_upload(&self, key_epoch: KeyEpoch) -> Result<()> {
        let upload = *self.archive.unproposed_upload.lock();
        if let Some(id) = upload.filter(|id| id.key_epoch == key_epoch) {
            self.delete_attempt(id, Part::ALL.into()).await?;
        }
        *self.archive.unproposed_upload.lock() = None;
        Ok(())
    }

    /// Deletes the objects of the attempts that never entered a catalog. A former leader can finish
    /// its upload at any time, so this sometimes covers the last two groups and not only one volume.
    pub async fn remove_failed_attempts(
        &self,
        moved_realms: &BTreeMap<RealmId, u64>,
    ) -> Result<()> {
        let Some(Volume { id, .. }) = self.read_last_volume()? else { return Ok(()) };
        let last_time = *self.archive.last_cleanup_time.lock();
        if last_time.is_some_and(|time| time.elapsed() < CLEANUP_INTERVAL) {
            self.remove_attempts_under(&VolumeId::format_directory_name(id.number), moved_realms)
                .await?;
        } else {
            for number in id.number.checked_sub(VOLUMES_PER_GROUP).into_iter().chain([id.number]) {
                self.remove_attempts_under(&VolumeId::format_group_name(number), moved_realms)
                    .await?;
            }
            *self.archive.last_cleanup_time.lock() = Some(Instant::now());
        }
        self.archive.objects.remove_partial_files(&id.get_name(Part::Commits)).await
    }

    async fn remove_attempts_under(
        &self,
        prefix: &str,
        moved_realms: &BTreeMap<RealmId, u64>,
    ) -> Result<()> {
        for (id, parts) in self.list_attempts(prefix).await? {
            if id.number >= self.catalog.volume_count || !self.has_attempt_failed(id, &parts)? {
                continue;
            }
            // A catalog that has been rolled back takes a listed volume for a failed attempt.
            let report = &mut ArchiveReport::default();
            let has_lost_data = match self.report_lost_data(id, &parts, moved_realms, report).await
            {
                // A member may have returned the commits of an interrupted upload without its bodies.
                Ok(false) if id.key_epoch < self.read_volume(id.number)?.id.key_epoch => {
                    self.has_lost_body(id, &parts).await
                }
                result => result,
            };
            match has_lost_data {
                Ok(false) => self.delete_attempt(id, parts).await?,
                Ok(true) | Err(ArchiveError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns whether no backup can list the attempt `id`, whose number the catalog has.
    fn has_attempt_failed(&self, id: VolumeId, parts: &BTreeSet<Part>) -> Result<bool> {
        let listed = self.read_volume(id.number)?;
        if listed.id == id || listed.id.key_epoch < id.key_epoch {
            return Ok(false);
        }
        // The lost catalog may have listed another attempt than the last one that was adopted.
        let has_successor = || {
            let next = self.read_volume(id.number + 1);
            next.is_ok_and(|next| next.id.key_epoch == id.key_epoch)
        };
        if listed.id.key_epoch == id.key_epoch && (!listed.is_adopted || has_successor()) {
            return Ok(true);
        }
        // A rotation or the loss of the station has interrupted it.
        Ok(!parts.contains(&Part::Manifest))
    }

    /// Reports the unlisted objects of earlier key epochs, and those of listed numbers in
    /// `key_epoch`. The catalog can gain none of them later.
    pub async fn visit_unlisted_objects(
        &self,
        key_epoch: KeyEpoch,
        is_removed: bool,
        moved_realms: &BTreeMap<RealmId, u64>,
        report: &mut ArchiveReport,
    ) -> Result<()> {
        let is_final =
            |id: &VolumeId| (id.key_epoch, id.number) < (key_epoch, self.catalog.volume_count);
        self.visit_groups(async |attempts| {
            for (id, parts) in attempts {
                if !is_final(&id) || self.is_listed(&id)? {
                    continue;
                }
                if self.report_lost_data(id, &parts, moved_realms, report).await?
                    || self.has_lost_body(id, &parts).await?
                {
                    report.preserved_object_count += parts.len() as u64;
                    continue;
                }
                report.unlisted_object_count += parts.len() as u64;
                if is_removed {
                    self.delete_attempt(id, parts).await?;
                }
            }
            Ok(())
        })
        .await
    }
}
