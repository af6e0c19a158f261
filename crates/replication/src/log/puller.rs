//! Keeps a backup's log up to date with the primary's. The backup accepts the batches that are
//! pushed to it, and pulls any that it missed, which is the VSR paper's state transfer. If it is far
//! behind, it pulls from other backups, to reduce the load on the primary. State transfer of a whole
//! checkpoint is in `apply/state_transfer.rs`.

mod ahead;
mod neighbour;
mod parts;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use mendlog_base::{Instant, ReplicaId, View};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::context::Context;
use mendlog_store::{BLOCK_SIZE, Batch};

use self::ahead::PullsAhead;
use self::neighbour::Neighbour;
use self::parts::{ANSWER_BLOCKS, Parts, request};
use super::Log;
use super::pull_timer::PullTimer;
use super::relay::PendingRelays;
use super::shortage::seems_alive;
use crate::rate_limit::RateLimit;

/// About how long an answer occupies a link that is nearly full.
const QUEUE_PER_PULL: Duration = Duration::from_millis(4);

/// How many more answers a neighbour may owe than a peer at another site.
const NEIGHBOURS_LEAD: usize = 8;

/// A backup's state for receiving the log of one view.
#[derive(Default)]
pub struct LogPuller {
    /// Batches that have not been accepted yet, by the index of their first block.
    early: BTreeMap<u64, Batch>,
    early_blocks: u64,
    /// The batches that another backup is expected to relay to this one.
    pub expected: PendingRelays,
    pull: Option<Pull>,
    ahead: PullsAhead,
    neighbour: Neighbour,
    pulls: usize,
    /// How many pulls in a row have brought nothing.
    failures: u32,
    pub timer: PullTimer,
}

struct Pull {
    /// The peer that was asked, or `None` once it has replied that it has no blocks to send.
    source_peer: Option<ReplicaId>,
    from: u64,
    parts: Option<Parts>,
    sent_at: Instant,
    round_trip: Duration,
    over_at: Instant,
}

impl LogPuller {
    /// Forgets all that belongs to the last view. What is known of the link's speed does not.
    pub fn begin_view(&mut self) {
        *self = Self {
            timer: std::mem::take(&mut self.timer),
            ..Self::default()
        };
    }

    /// Gives up the pulls in flight, because the log has skipped their blocks.
    pub fn on_skip(&mut self) {
        self.pull = None;
        self.ahead = PullsAhead::default();
        self.failures = 0;
    }

    /// Whether pulls have failed so many times in a row that no peer seems able to supply the next
    /// block.
    pub fn is_starved(&self, cx: &Context) -> bool {
        self.failures as usize > 2 * cx.peers().len()
    }

    /// Buffers a pushed batch until the next poll, unless the buffer is full.
    pub fn offer(&mut self, cx: &Context, batch: Batch) {
        let blocks = batch.blocks().len() as u64;
        if self.early_blocks <= cx.tuning.max_lag_blocks()
            && self.early.insert(batch.start(), batch).is_none()
        {
            self.early_blocks += blocks;
        }
    }

    /// Handles the response to a pull, by accepting its batches into the log. If none is accepted,
    /// the next pull follows after a short pause.
    pub fn on_pulled(
        &mut self,
        cx: &mut Context,
        source_peer: ReplicaId,
        from: u64,
        batches: Vec<Batch>,
        log: &mut Log,
    ) {
        let Some(batches) = self.ahead.keep(from, batches) else {
            return;
        };
        if accept_all(cx, log, &batches) {
            // After a repeat, this could be the slow answer to the first pull.
            if let Some(pull) = self
                .pull
                .take()
                .filter(|it| it.from == from && self.failures == 0)
            {
                let took = (cx.now - pull.sent_at).saturating_sub(pull.round_trip);
                self.ahead.consider(source_peer, pull.parts, took, &batches);
            }
            self.failures = 0;
        } else if let Some(pull) = self
            .pull
            .as_mut()
            .filter(|pull| (pull.source_peer, pull.from) == (Some(source_peer), from))
        {
            pull.source_peer = None;
            pull.over_at = cx.now + cx.tuning.empty_pull_backoff(self.failures);
        }
    }

