//! Compares eight words at once, for hash tables that search without branching.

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
