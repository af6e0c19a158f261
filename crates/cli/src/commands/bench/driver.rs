//! The benchmark's load generator. Each of a few threads has its own runtime, clients and
//! [`Tally`]. The threads share only what is in [`Shared`], which includes the
//! [`ExpectedBalances`].

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Barrier, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use mendlog_client::{
    AccountId, Client, MAX_ITEMS, Options, Outcome, Receipts, Stats, Transfer, TransferKind,
};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;

use super::Args;
use super::expected_balances::{ExpectedBalances, window_start_after};
use super::tally::Tally;
use super::workload::Workload;
use crate::error::Result;
use crate::output;

/// How often an open loop sends the requests that are due. A plain thread provides this tick,
/// because Tokio's millisecond timers would add to the measured latencies.
const TICK: Duration = Duration::from_micros(200);
/// The most unanswered transfers per thread. Beyond this an open loop drops new requests, rather
/// than run out of memory.
const MAX_BACKLOG: usize = 500_000;
/// The most unanswered requests per client. A smaller window would queue the busiest client's
/// requests here, and that delay would be blamed on the cluster.
const MAX_IN_FLIGHT: usize = 16_384;
/// How many times the benchmark tries to resolve a write with an unknown outcome, so that it can
/// still check the balances.
const RESOLVE_ATTEMPTS: usize = 3;
/// After `--duration` has passed, the benchmark goes on resolving unknown outcomes and voiding
/// holds for at most this multiple of `--deadline`.
const DEADLINES_TO_FINISH: u32 = 2;

/// The state that the load threads share.
struct Shared<'a> {
    args: &'a Args,
    expected: &'a ExpectedBalances,
    /// The client options of each bank that sends. Without `--bank-certs`, the only item is the
    /// operator's options.
    options: Vec<Options>,
    ticks: Vec<Notify>,
    connected: Barrier,
    failed_to_connect: OnceLock<mendlog_client::Error>,
    start: OnceLock<Instant>,
    answered: AtomicU64,
}

/// Sends the load for the run's duration, and returns the merged results of all threads.
pub fn run(args: &Args, expected: &ExpectedBalances) -> Result<Tally> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    // By default, use half the cores for load threads, up to eight. Four threads would be nearly
    // saturated at 150,000 single transfers a second, and would add to the measured latency.
    let usual_threads = (cores / 2).clamp(1, 8);
    let threads = args
        .threads
        .map_or(usual_threads, usize::from)
        .min(args.clients.into());
    let sending_banks = if args.bank_certs.is_some() {
        expected.banks.min(args.clients.into())
    } else {
        1
    };
    let mut options = Vec::new();
    for bank in expected.first_bank..expected.first_bank + sending_banks {
        let usual = Options {
            in_order: true,
            ..args.options_of(bank)?
        };
        options.push(if args.merge {
            usual
        } else {
            Options {
                merge: false,
                max_in_flight: MAX_IN_FLIGHT,
                ..usual
            }
        });
    }
    let shared = &Shared {
        args,
        expected,
        options,
        ticks: (0..threads).map(|_| Notify::new()).collect(),
        connected: Barrier::new(threads + 1),
        failed_to_connect: OnceLock::new(),
        start: OnceLock::new(),
        answered: AtomicU64::new(0),
    };
    let runtimes = (0..threads).map(|_| {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
    });
    let runtimes = runtimes.collect::<Result<Vec<_>, _>>()?;

    let tally = thread::scope(|scope| {
        let spawn = |(index, runtime): (_, tokio::runtime::Runtime)| {
            // Turn off Tokio's cooperative budget for this task. With the budget, the task would
            // have to yield after every 128 answers, and each time it would first poll all its
            // other requests without making progress.
            let drive =
                move || runtime.block_on(tokio::task::unconstrained(Driver::run(shared, index)));
            let thread = thread::Builder::new().name(format!("load-{index}"));
            thread
                .spawn_scoped(scope, drive)
                .expect("a few threads can be started")
        };
        let drivers: Vec<_> = runtimes.into_iter().enumerate().map(spawn).collect();
        let start = shared.begin();
        shared.run_ticker(start, || drivers.iter().all(|driver| driver.is_finished()));
        drivers
            .into_iter()
            .map(|driver| driver.join().expect("a driver panicked"))
            .reduce(Tally::merge)
    });
    match shared.failed_to_connect.get() {
        Some(error) => Err(error.clone().into()),
        None => Ok(tally.expect("there is a thread")),
    }
}

