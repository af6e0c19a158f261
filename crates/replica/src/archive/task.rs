//! The steps of a [pass](super::pass). Each step is one job, and handles at most one part (an
//! aligned range of blocks).
//!
//! Uploading, reading back and scrubbing use the same steps. A step takes the expected hashes of
//! its blocks from this replica's own checkpoint, finds which blocks the bucket lacks, and uploads
//! those from the local disk or the other bucket. To find the lacking blocks, uploading relies on
//! the bucket's listing, whereas reading back and scrubbing download and verify every block.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use mendlog_archive::{Archive, BucketId, EpochMarker, Miss, Outage, OutageCause, Reader, Stock};
use mendlog_base::ReplicaId;
use mendlog_datadir::walk::last_block;
use mendlog_state::{Checkpoint, Epoch, Manifest, SegmentIndex, Unparsed};
use mendlog_store::{Address, Block, BlockRef, Damage, Flaw, Store, Table, TableKind};

use super::ReplicaContext;

/// How many blocks a [`Work::Chain`] step is charged for at most, which is the largest part.
const CHAIN_STEP_BLOCKS: u64 = 1024;

/// What a pass is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Goal {
    /// Upload all that a base checkpoint refers to, and then write its epoch marker.
    Upload,
    /// Download and verify all that an epoch marker covers, and then write a read-back statement to
    /// the bucket.
    ReadBack,
    /// Verify again what an epoch marker covers, to find damage that has appeared since.
    Scrub,
    /// Verify an epoch's history once more, just before this replica deletes its own copy.
    Recheck,
    /// Verify an epoch that the bucket seems to have lost some of, and fill it again.
    Mend,
    /// Verify an epoch because another store is to be dropped.
    Prove,
    /// Find what an epoch lacks, because the operator has just accepted losses in it.
    NameLosses,
    /// Find what an epoch lacks, so that one consent can cover every loss.
    FindLosses,
}

/// One step of a pass.
#[derive(Clone, Debug)]
pub(super) struct Task {
    /// The epoch that this step's blocks belong to. It is `None` for a base checkpoint's own
    /// tables, and for log blocks that are newer than the last epoch marker.
    pub epoch: Option<Epoch>,
    pub work: Work,
}

/// What one step of a pass does.
#[derive(Clone, Debug)]
pub(super) enum Work {
    /// Lists the tables of the `base` checkpoint. Tables that also belong to the `earlier`
    /// checkpoint are left out, since a previous pass has covered them.
    ListBase {
        base: Checkpoint,
        earlier: Option<Checkpoint>,
    },
    /// Parses some of a base checkpoint's state. A read-back lets replicas prune the history behind
    /// that checkpoint, which is safe only if they can read it.
    Parse(Unparsed),
    /// Lists an epoch's tables and log.
    ListEpoch(Epoch),
    /// Checks that the bucket has the twin object of a peer's download, if one is given, and lists
    /// objects for all of an epoch's tables and log. If not, [`Self::ListEpoch`] follows.
    ListObjects { epoch: Epoch, twin: Option<u64> },
    /// Checks some blocks of a table.
    Table(Table, Range<u64>),
    /// Uploads some blocks of a table of which the bucket has just listed nothing, without asking again.
    NewTable(Table, Range<u64>),
    /// Checks some blocks of a segment's log.
    Log(SegmentIndex, Range<u64>),
    /// Checks the log back from block `last`, one part at a time, as far as the block at index
    /// `first`. Each block has its parent's hash, so this needs no table. It replaces the steps
    /// whose table is lost.
    Chain { first: u64, last: BlockRef },
    /// Checks that the bucket is still the one in which the pass began.
    Identify,
    /// Like [`Self::Identify`], but first tries to write the twin object with this number.
    LeaveTwin(u64),
    /// Checks some blocks of the log after the newest checkpoint.
    Tail(Vec<BlockRef>),
    /// Writes the epoch marker or the read-back statement, once every other step has succeeded.
    Finish(Checkpoint, ReplicaId),
}

/// All that a bucket should hold because of one epoch.
#[derive(Clone, Copy)]
pub(super) struct EpochContents {
    pub epoch: Epoch,
    /// Whether the bucket has an epoch marker for the base checkpoint at the epoch's end.
    pub is_marked: bool,
    /// The base checkpoint of the epoch marker before that one.
    pub earlier: Option<Checkpoint>,
}

