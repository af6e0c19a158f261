//! Reads one stopped disk: its superblock, and every log block beyond its commit point.
//!
//! The log is scanned whatever the superblock says, since the superblock may be lost or older than
//! the log.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, Head, Level, ReplicaId, View};
use mendlog_datadir::note::{self, KnownEnvironments};
use mendlog_datadir::superblock::{Superblock, expect_not_superseded, read_own_superblock};
use mendlog_datadir::{Cluster, Founding, Shortfall, Watermark};
use mendlog_state::raised_level;
use mendlog_store::{
    Address, Block, Disk, FileName, Flaw, LogBlock, NoteKind, RepairOverlay, Store,
    damaged_overflow_blocks, overflowed_blocks,
};
use mendlog_vsr::Lineage;

use super::marker::{self, Marker};
use super::metadata::Metadata;
use super::plan::{is_planned, restored_entry};
use super::sparse::STRIDE;
use super::{Assignment, SuperblockStatus, SurveyError};

/// The most damaged blocks (16 MiB) that a survey holds for splicing.
const MAX_DAMAGED_COPIES: usize = 4096;

/// One stopped disk, as a plan sees it.
#[derive(Clone)]
pub struct Survey {
    pub(super) evidence: Evidence,
    /// The disk, or the part of it that a saved survey carries.
    pub(super) disk: Arc<dyn Disk>,
    /// The random number that was saved with it, if it was read from a file.
    pub(super) salt: Option<u64>,
    /// The [leads](super::fast_clocks) that were saved with it, as bank numbers and seconds.
    pub(super) saved_leads: Vec<(Option<u32>, u32)>,
}

/// What a disk's superblock, notes and log show.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Evidence {
    pub cluster: Cluster,
    pub replica: ReplicaId,
    /// What the superblock says now.
    pub current: Metadata,
    /// The same, unless a plan has rewritten the superblock and no view has formed since. It is
    /// then what the superblock said before, so that a better plan can replace that one.
    pub metadata: Metadata,
    /// The intact blocks from the commit point on, in order. They need not form one chain.
    pub links: Vec<Link>,
    /// The damaged blocks from the commit point on.
    pub damaged: Vec<DamagedBlock>,
    /// The disk's note of where each replica last ran.
    pub environments: KnownEnvironments,
    /// The disk's note of the cold starts that it knows.
    pub lineage: Lineage,
    /// Whether the disk shows that its cluster knows its members by their machines.
    pub is_bound: bool,
    /// Whether its member's machine has been [sealed](super::seal) for the incarnation of `metadata`.
    pub is_sealed: bool,
}

/// An intact log block, without its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Link {
    /// The head of a log that ends with this block.
    pub head: Head,
    pub parent: Hash,
    /// The view in which the block was added to the log. It is 0 for a block that must outrank no log, such
    /// as a `Restored` entry, whose plan may never have led to a view.
    pub view: View,
    pub ends_batch: bool,
    /// Whether its entry raises the ledger's level.
    pub is_raise: bool,
}

/// A log block that is neither intact nor all zeros.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DamagedBlock {
    pub index: u64,
    pub bytes: Vec<u8>,
}

impl Survey {
    /// Reads a stopped disk, and writes nothing. A disk without a superblock needs an `assignment`.
    ///
    /// A bad sector in the log is damage. The survey fails if a file cannot be opened, or if a bad
    /// sector hides what the superblock says. It also fails if a restore has replaced the disk's
    /// cluster, which a recovery must not revive.
    pub fn take(disk: Arc<dyn Disk>, assignment: Option<&Assignment>) -> Result<Self, SurveyError> {
        expect_not_superseded(&disk.list()?)?;
        Self::take_for_salvage(disk, assignment)
    }

