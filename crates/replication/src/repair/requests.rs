//! Chooses which peer to ask for which blocks, and tracks the outstanding requests.
//!
//! Each peer has only a few requests outstanding, so a slow peer delays few blocks. Urgent requests
//! have their own limit, so an urgent repair never waits behind a state transfer.
//!
//! A peer whose disk hangs is still reachable, but the failure detector marks it *unresponsive*.
//! Once a majority lacks a block, the search does not wait for an unresponsive peer. The peer is
//! still asked, and a late response from it is accepted.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_cluster::failure_detector::FailureDetector;
use mendlog_replica_api::config::{
    BULK_REQUEST_BLOCKS, MAX_BLOCK_REQUESTS_PER_PEER, RequestSize, SMALL_RESPONSE_ANCESTORS,
    URGENT_REQUEST_BLOCKS,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, RequestBlocks};
use mendlog_store::{Address, BlockRef, PruneFloor};

use super::block_repair::{BlockRepair, RepairPhase, Stage};
use super::depths::Depths;

/// The outstanding requests for blocks, by number.
#[derive(Default)]
pub(super) struct BlockRequests {
    outstanding: BTreeMap<u64, Outstanding>,
    /// The number of the newest request.
    numbered: u64,
    pub depths: Depths,
}

/// The peers that can be asked, and what the failure detector says about them.
#[derive(Clone, Copy)]
pub(super) struct RepairPeers {
    pub reachable: ReplicaSet,
    pub punctual: ReplicaSet,
    pub slow: ReplicaSet,
    pub unresponsive: ReplicaSet,
    pub primary: Option<ReplicaId>,
    /// Each peer's prune floor, according to its gossip.
    pub floors: [PruneFloor; ReplicaId::LIMIT as usize],
    pub round_trips: [Duration; ReplicaId::LIMIT as usize],
}

impl RepairPeers {
    /// The reachable peers that say that they have pruned the block at `address`.
    fn that_pruned(&self, address: Address) -> ReplicaSet {
        let has_pruned = |peer: &ReplicaId| self.floors[peer.index()].covers(address);
        self.reachable.iter().filter(has_pruned).collect()
    }
}

struct Outstanding {
    source_peer: ReplicaId,
    urgent: bool,
    request: RequestBlocks,
    /// The blocks whose searches wait for the response. See [`Kind::piece_last`].
    wanted: Vec<BlockRef>,
    /// How many requests of its urgency the peer had once it was sent.
    depth: usize,
    round_trip: Duration,
    sent_at: Instant,
    until: Instant,
}

/// The properties of a request for blocks. Several searches can share one request only if they need
/// the same properties.
#[derive(Clone, Copy, PartialEq)]
struct Kind {
    phase: RepairPhase,
    urgent: bool,
    tried: ReplicaSet,
    /// The peers that say that they have pruned the block.
    pruned_by: ReplicaSet,
    ancestors: u16,
    /// The index of the last block of a [piece](BlockRepair::piece). The request names that address
    /// with the wanted block's hash, so the peer finds no such block and sends its copies.
    piece_last: Option<u64>,
    /// Whether unresponsive peers need not be waited for.
    skips_unresponsive: bool,
}

impl Kind {
    /// The kind of request that a search needs, or `None` if the search is not ready to ask a peer.
    fn of(
        cx: &Context,
        block: BlockRef,
        repair: &BlockRepair,
        sources: &RepairPeers,
    ) -> Option<Self> {
        let Stage::ToAsk(phase) = repair.stage else {
            return None;
        };
        let piece = repair
            .piece()
            .filter(|_| phase == RepairPhase::DamagedCopies);
        let ancestors = match (&piece, phase) {
            (Some(piece), _) => (piece.end - piece.start - 1) as u16,
            (None, RepairPhase::DamagedCopies) => repair.reach,
            (None, RepairPhase::Intact) => repair.ancestors,
        };
        Some(Self {
            phase,
            urgent: repair.urgent,
            tried: repair.tried,
            pruned_by: sources.that_pruned(block.address),
            ancestors,
            piece_last: piece.map(|it| it.end - 1),
            skips_unresponsive: repair.may_skip_unresponsive(cx),
        })
    }

    /// The most blocks that one request of this kind may name. A request that also asks for
    /// preceding log blocks names only one.
    fn limit(self) -> usize {
        match self {
            _ if self.ancestors > 0 || self.piece_last.is_some() => 1,
            Self { urgent: true, .. } => URGENT_REQUEST_BLOCKS,
            Self { urgent: false, .. } => BULK_REQUEST_BLOCKS,
        }
    }