impl EpochContents {
    /// Looks for all of it in the bucket's listings. It counts as incomplete if a table that names the
    /// others cannot be read.
    pub fn list(&self, tools: &Tools) -> Result<Stock, Outage> {
        match self.ranges(tools) {
            Ok(ranges) => tools.archive.list_stock(&ranges),
            Err(_) => Ok(Stock {
                is_complete: false,
                calls: 0,
            }),
        }
    }

    /// The first block and the length of each table, and of each part of the log.
    fn ranges(&self, tools: &Tools) -> Result<Vec<(Address, u64)>, Damage> {
        let Self { epoch, earlier, .. } = *self;
        let mut tables = vec![epoch.table];
        tables.extend(
            epoch
                .segments(&tools.store)?
                .iter()
                .flat_map(SegmentIndex::tables),
        );
        if self.is_marked {
            tables.extend(new_tables(tools, epoch.base, earlier)?.map(|it| it.0));
        }
        let log = parts(
            tools.archive.part_blocks(),
            epoch.start.blocks..epoch.end.blocks,
        );
        let log = log.map(|it| (Address::Log(it.start), it.end - it.start));
        let tables = tables
            .iter()
            .map(|it| (Address::Table(it.name, 0), it.blocks()));
        Ok(log.chain(tables).collect())
    }
}

/// What a step did.
#[derive(Default)]
pub(super) struct Progress {
    /// The further steps that a listing step produced.
    pub tasks: Vec<Task>,
    /// How many blocks the step downloaded to verify.
    pub checked: u64,
    /// How many blocks the step uploaded because the bucket lacked them.
    pub uploaded: u64,
    /// The address of the first block that the step uploaded.
    pub first_uploaded: Option<Address>,
    /// The blocks that the bucket lacks, and that could not be read from anywhere else.
    pub missing: Vec<BlockRef>,
}

/// Why a job could not be completed.
#[derive(Clone, Debug)]
pub(super) enum Failure {
    /// A call to the bucket failed or timed out.
    Outage(Outage),
    /// A block could not be read. In a pass, this means that the block is neither on the local disk
    /// nor in any bucket.
    Damage(Damage),
    /// A block could not be read, and log entries are lost with it. Unlike a table, entries cannot
    /// be recomputed. The second value is the index of a log block that is lost.
    MissingEntries(Damage, u64),
    /// Like [`Self::MissingEntries`], but the operator has accepted the loss of all that the step lacks.
    GivenUp(Damage, u64),
}

impl From<Outage> for Failure {
    fn from(outage: Outage) -> Self {
        Self::Outage(outage)
    }
}

impl From<Damage> for Failure {
    fn from(damage: Damage) -> Self {
        Self::Damage(damage)
    }
}

/// The store and buckets that a step reads and writes.
#[derive(Clone)]
pub(super) struct Tools {
    /// Reads from the local disk, and failing that from any bucket.
    pub store: Store,
    /// A reader over all the buckets.
    pub reader: Arc<Reader>,
    /// The bucket that the pass is for.
    pub archive: Archive,
    /// The ID that the bucket had when the pass began.
    pub id: BucketId,
    /// Whether this replica has already read the step's log blocks back from this bucket, so that
    /// they need only be listed.
    pub has_read_back: bool,
}

impl Tools {
    /// Whether every bucket is answering, and either lacks the block or cannot read it.
    fn has_no_readable_copy(&self, block: BlockRef) -> bool {
        let archives = self.reader.archives().iter();
        archives
            .flat_map(|it| it.read(&[block]))
            .all(|result| match result {
                Err(Miss::Unavailable(outage)) => outage.cause == OutageCause::Unreadable,
                other => other.is_err(),
            })
    }
}

impl Task {
    /// How many blocks this step is charged for under the rate limit. A step that checks a range is
    /// charged for the whole range, and any other step for one block.
    pub fn blocks(&self) -> u64 {
        match &self.work {
            Work::Table(_, blocks) | Work::NewTable(_, blocks) | Work::Log(_, blocks) => {
                blocks.end - blocks.start
            }
            Work::Tail(names) => names.len() as u64,
            Work::Parse(_) => Unparsed::STEP_BLOCKS,
            Work::Chain { first, last } => {
                (last.address.index() + 1 - first).min(CHAIN_STEP_BLOCKS)
            }
            _ => 1,
        }
    }

