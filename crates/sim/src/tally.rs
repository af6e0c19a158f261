//! What a run did and what it reached. A fault that is never injected, or a branch that is never
//! reached, shows here as a zero rather than as a test that quietly proves nothing.

use mendlog_ledger::Outcome;
use mendlog_replica::{Note, Refusal};
use mendlog_store::{Address, VolumeKind};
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
    RuinedRecord,
    StrayRecordSector,
    WriteOntoRecord,
    LostRecordWrites,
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
    VolumeDamageFound,
    RecordDamageFound,
    LogBlockMended,
    VolumeBlockMended,
    RosterBlockMended,
    RosterRewritten,
    BlockSpliced,
    RecordRebuilt,
    WaitedForDisk,
    BooksRecomputed,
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
    AdoptedLackingRosters,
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
}

impl Mark {
    pub(crate) fn of_note(note: &Note) -> Option<Self> {
        Some(match note {
            Note::Leading { cold_start: true, .. } => Self::ColdStart,
            Note::Leading { .. } => Self::ViewStarted,
            Note::Resigned { .. } => Self::PrimaryResigned,
            Note::TimeInDoubt => Self::TimeInDoubt,
            Note::SetAside(_) => Self::ReportSetAside,
            Note::Truncated(_) => Self::TailTruncated,
            Note::Damaged(damage) => match damage.block.address {
                Address::Log(_) => Self::LogDamageFound,
                Address::Volume(..) => Self::VolumeDamageFound,
            },
            Note::Mended(Address::Log(_)) => Self::LogBlockMended,
            Note::Mended(Address::Volume(name, _)) if name.kind == VolumeKind::Roster => {
                Self::RosterBlockMended
            }
            Note::Rewriting(_) => Self::RosterRewritten,
            Note::Mended(Address::Volume(..)) => Self::VolumeBlockMended,
            Note::Spliced(_) => Self::BlockSpliced,
            Note::Lost(_) => Self::NoIntactCopy,
            Note::RecordDamaged(..) => Self::RecordDamageFound,
            Note::RecordRebuilt => Self::RecordRebuilt,
            Note::Unreadable(_) => Self::WaitedForDisk,
            Note::Empty => Self::StartedEmpty,
            Note::FormattedTooLate => Self::FormattedDiskRebuilt,
            Note::Stopped(_) => Self::ForeignDiskStopped,
            Note::Checkpointed(_) => Self::CheckpointMade,
            Note::Adopting(_) => Self::CheckpointAdopted,
            Note::Recomputing(_) => Self::BooksRecomputed,
            Note::CaughtUp(_) => Self::HistoryFetched,
            Note::WriteFailed(_) => Self::WriteFailureSeen,
            Note::DiskFull => Self::FullDiskSeen,
            _ => return None,
        })
    }

    pub(crate) fn of_refusal(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NumberUsed => Self::RefusedNumberUsed,
            Refusal::Overloaded(_) => Self::RefusedOverloaded,
            Refusal::DisksFull => Self::RefusedDisksFull,
            Refusal::Unavailable(_) => Self::RefusedUnavailable,
            Refusal::DataLoss => Self::RefusedDataLoss,
            Refusal::TransferRateLimit => Self::RefusedTransferRate,
            Refusal::NewClientLimit => Self::RefusedNewClient,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    faults: [u64; Fault::COUNT],
    marks: [u64; Mark::COUNT],
    outcomes: [u64; Outcome::HoldIdInUse as usize],
}

impl Default for Tally {
    fn default() -> Self {
        Self { faults: [0; _], marks: [0; _], outcomes: [0; _] }
    }
}

impl Tally {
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
        (1..).zip(self.outcomes).filter_map(|(number, count)| Some((Outcome::from_number(number)?, count)))
    }

    pub fn add(&mut self, other: &Self) {
        let ours = self.faults.iter_mut().chain(&mut self.marks).chain(&mut self.outcomes);
        ours.zip(other.faults.iter().chain(&other.marks).chain(&other.outcomes)).for_each(|(a, b)| *a += b);
    }
}
