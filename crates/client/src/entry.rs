//! The ledger's answers: the outcome and receipt of each item of a write, and the entries of its
//! log.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use mendlog_api as api;
use mendlog_api::compact::PageReader;
use serde::Serialize;
use uuid::Uuid;

use crate::{Account, Control, Transfer, TransferKind};

/// How many of the longest attachments one answer can have.
pub(crate) const ANSWER_ATTACHMENTS: usize = 256;

/// What became of one account, transfer or control. Most outcomes are [final](Self::is_final). `Display`
/// gives a short explanation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`Display` below says what each means")]
pub enum Outcome {
    Accepted,
    /// The ID has been used before. In a transfer's [`Receipt`], this means that you have sent a
    /// *different* transfer with this ID, which may have moved money. In an [`Entry`], it may also
    /// mean that the same transfer was sent again.
    DuplicateId,
    AccountNotFound,
    NotPermitted,
    CurrencyMismatch,
    HoldNotOpen,
    HoldMismatch,
    InsufficientFunds,
    Overflow,
    ChainFailed,
    TooManyHolds,
    /// The transfer's date is outside the ID window (the recent history in which IDs are
    /// remembered), so the ledger cannot tell whether it was sent before. It did not run now, but
    /// an earlier attempt may have moved money.
    TooOld,
    HoldIdInUse,
    AccountClosed,
    AccountFrozen,
    BankSuspended,
    CounterpartyUnavailable,
    ReturnTooLate,
    OriginalNotFound,
    ReturnExceedsOriginal,
    NetDebitCapExceeded,
    TooManyReturns,
    TooManyAccounts,
    AccountNotEmpty,
    ReleaseInProgress,
    /// The transfer has no date, and the sender has reached its limit of undated IDs. This is not
    /// final: the ID is still unused, so send the transfer again once there is room. One that is
    /// [named by its date](Transfer::named_by_date) needs none.
    TooManyUndatedIds,
    /// The ID may have been paid under older rules, or in another chain. This is not final: send the transfer
    /// in its first chain and [named by its first date](Transfer::named_by_date), or look the ID up.
    IdUnverifiable,
    /// The ID was used at the receipt's position, but the ledger has forgotten that, and could still pay this
    /// transfer. It was not sent. Keep the ID, and ask again with the date of that first use. Only a call
    /// that checks before it sends, such as [`resubmit`](crate::Client::resubmit), gives this.
    InDoubt,
    /// Such a call did not send the transfer, because another member of its chain must not be sent. This is
    /// no refusal: the ID is unused, and the transfer can still be paid.
    NotSent,
    /// The item is part of a proposal. It has not run, and has not used its transfer ID.
    Proposed,
    /// The two-person rule is in force, and the operator acted alone.
    NeedsApproval,
    /// The proposal has been approved or withdrawn, or has lapsed.
    ProposalNotOpen,
    DeadlinePassed,
    PayeeSignedOff,
    /// The cycle stays open, because [too many](crate::Limit::UnsettledCycles) earlier ones are unsettled.
    TooManyUnsettledCycles,
    /// A refusal that is newer than this client. Only an [`Entry`] has this outcome.
    Unknown,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Accepted => "accepted",
            Self::DuplicateId => "the ID is already used",
            Self::AccountNotFound => "no such account",
            Self::NotPermitted => "its sender may not do that",
            Self::CurrencyMismatch => "the accounts' currencies differ",
            Self::HoldNotOpen => "the hold is not open",
            Self::HoldMismatch => "the accounts or the amount do not fit the hold",
            Self::InsufficientFunds => "insufficient funds",
            Self::Overflow => "the amount or a balance would be too large",
            Self::ChainFailed => "another transfer of its chain was refused",
            Self::TooManyHolds => "a limit on open holds has been reached",
            Self::TooOld => "its date is before the ID window, or over an hour in the future",
            Self::HoldIdInUse => {
                "another sender has an open hold with this ID between these accounts"
            }
            Self::AccountClosed => "the account is closed",
            Self::AccountFrozen => "the account is frozen",
            Self::BankSuspended => "the bank is suspended",
            Self::CounterpartyUnavailable => "the other bank's account cannot take part",
            Self::ReturnTooLate => "the payment is too old to return",
            Self::OriginalNotFound => "there is no such payment to return",
            Self::ReturnExceedsOriginal => "the returns would come to more than the payment",
            Self::NetDebitCapExceeded => "the bank would pass its net debit cap",
            Self::TooManyReturns => "the bank has reached its limit of returned payments",
            Self::TooManyAccounts => "the bank has reached its limit of accounts",
            Self::AccountNotEmpty => "the account has a balance or an open hold",
            Self::ReleaseInProgress => "the bank's holds are still being released",
            Self::TooManyUndatedIds => "the sender has reached its limit of undated IDs",
            Self::IdUnverifiable => {
                "the ID may have been used under older rules or in another chain, and the ledger cannot check that"
            }
            Self::InDoubt => "the ID was used before the ID window, so ask again with its first date",
            Self::NotSent => "it was not sent, because of another transfer of its chain",
            Self::TooManyUnsettledCycles => "too many closed cycles are unsettled",
            Self::DeadlinePassed => "the firm hold's deadline has passed",
            Self::PayeeSignedOff => "the payee's bank has signed off",
            Self::Proposed => "proposed",
            Self::NeedsApproval => "this needs a second person's approval",
            Self::ProposalNotOpen => "the proposal has been approved or withdrawn, or has lapsed",
            Self::Unknown => "a reason that is newer than this client",
        })
    }
}

