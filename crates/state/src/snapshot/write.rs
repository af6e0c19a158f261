//! Writes a snapshot from the one before it and the changes since.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mendlog_base::{Hash, Position};
use mendlog_ledger::parts::{Delta, HoldPart};
use mendlog_store::{BODY_SIZE, Damage, Fault, Store, TableKind, TableName, TableWriter};
use parking_lot::Mutex;

use super::merge::Merger;
use super::plan::{Planned, choose_merges};
use super::{Directory, Extent, Part, Snapshot, Streams};
use crate::work::{BoxedWork, STEP_BLOCKS, Work};

/// A state of up to this many bytes for each account of one part (4 MiB) is written whole.
const CHEAP_BYTES_PER_ACCOUNT: u64 = 16;
/// An unchanged piece is written again after this many segments, so that its table can be deleted.
const MAX_PIECE_AGE: u32 = 32;
/// How many blocks a late snapshot writes with each flush. Waiting for flushes is most of its time.
const LATE_STEP_BLOCKS: usize = 8 * STEP_BLOCKS;

/// What a snapshot is made from, apart from the one before it.
pub(crate) struct Contents {
    pub accounts: u32,
    pub delta: Delta,
    pub streams: Streams<Vec<u8>>,
    /// Whether it fell due before the last one had been written.
    pub is_late: bool,
}

struct Writer {
    previous: Arc<Snapshot>,
    output: Output,
    directory: Directory,
    parts: Merger,
    /// Where the directory begins, once it has been appended.
    directory_offset: Option<u64>,
}

/// A table that is written as one stream of bytes.
struct Output {
    table: TableWriter,
    segments: u32,
    length: u64,
    step_blocks: usize,
    /// The bytes that are in no leaf yet.
    waiting: VecDeque<u8>,
}

/// Writes the snapshot after `segments` segments. The second work, if it is run, speeds up the first.
pub(crate) fn write(
    store: &Store,
    segments: u32,
    previous: Arc<Snapshot>,
    contents: Contents,
) -> (BoxedWork<Snapshot>, Option<BoxedWork<()>>) {
    let size = store.geometry().account_table_accounts;
    let cheap = u64::from(size) * CHEAP_BYTES_PER_ACCOUNT;
    let digest = contents.delta.digest;
    let mut parts = patched(&previous.directory, contents.delta, size);
    choose_merges(&mut parts, cheap);

    let stream_bytes: usize = contents.streams.iter().map(Vec::len).sum();
    let mut reusable = BTreeMap::from_iter(previous.directory.streams.iter().copied());
    reusable.retain(|_, it| {
        stream_bytes as u64 > cheap.max(BODY_SIZE as u64) && segments - it.segments <= MAX_PIECE_AGE
    });
    let mut waiting = VecDeque::new();
    let streams = contents.streams.map(|piece| {
        let hash = Hash::of(&piece);
        let extent = reusable.get(&hash).copied().unwrap_or_else(|| {
            let offset = waiting.len() as u64;
            waiting.extend(&piece);
            Extent::of(segments, offset, &piece)
        });
        (hash, extent)
    });

    let unmerged = parts.iter().filter(|it| !it.must_merge);
    let kept = (unmerged.flat_map(|it| &it.part.extents)).chain(streams.iter().map(|it| &it.1));
    let oldest = kept.map(|it| it.segments).filter(|&it| it < segments).min();
    let name = TableName {
        kind: TableKind::Snapshot,
        first: oldest.unwrap_or(0),
        end: segments,
    };
    let parts = parts.into_iter().map(Mutex::new).collect();
    let parts = Merger::new(store.clone(), previous.clone(), parts);
    let ahead = parts.ahead();
    let writer = Box::new(Writer {
        previous,
        output: Output {
            table: TableWriter::new(store, name),
            segments,
            length: waiting.len() as u64,
            step_blocks: if contents.is_late {
                LATE_STEP_BLOCKS
            } else {
                STEP_BLOCKS
            },
            waiting,
        },
        directory: Directory {
            accounts: contents.accounts,
            digest,
            streams,
            ..Directory::default()
        },
        parts,
        directory_offset: None,
    });
    (writer, ahead)
}

