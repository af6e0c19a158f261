//! Runs look-ups in the state machine: clients' reads, the original answers to retried writes, and
//! the payments that returns quote.
//! A look-up that meets a damaged block waits for the repair, and then runs again.
//!
//! Look-ups start in one of four queues, each [fair](super::fair_queue) between banks. *Point* reads
//! ask for a few accounts or a write's first answer, and are never throttled. Reads of a few
//! *entries*, such as status checks, may each need the disk. *Scans* are statements, pages of the log
//! and large look-ups. Disk reads compete with the log's flushes, so the [budget](crate::budget)
//! limits how many jobs of those two kinds run at once. The first outcomes of a write's few *repeats*
//! delay the payments beside them, so they wait neither for the budget nor behind status checks.
//!
//! A look-up that needs pruned history moves to another queue, and runs again through the archive.
//! These *old* reads have their own jobs, lane and cache, so a slow archive delays nothing else.
//! They write nothing to the disk. They [take turns](super::old_reads), and stop when their callers
//! leave. Late retries have a queue and jobs of their own, and so do searches of a range of time. A
//! search runs in steps, and [its progress](super::searches) outlasts its call. So does that of a
//! statement, or of a look-up of holds or transfers.
//!
//! Receipts and consistency proofs count as scans. One that needs a tree that a majority has not
//! signed yet waits for the next signed tree, and then runs again.

mod lookup;

use std::collections::VecDeque;

use mendlog_base::{Hash, Instant, Position};
use mendlog_ledger::Caller;
use mendlog_replica_api::config::{
    MAX_POINT_READ_ITEMS, MAX_POINT_READ_JOBS, MAX_REPEAT_JOBS, MAX_SEARCH_JOBS,
    MAX_SMALL_OLD_READ_ITEMS, SCAN_JOB_ITEMS,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Generation, Payload};
use mendlog_replication::repair::{Repairer, StepId};
use mendlog_state::{Answer, Found, NoProof, Query, RetryLookup, SearchStep, Stage, StateMachine};
use mendlog_store::{Address, BlockRef, Damage, Flaw, Interrupt, Store};

use super::fair_queue::{FairQueue, SMALL_ITEMS, Size, Tenant};
use super::old_reads::{OldReadJob, OldReadQueue};
use super::page_limits::PageLimits;
use super::searches::SavedSearches;
use super::{Answers, Frontend, Lookup};
use crate::apply::CheckpointSet;
use crate::{Lane, Overload, QueueStatus, Rejection, Unavailability};

/// The rejection for a look-up of pruned history that the archive cannot serve. If the look-up was
/// for a retried write, this rejection means only that the original answer is unavailable. The
/// write is not run again.
pub(crate) const NO_ARCHIVE: Rejection = Rejection::Unavailable(Unavailability::Archive);

/// How many entries one job reads, one after another. They are all answered when it ends.
const ENTRY_JOB_ITEMS: usize = 8;
/// A bank with this many calls in one queue is refused at once while that queue is slow.
const FLOOD_CALLS: usize = 256;

/// The resources that look-ups may use at present.
pub(crate) struct Capacity {
    /// How many scan jobs the background budget allows at once.
    pub scan_jobs: usize,
    /// The same for jobs that read a few entries.
    pub look_up_jobs: usize,
    /// Whether the disk has the bandwidth to fetch the neighbors of the blocks that scans read.
    pub may_read_ahead: bool,
    /// A store that reads through to the archive. `None` if there is no archive, or none of its
    /// buckets is answering.
    pub archive: Option<Store>,
    /// Set if no look-up may start, because the state may not be shown yet (rule 17). It is the answer
    /// to those that have waited too long.
    pub hold: Option<Rejection>,
}

/// Which queue a read of the local disk waits in.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Point,
    Repeats,
    Entries,
    Scan,
}

impl Kind {
    /// The queue that a query starts in. Even a short statement counts as a scan, since each of its
    /// lines may need a disk read that cannot start until the previous read has finished.
    fn of(query: &Query) -> Self {
        match query {
            Query::Statement { .. }
            | Query::StatementDuring { .. }
            | Query::PositionAt(_)
            | Query::IncomingHolds { .. }
            | Query::Returns { .. }
            | Query::FeedRange { .. }
            | Query::Receipt { .. }
            | Query::Consistency { .. } => Self::Scan,
            _ if query.items() > MAX_POINT_READ_ITEMS => Self::Scan,
            Query::FirstOutcomes(it) if matches!(it.stage, Stage::Logged(..)) => Self::Repeats,
            Query::Transfers(_)
            | Query::TransfersFrom(..)
            | Query::TransfersOrKept { .. }
            | Query::TransfersDuring { .. }
            | Query::FirstOutcomes(_)
            | Query::Holds(_)
            | Query::Returnable(_) => Self::Entries,
            _ => Self::Point,
        }
    }

