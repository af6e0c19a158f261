//! Counts of the faults that a run injected and the code paths that it reached.
//!
//! `mendlog simulate` prints them, and tests require them to be above zero. So a fault that is
//! never injected, or a path that is never reached, cannot go unnoticed.

use mendlog_ledger::Outcome;
use mendlog_replica::{Event, Rejection};
use mendlog_store::{Address, TableKind};

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

/// A kind of fault that the simulator injects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    /// One bit of a stored block is flipped.
    BitFlip,
    /// One sector of a stored block is filled with random bytes.
    GarbledSector,
    /// A stored block is filled with zeros.
    ZeroedBlock,
    /// Reads of a block fail until the block is rewritten.
    UnreadableSector,
    /// The same block is damaged on every replica.
    DamageOnEveryCopy,
    /// Every copy of an uncommitted block is damaged.
    DamagedUncommittedTail,
    /// A write reports success and changes nothing.
    LostWrite,
    /// A write lands at the wrong address.
    MisdirectedWrite,
    /// A read returns the data at another address.
    MisdirectedRead,
    /// A read returns corrupted data, although the stored block is intact.
    GarbledRead,
    /// One read returns an error.
    FailedRead,
    /// Many reads in a row return errors.
    ReadOutage,
    /// For a while, some files cannot be opened, or no file can be removed.
    UnopenableFiles,
    /// For a while, the data directory cannot be listed.
    UnlistableDirectory,
    /// A write returns an error, possibly after storing some of its blocks.
    FailedWrite,
    /// A flush returns an error, and may lose the writes that it covered.
    FailedFlush,
    /// A file disappears.
    MissingFile,
    /// A log file other than the last disappears.
    MissingMiddleFile,
    /// A file loses its end.
    TruncatedFile,
    /// A file gains a block of random bytes.
    OverlongFile,
    /// Some or all copies of the superblock are destroyed.
    DestroyedSuperblock,
    /// Sectors from another disk's superblock overwrite the same sectors of a replica's superblock.
    StraySuperblockSector,
    /// A misdirected write lands on the superblock.
    WriteOntoSuperblock,
    /// Several superblock writes in a row are lost, and the replica then crashes.
    LostSuperblockWrites,
    /// One or two superblock writes land on other slots, and the replica then crashes.
    MisdirectedSuperblockWrites,
    /// The end of the log is zeroed or cut off, and the newest superblock is damaged too.
    ErasedLogEnd,
    /// Every disk operation takes many times longer.
    SlowDisk,
    /// No disk operation completes for a while.
    StalledDisk,
    /// One lane of a replica's jobs does not run for a while.
    StalledJobs,
    /// A disk has little or no free space.
    FullDisk,
    /// An unflushed block ends up with sectors from different writes.
    TornWrite,
    /// A power cut leaves a block that was being written unreadable or garbled.
    DestroyedWrite,
    /// An unflushed write is lost in a power cut or a failed flush.
    DroppedWrite,
    /// A power cut undoes the unflushed creation or removal of a file.
    UndoneDirectoryChange,
    /// A new table is written over the recycled file of a removed table.
    ReusedFile,
    /// A disk is replaced by a blank one.
    WipedDisk,
    /// A disk is replaced by an earlier image of itself.
    RolledBackDisk,
    /// Either the superblock's files, or all files except the superblock's, are replaced by earlier
    /// versions.
    RolledBackFiles,
    /// An operator mistakenly formats a disk of an existing cluster again.
    MistakenFormat,
    /// A disk is replaced by one that holds another ledger.
    ForeignDisk,
    /// A member is started on another machine, with a copy of its files or with a blank disk.
    OtherMachine,
    /// Some blocks on a replica's disk are overwritten with blocks from another ledger's disk.
    ForeignBlocks,
    /// Replicas crash, or are partitioned or wiped, while a new cluster is starting for the first
    /// time.
    InterruptedFounding,
    /// A replica's process is killed.
    Kill,
    /// A machine loses power.
    PowerCut,
    /// A replica crashes between two disk operations of a job.
    CrashMidWrite,
    /// Several machines lose power at the same moment.
    SharedPowerCut,
    /// A replica is told to shut down, and is killed soon after.
    GracefulShutdown,
    /// A replica's process is frozen for a while.
    Pause,
    /// A wall clock is set forward or back.
    ClockJump,
    /// Some links are cut in both directions.
    Partition,
    /// Some links are cut in one direction.
    OneWayPartition,
    /// Some links go down and up repeatedly.
    FlappingLink,
    /// Some links delay every message.
    SlowLink,
    /// The primary is cut off with too few backups to commit, and is sent writes.
    IsolatedPrimary,
    /// Messages of one kind are held back, and delivered later.
    HeldMessages,
    /// A message is dropped.
    LostMessage,
    /// A message is delivered twice.
    RepeatedMessage,
    /// A message is delayed, so that later ones overtake it.
    DelayedMessage,
    /// An old message is delivered again, long after it was sent.
    ReplayedMessage,
    /// A message is corrupted in transit.
    GarbledMessage,
    /// A client misses the reply to a write, and retries.
    LostReply,
    /// Some replicas' calls to a bucket hang until they time out.
    HungBucket,
    /// A bucket is unreachable, refuses the key, or is full.
    BucketOutage,
    /// A bucket acknowledges some puts and stores nothing.
    LostPut,
    /// A bucket sometimes stores corrupted bytes when it is given a new object.
    GarbledPut,
    /// A bucket sometimes stores an object but returns an error to the caller.
    UnacknowledgedPut,
    /// A bucket returns wrong bytes for some gets.
    GarbledGet,
    /// A bucket sometimes answers "not found" for an object that it has.
    FalseNotFound,
    /// Some of a bucket's listings leave out keys.
    StaleList,
    /// A bucket loses all its objects.
    EmptiedBucket,
    /// A bucket holds another ledger when the cluster starts.
    ForeignBucket,
    /// A bucket loses some objects.
    LostObject,
    /// A bit flips in some of a bucket's objects.
    CorruptObject,
    /// Every read of some of a bucket's objects fails, until they are written again.
    UnreadableObject,
}

