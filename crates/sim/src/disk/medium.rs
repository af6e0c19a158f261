//! The bytes stored on a simulated disk, and what a power cut does to them.
//!
//! Every block is kept twice: the *intended* bytes, which a perfect disk would hold, and the
//! *actual* bytes. The difference is the damage, so the simulator always knows which copies are
//! intact, and can restore them. A block's earlier versions are also kept until it is flushed,
//! because a power cut may leave any of them. As in the server, a new table may be written over the
//! file of a removed one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use mendlog_store::{BLOCK_SIZE, FileName, TableKind};

use crate::{Fault, Rng};

/// The size of a sector, in bytes. A torn write leaves each sector of a block with one whole
/// version, but different sectors may have different versions.
pub const SECTOR_SIZE: usize = 512;
const BLOCK: u64 = BLOCK_SIZE as u64;
static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// Where a block is stored: a file, and the block's index in it.
pub type BlockLocation = (FileName, u64);

/// One block of a file.
#[derive(Clone)]
struct Slot {
    intended: Bytes,
    actual: Bytes,
    unreadable: bool,
    /// Whether a power cut destroyed the block during a write, and the block has not been written
    /// since.
    destroyed: bool,
}

impl Default for Slot {
    fn default() -> Self {
        Self {
            intended: Bytes::from_static(&ZEROS),
            actual: Bytes::from_static(&ZEROS),
            unreadable: false,
            destroyed: false,
        }
    }
}

impl Slot {
    /// Makes a torn block, by taking each sector from a random one of `versions`.
    fn torn(versions: &[Self], rng: &mut Rng) -> Self {
        let mut intended = Vec::new();
        let mut actual = Vec::new();
        for start in (0..BLOCK_SIZE).step_by(SECTOR_SIZE) {
            let version = &versions[rng.below(versions.len())];
            intended.extend_from_slice(&version.intended[start..start + SECTOR_SIZE]);
            actual.extend_from_slice(&version.actual[start..start + SECTOR_SIZE]);
        }
        Self {
            intended: intended.into(),
            actual: actual.into(),
            ..versions[0].clone()
        }
    }

    /// Makes the block unreadable, or fills it with random bytes.
    fn into_destroyed(mut self, rng: &mut Rng) -> Self {
        self.destroyed = true;
        if rng.one_in(2) {
            self.unreadable = true;
        } else {
            let mut garbage = vec![0; BLOCK_SIZE];
            rng.fill(&mut garbage);
            self.actual = garbage.into();
        }
        self
    }
}

#[derive(Clone, Default)]
struct File {
    slots: BTreeMap<u64, Slot>,
    /// The earlier versions of each unflushed block, starting with the durable one.
    earlier: BTreeMap<u64, Vec<Slot>>,
    /// The durable version of each block whose write a failed flush has left in the cache alone.
    stranded: BTreeMap<u64, Slot>,
    /// The indexes of the blocks that have been written since the last attempt to flush this file,
    /// whether or not that attempt succeeded.
    in_flight: BTreeSet<u64>,
    /// The file's length in bytes.
    length: u64,
    durable_length: u64,
    name_is_durable: bool,
    /// Whether a fault has removed the file from the directory. Its contents are kept so that the
    /// file can be restored.
    missing: bool,
    /// If the file was recycled, the name of the removed table that it used to hold.
    was: Option<FileName>,
}

impl File {
    /// Prepares the file to be reused for a new table. The old table's bytes stay on the disk, but
    /// the bytes that the file is supposed to hold become zeros, since the new table has written
    /// nothing yet.
    fn into_leftovers(mut self) -> Self {
        self.slots
            .values_mut()
            .for_each(|slot| slot.intended = Bytes::from_static(&ZEROS));
        Self {
            slots: self.slots,
            length: self.length,
            durable_length: self.length,
            ..Self::default()
        }
    }
}

