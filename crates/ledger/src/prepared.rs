//! A batch's operations, in the form in which the ledger applies them.
//!
//! One core prepares a batch and another applies it, so every cache line of it is a miss for the
//! one thread that all payments wait for. A prepared transfer therefore has only what the rules
//! read, with its accounts' slots, in half the space of an [`Operation`]. The batch keeps the rest
//! beside it, so the stages after applying need not decode the log again.

use std::hint::select_unpredictable;
use std::num::NonZeroU64;

use mendlog_base::Timestamp;
use mendlog_base::hash_table::Slot;
use mendlog_base::memory::prefetch_beyond;

use crate::compact::{self, Surroundings};
use crate::{
    Account, AccountId, Control, Operation, Original, Reason, Reference, Terms, Transfer,
    TransferId, TransferKind,
};

/// The operations of one batch.
#[derive(Debug, Default)]
pub struct PreparedBatch {
    pub(crate) operations: Vec<Prepared>,
    pub(crate) controls: Vec<Control>,
    pub(crate) originals: Vec<Original>,
    /// The reason of each return, in the order of `originals`.
    return_reasons: Vec<Reason>,
    /// The transfers' references, one after another.
    references: Vec<u8>,
    /// Where each operation's reference ends in `references`.
    reference_ends: Vec<u32>,
    /// Whether any operation opens an account, or is only proposed.
    has_others: bool,
    /// Whether any transfer opens or closes a hold.
    pub(crate) names_holds: bool,
    has_loaded: bool,
}

/// The references of a [`PreparedBatch`].
#[derive(Clone, Copy)]
pub struct References<'a> {
    text: &'a [u8],
    ends: &'a [u32],
}

impl<'a> References<'a> {
    /// Returns the UTF-8 of the reference of the operation with this index.
    #[inline(always)]
    pub fn get(self, index: usize) -> &'a [u8] {
        let start = index.checked_sub(1).map_or(0, |it| self.ends[it]);
        &self.text[start as usize..self.ends[index] as usize]
    }
}

/// One operation of a [`PreparedBatch`].
#[derive(Clone, Copy, Debug)]
pub enum Prepared {
    /// Open an account.
    Account(Account),
    /// Make a transfer.
    Transfer(PreparedTransfer),
    /// Carry out the batch's control with this index.
    Control(usize),
    /// Do nothing, because the operation is only proposed. It does not use its transfer ID.
    Proposed,
}

const _: () = assert!(size_of::<Prepared>() == 80);

/// A [`Transfer`] without its text.
#[derive(Clone, Copy, Debug)]
pub struct PreparedTransfer {
    /// See [`Transfer::id`].
    pub id: TransferId,
    /// The hold that the transfer opens or closes, if it does either.
    pub(crate) hold: TransferId,
    /// The account that pays.
    pub debit: AccountId,
    /// The account that is paid.
    pub credit: AccountId,
    /// See [`Transfer::amount`]. For a sweep, it is the most that may move.
    pub amount: u64,
    created_at: Option<NonZeroU64>,
    /// Where the debit and credit accounts probably are. The ledger searches again if a slot has
    /// another account, so a hint affects only speed, however old or wrong it is.
    pub(crate) hints: [Slot; 2],
    /// A hold's timeout in seconds, the index of a return's [`Original`] in its batch, or a void's
    /// reason, which is 0 for none.
    pub(crate) detail: u32,
    pub(crate) kind: Kind,
    /// See [`Transfer::linked`].
    pub linked: bool,
    pub(crate) naming: Naming,
    /// [`HAS_AUTHOR`], and the [bits](Terms::bits) of its terms.
    pub(crate) marks: u8,
}

/// The mark of a transfer that an operator sent over TLS.
const HAS_AUTHOR: u8 = 128;

/// What a sender says of its transfer's ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Naming {
    Plain,
    /// See [`Transfer::named_by_date`].
    ByDate,
    /// See [`Transfer::id_checked`].
    Checked,
    /// See [`Transfer::loaded`].
    Loaded,
}

