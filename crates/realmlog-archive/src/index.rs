//! The archive's index: a multimap from hashed keys to 64-bit values, in immutable sorted runs.
//!
//! Each volume has one run. It covers that volume, or every 16th time the last 16, every 256th time
//! the last 256, and so on. No run is deleted, so the catalog in a backup of any age stays valid.
//! Keys are uniform, so a lookup computes its page and makes one request per run.
//! A run names the damaged runs that it could not merge, and a lookup reads those too.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use realmlog_ledger::{RemoteCommit, RemoteKey};
use realmlog_protocol::{Domain, Hash, RealmId};

use crate::archive::{MAX_CONCURRENT_REQUESTS, Session};
use crate::block::BlockDescriptor;
use crate::error::{ArchiveError, FirstDamage, Result};
use crate::objects::Upload;
use crate::reading::DESCRIPTORS_PER_READ;
use crate::volume::{Part, TAG_BYTES, Volume};

const FANOUT: u64 = 16;
/// Bounds the duration of one merge, during which nothing is archived.
const MAX_RUN_VOLUMES: u64 = FANOUT.pow(4);
const PAGE_BYTES: u64 = 4096;
const MAX_PAGE_ENTRIES: usize = 254;
/// An entry that does not fit its page goes to the next one.
const MEAN_PAGE_ENTRIES: u64 = 220;
const PAGES_PER_SCAN_REQUEST: u64 = 128;
const UPLOAD_PART_BYTES: usize = 8 << 20;
/// Consecutive commits of a realm that share a key.
pub(crate) const GROUP_COMMITS: u64 = 1024;
/// Its values are the numbers of the volumes whose runs a merge has omitted.
pub(crate) const OMITTED_RUN_KEY: u64 = 0;

/// A key and its value.
pub(crate) type IndexEntry = (u64, u64);

#[derive(Clone, Copy)]
pub(crate) enum IndexKey {
    /// A group of commits. The values are [`ExtentPointer`]s.
    Group(u64),
    /// The values are commit numbers.
    Commit(RemoteKey),
}

