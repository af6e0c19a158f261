//! This replica's log, and how it is brought to match the log of the current view.
//!
//! ```text
//!          checkpoint            commit                matched                 head
//! ─────────────┼───────────────────┼──────────────────────┼──────────────────────┼
//!  history, with   committed, and     intact, and known to    left from an earlier
//!  its hashes in   never changed      be in the view's log    view, and may be
//!  segment indexes                                            truncated
//! ```
//!
//! Every batch enters through [`Log::accept`], whether it was sealed here, pushed by the primary,
//! pulled from a peer or fetched in a view change. That is the only place where blocks are
//! overwritten with different ones.

mod block_server;
mod commit_record;
mod fetch;
mod overflow;
mod pull_timer;
mod puller;
mod relay;
mod shortage;
mod tail;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use mendlog_base::{Hash, Head, Instant, View};
use mendlog_datadir::UNRECORDED_BLOCKS;
use mendlog_datadir::superblock::{State, UsedBlocks};
use mendlog_datadir::walk::{Walked, last_block, walk_durably};
use mendlog_replica_api::config::{LARGE_BATCH_BLOCKS, MAX_WRITE_BLOCKS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Purpose};
use mendlog_replica_api::{Event, Lane};
use mendlog_store::{Batch, BlockRef, Damage};
use mendlog_vsr::Matched;

pub use block_server::{BlockServer, DiskLoad, Wanted};
pub use commit_record::CommitRecorder;
pub use fetch::{Fetch, FetchResult};
pub use overflow::Overflow;
pub use puller::LogPuller;
pub use relay::{Audience, RelayPicker, pass_on};
pub use shortage::Shortage;
pub use tail::Tail;

use crate::superblock_writer::LogActivity;

/// The duration of a log write is averaged over about this many writes, so that one slow write
/// changes the average little.
const WRITE_TIME_SMOOTHING: u32 = 16;

/// This replica's log: its head, commit point and matched prefix, and the batches that are still in
/// memory.
pub struct Log {
    head: Head,
    commit: Head,
    /// The highest commit point that a primary has announced. This replica may not have those
    /// blocks yet.
    heard_commit: Head,
    tail: Tail,
    uncommitted: Uncommitted,
    install: Option<Install>,
    /// Whether the local committed log has been shown not to have forked (rule 17). It is set when
    /// a view's log is proved to extend the local committed log, and cleared when a view's log
    /// contradicts it. It is false at startup.
    was_prefix_verified: bool,
    /// Accepted batches, which are kept until they are both flushed and applied.
    recent: VecDeque<Recent>,
    /// How many of the `recent` batches are flushed.
    written: usize,
    writing: bool,
    /// The index just past the last block of the most recently started write.
    writing_end: u64,
    writing_since: Instant,
    /// When the first attempt at the current write began. A lack of room ends the write.
    pending_since: Option<Instant>,
    /// A moving average of how long a write takes, or `None` before the first write has finished.
    write_time: Option<Duration>,
    not_before: Instant,
    truncations: u64,
    /// The log files may hold *debris* between the head and this block index: damaged or
    /// truncated blocks, or the remains of an interrupted write. No end mark is written over
    /// debris, which may include the last intact copy of an entry.
    debris_end: u64,
    /// Where the most recently written end marks say that the log ends.
    marked_end: Option<u64>,
    /// Whether the last log write failed. After a failure, the write's blocks may read back intact
    /// from the page cache without being on the disk.
    failed: bool,
    /// Whether it failed for lack of room.
    was_refused: bool,
}

/// What the check at startup found in the blocks between the commit point and the head.
enum Uncommitted {
    Unchecked,
    Intact,
    /// The last block of this range is damaged. Each block holds the hash of the one before it, so
    /// the rest of the range cannot be verified. This replica may have acknowledged the range, so
    /// it is neither truncated nor trusted until a view's log shows what belongs there.
    Hole(Range<u64>, Damage),
}

