//! The superblock: the small record from which a replica starts. It holds the view, the head of the
//! log, the checkpoint, and which cluster the disk belongs to.
//!
//! This module defines the superblock's contents. A running replica keeps it up to date, and
//! `recovery` reads it at startup. [`mendlog_store::superblock`] stores it in six slots, four in a main file
//! and two in a spare file, so that it survives damage and torn writes. That module defines the
//! terms *slot*, *copy*, *pair* and *version*.
//!
//! Log blocks are flushed first, then a superblock with the new head, and only then are the blocks
//! acked (rule 13). This order lets a replica distinguish a torn write from corruption, as in
//! Protocol-Aware Recovery. A bad block beyond the superblock's head was never acknowledged, and is
//! ignored. A bad block before the head is damage, and must be repaired.
//!
//! The numbered rules are in `docs/design/protocol.md`.

mod claim;
mod directory_mark;
mod layout;
mod log_end;
mod misplaced;
mod origin;
mod owner;
mod pruned;
mod recovery;
mod remnant;
mod side_record;
mod superseded;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Level, Machines, ReplicaId, Roster, View};
use mendlog_ledger::IdWindow;
use mendlog_state::{Checkpoint, SegmentIndex};
use mendlog_store::superblock::{self, Change, Reading, Writer};
use mendlog_store::{BlockRef, Disk, FORMAT_VERSION, PruneFloor};
use mendlog_vsr::{HardState, Vouched};

use crate::Cluster;
use crate::founding::Membership;
use crate::levels::RecordedLevels;
use crate::note::Move;

pub use claim::Claim;
pub use directory_mark::mark_directory;
pub use log_end::UsedBlocks;
pub use origin::{LogOrigin, checkpoints_on_disk, record_incarnation};
pub use owner::{first_error, read_own_superblock};
pub use pruned::floor_on_disk;
pub use recovery::{Recovered, Startup, recover, resolve};
pub use remnant::Remnants;
pub use side_record::SideRecord;
pub use superseded::{expect_not_superseded, mark_superseded, write_mark};

/// The contents of a superblock: whose disk this is, and its state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Superblock {
    /// The cluster that the disk belongs to.
    pub cluster: Cluster,
    /// The member that the disk belongs to.
    pub me: ReplicaId,
    /// All that changes.
    pub state: State,
}

/// The part of a superblock that changes. The fields that Borsh skips were added later, and
/// [`Superblock::encode`] stores them after the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// What could not be worked out from the log.
    pub critical: Critical,
    /// The end of the flushed log.
    pub head: Head,
    /// The replica's record of the commit point: a majority has acked this much of the log. An entry
    /// is shown only once a majority has recorded it (rule 17). It is never before the checkpoint.
    pub commit: Head,
    /// The segment that the background scrubber has reached, or all ones to ask for a full scrub.
    /// It only saves work after a restart, and so may be written late.
    pub scrubbed: u32,
    /// The index of a pruned log block that has no copy left anywhere, so that writes stay halted
    /// after a restart. A change is written like a change to `critical`.
    #[borsh(skip)]
    pub lost_in_archive: Option<u64>,
    /// The length of the log at a cold start that the archive continues with other entries. It is
    /// written in the same way.
    #[borsh(skip)]
    pub continued_from: Option<u64>,
    /// The disk's last change of environment. It needs no write of its own, since it matters only
    /// once the log has changed.
    #[borsh(skip)]
    pub last_move: Option<Move>,
}

