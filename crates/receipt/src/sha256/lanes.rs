//! SHA-256 of sixteen inputs at once, one in each 32-bit lane of an AVX-512 register. The names of
//! the variables are those of FIPS 180-4, section 6.2.2.
//!
//! Every function is inlined into the two public ones, because only there may the compiler use AVX-512.

use std::arch::x86_64::__m512i;
use std::ops::{Add, BitAnd, BitXor};

use pulp::cast;
use pulp::x86::V4;

use super::{Block, INITIAL_STATE, ROUND_CONSTANTS};

pub const LANES: usize = 16;

/// Hashes sixteen inputs, which must already be padded. None may be empty.
pub fn hash(simd: V4, inputs: [&[Block]; LANES]) -> [[u8; 32]; LANES] {
    with_avx512(
        simd,
        #[inline(always)]
        || {
            let lengths = inputs.map(|input| input.len() as u32);
            let mut state = INITIAL_STATE.map(|word| Words::splat(simd, word));
            for block in 0..lengths.into_iter().fold(0, u32::max) {
                let mut rows = [state[0]; LANES];
                for (row, input) in rows.iter_mut().zip(inputs) {
                    let bytes = input.get(block as usize).unwrap_or(&input[0]);
                    *row = Words(simd, cast(*bytes)).swap_bytes();
                }
                let mixed = rounds(simd, state, transpose(rows));
                // The state of an input that has ended stays as it is.
                let mask = lengths.map(|length| if block < length { u32::MAX } else { 0 });
                for (words, mixed) in state.iter_mut().zip(mixed) {
                    *words = *words + (mixed & Words(simd, cast(mask)));
                }
            }
            digests(state)
        },
    )
}

/// Hashes sixteen inputs, each of which is the byte `prefix` and then one block. They are shifted
/// and padded in registers, so they are never copied.
pub fn hash_prefixed(simd: V4, prefix: u8, inputs: &[Block; LANES]) -> [[u8; 32]; LANES] {
    with_avx512(
        simd,
        #[inline(always)]
        || {
            let mut state = INITIAL_STATE.map(|word| Words::splat(simd, word));
            let mut rows = [state[0]; LANES];
            for (row, input) in rows.iter_mut().zip(inputs) {
                *row = Words(simd, cast(*input)).swap_bytes();
            }
            let mut w = transpose(rows);
            let mut before = Words::splat(simd, prefix.into());
            for words in &mut w {
                let shifted = before.shift_left::<24>() ^ words.shift::<8>();
                before = std::mem::replace(words, shifted);
            }
            let mut last = [Words::splat(simd, 0); 16];
            last[0] = before.shift_left::<24>() ^ Words::splat(simd, 0x80 << 16);
            last[15] = Words::splat(simd, 8 * (1 + size_of::<Block>() as u32));
            for block in [w, last] {
                let mixed = rounds(simd, state, block);
                for (words, mixed) in state.iter_mut().zip(mixed) {
                    *words = *words + mixed;
                }
            }
            digests(state)
        },
    )
}

/// Runs `work` with AVX-512. The bound makes `work` an `FnOnce`. Any other closure would be called
/// through a function that the compiler may not inline, and would then be thirty times as slow.
#[inline(always)]
fn with_avx512<T>(simd: V4, work: impl FnOnce() -> T) -> T {
    simd.vectorize(work)
}

#[inline(always)]
fn digests(state: [Words; 8]) -> [[u8; 32]; LANES] {
    let mut hashes = [[0; 32]; LANES];
    let pairs = hashes.as_chunks_mut::<2>().0;
    for (pair, words) in pairs.iter_mut().zip(transpose(state)) {
        *pair = cast(words.swap_bytes().1);
    }
    hashes
}

/// Returns lane 0 of every row, then lane 1 of every row, and so on.
#[inline(always)]
fn transpose<const ROWS: usize>(mut rows: [Words; ROWS]) -> [Words; ROWS] {
    for _ in 0..ROWS.ilog2() {
        let before = rows;
        for i in 0..ROWS / 2 {
            rows[2 * i] = before[i].interleave::<0>(before[i + ROWS / 2]);
            rows[2 * i + 1] = before[i].interleave::<8>(before[i + ROWS / 2]);
        }
    }
    rows
}