    /// Like [`take`](Self::take), for a disk that is only read, which may be a replaced cluster's.
    pub(super) fn take_for_salvage(
        disk: Arc<dyn Disk>,
        assignment: Option<&Assignment>,
    ) -> Result<Self, SurveyError> {
        let files = disk.list()?;
        let (view, bad_sector) = RepairOverlay::with_overflow_in_memory(disk.clone())?;
        let (cluster, replica, current) = Metadata::read(&view, &files, assignment)?;
        let step = Marker::pending_step(&*disk, &current.state)?;
        let metadata = step.map_or(current, |it| it.metadata);
        // The replica may have vouched for the block in that sector.
        if let Some(error) = bad_sector.filter(|_| metadata.state.critical.hard_state.lost_state) {
            let advice = "if the sector stays bad, replace the file with a copy made by \
                `dd bs=4096 conv=noerror,sync`, which may lack the last payments";
            return Err(io::Error::new(error.kind(), format!("{error}; {advice}")).into());
        }
        let reading = read_own_superblock(&*disk, Some((&cluster, replica)))?;
        let superblock = Superblock::decode(&reading).ok();
        let last_move = superblock.and_then(|(it, _)| it.state.last_move);
        let notes = note::Notes::load(&*disk, (replica, current.ledger))?;
        let (_, environments) = note::read_environments(
            &notes,
            (replica, current.ledger),
            current.place_of(replica),
            last_move,
        );
        let incarnation = metadata.founding().map(|it| it.incarnation);
        let level = metadata.state.critical.levels.in_force;
        let (_, lineage) = note::read_lineage(
            &notes,
            (replica, current.ledger),
            incarnation,
            metadata.log_view(),
            level,
        );
        let store = current.store(&view, &cluster)?;
        let is_sealed = incarnation.is_some_and(|it| files.contains(&FileName::Sealed(it)));
        let mut evidence = Evidence {
            is_bound: is_sealed || current.machines().is_some(),
            is_sealed,
            cluster,
            replica,
            current,
            metadata,
            links: Vec::new(),
            damaged: Vec::new(),
            environments,
            lineage,
        };
        evidence.scan_log(&store, &files)?;
        evidence.scan_other_places(&store)?;
        evidence
            .links
            .sort_by_key(|it| (it.head.blocks, it.head.hash, std::cmp::Reverse(it.view)));
        evidence.links.dedup_by_key(|it| it.head);
        Ok(Self {
            evidence,
            disk,
            salt: None,
            saved_leads: Vec::new(),
        })
    }

    /// The cluster that the disk belongs to.
    pub fn cluster(&self) -> &Cluster {
        &self.evidence.cluster
    }

    /// The disk that was surveyed.
    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// Whether it was read from a file, and so may be older than the disk.
    pub fn is_saved(&self) -> bool {
        self.salt.is_some()
    }

    /// The member that the disk belongs to.
    pub fn replica(&self) -> ReplicaId {
        self.evidence.replica
    }

    /// The founding that the disk's superblock names, if any.
    pub fn founding(&self) -> Option<Founding> {
        self.evidence.current.founding()
    }

    /// The machine that the disk's superblock has for a member. A saved survey knows of none.
    pub fn machine_of(&self, member: mendlog_base::MemberId) -> Option<mendlog_base::MachineId> {
        self.evidence.current.machines()?.get(member)
    }

    /// The incarnation that the disk last ran in, and any that has begun to take it over since.
    pub(super) fn incarnations(&self) -> io::Result<Vec<u64>> {
        let own = self.evidence.metadata.founding().map(|it| it.incarnation);
        let own = own.or((self.evidence.latest_generation() == 0).then_some(0));
        let later = self.disk.list()?.into_iter().filter_map(|file| match file {
            FileName::Recovery(it) if Some(it) > own => Some(it),
            _ => None,
        });
        Ok(own.into_iter().chain(later).collect())
    }

    /// The highest level that the disk's superblock shows, if that names a founding.
    pub fn level(&self) -> Option<Level> {
        let levels = self.evidence.current.state.critical.levels;
        let founded_at = self.founding()?.ledger.founding_level();
        Some(founded_at.max(levels.required).max(levels.in_force))
    }

    /// The further of the machine's own watermark, and one for which a start on this disk has waited.
    pub(super) fn watermark(&self) -> io::Result<Option<Shortfall>> {
        let notes = note::Notes::load(&*self.disk, self.owner())?;
        let (_, noted) = note::read::<Option<Shortfall>>(&notes, self.owner(), NoteKind::Shortfall);
        let own = Watermark::newest_in(&self.disk.read_watermark_file()?);
        let own = own.map(|(_, it)| Shortfall {
            founding: it.founding,
            head: it.head,
            is_forked: false,
        });
        let founding = self.evidence.metadata.founding();
        let both = own.into_iter().chain(noted.flatten());
        let follows = |theirs: Founding, own: Founding| {
            theirs == own
                || theirs.ledger == own.ledger
                    && theirs.generation() > own.generation()
                    && !theirs.is_rehearsal()
        };
        let current = both.filter(|it| founding.is_some_and(|own| follows(it.founding, own)));
        Ok(current.max_by_key(|it| (it.is_forked, it.head.blocks)))
    }

    /// Whose notes the disk holds.
    pub(super) fn owner(&self) -> note::Owner {
        (self.replica(), self.evidence.current.ledger)
    }

    /// Whether the disk is a rehearsal's.
    pub(super) fn is_rehearsal(&self) -> bool {
        let is_marked = self.evidence.current.is_marked_rehearsal;
        self.founding().map_or(is_marked, Founding::is_rehearsal)
    }
}

impl Evidence {
    /// The replica that the disk took itself to be, by which its notes name it.
    pub fn place(&self) -> ReplicaId {
        self.current.place_of(self.replica)
    }

