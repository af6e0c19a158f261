//! BLAKE3 of many transfer IDs at once, for their index keys.
//!
//! Every replica hashes every ID that a bank sends. The library hashes short inputs one at a time,
//! so with AVX-512 this module does sixteen together, one in each 32-bit lane.

use mendlog_base::Hash;
use mendlog_ledger::TransferId;

/// How many IDs are hashed together.
pub(crate) const LANES: usize = 16;

/// Returns the first 16 bytes of each ID's hash, big-endian. There may be up to [`LANES`] IDs, and
/// the items beyond them mean nothing.
pub(crate) fn hash_ids(ids: &[TransferId]) -> [u128; LANES] {
    #[cfg(target_arch = "x86_64")]
    if ids.len() > 2
        && let Some(simd) = pulp::x86::V4::try_new()
    {
        return lanes::hash_ids(simd, ids);
    }
    let hash =
        |id: &TransferId| u128::from_be_bytes(Hash::from(blake3::hash(&id.0.to_be_bytes())).0);
    std::array::from_fn(|lane| ids.get(lane).map_or(0, hash))
}

/// The compression function of the BLAKE3 specification, section 2.2, for one block of 16 bytes.
#[cfg(target_arch = "x86_64")]
mod lanes {
    use std::arch::x86_64::__m512i;

    use pulp::cast;
    use pulp::x86::V4;

    use super::{LANES, TransferId};

    const IV: [u32; 8] = [
        0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
        0x5be0cd19,
    ];
    const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    const BLOCK_LENGTH: u32 = 16;
    /// `CHUNK_START`, `CHUNK_END` and `ROOT`.
    const FLAGS: u32 = 1 | 2 | 8;
    const INITIAL_STATE: [u32; 16] = [
        IV[0],
        IV[1],
        IV[2],
        IV[3],
        IV[4],
        IV[5],
        IV[6],
        IV[7],
        IV[0],
        IV[1],
        IV[2],
        IV[3],
        0,
        0,
        BLOCK_LENGTH,
        FLAGS,
    ];

    type Words = [__m512i; 16];

    pub fn hash_ids(simd: V4, ids: &[TransferId]) -> [u128; LANES] {
        simd.vectorize(
            #[inline(always)]
            || {
                let mut message = [[0u32; LANES]; 4];
                for (lane, id) in ids.iter().enumerate() {
                    let words: [u32; 4] = cast(id.0.to_be_bytes());
                    for (row, word) in message.iter_mut().zip(words) {
                        row[lane] = word;
                    }
                }
                let mut m: Words = [cast([0u32; LANES]); 16];
                let mut v = m;
                for (words, row) in m.iter_mut().zip(&message) {
                    *words = cast(*row);
                }
                for (words, word) in v.iter_mut().zip(INITIAL_STATE) {
                    *words = cast([word; LANES]);
                }
                for _ in 0..7 {
                    round(simd, &mut v, &mut m);
                }
                let v: [[u32; LANES]; 16] = cast(v);
                std::array::from_fn(|lane| {
                    let words = [0, 1, 2, 3].map(|word| v[word][lane] ^ v[word + 8][lane]);
                    u128::from_be_bytes(cast(words))
                })
            },
        )
    }

    #[inline(always)]
    fn round(simd: V4, v: &mut Words, m: &mut Words) {
        g(simd, v, [0, 4, 8, 12], m[0], m[1]);
        g(simd, v, [1, 5, 9, 13], m[2], m[3]);
        g(simd, v, [2, 6, 10, 14], m[4], m[5]);
        g(simd, v, [3, 7, 11, 15], m[6], m[7]);
        g(simd, v, [0, 5, 10, 15], m[8], m[9]);
        g(simd, v, [1, 6, 11, 12], m[10], m[11]);
        g(simd, v, [2, 7, 8, 13], m[12], m[13]);
        g(simd, v, [3, 4, 9, 14], m[14], m[15]);
        let before = *m;
        for (words, from) in m.iter_mut().zip(PERMUTATION) {
            *words = before[from];
        }
    }

    #[inline(always)]
    fn g(simd: V4, v: &mut Words, [a, b, c, d]: [usize; 4], x: __m512i, y: __m512i) {
        let f = simd.avx512f;
        v[a] = f._mm512_add_epi32(f._mm512_add_epi32(v[a], x), v[b]);
        v[d] = f._mm512_ror_epi32::<16>(f._mm512_xor_si512(v[d], v[a]));
        v[c] = f._mm512_add_epi32(v[c], v[d]);
        v[b] = f._mm512_ror_epi32::<12>(f._mm512_xor_si512(v[b], v[c]));
        v[a] = f._mm512_add_epi32(f._mm512_add_epi32(v[a], y), v[b]);
        v[d] = f._mm512_ror_epi32::<8>(f._mm512_xor_si512(v[d], v[a]));
        v[c] = f._mm512_add_epi32(v[c], v[d]);
        v[b] = f._mm512_ror_epi32::<7>(f._mm512_xor_si512(v[b], v[c]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_hash_together_as_the_library_hashes_each() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in (0..=LANES).cycle().take(200) {
            let ids: Vec<_> = (0..count).map(|_| TransferId(rng.u128(..))).collect();
            for (id, hash) in ids.iter().zip(hash_ids(&ids)) {
                let expected = blake3::hash(&id.0.to_be_bytes());
                assert_eq!(hash.to_be_bytes(), expected.as_bytes()[..16]);
            }
        }
    }
}
