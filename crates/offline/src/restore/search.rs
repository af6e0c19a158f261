//! Finds the longest log that the archive and the surviving disks hold between them.
//!
//! No one source need have it all. A disk may fill a hole in the archive, after which the archive
//! goes on. And a cluster that `mendlog recover` made uploads the end of its log again, so for a
//! while only the earlier incarnation has that part.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use mendlog_archive::{Archive, Bucket, MetadataError};
use mendlog_base::{Hash, Head};
use mendlog_datadir::Founding;
use mendlog_store::{Address, Block, BlockRef, LogBlock};

use super::chain::{Chain, Target};
use super::salvage::{self, SalvageReport, Surveyed};
use super::source::{ATTEMPTS, Rival, Source, Sources};
use super::{Host, RestoreError};

/// How many blocks are tried, going back, for one that both the disks and the archive have intact.
const COMPARE_REACH: u64 = 16;

/// What to search, and how far.
pub(super) struct Search<'a> {
    pub source: &'a Source,
    pub host: &'a dyn Host,
    pub target: Target,
    /// The search of the archive goes no further than the part that holds this block.
    pub limit: u64,
    pub disks: Option<&'a Surveyed>,
    /// The earlier incarnations that the log may have been recovered from.
    pub earlier: Vec<(u64, Source)>,
}

/// The log that a search found.
pub(super) struct Found {
    pub chain: Chain,
    /// How far the incarnation's own archive goes without a hole.
    pub archived: Head,
    /// How far the chain is known to be committed.
    pub committed: Head,
    /// The end of the incarnation's last listed log object.
    pub listed_end: u64,
    pub salvage: Option<SalvageReport>,
    /// The earlier incarnation whose log the chain ends in, if it does not end in the own one.
    pub ends_in: Option<u64>,
}

/// What the search for the log found, besides the log. It is not stored with the plan.
#[derive(Clone, Debug)]
pub(super) struct Findings {
    /// Whether a copy of the cluster is known to have written to the archive.
    pub has_two_logs: bool,
    /// Whether the disks' log differs from the archive's within the target, but only in entries
    /// that no disk knows to be committed.
    pub has_other_tail: bool,
    /// Whether too few blocks are intact to show if the disks have the kept log.
    pub has_uncompared_disks: bool,
    /// Whether the operator kept the search for a second log from some of the history.
    pub has_unsearched_history: bool,
    /// How many lost blocks of history the search for a second log came across.
    pub known_lost: u64,
    /// A later incarnation that has a log and no origin, and so cannot be compared.
    pub lost_origin: Option<u64>,
    /// Whether the log was followed as far as the target.
    pub reaches_target: bool,
    /// Whether the disks prove that the incarnation acknowledged nothing beyond the log.
    pub is_end_proven: bool,
    /// How far the log that was found is known to be committed.
    pub committed: Head,
    /// How many log blocks before the base checkpoint have no intact copy, or `None` if they have
    /// not been read.
    pub lost_history: Option<u64>,
    pub has_unreadable_marker: bool,
    /// The other incarnations that have entries which the log lacks.
    pub other_logs: Vec<u64>,
}

