//! SHA-256 of short inputs. Each replica computes three such hashes for every log entry.
//!
//! Padding the input here and calling the library's compression function once takes about a fifth
//! less time for each entry than the library's streaming interface does. It is faster still to
//! hash several inputs at once: sixteen with AVX-512, and otherwise two with the SHA instructions.

#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod pairs;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

pub const BLOCK_SIZE: usize = 64;

pub type Block = [u8; BLOCK_SIZE];

/// The fewest bytes of padding that SHA-256 adds: the byte 0x80, and the input's length in eight
/// bytes.
const MIN_PADDING: usize = 9;

/// SHA-256's initial state, from FIPS 180-4.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// The constants of its 64 rounds.
#[cfg(target_arch = "x86_64")]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Hashes the concatenation of `parts`. If the padded input does not fit in `BLOCKS` blocks of 64
/// bytes, a slower path that allocates is used.
#[inline(always)]
pub fn sha256<const BLOCKS: usize>(parts: &[&[u8]]) -> [u8; 32] {
    let mut buffer = [[0; BLOCK_SIZE]; BLOCKS];
    let Some(blocks) = pad(parts, &mut buffer) else {
        return Sha256::digest(parts.concat()).into();
    };
    hash_padded(blocks)
}

#[inline(always)]
fn hash_padded(blocks: &[Block]) -> [u8; 32] {
    let mut state = INITIAL_STATE;
    compress256(&mut state, blocks);
    let words = state.map(u32::to_be_bytes);
    words.as_flattened().try_into().expect("eight words")
}

/// Hashes `count` inputs that are already padded. `input` is given an index, and `output` that index
/// and its hash. This is fastest if neighbours have the same length.
#[inline(always)]
pub fn hash_each_padded<'a>(
    count: usize,
    input: impl Fn(usize) -> &'a [Block],
    mut output: impl FnMut(usize, [u8; 32]),
) {
    let mut done = 0;
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = pulp::x86::V4::try_new() {
        while done + lanes::LANES <= count {
            let inputs = std::array::from_fn(|lane| input(done + lane));
            for hash in lanes::hash(simd, inputs) {
                output(done, hash);
                done += 1;
            }
        }
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(sha) = pairs::ShaInstructions::detect() {
        while done + 2 <= count {
            for hash in sha.hash([input(done), input(done + 1)]) {
                output(done, hash);
                done += 1;
            }
        }
    }
    (done..count).for_each(|index| output(index, hash_padded(input(index))));
}

/// Hashes the byte `prefix` followed by each of `blocks`.
pub fn hash_each_prefixed(prefix: u8, blocks: &[Block]) -> Vec<[u8; 32]> {
    let mut hashes = Vec::with_capacity(blocks.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = pulp::x86::V4::try_new() {
        for inputs in blocks.as_chunks().0 {
            hashes.extend_from_slice(&lanes::hash_prefixed(simd, prefix, inputs));
        }
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(sha) = pairs::ShaInstructions::detect() {
        for inputs in blocks[hashes.len()..].as_chunks().0 {
            hashes.extend_from_slice(&sha.hash_prefixed(prefix, inputs));
        }
    }
    let rest = blocks[hashes.len()..].iter();
    hashes.extend(rest.map(|block| sha256::<2>(&[&[prefix], block])));
    hashes
}

/// Pads the first `length` bytes of `buffer`, and returns how many blocks they then take. The buffer
/// must have two blocks beyond the last whole one of the input.
#[inline(always)]
pub fn pad_in_place(buffer: &mut [Block], length: usize) -> usize {
    let blocks = (length + MIN_PADDING).div_ceil(BLOCK_SIZE);
    let bytes = buffer.as_flattened_mut();
    bytes[length] = 0x80;
    bytes[length + 1..][..BLOCK_SIZE].fill(0);
    bytes[blocks * BLOCK_SIZE - 8..][..8].copy_from_slice(&(length as u64 * 8).to_be_bytes());
    blocks
}

/// Writes `parts` and their padding to `buffer`, which must be all zeros. Returns the blocks that
/// they take, or `None` if they do not fit.
#[inline(always)]
fn pad<'a>(parts: &[&[u8]], buffer: &'a mut [Block]) -> Option<&'a [Block]> {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let blocks = buffer.get_mut(..(length + MIN_PADDING).div_ceil(BLOCK_SIZE))?;
    let bytes = blocks.as_flattened_mut();
    let mut end = 0;
    for part in parts {
        bytes[end..][..part.len()].copy_from_slice(part);
        end += part.len();
    }
    bytes[end] = 0x80;
    *bytes.last_chunk_mut().expect("there is a block") = (length as u64 * 8).to_be_bytes();
    Some(blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_of_every_length_hash_as_in_another_library() {
        let input: Vec<u8> = (0..=255).collect();
        for length in 0..input.len() {
            let (first, second) = input[..length].split_at(length / 3);
            let expected = ring::digest::digest(&ring::digest::SHA256, &input[..length]);
            assert_eq!(sha256::<3>(&[first, second]), expected.as_ref());
        }
    }

    #[test]
    fn inputs_of_mixed_lengths_hash_together_as_they_do_alone() {
        let bytes: Vec<u8> = (0..=255).cycle().take(600).collect();
        let input = |index: usize| &bytes[index..][..index * 37 % 256];
        let padded = Vec::from_iter((0..300).map(|index| {
            let mut buffer = vec![[0xff; BLOCK_SIZE]; 5];
            let input = input(index);
            buffer.as_flattened_mut()[..input.len()].copy_from_slice(input);
            let blocks = pad_in_place(&mut buffer, input.len());
            buffer[..blocks].to_vec()
        }));
        for count in [0, 1, 2, 15, 16, 17, 300] {
            let alone: Vec<_> = (0..count).map(|i| sha256::<3>(&[input(i)])).collect();
            let mut together = vec![[0; 32]; count];
            hash_each_padded(count, |i| &padded[i], |i, hash| together[i] = hash);
            assert_eq!(together, alone);

            let blocks = Vec::from_iter((0..count).map(|i| *bytes[i..].first_chunk().unwrap()));
            let alone = blocks
                .iter()
                .map(|block: &Block| sha256::<2>(&[&[0x81], block]));
            assert_eq!(hash_each_prefixed(0x81, &blocks), Vec::from_iter(alone));
        }
    }

    #[test]
    fn a_prefixed_block_may_end_with_any_byte() {
        for last in 0..=u8::MAX {
            let blocks = [[last; BLOCK_SIZE], [!last; BLOCK_SIZE]];
            let alone = blocks.map(|block| sha256::<2>(&[&[1], &block]));
            assert_eq!(hash_each_prefixed(1, &blocks), alone);
        }
    }
}
