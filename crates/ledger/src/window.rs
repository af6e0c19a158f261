//! The ID window: how long a transfer ID stays owned, and which dated transfers are too old to
//! check.
//!
//! The *horizon* is a position in the log. Entries up to it no longer own their transfer IDs, so
//! the index of those IDs need not be kept. It moves only by a
//! [`Control::MoveHorizon`](crate::Control) entry, which the primary logs once that history is
//! archived, so every outcome can still be recomputed from the log alone.
//!
//! A transfer that carries `created_at` is never paid twice, because the horizon also has a time.
//! That time is no earlier than the date of any transfer behind the horizon, and a transfer dated
//! at or before it is refused.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Position, Timestamp};

/// How far ahead of the cluster's clock a transfer may be dated. It allows for a sender whose clock
/// is badly wrong, and is also the most by which such a sender can hold the horizon back.
pub const MAX_DATE_LEAD: Duration = Duration::from_secs(3600);

/// The least that the window holds. It always holds both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdWindow {
    /// By the cluster's clock.
    pub seconds: u32,
    /// This keeps a clock that jumps forward from emptying the window.
    pub entries: u64,
}

impl IdWindow {
    /// The window of a ledger that has logged no other. Changing it changes what an existing log
    /// means.
    pub const DEFAULT: Self = Self {
        seconds: 24 * 3600,
        entries: 4_000_000_000,
    };

    /// A window of this many seconds, with as many entries for each as the default has.
    pub fn of_seconds(seconds: u32) -> Self {
        let entries = u64::from(seconds) * Self::DEFAULT.entries / u64::from(Self::DEFAULT.seconds);
        Self { seconds, entries }
    }
}

impl fmt::Display for IdWindow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} s and {} entries", self.seconds, self.entries)
    }
}

impl Default for IdWindow {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// Where the window begins. The default is the start of the log, behind which there is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Horizon {
    /// How many epochs are behind it.
    pub epochs: u32,
    /// The last entry of those epochs.
    pub position: Position,
    /// A transfer that is dated at or before this is too old.
    pub time: Timestamp,
}

/// The part of the replicated state that describes the window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WindowState {
    /// The least that the window holds.
    pub policy: IdWindow,
    /// Where the window begins now.
    pub horizon: Horizon,
    /// The most by which any transfer's date has been ahead of its entry's time, up to
    /// [`MAX_DATE_LEAD`].
    pub date_lead: Duration,
}

impl WindowState {
    /// Whether an entry at `position` may set this policy. Only the first entry of the log may
    /// narrow the window, so a replica that was formatted by mistake with a small one can do no
    /// harm later.
    pub fn allows_policy(&self, new: IdWindow, position: Position) -> bool {
        let widens = new.seconds >= self.policy.seconds && new.entries >= self.policy.entries;
        widens || position == Position(1)
    }

    /// The horizon just after the entry at `position`, which was logged at `time` and ends this
    /// many epochs.
    pub fn horizon_after(&self, epochs: u32, position: Position, time: Timestamp) -> Horizon {
        Horizon {
            epochs,
            position,
            time: time + self.date_lead,
        }
    }

    /// Whether an entry at `position` and `time` may move the horizon there: it goes forward, and
    /// leaves a whole window.
    pub fn allows(&self, to: Horizon, position: Position, time: Timestamp) -> bool {
        let policy = self.policy;
        let from = self.horizon;
        let goes_forward =
            to.epochs > from.epochs && to.position > from.position && to.time >= from.time;
        let keeps_entries = position
            .0
            .checked_sub(to.position.0)
            .is_some_and(|kept| kept > policy.entries);
        let keeps_time =
            to.time <= time && time - to.time >= Duration::from_secs(policy.seconds.into());
        goes_forward && keeps_entries && keeps_time
    }

    /// Whether the ledger could not tell if a transfer with this date, logged at `time`, was sent
    /// before.
    #[inline]
    pub(crate) fn is_outside(&self, created_at: Timestamp, time: Timestamp) -> bool {
        created_at <= self.horizon.time || created_at - time > MAX_DATE_LEAD
    }

    /// Takes note of a transfer's date, so that the horizon's time will cover it.
    #[inline]
    pub(crate) fn note_date(&mut self, created_at: Timestamp, time: Timestamp) {
        let lead = created_at - time;
        if lead <= MAX_DATE_LEAD {
            self.date_lead = self.date_lead.max(lead);
        }
    }
}
