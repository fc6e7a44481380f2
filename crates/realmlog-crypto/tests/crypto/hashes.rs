//! Tagged hashing and the text form of hashes.

use realmlog_crypto::{Hash, append_tagged_hashes, hash_tagged, sha256};

#[test]
fn tagged_hash_matches_plain_sha256_at_every_length() {
    let bytes: Vec<u8> = (0..1700).map(|index| (index % 251 + 1) as u8).collect();
    for first_length in [0, 50, 503, 507, 1100] {
        for second_length in 0..bytes.len() {
            let value = (&bytes[..first_length], &bytes[..second_length]);
            let expected = sha256(&borsh::to_vec(&(0x42u8, value)).unwrap());
            assert_eq!(hash_tagged(0x42, &value), expected, "{first_length} + {second_length}");
        }
    }
}

#[test]
fn hashes_are_hexadecimal_in_text_and_json() {
    let (hash, text) =
        (sha256(b"abc"), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
    assert_eq!(hash.to_string(), text);
    assert_eq!(text.parse(), Ok(hash));
    assert_eq!(serde_json::to_value(hash).unwrap(), text);
    assert_eq!(serde_json::from_value::<Hash>(text.into()).unwrap(), hash);
    for invalid in ["", &text[1..], &text.replace('b', "g"), &"é".repeat(32)] {
        let message = invalid.parse::<Hash>().unwrap_err().to_string();
        assert!(message.starts_with("expected 64 hexadecimal digits"), "{message}");
    }
}

#[test]
fn batch_hashes_match_single_hashes_for_mixed_lengths() {
    let bytes: Vec<u8> = (0..1300).map(|index| (index % 251 + 1) as u8).collect();
    let values: Vec<_> =
        (0..bytes.len()).map(|index| &bytes[index * 137 % bytes.len()..]).collect();
    for batch_length in [1, 2, 3, 7, 8, 16, 17, 25, 1300] {
        for batch in values.chunks(batch_length) {
            let expected: Vec<_> = batch.iter().map(|value| hash_tagged(0x42, value)).collect();
            let mut digests = Vec::new();
            append_tagged_hashes(0x42, batch.iter(), &mut digests);
            assert_eq!(digests, expected);
        }
    }
}
