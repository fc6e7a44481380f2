//! A round of archiving: the leader writes all commits up to a cutoff time, realm by realm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use futures::future::join_all;
use rand::seq::SliceRandom;
use realmlog_ledger::RemoteCommit;
use realmlog_protocol::limits::BASIS_WINDOW_MILLISECONDS;
use realmlog_protocol::{Entry, EvidenceId, Hash, RealmId, Timestamp};

use crate::archive::{Archive, Session};
use crate::block::{BlockDescriptor, BlockEncoder};
use crate::catalog::{ArchivedCommits, CatalogUpdate, count_finished_closed_redactions};
use crate::erasure::{ErasureTask, Redaction};
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::index::{IndexEntry, list_commit_entries, list_extent_entries};
use crate::manifest::{Annotation, ArchivedGrant, Manifest, VolumeSigner, hash_object};
use crate::volume::{Part, Volume, VolumeId};

/// Bounds the leader's memory, and what the erasure of one body rewrites.
const MAX_VOLUME_BYTES: u64 = 16 << 20;
/// What reading one event fetches.
const BLOCK_BYTES: u64 = 256 << 10;
/// Bounds the time that a round spends on erasures which wait for a repair.
const MAX_FAILED_TASKS: usize = 16;
/// Each needs about 600 bytes of a manifest.
const MAX_CLOSED_REDACTIONS_PER_VOLUME: usize = 4096;
/// A head that is further ahead of station time has its timestamp from a former station.
const MAX_CLOCK_SKEW_MILLISECONDS: u64 = 60_000;

/// The progress of one round.
#[derive(Clone)]
pub struct Round {
    pub(crate) time: Timestamp,
    /// The applied station time before the round, or zero in a recovery. No later commit precedes it.
    applied_time: Timestamp,
    start_time: Instant,
    pub(crate) signer: VolumeSigner,
    pub(crate) moved_realms: BTreeMap<RealmId, u64>,
    grants: Vec<ArchivedGrant>,
    annotations: Vec<Annotation>,
    /// The realms that may still have commits for this round, the next one last. `None` at first.
    remaining_realms: Option<Vec<RealmId>>,
    /// The latest commit time of the current pass over the realms, if it leaves later commits for another.
    pass_end_time: Option<Timestamp>,
    /// The next round tries them again.
    failed_tasks: Vec<ErasureTask>,
    erasure_error: Option<ArchiveError>,
    /// The failure that has ended the round's volumes. The round goes on with its erasures.
    write_error: Option<ArchiveError>,
    is_in_adoption: bool,
    /// The indexes of the redactions that this round has yet to write, in each closed realm that it has met.
    unwritten_redactions: BTreeMap<RealmId, Range<u64>>,
    /// The closed realms in which this round has erased bodies whose redactions are in no volume yet.
    unfinished_tasks: Vec<ErasureTask>,
    /// The realms with a recent redaction that this round has yet to write. `None` at first.
    redacted_realms: Option<Vec<RealmId>>,
    /// The result of [`Session::list_future_heads`] at the round's first step. `None` before it.
    future_heads: Option<BTreeMap<RealmId, u64>>,
}

impl Round {
    /// Starts a round at the time of a read barrier, after which the station has applied `applied_time`.
    pub fn new(time: Timestamp, applied_time: Timestamp, signer: VolumeSigner) -> Self {
        let (moved_realms, grants, remaining_realms, failed_tasks) = Default::default();
        Self {
            time,
            applied_time,
            start_time: Instant::now(),
            signer,
            moved_realms,
            grants,
            annotations: Vec::new(),
            remaining_realms,
            pass_end_time: None,
            failed_tasks,
            erasure_error: None,
            write_error: None,
            is_in_adoption: false,
            unwritten_redactions: BTreeMap::new(),
            unfinished_tasks: Vec::new(),
            redacted_realms: None,
            future_heads: None,
        }
    }

