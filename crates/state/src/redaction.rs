//! What a bank may see of an entry that another sender made.
//!
//! Every answer, feed and leaf gets that view from here. The view is built by copying the listed fields
//! into a blank, so a new field of an entry or a transfer stays hidden until it is added to a list.

use mendlog_ledger::{
    Account, AccountId, Caller, ClientId, Operation, Outcome, Reference, RequestId, Terms,
    Transfer, TransferId, TransferKind,
};

use crate::Entry;
use crate::plain_entry::PlainEntry;

/// What each field of a transfer is to someone who may not see it.
const BLANK: Transfer = Transfer {
    id: TransferId::NIL,
    kind: TransferKind::Immediate,
    debit: AccountId(0),
    credit: AccountId(0),
    amount: 0,
    linked: false,
    reference: Reference::EMPTY,
    created_at: None,
    named_by_date: false,
    id_checked: false,
    terms: Terms::NONE,
    loaded: false,
};

/// The fields of a transfer that its counterparty may see. Its terms would say that the debit account is
/// frozen, and that the amount was all that the account had.
#[inline]
pub(crate) fn public_transfer(transfer: &Transfer) -> Transfer {
    Transfer {
        id: transfer.id,
        kind: transfer.kind,
        debit: transfer.debit,
        credit: transfer.credit,
        amount: transfer.amount,
        linked: transfer.linked,
        reference: transfer.reference,
        created_at: transfer.created_at,
        named_by_date: transfer.named_by_date,
        id_checked: transfer.id_checked,
        loaded: transfer.loaded,
        ..BLANK
    }
}

/// A request without its client ID and number, which would reveal how much traffic its sender has.
#[inline(always)]
fn public_request(request: RequestId) -> RequestId {
    RequestId {
        caller: request.caller,
        client: ClientId(0),
        number: 0,
    }
}

/// An operation as a bank that did not send it may see it.
pub(crate) fn public_operation(operation: &Operation, outcome: Outcome) -> Operation {
    match operation {
        Operation::Transfer(it) => Operation::Transfer(public_transfer(&it.as_shown(outcome))),
        // Only the bank that owns the account gets this entry.
        Operation::Account(it) => Operation::Account(Account {
            id: it.id,
            bank: it.bank,
            currency: it.currency,
            overdraft_limit: it.overdraft_limit,
        }),
        // A bank gets no control but its own.
        Operation::Control(_) => *operation,
    }
}

/// Whether `viewer` may see all of an entry of `request`. What the cluster writes itself has no secrets.
#[inline(always)]
fn sees_all(viewer: Caller, request: Option<RequestId>) -> bool {
    viewer == Caller::Operator || request.is_none_or(|it| it.caller == viewer)
}

impl Entry {
    /// Leaves only what `viewer` may see. Call this on every entry before returning it to a caller. A bank
    /// is not told that another sender lacks funds, or is frozen, suspended or at a limit. A refused
    /// transfer delivers no attachment.
    pub fn redact_for(&mut self, viewer: Caller) {
        if sees_all(viewer, self.request) {
            return;
        }
        let public = |(operation, outcome): (Operation, Outcome)| {
            (
                public_operation(&operation, outcome),
                outcome.for_counterparty(),
            )
        };
        *self = Self {
            position: self.position,
            time: self.time,
            request: self.request.map(public_request),
            result: self.result.map(public),
            author: self.author.take(),
            annex: std::mem::take(&mut self.annex),
        };
        if self.result.is_some_and(|it| it.1 != Outcome::Accepted) {
            self.attach(Vec::new());
        }
    }

    /// Like [`Self::redact_for`], for the bank whose account the entry debits. It also sees the transfer's
    /// terms, and `told`, the outcome that it would have had itself. What the two-person rule stopped
    /// is the operator's business.
    pub(crate) fn redact_for_payer(&mut self, bank: Caller, told: Option<Outcome>) {
        let whole = self.result.and_then(|it| it.0.as_transfer().copied());
        self.redact_for(bank);
        if let Some((Operation::Transfer(shown), outcome)) = &mut self.result
            && let Some((whole, told)) = whole.zip(told)
            && !matches!(told, Outcome::NeedsApproval | Outcome::ProposalNotOpen)
        {
            shown.terms = whole.terms;
            *outcome = told;
        }
    }

    /// Whether the entry is left out of `viewer`'s feed although it names one of its accounts.
    /// Another sender's refused attempt to open that account says what the sender wanted for itself.
    pub(crate) fn is_hidden_from(&self, viewer: Caller) -> bool {
        let is_refused_opening = matches!(
            self.result,
            Some((Operation::Account(_), outcome)) if outcome != Outcome::Accepted
        );
        is_refused_opening && viewer != Caller::Operator && self.sender() != Some(viewer)
    }

    /// Removes the entries that are hidden from `viewer`, and redacts the others.
    pub(crate) fn screen(entries: &mut Vec<Self>, viewer: Caller) {
        entries.retain(|entry| !entry.is_hidden_from(viewer));
        for entry in entries {
            entry.redact_for(viewer);
        }
    }

    /// Like [`screen`](Self::screen), for a copy of one entry.
    pub(crate) fn shown_to(&self, viewer: Caller) -> Option<Self> {
        let mut copy = (!self.is_hidden_from(viewer)).then(|| self.clone())?;
        copy.redact_for(viewer);
        Some(copy)
    }
}

impl PlainEntry<'_> {
    /// Does what [`Entry::redact_for`] does. A plain transfer has only [public](public_transfer) fields.
    #[inline(always)]
    pub fn redact_for(&mut self, viewer: Caller) {
        if !sees_all(viewer, self.request) {
            *self = Self {
                position: self.position,
                time: self.time,
                request: self.request.map(public_request),
                outcome: self.outcome.for_counterparty(),
                transfer: self.transfer,
                reference: self.reference,
            };
        }
    }
}
