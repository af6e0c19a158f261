//! Each bank's accounts, as a linked list in the order of opening. It lets a bank list its accounts
//! without a scan of everyone else's.
//!
//! The lists take four bytes an account. They are not in snapshots, because loading the accounts in
//! order builds them again.

use mendlog_base::hash_table::{Hasher, Index, Pages, Slab, Slot};

use crate::BankId;

/// A bank's list, or a stretch of it.
pub(crate) struct List {
    pub bank: BankId,
    pub first: Slot,
    pub last: Slot,
}

impl List {
    /// Marks the end of a list. Slot 0 can serve as the marker because it holds the oldest account,
    /// which is never the next account in any list.
    pub const END: Slot = 0;
}

/// One linked list of accounts for each bank.
pub(crate) struct BankAccounts {
    /// For each account's slot, the slot of the same bank's next account.
    links: Slab<Slot>,
    lists: Vec<List>,
    /// A hash index from a bank's ID to its place in `lists`.
    index: Index,
    hasher: Hasher<1>,
}

impl BankAccounts {
    /// Creates empty lists. `seed` keys the hash index.
    pub fn new(seed: u64) -> Self {
        Self {
            links: Slab::new(Pages::Small),
            lists: Vec::new(),
            index: Index::new(Pages::Small),
            hasher: Hasher::new(seed),
        }
    }

    /// Returns the bytes of memory used by the links.
    pub fn bytes(&self) -> usize {
        self.links.bytes()
    }

    /// Appends a newly opened account to `bank`'s list. Call this once for each account, in slot
    /// order.
    #[inline]
    pub fn push(&mut self, bank: BankId) {
        let slot = self.links.push(List::END);
        self.append(List {
            bank,
            first: slot,
            last: slot,
        });
    }

    /// Joins stretches of lists, which must come in order. `links` has the links within each.
    pub fn joined(seed: u64, links: Slab<Slot>, stretches: impl Iterator<Item = List>) -> Self {
        let mut joined = Self {
            links,
            ..Self::new(seed)
        };
        stretches.for_each(|it| joined.append(it));
        joined
    }

    #[inline]
    fn append(&mut self, stretch: List) {
        match self.find(stretch.bank) {
            Some(number) => {
                let previous = std::mem::replace(&mut self.lists[number].last, stretch.last);
                self.links[previous] = stretch.first;
            }
            None => {
                let tag = self.hasher.tag([stretch.bank.0.into()]);
                self.index.insert(tag, self.lists.len() as Slot);
                self.lists.push(stretch);
            }
        }
    }

    /// Returns the slot of a bank's oldest account.
    pub fn first(&self, bank: BankId) -> Option<Slot> {
        self.find(bank).map(|number| self.lists[number].first)
    }

    /// Returns the slot of the account that the same bank opened after the one in `slot`.
    pub fn next(&self, slot: Slot) -> Option<Slot> {
        Some(self.links[slot]).filter(|&next| next != List::END)
    }

    #[inline]
    fn find(&self, bank: BankId) -> Option<usize> {
        let is_wanted = |number: Slot| self.lists[number as usize].bank == bank;
        let number = self.index.find(self.hasher.tag([bank.0.into()]), is_wanted);
        number.map(|number| number as usize)
    }
}
