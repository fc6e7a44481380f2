//! A round of archiving: the leader writes all commits up to a cutoff time, realm by realm.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use realmlog_ledger::{BodyStatus, RemoteCommit};
use realmlog_protocol::limits::BASIS_WINDOW_MILLISECONDS;
use realmlog_protocol::{Hash, KeyEpoch, RealmId, Timestamp};

use crate::archive::{Archive, Session};
use crate::block::{BlockDescriptor, BlockEncoder};
use crate::catalog::{ArchivedCommits, CatalogUpdate};
use crate::erasure::Redaction;
use crate::error::Result;
use crate::index::{BlockPointer, GROUP_COMMITS, IndexEntry, IndexKey};
use crate::reading::DESCRIPTORS_PER_READ;
use crate::volume::{Part, VOLUMES_PER_GROUP, Volume};

/// Bounds the leader's memory, and what the erasure of one body rewrites.
const MAX_VOLUME_BYTES: u64 = 16 << 20;
/// What reading one event fetches.
const BLOCK_BYTES: u64 = 256 << 10;
/// The shortest time between two listings of whole groups.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// The progress of one round.
#[derive(Clone)]
pub struct Round {
    pub(crate) time: Timestamp,
    key_epoch: KeyEpoch,
    /// The realms that may still have commits for this round, the next one last. `None` at first.
    remaining_realms: Option<Vec<RealmId>>,
}

impl Round {
    /// Starts a round at station time `time`.
    pub fn new(time: Timestamp, key_epoch: KeyEpoch) -> Self {
        Self { time, key_epoch, remaining_realms: None }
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
}

impl Session {
    async fn prepare_update(&self, round: &mut Round) -> Result<Option<CatalogUpdate>> {
        self.remove_failed_attempts().await?;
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
        // Only a volume in the catalog proves that the other attempts at its number have failed.
        if !builder.commits.is_empty() || self.has_attempts(&builder.volume).await? {
            return builder.write_volume().await.map(Some);
        }
        if let Some(sweep) = self.catalog.sweeps.first() {
            return self.sweep_realm(sweep).await.map(Some);
        }
        match self.erase_in_closed_realm().await? {
            None => self.expire_messages(round.time).await,
            update => Ok(update),
        }
    }

    /// Deletes the objects of the attempts that never entered the catalog. A former leader can finish
    /// its upload at any time, so this sometimes covers the last two groups and not only one volume.
    async fn remove_failed_attempts(&self) -> Result<()> {
        let Some(number) = self.catalog.volume_count.checked_sub(1) else { return Ok(()) };
        let (volume, objects) = (self.read_volume(number)?, &self.archive.objects);
        let last_time = *self.archive.last_cleanup_time.lock();
        if last_time.is_some_and(|time| time.elapsed() < CLEANUP_INTERVAL) {
            self.remove_attempts_under(&volume.get_directory_name()).await?;
        } else {
            for number in number.checked_sub(VOLUMES_PER_GROUP).into_iter().chain([number]) {
                self.remove_attempts_under(&Volume::format_group_name(number)).await?;
            }
            *self.archive.last_cleanup_time.lock() = Some(Instant::now());
        }
        objects.remove_partial_files(&volume.get_name(Part::Commits)).await
    }

    async fn has_attempts(&self, volume: &Volume) -> Result<bool> {
        let names = self.archive.objects.list_objects(&volume.get_directory_name()).await?;
        Ok(names.iter().any(|name| name.starts_with(&volume.get_epoch_prefix())))
    }

    /// Keeps the objects of other key epochs, which a newer backup may list.
    async fn remove_attempts_under(&self, prefix: &str) -> Result<()> {
        for name in self.archive.objects.list_objects(prefix).await? {
            let number = Volume::parse_name(&name).map(|(number, _)| number);
            let Some(number) = number.filter(|number| *number < self.catalog.volume_count) else {
                continue;
            };
            let volume = self.read_volume(number)?;
            if name.starts_with(&volume.get_epoch_prefix())
                && Part::ALL.into_iter().all(|part| volume.get_name(part) != name)
            {
                self.archive.objects.delete_object(&name).await?;
            }
        }
        Ok(())
    }
}

struct VolumeBuilder<'a> {
    session: &'a Session,
    volume: Volume,
    index_seed: Hash,
    keeps_basis_window: bool,
    objects: [Vec<u8>; 3],
    blocks: Vec<BlockDescriptor>,
    index_entries: Vec<IndexEntry>,
    commits: Vec<ArchivedCommits>,
    redactions: Vec<Redaction>,
}