    fn overload(self) -> Rejection {
        Rejection::Overloaded(match self {
            Self::Point | Self::Repeats | Self::Entries => Overload::PointReads,
            Self::Scan => Overload::Scans,
        })
    }
}

/// The results of one job of look-ups.
pub(crate) struct LookupResult {
    job: JobKind,
    began: StepId,
    results: Vec<(Waiting, Result<Finding, Damage>)>,
}

enum JobKind {
    Local(Kind, Size),
    /// A read of pruned history. If it can be resumed, this has the step that it made.
    Old(Option<(Caller, Hash, SearchStep)>),
}

enum Finding {
    Answer(Answer),
    Retry(RetryLookup),
    /// A write that has not run is invalid or fenced, given the log's history.
    Invalid(Rejection),
    /// A read of pruned history was interrupted, or has more steps to do.
    Unfinished,
}

struct Waiting {
    lookup: Lookup,
    /// The look-up's deadline. By this time the frontend will have rejected the call, so the
    /// look-up can be dropped.
    until: Instant,
    /// Whether the look-up has been found to need pruned history.
    is_old: bool,
    /// If the look-up needs pruned history and can be resumed, its caller and its key.
    search: Option<(Caller, Hash)>,
}

/// The look-ups that are queued, running, or waiting for a repair or for signatures.
#[derive(Default)]
pub(crate) struct QueryScheduler {
    points: Queue,
    repeats: Queue,
    entries: Queue,
    scans: Queue,
    old: OldReadQueue<Waiting>,
    late_retries: OldReadQueue<Waiting>,
    search_steps: OldReadQueue<Waiting>,
    searches: SavedSearches,
    page_limits: PageLimits,
    blocked: Vec<(BlockRef, Waiting)>,
    /// The look-ups that wait for a majority to sign a newer receipt tree, oldest first.
    unsigned: VecDeque<Waiting>,
    /// The position of the last entry in the newest signed receipt tree, as of the last poll.
    signed: Position,
}

#[derive(Default)]
struct Queue {
    waiting: FairQueue<Waiting>,
    /// How many jobs of small reads are running.
    small_jobs: usize,
    /// How many jobs of large reads are running.
    large_jobs: usize,
}

impl QueryScheduler {
    /// Queues a look-up, with a deadline of one call timeout from now.
    pub fn submit(&mut self, cx: &Context, mut lookup: Lookup) {
        if let Lookup::Query(_, feed, Query::Log { after, limit }) = &mut lookup {
            *limit = self.page_limits.limit(*feed, *after, *limit);
        }
        self.enqueue(
            cx.now,
            Waiting {
                lookup,
                until: cx.now + cx.tuning.call_timeout,
                is_old: false,
                search: None,
            },
        );
    }

    /// The refusal for a new read, if its caller already has a long and slow backlog of its kind.
    /// Refusing it on arrival spares it a read index, and a wait that would end in the same refusal.
    pub fn refusal(&mut self, cx: &Context, caller: Caller, query: &Query) -> Option<Rejection> {
        let kind = Kind::of(query);
        let (calls, since) = self
            .queue(kind)
            .waiting
            .small_backlog(Tenant::of_reader(caller))?;
        let is_flood = calls >= FLOOD_CALLS && cx.now - since >= cx.tuning.max_queue_delay / 4;
        is_flood.then(|| kind.overload())
    }

    /// The depth and recent delay of the queues of point reads, of scans and of old reads, for
    /// metrics.
    pub fn queue_status(&self, now: Instant) -> [QueueStatus; 3] {
        let mut old = QueueStatus::default();
        for queue in [&self.old, &self.late_retries, &self.search_steps] {
            let status = queue.waiting.status(now);
            old.items += status.items;
            old.delay = old.delay.max(status.delay);
        }
        let mut points = QueueStatus::default();
        for queue in [&self.points, &self.repeats, &self.entries] {
            let status = queue.waiting.status(now);
            points.items += status.items;
            points.delay = points.delay.max(status.delay);
        }
        [points, self.scans.waiting.status(now), old]
    }

