//! The operations that a log entry can hold, their outcomes, and the types of their fields.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Timestamp;

use crate::{AccountId, BankId, Control, TransferId};

/// A currency code of three capital letters, such as `GBP`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Currency(pub [u8; 3]);

/// An account's attributes, which are fixed when it is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// The account's number.
    pub id: AccountId,
    /// The bank that owns it.
    pub bank: BankId,
    /// Its currency. A transfer needs two accounts of the same currency.
    pub currency: Currency,
    /// How far below zero its balance, less its held amount, may go.
    pub overdraft_limit: u64,
}

/// An account's attributes and current balances. Amounts are in the currency's smallest unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountState {
    /// The fixed attributes.
    pub account: Account,
    /// Credits less debits, counting only immediate and posted transfers.
    pub balance: i64,
    /// The total of the open holds that debit this account.
    pub held: u64,
}

/// Whether a transfer moves money at once, or is one step of a two-phase payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferKind {
    /// Moves the amount at once.
    Immediate,
    /// Reserves the amount on the debit account, without moving it.
    Hold {
        /// How long after the entry's time the hold expires.
        timeout_seconds: u32,
    },
    /// Closes a hold, moves up to its amount, and releases the rest.
    Post {
        /// The ID of the hold.
        hold: TransferId,
    },
    /// Closes a hold, and releases all of it.
    Void {
        /// The ID of the hold.
        hold: TransferId,
    },
    /// Like `Void`, but logged by the primary when the hold's deadline has passed.
    Expire {
        /// The ID of the hold.
        hold: TransferId,
    },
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

/// A transfer's free text, such as an invoice number, stored inline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reference {
    length: u8,
    bytes: [u8; Self::MAX_LENGTH],
}

impl Reference {
    /// The longest reference, in bytes of UTF-8.
    pub const MAX_LENGTH: usize = 35;
    /// The empty reference.
    pub const EMPTY: Self = Self {
        length: 0,
        bytes: [0; Self::MAX_LENGTH],
    };

    /// Creates a reference. Returns `None` if the text is too long.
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

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..usize::from(self.length)]).expect("it was made from a str")
    }
}

impl std::fmt::Debug for Reference {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.as_str().fmt(f)
    }
}

/// An instruction to move, reserve or release money between two accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The sender's ID for it. A second transfer with the same ID is refused.
    pub id: TransferId,
    /// What it does.
    pub kind: TransferKind,
    /// The account that pays.
    pub debit: AccountId,
    /// The account that is paid.
    pub credit: AccountId,
    /// The amount, in the currency's smallest unit.
    pub amount: u64,
    /// Whether it forms a chain with the next transfer in its request. A chain succeeds or fails as
    /// a whole.
    pub linked: bool,
    /// The sender's free text.
    pub reference: Reference,
    /// When the sender first made it, if it says. A dated transfer is refused once it is too old to
    /// be checked for being a duplicate.
    pub created_at: Option<Timestamp>,
}

/// What one log entry asks the ledger to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Open an account.
    Account(Account),
    /// Make a transfer.
    Transfer(Transfer),
    /// Carry out an instruction from the operator.
    Control(Control),
}

impl Operation {
    /// Returns the transfer, if this operation is one.
    pub fn as_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Account(_) | Self::Control(_) => None,
            Self::Transfer(transfer) => Some(transfer),
        }
    }
}

/// Numbered as in the API. Where several refusals apply, the lowest is given, but `TooOld` comes
/// second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Outcome {
    /// The operation took effect.
    Accepted = 1,
    /// An earlier account, or an earlier transfer from this sender, has the same ID.
    DuplicateId = 2,
    /// The debit or the credit account does not exist.
    AccountNotFound = 3,
    /// The caller is not allowed to do this.
    NotPermitted = 4,
    /// The two accounts have different currencies.
    CurrencyMismatch = 5,
    /// The named hold does not exist, or is already closed.
    HoldNotOpen = 6,
    /// The accounts or the amount do not match the named hold.
    HoldMismatch = 7,
    /// The debit account would exceed its overdraft limit.
    InsufficientFunds = 8,
    /// An amount or a balance would be out of range.
    Overflow = 9,
    /// Another transfer in the same chain was refused.
    ChainFailed = 10,
    /// The bank has reached a limit on open holds.
    TooManyHolds = 11,
    /// The transfer is dated before the ID window, or far in the future.
    TooOld = 12,
    /// The other possible sender has an open hold with this ID between the same accounts.
    HoldIdInUse = 15,
}

impl Outcome {
    /// Returns the outcome with this number, if there is one.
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
            12 => Self::TooOld,
            15 => Self::HoldIdInUse,
            _ => return None,
        })
    }
}
