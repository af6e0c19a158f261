//! Reads the anchors, and writes their records. See `docs/design/start-up.md#when-a-cluster-may-serve`.
//!
//! Every replica reads each anchor every few seconds, to learn if a plan has replaced its cluster. Only the
//! primary writes: once for a cold start, when [`Fencing`](crate::fencing::Fencing) orders it, and while it
//! serves, whenever the [`upkeep`] finds the record out of date. No payment waits for any of that.

mod facts;
mod upkeep;
mod writing;

use std::sync::Arc;

use mendlog_archive::{Bucket, Missed, Outage, Reading, Register, generation};
use mendlog_base::{Instant, Level, MemberId, Timestamp};
use mendlog_ledger::{StoreName, StoreSet, StoreState};
use mendlog_replica_api::config::{
    ANCHOR_DROP_LIFE, BUCKET_HANG_TIMEOUT, BUCKET_PROBE_PERIOD, MAX_BUCKET_RETRY_WAIT,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};

pub(crate) use facts::{AnchorFacts, Hosts};
pub(super) use upkeep::StoreFacts;
pub(crate) use upkeep::{Readiness, Serving};
use writing::{Change, Failure};

use super::idle::Attention;
use super::{ArchiveJob, JobResult, draw};
use crate::{ArchiveConfig, Lane};

/// One replica's part in keeping the anchors.
pub(super) struct Anchors {
    /// The stores, in the order of the settings, and then the anchor that holds no data.
    slots: Vec<Slot>,
    dropped: Vec<Dropped>,
    successor: Option<u64>,
    recorded_start: Option<u64>,
    is_writing: bool,
    /// When the last write ended. Only a reading that began later can be written after.
    written_at: Instant,
    /// Why that write failed, if it did for a reason that may last.
    failure: Option<Failure>,
    upkeep: upkeep::State,
}

/// The operator's word that an anchor is lost.
struct Dropped {
    name: StoreName,
    lapses_at: Instant,
    /// Whether it was given while the cluster served. If not, it is for that cold start alone, since
    /// the next may be for entries that the store has shown meanwhile.
    is_serving: bool,
}

/// What is known of one bucket.
struct Slot {
    bucket: Arc<dyn Bucket>,
    is_store: bool,
    /// The last answer, and when it was asked for.
    answer: Option<(Result<Answer, Outage>, Instant)>,
    /// When the read in flight began.
    asked_at: Option<Instant>,
    /// Whether a settled set of this incarnation's has been seen to name the bucket.
    is_named: bool,
    /// A record that the bucket lacks, and is to be given after its next read.
    missed: Option<Missed>,
}

/// A bucket's last record, and below level 6, its [count of moves](Reading::level_5_moves).
pub(super) struct Answer(Reading, u32);

/// The result of one of the anchors' jobs.
pub(super) enum Outcome {
    Read(usize, Box<Result<Answer, Outage>>),
    /// A write has ended. It has the start that it recorded, if it was for one.
    Written(Option<u64>, Result<(), Option<Failure>>),
}

impl Slot {
    /// The last answer, unless the bucket has failed since, or is hanging.
    fn answer(&self, now: Instant) -> Option<&Answer> {
        let answer = self.answer.as_ref()?.0.as_ref().ok();
        answer.filter(|_| !self.hangs(now))
    }

    fn hangs(&self, now: Instant) -> bool {
        self.asked_at
            .is_some_and(|at| now - at > BUCKET_HANG_TIMEOUT)
    }

    fn url(&self) -> &str {
        self.bucket.name()
    }
}

impl Anchors {
    /// The state before any bucket has been read.
    pub fn new(config: &ArchiveConfig) -> Self {
        let stores = config.buckets.iter().map(|it| (it, true));
        let buckets = stores.chain(config.anchor.iter().map(|it| (it, false)));
        let slot = |(bucket, is_store): (&Arc<dyn Bucket>, bool)| Slot {
            bucket: bucket.clone(),
            is_store,
            answer: None,
            asked_at: None,
            is_named: false,
            missed: None,
        };
        Self {
            slots: buckets.map(slot).collect(),
            dropped: Vec::new(),
            successor: None,
            recorded_start: None,
            is_writing: false,
            written_at: Instant(0),
            failure: None,
            upkeep: upkeep::State::default(),
        }
    }

    /// The incarnation that an anchor has shown to have replaced this one.
    pub fn successor(&self) -> Option<u64> {
        self.successor
    }

    /// Whether the anchors name the `nth` store, so that any plan will ask for it.
    pub fn names(&self, nth: usize) -> bool {
        self.slots[nth].is_named
    }

    /// The buckets that count as anchors. A rehearsal has none.
    fn slots(&self, cx: &Context) -> &[Slot] {
        match cx.founding.is_some_and(|it| !it.is_rehearsal()) {
            true => &self.slots,
            false => &[],
        }
    }

