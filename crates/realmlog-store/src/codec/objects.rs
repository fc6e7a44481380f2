//! The compact encoding of protocol objects.

use realmlog_crypto::MerklePath;
use realmlog_protocol::{
    Admission, AuthorityCheckpoint, Basis, BatchSignature, BodyDigest, CircleId, Commit,
    CommitCertificate, CommitRun, Entry, Event, EvidenceId, Handoff, Hash, OrganizationId, RealmId,
    Signature, SignedEvent, Timestamp, TransactionId, TransactionLink,
};

use super::ValueClass::{Identifier, Transient};
use super::primitives::*;
use super::{DecodeDictionary, EncodeDictionary};

/// The commit around an entry. Numbers and times are encoded relative to it; both ends may use
/// the default where there is no commit yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct EntryContext {
    /// The commit's realm.
    pub realm: RealmId,
    /// The commit's number.
    pub commit_number: u64,
    /// The commit's timestamp.
    pub timestamp: Timestamp,
}

const HAS_OTHER_REALM: u8 = 1;
const HAS_OTHER_CIRCLE: u8 = 2;
const HAS_NOT_AFTER: u8 = 4;
const HAS_BODY: u8 = 8;
const HAS_TRANSACTION: u8 = 16;
const ALL_EVENT_FLAGS: u8 = 31;

/// Items for which a decoder allocates before it has read them.
const MAX_PREALLOCATED_ITEMS: usize = 256;

/// An entry's nonce and its producer's signature are never abbreviated.
const MIN_ENTRY_BYTES: usize = 72;

/// Encodes a long-lived id.
pub fn encode_id(id: &Hash, dictionary: &mut impl EncodeDictionary, output: &mut Vec<u8>) {
    dictionary.encode_value(Identifier, &id.0, output);
}

/// Reverses [`encode_id`].
pub fn decode_id(
    input: &mut &[u8],
    dictionary: &mut impl DecodeDictionary,
) -> Result<Hash, CodecError> {
    dictionary.decode_value(Identifier, input).map(Hash)
}

/// Encodes an event header and its signature.
pub fn encode_signed_event(
    event: &SignedEvent,
    context: &EntryContext,
    dictionary: &mut impl EncodeDictionary,
    output: &mut Vec<u8>,
) {
    let has_other_realm = event.realm != context.realm;
    let has_other_circle = event.circle != event.realm.get_root_circle();
    output.push(
        u8::from(has_other_realm) * HAS_OTHER_REALM
            + u8::from(has_other_circle) * HAS_OTHER_CIRCLE
            + u8::from(event.not_after.is_some()) * HAS_NOT_AFTER
            + u8::from(event.body.is_some()) * HAS_BODY
            + u8::from(event.transaction.is_some()) * HAS_TRANSACTION,
    );
    if has_other_realm {
        encode_id(&event.realm.0, dictionary, output);
    }
    if has_other_circle {
        encode_id(&event.circle.0, dictionary, output);
    }
    dictionary.encode_evidence_id(&event.evidence_id, output);
    write_delta(event.basis.commit_number, context.commit_number, output);
    dictionary.encode_basis_digest(&event.basis.state_digest.0, output);
    output.extend_from_slice(&event.nonce);
    if let Some(not_after) = event.not_after {
        write_delta(not_after, context.timestamp, output);
    }
    if let Some(link) = &event.transaction {
        dictionary.encode_value(Transient, link.id.as_bytes(), output);
        write_borsh(&(link.index, link.count, link.idempotency), output);
    }
    write_borsh(&event.action, output);
    if let Some(body) = &event.body {
        output.extend_from_slice(&body.hash.0);
        write_varint(body.length.into(), output);
    }
    output.extend_from_slice(&event.signature.0);
}

