//! Compares an unlisted volume with the station's log. It is deleted only if the log has all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use realmlog_core::CommitSummary;
use realmlog_ledger::{BodyStatus, RemoteCommit};
use realmlog_protocol::{EvidenceId, RealmId};

use crate::archive::Session;
use crate::block::{
    BlockBytes, BlockDescriptor, DESCRIPTOR_BYTES, is_body_missing, select_body_part,
};
use crate::checking::ArchiveReport;
use crate::error::{ArchiveError, Result};
use crate::manifest::Manifest;
use crate::volume::{Part, Volume, VolumeId};

impl Session {
    /// Returns whether the attempt `id` has, or may have, a commit or a revocation that the ledger lacks.
    pub async fn report_lost_data(
        &self,
        id: VolumeId,
        parts: &BTreeSet<Part>,
        moved_realms: &BTreeMap<RealmId, u64>,
        report: &mut ArchiveReport,
    ) -> Result<bool> {
        if self.report_lost_commits(id, parts, moved_realms, report).await? {
            return Ok(true);
        }
        let manifest = self.find_manifest(id, parts).await?;
        manifest.map_or(Ok(false), |manifest| self.has_lost_revocation(&manifest))
    }

    /// Returns `None` unless the attempt `id` has a manifest that the organization has signed.
    pub async fn find_manifest(
        &self,
        id: VolumeId,
        parts: &BTreeSet<Part>,
    ) -> Result<Option<Manifest>> {
        if !parts.contains(&Part::Manifest) {
            return Ok(None);
        }
        match self.read_manifest(id).await {
            Err(ArchiveError::Damaged { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns whether the ledger lacks the last revocation that `manifest` covers.
    pub fn has_lost_revocation(&self, manifest: &Manifest) -> Result<bool> {
        let id = manifest.checkpoint.revocation_hash;
        Ok(id != EvidenceId::ZERO && !self.governed.has_evidence(&id)?)
    }

    /// Returns whether the attempt `id` has a body that the log lacks, and that is neither redacted nor
    /// expired. A recovery that skips the archive gets commits from members outside their circles.
    pub async fn has_lost_body(&self, id: VolumeId, parts: &BTreeSet<Part>) -> Result<bool> {
        let mut objects = BlockBytes::default();
        for part in Part::OF_BLOCKS.into_iter().filter(|part| parts.contains(part)) {
            objects[part as usize] =
                Some(self.archive.objects.read_object(&id.get_name(part)).await?);
        }
        let blocks = objects[Part::Commits as usize].as_ref().and_then(decode_last_summaries);
        let volume = Volume { id, is_key_unknown: true, ..Volume::default() };
        let expiry_time = self.compute_expiry_time()?;
        for (block, _) in blocks.into_iter().flatten() {
            let (copies, _) = block.salvage_commits(&volume, &block.select_bytes(&objects))?;
            let commits = self.read_log_commits(block.realm, block.numbers.clone()).await?;
            for (copy, commit) in copies.iter().zip(&commits) {
                let is_expired = commit.summary.timestamp < expiry_time;
                for ((_, body), entry) in copy.entries.iter().zip(&commit.entries) {
                    let event = &entry.0.event;
                    if body.get_present().is_some()
                        && is_body_missing(entry)
                        && !(is_expired && select_body_part(event) == Part::Messages)
                        && !self.governed.is_redacted(&block.realm, event)?
                    {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Returns the first of the commits `numbers`, as far as the station's log has them.
    async fn read_log_commits(
        &self,
        realm: RealmId,
        mut numbers: Range<u64>,
    ) -> Result<Vec<RemoteCommit>> {
        let mut commits = Vec::new();
        while numbers.start < numbers.end.min(self.governed.count_remote_commits(&realm)) {
            let block = self.archive.begin_session()?.read_commits(realm, numbers.start).await?;
            commits.extend(block.into_iter().filter(|commit| numbers.contains(&commit.number)));
            numbers.start = commits.last().map_or(numbers.end, |last| last.number + 1);
        }
        if !numbers.is_empty() {
            self.governed.visit_commits(&realm, numbers.start, |commit| {
                let has_next = commit.number + 1 < numbers.end;
                commits.push(commit);
                has_next
            })?;
        }
        Ok(commits)
    }

    /// Returns whether the attempt `id` has, or may have, a commit that the ledger lacks.
    pub async fn report_lost_commits(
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
        let commits = self.read_log_commits(realm, number..number.saturating_add(1)).await?;
        Ok(commits.first().map(|commit| commit.summary))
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
    let decode_block = |block: BlockDescriptor| {
        let range = &block.ranges[Part::Commits as usize];
        let bytes = object.slice_ref(object.get(range.start as usize..range.end as usize)?);
        // The decoder reserves memory by this count, and adds to the offsets of the bodies.
        let count = block.numbers.end.checked_sub(block.numbers.start)?;
        (count <= bytes.len() as u64).then_some(())?;
        let is_range_valid = |range: &Range<u64>| range.start <= u64::from(u32::MAX);
        block.ranges.iter().all(is_range_valid).then_some(())?;
        let bytes = [Some(bytes), None, None];
        let commits = block.decode_commits(&volume, &bytes, &BodyStatus::Gone, |_, _| ()).ok()?;
        Some((block, commits.last()?.summary))
    };
    let blocks = decode_from(last_block.ranges[Part::Commits as usize].end)?;
    (!blocks.is_empty()).then_some(())?;
    blocks.into_iter().map(decode_block).collect()
}
