//! Finding and fetching blocks, ahead of a reader that goes through a log in order.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use realmlog_ledger::{
    BodyStatus, CommitRanges, LogId, ReleasePolicy, RemoteCommit, RemoteHistory, RemoteKey,
};
use realmlog_protocol::{OrganizationId, RealmId, Timestamp};

use crate::archive::{Archive, Session};
use crate::block::{
    BlockBytes, BlockDescriptor, DESCRIPTOR_BYTES, is_body_missing, select_body_part,
};
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::index::{ExtentPointer, GROUP_COMMITS, IndexKey};
use crate::volume::{Part, Volume};

/// The descriptors of one request.
pub(crate) const DESCRIPTORS_PER_READ: u64 = 32;
const READ_AHEAD_BLOCKS: usize = 8;
/// A block with a large commit is fetched only when it is needed.
const MAX_READ_AHEAD_BLOCK_BYTES: u64 = 1 << 20;
const MAX_REMEMBERED_ITEMS: usize = 48;
const MAX_FETCH_AGE: Duration = Duration::from_secs(10);

/// Up to [`DESCRIPTORS_PER_READ`] blocks of one realm in one volume, in order.
pub(crate) struct Extent {
    pub volume: Volume,
    pub blocks: Vec<BlockDescriptor>,
    /// The first commits of the extents after this one, as far as the index lookup showed them.
    next_starts: Vec<u64>,
}

impl Extent {
    fn find_block(&self, number: u64) -> Option<&BlockDescriptor> {
        self.blocks.iter().find(|block| block.numbers.contains(&number))
    }
}

/// A volume's number, and the index of the descriptor with which an extent begins.
pub(crate) type ExtentKey = (u64, u64);

/// The block's volume and bytes. `None` if it was too large to read ahead, or the fetch failed.
type Fetch = Shared<BoxFuture<'static, Option<(u64, BlockBytes)>>>;

/// What recent reads have found, each list oldest first. A [`LogId`] changes with the catalog's
/// history and with the copy of the realm.
#[derive(Default)]
pub(crate) struct ReadAhead {
    extents: VecDeque<(LogId, Arc<Extent>)>,
    /// The commits after the blocks that were read.
    block_ends: VecDeque<(LogId, u64)>,
    /// By the block's first commit.
    fetches: VecDeque<(LogId, u64, Instant, Fetch)>,
}

impl ReadAhead {
    pub fn evict_fetches(&mut self) {
        self.fetches.retain(|(_, _, start_time, _)| start_time.elapsed() < MAX_FETCH_AGE);
    }

    fn find_fetch(&self, log: LogId, number: u64) -> Option<Fetch> {
        let found = self.fetches.iter().find(|fetch| (fetch.0, fetch.1) == (log, number));
        found.map(|fetch| fetch.3.clone())
    }
}

fn remember_item<T>(items: &mut VecDeque<T>, item: T) {
    items.push_back(item);
    items.drain(..items.len().saturating_sub(MAX_REMEMBERED_ITEMS));
}

impl Session {
    pub async fn list_pointers(
        &self,
        realm: &RealmId,
        group: u64,
        volume_count: u64,
        damage: &FirstDamage,
    ) -> Result<Vec<ExtentPointer>> {
        let values = self.find_values(realm, IndexKey::Group(group), volume_count, damage).await?;
        let mut pointers = Vec::from_iter(values.into_iter().map(ExtentPointer::decode));
        pointers.sort_unstable();
        Ok(pointers)
    }

    pub async fn read_extent(
        &self,
        realm: &RealmId,
        (number, descriptor_index): ExtentKey,
    ) -> Result<Extent> {
        let volume = self.read_volume(number)?;
        let start = volume.descriptor_offset + descriptor_index * DESCRIPTOR_BYTES;
        let end = volume.lengths[Part::Commits as usize]
            .min(start + DESCRIPTORS_PER_READ * DESCRIPTOR_BYTES);
        let name = volume.get_name(Part::Commits);
        let bytes = self.archive.objects.read_range(&name, start..end).await?;
        let mut blocks = BlockDescriptor::decode_list(&volume, start, &bytes)?;
        // Index keys can collide.
        blocks.retain(|block| block.realm == *realm);
        Ok(Extent { volume, blocks, next_starts: Vec::new() })
    }

