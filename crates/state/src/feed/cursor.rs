//! A consumer's position in a feed, and the choice of where its next page comes from.
//!
//! Every page, whether from the in-memory tail or from history, holds all of the feed's entries
//! after the cursor's position and up to some later position. So a cursor can switch between the
//! two sources at any page, without skipping or repeating an entry.

use std::ops::RangeInclusive;
use std::time::Duration;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::Caller;

use super::{Backlog, Page, PageEncoder, Tail, TailChunk, tail};
use crate::plain_entry::{EntrySink, PlainEntry};
use crate::{Answer, Entry, Found, Query};

/// The most entries in a page. An entry is under 500 bytes even as JSON, so a page is well under
/// gRPC's 4 MiB.
const MAX_PAGE: usize = 4096;

/// The initial size of a feed's page, in entries, and normally also the smallest. Only a bank's
/// first page and pages from a slow disk are smaller. Pages start small because a waiting query
/// reserves memory for a full page, and hundreds of subscribers may connect at once. They grow only
/// when the previous page was well filled.
const MIN_PAGE: usize = 256;

/// The size of the first page of a bank's feed, in entries. Each entry may cost several disk reads,
/// so on a slow disk a larger page could miss the call's deadline. The consumer would then reopen
/// the feed again and again without making progress.
const FIRST_BANK_PAGE: usize = 24;

/// A feed is dense if it has one in this many of the log's entries. An entry that is read through the
/// bank index costs about as much as this many in a chunk.
const DENSE_SHARE: u64 = 20;

/// A consumer's position in a feed, and the limits on how far to read.
///
/// Until the cursor [is finished](Self::is_finished), get each page with
/// [`read_tail`](Self::read_tail). If `read_tail` returns `None`, run [`query`](Self::query) and
/// pass the answer to [`on_answer`](Self::on_answer).
#[derive(Clone, Debug)]
pub struct Cursor {
    feed: Caller,
    after: Position,
    /// How many more entries the consumer wants.
    remaining: usize,
    follow: bool,
    /// Entries of other times are left out.
    times: RangeInclusive<Timestamp>,
    /// The last position that the consumer wants.
    last: Position,
    /// Where the log ended when the first page was read.
    opened_at: Option<Position>,
    /// How many log positions the end of the last page was behind the end of the log, when that
    /// page was read. `None` before the first page.
    behind: Option<u64>,
    page_size: usize,
    /// The size limit that applied to the last page.
    last_page_size: usize,
    is_dense: bool,
}

impl Cursor {
    /// Creates a cursor over the entries that `feed` may see, starting after position `after`. With
    /// `follow`, it does not stop at the end of the log.
    pub fn new(feed: Caller, after: Position, limit: Option<usize>, follow: bool) -> Self {
        let remaining = limit.unwrap_or(usize::MAX);
        let page_size = if feed == Caller::Operator {
            MIN_PAGE
        } else {
            FIRST_BANK_PAGE
        };
        Self {
            feed,
            after,
            remaining,
            follow,
            times: Timestamp(0)..=Timestamp(u64::MAX),
            last: Position(u64::MAX),
            opened_at: None,
            behind: None,
            page_size,
            last_page_size: page_size,
            is_dense: false,
        }
    }

    /// Makes the cursor leave out entries that are not [shown](Entry::shown_time) within `times`. The
    /// caller guarantees that none through position `earlier` is, so those are skipped without being read.
    pub fn keep_to_times(&mut self, times: RangeInclusive<Timestamp>, earlier: Position) {
        self.times = times;
        self.after = self.after.max(earlier);
    }

    /// Makes the cursor finish at position `last` at the latest.
    pub fn stop_at(&mut self, last: Position) {
        self.last = self.last.min(last);
    }

    /// The caller whose feed the cursor reads. Queries must be made as this caller.
    pub fn feed(&self) -> Caller {
        self.feed
    }

