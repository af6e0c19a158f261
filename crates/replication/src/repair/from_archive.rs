//! The archive as a source for repair. A repair asks the buckets for a block after it has asked the
//! peers, and before it tries to splice the block from damaged copies.
//!
//! Each bucket has its own job, so a bucket that hangs does not keep the other from answering. A
//! repair waits only briefly for the answers and then continues without them, but a late answer is
//! still used. An entry counts as lost only when every bucket has said that it lacks the block. An
//! outage alone is never treated as a loss.
//!
//! A bucket that lacks a log block can still help to splice it. It may have a damaged copy. And
//! splicing needs an earlier intact block to start from, and the only one left may be the last that
//! was archived.

use std::collections::BTreeMap;

use bytes::Bytes;
use mendlog_archive::{Archive, Miss};
use mendlog_replica_api::Lane;
use mendlog_replica_api::config::{MAX_ARCHIVE_FETCH_BLOCKS, SPLICE_DEPTHS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_store::{Address, Block, BlockRef};

use super::archive_search::{BucketSource, PerBucket};
use super::block_repair::BlockRepair;

/// The repairer's jobs on the buckets.
#[derive(Default)]
pub(super) struct ArchiveFetcher {
    running: PerBucket,
}

/// One bucket's answers for a set of blocks.
pub struct FetchedFromArchive {
    bucket: usize,
    answers: Vec<Answer>,
}

/// What one repair wants from a bucket.
struct Request {
    name: BlockRef,
    /// How many preceding log blocks to fetch with it.
    ancestors: u16,
    /// Whether to look for a block to start splicing from, if the bucket lacks this one.
    wants_splice_start: bool,
}

/// A bucket's answer to one [`Request`].
struct Answer {
    name: BlockRef,
    /// The block and the preceding blocks that were requested with it, newest first.
    chain: Result<Vec<Block>, Miss>,
    splice_start: Option<Block>,
    damaged_copies: Vec<(u64, Bytes)>,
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
                asked.push(Request {
                    name: block,
                    ancestors: repair.ancestors,
                    // This costs two more calls, so wait until a round has failed without it.
                    wants_splice_start: repair.rounds > 0,
                });
            }
            if !asked.is_empty() {
                self.running[bucket] = true;
                let archive = archive.clone();
                cx.run(Lane::Archive, "fetch from archive", move |_| {
                    Finished::FetchedFromArchive(Payload::new(FetchedFromArchive {
                        bucket,
                        answers: fetch(&archive, &asked),
                    }))
                });
            }
        }
    }

    /// Handles a bucket's answers, and returns the blocks to write.
    pub fn on_fetched(
        &mut self,
        cx: &mut Context,
        FetchedFromArchive { bucket, answers }: FetchedFromArchive,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) -> Vec<Block> {
        self.running[bucket] = false;
        let mut to_write = Vec::new();
        for answer in answers {
            let Some(repair) = wants
                .get_mut(&answer.name)
                .filter(|repair| repair.is_open())
            else {
                continue;
            };
            repair.archive.awaited[bucket] = false;
            if let Some(block) = answer.splice_start {
                repair.splice_starts[bucket] = Some(block);
            }
            if !answer.damaged_copies.is_empty() {
                repair.archived_copies[bucket] = answer.damaged_copies;
            }
            match answer.chain {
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

fn fetch(archive: &Archive, requests: &[Request]) -> Vec<Answer> {
    let names: Vec<BlockRef> = requests.iter().map(|request| request.name).collect();
    let found = archive.read(&names).into_iter().zip(requests);
    found
        .map(|(block, request)| Answer {
            name: request.name,
            splice_start: match (&block, request.name.address) {
                (Err(Miss::Missing), Address::Log(index)) if request.wants_splice_start => {
                    last_block_before(archive, index)
                }
                _ => None,
            },
            damaged_copies: match &block {
                Err(Miss::Missing) => archive.damaged_copies(&[request.name]).unwrap_or_default(),
                _ => Vec::new(),
            },
            chain: block.map(|it| with_ancestors(archive, it, request.ancestors)),
        })
        .collect()
}

/// Returns the bucket's last log block before `index`, from which splicing can start.
/// Its hash is not known, so it is only a hint: the wanted block's hash verifies what is spliced.
fn last_block_before(archive: &Archive, index: u64) -> Option<Block> {
    // List the nearer keys first, since a whole archive has millions.
    let mut depth = u64::from(SPLICE_DEPTHS.into_iter().max()?);
    let last = loop {
        let first = index.saturating_sub(depth);
        let end = archive.last_listed(first..index).ok()?.min(index);
        if end > first || first == 0 {
            break (first..end).next_back()?;
        }
        depth = depth.saturating_mul(4);
    };
    archive.read_unverified(&[Address::Log(last)]).pop()
}

/// Returns a log `block` followed by up to `count` of the blocks before it, newest first. Each is
/// verified against the parent hash in its successor. They may come from several parts, since
/// otherwise a replay of pruned history would need a whole search, through every peer, for each part.
fn with_ancestors(archive: &Archive, block: Block, count: u16) -> Vec<Block> {
    let index = block.address().index();
    let earlier = archive.last_log_parts(index.saturating_sub(count.into())..index);
    let mut chain = vec![block];
    for candidate in earlier.into_iter().rev() {
        if chain.len() <= usize::from(count) && candidate.hash() == chain[chain.len() - 1].parent()
        {
            chain.push(candidate);
        }
    }
    chain
}
