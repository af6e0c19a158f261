//! Decides which passes this replica makes over one bucket: to upload an epoch, to
//! read an epoch back, to scrub, to recheck an epoch before deleting it, to mend one that the bucket
//! has lost, to prove one whole before another store is dropped, and to find and name its losses.
//!
//! Each base checkpoint is uploaded by one replica and read back by two. A replica starts a pass
//! when its turn comes, unless enough other replicas gossip that they are already making that pass.
//! So a replica that dies or stalls is replaced without any explicit handover.

use std::ops::Range;
use std::sync::Arc;

use mendlog_base::{Instant, ReplicaSet};
use mendlog_replica_api::config::{
    ARCHIVE_SCRUB_RATE, BUCKET_PROBE_PERIOD, MAX_DEFERRED_STEPS, MAX_PASS_STEPS,
    STRAINED_UPLOAD_STEPS, UPLOAD_ALL_EPOCHS_WITHIN,
};
use mendlog_replica_api::context::Context;
use mendlog_state::Epoch;
use mendlog_store::{Address, BlockRef, Damage, Flaw};

use super::consent::{Excuses, LogBlocks, lost_blocks};
use super::epoch_markers::EpochMarkers;
use super::pass::{Obstacle, Pass};
use super::task::{EpochContents, Failure, Goal, Progress, Task, Work, list_log};
use super::turns::{BucketPeers, LOG_TURN};
use super::{Pacer, ReplicaContext, draw};
use crate::Event;

const GOALS: [Goal; 8] = [
    Goal::Upload,
    Goal::ReadBack,
    Goal::Scrub,
    Goal::Recheck,
    Goal::Mend,
    Goal::Prove,
    Goal::NameLosses,
    Goal::FindLosses,
];

/// This replica's passes over one bucket.
pub(super) struct Passes {
    /// The state of this replica's pass for each [`Goal`], indexed by goal.
    slots: [Slot; GOALS.len()],
    numbered: u64,
    /// The position of the archive scrub: how many epochs the last scrubbed epoch marker covers.
    /// The scrub continues with the next marker. It is `None` until a random starting point has
    /// been chosen.
    scrubbed: Option<u32>,
    scrub_at: Instant,
    /// Whether an operator has requested a scrub, which starts at the first epoch and runs without
    /// pauses.
    is_scrub_requested: bool,
    scrub_pacer: Pacer,
    /// A block that a read or a peer could not find in the archive, and the number of its epoch.
    to_inspect: Option<(u32, Address)>,
    /// The log blocks that the bucket was supposed to have, and that its last audit did not find.
    to_patch: Vec<Range<u64>>,
    /// The epoch number and address of the first block that a pass could not find, and that this
    /// replica has pruned.
    missing: Option<(u32, Address)>,
    /// The number of the epoch whose recheck has just ended.
    rechecked: Option<u32>,
    /// The blocks of tables that passes have just given up, each with the number of its epoch.
    lost_tables: Vec<(u32, BlockRef)>,
    deferred: Deferred,
    /// The revision of the set of stores for which the proof's pass was begun.
    proof_revision: u32,
    /// The log blocks that steps have found in no bucket, since a loss was first met.
    found_missing: LogBlocks,
    /// The search for all such blocks, from when a loss is met until it is mended or accepted.
    search: Option<Sweep>,
    /// The blocks that had been found missing at the last consent, until they have been named.
    consented: Arc<LogBlocks>,
    /// The epochs that have yet to have their accepted losses named.
    unnamed: Sweep,
}

/// A series of passes that look for missing log blocks, newest epoch first.
#[derive(Default)]
struct Sweep {
    /// How many epochs, from the first, are left.
    epochs: u32,
    /// Those of them that are downloaded even if their listings are complete.
    known_to_lack: Vec<u32>,
}

impl Sweep {
    /// Goes on to the next epoch if the pass in `slot` has ended. `numbered` counts all passes.
    fn plan(&mut self, cx: &Context, replica: ReplicaContext, slot: &mut Slot, numbered: &mut u64) {
        if let Some((epochs, _)) = slot.ended.take() {
            self.epochs = epochs - 1;
            self.known_to_lack.retain(|&it| it < epochs - 1);
        }
        if slot.pass.is_none()
            && let Some(number) = self.epochs.checked_sub(1)
            && let Some(&epoch) = replica.epochs().get(number as usize)
        {
            let first = match self.known_to_lack.contains(&number) {
                true => Work::ListEpoch(epoch),
                false => Work::ListObjects { epoch, twin: None },
            };
            *numbered += 1;
            let steps = [first, Work::Identify];
            slot.pass = Some(Pass::over_history(*numbered, cx.now, epoch, steps));
        }
    }
}

