//! Account statements, read by following the links in the outcome records backward.
//!
//! An account links to its newest transfer, and each transfer links to the account's previous
//! transfer. To let a page start anywhere without walking the whole list, one in every
//! `skip_key_gap` of an account's transfers has a *skip key*: an index entry keyed by the account
//! and the transfer's ordinal. A higher ordinal always has a higher log position, so the skip keys
//! can be searched by bisection.
//!
//! A transfer with a skip key is also [annotated](crate::annotations) with the account's balance.
//! So computing a page's running balances needs fewer than `skip_key_gap` transfers from outside
//! the page.
//!
//! A replica that keeps a [statement index](crate::statement_index) takes the links and the
//! transfers from there when it can.
//!
//! When history is read from the archive, following each link costs a network round trip. To save
//! time, the reader then walks from all of the page's skip keys in parallel.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountHead, AccountId, Link, Operation, Outcome, Side, TransferKind};
use mendlog_store::Damage;

use crate::Entry;
use crate::index::Key;
use crate::outcome::OutcomeRecord;
use crate::reader::LogReader;
use crate::statement_index::{IndexedLines, StatementIndex};

/// One line of a statement: a transfer of the account, and its ordinal among the account's
/// transfers, from 1.
#[derive(Clone, Copy)]
struct Line {
    link: Link,
    ordinal: u64,
}

/// Which of an account's transfers are wanted.
pub(crate) struct Bounds {
    /// Only transfers below this log position are wanted.
    pub before: Option<Position>,
    /// Only transfers that were logged within this inclusive range of times are wanted.
    pub times: RangeInclusive<Timestamp>,
    /// The most transfers to return.
    pub limit: usize,
}

/// One page of a statement.
#[derive(Default)]
pub(crate) struct Page {
    /// The page's transfers, newest first.
    pub entries: Vec<Entry>,
    /// The account's balance after each transfer in `entries`.
    pub balances: Vec<i64>,
}

/// Reads the newest of the account's transfers that are within the bounds.
pub(crate) fn page(
    reader: &LogReader,
    index: &StatementIndex,
    account_head: AccountHead,
    bounds: &Bounds,
) -> Result<Page, Damage> {
    let Some(link) = account_head.newest else {
        return Ok(Page::default());
    };
    let walk = Walk {
        reader,
        indexed: IndexedLines::new(index, reader.store, account_head.state.account.id),
        account: account_head.state.account.id,
        gap: reader.store.geometry().skip_key_gap.into(),
    };
    let newest = Line {
        link,
        ordinal: account_head.count,
    };
    let positions = positions_within(reader, bounds)?;
    let before = positions.end;
    let limit = bounds.limit;

    let mut known = BTreeMap::new();
    let resumed = if link.position >= before {
        walk.forgotten_line_at(before)?
    } else {
        None
    };
    let mut start = newest;
    if resumed.is_none() {
        let mut most_links = limit as u64;
        if link.position >= before {
            start = walk.first_skip_key_from(newest, before)?.unwrap_or(newest);
            most_links += walk.gap;
        }
        if reader.store.is_read_through() {
            known = walk.links_in_parallel(start, most_links)?;
        }
    }

    // The walk may start at a transfer that is newer than the page. `skipped` counts the transfers
    // that it passes before the page begins.
    let mut links = Vec::new();
    let mut skipped = 0;
    let mut next = Some(resumed.unwrap_or(start.link));
    while let Some(link) = next.filter(|link| link.position >= positions.start) {
        links.push(link);
        skipped += usize::from(link.position >= before);
        if links.len() - skipped >= limit {
            break;
        }
        next = match known.get(&link.position) {
            Some(&previous) => previous,
            None if link.position >= before => {
                walk.previous(link, limit.saturating_add(walk.gap as usize))?
            }
            None => walk.previous(link, limit - (links.len() - skipped) + 1)?,
        };
    }
    if links.len() == skipped {
        return Ok(Page::default());
    }

    let anchor = if resumed.is_some() {
        walk.anchor_from(skipped, &mut links)?
    } else if start.link == newest.link && skipped == 0 {
        Anchor::at(0, account_head.state.balance)
    } else {
        // Running balances are computed from one known balance, and the balance is recorded at each
        // transfer that has a skip key. Prefer such a transfer on the page itself, which saves
        // reading transfers outside the page.
        let has_skip_key = |&nth: &usize| {
            start
                .ordinal
                .saturating_sub(nth as u64)
                .is_multiple_of(walk.gap)
        };
        match (skipped..links.len()).find(has_skip_key) {
            None if start.link == newest.link => Anchor::at(0, account_head.state.balance),
            nth => walk.anchor_from(nth.unwrap_or(0), &mut links)?,
        }
    };
    let unread = skipped.min(anchor.nth);
    let page = walk.read(
        &links[unread..],
        Anchor::at(anchor.nth - unread, anchor.balance),
    )?;
    let is_wanted = |it: &Entry| it.position < before && bounds.times.contains(&it.shown_time());
    let lines = page.entries.into_iter().zip(page.balances);
    let (entries, balances) = lines
        .filter(|(entry, _)| is_wanted(entry))
        .take(limit)
        .unzip();
    Ok(Page { entries, balances })
}