    /// How many jobs of scans are running, and how many that read a few entries.
    pub fn running_scans(&self) -> (usize, usize) {
        (
            self.scans.small_jobs + self.scans.large_jobs,
            self.entries.small_jobs,
        )
    }

    /// Rejects every waiting look-up, because the state machine is being reloaded from a
    /// checkpoint. Until its replay catches up, it would give stale answers.
    pub fn abandon(&mut self, cx: &mut Context, frontend: &mut Frontend) {
        self.searches = SavedSearches::default();
        let old = [
            &mut self.old,
            &mut self.late_retries,
            &mut self.search_steps,
        ]
        .map(|queue| {
            queue.interrupt_all();
            queue.waiting.drain(cx.now)
        });
        let blocked = self.blocked.drain(..).map(|(_, waiting)| waiting);
        let blocked = blocked.chain(self.unsigned.drain(..));
        let queued = self
            .points
            .waiting
            .drain(cx.now)
            .chain(self.repeats.waiting.drain(cx.now))
            .chain(self.entries.waiting.drain(cx.now))
            .chain(self.scans.waiting.drain(cx.now));
        for waiting in blocked.chain(queued).chain(old.into_iter().flatten()) {
            waiting.lookup.refuse(
                cx,
                Rejection::Unavailable(Unavailability::Reloading),
                frontend,
            );
        }
    }

