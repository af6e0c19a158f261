//! Runs a long piece of the state machine's work, such as a compaction, as a series of short jobs.
//! If a step meets a damaged block, the next step waits for the repair. If a write fails, the step
//! is retried.

use mendlog_base::Instant;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Generation;
use mendlog_replication::repair::Repairer;
use mendlog_state::BoxedWork;
use mendlog_store::{BlockRef, Fault, Flaw, Traffic};

use super::{CheckpointSet, StateMachineFinished};
use crate::{Effect, Job, Lane};

/// A resumable task that produces a `T`, and the state of its steps.
pub(super) struct Stepper<T> {
    /// The work to continue. It is `None` while a job has taken it to run a step.
    work: Option<BoxedWork<T>>,
    /// The damaged block that stopped the last step.
    blocked: Option<BlockRef>,
    not_before: Instant,
    /// Whether its steps let other work go first on the disk.
    pub has_time_to_spare: bool,
}

/// The result of one step. If the work is unfinished, it is handed back together with the fault
/// that stopped the step, if any.
pub(crate) enum Stepped<T> {
    Done(T),
    Unfinished(BoxedWork<T>, Option<Fault>, Traffic),
}

impl<T> Stepped<T> {
    /// What the step read and wrote, unless it was the last.
    pub fn traffic(&self) -> Traffic {
        match self {
            Self::Done(_) => Traffic::default(),
            Self::Unfinished(.., traffic) => *traffic,
        }
    }
}

impl<T: 'static> Stepper<T> {
    /// Wraps work that has not started.
    pub fn new(work: BoxedWork<T>) -> Self {
        Self {
            work: Some(work),
            blocked: None,
            not_before: Instant(0),
            has_time_to_spare: false,
        }
    }

    /// Whether the next step may start now: none is running, and no repair or retry delay is
    /// pending.
    pub fn is_ready(&self, cx: &mut Context, repairer: &Repairer) -> bool {
        self.work.is_some()
            && self.blocked.is_none_or(|block| !repairer.wants(&block))
            && cx.due(self.not_before)
    }

    /// Starts a job for the next step. `wrap` converts the step's result into the job's result.
    pub fn step(
        &mut self,
        cx: &mut Context,
        name: &'static str,
        generation: Generation,
        wrap: impl FnOnce(Stepped<T>) -> StateMachineFinished + Send + 'static,
    ) {
        let mut work = self.work.take().expect("it was ready");
        self.blocked = None;
        let job = Job::new(Lane::Background, name, move || {
            let stepped = match Traffic::of(|| work.step()) {
                (Ok(Some(output)), _) => Stepped::Done(output),
                (other, traffic) => Stepped::Unfinished(work, other.err(), traffic),
            };
            wrap(stepped).into_finished(generation)
        });
        let job = job.with_time_to_spare(self.has_time_to_spare);
        cx.effects.push(Effect::Run(job));
    }

    /// Handles the result of a step. Damage starts a repair, and a failed write delays the next
    /// step. Returns the output if the work is finished.
    pub fn on_stepped(
        &mut self,
        cx: &mut Context,
        stepped: Stepped<T>,
        checkpoints: &CheckpointSet,
        repairer: &mut Repairer,
    ) -> Option<T> {
        let (work, fault) = match stepped {
            Stepped::Done(output) => return Some(output),
            Stepped::Unfinished(work, fault, _) => (work, fault),
        };
        self.work = Some(work);
        match fault {
            Some(Fault::Damage(damage)) => {
                checkpoints.report(cx, repairer, damage);
                self.blocked = Some(damage.block);
                // No repair begins, so nothing else would delay the next attempt.
                if damage.flaw == Flaw::Unparsable {
                    self.not_before = cx.now + cx.tuning.timeout;
                }
            }
            Some(Fault::Write(error)) => {
                self.not_before = cx.write_failed(&error) + cx.tuning.timeout
            }
            None => {}
        }
        None
    }
}