    /// Returns the newest extent that has commit `number`.
    async fn find_extent(&self, realm: &RealmId, number: u64) -> Result<Extent> {
        let (group, offset) = (number / GROUP_COMMITS, number % GROUP_COMMITS);
        let damage = FirstDamage::default();
        let pointers = self.list_pointers(realm, group, self.catalog.volume_count, &damage).await?;
        for (index, pointer) in pointers.iter().enumerate().rev() {
            if (pointer.first_offset..=pointer.last_offset).contains(&offset) {
                let extent =
                    self.read_extent(realm, (pointer.volume, pointer.descriptor_index)).await?;
                if extent.find_block(number).is_some() {
                    let next_starts = pointers[index + 1..]
                        .iter()
                        .map(|next| group * GROUP_COMMITS + next.first_offset);
                    return Ok(Extent { next_starts: next_starts.collect(), ..extent });
                }
            }
        }
        damage.into_result()?;
        Err(ArchiveError::Catalog(format!("no volume has commit {number} of realm {realm}")))
    }

    /// Lists the ends of the block with the unreadable commit `number` and of the adjacent later blocks in its extent.
    /// Without the extent, it lists the first commit that another block can hold. See [`Self::retry_read`] for `timeout`.
    pub async fn list_block_ends(
        &self,
        realm: &RealmId,
        number: u64,
        timeout: Duration,
    ) -> Result<Vec<u64>> {
        let find_extent = async || self.find_extent(realm, number).await.map(Some);
        let damage = FirstDamage::default();
        if let Some(extent) =
            damage.tolerate(self.retry_read("extent", timeout, find_extent).await)?
        {
            // A supplement's blocks can have gaps between them.
            let find_end = |number: &u64| Some(extent.find_block(*number)?.numbers.end);
            return Ok(std::iter::successors(find_end(&number), find_end).collect());
        }
        let (group, offset) = (number / GROUP_COMMITS, number % GROUP_COMMITS);
        let list =
            async || self.list_pointers(realm, group, self.catalog.volume_count, &damage).await;
        let pointers = damage.tolerate(self.retry_read("index", timeout, list).await)?;
        let bounds =
            pointers.iter().flat_map(|pointer| [pointer.first_offset, pointer.last_offset + 1]);
        let end_offset = bounds.filter(|bound| *bound > offset).min().unwrap_or(GROUP_COMMITS);
        Ok(vec![group * GROUP_COMMITS + end_offset])
    }

    /// Points to each extent in the first `volume_count` volumes that may have one of the commits
    /// `numbers`. A realm that has left the station and returned has several copies of a commit.
    pub async fn find_all_extents(
        &self,
        realm: &RealmId,
        numbers: &Range<u64>,
        volume_count: u64,
        damage: &FirstDamage,
    ) -> Result<BTreeSet<ExtentKey>> {
        let mut keys = BTreeSet::new();
        for group in numbers.start / GROUP_COMMITS..numbers.end.div_ceil(GROUP_COMMITS) {
            let start = group * GROUP_COMMITS;
            for pointer in self.list_pointers(realm, group, volume_count, damage).await? {
                if start + pointer.first_offset < numbers.end
                    && start + pointer.last_offset >= numbers.start
                {
                    keys.insert((pointer.volume, pointer.descriptor_index));
                }
            }
        }
        Ok(keys)
    }

