//! What each accepted transfer changes, recorded as it is applied.
//!
//! Recording only appends values. An account's balances are copied once for many of its transfers, and a
//! hold is recorded only if it outlasts the [recent](crate::holds) ones or the stretch. All sorting and encoding is left to
//! another thread, which never has to look at the ledger. So a checkpoint cannot hold up applying,
//! and applying cannot starve a checkpoint.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mendlog_base::hash_table::{Slab, Slot};
use mendlog_base::memory::{prefetch_beyond, prefetch_later};
use mendlog_base::{Position, radix};

use super::super::records::write_balances;
use super::super::stored_hold::StoredHold;
use super::balances::LatestBalances;
use super::holds::{HoldPart, cancel, distribute};
use crate::Ledger;
use crate::accounts::{Balances, Record};
use crate::holds::Hold;

/// How many items a chunk of a [`Journal`] has.
const CHUNK: usize = 1 << 14;
/// How many changed accounts have their balances copied together, which takes under a millisecond.
/// With more, a busy account is copied less often. A small ledger copies a quarter of its accounts.
const COPIED_TOGETHER: usize = 1 << 16;
/// About how many bytes an account takes in a patch.
const USUAL_BALANCE_SIZE: usize = 12;
/// How many accounts a copy prefetches at once.
const FETCHED_TOGETHER: usize = 64;

/// A list that never moves much memory to grow, and hands its memory on when it is cleared.
struct Journal<T> {
    full: Vec<Vec<T>>,
    last: Vec<T>,
    /// Empty chunks, shared with the journals that follow this one. So applying touches no new
    /// page, and little more than one journal's memory is ever in use.
    spare: Arc<Mutex<Vec<Vec<T>>>>,
}

impl<T> Default for Journal<T> {
    fn default() -> Self {
        Self {
            full: Vec::new(),
            last: Vec::new(),
            spare: Arc::default(),
        }
    }
}

impl<T: Copy> Journal<T> {
    fn successor(&self) -> Self {
        Self {
            full: Vec::new(),
            last: self.spare().pop().unwrap_or_default(),
            spare: self.spare.clone(),
        }
    }

    fn spare(&self) -> MutexGuard<'_, Vec<Vec<T>>> {
        self.spare.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline(always)]
    fn push(&mut self, item: T) {
        if self.last.len() == CHUNK {
            self.begin_chunk();
        }
        prefetch_beyond(&self.last);
        self.last.push(item);
    }

    #[cold]
    fn begin_chunk(&mut self) {
        let next = self.spare().pop();
        let next = next.unwrap_or_else(|| Vec::with_capacity(CHUNK));
        self.full.push(std::mem::replace(&mut self.last, next));
    }

    fn len(&self) -> usize {
        self.full.len() * CHUNK + self.last.len()
    }

    fn chunks_mut(&mut self) -> impl Iterator<Item = &mut Vec<T>> {
        self.full.iter_mut().chain([&mut self.last])
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = T> {
        self.full.iter().flatten().chain(&self.last).copied()
    }

    /// Empties the list. Its chunks replace the spare ones, which it did not need.
    fn clear(&mut self) {
        let mut chunks = std::mem::take(&mut self.full);
        chunks.push(std::mem::take(&mut self.last));
        chunks.iter_mut().for_each(Vec::clear);
        std::mem::swap(&mut *self.spare(), &mut chunks);
    }
}

/// The changes that a stretch of the log has made, in the order in which it made them.
#[derive(Default)]
pub struct Changes {
    /// Each slot takes a whole word. With padding, the compiler copies an item through the stack.
    balances: Journal<(u64, Balances)>,
    /// The changed accounts that have yet to be added to `balances`.
    uncopied: Vec<Slot>,
    /// How many of those are in use.
    uncopied_len: usize,
    /// An account is in `uncopied` if its newest transfer is after this position.
    copied_through: Position,
    /// The last position before the stretch. The holds that were open then have been recorded.
    start: Position,
    opened: Journal<StoredHold>,
    /// The positions that had opened the holds that were closed.
    closed: Journal<Position>,
    digest: u64,
}

impl Ledger {
    /// Whether [`Self::swap_changes`] has been called.
    pub fn is_recording(&self) -> bool {
        self.changes.is_some()
    }