impl Outcome {
    /// Whether the ledger has decided the item. If not, keep its ID, since it may yet be paid.
    pub fn is_final(self) -> bool {
        !matches!(
            self,
            Self::TooManyUndatedIds | Self::IdUnverifiable | Self::InDoubt | Self::NotSent
        )
    }

    pub(crate) fn from_wire(wire: api::Outcome) -> Option<Self> {
        Some(match wire {
            api::Outcome::Unspecified => return None,
            api::Outcome::Accepted => Self::Accepted,
            api::Outcome::DuplicateId => Self::DuplicateId,
            api::Outcome::AccountNotFound => Self::AccountNotFound,
            api::Outcome::NotPermitted => Self::NotPermitted,
            api::Outcome::CurrencyMismatch => Self::CurrencyMismatch,
            api::Outcome::HoldNotOpen => Self::HoldNotOpen,
            api::Outcome::HoldMismatch => Self::HoldMismatch,
            api::Outcome::InsufficientFunds => Self::InsufficientFunds,
            api::Outcome::Overflow => Self::Overflow,
            api::Outcome::ChainFailed => Self::ChainFailed,
            api::Outcome::TooManyHolds => Self::TooManyHolds,
            api::Outcome::TooOld => Self::TooOld,
            api::Outcome::HoldIdInUse => Self::HoldIdInUse,
            api::Outcome::AccountClosed => Self::AccountClosed,
            api::Outcome::AccountFrozen => Self::AccountFrozen,
            api::Outcome::BankSuspended => Self::BankSuspended,
            api::Outcome::CounterpartyUnavailable => Self::CounterpartyUnavailable,
            api::Outcome::ReturnTooLate => Self::ReturnTooLate,
            api::Outcome::OriginalNotFound => Self::OriginalNotFound,
            api::Outcome::ReturnExceedsOriginal => Self::ReturnExceedsOriginal,
            api::Outcome::NetDebitCapExceeded => Self::NetDebitCapExceeded,
            api::Outcome::TooManyReturns => Self::TooManyReturns,
            api::Outcome::TooManyAccounts => Self::TooManyAccounts,
            api::Outcome::AccountNotEmpty => Self::AccountNotEmpty,
            api::Outcome::ReleaseInProgress => Self::ReleaseInProgress,
            api::Outcome::TooManyUndatedIds => Self::TooManyUndatedIds,
            api::Outcome::IdUnverifiable => Self::IdUnverifiable,
            api::Outcome::TooManyUnsettledCycles => Self::TooManyUnsettledCycles,
            api::Outcome::Proposed => Self::Proposed,
            api::Outcome::NeedsApproval => Self::NeedsApproval,
            api::Outcome::ProposalNotOpen => Self::ProposalNotOpen,
            api::Outcome::DeadlinePassed => Self::DeadlinePassed,
            api::Outcome::PayeeSignedOff => Self::PayeeSignedOff,
        })
    }
}