    /// Requeues the look-ups whose repairs or signatures have arrived, rejects those that are
    /// overdue or cannot succeed, and starts as many jobs as the limits allow.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        generation: Generation,
        repairer: &Repairer,
        frontend: &mut Frontend,
        capacity: Capacity,
    ) {
        let is_lost = |block: &BlockRef| {
            matches!(block.address, Address::Log(_)) && repairer.is_lost_everywhere(block)
        };
        let now = cx.now;
        let over = |(block, waiting): &mut (BlockRef, Waiting)| {
            !repairer.wants(block) || is_lost(block) || now >= waiting.until
        };
        for (block, waiting) in self.blocked.extract_if(.., over).collect::<Vec<_>>() {
            if is_lost(&block) {
                waiting.lookup.refuse(cx, Rejection::DataLoss, frontend);
            } else if now < waiting.until {
                self.enqueue(now, waiting);
            }
        }
        self.release_unsigned(now, state_machine.signed_position());
        self.poll_old(cx, state_machine, generation, frontend, capacity.archive);
        for (kind, jobs) in [
            (Kind::Point, MAX_POINT_READ_JOBS),
            (Kind::Repeats, MAX_REPEAT_JOBS),
            (Kind::Entries, capacity.look_up_jobs),
            (Kind::Scan, capacity.scan_jobs),
        ] {
            let queue = self.queue(kind);
            for waiting in queue.waiting.shed(now, cx.tuning.max_queue_delay) {
                waiting
                    .lookup
                    .refuse(cx, capacity.hold.unwrap_or(kind.overload()), frontend);
            }
            while capacity.hold.is_none()
                && let Some((size, mut lookups)) = queue.next_job(now, jobs, kind)
            {
                let cancelled: Vec<_> = lookups
                    .extract_if(.., |it| it.lookup.is_cancelled(frontend))
                    .collect();
                for waiting in cancelled {
                    waiting.lookup.refuse(
                        cx,
                        Rejection::Unavailable(Unavailability::Disconnected),
                        frontend,
                    );
                }
                if lookups.is_empty() {
                    continue;
                }
                *queue.jobs(size) += 1;
                let state_machine = match kind {
                    Kind::Scan if capacity.may_read_ahead => {
                        state_machine.reading_through(cx.store.for_scans())
                    }
                    _ => state_machine.clone(),
                };
                let began = StepId::next(cx);
                cx.run(Lane::Read, "look up", move |_| {
                    let run = |waiting: Waiting| {
                        let result = waiting.lookup.run(&state_machine);
                        (waiting, result)
                    };
                    let results = lookups.into_iter().map(run).collect();
                    Finished::LookupResult(
                        generation,
                        Payload::new(LookupResult {
                            job: JobKind::Local(kind, size),
                            began,
                            results,
                        }),
                    )
                });
            }
            cx.wake_by(queue.waiting.shed_at(cx.tuning.max_queue_delay));
        }
    }

    /// Stops the reads of pruned history that nobody waits for, and starts those whose turn it is.
    fn poll_old(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        generation: Generation,
        frontend: &mut Frontend,
        archive: Option<Store>,
    ) {
        self.searches.expire(cx.now);
        let jobs = cx.tuning.old_read_jobs;
        for (queue, jobs) in [
            (&mut self.late_retries, jobs),
            (&mut self.old, jobs),
            (&mut self.search_steps, MAX_SEARCH_JOBS),
        ] {
            queue.interrupt_abandoned(cx, |call| frontend.is_awaited(call));
            let Some(archive) = &archive else {
                for waiting in queue.waiting.drain(cx.now) {
                    waiting.lookup.refuse(cx, NO_ARCHIVE, frontend);
                }
                continue;
            };
            // The archive answers, so a read that has found no job is refused for overload.
            for waiting in queue.waiting.shed(cx.now, cx.tuning.max_queue_delay) {
                let overload = waiting.lookup.kind().overload();
                waiting.lookup.refuse(cx, overload, frontend);
            }
            while let Some(waiting) = queue.next(cx, jobs) {
                if waiting.is_abandoned(cx.now, frontend) {
                    waiting.lookup.refuse(cx, NO_ARCHIVE, frontend);
                    continue;
                }
                let job = waiting.old_job(cx);
                let began = job.id;
                let interrupt = job.interrupt.clone();
                queue.begin(cx, job);
                let state_machine =
                    state_machine.reading_through(archive.interruptible(interrupt.clone()));
                let search = waiting.search;
                let progress = search.map(|(caller, key)| self.searches.progress(caller, key));
                cx.run(Lane::OldRead, "look up in archive", move |_| {
                    let (step, result) = match (&waiting.lookup, progress) {
                        (Lookup::Query(_, caller, query), Some(progress)) => {
                            let (step, answer) =
                                state_machine.continue_search(*caller, query, &progress);
                            let finding =
                                |it: Option<_>| it.map_or(Finding::Unfinished, Finding::Answer);
                            (Some(step), answer.map(finding))
                        }
                        (lookup, _) => (None, lookup.run(&state_machine)),
                    };
                    let result = match result {
                        Err(damage)
                            if damage.flaw == Flaw::Unreachable && interrupt.is_raised() =>
                        {
                            Ok(Finding::Unfinished)
                        }
                        result => result,
                    };
                    let step = search
                        .zip(step)
                        .map(|((caller, key), step)| (caller, key, step));
                    let finished = LookupResult {
                        job: JobKind::Old(step),
                        began,
                        results: vec![(waiting, result)],
                    };
                    Finished::LookupResult(generation, Payload::new(finished))
                });
            }
            cx.wake_by(queue.waiting.shed_at(cx.tuning.max_queue_delay));
        }
    }

    /// Answers the look-ups of a finished job. `checkpoints` is `None` if the state machine has
    /// been reloaded since the job began. Returns the pruned blocks that the look-ups needed and
    /// that the archive reported missing.
    pub fn on_results(
        &mut self,
        cx: &mut Context,
        finished: LookupResult,
        checkpoints: Option<&CheckpointSet>,
        repairer: &mut Repairer,
        frontend: &mut Frontend,
    ) -> Vec<BlockRef> {
        match finished.job {
            JobKind::Local(kind, size) => *self.queue(kind).jobs(size) -= 1,
            JobKind::Old(step) => {
                self.old.end(finished.began);
                self.late_retries.end(finished.began);
                self.search_steps.end(finished.began);
                if let Some((caller, key, step)) = step.filter(|_| checkpoints.is_some()) {
                    let saved = self.searches.progress(caller, key).bytes();
                    let is_memo = step.is_memo();
                    self.searches.advance(cx.now, caller, key, step);
                    if is_memo
                        && self.searches.progress(caller, key).bytes() > saved
                        && let Lookup::Query(call, ..) = finished.results[0].0.lookup
                    {
                        frontend.note_progress(call);
                    }
                }
            }
        }
        let mut missing = Vec::new();
        let mut answers = Answers::default();
        for (waiting, result) in finished.results {
            self.time_page(cx, &waiting, result.as_ref().ok(), frontend);
            match (result, checkpoints) {
                (_, None) => waiting.lookup.conclude(
                    cx,
                    Err(Rejection::Unavailable(Unavailability::Reloading)),
                    frontend,
                    &mut answers,
                ),
                (
                    Ok(Finding::Answer(Answer {
                        found: Found::NoProof(NoProof::Unsigned(position)),
                        ..
                    })),
                    _,
                ) => self.await_signatures(cx.now, waiting, position),
                (Ok(Finding::Unfinished), _) if waiting.is_abandoned(cx.now, frontend) => waiting
                    .lookup
                    .conclude(cx, Err(NO_ARCHIVE), frontend, &mut answers),
                (Ok(Finding::Unfinished), _) => self.enqueue(cx.now, waiting),
                (Ok(finding), _) => {
                    // An answer that comes too late is lost, so keep the search for the next try.
                    if let Some((caller, key)) = waiting.search
                        && !waiting.is_abandoned(cx.now, frontend)
                    {
                        self.searches.remove(caller, key);
                    }
                    cx.counters.old_reads += u64::from(waiting.is_old);
                    waiting
                        .lookup
                        .conclude(cx, Ok(finding), frontend, &mut answers);
                }
                (Err(damage), Some(checkpoints)) if checkpoints.is_pruned(damage.block.address) => {
                    if !waiting.is_old {
                        self.enqueue(
                            cx.now,
                            Waiting {
                                is_old: true,
                                search: waiting.lookup.search(),
                                ..waiting
                            },
                        );
                        continue;
                    }
                    // Answer with data loss only if the operator has already accepted that this
                    // epoch has losses. Otherwise answer "unavailable", since one answer from a bucket
                    // does not prove that a block is lost. The archiver investigates in both cases,
                    // as the loss may be a new one.
                    let is_missing = damage.flaw != Flaw::Unreachable;
                    missing.extend(is_missing.then_some(damage.block));
                    let rejection =
                        if is_missing && checkpoints.is_loss_accepted(damage.block.address) {
                            Rejection::DataLoss
                        } else {
                            NO_ARCHIVE
                        };
                    waiting
                        .lookup
                        .conclude(cx, Err(rejection), frontend, &mut answers);
                }
                (Err(damage), Some(checkpoints)) => {
                    // Report the damage unless the block was repaired after this job began, in
                    // which case the job read it before the repair.
                    if !repairer.has_repaired_since(damage.block, finished.began) {
                        checkpoints.report(cx, repairer, damage);
                    }
                    self.blocked.push((damage.block, waiting));
                }
            }
        }
        answers.send(cx);
        missing
    }

    /// If a job has read a page of a feed, or has tried to, adjusts the size of that feed's pages.
    fn time_page(
        &mut self,
        cx: &Context,
        waiting: &Waiting,
        finding: Option<&Finding>,
        frontend: &Frontend,
    ) {
        let Lookup::Query(_, feed, Query::Log { after, limit }) = waiting.lookup else {
            return;
        };
        let timeout = cx.tuning.call_timeout;
        let took = cx.now + timeout - waiting.until;
        // A page of no entries is the server's check of this replica's health.
        if limit > 0 && took >= timeout / 2 && waiting.is_abandoned(cx.now, frontend) {
            self.page_limits.on_late(feed, after, limit);
        } else if took < timeout / 3
            && let Some(Finding::Answer(answer)) = finding
            && let Found::Log { entries, through } = &answer.found
        {
            // A quiet bank's page ends at its limit on segments, and may have no entries.
            let was_cut_short = feed != Caller::Operator && *through < answer.position;
            let size = if was_cut_short { limit } else { entries.len() };
            self.page_limits.on_quick(feed, size);
        }
    }

    /// Holds a look-up until a majority has signed a tree that covers `position`.
    fn await_signatures(&mut self, now: Instant, mut waiting: Waiting, position: Position) {
        if let Lookup::Query(_, _, Query::Consistency { through, .. }) = &mut waiting.lookup {
            *through = Some(position);
        }
        // The signatures may have arrived while the look-up's job was running.
        if position <= self.signed {
            self.enqueue(now, waiting);
        } else {
            self.unsigned.push_back(waiting);
        }
    }

    /// If a newer tree has been signed, puts the look-ups that were waiting for signatures back in
    /// their queue. Also drops the waiting look-ups whose deadlines have passed, since the frontend
    /// has already rejected those calls.
    fn release_unsigned(&mut self, now: Instant, signed: Position) {
        while self.unsigned.pop_front_if(|it| now >= it.until).is_some() {}
        if std::mem::replace(&mut self.signed, signed) != signed {
            for waiting in std::mem::take(&mut self.unsigned) {
                self.enqueue(now, waiting);
            }
        }
    }

    fn enqueue(&mut self, now: Instant, waiting: Waiting) {
        let lookup = &waiting.lookup;
        let tenant = lookup.tenant();
        let items = lookup.items();
        let turn = waiting.old_read_charge();
        let (queue, items) = match (waiting.is_old, lookup) {
            (false, _) => (&mut self.queue(lookup.kind()).waiting, items),
            _ if waiting.is_search() => (&mut self.search_steps.waiting, turn),
            (true, _) if lookup.call().is_some() => (&mut self.old.waiting, turn),
            (true, _) => (&mut self.late_retries.waiting, turn),
        };
        queue.push(now, tenant, items, waiting);
    }

    fn queue(&mut self, kind: Kind) -> &mut Queue {
        match kind {
            Kind::Point => &mut self.points,
            Kind::Repeats => &mut self.repeats,
            Kind::Entries => &mut self.entries,
            Kind::Scan => &mut self.scans,
        }
    }
}

