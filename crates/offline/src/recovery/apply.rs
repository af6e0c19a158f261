//! Carries out a recovery plan on one disk.
//!
//! 1. Flush the superblock and the end of the log, which a killed process may not have done, and
//!    check that the disk is as surveyed.
//! 2. Write and flush a [`Backup`]: what the old superblock said, and a copy of each block that the
//!    plan drops. Copy any kept blocks from the overflow area to the log.
//! 3. Write the new superblock.
//! 4. If there is a `Restored` entry and the disk has the whole kept log, append the entry, and write
//!    the superblock again. Until then the disk counts as one that lacks the end of the log.
//!
//! An interrupted run can simply be repeated. Before step 3, the disk is unchanged as far as a
//! replica or a survey can tell. After step 3, a survey finds the old superblock in the backup, and
//! any block that the entry has replaced, and so leads to the same plan again. Only blocks from the
//! overflow area can change the plan's token, by lengthening the disk's log.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use mendlog_base::{Hash, Head};
use mendlog_datadir::RecordedLevels;
use mendlog_datadir::superblock::{Critical, Gap, State, Superblock, read_own_superblock};
use mendlog_datadir::walk::last_block;
use mendlog_datadir::{Founding, Membership};
use mendlog_store::superblock::{self, Change, DirectoryId, Writer};
use mendlog_store::{
    Address, BLOCK_SIZE, BlockRef, Disk, FileName, LogBlock, OVERFLOW_BLOCKS, Store,
    overflowed_blocks,
};
use mendlog_vsr::HardState;

use super::plan::Step;
use super::survey::{Backup, DamagedBlock, Link};
use super::{Assignment, Plan, RecoveryError, SuperblockStatus, Survey};

/// What [`Plan::apply`] did to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    /// This run has made the disk a member of the recovered cluster.
    Now,
    /// An earlier run had already applied the plan to this disk.
    Already,
}

impl Plan {
    /// Checks whether [`apply`](Self::apply) would accept a disk that has just been surveyed, and
    /// returns what `apply` would do to it.
    pub fn check(&self, survey: &Survey) -> Result<Applied, RecoveryError> {
        let report = self.report();
        let replica = survey.replica;
        if report.disks_needed > 0 {
            return Err(RecoveryError::TooFewDisks(report.disks_needed));
        }
        let step = self
            .steps
            .get(&replica)
            .ok_or(RecoveryError::NotInPlan(replica))?;
        if survey.current.metadata.founding() == Some(report.founding) {
            return Ok(Applied::Already);
        }
        let is_unchanged = survey
            .original
            .iter()
            .chain([&survey.current])
            .any(|it| *it == step.evidence);
        if survey.cluster != report.cluster || !is_unchanged {
            return Err(RecoveryError::Changed(replica));
        }
        Ok(Applied::Now)
    }

    /// Makes one of the plan's disks a member of the recovered cluster. No replica may be running
    /// on the disk. The cluster can form a view once the plan has been applied to a majority of the
    /// disks, including at least one that has the whole kept log (`Report::holders`).
    pub fn apply(
        &self,
        disk: Arc<dyn Disk>,
        assignment: &Assignment,
    ) -> Result<Applied, RecoveryError> {
        let step = self
            .steps
            .get(&assignment.replica)
            .ok_or(RecoveryError::NotInPlan(assignment.replica))?;
        let metadata = &step.evidence.metadata;
        let cluster = &self.report().cluster;
        // Flush before surveying the disk again. If an earlier flush failed and dropped some
        // blocks, the survey will then show that the disk has changed.
        let store = metadata.store(&disk, cluster)?;
        store.flush_log(step.evidence.links.iter().map(|link| link.index()))?;
        superblock::flush(&*disk)?;
        let survey = Survey::take(disk.clone(), Some(assignment))?;
        let current = survey.current.metadata.state;
        let applied = self.check(&survey)?;
        let has_promised = current.critical.hard_state.view > self.report().founding.first_view();
        let entry = self.entry_for(step);
        let is_unfinished = entry.is_some_and(|it| {
            current.critical.hard_state.max_acked_blocks == Some(it.head().blocks)
        });
        let log = Store::new(
            disk.clone(),
            self.report().founding.ledger,
            cluster.geometry,
            0,
        );
        let mut state = match applied {
            Applied::Now => {
                self.compare_commits(disk.clone(), survey.replica)?;
                if survey.current != step.evidence {
                    self.take_back_entry(&*disk, step, &current)?;
                }
                let hidden = step.evidence.hidden_blocks(&disk, cluster.geometry)?;
                self.back_up(&metadata.store(&disk, cluster)?, step, &hidden)?;
                take_in_overflow(&log, step)?;
                let state = self.recovered_state(step, &current);
                if entry.is_some() {
                    self.write_superblock(&*disk, assignment, state)?;
                }
                state
            }
            // Write the superblock again, because the earlier run may have written too few copies
            // for a starting replica to trust it. That is unnecessary if the replica has since
            // promised a view, which rewrites every copy.
            Applied::Already if survey.original.is_some() && (!has_promised || is_unfinished) => {
                let hard_state = self.recovered_state(step, &current).critical.hard_state;
                State {
                    critical: Critical {
                        hard_state,
                        ..current.critical
                    },
                    ..current
                }
            }
            Applied::Already => {
                let pending = entry.filter(|_| survey.original.is_some());
                pending.map_or(Ok(()), |entry| append(&log, entry))?;
                return Ok(applied);
            }
        };
        if let Some(entry) = entry {
            append(&log, entry)?;
            state.head = entry.head();
            state.critical.hard_state.lost_state = false;
            state.critical.hard_state.max_acked_blocks = None;
        }
        self.write_superblock(&*disk, assignment, state)?;
        Ok(applied)
    }

