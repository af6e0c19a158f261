//! Each bank's status, and its settlement position in each currency: what it has sent, received and
//! put on hold in the open settlement cycle. (This is the financial sense of "position", not a
//! position in the log.)
//!
//! Every account's record has the slot of its bank's position, so a payment updates two positions
//! without a search. Closing a cycle copies every position's totals into a [`Cycle`] and resets the
//! totals. The ledger keeps only a closed cycle's [debts](Debt): the state machine stores the
//! cycle with the log's history.
//!
//! Slots are assigned in order of first use, which a snapshot does not preserve. So no result may
//! depend on a slot's number.

mod debts;

use std::collections::BTreeMap;

use mendlog_base::hash_table::{Hasher, Index, Pages, Slot};
use mendlog_base::{Position, Timestamp, varint};

pub use self::debts::Debt;
use self::debts::Debts;
use crate::codec::{take_array, take_u32};
use crate::{AccountRange, BankId, BankStatus, Currency, Settlement};

/// An upper bound on any sum of amounts, since a log has fewer than 2^47 entries and each amount is
/// less than 2^63. Decoding rejects larger sums, so that later arithmetic cannot overflow.
const MAX_SUM: u128 = 1 << 110;
/// An upper bound on any count of payments, since a log has fewer than 2^47 entries. Decoding
/// rejects larger counts, so that later increments cannot overflow.
const MAX_COUNT: u64 = 1 << 47;

/// What one bank has paid to other banks, and been paid by them, in one currency and one cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Totals {
    /// The bank.
    pub bank: BankId,
    /// The currency.
    pub currency: Currency,
    /// The sum of the bank's payments to other banks.
    pub sent: u128,
    /// The sum of other banks' payments to this bank.
    pub received: u128,
    /// How many payments make up `sent`.
    pub sent_count: u64,
    /// How many payments make up `received`.
    pub received_count: u64,
}

impl Totals {
    /// The totals of a bank that has not paid or been paid.
    pub fn zero(bank: BankId, currency: Currency) -> Self {
        Self {
            bank,
            currency,
            sent: 0,
            received: 0,
            sent_count: 0,
            received_count: 0,
        }
    }

    /// Returns the bank's net position: the amount received minus the amount sent.
    #[inline]
    pub fn net(&self) -> i128 {
        self.received.cast_signed() - self.sent.cast_signed()
    }

    pub(crate) fn is_zero(&self) -> bool {
        *self == Self::zero(self.bank, self.currency)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.bank.0.into());
        out.extend_from_slice(&self.currency.0);
        put_sum(out, self.sent);
        put_sum(out, self.received);
        varint::put(out, self.sent_count);
        varint::put(out, self.received_count);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            bank: BankId(take_u32(bytes)?),
            currency: Currency(take_array(bytes)?),
            sent: take_sum(bytes)?,
            received: take_sum(bytes)?,
            sent_count: take_count(bytes)?,
            received_count: take_count(bytes)?,
        })
    }
}

/// Appends a sum of amounts, as two varints.
fn put_sum(out: &mut Vec<u8>, sum: u128) {
    varint::put(out, sum as u64);
    varint::put(out, (sum >> 64) as u64);
}

/// Decodes what [`put_sum`] wrote. Returns `None` unless it is below [`MAX_SUM`].
fn take_sum(bytes: &mut &[u8]) -> Option<u128> {
    let low = u128::from(varint::take(bytes)?);
    let high = u128::from(varint::take(bytes)?);
    Some(high << 64 | low).filter(|&sum| sum < MAX_SUM)
}

/// Decodes a count of log entries from the front of `bytes`. Returns `None` unless it is below
/// [`MAX_COUNT`].
pub(crate) fn take_count(bytes: &mut &[u8]) -> Option<u64> {
    varint::take(bytes).filter(|&count| count < MAX_COUNT)
}

/// A bank's settlement position in one currency: what it has paid, received and put on hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BankPosition {
    /// The bank's payments to and from other banks so far in the open settlement cycle.
    pub totals: Totals,
    /// The total amount of the open holds from this bank's accounts to other banks' accounts.
    pub held: u128,
    /// The sum of the bank's [`Debt`]s.
    pub unsettled: u128,
    /// The bank's net debit cap, if it has one. A payment or hold is refused if it would make
    /// `totals.sent - totals.received + held + unsettled` exceed the cap. From level 3, a hold is
    /// also refused if it would make `held + unsettled` alone exceed the cap.
    pub cap: Option<u64>,
}

