//! Removing bodies from the archive: redacted ones and those of dropped realms.
//!
//! An object is replaced under its own name and keeps its offsets, so no catalog changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, stream};
use realmlog_ledger::{BodyStatus, PrefixMark, RemoteKey};
use realmlog_protocol::{Action, CircleId, Event, EventId, Identity, MessageReference, RealmId};

use crate::archive::Session;
use crate::block::{BlockDescriptor, BodyRange, erase_body};
use crate::catalog::{CatalogUpdate, Sweep, count_finished_closed_redactions};
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::index::IndexKey;
use crate::manifest::VolumeSigner;
use crate::reading::ExtentKey;
use crate::volume::{Part, Volume};

const MAX_CONCURRENT_LOOKUPS: usize = 4;
const MAX_CLOSED_REDACTIONS_PER_READ: usize = 4096;

/// The extents to search for bodies, each with its realm and the commits that matter.
type Targets = BTreeMap<(ExtentKey, RealmId), Vec<Range<u64>>>;

/// The start and the end of each body to erase in a volume.
type BodyOffsets = BTreeMap<Part, BTreeSet<(u64, u64)>>;

/// A step of erasure that is independent of the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ErasureTask {
    /// The redactions in the volume of this number.
    Deferred(u64),
    Sweep(Sweep),
    ClosedRealm(RealmId),
}

/// What a `message.redact` names.
#[derive(Clone, Copy)]
pub(crate) struct Redaction {
    realm: RealmId,
    circle: CircleId,
    message: MessageReference,
}

impl Redaction {
    /// Lists the redactions that may have taken effect with `event`.
    pub fn list_for_event(governed: &realmlog_ledger::Ledger, event: &Event) -> Result<Vec<Self>> {
        if let Action::MessageRedact(message) = event.action {
            return Ok(vec![Self { realm: event.realm, circle: event.circle, message }]);
        }
        let puts = governed.list_deferred_targets(event)?.into_iter();
        Ok(puts.map(|put| Self::from_event_id(event.realm, put)).collect())
    }

    /// Names event `post` without its edits, which only the circle and the author would find.
    fn from_event_id(realm: RealmId, post: EventId) -> Self {
        let author = Identity { organization: Default::default(), person: Default::default() };
        Self { realm, circle: CircleId::default(), message: MessageReference { author, post } }
    }
}

impl Session {
    /// Returns `error` as a value if it concerns single objects, and fails if the whole store does.
    pub async fn isolate_failure(&self, error: ArchiveError) -> Result<ArchiveError> {
        match error.is_transient() && self.archive.objects.check_access().await.is_err() {
            true => Err(error),
            false => Ok(error),
        }
    }

    /// Records a failure of single objects in `damage`.
    pub async fn tolerate_failure(&self, damage: &FirstDamage, result: Result<()>) -> Result<()> {
        if let Err(error) = result {
            damage.record_error(self.isolate_failure(error).await?);
        }
        Ok(())
    }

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
    pub async fn run_erasure_task(
        &self,
        task: ErasureTask,
        signer: &VolumeSigner,
    ) -> Result<CatalogUpdate> {
        match task {
            ErasureTask::Deferred(number) => self.repeat_redactions(number).await,
            ErasureTask::Sweep(sweep) => self.sweep_realm(sweep, signer).await,
            ErasureTask::ClosedRealm(realm) => self.erase_in_closed_realm(realm).await,
        }
    }

    /// Erases every archived copy of the bodies that `redactions`, which the ledger has applied, cover.
    pub async fn erase_messages(&self, redactions: &[Redaction]) -> Result<()> {
        let (damage, mut targets) = (FirstDamage::default(), Targets::new());
        let find_extents = async |redaction: Redaction| {
            let mut extents = Vec::new();
            for (realm, number) in self.find_message(redaction, &damage).await? {
                let numbers = number..number + 1;
                let keys = self
                    .find_all_extents(&realm, &numbers, self.catalog.volume_count, &damage)
                    .await?;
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
        drop(lookups);
        let is_redacted =
            |realm: &RealmId, event: &Event| Ok(self.governed.is_redacted(realm, event)?);
        self.erase_targets(targets, is_redacted).await?;
        damage.into_result()
    }

    /// Erases the bodies that version 0.1 failed to redact, and that the ledger has redacted since.
    pub async fn erase_legacy_bodies(&self) -> Result<()> {
        let erasures = self.governed.list_legacy_erasures().into_iter();
        let redactions =
            Vec::from_iter(erasures.map(|(realm, post)| Redaction::from_event_id(realm, post)));
        self.erase_messages(&redactions).await?;
        redactions.iter().for_each(|it| self.governed.finish_legacy_erasure(it.message.post));
        Ok(())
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
                for (entry, _) in entries {
                    redactions.extend(Redaction::list_for_event(&self.governed, &entry.event)?);
                }
            }
        }
        self.erase_messages(&redactions).await?;
        Ok(CatalogUpdate::FinishDeferredErasure(number))
    }

