//! The compact encoding of runs with bodies.

use std::borrow::Borrow;
use std::sync::Arc;

use bytes::Bytes;
use realmlog_core::VerifiedEntry;
use realmlog_ledger::AppliedCommit;
use realmlog_protocol::{Body, CertifiedRun, CommitCertificate, limits::MAX_BODY_BYTES};
use realmlog_store::codec::{
    CodecError, CommitView, DecodeDictionary, EncodeDictionary, ItemBudget, StreamDecoder,
    StreamEncoder, decode_bounded_run, decode_certificate, encode_borrowed_run, encode_certificate,
    encode_run, read_array, read_bounded_varint, write_varint,
};

use super::RunWithBodies;
use super::bounds::create_frame_budget;

/// Appends the commits, the certificate and one optional body per entry to `output`.
pub fn encode_compact_run(run: &RunWithBodies, encoder: &mut StreamEncoder, output: &mut Vec<u8>) {
    encode_run(&run.certified.run, encoder, output);
    encode_certificate(&run.certified.certificate, encoder, output);
    for index in 0..count_entries(&run.certified) {
        encode_body(run.bodies.get(index).and_then(Option::as_ref), output);
    }
}

/// Decodes runs that [`encode_compact_run`] wrote, up to the end of `input`.
pub fn decode_compact_runs(
    mut input: &[u8],
    decoder: &mut StreamDecoder,
) -> Result<Vec<RunWithBodies>, CodecError> {
    let (mut runs, mut budget) = (Vec::new(), create_frame_budget());
    while !input.is_empty() {
        runs.push(decode_compact_run(&mut input, decoder, &mut budget)?);
    }
    Ok(runs)
}

pub(crate) fn decode_compact_run(
    input: &mut &[u8],
    decoder: &mut impl DecodeDictionary,
    budget: &mut ItemBudget,
) -> Result<RunWithBodies, CodecError> {
    decode_run_with(input, decoder, budget, Bytes::copy_from_slice)
}

/// `build_content` receives the content of each body, which is a part of `input`.
pub(super) fn decode_run_with(
    input: &mut &[u8],
    decoder: &mut impl DecodeDictionary,
    budget: &mut ItemBudget,
    build_content: impl Fn(&[u8]) -> Bytes,
) -> Result<RunWithBodies, CodecError> {
    let run = decode_bounded_run(input, decoder, budget)?;
    let certified = CertifiedRun { run, certificate: decode_certificate(input, decoder)? };
    let entry_count = count_entries(&certified);
    let mut bodies = Vec::with_capacity(entry_count);
    for _ in 0..entry_count {
        bodies.push(decode_body(input, &build_content)?);
    }
    Ok(RunWithBodies { certified, bodies })
}

impl<Run: Borrow<CertifiedRun>> RunWithBodies<Run> {
    /// Returns the number of entries in all commits.
    pub fn count_entries(&self) -> usize {
        count_entries(self.certified.borrow())
    }
}

/// Writes the bytes of [`encode_compact_run`] for consecutive applied `commits`.
pub(crate) fn encode_applied_run<'a>(
    commits: &[Arc<AppliedCommit>],
    certificate: &CommitCertificate,
    bodies: impl Iterator<Item = Option<&'a Body>>,
    encoder: &mut impl EncodeDictionary,
    output: &mut Vec<u8>,
) {
    let views = commits.iter().map(|applied| CommitView {
        timestamp: applied.commit.get_header().timestamp,
        state_digest: &applied.commit.get_header().state_digest,
        handoff: applied.commit.get_handoff_field(),
        entries: applied.commit.get_entries().iter().map(VerifiedEntry::get_entry),
    });
    let first = commits[0].commit.get_header();
    encode_borrowed_run(first.realm, first.number, &first.previous_hash, views, encoder, output);
    encode_certificate(certificate, encoder, output);
    bodies.for_each(|body| encode_body(body, output));
}

fn count_entries(certified: &CertifiedRun) -> usize {
    certified.run.commits.iter().map(|commit| commit.entries.len()).sum()
}

fn encode_body(body: Option<&Body>, output: &mut Vec<u8>) {
    let Some(body) = body else { return output.push(0) };
    write_varint(body.content.len() as u64 + 1, output);
    output.extend_from_slice(&body.salt);
    output.extend_from_slice(&body.content);
}

fn decode_body(
    input: &mut &[u8],
    build_content: impl Fn(&[u8]) -> Bytes,
) -> Result<Option<Body>, CodecError> {
    let tag = read_bounded_varint(input, "body length plus one", MAX_BODY_BYTES as u64 + 1)?;
    let Some(length) = (tag as usize).checked_sub(1) else { return Ok(None) };
    let salt = read_array(input)?;
    let content = input.split_off(..length).ok_or(CodecError::Truncated)?;
    Ok(Some(Body { salt, content: build_content(content) }))
}