/// The steps that need a block whose every other copy is unreadable or out of reach. They are set
/// aside, so that the rest of the bucket is still scrubbed and mended, and are tried again later.
#[derive(Default)]
struct Deferred {
    tasks: Vec<Task>,
    /// A block that one of them needs. It is `None` once all have succeeded.
    block: Option<Address>,
    /// Whether the pass for [`Goal::Mend`] is trying them again.
    is_retrying: bool,
    retry_at: Instant,
}

/// How a pass over one epoch ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// The bucket now has every block.
    Whole,
    /// Some blocks are in no bucket.
    GaveUp,
}

#[derive(Default)]
struct Slot {
    pass: Option<Pass>,
    /// How many steps for this slot's goal are in flight, including those of abandoned passes.
    jobs: usize,
    /// When this replica first saw that this kind of pass was needed, and that too few replicas
    /// were making one. The wait for this replica's turn is measured from this time.
    needed_since: Option<Instant>,
    /// The `epochs` of the last pass that was abandoned because its base checkpoint's tables could
    /// not be found, or 0 if none was. The next pass aims for a later checkpoint.
    abandoned_epochs: u32,
    /// Whether the pass has just failed to find one of the base checkpoint's own tables.
    lacks_base: bool,
    /// The `epochs` of the last pass that ran to its end, and how it ended.
    ended: Option<(u32, Ending)>,
}

/// A step to run as a job.
pub(super) struct Step {
    pub goal: Goal,
    pub pass: u64,
    pub task: Task,
}

/// What is known of one bucket, for deciding on passes.
#[derive(Clone, Copy)]
pub(super) struct BucketState<'a> {
    pub epoch_markers: &'a EpochMarkers,
    pub bucket_peers: &'a BucketPeers,
    /// How many blocks the bucket's log has.
    pub log_blocks: u64,
    /// Whether a peer has announced an epoch marker or a read-back statement that `epoch_markers`
    /// may not include yet.
    pub is_stale: bool,
}

impl Passes {
    /// Creates the state with no pass under way, and schedules the first scrub.
    pub fn new(cx: &Context) -> Self {
        Self {
            slots: Default::default(),
            numbered: 0,
            scrubbed: None,
            scrub_at: cx.now + cx.tuning.first_archive_scrub_delay(),
            is_scrub_requested: false,
            scrub_pacer: Pacer::default(),
            to_inspect: None,
            to_patch: Vec::new(),
            missing: None,
            rechecked: None,
            lost_tables: Vec::new(),
            deferred: Deferred::default(),
            proof_revision: 0,
            found_missing: LogBlocks::default(),
            search: None,
            consented: Arc::default(),
            unnamed: Sweep::default(),
        }
    }

    /// Abandons all passes, because the bucket has been emptied or replaced since they began. A
    /// requested scrub starts again from the first epoch.
    pub fn reset(&mut self) {
        for slot in &mut self.slots {
            *slot = Slot {
                jobs: slot.jobs,
                ..Slot::default()
            };
        }
        self.to_patch.clear();
        self.deferred = Deferred::default();
        self.missing = None;
        self.rechecked = None;
        if self.is_scrub_requested {
            self.scrubbed = Some(0);
        }
    }

    /// Starts a scrub of the whole archive, from the first epoch.
    pub fn request_scrub(&mut self) {
        self.is_scrub_requested = true;
        self.scrubbed = Some(0);
        self.slots[Goal::Scrub as usize]
            .pass
            .take_if(|pass| pass.obstacle().is_none());
    }

    /// Schedules a check of the part that contains the block at `address`, ahead of the regular
    /// scrub.
    pub fn inspect(&mut self, replica: ReplicaContext, epoch: u32, address: Address) {
        if (epoch as usize) < replica.epochs().len() {
            self.to_inspect = Some((epoch, address));
        }
    }

    /// Schedules a pass that uploads any of these log blocks that the bucket lacks.
    pub fn patch(&mut self, holes: Vec<Range<u64>>) {
        self.to_patch = holes;
    }