    /// Lists the archived commits that may hold the post or an edit of `message`.
    async fn find_message(
        &self,
        Redaction { realm, circle, message }: Redaction,
        damage: &FirstDamage,
    ) -> Result<Vec<(RealmId, u64)>> {
        let archived_count = self.governed.count_remote_commits(&realm);
        // Every event of a message follows the basis of its post.
        let basis = self.governed.find_local_basis(&realm, &message.post)?;
        let mut commits = Vec::new();
        if basis.map_or(0, |basis| basis.commit_number + 1) < archived_count {
            let message_id = message.compute_message_id(realm, circle);
            for key in [RemoteKey::Event(message.post), RemoteKey::Message(message_id)] {
                let numbers = self
                    .find_values(&realm, IndexKey::Commit(key), self.catalog.volume_count, damage)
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
        let (mut count, damage) =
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
            let lists =
                entries.iter().map(|entry| Redaction::list_for_event(&self.governed, &entry.event));
            let redactions = lists.collect::<Result<Vec<_>>>()?.into_iter().flatten();
            damage.tolerate(self.erase_messages(&Vec::from_iter(redactions)).await)?;
            count += entries.len() as u64;
        }
    }

    /// Erases every body of `sweep`.
    async fn sweep_realm(&self, sweep: Sweep, signer: &VolumeSigner) -> Result<CatalogUpdate> {
        let (numbers, damage) = (0..sweep.commit_count, FirstDamage::default());
        self.tolerate_failure(&damage, self.sweep_unlisted_volumes(sweep, signer).await).await?;
        let keys =
            self.find_all_extents(&sweep.realm, &numbers, sweep.volume_count, &damage).await?;
        let targets = keys.into_iter().map(|key| ((key, sweep.realm), vec![numbers.clone()]));
        self.erase_targets(targets.collect(), |_, _| Ok(true)).await?;
        damage.into_result().map(|()| CatalogUpdate::FinishSweep(sweep))
    }

    /// Erases the bodies in `targets` for which `is_selected` holds, with one write per object.
    async fn erase_targets(
        &self,
        targets: Targets,
        is_selected: impl Fn(&RealmId, &Event) -> Result<bool>,
    ) -> Result<()> {
        let (targets, damage) = (Vec::from_iter(targets), FirstDamage::default());
        for targets in targets.chunk_by(|((left, _), _), ((right, _), _)| left.0 == right.0) {
            let erase_in_volume = async {
                let ((((number, _), _), _), mut bodies) = (&targets[0], BodyOffsets::new());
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
            self.tolerate_failure(&damage, erase_in_volume.await).await?;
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
        self.verify_blocks(volume, Some((part, &edit.bytes)), |_| Ok(())).await?;
        objects.finish_edit(&name, edit).await
    }

    /// Verifies `volume`, and erases the bodies that it should no longer hold, as after its objects were
    /// copied or restored. Returns the number of events, and that of the objects which it has replaced.
    /// `start_mark` precedes the reading of `volume` from the catalog. With `is_read_only` it only counts.
    pub async fn verify_erasures(
        &self,
        volume: &Volume,
        moved_realms: &BTreeMap<RealmId, u64>,
        start_mark: &PrefixMark,
        is_read_only: bool,
    ) -> Result<(u64, u64)> {
        let (mut event_count, mut overdue) = (0, BodyOffsets::new());
        self.verify_volume(volume, |block| {
            let realm = &block.descriptor.realm;
            let is_released =
                moved_realms.contains_key(realm) && self.governed.get_head(realm).is_none();
            let entries = block.commits.iter().flat_map(|commit| &commit.entries);
            event_count += entries.clone().count() as u64;
            let stored = entries.filter(|(_, status)| status.get_present().is_some());
            for ((entry, _), BodyRange { part, offsets }) in stored.zip(block.bodies) {
                if is_released || self.governed.is_redacted(realm, &entry.event)? {
                    overdue.entry(part).or_default().insert((offsets.start, offsets.end));
                }
            }
            Ok(())
        })
        .await?;
        // A ledger that has been emptied meanwhile lacks every realm.
        if !self.governed.mark_remote_prefixes().continues(start_mark) {
            return Err(ArchiveError::Catalog("the ledger has been replaced".to_owned()));
        }
        let needs_tombstone =
            self.is_expired(volume, Part::Messages) && self.needs_tombstone(volume).await?;
        let replaced_count = overdue.len() as u64 + u64::from(needs_tombstone);
        if is_read_only {
            return Ok((event_count, replaced_count));
        }
        for (part, offsets) in overdue {
            self.erase_bodies(volume, part, offsets).await?;
        }
        if needs_tombstone {
            self.write_tombstone(volume).await?;
        }
        // The volume is intact without the copy, and a full store must not fail its verification.
        if let Err(error) = self.repair_manifest_copy(volume.id).await {
            tracing::warn!(%error, "cannot write the copy of a manifest");
        }
        Ok((event_count, replaced_count))
    }
}
