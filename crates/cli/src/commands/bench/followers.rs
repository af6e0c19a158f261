//! `--followers`: simulated banks that follow their feeds during the run, and with `--payee-posts`
//! post the holds that they see.
//!
//! Each follower checks that positions increase and that every entry concerns its bank, and adds
//! the entries to a [`FeedDigest`]. The senders add every acknowledged transfer to a digest for
//! each of its banks. At the end the digests must match, so one missing, repeated or altered entry
//! fails the run.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::try_join_all;
use mendlog_client::{
    AccountId, Client, Entry, Feed, MAX_ITEMS, Options, Outcome, Transfer, TransferKind,
};
use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};

use super::Args;
use super::expected_balances::{ExpectedBalances, FeedDigest, window_start_after};
use super::tally::{Latencies, Tally, latency_histogram, record};
use crate::error::Result;

/// How often the end of the run checks whether the followers have caught up.
const POLL_PERIOD: Duration = Duration::from_millis(10);

/// A follower counts as behind when an entry reaches it more than this long after the entry was
/// logged.
const BEHIND: Duration = Duration::from_secs(1);

/// All the followers of a run, on their own threads.
pub struct Followers {
    /// The followers' runtime. It is `None` only during `drop`.
    runtime: Option<Runtime>,
    all: Vec<Arc<Follower>>,
}

/// The combined results of all followers.
pub struct FeedTally {
    /// The number of followers.
    pub followers: usize,
    /// The total number of entries that the followers received.
    pub entries: u64,
    /// How many streams broke or fell silent.
    pub cut_offs: u64,
    /// The time from each entry's log timestamp to its arrival.
    pub lag: Latencies,
    /// The time from when each hold was due to be sent until its payee's post was acknowledged.
    pub settled: Latencies,
    /// The last time at which any follower was more than [`BEHIND`] behind the log, measured from
    /// the followers' start.
    pub behind_until: Duration,
}

struct Follower {
    bank: u32,
    client: Client,
    expected: Arc<ExpectedBalances>,
    posts_holds: bool,
    started: Instant,
    seen: Mutex<Seen>,
}

struct Seen {
    through: u64,
    digest: FeedDigest,
    cut_offs: u64,
    lag: Latencies,
    settled: Latencies,
    behind_until: Duration,
    unanswered_posts: usize,
    /// This follower's counts of wrong and unknown answers, and the accounts whose holds it failed
    /// to post.
    tally: Tally,
}

