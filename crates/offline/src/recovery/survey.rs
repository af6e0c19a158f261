//! Reads one stopped disk for `mendlog recover`. A [`Survey`] holds everything that a plan needs to
//! know, and is small enough to carry to another machine: the superblock, and a row for each log
//! block beyond the commit point.
//!
//! The log is scanned whatever the superblock says, since the superblock may be lost or older than
//! the log.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, Head, Level, Position, ReplicaId, View};
use mendlog_datadir::Membership;
use mendlog_datadir::note::{self, KnownEnvironments};
use mendlog_datadir::superblock::{
    LogOrigin, Recovered, State, Superblock, checkpoints_on_disk, expect_offered, first_error,
    floor_on_disk, read_own_superblock, resolve,
};
use mendlog_datadir::walk::{last_block, walk_back};
use mendlog_datadir::{Cluster, Founding, OpenError};
use mendlog_state::{Checkpoint, Manifest, raised_level};
use mendlog_store::superblock::Reading;
use mendlog_store::{
    Address, BLOCK_SIZE, Block, BlockRef, Disk, FORMAT_VERSION, FileName, Flaw, Geometry, LedgerId,
    LogBlock, PruneFloor, RepairOverlay, Store, damaged_overflow_blocks, overflowed_blocks,
};

use super::openness::Openness;
use super::{RecoveryError, SuperblockStatus};

/// The first bytes of a survey file.
const MAGIC: &[u8] = b"mendlog survey\n";

/// How many log blocks one read covers (1 MiB).
const STRIDE: u64 = 256;

/// The most damaged blocks whose bytes a survey carries for splicing. It limits a survey to about
/// 16 MiB.
const MAX_DAMAGED_COPIES: usize = 4096;

/// The size of the block cache, in blocks. It is enough for a manifest's Merkle tree.
pub(super) const CACHE_BLOCKS: usize = 16;

/// The operator's statement of which cluster and replica a disk belongs to. The statement is
/// checked against the disk's superblock if there is one, and is trusted otherwise.
#[derive(Clone, Debug)]
pub struct Assignment {
    /// The cluster that the disk belongs to.
    pub cluster: Cluster,
    /// The replica that runs on the disk.
    pub replica: ReplicaId,
    /// A value that identifies this directory, and that changes if the directory is wiped.
    /// Directories without a superblock look alike, so without a label an old plan could be applied
    /// to the wrong directory, or to the same one again after a wipe.
    pub label: u64,
}

/// A summary of one stopped disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    pub(super) cluster: Cluster,
    pub(super) replica: ReplicaId,
    pub(super) current: Evidence,
    /// If a recovery plan has been applied to this disk, and the replica has installed no view
    /// since, this is the disk's state from before the plan. Planning from that state lets an
    /// interrupted recovery produce the same plan when it is run again.
    pub(super) original: Option<Evidence>,
    /// The disk's note of where each replica last ran.
    pub(super) environments: KnownEnvironments,
}

/// What a disk's superblock and log show.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Evidence {
    pub metadata: Metadata,
    /// The ranges of log blocks before the commit point that the disk appears to hold, or has
    /// pruned. For blocks before the checkpoint, only the presence of the files is checked.
    pub held: Vec<Range<u64>>,
    /// The committed blocks that the disk lacks but knows the hash of, each by its index.
    pub lacking: Vec<(u64, Hash)>,
    /// The views in which the committed blocks after the checkpoint were logged, oldest first.
    pub views: Vec<(Range<u64>, View)>,
    /// The intact blocks from the commit point on, in order. They need not form one chain.
    pub links: Vec<Link>,
    /// The other intact blocks from the commit point on. See [`hidden_blocks`](Self::hidden_blocks).
    pub hidden: Vec<Link>,
    /// The damaged blocks from the commit point on.
    pub damaged: Vec<DamagedBlock>,
    pub openness: Openness,
}