    /// Reads the log from the commit point on, as far as there are files.
    fn scan_log(&mut self, store: &Store, files: &[FileName]) -> io::Result<()> {
        let file_blocks = u64::from(store.geometry().log_file_blocks);
        for &file in files {
            let FileName::LogFile(number) = file else {
                continue;
            };
            let start = number.saturating_mul(file_blocks);
            let end = start.saturating_add(file_blocks);
            for first in (start.max(self.metadata.commit().blocks)..end).step_by(STRIDE as usize) {
                store.disk().check_access(file)?;
                let found = store.survey(Address::Log(first), STRIDE.min(end - first) as usize);
                // So many bad sectors in a row more likely mean that the disk is disconnected.
                let unreadable = found
                    .iter()
                    .filter(|it| matches!(it, Err(Flaw::Unreadable)));
                if unreadable.count() as u64 == STRIDE {
                    return Err(io::Error::other(format!(
                        "cannot read {file}, for {STRIDE} blocks in a row"
                    )));
                }
                for (index, block) in (first..).zip(found) {
                    match block {
                        Ok(block) => self.add_intact(block),
                        Err(Flaw::Absent | Flaw::Unreadable) => {}
                        Err(_) => self.add_damaged(
                            index,
                            store.raw_block(Address::Log(index)).unwrap_or_default(),
                        ),
                    }
                }
            }
        }
        Ok(())
    }

    /// Reads the overflow area, and the blocks that earlier plans have set aside.
    fn scan_other_places(&mut self, store: &Store) -> io::Result<()> {
        let mut set_aside = marker::set_aside_copies(store.disk())?;
        // Only a replica that is marked as having lost its state can have vouched for the area.
        let may_have_vouched = self.metadata.state.critical.hard_state.lost_state;
        // Once a plan may have led to a view, what it gave up must not displace what it kept.
        let is_settled = self.metadata == self.current;
        for block in overflowed_blocks(store.disk()) {
            let is_given_up = is_settled && set_aside.iter().any(|it| it.1 == block.bytes());
            let first = self.links.len();
            self.add_intact(block);
            if is_given_up || !may_have_vouched {
                self.links[first..]
                    .iter_mut()
                    .for_each(|it| it.view = View(0));
            }
        }
        set_aside.retain(|_| !is_settled);
        for (index, bytes) in set_aside {
            match Block::verify(bytes.clone()) {
                Ok(block) => self.add_intact(block),
                Err(_) => self.add_damaged(index, bytes),
            }
        }
        if may_have_vouched {
            let heads = self.links.iter().map(|link| link.head.blocks);
            let known = self.metadata.state.head.max(self.metadata.commit());
            let end = heads.fold(known.blocks.max(1), u64::max);
            for (address, bytes) in damaged_overflow_blocks(store.disk(), store.ledger(), end) {
                self.add_damaged(address.index(), bytes);
            }
        }
        Ok(())
    }

    fn add_intact(&mut self, block: Block) {
        let is_ours = block.ledger() == self.current.ledger;
        if is_ours && block.address().index() >= self.metadata.commit().blocks {
            self.links
                .extend(LogBlock::parse(block).as_ref().map(Link::of));
        }
    }

    fn add_damaged(&mut self, index: u64, bytes: Bytes) {
        if index >= self.metadata.commit().blocks && self.damaged.len() < MAX_DAMAGED_COPIES {
            let bytes = bytes.into();
            self.damaged.push(DamagedBlock { index, bytes });
        }
    }

    /// Whether the disk holds any entry, or its superblock says that it should.
    pub fn has_entries(&self) -> bool {
        self.last().blocks > 0
    }

    /// Whether this is a disk that its replica has used, and not a blank one in its place.
    pub fn is_used(&self) -> bool {
        self.has_entries() || self.metadata.superblock_status() == SuperblockStatus::Intact
    }

    /// The furthest head in the superblock or the log.
    pub fn last(&self) -> Head {
        let recorded = self.metadata.state.head.max(self.metadata.commit());
        self.links
            .iter()
            .map(|it| it.head)
            .fold(recorded, Head::max)
    }

    /// The latest generation that has left any trace on the disk.
    pub fn latest_generation(&self) -> u64 {
        let promised = self.current.state.critical.hard_state.view;
        let views = self.links.iter().map(|link| link.view);
        let highest = views.fold(promised.max(self.current.logged_view), View::max);
        Founding::generation_of(highest).max(self.current.marked_generation)
    }

    /// A hash that changes if the replica runs, or if anything that was surveyed changes.
    pub fn fingerprint(&self) -> Hash {
        Hash::of(&borsh::to_vec(self).expect("a Vec takes any write"))
    }
}

impl Link {
    /// Summarizes an intact block.
    pub fn of(block: &LogBlock) -> Self {
        Self {
            head: block.head(),
            parent: block.block().parent(),
            view: match restored_entry(block).is_some() || is_planned(block) {
                true => View(0),
                false => block.stamp().view,
            },
            ends_batch: block.ends_batch(),
            is_raise: raised_level(block).is_some(),
        }
    }

    /// The block's index in the log.
    pub fn index(&self) -> u64 {
        self.head.blocks.saturating_sub(1)
    }
}