impl Followers {
    /// Opens each feed at `cursor`, which is an incarnation and a position. Returns once every feed
    /// has answered.
    pub async fn start(
        args: &Args,
        expected: &Arc<ExpectedBalances>,
        cursor: (u64, u64),
    ) -> Result<Self> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads = args.threads.map_or(cores / 4, usize::from).clamp(1, 8);
        let mut starting = Vec::new();
        for nth in 0..args.followers {
            let bank = expected.first_bank + nth % expected.banks;
            let options = Options {
                in_order: true,
                ..args.options_of(bank)?
            };
            starting.push((bank, args.read_addresses_for(nth as usize), options));
        }
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("follow")
            .enable_all()
            .build()?;
        let mut aways = args.followers_away.iter().copied().cycle();
        let start = |(bank, addresses, options)| {
            runtime.spawn(Follower::start(
                bank,
                addresses,
                options,
                expected.clone(),
                args.payee_posts,
                aways.next(),
                cursor,
            ))
        };
        let started = try_join_all(starting.into_iter().map(start))
            .await
            .expect("a follower panicked");
        let mut followers = Self {
            runtime: Some(runtime),
            all: Vec::new(),
        };
        for follower in started {
            followers.all.push(follower?);
        }
        Ok(followers)
    }

    /// Waits until every follower has read all acknowledged entries, and checks what each received.
    /// Gives up once none has made progress for `stall_timeout`.
    pub async fn finish(
        self,
        expected: &ExpectedBalances,
        stall_timeout: Duration,
        tally: &mut Tally,
    ) -> FeedTally {
        let mut progress = (0, Instant::now());
        while !self.have_caught_up(expected) && progress.1.elapsed() < stall_timeout {
            tokio::time::sleep(POLL_PERIOD).await;
            let end = expected.last_position();
            let read = self
                .all
                .iter()
                .map(|follower| follower.seen.lock().through.min(end))
                .sum();
            if read > progress.0 {
                progress = (read, Instant::now());
            }
        }

        let mut feeds = FeedTally {
            followers: self.all.len(),
            entries: 0,
            cut_offs: 0,
            lag: latency_histogram(),
            settled: latency_histogram(),
            behind_until: Duration::ZERO,
        };
        for follower in &self.all {
            let mut seen = follower.seen.lock();
            feeds.entries += seen.digest.entries;
            feeds.cut_offs += seen.cut_offs;
            feeds.behind_until = feeds.behind_until.max(seen.behind_until);
            feeds.lag += &seen.lag;
            feeds.settled += &seen.settled;
            tally.wrong += seen.tally.wrong;
            tally.first_wrong = tally.first_wrong.take().or(seen.tally.first_wrong.take());
            tally.too_old += seen.tally.too_old;
            tally.latest_too_old = tally.latest_too_old.max(seen.tally.latest_too_old);
            tally.unknown += seen.tally.unknown;
            tally.left_holding.extend(seen.tally.left_holding.drain());
        }
        // Skip the comparison if any outcome is unknown, since such a transfer may or may not be in
        // a feed.
        if tally.unknown == 0 {
            self.all
                .iter()
                .filter_map(|follower| follower.mismatch())
                .for_each(|what| tally.wrong(what));
        }
        feeds
    }

    fn have_caught_up(&self, expected: &ExpectedBalances) -> bool {
        let end = expected.last_position();
        let is_done = |seen: &Seen| seen.through >= end && seen.unanswered_posts == 0;
        self.all
            .iter()
            .all(|follower| is_done(&follower.seen.lock()))
            && expected.last_position() == end
    }
}

impl Drop for Followers {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which is not allowed inside the command's own runtime.
        self.runtime
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

impl Follower {
    async fn start(
        bank: u32,
        addresses: Vec<String>,
        options: Options,
        expected: Arc<ExpectedBalances>,
        posts_holds: bool,
        away: Option<Duration>,
        (incarnation, after): (u64, u64),
    ) -> mendlog_client::Result<Arc<Self>> {
        let client = Client::new(addresses, options)?;
        let mut feed = client
            .read_log(after)
            .in_incarnation(incarnation)
            .of_bank(bank)
            .follow();
        let seen = Mutex::new(Seen {
            through: after,
            digest: FeedDigest::default(),
            cut_offs: 0,
            lag: latency_histogram(),
            settled: latency_histogram(),
            behind_until: Duration::ZERO,
            unanswered_posts: 0,
            tally: Tally::new(Duration::MAX),
        });
        let follower = Arc::new(Self {
            bank,
            client,
            expected,
            posts_holds,
            started: Instant::now(),
            seen,
        });
        let first = feed.next_or_progress().await?;
        follower.receive(&first.unwrap_or_default(), feed.position());
        tokio::spawn(follower.clone().follow(feed, away));
        Ok(follower)
    }

    async fn follow(self: Arc<Self>, mut feed: Feed, away: Option<Duration>) {
        if let Some(away) = away {
            feed = self
                .client
                .read_log(feed.position())
                .in_incarnation(feed.incarnation())
                .of_bank(self.bank)
                .follow();
            tokio::time::sleep(away).await;
        }
        let interruptions_at_start = feed.interruptions();
        loop {
            let page = feed.next_or_progress().await;
            self.seen.lock().cut_offs = feed.interruptions() - interruptions_at_start;
            match page {
                Ok(entries) => self.receive(&entries.unwrap_or_default(), feed.position()),
                Err(mendlog_client::Error::Unavailable(_)) => {}
                Err(error) => {
                    return self
                        .seen
                        .lock()
                        .tally
                        .wrong(format!("bank {}'s feed: {error}", self.bank));
                }
            }
        }
    }

