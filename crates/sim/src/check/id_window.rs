//! The reference model's version of the ID window, as `ledger.proto` describes it.
//!
//! The model knows nothing of epochs, so it does not predict when the start of the window (the
//! horizon) moves. It takes each move from the log, and checks that the move respects the window's
//! guarantees.

use std::collections::BTreeMap;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Caller, ClientId, Control, Horizon, IdWindow, Operation, Outcome, RequestId, Transfer,
    TransferId,
};
use mendlog_state::Entry;

use super::{Guarantee, ensure};
use crate::seconds;

/// How far in the future a transfer may be dated, in seconds.
const FUTURE_SECONDS: u64 = 3600;

#[derive(Default)]
pub(crate) struct WindowModel {
    policy: Option<IdWindow>,
    pub horizon: Horizon,
    /// The positions that were in the window at the raise to level 5.
    pub carried: std::ops::Range<Position>,
    /// The positions of the older holds that were open then, unless their IDs' dates refused them.
    pub carried_holds: Vec<Position>,
    archived_epochs: u32,
    /// Whether the limit on undated IDs applies.
    pub bounds_undated: bool,
    refusing_dates: BTreeMap<Position, Timestamp>,
    /// The latest date that an `AllowDates` entry has allowed.
    allowed: Timestamp,
    /// The most by which such a date has been ahead of its entry.
    allowed_lead: std::time::Duration,
    /// Each client's request floor: its highest request number among the entries before the ID
    /// window.
    request_floors: BTreeMap<(Caller, ClientId), u64>,
}

impl WindowModel {
    /// Whether a transfer that is logged at `time` must be refused with `TooOld`. That outcome covers
    /// a `created_at` that is at or before the start of the ID window, or too far ahead. From level
    /// 4 it also covers an ID whose own date has left the window.
    pub fn is_too_old(&self, transfer: Transfer, time: Timestamp, level: Level) -> bool {
        let is_outside = |date| date <= self.horizon.time || date > self.latest_date(time);
        let judges_ids = level >= Level::V4 && self.horizon.position > Position(0);
        transfer.created_at.is_some_and(is_outside)
            || judges_ids && date_in(transfer.id).is_some_and(|date| date <= self.horizon.time)
    }

    /// Whether either of a transfer's dates is before the window.
    pub fn is_before(&self, transfer: Transfer) -> bool {
        let in_id = date_in(transfer.id).filter(|_| self.horizon.position > Position(0));
        in_id
            .into_iter()
            .chain(transfer.created_at)
            .any(|it| it <= self.horizon.time)
    }

    /// The date that will refuse a repeat of the transfer, so that its ID may be forgotten.
    /// `trusts_created_at` is whether that counts as such a date.
    pub fn refusing_date(
        &self,
        transfer: Transfer,
        time: Timestamp,
        trusts_created_at: bool,
    ) -> Option<Timestamp> {
        let date = date_in(transfer.id).or(transfer.created_at.filter(|_| trusts_created_at));
        date.filter(|&date| date <= self.latest_date(time))
    }

    /// Whether the entry at `position` still owns `id` because the raise to level 5 carried it.
    pub fn carries(&self, id: TransferId, position: Position) -> bool {
        self.carried_holds.contains(&position)
            || self.carried.contains(&position)
                && date_in(id).is_none_or(|date| date > self.horizon.time)
    }

    /// Records that the entry at `position` must not leave the window before `date` does.
    pub fn rely_on(&mut self, position: Position, date: Timestamp) {
        let latest = self.refusing_dates.entry(position).or_insert(date);
        *latest = date.max(*latest);
    }

    /// Whether the entry at `position` cannot leave the window before `date` does.
    pub fn will_refuse(&self, position: Position, date: Timestamp) -> bool {
        self.refusing_dates.get(&position) >= Some(&date)
    }

    /// The latest date that a transfer which is logged at `time` may have.
    pub fn latest_date(&self, time: Timestamp) -> Timestamp {
        self.allowed.max(time + seconds(FUTURE_SECONDS))
    }

    /// Whether an `AllowDates` entry can have allowed `date` to a transfer that was logged at `time`.
    pub fn may_have_allowed(&self, date: Timestamp, time: Timestamp) -> bool {
        date <= self.allowed.min(time + self.allowed_lead)
    }

    /// Whether this request may no longer run, because its client has an equal or higher request
    /// number among the entries that have left the ID window.
    pub fn has_lapsed(&self, id: RequestId) -> bool {
        self.request_floors.get(&(id.caller, id.client)) >= Some(&id.number)
    }