    /// Sets, for each realm that a transfer has taken from the ledger, its last commit at that time.
    pub fn set_moved_realms(&mut self, last_numbers: BTreeMap<RealmId, u64>) {
        self.moved_realms = last_numbers;
    }

    /// Makes the round's next update add a volume with `grants`, unless that is empty.
    pub fn set_grants(&mut self, grants: Vec<ArchivedGrant>) {
        self.grants = grants;
    }

    /// Like [`Self::set_grants`], for `annotations`.
    pub fn set_annotations(&mut self, annotations: Vec<Annotation>) {
        self.annotations = annotations;
    }

    /// Returns the damage that has kept this round from erasing a body.
    pub fn get_erasure_error(&self) -> Option<&ArchiveError> {
        self.erasure_error.as_ref()
    }

    /// Marks the round's volumes as written by a recovering station that does not sign yet.
    pub fn mark_as_adoption(&mut self) {
        self.is_in_adoption = true;
    }

    /// Returns whether a volume could not be written. The round then fails at its end.
    pub fn has_write_error(&self) -> bool {
        self.write_error.is_some()
    }
}

impl Archive {
    /// Does the next step of `round` in the store, and returns the update that records it, or
    /// `None` at the round's end. The caller applies the update before the next call.
    pub async fn prepare_update(
        self: &Arc<Self>,
        round: &mut Round,
    ) -> Result<Option<CatalogUpdate>> {
        let mut next_round = round.clone();
        let job = async move |session: Session| {
            let update = session.prepare_update(&mut next_round).await?;
            Ok((update, next_round))
        };
        let (update, next_round) = self.run_job(job).await?;
        *round = next_round;
        Ok(update)
    }

    /// Like [`Self::prepare_update`], but only writes commits. It deletes and sweeps nothing, so an
    /// adoption can call it while unlisted volumes remain to be imported.
    pub async fn prepare_volume(
        self: &Arc<Self>,
        mut round: Round,
    ) -> Result<Option<CatalogUpdate>> {
        self.run_job(async move |session| {
            session.prepare_location().await?;
            loop {
                let builder = session.fill_volume(&mut round)?;
                if !builder.commits.is_empty() {
                    return builder.write_volume().await.map(Some);
                }
                if round.pass_end_time.is_none() {
                    return Ok(None);
                }
                round.remaining_realms = None;
            }
        })
        .await
    }

    /// Makes the next round delete the volume of `update`, which the caller will never propose.
    pub fn discard_update(&self, update: &CatalogUpdate) {
        if let CatalogUpdate::AddVolume { volume, .. } = update {
            *self.unproposed_upload.lock() = Some(volume.id);
        }
    }
}

impl Session {
    async fn prepare_update(&self, round: &mut Round) -> Result<Option<CatalogUpdate>> {
        self.prepare_location().await?;
        let damage = FirstDamage::default();
        self.tolerate_failure(&damage, self.remove_failed_attempts(&round.moved_realms).await)
            .await?;
        let mut update = None;
        if round.write_error.is_none() {
            match self.write_next_volume(round).await {
                Ok(listing) => update = listing,
                Err(error) => round.write_error = Some(self.isolate_failure(error).await?),
            }
        }
        if update.is_none() {
            update = self.run_next_erasure(round, &damage).await?;
        }
        if update.is_none() {
            self.tolerate_failure(&damage, self.erase_legacy_bodies().await).await?;
        }
        round.erasure_error = round.erasure_error.take().or(damage.into_result().err());
        match &round.write_error {
            Some(error) if update.is_none() => Err(error.clone()),
            _ => Ok(update),
        }
    }

