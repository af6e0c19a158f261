//! The compact form of a transfer, which the log uses from level 6.
//!
//! It says the same as the long form in [`codec`](super), in fewer bytes: a date, and the time in a
//! version 7 ID, are differences from the block's time, and an account that is already in the block
//! is the offset of its first mention. Nothing outside the block is needed to decode it, and no
//! earlier entry has to be decoded first.
//!
//! Only the common kinds have this form, and a primary may log any transfer in the long one. So
//! logged transfers are compared as values, and never as bytes.

use mendlog_base::{Timestamp, varint};

use super::{
    DATED_IN_SECONDS, FIRM_HOLD, HAS_REASON, HOLD, IMMEDIATE, LINKED, NAMED_BY_DATE, POST,
    TRANSFER_FLAGS, VOID, take_array, take_date_in_seconds, take_reason, take_reference, take_u32,
};
use crate::{AccountId, Operation, Transfer, TransferId, TransferKind};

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

/// How many accounts a [`Compactor`] can remember. A full block names under 200 that are worth it.
const MENTIONS: usize = 1024;

/// What a compact transfer takes from the block that holds it.
#[derive(Clone, Copy, Debug)]
pub struct Surroundings<'a> {
    /// The block's time.
    pub time: Timestamp,
    /// The bytes of the block's body that come before the entry.
    pub earlier: &'a [u8],
}

impl Surroundings<'_> {
    #[inline]
    fn milliseconds(&self) -> u64 {
        self.time.0 / 1_000_000
    }

    /// The account that a back reference points to.
    #[inline]
    fn account_at(&self, reference: u16) -> Option<u64> {
        let bytes = &mut self.earlier.get(usize::from(reference >> OFFSET_SHIFT)..)?;
        match reference & POINTS_TO_SHORT {
            0 => take_array(bytes).map(u64::from_le_bytes),
            _ => take_short_account(bytes),
        }
    }
}

/// Whether an entry's payload that begins with this byte is a compact transfer.
#[inline]
pub const fn is_head(byte: u8) -> bool {
    byte & COMPACT != 0
}

/// Whether a compact transfer has a flag that only a newer version could have written.
pub fn is_of_unknown_kind(bytes: &[u8]) -> bool {
    match *bytes {
        [head, ..] if !is_head(head) => true,
        [head, more, ..] => head & MORE_FLAGS != 0 && more & !known_flags(head) != 0,
        _ => false,
    }
}

/// The rarer flags that a transfer with this head may have.
#[inline]
const fn known_flags(head: u8) -> u8 {
    MORE_LINKED | [0, MORE_FIRM, 0, MORE_REASON][(head & KIND) as usize]
}

/// Decodes a compact transfer. Returns `None` unless it is well-formed, by the same rules as in
/// [`Operation::decode`].
#[inline]
pub fn decode(mut bytes: &[u8], around: Surroundings) -> Option<Operation> {
    let bytes = &mut bytes;
    let head = *bytes.split_off_first()?;
    let more = match head & MORE_FLAGS {
        0 => 0,
        _ => *bytes.split_off_first()?,
    };
    if !is_head(head) || more & !known_flags(head) != 0 {
        return None;
    }
    let mut is_hold_timed = false;
    let id = if head & TIMED_ID == 0 {
        take_id(bytes, None, around)?
    } else {
        let number = varint::take(bytes)?;
        is_hold_timed = number & 1 == 1;
        take_id(bytes, Some(number >> 1), around)?
    };
    let debit = take_account(bytes, head & SHORT_DEBIT != 0, around)?;
    let credit = take_account(bytes, head & SHORT_CREDIT != 0, around)?;
    let amount = varint::take(bytes)?;
    let mut created_at = None;
    let mut named_by_date = false;
    if head & DATED != 0 {
        let number = varint::take(bytes)?;
        let unit = DATE_UNITS[number as usize & 3];
        let units = shifted(around.time.0 / unit, number >> 3)?;
        created_at = Some(Timestamp(units.checked_mul(unit)?));
        named_by_date = number & NAMES_TRANSFER != 0;
    }
    let kind = match head & KIND {
        IMMEDIATE => TransferKind::Immediate,
        HOLD => {
            let number = take_u32(bytes)?;
            let timeout_seconds = (number >> 2).checked_mul(TIMEOUT_UNITS[number as usize & 3])?;
            match more & MORE_FIRM {
                0 => TransferKind::Hold { timeout_seconds },
                _ => TransferKind::FirmHold { timeout_seconds },
            }
        }
        kind => {
            let difference = match is_hold_timed {
                true => Some(varint::take(bytes)?),
                false => None,
            };
            let hold = take_id(bytes, difference, around)?;
            match kind {
                POST => TransferKind::Post { hold },
                _ => TransferKind::Void {
                    hold,
                    reason: take_reason(more & MORE_REASON != 0, bytes)?,
                },
            }
        }
    };
    let operation = Operation::Transfer(Transfer {
        id,
        kind,
        debit,
        credit,
        amount,
        linked: more & MORE_LINKED != 0,
        reference: take_reference(bytes)?,
        created_at,
        named_by_date,
        id_checked: false,
    });
    operation.flaw().is_none().then_some(operation)
}

