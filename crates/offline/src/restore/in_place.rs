//! Carries out a plan on the old cluster's own disks.
//!
//! 1. Check that the disk is as it was surveyed, and write the plan to it.
//! 2. Set aside every block that is not kept, and that will be overwritten.
//! 3. Write a superblock of the new incarnation, which says that the disk lacks the end of the log.
//! 4. On a *holder*, write the rest of the kept log and the `Restored` entry, and then a superblock
//!    that covers them. Any other disk catches up once the replicas run.
//!
//! History is copied only where a holder lacks what a salvaged disk has. Every step can be repeated.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use mendlog_base::{Hash, ReplicaSet};
use mendlog_datadir::superblock::{Gap, State, Superblock, read_own_superblock};
use mendlog_datadir::{Founding, Membership, RecordedLevels};
use mendlog_ledger::Control;
use mendlog_store::superblock::{self, Change, DirectoryId, Writer};
use mendlog_store::{Address, BLOCK_SIZE, Block, Disk, LogBlock, Store};
use mendlog_vsr::{HardState, Quorums};

use super::choice::Chosen;
use super::copy::write_missing;
use super::history::{Held, copy_lacking};
use super::install::Installer;
use super::marker::{Marker, write_padded};
use super::metadata::Metadata;
use super::pool::{Pool, disk_name};
use super::report::Step;
use super::seating::{completed, seat_in};
use super::source::Source;
use super::sparse::read_file;
use super::survey::Evidence;

use super::{Assignment, Plan, RestoreError, Sources, Survey, SurveyedDisk};

/// One of the old cluster's disks, open for writing.
#[derive(Clone)]
pub struct Member {
    /// The disk. No replica may be running on it.
    pub disk: Arc<dyn Disk>,
    /// Whose it is.
    pub assignment: Assignment,
    /// The machine that its replica will run on, if the recovery runs there.
    pub machine: Option<Installer>,
}

/// What [`Plan::apply`] did to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    /// This run has made the disk a member of the new cluster.
    Now,
    /// The same, but that cluster has run without it, so it counts as empty until it has caught up.
    Late,
    /// An earlier run had already applied the plan to this disk.
    Already,
}

/// A disk's metadata, with the latest roster of its incarnation that the kept log has, or any disk
/// that has not left that log.
pub(super) fn brought_up_to_date(disk: Metadata, pool: &Pool, chosen: &Chosen) -> Metadata {
    let logged = chosen.controls.iter().filter_map(|it| match it.1 {
        Control::Members(roster) => Some(roster),
        _ => None,
    });
    let stored = (pool.disks.iter().map(|it| &it.survey.evidence.metadata))
        .filter(|it| chosen.prefixes.includes(it.commit()) != Some(false))
        .filter_map(|it| it.roster);
    let incarnation = disk.founding().map(|it| it.incarnation);
    let own = logged
        .chain(stored)
        .filter(|it| Some(it.incarnation) == incarnation);
    Metadata {
        roster: own.max_by_key(|it| it.serial),
        ..disk
    }
}

/// The step for each surveyed disk. Fails if one has committed another log, or none can hold this one.
pub(super) fn steps(pool: &Pool, chosen: &Chosen) -> Result<Vec<Step>, RestoreError> {
    let surveys = &pool.sources.surveys;
    let mut steps = Vec::new();
    let mut forked = ReplicaSet::NONE;
    let known = surveys.iter().map(|it| it.evidence.metadata);
    let known = Vec::from_iter(known.map(|it| brought_up_to_date(it, pool, chosen)));
    let planned = completed(pool.cluster.replicas, known.iter());
    for (Survey { evidence, .. }, metadata) in surveys.iter().zip(known) {
        let member = evidence.replica;
        let seat = seat_in(&planned, member).ok_or(RestoreError::NoSeat(member))?;
        let commit = evidence.metadata.commit();
        let is_kept = chosen.prefixes.includes(commit);
        if is_kept == Some(false) {
            forked.insert(seat);
        }
        steps.push(Step {
            replica: evidence.replica,
            fingerprint: evidence.fingerprint(),
            sequence: evidence.current.sequence,
            metadata,
            is_holder: (evidence.is_used() || !evidence.damaged.is_empty())
                && is_kept == Some(true)
                && commit.blocks >= chosen.chain.start().blocks,
        });
    }
    if !forked.is_empty() {
        return Err(RestoreError::OtherLog(forked));
    }
    if !steps.iter().any(|it| it.is_holder) {
        return Err(match chosen.tip.blocks {
            0 => RestoreError::NoLedger,
            _ => RestoreError::OutOfReach,
        });
    }
    steps.sort_by_key(|it| it.replica);
    Ok(steps)
}