/// A [`TransferKind`] without its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is described in `TransferKind`")]
pub enum Kind {
    Immediate,
    Funding,
    Hold,
    FirmHold,
    Return,
    Post,
    Void,
    Expire,
    Note,
}

impl Kind {
    /// Whether a transfer of this kind closes a hold.
    #[inline]
    pub fn closes_hold(self) -> bool {
        matches!(self, Self::Post | Self::Void | Self::Expire)
    }

    /// Whether a transfer of this kind changes balances.
    #[inline]
    pub fn moves_money(self) -> bool {
        matches!(
            self,
            Self::Immediate | Self::Funding | Self::Post | Self::Return
        )
    }
}

impl Prepared {
    /// Returns the transfer, if the operation is one.
    #[inline]
    pub fn as_transfer(&self) -> Option<&PreparedTransfer> {
        match self {
            Self::Transfer(transfer) => Some(transfer),
            _ => None,
        }
    }
}

impl PreparedTransfer {
    /// The transfer's kind.
    #[inline(always)]
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// The hold that it closes, or nil. Kinds vary at random, so this and the next two take no branch.
    #[inline(always)]
    pub fn closed_hold(&self) -> TransferId {
        select_unpredictable(self.kind.closes_hold(), self.hold, TransferId::NIL)
    }

    /// The timeout of a hold, or else 0.
    #[inline(always)]
    pub fn timeout_seconds(&self) -> u32 {
        let is_hold = matches!(self.kind, Kind::Hold | Kind::FirmHold);
        select_unpredictable(is_hold, self.detail, 0)
    }

    /// The reason of a void, or else none.
    #[inline(always)]
    pub fn void_reason(&self) -> Reason {
        Reason(select_unpredictable(self.kind == Kind::Void, self.detail, 0).to_le_bytes())
    }

    /// Whether it is a post, a void or an expiry.
    pub fn closes_hold(&self) -> bool {
        self.kind.closes_hold()
    }

    /// The account whose bank shares this transfer's ID from level 5, if the operator sent it for a bank.
    #[inline]
    pub fn shared_with(&self) -> Option<AccountId> {
        (self.has_author() && !self.closes_hold()).then_some(self.debit)
    }

    /// Whether an operator sent it over TLS.
    #[inline(always)]
    pub(crate) fn has_author(&self) -> bool {
        self.marks & HAS_AUTHOR != 0
    }

    /// Whether it has any [`Terms`].
    #[inline(always)]
    pub(crate) fn has_terms(&self) -> bool {
        self.marks & !HAS_AUTHOR != 0
    }

    /// See [`Transfer::is_sweep`].
    #[inline(always)]
    pub fn is_sweep(&self) -> bool {
        self.marks & Terms::UP_TO != 0
    }

    /// See [`Transfer::created_at`].
    #[inline]
    pub fn created_at(&self) -> Option<Timestamp> {
        self.created_at.map(|nanos| Timestamp(nanos.get()))
    }

    /// See [`Transfer::named_by_date`].
    #[inline]
    pub fn named_by_date(&self) -> bool {
        self.naming == Naming::ByDate
    }

    /// See [`Transfer::id_checked`].
    #[inline]
    pub fn id_checked(&self) -> bool {
        self.naming == Naming::Checked
    }

    /// See [`Transfer::loaded`].
    #[inline]
    pub fn is_loaded(&self) -> bool {
        self.naming == Naming::Loaded
    }

    /// Returns the whole transfer, given the parts that its batch keeps.
    #[inline]
    pub fn whole(&self, kind: TransferKind, reference: &[u8]) -> Transfer {
        let text = str::from_utf8(reference).ok().and_then(Reference::new);
        Transfer {
            id: self.id,
            kind,
            debit: self.debit,
            credit: self.credit,
            amount: self.amount,
            linked: self.linked,
            reference: text.expect("the batch has checked its references"),
            created_at: self.created_at(),
            named_by_date: self.named_by_date(),
            id_checked: self.id_checked(),
            terms: Terms::NONE,
            loaded: self.is_loaded(),
        }
        .with_terms(self.marks)
    }
}

