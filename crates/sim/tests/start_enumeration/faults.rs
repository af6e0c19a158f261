//! The faults, and the disk that a history leaves when some of them strike.

use std::io;

use bytes::Bytes;
use mendlog_sim::SECTOR_SIZE;
use mendlog_store::{BLOCK_SIZE, Disk, FileName};

use crate::history::{FILE_BLOCKS, History, LOG, PLACES, Place, STAMP, location, name, place};

/// How many of the last steps may have faulty writes. That covers a batch and the superblocks on
/// both sides of it, or both pairs of a critical version and the step before.
const FAULTY_STEPS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// This write reports success, and something else happens.
    Write(usize, Fate),
    /// A block is damaged after it was written.
    Rot(Place, Rot),
    /// The log is zeroed from this block on.
    ErasedFrom(Place),
    /// The crash is a power cut, during the next step.
    PowerCut(Cut),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Lost,
    /// Only the first sector is written.
    TornAfterFirstSector,
    /// All is written but the first sector.
    TornWithoutFirstSector,
    /// All is written but so many blocks at the end.
    TornBefore(usize),
    LandsOn(Place),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rot {
    HeaderBit = 1,
    PayloadBit = 2,
    PaddingBit = 4,
    ZeroedFirstSector = 8,
    Zeroed = 16,
    Garbled = 32,
    Unreadable = 64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    AllGarbled,
    AllUnreadable,
    FirstBlockGarbled,
    FirstSectorsWritten,
    FirstBlockWritten,
    LastBlockWritten,
}

impl Fault {
    /// Every fault that is tried for a crash after this step.
    pub fn all(history: &History, crash: usize) -> Vec<Self> {
        use Rot::*;
        let end = history.written_end(crash);
        // The last four blocks of the log, its end marks, and two blocks of the zeros beyond.
        let log = (end.saturating_sub(6).max(LOG)..=end).chain([end + 3]);
        let log: Vec<_> = log.filter(|&it| it < file_end(end)).collect();

        let mut faults = Vec::new();
        for (nth, write) in history.writes.iter().enumerate() {
            if write.step > crash || write.step + FAULTY_STEPS <= crash {
                continue;
            }
            let home = history.content(write.contents[0]).home;
            let mut fates = vec![Fate::Lost, Fate::TornAfterFirstSector];
            fates.extend((home >= LOG).then_some(Fate::TornWithoutFirstSector));
            fates.extend((1..write.contents.len().min(3)).map(Fate::TornBefore));
            let targets = (0..LOG).chain(log.iter().copied());
            fates.extend(targets.filter(|&it| it != home).map(Fate::LandsOn));
            faults.extend(fates.into_iter().map(|fate| Self::Write(nth, fate)));
        }
        // A slot has eight copies, so one kind of damage to a single sector stands for all.
        for slot in 0..=STAMP {
            faults.extend([HeaderBit, Zeroed, Garbled, Unreadable].map(|it| Self::Rot(slot, it)));
        }
        for block in log {
            let mut kinds = vec![PaddingBit, Garbled, Unreadable];
            if block < end {
                kinds.extend([HeaderBit, PayloadBit, ZeroedFirstSector, Zeroed]);
            }
            faults.extend((block + 1 < end).then_some(Self::ErasedFrom(block)));
            faults.extend(kinds.into_iter().map(|it| Self::Rot(block, it)));
        }
        if crash + 1 < history.steps {
            use Cut::*;
            let cuts = [
                AllGarbled,
                AllUnreadable,
                FirstBlockGarbled,
                FirstSectorsWritten,
                FirstBlockWritten,
                LastBlockWritten,
            ];
            faults.extend(cuts.map(Self::PowerCut));
        }
        faults
    }

    /// Whether the two faults cannot both happen, or one would hide the other.
    pub fn excludes(self, other: Self) -> bool {
        match (self, other) {
            (Self::Write(a, _), Self::Write(b, _)) | (Self::Rot(a, _), Self::Rot(b, _)) => a == b,
            (Self::PowerCut(_), Self::PowerCut(_)) => true,
            (Self::ErasedFrom(_), Self::ErasedFrom(_)) => true,
            _ => false,
        }
    }

    pub fn describe(self, history: &History) -> String {
        match self {
            Self::Write(nth, fate) => {
                let write = &history.writes[nth];
                let home = name(history.content(write.contents[0]).home);
                let (step, blocks) = (write.step, write.contents.len());
                let fate = match fate {
                    Fate::LandsOn(target) => format!("lands on {}", name(target)),
                    other => format!("{other:?}"),
                };
                format!("step {step}'s write of {blocks} to {home}: {fate}")
            }
            Self::Rot(place, rot) => format!("{}: {rot:?}", name(place)),
            Self::ErasedFrom(place) => format!("zeros from {} on", name(place)),
            Self::PowerCut(cut) => format!("a power cut in the next step: {cut:?}"),
        }
    }
}

/// The end of the last log file, if the log ends here. The file is filled with zeros, as by the
/// server.
fn file_end(end: Place) -> Place {
    LOG + (end - LOG).next_multiple_of(FILE_BLOCKS)
}

/// What one block of the disk holds, as indexes into [`History::contents`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Cell {
    pub first_sector: u8,
    pub rest: u8,
    /// The sum of its [`Rot`]s.
    rot: u8,
}

impl Cell {
    fn whole(content: u8) -> Self {
        Self {
            first_sector: content,
            rest: content,
            rot: 0,
        }
    }

    pub fn has(self, rot: Rot) -> bool {
        self.rot & rot as u8 != 0
    }

