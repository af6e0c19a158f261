//! Takes the end of the log from the surviving disks, since the archive lags slightly behind the
//! cluster.
//!
//! This module uses [`recovery`] to choose the log and to prove that it is complete. Unlike in a
//! recovery, the disks are only read, and their blocks go to a new cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Position, ReplicaId};
use mendlog_datadir::Cluster;
use mendlog_datadir::superblock::checkpoints_on_disk;
use mendlog_state::Checkpoint;
use mendlog_store::{Address, Disk, LogBlock};

use super::chain::Chain;
use super::extent::parts;
use super::source::Source;
use super::{Host, RestoreError, Stage};
use crate::recovery::{self, Assignment, RecoveryError, Report, Survey, Verdict};

/// The evidence on whether the log that was found on the surviving disks has every acknowledged
/// entry, and how much of that log cannot be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SalvageReport {
    /// How many disks are *witnesses*: their superblocks show that they acknowledged nothing beyond
    /// the log that was found.
    pub witnesses: u8,
    /// How many witnesses are needed to prove that no acknowledged entry is lost. It is the
    /// smallest number of replicas that overlaps every majority.
    pub witnesses_needed: u8,
    /// Whether every acknowledged entry is in the log that was found, assuming that no witness has
    /// been rolled back to an older copy of its disk. It is false if there are too few witnesses,
    /// if a block has no intact copy, or if the disks' log does not continue the archive's.
    pub is_complete: bool,
    /// How many blocks of the disks' log cannot be restored, because they come at or after a block
    /// that has no intact copy.
    pub(super) stranded_blocks: u64,
}

/// What the surviving disks hold.
pub(super) struct Surveyed {
    pub report: Report,
    /// The commit point of each disk, in the order in which the disks were given.
    commits: Vec<Position>,
}

impl Surveyed {
    /// The head of the log at block `index`, from each disk that knows its copy to be committed.
    pub fn committed_at(&self, source: &Source, index: u64) -> Vec<Head> {
        let mut heads = Vec::new();
        for (disk, &committed) in source.disks().iter().zip(&self.commits) {
            let copies = disk.survey(Address::Log(index), 1);
            let blocks = copies.into_iter().flatten().filter_map(LogBlock::parse);
            heads.extend(
                blocks
                    .filter(|it| it.last() <= committed)
                    .map(|it| it.head()),
            );
        }
        heads
    }

    /// The head of the log at block `index`, from each disk that has an intact block there. If the
    /// chosen log ends there, it is only that log's head.
    pub fn held_at(&self, source: &Source, index: u64) -> Vec<Head> {
        if index + 1 == self.report.kept.blocks {
            return vec![self.report.kept];
        }
        let disks = source.disks().iter();
        let copies = disks.flat_map(|disk| disk.survey(Address::Log(index), 1));
        let blocks = copies.flatten().filter_map(LogBlock::parse);
        blocks.map(|it| it.head()).collect()
    }
}

/// Surveys the disks, and chooses the log to keep. A disk that has lost its superblock is assumed
/// to belong to the same cluster as the other disks, or to `cluster` if no disk has a superblock.
pub(super) fn survey(
    disks: &[Arc<dyn Disk>],
    cluster: Option<Cluster>,
) -> Result<Surveyed, RestoreError> {
    let blame = |nth| move |error| RestoreError::Salvage(Some(nth), error);
    let mut surveys = Vec::new();
    let mut unassigned = Vec::new();
    for (nth, disk) in disks.iter().enumerate() {
        match Survey::take_for_salvage(disk.clone(), None) {
            Err(RecoveryError::Unassigned) => unassigned.push(nth),
            survey => surveys.push((nth, survey.map_err(blame(nth))?)),
        }
    }
    // Give each disk without a superblock any unused replica number. The choice does not matter,
    // since such a disk never counts toward the proof that the log is complete.
    if let Some(cluster) = surveys
        .first()
        .map(|(_, it)| it.cluster().clone())
        .or(cluster)
    {
        let taken: Vec<ReplicaId> = surveys.iter().map(|(_, it)| it.replica()).collect();
        let free = (0..ReplicaId::LIMIT)
            .map(ReplicaId)
            .filter(|it| !taken.contains(it));
        for (nth, replica) in unassigned.into_iter().zip(free) {
            let assignment = Assignment {
                cluster: cluster.clone(),
                replica,
                label: 0,
            };
            let survey = Survey::take_for_salvage(disks[nth].clone(), Some(&assignment));
            surveys.push((nth, survey.map_err(blame(nth))?));
        }
    }
    let (places, surveys): (Vec<usize>, Vec<Survey>) = surveys.into_iter().unzip();
    let plan = recovery::Plan::new(&surveys).map_err(|error| RestoreError::Salvage(None, error))?;
    let mut commits = vec![Position(0); disks.len()];
    let mut given = Vec::new();
    for (nth, survey) in places.into_iter().zip(&surveys) {
        let mut reports = plan.report().disks.iter();
        let own = reports.find(|it| it.replica == survey.replica());
        commits[nth] = own.map_or(Position(0), |it| it.committed);
        plan.compare_commits(disks[nth].clone(), survey.replica())
            .map_err(blame(nth))?;
        given.push((survey.replica(), disks[nth].clone()));
    }
    // A disk whose log cannot be compared with the longest one is no witness. If most cannot, the
    // longest may be from a copy of the cluster.
    let plan = match plan.verify(&given, &[]) {
        Err(RecoveryError::Unchecked(_, unchecked)) if unchecked.len() * 2 <= given.len() => {
            recovery::Plan::with_unchecked(&surveys, unchecked)
        }
        verified => verified.map(|_| plan),
    };
    let plan = plan.map_err(|error| RestoreError::Salvage(None, error))?;
    let report = plan.report().clone();
    Ok(Surveyed { report, commits })
}

