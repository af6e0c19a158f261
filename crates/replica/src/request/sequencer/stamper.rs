//! Chooses each batch's timestamp, and says which requests cannot be decided while the clocks
//! disagree. See `docs/design/time.md`.

use mendlog_base::{Instant, Level, Timestamp};
use mendlog_cluster::clock::Time;
use mendlog_ledger::{Control, MAX_ALLOWED_LEAD, MAX_DATE_LEAD, Request};
use mendlog_replica_api::config::{DATE_ALLOWANCE_MARGIN, TIME_MARK_INTERVAL};
use mendlog_replica_api::context::Context;

use super::{PrimaryState, Taken};
use crate::request::Origin;
use crate::request::late_posts::DoubtedTime;
use crate::{Event, Rejection, Unavailability};

/// The primary's time, and its doubts about it.
#[derive(Default)]
pub(super) struct Stamper {
    /// The timestamp for the next batch. It never goes back, so a hold's expiry is never stamped
    /// earlier than the time at which the hold was found to be due.
    time: Timestamp,
    /// Set while the replicas' clocks disagree, with the time at which the disagreement was last
    /// seen. It stays set for `clock_doubt_timeout` after that, so that disagreements in quick
    /// succession count as one.
    doubt: Option<(Doubt, Instant)>,
    /// The latest date, among those of recent transfers, for which an `AllowDates` entry is due.
    wanted_date: Option<Timestamp>,
    /// The earliest time that a read is waiting for the log to pass.
    awaited: Option<Timestamp>,
}

/// What to do with requests for holds while the clocks disagree, since a hold cannot be given a
/// reliable timestamp then.
#[derive(Clone, Copy)]
enum Doubt {
    /// Requests with holds are dropped without an answer, so that their frontends send them again
    /// later. This lasts until the given time. They are not rejected yet, because the cause may
    /// only be that a peer's clock has not been heard.
    Until(Instant),
    /// The disagreement has lasted too long. Requests with holds are rejected, so that they do not
    /// pile up in the frontends.
    Lasting,
}

impl Stamper {
    /// The timestamp for the next batch.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Makes every later batch's timestamp at least `time`.
    pub fn advance(&mut self, time: Timestamp) {
        self.time = self.time.max(time);
    }

    /// Follows the clocks and the log.
    pub fn update(&mut self, cx: &mut Context, primary: &PrimaryState) {
        self.advance(primary.time.latest.unwrap_or(primary.time.earliest));
        self.advance(primary.head.time);
        self.update_clock_doubt(cx, primary.time);
    }

    /// What to tell the callers whose requests need the time, if they have waited long enough.
    pub fn refusal(&self) -> Option<Rejection> {
        matches!(self.doubt, Some((Doubt::Lasting, _)))
            .then_some(Rejection::Unavailable(Unavailability::ClockInDoubt))
    }

    /// Tracks how long the clocks have disagreed, and emits an event when the disagreement becomes
    /// lasting.
    fn update_clock_doubt(&mut self, cx: &mut Context, time: Time) {
        let span = cx.tuning.clock_doubt_timeout();
        self.doubt.take_if(|(_, seen_at)| cx.now - *seen_at > span);
        if time.latest.is_some() {
            return;
        }
        let doubt = match self.doubt {
            None => Doubt::Until(cx.now + span),
            Some((Doubt::Until(end), _)) if cx.now >= end => {
                cx.event(Event::TimeInDoubt);
                Doubt::Lasting
            }
            Some((doubt, _)) => doubt,
        };
        self.doubt = Some((doubt, cx.now));
    }

