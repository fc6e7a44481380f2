//! The stored form of a commit: consecutive records, each holding a chunk of its entries, so that
//! reading one entry of a large commit decodes only its chunk.

use bytes::Bytes;
use realmlog_core::{CommitSummary, VerifiedCommit};
use realmlog_protocol::{
    Action, Basis, Body, CommitCertificate, Cursor, Entry, Event, EvidenceId, Handoff, Hash,
    RealmId,
};
use realmlog_store::codec::{
    self, CodecError, DecodeDictionary, EncodeDictionary, EntryContext, ValueClass, read_array,
    read_borsh, read_varint, read_varint_u32, write_varint,
};
use realmlog_store::{
    BodyLocation, BodyLog, KeyHasher, RECORD_HEADER_BYTES, RecordDecoder, RecordEncoder,
};

use crate::commit_facts::{EntryFacts, EntryKind};
use crate::keys::hash_identity;
use crate::realm::{Realm, RecentCommit};

pub(crate) const MAX_CHUNK_ENTRIES: usize = 16;
pub(crate) const SALT_BYTES: usize = 16;

/// The first payload byte of a chunk has this bit set. That of a side record does not.
const IS_CHUNK: u8 = 0x80;
const HAS_CERTIFICATE: u8 = 1;
const HAS_HANDOFF: u8 = 2;
const IS_CONTINUATION: u8 = 4;
const HAS_CONTINUATION: u8 = 8;
const HAS_SUCCESSION: u8 = 16;

/// The start of a chunk, which is readable without the dictionary.
#[derive(Clone, Copy)]
pub(crate) struct ChunkHeader {
    /// The location of the realm's commit 0, which identifies the realm in this store.
    pub realm_start: u64,
    pub commit_number: u64,
    pub summary: CommitSummary,
    pub first_entry_index: u32,
    /// Whether the next record holds more entries of this commit.
    pub has_continuation: bool,
}

/// The fields that only a commit's first chunk holds.
pub(crate) struct CommitLinks {
    /// The hash of the previous commit, or the realm id in commit 0.
    pub predecessor: Hash,
    pub handoff: Option<Box<Handoff>>,
    pub certificate: Option<CommitCertificate>,
}

pub(crate) struct ChunkEntry {
    pub entry: Entry,
    pub body: Option<BodyLocation>,
    /// For a post, the truncated `hash_identity` of its author. Otherwise zero.
    pub author_fingerprint: u32,
}

pub(crate) struct Chunk {
    pub location: u64,
    pub header: ChunkHeader,
    pub links: Option<CommitLinks>,
    pub entries: Vec<ChunkEntry>,
}

impl ChunkHeader {
    /// Returns `None` if `payload` is not a chunk.
    pub fn parse(mut payload: &[u8]) -> Option<Self> {
        Self::decode(&mut payload, read_array).ok().map(|(header, _)| header)
    }

    /// Returns the position of the chunk's entry at `offset`.
    pub fn get_cursor(&self, offset: usize) -> Cursor {
        let entry_index = self.first_entry_index + offset as u32;
        Cursor { commit_number: self.commit_number, entry_index }
    }

    fn decode(
        input: &mut &[u8],
        read_digest: impl FnOnce(&mut &[u8]) -> Result<[u8; 32], CodecError>,
    ) -> Result<(Self, u8), CodecError> {
        let [flags] = read_array(input)?;
        if flags & IS_CHUNK == 0 {
            return Err(CodecError::InvalidValue { field: "chunk flags", value: flags.into() });
        }
        let realm_start = read_varint(input)?;
        let commit_number = read_varint(input)?;
        let summary = CommitSummary {
            timestamp: read_varint(input)?,
            event_count: read_varint(input)?.wrapping_add(commit_number),
            state_digest: Hash(read_digest(input)?),
        };
        let first_entry_index = match flags & IS_CONTINUATION {
            0 => 0,
            _ => read_varint_u32(input, "first entry index")?,
        };
        let has_continuation = flags & HAS_CONTINUATION != 0;
        Ok((
            Self { realm_start, commit_number, summary, first_entry_index, has_continuation },
            flags,
        ))
    }

    /// Returns the varints between a chunk's flags and its state digest.
    fn list_integers(&self) -> [u64; 4] {
        let CommitSummary { timestamp, event_count, .. } = self.summary;
        [self.realm_start, self.commit_number, timestamp, event_count - self.commit_number]
    }

    fn get_entry_context(&self, realm: RealmId) -> EntryContext {
        EntryContext { realm, commit_number: self.commit_number, timestamp: self.summary.timestamp }
    }
}

/// Returns [`CommitLinks::predecessor`] from a commit's first chunk.
pub(crate) fn parse_predecessor(mut payload: &[u8]) -> Option<Hash> {
    ChunkHeader::decode(&mut payload, read_array).ok()?;
    read_borsh(&mut payload).ok()
}

