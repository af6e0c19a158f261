//! Checks rule 13 from the bytes that a process writes, and not from what it says about them.
//!
//! A superblock that promises end marks is never in flight beside a write of the log. One that does
//! not, and the one after it, go to the spare file too.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use mendlog_base::ReplicaId;
use mendlog_replica::{Lane, RecordedLog};
use mendlog_store::{FileName, superblock};

use crate::BlockLocation;
use crate::check::{Guarantee, ensure};
use crate::disk::is_superblock;

/// What one process has written.
#[derive(Default)]
pub(super) struct WriteOrder {
    /// When its last write of the log ends.
    append_ends: Duration,
    /// When its last write of a superblock that promises end marks ends.
    marked_ends: Duration,
    newest: Option<Version>,
    /// Whether the job that is being checked has written a superblock.
    has_written_superblock: bool,
}

#[derive(Clone, Copy)]
struct Version {
    sequence: u64,
    is_end_marked: bool,
    /// Whether it must go to the spare file, and has not yet.
    lacks_spare: bool,
}

impl WriteOrder {
    /// Checks the writes of a job that is in flight for `span`.
    pub fn observe(
        &mut self,
        me: ReplicaId,
        lane: Lane,
        span: Range<Duration>,
        writes: &[(BlockLocation, Bytes)],
    ) {
        for ((file, _), block) in writes {
            let other_ends = if lane == Lane::Log && matches!(file, FileName::LogFile(_)) {
                self.append_ends = span.end;
                self.marked_ends
            } else if is_superblock(*file)
                && let Some(version) = self.observe_slot(me, *file, block)
                && version.is_end_marked
            {
                self.marked_ends = span.end;
                self.append_ends
            } else {
                continue;
            };
            ensure!(
                other_ends <= span.start,
                Guarantee::Durable,
                "replica {me} writes its log beside a superblock that promises end marks"
            );
        }
    }

    /// Checks that a job which wrote a superblock has left it without its spare only if the disk failed.
    pub fn end_job(&mut self, me: ReplicaId, has_failed: bool) {
        if std::mem::take(&mut self.has_written_superblock) && !has_failed {
            expect_spare(me, self.newest);
        }
    }

    /// Notes that the process reads its disk again, as at a start, and so gives up any write that had
    /// failed. Its next superblock must go to the spare file, whatever the last one was.
    pub fn on_reread(&mut self) {
        self.newest = None;
    }

    /// Notes a block that is written to one of the superblock's files, and returns the version in it.
    fn observe_slot(&mut self, me: ReplicaId, file: FileName, block: &[u8]) -> Option<Version> {
        let copy = superblock::decode_first_copy(block)?;
        let is_end_marked = RecordedLog::from_contents(&copy.contents)?.is_end_marked;
        Some(self.observe_version(me, file, copy.sequence, is_end_marked))
    }

    fn observe_version(
        &mut self,
        me: ReplicaId,
        file: FileName,
        sequence: u64,
        is_end_marked: bool,
    ) -> Version {
        self.has_written_superblock = true;
        let previous = self.newest.take_if(|it| it.sequence != sequence);
        expect_spare(me, previous);
        let version = self.newest.get_or_insert(Version {
            sequence,
            is_end_marked,
            lacks_spare: !(is_end_marked && previous.is_some_and(|it| it.is_end_marked)),
        });
        version.lacks_spare &= file != FileName::SpareSuperblock;
        *version
    }
}

fn expect_spare(me: ReplicaId, version: Option<Version>) {
    ensure!(
        version.is_none_or(|it| !it.lacks_spare),
        Guarantee::Durable,
        "replica {me} has no spare of a superblock that cannot rely on end marks"
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: ReplicaId = ReplicaId(0);

    /// A process whose last job wrote its first superblock, and not to the spare file.
    fn without_a_spare(has_failed: bool) -> WriteOrder {
        let mut order = WriteOrder::default();
        order.observe_version(ME, FileName::Superblock, 1, true);
        order.end_job(ME, has_failed);
        order
    }

    /// Bugs W224 and W262.
    #[test]
    fn a_superblock_whose_write_failed_may_be_given_up_once_the_disk_is_read_again() {
        for next in [1, 2] {
            let mut order = without_a_spare(true);
            order.on_reread();
            order.observe_version(ME, FileName::SpareSuperblock, next, true);
            order.end_job(ME, false);
        }
    }

    #[test]
    #[should_panic(expected = "has no spare")]
    fn it_may_not_be_given_up_before_that() {
        without_a_spare(true).observe_version(ME, FileName::SpareSuperblock, 2, true);
    }

    #[test]
    #[should_panic(expected = "has no spare")]
    fn a_job_that_did_not_fail_must_have_written_the_spare() {
        without_a_spare(false);
    }
}
