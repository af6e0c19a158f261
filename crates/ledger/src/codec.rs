//! The *long form* of an operation, which is its encoding in a request. The log uses it too, except
//! where a transfer has the [`compact`] form.
//!
//! The encoded size of a transfer limits the cluster's throughput, both on disk and on the network.
//! So each kind of operation has only the fields that it needs, and a transfer's reference text has
//! no length prefix: the text runs to the end of the entry. Each operation has exactly one
//! long form, because a retry is told from a different request with the same ID by comparing bytes.

pub mod compact;
mod control;

use mendlog_base::{Level, Position, Timestamp, varint};

use crate::{
    Account, AccountId, AccountRange, BankId, BankStatus, Control, Currency, Limit, Operation,
    Original, Reason, Reference, Terms, Transfer, TransferId, TransferKind,
};

const IMMEDIATE: u8 = 0;
const HOLD: u8 = 1;
const POST: u8 = 2;
const VOID: u8 = 3;
const EXPIRE: u8 = 4;
const ACCOUNT: u8 = 5;
/// The first byte of a control. The second byte gives the kind of control.
const CONTROL: u8 = 6;
const RETURN: u8 = 7;
const FUNDING: u8 = 128;
const FIRM_HOLD: u8 = 129;
const NOTE: u8 = 132;
/// From level 6, this byte comes before a transfer whose [ID has been checked](Transfer::id_checked).
const ID_CHECKED: u8 = 135;
/// From level 6, this byte and one of bits come first in a transfer that has [`Terms`].
const TERMS: u8 = 134;
/// From level 6, this byte comes before a [loaded](Transfer::loaded) transfer.
const LOADED: u8 = 131;
const LINKED: u8 = 8;
/// Two flags, either of which says that the transfer has a `created_at` date after its amount. The
/// date takes four bytes if it is a whole number of seconds that fits in them, and otherwise eight
/// bytes of nanoseconds.
const DATED_IN_SECONDS: u8 = 16;
const DATED_IN_NANOS: u8 = 32;
/// From level 6, both flags together say that the transfer is [named by its date](Transfer::named_by_date).
/// The date then always takes eight bytes.
const NAMED_BY_DATE: u8 = DATED_IN_SECONDS | DATED_IN_NANOS;
/// The flag that says that a four-byte reason code comes before the transfer's reference.
const HAS_REASON: u8 = 64;
const TRANSFER_FLAGS: u8 = LINKED | DATED_IN_SECONDS | DATED_IN_NANOS | HAS_REASON;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// The second byte of each kind of control.
const SET_LIMIT: u8 = 0;
const SET_ID_WINDOW: u8 = 3;
const MOVE_HORIZON: u8 = 4;
const ARCHIVED: u8 = 6;
const ACCEPT_ARCHIVE_LOSS: u8 = 7;
const RESTORED: u8 = 8;
const OPEN: u8 = 9;
const RESTORED_WITH_LIMITS: u8 = 22;
const GAVE_UP: u8 = 50;
const FREEZE_ACCOUNT: u8 = 10;
const CLOSE_ACCOUNT: u8 = 11;
const SET_OVERDRAFT_LIMIT: u8 = 12;
const SET_BANK_STATUS: u8 = 13;
const SET_NET_DEBIT_CAP: u8 = 14;
const CLOSE_CYCLE: u8 = 15;
const RAISE_LEVEL: u8 = 16;
const SET_ACCOUNT_RANGE: u8 = 17;
const ALLOW_DATES: u8 = 18;
const SET_RECEIVING: u8 = 19;
const SET_FROZEN: u8 = 20;
const RECORD_STORE: u8 = 30;
const DROP_STORE: u8 = 31;
const ACCEPT_DISKS: u8 = 35;
const MEMBERS: u8 = 36;
const MEMBER_ADDRESS: u8 = 37;
const MEMBER_KEY: u8 = 38;
const MACHINES: u8 = 80;
const BEGIN_LOADING: u8 = 118;
const END_LOADING: u8 = 119;
const SET_ACCESS: u8 = 40;
const REQUIRE_APPROVAL: u8 = 41;
const WITHDRAW_PROPOSAL: u8 = 42;
const SETTLE_CYCLE: u8 = 116;

/// A step in the life of a hold whose result depends on its entry's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HoldStep {
    /// Placing it, which sets its deadline. A firm hold brings its own, so it has no such step.
    Place,
    /// Posting it, which must come before that deadline.
    Post,
}

/// The step of a hold that `bytes` encode, if any. This is quicker than decoding them.
pub(crate) fn hold_step(bytes: &[u8]) -> Option<HoldStep> {
    let transfer = bytes.strip_prefix(&[ID_CHECKED]).unwrap_or(bytes);
    match transfer.first()? & !TRANSFER_FLAGS {
        HOLD => Some(HoldStep::Place),
        POST => Some(HoldStep::Post),
        _ => None,
    }
}

