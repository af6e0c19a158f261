//! Tests several words or bytes at once, for searches that take no branch.

/// Returns a bit for each of `words` that equals `wanted`. The first word has the lowest bit.
#[inline(always)]
pub fn equal(words: [u32; 8], wanted: u32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every x86-64 processor has SSE2, and any bits are a valid vector.
    unsafe {
        use std::arch::x86_64::*;
        let halves: [__m128i; 2] = std::mem::transmute(words);
        let [low, high] = halves.map(|it| _mm_cmpeq_epi32(it, _mm_set1_epi32(wanted as i32)));
        let packed = _mm_packs_epi32(low, high);
        _mm_movemask_epi8(_mm_packs_epi16(packed, _mm_setzero_si128())) as u32
    }
    #[cfg(not(target_arch = "x86_64"))]
    (words.iter()).rfold(0, |bits, &word| bits << 1 | u32::from(word == wanted))
}

/// Returns a bit for each of `bytes` whose top bit is set, and a bit for each that is 0. The first byte
/// has the lowest bits.
#[inline(always)]
pub fn top_bits_and_zeros(bytes: [u8; 16]) -> [u32; 2] {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every x86-64 processor has SSE2, and any bits are a valid vector.
    unsafe {
        use std::arch::x86_64::*;
        let bytes: __m128i = std::mem::transmute(bytes);
        let zeros = _mm_cmpeq_epi8(bytes, _mm_setzero_si128());
        [
            _mm_movemask_epi8(bytes) as u32,
            _mm_movemask_epi8(zeros) as u32,
        ]
    }
    #[cfg(not(target_arch = "x86_64"))]
    (bytes.iter()).rfold([0; 2], |[tops, zeros], &byte| {
        [
            tops << 1 | u32::from(byte >> 7),
            zeros << 1 | u32::from(byte == 0),
        ]
    })
}