impl IndexKey {
    pub fn compute_hash(self, seed: &Hash, realm: &RealmId) -> u64 {
        let (kind, id, number) = match self {
            Self::Group(number) => (0u8, Hash::ZERO, number),
            Self::Commit(RemoteKey::Event(id)) => (1, id.0, 0),
            Self::Commit(RemoteKey::Message(id)) => (2, id.0, 0),
        };
        let hash = Domain::StateKey.hash(&(seed, realm, kind, id, number));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Says that an extent has commits of a group from `first_offset` through `last_offset`, and no others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExtentPointer {
    /// Below 2^27.
    pub volume: u64,
    pub first_offset: u64,
    pub last_offset: u64,
    /// Of the extent's first block. Below 2^17, since a commit takes over 128 bytes of a volume.
    pub descriptor_index: u64,
}

impl ExtentPointer {
    pub fn encode(self) -> u64 {
        self.volume << 37 | self.first_offset << 27 | self.last_offset << 17 | self.descriptor_index
    }

    pub fn decode(value: u64) -> Self {
        Self {
            volume: value >> 37,
            first_offset: (value >> 27) % GROUP_COMMITS,
            last_offset: (value >> 17) % GROUP_COMMITS,
            descriptor_index: value % (1 << 17),
        }
    }
}

/// Returns the number of volumes that the run of volume `number` covers.
fn count_run_volumes(number: u64) -> u64 {
    let sizes = std::iter::successors(Some(1), |size| Some(size * FANOUT));
    sizes
        .take_while(|size| *size <= MAX_RUN_VOLUMES && (number + 1).is_multiple_of(*size))
        .last()
        .unwrap_or(1)
}

/// Lists the volumes whose runs together cover the first `volume_count`, newest first.
fn list_runs(volume_count: u64) -> impl Iterator<Item = u64> {
    let find_previous = |number: &u64| number.checked_sub(count_run_volumes(*number));
    std::iter::successors(volume_count.checked_sub(1), find_previous)
}

/// Lists the volumes whose runs the run of volume `number` merges.
pub(crate) fn list_input_runs(number: u64) -> impl Iterator<Item = u64> {
    let first_number = number + 1 - count_run_volumes(number);
    list_runs(number).take_while(move |input| *input >= first_number)
}

pub(crate) fn list_commit_entries(
    seed: &Hash,
    realm: RealmId,
    commit: &RemoteCommit,
) -> impl Iterator<Item = IndexEntry> {
    let keys = commit.list_keys(realm);
    keys.map(move |key| (IndexKey::Commit(key).compute_hash(seed, &realm), commit.number))
}

/// Points to each extent of one realm's `blocks`, whose descriptors begin at `first_index` in `volume`.
pub(crate) fn list_extent_entries(
    seed: &Hash,
    volume: u64,
    blocks: &[BlockDescriptor],
    first_index: usize,
) -> Vec<IndexEntry> {
    let (extents, mut entries) = (blocks.chunks(DESCRIPTORS_PER_READ as usize), Vec::new());
    let descriptor_indexes = (first_index as u64..).step_by(DESCRIPTORS_PER_READ as usize);
    for (blocks, descriptor_index) in extents.zip(descriptor_indexes) {
        let (first, last) = (blocks[0].numbers.start, blocks[blocks.len() - 1].numbers.end - 1);
        for group in first / GROUP_COMMITS..=last / GROUP_COMMITS {
            let start = group * GROUP_COMMITS;
            let pointer = ExtentPointer {
                volume,
                first_offset: first.saturating_sub(start),
                last_offset: (last - start).min(GROUP_COMMITS - 1),
                descriptor_index,
            };
            let key = IndexKey::Group(group).compute_hash(seed, &blocks[0].realm);
            entries.push((key, pointer.encode()));
        }
    }
    entries
}

impl Volume {
    fn find_home_page(&self, key: u64) -> u64 {
        ((u128::from(key) * u128::from(self.count_home_pages())) >> u64::BITS) as u64
    }

    fn count_home_pages(&self) -> u64 {
        self.index_entry_count / MEAN_PAGE_ENTRIES + 1
    }

    fn count_pages(&self) -> u64 {
        self.lengths[Part::Index as usize] / PAGE_BYTES
    }

    fn decode_page(&self, number: u64, bytes: &[u8]) -> Result<Vec<IndexEntry>> {
        let content = &mut self.verify_tagged(Part::Index, number * PAGE_BYTES, bytes)?;
        borsh::BorshDeserialize::deserialize(content)
            .map_err(|_| self.describe_damage(Part::Index, number * PAGE_BYTES))
    }
}

impl Session {
    /// Returns the values of `key` in the first `volume_count` volumes. Some may be missing if it
    /// records an error in `damage`.
    pub async fn find_values(
        &self,
        realm: &RealmId,
        key: IndexKey,
        volume_count: u64,
        damage: &FirstDamage,
    ) -> Result<Vec<u64>> {
        let key = key.compute_hash(&self.catalog.index_seed, realm);
        let (mut numbers, mut values) = (Vec::from_iter(list_runs(volume_count)), Vec::new());
        while !numbers.is_empty() {
            let mut lookups = stream::iter(std::mem::take(&mut numbers))
                .map(|number| self.search_run(number, key, damage))
                .buffer_unordered(MAX_CONCURRENT_REQUESTS);
            while let Some((run_values, further_runs)) = lookups.try_next().await? {
                values.extend(run_values);
                numbers.extend(further_runs);
            }
        }
        Ok(values)
    }

    /// Returns the values of `key` in the run of volume `number`, and the earlier runs with further ones.
    async fn search_run(
        &self,
        number: u64,
        key: u64,
        damage: &FirstDamage,
    ) -> Result<(Vec<u64>, Vec<u64>)> {
        let volume = self.read_volume(number)?;
        let list_omitted_runs = async {
            match count_run_volumes(number) {
                1 => Ok(Vec::new()),
                _ => self.find_in_run(&volume, OMITTED_RUN_KEY).await,
            }
        };
        match futures::future::try_join(self.find_in_run(&volume, key), list_omitted_runs).await {
            Err(error @ ArchiveError::Damaged { .. }) => {
                self.archive.record_damage(number, &error);
                damage.record_error(error);
                Ok((Vec::new(), list_input_runs(number).collect()))
            }
            result => result,
        }
    }

    pub async fn find_in_run(&self, volume: &Volume, key: u64) -> Result<Vec<u64>> {
        let mut values = Vec::new();
        for number in volume.find_home_page(key)..volume.count_pages() {
            let page = self.read_page(volume, number).await?;
            values.extend(page.iter().filter(|entry| entry.0 == key).map(|entry| entry.1));
            if page.get(MAX_PAGE_ENTRIES - 1).is_none_or(|last| last.0 > key) {
                break;
            }
        }
        Ok(values)
    }

    async fn read_page(&self, volume: &Volume, number: u64) -> Result<Arc<Vec<IndexEntry>>> {
        let (cache, key) = (&self.archive.index_pages, (volume.key, number));
        if let Some(page) = cache.get(&key) {
            return Ok(page);
        }
        let offsets = number * PAGE_BYTES..(number + 1) * PAGE_BYTES;
        let bytes = self.archive.objects.read_range(&volume.get_name(Part::Index), offsets).await?;
        let page = Arc::new(volume.decode_page(number, &bytes)?);
        cache.insert(key, page.clone(), PAGE_BYTES as usize);
        Ok(page)
    }

    /// Yields the entries of the run of `volume` in order.
    fn scan_run(&self, volume: Volume) -> BoxStream<'_, Result<IndexEntry>> {
        let first_pages = (0..volume.count_pages()).step_by(PAGES_PER_SCAN_REQUEST as usize);
        let read_pages = move |first: u64| {
            let volume = volume.clone();
            async move {
                let end = volume.count_pages().min(first + PAGES_PER_SCAN_REQUEST);
                let (name, mut entries) = (volume.get_name(Part::Index), Vec::new());
                let bytes = self
                    .archive
                    .objects
                    .read_range(&name, first * PAGE_BYTES..end * PAGE_BYTES)
                    .await?;
                for (number, page) in (first..).zip(bytes.chunks(PAGE_BYTES as usize)) {
                    entries.extend(volume.decode_page(number, page)?);
                }
                Result::<_>::Ok(stream::iter(entries).map(Result::<_>::Ok))
            }
        };
        stream::iter(first_pages).then(read_pages).try_flatten().boxed()
    }

    /// Reads the whole run of `volume`.
    pub async fn verify_run(&self, volume: &Volume) -> Result<()> {
        let count =
            self.scan_run(volume.clone()).try_fold(0, async |count, _| Ok(count + 1)).await?;
        (count == volume.index_entry_count)
            .then_some(())
            .ok_or_else(|| volume.describe_damage(Part::Index, 0))
    }

    /// Writes and verifies the run of the next `volume`, from its own `entries` and the runs that
    /// it replaces, and records the run's size in `volume`.
    /// It succeeds although one of those runs cannot be repaired.
    pub async fn write_run(&self, volume: &mut Volume, mut entries: Vec<IndexEntry>) -> Result<()> {
        let inputs = list_input_runs(volume.id.number).map(|number| self.read_volume(number));
        let inputs = inputs.collect::<Result<_>>()?;
        let result = self.write_merged_run(volume, entries.clone(), inputs).await;
        if result.is_ok() || count_run_volumes(volume.id.number) <= 1 {
            return result;
        }
        let (inputs, omissions) = self.repair_input_runs(volume.id.number).await?;
        entries.extend(omissions);
        self.write_merged_run(volume, entries, inputs).await
    }

    /// Like [`Self::write_run`], from `entries` and the runs of `input_volumes`.
    pub async fn write_merged_run(
        &self,
        volume: &mut Volume,
        mut entries: Vec<IndexEntry>,
        input_volumes: Vec<Volume>,
    ) -> Result<()> {
        entries.sort_unstable();
        volume.index_entry_count = entries.len() as u64;
        let mut inputs = vec![stream::iter(entries).map(Ok).boxed()];
        for input in input_volumes {
            volume.index_entry_count += input.index_entry_count;
            inputs.push(self.scan_run(input));
        }
        let mut writer = RunWriter {
            session: self,
            volume,
            upload: None,
            page: Vec::new(),
            page_count: 0,
            output: Vec::new(),
        };
        let result = writer.merge_runs(inputs).await;
        if let (Err(_), Some(upload)) = (&result, &mut writer.upload) {
            upload.abort().await;
        }
        volume.lengths[Part::Index as usize] = result? * PAGE_BYTES;
        self.verify_run(volume).await
    }
}

struct RunWriter<'a> {
    session: &'a Session,
    volume: &'a Volume,
    /// `None` while the run fits one request.
    upload: Option<Upload>,
    page: Vec<IndexEntry>,
    page_count: u64,
    output: Vec<u8>,
}

