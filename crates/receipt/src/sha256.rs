//! SHA-256 of short inputs. Each replica computes three such hashes for every log entry.
//!
//! Padding the input here and calling the library's compression function once takes about a fifth
//! less time for each entry than the library's streaming interface does.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

const BLOCK_SIZE: usize = 64;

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
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let mut buffer = [[0; BLOCK_SIZE]; BLOCKS];
    let Some(blocks) = buffer.get_mut(..(length + MIN_PADDING).div_ceil(BLOCK_SIZE)) else {
        return Sha256::digest(parts.concat()).into();
    };
    let bytes = blocks.as_flattened_mut();
    let mut end = 0;
    for part in parts {
        bytes[end..][..part.len()].copy_from_slice(part);
        end += part.len();
    }
    bytes[end] = 0x80;
    *bytes.last_chunk_mut().expect("there is a block") = (length as u64 * 8).to_be_bytes();

    let mut state = INITIAL_STATE;
    compress256(&mut state, blocks);
    let words = state.map(u32::to_be_bytes);
    words.as_flattened().try_into().expect("eight words")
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
}
