//! Objects that the catalog does not list: failed uploads, and volumes that a recovery has not adopted.
//! The latter can hold the only copy of commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use realmlog_core::CommitSummary;
use realmlog_ledger::BodyStatus;
use realmlog_protocol::{KeyEpoch, RealmId};

use crate::archive::Session;
use crate::block::{BlockDescriptor, DESCRIPTOR_BYTES};
use crate::checking::ArchiveReport;
use crate::error::Result;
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
    pub async fn visit_groups(
        &self,
        mut visit: impl AsyncFnMut(Attempts) -> Result<()>,
    ) -> Result<()> {
        for first_number in (0..).step_by(VOLUMES_PER_GROUP as usize) {
            let attempts = self.list_attempts(&VolumeId::format_group_name(first_number)).await?;
            if attempts.is_empty() && first_number >= self.catalog.volume_count {
                break;
            }
            visit(attempts).await?;
        }
        Ok(())
    }

    /// Deletes the manifest first, so that no recovery selects a volume that lacks an object.
    async fn delete_attempt(&self, id: VolumeId, parts: BTreeSet<Part>) -> Result<()> {
        for part in parts.into_iter().rev() {
            self.archive.objects.delete_object(&id.get_name(part)).await?;
        }
        Ok(())
    }

    /// Deletes the objects of the attempts that never entered a catalog. A former leader can finish
    /// its upload at any time, so this sometimes covers the last two groups and not only one volume.
    pub async fn remove_failed_attempts(&self) -> Result<()> {
        let Some(Volume { id, .. }) = self.read_last_volume()? else { return Ok(()) };
        let last_time = *self.archive.last_cleanup_time.lock();
        if last_time.is_some_and(|time| time.elapsed() < CLEANUP_INTERVAL) {
            self.remove_attempts_under(&VolumeId::format_directory_name(id.number)).await?;
        } else {
            for number in id.number.checked_sub(VOLUMES_PER_GROUP).into_iter().chain([id.number]) {
                self.remove_attempts_under(&VolumeId::format_group_name(number)).await?;
            }
            *self.archive.last_cleanup_time.lock() = Some(Instant::now());
        }
        self.archive.objects.remove_partial_files(&id.get_name(Part::Commits)).await
    }

    async fn remove_attempts_under(&self, prefix: &str) -> Result<()> {
        for (id, parts) in self.list_attempts(prefix).await? {
            if id.number < self.catalog.volume_count && self.has_attempt_failed(id, &parts).await? {
                self.delete_attempt(id, parts).await?;
            }
        }
        Ok(())
    }

    /// Returns whether no backup can list the attempt `id`, whose number the catalog has.
    async fn has_attempt_failed(&self, id: VolumeId, parts: &BTreeSet<Part>) -> Result<bool> {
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
        Ok(!parts.contains(&Part::Manifest)
            && !self
                .report_lost_commits(id, parts, &BTreeMap::new(), &mut ArchiveReport::default())
                .await?)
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
                if self.report_lost_commits(id, &parts, moved_realms, report).await? {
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

    /// Returns whether the attempt `id` has, or may have, a commit that the ledger lacks.
    async fn report_lost_commits(
        &self,
        id: VolumeId,
        parts: &BTreeSet<Part>,
        moved_realms: &BTreeMap<RealmId, u64>,
        report: &mut ArchiveReport,
    ) -> Result<bool> {
        if !parts.contains(&Part::Commits) {
            return Ok(false);
        }
        let object = self.archive.objects.read_object(&id.get_name(Part::Commits)).await?;
        let Some(blocks) = decode_last_summaries(&object) else { return Ok(true) };
        let mut has_lost_commits = false;
        for (BlockDescriptor { realm, numbers, .. }, summary) in blocks {
            let last_number = numbers.end - 1;
            let summary_in_log = self.find_summary(realm, last_number).await?;
            let is_moved = moved_realms.get(&realm).is_some_and(|number| *number >= last_number);
            if summary_in_log.map_or(!is_moved, |other| other != summary) {
                let [first, last] =
                    report.lost_commits.entry(realm).or_insert([numbers.start, last_number]);
                (*first, *last) = (numbers.start.min(*first), last_number.max(*last));
                has_lost_commits = true;
            }
        }
        Ok(has_lost_commits)
    }

    /// Returns the summary of commit `number` in the station's log.
    pub async fn find_summary(&self, realm: RealmId, number: u64) -> Result<Option<CommitSummary>> {
        if number < self.governed.count_remote_commits(&realm) {
            let commits = self.archive.begin_session()?.read_commits(realm, number).await?;
            return Ok(commits
                .iter()
                .find(|commit| commit.number == number)
                .map(|commit| commit.summary));
        }
        let mut summary = None;
        self.governed.visit_commits(&realm, number, |commit| {
            summary = Some(commit.summary);
            false
        })?;
        Ok(summary)
    }
}

/// Returns each block of a commits `object` with the summary of its last commit, whose state digest
/// covers all before it. Returns `None` if the object is damaged.
fn decode_last_summaries(object: &Bytes) -> Option<Vec<(BlockDescriptor, CommitSummary)>> {
    let volume = Volume { is_key_unknown: true, ..Volume::default() };
    let decode_from = |offset: u64| {
        BlockDescriptor::decode_list(&volume, offset, object.get(offset as usize..)?).ok()
    };
    let last_block = decode_from((object.len() as u64).checked_sub(DESCRIPTOR_BYTES)?)?.pop()?;
    let decode_block = |mut block: BlockDescriptor| {
        let range = &block.ranges[Part::Commits as usize];
        let bytes = object.slice_ref(object.get(range.start as usize..range.end as usize)?);
        // The decoder reserves memory by this count, and adds to the offsets of the bodies.
        let count = block.numbers.end.checked_sub(block.numbers.start)?;
        (count <= bytes.len() as u64).then_some(())?;
        block.ranges[Part::Messages as usize..].fill(0..0);
        let bytes = [Some(bytes), None, None];
        let commits = block.decode_commits(&volume, &bytes, &BodyStatus::Gone, |_, _| ()).ok()?;
        Some((block, commits.last()?.summary))
    };
    let blocks = decode_from(last_block.ranges[Part::Commits as usize].end)?;
    (!blocks.is_empty()).then_some(())?;
    blocks.into_iter().map(decode_block).collect()
}