    /// Returns whether the cursor has returned every entry that was requested.
    pub fn is_finished(&self) -> bool {
        self.remaining == 0
            || self.after >= self.last
            || (!self.follow && self.opened_at.is_some_and(|end| self.after >= end))
    }

    /// Whether the last page reached the end of the log, so that the caller should wait for new
    /// entries before reading again.
    pub fn is_caught_up(&self) -> bool {
        self.behind == Some(0)
    }

    /// Whether the cursor is so far behind the end of the log that the next page's blocks are
    /// unlikely to be in the cache.
    pub fn is_far_behind(&self) -> bool {
        self.behind
            .is_some_and(|positions| positions > Tail::CAPACITY as u64)
    }

    /// The position up to which the cursor has read the log.
    pub fn position(&self) -> Position {
        self.after
    }

    /// Where the log ended when the first page was read, if it has been.
    pub fn opened_at(&self) -> Option<Position> {
        self.opened_at
    }

    /// Returns the next page from the in-memory tail, or `None` if the caller must run a query
    /// instead.
    ///
    /// The first page never comes from the tail, because the tail may be stale. The first page must
    /// be a linearizable read, so that a feed includes every entry that was acknowledged before the
    /// feed was opened.
    pub fn read_tail(&mut self, tail: &Tail) -> Option<Page> {
        let mut entries = Vec::new();
        let through = self.read_tail_into(tail, &mut entries)?.through;
        Some(Page { entries, through })
    }

    /// Like [`read_tail`](Self::read_tail), but appends the page's entries to `encoder`.
    pub fn encode_tail(&mut self, tail: &Tail, encoder: &mut PageEncoder) -> Option<PageSummary> {
        self.read_tail_into(tail, encoder)
    }

    /// Like [`read_tail`](Self::read_tail), for a cursor that is behind `tail`.
    pub fn read_backlog(&mut self, backlog: &Backlog, tail: &Tail) -> Option<Page> {
        let mut entries = Vec::new();
        let chunks = backlog.chunks_after(self.after)?;
        let through = self
            .read_chunks(chunks, tail.through()?, &mut entries)?
            .through;
        Some(Page { entries, through })
    }

    /// Like [`read_backlog`](Self::read_backlog), but appends the page's entries to `encoder`.
    /// `log_end` is where the tail ends.
    pub fn encode_backlog(
        &mut self,
        backlog: &Backlog,
        log_end: Position,
        encoder: &mut PageEncoder,
    ) -> Option<PageSummary> {
        self.read_chunks(backlog.chunks_after(self.after)?, log_end, encoder)
    }

    fn read_tail_into(&mut self, tail: &Tail, sink: &mut impl EntrySink) -> Option<PageSummary> {
        self.read_chunks(tail.chunks_after(self.after)?, tail.through()?, sink)
    }