/// Why a post or a void got [`Outcome::HoldNotOpen`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NotOpen {
    /// The hold had been posted, so the payment was made.
    Posted,
    /// The hold had been voided.
    Voided,
    /// The hold's deadline had passed, or the operator had released it.
    Expired,
    /// No hold with that ID had been accepted between those accounts.
    NeverPlaced,
}

impl fmt::Display for NotOpen {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Posted => "it has been posted",
            Self::Voided => "it has been voided",
            Self::Expired => "it has expired",
            Self::NeverPlaced => "it was never placed",
        })
    }
}

/// The durable answer for one account, transfer or control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// The item's permanent position in the log. Refused items are logged too, and so also have
    /// positions.
    pub position: u64,
    /// Whether the item was accepted, and if not, why.
    pub outcome: Outcome,
    /// Whether the same transfer had been sent before with its ID. If so, the position and the
    /// outcome are the original ones, and this call had no further effect.
    pub earlier: bool,
    /// What the transfer moved, if it is an accepted [sweep](Transfer::up_to()).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved: Option<u64>,
    /// With [`Outcome::HoldNotOpen`] from [`Client::pay`](crate::Client::pay), the cause, if it could
    /// be found.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why_not_open: Option<NotOpen>,
    /// From [`Client::pay`](crate::Client::pay), whether this is a refused post whose hold is not known to be
    /// closed. The other bank or the operator can still post that hold, so do not pay in another way until you
    /// have voided it, or it has expired.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub hold_may_be_open: bool,
}

/// The durable answer for each item of a call, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "some of the items may have been refused"]
pub struct Receipts {
    /// The position of this call's first item. The other items follow it without gaps. If a
    /// transfer had been sent [earlier](Receipt::earlier), [`iter`](Self::iter) reports the
    /// position of the earlier transfer instead.
    pub first_position: u64,
    /// The outcome of each item.
    pub outcomes: Vec<Outcome>,
    /// The original positions of the transfers that had been sent before, by index.
    earlier: BTreeMap<usize, u64>,
    /// What each accepted sweep moved, now or earlier, by index.
    moved: BTreeMap<usize, u64>,
    /// The indexes of the transfers that did not run now, and whose first outcomes the replica did not
    /// give. No caller is shown receipts that have any.
    unexplained: BTreeSet<usize>,
}

impl Receipts {
    /// The receipt of each item, in order.
    pub fn iter(&self) -> impl Iterator<Item = Receipt> {
        self.outcomes
            .iter()
            .enumerate()
            .map(|(index, &outcome)| match self.earlier.get(&index) {
                Some(&position) => Receipt {
                    position,
                    outcome,
                    earlier: true,
                    moved: self.moved.get(&index).copied(),
                    why_not_open: None,
                    hold_may_be_open: false,
                },
                None => Receipt {
                    position: self.first_position + index as u64,
                    outcome,
                    earlier: false,
                    moved: self.moved.get(&index).copied(),
                    why_not_open: None,
                    hold_may_be_open: false,
                },
            })
    }

    /// Whether every transfer's true outcome is known.
    pub(crate) fn are_known(&self) -> bool {
        self.unexplained.is_empty()
    }

    /// Returns the receipts of a range of items.
    pub(crate) fn slice(&self, items: Range<usize>) -> Self {
        let start = items.start;
        let earlier = self.earlier.range(items.clone());
        let moved = self.moved.range(items.clone());
        let unexplained = self.unexplained.range(items.clone());
        Self {
            first_position: self.first_position + start as u64,
            outcomes: self.outcomes[items].to_vec(),
            earlier: earlier.map(|(index, &at)| (index - start, at)).collect(),
            moved: moved
                .map(|(index, &amount)| (index - start, amount))
                .collect(),
            unexplained: unexplained.map(|index| index - start).collect(),
        }
    }

    /// Decodes a response. `None` unless it has exactly `count` known outcomes.
    pub(crate) fn from_wire(
        wire: &api::WriteResponseView,
        count: usize,
        are_transfers: bool,
    ) -> Option<Self> {
        let outcomes = wire
            .outcomes
            .iter()
            .map(|outcome| Outcome::from_wire(outcome.as_known()?));
        let mut receipts = Self {
            first_position: wire.first_position,
            outcomes: outcomes.collect::<Option<_>>()?,
            earlier: BTreeMap::new(),
            moved: (wire.moved.iter().copied().enumerate())
                .filter(|it| it.1 > 0)
                .collect(),
            unexplained: BTreeSet::new(),
        };
        if receipts.outcomes.len() != count || wire.moved.len() > count {
            return None;
        }
        receipts.explain(&wire.repeats, are_transfers)?;
        Some(receipts)
    }

