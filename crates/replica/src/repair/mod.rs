//! Repair: getting the block with a given address and hash from whoever has it.
//!
//! Repairing damage, state transfer and a candidate's fetch of the log all use this one mechanism.
//! Each wanted block goes through rounds of these steps until it is found:
//!
//! 1. Ask each peer in turn for an intact copy. The first usually has one, so only that block
//!    crosses the network.
//! 2. Ask the archive's buckets, and reread the local disk in case an operator has restored the
//!    bytes.
//! 3. For a log block, ask each peer for its damaged copy, and *splice* the intact entries of all
//!    copies. If the header is damaged in every copy, do that with more and more of the preceding
//!    blocks.
//! 4. Pause. If every reachable peer and every bucket lacks the block, it counts as *lost* until a
//!    later round finds it.
//!
//! A module that needs the block keeps its name, and continues once [`Repairer::wants`] returns
//! false.

mod block_repair;
mod from_archive;
mod requests;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use mendlog_base::{Hash, Instant, Position, ReplicaId};
use mendlog_store::{Address, BLOCK_SIZE, Block, BlockRef, Damage, Flaw};
use mendlog_vsr::BootId;

use block_repair::{BlockRepair, Stage};
pub(crate) use block_repair::{Cause, Examined};
use from_archive::{ArchiveFetcher, ArchiveSearch};
pub(crate) use from_archive::{BucketSource, FetchedFromArchive};
use requests::{BlockRequests, RepairPeers};

use crate::cluster::failure_detector::FailureDetector;
use crate::cluster::gossip::Peers;
use crate::config::{MAX_LOCAL_REREAD_JOBS, MAX_SEARCHES_FOR_PEERS, RECENT_REPAIRS};
use crate::context::Context;
use crate::job::{Finished, Payload};
use crate::message::{Blocks, Body};
use crate::superblock::Loss;
use crate::{Event, Lane};

/// All the blocks that this replica is looking for, and its requests for them.
#[derive(Default)]
pub(crate) struct Repairer {
    wants: BTreeMap<BlockRef, BlockRepair>,
    asks: BlockRequests,
    archive: ArchiveFetcher,
    examining: usize,
    /// When the repairs must next be advanced, unless a response arrives sooner.
    review_at: Instant,
    summary: Summary,
    /// Whether a lost table cannot be recomputed, because a peer has lost a log entry or this disk
    /// is full.
    cannot_recompute: bool,
    /// Whether a write has failed since the last time that no repair was pending. A block that
    /// reads back intact may then not be on the disk.
    has_failed_write: bool,
    /// Newly found damage. The scrubber takes these, and checks the blocks around them.
    pub hits: Vec<Address>,
    /// The most recent repairs, each with the last step that had started when it finished.
    just_mended: VecDeque<(BlockRef, StepId)>,
}

/// The sequence number of a job that reads the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StepId(u64);

impl StepId {
    /// Numbers a job that is about to start, so that what it finds can be ordered against repairs.
    pub fn next(cx: &mut Context) -> Self {
        cx.steps += 1;
        Self(cx.steps)
    }
}

/// The state of the repairs, as of the last time that they were advanced.
#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    /// How many blocks are damaged.
    pub damaged: u64,
    /// The first lost log block, and the position of its first lost entry.
    pub loss: Option<(Loss, Option<Position>)>,
    /// A log block that no replica in reach has, and that a bucket which is not answering may have.
    pub awaiting_archive: Option<BlockRef>,
    /// A lost block of a table, which can be recomputed from the log, and since when it has been
    /// lost.
    pub lost_derived: Option<(BlockRef, Instant)>,
    /// The last block that a candidate failed to fetch, and the position of its first lost entry.
    pub unobtainable: Option<(BlockRef, Option<Position>)>,
}

impl Summary {
    /// Whether some entry has no intact copy on any replica in reach.
    pub fn lacks_entries(&self) -> bool {
        self.loss.is_some() || self.awaiting_archive.is_some()
    }
}

