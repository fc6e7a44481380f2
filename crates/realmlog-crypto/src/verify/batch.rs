//! The batch verification algorithm, generic over the curve arithmetic.
//!
//! One multiscalar multiplication checks a random linear combination of all equations. If it
//! fails, each group of `RETRY_GROUP_LENGTH` is checked in the same way, and the equations of a
//! failed group one by one. No signature is processed more than three times, whatever the input.

use curve25519_dalek::Scalar;
use foldhash::{HashMap, HashMapExt};

use super::scalar::{GROUP_ORDER, ProductSum, is_less_than};
use super::{BatchItem, KeyPoint};
use crate::{PublicKey, VerifyingKey, prefetch_value};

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
    type Point: Copy;

    fn get_base_point(self) -> Self::Point;

    fn decompress_keys(self, public_keys: &[PublicKey]) -> Vec<Option<KeyPoint>>;

    /// Returns the point of a `key` that this backend decompressed.
    fn get_key_point(self, key: &VerifyingKey) -> Self::Point;

    /// Decodes points, accepting non-canonical encodings.
    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<Self::Point>>;

    /// Returns the SHA-512 digest of each 96-byte input.
    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]>;

    /// Returns whether 8 times the sum of `terms` is the identity.
    fn is_sum_small_order(self, terms: &[Term<Self::Point>]) -> bool;

    /// Returns whether each equation holds by itself.
    fn check_each_equation(self, equations: &[Equation<Self::Point>]) -> Vec<bool>;
}

/// The product of `point` and `scalar`.
#[derive(Clone, Copy)]
pub(crate) struct Term<Point> {
    pub point: Point,
    pub scalar: Scalar,
}

/// The claim that `commitment + key_term + base_term` has small order.
#[derive(Clone, Copy)]
pub(crate) struct Equation<Point> {
    pub commitment: Point,
    pub key_term: Term<Point>,
    /// Its point is the base point.
    pub base_term: Term<Point>,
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

/// The well-formed signatures of a batch and their distinct keys.
pub(super) struct DecodedBatch<B: Backend> {
    backend: B,
    pub signatures: Vec<DecodedSignature<B::Point>>,
    key_points: Vec<B::Point>,
    key_indexes: HashMap<PublicKey, u32>,
}

pub(super) struct DecodedSignature<Point> {
    item_index: u32,
    key_index: u32,
    commitment: Point,
    /// Not reduced modulo the group order.
    challenge: [u8; 64],
    response: [u8; 32],
}

impl<B: Backend> DecodedBatch<B> {
    pub fn new(backend: B, items: &[BatchItem<'_>]) -> Self {
        let mut batch = Self {
            backend,
            signatures: Vec::with_capacity(items.len()),
            key_points: Vec::with_capacity(items.len()),
            key_indexes: HashMap::with_capacity(DECODE_GROUP_LENGTH),
        };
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

    fn decode_group(&mut self, items: &[BatchItem<'_>], first_item_index: usize) {
        let get_half =
            |item: &BatchItem<'_>, index: usize| item.signature.0.as_chunks::<32>().0[index];
        let encodings: Vec<_> = items.iter().map(|item| get_half(item, 0)).collect();
        let hash_inputs: Vec<_> = items
            .iter()
            .map(|item| [get_half(item, 0), item.key.public_key().0, item.message.0])
            .collect();
        let commitments = self.backend.decompress_points(&encodings);
        let challenges = self.backend.hash_challenges(&hash_inputs);

        for (index, (item, challenge)) in items.iter().zip(challenges).enumerate() {
            let response = get_half(item, 1);
            if let Some(commitment) = commitments[index]
                && is_less_than(&response, &GROUP_ORDER)
            {
                let (item_index, key_index) =
                    ((first_item_index + index) as u32, self.intern_key(item.key));
                self.signatures.push(DecodedSignature {
                    item_index,
                    key_index,
                    commitment,
                    challenge,
                    response,
                });
            }
        }
    }

    fn intern_key(&mut self, key: &VerifyingKey) -> u32 {
        *self.key_indexes.entry(key.public_key()).or_insert_with(|| {
            self.key_points.push(self.backend.get_key_point(key));
            self.key_points.len() as u32 - 1
        })
    }

    fn mark_valid_signatures(
        &self,
        signatures: &[DecodedSignature<B::Point>],
        verdicts: &mut [bool],
    ) {
        if signatures.len() > 1 && self.check_combination(signatures) {
            for signature in signatures {
                verdicts[signature.item_index as usize] = true;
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
                verdicts[signature.item_index as usize] = verdict;
            }
        }
    }

    /// Checks a linear combination with one term per commitment, one per distinct key and one for
    /// the base point. The coefficients come from the thread's cryptographic generator.
    pub fn check_combination(&self, signatures: &[DecodedSignature<B::Point>]) -> bool {
        let max_key_count = signatures.len().min(self.key_points.len());
        let mut terms = Vec::with_capacity(signatures.len() + max_key_count + 1);
        let mut challenge_sums = HashMap::<u32, ProductSum>::with_capacity(max_key_count);
        let mut response_sum = ProductSum::default();
        for signature in signatures {
            let coefficient = rand::random::<u128>() >> (u128::BITS - COEFFICIENT_BITS);
            challenge_sums
                .entry(signature.key_index)
                .or_default()
                .add_product(coefficient, &signature.challenge);
            response_sum.add_product(coefficient, &signature.response);
            terms.push(Term { point: signature.commitment, scalar: coefficient.into() });
        }
        for (key_index, sum) in &challenge_sums {
            terms.push(Term { point: self.key_points[*key_index as usize], scalar: sum.reduce() });
        }
        terms.push(Term { point: self.backend.get_base_point(), scalar: -response_sum.reduce() });
        self.backend.is_sum_small_order(&terms)
    }

    fn build_equation(&self, signature: &DecodedSignature<B::Point>) -> Equation<B::Point> {
        let challenge = Scalar::from_bytes_mod_order_wide(&signature.challenge);
        let response = Scalar::from_bytes_mod_order(signature.response);
        Equation {
            commitment: signature.commitment,
            key_term: Term {
                point: self.key_points[signature.key_index as usize],
                scalar: challenge,
            },
            base_term: Term { point: self.backend.get_base_point(), scalar: -response },
        }
    }
}
