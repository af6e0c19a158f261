//! The rules of money, as `ledger.proto` states them.
//!
//! A transfer is first judged, which changes nothing and tries the refusals in the order of their numbers. If it
//! passes, it has become a [`Change`], which can be made without further checks and undone exactly.

use std::time::Duration;

use mendlog_base::{Position, Timestamp};

use crate::accounts::{Figures, Record};
use crate::holds::{Hold, Turn};
use crate::table::Slot;
use crate::{Account, Caller, Ledger, Operation, Outcome, Posting, Side, Transfer, TransferKind};

/// Who asked for an entry, and where and when it was logged.
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    pub caller: Caller,
    pub time: Timestamp,
    pub position: Position,
}

/// What an accepted transfer does, and what it found.
pub(crate) struct Change {
    /// Each account, with its figures before the change.
    pub debit: (Slot, Figures),
    pub credit: (Slot, Figures),
    moved: u64,
    opened: Option<Hold>,
    pub closed: Option<Hold>,
}

impl Ledger {
    pub(crate) fn open_account(&mut self, caller: Caller, account: Account) -> Outcome {
        match caller {
            Caller::Bank(_) if self.accounts.find(account.id).is_some() => Outcome::DuplicateId,
            Caller::Bank(_) => Outcome::NotPermitted,
            Caller::Operator => {
                let added = self.accounts.add(Record { account, figures: Figures::default() });
                if added { Outcome::Accepted } else { Outcome::DuplicateId }
            }
        }
    }

    /// Runs a transfer that is no part of a chain.
    #[inline]
    pub(crate) fn run_alone(&mut self, occasion: Occasion, transfer: &Transfer, taken: bool) -> Posting {
        match self.judge(occasion, transfer, taken) {
            Ok(change) => {
                self.scans.preserve(&change);
                self.make(&change, occasion.position)
            }
            Err(refusal) => refusal.into(),
        }
    }

    /// Runs linked transfers in order until one is refused, and then undoes those before it.
    pub(crate) fn run_chain(
        &mut self,
        first: Occasion,
        chain: &[Operation],
        taken: &[bool],
        out: &mut Vec<Posting>,
    ) {
        let start = out.len();
        let transfers = chain.iter().filter_map(Operation::as_transfer).zip(taken.iter().copied());
        let mut made = Vec::with_capacity(chain.len());
        for (index, (transfer, taken)) in transfers.clone().enumerate() {
            let position = first.position + index as u64;
            match self.judge(Occasion { position, ..first }, transfer, taken) {
                Ok(change) => {
                    out.push(self.make(&change, position));
                    made.push(change);
                }
                Err(refusal) => {
                    made.iter().rev().for_each(|change| self.undo(change));
                    out.truncate(start);
                    out.extend(transfers.map(|(transfer, taken)| {
                        let duplicate = is_duplicate(transfer, taken);
                        Posting::from(if duplicate { Outcome::DuplicateId } else { Outcome::ChainFailed })
                    }));
                    out[start + index] = refusal.into();
                    return;
                }
            }
        }
        made.iter().for_each(|change| self.scans.preserve(change));
    }

    #[inline(always)]
    fn judge(&self, occasion: Occasion, transfer: &Transfer, taken: bool) -> Result<Change, Outcome> {
        let &Transfer { id, kind, amount, .. } = transfer;
        refuse_if(is_duplicate(transfer, taken), Outcome::DuplicateId)?;

        let debit = self.accounts.find(transfer.debit).ok_or(Outcome::AccountNotFound)?;
        let credit = self.accounts.find(transfer.credit).ok_or(Outcome::AccountNotFound)?;
        let (payer, payee) = (&self.accounts.records[debit], &self.accounts.records[credit]);
        if let Caller::Bank(bank) = occasion.caller {
            let permitted =
                payer.account.bank == bank || kind.closes().is_some() && payee.account.bank == bank;
            refuse_if(!permitted, Outcome::NotPermitted)?;
        }
        refuse_if(payer.account.currency != payee.account.currency, Outcome::CurrencyMismatch)?;

        let moves = matches!(kind, TransferKind::Immediate | TransferKind::Post { .. });
        let closed = kind.closes().map(|id| self.holds.get(id).ok_or(Outcome::HoldNotOpen)).transpose()?;
        if let Some(hold) = closed {
            let fits = if moves { amount <= hold.amount } else { amount == hold.amount };
            refuse_if(!fits || (hold.debit, hold.credit) != (debit, credit), Outcome::HoldMismatch)?;
        } else {
            refuse_if(i128::from(amount) > payer.available(), Outcome::InsufficientFunds)?;
        }
        let moved = if moves { amount } else { 0 };
        refuse_if(payee.figures.balance.checked_add_unsigned(moved).is_none(), Outcome::Overflow)?;

        let opened = match kind {
            TransferKind::Hold { timeout_seconds } => {
                let deadline = occasion.time + Duration::from_secs(timeout_seconds.into());
                Some(Hold { id, debit, credit, amount, turn: Turn { deadline, position: occasion.position } })
            }
            _ => None,
        };
        let (debit, credit) = ((debit, payer.figures), (credit, payee.figures));
        Ok(Change { debit, credit, moved, opened, closed: closed.copied() })
    }

    /// No sum here can overflow: `balance - held` stays at or above `-overdraft_limit`, and both fit in 63 bits.
    #[inline(always)]
    fn make(&mut self, change: &Change, position: Position) -> Posting {
        let payer = &mut self.accounts.records[change.debit.0].figures;
        if let Some(hold) = change.opened {
            payer.held += hold.amount;
            self.holds.open(hold);
        }
        if let Some(hold) = change.closed {
            payer.held -= hold.amount;
            self.holds.close(hold.id);
        }
        payer.balance -= change.moved.cast_signed();
        let debit = Some(payer.extend(position, Side::Debit));

        let payee = &mut self.accounts.records[change.credit.0].figures;
        payee.balance += change.moved.cast_signed();
        let credit = Some(payee.extend(position, Side::Credit));
        Posting { outcome: Outcome::Accepted, debit, credit }
    }

    fn undo(&mut self, change: &Change) {
        for (slot, before) in [change.debit, change.credit] {
            self.accounts.records[slot].figures = before;
        }
        if let Some(hold) = change.opened {
            self.holds.close(hold.id);
        }
        if let Some(hold) = change.closed {
            self.holds.open(hold);
        }
    }
}

/// An expiry has no ID, so it cannot be a duplicate.
fn is_duplicate(transfer: &Transfer, taken: bool) -> bool {
    taken && !matches!(transfer.kind, TransferKind::Expire { .. })
}

fn refuse_if(condition: bool, refusal: Outcome) -> Result<(), Outcome> {
    if condition { Err(refusal) } else { Ok(()) }
}