    fn receive(self: &Arc<Self>, entries: &[Entry], through: u64) {
        let now = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        let mut seen = self.seen.lock();
        let mut holds = Vec::new();
        for entry in entries {
            if entry.position <= seen.through {
                let what = format!(
                    "bank {}'s feed had {entry:?} after position {}",
                    self.bank, seen.through
                );
                seen.tally.wrong(what);
            }
            seen.through = entry.position;
            // Skip entries that are not transfers, and transfers whose debit account is not one of
            // this run's accounts.
            let Some(transfer) = entry
                .transfer()
                .filter(|it| self.expected.bank_of(it.debit).is_some())
            else {
                continue;
            };
            if !self.owns(transfer.debit) && !self.owns(transfer.credit) {
                seen.tally.wrong(format!(
                    "bank {}'s feed had {entry:?}, which is another's",
                    self.bank
                ));
            }
            seen.digest
                .add(FeedDigest::of(entry.position, transfer, entry.outcome));
            let lag = now.saturating_sub(Duration::from_nanos(entry.time));
            record(&mut seen.lag, lag, 1);
            if lag > BEHIND {
                seen.behind_until = self.started.elapsed();
            }
            let is_open_hold = matches!(transfer.kind, TransferKind::Hold { .. })
                && entry.outcome == Some(Outcome::Accepted);
            if self.posts_holds && is_open_hold && self.owns(transfer.credit) {
                holds.push(transfer.clone());
            }
        }
        seen.through = through;
        for holds in holds.chunks(MAX_ITEMS) {
            seen.unanswered_posts += 1;
            tokio::spawn(self.clone().post(holds.to_vec()));
        }
    }

    async fn post(self: Arc<Self>, holds: Vec<Transfer>) {
        let posts: Vec<Transfer> = holds.iter().map(|hold| hold.post(hold.amount)).collect();
        let answer = self.client.submit(posts.clone()).await;
        let window_start = window_start_after(&self.client, &answer).await;
        let mut seen = self.seen.lock();
        match answer {
            Ok(receipts) => {
                for ((hold, post), receipt) in holds.iter().zip(&posts).zip(receipts.iter()) {
                    self.expected.record_logged(post, receipt);
                    match (receipt.outcome, self.expected.due_time(hold)) {
                        (Outcome::Accepted, Some(due)) => {
                            self.expected.record_accepted(post);
                            record(&mut seen.settled, due.elapsed(), 1);
                        }
                        (Outcome::TooOld, _) => seen.tally.too_old(post, window_start),
                        (outcome, _) => seen
                            .tally
                            .wrong(format!("the post of {hold:?} got: {outcome}")),
                    }
                }
            }
            Err(mendlog_client::Error::Unknown(_)) => seen.tally.unknown += posts.len() as u64,
            Err(_) => seen
                .tally
                .left_holding
                .extend(posts.iter().map(|post| post.debit)),
        }
        seen.unanswered_posts -= 1;
    }

    fn owns(&self, account: AccountId) -> bool {
        self.expected.bank_of(account) == Some(self.bank)
    }

    /// Describes the difference, if this follower did not receive exactly the transfers that were
    /// acknowledged for its bank.
    fn mismatch(&self) -> Option<String> {
        let seen = self.seen.lock();
        let expected = self.expected.expected_feed(self.bank);
        (seen.digest != expected).then(|| {
            format!(
                "bank {}'s feed, read through position {}, had {} transfers, which are not the {} acknowledged",
                self.bank, seen.through, seen.digest.entries, expected.entries
            )
        })
    }
}
