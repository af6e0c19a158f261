//! The operations that a log entry can hold, their outcomes, and the types of their fields.

mod terms;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Level, Position, Timestamp};

pub use self::terms::Terms;
use crate::{AccountId, BankId, Control, Currency, TransferId};

/// An account's attributes. Only its overdraft limit can change once it is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// The account's number.
    pub id: AccountId,
    /// The bank that owns it.
    pub bank: BankId,
    /// Its currency. A transfer needs two accounts of the same currency.
    pub currency: Currency,
    /// How far below zero its balance, less its held amount, may go, in the currency's smallest
    /// unit.
    pub overdraft_limit: u64,
}

/// An account's attributes and current balances. Amounts are in the currency's smallest unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountState {
    /// The attributes, with the overdraft limit that is now in force.
    pub account: Account,
    /// Credits less debits, counting immediate transfers, posts and returns, but not holds.
    pub balance: i64,
    /// The total of the open holds that debit this account.
    pub held: u64,
    /// Whether the account is frozen or closed.
    pub status: AccountStatus,
}

/// The restrictions that the operator has put on an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountStatus {
    /// Whether payments and holds from the account are refused.
    pub debits_frozen: bool,
    /// Whether payments and holds to the account are refused.
    pub credits_frozen: bool,
    /// Whether the account is permanently closed, so that all payments and holds from or to it are
    /// refused.
    pub closed: bool,
}

impl AccountStatus {
    #[inline(always)]
    pub(crate) fn to_bits(self) -> u8 {
        u8::from(self.debits_frozen)
            | u8::from(self.credits_frozen) << 1
            | u8::from(self.closed) << 2
    }

    pub(crate) fn from_bits(bits: u8) -> Option<Self> {
        (bits < 8).then_some(Self {
            debits_frozen: bits & 1 != 0,
            credits_frozen: bits & 2 != 0,
            closed: bits & 4 != 0,
        })
    }
}

/// The details of an earlier payment, as quoted in a return (a transfer that pays that payment
/// back).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Original {
    /// The payment's ID.
    pub id: TransferId,
    /// The payment's position in the log.
    pub position: Position,
    /// The time at which the payment was logged.
    pub time: Timestamp,
    /// The payment's full amount.
    pub amount: u64,
    /// A message authentication code over the other fields and the payment's two accounts. It
    /// proves that the ledger accepted this payment.
    pub mac: u64,
}

/// Why a hold was voided or a payment returned: up to four capital letters or digits, padded with
/// zero bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reason(pub(crate) [u8; 4]);

impl Reason {
    /// No reason was given.
    pub const NONE: Self = Self([0; 4]);

    /// Creates a reason. Returns `None` if the code is too long, or has other characters.
    pub fn new(code: &str) -> Option<Self> {
        let mut bytes = [0; 4];
        bytes
            .get_mut(..code.len())?
            .copy_from_slice(code.as_bytes());
        let is_allowed = |byte: u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        code.bytes().all(is_allowed).then_some(Self(bytes))
    }

    /// Returns the code, which is empty if no reason was given.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0)
            .expect("it is ASCII")
            .trim_end_matches('\0')
    }
}

/// Whether a transfer moves money at once, or is one step of a two-phase payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferKind {
    /// Moves the amount at once.
    Immediate,
    /// Like `Immediate`, but outside the banks' settlement positions. Only the operator may send it.
    Funding,
    /// Reserves the amount on the debit account, without moving it.
    Hold {
        /// How long after the entry's time the hold expires.
        timeout_seconds: u32,
    },
    /// Like `Hold`, but only the credit account's bank may close it: for the whole amount, or with
    /// a reason.
    FirmHold {
        /// How long after the transfer's `created_at` the hold expires.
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
        /// Why the hold is voided.
        reason: Reason,
    },
    /// Like `Immediate`, but pays back some or all of an earlier payment.
    Return {
        /// The payment that is paid back.
        original: Original,
        /// Why the payment is returned.
        reason: Reason,
    },
    /// Like `Void`, but logged by the primary when the hold's deadline has passed, or when the
    /// operator has released all holds of the debit account's bank.
    Expire {
        /// The ID of the hold.
        hold: TransferId,
    },
    /// Moves nothing, and only reaches both banks' feeds. Its amount is 0.
    Note,
}

