//! Checks of the archive against the catalog: a quick one of new volumes by every node, and a
//! full one for the operator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_ledger::{BodyStatus, PrefixMark};
use realmlog_protocol::{KeyEpoch, RealmId};
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Session};
use crate::block::{BlockBytes, BlockDescriptor};
use crate::error::{ArchiveError, Result};
use crate::volume::{Part, TAG_BYTES, Volume};

/// Without new volumes, the newest one is checked this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Covers the difference between a node's clock and station time.
const MAX_CLOCK_OFFSET_MS: u64 = 3_600_000;
const MAX_CONCURRENT_CHECKS: usize = 4;
const MAX_REPORTED_ERRORS: usize = 100;

#[derive(Default)]
pub(crate) struct CheckProgress {
    /// Of the last successful check: its start, its time and the volumes that it covered.
    last_success: Option<(PrefixMark, Instant, u64)>,
    pub error: Option<String>,
}

/// The result of [`Archive::verify_volumes`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// The volumes that were read.
    pub volume_count: u64,
    /// The events in the intact ones.
    pub event_count: u64,
    /// The number of damaged volumes.
    pub damaged_volume_count: u64,
    /// What is wrong with the first of them.
    pub errors: Vec<String>,
    /// Objects that the catalog does not list, such as those that a recovery could not adopt, and
    /// that hold no commit which the station lacks.
    pub unlisted_object_count: u64,
    /// The other unlisted objects. They are never removed.
    pub preserved_object_count: u64,
    /// Per realm, the first and the last commit of the unlisted blocks that the station's log lacks.
    pub lost_commits: BTreeMap<RealmId, [u64; 2]>,
}

impl Archive {
    /// Lets the ledger release what the catalog lists, if this node finds all those objects. Call it
    /// often: it makes requests only for new volumes, and every few seconds. Returns whether it did.
    pub async fn confirm_volumes(self: &Arc<Self>) -> bool {
        self.read_ahead.lock().evict_fetches();
        let result = self.run_job(async |session| session.confirm_volumes().await).await;
        let error = result.err().map(|error| error.to_string());
        let previous_error =
            std::mem::replace(&mut self.check_progress.lock().error, error.clone());
        if let (None, Some(error)) = (previous_error, &error) {
            tracing::warn!(error, "this node releases nothing until it can read the archive");
        }
        error.is_none()
    }

    /// Reads and verifies every object. With `removes_unlisted`, it then deletes the objects that
    /// the catalog does not list, if no volume is damaged and they are not being written now.
    /// `key_epoch` is the one that the station has committed. `moved_realms` has the last known
    /// commit number of each realm that another station governs.
    pub async fn verify_volumes(
        self: &Arc<Self>,
        key_epoch: KeyEpoch,
        removes_unlisted: bool,
        moved_realms: BTreeMap<RealmId, u64>,
    ) -> Result<ArchiveReport> {
        self.run_job(async move |session| {
            let mut report = ArchiveReport {
                volume_count: session.catalog.volume_count,
                ..ArchiveReport::default()
            };
            for number in 0..report.volume_count {
                match session.verify_volume(&session.read_volume(number)?).await {
                    Ok(event_count) => report.event_count += event_count,
                    Err(error @ ArchiveError::Damaged { .. }) => {
                        session.archive.release_check.forget_results();
                        report.damaged_volume_count += 1;
                        report.errors.extend(
                            (report.errors.len() < MAX_REPORTED_ERRORS).then(|| error.to_string()),
                        );
                    }
                    Err(error) => return Err(error),
                }
            }
            let is_removed = removes_unlisted && report.damaged_volume_count == 0;
            session
                .visit_unlisted_objects(key_epoch, is_removed, &moved_realms, &mut report)
                .await?;
            Ok(report)
        })
        .await
    }
}

