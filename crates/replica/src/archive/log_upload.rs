//! Uploads the committed log to one bucket.
//!
//! The first fit backup uploads a full part (an aligned range of blocks) as soon as one is
//! committed, and fewer blocks once they have waited for [`UPLOAD_PERIOD`]. If the bucket's log
//! stops growing, the next replica in the order starts uploading too, and then the next. A backlog,
//! after an outage or on a ledger that had no archive, is uploaded in the same way.
//!
//! Objects are put in order, each while those before it are being read back, so that a store never has
//! a hole. The exception is a log that grows faster than that can carry it. Puts then overlap, since a
//! hole among the last few objects costs a restore far less than a lag without a bound would.
//!
//! The uploader reads each object back at once, and remembers which blocks those were. It is also
//! one of each epoch's two readers, and need not download them a second time for that.

use std::ops::Range;
use std::time::Duration;

use mendlog_archive::{Archive, BucketId, Object};
use mendlog_base::{Instant, Level, ReplicaSet};
use mendlog_replica_api::config::{MAX_LOG_UPLOADS, MIN_UPLOAD_TAKEOVER, UPLOAD_PERIOD};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::LogEnd;
use mendlog_state::SegmentIndex;
use mendlog_store::{Block, BlockRef, LogBlock, Store};

use super::backlog::Backlog;
use super::task::Failure;
use super::turns::{BucketPeers, LOG_TURN};
use super::{Pacer, ReplicaContext};

/// The most ranges that [`LogUpload`] remembers having read back. Each takeover may add one.
const MAX_READ_BACK_RANGES: usize = 1024;

/// Puts overlap once this many in a row have succeeded, and have each been outrun by the log.
const OUTRUN_PUTS: u32 = 3;

/// The state of one bucket's log, and this replica's uploads to it.
#[derive(Default)]
pub(super) struct LogUpload {
    end: LogEnd,
    advanced_at: Instant,
    /// The uploads in flight, in block order. A finished upload stays here until all earlier ones
    /// have finished too.
    puts: Vec<Put>,
    /// An estimate of how long an upload takes. It is set to the duration of this replica's last
    /// upload, and is halved at each later probe of the bucket so that an old measurement fades.
    latency: Duration,
    /// During how many puts in a row the log has grown by nearly a part, which is all that one can carry.
    outrun_puts: u32,
    /// The length of the committed log, at the last look.
    committed: u64,
    /// When this replica may make its first upload, or `None` until the first audit has ended.
    begins_at: Option<Instant>,
    /// The blocks that this replica has uploaded to this bucket and read back, as ranges that do
    /// not touch. Forgetting one costs only a download.
    read_back: Vec<Range<u64>>,
}

struct Put {
    blocks: Range<u64>,
    started_at: Instant,
    /// The length of the committed log at that time, unless another put has failed since.
    committed_then: Option<u64>,
    /// Whether the bucket has taken the object, which may not have been read back yet.
    is_stored: bool,
    finished: Option<LogEnd>,
}

/// Log blocks to upload as one object, and where to find their hashes.
pub(super) enum Upload {
    Tail(Vec<BlockRef>),
    History(SegmentIndex, Range<u64>),
}

impl LogUpload {
    /// How far the bucket's log is known to go.
    pub fn end(&self) -> LogEnd {
        self.end
    }

    /// Resets the state because the bucket has a new ID, which means that it was emptied. Uploads
    /// still in flight were for the old contents, so they are forgotten.
    pub fn reset(&mut self, now: Instant) {
        *self = Self {
            advanced_at: now,
            ..Self::default()
        };
    }

    /// Records how far an audit has found the bucket's log to go. Replicas that start together end
    /// their first audits together, so uploads begin only once gossip can have shown who is fit.
    /// Otherwise each would take the turn for its own.
    pub fn on_audited(&mut self, cx: &Context, end: LogEnd, took: Duration) {
        if self.begins_at.is_none() {
            // A first audit makes about four times as many calls as an upload.
            self.latency = took / 4;
            let begins_at = cx.now + cx.tuning.gossip_period() * 2;
            self.begins_at = Some(begins_at);
            self.advanced_at = cx.now;
        }
        self.advance(cx.now, end);
    }

    /// Records that this replica may not upload yet. Replicas are admitted to a bucket together too, so
    /// the wait for gossip counts from then.
    pub fn hold_back(&mut self, cx: &Context) {
        if let Some(begins_at) = &mut self.begins_at {
            *begins_at = cx.now + cx.tuning.gossip_period() * 2;
            self.advanced_at = cx.now;
        }
    }

