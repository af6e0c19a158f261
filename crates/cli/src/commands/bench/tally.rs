//! The measurements of one load thread, in a form that can be merged with those of the others.
//! Times are measured from the start of the run.

use std::collections::HashSet;
use std::time::Duration;

use hdrhistogram::Histogram;
use mendlog_client::{AccountId, Outcome, Receipts, Transfer};

/// The most transfers that each thread samples at random from the run, to look up afterwards.
const SAMPLE: usize = 2_500;

/// A histogram of latencies in microseconds, with a precision of 1%.
pub type Latencies = Histogram<u64>;

/// An empty latency histogram.
pub fn latency_histogram() -> Latencies {
    Histogram::new(2).expect("two digits are allowed")
}

/// One interval of the timeline.
#[derive(Clone)]
pub struct Step {
    /// The latencies of the transfers that were due in this interval.
    pub waits: Latencies,
    /// How many transfers were answered in this interval.
    pub answered: u64,
    /// How many transfers were due in this interval, and were dropped or never answered.
    pub lost: u64,
}

/// A summary of the requests that ended in one millisecond, from which the longest pause is
/// computed.
#[derive(Clone, Copy)]
struct Millisecond {
    earliest_due: u32,
    answered: bool,
}

const EMPTY_MILLISECOND: Millisecond = Millisecond {
    earliest_due: u32::MAX,
    answered: false,
};

/// One thread's measurements, or the merged measurements of several.
pub struct Tally {
    /// How many answers the `--readers` had.
    pub reads: u64,
    /// The length of each interval of the timeline.
    pub interval: Duration,
    /// The results of each interval of the run, in order.
    pub steps: Vec<Step>,
    by_millisecond: Vec<Millisecond>,
    /// The delay from when each request was due until it was handed to its client, which is the
    /// benchmark's own overhead.
    pub lateness: Latencies,
    /// The fraction of the run for which the busiest thread was working. Near 1, answers wait to be
    /// read and latencies are inflated.
    pub busy: f64,
    /// How many transfers were never sent, because the backlog was too long or they were already a
    /// whole deadline late.
    pub shed: u64,
    /// How many transfers were handed to a client and got no outcome.
    pub failed: u64,
    /// How many transfers got no outcome and may have run.
    pub unknown: u64,
    /// How often clients switched replicas.
    pub moves: u64,
    /// How often clients were told to slow down.
    pub overloads: u64,
    /// The number of wrong answers.
    pub wrong: u64,
    /// A description of the first wrong answer.
    pub first_wrong: Option<String>,
    /// How many transfers got `TooOld`. That is correct if they were delayed for longer than the ID
    /// window.
    pub too_old: u64,
    /// The latest date of those that have not been checked yet.
    pub latest_too_old: Option<u64>,
    /// A sample of the acknowledged transfers, with their positions.
    pub sample: Vec<(u64, Transfer)>,
    offered_for_sample: usize,
    /// Accounts with a hold whose post or void could not be sent.
    pub left_holding: HashSet<AccountId>,
}

impl Tally {
    /// An empty tally whose timeline has intervals of `interval`.
    pub fn new(interval: Duration) -> Self {
        Self {
            reads: 0,
            interval,
            steps: Vec::new(),
            by_millisecond: Vec::new(),
            lateness: latency_histogram(),
            busy: 0.0,
            shed: 0,
            failed: 0,
            unknown: 0,
            moves: 0,
            overloads: 0,
            wrong: 0,
            first_wrong: None,
            too_old: 0,
            latest_too_old: None,
            sample: Vec::new(),
            offered_for_sample: 0,
            left_holding: HashSet::new(),
        }
    }

    /// Records that a request which was due at `due` was sent at `now`.
    pub fn sent(&mut self, due: Duration, now: Duration) {
        record(&mut self.lateness, now.saturating_sub(due), 1);
    }

