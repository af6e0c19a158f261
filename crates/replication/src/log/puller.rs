//! Keeps a backup's log up to date with the primary's. The backup accepts the batches that are
//! pushed to it, and pulls any that it missed, which is the VSR paper's state transfer. If it is far
//! behind, it pulls from other backups, to reduce the load on the primary. State transfer of a whole
//! checkpoint is in `apply/state_transfer.rs`.

mod ahead;

use std::collections::BTreeMap;

use mendlog_base::{Instant, ReplicaId, View};
use mendlog_store::{BLOCK_SIZE, Batch};

use self::ahead::PullsAhead;
use super::Log;
use super::pull_timer::PullTimer;
use super::relay::PendingRelays;
use super::shortage::seems_alive;
use crate::cluster::gossip::Peers;
use crate::context::Context;
use crate::message::Body;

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
    pulls: usize,
    /// How many pulls in a row have brought nothing.
    failures: u32,
    pub timer: PullTimer,
}

struct Pull {
    /// The peer that was asked, or `None` once it has replied that it has no blocks to send.
    source_peer: Option<ReplicaId>,
    from: u64,
    sent_at: Instant,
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
                self.ahead
                    .consider(source_peer, cx.now - pull.sent_at, &batches);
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
    ) {
        while let Some(matched) = log.matched().map(|matched| matched.head.blocks) {
            if log.unwritten_blocks() > cx.tuning.max_lag_blocks() {
                return;
            }
            if let Some(batches) = self.ahead.take(cx.now, matched) {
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
                return self.pull(cx, peers, view, matched, target);
            };
            let batch = batch.remove();
            self.early_blocks = self
                .early_blocks
                .saturating_sub(batch.blocks().len() as u64);
            log.accept(cx, &batch);
        }
    }

    /// Asks a peer for the log from block `from` on, unless the log has reached `target`, a relay
    /// is bringing that block, or a pull is still outstanding.
    fn pull(&mut self, cx: &mut Context, peers: &Peers, view: View, from: u64, target: u64) {
        let primary = cx.members.primary_of(view);
        if self.expected.is_coming(cx, peers, primary, from) {
            self.pull = None;
            self.failures = 0;
            return;
        }
        while let Some((peer, from)) = self.ahead.next(cx.now, from, target) {
            cx.send(peer, Body::Pull { view, from });
        }
        if self.ahead.deadline().is_some_and(|it| !cx.due(it)) {
            return;
        }
        match &self.pull {
            _ if target <= from => {
                self.pull = None;
                self.failures = 0;
                return;
            }
            Some(pull) if pull.from != from => self.failures = 0,
            Some(pull) if cx.due(pull.over_at) => self.failures = self.failures.saturating_add(1),
            Some(_) => return,
            None => {}
        }
        let far = target - from > cx.tuning.long_pull_blocks();
        // If this backup is far behind and its first pull from another backup has failed, ask the
        // primary next. If this backup went on making no progress, the primary might resign for
        // lack of acks.
        let may_ask_backups = if far || !cx.is_voter() {
            self.failures != 1
        } else {
            self.failures > 0
        };
        let mut sources = Vec::new();
        for (peer, gossip) in peers.gossip(cx) {
            let has_blocks = gossip.view <= view && gossip.commit.blocks > from;
            let may_answer = gossip.hears.contains(cx.me)
                && (self.failures > 0 || seems_alive(cx, peers, view, peer, gossip));
            if may_ask_backups && peer != primary && has_blocks && may_answer {
                sources.push(peer);
            }
        }
        if sources.is_empty() || self.failures > 0 {
            sources.push(primary);
        }
        // A neighbour answers soonest, and loads no line between sites.
        let neighbours = peers.sites.neighbours(cx);
        if self.failures == 0 && sources.iter().any(|&peer| neighbours.contains(peer)) {
            sources.retain(|&peer| neighbours.contains(peer));
        }
        self.pulls += 1;
        let source_peer = sources[self.pulls % sources.len()];
        let usual = cx.tuning.pull_timeout(far, self.failures);
        self.timer.on_pull(cx.now, source_peer, view, from);
        self.pull = Some(Pull {
            source_peer: Some(source_peer),
            from,
            sent_at: cx.now,
            over_at: cx.now + self.timer.timeout(cx.now, target - from, usual),
        });
        cx.send(source_peer, Body::Pull { view, from });
    }
}

/// Adds those of `batches` that follow the log. Returns whether any did.
fn accept_all(cx: &mut Context, log: &mut Log, batches: &[Batch]) -> bool {
    let accepted = batches.iter().filter(|it| log.accept(cx, it));
    let blocks: usize = accepted.map(|it| it.blocks().len()).sum();
    cx.counters.catch_up_bytes += (blocks * BLOCK_SIZE) as u64;
    blocks > 0
}