impl Plan {
    /// Whether the plan takes over the old cluster's disks.
    pub fn is_in_place(&self) -> bool {
        self.report.as_ref().is_some_and(|it| !it.steps.is_empty())
    }

    /// The members of the new cluster, which are those of the disks that it takes over.
    fn roster(&self) -> mendlog_base::Roster {
        completed(
            self.cluster.replicas,
            self.report().steps.iter().map(|it| &it.metadata),
        )
    }

    /// The seat that a member has in the new cluster, if any.
    pub fn seat_of(&self, member: mendlog_base::MemberId) -> Option<mendlog_base::ReplicaId> {
        seat_in(&self.roster(), member)
    }

    /// The replicas whose disks it takes over. The others can rejoin only with empty disks.
    pub fn members(&self) -> ReplicaSet {
        self.report()
            .steps
            .iter()
            .filter_map(|it| self.seat_of(it.replica))
            .collect()
    }

    /// The members that get the whole of the kept log. No view forms without one of them.
    pub fn holders(&self) -> ReplicaSet {
        let holders = self.report().steps.iter().filter(|it| it.is_holder);
        holders.filter_map(|it| self.seat_of(it.replica)).collect()
    }

    /// How many more members, which may be empty, it would take to form a view.
    pub fn disks_needed(&self) -> usize {
        let majority = Quorums::of(self.cluster.replicas).majority();
        majority.saturating_sub(self.members().len())
    }

    /// Fails unless the plan can be applied to each of these disks.
    pub fn expect_unchanged(&self, members: &[Member]) -> Result<(), RestoreError> {
        members.iter().try_for_each(|it| self.examine(it).map(drop))
    }

    /// Writes the plan to these disks. If any is not as it was surveyed, none is written to.
    pub fn claim_members(&self, members: &[Member]) -> Result<(), RestoreError> {
        // A killed replica may not have flushed its superblock.
        for member in members {
            superblock::flush(&*member.disk)?;
        }
        self.expect_unchanged(members)?;
        for Member {
            disk, assignment, ..
        } in members
        {
            match Marker::read(&**disk, self.marker_file())? {
                // An earlier run may have been killed before it flushed the marker.
                Some(_) => disk.flush(self.marker_file())?,
                None => Marker::write(&**disk, assignment.replica, self)?,
            }
        }
        Ok(())
    }

    /// Surveys a disk again, and fails if anything but this plan has changed it.
    fn examine(&self, member: &Member) -> Result<(Step, Evidence), RestoreError> {
        let Member {
            disk, assignment, ..
        } = member;
        let replica = assignment.replica;
        let step = self.step(replica).ok_or(RestoreError::NotInPlan(replica))?;
        if self.disks_needed() > 0 {
            return Err(RestoreError::TooFewDisks(self.disks_needed()));
        }
        let now = Survey::take(disk.clone(), Some(assignment))?.evidence;
        let marker = Marker::read(&**disk, self.marker_file())?;
        let is_claimed = marker.is_some_and(|it| it.replica == replica);
        let is_unchanged = now.fingerprint() == step.fingerprint
            || is_claimed && now.current.sequence == step.sequence
            || now.current.founding() == Some(self.founding);
        match is_unchanged {
            true => Ok((step, now)),
            false => Err(RestoreError::Changed(replica)),
        }
    }