    /// Records an answered request.
    pub fn answered(&mut self, due: Duration, now: Duration, transfers: u64) {
        record(&mut self.step(due).waits, now - due, transfers);
        self.step(now).answered += transfers;
        self.ended(due, now).answered = true;
    }

    /// Records a request that got no answer. Its latency counts as at least `deadline`.
    pub fn failed(&mut self, due: Duration, now: Duration, transfers: u64, deadline: Duration) {
        self.failed += transfers;
        self.lose(due, transfers, deadline.max(now - due));
        self.ended(due, now);
    }

    /// Records a request that was never sent. Its latency counts as `deadline`.
    pub fn shed(&mut self, due: Duration, transfers: u64, deadline: Duration) {
        self.shed += transfers;
        self.lose(due, transfers, deadline);
    }

    /// Records a wrong answer.
    pub fn wrong(&mut self, what: String) {
        self.wrong += 1;
        self.first_wrong.get_or_insert(what);
    }

    /// Records that a transfer got `TooOld`. `window_start` is where the ID window began just
    /// afterwards. If that is not known, the date is checked at the end of the run.
    pub fn too_old(&mut self, transfer: &Transfer, window_start: Option<u64>) {
        self.too_old += 1;
        let date = transfer.created_at.unwrap_or(u64::MAX);
        match window_start {
            Some(start) => self.check_too_old(date, start),
            None => self.latest_too_old = self.latest_too_old.max(Some(date)),
        }
        if transfer.kind.hold_id().is_some() {
            self.left_holding.insert(transfer.debit);
        }
    }

    /// Records a wrong answer if a transfer with this date got `TooOld` although the ID window,
    /// which now begins at `window_start`, has not passed it.
    pub fn check_too_old(&mut self, date: u64, window_start: u64) {
        if date > window_start {
            self.wrong(format!(
                "a transfer dated {date} was called too old, but the ID window begins at {window_start}"
            ));
        }
    }

    /// Offers one random transfer of an answered request to the sample (reservoir sampling).
    pub fn maybe_sample(&mut self, transfers: &[Transfer], receipts: &Receipts) {
        if receipts.outcomes.contains(&Outcome::TooOld) {
            return;
        }
        self.offered_for_sample += 1;
        let pick = || {
            let index = rand::random_range(0..transfers.len());
            (
                receipts.first_position + index as u64,
                transfers[index].clone(),
            )
        };
        if self.sample.len() < SAMPLE {
            self.sample.push(pick());
        } else if let Some(slot) = self
            .sample
            .get_mut(rand::random_range(0..self.offered_for_sample))
        {
            *slot = pick();
        }
    }

    /// When the last request was answered or abandoned.
    pub fn last_end(&self) -> Duration {
        Duration::from_millis(self.by_millisecond.len() as u64)
    }

    /// The longest time during which some request was waiting and none was answered, and when that
    /// began.
    pub fn longest_pause(&self) -> (Duration, Duration) {
        let mut waiting_since = vec![u32::MAX; self.by_millisecond.len() + 1];
        for (now, moment) in self.by_millisecond.iter().enumerate().rev() {
            waiting_since[now] = waiting_since[now + 1].min(moment.earliest_due);
        }
        let mut longest = (0, 0);
        let mut last_answer = 0;
        let mut began = u32::MAX;
        for ((now, moment), since) in (0_u32..).zip(&self.by_millisecond).zip(waiting_since) {
            began = began.min(since.max(last_answer));
            longest = longest.max((now.saturating_sub(began), began.min(now)));
            if moment.answered {
                last_answer = now;
                began = u32::MAX;
            }
        }
        (
            Duration::from_millis(longest.0.into()),
            Duration::from_millis(longest.1.into()),
        )
    }

