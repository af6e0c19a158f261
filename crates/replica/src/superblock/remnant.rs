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
use mendlog_base::{Hash, Head};
use mendlog_store::{
    Address, BLOCK_SIZE, Block, Disk, FileName, Geometry, LedgerId, LogBlock, RepairOverlay, Store,
    damaged_overflow_heads, overflowed_blocks,
};
use mendlog_vsr::Remnant;

use super::log_end::{STRIDE, rebuild};

/// For each ledger that has blocks near the end of a disk's log, the highest-ranking of its heads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Remnants(Vec<(LedgerId, Remnant)>);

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
        // If such a head's hash is wrong, no candidate can fetch it, and it is set aside (rule 8).
        for (ledger, Remnant { head, .. }) in remnants.0.clone() {
            for (log_view, head) in damaged_overflow_heads(&*area, ledger, head.blocks) {
                remnants.offer(ledger, Remnant { log_view, head });
            }
        }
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
            if !matches!(file, FileName::LogFile(_)) {
                continue;
            }
            disk.check_access(file)?;
            for first in (0..size.div_ceil(STRIDE)).rev().map(|nth| nth * STRIDE) {
                let count = STRIDE.min(size - first);
                for found in read_blocks(disk, file, first, count).into_iter().rev() {
                    match found {
                        Ok(Some(block)) => {
                            intact += 1;
                            remnants.consider(&block);
                        }
                        Err(error) if remnants.0.is_empty() => {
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

    /// Extends each log over the blocks after it that can be rebuilt from their own bytes, as a
    /// block can if only its padding or a part of its header is damaged.
    pub fn mend(&mut self, disk: &Arc<dyn Disk>, geometry: Geometry) {
        for (ledger, Remnant { mut head, .. }) in self.0.clone() {
            let store = Store::new(disk.clone(), ledger, geometry, 0);
            while let Some(block) = rebuild_next(&store, head) {
                head = block.head();
                self.consider(&block);
            }
        }
    }

    /// The best log of this ledger.
    pub fn of(&self, ledger: LedgerId) -> Option<Remnant> {
        self.0.iter().find(|it| it.0 == ledger).map(|it| it.1)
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
        if self.of(ledger).is_none_or(|it| it.rank() < found.rank()) {
            self.0.retain(|it| it.0 != ledger);
            self.0.push((ledger, found));
        }
    }
}

/// The block that follows `head`, if its entries are intact.
fn rebuild_next(store: &Store, head: Head) -> Option<LogBlock> {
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
    let block = rebuild(store, address, head.hash).or_else(with_hash_mended)?;
    LogBlock::parse(block).filter(|it| it.block().parent() == head.hash)
}

/// Reads some blocks of a log file. They are read twice, and one by one after an error, so that
/// neither one wrong read nor a bad neighbour hides a block.
fn read_blocks(
    disk: &dyn Disk,
    file: FileName,
    first: u64,
    count: u64,
) -> Vec<io::Result<Option<LogBlock>>> {
    let parse = |bytes| LogBlock::parse(Block::verify(bytes).ok()?);
    let rows = [(); 2].map(|()| disk.read(file, first, count as usize));
    // Returns `None` at the end of the file.
    let nth_block = |nth: u64| {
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
    (0..count).map_while(nth_block).collect()
}
