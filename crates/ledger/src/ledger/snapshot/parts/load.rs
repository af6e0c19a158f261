//! Loads a ledger from its parts: the accounts on many threads, then the holds, and then the rest.
//! It checks the same invariants as [`SnapshotLoader`].

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use mendlog_base::Position;
use mendlog_base::hash_table::{Hasher, Index, IndexBuilder, Pages, SlabBuilder, Slot};
use mendlog_base::memory::Burst;

use super::super::loader::{Tally, add_hold, take_attributes};
use super::balances::read_patches;
use super::holds::open_holds;
use crate::accounts::{Accounts, Balances, Record};
use crate::bank_accounts::{BankAccounts, List};
use crate::banks::Banks;
use crate::chunks::require;
use crate::{Account, BadSnapshot, BankId, Ledger, SnapshotLoader};

/// How many holds have their cache misses overlapped.
const PREFETCH_COUNT: usize = 16;
/// Loads the accounts. Any number of threads may load parts at once, in any order.
pub struct AccountsLoader {
    seed: u64,
    size: u32,
    hasher: Hasher<1>,
    records: SlabBuilder<Record>,
    links: SlabBuilder<Slot>,
    index: IndexBuilder,
    shared: Mutex<Shared>,
}

struct Shared {
    banks: Banks,
    tally: Tally,
    /// Each part's stretch of each bank's list of accounts.
    lists: BTreeMap<u32, Vec<List>>,
    /// Pairs of accounts whose IDs have the same tag.
    alike: Vec<Vec<[Slot; 2]>>,
}

/// The banks and currencies that one part has named so far.
struct Owners {
    index: Index,
    /// A bank and currency, their row in [`Banks`], and the bank's place in `lists`.
    found: Vec<(u64, Slot, u32)>,
    places: BTreeMap<BankId, u32>,
    lists: Vec<List>,
}

impl AccountsLoader {
    /// Reserves room for `count` accounts, in parts of `size`. `seed` is as for [`Ledger::new`].
    pub fn new(seed: u64, count: u32, size: u32) -> Self {
        Self {
            seed,
            size,
            hasher: Hasher::new(seed),
            records: SlabBuilder::new(count, size),
            links: SlabBuilder::new(count, size),
            index: IndexBuilder::new(count),
            shared: Mutex::new(Shared {
                banks: Banks::new(seed),
                tally: Tally::default(),
                lists: BTreeMap::new(),
                alike: Vec::new(),
            }),
        }
    }