    /// Starts the reads that are due. They come more often in a view that `is_starting`.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        is_starting: bool,
        attention: [Attention; ArchiveConfig::MAX_BUCKETS],
    ) {
        self.dropped.retain(|it| it.is_serving || is_starting);
        let Some(founding) = cx
            .founding
            .filter(|it| !it.is_rehearsal() && !self.is_writing)
        else {
            return;
        };
        let counts_moves = cx.levels.in_force() < Level::V6;
        for (nth, slot) in self.slots.iter_mut().enumerate() {
            let is_eager = is_starting || !slot.is_named || slot.missed.is_some();
            let period = if is_eager {
                MAX_BUCKET_RETRY_WAIT
            } else if slot.answer(cx.now).is_none() {
                BUCKET_PROBE_PERIOD
            } else if slot.is_store {
                BUCKET_PROBE_PERIOD + attention[nth].anchor_delay()
            } else {
                // Nothing probes the third anchor, and a plan may reach no other.
                BUCKET_PROBE_PERIOD + attention[0].probe_delay()
            };
            let last = slot
                .answer
                .as_ref()
                .map(|it| it.1)
                .filter(|&at| at >= self.written_at);
            if slot.asked_at.is_some() || last.is_some_and(|at| !cx.due(at + period)) {
                continue;
            }
            slot.asked_at = Some(cx.now);
            let bucket = slot.bucket.clone();
            let missed = slot.missed.take().map(|it| (it, draw(cx, nth)));
            run(cx, "read anchor", move || {
                let answer = Reading::read(bucket, founding.ledger).and_then(|mut it| {
                    if let Some((missed, nonce)) = missed {
                        // The next review asks again if this fails.
                        it.catch_up(missed, nonce).ok();
                    }
                    let moves = if counts_moves { it.level_5_moves()? } else { 0 };
                    Ok(Answer(it, moves))
                });
                Outcome::Read(nth, Box::new(answer))
            });
        }
    }

    /// Handles the result of a job.
    pub fn on_finished(&mut self, cx: &Context, outcome: Outcome) {
        self.upkeep.review_at = cx.now;
        match outcome {
            Outcome::Read(nth, answer) => {
                let slot = &mut self.slots[nth];
                slot.answer = slot.asked_at.take().map(|at| (*answer, at));
                self.review_readings(cx);
            }
            Outcome::Written(start, result) => {
                self.is_writing = false;
                self.written_at = cx.now;
                if result.is_ok() {
                    self.recorded_start = start;
                    self.dropped.clear();
                }
                self.failure = result.err().flatten();
            }
        }
    }

    /// Looks for a successor, and for the stores that may take uploads.
    fn review_readings(&mut self, cx: &Context) {
        let register = self.register(cx);
        let own = cx.founding.map_or(0, |it| it.incarnation);
        let later = register
            .records()
            .find(|it| generation(it.incarnation) > generation(own));
        // A rival's record may be left from a plan that lost, so it counts only if it is in force.
        let in_force = register.latest().filter(|_| register.has_majority());
        let rival = in_force.filter(|it| {
            it.incarnation != own
                && generation(it.incarnation) == generation(own)
                && it.start.is_some()
        });
        self.successor = self.successor.or(later.or(rival).map(|it| it.incarnation));
        let settled = register
            .latest()
            .filter(|it| it.incarnation == own && !register.is_changing());
        for slot in &mut self.slots {
            let mut anchors = settled.iter().flat_map(|it| &it.anchors);
            slot.is_named |= anchors.any(|it| it.is_at(slot.bucket.name()));
        }
    }

    /// The register, as the buckets last answered.
    pub fn register(&self, cx: &Context) -> Register {
        let answers = self.slots(cx).iter().filter_map(|it| it.answer(cx.now));
        Register::new(cx.store.ledger(), answers.map(|it| it.0.clone()).collect())
            .for_incarnation(cx.founding.map_or(0, |it| it.incarnation))
    }

    /// What the anchors have answered. `stores` is what the log records, if it has been applied.
    pub fn facts(&self, cx: &Context, stores: Option<&StoreSet>, is_serving: bool) -> AnchorFacts {
        let slots = self.slots(cx);
        let failure = |slot: &Slot| {
            let outage = slot.answer.as_ref()?.0.as_ref().err()?;
            Some((slot.url().to_owned(), outage.clone()))
        };
        let own_stores = slots.iter().filter(|it| it.is_store);
        let unread = own_stores.clone().filter(|it| it.answer(cx.now).is_none());
        let answers = slots.iter().filter_map(|it| it.answer(cx.now));
        let required = Vec::from_iter(stores.iter().flat_map(|it| it.required()));
        let mut facts = AnchorFacts {
            incarnation: cx.founding.map_or(0, |it| it.incarnation),
            register: self.register(cx),
            set: self.register(cx).anchors(),
            stores: own_stores.map(|it| it.url().to_owned()).collect(),
            unread: unread.map(|it| it.url().to_owned()).collect(),
            outages: slots.iter().filter_map(failure).collect(),
            level_5_moves: answers.map(|it| it.1).max().unwrap_or(0),
            may_drop_any: is_serving || stores.is_some() && required.is_empty(),
            sole_store: (required.len() == 1).then(|| required[0].name),
            lost: Vec::new(),
            recorded_start: self.recorded_start,
            write_failure: self.failure.clone(),
        };
        // `archive drop` is the operator's word too, for a store that no longer answers.
        let is_given_up =
            |state| state == StoreState::Dropped || is_serving && state != StoreState::InUse;
        let records = stores.iter().flat_map(|it| it.records());
        let given_up = records.filter(|it| is_given_up(it.state)).map(|it| it.name);
        let dropped = self.dropped.iter();
        let dropped = dropped.filter(|it| cx.now < it.lapses_at && it.is_serving == is_serving);
        let dropped = dropped.map(|it| it.name);
        for (name, is_sure) in
            (dropped.map(|it| (it, !is_serving))).chain(given_up.map(|it| (it, false)))
        {
            if is_sure || facts.is_missing(name.as_str()) {
                facts.declare_lost(name.as_str());
            }
        }
        facts
    }

    /// Takes the operator's word that the anchor with this URL or name is lost.
    pub fn drop_anchor(&mut self, cx: &Context, url: &str, is_serving: bool) {
        let name = StoreName::of(url);
        self.dropped
            .retain(|it| it.name != name && cx.now < it.lapses_at);
        self.dropped.push(Dropped {
            name,
            lapses_at: cx.now + ANCHOR_DROP_LIFE,
            is_serving,
        });
        self.upkeep.review_at = cx.now;
    }

    /// Writes the record of a cold start, unless a write is under way or has just failed, or too few machines are known.
    pub fn record_start(
        &mut self,
        cx: &mut Context,
        start: u64,
        facts: AnchorFacts,
        hosts: &Hosts,
        time: Timestamp,
    ) {
        if !hosts.has_majority {
            return;
        }
        let mut record = facts.next_record(time);
        record.start = Some(start);
        record.unsettled.clear();
        // Only a cluster that is serving may put a member on another machine.
        let is_new = |it: &&(MemberId, u64)| record.machines.iter().all(|known| known.0 != it.0);
        let new = Vec::from_iter(hosts.machines.iter().filter(is_new).copied());
        record.machines.extend(new);
        record.machines.sort();
        hosts.record_addresses(&mut record);
        // If a plan has given up every store and left the third anchor, the new stores join it.
        let has_no_store = record.anchors.iter().all(|it| !it.is_store);
        let founders = self.slots.iter().filter(|it| {
            let is_wanted = match record.anchors.is_empty() {
                true => !facts.is_lost(it.url()),
                false => has_no_store && it.is_store,
            };
            is_wanted && it.answer(cx.now).is_some()
        });
        let added = founders
            .map(|it| (it.url().to_owned(), it.is_store))
            .collect();
        // A write waits for every anchor that it tries. Both stores have just taken the comparison's
        // put, but the third may hang on one. So it gets the record later, unless a store fails.
        let mut register = facts.register;
        if let Some(third) = self.slots.iter().find(|it| !it.is_store) {
            let mut stores_only = register.clone();
            stores_only.exclude(third.url());
            if stores_only.has_majority()
                && !register.anchors().is_empty()
                && self.failure.is_none()
            {
                register = stores_only;
            }
        }
        self.write(
            cx,
            Some(start),
            Change {
                register,
                record,
                added,
            },
        );
    }

    fn write(&mut self, cx: &mut Context, start: Option<u64>, change: Change) {
        let is_current = |slot: &Slot| match &slot.answer {
            Some((Ok(_), at)) if !slot.hangs(cx.now) => *at >= self.written_at,
            Some(_) => true,
            None => slot.hangs(cx.now),
        };
        let are_current = self.slots.iter().all(is_current);
        let must_pause = self.failure.is_some() && !cx.due(self.written_at + MAX_BUCKET_RETRY_WAIT);
        if self.is_writing || !are_current || must_pause {
            return;
        }
        self.is_writing = true;
        let nonce = draw(cx, self.slots.len());
        run(cx, "write anchors", move || {
            Outcome::Written(start, change.run(nonce))
        });
    }
}

fn run(cx: &mut Context, name: &'static str, work: impl FnOnce() -> Outcome + Send + 'static) {
    cx.run(Lane::Archive, name, move |_| {
        Finished::Archive(Payload::new(ArchiveJob(JobResult::Anchors(work()))))
    });
}
