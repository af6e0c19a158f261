//! Whom to ask for what. Each source peer has only a few requests outstanding, so a slow one holds
//! up little, and repairs have places of their own, so they never wait behind a catch-up.
//!
//! A source peer whose disk hangs, or which cannot hear us, still gossips and so stays in touch.
//! Once a majority has said no, nothing waits for such a *mute* source peer. It is asked all the
//! same, and a late gift is taken.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_store::{Address, BlockRef};

use super::block_repair::{BlockRepair, RepairPhase, Stage};
use crate::config::{
    BULK_REQUEST_BLOCKS, MAX_BLOCK_REQUESTS_PER_PEER, RequestSize, SMALL_RESPONSE_ANCESTORS,
    URGENT_REQUEST_BLOCKS,
};
use crate::context::Context;
use crate::message::{Body, RequestBlocks};

#[derive(Default)]
pub(super) struct BlockRequests {
    outstanding: BTreeMap<u64, Outstanding>,
    numbered: u64,
    repair_peers: [PeerScore; ReplicaId::LIMIT as usize],
}

/// Who there is to ask.
#[derive(Clone, Copy)]
pub(super) struct RepairPeers {
    pub in_touch: ReplicaSet,
    pub lively: ReplicaSet,
    pub primary: Option<ReplicaId>,
}

#[derive(Clone, Copy, Default)]
struct PeerScore {
    /// When it last let a request run out. For a while after that, it is asked last.
    failed_at: Option<Instant>,
    /// Since when it has answered nothing in time.
    late_since: Option<Instant>,
    /// Whether it has given no answer at all since that request was made.
    mute: bool,
    /// How many requests had been made when it last answered.
    answered_after: u64,
}

struct Outstanding {
    source_peer: ReplicaId,
    urgent: bool,
    ask: RequestBlocks,
    sent_at: Instant,
    until: Instant,
}

impl PeerScore {
    fn is_shunned(self, cx: &Context) -> bool {
        self.failed_at
            .is_some_and(|at| cx.now - at < cx.tuning.slow_peer_memory())
    }
}

/// Wants that can share a request.
#[derive(Clone, Copy, PartialEq)]
struct Kind {
    pass: RepairPhase,
    urgent: bool,
    tried: ReplicaSet,
    ancestors: u16,
    /// Whether it can do without a mute source peer's answer.
    hurried: bool,
}

impl Kind {
    fn of(cx: &Context, want: &BlockRepair) -> Option<Self> {
        let Stage::ToAsk(pass) = want.stage else {
            return None;
        };
        let ancestors = if pass == RepairPhase::DamagedCopies {
            want.reach
        } else {
            want.ancestors
        };
        Some(Self {
            pass,
            urgent: want.urgent,
            tried: want.tried,
            ancestors,
            hurried: want.is_hurried(cx),
        })
    }

    fn limit(self) -> usize {
        match self {
            Self { ancestors: 1.., .. } => 1,
            Self { urgent: true, .. } => URGENT_REQUEST_BLOCKS,
            Self { urgent: false, .. } => BULK_REQUEST_BLOCKS,
        }
    }

    /// How long a source peer is given. It grows with each round, for the sake of slow links, and
    /// because remains that come late are of no use. A derived block is of use however late, so
    /// once a majority lacks it the wait stays short, and its loss is found out sooner.
    fn timeout(self, cx: &Context, blocks: &[BlockRef], rounds: u32) -> Duration {
        let size = match blocks.len() {
            _ if self.ancestors > SMALL_RESPONSE_ANCESTORS => RequestSize::Large,
            _ if self.urgent => RequestSize::Urgent,
            ..=URGENT_REQUEST_BLOCKS => RequestSize::Small,
            _ => RequestSize::Large,
        };
        let is_derived = matches!(blocks[0].address, Address::Table(..));
        let rounds = if self.hurried && is_derived {
            0
        } else {
            rounds
        };
        cx.tuning.block_request_timeout(size, rounds)
    }
}

impl BlockRequests {
    /// Gives whether any want has passed over a source peer, and so may be able to move on at once.
    pub fn send(
        &mut self,
        cx: &mut Context,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
        repair_peers: RepairPeers,
    ) -> bool {
        let mut passed_over = false;
        let mut waiting: Vec<(Kind, BlockRef, &mut BlockRepair)> = wants
            .iter_mut()
            .filter_map(|(&block, want)| Some((Kind::of(cx, want)?, block, want)))
            .collect();
        for alike in waiting.chunk_by_mut(|a, b| a.0 == b.0) {
            let kind = alike[0].0;
            for group in alike.chunks_mut(kind.limit()) {
                let Some(source_peer) = self.choose(cx, kind, repair_peers) else {
                    break;
                };
                let awaited = !(kind.hurried && self.mute(cx).contains(source_peer));
                passed_over |= !awaited;
                let blocks: Vec<BlockRef> = group.iter().map(|&(_, block, _)| block).collect();
                if awaited || self.load(source_peer, kind) == 0 {
                    let timeout = if awaited {
                        kind.timeout(cx, &blocks, group[0].2.rounds)
                    } else {
                        cx.tuning.timeout
                    };
                    self.ask(cx, source_peer, kind, blocks, cx.now + timeout);
                }
                for (_, _, want) in group.iter_mut() {
                    want.tried = want.tried.with(source_peer);
                    if awaited {
                        want.stage = Stage::Asked(kind.pass, self.numbered);
                    }
                }
            }
        }
        passed_over
    }