    /// Gives `commits`, which are the block `block` of `volume`, the bodies that only other copies have.
    async fn merge_copies(
        &self,
        volume: &Volume,
        block: &BlockDescriptor,
        commits: &mut [RemoteCommit],
        damage: &FirstDamage,
    ) -> Result<()> {
        let volume_count = self.catalog.volume_count;
        let keys =
            self.find_all_extents(&block.realm, &block.numbers, volume_count, damage).await?;
        for key in keys.into_iter().rev().filter(|(number, _)| *number != volume.id.number) {
            for copy in damage.tolerate(self.read_copies(key, block, &BodyStatus::Gone).await)? {
                let index = copy.number.checked_sub(block.numbers.start);
                let commit = index.and_then(|index| commits.get_mut(index as usize));
                let Some(commit) = commit.filter(|commit| commit.summary == copy.summary) else {
                    continue;
                };
                for (entry, (_, body)) in commit.entries.iter_mut().zip(copy.entries) {
                    if is_body_missing(entry) && body.get_present().is_some() {
                        entry.1 = body;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the commits of those blocks of the extent `key` that overlap `block`.
    pub async fn read_copies(
        &self,
        key: ExtentKey,
        block: &BlockDescriptor,
        erased_status: &BodyStatus,
    ) -> Result<Vec<RemoteCommit>> {
        let Extent { volume, blocks, .. } = self.read_extent(&block.realm, key).await?;
        let mut commits = Vec::new();
        for other in blocks.iter().filter(|other| other.overlaps(&block.numbers)) {
            let bytes = self.read_block(&volume, other).await?;
            commits.extend(other.decode_commits(&volume, &bytes, erased_status, |_, _| ())?);
        }
        Ok(commits)
    }

    /// Returns whether `commits`, a block of `realm` with `bytes`, lack a body that is neither redacted
    /// nor expired. Another copy may then have it.
    pub fn needs_other_copy(
        &self,
        realm: &RealmId,
        bytes: &BlockBytes,
        commits: &[RemoteCommit],
    ) -> Result<bool> {
        let entries = commits.iter().flat_map(|commit| &commit.entries);
        for (entry, _) in entries.filter(|entry| is_body_missing(entry)) {
            if bytes[select_body_part(&entry.event) as usize].is_some()
                && !self.governed.is_redacted(realm, &entry.event)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub async fn read_block(&self, volume: &Volume, block: &BlockDescriptor) -> Result<BlockBytes> {
        let read_part = async |part: Part| {
            if self.is_expired(volume, part) {
                return Ok(None);
            }
            let range: Range<u64> = block.ranges[part as usize].clone();
            let result = self.archive.objects.read_range(&volume.get_name(part), range).await;
            self.accept_tombstone(volume, part, result).await
        };
        let parts = try_join_all(Part::OF_BLOCKS.map(read_part)).await?;
        Ok(parts.try_into().expect("a block has three parts"))
    }

    /// Turns a failed read of `part` into `None` if its messages have expired since this catalog.
    pub async fn accept_tombstone<T>(
        &self,
        volume: &Volume,
        part: Part,
        result: Result<T>,
    ) -> Result<Option<T>> {
        if result.is_err() && part == Part::Messages {
            let (name, tombstone) = (volume.get_name(part), volume.compute_tombstone());
            let start = self.archive.objects.read_range(&name, 0..tombstone.len() as u64).await;
            if start.is_ok_and(|start| start == tombstone[..]) {
                return Ok(None);
            }
        }
        result.map(Some)
    }

    pub fn is_expired(&self, volume: &Volume, part: Part) -> bool {
        part == Part::Messages
            && volume.id.number < self.catalog.expired_volume_count
            && !volume.is_key_unknown
    }

    async fn find_recent_extent(
        &self,
        log: LogId,
        realm: &RealmId,
        number: u64,
    ) -> Result<Arc<Extent>> {
        let is_match = |(other, extent): &&(_, Arc<Extent>)| {
            *other == log && extent.find_block(number).is_some()
        };
        let recent = self.archive.read_ahead.lock().extents.iter().rfind(is_match).cloned();
        if let Some((_, extent)) = recent {
            return Ok(extent);
        }
        let extent = Arc::new(self.find_extent(realm, number).await?);
        remember_item(&mut self.archive.read_ahead.lock().extents, (log, extent.clone()));
        Ok(extent)
    }

    /// Returns the block that has commit `number`.
    pub async fn read_commits(&self, realm: RealmId, number: u64) -> Result<Vec<RemoteCommit>> {
        let log = self.governed.get_log_id(&realm);
        let log =
            log.ok_or_else(|| ArchiveError::Catalog(format!("realm {realm} has been dropped")))?;
        let extent = self.find_recent_extent(log, &realm, number).await?;
        let block = extent.find_block(number).expect("the extent was selected by this commit");
        let fetched = match self.plan_reads(log, &extent, block) {
            Some(fetch) => fetch.await,
            None => None,
        };
        let bytes = match fetched {
            // The fetch may have found another copy of the block, or messages that have expired since.
            Some((number, bytes))
                if number == extent.volume.id.number
                    && (bytes[Part::Messages as usize].is_none()
                        || !self.is_expired(&extent.volume, Part::Messages)) =>
            {
                bytes
            }
            _ => self.read_block(&extent.volume, block).await?,
        };
        // A restored catalog does not know that the bodies of a transferred realm were erased here.
        let station = self.governed.get_head(&realm).map(|head| head.station);
        let erased_status = match station == Some(self.archive.organization)
            && !self.archive.is_unsettled(&realm)
        {
            true => BodyStatus::Gone,
            false => BodyStatus::Unavailable,
        };
        let mut commits =
            block.decode_commits(&extent.volume, &bytes, &erased_status, |_, _| ())?;
        if commits.iter().flat_map(|commit| &commit.entries).any(is_body_missing) {
            let damage = FirstDamage::default();
            self.merge_copies(&extent.volume, block, &mut commits, &damage).await?;
            if let Err(error) = damage.into_result()
                && self.needs_other_copy(&realm, &bytes, &commits)?
            {
                return Err(error);
            }
        }
        Ok(commits)
    }

    /// Returns the fetch of `block` if one has started. If the block before it was read recently,
    /// starts those of the next blocks.
    fn plan_reads(&self, log: LogId, extent: &Extent, block: &BlockDescriptor) -> Option<Fetch> {
        let mut state = self.archive.read_ahead.lock();
        state.evict_fetches();
        let own_fetch = state.find_fetch(log, block.numbers.start);
        if state.block_ends.contains(&(log, block.numbers.start)) {
            let ends = extent.blocks.iter().map(|block| block.numbers.end);
            let extent_end = ends.clone().max().unwrap_or(0);
            let later_starts =
                extent.next_starts.iter().copied().filter(|start| *start > extent_end);
            let starts = ends.filter(|end| *end >= block.numbers.end).chain(later_starts);
            for start in starts.take(READ_AHEAD_BLOCKS) {
                if state.find_fetch(log, start).is_none() {
                    let task =
                        self.archive.handle.spawn(self.clone().read_ahead(log, block.realm, start));
                    let fetch = task.map(|result| result.ok().flatten()).boxed().shared();
                    remember_item(&mut state.fetches, (log, start, Instant::now(), fetch));
                }
            }
        }
        remember_item(&mut state.block_ends, (log, block.numbers.end));
        own_fetch
    }

    async fn read_ahead(self, log: LogId, realm: RealmId, start: u64) -> Option<(u64, BlockBytes)> {
        let extent = self.find_recent_extent(log, &realm, start).await.ok()?;
        let block = extent.find_block(start).filter(|block| {
            block.numbers.start == start && block.count_bytes() <= MAX_READ_AHEAD_BLOCK_BYTES
        })?;
        Some((extent.volume.id.number, self.read_block(&extent.volume, block).await.ok()?))
    }
}

/// The archive as the governed ledger uses it.
pub(crate) struct ArchiveSource(pub Arc<Archive>);

impl ArchiveSource {
    fn run_read<T>(&self, read: impl AsyncFnOnce(Session) -> Result<T>) -> Result<T, String> {
        // Unlike `Handle::block_on`, this also works on a thread of another runtime.
        let _context = self.0.handle.enter();
        let result = self.0.begin_session().and_then(|session| {
            futures::executor::block_on(tokio::task::unconstrained(read(session)))
        });
        result.map_err(|error| {
            tracing::warn!(%error, "cannot read from the archive");
            error.describe_for_client()
        })
    }
}

impl RemoteHistory for ArchiveSource {
    fn read_commits(&self, realm: &RealmId, number: u64) -> Result<Vec<RemoteCommit>, String> {
        self.run_read(async |session| session.read_commits(*realm, number).await)
    }

    fn find_commits(&self, realm: &RealmId, key: RemoteKey) -> Result<Vec<u64>, String> {
        self.run_read(async |session| {
            let (volume_count, damage) = (session.catalog.volume_count, FirstDamage::default());
            let numbers =
                session.find_values(realm, IndexKey::Commit(key), volume_count, &damage).await?;
            // An event is in one commit, so no damaged run can add to one that was found.
            if numbers.is_empty() || !matches!(key, RemoteKey::Event(_)) {
                damage.into_result()?;
            }
            Ok(numbers)
        })
    }

    fn get_archived_time(&self, _station: &OrganizationId) -> Timestamp {
        self.0.archived_time.load(Ordering::Relaxed).max(1)
    }

    fn verify_copies(&self, commits: &CommitRanges) -> bool {
        self.0.verify_copies(commits)
    }

    fn list_unverifiable_commits(&self) -> CommitRanges {
        self.0.release_check.list_unverifiable_commits()
    }

    fn get_policy(&self, realm: &RealmId) -> ReleasePolicy {
        if self.0.is_unsettled(realm) {
            ReleasePolicy::Keep
        } else {
            ReleasePolicy::ReleaseWhenShort
        }
    }
}
