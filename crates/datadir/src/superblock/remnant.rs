//! Finds the best log that is left on a disk which counts as empty (rule 3).
//!
//! Three or five replicas can form a view from a bare majority and an empty replica. If one of that
//! majority has an old disk, the empty replica's blocks may be the only copy of an acknowledged
//! entry. So the empty replica reports them, and the candidate fetches them by hash like any other
//! log. Six replicas always have another holder, and do not look.
//!
//! Any intact block that ends a batch is a true head of its view's log, and that log includes all
//! that earlier views committed. So the report is one that an old disk could have made.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{Hash, Head, View};
use mendlog_store::{
    Address, BLOCK_SIZE, Block, Disk, FileName, Flaw, Geometry, LedgerId, LogBlock,
    OVERFLOW_BLOCKS, RepairOverlay, Store, damaged_overflow_index, likely_head, overflowed_blocks,
    reseal,
};
use mendlog_vsr::Remnant;

use super::log_end::{STRIDE, rebuild};

/// For each ledger that has blocks near the end of a disk's log, the highest-ranking of its heads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remnants {
    best: Vec<(LedgerId, Remnant)>,
    /// The last garbled blocks of the log, by index. Only a ledger's ID shows what is left in them.
    garbled: Vec<(u64, Bytes)>,
    /// Those of the overflow area, by their places in it.
    garbled_overflow: Vec<(u64, Bytes)>,
}

/// The most garbled blocks of the log that are kept. That is 16 MiB.
const MAX_GARBLED: usize = 4096;

impl Remnants {
    /// Reads the log and the overflow area. See [`in_log`](Self::in_log) for the rest.
    pub fn read(
        disk: &Arc<dyn Disk>,
        geometry: Geometry,
        leftovers: u64,
    ) -> io::Result<(Self, Option<String>)> {
        let (mut remnants, failure) = Self::in_log(&**disk, geometry, leftovers)?;
        let (area, bad_sector) = RepairOverlay::with_overflow_in_memory(disk.clone())?;
        for block in overflowed_blocks(&*area).filter_map(LogBlock::parse) {
            remnants.consider(&block);
        }
        remnants.mend(disk, geometry);
        let places =
            (0..area.overflow_places()).filter_map(|at| Some((at, area.read_overflow(at)?)));
        remnants.garbled_overflow = places.filter(|it| is_garbled(&it.1)).collect();
        Ok((remnants, failure.or(bad_sector.map(|it| it.to_string()))))
    }

    /// Reads the log's files from the last, until it has seen more intact blocks than the
    /// `leftovers` that an abandoned view can have left. Also returns an error if a block beyond
    /// the last intact batch could not be read.
    fn in_log(
        disk: &dyn Disk,
        geometry: Geometry,
        leftovers: u64,
    ) -> io::Result<(Self, Option<String>)> {
        let mut remnants = Self::default();
        let mut failure = None;
        let mut intact = 0;
        let size = u64::from(geometry.log_file_blocks);
        for file in disk.list()?.into_iter().rev() {
            let FileName::LogFile(number) = file else {
                continue;
            };
            disk.check_access(file)?;
            for first in (0..size.div_ceil(STRIDE)).rev().map(|nth| nth * STRIDE) {
                let count = STRIDE.min(size - first);
                let mut garbled = Vec::new();
                let blocks = read_blocks(disk, file, first, count, &mut garbled);
                let start = number.saturating_mul(size);
                let garbled = garbled.into_iter().rev();
                let garbled = garbled.map(|(at, bytes)| (start.saturating_add(at), bytes));
                let room = MAX_GARBLED - remnants.garbled.len();
                remnants.garbled.extend(garbled.take(room));
                for found in blocks.into_iter().rev() {
                    match found {
                        Ok(Some(block)) => {
                            intact += 1;
                            remnants.consider(&block);
                        }
                        Err(error) if remnants.best.is_empty() => {
                            failure = Some(format!("cannot read {file}: {error}"));
                        }
                        _ => {}
                    }
                }
                if intact > leftovers {
                    return Ok((remnants, failure));
                }
            }
        }
        Ok((remnants, failure))
    }

    /// Extends each log over the blocks after it whose entries are intact, as far as their hashes
    /// can be worked out.
    fn mend(&mut self, disk: &Arc<dyn Disk>, geometry: Geometry) {
        for (ledger, remnant) in self.best.clone() {
            let store = Store::new(disk.clone(), ledger, geometry, 0);
            let (mut view, mut head) = (remnant.log_view, remnant.head);
            while let Some(block) = rebuild_next(&store, view, head) {
                (view, head) = (block.stamp().view, block.head());
                self.consider(&block);
            }
        }
    }

