//! The applier owns the state machine. It reads the checkpoint's manifest, waits for any missing
//! tables, and opens the state machine. From then on it applies the log and installs each new
//! checkpoint.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use mendlog_base::{Hash, Head, Instant, Position};
use mendlog_datadir::superblock::{Critical, Gap};
use mendlog_replica_api::config::SHORT_REPLAY_ENTRIES;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Generation};
use mendlog_replication::log::Log;
use mendlog_replication::repair::{Cause, Repairer, StepId};
use mendlog_state::{Handles, Manifest, StateMachine};
use mendlog_store::{Address, BlockRef, FileName, PruneFloor, TableName};

use super::file_gc::FileGc;
use super::log_check::Check;
use super::maintenance::{MaintenanceRunner, Progress};
use super::pipeline::{ApplyPipeline, Need};
use super::state_transfer::StateTransfer;
use super::stepper::Stepper;
use super::{
    Applied, CheckpointSet, Manifests, ReloadAction, StateMachineFinished, Swept, segments_in,
};
use crate::budget::Budget;
use crate::{CallToken, Effect, Event, Lane, Reply, StateTransferProgress};

/// The state machine's life cycle, and the background work on its tables.
pub(crate) struct Applier {
    pub checkpoints: CheckpointSet,
    generation: Generation,
    seed: u64,
    stage: Stage,
    check: Check,
    state_transfer: StateTransfer,
    file_gc: FileGc,
    /// While a table is being recomputed: the log length, in blocks, that the replay must reach.
    replay_through: Option<u64>,
    /// The commit point at startup, in blocks. The state machine counts as loading until it has
    /// applied the log that far. The field is cleared if the state machine is reloaded from another
    /// checkpoint.
    load_through: Option<u64>,
    /// When one of the applier's jobs last made progress, or the state machine was last reloaded.
    /// This is used to detect a stuck state machine.
    worked_at: Instant,
    /// Clients' calls for the state hash that arrived after the running scan of the state began.
    /// They wait for the next scan.
    hash_calls: Vec<CallToken>,
    /// The state hash calls that the running scan of the state will answer.
    hashing_for: Vec<CallToken>,
    /// Whether the state machine must stay closed, because something else has its memory.
    is_suspended: bool,
}

/// The steps of opening the state machine, in order.
enum Stage {
    /// The manifest has not been read. The value is the damaged block that stopped the last read,
    /// if any. The next read waits for that block's repair.
    Unread(Option<BlockRef>),
    Reading,
    /// The manifest has been read, and the checkpoint's tables may still be being fetched.
    Read,
    Opening(Opening),
    Open(Box<Open>),
}

/// A checkpoint that is being loaded.
struct Opening {
    /// The unfinished parts of the load, by part number. The parts run in parallel.
    parts: BTreeMap<usize, Stepper<Option<Handles>>>,
    /// The loaded state machine, returned by the part that finished last. It waits here until the
    /// results of the other parts' jobs have arrived too.
    result: Option<Handles>,
}

struct Open {
    state_machine: StateMachine,
    pipeline: ApplyPipeline,
    maintenance: MaintenanceRunner,
    /// A checkpoint that has been written, but cannot be installed until the local log is flushed
    /// up to the checkpoint's head.
    pending: Option<Manifest>,
    hashing: Option<Stepper<(Position, Hash)>>,
}

impl Applier {
    /// The seed of the state machine's hash tables.
    #[cfg(test)]
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Creates an applier that will open the checkpoint named in the superblock. `seed` seeds the
    /// state machine's hash tables.
    pub fn new(critical: &Critical, log: &Log, seed: u64) -> Self {
        let current = critical.checkpoint;
        let previous = critical.previous;
        let gap = critical.gap;
        Self {
            checkpoints: CheckpointSet::unread(current, previous, gap, critical.floor),
            generation: Generation::default(),
            seed,
            stage: Stage::Unread(None),
            check: Check::new(log.commit(), log.tail(), gap.is_some()),
            state_transfer: StateTransfer::default(),
            file_gc: FileGc::default(),
            replay_through: None,
            load_through: Some(log.commit().blocks),
            worked_at: Instant(0),
            hash_calls: Vec::new(),
            hashing_for: Vec::new(),
            is_suspended: false,
        }
    }