impl PreparedBatch {
    /// Creates an empty batch with room for `count` operations.
    pub fn with_capacity(count: usize) -> Self {
        Self {
            operations: Vec::with_capacity(count),
            reference_ends: Vec::with_capacity(count),
            ..Self::default()
        }
    }

    /// The operations, in order.
    #[inline]
    pub fn operations(&self) -> &[Prepared] {
        &self.operations
    }

    /// Returns the control, if this operation of the batch is one.
    #[inline]
    pub fn control(&self, operation: &Prepared) -> Option<&Control> {
        match operation {
            &Prepared::Control(index) => Some(&self.controls[index]),
            _ => None,
        }
    }

    /// Returns the kind of one of the batch's transfers, with its fields.
    #[inline(always)]
    pub fn kind_of(&self, transfer: &PreparedTransfer) -> TransferKind {
        let &PreparedTransfer { hold, detail, .. } = transfer;
        match transfer.kind {
            Kind::Immediate => TransferKind::Immediate,
            Kind::Funding => TransferKind::Funding,
            Kind::Hold => TransferKind::Hold {
                timeout_seconds: detail,
            },
            Kind::FirmHold => TransferKind::FirmHold {
                timeout_seconds: detail,
            },
            Kind::Return => TransferKind::Return {
                original: self.originals[detail as usize],
                reason: self.return_reasons[detail as usize],
            },
            Kind::Post => TransferKind::Post { hold },
            Kind::Void => TransferKind::Void {
                hold,
                reason: Reason(detail.to_le_bytes()),
            },
            Kind::Expire => TransferKind::Expire { hold },
            Kind::Note => TransferKind::Note,
        }
    }