    /// The best log of this ledger. If that ends in a garbled block, its hash is only the likeliest.
    /// No candidate can fetch a wrong one, and a cold start then waits (rule 8).
    pub fn of(&self, ledger: LedgerId) -> Option<Remnant> {
        let sure = self.sure(ledger);
        let end = sure.map_or(0, |it| it.head.blocks);
        let overflowed = self.garbled_overflow.iter().filter_map(|(at, bytes)| {
            Some((
                damaged_overflow_index(ledger, *at, bytes, end.max(1))?,
                bytes,
            ))
        });
        let logged = self.garbled.iter().map(|(index, bytes)| (*index, bytes));
        let likely = logged.chain(overflowed);
        let likely = likely.filter_map(|(index, bytes)| likely_head(ledger, index, bytes));
        let likely = likely.map(|(log_view, head)| Remnant { log_view, head });
        // Of equals, the last is taken.
        likely.chain(sure).max_by_key(|it| it.rank())
    }

    /// Works out the hashes of the garbled blocks that `view` wrote after `head`, which a peer has
    /// in that view's log. Returns whether that gave a better log.
    pub fn follow(&mut self, ledger: LedgerId, view: View, mut head: Head) -> bool {
        let before = self.sure(ledger);
        loop {
            let logged = self.garbled.iter().filter(|it| it.0 == head.blocks);
            let place = head.blocks % OVERFLOW_BLOCKS;
            let in_area = self.garbled_overflow.iter().filter(|it| it.0 == place);
            let next = (logged.chain(in_area))
                .filter_map(|it| reseal(ledger, std::slice::from_ref(&it.1), head, |_| true))
                .find(|it| it.stamp().view == view);
            let Some(block) = next else {
                return self.sure(ledger) != before;
            };
            head = block.head();
            self.consider(&block);
        }
    }

    fn sure(&self, ledger: LedgerId) -> Option<Remnant> {
        self.best.iter().find(|it| it.0 == ledger).map(|it| it.1)
    }

    fn consider(&mut self, block: &LogBlock) {
        let ledger = block.block().ledger();
        let found = Remnant {
            log_view: block.stamp().view,
            head: block.head(),
        };
        if block.ends_batch() {
            self.offer(ledger, found);
        }
    }

    fn offer(&mut self, ledger: LedgerId, found: Remnant) {
        if self.sure(ledger).is_none_or(|it| it.rank() < found.rank()) {
            self.best.retain(|it| it.0 != ledger);
            self.best.push((ledger, found));
        }
    }
}

/// The block that follows `head`, which `view` wrote, if its entries are intact.
fn rebuild_next(store: &Store, view: View, head: Head) -> Option<LogBlock> {
    let address = Address::Log(head.blocks);
    // A rebuild trusts the block's own hash, so a flipped bit there must be found by trial.
    let with_hash_mended = || {
        let bytes = store.raw_block(address)?;
        (0..Hash::SIZE * 8).find_map(|bit| {
            let mut bytes = bytes.to_vec();
            *bytes.get_mut(bit / 8)? ^= 1 << (bit % 8);
            Block::verify(bytes.into()).ok()
        })
    };
    let Some(block) = rebuild(store, address, head.hash).or_else(with_hash_mended) else {
        // A view has one log, so its blocks follow one another.
        let copy = store.raw_block(address)?;
        return reseal(store.ledger(), &[copy], head, |it| it == view);
    };
    LogBlock::parse(block).filter(|it| it.block().parent() == head.hash)
}

/// Reads some blocks of a log file. They are read twice, and one by one after an error, so that
/// neither one wrong read nor a bad neighbour hides a block. Those that are `garbled` are listed,
/// each with its place in the file.
fn read_blocks(
    disk: &dyn Disk,
    file: FileName,
    first: u64,
    count: u64,
    garbled: &mut Vec<(u64, Bytes)>,
) -> Vec<io::Result<Option<LogBlock>>> {
    let rows = [(); 2].map(|()| disk.read(file, first, count as usize));
    // Returns `None` at the end of the file.
    let nth_block = |nth: u64| {
        let mut parse = |bytes: Bytes| {
            let verified = Block::verify(bytes.clone());
            if matches!(verified, Err(Flaw::Garbled)) {
                garbled.push((first + nth, Bytes::copy_from_slice(&bytes)));
            }
            LogBlock::parse(verified.ok()?)
        };
        let span = nth as usize * BLOCK_SIZE..(nth as usize + 1) * BLOCK_SIZE;
        let in_row = |row: &Bytes| parse(row.slice_ref(row.get(span.clone())?));
        match rows.iter().flatten().find_map(in_row) {
            None if rows.iter().any(Result::is_err) => match disk.read(file, first + nth, 1) {
                Ok(bytes) if bytes.is_empty() => None,
                read => Some(read.map(parse)),
            },
            found => Some(Ok(found)),
        }
    };
    let blocks = (0..count).map_while(nth_block).collect();
    garbled.dedup();
    blocks
}

fn is_garbled(bytes: &Bytes) -> bool {
    matches!(Block::verify(bytes.clone()), Err(Flaw::Garbled))
}
