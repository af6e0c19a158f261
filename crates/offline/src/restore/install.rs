//! Carries out a restore plan on new disks.
//!
//! The first file written to a disk is its *marker*, which holds the plan and the replica's number.
//! The blocks are written next, then the superblock, and last a flag in the marker that says that
//! the restore is finished. An interrupted restore can do no harm, because a replica that is
//! started on a disk without a superblock counts as empty. Nothing is ever written to a disk that
//! has other files and no marker for this plan.
//!
//! A disk that is filled after the new cluster has run would be an old disk. That cluster cannot start
//! without a record in the anchors, so a restore refuses such a disk. One that was being filled when the
//! cluster started counts as empty until it has caught up.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{MachineId, Machines, ReplicaId};
use mendlog_datadir::superblock::{State, Superblock, read_own_superblock};
use mendlog_datadir::{Membership, RecordedLevels};
use mendlog_store::superblock::{Change, DirectoryId, Writer};
use mendlog_store::{Block, Disk, Store};
use mendlog_vsr::{HardState, Quorums};

use super::copy::{Copier, Start, write_missing};
use super::marker::{FLAG_BLOCK, Marker, write_padded};
use super::source::Sources;
use super::{History, Host, Plan, RestoreError};

/// The marker's flag once the restore is finished.
const FINISHED: &[u8] = b"mendlog restore\n";
/// How the flag begins while the disk has a [`Ticket`] and is not finished.
const TICKET: &[u8] = b"seat\n";

/// What an unfinished disk remembers of [taking its seat](super::seats).
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Ticket {
    /// Its machine's ID, or else a random number.
    owner: u64,
    /// Whether the cluster could have started before that, and no machine shows this to be its first disk.
    is_late: bool,
}

/// A disk to restore to.
#[derive(Clone)]
pub struct Destination {
    /// The disk. It must be empty, or hold a partial or finished run of this same restore for this
    /// same replica.
    pub disk: Arc<dyn Disk>,
    /// The replica that will run on the disk.
    pub replica: ReplicaId,
    /// A fresh random number, which becomes the ID of the data directory.
    pub seed: u64,
    /// The machine that the replica will run on, if the restore runs there.
    pub machine: Option<Installer>,
}

/// The machine on which a plan writes its own member's disk.
#[derive(Clone, Copy, Debug)]
pub struct Installer {
    /// Its identity. The disk is bound to it, so that a copy of the disk runs nowhere else.
    pub id: MachineId,
    /// Whether its state directory shows that it has had a disk of the plan's incarnation before.
    pub has_had_a_disk: bool,
}

/// What [`Plan::install`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Installed {
    /// The replicas whose disks an earlier run had finished, and which were left alone.
    pub already: Vec<ReplicaId>,
    /// The replicas whose disks leave some history to the archive, although all of it was asked for.
    /// An earlier run had finished them.
    pub lack_history: Vec<ReplicaId>,
    /// The replicas that will count as empty until they have caught up, because the new cluster
    /// could have run without them.
    pub late: Vec<ReplicaId>,
    /// The indexes of log blocks before the base checkpoint of which no source has an intact copy.
    /// The restore continues without them, since the checkpoint already has the balances. The new
    /// cluster treats their entries as lost.
    pub lost_blocks: Vec<u64>,
    /// How many epochs were left to the archive, whatever history was asked for, because the last of
    /// them has lost an index.
    pub unindexed_epochs: Option<usize>,
}

/// How far a restore has got on one disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// The disk is empty, apart perhaps from a partly written or damaged marker file.
    Empty,
    Begun,
    /// The restore has finished on this disk.
    Finished,
    /// A replica has installed a view on this disk, so the restored cluster has run.
    Used,
}

impl Plan {
    /// Reserves the disks for this plan, by writing a marker to each. If any disk holds something
    /// else, no disk is written to.
    pub fn claim(
        &self,
        sources: &Sources,
        destinations: &[Destination],
    ) -> Result<(), RestoreError> {
        let mut unclaimed = Vec::new();
        let mut is_any_used = false;
        let mut begun = Vec::new();
        let mut is_any_finished = false;
        for destination in destinations {
            match self.progress_on(destination)? {
                Progress::Empty => unclaimed.push(destination),
                Progress::Begun => begun.push(destination),
                Progress::Finished => is_any_finished = true,
                Progress::Used => is_any_used = true,
            }
        }
        // Once the restored cluster has run, refuse to restore another disk for it. That replica
        // may since have acknowledged entries on a disk that was then lost. A freshly restored disk
        // would not show them, so it would be as dangerous as an old copy of a disk.
        // The same goes for a disk that was claimed and not finished: its replica may have been
        // started on another directory meanwhile.
        let makes_disks = !unclaimed.is_empty() || !begun.is_empty();
        if makes_disks && (is_any_used || self.has_run(sources)?) {
            return Err(RestoreError::HasRun);
        }
        if !unclaimed.is_empty() {
            // With no archive nothing would show that, so only the plan's first run claims disks.
            let is_unrecorded = !self.has_archive && !self.is_rehearsal;
            if is_unrecorded && (is_any_finished || self.has_closed_any(sources)?) {
                return Err(RestoreError::MayHaveRun);
            }
        }
        self.expect_further_stores_covered(sources)?;
        let tickets = self.tickets(sources, &[&unclaimed[..], &begun].concat())?;
        for &Destination {
            ref disk, replica, ..
        } in unclaimed
        {
            Marker::write(&**disk, replica, self)?;
        }
        // Flush every marker, including existing ones. An earlier run may have been killed between
        // writing a marker and flushing it.
        for destination in destinations {
            destination.disk.flush(self.marker_file())?;
        }
        for (destination, ticket) in tickets {
            if self.ticket_on(&*destination.disk) != Some(ticket) {
                let flag = [TICKET, &borsh::to_vec(&ticket)?].concat();
                write_padded(&*destination.disk, self.marker_file(), FLAG_BLOCK, &flag)?;
            }
            self.take_seat(sources, destination.replica, ticket.owner)?;
        }
        Ok(())
    }

