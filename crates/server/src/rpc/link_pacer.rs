//! Holds the pages of feeds that are behind to the rate that [`LinkShare`] allows.
//!
//! Feeds take turns by the positions that their pages cover, and not by bytes. So large and small
//! banks gain on the log equally fast, and go on sharing the backlog's chunks.

use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::time::Duration;

use mendlog_ledger::Caller;
use mendlog_state::feed::{LinkPeriod, LinkShare, WINDOW_POSITIONS};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use crate::config::PACED_BURST;

/// A page that is about to be sent.
#[derive(Clone, Copy)]
pub struct PacedPage {
    pub feed: Caller,
    pub bytes: usize,
    /// How many positions of the log it covers.
    pub positions: u64,
    /// Whether its reader follows the log, and so must at least keep the log's speed.
    pub is_followed: bool,
}

/// A token bucket, with a fair queue of the pages that wait for it.
pub struct LinkPacer {
    state: Mutex<State>,
    /// Signaled when a page begins to wait, and when the rate changes.
    changed: Notify,
    /// Signaled when a page begins to wait.
    limited: Notify,
}

struct State {
    rate: f64,
    /// The bytes that may be sent now. A page may overdraw them.
    credit: f64,
    credited_at: Instant,
    /// The pages by their turns, and then in order of arrival.
    waiting: BTreeMap<(u64, u64), (PacedPage, oneshot::Sender<()>)>,
    arrivals: u64,
    /// The latest turn that has been served, and each feed's next.
    turn: u64,
    next_turns: HashMap<Caller, u64>,
    period: LinkPeriod,
}

impl Default for LinkPacer {
    fn default() -> Self {
        Self {
            state: Mutex::new(State {
                rate: LinkShare::default().rate(),
                credit: 0.0,
                credited_at: Instant::now(),
                waiting: BTreeMap::new(),
                arrivals: 0,
                turn: 0,
                next_turns: HashMap::new(),
                period: LinkPeriod::default(),
            }),
            changed: Notify::new(),
            limited: Notify::new(),
        }
    }
}

impl LinkPacer {
    /// Counts a page that need not wait.
    pub fn count(&self, bytes: usize) {
        self.state.lock().period.sent += bytes as u64;
    }

    /// Waits until `page` may be sent.
    pub async fn wait(&self, page: PacedPage) {
        let (sender, mut turn) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.push(page, sender);
            state.release();
            if turn.try_recv().is_ok() {
                return;
            }
            if !std::mem::replace(&mut state.period.was_limited, true) {
                self.limited.notify_one();
            }
        }
        self.changed.notify_one();
        turn.await.ok();
    }

    /// Lets the waiting pages go as their turns come. Never returns.
    pub async fn run(&self) {
        loop {
            let pause = self.state.lock().release();
            tokio::select! {
                () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
                () = self.changed.notified() => {}
            }
        }
    }

    /// Completes once a page has had to wait.
    pub async fn limited(&self) {
        self.limited.notified().await;
    }

    /// Returns what has been sent since the last call. The log gains `log_rate` entries a second.
    pub fn end_period(&self, log_rate: f64) -> LinkPeriod {
        let mut state = self.state.lock();
        let followed = state.waiting.values().filter(|it| it.0.is_followed);
        // A bank gains nothing by following its feed several times.
        let densities: HashMap<Caller, f64> = followed
            .map(|(page, _)| (page.feed, page.bytes as f64 / page.positions.max(1) as f64))
            .collect();
        let period = take(&mut state.period);
        state.period.was_limited = !state.waiting.is_empty();
        LinkPeriod {
            needed: log_rate * densities.values().sum::<f64>(),
            ..period
        }
    }

    /// Sets the rate, in bytes a second.
    pub fn set_rate(&self, rate: f64) {
        let mut state = self.state.lock();
        state.release();
        state.rate = rate;
        if !state.waiting.is_empty() {
            self.changed.notify_one();
        }
    }
}

impl State {
    fn push(&mut self, page: PacedPage, sender: oneshot::Sender<()>) {
        // A feed does not lose its place while it makes its next page.
        let earliest = self.turn.saturating_sub(WINDOW_POSITIONS);
        let next = self.next_turns.entry(page.feed).or_default();
        let turn = earliest.max(*next);
        // A quiet bank's page may cover days.
        *next = turn + page.positions.min(WINDOW_POSITIONS);
        self.arrivals += 1;
        self.waiting.insert((turn, self.arrivals), (page, sender));
    }

    /// Lets go the pages for which there is credit. If others wait, returns when there will be more.
    fn release(&mut self) -> Option<Duration> {
        let now = Instant::now();
        let earned = self.rate * (now - self.credited_at).as_secs_f64();
        self.credit = (self.credit + earned).min(self.rate * PACED_BURST.as_secs_f64());
        self.credited_at = now;
        while self.credit >= 0.0 {
            let ((turn, _), (page, sender)) = self.waiting.pop_first()?;
            self.turn = self.turn.max(turn);
            if sender.send(()).is_ok() {
                self.credit -= page.bytes as f64;
                self.period.sent += page.bytes as u64;
                self.period.paced += page.bytes as u64;
            }
        }
        (!self.waiting.is_empty()).then(|| Duration::from_secs_f64(-self.credit / self.rate))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use mendlog_ledger::BankId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn banks_of_any_size_and_with_any_number_of_readers_advance_equally_within_the_rate() {
        let pacer = &LinkPacer::default();
        pacer.set_rate(50e6);
        let advanced = &[(); 3].map(|()| Cell::new(0));
        let read = |(bank, bytes, positions): (u32, usize, u64)| async move {
            let page = PacedPage {
                feed: Caller::Bank(BankId(bank)),
                bytes,
                positions,
                is_followed: true,
            };
            loop {
                pacer.wait(page).await;
                advanced[bank as usize].update(|it| it + positions);
            }
        };
        let readers = [(0, 200_000, 10_000), (1, 3000, 30_000)];
        let readers = readers.into_iter().chain([(2, 150_000, 30_000); 30]);
        tokio::select! {
            _ = join_all(readers.map(read)) => {}
            () = pacer.run() => {}
            () = sleep(Duration::from_secs(10)) => {}
        }

        // The three feeds have 25.1 bytes for each position.
        for positions in advanced {
            assert!(
                (19e6..21e6).contains(&(positions.get() as f64)),
                "{advanced:?}"
            );
        }
        let period = pacer.end_period(1e6);
        assert!((495e6..505e6).contains(&(period.paced as f64)));
        assert!((25e6..25.2e6).contains(&period.needed) && period.was_limited);
    }
}