    /// Whether this step handles a base checkpoint's own tables. If those tables are lost, the pass
    /// may be abandoned and a later checkpoint uploaded instead.
    pub fn is_for_base(&self) -> bool {
        self.epoch.is_none()
            && matches!(
                self.work,
                Work::ListBase { .. } | Work::Parse(_) | Work::Table(..)
            )
    }

    /// Whether this step handles the block at `address`, or may produce a step that does.
    pub fn may_cover(&self, address: Address) -> bool {
        match (&self.work, address) {
            (
                Work::Table(table, blocks) | Work::NewTable(table, blocks),
                Address::Table(name, index),
            ) => table.name == name && blocks.contains(&index),
            (Work::Log(_, blocks), Address::Log(index)) => blocks.contains(&index),
            (Work::Chain { first, last }, Address::Log(index)) => {
                (*first..=last.address.index()).contains(&index)
            }
            (Work::Table(..) | Work::NewTable(..) | Work::Log(..) | Work::Chain { .. }, _) => false,
            _ => true,
        }
    }

    /// Whether the bucket has the block at `address` once this step has succeeded.
    pub fn checks(&self, address: Address, part_blocks: u64) -> bool {
        let is_in_this_step = match self.work {
            Work::Table(..) | Work::NewTable(..) | Work::Log(..) => true,
            Work::Chain { last, .. } => {
                last.address.index() / part_blocks == address.index() / part_blocks
            }
            _ => false,
        };
        is_in_this_step && self.may_cover(address)
    }

    /// This step, as it is tried again. The bucket may have been given some of its blocks meanwhile.
    pub fn for_retry(self) -> Self {
        match self.work {
            Work::NewTable(table, blocks) => Self {
                work: Work::Table(table, blocks),
                ..self
            },
            _ => self,
        }
    }

    /// The step that checks this step's log without its table, if it has any log to check.
    pub fn without_table(&self) -> Option<Self> {
        let (start, end) = match &self.work {
            Work::ListEpoch(epoch) => (epoch.start, epoch.end),
            Work::Log(segment, _) => (segment.start, segment.end),
            _ => return None,
        };
        Some(Self {
            epoch: self.epoch,
            work: Work::Chain {
                first: start.blocks,
                last: last_block(end),
            },
        })
    }

    /// Runs the step, and records what it did in `progress`. This blocks on the disk and the
    /// buckets.
    pub fn run(&self, goal: Goal, tools: &Tools, progress: &mut Progress) -> Result<(), Failure> {
        match self.perform(goal, tools, progress) {
            Err(Failure::Damage(damage)) if damage.flaw != Flaw::Unreachable => {
                Err(self.classify(damage, tools))
            }
            // A checkpoint's own table is no history, and the buckets need not have the same
            // checkpoints. Waiting for it would leave the bucket incomplete for ever.
            Err(Failure::Damage(Damage { block, .. }))
                if self.is_for_base() && tools.has_no_readable_copy(block) =>
            {
                let flaw = Flaw::Unreadable;
                Err(Damage { block, flaw }.into())
            }
            // The bucket lacks the block only if it is not itself the one that is out of reach.
            Err(Failure::Damage(damage)) if matches!(goal, Goal::Scrub | Goal::Mend) => {
                tools.archive.expect_bucket(tools.id)?;
                Err(damage.into())
            }
            other => other,
        }
    }

