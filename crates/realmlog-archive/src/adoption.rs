//! The volumes that were written after the state from which a station recovers.
//!
//! They form a chain: each manifest names the volume before it. The station imports the commits of
//! the newest chain, volume by volume, and lists each volume again, as the lost history did.
//! It then imports the volumes of other chains, such as the one beside that of a trial restore.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_ledger::{BodyStatus, Ledger, RemoteCommit};
use realmlog_protocol::limits::BASIS_WINDOW_MILLISECONDS;
use realmlog_protocol::{
    AuthorityCheckpoint, Body, Commit, CommitCertificate, CommitRun, Cursor, Entry, EvidenceObject,
    Generation, Hash, KeyEpoch, RealmId, StationIdentity, Timestamp,
};

use crate::archive::{Archive, MAX_CONCURRENT_REQUESTS, Session};
use crate::block::{BlockBytes, BlockDescriptor, DESCRIPTOR_BYTES};
use crate::catalog::{ArchivedCommits, CatalogUpdate};
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::evidence_search::EvidenceSearch;
use crate::manifest::{Annotation, ArchivedGrant, Manifest, hash_object};
use crate::skipping::DamageSkip;
use crate::unlisted::Attempts;
use crate::volume::{Part, VOLUMES_PER_GROUP, Volume, VolumeId};

/// The station that recovers.
#[derive(Clone)]
pub struct Recoverer {
    /// Its new key.
    pub identity: StationIdentity,
    /// It holds everything that keys below this epoch have signed.
    pub min_key_epoch: KeyEpoch,
    /// See [`crate::VolumeSigner::secret`].
    pub secret: Hash,
    /// Whether an earlier attempt of this adoption may have written volumes with the new key.
    pub has_own_volumes: bool,
    /// Present if its operator has chosen to skip damage.
    pub skip: Option<DamageSkip>,
}

/// Consecutive archived commits that the station's log lacks.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ArchivedRun {
    /// The commits.
    pub run: CommitRun,
    /// One item per entry.
    pub bodies: Vec<Option<Body>>,
    /// The last commit's certificate, if the station had stored one.
    pub certificate: Option<CommitCertificate>,
}

/// Names an upload that the loss has interrupted before its manifest.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct UploadId(VolumeId);

/// What the station lacks of one verified volume.
#[derive(Default)]
pub struct LaterVolume {
    /// The station's own checkpoint when it wrote the volume. `None` if the manifest is damaged.
    pub checkpoint: Option<AuthorityCheckpoint>,
    /// Whether the manifest is damaged and the volume's key epoch follows the restored one.
    pub has_later_key_epoch: bool,
    /// The volume's key epoch, if the loss has interrupted its upload before the manifest. It may lack
    /// its bodies, and the evidence that only the manifest would have had.
    pub interrupted_epoch: Option<KeyEpoch>,
    /// Present with `interrupted_epoch`. See [`Archive::read_interrupted_upload`].
    pub upload_id: Option<UploadId>,
    /// Dependencies first.
    pub evidence: Vec<EvidenceObject>,
    /// Parents first.
    pub grants: Vec<ArchivedGrant>,
    /// The generations of the volume's realms, unless they are the original one.
    pub generations: Vec<(RealmId, Generation)>,
    /// In log order within each realm.
    pub runs: Vec<ArchivedRun>,
    /// Whether the volume is known to hold only further copies of commits.
    pub is_supplement: bool,
    /// The redactions of closed realms, which are in no commit.
    pub closed_redactions: Vec<Entry>,
    /// Oldest first.
    pub annotations: Vec<Annotation>,
    /// Bodies of commits that the station holds without them.
    pub late_bodies: BTreeMap<RealmId, Vec<(Cursor, Body)>>,
    /// Bodies of commits that listed volumes hold, maybe without them.
    pub copied_bodies: BTreeMap<RealmId, BTreeMap<Cursor, Body>>,
}

/// What is needed to list a volume.
struct Listing {
    volume: Volume,
    index_seed: Hash,
    /// Each block's realm and commits, and the time of the last one.
    blocks: Vec<(RealmId, Range<u64>, Timestamp)>,
}