/// A coverage mark: something that a cluster was seen to detect, repair or do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Mark {
    /// A replica found a damaged log block.
    LogDamageFound,
    /// A replica found a damaged block of a table.
    TableDamageFound,
    /// A replica found a damaged copy of its superblock.
    SuperblockDamageFound,
    /// A log block was repaired.
    LogBlockRepaired,
    /// A block of a table other than an account table was repaired.
    TableBlockRepaired,
    /// A block of an account table was repaired.
    AccountTableBlockRepaired,
    /// An account table was rewritten from memory.
    AccountTableRewritten,
    /// A block was rebuilt from several damaged copies.
    BlockSpliced,
    /// A replica lost its newest superblock, and found the end of its log by reading the log
    /// itself.
    SuperblockRebuilt,
    /// A starting replica waited for its disk to become readable.
    WaitedForDisk,
    /// A replica replayed the log to recompute a table that no peer had intact.
    StateMachineRecomputed,
    /// A replica could find no intact copy of a committed entry.
    NoIntactCopy,
    /// Writes resumed after a lost entry was restored.
    ResumedAfterLoss,
    /// A view started in the ordinary way, with enough replicas that had caught up since their last
    /// restart. Compare [`Self::ColdStart`].
    ViewStarted,
    /// A cold start: a view started although too few replicas had caught up since restarting, as
    /// happens after a cluster-wide power cut.
    ColdStart,
    /// A cold start (see [`Self::ColdStart`]) happened while some running replica's disk had been
    /// rolled back.
    ColdStartWithOldDisk,
    /// A cluster served after a cold start with several old disks.
    ColdStartWithOldDisks,
    /// Replicas that had not restarted served beside several old disks, with no operator.
    ServedBesideOldDisks,
    /// The cluster survived several disks being rolled back at once.
    SeveralOldDisks,
    /// A primary stepped down.
    PrimaryResigned,
    /// A candidate could not fetch the log that a replica reported in its `DoViewChange`, and chose
    /// another replica's log instead (rule 8 of the view change protocol).
    ReportSetAside,
    /// A replica truncated uncommitted batches.
    TailTruncated,
    /// A replica started without a usable superblock.
    StartedEmpty,
    /// A replica whose disk was formatted by mistake joined the existing cluster, and treated its
    /// disk as empty.
    FormattedDiskRebuilt,
    /// A replica stopped because its disk holds another ledger.
    ForeignDiskStopped,
    /// A replica stopped because it was not on its member's machine.
    OtherMachineStopped,
    /// A machine was sealed.
    Sealed,
    /// A plan whose confirmation had been cut short was resumed.
    FenceResumed,
    /// A plan was refused because another came into force during its confirmation.
    PlanLostToRival,
    /// A plan was refused because the cluster had started since it was read.
    PlanRefusedForStart,
    /// A majority of the disks were formatted by mistake, and those replicas did not start a second
    /// ledger.
    SecondFoundingRefused,
    /// A replica on the disk of a forked copy of the cluster stopped, with its log unchanged.
    ForkRefused,
    /// A replica was started on the disk of a copy of the cluster that had pruned.
    PrunedForkMounted,
    /// A cold start with wrong disks waited until the operator accepted a log.
    LogAccepted,
    /// A copy's disk had committed a batch that was still undecided in the real cluster.
    CopyCommittedBatchInFlight,
    /// A standby was given the seat of a retired member.
    StandbySeated,
    /// A replica took a checkpoint.
    CheckpointMade,
    /// A job ran on the replica's own thread.
    JobRunInline,
    /// A job that was first tried on the replica's own thread needed the disk, and was moved to a
    /// thread pool.
    InlineJobHandedOut,
    /// A replica began a state transfer from a peer's checkpoint.
    CheckpointAdopted,
    /// A backup skipped committed blocks, because commits were waiting for it.
    CommittedLogSkipped,
    /// A replica began a state transfer while every peer had more account tables than it did, so
    /// that it had to fetch account tables too.
    AdoptedLackingAccountTables,
    /// A replica finished fetching the history before its checkpoint.
    HistoryFetched,
    /// The primary logged an entry that advances the start of the ID window.
    HorizonMoved,
    /// A transfer ID was used again, after the entry that first used it had left the ID window.
    ForgottenIdReused,
    /// A request was refused with `NumberUsed` although it had never run: its client had skipped
    /// the request's number, and a later request from that client had already left the ID window.
    NumberLapsed,
    /// A replica noticed a failed write or flush.
    WriteFailureSeen,
    /// A replica noticed that its disk was full.
    FullDiskSeen,
    /// A quorum served while faults on the other replicas were still in place.
    ServedWithFaultsInPlace,
    /// A quorum served although some of its disks were slow.
    ServedOnSlowDisks,
    /// `verify` found nothing wrong on a disk that had been through crashes but had no injected
    /// damage.
    VerifiedAfterCrash,
    /// A backup counted acks itself, and learned of a commit before any other replica.
    AcksCountedByBackup,
    /// A backup answered a write from its own state, without waiting for the primary.
    WriteAnsweredByBackup,
    /// A write was acknowledged for the first time.
    WriteAcknowledged,
    /// A read was answered.
    ReadAnswered,
    /// A receipt was verified.
    ReceiptVerified,
    /// A consistency proof was verified.
    ConsistencyVerified,
    /// A feed subscriber read entries from the in-memory tail.
    FeedReadTail,
    /// A feed subscriber fell behind the in-memory tail, and read history instead.
    FeedFellBack,
    /// A retry of an acknowledged write was answered.
    RetryAnswered,
    /// A transfer that was sent again in a new request was given its first outcome.
    RepeatGotFirstOutcome,
    /// A sweep that was sent again in a new request was told what it had moved.
    RepeatGotSweptAmount,
    /// A sweep moved less than it might have.
    SweepMovedLess,
    /// A transfer was told that a different one had used its ID.
    RepeatWasConflict,
    /// A transfer that was too old was told that it had never run.
    RepeatNeverRan,
    /// A retried request was logged a second time, as placeholder entries that have no effect.
    RetryReachedLog,
    /// A transfer ran whose attachment is larger than a block.
    AttachmentSpannedBlocks,
    /// A request of the largest allowed size was applied.
    LargestRequest,
    /// A hold expired.
    HoldExpired,
    /// The checker compared the time of a hold's expiry with the simulator's true time.
    ExpiryTimed,
    /// The replicas' clocks disagreed too much for the primary to accept holds.
    TimeInDoubt,
    /// A chain of linked transfers failed, and was rolled back.
    ChainUndone,
    /// A request was refused because its number had been used for other contents.
    RefusedNumberUsed,
    /// A call was refused because of overload.
    RefusedOverloaded,
    /// A write was refused because too many disks were full.
    RefusedDisksFull,
    /// A call was refused as unavailable.
    RefusedUnavailable,
    /// A call was refused because an entry had no intact copy.
    RefusedDataLoss,
    /// A write was refused at its bank's transfer rate limit.
    RefusedTransferRate,
    /// A write was refused at its bank's limit on new client IDs.
    RefusedNewClient,
    /// An offline recovery proved that it lost nothing.
    RecoveryProven,
    /// An offline recovery kept every committed entry, but the surviving disks were not enough for
    /// it to prove that.
    RecoveryUnprovenButWhole,
    /// An offline recovery lost committed entries.
    RecoveryLostEntries,
    /// An offline recovery dropped intact blocks that were not in the kept log.
    RecoveryDroppedBlocks,
    /// An offline recovery was interrupted, and run again.
    RecoveryInterrupted,
    /// A replica whose disk was left out of an offline recovery did not rejoin the recovered
    /// cluster, and its log was not changed.
    RecoveryLeftOutReplica,
    /// After an offline recovery, some committed entry had no intact copy on any recovered disk.
    RecoveryLeftNoIntactCopy,
    /// A recovery was refused, because the archive had entries that it would have given up.
    RecoveryRefusedForArchive,
    /// A recovery could not compare some disks' logs with the kept log.
    RecoveryLeftUnchecked,
    /// The planner refused the wrong sources that an operator gave it.
    SlipRefused,
    /// A plan that was made from wrong sources gave up committed entries, and said so.
    SlipLostEntries,
    /// A cluster was recovered for a second time.
    RecoveredAgain,
    /// A cluster was restored with proof that nothing acknowledged was lost.
    RestoreProven,
    /// A cluster was restored to the end of the surviving log, without proof that nothing
    /// acknowledged was lost.
    RestoredToEnd,
    /// A cluster was restored to a position or a time.
    RestoredToPoint,
    /// A restore began from an archived end-of-epoch checkpoint, instead of from the start of the
    /// log.
    RestoredFromCheckpoint,
    /// A restore found entries on old disks that were missing from the archive, and kept them.
    RestoreSalvagedEntries,
    /// A restore was cut short, and run again.
    RestoreInterrupted,
    /// A cluster that had been restored was restored again.
    RestoredAgain,
    /// A replica was restarted with the previous release.
    ReleaseRolledBack,
    /// A replica learned that the cluster's compatibility level had been raised.
    LevelRaised,
    /// A request to raise the cluster's compatibility level was refused, because some replica had
    /// not shown that it supports the new level.
    RefusedRaise,
    /// A write may have been from before a restore, and did not name the incarnation.
    RefusedFenced,
    /// A loaded transfer was accepted.
    TransferLoaded,
    /// A bank sent a loaded transfer again, after that entry had left the ID window.
    LoadedIdOutlastedWindow,
    /// Loaded transfers came from a client that was not loading.
    RefusedNotLoading,
    /// A replica stopped, or refused to start, because its release does not support the cluster's
    /// compatibility level.
    OldReleaseTurnedAway,
    /// A message was not delivered, because the receiver's release uses a wire version that lacks
    /// that kind of message.
    NewerMessageWithheld,
    /// An entry was committed that declares some epochs archived.
    ArchivedLogged,
    /// A replica repaired an object in a bucket.
    BucketRepaired,
    /// A replica found that a bucket had been emptied, and began to fill it again.
    BucketRefilled,
    /// A replica had to wait for the archive to supply a block that no peer had.
    AwaitedArchive,
    /// A block that no peer had was fetched from the archive.
    RepairedFromArchive,
    /// A replica pruned more of its local history.
    HistoryPruned,
    /// A read or a late retry was answered from the archive.
    OldReadAnswered,
    /// A replica had a statement index when the run ended.
    StatementsIndexed,
}

