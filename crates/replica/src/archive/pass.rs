//! One pass over the history between two base checkpoints, to upload it to a bucket or to verify it
//! there. A pass is a queue of [`Task`]s, with retries for those that fail.

use std::collections::VecDeque;

use mendlog_base::{Instant, ReplicaId};
use mendlog_replica_api::config::{
    CONCLUSIVE_TRIES, MAX_PASS_RETRY_WAIT, PASS_RETRY_STEP, PASS_STALL_TIMEOUT,
};
use mendlog_state::{Checkpoint, Epoch};
use mendlog_store::{Address, Damage, Flaw};

use super::task::{EpochContents, Failure, Task, Work};

/// A pass that is under way.
pub(super) struct Pass {
    /// Identifies this pass, so that late results from an abandoned pass are ignored.
    pub id: u64,
    /// How many epochs are covered by the base checkpoint at which this pass ends.
    pub epochs: u32,
    /// If set, the pass checks only the part (aligned range of blocks) that contains this address,
    /// and writes no epoch marker or read-back statement.
    pub only: Option<Address>,
    /// Whether the pass covers only the log blocks after the last fully uploaded epoch. If so,
    /// `epochs` is how many epochs the next epoch marker will cover, and the pass is dropped once
    /// that marker exists.
    pub is_for_log_tail: bool,
    /// Whether a step has been skipped, because its blocks are nowhere to be had.
    pub has_given_up: bool,
    tasks: VecDeque<Task>,
    running: usize,
    /// The steps that have failed. They are retried one at a time, and no other step starts until
    /// all have succeeded or been skipped.
    failed: VecDeque<Task>,
    /// Whether the running step is the retry of a failed one.
    is_retrying: bool,
    finish: Option<Task>,
    progressed_at: Instant,
    /// How many times in a row the first step in `failed` has failed.
    failures: u32,
    /// When the first step in `failed` may be retried.
    retry_at: Instant,
    obstacle: Option<Obstacle>,
}

/// A block of history that a pass needs, and that neither this disk nor any bucket has.
#[derive(Clone, Copy)]
pub(super) struct Obstacle {
    pub epoch: Epoch,
    pub damage: Damage,
    /// The index of a missing log block, or `None` if only a table derived from the log is missing.
    pub log_block: Option<u64>,
    /// Whether a loss note names all that the step lacks.
    pub is_given_up: bool,
    tries: u32,
}

impl Obstacle {
    /// Whether the block has been looked for `CONCLUSIVE_TRIES` times without success, after which
    /// it may be considered lost.
    pub fn is_conclusive(&self) -> bool {
        self.tries >= CONCLUSIVE_TRIES
    }
}

impl Pass {
    /// Creates a pass over `epochs[from..]`, and over the last epoch's base checkpoint.
    pub fn new(id: u64, now: Instant, me: ReplicaId, epochs: &[Epoch], from: u32) -> Self {
        let base: Checkpoint = epochs[epochs.len() - 1].base;
        let earlier = from.checked_sub(1).map(|last| epochs[last as usize].base);
        // Queue the checkpoint's own tables (its snapshot and so on) before the history. Newer
        // checkpoints may have replaced those tables, in which case the pass must give up, and
        // finding that out early wastes the least work.
        let list_base = Task {
            epoch: None,
            work: Work::ListBase { base, earlier },
        };
        let history = epochs[from as usize..].iter().map(|&it| Task {
            epoch: Some(it),
            work: Work::ListEpoch(it),
        });
        let tasks = [list_base].into_iter().chain(history).collect();
        Self {
            is_for_log_tail: false,
            finish: Some(Task {
                epoch: None,
                work: Work::Finish(base, me),
            }),
            ..Self::over_log_tail(id, now, epochs.len() as u32, tasks)
        }
    }

    /// Creates a pass over the log blocks after the last fully uploaded epoch. `epochs` is how many
    /// epochs the next epoch marker will cover, including those blocks. This pass writes no marker
    /// itself.
    pub fn over_log_tail(id: u64, now: Instant, epochs: u32, tasks: Vec<Task>) -> Self {
        Self {
            id,
            epochs,
            only: None,
            is_for_log_tail: true,
            has_given_up: false,
            tasks: tasks.into(),
            running: 0,
            failed: VecDeque::new(),
            is_retrying: false,
            finish: None,
            progressed_at: now,
            failures: 0,
            retry_at: now,
            obstacle: None,
        }
    }

    /// Creates a pass over one epoch's log and the tables that are pruned with it, which the step
    /// `first` lists. It ends with the step `last`.
    pub fn over_history(id: u64, now: Instant, epoch: Epoch, [first, last]: [Work; 2]) -> Self {
        let task = |epoch, work| Task { epoch, work };
        let tasks = vec![task(Some(epoch), first)];
        Self {
            is_for_log_tail: false,
            finish: Some(task(None, last)),
            ..Self::over_log_tail(id, now, epoch.number + 1, tasks)
        }
    }

    /// Creates a pass over all that a bucket should hold because of one epoch.
    pub fn over_contents(id: u64, now: Instant, contents: EpochContents) -> Self {
        let EpochContents { epoch, earlier, .. } = contents;
        let mut pass = Self::over_history(id, now, epoch, [Work::ListEpoch(epoch), Work::Identify]);
        if contents.is_marked {
            let base = epoch.base;
            let work = Work::ListBase { base, earlier };
            pass.tasks.push_back(Task { epoch: None, work });
        }
        pass
    }

    /// Creates a pass that tries these steps of earlier passes again.
    pub fn over_steps(id: u64, now: Instant, tasks: Vec<Task>) -> Self {
        Self {
            is_for_log_tail: false,
            ..Self::over_log_tail(id, now, u32::MAX, tasks)
        }
    }