/// The files of one data directory, with both their intended and their actual contents.
#[derive(Clone, Default)]
pub struct Medium {
    files: BTreeMap<FileName, File>,
    /// Files that have been removed since the directory was last flushed. A power cut may bring
    /// them back.
    removed: BTreeMap<FileName, File>,
    /// The last removed table of each kind, kept so that its file can be reused. These files do not
    /// count toward the disk's capacity, because the server deletes them when space is short.
    recyclable: BTreeMap<TableKind, (FileName, File)>,
    /// The overflow area. It is allocated in advance, so it takes none of the disk's free space.
    pub overflow: BTreeMap<u64, Bytes>,
    /// The places in the overflow area whose reads fail. If they go beyond it, it cannot be opened.
    pub unreadable_overflow: std::ops::Range<u64>,
    /// Whether a power cut may destroy the blocks that are being written. Otherwise it only keeps,
    /// drops or tears them.
    pub destroys_writes: bool,
    /// Whether the writes that a failed flush covered still read back until the next power cut, as
    /// they do from Linux's page cache. No later flush saves them.
    pub caches_failed_writes: bool,
    /// Whether a fault has ever damaged this disk, even if the damage has since been repaired.
    /// Losing or tearing unflushed writes in a power cut does not count.
    pub(crate) tampered: bool,
    /// Log blocks that have become durable since the simulator last passed them to the checkers.
    pub(crate) settled: Vec<Bytes>,
    /// Faults that have taken effect since the simulator last added them to the trace.
    pub(crate) struck: Vec<(Fault, FileName)>,
    /// The superblock that was last flushed, if the simulator has not passed it to the checkers
    /// yet.
    pub(crate) flushed_superblock: Option<Bytes>,
    /// The same, for the side records.
    pub(crate) flushed_side_records: Vec<Bytes>,
    /// The files that the replica has removed since the simulator last passed them to the pruning
    /// checker.
    pub(crate) unchecked_removals: Vec<FileName>,
}

/// The operations behind [`Disk`](mendlog_store::Disk).
impl Medium {
    /// Reads the actual bytes of some blocks. The result is short if the file ends first.
    pub fn read(&self, name: FileName, first: u64, blocks: usize) -> io::Result<Bytes> {
        let Some(file) = self.files.get(&name) else {
            return Ok(Bytes::new());
        };
        let length = file
            .length
            .saturating_sub(first.saturating_mul(BLOCK))
            .min(blocks as u64 * BLOCK);
        let block = |index| match file.slots.get(&index) {
            Some(slot) if slot.unreadable => Err(io::Error::other("unreadable sector")),
            slot => Ok(slot.map(|slot| &slot.actual)),
        };
        let mut bytes = match length.div_ceil(BLOCK) {
            0 => Bytes::new(),
            1 => block(first)?.cloned().unwrap_or(Bytes::from_static(&ZEROS)),
            count => {
                let mut bytes = Vec::with_capacity((count * BLOCK) as usize);
                for index in first..first + count {
                    bytes.extend_from_slice(block(index)?.map_or(&ZEROS[..], |block| block));
                }
                bytes.into()
            }
        };
        bytes.truncate(length as usize);
        Ok(bytes)
    }

    /// Writes a block. If `lands` is false, the write is lost: the simulator records what the block
    /// should now hold, but the stored bytes do not change.
    pub(crate) fn write(&mut self, (name, index): BlockLocation, bytes: &Bytes, lands: bool) {
        assert_eq!(bytes.len(), BLOCK_SIZE, "disks are written in whole blocks");
        let file = self.files.entry(name).or_default();
        let slot = file.slots.entry(index).or_default();
        let earlier = file.earlier.entry(index).or_default();
        earlier.extend(file.stranded.remove(&index));
        earlier.push(slot.clone());
        file.in_flight.insert(index);
        slot.intended = bytes.clone();
        if lands {
            slot.actual = bytes.clone();
            slot.unreadable = false;
            slot.destroyed = false;
        }
        file.length = file.length.max((index + 1) * BLOCK);
        file.missing = false;
        self.tampered |= !lands;
    }

