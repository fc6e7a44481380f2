//! The SHA-256 compression function (FIPS 180-4) on sixteen independent inputs.

use std::arch::x86_64::*;

use crate::hash::LANE_COUNT;

/// The fractional parts of the cube roots of the first 64 primes are the upper halves of the
/// first 64 SHA-512 constants.
const ROUND_CONSTANTS: &[u64] = super::sha512::ROUND_CONSTANTS.split_at(64).0;

/// Truth tables for `_mm512_ternarylogic_epi32`.
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;
const XOR: i32 = 0x96;

/// Compresses `blocks[i]` into `states[i]` in each lane `i`. Lanes may differ in length.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn compress_lanes(states: &mut [[u32; 8]; LANE_COUNT], blocks: &[&[[u8; 64]]; LANE_COUNT]) {
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    for (row, state) in rows.iter_mut().zip(states.iter()) {
        *row = bytemuck::cast([*state, [0; 8]]);
    }
    let mut words = transpose(rows);
    for block_index in 0..blocks.iter().map(|blocks| blocks.len()).max().unwrap_or(0) {
        let mut active_lanes = 0;
        for lane in 0..LANE_COUNT {
            if let Some(block) = blocks[lane].get(block_index) {
                rows[lane] = swap_bytes(bytemuck::cast(*block));
                active_lanes |= 1 << lane;
            }
        }
        let working_variables = run_rounds(words.as_chunks().0[0], transpose(rows));
        for (word, variable) in words.iter_mut().zip(working_variables) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, variable);
        }
    }
    for (state, row) in states.iter_mut().zip(transpose(words)) {
        [*state, _] = bytemuck::cast::<_, [[u32; 8]; 2]>(row);
    }
}

/// Returns the working variables after 64 rounds. `schedule` is a ring buffer of 16 words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn run_rounds(mut state: [__m512i; 8], mut schedule: [__m512i; 16]) -> [__m512i; 8] {
    let add = |left, right| _mm512_add_epi32(left, right);
    let xor = |first, second, third| _mm512_ternarylogic_epi32::<XOR>(first, second, third);
    let rotate = |word, count| _mm512_rorv_epi32(word, _mm512_set1_epi32(count));
    let shift = |word, count| _mm512_srlv_epi32(word, _mm512_set1_epi32(count));
    for (round, constant) in ROUND_CONSTANTS.iter().enumerate() {
        let mut word = schedule[round % 16];
        if round >= 16 {
            let (early, late) = (schedule[(round + 1) % 16], schedule[(round + 14) % 16]);
            word = add(word, schedule[(round + 9) % 16]);
            word = add(word, xor(rotate(early, 7), rotate(early, 18), shift(early, 3)));
            word = add(word, xor(rotate(late, 17), rotate(late, 19), shift(late, 10)));
            schedule[round % 16] = word;
        }
        let [a, b, c, d, e, f, g, h] = state;
        let mut first = add(h, add(word, _mm512_set1_epi32((constant >> 32) as i32)));
        first = add(first, _mm512_ternarylogic_epi32::<CHOICE>(e, f, g));
        first = add(first, xor(rotate(e, 6), rotate(e, 11), rotate(e, 25)));
        let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
        let second = add(majority, xor(rotate(a, 2), rotate(a, 13), rotate(a, 22)));
        state = [add(first, second), a, b, c, add(d, first), e, f, g];
    }
    state
}

/// Reverses the bytes of each 32-bit word.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn swap_bytes(words: __m512i) -> __m512i {
    let (left, right) = (_mm512_rol_epi32::<8>(words), _mm512_ror_epi32::<8>(words));
    _mm512_ternarylogic_epi32::<CHOICE>(_mm512_set1_epi32(0x00ff_00ff), left, right)
}

/// Transposes a 16 by 16 matrix with four perfect shuffles.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let input = rows;
        for index in 0..8 {
            rows[2 * index] = _mm512_permutex2var_epi32(input[index], low, input[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(input[index], high, input[index + 8]);
        }
    }
    rows
}
