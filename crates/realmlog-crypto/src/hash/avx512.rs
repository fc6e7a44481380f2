//! The SHA-256 compression function (FIPS 180-4) on sixteen independent inputs.

use std::arch::x86_64::*;

use super::{Block, LANE_COUNT, ROUND_CONSTANTS, State};
use crate::unroll::unroll;

/// Truth tables for `_mm512_ternarylogic_epi32`.
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;
const XOR: i32 = 0x96;

/// A value of this type proves that the CPU has AVX-512 F.
#[derive(Clone, Copy)]
pub(crate) struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx512f").then_some(Self(()))
    }

    /// Compresses `inputs[i]` into `states[i]` for each `i`. The inputs may differ in length.
    #[allow(unsafe_code)]
    pub(super) fn compress_inputs(self, states: &mut [State; LANE_COUNT], inputs: &[&[Block]]) {
        // SAFETY: `self` proves that the CPU has the target features.
        unsafe { compress_lanes(states, inputs) }
    }
}

#[target_feature(enable = "avx512f")]
fn compress_lanes(states: &mut [State; LANE_COUNT], inputs: &[&[Block]]) {
    // Each perfect shuffle rotates the bits of a word's index by one.
    let mut words: [__m512i; 8] = shuffle_perfectly(bytemuck::must_cast(*states), 4);
    for block_index in 0..inputs.iter().map(|blocks| blocks.len()).max().unwrap_or(0) {
        let mut active_lanes = 0;
        let rows = unroll!(16, |lane| {
            let block = inputs.get(lane).and_then(|blocks| blocks.get(block_index));
            active_lanes |= u16::from(block.is_some()) << lane;
            swap_bytes(bytemuck::must_cast(*block.unwrap_or(&[0; _])))
        });
        let (mut variables, mut schedule) = (words, shuffle_perfectly(rows, 4));
        let (first_constants, later_constants) = ROUND_CONSTANTS.split_at(16);
        let _ =
            unroll!(16, |index| run_round(&mut variables, schedule[index], first_constants[index]));
        for constants in later_constants.as_chunks::<16>().0 {
            let _ = unroll!(16, |index| {
                schedule[index] = compute_next_word(&schedule, index);
                run_round(&mut variables, schedule[index], constants[index]);
            });
        }
        for (word, variable) in words.iter_mut().zip(variables) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, variable);
        }
    }
    *states = bytemuck::must_cast(shuffle_perfectly(words, 3));
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round(variables: &mut [__m512i; 8], word: __m512i, constant: u32) {
    let add = |left, right| _mm512_add_epi32(left, right);
    let xor = |first, second, third| _mm512_ternarylogic_epi32::<XOR>(first, second, third);
    let [a, b, c, d, e, f, g, h] = *variables;
    let mut first = add(h, add(word, _mm512_set1_epi32(constant as i32)));
    first = add(first, _mm512_ternarylogic_epi32::<CHOICE>(e, f, g));
    first = add(first, xor(rotate(e, 6), rotate(e, 11), rotate(e, 25)));
    let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
    let second = add(majority, xor(rotate(a, 2), rotate(a, 13), rotate(a, 22)));
    *variables = [add(first, second), a, b, c, add(d, first), e, f, g];
}

/// Returns the word that replaces `schedule[index]`, the oldest of a ring buffer.
#[inline]
#[target_feature(enable = "avx512f")]
fn compute_next_word(schedule: &[__m512i; 16], index: usize) -> __m512i {
    let add = |left, right| _mm512_add_epi32(left, right);
    let xor = |first, second, third| _mm512_ternarylogic_epi32::<XOR>(first, second, third);
    let (early, late) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
    let mut word = add(schedule[index], schedule[(index + 9) % 16]);
    word = add(word, xor(rotate(early, 7), rotate(early, 18), _mm512_srli_epi32::<3>(early)));
    add(word, xor(rotate(late, 17), rotate(late, 19), _mm512_srli_epi32::<10>(late)))
}

/// Rotates each word right by `count` bits.
#[inline]
#[target_feature(enable = "avx512f")]
fn rotate(words: __m512i, count: i32) -> __m512i {
    _mm512_rorv_epi32(words, _mm512_set1_epi32(count))
}

/// Reverses the bytes of each 32-bit word.
#[inline]
#[target_feature(enable = "avx512f")]
fn swap_bytes(words: __m512i) -> __m512i {
    let (left, right) = (_mm512_rol_epi32::<8>(words), _mm512_ror_epi32::<8>(words));
    _mm512_ternarylogic_epi32::<CHOICE>(_mm512_set1_epi32(0x00ff_00ff), left, right)
}

/// Interleaves the words of the first and the second half of `rows`, `repetition_count` times.
#[inline]
#[target_feature(enable = "avx512f")]
fn shuffle_perfectly<const ROW_COUNT: usize>(
    mut rows: [__m512i; ROW_COUNT],
    repetition_count: usize,
) -> [__m512i; ROW_COUNT] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..repetition_count {
        let input = rows;
        for index in 0..ROW_COUNT / 2 {
            let (first, second) = (input[index], input[index + ROW_COUNT / 2]);
            rows[2 * index] = _mm512_permutex2var_epi32(first, low, second);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(first, high, second);
        }
    }
    rows
}