    /// Abandons the recheck of any epoch but this one, and forgets a finished one unless the epoch
    /// `is_verified`. Returns whether a finished one is left.
    pub fn keep_recheck(&mut self, number: Option<u32>, is_verified: bool) -> bool {
        let slot = &mut self.slots[Goal::Recheck as usize];
        slot.pass.take_if(|pass| Some(pass.epochs - 1) != number);
        self.rechecked
            .take_if(|&mut it| Some(it) != number || !is_verified);
        self.rechecked.is_some()
    }

    /// Begins a recheck with these first and last steps, unless one is under way. Returns whether it did.
    pub fn begin_recheck(&mut self, cx: &Context, epoch: Epoch, steps: [Work; 2]) -> bool {
        let pass = &mut self.slots[Goal::Recheck as usize].pass;
        let is_idle = pass.is_none();
        if is_idle {
            self.numbered += 1;
            *pass = Some(Pass::over_history(self.numbered, cx.now, epoch, steps));
        }
        is_idle
    }

    /// Mends an epoch, if one is given, and returns how that ended. Otherwise it tries the deferred
    /// steps again when they are due.
    pub fn mend(&mut self, cx: &Context, contents: Option<EpochContents>) -> Option<Ending> {
        let deferred = &mut self.deferred;
        let slot = &mut self.slots[Goal::Mend as usize];
        if slot.pass.is_none() {
            deferred.block.take_if(|_| deferred.tasks.is_empty());
            deferred.is_retrying =
                deferred.block.is_some() && contents.is_none() && cx.now >= deferred.retry_at;
            if deferred.is_retrying {
                self.numbered += 1;
                let tasks = std::mem::take(&mut deferred.tasks);
                slot.pass = Some(Pass::over_steps(self.numbered, cx.now, tasks));
            }
        }
        if deferred.is_retrying {
            return None;
        }
        let ending = self.cover(cx, Goal::Mend, contents);
        self.slots[Goal::Mend as usize].ended = None;
        ending
    }

    /// Downloads an epoch, if one is given, and returns how that ended. Work that was done for
    /// another `revision` of the set of stores does not count.
    pub fn prove(
        &mut self,
        cx: &Context,
        revision: u32,
        contents: Option<EpochContents>,
    ) -> Option<Ending> {
        if std::mem::replace(&mut self.proof_revision, revision) != revision {
            self.cover(cx, Goal::Prove, None);
        }
        self.cover(cx, Goal::Prove, contents)
    }

    /// Searches every archived epoch for losses, once, while the replica knows of an epoch that is
    /// `lacking` entries. Otherwise it forgets what has been found, which may have been put back.
    pub fn search_for_losses(&mut self, replica: ReplicaContext, lacking: Option<u32>) {
        let Some(lacking) = lacking else {
            self.found_missing = LogBlocks::default();
            self.search = None;
            return self.abandon(Goal::FindLosses);
        };
        self.search.get_or_insert_with(|| Sweep {
            epochs: replica.marks().archived_epochs.max(lacking + 1),
            known_to_lack: vec![lacking],
        });
    }

    /// Records the log blocks that a step has found in no bucket.
    pub fn note_missing(&mut self, failure: &Failure, missing: &[BlockRef]) {
        for (index, _) in lost_blocks(failure, missing) {
            self.found_missing.insert(index);
        }
    }

    /// Begins to name the blocks of the first `epochs` epochs that have been found missing so far. `shown`
    /// is the epoch that the status gave.
    pub fn accept_losses(&mut self, cx: &Context, epochs: u32, shown: Option<u32>) {
        self.abandon(Goal::NameLosses);
        Arc::make_mut(&mut self.consented).extend(&self.found_missing);
        // A step that failed before the consent would otherwise report the same loss again.
        for pass in self.slots.iter_mut().flat_map(|it| &mut it.pass) {
            if pass.obstacle().is_some_and(|it| it.epoch.number < epochs) {
                pass.retry(cx.now);
            }
        }
        self.unnamed.epochs = self.unnamed.epochs.max(epochs);
        let known = [epochs.checked_sub(1), shown, self.missing.map(|it| it.0)];
        self.unnamed
            .known_to_lack
            .extend(known.into_iter().flatten());
    }