/// Reverses [`encode_signed_event`].
pub fn decode_signed_event(
    input: &mut &[u8],
    context: &EntryContext,
    dictionary: &mut impl DecodeDictionary,
) -> Result<SignedEvent, CodecError> {
    let flags = read_bounded_varint(input, "event flags", ALL_EVENT_FLAGS.into())? as u8;
    let realm = match flags & HAS_OTHER_REALM {
        0 => context.realm,
        _ => RealmId(decode_id(input, dictionary)?),
    };
    let content = Event {
        realm,
        circle: match flags & HAS_OTHER_CIRCLE {
            0 => realm.get_root_circle(),
            _ => CircleId(decode_id(input, dictionary)?),
        },
        evidence_id: EvidenceId(decode_id(input, dictionary)?),
        basis: Basis {
            commit_number: read_delta(input, context.commit_number)?,
            state_digest: Hash(dictionary.decode_value(Transient, input)?),
        },
        nonce: read_array(input)?,
        not_after: match flags & HAS_NOT_AFTER {
            0 => None,
            _ => Some(read_delta(input, context.timestamp)?),
        },
        transaction: match flags & HAS_TRANSACTION {
            0 => None,
            _ => {
                let id = TransactionId(Hash(dictionary.decode_value(Transient, input)?));
                let (index, count, idempotency) = read_borsh(input)?;
                Some(Box::new(TransactionLink { id, index, count, idempotency }))
            }
        },
        action: read_borsh(input)?,
        body: match flags & HAS_BODY {
            0 => None,
            _ => Some(BodyDigest {
                hash: Hash(read_array(input)?),
                length: read_varint_u32(input, "body length")?,
            }),
        },
    };
    Ok(SignedEvent { content, signature: Signature(read_array(input)?) })
}

/// Encodes an event and its admission.
pub fn encode_entry(
    entry: &Entry,
    context: &EntryContext,
    dictionary: &mut impl EncodeDictionary,
    output: &mut Vec<u8>,
) {
    let Admission { checkpoint, time, batch } = &entry.admission;
    let ids = [
        &entry.event.circle.0,
        &entry.event.evidence_id.0,
        &checkpoint.organization.0,
        &checkpoint.station_certificate.0,
        &checkpoint.revocation_hash.0,
    ];
    dictionary.prefetch_values(Identifier, ids.into_iter());
    let digests = batch.path.siblings.iter().chain([&entry.event.basis.state_digest]);
    dictionary.prefetch_values(Transient, digests);
    encode_signed_event(&entry.event, context, dictionary, output);
    encode_id(&checkpoint.organization.0, dictionary, output);
    dictionary.encode_evidence_id(&checkpoint.station_certificate, output);
    write_varint(checkpoint.revocation_count, output);
    dictionary.encode_evidence_id(&checkpoint.revocation_hash, output);
    write_delta(*time, context.timestamp, output);
    encode_batch_signature(batch, dictionary, output);
}

/// Reverses [`encode_entry`].
pub fn decode_entry(
    input: &mut &[u8],
    context: &EntryContext,
    dictionary: &mut impl DecodeDictionary,
) -> Result<Entry, CodecError> {
    let event = decode_signed_event(input, context, dictionary)?;
    Ok(Entry { event, admission: decode_admission(input, context, dictionary)? })
}

/// Decodes the part of an entry that follows its event.
#[inline]
pub fn decode_admission(
    input: &mut &[u8],
    context: &EntryContext,
    dictionary: &mut impl DecodeDictionary,
) -> Result<Admission, CodecError> {
    Ok(Admission {
        checkpoint: AuthorityCheckpoint {
            organization: OrganizationId(decode_id(input, dictionary)?),
            station_certificate: EvidenceId(decode_id(input, dictionary)?),
            revocation_count: read_varint(input)?,
            revocation_hash: EvidenceId(decode_id(input, dictionary)?),
        },
        time: read_delta(input, context.timestamp)?,
        batch: decode_batch_signature(input, dictionary)?,
    })
}

/// Encodes a batch signature. Others of the same batch cost little more than their own leaf.
pub fn encode_batch_signature(
    batch: &BatchSignature,
    dictionary: &mut impl EncodeDictionary,
    output: &mut Vec<u8>,
) {
    for half in batch.signature.0.as_chunks().0 {
        dictionary.encode_value(Transient, half, output);
    }
    write_varint(batch.path.directions.into(), output);
    write_varint(batch.path.siblings.len() as u64, output);
    for sibling in &batch.path.siblings {
        dictionary.encode_value(Transient, &sibling.0, output);
    }
}