    /// Loads one part, from pages of its accounts' attributes and from its patches of balances.
    pub fn load<'a>(
        &self,
        part: u32,
        pages: impl IntoIterator<Item = &'a [u8]>,
        patches: &[u8],
    ) -> Result<(), BadSnapshot> {
        let first = part * self.size;
        let mut records = self.records.range(part);
        let mut links = self.links.range(part);
        let count = records.room();
        let mut tags = Vec::with_capacity(count as usize);
        let mut owners = Owners {
            index: Index::new(Pages::Small),
            found: Vec::new(),
            places: BTreeMap::new(),
            lists: Vec::new(),
        };
        for mut page in pages {
            while !page.is_empty() {
                require(records.room() > 0, "a part has too many accounts")?;
                let account = take_attributes(&mut page)?;
                let slot = first + tags.len() as Slot;
                let (row, list) = self.owner(&mut owners, &account, slot);
                links.push(List::END);
                let previous = std::mem::replace(&mut owners.lists[list as usize].last, slot);
                if previous != slot {
                    links[previous - first] = slot;
                }
                records.push(Record::new(account, Balances::default(), row));
                tags.push(self.hasher.tag([account.id.0]));
            }
        }
        require(records.room() == 0, "a part has too few accounts")?;
        read_patches(patches, count, |place, it| records[place].balances = it)?;
        let mut tally = Tally::default();
        for place in 0..count {
            let record = &records[place];
            tally.add_account(first + place, &record.account, &record.balances)?;
        }
        let alike = self.index.insert_all(first, &tags);

        let mut shared = self.shared();
        shared.tally.merge(tally);
        shared.lists.insert(part, owners.lists);
        shared.alike.push(alike);
        Ok(())
    }

    /// The row of an account's bank and currency, and the place of that bank's list.
    #[inline(always)]
    fn owner(&self, owners: &mut Owners, account: &Account, slot: Slot) -> (Slot, u32) {
        let [a, b, c] = account.currency.0;
        let key = u64::from(account.bank.0) << 32 | u64::from(u32::from_le_bytes([a, b, c, 0]));
        let tag = self.hasher.tag([key]);
        let found = owners
            .index
            .find(tag, |it| owners.found[it as usize].0 == key);
        let found = found.unwrap_or_else(|| {
            let bank = account.bank;
            let banks = &mut self.shared().banks;
            let row = banks.slot_of(bank, account.currency);
            banks.rows[row as usize].has_account = true;
            let list = *owners.places.entry(bank).or_insert_with(|| {
                owners.lists.push(List {
                    bank,
                    first: slot,
                    last: slot,
                });
                owners.lists.len() as u32 - 1
            });
            owners.index.insert(tag, owners.found.len() as Slot);
            owners.found.push((key, row, list));
            owners.found.len() as Slot - 1
        });
        let (_, row, list) = owners.found[found as usize];
        (row, list)
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Goes on to the holds. Every part must have been loaded without an error.
    pub fn finish(self) -> Result<HoldsLoader, BadSnapshot> {
        let shared = self.shared.into_inner();
        let shared = shared.unwrap_or_else(PoisonError::into_inner);
        let records = self.records.finish(Pages::Huge);
        let differ = |&[a, b]: &[Slot; 2]| records[a].account.id != records[b].account.id;
        require(
            shared.alike.iter().flatten().all(differ),
            "two accounts have one ID",
        )?;
        let lists = shared.lists.into_values().flatten();
        let by_bank = BankAccounts::joined(self.seed, self.links.finish(Pages::Small), lists);

        let mut ledger = Ledger::new(self.seed);
        ledger.accounts = Accounts::of(self.seed, records, self.index.finish(Pages::Huge), by_bank);
        ledger.banks = shared.banks;
        Ok(HoldsLoader {
            ledger,
            tally: shared.tally,
        })
    }
}

/// Loads the holds into a ledger that has its accounts.
pub struct HoldsLoader {
    ledger: Ledger,
    tally: Tally,
}

impl HoldsLoader {
    /// Loads the next part, whose holds must number `count` and have been opened at `positions`.
    pub fn load(
        &mut self,
        patches: &[u8],
        count: u32,
        positions: std::ops::Range<Position>,
    ) -> Result<(), BadSnapshot> {
        let holds = open_holds(patches)?;
        let accounts = self.ledger.accounts.records.len();
        let fits = holds
            .iter()
            .all(|it| positions.contains(&it.position) && it.debit.max(it.credit) < accounts);
        require(
            fits && holds.len() == count as usize,
            "a part has the wrong holds",
        )?;
        for holds in holds.chunks(PREFETCH_COUNT) {
            Burst::of(|burst| {
                for hold in holds {
                    burst.add(&self.ledger.accounts.records[hold.debit]);
                    burst.add(&self.ledger.accounts.records[hold.credit]);
                    self.ledger
                        .holds
                        .prefetch_index(hold.placement.sender(), hold.id, burst);
                }
            });
            for &hold in holds {
                add_hold(&mut self.ledger, &mut self.tally, hold)?;
            }
        }
        Ok(())
    }

    /// Returns the loader that takes the pieces of the [`Rest`](super::Rest).
    pub fn finish(self) -> SnapshotLoader {
        SnapshotLoader::after_holds(self.ledger, self.tally)
    }
}
