//! Loads a ledger from account tables and a snapshot.
//!
//! The loader checks every invariant that `rules.rs` relies on. For example, an account may exceed
//! its overdraft limit only if the operator has amended it or loaded transfers, and each account's held amount
//! must be the sum of its holds. So it is safe to apply entries to any ledger that loads
//! successfully.

use std::sync::Arc;

use mendlog_base::Position;
use mendlog_base::hash_table::Slot;

use super::records::{Counts, Digest, take_balances, take_hold, take_window};
use super::scheme::SchemeReader;
use super::stored_hold::StoredHold;
use crate::accounts::Balances;
use crate::chunks::{BadSnapshot, ChunkBuffer, require};
use crate::codec::take_u32;
use crate::expiry::ExpiryKey;
use crate::holds::Hold;
use crate::restores::Fork;
use crate::{Account, BankId, Caller, Ledger, Limit, MAX_AMOUNT, PackedLink, SetLimit, TransferId};

/// How many accounts are added to the index together, so that their buckets can be prefetched.
const PREFETCH_COUNT: usize = 64;

const BEYOND_LIMIT: &str = "an account is beyond its overdraft limit";

/// Loads a ledger. Give it the pages from [`account_table_page`](super::account_table_page) first, and then the bytes
/// from [`Ledger::scan`], in chunks of any size.
pub struct SnapshotLoader {
    chunks: ChunkBuffer,
    reader: Reader,
}

impl SnapshotLoader {
    /// Starts loading. `seed` is as for [`Ledger::new`].
    pub fn new(seed: u64) -> Self {
        Self::with(Ledger::new(seed), Tally::default(), None)
    }

    /// Starts parsing. Each account and hold is read and dropped, so the result shows only whether
    /// the bytes can be read.
    pub fn parsing_only() -> Self {
        let mut loader = Self::new(0);
        loader.reader.keeps_records = false;
        loader
    }

    /// Goes on with a ledger that has its accounts and holds.
    pub(super) fn after_holds(ledger: Ledger, tally: Tally) -> Self {
        let none = Counts {
            accounts: 0,
            tabled_accounts: 0,
            holds: 0,
        };
        Self::with(ledger, tally, Some(none))
    }

    /// Like [`Self::after_holds`], for a ledger whose accounts and holds are not loaded. The result
    /// shows only whether the bytes can be read.
    pub(super) fn without_accounts(count: u32) -> Self {
        let mut loader = Self::after_holds(Ledger::new(0), Tally::default());
        loader.reader.scheme.unloaded_accounts = count;
        loader
    }

    fn with(ledger: Ledger, tally: Tally, left: Option<Counts>) -> Self {
        let reader = Reader {
            ledger,
            left,
            keeps_records: true,
            next_account: 0,
            last_newest: PackedLink::default(),
            waiting: Vec::new(),
            tally,
            last_hold: ExpiryKey::default(),
            scheme: SchemeReader::default(),
            settings_left: None,
            last_setting: None,
            forks_left: None,
        };
        Self {
            chunks: ChunkBuffer::default(),
            reader,
        }
    }

    /// Adds the accounts from the next page of an account table.
    pub fn load_account_page(&mut self, mut page: &[u8]) -> Result<(), BadSnapshot> {
        assert!(
            self.reader.left.is_none(),
            "account tables come before the snapshot"
        );
        while !page.is_empty() {
            let account = take_attributes(&mut page)?;
            self.reader
                .add(account, Balances::default(), page.is_empty())?;
        }
        Ok(())
    }

    /// Consumes the next chunk of the snapshot. An error in it may be reported only by a later
    /// call, and is then reported by every call after that.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), BadSnapshot> {
        self.chunks.push(bytes, |bytes| self.reader.read(bytes))
    }

    /// Returns the ledger, or an error if the snapshot was malformed or incomplete.
    pub fn finish(mut self) -> Result<Ledger, BadSnapshot> {
        self.chunks.finish(|bytes| self.reader.read(bytes))?;
        self.reader.finish()
    }
}

struct Reader {
    ledger: Ledger,
    /// How many records of each kind are still to be read. `None` until the header has been read.
    left: Option<Counts>,
    /// Whether accounts and holds are added to `ledger`.
    keeps_records: bool,
    next_account: Slot,
    last_newest: PackedLink,
    waiting: Vec<(Account, Balances)>,
    tally: Tally,
    last_hold: ExpiryKey,
    scheme: SchemeReader,
    /// How many limit settings are still to be read. `None` until their count has been read.
    settings_left: Option<u32>,
    last_setting: Option<(Option<BankId>, Limit)>,
    /// How many restores are still to be read. `None` until their count has been read.
    forks_left: Option<u32>,
}