    /// The state machine's generation, which increases at each reload so that results of older jobs
    /// can be ignored.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// How much of the log has been applied, or `None` until the state machine is open.
    pub fn applied(&self) -> Option<Head> {
        if let Stage::Open(open) = &self.stage {
            Some(open.pipeline.applied())
        } else {
            None
        }
    }

    /// See [`ApplyPipeline::unknown_entry`].
    pub fn unknown_entry(&self, commit: Head) -> Option<Position> {
        if let Stage::Open(open) = &self.stage {
            open.pipeline.unknown_entry(commit)
        } else {
            None
        }
    }

    /// Whether the state machine is still loading its checkpoint or replaying the log after a
    /// restart, and is making progress.
    pub fn is_loading(&self, cx: &Context) -> bool {
        let is_behind = |blocks| self.applied().is_none_or(|applied| applied.blocks < blocks);
        self.load_through.is_some_and(is_behind) && !self.is_stuck(cx)
    }

    /// Whether enough of the disk has been verified for this replica to count in quorums again
    /// after a restart.
    ///
    /// A replica that is rebuilding, because its disk `was_empty` or a state transfer is under way,
    /// must verify the whole log after its checkpoint. Any other replica already had that log
    /// before the restart, so it verifies only the newest blocks. If an older block is bad, it is
    /// repaired later like any other damaged block, and the replica's acks and reports stay the
    /// same.
    ///
    /// A disk that `is_full` cannot finish its state transfer, and reads may be waiting for its ack.
    /// So unless it was empty it counts without the checkpoint, as it would had it not restarted.
    pub fn may_count(&self, cx: &Context, was_empty: bool, is_full: bool) -> bool {
        if is_full && !was_empty && self.checkpoints.gap.is_some() {
            return self.checkpoints.log_checked || self.skipped().is_some();
        }
        let is_rebuilding = was_empty || self.checkpoints.gap.is_some();
        self.checkpoints.is_checked() || !is_rebuilding && self.check.has_checked_end(cx)
    }

    /// Records that the commit point has skipped from `from` to `to`, and has the log between them
    /// fetched. The state machine stays open, and waits for it.
    pub fn on_skip(&mut self, from: Head, to: Head) {
        let segments = self.checkpoints.segments();
        let gap = self.checkpoints.gap.get_or_insert(Gap {
            lacks_checkpoint_tables: false,
            from: segments,
            until: segments,
            tail: 0,
        });
        gap.tail = to.blocks;
        self.checkpoints.log_checked = false;
        self.check.extend(from, to);
    }

    /// The log blocks after the checkpoint that may have been skipped, once the check has come down
    /// to them and until it has fetched them.
    pub fn skipped(&self) -> Option<Range<u64>> {
        let gap = self.checkpoints.gap?;
        Some(self.check.unchecked()).filter(|it| !it.is_empty() && it.end <= gap.tail)
    }

    /// Whether the log is being replayed to recreate a lost table.
    pub fn is_recomputing(&self) -> bool {
        self.replay_through.is_some()
    }

