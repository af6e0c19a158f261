//! Writes the API's `Entry` message in protobuf, for the leaves of receipts and for feeds.
//!
//! Protobuf libraries do not promise identical bytes from one version to the next, and every replica
//! must produce identical leaves for ever. So this module writes the bytes itself: fields in order
//! of number, and no field that has its default value unless the field is `optional`. With
//! [`TransferForm::WHOLE`], the bytes of an existing kind of entry must never change.
//!
//! The field numbers are those of `ledger.proto`.

mod control;
mod entry;

use mendlog_base::varint;

/// Protobuf's wire types.
const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const LENGTH_DELIMITED: u64 = 2;

/// The room that a [`Message`] needs for any entry. A nested message has less than 16 KiB.
pub(crate) const ENTRY_ROOM: usize = 17 << 10;

/// The room that a [`Message`] needs for an entry whose body is [plain](Message::plain_body).
pub(crate) const PLAIN_ENTRY_ROOM: usize = 320;

/// How a transfer's IDs are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IdForm {
    Text,
    Bytes,
}

/// How a transfer is written.
#[derive(Clone, Copy)]
pub(crate) struct TransferForm {
    pub ids: IdForm,
    /// False if the reader can work the date out from the rest of its page.
    pub writes_date: bool,
}

impl TransferForm {
    /// The form in a leaf.
    pub const WHOLE: Self = Self {
        ids: IdForm::Text,
        writes_date: true,
    };
}

/// Writes the fields of a protobuf message at the start of a buffer. It panics if the buffer is too
/// short, and may overwrite a few bytes beyond the message.
///
/// A `SHORT` message has under 256 bytes, in a buffer with ample room beyond those. The compiler can
/// then see that each field fits, and leaves the checks out.
pub(crate) struct Message<'a, const SHORT: bool = false> {
    buffer: &'a mut [u8],
    length: usize,
}

impl<'a> Message<'a> {
    /// Begins an empty message.
    #[inline(always)]
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, length: 0 }
    }
}

impl<'a> Message<'a, true> {
    /// Begins an empty short message. An entry whose body is [plain](Self::plain_body) makes one.
    #[inline(always)]
    pub fn short(buffer: &'a mut [u8]) -> Self {
        let buffer = &mut buffer[..PLAIN_ENTRY_ROOM];
        Self { buffer, length: 0 }
    }
}

