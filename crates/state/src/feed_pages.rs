//! Reads pages of a feed from the log. A bank's page is found through the bank index, so only the
//! log blocks that hold that bank's entries are read.

use std::ops::ControlFlow;

use mendlog_base::Position;
use mendlog_ledger::{BankId, Caller, Outcome};
use mendlog_store::Damage;

use crate::Entry;
use crate::entry::MAX_ANNEX_OVERHEAD;
use crate::payload::visit_whole;
use crate::reader::{Caching, LogReader};
use crate::work::STEP_BLOCKS;

/// One page of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// All of the feed's entries after the previous page, up to and including `through`. There may
    /// be none.
    pub entries: Vec<Entry>,
    /// How far the log has been read. The next page starts after this position.
    pub through: Position,
}

impl Page {
    /// About how many bytes of memory the entries take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + annex_bytes(&self.entries)
    }
}

/// About how many bytes of memory the annexes of `entries` take.
pub(crate) fn annex_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.annex.bytes()).sum()
}

/// A page of a bank's feed ends once its annexes have this many bytes.
const PAGE_ANNEX_BYTES: usize = 512 << 10;

/// The most that [`annex_bytes`] gives for a page of `feed` with up to `limit` entries.
pub(crate) fn most_page_annex_bytes(feed: Caller, limit: usize) -> usize {
    let largest = MAX_ANNEX_OVERHEAD + mendlog_ledger::MAX_ATTACHMENT;
    let most = match feed {
        Caller::Bank(_) => PAGE_ANNEX_BYTES + largest,
        Caller::Operator => {
            STEP_BLOCKS * mendlog_store::BLOCK_SIZE + limit * MAX_ANNEX_OVERHEAD + largest
        }
    };
    most.min(limit * largest)
}

/// Counts the annexes of a page, which ends once they come to 512 KiB. It then fits in a bank's
/// smallest memory quota.
#[derive(Default)]
pub(crate) struct AnnexBudget(usize);

impl AnnexBudget {
    /// Whether the page has room for another entry.
    pub fn has_room(&self) -> bool {
        self.0 < PAGE_ANNEX_BYTES
    }

    /// Counts `entry`, and returns whether the page had room for it.
    pub fn admits(&mut self, entry: &Entry) -> bool {
        let had_room = self.has_room();
        self.0 += entry.annex.bytes() + entry.annex.omitted();
        had_room
    }
}

/// The most segments that one page searches. Each segment costs a few reads even if it holds
/// nothing for the bank.
const MAX_SEGMENTS: usize = 16;

/// The log is divided into aligned windows of this many positions, and a page of a bank's feed
/// normally stops at the end of a window. One window's log blocks take about a sixth of the cache.
///
/// Banks that are catching up together therefore read the same window at the same time, and a block
/// that is read for one bank is still cached for the others. Otherwise each block would be read
/// from disk once for every bank that has an entry in the block.
pub const WINDOW_POSITIONS: u64 = 1 << 16;

/// A page of a bank's feed normally stops at the next multiple of [`WINDOW_POSITIONS`]. It
/// continues past that point if it has fewer entries than this, so that a bank with few entries
/// needs few round trips.
const MIN_ENTRIES: usize = 32;

/// Reads up to `limit` entries of the whole log, from about a megabyte of one segment at most.
pub(crate) fn whole_page(
    reader: &LogReader,
    after: Position,
    limit: usize,
) -> Result<Page, Damage> {
    if after >= reader.position || limit == 0 {
        return Ok(Page {
            entries: Vec::new(),
            through: after,
        });
    }
    let mut entries = Vec::with_capacity(limit.min((reader.position - after) as usize));
    let through = visit_page(reader, after, limit, |entry| entries.push(entry))?;
    Ok(Page { entries, through })
}

/// Calls `visit` with each entry of a [`whole_page`], of which there must be one. Returns the last
/// position.
#[inline]
pub(crate) fn visit_page(
    reader: &LogReader,
    after: Position,
    limit: usize,
    mut visit: impl FnMut(Entry),
) -> Result<Position, Damage> {
    let mut stretch = reader.stretch(after + 1, limit as u64)?;
    let blocks = reader.stretch_blocks(&mut stretch, STEP_BLOCKS)?;
    let records = reader.records(stretch)?;
    let mut count = 0;
    let mut filled = Ok(());
    visit_whole(
        &blocks,
        #[inline(always)]
        |payload, attachment| {
            if let Some(record) = records.get(count).filter(|_| payload.position > after) {
                let mut entry = Entry::whole(payload, attachment, record.outcome());
                if filled.is_ok() && entry.swept_amount().is_some() {
                    filled = reader.fill_sweeps(std::slice::from_mut(&mut entry));
                }
                visit(entry);
                count += 1;
            }
        },
    );
    filled.map(|()| after + count as u64)
}

/// Reads up to `limit` entries of one bank's feed. It searches at most `limit` segments, so that a
/// lower limit also makes a page quicker if the bank has few entries.
pub(crate) fn bank_page(
    reader: &LogReader,
    bank: BankId,
    after: Position,
    limit: usize,
) -> Result<Page, Damage> {
    let mut found: Vec<(Position, Option<Outcome>)> = Vec::new();
    let mut through = after;
    for _ in 0..limit.clamp(1, MAX_SEGMENTS) {
        if through >= reader.position {
            break;
        }
        let stretch = reader.stretch(through + 1, reader.position - through)?;
        through = Position(stretch.end.0 - 1);
        let scanned = reader.scan_bank(bank, stretch, |position, accepted| {
            let starts_window = found
                .last()
                .is_some_and(|&(last, _)| window(last) != window(position));
            if found.len() >= limit || (starts_window && found.len() >= MIN_ENTRIES) {
                return ControlFlow::Break(position);
            }
            found.push((position, accepted.then_some(Outcome::Accepted)));
            ControlFlow::Continue(())
        })?;
        if let ControlFlow::Break(left_out) = scanned {
            through = Position(left_out.0 - 1);
            break;
        }
    }
    let refused = found
        .iter()
        .filter(|(_, outcome)| outcome.is_none())
        .map(|&(position, _)| position);
    let records = reader.scattered_records(&refused.collect::<Vec<_>>())?;
    for ((_, outcome), record) in found
        .iter_mut()
        .filter(|(_, outcome)| outcome.is_none())
        .zip(records)
    {
        *outcome = record.outcome();
    }
    let mut entries = Vec::with_capacity(found.len());
    let mut budget = AnnexBudget::default();
    for wanted in found.chunks(STEP_BLOCKS / 2) {
        if budget.has_room() {
            let read = reader.entries_with(wanted, Caching::Keep)?;
            entries.extend(read.into_iter().take_while(|it| budget.admits(it)));
        }
    }
    if let Some(&(left_out, _)) = found.get(entries.len()) {
        through = Position(left_out.0 - 1);
    }
    Entry::screen(&mut entries, Caller::Bank(bank));
    reader.attach(&mut entries, Caching::Keep)?;
    Ok(Page { entries, through })
}

fn window(position: Position) -> u64 {
    position.0 / WINDOW_POSITIONS
}
