//! The batch verification algorithm, generic over the curve arithmetic.
//!
//! One multiscalar multiplication checks a random linear combination of all equations. If it
//! fails, each group of `RETRY_GROUP_LENGTH` is checked in the same way, and the equations of a
//! failed group one by one. No signature is processed more than three times, whatever the input.

use curve25519_dalek::Scalar;
use foldhash::{HashMap, HashMapExt};
use rand::RngExt;

use super::scalar::{GROUP_ORDER, ProductSum, ScalarBytes, is_less_than};
use super::{BatchItem, KeyPoint};
use crate::{PublicKey, prefetch_value};

/// The maximum number of signatures in one linear combination. It bounds temporary memory.
pub(super) const MAX_BATCH_LENGTH: usize = 16_384;
/// The number of signatures per linear combination after a batch has failed.
const RETRY_GROUP_LENGTH: usize = 32;
/// The number of signatures that are decoded together while the next ones are prefetched.
const DECODE_GROUP_LENGTH: usize = 24;
/// A combination that includes an invalid signature passes with probability at most 2^-126.
/// Signed-digit recoding needs the other two bits of a 128-bit coefficient.
const COEFFICIENT_BITS: u32 = 126;

/// The curve arithmetic and hashing that verification needs.
pub(crate) trait Backend: Copy {
    type Point: Copy + 'static;

    fn get_name(self) -> &'static str;

    fn get_negated_base_point(self) -> &'static Self::Point;

    fn wrap_key_point(point: Self::Point) -> KeyPoint;

    /// Reverses `wrap_key_point`.
    fn unwrap_key_point(point: &KeyPoint) -> &Self::Point;

    /// Decodes points, accepting non-canonical encodings.
    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<Self::Point>>;

    /// Returns the SHA-512 digest of each 96-byte input.
    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]>;

    /// Returns whether 8 times the sum of `terms` is the identity.
    fn is_sum_small_order(self, terms: &[Term<'_, Self::Point>]) -> bool;

    /// Returns whether each equation holds by itself.
    fn check_each_equation(self, equations: &[Equation<'_, Self::Point>]) -> Vec<bool>;

    fn decompress_keys(self, public_keys: &[PublicKey]) -> Vec<Option<KeyPoint>> {
        let encodings: Vec<_> = public_keys.iter().map(|key| key.0).collect();
        let points = self.decompress_points(&encodings).into_iter();
        points.map(|point| point.map(Self::wrap_key_point)).collect()
    }
}

/// The product of `point` and `scalar`.
#[derive(Clone, Copy)]
pub(crate) struct Term<'a, Point> {
    pub point: &'a Point,
    pub scalar: ScalarBytes,
}

/// The claim that `commitment + key_term + base_term` has small order.
#[derive(Clone, Copy)]
pub(crate) struct Equation<'a, Point> {
    pub commitment: &'a Point,
    pub key_term: Term<'a, Point>,
    /// Its point is the negated base point.
    pub base_term: Term<'a, Point>,
}

pub(super) fn verify_items<B: Backend>(backend: B, items: &[BatchItem<'_>]) -> Vec<bool> {
    let mut verdicts = vec![false; items.len()];
    for (items, verdicts) in
        items.chunks(MAX_BATCH_LENGTH).zip(verdicts.chunks_mut(MAX_BATCH_LENGTH))
    {
        let batch = DecodedBatch::new(backend, items);
        batch.mark_valid_signatures(&batch.signatures, verdicts);
    }
    verdicts
}

/// The well-formed signatures of a batch.
pub(super) struct DecodedBatch<'a, B: Backend> {
    backend: B,
    pub signatures: Vec<DecodedSignature<'a, B::Point>>,
}

pub(super) struct DecodedSignature<'a, Point> {
    item_index: usize,
    key_point: &'a Point,
    commitment: Point,
    /// Not reduced modulo the group order.
    challenge: [u8; 64],
    response: ScalarBytes,
}