/// Whether the operation that `bytes` encode is a transfer of a kind that needs level 4.
#[inline]
pub(crate) fn is_level_4_transfer(bytes: &[u8]) -> bool {
    bytes.first() >= Some(&128)
}

/// The size in bytes of the longest encoding of an [`Original`].
const MAX_ORIGINAL_SIZE: usize = 16 + 8 + 8 + 9 + 8;

impl Operation {
    /// The size in bytes of the longest encoded operation: a dated return of the largest amount,
    /// with terms, a checked ID, a reason and the longest reference.
    pub const MAX_SIZE: usize =
        4 + 16 + 8 + 8 + 9 + 8 + MAX_ORIGINAL_SIZE + 4 + Reference::MAX_LENGTH;

    /// Appends the operation's encoding to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Account(account) => {
                out.push(ACCOUNT);
                account.encode(out);
            }
            Self::Transfer(transfer) => transfer.encode(out),
            Self::Control(control) => control.encode(out),
        }
    }

    /// Decodes an operation. Returns `None` unless the bytes are exactly the encoding of a
    /// well-formed operation.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let operation = match *bytes.split_off_first()? {
            ACCOUNT => Self::Account(Account::take(&mut bytes).filter(|_| bytes.is_empty())?),
            CONTROL => Self::Control(Control::take(&mut bytes).filter(|_| bytes.is_empty())?),
            LOADED => Self::Transfer(Transfer {
                loaded: true,
                ..Transfer::decode(*bytes.split_off_first()?, bytes)?
            }),
            TERMS => {
                let [bits, first] = take_array(&mut bytes)?;
                let transfer = Transfer::decode_from(first, bytes)?.with_terms(bits);
                Self::Transfer(Some(transfer).filter(|it| bits != 0 && it.terms.bits() == bits)?)
            }
            first => Self::Transfer(Transfer::decode_from(first, bytes)?),
        };
        operation.flaw().is_none().then_some(operation)
    }

    /// Whether the bytes name a kind of operation, control, limit, bank status or level that this
    /// version of mendlog does not know. A newer version may apply such an entry, so a replica that
    /// skipped the entry would silently diverge from newer replicas.
    pub fn is_of_unknown_kind(bytes: &[u8]) -> bool {
        match *bytes {
            [TERMS, bits, ..] => bits > Terms::UP_TO | Terms::DESPITE_FREEZE,
            []
            | [TERMS]
            | [ACCOUNT | ID_CHECKED | LOADED, ..]
            | [CONTROL]
            | [CONTROL, SET_LIMIT] => false,
            [
                CONTROL,
                ARCHIVED | ACCEPT_ARCHIVE_LOSS | RESTORED | OPEN,
                ..,
            ] => false,
            [CONTROL, SET_LIMIT, limit, ..] => Limit::from_number(limit).is_none(),
            [CONTROL, SET_ID_WINDOW | MOVE_HORIZON, ..] => false,
            [CONTROL, SET_BANK_STATUS, status, ..] => BankStatus::from_number(status).is_none(),
            [CONTROL, FREEZE_ACCOUNT..=CLOSE_CYCLE, ..] => false,
            [CONTROL, SET_ACCOUNT_RANGE | ALLOW_DATES | SET_RECEIVING, ..] => false,
            [CONTROL, RECORD_STORE | DROP_STORE | ACCEPT_DISKS, ..] => false,
            [CONTROL, MEMBERS..=MEMBER_KEY, ..] => false,
            [CONTROL, GAVE_UP | SETTLE_CYCLE | SET_FROZEN, ..] => false,
            [CONTROL, BEGIN_LOADING | END_LOADING, ..] => false,
            [CONTROL, SET_ACCESS..=WITHDRAW_PROPOSAL, ..] => false,
            [CONTROL, RAISE_LEVEL, level] => Level(level) > Level::NEWEST,
            [CONTROL, RAISE_LEVEL, ..] => false,
            [flags, ..] => !matches!(
                flags & !TRANSFER_FLAGS,
                IMMEDIATE..=EXPIRE | RETURN | FUNDING | FIRM_HOLD | NOTE
            ),
        }
    }
}

impl Account {
    /// Appends the account's attributes to `out`.
    #[inline]
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id.0.to_le_bytes());
        out.extend_from_slice(&self.currency.0);
        varint::put(out, self.bank.0.into());
        varint::put(out, self.overdraft_limit);
    }

    /// Decodes an account's attributes from the front of `bytes`.
    #[inline]
    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            id: take_account_id(bytes)?,
            currency: Currency(take_array(bytes)?),
            bank: BankId(take_u32(bytes)?),
            overdraft_limit: varint::take(bytes)?,
        })
    }
}