    /// Puts the first outcomes that the replica has given in the place of those that hide them.
    fn explain(&mut self, repeats: &[api::RepeatView], are_transfers: bool) -> Option<()> {
        // Release 0.5 lists no repeat. In other writes, a duplicate that is not listed is an account.
        for (index, &outcome) in self.outcomes.iter().enumerate() {
            if outcome == Outcome::TooOld || are_transfers && outcome == Outcome::DuplicateId {
                self.unexplained.insert(index);
            }
        }
        for repeat in repeats {
            let index = repeat.index as usize;
            let given = *self.outcomes.get(index)?;
            let Some(first) = Receipt::of_repeat(repeat, given) else {
                if given != Outcome::IdUnverifiable {
                    self.unexplained.insert(index);
                }
                continue;
            };
            self.unexplained.remove(&index);
            self.outcomes[index] = match first.outcome {
                Outcome::InDoubt => Outcome::IdUnverifiable,
                outcome => outcome,
            };
            self.moved.extend(first.moved.map(|amount| (index, amount)));
            if first.earlier {
                self.earlier.insert(index, first.position);
            }
        }
        Some(())
    }
}

impl Receipt {
    /// What a replica says of a repeat whose outcome was `given`, unless its search has not finished. The
    /// position is that of the ID's first use.
    pub(crate) fn of_repeat(wire: &api::RepeatView, given: Outcome) -> Option<Self> {
        let first_outcome = || Outcome::from_wire(wire.first_outcome.as_known()?);
        let (outcome, earlier) = match wire.kind.as_known()? {
            api::RepeatKind::Same => (first_outcome()?, true),
            api::RepeatKind::NeverRan if wire.first_position > 0 => (first_outcome()?, true),
            api::RepeatKind::NeverRan => (given, false),
            api::RepeatKind::Conflict => (Outcome::DuplicateId, false),
            api::RepeatKind::Provisional => (Outcome::TooManyUndatedIds, false),
            api::RepeatKind::Unknown if wire.first_position > 0 => (Outcome::InDoubt, false),
            api::RepeatKind::Unknown | api::RepeatKind::Unspecified => return None,
        };
        Some(Self {
            position: wire.first_position,
            outcome,
            earlier,
            moved: Some(wire.first_moved).filter(|&amount| amount > 0 && earlier),
            why_not_open: None,
            hold_may_be_open: false,
        })
    }
}

/// The operation that a log entry requested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Opens an account.
    Account(Account),
    /// Moves or reserves money, or delivers a note.
    Transfer(Transfer),
    /// Administers the ledger, for example by changing a bank's limit.
    Control(Control),
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Entry {
    /// The entry's position. Positions start at 1 and have no gaps.
    pub position: u64,
    /// When the entry was logged, in nanoseconds since 1970 by the cluster's clock. A loaded transfer
    /// has the time that it has kept instead.
    pub time: u64,
    /// When the entry was logged, if it is a loaded transfer that was accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loaded_at: Option<u64>,
    /// The bank that sent the entry. `None` for the operator, and for the cluster itself.
    pub sender_bank: Option<u32>,
    /// The ID of the client that sent the entry. It is nil if the cluster wrote the entry itself,
    /// or if a bank is reading another sender's entry.
    pub client_id: Uuid,
    /// The number of the client's request. It is 0 whenever `client_id` is nil.
    pub request_number: u64,
    /// On an entry that an operator sent over TLS, the serial number of its certificate, in hex.
    /// Otherwise empty. Below level 4, only controls have it.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub certificate_serial: String,
    /// The name in that certificate, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operator_name: Option<String>,
    /// If that operator approved a proposal, the position of the proposal's first entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proposal_position: Option<u64>,
    /// The name of the operator who made that proposal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proposed_by: Option<String>,
    /// The entry's outcome. This and `operation` are `None` for a placeholder, which is a retry
    /// that was logged a second time and had no effect.
    pub outcome: Option<Outcome>,
    /// The requested operation, whether or not it was accepted.
    #[serde(flatten)]
    pub operation: Option<Operation>,
    /// The size of the transfer's attachment, if that is left out. A page of a statement, or a list
    /// of holds, has only its first 1 MiB of attachments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub omitted_attachment: Option<u32>,
}

