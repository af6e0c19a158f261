//! The [`Disk`] implementation that simulated replicas use.
//!
//! A [`Medium`] holds the stored bytes. This module adds the faults of individual operations: lost,
//! misdirected and failed reads and writes, running out of space, and crashing partway through a
//! job.

use std::io;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, Disk, DurableWrite, FileName};
use parking_lot::{Mutex, MutexGuard};

use super::medium::{Medium, SECTOR_SIZE, Spot, is_superblock};
use super::outage::{Access, Outage};
use crate::{Fault, Rng};

/// A fault that is set up in advance, and affects one later disk operation.
#[derive(Clone, Copy, Debug)]
pub struct Lie {
    /// Which fault it is: a lost, misdirected, garbled or failed read, write or flush.
    pub fault: Fault,
    /// How many matching operations succeed before the fault fires.
    pub after: u32,
    /// The files whose operations it can affect.
    pub files: Files,
}

/// The class of files that a fault applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Files {
    /// All files. Silent faults affect the superblock only while all its copies are intact, so that
    /// they never turn the disk into an old one.
    Any,
    /// The log files.
    Log,
    /// The tables.
    Tables,
    /// The two superblock files.
    Superblock,
}

impl Files {
    pub(super) fn include(self, file: FileName) -> bool {
        match self {
            Self::Any => true,
            Self::Log => matches!(file, FileName::LogFile(_)),
            Self::Tables => matches!(file, FileName::Table(_)),
            Self::Superblock => is_superblock(file),
        }
    }
}

/// A misdirected write of fewer blocks than this cannot hit both copies of a superblock.
const LESS_THAN_COPIES_APART: usize = 200;

/// The state of a [`SimulatedDisk`], which tests may read and change.
pub struct Drive {
    /// The stored bytes.
    pub medium: Medium,
    /// The faults that are waiting for a matching operation.
    pub lies: Vec<Lie>,
    /// The outage in progress, if any.
    pub outage: Option<Outage>,
    /// The disk's size in bytes.
    pub capacity: u64,
    /// If set, how many more writes, flushes and removals succeed. After those, every operation
    /// fails and the world crashes the replica.
    pub fuse: Option<u32>,
    /// Whether `crash_after_ops` has run out.
    pub(crate) dead: bool,
    calls: u32,
    blocks: u32,
    pub(crate) rng: Rng,
}

/// A disk in memory that can be made to fail in every way that the store must tolerate.
pub struct SimulatedDisk(Mutex<Drive>);

impl SimulatedDisk {
    /// The default capacity, which no run can fill.
    pub const ROOMY: u64 = 2 << 40;

    /// Creates a healthy disk with these contents.
    pub fn new(medium: Medium, rng: Rng) -> Self {
        let (lies, capacity) = (Vec::new(), Self::ROOMY);
        Self(Mutex::new(Drive {
            medium,
            lies,
            outage: None,
            capacity,
            fuse: None,
            dead: false,
            calls: 0,
            blocks: 0,
            rng,
        }))
    }

    /// Locks the disk's state, to inspect it or to inject faults.
    pub fn drive(&self) -> MutexGuard<'_, Drive> {
        self.0.lock()
    }

    /// Performs a write as io_uring would. Its extents become durable one by one in any order, and
    /// the failure of one does not stop the others.
    pub fn write_separately(&self, write: &DurableWrite) -> io::Result<()> {
        let mut extents = write.extents.clone();
        let mut result = Ok(());
        while !extents.is_empty() {
            let next = self.drive().rng.below(extents.len());
            result = result.and(
                DurableWrite {
                    extents: vec![extents.swap_remove(next)],
                }
                .perform(self),
            );
        }
        result
    }

    /// Starts any operation: counts it, and fails it if the machine has crashed or an outage
    /// applies. `changes` says whether it modifies the disk.
    fn begin(
        &self,
        access: Option<Access>,
        blocks: usize,
        changes: bool,
    ) -> io::Result<MutexGuard<'_, Drive>> {
        let mut drive = self.drive();
        if let (true, Some(left)) = (changes, drive.fuse) {
            drive.fuse = left.checked_sub(1);
            drive.dead |= left == 0;
        }
        drive.calls += 1;
        drive.blocks += blocks as u32;
        if drive.dead {
            return Err(io::Error::other("the machine has stopped"));
        }
        let Drive { outage, rng, .. } = &mut *drive;
        if outage
            .as_mut()
            .zip(access)
            .is_some_and(|(outage, access)| outage.strikes(access, rng))
        {
            return Err(io::Error::other("input/output error"));
        }
        Ok(drive)
    }
}

impl Drive {
    /// Returns and resets the counts of operations and of blocks transferred, from which the world
    /// works out how long a job took.
    pub(crate) fn take_work(&mut self) -> (u32, u32) {
        (
            std::mem::take(&mut self.calls),
            std::mem::take(&mut self.blocks),
        )
    }

