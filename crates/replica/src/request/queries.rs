//! Runs look-ups in the state machine: clients' reads, and the original answers to retried writes.
//! A look-up that meets a damaged block waits for the repair, and then runs again.
//!
//! Look-ups start in one of two queues, each [fair](super::fair_queue) between banks. *Point* reads
//! ask for a few accounts or transfers, and are never throttled. *Scans* are statements, pages of
//! the log and large look-ups. Scans make many disk reads, which compete with the log's flushes, so
//! the [budget](crate::budget) limits how many run at once.
//!
//! A look-up that needs pruned history moves to a third queue, and runs again through the archive.
//! These *old* reads have their own jobs, lane and cache, so a slow archive delays nothing else.
//! They write nothing to the disk. One old read can search all of history and run for minutes, so a
//! bank may not occupy all the jobs for old reads.
//!
//! Receipts and consistency proofs count as scans. One that needs a tree that a majority has not
//! signed yet waits for the next signed tree, and then runs again.

use std::collections::VecDeque;

use mendlog_base::{Instant, Position};
use mendlog_state::{Answer, Found, NoProof, Query, RetryLookup, StateMachine};
use mendlog_store::{Address, BlockRef, Damage, Flaw, Store};

use super::fair_queue::{FairQueue, Size, Tenant};
use super::{Answers, Frontend, Lookup};
use crate::apply::CheckpointSet;
use crate::config::{MAX_OLD_READ_JOBS, MAX_POINT_READ_ITEMS, MAX_POINT_READ_JOBS, SCAN_JOB_ITEMS};
use crate::context::Context;
use crate::job::{Finished, Generation, Payload};
use crate::repair::{Repairer, StepId};
use crate::{Lane, Overload, QueueStatus, Rejection, Reply, Unavailability};

/// The rejection for a look-up of pruned history that the archive cannot serve. If the look-up was
/// for a retried write, this rejection means only that the original answer is unavailable. The
/// write is not run again.
const NO_ARCHIVE: Rejection = Rejection::Unavailable(Unavailability::Archive);

/// The resources that look-ups may use at present.
pub(crate) struct Capacity {
    /// How many scan jobs the background budget allows at once.
    pub scan_jobs: usize,
    /// A store that reads through to the archive. `None` if there is no archive, or none of its
    /// buckets is answering.
    pub archive: Option<Store>,
}

/// Which queue a read waits in.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Point,
    Scan,
    Old,
}

/// The results of one job of look-ups.
pub(crate) struct LookupResult {
    kind: Kind,
    size: Size,
    /// The bank that the job is for, if the job is a bank's read of pruned history. The bank is
    /// then listed in [`Queue::job_owners`].
    owner: Option<Tenant>,
    began: StepId,
    results: Vec<(Waiting, Result<Finding, Damage>)>,
}

enum Finding {
    Answer(Answer),
    Retry(RetryLookup),
}

struct Waiting {
    lookup: Lookup,
    /// The look-up's deadline. By this time the frontend will have rejected the call, so the
    /// look-up can be dropped.
    until: Instant,
    /// Whether the look-up has been found to need pruned history.
    is_old: bool,
}

/// The look-ups that are queued, running, or waiting for a repair or for signatures.
#[derive(Default)]
pub(crate) struct QueryScheduler {
    points: Queue,
    scans: Queue,
    old: Queue,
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
    /// The bank that each running job of an old read is for. The operator's jobs are not listed,
    /// and the list is empty in the other queues.
    job_owners: Vec<Tenant>,
}

impl Lookup {
    fn items(&self) -> usize {
        match self {
            Self::Query(_, _, query) => query.items(),
            Self::Retry(_, request) | Self::OverLimit(_, request, _) => request.count(),
        }
    }

    fn tenant(&self) -> Tenant {
        match self {
            Self::Query(_, caller, _) => Tenant::of_reader(*caller),
            Self::Retry(_, request) | Self::OverLimit(_, request, _) => Tenant::of(request),
        }
    }

    /// The queue that this look-up starts in. Even a short statement counts as a scan, since each
    /// of its lines may need a disk read that cannot start until the previous read has finished.
    fn kind(&self) -> Kind {
        let is_serial = matches!(
            self,
            Self::Query(
                _,
                _,
                Query::Statement { .. }
                    | Query::StatementDuring { .. }
                    | Query::PositionAt(_)
                    | Query::FeedStart { .. }
                    | Query::Receipt { .. }
                    | Query::Consistency { .. }
            )
        );
        if is_serial || self.items() > MAX_POINT_READ_ITEMS {
            Kind::Scan
        } else {
            Kind::Point
        }
    }

