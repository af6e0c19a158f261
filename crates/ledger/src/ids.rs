//! The identifiers of accounts, banks, currencies, transfers and callers.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::Timestamp;

/// An account's number, chosen by whoever opens it. Never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

/// A bank's number, as on its certificate. Never 0.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BankId(pub u32);

/// A currency code of three capital letters, such as `GBP`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Currency(pub [u8; 3]);

/// A transfer's ID: a UUID, read as a big-endian number. Each [`Caller`] has its own namespace of
/// transfer IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(pub u128);

impl TransferId {
    /// The nil ID. Only expiries use it, because the primary creates them and no client supplies an
    /// ID.
    pub const NIL: Self = Self(0);

    const VERSION_AND_VARIANT: u128 = 0xf << 76 | 0b11 << 62;

    /// Whether the ID is a version 8 UUID, as those are that `mendlog import` derives for its lines.
    #[inline]
    pub fn is_derived(self) -> bool {
        self.0 & Self::VERSION_AND_VARIANT == 8 << 76 | 0b10 << 62
    }

    /// The date in a version 7 UUID (RFC 9562), or `None` for any other ID. A date after the year
    /// 2554 becomes the last [`Timestamp`].
    #[inline]
    pub fn date(self) -> Option<Timestamp> {
        const VERSION_7: u128 = 7 << 76 | 0b10 << 62;
        let milliseconds = (self.0 >> 80) as u64;
        (self.0 & Self::VERSION_AND_VARIANT == VERSION_7)
            .then(|| Timestamp(milliseconds.saturating_mul(1_000_000)))
    }
}

/// The authenticated sender of a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Caller {
    /// The operator, who may do and see anything. With authorization off, every caller is the
    /// operator.
    Operator,
    /// A bank, which may spend only from its own accounts, and see only those accounts and the
    /// entries that concern it.
    Bank(BankId),
}

impl Caller {
    /// Returns the caller's encoding in the log and in snapshots: 0 for the operator, or the bank's
    /// number plus 1.
    #[inline]
    pub fn number(self) -> u64 {
        match self {
            Self::Operator => 0,
            Self::Bank(bank) => u64::from(bank.0) + 1,
        }
    }

    /// The inverse of [`Self::number`]. Returns `None` if the bank's number is out of range.
    #[inline]
    pub fn from_number(number: u64) -> Option<Self> {
        number.checked_sub(1).map_or(Some(Self::Operator), |bank| {
            Some(Self::Bank(BankId(bank.try_into().ok()?)))
        })
    }
}

/// A client's ID: a UUID, read as a big-endian number.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ClientId(pub u128);
