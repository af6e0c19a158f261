//! Repair: getting the block with a given address and hash from whoever has it.
//!
//! Repairing damage, state transfer and a candidate's fetch of the log all use this one mechanism.
//! Each wanted block goes through rounds of these steps until it is found:
//!
//! 1. Ask each peer in turn for an intact copy. The first peer usually has one, so usually only one
//!    block crosses the network.
//! 2. Ask the archive's buckets, and reread the local disk in case an operator has restored the
//!    bytes.
//! 3. For a log block, ask each peer for its damaged copy, and *splice* the block together from the
//!    intact entries of all copies. If the header is damaged in every copy, try again with more and
//!    more of the preceding blocks.
//! 4. Pause. If every reachable peer and every bucket lacks the block, it counts as *lost* until a
//!    later round finds it.
//!
//! A module that needs the block remembers its address and hash, and continues once
//! [`Repairer::wants`] returns false for it.

mod archive_search;
mod block_repair;
mod depths;
mod from_archive;
mod requests;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use mendlog_base::{Hash, Head, Instant, Position, ReplicaId, ReplicaSet};
use mendlog_cluster::failure_detector::FailureDetector;
use mendlog_cluster::gossip::Peers;
use mendlog_datadir::superblock::Loss;
use mendlog_replica_api::config::{MAX_LOCAL_REREAD_JOBS, MAX_SEARCHES_FOR_PEERS, RECENT_REPAIRS};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::{Finished, Payload};
use mendlog_replica_api::message::{Blocks, Body};
use mendlog_replica_api::{Event, Lane};
use mendlog_state::Epoch;
use mendlog_store::{Address, BLOCK_SIZE, Block, BlockRef, Damage, Flaw};
use mendlog_vsr::BootId;

use archive_search::ArchiveSearch;
pub use archive_search::BucketSource;
use block_repair::{BlockRepair, Stage};
pub use block_repair::{Cause, Examined};
use from_archive::ArchiveFetcher;
pub use from_archive::FetchedFromArchive;
use requests::{BlockRequests, RepairPeers};

/// All the blocks that this replica is looking for, and its requests for them.
#[derive(Default)]
pub struct Repairer {
    wants: BTreeMap<BlockRef, BlockRepair>,
    requests: BlockRequests,
    archive: ArchiveFetcher,
    examining: usize,
    /// When the repairs must next be advanced, unless a response arrives sooner.
    review_at: Instant,
    summary: Summary,
    /// Whether recomputing a lost table by replaying the log is impossible at present, because a
    /// peer has lost a log entry or this disk is full.
    cannot_recompute: bool,
    /// Whether a repair's write has failed since the last time that no repair was pending. If so, a
    /// block may read back intact without being on the disk.
    has_failed_write: bool,
    /// The addresses of newly found damage. The scrubber drains this list, and checks the blocks
    /// around each address.
    pub recent_damage: Vec<Address>,
    /// The most recently repaired blocks, each with the last [`StepId`] given out before its repair
    /// finished. If a job with that ID or an earlier one reports the block as damaged, the report
    /// is out of date.
    recent_repairs: VecDeque<(BlockRef, StepId)>,
}

/// The sequence number of a job that reads the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct StepId(u64);

impl StepId {
    /// Numbers a job that is about to start, so that any damage that it reports can be recognized
    /// as older or newer than a repair.
    pub fn next(cx: &mut Context) -> Self {
        cx.steps += 1;
        Self(cx.steps)
    }
}

/// A summary of the repairs, as of the last time that they were polled.
#[derive(Clone, Copy, Default)]
pub struct Summary {
    /// How many damaged blocks are being repaired. Blocks that a state transfer has yet to fetch
    /// are not counted.
    pub damaged: u64,
    /// The first lost log block, and the position of its first lost entry.
    pub loss: Option<(Loss, Option<Position>)>,
    /// A log block that no replica in reach has, and that a bucket which is not answering may have.
    pub awaiting_archive: Option<BlockRef>,
    /// A lost block of a table, and when it was declared lost. Unlike a log block, it can be
    /// recomputed from the log.
    pub lost_derived: Option<(BlockRef, Instant)>,
    /// The last table of a checkpoint that was found intact and could not be parsed.
    pub unparsable: Option<Damage>,
    /// The last block that this replica could not fetch when it was the candidate in a view change,
    /// and the position of the block's first lost entry.
    pub unobtainable: Option<(BlockRef, Option<Position>)>,
}

