//! What a run did and what it reached. A fault that is never injected, or a branch that is never
//! reached, shows here as a zero rather than as a test that quietly proves nothing.

use mendlog_ledger::Outcome;
use mendlog_replica::{Event, Rejection};
use mendlog_store::{Address, TableKind};
use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

/// Something that the world does to a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Fault {
    BitFlip,
    GarbledSector,
    ZeroedBlock,
    UnreadableSector,
    DamageOnEveryCopy,
    RuinedTail,
    LostWrite,
    MisdirectedWrite,
    MisdirectedRead,
    GarbledRead,
    FailedRead,
    ReadOutage,
    UnopenableFiles,
    UnlistableDirectory,
    FailedWrite,
    FailedFlush,
    MissingFile,
    MissingMiddleFile,
    TruncatedFile,
    OverlongFile,
    RuinedSuperblock,
    StraySuperblockSector,
    WriteOntoSuperblock,
    LostSuperblockWrites,
    SlowDisk,
    StalledDisk,
    StalledJobs,
    FullDisk,
    TornWrite,
    RuinedWrite,
    DroppedWrite,
    UndoneDirectoryChange,
    ReusedFile,
    WipedDisk,
    RolledBackDisk,
    RolledBackFiles,
    MistakenFormat,
    ForeignDisk,
    ForeignBlocks,
    InterruptedFounding,
    Kill,
    PowerCut,
    CrashMidWrite,
    Blackout,
    Retirement,
    Pause,
    ClockJump,
    Partition,
    OneWayPartition,
    FlappingLink,
    SlowLink,
    StrandedPrimary,
    HeldMessages,
    LostMessage,
    RepeatedMessage,
    DelayedMessage,
    ReplayedMessage,
    GarbledMessage,
    LostReply,
}

/// Something that a cluster was seen to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Mark {
    LogDamageFound,
    TableDamageFound,
    SuperblockDamageFound,
    LogBlockMended,
    TableBlockMended,
    AccountTableBlockMended,
    AccountTableRewritten,
    BlockSpliced,
    SuperblockRebuilt,
    WaitedForDisk,
    StateMachineRecomputed,
    NoIntactCopy,
    ResumedAfterLoss,
    ViewStarted,
    ColdStart,
    ColdStartWithOldDisk,
    SeveralOldDisks,
    PrimaryResigned,
    ReportSetAside,
    TailTruncated,
    StartedEmpty,
    FormattedDiskRebuilt,
    ForeignDiskStopped,
    SecondFoundingRefused,
    CheckpointMade,
    JobRunInline,
    InlineJobHandedOut,
    CheckpointAdopted,
    AdoptedLackingAccountTables,
    HistoryFetched,
    WriteFailureSeen,
    FullDiskSeen,
    ServedWithFaultsInPlace,
    VerifiedAfterCrash,
    AcksCountedByBackup,
    WriteAnsweredByBackup,
    WriteAcknowledged,
    ReadAnswered,
    FeedReadTail,
    FeedFellBack,
    RetryAnswered,
    RetryReachedLog,
    LargestRequest,
    HoldExpired,
    ExpiryTimed,
    TimeInDoubt,
    ChainUndone,
    RefusedNumberUsed,
    RefusedOverloaded,
    RefusedDisksFull,
    RefusedUnavailable,
    RefusedDataLoss,
    RefusedTransferRate,
    RefusedNewClient,
    RecoveryProven,
    RecoveryUnprovenButWhole,
    RecoveryLostEntries,
    RecoveryDroppedBlocks,
    RecoveryInterrupted,
    RecoveryLeftOutReplica,
    RecoveryLeftNoIntactCopy,
    RecoveredAgain,
    ArchivedLogged,
    BucketRepaired,
    BucketRefilled,
    AwaitedArchive,
}

impl Mark {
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
            Event::Mended(Address::Log(_)) => Self::LogBlockMended,
            Event::Mended(Address::Table(name, _)) if name.kind == TableKind::AccountTable => {
                Self::AccountTableBlockMended
            }
            Event::Rewriting(_) => Self::AccountTableRewritten,
            Event::Mended(Address::Table(..)) => Self::TableBlockMended,
            Event::Spliced(_) => Self::BlockSpliced,
            Event::Lost(_) => Self::NoIntactCopy,
            Event::SuperblockDamaged(..) => Self::SuperblockDamageFound,
            Event::SuperblockRebuilt => Self::SuperblockRebuilt,
            Event::Unreadable(_) => Self::WaitedForDisk,
            Event::Empty => Self::StartedEmpty,
            Event::FormattedTooLate => Self::FormattedDiskRebuilt,
            Event::Stopped(_) => Self::ForeignDiskStopped,
            Event::Checkpointed(_) => Self::CheckpointMade,
            Event::Adopting(_) => Self::CheckpointAdopted,
            Event::Recomputing(_) => Self::StateMachineRecomputed,
            Event::CaughtUp(_) => Self::HistoryFetched,
            Event::WriteFailed(_) => Self::WriteFailureSeen,
            Event::BucketRepaired { .. } => Self::BucketRepaired,
            Event::BucketEmptied(_) => Self::BucketRefilled,
            Event::AwaitingArchive(_) => Self::AwaitedArchive,
            Event::DiskFull => Self::FullDiskSeen,
            _ => return None,
        })
    }

    pub(crate) fn of_refusal(refusal: Rejection) -> Self {
        match refusal {
            Rejection::NumberUsed => Self::RefusedNumberUsed,
            Rejection::Overloaded(_) => Self::RefusedOverloaded,
            Rejection::DisksFull | Rejection::LogFull => Self::RefusedDisksFull,
            Rejection::Unavailable(_) => Self::RefusedUnavailable,
            Rejection::DataLoss => Self::RefusedDataLoss,
            Rejection::TransferRateLimit => Self::RefusedTransferRate,
            Rejection::NewClientLimit => Self::RefusedNewClient,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    faults: [u64; Fault::COUNT],
    marks: [u64; Mark::COUNT],
    outcomes: [u64; Outcome::HoldIdInUse as usize],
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

    pub(crate) fn check(&mut self, outcome: Outcome) {
        self.outcomes[outcome as usize - 1] += 1;
    }

    pub fn injected(&self, fault: Fault) -> u64 {
        self.faults[fault as usize]
    }

    pub fn reached(&self, mark: Mark) -> u64 {
        self.marks[mark as usize]
    }

    pub fn faults(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Fault::iter().map(<&str>::from).zip(self.faults)
    }

    pub fn marks(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Mark::iter().map(<&str>::from).zip(self.marks)
    }

    /// How many entries with each outcome were checked against the model.
    pub fn outcomes(&self) -> impl Iterator<Item = (Outcome, u64)> {
        (1..)
            .zip(self.outcomes)
            .filter_map(|(number, count)| Some((Outcome::from_number(number)?, count)))
    }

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
