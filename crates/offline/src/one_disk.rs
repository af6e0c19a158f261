//! The commands that work on a disk while no replica is running on it: `format`, `verify` and
//! `inspect`.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use mendlog_base::{Head, Position, ReplicaId};
use mendlog_datadir::superblock::{State, Superblock, first_error, read_own_superblock, resolve};
use mendlog_datadir::walk::{last_block, walk_back};
use mendlog_datadir::{Cluster, Founding, OpenError};
use mendlog_datadir::{ScanRange, note, tables_of};
use mendlog_ledger::IdWindow;
use mendlog_state::Manifest;
use mendlog_store::superblock::{Change, DirectoryId, Reading, Writer};
use mendlog_store::{
    Address, BLOCK_SIZE, BlockRef, Disk, FileName, Flaw, LogBlock, NoteKind, RepairOverlay, Store,
    find_entry,
};

/// How many blocks of a table are verified in one read.
const STRIDE: u64 = 1024;
/// The size of the block cache, which is enough for the Merkle trees of the tables being read.
const CACHE_BLOCKS: usize = 1024;

/// Prepares a blank disk to take part in founding a cluster. The cluster is founded once all its
/// replicas have been formatted and started. A replica that starts on an unformatted blank disk
/// instead rebuilds from its peers.
///
/// `seed` must be freshly random, as it becomes the directory's ID. `id_window` is the ID window to
/// propose: when this replica is the primary, it writes the window to the log if the ledger would
/// accept it.
pub fn format(
    disk: &dyn Disk,
    cluster: &Cluster,
    me: ReplicaId,
    id_window: Option<IdWindow>,
    seed: u64,
) -> Result<(), OpenError> {
    if !disk.list()?.is_empty() {
        return Err(OpenError::NotEmpty);
    }
    let mut state = State::default();
    state.critical.id_window = id_window;
    let superblock = Superblock {
        cluster: cluster.clone(),
        me,
        state,
    };
    let mut writer = Writer::new(DirectoryId(seed));
    superblock.write(disk, &mut writer, Change::Critical)?;
    Ok(superblock.write(disk, &mut writer, Change::AppendOnly)?)
}

/// Reads the state that a starting replica would find, and whose it is, without writing.
fn open(disk: Arc<dyn Disk>) -> Result<(Store, State, Reading, ReplicaId), OpenError> {
    let reading = read_own_superblock(&*disk, None)?;
    if let (None, Some(cause)) = (&reading.newest, first_error(&reading)) {
        return Err(io::Error::other(cause).into());
    }
    let (Superblock { cluster, state, me }, _) = Superblock::decode(&reading)?;
    let ledger = state.critical.membership.ledger();
    // A starting replica would first finish any repair that a crash had interrupted, and that can
    // change the head. To get the same head without writing, read through an overlay that applies
    // such repairs in memory. The returned store does not use the overlay, so it still reports
    // those blocks as damaged.
    let repaired = RepairOverlay::over(disk.clone(), ledger, cluster.geometry)?;
    let found = resolve(
        state,
        reading,
        &Store::new(repaired, ledger, cluster.geometry, 0),
    )?;
    let store = Store::new(disk, ledger, cluster.geometry, CACHE_BLOCKS);
    store.set_floor(found.state.critical.floor);
    Ok((store, found.state, found.reading, me))
}

/// The result of [`verify`].
#[derive(Clone, Debug, Default)]
pub struct Verification {
    /// The founding (ledger ID and incarnation) that the disk belongs to, or `None` if it has not
    /// joined a cluster yet.
    pub founding: Option<Founding>,
    /// How many blocks were checked, including the superblock's and any that proved to be damaged.
    pub checked_blocks: u64,
    /// How many blocks a state transfer has yet to fetch. They do not count as damage.
    pub missing_blocks: u64,
    /// How many log blocks have been deleted from this disk because the archive has them. They are
    /// not checked.
    pub pruned_blocks: u64,
    /// The damaged blocks, in order of file and offset.
    pub damage: Vec<Finding>,
    /// The notes' copies that are not intact, but that a crash may have torn. No note is lost by them.
    pub torn_notes: Vec<FileName>,
}

/// One damaged block that [`verify`] found.
#[derive(Clone, Debug)]
pub struct Finding {
    /// The file that contains the block.
    pub file: FileName,
    /// Where the block starts in the file, in bytes.
    pub offset: u64,
    /// A description of the block and its damage, for the operator.
    pub what: String,
}