/// The superblock's fields that could not be worked out from the log if the superblock were lost.
/// Whenever one of them changes, the superblock is written to the spare file as well as the main
/// file ([`Change::Critical`]).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Critical {
    /// The level that this disk requires, and the ledger's level. This field must stay first, so
    /// that any build can find it in a superblock of any level.
    pub levels: RecordedLevels,
    /// The protocol's durable state: the view, the log view, and whether the replica has lost its
    /// earlier state.
    pub hard_state: HardState,
    /// How many times the log's head has been truncated, or moved forward by a state transfer. The
    /// log is not written again until the superblock has the new count.
    pub truncations: u64,
    /// The newest checkpoint, or `None` if the state machine starts from the empty log.
    pub checkpoint: Option<Checkpoint>,
    /// The checkpoint before the newest. It is kept for peers that are fetching it, and for
    /// recomputing lost tables.
    pub previous: Option<Checkpoint>,
    /// What state transfer has yet to fetch, if one is under way.
    pub gap: Option<Gap>,
    /// The prune floor. History before it has been deleted from this disk, or is about to be.
    pub floor: PruneFloor,
    /// A committed log block that no replica could supply. Writes are halted while it is set.
    pub loss: Option<Loss>,
    /// Which founding (ledger ID and incarnation) this disk belongs to, or how far the replica has
    /// got in joining one.
    pub membership: Membership,
    /// The ID window that was given to `mendlog format`. The replica proposes it when it leads, but
    /// only the window recorded in the log takes effect.
    pub id_window: Option<IdWindow>,
    /// The cluster's members, if they have changed since it was founded.
    #[borsh(skip)]
    pub roster: Option<Roster>,
    /// The members' machines, from level 6. A table of an earlier incarnation means nothing.
    #[borsh(skip)]
    pub machines: Option<Machines>,
}

/// What state transfer has yet to fetch, after the replica has moved its head to a peer's
/// checkpoint. Blocks in the gap are neither reported as damaged nor treated as never written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    /// Whether the checkpoint's own tables are incomplete: its manifest, snapshot, index runs and
    /// account tables.
    pub lacks_checkpoint_tables: bool,
    /// The first segment that is missing. Segments `from..until` lack both their indexes and their
    /// log blocks.
    pub from: u32,
    /// The segment after the last one that is missing.
    pub until: u32,
    /// If nonzero, the log is also missing from the checkpoint up to this block index. That happens
    /// when a replica goes back to an older checkpoint to recompute a table, and does not have all
    /// the log after that checkpoint.
    pub tail: u64,
}

impl Gap {
    /// The gap of a replica that may lack any part of `checkpoint`, and any of its history above
    /// the prune floor.
    pub fn all_of(checkpoint: Checkpoint, floor: PruneFloor) -> Self {
        Self {
            lacks_checkpoint_tables: true,
            from: floor.segments,
            until: checkpoint.manifest.name.end,
            tail: 0,
        }
    }

    /// Removes from the gap the history that is below the prune floor.
    pub fn above(self, floor: PruneFloor) -> Self {
        Self {
            from: self.from.max(floor.segments).min(self.until),
            ..self
        }
    }

    /// Whether a segment has yet to be fetched.
    pub fn has_segment(&self, segment: &SegmentIndex) -> bool {
        (self.from..self.until).contains(&segment.table.name.first)
    }
}

/// A committed log block of which no intact copy could be found. It is recorded so that writes stay
/// halted after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The lost block.
    pub block: BlockRef,
    /// Whether other blocks are lost too. Their addresses are not recorded, so after a restart the
    /// replica runs a scrub to find them again.
    pub more: bool,
}

/// What one superblock says about the log. The simulator's durability checker reads this from each
/// flushed superblock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordedLog {
    /// The highest view promised or followed.
    pub view: View,
    /// The log view: the latest view that the replica has installed, by storing the whole log that
    /// the view started from.
    pub log_view: View,
    /// The end of the log.
    pub head: Head,
    /// How much of the log, or of the vouched log, is recorded as committed.
    pub commit: Head,
    /// How much of the log itself is recorded as committed.
    pub own_commit: Head,
    /// The log that the replica reports in place of its own, if its disk had no room for a view.
    pub vouched: Option<Vouched>,
    /// Where the local log begins, after pruning.
    pub floor: PruneFloor,
    /// The level that a process must offer in order to start on the disk.
    pub required_level: Level,
    /// Whether end marks followed the head.
    pub is_end_marked: bool,
}

impl RecordedLog {
    /// Decodes a block of the superblock file. Returns `None` if the first copy of the superblock
    /// in that block is not intact.
    pub fn decode(block: &[u8]) -> Option<Self> {
        Self::from_contents(&superblock::decode_first_copy(block)?.contents)
    }