    /// Combines two threads' measurements.
    pub fn merge(mut self, other: Self) -> Self {
        for (index, theirs) in (0..).zip(other.steps) {
            let ours = self.step(self.interval * index);
            ours.waits += theirs.waits;
            ours.answered += theirs.answered;
            ours.lost += theirs.lost;
        }
        self.by_millisecond.resize(
            self.by_millisecond.len().max(other.by_millisecond.len()),
            EMPTY_MILLISECOND,
        );
        for (ours, theirs) in self.by_millisecond.iter_mut().zip(other.by_millisecond) {
            ours.earliest_due = ours.earliest_due.min(theirs.earliest_due);
            ours.answered |= theirs.answered;
        }
        self.lateness += other.lateness;
        self.busy = self.busy.max(other.busy);
        self.shed += other.shed;
        self.failed += other.failed;
        self.unknown += other.unknown;
        self.moves += other.moves;
        self.overloads += other.overloads;
        self.wrong += other.wrong;
        self.first_wrong = self.first_wrong.or(other.first_wrong);
        self.too_old += other.too_old;
        self.latest_too_old = self.latest_too_old.max(other.latest_too_old);
        self.sample.extend(other.sample);
        self.left_holding.extend(other.left_holding);
        self
    }

    fn lose(&mut self, due: Duration, transfers: u64, charged: Duration) {
        let step = self.step(due);
        step.lost += transfers;
        record(&mut step.waits, charged, transfers);
    }

    fn step(&mut self, time: Duration) -> &mut Step {
        let index = (time.as_micros() as u64 / self.interval.as_micros() as u64) as usize;
        if index >= self.steps.len() {
            self.steps.resize(
                index + 1,
                Step {
                    waits: latency_histogram(),
                    answered: 0,
                    lost: 0,
                },
            );
        }
        &mut self.steps[index]
    }

    fn ended(&mut self, due: Duration, now: Duration) -> &mut Millisecond {
        let index = now.as_millis() as usize;
        self.by_millisecond
            .resize(self.by_millisecond.len().max(index + 1), EMPTY_MILLISECOND);
        let moment = &mut self.by_millisecond[index];
        moment.earliest_due = moment.earliest_due.min(due.as_millis() as u32);
        moment
    }
}

/// Adds `count` values of `wait` to a histogram.
pub fn record(waits: &mut Latencies, wait: Duration, count: u64) {
    waits
        .record_n(wait.as_micros() as u64, count)
        .expect("the histogram grows as needed");
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    #[test]
    fn too_old_is_a_wrong_answer_only_for_a_date_in_the_id_window() {
        let mut tally = Tally::new(ms(1000));
        let transfer = Transfer::new(AccountId(1), AccountId(2), 1);
        tally.too_old(&transfer, None);
        let date = tally.latest_too_old.unwrap();
        tally.check_too_old(date, date);
        assert_eq!(tally.wrong, 0);
        tally.check_too_old(date, date - 1);
        assert_eq!(tally.wrong, 1);
        tally.too_old(&transfer, Some(date));
        assert_eq!(tally.wrong, 1);
        tally.too_old(&transfer, Some(date - 1));
        assert_eq!(tally.wrong, 2);
    }

    #[test]
    fn a_pause_is_time_spent_waiting_with_no_answer_on_any_thread() {
        let mut one = Tally::new(ms(1000));
        let mut other = Tally::new(ms(1000));
        one.answered(ms(0), ms(2), 1);
        // The five seconds in which no request was waiting do not count as a pause. After that, one
        // thread waits 900 ms, but the other gets an answer meanwhile, which ends the pause.
        one.answered(ms(5000), ms(5900), 1);
        other.answered(ms(5100), ms(5200), 1);
        assert_eq!(one.merge(other).longest_pause(), (ms(700), ms(5200)));
    }

    #[test]
    fn giving_up_does_not_end_a_pause() {
        let mut tally = Tally::new(ms(1000));
        tally.failed(ms(100), ms(1100), 1, ms(1000));
        tally.failed(ms(900), ms(1900), 1, ms(1000));
        assert_eq!(tally.longest_pause(), (ms(1800), ms(100)));
    }
}
