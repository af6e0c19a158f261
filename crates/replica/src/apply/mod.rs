//! The state machine and its checkpoints: everything that this replica derives from the log.
//!
//! [`CheckpointSet`] records which checkpoints and tables the replica holds. The [`Applier`] does
//! the work:
//!
//! | Module | Purpose |
//! |---|---|
//! | `pipeline` | Applies committed batches |
//! | `maintenance` | Runs flushes, compactions and checkpoints |
//! | `state_transfer` | State transfer: fetches a peer's checkpoint, and then the history |
//! | `reload_action` | Decides when to restart from another checkpoint |
//! | `split` | Decides which checkpoint to keep, if replicas have different ones |
//! | `log_check` | Verifies the log after the checkpoint, at a start |
//! | `file_gc` | Deletes obsolete tables |

mod applier;
mod file_gc;
mod log_check;
mod maintenance;
mod pace;
mod pipeline;
mod reload_action;
mod split;
mod state_transfer;
mod stepper;
mod sweep;

use std::ops::Range;

use mendlog_base::{Hash, Head, Position};
use mendlog_datadir::superblock::{Critical, Gap};
use mendlog_datadir::walk::Walked;
use mendlog_replica_api::config::KEPT_UNARCHIVED_BASES;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Generation, Payload};
use mendlog_replica_api::message::LedgerDigests;
use mendlog_replication::log::Log;
use mendlog_replication::repair::{Cause, Repairer};
use mendlog_state::{Checkpoint, Epoch, Handles, Manifest, SegmentIndex, StateMachine};
use mendlog_store::{Address, Damage, PruneFloor, Store, Table, TableKind, TableName};

pub(crate) use applier::Applier;
pub(crate) use log_check::drop_misnamed_search;
pub(crate) use mendlog_datadir::{ScanRange, Swept, tables_of};
pub(crate) use pipeline::{Applied, Need, Progress};
pub(crate) use reload_action::{BaseSearch, ReloadAction, ReloadActions, Situation};
pub(crate) use split::Split;
pub(crate) use stepper::Stepped;
pub(crate) use sweep::Sweep;

/// The manifests of the current and previous checkpoints. A manifest lists a checkpoint's tables.
#[derive(Default)]
pub(crate) struct Manifests {
    pub current: Option<Manifest>,
    /// The previous checkpoint's manifest. It is `None` if there is no previous checkpoint, or if
    /// the manifest is damaged: the replica can run without it.
    pub previous: Option<Manifest>,
}

/// Why the manifests could not be read.
pub(crate) struct Unread {
    /// The damaged blocks. There is at least one.
    pub damage: Vec<Damage>,
    /// The current manifest without its list of segments, which is stored in the epoch tables. This
    /// is set if the manifest itself is intact and only the epoch tables are damaged.
    pub listing: Option<Manifest>,
}

impl Manifests {
    /// Reads both manifests. Only damage to the current one is an error.
    fn read(
        store: &Store,
        current: Option<Checkpoint>,
        previous: Option<Checkpoint>,
    ) -> Result<Self, Box<Unread>> {
        let read = |checkpoint: Option<Checkpoint>| {
            checkpoint.map(|it| Manifest::read(store, it)).transpose()
        };
        let current = read(current).map_err(|first| Self::all_damage(store, current, first))?;
        Ok(Self {
            current,
            previous: read(previous).unwrap_or(None),
        })
    }

    /// Collects every damaged block in a checkpoint's epoch tables. `first` is the damage that
    /// stopped the manifest from being read. At the start of a state transfer all these blocks are
    /// missing, and listing them together lets them be fetched in parallel.
    fn all_damage(store: &Store, checkpoint: Option<Checkpoint>, first: Damage) -> Box<Unread> {
        let mut found = vec![first];
        let listing = checkpoint.and_then(|it| Manifest::read_listing(store, it).ok());
        let mut check = |table: Table| {
            let checked = ScanRange::Table(table).check(store, 0..table.blocks());
            found.extend(checked.unwrap_or_else(|damage| vec![damage]));
        };
        if let Some(manifest) = &listing {
            for epoch in manifest.local_epochs(store) {
                check(epoch.table);
            }
        } else if let Some(checkpoint) = checkpoint {
            check(checkpoint.manifest);
        }
        Box::new(Unread {
            damage: found,
            listing,
        })
    }
}

