//! Objects that the catalog does not list. After a restore they can hold the only copy of commits.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use realmlog_core::CommitSummary;
use realmlog_ledger::BodyStatus;
use realmlog_protocol::{KeyEpoch, RealmId};

use crate::archive::Session;
use crate::block::{BlockDescriptor, DESCRIPTOR_BYTES};
use crate::checking::ArchiveReport;
use crate::error::Result;
use crate::volume::{Part, VOLUMES_PER_GROUP, Volume};

impl Session {
    /// Reports the unlisted objects of earlier key epochs, and those of listed numbers in
    /// `key_epoch`. The catalog can gain none of them later.
    pub async fn visit_unlisted_objects(
        &self,
        key_epoch: KeyEpoch,
        is_removed: bool,
        moved_realms: &BTreeMap<RealmId, u64>,
        report: &mut ArchiveReport,
    ) -> Result<()> {
        let (volume_count, objects) = (self.catalog.volume_count, &self.archive.objects);
        for first_number in (0..).step_by(VOLUMES_PER_GROUP as usize) {
            let names = objects.list_objects(&Volume::format_group_name(first_number)).await?;
            if names.is_empty() && first_number >= volume_count {
                break;
            }
            let mut listed_names = HashSet::new();
            for number in first_number..volume_count.min(first_number + VOLUMES_PER_GROUP) {
                let volume = self.read_volume(number)?;
                listed_names.extend(Part::ALL.map(|part| volume.get_name(part)));
            }
            let is_final = |(number, epoch)| {
                epoch < key_epoch || (epoch == key_epoch && number < volume_count)
            };
            let mut volumes = BTreeMap::<_, Vec<_>>::new();
            for name in names.iter().filter(|name| !listed_names.contains(*name)) {
                if Volume::parse_name(name).is_some_and(is_final) {
                    volumes
                        .entry(name.rsplit_once('.').map(|(stem, _)| stem))
                        .or_default()
                        .push(name);
                }
            }
            for names in volumes.into_values() {
                let commits_name = names.iter().find(|name| name.ends_with(".commits"));
                if let Some(name) = commits_name
                    && self.report_lost_commits(name, moved_realms, report).await?
                {
                    report.preserved_object_count += names.len() as u64;
                    continue;
                }
                report.unlisted_object_count += names.len() as u64;
                for name in names.into_iter().filter(|_| is_removed) {
                    objects.delete_object(name).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the object `name` has, or may have, a commit that the ledger lacks.
    async fn report_lost_commits(
        &self,
        name: &str,
        moved_realms: &BTreeMap<RealmId, u64>,
        report: &mut ArchiveReport,
    ) -> Result<bool> {
        let object = self.archive.objects.read_object(name).await?;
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

    async fn find_summary(&self, realm: RealmId, number: u64) -> Result<Option<CommitSummary>> {
        let Some(log) = self.governed.get_log_id(&realm) else { return Ok(None) };
        if number < self.governed.count_remote_commits(&realm) {
            let commits = self.archive.begin_session()?.read_commits(log, realm, number).await?;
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
    let volume = Volume { is_key_unknown: true, ..Volume::new(0, KeyEpoch::default(), 0, 0) };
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