/// The progress of matching the local log to the log of one view.
struct Install {
    view: View,
    /// This replica's log view when the matching began. The replica had acknowledged no block that
    /// was written in a later view.
    log_view: View,
    matched: Head,
    /// The head of the log that the view started from. This is cleared once the local log matches
    /// that far, and any local blocks beyond it have been truncated.
    start: Option<Head>,
    /// The length of the log that the view started from.
    start_blocks: u64,
    /// A head that is known to be in the view's log. If the local log contains the same head, the
    /// two logs match up to it, and those blocks need not be copied.
    shortcut: Option<Head>,
    ancestry: Ancestry,
    /// A head from the view's log, kept to detect a fork. Once the local log has been matched up to
    /// the same length, the two hashes must be equal.
    expected: Option<Head>,
    /// The highest commit point that has been announced in this view.
    announced: Head,
    /// When that point last advanced beyond the view's starting log, which takes a majority.
    announced_at: Option<Instant>,
}

impl Install {
    fn has_just_committed(&self, cx: &Context) -> bool {
        self.announced_at
            .is_some_and(|at| cx.now - at < cx.tuning.gossip_period())
    }
}

/// Whether the view's log is known to extend this replica's committed log (rule 17).
///
/// The protocol normally guarantees that it does. The exception is a disk taken from a copy of the
/// cluster that has committed entries of its own. So until a comparison of hashes rules that out,
/// nothing is truncated, committed, acked or read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ancestry {
    Unproven,
    Proven,
    Disproven,
}

struct Recent {
    parent: Head,
    batch: Batch,
    /// Whether the batch lengthens the log, rather than overwriting a damaged range.
    extends: bool,
}

impl Log {
    /// Opens the log that was `found` on the disk at startup, and starts verifying its uncommitted
    /// blocks.
    pub fn open(cx: &mut Context, found: &State, used: UsedBlocks) -> Self {
        let head = found.head;
        let commit = found.commit;
        let mut tail = Tail::unknown(
            found
                .critical
                .checkpoint
                .map_or(0, |checkpoint| checkpoint.head.blocks),
        );
        tail.learn_head(commit);
        cx.run(Lane::Log, "check uncommitted blocks", move |store| {
            Finished::TailChecked(walk_durably(
                store,
                last_block(head),
                head.blocks - commit.blocks,
            ))
        });
        Self {
            head,
            commit,
            heard_commit: commit,
            tail,
            uncommitted: Uncommitted::Unchecked,
            install: None,
            was_prefix_verified: false,
            recent: VecDeque::new(),
            written: 0,
            writing: false,
            writing_end: 0,
            writing_since: cx.now,
            pending_since: None,
            write_time: None,
            not_before: cx.now,
            truncations: found.critical.truncations,
            debris_end: used.debris_end,
            marked_end: used.is_marked.then_some(used.debris_end),
            failed: false,
            was_refused: false,
        }
    }

    /// Handles the result of verifying the uncommitted blocks.
    pub fn on_checked(&mut self, cx: &mut Context, walked: &Walked<Hash>) {
        self.tail.learn_walk(walked);
        self.uncommitted = Uncommitted::Intact;
        if let Some(damage) = walked.damage() {
            self.uncommitted =
                Uncommitted::Hole(self.commit.blocks..damage.block.address.index() + 1, damage);
            cx.counters.found_damaged_blocks += 1;
            cx.event(Event::Damaged(damage));
        } else if walked.next.hash != self.commit.hash {
            // Truncate to the commit point, because the uncommitted blocks do not chain to it. That
            // happens if a crash interrupted the rewriting of a damaged range.
            self.tail.learn_head(self.commit);
            self.truncate(cx, self.commit);
        }
        self.advance(cx);
    }

    /// The end of the log, including batches that are not flushed yet.
    pub fn head(&self) -> Head {
        self.head
    }

    /// The end of the longest prefix that this replica holds and knows to be committed.
    pub fn commit(&self) -> Head {
        self.commit
    }

