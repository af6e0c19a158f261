//! The archive as a source for repair. A repair asks the buckets for a block after it has asked the
//! peers, and before it tries to splice the block from damaged copies.
//!
//! Each bucket has its own job, so a bucket that hangs does not keep the other from answering. A
//! repair waits only briefly for the answers and then continues without them, but a late answer is
//! still used. An entry counts as lost only when every bucket has said that it lacks the block. An
//! outage alone is never treated as a loss.

use std::collections::BTreeMap;

use mendlog_archive::{Archive, Miss};
use mendlog_store::{Block, BlockRef};

use super::archive_search::{BucketSource, PerBucket};
use super::block_repair::BlockRepair;
use crate::Lane;
use crate::config::MAX_ARCHIVE_FETCH_BLOCKS;
use crate::context::Context;
use crate::job::{Finished, Payload};

/// The repairer's jobs on the buckets.
#[derive(Default)]
pub(super) struct ArchiveFetcher {
    running: PerBucket,
}

/// One bucket's answers for a set of blocks. Each log block that was found is followed by the
/// preceding blocks that were requested with it, newest first.
pub(crate) struct FetchedFromArchive {
    bucket: usize,
    results: Vec<(BlockRef, Result<Vec<Block>, Miss>)>,
}

impl ArchiveFetcher {
    /// Starts a fetch job for each bucket that is idle and has blocks waiting to be requested from
    /// it.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        buckets: &[BucketSource],
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) {
        for (bucket, &BucketSource { archive, .. }) in buckets.iter().enumerate() {
            if self.running[bucket] {
                continue;
            }
            let due = wants
                .iter_mut()
                .filter(|(_, repair)| repair.archive.to_ask[bucket] && repair.is_open());
            let mut asked = Vec::new();
            for (&block, repair) in due.take(MAX_ARCHIVE_FETCH_BLOCKS) {
                repair.archive.to_ask[bucket] = false;
                asked.push((block, repair.ancestors));
            }
            if !asked.is_empty() {
                self.running[bucket] = true;
                let archive = archive.clone();
                cx.run(Lane::Archive, "fetch from archive", move |_| {
                    Finished::FetchedFromArchive(Payload::new(FetchedFromArchive {
                        bucket,
                        results: fetch(&archive, &asked),
                    }))
                });
            }
        }
    }

    /// Handles a bucket's answers, and returns the blocks to write.
    pub fn on_fetched(
        &mut self,
        cx: &mut Context,
        FetchedFromArchive { bucket, results }: FetchedFromArchive,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) -> Vec<Block> {
        self.running[bucket] = false;
        let mut to_write = Vec::new();
        for (name, result) in results {
            let Some(repair) = wants.get_mut(&name).filter(|repair| repair.is_open()) else {
                continue;
            };
            repair.archive.awaited[bucket] = false;
            match result {
                Ok(chain) => {
                    cx.counters.blocks_from_archive += chain.len() as u64;
                    to_write.extend(repair.take(chain));
                }
                Err(Miss::Missing) => repair.archive.undecided[bucket] = false,
                Err(Miss::Unavailable(_)) => {}
            }
        }
        to_write
    }
}

fn fetch(
    archive: &Archive,
    asked: &[(BlockRef, u16)],
) -> Vec<(BlockRef, Result<Vec<Block>, Miss>)> {
    let names: Vec<BlockRef> = asked.iter().map(|&(name, _)| name).collect();
    let found = archive.read(&names).into_iter().zip(asked);
    found
        .map(|(block, &(name, ancestors))| {
            (name, block.map(|it| with_ancestors(archive, it, ancestors)))
        })
        .collect()
}

/// Returns a log `block` followed by up to `count` of the blocks before it in the same archive
/// part, newest first. Each is verified against the parent hash in its successor.
fn with_ancestors(archive: &Archive, block: Block, count: u16) -> Vec<Block> {
    let part = block.address().index() / archive.part_blocks();
    let earlier = if count > 0 {
        archive.log_part(part).unwrap_or_default()
    } else {
        Vec::new()
    };
    let mut chain = vec![block];
    for candidate in earlier.into_iter().rev() {
        if chain.len() <= usize::from(count) && candidate.hash() == chain[chain.len() - 1].parent()
        {
            chain.push(candidate);
        }
    }
    chain
}