impl Repairer {
    /// Starts looking for a block, unless that is already under way. For a log block, so many of
    /// the preceding blocks (`ancestors`) are requested with it.
    pub fn want(&mut self, cx: &mut Context, damage: Damage, cause: Cause, ancestors: u16) {
        // A search on behalf of a peer is replaced, since only this replica's own search writes the
        // block to its disk.
        if let Some(want) = self
            .wants
            .get_mut(&damage.block)
            .filter(|want| !want.cause.is_for_peer())
        {
            want.urgent |= cause != Cause::Gap { urgent: false };
            if let (Cause::Gap { .. }, Cause::Damage) = (want.cause, cause) {
                // The state transfer had fetched the block, and it has since been damaged.
                want.cause = cause;
                cx.counters.found_damaged_blocks += 1;
                cx.event(Event::Damaged(damage));
                self.summary.damaged += 1;
            }
            return;
        }
        if let Cause::Damage | Cause::Gap { urgent: true } = cause {
            self.hits.push(damage.block.address);
        }
        if cause == Cause::Damage {
            cx.counters.found_damaged_blocks += 1;
            cx.event(Event::Damaged(damage));
            self.summary.damaged += 1;
        }
        self.wants
            .insert(damage.block, BlockRepair::new(cause, ancestors));
        self.review_at = cx.now;
        cx.wake = cx.now;
    }

    /// Resumes the search for a block that the superblock records as lost. It counts as lost until
    /// it is found.
    pub fn remember(&mut self, cx: &mut Context, loss: Loss) {
        self.want(
            cx,
            Damage {
                block: loss.block,
                flaw: Flaw::Garbled,
            },
            Cause::Damage,
            0,
        );
        self.wants.entry(loss.block).and_modify(|want| {
            want.lost_at = Some(cx.now);
            want.archive = ArchiveSearch::CONCLUDED;
        });
        self.summary.loss = Some((loss, None));
    }

    /// Has this replica's own copies checked, of blocks that a peer has lost. If they are damaged
    /// too, this replica joins the search, and it may reach a holder that the peer cannot.
    pub fn look_into(&mut self, blocks: &[BlockRef]) {
        let unknown = blocks.iter().find(|block| !self.wants(block));
        self.hits.extend(unknown.map(|block| block.address));
    }

    /// Searches for a block that a peer has lost, and that is beyond this replica's commit point.
    ///
    /// Without this, a primary that has lost a block could stay halted for ever. The backups that
    /// it reaches cannot pull the block from it, and the holder that they can reach may not know
    /// that the block is committed.
    pub fn search_for_peer(
        &mut self,
        cx: &mut Context,
        peer: ReplicaId,
        boot: BootId,
        block: BlockRef,
    ) {
        let searches = self
            .wants
            .values()
            .filter(|want| want.cause.is_for_peer())
            .count();
        if searches < MAX_SEARCHES_FOR_PEERS && !self.wants.contains_key(&block) {
            self.want(
                cx,
                Damage {
                    block,
                    flaw: Flaw::Absent,
                },
                Cause::ForPeer(peer, boot),
                0,
            );
        }
    }

    /// Sends peers the blocks that were found for them, and drops the searches that failed.
    fn end_searches_for_peers(&mut self, cx: &mut Context) {
        self.wants.retain(|_, want| {
            let Cause::ForPeer(peer, asker) = want.cause else {
                return true;
            };
            match &mut want.stage {
                Stage::Had(found) => {
                    // Requests are numbered from 1, so this response closes none of them. The peer
                    // accepts the block because of its hash.
                    let blocks = found.drain(..).take(1).collect();
                    let give = Blocks {
                        asker,
                        number: 0,
                        blocks,
                        ancestors: Vec::new(),
                        damaged_copies: Vec::new(),
                    };
                    cx.send(peer, Body::Blocks(give));
                    false
                }
                // Keep a failed search until its pause is over, so that a peer that asks often
                // cannot make this replica search more often.
                Stage::Resting(until) => cx.now < *until,
                _ => true,
            }
        });
    }

