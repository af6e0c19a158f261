//! All the sources as one pool, from which a block is taken by its hash.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use mendlog_archive::Miss;
use mendlog_base::Hash;
use mendlog_state::Checkpoint;
use mendlog_store::{Address, Block, BlockRef, BlockSource, Flaw, LedgerId, LogBlock, splice};
use parking_lot::Mutex;

use crate::read_disk::{DiskReader, Found};
use crate::read_store::Prefix;
use crate::sources::{CheckError, KeptLog, Sources};

/// What errors call a disk in [`KeptLog::disks`].
const OWN_DISK: &str = "the replica's disk";

/// Every source, opened.
pub(crate) struct Pool {
    /// The disks with their names: those of [`Sources::disks`], and then the kept log's own.
    pub disks: Vec<(String, DiskReader)>,
    pub prefixes: Vec<Prefix>,
    ledger: LedgerId,
    given: Vec<LogBlock>,
    /// Why a [`BlockSource::fetch`] found a store unreachable.
    failure: Mutex<Option<CheckError>>,
}

impl Pool {
    /// Lists what each source holds.
    pub fn open(sources: &Sources, log: &KeptLog) -> Result<Self, CheckError> {
        let searched = sources.disks.iter().map(|it| {
            let reader = DiskReader::open(it.disk.clone(), sources);
            (
                &*it.name,
                reader.and_then(|it| it.read_loose(log.head.blocks)),
            )
        });
        let own = (log.disks.iter()).map(|it| (OWN_DISK, DiskReader::open(it.clone(), sources)));
        let mut disks = Vec::new();
        for (name, reader) in searched.chain(own) {
            disks.push((name.to_owned(), reader.map_err(CheckError::of_disk(name))?));
        }
        let mut prefixes = Vec::new();
        for bucket in &sources.stores {
            prefixes.extend(Prefix::all(bucket, sources)?);
        }
        Ok(Self {
            disks,
            prefixes,
            ledger: sources.ledger,
            given: log
                .blocks
                .iter()
                .cloned()
                .filter_map(LogBlock::parse)
                .collect(),
            failure: Mutex::default(),
        })
    }

    /// Every checkpoint in any source, by how many log blocks it covers.
    pub fn checkpoints(&self) -> BTreeMap<u64, Vec<Checkpoint>> {
        let on_disks = self.disks.iter().flat_map(|(_, it)| &it.checkpoints);
        let markers = self.prefixes.iter().flat_map(|it| &it.markers);
        let mut all = BTreeMap::<u64, Vec<Checkpoint>>::new();
        for checkpoint in on_disks.chain(markers.flat_map(|it| &it.checkpoint)) {
            let known = all.entry(checkpoint.head.blocks).or_default();
            if !known.contains(checkpoint) {
                known.push(*checkpoint);
            }
        }
        all
    }

    /// Fails if a fetch has met an outage, which must not be taken for damage.
    pub fn expect_no_outage(&self) -> Result<(), CheckError> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl BlockSource for Pool {
    fn fetch(&self, names: &[BlockRef]) -> Vec<Result<Block, Flaw>> {
        let mut found = BTreeMap::new();
        let lacking = |found: &BTreeMap<BlockRef, Block>| {
            Vec::from_iter(names.iter().copied().filter(|it| !found.contains_key(it)))
        };
        for (_, disk) in &self.disks {
            let blocks = disk.store.check(&lacking(&found)).into_iter().flatten();
            found.extend(blocks.map(|it| (it.name(), it)));
        }
        for prefix in &self.prefixes {
            for result in prefix.archive.read(&lacking(&found)) {
                match result {
                    Ok(block) => _ = found.insert(block.name(), block),
                    Err(Miss::Missing) => {}
                    Err(Miss::Unavailable(outage)) => {
                        if let Err(error) = prefix.allow_damage(outage) {
                            *self.failure.lock() = Some(error);
                        }
                    }
                }
            }
        }
        let block = |name| found.get(name).cloned().ok_or(Flaw::Absent);
        names.iter().map(block).collect()
    }

    /// A segment's hashes fill fifty blocks, each of which would otherwise take a round trip.
    fn fetch_unverified(&self, addresses: &[Address]) -> Vec<Block> {
        let mut stores = self.disks.iter().map(|it| &it.1.store);
        let is_on_a_disk = (addresses.first())
            .is_none_or(|&first| stores.any(|it| it.survey(first, 1).remove(0).is_ok()));
        let prefixes = self.prefixes.iter().filter(|_| !is_on_a_disk);
        let mut found = prefixes.map(|it| it.archive.read_unverified(addresses));
        found.find(|it| !it.is_empty()).unwrap_or_default()
    }
}

/// The pool's copies of a range of log blocks. A source is read only once those before it have
/// failed to supply some block.
pub(crate) struct Copies<'a> {
    pool: &'a Pool,
    pub indexes: Range<u64>,
    sources_read: usize,
    intact: BTreeMap<u64, BTreeMap<Hash, LogBlock>>,
    damaged: BTreeMap<u64, Vec<Bytes>>,
}