    pub(crate) fn flush(&mut self, name: FileName) {
        let Some(file) = self.files.get_mut(&name) else {
            return;
        };
        let written = std::mem::take(&mut file.earlier);
        let in_flight = std::mem::take(&mut file.in_flight);
        if matches!(name, FileName::LogFile(_)) {
            self.settled.extend(
                written
                    .keys()
                    .map(|index| file.slots[index].intended.clone()),
            );
        }
        // Tell the checkers which superblock this flush made durable. Consider only the slots
        // written since the last flush, because a slot from an earlier, failed flush may have
        // reverted to an older superblock.
        if let (FileName::Superblock, Some(index)) = (name, in_flight.first()) {
            self.flushed_superblock = Some(file.slots[index].intended.clone());
        }
        if name == FileName::SideRecords {
            // A killed process may have left an earlier record unflushed, in the other pair of slots.
            let records = in_flight.iter().map(|it| file.slots[it].intended.clone());
            self.flushed_side_records = records.collect();
        }
        file.durable_length = file.length;
        if !std::mem::replace(&mut file.name_is_durable, true) {
            self.removed.clear();
        }
    }

    pub(crate) fn remove(&mut self, name: FileName) {
        let Some(file) = self.files.remove(&name) else {
            return;
        };
        self.unchecked_removals.push(name);
        if let FileName::Table(table) = name {
            self.recyclable.insert(table.kind, (name, file.clone()));
        }
        if file.name_is_durable {
            self.removed.insert(name, file);
        }
    }

    /// If `name` is a table with no file yet, gives it the file of the last removed table of the
    /// same kind, if there is one. That file still holds the removed table's bytes.
    pub(crate) fn reuse(&mut self, name: FileName) {
        if let FileName::Table(table) = name
            && !self.files.contains_key(&name)
            && let Some((was, file)) = self.recyclable.remove(&table.kind)
        {
            self.files.insert(
                name,
                File {
                    was: Some(was),
                    ..file.into_leftovers()
                },
            );
            self.struck.push((Fault::ReusedFile, name));
        }
    }

    /// Lists the files in the directory.
    pub fn list(&self) -> Vec<FileName> {
        self.files
            .iter()
            .filter(|(_, file)| !file.missing)
            .map(|(&name, _)| name)
            .collect()
    }

    /// A copy of this directory that has only the superblock's files.
    pub(crate) fn superblock_files(&self) -> Self {
        let files = self.files.iter().filter(|it| is_superblock(*it.0));
        Self {
            files: files.map(|(&name, file)| (name, file.clone())).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.files
            .values()
            .map(|file| file.slots.len() as u64 * BLOCK)
            .sum()
    }
}

/// What happens to writes that were never flushed.
impl Medium {
    /// Applies a power cut to all unflushed writes, file creations and removals.
    pub(crate) fn lose_power(&mut self, rng: &mut Rng) {
        let unnamed = self
            .files
            .iter()
            .filter(|(_, file)| !file.name_is_durable)
            .map(|(&name, _)| name);
        for name in unnamed.filter(|_| rng.one_in(2)).collect::<Vec<_>>() {
            let file = self.files.remove(&name).expect("it was just listed");
            // The power cut has undone this file's creation. If the file was recycled from a
            // removed table, and that removal is undone too, the old table's name comes back with
            // the new table's bytes.
            if let Some(old) = file.was.and_then(|was| self.removed.get_mut(&was)) {
                *old = File {
                    name_is_durable: true,
                    ..file.into_leftovers()
                };
            }
            self.struck.push((Fault::UndoneDirectoryChange, name));
        }
        for (name, file) in std::mem::take(&mut self.removed) {
            if !self.files.contains_key(&name) && rng.one_in(2) {
                self.files.insert(name, file);
                self.struck.push((Fault::UndoneDirectoryChange, name));
            }
        }
        for name in self.files.keys().copied().collect::<Vec<_>>() {
            if self.destroys_writes && !rng.one_in(4) {
                self.destroy_writes_in_flight(name, rng);
            }
            self.abandon_writes(name, rng);
            self.flush(name);
        }
        for file in self.files.values_mut() {
            file.slots.append(&mut file.stranded);
        }
    }