impl<'a, B: Backend> DecodedBatch<'a, B> {
    pub fn new(backend: B, items: &[BatchItem<'a>]) -> Self {
        let mut batch = Self { backend, signatures: Vec::with_capacity(items.len()) };
        let mut groups = items.chunks(DECODE_GROUP_LENGTH).enumerate().peekable();
        while let Some((group_index, group)) = groups.next() {
            for item in groups.peek().into_iter().flat_map(|(_, next_group)| *next_group) {
                prefetch_value(item.key);
                prefetch_value(item.signature);
            }
            batch.decode_group(group, group_index * DECODE_GROUP_LENGTH);
        }
        batch
    }

    fn decode_group(&mut self, items: &[BatchItem<'a>], first_item_index: usize) {
        let get_half =
            |item: &BatchItem<'_>, index: usize| item.signature.0.as_chunks::<32>().0[index];
        let encodings: Vec<_> = items.iter().map(|item| get_half(item, 0)).collect();
        let hash_inputs: Vec<_> = items
            .iter()
            .map(|item| [get_half(item, 0), item.key.public_key().0, item.message.0])
            .collect();
        let commitments = self.backend.decompress_points(&encodings);
        let challenges = self.backend.hash_challenges(&hash_inputs);

        for (index, item) in items.iter().enumerate() {
            let response = get_half(item, 1);
            if let Some(commitment) = commitments[index]
                && is_less_than(&response, &GROUP_ORDER)
            {
                self.signatures.push(DecodedSignature {
                    item_index: first_item_index + index,
                    key_point: B::unwrap_key_point(&item.key.point),
                    commitment,
                    challenge: challenges[index],
                    response,
                });
            }
        }
    }

    fn mark_valid_signatures(
        &self,
        signatures: &[DecodedSignature<'a, B::Point>],
        verdicts: &mut [bool],
    ) {
        if signatures.len() > 1 && self.check_combination(signatures) {
            for signature in signatures {
                verdicts[signature.item_index] = true;
            }
        } else if signatures.len() > RETRY_GROUP_LENGTH {
            for group in signatures.chunks(RETRY_GROUP_LENGTH) {
                self.mark_valid_signatures(group, verdicts);
            }
        } else {
            let equations: Vec<_> =
                signatures.iter().map(|signature| self.build_equation(signature)).collect();
            for (signature, verdict) in
                signatures.iter().zip(self.backend.check_each_equation(&equations))
            {
                verdicts[signature.item_index] = verdict;
            }
        }
    }

    /// Checks a linear combination with one term per commitment, one per `VerifyingKey` object and
    /// one for the base point. The coefficients come from the thread's cryptographic generator.
    pub fn check_combination(&self, signatures: &[DecodedSignature<'a, B::Point>]) -> bool {
        let mut terms = Vec::with_capacity(2 * signatures.len() + 1);
        let mut key_indexes = HashMap::<*const B::Point, usize>::with_capacity(signatures.len());
        let mut challenge_sums = Vec::with_capacity(signatures.len());
        let (mut response_sum, mut rng) = (ProductSum::default(), rand::rng());
        for signature in signatures {
            let coefficient = rng.random::<u128>() >> (u128::BITS - COEFFICIENT_BITS);
            let key_index = *key_indexes.entry(signature.key_point).or_insert_with(|| {
                challenge_sums.push((signature.key_point, ProductSum::default()));
                challenge_sums.len() - 1
            });
            challenge_sums[key_index].1.add_product(coefficient, &signature.challenge);
            response_sum.add_product(coefficient, &signature.response);
            let scalar = bytemuck::must_cast([coefficient.to_le_bytes(), [0; 16]]);
            terms.push(Term { point: &signature.commitment, scalar });
        }
        terms.extend(
            challenge_sums.iter().map(|(point, sum)| Term { point: *point, scalar: sum.reduce() }),
        );
        let base_point = self.backend.get_negated_base_point();
        terms.push(Term { point: base_point, scalar: response_sum.reduce() });
        self.backend.is_sum_small_order(&terms)
    }

    fn build_equation<'b>(
        &self,
        signature: &'b DecodedSignature<'a, B::Point>,
    ) -> Equation<'b, B::Point> {
        let challenge = Scalar::from_bytes_mod_order_wide(&signature.challenge).to_bytes();
        let base_point = self.backend.get_negated_base_point();
        Equation {
            commitment: &signature.commitment,
            key_term: Term { point: signature.key_point, scalar: challenge },
            base_term: Term { point: base_point, scalar: signature.response },
        }
    }
}
