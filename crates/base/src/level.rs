//! Levels: the numbered sets of rules and layouts that a ledger can run under. See
//! `docs/design/upgrades.md`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// The set of rules and on-disk layouts that a ledger uses.
///
/// A ledger starts at the level that it was founded at, and moves to a higher level only by an
/// entry in its log, called a *raise*. So every replica changes its behaviour at the same position,
/// whichever build it runs, and replaying an old log gives the same bytes as it did at first. A
/// process *offers* a level if it can run at that level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Level(pub u8);

impl Level {
    /// The level of the first stable release.
    pub const FIRST: Self = Self(1);
    /// The level that adds the receipt tree, and signed receipts.
    pub const RECEIPTS: Self = Self(2);
    /// The level that adds the rules and layouts which correct faults of the earlier levels.
    /// `CHANGELOG.md` lists them.
    pub const SAFEGUARDS: Self = Self(3);
    /// The level from which no transfer ID is paid twice and no hold is posted late, and the log
    /// records denials and the archive's stores. `CHANGELOG.md` lists its rules.
    pub const V4: Self = Self(4);
    /// The level at which the ledger keeps the evidence that its answers rest on. `CHANGELOG.md`
    /// lists its rules.
    pub const V5: Self = Self(5);
    /// The level at which a member is one machine, anchors record who may serve, and a sender can
    /// name a payment by its ID and date. `CHANGELOG.md` lists its rules.
    pub const V6: Self = Self(6);
    /// The level at which a restored ledger waits for the banks to restate their failures, and a
    /// loaded payment behaves as a live one does. `CHANGELOG.md` lists its rules.
    pub const V7: Self = Self(7);
    /// The lowest level at which this build serves. It replays, recovers and restores every level.
    pub const OLDEST_SERVED: Self = Self::V5;
    /// The highest level that this build implements.
    pub const NEWEST: Self = Self::V7;
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