impl Search<'_> {
    /// Follows the log from `start`, until no source adds anything or the target is passed.
    pub fn run(&self, start: Head) -> Result<Found, RestoreError> {
        let (chain, listed_end) =
            Chain::follow(self.source, self.host, start, self.target, self.limit)?;
        let mut found = Found {
            archived: chain.end(),
            committed: chain.end(),
            chain,
            listed_end,
            salvage: None,
            ends_in: None,
        };
        loop {
            let end = found.chain.end();
            if let Some(disks) = self.disks {
                self.salvage(&mut found, disks)?;
            }
            found.ends_in.take_if(|_| found.chain.end() != end);
            let is_proven = found.salvage.is_some_and(|it| it.is_complete);
            if !self.follow_own(&mut found)? && (is_proven || !self.follow_earlier(&mut found)?) {
                return Ok(found);
            }
        }
    }

    fn salvage(&self, found: &mut Found, disks: &Surveyed) -> Result<(), RestoreError> {
        let (source, host) = (self.source, self.host);
        let committed = disks.report.committed;
        // Fill a hole in the archive with committed blocks first. The rest of the disks' log may be
        // a deposed primary's, and must not take the place of what the archive has there.
        while self.is_open(found) && found.listed_end > found.chain.end().blocks {
            salvage::extend(&mut found.chain, source, host, disks, committed)?;
            found.committed = found.committed.max(committed.min(found.chain.end()));
            if !self.follow_own(found)? {
                break;
            }
        }
        if self.is_open(found) {
            let kept = disks.report.kept;
            found.salvage = Some(salvage::extend(
                &mut found.chain,
                source,
                host,
                disks,
                kept,
            )?);
            found.committed = found.committed.max(committed.min(found.chain.end()));
        }
        Ok(())
    }

    /// Whether the chain has yet to pass the target.
    fn is_open(&self, found: &Found) -> bool {
        self.target.keeps(found.chain.end())
    }

    /// Follows the incarnation's own archive beyond a hole. Returns whether the chain grew.
    fn follow_own(&self, found: &mut Found) -> Result<bool, RestoreError> {
        let end = found.chain.end();
        if !self.is_open(found) || end == found.archived || found.listed_end <= end.blocks {
            return Ok(false);
        }
        let (more, _) = Chain::follow(self.source, self.host, end, self.target, self.limit)?;
        found.ends_in.take_if(|_| more.end() != end);
        Ok(found.append(more))
    }

    /// Follows an earlier incarnation's archive. Returns whether the chain grew.
    fn follow_earlier(&self, found: &mut Found) -> Result<bool, RestoreError> {
        let end = found.chain.end();
        for (incarnation, earlier) in self.earlier.iter().filter(|_| self.target.keeps(end)) {
            let (more, _) = Chain::follow(earlier, self.host, end, self.target, self.limit)?;
            if more.end() == end {
                continue;
            }
            // If the incarnation has blocks of its own beyond a hole, or its disks have, they must
            // show that it did not give up the earlier incarnation's entries there.
            let own = found.listed_end.min(more.end().blocks);
            let agrees = own <= end.blocks || has_same_block(self.source, earlier, own - 1)?;
            let has_stranded = found.salvage.is_some_and(|it| it.stranded_blocks > 0);
            if agrees && !has_stranded {
                found.ends_in = Some(*incarnation);
                return Ok(found.append(more));
            }
        }
        Ok(false)
    }
}

impl Found {
    /// Appends a chain of archived blocks, and returns whether there were any.
    fn append(&mut self, more: Chain) -> bool {
        let has_blocks = more.end() != more.start();
        if has_blocks {
            self.committed = more.end();
            self.chain.append(more);
        }
        has_blocks
    }
}

/// Another incarnation that has archived entries which a log lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherLog {
    /// The other incarnation's number.
    pub incarnation: u64,
    /// Its last intact block, unless all those near the end of its log are damaged.
    pub end: Option<Head>,
    /// Whether two clusters have written different logs under it.
    pub has_two_logs: bool,
}

/// Where a log that was followed past a target is cut.
#[derive(Clone, Copy)]
pub(super) struct Cut {
    pub target: Target,
    /// The end of the last whole batch that is kept.
    pub end: Head,
}

impl Cut {
    /// Whether the target keeps an entry of a block that follows the cut and ends at `next`.
    fn wants(self, next: Head) -> bool {
        match self.target {
            Target::Position(position) => self.end.position < position,
            target => target.keeps(next),
        }
    }
}

/// Those of `others` whose archived logs are not part of the log that ends with `chain`. If there
/// is a `cut`, what they have beyond its target is not wanted. `added` gives the blocks that the
/// restore which made an incarnation added itself, if a restore made it. `differs_at` finds a block
/// before `chain` in whose place a source has another.
pub(super) fn other_logs(
    sources: &Sources,
    source: &Source,
    chain: &Chain,
    cut: Option<Cut>,
    others: &[Rival],
    added: impl Fn(Founding) -> Result<Option<Range<u64>>, RestoreError>,
    differs_at: impl Fn(&Source) -> Result<Option<u64>, RestoreError>,
) -> Result<Vec<OtherLog>, RestoreError> {
    let geometry = source.store().geometry();
    let mut found = Vec::new();
    for rival in others {
        let other = rival.founding;
        let open = |buckets: &[Arc<dyn Bucket>]| {
            let sources = Sources {
                buckets: buckets.to_vec(),
                ..sources.clone()
            };
            let sources = sources.without_unused_stores()?;
            Source::new(&sources, other.ledger, geometry, &[other.incarnation])
        };
        let theirs = open(&rival.standing_in)?;
        let mut end = listed_end(theirs.archives())?;
        // The entries that a restore adds itself were acknowledged to nobody.
        if let Some(added) = added(other)?
            && end <= added.end
        {
            end = end.min(added.start);
        }
        if let Some(cut) = cut.filter(|it| it.end.blocks < end) {
            // The logs may part just at the cut, and theirs may still be within the target there.
            let mut next = blocks_at(&theirs, cut.end.blocks)?;
            if next.is_empty() {
                // That block is lost, and may have been as early as the one before it.
                next.push(cut.end);
            }
            end = cut.end.blocks + u64::from(next.into_iter().any(|it| cut.wants(it)));
        }
        let Some(last) = end.checked_sub(1) else {
            continue;
        };
        let their_blocks = blocks_at(&theirs, last)?;
        let our_hashes = hashes_at(source, chain, last)?;
        let given_up = blocks_at(&open(&rival.replaced_in)?, last)?;
        let is_known = |it: &Head| our_hashes.contains(&it.hash) || given_up.contains(it);
        // The longest of its logs may be ours, while a store has a shorter one that is not.
        let ends_in_ours = their_blocks.iter().any(|it| our_hashes.contains(&it.hash));
        let has_two_logs = theirs.forked_from()?.is_some()
            || ends_in_ours && differs_at(&theirs)?.is_some_and(|index| index <= last);
        if !their_blocks.iter().any(is_known)
            || has_two_logs
            || stores_differ_at(&theirs)?.is_some()
        {
            let end = match their_blocks.first() {
                Some(&end) => Some(end),
                None => last_intact(&theirs, last)?,
            };
            found.push(OtherLog {
                incarnation: other.incarnation,
                end,
                has_two_logs,
            });
        }
    }
    Ok(found)
}