impl Mark {
    /// The coverage mark that a replica's event counts toward, if any.
    pub(crate) fn of_event(event: &Event) -> Option<Self> {
        Some(match event {
            Event::Leading {
                cold_start: true, ..
            } => Self::ColdStart,
            Event::Leading { .. } => Self::ViewStarted,
            Event::Resigned { .. } => Self::PrimaryResigned,
            Event::TimeInDoubt => Self::TimeInDoubt,
            Event::SetAside(_) => Self::ReportSetAside,
            Event::Truncated(_) => Self::TailTruncated,
            Event::Damaged(damage) => match damage.block.address {
                Address::Log(_) => Self::LogDamageFound,
                Address::Table(..) => Self::TableDamageFound,
            },
            Event::Repaired(Address::Log(_)) => Self::LogBlockRepaired,
            Event::Repaired(Address::Table(name, _)) if name.kind == TableKind::AccountTable => {
                Self::AccountTableBlockRepaired
            }
            Event::Rewriting(_) => Self::AccountTableRewritten,
            Event::Repaired(Address::Table(..)) => Self::TableBlockRepaired,
            Event::Spliced(_) => Self::BlockSpliced,
            Event::Lost(_) => Self::NoIntactCopy,
            Event::SuperblockDamaged(..) => Self::SuperblockDamageFound,
            Event::SuperblockRebuilt => Self::SuperblockRebuilt,
            Event::Unreadable(_) => Self::WaitedForDisk,
            Event::Empty => Self::StartedEmpty,
            Event::FormattedTooLate => Self::FormattedDiskRebuilt,
            Event::Stopped(_) => Self::ForeignDiskStopped,
            Event::Checkpointed(_) => Self::CheckpointMade,
            Event::StateTransferStarted(_) => Self::CheckpointAdopted,
            Event::SkippedAhead(_) => Self::CommittedLogSkipped,
            Event::Recomputing(_) => Self::StateMachineRecomputed,
            Event::HistoryFetched(_) => Self::HistoryFetched,
            Event::WriteFailed(_) => Self::WriteFailureSeen,
            Event::BucketRepaired { .. } => Self::BucketRepaired,
            Event::Pruned { .. } => Self::HistoryPruned,
            Event::BucketEmptied(_) => Self::BucketRefilled,
            Event::AwaitingArchive(_) => Self::AwaitedArchive,
            Event::LevelRaised(_) => Self::LevelRaised,
            Event::DiskFull => Self::FullDiskSeen,
            _ => return None,
        })
    }

