//! What one thread saw, kept so that the threads' tallies add up. Times are since the start of the
//! run.

use std::collections::HashSet;
use std::time::Duration;

use hdrhistogram::Histogram;
use mendlog_client::{AccountId, Receipts, Transfer};

/// Transfers that each thread keeps, drawn evenly from the whole run, to be looked up afterwards.
const SAMPLE: usize = 2_500;

/// Waits in microseconds, one for each transfer, to within a percent.
pub type Waits = Histogram<u64>;

pub fn no_waits() -> Waits {
    Histogram::new(2).expect("two digits are allowed")
}

/// One step of the timeline.
#[derive(Clone)]
pub struct Step {
    /// Of the transfers that fell due in this step.
    pub waits: Waits,
    /// Transfers whose answers came in this step.
    pub answered: u64,
    /// Transfers that fell due in this step, and were shed or never answered.
    pub lost: u64,
}

/// The requests that ended in one millisecond.
#[derive(Clone, Copy)]
struct Moment {
    earliest_due: u32,
    answered: bool,
}

const EMPTY_MOMENT: Moment = Moment {
    earliest_due: u32::MAX,
    answered: false,
};

pub struct Tally {
    pub interval: Duration,
    pub steps: Vec<Step>,
    moments: Vec<Moment>,
    /// How long after it was due each request was handed to its client: the benchmark's own delay.
    pub lateness: Waits,
    /// The share of the run for which the busiest thread worked. Near 1, answers wait to be read.
    pub busy: f64,
    pub shed: u64,
    pub failed: u64,
    /// Those of the failed that may have run.
    pub unknown: u64,
    pub moves: u64,
    pub overloads: u64,
    pub wrong: u64,
    pub first_wrong: Option<String>,
    /// Acknowledged transfers, with their positions.
    pub sample: Vec<(u64, Transfer)>,
    offered_for_sample: usize,
    /// Accounts with a hold whose post or void could not be sent.
    pub left_holding: HashSet<AccountId>,
}

impl Tally {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            steps: Vec::new(),
            moments: Vec::new(),
            lateness: no_waits(),
            busy: 0.0,
            shed: 0,
            failed: 0,
            unknown: 0,
            moves: 0,
            overloads: 0,
            wrong: 0,
            first_wrong: None,
            sample: Vec::new(),
            offered_for_sample: 0,
            left_holding: HashSet::new(),
        }
    }

    pub fn sent(&mut self, due: Duration, now: Duration) {
        record(&mut self.lateness, now.saturating_sub(due), 1);
    }

    pub fn answered(&mut self, due: Duration, now: Duration, transfers: u64) {
        record(&mut self.step(due).waits, now - due, transfers);
        self.step(now).answered += transfers;
        self.ended(due, now).answered = true;
    }

    pub fn failed(&mut self, due: Duration, now: Duration, transfers: u64, deadline: Duration) {
        self.failed += transfers;
        self.lose(due, transfers, deadline.max(now - due));
        self.ended(due, now);
    }

    pub fn shed(&mut self, due: Duration, transfers: u64, deadline: Duration) {
        self.shed += transfers;
        self.lose(due, transfers, deadline);
    }

    pub fn wrong(&mut self, what: String) {
        self.wrong += 1;
        self.first_wrong.get_or_insert(what);
    }

    pub fn maybe_sample(&mut self, transfers: &[Transfer], receipts: &Receipts) {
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

    /// When the last request was answered or given up.
    pub fn last_end(&self) -> Duration {
        Duration::from_millis(self.moments.len() as u64)
    }

    /// The longest time in which some request waited and none was answered, and when that began.
    pub fn longest_pause(&self) -> (Duration, Duration) {
        let mut waiting_since = vec![u32::MAX; self.moments.len() + 1];
        for (now, moment) in self.moments.iter().enumerate().rev() {
            waiting_since[now] = waiting_since[now + 1].min(moment.earliest_due);
        }
        let (mut longest, mut last_answer, mut began) = ((0, 0), 0, u32::MAX);
        for ((now, moment), since) in (0_u32..).zip(&self.moments).zip(waiting_since) {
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

    pub fn merge(mut self, other: Self) -> Self {
        for (index, theirs) in (0..).zip(other.steps) {
            let ours = self.step(self.interval * index);
            ours.waits += theirs.waits;
            ours.answered += theirs.answered;
            ours.lost += theirs.lost;
        }
        self.moments
            .resize(self.moments.len().max(other.moments.len()), EMPTY_MOMENT);
        for (ours, theirs) in self.moments.iter_mut().zip(other.moments) {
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
                    waits: no_waits(),
                    answered: 0,
                    lost: 0,
                },
            );
        }
        &mut self.steps[index]
    }

    fn ended(&mut self, due: Duration, now: Duration) -> &mut Moment {
        let index = now.as_millis() as usize;
        self.moments
            .resize(self.moments.len().max(index + 1), EMPTY_MOMENT);
        let moment = &mut self.moments[index];
        moment.earliest_due = moment.earliest_due.min(due.as_millis() as u32);
        moment
    }
}

pub fn record(waits: &mut Waits, wait: Duration, count: u64) {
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
    fn a_pause_is_time_spent_waiting_with_no_answer_on_any_thread() {
        let (mut one, mut other) = (Tally::new(ms(1000)), Tally::new(ms(1000)));
        one.answered(ms(0), ms(2), 1);
        // Five idle seconds are no pause. Then one thread waits 900 ms, but the other hears
        // something meanwhile.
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
