//! The pipeline that applies the log to the state machine, in three steps.
//!
//! 1. *Load* a batch, from memory or from the disk.
//! 2. *Resolve* it, which means looking its IDs up in the index. That may read the disk, so it runs
//!    in parallel, and starts while the batch is still being replicated.
//! 3. *Apply* it, once it is committed. Only this step is serial, and it works entirely in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use mendlog_base::{Hash, Head, Position};
use mendlog_state::{RequestResult, Resolved, StateMachine};
use mendlog_store::{Batch, BlockRef, Damage, MAX_BATCH_BLOCKS};

use super::{CheckpointSet, StateMachineFinished};
use crate::context::Context;
use crate::job::{Finished, Generation};
use crate::log::Log;
use crate::repair::Repairer;
use crate::{Effect, Job, Lane};

/// How many resolve jobs run at once.
const RESOLVERS: usize = 8;
/// A resolve job takes batches up to this many blocks, unless its first has more. A job's results
/// arrive together, so a single payment should not share one with a later bulk request.
const RESOLVE_BLOCKS: usize = 32;
/// An apply job takes batches up to this many blocks. Applying pauses between jobs, so a backlog is
/// cleared faster in large ones.
const APPLY_BLOCKS: usize = 384;
/// A batch of more blocks than this, such as a full request, starts a new apply job, so that it
/// does not delay the answers to earlier batches.
const APPLY_JOIN_BLOCKS: usize = 100;
/// A job of up to this many blocks (about 400 transfers) may run on the replica's own thread. A
/// larger one would delay acks for longer than it takes to wake another thread.
const INLINE_BLOCKS: usize = 8;
/// How many blocks resolving may run ahead of applying. A resolved batch takes several times its
/// size in memory.
const AHEAD_BLOCKS: u64 = 1024;
/// Applying waits while this many finished segments have yet to be flushed.
pub(super) const MOST_BACKLOG: usize = 2;

/// The batches on their way from the log to the state machine.
pub(super) struct ApplyPipeline {
    state_machine: StateMachine,
    generation: Generation,
    applied: Head,
    /// The batches after `applied`, in order.
    slots: VecDeque<Slot>,
    loading: bool,
    resolving: usize,
    applying: bool,
    /// A damaged block that must be repaired before the pipeline can continue.
    blocked: Option<BlockRef>,
}

/// How urgently batches must be applied.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// Callers are waiting for the results.
    Answers,
    /// Nobody is. A backup's ack is more urgent, so batches are not resolved until they are
    /// `durable` or committed.
    ToKeepUp { durable: Head },
}

struct Slot {
    batch: Batch,
    state: State,
}

impl Slot {
    /// Whether this batch may join a job that already has `taken` blocks.
    fn fits(&self, taken: usize, limit: usize) -> bool {
        taken == 0 || taken + self.batch.blocks().len() <= limit
    }
}

enum State {
    Waiting,
    Resolving,
    Resolved(Arc<Resolved>),
}

/// An applied batch's head, and its requests' results if they were needed.
pub(crate) type Applied = (Head, Vec<RequestResult>);

/// What a job did, and the damage that stopped it, if any.
pub(crate) struct Progress(Step, Option<Damage>);

impl Progress {
    /// Whether it was an apply job.
    pub fn has_applied(&self) -> bool {
        matches!(self.0, Step::Applied(_))
    }
}

enum Step {
    Loaded(Vec<Batch>),
    /// For each batch: its first block's index, its hash, and the result unless it met damage.
    Resolved(Vec<(u64, Hash, Option<Resolved>)>),
    Applied(Vec<Applied>),
}

impl ApplyPipeline {
    /// A pipeline for a state machine that has applied the log up to `applied`.
    pub fn new(state_machine: StateMachine, generation: Generation, applied: Head) -> Self {
        Self {
            state_machine,
            generation,
            applied,
            slots: VecDeque::new(),
            loading: false,
            resolving: 0,
            applying: false,
            blocked: None,
        }
    }

    /// How much of the log has been applied.
    pub fn applied(&self) -> Head {
        self.applied
    }

    /// The position of an entry that this version cannot apply, if its batch is committed and is
    /// next.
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

    /// Starts whichever jobs can run.
    pub fn poll(&mut self, cx: &mut Context, log: &Log, repairer: &Repairer, need: Need) {
        self.blocked
            .take_if(|block| !repairer.blocks_reads_of(cx, block));
        self.apply(cx, log.commit(), matches!(need, Need::Answers));
        if self.blocked.is_none() {
            self.feed(cx, log, need);
            self.resolve(cx);
        }
    }

