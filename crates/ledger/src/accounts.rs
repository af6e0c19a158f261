//! All accounts, a cache line each, in the order in which they were opened.

use mendlog_base::Position;

use crate::hash_table::{Burst, Hasher, Index, Pages, Slab, Slot};
use crate::{
    Account, AccountHead, AccountId, AccountState, BankId, Link, PackedLink, Side, StatementLink,
};

#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Record {
    pub account: Account,
    pub balances: Balances,
}

const _: () = assert!(size_of::<Record>() == 64);

impl Record {
    /// How much more may be debited or held. Never negative, and at most 2^64 - 2.
    pub fn available(&self) -> i128 {
        let Balances { balance, held, .. } = self.balances;
        i128::from(balance) - i128::from(held) + i128::from(self.account.overdraft_limit)
    }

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
            },
            newest: newest.unpack(),
            count,
        }
    }
}

/// The part of an account that transfers change.
#[derive(Clone, Copy, Default)]
pub(crate) struct Balances {
    pub balance: i64,
    pub held: u64,
    pub count: u64,
    pub newest: PackedLink,
}

impl Balances {
    /// Adds a transfer to the account's statement.
    pub fn extend(&mut self, position: Position, side: Side, bank: BankId) -> StatementLink {
        let previous = self.newest.unpack();
        self.newest = PackedLink::of(Some(Link { position, side }));
        self.count += 1;
        StatementLink {
            previous,
            ordinal: self.count,
            bank,
        }
    }
}

pub(crate) struct Accounts {
    pub records: Slab<Record>,
    index: Index,
    hasher: Hasher<1>,
}

impl Accounts {
    pub fn new(seed: u64) -> Self {
        Self {
            records: Slab::new(Pages::Huge),
            index: Index::new(Pages::Huge),
            hasher: Hasher::new(seed),
        }
    }

    /// The memory of the records and their index.
    pub fn bytes(&self) -> usize {
        self.records.bytes() + self.index.bytes()
    }

    #[inline(always)]
    pub fn find(&self, id: AccountId) -> Option<Slot> {
        self.index.find(self.hasher.tag([id.0]), |slot| {
            self.records[slot].account.id == id
        })
    }

    /// False, and nothing is added, if the ID is taken.
    #[inline(always)]
    pub fn add(&mut self, record: Record) -> bool {
        let id = record.account.id;
        let new = self.find(id).is_none();
        if new {
            self.index
                .insert(self.hasher.tag([id.0]), self.records.push(record));
        }
        new
    }

    /// The first of a look-up's two cache misses.
    #[inline(always)]
    pub fn prefetch_index(&self, id: AccountId, burst: &mut Burst) {
        self.index.prefetch(self.hasher.tag([id.0]), burst);
    }

    /// The second, which cannot start until the first is over.
    #[inline(always)]
    pub fn prefetch_record(&self, id: AccountId, burst: &mut Burst) {
        if let Some(slot) = self.index.find(self.hasher.tag([id.0]), |_| true) {
            burst.add(&self.records[slot]);
        }
    }
}