    pub fn mute(&self, cx: &Context) -> ReplicaSet {
        let is_mute = |score: PeerScore| score.mute && score.is_shunned(cx);
        cx.peers()
            .iter()
            .filter(|peer| is_mute(self.repair_peers[peer.index()]))
            .collect()
    }

    /// Whatever was asked for and is still wanted, the source peer does not have.
    pub fn answered(
        &mut self,
        source_peer: ReplicaId,
        number: u64,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) {
        let score = &mut self.repair_peers[source_peer.index()];
        (score.mute, score.answered_after) = (false, self.numbered);
        if self
            .outstanding
            .get(&number)
            .is_some_and(|ask| ask.source_peer == source_peer)
        {
            score.late_since = None;
            self.close(number, ReplicaSet::NONE.with(source_peer), wants);
        }
    }

    /// The source peers that have answered nothing in time for so long.
    pub fn late_for(&self, cx: &Context, span: Duration) -> ReplicaSet {
        let is_late = |it: PeerScore| {
            it.is_shunned(cx) && it.late_since.is_some_and(|at| cx.now - at >= span)
        };
        cx.peers()
            .iter()
            .filter(|peer| is_late(self.repair_peers[peer.index()]))
            .collect()
    }

    /// How many source peers have let a request run out since then.
    pub fn failed_since(&self, since: Instant) -> usize {
        self.repair_peers
            .iter()
            .filter(|score| score.failed_at > Some(since))
            .count()
    }

    /// A request whose source peer has fallen out of touch is probably lost, however long it was
    /// given.
    pub fn expire(
        &mut self,
        cx: &Context,
        in_touch: ReplicaSet,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) {
        let is_over =
            |ask: &Outstanding| cx.now >= ask.until || !in_touch.contains(ask.source_peer);
        while let Some((&number, ask)) = self.outstanding.iter().find(|(_, ask)| is_over(ask)) {
            let score = &mut self.repair_peers[ask.source_peer.index()];
            score.late_since = score
                .late_since
                .filter(|_| score.is_shunned(cx))
                .or(Some(cx.now));
            score.failed_at = Some(cx.now);
            score.mute |= number > score.answered_after;
            self.close(number, ReplicaSet::NONE, wants);
        }
    }

    /// A long wait is for a slow source peer. A lost message must not cost as much, if the answer
    /// is a small one.
    pub fn repeat(&mut self, cx: &mut Context) {
        for Outstanding {
            source_peer,
            urgent,
            ask,
            sent_at,
            ..
        } in self.outstanding.values_mut()
        {
            if *urgent
                && ask.ancestors <= SMALL_RESPONSE_ANCESTORS
                && cx.now - *sent_at >= cx.tuning.gossip_period()
            {
                *sent_at = cx.now;
                cx.send(*source_peer, Body::RequestBlocks(ask.clone()));
            }
        }
    }

    fn close(
        &mut self,
        number: u64,
        denied: ReplicaSet,
        wants: &mut BTreeMap<BlockRef, BlockRepair>,
    ) {
        for block in self
            .outstanding
            .remove(&number)
            .map(|it| it.ask.blocks)
            .unwrap_or_default()
        {
            if let Some(want) = wants.get_mut(&block)
                && let Stage::Asked(pass, asked) = want.stage
                && asked == number
            {
                want.stage = Stage::ToAsk(pass);
                want.denied = want.denied.iter().chain(denied.iter()).collect();
            }
        }
    }

    /// The least busy of the lively backups, in turn; and only when they have all been tried, the
    /// others.
    fn choose(&self, cx: &Context, kind: Kind, repair_peers: RepairPeers) -> Option<ReplicaId> {
        let RepairPeers {
            in_touch,
            lively,
            primary,
        } = repair_peers;
        let (untried, mute) = (in_touch.minus(kind.tried), self.mute(cx));
        let is_shunned = |peer: ReplicaId| self.repair_peers[peer.index()].is_shunned(cx);
        let rank = |peer: ReplicaId| {
            let is_primary = Some(peer) == primary;
            (
                mute.contains(peer),
                !lively.contains(peer),
                is_primary && !kind.urgent,
                is_shunned(peer),
                is_primary,
            )
        };
        let best = untried.iter().map(rank).min()?;
        let is_free = |peer| {
            self.load(peer, kind) < MAX_BLOCK_REQUESTS_PER_PEER
                || kind.hurried && mute.contains(peer)
        };
        let last = ReplicaId((self.numbered % cx.quorums.everyone().len() as u64) as u8);
        let free = untried
            .iter()
            .filter(|&peer| rank(peer) == best && is_free(peer));
        free.min_by_key(|&peer| (self.load(peer, kind), cx.quorums.turn(last, peer)))
    }

    fn load(&self, source_peer: ReplicaId, kind: Kind) -> usize {
        self.outstanding
            .values()
            .filter(|ask| (ask.source_peer, ask.urgent) == (source_peer, kind.urgent))
            .count()
    }

    fn ask(
        &mut self,
        cx: &mut Context,
        source_peer: ReplicaId,
        kind: Kind,
        blocks: Vec<BlockRef>,
        until: Instant,
    ) {
        self.numbered += 1;
        let (number, damaged_copies) = (self.numbered, kind.pass == RepairPhase::DamagedCopies);
        let ask = RequestBlocks {
            asker: cx.boot,
            number,
            blocks,
            ancestors: kind.ancestors,
            damaged_copies,
        };
        cx.send(source_peer, Body::RequestBlocks(ask.clone()));
        self.outstanding.insert(
            number,
            Outstanding {
                source_peer,
                urgent: kind.urgent,
                ask,
                sent_at: cx.now,
                until,
            },
        );
    }
}