impl RunWriter<'_> {
    /// Returns the number of pages.
    async fn merge_runs(
        &mut self,
        mut inputs: Vec<BoxStream<'_, Result<IndexEntry>>>,
    ) -> Result<u64> {
        let mut heap = BinaryHeap::new();
        for (index, input) in inputs.iter_mut().enumerate() {
            heap.extend(input.try_next().await?.map(|entry| Reverse((entry, index))));
        }
        while let Some(Reverse((entry, index))) = heap.pop() {
            while self.page_count < self.volume.find_home_page(entry.0)
                || self.page.len() == MAX_PAGE_ENTRIES
            {
                self.finish_page().await?;
            }
            self.page.push(entry);
            heap.extend(inputs[index].try_next().await?.map(|entry| Reverse((entry, index))));
        }
        self.finish_page().await?;
        let (name, output) = (self.volume.get_name(Part::Index), std::mem::take(&mut self.output));
        match &mut self.upload {
            Some(upload) => {
                upload.write_part(output).await?;
                upload.complete().await?;
            }
            None => self.session.archive.objects.write_object(&name, output.into()).await?,
        }
        Ok(self.page_count)
    }

    async fn finish_page(&mut self) -> Result<()> {
        if self.output.len() >= UPLOAD_PART_BYTES {
            let upload = match self.upload.take() {
                Some(upload) => upload,
                None => {
                    self.session
                        .archive
                        .objects
                        .begin_upload(&self.volume.get_name(Part::Index))
                        .await?
                }
            };
            self.upload.insert(upload).write_part(std::mem::take(&mut self.output)).await?;
        }
        let mut content = realmlog_protocol::encode(&std::mem::take(&mut self.page));
        content.resize(PAGE_BYTES as usize - TAG_BYTES, 0);
        let base_offset = self.page_count * PAGE_BYTES - self.output.len() as u64;
        self.volume.append_tagged(Part::Index, base_offset, &content, &mut self.output);
        self.page_count += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn run_of_several_upload_parts_returns_every_value_of_a_key_that_overflows_its_page() {
        let (_directory, archive, _ledger) = crate::tests::open_archive(1);
        let job = async |session: Session| {
            let realm = RealmId::ZERO;
            let hash_group = |number| IndexKey::Group(number).compute_hash(&Hash::ZERO, &realm);
            let mut entries = Vec::from_iter((0..1000).map(|value| (hash_group(7), value)));
            entries.extend(
                (1..500_000u64).map(|index| (index.wrapping_mul(0x9e37_79b9_7f4a_7c15), index)),
            );
            let mut volume = Volume::default();
            session.prepare_location().await?;
            session.write_run(&mut volume, entries.clone()).await?;
            assert!(volume.lengths[Part::Index as usize] > UPLOAD_PART_BYTES as u64);

            let mut values = session.find_in_run(&volume, hash_group(7)).await?;
            values.sort_unstable();
            assert_eq!(values, Vec::from_iter(0..1000));
            for (key, value) in entries.into_iter().skip(1000).step_by(997) {
                assert_eq!(session.find_in_run(&volume, key).await?, [value]);
            }
            assert!(session.find_in_run(&volume, hash_group(8)).await?.is_empty());
            Ok(())
        };
        archive.run_job(job).await.unwrap();
    }

    #[test]
    fn runs_cover_every_volume_once() {
        for volume_count in [0, 1, 15, 16, 17, 256, 4095, 3 * MAX_RUN_VOLUMES + 273] {
            let mut end = volume_count;
            for number in list_runs(volume_count) {
                assert_eq!(number + 1, end);
                end -= count_run_volumes(number);
            }
            assert_eq!(end, 0);
        }
        assert_eq!(list_runs(3 * MAX_RUN_VOLUMES + 273).count(), 6);
    }
}
