//! The state of the search for one block, as it goes through the steps that the parent module
//! describes.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use mendlog_base::{Hash, Head, Instant, Position, ReplicaId, ReplicaSet};
use mendlog_replica_api::ArchiveConfig;
use mendlog_replica_api::Event;
use mendlog_replica_api::config::{
    MAX_DAMAGED_COPIES_PER_RESPONSE, SPLICE_DEPTHS, SPLICE_PIECE_BLOCKS,
};
use mendlog_replica_api::context::Context;
use mendlog_store::{Address, Block, BlockRef, ChainSplicer, LogBlock, Store};
use mendlog_vsr::BootId;

use super::archive_search::{ArchiveSearch, BucketSource};

/// Why a block is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// This replica had the block, and it has been damaged.
    Damage,
    /// This replica has yet to fetch the block in a state transfer. `urgent` is set if a read is
    /// waiting for the block.
    Gap { urgent: bool },
    /// The block is in the log that this replica, as a candidate, has chosen in a view change. The
    /// block is kept only in memory.
    Candidacy,
    /// The block is wanted on behalf of the peer with this replica number and boot ID, which has
    /// lost it. This replica may be able to reach a copy that the peer cannot. So it searches for
    /// one round, and sends the peer what it finds. The block is kept only in memory.
    ForPeer(ReplicaId, BootId),
}

impl Cause {
    /// Whether the block belongs on this replica's disk. Only such a block is written there, or can
    /// count as lost.
    pub fn is_own(self) -> bool {
        matches!(self, Self::Damage | Self::Gap { .. })
    }

    /// Whether only a peer needs the block, so that nothing on this replica should wait for it.
    pub fn is_for_peer(self) -> bool {
        matches!(self, Self::ForPeer(..))
    }
}

/// The search for one block.
pub(super) struct BlockRepair {
    pub cause: Cause,
    /// Whether a client or the state machine may be waiting for the block.
    pub urgent: bool,
    /// How many of the preceding log blocks to request along with this one.
    pub ancestors: u16,
    pub stage: Stage,
    /// The peers that have been asked in the current [`RepairPhase`] of this round.
    pub tried: ReplicaSet,
    /// The peers that have answered in this round that they lack the block.
    pub denied: ReplicaSet,
    /// How many rounds have failed.
    pub rounds: u32,
    /// When this search began to have inconclusive rounds, if its last round was one. A round is
    /// inconclusive if a majority lacks the block, but some reachable peer has not answered.
    pub inconclusive_since: Option<Instant>,
    /// When the block was declared lost, because no reachable replica has it. A bucket that is not
    /// answering may still have it.
    pub lost_at: Option<Instant>,
    /// Whether that loss has yet to be reported.
    pub owes_alarm: bool,
    pub archive: ArchiveSearch,
    /// The position of the first entry in the block that is damaged in every copy, if known.
    pub first_lost: Option<Position>,
    /// Whether the block was rebuilt by splicing damaged copies.
    pub spliced: bool,
    /// How many preceding blocks the current attempt at splicing looks at.
    pub reach: u16,
    chain_splicer: Option<ChainSplicer>,
    /// Each bucket's last log block before the wanted one, from which splicing can start if no
    /// replica has an intact block that is nearer.
    pub splice_starts: [Option<Block>; ArchiveConfig::MAX_BUCKETS],
    /// Each bucket's damaged copies of the wanted block.
    pub archived_copies: [Vec<(u64, Bytes)>; ArchiveConfig::MAX_BUCKETS],
    /// The block and any preceding log blocks that this repair has tried to write, oldest first.
    /// Every retry writes them all again, because after a failed flush a block may read back intact
    /// without being on the disk.
    chain: Vec<Block>,
    /// The last time at which this search was not waiting for a read of the local disk. It is used
    /// to detect a hung disk.
    last_ready_at: Instant,
}

