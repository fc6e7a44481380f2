//! The encoding of one frame of the copy stream.
//!
//! A frame is its position, the lengths of three sections, and four sections: the facts of its runs,
//! the two parts of their record templates, and their bodies.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Basis, CircleId, CommitHeader, EventId, Hash, OrganizationId, RealmId};
use realmlog_store::codec::{
    CodecError, read_array, read_borsh, read_varint, write_borsh, write_varint,
};
use realmlog_store::{BodyLog, TemplateBuffer, Templates};
use smallvec::SmallVec;

use crate::commit_facts::{CommitFacts, EntryBody, EntryFacts};
use crate::commit_record::{MAX_CHUNK_ENTRIES, SALT_BYTES};

/// The capacity that a section keeps for the next frame.
const RETAINED_SECTION_BYTES: usize = 512 << 10;

/// The tags that precede each commit of a run, and end the run.
const CONTENT_COMMIT: u8 = 0;
const AUTHORITY_COMMIT: u8 = 1;
const CERTIFIED_END: u8 = 2;
const UNCERTIFIED_END: u8 = 3;

/// The tags of a body.
const ABSENT_BODY: u8 = 0;
const MESSAGE_BODY: u8 = BodyLog::Messages as u8;
const VALUE_BODY: u8 = BodyLog::Values as u8;
const MISSING_BODY: u8 = 3;

/// A frame can be decoded only after all frames with the same `stream_id` and a lower `frame_index`.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct StreamPosition {
    pub stream_id: u64,
    pub frame_index: u64,
}

/// The sections of the frame that is being written.
#[derive(Default)]
pub(crate) struct FrameWriter {
    facts: Vec<u8>,
    pub templates: TemplateBuffer,
    bodies: Vec<u8>,
    is_run_open: bool,
}

impl FrameWriter {
    pub fn count_bytes(&self) -> usize {
        let TemplateBuffer { operations, bytes } = &self.templates;
        self.facts.len() + operations.len() + bytes.len() + self.bodies.len()
    }

    /// Adds `commit` and `state_writes` to the open run, or begins a run with them.
    pub fn write_commit(
        &mut self,
        commit: &CommitFacts,
        state_writes: &[u8],
        genesis_station: Option<OrganizationId>,
    ) {
        let (header, output) = (&commit.header, &mut self.facts);
        if !std::mem::replace(&mut self.is_run_open, true) {
            output.extend_from_slice(header.realm.as_bytes());
            write_varint(header.number, output);
            output.extend_from_slice(&header.previous_hash.0);
            write_borsh(&genesis_station, output);
        }
        output.push(if commit.has_authority_change { AUTHORITY_COMMIT } else { CONTENT_COMMIT });
        output.extend_from_slice(&header.timestamp.to_le_bytes());
        for hash in [&header.entries_hash, &header.state_digest, &commit.hash] {
            output.extend_from_slice(&hash.0);
        }
        write_varint(state_writes.len() as u64, output);
        output.extend_from_slice(state_writes);
        write_varint(commit.entries.len() as u64, output);
        commit.entries.iter().for_each(|entry| self.write_entry(entry));
    }

    /// Ends the open run, if there is one.
    pub fn finish_run(&mut self, is_certified: bool) {
        if std::mem::take(&mut self.is_run_open) {
            self.facts.push(if is_certified { CERTIFIED_END } else { UNCERTIFIED_END });
        }
    }

    /// Moves the frame to `output`.
    pub(super) fn finish_frame(&mut self, position: StreamPosition, output: &mut Vec<u8>) {
        output.reserve(self.count_bytes() + size_of::<(StreamPosition, [u64; 3])>());
        write_borsh(&position, output);
        let TemplateBuffer { operations, bytes } = &mut self.templates;
        let sections = [&mut self.facts, operations, bytes, &mut self.bodies];
        sections[..3].iter().for_each(|section| write_varint(section.len() as u64, output));
        for section in sections {
            output.append(section);
            section.shrink_to(RETAINED_SECTION_BYTES);
        }
    }

    fn write_entry(&mut self, entry: &EntryFacts) {
        let output = &mut self.facts;
        output.extend_from_slice(entry.event_id.as_bytes());
        write_varint(entry.basis.commit_number, output);
        output.extend_from_slice(&entry.basis.state_digest.0);
        write_borsh(&entry.kind, output);
        match entry.body {
            EntryBody::Absent => output.push(ABSENT_BODY),
            EntryBody::Missing(circle) => write_borsh(&(MISSING_BODY, circle), output),
            EntryBody::Present { log, salt, content } => {
                output.push(log as u8);
                write_varint((SALT_BYTES + content.len()) as u64, output);
                self.bodies.extend_from_slice(salt);
                self.bodies.extend_from_slice(content);
            }
        }
    }
}

/// A received frame of the copy stream.
pub struct CopyFrame<'a> {
    pub(super) position: StreamPosition,
    pub(super) runs: Vec<CopiedRun<'a>>,
}