    /// How long a peer has to answer. The timeout grows with each round, to allow for slow links: a
    /// damaged copy is useless for splicing if it arrives after its round has ended.
    ///
    /// The timeout does not grow for a table's block that a majority lacks. An intact copy is
    /// accepted however late it arrives, and a short timeout detects the loss sooner.
    fn timeout(self, cx: &Context, blocks: &[BlockRef], rounds: u32) -> Duration {
        let size = match blocks.len() {
            _ if self.ancestors > SMALL_RESPONSE_ANCESTORS => RequestSize::Large,
            _ if self.urgent => RequestSize::Urgent,
            ..=URGENT_REQUEST_BLOCKS => RequestSize::Small,
            _ => RequestSize::Large,
        };
        let is_derived = matches!(blocks[0].address, Address::Table(..));
        let rounds = if self.skips_unresponsive && is_derived {
            0
        } else {
            rounds
        };
        cx.tuning.block_request_timeout(size, rounds)
    }
}

impl BlockRequests {
    /// Sends requests for the searches that are ready to ask a peer. Returns whether any search
    /// skipped an unresponsive peer, and so may be able to continue at once.
    pub fn send(
        &mut self,
        cx: &mut Context,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
        sources: RepairPeers,
    ) -> bool {
        let mut passed_over = false;
        let mut waiting: Vec<(Kind, BlockRef, &mut BlockRepair)> = wants
            .iter_mut()
            .filter_map(|(&block, repair)| {
                Some((Kind::of(cx, block, repair, &sources)?, block, repair))
            })
            .collect();
        // Only adjacent searches can share a request. In a state transfer, urgent and other blocks
        // alternate within each segment's index, so separate the two groups first.
        waiting.sort_by_key(|(kind, ..)| !kind.urgent);
        for alike in waiting.chunk_by_mut(|a, b| a.0 == b.0) {
            let kind = alike[0].0;
            for group in alike.chunks_mut(kind.limit()) {
                let Some(source_peer) = self.choose(cx, kind, sources) else {
                    break;
                };
                let awaited =
                    !(kind.skips_unresponsive && sources.unresponsive.contains(source_peer));
                passed_over |= !awaited;
                let blocks: Vec<BlockRef> = group.iter().map(|&(_, block, _)| block).collect();
                if awaited || self.load(source_peer, kind) == 0 {
                    let timeout = if awaited {
                        kind.timeout(cx, &blocks, group[0].2.rounds)
                    } else {
                        cx.tuning.timeout
                    };
                    let round_trip = sources.round_trips[source_peer.index()];
                    self.request(cx, source_peer, round_trip, kind, blocks, cx.now + timeout);
                }
                for (_, _, repair) in group.iter_mut() {
                    repair.tried = repair.tried.with(source_peer);
                    if awaited {
                        repair.stage = Stage::Asked(kind.phase, self.numbered);
                    }
                }
            }
        }
        passed_over
    }

    /// The block on whose behalf the request with this number has named `name`.
    pub fn wanted_for(&self, number: u64, name: BlockRef) -> BlockRef {
        match self.outstanding.get(&number) {
            Some(it) if it.request.blocks == [name] => it.wanted[0],
            _ => name,
        }
    }

    /// Notes how promptly `peer` has answered a request with this many `blocks`.
    pub fn time_answer(&mut self, cx: &Context, peer: ReplicaId, number: u64, blocks: usize) {
        let request = self.outstanding.get(&number);
        if let Some(request) = request.filter(|it| it.source_peer == peer && !it.urgent) {
            let took = (cx.now - request.sent_at).saturating_sub(request.round_trip);
            self.depths.on_answer(peer, request.depth, blocks, took);
        }
    }

    /// Closes a request that has been answered. Call it after the blocks in the response have been
    /// handled. Any requested block that is still wanted was not in the response, so the peer is
    /// recorded as lacking it.
    pub fn answered(
        &mut self,
        source_peer: ReplicaId,
        number: u64,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
        detector: &mut FailureDetector,
    ) {
        let request = self.outstanding.get(&number);
        let is_in_time = request.is_some_and(|request| request.source_peer == source_peer);
        detector.on_response(source_peer, self.numbered, is_in_time);
        if is_in_time {
            self.close(number, ReplicaSet::NONE.with(source_peer), wants);
        }
    }