/// Splits stored `bytes` into a salt and a content.
pub(crate) fn parse_body(bytes: &Bytes) -> Option<Body> {
    Some(Body { salt: *bytes.first_chunk()?, content: bytes.slice(SALT_BYTES..) })
}

/// Returns the log for the body of `event`.
pub(crate) fn select_body_log(event: &Event) -> BodyLog {
    match event.action {
        Action::MessagePost | Action::MessageEdit(_) => BodyLog::Messages,
        _ => BodyLog::Values,
    }
}

/// The parts of a chunk that each node writes for itself, mostly because they depend on its store.
pub(crate) struct LocalFields<'a> {
    pub header: ChunkHeader,
    /// See [`CommitLinks::predecessor`].
    pub predecessor: &'a Hash,
    pub entries: &'a [EntryFacts<'a>],
    pub bodies: &'a [Option<BodyLocation>],
    /// The realm before the commit.
    pub realm: &'a Realm,
    pub key_hasher: KeyHasher,
}

impl LocalFields<'_> {
    /// A tag is one of these, plus `FIELD_COUNT` times the entry's offset in the chunk.
    const HEADER: u16 = 0;
    const BASIS_DIGEST: u16 = 1;
    const ENTRY_SUFFIX: u16 = 2;
    const FIELD_COUNT: u16 = 4;

    #[inline]
    pub fn write_field(&self, tag: u16, encoder: &mut RecordEncoder, output: &mut Vec<u8>) {
        let offset = usize::from(tag / Self::FIELD_COUNT);
        let Some(entry) = self.entries.get(offset) else { return };
        match tag % Self::FIELD_COUNT {
            Self::HEADER => self.write_header(output),
            Self::BASIS_DIGEST => {
                let location = self.locate_digest(&entry.basis);
                encoder.write_located_value(&entry.basis.state_digest.0, location, output);
            }
            _ => {
                write_varint(self.bodies[offset].map_or(0, |body| body.location + 1), output);
                if let EntryKind::Post { author } = &entry.kind {
                    let fingerprint = hash_identity(self.key_hasher, author) as u32;
                    output.extend_from_slice(&fingerprint.to_le_bytes());
                }
            }
        }
    }

    fn write_header(&self, output: &mut Vec<u8>) {
        self.header.list_integers().into_iter().for_each(|integer| write_varint(integer, output));
        output.extend_from_slice(&self.header.summary.state_digest.0);
        match self.header.first_entry_index {
            0 => output.extend_from_slice(&self.predecessor.0),
            index => write_varint(index.into(), output),
        }
    }

    /// Returns the location of the digest in the record of commit `basis`, if that is recent.
    fn locate_digest(&self, basis: &Basis) -> Option<u64> {
        let RecentCommit { summary, location } =
            *self.realm.get_recent_commit(basis.commit_number)?;
        let header = ChunkHeader { commit_number: basis.commit_number, summary, ..self.header };
        let varint_lengths = header.list_integers().map(|integer| (integer | 1).ilog2() / 7 + 1);
        let offset = RECORD_HEADER_BYTES as u32 + 1 + varint_lengths.iter().sum::<u32>();
        (summary.state_digest == basis.state_digest).then_some(location + u64::from(offset))
    }
}

/// Passes the local fields of a chunk to the record's encoder as such.
struct ChunkEncoder<'a, 'r> {
    encoder: &'a mut RecordEncoder<'r>,
    fields: &'a LocalFields<'a>,
    entry_offset: u16,
}

impl ChunkEncoder<'_, '_> {
    #[inline]
    fn write_local_field(&mut self, field: u16, output: &mut Vec<u8>) {
        let tag = field + LocalFields::FIELD_COUNT * self.entry_offset;
        self.encoder.write_local_field(tag, output, |tag, encoder, output| {
            self.fields.write_field(tag, encoder, output);
        });
    }
}

impl EncodeDictionary for ChunkEncoder<'_, '_> {
    fn encode_value(&mut self, class: ValueClass, value: &[u8; 32], output: &mut Vec<u8>) {
        self.encoder.encode_value(class, value, output);
    }

    fn encode_evidence_id(&mut self, id: &EvidenceId, output: &mut Vec<u8>) {
        self.encoder.encode_evidence_id(id, output);
    }

    fn encode_basis_digest(&mut self, _: &[u8; 32], output: &mut Vec<u8>) {
        self.write_local_field(LocalFields::BASIS_DIGEST, output);
    }
}

