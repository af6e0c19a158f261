//! Carries an earlier doubt over to a restore that cuts off the entry which recorded it.
//!
//! A recovery or a salvage without a proof may keep entries that were never committed, and its
//! `Restored` entry makes the ledger refuse cursors among them. A restore to a point among those
//! entries keeps some of them and drops that entry, so its own entry must say the same.

use std::ops::Range;

use mendlog_base::Position;
use mendlog_ledger::{Control, IncarnationFlags, Operation};
use mendlog_store::{Address, LogBlock};

use super::RestoreError;
use super::source::{ATTEMPTS, Source};
use crate::Founding;

/// The last position that the first `Restored` entry in these blocks of the log vouches for, if
/// there is such an entry. `parent` is the incarnation whose log it is.
///
/// Such an entry is the first of its generation, and generations only rise along the log. So this
/// bisects, and reads nothing more if the block before `blocks` is of the parent's own generation.
pub(super) fn vouched_for(
    source: &Source,
    parent: Founding,
    mut blocks: Range<u64>,
) -> Result<Option<Position>, RestoreError> {
    let mut generation = match blocks.start.checked_sub(1) {
        Some(last) => block_at(source, last)?.as_ref().map_or(0, generation_of),
        None => 0,
    };
    while generation < parent.generation() {
        let Some(first) = first_after(source, generation, blocks.clone())? else {
            break;
        };
        let operation = mendlog_state::operations(&first).next();
        if let Some(Operation::Control(Control::Restored(restored))) = operation {
            let position = first.stamp().first;
            let flags = IncarnationFlags::read(restored.incarnation, position);
            let unproven = u64::from(flags.unproven.max(restored.cursors.unproven));
            return Ok(Some(Position(position.0.saturating_sub(1 + unproven))));
        }
        // A recovery with a proof began this generation, and logged no entry.
        generation = generation_of(&first);
        blocks.start = first.index();
    }
    Ok(None)
}

/// The first intact one of `blocks` that is of a later generation than `generation`.
fn first_after(
    source: &Source,
    generation: u64,
    mut blocks: Range<u64>,
) -> Result<Option<LogBlock>, RestoreError> {
    let mut first = None;
    while !blocks.is_empty() {
        let middle = blocks.start.midpoint(blocks.end - 1);
        let block = block_at(source, middle)?;
        // A lost block may be of any generation, but the entry is near the cut if it matters.
        if block
            .as_ref()
            .is_some_and(|it| generation_of(it) <= generation)
        {
            blocks.start = middle + 1;
        } else {
            blocks.end = middle;
            first = block.or(first);
        }
    }
    Ok(first)
}

/// The log block at `index`. Of several, it is that of the latest view, since a disk may still have
/// one that a recovery dropped.
fn block_at(source: &Source, index: u64) -> Result<Option<LogBlock>, RestoreError> {
    let on_disks = source.disks().iter();
    let on_disks = on_disks.flat_map(|disk| disk.survey(Address::Log(index), 1));
    let mut copies: Vec<_> = on_disks.flatten().collect();
    for _ in 0..ATTEMPTS {
        for archive in source.archives() {
            let part = archive.log_part(index / source.part_blocks())?;
            copies.extend(part.into_iter().filter(|it| it.address().index() == index));
        }
        if !copies.is_empty() {
            break;
        }
    }
    let copies = copies.into_iter().filter_map(LogBlock::parse);
    Ok(copies.max_by_key(|block| block.stamp().view))
}

fn generation_of(block: &LogBlock) -> u64 {
    Founding::generation_of(block.stamp().view)
}