    fn is_cancelled(&self, frontend: &Frontend) -> bool {
        matches!(self, Self::Query(call, ..) if !frontend.is_awaited(*call))
    }

    fn run(&self, state_machine: &StateMachine) -> Result<Finding, Damage> {
        match self {
            Self::Query(_, caller, query) => {
                state_machine.query(*caller, query).map(Finding::Answer)
            }
            Self::Retry(_, request) | Self::OverLimit(_, request, _) => {
                state_machine.look_up_retry(request).map(Finding::Retry)
            }
        }
    }

    /// Answers the call that this look-up is for, given the look-up's result.
    fn conclude(
        self,
        cx: &mut Context,
        finding: Result<Finding, Rejection>,
        frontend: &mut Frontend,
        answers: &mut Answers,
    ) {
        match (self, finding) {
            (Self::Query(call, ..), Ok(Finding::Answer(answer))) => {
                frontend.answer(cx, call, Ok(Reply::Read(answer)))
            }
            (Self::OverLimit(origin, _, rejection), Ok(Finding::Retry(RetryLookup::NeverRan))) => {
                answers.add(origin, Err(rejection))
            }
            (Self::OverLimit(origin, request, _), finding) => {
                Self::Retry(origin, request).conclude(cx, finding, frontend, answers)
            }
            (Self::Query(call, ..), Err(rejection)) => frontend.answer(cx, call, Err(rejection)),
            (Self::Retry(origin, _), Ok(Finding::Retry(RetryLookup::Same(receipt)))) => {
                answers.add(origin, Ok(receipt))
            }
            (Self::Retry(origin, _), Ok(Finding::Retry(RetryLookup::OtherContents))) => {
                answers.add(origin, Err(Rejection::NumberUsed))
            }
            // This look-up was started because the request was known to have run, yet the state
            // machine does not show it. The state machine must have been reloaded from a checkpoint
            // since then, and its replay has not reached the request yet.
            (Self::Retry(origin, _), Ok(Finding::Retry(RetryLookup::NeverRan))) => answers.add(
                origin,
                Err(Rejection::Unavailable(Unavailability::Reloading)),
            ),
            (Self::Retry(origin, _), Err(rejection)) => answers.add(origin, Err(rejection)),
            _ => unreachable!("a look-up returns its own kind of result"),
        }
    }

    fn refuse(self, cx: &mut Context, rejection: Rejection, frontend: &mut Frontend) {
        let mut answers = Answers::default();
        self.conclude(cx, Err(rejection), frontend, &mut answers);
        answers.send(cx);
    }
}

impl QueryScheduler {
    /// Queues a look-up, with a deadline of one call timeout from now.
    pub fn submit(&mut self, cx: &Context, lookup: Lookup) {
        self.enqueue(
            cx.now,
            Waiting {
                lookup,
                until: cx.now + cx.tuning.call_timeout,
                is_old: false,
            },
        );
    }

    /// The depth and recent delay of the queues of point reads, of scans and of old reads, for
    /// metrics.
    pub fn queue_status(&self, now: Instant) -> [QueueStatus; 3] {
        [&self.points, &self.scans, &self.old].map(|queue| queue.waiting.status(now))
    }

    /// How many jobs of scans are running.
    pub fn running_scans(&self) -> usize {
        self.scans.small_jobs + self.scans.large_jobs
    }