    /// The coverage mark that a rejected call counts toward.
    pub(crate) fn of_refusal(refusal: Rejection) -> Self {
        match refusal {
            Rejection::NumberUsed => Self::RefusedNumberUsed,
            Rejection::Overloaded(_) => Self::RefusedOverloaded,
            Rejection::DisksFull | Rejection::LogFull => Self::RefusedDisksFull,
            Rejection::Unavailable(_) => Self::RefusedUnavailable,
            Rejection::DataLoss => Self::RefusedDataLoss,
            Rejection::TransferRateLimit
            | Rejection::AttachmentRateLimit
            | Rejection::IdWindowFull => Self::RefusedTransferRate,
            Rejection::NewClientLimit => Self::RefusedNewClient,
            Rejection::LevelNotOffered(_)
            | Rejection::NotAnchored
            | Rejection::EarlyIdsUnchecked => Self::RefusedRaise,
            Rejection::Fenced(_) | Rejection::Unreconciled(..) => Self::RefusedFenced,
            Rejection::NotLoading => Self::RefusedNotLoading,
            Rejection::LevelTooLow(_) | Rejection::HoldTooLong => Self::RefusedUnavailable,
            Rejection::ForgedReturn => {
                panic!("a return was called forged, but no client has the key")
            }
        }
    }
}

