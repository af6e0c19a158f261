//! The layout of a snapshot's records, with each one's writer beside its reader.

use mendlog_base::{Position, Timestamp, varint};

use crate::accounts::Balances;
use crate::codec::{take_array, take_transfer_id, take_u32};
use crate::expiry::{ExpiryKey, QueueId};
use crate::hash_table::Slot;
use crate::holds::Hold;
use crate::{Account, BankId, Caller, Limits, PackedLink};

/// What an account counts for, in bytes, however few it takes: walking past it is most of the work.
pub(super) const ACCOUNT_WEIGHT: u64 = 26;
/// What a hold comes to, roughly.
pub(super) const USUAL_HOLD_SIZE: u64 = 34;
/// An ID, a currency, and the longest bank and limit.
pub(super) const MAX_ATTRIBUTES_SIZE: usize = 8 + 3 + 5 + 9;

/// The low bits of an account's first number, which say that a figure is not 0 and so follows.
const HAS_BALANCE: u64 = 1;
const HAS_HELD: u64 = 2;

/// How many of each kind of record follow.
#[derive(Clone, Copy)]
pub(super) struct Counts {
    pub accounts: u32,
    /// So many of the accounts, from the first, have their terms in account tables and not here.
    pub rostered: u32,
    pub holds: u32,
}

impl Counts {
    pub fn put(self, out: &mut Vec<u8>) {
        [self.accounts, self.rostered, self.holds]
            .into_iter()
            .for_each(|count| varint::put(out, count.into()));
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            accounts: take_u32(bytes)?,
            rostered: take_u32(bytes)?,
            holds: take_u32(bytes)?,
        })
    }
}

/// Figures of 0 are left out, so an account that no transfer has named is one byte. The newest
/// transfer is told by how far it is from the `previous` that was written, so that it does not
/// lengthen with the log.
#[inline]
pub(super) fn put_balances(out: &mut Vec<u8>, balances: &Balances, previous: &mut PackedLink) {
    let &Balances {
        balance,
        held,
        count,
        newest,
    } = balances;
    varint::put(
        out,
        (count << 2) | (u64::from(held != 0) * HAS_HELD) | (u64::from(balance != 0) * HAS_BALANCE),
    );
    if balance != 0 {
        varint::put_signed(out, balance);
    }
    if held != 0 {
        varint::put(out, held);
    }
    if count != 0 {
        varint::put_signed(out, newest.0.wrapping_sub(previous.0).cast_signed());
        *previous = newest;
    }
}

#[inline]
pub(super) fn take_balances(bytes: &mut &[u8], previous: &mut PackedLink) -> Option<Balances> {
    let first = varint::take(bytes)?;
    let mut balances = Balances {
        count: first >> 2,
        ..Balances::default()
    };
    if first & HAS_BALANCE != 0 {
        balances.balance = varint::take_signed(bytes).filter(|&balance| balance != 0)?;
    }
    if first & HAS_HELD != 0 {
        balances.held = varint::take(bytes).filter(|&held| held != 0)?;
    }
    if balances.count != 0 {
        previous.0 = previous.0.checked_add_signed(varint::take_signed(bytes)?)?;
        balances.newest = *previous;
    }
    Some(balances)
}

/// Stands for the terms that a snapshot leaves out, as they are in memory. An account table is
/// written only once, so without this a replica in whose memory a limit had since gone wrong would
/// go on agreeing with the others.
#[derive(Clone, Copy, Default)]
pub(super) struct Digest(u64);

impl Digest {
    #[inline]
    pub fn add(&mut self, account: &Account) {
        let ([a, b, c], bank) = (account.currency.0, u64::from(account.bank.0));
        for word in [
            account.id.0,
            (bank << 32) | u64::from(u32::from_le_bytes([a, b, c, 0])),
            account.overdraft_limit,
        ] {
            self.0 = (self.0 ^ word)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(32);
        }
    }

    pub fn put(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0.to_le_bytes());
    }

    /// It is there to be compared with other replicas'. If it differs from the account tables, it
    /// is they that are right.
    pub fn skip(bytes: &mut &[u8]) -> Option<()> {
        take_array::<8>(bytes).map(drop)
    }
}

/// Accounts are named by their place in the snapshot, and the deadline by how much later it is than
/// the last in the same queue.
pub(super) fn put_hold(out: &mut Vec<u8>, hold: &Hold, previous: ExpiryKey) {
    out.extend_from_slice(&hold.id.0.to_be_bytes());
    varint::put(out, hold.debit.into());
    varint::put(out, hold.credit.into());
    varint::put(out, hold.amount);
    varint::put(out, hold.sender.number());
    varint::put(
        out,
        hold.turn.deadline.0 - deadline_before(hold.turn.queue, previous).0,
    );
    varint::put(out, hold.turn.position.0);
}

/// `bank_of` gives the owner of the account in a slot.
pub(super) fn take_hold(
    bytes: &mut &[u8],
    previous: ExpiryKey,
    bank_of: impl Fn(Slot) -> BankId,
) -> Option<Hold> {
    let id = take_transfer_id(bytes)?;
    let debit = take_u32(bytes)?;
    let credit = take_u32(bytes)?;
    let amount = varint::take(bytes)?;
    let sender = Caller::from_number(varint::take(bytes)?)?;
    let queue = QueueId::of(sender, bank_of(debit));
    let deadline = Timestamp(
        deadline_before(queue, previous)
            .0
            .checked_add(varint::take(bytes)?)?,
    );
    let position = Position(varint::take(bytes)?);
    Some(Hold {
        sender,
        id,
        debit,
        credit,
        amount,
        turn: ExpiryKey {
            queue,
            deadline,
            position,
        },
    })
}

fn deadline_before(queue: QueueId, previous: ExpiryKey) -> Timestamp {
    if previous.queue == queue {
        previous.deadline
    } else {
        Timestamp(0)
    }
}

/// A count, and then each setting as it would be logged.
pub(super) fn put_limits(out: &mut Vec<u8>, limits: &Limits) {
    varint::put(out, limits.settings().len() as u64);
    limits.settings().for_each(|setting| setting.encode(out));
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Position, Timestamp};

    use crate::{Account, AccountId, BankId, Caller, Currency, Ledger, Operation};

    #[test]
    fn a_snapshot_differs_if_terms_that_it_leaves_out_go_wrong_in_memory() {
        let snapshot = |spoil: fn(&mut Account)| {
            let account = |id| Account {
                id: AccountId(id),
                bank: BankId(1),
                currency: Currency(*b"GBP"),
                overdraft_limit: 0,
            };
            let (mut ledger, mut bytes) = (Ledger::new(1), Vec::new());
            let opening = [1, 2].map(account).map(Operation::Account);
            ledger.apply(
                Caller::Operator,
                Timestamp(0),
                Position(1),
                &opening,
                &[false; 2],
                &mut Vec::new(),
            );
            spoil(&mut ledger.accounts.records[0].account);
            let scan = ledger.begin_scan(2);
            assert!(ledger.scan(scan, &mut bytes, usize::MAX));
            bytes
        };
        let spoils: [fn(&mut Account); 4] = [
            |it| it.id.0 ^= 4,
            |it| it.bank.0 ^= 1 << 31,
            |it| it.currency.0[2] ^= 1,
            |it| it.overdraft_limit ^= 1 << 62,
        ];
        assert!(
            spoils
                .into_iter()
                .all(|spoil| snapshot(spoil) != snapshot(|_| {}))
        );
    }
}