    /// Records how far the bucket's log goes, according to this replica or a peer.
    pub fn advance(&mut self, now: Instant, end: LogEnd) {
        if end.blocks > self.end.blocks {
            self.end = end;
            self.advanced_at = now;
        } else if end.blocks == self.end.blocks {
            self.end.time = self.end.time.max(end.time);
        }
        while let Some(nth) = self.puts.iter().position(|put| self.is_absorbed(put)) {
            if let Some(end) = self
                .puts
                .remove(nth)
                .finished
                .filter(|end| end.blocks > self.end.blocks)
            {
                self.end = end;
                self.advanced_at = now;
            }
        }
    }

    /// Whether an upload has finished and adjoins or overlaps the bucket's known log, so that it
    /// can be merged into `end`.
    fn is_absorbed(&self, put: &Put) -> bool {
        put.finished.is_some() && put.blocks.start <= self.end.blocks
    }

    /// Whether one of this replica's uploads has taken so long that another replica should take
    /// over.
    pub fn is_overdue(&self, cx: &Context) -> bool {
        self.puts.iter().any(|put| {
            put.finished.is_none() && cx.now - put.started_at > self.takeover_timeout(cx)
        })
    }

    /// Halves the latency estimate. Without this, a replica that has stopped uploading would keep
    /// an old, high estimate, and be slow to take over again.
    pub fn halve_latency_estimate(&mut self) {
        self.latency /= 2;
    }

    /// How long the bucket's log may stall before the next replica in the turn order takes over.
    /// The timeout grows with the upload latency. With a fixed timeout, a bucket that is slow for
    /// everyone would make every replica upload every block.
    fn takeover_timeout(&self, cx: &Context) -> Duration {
        cx.tuning.gossip_period() + MIN_UPLOAD_TAKEOVER.max(self.latency * 2)
    }

    /// The next object that this replica should upload now, if any. The upload is recorded as in
    /// flight, so the caller must start it. `running` is how many upload jobs are already running.
    pub fn next(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        bucket_peers: &BucketPeers,
        backlog: &Backlog,
        pacer: &mut Pacer,
        running: usize,
    ) -> Option<Upload> {
        let commit = backlog.commit();
        self.committed = commit.blocks;
        let rank = bucket_peers.rank(LOG_TURN, ReplicaSet::NONE);
        let stalled_since = self
            .advanced_at
            .max(backlog.waiting_since(self.end.blocks)? + UPLOAD_PERIOD);
        let is_our_turn = rank == 0 || cx.now >= stalled_since + self.takeover_timeout(cx) * rank;
        let has_begun = cx.now >= self.begins_at?;
        if !has_begun || !is_our_turn || running.max(self.puts.len()) >= MAX_LOG_UPLOADS {
            return None;
        }

        let part = mendlog_archive::part_blocks(cx.store.geometry());
        let free = self.first_free_range();
        let limit = free.end.min((free.start / part + 1).saturating_mul(part));
        let has_waited = cx.now >= backlog.waiting_since(free.start)? + UPLOAD_PERIOD;
        if commit.blocks < limit && !has_waited {
            return None;
        }
        let upload = Upload::find(replica, free.start..limit.min(commit.blocks))?;
        let blocks = upload.blocks();
        let may_overlap = self.outrun_puts >= OUTRUN_PUTS && commit.blocks - blocks.end >= part;
        if self.may_leave_a_hole(&blocks) && !may_overlap {
            return None;
        }
        let is_catching_up = commit.blocks - blocks.end > part * MAX_LOG_UPLOADS as u64;
        if is_catching_up && !pacer.try_spend(cx.now, blocks.end - blocks.start, replica.rate) {
            return None;
        }
        self.puts.push(Put {
            blocks,
            started_at: cx.now,
            committed_then: Some(commit.blocks),
            is_stored: false,
            finished: None,
        });
        self.puts.sort_by_key(|put| put.blocks.start);
        Some(upload)
    }

    /// Whether an earlier object has yet to be stored. A full bucket or a power cut could lose that one
    /// and keep these blocks, which no restore could then use.
    fn may_leave_a_hole(&self, blocks: &Range<u64>) -> bool {
        let mut earlier = (self.puts.iter()).filter(|it| it.blocks.start < blocks.start);
        earlier.any(|it| !it.is_stored)
    }

    /// The first range of log blocks that the bucket lacks, and that no upload in `puts` covers.
    /// The range may extend beyond the commit point.
    fn first_free_range(&self) -> Range<u64> {
        let mut start = self.end.blocks;
        for put in &self.puts {
            if put.blocks.start > start {
                return start..put.blocks.start;
            }
            start = start.max(put.blocks.end);
        }
        start..u64::MAX
    }

