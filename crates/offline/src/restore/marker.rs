//! The file `recovery-N`, which is the first that a plan writes to a disk.
//!
//! Block 0 is a flag that says how far a restore has got. The plan follows, so that an interrupted
//! run can be resumed. A recovery in place then adds a copy of each block that it gives up. The
//! name has the incarnation, so a disk that loses its superblock can still show where it belongs.

use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use mendlog_base::{Hash, ReplicaId};
use mendlog_datadir::superblock::State;
use mendlog_store::{BLOCK_SIZE, Block, Disk, FORMAT_VERSION, FileName};

use super::report::Step;
use super::sparse::read_file;
use super::{Plan, Report, RestoreError};

const MAGIC: &[u8] = b"mendlog plan\n";
/// The index of the block that holds the flag.
pub(super) const FLAG_BLOCK: u64 = 0;
/// The most bytes in a plan. It bounds the read that a damaged length could ask for.
const MAX_SIZE: usize = 128 << 20;

/// The plan on a disk.
pub(super) struct Marker {
    pub replica: ReplicaId,
    pub plan: Plan,
    /// The index of the first block after the plan.
    pub end: u64,
}

impl Marker {
    /// Reads a marker. Returns `None` if it is absent or damaged, as it may be after a power cut.
    pub fn read(disk: &dyn Disk, file: FileName) -> io::Result<Option<Self>> {
        disk.check_access(file)?;
        let read = |blocks| {
            let once = || disk.read(file, FLAG_BLOCK + 1, blocks);
            once().or_else(|_| once()).ok()
        };
        let parse = || {
            let first = read(1)?;
            let mut rest = first.strip_prefix(MAGIC)?.strip_prefix(&[FORMAT_VERSION])?;
            let (hash, length) = <(Hash, u32)>::deserialize(&mut rest).ok()?;
            let start = first.len() - rest.len();
            let end = start + MAX_SIZE.min(length as usize);
            let blocks = end.div_ceil(BLOCK_SIZE);
            let bytes = read(blocks)?;
            let body = bytes.get(start..end).filter(|it| Hash::of(it) == hash)?;
            let (replica, mut plan, report) =
                <(ReplicaId, Plan, Report)>::try_from_slice(body).ok()?;
            plan.report = Some(report);
            Some(Self {
                replica,
                plan,
                end: FLAG_BLOCK + 1 + blocks as u64,
            })
        };
        Ok(parse())
    }

    /// Writes and flushes a marker.
    pub fn write(disk: &dyn Disk, replica: ReplicaId, plan: &Plan) -> io::Result<()> {
        Self::write_to(disk, plan.marker_file(), replica, plan)
    }

    /// Like [`write`](Self::write), to any file.
    pub fn write_to(
        disk: &dyn Disk,
        file: FileName,
        replica: ReplicaId,
        plan: &Plan,
    ) -> io::Result<()> {
        let body = borsh::to_vec(&(replica, plan, plan.report()))?;
        let sealed = borsh::to_vec(&(Hash::of(&body), body))?;
        let bytes = [MAGIC, &[FORMAT_VERSION], &sealed].concat();
        write_padded(disk, file, FLAG_BLOCK + 1, &bytes)
    }

    /// What the plan does to this disk, if it is a recovery in place.
    pub fn step(&self) -> Option<Step> {
        self.plan.step(self.replica)
    }

    /// The step that wrote the superblock `state`, unless the replica has installed a view since.
    pub fn pending_step(disk: &dyn Disk, state: &State) -> io::Result<Option<Step>> {
        let founding = state.critical.membership.founding();
        let Some(founding) =
            founding.filter(|it| it.first_view() == state.critical.hard_state.log_view)
        else {
            return Ok(None);
        };
        let marker = Self::read(disk, FileName::Recovery(founding.incarnation))?;
        Ok(marker.and_then(|it| it.step()))
    }
}

impl Plan {
    /// The plans that have been begun or finished on a disk, oldest first.
    pub fn on_disk(disk: &dyn Disk) -> Result<Vec<Self>, RestoreError> {
        let mut plans = Vec::new();
        for file in marker_files(disk)? {
            plans.extend(Marker::read(disk, file)?.map(|it| it.plan));
        }
        Ok(plans)
    }

    /// The plans that have [closed](Self::close) a disk.
    pub fn closing(disk: &dyn Disk) -> Result<Vec<Self>, RestoreError> {
        let mut plans = Vec::new();
        for file in disk.list()? {
            if matches!(file, FileName::Superseded(_)) {
                plans.extend(Marker::read(disk, file)?.map(|it| it.plan));
            }
        }
        Ok(plans)
    }

    pub(super) fn marker_file(&self) -> FileName {
        FileName::Recovery(self.founding.incarnation)
    }
}

/// The log blocks, intact or damaged, that plans have set aside on a disk, each with its index.
pub(super) fn set_aside_copies(disk: &dyn Disk) -> io::Result<Vec<(u64, Bytes)>> {
    let mut copies = Vec::new();
    for file in marker_files(disk)? {
        let Some(Marker { plan, end, .. }) = Marker::read(disk, file)? else {
            continue;
        };
        for bytes in read_file(disk, file, end)?
            .into_values()
            .filter(|it| !it.is_empty())
        {
            // A block with no header is most likely the one that made way for the plan's entry.
            let header = Block::claimed(&bytes)
                .filter(|it| it.ledger == plan.founding.ledger && it.index < u64::MAX / 2);
            copies.push((header.map_or(plan.kept.blocks, |it| it.index), bytes.into()));
        }
    }
    Ok(copies)
}

fn marker_files(disk: &dyn Disk) -> io::Result<Vec<FileName>> {
    let mut files = disk.list()?;
    files.retain(|it| matches!(it, FileName::Recovery(_)));
    Ok(files)
}

/// Writes and flushes bytes, with zeros up to the end of their last block.
pub(super) fn write_padded(
    disk: &dyn Disk,
    file: FileName,
    first_block: u64,
    bytes: &[u8],
) -> io::Result<()> {
    let pad = |chunk: &[u8]| Bytes::from([chunk, &vec![0; BLOCK_SIZE - chunk.len()]].concat());
    disk.write(
        file,
        first_block,
        &bytes.chunks(BLOCK_SIZE).map(pad).collect::<Vec<_>>(),
    )?;
    disk.flush(file)
}