/// Whether a checkpoint includes a table.
fn lists(manifest: &Manifest, name: TableName) -> bool {
    match name.kind {
        TableKind::SegmentIndex | TableKind::Epoch => {
            name.end <= segments_in(Some(manifest.checkpoint))
        }
        _ => manifest.lists(name),
    }
}

/// How many segments a checkpoint covers.
fn segments_in(checkpoint: Option<Checkpoint>) -> u32 {
    checkpoint.map_or(0, |checkpoint| checkpoint.manifest.name.end)
}

/// The checkpoints that this replica holds, and the state machine that is open on top of the
/// newest.
pub(crate) struct CheckpointSet {
    /// The newest checkpoint, or `None` if the state starts from the empty log.
    pub current: Option<Checkpoint>,
    /// The checkpoint before `current`. It is kept because peers may be fetching it, and because a
    /// lost table of `current` can be recomputed by replaying from it.
    pub previous: Option<Checkpoint>,
    /// What a state transfer has yet to fetch.
    pub gap: Option<Gap>,
    /// The *prune floor*: history before this point has been pruned, and is only in the archive.
    /// The floor is never later than `current` or `previous`.
    pub floor: PruneFloor,
    /// Whether this is a restored ledger that runs without an archive. See [`Self::old_runs`].
    pub is_self_contained: bool,
    /// Whether this is a restored ledger whose stores may lack history that its log marks as archived. They may be
    /// new ones, so the disk keeps whichever old index runs and key tables it has.
    pub awaits_stores: bool,
    /// How many epochs the committed log marks as archived, as a primary last reported. The local
    /// log may not reach that entry.
    pub archived_at_primary: u32,
    /// The current manifest without its list of segments. It is set only while the manifest is
    /// intact and an epoch table is missing or damaged. See [`Unread::listing`].
    listing: Option<Manifest>,
    /// `None` until the manifests have been read.
    manifests: Option<Manifests>,
    state_machine: Option<StateMachine>,
    /// Whether the log has been verified from the commit point back to the checkpoint, or back to a
    /// lost block.
    log_checked: bool,
}

impl CheckpointSet {
    fn unread(
        current: Option<Checkpoint>,
        previous: Option<Checkpoint>,
        gap: Option<Gap>,
        floor: PruneFloor,
    ) -> Self {
        Self {
            current,
            previous,
            gap,
            archived_at_primary: 0,
            floor,
            is_self_contained: false,
            awaits_stores: false,
            listing: None,
            manifests: None,
            state_machine: None,
            log_checked: false,
        }
    }

    /// The checkpoints whose manifests have been read, each with the digest of its ledger.
    fn ledger_digests(&self) -> LedgerDigests {
        let manifests = self.manifests.as_ref();
        let manifests = manifests.map_or([&None; 2], |it| [&it.current, &it.previous]);
        manifests.map(|it| it.as_ref().map(|it| (it.checkpoint, it.ledger_digest())))
    }

    /// The epochs that ended at or before the current checkpoint. The list is empty until the
    /// manifest has been read.
    pub fn epochs(&self) -> &[Epoch] {
        self.manifest()
            .or(self.listing.as_ref())
            .map_or(&[], |manifest| &manifest.epochs)
    }

    /// The log's head at the prune floor, which is the end of the last pruned epoch. Returns the
    /// start of the log if nothing is pruned, or if no manifest has been read yet.
    pub fn head_at_floor(&self) -> Head {
        let is_pruned = |epoch: &Epoch| epoch.end.blocks <= self.floor.blocks;
        let pruned = &self.epochs()[..self.epochs().partition_point(is_pruned)];
        pruned.last().map_or(Head::GENESIS, |epoch| epoch.end)
    }

    /// The epoch that contains `address`, which is a log block or a block of one of the epoch's
    /// history tables.
    pub fn epoch_of(&self, address: Address) -> Option<&Epoch> {
        let is_earlier = |epoch: &Epoch| match address {
            Address::Log(index) => epoch.end.blocks <= index,
            Address::Table(name, _) => epoch.span().end <= name.first,
        };
        self.epochs().get(self.epochs().partition_point(is_earlier))
    }

    /// Whether a pruned block is in an epoch for which the operator has accepted that archived
    /// entries are lost.
    pub fn is_loss_accepted(&self, address: Address) -> bool {
        let accepted = self
            .state_machine()
            .map_or(0, |it| it.stats().archive.loss_accepted_epochs);
        self.epoch_of(address)
            .is_some_and(|epoch| epoch.number < accepted)
    }

