//! Reads and writes a transfer's fields a word at a time. Their sizes vary at random, so a branch on each size
//! would often be mispredicted, and that would cost more than all the rest of the work.

use std::hint::select_unpredictable;

use mendlog_base::varint;

use super::{ACCOUNT_SIZE, ID_TAIL};

/// A cursor over some bytes. Past their end it reads nonsense, and [`rest`](Self::rest) then fails.
pub(super) struct Fields<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Fields<'a> {
    /// Returns `None` if there is less than a word.
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Option<Self> {
        (bytes.len() >= 8).then_some(Self { bytes, at: 0 })
    }

    /// The next eight bytes, as a little-endian number.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        let last = self.bytes.len() - 8;
        let start = select_unpredictable(self.at < last, self.at, last);
        let word = self.bytes[start..].first_chunk().expect("a word is left");
        u64::from_le_bytes(*word).wrapping_shr(8 * (self.at - start) as u32)
    }

    #[inline(always)]
    pub fn skip(&mut self, size: usize) {
        self.at += size;
    }

    /// Takes a little-endian number of 1 to 8 bytes.
    #[inline(always)]
    pub fn take(&mut self, size: usize) -> u64 {
        let word = self.peek() & (u64::MAX >> (64 - 8 * size));
        self.skip(size);
        word
    }

    /// Takes `N` bytes.
    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let array = *self.rest()?.first_chunk()?;
        self.skip(N);
        Some(array)
    }

    /// Takes a varint of at most eight bytes.
    #[inline(always)]
    pub fn number(&mut self) -> Option<u64> {
        let (number, size) = varint::small_in_word(self.peek())?;
        self.skip(size);
        Some(number)
    }

    /// Takes an account that is spelled out, in the short form or in eight bytes.
    #[inline(always)]
    pub fn account(&mut self, is_short: bool) -> u64 {
        let short_size = usize::from(self.peek() as u8 & ACCOUNT_SIZE) + 1;
        let word = self.take(select_unpredictable(is_short, short_size, 8));
        word >> (3 * u32::from(is_short))
    }

    /// The bytes that are left, unless more have been taken than there were.
    #[inline(always)]
    pub fn rest(&self) -> Option<&'a [u8]> {
        self.bytes.get(self.at..)
    }
}

/// A buffer that is written a word or two at a time. It has room for those at any length.
pub(super) struct Output {
    pub bytes: [u8; 256 + 16],
    pub length: u8,
}

impl Default for Output {
    fn default() -> Self {
        Self {
            bytes: [0; _],
            length: 0,
        }
    }
}

impl Output {
    /// What has been appended.
    #[inline(always)]
    pub fn written(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    /// Appends the first `size` of `bytes`.
    #[inline(always)]
    pub fn put<const N: usize>(&mut self, bytes: [u8; N], size: usize) {
        self.bytes[usize::from(self.length)..][..N].copy_from_slice(&bytes);
        self.length += size as u8;
    }

    #[inline(always)]
    pub fn put_number(&mut self, number: u64) {
        let room = self.bytes[usize::from(self.length)..].first_chunk_mut();
        self.length += varint::write_small(room.expect("there is room"), number) as u8;
    }

    /// Appends the last [`ID_TAIL`] bytes of an ID.
    #[inline(always)]
    pub fn put_tail(&mut self, id: [u8; 16]) {
        let tail = u128::from_le_bytes(id) >> (8 * (16 - ID_TAIL));
        self.put(tail.to_le_bytes(), ID_TAIL);
    }
}
