//! The pipeline that applies the log to the state machine, in three steps.
//!
//! 1. *Load* a batch, from memory or from the disk.
//! 2. *Resolve* it, which means looking its IDs up in the index. That may read the disk, so it runs
//!    in parallel, and starts while the batch is still being replicated.
//! 3. *Apply* it, once it is committed. Only this step is serial, and it works entirely in memory.
//!
//! Under load, further apply jobs are queued behind the running one. Otherwise the applying thread
//! would be idle whenever the replica's own thread was too busy to give it the next job.
//!
//! While the cluster serves without this replica, its catch-up is background work: resolving is paced
//! by the [budget](crate::budget), and runs in the background lane. Applying keeps its own thread, since
//! a serial step that waited for cores could not outrun the log.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use mendlog_base::{Hash, Head, Position};
use mendlog_replica_api::config::{
    APPLY_JOB_BLOCKS, APPLY_JOIN_BLOCKS, MAX_BLOCKS_PAST_STALL, MAX_INLINE_JOB_BLOCKS,
    MAX_RESOLVE_AHEAD_BLOCKS, MAX_RESOLVE_JOBS, MAX_UNFLUSHED_SEGMENTS, RESOLVE_JOB_BLOCKS,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Generation};
use mendlog_replication::log::Log;
use mendlog_replication::repair::Repairer;
use mendlog_state::{Published, RequestResult, Resolved, StateMachine, Writer};
use mendlog_store::{Address, BLOCK_SIZE, Batch, BlockRef, Damage, MAX_BATCH_BLOCKS};

use super::{CheckpointSet, StateMachineFinished};
use crate::budget::RateLimit;
use crate::{Effect, Job, Lane};

/// While callers wait, an apply job ends once it has this many blocks, which take about 2 ms. A job's
/// answers leave together, so a longer one would hold back the first answers after every stall.
const ANSWERING_JOB_BLOCKS: usize = 40;

/// The batches on their way from the log to the state machine.
pub(super) struct ApplyPipeline {
    state_machine: StateMachine,
    writer: Arc<Writer>,
    generation: Generation,
    applied: Head,
    /// The batches after `applied`, in order.
    slots: VecDeque<Slot>,
    loading: bool,
    resolving: usize,
    /// The apply jobs whose results have not been taken yet, oldest first.
    applying: VecDeque<ApplyJob>,
    /// The summary of the ledger at `applied`, until the applier takes it.
    published: Option<Arc<Published>>,
    /// A damaged block that must be repaired before the pipeline can continue.
    blocked: Option<BlockRef>,
    /// Whether the disk has no room for tables.
    is_disk_full: bool,
    /// The block at which applying met a backlog of unwritten tables, while that lasts.
    stalled_at: Option<u64>,
    /// The lane in which batches are loaded and resolved.
    lane: Lane,
}

/// How urgently the log's batches must be applied to the state machine.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// Callers are waiting for the results.
    Answers,
    /// No caller is waiting, as on a backup. Acking a batch is then more urgent than applying it,
    /// so a batch's IDs are not looked up until the batch is flushed or committed. `durable` is the
    /// end of the flushed log.
    ToKeepUp { durable: Head },
}

struct ApplyJob {
    /// The log blocks of its batches.
    blocks: Range<u64>,
    /// What it did. The result waits here if it arrives before that of the earlier job.
    result: Option<ApplyResult>,
}

impl ApplyJob {
    fn size(&self) -> usize {
        (self.blocks.end - self.blocks.start) as usize
    }
}

struct ApplyResult {
    batches: Vec<Applied>,
    published: Arc<Published>,
}

struct Slot {
    batch: Batch,
    state: State,
}

impl Slot {
    /// Whether this batch may be added to a job that already has `taken` blocks, without exceeding
    /// `limit` blocks. An empty job takes a batch of any size.
    fn fits(&self, taken: usize, limit: usize) -> bool {
        taken == 0 || taken + self.batch.blocks().len() <= limit
    }
}