/// The checkpoints on the disks, oldest first, leaving out any beyond the end of the log that
/// `report` keeps. A restore without an archive starts from one of these.
pub(super) fn checkpoints(
    source: &Source,
    report: &Report,
) -> Result<Vec<Checkpoint>, RestoreError> {
    let mut found = Vec::new();
    for disk in source.disks() {
        found.extend(checkpoints_on_disk(disk, &disk.disk().list()?));
    }
    found.retain(|checkpoint| checkpoint.head.blocks <= report.kept.blocks);
    found.sort_by_key(|checkpoint| checkpoint.head.blocks);
    found.dedup();
    Ok(found)
}

/// Extends the chain to `end`, a point in the disks' log, if that log continues the chain. If some
/// block has no intact copy, the chain is extended only up to that block.
pub(super) fn extend(
    chain: &mut Chain,
    source: &Source,
    host: &dyn Host,
    disks: &Surveyed,
    end: Head,
) -> Result<SalvageReport, RestoreError> {
    let report = &disks.report;
    let (continues, stranded_blocks) = match extend_to_end(chain, source, host, report, end) {
        Err(RestoreError::Missing(Address::Log(lost))) => {
            extend_to_hole(chain, source, disks, lost);
            (false, end.blocks - chain.end().blocks)
        }
        result => (result?, 0),
    };
    Ok(SalvageReport {
        witnesses: report.witnesses.len() as u8,
        witnesses_needed: report.witnesses_needed as u8,
        is_complete: continues && report.verdict != Verdict::NotProven,
        stranded_blocks,
    })
}

/// Reads the disks' log backward from `last` to the end of the chain. If that log continues the
/// chain, this extends the chain and returns true. If it does not, this returns false, or fails if
/// the disks had committed at least as many blocks as the chain has, since the two logs have then
/// forked.
fn extend_to_end(
    chain: &mut Chain,
    source: &Source,
    host: &dyn Host,
    report: &Report,
    last: Head,
) -> Result<bool, RestoreError> {
    let start = chain.end();
    let mut waypoints = Vec::new();
    let mut end = last;
    let all: Vec<_> = parts(start.blocks..end.blocks, source.part_blocks()).collect();
    for part in all.into_iter().rev() {
        let blocks = source.log_run(part.start, end)?;
        let waypoint = blocks.last().cloned().and_then(LogBlock::parse);
        waypoints.extend(waypoint.map(|block| block.head()));
        end = Head {
            blocks: part.start,
            hash: blocks[0].parent(),
            ..end
        };
        host.progress(
            Stage::Salvaging,
            last.blocks - end.blocks,
            last.blocks - start.blocks,
        );
    }
    let continues = (end.blocks, end.hash) == (start.blocks, start.hash);
    if continues {
        waypoints
            .into_iter()
            .rev()
            .for_each(|waypoint| chain.push(waypoint));
    } else if report.committed.blocks >= start.blocks {
        return Err(RestoreError::Forked(start.position));
    }
    Ok(continues)
}

/// Extends the chain forward toward block `lost`, stopping early if the disks have no next block or
/// have two different ones. The blocks are followed forward because they cannot be verified
/// backward from the end of the log: the lost block holds the hash of the block before it.
///
/// An intact block may be a deposed primary's, in a place where another was committed. So a block
/// is taken only if its own disk knows it to be committed, or if it is from the latest view.
fn extend_to_hole(chain: &mut Chain, source: &Source, disks: &Surveyed, lost: u64) {
    let latest = disks.report.disks.iter().map(|it| it.log_view).max();
    let latest = latest.filter(|_| disks.report.verdict != Verdict::NotProven);
    for part in parts(chain.end().blocks..lost, source.part_blocks()) {
        let mut successors = BTreeMap::<Hash, Vec<Head>>::new();
        for (disk, &committed) in source.disks().iter().zip(&disks.commits) {
            let copies = disk.survey(Address::Log(part.start), (part.end - part.start) as usize);
            let is_kept = |block: &LogBlock| {
                block.last() <= committed || latest.is_some_and(|it| block.stamp().view >= it)
            };
            let blocks = copies.into_iter().flatten().filter_map(LogBlock::parse);
            for block in blocks.filter(is_kept) {
                successors
                    .entry(block.block().parent())
                    .or_default()
                    .push(block.head());
            }
        }
        let mut head = chain.end();
        while let Some(next) = successors.get(&head.hash)
            && next.iter().all(|it| *it == next[0])
        {
            head = next[0];
        }
        chain.push(head);
        if head.blocks < part.end {
            return;
        }
    }
}
