//! Each bank's status, and its position in each currency: what it has sent, received and holds in
//! the open settlement cycle.
//!
//! Every account's record has the slot of its bank's position, so a payment updates two positions
//! without a search. Closing a cycle hands their totals over as a [`Cycle`] and resets them. The
//! ledger keeps nothing of a closed cycle: the state machine stores it with the log's history.
//!
//! Slots are given in order of first use, which a snapshot does not preserve. No result may depend
//! on them.

use std::collections::BTreeMap;

use mendlog_base::hash_table::{Hasher, Index, Pages, Slot};
use mendlog_base::{Position, Timestamp, varint};

use crate::codec::{take_array, take_u32};
use crate::{BankId, BankStatus, Currency};

/// No sum can reach this, since a log has fewer than 2^47 entries of less than 2^63 each. Decoding
/// checks it, so that arithmetic on sums cannot overflow.
const MAX_SUM: u128 = 1 << 110;
/// The same for counts.
const MAX_COUNT: u64 = 1 << 47;

/// What one bank has paid to other banks, and been paid by them, in one currency and one cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Totals {
    /// The bank.
    pub bank: BankId,
    /// The currency.
    pub currency: Currency,
    /// The sum of its payments to other banks.
    pub sent: u128,
    /// The sum of other banks' payments to it.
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

    /// What was received, less what was sent.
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
        for sum in [self.sent, self.received] {
            varint::put(out, sum as u64);
            varint::put(out, (sum >> 64) as u64);
        }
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

fn take_sum(bytes: &mut &[u8]) -> Option<u128> {
    let low = u128::from(varint::take(bytes)?);
    let high = u128::from(varint::take(bytes)?);
    Some(high << 64 | low).filter(|&sum| sum < MAX_SUM)
}

/// Takes a number that counts entries of the log.
pub(crate) fn take_count(bytes: &mut &[u8]) -> Option<u64> {
    varint::take(bytes).filter(|&count| count < MAX_COUNT)
}

/// A bank's position in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BankPosition {
    /// So far in the open cycle.
    pub totals: Totals,
    /// The open holds from its accounts to other banks'.
    pub held: u128,
    /// The most that its net debit, with its holds, may be raised to.
    pub cap: Option<u64>,
}

impl BankPosition {
    /// Whether paying or holding `amount` more would take the bank past its cap.
    #[inline]
    pub(crate) fn would_pass_cap(&self, amount: u64) -> bool {
        self.cap.is_some_and(|cap| {
            let net_debit = self.held.cast_signed() - self.totals.net();
            net_debit + i128::from(amount) > i128::from(cap)
        })
    }
}

/// A bank's status and its positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankState {
    /// The bank.
    pub bank: BankId,
    /// Whether it may pay and be paid.
    pub status: BankStatus,
    /// How many accounts it has opened for itself.
    pub own_accounts: u64,
    /// One for each currency in which it has an account or a cap, in order.
    pub positions: Vec<BankPosition>,
}

/// Where a settlement cycle begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CycleStart {
    /// Cycles are numbered from 1.
    pub number: u64,
    /// The position of its first entry.
    pub position: Position,
    /// When the previous cycle was closed, or 0.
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
    /// Its number, and where it began.
    pub start: CycleStart,
    /// The position of the entry that closed it.
    pub last: Position,
    /// The time of that entry.
    pub closed_at: Timestamp,
    /// By bank and then currency, leaving out those with nothing sent or received.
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

/// What is kept for a bank as a whole.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    pub status: BankStatus,
    pub own_accounts: u64,
}

/// A position, with what else a payment must know of its bank.
pub(crate) struct Row {
    pub position: BankPosition,
    /// A copy of the bank's status, which saves each payment two searches.
    pub is_suspended: bool,
    pub has_account: bool,
}

/// What one accepted transfer does to the positions of two different banks.
#[derive(Clone, Copy)]
pub(crate) struct Flow {
    pub from: Slot,
    pub to: Slot,
    pub moved: u64,
    pub reserved: u64,
    pub released: u64,
}

/// All banks' standings and positions.
pub(crate) struct Banks {
    pub rows: Vec<Row>,
    /// A hash index of the rows, used whenever an account is opened or loaded.
    index: Index,
    hasher: Hasher<1>,
    ordered: BTreeMap<(BankId, Currency), Slot>,
    /// Only those that differ from the default.
    pub standings: BTreeMap<BankId, Standing>,
    pub cycle: CycleStart,
    /// The cycles that have been closed, and that the state machine has yet to take.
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
            closed: Vec::new(),
        }
    }

    /// Returns the row in a slot.
    #[inline]
    pub fn row(&self, slot: Slot) -> &Row {
        &self.rows[slot as usize]
    }

    /// Returns the slot of a position, which is added if it is new.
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
                cap: None,
            },
            is_suspended: self.standing(bank).status != BankStatus::Active,
            has_account: false,
        });
        self.index.insert(tag, slot);
        self.ordered.insert((bank, currency), slot);
        slot
    }

    /// Returns a position to change, which is added if it is new.
    pub fn position_mut(&mut self, bank: BankId, currency: Currency) -> &mut BankPosition {
        let slot = self.slot_of(bank, currency);
        &mut self.rows[slot as usize].position
    }

    /// Whether a bank has an account in a currency.
    pub fn has_account(&self, bank: BankId, currency: Currency) -> bool {
        let slot = self.ordered.get(&(bank, currency));
        slot.is_some_and(|&slot| self.row(slot).has_account)
    }

    /// Iterates over all positions, by bank and then currency.
    pub fn positions(&self) -> impl Iterator<Item = &BankPosition> {
        self.ordered.values().map(|&slot| &self.row(slot).position)
    }

    /// Returns what is kept for a bank as a whole.
    pub fn standing(&self, bank: BankId) -> Standing {
        self.standings.get(&bank).copied().unwrap_or_default()
    }

    /// Replaces what is kept for a bank as a whole.
    pub fn set_standing(&mut self, bank: BankId, standing: Standing) {
        if standing == Standing::default() {
            self.standings.remove(&bank);
        } else {
            self.standings.insert(bank, standing);
        }
        for (_, &slot) in self.ordered.range(keys_of(bank)) {
            self.rows[slot as usize].is_suspended = standing.status != BankStatus::Active;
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
            positions: positions.collect(),
        }
    }

    /// Returns the state of every bank that has an account or a cap, or is not active.
    pub fn states(&self) -> Vec<BankState> {
        let with_rows = self.ordered.keys().map(|&(bank, _)| bank);
        let mut banks: Vec<_> = with_rows.chain(self.standings.keys().copied()).collect();
        banks.sort_unstable();
        banks.dedup();
        let states = banks.into_iter().map(|bank| self.state(bank));
        states
            .filter(|state| !state.positions.is_empty() || state.status != BankStatus::Active)
            .collect()
    }

    /// Adds an accepted transfer to the two positions.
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

    /// Closes the open cycle at the entry with this position and time, and begins the next.
    pub fn close_cycle(&mut self, last: Position, closed_at: Timestamp) {
        let mut totals = Vec::new();
        for (&(bank, currency), &slot) in &self.ordered {
            let open = &mut self.rows[slot as usize].position.totals;
            if !open.is_zero() {
                totals.push(std::mem::replace(open, Totals::zero(bank, currency)));
            }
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

fn keys_of(bank: BankId) -> std::ops::RangeInclusive<(BankId, Currency)> {
    (bank, Currency([0; 3]))..=(bank, Currency([u8::MAX; 3]))
}
