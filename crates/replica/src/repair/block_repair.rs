//! One wanted block, and its way through a round.

use bytes::Bytes;
use mendlog_base::{Hash, Instant, Position, ReplicaId, ReplicaSet};
use mendlog_store::{Address, Block, BlockRef, ChainSplicer, LogBlock, Store};
use mendlog_vsr::BootId;

use super::from_archive::{ArchiveSearch, BucketSource};
use crate::Event;
use crate::config::{MAX_DAMAGED_COPIES_PER_RESPONSE, SPLICE_DEPTHS};
use crate::context::Context;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// We had it, and it has gone bad.
    Damage,
    /// We never had it. It is urgent if a read is waiting for it.
    Gap { urgent: bool },
    /// It is in a log that we may lead from, and is kept in memory only.
    Candidacy,
    /// We never had it, and this boot of this peer has given it up for lost. We may reach a holder
    /// that the peer cannot, so we search for one round, and send the peer what we find. It is kept
    /// in memory only.
    ForPeer(ReplicaId, BootId),
}

impl Cause {
    /// Whether the block belongs on our own disk. Only such a block is written there, or can count
    /// as lost.
    pub fn is_own(self) -> bool {
        matches!(self, Self::Damage | Self::Gap { .. })
    }

    /// Whether only a peer needs the block, so that nothing on this replica should wait for it.
    pub fn is_for_peer(self) -> bool {
        matches!(self, Self::ForPeer(..))
    }
}

pub(super) struct BlockRepair {
    pub cause: Cause,
    pub urgent: bool,
    pub ancestors: u16,
    pub stage: Stage,
    /// In this pass.
    pub tried: ReplicaSet,
    /// In this round.
    pub denied: ReplicaSet,
    pub rounds: u32,
    /// Since when rounds have ended with a majority saying no, but some peer in touch saying
    /// nothing.
    pub inconclusive_since: Option<Instant>,
    /// Since when no replica in reach has had it. A bucket that does not answer still might.
    pub lost_at: Option<Instant>,
    pub archive: ArchiveSearch,
    pub first_lost: Option<Position>,
    pub spliced: bool,
    /// In this try at splicing: how far back it looks, and what it has found.
    pub reach: u16,
    chain_splicer: Option<ChainSplicer>,
    /// The blocks that it has tried to write, oldest first. After a failed flush its ancestors may
    /// read back whole and yet not be on the disk, so every later try writes them all again.
    chain: Vec<Block>,
    /// When it last had nothing to wait for from our own disk.
    unhindered_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RepairPhase {
    Intact,
    DamagedCopies,
}

pub(super) enum Stage {
    ToAsk(RepairPhase),
    /// With the number of the request.
    Asked(RepairPhase, u64),
    AwaitingArchive,
    ToExamine,
    Examining,
    Resting(Instant),
    Writing,
    Had(Vec<Block>),
}

/// What our own disk has in and before a wanted block's place.
pub(crate) struct Examined {
    pub(super) block: BlockRef,
    intact: Option<Block>,
    damaged_copies: Vec<(u64, Bytes)>,
    /// The position that follows the block before.
    first: Option<Position>,
}

impl Examined {
    pub(super) fn look(store: &Store, block: BlockRef, reach: u16) -> Self {
        let intact = store.read_each(&[block]).remove(0).ok();
        let mut examined = Self {
            block,
            intact,
            damaged_copies: Vec::new(),
            first: None,
        };
        if let (None, Address::Log(index)) = (&examined.intact, block.address) {
            let before = |index| {
                store
                    .survey(Address::Log(index), 1)
                    .remove(0)
                    .ok()
                    .and_then(LogBlock::parse)
            };
            examined.first = index
                .checked_sub(1)
                .map_or(Some(Position(1)), |index| Some(before(index)?.last() + 1));
            examined.damaged_copies = store
                .damaged_copy_before(index, reach.max(1).into(), MAX_DAMAGED_COPIES_PER_RESPONSE)
                .collect();
        }
        examined
    }
}

impl BlockRepair {
    pub fn new(cause: Cause, ancestors: u16) -> Self {
        Self {
            cause,
            urgent: cause != Cause::Gap { urgent: false },
            ancestors,
            stage: Stage::ToAsk(RepairPhase::Intact),
            tried: ReplicaSet::NONE,
            denied: ReplicaSet::NONE,
            rounds: 0,
            inconclusive_since: None,
            lost_at: None,
            archive: ArchiveSearch::NEW,
            first_lost: None,
            spliced: false,
            reach: 0,
            chain_splicer: None,
            chain: Vec::new(),
            unhindered_at: Instant(0),
        }
    }

