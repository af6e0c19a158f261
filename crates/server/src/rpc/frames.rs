//! Scans the frame headers of a bank's HTTP/2 connection, to count control frames and header table
//! entries, which the `h2` library does not report.
//!
//! [`Metered`](super::metered::Metered) feeds it the bytes as they are read. It only observes: the
//! library still parses every frame, and rejects malformed ones.

use std::collections::VecDeque;

use crate::config::{MAX_HEADER_BLOCK, USUAL_HEADERS};

/// The length of the connection preface, which a client sends before its first frame.
const PREFACE_BYTES: usize = 24;
const FRAME_HEAD_BYTES: usize = 9;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const PING: u8 = 6;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

/// The size of a connection's read buffer, all of which stays allocated while any slice of it is in
/// use. The `h2` library stores a pseudo-header such as `:path` as such a slice, even in its
/// long-lived table of headers (the HPACK table). So each such entry is charged this much, although
/// HPACK counts it as about 40 bytes.
pub const PINNED_BUFFER_BYTES: usize = 32 << 10;

/// How many pseudo-headers in a connection's HPACK table are covered by the connection's fixed
/// memory charge. An honest client's table has only its `:authority` and a few `:path` values.
const USUAL_PSEUDO_HEADERS: usize = 8;

/// HPACK's static table starts with the pseudo-headers, up to this index.
const LAST_STATIC_PSEUDO_HEADER: usize = 14;
/// The index of the newest entry of HPACK's dynamic table, which follows the static table.
const FIRST_DYNAMIC_INDEX: usize = 62;

/// An incremental parser of the frame headers on one connection.
pub struct FrameScanner {
    /// How many bytes are left of the connection preface, or of the current frame's payload.
    remaining: usize,
    /// The bytes of the next frame's header that have arrived so far.
    head: Vec<u8>,
    /// The current frame, if it is part of a header block.
    fragment: Option<Fragment>,
    block: Vec<u8>,
    /// A bitmap of which entries of the HPACK dynamic table are pseudo-headers, with the newest
    /// entry in the lowest bit. The table holds at most 128 entries.
    pseudo_headers: u128,
    /// For each of those, oldest first, the value of `framed` when it was added.
    added_at: VecDeque<usize>,
    /// The size of all the frames that have begun, with their heads.
    framed: usize,
}

struct Fragment {
    flags: u8,
    /// Where this frame's payload starts in the header block.
    offset: usize,
}

/// What one call to [`FrameScanner::scan`] found.
#[derive(Debug, Default, PartialEq)]
pub struct FrameCounts {
    /// How much to charge to the bank's rate limit on control frames. Each frame that carries no
    /// part of a request counts as one: pings, resets, settings, window updates, and empty or
    /// unknown frames. So does each field of a header block beyond the first [`USUAL_HEADERS`].
    pub rate_limited: u32,
    /// The refusal reason to report if the charge takes the bank over its rate limit. The reason
    /// names the last kind of thing that was charged for.
    pub refusal_reason: &'static str,
}

impl Default for FrameScanner {
    fn default() -> Self {
        Self {
            remaining: PREFACE_BYTES,
            head: Vec::new(),
            fragment: None,
            block: Vec::new(),
            pseudo_headers: 0,
            added_at: VecDeque::new(),
            framed: 0,
        }
    }
}

