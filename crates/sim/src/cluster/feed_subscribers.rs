//! Simulated feed subscribers. They use the product's own
//! [`Tail`] and [`Cursor`], as the server does.
//!
//! Each replica that has a subscriber keeps a tail of recent entries in memory, which is filled by
//! [`Call::Tail`]. A subscriber reads its pages from that tail, or from the log on disk when it has
//! fallen behind the tail. After a refusal, the subscriber reconnects to a random replica and
//! resumes from the last position that it reached. Every page is recorded in the
//! [`History`](crate::History), to be checked against the model.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::Caller;
use mendlog_replica::{Call, CallToken, Reply};
use mendlog_state::feed::{Backlog, Cursor, Page, Tail};

use super::Cluster;
use crate::check::{Guarantee, ensure};
use crate::{Mark, Rng, Setup, World, millis};

/// How long to wait before calling again, after a replica has refused a call.
const RETRY_PAUSE: Duration = millis(200);

/// How a simulated feed subscriber behaves.
#[derive(Clone, Copy, Debug)]
pub struct SubscriberSpec {
    /// The caller whose feed the subscriber reads.
    pub feed: Caller,
    /// The replica that the subscriber connects to first.
    pub replica: u8,
    /// The subscriber's mean pause between pages, once it has caught up.
    pub pause: Duration,
    /// The most entries that the subscriber asks for in one call. After receiving that many, it
    /// makes another call.
    pub limit: Option<usize>,
}

/// All of a cluster's feed subscribers, and the replicas' tails that they read from.
pub(crate) struct FeedSubscribers {
    rng: Rng,
    tail_capacity: usize,
    tails: BTreeMap<ReplicaId, ReplicaTail>,
    subscribers: Vec<Subscriber>,
}

struct ReplicaTail {
    tail: Tail,
    backlog: Backlog,
    next: Next,
}

struct Subscriber {
    spec: SubscriberSpec,
    /// The number that identifies this feed subscriber when it reports pages to the history
    /// checker.
    number: usize,
    replica: ReplicaId,
    cursor: Cursor,
    through: Position,
    was_in_tail: bool,
    /// When the feed subscriber last asked for a page of history.
    asked_at: Duration,
    next: Next,
}

/// What a feed subscriber, or the task that fills a replica's in-memory tail of the log, is waiting
/// for.
#[derive(Clone, Copy)]
enum Next {
    Time(Duration),
    Response(CallToken),
}

impl FeedSubscribers {
    pub(crate) fn new(seed: u64) -> Self {
        let mut rng = Rng::new(seed.rotate_left(17));
        let tail_capacity = rng.of(&[2, 20, 200]);
        Self {
            rng,
            tail_capacity,
            tails: BTreeMap::new(),
            subscribers: Vec::new(),
        }
    }

    /// When a replica's tail or a feed subscriber next needs to act, if no response arrives before
    /// then.
    pub(crate) fn next_due(&self) -> Duration {
        let all = self
            .tails
            .values()
            .map(|it| it.next)
            .chain(self.subscribers.iter().map(|it| it.next));
        let times = all.filter_map(|next| {
            if let Next::Time(time) = next {
                Some(time)
            } else {
                None
            }
        });
        times.min().unwrap_or(Duration::MAX)
    }

    /// Moves any feed subscriber that is beyond position `last` back to `last`, as a real client
    /// does when its cursor is refused after a restore. Also empties the replicas' in-memory tails,
    /// and reconnects every subscriber.
    pub(crate) fn rewind(&mut self, world: &mut World, last: Position) {
        self.tails.clear();
        for subscriber in &mut self.subscribers {
            subscriber.through = subscriber.through.min(last);
            subscriber.next = Next::Time(world.now());
            subscriber.reconnect(world, &mut self.rng);
            world.history.rewind_feed(subscriber.number, last);
        }
    }

    /// Lets every replica's tail and every feed subscriber handle its response, or make its next
    /// call if the call is due.
    pub(crate) fn act(&mut self, world: &mut World) {
        self.tails.retain(|&replica, _| {
            self.subscribers
                .iter()
                .any(|subscriber| subscriber.replica == replica)
        });
        for subscriber in &mut self.subscribers {
            let new = || ReplicaTail {
                tail: Tail::with_capacity(self.tail_capacity),
                backlog: Backlog::new(200 * self.tail_capacity, 64),
                next: Next::Time(world.now()),
            };
            let shared = self.tails.entry(subscriber.replica).or_insert_with(new);
            shared.act(world, subscriber.replica, &mut self.rng);
            subscriber.act(world, shared, &mut self.rng);
        }
    }
}

impl ReplicaTail {
    fn act(&mut self, world: &mut World, replica: ReplicaId, rng: &mut Rng) {
        if matches!(self.next, Next::Time(time) if time <= world.now()) {
            self.next = Next::Response(world.call(replica, Call::Tail(self.tail.next_after())));
        }
        let Next::Response(token) = self.next else {
            return;
        };
        let pause = match world.responses.remove(&token) {
            None => return,
            Some(Ok(Reply::Tail(chunk))) => {
                if let Some(chunk) = chunk {
                    self.tail.push(chunk);
                }
                rng.span(millis(1), millis(100))
            }
            Some(_) => {
                self.tail.clear();
                RETRY_PAUSE
            }
        };
        self.next = Next::Time(world.now() + pause);
    }
}