    /// Returns the head's number of each realm whose head is dated in the future. Commit time never
    /// decreases, so the later commits inherit that timestamp, and would not reach the cutoff time.
    fn list_future_heads(&self, round: &Round) -> BTreeMap<RealmId, u64> {
        let station_time = round.time.saturating_add(round.start_time.elapsed().as_millis() as u64);
        let mut heads = self.governed.list_heads();
        heads.retain(|head| {
            head.timestamp.saturating_sub(station_time) > MAX_CLOCK_SKEW_MILLISECONDS
        });
        heads.into_iter().map(|head| (head.realm, head.number)).collect()
    }

    async fn write_next_volume(&self, round: &mut Round) -> Result<Option<CatalogUpdate>> {
        let future_heads =
            round.future_heads.take().unwrap_or_else(|| self.list_future_heads(round));
        round.future_heads = Some(future_heads.clone());
        loop {
            let mut builder = self.fill_volume(round)?;
            builder.grants = std::mem::take(&mut round.grants);
            builder.annotations = std::mem::take(&mut round.annotations);
            if !(builder.commits.is_empty()
                && builder.grants.is_empty()
                && builder.annotations.is_empty())
            {
                return builder.write_volume().await.map(Some);
            }
            if round.pass_end_time.is_none() {
                let (cutoff_time, mut unwritten) =
                    (builder.volume.cutoff_time, round.unwritten_redactions.clone());
                builder.append_future_realm(&future_heads)?;
                if builder.commits.is_empty() {
                    builder.append_closed_realms(&mut unwritten)?;
                }
                if builder.commits.is_empty() && builder.closed_redactions.is_empty() {
                    builder.append_redacted_realms(&mut round.redacted_realms, &future_heads)?;
                }
                if !builder.commits.is_empty() || !builder.closed_redactions.is_empty() {
                    let update = builder.write_volume().await?;
                    round.unwritten_redactions = unwritten;
                    return Ok(Some(update));
                }
                if self.needs_empty_volume(&builder.volume).await? {
                    return builder.write_volume().await.map(Some);
                }
                let archived_time = cutoff_time.min(round.applied_time.saturating_sub(1));
                self.archive.archived_time.store(archived_time, Ordering::Relaxed);
                return Ok(None);
            }
            round.remaining_realms = None;
        }
    }

    async fn run_next_erasure(
        &self,
        round: &mut Round,
        damage: &FirstDamage,
    ) -> Result<Option<CatalogUpdate>> {
        let mut tasks = self.list_erasure_tasks();
        tasks.retain(|task| {
            !round.failed_tasks.contains(task) && !round.unfinished_tasks.contains(task)
        });
        tasks.shuffle(&mut rand::rng());
        // The stable sort leaves the order random among the tasks that have failed in earlier rounds.
        tasks.sort_by_key(|task| matches!(task, ErasureTask::Deferred(_)));
        for task in tasks.into_iter().take(MAX_FAILED_TASKS - round.failed_tasks.len()) {
            match self.run_erasure_task(task, &round.signer).await {
                // The next round writes the redactions after the finished ones.
                Ok(CatalogUpdate::FinishClosedRedactions { realm, count }) => {
                    let written_count = round.unwritten_redactions.get(&realm).map_or_else(
                        || count_finished_closed_redactions(&self.governed, &realm),
                        |indexes| indexes.start,
                    );
                    round.unfinished_tasks.extend((written_count < count).then_some(task));
                    let count = count.min(written_count);
                    return Ok(Some(CatalogUpdate::FinishClosedRedactions { realm, count }));
                }
                Ok(update) => return Ok(Some(update)),
                Err(error) => damage.record_error(self.isolate_failure(error).await?),
            }
            round.failed_tasks.push(task);
        }
        self.expire_messages(round.time, damage).await
    }