/// Everything that a survey reads from a disk apart from its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Metadata {
    /// The superblock state that a starting replica would find.
    pub state: State,
    pub has_superblock: bool,
    /// The superblock's sequence number, or 0 if there is no superblock. The number rises with each
    /// write of the superblock, so it shows whether the replica has run since the survey.
    pub sequence: u64,
    /// The ledger ID, from the superblock or else from the log's blocks.
    pub ledger: LedgerId,
    /// A checkpoint whose manifest was found on the disk, and which is newer than the superblock's
    /// commit point. A lost superblock may have named it.
    pub found_checkpoint: Option<Checkpoint>,
    /// The prune floor. History before it has been deleted from this disk, and is in the archive.
    pub floor: PruneFloor,
    /// The generation (recovery count) of the latest recovery that left a backup file on this disk.
    /// See [`Founding::generation`]. The survey fills this field in only when the superblock names
    /// no founding, and otherwise leaves it 0.
    pub marked_generation: u64,
    /// Whether the name of such a file shows that the disk is a rehearsal's.
    pub is_marked_rehearsal: bool,
    /// The highest view among the last blocks of the log. The survey fills this field in only when
    /// the superblock names no founding, and otherwise leaves it 0. [`Evidence::scan`] could miss
    /// those blocks, since it does not scan the log before the checkpoint.
    pub logged_view: View,
    /// The value that identifies the directory ([`Assignment::label`]) if the disk has no
    /// superblock, and otherwise 0.
    pub label: u64,
    /// The commit point of a log that the replica has vouched for, which may be beyond its own log.
    pub vouched_commit: Head,
}

/// An intact log block, without its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Link {
    /// The head of a log that ends with this block.
    pub head: Head,
    pub parent: Hash,
    pub first: Position,
    /// The view in which the block was added to the log. See also
    /// [`Evidence::discount_own_entries`].
    pub view: View,
    pub ends_batch: bool,
    /// Whether its entry raises the ledger's level.
    pub is_raise: bool,
}

/// A block of a log file that is neither intact nor all zeros.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DamagedBlock {
    pub index: u64,
    pub unreadable: bool,
    /// The block's raw bytes. They are left out if it is unreadable, or if the survey has no room
    /// for them.
    pub bytes: Vec<u8>,
}

impl Survey {
    /// Reads a stopped disk, and writes nothing. A disk without a superblock needs an `assignment`.
    ///
    /// A bad sector in the log is reported in the survey as damage. The survey fails if a file
    /// cannot be opened, or if a bad sector hides which replica the disk belongs to or what its
    /// superblock says. It also fails if a restore has replaced the disk's cluster, which a
    /// recovery must not revive.
    pub fn take(
        disk: Arc<dyn Disk>,
        assignment: Option<&Assignment>,
    ) -> Result<Self, RecoveryError> {
        mendlog_datadir::superblock::expect_not_superseded(&disk.list()?)?;
        Self::take_for_salvage(disk, assignment)
    }

    /// Like [`take`](Self::take), for a restore, which may read the disks of a replaced cluster.
    pub(crate) fn take_for_salvage(
        disk: Arc<dyn Disk>,
        assignment: Option<&Assignment>,
    ) -> Result<Self, RecoveryError> {
        let files = disk.list()?;
        let (disk, bad_sector) = RepairOverlay::with_overflow_in_memory(disk)?;
        let (cluster, replica, metadata) = Metadata::read(&disk, &files, assignment)?;
        // Nothing shows which block was there, so it cannot be reported as one that is dropped.
        if let Some(error) = bad_sector.filter(|_| metadata.state.critical.hard_state.lost_state) {
            let advice = "if the sector stays bad, replace the file with a copy made by \
                          `dd bs=4096 conv=noerror,sync`, which may lack the last payments";
            return Err(io::Error::new(error.kind(), format!("{error}; {advice}")).into());
        }
        let scan = |disk: &Arc<dyn Disk>, metadata: Metadata| {
            let store = metadata.store(disk, &cluster)?;
            let mut evidence = Evidence::scan(&store, &store.disk().list()?, metadata)?;
            let hidden = evidence.hidden_blocks(disk, cluster.geometry)?;
            evidence.hidden = hidden.iter().map(Link::of).collect();
            evidence.add_covered_damage(&metadata.store_with(disk, &cluster, false)?);
            evidence.add_overflow_damage(&**disk);
            io::Result::Ok(evidence)
        };
        let current = scan(&disk, metadata)?;
        let mut original = None;
        if let Some((file, backup)) = Backup::pending(&*disk, &metadata.state)? {
            // If a block follows the entry, the cluster has run, and the superblock is an old one.
            let has_run = current
                .links
                .iter()
                .any(|it| backup.entry.is_some_and(|entry| it.parent == entry.hash));
            let replaced = backup.replaced_block(&*disk, file, cluster.geometry);
            let before = match replaced.filter(|_| !has_run) {
                Some((place, saved)) => RepairOverlay::with_block(disk.clone(), place, saved),
                None => disk.clone(),
            };
            original = Some(scan(&before, backup.original)?);
        }
        let owner = (replica, metadata.ledger);
        let reading = read_own_superblock(&*disk, Some((&cluster, replica)))?;
        let superblock = Superblock::decode(&reading).ok();
        let last_move = superblock.and_then(|(it, _)| it.state.last_move);
        let (_, environments) = note::read_environments(&*disk, owner, last_move);
        Ok(Self {
            cluster,
            replica,
            current,
            original,
            environments,
        })
    }

