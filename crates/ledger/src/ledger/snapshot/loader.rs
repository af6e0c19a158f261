//! Loads a ledger from account tables and a snapshot.
//!
//! The loader checks every invariant that `rules.rs` relies on. For example, an account may exceed
//! its overdraft limit only if the operator has amended the account, and each account's held amount
//! must be the sum of its holds. So it is safe to apply entries to any ledger that loads
//! successfully.

use std::sync::Arc;

use mendlog_base::hash_table::Slot;

use super::records::{Counts, Digest, take_balances, take_hold, take_window};
use super::scheme::SchemeReader;
use crate::accounts::Balances;
use crate::chunks::{BadSnapshot, ChunkBuffer, require};
use crate::codec::take_u32;
use crate::expiry::ExpiryKey;
use crate::restores::Fork;
use crate::{Account, BankId, Caller, Ledger, Limit, MAX_AMOUNT, PackedLink, SetLimit, TransferId};

/// How many accounts are added to the index together, so that their buckets can be prefetched.
const PREFETCH_COUNT: usize = 64;

const BEYOND_LIMIT: &str = "an account is beyond its overdraft limit";

/// Loads a ledger. Give it the pages from [`Ledger::account_table_page`] first, and then the bytes
/// from [`Ledger::scan`], in chunks of any size.
pub struct SnapshotLoader {
    chunks: ChunkBuffer,
    reader: Reader,
}

impl SnapshotLoader {
    /// Starts loading. `seed` is as for [`Ledger::new`].
    pub fn new(seed: u64) -> Self {
        let reader = Reader {
            ledger: Ledger::new(seed),
            left: None,
            next_account: 0,
            last_newest: PackedLink::default(),
            waiting: Vec::new(),
            held: Vec::new(),
            held_in_all: 0,
            last_hold: ExpiryKey::default(),
            overdrawn: Vec::new(),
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
    next_account: Slot,
    last_newest: PackedLink,
    waiting: Vec<(Account, Balances)>,
    /// Each account's held amount as the snapshot records it, if nonzero. The loader also
    /// recomputes the held amounts from the holds, and `finish` checks that the two agree.
    held: Vec<(Slot, u64)>,
    held_in_all: u128,
    last_hold: ExpiryKey,
    /// The accounts that are overdrawn beyond the limit that they were opened with. `finish` checks
    /// that the snapshot has an amendment for each of these accounts.
    overdrawn: Vec<Slot>,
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
                let fits = counts.tabled_accounts == self.ledger.accounts.records.len()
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
        if fork.incarnation == 0 {
            restores.limits.push((fork.parent, fork.position));
            return Ok(());
        }
        require(
            restores.limits.is_empty()
                && fork.position > restores.restored_at().unwrap_or_default(),
            "the restores are out of order",
        )?;
        restores.forks.push(fork);
        Ok(())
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
        let mut balances =
            take_balances(bytes, &mut self.last_newest).ok_or(BadSnapshot::UNREADABLE)?;
        let overdraft = i128::from(balances.held) - i128::from(balances.balance);
        require(overdraft <= i128::from(MAX_AMOUNT), BEYOND_LIMIT)?;
        if overdraft > i128::from(account.overdraft_limit) {
            self.overdrawn.push(self.next_account);
        }
        let newest = balances.newest.position();
        require(
            balances.count <= newest.0,
            "an account's count of transfers does not fit its newest one",
        )?;

        self.ledger.applied = self.ledger.applied.max(newest);
        if balances.held > 0 {
            self.held
                .push((self.next_account, std::mem::take(&mut balances.held)));
        }
        self.next_account += 1;
        Ok(balances)
    }

    /// Queues an account for insertion into the ledger. The queued accounts are inserted once there
    /// are [`PREFETCH_COUNT`] of them, or when `last` says that this account ends its page or the
    /// snapshot's list of accounts.
    #[inline]
    fn add(&mut self, account: Account, balances: Balances, last: bool) -> Result<(), BadSnapshot> {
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
        let Ledger {
            accounts,
            holds,
            applied,
            ..
        } = &self.ledger;
        let account =
            |slot| (slot < accounts.records.len()).then(|| accounts.records[slot].account);
        // A hold on an account that does not exist is refused below.
        let bank_of = |slot| account(slot).map_or(BankId(0), |account| account.bank);
        let hold = take_hold(bytes, self.last_hold, bank_of).ok_or(BadSnapshot::UNREADABLE)?;
        let currency = |slot| account(slot).map(|account| account.currency);
        let between_accounts = hold.debit != hold.credit
            && currency(hold.debit).is_some_and(|it| Some(it) == currency(hold.credit));
        let well_formed = hold.id != TransferId::NIL && (1..=MAX_AMOUNT).contains(&hold.amount);
        let logged = (1..=applied.0).contains(&hold.expiry_key.position.0);
        require(
            between_accounts && well_formed && logged,
            "a hold could never have been opened",
        )?;
        require(
            hold.expiry_key > self.last_hold,
            "the holds are out of order",
        )?;
        let bank = Caller::Bank(accounts.records[hold.debit].account.bank);
        require(
            [bank, Caller::Operator].contains(&hold.sender),
            "a hold was placed by another bank",
        )?;
        let ambiguous = self
            .ledger
            .hold_between(hold.id, hold.debit, hold.credit)
            .is_some();
        require(
            holds.get(hold.sender, hold.id).is_none() && !ambiguous,
            "two holds have one ID",
        )?;

        let held = &mut self.ledger.accounts.records[hold.debit].balances.held;
        *held = held.saturating_add(hold.amount);
        self.held_in_all += u128::from(hold.amount);
        if let Some((row, _)) = self.ledger.rows_between(hold.debit, hold.credit) {
            self.ledger.banks.rows[row as usize].position.held += u128::from(hold.amount);
        }
        self.last_hold = hold.expiry_key;
        self.ledger.holds.open(hold);
        Ok(())
    }

    fn finish(self) -> Result<Ledger, BadSnapshot> {
        if self.settings_left != Some(0) || self.forks_left > Some(0) {
            return Err(BadSnapshot::TOO_SHORT);
        }
        let each = self
            .held
            .iter()
            .all(|&(slot, held)| self.ledger.accounts.records[slot].balances.held == held);
        let no_other = self
            .held
            .iter()
            .map(|&(_, held)| u128::from(held))
            .sum::<u128>()
            == self.held_in_all;
        require(
            each && no_other,
            "what an account holds is not the sum of its holds",
        )?;
        let records = &self.ledger.accounts.records;
        require(
            self.overdrawn.iter().all(|&slot| records[slot].is_amended),
            BEYOND_LIMIT,
        )?;
        SchemeReader::check_positions(&self.ledger)?;
        Ok(self.ledger)
    }
}

#[inline]
fn take_attributes(bytes: &mut &[u8]) -> Result<Account, BadSnapshot> {
    let account = Account::take(bytes).ok_or(BadSnapshot::UNREADABLE)?;
    require(
        account.flaw().is_none(),
        "an account could never have been opened",
    )?;
    Ok(account)
}