/// Encodes the chunk of `commit` that `fields` describes.
pub(crate) fn encode_chunk(
    commit: &VerifiedCommit,
    certificate: Option<&CommitCertificate>,
    fields: &LocalFields,
    encoder: &mut RecordEncoder,
    output: &mut Vec<u8>,
) {
    let first_index = fields.header.first_entry_index as usize;
    let [handoff, certificate] =
        if first_index == 0 { [commit.get_handoff(), certificate] } else { [None; 2] };
    let generation = commit.get_succession().filter(|_| first_index == 0);
    output.push(
        IS_CHUNK
            + u8::from(generation.is_some()) * HAS_SUCCESSION
            + u8::from(certificate.is_some()) * HAS_CERTIFICATE
            + u8::from(handoff.is_some()) * HAS_HANDOFF
            + u8::from(first_index > 0) * IS_CONTINUATION
            + u8::from(fields.header.has_continuation) * HAS_CONTINUATION,
    );
    let encoder = &mut ChunkEncoder { encoder, fields, entry_offset: 0 };
    encoder.write_local_field(LocalFields::HEADER, output);
    for certificate in [handoff, certificate].into_iter().flatten() {
        codec::encode_certificate(certificate, encoder, output);
    }
    if let Some(generation) = generation {
        codec::write_borsh(&generation, output);
    }
    let context = fields.header.get_entry_context(commit.get_header().realm);
    write_varint(fields.entries.len() as u64, output);
    for entry in &commit.get_entries()[first_index..][..fields.entries.len()] {
        codec::encode_entry(entry.get_entry(), &context, encoder, output);
        encoder.write_local_field(LocalFields::ENTRY_SUFFIX, output);
        encoder.entry_offset += 1;
    }
}

/// Which dictionary references of a chunk are resolved. Each can cost a system call. The others
/// decode as zeros.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChunkParts {
    All,
    /// Those in the events, without admissions, whose offsets are set in this bit mask.
    Events(u16),
}

impl ChunkParts {
    fn includes_event(self, offset: usize) -> bool {
        match self {
            Self::All => true,
            Self::Events(mask) => offset < MAX_CHUNK_ENTRIES && mask >> offset & 1 == 1,
        }
    }
}

struct PartDecoder<'a, D> {
    dictionary: &'a mut D,
    is_resolved: bool,
}

impl<D: DecodeDictionary> DecodeDictionary for PartDecoder<'_, D> {
    #[inline]
    fn decode_value(
        &mut self,
        class: ValueClass,
        input: &mut &[u8],
    ) -> Result<[u8; 32], CodecError> {
        match input.first() {
            Some(1..) if !self.is_resolved => read_varint(input).map(|_| [0; 32]),
            _ => self.dictionary.decode_value(class, input),
        }
    }
}

/// Decodes the chunk at `location`, which belongs to `realm`.
pub(crate) fn decode_chunk(
    realm: RealmId,
    location: u64,
    input: &mut &[u8],
    dictionary: &mut RecordDecoder,
) -> Result<Chunk, CodecError> {
    decode_chunk_parts(realm, location, ChunkParts::All, input, dictionary)
}

pub(crate) fn decode_chunk_parts(
    realm: RealmId,
    location: u64,
    parts: ChunkParts,
    input: &mut &[u8],
    dictionary: &mut RecordDecoder,
) -> Result<Chunk, CodecError> {
    let (header, flags) = ChunkHeader::decode(input, |input| {
        dictionary.read_referable(ValueClass::Transient, input)
    })?;
    let mut links = None;
    if flags & IS_CONTINUATION == 0 {
        let predecessor = read_borsh(input)?;
        let dictionary = &mut PartDecoder { dictionary, is_resolved: parts == ChunkParts::All };
        let mut decode_if = |flag| {
            (flags & flag != 0).then(|| codec::decode_certificate(input, dictionary)).transpose()
        };
        let (handoff, certificate) = (decode_if(HAS_HANDOFF)?, decode_if(HAS_CERTIFICATE)?);
        let generation = (flags & HAS_SUCCESSION != 0).then(|| read_borsh(input)).transpose()?;
        let handoff = Handoff::from_parts(handoff, generation);
        links = Some(CommitLinks { predecessor, handoff, certificate });
    }
    let context = header.get_entry_context(realm);
    let mut offset = 0;
    let entries = codec::decode_list(input, |input| {
        let is_resolved = parts.includes_event(offset);
        offset += 1;
        let event = codec::decode_signed_event(
            input,
            &context,
            &mut PartDecoder { dictionary, is_resolved },
        )?;
        let dictionary = &mut PartDecoder { dictionary, is_resolved: parts == ChunkParts::All };
        let entry =
            Entry { event, admission: codec::decode_admission(input, &context, dictionary)? };
        let body_location = read_varint(input)?.checked_sub(1);
        let body = body_location.zip(entry.event.body).map(|(location, digest)| BodyLocation {
            log: select_body_log(&entry.event),
            location,
            length: digest.length.saturating_add(SALT_BYTES as u32),
        });
        let author_fingerprint = match entry.event.action {
            Action::MessagePost => u32::from_le_bytes(read_array(input)?),
            _ => 0,
        };
        Ok(ChunkEntry { entry, body, author_fingerprint })
    })?;
    Ok(Chunk { location, header, links, entries })
}