    /// The cluster that the disk belongs to.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The replica that the disk belongs to.
    pub fn replica(&self) -> ReplicaId {
        self.replica
    }

    /// The founding that the disk's superblock names, if any.
    pub fn founding(&self) -> Option<Founding> {
        self.current.metadata.founding()
    }

    /// The highest level that the disk's superblock shows, if that names a founding.
    pub fn level(&self) -> Option<Level> {
        let metadata = &self.current.metadata;
        let levels = metadata.state.critical.levels;
        let founded_at = metadata.founding()?.ledger.founding_level();
        Some(founded_at.max(levels.required).max(levels.in_force))
    }

    /// Whether the disk holds any entry, or its superblock says that it should.
    pub fn has_entries(&self) -> bool {
        self.current.has_entries()
    }

    /// The bytes of a survey file. They may include ledger entries, since the survey carries the
    /// raw bytes of damaged blocks.
    pub fn encode(&self) -> Vec<u8> {
        let body = borsh::to_vec(self).expect("a Vec takes any write");
        [MAGIC, &[FORMAT_VERSION], &Hash::of(&body).0, &body].concat()
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, RecoveryError> {
        let parse = || {
            let rest = bytes.strip_prefix(MAGIC)?.strip_prefix(&[FORMAT_VERSION])?;
            let (&hash, body) = rest.split_first_chunk()?;
            let survey = Self::try_from_slice(body)
                .ok()
                .filter(|_| Hash(hash) == Hash::of(body))?;
            let replicas = survey.cluster.replicas;
            let is_sane = survey.replica.0 < replicas && replicas <= ReplicaId::LIMIT;
            (is_sane && survey.cluster.geometry.is_sane()).then_some(survey)
        };
        parse().ok_or(RecoveryError::MalformedSurvey)
    }
}

impl Metadata {
    fn read(
        disk: &Arc<dyn Disk>,
        files: &[FileName],
        assignment: Option<&Assignment>,
    ) -> Result<(Cluster, ReplicaId, Self), RecoveryError> {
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
            (Err(OpenError::NoSuperblock), None) => return Err(RecoveryError::Unassigned),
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
            label: assignment
                .filter(|_| !has_superblock)
                .map_or(0, |given| given.label),
        };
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
        let store = metadata.store_with(disk, &superblock.cluster, false)?;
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

    /// A block store over the disk. It also finds blocks whose only intact copy is in the file of
    /// an interrupted repair, or in the overflow area if the replica may have vouched for them.
    pub fn store(&self, disk: &Arc<dyn Disk>, cluster: &Cluster) -> io::Result<Store> {
        self.store_with(disk, cluster, self.state.critical.hard_state.lost_state)
    }

    fn store_with(
        &self,
        disk: &Arc<dyn Disk>,
        cluster: &Cluster,
        has_overflow: bool,
    ) -> io::Result<Store> {
        let mut view = RepairOverlay::over(disk.clone(), self.ledger, cluster.geometry)?;
        if has_overflow {
            let first = self.commit().blocks;
            let logged = Founding::generation_of(self.logged_view);
            let generation = self.founding().map_or(logged, Founding::generation);
            let is_old = |it| Founding::generation_of(it) < generation;
            view = RepairOverlay::with_overflow(view, self.ledger, cluster.geometry, first, is_old);
        }
        let store = Store::new(view, self.ledger, cluster.geometry, CACHE_BLOCKS);
        store.set_floor(self.floor);
        Ok(store)
    }

    /// The founding that the superblock names, if any.
    pub fn founding(&self) -> Option<Founding> {
        self.state.critical.membership.founding()
    }

