//! File names and block addresses. They are the same on every replica, so a replica can ask a peer
//! for a block by its address.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

/// The kinds of immutable [`Table`](crate::Table). The number is stored in each block's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum TableKind {
    /// The hashes of one segment's log blocks, and the outcomes of its entries.
    SegmentIndex = 1,
    /// A sorted run of the ID index, like an SSTable in an LSM tree.
    Run = 2,
    /// The accounts' balances, the open holds and the in-memory client table at a checkpoint.
    Snapshot = 3,
    /// The list of the tables that make up a checkpoint.
    Manifest = 4,
    /// The attributes of a range of accounts, which never change.
    AccountTable = 5,
    /// The list of an epoch's segments.
    Epoch = 6,
    /// Each client's lowest and highest request number in each epoch of a range.
    Clients = 8,
    /// A run of the transfer IDs that are kept for good, from epochs that have left the ID window.
    KeptIds = 9,
    /// From level 6, the ID index's whole keys for one segment. Merged runs refer to it.
    Keys = 10,
}

impl TableKind {
    /// Every kind, for parsing names and headers.
    pub(crate) const ALL: [Self; 9] = [
        Self::SegmentIndex,
        Self::Run,
        Self::Snapshot,
        Self::Manifest,
        Self::AccountTable,
        Self::Epoch,
        Self::Clients,
        Self::KeptIds,
        Self::Keys,
    ];

    fn word(self) -> &'static str {
        match self {
            Self::SegmentIndex => "segment",
            Self::Run => "run",
            Self::Snapshot => "snapshot",
            Self::Manifest => "manifest",
            Self::AccountTable => "account_table",
            Self::Epoch => "epoch",
            Self::Clients => "clients",
            Self::KeptIds => "kept_ids",
            Self::Keys => "keys",
        }
    }
}

/// Identifies a table. A table's contents are determined by the log, so its kind and the range of
/// segments that it covers are enough. For an account table, `first` and `end` are account table
/// numbers, and not segment numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TableName {
    /// What the table holds.
    pub kind: TableKind,
    /// The first segment that the table covers.
    pub first: u32,
    /// One past the last segment that the table covers.
    pub end: u32,
}

/// The logical address of a block. Blocks are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Address {
    /// The block with this index in the log.
    Log(u64),
    /// The block with this index in a table.
    Table(TableName, u64),
}

impl Address {
    /// Returns the block's index within its log or table.
    pub fn index(self) -> u64 {
        let (Self::Log(index) | Self::Table(_, index)) = self;
        index
    }

    /// Returns the address of block `index` in the same log or table.
    pub fn at(self, index: u64) -> Self {
        match self {
            Self::Log(_) => Self::Log(index),
            Self::Table(name, _) => Self::Table(name, index),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Log(index) => write!(f, "block {index} of the log"),
            Self::Table(name, index) => write!(f, "block {index} of {}", FileName::Table(name)),
        }
    }
}

/// The name of a file in a replica's data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    /// The main superblock file, which is written after every append to the log.
    Superblock,
    /// The spare superblock file, which is written whenever anything in the superblock changes
    /// other than the log's head.
    SpareSuperblock,
    /// A temporary copy of log blocks that are being written over damaged ones, so that a crash
    /// during the repair cannot destroy them.
    Repair {
        /// The first 64 bits of the hash of the first block in the file.
        first: u64,
        /// The number of blocks in the file.
        blocks: u16,
    },
    /// The log file with this number. Each holds a fixed range of log blocks.
    LogFile(u64),
    /// The file of one table.
    Table(TableName),
    /// A backup of whatever `mendlog recover` replaced or dropped, named by the incarnation that
    /// the recovery began. `mendlog restore` stores its plan under the same name. The file is never
    /// removed.
    Recovery(u64),
    /// The mark that a restore has replaced this disk's cluster, named by the incarnation that the
    /// restore began. Its contents do not matter, and it is never removed.
    Superseded(u64),
    /// The mark that this disk's machine will never run this incarnation again. Its contents do not matter.
    Sealed(u64),
    /// The mark that names this directory's [ID](crate::superblock::DirectoryId). Its contents do
    /// not matter.
    Directory(u64),
    /// One of the two copies of a note, on which no acknowledged entry depends.
    Note(NoteKind, u8),
    /// The blocks of an [unknown log](crate::UnknownLog) that have been replaced in one log file. The
    /// replica never reads them back or removes them.
    SetAside {
        /// Tells this log from any other that the disk has held.
        id: u64,
        /// The number of the log file.
        number: u64,
    },
    /// A file of the statement index, which is only a cache of the log.
    Statements {
        /// The first segment that the file covers.
        first: u32,
        /// One past the last segment that it covers.
        end: u32,
    },
    /// The file of [side records](crate::superblock::SideWriter), which move the superblock's commit
    /// point.
    SideRecords,
}