/// At least one consecutive commit of a realm, which a sibling has applied.
pub struct CopiedRun<'a> {
    /// Each commit with its state writes.
    pub(super) commits: Vec<(CommitFacts<'a>, &'a [u8])>,
    pub(super) templates: Templates<'a>,
    /// A run without a certificate ends before an invalid commit, and travels in its proof.
    pub(super) is_certified: bool,
    /// The realm's first station, if the run begins at commit 0.
    pub genesis_station: Option<OrganizationId>,
}

impl CopiedRun<'_> {
    /// Returns the header of the last commit.
    pub fn get_last_header(&self) -> &CommitHeader {
        &self.commits[self.commits.len() - 1].0.header
    }
}

impl<'a> CopyFrame<'a> {
    /// Checks the structure of the frame in `input`, without copying its records or bodies.
    pub fn parse(mut input: &'a [u8]) -> Result<Self, CodecError> {
        let input = &mut input;
        let position = read_borsh(input)?;
        let lengths = [read_varint(input)?, read_varint(input)?, read_varint(input)?];
        let [facts, operations, template_bytes] = lengths.map(|length| read_slice(input, length));
        let (mut facts, mut runs) = (facts?, Vec::new());
        let mut reader =
            FrameReader { operations: operations?, template_bytes: template_bytes?, bodies: input };
        while !facts.is_empty() {
            runs.push(reader.read_run(&mut facts)?);
        }
        Ok(Self { position, runs })
    }

    /// Lists the realm of each run.
    pub fn list_realms(&self) -> impl Iterator<Item = RealmId> {
        self.runs.iter().map(|run| run.get_last_header().realm)
    }
}

/// The unread parts of the sections after the facts.
struct FrameReader<'a> {
    operations: &'a [u8],
    template_bytes: &'a [u8],
    bodies: &'a [u8],
}

impl<'a> FrameReader<'a> {
    fn read_run(&mut self, input: &mut &'a [u8]) -> Result<CopiedRun<'a>, CodecError> {
        let realm = RealmId(read_hash(input)?);
        let (mut number, mut previous_hash) = (read_varint(input)?, read_hash(input)?);
        let genesis_station = read_borsh(input)?;
        let (mut commits, mut record_count) = (Vec::with_capacity(1), 0);
        let is_certified = loop {
            let has_authority_change = match read_array(input)? {
                [tag @ (CONTENT_COMMIT | AUTHORITY_COMMIT)] => tag == AUTHORITY_COMMIT,
                [tag @ (CERTIFIED_END | UNCERTIFIED_END)] if !commits.is_empty() => {
                    break tag == CERTIFIED_END;
                }
                [tag] => return Err(build_value_error("commit tag", tag)),
            };
            let timestamp = u64::from_le_bytes(read_array(input)?);
            let (entries_hash, state_digest) = (read_hash(input)?, read_hash(input)?);
            let header = CommitHeader {
                realm,
                number,
                previous_hash,
                timestamp,
                entries_hash,
                state_digest,
            };
            let (hash, write_bytes) = (read_hash(input)?, read_varint(input)?);
            let state_writes = read_slice(input, write_bytes)?;
            let mut entries = SmallVec::new();
            for _ in 0..read_varint(input)? {
                entries.push(self.read_entry(input)?);
            }
            if entries.is_empty() {
                return Err(build_value_error("entry count", 0));
            }
            record_count += entries.len().div_ceil(MAX_CHUNK_ENTRIES);
            commits
                .push((CommitFacts { header, hash, has_authority_change, entries }, state_writes));
            (number, previous_hash) = (number.saturating_add(1), hash);
        };
        let templates =
            Templates::split_off(&mut self.operations, &mut self.template_bytes, record_count)?;
        Ok(CopiedRun { commits, templates, is_certified, genesis_station })
    }

    fn read_entry(&mut self, input: &mut &[u8]) -> Result<EntryFacts<'a>, CodecError> {
        let event_id = EventId(read_hash(input)?);
        let basis = Basis { commit_number: read_varint(input)?, state_digest: read_hash(input)? };
        let kind = read_borsh(input)?;
        let body = match read_array(input)? {
            [ABSENT_BODY] => EntryBody::Absent,
            [MISSING_BODY] => EntryBody::Missing(CircleId(read_hash(input)?)),
            [MESSAGE_BODY] => self.read_body(BodyLog::Messages, read_varint(input)?)?,
            [VALUE_BODY] => self.read_body(BodyLog::Values, read_varint(input)?)?,
            [tag] => return Err(build_value_error("body tag", tag)),
        };
        Ok(EntryFacts { event_id, basis, kind, body })
    }

    fn read_body(&mut self, log: BodyLog, length: u64) -> Result<EntryBody<'a>, CodecError> {
        let bytes = read_slice(&mut self.bodies, length)?;
        let (salt, content) = bytes.split_first_chunk().ok_or(CodecError::Truncated)?;
        Ok(EntryBody::Present { log, salt, content })
    }
}

fn read_hash(input: &mut &[u8]) -> Result<Hash, CodecError> {
    read_array(input).map(Hash)
}

fn read_slice<'a>(input: &mut &'a [u8], length: u64) -> Result<&'a [u8], CodecError> {
    input.split_off(..length as usize).ok_or(CodecError::Truncated)
}

fn build_value_error(field: &'static str, value: u8) -> CodecError {
    CodecError::InvalidValue { field, value: value.into() }
}
