//! A keyed hash function for IDs that a hostile bank may have chosen.
//!
//! This is Dietzfelbinger's multiply-add-shift, which is strongly universal: without the seed, an
//! attacker cannot find keys that collide more often than chance. The fast general-purpose hashes
//! do not guarantee that, and SipHash costs several times as much on a path that hashes six times
//! for each transfer.

/// A key's 32-bit hash, which is all that the index stores about the key.
pub type Tag = u32;

/// Hashes keys that consist of `N` 64-bit words.
pub struct Hasher<const N: usize> {
    factors: [u128; N],
    offset: u128,
}

impl<const N: usize> Hasher<N> {
    /// Derives the hash function's parameters from `seed`.
    pub fn new(seed: u64) -> Self {
        let mut stream = blake3::Hasher::new()
            .update(&seed.to_le_bytes())
            .finalize_xof();
        let mut draw = || {
            let mut bytes = [0; 16];
            stream.fill(&mut bytes);
            u128::from_le_bytes(bytes)
        };
        Self {
            offset: draw(),
            factors: std::array::from_fn(|_| draw()),
        }
    }

    /// Hashes a key.
    #[inline(always)]
    pub fn tag(&self, key: [u64; N]) -> Tag {
        let mut sum = self.offset;
        for (nth, factor) in self.factors.iter().enumerate() {
            sum = sum.wrapping_add(factor.wrapping_mul(key[nth].into()));
        }
        let hash = (sum >> 64) as u64;
        // Mix the bits. Without this step, evenly spaced keys would have evenly spaced hashes, and
        // with an unlucky seed those would crowd into a few buckets.
        ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as Tag
    }
}
