//! Serves peers' requests for blocks, and their pulls of the log.
//!
//! Even a replica that has just restarted or is rebuilding serves blocks, because the requester
//! verifies each block against its hash. If a block that was requested by address and hash is
//! damaged here too, the request does not start a repair on this replica. So repairs cannot cascade
//! from peer to peer.

use std::collections::VecDeque;
use std::ops::Range;

use mendlog_base::{ReplicaId, View};
use mendlog_datadir::walk::{walk_back, walk_overflow};
use mendlog_replica_api::Lane;
use mendlog_replica_api::config::{
    MAX_DAMAGED_COPIES_PER_RESPONSE, MAX_QUEUED_BLOCK_REQUESTS, MAX_RESPONSE_BLOCKS,
    MAX_SERVE_JOBS, URGENT_REQUEST_BLOCKS,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replica_api::message::{Blocks, Body, RequestBlocks};
use mendlog_state::SegmentIndex;
use mendlog_store::{
    Address, Batch, Block, BlockRef, Damage, LogBlock, MAX_BATCH_BLOCKS, PruneFloor, Store,
};

use super::Log;

/// How many blocks are read at a time to find the end of a part's last batch.
const READ_ON_BLOCKS: usize = 16;

/// The batches that a pull asks for.
#[derive(Clone, Copy)]
pub struct Wanted {
    /// The first block at which one may begin.
    pub from: u64,
    /// The block before which the last must begin, if the pull is for less than an answer can hold.
    pub until: Option<u64>,
}

/// The peers' requests that are waiting or being read from the disk.
#[derive(Default)]
pub struct BlockServer {
    waiting: VecDeque<(ReplicaId, Request)>,
    running: usize,
    /// How many of those jobs serve requests that are not urgent.
    running_large: usize,
}

/// How much the log needs this replica's disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiskLoad {
    /// Nothing is being committed.
    Idle,
    /// Large requests take turns with other background work.
    InUse,
    /// Appends are slow, so large requests are also served one at a time.
    Strained,
}

enum Request {
    Blocks(RequestBlocks),
    /// A peer's pull, which may need the log blocks in `range`. The other fields supply the expected hashes with
    /// which those blocks are verified as they are read.
    Log {
        view: View,
        wanted: Wanted,
        range: Range<u64>,
        history: Vec<SegmentIndex>,
        tail: Vec<BlockRef>,
        committed: u64,
    },
}

/// A response that is ready to send.
pub struct Served {
    to: ReplicaId,
    reply: Body,
    was_large: bool,
    /// Damage that was found while reading this replica's committed log.
    damage: Option<Damage>,
}

impl BlockServer {
    /// Queues a peer's request for blocks, each given by its address and hash. Blocks beyond the
    /// first [`MAX_RESPONSE_BLOCKS`] are ignored.
    pub fn on_request_blocks(&mut self, from: ReplicaId, mut request: RequestBlocks) {
        request.blocks.truncate(MAX_RESPONSE_BLOCKS);
        self.enqueue(from, Request::Blocks(request));
    }

