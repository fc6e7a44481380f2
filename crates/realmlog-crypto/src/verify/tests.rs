//! Differential tests of every available backend against `ed25519-zebra`, which defines validity.

use std::collections::HashMap;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand::prelude::*;
use sha2::{Digest, Sha512};

use super::batch::{DecodedBatch, MAX_BATCH_LENGTH, verify_items};
use super::scalar::{GROUP_ORDER, ProductSum};
use super::{Backend, BatchItem, Portable};
use crate::{Hash, KeyError, PublicKey, Signature, VerifyingKey};

#[derive(Clone, Copy, Debug)]
struct Case {
    public_key: PublicKey,
    message: Hash,
    signature: Signature,
}

impl Case {
    /// Signs with `nonce` and its encoded `commitment`, under one of 160 keys with random torsion.
    fn sign(rng: &mut StdRng, nonce: Scalar, commitment: [u8; 32]) -> Self {
        let secret = Scalar::from_bytes_mod_order([rng.random_range(1..=20); 32]);
        let public_key = PublicKey(encode_with_torsion(rng, secret));
        let message = Hash(rng.random());
        let digest = Sha512::digest([commitment, public_key.0, message.0].as_flattened());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
        let signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
        Self { public_key, message, signature }
    }

    fn generate_valid(rng: &mut StdRng) -> Self {
        let nonce = Scalar::from_bytes_mod_order(rng.random());
        let commitment = encode_with_torsion(rng, nonce);
        Self::sign(rng, nonce, commitment)
    }

    fn corrupt(&mut self, rng: &mut StdRng) {
        let bit = 1 << rng.random_range(0..8);
        match rng.random_range(0..4) {
            0 => self.message.0[rng.random_range(0..32)] ^= bit,
            1 => self.update_response(|response| response + BigUint::from_bytes_le(&GROUP_ORDER)),
            _ => self.signature.0[rng.random_range(0..64)] ^= bit,
        }
    }

    fn update_response(&mut self, update: impl Fn(BigUint) -> BigUint) {
        let mut bytes = update(BigUint::from_bytes_le(&self.signature.0[32..])).to_bytes_le();
        bytes.resize(32, 0);
        self.signature.0[32..].copy_from_slice(&bytes);
    }

    fn verify_with_zebra(&self) -> bool {
        let key = ed25519_zebra::VerificationKey::try_from(self.public_key.0).unwrap();
        key.verify(&self.signature.0.into(), &self.message.0).is_ok()
    }
}

fn encode_with_torsion(rng: &mut StdRng, scalar: Scalar) -> [u8; 32] {
    (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION.choose(rng).unwrap()).compress().0
}

/// Returns the encodings of y = p to 2^255 - 1, with both sign bits.
fn list_unreduced_encodings() -> impl Iterator<Item = [u8; 32]> {
    (0xed..=0xff).flat_map(|first_byte| {
        [0x7f, 0xff].map(|last_byte| {
            let mut encoding = [0xff; 32];
            (encoding[0], encoding[31]) = (first_byte, last_byte);
            encoding
        })
    })
}