    /// Makes a disk that has been [claimed](Self::claim_members) a member of the new cluster.
    pub fn apply(&self, sources: &Sources, member: &Member) -> Result<Applied, RestoreError> {
        let (step, now) = self.examine(member)?;
        let is_member = now.current.founding() == Some(self.founding);
        let is_pending = Marker::pending_step(&*member.disk, &now.current.state)?.is_some();
        let mut sources = sources.without_unused_stores()?;
        // This disk may be a snapshot of one that has since acknowledged entries in the new cluster.
        let is_late = self.has_run(&sources)? || self.may_be_second_disk(member.machine);
        if is_member && (is_late || !is_pending) {
            return Ok(Applied::Already);
        }

        sources.disks.insert(0, member.disk.clone());
        let source = self.source(&sources)?;
        let mut state = self.state_before_the_tail(&step, &now.current.state, is_late);
        if !is_member {
            self.set_aside(&source, member, &now, step.is_holder)?;
        }
        // An earlier run may have written too few copies of the superblock for a replica to trust it.
        let is_holder = step.is_holder && !is_late;
        if !is_member || !is_holder {
            self.write_superblock_in_place(member, state)?;
        }
        if is_holder {
            let store = [Store::new(
                member.disk.clone(),
                self.founding.ledger,
                self.cluster.geometry,
                0,
            )];
            if self.has_salvaged_disks() {
                self.mend_history(&source, &state, &store[0])?;
            }
            for run in self.runs(step.metadata.history_end()) {
                write_missing(&store, &run.read(&source)?)?;
            }
            let entry: Vec<Block> = self.new_blocks().map(|it| it.block().clone()).collect();
            write_missing(&store, &entry)?;
            state.head = self.head();
            state.commit = self.kept;
            state.critical.hard_state.lost_state = false;
            state.critical.hard_state.max_acked_blocks = None;
            self.write_superblock_in_place(member, state)?;
        }
        Ok(match (is_member, is_late) {
            (true, _) => Applied::Already,
            (false, true) => Applied::Late,
            (false, false) => Applied::Now,
        })
    }

    /// Whether the plan read a disk that it does not take over, and that no replica will read again.
    pub fn has_salvaged_disks(&self) -> bool {
        let report = self.report();
        let is_taken_over = |disk: &SurveyedDisk| {
            report.steps.iter().any(|it| {
                disk.name == disk_name(it.replica, &self.cluster)
                    && disk.committed == it.metadata.commit()
            })
        };
        !report.disks.iter().all(is_taken_over)
    }

    /// Gives a holder, whose superblock will be `state`, what it lacks of the history that it keeps.
    fn mend_history(
        &self,
        source: &Source,
        state: &State,
        store: &Store,
    ) -> Result<(), RestoreError> {
        let mut checkpoints =
            Vec::from_iter(state.critical.checkpoint.into_iter().chain(self.base));
        checkpoints.dedup();
        for checkpoint in checkpoints {
            let floor = state.critical.floor.blocks;
            let held = match source.manifest(checkpoint)? {
                Some(manifest) => Held::of(source, &manifest, floor + 1.., false)?,
                None => Held::unindexed(floor.min(checkpoint.head.blocks), checkpoint.head),
            };
            copy_lacking(source, held, store)?;
        }
        Ok(())
    }

    /// Copies to the marker's file each block beyond the disk's commit point that is damaged, or is not
    /// known to be kept. The new cluster will overwrite them. A holder's stale blocks are copied too.
    fn set_aside(
        &self,
        source: &Source,
        member: &Member,
        now: &Evidence,
        is_holder: bool,
    ) -> Result<(), RestoreError> {
        let mut dropped: BTreeSet<_> = now
            .links
            .iter()
            .map(|it| (it.head.blocks, it.head.hash))
            .collect();
        for run in self
            .runs(now.metadata.commit().blocks)
            .iter()
            .filter(|it| it.first < now.last().blocks)
        {
            for block in run.read(source)? {
                dropped.remove(&(block.address().index() + 1, block.hash()));
            }
        }
        let mut copies: Vec<Vec<u8>> = now.damaged.iter().map(|it| it.bytes.clone()).collect();
        for (blocks, hash) in dropped {
            let vanished = || {
                io::Error::other(format!(
                    "block {} of the log can no longer be read",
                    blocks - 1
                ))
            };
            let block: LogBlock = source.last_block(blocks, hash)?.ok_or_else(vanished)?;
            copies.push(block.block().bytes().to_vec());
        }
        if is_holder {
            copies.extend(self.stale_blocks(member, now));
        }
        let file = self.marker_file();
        let marker =
            Marker::read(&*member.disk, file)?.ok_or(RestoreError::Changed(now.replica))?;
        let saved = read_file(&*member.disk, file, marker.end)?;
        let end = saved.last_key_value().map_or(marker.end, |it| it.0 + 1);
        let saved = BTreeSet::from_iter(saved.into_values());
        copies.retain(|it| it.len() == BLOCK_SIZE && !saved.contains(it));
        match copies.is_empty() {
            true => Ok(member.disk.flush(file)?),
            false => Ok(write_padded(&*member.disk, file, end, &copies.concat())?),
        }
    }