impl Reader {
    #[inline]
    fn read(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        match &mut self.left {
            None => {
                let counts = Counts::take(bytes).ok_or(BadSnapshot::UNREADABLE)?;
                self.left = Some(counts);
                let fits = counts.tabled_accounts
                    == self.ledger.accounts.records.len() + self.scheme.unloaded_accounts
                    && counts.tabled_accounts <= counts.accounts;
                require(fits, "it does not begin where the account tables end")
            }
            Some(Counts {
                tabled_accounts: left @ 1..,
                accounts,
                ..
            }) => {
                (*left, *accounts) = (*left - 1, *accounts - 1);
                let last = *left == 0;
                self.read_tabled_account(bytes)?;
                if last {
                    Digest::skip(bytes).ok_or(BadSnapshot::UNREADABLE)
                } else {
                    Ok(())
                }
            }
            Some(Counts {
                accounts: left @ 1..,
                ..
            }) => {
                *left -= 1;
                let last = *left == 0;
                let account = take_attributes(bytes)?;
                let balances = self.read_balances(bytes, account)?;
                self.add(account, balances, last)
            }
            Some(Counts {
                holds: left @ 1.., ..
            }) => {
                *left -= 1;
                self.read_hold(bytes)
            }
            Some(_) if !self.scheme.is_done() => self.scheme.read(&mut self.ledger, bytes),
            Some(_) if self.settings_left == Some(0) => self.read_restores(bytes),
            Some(_) => self.read_limits(bytes),
        }
    }

    /// On the first call, reads the count of restores and whether the ledger is closed to writes.
    /// Each later call reads one restore.
    fn read_restores(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        let restores = Arc::make_mut(&mut self.ledger.restores);
        let Some(left) = &mut self.forks_left else {
            let count_and_flag = take_u32(bytes).ok_or(BadSnapshot::UNREADABLE)?;
            self.forks_left = Some(count_and_flag >> 1);
            restores.closed = count_and_flag & 1 == 1;
            return if count_and_flag > 1 {
                Ok(())
            } else {
                Err(BadSnapshot::TOO_LONG)
            };
        };
        *left = left.checked_sub(1).ok_or(BadSnapshot::TOO_LONG)?;
        let fork = Fork::take(bytes).ok_or(BadSnapshot::UNREADABLE)?;
        require(restores.add_row(fork), "the restores are out of order")
    }

    /// On the first call, reads the ID window and the count of limit settings. Each later call
    /// reads one setting.
    fn read_limits(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        let Some(left) = &mut self.settings_left else {
            self.ledger.window = take_window(bytes).ok_or(BadSnapshot::UNREADABLE)?;
            self.settings_left = Some(take_u32(bytes).ok_or(BadSnapshot::UNREADABLE)?);
            return Ok(());
        };
        *left = left.checked_sub(1).ok_or(BadSnapshot::TOO_LONG)?;
        let setting = SetLimit::take(bytes).ok_or(BadSnapshot::UNREADABLE)?;
        require(
            setting.flaw().is_none() && setting.value.is_some(),
            "a limit could never have been set",
        )?;
        let key = Some((setting.bank, setting.limit));
        require(
            std::mem::replace(&mut self.last_setting, key) < key,
            "the limits are out of order",
        )?;
        Arc::make_mut(&mut self.ledger.limits).set(setting);
        Ok(())
    }

    #[inline]
    fn read_tabled_account(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        if !self.keeps_records {
            let balances = take_balances(bytes, &mut self.last_newest);
            return balances.map(drop).ok_or(BadSnapshot::UNREADABLE);
        }
        let slot = self.next_account;
        let balances = self.read_balances(bytes, self.ledger.accounts.records[slot].account)?;
        self.ledger.accounts.records[slot].balances = balances;
        Ok(())
    }

    #[inline(always)]
    fn read_balances(
        &mut self,
        bytes: &mut &[u8],
        account: Account,
    ) -> Result<Balances, BadSnapshot> {
        let balances =
            take_balances(bytes, &mut self.last_newest).ok_or(BadSnapshot::UNREADABLE)?;
        if self.keeps_records {
            self.tally
                .add_account(self.next_account, &account, &balances)?;
        }
        self.next_account += 1;
        Ok(balances)
    }

    /// Queues an account for insertion into the ledger. The queued accounts are inserted once there
    /// are [`PREFETCH_COUNT`] of them, or when `last` says that this account ends its page or the
    /// snapshot's list of accounts.
    #[inline]
    fn add(&mut self, account: Account, balances: Balances, last: bool) -> Result<(), BadSnapshot> {
        if !self.keeps_records {
            self.scheme.unloaded_accounts += 1;
            return Ok(());
        }
        self.waiting.push((account, balances));
        if last || self.waiting.len() == PREFETCH_COUNT {
            self.add_waiting()
        } else {
            Ok(())
        }
    }

    fn add_waiting(&mut self) -> Result<(), BadSnapshot> {
        let ledger = &mut self.ledger;
        let ids = self.waiting.iter().map(|(account, _)| account.id);
        ledger.accounts.index.prefetch(ids);
        let all_new = self
            .waiting
            .drain(..)
            .all(|(account, balances)| ledger.add_account(account, balances));
        require(all_new, "two accounts have one ID")
    }

