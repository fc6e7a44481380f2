//! Removing bodies from the archive: redacted ones, those of dropped realms, and expired messages.
//!
//! An object is replaced under its own name and keeps its offsets, so no catalog changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use realmlog_ledger::{BodyStatus, RemoteKey};
use realmlog_protocol::{Action, CircleId, Event, MessageReference, RealmId, Timestamp};

use crate::archive::Session;
use crate::block::{BlockDescriptor, BodyRange, erase_body};
use crate::catalog::{CatalogUpdate, Sweep, count_finished_closed_redactions};
use crate::error::{ArchiveError, Result};
use crate::index::IndexKey;
use crate::reading::ExtentKey;
use crate::volume::{Part, Volume};

const MAX_CONCURRENT_LOOKUPS: usize = 4;
const MAX_CLOSED_REDACTIONS_PER_READ: usize = 4096;
const MAX_EXPIRED_VOLUMES_PER_UPDATE: u64 = 256;

/// The extents to search for bodies, each with its realm and the commits that matter.
type Targets = BTreeMap<(ExtentKey, RealmId), Vec<Range<u64>>>;

/// A step of erasure that is independent of the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ErasureTask {
    /// The redactions in the volume of this number.
    Deferred(u64),
    Sweep(Sweep),
    ClosedRealm(RealmId),
}

/// Remembers the first damage, so that an erasure goes on in the intact volumes.
#[derive(Default)]
struct FirstDamage(Option<ArchiveError>);

impl FirstDamage {
    fn tolerate<T: Default>(&mut self, result: Result<T>) -> Result<T> {
        match result {
            Err(error @ ArchiveError::Damaged { .. }) => {
                self.0.get_or_insert(error);
                Ok(T::default())
            }
            result => result,
        }
    }

    fn into_result(self) -> Result<()> {
        self.0.map_or(Ok(()), Err)
    }
}

/// What a `message.redact` names.
#[derive(Clone, Copy)]
pub(crate) struct Redaction {
    realm: RealmId,
    circle: CircleId,
    message: MessageReference,
}

impl Redaction {
    pub fn from_event(event: &Event) -> Option<Self> {
        let Action::MessageRedact(message) = event.action else { return None };
        Some(Self { realm: event.realm, circle: event.circle, message })
    }
}

impl Session {
    pub fn list_erasure_tasks(&self) -> Vec<ErasureTask> {
        let mut closed_lists = self.governed.list_closed_redactions();
        closed_lists.retain(|list| {
            count_finished_closed_redactions(&self.governed, &list.realm) < list.count
                && self.governed.count_remote_commits(&list.realm) > 0
        });
        let sweeps = self.catalog.sweeps.iter().copied().map(ErasureTask::Sweep);
        let deferred = self.catalog.deferred_erasures.iter().copied().map(ErasureTask::Deferred);
        let closed_realms = closed_lists.iter().map(|list| ErasureTask::ClosedRealm(list.realm));
        sweeps.chain(closed_realms).chain(deferred).collect()
    }

    /// Erases all that it can, also if it then reports damage.
    pub async fn run_erasure_task(&self, task: ErasureTask) -> Result<CatalogUpdate> {
        match task {
            ErasureTask::Deferred(number) => self.repeat_redactions(number).await,
            ErasureTask::Sweep(sweep) => self.sweep_realm(sweep).await,
            ErasureTask::ClosedRealm(realm) => self.erase_in_closed_realm(realm).await,
        }
    }

