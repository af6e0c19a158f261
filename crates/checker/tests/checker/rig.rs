//! Logs with real checkpoints, and disks and stores that hold any part of them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use mendlog_archive::{
    Archive, Bucket, BucketError, EpochMarker, MemoryBucket, Outage, OutageCause, PutMode,
};
use mendlog_base::{Head, Timestamp, View};
use mendlog_checker::{KeptLog, Loss, LossKind, LossList, SourceDisk, Sources};
use mendlog_ledger::{Caller, ClientId, Control, Operation, Request, RequestId};
use mendlog_store::{
    Address, BLOCK_SIZE, BODY_SIZE, BatchWriter, Block, Geometry, LedgerId, MemoryDisk, Store,
    Table, TableKind, TableName, TableWriter,
};

pub const LEDGER: LedgerId = LedgerId(7);

/// A part has 8 blocks, a segment has 10, and an epoch has 20.
pub const GEOMETRY: Geometry = Geometry {
    log_file_blocks: 8,
    segment_blocks: 10,
    merge_width: 2,
    epoch_tiers: 1,
    ..Geometry::STANDARD
};

/// A log. Unless it has controls, block `n` holds position `n + 1`.
#[derive(Clone)]
pub struct Log {
    pub geometry: Geometry,
    pub blocks: Vec<Block>,
    heads: Vec<Head>,
}

impl Log {
    pub fn of(blocks: usize) -> Self {
        Self::with_geometry(GEOMETRY, blocks)
    }

    pub fn with_geometry(geometry: Geometry, blocks: usize) -> Self {
        let empty = Self {
            geometry,
            blocks: Vec::new(),
            heads: vec![Head::GENESIS],
        };
        empty.fork(0..blocks, 1)
    }

    /// This log up to `blocks`, and then other blocks, from `view`.
    pub fn fork(&self, blocks: Range<usize>, view: u64) -> Self {
        let mut log = self.cut(blocks.start);
        for _ in blocks {
            let mut writer = BatchWriter::new(LEDGER, log.head(), View(view), Timestamp(1), 1);
            writer.push(&[&[2]]);
            log.push(writer.finish());
        }
        log
    }

    pub fn cut(&self, blocks: usize) -> Self {
        Self {
            geometry: self.geometry,
            blocks: self.blocks[..blocks].to_vec(),
            heads: self.heads[..=blocks].to_vec(),
        }
    }

    pub fn with_controls(mut self, view: View, controls: &[Control]) -> Self {
        let id = RequestId {
            caller: Caller::Operator,
            client: ClientId(1),
            number: 1,
        };
        let operations = Vec::from_iter(controls.iter().map(|&it| Operation::Control(it)));
        let requests = [Request::new(id, &operations).unwrap()];
        self.push(mendlog_state::seal(
            LEDGER,
            self.head(),
            view,
            Timestamp(1),
            &requests,
            &[],
        ));
        self
    }

    fn push(&mut self, batch: mendlog_store::Batch) {
        assert_eq!(batch.blocks().len(), 1);
        self.blocks.push(batch.blocks()[0].block().clone());
        self.heads.push(batch.head());
    }

    pub fn head(&self) -> Head {
        self.heads[self.blocks.len()]
    }

    pub fn kept(&self) -> KeptLog {
        KeptLog {
            head: self.head(),
            ..KeptLog::default()
        }
    }

    /// A disk with the log and its base checkpoints.
    pub fn disk(&self) -> Arc<MemoryDisk> {
        let disk = Arc::new(MemoryDisk::default());
        let store = Store::new(disk.clone(), LEDGER, self.geometry, 0);
        store.write(&self.blocks).unwrap();
        self.write_checkpoints(&store);
        disk
    }

    /// A store with the log and its base checkpoints, under incarnation 0.
    pub fn store(&self) -> Arc<TestBucket> {
        self.store_named("a")
    }

    pub fn store_named(&self, name: &'static str) -> Arc<TestBucket> {
        let bucket = Arc::new(TestBucket {
            name,
            ..TestBucket::default()
        });
        self.upload(&bucket, 0, 0..self.blocks.len());
        let archive = Archive::new(bucket.clone(), LEDGER, 0, self.geometry);
        let store = Store::new(Arc::new(MemoryDisk::default()), LEDGER, self.geometry, 0);
        let (tables, markers) = self.write_checkpoints(&store);
        for table in tables {
            let blocks = store.survey(Address::Table(table.name, 0), table.blocks() as usize);
            put(&archive, &Vec::from_iter(blocks.into_iter().flatten()));
        }
        for marker in markers {
            archive.put_epoch_marker(marker).unwrap();
            archive
                .put_read_back(marker, mendlog_base::ReplicaId(1))
                .unwrap();
        }
        bucket
    }

    /// Writes only the epochs' markers, as an incarnation that has inherited the log does.
    pub fn mark(&self, bucket: &Arc<TestBucket>, incarnation: u64) {
        let archive = Archive::new(bucket.clone(), LEDGER, incarnation, self.geometry);
        let store = Store::new(Arc::new(MemoryDisk::default()), LEDGER, self.geometry, 0);
        for marker in self.write_checkpoints(&store).1 {
            archive.put_epoch_marker(marker).unwrap();
        }
    }