impl Original {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id.0.to_be_bytes());
        out.extend_from_slice(&self.position.0.to_le_bytes());
        out.extend_from_slice(&self.time.0.to_le_bytes());
        varint::put(out, self.amount);
        out.extend_from_slice(&self.mac.to_le_bytes());
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            id: take_transfer_id(bytes)?,
            position: Position(u64::from_le_bytes(take_array(bytes)?)),
            time: Timestamp(u64::from_le_bytes(take_array(bytes)?)),
            amount: varint::take(bytes)?,
            mac: u64::from_le_bytes(take_array(bytes)?),
        })
    }
}

impl Transfer {
    fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.kind {
            TransferKind::Immediate => IMMEDIATE,
            TransferKind::Funding => FUNDING,
            TransferKind::Hold { .. } => HOLD,
            TransferKind::FirmHold { .. } => FIRM_HOLD,
            TransferKind::Post { .. } => POST,
            TransferKind::Void { .. } => VOID,
            TransferKind::Expire { .. } => EXPIRE,
            TransferKind::Note => NOTE,
            TransferKind::Return { .. } => RETURN,
        };
        let reason = self.kind.reason();
        let has_reason = if reason == Reason::NONE {
            0
        } else {
            HAS_REASON
        };
        let dated = match self.created_at.map(whole_seconds) {
            None => 0,
            Some(_) if self.named_by_date => NAMED_BY_DATE,
            Some(Some(_)) => DATED_IN_SECONDS,
            Some(None) => DATED_IN_NANOS,
        };
        if self.terms != Terms::NONE {
            out.extend([TERMS, self.terms.bits()]);
        }
        if self.id_checked {
            out.push(ID_CHECKED);
        }
        if self.loaded {
            out.push(LOADED);
        }
        out.push(kind | dated | has_reason | if self.linked { LINKED } else { 0 });
        if kind != EXPIRE {
            out.extend_from_slice(&self.id.0.to_be_bytes());
        }
        out.extend_from_slice(&self.debit.0.to_le_bytes());
        out.extend_from_slice(&self.credit.0.to_le_bytes());
        varint::put(out, self.asked_amount());
        if let Some(date) = self.created_at {
            match whole_seconds(date).filter(|_| dated == DATED_IN_SECONDS) {
                Some(seconds) => out.extend_from_slice(&seconds.to_le_bytes()),
                None => out.extend_from_slice(&date.0.to_le_bytes()),
            }
        }
        if let Some(timeout_seconds) = self.kind.timeout_seconds() {
            varint::put(out, timeout_seconds.into());
        }
        if let Some(hold) = self.kind.closes() {
            out.extend_from_slice(&hold.0.to_be_bytes());
        }
        if let TransferKind::Return { original, .. } = &self.kind {
            original.encode(out);
        }
        if reason != Reason::NONE {
            out.extend_from_slice(&reason.0);
        }
        out.extend_from_slice(self.reference.as_str().as_bytes());
    }

    /// Decodes a transfer with no terms, given its `first` byte and the rest.
    #[inline(always)]
    fn decode_from(first: u8, mut bytes: &[u8]) -> Option<Self> {
        match first {
            ID_CHECKED => Some(Self {
                id_checked: true,
                ..Self::decode(*bytes.split_off_first()?, bytes)?
            }),
            flags => Self::decode(flags, bytes),
        }
    }

    fn decode(flags: u8, mut bytes: &[u8]) -> Option<Self> {
        let kind = flags & !TRANSFER_FLAGS;
        if flags & HAS_REASON != 0 && !matches!(kind, VOID | RETURN) {
            return None;
        }
        let bytes = &mut bytes;
        Some(Self {
            id: if kind == EXPIRE {
                TransferId::NIL
            } else {
                take_transfer_id(bytes)?
            },
            debit: take_account_id(bytes)?,
            credit: take_account_id(bytes)?,
            amount: varint::take(bytes)?,
            created_at: match flags & NAMED_BY_DATE {
                0 => None,
                DATED_IN_SECONDS => Some(take_date_in_seconds(bytes)?),
                DATED_IN_NANOS => Some(take_date_in_nanos(bytes)?),
                _ => Some(Timestamp(u64::from_le_bytes(take_array(bytes)?))),
            },
            named_by_date: flags & NAMED_BY_DATE == NAMED_BY_DATE,
            id_checked: false,
            terms: crate::Terms::NONE,
            loaded: false,
            kind: match kind {
                IMMEDIATE => TransferKind::Immediate,
                FUNDING => TransferKind::Funding,
                NOTE => TransferKind::Note,
                HOLD => TransferKind::Hold {
                    timeout_seconds: take_u32(bytes)?,
                },
                FIRM_HOLD => TransferKind::FirmHold {
                    timeout_seconds: take_u32(bytes)?,
                },
                POST => TransferKind::Post {
                    hold: take_transfer_id(bytes)?,
                },
                VOID => TransferKind::Void {
                    hold: take_transfer_id(bytes)?,
                    reason: take_reason(flags & HAS_REASON != 0, bytes)?,
                },
                RETURN => TransferKind::Return {
                    original: Original::take(bytes)?,
                    reason: take_reason(flags & HAS_REASON != 0, bytes)?,
                },
                EXPIRE => TransferKind::Expire {
                    hold: take_transfer_id(bytes)?,
                },
                _ => return None,
            },
            linked: flags & LINKED != 0,
            reference: take_reference(bytes)?,
        })
    }
}