    /// Takes the result of a job. Returns the batches that it applied, if any.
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
                batches.into_iter().for_each(|batch| _ = self.push(batch));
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
            Step::Applied(applied) => {
                self.applying = false;
                self.slots.drain(..applied.len());
                self.applied = applied.last().map_or(self.applied, |&(head, _)| head);
                if let Some(stopped_at) = self.slots.front_mut().filter(|_| damage.is_some()) {
                    stopped_at.state = State::Waiting;
                }
                return applied;
            }
        }
        Vec::new()
    }

    /// The end of the last batch in the pipeline.
    fn fed(&self) -> Head {
        self.slots
            .back()
            .map_or(self.applied, |slot| slot.batch.head())
    }

    fn push(&mut self, batch: Batch) -> bool {
        let follows = batch.follows(self.fed());
        self.slots.extend(follows.then_some(Slot {
            batch,
            state: State::Waiting,
        }));
        follows
    }

    /// Takes batches from the log's memory, or starts a job to read them from the disk.
    fn feed(&mut self, cx: &mut Context, log: &Log, need: Need) {
        let mut matched = log.matched().map_or(log.commit(), |matched| matched.head);
        if let Need::ToKeepUp { durable } = need {
            matched = matched.min(durable.max(log.commit()));
        }
        while !self.loading
            && self.fed().blocks < matched.blocks.min(self.applied.blocks + AHEAD_BLOCKS)
        {
            let from = self.fed().blocks;
            match log.recent(from) {
                Some(batch) if self.push(batch.clone()) => {}
                Some(_) => return,
                None => return self.load(cx, log, from),
            }
        }
    }

    fn load(&mut self, cx: &mut Context, log: &Log, from: u64) {
        let end = log.commit().blocks.min(from + MAX_BATCH_BLOCKS as u64);
        let names = log.tail().names(from..end);
        if names.is_empty() || from + (names.len() as u64) < end {
            return; // The check of the log has yet to come this far back.
        }
        self.loading = true;
        let generation = self.generation;
        cx.run(Lane::Resolve, "load", move |store| {
            let (batches, damage) = store.read_batches(&names);
            finished(generation, Step::Loaded(batches), damage)
        });
    }

    fn resolve(&mut self, cx: &mut Context) {
        let mut waiting = self
            .slots
            .iter_mut()
            .filter(|slot| matches!(slot.state, State::Waiting))
            .peekable();
        while self.resolving < RESOLVERS {
            let (mut batches, mut blocks) = (Vec::new(), 0);
            while let Some(slot) = waiting.next_if(|slot| slot.fits(blocks, RESOLVE_BLOCKS)) {
                slot.state = State::Resolving;
                blocks += slot.batch.blocks().len();
                batches.push(slot.batch.clone());
            }
            if batches.is_empty() {
                return;
            }
            self.resolving += 1;
            let mut job = resolve_job(self.state_machine.clone(), self.generation, batches.clone());
            if blocks <= INLINE_BLOCKS {
                let (state_machine, generation) = (self.state_machine.clone(), self.generation);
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

    fn apply(&mut self, cx: &mut Context, commit: Head, wants_verdicts: bool) {
        if self.applying {
            return;
        }
        let (mut batches, mut blocks) = (Vec::new(), 0);
        for slot in self
            .slots
            .iter()
            .take_while(|slot| slot.batch.head().blocks <= commit.blocks)
        {
            let State::Resolved(resolved) = &slot.state else {
                break;
            };
            if !slot.fits(blocks, APPLY_BLOCKS.min(blocks + APPLY_JOIN_BLOCKS)) {
                break;
            }
            if resolved.unknown_entry().is_some() {
                break;
            }
            blocks += slot.batch.blocks().len();
            batches.push(Arc::clone(resolved));
        }
        if batches.is_empty() || self.state_machine.backlog() >= MOST_BACKLOG {
            return;
        }
        self.applying = true;
        let mut job = apply_job(
            self.state_machine.clone(),
            self.generation,
            batches.clone(),
            wants_verdicts,
        );
        if blocks <= INLINE_BLOCKS {
            let (state_machine, generation) = (self.state_machine.clone(), self.generation);
            job = job.with_inline(move || {
                let apply = |resolved| {
                    Some(applied(
                        resolved,
                        state_machine.try_apply(resolved)?,
                        wants_verdicts,
                    ))
                };
                let done: Vec<_> = batches.iter().map(Arc::as_ref).map_while(apply).collect();
                // Once one batch has been applied inline, the job must not run as well. The
                // remaining batches go in the next job.
                (!done.is_empty()).then(|| finished(generation, Step::Applied(done), None))
            });
        }
        cx.effects.push(Effect::Run(job));
    }
}

fn resolve_job(state_machine: StateMachine, generation: Generation, batches: Vec<Batch>) -> Job {
    Job::new(Lane::Resolve, "resolve", move || {
        let mut damage = None;
        let resolve = |batch: Batch| {
            (
                batch.start(),
                batch.head().hash,
                state_machine
                    .resolve(batch)
                    .map_err(|found| damage = Some(found))
                    .ok(),
            )
        };
        let results = batches.into_iter().map(resolve).collect();
        finished(generation, Step::Resolved(results), damage)
    })
}

fn apply_job(
    state_machine: StateMachine,
    generation: Generation,
    batches: Vec<Arc<Resolved>>,
    wants_verdicts: bool,
) -> Job {
    Job::new(Lane::Apply, "apply", move || {
        let mut done = Vec::new();
        let result = batches.iter().try_for_each(|resolved| {
            done.push(applied(
                resolved,
                state_machine.apply(resolved)?,
                wants_verdicts,
            ));
            Ok(())
        });
        finished(generation, Step::Applied(done), result.err())
    })
}

fn applied(resolved: &Resolved, verdicts: Vec<RequestResult>, wants_verdicts: bool) -> Applied {
    (
        resolved.batch().head(),
        if wants_verdicts { verdicts } else { Vec::new() },
    )
}

fn finished(generation: Generation, step: Step, damage: Option<Damage>) -> Finished {
    StateMachineFinished::ApplyPipeline(Progress(step, damage)).into_finished(generation)
}