impl Waiting {
    /// Whether the look-up is a search of a range of time.
    fn is_search(&self) -> bool {
        matches!(&self.lookup, Lookup::Query(_, _, query) if query.is_search())
    }

    /// Whether the caller has left, or the deadline has passed.
    fn is_abandoned(&self, now: Instant, frontend: &Frontend) -> bool {
        now >= self.until || self.lookup.is_cancelled(frontend)
    }

    /// How many items the look-up counts as in a queue of old reads. A long one is charged for one
    /// turn at a time however large it is, and counts as [`Size::Large`].
    fn old_read_charge(&self) -> usize {
        match self.lookup.items() {
            items if items <= MAX_SMALL_OLD_READ_ITEMS && !self.is_search() => items,
            _ => SMALL_ITEMS + 1,
        }
    }

    /// Describes a job that starts now, and runs this look-up through the archive.
    fn old_job(&self, cx: &mut Context) -> OldReadJob {
        // A memo is saved only when its job ends, and the call must know by its deadline whether it has grown.
        let until = match self.search {
            Some(_) if !self.is_search() => self.until.min(cx.now + cx.tuning.call_timeout / 2),
            _ => self.until,
        };
        OldReadJob {
            id: StepId::next(cx),
            tenant: self.lookup.tenant(),
            call: self.lookup.call(),
            began: cx.now,
            until,
            is_search: self.is_search(),
            size: Size::of(self.old_read_charge()),
            interrupt: Interrupt::default(),
        }
    }
}