    /// The ticket of each of these unfinished disks, if they need any. Fails if a seat is another's.
    fn tickets<'a>(
        &self,
        sources: &Sources,
        unfinished: &[&'a Destination],
    ) -> Result<Vec<(&'a Destination, Ticket)>, RestoreError> {
        if !self.has_archive || !self.can_start_unseen() {
            return Ok(Vec::new());
        }
        let owners = self.seat_owners(sources)?;
        let ticket = |&it: &&'a Destination| {
            let owner = owners[it.replica.index()];
            let earlier = self.ticket_on(&*it.disk).filter(|_| owner.is_some());
            let ticket = earlier.unwrap_or(Ticket {
                owner: it.machine.map_or(it.seed, |it| it.id.get()),
                is_late: it.machine.is_none() && self.are_enough_to_start(&owners),
            });
            match owner.is_none_or(|it| it == ticket.owner) {
                true => Ok((it, ticket)),
                false => Err(RestoreError::SeatTaken(it.replica)),
            }
        };
        unfinished.iter().map(ticket).collect()
    }

    fn ticket_on(&self, disk: &dyn Disk) -> Option<Ticket> {
        let block = disk.read(self.marker_file(), FLAG_BLOCK, 1).ok()?;
        Ticket::deserialize(&mut block.strip_prefix(TICKET)?).ok()
    }

    /// Copies the checkpoint and the log to disks that have been [claimed](Self::claim), and makes
    /// them members of the new cluster. Blocks that an interrupted run copied are not fetched
    /// again.
    pub fn install(
        &self,
        sources: &Sources,
        destinations: &[Destination],
        history: History,
        host: &dyn Host,
    ) -> Result<Installed, RestoreError> {
        let sources = &sources.without_unused_stores()?;
        let mut installed = Installed::default();
        let mut unfinished = Vec::new();
        for destination in destinations {
            match self.progress_on(destination)? {
                Progress::Empty => {
                    return Err(io::Error::other("the directory has been emptied").into());
                }
                Progress::Begun => unfinished.push(destination),
                Progress::Finished | Progress::Used => {
                    installed.already.push(destination.replica);
                    if history == History::All && self.has_archive && self.is_pruned(destination)? {
                        installed.lack_history.push(destination.replica);
                    }
                }
            }
        }
        if unfinished.is_empty() {
            return Ok(installed);
        }
        let disks: Vec<_> = unfinished.iter().map(|it| it.disk.clone()).collect();
        let open = |disk| Store::new(disk, self.founding.ledger, self.cluster.geometry, 0);
        let stores: Vec<Store> = disks.iter().cloned().map(open).collect();
        let disks = disks
            .into_iter()
            .take(1)
            .chain(sources.disks.iter().cloned())
            .collect();
        let source = self.source(&Sources {
            disks,
            ..sources.clone()
        })?;

        let copier = Copier {
            plan: self,
            source: &source,
            stores: &stores,
            history,
            host,
        };
        let start = copier.copy()?;
        installed.lost_blocks.clone_from(&start.lost_blocks);
        installed.unindexed_epochs = start.unindexed_epochs;
        let new_blocks: Vec<Block> = self.new_blocks().map(|it| it.block().clone()).collect();
        write_missing(&stores, &new_blocks)?;

        // With no archive, finished disks may have been moved to their machines and started.
        let majority = Quorums::of(self.cluster.replicas).majority();
        let may_have_run = match self.has_archive {
            true => self.has_run(sources)?,
            false => installed.already.len() >= majority,
        };
        for destination in unfinished {
            let is_late = may_have_run
                || self.may_be_second_disk(destination.machine)
                || self
                    .ticket_on(&*destination.disk)
                    .is_some_and(|it| it.is_late);
            installed
                .late
                .extend(is_late.then_some(destination.replica));
            self.write_superblock(destination, &start, is_late)?;
            write_padded(&*destination.disk, self.marker_file(), FLAG_BLOCK, FINISHED)?;
        }
        Ok(installed)
    }

    fn is_pruned(&self, destination: &Destination) -> io::Result<bool> {
        let owner = (&self.cluster, destination.replica);
        let reading = read_own_superblock(&*destination.disk, Some(owner))?;
        Ok(Superblock::decode(&reading).is_ok_and(|it| it.0.state.critical.floor.blocks > 0))
    }

    /// Whether a machine may have acknowledged entries on an earlier disk of this plan, unknown to the anchors.
    pub(super) fn may_be_second_disk(&self, machine: Option<Installer>) -> bool {
        machine.is_some_and(|it| it.has_had_a_disk) && self.can_start_unseen()
    }

    /// The table that binds a member's disk to the machine on which the plan writes it. An empty one keeps
    /// every machine off the disk, since its cluster could otherwise start twice, from copies.
    pub(super) fn binding(
        &self,
        member: ReplicaId,
        machine: Option<Installer>,
    ) -> Option<Machines> {
        let mut table = Machines::none(self.founding.incarnation);
        table.extend(machine.map(|it| (member, it.id)));
        (machine.is_some() || self.can_start_unseen()).then_some(table)
    }

    /// Whether this restore has finished filling a disk.
    pub fn is_finished_on(&self, disk: &dyn Disk) -> bool {
        let block = disk.read(self.marker_file(), FLAG_BLOCK, 1);
        block.is_ok_and(|it| it.starts_with(FINISHED))
    }

    /// Whether the cluster that this plan makes has run on any of these disks.
    pub fn has_run_on(&self, destinations: &[Destination]) -> Result<bool, RestoreError> {
        let mut has_run = false;
        for destination in destinations {
            has_run |= self.progress_on(destination)? == Progress::Used;
        }
        Ok(has_run)
    }

    /// How far this plan has got on a disk. Fails if the disk holds anything else.
    fn progress_on(&self, destination: &Destination) -> Result<Progress, RestoreError> {
        let Destination { disk, replica, .. } = destination;
        let file = self.marker_file();
        let marker = Marker::read(&**disk, file)?;
        if marker.is_none() && disk.list()?.iter().all(|&other| other == file) {
            return Ok(Progress::Empty);
        }
        if marker.is_none_or(|marker| marker.replica != *replica) {
            return Err(RestoreError::NotEmpty(*replica));
        }
        let is_marked_finished = self.is_finished_on(&**disk);
        let reading = read_own_superblock(&**disk, Some((&self.cluster, *replica)))?;
        let Ok((Superblock { state, .. }, _)) = Superblock::decode(&reading) else {
            // The disk has no superblock. If its restore had finished, refuse to restore over it,
            // because its replica may have acknowledged entries since the restore.
            return if is_marked_finished {
                Err(RestoreError::NotEmpty(*replica))
            } else {
                Ok(Progress::Begun)
            };
        };
        if state.critical.membership != Membership::Member(self.founding) {
            return Err(RestoreError::NotEmpty(*replica));
        }
        let hard_state = state.critical.hard_state;
        let first = self.first_state(&Start::default(), hard_state.lost_state);
        let is_unused = hard_state == first.critical.hard_state;
        Ok(if is_unused && !is_marked_finished {
            Progress::Begun
        } else if state.critical.hard_state.log_view > self.founding.first_view() {
            Progress::Used
        } else {
            Progress::Finished
        })
    }

    /// The superblock state for a restored disk. It is the state that the replica would have if a
    /// view had started from the restored log and committed all of it.
    fn first_state(&self, start: &Start, is_late: bool) -> State {
        let view = self.founding.first_view();
        let mut state = State {
            head: self.head(),
            ..State::default()
        };
        state.commit = self.head();
        state.critical.hard_state = HardState {
            view,
            log_view: view,
            lost_state: is_late,
            max_acked_blocks: None,
            vouched: None,
        };
        state.critical.membership = Membership::Member(self.founding);
        state.critical.levels = RecordedLevels::at(self.level);
        state.critical.checkpoint = start.base;
        state.critical.floor = start.floor;
        state
    }

    fn write_superblock(
        &self,
        destination: &Destination,
        start: &Start,
        is_late: bool,
    ) -> io::Result<()> {
        let &Destination {
            ref disk,
            replica: me,
            seed,
            machine,
        } = destination;
        let mut superblock = Superblock {
            cluster: self.cluster.clone(),
            me,
            state: self.first_state(start, is_late),
        };
        superblock.state.critical.machines = self.binding(me, machine);
        let reading = read_own_superblock(&**disk, Some((&self.cluster, me)))?;
        let mut writer = Writer::resume(&reading, DirectoryId(seed));
        superblock.write(&**disk, &mut writer, Change::Critical)?;
        superblock.write(&**disk, &mut writer, Change::AppendOnly)
    }
}