enum State {
    Waiting,
    Resolving,
    Resolved(Arc<Resolved>),
}

/// The log's head after an applied batch, and the results of the batch's requests, unless no caller
/// was waiting.
pub(crate) type Applied = (Head, Option<Vec<RequestResult>>);

/// What a job did, and the damage that stopped it, if any.
pub(crate) struct Progress(Step, Option<Damage>);

impl Progress {
    /// Whether the job applied batches, as opposed to loading or resolving them.
    pub fn has_applied(&self) -> bool {
        matches!(self.0, Step::Applied(..))
    }
}

enum Step {
    Loaded(Vec<Batch>),
    /// For each batch: the index of its first block, its hash, and the resolved batch. The resolved
    /// batch is `None` if a damaged block stopped the look-ups.
    Resolved(Vec<(u64, Hash, Option<Resolved>)>),
    /// The index of the job's first block, and its result.
    Applied(u64, ApplyResult),
}

impl ApplyPipeline {
    /// A pipeline for a state machine that has applied the log up to `applied`.
    pub fn new(
        state_machine: StateMachine,
        writer: Writer,
        generation: Generation,
        applied: Head,
    ) -> Self {
        Self {
            state_machine,
            writer: Arc::new(writer),
            generation,
            applied,
            slots: VecDeque::new(),
            loading: false,
            resolving: 0,
            applying: VecDeque::new(),
            published: None,
            blocked: None,
            is_disk_full: false,
            stalled_at: None,
            lane: Lane::Resolve,
        }
    }