impl<'a> VolumeBuilder<'a> {
    fn new(session: &'a Session, round: &Round) -> Self {
        let (catalog, options) = (&session.catalog, &session.archive.options);
        let cutoff_time = round.time.saturating_sub(options.min_local_history.as_millis() as u64);
        let volume = Volume::new(catalog.volume_count, round.key_epoch, round.time, cutoff_time);
        let index_seed = if volume.number == 0 { Hash(rand::random()) } else { catalog.index_seed };
        let (objects, blocks, index_entries, commits, redactions) = Default::default();
        Self {
            keeps_basis_window: session.governed.can_keep_basis_window(),
            session,
            volume,
            index_seed,
            objects,
            blocks,
            index_entries,
            commits,
            redactions,
        }
    }

    fn is_full(&self) -> bool {
        let byte_count: usize = self.objects.iter().map(Vec::len).sum();
        byte_count as u64 >= MAX_VOLUME_BYTES.min(self.session.archive.options.round_bytes)
    }

    /// Appends commits of `realm` up to the cutoff time, until the volume is full.
    fn append_realm(&mut self, realm: RealmId) -> Result<()> {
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
        let (mut open_block, mut oldest_basis) = (None, None);
        governed.visit_commits(&realm, first_number, |commit| {
            // An import can still supply a missing body.
            let lacks_body = || commit.entries.iter().any(|(_, body)| *body == BodyStatus::Gone);
            if commit.summary.timestamp > cutoff_time || (is_unsettled && lacks_body()) {
                return false;
            }
            let block = open_block
                .get_or_insert_with(|| BlockEncoder::new(realm, commit.number, &self.objects));
            block.append_commit(&commit, &mut self.objects);
            self.index_commit(realm, &commit);
            if !self.keeps_basis_window
                || next_time.saturating_sub(commit.summary.timestamp) > BASIS_WINDOW_MILLISECONDS
            {
                oldest_basis = Some(commit.number);
            }
            if let Some(block) = open_block.take_if(|block| block.count_bytes() >= BLOCK_BYTES) {
                self.blocks.push(block.finish(&self.volume, &mut self.objects));
            }
            !self.is_full()
        })?;
        self.blocks.extend(open_block.map(|block| block.finish(&self.volume, &mut self.objects)));
        if let Some(last) = self.blocks[first_block..].last() {
            self.commits.push(ArchivedCommits {
                realm,
                numbers: first_number..last.numbers.end,
                oldest_basis,
            });
            self.index_blocks(realm, first_block);
        }
        Ok(())
    }

    fn index_commit(&mut self, realm: RealmId, commit: &RemoteCommit) {
        let hash_key = |key| IndexKey::Commit(key).compute_hash(&self.index_seed, &realm);
        self.index_entries
            .extend(commit.list_keys(realm).map(|key| (hash_key(key), commit.number)));
        self.redactions.extend(
            commit.entries.iter().filter_map(|(entry, _)| Redaction::from_event(&entry.event)),
        );
    }

    /// Points to the block in which each group begins, and to enough others that one read of
    /// descriptors reaches every block.
    fn index_blocks(&mut self, realm: RealmId, first_block: usize) {
        for (offset, block) in (0u64..).zip(&self.blocks[first_block..]) {
            let Range { start, end } = block.numbers;
            let group_starts = (start.div_ceil(GROUP_COMMITS)..end.div_ceil(GROUP_COMMITS))
                .map(|group| group * GROUP_COMMITS);
            let own_start = offset.is_multiple_of(DESCRIPTORS_PER_READ).then_some(start);
            for number in group_starts.chain(own_start) {
                let pointer = BlockPointer {
                    volume: self.volume.number,
                    group_offset: number % GROUP_COMMITS,
                    descriptor_index: first_block as u64 + offset,
                };
                let key =
                    IndexKey::Group(number / GROUP_COMMITS).compute_hash(&self.index_seed, &realm);
                self.index_entries.push((key, pointer.encode()));
            }
        }
    }

    async fn write_volume(self) -> Result<CatalogUpdate> {
        let Self { session, mut volume, mut objects, index_seed, commits, .. } = self;
        // Once a redaction is in the catalog, nothing would repeat its erasure.
        session.erase_messages(&self.redactions).await?;
        volume.descriptor_offset = objects[Part::Commits as usize].len() as u64;
        self.blocks
            .iter()
            .for_each(|block| block.append_to(&volume, &mut objects[Part::Commits as usize]));
        let mut writes = Vec::new();
        for (part, bytes) in
            Part::OF_BLOCKS.into_iter().zip(objects).filter(|(_, bytes)| !bytes.is_empty())
        {
            volume.lengths[part as usize] = bytes.len() as u64;
            let name = volume.get_name(part);
            writes.push(
                async move { session.archive.objects.write_object(&name, bytes.into()).await },
            );
        }
        try_join_all(writes).await?;
        session.write_run(&mut volume, self.index_entries).await?;
        Ok(CatalogUpdate::AddVolume { volume, index_seed, commits })
    }
}
