//! Lets a replica whose disk is full join a view that it has no room to install.
//!
//! A new view answers no read until a majority has acked its starting log. A majority already holds
//! the committed part of that log. So this replica fetches only the uncommitted end, and flushes it
//! to the disk's overflow area, from which it is served by hash. The protocol may then record the
//! starting log in the superblock, and ack it. See "Vouching" in `docs/design/protocol.md`.

use std::io;

use mendlog_base::{Head, Instant, Level, View};
use mendlog_replica_api::Lane;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_store::{Batch, OVERFLOW_BLOCKS};

use super::{Fetch, FetchResult};
use crate::repair::Repairer;

/// The progress of storing the end of the current view's starting log.
#[derive(Default)]
pub struct Overflow {
    /// The view that is being installed, and the log that it started from.
    wanted: Option<(View, Head)>,
    /// The fetch of that log's uncommitted blocks, while it runs.
    pub fetch: Option<Fetch>,
    is_writing: bool,
    has_failed: bool,
    not_before: Instant,
    /// The last view whose blocks this process has stored.
    stored: Option<View>,
}

impl Overflow {
    /// Notes the view that is being installed. Nothing is stored until [`poll`](Self::poll).
    pub fn begin_view(&mut self, view: View, start: Head) {
        self.wanted = Some((view, start));
    }

    /// The last view whose uncommitted blocks this process has flushed to the overflow area.
    pub fn stored(&self) -> Option<View> {
        self.stored
    }

    /// Fetches and stores the blocks between `commit` and the start of the view. Call it only while
    /// this replica is in that view.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        repairer: &mut Repairer,
        commit: Head,
        required_on_disk: Level,
    ) {
        let Some((view, start)) = self.wanted.filter(|it| Some(it.0) != self.stored) else {
            return;
        };
        if self.is_writing || !cx.due(self.not_before) {
            return;
        }
        if self.fetch.is_none() {
            match start.blocks.saturating_sub(commit.blocks) {
                0 => return self.stored = Some(view),
                1..=OVERFLOW_BLOCKS => self.fetch = Some(Fetch::new(start, commit, false, cx.now)),
                _ => return,
            }
        }
        let Some(result) = self.fetch.as_mut().and_then(|it| it.poll(cx, repairer)) else {
            return;
        };
        let batches = self.fetch.take().map(Fetch::into_batches);
        if result != FetchResult::Whole {
            repairer.forget_unobtainable();
            self.not_before = cx.now + cx.tuning.heartbeat;
            return cx.wake_by(Some(self.not_before));
        }
        // The superblock must require a raise's level before the raise is written (rule 18).
        let is_admitted = batches.iter().flatten().all(|it| cx.levels.admit(it));
        if !is_admitted || cx.levels.recorded().required > required_on_disk {
            self.not_before = cx.now + cx.tuning.heartbeat;
            return cx.wake_by(Some(self.not_before));
        }
        let blocks = batches.iter().flatten().flat_map(Batch::blocks);
        let blocks: Vec<_> = blocks.map(|block| block.block().clone()).collect();
        let after_failure = self.has_failed;
        self.is_writing = true;
        cx.run(Lane::Log, "write overflow", move |store| {
            Finished::Overflowed(view, store.write_overflow(&blocks, after_failure))
        });
    }

    /// Handles the result of a write. After a failure, all is done again following a pause.
    pub fn on_written(&mut self, cx: &mut Context, view: View, result: io::Result<()>) {
        self.is_writing = false;
        self.has_failed = result.is_err();
        match result {
            Ok(()) => self.stored = Some(view),
            Err(error) => self.not_before = cx.write_failed(&error),
        }
    }
}