    /// Appends the commits of the current pass to a new volume, until it is full.
    fn fill_volume(&self, round: &mut Round) -> Result<VolumeBuilder<'_>> {
        if round.remaining_realms.is_none() {
            round.pass_end_time = self.select_pass_end_time(round)?;
        }
        let mut builder = VolumeBuilder::new(self, round);
        let remaining_realms = round.remaining_realms.get_or_insert_with(|| {
            self.governed.list_heads().into_iter().map(|head| head.realm).collect()
        });
        while let Some(&realm) = remaining_realms.last() {
            builder.append_realm(realm)?;
            if builder.is_full() {
                break;
            }
            remaining_realms.pop();
        }
        Ok(builder)
    }

    fn get_cutoff_time(&self, round: &Round) -> Timestamp {
        round.time.saturating_sub(self.archive.options.min_local_history.as_millis() as u64)
    }

    /// A volume's messages expire together, so a backlog is archived in passes that each cover a tenth
    /// of the retention period. Returns `None` if the next pass can be the round's last.
    fn select_pass_end_time(&self, round: &Round) -> Result<Option<Timestamp>> {
        let options = &self.archive.options;
        let Some(retention) = self.governed.get_message_retention() else { return Ok(None) };
        let mut oldest_time = Timestamp::MAX;
        for head in self.governed.list_heads() {
            let first_number = self.governed.count_remote_commits(&head.realm);
            self.governed.visit_commits(&head.realm, first_number, |commit| {
                oldest_time = oldest_time.min(commit.summary.timestamp);
                false
            })?;
        }
        let expiry_time = u128::from(round.time).saturating_sub(retention.as_millis());
        let start_time =
            u128::from(oldest_time.max(round.pass_end_time.unwrap_or(0))).max(expiry_time);
        let end_time = start_time + (retention / 10).max(2 * options.interval).as_millis().max(1);
        Ok(Timestamp::try_from(end_time).ok().filter(|time| *time < self.get_cutoff_time(round)))
    }

    /// A volume without commits records new revocations or a new key. It also proves, by entering the
    /// catalog, that the other attempts at its number have failed.
    async fn needs_empty_volume(&self, volume: &Volume) -> Result<bool> {
        let get_authority = |volume: &Volume| (volume.id.key_epoch, volume.revocation_count);
        if self.read_last_volume()?.as_ref().map(get_authority) != Some(get_authority(volume)) {
            return Ok(true);
        }
        let attempts =
            self.list_attempts(&VolumeId::format_directory_name(volume.id.number)).await?;
        Ok(attempts.keys().any(|id| id.key_epoch == volume.id.key_epoch))
    }
}

pub(crate) struct VolumeBuilder<'a> {
    session: &'a Session,
    signer: VolumeSigner,
    volume: Volume,
    /// The time of the latest commit that has been appended.
    last_commit_time: Timestamp,
    index_seed: Hash,
    keeps_basis_window: bool,
    is_in_adoption: bool,
    objects: [Vec<u8>; 3],
    blocks: Vec<BlockDescriptor>,
    open_block: Option<BlockEncoder>,
    evidence_ids: BTreeSet<EvidenceId>,
    grants: Vec<ArchivedGrant>,
    closed_redactions: Vec<Entry>,
    annotations: Vec<Annotation>,
    index_entries: Vec<IndexEntry>,
    commits: Vec<ArchivedCommits>,
    copied_realms: Vec<RealmId>,
    redactions: Vec<Redaction>,
}

impl<'a> VolumeBuilder<'a> {
    pub fn new(session: &'a Session, round: &Round) -> Self {
        let catalog = &session.catalog;
        let cutoff_time = round.pass_end_time.unwrap_or_else(|| session.get_cutoff_time(round));
        let (signer, number) = (round.signer.clone(), catalog.volume_count);
        let id = VolumeId {
            key_epoch: signer.identity.certificate.key_epoch,
            number,
            nonce: rand::random(),
        };
        let (key, write_time) = (id.derive_key(&signer.secret), round.time);
        let revocation_count = signer.checkpoint.revocation_count;
        let volume =
            Volume { id, key, revocation_count, write_time, cutoff_time, ..Volume::default() };
        let index_seed = if number == 0 { Hash(rand::random()) } else { catalog.index_seed };
        let (objects, blocks, index_entries, commits, redactions) = Default::default();
        Self {
            keeps_basis_window: session.governed.can_keep_basis_window(),
            is_in_adoption: round.is_in_adoption,
            session,
            signer,
            last_commit_time: 0,
            open_block: None,
            evidence_ids: BTreeSet::new(),
            grants: Vec::new(),
            closed_redactions: Vec::new(),
            annotations: Vec::new(),
            volume,
            index_seed,
            objects,
            blocks,
            index_entries,
            commits,
            copied_realms: Vec::new(),
            redactions,
        }
    }