    /// Whether an armed fault of this kind fires on this operation. One that fires is removed.
    fn lies(&mut self, fault: Fault, file: FileName) -> bool {
        let is_honest = matches!(fault, Fault::FailedWrite | Fault::FailedFlush);
        let aims_here = |lie: &Lie| match lie.files {
            Files::Any => is_honest || !is_superblock(file) || self.medium.superblock_is_whole(),
            files => files.include(file),
        };
        let Some(nth) = self
            .lies
            .iter()
            .position(|lie| lie.fault == fault && aims_here(lie))
        else {
            return false;
        };
        if let Some(after) = self.lies[nth].after.checked_sub(1) {
            self.lies[nth].after = after;
            return false;
        }
        self.lies.remove(nth);
        self.medium.struck.push((fault, file));
        true
    }

    /// Chooses where a misdirected operation goes: to a nearby block, or to any written block
    /// outside the superblock.
    fn astray(&mut self, (file, index): Spot) -> Option<Spot> {
        if !is_superblock(file) && self.rng.one_in(2) {
            return Some((file, index ^ 1 << self.rng.below(3)));
        }
        let file = self.rng.pick(
            self.medium
                .list()
                .into_iter()
                .filter(|&file| !is_superblock(file)),
        )?;
        Some((file, self.rng.pick(self.medium.written(file))?))
    }

    /// Chooses where a misdirected write goes. Sometimes that is onto the superblock, but it always
    /// leaves one copy of each pair intact.
    fn write_astray(&mut self, spot: Spot, blocks: usize) -> Option<Spot> {
        let spares_a_twin = self.medium.superblock_is_whole()
            && self.lies.is_empty()
            && blocks < LESS_THAN_COPIES_APART;
        let file = self.rng.of(&[
            FileName::Superblock,
            FileName::Superblock,
            FileName::SpareSuperblock,
        ]);
        let index = self.rng.of(&[0, 1, 255, 256, 257]);
        // If a superblock write landed on its own second copy, both copies would be lost, and the
        // disk would become an old one.
        let is_own_twin = spot.0 == file && spot.1 % 256 == index % 256;
        if !spares_a_twin || is_own_twin || self.rng.one_in(2) {
            return self.astray(spot);
        }
        self.medium.struck.push((Fault::WriteOntoSuperblock, file));
        Some((file, index))
    }

    /// Corrupts the result of a read, without changing the stored data.
    fn garble(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let at = self.rng.below(bytes.len().max(1));
        match self.rng.below(4) {
            _ if bytes.is_empty() => {}
            0 => bytes[at] ^= 1 << self.rng.below(8),
            1 => bytes[at - at % SECTOR_SIZE..].fill(0),
            2 => bytes.truncate(at),
            _ => self.rng.fill(&mut bytes),
        }
        bytes.into()
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        if self.capacity == SimulatedDisk::ROOMY {
            return self.capacity;
        }
        self.capacity.saturating_sub(self.medium.used_bytes())
    }
}

impl Disk for SimulatedDisk {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        if blocks == 0 {
            return self
                .begin(Some(Access::Open(file)), 0, false)
                .map(|_| Bytes::new());
        }
        let mut drive = self.begin(Some(Access::Read(file)), blocks, false)?;
        if drive.lies(Fault::FailedRead, file) {
            return Err(io::Error::other("input/output error"));
        }
        if drive.lies(Fault::GarbledRead, file) {
            let bytes = drive.medium.read(file, first_block, blocks)?;
            return Ok(drive.garble(&bytes));
        }
        let astray = drive
            .lies(Fault::MisdirectedRead, file)
            .then(|| drive.astray((file, first_block)));
        let (file, first_block) = astray.flatten().unwrap_or((file, first_block));
        drive.medium.read(file, first_block, blocks)
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        let drive = &mut *self.begin(Some(Access::Open(file)), blocks.len(), true)?;
        if first_block == 0 && drive.capacity == Self::ROOMY {
            drive.medium.reuse(file);
        }
        let fails_at = drive
            .lies(Fault::FailedWrite, file)
            .then(|| drive.rng.below(blocks.len().max(1)));
        let misdirected = drive.lies(Fault::MisdirectedWrite, file);
        let astray = if misdirected {
            drive.write_astray((file, first_block), blocks.len())
        } else {
            None
        };
        let lands = !misdirected && !drive.lies(Fault::LostWrite, file);
        for (nth, bytes) in blocks.iter().enumerate() {
            let spot = (file, first_block + nth as u64);
            if fails_at == Some(nth) {
                return Err(io::Error::other("input/output error"));
            }
            if drive.medium.intended(spot).is_none() && drive.free_bytes() < BLOCK_SIZE as u64 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            drive.medium.write(spot, bytes, lands);
            if let Some((file, first)) = astray {
                drive.medium.edit((file, first + nth as u64), |victim| {
                    victim.copy_from_slice(bytes)
                });
            }
        }
        Ok(())
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        let drive = &mut *self.begin(Some(Access::Open(file)), 0, true)?;
        if drive.lies(Fault::FailedFlush, file) {
            drive.medium.abandon_writes(file, &mut drive.rng);
            return Err(io::Error::other("the flush failed"));
        }
        drive.medium.flush(file);
        Ok(())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.begin(Some(Access::Remove(file)), 0, true)?
            .medium
            .remove(file);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        Ok(self.begin(Some(Access::List), 0, false)?.medium.list())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.begin(None, 0, false)?.free_bytes())
    }
}
