//! The events that a replica reports to its host, and the reasons for which it stops.

use std::time::Duration;

use mendlog_archive::Outage;
use mendlog_base::{Head, Level, Position, ReplicaId, ReplicaSet, View};
use mendlog_ledger::IdWindow;
use mendlog_store::{Address, Damage, FileName};

use crate::{Founding, Reason};

/// Something that has happened, for the operator's log and for tests.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Event {
    /// The replica has learnt of a change in the cluster's members.
    #[error("the members are now {0}")]
    RosterChanged(mendlog_base::Roster),
    /// This replica has become the primary.
    #[error("became the primary of view {view}, from position {}", start.position)]
    Leading {
        /// The new view.
        view: View,
        /// The log that the view starts from.
        start: Head,
        /// Whether the view change's quorum included *suspect* replicas: those that had restarted
        /// and not yet caught up. That happens after a power cut to the whole cluster.
        cold_start: bool,
    },
    /// This replica has become a backup.
    #[error("became a backup of replica {primary} in view {view}")]
    Following {
        /// The view in which this replica is now a backup.
        view: View,
        /// The primary of the new view.
        primary: ReplicaId,
    },
    /// This replica has stopped being the primary.
    #[error("no longer the primary of view {view}: {reason}")]
    Resigned {
        /// The view in which this replica was the primary.
        view: View,
        /// Why it resigned.
        reason: Reason,
    },
    /// This replica has abandoned a view change in which it was the candidate.
    #[error("abandoned the view change to view {view}: {reason}")]
    Withdrew {
        /// The view in which this replica would have become the primary.
        view: View,
        /// Why it gave up.
        reason: Reason,
    },
    /// This replica has caught up in this view after a restart. It is no longer suspect, so it
    /// counts in quorums again.
    #[error("caught up in view {0}: this replica now counts in quorums")]
    Rejoined(View),
    /// A view change is ignoring a replica's log, because no intact copy of it could be fetched.
    #[error(
        "ignored the DoViewChange of replica {0}, as no intact copy of its log could be fetched"
    )]
    SetAside(ReplicaId),
    /// Uncommitted entries after this position were dropped, because a new view does not have them.
    #[error("dropped the uncommitted entries after position {0}")]
    Truncated(Position),
    /// A damaged block was found.
    #[error("{0}")]
    Damaged(Damage),
    /// A damaged block was replaced with an intact copy.
    #[error("repaired {0} from a peer")]
    Repaired(Address),
    /// A block was rebuilt from the intact entries of several damaged copies.
    #[error("repaired {0} by splicing entries from damaged copies")]
    Spliced(Address),
    /// No reachable replica has an intact copy of a block.
    #[error("no replica in reach has an intact copy of {0}")]
    Lost(Address),
    /// A copy of the superblock, in this file and block, is damaged.
    #[error("block {1} of {0} is damaged, and is being rewritten")]
    SuperblockDamaged(FileName, u64),
    /// The newest superblock was missing at startup, so the log's head was recovered by scanning
    /// the log.
    #[error("the newest superblock was lost, and has been rebuilt from the log")]
    SuperblockRebuilt,
    /// The disk cannot be read at startup, because of this error. The replica keeps retrying.
    #[error("waiting to read this replica's disk, and changing nothing: {0}")]
    Unreadable(String),
    /// The disk is blank or has lost its superblock, so the replica must rebuild from its peers
    /// before it counts in quorums.
    #[error(
        "this disk is empty or has lost its superblock, and will not count in quorums until it has caught up"
    )]
    Empty,
    /// The key that signs receipts has been loaded, or has changed. This is its public key.
    #[error("signing receipts with the key {0}")]
    ReceiptKeyLoaded(String),
    /// The file of the key that signs receipts cannot be used, because of this error.
    #[error("cannot use the file of the receipt key, and will keep trying; payments continue: {0}")]
    ReceiptKeyUnusable(String),
    /// A peer has computed a receipt tree that has the same size as this replica's, but another root.
    #[error(
        "replica {peer} has another receipt tree at position {position}, so the memory of one of the two has gone wrong"
    )]
    ReceiptRootDiffers {
        /// The peer.
        peer: ReplicaId,
        /// The last entry in both trees.
        position: Position,
    },
    /// A write near this position had no result, or one that was not its own, and so was not answered.
    #[error(
        "a write near position {0} has no result that matches it, so its caller gets none from there; that is a bug in mendlog"
    )]
    ResultMismatch(Position),
    /// A checkpoint was completed at this position.
    #[error("made a checkpoint at position {0}")]
    Checkpointed(Position),
    /// The entries through this position have left the ID window, so their transfer IDs are no
    /// longer checked for duplicates.
    #[error("the entries through position {0} have left the ID window")]
    HorizonMoved(Position),
    /// The ID window that the log records differs from the one that this disk was formatted with.
    #[error(
        "this disk was formatted with an ID window of {formatted}, but the ledger's is {logged}, and that applies"
    )]
    IdWindowDiffers {
        /// The window that was given to `mendlog format`.
        formatted: IdWindow,
        /// The window that the log records, which is the one in force.
        logged: IdWindow,
    },
    /// This replica has pruned history that is in the archive, and will delete its local copy.
    #[error("history through position {through} is now only in the archive, as {reason}")]
    Pruned {
        /// The last position that is pruned.
        through: Position,
        /// How many epochs are pruned in all.
        epochs: u32,
        /// Why the epochs were pruned.
        reason: crate::PruneReason,
    },
    /// A state transfer has begun, to the peers' checkpoint at this position.
    #[error("starting state transfer of the checkpoint at position {0}")]
    StateTransferStarted(Position),
    /// Commits were waiting for this backup, so it has skipped the committed log up to this position.
    #[error("commits need this replica, so it will fetch the log up to position {0} afterwards")]
    SkippedAhead(Position),
    /// The log is being replayed from this position, to recreate a lost table.
    #[error("rebuilding the state by replaying the log from position {0}")]
    Recomputing(Position),
    /// A lost account table is being written again from memory.
    #[error("writing {0} again, from the accounts in memory")]
    Rewriting(FileName),
    /// This replica's checkpoint at this position differs from the one that its peers keep, and is being replaced.
    #[error("the checkpoint at position {0} differs from the other replicas'; rebuilding")]
    Diverged(Position),
    /// A state transfer has finished, including its fetch of the history. The value is how long it
    /// took.
    #[error("all history has been fetched, after {0:.1?}")]
    HistoryFetched(Duration),
    /// A write to the disk failed with this error, and will be retried.
    #[error("a write failed, and will be tried again: {0}")]
    WriteFailed(String),
    /// The clocks disagree, so requests with holds are being rejected.
    #[error(
        "holds are refused, as the clocks in reach disagree about the time; set them right, or bring back another replica"
    )]
    TimeInDoubt,
    /// The timeout for a silent primary has been raised, because many replicas keep stalling.
    #[error("machines or links keep stalling, so the timeout for a silent primary has been raised")]
    Unsteady,
    /// The timeout for a silent primary is back to its configured value.
    #[error("the stalls have stopped, and the timeout is back to normal")]
    Steady,
    /// Free disk space has fallen below [`Tuning::reserve_bytes`](crate::Tuning::reserve_bytes).
    #[error("the disk is nearly full")]
    DiskFull,
    /// Free disk space is above [`Tuning::reserve_bytes`](crate::Tuning::reserve_bytes) again.
    #[error("the disk has room again")]
    DiskHasRoom,
    /// Appends to the log have become slow. The value is how long they usually take.
    #[error("appends to the log take {0:.1?}, so compactions, scrubs and uploads yield the disk")]
    DiskStrained(Duration),
    /// This replica took part in founding a new cluster, which has the given identity.
    #[error("all replicas were newly formatted, and have founded the cluster as {0}")]
    Founded(Founding),
    /// This replica has joined an existing cluster, with an empty disk.
    #[error("joined founding {0}, and will rebuild from its replicas")]
    Joined(Founding),
    /// This disk was newly formatted, but the cluster already exists.
    #[error("this disk was formatted after the cluster was founded, so it counts as empty")]
    FormattedTooLate,
    /// A peer's disk holds another ledger, so its messages are ignored.
    #[error(
        "replica {peer} is ignored, as its disk is of founding {theirs} and this one's is of {ours}; \
         `mendlog status` shows which is the odd one out"
    )]
    ForeignPeer {
        /// The peer.
        peer: ReplicaId,
        /// The founding (ledger ID and incarnation) that the peer's disk belongs to.
        theirs: Founding,
        /// The founding (ledger ID and incarnation) that this replica's disk belongs to.
        ours: Founding,
    },
    /// A process calls as a member whose machine it is not on, so its messages are ignored.
    #[error(
        "a process that calls as member {member} is ignored, as it is not on that member's machine, {listed}"
    )]
    OtherMachine {
        /// The member.
        member: mendlog_base::MemberId,
        /// The machine that the log has for it.
        listed: mendlog_base::MachineId,
    },
    /// A peer's committed log has forked from this replica's, so its messages are ignored.
    #[error(
        "replica {peer} is ignored, as its committed log differs from this one's at or before block {block}; one of \
         the two disks is from a copy of the cluster"
    )]
    DivergedPeer {
        /// The replica whose log differs.
        peer: ReplicaId,
        /// The index of a block at which the logs differ.
        block: u64,
    },
    /// Calls to one of the archive's buckets are failing.
    #[error(
        "the archive's store {bucket} cannot be used ({outage}); payments go on, and it will catch up"
    )]
    BucketFailing {
        /// The bucket's name.
        bucket: String,
        /// The error that the calls fail with.
        outage: Outage,
    },
    /// The bucket with this name is answering again.
    #[error("the archive's store {0} can be used again")]
    BucketRecovered(String),
    /// The bucket with this name has lost its contents.
    #[error("the archive's store {0} no longer has what it had, and will be filled again")]
    BucketEmptied(String),
    /// Missing or damaged blocks were written to a bucket again.
    #[error(
        "{bucket} lacked an intact copy of {blocks} blocks, from {first} on; they have been uploaded again"
    )]
    BucketRepaired {
        /// The bucket's name.
        bucket: String,
        /// The address of the first block that was uploaded again.
        first: Address,
        /// How many blocks were uploaded again.
        blocks: u64,
    },
    /// One object of a bucket cannot be read, although others can.
    #[error("in {bucket}, {}; its blocks will be uploaded again from another copy", outage.detail)]
    ObjectUnreadable {
        /// The bucket's name.
        bucket: String,
        /// The failure, whose detail names the object.
        outage: Outage,
    },
    /// A bucket now holds the checkpoint at the end of an epoch (a base checkpoint), and all
    /// history before it.
    #[error("the first {epochs} epochs have been uploaded to {bucket}")]
    EpochUploaded {
        /// The bucket's name.
        bucket: String,
        /// How many epochs the bucket now holds completely, counted from the start of the log.
        epochs: u32,
    },
    /// This replica has read uploaded history back from a bucket, and verified it.
    #[error("the first {epochs} epochs have been read back from {bucket}")]
    EpochReadBack {
        /// The bucket's name.
        bucket: String,
        /// How many epochs were verified, counted from the start of the log.
        epochs: u32,
    },
    /// No reachable replica has this block, and a bucket that may have it is not answering.
    #[error(
        "no replica in reach has an intact copy of {0}; the archive may have one, but is not answering"
    )]
    AwaitingArchive(Address),
    /// Archived entries have no intact copy on any replica or in any bucket.
    #[error("no replica in reach and no store has an intact copy of {0}")]
    ArchivedEntriesLost(ArchiveLoss),
    /// This archived block has no intact copy anywhere, and the replica has stopped searching for
    /// it.
    #[error("no store has an intact copy of {0}, and the archive goes on without it")]
    ArchivedBlockGivenUp(Address),
    /// This replica has learned that the ledger is at a higher level than before.
    #[error(
        "the ledger is now at level {0}; releases that do not offer that level can no longer run it"
    )]
    LevelRaised(Level),
    /// This replica has cleared a cold start to serve, from the log that ends at this position.
    #[error("nothing is left in doubt about the start from position {0}, so the cluster may serve")]
    ColdStartCleared(Position),
    /// The operator has ended a wait.
    #[error("the operator has decided to go on, with `{}`", .0.command())]
    WaitEnded(crate::Decision),
    /// A write has taken long.
    #[error("{0}")]
    SlowWrite(Box<crate::SlowWrite>),
    /// This replica has stopped permanently.
    #[error("stopped: {0}")]
    Stopped(StopReason),
}