    /// Whether no job has made progress for the apply stall timeout. The answer is meaningful only
    /// while there is work to do.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        cx.now - self.worked_at > cx.tuning.apply_stall_timeout()
    }

    /// When the running job of the log check began, if one is running.
    pub fn checking_log_since(&self) -> Option<Instant> {
        self.check.running_since()
    }

    /// How many blocks a state transfer has yet to fetch.
    pub fn missing_blocks(&self) -> u64 {
        self.state_transfer.missing_blocks(&self.checkpoints)
    }

    /// How many maintenance tasks (flushes, compactions and checkpoints) are running.
    pub fn maintenance(&self) -> usize {
        if let Stage::Open(open) = &self.stage {
            open.maintenance.count()
        } else {
            0
        }
    }

    /// The progress of the state transfer, if one is under way.
    pub fn catch_up(&self, cx: &Context) -> Option<StateTransferProgress> {
        self.state_transfer.status(cx, &self.checkpoints)
    }

    /// Queues a call for the state hash.
    pub fn request_hash(&mut self, token: CallToken) {
        self.hash_calls.push(token);
    }

    /// Removes from the apply pipeline the batches beyond the commit point, since a new view may
    /// replace them.
    pub fn drop_uncommitted(&mut self, commit: Head) {
        if let Stage::Open(open) = &mut self.stage {
            open.pipeline.drop_uncommitted(commit);
        }
    }

    /// Advances the verification of the log after the checkpoint. Fetching skipped blocks uses up
    /// disk space, so that part is left to [`Self::poll_growth`].
    pub fn poll_check(&mut self, cx: &mut Context, repairer: &Repairer) {
        let skipped = self.skipped().unwrap_or_default();
        if skipped.is_empty() {
            self.check.poll(cx, repairer, self.generation);
        }
        self.state_transfer
            .observe_tail(skipped.end - skipped.start);
        self.checkpoints.log_checked = self.check.is_settled(repairer);
        if let Some(gap) = self
            .checkpoints
            .gap
            .as_mut()
            .filter(|_| self.check.is_done())
        {
            gap.tail = 0;
        }
    }

    /// Advances the work that clients may be waiting for: opening the state machine, and applying
    /// the log.
    pub fn poll_state_machine(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        repairer: &Repairer,
        budget: &mut Budget,
        need: Need,
    ) {
        let generation = self.generation;
        let checkpoints = &self.checkpoints;
        match &mut self.stage {
            Stage::Unread(blocked) if blocked.is_none_or(|block| !repairer.wants(&block)) => {
                let current = checkpoints.current;
                let previous = checkpoints.previous;
                self.stage = Stage::Reading;
                cx.run(Lane::Background, "read manifest", move |store| {
                    StateMachineFinished::Manifests(
                        Manifests::read(store, current, previous).map(Box::new),
                    )
                    .into_finished(generation)
                });
            }
            Stage::Read if self.is_suspended => {}
            // Do not open the state machine while files are being deleted: the replay may write a
            // new file with the same name as one that is about to be removed.
            Stage::Read if checkpoints.has_whole_checkpoint() && !self.file_gc.removing => {
                let manifest = checkpoints.manifest().cloned();
                let parts = StateMachine::open_in_parts(&cx.store, manifest, self.seed);
                self.stage = Stage::Opening(Opening {
                    parts: parts.into_iter().map(Stepper::new).enumerate().collect(),
                    result: None,
                });
                cx.wake = cx.now;
            }
            Stage::Opening(opening) => {
                for (&number, part) in opening.parts.iter_mut().take(budget.loading_jobs) {
                    if part.is_ready(cx, repairer) {
                        let wrap = move |stepped| StateMachineFinished::Opening(number, stepped);
                        part.step(cx, "open state machine", generation, wrap);
                    }
                }
            }
            Stage::Open(open) => {
                open.pipeline
                    .poll(cx, log, repairer, need, &mut budget.replay);
                if let Some(manifest) = open
                    .pending
                    .take_if(|it| it.checkpoint.head.blocks <= log.flushed().blocks)
                {
                    self.install_checkpoint(cx, manifest, log);
                }
                self.poll_hash(cx, repairer);
            }
            _ => {}
        }
    }

    /// Advances state transfer and maintenance (flushes, compactions and checkpoints). These are
    /// polled separately because they use up disk space.
    pub fn poll_growth(&mut self, cx: &mut Context, repairer: &Repairer, budget: &mut Budget) {
        if self.skipped().is_some() {
            self.check.poll(cx, repairer, self.generation);
        }
        self.state_transfer
            .poll(cx, &mut self.checkpoints, repairer, &mut budget.sweeps);
        if let Stage::Open(open) = &mut self.stage {
            let applied = Progress {
                state_machine: &open.state_machine,
                head: open.pipeline.applied(),
            };
            open.maintenance
                .poll(cx, applied, self.generation, repairer, budget);
            self.replay_through.take_if(|blocks| {
                open.pipeline.applied().blocks >= *blocks && open.maintenance.count() == 0
            });
        }
    }

    /// Notes whether the disk has no room for tables.
    pub fn set_disk_full(&mut self, is_full: bool) {
        if let Stage::Open(open) = &mut self.stage {
            open.pipeline.set_disk_full(is_full);
        }
    }

    /// On a full disk, advances only the maintenance tasks that keep the log up to `commit` from
    /// being applied. Reads wait for that. After a restart most of these tables are on the disk
    /// already, so writing them again takes no room.
    pub fn poll_stalling_tasks(
        &mut self,
        cx: &mut Context,
        repairer: &Repairer,
        budget: &mut Budget,
        commit: Head,
    ) {
        if let Stage::Open(open) = &mut self.stage
            && open.pipeline.applied().blocks < commit.blocks
        {
            let applied = Progress {
                state_machine: &open.state_machine,
                head: open.pipeline.applied(),
            };
            open.maintenance
                .poll_stalling(cx, applied, self.generation, repairer, budget);
        }
    }

    /// Advances the hashing of the receipt tree. Hashing writes nothing, so it continues when the
    /// disk is full.
    pub fn poll_receipt_tree(&mut self, cx: &mut Context, repairer: &Repairer) {
        if let Stage::Open(open) = &mut self.stage {
            open.maintenance
                .poll_receipt_tree(cx, self.generation, repairer);
        }
    }

    /// Deletes obsolete tables and pruned history. `recorded` is the superblock on the disk, and no
    /// file that it refers to is deleted. `removable` is the boundary below which history may be
    /// deleted.
    pub fn poll_file_gc(
        &mut self,
        cx: &mut Context,
        recorded: Option<&Critical>,
        removable: PruneFloor,
    ) {
        self.file_gc
            .poll(cx, &self.checkpoints, recorded, removable);
    }

    /// Whether the deletion of the files below the prune floor has finished. A file whose deletion
    /// failed may remain.
    pub fn has_removed_to_floor(&self) -> bool {
        self.file_gc.has_removed(self.checkpoints.floor)
    }

    /// Raises the prune floor, so that history below it is no longer repaired or read. The files
    /// are deleted later, once the superblock records the new floor.
    pub fn raise_floor(&mut self, cx: &mut Context, floor: PruneFloor, repairer: &mut Repairer) {
        self.checkpoints.raise_floor(floor);
        cx.store.set_floor(floor);
        repairer.retain(|block, cause| !cause.is_own() || !floor.covers(block.address));
        cx.wake = cx.now;
    }

    /// Handles the result of a job. Returns the batches that it applied, if any.
    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        finished: StateMachineFinished,
        log: &mut Log,
        repairer: &mut Repairer,
    ) -> Vec<Applied> {
        // Record the time of the last progress, which is used to detect a stuck state machine. A
        // job that only loaded batches or looked up their IDs does not count, since such jobs keep
        // finishing even when applying is stuck.
        if !matches!(&finished, StateMachineFinished::ApplyPipeline(progress) if !progress.has_applied())
        {
            self.worked_at = cx.now;
        }
        let checkpoints = &mut self.checkpoints;
        match (finished, &mut self.stage) {
            (StateMachineFinished::LogChecked(walked), _) => {
                self.check
                    .on_walked(cx, &walked, log.tail_mut(), checkpoints, repairer)
            }
            (StateMachineFinished::Manifests(Ok(mut manifests)), _) => {
                manifests
                    .previous
                    .take_if(|manifest| checkpoints.previous != Some(manifest.checkpoint));
                checkpoints.previous = manifests
                    .previous
                    .as_ref()
                    .map(|manifest| manifest.checkpoint);
                checkpoints.listing = None;
                checkpoints.manifests = Some(*manifests);
                self.stage = Stage::Read;
            }
            (StateMachineFinished::Manifests(Err(unread)), _) => {
                checkpoints.listing = unread.listing;
                unread
                    .damage
                    .iter()
                    .for_each(|&damage| checkpoints.report(cx, repairer, damage));
                self.stage = Stage::Unread(unread.damage.first().map(|damage| damage.block));
            }
            (StateMachineFinished::Opening(number, stepped), Stage::Opening(opening)) => {
                let part = opening
                    .parts
                    .get_mut(&number)
                    .expect("a part stays until it has ended");
                if let Some(result) = part.on_stepped(cx, stepped, checkpoints, repairer) {
                    opening.parts.remove(&number);
                    opening.result = opening.result.take().or(result);
                }
                if let Some(handles) = opening.result.take_if(|_| opening.parts.is_empty()) {
                    self.open(handles, log.commit());
                }
            }
            (StateMachineFinished::ApplyPipeline(progress), Stage::Open(open)) => {
                let applied = open
                    .pipeline
                    .on_progress(cx, progress, checkpoints, repairer);
                if let Some((published, reader)) = open
                    .pipeline
                    .take_published()
                    .zip(checkpoints.state_machine.as_mut())
                {
                    reader.advance(published);
                }
                open.maintenance.collect();
                return applied;
            }
            (StateMachineFinished::MaintenanceTask(number, stepped), Stage::Open(open)) => {
                // Keep only the newest checkpoint that has been written. Jobs finish in any order,
                // so an older checkpoint may arrive late, after its tables have been deleted.
                let made = open
                    .maintenance
                    .on_stepped(cx, number, stepped, checkpoints, repairer);
                let segments = |manifest: &Manifest| segments_in(Some(manifest.checkpoint));
                let newest = made
                    .into_iter()
                    .chain(open.pending.take())
                    .max_by_key(segments);
                open.pending = newest.filter(|newest| segments(newest) > checkpoints.segments());
            }
            (StateMachineFinished::Hashing(stepped), Stage::Open(open)) => {
                if let Some((position, hash)) = open
                    .hashing
                    .as_mut()
                    .and_then(|it| it.on_stepped(cx, stepped, checkpoints, repairer))
                {
                    open.hashing = None;
                    let replies = self
                        .hashing_for
                        .drain(..)
                        .map(|token| Effect::Reply(token, Ok(Reply::StateHash(position, hash))));
                    cx.effects.extend(replies);
                }
            }
            _ => unreachable!(
                "the stage moves on only when its job has come back, or with a new generation"
            ),
        }
        Vec::new()
    }

    /// Passes the result of a sweep job (a check of some stored blocks) to the state transfer.
    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        repairer: &mut Repairer,
    ) {
        self.state_transfer
            .on_swept(cx, id, swept, repairer, &self.checkpoints);
    }

    /// Handles a listing of the files on the disk, and deletes the obsolete ones.
    pub fn on_listed(
        &mut self,
        cx: &mut Context,
        files: io::Result<Vec<FileName>>,
        recorded: Option<&Critical>,
        wanted: &[u32],
        removable: PruneFloor,
    ) {
        self.file_gc
            .on_listed(cx, files, &self.checkpoints, recorded, wanted, removable);
    }

    /// Records that the job that deletes obsolete files has finished.
    pub fn on_removed(&mut self) {
        self.file_gc.removing = false;
    }

    /// Rewrites a lost account table from the accounts in memory. The repairer notices the restored
    /// blocks when it next rereads the local disk.
    pub fn write_again(&mut self, cx: &mut Context, account_table: TableName) {
        if let Stage::Open(open) = &mut self.stage
            && open.maintenance.write_again(account_table)
        {
            cx.event(Event::Rewriting(FileName::Table(account_table)));
            cx.wake = cx.now;
        }
    }

    /// Closes the state machine, and reloads it from the checkpoint that `reload_action` names. The
    /// log must already reach that checkpoint.
    pub fn start_over(
        &mut self,
        cx: &mut Context,
        reload_action: ReloadAction,
        log: &mut Log,
        repairer: &mut Repairer,
    ) {
        cx.event(reload_action.event());
        self.worked_at = cx.now;
        self.load_through = None;
        self.replay_through =
            matches!(reload_action, ReloadAction::Recompute(_)).then_some(log.commit().blocks);
        let checkpoints = reload_action.applied_to(&self.checkpoints);
        cx.store.set_floor(checkpoints.floor);
        let closed = (
            std::mem::replace(&mut self.checkpoints, checkpoints),
            std::mem::replace(&mut self.stage, Stage::Unread(None)),
        );
        cx.run(Lane::Background, "close state machine", move |_| {
            drop(closed);
            Finished::Nothing
        });
        log.tail_mut().rebase(reload_action.head().blocks);
        self.generation.0 += 1;
        self.check = Check::new(log.commit(), log.tail(), true);
        self.hash_calls.append(&mut self.hashing_for);
        self.state_transfer.restart(self.checkpoints.gap.is_some());
        repairer.retain(|block, cause| {
            matches!(
                (block.address, cause),
                (Address::Log(_), Cause::Damage | Cause::Candidacy)
            )
        });
    }

    /// Whether the applier has no work that closing the state machine would interrupt, other than
    /// applying the log.
    pub fn can_suspend(&self) -> bool {
        self.check.is_done()
            && self.checkpoints.gap.is_none()
            && !self.is_recomputing()
            && (self.is_suspended || matches!(self.stage, Stage::Open(_)))
    }

    /// Whether the state machine is being kept closed.
    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Closes the state machine to release its memory, until [`Self::resume`]. It is then loaded
    /// from the current checkpoint, as after a restart.
    pub fn suspend(&mut self, cx: &mut Context) {
        assert!(self.can_suspend(), "a busy applier is suspended");
        let closed = (
            self.checkpoints.state_machine.take(),
            std::mem::replace(&mut self.stage, Stage::Read),
        );
        cx.run(Lane::Background, "close state machine", move |_| {
            drop(closed);
            Finished::Nothing
        });
        self.is_suspended = true;
        self.load_through = None;
        self.generation.0 += 1;
        self.hash_calls.append(&mut self.hashing_for);
    }

    /// Lets the state machine be opened again, if it was suspended.
    pub fn resume(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.is_suspended) {
            self.worked_at = cx.now;
        }
    }

    /// Starts the apply pipeline and the maintenance tasks for a state machine that has just been
    /// loaded.
    fn open(&mut self, handles: Handles, commit: Head) {
        let Handles {
            writer,
            reader: state_machine,
            maintainer,
        } = handles;
        if !self.is_recomputing() {
            maintainer.skip_checkpoint_before(Position(
                commit.position.0.saturating_sub(SHORT_REPLAY_ENTRIES),
            ));
        }
        let applied = self
            .checkpoints
            .current
            .map_or(Head::GENESIS, |checkpoint| checkpoint.head);
        let pipeline = ApplyPipeline::new(state_machine.clone(), writer, self.generation, applied);
        let maintenance = MaintenanceRunner::new(maintainer);
        self.checkpoints.state_machine = Some(state_machine.clone());
        self.stage = Stage::Open(Box::new(Open {
            state_machine,
            pipeline,
            maintenance,
            pending: None,
            hashing: None,
        }));
    }

    /// Makes a newly written checkpoint the current one.
    fn install_checkpoint(&mut self, cx: &mut Context, manifest: Manifest, log: &mut Log) {
        let checkpoints = &mut self.checkpoints;
        let checkpoint = manifest.checkpoint;
        let previous = checkpoints
            .manifests
            .take()
            .and_then(|manifests| manifests.current);
        checkpoints.manifests = Some(Manifests {
            current: Some(manifest),
            previous,
        });
        checkpoints.previous = checkpoints.current.replace(checkpoint);
        log.tail_mut().rebase(checkpoint.head.blocks);
        cx.counters.checkpoints += 1;
        cx.event(Event::Checkpointed(checkpoint.head.position));
    }

    /// Advances the scan that computes the state hash, starting one if calls are waiting.
    fn poll_hash(&mut self, cx: &mut Context, repairer: &Repairer) {
        let Stage::Open(open) = &mut self.stage else {
            return;
        };
        if open.hashing.is_none() && !self.hash_calls.is_empty() && self.replay_through.is_none() {
            self.hashing_for = std::mem::take(&mut self.hash_calls);
            open.hashing = Some(Stepper::new(open.state_machine.state_hash()));
        }
        if let Some(hashing) = open
            .hashing
            .as_mut()
            .filter(|hashing| hashing.is_ready(cx, repairer))
        {
            hashing.step(
                cx,
                "hash state",
                self.generation,
                StateMachineFinished::Hashing,
            );
        }
    }
}