impl Subscriber {
    fn act(&mut self, world: &mut World, shared: &mut ReplicaTail, rng: &mut Rng) {
        let ReplicaTail { tail, backlog, .. } = shared;
        if matches!(self.next, Next::Time(time) if time <= world.now()) {
            if let Some(page) = self.cursor.read_tail(tail) {
                if !page.entries.is_empty() {
                    world.coverage.reach(Mark::FeedReadTail);
                }
                self.was_in_tail = true;
                return self.receive(world, page, rng);
            }
            if std::mem::take(&mut self.was_in_tail) {
                world.coverage.reach(Mark::FeedFellBack);
            }
            if let Some(page) = self.cursor.read_backlog(backlog, tail) {
                return self.receive(world, page, rng);
            }
            let position = self.cursor.position();
            let missing = backlog.missing(position).filter(|_| {
                tail.start() > Some(position) && self.cursor.opened_at().is_some() && rng.one_in(2)
            });
            let call = match missing {
                Some(start) => Call::Tail(Some(start)),
                None => Call::Read(self.spec.feed, self.cursor.query()),
            };
            self.asked_at = world.now();
            self.next = Next::Response(world.call(self.replica, call));
        }
        let Next::Response(token) = self.next else {
            return;
        };
        match world.responses.remove(&token) {
            None => {}
            Some(Ok(Reply::Read(answer))) => {
                let page = self.cursor.on_answer(answer).expect("it asked for a page");
                self.cursor
                    .fit_to_deadline(world.now() - self.asked_at, world.setup.tuning.call_timeout);
                self.receive(world, page, rng);
            }
            Some(Ok(Reply::Tail(Some(chunk)))) => {
                backlog.insert(chunk);
                self.next = Next::Time(world.now() + millis(1));
            }
            Some(_) => {
                self.reconnect(world, rng);
                self.next = Next::Time(world.now() + RETRY_PAUSE);
            }
        }
    }

    fn receive(&mut self, world: &mut World, page: Page, rng: &mut Rng) {
        self.through = page.through;
        world.history.receive_page(self.number, page);
        let pause = if self.cursor.is_caught_up() {
            rng.about(self.spec.pause)
        } else {
            millis(1)
        };
        self.next = Next::Time(world.now() + pause);
        // Reconnect when the call has finished, and also at random. A partitioned replica would go
        // on serving its stale tail for ever. The real server's health check ends such a call, and
        // the random reconnection imitates that.
        if self.cursor.is_finished() || rng.one_in(20) {
            self.reconnect(world, rng);
        }
    }

    /// Estimates the extra time that a feed subscriber needs to reach position `end` because it
    /// asks for only `limit` entries in each call. The estimate allows each call eight one-way
    /// messages (two linearizable reads of two round trips each), and two disk reads for each
    /// entry.
    fn time_for_calls(&self, setup: &Setup, end: Position) -> Duration {
        let Some(limit) = self.spec.limit else {
            return Duration::ZERO;
        };
        let calls = end.0.saturating_sub(self.through.0).div_ceil(limit as u64);
        let each = (setup.longest_latency() + setup.tuning.linger) * 8
            + setup.disk_latency * 2 * limit as u32;
        each * calls as u32
    }

    fn reconnect(&mut self, world: &World, rng: &mut Rng) {
        self.replica = world.any_member(rng);
        self.cursor = Cursor::new(self.spec.feed, self.through, self.spec.limit, true);
        self.was_in_tail = false;
    }
}

impl Cluster {
    /// Starts a feed subscriber that reads from the start of the log, in the background of the
    /// test.
    pub fn follow(&mut self, spec: SubscriberSpec) -> &mut Self {
        self.subscribers.subscribers.push(Subscriber {
            spec,
            number: self.world.history.begin_feed(spec.feed),
            replica: ReplicaId(spec.replica),
            cursor: Cursor::new(spec.feed, Position(0), spec.limit, true),
            through: Position(0),
            was_in_tail: false,
            asked_at: Duration::ZERO,
            next: Next::Time(self.world.now()),
        });
        self
    }

    /// Sets how many recent entries each replica keeps in memory for its feed subscribers. By
    /// default the number is drawn from the seed.
    pub fn keep_in_tails(&mut self, entries: usize) -> &mut Self {
        self.subscribers.tail_capacity = entries;
        self.subscribers.tails.clear();
        self
    }

    /// Waits until every feed subscriber has reached the highest position that any client has seen,
    /// and then stops the subscribers. The pages that they received are checked later, with the
    /// rest of the history.
    #[track_caller]
    pub fn assert_subscribers_catch_up(&mut self) -> &mut Self {
        let end = self.world.history.seen();
        let began = self.world.now();
        let deadline = |subscriber: &Subscriber| {
            Self::RECOVERY * 2 + subscriber.time_for_calls(&self.world.setup, end)
        };
        let mut deadlines: Vec<_> = self
            .subscribers
            .subscribers
            .iter()
            .map(deadline)
            .zip(0..)
            .collect();
        deadlines.sort_unstable();
        for (deadline, nth) in deadlines {
            let has = |cluster: &Self| cluster.subscribers.subscribers[nth].through >= end;
            let caught_up = self.wait(
                (began + deadline).saturating_sub(self.world.now()),
                millis(100),
                has,
            );
            ensure!(
                caught_up,
                Guarantee::Live,
                "a subscriber never reached position {end}\n{}",
                self.describe()
            );
        }
        self.subscribers.subscribers.clear();
        self
    }
}