    /// Closes the requests that have timed out, or whose peer has become unreachable.
    pub fn expire(
        &mut self,
        cx: &Context,
        reachable: ReplicaSet,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
        detector: &mut FailureDetector,
    ) {
        let is_over = |request: &Outstanding| {
            cx.now >= request.until || !reachable.contains(request.source_peer)
        };
        while let Some((&number, request)) = self
            .outstanding
            .iter()
            .find(|(_, request)| is_over(request))
        {
            detector.on_request_timeout(cx, request.source_peer, number);
            self.depths.on_timeout(request.source_peer);
            self.close(number, ReplicaSet::NONE, wants);
        }
    }

    /// Resends unanswered urgent requests whose responses are small, so that a lost message delays
    /// a repair by less than a whole timeout.
    pub fn repeat(&mut self, cx: &mut Context) {
        for Outstanding {
            source_peer,
            urgent,
            request,
            sent_at,
            ..
        } in self.outstanding.values_mut()
        {
            if *urgent
                && request.ancestors <= SMALL_RESPONSE_ANCESTORS
                && cx.now - *sent_at >= cx.tuning.gossip_period()
            {
                *sent_at = cx.now;
                cx.send(*source_peer, Body::RequestBlocks(request.clone()));
            }
        }
    }

    /// Removes a request, and lets its searches go on to the next peer.
    fn close(
        &mut self,
        number: u64,
        denied: ReplicaSet,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) {
        for block in self
            .outstanding
            .remove(&number)
            .map(|it| it.wanted)
            .unwrap_or_default()
        {
            if let Some(repair) = wants.get_mut(&block)
                && let Stage::Asked(phase, asked) = repair.stage
                && asked == number
            {
                repair.stage = Stage::ToAsk(phase);
                repair.denied = repair.denied.iter().chain(denied.iter()).collect();
            }
        }
    }

    /// Picks the peer to ask next, among the reachable peers not yet tried. Peers that are
    /// responsive and recently heard from come first, and backups come before the primary. Among
    /// equals, the least busy is chosen.
    ///
    /// A peer that has pruned the block is asked after the responsive peers that have not. It is
    /// still asked, because gossip alone must not make a block count as lost.
    fn choose(&self, cx: &Context, kind: Kind, sources: RepairPeers) -> Option<ReplicaId> {
        let RepairPeers {
            reachable,
            punctual,
            slow,
            unresponsive,
            primary,
            ..
        } = sources;
        let untried = reachable.minus(kind.tried);
        let rank = |peer: ReplicaId| {
            let is_primary = Some(peer) == primary;
            (
                unresponsive.contains(peer),
                kind.pruned_by.contains(peer),
                !punctual.contains(peer),
                is_primary && !kind.urgent,
                slow.contains(peer),
                is_primary,
            )
        };
        let best = untried.iter().map(rank).min()?;
        let is_free = |peer| {
            let depth = if kind.urgent {
                MAX_BLOCK_REQUESTS_PER_PEER
            } else {
                self.depths.of(peer)
            };
            self.load(peer, kind) < depth || kind.skips_unresponsive && unresponsive.contains(peer)
        };
        let last = ReplicaId((self.numbered % cx.members.voters().len() as u64) as u8);
        let free = untried
            .iter()
            .filter(|&peer| rank(peer) == best && is_free(peer));
        free.min_by_key(|&peer| (self.load(peer, kind), cx.members.turn(last, peer)))
    }

    /// How many requests of this urgency a peer has outstanding.
    fn load(&self, source_peer: ReplicaId, kind: Kind) -> usize {
        self.outstanding
            .values()
            .filter(|request| (request.source_peer, request.urgent) == (source_peer, kind.urgent))
            .count()
    }

    fn request(
        &mut self,
        cx: &mut Context,
        source_peer: ReplicaId,
        round_trip: Duration,
        kind: Kind,
        wanted: Vec<BlockRef>,
        until: Instant,
    ) {
        let named = |block: &BlockRef| BlockRef {
            address: kind.piece_last.map_or(block.address, Address::Log),
            hash: block.hash,
        };
        let blocks = wanted.iter().map(named).collect();
        self.numbered += 1;
        let number = self.numbered;
        let damaged_copies = kind.phase == RepairPhase::DamagedCopies;
        let request = RequestBlocks {
            asker: cx.boot,
            number,
            blocks,
            ancestors: kind.ancestors,
            damaged_copies,
        };
        cx.send(source_peer, Body::RequestBlocks(request.clone()));
        let depth = self.load(source_peer, kind) + 1;
        self.outstanding.insert(
            number,
            Outstanding {
                source_peer,
                urgent: kind.urgent,
                request,
                wanted,
                depth,
                round_trip,
                sent_at: cx.now,
                until,
            },
        );
    }
}