    fn is_full(&self) -> bool {
        let byte_count: usize = self.objects.iter().map(Vec::len).sum();
        byte_count as u64 >= MAX_VOLUME_BYTES.min(self.session.archive.options.round_bytes)
    }

    /// Appends commits of `realm` up to the cutoff time, until the volume is full.
    fn append_realm(&mut self, realm: RealmId) -> Result<()> {
        self.append_realm_through(realm, u64::MAX)
    }

    /// Like [`Self::append_realm`], but appends no commit after `last_number`.
    fn append_realm_through(&mut self, realm: RealmId, last_number: u64) -> Result<()> {
        let Session { archive, governed, .. } = self.session;
        let Some(head) = governed.get_head(&realm) else { return Ok(()) };
        let is_unsettled = archive.is_unsettled(&realm);
        // The last commits hold the bases of the next imported ones, unless the import lacks room.
        let cutoff_time = match is_unsettled && !governed.get_disk_budget().is_room_awaited() {
            true => {
                let history_ms = archive.options.min_local_history.as_millis() as u64;
                self.volume.cutoff_time.min(head.timestamp.saturating_sub(history_ms))
            }
            false => self.volume.cutoff_time,
        };
        let (first_number, first_block) =
            (governed.count_remote_commits(&realm), self.blocks.len());
        // No later commit is older than this.
        let next_time = if is_unsettled { head.timestamp } else { self.volume.write_time };
        let mut oldest_basis = None;
        governed.visit_commits(&realm, first_number, |commit| {
            if commit.summary.timestamp > cutoff_time || commit.number > last_number {
                return false;
            }
            self.append_commit(realm, &commit);
            self.index_commit(realm, &commit);
            if !self.keeps_basis_window
                || next_time.saturating_sub(commit.summary.timestamp) > BASIS_WINDOW_MILLISECONDS
            {
                oldest_basis = Some(commit.number);
            }
            !self.is_full()
        })?;
        self.finish_realm(first_block);
        if let Some(last) = self.blocks[first_block..].last() {
            self.commits.push(ArchivedCommits {
                realm,
                numbers: first_number..last.numbers.end,
                oldest_basis,
            });
        }
        Ok(())
    }