/// The head at the last intact block before `index`, in that block's part or the one before.
fn last_intact(source: &Source, index: u64) -> Result<Option<Head>, RestoreError> {
    let part = index / source.part_blocks();
    let mut heads = Vec::new();
    for archive in source.archives() {
        for part in part.saturating_sub(1)..=part {
            let blocks = archive.log_part(part)?.into_iter();
            heads.extend(blocks.filter_map(LogBlock::parse).map(|it| it.head()));
        }
    }
    heads.retain(|it| it.blocks <= index);
    Ok(heads.into_iter().max_by_key(|it| it.blocks))
}

/// Whether the disks have committed another log than `chain` within the target. A search that
/// passes its target in the archive takes nothing from the disks, and so has not compared them.
pub(super) fn disks_differ(
    source: &Source,
    disks: &Surveyed,
    chain: &Chain,
    cut: Cut,
) -> Result<bool, RestoreError> {
    let committed_at = |index| disks.committed_at(source, index);
    Ok(differs(source, chain, cut, disks.report.committed, committed_at)? == Some(true))
}

/// Like [`disks_differ`], for the whole of the disks' log. Its last entries may have been
/// acknowledged although no disk has recorded that they are committed. `None` means that the logs
/// could not be compared.
pub(super) fn tail_differs(
    source: &Source,
    disks: &Surveyed,
    chain: &Chain,
    cut: Cut,
) -> Result<Option<bool>, RestoreError> {
    let held_at = |index| disks.held_at(source, index);
    differs(source, chain, cut, disks.report.kept, held_at)
}

/// Whether the log that ends at `last` differs from `chain` within the target. `copies_at` gives
/// the head at each disk's copy of one of its blocks. `None` means that too few are intact to tell.
fn differs(
    source: &Source,
    chain: &Chain,
    cut: Cut,
    last: Head,
    copies_at: impl Fn(u64) -> Vec<Head>,
) -> Result<Option<bool>, RestoreError> {
    let end = last.blocks.min(cut.end.blocks + 1);
    let mut is_last_ours = false;
    let mut lost = Vec::new();
    for index in end.saturating_sub(2)..end {
        let ours = hashes_at(source, chain, index)?;
        lost.extend(ours.is_empty().then_some(index));
        let theirs = copies_at(index);
        let is_wanted = theirs
            .iter()
            .any(|&it| index < cut.end.blocks || cut.wants(it));
        // One disk may have a stale block, so the logs differ only if none has ours.
        is_last_ours = theirs.iter().any(|it| ours.contains(&it.hash));
        if is_wanted && !ours.is_empty() && !is_last_ours {
            return Ok(Some(true));
        }
    }
    let last_kept = end.min(cut.end.blocks).checked_sub(1);
    let is_gone = |&index: &u64| copies_at(index).is_empty() || lost.contains(&index);
    let Some(last_kept) = last_kept.filter(is_gone) else {
        return Ok(Some(false));
    };
    // One side has lost or pruned that block, so only a later one can show that the logs agree.
    let end = last.blocks.min(listed_end(source.archives())?);
    for index in (end.saturating_sub(COMPARE_REACH)..end).rev() {
        let theirs = copies_at(index);
        if theirs.is_empty() {
            continue;
        }
        let ours = blocks_at(source, index)?;
        if !ours.is_empty() {
            let agrees = theirs.iter().any(|it| ours.contains(it));
            if !agrees || index > last_kept {
                return Ok(Some(!agrees));
            }
            break;
        }
    }
    Ok(is_last_ours.then_some(false))
}