    fn abandon(&mut self, goal: Goal) {
        let slot = &mut self.slots[goal as usize];
        slot.pass = None;
        slot.ended = None;
    }

    /// How far the operator's consent reaches in an epoch.
    pub fn excuses(&self, replica: ReplicaContext, epoch: u32) -> Excuses {
        if epoch >= replica.marks().loss_accepted_epochs {
            Excuses::Nothing
        } else if epoch < self.unnamed.epochs {
            Excuses::Consented(self.consented.clone())
        } else {
            Excuses::Noted
        }
    }

    /// Goes on with the search for losses, and with naming those that have been accepted.
    fn plan_sweeps(&mut self, cx: &Context, replica: ReplicaContext) {
        if let Some(search) = &mut self.search {
            let slot = &mut self.slots[Goal::FindLosses as usize];
            search.plan(cx, replica, slot, &mut self.numbered);
        }
        let slot = &mut self.slots[Goal::NameLosses as usize];
        let was_naming = self.unnamed.epochs > 0;
        self.unnamed.plan(cx, replica, slot, &mut self.numbered);
        if was_naming && self.unnamed.epochs == 0 {
            self.consented = Arc::default();
        }
    }

    /// Keeps the pass for `goal` on this epoch, or on none, and returns how it ended.
    fn cover(
        &mut self,
        cx: &Context,
        goal: Goal,
        contents: Option<EpochContents>,
    ) -> Option<Ending> {
        let epochs = contents.map(|it| it.epoch.number + 1);
        let slot = &mut self.slots[goal as usize];
        slot.pass.take_if(|pass| Some(pass.epochs) != epochs);
        slot.ended.take_if(|it| Some(it.0) != epochs);
        if slot.pass.is_none() && slot.ended.is_none() {
            self.numbered += 1;
            slot.pass = Some(Pass::over_contents(self.numbered, cx.now, contents?));
        }
        slot.ended.map(|it| it.1)
    }

    /// A block that the bucket lacks, and that cannot be had from anywhere at present.
    pub fn unmended(&self) -> Option<Address> {
        self.deferred.block.or(self.missing.map(|it| it.1))
    }

    /// If this replica's pass for `goal` is making progress, the number of epochs that the pass
    /// will have covered when it ends.
    pub fn working_on(&self, now: Instant, goal: Goal) -> Option<u32> {
        self.slots[goal as usize]
            .pass
            .as_ref()
            .filter(|pass| pass.is_progressing(now))
            .map(|pass| pass.epochs)
    }

    /// The number of epochs before each base checkpoint that is being uploaded or read back.
    pub fn bases_in_use(&self) -> impl Iterator<Item = u32> {
        let slots = [Goal::Upload, Goal::ReadBack].map(|it| &self.slots[it as usize]);
        let passes = slots.into_iter().filter_map(|it| it.pass.as_ref());
        passes.filter(|it| !it.is_for_log_tail).map(|it| it.epochs)
    }

    /// The epoch number and address of a block that a pass needs, that this replica has pruned, and
    /// that no bucket has.
    pub fn missing(&self) -> Option<(u32, Address)> {
        self.missing
    }

    /// The blocks of pruned tables that no bucket has, and that were given up since the last call.
    pub fn take_lost_tables(&mut self) -> Vec<(u32, BlockRef)> {
        std::mem::take(&mut self.lost_tables)
    }

    /// The index of a log block that a pass has found to have no copy anywhere.
    pub fn lost_block(&self, cx: &Context, replica: ReplicaContext) -> Option<u64> {
        let passes = self.slots.iter().filter_map(|slot| slot.pass.as_ref());
        let obstacles = passes.filter_map(Pass::obstacle);
        obstacles
            .filter(|it| is_lost(cx, replica, it))
            .filter(|it| !it.is_given_up)
            .filter_map(|it| it.log_block)
            .min()
    }

