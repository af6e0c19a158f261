//! Encodes the part of the API's `Entry` message that is the same in a leaf and in a feed: all
//! that follows its position, its time and its request.

use mendlog_ledger::{Account, Author, Caller, Operation, Original, Outcome, Step, TransferKind};

use super::{Message, TransferForm};
use crate::Entry;
use crate::plain_entry::{FlatTransfer, PlainEntry};

/// The parts of a transfer that are not in a [`FlatTransfer`].
#[derive(Default)]
struct Extras<'a> {
    reference: &'a [u8],
    original: Option<&'a Original>,
    attachment: &'a [u8],
    terms: mendlog_ledger::Terms,
    is_loaded: bool,
}

impl Message<'_> {
    /// Appends the fields of `entry` from its outcome on, with this outcome and attachment.
    pub fn body(
        &mut self,
        entry: &Entry,
        outcome: Option<Outcome>,
        attachment: &[u8],
        form: TransferForm,
    ) {
        let operation = entry.result.as_ref().map(|result| &result.0);
        let transfer = operation.and_then(Operation::as_transfer);
        let is_note = transfer.is_some_and(|it| matches!(it.kind, TransferKind::Note));
        let write_transfer = |m: &mut Self, field| {
            let Some(transfer) = transfer else { return };
            let extras = Extras {
                reference: entry.reference().as_bytes(),
                original: match &transfer.kind {
                    TransferKind::Return { original, .. } => Some(original),
                    _ => None,
                },
                attachment,
                terms: transfer.terms,
                is_loaded: transfer.loaded,
            };
            let shown = outcome.map_or(*transfer, |it| transfer.as_shown(it));
            m.nested(field, |m| m.transfer(&(&shown).into(), extras, form));
        };

        self.number(5, outcome.map_or(0, |outcome| outcome as u8));
        if let Some(Operation::Account(account)) = operation {
            self.nested(6, |m| m.account(account));
        }
        if !is_note {
            write_transfer(self, 7);
        }
        self.sender(entry.sender());
        if let Some(&Operation::Control(control)) = operation {
            self.nested(9, |m| m.control(control));
        }
        if is_note {
            write_transfer(self, 10);
        }
        if let Some(author) = &entry.author {
            self.author(author);
        }
        if entry.kept_time().is_some() {
            self.number(200, entry.time.0);
        }
    }

    #[inline(never)]
    fn author(&mut self, author: &Author) {
        self.text(15, author.certificate.to_string().as_bytes());
        if let Some(name) = author.name {
            self.text(16, name.as_str().as_bytes());
        }
        if let Step::Approves { proposal, proposer } = author.step {
            self.number(17, proposal.0);
            self.text(18, proposer.as_str().as_bytes());
        }
    }

    fn account(&mut self, account: &Account) {
        self.number(1, account.id.0);
        self.number(2, account.bank.0);
        self.text(3, &account.currency.0);
        self.number(4, account.overdraft_limit);
    }
}

impl<const SHORT: bool> Message<'_, SHORT> {
    /// Appends what [`Message::body`] would for the same entry.
    #[inline(always)]
    pub fn plain_body(&mut self, entry: &PlainEntry, outcome: Outcome, form: TransferForm) {
        self.small(5, outcome as u8);
        let extras = Extras {
            reference: entry.reference,
            ..Extras::default()
        };
        let start = self.begin_nested(7);
        self.transfer(entry.transfer, extras, form);
        self.end_nested(start);
        self.sender(entry.sender());
    }

    #[inline(always)]
    fn sender(&mut self, sender: Option<Caller>) {
        if let Some(Caller::Bank(bank)) = sender {
            self.medium(8, bank.0);
        }
    }

    #[inline(always)]
    fn transfer(&mut self, transfer: &FlatTransfer, extras: Extras, form: TransferForm) {
        self.id(form.ids, [1, 170], transfer.id().0);
        self.small(2, transfer.kind as u8);
        self.number(3, transfer.debit.0);
        self.number(4, transfer.credit.0);
        self.medium(5, transfer.amount);
        self.id(form.ids, [6, 171], transfer.hold().0);
        self.small(7, transfer.timeout_seconds);
        self.number(8, transfer.has(FlatTransfer::LINKED));
        self.text(9, extras.reference);
        if form.writes_date {
            self.time(10, transfer.created_at);
        }
        if let Some(original) = extras.original {
            self.nested(11, |m| {
                m.text_id(1, original.id.0);
                m.number(2, original.position.0);
                m.number(3, original.time.0);
                m.number(4, original.amount);
                m.fixed(5, original.mac);
            });
        }
        self.text(12, transfer.reason().as_bytes());
        self.number(13, transfer.has(FlatTransfer::NAMED_BY_DATE));
        self.number(14, transfer.has(FlatTransfer::FIRM));
        self.text(15, extras.attachment);
        self.number(16, transfer.has(FlatTransfer::ID_CHECKED));
        self.number(18, transfer.has(FlatTransfer::FUNDING));
        self.number(19, extras.terms.up_to.map_or(0, u64::from));
        self.number(20, extras.terms.despite_freeze);
        self.number(200, extras.is_loaded);
    }
}
