//! A block: consecutive commits of one realm, which are fetched and verified together.
//!
//! Its commits are one tagged range of a volume, and its bodies, each a salt and the content, one
//! range in each body object. An event's hash authenticates its body. An erased body keeps its
//! length: its salt becomes the tag of its offset, and the rest zeros.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_core::CommitSummary;
use realmlog_ledger::{BodyStatus, RemoteCommit};
use realmlog_protocol::{Action, Body, Entry, Event, RealmId, encode};
use realmlog_store::codec::{
    self, CodecError, EntryContext, StreamDecoder, StreamEncoder, read_borsh, read_delta,
    read_varint, write_borsh, write_delta, write_varint,
};

use crate::error::{ArchiveError, Result};
use crate::volume::{Part, TAG_BYTES, Volume};

/// A descriptor with its tag.
pub(crate) const DESCRIPTOR_BYTES: u64 = 32 + 16 + 3 * 16 + TAG_BYTES as u64;

/// Where a block is in its volume.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockDescriptor {
    pub realm: RealmId,
    pub numbers: Range<u64>,
    /// In each of [`Part::OF_BLOCKS`].
    pub ranges: [Range<u64>; 3],
}

/// What an entry's body was when its block was written.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum BodyState {
    Absent,
    Stored,
    Gone,
    Redacted,
}

/// A stored body that has not been erased.
pub(crate) struct BodyRange {
    pub part: Part,
    pub offsets: Range<u64>,
}

/// Encodes the commits of one block, and appends their bodies to the volume's objects.
pub(crate) struct BlockEncoder {
    descriptor: BlockDescriptor,
    dictionary: StreamEncoder,
    content: Vec<u8>,
    previous_timestamp: u64,
}

impl BlockEncoder {
    pub fn new(realm: RealmId, first_number: u64, objects: &[Vec<u8>; 3]) -> Self {
        let ranges = objects.each_ref().map(|object| object.len() as u64..object.len() as u64);
        let descriptor = BlockDescriptor { realm, numbers: first_number..first_number, ranges };
        Self {
            descriptor,
            dictionary: StreamEncoder::default(),
            content: Vec::new(),
            previous_timestamp: 0,
        }
    }

    /// Returns the bytes of the block so far, with its bodies.
    pub fn count_bytes(&self) -> u64 {
        self.content.len() as u64 + self.descriptor.count_bytes()
    }

    /// Returns the number of the commit that can be appended.
    pub fn get_next_number(&self) -> u64 {
        self.descriptor.numbers.end
    }

    pub fn append_commit(&mut self, commit: &RemoteCommit, objects: &mut [Vec<u8>; 3]) {
        let Self { descriptor, dictionary, content, previous_timestamp } = self;
        let CommitSummary { state_digest, timestamp, event_count } = commit.summary;
        write_delta(timestamp, std::mem::replace(previous_timestamp, timestamp), content);
        write_varint(event_count, content);
        write_borsh(&commit.previous_hash, content);
        codec::write_handoff(commit.handoff.as_deref(), content);
        write_borsh(&commit.certificate, content);
        // Later events name the digest as their basis.
        codec::EncodeDictionary::encode_basis_digest(dictionary, &state_digest.0, content);
        write_varint(commit.entries.len() as u64, content);
        let context =
            EntryContext { realm: descriptor.realm, commit_number: commit.number, timestamp };
        for (entry, status) in &commit.entries {
            codec::encode_entry(entry, &context, dictionary, content);
            let state = match status {
                BodyStatus::Present(body) => {
                    let part = select_body_part(&entry.event) as usize;
                    objects[part].extend_from_slice(&body.salt);
                    objects[part].extend_from_slice(&body.content);
                    descriptor.ranges[part].end = objects[part].len() as u64;
                    BodyState::Stored
                }
                BodyStatus::Unavailable => BodyState::Absent,
                BodyStatus::Gone => BodyState::Gone,
                BodyStatus::Redacted => BodyState::Redacted,
            };
            write_borsh(&state, content);
        }
        descriptor.numbers.end = commit.number + 1;
    }

    pub fn finish(mut self, volume: &Volume, objects: &mut [Vec<u8>; 3]) -> BlockDescriptor {
        let output = &mut objects[Part::Commits as usize];
        volume.append_tagged(Part::Commits, 0, &self.content, output);
        self.descriptor.ranges[Part::Commits as usize].end = output.len() as u64;
        self.descriptor
    }
}

/// The bytes of a block. Those of expired messages are `None`.
pub(crate) type BlockBytes = [Option<Bytes>; 3];