    /// Ends the passes that are finished or no longer needed, and begins those whose turn has come.
    pub fn plan(&mut self, cx: &mut Context, replica: ReplicaContext, bucket_state: BucketState) {
        self.retire(cx, replica, bucket_state.epoch_markers);
        self.plan_sweeps(cx, replica);
        // Start no pass if the list of epoch markers may be out of date, or if this replica lacks
        // some history, as it does during a state transfer. It would have to read the missing
        // blocks from the archive, and so would only compare the archive with itself.
        if bucket_state.is_stale
            || replica.checkpoints.gap.is_some()
            || replica.epochs().len() < bucket_state.epoch_markers.uploaded() as usize
        {
            return;
        }
        if self.slots[Goal::Upload as usize].pass.is_none() && !self.to_patch.is_empty() {
            let holes = std::mem::take(&mut self.to_patch);
            self.slots[Goal::Upload as usize].pass = Some(self.log_pass(cx, replica, holes));
        }
        let upload = self.upload_wanted(cx, replica, bucket_state);
        self.begin_in_turn(cx, replica, Goal::Upload, upload);
        let read_back = self.read_back_wanted(cx, bucket_state);
        self.begin_in_turn(cx, replica, Goal::ReadBack, read_back);
        self.plan_scrub(cx, replica, bucket_state);
    }

    /// Whether the operator's consent lets the pass for `goal` go on without the block that it lacks.
    fn is_obstacle_accepted(&self, replica: ReplicaContext, goal: Goal) -> bool {
        let pass = self.slots[goal as usize].pass.as_ref();
        pass.and_then(Pass::obstacle).is_some_and(|it| {
            match self.excuses(replica, it.epoch.number) {
                Excuses::Nothing => false,
                // A drop asks for a consent of its own when its proof has given anything up.
                Excuses::Noted | Excuses::Consented(_) => {
                    it.is_given_up || it.log_block.is_none() || goal == Goal::Prove
                }
            }
        })
    }

    /// Ends each pass that has finished, has been completed by another replica, or cannot succeed.
    /// Makes a pass skip a missing block if the block's loss can be tolerated.
    pub fn retire(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        epoch_markers: &EpochMarkers,
    ) {
        self.missing = None;
        for goal in GOALS {
            let is_accepted = self.is_obstacle_accepted(replica, goal);
            let slot = &mut self.slots[goal as usize];
            let Some(pass) = &mut slot.pass else { continue };
            let (reached, newest) = match goal {
                Goal::Upload => (epoch_markers.uploaded(), replica.epochs().len() as u32),
                Goal::ReadBack => (epoch_markers.verified(), epoch_markers.uploaded()),
                Goal::Scrub if pass.is_for_log_tail => (epoch_markers.verified(), 0),
                Goal::Scrub | Goal::Recheck | Goal::Mend | Goal::Prove => (0, 0),
                Goal::NameLosses | Goal::FindLosses => (0, 0),
            };
            if goal == Goal::FindLosses && pass.obstacle().is_some() {
                // The search vouches for nothing, and its step has noted what it lacks.
                pass.skip(cx.now);
            } else if let Some(obstacle) = pass.obstacle().filter(|it| !is_local(replica, it)) {
                if is_accepted || obstacle.log_block.is_none() && is_lost(cx, replica, &obstacle) {
                    if pass.skip(cx.now) {
                        let block = obstacle.damage.block;
                        cx.event(Event::ArchivedBlockGivenUp(block.address));
                        if obstacle.log_block.is_none() {
                            self.lost_tables.push((obstacle.epoch.number, block));
                        }
                    }
                } else {
                    self.missing
                        .get_or_insert((obstacle.epoch.number, obstacle.damage.block.address));
                }
            }
            let gives_up = std::mem::take(&mut slot.lacks_base) && pass.epochs < newest;
            if gives_up {
                slot.abandoned_epochs = pass.epochs;
            }
            if goal == Goal::Recheck && pass.is_done() {
                self.rechecked = Some(pass.epochs - 1);
            }
            if pass.is_done() {
                let ending = if pass.has_given_up {
                    Ending::GaveUp
                } else {
                    Ending::Whole
                };
                slot.ended = Some((pass.epochs, ending));
            }
            if gives_up || pass.is_done() || pass.epochs <= reached {
                slot.pass = None;
            }
        }
    }