/// Decodes an ID. `difference` stands for its first 48 bits, if it is timed.
#[inline]
fn take_id(bytes: &mut &[u8], difference: Option<u64>, around: Surroundings) -> Option<TransferId> {
    let Some(difference) = difference else {
        return super::take_transfer_id(bytes);
    };
    let time = shifted(around.milliseconds(), difference).filter(|it| it >> 48 == 0)?;
    let middle = u16::from_be_bytes(take_array(bytes)?);
    let low = u64::from_be_bytes(take_array(bytes)?);
    let high = time << 16 | u64::from(middle);
    Some(TransferId(u128::from(high) << 64 | u128::from(low)))
}

#[inline]
fn take_account(bytes: &mut &[u8], is_short: bool, around: Surroundings) -> Option<AccountId> {
    let account = if !is_short {
        u64::from_le_bytes(take_array(bytes)?)
    } else if bytes.first()? & ACCOUNT_SIZE == 0 {
        around.account_at(u16::from_le_bytes(take_array(bytes)?))?
    } else {
        take_short_account(bytes)?
    };
    Some(AccountId(account))
}

#[inline]
fn take_short_account(bytes: &mut &[u8]) -> Option<u64> {
    let size = usize::from(bytes.first()? & ACCOUNT_SIZE) + 1;
    let word = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 8];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    });
    bytes.split_off(..size)?;
    Some((u64::from_le_bytes(word) & (u64::MAX >> (64 - 8 * size))) >> 3)
}

/// The zigzag encoding of `number - base`, if that is below `limit`.
#[inline]
fn difference(number: u64, base: u64, limit: u64) -> Option<u64> {
    let difference = number.checked_signed_diff(base)?;
    Some(((difference << 1) ^ (difference >> 63)) as u64).filter(|&it| it < limit)
}

/// The inverse of [`difference`].
#[inline]
fn shifted(base: u64, difference: u64) -> Option<u64> {
    base.checked_add_signed((difference >> 1) as i64 ^ -((difference & 1) as i64))
}

/// Turns transfers from the long form into the compact one, as they are added to a block.
pub struct Compactor {
    /// A back reference to an account in this block, or 0, by the account's hash. It is only a hint:
    /// it is used only if the decoder gets the right account from it.
    mentions: [u16; MENTIONS],
    /// The accounts that `out` spells out: each one's place in `mentions`, and the back reference
    /// that it would have if `out` were at the start of the body.
    new_mentions: [Option<(u16, u16)>; 2],
    out: Vec<u8>,
}

impl Default for Compactor {
    fn default() -> Self {
        Self {
            mentions: [0; MENTIONS],
            new_mentions: [None; 2],
            out: Vec::with_capacity(Operation::MAX_SIZE + 16),
        }
    }
}

impl Compactor {
    /// Forgets the accounts of the last block.
    pub fn start_block(&mut self) {
        self.mentions.fill(0);
    }

    /// Returns the compact form of the well-formed operation `long`, if it has one that is no longer.
    #[inline]
    pub fn shorten(&mut self, long: &[u8], around: Surroundings) -> Option<&[u8]> {
        self.out.clear();
        self.put(long, around)?;
        (self.out.len() <= long.len()).then_some(&self.out)
    }

    /// Notes that the last result of [`shorten`](Self::shorten) has been written, and ends at this
    /// offset in the block's body. Later transfers can then refer to its accounts.
    #[inline]
    pub fn on_written(&mut self, end: usize) {
        let start = (end - self.out.len()) as u16;
        for (place, reference) in self.new_mentions.into_iter().flatten() {
            self.mentions[usize::from(place)] = reference + (start << OFFSET_SHIFT);
        }
    }

