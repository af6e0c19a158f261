//! Writes a snapshot of the ledger as it was at one position, while later entries are being
//! applied.
//!
//! A scan walks the live tables. Before a transfer changes a record that the scan has not reached,
//! the old value is saved (copy on write). So a scan needs memory only for the saved values, and
//! frees each value once it is written. No dirty flag is needed: every account and hold already
//! stores the position of the last entry that changed it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::Position;
use mendlog_base::hash_table::Slot;

use super::records::{
    ACCOUNT_WEIGHT, Counts, Digest, USUAL_HOLD_SIZE, put_balances, put_hold, put_limits, put_window,
};
use super::scheme::{SchemeScan, USUAL_RECORD_SIZE};
use crate::accounts::{Accounts, Balances};
use crate::expiry::ExpiryKey;
use crate::holds::{Hold, Holds};
use crate::{Ledger, Limits, PackedLink, Restores, WindowState};

/// While a snapshot is being written, the old balances of changed accounts are saved in unsorted
/// lists. There is one list for each range of this many account slots.
const SAVED_RANGE: Slot = 2048;

/// Identifies an open scan. See [`Ledger::begin_scan`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanId(u64);

/// The scans that are open.
#[derive(Default)]
pub(crate) struct Scans {
    open: Vec<Scan>,
    begun: u64,
}

impl Scans {
    /// Whether any scan is open.
    #[inline]
    pub fn are_any_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// Saves the old values of the records that a transfer modifies, for each open scan that has not
    /// written those records yet.
    #[inline]
    pub fn preserve(&mut self, before: [(Slot, Balances); 2], closed: Option<Hold>) {
        for scan in &mut self.open {
            scan.preserve(before, closed);
        }
    }
}

impl Ledger {
    /// Takes a consistent view of the ledger as it is now. Any number of scans may be open; end
    /// each with [`Self::end_scan`].
    ///
    /// The snapshot leaves out the attributes of the first `tabled_accounts` accounts, which are in
    /// account tables.
    pub fn begin_scan(&mut self, tabled_accounts: u32) -> ScanId {
        assert!(tabled_accounts <= self.accounts.records.len());
        self.queue_all_holds();
        self.scans.begun += 1;
        let id = ScanId(self.scans.begun);
        let counts = Counts {
            accounts: self.accounts.records.len(),
            tabled_accounts,
            holds: self.holds.len() as u32,
        };
        let scheme = SchemeScan::begin(self);
        self.scans.open.push(Scan {
            id,
            frozen: self.applied,
            last_slice: self.applied,
            counts,
            started: false,
            next_account: 0,
            old_balances: vec![Vec::new(); counts.accounts.div_ceil(SAVED_RANGE) as usize],
            last_newest: PackedLink::default(),
            digest: Digest::default(),
            last_hold: ExpiryKey::default(),
            last_written: ExpiryKey::default(),
            holds_left: counts.holds,
            closed_holds: BTreeMap::new(),
            scheme,
            window: self.window,
            limits: Some(self.limits.clone()),
            restores: self.restores.clone(),
        });
        id
    }

    /// Appends more of the scan's snapshot to `out`. Returns true when it is complete.
    ///
    /// `budget` is in bytes, and is rounded up to a whole record. Its purpose is to bound the time
    /// taken. Each account is charged a fixed weight, and skipped holds are charged too, so a call
    /// may append far fewer bytes, or none.
    pub fn scan(&mut self, id: ScanId, out: &mut Vec<u8>, budget: usize) -> bool {
        let scan = self
            .scans
            .open
            .iter_mut()
            .find(|scan| scan.id == id)
            .expect("the scan is open");
        if !std::mem::replace(&mut scan.started, true) {
            scan.counts.put(out);
        }
        let budget = budget.max(1) as u64;
        let left = scan.counts.accounts - scan.next_account;
        let walk = budget.div_ceil(ACCOUNT_WEIGHT).min(left.into());
        let until = scan.next_account + walk as Slot;
        while scan.next_account < until {
            scan.write_accounts(&self.accounts, out, until);
        }
        let end = out
            .len()
            .saturating_add(budget.saturating_sub(walk * ACCOUNT_WEIGHT) as usize);
        // Limit how many holds this call may skip. Holds that were opened after the scan began must
        // be skipped, which takes time but writes nothing. The limit is greater than the number of
        // holds that can have been opened since the last call, so the scan always gains on them.
        let arrived = self.applied - std::mem::replace(&mut scan.last_slice, self.applied);
        scan.write_holds(
            &self.holds,
            out,
            end,
            arrived + budget / USUAL_HOLD_SIZE + 1,
        );
        let ended = scan.next_account == scan.counts.accounts
            && scan.holds_left == 0
            && scan.scheme.write(out, |out, _| out.len() > end);
        if let Some(limits) = scan.limits.take_if(|_| ended) {
            put_window(out, scan.window);
            put_limits(out, &limits);
            scan.restores.encode(out);
        }
        ended
    }