impl Session {
    async fn confirm_volumes(&self) -> Result<()> {
        let mark = self.governed.mark_remote_prefixes();
        let session = self.archive.begin_session()?;
        let volume_count = session.catalog.volume_count;
        let last_success = self.archive.check_progress.lock().last_success;
        let first_number = match last_success.filter(|(last_mark, ..)| mark.continues(last_mark)) {
            Some((_, time, count))
                if count == volume_count && time.elapsed() < RECHECK_INTERVAL =>
            {
                self.governed.confirm_remote_prefixes(mark);
                return Ok(());
            }
            Some((.., count)) => count,
            None => session.find_first_unreleased_volume()?,
        };
        let numbers = first_number.min(volume_count.saturating_sub(1))..volume_count;
        let checks = stream::iter(numbers).map(|number| session.check_lengths(number));
        checks.buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect::<()>().await?;
        if volume_count == 0 {
            self.archive.objects.check_access().await?;
        }
        self.archive.check_progress.lock().last_success =
            Some((mark, Instant::now(), volume_count));
        self.governed.confirm_remote_prefixes(mark);
        Ok(())
    }

    /// A volume that was written before a span began holds nothing of it.
    fn find_first_unreleased_volume(&self) -> Result<u64> {
        let min_time = self.governed.get_released_time().saturating_sub(MAX_CLOCK_OFFSET_MS);
        let mut numbers = 0..self.catalog.volume_count;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match self.read_volume(middle)?.write_time < min_time {
                true => numbers.start = middle + 1,
                false => numbers.end = middle,
            }
        }
        Ok(numbers.start)
    }

    fn list_parts(&self, volume: &Volume) -> impl Iterator<Item = Part> {
        let has_object =
            |part: &Part| volume.lengths[*part as usize] > 0 && !self.is_expired(volume, *part);
        Part::ALL.into_iter().filter(has_object)
    }

    async fn check_lengths(&self, number: u64) -> Result<()> {
        let volume = self.read_volume(number)?;
        let check_length = async |part: Part| {
            let (name, expected) = (volume.get_name(part), volume.lengths[part as usize]);
            let result = match self.archive.objects.read_length(&name).await? {
                length if length == expected => Ok(()),
                length => Err(ArchiveError::damaged(
                    &name,
                    format!("has {length} bytes, expected {expected}"),
                )),
            };
            self.accept_tombstone(&volume, part, result).await
        };
        try_join_all(self.list_parts(&volume).map(check_length)).await.map(drop)
    }

    /// Returns the number of events.
    pub async fn verify_volume(&self, volume: &Volume) -> Result<u64> {
        self.check_lengths(volume.id.number).await?;
        self.read_manifest(volume.id).await?;
        let event_count = self.verify_blocks(volume, None).await?;
        self.verify_run(volume).await.map(|()| event_count)
    }

    /// Returns the number of events. `own_copy` is verified instead of that object in the store.
    pub async fn verify_blocks(
        &self,
        volume: &Volume,
        own_copy: Option<(Part, &[u8])>,
    ) -> Result<u64> {
        let mut objects = BlockBytes::default();
        for part in Part::OF_BLOCKS {
            objects[part as usize] = match own_copy {
                Some((own_part, bytes)) if own_part == part => Some(Bytes::copy_from_slice(bytes)),
                _ => self.read_part(volume, part).await?,
            };
        }
        let mut event_count = 0;
        for block in BlockDescriptor::decode_all(volume, &objects)? {
            let bytes = block.select_bytes(&objects);
            let commits = block.decode_commits(volume, &bytes, &BodyStatus::Gone, |_, _| ())?;
            event_count += commits.iter().map(|commit| commit.entries.len() as u64).sum::<u64>();
        }
        Ok(event_count)
    }

    /// Reads a whole object. Returns `None` for expired messages.
    pub async fn read_part(&self, volume: &Volume, part: Part) -> Result<Option<Bytes>> {
        if self.is_expired(volume, part) {
            return Ok(None);
        }
        if volume.lengths[part as usize] == 0 {
            return Ok(Some(Bytes::new()));
        }
        let bytes = self.archive.objects.read_object(&volume.get_name(part)).await?;
        let is_tombstone = match volume.is_key_unknown {
            true => bytes.len() == TAG_BYTES && volume.lengths[part as usize] != TAG_BYTES as u64,
            false => bytes == volume.compute_tombstone()[..],
        };
        Ok((part != Part::Messages || !is_tombstone).then_some(bytes))
    }
}
