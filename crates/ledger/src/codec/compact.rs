//! The compact form of a transfer, which the log uses from level 6.
//!
//! It says the same as the long form in [`codec`](super), in fewer bytes: a date, and the time in a
//! version 7 ID, are differences from the block's time, and an account that is already in the block
//! is the offset of its first mention. Nothing outside the block is needed to decode it, and no
//! earlier entry has to be decoded first.
//!
//! Only the common kinds have this form, and a primary may log any transfer in the long one. So
//! logged transfers are compared as values, and never as bytes.

mod fields;
mod link;
mod read;
mod write;

use mendlog_base::Timestamp;

use self::fields::{Fields, Output};
pub use self::link::{Packer, Unpacker};
pub use self::read::decode_apart;
pub use self::read::{decode, is_head, is_of_unknown_kind};
pub use self::write::Compactor;

/// The bit of the first byte, the *head*, that is set in every compact transfer.
const COMPACT: u8 = 128;
/// The bits of the head that hold the kind: an immediate transfer, a hold, a post or a void.
const KIND: u8 = 3;
const SHORT_DEBIT: u8 = 4;
const SHORT_CREDIT: u8 = 8;
const DATED: u8 = 16;
/// The first 48 bits of the ID are written as a difference from the block's time in milliseconds.
const TIMED_ID: u8 = 32;
/// A byte of the rarer flags follows the head. Its other five bits are free for later levels.
const MORE_FLAGS: u8 = 64;

const MORE_LINKED: u8 = 1;
const MORE_FIRM: u8 = 2;
const MORE_REASON: u8 = 4;

/// The units of a date, in nanoseconds.
const DATE_UNITS: [u64; 4] = [1_000_000_000, 1_000_000, 1_000, 1];
/// The bit of a date's number that says that the transfer is named by its date.
const NAMES_TRANSFER: u64 = 4;
/// The units of a timeout, in seconds.
const TIMEOUT_UNITS: [u32; 4] = [86_400, 3_600, 60, 1];

/// How many bytes of a version 7 ID come after its time.
const ID_TAIL: usize = 10;
/// An ID is timed only if its zigzag difference is below this, which is 18 hours either way.
const ID_TIME_RANGE: u64 = 1 << 27;

/// The bits of a short account's first byte that hold its size less 1, or 0 for a back reference.
const ACCOUNT_SIZE: u8 = 7;
/// The bit of a back reference that says that the account which it points to is short.
const POINTS_TO_SHORT: u16 = 8;
const OFFSET_SHIFT: u32 = 4;

/// What a compact transfer takes from the block that holds it.
#[derive(Clone, Copy, Debug)]
pub struct Surroundings<'a> {
    /// The block's time.
    pub time: Timestamp,
    /// The bytes of the block's body that come before the entry.
    pub earlier: &'a [u8],
}

impl Surroundings<'_> {
    #[inline(always)]
    fn milliseconds(&self) -> u64 {
        self.time.0 / 1_000_000
    }

    /// The account that a back reference points to.
    #[inline(always)]
    fn account_at(&self, reference: u16) -> Option<u64> {
        let mut fields = Fields::new(self.earlier)?;
        fields.skip(usize::from(reference >> OFFSET_SHIFT));
        let account = fields.account(reference & POINTS_TO_SHORT != 0);
        fields.rest().map(|_| account)
    }
}

/// The zigzag encoding of `number - base`, if that is below `limit`.
#[inline(always)]
fn difference(number: u64, base: u64, limit: u64) -> Option<u64> {
    let difference = number.checked_signed_diff(base)?;
    Some(((difference << 1) ^ (difference >> 63)) as u64).filter(|&it| it < limit)
}

/// The inverse of [`difference`].
#[inline(always)]
fn shifted(base: u64, difference: u64) -> Option<u64> {
    base.checked_add_signed((difference >> 1) as i64 ^ -((difference & 1) as i64))
}

/// A time in the `nth` of the [`DATE_UNITS`], rounded down. Dividing by a constant is quick.
#[inline(always)]
fn in_units(nanos: u64, nth: usize) -> u64 {
    match nth {
        0 => nanos / DATE_UNITS[0],
        1 => nanos / DATE_UNITS[1],
        2 => nanos / DATE_UNITS[2],
        _ => nanos,
    }
}