impl Shared<'_> {
    fn begin(&self) -> Instant {
        self.connected.wait();
        *self.start.get_or_init(Instant::now)
    }

    fn run_ticker(&self, start: Instant, finished: impl Fn() -> bool) {
        let bar = output::progress("seconds", self.args.duration.as_secs());
        let mut answered_before = 0;
        while !finished() {
            thread::sleep(if self.args.rate.is_some() {
                TICK
            } else {
                100 * TICK
            });
            self.ticks.iter().for_each(Notify::notify_one);
            if start.elapsed().as_secs() > bar.position() {
                let answered = self.answered.load(Relaxed);
                bar.set_message(format!(
                    "({} transfers a second)",
                    answered - answered_before
                ));
                bar.inc(1);
                answered_before = answered;
            }
        }
    }
}

/// One simulated client.
struct Sender {
    client: Client,
    /// The bank that this client sends as, and whose accounts it must pay from. `None` for the
    /// operator.
    bank: Option<u32>,
    /// The fraction of an open loop's requests that this client sends.
    share: f64,
    /// The client's retry counters just after it connected. They are subtracted from its final
    /// counters, so that retries while connecting are not reported.
    stats_at_start: Stats,
    open_holds: RefCell<VecDeque<Transfer>>,
}

/// The state of one load thread.
struct Driver<'a> {
    shared: &'a Shared<'a>,
    start: Instant,
    workload: RefCell<Workload<'a>>,
    tally: RefCell<Tally>,
    backlog: Cell<usize>,
}

impl<'a> Driver<'a> {
    async fn run(shared: &'a Shared<'a>, index: usize) -> Tally {
        let Shared { args, expected, .. } = *shared;
        let senders = connect(shared, index).await.unwrap_or_else(|error| {
            shared.failed_to_connect.get_or_init(|| error);
            Vec::new()
        });
        let driver = Self {
            shared,
            workload: RefCell::new(Workload::new(args, expected)),
            tally: RefCell::new(Tally::new(args.interval)),
            backlog: Cell::new(0),
            start: shared.begin(),
        };
        if shared.failed_to_connect.get().is_none() {
            let worked_before = thread_time();
            match args.rate {
                Some(rate) => driver.open_loop(&senders, rate, &shared.ticks[index]).await,
                None => driver.closed_loop(&senders).await,
            }
            driver.tally.borrow_mut().busy =
                (thread_time() - worked_before).div_duration_f64(driver.start.elapsed());
            join_all(senders.iter().map(|sender| driver.finish(sender))).await;
        }
        driver.tally.into_inner()
    }

    async fn open_loop(&self, senders: &[Sender], rate: u64, tick: &Notify) {
        let args = self.shared.args;
        let choice = WeightedIndex::new(senders.iter().map(|sender| sender.share))
            .expect("shares are positive");
        let requests_a_second = choice.total_weight() * rate as f64 / args.batch.mean();
        let mut random: SmallRng = rand::make_rng();
        let gap = |random: &mut SmallRng| {
            Duration::from_secs_f64((random.sample::<f64, _>(Exp1) / requests_a_second).min(1e9))
        };

        let mut due = gap(&mut random);
        let mut in_flight = FuturesUnordered::new();
        while self.start.elapsed() < args.duration || due < args.duration {
            let now = self.start.elapsed();
            while due <= now && due < args.duration {
                let sender = &senders[random.sample(&choice)];
                let size = args.batch.draw(&mut random);
                if self.backlog.get() < MAX_BACKLOG && now - due < args.cluster.deadline {
                    self.backlog.update(|backlog| backlog + size);
                    in_flight.push(self.request(sender, due, size));
                } else {
                    self.tally
                        .borrow_mut()
                        .shed(due, size as u64, args.cluster.deadline);
                }
                due += gap(&mut random);
            }
            let mut ticked = pin!(tick.notified());
            loop {
                tokio::select! {
                    biased;
                    Some(size) = in_flight.next() => self.backlog.update(|backlog| backlog - size),
                    () = &mut ticked => break,
                }
            }
        }
        in_flight.count().await;
    }