    /// The highest commit point that this disk shows. A checkpoint counts, since only committed
    /// entries are ever checkpointed.
    pub fn commit(&self) -> Head {
        self.found_checkpoint
            .map_or(self.state.hints.commit, |checkpoint| checkpoint.head)
    }

    /// The address and hash of the committed log block at `index`. Returns `None` if the blocks
    /// that hold its hash are damaged or missing.
    pub fn committed_block(&self, store: &Store, index: u64) -> Option<BlockRef> {
        let commit = self.commit();
        let checkpoint = self.found_checkpoint.or(self.state.critical.checkpoint);
        let Some(checkpoint) = checkpoint.filter(|checkpoint| index < checkpoint.head.blocks)
        else {
            let walked = walk_back(
                store,
                last_block(commit),
                commit.blocks.checked_sub(index + 1)?,
                drop,
            );
            return Some(walked.next).filter(|block| block.address == Address::Log(index));
        };
        let manifest = Manifest::read_listing(store, checkpoint).ok()?;
        let segments = match manifest.epochs.iter().find(|it| index < it.end.blocks) {
            Some(epoch) => epoch.segments(store).ok()?,
            None => manifest.segments,
        };
        let segment = segments.iter().find(|segment| index < segment.end.blocks)?;
        segment.log_blocks(store, index..index + 1).ok()?.pop()
    }

    /// Gives the hash of [`committed_block`](Self::committed_block) for any number of indexes, with
    /// only one walk over the log that follows the checkpoint.
    pub fn committed_hashes(&self, store: Store) -> impl Fn(u64) -> Option<Hash> {
        let commit = self.commit();
        let checkpoint = self.found_checkpoint.or(self.state.critical.checkpoint);
        let indexed = checkpoint.map_or(0, |it| it.head.blocks);
        let count = commit.blocks.saturating_sub(indexed);
        let walked = walk_back(&store, last_block(commit), count, |block| block.hash());
        let mut newest_first = walked.found;
        newest_first.push(walked.next.hash);
        move |index| {
            if index < indexed {
                return Some(self.committed_block(&store, index)?.hash);
            }
            let age = commit.blocks.checked_sub(index + 1)?;
            newest_first.get(age as usize).copied()
        }
    }

