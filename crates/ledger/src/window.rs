//! The ID window: the recent part of the log within which duplicate transfer IDs are detected.
//!
//! The *horizon* is the log position at which the window starts. The dated transfer IDs of entries
//! at or before the horizon are forgotten, so their index need not be kept. The horizon moves
//! only by a [`Control::MoveHorizon`](crate::Control) entry, so every outcome can still be
//! recomputed from the log alone. The primary logs that entry once the history before the new
//! horizon is archived.
//!
//! A dated transfer is never paid twice, because the horizon also has a time.
//! The horizon's time is no earlier than the date of any transfer that has left the window, and a
//! transfer dated at or before the horizon's time is refused.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Level, Position, Timestamp};

/// How far ahead of the cluster's clock a transfer may be dated, which allows for a sender whose
/// clock is badly wrong. An entry cannot leave the ID window until its date has passed, so this
/// also limits how long such a sender can hold the window back.
pub const MAX_DATE_LEAD: Duration = Duration::from_secs(3600);

/// How far ahead of its own time a [`Control::AllowDates`](crate::Control) entry may allow dates.
/// The clocks that called for the entry may be wrong, and the ID window must then keep the transfers
/// for that much longer.
pub const MAX_ALLOWED_LEAD: Duration = Duration::from_secs(24 * 3600);

/// The dates that have been allowed although they are over [`MAX_DATE_LEAD`] ahead of the log's time,
/// because that time may have been behind. The default allows none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AllowedDates {
    /// The latest date that is allowed.
    pub until: Timestamp,
    /// The most by which `until` has ever been ahead of the log's time.
    pub lead: Duration,
}

/// From level 7, the longest lead that lengthens the ID window for good. Ordinary clocks stay within it.
const LASTING_LEAD: Duration = Duration::from_secs(1);

/// From level 7, the latest date that has been ahead by up to 2 s, by up to 4 s, and so on. A lead stops
/// lengthening the ID window once its date has passed. With one date for all leads, a clock that is
/// always a little fast would keep the longest of them in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LongLeads(pub(crate) [Timestamp; 12]);

impl LongLeads {
    /// The longest lead of the `nth` class.
    fn bound(nth: usize) -> Duration {
        MAX_DATE_LEAD.min(Duration::from_secs(2 << nth))
    }

    /// Notes a date that is `lead` ahead, which must be at most [`MAX_DATE_LEAD`].
    #[cold]
    fn note(&mut self, date: Timestamp, lead: Duration) {
        let nth = (0..self.0.len()).find(|&nth| lead <= Self::bound(nth));
        let latest = &mut self.0[nth.expect("the last class has the longest lead")];
        *latest = date.max(*latest);
    }

    /// A date that is no earlier than any that had been noted by `time`.
    fn latest_by(&self, time: Timestamp) -> Timestamp {
        let classes = self.0.iter().enumerate();
        let dates = classes.map(|(nth, &latest)| latest.min(time + Self::bound(nth)));
        dates.max().unwrap_or_default()
    }
}

/// The minimum size of the ID window. An entry stays in the window until both minimums have been
/// met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdWindow {
    /// The least time that an entry stays in the window, in seconds by the cluster's clock.
    pub seconds: u32,
    /// The least number of entries that the window holds. This keeps a clock that jumps forward
    /// from emptying the window.
    pub entries: u64,
}

impl IdWindow {
    /// The window of a ledger whose log has no `SetIdWindow` entry. Changing this value would make
    /// an existing log replay differently.
    pub const DEFAULT: Self = Self {
        seconds: 24 * 3600,
        entries: 4_000_000_000,
    };

    /// Creates a window of `seconds` seconds, with the same ratio of entries to seconds as the
    /// default.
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

/// The start of the ID window. The dated transfer IDs of entries at or before this point are
/// forgotten. The default is the start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Horizon {
    /// How many epochs have left the ID window.
    pub epochs: u32,
    /// The position of the last entry that has left the ID window.
    pub position: Position,
    /// A transfer whose `created_at` is at or before this time is refused as too old.
    pub time: Timestamp,
}

/// The part of the replicated state that describes the window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WindowState {
    /// The minimum size of the window.
    pub policy: IdWindow,
    /// Where the window begins now.
    pub horizon: Horizon,
    /// The most by which any transfer's date has been ahead of its entry's time. Leads of more than
    /// [`MAX_DATE_LEAD`] are ignored, since those transfers are refused, or covered by `allowed`.
    /// From level 7 it is a second at most.
    pub date_lead: Duration,
    /// From level 7, the longer leads.
    pub long_leads: LongLeads,
    /// The dates that are allowed beyond that.
    pub allowed: AllowedDates,
}

impl WindowState {
    /// Whether an entry at `position` may set the window's minimum size to `new`. Only the first
    /// entry of the log may narrow the window. So a replica that was mistakenly formatted with a
    /// small window cannot shrink the cluster's window when it later becomes primary.
    pub fn allows_policy(&self, new: IdWindow, position: Position) -> bool {
        let widens = new.seconds >= self.policy.seconds && new.entries >= self.policy.entries;
        widens || position == Position(1)
    }

    /// Returns the horizon (start of the ID window) that excludes the first `epochs` epochs from
    /// the window. `position` and `time` describe the last entry of those epochs.
    pub fn horizon_after(&self, epochs: u32, position: Position, time: Timestamp) -> Horizon {
        let latest_allowed = self.allowed.until.min(time + self.allowed.lead);
        let latest_noted = self.long_leads.latest_by(time).max(time + self.date_lead);
        Horizon {
            epochs,
            position,
            time: latest_allowed.max(latest_noted),
        }
    }

    /// The latest date that a transfer which is logged at `time` may have.
    #[inline]
    pub fn latest_date(&self, time: Timestamp) -> Timestamp {
        self.allowed.until.max(time + MAX_DATE_LEAD)
    }

    /// Allows dates up to `until`, by an entry at `time`. Returns false if that is too far ahead.
    pub(crate) fn allow_dates(&mut self, until: Timestamp, time: Timestamp) -> bool {
        let lead = until - time;
        if lead > MAX_ALLOWED_LEAD {
            return false;
        }
        self.allowed = AllowedDates {
            until: self.allowed.until.max(until),
            lead: self.allowed.lead.max(lead),
        };
        true
    }

    /// Whether an entry at `position` and `time` may move the start of the ID window to `to`. The
    /// start must move forward, and the remaining window must be at least as large as `policy`.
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

    /// Whether an ID with this date may have left the window.
    #[inline]
    pub(crate) fn has_forgotten(&self, date: Timestamp) -> bool {
        date <= self.horizon.time && self.horizon.epochs > 0
    }

    /// Notes how far a transfer's date is ahead of its entry's time, unless that exceeds
    /// [`MAX_DATE_LEAD`]. [`Self::horizon_after`] adds the lead to each new horizon's time, so that any
    /// transfer that has left the window is refused as too old if it is sent again.
    #[inline]
    pub(crate) fn note_date(&mut self, date: Timestamp, time: Timestamp, level: Level) {
        if date > time && date - time <= MAX_DATE_LEAD {
            let lead = date - time;
            if lead > LASTING_LEAD && level >= Level::V7 {
                self.long_leads.note(date, lead);
            } else {
                self.date_lead = self.date_lead.max(lead);
            }
        }
    }

    /// Lets a long lead from an earlier level lapse too, at a raise to level 7 that is logged at `time`.
    pub(crate) fn let_lead_lapse(&mut self, time: Timestamp) {
        let lead = std::mem::take(&mut self.date_lead);
        self.note_date(time + lead, time, Level::V7);
    }
}
