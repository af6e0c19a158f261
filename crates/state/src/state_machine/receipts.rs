//! Answers the queries for receipts and consistency proofs, and exchanges tree heads with the
//! replica, which signs them. The tree itself is in [`receipt_tree`](crate::receipt_tree).

use std::sync::Arc;

use mendlog_base::{Level, Position};
use mendlog_ledger::Caller;
use mendlog_receipt::{Consistency, Receipt};
use mendlog_store::Damage;

use super::lookup::entries_at;
use crate::reader::Caching;
use crate::receipt_tree::{Prover, TreeStart};
use crate::{Entry, Found, NoProof, ReceiptOf, SignedHead, StateMachine, TreeHead};

/// How many of the newest signed heads are kept. The very newest may have only a bare majority of
/// signatures. A receipt then uses an older head that has more, if that head covers the entry.
const SIGNED_HEADS: usize = 3;

impl StateMachine {
    /// The position of the first entry that has a receipt, or `None` if the tree has not begun.
    /// This does not block.
    pub fn first_receipt(&self) -> Option<Position> {
        self.tree_start().map(|start| start.first)
    }

    /// Asks for a tree head that covers all that has been applied. A maintenance task computes it.
    pub fn request_tree_head(&self) {
        self.shared.maintenance.lock().tree.request_head();
    }

    /// Takes the tree heads that are waiting to be signed, oldest first. This does not block.
    pub fn take_tree_heads(&self) -> Vec<TreeHead> {
        self.shared.maintenance.lock().tree.take_heads()
    }

    /// Makes a signed head available to queries, in place of any with the same position. The head
    /// must have come from this state machine's [`take_tree_heads`](Self::take_tree_heads).
    pub fn add_signed_head(&self, signed: SignedHead) {
        let heads = &mut *self.shared.signed_heads.lock();
        heads.insert(signed.head.position, Arc::new(signed));
        if heads.len() > SIGNED_HEADS {
            heads.pop_first();
        }
    }

    /// The last position that a signed head covers, or 0. This does not block.
    pub fn signed_position(&self) -> Position {
        let heads = self.shared.signed_heads.lock();
        heads.keys().next_back().copied().unwrap_or_default()
    }

    /// Answers [`Query::Receipt`](crate::Query::Receipt).
    pub(crate) fn receipt(
        &self,
        caller: Caller,
        of: ReceiptOf,
        with_request: bool,
    ) -> Result<(Position, Found), Damage> {
        let (position, wanted) = self.position_of(caller, of)?;
        let refuse = |reason| Ok((position, Found::NoProof(reason)));
        let Some(start) = self.tree_start() else {
            return refuse(self.why_no_tree());
        };
        let Some(wanted) = wanted.filter(|it| (Position(1)..=position).contains(it)) else {
            return refuse(NoProof::NoEntry);
        };
        if wanted < start.first {
            return refuse(NoProof::BeforeTree(start.first));
        }
        let Some(mut entry) = self.entry_visible_to(caller, position, wanted)? else {
            return refuse(NoProof::NoEntry);
        };
        let mut encoder = start.encoder();
        let may_open = caller == Caller::Operator || entry.sender() == Some(caller);
        // A leaf has been signed as it is, so it cannot be redacted.
        if !may_open && encoder.reveals_reason(&entry) {
            return refuse(NoProof::NoEntry);
        }
        if !may_open && encoder.reveals_field(&entry) && !self.is_payer(caller, &entry) {
            return refuse(NoProof::NoEntry);
        }
        let Some(signed) = self.signed_head_covering(wanted) else {
            return refuse(NoProof::Unsigned(wanted));
        };

        let proof = self.read(signed.head.position, |reader| {
            Prover::new(reader, start, &signed.head.frontier, wanted)?.inclusion()
        })?;
        let (leaf, opening) = encoder.leaf(&entry);
        let receipt = Receipt {
            leaf,
            opening: ((with_request || has_misleading_leaf(&entry)) && may_open).then_some(opening),
            index: wanted - start.first,
            proof,
            signed: signed.checkpoint.clone(),
        };
        entry.redact_for(caller);
        Ok((position, Found::Receipt(Box::new((entry, receipt)))))
    }

