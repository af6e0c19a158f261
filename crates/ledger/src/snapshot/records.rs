//! The layout of a snapshot's records, with each one's writer beside its reader.

use mendlog_base::{Position, Timestamp, varint};

use crate::Account;
use crate::accounts::{Figures, PackedLink, Record};
use crate::codec::{take_transfer_id, take_u32};
use crate::holds::{Hold, Turn};

/// What accounts in use and holds come to, roughly.
pub(super) const USUAL_ACCOUNT_SIZE: u64 = 26;
pub(super) const USUAL_HOLD_SIZE: u64 = 34;

/// How many of each kind of record follow.
#[derive(Clone, Copy)]
pub(super) struct Counts {
    pub accounts: u32,
    pub holds: u32,
}

impl Counts {
    pub fn put(self, out: &mut Vec<u8>) {
        varint::put(out, self.accounts.into());
        varint::put(out, self.holds.into());
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self { accounts: take_u32(bytes)?, holds: take_u32(bytes)? })
    }
}

#[inline]
pub(super) fn put_account(out: &mut Vec<u8>, account: &Account, figures: &Figures) {
    account.encode(out);
    varint::put_signed(out, figures.balance);
    varint::put(out, figures.held);
    varint::put(out, figures.count);
    varint::put(out, figures.newest.0);
}

#[inline]
pub(super) fn take_account(bytes: &mut &[u8]) -> Option<Record> {
    Some(Record {
        account: Account::take(bytes)?,
        figures: Figures {
            balance: varint::take_signed(bytes)?,
            held: varint::take(bytes)?,
            count: varint::take(bytes)?,
            newest: PackedLink(varint::take(bytes)?),
        },
    })
}

/// Accounts are named by their place in the snapshot, and the deadline by how much later it is than the last.
pub(super) fn put_hold(out: &mut Vec<u8>, hold: &Hold, previous: Turn) {
    out.extend_from_slice(&hold.id.0.to_be_bytes());
    varint::put(out, hold.debit.into());
    varint::put(out, hold.credit.into());
    varint::put(out, hold.amount);
    varint::put(out, hold.turn.deadline.0 - previous.deadline.0);
    varint::put(out, hold.turn.position.0);
}

pub(super) fn take_hold(bytes: &mut &[u8], previous: Turn) -> Option<Hold> {
    Some(Hold {
        id: take_transfer_id(bytes)?,
        debit: take_u32(bytes)?,
        credit: take_u32(bytes)?,
        amount: varint::take(bytes)?,
        turn: Turn {
            deadline: Timestamp(previous.deadline.0.checked_add(varint::take(bytes)?)?),
            position: Position(varint::take(bytes)?),
        },
    })
}