/// Removes `N` bytes from the front of `bytes`, and returns them.
#[inline]
pub(crate) fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*array)
}

/// Decodes a varint from the front of `bytes`. It must fit in 32 bits.
#[inline]
pub(crate) fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    varint::take(bytes)?.try_into().ok()
}

/// Decodes a byte from the front of `bytes`. It must be 0 or 1.
pub(crate) fn take_flag(bytes: &mut &[u8]) -> Option<bool> {
    take_array(bytes)
        .filter(|&[flag]| flag <= 1)
        .map(|[flag]| flag == 1)
}

/// Appends a text of under 256 bytes, after a byte that gives its length.
pub(crate) fn put_short_text(out: &mut Vec<u8>, text: &str) {
    out.push(text.len() as u8);
    out.extend_from_slice(text.as_bytes());
}

/// Removes what [`put_short_text`] wrote from the front of `bytes`, and returns the text's bytes.
pub(crate) fn take_short_text<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = *bytes.split_off_first()?;
    bytes.split_off(..usize::from(length))
}

/// Appends a presence byte (0 or 1), followed by the number as a varint if there is a number.
pub(crate) fn put_optional(out: &mut Vec<u8>, number: Option<u64>) {
    out.push(number.is_some().into());
    if let Some(number) = number {
        varint::put(out, number);
    }
}

/// Decodes what [`put_optional`] wrote. The outer `None` means that the bytes are malformed.
pub(crate) fn take_optional(bytes: &mut &[u8]) -> Option<Option<u64>> {
    if take_flag(bytes)? {
        varint::take(bytes).map(Some)
    } else {
        Some(None)
    }
}

/// Appends the two ends of a range of account numbers, or two zeros if there is none.
pub(crate) fn put_account_range(out: &mut Vec<u8>, range: Option<AccountRange>) {
    for end in AccountRange::ends(range) {
        varint::put(out, end);
    }
}

/// Decodes a transfer's reference, which is all the bytes that are left.
#[inline]
fn take_reference(bytes: &[u8]) -> Option<Reference> {
    match bytes {
        [] => Some(Reference::EMPTY),
        text => Reference::new(str::from_utf8(text).ok()?),
    }
}

/// Decodes the reason code, if the transfer has one. An empty code is refused, since a
/// transfer with no reason would otherwise have two encodings.
#[inline]
fn take_reason(has_reason: bool, bytes: &mut &[u8]) -> Option<Reason> {
    if !has_reason {
        return Some(Reason::NONE);
    }
    let padded: [u8; 4] = take_array(bytes)?;
    let code = str::from_utf8(&padded).ok()?.trim_end_matches('\0');
    Reason::new(code).filter(|&reason| reason != Reason::NONE)
}

/// Decodes a big-endian transfer ID from the front of `bytes`.
pub(crate) fn take_transfer_id(bytes: &mut &[u8]) -> Option<TransferId> {
    take_array(bytes).map(u128::from_be_bytes).map(TransferId)
}

fn take_account_id(bytes: &mut &[u8]) -> Option<AccountId> {
    take_array(bytes).map(u64::from_le_bytes).map(AccountId)
}

fn whole_seconds(date: Timestamp) -> Option<u32> {
    let seconds = u32::try_from(date.0 / NANOS_PER_SECOND).ok()?;
    date.0.is_multiple_of(NANOS_PER_SECOND).then_some(seconds)
}

fn take_date_in_seconds(bytes: &mut &[u8]) -> Option<Timestamp> {
    let seconds = u32::from_le_bytes(take_array(bytes)?);
    Some(Timestamp(u64::from(seconds) * NANOS_PER_SECOND))
}

/// Decodes an eight-byte date. A date that would fit the four-byte form is refused, so that each
/// date has only one encoding.
fn take_date_in_nanos(bytes: &mut &[u8]) -> Option<Timestamp> {
    let date = Timestamp(u64::from_le_bytes(take_array(bytes)?));
    whole_seconds(date).is_none().then_some(date)
}
