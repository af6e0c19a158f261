//! Handles the results of a bucket's jobs: audits, uploads of the log, and steps of passes.

use mendlog_archive::{BucketId, Outage};
use mendlog_base::ReplicaSet;
use mendlog_replica_api::config::BUCKET_PROBE_PERIOD;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::LogEnd;
use mendlog_store::{Damage, Flaw, Table};

use super::{Outcome, Streak, Target, Twin};
use crate::Event;
use crate::archive::Discovery;
use crate::archive::log_audit::Audited;
use crate::archive::log_upload::Stored;
use crate::archive::passes::Step;
use crate::archive::task::{Failure, Goal, Progress, Work};

impl Target {
    /// Handles the result of one of this bucket's jobs.
    pub fn on_finished(&mut self, cx: &mut Context, outcome: Outcome) -> Option<Discovery> {
        match outcome {
            Outcome::Probed(result) => self.on_probed(cx, result),
            Outcome::Audited {
                id,
                was_relist,
                result,
            } => self.on_audited(cx, id, was_relist, result),
            Outcome::Stored { id, first, result } => match result {
                Ok(stored) => {
                    self.on_stored(cx, id, first, stored);
                    None
                }
                Err(failure) => self.on_uploaded(cx, id, first, Err(failure)),
            },
            Outcome::Uploaded { id, first, result } => self.on_uploaded(cx, id, first, result),
            Outcome::Dated(time) => {
                self.log_began = Some(time).filter(|it| it.0 > 0).or(self.log_began);
                None
            }
            Outcome::Compared(result) => {
                self.twin = match result {
                    Ok(true) => Twin::Same,
                    Ok(false) => Twin::Copy,
                    Err(_) => Twin::Due(cx.now + BUCKET_PROBE_PERIOD),
                };
                None
            }
            Outcome::Surveyed(epoch, result) => {
                self.on_surveyed(cx, epoch, result);
                None
            }
            Outcome::Stepped(stepped) => self.on_stepped(cx, stepped.0, stepped.1, stepped.2),
        }
    }

    fn on_audited(
        &mut self,
        cx: &Context,
        id: BucketId,
        was_relist: bool,
        result: Result<Audited, Outage>,
    ) -> Option<Discovery> {
        let took = cx.now - self.auditing_since.take()?;
        match result {
            Ok(audited) if self.id == Some(id) => {
                self.audit.on_audited(cx, was_relist, &audited);
                self.log.on_audited(cx, audited.end, took);
                self.passes.patch(audited.holes);
                None
            }
            Ok(_) => None,
            Err(outage) => self.on_outage(cx, outage),
        }
    }

    fn on_stored(&mut self, cx: &mut Context, id: BucketId, first: u64, stored: Stored) {
        if self.id == Some(id) {
            self.log.on_stored(cx, first);
        }
        self.spawn(cx, "read log back", move |_, archive| Outcome::Uploaded {
            id,
            first,
            result: stored.verify(archive),
        });
    }

    fn on_uploaded(
        &mut self,
        cx: &mut Context,
        id: BucketId,
        first: u64,
        result: Result<LogEnd, Failure>,
    ) -> Option<Discovery> {
        self.log_jobs -= 1;
        if self.id == Some(id) {
            self.log
                .on_finished(cx.now, first, result.as_ref().ok().copied());
        }
        match result {
            Ok(end) => {
                self.counters.uploaded_blocks += end.blocks - first;
                self.writes = Streak::default();
                None
            }
            Err(Failure::Outage(outage)) => self.on_outage(cx, outage),
            Err(
                Failure::Damage(damage)
                | Failure::MissingEntries(damage, _)
                | Failure::GivenUp(damage, _),
            ) => {
                self.writes.fail(cx.now, None);
                Some(Discovery::Damage(damage))
            }
        }
    }

    fn on_outage(&mut self, cx: &Context, outage: Outage) -> Option<Discovery> {
        self.counters.failures += 1;
        self.writes.fail(cx.now, Some(outage));
        None
    }

    fn on_stepped(
        &mut self,
        cx: &mut Context,
        step: Step,
        mut progress: Progress,
        result: Result<(), Failure>,
    ) -> Option<Discovery> {
        let goal = step.goal;
        self.counters.checked_blocks += progress.checked;
        self.counters.uploaded_blocks += progress.uploaded;
        if let Some(first) = progress.first_uploaded {
            self.writes = Streak::default();
            if goal != Goal::Upload {
                self.on_repaired(&step);
                self.counters.repaired_blocks += progress.uploaded;
                cx.event(Event::BucketRepaired {
                    bucket: self.name(),
                    first,
                    blocks: progress.uploaded,
                });
            }
        }
        let finished = if let Work::Finish(base, _) = step.task.work {
            Some(base)
        } else {
            None
        };
        if let Err(failure) = &result {
            self.passes.note_missing(failure, &progress.missing);
        }
        let is_current = self
            .passes
            .on_step(cx, step, result.as_ref().map(|()| &mut progress));
        match result {
            Ok(()) => {
                if let Some(base) =
                    finished.filter(|_| is_current && matches!(goal, Goal::Upload | Goal::ReadBack))
                {
                    self.on_marker_written(cx, goal, base.manifest);
                }
                None
            }
            Err(Failure::Outage(outage)) => self.on_outage(cx, outage),
            Err(
                Failure::Damage(damage)
                | Failure::MissingEntries(damage, _)
                | Failure::GivenUp(damage, _),
            ) => {
                let flaw = if damage.flaw == Flaw::Unreachable {
                    Flaw::Unreadable
                } else {
                    damage.flaw
                };
                Some(Discovery::Damage(Damage { flaw, ..damage }))
            }
        }
    }

    /// Records and reports the epoch marker or read-back statement that this replica has just
    /// written.
    fn on_marker_written(&mut self, cx: &mut Context, goal: Goal, manifest: Table) {
        let epochs = manifest.name.end / cx.store.geometry().epoch_segments();
        let bucket = self.name();
        self.marker_writes = self.marker_writes.wrapping_add(1);
        if goal == Goal::Upload {
            self.epoch_markers
                .add(epochs, manifest.root, ReplicaSet::NONE);
            cx.event(Event::EpochUploaded { bucket, epochs });
        } else {
            self.epoch_markers
                .add(epochs, manifest.root, ReplicaSet::NONE.with(cx.me));
            cx.event(Event::EpochReadBack { bucket, epochs });
        }
    }
}