    /// The upload pass that is needed to write the next epoch marker, if one is due and no other
    /// replica is working on it.
    fn upload_wanted(
        &self,
        cx: &Context,
        replica: ReplicaContext,
        bucket_state: BucketState,
    ) -> Option<Wanted> {
        // A marker beyond every peer's checkpoint is not this cluster's, and must not hold it up.
        let checkpoints = replica
            .peers
            .gossip(cx)
            .filter_map(|(_, it)| it.checkpoints[0]);
        let segments = checkpoints.map(|it| it.manifest.name.end).max();
        let peers_epochs = segments.unwrap_or(0) / cx.store.geometry().epoch_segments();
        let BucketState {
            epoch_markers,
            bucket_peers,
            ..
        } = bucket_state;
        if epoch_markers.has_later(peers_epochs)
            || bucket_peers
                .peers
                .iter()
                .any(|(_, peer)| peer.uploading_up_to.is_some())
        {
            return None;
        }
        let after = epoch_markers
            .uploaded()
            .max(self.slots[Goal::Upload as usize].abandoned_epochs);
        let behind = (replica.epochs().len() as u32)
            .checked_sub(after)
            .filter(|&behind| behind > 0)?;
        let epochs = after
            + if behind > UPLOAD_ALL_EPOCHS_WITHIN {
                behind - UPLOAD_ALL_EPOCHS_WITHIN / 2
            } else {
                1
            };
        // Wait until the log upload has passed the end of the last epoch to upload. Otherwise this
        // pass and the log upload would both send the same blocks.
        if replica.epochs()[epochs as usize - 1].end.blocks > bucket_state.log_blocks {
            return None;
        }
        // A replica that has abandoned a pass keeps its turn. The next would only try the same base.
        let waits = match after > epoch_markers.uploaded() {
            true => 0,
            false => bucket_peers.rank(epochs.into(), ReplicaSet::NONE),
        };
        Some(Wanted {
            from: epoch_markers.uploaded(),
            epochs,
            waits,
        })
    }

    /// The read-back pass that is needed next, if some epoch marker has too few readers. A marker
    /// is verified only when two replicas have read back that same marker. So one that another
    /// replica has read, or is reading, is preferred.
    fn read_back_wanted(&self, cx: &Context, bucket_state: BucketState) -> Option<Wanted> {
        let BucketState {
            epoch_markers,
            bucket_peers,
            ..
        } = bucket_state;
        let ours = epoch_markers
            .after(epoch_markers.verified())
            .rfind(|(_, readers)| readers.contains(cx.me));
        let from = ours.map_or(epoch_markers.verified(), |(epochs, _)| epochs);
        let mut open = epoch_markers
            .after(from.max(self.slots[Goal::ReadBack as usize].abandoned_epochs))
            .map(|(epochs, readers)| {
                let reading = bucket_peers
                    .peers
                    .iter()
                    .filter(|(_, peer)| peer.reading == Some(epochs));
                (
                    epochs,
                    readers
                        .iter()
                        .chain(reading.map(|&(peer, _)| peer))
                        .collect::<ReplicaSet>(),
                )
            });
        let (epochs, readers) = open
            .clone()
            .rfind(|(_, readers)| !readers.is_empty())
            .or(open.next_back())?;
        let needed = EpochMarkers::readers_needed(cx)
            .checked_sub(readers.len())
            .filter(|&needed| needed > 0)?;
        let rank = bucket_peers.rank(LOG_TURN, readers);
        Some(Wanted {
            from,
            epochs,
            waits: (rank + 1).saturating_sub(needed as u32),
        })
    }

    /// Starts the `wanted` pass once the replicas earlier in the turn order have had time to start
    /// it and have not done so.
    fn begin_in_turn(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        goal: Goal,
        wanted: Option<Wanted>,
    ) {
        let slot = &mut self.slots[goal as usize];
        let Some(wanted) = wanted.filter(|_| slot.pass.is_none()) else {
            slot.needed_since = None;
            return;
        };
        let since = *slot.needed_since.get_or_insert(cx.now);
        if cx.now >= since + cx.tuning.pass_takeover() * wanted.waits {
            self.slots[goal as usize].pass =
                Some(self.pass(cx, replica, wanted.from, wanted.epochs));
        }
    }

