//! The table of entries, which has one flat row for each position of the log.

use std::borrow::Cow;

use ahash::HashMap;
use mendlog_client::{
    Account, AccountId, Control, Entry, Operation, Outcome, Transfer, TransferKind,
};

use super::table::Columns;
use super::table::Field::{Binary, Flag, Id, Signed, Text, Time, Unsigned, Word};
use crate::error::{Error, Result};
use crate::output;

/// What never changes about an account.
#[derive(Clone, Copy)]
pub struct Owner {
    /// How many accounts were added before this one.
    pub index: u32,
    pub bank: u32,
    pub currency: Currency,
}

/// A currency's three letters.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Currency([u8; 3]);

impl Currency {
    /// The currency with this code, which the ledger has validated.
    pub fn new(code: &str) -> Self {
        Self(code.as_bytes().try_into().unwrap_or(*b"???"))
    }

    /// The code.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it was made from a whole string")
    }
}

/// Every account's [`Owner`].
#[derive(Default)]
pub struct Owners(HashMap<AccountId, Owner>);

impl Owners {
    /// Adds the next account, and returns its owner.
    pub fn add(&mut self, account: &Account) -> Owner {
        let owner = Owner {
            index: self.0.len() as u32,
            bank: account.bank,
            currency: Currency::new(&account.currency),
        };
        self.0.insert(account.id, owner);
        owner
    }

    /// An account's owner.
    pub fn get(&self, id: AccountId) -> Option<Owner> {
        self.0.get(&id).copied()
    }

    /// Makes an entry's row.
    pub fn row(&self, cycle: u64, entry: Entry) -> Result<Row> {
        let find = |id| {
            let unknown = || {
                Error::new(format!(
                    "entry {} names account {id}, which is not listed",
                    entry.position
                ))
            };
            self.get(id).ok_or_else(unknown)
        };
        let parties = match (entry.transfer(), entry.outcome) {
            (Some(it), Some(Outcome::Accepted)) => Some([find(it.debit)?, find(it.credit)?]),
            _ => None,
        };
        Ok(Row {
            cycle,
            entry,
            parties,
        })
    }
}

/// One entry, with what its accounts add.
pub struct Row {
    cycle: u64,
    pub entry: Entry,
    /// The owners of the debit and the credit account. A refused transfer has none, since its accounts
    /// may have been opened only later.
    parties: Option<[Owner; 2]>,
}

/// Money that an entry has moved.
pub struct Movement {
    pub debit: Owner,
    pub credit: Owner,
    pub amount: u64,
    /// Whether it counts in the banks' net figures.
    pub is_netted: bool,
}

impl Row {
    /// The money that the entry has moved, if any.
    pub fn movement(&self) -> Option<Movement> {
        let [debit, credit] = self.parties?;
        let payment = self.entry.payment()?;
        Some(Movement {
            debit,
            credit,
            amount: payment.amount,
            is_netted: debit.bank != credit.bank && !payment.funding && !payment.loaded,
        })
    }

    /// A field of the entry's transfer, or its type's default if there is no transfer.
    fn transfer<'a, T: Default>(&'a self, get: impl FnOnce(&'a Transfer) -> T) -> T {
        self.entry.transfer().map(get).unwrap_or_default()
    }

    fn kind(&self) -> Cow<'_, str> {
        Cow::Borrowed(match &self.entry.operation {
            Some(Operation::Transfer(transfer)) => output::kind_of(transfer),
            Some(Operation::Account(_)) => "account",
            Some(Operation::Control(_)) => "control",
            None => "placeholder",
        })
    }

    fn outcome(&self) -> Cow<'_, str> {
        match self.entry.outcome {
            Some(Outcome::Accepted) => "accepted".into(),
            other => serde_json::json!(other)
                .as_str()
                .unwrap_or_default()
                .to_owned()
                .into(),
        }
    }

    fn detail(&self) -> Cow<'_, str> {
        let json = match &self.entry.operation {
            Some(Operation::Account(it)) => serde_json::to_string(it),
            Some(Operation::Control(it)) => serde_json::to_string(it),
            _ => return "".into(),
        };
        json.expect("it has no map").into()
    }
}

