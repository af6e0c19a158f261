//! Account statements, read by following the links in the outcome records backward.
//!
//! Each account points to its newest transfer, and each transfer to the previous one. So that a
//! page can start anywhere without following the whole list, every Nth transfer of an account gets
//! a *skip key*, which the index finds by account and ordinal. Positions rise with ordinals, so
//! skip keys can be binary searched.

use mendlog_base::Position;
use mendlog_ledger::{AccountHead, Link, Operation, Outcome, Side};
use mendlog_store::Damage;

use crate::Entry;
use crate::index::Key;
use crate::reader::LogReader;

/// The account's newest `limit` transfers below `before`, newest first.
pub(crate) fn page(
    reader: &LogReader,
    account_head: AccountHead,
    before: Option<Position>,
    limit: usize,
) -> Result<Vec<Entry>, Damage> {
    let before = before.unwrap_or(Position(u64::MAX));
    let mut next = account_head.newest;
    if next.is_some_and(|newest| newest.position >= before) {
        next = first_skip_key_from(reader, account_head, before)?.or(next);
    }
    let mut lines = Vec::new();
    while let Some(Link { position, side }) = next {
        if position < before && lines.len() < limit {
            lines.push((position, Some(Outcome::Accepted)));
        }
        if lines.len() == limit {
            break;
        }
        next = reader
            .record(position)?
            .previous(side)
            .filter(|link| (1..position.0).contains(&link.position.0));
    }
    lines.reverse();
    let mut entries = reader.entries(&lines)?;
    entries.reverse();
    Ok(entries)
}

/// Returns the account's oldest transfer that has a skip key and is not below `bound`.
fn first_skip_key_from(
    reader: &LogReader,
    account_head: AccountHead,
    bound: Position,
) -> Result<Option<Link>, Damage> {
    let (account, gap) = (
        account_head.state.account.id,
        u64::from(reader.store.geometry().skip_key_gap),
    );
    let (mut candidates, mut best) = (1..account_head.count / gap + 1, None);
    while !candidates.is_empty() {
        let middle = candidates.start.midpoint(candidates.end);
        match reader.look_up(&[Key::skip_key(account, middle * gap)])?[0] {
            Some(position) if position >= bound => {
                candidates.end = middle;
                best = Some(position);
            }
            _ => candidates.start = middle + 1,
        }
    }
    let Some(position) = best else {
        return Ok(None);
    };
    let entry = reader
        .entries(&[(position, Some(Outcome::Accepted))])?
        .pop();
    let Some((Operation::Transfer(transfer), _)) = entry.and_then(|entry| entry.result) else {
        return Ok(None);
    };
    Ok(Some(Link {
        position,
        side: if transfer.debit == account {
            Side::Debit
        } else {
            Side::Credit
        },
    }))
}
