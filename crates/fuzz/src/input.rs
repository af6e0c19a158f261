//! Interprets a fuzzer's input bytes as a sequence of choices and edits. Once the bytes run out,
//! every choice is zero.

use std::collections::BTreeSet;

/// The unread part of one fuzz input.
pub struct Input<'a> {
    bytes: &'a [u8],
    /// The names of the states that this input has reached.
    pub reached: BTreeSet<String>,
}

impl<'a> Input<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            reached: BTreeSet::new(),
        }
    }

    /// Records that a state was reached, so that tests can check that their inputs get far enough.
    pub fn reach(&mut self, what: impl Into<String>) {
        self.reached.insert(what.into());
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Takes all the remaining bytes.
    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.bytes)
    }

    pub fn byte(&mut self) -> u8 {
        self.bytes.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, count: usize) -> usize {
        let high = if count > 256 { self.byte() } else { 0 };
        usize::from(u16::from_be_bytes([high, self.byte()])) % count
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == odds - 1
    }

    pub fn of<'c, T>(&mut self, choices: &'c [T]) -> &'c T {
        &choices[self.below(choices.len())]
    }

    /// Draws a number within two of a power of two, where limits and overflows tend to be.
    pub fn edge(&mut self) -> u64 {
        let exponent = if self.one_in(2) {
            *self.of(&[32, 40, 64, 64])
        } else {
            self.below(64) as u32
        };
        let power = 1u64.checked_shl(exponent).unwrap_or(0);
        power.wrapping_add_signed(self.below(4) as i64 - 2)
    }

    /// Draws one to three edits.
    pub fn edits(&mut self) -> Edits {
        Edits(
            (0..=self.below(3))
                .map(|_| (self.place(), self.change()))
                .collect(),
        )
    }

    /// Draws eight alternative edits, which write the same number at eight consecutive offsets.
    /// Trying them all makes it likely that one starts at the first byte of a field.
    pub fn edits_at_each_offset(&mut self) -> Vec<Edits> {
        let first = self.below(256);
        let change = Change::Word(self.edge(), *self.of(&[8, 8, 4]));
        let place = if self.one_in(2) {
            Place::FromEnd
        } else {
            Place::FromStart
        };
        (first..first + 8)
            .map(|offset| Edits(vec![(place(offset), change)]))
            .collect()
    }

    /// Draws an offset. Most are near the start or the end, where lengths and counts usually are.
    fn place(&mut self) -> Place {
        match self.below(4) {
            0 => Place::FromStart(self.below(32)),
            1 => Place::FromStart(self.below(192)),
            2 => Place::FromEnd(self.below(192)),
            _ => Place::FromStart(self.below(1 << 16)),
        }
    }

    fn change(&mut self) -> Change {
        match self.below(16) {
            0..=2 => Change::Set(self.byte()),
            3..=6 => Change::Add(self.below(9) as i8 - 4),
            7..=10 => Change::Word(self.edge(), 8),
            11 => Change::Word(self.edge(), 4),
            12 => Change::Copy(self.place(), 8 << self.below(4)),
            13 => Change::Varint(self.edge()),
            14 => Change::Insert(self.byte()),
            _ => Change::Truncate,
        }
    }
}

/// A list of changes to make to a byte string.
#[derive(Clone)]
pub struct Edits(Vec<(Place, Change)>);

#[derive(Clone, Copy)]
enum Place {
    FromStart(usize),
    FromEnd(usize),
}

#[derive(Clone, Copy)]
enum Change {
    Set(u8),
    Add(i8),
    /// Writes a number (the first field) over as many bytes as the second field gives.
    Word(u64, usize),
    /// Overwrites as many bytes as the second field gives with a copy of the bytes at another
    /// offset. This can put a real hash or log head in the wrong field.
    Copy(Place, usize),
    /// Replaces one byte with a varint.
    Varint(u64),
    Insert(u8),
    Truncate,
}

impl Place {
    fn within(self, length: usize) -> usize {
        match self {
            Self::FromStart(offset) => offset % length,
            Self::FromEnd(offset) => length - 1 - offset % length,
        }
    }
}

impl Edits {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        for &(place, change) in &self.0 {
            if bytes.is_empty() {
                return;
            }
            let at = place.within(bytes.len());
            let overwrite = |bytes: &mut [u8], new: &[u8]| {
                bytes[at..]
                    .iter_mut()
                    .zip(new)
                    .for_each(|(old, new)| *old = *new);
            };
            match change {
                Change::Set(byte) => bytes[at] = byte,
                Change::Add(step) => bytes[at] = bytes[at].wrapping_add_signed(step),
                Change::Word(number, size) => overwrite(bytes, &number.to_le_bytes()[..size]),
                Change::Copy(from, size) => {
                    let copy: Vec<u8> = bytes[from.within(bytes.len())..]
                        .iter()
                        .copied()
                        .take(size)
                        .collect();
                    overwrite(bytes, &copy);
                }
                Change::Varint(number) => {
                    let mut varint = Vec::new();
                    mendlog_base::varint::put(&mut varint, number);
                    bytes.splice(at..=at, varint);
                }
                Change::Insert(byte) => bytes.insert(at, byte),
                Change::Truncate => bytes.truncate(at),
            }
        }
    }
}
