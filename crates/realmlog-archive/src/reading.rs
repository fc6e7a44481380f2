//! Finding and fetching blocks, ahead of a reader that goes through a log in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use realmlog_ledger::{BodyStatus, LogId, ReleasePolicy, RemoteCommit, RemoteHistory, RemoteKey};
use realmlog_protocol::RealmId;

use crate::archive::{Archive, Session};
use crate::block::{BlockBytes, BlockDescriptor, DESCRIPTOR_BYTES};
use crate::error::{ArchiveError, Result};
use crate::index::{BlockPointer, GROUP_COMMITS, IndexKey};
use crate::volume::{Part, Volume};

/// The descriptors of one request. Every so many blocks of a realm have an index entry.
pub(crate) const DESCRIPTORS_PER_READ: u64 = 32;
const READ_AHEAD_BLOCKS: usize = 8;
/// A block with a large commit is fetched only when it is needed.
const MAX_READ_AHEAD_BLOCK_BYTES: u64 = 1 << 20;
const MAX_REMEMBERED_ITEMS: usize = 48;
const MAX_FETCH_AGE: Duration = Duration::from_secs(10);

/// Consecutive blocks of one realm in one volume.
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

/// `None` if the block was too large to read ahead, or the fetch failed.
type Fetch = Shared<BoxFuture<'static, Option<BlockBytes>>>;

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
    /// Returns the newest extent among the first `volume_count` volumes that has commit `number`.
    pub async fn find_extent(
        &self,
        realm: &RealmId,
        number: u64,
        volume_count: u64,
    ) -> Result<Extent> {
        let (group, group_offset) = (number / GROUP_COMMITS, number % GROUP_COMMITS);
        let values = self.find_values(realm, IndexKey::Group(group), volume_count).await?;
        let mut pointers = Vec::from_iter(values.into_iter().map(BlockPointer::decode));
        pointers.sort_unstable();
        // Keys can collide, and a dropped copy of the realm can have left pointers.
        for (index, pointer) in pointers.iter().enumerate().rev() {
            if pointer.group_offset > group_offset {
                continue;
            }
            let volume = self.read_volume(pointer.volume)?;
            let start = volume.descriptor_offset + pointer.descriptor_index * DESCRIPTOR_BYTES;
            let end = volume.lengths[Part::Commits as usize]
                .min(start + DESCRIPTORS_PER_READ * DESCRIPTOR_BYTES);
            let bytes = self
                .archive
                .objects
                .read_range(&volume.get_name(Part::Commits), start..end)
                .await?;
            let mut blocks = BlockDescriptor::decode_list(&volume, start, &bytes)?;
            blocks.retain(|block| block.realm == *realm);
            let next_starts =
                pointers[index + 1..].iter().map(|next| group * GROUP_COMMITS + next.group_offset);
            let extent = Extent { volume, blocks, next_starts: next_starts.collect() };
            if extent.find_block(number).is_some() {
                return Ok(extent);
            }
        }
        Err(ArchiveError::Catalog(format!("no volume has commit {number} of realm {realm}")))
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
        part == Part::Messages && volume.number < self.catalog.expired_volume_count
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
        let extent = Arc::new(self.find_extent(realm, number, self.catalog.volume_count).await?);
        remember_item(&mut self.archive.read_ahead.lock().extents, (log, extent.clone()));
        Ok(extent)
    }

    pub async fn read_commits(
        &self,
        log: LogId,
        realm: RealmId,
        number: u64,
    ) -> Result<Vec<RemoteCommit>> {
        let extent = self.find_recent_extent(log, &realm, number).await?;
        let block = extent.find_block(number).expect("the extent was selected by this commit");
        let fetched = match self.plan_reads(log, &extent, block) {
            Some(fetch) => fetch.await,
            None => None,
        };
        let bytes = match fetched {
            Some(bytes) => bytes,
            None => self.read_block(&extent.volume, block).await?,
        };
        // A restored catalog does not know that the bodies of a transferred realm were erased here.
        let station = self.governed.get_head(&realm).map(|head| head.station);
        let erased_status = match station == Some(self.archive.organization)
            && !self.archive.is_unsettled(&realm)
        {
            true => BodyStatus::Gone,
            false => BodyStatus::Unavailable,
        };
        block.decode_commits(&extent.volume, &bytes, &erased_status, |_, _| ())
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

    async fn read_ahead(self, log: LogId, realm: RealmId, start: u64) -> Option<BlockBytes> {
        let extent = self.find_recent_extent(log, &realm, start).await.ok()?;
        let block = extent.find_block(start).filter(|block| {
            block.numbers.start == start && block.count_bytes() <= MAX_READ_AHEAD_BLOCK_BYTES
        })?;
        self.read_block(&extent.volume, block).await.ok()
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

impl Archive {
    /// Returns whether the archived bodies of `realm` were erased after a transfer that the catalog
    /// does not know of. That erasure begins with the body of commit 0, which no redaction can name.
    pub async fn is_realm_swept(self: &Arc<Self>, realm: RealmId) -> Result<bool> {
        self.run_job(async move |session| {
            let log = session.governed.get_log_id(&realm);
            let Some(log) = log.filter(|_| session.governed.count_remote_commits(&realm) > 0)
            else {
                return Ok(false);
            };
            let commits = session.read_commits(log, realm, 0).await?;
            Ok(commits[0].entries[0].1.get_present().is_none())
        })
        .await
    }
}

impl RemoteHistory for ArchiveSource {
    fn read_commits(&self, realm: &RealmId, number: u64) -> Result<Vec<RemoteCommit>, String> {
        self.run_read(async |session| {
            let log = session.governed.get_log_id(realm);
            let log = log
                .ok_or_else(|| ArchiveError::Catalog(format!("realm {realm} has been dropped")))?;
            session.read_commits(log, *realm, number).await
        })
    }

    fn find_commits(&self, realm: &RealmId, key: RemoteKey) -> Result<Vec<u64>, String> {
        self.run_read(async |session| {
            session.find_values(realm, IndexKey::Commit(key), session.catalog.volume_count).await
        })
    }

    fn get_policy(&self, realm: &RealmId) -> ReleasePolicy {
        if self.0.is_unsettled(realm) {
            ReleasePolicy::Keep
        } else {
            ReleasePolicy::ReleaseWhenShort
        }
    }
}