    /// Whether this replica is still looking for a block for its own use.
    pub fn wants(&self, block: &BlockRef) -> bool {
        self.wants
            .get(block)
            .is_some_and(|want| !want.cause.is_for_peer())
    }

    /// Whether a read of this block would still fail. It would not once a verified copy is in the
    /// cache, so a payment need not wait for the repair to be flushed.
    pub fn blocks_reads_of(&self, cx: &Context, block: &BlockRef) -> bool {
        let is_cached = |want: &BlockRepair| {
            matches!(want.stage, Stage::Writing) && cx.store.cached(*block).is_some()
        };
        self.wants(block) && !self.wants.get(block).is_some_and(is_cached)
    }

    /// Whether a block was repaired after a step started, so that the step's report of damage is
    /// out of date.
    pub fn has_mended_since(&self, block: BlockRef, step: StepId) -> bool {
        self.just_mended
            .iter()
            .any(|&(mended, last)| mended == block && step <= last)
    }

    /// Whether a round has shown that no reachable replica has the block.
    pub fn is_lost(&self, block: &BlockRef) -> bool {
        self.wants
            .get(block)
            .is_some_and(|want| want.lost_at.is_some())
    }

    /// Whether no bucket has it either, so that a read of it must be refused as lost.
    pub fn is_lost_everywhere(&self, block: &BlockRef) -> bool {
        self.wants
            .get(block)
            .is_some_and(BlockRepair::is_lost_everywhere)
    }

    /// Whether a block is lost and cannot be recomputed either. Recomputing a table needs the whole
    /// log and some free space.
    pub fn is_beyond_repair(&self, block: &BlockRef) -> bool {
        self.is_lost(block) && (self.summary.lacks_entries() || self.cannot_recompute)
    }

    /// The counts and losses, for the status and the superblock.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// For a candidate: takes a block and its ancestors, newest first, once the search for it has
    /// ended.
    pub fn collect(&mut self, block: &BlockRef) -> Option<Option<Vec<Block>>> {
        let Some(want) = self.wants.get_mut(block) else {
            return Some(None);
        };
        let result = match &mut want.stage {
            Stage::Had(blocks) => Some(std::mem::take(blocks)),
            Stage::Resting(_) if want.rounds > 1 || want.inconclusive_since.is_none() => None,
            _ => return None,
        };
        self.summary.unobtainable = result.is_none().then_some((*block, want.first_lost));
        self.wants.remove(block);
        Some(result)
    }

    /// Forgets a candidate's failed fetch, once a view has started.
    pub fn forget_unobtainable(&mut self) {
        self.summary.unobtainable = None;
    }

    /// Abandons the searches for which `keep` returns false.
    pub fn retain(&mut self, keep: impl Fn(&BlockRef, Cause) -> bool) {
        self.wants.retain(|block, want| keep(block, want.cause));
        self.summarize();
    }

