//! HPACK (RFC 7541), the compression of HTTP/2's headers.
//!
//! The decoder is complete. The encoder compresses nothing, so it has no state that could differ
//! from a client's.

use std::collections::VecDeque;

use bytes::Bytes;

use super::huffman;

/// The size of the dynamic table. It is the protocol's default, which the server never changes.
const MAX_TABLE_BYTES: usize = 4096;

/// What a field counts toward the size of a table or a list, besides its name and its value.
const FIELD_OVERHEAD: usize = 32;

/// The first byte of a block that leaves the receiver no dynamic table. The server's first block
/// begins with it, so that no later setting of the client's needs a change of size.
pub const NO_TABLE: u8 = 0x20;

/// The static table, from index 1.
#[rustfmt::skip]
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""), ("cache-control", ""),
    ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""), ("date", ""), ("etag", ""),
    ("expect", ""), ("expires", ""), ("from", ""), ("host", ""), ("if-match", ""), ("if-modified-since", ""),
    ("if-none-match", ""), ("if-range", ""), ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""),
    ("location", ""), ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""), ("via", ""),
    ("www-authenticate", ""),
];

/// A header, whose name and value have not been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: Bytes,
    pub value: Bytes,
}

impl Field {
    /// What it counts toward the size of a table or a list.
    pub fn size(&self) -> usize {
        self.name.len() + self.value.len() + FIELD_OVERHEAD
    }
}

/// Decodes the header blocks of one connection, all of which it must be given in order.
pub struct Decoder {
    /// The dynamic table, newest first.
    table: VecDeque<Field>,
    bytes: usize,
    capacity: usize,
}

impl Default for Decoder {
    fn default() -> Self {
        Self {
            table: VecDeque::new(),
            bytes: 0,
            capacity: MAX_TABLE_BYTES,
        }
    }
}

impl Decoder {
    /// Gives `visit` each field of `block`. `None` if the block is malformed, after which no other
    /// can be decoded.
    pub fn decode(&mut self, mut block: &[u8], mut visit: impl FnMut(Field)) -> Option<()> {
        let block = &mut block;
        while let Some(0x20..0x40) = block.first() {
            self.capacity = take_integer(block, 5).filter(|&it| it <= MAX_TABLE_BYTES)?;
            self.evict();
        }
        while let Some(first) = block.first() {
            let field = match first {
                0x80.. => self.get(take_integer(block, 7)?)?,
                0x40.. => {
                    let field = self.take_literal(block, 6)?;
                    self.bytes += field.size();
                    self.table.push_front(field.clone());
                    self.evict();
                    field
                }
                0x20.. => return None,
                _ => self.take_literal(block, 4)?,
            };
            visit(field);
        }
        Some(())
    }

    fn get(&self, index: usize) -> Option<Field> {
        let index = index.checked_sub(1)?;
        match STATIC_TABLE.get(index) {
            Some(&(name, value)) => Some(Field {
                name: name.into(),
                value: value.into(),
            }),
            None => self.table.get(index - STATIC_TABLE.len()).cloned(),
        }
    }

    fn take_literal(&self, block: &mut &[u8], index_bits: u32) -> Option<Field> {
        let name = match take_integer(block, index_bits)? {
            0 => take_string(block)?,
            index => self.get(index)?.name,
        };
        let value = take_string(block)?;
        Some(Field { name, value })
    }

    fn evict(&mut self) {
        while self.bytes > self.capacity
            && let Some(oldest) = self.table.pop_back()
        {
            self.bytes -= oldest.size();
        }
    }
}

fn take_integer(bytes: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let mask = (1 << prefix_bits) - 1;
    let mut value = usize::from(*bytes.split_off_first()?) & mask;
    if value < mask {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *bytes.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn take_string(bytes: &mut &[u8]) -> Option<Bytes> {
    let is_huffman = bytes.first()? & 0x80 != 0;
    let length = take_integer(bytes, 7)?;
    let text = bytes.split_off(..length)?;
    match is_huffman {
        true => huffman::decode(text).map(Bytes::from),
        false => Some(Bytes::copy_from_slice(text)),
    }
}

/// Appends a field to a block.
pub fn encode(block: &mut Vec<u8>, name: &str, value: &[u8]) {
    // The usual names are given by their indexes in the static table.
    match (name, value) {
        (":status", b"200") => return block.push(0x80 | 8),
        (":status", _) => block.push(8),
        ("content-type", _) => block.extend_from_slice(&[15, 31 - 15]),
        _ => {
            block.push(0);
            put_string(block, name.as_bytes());
        }
    }
    put_string(block, value);
}

fn put_string(block: &mut Vec<u8>, text: &[u8]) {
    block.push(text.len().min(0x7f) as u8);
    if let Some(rest) = text.len().checked_sub(0x7f) {
        mendlog_base::varint::put(block, rest as u64);
    }
    block.extend_from_slice(text);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(decoder: &mut Decoder, block: &[u8]) -> Option<String> {
        let mut lines = String::new();
        decoder.decode(block, |Field { name, value }| {
            lines += &format!("{}: {}\n", name.escape_ascii(), value.escape_ascii());
        })?;
        Some(lines)
    }

    #[test]
    fn the_requests_of_the_standards_example_are_decoded() {
        let mut decoder = Decoder::default();
        let start = ":method: GET\n:scheme: http\n:path: /\n:authority: www.example.com\n";
        let first = b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
        assert_eq!(decode(&mut decoder, first).unwrap(), start);
        let second = b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf";
        let expected = format!("{start}cache-control: no-cache\n");
        assert_eq!(decode(&mut decoder, second).unwrap(), expected);
        assert_eq!(decoder.bytes, 110);
    }

    #[test]
    fn the_table_forgets_its_oldest_fields() {
        let mut decoder = Decoder::default();
        for nth in 0..200 {
            decode(&mut decoder, &[0x40, 1, b'x', 1, nth]).unwrap();
        }
        assert_eq!(decoder.table.len(), MAX_TABLE_BYTES / 34);
        assert_eq!(
            decode(&mut decoder, &[0x3f, 3, 0xbe]).unwrap(),
            "x: \\xc7\n"
        );
        assert_eq!(decode(&mut decoder, &[0xbf]), None);
    }

    #[test]
    fn malformed_blocks_are_refused() {
        let blocks: [&[u8]; 8] = [
            b"\x80",
            b"\xbe",
            b"\x82\x20",
            b"\x3f\xe2\x1f",
            b"\x40\x01x\x02y",
            b"\xff\xff\xff\xff\xff\x01",
            b"\x04\x81\x00",
            b"\x04\x84\xff\xff\xff\xff",
        ];
        for block in blocks {
            assert_eq!(decode(&mut Decoder::default(), block), None, "{block:?}");
        }
    }

    #[test]
    fn what_is_encoded_is_decoded() {
        for name in [":status", "content-type", "grpc-message"] {
            for value in [0, 126, 127, 128, 255, 20_000].map(|length| "2".repeat(length)) {
                let mut block = vec![NO_TABLE];
                encode(&mut block, name, value.as_bytes());
                encode(&mut block, name, b"200");
                let expected = format!("{name}: {value}\n{name}: 200\n");
                assert_eq!(decode(&mut Decoder::default(), &block), Some(expected));
            }
        }
    }
}