    /// Applies a failed flush to a file's unflushed writes.
    pub(crate) fn fail_flush(&mut self, name: FileName, rng: &mut Rng) {
        if !self.caches_failed_writes {
            self.abandon_writes(name, rng);
        } else if let Some(file) = self.files.get_mut(&name) {
            file.in_flight.clear();
            for (index, mut earlier) in std::mem::take(&mut file.earlier) {
                file.stranded.insert(index, earlier.swap_remove(0));
            }
        }
    }

    /// Destroys the blocks of a file that were being written: either all of them, or each block
    /// with probability 1/2. Neither the old nor the new version of a destroyed block survives.
    fn destroy_writes_in_flight(&mut self, name: FileName, rng: &mut Rng) {
        let file = self.files.get_mut(&name).expect("it is listed");
        let takes_all = !rng.one_in(3);
        let in_flight = file
            .earlier
            .keys()
            .copied()
            .filter(|index| file.in_flight.contains(index));
        for index in in_flight
            .filter(|_| takes_all || rng.one_in(2))
            .collect::<Vec<_>>()
        {
            let before = file
                .earlier
                .remove(&index)
                .expect("it is unflushed")
                .swap_remove(0);
            file.slots.insert(index, before.into_destroyed(rng));
            file.durable_length = file.durable_length.max((index + 1) * BLOCK);
            self.tampered = true;
            self.struck.push((Fault::DestroyedWrite, name));
        }
    }

    /// Decides at random for each unflushed block whether it is kept, reverted to an earlier
    /// version, or torn.
    pub(crate) fn abandon_writes(&mut self, name: FileName, rng: &mut Rng) {
        let Some(file) = self
            .files
            .get_mut(&name)
            .filter(|file| !file.earlier.is_empty())
        else {
            return;
        };
        file.in_flight.clear();
        let drop_all = rng.one_in(4);
        let mut needed = file.durable_length;
        for (&index, earlier) in &mut file.earlier {
            let slot = file.slots.get_mut(&index).expect("it was written");
            earlier.push(slot.clone());
            let (fate, fault) = match if drop_all { 0 } else { rng.below(5) } {
                0 => (earlier[0].clone(), Some(Fault::DroppedWrite)),
                1 => (
                    earlier[rng.below(earlier.len() - 1)].clone(),
                    Some(Fault::DroppedWrite),
                ),
                2 => (Slot::torn(earlier, rng), Some(Fault::TornWrite)),
                _ => (slot.clone(), None),
            };
            self.struck.extend(fault.map(|fault| (fault, name)));
            if fate.intended != ZEROS[..] {
                needed = needed.max((index + 1) * BLOCK);
            }
            *slot = fate;
            earlier.truncate(1);
        }
        if rng.one_in(2) {
            file.length = file.length.min(needed);
        }
    }
}

/// Injecting damage, undoing it, and asking what is damaged.
impl Medium {
    /// Changes a block's actual bytes but not its intended bytes, which simulates silent
    /// corruption. No bytes change if the block is beyond the end of its file.
    pub fn edit(&mut self, (name, index): BlockLocation, edit: impl FnOnce(&mut [u8])) {
        self.tampered = true;
        let Some(file) = self
            .files
            .get_mut(&name)
            .filter(|file| index * BLOCK < file.length)
        else {
            return;
        };
        let slot = file.slots.entry(index).or_default();
        let mut bytes = slot.actual.to_vec();
        edit(&mut bytes);
        slot.actual = bytes.into();
    }