impl TransferKind {
    /// The hold that a transfer of this kind closes.
    #[inline]
    pub fn closes(self) -> Option<TransferId> {
        match self {
            Self::Immediate
            | Self::Funding
            | Self::Hold { .. }
            | Self::FirmHold { .. }
            | Self::Return { .. }
            | Self::Note => None,
            Self::Post { hold } | Self::Void { hold, .. } | Self::Expire { hold } => Some(hold),
        }
    }

    /// The timeout in seconds, if a transfer of this kind places a hold, firm or not.
    #[inline]
    pub fn timeout_seconds(self) -> Option<u32> {
        match self {
            Self::Hold { timeout_seconds } | Self::FirmHold { timeout_seconds } => {
                Some(timeout_seconds)
            }
            Self::Immediate
            | Self::Funding
            | Self::Post { .. }
            | Self::Void { .. }
            | Self::Return { .. }
            | Self::Expire { .. }
            | Self::Note => None,
        }
    }

    /// Whether a transfer of this kind places a firm hold.
    #[inline]
    pub fn is_firm(self) -> bool {
        matches!(self, Self::FirmHold { .. })
    }

    /// Whether a transfer of this kind changes balances.
    #[inline]
    pub fn moves_money(self) -> bool {
        matches!(
            self,
            Self::Immediate | Self::Funding | Self::Post { .. } | Self::Return { .. }
        )
    }

    /// Whether an accepted transfer of this kind is a payment that can be returned.
    pub fn is_returnable(self) -> bool {
        matches!(self, Self::Immediate | Self::Post { .. })
    }

    /// The reason code, which only a void or a return can have.
    pub fn reason(self) -> Reason {
        match self {
            Self::Void { reason, .. } | Self::Return { reason, .. } => reason,
            Self::Immediate
            | Self::Funding
            | Self::Hold { .. }
            | Self::FirmHold { .. }
            | Self::Post { .. }
            | Self::Expire { .. }
            | Self::Note => Reason::NONE,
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
    /// The most bytes of UTF-8 that it holds. A longer text is in an [`Annex`](crate::Annex).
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

    /// How many bytes the text has.
    #[inline]
    pub(crate) fn size(&self) -> usize {
        self.length.into()
    }

    /// Returns the text's UTF-8.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.size()]
    }

    /// Returns the text.
    #[inline]
    pub fn as_str(&self) -> &str {
        if self.length == 0 {
            return "";
        }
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
    /// The sender's ID for the transfer. A second transfer from that sender with the same ID is
    /// refused, as long as the first is in the ID window or is an open hold.
    pub id: TransferId,
    /// Whether the transfer pays at once, places a hold, closes a hold or returns a payment.
    pub kind: TransferKind,
    /// The account that pays.
    pub debit: AccountId,
    /// The account that is paid.
    pub credit: AccountId,
    /// The amount, in the currency's smallest unit. For a [sweep](Terms::up_to) it is what has moved,
    /// and so 0 in a request.
    pub amount: u64,
    /// Whether this transfer forms a chain with the next transfer in its request. A chain succeeds
    /// or fails as a whole.
    pub linked: bool,
    /// The sender's free text.
    pub reference: Reference,
    /// When the sender first created the transfer, if the sender supplies a date. A dated transfer
    /// is refused if its date is before the ID window, because the ledger can no longer tell
    /// whether the transfer is a duplicate. It is also refused if its date is more than
    /// [`MAX_DATE_LEAD`](crate::MAX_DATE_LEAD) in the future.
    pub created_at: Option<Timestamp>,
    /// From level 6, whether the sender names the payment by its ID and `created_at` together. The
    /// date then refuses a late repeat, so the ID need not be kept after the ID window.
    pub named_by_date: bool,
    /// From level 6, whether the sender has searched all history for the ID, so that it need not be
    /// refused as [unverifiable](Outcome::IdUnverifiable).
    pub id_checked: bool,
    /// From level 6, whether it moves up to an amount, and whether it passes a freeze.
    pub terms: Terms,
    /// From level 6, whether this is an older system's transfer, which happened at `created_at`. Only
    /// the operator may send it, during [the loading phase](crate::Loading).
    pub loaded: bool,
}

impl Transfer {
    /// The deadline of the hold that the transfer places if it is logged at `time`.
    pub fn deadline(&self, time: Timestamp) -> Option<Timestamp> {
        let start = self
            .created_at
            .filter(|_| self.kind.is_firm() || self.loaded)
            .unwrap_or(time);
        Some(start + Duration::from_secs(self.kind.timeout_seconds()?.into()))
    }
}

/// What one log entry asks the ledger to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Open an account.
    Account(Account),
    /// Make a transfer.
    Transfer(Transfer),
    /// Carry out an instruction from the operator, or from the cluster itself.
    Control(Control),
}

impl Operation {
    /// The level that the operation raises the ledger to, if it is a [`Control::RaiseLevel`].
    #[inline]
    pub fn raises_level(&self) -> Option<Level> {
        match self {
            Self::Control(Control::RaiseLevel(level)) => Some(*level),
            _ => None,
        }
    }

