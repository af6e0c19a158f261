//! Searches a stretch of the log for transfers by their accounts, references and amounts.
//!
//! Nothing is indexed for this, so payments pay nothing for it. A page reads a bounded number of blocks,
//! and tests each entry as it lies in its block. Only the few that pass are read again, with their outcomes.
//!
//! A bank's search looks only at the entries of its own feed. So neither its answer nor where a page
//! ends can depend on whether another bank's payment matches.

use std::ops::{ControlFlow, Range, RangeInclusive};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{AccountId, BankId, Caller, Operation, Outcome, Transfer, compact};
use mendlog_store::{Damage, LogBlock};

use crate::Entry;
use crate::feed_pages::Page;
use crate::payload::{Payload, payloads, prefetched};
use crate::reader::{Caching, LogReader};
use crate::work::STEP_BLOCKS;

/// The most entries in a piece, which is read at once. It has at most [`STEP_BLOCKS`] blocks too.
const PIECE_ENTRIES: u64 = 1 << 15;
/// The most pieces in a page. It takes about as long as the largest page of a feed. A page that needs the
/// archive has one.
const PAGE_PIECES: usize = 8;

/// What a transfer must have to be found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferFilter {
    /// Its debit or its credit account.
    pub account: Option<AccountId>,
    /// Its whole reference, unless this is empty.
    pub reference: String,
    /// A part of its reference, in which the case of ASCII letters does not matter.
    pub reference_part: String,
    /// Its amount. That of a sweep is what it moved.
    pub amounts: RangeInclusive<u64>,
    /// Whether it must have been accepted.
    pub accepted_only: bool,
    /// The time that it is [shown](Entry::shown_time) with.
    pub times: RangeInclusive<Timestamp>,
}

/// Asks for one page of a search.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogSearch {
    /// What is sought.
    pub filter: TransferFilter,
    /// The page starts after this position.
    pub after: Position,
    /// It goes no further than this one.
    pub last: Position,
    /// The most entries to return. Not 0.
    pub limit: usize,
}

impl TransferFilter {
    /// Whether a transfer with this reference passes every test but those of its outcome and time. One that `has_amount`
    /// not yet, which is a sweep as the log holds it, passes that test.
    #[inline(always)]
    fn passes(&self, transfer: &Transfer, reference: &[u8], has_amount: bool) -> bool {
        let part = self.reference_part.as_bytes();
        let has_part = || (reference.windows(part.len())).any(|it| it.eq_ignore_ascii_case(part));
        (self.account).is_none_or(|it| it == transfer.debit || it == transfer.credit)
            && (!has_amount || self.amounts.contains(&transfer.amount))
            && (self.reference.is_empty() || self.reference.as_bytes() == reference)
            && (part.is_empty() || has_part())
    }

    /// Whether an entry may match, as far as its block can tell.
    #[inline(always)]
    fn may_match(&self, payload: &Payload) -> bool {
        if let (Some((bytes, around)), "") = (payload.compact(), payload.long_reference) {
            // A reference comes last, so most entries need no decoding.
            return (self.reference.is_empty() || bytes.ends_with(self.reference.as_bytes()))
                && compact::decode_apart(bytes, around)
                    .is_some_and(|(transfer, text)| self.passes(&transfer, text, true));
        }
        // A copy, so that the usual entry need not be put in memory for this call.
        self.may_match_any(*payload)
    }

    #[inline(never)]
    fn may_match_any(&self, payload: Payload) -> bool {
        let Some(Operation::Transfer(transfer)) = payload.decode() else {
            return false;
        };
        let long = payload.long_reference.as_bytes();
        let reference = if long.is_empty() {
            transfer.reference.as_bytes()
        } else {
            long
        };
        self.passes(&transfer, reference, !transfer.is_sweep())
    }

    fn matches(&self, entry: &Entry) -> bool {
        let Some((Operation::Transfer(transfer), outcome)) = entry.result else {
            return false;
        };
        self.passes(
            &transfer.as_shown(outcome),
            entry.reference().as_bytes(),
            true,
        ) && (outcome == Outcome::Accepted || !self.accepted_only)
            && self.times.contains(&entry.shown_time())
    }
}

/// Reads one page of `caller`'s search. It may have no entries, and yet not reach the search's end.
pub(crate) fn page(reader: &LogReader, caller: Caller, search: &LogSearch) -> Result<Page, Damage> {
    let last = search.last.min(reader.position);
    let pieces = if reader.store.is_read_through() {
        1
    } else {
        PAGE_PIECES
    };
    let mut through = search.after;
    let mut candidates = Vec::new();
    for _ in 0..pieces {
        if through >= last || candidates.len() >= search.limit {
            break;
        }
        let piece = reader.stretch(through + 1, PIECE_ENTRIES.min(last - through))?;
        through = search_piece(reader, caller, &search.filter, piece, &mut candidates)?;
    }
    if let Some(left_out) = candidates.get(search.limit) {
        through = Position(left_out.0 - 1);
        candidates.truncate(search.limit);
    }
    let records = reader.scattered_records(&candidates)?;
    let outcomes = records.iter().map(|record| record.outcome());
    let mut entries = reader.entries(&Vec::from_iter(candidates.into_iter().zip(outcomes)))?;
    entries.retain(|entry| search.filter.matches(entry));
    Entry::screen(&mut entries, caller);
    Ok(Page { entries, through })
}

/// Adds the positions in `piece` that may match to `candidates`. Returns how far it has searched.
fn search_piece(
    reader: &LogReader,
    caller: Caller,
    filter: &TransferFilter,
    mut piece: Range<Position>,
    candidates: &mut Vec<Position>,
) -> Result<Position, Damage> {
    let (blocks, own) = match caller {
        Caller::Operator => (reader.stretch_blocks(&mut piece, STEP_BLOCKS)?, None),
        Caller::Bank(bank) => {
            let (blocks, own) = blocks_of_bank(reader, bank, &mut piece)?;
            (blocks, Some(own))
        }
    };
    let mut own = own.as_ref().map(|it| it.iter().peekable());
    for block in prefetched(&blocks) {
        payloads(block).for_each(
            #[inline(always)]
            |payload| {
                let is_callers = match &mut own {
                    None => piece.contains(&payload.position),
                    Some(own) => own.next_if_eq(&&payload.position).is_some(),
                };
                if is_callers && filter.may_match(&payload) {
                    candidates.push(payload.position);
                }
            },
        );
    }
    Ok(Position(piece.end.0 - 1))
}

/// The positions of a bank's entries in `piece`, and their blocks. If those are too many, it shortens `piece`.
fn blocks_of_bank(
    reader: &LogReader,
    bank: BankId,
    piece: &mut Range<Position>,
) -> Result<(Vec<LogBlock>, Vec<Position>), Damage> {
    let mut own = Vec::new();
    _ = reader.scan_bank(bank, piece.clone(), |position, _| {
        own.push(position);
        ControlFlow::<()>::Continue(())
    })?;
    let located = reader.locate_all(&own)?;
    let by_block = located.chunk_by(|a, b| a == b).take(STEP_BLOCKS);
    let count = by_block.clone().map(<[_]>::len).sum();
    piece.end = own.get(count).copied().unwrap_or(piece.end);
    own.truncate(count);
    let names = Vec::from_iter(by_block.map(|it| it[0]));
    Ok((reader.blocks(&names, Caching::Skip)?, own))
}