    /// How much the superblock shows about what the replica acknowledged.
    pub fn superblock_status(&self) -> SuperblockStatus {
        let hard_state = self.state.critical.hard_state;
        match self.state.critical.membership {
            _ if !self.has_superblock => SuperblockStatus::Missing,
            _ if hard_state.lost_state && hard_state.max_acked_blocks.is_none() => {
                SuperblockStatus::Empty
            }
            Membership::Member(_) if hard_state.log_view > View(0) && hard_state.lost_state => {
                SuperblockStatus::HeadLost
            }
            Membership::Member(_) if hard_state.log_view > View(0) => SuperblockStatus::Intact,
            _ => SuperblockStatus::Unused,
        }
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
        && Backup::pending(disk, &state)?.is_some()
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
        if Backup::read(disk, file)?.is_some_and(|backup| backup.original.sequence == sequence) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Evidence {
    /// Reads the log from the checkpoint on, as far as there are files.
    fn scan(store: &Store, files: &[FileName], metadata: Metadata) -> io::Result<Self> {
        let mut evidence = Self {
            metadata,
            held: Vec::new(),
            lacking: Vec::new(),
            views: Vec::new(),
            links: Vec::new(),
            hidden: Vec::new(),
            damaged: Vec::new(),
            openness: Openness::default(),
        };
        let checkpoint = metadata
            .found_checkpoint
            .or(metadata.state.critical.checkpoint);
        let history_end = checkpoint.map_or(0, |checkpoint| checkpoint.head.blocks);
        let unfetched = unfetched_history(store, &metadata.state);
        let file_blocks = u64::from(store.geometry().log_file_blocks);
        let mut committed = Vec::new();
        let mut observed = Vec::new();
        evidence.hold(0..metadata.floor.blocks);
        for &file in files {
            let FileName::LogFile(number) = file else {
                continue;
            };
            let Range { start, end } = log_file_range(number, file_blocks);
            evidence.hold(start..end.min(history_end).min(unfetched.start));
            evidence.hold(start.max(unfetched.end)..end.min(history_end));
            if end <= history_end {
                continue;
            }
            store.disk().check_access(file)?;
            for first in (start.max(history_end)..end).step_by(STRIDE as usize) {
                let found = store.survey(Address::Log(first), STRIDE.min(end - first) as usize);
                // Fail if every block in this read is unreadable. So many bad sectors in a row more
                // likely mean that the disk is disconnected.
                let unreadable = found
                    .iter()
                    .filter(|block| matches!(block, Err(Flaw::Unreadable)))
                    .count();
                if unreadable as u64 == STRIDE {
                    return Err(io::Error::other(format!(
                        "cannot read {file}, for {STRIDE} blocks in a row"
                    )));
                }
                for (index, block) in (first..).zip(found) {
                    let block = block.and_then(|it| LogBlock::parse(it).ok_or(Flaw::Garbled));
                    if let Ok(block) = &block {
                        observed.push(evidence.openness.observe(block, metadata.commit()));
                    }
                    if index < metadata.commit().blocks {
                        committed.extend(block.ok().as_ref().map(Link::of));
                    } else {
                        evidence.add(store, index, block);
                    }
                }
            }
        }
        evidence.add_committed(committed, history_end);
        evidence.discount_own_entries(store, files)?;
        // The log after the checkpoint may be too short to show whether the ledger is open.
        if Founding::generation_of(evidence.highest_view()) > 0 {
            let first = history_end
                .saturating_sub(STRIDE)
                .max(metadata.floor.blocks);
            let count = history_end.saturating_sub(first) as usize;
            let found = store.survey(Address::Log(first), count);
            for block in found.into_iter().flatten().filter_map(LogBlock::parse) {
                observed.push(evidence.openness.observe(&block, metadata.commit()));
            }
            evidence.openness.carry_over(observed);
        }
        Ok(evidence)
    }

    /// The intact blocks from the commit point on that are not among the `links`. A place can have one
    /// block in the log and another in the overflow area, and a survey sees at most one. No plan keeps
    /// the other, but it must be reported and copied.
    pub fn hidden_blocks(
        &self,
        disk: &Arc<dyn Disk>,
        geometry: Geometry,
    ) -> io::Result<Vec<LogBlock>> {
        let metadata = &self.metadata;
        let is_wanted = |it: &Block| {
            it.ledger() == metadata.ledger && it.address().index() >= metadata.commit().blocks
        };
        let log = Store::new(disk.clone(), metadata.ledger, geometry, 0);
        let mut found = Vec::new();
        for block in overflowed_blocks(&**disk).filter(is_wanted) {
            found.extend(log.survey(block.address(), 1).into_iter().flatten());
            found.push(block);
        }
        // A plan that was made from this same state may have overwritten some already.
        let state = |it: &Metadata| (it.sequence, Founding::generation_of(it.logged_view));
        for file in disk.list()? {
            if matches!(file, FileName::Recovery(_))
                && let Some(backup) = Backup::read(&**disk, file)?
                && state(&backup.original) == state(metadata)
            {
                let copies = backup.hidden.filter_map(|at| disk.read(file, at, 1).ok());
                found.extend(copies.filter_map(|it| Block::verify(it).ok()));
            }
        }
        let seen: BTreeSet<Hash> = self.links.iter().map(|link| link.head.hash).collect();
        found.retain(|it| is_wanted(it) && !seen.contains(&it.hash()));
        found.sort_by_key(Block::name);
        found.dedup_by_key(|it| it.name());
        Ok(found.into_iter().filter_map(LogBlock::parse).collect())
    }

    /// Adds the damaged blocks of `log` in whose place the survey saw another, from the overflow area.
    /// That one may be stale, and the damaged one needed for a splice.
    fn add_covered_damage(&mut self, log: &Store) {
        let seen: BTreeSet<Hash> = self.links.iter().map(|link| link.head.hash).collect();
        for block in overflowed_blocks(log.disk()) {
            let claimed = || Block::claimed(&log.raw_block(block.address())?);
            if seen.contains(&block.hash())
                && let Some(Err(flaw)) = log.survey(block.address(), 1).pop()
                && claimed().is_none_or(|it| it.hash != block.hash())
            {
                self.add(log, block.address().index(), Err(flaw));
            }
        }
    }

    /// Adds the damaged blocks of the overflow area that do not appear in the log, if the replica may
    /// have vouched for them.
    fn add_overflow_damage(&mut self, disk: &dyn Disk) {
        if !self.metadata.state.critical.hard_state.lost_state {
            return;
        }
        let heads = self.links.iter().map(|link| link.head.blocks);
        let known = self.metadata.state.head.max(self.metadata.commit());
        let end = heads.fold(known.blocks.max(1), u64::max);
        for (address, bytes) in damaged_overflow_blocks(disk, self.metadata.ledger, end) {
            let copy = DamagedBlock {
                index: address.index(),
                unreadable: false,
                bytes: bytes.to_vec(),
            };
            let has_room = self.damaged.len() < MAX_DAMAGED_COPIES;
            let is_wanted = copy.index >= self.metadata.commit().blocks;
            if has_room && is_wanted && !self.damaged.contains(&copy) {
                self.damaged.push(copy);
            }
        }
    }

    /// On a disk with no superblock, takes no account of the view in an entry that a plan wrote here.
    /// That plan may never have led to a view, so its log must not outrank any other, nor the disk
    /// seem to be of a later generation than its peers.
    fn discount_own_entries(&mut self, store: &Store, files: &[FileName]) -> io::Result<()> {
        if self.metadata.founding().is_some() {
            return Ok(());
        }
        for &file in files
            .iter()
            .filter(|it| matches!(it, FileName::Recovery(_)))
        {
            let Some(Backup {
                entry: Some(entry),
                original,
                ..
            }) = Backup::read(store.disk(), file)?
            else {
                continue;
            };
            let Some(link) = self.links.iter_mut().find(|link| link.head == entry) else {
                continue;
            };
            if self.metadata.logged_view == link.view {
                let promised = original.state.critical.hard_state.view;
                self.metadata.logged_view = original.logged_view.max(promised);
            }
            link.view = View(0);
        }
        Ok(())
    }

    fn add(&mut self, store: &Store, index: u64, found: Result<LogBlock, Flaw>) {
        match found {
            Ok(block) => self.links.push(Link::of(&block)),
            Err(Flaw::Absent) => {}
            Err(flaw) => {
                let has_room = self.damaged.len() < MAX_DAMAGED_COPIES;
                let bytes = has_room
                    .then(|| store.raw_block(Address::Log(index)))
                    .flatten()
                    .unwrap_or_default();
                self.damaged.push(DamagedBlock {
                    index,
                    unreadable: flaw == Flaw::Unreadable,
                    bytes: bytes.into(),
                });
            }
        }
    }

    /// Records which of the intact blocks between the checkpoint and the commit point are held. A
    /// block is not if its child names another parent, as after a lost write.
    fn add_committed(&mut self, mut intact: Vec<Link>, history_end: u64) {
        intact.sort_by_key(Link::index);
        let commit = self.metadata.commit();
        let mut expected = (commit.blocks, commit.hash);
        let mut held = Vec::new();
        for link in intact.iter().rev() {
            let (blocks, hash) = expected;
            if link.head.blocks == blocks && link.head.hash != hash {
                continue;
            }
            if link.head.blocks < blocks {
                self.lacking.push((blocks - 1, hash));
            }
            held.push(link);
            expected = (link.index(), link.parent);
        }
        if expected.0 > history_end {
            self.lacking.push((expected.0 - 1, expected.1));
        }
        for link in held.iter().rev() {
            let index = link.index();
            self.hold(index..index + 1);
            match self.views.last_mut() {
                Some((blocks, view)) if *view == link.view => blocks.end = index + 1,
                _ => self.views.push((index..index + 1, link.view)),
            }
        }
    }

    fn hold(&mut self, blocks: Range<u64>) {
        match self.held.last_mut() {
            _ if blocks.is_empty() => {}
            Some(last) if last.end == blocks.start => last.end = blocks.end,
            _ => self.held.push(blocks),
        }
    }

    /// Whether the disk holds any entry, or its superblock says that it should.
    pub fn has_entries(&self) -> bool {
        self.metadata.state.head.blocks > 0
            || self.metadata.commit().blocks > 0
            || !self.links.is_empty()
    }

    /// The highest view that the superblock or the log mentions.
    pub fn highest_view(&self) -> View {
        let known = self
            .metadata
            .state
            .critical
            .hard_state
            .view
            .max(self.metadata.logged_view);
        self.links
            .iter()
            .map(|link| link.view)
            .fold(known, View::max)
    }
}

/// The indexes of the blocks in log file `number`. The range is empty if the number is so large
/// that the indexes would overflow.
fn log_file_range(number: u64, file_blocks: u64) -> Range<u64> {
    number.saturating_mul(file_blocks)..number.saturating_add(1).saturating_mul(file_blocks)
}

/// The range of log blocks that a state transfer had not finished fetching. Some of the files for
/// that range may exist, but they cannot be assumed to be complete.
fn unfetched_history(store: &Store, state: &State) -> Range<u64> {
    let (Some(gap), Some(checkpoint)) = (state.critical.gap, state.critical.checkpoint) else {
        return 0..0;
    };
    let Ok(manifest) = Manifest::read(store, checkpoint) else {
        return 0..checkpoint.head.blocks;
    };
    let mut segments = manifest
        .segments
        .iter()
        .filter(|segment| gap.has_segment(segment));
    let Some(first) = segments.next() else {
        return 0..0;
    };
    first.start.blocks..segments.next_back().unwrap_or(first).end.blocks
}

impl Link {
    /// Summarizes an intact block.
    pub fn of(block: &LogBlock) -> Self {
        Self {
            head: block.head(),
            parent: block.block().parent(),
            first: block.stamp().first,
            view: block.stamp().view,
            ends_batch: block.ends_batch(),
            is_raise: raised_level(block).is_some(),
        }
    }

    /// The block's index in the log.
    pub fn index(&self) -> u64 {
        self.head.blocks.saturating_sub(1)
    }
}

/// The first block of a [`FileName::Recovery`] file, which holds the superblock state from before
/// the plan. The rest of the file holds the dropped blocks: if the plan dropped log block
/// `first_copy + n`, block `1 + n` of the file is a copy of it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Backup {
    pub first_copy: u64,
    /// How much of the kept log the disk has.
    pub head: Head,
    pub original: Metadata,
    /// The head after the `Restored` entry, if the plan appends one on this disk.
    pub entry: Option<Head>,
    /// The blocks at the end of the file, which are copies of the dropped [`Evidence::hidden`] ones.
    pub hidden: Range<u64>,
}

impl Backup {
    /// Reads the backup file of a recovery that has not taken effect yet: a recovery plan wrote the
    /// superblock `state`, and the replica has not installed a view or logged an entry since.
    /// Returns `None` if that is not the case.
    pub fn pending(disk: &dyn Disk, state: &State) -> io::Result<Option<(FileName, Self)>> {
        let Some(founding) = state.critical.membership.founding() else {
            return Ok(None);
        };
        if founding.incarnation == 0 || state.critical.hard_state.log_view != founding.first_view()
        {
            return Ok(None);
        }
        let file = FileName::Recovery(founding.incarnation);
        let is_unchanged = |it: &Self| it.head == state.head || it.entry == Some(state.head);
        let backup = Self::read(disk, file)?.filter(is_unchanged);
        Ok(backup.map(|backup| (file, backup)))
    }