    /// Accepts the buffered batches in order, and pulls the next one if the log is still short of
    /// `target` blocks.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        peers: &Peers,
        view: View,
        target: u64,
        pace: &mut RateLimit,
    ) {
        while let Some(matched) = log.matched().map(|matched| matched.head.blocks) {
            if log.unwritten_blocks() > cx.tuning.max_lag_blocks() {
                return;
            }
            if let Some(batches) = self.ahead.take(cx, matched, pace.is_limited()) {
                if !accept_all(cx, log, &batches) {
                    self.ahead = PullsAhead::default();
                }
                continue;
            }
            let Some(batch) = self
                .early
                .first_entry()
                .filter(|first| *first.key() <= matched)
            else {
                return self.pull(cx, peers, view, matched..target, pace);
            };
            let batch = batch.remove();
            self.early_blocks = self
                .early_blocks
                .saturating_sub(batch.blocks().len() as u64);
            log.accept(cx, &batch);
        }
    }

    /// Asks a peer for the first of the `missing` blocks, unless a relay is bringing them, a pull is
    /// still outstanding, or the pace allows none yet.
    fn pull(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        view: View,
        missing: Range<u64>,
        pace: &mut RateLimit,
    ) {
        let Range {
            start: from,
            end: target,
        } = missing;
        let primary = cx.members.primary_of(view);
        if self.expected.is_coming(cx, peers, primary, from) {
            self.pull = None;
            self.failures = 0;
            return;
        }
        let parts = Parts::at(cx, peers, primary, pace);
        let failed = self.ahead.failed(cx);
        let stays_in_site = parts.is_some_and(|it| {
            (self.neighbour).is_fetching(cx, peers, view, from..target, it, failed)
        });
        let is_allowed =
            |cx: &Context, peer| !stays_in_site || peers.sites.neighbours(cx).contains(peer);
        while let Some(blocks) = self.ahead.next(from, target, parts)
            && pace.allows(cx)
        {
            let end = parts.map_or(blocks.start + ANSWER_BLOCKS, |_| blocks.end);
            let mut sources = self.backups_with(cx, peers, view, end);
            sources.retain(|&peer| is_allowed(cx, peer));
            if parts.is_none() || sources.iter().any(|&peer| !failed.contains(peer)) {
                sources.retain(|&peer| !failed.contains(peer));
            }
            let peer = self.take_turn(cx, peers, sources);
            let Some(peer) = peer.or(self.ahead.proven().filter(|_| parts.is_none())) else {
                if stays_in_site {
                    return;
                }
                self.ahead.stop_if_idle();
                break;
            };
            pace.charge(cx, (blocks.end - blocks.start) * BLOCK_SIZE as u64);
            cx.send(peer, request(view, blocks.start, parts));
            self.ahead.on_sent(cx, &peers.sites, peer, blocks);
        }
        if (self.ahead.deadline(pace.is_limited())).is_some_and(|it| !cx.due(it)) {
            return;
        }
        if stays_in_site && self.pull.is_none() && self.failures == 0 {
            let sources = self.backups_with(cx, peers, view, from + 1);
            if !sources.into_iter().any(|peer| is_allowed(cx, peer)) {
                return;
            }
        }
        match &self.pull {
            _ if target <= from => {
                self.pull = None;
                self.failures = 0;
                self.ahead.on_level();
                return;
            }
            _ if !pace.allows(cx) => return,
            Some(pull) if pull.from != from => self.failures = 0,
            Some(pull) if cx.due(pull.over_at) => self.failures = self.failures.saturating_add(1),
            Some(_) => return,
            None => {}
        }
        let far = target - from > cx.tuning.long_pull_blocks();
        // If this backup is far behind and its first pull from another backup has failed, ask the
        // primary next. If this backup went on making no progress, the primary might resign for
        // lack of acks. A backup that the cluster can spare leaves the primary's link alone for longer.
        let spared = u32::from(far && parts.is_some());
        let may_ask_backups = if far || !cx.is_voter() {
            self.failures != 1 + spared
        } else {
            self.failures > 0
        };
        let mut sources = self.backups_with(cx, peers, view, from + 1);
        sources.retain(|_| may_ask_backups);
        if self.failures > spared {
            sources.push(primary);
        }
        let source_peer = self.take_turn(cx, peers, sources).unwrap_or(primary);
        // A part needs the block before it, which may be what the peers lack.
        let parts = parts.filter(|_| self.failures < 2);
        let usual = cx.tuning.pull_timeout(far, self.failures);
        self.timer.on_pull(cx.now, source_peer, view, from);
        self.pull = Some(Pull {
            source_peer: Some(source_peer),
            from,
            parts,
            sent_at: cx.now,
            round_trip: peers.sites.shortest_round_trip(source_peer),
            over_at: cx.now + self.timer.timeout(cx.now, target - from, usual),
        });
        cx.send(source_peer, request(view, from, parts));
        let most = parts.map_or(ANSWER_BLOCKS, |it| it.blocks);
        pace.charge(cx, (target - from).min(most) * BLOCK_SIZE as u64);
    }

    /// The other backups that have committed `blocks` blocks, and may answer.
    fn backups_with(&self, cx: &Context, peers: &Peers, view: View, blocks: u64) -> Vec<ReplicaId> {
        let primary = cx.members.primary_of(view);
        let mut sources = Vec::new();
        for (peer, gossip) in peers.gossip(cx) {
            let has_blocks = gossip.view <= view && gossip.commit.blocks >= blocks;
            let may_answer = gossip.hears.contains(cx.me)
                && (self.failures > 0 || seems_alive(cx, peers, view, peer, gossip));
            if peer != primary && has_blocks && may_answer {
                sources.push(peer);
            }
        }
        sources
    }

    /// The one of `sources` whose turn it is.
    fn take_turn(
        &mut self,
        cx: &Context,
        peers: &Peers,
        mut sources: Vec<ReplicaId>,
    ) -> Option<ReplicaId> {
        // A peer whose disk or link is full answers late, and so is asked less. A neighbour is asked
        // more, since it answers soonest and loads no line between sites.
        let neighbours = peers.sites.neighbours(cx);
        let load = |peer| {
            let queued = peers.sites.queue(peer).div_duration_f64(QUEUE_PER_PULL);
            let is_second_choice = self.failures == 0 && !neighbours.contains(peer);
            self.ahead.load(peer)
                + queued as usize
                + NEIGHBOURS_LEAD * usize::from(is_second_choice)
        };
        let least = sources.iter().map(|&peer| load(peer)).min()?;
        sources.retain(|&peer| load(peer) == least);
        self.pulls += 1;
        Some(sources[self.pulls % sources.len()])
    }
}

/// Adds those of `batches` that follow the log. Returns whether any did.
fn accept_all(cx: &mut Context, log: &mut Log, batches: &[Batch]) -> bool {
    let accepted = batches.iter().filter(|it| log.accept(cx, it));
    let blocks: usize = accepted.map(|it| it.blocks().len()).sum();
    cx.counters.catch_up_bytes += (blocks * BLOCK_SIZE) as u64;
    blocks > 0
}
