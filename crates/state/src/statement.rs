//! Account statements, read by following the links in the outcome records backward.
//!
//! An account knows its newest transfer, and each transfer knows the one before. So that a page can
//! start anywhere without walking all the way there, every so many of an account's transfers has a
//! *skip key*, which the index finds by account and ordinal. Their positions rise with their
//! ordinals, so they can be searched by bisection.
//!
//! In the archive each link costs a round trip. There the walk starts from all of a page's skip
//! keys at once.

use std::collections::BTreeMap;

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
    let mut start = Line {
        link,
        ordinal: account_head.count,
    };
    let mut most_links = limit as u64;
    if link.position >= before {
        start = walk.first_skip_key_from(start, before)?.unwrap_or(start);
        most_links += walk.gap;
    }
    let known = if reader.store.is_read_through() {
        walk.links_in_parallel(start, most_links)?
    } else {
        BTreeMap::new()
    };

    let mut lines = Vec::new();
    let mut next = Some(start.link);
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
    /// The account's oldest skip key that is not below `bound`.
    fn first_skip_key_from(&self, newest: Line, bound: Position) -> Result<Option<Line>, Damage> {
        let mut candidates = 1..newest.ordinal / self.gap + 1;
        let mut best = None;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match self
                .reader
                .look_up(&[Key::skip_key(self.account, middle * self.gap)])?[0]
            {
                Some(position) if position >= bound => {
                    candidates.end = middle;
                    best = Some((position, middle * self.gap));
                }
                _ => candidates.start = middle + 1,
            }
        }
        Ok(self.lines_at(best.as_slice())?.pop())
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
        let line = |(entry, &(position, ordinal)): (Entry, &(Position, u64))| {
            let (Operation::Transfer(transfer), _) = entry.result? else {
                return None;
            };
            let side = if transfer.debit == self.account {
                Side::Debit
            } else {
                Side::Credit
            };
            Some(Line {
                link: Link { position, side },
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
}