    /// Notes whether the disk has no room for tables.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.is_disk_full = is_full;
    }

    /// How much of the log has been applied.
    pub fn applied(&self) -> Head {
        self.applied
    }

    /// Takes the summary of the ledger at [`Self::applied`], if that has changed.
    pub fn take_published(&mut self) -> Option<Arc<Published>> {
        self.published.take()
    }

    /// The position of an entry of a kind that this version does not know, if the next batch to
    /// apply is committed and contains one.
    pub fn unknown_entry(&self, commit: Head) -> Option<Position> {
        match self
            .slots
            .front()
            .filter(|slot| slot.batch.head().blocks <= commit.blocks)?
            .state
        {
            State::Resolved(ref resolved) => resolved.unknown_entry(),
            State::Waiting | State::Resolving => None,
        }
    }

    /// Forgets batches beyond the commit point, which a new view may replace.
    pub fn drop_uncommitted(&mut self, commit: Head) {
        self.slots.truncate(
            self.slots
                .partition_point(|slot| slot.batch.head().blocks <= commit.blocks),
        );
    }

    /// Starts the jobs to apply, load and resolve batches, as far as each step has work. Loading
    /// and resolving pause while a damaged block is being repaired.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        log: &Log,
        repairer: &Repairer,
        need: Need,
        pace: &mut RateLimit,
    ) {
        self.lane = if pace.is_limited() {
            Lane::Background
        } else {
            Lane::Resolve
        };
        self.blocked
            .take_if(|block| !repairer.blocks_reads_of(cx, block));
        let earlier_jobs = self.applying.len();
        while self.apply(cx, log.commit(), matches!(need, Need::Answers)) {}
        let mut queued = self.applying.iter().skip(earlier_jobs.max(1));
        if queued.any(|job| job.size() >= ANSWERING_JOB_BLOCKS) {
            self.claim_early(cx);
        }
        if self.blocked.is_none() {
            self.feed(cx, log, need);
        }
        // Damage further on in the log must not hold up the batches that were loaded before it.
        let fed = self.fed().blocks;
        let is_further_on =
            |it: BlockRef| matches!(it.address, Address::Log(index) if index >= fed);
        if self.blocked.is_none_or(is_further_on) {
            self.resolve(cx, pace);
        }
    }

    /// Handles the result of a job. Returns the batches that it applied, if any.
    pub fn on_progress(
        &mut self,
        cx: &mut Context,
        progress: Progress,
        checkpoints: &CheckpointSet,
        repairer: &mut Repairer,
    ) -> Vec<Applied> {
        let Progress(step, damage) = progress;
        if let Some(damage) = damage {
            checkpoints.report(cx, repairer, damage);
            self.blocked = Some(damage.block);
        }
        match step {
            Step::Loaded(batches) => {
                self.loading = false;
                for batch in batches {
                    self.push(batch);
                }
            }
            Step::Resolved(results) => {
                self.resolving -= 1;
                for (start, hash, resolved) in results {
                    let nth = self
                        .slots
                        .partition_point(|slot| slot.batch.start() < start);
                    let slot = self
                        .slots
                        .get_mut(nth)
                        .filter(|slot| slot.batch.head().hash == hash);
                    if let Some(slot) = slot.filter(|slot| matches!(slot.state, State::Resolving)) {
                        slot.state = resolved.map_or(State::Waiting, |resolved| {
                            State::Resolved(Arc::new(resolved))
                        });
                    }
                }
            }
            Step::Applied(start, result) => {
                let reached = result.batches.last().map_or(start, |(head, _)| head.blocks);
                if damage.is_some()
                    && let Some(stopped_at) =
                        self.slots.iter_mut().find(|it| it.batch.start() == reached)
                {
                    stopped_at.state = State::Waiting;
                }
                return self.on_applied(start, result);
            }
        }
        Vec::new()
    }

    /// Handles the result of the apply job that began at block `start`. Returns the applied batches
    /// that no longer wait for an earlier job's result.
    fn on_applied(&mut self, start: u64, result: ApplyResult) -> Vec<Applied> {
        let job = self.applying.iter_mut().find(|it| it.blocks.start == start);
        job.expect("the job was started").result = Some(result);
        let mut applied = Vec::new();
        while let Some(job) = self.applying.pop_front_if(|it| it.result.is_some()) {
            if let Some(result) = job.result
                && let Some(&(head, _)) = result.batches.last()
            {
                assert_eq!(
                    job.blocks.start, self.applied.blocks,
                    "batches are applied in order"
                );
                self.slots.drain(..result.batches.len());
                self.applied = head;
                self.published = Some(result.published);
                applied.extend(result.batches);
            }
        }
        applied
    }

    /// The end of the last batch in the pipeline, or the applied head if the pipeline is empty.
    fn fed(&self) -> Head {
        self.slots
            .back()
            .map_or(self.applied, |slot| slot.batch.head())
    }

    /// Adds a batch if it directly follows the last one in the pipeline, and returns whether it
    /// did.
    fn push(&mut self, batch: Batch) -> bool {
        let follows = batch.follows(self.fed());
        if follows {
            self.slots.push_back(Slot {
                batch,
                state: State::Waiting,
            });
        }
        follows
    }

    /// Takes batches from the log's memory, or starts a job to read them from the disk.
    fn feed(&mut self, cx: &mut Context, log: &Log, need: Need) {
        let mut matched = log.matched().map_or(log.commit(), |matched| matched.head);
        if let Need::ToKeepUp { durable } = need {
            matched = matched.min(durable.max(log.commit()));
        }
        while !self.loading
            && self.fed().blocks
                < matched
                    .blocks
                    .min(self.applied.blocks + MAX_RESOLVE_AHEAD_BLOCKS)
        {
            let from = self.fed().blocks;
            match log.recent(from) {
                Some(batch) if self.push(batch.clone()) => {}
                Some(_) => return,
                None => return self.load(cx, log, from),
            }
        }
    }

    /// Starts a job to read committed batches from the disk, beginning at block `from`.
    fn load(&mut self, cx: &mut Context, log: &Log, from: u64) {
        let end = log.commit().blocks.min(from + MAX_BATCH_BLOCKS as u64);
        let names = log.tail().likely_names(from..end);
        if names.is_empty() || from + (names.len() as u64) < end {
            // The blocks cannot be verified until their hashes are known. After a restart, the log
            // check learns the hashes, and it has not reached these blocks yet.
            return;
        }
        self.loading = true;
        let generation = self.generation;
        cx.run(self.lane, "load", move |store| {
            let (batches, damage) = store.read_batches(&names);
            finished(generation, Step::Loaded(batches), damage)
        });
    }

    /// Starts jobs to look up the IDs of the waiting batches in the index.
    fn resolve(&mut self, cx: &mut Context, pace: &mut RateLimit) {
        let lane = self.lane;
        let mut waiting = self
            .slots
            .iter_mut()
            .filter(|slot| matches!(slot.state, State::Waiting))
            .peekable();
        while self.resolving < MAX_RESOLVE_JOBS && waiting.peek().is_some() && pace.allows(cx) {
            let mut batches = Vec::new();
            let mut blocks = 0;
            while let Some(slot) = waiting.next_if(|slot| slot.fits(blocks, RESOLVE_JOB_BLOCKS)) {
                slot.state = State::Resolving;
                blocks += slot.batch.blocks().len();
                batches.push(slot.batch.clone());
            }
            pace.charge(cx, (blocks * BLOCK_SIZE) as u64);
            self.resolving += 1;
            let mut job = resolve_job(
                lane,
                self.state_machine.clone(),
                self.generation,
                batches.clone(),
            );
            if blocks <= MAX_INLINE_JOB_BLOCKS {
                let state_machine = self.state_machine.clone();
                let generation = self.generation;
                job = job.with_inline(move || {
                    let resolve = |batch: Batch| {
                        Some((
                            batch.start(),
                            batch.head().hash,
                            Some(state_machine.try_resolve(batch)?),
                        ))
                    };
                    let results = batches.into_iter().map(resolve).collect::<Option<_>>()?;
                    Some(finished(generation, Step::Resolved(results), None))
                });
            }
            cx.effects.push(Effect::Run(job));
        }
    }

    /// Starts a job to claim the IDs of the batches that are queued for the applying thread.
    fn claim_early(&self, cx: &mut Context) {
        let end = self.applying.back().map_or(0, |job| job.blocks.end);
        let queued = self.slots.iter().map_while(|slot| match &slot.state {
            State::Resolved(resolved) if slot.batch.start() < end => Some(resolved.clone()),
            _ => None,
        });
        let (writer, batches) = (self.writer.clone(), Vec::from_iter(queued));
        cx.run(Lane::Resolve, "claim IDs", move |_| {
            batches.iter().for_each(|it| writer.claim_early(it));
            Finished::Nothing
        });
    }

    /// The block at which another apply job may start now, if one may.
    fn next_job_start(&self) -> Option<u64> {
        let Some(last) = self.applying.back() else {
            return Some(self.applied.blocks);
        };
        let has_room = if self.applying.len() == 1 {
            // A small job may run on this thread, where it could overlap with the next.
            last.size() > MAX_INLINE_JOB_BLOCKS
        } else {
            last.size() >= ANSWERING_JOB_BLOCKS
                && last.blocks.end - self.applied.blocks < APPLY_JOB_BLOCKS as u64
        };
        // After a job has stopped at a damaged block, those behind it do nothing.
        let has_stopped = self.applying[0].blocks.start != self.applied.blocks;
        (has_room && !has_stopped).then_some(last.blocks.end)
    }

    /// Whether applying from block `start` must wait for unwritten tables, which bounds memory. On a
    /// full disk they cannot be written, and reads would wait too, so it goes a little further.
    fn must_await_tables(&self, start: u64) -> bool {
        self.stalled_at
            .is_some_and(|stall| !self.is_disk_full || start >= stall + MAX_BLOCKS_PAST_STALL)
    }

    /// Starts a job to apply the next batches that are both resolved and committed. Returns whether
    /// it did.
    fn apply(&mut self, cx: &mut Context, commit: Head, wants_results: bool) -> bool {
        let Some(start) = self.next_job_start() else {
            return false;
        };
        let mut batches = Vec::new();
        let mut blocks = 0;
        for slot in self
            .slots
            .iter()
            .skip_while(|slot| slot.batch.start() < start)
            .take_while(|slot| slot.batch.head().blocks <= commit.blocks)
        {
            let State::Resolved(resolved) = &slot.state else {
                break;
            };
            if !slot.fits(blocks, APPLY_JOB_BLOCKS.min(blocks + APPLY_JOIN_BLOCKS))
                || wants_results && blocks >= ANSWERING_JOB_BLOCKS
            {
                break;
            }
            if resolved.unknown_entry().is_some() {
                break;
            }
            // A batch that was in the log at startup has not been admitted by this process. It may
            // raise the level beyond this process's offer if the superblock has been rolled back.
            if !cx.levels.admit(&slot.batch) {
                break;
            }
            blocks += slot.batch.blocks().len();
            batches.push(Arc::clone(resolved));
        }
        let is_small = blocks <= MAX_INLINE_JOB_BLOCKS;
        if batches.is_empty()
            || is_small && !self.applying.is_empty()
            || self
                .state_machine
                .has_tree_backlog(cx.tuning.max_lag_blocks())
        {
            return false;
        }
        let has_backlog = self.state_machine.backlog() >= MAX_UNFLUSHED_SEGMENTS;
        self.stalled_at = has_backlog.then(|| self.stalled_at.unwrap_or(start));
        if self.must_await_tables(start) {
            return false;
        }
        self.applying.push_back(ApplyJob {
            blocks: start..start + blocks as u64,
            result: None,
        });
        let mut job = apply_job(
            self.writer.clone(),
            self.generation,
            batches.clone(),
            wants_results,
        );
        if is_small {
            let writer = self.writer.clone();
            let generation = self.generation;
            job = job.with_inline(move || {
                let apply = |resolved| {
                    Some(applied(
                        resolved,
                        writer.try_apply(resolved)?,
                        wants_results,
                    ))
                };
                let done: Vec<_> = batches.iter().map(Arc::as_ref).map_while(apply).collect();
                // If any batch was applied here, return a result even though some may remain: they
                // go in the next job. Returning `None` would make the host run the whole job on
                // another thread, which would apply the same batches again.
                (!done.is_empty())
                    .then(|| finished(generation, applied_step(start, done, &writer), None))
            });
        }
        cx.effects.push(Effect::Run(job));
        true
    }
}