    /// Makes reads of a block fail until it is rewritten.
    pub fn make_unreadable(&mut self, (name, index): BlockLocation) {
        self.tampered = true;
        if let Some(slot) = self
            .files
            .get_mut(&name)
            .and_then(|file| file.slots.get_mut(&index))
        {
            slot.unreadable = true;
        }
    }

    /// Shortens a file to `length` bytes.
    pub fn truncate(&mut self, name: FileName, length: u64) {
        for index in length / BLOCK..self.length(name).div_ceil(BLOCK) {
            let kept = length.saturating_sub(index * BLOCK) as usize;
            if self.files[&name].slots.contains_key(&index) {
                self.edit((name, index), |bytes| bytes[kept..].fill(0));
            }
        }
        if let Some(file) = self.files.get_mut(&name) {
            file.length = file.length.min(length);
            file.durable_length = file.durable_length.min(length);
        }
    }

    /// Removes a file from the directory. Its intended contents are kept, so that it can be
    /// restored.
    pub fn lose_file(&mut self, name: FileName) {
        self.truncate(name, 0);
        if let Some(file) = self.files.get_mut(&name) {
            file.missing = true;
        }
    }

    /// Appends a block of random bytes to a file.
    pub fn lengthen(&mut self, name: FileName, rng: &mut Rng) {
        let Some(file) = self.files.get_mut(&name).filter(|file| !file.missing) else {
            return;
        };
        let index = file.length.div_ceil(BLOCK);
        file.length = (index + 1) * BLOCK;
        self.edit((name, index), |bytes| rng.fill(bytes));
    }

    /// Reverts the files that `which` selects to their contents in an earlier image. A selected
    /// file that the image lacks is lost, and a file that only the image has is not brought back.
    pub fn roll_back(&mut self, image: &Self, which: impl Fn(FileName) -> bool) {
        for name in self.list().into_iter().filter(|&name| which(name)) {
            if image.length(name) == 0 {
                self.lose_file(name);
                continue;
            }
            for index in self.files[&name].slots.keys().copied().collect::<Vec<_>>() {
                let old = image.files[&name]
                    .slots
                    .get(&index)
                    .cloned()
                    .unwrap_or_default();
                self.edit((name, index), |bytes| bytes.copy_from_slice(&old.actual));
                // The earlier image may include a log block that was unflushed when the image was
                // taken, and that a power cut later dropped. The rollback makes that block durable
                // for the first time, so report it to the checkers.
                let is_there =
                    matches!(name, FileName::LogFile(_)) && index * BLOCK < self.length(name);
                if is_there
                    && old.actual == old.intended
                    && self.intended((name, index)) != Some(&old.actual)
                {
                    self.settled.push(old.actual);
                }
            }
        }
    }

    /// Restores a range of a block's bytes to their intended values, as an operator with a backup
    /// would.
    pub fn put_back(&mut self, (name, index): BlockLocation, span: Range<usize>) {
        let Some(file) = self.files.get_mut(&name) else {
            return;
        };
        let Some(slot) = file.slots.get_mut(&index) else {
            return;
        };
        let mut bytes = slot.actual.to_vec();
        bytes[span.clone()].copy_from_slice(&slot.intended[span]);
        slot.actual = bytes.into();
        slot.unreadable = false;
        file.length = file.length.max((index + 1) * BLOCK);
        file.missing = false;
        file.durable_length = file.durable_length.max((index + 1) * BLOCK);
    }

    /// A file's length in bytes, or 0 if it does not exist.
    pub fn length(&self, name: FileName) -> u64 {
        self.files.get(&name).map_or(0, |file| file.length)
    }

    /// The indexes of the blocks that the replica has written in a file, leaving out any that it
    /// filled with zeros.
    pub fn written(&self, name: FileName) -> Vec<u64> {
        let slots = self
            .files
            .get(&name)
            .into_iter()
            .flat_map(|file| &file.slots);
        slots
            .filter(|(_, slot)| slot.intended != ZEROS[..])
            .map(|(&index, _)| index)
            .collect()
    }

