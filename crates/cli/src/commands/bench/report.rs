//! The results of a benchmark run, as text or JSON.

use std::fmt;
use std::time::Duration;

use indicatif::HumanCount;
use serde::Serialize;

use super::Args;
use super::expected_balances::ExpectedBalances;
use super::followers::FeedTally;
use super::tally::{Latencies, Step, Tally, latency_histogram};

/// The width of the sliding window in which the worst p99 is found.
const WINDOW: Duration = Duration::from_secs(10);
/// The report warns if a load thread was busy for at least this percentage of the run.
const BUSY_WARNING_PERCENT: u8 = 80;

/// The results of a run. Counts are of transfers, not of requests.
#[derive(Serialize)]
pub struct Report {
    offered_rate: Option<u64>,
    clients: u16,
    /// The mean size of a request, rounded.
    batch: u16,
    accounts: u32,
    first_account: u64,
    seconds: f64,
    answered: u64,
    rate: f64,
    wait_ms: Percentiles,
    worst_ten_seconds: Window,
    longest_pause_ms: f64,
    longest_pause_at_s: f64,
    shed: u64,
    failed: u64,
    overloads: u64,
    moves: u64,
    own_delay_ms: Percentiles,
    own_busy_percent: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    feeds: Option<Feeds>,
    checked: bool,
    looked_up: usize,
    /// How many answers the `--readers` had.
    reads: u64,
    wrong: u64,
    timeline: Vec<Point>,
}

#[derive(Serialize)]
struct Percentiles {
    p50: f64,
    p90: f64,
    p99: f64,
    p999: f64,
    max: f64,
}

#[derive(Serialize)]
struct Feeds {
    followers: usize,
    /// The entries received. A transfer between two banks counts twice.
    entries: u64,
    cut_offs: u64,
    lag_ms: Percentiles,
    /// The last time at which an entry arrived more than a second late, in seconds from the
    /// followers' start. It is 0 if none did.
    behind_until_s: f64,
    /// With `--payee-posts`, the number of holds that were posted.
    settled: u64,
    /// With `--payee-posts`, the time from each hold to its post, in milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    settled_ms: Option<Percentiles>,
}

#[derive(Serialize)]
struct Window {
    from_s: f64,
    p99_ms: f64,
}

#[derive(Serialize)]
struct Point {
    from_s: f64,
    rate: f64,
    lost: u64,
    wait_ms: Percentiles,
}

impl Percentiles {
    fn of(waits: &Latencies) -> Self {
        let [p50, p90, p99, p999, max] =
            [0.5, 0.9, 0.99, 0.999, 1.0].map(|share| quantile_ms(waits, share));
        Self {
            p50,
            p90,
            p99,
            p999,
            max,
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            p50,
            p90,
            p99,
            p999,
            max,
        } = self;
        write!(
            f,
            "p50 {p50:.2}   p90 {p90:.2}   p99 {p99:.2}   p99.9 {p999:.2}   max {max:.2}"
        )
    }
}

impl Feeds {
    fn of(tally: &FeedTally) -> Self {
        Self {
            followers: tally.followers,
            entries: tally.entries,
            cut_offs: tally.cut_offs,
            lag_ms: Percentiles::of(&tally.lag),
            behind_until_s: tally.behind_until.as_secs_f64(),
            settled: tally.settled.len(),
            settled_ms: (!tally.settled.is_empty()).then(|| Percentiles::of(&tally.settled)),
        }
    }
}

impl fmt::Display for Feeds {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            followers,
            cut_offs,
            lag_ms,
            ..
        } = self;
        let entries = HumanCount(self.entries);
        writeln!(
            f,
            "feeds          {followers} followers got {entries} entries, and were cut off {cut_offs} times"
        )?;
        writeln!(f, "feed lag, ms   {lag_ms}")?;
        if self.behind_until_s > 0.0 {
            writeln!(
                f,
                "feeds behind   by more than a second, until {:.1} s",
                self.behind_until_s
            )?;
        }
        if let Some(settled_ms) = &self.settled_ms {
            writeln!(
                f,
                "settled, ms    {settled_ms}   (from hold to post, {} holds)",
                HumanCount(self.settled)
            )?;
        }
        Ok(())
    }
}

fn quantile_ms(waits: &Latencies, share: f64) -> f64 {
    waits.value_at_quantile(share) as f64 / 1e3
}