impl Summary {
    /// Whether some entry has no intact copy on any replica in reach.
    pub fn lacks_entries(&self) -> bool {
        self.loss.is_some() || self.awaiting_archive.is_some()
    }
}

/// The state of the search for a block that the candidate in a view change needs.
pub enum Collected {
    /// Some peer has yet to answer.
    Pending,
    /// The block, and any preceding log blocks that came with it, newest first.
    Found(Vec<Block>),
    /// No peer could supply the block.
    /// The search has failed. The value holds the peers that said that they lack the block.
    Failed(ReplicaSet),
}

impl Repairer {
    /// Reports a table that is intact and cannot be parsed. It is not repaired, since a peer would
    /// send the same bytes.
    pub fn report_unparsable(&mut self, cx: &mut Context, damage: Damage) {
        if self.summary.unparsable.replace(damage) != Some(damage) {
            cx.event(Event::Damaged(damage));
        }
    }

    /// Starts looking for a block, unless a search is already under way. For a log block,
    /// `ancestors` is how many of the preceding blocks to request with it.
    pub fn repair(&mut self, cx: &mut Context, damage: Damage, cause: Cause, ancestors: u16) {
        if damage.flaw == Flaw::Unparsable {
            return self.report_unparsable(cx, damage);
        }
        // Update an existing search for the block, unless that search is only on behalf of a peer.
        // Such a search is replaced below, since it would not write the block to this disk.
        if let Some(repair) = self
            .wants
            .get_mut(&damage.block)
            .filter(|repair| !repair.cause.is_for_peer())
        {
            repair.urgent |= cause != Cause::Gap { urgent: false };
            if let (Cause::Gap { .. }, Cause::Damage) = (repair.cause, cause) {
                // The search began because state transfer had not fetched the block yet. The block
                // is now reported as damaged instead, so count it as damage.
                repair.cause = cause;
                cx.counters.found_damaged_blocks += 1;
                cx.event(Event::Damaged(damage));
                self.summary.damaged += 1;
            }
            return;
        }
        if let Cause::Damage | Cause::Gap { urgent: true } = cause {
            self.recent_damage.push(damage.block.address);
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
    pub fn resume_lost_search(&mut self, cx: &mut Context, loss: Loss) {
        self.repair(
            cx,
            Damage {
                block: loss.block,
                flaw: Flaw::Garbled,
            },
            Cause::Damage,
            0,
        );
        self.wants.entry(loss.block).and_modify(|repair| {
            repair.lost_at = Some(cx.now);
            repair.archive = ArchiveSearch::CONCLUDED;
        });
        self.summary.loss = Some((loss, None));
    }

    /// Schedules a check of this replica's own copy of one of the `blocks` that a peer has lost. If
    /// this replica's copy is damaged too, it starts its own search, which may reach a replica that
    /// the peer cannot.
    pub fn check_own_copies(&mut self, blocks: &[BlockRef]) {
        let unknown = blocks.iter().find(|block| !self.wants(block));
        self.recent_damage
            .extend(unknown.map(|block| block.address));
    }

    /// Searches, on a peer's behalf, for a block that the peer has lost and that is beyond this
    /// replica's commit point.
    ///
    /// Without this, a primary that has lost a block could stay halted forever. Suppose that only
    /// one replica has the block, and that it can reach the backups but not the primary. The
    /// backups cannot pull the block from the primary, which lacks it. Nor can they pull it from
    /// that replica, which serves a pull only of blocks that it knows to be committed.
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
            .filter(|repair| repair.cause.is_for_peer())
            .count();
        if searches < MAX_SEARCHES_FOR_PEERS && !self.wants.contains_key(&block) {
            self.repair(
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
        self.wants.retain(|_, repair| {
            let Cause::ForPeer(peer, asker) = repair.cause else {
                return true;
            };
            match &mut repair.stage {
                Stage::Fetched(found) => {
                    // Send the block as a response with number 0. Requests are numbered from 1, so
                    // the peer will not mistake this for the answer to one of its requests. It
                    // still accepts the block, because the hash is the one that it wants.
                    let blocks = found.drain(..).take(1).collect();
                    let response = Blocks {
                        asker,
                        number: 0,
                        blocks,
                        ancestors: Vec::new(),
                        damaged_copies: Vec::new(),
                    };
                    cx.send(peer, Body::Blocks(response));
                    false
                }
                // Keep a failed search until the pause that follows a failed round is over. While
                // it is kept, a repeated request from the peer starts no new search, which limits
                // how often a peer can make this replica search.
                Stage::Paused(until) => cx.now < *until,
                _ => true,
            }
        });
    }

    /// Whether this replica is still looking for a block for its own use.
    pub fn wants(&self, block: &BlockRef) -> bool {
        self.wants
            .get(block)
            .is_some_and(|repair| !repair.cause.is_for_peer())
    }

    /// Whether a read of this block would still fail. Reads succeed as soon as a verified copy is
    /// in the cache, so a payment need not wait for the repair to be flushed.
    pub fn blocks_reads_of(&self, cx: &Context, block: &BlockRef) -> bool {
        let is_cached = |repair: &BlockRepair| {
            matches!(repair.stage, Stage::Writing) && cx.store.cached(*block).is_some()
        };
        self.wants(block) && !self.wants.get(block).is_some_and(is_cached)
    }

    /// Whether `block` was repaired after the job numbered `step` started, so that the job's report
    /// of damage is out of date.
    pub fn has_repaired_since(&self, block: BlockRef, step: StepId) -> bool {
        self.recent_repairs
            .iter()
            .any(|&(mended, last)| mended == block && step <= last)
    }

    /// Whether a round has shown that no reachable replica has the block.
    pub fn is_lost(&self, block: &BlockRef) -> bool {
        self.wants
            .get(block)
            .is_some_and(|repair| repair.lost_at.is_some())
    }

    /// Whether no peer has a block that this replica is catching up on, and it is too soon to say so.
    pub fn may_yet_arrive(&self, block: &BlockRef) -> bool {
        self.wants.get(block).is_some_and(|it| it.owes_alarm)
    }

    /// Whether no reachable replica and no bucket has the block, so that a read of it must fail
    /// with data loss.
    pub fn is_lost_everywhere(&self, block: &BlockRef) -> bool {
        self.wants
            .get(block)
            .is_some_and(BlockRepair::is_lost_everywhere)
    }

    /// Whether a block is lost, and replaying the log could not recreate it at present. Recomputing
    /// needs every log entry and some free disk space.
    pub fn is_beyond_repair(&self, block: &BlockRef) -> bool {
        self.is_lost(block) && (self.summary.lacks_entries() || self.cannot_recompute)
    }

    /// How many more large requests than usual the peers may have, because they answer promptly.
    pub fn earned_requests(&self) -> usize {
        self.requests.depths.earned()
    }

    /// How many blocks are damaged and which are lost, for the status and the superblock.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// For a candidate: takes a block and its ancestors, newest first, once the search for it has
    /// ended.
    pub fn collect(&mut self, block: &BlockRef) -> Collected {
        let Some(repair) = self.wants.get_mut(block) else {
            return Collected::Failed(ReplicaSet::NONE);
        };
        let result = match &mut repair.stage {
            Stage::Fetched(blocks) => {
                self.summary.unobtainable = None;
                Collected::Found(std::mem::take(blocks))
            }
            Stage::Paused(_) if repair.rounds > 1 || repair.inconclusive_since.is_none() => {
                self.summary.unobtainable = Some((*block, repair.first_lost));
                Collected::Failed(repair.denied)
            }
            _ => return Collected::Pending,
        };
        self.wants.remove(block);
        result
    }

    /// Clears the record of a block that a candidate could not fetch. Call it once a view has
    /// started.
    pub fn forget_unobtainable(&mut self) {
        self.summary.unobtainable = None;
    }

    /// Abandons the searches for which `keep` returns false.
    pub fn retain(&mut self, keep: impl Fn(&BlockRef, Cause) -> bool) {
        self.wants.retain(|block, repair| keep(block, repair.cause));
        self.summarize();
    }

    /// Advances every repair: expires requests, rereads the local disk, and sends new requests.
    /// `epochs` lists the checkpoint's epochs, which show which blocks each peer has pruned.
    pub fn poll<'a>(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        primary: Option<ReplicaId>,
        epochs: &[Epoch],
        buckets: impl Iterator<Item = BucketSource<'a>>,
    ) {
        if self.wants.is_empty() || !cx.due(self.review_at) {
            return;
        }
        self.review_at = cx.now + cx.tuning.heartbeat;
        cx.due(self.review_at);
        let buckets: Vec<_> = buckets.collect();
        // If this replica is a candidate in a view change, also ask the peers whose connections are
        // reported closed, since such a report may be stale. A candidate must try harder: if no
        // peer supplies the blocks of a voter's log, it has to discard that log.
        let is_candidate = self
            .wants
            .values()
            .any(|repair| repair.cause == Cause::Candidacy);
        let reachable = if is_candidate {
            peers.detector.possibly_reachable(cx)
        } else {
            peers.detector.reachable(cx)
        };
        // A standby is never punctual, and so is asked after the voters that are.
        let reachable = reachable.union(peers.detector.reachable_standbys(cx));
        self.end_searches_for_peers(cx);
        self.requests
            .expire(cx, reachable, &mut self.wants, &mut peers.detector);
        self.requests.repeat(cx);
        self.cannot_recompute = peers.sent_alarms().full
            || peers
                .gossip(cx)
                .any(|(_, gossip)| gossip.alarms.lacks_entries());
        let overdue = peers.detector.slow_for(cx, cx.tuning.table_loss_timeout());
        for (&block, repair) in &mut self.wants {
            repair.advance(cx, block, reachable, overdue, &buckets);
            repair.raise_alarm(cx, block, &buckets);
            if matches!(repair.stage, Stage::ToExamine) && self.examining < MAX_LOCAL_REREAD_JOBS {
                repair.stage = Stage::Examining;
                self.examining += 1;
                let reach = repair.reach;
                let piece = repair.piece();
                cx.run(Lane::Read, "examine", move |store| {
                    Finished::Examined(Payload::new(Examined::look(store, block, reach, piece)))
                });
            }
        }
        self.archive.poll(cx, &buckets, &mut self.wants);
        if self.requests.send(
            cx,
            &mut self.wants,
            RepairPeers {
                reachable,
                punctual: peers.detector.punctual(cx),
                slow: peers.detector.slow(cx),
                unresponsive: peers.detector.unresponsive(cx),
                primary,
                floors: peers.prune_floors(cx, epochs),
                round_trips: std::array::from_fn(|peer| {
                    peers.sites.shortest_round_trip(ReplicaId(peer as u8))
                }),
            },
        ) {
            self.review_at = cx.now;
            cx.wake = cx.now;
        }
        self.summarize();
    }

    /// Handles a peer's response. Writes any wanted blocks that the response supplies, or that can
    /// now be spliced.
    pub fn on_blocks(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        response: Blocks,
        detector: &mut FailureDetector,
    ) {
        self.review_at = cx.now;
        let Blocks {
            number,
            blocks,
            ancestors,
            damaged_copies,
            ..
        } = response;
        self.requests.time_answer(cx, from, number, blocks.len());
        let mut to_write = Vec::new();
        for block in blocks {
            let Some(repair) = self
                .wants
                .get_mut(&block.name())
                .filter(|repair| repair.is_open())
            else {
                continue;
            };
            let mut chain = vec![block];
            for ancestor in ancestors.iter().take(usize::from(repair.ancestors)) {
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
            repair.count_bytes(cx, chain.len() * BLOCK_SIZE);
            to_write.extend(repair.take(chain));
        }
        for (name, mut copies) in damaged_copies {
            let name = self.requests.wanted_for(number, name);
            let Some(repair) = self.wants.get_mut(&name).filter(|repair| repair.is_open()) else {
                continue;
            };
            let piece = repair.piece().unwrap_or_default();
            copies.retain(|&(index, _)| {
                name.address.index().wrapping_sub(index) <= repair.reach.into()
                    || piece.contains(&index)
            });
            repair.count_bytes(cx, copies.len() * BLOCK_SIZE);
            to_write.extend(repair.add_damaged_copies(copies));
        }
        self.requests
            .answered(from, number, &mut self.wants, detector);
        self.write(cx, to_write);
    }

    /// Handles a bucket's answers to a request for blocks.
    pub fn on_fetched_from_archive(&mut self, cx: &mut Context, fetched: FetchedFromArchive) {
        self.review_at = cx.now;
        let to_write = self.archive.on_fetched(cx, fetched, &mut self.wants);
        self.write(cx, to_write);
        if let Some(block) = self
            .summary
            .awaiting_archive
            .filter(|block| self.is_lost_everywhere(block) && !self.may_yet_arrive(block))
        {
            cx.event(Event::Lost(block.address));
        }
        self.summarize();
    }

    /// Handles the result of rereading a block from the local disk. `pruned` is the head of the log
    /// at the prune floor. `is_guess` tells the wanted blocks whose hashes may be wrong.
    pub fn on_examined(
        &mut self,
        cx: &mut Context,
        examined: Examined,
        pruned: Head,
        is_guess: impl Fn(BlockRef) -> bool,
    ) {
        self.examining -= 1;
        self.review_at = cx.now;
        let parent = self.wanted_before(examined.block, is_guess);
        if let Some(repair) = self
            .wants
            .get_mut(&examined.block)
            .filter(|repair| matches!(repair.stage, Stage::Examining))
        {
            let to_write = repair.on_examined(cx, examined, parent, pruned);
            self.write(cx, to_write);
        }
    }

    /// Handles the result of writing repaired blocks. If the write failed, the search for each of
    /// those blocks starts again.
    pub fn on_written(&mut self, cx: &mut Context, blocks: &[BlockRef], result: io::Result<()>) {
        if let Err(error) = result {
            self.has_failed_write = true;
            let again_at = cx.write_failed(&error) + cx.tuning.timeout;
            for block in blocks {
                if let Some(repair) = self.wants.get_mut(block) {
                    repair.stage = Stage::Paused(again_at);
                    repair.lost_at = None;
                }
            }
            return;
        }
        for block in blocks {
            if let Some(repair) = self
                .wants
                .remove(block)
                .filter(|repair| repair.cause == Cause::Damage)
            {
                self.recent_repairs.truncate(RECENT_REPAIRS - 1);
                self.recent_repairs.push_front((*block, StepId(cx.steps)));
                cx.counters.repaired_blocks += 1;
                cx.event(if repair.spliced {
                    Event::Spliced(block.address)
                } else {
                    Event::Repaired(block.address)
                });
            }
        }
        self.summarize();
    }

    /// The hash of the committed block just before `block`, if that earlier block is being repaired
    /// too. Splicing `block` needs only the hash, which is known even if the earlier block is never
    /// found.
    fn wanted_before(&self, block: BlockRef, is_guess: impl Fn(BlockRef) -> bool) -> Option<Hash> {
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
            there.filter(|(name, repair)| name.address == address && repair.cause.is_own());
        committed.find(|it| !is_guess(*it.0)).map(|it| it.0.hash)
    }

    /// Writes repaired blocks in place. This needs no locking: the blocks are committed log blocks
    /// or table blocks, so no other job can be writing different bytes at their addresses.
    fn write(&self, cx: &mut Context, blocks: Vec<Block>) {
        if blocks.is_empty() {
            return;
        }
        let urgent = blocks.iter().any(|block| {
            self.wants
                .get(&block.name())
                .is_some_and(|repair| repair.urgent)
        });
        let is_damage = |block: &Block| {
            self.wants
                .get(&block.name())
                .is_some_and(|it| it.cause == Cause::Damage)
        };
        let is_repair = blocks.iter().any(is_damage);
        let after_failure = self.has_failed_write;
        if urgent {
            // Put the blocks in the cache, so that waiting readers can continue even if the sector
            // is permanently bad.
            blocks.iter().for_each(|block| cx.store.unpin(block));
        }
        cx.run(
            if urgent { Lane::Read } else { Lane::Background },
            "repair",
            move |store| {
                let written = if is_repair {
                    store.repair(&blocks, after_failure)
                } else {
                    store.write(&blocks)
                };
                Finished::Repaired(blocks.iter().map(Block::name).collect(), written)
            },
        );
    }

    /// Recomputes the [`Summary`] from the searches that are under way.
    fn summarize(&mut self) {
        let mut summary = Summary {
            unobtainable: self.summary.unobtainable,
            unparsable: self.summary.unparsable,
            ..Summary::default()
        };
        for (&block, repair) in self
            .wants
            .iter()
            .filter(|(_, repair)| repair.cause.is_own())
        {
            summary.damaged += u64::from(repair.cause == Cause::Damage);
            match (repair.lost_at, block.address, &mut summary.loss) {
                (None, ..) => {}
                (Some(_), Address::Log(_), _) if !repair.is_lost_everywhere() => {
                    _ = summary.awaiting_archive.get_or_insert(block)
                }
                (Some(_), Address::Log(_), Some((loss, _))) => loss.more = true,
                (Some(_), Address::Log(_), loss) => {
                    *loss = Some((Loss { block, more: false }, repair.first_lost))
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
