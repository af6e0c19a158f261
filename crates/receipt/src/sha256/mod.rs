//! SHA-256 of short inputs. Each replica computes three such hashes for every log entry.
//!
//! Padding the input here and calling the library's compression function once takes about a fifth
//! less time for each entry than the library's streaming interface does. With AVX-512,
//! it is faster still to hash sixteen inputs at once.

#[cfg(target_arch = "x86_64")]
mod lanes;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

const BLOCK_SIZE: usize = 64;

type Block = [u8; BLOCK_SIZE];

/// The fewest bytes of padding that SHA-256 adds: the byte 0x80, and the input's length in eight
/// bytes.
const MIN_PADDING: usize = 9;

/// SHA-256's initial state, from FIPS 180-4.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Hashes the concatenation of `parts`. If the padded input does not fit in `BLOCKS` blocks of 64
/// bytes, a slower path that allocates is used.
#[inline(always)]
pub fn sha256<const BLOCKS: usize>(parts: &[&[u8]]) -> [u8; 32] {
    let mut buffer = [[0; BLOCK_SIZE]; BLOCKS];
    let Some(blocks) = pad(parts, &mut buffer) else {
        return Sha256::digest(parts.concat()).into();
    };
    let mut state = INITIAL_STATE;
    compress256(&mut state, blocks);
    let words = state.map(u32::to_be_bytes);
    words.as_flattened().try_into().expect("eight words")
}

/// Hashes `count` inputs, each as [`sha256`] would. `parts` is given an input's index.
#[inline(always)]
pub fn sha256_each<'a, const BLOCKS: usize, const PARTS: usize>(
    count: usize,
    parts: impl Fn(usize) -> [&'a [u8]; PARTS],
) -> Vec<[u8; 32]> {
    let mut hashes = Vec::with_capacity(count);
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = pulp::x86::V4::try_new() {
        for _ in 0..count / lanes::LANES {
            let first = hashes.len();
            let mut inputs = [[[0; BLOCK_SIZE]; BLOCKS]; lanes::LANES];
            let mut lengths = [0; lanes::LANES];
            for (lane, input) in inputs.iter_mut().enumerate() {
                lengths[lane] = pad(&parts(first + lane), input).map_or(0, <[_]>::len) as u32;
            }
            hashes.extend(lanes::hash(simd, &inputs, lengths));
            // An input that did not fit in its lane is hashed alone.
            for lane in (0..lanes::LANES).filter(|&lane| lengths[lane] == 0) {
                hashes[first + lane] = sha256::<BLOCKS>(&parts(first + lane));
            }
        }
    }
    hashes.extend((hashes.len()..count).map(|index| sha256::<BLOCKS>(&parts(index))));
    hashes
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
        for count in [0, 1, 15, 16, 17, 300] {
            let alone: Vec<_> = (0..count).map(|i| sha256::<3>(&[input(i)])).collect();
            assert_eq!(sha256_each::<3, 1>(count, |i| [input(i)]), alone);
        }
    }
}