    /// The highest commit point that a primary has announced.
    pub fn heard_commit(&self) -> Head {
        self.heard_commit
    }

    /// The hashes of the blocks after the checkpoint.
    pub fn tail(&self) -> &Tail {
        &self.tail
    }

    /// Mutable access to the hashes of the blocks after the checkpoint, for recording hashes and
    /// moving the checkpoint.
    pub fn tail_mut(&mut self) -> &mut Tail {
        &mut self.tail
    }

    /// How many times the head has been truncated, or moved forward by a state transfer.
    pub fn truncations(&self) -> u64 {
        self.truncations
    }

    /// The damaged block beyond the commit point, if there is one. The uncommitted blocks up to and
    /// including it are called a *hole*.
    pub fn hole(&self) -> Option<Damage> {
        if let Uncommitted::Hole(_, damage) = self.uncommitted {
            Some(damage)
        } else {
            None
        }
    }

    /// The head up to which every accepted batch is flushed.
    pub fn flushed(&self) -> Head {
        self.recent
            .get(self.written)
            .map_or(self.head, |recent| recent.parent)
    }

    /// The head to record in the superblock. It covers the flushed blocks, and also any damaged
    /// range that is still being rewritten, since that range may have been acknowledged.
    pub fn recordable(&self) -> Head {
        self.recent
            .range(self.written..)
            .find(|recent| recent.extends)
            .map_or(self.head, |recent| recent.parent)
    }

    /// Whether the check at startup is done and every accepted batch is flushed.
    pub fn is_idle(&self) -> bool {
        self.is_checked() && !self.writing && self.written == self.recent.len()
    }

    /// Whether accepted batches are waiting for room on the disk, which may never come.
    pub fn is_out_of_room(&self) -> bool {
        self.was_refused && self.written < self.recent.len()
    }

    /// Whether a write is in flight.
    pub fn is_writing(&self) -> bool {
        self.writing
    }

    /// When the write began that is in flight, or has failed and will be retried.
    pub fn pending_since(&self) -> Option<Instant> {
        self.pending_since
    }

    /// The average time that recent writes took.
    pub fn usual_write_time(&self) -> Duration {
        self.write_time.unwrap_or_default()
    }

    /// The state of the log's writes, which the superblock writer must know before it starts a
    /// write of its own.
    pub fn activity(&self) -> LogActivity {
        LogActivity {
            is_writing: self.writing,
            marked_end: self.marked_end.filter(|&end| end >= self.debris_end),
        }
    }

    /// Whether the check of the uncommitted blocks at startup has finished.
    pub fn is_checked(&self) -> bool {
        !matches!(self.uncommitted, Uncommitted::Unchecked)
    }

    /// How many accepted blocks are waiting to be flushed.
    pub fn unwritten_blocks(&self) -> u64 {
        self.recent.back().map_or(0, |last| {
            last.batch
                .head()
                .blocks
                .saturating_sub(self.flushed().blocks)
        })
    }

    /// How much of the local log is known to match the current view's log. Returns `None` until
    /// matching has begun and the check at startup has finished.
    pub fn matched(&self) -> Option<Matched> {
        let install = self.install.as_ref().filter(|_| self.is_checked())?;
        Some(Matched {
            view: install.view,
            head: install.matched,
            flushed: install.matched.min(self.flushed()),
        })
    }

    /// How many blocks of the view's starting log have yet to be copied.
    pub fn short_of_start(&self) -> u64 {
        let short =
            |install: &Install| Some(install.start?.blocks.saturating_sub(install.matched.blocks));
        self.install.as_ref().and_then(short).unwrap_or(0)
    }

    /// A batch that is still in memory, by the index of its first block.
    pub fn recent(&self, start: u64) -> Option<&Batch> {
        let found = self
            .recent
            .binary_search_by_key(&start, |recent| recent.batch.start());
        found.ok().map(|nth| &self.recent[nth].batch)
    }