    /// Starts the next pass of the archive scrub, if one is due. Each replica cycles through all
    /// the verified epochs and then the log that follows them. It starts at a random epoch, so it
    /// need not save its progress: even a replica that restarts often eventually scrubs every
    /// epoch.
    fn plan_scrub(&mut self, cx: &Context, replica: ReplicaContext, bucket_state: BucketState) {
        let epoch_markers = bucket_state.epoch_markers;
        let current = self.slots[Goal::Scrub as usize].pass.as_ref();
        let may_be_interrupted =
            current.is_none_or(|pass| pass.only.is_none() && pass.obstacle().is_none());
        if let Some((epoch, address)) = self
            .to_inspect
            .take()
            .filter(|&(epoch, _)| epoch < epoch_markers.uploaded())
            && may_be_interrupted
        {
            if let Some(interrupted) = current {
                self.scrubbed = Some(epoch_markers.before(interrupted.epochs));
                self.scrub_at = cx.now;
            }
            let pass = self
                .pass(cx, replica, epoch, epoch + 1)
                .narrowed_to(address);
            self.slots[Goal::Scrub as usize].pass = Some(pass);
            return;
        }
        let is_due = self.is_scrub_requested || cx.now >= self.scrub_at;
        if current.is_some() || !is_due {
            return;
        }
        // A scrub that the operator requested also covers the epochs that are uploaded and not yet
        // verified. Their read-back is not enough, since it may have checked a block before the
        // block was damaged.
        let last = if self.is_scrub_requested {
            epoch_markers.uploaded()
        } else {
            epoch_markers.verified()
        };
        let after = self
            .scrubbed
            .unwrap_or_else(|| (draw(cx, 0) % (u64::from(last) + 1)) as u32);
        let next = epoch_markers
            .after(after)
            .next()
            .filter(|&(epochs, _)| epochs <= last);
        let (pass, epochs_covered) = if let Some((epochs, _)) = next {
            let from = epoch_markers.before(epochs);
            self.scrubbed = Some(epochs);
            (self.pass(cx, replica, from, epochs), epochs - from)
        } else {
            let start = replica.epochs()[..last as usize]
                .last()
                .map_or(0, |epoch| epoch.end.blocks);
            self.scrubbed = Some(0);
            self.is_scrub_requested = false;
            (
                self.log_pass(cx, replica, std::iter::once(start..bucket_state.log_blocks)),
                1,
            )
        };
        self.slots[Goal::Scrub as usize].pass = Some(pass);
        let share = f64::from(epochs_covered) / f64::from(last + 1);
        self.scrub_at = cx.now
            + cx.tuning
                .archive_scrub_rest(share, cx.members.voters().len());
    }

