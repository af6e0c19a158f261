//! Decodes compact transfers.

use super::*;
use crate::codec::{HOLD, IMMEDIATE, POST, take_reason, take_reference};
use crate::{AccountId, Operation, Reference, Transfer, TransferId, TransferKind};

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
pub fn decode(bytes: &[u8], around: Surroundings) -> Option<Operation> {
    let (transfer, text) = decode_apart(bytes, around)?;
    Some(Operation::Transfer(Transfer {
        reference: take_reference(text)?,
        ..transfer
    }))
}

/// Like [`decode`], but leaves the reference out of the transfer, and returns its UTF-8 beside it.
#[inline(always)]
pub fn decode_apart<'a>(bytes: &'a [u8], around: Surroundings) -> Option<(Transfer, &'a [u8])> {
    let fields = &mut Fields::new(bytes)?;
    let [head] = fields.array()?;
    let [more] = if head & MORE_FLAGS == 0 {
        [0]
    } else {
        fields.array()?
    };
    if !is_head(head) || more & !known_flags(head) != 0 {
        return None;
    }
    let mut is_hold_timed = false;
    let id = if head & TIMED_ID == 0 {
        take_id(fields, None, around)?
    } else {
        let number = fields.number()?;
        is_hold_timed = number & 1 == 1;
        take_id(fields, Some(number >> 1), around)?
    };
    let debit = take_account(fields, head & SHORT_DEBIT != 0, around)?;
    let credit = take_account(fields, head & SHORT_CREDIT != 0, around)?;
    let amount = fields.number()?;
    let mut created_at = None;
    let mut named_by_date = false;
    if head & DATED != 0 {
        let number = fields.number()?;
        let unit = number as usize & 3;
        let units = shifted(in_units(around.time.0, unit), number >> 3)?;
        created_at = Some(Timestamp(units.checked_mul(DATE_UNITS[unit])?));
        named_by_date = number & NAMES_TRANSFER != 0;
    }
    let kind = match head & KIND {
        IMMEDIATE => TransferKind::Immediate,
        HOLD => {
            let number = u32::try_from(fields.number()?).ok()?;
            let timeout_seconds = (number >> 2).checked_mul(TIMEOUT_UNITS[number as usize & 3])?;
            match more & MORE_FIRM {
                0 => TransferKind::Hold { timeout_seconds },
                _ => TransferKind::FirmHold { timeout_seconds },
            }
        }
        kind => {
            let difference = if is_hold_timed {
                Some(fields.number()?)
            } else {
                None
            };
            let hold = take_id(fields, difference, around)?;
            let has_reason = more & MORE_REASON != 0;
            let reason = take_reason(has_reason, &mut fields.rest()?)?;
            fields.skip(4 * usize::from(has_reason));
            match kind {
                POST => TransferKind::Post { hold },
                _ => TransferKind::Void { hold, reason },
            }
        }
    };
    let transfer = Transfer {
        id,
        kind,
        debit,
        credit,
        amount,
        linked: more & MORE_LINKED != 0,
        reference: Reference::EMPTY,
        created_at,
        named_by_date,
        id_checked: false,
        terms: crate::Terms::NONE,
        loaded: false,
    };
    let text = fields.rest()?;
    let is_text =
        text.len() <= Reference::MAX_LENGTH && (text.is_ascii() || str::from_utf8(text).is_ok());
    (is_text && transfer.flaw().is_none()).then_some((transfer, text))
}

/// Takes an ID. `difference` stands for its first 48 bits, if it is timed.
#[inline(always)]
fn take_id(
    fields: &mut Fields,
    difference: Option<u64>,
    around: Surroundings,
) -> Option<TransferId> {
    let Some(difference) = difference else {
        return Some(TransferId(u128::from_be_bytes(fields.array()?)));
    };
    let time = shifted(around.milliseconds(), difference).filter(|it| it >> 48 == 0)?;
    let high = time << 16 | u64::from(u16::from_be_bytes(fields.array()?));
    let low = u64::from_be_bytes(fields.array()?);
    Some(TransferId(u128::from(high) << 64 | u128::from(low)))
}

#[inline(always)]
fn take_account(fields: &mut Fields, is_short: bool, around: Surroundings) -> Option<AccountId> {
    let account = if !is_short {
        u64::from_le_bytes(fields.array()?)
    } else if fields.peek() as u8 & ACCOUNT_SIZE == 0 {
        around.account_at(u16::from_le_bytes(fields.array()?))?
    } else {
        fields.account(true)
    };
    Some(AccountId(account))
}
