//! Carries an earlier doubt over to a restore that cuts off the entry which recorded it.
//!
//! A recovery or a salvage without a proof may keep entries that were never committed, and its
//! `Restored` entry makes the ledger refuse cursors among them. A restore to a point among those
//! entries keeps some of them and drops that entry, so its own entry must say the same.

use std::ops::Range;

use mendlog_base::{Head, Position};
use mendlog_datadir::Founding;
use mendlog_ledger::{Control, IncarnationFlags, Operation};
use mendlog_store::{Address, LogBlock};

use super::RestoreError;
use super::source::{ATTEMPTS, Source};

/// The last position that the first `Restored` entry in these blocks of the log vouches for, if
/// there is such an entry. The blocks follow `kept`. `ancestry` is the incarnation whose log it is,
/// and then any that it may descend from. `planned_entry` gives the copy of an incarnation's entry
/// that is in its published plan.
///
/// Such an entry is the first of its generation, and generations only rise along the log. So this
/// bisects, and reads nothing more if the block before `blocks` is of the parent's own generation.
pub(super) fn vouched_for(
    source: &Source,
    ancestry: &[Founding],
    kept: Head,
    mut blocks: Range<u64>,
    planned_entry: impl Fn(Founding) -> Result<Option<LogBlock>, RestoreError>,
) -> Result<Option<Position>, RestoreError> {
    let mut generation = match blocks.start.checked_sub(1) {
        Some(last) => block_at(source, last)?.as_ref().map_or(0, generation_of),
        None => 0,
    };
    let mut vouched = Vec::new();
    while generation < ancestry[0].generation() {
        let (boundary, first) = first_after(source, generation, blocks.clone())?;
        let next = first.as_ref();
        if next.is_none_or(|it| it.index() > boundary) {
            // The entry may have been in a block that is lost.
            let end = next.map_or(u64::MAX, |it| it.stamp().first.0);
            let begun = generation + 1..=next.map_or(ancestry[0].generation(), generation_of);
            for &it in ancestry
                .iter()
                .filter(|it| begun.contains(&it.generation()))
            {
                let positions = kept.position.0 + 1..end;
                vouched.extend(without_the_log(it, planned_entry(it)?, positions));
            }
        }
        let Some(first) = first else {
            break;
        };
        if let Some(position) = vouched_for_by(&first) {
            vouched.push(position);
            break;
        }
        // A recovery with a proof began this generation, and logged no entry.
        generation = generation_of(&first);
        blocks.start = first.index();
    }
    Ok(vouched.into_iter().min())
}

/// The last position that a block vouches for, if it begins with a `Restored` entry.
fn vouched_for_by(block: &LogBlock) -> Option<Position> {
    let operation = mendlog_state::operations(block).next()?;
    let Operation::Control(Control::Restored(restored)) = operation else {
        return None;
    };
    let position = block.stamp().first;
    let flags = IncarnationFlags::read(restored.incarnation, position);
    let unproven = u64::from(flags.unproven.max(restored.cursors.unproven));
    Some(Position(position.0.saturating_sub(1 + unproven)))
}

/// The last position that an incarnation's entry vouched for, if it had one at one of `positions`.
/// A published plan has a copy of the entry. Otherwise the number's flags have the count, and
/// their checksum shows the position.
fn without_the_log(
    founding: Founding,
    planned: Option<LogBlock>,
    positions: Range<u64>,
) -> Option<Position> {
    if let Some(entry) = planned {
        return vouched_for_by(&entry).filter(|_| entry.stamp().first.0 >= positions.start);
    }
    IncarnationFlags::vouched_for(founding.incarnation, positions)
}

/// The index in `blocks` at which a later generation than `generation` may begin, and the first
/// intact block of a later one that was found from there on.
fn first_after(
    source: &Source,
    generation: u64,
    mut blocks: Range<u64>,
) -> Result<(u64, Option<LogBlock>), RestoreError> {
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
    Ok((blocks.start, first))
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
