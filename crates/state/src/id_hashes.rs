//! BLAKE3 of many transfer IDs at once, for their index keys.
//!
//! Every replica hashes every ID that a bank sends. The library hashes short inputs one at a time,
//! so with AVX2 or AVX-512 this module does several together, one in each 32-bit lane.

use mendlog_base::Hash;
use mendlog_ledger::TransferId;

/// How many IDs are hashed together.
pub(crate) const LANES: usize = 16;

/// Returns the first 16 bytes of each ID's hash, big-endian. There may be up to [`LANES`] IDs, and
/// the items beyond them mean nothing.
pub(crate) fn hash_ids(ids: &[TransferId]) -> [u128; LANES] {
    #[cfg(target_arch = "x86_64")]
    if ids.len() > 2 {
        if let Some(simd) = pulp::x86::V4::try_new() {
            return lanes::hash_ids(simd, ids);
        }
        if let Some(simd) = pulp::x86::V3::try_new() {
            return lanes::hash_ids(simd, ids);
        }
    }
    let hash =
        |id: &TransferId| u128::from_be_bytes(Hash::from(blake3::hash(&id.0.to_be_bytes())).0);
    std::array::from_fn(|lane| ids.get(lane).map_or(0, hash))
}

/// The compression function of the BLAKE3 specification, section 2.2, for one block of 16 bytes.
#[cfg(target_arch = "x86_64")]
mod lanes {
    use pulp::{Simd, WithSimd, cast};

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

    type Words<S> = [<S as Simd>::u32s; 16];

    pub fn hash_ids(simd: impl Simd, ids: &[TransferId]) -> [u128; LANES] {
        simd.vectorize(Ids(ids))
    }

    struct Ids<'a>(&'a [TransferId]);

    /// Four words for each lane, as one row for each word.
    #[derive(Default)]
    #[repr(align(64))]
    struct Rows([[u32; LANES]; 4]);

    impl WithSimd for Ids<'_> {
        type Output = [u128; LANES];

        #[inline(always)]
        fn with_simd<S: Simd>(self, simd: S) -> Self::Output {
            let mut rows = Rows::default();
            for (lane, id) in self.0.iter().enumerate() {
                let words: [u32; 4] = cast(id.0.to_be_bytes());
                for (row, word) in rows.0.iter_mut().zip(words) {
                    row[lane] = word;
                }
            }
            for vector in 0..self.0.len().div_ceil(S::U32_LANES) {
                let mut m: Words<S> = [simd.splat_u32s(0); 16];
                let mut v = m;
                for (words, row) in m.iter_mut().zip(&rows.0) {
                    *words = S::as_simd_u32s(row).0[vector];
                }
                for (words, word) in v.iter_mut().zip(INITIAL_STATE) {
                    *words = simd.splat_u32s(word);
                }
                // Twelve of the message's words are 0. The compiler drops those only if there is no loop.
                round(simd, &mut v, &mut m);
                round(simd, &mut v, &mut m);
                round(simd, &mut v, &mut m);
                round(simd, &mut v, &mut m);
                round(simd, &mut v, &mut m);
                round(simd, &mut v, &mut m);
                round(simd, &mut v, &mut m);
                for (word, row) in rows.0.iter_mut().enumerate() {
                    S::as_mut_simd_u32s(row).0[vector] = simd.xor_u32s(v[word], v[word + 8]);
                }
            }
            std::array::from_fn(|lane| {
                u128::from_be_bytes(cast([0, 1, 2, 3].map(|word| rows.0[word][lane])))
            })
        }
    }

    #[inline(always)]
    fn round<S: Simd>(simd: S, v: &mut Words<S>, m: &mut Words<S>) {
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
    fn g<S: Simd>(simd: S, v: &mut Words<S>, [a, b, c, d]: [usize; 4], x: S::u32s, y: S::u32s) {
        v[a] = simd.add_u32s(simd.add_u32s(v[a], x), v[b]);
        v[d] = rotate_right::<S, 16>(simd, simd.xor_u32s(v[d], v[a]));
        v[c] = simd.add_u32s(v[c], v[d]);
        v[b] = rotate_right::<S, 12>(simd, simd.xor_u32s(v[b], v[c]));
        v[a] = simd.add_u32s(simd.add_u32s(v[a], y), v[b]);
        v[d] = rotate_right::<S, 8>(simd, simd.xor_u32s(v[d], v[a]));
        v[c] = simd.add_u32s(v[c], v[d]);
        v[b] = rotate_right::<S, 7>(simd, simd.xor_u32s(v[b], v[c]));
    }

    /// The compiler turns this into a rotation or a shuffle, where the processor has one.
    #[inline(always)]
    fn rotate_right<S: Simd, const BITS: u32>(simd: S, words: S::u32s) -> S::u32s {
        let low = simd.wrapping_dyn_shr_u32s(words, simd.splat_u32s(BITS));
        let high = simd.wrapping_dyn_shl_u32s(words, simd.splat_u32s(32 - BITS));
        simd.or_u32s(low, high)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_hash_together_as_the_library_hashes_each() {
        assert_hashes_as_the_library(hash_ids);
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = pulp::x86::V3::try_new() {
            assert_hashes_as_the_library(|ids| lanes::hash_ids(simd, ids));
        }
    }

    fn assert_hashes_as_the_library(hash_ids: impl Fn(&[TransferId]) -> [u128; LANES]) {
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