    /// Advances every repair: expires requests, rereads the local disk, and sends new requests.
    pub fn poll<'a>(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        primary: Option<ReplicaId>,
        buckets: impl Iterator<Item = BucketSource<'a>>,
    ) {
        if self.wants.is_empty() || !cx.due(self.review_at) {
            return;
        }
        self.review_at = cx.now + cx.tuning.heartbeat;
        cx.due(self.review_at);
        let buckets: Vec<_> = buckets.collect();
        // A candidate sets a voter's report aside if nobody supplies its blocks. So it also asks
        // peers that are only reported to have disconnected.
        let is_standing = self
            .wants
            .values()
            .any(|want| want.cause == Cause::Candidacy);
        let in_touch = if is_standing {
            peers.detector.possibly_reachable(cx)
        } else {
            peers.detector.reachable(cx)
        };
        self.end_searches_for_peers(cx);
        self.asks
            .expire(cx, in_touch, &mut self.wants, &mut peers.detector);
        self.asks.repeat(cx);
        self.cannot_recompute = peers.told().full
            || peers
                .gossip(cx)
                .any(|(_, gossip)| gossip.alarms.lacks_entries());
        let tardy = peers.detector.slow_for(cx, cx.tuning.table_loss_timeout());
        for (&block, want) in &mut self.wants {
            want.advance(cx, block, in_touch, tardy, &buckets);
            if matches!(want.stage, Stage::ToExamine) && self.examining < MAX_LOCAL_REREAD_JOBS {
                want.stage = Stage::Examining;
                self.examining += 1;
                let reach = want.reach;
                cx.run(Lane::Read, "examine", move |store| {
                    Finished::Examined(Payload::new(Examined::look(store, block, reach)))
                });
            }
        }
        self.archive.poll(cx, &buckets, &mut self.wants);
        if self.asks.send(
            cx,
            &mut self.wants,
            RepairPeers {
                in_touch,
                lively: peers.detector.punctual(cx),
                slow: peers.detector.slow(cx),
                unresponsive: peers.detector.unresponsive(cx),
                primary,
            },
        ) {
            (self.review_at, cx.wake) = (cx.now, cx.now);
        }
        self.summarize();
    }

    /// Takes a peer's response, and writes the blocks that it completes.
    pub fn on_give(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        give: Blocks,
        detector: &mut FailureDetector,
    ) {
        self.review_at = cx.now;
        let Blocks {
            number,
            blocks,
            ancestors,
            damaged_copies,
            ..
        } = give;
        let mut to_write = Vec::new();
        for block in blocks {
            let Some(want) = self
                .wants
                .get_mut(&block.name())
                .filter(|want| want.is_open())
            else {
                continue;
            };
            let mut chain = vec![block];
            for ancestor in ancestors.iter().take(usize::from(want.ancestors)) {
                let child = &chain[chain.len() - 1];
                let index = child.address().index().wrapping_sub(1);
                if ancestor.name()
                    == (BlockRef {
                        address: Address::Log(index),
                        hash: child.parent(),
                    })
                {
                    chain.push(ancestor.clone());
                }
            }
            want.count_bytes(cx, chain.len() * BLOCK_SIZE);
            to_write.extend(want.take(chain));
        }
        for (name, mut copies) in damaged_copies {
            let Some(want) = self.wants.get_mut(&name).filter(|want| want.is_open()) else {
                continue;
            };
            copies.retain(|&(index, _)| {
                name.address.index().wrapping_sub(index) <= want.reach.into()
            });
            want.count_bytes(cx, copies.len() * BLOCK_SIZE);
            to_write.extend(want.add_damaged_copies(copies));
        }
        self.asks.answered(from, number, &mut self.wants, detector);
        self.write(cx, to_write);
    }

    /// Takes a bucket's answers.
    pub fn on_fetched_from_archive(&mut self, cx: &mut Context, fetched: FetchedFromArchive) {
        self.review_at = cx.now;
        let to_write = self.archive.on_fetched(cx, fetched, &mut self.wants);
        self.write(cx, to_write);
        if let Some(block) = self
            .summary
            .awaiting_archive
            .filter(|block| self.is_lost_everywhere(block))
        {
            cx.event(Event::Lost(block.address));
        }
        self.summarize();
    }

    /// Takes the result of rereading a block from the local disk.
    pub fn on_examined(&mut self, cx: &mut Context, examined: Examined) {
        self.examining -= 1;
        self.review_at = cx.now;
        let parent = self.wanted_before(examined.block);
        if let Some(want) = self
            .wants
            .get_mut(&examined.block)
            .filter(|want| matches!(want.stage, Stage::Examining))
        {
            let to_write = want.on_examined(cx, examined, parent);
            self.write(cx, to_write);
        }
    }

    /// Takes the result of writing repaired blocks. After a failure their repairs start again.
    pub fn on_written(&mut self, cx: &mut Context, blocks: &[BlockRef], result: io::Result<()>) {
        if let Err(error) = result {
            self.has_failed_write = true;
            let again_at = cx.write_failed(&error) + cx.tuning.timeout;
            for block in blocks {
                if let Some(want) = self.wants.get_mut(block) {
                    want.stage = Stage::Resting(again_at);
                    want.lost_at = None;
                }
            }
            return;
        }
        for block in blocks {
            if let Some(want) = self
                .wants
                .remove(block)
                .filter(|want| want.cause == Cause::Damage)
            {
                self.just_mended.truncate(RECENT_REPAIRS - 1);
                self.just_mended.push_front((*block, StepId(cx.steps)));
                cx.counters.repaired_blocks += 1;
                cx.event(if want.spliced {
                    Event::Spliced(block.address)
                } else {
                    Event::Mended(block.address)
                });
            }
        }
        self.summarize();
    }

    /// The hash of the preceding committed block, if that is being repaired too. Splicing needs it,
    /// since that block may never be found.
    fn wanted_before(&self, block: BlockRef) -> Option<Hash> {
        let Address::Log(index) = block.address else {
            return None;
        };
        let address = Address::Log(index.checked_sub(1)?);
        let there = self.wants.range(
            BlockRef {
                address,
                hash: Hash::ZERO,
            }..block,
        );
        let mut committed =
            there.filter(|(name, want)| name.address == address && want.cause.is_own());
        committed.next().map(|(name, _)| name.hash)
    }

    /// Writes blocks in place. They are all committed or derived, so nothing else can be writing
    /// different bytes there.
    fn write(&self, cx: &mut Context, blocks: Vec<Block>) {
        if blocks.is_empty() {
            return;
        }
        let urgent = blocks.iter().any(|block| {
            self.wants
                .get(&block.name())
                .is_some_and(|want| want.urgent)
        });
        let is_damage = |block: &Block| {
            self.wants
                .get(&block.name())
                .is_some_and(|it| it.cause == Cause::Damage)
        };
        let is_repair = blocks.iter().any(is_damage);
        let after_failure = self.has_failed_write;
        if urgent {
            // Put them in the cache, so that waiting readers can continue even if the sector is
            // permanently bad.
            blocks.iter().for_each(|block| cx.store.unpin(block));
        }
        cx.run(
            if urgent { Lane::Read } else { Lane::Background },
            "mend",
            move |store| {
                let written = if is_repair {
                    store.repair(&blocks, after_failure)
                } else {
                    store.write(&blocks)
                };
                Finished::Mended(blocks.iter().map(Block::name).collect(), written)
            },
        );
    }

    fn summarize(&mut self) {
        let mut summary = Summary {
            unobtainable: self.summary.unobtainable,
            ..Summary::default()
        };
        for (&block, want) in self.wants.iter().filter(|(_, want)| want.cause.is_own()) {
            summary.damaged += u64::from(want.cause == Cause::Damage);
            match (want.lost_at, block.address, &mut summary.loss) {
                (None, ..) => {}
                (Some(_), Address::Log(_), _) if !want.is_lost_everywhere() => {
                    _ = summary.awaiting_archive.get_or_insert(block)
                }
                (Some(_), Address::Log(_), Some((loss, _))) => loss.more = true,
                (Some(_), Address::Log(_), loss) => {
                    *loss = Some((Loss { block, more: false }, want.first_lost))
                }
                (Some(since), Address::Table(..), _) => {
                    _ = summary.lost_derived.get_or_insert((block, since))
                }
            }
        }
        self.summary = summary;
        self.has_failed_write &= !self.wants.is_empty();
    }
}