/// Pairs each part with its patch. Parts of holds are left out once all their holds have closed.
fn patched(previous: &Directory, mut delta: Delta, size: u32) -> Vec<Planned> {
    let planned = |key, holds, old: Option<&Part>, patch| Planned {
        part: Part {
            key,
            holds,
            extents: old.map(|it| it.extents.clone()).unwrap_or_default(),
        },
        patch,
        must_merge: false,
    };
    let mut holds = Vec::from_iter(previous.holds.iter().map(|it| HoldPart {
        first: Position(it.key),
        open: it.holds,
        patch: Vec::new(),
    }));
    delta.patch_holds(&mut holds, size);
    let holds = holds.into_iter().enumerate().filter(|it| it.1.open > 0);
    let holds =
        holds.map(|(nth, it)| planned(it.first.0, it.open, previous.holds.get(nth), it.patch));

    for part in &previous.balances {
        delta.balances.entry(part.key as u32).or_default();
    }
    let mut old = previous.balances.iter().peekable();
    let balances = delta.balances.into_iter().map(|(number, patch)| {
        let key = number.into();
        planned(key, 0, old.next_if(|it| it.key == key), patch)
    });
    balances.chain(holds).collect()
}

impl Work for Writer {
    type Output = Snapshot;

    fn step(&mut self) -> Result<Option<Snapshot>, Fault> {
        // Leaves are left in the buffer only by a failed write. Add none until those are written.
        if self.output.table.buffered() == 0 {
            self.fill()?;
        }
        let Some(directory_offset) = self
            .directory_offset
            .filter(|_| self.output.waiting.is_empty())
        else {
            self.output.table.drain()?;
            return Ok(None);
        };
        let table = self.output.table.finish()?;
        let directory = std::mem::take(&mut self.directory);
        let used = BTreeSet::from_iter(directory.extents().map(|it| it.segments));
        let mut tables = self.previous.tables.clone();
        tables.retain(|it| used.contains(&it.name.end));
        tables.push(table);
        Ok(Some(Snapshot {
            directory,
            directory_offset,
            tables,
        }))
    }
}

impl Writer {
    /// Makes a step's worth of leaves.
    fn fill(&mut self) -> Result<(), Damage> {
        while self.directory_offset.is_none()
            && self.output.waiting.len() < self.output.step_blocks * BODY_SIZE
        {
            if !self.append_part()? {
                let bytes = borsh::to_vec(&self.directory).expect("a Vec takes any write");
                self.directory_offset = Some(self.output.append(&bytes).offset);
            }
        }
        self.output.seal_leaves();
        Ok(())
    }

    /// Appends the next part's patch, or the whole part. Returns false if no part is left.
    fn append_part(&mut self) -> Result<bool, Damage> {
        let Some((mut part, patch)) = self.parts.take_next()? else {
            return Ok(false);
        };
        if !patch.is_empty() {
            part.extents.push(self.output.append(&patch));
        }
        let parts = match part.holds {
            0 => &mut self.directory.balances,
            _ => &mut self.directory.holds,
        };
        parts.push(part);
        Ok(true)
    }
}

impl Output {
    fn append(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent::of(self.segments, self.length, bytes);
        self.waiting.extend(bytes);
        self.length += bytes.len() as u64;
        extent
    }

    /// Turns up to a step's worth of the waiting bytes into leaves. If fewer wait, they must be the
    /// table's last.
    fn seal_leaves(&mut self) {
        for _ in 0..self.waiting.len().div_ceil(BODY_SIZE).min(self.step_blocks) {
            let leaf = &mut [0; BODY_SIZE][..self.waiting.len().min(BODY_SIZE)];
            std::io::Read::read_exact(&mut self.waiting, leaf).expect("so many bytes wait");
            self.table.push(leaf);
        }
    }
}

impl Extent {
    fn of(segments: u32, offset: u64, bytes: &[u8]) -> Self {
        Self {
            segments,
            offset,
            length: bytes.len().try_into().expect("a part is far below 4 GiB"),
        }
    }
}
