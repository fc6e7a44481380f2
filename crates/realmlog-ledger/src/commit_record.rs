//! The stored form of a commit: consecutive records, each holding a chunk of its entries, so that
//! reading one entry of a large commit decodes only its chunk.

use realmlog_protocol::{Action, CommitCertificate, Cursor, Entry, Event, Hash, RealmId};
use realmlog_store::codec::{
    self, CodecError, EntryContext, ValueClass, read_array, read_borsh, read_varint,
    read_varint_u32, write_borsh, write_varint,
};
use realmlog_store::{BodyLocation, BodyLog, RecordDecoder, RecordEncoder};

use realmlog_core::CommitSummary;

pub(crate) const MAX_CHUNK_ENTRIES: usize = 16;
pub(crate) const SALT_BYTES: usize = 16;

/// The first payload byte of a chunk has this bit set. That of a side record does not.
const IS_CHUNK: u8 = 0x80;
const HAS_CERTIFICATE: u8 = 1;
const HAS_HANDOFF: u8 = 2;
const IS_CONTINUATION: u8 = 4;
const HAS_CONTINUATION: u8 = 8;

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
#[derive(Default)]
pub(crate) struct CommitLinks<Certificate> {
    /// The hash of the previous commit, or the realm id in commit 0.
    pub predecessor: Hash,
    pub handoff: Option<Certificate>,
    pub certificate: Option<Certificate>,
}

pub(crate) struct ChunkEntry<E = Entry> {
    pub entry: E,
    pub body: Option<BodyLocation>,
    /// For a post, the truncated `hash_identity` of its author. Otherwise zero.
    pub author_fingerprint: u32,
}

pub(crate) struct Chunk {
    pub location: u64,
    pub header: ChunkHeader,
    pub links: Option<CommitLinks<CommitCertificate>>,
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

    fn get_entry_context(&self, realm: RealmId) -> EntryContext {
        EntryContext { realm, commit_number: self.commit_number, timestamp: self.summary.timestamp }
    }
}

/// Returns [`CommitLinks::predecessor`] from a commit's first chunk.
pub(crate) fn parse_predecessor(mut payload: &[u8]) -> Option<Hash> {
    ChunkHeader::decode(&mut payload, read_array).ok()?;
    read_borsh(&mut payload).ok()
}

/// Returns the log for the body of `event`.
pub(crate) fn select_body_log(event: &Event) -> BodyLog {
    match event.action {
        Action::MessagePost | Action::MessageEdit(_) => BodyLog::Messages,
        _ => BodyLog::Values,
    }
}

/// Encodes one chunk. `links` is written only if `header.first_entry_index` is zero.
pub(crate) fn encode_chunk<'a>(
    realm: RealmId,
    header: &ChunkHeader,
    links: &CommitLinks<&CommitCertificate>,
    entries: impl ExactSizeIterator<Item = ChunkEntry<&'a Entry>>,
    encoder: &mut RecordEncoder,
    output: &mut Vec<u8>,
) {
    let is_first = header.first_entry_index == 0;
    output.push(
        IS_CHUNK
            + u8::from(is_first && links.certificate.is_some()) * HAS_CERTIFICATE
            + u8::from(is_first && links.handoff.is_some()) * HAS_HANDOFF
            + u8::from(!is_first) * IS_CONTINUATION
            + u8::from(header.has_continuation) * HAS_CONTINUATION,
    );
    write_varint(header.realm_start, output);
    write_varint(header.commit_number, output);
    write_varint(header.summary.timestamp, output);
    write_varint(header.summary.event_count - header.commit_number, output);
    encoder.write_referable(ValueClass::Transient, &header.summary.state_digest.0, output);
    if is_first {
        write_borsh(&links.predecessor, output);
        for certificate in [links.handoff, links.certificate].into_iter().flatten() {
            codec::encode_certificate(certificate, encoder, output);
        }
    } else {
        write_varint(header.first_entry_index.into(), output);
    }
    let context = header.get_entry_context(realm);
    write_varint(entries.len() as u64, output);
    for ChunkEntry { entry, body, author_fingerprint } in entries {
        codec::encode_entry(entry, &context, encoder, output);
        write_varint(body.map_or(0, |body| body.location + 1), output);
        if matches!(entry.event.action, Action::MessagePost) {
            output.extend_from_slice(&author_fingerprint.to_le_bytes());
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
    let (header, flags) = ChunkHeader::decode(input, |input| {
        dictionary.read_referable(ValueClass::Transient, input)
    })?;
    let mut links = None;
    if flags & IS_CONTINUATION == 0 {
        let predecessor = read_borsh(input)?;
        let mut decode_if = |flag| {
            (flags & flag != 0).then(|| codec::decode_certificate(input, dictionary)).transpose()
        };
        let (handoff, certificate) = (decode_if(HAS_HANDOFF)?, decode_if(HAS_CERTIFICATE)?);
        links = Some(CommitLinks { predecessor, handoff, certificate });
    }
    let context = header.get_entry_context(realm);
    let entries = codec::decode_list(input, |input| {
        let entry = codec::decode_entry(input, &context, dictionary)?;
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
