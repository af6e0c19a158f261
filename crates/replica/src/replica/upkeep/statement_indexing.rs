//! Runs the steps that keep the statement index up to date, one at a time and within the budget.

use std::io;
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_state::{StateMachine, StatementIndexer};
use mendlog_store::FileName;

use crate::Lane;

/// How long to wait after a step that failed, or found nothing to do.
const REST: Duration = Duration::from_secs(1);

/// Schedules the work on the statement index.
pub(crate) struct StatementIndexing {
    /// `None` while a job has it.
    indexer: Option<Box<StatementIndexer>>,
    /// Whether the disk may have files of the index, which must go if it is now switched off.
    has_files: bool,
    next_step: Instant,
    coverage: (u64, u64),
}

/// The result of one step's job.
pub(crate) struct IndexingStep {
    indexer: Box<StatementIndexer>,
    began: Instant,
    moved: io::Result<Option<u64>>,
    coverage: (u64, u64),
}

impl StatementIndexing {
    /// Starts by looking at the files that an earlier process has left.
    pub fn new() -> Self {
        Self {
            indexer: Some(Box::default()),
            has_files: false,
            next_step: Instant::default(),
            coverage: (0, 0),
        }
    }

    /// The size of the index.
    pub fn bytes(&self) -> u64 {
        self.coverage.0
    }

    /// How many entries of the log the index covers.
    pub fn entries(&self) -> u64 {
        self.coverage.1
    }

    /// Takes note of a listing of the disk.
    pub fn on_listed(&mut self, files: &[FileName]) {
        self.has_files |= files
            .iter()
            .any(|file| matches!(file, FileName::Statements { .. }));
    }

    /// Starts a step, if one is due.
    pub fn poll(&mut self, cx: &mut Context, state_machine: &StateMachine) {
        let limit = cx.tuning.statement_index_bytes;
        if limit == 0 && !self.has_files || !cx.may_write {
            return;
        }
        let Some(mut indexer) = self.indexer.take_if(|_| cx.due(self.next_step)) else {
            return;
        };
        let state_machine = state_machine.clone();
        // The index is gone well before the disk counts as full.
        let reserve = cx.tuning.reserve_bytes.saturating_mul(2);
        let began = cx.now;
        cx.run(Lane::Background, "index statements", move |_| {
            let moved = state_machine.index_statements(&mut indexer, limit, reserve);
            Finished::StatementsIndexed(Payload::new(IndexingStep {
                coverage: indexer.coverage(),
                indexer,
                began,
                moved,
            }))
        });
    }

    /// Schedules the next step. `rate` is the budget in bytes a second, or `None` for no limit.
    ///
    /// A failure needs no report. The scrubber finds damage to the log, and the index only ever
    /// saves time.
    pub fn on_step(&mut self, cx: &Context, step: IndexingStep, rate: Option<f64>) {
        self.coverage = step.coverage;
        self.next_step = match step.moved {
            Ok(Some(bytes)) => {
                step.began + Duration::from_secs_f64(rate.map_or(0.0, |rate| bytes as f64 / rate))
            }
            Ok(None) => {
                self.has_files = self.bytes() > 0;
                cx.now + REST
            }
            Err(_) => cx.now + REST,
        };
        self.indexer = Some(step.indexer);
    }
}
