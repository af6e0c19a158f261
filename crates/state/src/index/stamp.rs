//! Stamps: what a key said about its own age before it was scrambled.
//!
//! A version 7 ID has a date, and a hold's closing has the hold's position. Both grow as the log
//! does, so a run's keys have a narrow range of them.

use mendlog_base::Position;
use mendlog_ledger::{Caller, TransferId};

const MOMENT_BITS: u32 = 48;
const LAST_MOMENT: u64 = (1 << MOMENT_BITS) - 1;

/// A *series* of 14 bits, and a *moment* within it of 48. A series is one sender's IDs, or all the
/// closings. Senders may share a series, which only makes its ranges wider.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp(pub(super) u64);

impl Stamp {
    /// The stamp of a key that says nothing about its age.
    pub(super) const NONE: Self = Self(0);
    /// The series of the closings, whose moments are positions. Other moments are milliseconds.
    const CLOSINGS: u64 = (1 << 14) - 1;
    /// In a search, this series stands for every sender's.
    const ANY_SENDER: u64 = Self::CLOSINGS - 1;

    #[inline]
    fn new(series: u64, moment: u64) -> Self {
        Self(series << MOMENT_BITS | moment.min(LAST_MOMENT))
    }

    #[inline]
    fn in_series(series: u64, id: TransferId) -> Self {
        match id.date() {
            Some(_) => Self::new(series, (id.0 >> 80) as u64),
            None => Self::NONE,
        }
    }

    /// The stamp of a sender's transfer ID.
    #[inline]
    pub(super) fn of_id(sender: Caller, id: TransferId) -> Self {
        Self::in_series(sender.number() % Self::ANY_SENDER, id)
    }

    /// The stamp with which to search for an ID, whoever sent it.
    pub(super) fn of_any_sender(id: TransferId) -> Self {
        Self::in_series(Self::ANY_SENDER, id)
    }

    /// The stamp of the closing of the hold at this position.
    #[inline]
    pub(super) fn of_closing(hold: Position) -> Self {
        Self::new(Self::CLOSINGS, hold.0)
    }
}