    pub fn is_open(&self) -> bool {
        !matches!(self.stage, Stage::Writing | Stage::Had(_))
    }

    /// Whether a mute source peer may be passed over. Before a candidate sets a report aside, it
    /// waits once for each.
    pub fn is_hurried(&self, cx: &Context) -> bool {
        let is_last_call = self.cause == Cause::Candidacy && self.rounds > 0;
        self.has_heard_enough(cx)
            && !(is_last_call && matches!(self.stage, Stage::ToAsk(RepairPhase::Intact)))
    }

    fn has_heard_enough(&self, cx: &Context) -> bool {
        self.denied.len() + 1 >= cx.quorums.majority()
    }

    /// Moves on from a pass in which nobody is left to ask, or from a rest that is over. The
    /// `tardy` have used up, over other blocks, the patience that a derived one has.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        block: BlockRef,
        in_touch: ReplicaSet,
        tardy: ReplicaSet,
        buckets: &[BucketSource],
    ) {
        if !matches!(self.stage, Stage::ToExamine | Stage::Examining) {
            self.unhindered_at = cx.now;
        } else if self.lost_at.is_some()
            && cx.now - self.unhindered_at > cx.tuning.local_reread_timeout()
        {
            // The cluster is halted on our word, so a disk that hangs must not keep us from asking
            // again.
            (self.stage, self.reach) = (Stage::Resting(cx.now), 0);
        }
        if matches!(self.stage, Stage::Resting(until) if cx.now >= until) {
            self.stage = Stage::ToAsk(RepairPhase::Intact);
            self.tried = ReplicaSet::NONE;
            self.denied = ReplicaSet::NONE;
        }
        match self.stage {
            Stage::ToAsk(_) if !in_touch.minus(self.tried).is_empty() => {}
            Stage::ToAsk(RepairPhase::Intact) => {
                self.archive.begin_round(cx.now, buckets);
                self.stage = Stage::AwaitingArchive;
            }
            Stage::ToAsk(RepairPhase::DamagedCopies) => match self.further_reach() {
                Some(reach) => {
                    self.stage = Stage::ToExamine;
                    self.reach = reach;
                }
                None if matches!(block.address, Address::Log(_)) => {
                    self.end_round(cx, block, in_touch)
                }
                None => self.end_round(cx, block, in_touch.minus(tardy)),
            },
            _ => {}
        }
        if matches!(self.stage, Stage::AwaitingArchive) && !self.archive.is_awaited(cx, block) {
            self.stage = Stage::ToExamine;
        }
    }

    /// Whether no replica in reach has it, and no bucket does either.
    pub fn is_lost_everywhere(&self) -> bool {
        self.lost_at.is_some() && self.archive.has_failed()
    }

