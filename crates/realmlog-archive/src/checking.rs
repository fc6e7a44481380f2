//! Checks of the archive against the catalog: a quick one of new volumes by every node, and a
//! full one for the operator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_ledger::{BodyStatus, PrefixMark, RemoteCommit};
use realmlog_protocol::{KeyEpoch, RealmId};
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Session};
use crate::block::{BlockBytes, BlockDescriptor, BodyRange};
use crate::error::{ArchiveError, Result};
use crate::volume::{Part, TAG_BYTES, Volume};

/// Without new volumes, the newest one is checked this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
const DAMAGE_RECHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Covers the difference between a node's clock and station time.
const MAX_CLOCK_OFFSET_MS: u64 = 3_600_000;
const MAX_CONCURRENT_CHECKS: usize = 4;
const MAX_REPORTED_ERRORS: usize = 100;
/// A replacement fails if the leader writes in the same volume meanwhile.
const MAX_ERASURE_RETRIES: usize = 2;

/// A block that has passed all checks.
pub(crate) struct VerifiedBlock {
    pub descriptor: BlockDescriptor,
    pub bytes: BlockBytes,
    pub commits: Vec<RemoteCommit>,
    /// Those that are present in `commits`, in order.
    pub bodies: Vec<BodyRange>,
}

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
    /// The objects from which the verification has erased redacted, expired or transferred bodies.
    #[serde(default)]
    pub erased_object_count: u64,
    /// Why an unlisted volume still holds such a body.
    #[serde(default)]
    pub erasure_error: Option<String>,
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
    /// Lets the ledger release what the catalog lists, if this node's location is the archive. Call it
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

    /// Makes this node report `error` until [`Self::recheck_damaged_volume`] finds volume `number` intact.
    pub(crate) fn record_damage(&self, number: u64, error: &ArchiveError) {
        let mut volumes = self.damaged_volumes.lock();
        if volumes.is_empty() {
            tracing::warn!(%error, "a volume of the archive is damaged");
        }
        if volumes.len() < MAX_REPORTED_ERRORS {
            volumes.entry(number).or_insert_with(|| (Instant::now(), error.to_string()));
        }
    }

    /// Verifies one of the volumes in which this node has met damage, which also rebuilds its index.
    pub async fn recheck_damaged_volume(self: &Arc<Self>) {
        let next =
            self.damaged_volumes.lock().iter().map(|(number, (time, _))| (*time, *number)).min();
        let Some((_, number)) = next.filter(|(time, _)| *time <= Instant::now()) else { return };
        let verify = async move |session: Session| {
            session.verify_volume(&session.read_volume(number)?, |_| Ok(())).await
        };
        if let Err(error) = self.run_job(verify).await {
            let entry = (Instant::now() + DAMAGE_RECHECK_INTERVAL, error.to_string());
            self.damaged_volumes.lock().insert(number, entry);
        }
    }

    /// Reads and verifies every object, and erases the bodies that are overdue. With `removes_unlisted`, it then deletes the objects that
    /// the catalog does not list, if no volume is damaged and they are not being written now.
    /// `key_epoch` is the one that the station has committed. `moved_realms` has the last known
    /// commit number of each realm that another station governs.
    pub async fn verify_volumes(
        self: &Arc<Self>,
        key_epoch: KeyEpoch,
        removes_unlisted: bool,
        moved_realms: BTreeMap<RealmId, u64>,
    ) -> Result<ArchiveReport> {
        self.run_verification(key_epoch, removes_unlisted, false, moved_realms).await
    }

    /// Like [`Self::verify_volumes`], but only counts the objects with overdue erasures.
    pub async fn verify_volumes_read_only(
        self: &Arc<Self>,
        key_epoch: KeyEpoch,
        moved_realms: BTreeMap<RealmId, u64>,
    ) -> Result<ArchiveReport> {
        self.run_verification(key_epoch, false, true, moved_realms).await
    }

    async fn run_verification(
        self: &Arc<Self>,
        key_epoch: KeyEpoch,
        removes_unlisted: bool,
        is_read_only: bool,
        moved_realms: BTreeMap<RealmId, u64>,
    ) -> Result<ArchiveReport> {
        self.run_job(async move |session| {
            let mut report = ArchiveReport {
                volume_count: session.catalog.volume_count,
                ..ArchiveReport::default()
            };
            let start_mark = session.governed.mark_remote_prefixes();
            for number in 0..report.volume_count {
                let volume = session.read_volume(number)?;
                let verify =
                    || session.verify_erasures(&volume, &moved_realms, &start_mark, is_read_only);
                let mut result = verify().await;
                for _ in 0..MAX_ERASURE_RETRIES {
                    if matches!(result, Err(ArchiveError::Unreachable(_))) {
                        result = verify().await;
                    }
                }
                match result {
                    Ok((event_count, erased_object_count)) => {
                        report.event_count += event_count;
                        report.erased_object_count += erased_object_count;
                    }
                    Err(error @ (ArchiveError::Damaged { .. } | ArchiveError::Unreachable(_))) => {
                        let error = session.isolate_failure(error).await?;
                        session.archive.release_check.forget_results();
                        report.damaged_volume_count += 1;
                        report.errors.extend(
                            (report.errors.len() < MAX_REPORTED_ERRORS).then(|| error.to_string()),
                        );
                    }
                    Err(error) => return Err(error),
                }
            }
            // A restored object may have replaced a tombstone that the catalog does not record.
            *session.archive.expiry_queue.lock() = Default::default();
            let is_removed = removes_unlisted && report.damaged_volume_count == 0;
            let visit =
                session.visit_unlisted_objects(key_epoch, is_removed, &moved_realms, &mut report);
            match visit.await {
                // A damaged volume can also fail the listing of its group.
                Err(error) if report.damaged_volume_count > 0 => {
                    report.errors.push(error.to_string())
                }
                result => result?,
            }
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
        session.check_location().await?;
        // A release verifies the volumes of its own commits, so damage in others does not hold it up.
        let checks = stream::iter(numbers).map(async |number| {
            if let Err(error) = session.check_lengths(&session.read_volume(number)?).await {
                self.archive.record_damage(number, &session.isolate_failure(error).await?);
            }
            Result::<_>::Ok(())
        });
        checks.buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect::<()>().await?;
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

    async fn check_lengths(&self, volume: &Volume) -> Result<()> {
        let has_object =
            |part: &Part| volume.lengths[*part as usize] > 0 && !self.is_expired(volume, *part);
        let check_length = async |part: Part| {
            let (name, expected) = (volume.get_name(part), volume.lengths[part as usize]);
            let result = match self.archive.objects.read_length(&name).await? {
                length if length == expected => Ok(()),
                length => Err(ArchiveError::damaged(
                    &name,
                    format!("has {length} bytes, expected {expected}"),
                )),
            };
            self.accept_tombstone(volume, part, result).await
        };
        try_join_all(Part::ALL.into_iter().filter(has_object).map(check_length)).await.map(drop)
    }

    /// Calls `visit` with each block. Rebuilds a damaged index, and records other damage.
    pub async fn verify_volume(
        &self,
        volume: &Volume,
        visit: impl FnMut(VerifiedBlock) -> Result<()>,
    ) -> Result<()> {
        let verify = async {
            // Lookups in other volumes need the index, whatever else is damaged.
            self.repair_run(volume, &self.catalog.index_seed).await?;
            self.repair_manifest(volume.id).await?;
            self.check_lengths(volume).await?;
            self.verify_blocks(volume, None, visit).await
        };
        let result = verify.await;
        match &result {
            Ok(()) => drop(self.archive.damaged_volumes.lock().remove(&volume.id.number)),
            Err(error) if !error.is_transient() => {
                self.archive.record_damage(volume.id.number, error)
            }
            Err(_) => {}
        }
        result
    }

    /// Calls `visit` with each block. `own_copy` is verified instead of that object in the store.
    pub async fn verify_blocks(
        &self,
        volume: &Volume,
        own_copy: Option<(Part, &[u8])>,
        mut visit: impl FnMut(VerifiedBlock) -> Result<()>,
    ) -> Result<()> {
        let mut objects = BlockBytes::default();
        for part in Part::OF_BLOCKS {
            objects[part as usize] = match own_copy {
                Some((own_part, bytes)) if own_part == part => Some(Bytes::copy_from_slice(bytes)),
                _ => self.read_part(volume, part).await?,
            };
        }
        for descriptor in BlockDescriptor::decode_all(volume, &objects)? {
            let (bytes, mut bodies) = (descriptor.select_bytes(&objects), Vec::new());
            let commits =
                descriptor.decode_commits(volume, &bytes, &BodyStatus::Gone, |_, body| {
                    bodies.push(body)
                })?;
            visit(VerifiedBlock { descriptor, bytes, commits, bodies })?;
        }
        Ok(())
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