    /// The epochs that an `Archived` log entry had marked as archived by the time of the current
    /// checkpoint.
    pub fn archived_epochs(&self) -> &[Epoch] {
        let count = self
            .manifest()
            .or(self.listing.as_ref())
            .map_or(0, |it| it.archive.archived_epochs);
        &self.epochs()[..self.epochs().len().min(count as usize)]
    }

    /// The base checkpoints (those that end an epoch) that the archive needs on the disk, each
    /// identified by its segment count: the newest archived one, and the last few after it. A store that
    /// is further behind skips the others, which would fill the disk while it was down.
    pub fn unarchived_bases(&self) -> impl Iterator<Item = u32> {
        let unarchived = &self.epochs()[self.archived_epochs().len()..];
        let newest = unarchived.iter().rev().take(KEPT_UNARCHIVED_BASES);
        let kept = self.archived_epochs().last().into_iter().chain(newest);
        kept.map(|epoch| epoch.span().end)
    }

    /// How many epochs are marked as archived in both the current checkpoint and the previous one.
    pub fn archived_in_both(&self) -> u32 {
        let previous = self
            .manifests
            .as_ref()
            .and_then(|manifests| manifests.previous.as_ref());
        previous
            .map_or(0, |it| it.archive.archived_epochs)
            .min(self.archived_epochs().len() as u32)
    }

    /// The number of the first segment that this replica lacks, if any. A segment also counts as
    /// lacking if the epoch table that lists it is unreadable.
    pub fn first_lacking(&self) -> Option<u32> {
        let unlisted = self.listing.is_some().then_some(self.floor.segments);
        unlisted.or(self
            .gap
            .filter(|gap| gap.from < gap.until)
            .map(|gap| gap.from))
    }

    /// Whether `critical`, from the superblock on the disk, names the same two checkpoints and
    /// prune floor as this set.
    pub fn is_recorded(&self, critical: &Critical) -> bool {
        (critical.checkpoint, critical.previous, critical.floor)
            == (self.current, self.previous, self.floor)
    }

    /// Whether a block is now kept only in the archive. That is true of history below the prune
    /// floor, and of an index run or a key table whose IDs have left the ID window.
    pub fn is_pruned(&self, address: Address) -> bool {
        let is_old_run = |name: TableName| {
            let has_it = |run: Table| match name.kind {
                TableKind::Keys => (run.name.first..run.name.end).contains(&name.first),
                _ => run.name == name,
            };
            let is_it = |epoch: &Epoch| epoch.run.is_some_and(has_it);
            !self
                .state_machine()
                .is_some_and(|state_machine| state_machine.needs(name))
                && self.epochs().iter().rev().any(is_it)
        };
        self.floor.covers(address)
            || matches!(address, Address::Table(name, _) if is_old_run(name) && !self.is_among_old_runs(name))
    }

    /// The index runs and key tables that must stay on the disk even after their IDs have left the ID window.
    /// A ledger that was restored with all its history may have no archive to keep them, so it
    /// keeps, scrubs and repairs them like any other table.
    fn old_runs(&self) -> impl Iterator<Item = Table> {
        let (epochs, segments) = self.self_contained_history();
        let runs = epochs.iter().filter_map(|epoch| epoch.run);
        runs.chain(segments.iter().filter_map(|segment| segment.keys))
    }

    /// Whether one of [`Self::old_runs`] has this name.
    fn is_among_old_runs(&self, name: TableName) -> bool {
        Self::is_index_of(self.self_contained_history(), name)
    }

    /// Whether a table is an index of history, of which this disk may have the only copy.
    fn may_be_unarchived_index(&self, name: TableName) -> bool {
        self.awaits_stores
            && self.floor == PruneFloor::default()
            && Self::is_index_of((self.epochs(), self.history()), name)
    }

    /// Whether a table is the index run of one of these epochs, or the key table of one of these segments.
    fn is_index_of((epochs, segments): (&[Epoch], &[SegmentIndex]), name: TableName) -> bool {
        let is_it = |table: Option<Table>| table.is_some_and(|it| it.name == name);
        match name.kind {
            TableKind::Run => epochs.iter().any(|epoch| is_it(epoch.run)),
            TableKind::Keys => is_it(segments.get(name.first as usize).and_then(|it| it.keys)),
            _ => false,
        }
    }

    /// All the epochs and segments, if no archive has them and none is pruned. Otherwise none.
    fn self_contained_history(&self) -> (&[Epoch], &[SegmentIndex]) {
        match self.is_self_contained && self.floor == PruneFloor::default() {
            true => (self.epochs(), self.history()),
            false => (&[], &[]),
        }
    }

