//! The limits that decoding applies to a peer's Borsh messages. One byte can decode to a value of
//! dozens, so the size of a frame alone bounds neither memory nor work.

use std::io::{Error, ErrorKind, Read, Result};

use borsh::BorshDeserialize;
use realmlog_protocol::CertifiedRun;
use realmlog_store::codec::ItemBudget;

use super::{MAX_FRAME_ITEMS, MAX_REQUEST_ITEMS, RunWithBodies};

const MAX_PREALLOCATED_ITEMS: usize = 256;

pub(crate) fn create_frame_budget() -> ItemBudget {
    ItemBudget::new(MAX_FRAME_ITEMS)
}

pub(super) fn read_list<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    read_bounded_list(reader, MAX_FRAME_ITEMS, T::deserialize_reader)
}

pub(super) fn read_request_items<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
    read_bounded_list(reader, MAX_REQUEST_ITEMS, T::deserialize_reader)
}

pub(super) fn read_runs(reader: &mut impl Read) -> Result<Vec<RunWithBodies>> {
    let mut budget = create_frame_budget();
    read_bounded_list(reader, MAX_FRAME_ITEMS, |reader| {
        let mut run = RunWithBodies { certified: read_run(reader, &mut budget)?, bodies: vec![] };
        run.bodies = read_bounded_list(reader, run.count_entries(), Option::deserialize_reader)?;
        Ok(run)
    })
}

pub(super) fn read_single_run(reader: &mut impl Read) -> Result<CertifiedRun> {
    read_run(reader, &mut create_frame_budget())
}

/// A run is counted once it is decoded. In Borsh it is then less than three times its encoding.
fn read_run(reader: &mut impl Read, budget: &mut ItemBudget) -> Result<CertifiedRun> {
    let certified = CertifiedRun::deserialize_reader(reader)?;
    budget.charge_run(&certified.run).map_err(|error| Error::new(ErrorKind::InvalidData, error))?;
    Ok(certified)
}

/// Reads a Borsh list, and fails before its first item if it has more than `max_length`.
fn read_bounded_list<T, R: Read>(
    reader: &mut R,
    max_length: usize,
    mut read_item: impl FnMut(&mut R) -> Result<T>,
) -> Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > max_length {
        let message = format!("a list has {length} items, expected at most {max_length}");
        return Err(Error::new(ErrorKind::InvalidData, message));
    }
    let mut items = Vec::with_capacity(length.min(MAX_PREALLOCATED_ITEMS));
    for _ in 0..length {
        items.push(read_item(reader)?);
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{
        BatchSignature, Commit, CommitCertificate, CommitRun, Cursor, EvidenceId, Hash, RealmId,
        Signature, decode, encode,
    };

    use super::*;
    use crate::wire::{
        Message, MisbehaviourProof, Request, Response, StreamDecoder, StreamEncoder,
        decode_compact_runs, decode_page, encode_compact_run, encode_page,
    };

    fn build_empty_commits(commit_count: usize, has_handoffs: bool) -> RunWithBodies {
        let batch = BatchSignature { signature: Signature::ZERO, path: Default::default() };
        let certificate = CommitCertificate { station_certificate: EvidenceId::ZERO, batch };
        let handoff =
            realmlog_protocol::Handoff::from_parts(has_handoffs.then(|| certificate.clone()), None);
        let commit = Commit { timestamp: 0, state_digest: Hash::ZERO, handoff, entries: vec![] };
        let run = CommitRun {
            realm: RealmId::ZERO,
            first_number: 0,
            previous_hash: Hash::ZERO,
            commits: vec![commit; commit_count],
        };
        RunWithBodies { certified: CertifiedRun { run, certificate }, bodies: Vec::new() }
    }

    /// Returns whether `runs` decode as one Borsh frame, and as one compact frame.
    fn decode_both_ways(runs: &[RunWithBodies]) -> [bool; 2] {
        let (mut encoder, mut compact) = (StreamEncoder::default(), Vec::new());
        runs.iter().for_each(|run| encode_compact_run(run, &mut encoder, &mut compact));
        [
            decode::<Message>(&encode(&Message::Runs(runs.to_vec()))).is_ok(),
            decode_compact_runs(&compact, &mut StreamDecoder::default()).is_ok(),
        ]
    }

    #[test]
    fn every_encoding_of_a_run_has_the_same_item_limit() {
        for (commit_count, is_allowed) in [(MAX_FRAME_ITEMS - 1, true), (MAX_FRAME_ITEMS, false)] {
            let run = build_empty_commits(commit_count, false);
            assert_eq!(decode_both_ways(std::slice::from_ref(&run)), [is_allowed; 2]);
            assert_eq!(decode_page(&encode_page(&run)).is_ok(), is_allowed);
            let proof =
                MisbehaviourProof::InvalidCommit { certified: run.certified, evidence: vec![] };
            assert_eq!(decode::<MisbehaviourProof>(&encode(&proof)).is_ok(), is_allowed);
        }
    }

    #[test]
    fn the_runs_of_a_frame_share_the_limit_and_handoffs_count_more() {
        let run = build_empty_commits(MAX_FRAME_ITEMS / 2, false);
        assert_eq!(decode_both_ways(&[run.clone(), run]), [false; 2]);
        assert_eq!(decode_both_ways(&[build_empty_commits(MAX_FRAME_ITEMS / 8, true)]), [false; 2]);
    }

    #[test]
    fn one_byte_items_are_bounded() {
        let run = RunWithBodies { bodies: vec![None], ..build_empty_commits(1, false) };
        assert!(decode::<Message>(&encode(&Message::Runs(vec![run]))).is_err());
        for (count, is_allowed) in [(MAX_REQUEST_ITEMS, true), (MAX_REQUEST_ITEMS + 1, false)] {
            let response = Response::Bodies(vec![None; count]);
            assert_eq!(decode::<Response>(&encode(&response)).is_ok(), is_allowed);
            let cursors = vec![Cursor { commit_number: 0, entry_index: 0 }; count];
            let request = Request::Bodies { realm: RealmId::ZERO, cursors };
            assert_eq!(decode::<Request>(&encode(&request)).is_ok(), is_allowed);
        }
    }
}