/// Why a replica has stopped permanently. A stopped replica sends no acks, answers no calls and
/// writes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    /// The operator has removed this member.
    #[error("this member has been removed from the cluster")]
    Removed,
    /// The cluster has another machine for this member.
    #[error("member {member} is machine {listed}, and this is machine {own}")]
    OtherMachine {
        /// This member.
        member: mendlog_base::MemberId,
        /// The machine that the log has for it.
        listed: mendlog_base::MachineId,
        /// The machine that this process runs on.
        own: mendlog_base::MachineId,
    },
    /// The cluster knows its members by their machines, and this process has no state directory.
    #[error(
        "each member of this cluster is one machine, and this replica has no founding file to show which it is on"
    )]
    NoMachine,
    /// A plan wrote this disk for no machine in particular, and no anchor need hear of its cluster's start.
    #[error(
        "a restore or a recovery wrote it away from this machine and left it needing no store, so nothing would stop a copy of it from serving too"
    )]
    Unbound,
    /// The operator has sealed this machine for this founding, or for a later one.
    #[error("this machine has been sealed, and never runs founding {0} again")]
    Sealed(Founding),
    /// A majority of the replicas belong to another founding (another ledger, or another
    /// incarnation of this one) than this disk does.
    #[error(
        "this disk is of founding {ours}, but replicas {peers:?} are of founding {theirs}, either another cluster \
         with the same name or one that was recovered without this disk"
    )]
    Foreign {
        /// The founding (ledger ID and incarnation) that this disk belongs to.
        ours: Founding,
        /// The founding that the majority of replicas belong to.
        theirs: Founding,
        /// The replicas in that majority.
        peers: ReplicaSet,
    },
    /// The disk belongs to another founding than the one that the host expects.
    #[error("this disk is of founding {ours}, but this replica's founding file names {expected}")]
    Unexpected {
        /// The founding that this disk belongs to.
        ours: Founding,
        /// The founding that this replica last served.
        expected: Founding,
    },
    /// A committed entry is of a kind that only a newer version can apply.
    #[error("the entry at position {0} is of a kind that this version of mendlog does not know")]
    UnknownEntry(Position),
    /// The cluster has moved, or is moving, to a level that this process does not offer.
    #[error(
        "the cluster needs a mendlog that offers level {level}, and this one offers only level {offered}"
    )]
    LevelNotOffered {
        /// The level that the cluster needs.
        level: Level,
        /// The highest level that this process offers.
        offered: Level,
    },
    /// The disk was unreadable at startup. Once readable, it turned out to belong to another
    /// replica or cluster, or to have another format version.
    #[error(
        "it is another replica's or another cluster's directory, or has another format version"
    )]
    WrongDirectory,
    /// The archive says that the ledger has been restored elsewhere. The value is the new
    /// incarnation's number.
    #[error("the archive says that this ledger has been restored elsewhere, as incarnation {0}")]
    Superseded(u64),
    /// The disk has pruned history that no peer has reached, and that the archive does not have.
    #[error(
        "this disk has pruned history that no other replica has reached and that the archive does not have, so it \
         is from a copy of the cluster that has run on its own"
    )]
    PrunedElsewhere,
    /// So many peers have committed a different log that this replica could never be in a majority.
    #[error(
        "replicas {peers:?} have committed other entries than this disk has, at or before block {block} of the log, \
         so it is from a copy of the cluster that has run on its own"
    )]
    Diverged {
        /// The peers whose logs differ.
        peers: ReplicaSet,
        /// The index of a log block at which their logs differ from this replica's.
        block: u64,
    },
}