/// What the peers are being asked for: an intact copy of the block, or their damaged copies for
/// splicing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RepairPhase {
    Intact,
    DamagedCopies,
}

/// The step that a search has reached.
pub(super) enum Stage {
    /// The search is ready to ask the next peer.
    ToAsk(RepairPhase),
    /// The search is waiting for the response to the request with this number.
    Asked(RepairPhase, u64),
    AwaitingArchive,
    /// The search is waiting for a free job to reread the block from the local disk.
    ToExamine,
    /// A job is rereading the block from the local disk.
    Examining,
    /// The round has failed, and the next starts at this time.
    Paused(Instant),
    /// The block has been found, and is being written.
    Writing,
    /// The block and the preceding blocks that were requested with it have been found, and wait in
    /// memory to be collected.
    Fetched(Vec<Block>),
}

/// What the local disk holds at a wanted block's address, and just before it.
pub struct Examined {
    pub(super) block: BlockRef,
    intact: Option<Block>,
    damaged_copies: Vec<(u64, Bytes)>,
    /// The log position of the damaged block's first entry, if it can be worked out from the
    /// preceding block.
    first: Option<Position>,
}

impl Examined {
    /// Rereads a block. If it is still damaged, reads the damaged copies of it and of up to `reach`
    /// blocks before it, or else those of `piece`.
    pub(super) fn look(
        store: &Store,
        block: BlockRef,
        reach: u16,
        piece: Option<Range<u64>>,
    ) -> Self {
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
            let (last, reach) = match piece {
                Some(piece) => (piece.end - 1, piece.end - 1 - piece.start),
                None => (index, reach.max(1).into()),
            };
            examined.damaged_copies = store
                .raw_blocks_through(last, reach, MAX_DAMAGED_COPIES_PER_RESPONSE)
                .collect();
        }
        examined
    }
}

