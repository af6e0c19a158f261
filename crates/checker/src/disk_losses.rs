//! Compares a disk with the kept log.
//!
//! A checkpoint names every block before it, so only the log after the disk's newest checkpoint is
//! read block by block. If that checkpoint is not kept, so is the segment in which the logs part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::{Hash, Head, Position};
use mendlog_store::Block;

use crate::kept::{Kept, Verdict};
use crate::list::{Entries, Loss, LossKind};
use crate::read_disk::{DiskReader, Found};
use crate::sources::{CheckError, SourceDisk};

/// One block, or all the blocks between two heads of one checkpoint.
#[derive(Clone, Copy)]
struct Link {
    start: u64,
    parent: Hash,
    first: Position,
    end: Head,
}

/// All that a disk has beyond the history that is shown to be kept.
#[derive(Default)]
struct Contents {
    links: Vec<Link>,
    /// How many of the first links are from outside the log's files.
    loose_links: usize,
    /// The index of each damaged block, and the hash that its header gives.
    damaged: Vec<(u64, Option<Hash>)>,
}

/// Everything on a disk that is not shown to be kept.
pub(crate) fn find(
    source: &SourceDisk,
    disk: &DiskReader,
    kept: &Kept,
) -> Result<Vec<Loss>, CheckError> {
    let name = &source.name;
    let contents = Contents::read(name, disk, kept)?;
    let mut dropped = BTreeMap::new();
    // The disk is known to have had the kept log up to here.
    let mut agreed = 0;
    for (nth, link) in contents.links.into_iter().enumerate() {
        match kept.compare(link.end.blocks, link.end.hash)? {
            // A block outside the log's files says nothing of what is in its place there.
            Verdict::Kept if nth < contents.loose_links => {}
            Verdict::Kept => agreed = agreed.max(link.end.blocks),
            verdict => _ = dropped.insert(link.end.hash, (link, verdict)),
        }
    }
    let mut losses = branches(name, &dropped);

    let checkpoints = disk.checkpoints.iter().map(|it| &it.head);
    for head in source.heads.iter().chain(checkpoints) {
        let spans = |link: &Link| link.start < head.blocks && head.blocks < link.end.blocks;
        let kind = match kept.compare(head.blocks, head.hash)? {
            Verdict::Kept => {
                agreed = agreed.max(head.blocks);
                continue;
            }
            _ if dropped.values().any(|(it, _)| it.end == *head || spans(it)) => continue,
            Verdict::NotKept => LossKind::Unreadable,
            Verdict::Unknown => LossKind::Uncompared,
        };
        let start = kept.head.blocks.min(head.blocks - 1);
        losses.push(Loss::new(kind, name, start..head.blocks, head.hash));
    }

    let mut unreadable = BTreeSet::new();
    for (index, claimed) in contents.damaged {
        let is_kept = claimed.map_or(Ok(false), |it| kept.has(index + 1, it))?;
        if index >= agreed && !is_kept {
            unreadable.insert(index);
        }
    }
    let unreadable = Vec::from_iter(unreadable);
    let runs = unreadable.chunk_by(|a, b| a + 1 == *b);
    let ranges = runs.map(|run| run[0]..run[0] + run.len() as u64);
    let ranges = ranges.chain(disk.has_unplaced_damage.then_some(0..0));
    losses.extend(ranges.map(|it| Loss::new(LossKind::Unreadable, name, it, Hash::ZERO)));
    Ok(losses)
}

/// A loss for each chain of links. A link that two chains share is in the first only.
fn branches(name: &str, dropped: &BTreeMap<Hash, (Link, Verdict)>) -> Vec<Loss> {
    let parents: BTreeSet<Hash> = dropped.values().map(|(it, _)| it.parent).collect();
    let mut unlisted = dropped.clone();
    let mut losses = Vec::new();
    for (&hash, &(tip, _)) in dropped.iter().filter(|it| !parents.contains(it.0)) {
        let mut oldest = tip;
        let mut kind = LossKind::Uncompared;
        let mut next = hash;
        while let Some((link, verdict)) = unlisted.remove(&next) {
            if verdict == Verdict::NotKept {
                kind = LossKind::Branch;
            }
            oldest = link;
            next = link.parent;
        }
        losses.push(Loss {
            entries: Some(Entries {
                first: oldest.first,
                // The blocks may have only the start of one entry's attachment.
                last: tip.end.position.max(oldest.first),
                time: tip.end.time,
            }),
            ..Loss::new(kind, name, oldest.start..tip.end.blocks, hash)
        });
    }
    losses
}

impl Contents {
    fn read(name: &str, disk: &DiskReader, kept: &Kept) -> Result<Self, CheckError> {
        let mut contents = Self::default();
        disk.loose.iter().for_each(|it| contents.add(it.clone()));
        contents.loose_links = contents.links.len();
        for indexes in contents.skip_history(disk, kept)? {
            let read = disk.read_log(indexes, |it| contents.add(it));
            read.map_err(CheckError::of_disk(name))?;
        }
        Ok(contents)
    }

    /// Accounts for as much of the log as the newest checkpoint can. Returns what is left to read.
    fn skip_history(
        &mut self,
        disk: &DiskReader,
        kept: &Kept,
    ) -> Result<[Range<u64>; 2], CheckError> {
        let newest = disk.checkpoints.iter().max_by_key(|it| it.head.blocks);
        let Some(manifest) = newest.map_or(Ok(None), |&it| kept.manifest(it))? else {
            return Ok([0..0, 0..u64::MAX]);
        };
        let end = manifest.checkpoint.head;
        if kept.has(end.blocks, end.hash)? {
            return Ok([0..0, end.blocks..u64::MAX]);
        }
        let epoch = first_not_kept(&manifest.epochs, |it| it.end, kept)?;
        let segments = match epoch {
            Some(epoch) => kept.segments(epoch)?,
            None => manifest.segments,
        };
        let (from, parted) = match first_not_kept(&segments, |it| it.end, kept)? {
            Some(segment) => (segment.start, segment.end),
            None => epoch.map_or((Head::GENESIS, end), |it| (it.start, it.end)),
        };
        if parted != end {
            self.links.push(Link {
                start: parted.blocks,
                parent: parted.hash,
                first: parted.position + 1,
                end,
            });
        }
        Ok([from.blocks..parted.blocks, end.blocks..u64::MAX])
    }

    fn add(&mut self, found: Found) {
        match found {
            Found::Intact(block) => self.links.push(Link {
                start: block.index(),
                parent: block.block().parent(),
                first: block.stamp().first,
                end: block.head(),
            }),
            Found::Damaged(index, bytes) => {
                let claimed = Block::claimed(&bytes).map(|it| it.hash);
                self.damaged.push((index, claimed));
            }
        }
    }
}

/// Bisects consecutive stretches of one log for the first whose end is not shown to be kept.
fn first_not_kept<'a, T>(
    stretches: &'a [T],
    end: impl Fn(&T) -> Head,
    kept: &Kept,
) -> Result<Option<&'a T>, CheckError> {
    let mut open = 0..stretches.len();
    while !open.is_empty() {
        let middle = open.start.midpoint(open.end);
        let head = end(&stretches[middle]);
        if kept.has(head.blocks, head.hash)? {
            open.start = middle + 1;
        } else {
            open.end = middle;
        }
    }
    Ok(stretches.get(open.start))
}
