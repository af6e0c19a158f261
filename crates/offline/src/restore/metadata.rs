//! What a stopped disk says of itself: whose it is, and what its replica acknowledged.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, ReplicaId, View};
use mendlog_datadir::superblock::State;
use mendlog_datadir::{Cluster, Founding, Membership};
use mendlog_state::Checkpoint;
use mendlog_store::{Disk, LedgerId, PruneFloor, RepairOverlay, Store};

/// How much a disk's superblock shows about what its replica acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SuperblockStatus {
    /// The superblock says exactly how far the log went.
    Intact,
    /// The superblock gives only an upper bound on how far the log went.
    HeadLost,
    /// The replica once lost its disk or its superblock, and has not caught up since.
    Empty,
    /// The disk was formatted, and has never installed a view.
    Unused,
    /// The disk has no superblock.
    Missing,
}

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
    /// the superblock names no founding, and otherwise leaves it 0. A survey could miss
    /// those blocks, since it does not scan the log before the checkpoint.
    pub logged_view: View,
    /// The value that identifies the directory ([`Assignment::label`]) if the disk has no
    /// superblock, and otherwise 0.
    pub label: u64,
    /// The commit point of a log that the replica has vouched for, which may be beyond its own log.
    pub vouched_commit: Head,
    /// The superblock's roster, if it has one of its own incarnation.
    pub roster: Option<mendlog_base::Roster>,
}

impl Metadata {
    /// A block store over the disk. It also finds blocks whose only intact copy is in the file of
    /// an interrupted repair.
    pub fn store(&self, disk: &Arc<dyn Disk>, cluster: &Cluster) -> io::Result<Store> {
        let view = RepairOverlay::over(disk.clone(), self.ledger, cluster.geometry)?;
        let store = Store::new(view, self.ledger, cluster.geometry, 0);
        store.set_floor(self.floor);
        Ok(store)
    }

    /// The disk's newest checkpoint.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.found_checkpoint.or(self.state.critical.checkpoint)
    }

    /// How many log blocks the disk's checkpoint covers.
    pub fn history_end(&self) -> u64 {
        self.checkpoint().map_or(0, |it| it.head.blocks)
    }

    /// The replica that `member` took itself to be. One that had not learnt that has no notes by it.
    pub fn place_of(&self, member: ReplicaId) -> ReplicaId {
        let place = self.roster.and_then(|it| it.place_of(member));
        place.unwrap_or(member.min(ReplicaId(ReplicaId::LIMIT - 1)))
    }

    /// The latest view whose log the replica installed.
    pub fn log_view(&self) -> View {
        self.state.critical.hard_state.log_view
    }

    /// The founding that the superblock names, if any.
    pub fn founding(&self) -> Option<Founding> {
        self.state.critical.membership.founding()
    }

    /// The machines that the superblock lists for its own incarnation. A saved survey has none.
    pub fn machines(&self) -> Option<mendlog_base::Machines> {
        let own = self.founding()?.incarnation;
        let table = self.state.critical.machines;
        table.filter(|it| it.incarnation() == own && !it.is_empty())
    }

    /// The highest commit point that this disk shows. A checkpoint counts, since only committed
    /// entries are ever checkpointed.
    pub fn commit(&self) -> Head {
        self.found_checkpoint
            .map_or(self.state.commit, |checkpoint| checkpoint.head)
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