    /// The place of the `Restored` entry in the log, if there is one, and the copy in `file` of what
    /// was there before. It is zeros if there was nothing to copy, or the copy cannot be read.
    pub fn replaced_block(
        &self,
        disk: &dyn Disk,
        file: FileName,
        geometry: Geometry,
    ) -> Option<((FileName, u64), Bytes)> {
        let index = self.entry?.blocks - 1;
        let read = || disk.read(file, 1 + index - self.first_copy, 1);
        let mut saved = read().or_else(|_| read()).unwrap_or_default().to_vec();
        saved.resize(BLOCK_SIZE, 0);
        Some((geometry.place(Address::Log(index)), saved.into()))
    }

    /// Reads a backup. Returns `None` if it is absent or damaged, as it may be after a power cut.
    pub fn read(disk: &dyn Disk, file: FileName) -> io::Result<Option<Self>> {
        disk.check_access(file)?;
        let block = disk
            .read(file, 0, 1)
            .or_else(|_| disk.read(file, 0, 1))
            .unwrap_or_default();
        let intact = block
            .split_first_chunk()
            .filter(|&(&hash, body)| Hash(hash) == Hash::of(body));
        Ok(intact.and_then(|(_, mut body)| Self::deserialize(&mut body).ok()))
    }

    /// Writes the backup's first block, without flushing it.
    pub fn write(&self, disk: &dyn Disk, file: FileName) -> io::Result<()> {
        let mut body = borsh::to_vec(self)?;
        body.resize(BLOCK_SIZE - Hash::SIZE, 0);
        disk.write(file, 0, &[[&Hash::of(&body).0[..], &body].concat().into()])
    }
}
