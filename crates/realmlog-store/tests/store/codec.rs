//! The compact codec with the stream dictionary.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use realmlog_core::testing::{TestOrganization, TestRealm};
use realmlog_crypto::MerklePath;
use realmlog_protocol::{Action, CommitRun, Hash, Signable, encode};
use realmlog_store::codec::*;

fn build_run() -> CommitRun {
    let mut station = TestOrganization::new(1, &Default::default());
    let owner = station.add_person();
    let mut realm = TestRealm::create(&station, &owner, &station);
    for entry_count in 1..8 {
        let circle = realm.get_root_circle();
        let sign_post = |_| realm.build_event(&owner, circle, Action::MessagePost).sign(&owner.key);
        let entries = station.admit_events((0..entry_count).map(sign_post).collect());
        realm.commit_entries(entries);
    }
    realm.run
}

fn encode_alone(run: &CommitRun) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_run(run, &mut StreamEncoder::default(), &mut bytes);
    bytes
}

fn decode_alone(mut bytes: &[u8]) -> Result<CommitRun, CodecError> {
    decode_run(&mut bytes, &mut StreamDecoder::default())
}

#[test]
fn run_round_trips_in_half_its_canonical_size() {
    let run = build_run();
    let bytes = encode_alone(&run);
    assert!(bytes.len() * 2 < encode(&run).len());
    assert_eq!(decode_alone(&bytes), Ok(run));
}

#[test]
fn extreme_numbers_round_trip() {
    let mut run = build_run();
    run.first_number = u64::MAX;
    run.commits[1].timestamp = u64::MAX;
    let entry = &mut run.commits[2].entries[0];
    entry.event.content.not_after = Some(u64::MAX);
    entry.event.content.basis.commit_number = 1 << 63;
    entry.admission.checkpoint.revocation_count = u64::MAX;
    entry.admission.time = 0;
    assert_eq!(decode_alone(&encode_alone(&run)), Ok(run));
}

#[test]
fn damaged_input_fails_or_decodes_to_a_value_that_round_trips() {
    let original = encode_alone(&build_run());
    let mut random = StdRng::seed_from_u64(1);
    for length in 0..original.len() {
        assert!(decode_alone(&original[..length]).is_err());
        let mut bytes = original.clone();
        bytes[length] = random.random();
        if let Ok(run) = decode_alone(&bytes) {
            assert_eq!(decode_alone(&encode_alone(&run)), Ok(run));
        }
    }
    assert!(read_varint(&mut &[0xff; 11][..]).is_err());
}

#[test]
fn both_ends_agree_after_the_dictionary_evicts_values() {
    let mut random = StdRng::seed_from_u64(2);
    let ids: Vec<_> = (0..5000).map(|_| Hash(random.random())).collect();
    let (mut encoder, mut decoder) = (StreamEncoder::default(), StreamDecoder::default());
    let mut reference_count = 0;
    for _ in 0..50_000 {
        let (id, mut bytes) = (ids[random.random_range(0..ids.len())], Vec::new());
        encode_id(&id, &mut encoder, &mut bytes);
        reference_count += usize::from(bytes.len() <= 2);
        assert_eq!(decode_id(&mut &bytes[..], &mut decoder), Ok(id));
    }
    assert!((15_000..25_000).contains(&reference_count), "{reference_count} references");
}

#[test]
fn batch_path_above_the_length_limit_is_refused() {
    let decode_with_path_length = |length| {
        let (mut run, mut bytes) = (build_run(), Vec::new());
        run.commits[0].entries[0].admission.batch.path.siblings = vec![Hash::ZERO; length];
        encode_run(&run, &mut StreamEncoder::default(), &mut bytes);
        decode_run(&mut &bytes[..], &mut StreamDecoder::default()).map(drop)
    };
    assert_eq!(decode_with_path_length(MerklePath::MAX_LENGTH), Ok(()));
    let length = MerklePath::MAX_LENGTH + 1;
    let expected = CodecError::InvalidValue { field: "path length", value: length as u64 };
    assert_eq!(decode_with_path_length(length), Err(expected));
}
