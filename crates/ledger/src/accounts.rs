//! The in-memory table of accounts. Each account takes one cache line, and accounts are stored in
//! the order in which they were opened, which is the same on every replica.

use mendlog_base::Position;
use mendlog_base::hash_table::{Hasher, Index, Pages, Slab, Slot};

use crate::bank_accounts::BankAccounts;
use crate::chunked_map::{ChunkedKey, ChunkedMap};
use crate::{
    Account, AccountHead, AccountId, AccountIndex, AccountState, AccountStatus, BankId, Link,
    PackedLink, Side, StatementLink,
};

/// The operator's changes to accounts ([`Amendment`]s) are stored in copy-on-write chunks, each
/// covering this many consecutive account slots. A change that is made while a snapshot is being
/// written copies only its own chunk.
const AMENDMENT_CHUNK: Slot = 4096;

/// One account: its attributes and its current balances.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Record {
    /// The account's attributes, with the overdraft limit that is now in force.
    pub account: Account,
    pub balances: Balances,
    /// The slot in `Banks::rows` that holds the owning bank's settlement position in this account's
    /// currency.
    pub row: Slot,
    pub status: AccountStatus,
    /// Whether the operator has changed the account since it was opened, so that it has an
    /// [`Amendment`].
    pub is_amended: bool,
}

const _: () = assert!(size_of::<Record>() == 64);

impl Record {
    /// Creates the record of an account that the operator has not amended.
    #[inline]
    pub fn new(account: Account, balances: Balances, row: Slot) -> Self {
        Self {
            account,
            balances,
            row,
            status: AccountStatus::default(),
            is_amended: false,
        }
    }

    /// Returns how much more may be debited or held: the balance, less the held amount, plus the
    /// overdraft limit. The result is at most 2^64 - 2. It is negative only if the operator has
    /// lowered the overdraft limit below what the account already uses, or loaded transfers past it.
    #[inline]
    pub fn available(&self) -> i128 {
        let Balances { balance, held, .. } = self.balances;
        i128::from(balance) - i128::from(held) + i128::from(self.account.overdraft_limit)
    }

    /// How much the account can pay without an overdraft.
    #[inline]
    pub fn unheld_balance(&self) -> u64 {
        let Balances { balance, held, .. } = self.balances;
        balance.max(0).cast_unsigned().saturating_sub(held)
    }

    /// Returns the account's attributes and balances, with a link to the newest transfer on its
    /// statement.
    pub fn account_head(&self) -> AccountHead {
        let Balances {
            balance,
            held,
            count,
            newest,
        } = self.balances;
        AccountHead {
            state: AccountState {
                account: self.account,
                balance,
                held,
                status: self.status,
            },
            newest: newest.unpack(),
            count,
        }
    }
}

/// The part of an account that transfers change: its balance, its held amount, how many transfers
/// have named it, and a link to the newest of them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Balances {
    pub balance: i64,
    pub held: u64,
    pub count: u64,
    pub newest: PackedLink,
}

impl Balances {
    /// Appends the transfer at `position` to the account's statement. Returns the transfer's place
    /// in the statement, which links to the account's previous transfer.
    #[inline]
    pub fn extend(&mut self, position: Position, side: Side, bank: BankId) -> StatementLink {
        let previous = self.newest;
        self.newest = PackedLink::of(Some(Link { position, side }));
        self.count += 1;
        StatementLink {
            previous,
            ordinal: self.count,
            bank,
            balance: self.balance,
        }
    }
}

/// The operator's changes to an account's status and overdraft limit. The account tables on disk
/// are written only once, so they keep each account's original attributes. Each snapshot lists the
/// amendments to apply on top of the original attributes.
#[derive(Clone, Copy)]
pub(crate) struct Amendment {
    pub status: AccountStatus,
    pub overdraft_limit: u64,
    /// The overdraft limit that the account was opened with.
    pub opening_limit: u64,
}

impl ChunkedKey for Slot {
    fn chunk(self) -> u64 {
        (self / AMENDMENT_CHUNK).into()
    }
}

/// All accounts, with a hash index by ID.
pub(crate) struct Accounts {
    pub records: Slab<Record>,
    pub by_bank: BankAccounts,
    pub amendments: ChunkedMap<Slot, Amendment>,
    pub index: AccountIndex,
}

impl Accounts {
    /// Creates an empty table. `seed` keys its hash function.
    pub fn new(seed: u64) -> Self {
        Self {
            records: Slab::new(Pages::Huge),
            by_bank: BankAccounts::new(seed),
            amendments: ChunkedMap::default(),
            index: AccountIndex::new(Index::new(Pages::Huge), Hasher::new(seed)),
        }
    }

    /// Creates a table of accounts that were loaded in bulk. `seed` must have keyed `index`.
    pub fn of(seed: u64, records: Slab<Record>, index: Index, by_bank: BankAccounts) -> Self {
        Self {
            records,
            by_bank,
            index: AccountIndex::new(index, Hasher::new(seed)),
            ..Self::new(seed)
        }
    }

    /// Returns the bytes of memory used by the records and their indexes.
    pub fn bytes(&self) -> usize {
        self.records.bytes() + self.index.bytes() + self.by_bank.bytes()
    }

    /// Returns the slot of the account with this ID.
    #[inline(never)]
    pub fn find(&self, id: AccountId) -> Option<Slot> {
        self.index.find(id, |slot| self.records[slot].account.id)
    }

    /// Like [`Self::find`], but with no search if the account is in slot `hint`.
    #[inline(always)]
    pub fn find_at(&self, id: AccountId, hint: Slot) -> Option<Slot> {
        if hint < self.records.len() && self.records[hint].account.id == id {
            return Some(hint);
        }
        self.find(id)
    }

    /// Adds an account. Returns false, without making its record, if its ID is already in use.
    #[inline(always)]
    pub fn add(&mut self, id: AccountId, make_record: impl FnOnce() -> Record) -> bool {
        let id_in = |slot| self.records[slot].account.id;
        let new = self.index.add(id, self.records.len(), id_in);
        if new {
            let record = make_record();
            self.by_bank.push(record.account.bank);
            self.records.push(record);
        }
        new
    }

    /// Returns the attributes that an account was opened with.
    #[inline]
    pub fn as_opened(&self, slot: Slot) -> Account {
        let record = &self.records[slot];
        let mut account = record.account;
        if record.is_amended {
            account.overdraft_limit = self.amendment(slot).opening_limit;
        }
        account
    }

    /// Returns an account's amendment. For an account that has never been amended, the result holds
    /// the account's original status and overdraft limit.
    pub fn amendment(&self, slot: Slot) -> Amendment {
        let overdraft_limit = self.records[slot].account.overdraft_limit;
        self.amendments.get(slot).unwrap_or(Amendment {
            status: AccountStatus::default(),
            overdraft_limit,
            opening_limit: overdraft_limit,
        })
    }

    /// Stores an amendment, and applies its status and overdraft limit to the account's record.
    pub fn amend(&mut self, slot: Slot, amendment: Amendment) {
        self.amendments.insert(slot, amendment);
        let record = &mut self.records[slot];
        record.account.overdraft_limit = amendment.overdraft_limit;
        record.status = amendment.status;
        record.is_amended = true;
    }
}
