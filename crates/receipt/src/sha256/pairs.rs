//! SHA-256 of two inputs at once, with the processor's SHA instructions.
//!
//! Each of those instructions waits for the one before it, for twice as long as it keeps the
//! processor busy. The rounds of a second input fill those gaps.

use std::arch::x86_64::*;
use std::array::from_fn;

use pulp::cast;

use super::{Block, INITIAL_STATE, ROUND_CONSTANTS};

/// The proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub struct ShaInstructions(());

impl ShaInstructions {
    /// Returns `None` if it lacks them.
    #[inline]
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")).then_some(Self(()))
    }

    /// Hashes two inputs, which must already be padded.
    #[inline]
    pub fn hash(self, inputs: [&[Block]; 2]) -> [[u8; 32]; 2] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { hash(inputs) }
    }

    /// Hashes two inputs, each of which is the byte `prefix` and then one block.
    #[inline]
    pub fn hash_prefixed(self, prefix: u8, inputs: &[Block; 2]) -> [[u8; 32]; 2] {
        // SAFETY: `self` exists only if the processor has the instructions.
        unsafe { hash_prefixed(prefix, inputs) }
    }
}

/// The working variables, as the instructions take them: F, E, B and A, and then H, G, D and C.
type State = [__m128i; 2];
/// The sixteen words of a block.
type Words = [__m128i; 4];

#[inline]
fn initial_state() -> State {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    cast([f, e, b, a, h, g, d, c])
}

#[target_feature(enable = "sha,sse4.1")]
fn hash([first, second]: [&[Block]; 2]) -> [[u8; 32]; 2] {
    let mut states = [initial_state(); 2];
    for (first, second) in first.iter().zip(second) {
        states = compress(states, [words(cast(*first)), words(cast(*second))]);
    }
    let shared = first.len().min(second.len());
    for (state, input) in states.iter_mut().zip([first, second]) {
        for block in &input[shared..] {
            [*state] = compress([*state], [words(cast(*block))]);
        }
    }
    [digest(states[0]), digest(states[1])]
}

#[target_feature(enable = "sha,sse4.1")]
fn hash_prefixed(prefix: u8, inputs: &[Block; 2]) -> [[u8; 32]; 2] {
    let shifted = |input: &Block| {
        let [a, b, c, d]: [__m128i; 4] = cast(*input);
        words([
            _mm_alignr_epi8::<15>(a, _mm_set1_epi8(prefix.cast_signed())),
            _mm_alignr_epi8::<15>(b, a),
            _mm_alignr_epi8::<15>(c, b),
            _mm_alignr_epi8::<15>(d, c),
        ])
    };
    let before = compress([initial_state(); 2], from_fn(|it| shifted(&inputs[it])));
    let schedules = from_fn::<_, 2, _>(|it| &LAST_SCHEDULES.0[usize::from(inputs[it][63])]);
    let mut states = before;
    for step in 0..16 {
        for (state, schedule) in states.iter_mut().zip(schedules) {
            *state = four_rounds(*state, cast(schedule.as_chunks::<4>().0[step]));
        }
    }
    from_fn(|it| digest(add(states[it], before[it])))
}

#[repr(align(64))]
struct Schedules([[u32; 64]; 256]);

/// The second block of a prefixed input has only its last byte and the padding. For each such byte,
/// this has that block's message schedule, plus the round constants.
static LAST_SCHEDULES: Schedules = {
    let mut schedules = [[0_u32; 64]; 256];
    let mut byte = 0;
    while byte < schedules.len() {
        let mut w = [0_u32; 64];
        w[0] = (byte as u32) << 24 | 0x80 << 16;
        w[15] = 8 * (1 + size_of::<Block>() as u32);
        let mut t = 0;
        while t < w.len() {
            if t >= 16 {
                let (x, y) = (w[t - 15], w[t - 2]);
                let s0 = x.rotate_right(7) ^ x.rotate_right(18) ^ x >> 3;
                let s1 = y.rotate_right(17) ^ y.rotate_right(19) ^ y >> 10;
                w[t] = (w[t - 16].wrapping_add(s0)).wrapping_add(w[t - 7].wrapping_add(s1));
            }
            schedules[byte][t] = w[t].wrapping_add(ROUND_CONSTANTS[t]);
            t += 1;
        }
        byte += 1;
    }
    Schedules(schedules)
};

/// Adds one block to each of `N` states, four rounds of each in turn.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress<const N: usize>(before: [State; N], mut blocks: [Words; N]) -> [State; N] {
    let mut states = before;
    for (step, constants) in ROUND_CONSTANTS.as_chunks::<4>().0.iter().enumerate() {
        for (state, words) in states.iter_mut().zip(&mut blocks) {
            let [a, b, c, d] = *words;
            *state = four_rounds(*state, _mm_add_epi32(a, cast(*constants)));
            let mut next = a;
            if step < 12 {
                let partial = _mm_add_epi32(_mm_sha256msg1_epu32(a, b), _mm_alignr_epi8::<4>(d, c));
                next = _mm_sha256msg2_epu32(partial, d);
            }
            *words = [b, c, d, next];
        }
    }
    from_fn(|it| add(states[it], before[it]))
}

/// `inputs` are the rounds' words plus their constants.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn four_rounds([abef, cdgh]: State, inputs: __m128i) -> State {
    let half = _mm_sha256rnds2_epu32(cdgh, abef, inputs);
    let later = _mm_shuffle_epi32::<0b1110>(inputs);
    [_mm_sha256rnds2_epu32(abef, half, later), half]
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn add(a: State, b: State) -> State {
    [_mm_add_epi32(a[0], b[0]), _mm_add_epi32(a[1], b[1])]
}

/// Reads bytes as big-endian words.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn words(bytes: [__m128i; 4]) -> Words {
    let order = cast([3_u8, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12]);
    from_fn(|it| _mm_shuffle_epi8(bytes[it], order))
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn digest([abef, cdgh]: State) -> [u8; 32] {
    let reversed = cast([15_u8, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0]);
    cast([
        _mm_shuffle_epi8(_mm_unpackhi_epi64(cdgh, abef), reversed),
        _mm_shuffle_epi8(_mm_unpacklo_epi64(cdgh, abef), reversed),
    ])
}