    fn log_pass(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Pass {
        self.numbered += 1;
        let part_blocks = mendlog_archive::part_blocks(cx.store.geometry());
        let tasks = ranges
            .into_iter()
            .flat_map(|blocks| list_log(replica, part_blocks, blocks))
            .collect();
        Pass::over_log_tail(
            self.numbered,
            cx.now,
            replica.epochs().len() as u32 + 1,
            tasks,
        )
    }

    fn pass(&mut self, cx: &Context, replica: ReplicaContext, from: u32, epochs: u32) -> Pass {
        self.numbered += 1;
        Pass::new(
            self.numbered,
            cx.now,
            cx.me,
            &replica.epochs()[..epochs as usize],
            from,
        )
    }

    /// The next step of any pass that may start now, or of the pass for `only`. The step is counted as
    /// running, so the caller must start it.
    pub fn next_step(
        &mut self,
        cx: &Context,
        only: Option<Goal>,
        pacer: &mut Pacer,
        replica: ReplicaContext,
    ) -> Option<Step> {
        let rate = replica.rate;
        let [upload, read_back, scrub, ..] = &self.slots;
        let jobs: usize = self.slots.iter().map(|slot| slot.jobs).sum();
        let free_steps = MAX_PASS_STEPS - (jobs - scrub.jobs);
        // The allowance for uploads is four times the archive's growth.
        let usual_rate = ARCHIVE_SCRUB_RATE.max(rate.unwrap_or_default() / 4.0);
        let scrub_rate = (cx.tuning.archive_scrub_rate).map_or(usual_rate, |it| it.get() as f64);
        let is_shared = upload.pass.is_some() && read_back.pass.is_some();
        for (goal, slot) in GOALS.into_iter().zip(&mut self.slots) {
            let is_wanted = only.is_none_or(|only| only == goal);
            let Some(pass) = slot.pass.as_mut().filter(|_| is_wanted) else {
                continue;
            };
            let (width, pacer, rate) = match goal {
                Goal::Scrub => (
                    1,
                    &mut self.scrub_pacer,
                    Some(scrub_rate / cx.members.voters().len() as f64),
                ),
                _ if free_steps == 0 => continue,
                // Only this pass reads much of the local disk.
                Goal::Upload if replica.is_disk_strained => {
                    (STRAINED_UPLOAD_STEPS, &mut *pacer, rate)
                }
                _ if is_shared => (MAX_PASS_STEPS / 2, &mut *pacer, rate),
                _ => (MAX_PASS_STEPS, &mut *pacer, rate),
            };
            if slot.jobs < width
                && let Some(task) =
                    pass.next(cx.now, |task| pacer.try_spend(cx.now, task.blocks(), rate))
            {
                slot.jobs += 1;
                return Some(Step {
                    goal,
                    pass: pass.id,
                    task,
                });
            }
        }
        None
    }

    /// Handles the result of a step, and returns whether its pass is still under way.
    pub fn on_step(
        &mut self,
        cx: &mut Context,
        step: Step,
        result: Result<&mut Progress, &Failure>,
    ) -> bool {
        let slot = &mut self.slots[step.goal as usize];
        slot.jobs -= 1;
        let Some(pass) = slot.pass.as_mut().filter(|pass| pass.id == step.pass) else {
            return false;
        };
        match result {
            Ok(progress) => {
                // A check that a failed read triggered covers only the blocks near one address, but
                // objects are lost whole and often together. So if that check found damage, scrub
                // the whole epoch next. Otherwise the rest of the damage would wait for the scrub's
                // regular round.
                let was_damaged = progress.uploaded > 0 || pass.obstacle().is_some();
                if pass.only.is_some() && was_damaged {
                    let requested = self.scrubbed.filter(|_| self.is_scrub_requested);
                    self.scrubbed = Some(requested.unwrap_or(u32::MAX).min(pass.epochs - 1));
                    self.scrub_at = cx.now;
                }
                pass.on_success(cx.now, std::mem::take(&mut progress.tasks));
            }
            Err(Failure::Damage(damage))
                if damage.flaw == Flaw::Unreachable
                    && matches!(step.goal, Goal::Scrub | Goal::Mend)
                    && !pass.is_for_log_tail
                    && pass.obstacle().is_none()
                    && self.deferred.tasks.len() < MAX_DEFERRED_STEPS =>
            {
                self.deferred.tasks.push(step.task);
                self.deferred.block = Some(damage.block.address);
                self.deferred.retry_at = cx.now + BUCKET_PROBE_PERIOD;
                pass.on_success(cx.now, Vec::new());
            }
            Err(failure) => {
                let is_base_file = step.task.is_for_base();
                pass.on_failure(cx.now, step.task, failure);
                if let (true, &Failure::Damage(Damage { block, flaw })) = (is_base_file, failure) {
                    slot.lacks_base = true;
                    let is_old = matches!(step.goal, Goal::Scrub | Goal::Mend | Goal::Prove);
                    if is_old && flaw != Flaw::Unreachable {
                        cx.event(Event::ArchivedBlockGivenUp(block.address));
                        pass.skip(cx.now);
                    }
                }
            }
        }
        true
    }
}

/// A pass that some replica should make.
struct Wanted {
    /// The number of the first epoch to cover. Earlier epochs are already done.
    from: u32,
    /// How many epochs are covered by the epoch marker that is to be written or read back.
    epochs: u32,
    /// How many takeover timeouts to wait before starting, so that replicas earlier in the turn
    /// order can start first.
    waits: u32,
}

/// Whether the missing block should be on this replica's own disk, because it has not been pruned.
/// The repairer will fetch such a block.
fn is_local(replica: ReplicaContext, obstacle: &Obstacle) -> bool {
    !replica.checkpoints.is_pruned(obstacle.damage.block.address)
}

/// Whether a pruned block is lost: repeated attempts have not found it in any bucket, and a
/// majority of replicas is reachable. If log entries are missing, every reachable peer must also
/// have pruned their epoch.
fn is_lost(cx: &Context, replica: ReplicaContext, obstacle: &Obstacle) -> bool {
    let is_kept = replica
        .peers
        .gossip(cx)
        .any(|(_, peer)| peer.pruned_epochs <= obstacle.epoch.number);
    obstacle.is_conclusive()
        && !is_local(replica, obstacle)
        && replica.peers.detector.has_majority(cx)
        && !(is_kept && obstacle.log_block.is_some())
}
