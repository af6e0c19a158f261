//! Postings: the result of applying an entry, which is its outcome and its links in the statements
//! of its two accounts.
//!
//! Each accepted transfer points back to the previous transfer on each of its accounts. A statement
//! is produced by following those links, so its cost depends on the size of the page and not on the
//! size of the log.

use mendlog_base::Position;

use crate::{AccountState, BankId, Outcome};

/// Which of a transfer's two accounts is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The account that pays.
    Debit,
    /// The account that is paid.
    Credit,
}

/// A pointer to an accepted transfer on one account's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// The transfer's position in the log.
    pub position: Position,
    /// Which side of the transfer the account is on, and so which of the transfer's two links to
    /// follow next.
    pub side: Side,
}

/// An `Option<Link>` in one word: twice the position, plus 1 on the credit side. `None` is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PackedLink(pub u64);

impl PackedLink {
    /// Packs a link.
    #[inline]
    pub fn of(link: Option<Link>) -> Self {
        Self(link.map_or(0, |Link { position, side }| {
            position.0 << 1 | u64::from(side == Side::Credit)
        }))
    }

    /// Returns the link's position, or 0 if there is no link.
    #[inline]
    pub fn position(self) -> Position {
        Position(self.0 >> 1)
    }

    /// Unpacks the link.
    #[inline]
    pub fn unpack(self) -> Option<Link> {
        let side = if self.0 & 1 == 0 {
            Side::Debit
        } else {
            Side::Credit
        };
        (self.0 != 0).then_some(Link {
            position: self.position(),
            side,
        })
    }
}

/// A transfer's place in one account's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementLink {
    /// The account's previous transfer, unless this is its first.
    pub previous: PackedLink,
    /// How many accepted transfers have named the account, this one included.
    pub ordinal: u64,
    /// The bank that owns the account. The transfer appears in this bank's feed.
    pub bank: BankId,
    /// The account's balance after the transfer.
    pub balance: i64,
}

/// The result of applying one entry. An accepted transfer has both statement links, and anything
/// else has neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    /// Whether the entry was accepted, or why it was refused.
    pub outcome: Outcome,
    /// The transfer's place in the debit account's statement.
    pub debit: Option<StatementLink>,
    /// The transfer's place in the credit account's statement.
    pub credit: Option<StatementLink>,
    /// How much went from the debit account to the credit account.
    pub moved: u64,
    /// The position of the hold that the entry closed.
    pub closed_hold: Option<Position>,
    /// Whether the entry owns its transfer ID for good, and not only within the ID window.
    pub keeps_id: bool,
}

impl From<Outcome> for Posting {
    fn from(outcome: Outcome) -> Self {
        Self {
            outcome,
            debit: None,
            credit: None,
            moved: 0,
            closed_hold: None,
            keeps_id: false,
        }
    }
}

/// An account's current state, and the head of its statement's linked list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountHead {
    /// The attributes and balances.
    pub state: AccountState,
    /// The newest transfer that named the account, if any has.
    pub newest: Option<Link>,
    /// How many accepted transfers have named the account. This is also the ordinal of the newest
    /// one.
    pub count: u64,
}