    /// The block with the `Restored` entry, if there is one and it follows this disk's log.
    fn entry_for(&self, step: &Step) -> Option<&LogBlock> {
        let is_holder = step.head == self.report().kept;
        self.entry.as_ref().filter(|_| is_holder)
    }

    /// The end of the log from which the first view starts.
    pub fn head(&self) -> Head {
        let entry = self.entry.as_ref();
        entry.map_or(self.report().kept, LogBlock::head)
    }

    /// Puts back the block that an earlier plan's entry replaced, since this plan may keep it.
    fn take_back_entry(&self, disk: &dyn Disk, step: &Step, current: &State) -> io::Result<()> {
        let geometry = self.report().cluster.geometry;
        if let Some((file, backup)) = Backup::pending(disk, current)?
            && (step.evidence.links.iter()).all(|link| Some(link.head) != backup.entry)
            && let Some(((log_file, index), saved)) = backup.replaced_block(disk, file, geometry)
        {
            disk.write(log_file, index, &[saved])?;
            disk.flush(log_file)?;
        }
        Ok(())
    }

    fn write_superblock(
        &self,
        disk: &dyn Disk,
        assignment: &Assignment,
        state: State,
    ) -> Result<(), RecoveryError> {
        let mut superblock = Superblock {
            cluster: self.report().cluster.clone(),
            me: assignment.replica,
            state,
        };
        let fresh_id = Hash::of(&borsh::to_vec(&(
            self.report().founding,
            superblock.me,
            assignment.label,
        ))?)
        .short();
        let reading = read_own_superblock(disk, Some((&superblock.cluster, superblock.me)))?;
        if let Ok((old, _)) = Superblock::decode(&reading) {
            superblock.state.lost_in_archive = old.state.lost_in_archive;
            superblock.state.last_move = old.state.last_move;
        }
        let mut writer = Writer::resume(&reading, DirectoryId(fresh_id));
        superblock.write(disk, &mut writer, Change::Critical)?;
        superblock.write(disk, &mut writer, Change::AppendOnly)?;
        Ok(())
    }

    /// Saves the old superblock state, and the blocks that the plan drops, in a backup file on the
    /// same disk. `hidden` has the disk's hidden blocks.
    fn back_up(&self, store: &Store, step: &Step, hidden: &[LogBlock]) -> io::Result<()> {
        let file = FileName::Recovery(self.report().founding.incarnation);
        let first_copy = step.first_copy;
        let copy = |index: u64, bytes| store.disk().write(file, 1 + index - first_copy, &[bytes]);
        let vanished =
            |index| io::Error::other(format!("block {index} of the log can no longer be read"));
        for link in &step.intact {
            let block = store.read(BlockRef {
                address: Address::Log(link.index()),
                hash: link.head.hash,
            });
            copy(
                link.index(),
                block.map_err(|_| vanished(link.index()))?.bytes().clone(),
            )?;
        }
        let intact = step.intact.iter().map(Link::index);
        let last = intact.fold(self.report().kept.blocks, u64::max);
        // A place can have two damaged blocks. The second is the overflow area's. That area's blocks
        // also name their own places, and a damaged index could be beyond any file's size.
        let is_far = |it: &DamagedBlock| it.index > last + OVERFLOW_BLOCKS && !it.bytes.is_empty();
        let mut places = BTreeSet::new();
        let (firsts, seconds): (Vec<_>, Vec<_>) =
            (step.damaged.iter()).partition(|it| !is_far(it) && places.insert(it.index));
        let mut only_overflowed = BTreeSet::new();
        for block in firsts.iter().filter(|block| !block.unreadable) {
            let logged = store.raw_block(Address::Log(block.index));
            let logged = logged.ok_or_else(|| vanished(block.index))?;
            if !block.bytes.is_empty() && logged != block.bytes {
                only_overflowed.insert(block.index);
            }
            copy(block.index, logged)?;
        }
        // Hidden blocks go after the places of all other copies, and of the block under the entry.
        let start = 2 + places.into_iter().fold(last, u64::max) - first_copy;
        for (at, link) in (start..).zip(&step.hidden) {
            let block = hidden.iter().find(|it| it.head() == link.head);
            let bytes = block.ok_or_else(|| vanished(link.index()))?.block().bytes();
            // After an interrupted run this may be the only copy, which a torn write would destroy.
            if store.disk().read(file, at, 1).ok().as_ref() != Some(bytes) {
                store.disk().write(file, at, std::slice::from_ref(bytes))?;
            }
        }
        // A damaged block whose place is far away, or taken by another, goes last.
        let is_covered = |index| step.evidence.links.iter().any(|it| it.index() == index);
        let covered = (firsts.into_iter())
            .filter(|it| is_covered(it.index) || only_overflowed.contains(&it.index));
        for (at, block) in (start + step.hidden.len() as u64..).zip(covered.chain(seconds)) {
            let mut bytes = block.bytes.to_vec();
            bytes.resize(BLOCK_SIZE, 0);
            store.disk().write(file, at, &[bytes.into()])?;
        }
        Backup {
            hidden: start..start + step.hidden.len() as u64,
            first_copy,
            head: step.head,
            original: step.evidence.metadata,
            entry: self.entry_for(step).map(LogBlock::head),
        }
        .write(store.disk(), file)?;
        store.disk().flush(file)
    }