    /// Answers [`Query::Consistency`](crate::Query::Consistency).
    pub(crate) fn consistency(
        &self,
        old_size: u64,
        through: Option<Position>,
    ) -> Result<(Position, Found), Damage> {
        let position = self.position();
        let refuse = |reason| Ok((position, Found::NoProof(reason)));
        let Some(start) = self.tree_start().filter(|start| start.first <= position) else {
            return refuse(self.why_no_tree());
        };
        if old_size > start.size_at(position) {
            return refuse(NoProof::BeyondTree(start.size_at(position)));
        }
        let old_last = Position(start.first.0 + old_size - 1);
        let through = through.unwrap_or(position).max(old_last);
        let Some(signed) = self.signed_head_covering(through) else {
            return refuse(NoProof::Unsigned(through));
        };

        let proof = if old_size == 0 {
            Vec::new()
        } else {
            self.read(signed.head.position, |reader| {
                Prover::new(reader, start, &signed.head.frontier, old_last)?.consistency()
            })?
        };
        let consistency = Consistency {
            old_size,
            proof,
            signed: signed.checkpoint.clone(),
        };
        Ok((position, Found::Consistency(Box::new(consistency))))
    }

    /// Whether `caller` owns the account that an entry's transfer debits.
    fn is_payer(&self, caller: Caller, entry: &Entry) -> bool {
        let transfer = entry.result.as_ref().and_then(|it| it.0.as_transfer());
        let (_, bank) = self.with_ledger(|it| it.bank_of(transfer?.debit));
        bank.map(Caller::Bank) == Some(caller)
    }

    fn why_no_tree(&self) -> NoProof {
        if self.shared.state.read().level < Level::RECEIPTS {
            NoProof::LevelTooLow
        } else {
            NoProof::NoTree
        }
    }

    fn tree_start(&self) -> Option<TreeStart> {
        self.shared.maintenance.lock().tree.start()
    }

    /// Of the signed heads that cover `position`, returns the newest with the most signatures.
    fn signed_head_covering(&self, position: Position) -> Option<Arc<SignedHead>> {
        let heads = self.shared.signed_heads.lock();
        let covering = heads.range(position..).map(|(_, signed)| signed);
        covering.max_by_key(|signed| signed.signatures).cloned()
    }

    /// Returns the applied position, and the position of the entry that `of` names. The second is
    /// `None` if `of` names a transfer that the caller cannot find.
    fn position_of(
        &self,
        caller: Caller,
        of: ReceiptOf,
    ) -> Result<(Position, Option<Position>), Damage> {
        match of {
            ReceiptOf::Position(wanted) => Ok((self.position(), Some(wanted))),
            ReceiptOf::Transfer(sender, id) => {
                let (position, found) = self.transfers(caller, Some(sender), &[id], false)?;
                let Found::Transfers(entries, horizon) = found else {
                    unreachable!("a look-up of transfers finds transfers");
                };
                // A transfer that was too old may be the late retry of one that was paid.
                let is_retry = |entry: &&Entry| {
                    horizon.epochs > 0
                        && matches!(entry.result, Some((_, mendlog_ledger::Outcome::TooOld)))
                };
                // A bank's ID may have been used by the operator too.
                let own = entries.iter().find(|it| it.sender() == Some(sender));
                let owner = own.or(entries.first()).filter(|it| !is_retry(it));
                Ok((position, owner.map(|entry| entry.position)))
            }
        }
    }

    /// Reads the unredacted entry at `wanted`, if `caller` may see it. A bank may see the entries
    /// that it sent, those in its feed, and the loaded transfers of its accounts.
    fn entry_visible_to(
        &self,
        caller: Caller,
        position: Position,
        wanted: Position,
    ) -> Result<Option<Entry>, Damage> {
        self.read(position, |reader| {
            let entry = entries_at(reader, &[wanted])?.pop();
            let is_sender = entry.as_ref().and_then(Entry::sender) == Some(caller);
            let is_visible = match caller {
                Caller::Bank(_) if entry.as_ref().is_some_and(|it| it.kept_time().is_some()) => {
                    let visible =
                        self.visible_entries(position, caller, entry.iter().cloned().collect());
                    !visible?.is_empty()
                }
                Caller::Bank(bank) if !is_sender => reader.is_in_feed(bank, wanted)?,
                Caller::Bank(_) | Caller::Operator => true,
            };
            let mut entry = entry.filter(|entry| is_visible && !entry.is_hidden_from(caller));
            reader.attach(&mut entry, Caching::PageCache)?;
            Ok(entry)
        })
    }
}

/// Whether an entry's leaf blames a counterparty for a refusal that hides nothing about any bank.
/// A signed leaf cannot change, so the receipt needs the opening, which has the true outcome.
fn has_misleading_leaf(entry: &crate::Entry) -> bool {
    use mendlog_ledger::Outcome::{NeedsApproval, ProposalNotOpen};
    entry.result.is_some_and(|(operation, outcome)| {
        matches!(outcome, NeedsApproval | ProposalNotOpen)
            || operation.as_transfer().is_none() && outcome.for_counterparty() != outcome
    })
}