    #[inline]
    fn put(&mut self, mut long: &[u8], around: Surroundings) -> Option<()> {
        let long = &mut long;
        let flags = *long.split_off_first()?;
        let (kind, mut more) = match flags & !TRANSFER_FLAGS {
            kind @ IMMEDIATE..=VOID => (kind, 0),
            FIRM_HOLD => (HOLD, MORE_FIRM),
            _ => return None,
        };
        more |= if flags & LINKED != 0 { MORE_LINKED } else { 0 };
        more |= if flags & HAS_REASON != 0 {
            MORE_REASON
        } else {
            0
        };
        let id: [u8; 16] = take_array(long)?;
        let debit = u64::from_le_bytes(take_array(long)?);
        let credit = u64::from_le_bytes(take_array(long)?);
        let amount = varint::take_branchless(long)?;
        let date = match flags & NAMED_BY_DATE {
            0 => None,
            DATED_IN_SECONDS => Some(take_date_in_seconds(long)?.0),
            _ => Some(u64::from_le_bytes(take_array(long)?)),
        };

        let mut head = COMPACT | kind;
        self.out.push(0);
        if more != 0 {
            head |= MORE_FLAGS;
            self.out.push(more);
        }
        let mut hold_time = None;
        if let Some(time) = time_in(&id, around) {
            head |= TIMED_ID;
            if kind >= POST {
                hold_time = time_in(long.first_chunk()?, around);
            }
            varint::put(&mut self.out, time << 1 | u64::from(hold_time.is_some()));
            self.out.extend_from_slice(&id[16 - ID_TAIL..]);
        } else {
            self.out.extend_from_slice(&id);
        }
        head |= self.put_account(0, debit, around) as u8 * SHORT_DEBIT;
        head |= self.put_account(1, credit, around) as u8 * SHORT_CREDIT;
        varint::put_branchless(&mut self.out, amount);
        if let Some(date) = date {
            head |= DATED;
            let is_named = flags & NAMED_BY_DATE == NAMED_BY_DATE;
            let number = date_number(date, around.time)? | (is_named as u64 * NAMES_TRANSFER);
            varint::put_branchless(&mut self.out, number);
        }
        if kind == HOLD {
            varint::put(&mut self.out, timeout_number(take_u32(long)?));
        } else if let Some(time) = hold_time {
            varint::put(&mut self.out, time);
            long.split_off(..16 - ID_TAIL)?;
        }
        // The rest of the hold's ID, the reason and the reference are the same in both forms.
        self.out.extend_from_slice(long);
        self.out[0] = head;
        Some(())
    }

    /// Appends the transfer's `nth` account, and returns whether that took under eight bytes.
    #[inline]
    fn put_account(&mut self, nth: usize, account: u64, around: Surroundings) -> bool {
        let size = ((account | 1).ilog2() as usize + 3) / 8 + 1;
        let place = account.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - MENTIONS.ilog2());
        let known = self.mentions[place as usize];
        if known != 0 && around.account_at(known) == Some(account) {
            self.new_mentions[nth] = None;
            self.out.extend_from_slice(&known.to_le_bytes());
            return true;
        }
        let start = self.out.len();
        let is_short = size < 8;
        let reference = ((start as u16) << OFFSET_SHIFT) | (is_short as u16 * POINTS_TO_SHORT);
        self.new_mentions[nth] = (size > 2).then_some((place as u16, reference));
        let size = size.clamp(2, 8);
        let word = match is_short {
            true => account << 3 | (size as u64 - 1),
            false => account,
        };
        self.out.extend_from_slice(&word.to_le_bytes());
        self.out.truncate(start + size);
        is_short
    }
}

/// The first 48 bits of an ID as a difference from the block's time, if they are near it.
#[inline]
fn time_in(id: &[u8; 16], around: Surroundings) -> Option<u64> {
    let time = (u128::from_be_bytes(*id) >> 80) as u64;
    difference(time, around.milliseconds(), ID_TIME_RANGE)
}

/// A date as its difference from `time`, in the largest unit that it is a whole number of.
#[inline]
fn date_number(date: u64, time: Timestamp) -> Option<u64> {
    let mut units = DATE_UNITS.into_iter().zip(0..);
    let (units, base, nth) = units.find_map(|(unit, nth)| {
        (date.is_multiple_of(unit)).then(|| (date / unit, time.0 / unit, nth))
    })?;
    Some(difference(units, base, 1 << 61)? << 3 | nth)
}

/// A timeout in the largest unit that it is a whole number of.
#[inline]
fn timeout_number(seconds: u32) -> u64 {
    let mut units = TIMEOUT_UNITS.into_iter().zip(0..);
    let number = units.find_map(|(unit, nth)| {
        (seconds.is_multiple_of(unit)).then(|| u64::from(seconds / unit) << 2 | nth)
    });
    number.expect("the last unit is 1")
}
