//! Reads a stopped disk's [`Metadata`], even if its superblock is damaged or lost.

use std::io;
use std::sync::Arc;

use mendlog_base::{Head, Level, ReplicaId, View};
use mendlog_datadir::superblock::{
    LogOrigin, Recovered, State, Superblock, checkpoints_on_disk, expect_offered, first_error,
    floor_on_disk, read_own_superblock, resolve,
};
use mendlog_datadir::walk::last_block;
use mendlog_datadir::{Cluster, OpenError};
use mendlog_store::superblock::Reading;
use mendlog_store::{
    Disk, FileName, LedgerId, PruneFloor, damaged_overflow_blocks, overflowed_blocks,
};

use super::SurveyError;
use super::marker::Marker;
use super::metadata::{Assignment, Metadata};

impl Metadata {
    /// Reads the superblock, or else what the other files show.
    pub fn read(
        disk: &Arc<dyn Disk>,
        files: &[FileName],
        assignment: Option<&Assignment>,
    ) -> Result<(Cluster, ReplicaId, Self), SurveyError> {
        let reading = read_own_superblock(
            &**disk,
            assignment.map(|given| (&given.cluster, given.replica)),
        )?;
        let is_in_doubt =
            reading.newest.is_none() || reading.has_strays && reading.could_be_outvoted;
        let errors_matter = !is_plan_cut_short(&**disk, files, &reading)?;
        if let Some(cause) = first_error(&reading).filter(|_| is_in_doubt && errors_matter) {
            return Err(io::Error::other(cause).into());
        }
        let (superblock, has_superblock) = match (Superblock::decode(&reading), assignment) {
            (Ok((found, _)), Some(given))
                if (&found.cluster, found.me) != (&given.cluster, given.replica) =>
            {
                return Err(OpenError::Mismatch {
                    cluster: found.cluster,
                    replica: found.me,
                }
                .into());
            }
            (Ok((found, _)), _) => (found, true),
            (Err(OpenError::NoSuperblock), Some(given)) => (
                Superblock {
                    cluster: given.cluster.clone(),
                    me: given.replica,
                    state: State::default(),
                },
                false,
            ),
            (Err(OpenError::NoSuperblock), None) => return Err(SurveyError::Unassigned),
            (Err(error), _) => return Err(error.into()),
        };
        let mut metadata = Self {
            // A survey's file does not hold these fields. Applying a plan keeps the disk's own loss.
            state: State {
                lost_in_archive: None,
                continued_from: None,
                last_move: None,
                ..superblock.state
            },
            has_superblock,
            sequence: reading.newest.as_ref().map_or(0, |copy| copy.sequence),
            ledger: superblock.state.critical.membership.ledger(),
            found_checkpoint: None,
            floor: PruneFloor::default(),
            marked_generation: 0,
            is_marked_rehearsal: false,
            vouched_commit: Head::GENESIS,
            logged_view: View(0),
            roster: None,
            label: assignment
                .filter(|_| !has_superblock)
                .map_or(0, |given| given.label),
        };
        let incarnation = metadata.founding().map(|it| it.incarnation);
        metadata.roster = superblock
            .state
            .critical
            .roster
            .filter(|it| Some(it.incarnation) == incarnation);
        if metadata.founding().is_none() {
            let (origin, failure) = LogOrigin::read(&**disk, superblock.cluster.geometry)?;
            if let Some(cause) = failure {
                return Err(io::Error::other(cause).into());
            }
            metadata.ledger = origin.ledger();
            // The overflow area may be all that is left.
            if metadata.ledger == LedgerId::NONE
                && let Some(block) = overflowed_blocks(&**disk).next()
            {
                metadata.ledger = block.ledger();
            }
            expect_offered(metadata.ledger.founding_level(), Level::NEWEST)?;
            metadata.marked_generation = origin.marked_generation();
            metadata.is_marked_rehearsal = origin.is_marked_rehearsal();
            metadata.logged_view = origin.newest_view();
        }
        let store = metadata.store(disk, &superblock.cluster)?;
        let found = if has_superblock {
            resolve(metadata.state, reading, &store)?
        } else {
            Recovered::unknown()
        };
        if let Some(cause) = found
            .obstacle
            .as_deref()
            .filter(|_| found.is_empty() && errors_matter)
        {
            return Err(io::Error::other(cause).into());
        }
        metadata.state = found.state;
        metadata.state.critical.roster = None;
        // A replica that has vouched for a view has acked more than its log shows, so its disk is no
        // witness.
        let hard_state = &mut metadata.state.critical.hard_state;
        if let Some(vouched) = hard_state.vouched_log() {
            // If the last block's header is destroyed, only the superblock still names that block.
            let end = vouched.head.blocks;
            let last = last_block(vouched.head).address;
            if damaged_overflow_blocks(&**disk, metadata.ledger, end).any(|it| it.0 == last) {
                hard_state.log_view = vouched.view;
                metadata.state.head = vouched.head;
            }
            hard_state.lost_state = true;
            hard_state.max_acked_blocks = None;
        }
        metadata.vouched_commit = hard_state.vouched_commit();
        hard_state.vouched = None;
        if metadata.state.critical.hard_state.lost_state || metadata.founding().is_none() {
            let known = metadata.commit();
            metadata.found_checkpoint = checkpoints_on_disk(&store, files)
                .next()
                .filter(|it| it.head.blocks > known.blocks);
        }
        let on_disk = metadata
            .found_checkpoint
            .map(|checkpoint| floor_on_disk(&store, files, checkpoint));
        metadata.floor = metadata
            .state
            .critical
            .floor
            .max(on_disk.unwrap_or_default());
        Ok((superblock.cluster, superblock.me, metadata))
    }
}

/// Whether the superblock's unreadable sectors were torn by a power cut while a recovery plan was
/// being applied. If so, the only superblock that those sectors can have held is the one that the
/// plan was writing, and running the plan again will rewrite it.
fn is_plan_cut_short(disk: &dyn Disk, files: &[FileName], reading: &Reading) -> io::Result<bool> {
    // Case 1: the newest readable superblock is the one that the plan wrote. The unreadable sectors
    // cannot hide a newer one that matters: a superblock that promised a later view would also have
    // been written to the spare file, which is readable.
    if let Ok((Superblock { state, .. }, _)) = Superblock::decode(reading)
        && state.critical.hard_state.view == state.critical.hard_state.log_view
        && reading
            .unreadable
            .iter()
            .all(|&(file, _)| file == FileName::Superblock)
        && Marker::pending_step(disk, &state)?.is_some()
    {
        return Ok(true);
    }
    // Case 2: the newest readable superblock is the one that the plan was replacing. There is one
    // exception. A disk's first superblock goes to the spare file before the main file. So if no
    // superblock is readable at all, the plan cannot be what tore the main file.
    let sequence = reading.newest.as_ref().map_or(0, |copy| copy.sequence);
    if sequence == 0
        && reading
            .unreadable
            .iter()
            .any(|&(file, _)| file == FileName::Superblock)
    {
        return Ok(false);
    }
    for &file in files
        .iter()
        .filter(|file| matches!(file, FileName::Recovery(_)))
    {
        let step = Marker::read(disk, file)?.and_then(|it| it.step());
        if step.is_some_and(|it| it.sequence == sequence) {
            return Ok(true);
        }
    }
    Ok(false)
}