/// Returns the 8 canonical and 6 non-canonical encodings of small-order points.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> = list_unreduced_encodings().collect();
    for point in EIGHT_TORSION {
        let mut encoding = point.compress().0;
        encodings.push(encoding);
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.retain(|bytes| {
        CompressedEdwardsY(*bytes).decompress().is_some_and(|point| point.is_small_order())
    });
    encodings.sort();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

/// Checks `cases` in batches of each of `batch_lengths`, and returns the number of valid ones.
fn compare_with_zebra(cases: &[Case], batch_lengths: &[usize]) -> usize {
    let expected: Vec<_> = cases.iter().map(Case::verify_with_zebra).collect();
    assert_verdicts(Portable, cases, batch_lengths, &expected);
    #[cfg(target_arch = "x86_64")]
    if let Some(backend) = crate::simd::Ifma::detect() {
        assert_verdicts(backend, cases, batch_lengths, &expected);
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(backend) = crate::simd::Avx2::detect() {
        assert_verdicts(backend, cases, batch_lengths, &expected);
    }
    expected.iter().filter(|is_valid| **is_valid).count()
}

fn assert_verdicts(
    backend: impl Backend,
    cases: &[Case],
    batch_lengths: &[usize],
    expected: &[bool],
) {
    // Signatures of one key share its object, so that their terms are merged.
    let public_keys: Vec<_> = cases.iter().map(|case| case.public_key).collect();
    let keys: HashMap<_, _> = std::iter::zip(&public_keys, backend.decompress_keys(&public_keys))
        .map(|(key, point)| (*key, VerifyingKey::from_point(*key, point).unwrap()))
        .collect();
    let items: Vec<_> = cases
        .iter()
        .map(|Case { public_key, message, signature }| BatchItem {
            key: &keys[public_key],
            message: *message,
            signature,
        })
        .collect();
    for &length in batch_lengths {
        for (batch, expected) in items.chunks(length).zip(expected.chunks(length)) {
            assert_eq!(verify_items(backend, batch), expected, "batch length {length}");
            if !expected.contains(&false) {
                // The fallback would hide a combination that always fails.
                let decoded = DecodedBatch::new(backend, batch);
                assert!(decoded.check_combination(&decoded.signatures), "batch length {length}");
            }
        }
    }
}

fn check_random_batch(seed: u64) {
    println!("seed {seed}");
    let rng = &mut StdRng::seed_from_u64(seed);
    let length = 2f64.powf(rng.random_range(0.0..10.0)) as usize;
    let mut cases: Vec<_> = (0..length).map(|_| Case::generate_valid(rng)).collect();
    let invalid_count = *[0, 1, length / 10, length].choose(rng).unwrap();
    cases[..invalid_count].iter_mut().for_each(|case| case.corrupt(rng));
    cases.shuffle(rng);
    assert_eq!(compare_with_zebra(&cases, &[length]), length - invalid_count);
}

#[test]
fn random_batches_match_zebra() {
    (0..150).for_each(check_random_batch);
}

#[test]
#[ignore = "differential fuzzing with fresh seeds; takes several minutes"]
fn fuzz_batches_against_zebra() {
    (0..10_000).for_each(|_| check_random_batch(rand::random()));
}

#[test]
fn small_order_and_non_canonical_commitments_are_accepted() {
    let rng = &mut StdRng::seed_from_u64(1);
    let commitments = list_small_order_encodings().repeat(60);
    let cases: Vec<_> =
        commitments.iter().map(|commitment| Case::sign(rng, Scalar::ZERO, *commitment)).collect();
    assert_eq!(compare_with_zebra(&cases, &[1, 14, 200, 840]), 840);

    // An invalid neighbor sends them through the fallback.
    let invalid = Case { message: Hash::ZERO, ..cases[0] };
    assert_eq!(compare_with_zebra(&[&cases[..14], &[invalid]].concat(), &[15]), 14);
}

#[test]
fn every_flipped_signature_bit_is_refused() {
    let mut cases = [Case::generate_valid(&mut StdRng::seed_from_u64(2)); 512];
    for (bit, case) in cases.iter_mut().enumerate() {
        case.signature.0[bit / 8] ^= 1 << (bit % 8);
    }
    assert_eq!(compare_with_zebra(&cases, &[1, 2, 512]), 0);
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_refused() {
    let mut cases = [Case::generate_valid(&mut StdRng::seed_from_u64(3)); 2];
    cases[0].update_response(|response| response + 1u8);
    cases[1].update_response(|response| response - 1u8);
    assert_eq!(compare_with_zebra(&cases, &[2]), 0);
}

#[test]
fn verdicts_keep_their_indexes_above_the_maximum_batch_length() {
    let mut cases = vec![Case::generate_valid(&mut StdRng::seed_from_u64(4)); MAX_BATCH_LENGTH + 5];
    cases[7].signature.0[63] = 0xff;
    cases[MAX_BATCH_LENGTH + 2].message = Hash::ZERO;
    assert_eq!(compare_with_zebra(&cases, &[cases.len()]), cases.len() - 2);
}

#[test]
fn invalid_keys_are_refused() {
    for key in list_small_order_encodings().into_iter().map(PublicKey) {
        assert!(VerifyingKey::parse(&key).is_err(), "{key}");
    }
    for key in EIGHT_TORSION.map(|point| PublicKey(point.compress().0)) {
        assert_eq!(VerifyingKey::parse(&key), Err(KeyError::SmallOrder(key)));
    }
    for key in list_unreduced_encodings().map(PublicKey) {
        assert_eq!(VerifyingKey::parse(&key), Err(KeyError::NonCanonical(key)));
    }
    let key = PublicKey(Scalar::from(2u8).to_bytes());
    assert_eq!(VerifyingKey::parse(&key), Err(KeyError::NotOnCurve(key)));
}

#[test]
fn scalar_arithmetic_matches_dalek_at_the_maximum_operands() {
    assert_eq!(
        BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8,
        BigUint::from_bytes_le(&GROUP_ORDER)
    );
    let mut sum = ProductSum::default();
    (0..MAX_BATCH_LENGTH).for_each(|_| sum.add_product(u128::MAX, &[0xff; 64]));
    let product = Scalar::from(u128::MAX) * Scalar::from_bytes_mod_order_wide(&[0xff; 64]);
    assert_eq!(sum.reduce(), (product * Scalar::from(MAX_BATCH_LENGTH as u64)).to_bytes());
}

#[test]
fn scalar_reduction_matches_dalek_for_sparse_and_random_operands() {
    let rng = &mut StdRng::seed_from_u64(5);
    let powers_of_two = (0..512).map(|bit| {
        let mut bytes = [0; 64];
        bytes[bit / 8] = 1 << (bit % 8);
        bytes
    });
    let mut scalars: Vec<[u8; 64]> = powers_of_two.collect();
    scalars.push(bytemuck::must_cast([GROUP_ORDER, [0; 32]]));
    scalars.extend((0..2000).map(|_| rng.random::<[u8; 64]>()));
    for scalar in scalars {
        for coefficient in [0, 1, 2, u128::MAX, rng.random()] {
            let mut sum = ProductSum::default();
            sum.add_product(coefficient, &scalar);
            let expected = Scalar::from(coefficient) * Scalar::from_bytes_mod_order_wide(&scalar);
            assert_eq!(sum.reduce(), expected.to_bytes());
        }
    }
}
