//! Turns a whole snapshot into patches, for a ledger's first checkpoint at level 4.

use mendlog_base::hash_table::Slot;

use super::super::records::{Counts, take_balances, take_hold, write_balances};
use super::Delta;
use super::balances::put_patch;
use crate::accounts::Balances;
use crate::chunks::ChunkBuffer;
use crate::expiry::ExpiryKey;
use crate::{Account, BadSnapshot, BankId, PackedLink};

/// Builds the [`Delta`] from an empty ledger to the one that a scan shows. The scan must leave out
/// no account's attributes.
pub struct FirstDelta {
    chunks: ChunkBuffer,
    reader: Reader,
}

#[derive(Default)]
struct Reader {
    size: u32,
    counts: Option<Counts>,
    /// The bank of each account that has been read.
    banks: Vec<BankId>,
    /// The accounts of the present part that a transfer has named.
    used: Vec<(Slot, Balances)>,
    last_newest: PackedLink,
    last_hold: ExpiryKey,
    delta: Delta,
}

impl FirstDelta {
    /// Begins a delta for parts of `size` accounts.
    pub fn new(size: u32) -> Self {
        Self {
            chunks: ChunkBuffer::default(),
            reader: Reader {
                size,
                ..Reader::default()
            },
        }
    }

    /// Takes the next bytes from [`Ledger::scan`](crate::Ledger::scan).
    pub fn feed(&mut self, bytes: &[u8]) {
        let read = self.chunks.push(bytes, |it| self.reader.read(it));
        read.expect("a scan is well-formed");
    }

    /// Returns the delta, once the scan has ended.
    pub fn finish(mut self) -> Delta {
        let read = self.chunks.finish(|it| self.reader.read(it));
        read.expect("a scan is well-formed");
        let mut delta = self.reader.delta;
        delta.opened.sort_unstable_by_key(|it| it.position);
        delta
    }
}

impl Reader {
    fn read(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        let read = match self.counts {
            None => Counts::take(bytes).map(|it| self.counts = Some(it)),
            Some(it) if self.banks.len() < it.accounts as usize => self.read_account(bytes, it),
            Some(it) if self.delta.opened.len() < it.holds as usize => self.read_hold(bytes),
            Some(_) => bytes.split_off(..bytes.len()).map(drop),
        };
        read.ok_or(BadSnapshot::UNREADABLE)
    }

    fn read_account(&mut self, bytes: &mut &[u8], counts: Counts) -> Option<()> {
        let slot = self.banks.len() as Slot;
        self.banks.push(Account::take(bytes)?.bank);
        let balances = take_balances(bytes, &mut self.last_newest)?;
        if balances.count > 0 {
            self.used.push((slot % self.size, balances));
        }
        let ends_part = (slot + 1).is_multiple_of(self.size) || slot + 1 == counts.accounts;
        if ends_part && !self.used.is_empty() {
            let patch = self.delta.balances.entry(slot / self.size).or_default();
            let accounts = self.used.iter().map(|(place, balances)| (*place, balances));
            put_patch(patch, self.used.len(), accounts, write_balances);
            self.used.clear();
        }
        Some(())
    }

    fn read_hold(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let hold = take_hold(bytes, self.last_hold, |slot| self.banks[slot as usize])?;
        self.last_hold = hold.expiry_key(self.banks[hold.debit as usize]);
        self.delta.opened.push(hold);
        Some(())
    }
}
