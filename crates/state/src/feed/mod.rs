//! Feeds: the log in order, whole for the operator and filtered for a bank.
//!
//! [`Recipients`] decides which banks get an entry, once, when the entry is applied. Every way of
//! reading a feed uses that one decision:
//!
//! - `index` stores it by bank in each segment's table, and `history` reads pages through that
//!   index.
//! - [`Tail`] holds the newest entries decoded and sorted by bank, for all of a replica's followers
//!   to share.
//! - [`Cursor`] is one consumer's position. It chooses between the two, and joins their pages
//!   without a gap.
//!
//! `docs/design/feeds.md` describes the whole.

mod cursor;
pub(crate) mod history;
pub(crate) mod index;
mod tail;

use std::num::NonZeroU32;

pub use cursor::Cursor;
pub use history::WINDOW_POSITIONS;
use mendlog_base::Position;
use mendlog_ledger::{BankId, Ledger, Operation, Posting};
pub use tail::{Tail, TailChunk};

use crate::Entry;

/// One page of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// All of the feed's entries after the previous page, up to and including `through`. There may
    /// be none.
    pub entries: Vec<Entry>,
    /// How far the log has been read. The next page starts after this position.
    pub through: Position,
}

/// The banks whose feeds hold an entry: those that owned the accounts it names, when it was
/// applied.
///
/// A refused transfer may name an account that is opened later. It does not join that bank's feed
/// then, because a feed must be the same whenever it is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Recipients([Option<NonZeroU32>; 2]);

impl Recipients {
    /// No recipients, for a placeholder entry.
    pub const NONE: Self = Self([None; 2]);

    /// Computes the recipients of an operation that `ledger` has just applied with this result.
    #[inline]
    pub fn of(ledger: &Ledger, operation: &Operation, posting: &Posting) -> Self {
        let (first, second) = match (operation, posting.debit.zip(posting.credit)) {
            (Operation::Transfer(_), Some((debit, credit))) => {
                (Some(debit.bank), Some(credit.bank))
            }
            (Operation::Transfer(refused), None) => (
                ledger.bank_of(refused.debit),
                ledger.bank_of(refused.credit),
            ),
            (Operation::Account(account), _) => (ledger.bank_of(account.id), None),
            (Operation::Control(_), _) => (None, None),
        };
        let second = second.filter(|_| second != first);
        Self([first, second].map(|bank| NonZeroU32::new(bank?.0)))
    }

    /// Each of the banks, once.
    pub fn banks(self) -> impl Iterator<Item = BankId> {
        self.0.into_iter().flatten().map(|bank| BankId(bank.get()))
    }

    /// Returns whether the entry is in `bank`'s feed.
    pub fn contains(self, bank: BankId) -> bool {
        self.banks().any(|recipient| recipient == bank)
    }
}