impl BlockDescriptor {
    pub fn count_bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    pub fn overlaps(&self, numbers: &Range<u64>) -> bool {
        self.numbers.start < numbers.end && numbers.start < self.numbers.end
    }

    /// Returns this block's ranges of a volume's whole `objects`.
    pub fn select_bytes(&self, objects: &BlockBytes) -> BlockBytes {
        std::array::from_fn(|index| {
            let (object, range) = (objects[index].as_ref()?, &self.ranges[index]);
            let bytes = object.get(range.start as usize..range.end as usize);
            Some(object.slice_ref(bytes.unwrap_or_default()))
        })
    }

    pub fn append_to(&self, volume: &Volume, commits: &mut Vec<u8>) {
        volume.append_tagged(Part::Commits, 0, &encode(self), commits);
    }

    /// Verifies the descriptors in `bytes`, which start at `offset` of the volume's commits.
    pub fn decode_list(volume: &Volume, offset: u64, bytes: &[u8]) -> Result<Vec<Self>> {
        let offsets = (offset..).step_by(DESCRIPTOR_BYTES as usize);
        let decode = |(bytes, offset)| {
            let content = volume.verify_tagged(Part::Commits, offset, bytes)?;
            borsh::from_slice(content).map_err(|_| volume.describe_damage(Part::Commits, offset))
        };
        bytes.chunks(DESCRIPTOR_BYTES as usize).zip(offsets).map(decode).collect()
    }

    /// Returns the intact descriptors in `commits`, the whole object of `volume` or a truncated one.
    pub fn salvage_all(volume: &Volume, commits: &[u8]) -> Vec<Self> {
        let bytes = commits.get(volume.descriptor_offset as usize..).unwrap_or_default();
        let offsets = (volume.descriptor_offset..).step_by(DESCRIPTOR_BYTES as usize);
        let descriptors = bytes.chunks(DESCRIPTOR_BYTES as usize).zip(offsets);
        let lists =
            descriptors.flat_map(|(bytes, offset)| Self::decode_list(volume, offset, bytes));
        lists.flatten().collect()
    }

    /// Verifies all descriptors in the whole `objects` of `volume`.
    pub fn decode_all(volume: &Volume, objects: &BlockBytes) -> Result<Vec<Self>> {
        let commits = objects[Part::Commits as usize].as_deref().unwrap_or_default();
        if commits.len() as u64 != volume.lengths[Part::Commits as usize] {
            return Err(volume.describe_damage(Part::Commits, commits.len() as u64));
        }
        Self::decode_list(
            volume,
            volume.descriptor_offset,
            &commits[volume.descriptor_offset as usize..],
        )
    }

    /// Verifies and decodes the block, and calls `visit_body` for each body that it holds. A body
    /// that [`erase_body`] has overwritten gets `erased_status`.
    pub fn decode_commits(
        &self,
        volume: &Volume,
        bytes: &BlockBytes,
        erased_status: &BodyStatus,
        visit_body: impl FnMut(&Event, BodyRange),
    ) -> Result<Vec<RemoteCommit>> {
        self.decode_with_handler(volume, bytes, erased_status, visit_body, Err)
    }

    /// Like [`Self::decode_commits`], but a damaged body is gone. Also returns the first such damage.
    pub fn salvage_commits(
        &self,
        volume: &Volume,
        bytes: &BlockBytes,
    ) -> Result<(Vec<RemoteCommit>, Option<ArchiveError>)> {
        let mut first_damage = None;
        let omit_body = |damage| {
            first_damage.get_or_insert(damage);
            Ok(None)
        };
        let commits =
            self.decode_with_handler(volume, bytes, &BodyStatus::Gone, |_, _| (), omit_body)?;
        Ok((commits, first_damage))
    }