/// Reverses [`encode_batch_signature`].
pub fn decode_batch_signature(
    input: &mut &[u8],
    dictionary: &mut impl DecodeDictionary,
) -> Result<BatchSignature, CodecError> {
    let mut signature = Signature::ZERO;
    for half in signature.0.as_chunks_mut().0 {
        *half = dictionary.decode_value(Transient, input)?;
    }
    let directions = read_varint_u32(input, "path directions")?;
    // A one-byte reference decodes to 32 bytes, and memory budgets count entries, not siblings.
    read_bounded_varint(&mut &input[..], "path length", MerklePath::MAX_LENGTH as u64)?;
    let siblings = decode_list(input, |input| dictionary.decode_value(Transient, input).map(Hash))?;
    Ok(BatchSignature { signature, path: MerklePath { directions, siblings } })
}

/// Encodes a commit certificate.
pub fn encode_certificate(
    certificate: &CommitCertificate,
    dictionary: &mut impl EncodeDictionary,
    output: &mut Vec<u8>,
) {
    dictionary.prefetch_values(Transient, certificate.batch.path.siblings.iter());
    dictionary.encode_evidence_id(&certificate.station_certificate, output);
    encode_batch_signature(&certificate.batch, dictionary, output);
}

/// Reverses [`encode_certificate`].
pub fn decode_certificate(
    input: &mut &[u8],
    dictionary: &mut impl DecodeDictionary,
) -> Result<CommitCertificate, CodecError> {
    let station_certificate = EvidenceId(decode_id(input, dictionary)?);
    Ok(CommitCertificate { station_certificate, batch: decode_batch_signature(input, dictionary)? })
}

/// Appends the canonical encoding of a commit's `handoff` field.
#[inline]
pub fn write_handoff(handoff: Option<&Handoff>, output: &mut Vec<u8>) {
    Handoff::write_optional(&handoff, output).expect("a Vec accepts every write");
}

/// Reverses [`write_handoff`].
#[inline]
pub fn read_handoff(input: &mut &[u8]) -> Result<Option<Box<Handoff>>, CodecError> {
    #[derive(borsh::BorshDeserialize)]
    struct Field(#[borsh(deserialize_with = "Handoff::read_optional")] Option<Box<Handoff>>);
    read_borsh(input).map(|Field(handoff)| handoff)
}

/// Encodes consecutive commits.
pub fn encode_run(run: &CommitRun, dictionary: &mut impl EncodeDictionary, output: &mut Vec<u8>) {
    let commits = run.commits.iter().map(|commit| CommitView {
        timestamp: commit.timestamp,
        state_digest: &commit.state_digest,
        handoff: commit.handoff.as_deref(),
        entries: commit.entries.iter(),
    });
    encode_borrowed_run(
        run.realm,
        run.first_number,
        &run.previous_hash,
        commits,
        dictionary,
        output,
    );
}

/// The fields of a [`Commit`], borrowed from any representation.
pub struct CommitView<'a, Entries> {
    /// See [`Commit::timestamp`].
    pub timestamp: Timestamp,
    /// See [`Commit::state_digest`].
    pub state_digest: &'a Hash,
    /// See [`Commit::handoff`].
    pub handoff: Option<&'a Handoff>,
    /// Yields the entries in order.
    pub entries: Entries,
}

/// Writes the bytes of [`encode_run`] without building a [`CommitRun`].
pub fn encode_borrowed_run<'a>(
    realm: RealmId,
    first_number: u64,
    previous_hash: &Hash,
    commits: impl ExactSizeIterator<Item = CommitView<'a, impl ExactSizeIterator<Item = &'a Entry>>>,
    dictionary: &mut impl EncodeDictionary,
    output: &mut Vec<u8>,
) {
    encode_id(&realm.0, dictionary, output);
    write_varint(first_number, output);
    output.extend_from_slice(&previous_hash.0);
    write_varint(commits.len() as u64, output);
    let mut context = EntryContext { realm, commit_number: first_number, timestamp: 0 };
    for commit in commits {
        write_delta(commit.timestamp, context.timestamp, output);
        context.timestamp = commit.timestamp;
        dictionary.encode_value(Transient, &commit.state_digest.0, output);
        write_handoff(commit.handoff, output);
        write_varint(commit.entries.len() as u64, output);
        for entry in commit.entries {
            encode_entry(entry, &context, dictionary, output);
        }
        context.commit_number = context.commit_number.wrapping_add(1);
    }
}

