//! Account statements, read by following the links in the outcome records backward.
//!
//! An account knows its newest transfer, and each transfer knows the one before. So that a page can
//! start anywhere without walking all the way there, every so many of an account's transfers has a
//! *skip key*, which the index finds by account and ordinal. Their positions rise with their
//! ordinals, so they can be searched by bisection.
//!
//! In the archive each link costs a round trip. There the walk starts from all of a page's skip
//! keys at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::Position;
use mendlog_ledger::{AccountHead, AccountId, Link, Operation, Outcome, Side};
use mendlog_store::Damage;

use crate::Entry;
use crate::index::Key;
use crate::outcome::OutcomeRecord;
use crate::reader::LogReader;

/// One of an account's transfers, and its number among them, from 1.
#[derive(Clone, Copy)]
struct Line {
    link: Link,
    ordinal: u64,
}

/// The account's newest `limit` transfers below `before`, newest first.
pub(crate) fn page(
    reader: &LogReader,
    account_head: AccountHead,
    before: Option<Position>,
    limit: usize,
) -> Result<Vec<Entry>, Damage> {
    let before = before.unwrap_or(Position(u64::MAX));
    let Some(link) = account_head.newest else {
        return Ok(Vec::new());
    };
    let walk = Walk {
        reader,
        account: account_head.state.account.id,
        gap: reader.store.geometry().skip_key_gap.into(),
    };
    let newest = Line {
        link,
        ordinal: account_head.count,
    };
    let mut known = BTreeMap::new();
    let resumed = if link.position >= before {
        walk.forgotten_line_at(before)?
    } else {
        None
    };
    let first = if let Some(link) = resumed {
        link
    } else {
        let mut start = newest;
        let mut most_links = limit as u64;
        if link.position >= before {
            start = walk.first_skip_key_from(newest, before)?.unwrap_or(newest);
            most_links += walk.gap;
        }
        if reader.store.is_read_through() {
            known = walk.links_in_parallel(start, most_links)?;
        }
        start.link
    };

    let mut lines = Vec::new();
    let mut next = Some(first);
    while let Some(link) = next {
        if link.position < before && lines.len() < limit {
            lines.push((link.position, Some(Outcome::Accepted)));
        }
        if lines.len() == limit {
            break;
        }
        next = match known.get(&link.position) {
            Some(&previous) => previous,
            None => previous_of(link, reader.record(link.position)?),
        };
    }
    lines.reverse();
    let mut entries = reader.entries(&lines)?;
    entries.reverse();
    Ok(entries)
}

/// The transfer before this one on the same account. Only a link that leads back is followed, so
/// every walk ends.
fn previous_of(link: Link, record: OutcomeRecord) -> Option<Link> {
    record
        .previous(link.side)
        .filter(|previous| (1..link.position.0).contains(&previous.position.0))
}

/// A reader of one account's transfers.
struct Walk<'a> {
    reader: &'a LogReader<'a>,
    account: AccountId,
    /// A transfer has a skip key if its ordinal is a multiple of this.
    gap: u64,
}

impl Walk<'_> {
    /// The account's transfer at a position before the ID window, if it has one there. The next
    /// page of a statement begins at the last line of the one before, so this usually saves a
    /// search of the archived index.
    fn forgotten_line_at(&self, position: Position) -> Result<Option<Link>, Damage> {
        if position == Position(0) || !self.is_forgotten(position) {
            return Ok(None);
        }
        let outcome = self.reader.record(position)?.outcome();
        let entry = self.reader.entries(&[(position, outcome)])?.pop();
        Ok(entry.and_then(|entry| self.link_to(entry)))
    }

    /// Whether the skip keys at a position are only in the archive.
    fn is_forgotten(&self, position: Position) -> bool {
        let catalog = self.reader.catalog;
        catalog
            .end_of_epochs(catalog.horizon)
            .is_some_and(|end| position <= end.position)
    }

    /// The account's oldest skip key that is not below `bound`.
    fn first_skip_key_from(&self, newest: Line, bound: Position) -> Result<Option<Line>, Damage> {
        let mut candidates = 1..newest.ordinal / self.gap + 1;
        // The epochs before the ID window in which the candidates can be.
        let mut forgotten = 0..self.reader.catalog.horizon;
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

    /// Finds a skip key in the archived index of some epochs. It may give up on one that is before
    /// epoch `from`.
    ///
    /// The key is half way through the candidates, so for an account with steady traffic it is near
    /// the middle epoch. For any other, few epochs may be left from `from` on. So the search takes
    /// turns between those two places.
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

    /// The number of the epoch that holds a position, as far as the epochs that have ended can
    /// tell.
    fn epoch_of(&self, position: Position) -> u32 {
        let epochs = &self.reader.catalog.epochs;
        epochs.partition_point(|epoch| epoch.end.position < position) as u32
    }

    /// Follows about `count` links back from `start`, and returns where each one leads. There is
    /// one chain from each skip key on the way, and all of them take each step together.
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

    /// Reads the transfers that some skip keys lead to, to learn which side of each the account is
    /// on. Each key is given by its position and its ordinal, and they must be rising.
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

    /// The link to an entry, if that is a line of the account's statement.
    fn link_to(&self, entry: Entry) -> Option<Link> {
        let (Operation::Transfer(transfer), Outcome::Accepted) = entry.result? else {
            return None;
        };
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