    fn perform(&self, goal: Goal, tools: &Tools, progress: &mut Progress) -> Result<(), Failure> {
        let Tools { store, archive, .. } = tools;
        match &self.work {
            &Work::ListBase { base, earlier } => {
                let mut tasks = list_base(tools, base, earlier)?;
                if goal == Goal::ReadBack {
                    tasks.extend(begin_parsing(store, base, earlier)?);
                }
                progress.tasks = tasks;
            }
            Work::Parse(pieces) => progress.tasks.extend(parse(store, pieces)?),
            Work::ListEpoch(epoch) => {
                let mut tasks = list_epoch(tools, epoch)?;
                if goal == Goal::Upload {
                    mark_new_tables(archive, &mut tasks)?;
                }
                progress.tasks = tasks;
            }
            Work::NewTable(table, blocks) => {
                upload(goal, tools, &table.names(store, blocks.clone())?, progress)?
            }
            &Work::ListObjects { epoch, twin } => {
                let contents = EpochContents {
                    epoch,
                    is_marked: false,
                    earlier: None,
                };
                let has_twin = twin.is_none_or(|it| archive.has_twin(it).unwrap_or(false));
                if !has_twin || !contents.list(tools)?.is_complete {
                    progress.tasks.push(Task {
                        epoch: self.epoch,
                        work: Work::ListEpoch(epoch),
                    });
                }
            }
            Work::Table(table, blocks) => {
                fill(goal, tools, &table.names(store, blocks.clone())?, progress)?
            }
            Work::Log(segment, blocks) => {
                let names = segment.log_blocks(store, blocks.clone())?;
                if !tools.has_read_back || archive.listed(&names)?.contains(&false) {
                    let goal = self.epoch.map_or(Goal::Scrub, |_| goal);
                    fill(goal, tools, &names, progress)?
                }
            }
            // A listing cannot tell whose blocks an object holds unless it ends among them. No
            // read-back follows for the log after the last epoch marker, so that is downloaded.
            Work::Tail(names) => fill(Goal::Scrub, tools, names, progress)?,
            &Work::Chain { first, last } => {
                let rest = fill_chain(goal, tools, first, last, progress)?;
                progress.tasks.extend(rest.map(|last| Task {
                    epoch: self.epoch,
                    work: Work::Chain { first, last },
                }));
            }
            Work::Identify => archive.expect_bucket(tools.id)?,
            &Work::LeaveTwin(number) => {
                // A peer that does not find it makes its own download.
                archive.put_twin(number).ok();
                archive.expect_bucket(tools.id)?;
            }
            &Work::Finish(Checkpoint { head, manifest }, me) => {
                // Write the epoch marker whatever the pass's goal. An upload needs it, and after a
                // read-back or a scrub, writing it again repairs a marker that has been damaged.
                //
                // A bucket that has been emptied since the pass began must get neither object. They
                // would vouch for history that it no longer has.
                archive.expect_bucket(tools.id)?;
                archive.put_epoch_marker(EpochMarker { head, manifest })?;
                archive.expect_bucket(tools.id)?;
                if goal == Goal::ReadBack {
                    archive.put_read_back(EpochMarker { head, manifest }, me)?;
                }
            }
        }
        Ok(())
    }

    /// Decides whether an unreadable block means lost log entries, or only a lost table. When a
    /// table is unreadable, the epoch's log cannot be verified by hash. The entries are then
    /// assumed to exist if any bucket still lists the epoch's whole log.
    fn classify(&self, damage: Damage, tools: &Tools) -> Failure {
        let Some(epoch) = self.epoch else {
            return Failure::Damage(damage);
        };
        if let Address::Log(index) = damage.block.address {
            return Failure::MissingEntries(damage, index);
        }
        let mut listed_end = Some(epoch.start.blocks);
        for archive in tools.reader.archives() {
            match archive.log_end(epoch.start.blocks) {
                Ok(end) if end >= epoch.end.blocks => return Failure::Damage(damage),
                Ok(end) => listed_end = listed_end.map(|other| other.max(end)),
                Err(_) => listed_end = None,
            }
        }
        match listed_end {
            Some(index) => Failure::MissingEntries(damage, index),
            None => Failure::Damage(Damage {
                flaw: Flaw::Unreachable,
                ..damage
            }),
        }
    }
}

/// The steps that check the tables of `base`, except those that `earlier` also has.
fn list_base(
    tools: &Tools,
    base: Checkpoint,
    earlier: Option<Checkpoint>,
) -> Result<Vec<Task>, Damage> {
    Ok(new_tables(tools, base, earlier)?
        .flat_map(|(table, epoch)| table_tasks(tools, table, epoch))
        .collect())
}

/// Takes the first step of parsing `base`, and returns the next. Account tables never change, so
/// those of the `earlier` read-back are not parsed again.
fn begin_parsing(
    store: &Store,
    base: Checkpoint,
    earlier: Option<Checkpoint>,
) -> Result<Option<Task>, Damage> {
    let earlier = earlier.and_then(|it| Manifest::read_listing(store, it).ok());
    let parsed = earlier.map(|it| it.account_tables).unwrap_or_default();
    let pieces = Manifest::read_listing(store, base)?.pieces(store, |it| parsed.contains(it))?;
    pieces.map_or(Ok(None), |it| parse(store, &it))
}