    /// Forgets a scan, finished or not.
    pub fn end_scan(&mut self, id: ScanId) {
        self.scans.open.retain(|scan| scan.id != id);
    }

    /// Estimates the total `budget`, in bytes, that a whole scan would use. The estimate is the
    /// same on every replica.
    pub fn scan_size_hint(&self) -> u64 {
        self.account_count() as u64 * ACCOUNT_WEIGHT
            + self.hold_count() as u64 * USUAL_HOLD_SIZE
            + self.rest_size_hint()
    }

    /// The part of [`Self::scan_size_hint`] that is for neither accounts nor holds.
    pub fn rest_size_hint(&self) -> u64 {
        (self.accounts.amendments.len() + self.returns.totals.len()) as u64 * USUAL_RECORD_SIZE
    }
}

struct Scan {
    id: ScanId,
    /// The scan sees the ledger as it was after this position.
    frozen: Position,
    /// The ledger's applied position at the previous call to [`Ledger::scan`].
    last_slice: Position,
    counts: Counts,
    started: bool,
    next_account: Slot,
    old_balances: Vec<Vec<(Slot, Balances)>>,
    /// The last statement link that was written. The next link is encoded as a delta from this
    /// link.
    last_newest: PackedLink,
    digest: Digest,
    /// The key of the last hold that the scan visited, whether it wrote that hold or skipped it.
    last_hold: ExpiryKey,
    /// The key of the last hold that was written. The next hold's deadline is encoded as a delta
    /// from this key's deadline.
    last_written: ExpiryKey,
    holds_left: u32,
    closed_holds: BTreeMap<ExpiryKey, Hold>,
    scheme: SchemeScan,
    window: WindowState,
    /// The limits as they were when the scan began. `None` once they have been written.
    limits: Option<Arc<Limits>>,
    restores: Arc<Restores>,
}

impl Scan {
    /// Saves the balances and the hold that a transfer overwrites, if this scan still has to write
    /// them.
    #[inline]
    fn preserve(&mut self, before: [(Slot, Balances); 2], closed: Option<Hold>) {
        for (slot, before) in before {
            let first_change = before.newest.position() <= self.frozen;
            if first_change && (self.next_account..self.counts.accounts).contains(&slot) {
                self.old_balances[(slot / SAVED_RANGE) as usize].push((slot, before));
            }
        }
        if let Some(hold) = closed
            && hold.expiry_key.position <= self.frozen
            && hold.expiry_key > self.last_hold
        {
            self.closed_holds.insert(hold.expiry_key, hold);
        }
    }

    /// Writes accounts up to slot `until`, or to the end of the current [`SAVED_RANGE`] range if
    /// that comes first.
    fn write_accounts(&mut self, accounts: &Accounts, out: &mut Vec<u8>, until: Slot) {
        let range = self.next_account / SAVED_RANGE;
        let range_end = until.min((range + 1) * SAVED_RANGE);
        let saved = &mut self.old_balances[range as usize];
        saved.sort_unstable_by_key(|&(slot, _)| Reverse(slot));
        while self.next_account < range_end {
            let record = &accounts.records[self.next_account];
            let old = saved.pop_if(|(slot, _)| *slot == self.next_account);
            let balances = old
                .as_ref()
                .map_or(&record.balances, |(_, balances)| balances);
            assert!(
                balances.newest.position() <= self.frozen,
                "an account changed and was not put aside"
            );
            let account = accounts.as_opened(self.next_account);
            if self.next_account < self.counts.tabled_accounts {
                self.digest.add(&account);
            } else {
                account.encode(out);
            }
            put_balances(out, balances, &mut self.last_newest);
            self.next_account += 1;
            if self.next_account == self.counts.tabled_accounts {
                self.digest.put(out);
            }
        }
        if saved.is_empty() {
            *saved = Vec::new();
        }
    }

    /// Writes the holds that were open when the scan began, by merging the holds that are still
    /// open with the saved copies of holds that have closed since. Stops when `out` reaches length
    /// `end`, or after skipping `skips` holds that were opened after the scan began.
    fn write_holds(&mut self, holds: &Holds, out: &mut Vec<u8>, end: usize, mut skips: u64) {
        let mut open = holds.after(self.last_hold).peekable();
        while self.holds_left > 0 && out.len() < end && skips > 0 {
            let next_closed = self
                .closed_holds
                .first_key_value()
                .map(|(&expiry_key, _)| expiry_key);
            let hold = match open
                .next_if(|hold| next_closed.is_none_or(|closed| hold.expiry_key < closed))
            {
                Some(&hold) => hold,
                None => {
                    self.closed_holds
                        .pop_first()
                        .expect("a hold closed and was not put aside")
                        .1
                }
            };
            if hold.expiry_key.position <= self.frozen {
                put_hold(out, &hold, self.last_written);
                self.last_written = hold.expiry_key;
                self.holds_left -= 1;
            } else {
                skips -= 1;
            }
            self.last_hold = hold.expiry_key;
        }
    }
}
