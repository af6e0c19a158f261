//! Whom to ask for what. Each donor has only a few requests outstanding, so a slow one holds up little,
//! and repairs have places of their own, so they never wait behind a catch-up.

use std::collections::BTreeMap;

use mendlog_base::{Instant, ReplicaId, ReplicaSet};
use mendlog_store::BlockRef;

use super::want::{Pass, Stage, Want};
use crate::context::Context;
use crate::message::{Ask, Body};
use crate::peers::Peers;

/// For each donor, of urgent requests and again of others.
const OUTSTANDING: usize = 2;
const URGENT_BLOCKS: usize = 16;
const BULK_BLOCKS: usize = 256;
const SHUNNED_TIMEOUTS: u32 = 32;

#[derive(Default)]
pub(super) struct Asks {
    outstanding: BTreeMap<u64, Outstanding>,
    numbered: u64,
    /// A donor that has let a request run out is asked last until this time. It may be heard, yet deaf.
    shunned_until: [Instant; ReplicaId::LIMIT as usize],
}

struct Outstanding {
    donor: ReplicaId,
    urgent: bool,
    blocks: Vec<BlockRef>,
    until: Instant,
}

/// Wants that can share a request.
#[derive(Clone, Copy, PartialEq)]
struct Kind {
    pass: Pass,
    urgent: bool,
    tried: ReplicaSet,
    ancestors: u16,
}

impl Kind {
    fn of(want: &Want) -> Option<Self> {
        let Stage::ToAsk(pass) = want.stage else { return None };
        let ancestors = if pass == Pass::Remains { want.reach } else { want.ancestors };
        Some(Self { pass, urgent: want.urgent, tried: want.tried, ancestors })
    }

    fn limit(self) -> usize {
        match self {
            Self { ancestors: 1.., .. } => 1,
            Self { urgent: true, .. } => URGENT_BLOCKS,
            Self { urgent: false, .. } => BULK_BLOCKS,
        }
    }
}

impl Asks {
    pub fn send(
        &mut self,
        cx: &mut Context,
        wants: &mut BTreeMap<BlockRef, Want>,
        peers: &Peers,
        primary: Option<ReplicaId>,
    ) {
        let mut waiting: Vec<(Kind, BlockRef, &mut Want)> =
            wants.iter_mut().filter_map(|(&block, want)| Some((Kind::of(want)?, block, want))).collect();
        for alike in waiting.chunk_by_mut(|a, b| a.0 == b.0) {
            let kind = alike[0].0;
            for group in alike.chunks_mut(kind.limit()) {
                let Some(donor) = self.choose(cx, kind, peers, primary) else { break };
                self.numbered += 1;
                for (_, _, want) in group.iter_mut() {
                    want.stage = Stage::Asked(kind.pass, self.numbered);
                    want.tried = want.tried.with(donor);
                }
                let wait =
                    cx.tuning.timeout * if kind.urgent { 1 } else { 4 } * (1 << group[0].2.rounds.min(3));
                self.ask(cx, donor, kind, group.iter().map(|&(_, block, _)| block).collect(), cx.now + wait);
            }
        }
    }

    /// Whatever was asked for and is still wanted, the donor does not have.
    pub fn answered(&mut self, donor: ReplicaId, number: u64, wants: &mut BTreeMap<BlockRef, Want>) {
        if self.outstanding.get(&number).is_some_and(|ask| ask.donor == donor) {
            self.close(number, ReplicaSet::NONE.with(donor), wants);
        }
    }

    pub fn expire(&mut self, cx: &Context, wants: &mut BTreeMap<BlockRef, Want>) {
        while let Some((&number, ask)) = self.outstanding.iter().find(|(_, ask)| cx.now >= ask.until) {
            self.shunned_until[ask.donor.index()] = cx.now + cx.tuning.timeout * SHUNNED_TIMEOUTS;
            self.close(number, ReplicaSet::NONE, wants);
        }
    }

    fn close(&mut self, number: u64, denied: ReplicaSet, wants: &mut BTreeMap<BlockRef, Want>) {
        for block in self.outstanding.remove(&number).map(|ask| ask.blocks).unwrap_or_default() {
            if let Some(want) = wants.get_mut(&block)
                && let Stage::Asked(pass, asked) = want.stage
                && asked == number
            {
                want.stage = Stage::ToAsk(pass);
                want.denied = want.denied.iter().chain(denied.iter()).collect();
            }
        }
    }

    /// The least busy of the lively backups, in turn; and only when they have all been tried, the others.
    fn choose(
        &self,
        cx: &Context,
        kind: Kind,
        peers: &Peers,
        primary: Option<ReplicaId>,
    ) -> Option<ReplicaId> {
        let (untried, lively) = (peers.in_touch(cx).minus(kind.tried), peers.lively(cx));
        let is_shunned = |peer: ReplicaId| cx.now < self.shunned_until[peer.index()];
        let rank = |peer: ReplicaId| {
            let is_primary = Some(peer) == primary;
            (!lively.contains(peer), is_primary && !kind.urgent, is_shunned(peer), is_primary)
        };
        let best = untried.iter().map(rank).min()?;
        let load = |peer| {
            self.outstanding.values().filter(|ask| (ask.donor, ask.urgent) == (peer, kind.urgent)).count()
        };
        let last = ReplicaId((self.numbered % cx.quorums.everyone().len() as u64) as u8);
        let free = untried.iter().filter(|&peer| rank(peer) == best && load(peer) < OUTSTANDING);
        free.min_by_key(|&peer| (load(peer), cx.quorums.turn(last, peer)))
    }

    fn ask(&mut self, cx: &mut Context, donor: ReplicaId, kind: Kind, blocks: Vec<BlockRef>, until: Instant) {
        let (number, remains) = (self.numbered, kind.pass == Pass::Remains);
        let ask = Ask { asker: cx.boot, number, blocks: blocks.clone(), ancestors: kind.ancestors, remains };
        cx.send(donor, Body::Ask(ask));
        self.outstanding.insert(number, Outstanding { donor, urgent: kind.urgent, blocks, until });
    }
}