/// Parses a step's worth of `pieces`, and returns the step for the rest.
fn parse(store: &Store, pieces: &Unparsed) -> Result<Option<Task>, Damage> {
    Ok(pieces.step(store)?.map(|left| Task {
        epoch: None,
        work: Work::Parse(left),
    }))
}

/// The [`tables`] of `base` that `earlier` does not have.
fn new_tables(
    tools: &Tools,
    base: Checkpoint,
    earlier: Option<Checkpoint>,
) -> Result<impl Iterator<Item = (Table, Option<Epoch>)>, Damage> {
    let manifest = Manifest::read_listing(&tools.store, base)?;
    let done = match earlier.map(|earlier| Manifest::read_listing(&tools.store, earlier)) {
        Some(Ok(earlier)) => tables(&earlier)
            .into_iter()
            .map(|(table, _)| (table.name, table.root))
            .collect(),
        // If the earlier manifest cannot be read, check every table. That is slower, but just as
        // safe.
        _ => BTreeSet::new(),
    };
    Ok(tables(&manifest)
        .into_iter()
        .filter(move |(table, _)| !done.contains(&(table.name, table.root))))
}

/// The tables that a checkpoint refers to, other than its epoch tables and its segments' tables. Each
/// epoch's merged index run is included, paired with its epoch. Such a run is written long after
/// its epoch ends, so it is archived with the first base checkpoint that lists it.
fn tables(manifest: &Manifest) -> Vec<(Table, Option<Epoch>)> {
    let compacted_runs = manifest
        .epochs
        .iter()
        .filter_map(|epoch| Some((epoch.run?, Some(*epoch))));
    let is_compacted_run = |table: &Table| {
        let epoch = manifest
            .epochs
            .partition_point(|epoch| epoch.span().end <= table.name.first);
        manifest
            .epochs
            .get(epoch)
            .is_some_and(|epoch| epoch.run == Some(*table))
    };
    let is_own = |table: &Table| table.name.kind != TableKind::Keys && !is_compacted_run(table);
    let own = manifest.tables().filter(is_own);
    own.map(|table| (table, None))
        .chain(compacted_runs)
        .collect()
}

/// The steps that check an epoch's table, its segments' tables and its log.
fn list_epoch(tools: &Tools, epoch: &Epoch) -> Result<Vec<Task>, Damage> {
    let mut tasks: Vec<Task> = table_tasks(tools, epoch.table, Some(*epoch)).collect();
    for segment in epoch.segments(&tools.store)? {
        for table in segment.tables() {
            tasks.extend(table_tasks(tools, table, Some(*epoch)));
        }
        let log = parts(
            tools.archive.part_blocks(),
            segment.start.blocks..segment.end.blocks,
        );
        tasks.extend(log.map(|blocks| Task {
            epoch: Some(*epoch),
            work: Work::Log(segment, blocks),
        }));
    }
    Ok(tasks)
}

/// Spares each step whose table is not in the bucket at all a listing of its own.
fn mark_new_tables(archive: &Archive, tasks: &mut [Task]) -> Result<(), Outage> {
    let tables = tasks.iter().filter_map(|task| match task.work {
        Work::Table(table, _) => Some(table.name),
        _ => None,
    });
    let absent = archive.absent_tables(&Vec::from_iter(tables))?;
    for task in tasks {
        if let Work::Table(table, blocks) = &task.work
            && absent.contains(&table.name)
        {
            task.work = Work::NewTable(*table, blocks.clone());
        }
    }
    Ok(())
}

fn table_tasks(
    tools: &Tools,
    table: Table,
    epoch: Option<Epoch>,
) -> impl Iterator<Item = Task> + use<> {
    parts(tools.archive.part_blocks(), 0..table.blocks()).map(move |blocks| Task {
        epoch,
        work: Work::Table(table, blocks),
    })
}

