//! Estimates how large the regular tasks are, and by when they should end, so that the replica can
//! spread each evenly over the time that it has. An estimate never changes what is written.

use std::ops::Range;

use super::{Maintainer, Maintenance, MaintenanceTask};
use crate::StateMachine;
use crate::index::Run;
use crate::index::schedule::{self, Span};

/// How much a task has to write, and when.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deadline {
    /// About how many blocks it writes.
    pub blocks: u64,
    /// The length of the log, in blocks, when the task could first have begun and when it is due.
    pub during: Range<u64>,
}

impl MaintenanceTask {
    pub(super) fn with_deadline(self, deadline: Option<Deadline>) -> Self {
        Self { deadline, ..self }
    }
}

impl Maintainer {
    /// The deadline for the run or the table of the finished segment `number`, which is before the
    /// next segment ends. Each is taken to be as large as the last one.
    pub(super) fn flush_deadline(
        &self,
        maintenance: &Maintenance,
        number: u32,
        is_run: bool,
    ) -> Option<Deadline> {
        let catalog = &maintenance.catalog;
        let last = catalog.segments.last()?;
        let blocks = if !is_run {
            last.table.blocks()
        } else if let Some(keys) = last.keys {
            keys.blocks()
        } else {
            let run = catalog.runs.last()?;
            run.table().blocks() / run.segments().len() as u64
        };
        let mut during = self.log_range(maintenance, number + 1..number + 2);
        // Beside a large compaction, requests are rationed in a segment's last quarter unless the
        // flush has ended. See `blocks_before_stall`.
        if maintenance.has_large_compaction() {
            during.end -= (during.end - during.start) / 4;
        }
        Some(Deadline { blocks, during })
    }

    /// The deadline for a compaction, which is when checkpoints begin to list its `output`.
    pub(super) fn compaction_deadline(
        &self,
        maintenance: &Maintenance,
        output: &Span,
        inputs: &[Run],
    ) -> Deadline {
        Deadline {
            blocks: inputs.iter().map(Run::blocks_when_merged).sum(),
            during: self.log_range(maintenance, schedule::under_way(output)),
        }
    }

    /// The deadline for the snapshot after `segments` segments. It has two thirds of the time that
    /// the last checkpoint stayed the newest, since a restart meanwhile replays from that one.
    pub(super) fn snapshot_deadline(
        &self,
        maintenance: &Maintenance,
        segments: u32,
    ) -> Option<Deadline> {
        let last = maintenance.snapshots.newest_table()?;
        let interval = segments - last.name.end;
        let mut during = self.log_range(maintenance, segments..segments + interval);
        during.end -= (during.end - during.start) / 3;
        Some(Deadline {
            blocks: last.blocks(),
            during,
        })
    }

    /// About where in the log these segments are, in blocks.
    fn log_range(&self, maintenance: &Maintenance, segments: Range<u32>) -> Range<u64> {
        let open = maintenance.catalog.open();
        let size = self.shared.segment_blocks(open) as i64;
        let start_of = |segment: u32| {
            let ahead = i64::from(segment) - i64::from(open.number);
            open.start.blocks.saturating_add_signed(ahead * size)
        };
        start_of(segments.start)..start_of(segments.end)
    }
}

impl StateMachine {
    /// By how many segments the log has grown since the oldest unfinished checkpoint fell due. This
    /// does not block.
    pub fn checkpoint_lag_segments(&self) -> u32 {
        let maintenance = self.shared.maintenance.lock();
        let open = maintenance.catalog.open().number;
        let oldest = maintenance.checkpoints.oldest_segments();
        oldest.map_or(0, |segments| open - segments)
    }
}
