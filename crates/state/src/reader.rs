//! Reads entries and outcomes from the log as it was at one position, whether their segments are on
//! disk or still in memory.

pub(crate) mod attachments;
mod kept_times;

pub(crate) use kept_times::NO_END;

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{BankId, Cycle, Link, Outcome, Side};
use mendlog_receipt::TreeHash;
use mendlog_store::{Block, BlockRef, Damage, Flaw, LogBlock, Store, Table};

use self::attachments::continued_from;
use crate::annotations::{NEAR_SEGMENTS, Rows};
use crate::bank_index::{BankKey, RecipientsCache};
use crate::catalog::Catalog;
use crate::index::{self, AnyBankKey, Key};
use crate::memo::{Facts, Memo};
use crate::open_segment::OpenSegment;
use crate::outcome::OutcomeRecord;
use crate::payload::{Payload, payloads};
use crate::segment_index::{LastLeaf, LastOutcomes};
use crate::work::STEP_BLOCKS;
use crate::{Entry, Epoch, SegmentIndex};

/// Reads the log and its outcomes as they were at `position`. Every position passed to its methods
/// must be in `1..=position`.
pub(crate) struct LogReader<'a> {
    pub store: &'a Store,
    pub catalog: &'a Catalog,
    pub position: Position,
    last_table: LastLeaf,
    last_records: LastOutcomes,
    last_annotations: RefCell<Rows>,
    /// The segment list of the pruned epoch that was read most recently. It is kept to avoid
    /// fetching the list from the archive again.
    last_epoch: RefCell<Vec<SegmentIndex>>,
    memo: Option<&'a Memo>,
    /// Gives the ledger's loading phase, which may be ahead of `position`. Without it,
    /// [`Self::position_at`] goes by entries' own times.
    pub loading: &'a dyn Fn() -> std::sync::Arc<mendlog_ledger::Loading>,
}

/// A range of more log blocks than this is read sequentially and bypasses every cache, so that it
/// does not evict more useful blocks.
const SHORT_STRETCH_BLOCKS: usize = 8;

/// How many entries to prefetch at a time when reading from the archive. The segment table leaves
/// that are fetched for these entries must all fit in the cache.
const PREFETCH_POSITIONS: usize = 64;

/// How to cache log blocks that are read from the disk.
#[derive(Clone, Copy)]
pub(crate) enum Caching {
    /// Keep the blocks in the store's cache, because other readers are likely to want them soon.
    Keep,
    /// Keep the blocks only in the operating system's page cache.
    PageCache,
    Skip,
}

enum Source<'a> {
    Disk(SegmentIndex),
    Memory(&'a OpenSegment),
}

impl<'a> LogReader<'a> {
    /// A reader for one query.
    pub fn new(store: &'a Store, catalog: &'a Catalog, position: Position) -> Self {
        Self {
            store,
            catalog,
            position,
            last_table: LastLeaf::default(),
            last_records: LastOutcomes::default(),
            last_annotations: RefCell::default(),
            last_epoch: RefCell::default(),
            memo: None,
            loading: &Default::default,
        }
    }

    /// Makes the reader take what it can from `memo`, and add to it what it reads.
    pub fn with_memo(self, memo: Option<&'a Memo>) -> Self {
        Self { memo, ..self }
    }

