//! The encoding of runs between siblings. Each run has a length and needs no dictionary, so the
//! receiver can sort runs by realm before it decodes them.

use std::sync::Arc;

use realmlog_ledger::AppliedCommit;
use realmlog_protocol::CommitCertificate;
use realmlog_store::codec::{
    CodecError, DecodeDictionary, EncodeDictionary, ValueClass, read_array,
};

use super::{RunWithBodies, decode_compact_run, encode_applied_run};

/// Writes every value in full.
struct NoDictionary;

impl EncodeDictionary for NoDictionary {
    fn encode_value(&mut self, _: ValueClass, value: &[u8; 32], output: &mut Vec<u8>) {
        output.extend_from_slice(value);
    }
}

impl DecodeDictionary for NoDictionary {
    fn decode_value(&mut self, _: ValueClass, input: &mut &[u8]) -> Result<[u8; 32], CodecError> {
        read_array(input)
    }
}

pub(crate) fn encode_copied_run(
    commits: &[Arc<AppliedCommit>],
    certificate: &CommitCertificate,
    output: &mut Vec<u8>,
) {
    output.extend_from_slice(&[0; 4]);
    let start = output.len();
    let bodies = commits.iter().flat_map(|applied| &applied.bodies).map(Option::as_ref);
    encode_applied_run(commits, certificate, bodies, &mut NoDictionary, output);
    let length = (output.len() - start) as u32;
    output[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Returns the first 8 bytes of the next run's realm id, and the encoded run.
pub(crate) fn split_copied_run<'a>(input: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let length = u32::from_le_bytes(read_array(input).ok()?);
    let run = input.split_off(..length as usize)?;
    Some((u64::from_le_bytes(*run.first_chunk()?), run))
}

pub(crate) fn decode_copied_run(mut input: &[u8]) -> Result<RunWithBodies, CodecError> {
    decode_compact_run(&mut input, &mut NoDictionary)
}