    /// Queues a peer's pull of the log of `view`. `ours` is this replica's
    /// own view.
    ///
    /// Only blocks that are known to be in the log of `view` are served. If this replica is in that
    /// view, those are the blocks that it has matched with the primary's. If it is in an earlier
    /// view, they are its committed blocks.
    ///
    /// A replica in a later view serves nothing, since the requester would then ack the later
    /// view's entries to a deposed primary. A replica whose log may have forked also serves nothing
    /// (rule 17).
    #[allow(
        clippy::too_many_arguments,
        reason = "three are the request, and the rest describe this replica"
    )]
    pub fn on_pull(
        &mut self,
        to: ReplicaId,
        view: View,
        Wanted { from, until }: Wanted,
        ours: View,
        log: &Log,
        segments: &[SegmentIndex],
        floor: PruneFloor,
    ) {
        let end = match log.matched() {
            _ if !log.is_proven_unforked() => 0,
            // Serve nothing below the prune floor. The requester must get that history from another
            // peer, or skip it by state transfer.
            _ if from < floor.blocks => 0,
            Some(matched) if matched.view == view => matched.head.blocks,
            _ if ours <= view => log.commit().blocks,
            _ => 0,
        };
        let most = MAX_BATCH_BLOCKS as u64;
        let until = until.map(|it| it.clamp(from, from.saturating_add(most)));
        // Only the block before a part shows whether a batch begins with it.
        let first = from - u64::from(until.is_some() && from > floor.blocks);
        let range = first..end.min(until.unwrap_or(from).saturating_add(most));
        let later = &segments[segments.partition_point(|segment| segment.end.blocks <= first)..];
        let history = later
            .iter()
            .take_while(|segment| segment.start.blocks < range.end)
            .copied()
            .collect();
        let tail = log.tail().names(first.max(log.tail().base())..range.end);
        self.enqueue(
            to,
            Request::Log {
                view,
                wanted: Wanted { from, until },
                range,
                history,
                tail,
                committed: log.commit().blocks,
            },
        );
    }

    /// Starts a job for each waiting request, until [`MAX_SERVE_JOBS`] are running. Large requests give
    /// way to the disk's other work, so that a peer that is catching up does not slow the quorum.
    pub fn poll(&mut self, cx: &mut Context, disk: DiskLoad) {
        while self.running < MAX_SERVE_JOBS
            && let Some((to, request)) = self.waiting.pop_front_if(|(_, request)| {
                request.is_urgent() || disk != DiskLoad::Strained || self.running_large == 0
            })
        {
            self.running += 1;
            let is_large = !request.is_urgent();
            self.running_large += usize::from(is_large);
            let lane = if request.is_urgent() {
                Lane::Read
            } else {
                Lane::Background
            };
            let yields = is_large && disk != DiskLoad::Idle;
            cx.run_yielding(lane, "serve", yields, move |store| {
                Finished::Served(Payload::new(request.serve(store, to)))
            });
        }
    }

    /// Sends a response. Returns any damage that was found, for the caller to have repaired.
    pub fn on_served(&mut self, cx: &mut Context, served: Served) -> Option<Damage> {
        self.running -= 1;
        self.running_large -= usize::from(served.was_large);
        cx.send(served.to, served.reply);
        served.damage
    }

    fn enqueue(&mut self, from: ReplicaId, request: Request) {
        match self.waiting.len() {
            MAX_QUEUED_BLOCK_REQUESTS.. => {}
            _ if request.is_urgent() => self.waiting.push_front((from, request)),
            _ => self.waiting.push_back((from, request)),
        }
    }
}

impl Request {
    fn is_urgent(&self) -> bool {
        match self {
            Self::Blocks(request) => request.blocks.len() <= URGENT_REQUEST_BLOCKS,
            Self::Log { wanted, range, .. } => {
                let end = wanted.until.unwrap_or(u64::MAX).min(range.end);
                end.saturating_sub(wanted.from) <= URGENT_REQUEST_BLOCKS as u64
            }
        }
    }

    fn serve(self, store: &Store, to: ReplicaId) -> Served {
        let was_large = !self.is_urgent();
        match self {
            Self::Blocks(request) => Served {
                to,
                reply: Body::Blocks(response(store, &request)),
                was_large,
                damage: None,
            },
            Self::Log {
                view,
                wanted,
                range,
                history,
                tail,
                committed,
            } => {
                let (batches, damage) = read_log(store, wanted, &range, &history, tail);
                let is_ours = |damage: &Damage| match damage.block.address {
                    Address::Log(index) => index < committed,
                    Address::Table(..) => true,
                };
                Served {
                    to,
                    reply: Body::Pulled {
                        view,
                        from: wanted.from,
                        batches,
                    },
                    was_large,
                    damage: damage.filter(is_ours),
                }
            }
        }
    }
}