    /// The locations of the log blocks and end marks that the replica has written, in order.
    pub fn written_in_log(&self) -> Vec<BlockLocation> {
        let files = self.files.keys().copied();
        let log = files.filter(|file| matches!(file, FileName::LogFile(_)));
        log.flat_map(|file| self.written(file).into_iter().map(move |it| (file, it)))
            .collect()
    }

    /// The bytes that a perfect disk would hold at a location.
    pub fn intended(&self, (name, index): BlockLocation) -> Option<&Bytes> {
        Some(&self.files.get(&name)?.slots.get(&index)?.intended)
    }

    /// The intended bytes at a location, if they are flushed and so would survive any power cut.
    pub(crate) fn durably_intended(&self, location: BlockLocation) -> Option<&Bytes> {
        let file = self
            .files
            .get(&location.0)
            .filter(|file| file.name_is_durable)?;
        let earlier = file.earlier.get(&location.1).into_iter().flatten();
        self.intended(location)
            .filter(|&now| earlier.into_iter().all(|slot| slot.intended == now))
    }

    /// Whether everything that was written to a file is intact and flushed.
    pub fn is_whole(&self, name: FileName) -> bool {
        self.files.get(&name).is_some_and(|file| {
            let sound = |slot: &Slot| {
                !slot.unreadable && (slot.actual == slot.intended || slot.intended == ZEROS[..])
            };
            file.earlier.is_empty() && file.slots.values().all(sound)
        })
    }

    /// Whether the superblock or the log has any damage other than writes destroyed by a power cut.
    pub(crate) fn has_damage_besides_destroyed_writes(&self) -> bool {
        self.has_damage_in(Files::Superblock) || self.has_damage_in(Files::Log)
    }

    /// Whether these files have any damage other than writes destroyed by a power cut.
    pub(crate) fn has_damage_in(&self, which: Files) -> bool {
        let files = self.files.iter().filter(|(name, _)| which.include(**name));
        let is_damaged =
            |slot: &Slot| !slot.destroyed && (slot.unreadable || slot.actual != slot.intended);
        // A file that ends partway through a block is damaged too, even if the missing bytes were
        // only zero padding, because the block can no longer be read whole.
        let is_cut = |file: &File| !file.length.is_multiple_of(BLOCK);
        files
            .into_iter()
            .any(|(_, file)| file.missing || is_cut(file) || file.slots.values().any(is_damaged))
    }

    /// Restores every superblock slot that a power cut destroyed to the contents that it had before
    /// the interrupted write.
    pub(crate) fn undo_destroyed_superblock_writes(&mut self) {
        let files = self
            .files
            .iter_mut()
            .filter(|(name, _)| is_superblock(**name));
        for slot in files
            .flat_map(|(_, file)| file.slots.values_mut())
            .filter(|slot| slot.destroyed)
        {
            *slot = Slot {
                intended: slot.intended.clone(),
                actual: slot.intended.clone(),
                ..Slot::default()
            };
        }
    }

    /// Whether every copy of the superblock is intact and flushed.
    pub fn superblock_is_whole(&self) -> bool {
        self.is_whole(FileName::Superblock) && self.is_whole(FileName::SpareSuperblock)
    }
}

/// The class of files that a fault applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Files {
    /// All files. A silent fault, such as a lost write, is applied to the superblock only while all
    /// of the superblock's copies are intact. Otherwise the fault could leave only an older
    /// superblock, which would be a rollback that the simulator had not counted.
    Any,
    /// The log files.
    Log,
    /// The tables.
    Tables,
    /// The two superblock files.
    Superblock,
    /// The file of side records.
    SideRecords,
}

impl Files {
    pub(super) fn include(self, file: FileName) -> bool {
        match self {
            Self::Any => true,
            Self::Log => matches!(file, FileName::LogFile(_)),
            Self::Tables => matches!(file, FileName::Table(_)),
            Self::Superblock => is_superblock(file),
            Self::SideRecords => file == FileName::SideRecords,
        }
    }
}