impl Queue {
    fn jobs(&mut self, size: Size) -> &mut usize {
        match size {
            Size::Small => &mut self.small_jobs,
            Size::Large => &mut self.large_jobs,
        }
    }

    /// Takes the reads for another job, if fewer than `limit` jobs are running. If the next read is
    /// small, jobs of large reads are not counted. Large reads can run for seconds, and small reads
    /// must not wait for them.
    fn next_job(&mut self, now: Instant, limit: usize, kind: Kind) -> Option<(Size, Vec<Waiting>)> {
        let size = Size::of(self.waiting.peek()?.lookup.items());
        let running = self.small_jobs
            + if size == Size::Large {
                self.large_jobs
            } else {
                0
            };
        if running >= limit {
            return None;
        }
        // Waking a thread costs more than a small read, so only scans are spread over all free jobs.
        let wanted = match kind {
            Kind::Point => MAX_POINT_READ_ITEMS,
            Kind::Repeats | Kind::Entries => ENTRY_JOB_ITEMS,
            Kind::Scan => self
                .waiting
                .items()
                .div_ceil(limit - running)
                .clamp(1, SCAN_JOB_ITEMS),
        };
        let mut lookups = Vec::new();
        let mut items = 0;
        while items < wanted
            && let Some(waiting) = self
                .waiting
                .pop_if(now, |next| Size::of(next.lookup.items()) == size)
        {
            items += waiting.lookup.items();
            lookups.push(waiting);
        }
        Some((size, lookups))
    }
}