impl BankPosition {
    /// How much more the bank may pay to other banks, if it has a cap.
    pub fn headroom(&self) -> Option<i128> {
        Some((i128::from(self.cap?) + self.totals.net() - self.committed().cast_signed()).max(0))
    }

    /// The part of the cap that stays in use when the cycle closes, whatever the bank has received.
    #[inline]
    fn committed(&self) -> u128 {
        self.held + self.unsettled
    }

    /// Whether a further payment or hold of `amount` would make the bank exceed its net debit cap.
    #[inline]
    pub(crate) fn would_pass_cap(&self, amount: u64) -> bool {
        self.cap.is_some_and(|cap| {
            let net_debit = self.committed().cast_signed() - self.totals.net();
            net_debit + i128::from(amount) > i128::from(cap)
        })
    }

    /// Whether a further hold of `amount` would make the bank exceed its net debit cap in the next
    /// cycle, which begins with the bank's open holds and debts, and with nothing received.
    #[inline]
    pub(crate) fn would_pass_next_cap(&self, amount: u64) -> bool {
        self.cap
            .is_some_and(|cap| self.committed() + u128::from(amount) > u128::from(cap))
    }
}

/// What a bank has chosen to take from other banks. Returns are always taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receiving {
    /// Whether it refuses immediate transfers, and holds that are not firm.
    pub firm_only: bool,
    /// Whether it refuses all immediate transfers and holds.
    pub signed_off: bool,
}

/// A bank's status, and its settlement position in each currency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankState {
    /// The bank.
    pub bank: BankId,
    /// Whether the bank may pay and be paid.
    pub status: BankStatus,
    /// How many accounts the bank has opened itself. Accounts that the operator opened for the bank
    /// are not counted.
    pub own_accounts: u64,
    /// The numbers with which the bank may open accounts itself, from level 3.
    pub account_range: Option<AccountRange>,
    /// What the bank takes from other banks.
    pub receiving: Receiving,
    /// One settlement position for each currency in which the bank has an account or a net debit
    /// cap, sorted by currency.
    pub positions: Vec<BankPosition>,
    /// What the bank owes from closed cycles, sorted by cycle and then currency.
    pub debts: Vec<Debt>,
}

/// Where a settlement cycle begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CycleStart {
    /// The cycle's number. Cycles are numbered from 1.
    pub number: u64,
    /// The log position of the cycle's first entry.
    pub position: Position,
    /// When the previous cycle was closed, or 0 for the first cycle.
    pub time: Timestamp,
}

impl CycleStart {
    /// The start of the first cycle.
    pub const FIRST: Self = Self {
        number: 1,
        position: Position(1),
        time: Timestamp(0),
    };

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.number);
        varint::put(out, self.position.0);
        varint::put(out, self.time.0);
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            number: take_count(bytes).filter(|&number| number > 0)?,
            position: Position(varint::take(bytes)?),
            time: Timestamp(varint::take(bytes)?),
        })
    }
}

/// A settlement cycle that has been closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cycle {
    /// The cycle's number, and where it began.
    pub start: CycleStart,
    /// The log position of the entry that closed the cycle.
    pub last: Position,
    /// The time of the entry that closed the cycle.
    pub closed_at: Timestamp,
    /// Each bank's totals, sorted by bank and then currency. Totals with nothing sent or received
    /// are left out.
    pub totals: Vec<Totals>,
}

impl Cycle {
    /// Appends the cycle's encoding to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.start.encode(out);
        varint::put(out, self.last.0);
        varint::put(out, self.closed_at.0);
        self.totals.iter().for_each(|totals| totals.encode(out));
    }

    /// Decodes exactly one cycle.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let mut cycle = Self {
            start: CycleStart::take(bytes)?,
            last: Position(varint::take(bytes)?),
            closed_at: Timestamp(varint::take(bytes)?),
            totals: Vec::new(),
        };
        while !bytes.is_empty() {
            cycle.totals.push(Totals::take(bytes)?);
        }
        Some(cycle)
    }
}

/// The part of a bank's state that does not depend on the currency: its status, how many accounts
/// it has opened itself, and the numbers that it may give them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct BankStanding {
    pub status: BankStatus,
    pub own_accounts: u64,
    pub account_range: Option<AccountRange>,
    pub receiving: Receiving,
}