    /// For a new primary: marks its uncommitted log as damaged (a *hole*), up to the newest block
    /// in `newest_first` that belongs to the local log. The hole is then rewritten from the log
    /// that was fetched in the view change.
    ///
    /// This is needed because nothing else repairs uncommitted blocks, and the backups must be able
    /// to pull those blocks from the primary.
    pub fn mark_hole(&mut self, cx: &mut Context, newest_first: &[Damage]) {
        let is_ours =
            |damage: &&Damage| self.tail.name(damage.block.address.index()) == Some(damage.block);
        let Some(&damage) = newest_first.iter().find(is_ours) else {
            return;
        };
        let hole = self.commit.blocks..damage.block.address.index() + 1;
        let is_known =
            matches!(&self.uncommitted, Uncommitted::Hole(known, _) if known.end >= hole.end);
        if self.is_idle() && !hole.is_empty() && !is_known {
            self.forget(cx, u64::MAX);
            self.uncommitted = Uncommitted::Hole(hole, damage);
            cx.counters.found_damaged_blocks += 1;
            cx.event(Event::Damaged(damage));
        }
    }

    /// Starts matching the local log to the log of `view` (rule 9). Every view's log contains all
    /// committed entries, so matching starts at the commit point. `start` is the log that the view
    /// started from, and `installed` says whether the local log is already known to be a log of
    /// this view. `log_view` is the last view whose log this replica has installed.
    pub fn begin_install(
        &mut self,
        cx: &mut Context,
        view: View,
        log_view: View,
        start: Head,
        installed: bool,
    ) {
        let shortcut = Some(if installed { self.head } else { start });
        self.install = Some(Install {
            view,
            log_view,
            matched: self.commit,
            start: (!installed).then_some(start),
            start_blocks: start.blocks,
            shortcut,
            ancestry: if self.commit == Head::GENESIS {
                Ancestry::Proven
            } else {
                Ancestry::Unproven
            },
            expected: Some(start).filter(|start| start.blocks >= self.commit.blocks),
            announced: Head::GENESIS,
            announced_at: None,
        });
        self.advance(cx);
    }

    /// Records the head of the primary's log, so that its hash can be compared with the local log's
    /// to detect a fork.
    pub fn on_primary_head(&mut self, cx: &mut Context, head: Head) {
        if let Some(install) = &mut self.install
            && install.expected.is_none()
            && head.blocks >= self.commit.blocks
        {
            install.expected = Some(head);
            self.advance(cx);
        }
    }

    /// Whether a hash has proved that the current view's log extends this replica's committed log.
    pub fn is_prefix_verified(&self) -> bool {
        self.install
            .as_ref()
            .is_some_and(|install| install.ancestry == Ancestry::Proven)
    }

    /// Whether this log has been shown not to have forked, so that peers may pull from it or fetch
    /// its checkpoint.
    pub fn is_proven_unforked(&self) -> bool {
        self.was_prefix_verified
    }

    /// The address and hash of a block, if the hash is known without reading history.
    pub fn name(&self, index: u64) -> Option<BlockRef> {
        let last_committed = last_block(self.commit);
        if last_committed.address.index() == index {
            Some(last_committed)
        } else {
            self.tail.name(index)
        }
    }

    /// Whether a log with this head is known to differ from what this replica has committed, or has
    /// matched in this view.
    pub fn contradicts(&self, head: Head) -> bool {
        let theirs = last_block(head);
        head.blocks
            <= self
                .install
                .as_ref()
                .map_or(self.commit, |install| install.matched)
                .blocks
            && self
                .name(theirs.address.index())
                .is_some_and(|ours| ours != theirs)
    }

    /// Records a commit point from the protocol. The local commit point advances toward it, as far
    /// as the local log is known to match the view's.
    pub fn on_commit(&mut self, cx: &mut Context, commit: Head) {
        self.heard_commit = self.heard_commit.max(commit);
        if let Some(install) = &mut self.install {
            if commit.blocks > install.announced.blocks.max(install.start_blocks) {
                install.announced_at = Some(cx.now);
            }
            install.announced = install.announced.max(commit);
        }
        self.advance(cx);
    }