    /// Gives the blocks to write, if that was enough.
    pub fn on_examined(
        &mut self,
        cx: &Context,
        examined: Examined,
        parent: Option<Hash>,
    ) -> Vec<Block> {
        if let Some(block) = examined.intact {
            return self.take(vec![block]);
        }
        self.stage = Stage::ToAsk(RepairPhase::DamagedCopies);
        self.first_lost = examined.first;
        let Address::Log(_) = examined.block.address else {
            self.tried = cx.peers(); // Only entries can be spliced.
            return Vec::new();
        };
        // At a start, the peer with an intact copy may be the last to come into touch. That costs
        // one block, and splicing a block from each of the others, so give it a moment.
        let settled = cx.started + cx.tuning.startup_splice_delay();
        if self.cause == Cause::Damage && self.tried != cx.peers() && cx.now < settled {
            self.stage = Stage::Resting(settled.min(cx.now + cx.tuning.heartbeat));
            return Vec::new();
        }
        self.tried = ReplicaSet::NONE;
        self.denied = ReplicaSet::NONE;
        self.chain_splicer.take_if(|_| self.reach == 0);
        self.chain_splicer.get_or_insert_with(|| {
            ChainSplicer::of(cx.store.ledger(), examined.block).after(parent)
        });
        self.add_damaged_copies(examined.damaged_copies)
    }

    /// Gives the blocks to write, if that was enough.
    pub fn add_damaged_copies(
        &mut self,
        damaged_copies: impl IntoIterator<Item = (u64, Bytes)>,
    ) -> Vec<Block> {
        let Some(chain_splicer) = &mut self.chain_splicer else {
            return Vec::new();
        };
        damaged_copies
            .into_iter()
            .for_each(|(index, copy)| chain_splicer.add(index, copy));
        let blocks = chain_splicer.splice();
        if blocks.is_empty() {
            return blocks;
        }
        self.spliced = true;
        self.take(blocks)
    }

    fn further_reach(&self) -> Option<u16> {
        self.chain_splicer
            .as_ref()
            .filter(|chain_splicer| chain_splicer.needs_more_than(self.reach.into()))?;
        SPLICE_DEPTHS.into_iter().find(|&reach| reach > self.reach)
    }

    /// Has the block, and perhaps its ancestors, newest first. Gives them back if they are to be
    /// written.
    pub fn take(&mut self, mut blocks: Vec<Block>) -> Vec<Block> {
        self.reach = 0;
        self.chain_splicer = None;
        self.lost_at = None;
        if !self.cause.is_own() {
            self.stage = Stage::Had(blocks);
            return Vec::new();
        }
        self.stage = Stage::Writing;
        if blocks.len() > self.chain.len() {
            blocks.reverse();
            self.chain = blocks;
        }
        self.chain.clone()
    }

    pub fn count_bytes(&self, cx: &mut Context, bytes: usize) {
        let counter = if self.cause == Cause::Damage {
            &mut cx.counters.repair_bytes
        } else {
            &mut cx.counters.catch_up_bytes
        };
        *counter += bytes as u64;
    }

    fn end_round(&mut self, cx: &mut Context, block: BlockRef, in_touch: ReplicaSet) {
        let reached = self
            .chain_splicer
            .take()
            .and_then(|chain_splicer| chain_splicer.intact_through());
        self.first_lost = reached.map(|last| last + 1).or(self.first_lost);
        self.reach = 0;
        let (heard_enough, unheard) = (self.has_heard_enough(cx), in_touch.minus(self.denied));
        self.rounds += u32::from(heard_enough || !unheard.is_empty());
        let since = self.inconclusive_since.unwrap_or(cx.now);
        self.inconclusive_since = (heard_enough && !unheard.is_empty()).then_some(since);
        let patience = if let Address::Log(_) = block.address {
            cx.tuning.log_loss_timeout()
        } else {
            cx.tuning.table_loss_timeout()
        };
        let heard_all = unheard.is_empty() || cx.now - since >= patience;
        // At a start, peers come into touch one by one, and the last may be the one that has it.
        let lost = heard_enough && heard_all && (self.rounds > 1 || self.denied == cx.peers());
        if lost && self.lost_at.is_none() && self.cause.is_own() {
            self.lost_at = Some(cx.now);
            let is_in_doubt =
                matches!(block.address, Address::Log(_)) && !self.archive.has_failed();
            cx.event(if is_in_doubt {
                Event::AwaitingArchive(block.address)
            } else {
                Event::Lost(block.address)
            });
        }
        self.stage = Stage::Resting(cx.now + cx.tuning.repair_backoff(self.rounds));
    }
}