impl<const SHORT: bool> Message<'_, SHORT> {
    /// How many bytes have been written.
    #[inline(always)]
    pub fn length(&self) -> usize {
        assert!(!SHORT || self.length <= u8::MAX.into());
        self.length
    }

    #[inline(always)]
    fn unwritten(&mut self) -> &mut [u8] {
        let mask = if SHORT { u8::MAX.into() } else { usize::MAX };
        &mut self.buffer[self.length & mask..]
    }

    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.unwritten()[..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    #[inline(always)]
    fn room<const N: usize>(&mut self) -> &mut [u8; N] {
        let room = self.unwritten().first_chunk_mut();
        room.expect("the buffer has room")
    }

    #[inline(always)]
    fn varint(&mut self, number: u64) {
        self.length += varint::write(self.room(), number);
    }

    #[inline(always)]
    fn tag(&mut self, field: u64, wire_type: u64) {
        match field << 3 | wire_type {
            tag @ ..0x80 => self.put(&[tag as u8]),
            tag => self.put(&[tag as u8 | 0x80, (tag >> 7) as u8]),
        }
    }

    #[inline(always)]
    fn optional(&mut self, field: u64, number: Option<u64>) {
        if let Some(number) = number {
            self.tag(field, VARINT);
            self.varint(number);
        }
    }

    /// Appends an `optional sint64`.
    #[inline(always)]
    pub fn signed(&mut self, field: u64, number: i64) {
        self.optional(field, Some((number << 1 ^ number >> 63) as u64));
    }

    /// Appends a number, unless it is 0.
    #[inline(always)]
    pub fn number(&mut self, field: u64, number: impl Into<u64>) {
        self.optional(field, Some(number.into()).filter(|&number| number != 0));
    }

    /// Like [`Self::number`], and quicker if the field's numbers are nearly always below 128.
    #[inline(always)]
    pub fn small(&mut self, field: u64, number: impl Into<u64>) {
        match number.into() {
            0 => {}
            number @ ..0x80 => {
                self.tag(field, VARINT);
                self.put(&[number as u8]);
            }
            number => self.medium(field, number),
        }
    }

    /// Like [`Self::number`], and quicker if the field's numbers are nearly always below 2^28.
    #[inline(always)]
    pub fn medium(&mut self, field: u64, number: impl Into<u64>) {
        if let number @ 1.. = number.into() {
            self.tag(field, VARINT);
            self.length += varint::write_small(self.room(), number);
        }
    }

    /// Like [`Self::number`], and quicker for a time since 1972, which always takes nine bytes.
    #[inline(always)]
    pub fn time(&mut self, field: u64, nanos: u64) {
        match varint::nine_bytes(nanos) {
            Some(bytes) => {
                self.tag(field, VARINT);
                self.put(&bytes);
            }
            None => self.number(field, nanos),
        }
    }

    #[inline(always)]
    fn fixed(&mut self, field: u64, number: u64) {
        if number != 0 {
            self.tag(field, FIXED_64);
            self.put(&number.to_le_bytes());
        }
    }

    #[inline(always)]
    fn text(&mut self, field: u64, text: &[u8]) {
        if !text.is_empty() {
            self.tag(field, LENGTH_DELIMITED);
            match text.len() {
                length @ ..0x80 => self.put(&[length as u8]),
                length => self.varint(length as u64),
            }
            self.put(text);
        }
    }

    /// Appends a UUID in the first field as text, or in the second as bytes, unless it is nil.
    #[inline(always)]
    pub fn id(&mut self, form: IdForm, [text, bytes]: [u64; 2], id: u128) {
        match form {
            IdForm::Text => self.text_id(text, id),
            IdForm::Bytes if id != 0 => self.text(bytes, &id.to_be_bytes()),
            IdForm::Bytes => {}
        }
    }

    #[inline(always)]
    fn text_id(&mut self, field: u64, id: u128) {
        if id == 0 {
            return;
        }
        self.tag(field, LENGTH_DELIMITED);
        self.put(&[36]);
        let text = self.room::<36>();
        text[8..24].fill(b'-');
        let digits = hex_digits(id.to_be_bytes());
        text[..8].copy_from_slice(&digits[..8]);
        text[9..13].copy_from_slice(&digits[8..12]);
        text[14..18].copy_from_slice(&digits[12..16]);
        text[19..23].copy_from_slice(&digits[16..20]);
        text[24..].copy_from_slice(&digits[20..]);
        self.length += 36;
    }

    /// Appends a nested message, whose fields `write` appends.
    #[inline(always)]
    pub fn nested(&mut self, field: u64, write: impl FnOnce(&mut Self)) {
        let start = self.begin_nested(field);
        write(self);
        self.end_nested(start);
    }

    /// Begins a nested message, and returns where its fields start.
    #[inline(always)]
    pub fn begin_nested(&mut self, field: u64) -> usize {
        self.tag(field, LENGTH_DELIMITED);
        // Reserve one byte for the length. A message of 128 bytes or more needs a second byte,
        // which is inserted afterwards.
        self.length += 1;
        self.length
    }

    /// Ends the nested message whose fields began at `start`.
    #[inline(always)]
    pub fn end_nested(&mut self, start: usize) {
        let length = self.length - start;
        self.buffer[start - 1] = length as u8;
        if length >= 0x80 {
            assert!(length < 1 << 14, "the length fits in two bytes");
            self.buffer.copy_within(start..self.length, start + 1);
            self.buffer[start - 1] |= 0x80;
            self.buffer[start] = (length >> 7) as u8;
            self.length += 1;
        }
    }
}

/// The lower-case digits of `id`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn hex_digits(id: [u8; 16]) -> [u8; 32] {
    // SAFETY: Every x86-64 processor has SSE2, and any bits are a valid vector or array.
    unsafe {
        use std::arch::x86_64::*;
        use std::mem::transmute;
        let bytes: __m128i = transmute(id);
        let high = _mm_and_si128(_mm_srli_epi16(bytes, 4), _mm_set1_epi8(0xf));
        let low = _mm_and_si128(bytes, _mm_set1_epi8(0xf));
        let spell = |digits| {
            let is_letter = _mm_cmpgt_epi8(digits, _mm_set1_epi8(9));
            let gap = _mm_and_si128(is_letter, _mm_set1_epi8((b'a' - b'0' - 10) as i8));
            _mm_add_epi8(_mm_add_epi8(digits, _mm_set1_epi8(b'0' as i8)), gap)
        };
        transmute([
            spell(_mm_unpacklo_epi8(high, low)),
            spell(_mm_unpackhi_epi8(high, low)),
        ])
    }
}

/// The lower-case digits of `id`.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn hex_digits(id: [u8; 16]) -> [u8; 32] {
    let digit = |nth: usize| id[nth / 2] >> (4 - nth % 2 * 4) & 0xf;
    std::array::from_fn(|nth| b"0123456789abcdef"[usize::from(digit(nth))])
}