    /// Returns the changes since the last call, and records later ones anew. Nothing is recorded
    /// before the first call.
    pub fn swap_changes(&mut self) -> Option<Changes> {
        if let Some(changes) = &mut self.changes {
            changes.copy_balances(&self.accounts.records, self.applied);
            self.holds.visit_recent(|it| changes.add_opened(it));
        }
        let next = self.changes.as_mut().map(|it| Changes {
            balances: it.balances.successor(),
            uncopied: std::mem::take(&mut it.uncopied),
            opened: it.opened.successor(),
            closed: it.closed.successor(),
            ..Changes::default()
        });
        self.changes.replace(Changes {
            copied_through: self.applied,
            start: self.applied,
            ..next.unwrap_or_default()
        })
    }

    /// Copies the changed accounts' balances, if there are enough. Call it between requests.
    #[inline(always)]
    pub(crate) fn copy_changes_if_due(&mut self) {
        let enough = COPIED_TOGETHER.min(self.accounts.records.len() as usize / 4);
        if let Some(changes) = self.changes.as_mut().filter(|it| it.uncopied_len > enough) {
            changes.copy_balances(&self.accounts.records, self.applied);
        }
    }
}

impl Changes {
    /// Records that an accepted transfer has changed two accounts. Each comes with the position of
    /// its transfer before this one.
    #[inline(always)]
    pub(crate) fn add_accounts(&mut self, [debit, credit]: [(Slot, &Record, Position); 2]) {
        for account in [&debit.1.account, &credit.1.account] {
            let [a, b, c] = account.currency.0;
            let currency = u32::from_le_bytes([a, b, c, 0]);
            let owner = u64::from(account.bank.0) << 32 | u64::from(currency);
            let attributes = account.id.0 ^ owner ^ account.overdraft_limit;
            let mixed = (self.digest ^ attributes).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            self.digest = mixed.rotate_left(32);
        }
        if self.uncopied.len() < self.uncopied_len + 2 {
            self.grow_uncopied();
        }
        // Whether an account is listed already is unpredictable, so this takes no branch on it.
        for (slot, _, previous) in [debit, credit] {
            self.uncopied[self.uncopied_len] = slot;
            self.uncopied_len += usize::from(previous <= self.copied_through);
        }
    }

    #[cold]
    fn grow_uncopied(&mut self) {
        self.uncopied.resize(2 * self.uncopied.len() + 2, 0);
    }

    /// Copies the listed accounts' balances, in a ledger that has applied the log through `applied`.
    #[inline(never)]
    fn copy_balances(&mut self, records: &Slab<Record>, applied: Position) {
        let uncopied = &self.uncopied[..std::mem::take(&mut self.uncopied_len)];
        let mut later = uncopied.chunks(FETCHED_TOGETHER).skip(1);
        for slots in uncopied.chunks(FETCHED_TOGETHER) {
            let later = later.next().unwrap_or_default();
            later.iter().for_each(|&slot| records.line(slot).fetch());
            for &slot in slots {
                self.balances.push((slot.into(), records[slot].balances));
            }
        }
        self.copied_through = applied;
    }

    /// Records an open hold, as it stops being recent or the stretch ends. Holds must come in order.
    #[inline(always)]
    pub(crate) fn add_opened(&mut self, hold: &Hold) {
        if hold.expiry_key.position > self.start {
            self.opened.push(hold.into());
        }
    }

    /// Records the hold that an accepted transfer has closed, if its opening was recorded.
    #[inline(always)]
    pub(crate) fn add_closed(&mut self, opened_at: Position, was_recent: bool) {
        if !was_recent | (opened_at <= self.start) {
            self.closed.push(opened_at);
        }
    }

    /// Sorts and encodes the changes, for parts of `size` accounts. That leaves this value empty,
    /// and gives its memory back to the ledger.
    pub fn pack(&mut self, size: u32) -> Delta {
        let mut delta = Delta {
            balances: self.pack_balances(size),
            digest: std::mem::take(&mut self.digest),
            ..Delta::default()
        };
        self.balances.clear();
        self.pack_holds(&mut delta);
        self.opened.clear();
        self.closed.clear();
        delta
    }

