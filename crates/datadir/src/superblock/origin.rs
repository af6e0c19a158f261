//! Works out which ledger a log belongs to, when its disk has no superblock to say so.
//!
//! Every block names its ledger ID. A block does not name its incarnation, since `mendlog recover`
//! starts a new incarnation without rewriting any blocks. Instead, two things show that a log has
//! been through a recovery: the name of the file that the recovery left, or that the replica wrote
//! when it joined later, and blocks whose views are later than the recovery.

use std::io;

use bytes::Bytes;
use mendlog_base::View;
use mendlog_state::{Checkpoint, Manifest};
use mendlog_store::{
    BLOCK_SIZE, Block, Disk, FileName, Geometry, LedgerId, LogBlock, Store, TableKind,
};

use crate::Founding;

/// How many log files are sampled to learn which ledger a disk's log belongs to. Several blocks of
/// each are read, since a single block could be from a misdirected write.
const SAMPLED_FILES: usize = 8;
/// How many blocks at the start of each sampled log file are read.
const SAMPLED_BLOCKS: u64 = 8;

/// How many log blocks one read covers (1 MiB).
const STRIDE: usize = 256;

/// How many log files, counting back from the newest and skipping those with no intact block, are
/// read to find the log's highest view. One is not enough, since the last file may hold only
/// leftover blocks from an earlier view.
const NEWEST_FILES: usize = 2;

/// What the files on a disk without a superblock show about which ledger and incarnation the disk
/// belongs to.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct LogOrigin {
    /// The ledger of each block that was sampled.
    ledgers: Vec<LedgerId>,
    marked_generation: u64,
    /// The incarnation in the name of each file that a recovery or a restore has left.
    marks: Vec<u64>,
    newest_view: View,
}

impl LogOrigin {
    /// Samples the start of the log, and reads its newest files. If no block is intact and some
    /// reads failed, one of the read errors is returned as well.
    pub fn read(disk: &dyn Disk, geometry: Geometry) -> io::Result<(Self, Option<String>)> {
        let (ledgers, failure) = ledgers_in_log(disk)?;
        let mut origin = Self {
            ledgers,
            ..Self::default()
        };
        let mut files_read = 0;
        for file in disk.list()?.into_iter().rev() {
            match file {
                FileName::Recovery(incarnation) => {
                    let generation = Founding {
                        ledger: LedgerId::NONE,
                        incarnation,
                    }
                    .generation();
                    origin.marks.push(incarnation);
                    origin.marked_generation = origin.marked_generation.max(generation);
                }
                FileName::LogFile(_) if files_read < NEWEST_FILES => {
                    files_read +=
                        usize::from(origin.read_file(disk, file, geometry.log_file_blocks)?);
                }
                _ => {}
            }
        }
        let failure = failure.filter(|_| origin.ledgers.is_empty());
        Ok((origin, failure))
    }

    /// Reads one log file, and returns whether it has any intact block. Unreadable blocks are
    /// skipped. Skipping errs on the safe side: it can only make the log's highest view seem lower,
    /// and a disk whose log seems older than a recovery is not allowed to join the recovered
    /// cluster.
    fn read_file(&mut self, disk: &dyn Disk, file: FileName, file_blocks: u32) -> io::Result<bool> {
        disk.check_access(file)?;
        let sampled = self.ledgers.len();
        for first in (0..u64::from(file_blocks)).step_by(STRIDE) {
            let reads: Vec<Bytes> = match disk.read(file, first, STRIDE) {
                Ok(bytes) => bytes
                    .chunks(BLOCK_SIZE)
                    .map(|block| bytes.slice_ref(block))
                    .collect(),
                // Read the blocks one at a time, so that one bad sector does not hide its
                // neighbours.
                Err(_) => (first..)
                    .take(STRIDE)
                    .filter_map(|index| disk.read(file, index, 1).ok())
                    .take_while(|bytes| !bytes.is_empty())
                    .collect(),
            };
            let blocks = reads
                .into_iter()
                .filter_map(|bytes| Block::verify(bytes).ok());
            if let Some(newest) = blocks
                .filter_map(LogBlock::parse)
                .max_by_key(|block| block.stamp().view)
            {
                self.ledgers.push(newest.block().ledger());
                self.newest_view = self.newest_view.max(newest.stamp().view);
            }
        }
        Ok(self.ledgers.len() > sampled)
    }

