//! SHA-256: plain, domain-separated, and of many inputs in parallel lanes.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod buffered;
#[cfg(target_arch = "x86_64")]
mod sha_extensions;

use borsh::BorshSerialize;
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use self::buffered::BufferedHasher;
#[cfg(target_arch = "x86_64")]
pub(crate) use self::{avx512::Avx512, sha_extensions::ShaExtensions};
use crate::byte_array::define_byte_array;

define_byte_array!(
    /// A SHA-256 digest.
    Hash,
    32
);

type State = [u32; 8];
pub(crate) type Block = [u8; BLOCK_LENGTH];

const BLOCK_LENGTH: usize = 64;
/// The number of inputs that are hashed together.
pub(crate) const LANE_COUNT: usize = 16;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
/// The fractional parts of the cube roots of the first 64 primes are the upper halves of the
/// first 64 SHA-512 constants.
#[cfg(target_arch = "x86_64")]
const ROUND_CONSTANTS: [u32; 64] = {
    let (mut constants, mut index) = ([0; 64], 0);
    while index < 64 {
        constants[index] = (crate::simd::SHA512_ROUND_CONSTANTS[index] >> 32) as u32;
        index += 1;
    }
    constants
};

/// Returns SHA-256(`bytes`).
pub fn sha256(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Returns SHA-256(`tag` || Borsh encoding of `value`) without allocating.
///
/// Tags `0x00..=0x0f` are reserved for this crate's Merkle nodes.
///
/// # Panics
/// If `value` has no Borsh encoding, such as a NaN or a collection of 2^32 elements.
#[inline]
pub fn hash_tagged(tag: u8, value: &(impl BorshSerialize + ?Sized)) -> Hash {
    let mut hasher = BufferedHasher::<6>::INITIAL;
    hasher.set_input(tag, value);
    let mut state = hasher.state;
    compress256(&mut state, hasher.get_final_blocks());
    encode_digest(&state)
}

/// Appends [`hash_tagged`] of each of `values` to `digests`. It hashes several values at once, which
/// is faster if they have similar lengths below 512 bytes.
pub fn append_tagged_hashes(
    tag: u8,
    mut values: impl ExactSizeIterator<Item: BorshSerialize>,
    digests: &mut Vec<Hash>,
) {
    if values.len() <= 1 {
        return digests.extend(values.map(|value| hash_tagged(tag, &value)));
    }
    digests.reserve(values.len());
    let mut hashers = [BufferedHasher::<10>::INITIAL; LANE_COUNT];
    while values.len() > 0 {
        let used_count = values.len().min(LANE_COUNT);
        for (hasher, value) in hashers.iter_mut().zip(&mut values) {
            hasher.set_input(tag, &value);
        }
        let mut states = hashers.each_ref().map(|hasher| hasher.state);
        let inputs = hashers.each_ref().map(BufferedHasher::get_final_blocks);
        compress_inputs(&mut states, &inputs[..used_count]);
        digests.extend(states[..used_count].iter().map(encode_digest));
    }
}

/// Calls `store_digest(index, digest)` for each of up to `LANE_COUNT` padded `inputs`.
#[inline(always)]
pub(crate) fn hash_padded_inputs(inputs: &[&[Block]], mut store_digest: impl FnMut(usize, Hash)) {
    let mut states = [INITIAL_STATE; LANE_COUNT];
    compress_inputs(&mut states, inputs);
    for (index, state) in states[..inputs.len()].iter().enumerate() {
        store_digest(index, encode_digest(state));
    }
}

/// Returns the digest of one padded input.
#[inline(always)]
pub(crate) fn hash_padded_input(input: &[Block]) -> Hash {
    let mut state = INITIAL_STATE;
    compress256(&mut state, input);
    encode_digest(&state)
}

/// Compresses `inputs[i]` into `states[i]` for each `i`, with the fastest kernel for their shape.
fn compress_inputs(states: &mut [State; LANE_COUNT], inputs: &[&[Block]]) {
    #[cfg(target_arch = "x86_64")]
    {
        /// The SHA extensions compress this many blocks while AVX-512 compresses one per lane.
        const MIN_MEAN_LANE_COUNT: usize = 8;
        let kernels = &*crate::cpu::KERNELS;
        let lengths = inputs.iter().map(|blocks| blocks.len());
        let (block_count, max_length) =
            (lengths.clone().sum::<usize>(), lengths.max().unwrap_or(0));
        match (kernels.avx512, kernels.sha_extensions) {
            (Some(kernel), _) if block_count >= MIN_MEAN_LANE_COUNT * max_length => {
                return kernel.compress_inputs(states, inputs);
            }
            (_, Some(kernel)) => return kernel.compress_inputs(states, inputs),
            _ => {}
        }
    }
    states.iter_mut().zip(inputs).for_each(|(state, blocks)| compress256(state, blocks));
}

#[inline(always)]
fn encode_digest(state: &State) -> Hash {
    Hash(bytemuck::must_cast(state.map(u32::to_be)))
}