impl BlockRepair {
    /// A search that starts by asking for an intact copy.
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
            owes_alarm: false,
            archive: ArchiveSearch::NEW,
            first_lost: None,
            spliced: false,
            reach: 0,
            chain_splicer: None,
            splice_starts: Default::default(),
            archived_copies: Default::default(),
            chain: Vec::new(),
            last_ready_at: Instant(0),
        }
    }

    /// Whether the block has yet to be found.
    pub fn is_open(&self) -> bool {
        !matches!(self.stage, Stage::Writing | Stage::Fetched(_))
    }

    /// Whether the search may continue without waiting for unresponsive peers, which it may once a
    /// majority has said that it lacks the block. The exception is the final round of a search by a
    /// view change's candidate, since a failure there makes the candidate discard a voter's log.
    pub fn may_skip_unresponsive(&self, cx: &Context) -> bool {
        let is_final_round = self.cause == Cause::Candidacy && self.rounds > 0;
        self.majority_lacks_it(cx)
            && !(is_final_round && matches!(self.stage, Stage::ToAsk(RepairPhase::Intact)))
    }

    /// Whether this replica and the peers that lack the block are a majority.
    fn majority_lacks_it(&self, cx: &Context) -> bool {
        cx.members.is_majority(self.denied.with(cx.me))
    }

    /// Moves to the next step if no peer is left to ask, or if the pause between rounds is over.
    /// `overdue` lists peers that have not answered for a long time. A search for a table's block
    /// does not wait for those peers.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        block: BlockRef,
        reachable: ReplicaSet,
        overdue: ReplicaSet,
        buckets: &[BucketSource],
    ) {
        if !matches!(self.stage, Stage::ToExamine | Stage::Examining) {
            self.last_ready_at = cx.now;
        } else if self.lost_at.is_some()
            && cx.now - self.last_ready_at > cx.tuning.local_reread_timeout()
        {
            // The read of the local disk has hung. Writes are halted until this block is found, so
            // go back to asking the peers instead of waiting for the read.
            self.stage = Stage::Paused(cx.now);
            self.reach = 0;
        }
        if matches!(self.stage, Stage::Paused(until) if cx.now >= until) {
            self.stage = Stage::ToAsk(RepairPhase::Intact);
            self.tried = ReplicaSet::NONE;
            self.denied = ReplicaSet::NONE;
        }
        match self.stage {
            Stage::ToAsk(_) if !reachable.minus(self.tried).is_empty() => {}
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
                    self.end_round(cx, block, reachable)
                }
                None => self.end_round(cx, block, reachable.minus(overdue)),
            },
            _ => {}
        }
        if matches!(self.stage, Stage::AwaitingArchive) && !self.archive.is_awaited(cx, block) {
            self.stage = Stage::ToExamine;
        }
    }

    /// Whether no reachable replica has the block, and no bucket does either.
    pub fn is_lost_everywhere(&self) -> bool {
        self.lost_at.is_some() && self.archive.has_failed()
    }

    /// Handles the result of rereading the local disk. Returns the blocks to write if the search is
    /// now complete. `parent` is the hash of the preceding block, if known, and `pruned` is the
    /// head of the log at the prune floor.
    pub fn on_examined(
        &mut self,
        cx: &Context,
        examined: Examined,
        parent: Option<Hash>,
        pruned: Head,
    ) -> Vec<Block> {
        if let Some(block) = examined.intact {
            return self.take(vec![block]);
        }
        self.stage = Stage::ToAsk(RepairPhase::DamagedCopies);
        self.first_lost = examined.first;
        let Address::Log(_) = examined.block.address else {
            // A table's block cannot be spliced, so do not ask peers for damaged copies.
            self.tried = cx.audience();
            return Vec::new();
        };
        // Just after startup, a peer with an intact copy may not have connected yet. Wait briefly
        // for such a peer, since splicing needs a copy of the block from every peer.
        let settled = cx.started + cx.tuning.startup_splice_delay();
        if self.cause == Cause::Damage
            && !cx.peers().minus(self.tried).is_empty()
            && cx.now < settled
        {
            self.stage = Stage::Paused(settled.min(cx.now + cx.tuning.heartbeat));
            return Vec::new();
        }
        self.tried = ReplicaSet::NONE;
        self.denied = ReplicaSet::NONE;
        self.chain_splicer.take_if(|_| self.reach == 0);
        self.chain_splicer.get_or_insert_with(|| {
            ChainSplicer::of(cx.store.ledger(), examined.block)
                .after(parent)
                .knowing(pruned)
        });
        let archived = self.splice_starts.clone().into_iter().flatten();
        let archived = archived.map(|block| (block.address().index(), block.bytes().clone()));
        let archived = archived.chain(self.archived_copies.clone().into_iter().flatten());
        self.add_damaged_copies(examined.damaged_copies.into_iter().chain(archived))
    }

    /// Adds damaged copies and tries to splice them. Returns the blocks to write, if that
    /// succeeded.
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

    /// How many preceding blocks the next attempt at splicing should look at. Returns `None` if
    /// looking further back would not help. At the greatest depth, it moves to the next
    /// [`piece`](Self::piece) instead.
    fn further_reach(&mut self) -> Option<u16> {
        let reach = self.reach;
        let chain_splicer = self.chain_splicer.as_mut()?;
        let needs_more = chain_splicer.piece().is_some()
            || !chain_splicer.has_read_pieces() && chain_splicer.needs_more_than(reach.into());
        if !needs_more {
            return None;
        }
        let deeper = SPLICE_DEPTHS.into_iter().find(|&it| it > reach);
        if deeper.is_none() {
            chain_splicer.next_piece(reach.into(), SPLICE_PIECE_BLOCKS);
        }
        deeper.or(Some(reach))
    }

    /// The log blocks whose damaged copies are being collected, if they are beyond `reach`.
    pub fn piece(&self) -> Option<Range<u64>> {
        self.chain_splicer
            .as_ref()?
            .piece()
            .filter(|_| self.reach > 0)
    }

    /// Ends the search successfully. `blocks` holds the wanted block and any preceding log blocks,
    /// newest first. Returns the blocks to write to the disk, if any.
    pub fn take(&mut self, mut blocks: Vec<Block>) -> Vec<Block> {
        self.reach = 0;
        self.chain_splicer = None;
        self.lost_at = None;
        if !self.cause.is_own() {
            self.stage = Stage::Fetched(blocks);
            return Vec::new();
        }
        self.stage = Stage::Writing;
        if blocks.len() > self.chain.len() {
            blocks.reverse();
            self.chain = blocks;
        }
        self.chain.clone()
    }

    /// Adds fetched bytes to the counter of repair bytes if the block was damaged, and otherwise to
    /// the counter of catch-up bytes.
    pub fn count_bytes(&self, cx: &mut Context, bytes: usize) {
        let counter = if self.cause == Cause::Damage {
            &mut cx.counters.repair_bytes
        } else {
            &mut cx.counters.catch_up_bytes
        };
        *counter += bytes as u64;
    }

    /// Ends a failed round. Declares the block lost if a majority lacks it, and every reachable
    /// peer has either answered or had long enough to.
    fn end_round(&mut self, cx: &mut Context, block: BlockRef, reachable: ReplicaSet) {
        let reached = self
            .chain_splicer
            .take()
            .and_then(|chain_splicer| chain_splicer.intact_through());
        self.first_lost = reached.map(|last| last + 1).or(self.first_lost);
        self.reach = 0;
        let majority_lacks_it = self.majority_lacks_it(cx);
        let unheard = reachable.minus(self.denied);
        self.rounds += u32::from(majority_lacks_it || !unheard.is_empty());
        let since = self.inconclusive_since.unwrap_or(cx.now);
        self.inconclusive_since = (majority_lacks_it && !unheard.is_empty()).then_some(since);
        let timeout = if let Address::Log(_) = block.address {
            cx.tuning.log_loss_timeout()
        } else {
            cx.tuning.table_loss_timeout()
        };
        let heard_all = unheard.is_empty() || cx.now - since >= timeout;
        // Wait for a second round before declaring a loss, unless every peer has answered. After a
        // restart the peers connect one by one, and the last to connect may have the block.
        let lost = majority_lacks_it
            && heard_all
            && (self.rounds > 1 || cx.peers().minus(self.denied).is_empty());
        if lost && self.lost_at.is_none() && self.cause.is_own() {
            self.lost_at = Some(cx.now);
            self.owes_alarm = true;
        }
        self.stage = Stage::Paused(cx.now + cx.tuning.repair_backoff(self.rounds));
    }

    /// Reports a loss, once. While a replica catches up, its peers go on pruning and replacing their
    /// checkpoints. So a block that it never had is first given time to come from a working bucket,
    /// or to be left out of a newer checkpoint.
    pub fn raise_alarm(&mut self, cx: &mut Context, block: BlockRef, buckets: &[BucketSource]) {
        let Some(lost_at) = self.lost_at.filter(|_| self.owes_alarm) else {
            return;
        };
        let is_log = matches!(block.address, Address::Log(_));
        let mut answers = buckets.iter().zip(self.archive.undecided);
        let patience = if self.cause == Cause::Damage {
            Duration::ZERO
        } else if answers.any(|(bucket, is_undecided)| bucket.is_healthy && is_undecided) {
            cx.tuning.archive_wait_for_alarm()
        } else if is_log {
            Duration::ZERO
        } else {
            cx.tuning.peer_timeout()
        };
        if cx.now - lost_at >= patience {
            self.owes_alarm = false;
            cx.event(if is_log && !self.archive.has_failed() {
                Event::AwaitingArchive(block.address)
            } else {
                Event::Lost(block.address)
            });
        }
    }
}