impl<'a> Copies<'a> {
    /// Reads nothing yet.
    pub fn new(pool: &'a Pool, indexes: Range<u64>) -> Self {
        let mut copies = Self {
            pool,
            indexes: indexes.clone(),
            sources_read: 0,
            intact: BTreeMap::new(),
            damaged: BTreeMap::new(),
        };
        let given = pool.given.iter().filter(|it| indexes.contains(&it.index()));
        given.for_each(|it| copies.add(Found::Intact(it.clone())));
        copies
    }

    /// The block with this index and hash, if it is intact somewhere or can be spliced.
    pub fn get(&mut self, index: u64, hash: Hash) -> Result<Option<LogBlock>, CheckError> {
        loop {
            if let Some(block) = self.intact.get(&index).and_then(|it| it.get(&hash)) {
                return Ok(Some(block.clone()));
            }
            if !self.read_next_source()? {
                return Ok(self.splice(index, hash));
            }
        }
    }

    /// The hash of the intact blocks at `index`, if there are any and they are all the same.
    pub fn undisputed(&mut self, index: u64) -> Result<Option<Hash>, CheckError> {
        while self.read_next_source()? {}
        let blocks = self.intact.get(&index).filter(|it| it.len() == 1);
        Ok(blocks.and_then(|it| it.keys().next().copied()))
    }

    fn splice(&self, index: u64, hash: Hash) -> Option<LogBlock> {
        let before = index.checked_sub(1).and_then(|it| self.intact.get(&it));
        let mut parents = vec![Hash::ZERO];
        parents.extend(before.into_iter().flat_map(BTreeMap::keys));
        let address = Address::Log(index);
        let name = BlockRef { address, hash };
        LogBlock::parse(splice(
            self.pool.ledger,
            name,
            self.damaged.get(&index)?,
            &parents,
        )?)
    }

    /// Returns false if every source has been read.
    fn read_next_source(&mut self) -> Result<bool, CheckError> {
        let Pool {
            disks, prefixes, ..
        } = self.pool;
        if let Some((name, disk)) = disks.get(self.sources_read) {
            disk.loose.iter().for_each(|it| self.add(it.clone()));
            let read = disk.read_log(self.indexes.clone(), |it| self.add(it));
            read.map_err(CheckError::of_disk(name))?;
        } else if let Some(prefix) = prefixes.get(self.sources_read - disks.len()) {
            let found = prefix.read_log(self.indexes.clone())?;
            found.into_iter().for_each(|it| self.add(it));
        } else {
            return Ok(false);
        }
        self.sources_read += 1;
        Ok(true)
    }

    fn add(&mut self, found: Found) {
        match found {
            Found::Intact(block) => {
                let known = self.intact.entry(block.index()).or_default();
                known.entry(block.block().hash()).or_insert(block);
            }
            Found::Damaged(index, bytes) => self.damaged.entry(index).or_default().push(bytes),
        }
    }
}