    fn raise_floor(&mut self, floor: PruneFloor) {
        assert!(floor > self.floor && floor.segments <= self.segments());
        self.floor = floor;
        self.gap = self.gap.map(|gap| gap.above(floor));
        // Drop the previous checkpoint if it is below the prune floor. A replay could not start
        // from it, since the log that follows it is being deleted.
        if self
            .previous
            .take_if(|previous| previous.head.blocks < floor.blocks)
            .is_some()
            && let Some(manifests) = &mut self.manifests
        {
            manifests.previous = None;
        }
    }

    /// The state machine, if it is open.
    pub fn state_machine(&self) -> Option<&StateMachine> {
        self.state_machine.as_ref()
    }

    /// The current checkpoint's manifest, once it has been read.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifests.as_ref()?.current.as_ref()
    }

    /// How many segments the current checkpoint covers.
    pub fn segments(&self) -> u32 {
        segments_in(self.current)
    }

    /// Whether all the current checkpoint's own tables have been fetched.
    pub fn has_whole_checkpoint(&self) -> bool {
        self.gap.is_none_or(|gap| !gap.lacks_checkpoint_tables)
    }

    /// Whether the manifests have been read and the log checked, so that a scrub can list every
    /// block.
    pub fn can_list(&self) -> bool {
        self.log_checked && self.manifests.is_some()
    }

    /// Whether the check of the log at startup has finished learning the hashes of the blocks after
    /// the checkpoint, or is stuck on a block that no reachable replica has.
    pub fn knows_tail(&self) -> bool {
        self.log_checked
    }

    /// Whether the replica has a complete checkpoint and has verified the log after it. A rebuilt
    /// replica needs both before it counts in quorums again.
    pub fn is_checked(&self) -> bool {
        self.log_checked && self.has_whole_checkpoint()
    }

    /// Whether the current checkpoint or the state machine uses a table.
    pub fn is_in_use(&self, name: TableName) -> bool {
        if self.floor.covers_table(name) {
            return false;
        }
        self.current
            .is_some_and(|checkpoint| checkpoint.manifest.name == name)
            || name.kind == TableKind::Epoch && name.end <= self.segments()
            || self.is_among_old_runs(name)
            || self
                .manifest()
                .is_some_and(|manifest| lists(manifest, name))
            || self
                .state_machine()
                .is_some_and(|state_machine| state_machine.needs(name))
    }

    /// Says why a committed log block or a table's block is not intact on this disk: either it is
    /// damaged, or state transfer has not fetched it yet. Returns `None` if the block is not
    /// needed, because it is pruned or its table is no longer in use.
    pub fn cause(&self, address: Address, urgent: bool) -> Option<Cause> {
        let in_gap = |gap: Gap| match address {
            Address::Log(index) => self
                .segment_of(index)
                .map_or(index < gap.tail, |it| gap.has_segment(it)),
            Address::Table(name, _) if name.kind == TableKind::SegmentIndex => {
                (gap.from..gap.until).contains(&name.first)
            }
            Address::Table(..) => gap.lacks_checkpoint_tables,
        };
        match address {
            _ if self.floor.covers(address) => None,
            Address::Table(name, _) if !self.is_in_use(name) => None,
            _ if self.gap.is_some_and(in_gap) => Some(Cause::Gap { urgent }),
            _ => Some(Cause::Damage),
        }
    }

    /// Starts an urgent repair of a bad block that has stopped a read or a job. Does nothing if the
    /// block is pruned or no longer in use, unless it cannot be parsed: a base checkpoint is often
    /// replaced before its read-back, and the next is likely to have the same fault.
    pub fn report(&self, cx: &mut Context, repairer: &mut Repairer, damage: Damage) {
        if damage.flaw == mendlog_store::Flaw::Unparsable {
            repairer.report_unparsable(cx, damage);
        } else if let Some(cause) = self.cause(damage.block.address, true) {
            repairer.repair(cx, damage, cause, 0);
        }
    }

    /// All the ranges to scrub.
    pub fn all_ranges(&self, log: &Log) -> impl Iterator<Item = ScanRange> {
        self.segment_ranges(0)
            .into_iter()
            .chain(self.other_ranges(log))
    }

    /// The ranges to scrub for the segments numbered `from` and later, leaving out those that state
    /// transfer has not fetched yet.
    pub fn segment_ranges(&self, from: u32) -> Vec<ScanRange> {
        let held = |segment: &&SegmentIndex| self.gap.is_none_or(|gap| !gap.has_segment(segment));
        self.history()
            .iter()
            .filter(|segment| segment.number() >= from)
            .filter(held)
            .copied()
            .flat_map(ScanRange::of_segment)
            .collect()
    }

    /// The ranges to scrub that [`Self::segment_ranges`] does not cover: the remaining tables, and
    /// the log after the checkpoint.
    pub fn other_ranges(&self, log: &Log) -> Vec<ScanRange> {
        let mut ranges: Vec<ScanRange> = self
            .other_tables()
            .into_iter()
            .map(ScanRange::Table)
            .collect();
        ranges.push(tail_range(log, 0..u64::MAX));
        ranges
    }

    /// The range of blocks to scrub that contains the block at `address`. For a log block after the
    /// checkpoint, the range is limited to the block indexes in `around`.
    pub fn range_around(
        &self,
        address: Address,
        around: Range<u64>,
        log: &Log,
    ) -> Option<ScanRange> {
        match address {
            Address::Log(index) if index >= log.tail().base() => Some(tail_range(log, around)),
            Address::Log(index) => self.segment_of(index).copied().map(ScanRange::History),
            Address::Table(name, _) => {
                let segment = self
                    .manifest()
                    .and_then(|it| it.segment(name.first))
                    .map(|segment| segment.table);
                segment
                    .into_iter()
                    .chain(self.other_tables())
                    .find(|table| table.name == name)
                    .map(ScanRange::Table)
            }
        }
    }

    /// How many blocks the current checkpoint's unpruned tables have. The log is not counted.
    pub fn stored_blocks(&self) -> u64 {
        let segments = self.history().iter().map(|segment| segment.table);
        let others = self
            .manifest()
            .into_iter()
            .flat_map(tables_of)
            .filter(|it| !self.floor.covers_table(it.name));
        segments.chain(others).map(|table| table.blocks()).sum()
    }

    /// The checkpoint's segments that have not been pruned.
    pub fn history(&self) -> &[SegmentIndex] {
        let segments = self
            .manifest()
            .map_or(&[][..], |manifest| &manifest.segments);
        &segments[segments.partition_point(|segment| segment.number() < self.floor.segments)..]
    }

    /// The segment that contains log block `index`, or `None` if the block is pruned or comes after
    /// the checkpoint.
    pub fn segment_of(&self, index: u64) -> Option<&SegmentIndex> {
        let segment = self.history().get(
            self.history()
                .partition_point(|segment| segment.end.blocks <= index),
        );
        segment.filter(|segment| segment.start.blocks <= index)
    }

    /// The tables in use, other than the indexes of the checkpoint's segments. Pruned tables are
    /// left out.
    fn other_tables(&self) -> Vec<Table> {
        let whole = self.manifest().filter(|_| self.has_whole_checkpoint());
        let mut tables: Vec<Table> = whole.into_iter().flat_map(tables_of).collect();
        tables.extend(self.old_runs().filter(|_| whole.is_some()));
        if let Some((segments, others)) = self.state_machine().map(StateMachine::tables) {
            tables.extend(
                segments
                    .iter()
                    .filter(|it| it.number() >= self.segments())
                    .map(|it| it.table),
            );
            tables.extend(others);
        }
        tables.retain(|table| !self.floor.covers_table(table.name));
        tables.sort_by_key(|table| table.name);
        tables.dedup();
        tables
    }
}

/// A scan range of the log blocks in `indexes`, limited to those that come after the checkpoint and
/// are both committed and flushed.
fn tail_range(log: &Log, indexes: Range<u64>) -> ScanRange {
    let indexes = indexes.start.max(log.tail().base())
        ..indexes.end.min(log.commit().min(log.flushed()).blocks);
    ScanRange::Tail(log.tail().known(indexes).collect())
}

/// The result of a job that the [`Applier`] started.
pub(crate) enum StateMachineFinished {
    LogChecked(Walked<Hash>),
    Manifests(Result<Box<Manifests>, Box<Unread>>),
    Opening(usize, Stepped<Option<Handles>>),
    ApplyPipeline(Progress),
    MaintenanceTask(u64, Stepped<Option<Manifest>>),
    Hashing(Stepped<(Position, Hash)>),
}

impl StateMachineFinished {
    /// Wraps this result as a [`Finished`], tagged with the state machine generation that its job
    /// was started for.
    fn into_finished(self, generation: Generation) -> Finished {
        Finished::StateMachine(generation, Payload::new(self))
    }
}