    fn read_hold(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        let records = &self.ledger.accounts.records;
        // A hold on an account that does not exist is refused below.
        let bank_of = |slot| match slot < records.len() {
            true => records[slot].account.bank,
            false => BankId(0),
        };
        let hold = take_hold(bytes, self.last_hold, bank_of).ok_or(BadSnapshot::UNREADABLE)?;
        if !self.keeps_records {
            return Ok(());
        }
        let key = add_hold(&mut self.ledger, &mut self.tally, hold)?;
        let last = std::mem::replace(&mut self.last_hold, key);
        require(key > last, "the holds are out of order")
    }

    fn finish(mut self) -> Result<Ledger, BadSnapshot> {
        if self.settings_left != Some(0) || self.forks_left > Some(0) {
            return Err(BadSnapshot::TOO_SHORT);
        }
        require(
            self.tally.unexplained == 0,
            "what an account holds is not the sum of its holds",
        )?;
        let records = &self.ledger.accounts.records;
        let mut overdrawn = self.tally.overdrawn.iter();
        require(
            self.ledger.loading.count() > 0 || overdrawn.all(|&slot| records[slot].is_amended),
            BEYOND_LIMIT,
        )?;
        SchemeReader::check_positions(&self.ledger)?;
        self.ledger.applied = self.tally.newest;
        Ok(self.ledger)
    }
}

/// What some accounts say that can only be checked against the rest of the snapshot.
#[derive(Default)]
pub(super) struct Tally {
    /// The position of their newest transfer.
    newest: Position,
    /// Their held amounts less the holds so far, each times a factor that depends on its account.
    unexplained: u128,
    /// Those that are beyond the limit that they were opened with. Each needs an amendment.
    overdrawn: Vec<Slot>,
}

impl Tally {
    /// Checks an account, as far as that can be done alone.
    #[inline(always)]
    pub fn add_account(
        &mut self,
        slot: Slot,
        account: &Account,
        balances: &Balances,
    ) -> Result<(), BadSnapshot> {
        let overdraft = i128::from(balances.held) - i128::from(balances.balance);
        require(overdraft <= i128::from(MAX_AMOUNT), BEYOND_LIMIT)?;
        if overdraft > i128::from(account.overdraft_limit) {
            self.overdrawn.push(slot);
        }
        let newest = balances.newest.position();
        self.newest = self.newest.max(newest);
        self.unexplained = self.unexplained.wrapping_add(weigh(slot, balances.held));
        require(
            balances.count <= newest.0,
            "an account's count of transfers does not fit its newest one",
        )
    }

    /// Adds the tally of other accounts.
    pub fn merge(&mut self, mut other: Self) {
        self.newest = self.newest.max(other.newest);
        self.unexplained = self.unexplained.wrapping_add(other.unexplained);
        self.overdrawn.append(&mut other.overdrawn);
    }
}

/// An amount times a hash of its account, so that errors on different accounts do not cancel.
#[inline(always)]
fn weigh(slot: Slot, amount: u64) -> u128 {
    let mixed = (u64::from(slot) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let factor = (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    u128::from(factor) * u128::from(amount)
}

/// Checks a hold, and opens it in a ledger that has all its accounts.
#[inline]
pub(super) fn add_hold(
    ledger: &mut Ledger,
    tally: &mut Tally,
    hold: StoredHold,
) -> Result<ExpiryKey, BadSnapshot> {
    let records = &ledger.accounts.records;
    let currency = |slot| (slot < records.len()).then(|| records[slot].account.currency);
    let between_accounts = hold.debit != hold.credit
        && currency(hold.debit).is_some_and(|it| Some(it) == currency(hold.credit));
    let well_formed = hold.id != TransferId::NIL && (1..=MAX_AMOUNT).contains(&hold.amount);
    let logged = (1..=tally.newest.0).contains(&hold.position.0);
    require(
        between_accounts && well_formed && logged,
        "a hold could never have been opened",
    )?;
    let sender = hold.placement.sender();
    let payer = records[hold.debit].account.bank;
    let payee = records[hold.credit].account.bank;
    require(
        [Caller::Bank(payer), Caller::Operator].contains(&sender),
        "a hold was placed by another bank",
    )?;
    let ambiguous = ledger
        .hold_between(hold.id, hold.debit, hold.credit)
        .is_some();
    require(
        ledger.holds.get(sender, hold.id).is_none() && !ambiguous,
        "two holds have one ID",
    )?;

    tally.unexplained = tally
        .unexplained
        .wrapping_sub(weigh(hold.debit, hold.amount));
    if let Some((row, _)) = ledger.rows_between(hold.debit, hold.credit) {
        ledger.banks.rows[row as usize].position.held += u128::from(hold.amount);
    }
    let expiry_key = hold.expiry_key(payer);
    ledger.holds.open(Hold {
        payee,
        is_firm: hold.placement.is_firm(),
        id: hold.id,
        debit: hold.debit,
        credit: hold.credit,
        amount: hold.amount,
        expiry_key,
    });
    Ok(expiry_key)
}

#[inline]
pub(super) fn take_attributes(bytes: &mut &[u8]) -> Result<Account, BadSnapshot> {
    let account = Account::take(bytes).ok_or(BadSnapshot::UNREADABLE)?;
    require(
        account.flaw().is_none(),
        "an account could never have been opened",
    )?;
    Ok(account)
}