    /// Records that the bucket has taken the object that begins at block `first`.
    pub fn on_stored(&mut self, cx: &Context, first: u64) {
        let part = mendlog_archive::part_blocks(cx.store.geometry());
        for put in self.puts.iter_mut().filter(|it| it.blocks.start == first) {
            put.is_stored = true;
            let growth = (put.committed_then).map(|it| self.committed.saturating_sub(it));
            let was_outrun = growth.is_some_and(|it| it >= part * 3 / 4);
            self.outrun_puts = if was_outrun {
                self.outrun_puts.saturating_add(1)
            } else {
                0
            };
        }
    }

    /// Handles the result of the upload that began at block `first`. `end` is where the uploaded
    /// blocks end, or `None` if the upload failed.
    pub fn on_finished(&mut self, now: Instant, first: u64, end: Option<LogEnd>) {
        let Some(nth) = self.puts.iter().position(|put| put.blocks.start == first) else {
            return;
        };
        if end.is_none() {
            self.puts.remove(nth);
            // The puts in flight must not renew the overlap as they succeed.
            self.outrun_puts = 0;
            self.puts.iter_mut().for_each(|it| it.committed_then = None);
            return;
        }
        self.latency = now - self.puts[nth].started_at;
        self.puts[nth].finished = end;
        self.note_read_back(self.puts[nth].blocks.clone());
        self.advance(now, self.end);
    }

    fn note_read_back(&mut self, blocks: Range<u64>) {
        let touches = |it: &mut Range<u64>| it.start <= blocks.end && blocks.start <= it.end;
        let join = |a: Range<u64>, b: Range<u64>| a.start.min(b.start)..a.end.max(b.end);
        let joined = self
            .read_back
            .extract_if(.., touches)
            .fold(blocks.clone(), join);
        if self.read_back.len() == MAX_READ_BACK_RANGES {
            self.read_back.remove(0);
        }
        self.read_back.push(joined);
    }

    /// Whether this replica read all of these log blocks back when it uploaded them.
    pub fn has_read_back(&self, blocks: &Range<u64>) -> bool {
        let covers = |it: &Range<u64>| it.start <= blocks.start && blocks.end <= it.end;
        self.read_back.iter().any(covers)
    }
}

impl Upload {
    /// Creates an upload for a prefix of the committed `blocks`. The prefix is as long as possible,
    /// given that all its hashes must come from one place: either a single segment index, or the
    /// in-memory hashes of the log after the checkpoint.
    fn find(replica: ReplicaContext, blocks: Range<u64>) -> Option<Self> {
        if blocks.start >= replica.log.tail().base() {
            let names = replica.log.tail().names(blocks);
            return (!names.is_empty()).then_some(Self::Tail(names));
        }
        let segments = &replica.checkpoints.manifest()?.segments;
        let segment =
            segments.get(segments.partition_point(|segment| segment.end.blocks <= blocks.start))?;
        let end = blocks.end.min(segment.end.blocks);
        (segment.start.blocks <= blocks.start).then_some(Self::History(*segment, blocks.start..end))
    }

    /// The indexes of the log blocks to upload.
    pub fn blocks(&self) -> Range<u64> {
        match self {
            Self::Tail(names) => {
                names[0].address.index()..names[0].address.index() + names.len() as u64
            }
            Self::History(_, blocks) => blocks.clone(),
        }
    }

    /// Reads the blocks from the disk, and uploads them.
    pub fn run(
        self,
        store: &Store,
        archive: &Archive,
        id: BucketId,
        level: Level,
    ) -> Result<Stored, Failure> {
        let names = match self {
            Self::Tail(names) => names,
            Self::History(segment, blocks) => segment.log_blocks(store, blocks)?,
        };
        let blocks = store.read_all(&names)?;
        // The blocks must not count as uploaded if they went to a bare mount point.
        let mut put = None;
        let mut identity = Ok(());
        archive.bucket().run_concurrently(vec![
            Box::new(|| put = Some(archive.put_log(&blocks, level))),
            Box::new(|| identity = archive.expect_bucket(id)),
        ]);
        let object = put.expect("every task has run")?;
        identity?;
        Ok(Stored { object, blocks })
    }
}

/// An object of the log that the bucket has taken.
pub(super) struct Stored {
    object: Object,
    blocks: Vec<Block>,
}

impl Stored {
    /// Downloads the blocks again. Verifying at once matters because a restore stops at the first bad
    /// block, and the epoch's own read-back may be a long time away.
    pub fn verify(mut self, archive: &Archive) -> Result<LogEnd, Failure> {
        archive.verify_put(&self.object, &self.blocks)?;
        let last = self
            .blocks
            .pop()
            .and_then(LogBlock::parse)
            .map(|block| block.head())
            .unwrap_or_default();
        Ok(LogEnd {
            blocks: self.object.blocks.end,
            position: last.position,
            time: last.time,
        })
    }
}