    /// Accepts the next batch of the view's log. If the local log has different blocks there, it is
    /// truncated first. Returns false, and does nothing, if the batch does not directly follow the
    /// matched prefix, or if the local log is known to have forked. It also returns false if the
    /// batch raises the level to one that this process does not offer, and the replica then stops.
    pub fn accept(&mut self, cx: &mut Context, batch: &Batch) -> bool {
        let Some(parent) = self
            .matched()
            .map(|matched| matched.head)
            .filter(|&head| batch.follows(head))
        else {
            return false;
        };
        if !cx.levels.admit(batch) {
            // The batch needs a level that this process does not offer. Poll again at once, so that
            // the replica stops (rule 18).
            cx.wake = cx.now;
            return false;
        }
        match &mut self
            .install
            .as_mut()
            .expect("it has matched something")
            .ancestry
        {
            Ancestry::Disproven => return false,
            ancestry => *ancestry = Ancestry::Proven,
        }
        // Truncate if a local block's hash is known and differs. A damaged local block is not
        // by itself a reason to truncate, since that could drop an acknowledged entry.
        let differs = |name: BlockRef| {
            self.tail
                .name(name.address.index())
                .is_some_and(|ours| ours != name)
        };
        let straddles_head = (batch.start() + 1..batch.head().blocks).contains(&self.head.blocks);
        if straddles_head
            || self.supersedes_hole(batch)
            || batch
                .blocks()
                .iter()
                .any(|block| differs(block.block().name()))
        {
            self.truncate(cx, parent);
        }
        if batch.start() == self.head.blocks {
            self.head = batch.head();
            self.queue(
                cx,
                Recent {
                    parent,
                    batch: batch.clone(),
                    extends: true,
                },
            );
        } else if let Uncommitted::Hole(hole, damage) = &mut self.uncommitted
            && hole.start < batch.head().blocks
        {
            hole.start = batch.head().blocks;
            if hole.is_empty() {
                cx.counters.repaired_blocks += 1;
                cx.event(Event::Repaired(damage.block.address));
                self.uncommitted = Uncommitted::Intact;
            }
            self.queue(
                cx,
                Recent {
                    parent,
                    batch: batch.clone(),
                    extends: false,
                },
            );
        }
        self.install
            .as_mut()
            .expect("it has matched something")
            .matched = batch.head();
        self.advance(cx);
        true
    }

    /// Whether `batch` starts at a block of a hole whose hash is unknown, and was written in a view
    /// later than this replica's log view.
    ///
    /// This replica cannot have acknowledged such a batch or anything that follows it in the view's
    /// log, so the hole may be truncated. If the hole were overwritten in place instead, a crash
    /// could leave blocks of two different logs below the head, and they would look like damage.
    fn supersedes_hole(&self, batch: &Batch) -> bool {
        let (Uncommitted::Hole(hole, _), Some(install)) = (&self.uncommitted, &self.install) else {
            return false;
        };
        hole.contains(&batch.start())
            && self.tail.name(batch.start()).is_none()
            && batch.stamp().view > install.log_view
    }

    /// Moves the head forward to a peer's checkpoint, for a state transfer. This loses nothing:
    /// each block that this replica held is either part of the checkpoint's history or was never
    /// committed.
    pub fn skip_to_checkpoint(&mut self, cx: &mut Context, to: Head) {
        self.tail = Tail::unknown(to.blocks);
        self.skip(cx, to, Ancestry::Unproven);
    }

    /// The current view's commit point, once its log is known to extend this replica's.
    pub fn announced_commit(&self) -> Option<Head> {
        let install = self
            .install
            .as_ref()
            .filter(|_| self.is_prefix_verified())?;
        Some(install.announced)
    }

    /// Whether that point is more than a window beyond the head.
    pub fn is_far_behind(&self, cx: &Context) -> bool {
        self.announced_commit()
            .is_some_and(|it| it.blocks.saturating_sub(self.head.blocks) > cx.tuning.window_blocks)
    }

