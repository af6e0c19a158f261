//! A batch that has been applied, as the stages after applying read it.
//!
//! It shares the array that [resolving decoded](crate::decode), so an ordinary transfer is never
//! parsed again. Any other entry is parsed from its block.

use std::ops::Range;
use std::sync::Arc;

use mendlog_base::memory::prefetch_all;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Operation, Outcome, PreparedKind as Kind, PreparedTransfer, RequestId};
use mendlog_store::Batch;

use crate::Entry;
use crate::bank_index::Recipients;
use crate::decode::{Decoded, Group};
use crate::outcome::OutcomeRecord;
use crate::payload::payloads;

/// How many operations ahead [`AppliedBatch::visit`] fetches. Another core wrote them.
const PREFETCH_AHEAD: usize = 8;

/// A decoded batch, with the outcome and the recipients of each entry.
pub(crate) struct AppliedBatch {
    decoded: Arc<Decoded>,
    records: Vec<OutcomeRecord>,
    recipients: Vec<Recipients>,
    /// What each accepted sweep moved, in order.
    sweeps: Vec<(Position, u64)>,
}

/// One entry of an [`AppliedBatch`].
pub(crate) enum EntryView<'a> {
    /// A transfer that ran, is no note or return, and has no author, no annex and no terms.
    Transfer(TransferView<'a>),
    /// Any entry, with its whole attachment.
    Other(Entry, Recipients),
}

/// The fields of an [`Entry`] that is an ordinary transfer.
pub(crate) struct TransferView<'a> {
    pub position: Position,
    pub time: Timestamp,
    /// `None` for an expiry.
    pub request: Option<&'a RequestId>,
    pub outcome: Outcome,
    pub recipients: Recipients,
    pub transfer: &'a PreparedTransfer,
    /// The reference's UTF-8.
    pub reference: &'a [u8],
}

impl EntryView<'_> {
    /// The banks whose feeds have the entry.
    #[inline(always)]
    pub fn recipients(&self) -> Recipients {
        match self {
            Self::Transfer(view) => view.recipients,
            Self::Other(_, recipients) => *recipients,
        }
    }
}

impl AppliedBatch {
    /// Joins a batch with a record and the recipients for each of its entries.
    pub fn new(
        decoded: Arc<Decoded>,
        records: Vec<OutcomeRecord>,
        recipients: Vec<Recipients>,
        sweeps: Vec<(Position, u64)>,
    ) -> Self {
        Self {
            decoded,
            records,
            recipients,
            sweeps,
        }
    }

    /// The batch's blocks.
    pub fn batch(&self) -> &Batch {
        &self.decoded.batch
    }

    /// Calls `visit` with each entry, in order.
    #[inline(always)]
    pub fn visit(&self, mut visit: impl FnMut(EntryView)) {
        let decoded = &*self.decoded;
        let is_well_formed = decoded.is_well_formed();
        let mut groups = &decoded.groups[..];
        let mut unusual = &decoded.unusual[..];
        for (nth, block) in decoded.batch.blocks().iter().enumerate() {
            let end = block.head().position + 1;
            let offsets = decoded.offset(block.stamp().first)..decoded.offset(end);
            let here = unusual.split_off(..unusual.partition_point(|&it| it < end));
            if is_well_formed && here.is_some_and(<[_]>::is_empty) {
                self.visit_transfers(offsets, &mut groups, &mut visit);
            } else {
                self.visit_parsed(nth, &mut visit);
            }
        }
    }

    /// Visits ordinary transfers. `groups` must include theirs, and loses those that have ended.
    #[inline(always)]
    fn visit_transfers(
        &self,
        mut offsets: Range<usize>,
        groups: &mut &[Group],
        visit: &mut impl FnMut(EntryView),
    ) {
        let stamp = self.batch().stamp();
        let operations = self.decoded.prepared.operations();
        let references = self.decoded.prepared.references();
        let records = &self.records[..operations.len()];
        let recipients = &self.recipients[..operations.len()];
        while !offsets.is_empty() {
            while groups[0].operations.end <= offsets.start {
                *groups = &groups[1..];
            }
            let request = groups[0].request.as_ref();
            let end = groups[0].operations.end.min(offsets.end);
            for offset in std::mem::replace(&mut offsets.start, end)..end {
                if let Some(later) = operations.get(offset + PREFETCH_AHEAD) {
                    prefetch_all(later);
                }
                let transfer = operations[offset].as_transfer();
                let transfer = transfer.expect("any other operation is unusual");
                match records[offset].outcome() {
                    Some(outcome) if !matches!(transfer.kind(), Kind::Note | Kind::Return) => {
                        visit(EntryView::Transfer(TransferView {
                            position: Position(stamp.first.0 + offset as u64),
                            time: stamp.time,
                            request,
                            outcome,
                            recipients: recipients[offset],
                            transfer,
                            reference: references.get(offset),
                        }));
                    }
                    _ => self.visit_whole_transfer(offset, transfer, request, visit),
                }
            }
        }
    }

