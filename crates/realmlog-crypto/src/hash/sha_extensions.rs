//! The SHA-256 compression function on two interleaved inputs.
//!
//! Each SHA instruction of one input depends on the previous one, and its latency is twice its
//! reciprocal throughput, so a second input is nearly free.

use std::arch::x86_64::*;

use sha2::block_api::compress256;

use super::{Block, ROUND_CONSTANTS, State};
use crate::unroll::unroll;

/// A value of this type proves that the CPU has the SHA extensions and SSE 4.1.
#[derive(Clone, Copy)]
pub(crate) struct ShaExtensions(());

impl ShaExtensions {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")).then_some(Self(()))
    }

    /// Compresses `inputs[i]` into `states[i]` for each `i`. The inputs may differ in length.
    #[allow(unsafe_code)]
    pub(super) fn compress_inputs(self, states: &mut [State], inputs: &[&[Block]]) {
        let mut lanes = states.iter_mut().zip(inputs.iter().copied());
        let Some(mut unfinished) = lanes.next() else { return };
        for (state, blocks) in lanes {
            // SAFETY: `self` proves that the CPU has the target features.
            unsafe { compress_pair([unfinished.0, state], [unfinished.1, blocks]) };
            match unfinished.1.get(blocks.len()..) {
                Some(remaining_blocks) => unfinished.1 = remaining_blocks,
                None => unfinished = (state, &blocks[unfinished.1.len()..]),
            }
        }
        compress256(unfinished.0, unfinished.1);
    }
}

/// Compresses as many blocks of each input as the shorter one has.
#[target_feature(enable = "sha,sse4.1")]
fn compress_pair(states: [&mut State; 2], inputs: [&[Block]; 2]) {
    let byte_order = _mm_setr_epi8(3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12);
    let constants: [__m128i; 16] = bytemuck::must_cast(ROUND_CONSTANTS);
    // The instructions take the working variables in this order.
    let mut words: [[__m128i; 2]; 2] = unroll!(2, |lane| {
        let [a, b, c, d, e, f, g, h] = *states[lane];
        bytemuck::must_cast([f, e, b, a, h, g, d, c])
    });
    for blocks in inputs[0].iter().zip(inputs[1]).map(<[&Block; 2]>::from) {
        let mut variables = words;
        let mut schedules = unroll!(2, |lane| {
            let parts: [__m128i; 4] = bytemuck::must_cast(*blocks[lane]);
            unroll!(4, |index| _mm_shuffle_epi8(parts[index], byte_order))
        });
        let _ = unroll!(16, |step| unroll!(2, |lane| {
            if step >= 4 {
                schedules[lane][step % 4] = compute_next_words(&schedules[lane], step);
            }
            let sums = _mm_add_epi32(schedules[lane][step % 4], constants[step]);
            let [first, second] = &mut variables[lane];
            *second = _mm_sha256rnds2_epu32(*second, *first, sums);
            *first = _mm_sha256rnds2_epu32(*first, *second, _mm_unpackhi_epi64(sums, sums));
        }));
        words = unroll!(2, |lane| {
            unroll!(2, |index| _mm_add_epi32(words[lane][index], variables[lane][index]))
        });
    }
    for (state, words) in states.into_iter().zip(words) {
        let [f, e, b, a, h, g, d, c]: State = bytemuck::must_cast(words);
        *state = [a, b, c, d, e, f, g, h];
    }
}

/// Returns the four words that replace `schedule[step % 4]`, the oldest of a ring buffer.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compute_next_words(schedule: &[__m128i; 4], step: usize) -> __m128i {
    let [first, second, third, fourth] = unroll!(4, |offset| schedule[(step + offset) % 4]);
    let partial = _mm_sha256msg1_epu32(first, second);
    _mm_sha256msg2_epu32(_mm_add_epi32(partial, _mm_alignr_epi8::<4>(fourth, third)), fourth)
}