    /// The operations' references.
    #[inline(always)]
    pub fn references(&self) -> References<'_> {
        References {
            text: &self.references,
            ends: &self.reference_ends,
        }
    }

    /// Whether every operation is a transfer.
    #[inline]
    pub fn has_only_transfers(&self) -> bool {
        !self.has_others && self.controls.is_empty()
    }

    /// Whether any transfer is [loaded](Transfer::loaded).
    #[inline]
    pub fn has_loaded(&self) -> bool {
        self.has_loaded
    }

    /// Appends an operation, which must be well-formed.
    #[inline]
    pub fn push(&mut self, operation: &Operation) {
        match operation {
            Operation::Transfer(transfer) => {
                self.has_loaded |= transfer.loaded;
                self.push_transfer(transfer, transfer.reference.as_bytes())
            }
            Operation::Account(account) => {
                self.has_others = true;
                self.operations.push(Prepared::Account(*account));
            }
            Operation::Control(control) => {
                self.operations.push(Prepared::Control(self.controls.len()));
                self.controls.push(*control);
            }
        }
        self.reference_ends.push(self.references.len() as u32);
    }

    /// Decodes a [compact] transfer and appends it, with no [`Operation`] in between. Returns
    /// whether it was well-formed.
    #[inline(always)]
    pub fn push_compact(&mut self, bytes: &[u8], around: Surroundings) -> bool {
        let Some((transfer, reference)) = compact::decode_apart(bytes, around) else {
            return false;
        };
        self.push_transfer(&transfer, reference);
        self.reference_ends.push(self.references.len() as u32);
        true
    }

    /// Records that an operator sent these operations over TLS.
    pub fn note_author(&mut self, operations: std::ops::Range<usize>) {
        for operation in &mut self.operations[operations] {
            if let Prepared::Transfer(transfer) = operation {
                transfer.marks |= HAS_AUTHOR;
            }
        }
    }

    /// Appends an operation of a proposal.
    pub fn push_proposed(&mut self) {
        self.has_others = true;
        self.operations.push(Prepared::Proposed);
        self.reference_ends.push(self.references.len() as u32);
    }

    #[inline(always)]
    fn push_transfer(&mut self, transfer: &Transfer, reference: &[u8]) {
        let (kind, detail) = match &transfer.kind {
            TransferKind::Immediate => (Kind::Immediate, 0),
            TransferKind::Funding => (Kind::Funding, 0),
            &TransferKind::Hold { timeout_seconds } => (Kind::Hold, timeout_seconds),
            &TransferKind::FirmHold { timeout_seconds } => (Kind::FirmHold, timeout_seconds),
            TransferKind::Post { .. } => (Kind::Post, 0),
            TransferKind::Void { reason, .. } => (Kind::Void, u32::from_le_bytes(reason.0)),
            TransferKind::Expire { .. } => (Kind::Expire, 0),
            TransferKind::Note => (Kind::Note, 0),
            TransferKind::Return { original, reason } => {
                self.return_reasons.push(*reason);
                self.originals.push(*original);
                (Kind::Return, self.originals.len() as u32 - 1)
            }
        };
        self.names_holds |= kind.closes_hold() | matches!(kind, Kind::Hold | Kind::FirmHold);
        if !reference.is_empty() {
            self.references.extend_from_slice(reference);
        }
        prefetch_beyond(&self.operations);
        self.operations.push(Prepared::Transfer(PreparedTransfer {
            id: transfer.id,
            hold: transfer.kind.closes().unwrap_or(transfer.id),
            debit: transfer.debit,
            credit: transfer.credit,
            amount: transfer.asked_amount(),
            created_at: transfer
                .created_at
                .map(|date| NonZeroU64::new(date.0).expect("a date is after 1970")),
            hints: [Slot::MAX; 2],
            detail,
            kind,
            linked: transfer.linked,
            naming: match (transfer.named_by_date, transfer.id_checked) {
                (true, _) => Naming::ByDate,
                (_, true) => Naming::Checked,
                _ if transfer.loaded => Naming::Loaded,
                _ => Naming::Plain,
            },
            marks: transfer.terms.bits(),
        }));
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::Position;

    use super::*;
    use crate::{BankId, Caller, Currency, EntryContext, Ledger, Lookahead, Outcome};

    #[test]
    fn a_transfer_moves_money_between_its_own_accounts_whatever_its_hints_say() {
        let open = |id| {
            Operation::Account(Account {
                id: AccountId(id),
                bank: BankId(1),
                currency: Currency(*b"GBP"),
                overdraft_limit: 9,
            })
        };
        let pay = |credit| {
            Operation::Transfer(Transfer {
                id: TransferId(1),
                kind: TransferKind::Immediate,
                debit: AccountId(1),
                credit: AccountId(credit),
                amount: 5,
                linked: false,
                reference: Reference::EMPTY,
                created_at: None,
                named_by_date: false,
                id_checked: false,
                terms: crate::Terms::NONE,
                loaded: false,
            })
        };
        for hints in [[0, 1], [1, 0], [2, 2], [3, Slot::MAX]] {
            let mut ledger = Ledger::new(1);
            let first = EntryContext {
                caller: Caller::Operator,
                time: Timestamp(1),
                position: Position(4),
            };
            ledger.apply(
                first.caller,
                first.time,
                Position(1),
                &[1, 2, 3].map(open),
                &[false; 3],
                &mut Vec::new(),
            );
            let mut batch = PreparedBatch::default();
            [pay(2), pay(4)].iter().for_each(|it| batch.push(it));
            for operation in &mut batch.operations {
                if let Prepared::Transfer(transfer) = operation {
                    transfer.hints = hints;
                }
            }

            let mut outcomes = Vec::new();
            ledger.apply_from(&mut Lookahead::new(&batch), 0, first, &[false; 2], |it| {
                outcomes.push(it.posting.outcome)
            });
            assert_eq!(outcomes, [Outcome::Accepted, Outcome::AccountNotFound]);
            let balance = |id| ledger.account(AccountId(id)).unwrap().state.balance;
            assert_eq!([1, 2, 3].map(balance), [-5, 5, 0]);
        }
    }
}