/// What a note is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NoteKind {
    /// The addresses and the CA with which each replica has run.
    Environment = 0,
    /// Where absent peers were last heard, and the first block of each recent view.
    Landmarks = 1,
    /// The hashes of some pruned blocks.
    Hashes = 2,
    /// The names of the cold starts that the log has been through.
    Lineage = 3,
    /// Which blocks may belong to an [unknown log](crate::UnknownLog).
    UnknownLog = 4,
    /// The reports behind a wait for a log.
    Wait = 5,
    /// A lower bound on the time.
    Time = 8,
    /// The division of a tight ID window between the banks.
    Division = 9,
    /// A watermark for which a cold start is waiting.
    Shortfall = 10,
    /// The addresses at which the member has lived, with the tokens that the stores have for them.
    Homes = 11,
    /// The stores with which the replica has served below level 4.
    Stores = 12,
    /// The other stores that members have had while a restored ledger is closed.
    PeerStores = 13,
}

impl NoteKind {
    /// Every kind.
    pub const ALL: [Self; 12] = [
        Self::Environment,
        Self::Landmarks,
        Self::Hashes,
        Self::Lineage,
        Self::UnknownLog,
        Self::Wait,
        Self::Time,
        Self::Division,
        Self::Shortfall,
        Self::Homes,
        Self::Stores,
        Self::PeerStores,
    ];

    fn word(self) -> &'static str {
        match self {
            Self::Environment => "environment",
            Self::Landmarks => "landmarks",
            Self::Hashes => "hashes",
            Self::Lineage => "lineage",
            Self::UnknownLog => "unknown",
            Self::Wait => "wait",
            Self::Time => "time",
            Self::Division => "division",
            Self::Shortfall => "shortfall",
            Self::Homes => "homes",
            Self::Stores => "stores",
            Self::PeerStores => "peer_stores",
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Superblock => write!(f, "superblock"),
            Self::SpareSuperblock => write!(f, "superblock-spare"),
            Self::SideRecords => write!(f, "commit-records"),
            Self::Repair { first, blocks } => write!(f, "repair-{first:016x}-{blocks}"),
            Self::LogFile(number) => write!(f, "log-{number:08}"),
            Self::Recovery(incarnation) => write!(f, "recovery-{incarnation:x}"),
            Self::Superseded(by) => write!(f, "superseded-{by:x}"),
            Self::Sealed(incarnation) => write!(f, "sealed-{incarnation:x}"),
            Self::Directory(id) => write!(f, "directory-{id:016x}"),
            Self::SetAside { id, number } => write!(f, "aside-{id:016x}-log-{number:08}"),
            Self::Statements { first, end } => write!(f, "statements-{first:08}-{end:08}"),
            Self::Note(kind, copy) => write!(f, "{}-{copy}", kind.word()),
            Self::Table(TableName { kind, first, end }) => {
                write!(f, "{}-{first:08}-{end:08}", kind.word())
            }
        }
    }
}

/// The error from parsing a file name that mendlog does not use.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not the name of one of mendlog's files")]
pub struct ForeignName;

impl FromStr for FileName {
    type Err = ForeignName;

    fn from_str(text: &str) -> Result<Self, ForeignName> {
        let parse = || match *text.split('-').collect::<Vec<_>>() {
            ["superblock"] => Some(Self::Superblock),
            ["superblock", "spare"] => Some(Self::SpareSuperblock),
            ["commit", "records"] => Some(Self::SideRecords),
            ["repair", first, blocks] => Some(Self::Repair {
                first: u64::from_str_radix(first, 16).ok()?,
                blocks: blocks.parse().ok()?,
            }),
            ["log", number] => Some(Self::LogFile(number.parse().ok()?)),
            ["recovery", incarnation] => {
                Some(Self::Recovery(u64::from_str_radix(incarnation, 16).ok()?))
            }
            ["superseded", by] => Some(Self::Superseded(u64::from_str_radix(by, 16).ok()?)),
            ["sealed", own] => Some(Self::Sealed(u64::from_str_radix(own, 16).ok()?)),
            ["directory", id] => Some(Self::Directory(u64::from_str_radix(id, 16).ok()?)),
            ["aside", id, "log", number] => Some(Self::SetAside {
                id: u64::from_str_radix(id, 16).ok()?,
                number: number.parse().ok()?,
            }),
            [word, copy @ ("0" | "1")] => {
                let kind = NoteKind::ALL.into_iter().find(|kind| kind.word() == word)?;
                Some(Self::Note(kind, copy.parse().ok()?))
            }
            ["statements", first, end] => Some(Self::Statements {
                first: first.parse().ok()?,
                end: end.parse().ok()?,
            }),
            [word, first, end] => {
                let kind = TableKind::ALL
                    .into_iter()
                    .find(|kind| kind.word() == word)?;
                Some(Self::Table(TableName {
                    kind,
                    first: first.parse().ok()?,
                    end: end.parse().ok()?,
                }))
            }
            _ => None,
        };
        parse()
            .filter(|name| name.to_string() == text)
            .ok_or(ForeignName)
    }
}