    /// Decodes the contents of one copy of a superblock.
    pub fn from_contents(contents: &[u8]) -> Option<Self> {
        let (Superblock { state, .. }, is_end_marked) = Superblock::decode_contents(contents)?;
        Some(Self {
            view: state.critical.hard_state.view,
            log_view: state.critical.hard_state.log_view,
            head: state.head,
            commit: state.commit.max(state.critical.hard_state.vouched_commit()),
            own_commit: state.commit,
            vouched: state.critical.hard_state.vouched_log(),
            floor: state.critical.floor,
            required_level: state.critical.levels.required,
            is_end_marked,
        })
    }
}

/// Why a disk could not be opened or formatted.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk belongs to another replica or cluster.
    #[error("it belongs to replica {replica} of {:?}, a cluster of {}", cluster.name, cluster.replicas)]
    Mismatch {
        /// The cluster that the disk's superblock names.
        cluster: Cluster,
        /// The replica that the disk's superblock names.
        replica: ReplicaId,
    },
    /// The disk has this format version, which is not the current one.
    #[error("it has format version {0}, and this mendlog reads only version {FORMAT_VERSION}")]
    Version(u8),
    /// The disk holds data of a level that this process does not offer.
    #[error(
        "it needs a mendlog that offers level {required}, and this one offers only level {offered}"
    )]
    Level {
        /// The level that the disk requires.
        required: Level,
        /// The highest level that this process offers.
        offered: Level,
    },
    /// The disk's ledger is at this level, which is below [`Level::OLDEST_SERVED`].
    #[error(
        "its ledger is at level {0}, and this mendlog serves none below level {oldest}",
        oldest = Level::OLDEST_SERVED
    )]
    LevelTooOld(Level),
    /// A restore has replaced the disk's cluster. The value is the new incarnation's number.
    #[error("its ledger has been restored elsewhere, as incarnation {0}")]
    Superseded(u64),
    /// The disk has no intact superblock.
    #[error("it holds no readable superblock")]
    NoSuperblock,
    /// The disk cannot be formatted, because it already has a replica's files.
    #[error("it already holds a replica's files")]
    NotEmpty,
    /// The settings are unusable, so the disk was not read.
    #[error("{0}")]
    Tuning(String),
    /// The disk could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Fails if a disk requires a higher level than this process offers (rule 18).
pub fn expect_offered(required: Level, offered: Level) -> Result<(), OpenError> {
    if required > offered {
        return Err(OpenError::Level { required, offered });
    }
    Ok(())
}

impl Superblock {
    /// Writes and flushes this superblock, and blocks until it is durable.
    pub fn write(&self, disk: &dyn Disk, writer: &mut Writer, change: Change) -> io::Result<()> {
        directory_mark::mark_directory(disk, writer.directory())?;
        writer.write(disk, &self.encode(false), change)
    }

    /// Whether end marks followed the head when the newest superblock that was read was written.
    pub fn was_end_marked(reading: &Reading) -> bool {
        let contents = reading.newest.as_ref().map(|copy| &copy.contents);
        contents
            .and_then(|it| Self::decode_contents(it))
            .is_some_and(|it| it.1)
    }

    /// Fails if this superblock names a ledger that is not known to have reached a level at which
    /// this build serves. A raise that has not been applied does not count: it may yet be truncated.
    fn expect_served(&self) -> Result<(), OpenError> {
        let critical = &self.state.critical;
        let (Membership::Proposed(founding) | Membership::Member(founding)) = critical.membership
        else {
            return Ok(());
        };
        match (critical.levels.in_force).max(founding.ledger.founding_level()) {
            level if level < Level::OLDEST_SERVED => Err(OpenError::LevelTooOld(level)),
            _ => Ok(()),
        }
    }

    /// Fails if this superblock belongs to another replica or cluster.
    fn expect_owner(self, cluster: &Cluster, me: ReplicaId) -> Result<Self, OpenError> {
        if (&self.cluster, self.me) == (cluster, me) {
            Ok(self)
        } else {
            Err(OpenError::Mismatch {
                cluster: self.cluster,
                replica: self.me,
            })
        }
    }