    /// The block's bytes, or `None` if it is unreadable.
    fn bytes(self, history: &History) -> Option<Bytes> {
        let rest = &history.content(self.rest).bytes;
        if self == Self::whole(self.rest) {
            return Some(rest.clone());
        }
        let mut bytes = rest.to_vec();
        bytes[..SECTOR_SIZE]
            .copy_from_slice(&history.content(self.first_sector).bytes[..SECTOR_SIZE]);
        bytes[20] ^= u8::from(self.has(Rot::HeaderBit));
        bytes[120] ^= u8::from(self.has(Rot::PayloadBit));
        bytes[BLOCK_SIZE - 1] ^= u8::from(self.has(Rot::PaddingBit));
        if self.has(Rot::ZeroedFirstSector) {
            bytes[..SECTOR_SIZE].fill(0);
        }
        if self.has(Rot::Garbled) {
            bytes.fill(0xa5);
        }
        (!self.has(Rot::Unreadable)).then(|| bytes.into())
    }

    fn damage(&mut self, rot: Rot) {
        match rot {
            Rot::Zeroed => *self = Self::default(),
            Rot::Garbled | Rot::Unreadable => {
                *self = Self {
                    rot: rot as u8,
                    ..Self::default()
                }
            }
            _ => self.rot |= rot as u8,
        }
    }
}

/// A whole disk, in a form that is cheap to compare.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Image {
    pub cells: [Cell; PLACES],
    /// The end of the last log file that exists.
    end: Place,
}

impl Image {
    /// Replays the history, with these faults, up to a crash after a step.
    pub fn after(history: &History, crash: usize, faults: &[Fault]) -> Self {
        let mut cells = [Cell::default(); PLACES];
        let mut end = LOG;
        let writes = history.writes.iter().enumerate();
        for (nth, write) in writes.take_while(|(_, it)| it.step <= crash) {
            let fate = faults.iter().find_map(|it| match *it {
                Fault::Write(which, fate) if which == nth => Some(fate),
                _ => None,
            });
            for (offset, &content) in write.contents.iter().enumerate() {
                let home = history.content(content).home;
                end = end.max(home + 1);
                match fate {
                    Some(Fate::Lost) => {}
                    Some(Fate::TornAfterFirstSector) if offset > 0 => {}
                    Some(Fate::TornAfterFirstSector) => cells[home].first_sector = content,
                    Some(Fate::TornWithoutFirstSector) if offset == 0 => cells[home].rest = content,
                    Some(Fate::TornBefore(last)) if offset + last >= write.contents.len() => {}
                    Some(Fate::LandsOn(target)) => {
                        let (file, block) = location(target);
                        if let Some(target) = place(file, block + offset as u64) {
                            cells[target] = Cell::whole(content);
                        }
                    }
                    _ => cells[home] = Cell::whole(content),
                }
            }
        }
        for fault in faults {
            match *fault {
                Fault::Write(..) => {}
                Fault::Rot(place, rot) => cells[place].damage(rot),
                Fault::ErasedFrom(place) => cells[place..].fill(Cell::default()),
                Fault::PowerCut(cut) => {
                    let writes = history.writes.iter().filter(|it| it.step == crash + 1);
                    let contents: Vec<_> = writes.flat_map(|it| it.contents.clone()).collect();
                    for (nth, &content) in contents.iter().enumerate() {
                        let home = history.content(content).home;
                        let (cell, is_last) = (&mut cells[home], nth + 1 == contents.len());
                        end = end.max(home + 1);
                        match cut {
                            Cut::AllGarbled => cell.damage(Rot::Garbled),
                            Cut::AllUnreadable => cell.damage(Rot::Unreadable),
                            Cut::FirstBlockGarbled if nth == 0 => cell.damage(Rot::Garbled),
                            Cut::FirstSectorsWritten => cell.first_sector = content,
                            Cut::FirstBlockWritten if nth == 0 => *cell = Cell::whole(content),
                            Cut::LastBlockWritten if is_last => *cell = Cell::whole(content),
                            _ => {}
                        }
                    }
                }
            }
        }
        let end = file_end(end);
        Self { cells, end }
    }

    pub fn to_disk(&self, history: &History) -> Blocks {
        let blocks = self.cells[..self.end].iter().map(|it| it.bytes(history));
        Blocks(blocks.collect())
    }
}

/// A disk that never changes: the bytes at each [`Place`], or `None` where they are unreadable.
pub struct Blocks(pub Vec<Option<Bytes>>);

impl Disk for Blocks {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        let mut found = (first_block..)
            .take(blocks)
            .map_while(|block| self.0.get(place(file, block)?).cloned())
            .collect::<Option<Vec<_>>>()
            .ok_or_else(|| io::Error::other("unreadable sector"))?;
        Ok(match found.len() {
            1 => found.remove(0),
            _ => found.concat().into(),
        })
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let found = self.read(file, first_block, blocks.len());
        assert!(
            matches!(file, FileName::Repair { .. }) || found.is_ok_and(|it| it == blocks.concat()),
            "startup changes bytes only to finish a repair"
        );
        Ok(())
    }

    fn flush(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        assert!(
            matches!(file, FileName::Repair { .. }),
            "startup removes only repair files"
        );
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        let log = (LOG..self.0.len())
            .step_by(FILE_BLOCKS)
            .map(|it| location(it).0);
        let superblocks = [FileName::Superblock, FileName::SpareSuperblock];
        Ok(superblocks.into_iter().chain(log).collect())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}