impl StopReason {
    /// What an operator should do about the stopped replica.
    pub fn advice(self) -> &'static str {
        match self {
            Self::UnknownEntry(_) | Self::LevelNotOffered { .. } => {
                "start this replica again on the same directory, with the version of mendlog that the other \
                 replicas run; its data is intact"
            }
            Self::Unexpected { .. } => {
                "check that the right disk is mounted. Only if this replica is meant to leave its ledger for the one \
                 on this disk, delete the file that --founding-file names, which by default lies beside --tls-key"
            }
            Self::OtherMachine { .. } | Self::NoMachine => {
                "a copy of a member's files never serves. If this is the member's own machine, mount its state \
                 volume, and check --founding-file and the data disk. If that machine is gone, give this one the \
                 next member's number and an empty directory, and run `mendlog member replace`; see docs/operations.md. \
                 If a restore with no archive wrote this directory, run `mendlog recover` on each new machine instead. \
                 To move a stopped cluster, or to rehearse on a copy, see docs/disaster-recovery.md"
            }
            Self::Unbound => {
                "bind the directories to their machines: run `mendlog recover` on each, with its own --config, as \
                 \"Recover in place\" in docs/disaster-recovery.md describes"
            }
            Self::Sealed(_) => {
                "finish the recovery or restore, as docs/disaster-recovery.md describes. If the rest of the cluster \
                 is to go on instead, replace this member, as docs/operations.md describes"
            }
            Self::Removed => {
                "its machine and its disk are no longer needed, and its number cannot be used again"
            }
            Self::Superseded(_) => {
                "send clients to the restored cluster. Keep this directory: it may hold payments that the restore \
                 did not have. If the restore was a mistake, see \"Undoing a restore\" in docs/disaster-recovery.md"
            }
            _ => {
                "check that the right disk is mounted, and that --peers names the right cluster. If the other \
                 replicas have the right ledger, move this directory aside, keep it, and start this replica on an \
                 empty one"
            }
        }
    }
}

