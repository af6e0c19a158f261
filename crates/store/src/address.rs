//! The names of files and blocks. They are the same on every replica.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum TableKind {
    /// The hashes of a stretch of the log's blocks, and its entries' outcomes.
    SegmentIndex = 1,
    /// A sorted part of the index.
    Run = 2,
    /// The accounts' figures, the holds and the clients.
    Snapshot = 3,
    /// The list of the tables that make up a checkpoint.
    Manifest = 4,
    /// The terms of a series of accounts, which never change.
    AccountTable = 5,
    /// The list of an epoch's segments.
    Epoch = 6,
}

impl TableKind {
    pub(crate) const ALL: [Self; 6] = [
        Self::SegmentIndex,
        Self::Run,
        Self::Snapshot,
        Self::Manifest,
        Self::AccountTable,
        Self::Epoch,
    ];

    fn word(self) -> &'static str {
        match self {
            Self::SegmentIndex => "chapter",
            Self::Run => "run",
            Self::Snapshot => "snapshot",
            Self::Manifest => "manifest",
            Self::AccountTable => "roster",
            Self::Epoch => "epoch",
        }
    }
}

/// A table is a function of the log, so its kind and the segments `first..end` that it covers name
/// it. An account table counts account tables instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TableName {
    pub kind: TableKind,
    pub first: u32,
    pub end: u32,
}

/// Where a block belongs. Blocks are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Address {
    Log(u64),
    Table(TableName, u64),
}

impl Address {
    pub fn index(self) -> u64 {
        let (Self::Log(index) | Self::Table(_, index)) = self;
        index
    }

    /// Another block of the same log or table.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    /// The superblock, written after every append.
    Superblock,
    /// The superblock again, written when anything but the head changes.
    SpareSuperblock,
    /// Log blocks that are being written over damaged ones: part of the first one's hash, and how
    /// many there are.
    Repair {
        first: u64,
        blocks: u16,
    },
    LogFile(u64),
    Table(TableName),
    /// What a recovery replaced and dropped, named by the incarnation that it began. It is never
    /// removed.
    Recovery(u64),
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Superblock => write!(f, "record"),
            Self::SpareSuperblock => write!(f, "record-spare"),
            Self::Repair { first, blocks } => write!(f, "repair-{first:016x}-{blocks}"),
            Self::LogFile(number) => write!(f, "log-{number:08}"),
            Self::Recovery(incarnation) => write!(f, "recovery-{incarnation:x}"),
            Self::Table(TableName { kind, first, end }) => {
                write!(f, "{}-{first:08}-{end:08}", kind.word())
            }
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not the name of one of mendlog's files")]
pub struct ForeignName;

impl FromStr for FileName {
    type Err = ForeignName;

    fn from_str(text: &str) -> Result<Self, ForeignName> {
        let parse = || match *text.split('-').collect::<Vec<_>>() {
            ["record"] => Some(Self::Superblock),
            ["record", "spare"] => Some(Self::SpareSuperblock),
            ["repair", first, blocks] => Some(Self::Repair {
                first: u64::from_str_radix(first, 16).ok()?,
                blocks: blocks.parse().ok()?,
            }),
            ["log", number] => Some(Self::LogFile(number.parse().ok()?)),
            ["recovery", incarnation] => {
                Some(Self::Recovery(u64::from_str_radix(incarnation, 16).ok()?))
            }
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