/// The progress of one pass over the later volumes.
pub struct Adoption {
    archive: Arc<Archive>,
    recoverer: Recoverer,
    /// The next one last.
    remaining_volumes: Vec<VolumeId>,
    /// How many of the first `remaining_volumes` are outside the newest history.
    side_volume_count: usize,
    /// Those of `remaining_volumes` that follow the newest history, and have no manifest.
    interrupted_uploads: Attempts,
    /// Of the volume that was read last, unless it cannot be listed.
    listing: Option<Listing>,
    /// Per realm, listed commits that later ones may still name as their basis, with their times.
    recent_commits: BTreeMap<RealmId, VecDeque<(u64, Timestamp)>>,
}

impl Recoverer {
    /// Returns `None` in place of an error that the operator has chosen to skip.
    fn tolerate<T>(&self, result: Result<T>) -> Result<Option<T>> {
        match (result, &self.skip) {
            (Err(error), Some(skip)) if !error.is_transient() => {
                skip.errors.record_error(error);
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }

    fn check_lineage(&self, manifest: Manifest) -> Result<Manifest> {
        let mut rotations = manifest.identity.rotations.iter().zip(&self.identity.rotations);
        if rotations.all(|(theirs, own)| theirs == own) {
            return Ok(manifest);
        }
        let name = manifest.volume.get_name(Part::Manifest);
        Err(ArchiveError::damaged(&name, "is signed under a conflicting root rotation"))
    }

    /// Without a skip, a failed read discards nothing, so it is reported at once.
    fn get_read_timeout(&self) -> Duration {
        self.skip.as_ref().map_or(Duration::ZERO, |skip| skip.read_timeout)
    }
}

impl Archive {
    /// Finds the volumes that `recoverer` lacks.
    pub async fn begin_adoption(self: &Arc<Self>, recoverer: Recoverer) -> Result<Adoption> {
        let station = recoverer.clone();
        let find_volumes = async move |session: Session| session.find_later_volumes(&station).await;
        let (remaining_volumes, side_volume_count, interrupted_uploads) =
            self.run_job(find_volumes).await?;
        Ok(Adoption {
            archive: self.clone(),
            recoverer,
            remaining_volumes,
            side_volume_count,
            interrupted_uploads,
            listing: None,
            recent_commits: BTreeMap::new(),
        })
    }

    /// Reads an interrupted upload again, for the bodies of commits that a member has returned since.
    pub async fn read_interrupted_upload(
        self: &Arc<Self>,
        UploadId(id): UploadId,
        recoverer: Recoverer,
    ) -> Result<LaterVolume> {
        self.run_job(async move |session| {
            let directory = VolumeId::format_directory_name(id.number);
            let read = async {
                let Some(parts) = session.list_attempts(&directory).await?.remove(&id) else {
                    return Ok(LaterVolume::default());
                };
                session.salvage_volume(id, Some(&parts), &recoverer).await
            };
            let volume = recoverer.tolerate(read.await)?;
            // An unmounted store has no objects.
            session.archive.objects.require_volumes().await?;
            Ok(volume.unwrap_or_default())
        })
        .await
    }
}

impl Adoption {
    /// Returns the number of volumes that have not been read.
    pub fn count_remaining_volumes(&self) -> u64 {
        self.remaining_volumes.len() as u64
    }

    /// Returns a search in the manifests of the volumes that have not been read.
    pub fn begin_evidence_search(&self) -> EvidenceSearch {
        let volumes = self.remaining_volumes.iter().rev().copied();
        let volumes = volumes.filter(|id| !self.interrupted_uploads.contains_key(id)).collect();
        EvidenceSearch::new(self.archive.clone(), volumes, self.recoverer.get_read_timeout())
    }

    /// Returns the next volume. The caller imports it before the next call.
    pub async fn read_next_volume(&mut self) -> Result<Option<LaterVolume>> {
        while let Some(id) = self.remaining_volumes.pop() {
            let (recoverer, parts) = (self.recoverer.clone(), self.interrupted_uploads.remove(&id));
            let read = async move |session: Session| match parts {
                Some(parts) => {
                    Ok((session.salvage_volume(id, Some(&parts), &recoverer).await?, None))
                }
                None => session.read_later_volume(id, &recoverer).await,
            };
            if let Some((mut volume, listing)) =
                self.recoverer.tolerate(self.archive.run_job(read).await)?
            {
                // The newest history could not revoke a grant that it did not know, nor change an annotation.
                if self.remaining_volumes.len() < self.side_volume_count {
                    volume.grants.clear();
                    volume.annotations.clear();
                }
                self.listing = listing;
                return Ok(Some(volume));
            }
        }
        Ok(None)
    }

    /// Returns the update that lists the volume which `governed` has just imported. If there is none,
    /// the station later archives those commits again.
    pub async fn prepare_listing(&mut self) -> Result<Option<CatalogUpdate>> {
        let read_ledger = async |session: Session| {
            Ok((session.governed.can_keep_basis_window(), session.governed))
        };
        let (keeps_basis_window, governed) = self.archive.run_job(read_ledger).await?;
        Ok(self.build_update(&governed, keeps_basis_window))
    }

    fn build_update(
        &mut self,
        governed: &Ledger,
        keeps_basis_window: bool,
    ) -> Option<CatalogUpdate> {
        let Listing { volume, index_seed, blocks } = self.listing.take()?;
        let history_ms = self.archive.options.min_local_history.as_millis() as u64;
        let window_ms =
            BASIS_WINDOW_MILLISECONDS.min(if keeps_basis_window { u64::MAX } else { history_ms });
        let (mut commits, mut copied_realms) = (Vec::new(), Vec::new());
        for blocks in blocks.chunk_by(|left, right| left.0 == right.0) {
            let realm = blocks[0].0;
            let (head, count) = (governed.get_head(&realm)?, governed.count_remote_commits(&realm));
            let (mut numbers, recent_commits) =
                (count..count, self.recent_commits.entry(realm).or_default());
            copied_realms.extend((blocks[0].1.start < count).then_some(realm));
            for (_, block_numbers, time) in blocks.iter().filter(|block| block.1.end > count) {
                (block_numbers.start <= numbers.end && block_numbers.end <= head.number + 1)
                    .then_some(())?;
                numbers.end = block_numbers.end;
                recent_commits.push_back((numbers.end - 1, *time));
            }
            // The next commits to import are as old as the head, whatever the time is now.
            let old_count =
                recent_commits.partition_point(|(_, time)| head.timestamp - time > window_ms);
            let oldest_basis =
                recent_commits.drain(..old_count).next_back().map(|(number, _)| number);
            commits.extend((!numbers.is_empty()).then_some(ArchivedCommits {
                realm,
                numbers,
                oldest_basis,
            }));
        }
        Some(CatalogUpdate::AddVolume {
            volume: Box::new(volume),
            index_seed,
            commits,
            copied_realms,
        })
    }
}

impl Session {
    /// Lists the volumes to import, the first one last: the newest history's, its interrupted uploads,
    /// and then all others. Also returns the number of those others, and the interrupted uploads.
    async fn find_later_volumes(
        &self,
        recoverer: &Recoverer,
    ) -> Result<(Vec<VolumeId>, usize, Attempts)> {
        self.archive.objects.check_access().await?;
        let is_own = |id: &VolumeId| {
            recoverer.has_own_volumes && id.key_epoch == recoverer.identity.certificate.key_epoch
        };
        let listed_ids = (0..self.catalog.volume_count)
            .map(|number| self.read_volume(number).map(|volume| volume.id));
        let last_listed = listed_ids.rev().find(|id| !id.as_ref().is_ok_and(is_own)).transpose()?;
        if let Some(id) = last_listed {
            // Another directory or bucket would look like an archive without later volumes.
            let name = id.get_name(Part::Index);
            let read = async || self.archive.objects.read_length(&name).await;
            recoverer.tolerate(self.retry_read(&name, recoverer.get_read_timeout(), read).await)?;
        }
        let (mut attempts, mut has_manifest) = (Attempts::new(), false);
        let list_group = async |number| self.list_readable_attempts(number, recoverer).await;
        self.visit_groups_with(list_group, async |group| {
            for (id, parts) in group {
                has_manifest |= parts.contains(&Part::Manifest);
                // The other attempts at a listed volume have failed.
                let is_settled = id.number < self.catalog.volume_count
                    && self.read_volume(id.number)?.id.key_epoch == id.key_epoch;
                if id.key_epoch >= recoverer.min_key_epoch && !is_settled && !is_own(&id) {
                    attempts.insert(id, parts);
                }
            }
            Ok(())
        })
        .await?;
        // A store that has been unmounted meanwhile has listed nothing.
        self.archive.objects.require_volumes().await?;
        // A station writes a volume in its first round, also without commits.
        if last_listed.is_none() && !has_manifest {
            return Err(ArchiveError::describe_empty_location());
        }
        let get_position = |id: &VolumeId| (id.key_epoch, id.number);
        let mut ids = Vec::from_iter(attempts.keys().rev().copied());
        ids.retain(|id| attempts[id].contains(&Part::Manifest));
        let mut interrupted_uploads = attempts.clone();
        // Another attempt has either failed or, if it is alone at its number, may have lost its manifest.
        let positions = BTreeSet::from_iter(ids.iter().map(get_position));
        attempts.retain(|id, parts| {
            parts.contains(&Part::Manifest) || !positions.contains(&get_position(id))
        });
        attempts.retain(|id, _| Some(get_position(id)) > last_listed.as_ref().map(get_position));
        let chain = self.find_chain(&attempts, recoverer).await?;
        let chain_positions = BTreeSet::from_iter(chain.iter().map(get_position));
        ids.retain(|id| !chain_positions.contains(&get_position(id)));
        let side_volume_count = ids.len();
        let newest_position = chain.first().or(last_listed.as_ref()).map(get_position);
        interrupted_uploads.retain(|id, parts| {
            parts.contains(&Part::Commits)
                && !parts.contains(&Part::Manifest)
                && Some(get_position(id)) >= newest_position
                && id.key_epoch < recoverer.identity.certificate.key_epoch
                && !chain.contains(id)
        });
        ids.extend(interrupted_uploads.keys().rev());
        ids.extend(chain);
        Ok((ids, side_volume_count, interrupted_uploads))
    }

    /// Lists the group that starts at `first_number`. One unreadable directory fails the listing of its
    /// whole group, so a recovery that skips damage then lists each directory.
    async fn list_readable_attempts(
        &self,
        first_number: u64,
        recoverer: &Recoverer,
    ) -> Result<Attempts> {
        let list_prefix = async |prefix: String| {
            let list = async || self.list_attempts(&prefix).await;
            recoverer.tolerate(self.retry_read(&prefix, recoverer.get_read_timeout(), list).await)
        };
        if let Some(attempts) = list_prefix(VolumeId::format_group_name(first_number)).await? {
            return Ok(attempts);
        }
        let numbers = first_number..first_number + VOLUMES_PER_GROUP;
        let listings = stream::iter(numbers.map(VolumeId::format_directory_name)).map(list_prefix);
        let listings: Vec<_> =
            listings.buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await?;
        Ok(listings.into_iter().flatten().flatten().collect())
    }

    /// Lists the unlisted volumes of the newest history in `attempts`, newest first.
    async fn find_chain(
        &self,
        attempts: &Attempts,
        recoverer: &Recoverer,
    ) -> Result<Vec<VolumeId>> {
        let (mut chain, mut next) =
            (Vec::new(), self.select_newest_attempt(attempts, recoverer).await?);
        while let Some(id) = next.filter(|id| id.key_epoch >= recoverer.min_key_epoch) {
            if self.is_listed(&id)? {
                break;
            }
            chain.push(id);
            next = match recoverer.tolerate(self.read_own_manifest(id, recoverer).await)? {
                Some(manifest) => manifest.previous.filter(|previous| previous.number < id.number),
                None => attempts
                    .range(..id)
                    .map(|(other, _)| *other)
                    .rfind(|other| other.number < id.number),
            };
        }
        Ok(chain)
    }

    /// No volume names the newest one, so several attempts can have its number. All hold only
    /// commits that had committed, but the leader may have begun to delete all but one.
    async fn select_newest_attempt(
        &self,
        attempts: &Attempts,
        recoverer: &Recoverer,
    ) -> Result<Option<VolumeId>> {
        let (mut ranked, mut position) = (Vec::new(), None);
        for (id, parts) in
            attempts.iter().rev().filter(|(_, parts)| parts.contains(&Part::Manifest))
        {
            if position.is_some_and(|position| position != (id.key_epoch, id.number)) {
                break;
            }
            let manifest = recoverer.tolerate(self.read_own_manifest(*id, recoverer).await)?;
            let (key_epoch, own_epoch) = (id.key_epoch, recoverer.identity.certificate.key_epoch);
            if key_epoch >= own_epoch
                && (manifest.is_some() || self.has_salvageable_commits(*id, recoverer).await?)
            {
                return Err(ArchiveError::LaterKeyEpoch { key_epoch, own_epoch });
            }
            let Some(Manifest { volume, .. }) = manifest else { continue };
            // An unfinished adoption has begun no history. It only copied a part of an earlier one.
            if volume.is_adopted {
                continue;
            }
            let has_part = |part: Part| volume.lengths[part as usize] == 0 || parts.contains(&part);
            ranked.push((Part::ALL.into_iter().all(has_part), volume.write_time, *id));
            position = Some((key_epoch, id.number));
        }
        Ok(ranked.into_iter().max().map(|(.., id)| id))
    }

    async fn has_salvageable_commits(&self, id: VolumeId, recoverer: &Recoverer) -> Result<bool> {
        let result = recoverer.tolerate(self.read_later_volume(id, recoverer).await)?;
        Ok(result.is_some_and(|(volume, _)| !volume.runs.is_empty()))
    }

    async fn read_own_manifest(&self, id: VolumeId, recoverer: &Recoverer) -> Result<Manifest> {
        recoverer.check_lineage(self.retry_manifest_read(id, recoverer).await?)
    }

    async fn retry_manifest_read(&self, id: VolumeId, recoverer: &Recoverer) -> Result<Manifest> {
        let read = async || self.read_manifest(id).await;
        self.retry_read(&id.get_name(Part::Manifest), recoverer.get_read_timeout(), read).await
    }

    /// Reads a volume without its manifest. The volume's key authenticates each descriptor and block.
    /// `uploaded_parts` is given for an interrupted upload, whose other parts were never written.
    async fn salvage_volume(
        &self,
        id: VolumeId,
        uploaded_parts: Option<&BTreeSet<Part>>,
        recoverer: &Recoverer,
    ) -> Result<LaterVolume> {
        let mut volume = Volume { id, key: id.derive_key(&recoverer.secret), ..Volume::default() };
        for part in Part::OF_BLOCKS {
            let name = id.get_name(part);
            let read = async || self.archive.objects.read_length(&name).await;
            let length = self.retry_read(&name, recoverer.get_read_timeout(), read).await;
            volume.lengths[part as usize] = match uploaded_parts {
                Some(parts) if parts.contains(&part) => length?,
                // An empty part has no object.
                _ => FirstDamage::default().tolerate(length)?,
            };
        }
        volume.descriptor_offset = volume.lengths[Part::Commits as usize] % DESCRIPTOR_BYTES;
        let has_later_key_epoch = id.key_epoch > recoverer.min_key_epoch;
        let interrupted_epoch = uploaded_parts.map(|_| id.key_epoch);
        let upload_id = uploaded_parts.map(|_| UploadId(id));
        let mut later =
            LaterVolume { has_later_key_epoch, interrupted_epoch, upload_id, ..Default::default() };
        self.read_later_blocks(&volume, None, recoverer, &mut later).await?;
        Ok(later)
    }

    async fn read_later_volume(
        &self,
        id: VolumeId,
        recoverer: &Recoverer,
    ) -> Result<(LaterVolume, Option<Listing>)> {
        let Some(manifest) = recoverer.tolerate(self.retry_manifest_read(id, recoverer).await)?
        else {
            return Ok((self.salvage_volume(id, None, recoverer).await?, None));
        };
        let Manifest {
            mut volume,
            key_check,
            previous,
            index_seed,
            commits_hash,
            generations,
            evidence,
            checkpoint,
            grants,
            closed_redactions,
            annotations,
            ..
        } = recoverer.check_lineage(manifest)?;
        (volume.key, volume.is_adopted) = (id.derive_key(&recoverer.secret), true);
        // A backup of an earlier version has no secret, and its station has made a new one.
        volume.is_key_unknown = volume.compute_key_check() != key_check;
        let checkpoint = Some(checkpoint);
        let mut later = LaterVolume {
            checkpoint,
            evidence,
            grants,
            generations,
            closed_redactions,
            annotations,
            ..LaterVolume::default()
        };
        let blocks =
            self.read_later_blocks(&volume, Some(commits_hash), recoverer, &mut later).await;
        let is_next =
            previous == self.read_last_volume()?.map(|last| last.id) && !volume.is_key_unknown;
        let Some(blocks) = recoverer.tolerate(blocks)?.flatten().filter(|_| is_next) else {
            return Ok((later, None));
        };
        let repair = async || self.repair_run(&volume, &index_seed).await;
        match self
            .retry_read(&volume.get_name(Part::Index), recoverer.get_read_timeout(), repair)
            .await
        {
            Err(error) if error.is_transient() => Err(error),
            result => Ok((later, result.ok().map(|()| Listing { volume, index_seed, blocks }))),
        }
    }

    /// Adds the commits of `volume` to `later`. Returns its blocks, or `None` if a part was left out.
    async fn read_later_blocks(
        &self,
        volume: &Volume,
        commits_hash: Option<Hash>,
        recoverer: &Recoverer,
        later: &mut LaterVolume,
    ) -> Result<Option<Vec<(RealmId, Range<u64>, Timestamp)>>> {
        let (mut objects, mut is_whole) = (BlockBytes::default(), true);
        for part in Part::OF_BLOCKS {
            let read = async || self.read_part(volume, part).await;
            let object = recoverer.tolerate(
                self.retry_read(&volume.get_name(part), recoverer.get_read_timeout(), read).await,
            )?;
            is_whole &= object.is_some();
            let is_unwritten =
                |bytes: &Bytes| later.interrupted_epoch.is_some() && bytes.is_empty();
            objects[part as usize] = object.flatten().filter(|bytes| !is_unwritten(bytes));
        }
        let commit_bytes = objects[Part::Commits as usize].as_deref().unwrap_or_default();
        let descriptors = if Some(hash_object(Part::Commits, commit_bytes)) == commits_hash {
            BlockDescriptor::decode_all(volume, &objects)?
        } else {
            let name = volume.get_name(Part::Commits);
            let damage = ArchiveError::damaged(&name, "differs from its manifest");
            // With the volume's key, each descriptor and each block is authenticated by its tag.
            if volume.is_key_unknown {
                return Err(damage);
            }
            if commits_hash.is_some() {
                recoverer.tolerate::<()>(Err(damage))?;
            }
            is_whole = false;
            BlockDescriptor::salvage_all(volume, commit_bytes)
        };
        let (mut listed_blocks, mut event_count) = (Vec::new(), 0);
        for blocks in descriptors.chunk_by(|left, right| left.realm == right.realm) {
            let (realm, mut commits) = (blocks[0].realm, Vec::new());
            for block in blocks {
                let salvaged = block.salvage_commits(volume, &block.select_bytes(&objects));
                let Some((decoded, damage)) = recoverer.tolerate(salvaged)? else {
                    let numbers = &block.numbers;
                    tracing::error!(%realm, ?numbers, "the recovery skips damaged commits");
                    is_whole = false;
                    continue;
                };
                is_whole &= recoverer.tolerate(damage.map_or(Ok(()), Err))?.is_some();
                let time = decoded.last().map_or(0, |commit| commit.summary.timestamp);
                listed_blocks.push((block.realm, block.numbers.clone(), time));
                event_count +=
                    decoded.iter().map(|commit| commit.entries.len() as u64).sum::<u64>();
                commits.push(decoded);
            }
            is_whole &= recoverer
                .tolerate(self.add_new_commits(volume.id, realm, commits, recoverer, later).await)?
                .is_some();
        }
        // Any other volume has consecutive blocks, and an index entry per event and per extent.
        let has_gap = |pair: &[BlockDescriptor]| {
            pair[0].realm == pair[1].realm && pair[0].numbers.end < pair[1].numbers.start
        };
        later.is_supplement = (1..=event_count).contains(&volume.index_entry_count)
            || (is_whole && descriptors.windows(2).any(has_gap));
        if !later.is_supplement && later.runs.first().is_some_and(|run| run.run.first_number == 0) {
            let name = volume.get_name(Part::Index);
            let check = async || self.has_only_extent_entries(volume, &descriptors).await;
            later.is_supplement =
                match self.retry_read(&name, recoverer.get_read_timeout(), check).await {
                    Err(error) if error.is_transient() => return Err(error),
                    result => result.unwrap_or(false),
                };
        }
        Ok(is_whole.then_some(listed_blocks))
    }

    /// Adds what the log of `realm` lacks of `blocks`, and fails if it has other commits at their numbers.
    async fn add_new_commits(
        &self,
        id: VolumeId,
        realm: RealmId,
        blocks: Vec<Vec<RemoteCommit>>,
        recoverer: &Recoverer,
        later: &mut LaterVolume,
    ) -> Result<()> {
        let commit_count = self.governed.get_head(&realm).map_or(0, |head| head.number + 1);
        // A state digest covers all commits before it.
        if let Some(commit) = blocks.iter().flatten().rfind(|commit| commit.number < commit_count)
            && let name = format!("with commit {} of realm {realm}", commit.number)
            && let find_summary = (async || self.find_summary(realm, commit.number).await)
            && self.retry_read(&name, recoverer.get_read_timeout(), find_summary).await?
                != Some(commit.summary)
        {
            return Err(ArchiveError::Conflict(format!(
                "commit {} of realm {realm} differs between the archive and the restored data, in {}: an earlier recovery or a trial restore has begun another history; see \"Backup and restore\" in archive.md",
                commit.number,
                id.get_name(Part::Commits)
            )));
        }
        let (mut bodies, archived_count) =
            (BTreeMap::new(), self.governed.count_remote_commits(&realm));
        for mut block in blocks {
            let new_commits =
                block.split_off(block.partition_point(|commit| commit.number < commit_count));
            for commit in block {
                for (entry_index, (_, status)) in (0..).zip(commit.entries) {
                    if let BodyStatus::Present(body) = status {
                        bodies.insert(Cursor { commit_number: commit.number, entry_index }, body);
                    }
                }
            }
            let runs = new_commits.split_inclusive(|commit| commit.certificate.is_some());
            later.runs.extend(runs.map(|commits| ArchivedRun::new(realm, commits)));
        }
        let mut copied_bodies = bodies;
        let mut bodies =
            copied_bodies.split_off(&Cursor { commit_number: archived_count, entry_index: 0 });
        if !copied_bodies.is_empty() {
            later.copied_bodies.insert(realm, copied_bodies);
        }
        for cursor in
            self.governed.filter_missing_bodies(&realm, &Vec::from_iter(bodies.keys().copied()))?
        {
            later.late_bodies.entry(realm).or_default().extend(bodies.remove_entry(&cursor));
        }
        Ok(())
    }
}

impl ArchivedRun {
    /// `commits` is not empty.
    fn new(realm: RealmId, commits: &[RemoteCommit]) -> Self {
        let convert_commit = |commit: &RemoteCommit| Commit {
            timestamp: commit.summary.timestamp,
            state_digest: commit.summary.state_digest,
            handoff: commit.handoff.clone(),
            entries: commit.entries.iter().map(|(entry, _)| entry.clone()).collect(),
        };
        let RemoteCommit { number: first_number, previous_hash, .. } = commits[0];
        let entries = commits.iter().flat_map(|commit| &commit.entries);
        Self {
            run: CommitRun {
                realm,
                first_number,
                previous_hash,
                commits: commits.iter().map(convert_commit).collect(),
            },
            bodies: entries.map(|(_, status)| status.get_present().cloned()).collect(),
            certificate: commits[commits.len() - 1].certificate.as_deref().cloned(),
        }
    }
}