impl Event {
    /// The label of the event's cause, for a resignation, an abandoned view change, a pruning or a
    /// failing bucket. Other events have none.
    pub fn reason(&self) -> Option<&'static str> {
        match self {
            Self::Resigned { reason, .. } | Self::Withdrew { reason, .. } => Some(reason.label()),
            Self::Pruned { reason, .. } => Some(reason.label()),
            Self::BucketFailing { outage, .. } => Some(outage.cause.label()),
            _ => None,
        }
    }

    /// Whether this event reports a problem, rather than normal operation.
    pub fn is_warning(&self) -> bool {
        use Event::*;
        !matches!(
            self,
            Leading { .. }
                | Following { .. }
                | Rejoined(_)
                | ColdStartCleared(_)
                | Checkpointed(_)
                | ReceiptKeyLoaded(_)
                | HorizonMoved(_)
                | Pruned { .. }
                | HistoryFetched(_)
                | Steady
                | SlowWrite(_)
                | DiskHasRoom
                | DiskStrained(_)
                | Founded(_)
                | Joined(_)
                | BucketRecovered(_)
                | EpochUploaded { .. }
                | EpochReadBack { .. }
        )
    }
}

/// Some entries of an archived epoch have no intact copy on any replica in reach or in any bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "some archived entries between positions {first} and {last} (epoch {epoch}; first missing: {block})"
)]
pub struct ArchiveLoss {
    /// The epoch's number, from 0.
    pub epoch: u32,
    /// The position of the epoch's first entry.
    pub first: Position,
    /// The position of the epoch's last entry.
    pub last: Position,
    /// The first block that was found to be missing.
    pub block: Address,
}

/// Why a replica has pruned history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PruneReason {
    /// The epochs are older than `--keep`.
    #[error("it is older than --keep")]
    Age,
    /// The disk is short of room.
    #[error("the disk is short of room")]
    Room,
    /// The replica had not fetched the epochs yet, and every peer has already pruned them.
    #[error("the peers have pruned it too")]
    Peers,
    /// An entry of the last of these epochs is lost everywhere, and the operator has accepted that.
    #[error("the operator has accepted a loss in it")]
    Loss,
    /// The epochs' files were missing at startup, although the superblock did not record them as
    /// pruned. Either the superblock is an old copy, or the files have been lost and were due to be
    /// pruned anyway.
    #[error("its files were missing at startup")]
    Absent,
}

impl PruneReason {
    /// A one-word name for the reason, for log lines.
    pub fn label(self) -> &'static str {
        match self {
            Self::Age => "age",
            Self::Room => "room",
            Self::Peers => "peers",
            Self::Loss => "loss",
            Self::Absent => "absent",
        }
    }
}