/// Runs the 64 rounds for one block.
#[inline(always)]
fn rounds(simd: V4, state: [Words; 8], mut w: [Words; 16]) -> [Words; 8] {
    let mut working = state;
    // `w` holds only sixteen words of the message schedule at a time. With every index a constant,
    // it stays in registers.
    macro_rules! sixteen_rounds {
        ($constants:expr, $extends:expr) => {
            sixteen_rounds!($constants, $extends, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
        };
        ($constants:expr, $extends:expr, $($t:literal)*) => {$(
            if $extends {
                w[$t] = next_word(w[$t], w[($t + 1) % 16], w[($t + 9) % 16], w[($t + 14) % 16]);
            }
            working = round(working, w[$t] + Words::splat(simd, $constants[$t]));
        )*};
    }
    let passes = ROUND_CONSTANTS.as_chunks::<16>().0;
    sixteen_rounds!(passes[0], false);
    for constants in &passes[1..] {
        sixteen_rounds!(constants, true);
    }
    working
}

/// The next word of the message schedule, from those that are 16, 15, 7 and 2 before it.
#[inline(always)]
fn next_word(oldest: Words, x: Words, middle: Words, y: Words) -> Words {
    let s0 = x.rotate::<7>() ^ x.rotate::<18>() ^ x.shift::<3>();
    let s1 = y.rotate::<17>() ^ y.rotate::<19>() ^ y.shift::<10>();
    oldest + s0 + middle + s1
}

/// One round. `input` is the round's word plus its constant.
#[inline(always)]
fn round([a, b, c, d, e, f, g, h]: [Words; 8], input: Words) -> [Words; 8] {
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;
    let s0 = a.rotate::<2>() ^ a.rotate::<13>() ^ a.rotate::<22>();
    let s1 = e.rotate::<6>() ^ e.rotate::<11>() ^ e.rotate::<25>();
    let t1 = h + input + e.combine::<CHOICE>(f, g) + s1;
    [
        t1 + (s0 + a.combine::<MAJORITY>(b, c)),
        a,
        b,
        c,
        d + t1,
        e,
        f,
        g,
    ]
}

/// Sixteen 32-bit words, with the proof that the processor has AVX-512.
#[derive(Clone, Copy)]
struct Words(V4, __m512i);

impl Words {
    #[inline(always)]
    fn splat(simd: V4, word: u32) -> Self {
        Self(simd, cast([word; LANES]))
    }

    /// Rotates each word to the right.
    #[inline(always)]
    fn rotate<const BITS: i32>(self) -> Self {
        Self(self.0, self.0.avx512f._mm512_ror_epi32::<BITS>(self.1))
    }

    /// Shifts each word to the right.
    #[inline(always)]
    fn shift<const BITS: u32>(self) -> Self {
        Self(self.0, self.0.avx512f._mm512_srli_epi32::<BITS>(self.1))
    }

    /// Shifts each word to the left.
    #[inline(always)]
    fn shift_left<const BITS: u32>(self) -> Self {
        Self(self.0, self.0.avx512f._mm512_slli_epi32::<BITS>(self.1))
    }

    /// Applies the function of three bits that has this truth table.
    #[inline(always)]
    fn combine<const TABLE: i32>(self, y: Self, z: Self) -> Self {
        Self(
            self.0,
            self.0
                .avx512f
                ._mm512_ternarylogic_epi32::<TABLE>(self.1, y.1, z.1),
        )
    }

    /// Reverses the bytes of each word.
    #[inline(always)]
    fn swap_bytes(self) -> Self {
        let order = cast([[3u8, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12]; 4]);
        Self(self.0, self.0.avx512bw._mm512_shuffle_epi8(self.1, order))
    }

    /// Takes words from `self` and `other` in turn, starting at lane `FIRST` of each.
    #[inline(always)]
    fn interleave<const FIRST: u32>(self, other: Self) -> Self {
        let order = [0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23u32];
        let order = Self(self.0, cast(order)) + Self::splat(self.0, FIRST);
        let avx512f = self.0.avx512f;
        Self(
            self.0,
            avx512f._mm512_permutex2var_epi32(self.1, order.1, other.1),
        )
    }
}

impl Add for Words {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0, self.0.avx512f._mm512_add_epi32(self.1, other.1))
    }
}

impl BitAnd for Words {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0, self.0.avx512f._mm512_and_si512(self.1, other.1))
    }
}

impl BitXor for Words {
    type Output = Self;

    #[inline(always)]
    fn bitxor(self, other: Self) -> Self {
        Self(self.0, self.0.avx512f._mm512_xor_si512(self.1, other.1))
    }
}