    async fn closed_loop(&self, senders: &[Sender]) {
        let args = self.shared.args;
        let slots = senders
            .iter()
            .flat_map(|sender| std::iter::repeat_n(sender, args.in_flight.into()));
        let size = || args.batch.draw(&mut rand::rng());
        let keep_sending = async |sender| {
            // Treat the first requests as due at time zero. All `--in-flight` of them are then
            // sent, however long it takes to create them.
            self.request(sender, Duration::ZERO, size()).await;
            while self.start.elapsed() < args.duration {
                self.request(sender, self.start.elapsed(), size()).await;
            }
        };
        slots
            .map(keep_sending)
            .collect::<FuturesUnordered<_>>()
            .count()
            .await;
    }

    /// Sends a request of `size` transfers, records what became of it, and returns `size`.
    async fn request(&self, sender: &Sender, due: Duration, size: usize) -> usize {
        let args = self.shared.args;
        let transfers = self.workload.borrow_mut().request(
            size,
            sender.bank,
            &mut sender.open_holds.borrow_mut(),
            self.start + due,
        );
        self.tally.borrow_mut().sent(due, self.start.elapsed());
        let answer = self.submit(sender, &sender.client, transfers).await;

        let mut tally = self.tally.borrow_mut();
        let now = self.start.elapsed();
        if answer {
            tally.answered(due, now, size as u64);
            self.shared.answered.fetch_add(size as u64, Relaxed);
        } else {
            tally.failed(due, now, size as u64, args.cluster.deadline);
        }
        size
    }

    /// Sends `transfers`, and records their outcomes. Returns whether they were answered.
    async fn submit(&self, sender: &Sender, client: &Client, transfers: Vec<Transfer>) -> bool {
        let mut answer = client.submit(transfers.clone()).await;
        for _ in 0..RESOLVE_ATTEMPTS {
            if let Err(mendlog_client::Error::Unknown(write)) = &answer
                && let Some(client) = self.client_within_run(sender)
            {
                // Box this rare path, or it would make every request's future many times larger.
                answer = Box::pin(client.resolve(write)).await;
            }
        }
        let window_start = window_start_after(client, &answer).await;
        let mut tally = self.tally.borrow_mut();
        match &answer {
            Ok(receipts) => {
                self.record_outcomes(sender, transfers, receipts, window_start, &mut tally)
            }
            Err(mendlog_client::Error::Unknown(_)) => tally.unknown += transfers.len() as u64,
            Err(_) => {
                let closers = transfers
                    .iter()
                    .filter(|transfer| transfer.kind.hold_id().is_some());
                tally
                    .left_holding
                    .extend(closers.map(|transfer| transfer.debit));
            }
        }
        answer.is_ok()
    }

    /// Returns the sender's client, with its deadline shortened if a call could outlast the run.
    /// The run ends [`DEADLINES_TO_FINISH`] deadlines after `--duration`, and from then on this
    /// returns `None`.
    fn client_within_run(&self, sender: &Sender) -> Option<Client> {
        let args = self.shared.args;
        let end = args
            .duration
            .saturating_add(args.cluster.deadline.saturating_mul(DEADLINES_TO_FINISH));
        let left = end.checked_sub(self.start.elapsed())?;
        Some(sender.client.with_deadline(left.min(args.cluster.deadline)))
    }