    /// Whether the view, whose log ends at `target`, shows that it has a majority: it has just committed
    /// a batch of its own, or has nothing left to commit.
    pub fn is_view_committing(&self, cx: &Context, target: Head) -> bool {
        self.install.as_ref().is_some_and(|install| {
            install.has_just_committed(cx)
                || install.announced_at.is_some() && target.blocks <= install.announced.blocks
        })
    }

    /// Whether the view has just committed a batch that is over `margin` blocks beyond this log, and so
    /// does not need this replica.
    pub fn is_left_out(&self, cx: &Context, margin: u64) -> bool {
        self.install.as_ref().is_some_and(|install| {
            install.has_just_committed(cx)
                && install.announced.blocks.saturating_sub(self.head.blocks) > margin
        })
    }

    /// Moves the head forward to the [announced commit point](Self::announced_commit), as if the
    /// blocks up to there had been copied and then damaged. The caller must have them fetched.
    pub fn skip_to_commit(&mut self, cx: &mut Context, to: Head) {
        assert_eq!(Some(to), self.announced_commit());
        cx.event(Event::SkippedAhead(to.position));
        self.tail.truncate(self.commit.blocks);
        self.tail.learn_head(to);
        self.skip(cx, to, Ancestry::Proven);
    }

    fn skip(&mut self, cx: &mut Context, to: Head, ancestry: Ancestry) {
        assert!(self.is_idle() && to.blocks >= self.head.blocks);
        self.forget(cx, u64::MAX);
        self.head = to;
        self.commit = to;
        self.truncations = self.truncations.wrapping_add(1);
        self.uncommitted = Uncommitted::Intact;
        if let Some(install) = &mut self.install {
            install.matched = to;
            install.ancestry = ancestry;
        }
        self.advance(cx);
    }