    /// Erases every archived copy of the bodies that `redactions`, which the ledger has applied, cover.
    pub async fn erase_messages(&self, redactions: &[Redaction]) -> Result<()> {
        let (mut damage, mut targets) = (FirstDamage::default(), Targets::new());
        let find_extents = async |redaction: Redaction| {
            let mut extents = Vec::new();
            for (realm, number) in self.find_message(redaction).await? {
                let numbers = number..number + 1;
                let keys =
                    self.find_all_extents(&realm, &numbers, self.catalog.volume_count).await?;
                extents.extend(keys.into_iter().map(|key| ((key, realm), numbers.clone())));
            }
            Ok(extents)
        };
        let lookups = stream::iter(redactions.iter().copied()).map(find_extents);
        let mut lookups = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some(extents) = lookups.next().await {
            for (key, numbers) in damage.tolerate(extents)? {
                targets.entry(key).or_default().push(numbers);
            }
        }
        let is_redacted =
            |realm: &RealmId, event: &Event| Ok(self.governed.is_redacted(realm, event)?);
        self.erase_targets(targets, is_redacted).await?;
        damage.into_result()
    }

    async fn repeat_redactions(&self, number: u64) -> Result<CatalogUpdate> {
        let (volume, mut redactions) = (self.read_volume(number)?, Vec::new());
        let objects = [self.read_part(&volume, Part::Commits).await?, None, None];
        for block in BlockDescriptor::decode_all(&volume, &objects)? {
            // The sweep of a dropped realm covers its redactions.
            if self.governed.count_remote_commits(&block.realm) > 0 {
                let bytes = block.select_bytes(&objects);
                let commits =
                    block.decode_commits(&volume, &bytes, &BodyStatus::Gone, |_, _| ())?;
                let entries = commits.iter().flat_map(|commit| &commit.entries);
                redactions
                    .extend(entries.filter_map(|(entry, _)| Redaction::from_event(&entry.event)));
            }
        }
        self.erase_messages(&redactions).await?;
        Ok(CatalogUpdate::FinishDeferredErasure(number))
    }

    /// Lists the archived commits that may hold the post or an edit of `message`.
    async fn find_message(
        &self,
        Redaction { realm, circle, message }: Redaction,
    ) -> Result<Vec<(RealmId, u64)>> {
        let archived_count = self.governed.count_remote_commits(&realm);
        // Every event of a message follows the basis of its post.
        let basis = self.governed.find_local_basis(&realm, &message.post)?;
        let mut commits = Vec::new();
        if basis.map_or(0, |basis| basis.commit_number + 1) < archived_count {
            let message_id = message.compute_message_id(realm, circle);
            for key in [RemoteKey::Event(message.post), RemoteKey::Message(message_id)] {
                let numbers = self
                    .find_values(&realm, IndexKey::Commit(key), self.catalog.volume_count)
                    .await?;
                commits.extend(
                    numbers
                        .into_iter()
                        .filter(|number| *number < archived_count)
                        .map(|number| (realm, number)),
                );
            }
        }
        Ok(commits)
    }

    /// Carries out the new redactions of a closed realm, which are in no commit.
    async fn erase_in_closed_realm(&self, realm: RealmId) -> Result<CatalogUpdate> {
        let (mut count, mut damage) =
            (count_finished_closed_redactions(&self.governed, &realm), FirstDamage::default());
        loop {
            let entries = self.governed.read_closed_redactions(
                &realm,
                count,
                MAX_CLOSED_REDACTIONS_PER_READ,
            )?;
            if entries.is_empty() {
                return damage
                    .into_result()
                    .map(|()| CatalogUpdate::FinishClosedRedactions { realm, count });
            }
            let redactions = entries.iter().filter_map(|entry| Redaction::from_event(&entry.event));
            damage.tolerate(self.erase_messages(&Vec::from_iter(redactions)).await)?;
            count += entries.len() as u64;
        }
    }

    /// Erases every body of `sweep`.
    async fn sweep_realm(&self, sweep: Sweep) -> Result<CatalogUpdate> {
        let numbers = 0..sweep.commit_count;
        let keys = self.find_all_extents(&sweep.realm, &numbers, sweep.volume_count).await?;
        let targets = keys.into_iter().map(|key| ((key, sweep.realm), vec![numbers.clone()]));
        self.erase_targets(targets.collect(), |_, _| Ok(true)).await?;
        Ok(CatalogUpdate::FinishSweep(sweep))
    }

