//! Turns transfers from the long form into the compact one. The primary does this for every entry on
//! the thread that orders them all, so it works on the bytes and builds no [`Transfer`](crate::Transfer).

use std::hint::select_unpredictable;

use mendlog_base::varint;

use super::*;
use crate::codec::{
    DATED_IN_SECONDS, FIRM_HOLD, HAS_REASON, HOLD, IMMEDIATE, LINKED, NAMED_BY_DATE,
    NANOS_PER_SECOND, POST, TRANSFER_FLAGS, VOID,
};

/// How many accounts a [`Compactor`] can remember. A block spells out under 300.
const MENTIONS: usize = 1024;

/// Makes the compact forms of transfers, as they are added to a block.
pub struct Compactor {
    /// A back reference to an account in this block, or 0, by the account's hash. It is only a hint:
    /// it is used only if a reader gets the right account from it.
    mentions: [u16; MENTIONS],
    /// The accounts that `out` spells out: each one's place in `mentions`, and the back reference
    /// that it would have if `out` were at the start of the body.
    new_mentions: [Option<(u16, u16)>; 2],
    out: Output,
}

impl Default for Compactor {
    fn default() -> Self {
        Self {
            mentions: [0; MENTIONS],
            new_mentions: [None; 2],
            out: Output::default(),
        }
    }
}

impl Compactor {
    /// Forgets the accounts of the last block.
    pub fn start_block(&mut self) {
        self.mentions.fill(0);
    }

    /// Returns the compact form of the well-formed operation `long`, if it has one that is no longer.
    #[inline(always)]
    pub fn shorten(&mut self, long: &[u8], around: Surroundings) -> Option<&[u8]> {
        let fields = &mut Fields::new(long)?;
        let [flags] = fields.array()?;
        let (kind, mut more) = match flags & !TRANSFER_FLAGS {
            kind @ IMMEDIATE..=VOID => (kind, 0),
            FIRM_HOLD => (HOLD, MORE_FIRM),
            _ => return None,
        };
        more |= u8::from(flags & LINKED != 0) * MORE_LINKED;
        more |= u8::from(flags & HAS_REASON != 0) * MORE_REASON;
        let id = fields.array()?;
        let debit = u64::from_le_bytes(fields.array()?);
        let credit = u64::from_le_bytes(fields.array()?);
        let amount = fields.peek();
        let (_, amount_size) = varint::small_in_word(amount)?;
        fields.skip(amount_size);
        let date = match flags & NAMED_BY_DATE {
            0 => None,
            DATED_IN_SECONDS => Some(fields.take(4) * NANOS_PER_SECOND),
            _ => Some(u64::from_le_bytes(fields.array()?)),
        };

        let mut head = COMPACT | kind | (u8::from(more != 0) * MORE_FLAGS);
        self.out.length = 0;
        self.out.put([0, more], 1 + usize::from(more != 0));
        let mut timed_hold = None;
        if let Some(time) = time_in(id, around) {
            head |= TIMED_ID;
            if kind >= POST {
                let hold = *fields.rest()?.first_chunk()?;
                timed_hold = time_in(hold, around).map(|time| (time, hold));
            }
            self.out
                .put_number(time << 1 | u64::from(timed_hold.is_some()));
            self.out.put_tail(id);
        } else {
            self.out.put(id, id.len());
        }
        head |= u8::from(self.put_account(0, debit, around)) * SHORT_DEBIT;
        head |= u8::from(self.put_account(1, credit, around)) * SHORT_CREDIT;
        self.out.put(amount.to_le_bytes(), amount_size);
        if let Some(date) = date {
            head |= DATED;
            let naming = u64::from(flags & NAMED_BY_DATE == NAMED_BY_DATE) * NAMES_TRANSFER;
            self.out
                .put_number(date_number(date, around.time)? | naming);
        }
        if kind == HOLD {
            let number = timeout_number(fields.number()? as u32)?;
            self.out.put_number(number.into());
        } else if let Some((time, hold)) = timed_hold {
            self.out.put_number(time);
            self.out.put_tail(hold);
            fields.skip(hold.len());
        }
        self.out.bytes[0] = head;

        // Any other hold's ID, the reason and the reference are the same in both forms.
        let rest = fields.rest()?;
        let start = usize::from(self.out.length);
        let end = start + rest.len();
        self.out.bytes[start..end].copy_from_slice(rest);
        self.out.length = end as u8;
        (end <= long.len()).then_some(&self.out.bytes[..end])
    }

    /// Notes that the last result of [`shorten`](Self::shorten) has been written, and ends at this
    /// offset in the block's body. Later transfers can then refer to its accounts.
    #[inline]
    pub fn on_written(&mut self, end: usize) {
        let start = end as u16 - u16::from(self.out.length);
        for &(place, reference) in self.new_mentions.iter().flatten() {
            self.mentions[usize::from(place) % MENTIONS] = reference + (start << OFFSET_SHIFT);
        }
    }

    /// Appends the transfer's `nth` account, and returns whether that took under eight bytes.
    #[inline(always)]
    fn put_account(&mut self, nth: usize, account: u64, around: Surroundings) -> bool {
        let place = account.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - MENTIONS.ilog2());
        let known = self.mentions[place as usize];
        if (around.account_at(known) == Some(account)) & (known != 0) {
            self.new_mentions[nth] = None;
            self.out.put(known.to_le_bytes(), 2);
            return true;
        }
        let size = (((account | 1).ilog2() as usize + 3) / 8 + 1).clamp(2, 8);
        let is_short = size < 8;
        let offset = u16::from(self.out.length) << OFFSET_SHIFT;
        let reference = offset | (u16::from(is_short) * POINTS_TO_SHORT);
        self.new_mentions[nth] = Some((place as u16, reference));
        let word = select_unpredictable(is_short, account << 3 | (size as u64 - 1), account);
        self.out.put(word.to_le_bytes(), size);
        is_short
    }
}

/// The first 48 bits of an ID as a difference from the block's time, if they are near it.
#[inline(always)]
fn time_in(id: [u8; 16], around: Surroundings) -> Option<u64> {
    let time = (u128::from_be_bytes(id) >> 80) as u64;
    difference(time, around.milliseconds(), ID_TIME_RANGE)
}

/// A date as its difference from `time`, in the largest unit that it is a whole number of. Returns
/// `None` if that would take over eight bytes.
#[inline(always)]
fn date_number(date: u64, time: Timestamp) -> Option<u64> {
    let unit = DATE_UNITS.iter().position(|&it| date.is_multiple_of(it))?;
    let difference = difference(in_units(date, unit), in_units(time.0, unit), 1 << 53)?;
    Some(difference << 3 | unit as u64)
}

/// A timeout in the largest unit that it is a whole number of. Returns `None` if that would take over
/// the 32 bits that a reader accepts.
#[inline(always)]
fn timeout_number(seconds: u32) -> Option<u32> {
    for (unit, nth) in TIMEOUT_UNITS.into_iter().zip(0..) {
        if seconds.is_multiple_of(unit) {
            return Some((seconds / unit).checked_mul(4)? | nth);
        }
    }
    unreachable!("the last unit is 1")
}