/// Whether this is one of the two superblock files.
pub fn is_superblock(file: FileName) -> bool {
    matches!(file, FileName::Superblock | FileName::SpareSuperblock)
}

#[cfg(test)]
mod tests {
    use mendlog_store::TableName;

    use super::*;

    const FILE: FileName = FileName::LogFile(0);

    fn filled(byte: u8) -> Bytes {
        vec![byte; BLOCK_SIZE].into()
    }

    #[test]
    fn the_checker_is_told_of_every_side_record_that_a_flush_covers() {
        let mut medium = Medium::default();
        medium.write((FileName::SideRecords, 0), &filled(1), true);
        medium.write((FileName::SideRecords, 1), &filled(2), true);
        medium.flush(FileName::SideRecords);
        assert_eq!(medium.flushed_side_records, [filled(1), filled(2)]);
    }

    #[test]
    fn a_power_cut_keeps_what_was_flushed_and_does_anything_to_the_rest() {
        let mut fates = BTreeSet::new();
        for seed in 0..2000 {
            let mut medium = Medium::default();
            medium.write((FILE, 0), &filled(1), true);
            medium.write((FILE, 1), &filled(1), true);
            medium.flush(FILE);
            medium.write((FILE, 1), &filled(2), true);
            medium.write((FILE, 1), &filled(3), true);
            medium.lose_power(&mut Rng::new(seed));

            assert_eq!(medium.read(FILE, 0, 1).unwrap(), filled(1));
            let second = medium.read(FILE, 1, 1).unwrap();
            assert!(
                second
                    .chunks(SECTOR_SIZE)
                    .all(|sector| sector.iter().all(|&byte| byte == sector[0]))
            );
            fates.insert(second.iter().copied().collect::<BTreeSet<u8>>());
        }
        assert_eq!(
            fates.len(),
            7,
            "each version alone, and every mixture: {fates:?}"
        );
    }

    #[test]
    fn unflushed_changes_to_the_directory_may_be_undone() {
        let listings: BTreeSet<_> = (0..50)
            .map(|seed| {
                let mut medium = Medium::default();
                medium.write((FILE, 0), &filled(1), true);
                medium.flush(FILE);
                medium.remove(FILE);
                medium.write((FileName::LogFile(1), 0), &filled(1), true);
                medium.lose_power(&mut Rng::new(seed));
                medium.list()
            })
            .collect();
        assert_eq!(listings.len(), 4);
    }

    #[test]
    fn a_table_is_written_over_a_recycled_one_which_a_power_cut_may_then_bring_back() {
        let run = |first| {
            FileName::Table(TableName {
                kind: TableKind::Run,
                first,
                end: first + 1,
            })
        };
        let mut medium = Medium::default();
        (0..2).for_each(|index| medium.write((run(0), index), &filled(1), true));
        medium.flush(run(0));
        medium.remove(run(0));
        medium.reuse(run(1));
        medium.write((run(1), 0), &filled(2), true);

        let mixture = [filled(2), filled(1)].concat();
        assert_eq!(medium.read(run(1), 0, 9).unwrap(), mixture);
        assert!((0..50).any(|seed| {
            let mut medium = medium.clone();
            medium.lose_power(&mut Rng::new(seed));
            medium.read(run(0), 0, 9).unwrap() == mixture
        }));
    }

    #[test]
    fn a_lost_file_can_be_put_back() {
        let mut medium = Medium::default();
        medium.write((FILE, 0), &filled(7), true);
        medium.flush(FILE);
        medium.lose_file(FILE);
        assert!(medium.list().is_empty() && !medium.is_whole(FILE));

        medium.put_back((FILE, 0), 0..BLOCK_SIZE);
        assert_eq!(medium.read(FILE, 0, 2).unwrap(), filled(7));
    }
}
