//! What an entry asks of the ledger, and what comes of it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Control;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BankId(pub u32);

/// A UUID, read as a big-endian number. Each [`Caller`] has its own transfer IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(pub u128);

impl TransferId {
    /// What an expiry has for an ID.
    pub const NIL: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Currency(pub [u8; 3]);

/// Who sent a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Caller {
    /// May do and see anything. With authorization off, everyone is the operator.
    Operator,
    Bank(BankId),
}

impl Caller {
    /// How the log and snapshots name it.
    #[inline]
    pub fn number(self) -> u64 {
        match self {
            Self::Operator => 0,
            Self::Bank(bank) => u64::from(bank.0) + 1,
        }
    }

    #[inline]
    pub fn from_number(number: u64) -> Option<Self> {
        number.checked_sub(1).map_or(Some(Self::Operator), |bank| {
            Some(Self::Bank(BankId(bank.try_into().ok()?)))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub id: AccountId,
    pub bank: BankId,
    pub currency: Currency,
    pub overdraft_limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountState {
    pub account: Account,
    pub balance: i64,
    pub held: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferKind {
    Immediate,
    Hold { timeout_seconds: u32 },
    Post { hold: TransferId },
    Void { hold: TransferId },
    Expire { hold: TransferId },
}

impl TransferKind {
    /// The hold that a transfer of this kind closes.
    pub fn closes(self) -> Option<TransferId> {
        match self {
            Self::Immediate | Self::Hold { .. } => None,
            Self::Post { hold } | Self::Void { hold } | Self::Expire { hold } => Some(hold),
        }
    }
}

/// The sender's own text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    length: u8,
    bytes: [u8; Self::MAX_LENGTH],
}

impl Reference {
    pub const MAX_LENGTH: usize = 35;
    pub const EMPTY: Self = Self {
        length: 0,
        bytes: [0; Self::MAX_LENGTH],
    };

    /// `None` if the text is too long.
    pub fn new(text: &str) -> Option<Self> {
        let mut bytes = [0; Self::MAX_LENGTH];
        bytes
            .get_mut(..text.len())?
            .copy_from_slice(text.as_bytes());
        Some(Self {
            length: text.len() as u8,
            bytes,
        })
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..usize::from(self.length)]).expect("it was made from a str")
    }
}

impl std::fmt::Debug for Reference {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.as_str().fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub id: TransferId,
    pub kind: TransferKind,
    pub debit: AccountId,
    pub credit: AccountId,
    pub amount: u64,
    pub linked: bool,
    pub reference: Reference,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Account(Account),
    Transfer(Transfer),
    Control(Control),
}

impl Operation {
    pub fn as_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Account(_) | Self::Control(_) => None,
            Self::Transfer(transfer) => Some(transfer),
        }
    }
}

/// Numbered as in the API. Where several refusals apply, the lowest is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Outcome {
    Accepted = 1,
    DuplicateId = 2,
    AccountNotFound = 3,
    NotPermitted = 4,
    CurrencyMismatch = 5,
    HoldNotOpen = 6,
    HoldMismatch = 7,
    InsufficientFunds = 8,
    Overflow = 9,
    ChainFailed = 10,
    TooManyHolds = 11,
    HoldIdInUse = 15,
}

impl Outcome {
    pub fn from_number(number: u8) -> Option<Self> {
        Some(match number {
            1 => Self::Accepted,
            2 => Self::DuplicateId,
            3 => Self::AccountNotFound,
            4 => Self::NotPermitted,
            5 => Self::CurrencyMismatch,
            6 => Self::HoldNotOpen,
            7 => Self::HoldMismatch,
            8 => Self::InsufficientFunds,
            9 => Self::Overflow,
            10 => Self::ChainFailed,
            11 => Self::TooManyHolds,
            15 => Self::HoldIdInUse,
            _ => return None,
        })
    }
}