    /// What is known of the time while the clocks disagree. `sealed` has the requests that this
    /// primary has sealed and not yet applied.
    pub fn doubted<'a>(
        &self,
        primary: &PrimaryState,
        mut sealed: impl Iterator<Item = &'a Request>,
    ) -> DoubtedTime {
        let mut doubted = DoubtedTime {
            stamp: self.time,
            possible: primary.time.possible,
            has_unapplied_holds: primary.applied.blocks < primary.start.blocks,
        };
        doubted.has_unapplied_holds |=
            sealed.any(|it| it.has_holds() || doubted.covers_a_firm_hold(it));
        doubted
    }

    /// Removes the requests that cannot be decided while the clocks disagree: ordinary holds, posts
    /// and firm holds that may be late, and transfers whose `created_at` appears to be far in the future. Logging such a transfer would reject it
    /// permanently, although the fault may be in the cluster's clock and not in the transfer.
    ///
    /// If the clocks leave it possible that such a date is right, an `AllowDates` entry is logged,
    /// and the request is taken when its frontend sends it again.
    ///
    /// Each removed request is passed to `dismiss`, with its refusal if it gets one.
    pub fn without_holds(
        &mut self,
        primary: &PrimaryState,
        (origins, requests): Taken,
        doubted: &DoubtedTime,
        mut dismiss: impl FnMut(Origin, Request, Option<Rejection>),
    ) -> Taken {
        let stats = primary.state_machine.stats();
        let latest_date = stats.window.latest_date(self.time);
        let possible = primary.time.possible;
        let allowable = possible.map(|it| (it + MAX_DATE_LEAD).min(self.time + MAX_ALLOWED_LEAD));
        // A fence with too early a date would let through the transfers that were refused after it.
        let dates_a_fence =
            stats.level >= Level::V6 && primary.state_machine.restores().is_closed();
        let mut kept = Taken::default();
        for (origin, request) in origins.into_iter().zip(requests) {
            let dates = request
                .operations()
                .filter_map(|it| it.as_transfer()?.created_at);
            // An ID that only seemed to be dated far ahead would use up its sender's undated IDs.
            let in_ids = request
                .operations()
                .filter_map(|it| it.as_transfer()?.id.date())
                .filter(|&date| Some(date) <= allowable);
            let date = dates.chain(in_ids).max();
            let is_early = date > Some(latest_date);
            let is_refused = request.has_holds()
                || dates_a_fence && request.has_opening()
                || doubted.covers_a_firm_hold(&request)
                || doubted.covers_a_deadline(&request, primary.state_machine)
                || is_early && date > allowable;
            if !is_refused && date > Some(self.time + MAX_DATE_LEAD) && date <= allowable {
                self.wanted_date = self.wanted_date.max(date);
            }
            if is_refused || is_early {
                dismiss(origin, request, self.refusal().filter(|_| is_refused));
            } else {
                kept.extend([(origin, request)]);
            }
        }
        kept
    }

    /// Notes that a read is waiting for the log to pass `time`. `logged` is the time at the log's end.
    pub fn await_time(&mut self, time: Timestamp, logged: Timestamp) {
        let times = self.awaited.into_iter().chain([time]);
        self.awaited = times.filter(|&it| it >= logged).min();
    }

    /// An entry that changes nothing but the log's time, if a read is waiting for one.
    pub fn take_time_mark(&mut self, primary: &PrimaryState) -> Option<Control> {
        let logged = primary.head.time;
        let is_quiet = self.time >= logged + TIME_MARK_INTERVAL;
        let awaited = self.awaited.take_if(|it| is_quiet && *it < self.time)?;
        (awaited >= logged).then_some(Control::TIME_MARK)
    }

    /// The control entry that allows the dates which transfers have asked for, if one is due.
    pub fn take_allowance(&mut self, primary: &PrimaryState) -> Option<Control> {
        let date = self.wanted_date.take()?;
        let until = (date + 2 * DATE_ALLOWANCE_MARGIN).min(self.time + MAX_ALLOWED_LEAD);
        let allowed = primary.state_machine.stats().window.latest_date(self.time);
        // Near the limit each entry adds little, so log one only when a transfer needs it.
        (date > allowed || until - allowed >= DATE_ALLOWANCE_MARGIN)
            .then_some(Control::AllowDates { until })
    }
}
