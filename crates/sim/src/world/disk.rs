//! The disk that a replica is given: a [`Medium`] behind a controller that lies, fills up and dies.

use std::io;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, Disk, DurableWrite, FileName};
use parking_lot::{Mutex, MutexGuard};

use super::medium::{Medium, SECTOR_SIZE, Spot, is_superblock};
use super::outage::{Access, Outage};
use crate::{Fault, Rng};

/// A fault that waits for a call to the disk, and strikes once.
#[derive(Clone, Copy, Debug)]
pub struct Lie {
    /// One of the lost, misdirected and failed reads, writes and flushes.
    pub fault: Fault,
    /// How many calls that it could have struck to let pass first.
    pub after: u32,
    pub files: Files,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Files {
    /// The superblock too, but only while all its copies are whole, so that the disk is never made
    /// old.
    Any,
    Log,
    Tables,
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

/// A misdirected write of fewer blocks than this cannot reach both twins of a superblock.
const LESS_THAN_COPIES_APART: usize = 200;

pub struct Drive {
    pub medium: Medium,
    pub lies: Vec<Lie>,
    pub outage: Option<Outage>,
    /// In bytes.
    pub capacity: u64,
    /// How many more writes, flushes and removals it lives to see. After those, every call fails.
    pub fuse: Option<u32>,
    pub(crate) dead: bool,
    calls: u32,
    blocks: u32,
    pub(crate) rng: Rng,
}

pub struct SimulatedDisk(Mutex<Drive>);

impl SimulatedDisk {
    pub const ROOMY: u64 = 2 << 40;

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

    pub fn drive(&self) -> MutexGuard<'_, Drive> {
        self.0.lock()
    }

    /// Makes a write as an io_uring does. Its extents become durable one by one in any order, and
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
    /// The calls made and the blocks moved since it was last asked.
    pub(crate) fn take_work(&mut self) -> (u32, u32) {
        (
            std::mem::take(&mut self.calls),
            std::mem::take(&mut self.blocks),
        )
    }

    /// Whether a lie of this kind strikes this call.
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

    /// Where a misdirected call goes: next frontend, or anywhere but the superblock.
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

    /// Where a misdirected write goes. Now and then that is onto the superblock, of which it leaves
    /// one twin of each pair.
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
        // A superblock that lands on its own twin is lost in both places, which would make the disk
        // old.
        let is_own_twin = spot.0 == file && spot.1 % 256 == index % 256;
        if !spares_a_twin || is_own_twin || self.rng.one_in(2) {
            return self.astray(spot);
        }
        self.medium.struck.push((Fault::WriteOntoSuperblock, file));
        Some((file, index))
    }

    /// Spoils what a read gives, and leaves the disk as it is.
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