    /// Visits an ordinary transfer as any entry.
    #[inline(never)]
    fn visit_whole_transfer(
        &self,
        offset: usize,
        transfer: &PreparedTransfer,
        request: Option<&RequestId>,
        visit: &mut impl FnMut(EntryView),
    ) {
        let prepared = &self.decoded.prepared;
        let stamp = self.batch().stamp();
        let whole = transfer.whole(
            prepared.kind_of(transfer),
            prepared.references().get(offset),
        );
        let outcome = self.records[offset].outcome();
        let entry = Entry {
            position: stamp.first + offset as u64,
            time: stamp.time,
            request: request.copied(),
            result: outcome.map(|it| (Operation::Transfer(whole), it)),
            author: None,
            annex: Default::default(),
        };
        visit(EntryView::Other(entry, self.recipients[offset]));
    }

    /// Visits the entries that end in the batch's `nth` block, by parsing it.
    #[inline(never)]
    fn visit_parsed(&self, nth: usize, visit: &mut impl FnMut(EntryView)) {
        let blocks = self.batch().blocks();
        for payload in payloads(&blocks[nth]) {
            let offset = self.decoded.offset(payload.position);
            let attachment = match payload.piece.end() {
                0 => Vec::new(),
                _ => payload.piece.joined(blocks[..nth].iter().rev()),
            };
            let mut entry = Entry::whole(&payload, attachment, self.records[offset].outcome());
            if let Some(amount) = entry.swept_amount() {
                let nth = self
                    .sweeps
                    .binary_search_by_key(&payload.position, |it| it.0);
                *amount = self.sweeps[nth.expect("applying it listed it")].1;
            }
            visit(EntryView::Other(entry, self.recipients[offset]));
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use mendlog_base::{Head, View};
    use mendlog_ledger::{
        Account, AccountId, BankId, Caller, ClientId, Currency, Ledger, Original, Posting, Reason,
        Reference, Request, Transfer, TransferId, TransferKind,
    };
    use mendlog_store::LedgerId;

    use super::*;
    use crate::payload::visit_whole;
    use crate::seal;

    fn transfer(nth: u64) -> Transfer {
        let hold = TransferId(7);
        let reason = Reason::new("AC04").unwrap();
        let timeout_seconds = 9;
        let original = Original {
            id: hold,
            position: Position(nth),
            time: Timestamp(4),
            amount: 5,
            mac: 6,
        };
        let kinds = [
            TransferKind::Immediate,
            TransferKind::Hold { timeout_seconds },
            TransferKind::FirmHold { timeout_seconds },
            TransferKind::Post { hold },
            TransferKind::Void { hold, reason },
            TransferKind::Return { original, reason },
            TransferKind::Funding,
        ];
        Transfer {
            id: TransferId(u128::from(nth) + 1),
            kind: kinds[nth as usize % kinds.len()],
            debit: AccountId(1),
            credit: AccountId(2 + nth),
            amount: 1 + nth,
            linked: false,
            reference: Reference::new(&"é".repeat(nth as usize % 18)).unwrap(),
            created_at: Some(Timestamp(1 + nth)),
            named_by_date: nth % 3 == 1,
            id_checked: nth % 3 == 2,
            terms: mendlog_ledger::Terms::NONE,
            loaded: false,
        }
    }

    /// A batch of many kinds of entry and of outcome, all sent by bank 1.
    pub fn mixed_batch() -> AppliedBatch {
        let opening = Operation::Account(Account {
            id: AccountId(1),
            bank: BankId(1),
            currency: Currency(*b"GBP"),
            overdraft_limit: 0,
        });
        let request = |number| {
            let id = RequestId {
                caller: Caller::Bank(BankId(1)),
                client: ClientId(1),
                number,
            };
            let transfers = (0..number).map(|nth| Operation::Transfer(transfer(nth)));
            match number {
                20 => Request::new(id, &[opening]).unwrap(),
                _ => Request::new(id, &Vec::from_iter(transfers)).unwrap(),
            }
        };
        let expiry = Transfer {
            id: TransferId::NIL,
            kind: TransferKind::Expire {
                hold: TransferId(7),
            },
            created_at: None,
            ..transfer(0)
        };
        let requests = Vec::from_iter((1..40).map(request));
        let (view, time) = (View(1), Timestamp(5));
        let batch = seal(LedgerId(1), Head::GENESIS, view, time, &requests, &[expiry]);
        let decoded = Decoded::new(batch, &Ledger::new(1).account_index());
        let count = decoded.entries();
        let records = Vec::from_iter((0..count).map(|nth| match nth % 5 {
            0 => OutcomeRecord::PLACEHOLDER,
            1 => OutcomeRecord::of(&Posting::from(Outcome::InsufficientFunds)),
            _ => OutcomeRecord::of(&Posting::from(Outcome::HoldNotOpen)),
        }));
        AppliedBatch::new(
            Arc::new(decoded),
            records,
            vec![Recipients::NONE; count],
            Vec::new(),
        )
    }

    #[test]
    fn the_decoded_array_gives_the_same_entries_as_the_blocks() {
        let applied = mixed_batch();
        let count = applied.records.len();
        let mut parsed = Vec::new();
        visit_whole(applied.batch().blocks(), |payload, attachment| {
            let outcome = applied.records[parsed.len()].outcome();
            parsed.push(Entry::whole(payload, attachment, outcome));
        });

        let mut entries = Vec::new();
        let mut from_array = 0;
        applied.visit(|view| {
            from_array += usize::from(matches!(view, EntryView::Transfer(_)));
            entries.push(view.into_entry());
        });

        assert_eq!(entries, parsed);
        assert!(from_array > count / 2);
    }
}
