//! What the ledger says back: outcomes, receipts, and the entries of its log.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use mendlog_api as api;
use serde::Serialize;
use uuid::Uuid;

use crate::transfer::id_from_wire;
use crate::{Account, Control, Error, Result, Transfer};

/// The ledger's final word on one account or transfer. It is displayed as a sentence for a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`Display` below says what each means")]
pub enum Outcome {
    Accepted,
    /// In a [`Receipt`] for a transfer: you have sent a *different* transfer under this ID, which
    /// may have moved money. In an [`Entry`], it may also be the same transfer, sent again.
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
    /// Its date is outside the ID window, so the ledger cannot tell whether it was sent before. If
    /// it was, it may have moved money then.
    TooOld,
    HoldIdInUse,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Accepted => "accepted",
            Self::DuplicateId => "the ID is already used",
            Self::AccountNotFound => "no such account",
            Self::NotPermitted => "the account is another bank's",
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
        })
    }
}

impl Outcome {
    fn from_wire(wire: api::Outcome) -> Option<Self> {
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
        })
    }
}

/// The durable answer for one account or transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// Its place in the log, for good. Refusals have one too.
    pub position: u64,
    /// Accepted, or why not.
    pub outcome: Outcome,
    /// Whether the same transfer had been sent before under its ID. If so, the position and the
    /// outcome are those of that first time, and this call did nothing more.
    pub earlier: bool,
}

impl Receipt {
    /// The position if it was accepted, and otherwise [`Error::Refused`], [`Error::IdConflict`] or
    /// [`Error::TooOld`].
    pub fn accepted(self) -> Result<u64> {
        match self.outcome {
            Outcome::Accepted => Ok(self.position),
            Outcome::DuplicateId => Err(Error::IdConflict(self)),
            Outcome::TooOld => Err(Error::TooOld(self)),
            _ => Err(Error::Refused(self)),
        }
    }
}

/// The durable answer for each item of a call, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "some of the items may have been refused"]
pub struct Receipts {
    /// Where this call's first item was logged. The others follow it without gaps. A transfer that
    /// had been sent [earlier](Receipt::earlier) ran at another position, which
    /// [`iter`](Self::iter) gives.
    pub first_position: u64,
    /// One for each item.
    pub outcomes: Vec<Outcome>,
    /// By index, the first positions of the transfers that had been sent before.
    earlier: BTreeMap<usize, u64>,
}

impl Receipts {
    /// Each item's receipt.
    pub fn iter(&self) -> impl Iterator<Item = Receipt> {
        self.outcomes
            .iter()
            .enumerate()
            .map(|(index, &outcome)| match self.earlier.get(&index) {
                Some(&position) => Receipt {
                    position,
                    outcome,
                    earlier: true,
                },
                None => Receipt {
                    position: self.first_position + index as u64,
                    outcome,
                    earlier: false,
                },
            })
    }

    /// The first item's position if all were accepted. Otherwise it is [`Error::IdConflict`] or
    /// [`Error::TooOld`] if any item has one, or else [`Error::Refused`] for the first that was
    /// refused on its own account. Items outside its chain may well have been accepted, so do not
    /// send them all again under new IDs.
    pub fn all_accepted(&self) -> Result<u64> {
        let decisive = self.iter().min_by_key(|receipt| match receipt.outcome {
            Outcome::DuplicateId | Outcome::TooOld => 0,
            Outcome::ChainFailed => 2,
            Outcome::Accepted => 3,
            _ => 1,
        });
        decisive.map_or(Ok(self.first_position), Receipt::accepted)
    }

    pub(crate) fn set_earlier(&mut self, index: usize, first: Receipt) {
        self.outcomes[index] = first.outcome;
        self.earlier.insert(index, first.position);
    }

    /// For an answer as it came from the ledger, before [`set_earlier`](Self::set_earlier).
    pub(crate) fn slice(&self, items: Range<usize>) -> Self {
        let first_position = self.first_position + items.start as u64;
        Self {
            first_position,
            outcomes: self.outcomes[items].to_vec(),
            earlier: BTreeMap::new(),
        }
    }

    /// `None` unless it is an answer for exactly `count` items.
    pub(crate) fn from_wire(wire: &api::WriteResponseView, count: usize) -> Option<Self> {
        let outcomes = wire
            .outcomes
            .iter()
            .map(|outcome| Outcome::from_wire(outcome.as_known()?));
        let outcomes: Vec<_> = outcomes.collect::<Option<_>>()?;
        (outcomes.len() == count).then_some(Self {
            first_position: wire.first_position,
            outcomes,
            earlier: BTreeMap::new(),
        })
    }
}

/// What an entry asked of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// To open an account.
    Account(Account),
    /// To move or reserve money.
    Transfer(Transfer),
    /// To change how the ledger treats banks. Only the operator is shown these.
    Control(Control),
}

/// One position of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Entry {
    /// From 1, without gaps.
    pub position: u64,
    /// Nanoseconds since 1970, by the cluster's clock.
    pub time: u64,
    /// The bank that sent it. `None` for the operator, and for the cluster itself.
    pub sender_bank: Option<u32>,
    /// Nil if the cluster wrote the entry itself, or if a bank reads another sender's entry.
    pub client_id: Uuid,
    /// 0 whenever `client_id` is nil.
    pub request_number: u64,
    /// `None`, like `operation`, where an entry only holds a place: a retry that reached the log
    /// again.
    pub outcome: Option<Outcome>,
    /// What was asked, whether or not it was accepted.
    #[serde(flatten)]
    pub operation: Option<Operation>,
}

impl Entry {
    /// The transfer at this position, accepted or not, if it is one.
    pub fn transfer(&self) -> Option<&Transfer> {
        match &self.operation {
            Some(Operation::Transfer(transfer)) => Some(transfer),
            _ => None,
        }
    }

    pub(crate) fn from_wire(wire: &api::EntryView) -> Option<Self> {
        let operation = match &wire.operation {
            None => None,
            Some(api::entry::OperationView::Account(account)) => {
                Some(Operation::Account(Account::from_wire(account)))
            }
            Some(api::entry::OperationView::Transfer(transfer)) => {
                Some(Operation::Transfer(Transfer::from_wire(transfer)?))
            }
            Some(api::entry::OperationView::Control(control)) => {
                Some(Operation::Control(Control::from_wire(control)?))
            }
        };
        Some(Self {
            position: wire.position,
            time: wire.time,
            sender_bank: Some(wire.sender_bank).filter(|&bank| bank != 0),
            client_id: id_from_wire(wire.client_id)?,
            request_number: wire.request_number,
            outcome: Outcome::from_wire(wire.outcome.as_known()?),
            operation,
        })
    }

    pub(crate) fn all_from_wire(wire: &[api::EntryView]) -> Option<Vec<Self>> {
        wire.iter().map(Self::from_wire).collect()
    }
}