    /// Appends commits of the first realm that is not archived through its number in `future_heads`.
    /// The volume takes no other realm, because its messages expire with its latest commit.
    fn append_future_realm(&mut self, future_heads: &BTreeMap<RealmId, u64>) -> Result<()> {
        self.volume.cutoff_time = Timestamp::MAX;
        for (&realm, &last_number) in future_heads {
            self.append_realm_through(realm, last_number)?;
            if !self.commits.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Appends the new redactions of closed realms, until the volume is full. A recovery can store them
    /// only after the close, so the realm's remaining commits precede them, whatever their age.
    fn append_closed_realms(
        &mut self,
        unwritten: &mut BTreeMap<RealmId, Range<u64>>,
    ) -> Result<()> {
        let Session { archive, governed, .. } = self.session;
        self.volume.cutoff_time = Timestamp::MAX;
        for list in governed.list_closed_redactions() {
            let finished_count = count_finished_closed_redactions(governed, &list.realm);
            if finished_count >= list.count || archive.is_unsettled(&list.realm) {
                continue;
            }
            self.append_realm(list.realm)?;
            let capacity = MAX_CLOSED_REDACTIONS_PER_VOLUME - self.closed_redactions.len();
            if self.is_full() || capacity == 0 {
                break;
            }
            let indexes = unwritten.entry(list.realm).or_insert(finished_count..list.count);
            let max_count = capacity.min((indexes.end - indexes.start) as usize);
            let entries = governed.read_closed_redactions(&list.realm, indexes.start, max_count)?;
            indexes.start += entries.len() as u64;
            self.evidence_ids.extend(entries.iter().flat_map(Entry::list_evidence_ids));
            self.closed_redactions.extend(entries);
        }
        Ok(())
    }

    /// Appends all commits of the realms with a recent redaction, until the volume is full. Each realm
    /// is written once per round, so that further redactions cannot make the round endless. Those of
    /// `future_heads` have been written already.
    fn append_redacted_realms(
        &mut self,
        realms: &mut Option<Vec<RealmId>>,
        future_heads: &BTreeMap<RealmId, u64>,
    ) -> Result<()> {
        let pending_realms = self.session.archive.list_redacted_realms();
        let realms = realms.get_or_insert_with(|| pending_realms.clone());
        realms.retain(|realm| pending_realms.contains(realm) && !future_heads.contains_key(realm));
        self.volume.cutoff_time = Timestamp::MAX;
        while let Some(&realm) = realms.last() {
            self.append_realm(realm)?;
            if self.is_full() {
                break;
            }
            realms.pop();
        }
        Ok(())
    }

    /// Appends further copies of archived `commits` of `realm`, which ascend and may have gaps.
    pub fn append_copies(&mut self, realm: RealmId, commits: &[RemoteCommit]) {
        let first_block = self.blocks.len();
        commits.iter().for_each(|commit| self.append_commit(realm, commit));
        self.finish_realm(first_block);
        self.copied_realms.push(realm);
    }

    fn append_commit(&mut self, realm: RealmId, commit: &RemoteCommit) {
        self.last_commit_time = self.last_commit_time.max(commit.summary.timestamp);
        let is_complete = |block: &mut BlockEncoder| {
            block.count_bytes() >= BLOCK_BYTES || block.get_next_number() != commit.number
        };
        if let Some(block) = self.open_block.take_if(is_complete) {
            self.blocks.push(block.finish(&self.volume, &mut self.objects));
        }
        let create_block = || BlockEncoder::new(realm, commit.number, &self.objects);
        self.open_block.get_or_insert_with(create_block).append_commit(commit, &mut self.objects);
        let handoff = commit.handoff.as_ref().and_then(|handoff| handoff.get_certificate());
        let certificates = handoff.into_iter().chain(commit.certificate.as_deref());
        self.evidence_ids.extend(certificates.map(|certificate| certificate.station_certificate));
        self.evidence_ids
            .extend(commit.entries.iter().flat_map(|(entry, _)| entry.list_evidence_ids()));
    }

    fn index_commit(&mut self, realm: RealmId, commit: &RemoteCommit) {
        self.index_entries.extend(list_commit_entries(&self.index_seed, realm, commit));
        for (entry, _) in &commit.entries {
            match Redaction::list_for_event(&self.session.governed, &entry.event) {
                Ok(redactions) => self.redactions.extend(redactions),
                // `Session::repeat_redactions` reads them again, and reports a lasting error.
                Err(_) => self.volume.has_deferred_erasure = true,
            }
        }
    }

    /// Ends the open block, and points to each extent of the blocks from `first_block` on.
    fn finish_realm(&mut self, first_block: usize) {
        let last_block = self.open_block.take();
        self.blocks.extend(last_block.map(|block| block.finish(&self.volume, &mut self.objects)));
        let (number, blocks) = (self.volume.id.number, &self.blocks[first_block..]);
        self.index_entries.extend(list_extent_entries(
            &self.index_seed,
            number,
            blocks,
            first_block,
        ));
    }

    /// Deletes the volume's objects if it fails.
    pub async fn write_volume(self) -> Result<CatalogUpdate> {
        let (session, id) = (self.session, self.volume.id);
        // `remove_failed_attempts` deletes and reports what the store refuses to delete here.
        if let Err(error) = session.remove_unproposed_upload(id.key_epoch).await {
            session.isolate_failure(error).await?;
        }
        *session.archive.unproposed_upload.lock() = Some(id);
        let result = self.upload_objects().await;
        match &result {
            Ok(_) => *session.archive.unproposed_upload.lock() = None,
            // With a manifest, it stays until the next round has shown that no recovery has begun.
            Err(_) => {
                let name = id.get_manifest_copy_name();
                if matches!(session.archive.objects.has_object(&name).await, Ok(false)) {
                    drop(session.remove_unproposed_upload(id.key_epoch).await);
                }
            }
        }
        result
    }

    async fn upload_objects(self) -> Result<CatalogUpdate> {
        let Self {
            session,
            signer,
            mut volume,
            mut objects,
            index_seed,
            commits,
            copied_realms,
            ..
        } = self;
        // Retention counts from this time.
        volume.cutoff_time = self.last_commit_time;
        // Once a redaction is in the catalog, only this flag repeats its erasure.
        if let Err(error) = session.erase_messages(&self.redactions).await {
            session.isolate_failure(error).await?;
            volume.has_deferred_erasure = true;
        }
        let commit_bytes = &mut objects[Part::Commits as usize];
        volume.descriptor_offset = commit_bytes.len() as u64;
        self.blocks.iter().for_each(|block| block.append_to(&volume, commit_bytes));
        let commits_hash = hash_object(Part::Commits, commit_bytes);
        let mut writes = Vec::new();
        for (part, bytes) in
            Part::OF_BLOCKS.into_iter().zip(objects).filter(|(_, bytes)| !bytes.is_empty())
        {
            volume.lengths[part as usize] = bytes.len() as u64;
            let name = volume.get_name(part);
            writes.push(
                async move { session.archive.objects.create_object(&name, bytes.into()).await },
            );
        }
        // A write that is still in progress would follow the removal of a failed upload.
        join_all(writes).await.into_iter().collect::<Result<()>>()?;
        session.write_run(&mut volume, self.index_entries).await?;

        let roots = [signer.checkpoint.station_certificate, signer.checkpoint.revocation_hash];
        let roots = Vec::from_iter(
            roots
                .into_iter()
                .chain(self.evidence_ids)
                .chain(self.grants.iter().filter_map(|grant| grant.credential)),
        );
        let generations = commits.iter().map(|ArchivedCommits { realm, .. }| {
            (*realm, (signer.read_generation)(&session.governed, realm))
        });
        let manifest = Manifest {
            volume: Volume { key: [0; 32], is_adopted: self.is_in_adoption, ..volume.clone() },
            key_check: volume.compute_key_check(),
            previous: session.read_last_volume()?.map(|last| last.id),
            index_seed,
            commits_hash,
            generations: generations.filter(|(_, generation)| !generation.is_original()).collect(),
            evidence: session.collect_evidence(volume.id, &roots)?,
            checkpoint: signer.checkpoint,
            identity: signer.identity,
            grants: self.grants,
            closed_redactions: self.closed_redactions,
            annotations: self.annotations,
        };
        let bytes = manifest.sign(&signer.signing_key);
        volume.lengths[Part::Manifest as usize] = bytes.len() as u64;
        session.write_manifest(volume.id, bytes.into()).await?;
        Ok(CatalogUpdate::AddVolume {
            volume: Box::new(volume),
            index_seed,
            commits,
            copied_realms,
        })
    }
}
