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
    const CLOSINGS: u64 = 0;
    /// In a search, this series stands for every sender's.
    const ANY_SENDER: u64 = 1;
    /// The other series are senders'.
    const FIRST_SENDER: u64 = 2;
    const SENDERS: u64 = (1 << 14) - Self::FIRST_SENDER;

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
        Self::in_series(Self::FIRST_SENDER + sender.number() % Self::SENDERS, id)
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

    /// The stamp's series.
    #[inline]
    pub(super) fn series(self) -> usize {
        (self.0 >> MOMENT_BITS) as usize
    }

    /// The stamp's moment.
    #[inline]
    pub(super) fn moment(self) -> u64 {
        self.0 & LAST_MOMENT
    }

    /// The date in milliseconds, if this is the stamp of a version 7 ID.
    #[inline]
    pub(super) fn date(self) -> Option<u64> {
        (self.series() as u64 != Self::CLOSINGS).then(|| self.moment())
    }

    /// Whether this is the stamp of a hold's closing.
    #[inline]
    pub(super) fn is_of_closing(self) -> bool {
        self != Self::NONE && self.series() as u64 == Self::CLOSINGS
    }

    /// Whether this came from [`Self::of_any_sender`].
    #[inline]
    pub(super) fn is_of_any_sender(self) -> bool {
        self.series() as u64 == Self::ANY_SENDER
    }
}