impl FrameScanner {
    /// Scans the connection's next bytes. An error is the refusal reason for which the connection
    /// must be closed.
    pub fn scan(&mut self, mut bytes: &[u8]) -> Result<FrameCounts, &'static str> {
        let mut seen = FrameCounts::default();
        loop {
            let payload = take(&mut bytes, self.remaining);
            self.remaining -= payload.len();
            if self.fragment.is_some() {
                self.block.extend_from_slice(payload);
            }
            if self.remaining > 0 {
                return Ok(seen);
            }
            if let Some(fragment) = self.fragment.take() {
                self.end_fragment(&fragment, &mut seen);
            }
            let missing = FRAME_HEAD_BYTES - self.head.len();
            self.head.extend_from_slice(take(&mut bytes, missing));
            let &[a, b, c, kind, flags, _, _, _, _] = &self.head[..] else {
                return Ok(seen);
            };
            self.head.clear();
            self.remaining = u32::from_be_bytes([0, a, b, c]) as usize;
            self.framed += FRAME_HEAD_BYTES + self.remaining;
            self.begin_frame(kind, flags, &mut seen)?;
        }
    }

    /// The memory that the HPACK table may be keeping allocated, beyond what the connection's fixed
    /// charge covers.
    ///
    /// Some proxies add an entry with every call, and entries that arrive close together share a
    /// buffer. A buffer is left only for a frame that does not fit, so at least half of their room is used.
    pub fn header_table_bytes(&self) -> usize {
        let ends = self.added_at.front().zip(self.added_at.back());
        let span = ends.map_or(0, |(oldest, newest)| newest - oldest);
        let buffers = self
            .added_at
            .len()
            .min(2 + (2 * span).div_ceil(PINNED_BUFFER_BYTES));
        buffers.saturating_sub(USUAL_PSEUDO_HEADERS) * PINNED_BUFFER_BYTES
    }

    fn begin_frame(
        &mut self,
        kind: u8,
        flags: u8,
        seen: &mut FrameCounts,
    ) -> Result<(), &'static str> {
        let reason = match kind {
            CONTINUATION if self.remaining == 0 && flags & END_HEADERS == 0 => "control_frame_rate",
            DATA if self.remaining > 0 || flags & END_STREAM != 0 => return Ok(()),
            HEADERS | CONTINUATION => {
                if self.block.len() + self.remaining > MAX_HEADER_BLOCK {
                    return Err("headers_too_large");
                }
                let flags = if kind == HEADERS {
                    flags
                } else {
                    flags & END_HEADERS
                };
                self.fragment = Some(Fragment {
                    flags,
                    offset: self.block.len(),
                });
                return Ok(());
            }
            PING => "ping_rate",
            RST_STREAM => "reset_rate",
            _ => "control_frame_rate",
        };
        seen.rate_limited += 1;
        seen.refusal_reason = reason;
        Ok(())
    }

    fn end_fragment(&mut self, &Fragment { flags, offset }: &Fragment, seen: &mut FrameCounts) {
        let is_padded = flags & PADDED != 0;
        let padding = self
            .block
            .get(offset)
            .filter(|_| is_padded)
            .map_or(0, |&length| usize::from(length));
        let prefix = usize::from(is_padded) + if flags & PRIORITY != 0 { 5 } else { 0 };
        self.block
            .truncate(self.block.len().saturating_sub(padding).max(offset));
        self.block
            .drain(offset..self.block.len().min(offset + prefix));
        if flags & END_HEADERS != 0 {
            let block = std::mem::take(&mut self.block);
            let mut fields = &block[..];
            let count = std::iter::from_fn(|| self.read_field(&mut fields)).count();
            if count > USUAL_HEADERS {
                seen.rate_limited += (count - USUAL_HEADERS) as u32;
                seen.refusal_reason = "header_rate";
            }
        }
    }

    /// Skips one field of a header block (RFC 7541, section 6), and tracks its effect on the
    /// dynamic table. `None` at the end of the block.
    fn read_field(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let (index_bits, is_added_to_table) = match bytes.first()? {
            0x80.. => return read_integer(bytes, 7).map(drop),
            0x40.. => (6, true),
            0x20.. => return read_integer(bytes, 5).map(drop),
            _ => (4, false),
        };
        let is_pseudo_header = match read_integer(bytes, index_bits)? {
            0 => read_string(bytes)?,
            index @ ..FIRST_DYNAMIC_INDEX => index <= LAST_STATIC_PSEUDO_HEADER,
            index => self.pseudo_headers >> (index - FIRST_DYNAMIC_INDEX).min(127) & 1 == 1,
        };
        read_string(bytes)?;
        if is_added_to_table {
            self.pseudo_headers = self.pseudo_headers << 1 | u128::from(is_pseudo_header);
            self.added_at
                .extend(is_pseudo_header.then_some(self.framed));
            if self.added_at.len() > self.pseudo_headers.count_ones() as usize {
                self.added_at.pop_front();
            }
        }
        Some(())
    }
}

fn take<'a>(bytes: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(at_most.min(bytes.len()));
    *bytes = rest;
    taken
}