/// Returns a range of positions that holds every entry within the bounds. The range's end is exact.
/// Its start is rounded down to the start of a segment or an epoch, because finding the exact start
/// could require reading the archive even when the page's transfers are all on the local disk.
fn positions_within(reader: &LogReader, bounds: &Bounds) -> Result<Range<Position>, Damage> {
    let until = *bounds.times.end();
    let mut end = bounds.before.unwrap_or(Position(u64::MAX));
    if until < Timestamp(u64::MAX) && reader.catalog.last_boundary_at(until).position + 1 < end {
        end = end.min(reader.position_at(until)? + 1);
    }
    let start = match bounds.times.start().0.checked_sub(1) {
        Some(earlier) => reader.catalog.last_boundary_at(Timestamp(earlier)).position,
        None => Position(0),
    };
    Ok(start + 1..end)
}

/// A transfer at which the account's balance is known, from which the other running balances are
/// computed.
#[derive(Clone, Copy)]
struct Anchor {
    /// The transfer's index in the list of links walked, newest first. An index one past the end
    /// stands for the opening of the account.
    nth: usize,
    /// The balance after that transfer.
    balance: i64,
}

impl Anchor {
    fn at(nth: usize, balance: i64) -> Self {
        Self { nth, balance }
    }
}

/// How much an accepted transfer changed the balance of the account on one side.
fn change_in_balance(entry: &Entry, side: Side) -> i64 {
    let Some((Operation::Transfer(transfer), _)) = &entry.result else {
        return 0;
    };
    let moved = if transfer.kind.moves_money() {
        transfer.amount.cast_signed()
    } else {
        0
    };
    match side {
        Side::Debit => -moved,
        Side::Credit => moved,
    }
}

/// Returns the account's previous transfer, as given by the outcome `record` of the transfer at
/// `link`. A link that does not lead to an earlier position is ignored, so that a malformed record
/// cannot cause an endless loop.
fn previous_of(link: Link, record: OutcomeRecord) -> Option<Link> {
    record
        .previous(link.side)
        .filter(|&previous| leads_back(link, previous))
}

fn leads_back(link: Link, previous: Link) -> bool {
    (1..link.position.0).contains(&previous.position.0)
}

/// A reader of one account's transfers.
struct Walk<'a> {
    reader: &'a LogReader<'a>,
    indexed: IndexedLines<'a>,
    account: AccountId,
    /// A transfer has a skip key if its ordinal is a multiple of this.
    gap: u64,
}