/// A bank's settlement position in one currency, with the other facts about the bank that a payment
/// is checked against.
#[repr(align(64))]
pub(crate) struct Row {
    pub position: BankPosition,
    /// Whether the bank is suspended. This is copied from the bank's [`BankStanding`], so that a
    /// payment need not look up the standings of its two banks.
    pub is_suspended: bool,
    /// Likewise copied.
    pub receiving: Receiving,
    pub has_account: bool,
}

/// What one accepted transfer between two different banks does to their settlement positions.
#[derive(Clone, Copy)]
pub(crate) struct Flow {
    pub from: Slot,
    pub to: Slot,
    pub moved: u64,
    pub reserved: u64,
    pub released: u64,
}

/// Every bank's [`BankStanding`] and settlement positions, and the open settlement cycle.
pub(crate) struct Banks {
    pub rows: Vec<Row>,
    /// A hash index of the rows, used whenever an account is opened or loaded.
    index: Index,
    hasher: Hasher<1>,
    ordered: BTreeMap<(BankId, Currency), Slot>,
    /// Each bank's [`BankStanding`]. A bank that is active, has opened no accounts itself and has no
    /// range of account numbers is omitted.
    pub standings: BTreeMap<BankId, BankStanding>,
    pub cycle: CycleStart,
    pub debts: Debts,
    /// Closed settlement cycles that the state machine has not yet collected for storage.
    pub closed: Vec<Cycle>,
}

impl Banks {
    /// Creates an empty table. `seed` keys its hash function.
    pub fn new(seed: u64) -> Self {
        Self {
            rows: Vec::new(),
            index: Index::new(Pages::Small),
            hasher: Hasher::new(seed),
            ordered: BTreeMap::new(),
            standings: BTreeMap::new(),
            cycle: CycleStart::FIRST,
            debts: Debts::default(),
            closed: Vec::new(),
        }
    }

    /// Returns the row in a slot.
    #[inline]
    pub fn row(&self, slot: Slot) -> &Row {
        &self.rows[slot as usize]
    }

    /// Returns the slot of a bank's settlement position in a currency, adding the position if it is
    /// new.
    #[inline]
    pub fn slot_of(&mut self, bank: BankId, currency: Currency) -> Slot {
        let [a, b, c] = currency.0;
        let word = u64::from(bank.0) << 32 | u64::from(u32::from_le_bytes([a, b, c, 0]));
        let tag = self.hasher.tag([word]);
        let is_wanted = |slot: Slot| {
            let totals = &self.rows[slot as usize].position.totals;
            totals.bank == bank && totals.currency == currency
        };
        if let Some(slot) = self.index.find(tag, is_wanted) {
            return slot;
        }
        let slot = self.rows.len() as Slot;
        self.rows.push(Row {
            position: BankPosition {
                totals: Totals::zero(bank, currency),
                held: 0,
                unsettled: 0,
                cap: None,
            },
            is_suspended: self.standing(bank).status != BankStatus::Active,
            receiving: self.standing(bank).receiving,
            has_account: false,
        });
        self.index.insert(tag, slot);
        self.ordered.insert((bank, currency), slot);
        slot
    }

    /// Returns a mutable reference to a bank's settlement position in a currency, adding the
    /// position if it is new.
    pub fn position_mut(&mut self, bank: BankId, currency: Currency) -> &mut BankPosition {
        let slot = self.slot_of(bank, currency);
        &mut self.rows[slot as usize].position
    }

    /// Whether the bank has any account in this currency, even a closed one.
    pub fn has_account(&self, bank: BankId, currency: Currency) -> bool {
        let slot = self.ordered.get(&(bank, currency));
        slot.is_some_and(|&slot| self.row(slot).has_account)
    }

    /// Iterates over all positions, by bank and then currency.
    pub fn positions(&self) -> impl Iterator<Item = &BankPosition> {
        self.ordered.values().map(|&slot| &self.row(slot).position)
    }

    /// Returns a bank's status, and how many accounts the bank has opened itself.
    pub fn standing(&self, bank: BankId) -> BankStanding {
        self.standings.get(&bank).copied().unwrap_or_default()
    }

    /// Sets a bank's [`BankStanding`], and updates the copies in each of the bank's rows.
    pub fn set_standing(&mut self, bank: BankId, standing: BankStanding) {
        if standing == BankStanding::default() {
            self.standings.remove(&bank);
        } else {
            self.standings.insert(bank, standing);
        }
        for (_, &slot) in self.ordered.range(keys_of(bank)) {
            self.rows[slot as usize].is_suspended = standing.status != BankStatus::Active;
            self.rows[slot as usize].receiving = standing.receiving;
        }
    }

