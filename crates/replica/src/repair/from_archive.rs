//! The archive as a source for repair. A block is asked of the buckets after the peers, and before
//! it is spliced.
//!
//! Each bucket has one job of its own, so one that hangs does not keep the other from answering. A
//! repair waits only briefly for the answers and then goes on without them, but a late one is still
//! used. An entry counts as lost only when every bucket has said that it lacks it: an outage is not
//! a loss.

use std::collections::BTreeMap;

use mendlog_archive::{Archive, Miss};
use mendlog_base::Instant;
use mendlog_store::{Address, Block, BlockRef};

use super::block_repair::BlockRepair;
use crate::config::{ARCHIVE_FETCH_PERIOD, MAX_ARCHIVE_FETCH_BLOCKS};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::{ArchiveConfig, Lane};

/// One flag for each bucket.
type PerBucket = [bool; ArchiveConfig::MAX_BUCKETS];

/// The repairer's jobs on the buckets.
#[derive(Default)]
pub(super) struct ArchiveFetcher {
    running: PerBucket,
}

/// How far the search of the archive for one block has got.
#[derive(Clone, Copy)]
pub(super) struct ArchiveSearch {
    /// The buckets that are yet to be asked in this round, and those whose answer is worth waiting
    /// for.
    to_ask: PerBucket,
    awaited: PerBucket,
    /// The buckets that may have a copy, because they have never said otherwise.
    undecided: PerBucket,
    asked_at: Option<Instant>,
}

/// One bucket's answers. Each block that it has comes with its wanted ancestors, newest first.
pub(crate) struct FetchedFromArchive {
    bucket: usize,
    results: Vec<(BlockRef, Result<Vec<Block>, Miss>)>,
}

impl ArchiveSearch {
    /// A search in which no bucket has been asked yet.
    pub const NEW: Self = Self {
        to_ask: [false; _],
        awaited: [false; _],
        undecided: [true; _],
        asked_at: None,
    };

    /// For a block that was known to be lost before a restart.
    pub const CONCLUDED: Self = Self {
        undecided: [false; _],
        ..Self::NEW
    };

    /// Asks the buckets again, unless that was done lately.
    pub fn begin_round(&mut self, now: Instant, buckets: &[BucketSource]) {
        let mut configured = PerBucket::default();
        let is_due = self
            .asked_at
            .is_none_or(|at| now - at >= ARCHIVE_FETCH_PERIOD);
        for (nth, &BucketSource { is_healthy, .. }) in buckets.iter().enumerate() {
            configured[nth] = true;
            self.to_ask[nth] |= is_due;
            self.awaited[nth] = is_due && is_healthy && self.undecided[nth];
        }
        if is_due {
            self.asked_at = Some(now);
        }
        self.undecided = std::array::from_fn(|nth| self.undecided[nth] && configured[nth]);
    }

    /// Whether the repair should wait a little longer before it goes on to splicing.
    pub fn is_awaited(&self, cx: &Context, block: BlockRef) -> bool {
        let wait = match block.address {
            Address::Log(_) => cx.tuning.archive_wait_for_log(),
            Address::Table(..) => cx.tuning.archive_wait_for_table(),
        };
        self.awaited.contains(&true) && self.asked_at.is_some_and(|at| cx.now - at < wait)
    }

    /// Whether every bucket has said that it has no intact copy.
    pub fn has_failed(&self) -> bool {
        !self.undecided.contains(&true)
    }
}

impl ArchiveFetcher {
    /// Starts a job for each bucket that has none, and has blocks to be asked for.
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
                .filter(|(_, want)| want.archive.to_ask[bucket] && want.is_open());
            let mut asked = Vec::new();
            for (&block, want) in due.take(MAX_ARCHIVE_FETCH_BLOCKS) {
                want.archive.to_ask[bucket] = false;
                asked.push((block, want.ancestors));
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

    /// Takes a bucket's answers, and returns the blocks to write.
    pub fn on_fetched(
        &mut self,
        cx: &mut Context,
        FetchedFromArchive { bucket, results }: FetchedFromArchive,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) -> Vec<Block> {
        self.running[bucket] = false;
        let mut to_write = Vec::new();
        for (name, result) in results {
            let Some(want) = wants.get_mut(&name).filter(|want| want.is_open()) else {
                continue;
            };
            want.archive.awaited[bucket] = false;
            match result {
                Ok(chain) => {
                    cx.counters.blocks_from_archive += chain.len() as u64;
                    to_write.extend(want.take(chain));
                }
                Err(Miss::Missing) => want.archive.undecided[bucket] = false,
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

/// Reads a log block, and up to `count` of those before it in the same part. Each is verified by
/// the parent hash in the next.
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

/// One of the archive's buckets, as a source of blocks.
#[derive(Clone, Copy)]
pub(crate) struct BucketSource<'a> {
    pub archive: &'a Archive,
    /// Whether its calls are succeeding, so that a repair should wait for its answer.
    pub is_healthy: bool,
}
