//! Tests of the block store, against disks that have been tampered with.

mod attachments;
mod batches;
mod blocks;
mod caches;
mod splicing;
mod superblocks;
mod tables;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_base::{Head, Timestamp, View};
use mendlog_store::{
    Address, BLOCK_SIZE, Batch, BatchWriter, Block, Disk, FileName, Geometry, LedgerId, MemoryDisk,
    Store, Table, TableKind, TableName, TableWriter,
};
use parking_lot::Mutex;

const LEDGER: LedgerId = LedgerId(0x4a77);
const SNAPSHOT: TableName = TableName {
    kind: TableKind::Snapshot,
    first: 0,
    end: 3,
};

/// One replica's store and its disk. By default it has no cache, so that every read reaches the
/// disk.
struct TestStore {
    store: Store,
    disk: Arc<FallibleDisk>,
}

impl TestStore {
    fn new() -> Self {
        Self::with_cache(0)
    }

    fn with_cache(blocks: usize) -> Self {
        let disk = Arc::<FallibleDisk>::default();
        let geometry = Geometry {
            log_file_blocks: 4,
            ..Geometry::default()
        };
        Self {
            store: Store::new(disk.clone(), LEDGER, geometry, blocks),
            disk,
        }
    }

    /// Changes the bytes in a block's place.
    fn tamper<T>(&self, address: Address, change: impl FnOnce(&mut [u8]) -> T) -> T {
        self.disk
            .tamper(self.store.geometry().place(address), change)
    }

    fn plant(&self, address: Address, block: &Block) {
        self.tamper(address, |bytes| bytes.copy_from_slice(block.bytes()));
    }

    fn log(&self, batch: &Batch) -> Vec<Block> {
        self.store.write(&blocks_of(batch)).unwrap();
        blocks_of(batch)
    }

    /// Writes a table of `leaves` leaves, each of which holds its own index.
    fn table(&self, name: TableName, leaves: u64) -> Table {
        let mut writer = TableWriter::new(&self.store, name);
        for leaf in 0..leaves {
            writer.push(&leaf.to_le_bytes());
            if writer.buffered() == 200 {
                writer.drain().unwrap();
            }
        }
        writer.finish().unwrap()
    }
}

/// Builds a batch whose entries have 93 bytes of payload and take 100 bytes with framing, so that
/// 40 fill a block.
fn batch(parent: Head, view: u64, entries: usize) -> Batch {
    let mut writer = BatchWriter::new(LEDGER, parent, View(view), Timestamp(1000), entries);
    for nth in 0..entries {
        writer.push(&[&[nth as u8; 90], b"end"]);
    }
    writer.finish()
}

fn blocks_of(batch: &Batch) -> Vec<Block> {
    batch
        .blocks()
        .iter()
        .map(|block| block.block().clone())
        .collect()
}

fn flip(bytes: &mut [u8], bit: usize) {
    bytes[bit / 8] ^= 1 << (bit % 8);
}

#[derive(Default)]
struct FallibleDisk {
    memory: MemoryDisk,
    faults: Mutex<Faults>,
    /// The blocks that `read_buffered` returns, regardless of what is on the device.
    page_cache: Mutex<BTreeMap<(FileName, u64), Bytes>>,
    /// The block index of each prefetch, with the number of blocks that had been read before it.
    prefetches: Mutex<Vec<(u64, usize)>>,
}

#[derive(Default)]
struct Faults {
    /// How many of the next reads fail.
    reads: usize,
    /// Any read that covers this block fails.
    bad_block: Option<(FileName, u64)>,
    /// How many of the next reads are misdirected, and return nothing.
    stray_reads: usize,
    /// How many of the next flushes fail, and lose the writes that they covered.
    flushes: usize,
    /// How many flushes succeed before the failures in `flushes` begin.
    good_flushes: usize,
    unflushed: Vec<(FileName, u64)>,
}

impl FallibleDisk {
    fn tamper<T>(&self, (file, block): (FileName, u64), change: impl FnOnce(&mut [u8]) -> T) -> T {
        self.memory.edit(file, |bytes| {
            change(&mut bytes[block as usize * BLOCK_SIZE..][..BLOCK_SIZE])
        })
    }
}

fn spend(failures: &mut usize) -> io::Result<()> {
    let Some(left) = failures.checked_sub(1) else {
        return Ok(());
    };
    *failures = left;
    Err(io::Error::other("as the test asked"))
}

impl Disk for FallibleDisk {
    fn read(&self, file: FileName, first: u64, blocks: usize) -> io::Result<Bytes> {
        let mut faults = self.faults.lock();
        spend(&mut faults.reads)?;
        if spend(&mut faults.stray_reads).is_err() {
            return Ok(Bytes::new());
        }
        if (first..)
            .take(blocks)
            .any(|block| faults.bad_block == Some((file, block)))
        {
            return Err(io::Error::other("a bad sector"));
        }
        self.memory.read(file, first, blocks)
    }

    fn prefetch(&self, _: FileName, block: u64) {
        self.prefetches
            .lock()
            .push((block, self.memory.blocks_read()));
    }

    fn read_buffered(&self, file: FileName, block: u64) -> Option<Bytes> {
        self.page_cache.lock().get(&(file, block)).cloned()
    }

    fn read_back(&self, file: FileName, first: u64, blocks: usize) -> Option<Bytes> {
        let cached = (first..)
            .take(blocks)
            .map(|it| self.read_buffered(file, it));
        Some(cached.collect::<Option<Vec<_>>>()?.concat().into())
    }

    fn write(&self, file: FileName, first: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.faults
            .lock()
            .unflushed
            .extend((first..).take(blocks.len()).map(|block| (file, block)));
        self.memory.write(file, first, blocks)
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        let mut faults = self.faults.lock();
        let covered: Vec<_> = faults
            .unflushed
            .extract_if(.., |place| place.0 == file)
            .collect();
        if spend(&mut faults.good_flushes).is_err() {
            return Ok(());
        }
        spend(&mut faults.flushes).inspect_err(|_| {
            covered
                .into_iter()
                .for_each(|place| self.tamper(place, |bytes| bytes.fill(0)))
        })
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.memory.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.memory.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.memory.free_bytes()
    }
}