    /// Returns the transfer, if this operation is one.
    pub fn as_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Account(_) | Self::Control(_) => None,
            Self::Transfer(transfer) => Some(transfer),
        }
    }
}

/// Whether an operation was accepted, or why it was refused. The values are numbered as in the API.
///
/// Where several refusals apply, the one with the lowest number is reported, with two exceptions:
/// `TooOld` is checked directly after `DuplicateId`, and the refusals numbered 16 to 22, 29 and 30
/// are checked before `InsufficientFunds`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Outcome {
    /// The operation took effect.
    Accepted = 1,
    /// An earlier account, or an earlier transfer from this sender, has the same ID.
    DuplicateId = 2,
    /// The debit or the credit account, or the account that a control names, does not exist.
    AccountNotFound = 3,
    /// The caller is not allowed to do this, or a control does not apply to the ledger's current
    /// state.
    NotPermitted = 4,
    /// The two accounts have different currencies.
    CurrencyMismatch = 5,
    /// The named hold does not exist, or is already closed.
    HoldNotOpen = 6,
    /// The accounts or the amount do not match the named hold, or a firm hold's void has no reason.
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
    /// Another sender already has an open hold with this ID between the same two accounts. The two
    /// senders are the operator and the debit account's bank.
    HoldIdInUse = 15,
    /// One of the caller's own accounts in the transfer, or the account that a control names, is
    /// closed.
    AccountClosed = 16,
    /// One of the caller's own accounts is frozen for the side, debit or credit, that the transfer
    /// uses.
    AccountFrozen = 17,
    /// One of the caller's own accounts in the transfer belongs to a suspended bank, or a suspended
    /// bank has tried to open an account.
    BankSuspended = 18,
    /// Another bank's account in the transfer is closed or frozen, or that bank is suspended or
    /// does not take this kind of transfer. The caller is not told which.
    CounterpartyUnavailable = 19,
    /// The payment is too old to return.
    ReturnTooLate = 20,
    /// The return does not describe a real payment: its authentication code, [`Original::mac`],
    /// does not match the quoted details and the two accounts.
    OriginalNotFound = 21,
    /// The returns of the payment would come to more than its amount.
    ReturnExceedsOriginal = 22,
    /// The debit account's bank would exceed its net debit cap.
    NetDebitCapExceeded = 23,
    /// The bank has reached its limit of returned payments.
    TooManyReturns = 24,
    /// The bank has reached its limit on how many accounts it may open for itself.
    TooManyAccounts = 25,
    /// The account to close has a nonzero balance, or an open hold that debits it.
    AccountNotEmpty = 26,
    /// The bank's status cannot change yet. The operator has released the bank's holds, and some of
    /// the holds have not expired yet.
    ReleaseInProgress = 27,
    /// The transfer's ID would be kept for good, and its sender has no room for it. This
    /// [leaves the ID unused](Self::leaves_id_unused).
    TooManyUndatedIds = 28,
    /// A firm hold was logged at or after its deadline.
    DeadlinePassed = 29,
    /// A firm hold is for a bank that has signed off.
    PayeeSignedOff = 30,
    /// The operation is part of a proposal. It has not run, and has not used its transfer ID.
    Proposed = 40,
    /// The two-person rule is in force, and the operator acted alone.
    NeedsApproval = 41,
    /// The proposal has been approved or withdrawn, or has lapsed.
    ProposalNotOpen = 42,
    /// From level 6: the ID may have been used under older rules, and the ledger cannot tell. Like
    /// `TooManyUndatedIds`, this does not use the ID.
    IdUnverifiable = 130,
    /// From level 6: the cycle cannot close, because too many earlier ones are unsettled.
    TooManyUnsettledCycles = 190,
}