impl Walk<'_> {
    /// Returns the account's transfer before `link`. The walk expects to want `wanted` transfers from
    /// `link` backward.
    fn previous(&self, link: Link, wanted: usize) -> Result<Option<Link>, Damage> {
        let from_log = || Ok(self.reader.record(link.position)?.previous(link.side));
        let previous = self.indexed.previous(link, wanted, from_log)?;
        Ok(previous.filter(|&previous| leads_back(link, previous)))
    }

    /// Finds the first transfer in `links[nth..]` whose balance is recorded in an annotation. If
    /// there is none, appends older transfers to `links` until it reaches an annotated transfer, or
    /// the account's opening balance of 0.
    fn anchor_from(&self, mut nth: usize, links: &mut Vec<Link>) -> Result<Anchor, Damage> {
        while let Some(&link) = links.get(nth) {
            if let Some(balance) = self.reader.balance_after(link)? {
                return Ok(Anchor::at(nth, balance));
            }
            nth += 1;
            if nth == links.len() {
                links.extend(self.previous(link, self.gap as usize)?);
            }
        }
        Ok(Anchor::at(nth, 0))
    }

    /// Reads consecutive transfers of the account, newest first, and works out their balances from
    /// the anchor's.
    fn read(&self, links: &[Link], anchor: Anchor) -> Result<Page, Damage> {
        let mut entries = Vec::with_capacity(links.len());
        let mut wanted = Vec::new();
        for &link in links.iter().rev() {
            match self.indexed.take(link) {
                Some(entry) => entries.push(entry),
                None => wanted.push((link.position, Some(Outcome::Accepted))),
            }
        }
        entries.extend(self.reader.entries(&wanted)?);
        entries.sort_by_key(|entry| Reverse(entry.position));

        // A running sum of the changes may overflow, but every true balance fits in an `i64`, so
        // wrapping arithmetic gives the right balances.
        let changes = entries
            .iter()
            .zip(links)
            .map(|(entry, link)| change_in_balance(entry, link.side));
        let mut balance = changes
            .clone()
            .take(anchor.nth)
            .fold(anchor.balance, i64::wrapping_add);
        let mut balances = Vec::with_capacity(entries.len());
        for change in changes {
            balances.push(balance);
            balance = balance.wrapping_sub(change);
        }
        Ok(Page { entries, balances })
    }

    /// Returns a link to the entry at `position`, if that entry has left the ID window and is one
    /// of this account's transfers. A request for a statement's next page gives the position of the
    /// previous page's last transfer, so this usually avoids searching the archived index for a
    /// skip key.
    fn forgotten_line_at(&self, position: Position) -> Result<Option<Link>, Damage> {
        if position == Position(0) || !self.is_forgotten(position) {
            return Ok(None);
        }
        let outcome = self.reader.record(position)?.outcome();
        let entry = self.reader.entries(&[(position, outcome)])?.pop();
        Ok(entry.and_then(|entry| self.link_to(entry)))
    }

    /// Whether a position has left the ID window. The index entries for such a position, including
    /// skip keys, are only in the archive.
    fn is_forgotten(&self, position: Position) -> bool {
        let catalog = self.reader.catalog;
        catalog
            .end_of_epochs(catalog.horizon_epochs)
            .is_some_and(|end| position <= end.position)
    }

    /// The account's oldest transfer that has a skip key and whose position is not below `bound`.
    fn first_skip_key_from(&self, newest: Line, bound: Position) -> Result<Option<Line>, Damage> {
        let mut candidates = 1..newest.ordinal / self.gap + 1;
        // The epochs that have left the ID window, and that may hold one of the skip keys that the
        // search has not ruled out yet.
        let mut forgotten = 0..self.reader.catalog.horizon_epochs;
        let mut best = None;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            let key = Key::skip_key(self.account, middle * self.gap);
            let mut found = self.reader.look_up(&[key])?[0];
            if found.is_none() && self.is_forgotten(bound) {
                found = self.look_up_forgotten(key, forgotten.clone(), self.epoch_of(bound))?;
            }
            match found {
                Some(position) if position >= bound => {
                    candidates.end = middle;
                    forgotten.end = forgotten.end.min(self.epoch_of(position) + 1);
                    best = Some((position, middle * self.gap));
                }
                _ => {
                    candidates.start = middle + 1;
                    forgotten.start =
                        found.map_or(forgotten.start, |position| self.epoch_of(position));
                }
            }
        }
        Ok(self.lines_at(best.as_slice())?.pop())
    }

    /// Finds a skip key in the archived index runs of `epochs`. May return `None` if the key is in
    /// an epoch before `from`.
    ///
    /// The caller is bisecting the account's skip keys, so for an account with steady traffic the
    /// key is near the middle epoch. For other accounts, a forward scan from `from` may find the
    /// key sooner. So the search alternates between moving outward from the middle and moving
    /// forward from `from`.
    fn look_up_forgotten(
        &self,
        key: Key,
        epochs: Range<u32>,
        from: u32,
    ) -> Result<Option<Position>, Damage> {
        let middle = epochs.start.midpoint(epochs.end);
        let mut outward = (0..).flat_map(|distance| {
            [
                middle.saturating_add(distance),
                middle.saturating_sub(distance + 1),
            ]
        });
        let mut searched = BTreeSet::new();
        for later in from.max(epochs.start)..epochs.end {
            for epoch in outward.next().into_iter().chain([later]) {
                if epochs.contains(&epoch)
                    && searched.insert(epoch)
                    && let Some(position) = self.reader.look_up_in(epoch..epoch + 1, &[key])?[0]
                {
                    return Ok(Some(position));
                }
            }
        }
        Ok(None)
    }

    /// The number of the epoch that holds a position. Any position after the last ended epoch
    /// counts as being in the next one.
    fn epoch_of(&self, position: Position) -> u32 {
        let epochs = &self.reader.catalog.epochs;
        epochs.partition_point(|epoch| epoch.end.position < position) as u32
    }

    /// Follows about `count` links back from `start`, and returns a map from each transfer's
    /// position to the account's previous transfer. A separate walk starts at each skip key on the
    /// way, and all the walks advance together, so that they share round trips to the archive.
    fn links_in_parallel(
        &self,
        start: Line,
        count: u64,
    ) -> Result<BTreeMap<Position, Option<Link>>, Damage> {
        let lowest = start.ordinal.saturating_sub(count).max(1);
        let ordinals: Vec<u64> = (lowest.next_multiple_of(self.gap)..start.ordinal)
            .step_by(self.gap as usize)
            .collect();
        let keys: Vec<Key> = ordinals
            .iter()
            .map(|&ordinal| Key::skip_key(self.account, ordinal))
            .collect();
        let found = self.reader.look_up(&keys)?.into_iter().zip(ordinals);
        let found: Vec<_> = found
            .filter_map(|(position, ordinal)| Some((position?, ordinal)))
            .collect();
        let mut chains = self.lines_at(&found)?;
        chains.push(start);

        let mut known = BTreeMap::new();
        while !chains.is_empty() {
            let positions: Vec<Position> = chains.iter().map(|line| line.link.position).collect();
            let records = self.reader.scattered_records(&positions)?;
            let step = |(line, record): (Line, OutcomeRecord)| {
                let previous = previous_of(line.link, record);
                known.insert(line.link.position, previous);
                let ordinal = line.ordinal.saturating_sub(1);
                let goes_on = ordinal >= lowest && !ordinal.is_multiple_of(self.gap);
                previous
                    .filter(|_| goes_on)
                    .map(|link| Line { link, ordinal })
            };
            chains = chains.into_iter().zip(records).filter_map(step).collect();
        }
        Ok(known)
    }

    /// Reads the transfers that some skip keys lead to, to learn whether the account is on the
    /// debit or the credit side of each transfer. `keys` gives each transfer's position and
    /// ordinal, in ascending order.
    fn lines_at(&self, keys: &[(Position, u64)]) -> Result<Vec<Line>, Damage> {
        let wanted: Vec<_> = keys
            .iter()
            .map(|&(position, _)| (position, Some(Outcome::Accepted)))
            .collect();
        let line = |(entry, &(_, ordinal))| {
            Some(Line {
                link: self.link_to(entry)?,
                ordinal,
            })
        };
        Ok(self
            .reader
            .entries(&wanted)?
            .into_iter()
            .zip(keys)
            .filter_map(line)
            .collect())
    }

    /// Returns a link to `entry`, if it is an accepted transfer to or from this account.
    fn link_to(&self, entry: Entry) -> Option<Link> {
        let (Operation::Transfer(transfer), Outcome::Accepted) = entry.result? else {
            return None;
        };
        if transfer.kind == TransferKind::Note {
            return None;
        }
        let sides = [
            (transfer.debit, Side::Debit),
            (transfer.credit, Side::Credit),
        ];
        let (_, side) = sides
            .into_iter()
            .find(|&(account, _)| account == self.account)?;
        Some(Link {
            position: entry.position,
            side,
        })
    }
}