    /// The superblock state for a recovered disk. It is the state that the replica would have if a
    /// view had started from the kept log and committed all of it.
    fn recovered_state(&self, step: &Step, current: &State) -> State {
        let report = self.report();
        let metadata = &step.evidence.metadata;
        let mut state = metadata.state;
        let log_view = report.founding.first_view();
        // If this disk has only part of the kept log, record that it may have acked up to the end
        // of the kept log. A view change will then trust it only together with a disk that has the
        // whole kept log. Otherwise a majority of such partial disks could start a view that lacks
        // the end of the log.
        let max_acked_blocks = (step.head != self.head()).then_some(self.head().blocks);
        // An abandoned plan may have been of a later generation than this one. Its views must not
        // carry over, since a block's view shows which generation logged it.
        let promised = Some(current.critical.hard_state.view)
            .filter(|&view| Founding::generation_of(view) == report.founding.generation());
        let view = promised.unwrap_or(log_view);
        state.critical.hard_state = HardState {
            view,
            log_view,
            lost_state: max_acked_blocks.is_some(),
            max_acked_blocks,
            vouched: None,
        };
        state.critical.membership = Membership::Member(report.founding);
        // Do not keep this disk's record of the ledger's level. The kept log may raise the level in
        // an entry that only another disk has, or may lack such an entry that this disk had
        // applied. The replica learns the level again when it loads its state.
        let founding_level = report.founding.ledger.founding_level();
        // A raise that the plan drops must not keep an older release off the other disks. A
        // dropped block that cannot be read may have been one. An intact superblock already
        // requires the level of all that its own disk holds, and any more is admitted as usual.
        let is_intact = metadata.superblock_status() == SuperblockStatus::Intact;
        let required = self.steps.values().map(|step| {
            let State { critical, head, .. } = step.evidence.metadata.state;
            let levels = critical.levels;
            let is_cut = step.head.blocks < head.blocks;
            match step.intact.iter().any(|link| link.is_raise) || is_intact && is_cut {
                true => levels.in_force,
                false => levels.required,
            }
        });
        let own = founding_level.max(state.critical.levels.required);
        state.critical.levels = RecordedLevels {
            required: required.fold(own, Ord::max),
            in_force: founding_level,
        };
        state.critical.truncations = state.critical.truncations.wrapping_add(1);
        state.head = step.head;
        state.hints.commit = step.head;
        if let Some(checkpoint) = metadata.found_checkpoint {
            // The checkpoint's manifest was found on the disk, but its tables and history may be
            // incomplete. Mark them all as not yet fetched, so that the replica checks them and
            // fetches what is missing.
            state.critical.checkpoint = Some(checkpoint);
            state.critical.previous = None;
            state.critical.gap = Some(Gap::all_of(checkpoint, metadata.floor));
            state.critical.floor = metadata.floor;
        }
        state
    }
}

/// Writes to the log the kept blocks that the survey found in the overflow area.
fn take_in_overflow(log: &Store, step: &Step) -> io::Result<()> {
    // Read the whole area, as the survey did, since a misdirected block is not in its own place.
    let area = overflowed_blocks(log.disk()).map(|block| (block.name(), block));
    let mut area: BTreeMap<_, _> = area.collect();
    let links = step.evidence.links.iter();
    let mut overflowed = links.filter_map(|link| {
        let block = area.remove(&last_block(link.head))?;
        LogBlock::parse(block).filter(|_| !step.intact.contains(link))
    });
    overflowed.try_for_each(|it| append(log, &it))
}

/// Writes and flushes a block, unless an earlier run has. A torn write could destroy the only copy.
fn append(store: &Store, block: &LogBlock) -> io::Result<()> {
    store.flush_log([block.index()].into_iter())?;
    let found = store.survey(Address::Log(block.index()), 1);
    match &found[..] {
        [Ok(found)] if found.hash() == block.block().hash() => Ok(()),
        _ => store.write(std::slice::from_ref(block.block())),
    }
}
