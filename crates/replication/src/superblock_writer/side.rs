//! Writes side records, so that recording a commit takes no turn between the log's appends.

use std::io;

use mendlog_base::{Head, Instant};
use mendlog_datadir::superblock::{SideRecord, State};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Purpose;
use mendlog_store::superblock::{DirectoryId, SideWriter};

/// Writes one side record at a time.
pub(super) struct SideRecorder {
    writer: SideWriter,
    writing: Option<SideRecord>,
    flushed: Option<SideRecord>,
    /// After a failure, commits are recorded in the superblock until this time.
    not_before: Instant,
}

impl SideRecorder {
    pub fn new(directory: DirectoryId) -> Self {
        Self {
            writer: SideWriter::new(directory),
            writing: None,
            flushed: None,
            not_before: Instant(0),
        }
    }

    /// Whether a side record may stand in for a superblock.
    pub fn is_usable(&self, cx: &Context) -> bool {
        cx.now >= self.not_before
    }

    /// Starts to record `commit` for the `durable` superblock and for one with `next_head`, unless
    /// another record is being written.
    pub fn begin(&mut self, cx: &mut Context, durable: &State, next_head: Head, commit: Head) {
        let founding = durable.critical.membership.founding();
        let Some(founding) = founding.filter(|_| self.writing.is_none()) else {
            return;
        };
        let record = self.writing.insert(SideRecord {
            founding,
            heads: [durable.head, next_head],
            commit,
        });
        cx.write(self.writer.begin(&record.encode()), Purpose::SideRecord);
    }

    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        let record = self.writing.take();
        match result {
            Ok(()) => {
                self.writer.end();
                self.flushed = record;
            }
            Err(error) => self.not_before = cx.write_failed(&error),
        }
    }

    /// Adds the last flushed record to a superblock's state, as a start would.
    pub fn add_to(&self, state: &mut State) {
        if let Some(record) = &self.flushed {
            record.add_to(state);
        }
    }
}