/// Verifies every block that a stopped replica needs. It writes nothing.
pub fn verify(disk: Arc<dyn Disk>) -> Result<Verification, OpenError> {
    let (
        store,
        State {
            critical,
            head,
            commit,
            ..
        },
        reading,
        me,
    ) = open(disk)?;
    let founding = critical.membership.founding();
    let mut found = Verification {
        founding,
        checked_blocks: Reading::BLOCKS,
        ..Verification::default()
    };
    found.pruned_blocks = critical.floor.blocks;
    let is_damage = |it: &&(FileName, u64)| !reading.torn.contains(it);
    for &(file, block) in reading.damaged.iter().filter(is_damage) {
        found.damage.push(Finding {
            file,
            offset: block * BLOCK_SIZE as u64,
            what: "a copy of the superblock is damaged".into(),
        });
    }
    found.check_notes(&store, me)?;
    let base = critical
        .checkpoint
        .map_or(Head::GENESIS, |checkpoint| checkpoint.head);
    found.walk(&store, last_block(head), commit.blocks);
    let unfetched = critical
        .gap
        .map_or(0, |gap| gap.tail)
        .clamp(base.blocks, commit.blocks);
    found.walk(&store, last_block(commit), unfetched);
    found.missing_blocks += unfetched - base.blocks;

    let checkpoint_missing = critical.gap.is_some_and(|gap| gap.lacks_checkpoint_tables);
    match critical
        .checkpoint
        .map(|checkpoint| Manifest::read(&store, checkpoint))
    {
        None => {}
        Some(Err(_)) if checkpoint_missing => {
            found.missing_blocks += base.blocks - critical.floor.blocks
        }
        Some(Err(damage)) => {
            found.add(&store, damage.block.address, damage.flaw);
            if critical.gap.is_none() {
                found.walk(&store, last_block(base), critical.floor.blocks);
            }
        }
        Some(Ok(manifest)) => {
            tables_of(&manifest)
                .filter(|table| !critical.floor.covers_table(table.name))
                .for_each(|table| {
                    found.check(&store, &ScanRange::Table(table), checkpoint_missing)
                });
            // Any other flaw has been listed above, or is in a table that is yet to be fetched.
            if let Err(damage) = manifest.parse_state(&store)
                && damage.flaw == Flaw::Unparsable
            {
                found.add(&store, damage.block.address, damage.flaw);
            }
            for segment in manifest.segments {
                let missing = critical.gap.is_some_and(|gap| gap.has_segment(&segment));
                found.check(&store, &ScanRange::Table(segment.table), missing);
                if missing {
                    found.missing_blocks += segment.end.blocks - segment.start.blocks;
                } else {
                    found.walk(&store, last_block(segment.end), segment.start.blocks);
                }
            }
        }
    }
    // If a file with damaged blocks cannot be opened at all, return that error instead of reporting
    // damage, since the file's contents may be intact.
    let files: BTreeSet<FileName> = found.damage.iter().map(|finding| finding.file).collect();
    files
        .into_iter()
        .try_for_each(|file| store.disk().check_access(file))?;
    found
        .damage
        .sort_by_key(|finding| (finding.file, finding.offset));
    found
        .damage
        .dedup_by_key(|finding| (finding.file, finding.offset));
    Ok(found)
}

impl Verification {
    fn check_notes(&mut self, store: &Store, me: ReplicaId) -> io::Result<()> {
        let disk = store.disk();
        let files = disk.list()?;
        for kind in NoteKind::ALL {
            let condition = note::examine(disk, &files, (me, store.ledger()), kind);
            condition
                .bad
                .iter()
                .try_for_each(|&it| disk.check_access(it))?;
            if !condition.is_lost() {
                self.torn_notes.extend(condition.bad);
                continue;
            }
            self.checked_blocks += 2;
            self.damage
                .extend(condition.bad.into_iter().map(|file| Finding {
                    file,
                    offset: 0,
                    what: "neither copy of this note is intact".into(),
                }));
        }
        Ok(())
    }

    fn add(&mut self, store: &Store, address: Address, flaw: Flaw) {
        let (file, block) = store.geometry().place(address);
        self.damage.push(Finding {
            file,
            offset: block * BLOCK_SIZE as u64,
            what: format!("{address}: {flaw}"),
        });
    }