    /// Decodes the newest superblock that was read, and returns it with its sequence number.
    pub fn decode(reading: &Reading) -> Result<(Self, u64), OpenError> {
        let copy = reading.newest.as_ref().ok_or(OpenError::NoSuperblock)?;
        if copy.format_version != FORMAT_VERSION {
            return Err(OpenError::Version(copy.format_version));
        }
        // Parse the level alone first, because a higher level may have changed what follows it.
        let prefix = <(Cluster, ReplicaId, RecordedLevels)>::deserialize(&mut &copy.contents[..]);
        if let Ok((_, _, levels)) = prefix {
            expect_offered(levels.required, Level::NEWEST)?;
        }
        let superblock = Self::decode_contents(&copy.contents).map(|it| it.0);
        let superblock = superblock
            .filter(Self::is_sane)
            .ok_or(OpenError::NoSuperblock)?;
        Ok((superblock, copy.sequence))
    }

    /// Whether the fields are consistent with each other. At startup, an inconsistent superblock is
    /// treated as missing.
    pub fn is_sane(&self) -> bool {
        let State {
            critical,
            head,
            commit,
            ..
        } = self.state;
        let mut checkpoints = critical.checkpoint.iter().chain(&critical.previous);
        self.cluster.geometry.is_sane()
            && self.me.0 < Roster::MEMBER_LIMIT
            && critical
                .roster
                .is_none_or(|it| it.is_sane() && it.seats() == self.cluster.replicas)
            && (1..=ReplicaId::LIMIT).contains(&self.cluster.replicas)
            && critical.levels.in_force <= critical.levels.required
            && critical.hard_state.log_view <= critical.hard_state.view
            && critical
                .hard_state
                .vouched
                .is_none_or(|it| it.view <= critical.hard_state.view)
            && checkpoints.all(|checkpoint| checkpoint.head.blocks <= commit.blocks)
            && critical.floor.blocks
                <= critical
                    .checkpoint
                    .map_or(0, |checkpoint| checkpoint.head.blocks)
            && commit.blocks <= head.blocks
            && (critical.membership.founding().is_some() || head == Head::GENESIS)
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::Hash;
    use mendlog_store::superblock::DirectoryId;
    use mendlog_store::{Geometry, MemoryDisk, Table, TableKind, TableName};

    use super::*;

    #[test]
    fn a_superblock_that_contradicts_itself_is_no_superblock_however_good_its_checksum() {
        let reads_back = |change: fn(&mut Superblock)| {
            let cluster = Cluster {
                name: "test".into(),
                replicas: 6,
                geometry: Geometry::default(),
            };
            let mut superblock = Superblock {
                cluster,
                me: ReplicaId(5),
                state: State::default(),
            };
            change(&mut superblock);
            let disk = MemoryDisk::default();
            superblock
                .write(&disk, &mut Writer::new(DirectoryId(1)), Change::Critical)
                .unwrap();
            Superblock::decode(&superblock::read(&disk)).is_ok()
        };
        assert!(reads_back(|_| {}));
        assert!(!reads_back(|superblock| superblock.me = ReplicaId(128)));
        assert!(!reads_back(|superblock| superblock.state.head = one_block()));
        assert!(!reads_back(
            |superblock| superblock.cluster.replicas = ReplicaId::LIMIT + 1
        ));
        assert!(!reads_back(|superblock| superblock
            .cluster
            .geometry
            .log_file_blocks = 0));
        assert!(!reads_back(|superblock| superblock
            .state
            .critical
            .hard_state
            .log_view = View(1)));
        assert!(!reads_back(
            |superblock| superblock.state.commit = one_block()
        ));
        assert!(!reads_back(|superblock| {
            let name = TableName {
                kind: TableKind::Manifest,
                first: 0,
                end: 1,
            };
            let manifest = Table {
                name,
                leaves: 1,
                root: Hash::ZERO,
            };
            superblock.state.critical.previous = Some(Checkpoint {
                head: one_block(),
                manifest,
            });
        }));
    }

    pub(super) fn one_block() -> Head {
        Head {
            blocks: 1,
            position: mendlog_base::Position(1),
            hash: Hash::of(b"block"),
            ..Head::GENESIS
        }
    }
}