    /// The memo for facts about the entry at `position`. There is none while the entry's segment is
    /// open, since its annotations can still change.
    pub fn memo_for(&self, position: Position) -> Option<&'a Memo> {
        self.memo.filter(|_| self.open_segment(position).is_none())
    }

    /// Takes a fact about the entry at `position` from the memo, or else reads and remembers it.
    fn memoized<K: Ord, V: Clone>(
        &self,
        position: Position,
        facts: fn(&Memo) -> &Facts<K, V>,
        key: K,
        read: impl FnOnce() -> Result<V, Damage>,
    ) -> Result<V, Damage> {
        let Some(facts) = self.memo_for(position).map(facts) else {
            return read();
        };
        if let Some(known) = facts.get(&key) {
            return Ok(known);
        }
        read().inspect(|value| facts.insert(key, value.clone()))
    }

    /// Looks keys up in the ID window, and returns the log position of each. Positions after the
    /// reader's own are treated as not found.
    pub fn look_up(&self, keys: &[Key]) -> Result<Vec<Option<Position>>, Damage> {
        self.look_up_in(self.catalog.horizon_epochs..u32::MAX, keys)
    }

    /// Looks keys up in a range of epochs, and returns the first log position of each. Positions
    /// after the reader's own are treated as not found. An epoch that has left the ID window is
    /// searched in the archive.
    pub fn look_up_in(
        &self,
        epochs: Range<u32>,
        keys: &[Key],
    ) -> Result<Vec<Option<Position>>, Damage> {
        let part = self.catalog.index_of(epochs);
        let mut found = index::look_up(self.store, part.runs, keys)?;
        for open_segment in part.open_segments {
            open_segment.look_up(keys, &mut found);
        }
        for &run in part.unloaded.iter().rev() {
            let older = self.look_up_unloaded(run, keys)?;
            for (found, older) in found.iter_mut().zip(older) {
                *found = older.or(*found);
            }
        }
        let within = Position(1)..=self.position;
        Ok(found
            .into_iter()
            .map(|found| found.filter(|position| within.contains(position)))
            .collect())
    }

    /// Looks keys up among the transfer IDs that are kept for good, from before the ID window.
    pub fn look_up_kept(&self, keys: &[Key]) -> Result<Vec<Option<Position>>, Damage> {
        let mut found = index::look_up(self.store, self.catalog.kept(), keys)?;
        for segment in self.catalog.unwritten_before_window() {
            segment.flush().look_up_kept(
                &self.catalog.kept_keys,
                self.catalog.geometry,
                keys,
                &mut found,
            );
        }
        let is_applied = |position: &Position| *position <= self.position;
        Ok(found.into_iter().map(|it| it.filter(is_applied)).collect())
    }

    /// Like [`Self::look_up_any_bank`], among the transfer IDs that are kept for good.
    pub fn look_up_kept_any_bank(&self, wanted: &[AnyBankKey]) -> Result<Vec<Position>, Damage> {
        let mut found = index::look_up_any_bank(self.store, self.catalog.kept(), wanted)?;
        for segment in self.catalog.unwritten_before_window() {
            segment.flush().look_up_kept_any_bank(
                &self.catalog.kept_keys,
                self.catalog.geometry,
                wanted,
                &mut found,
            );
        }
        found.retain(|&position| position <= self.position);
        Ok(found)
    }

    /// Looks keys up in the index run of an epoch that has left the ID window.
    fn look_up_unloaded(&self, run: Table, keys: &[Key]) -> Result<Vec<Option<Position>>, Damage> {
        let Some(memo) = self.memo else {
            return index::look_up_unloaded(self.store, run, keys);
        };
        let epoch = self.epoch_of_run(run);
        let find = |&key: &Key| {
            if !memo.has_searched(key, epoch) {
                let found = index::look_up_unloaded(self.store, run, &[key])?[0];
                memo.add_search(key, epoch, found);
            }
            Ok(memo.found(key, epoch))
        };
        keys.iter().map(find).collect()
    }

    /// Fetches, in parallel, the archived blocks that looking each key up in its epoch will need.
    pub fn prefetch_look_ups(&self, look_ups: impl Iterator<Item = (u32, Key)>) {
        if !self.store.is_read_through() {
            return;
        }
        let run = |epoch| self.catalog.index_of(epoch..epoch + 1).unloaded.pop();
        let look_ups: Vec<(Table, Key)> = look_ups
            .filter(|&(epoch, key)| !self.memo.is_some_and(|memo| memo.has_searched(key, epoch)))
            .filter_map(|(epoch, key)| Some((run(epoch)?, key)))
            .collect();
        index::prefetch_unloaded(self.store, &look_ups);
    }

    fn epoch_of_run(&self, run: Table) -> u32 {
        run.name.first / self.store.geometry().epoch_segments()
    }

    /// Returns the log positions of all keys in a range of epochs that match any of `wanted`, in no
    /// particular order. Positions after the reader's own are left out.
    pub fn look_up_any_bank(
        &self,
        epochs: Range<u32>,
        wanted: &[AnyBankKey],
    ) -> Result<Vec<Position>, Damage> {
        let part = self.catalog.index_of(epochs);
        let mut found = index::look_up_any_bank(self.store, part.runs, wanted)?;
        for open_segment in part.open_segments {
            open_segment.look_up_any_bank(wanted, &mut found);
        }
        for &run in &part.unloaded {
            found.extend(index::look_up_any_bank_unloaded(self.store, run, wanted)?);
        }
        found.retain(|position| (Position(1)..=self.position).contains(position));
        Ok(found)
    }

    /// Returns the outcome records of the entries at these log positions, which need not be
    /// adjacent.
    pub fn scattered_records(&self, positions: &[Position]) -> Result<Vec<OutcomeRecord>, Damage> {
        self.map_prefetched(
            positions,
            |memo| &memo.records,
            |position| self.record(position),
        )
    }

    /// Returns the outcome record of one entry, and prefetches what is needed to read the entry
    /// itself.
    pub fn record(&self, position: Position) -> Result<OutcomeRecord, Damage> {
        let read = || match self.source(position)? {
            Source::Disk(segment) => segment.record(self.store, position, &self.last_records),
            Source::Memory(open_segment) => Ok(open_segment.records(position..position + 1)[0]),
        };
        self.memoized(position, |memo| &memo.records, position, read)
    }

    /// Returns the outcome records of a range of entries, which must all be in one segment.
    pub fn records(&self, positions: Range<Position>) -> Result<Vec<OutcomeRecord>, Damage> {
        match self.source(positions.start)? {
            Source::Disk(segment) => segment.records(self.store, positions),
            Source::Memory(open_segment) => Ok(open_segment.records(positions)),
        }
    }

    /// Returns the range of up to `count` positions that starts at `first`. The range is cut short
    /// at the end of `first`'s segment, and at the reader's position.
    pub fn stretch(&self, first: Position, count: u64) -> Result<Range<Position>, Damage> {
        let end = match self.source(first)? {
            Source::Disk(segment) => segment.end,
            Source::Memory(open_segment) => open_segment.end(),
        };
        Ok(first..(first + count).min(end.position.min(self.position) + 1))
    }

    /// Reads the blocks that have a non-empty range that [`stretch`](Self::stretch) returned, with
    /// its attachments. It stops `most` blocks after the one in which the first entry ends, and
    /// then shortens the range to what it has read.
    pub fn stretch_blocks(
        &self,
        stretch: &mut Range<Position>,
        most: usize,
    ) -> Result<Vec<LogBlock>, Damage> {
        let first = self.locate(stretch.start)?;
        let last = self.locate(Position(stretch.end.0 - 1))?;
        let indexes = first.address.index()
            ..last
                .address
                .index()
                .min(first.address.index() + most as u64)
                + 1;
        let names = match self.source(stretch.start)? {
            Source::Disk(segment) => segment.log_blocks(self.store, indexes)?,
            Source::Memory(open_segment) => open_segment.log_blocks(indexes),
        };
        let caching = if names.len() <= SHORT_STRETCH_BLOCKS {
            Caching::PageCache
        } else {
            Caching::Skip
        };
        let mut blocks = self.blocks(&names, caching)?;
        stretch.end = stretch
            .end
            .min(blocks.last().map_or(stretch.start, |it| it.last() + 1));
        while let Some(name) = blocks
            .first()
            .and_then(|it| continued_from(it, stretch.start))
        {
            blocks.splice(..0, self.blocks(&[name], caching)?);
        }
        Ok(blocks)
    }

    /// Calls `visit` for each entry in `stretch` that is in `bank`'s feed, until `visit` returns
    /// `Break`. The arguments to `visit` are the entry's position, and whether the entry was
    /// accepted.
    pub fn scan_bank<B>(
        &self,
        bank: BankId,
        stretch: Range<Position>,
        visit: impl FnMut(Position, bool) -> ControlFlow<B>,
    ) -> Result<ControlFlow<B>, Damage> {
        match self.source(stretch.start)? {
            Source::Disk(segment) => segment.scan_bank(self.store, bank, stretch, visit),
            Source::Memory(open_segment) => Ok(open_segment.scan_bank(bank, stretch, visit)),
        }
    }

    /// Returns the keys of every bank for a [stretch](Self::stretch), in log order. Their offsets count
    /// from its start. A segment on the disk is read through `cache`.
    pub fn bank_keys(
        &self,
        stretch: Range<Position>,
        cache: &RecipientsCache,
    ) -> Result<Vec<BankKey>, Damage> {
        match self.source(stretch.start)? {
            Source::Memory(open_segment) => Ok(open_segment.bank_keys(stretch)),
            Source::Disk(segment) => {
                let all = cache.get(segment.start.position, || segment.recipients(self.store))?;
                let offset = |position| (position - (segment.start.position + 1)) as usize;
                let recipients = all[offset(stretch.start)..offset(stretch.end)]
                    .iter()
                    .zip(0..);
                let keys = recipients.flat_map(|(it, nth)| {
                    it.banks().map(move |bank| BankKey::lower_bound(bank, nth))
                });
                Ok(keys.collect())
            }
        }
    }

    /// Whether the entry at `position` names an account that `bank` owned when it was logged.
    pub fn is_in_feed(&self, bank: BankId, position: Position) -> Result<bool, Damage> {
        let read = || {
            let found = self.scan_bank(bank, position..position + 1, |_, _| ControlFlow::Break(()));
            Ok(found?.is_break())
        };
        self.memoized(position, |memo| &memo.in_feed, (bank, position), read)
    }

    /// Returns an account's balance after one of its transfers, if the balance was recorded. It is
    /// recorded only for transfers that have a [skip key](crate::statement).
    pub fn balance_after(&self, link: Link) -> Result<Option<i64>, Damage> {
        let read = || match self.source(link.position)? {
            Source::Disk(segment) => segment.annotations().balance(self.store, link),
            Source::Memory(open_segment) => Ok(open_segment.balance(link)),
        };
        let key = (link.position, link.side == Side::Debit);
        self.memoized(link.position, |memo| &memo.balances, key, read)
    }

    /// Returns what the accepted sweep at `position` moved.
    pub fn moved(&self, position: Position) -> Result<u64, Damage> {
        let read = || match self.source(position)? {
            Source::Disk(segment) => {
                let last = &mut self.last_annotations.borrow_mut();
                segment.annotations().moved(self.store, position, last)
            }
            Source::Memory(segment) => Ok(segment.moved(position).expect("it was annotated")),
        };
        self.memoized(position, |memo| &memo.moved, position, read)
    }

    /// Gives each accepted sweep among `entries` the amount that it moved.
    pub fn fill_sweeps(&self, entries: &mut [Entry]) -> Result<(), Damage> {
        for entry in entries {
            let position = entry.position;
            if let Some(amount) = entry.swept_amount() {
                *amount = self.moved(position)?;
            }
        }
        Ok(())
    }

    /// Returns the position of the entry that closed a hold, if it was soon enough to be annotated.
    pub fn closed_soon(&self, hold: Position) -> Result<Option<Position>, Damage> {
        let mut within = hold;
        for _ in 0..=NEAR_SEGMENTS {
            let source = self.source(within)?;
            let read = || match source {
                Source::Disk(segment) => segment.annotations().closed_by(self.store, hold),
                Source::Memory(open_segment) => Ok(open_segment.closed_by(hold)),
            };
            let found = self.memoized(within, |memo| &memo.closings, (hold, within), read)?;
            let (number, end, is_packed) = match source {
                Source::Disk(it) => (it.number(), it.end, it.keys.is_some()),
                Source::Memory(it) => (it.number, it.end(), it.is_packed),
            };
            let ends_epoch = (number + 1).is_multiple_of(self.catalog.geometry.epoch_segments());
            if found.is_some() || !is_packed || ends_epoch || end.position >= self.position {
                return Ok(found);
            }
            within = end.position + 1;
        }
        Ok(None)
    }

    /// Returns the last position that was logged at or before `time`, or 0. Times never decrease
    /// along the log, so this uses binary search: first over the epochs, then over one epoch's
    /// segments, and then over one segment's blocks.
    fn last_logged_by(&self, time: Timestamp) -> Result<Position, Damage> {
        let mut start = self.catalog.last_boundary_at(time);
        if let Some(epoch) = self.pruned_epoch(start.position + 1) {
            let segments = epoch.segments(self.store)?;
            let reached = segments.iter().rfind(|it| it.start.time <= time);
            start = reached.map_or(start, |segment| segment.start);
        }
        let source = self.source(start.position + 1)?;
        let end = match source {
            Source::Disk(segment) => segment.end,
            Source::Memory(open_segment) => open_segment.end(),
        };
        let mut last = end.position;
        let mut candidates = start.blocks..end.blocks;
        while time < end.time && !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            let name = match source {
                Source::Disk(segment) => segment.log_blocks(self.store, middle..middle + 1)?,
                Source::Memory(open_segment) => open_segment.log_blocks(middle..middle + 1),
            };
            // A block may have no entry, so its stamp is what counts.
            let stamp = self
                .blocks(&name, Caching::PageCache)?
                .first()
                .map(LogBlock::stamp);
            match stamp.filter(|stamp| stamp.time > time) {
                Some(stamp) => {
                    last = Position(stamp.first.0 - 1);
                    candidates.end = middle;
                }
                None => candidates.start = middle + 1,
            }
        }
        Ok(last.min(self.position))
    }

    /// Returns a settlement cycle that was closed at or before the reader's position.
    pub fn cycle(&self, number: u64) -> Result<Option<Cycle>, Damage> {
        // Binary search over the segments, starting with the newest, which nearly always has the
        // cycle. A step needs no I/O unless its segment's epoch has been pruned.
        let mut positions = Position(1)..self.position + 1;
        let mut probe = self.position;
        while !positions.is_empty() {
            let source = self.source(probe)?;
            let (start, end, cycles) = match &source {
                Source::Disk(segment) => (segment.start, segment.end, segment.cycles.numbers()),
                Source::Memory(open) => (open.start, open.end(), open.cycle_numbers()),
            };
            if number < cycles.start {
                positions.end = start.position + 1;
            } else if number >= cycles.end {
                positions.start = end.position + 1;
            } else {
                return match source {
                    Source::Disk(segment) => segment.cycle(self.store, number).map(Some),
                    Source::Memory(open) => Ok(open.cycle(number)),
                };
            }
            // Probe the oldest segment that is listed in memory before any pruned segment, because
            // finding a pruned segment means reading its epoch's table from the archive.
            let first_listed = self.first_listed() + 1;
            probe = if positions.contains(&first_listed) && positions.start < first_listed {
                first_listed
            } else {
                Position(positions.start.0.midpoint(positions.end.0))
            };
        }
        Ok(None)
    }

    /// The last position before the segment that holds `position`.
    pub fn segment_start(&self, position: Position) -> Result<Position, Damage> {
        Ok(match self.source(position)? {
            Source::Disk(segment) => segment.start.position,
            Source::Memory(open_segment) => open_segment.start.position,
        })
    }

    /// Returns the hash at `offset` among the receipt tree's nodes in the segment that holds
    /// `position`. The node must have been hashed already.
    pub fn tree_node(&self, position: Position, offset: u64) -> Result<TreeHash, Damage> {
        match self.source(position)? {
            Source::Disk(segment) => segment.tree_node(self.store, offset),
            Source::Memory(open_segment) => Ok(open_segment.tree_node(offset)),
        }
    }

    /// The segment that holds a position, if it is still in memory.
    pub fn open_segment(&self, position: Position) -> Option<&OpenSegment> {
        self.catalog
            .open_segments
            .iter()
            .rfind(|open_segment| open_segment.start.position < position)
            .map(|open_segment| &**open_segment)
    }

    /// Reads the entries at the given positions, which must be in ascending order, and pairs each
    /// with the outcome given for it.
    pub fn entries(&self, wanted: &[(Position, Option<Outcome>)]) -> Result<Vec<Entry>, Damage> {
        self.entries_with(wanted, Caching::PageCache)
    }

    /// Like [`entries`](Self::entries), but the caller chooses whether the log blocks that are read
    /// stay in the store's cache.
    pub fn entries_with(
        &self,
        wanted: &[(Position, Option<Outcome>)],
        caching: Caching,
    ) -> Result<Vec<Entry>, Damage> {
        let mut entries = self.logged_entries(wanted, caching)?;
        self.fill_sweeps(&mut entries)?;
        Ok(entries)
    }

    /// The entries as the log has them, without what sweeps moved.
    fn logged_entries(
        &self,
        wanted: &[(Position, Option<Outcome>)],
        caching: Caching,
    ) -> Result<Vec<Entry>, Damage> {
        let Some(memo) = self.memo else {
            return self.read_entries(wanted, caching);
        };
        let mut entries = Vec::with_capacity(wanted.len());
        let mut unread = Vec::new();
        for &(position, outcome) in wanted {
            let known = memo.entries.get(&position);
            match known.filter(|entry| entry.result.map(|(_, it)| it) == outcome) {
                Some(entry) => entries.push(entry),
                None => unread.push((position, outcome)),
            }
        }
        entries.extend(self.read_entries(&unread, caching)?);
        entries.sort_by_key(|entry| entry.position);
        Ok(entries)
    }

    fn read_entries(
        &self,
        wanted: &[(Position, Option<Outcome>)],
        caching: Caching,
    ) -> Result<Vec<Entry>, Damage> {
        let positions: Vec<Position> = wanted.iter().map(|&(position, _)| position).collect();
        let mut names = self.locate_all(&positions)?;
        names.dedup();
        let mut entries = Vec::with_capacity(wanted.len());
        self.visit(&names, caching, |payload| {
            if let Some(&(position, outcome)) = wanted.get(entries.len())
                && position == payload.position
            {
                let entry = Entry::new(&payload, outcome);
                if let Some(memo) = self.memo_for(position) {
                    memo.entries.insert(position, entry.clone());
                }
                entries.push(entry);
            }
        })?;
        Ok(entries)
    }

    fn visit(
        &self,
        names: &[BlockRef],
        caching: Caching,
        mut visit: impl FnMut(Payload),
    ) -> Result<(), Damage> {
        for names in names.chunks(STEP_BLOCKS) {
            for block in self.blocks(names, caching)? {
                payloads(&block).for_each(&mut visit);
            }
        }
        Ok(())
    }

    /// Reads and parses log blocks.
    pub fn blocks(&self, names: &[BlockRef], caching: Caching) -> Result<Vec<LogBlock>, Damage> {
        let blocks = match caching {
            Caching::Keep => self.store.read_scattered_and_cache(names)?,
            Caching::PageCache => self.store.read_scattered(names)?,
            Caching::Skip => self.store.read_all(names)?,
        };
        let parse = |block: Block| {
            let garbled = Damage {
                block: block.name(),
                flaw: Flaw::Garbled,
            };
            LogBlock::parse(block).ok_or(garbled)
        };
        blocks.into_iter().map(parse).collect()
    }

    /// Calls `read` for each position. When history may come from the archive, this first fetches
    /// the leaves for a group of positions in parallel. Each call of `read` would otherwise wait
    /// for its own round trips to the archive. Nothing is fetched for a position whose result is
    /// among the memo's `facts`.
    fn map_prefetched<T: Clone>(
        &self,
        positions: &[Position],
        facts: fn(&Memo) -> &Facts<Position, T>,
        read: impl Fn(Position) -> Result<T, Damage>,
    ) -> Result<Vec<T>, Damage> {
        let mut results = Vec::with_capacity(positions.len());
        for positions in positions.chunks(PREFETCH_POSITIONS) {
            if self.store.is_read_through() {
                let mut unread = positions.to_vec();
                unread.retain(|it| self.memo.is_none_or(|memo| facts(memo).get(it).is_none()));
                self.prefetch(&unread)?;
            }
            for &position in positions {
                results.push(read(position)?);
            }
        }
        Ok(results)
    }

    fn prefetch(&self, positions: &[Position]) -> Result<(), Damage> {
        let mut epochs: Vec<&Epoch> = positions
            .iter()
            .filter(|&&position| {
                self.memo
                    .is_none_or(|memo| memo.segment(position).is_none())
            })
            .filter_map(|&position| self.pruned_epoch(position))
            .collect();
        epochs.dedup();
        let tables = epochs
            .into_iter()
            .flat_map(|epoch| epoch.table.uncached_paths(self.store, &epoch.leaves()));
        self.store.prefetch_all(tables.collect());

        let mut addresses = Vec::new();
        for &position in positions {
            if let Source::Disk(segment) = self.source(position)? {
                addresses.extend(
                    segment
                        .table
                        .uncached_paths(self.store, &segment.leaves_for(self.store, position)),
                );
            }
        }
        self.store.prefetch_all(addresses);
        Ok(())
    }

    /// The epoch that holds a position, if that epoch has been pruned and the catalog therefore no
    /// longer lists its segments.
    pub fn pruned_epoch(&self, position: Position) -> Option<&Epoch> {
        let epochs = &self.catalog.epochs;
        let epoch = epochs.get(epochs.partition_point(|epoch| epoch.end.position < position));
        epoch.filter(|_| position <= self.first_listed())
    }

    /// The position just before the oldest segment that the catalog lists. Earlier segments have
    /// been pruned, and are found through their epochs' tables.
    fn first_listed(&self) -> Position {
        let Catalog {
            segments,
            open_segments,
            ..
        } = self.catalog;
        let start = segments
            .first()
            .map_or(open_segments[0].start, |segment| segment.start);
        start.position
    }

    /// The block in which each of these entries ends.
    pub fn locate_all(&self, positions: &[Position]) -> Result<Vec<BlockRef>, Damage> {
        self.map_prefetched(
            positions,
            |memo| &memo.blocks,
            |position| self.locate(position),
        )
    }

    fn locate(&self, position: Position) -> Result<BlockRef, Damage> {
        let read = || match self.source(position)? {
            Source::Disk(segment) => segment.locate_with(self.store, position, &self.last_table),
            Source::Memory(open_segment) => Ok(open_segment.locate(position)),
        };
        self.memoized(position, |memo| &memo.blocks, position, read)
    }

    /// Finds the segment that holds a position. For a pruned segment, this reads its epoch's table.
    fn source(&self, position: Position) -> Result<Source<'_>, Damage> {
        if let Some(open_segment) = self.open_segment(position) {
            return Ok(Source::Memory(open_segment));
        }
        let find = |segments: &[SegmentIndex]| {
            let segment = segments
                .get(segments.partition_point(|segment| segment.end.position < position))?;
            (segment.start.position < position).then_some(*segment)
        };
        let known = find(&self.catalog.segments).or_else(|| self.memo?.segment(position));
        if let Some(segment) = known {
            return Ok(Source::Disk(segment));
        }
        let mut old = self.last_epoch.borrow_mut();
        if find(&old).is_none() {
            *old = self
                .pruned_epoch(position)
                .expect("every position is in some segment")
                .segments(self.store)?;
        }
        let segment = find(&old).expect("an epoch's segments cover it");
        if let Some(memo) = self.memo {
            memo.add_segment(segment);
        }
        Ok(Source::Disk(segment))
    }
}