fn resolve_job(
    lane: Lane,
    state_machine: StateMachine,
    generation: Generation,
    batches: Vec<Batch>,
) -> Job {
    Job::new(lane, "resolve", move || {
        let mut damage = None;
        let mut results = Vec::new();
        for batch in batches {
            let start = batch.start();
            let hash = batch.head().hash;
            let resolved = state_machine.resolve(batch);
            if let Err(found) = resolved {
                damage = Some(found);
            }
            results.push((start, hash, resolved.ok()));
        }
        finished(generation, Step::Resolved(results), damage)
    })
}

fn apply_job(
    writer: Arc<Writer>,
    generation: Generation,
    batches: Vec<Arc<Resolved>>,
    wants_results: bool,
) -> Job {
    Job::new(Lane::Apply, "apply", move || {
        let mut done = Vec::new();
        let start = batches[0].batch().start();
        // The job before this one may have stopped at a damaged block.
        let mut next = batches.iter().take_while(|it| writer.is_next(it));
        let result = next.try_for_each(|resolved| {
            done.push(applied(resolved, writer.apply(resolved)?, wants_results));
            Ok(())
        });
        finished(generation, applied_step(start, done, &writer), result.err())
    })
}

fn applied_step(start: u64, batches: Vec<Applied>, writer: &Writer) -> Step {
    let published = writer.published();
    Step::Applied(start, ApplyResult { batches, published })
}

fn applied(resolved: &Resolved, results: Vec<RequestResult>, wants_results: bool) -> Applied {
    (resolved.batch().head(), wants_results.then_some(results))
}

fn finished(generation: Generation, step: Step, damage: Option<Damage>) -> Finished {
    StateMachineFinished::ApplyPipeline(Progress(step, damage)).into_finished(generation)
}