    /// Returns a bank's status and positions.
    pub fn state(&self, bank: BankId) -> BankState {
        let standing = self.standing(bank);
        let rows = self.ordered.range(keys_of(bank));
        let positions = rows
            .map(|(_, &slot)| self.row(slot))
            .filter(|row| row.has_account || row.position.cap.is_some())
            .map(|row| row.position);
        BankState {
            bank,
            status: standing.status,
            own_accounts: standing.own_accounts,
            account_range: standing.account_range,
            receiving: standing.receiving,
            positions: positions.collect(),
            debts: self.debts.of(bank),
        }
    }

    /// Returns the state of every bank that has an account, a cap or a range of account numbers, or
    /// is not active.
    pub fn states(&self) -> Vec<BankState> {
        let with_rows = self.ordered.keys().map(|&(bank, _)| bank);
        let mut banks: Vec<_> = with_rows.chain(self.standings.keys().copied()).collect();
        banks.sort_unstable();
        banks.dedup();
        let states = banks.into_iter().map(|bank| self.state(bank));
        states
            .filter(|state| {
                !state.positions.is_empty()
                    || state.account_range.is_some()
                    || state.receiving != Receiving::default()
                    || state.status != BankStatus::Active
            })
            .collect()
    }

    /// Adds an accepted transfer to the settlement positions of the paying and the receiving bank.
    /// Only a transfer that moves money is counted as a payment.
    #[inline]
    pub fn add(&mut self, flow: Flow) {
        let count = u64::from(flow.moved > 0);
        let payer = &mut self.rows[flow.from as usize].position;
        payer.held += u128::from(flow.reserved);
        payer.held -= u128::from(flow.released);
        payer.totals.sent += u128::from(flow.moved);
        payer.totals.sent_count += count;
        let payee = &mut self.rows[flow.to as usize].position;
        payee.totals.received += u128::from(flow.moved);
        payee.totals.received_count += count;
    }

    /// Reverses [`Self::add`].
    pub fn undo(&mut self, flow: Flow) {
        let count = u64::from(flow.moved > 0);
        let payer = &mut self.rows[flow.from as usize].position;
        payer.held += u128::from(flow.released);
        payer.held -= u128::from(flow.reserved);
        payer.totals.sent -= u128::from(flow.moved);
        payer.totals.sent_count -= count;
        let payee = &mut self.rows[flow.to as usize].position;
        payee.totals.received -= u128::from(flow.moved);
        payee.totals.received_count -= count;
    }

    /// Counts a debt against its bank's cap.
    pub fn add_debt(&mut self, debt: Debt) {
        self.position_mut(debt.bank, debt.currency).unsettled += debt.amount;
        self.debts.add(debt);
    }

    /// Frees the cap that the debts of `settlement` use. Returns whether there were any.
    pub fn settle(&mut self, settlement: Settlement) -> bool {
        let settled = self.debts.settle(settlement);
        for debt in &settled {
            self.position_mut(debt.bank, debt.currency).unsettled -= debt.amount;
        }
        !settled.is_empty()
    }

    /// Closes the open cycle at the entry with this position and time, and begins the next. With
    /// `keeps_debts`, each net debit goes on counting against its bank's cap.
    pub fn close_cycle(&mut self, last: Position, closed_at: Timestamp, keeps_debts: bool) {
        let mut totals = Vec::new();
        for (&(bank, currency), &slot) in &self.ordered {
            let open = &mut self.rows[slot as usize].position.totals;
            if !open.is_zero() {
                totals.push(std::mem::replace(open, Totals::zero(bank, currency)));
            }
        }
        for debtor in totals.iter().filter(|it| keeps_debts && it.net() < 0) {
            self.add_debt(Debt {
                cycle: self.cycle.number,
                bank: debtor.bank,
                currency: debtor.currency,
                amount: debtor.net().unsigned_abs(),
            });
        }
        self.closed.push(Cycle {
            start: self.cycle,
            last,
            closed_at,
            totals,
        });
        self.cycle = CycleStart {
            number: self.cycle.number + 1,
            position: last + 1,
            time: closed_at,
        };
    }
}

/// The keys of all of a bank's currencies.
fn keys_of(bank: BankId) -> std::ops::RangeInclusive<(BankId, Currency)> {
    (bank, Currency([0; 3]))..=(bank, Currency([u8::MAX; 3]))
}
