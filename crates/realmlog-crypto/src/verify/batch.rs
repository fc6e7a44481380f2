//! The batch verification algorithm, generic over the curve arithmetic.
//!
//! One multiscalar multiplication checks a random linear combination of all equations. If it
//! fails, each group of `RETRY_GROUP_LENGTH` is checked in the same way, and the equations of a
//! failed group one by one. No signature is processed more than three times, whatever the input.

use curve25519_dalek::Scalar;
use foldhash::{HashMap, HashMapExt};

use super::scalar::{GROUP_ORDER, ProductSum, is_less_than};
use super::{BatchItem, KeyPoint};
use crate::{PublicKey, VerifyingKey};

/// The maximum number of signatures in one linear combination. It bounds temporary memory.
pub(super) const MAX_BATCH_LENGTH: usize = 16_384;
/// The number of signatures per linear combination after a batch has failed.
const RETRY_GROUP_LENGTH: usize = 32;
/// A combination that includes an invalid signature passes with probability at most 2^-126.
/// Signed-digit recoding needs the other two bits of a 128-bit coefficient.
const COEFFICIENT_BITS: u32 = 126;

/// The curve arithmetic and hashing that verification needs.
pub(crate) trait Backend: Copy {
    type Point: Copy;

    fn get_base_point(self) -> Self::Point;

    fn decompress_key(self, public_key: &PublicKey) -> Option<KeyPoint>;

    /// Returns the point of a `key` that this backend decompressed.
    fn get_key_point(self, key: &VerifyingKey) -> Self::Point;

    /// Decodes points, accepting non-canonical encodings.
    fn decompress_points(self, encodings: &[[u8; 32]]) -> Vec<Option<Self::Point>>;

    /// Returns the SHA-512 digest of each 96-byte input.
    fn hash_challenges(self, inputs: &[[[u8; 32]; 3]]) -> Vec<[u8; 64]>;

    /// Returns whether 8 times the sum of `terms` is the identity.
    fn is_sum_small_order(self, terms: &[Term<Self::Point>]) -> bool;

    /// Returns whether each equation holds by itself.
    fn check_each_equation(self, equations: &[Equation<'_, Self::Point>]) -> Vec<bool>;
}

/// The product of `point` and `scalar`.
#[derive(Clone, Copy)]
pub(crate) struct Term<Point> {
    pub point: Point,
    pub scalar: Scalar,
}

/// The claim that `commitment + challenge * key - response * B` has small order.
pub(crate) struct Equation<'a, Point> {
    item_index: usize,
    pub key: &'a VerifyingKey,
    pub commitment: Point,
    pub challenge: Scalar,
    response: &'a [u8; 32],
}

impl<Point> Equation<'_, Point> {
    /// Returns the scalar that multiplies the base point.
    pub fn negate_response(&self) -> Scalar {
        -Scalar::from_bytes_mod_order(*self.response)
    }
}

pub(super) fn verify_items<B: Backend>(backend: B, items: &[BatchItem<'_>]) -> Vec<bool> {
    let mut verdicts = vec![false; items.len()];
    for (items, verdicts) in
        items.chunks(MAX_BATCH_LENGTH).zip(verdicts.chunks_mut(MAX_BATCH_LENGTH))
    {
        check_equations(backend, &build_equations(backend, items), verdicts);
    }
    verdicts
}

/// Decodes and hashes `items`. An item with a malformed signature gets no equation.
pub(super) fn build_equations<'a, B: Backend>(
    backend: B,
    items: &[BatchItem<'a>],
) -> Vec<Equation<'a, B::Point>> {
    let get_halves = |item: &BatchItem<'a>| item.signature.0.as_chunks::<32>().0;
    let encodings: Vec<_> = items.iter().map(|item| get_halves(item)[0]).collect();
    let hash_inputs: Vec<_> = items
        .iter()
        .map(|item| [get_halves(item)[0], item.key.public_key().0, item.message.0])
        .collect();
    let commitments = backend.decompress_points(&encodings);
    let digests = backend.hash_challenges(&hash_inputs);

    let mut equations = Vec::with_capacity(items.len());
    for (item_index, item) in items.iter().enumerate() {
        let response = &get_halves(item)[1];
        if let Some(commitment) = commitments[item_index]
            && is_less_than(response, &GROUP_ORDER)
        {
            let challenge = Scalar::from_bytes_mod_order_wide(&digests[item_index]);
            equations.push(Equation { item_index, key: item.key, commitment, challenge, response });
        }
    }
    equations
}

fn check_equations<B: Backend>(
    backend: B,
    equations: &[Equation<'_, B::Point>],
    verdicts: &mut [bool],
) {
    if equations.len() > 1 && backend.is_sum_small_order(&combine_equations(backend, equations)) {
        for equation in equations {
            verdicts[equation.item_index] = true;
        }
    } else if equations.len() > RETRY_GROUP_LENGTH {
        for group in equations.chunks(RETRY_GROUP_LENGTH) {
            check_equations(backend, group, verdicts);
        }
    } else {
        for (equation, verdict) in equations.iter().zip(backend.check_each_equation(equations)) {
            verdicts[equation.item_index] = verdict;
        }
    }
}

/// Returns a linear combination of `equations` with one term per commitment, one per distinct key
/// and one for the base point. The coefficients come from the thread's cryptographic generator.
pub(super) fn combine_equations<B: Backend>(
    backend: B,
    equations: &[Equation<'_, B::Point>],
) -> Vec<Term<B::Point>> {
    let mut terms = Vec::with_capacity(2 * equations.len() + 1);
    let mut response_sum = ProductSum::default();
    let mut challenge_sums = Vec::new();
    let mut key_indexes = HashMap::with_capacity(equations.len());
    for equation in equations {
        let coefficient = rand::random::<u128>() >> (u128::BITS - COEFFICIENT_BITS);
        let key_index = *key_indexes.entry(equation.key.public_key()).or_insert_with(|| {
            challenge_sums.push((equation.key, ProductSum::default()));
            challenge_sums.len() - 1
        });
        challenge_sums[key_index].1.add_product(coefficient, equation.challenge.as_bytes());
        response_sum.add_product(coefficient, equation.response);
        terms.push(Term { point: equation.commitment, scalar: coefficient.into() });
    }
    for (key, sum) in &challenge_sums {
        terms.push(Term { point: backend.get_key_point(key), scalar: sum.reduce() });
    }
    terms.push(Term { point: backend.get_base_point(), scalar: -response_sum.reduce() });
    terms
}