impl Report {
    /// Summarizes a run. `checked` says whether the balances could be verified.
    pub fn new(
        args: &Args,
        expected: &ExpectedBalances,
        tally: &Tally,
        feeds: Option<&FeedTally>,
        checked: bool,
    ) -> Self {
        let (pause, pause_began) = tally.longest_pause();
        let point = |(index, step): (u32, &Step)| Point {
            from_s: (tally.interval * index).as_secs_f64(),
            rate: step.answered as f64 / tally.interval.as_secs_f64(),
            lost: step.lost,
            wait_ms: Percentiles::of(&step.waits),
        };
        let answered = tally.steps.iter().map(|step| step.answered).sum();
        let seconds = args.duration.max(tally.last_end()).as_secs_f64();
        let timed = &tally.steps[..tally
            .steps
            .len()
            .min(steps_in(args.duration, tally.interval))];
        Self {
            offered_rate: args.rate,
            clients: args.clients,
            batch: args.batch.mean().round() as u16,
            accounts: args.accounts,
            first_account: expected.first_account,
            seconds,
            answered,
            rate: (answered as f64 / seconds).round(),
            wait_ms: Percentiles::of(&sum(timed)),
            worst_ten_seconds: worst_window(timed, tally.interval),
            longest_pause_ms: pause.as_millis() as f64,
            longest_pause_at_s: pause_began.as_secs_f64(),
            shed: tally.shed,
            failed: tally.failed,
            overloads: tally.overloads,
            moves: tally.moves,
            own_delay_ms: Percentiles::of(&tally.lateness),
            own_busy_percent: (100.0 * tally.busy).round() as u8,
            feeds: feeds.map(Feeds::of),
            checked,
            looked_up: tally.sample.len(),
            reads: tally.reads,
            wrong: tally.wrong,
            timeline: (0..).zip(timed).map(point).collect(),
        }
    }
}

fn steps_in(span: Duration, interval: Duration) -> usize {
    span.as_micros().div_ceil(interval.as_micros()) as usize
}

fn sum(steps: &[Step]) -> Latencies {
    steps.iter().fold(latency_histogram(), |mut all, step| {
        all += &step.waits;
        all
    })
}

/// The ten-second window with the highest p99 latency. A window may start at any interval of the
/// timeline. A run of less than ten seconds counts as one window.
fn worst_window(steps: &[Step], interval: Duration) -> Window {
    let width = steps_in(WINDOW, interval).min(steps.len());
    let mut waits = sum(&steps[..width]);
    let mut worst = Window {
        from_s: 0.0,
        p99_ms: quantile_ms(&waits, 0.99),
    };
    for (start, (leaving, entering)) in (1..).zip(steps.iter().zip(&steps[width..])) {
        waits += &entering.waits;
        waits -= &leaving.waits;
        let p99_ms = quantile_ms(&waits, 0.99);
        if p99_ms > worst.p99_ms {
            worst = Window {
                from_s: (interval * start).as_secs_f64(),
                p99_ms,
            };
        }
    }
    worst
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            clients,
            batch,
            first_account,
            seconds,
            shed,
            failed,
            overloads,
            moves,
            wrong,
            ..
        } = self;
        let [answered, rate, accounts, looked_up] = [
            self.answered,
            self.rate as u64,
            self.accounts.into(),
            self.looked_up as u64,
        ]
        .map(HumanCount);
        let Window { from_s, p99_ms } = self.worst_ten_seconds;
        let offered = self
            .offered_rate
            .map(|rate| format!("{} a second", HumanCount(rate)));
        let offered = offered.as_deref().unwrap_or("as fast as answered");

        writeln!(
            f,
            "offered        {offered}, {batch} to a request, from {clients} clients"
        )?;
        writeln!(f, "accounts       {accounts}, from {first_account}")?;
        writeln!(
            f,
            "answered       {rate} a second ({answered} in {seconds:.1} s)"
        )?;
        writeln!(f, "wait, ms       {}", self.wait_ms)?;
        writeln!(f, "worst 10 s     p99 {p99_ms:.2} ms, from {from_s:.1} s")?;
        writeln!(
            f,
            "longest pause  {} ms, from {:.1} s",
            self.longest_pause_ms, self.longest_pause_at_s
        )?;
        writeln!(f, "unanswered     {shed} shed, {failed} timed out")?;
        writeln!(
            f,
            "clients        changed replica {moves} times, were told to slow down {overloads} times"
        )?;
        writeln!(
            f,
            "own delay      p99 {:.2} ms of the wait was this program's",
            self.own_delay_ms.p99
        )?;
        let advice = if self.own_busy_percent >= BUSY_WARNING_PERCENT {
            ", which adds to the waits: try more --threads"
        } else {
            ""
        };
        writeln!(
            f,
            "own load       its busiest thread worked {}% of the time{advice}",
            self.own_busy_percent
        )?;
        if self.reads > 0 {
            writeln!(f, "The readers had {} answers.", HumanCount(self.reads))?;
        }
        if let Some(feeds) = &self.feeds {
            write!(f, "{feeds}")?;
        }
        match self.checked {
            true => {
                write!(
                    f,
                    "checked        every outcome and balance, and {looked_up} look-ups: {wrong} wrong"
                )
            }
            false => write!(f, "checked        outcomes only: {wrong} wrong"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_window_shows_a_stall_that_the_whole_run_hides() {
        let second = Duration::from_secs(1);
        let mut tally = Tally::new(second);
        for due in (0..100).map(|index| second * index) {
            tally.answered(due, due + Duration::from_millis(1), 1000);
        }
        tally.shed(second * 42, 200, second);

        assert!(quantile_ms(&sum(&tally.steps), 0.99) < 2.0);
        let worst = worst_window(&tally.steps, second);
        assert!(worst.p99_ms >= 1000.0);
        assert!((33.0..=42.0).contains(&worst.from_s));
    }
}