    /// `handle_damage` replaces the result of [`Self::decode_body`] for a damaged body.
    pub fn decode_with_handler(
        &self,
        volume: &Volume,
        bytes: &BlockBytes,
        erased_status: &BodyStatus,
        mut visit_body: impl FnMut(&Event, BodyRange),
        mut handle_damage: impl FnMut(ArchiveError) -> Result<Option<BodyStatus>>,
    ) -> Result<Vec<RemoteCommit>> {
        let mut offsets = self.ranges.each_ref().map(|range| range.start);
        let commit_bytes = bytes[Part::Commits as usize].as_deref().unwrap_or_default();
        let input = &mut volume.verify_tagged(Part::Commits, offsets[0], commit_bytes)?;
        let (mut dictionary, mut timestamp) = (StreamDecoder::default(), 0);
        let mut commits = Vec::with_capacity((self.numbers.end - self.numbers.start) as usize);
        for number in self.numbers.clone() {
            let decoded = self.decode_commit(number, timestamp, input, &mut dictionary);
            let (mut commit, entries) =
                decoded.map_err(|_| volume.describe_damage(Part::Commits, offsets[0]))?;
            timestamp = commit.summary.timestamp;
            commit.entries.reserve_exact(entries.len());
            for (entry, state) in entries {
                let status = match (state, entry.event.body) {
                    (BodyState::Stored, Some(digest)) => {
                        let part = select_body_part(&entry.event);
                        let start = offsets[part as usize];
                        offsets[part as usize] += TAG_BYTES as u64 + u64::from(digest.length);
                        let range = BodyRange { part, offsets: start..offsets[part as usize] };
                        let status = self.decode_body(volume, bytes, &entry.event, &range);
                        let status = status.or_else(&mut handle_damage)?;
                        let status = status.unwrap_or_else(|| erased_status.clone());
                        if status.get_present().is_some() {
                            visit_body(&entry.event, range);
                        }
                        status
                    }
                    (BodyState::Gone, _) => BodyStatus::Gone,
                    (BodyState::Redacted, _) => BodyStatus::Redacted,
                    _ => BodyStatus::Unavailable,
                };
                commit.entries.push((entry, status));
            }
            commits.push(commit);
        }
        Ok(commits)
    }

    /// Returns the commit without entries, and those.
    fn decode_commit(
        &self,
        number: u64,
        previous_timestamp: u64,
        input: &mut &[u8],
        dictionary: &mut StreamDecoder,
    ) -> Result<(RemoteCommit, Vec<(Entry, BodyState)>), CodecError> {
        let (timestamp, event_count) =
            (read_delta(input, previous_timestamp)?, read_varint(input)?);
        let (previous_hash, handoff, certificate) =
            (read_borsh(input)?, codec::read_handoff(input)?, read_borsh(input)?);
        let digest =
            codec::DecodeDictionary::decode_value(dictionary, codec::ValueClass::Transient, input)?;
        let summary =
            CommitSummary { state_digest: realmlog_protocol::Hash(digest), timestamp, event_count };
        let context = EntryContext { realm: self.realm, commit_number: number, timestamp };
        let entries = codec::decode_list(input, |input| {
            Ok((codec::decode_entry(input, &context, dictionary)?, read_borsh(input)?))
        })?;
        Ok((
            RemoteCommit {
                number,
                summary,
                previous_hash,
                handoff,
                certificate,
                entries: Vec::new(),
            },
            entries,
        ))
    }

    /// Returns `None` for an overwritten body.
    fn decode_body(
        &self,
        volume: &Volume,
        bytes: &BlockBytes,
        event: &Event,
        range: &BodyRange,
    ) -> Result<Option<BodyStatus>> {
        let BodyRange { part, offsets } = range;
        let Some(bytes) = &bytes[*part as usize] else { return Ok(Some(BodyStatus::Gone)) };
        let base = self.ranges[*part as usize].start;
        let stored = bytes.get((offsets.start - base) as usize..(offsets.end - base) as usize);
        let damage = || volume.describe_damage(*part, offsets.start);
        let (salt, content) = stored.and_then(<[u8]>::split_first_chunk).ok_or_else(damage)?;
        let body = Body { salt: *salt, content: bytes.slice_ref(content) };
        if event.body == Some(body.compute_digest()) {
            return Ok(Some(BodyStatus::Present(body)));
        }
        let is_erased = match volume.is_key_unknown {
            true => content.iter().all(|byte| *byte == 0),
            false => *salt == volume.compute_tag(*part, offsets.start, &[]),
        };
        is_erased.then_some(None).ok_or_else(damage)
    }
}

/// Erases the body at `offsets` in `object`, the whole `part` of `volume`.
pub(crate) fn erase_body(
    volume: &Volume,
    part: Part,
    offsets: Range<u64>,
    object: &mut [u8],
) -> Result<()> {
    let body = object.get_mut(offsets.start as usize..offsets.end as usize);
    let body = body.ok_or_else(|| volume.describe_damage(part, offsets.start))?;
    body.fill(0);
    body[..TAG_BYTES].copy_from_slice(&volume.compute_tag(part, offsets.start, &[]));
    Ok(())
}

/// Returns whether the event of `entry` has a body that is neither present nor known to be redacted.
pub(crate) fn is_body_missing((entry, status): &(Entry, BodyStatus)) -> bool {
    entry.event.body.is_some() && matches!(status, BodyStatus::Gone | BodyStatus::Unavailable)
}

pub(crate) fn select_body_part(event: &Event) -> Part {
    match event.action {
        Action::MessagePost | Action::MessageEdit(_) => Part::Messages,
        _ => Part::Values,
    }
}