/// Whether the log that ends with `chain` is known to begin with the log that ends at `head`.
pub(super) fn has_block(source: &Source, chain: &Chain, head: Head) -> Result<bool, RestoreError> {
    let Some(last) = head.blocks.checked_sub(1) else {
        return Ok(true);
    };
    Ok(hashes_at(source, chain, last)?.contains(&head.hash))
}

/// The hash of block `index` of the log that ends with `chain`, if it can be found.
fn hashes_at(source: &Source, chain: &Chain, index: u64) -> Result<Vec<Hash>, RestoreError> {
    Ok(match chain.runs(index).first() {
        _ if index >= chain.end().blocks => Vec::new(),
        Some(run) if run.first == index => vec![run.read(source)?[0].hash()],
        _ => blocks_at(source, index)?.iter().map(|it| it.hash).collect(),
    })
}

/// How many log blocks these handles on one incarnation show that it has had.
pub(super) fn listed_end(archives: &[Archive]) -> Result<u64, RestoreError> {
    let mut end = 0;
    for archive in archives {
        if let Some(newest) = archive.epoch_markers(0)?.last() {
            let marker = MetadataError::allow_lost(archive.read_epoch_marker(newest))?;
            end = end.max(marker.map_or(0, |it| it.head.blocks));
        }
        for _ in 0..ATTEMPTS {
            end = archive.last_listed(end..u64::MAX)?;
        }
    }
    Ok(end)
}

/// The index of a block at which the stores hold two logs, if they do where the shortest one ends.
/// A replica records a fork only in a store that it can reach, and a search reads the second store
/// only for what the first lacks.
pub(super) fn stores_differ_at(source: &Source) -> Result<Option<u64>, RestoreError> {
    let mut ends = Vec::new();
    for archive in source
        .archives()
        .iter()
        .filter(|_| source.archives().len() > 1)
    {
        ends.push(listed_end(std::slice::from_ref(archive))?);
    }
    let Some(last) = ends.iter().filter_map(|it| it.checked_sub(1)).min() else {
        return Ok(None);
    };
    let address = Address::Log(last);
    let mut names = BTreeSet::new();
    let mut is_damaged = false;
    for (archive, end) in source.archives().iter().zip(ends) {
        let mut has_last = false;
        for _ in 0..ATTEMPTS {
            if !has_last {
                let blocks = archive.log_part(last / source.part_blocks())?;
                has_last = blocks.iter().any(|it| it.address() == address);
                names.extend(blocks.iter().map(Block::name));
            }
        }
        is_damaged |= !has_last && end > last;
        // The search may never read the shorter log, so nothing else would report damage there.
        if !has_last && end == last + 1 {
            let hashes = last_hashes(archive, end)?.into_iter();
            names.extend(hashes.map(|hash| BlockRef { address, hash }));
        }
    }
    // Nor would anything report a damaged block of the longer log that can be spliced.
    if is_damaged {
        let spliced = source.splice_archived(last..last + 1)?;
        names.extend(spliced.iter().map(Block::name));
    }
    let mut pairs = names.iter().zip(names.iter().skip(1));
    let rivals = pairs.find(|(first, second)| first.address == second.address);
    Ok(rivals.map(|(name, _)| name.address.index()))
}

/// The hashes that keys and the newest epoch marker give for the last block of a log of `end` blocks.
fn last_hashes(archive: &Archive, end: u64) -> Result<Vec<Hash>, RestoreError> {
    let mut hashes = Vec::new();
    for listed in archive.list_log(end - 1)? {
        if listed.object.blocks.end == end && listed.shared_blocks.is_none_or(|it| end <= it) {
            hashes.push(listed.object.root);
        }
    }
    if let Some(newest) = archive.epoch_markers(0)?.last() {
        let marker = MetadataError::allow_lost(archive.read_epoch_marker(newest))?;
        let head = marker.map(|it| it.head).filter(|it| it.blocks == end);
        hashes.extend(head.map(|it| it.hash));
    }
    Ok(hashes)
}

fn has_same_block(first: &Source, second: &Source, index: u64) -> Result<bool, RestoreError> {
    let theirs = blocks_at(second, index)?;
    Ok(blocks_at(first, index)?
        .iter()
        .any(|it| theirs.contains(it)))
}

/// The head of the log at each intact block that a source's archives have at `index`.
fn blocks_at(source: &Source, index: u64) -> Result<Vec<Head>, RestoreError> {
    let mut heads = Vec::new();
    for _ in 0..ATTEMPTS {
        for archive in source.archives() {
            let part = archive.log_part(index / source.part_blocks())?;
            let blocks = part.into_iter().filter_map(LogBlock::parse);
            heads.extend(blocks.filter(|it| it.index() == index).map(|it| it.head()));
        }
        if !heads.is_empty() {
            break;
        }
    }
    Ok(heads)
}
