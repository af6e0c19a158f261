//! Decodes HPACK's Huffman code (RFC 7541, appendix B).
//!
//! The code is canonical: codes of one length are consecutive numbers in the order of their symbols,
//! and shorter ones come first. So the lengths alone define it.

/// The length in bits of each byte's code. The only other code, of 30 ones, must never be sent.
#[rustfmt::skip]
const LENGTHS: [u8; 256] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28,
    28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 28,
     6, 10, 10, 12, 13,  6,  8, 11, 10, 10,  8, 11,  8,  6,  6,  6,
     5,  5,  5,  6,  6,  6,  6,  6,  6,  6,  7,  8, 15,  6, 12, 10,
    13,  6,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,
     7,  7,  7,  7,  7,  7,  7,  7,  8,  7,  8, 13, 19, 13, 14,  6,
    15,  5,  6,  5,  6,  5,  6,  6,  6,  5,  7,  7,  6,  6,  6,  5,
     6,  7,  6,  5,  5,  6,  7,  7,  7,  7,  7, 15, 11, 14, 13, 28,
    20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23,
    24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24,
    22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23,
    21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23,
    26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25,
    19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27,
    20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23,
    26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26,
];

const SHORTEST: usize = 5;
const LONGEST: usize = 30;

struct Code {
    /// For each length, its first code, how many it has, and where their bytes start in `bytes`.
    lengths: [(u32, u32, usize); LONGEST + 1],
    bytes: [u8; 256],
}

static CODE: Code = {
    let mut code = Code {
        lengths: [(0, 0, 0); LONGEST + 1],
        bytes: [0; 256],
    };
    let mut first = 0;
    let mut sorted = 0;
    let mut length = SHORTEST;
    while length <= LONGEST {
        let start = sorted;
        let mut byte = 0;
        while byte < 256 {
            if LENGTHS[byte] as usize == length {
                code.bytes[sorted] = byte as u8;
                sorted += 1;
            }
            byte += 1;
        }
        let count = (sorted - start) as u32;
        code.lengths[length] = (first, count, start);
        first = (first + count) << 1;
        length += 1;
    }
    // Every string of 30 bits begins with a byte's code, apart from 30 ones.
    assert!(first >> 1 == (1 << LONGEST) - 1);
    code
};

/// Decodes a string, or returns `None` if it is malformed.
pub fn decode(mut encoded: &[u8]) -> Option<Vec<u8>> {
    let mut decoded = Vec::with_capacity(encoded.len() * 8 / SHORTEST);
    // The bits that have not been decoded, from the word's top, and how many there are.
    let mut bits = 0_u64;
    let mut count = 0;
    loop {
        while count <= 56
            && let Some(&byte) = encoded.split_off_first()
        {
            bits |= u64::from(byte) << (56 - count);
            count += 8;
        }
        let found = (SHORTEST..=count.min(LONGEST)).find_map(|length| {
            let (first, codes, start) = CODE.lengths[length];
            let nth = ((bits >> (64 - length)) as u32).wrapping_sub(first);
            (nth < codes).then(|| (CODE.bytes[start + nth as usize], length))
        });
        let Some((byte, length)) = found else {
            // A string is filled to a whole byte with ones.
            return (count < 8 && bits.leading_ones() as usize == count).then_some(decoded);
        };
        decoded.push(byte);
        bits <<= length;
        count -= length;
    }
}