/// Builds the response to a request: the blocks that are intact here, and, if requested, the
/// preceding log blocks or the damaged copies.
fn response(store: &Store, request: &RequestBlocks) -> Blocks {
    let mut response = Blocks {
        asker: request.asker,
        number: request.number,
        blocks: Vec::new(),
        ancestors: Vec::new(),
        damaged_copies: Vec::new(),
    };
    for (&name, found) in request.blocks.iter().zip(store.read_each(&request.blocks)) {
        match found.ok().or_else(|| store.read_overflow(name)) {
            Some(block) => response.blocks.push(block),
            None if request.damaged_copies && matches!(name.address, Address::Log(_)) => {
                let most = MAX_DAMAGED_COPIES_PER_RESPONSE.div_ceil(request.blocks.len() as u64);
                let damaged_copies =
                    store.raw_blocks_through(name.address.index(), request.ancestors.into(), most);
                response.damaged_copies.push((
                    name,
                    damaged_copies
                        .filter(|(_, copy)| copy.iter().any(|&byte| byte != 0))
                        .collect(),
                ));
            }
            None => {}
        }
    }
    if let [block] = &response.blocks[..]
        && let Address::Log(index @ 1..) = block.address()
    {
        let parent = BlockRef {
            address: Address::Log(index - 1),
            hash: block.parent(),
        };
        let wanted = u64::from(request.ancestors).min(MAX_RESPONSE_BLOCKS as u64);
        let walked = walk_back(store, parent, wanted, |block| block);
        let overflowed = walk_overflow(store, walked.next, wanted - walked.found.len() as u64);
        response.ancestors = [walked.found, overflowed].concat();
    }
    response
}

/// Reads as many of the `wanted` batches as lie within `range` and fit in an answer. Also returns the damage that
/// stopped the read, if any.
fn read_log(
    store: &Store,
    wanted: Wanted,
    range: &Range<u64>,
    history: &[SegmentIndex],
    tail: Vec<BlockRef>,
) -> (Vec<Batch>, Option<Damage>) {
    let mut names = Vec::new();
    for segment in history {
        match segment.log_blocks(store, range.clone()) {
            Ok(more) => names.extend(more),
            Err(damage) => return (Vec::new(), Some(damage)),
        }
    }
    names.extend(tail);
    let (found, unwanted) = match wanted.until {
        Some(until) => read_part(
            store,
            &names,
            until - range.start,
            wanted.from > range.start,
        ),
        None => (store.read_each(&names), 0),
    };
    let damage = found.iter().find_map(|block| block.as_ref().err().copied());
    // A pull ahead may begin inside an attachment, where no batch can.
    let is_inside =
        |block: &Block| LogBlock::parse(block.clone()).is_some_and(|it| it.begins_inside_entry());
    let blocks = found.into_iter().skip(unwanted).take(MAX_BATCH_BLOCKS);
    let blocks = blocks.map_while(Result::ok);
    (Batch::split(blocks.skip_while(is_inside)), damage)
}

/// Reads the first `count` of `names`, and on to the end of the last batch that begins among them. Also
/// returns how many of the blocks belong to an earlier batch, as the first does if it `looks_back`.
fn read_part(
    store: &Store,
    names: &[BlockRef],
    count: u64,
    looks_back: bool,
) -> (Vec<Result<Block, Damage>>, usize) {
    let is_last = |found: &Result<Block, Damage>| {
        let block = found.clone().ok().and_then(LogBlock::parse);
        block.is_none_or(|it| it.ends_batch())
    };
    let through_last = |found: &[_]| {
        found
            .iter()
            .position(is_last)
            .map_or(found.len(), |it| it + 1)
    };
    let (part, later) = names.split_at(names.len().min(count as usize));
    let mut found = store.read_each(part);
    let unwanted = if looks_back { through_last(&found) } else { 0 };
    for names in later.chunks(READ_ON_BLOCKS) {
        if found[unwanted..].last().is_none_or(is_last) {
            break;
        }
        let mut more = store.read_each(names);
        more.truncate(through_last(&more));
        found.append(&mut more);
    }
    (found, unwanted)
}