    /// The ledger that most of the sample belongs to, or [`LedgerId::NONE`] if there is no log.
    pub fn ledger(&self) -> LedgerId {
        let count =
            |ledger: &LedgerId| self.ledgers.iter().filter(|other| *other == ledger).count();
        self.ledgers
            .iter()
            .copied()
            .max_by_key(count)
            .unwrap_or(LedgerId::NONE)
    }

    /// The ledger of each block that was sampled.
    pub fn into_ledgers(self) -> Vec<LedgerId> {
        self.ledgers
    }

    /// The highest view among the blocks at the end of the log.
    pub fn newest_view(&self) -> View {
        self.newest_view
    }

    /// The generation (recovery count) of the latest recovery that left a backup file on the disk,
    /// or 0 if none did.
    pub fn marked_generation(&self) -> u64 {
        self.marked_generation
    }

    /// Whether the latest recovery or restore that left a file on the disk was of a rehearsal.
    pub fn is_marked_rehearsal(&self) -> bool {
        let founding = |&incarnation: &u64| Founding {
            ledger: LedgerId::NONE,
            incarnation,
        };
        let latest = self.marks.iter().max().map(founding);
        latest.is_some_and(Founding::is_rehearsal)
    }

    /// Whether this disk must not join `founding`, because joining could overwrite entries that do
    /// not belong to it. That is so if the log is of another ledger, or if the disk was left out of
    /// the recovery that created the founding's incarnation, or has been through another one.
    pub fn excludes(&self, founding: Founding) -> bool {
        let logged_generation = Founding::generation_of(self.newest_view);
        let was_left_out = self.marked_generation.max(logged_generation) < founding.generation();
        // Two recoveries from different disks can have the same generation, and so the same views.
        let is_rival = |&incarnation: &u64| {
            Founding {
                incarnation,
                ..founding
            }
            .generation()
                == founding.generation()
        };
        let is_of_rival =
            self.marks.iter().any(is_rival) && !self.marks.contains(&founding.incarnation);
        let is_of_other = was_left_out || is_of_rival || logged_generation > founding.generation();
        !self.ledgers.is_empty() && (!self.ledgers.contains(&founding.ledger) || is_of_other)
    }
}

/// Makes sure that a member of a recovered or restored cluster has a file whose name shows it. A
/// disk that later loses its superblock could otherwise not be told from one that was left out.
pub fn record_incarnation(disk: &dyn Disk, founding: Founding) -> io::Result<()> {
    if founding.generation() == 0 {
        return Ok(());
    }
    let file = FileName::Recovery(founding.incarnation);
    if !disk.list()?.contains(&file) {
        match disk.write(file, 0, &[vec![0; BLOCK_SIZE].into()]) {
            // A full disk must not keep a replica from starting. The next start tries again.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(()),
            written => written?,
        }
    }
    disk.flush(file)
}

/// The ledger ID of each block in a sample of a disk's log. The IDs are used to keep a disk that
/// has lost its superblock from joining another cluster, which would overwrite its log.
///
/// If no block is intact and some reads failed, one of the read errors is returned as well.
pub fn ledgers_in_log(disk: &dyn Disk) -> io::Result<(Vec<LedgerId>, Option<String>)> {
    let mut ledgers = Vec::new();
    let mut failure = None;
    let files = disk
        .list()?
        .into_iter()
        .filter(|file| matches!(file, FileName::LogFile(_)));
    for file in files.take(SAMPLED_FILES) {
        for index in 0..SAMPLED_BLOCKS {
            match disk.read(file, index, 1) {
                Ok(bytes) => {
                    let block = Block::verify_block_or_mark(bytes);
                    ledgers.extend(block.map(|block| block.ledger()));
                }
                Err(error) => {
                    disk.check_access(file)?;
                    failure = Some(format!("cannot read {file}: {error}"));
                }
            }
        }
    }
    let failure = failure.filter(|_| ledgers.is_empty());
    Ok((ledgers, failure))
}

/// The checkpoints whose manifests are intact, newest first.
pub fn checkpoints_on_disk(store: &Store, files: &[FileName]) -> impl Iterator<Item = Checkpoint> {
    files.iter().rev().filter_map(|file| match *file {
        FileName::Table(name) if name.kind == TableKind::Manifest => Manifest::find(store, name),
        _ => None,
    })
}
