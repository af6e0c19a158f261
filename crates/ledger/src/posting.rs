//! What applying an entry leaves behind: its outcome, and its place in its two accounts'
//! statements.
//!
//! Each accepted transfer points back to the one before it on each of its accounts. Whoever stores
//! those links can produce a statement by walking them, at a cost that follows the page's size and
//! not the log's.

use mendlog_base::Position;

use crate::{AccountState, BankId, Outcome};

/// Which of a transfer's two accounts is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Debit,
    Credit,
}

/// An accepted transfer on one account's statement. The side says which of its own two links leads
/// on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub position: Position,
    pub side: Side,
}

/// An `Option<Link>` in one word: twice the position, plus 1 on the credit side. `None` is 0.
#[derive(Clone, Copy, Default)]
pub struct PackedLink(pub u64);

impl PackedLink {
    #[inline]
    pub fn of(link: Option<Link>) -> Self {
        Self(link.map_or(0, |Link { position, side }| {
            position.0 << 1 | u64::from(side == Side::Credit)
        }))
    }

    #[inline]
    pub fn position(self) -> Position {
        Position(self.0 >> 1)
    }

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
    /// `None` for the account's first.
    pub previous: Option<Link>,
    /// How many accepted transfers have named the account, this one included.
    pub ordinal: u64,
    /// The bank that owns the account, whose feed gets the transfer.
    pub bank: BankId,
}

/// What came of one entry. An accepted transfer has both trails, and anything else has neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub outcome: Outcome,
    pub debit: Option<StatementLink>,
    pub credit: Option<StatementLink>,
}

impl From<Outcome> for Posting {
    fn from(outcome: Outcome) -> Self {
        Self {
            outcome,
            debit: None,
            credit: None,
        }
    }
}

/// An account as it stands, and where its statement starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountHead {
    pub state: AccountState,
    pub newest: Option<Link>,
    /// How many accepted transfers have named it, which is the ordinal of the newest.
    pub count: u64,
}