    /// Verifies the blocks of `range`, or only counts them if they are `missing` because state
    /// transfer has not fetched them.
    fn check(&mut self, store: &Store, range: &ScanRange, missing: bool) {
        let all = range.indexes();
        *if missing {
            &mut self.missing_blocks
        } else {
            &mut self.checked_blocks
        } += all.end - all.start;
        for first in all.clone().step_by(STRIDE as usize).filter(|_| !missing) {
            for damage in range
                .check(store, first..all.end.min(first + STRIDE))
                .unwrap_or_else(|damage| vec![damage])
            {
                self.add(store, damage.block.address, damage.flaw);
            }
        }
    }

    /// Verifies the log backward from `next`, down to block `floor`. Each block holds the hash of
    /// the one before it, so after a damaged block the walk resumes at the nearest earlier block
    /// whose own checksum is right.
    fn walk(&mut self, store: &Store, mut next: BlockRef, floor: u64) {
        self.checked_blocks += next.address.index().wrapping_add(1) - floor;
        loop {
            let count = next.address.index().wrapping_add(1) - floor;
            let Some(damage) = walk_back(store, next, count, drop).damage() else {
                return;
            };
            self.add(store, damage.block.address, damage.flaw);
            let mut earlier = (floor..damage.block.address.index())
                .rev()
                .map(Address::Log);
            let sound = |address| {
                store
                    .survey(address, 1)
                    .remove(0)
                    .map_err(|flaw| self.add(store, address, flaw))
                    .ok()
            };
            let Some(block) = earlier.find_map(sound) else {
                return;
            };
            next = block.name();
        }
    }
}

/// Where an entry's bytes are on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The file that contains the entry.
    pub file: FileName,
    /// Where the entry starts in the file, in bytes.
    pub offset: u64,
    /// The length of the entry, in bytes.
    pub length: u64,
}

/// Finds an entry on a stopped replica's disk, whether or not it is intact. It writes nothing.
pub fn inspect(disk: Arc<dyn Disk>, position: Position) -> Result<Option<Place>, OpenError> {
    let (store, state, ..) = open(disk)?;
    if position == Position(0) || position > state.head.position {
        return Ok(None);
    }
    let mut blocks = state.critical.floor.blocks..state.head.blocks;
    if let Some(Ok(manifest)) = state
        .critical
        .checkpoint
        .map(|checkpoint| Manifest::read(&store, checkpoint))
    {
        let segment = manifest
            .segments
            .iter()
            .find(|segment| position <= segment.end.position);
        blocks = segment.map_or(manifest.checkpoint.head.blocks..blocks.end, |it| {
            it.start.blocks..it.end.blocks
        });
    }
    Ok(search(&store, blocks, position)?.map(|(index, span)| {
        let (file, block) = store.geometry().place(Address::Log(index));
        Place {
            file,
            offset: block * BLOCK_SIZE as u64 + span.start as u64,
            length: span.len() as u64,
        }
    }))
}

/// A binary search for the log block that contains the entry at `position`. Returns the block's
/// index and the entry's byte range in it. The search steps over damaged blocks, and looks inside
/// them only if no intact block has the entry. It fails if the entry could be in an unreadable
/// block.
fn search(
    store: &Store,
    mut blocks: Range<u64>,
    position: Position,
) -> io::Result<Option<(u64, Range<usize>)>> {
    let sound = |index| {
        store
            .survey(Address::Log(index), 1)
            .remove(0)
            .ok()
            .and_then(LogBlock::parse)
    };
    loop {
        let middle = blocks.start + (blocks.end - blocks.start) / 2;
        match (middle..blocks.end)
            .chain((blocks.start..middle).rev())
            .find_map(sound)
        {
            Some(block) if block.last() < position => blocks.start = block.index() + 1,
            Some(block) if position < block.stamp().first => blocks.end = block.index(),
            Some(block) => {
                return Ok(block
                    .entries()
                    .find(|it| it.position == position)
                    .map(|it| (block.index(), it.span)));
            }
            None => break,
        }
    }
    let mut unreadable = None;
    for index in blocks {
        let Some(damaged_copies) = store.raw_block(Address::Log(index)) else {
            unreadable.get_or_insert(Address::Log(index));
            continue;
        };
        if let Some(span) = find_entry(store.ledger(), index, &damaged_copies, position) {
            return Ok(Some((index, span)));
        }
    }
    let Some(address) = unreadable else {
        return Ok(None);
    };
    store
        .disk()
        .check_access(store.geometry().place(address).0)?;
    Err(io::Error::other(format!(
        "cannot read {address}, which may hold the entry"
    )))
}