/// How often each fault was injected, each mark reached and each outcome checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    faults: [u64; Fault::COUNT],
    marks: [u64; Mark::COUNT],
    outcomes: [u64; u8::MAX as usize],
}

impl Default for Coverage {
    fn default() -> Self {
        Self {
            faults: [0; _],
            marks: [0; _],
            outcomes: [0; _],
        }
    }
}

impl Coverage {
    pub(crate) fn inject(&mut self, fault: Fault) {
        self.faults[fault as usize] += 1;
    }

    pub(crate) fn reach(&mut self, mark: Mark) {
        self.marks[mark as usize] += 1;
    }

    pub(crate) fn reach_times(&mut self, mark: Mark, times: u64) {
        self.marks[mark as usize] += times;
    }

    /// Counts an entry whose outcome was compared with the model's.
    pub(crate) fn check(&mut self, outcome: Outcome) {
        self.outcomes[outcome as usize - 1] += 1;
    }

    /// How often this fault was injected.
    pub fn injected(&self, fault: Fault) -> u64 {
        self.faults[fault as usize]
    }

    /// How often this mark was reached.
    pub fn reached(&self, mark: Mark) -> u64 {
        self.marks[mark as usize]
    }

    /// The name and count of every fault, including those that are zero.
    pub fn faults(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Fault::iter().map(<&str>::from).zip(self.faults)
    }

    /// The name and count of every mark, including those that are zero.
    pub fn marks(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Mark::iter().map(<&str>::from).zip(self.marks)
    }

    /// How many entries with each outcome were checked against the model.
    pub fn outcomes(&self) -> impl Iterator<Item = (Outcome, u64)> {
        (1..=u8::MAX)
            .zip(self.outcomes)
            .filter_map(|(number, count)| Some((Outcome::from_number(number)?, count)))
    }

    /// Adds another run's counts to these.
    pub fn add(&mut self, other: &Self) {
        let ours = self
            .faults
            .iter_mut()
            .chain(&mut self.marks)
            .chain(&mut self.outcomes);
        ours.zip(
            other
                .faults
                .iter()
                .chain(&other.marks)
                .chain(&other.outcomes),
        )
        .for_each(|(a, b)| *a += b);
    }
}