fn read_integer(bytes: &mut &[u8], prefix_bits: u32) -> Option<usize> {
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

/// Skips an HPACK string, and returns whether it starts with a colon.
fn read_string(bytes: &mut &[u8]) -> Option<bool> {
    const HUFFMAN_COLON: u8 = 0b101_1100;
    let is_huffman = bytes.first()? & 0x80 != 0;
    let length = read_integer(bytes, 7)?;
    let first = take(bytes, length).first();
    Some(first.is_some_and(|&byte| {
        if is_huffman {
            byte >> 1 == HUFFMAN_COLON
        } else {
            byte == b':'
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [
            &(payload.len() as u32).to_be_bytes()[1..],
            &[kind, flags, 0, 0, 0, 1],
            payload,
        ]
        .concat()
    }

    fn after_preface() -> FrameScanner {
        FrameScanner {
            remaining: 0,
            ..FrameScanner::default()
        }
    }

    #[test]
    fn frames_are_counted_wherever_the_reads_are_cut() {
        let ping = frame(PING, 0, &[0; 8]);
        let frames = [
            vec![0; PREFACE_BYTES],
            frame(
                HEADERS,
                PADDED | PRIORITY,
                &[2, 0, 0, 0, 0, 9, 0x44, 2, 0x44, 0x44],
            ),
            frame(CONTINUATION, END_HEADERS, b"/a\x40\x01x\x01y"),
            frame(DATA, 0, &ping),
            frame(DATA, END_STREAM, &[]),
            frame(DATA, 0, &[]),
            ping.clone(),
            frame(0xee, 0, &[1; 100]),
        ];
        for cut in 1..200 {
            let mut scanner = FrameScanner::default();
            let count = |bytes| scanner.scan(bytes).unwrap().rate_limited;
            assert_eq!(frames.concat().chunks(cut).map(count).sum::<u32>(), 3);
            assert_eq!(scanner.pseudo_headers, 0b10);
        }
    }

    #[test]
    fn a_header_block_is_bounded_over_all_its_frames() {
        let mut scanner = after_preface();
        assert!(
            scanner
                .scan(&frame(HEADERS, 0, &[0x82; MAX_HEADER_BLOCK]))
                .is_ok()
        );
        assert_eq!(
            scanner.scan(&frame(CONTINUATION, 0, &[0x82])),
            Err("headers_too_large")
        );
    }

    #[test]
    fn only_headers_beyond_the_usual_number_count_as_control_frames() {
        let count = |headers| {
            after_preface()
                .scan(&frame(HEADERS, END_HEADERS, &vec![0x82; headers]))
                .unwrap()
        };
        assert_eq!(count(USUAL_HEADERS), FrameCounts::default());
        assert_eq!(
            count(USUAL_HEADERS + 5),
            FrameCounts {
                rate_limited: 5,
                refusal_reason: "header_rate"
            }
        );
    }

    #[test]
    fn pseudo_headers_in_the_table_are_charged_however_they_are_named() {
        let table_bytes = |field: &[u8]| {
            let mut scanner = after_preface();
            scanner
                .scan(&frame(HEADERS, END_HEADERS, b"\x44\x01/"))
                .unwrap();
            let call = [
                frame(HEADERS, END_HEADERS, field),
                frame(DATA, 0, &[0; 16 << 10]),
            ];
            scanner.scan(&call.concat().repeat(500)).unwrap();
            scanner.header_table_bytes()
        };
        let by_index = b"\x44\x01/";
        let by_name = b"\x40\x05:path\x01/";
        let by_entry = b"\x7e\x01/";
        let by_huffman_name = b"\x40\x84\xb9\x58\xd3\x3f\x01/";
        for field in [&by_index[..], by_name, by_entry, by_huffman_name] {
            assert_eq!(table_bytes(field), 120 * PINNED_BUFFER_BYTES);
        }
        assert_eq!(table_bytes(b"\x40\x0cgrpc-timeout\x025S"), 0);
        assert_eq!(table_bytes(b"\x04\x01/"), 0);
    }

    #[test]
    fn a_proxy_that_adds_the_path_of_every_small_call_is_charged_nothing() {
        let mut scanner = after_preface();
        let call = [
            frame(HEADERS, END_HEADERS, b"\x44\x01/"),
            frame(DATA, 0, &[0; 500]),
        ];
        scanner.scan(&call.concat().repeat(500)).unwrap();
        assert_eq!(scanner.header_table_bytes(), 0);
    }

    #[test]
    fn no_bytes_make_it_panic() {
        for seed in 0..20_000_u64 {
            let noise = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
            let payload = &noise[1..1 + seed as usize % 8];
            after_preface()
                .scan(&frame(HEADERS, noise[0], payload).repeat(2))
                .unwrap();
        }
    }
}