    fn read_chunks<'a>(
        &mut self,
        chunks: impl Iterator<Item = &'a TailChunk>,
        log_end: Position,
        sink: &mut impl EntrySink,
    ) -> Option<PageSummary> {
        self.opened_at?;
        let limit = self.page_size.min(self.remaining);
        let mut wanted = self.wanted(sink);
        let through = tail::read(chunks, self.feed, self.after, limit, &mut wanted);
        Some(self.advance(wanted, through, log_end))
    }

    /// Whether the last page had so large a share of the log that decoding all of the log is cheaper
    /// than reading this feed's entries one by one.
    pub fn is_dense(&self) -> bool {
        self.is_dense
    }

    /// The query for the next page of history.
    pub fn query(&self) -> Query {
        Query::Log {
            after: self.after,
            limit: self.page_size.min(self.remaining),
        }
    }

    /// Takes the page from the answer to [`query`](Self::query), and advances the cursor. Returns
    /// `None` if `answer` is for another kind of query.
    pub fn on_answer(&mut self, answer: Answer) -> Option<Page> {
        let Found::Log { entries, through } = answer.found else {
            return None;
        };
        self.opened_at.get_or_insert(answer.position);
        let mut kept = Vec::with_capacity(entries.len());
        let mut wanted = self.wanted(&mut kept);
        entries.into_iter().for_each(|entry| wanted.other(entry));
        let through = self.advance(wanted, through, answer.position).through;
        Some(Page {
            entries: kept,
            through,
        })
    }

    /// Limits the next page to the entries that can be read in half of `deadline`, given that the
    /// last page's query lasted `took`. Without this limit, pages would grow until a query timed
    /// out, and a slow disk would spend most of its time on pages that fail.
    pub fn fit_to_deadline(&mut self, took: Duration, deadline: Duration) {
        let fits = self.last_page_size as u128 * (deadline / 2).as_nanos() / took.as_nanos().max(1);
        self.page_size = fits.clamp(1, self.page_size as u128) as usize;
    }

    /// Limits the next page to `MIN_PAGE` entries. Call this when memory for queries is short.
    pub fn shrink_pages(&mut self) {
        self.page_size = self.page_size.min(MIN_PAGE);
    }

    fn wanted<'a, Sink>(&self, sink: &'a mut Sink) -> Wanted<'a, Sink> {
        let opened_at = self.opened_at.filter(|_| !self.follow);
        Wanted {
            sink,
            end: opened_at.map_or(self.last, |it| it.min(self.last)),
            times: self.times.clone(),
            count: 0,
            oldest: None,
        }
    }

    /// Moves the cursor past a page that was read through `through`, and chooses the size of the
    /// next page.
    fn advance<Sink>(
        &mut self,
        page: Wanted<Sink>,
        through: Position,
        log_end: Position,
    ) -> PageSummary {
        self.last_page_size = self.page_size;
        self.page_size = (page.count * 4).clamp(MIN_PAGE, MAX_PAGE);
        self.remaining -= page.count;
        let through = through.min(page.end).max(self.after);
        self.is_dense = page.count >= FIRST_BANK_PAGE
            && page.count as u64 * DENSE_SHARE >= through - self.after;
        self.after = through;
        self.behind = Some(log_end.0.saturating_sub(self.after.0));
        PageSummary {
            entries: page.count,
            oldest: page.oldest,
            through: self.after,
        }
    }
}

/// What is known of a page once it has been encoded.
#[derive(Clone, Copy, Debug)]
pub struct PageSummary {
    /// How many entries it has.
    pub entries: usize,
    /// The time of the first.
    pub oldest: Option<Timestamp>,
    /// See [`Page::through`].
    pub through: Position,
}

impl From<&Page> for PageSummary {
    fn from(page: &Page) -> Self {
        Self {
            entries: page.entries.len(),
            oldest: page.entries.first().map(|entry| entry.time),
            through: page.through,
        }
    }
}

/// Passes on the entries of a page that the consumer wants, and counts them.
struct Wanted<'a, Sink> {
    sink: &'a mut Sink,
    end: Position,
    times: RangeInclusive<Timestamp>,
    count: usize,
    oldest: Option<Timestamp>,
}

impl<Sink> Wanted<'_, Sink> {
    #[inline(always)]
    fn admit(&mut self, position: Position, time: Timestamp) -> Option<&mut Sink> {
        if position > self.end || !self.times.contains(&time) {
            return None;
        }
        self.count += 1;
        self.oldest.get_or_insert(time);
        Some(self.sink)
    }
}

impl<Sink: EntrySink> EntrySink for Wanted<'_, Sink> {
    #[inline(always)]
    fn plain(&mut self, entry: PlainEntry) {
        if let Some(sink) = self.admit(entry.position, entry.time) {
            sink.plain(entry);
        }
    }

    fn other(&mut self, entry: Entry) {
        if let Some(sink) = self.admit(entry.position, entry.shown_time()) {
            sink.other(entry);
        }
    }
}