    /// Rejects every waiting look-up, because the state machine is being reloaded from a
    /// checkpoint. Until its replay catches up, it would give stale answers.
    pub fn abandon(&mut self, cx: &mut Context, frontend: &mut Frontend) {
        let blocked = self.blocked.drain(..).map(|(_, waiting)| waiting);
        let blocked = blocked.chain(self.unsigned.drain(..));
        let queued = self
            .points
            .waiting
            .drain(cx.now)
            .chain(self.scans.waiting.drain(cx.now));
        for waiting in blocked.chain(queued).chain(self.old.waiting.drain(cx.now)) {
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
        if capacity.archive.is_none() {
            self.old
                .waiting
                .drain(now)
                .for_each(|waiting| waiting.lookup.refuse(cx, NO_ARCHIVE, frontend));
        }
        for (kind, jobs, job_items, too_late) in [
            (
                Kind::Point,
                MAX_POINT_READ_JOBS,
                MAX_POINT_READ_ITEMS,
                Rejection::Overloaded(Overload::PointReads),
            ),
            (
                Kind::Scan,
                capacity.scan_jobs,
                SCAN_JOB_ITEMS,
                Rejection::Overloaded(Overload::Scans),
            ),
            (Kind::Old, MAX_OLD_READ_JOBS, 1, NO_ARCHIVE),
        ] {
            let queue = self.queue(kind);
            for waiting in queue.waiting.shed(now, cx.tuning.max_queue_delay) {
                waiting.lookup.refuse(cx, too_late, frontend);
            }
            while let Some((size, mut lookups)) = queue.next_job(now, jobs, job_items) {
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
                let tenant = lookups[0].lookup.tenant();
                let owner = (kind == Kind::Old && tenant.is_bank()).then_some(tenant);
                queue.job_owners.extend(owner);
                let (state_machine, lane, name) =
                    match capacity.archive.as_ref().filter(|_| kind == Kind::Old) {
                        Some(archive) => (
                            state_machine.reading_through(archive.clone()),
                            Lane::OldRead,
                            "look up in archive",
                        ),
                        None => (state_machine.clone(), Lane::Read, "look up"),
                    };
                let began = StepId::next(cx);
                cx.run(lane, name, move |_| {
                    let run = |waiting: Waiting| {
                        let result = waiting.lookup.run(&state_machine);
                        (waiting, result)
                    };
                    let results = lookups.into_iter().map(run).collect();
                    Finished::LookupResult(
                        generation,
                        Payload::new(LookupResult {
                            kind,
                            size,
                            owner,
                            began,
                            results,
                        }),
                    )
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
        self.queue(finished.kind)
            .end_job(finished.size, finished.owner);
        let mut missing = Vec::new();
        let mut answers = Answers::default();
        for (waiting, result) in finished.results {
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
                (Ok(finding), _) => {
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
                                ..waiting
                            },
                        );
                        continue;
                    }
                    // Answer with data loss only if the operator has already accepted that this
                    // epoch has losses. Otherwise answer "unavailable" and have the archiver
                    // investigate, since one answer from a bucket does not prove that a block is
                    // lost.
                    let is_missing = damage.flaw != Flaw::Unreachable;
                    let rejection =
                        if is_missing && checkpoints.is_loss_accepted(damage.block.address) {
                            Rejection::DataLoss
                        } else {
                            missing.extend(is_missing.then_some(damage.block));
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
        let kind = if waiting.is_old {
            Kind::Old
        } else {
            lookup.kind()
        };
        self.queue(kind)
            .waiting
            .push(now, lookup.tenant(), lookup.items(), waiting);
    }

    fn queue(&mut self, kind: Kind) -> &mut Queue {
        match kind {
            Kind::Point => &mut self.points,
            Kind::Scan => &mut self.scans,
            Kind::Old => &mut self.old,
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

    /// Records that a job has finished.
    fn end_job(&mut self, size: Size, owner: Option<Tenant>) {
        *self.jobs(size) -= 1;
        if let Some(nth) = self.job_owners.iter().position(|&it| Some(it) == owner) {
            self.job_owners.swap_remove(nth);
        }
    }

    /// Takes the reads for another job, if fewer than `limit` jobs are running. If the next read is
    /// small, jobs of large reads are not counted. Large reads can run for seconds, and small reads
    /// must not wait for them.
    ///
    /// A bank that already has jobs in `job_owners` gets another only while the number of its jobs
    /// is less than the number that are still free. One bank therefore takes at most half of the
    /// jobs, and a second bank at most half of the remainder.
    fn next_job(
        &mut self,
        now: Instant,
        limit: usize,
        job_items: usize,
    ) -> Option<(Size, Vec<Waiting>)> {
        let free = limit.saturating_sub(self.small_jobs + self.large_jobs);
        let is_eligible = |tenant| {
            let owned = self.job_owners.iter().filter(|&&it| it == tenant).count();
            owned < free.max(1)
        };
        let size = Size::of(self.waiting.peek_among(is_eligible)?.lookup.items());
        let running = self.small_jobs
            + if size == Size::Large {
                self.large_jobs
            } else {
                0
            };
        if running >= limit {
            return None;
        }
        // Spread the waiting reads evenly over the jobs that can start now.
        let wanted = self
            .waiting
            .items()
            .div_ceil(limit - running)
            .clamp(1, job_items);
        let mut lookups = Vec::new();
        let mut items = 0;
        while items < wanted
            && let Some(waiting) = self.waiting.pop_among(now, is_eligible, |next| {
                Size::of(next.lookup.items()) == size
            })
        {
            items += waiting.lookup.items();
            lookups.push(waiting);
        }
        Some((size, lookups))
    }
}