impl Entry {
    /// The entry's transfer, accepted or not. `None` if the entry is not a transfer.
    pub fn transfer(&self) -> Option<&Transfer> {
        match &self.operation {
            Some(Operation::Transfer(transfer)) => Some(transfer),
            _ => None,
        }
    }

    /// The entry's transfer, if it moved money: an accepted immediate transfer, post or return. An
    /// accepted hold, void or expiry also has two accounts and an amount, but moves nothing.
    pub fn payment(&self) -> Option<&Transfer> {
        let transfer = self.transfer()?;
        let moves_money = matches!(
            transfer.kind,
            TransferKind::Immediate | TransferKind::Post { .. } | TransferKind::Return { .. }
        );
        (moves_money && self.outcome == Some(Outcome::Accepted)).then_some(transfer)
    }

    pub(crate) fn from_wire(wire: &api::EntryView) -> Option<Self> {
        Self::next_from_wire(wire, &mut PageReader::default())
    }

    fn next_from_wire(wire: &api::EntryView, page: &mut PageReader) -> Option<Self> {
        let heading = page.read(wire)?;
        let operation = match &wire.operation {
            None => None,
            Some(api::entry::OperationView::Account(account)) => {
                Some(Operation::Account(Account::from_wire(account)))
            }
            Some(
                api::entry::OperationView::Transfer(transfer)
                | api::entry::OperationView::Note(transfer),
            ) => Some(Operation::Transfer(Transfer {
                created_at: heading.created_at,
                ..Transfer::from_wire(transfer)?
            })),
            Some(api::entry::OperationView::Control(control)) => {
                let control = Control::from_wire(control).unwrap_or(Control::Unknown);
                Some(Operation::Control(control))
            }
        };
        let name = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        let outcome = wire.outcome.as_known();
        Some(Self {
            position: heading.position,
            time: heading.time,
            loaded_at: Some(wire.loaded_at).filter(|&it| it != 0),
            sender_bank: Some(wire.sender_bank).filter(|&bank| bank != 0),
            client_id: Uuid::from_u128(heading.client_id.unwrap_or(0)),
            request_number: wire.request_number,
            certificate_serial: wire.certificate_serial.to_owned(),
            operator_name: name(wire.operator_name),
            proposal_position: Some(wire.proposal_position).filter(|&it| it != 0),
            proposed_by: name(wire.proposed_by),
            outcome: outcome.map_or(Some(Outcome::Unknown), Outcome::from_wire),
            operation,
            omitted_attachment: Some(wire.omitted_attachment).filter(|&size| size > 0),
        })
    }

    pub(crate) fn all_from_wire(wire: &[api::EntryView]) -> Option<Vec<Self>> {
        let mut page = PageReader::default();
        let mut entries = Vec::with_capacity(wire.len());
        for entry in wire {
            entries.push(Self::next_from_wire(entry, &mut page)?);
        }
        Some(entries)
    }
}

#[cfg(test)]
mod tests {
    use buffa::MessageView;

    use super::*;

    #[test]
    fn an_entry_with_a_newer_control_or_refusal_is_still_read() {
        let decode =
            |bytes| Entry::from_wire(&api::EntryView::decode_view(bytes).unwrap()).unwrap();
        // Position 7 has an accepted control whose kind is field 999.
        let newer_kind = decode(b"\x08\x07\x28\x01\x4a\x03\xba\x3e\x00");
        // Position 8 sets limit 99, and has outcome 99.
        let newer_limit = decode(b"\x08\x08\x28\x63\x4a\x04\x0a\x02\x10\x63");

        for entry in [&newer_kind, &newer_limit] {
            assert_eq!(entry.operation, Some(Operation::Control(Control::Unknown)));
        }
        assert_eq!(newer_kind.outcome, Some(Outcome::Accepted));
        assert_eq!(newer_limit.outcome, Some(Outcome::Unknown));
    }
}