    /// The blocks below a holder's commit point that the report gives up. A lost write leaves such a
    /// block of an earlier view in the place of a committed one, and mending history replaces it.
    fn stale_blocks(&self, member: &Member, now: &Evidence) -> Vec<Vec<u8>> {
        let name = disk_name(now.replica, &self.cluster);
        let committed = now.metadata.commit().blocks;
        let losses = self.report().losses.iter();
        losses
            .filter(|loss| loss.source == name && loss.entries.is_some())
            .flat_map(|loss| loss.blocks.start..loss.blocks.end.min(committed))
            .filter_map(|index| {
                let (file, place) = self.cluster.geometry.place(Address::Log(index));
                Some(member.disk.read(file, place, 1).ok()?.to_vec())
            })
            .collect()
    }

    /// The state of a member whose log ends at its own commit point.
    fn state_before_the_tail(&self, step: &Step, current: &State, is_late: bool) -> State {
        let metadata = &step.metadata;
        let mut state = metadata.state;
        let log_view = self.founding.first_view();
        // An abandoned plan's views must not carry over, since a block's view shows its generation.
        let promised = Some(current.critical.hard_state.view);
        let promised =
            promised.filter(|&it| Founding::generation_of(it) == self.founding.generation());
        state.critical.hard_state = HardState {
            view: promised.unwrap_or(log_view),
            log_view,
            lost_state: true,
            // With this ceiling the disk counts only beside a holder. Otherwise a majority of lagging
            // disks could start a view that lacks the end of the log.
            max_acked_blocks: (!is_late).then_some(self.head().blocks),
            vouched: None,
        };
        state.critical.membership = Membership::Member(self.founding);
        let mut roster = self.roster();
        (roster.incarnation, roster.since, roster.start) =
            (self.founding.incarnation, Default::default(), None);
        state.critical.roster = (roster.serial > 0).then_some(roster);
        state.critical.levels = RecordedLevels::at(self.level);
        state.critical.truncations = state.critical.truncations.wrapping_add(1);
        state.head = metadata.commit();
        state.commit = metadata.commit();
        if let Some(checkpoint) = metadata.found_checkpoint {
            // Only the manifest was found. The replica checks the rest, and fetches what is missing.
            state.critical.checkpoint = Some(checkpoint);
            state.critical.previous = None;
            state.critical.gap = Some(Gap::all_of(checkpoint, metadata.floor));
            state.critical.floor = metadata.floor;
        }
        state
    }

    fn write_superblock_in_place(&self, member: &Member, state: State) -> io::Result<()> {
        let disk = &*member.disk;
        let me = member.assignment.replica;
        let mut superblock = Superblock {
            cluster: self.cluster.clone(),
            me,
            state,
        };
        superblock.state.critical.machines = self.binding(me, member.machine);
        let fresh_id = Hash::of(&borsh::to_vec(&(
            self.founding,
            me,
            member.assignment.label,
        ))?);
        let reading = read_own_superblock(disk, Some((&self.cluster, me)))?;
        if let Ok((old, _)) = Superblock::decode(&reading) {
            superblock.state.lost_in_archive = old.state.lost_in_archive;
            superblock.state.last_move = old.state.last_move;
        }
        let mut writer = Writer::resume(&reading, DirectoryId(fresh_id.short()));
        superblock.write(disk, &mut writer, Change::Critical)?;
        superblock.write(disk, &mut writer, Change::AppendOnly)
    }
}