    /// Drops old batches from memory, and starts a write of the unflushed batches if one may start
    /// now. `recorded_truncations` is the truncation count in the superblock on the disk. It is
    /// `None` until this process has written a superblock, and while a superblock is being written.
    /// `applied` is how many blocks the state machine has applied.
    pub fn poll(&mut self, cx: &mut Context, recorded_truncations: Option<u64>, applied: u64) {
        // Drop the applied batches from memory. If the state machine is far behind, drop old
        // unapplied batches too. The state machine will read those from the disk.
        let keep_from = self
            .commit
            .blocks
            .saturating_sub(cx.tuning.max_lag_blocks());
        self.forget(cx, applied.max(keep_from));
        if self.is_idle() {
            self.pending_since = None;
        }

        // After a truncation, do not write until the superblock records the truncation. Until then,
        // the head in the superblock refers to blocks that this write would overwrite.
        let may_write = !self.writing && recorded_truncations == Some(self.truncations);
        if !may_write || self.written == self.recent.len() || !cx.due(self.not_before) {
            return;
        }
        let mut hashes = Vec::new();
        let mut blocks = Vec::new();
        let mut last = None;
        let mut has_small_batch = false;
        // A small batch's commit cannot be recorded during this write, so keep the write short.
        let delays_small_batch = self
            .recent
            .range(..self.written)
            .next_back()
            .is_some_and(|it| {
                it.batch.blocks().len() < LARGE_BATCH_BLOCKS
                    && it.batch.head().blocks > self.commit.blocks
            });
        let first_extends = self.recent[self.written].extends;
        for Recent { batch, extends, .. } in self.recent.range(self.written..) {
            // Never put new blocks in the same write as blocks that repair a damaged range. Repairs
            // are first saved in a separate file. If the write were interrupted, the new blocks
            // could be in that file alone, and the log would seem to have lost them.
            if *extends != first_extends {
                break;
            }
            let is_large = batch.blocks().len() >= LARGE_BATCH_BLOCKS;
            if is_large && (has_small_batch || delays_small_batch && !blocks.is_empty()) {
                break;
            }
            if (blocks.len() + batch.blocks().len()) as u64 >= UNRECORDED_BLOCKS {
                break;
            }
            has_small_batch |= !is_large;
            hashes.push(batch.head().hash);
            blocks.extend(batch.blocks().iter().map(|block| block.block().clone()));
            last = batch.blocks().last();
            // Small batches that have piled up go in one long write, since each write costs a
            // superblock too. Otherwise a slow disk could never catch up with them.
            if is_large && blocks.len() >= MAX_WRITE_BLOCKS {
                break;
            }
        }
        self.writing = true;
        self.writing_since = cx.now;
        self.pending_since.get_or_insert(cx.now);
        let first = &self.recent[self.written];
        self.writing_end = first.batch.start() + blocks.len() as u64;
        if first.extends {
            let last = last.filter(|_| self.writing_end >= self.debris_end);
            // Write no marks where the rest of the view's starting log belongs, either. An operator
            // may have put the only copy of an entry back there since startup looked for debris.
            let start_blocks = self.install.as_ref().map_or(0, |it| it.start_blocks);
            let last = last.filter(|_| self.writing_end >= start_blocks);
            self.marked_end = last.map(|_| self.writing_end);
            let is_over_unknown_log = first.batch.start() < self.debris_end
                && first.batch.start() < cx.store.unknown_log().blocks.end;
            let replacing = is_over_unknown_log.then(|| blocks.clone());
            let write = match last {
                Some(last) => cx.store.plan_marked_append(blocks, last),
                None => cx.store.plan_write(&blocks),
            };
            let Some(blocks) = replacing else {
                return cx.write(write, Purpose::Append(hashes));
            };
            return cx.run(Lane::Log, "append", move |store| {
                let set_aside = store.set_aside_before_writing(&blocks);
                let written = set_aside.and_then(|()| write.perform(store.disk()));
                Finished::Appended(written.map(|()| hashes))
            });
        }
        // Overwriting a damaged range takes several steps: the old blocks are read first, and a
        // copy of them may be saved. So it runs as a job, and not as a single `Write`.
        let after_failure = self.failed;
        cx.run(Lane::Log, "append", move |store| {
            Finished::Appended(store.repair(&blocks, after_failure).map(|()| hashes))
        });
    }

    /// Handles the result of a write to the log. A failed write is retried after a pause.
    pub fn on_appended(&mut self, cx: &mut Context, result: io::Result<Vec<Hash>>) {
        self.writing = false;
        let took = cx.now - self.writing_since;
        cx.counters.log_appends.observe(took);
        let usual = self.write_time.unwrap_or(took);
        self.write_time = Some((usual * (WRITE_TIME_SMOOTHING - 1) + took) / WRITE_TIME_SMOOTHING);
        self.failed = result.is_err();
        self.was_refused = result.as_ref().is_err_and(|error| {
            use io::ErrorKind::{QuotaExceeded, StorageFull};
            matches!(error.kind(), StorageFull | QuotaExceeded)
        });
        if !self.failed || self.was_refused {
            self.pending_since = None;
        }
        match result {
            // Count a batch as flushed only if it is still in the log. Some of the written batches
            // may have been truncated while the write was in flight.
            Ok(hashes) => {
                let pairs = self.recent.range(self.written..).zip(hashes);
                self.written += pairs
                    .take_while(|(recent, hash)| recent.batch.head().hash == *hash)
                    .count();
            }
            Err(error) => {
                self.debris_end = self.debris_end.max(self.writing_end);
                self.marked_end = None;
                self.not_before = cx.write_failed(&error);
            }
        }
    }

    /// Panics unless the checkpoint, commit point, matched prefix and head are in that order.
    pub fn check_invariants(&self) {
        let commit = self.commit.blocks;
        let head = self.head.blocks;
        assert!(
            self.tail.base() <= commit,
            "history is beyond the commit point"
        );
        assert!(commit <= head, "the commit point is beyond the head");
        if let Some(install) = &self.install {
            assert!(
                (commit..=head).contains(&install.matched.blocks),
                "the matched log is not between the commit point and the head"
            );
        }
        assert!(
            self.written <= self.recent.len(),
            "more batches are flushed than are held"
        );
        if let Some(last) = self.recent.back() {
            assert!(
                last.batch.head().blocks <= head,
                "a truncated batch is still queued"
            );
        }
    }