    /// Narrows a new pass over one epoch, so that it checks only the part that contains the block
    /// at `address`.
    pub fn narrowed_to(mut self, address: Address) -> Self {
        let last = self.tasks.pop_back();
        let run = last
            .iter()
            .filter_map(|task| Some((task.epoch, task.epoch?.run?)));
        let run = run.map(|(epoch, run)| (epoch, run, address.index().min(run.blocks() - 1)));
        self.tasks = run
            .map(|(epoch, run, index)| Task {
                epoch,
                work: Work::Table(run, index..index + 1),
            })
            .collect();
        self.tasks.extend(last);
        self.tasks.retain(|task| task.may_cover(address));
        Self {
            only: Some(address),
            finish: None,
            ..self
        }
    }

    /// Whether every step has succeeded or been skipped.
    pub fn is_done(&self) -> bool {
        self.tasks.is_empty()
            && self.failed.is_empty()
            && self.running == 0
            && self.finish.is_none()
    }

    /// Whether the pass is making progress, so that other replicas need not do the same work. It is
    /// not if a step has failed twice in a row, or if none has succeeded for
    /// [`PASS_STALL_TIMEOUT`].
    pub fn is_progressing(&self, now: Instant) -> bool {
        self.failures < 2 && now - self.progressed_at < PASS_STALL_TIMEOUT
    }

    /// The missing block that the pass is stuck on, if any.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.obstacle
    }

    /// Takes the next step from the queue, if one may start now. `is_affordable` says whether the
    /// rate limit allows a given step.
    pub fn next(
        &mut self,
        now: Instant,
        is_affordable: impl FnOnce(&Task) -> bool,
    ) -> Option<Task> {
        let task = if self.is_retrying {
            None
        } else if !self.failed.is_empty() {
            self.is_retrying = self.running == 0 && now >= self.retry_at;
            self.failed.pop_front_if(|_| self.is_retrying)
        } else if self.tasks.is_empty() {
            self.finish.take_if(|_| self.running == 0)
        } else {
            self.tasks.pop_front_if(|task| is_affordable(task))
        };
        self.running += usize::from(task.is_some());
        task
    }

    /// Records that a step succeeded. `found` holds the further steps that it listed, which go to
    /// the front of the queue.
    pub fn on_success(&mut self, now: Instant, mut found: Vec<Task>) {
        self.running -= 1;
        self.progressed_at = now;
        if std::mem::take(&mut self.is_retrying) {
            self.failures = 0;
            self.obstacle = None;
        }
        found.retain(|task| self.only.is_none_or(|address| task.may_cover(address)));
        found
            .into_iter()
            .rev()
            .for_each(|task| self.tasks.push_front(task));
    }

    /// Queues a failed step to be retried after a delay, and records the missing block that it
    /// failed on, if any.
    pub fn on_failure(&mut self, now: Instant, task: Task, failure: &Failure) {
        let task = task.for_retry();
        self.running -= 1;
        if !std::mem::take(&mut self.is_retrying) && !self.failed.is_empty() {
            return self.failed.push_back(task);
        }
        self.failures = self.failures.saturating_add(1);
        self.retry_at = now
            + PASS_RETRY_STEP
                .saturating_mul(self.failures)
                .min(MAX_PASS_RETRY_WAIT);
        let missing = match *failure {
            Failure::Damage(damage) if damage.flaw != Flaw::Unreachable => Some((damage, None)),
            Failure::MissingEntries(damage, index) | Failure::GivenUp(damage, index) => {
                Some((damage, Some(index)))
            }
            _ => None,
        };
        self.obstacle = match task.epoch.zip(missing) {
            Some((epoch, (damage, log_block))) => {
                let earlier = self.obstacle.filter(|it| it.damage.block == damage.block);
                let tries = earlier.map_or(1, |it| it.tries.saturating_add(1));
                Some(Obstacle {
                    epoch,
                    damage,
                    log_block,
                    is_given_up: matches!(failure, Failure::GivenUp(..)),
                    tries,
                })
            }
            // This failure, such as a bucket outage, says nothing about whether a block is lost. So
            // keep the record of a missing block if enough tries have already shown that it is
            // lost, and otherwise start counting tries again.
            None => self.obstacle.filter(Obstacle::is_conclusive),
        };
        self.failed.push_front(task);
    }

    /// Forgets the block that the pass is stuck on, and tries that step again at once.
    pub fn retry(&mut self, now: Instant) {
        self.obstacle = None;
        self.retry_at = now;
    }

    /// Skips the step that the pass is stuck on. Returns false if that step is running, and so
    /// cannot be skipped. If the step lacks only a table, the log that it would have checked is
    /// still checked. Otherwise the pass would vouch for entries that the bucket may not have.
    pub fn skip(&mut self, now: Instant) -> bool {
        if self.is_retrying {
            return false;
        }
        self.has_given_up = true;
        let skipped = self.failed.pop_front();
        let lacks_table = self
            .obstacle
            .is_some_and(|it| matches!(it.damage.block.address, Address::Table(..)));
        if let Some(chain) = skipped
            .filter(|_| lacks_table)
            .and_then(|it| it.without_table())
        {
            let is_replaced = |task: &Task| match &task.work {
                Work::Log(_, blocks) => chain.may_cover(Address::Log(blocks.start)),
                _ => false,
            };
            self.tasks.retain(|task| !is_replaced(task));
            self.failed.retain(|task| !is_replaced(task));
            if self.only.is_none_or(|address| chain.may_cover(address)) {
                self.tasks.push_front(chain);
            }
        }
        self.failures = 0;
        self.retry_at = now;
        self.obstacle = None;
        true
    }
}