    /// Updates the model for the last entry of `log`, which must be a control that the cluster
    /// wrote itself, and checks that entry's outcome.
    pub fn observe(&mut self, log: &[Entry], level: Level) {
        let entry = &log[log.len() - 1];
        let policy = self.policy.unwrap_or(IdWindow {
            seconds: 24 * 3600,
            entries: 4_000_000_000,
        });
        let Some((Operation::Control(control), outcome)) = entry.result else {
            unreachable!("{entry:?} is not a control");
        };
        let is_right = match (control, outcome) {
            (Control::Archived { epochs }, Outcome::Accepted) => {
                self.archived_epochs = self.archived_epochs.max(epochs);
                self.bounds_undated |= level >= Level::V4;
                true
            }
            (Control::SetIdWindow(new), Outcome::Accepted) => {
                self.policy = Some(new);
                log.len() == 1 || new.seconds >= policy.seconds && new.entries >= policy.entries
            }
            (Control::Members(roster), Outcome::Accepted) => roster.since == entry.position,
            (Control::Machines(_), Outcome::Accepted) => true,
            (Control::AcceptDisks { before }, Outcome::Accepted) => before <= entry.time,
            (Control::AllowDates { until }, Outcome::Accepted) => {
                self.allowed = self.allowed.max(until);
                self.allowed_lead = self.allowed_lead.max(until - entry.time);
                until <= entry.time + seconds(24 * 3600)
            }
            (Control::MoveHorizon(to), Outcome::Accepted) => {
                let goes_forward =
                    to.position > self.horizon.position && to.time >= self.horizon.time;
                let keeps_window = to.position.0 + policy.entries < entry.position.0
                    && to.time + seconds(policy.seconds.into()) <= entry.time;
                let is_archived = (1..=self.archived_epochs).contains(&to.epochs);
                goes_forward && keeps_window && is_archived && self.move_to(to, log)
            }
            // Accept a refused move without checking it, because a refusal can be correct. The
            // window's new start time must be no earlier than the date of any transfer that leaves
            // the window, and that can cease to hold between the primary's choice of the time and
            // the logging of this entry.
            (Control::MoveHorizon(_), Outcome::NotPermitted) => true,
            _ => false,
        };
        ensure!(
            is_right,
            Guarantee::Once,
            "{entry:?} does not keep the ID window, which is {policy:?} from {:?}",
            self.horizon
        );
    }

    /// Moves the start of the ID window to `to`, and updates `request_floors` with the requests
    /// that leave the window. Returns whether `to.time` is at or after the log time and the
    /// dates of every client entry that leaves. The date of a transfer that was refused
    /// as too old or as a duplicate is ignored.
    fn move_to(&mut self, to: Horizon, log: &[Entry]) -> bool {
        let Position(start) = self.horizon.position;
        let mut is_covered = true;
        for entry in &log[start as usize..to.position.0 as usize] {
            let (Some(id), Some((operation, outcome))) = (entry.request, entry.result) else {
                continue;
            };
            let request_floor = self
                .request_floors
                .entry((id.caller, id.client))
                .or_default();
            *request_floor = id.number.max(*request_floor);
            // A refusal that a restore keeps has its first outcome, even if its date is now too far
            // ahead. No rule relies on such a date.
            let is_kept =
                id.client.0.to_be_bytes().starts_with(b"again") && outcome != Outcome::Accepted;
            let date = operation.as_transfer().and_then(|it| it.created_at);
            let date = date.filter(|&it| !is_kept || it <= entry.time + seconds(FUTURE_SECONDS));
            // From level 5, a date that is too far ahead can meet the limit first, and owns nothing.
            let is_unused = matches!(
                outcome,
                Outcome::TooManyUndatedIds | Outcome::IdUnverifiable
            ) && date > Some(entry.time + seconds(FUTURE_SECONDS));
            // Nor does a loaded transfer that is refused.
            let is_loaded = operation.as_transfer().is_some_and(|it| it.loaded);
            let is_unused = is_unused || is_loaded && outcome != Outcome::Accepted;
            let was_decided =
                !is_unused && !matches!(outcome, Outcome::TooOld | Outcome::DuplicateId);
            is_covered &= entry.time <= to.time && (!was_decided || date <= Some(to.time));
            is_covered &= self.refusing_dates.remove(&entry.position) <= Some(to.time);
        }
        self.horizon = to;
        is_covered
    }
}

/// The date in a version 7 UUID.
pub(crate) fn date_in(id: TransferId) -> Option<Timestamp> {
    let bytes = id.0.to_be_bytes();
    let nanoseconds = u64::try_from((id.0 >> 80) * 1_000_000).unwrap_or(u64::MAX);
    (bytes[6] >> 4 == 7 && bytes[8] >> 6 == 2).then_some(Timestamp(nanoseconds))
}