    /// Advances the matched prefix and the commit point after any change. Once the log that the
    /// view started from is matched, any local blocks beyond the matched prefix are truncated.
    fn advance(&mut self, cx: &mut Context) {
        let intact = match &self.uncommitted {
            Uncommitted::Unchecked => return,
            Uncommitted::Intact => self.head.blocks,
            Uncommitted::Hole(hole, _) => hole.start,
        };
        let Some(install) = &mut self.install else {
            return;
        };
        if let Some(head) = install
            .shortcut
            .take()
            .filter(|&head| head.blocks <= intact && self.tail.has(head))
        {
            install.matched = install.matched.max(head);
        }
        let matched = install.matched;
        if let Some(expected) = install
            .expected
            .take_if(|expected| expected.blocks <= matched.blocks)
        {
            self.compare(expected);
        }
        let Some(install) = self
            .install
            .as_mut()
            .filter(|install| install.ancestry == Ancestry::Proven)
        else {
            return;
        };
        self.was_prefix_verified = true;
        if install
            .start
            .take_if(|start| matched.blocks >= start.blocks)
            .is_some()
        {
            self.truncate(cx, matched);
        }
        let commit = self.heard_commit.min(matched);
        if self.tail.has(commit) {
            self.commit = self.commit.max(commit);
        }
    }

    /// Compares `expected`, a head of the view's log, with the local block at the same index. This
    /// proves or disproves that the view's log extends the local log. Nothing is concluded if the
    /// local hash is unknown, as it may be after a state transfer.
    fn compare(&mut self, expected: Head) {
        let theirs = last_block(expected);
        let (Some(ours), Some(install)) = (self.name(theirs.address.index()), &mut self.install)
        else {
            return;
        };
        if ours != theirs {
            install.ancestry = Ancestry::Disproven;
            self.was_prefix_verified = false;
        } else if install.ancestry == Ancestry::Unproven {
            install.ancestry = Ancestry::Proven;
        }
    }

    /// Drops the uncommitted blocks after `to`.
    fn truncate(&mut self, cx: &mut Context, to: Head) {
        assert!(
            to.blocks >= self.commit.blocks,
            "a committed entry is never cut"
        );
        if to == self.head {
            return;
        }
        let written_end = self.recordable().blocks.max(self.writing_end);
        self.debris_end = self.debris_end.max(written_end);
        while let Some(recent) = self
            .recent
            .pop_back_if(|recent| recent.batch.start() >= to.blocks)
        {
            recent
                .batch
                .blocks()
                .iter()
                .for_each(|block| cx.store.unpin(block.block()));
        }
        self.written = self.written.min(self.recent.len());
        self.tail.truncate(to.blocks);
        self.head = to;
        self.uncommitted = Uncommitted::Intact;
        self.truncations = self.truncations.wrapping_add(1);
        cx.event(Event::Truncated(to.position));
    }

    /// Queues an accepted batch to be written, and keeps its blocks in the cache meanwhile.
    fn queue(&mut self, cx: &mut Context, recent: Recent) {
        for block in recent.batch.blocks() {
            self.tail.learn(block.block().name());
            cx.store.pin(block.block());
        }
        self.recent.push_back(recent);
    }

    /// Drops from memory the flushed batches that lie within the first `blocks` blocks of the log.
    fn forget(&mut self, cx: &mut Context, blocks: u64) {
        while self.written > 0
            && let Some(recent) = self
                .recent
                .pop_front_if(|recent| recent.batch.head().blocks <= blocks)
        {
            self.written -= 1;
            recent
                .batch
                .blocks()
                .iter()
                .for_each(|block| cx.store.unpin(block.block()));
        }
    }
}