/// The account that an entry has opened, if any.
pub fn opened(entry: &Entry) -> Option<&Account> {
    match accepted(entry)? {
        Operation::Account(account) => Some(account),
        _ => None,
    }
}

/// Whether an entry is the last of its cycle.
pub fn closes_cycle(entry: &Entry) -> bool {
    matches!(
        accepted(entry),
        Some(Operation::Control(Control::CloseCycle { .. }))
    )
}

fn accepted(entry: &Entry) -> Option<&Operation> {
    entry
        .operation
        .as_ref()
        .filter(|_| entry.outcome == Some(Outcome::Accepted))
}

/// The table's columns. `docs/export.md` describes each.
#[rustfmt::skip]
pub const COLUMNS: Columns<Row> = &[
    ("cycle", Unsigned(|row| row.cycle)),
    ("position", Unsigned(|row| row.entry.position)),
    ("time", Time(|row| row.entry.time)),
    ("kind", Word(Row::kind)),
    ("outcome", Word(Row::outcome)),
    ("id", Id(|row| row.transfer(|it| Some(it.id).filter(|id| !id.is_nil())))),
    ("sender_bank", Signed(|row| row.entry.sender_bank.unwrap_or(0).into())),
    ("debit_account", Unsigned(|row| row.transfer(|it| it.debit.0))),
    ("debit_bank", Signed(|row| row.parties.map_or(0, |it| it[0].bank.into()))),
    ("credit_account", Unsigned(|row| row.transfer(|it| it.credit.0))),
    ("credit_bank", Signed(|row| row.parties.map_or(0, |it| it[1].bank.into()))),
    ("currency", Word(|row| row.parties.as_ref().map_or("", |it| it[0].currency.as_str()).into())),
    ("amount", Signed(|row| row.transfer(|it| it.amount.cast_signed()))),
    ("moved", Signed(|row| row.movement().map_or(0, |it| it.amount.cast_signed()))),
    ("netted", Flag(|row| row.movement().is_some_and(|it| it.is_netted))),
    ("linked", Flag(|row| row.transfer(|it| it.linked))),
    ("firm", Flag(|row| row.transfer(|it| it.firm))),
    ("hold_id", Id(|row| row.transfer(|it| it.kind.hold_id()))),
    ("timeout_seconds", Signed(|row| row.transfer(timeout_seconds).into())),
    ("created_at", Unsigned(|row| row.transfer(|it| it.created_at.unwrap_or(0)))),
    ("original_id", Id(|row| row.transfer(original).map(|it| it.id))),
    ("original_position", Unsigned(|row| row.transfer(original).map_or(0, |it| it.position))),
    ("reason", Text(|row| row.transfer(|it| it.reason.as_str().into()))),
    ("reference", Text(|row| row.transfer(|it| it.reference.as_str().into()))),
    ("attachment", Binary(|row| row.transfer(|it| it.attachment.as_slice()))),
    ("certificate_serial", Text(|row| row.entry.certificate_serial.as_str().into())),
    ("operator_name", Text(|row| row.entry.operator_name.as_deref().unwrap_or_default().into())),
    ("proposed_by", Text(|row| row.entry.proposed_by.as_deref().unwrap_or_default().into())),
    ("proposal_position", Unsigned(|row| row.entry.proposal_position.unwrap_or(0))),
    ("detail", Text(Row::detail)),
    ("up_to", Signed(|row| row.transfer(|it| it.up_to.unwrap_or(0).cast_signed()))),
    ("despite_freeze", Flag(|row| row.transfer(|it| it.despite_freeze))),
    ("loaded_at", Unsigned(|row| row.entry.loaded_at.unwrap_or(0))),
    ("named_by_date", Flag(|row| row.transfer(|it| it.named_by_date))),
];

fn timeout_seconds(transfer: &Transfer) -> u32 {
    match transfer.kind {
        TransferKind::Hold { timeout_seconds } => timeout_seconds,
        _ => 0,
    }
}

fn original(transfer: &Transfer) -> Option<mendlog_client::Original> {
    match transfer.kind {
        TransferKind::Return { original } => Some(original),
        _ => None,
    }
}