    /// Erases the bodies in `targets` for which `is_selected` holds, with one write per object.
    async fn erase_targets(
        &self,
        targets: Targets,
        is_selected: impl Fn(&RealmId, &Event) -> Result<bool>,
    ) -> Result<()> {
        let (targets, mut damage) = (Vec::from_iter(targets), FirstDamage::default());
        for targets in targets.chunk_by(|((left, _), _), ((right, _), _)| left.0 == right.0) {
            let erase_in_volume = async {
                let ((((number, _), _), _), mut bodies) =
                    (&targets[0], BTreeMap::<_, BTreeSet<_>>::new());
                let volume = self.read_volume(*number)?;
                for ((key, realm), ranges) in targets {
                    let mut blocks = self.read_extent(realm, *key).await?.blocks;
                    blocks.retain(|block| ranges.iter().any(|numbers| block.overlaps(numbers)));
                    for block in blocks {
                        let (bytes, mut candidates) =
                            (self.read_block(&volume, &block).await?, Vec::new());
                        block.decode_commits(
                            &volume,
                            &bytes,
                            &BodyStatus::Gone,
                            |event, body| candidates.push((is_selected(realm, event), body)),
                        )?;
                        for (is_selected, BodyRange { part, offsets }) in candidates {
                            if is_selected? {
                                bodies
                                    .entry(part)
                                    .or_default()
                                    .insert((offsets.start, offsets.end));
                            }
                        }
                    }
                }
                for (part, offsets) in bodies {
                    self.erase_bodies(&volume, part, offsets).await?;
                }
                Ok(())
            };
            damage.tolerate(erase_in_volume.await)?;
        }
        damage.into_result()
    }

    async fn erase_bodies(
        &self,
        volume: &Volume,
        part: Part,
        offsets: BTreeSet<(u64, u64)>,
    ) -> Result<()> {
        let (name, objects) = (volume.get_name(part), &self.archive.objects);
        let mut edit = objects.begin_edit(&name).await?;
        for (start, end) in offsets {
            erase_body(volume, part, start..end, &mut edit.bytes)?;
        }
        // The read may have been faulty, and the write replaces the only copy.
        if edit.bytes.len() as u64 != volume.lengths[part as usize] {
            return Err(volume.describe_damage(part, edit.bytes.len() as u64));
        }
        self.verify_blocks(volume, Some((part, &edit.bytes))).await?;
        objects.finish_edit(&name, edit).await
    }

    /// Returns the commit time before which messages were past retention when the last volume was written.
    pub fn compute_expiry_time(&self) -> Result<Timestamp> {
        let time = self.read_last_volume()?.map_or(0, |last| last.write_time);
        let retention = self.archive.options.message_retention;
        Ok(retention.map_or(0, |age| u128::from(time).saturating_sub(age.as_millis()) as Timestamp))
    }

    /// Deletes the message bodies of the oldest volumes that are past retention at `time`.
    pub async fn expire_messages(&self, time: Timestamp) -> Result<Option<CatalogUpdate>> {
        let Some(retention) = self.archive.options.message_retention else { return Ok(None) };
        let first_number = self.catalog.expired_volume_count;
        let (mut numbers, mut byte_count) = (first_number..first_number, 0);
        while numbers.end
            < self.catalog.volume_count.min(first_number + MAX_EXPIRED_VOLUMES_PER_UPDATE)
        {
            let volume = self.read_volume(numbers.end)?;
            if u128::from(time.saturating_sub(volume.cutoff_time)) < retention.as_millis() {
                break;
            }
            let (name, length) =
                (volume.get_name(Part::Messages), volume.lengths[Part::Messages as usize]);
            if length > 0 {
                let tombstone = volume.compute_tombstone().to_vec();
                self.archive.objects.replace_object(&name, tombstone).await?;
            }
            byte_count += length;
            numbers.end += 1;
        }
        Ok((!numbers.is_empty()).then_some(CatalogUpdate::ExpireMessages { numbers, byte_count }))
    }
}