    fn record_outcomes(
        &self,
        sender: &Sender,
        transfers: Vec<Transfer>,
        receipts: &Receipts,
        window_start: Option<u64>,
        tally: &mut Tally,
    ) {
        tally.maybe_sample(&transfers, receipts);
        for (transfer, receipt) in transfers.into_iter().zip(receipts.iter()) {
            self.shared.expected.record_logged(&transfer, receipt);
            if receipt.outcome == Outcome::TooOld {
                tally.too_old(&transfer, window_start);
            } else if receipt.outcome != Outcome::Accepted {
                tally.wrong(format!(
                    "{transfer:?} was refused at {}: {}",
                    receipt.position, receipt.outcome
                ));
            } else if let TransferKind::Hold { .. } = transfer.kind {
                if !self.shared.args.payee_posts {
                    sender.open_holds.borrow_mut().push_back(transfer);
                }
            } else {
                self.shared.expected.record_accepted(&transfer);
            }
        }
    }

    /// After the timed part of the run, voids the remaining holds, so that every account should
    /// have nothing held.
    async fn finish(&self, sender: &Sender) {
        let stats = sender.client.stats();
        let voids: Vec<_> = sender
            .open_holds
            .take()
            .iter()
            .map(Transfer::void)
            .collect();
        for request in voids.chunks(MAX_ITEMS) {
            match self.client_within_run(sender) {
                Some(client) => _ = self.submit(sender, &client, request.to_vec()).await,
                None => self
                    .tally
                    .borrow_mut()
                    .left_holding
                    .extend(request.iter().map(|void| void.debit)),
            }
        }
        let mut tally = self.tally.borrow_mut();
        tally.moves += stats.moves - sender.stats_at_start.moves;
        tally.overloads += stats.overloads - sender.stats_at_start.overloads;
    }
}

/// The processor time that the calling thread has used.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("it is not negative")
}

/// Deals out the clients, whose weights fall with their ranks, so that the threads' loads are as even
/// as they can be. The fullest thread limits the rate that the benchmark can offer.
fn deal(clients: u16, threads: usize, weight: impl Fn(u16) -> f64) -> Vec<Vec<u16>> {
    let mut hands = vec![(0.0, Vec::new()); threads];
    for rank in 1..=clients {
        let lightest = hands.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0));
        let (load, ranks) = lightest.expect("there is a thread");
        *load += weight(rank);
        ranks.push(rank);
    }
    hands.into_iter().map(|(_, ranks)| ranks).collect()
}

/// Creates this thread's clients, and connects each before the timing starts.
async fn connect(shared: &Shared<'_>, thread: usize) -> mendlog_client::Result<Vec<Sender>> {
    let args = shared.args;
    // A closed loop's clients all send alike.
    let skew = args.rate.map_or(0.0, |_| args.client_skew);
    let weight = |rank: u16| f64::from(rank).powf(-skew);
    let total: f64 = (1..=args.clients).map(weight).sum();
    let ranks = deal(args.clients, shared.ticks.len(), weight).swap_remove(thread);
    try_join_all(ranks.into_iter().map(async |rank| {
        let nth_bank = usize::from(rank - 1) % shared.options.len();
        let bank = args
            .bank_certs
            .is_some()
            .then_some(shared.expected.first_bank + nth_bank as u32);
        let client = Client::new(
            args.addresses_for(rank.into()),
            shared.options[nth_bank].clone(),
        )?;
        client
            .account(AccountId(shared.expected.first_account))
            .await?;
        let stats_at_start = client.stats();
        Ok(Sender {
            client,
            bank,
            stats_at_start,
            share: weight(rank) / total,
            open_holds: RefCell::default(),
        })
    }))
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_with_over_a_threads_share_has_a_thread_to_itself() {
        let hands = deal(900, 8, |rank| f64::from(rank).powf(-1.3));
        assert_eq!(hands[0], [1]);
        assert_eq!(hands.iter().map(Vec::len).sum::<usize>(), 900);
        assert_eq!(deal(4, 2, |_| 1.0), [[1, 3], [2, 4]]);
    }
}