    pub fn upload(&self, bucket: &Arc<TestBucket>, incarnation: u64, blocks: Range<usize>) {
        let archive = Archive::new(bucket.clone(), LEDGER, incarnation, self.geometry);
        put(&archive, &self.blocks[blocks]);
    }

    /// Writes the tables that hold the log's hashes, in the layouts of level 1.
    fn write_checkpoints(&self, store: &Store) -> (Vec<Table>, Vec<EpochMarker>) {
        let size = self.geometry.segment_blocks as usize;
        let mut tables = Vec::new();
        let mut write = |kind, first, end, bytes: &[u8]| {
            let mut writer = TableWriter::new(store, TableName { kind, first, end });
            bytes.chunks(BODY_SIZE).for_each(|it| writer.push(it));
            tables.push(writer.finish().unwrap());
            tables[tables.len() - 1]
        };
        let mut markers = Vec::new();
        let mut epoch_rows = Vec::new();
        for epochs in 1..=(self.blocks.len() / size / 2) as u32 {
            let end = 2 * epochs;
            let mut segment_rows = Vec::new();
            for segment in end - 2..end {
                let heads = &self.heads[segment as usize * size + 1..][..size];
                let map =
                    Vec::from_iter(heads.iter().flat_map(|it| bytes(&(it.hash, it.position))));
                let table = write(TableKind::SegmentIndex, segment, segment + 1, &map);
                segment_rows.extend(bytes(&(heads[size - 1], table, [0u8; 20])));
            }
            let head = self.heads[end as usize * size];
            let table = write(TableKind::Epoch, end - 2, end, &segment_rows);
            let row = |base: Option<Table>| bytes(&(head, table, base, None::<Table>));
            let run = write(TableKind::Run, 0, end, &[]);
            let rest = bytes(&(0u32, vec![run], [0u32; 2], run, [0u32; 2]));
            let listing = [bytes(&(1u8, epochs)), epoch_rows.clone(), row(None), rest];
            let manifest = write(TableKind::Manifest, 0, end, &listing.concat());
            epoch_rows.extend(row(Some(manifest)));
            markers.push(EpochMarker { head, manifest });
        }
        (tables, markers)
    }
}

fn bytes(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).unwrap()
}

fn put(archive: &Archive, blocks: &[Block]) {
    let part = |block: &Block| block.address().index() / archive.part_blocks();
    for object in blocks.chunk_by(|a, b| part(a) == part(b)) {
        archive.put_blocks(object).unwrap();
    }
}

/// A bucket that counts its reads, and can be taken down.
#[derive(Default)]
pub struct TestBucket {
    name: &'static str,
    pub objects: MemoryBucket,
    pub fails_gets: AtomicBool,
    pub unreadable: std::sync::OnceLock<&'static str>,
    pub lists: AtomicUsize,
    pub gets: AtomicUsize,
    pub bytes: AtomicUsize,
}

impl TestBucket {
    pub fn remove(&self, text: &str) {
        (self.objects).with_objects(|it| it.retain(|key, _| !key.contains(text)));
    }

    pub fn garble(&self, text: &str) {
        self.objects.with_objects(|objects| {
            for (_, bytes) in objects.iter_mut().filter(|it| it.0.contains(text)) {
                *bytes = vec![0xAB; bytes.len()].into();
            }
        });
    }
}

impl Bucket for TestBucket {
    fn name(&self) -> &str {
        self.name
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.objects.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if self.fails_gets.load(Relaxed) && key.contains("/tables/") {
            return Err(Outage::new(OutageCause::Unreachable, "down").into());
        }
        if self.unreadable.get().is_some_and(|it| key.contains(it)) {
            return Err(BucketError::Unreadable(Outage::new(
                OutageCause::Unreachable,
                "EIO",
            )));
        }
        self.gets.fetch_add(1, Relaxed);
        let bytes = self.objects.get(key, range)?;
        self.bytes.fetch_add(bytes.len(), Relaxed);
        Ok(bytes)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.lists.fetch_add(1, Relaxed);
        self.objects.list(prefix, after, limit)
    }
}

pub fn edit_block(disk: &MemoryDisk, index: u64, edit: impl FnOnce(&mut [u8])) {
    let (file, place) = GEOMETRY.place(Address::Log(index));
    disk.edit(file, |it| {
        edit(&mut it[place as usize * BLOCK_SIZE..][..BLOCK_SIZE])
    });
}

pub fn sources(disks: &[&Arc<MemoryDisk>], stores: &[&Arc<TestBucket>]) -> Sources {
    let disks = disks.iter().enumerate().map(|(nth, &disk)| SourceDisk {
        name: format!("replica {nth}"),
        disk: disk.clone(),
        heads: Vec::new(),
    });
    Sources {
        ledger: LEDGER,
        geometry: GEOMETRY,
        disks: disks.collect(),
        stores: stores.iter().map(|&it| it.clone() as _).collect(),
        gone: Vec::new(),
        compares_old_history: false,
    }
}

pub fn check(sources: &Sources, kept: &Log) -> LossList {
    mendlog_checker::check(sources, &kept.kept()).unwrap()
}

pub fn outline(losses: &[Loss]) -> Vec<(LossKind, Range<u64>)> {
    losses
        .iter()
        .map(|it| (it.kind, it.blocks.clone()))
        .collect()
}

pub fn losses(sources: &Sources, kept: &Log) -> Vec<(LossKind, Range<u64>)> {
    outline(&check(sources, kept).losses)
}