impl Outcome {
    /// Returns the outcome to show to a bank that did not send the entry. A refusal that depends on
    /// the sender's funds, standing or limits would reveal its private state, so it becomes
    /// `CounterpartyUnavailable`. So does any outcome that is not listed here.
    ///
    /// Receipts' leaves have this outcome from level 4, so it must not change for an existing one.
    pub fn for_counterparty(self) -> Self {
        match self {
            Self::Accepted
            | Self::DuplicateId
            | Self::AccountNotFound
            | Self::NotPermitted
            | Self::CurrencyMismatch
            | Self::HoldNotOpen
            | Self::HoldMismatch
            | Self::ChainFailed
            | Self::TooOld
            | Self::HoldIdInUse
            | Self::ReturnTooLate
            | Self::OriginalNotFound
            | Self::ReturnExceedsOriginal
            | Self::AccountNotEmpty
            | Self::Proposed
            | Self::ReleaseInProgress => self,
            Self::InsufficientFunds
            | Self::Overflow
            | Self::TooManyHolds
            | Self::AccountClosed
            | Self::AccountFrozen
            | Self::BankSuspended
            | Self::CounterpartyUnavailable
            | Self::NetDebitCapExceeded
            | Self::TooManyReturns
            | Self::TooManyAccounts
            | Self::TooManyUndatedIds
            | Self::DeadlinePassed
            | Self::PayeeSignedOff
            | Self::NeedsApproval
            | Self::IdUnverifiable
            | Self::TooManyUnsettledCycles
            | Self::ProposalNotOpen => Self::CounterpartyUnavailable,
        }
    }

    /// Whether a transfer with this refusal does not come to own its ID, and so can be sent again.
    #[inline]
    pub fn leaves_id_unused(self) -> bool {
        matches!(self, Self::TooManyUndatedIds | Self::IdUnverifiable)
    }

    /// Whether this says that an account is closed or frozen, or that its bank is suspended.
    pub fn tells_standing(self) -> bool {
        matches!(
            self,
            Self::AccountClosed | Self::AccountFrozen | Self::BankSuspended
        )
    }

    /// Returns the outcome in the receipt's leaf of an entry from before level 4, which hides less
    /// than [`Self::for_counterparty`] does.
    pub fn in_early_leaf(self) -> Self {
        match self {
            Self::AccountClosed
            | Self::AccountFrozen
            | Self::BankSuspended
            | Self::NetDebitCapExceeded
            | Self::TooManyReturns
            | Self::TooManyUndatedIds => Self::CounterpartyUnavailable,
            other => other,
        }
    }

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
            16 => Self::AccountClosed,
            17 => Self::AccountFrozen,
            18 => Self::BankSuspended,
            19 => Self::CounterpartyUnavailable,
            20 => Self::ReturnTooLate,
            21 => Self::OriginalNotFound,
            22 => Self::ReturnExceedsOriginal,
            23 => Self::NetDebitCapExceeded,
            24 => Self::TooManyReturns,
            25 => Self::TooManyAccounts,
            26 => Self::AccountNotEmpty,
            27 => Self::ReleaseInProgress,
            28 => Self::TooManyUndatedIds,
            29 => Self::DeadlinePassed,
            30 => Self::PayeeSignedOff,
            40 => Self::Proposed,
            41 => Self::NeedsApproval,
            42 => Self::ProposalNotOpen,
            130 => Self::IdUnverifiable,
            190 => Self::TooManyUnsettledCycles,
            _ => return None,
        })
    }
}