/// The work that runs may still cause. A run, a commit and an entry each count as one item.
#[derive(Clone, Copy, Debug)]
pub struct ItemBudget {
    max_count: usize,
    used_count: usize,
}

impl ItemBudget {
    /// A handoff's signature is verified alone, not in a batch.
    const ITEMS_PER_HANDOFF: usize = 16;

    /// Creates a budget of `max_count` items.
    pub fn new(max_count: usize) -> Self {
        Self { max_count, used_count: 0 }
    }

    /// Returns the items that have been charged.
    pub fn get_used_count(&self) -> usize {
        self.used_count
    }

    /// Charges what [`decode_bounded_run`] charges for `run`.
    pub fn charge_run(&mut self, run: &CommitRun) -> Result<(), CodecError> {
        self.charge_items(1 + run.commits.len())?;
        run.commits.iter().try_for_each(|commit| {
            self.charge_commit(commit.handoff.is_some(), commit.entries.len())
        })
    }

    fn charge_commit(&mut self, has_handoff: bool, entry_count: usize) -> Result<(), CodecError> {
        self.charge_items(usize::from(has_handoff) * Self::ITEMS_PER_HANDOFF + entry_count)
    }

    fn charge_items(&mut self, count: usize) -> Result<(), CodecError> {
        self.used_count = self.used_count.saturating_add(count);
        if self.used_count > self.max_count {
            let value = self.used_count as u64;
            return Err(CodecError::InvalidValue { field: "item count", value });
        }
        Ok(())
    }
}

/// Reverses [`encode_run`].
pub fn decode_run(
    input: &mut &[u8],
    dictionary: &mut impl DecodeDictionary,
) -> Result<CommitRun, CodecError> {
    decode_bounded_run(input, dictionary, &mut ItemBudget::new(usize::MAX))
}

/// Like [`decode_run`], but fails before it decodes an item that exceeds `budget`.
pub fn decode_bounded_run(
    input: &mut &[u8],
    dictionary: &mut impl DecodeDictionary,
    budget: &mut ItemBudget,
) -> Result<CommitRun, CodecError> {
    let realm = RealmId(decode_id(input, dictionary)?);
    let first_number = read_varint(input)?;
    let previous_hash = Hash(read_array(input)?);
    let mut context = EntryContext { realm, commit_number: first_number, timestamp: 0 };
    budget.charge_items(1 + read_list_length(&mut &input[..])?)?;
    let commits = decode_list(input, |input| {
        context.timestamp = read_delta(input, context.timestamp)?;
        let state_digest = Hash(dictionary.decode_value(Transient, input)?);
        let handoff = read_handoff(input)?;
        budget.charge_commit(handoff.is_some(), read_list_length(&mut &input[..])?)?;
        let max_count = input.len() / MIN_ENTRY_BYTES;
        let entries =
            decode_sized_list(input, max_count, |input| decode_entry(input, &context, dictionary))?;
        context.commit_number = context.commit_number.wrapping_add(1);
        Ok(Commit { timestamp: context.timestamp, state_digest, handoff, entries })
    })?;
    Ok(CommitRun { realm, first_number, previous_hash, commits })
}

/// Reads a varint count and that many items of at least one byte each.
pub fn decode_list<T>(
    input: &mut &[u8],
    decode_item: impl FnMut(&mut &[u8]) -> Result<T, CodecError>,
) -> Result<Vec<T>, CodecError> {
    decode_sized_list(input, MAX_PREALLOCATED_ITEMS, decode_item)
}

/// Like [`decode_list`], and allocates for up to `max_capacity` items before it reads them.
#[inline]
fn decode_sized_list<T>(
    input: &mut &[u8],
    max_capacity: usize,
    mut decode_item: impl FnMut(&mut &[u8]) -> Result<T, CodecError>,
) -> Result<Vec<T>, CodecError> {
    let count = read_list_length(input)?;
    let mut items = Vec::with_capacity(count.min(max_capacity));
    for _ in 0..count {
        items.push(decode_item(input)?);
    }
    Ok(items)
}

#[inline]
fn read_list_length(input: &mut &[u8]) -> Result<usize, CodecError> {
    Ok(read_bounded_varint(input, "list length", input.len() as u64)? as usize)
}