    /// Gives `delta` the holds that have opened or closed, but not those that have done both.
    fn pack_holds(&self, delta: &mut Delta) {
        let first = self.opened.iter().next().map_or(0, |it| it.position.0);
        let end = self
            .opened
            .iter()
            .next_back()
            .map_or(0, |it| it.position.0 + 1);
        let mut has_closed = vec![false; (end - first) as usize];
        self.closed.iter().for_each(|it| {
            match has_closed.get_mut(it.0.wrapping_sub(first) as usize) {
                Some(has_closed) => *has_closed = true,
                None => delta.closed.push(it),
            }
        });
        delta.closed.sort_unstable();
        let cancelled = self.closed.len() - delta.closed.len();
        delta.opened.reserve_exact(self.opened.len() - cancelled);
        let is_open = |it: &StoredHold| !has_closed[(it.position.0 - first) as usize];
        (self.opened.iter().filter(is_open)).for_each(|it| delta.opened.push(it));
        assert_eq!(
            delta.opened.len() + cancelled,
            self.opened.len(),
            "only an open hold is closed"
        );
    }

    /// Sorts each chunk of the journal by part, within the processor's cache, and then merges each
    /// part's pieces in order. So memory is only read in sequence.
    fn pack_balances(&mut self, size: u32) -> BTreeMap<u32, Vec<u8>> {
        let part_of = |item: &(u64, Balances)| (item.0 >> 32) as u32;
        let mut scratch = Vec::new();
        let mut chunks = Vec::new();
        for chunk in self.balances.chunks_mut() {
            // The slot gives way to its part and its place there, so that it is divided only once.
            for (word, _) in chunk.iter_mut() {
                prefetch_later(word);
                let slot = *word as Slot;
                *word = u64::from(slot / size) << 32 | u64::from(slot % size);
            }
            radix::sort_by_key_with(chunk, &mut scratch, part_of);
            chunks.push(&chunk[..]);
        }
        let mut patches = BTreeMap::new();
        let mut latest = LatestBalances::default();
        let mut unread = chunks.clone();
        while let Some(part) = unread.iter().filter_map(|it| it.first()).map(part_of).min() {
            latest.clear();
            let mut count = 0;
            for (nth, (chunk, unread)) in chunks.iter().zip(&mut unread).enumerate() {
                let first = nth * CHUNK + chunk.len() - unread.len();
                let own = unread.iter().take_while(|it| part_of(it) == part);
                let mut taken = 0;
                for (word, _) in own {
                    prefetch_later(word);
                    latest.set(*word as Slot, (first + taken) as u32);
                    taken += 1;
                }
                *unread = &unread[taken..];
                count += taken;
            }
            let at = |index: u32| &chunks[index as usize / CHUNK][index as usize % CHUNK].1;
            let patch = latest.patch(
                count * USUAL_BALANCE_SIZE,
                at,
                #[expect(
                    clippy::redundant_closure,
                    reason = "only a closure is sure to be inlined"
                )]
                #[inline(always)]
                |out, balances, newest| write_balances(out, balances, newest),
            );
            patches.insert(part, patch);
        }
        patches
    }
}

/// What a stretch of the log adds to the parts.
#[derive(Default)]
pub struct Delta {
    /// The patches for each part of balances that has any, by its number.
    pub balances: BTreeMap<u32, Vec<u8>>,
    /// A checksum of the changed accounts' attributes, as they were in memory. It makes the
    /// checkpoint of a replica whose memory has gone wrong differ from its peers'.
    pub digest: u64,
    /// The holds that have opened and are still open, in order.
    pub(super) opened: Vec<StoredHold>,
    /// The earlier holds that have closed, in order.
    pub(super) closed: Vec<Position>,
}

impl Delta {
    /// Adds the next stretch of the log.
    pub fn append(&mut self, mut later: Self) {
        for (part, mut patch) in later.balances {
            match self.balances.get_mut(&part) {
                Some(patches) => patches.append(&mut patch),
                None => _ = self.balances.insert(part, patch),
            }
        }
        self.digest = self.digest.rotate_left(1) ^ later.digest;
        cancel(&mut self.opened, &mut later.closed);
        self.opened.append(&mut later.opened);
        self.closed.append(&mut later.closed);
        self.closed.sort();
    }

    /// Brings the parts of holds up to date. A part takes new holds until it has `size` open ones.
    pub fn patch_holds(&self, parts: &mut Vec<HoldPart>, size: u32) {
        distribute(parts, &self.closed, &self.opened, size);
    }
}