/// The steps that check a range of committed log blocks that are on this replica's disk.
pub(super) fn list_log(replica: ReplicaContext, part_blocks: u64, blocks: Range<u64>) -> Vec<Task> {
    let within = |start: u64, end: u64| {
        let overlap = blocks.start.max(start)..blocks.end.min(end);
        parts(part_blocks, overlap).filter(|part| !part.is_empty())
    };
    let history = replica.checkpoints.history().iter().flat_map(|segment| {
        within(segment.start.blocks, segment.end.blocks).map(|part| Work::Log(*segment, part))
    });
    let tail = replica.log.tail();
    let names = within(tail.base(), replica.log.commit().blocks).map(|part| tail.names(part));
    let tail = names.filter(|names| !names.is_empty()).map(Work::Tail);
    history
        .chain(tail)
        .map(|work| Task { epoch: None, work })
        .collect()
}

/// Splits a range of blocks at every multiple of `size`, the number of blocks in a part.
fn parts(size: u64, blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let numbers = blocks.start / size..blocks.end.div_ceil(size);
    numbers.map(move |part| blocks.start.max(part * size)..blocks.end.min((part + 1) * size))
}

/// Like [`fill`], for the log blocks from index `first` to `last` that are in the same part as
/// `last`. Returns the block before them, unless they begin at `first`.
fn fill_chain(
    goal: Goal,
    tools: &Tools,
    first: u64,
    last: BlockRef,
    progress: &mut Progress,
) -> Result<Option<BlockRef>, Failure> {
    let part = last.address.index() / tools.archive.part_blocks();
    let start = first.max(part * tools.archive.part_blocks());
    // These bulk reads only save calls, so an outage is left for the read by hash to report.
    let archives = tools.reader.archives().iter();
    let mut guesses = archives.filter_map(|archive| archive.log_part(part).ok());
    let mut parents = BTreeMap::new();
    let mut names = Vec::new();
    let mut name = last;
    let walked = loop {
        while !parents.contains_key(&name)
            && let Some(blocks) = guesses.next()
        {
            parents.extend(blocks.iter().map(|block| (block.name(), block.parent())));
        }
        let read = || {
            tools
                .store
                .read_all(&[name])
                .map(|blocks| blocks[0].parent())
        };
        let hash = match parents.get(&name).copied().map_or_else(read, Ok) {
            Ok(hash) => hash,
            Err(damage) => break Err(damage),
        };
        names.push(name);
        let index = name.address.index();
        name = BlockRef {
            address: Address::Log(index.saturating_sub(1)),
            hash,
        };
        if index == start {
            break Ok((start > first).then_some(name));
        }
    };
    names.reverse();
    if !names.is_empty() {
        fill(goal, tools, &names, progress)?;
    }
    Ok(walked?)
}

/// Uploads each of the consecutive blocks in `names` that the bucket lacks. If some blocks cannot
/// be read, the rest are still uploaded before the damage is returned.
fn fill(
    goal: Goal,
    tools: &Tools,
    names: &[BlockRef],
    progress: &mut Progress,
) -> Result<(), Failure> {
    let archive = &tools.archive;
    let present = if goal == Goal::Upload {
        archive.listed(names)?
    } else {
        progress.checked += names.len() as u64;
        archive.intact(names)?
    };
    let lacking: Vec<BlockRef> = names
        .iter()
        .zip(present)
        .filter(|(_, is)| !is)
        .map(|(&name, _)| name)
        .collect();
    upload(goal, tools, &lacking, progress)
}

/// Uploads those of the `lacking` blocks that can be read, and returns the first damage.
fn upload(
    goal: Goal,
    tools: &Tools,
    lacking: &[BlockRef],
    progress: &mut Progress,
) -> Result<(), Failure> {
    let archive = &tools.archive;
    let mut blocks: Vec<Block> = Vec::new();
    let mut damage: Option<Damage> = None;
    for found in tools.store.read_each(lacking) {
        match found {
            Ok(block) => blocks.push(block),
            Err(other) => {
                progress.missing.push(other.block);
                damage = damage.or(Some(other));
            }
        }
    }
    for run in blocks.chunk_by(|a, b| a.address().index() + 1 == b.address().index()) {
        if goal == Goal::Upload {
            archive.put_blocks(run)?
        } else {
            archive.put_and_verify(run)?
        }
        progress.uploaded += run.len() as u64;
        progress.first_uploaded.get_or_insert(run[0].address());
    }
    damage.map_or(Ok(()), |damage| Err(damage.into()))
}
