//! Getting a large batch to five backups without sending it five times.
//!
//! The primary's link would otherwise be the cluster's ceiling. So it sends one copy, to each
//! backup in turn, and that *relay* passes it on. The others are only told to expect it, so that
//! they do not take it for lost when later batches overtake it. Small batches go straight to all,
//! which saves them a hop.
//!
//! No promise rests on a relay. Its word is taken as a source peer's is, and acks go to the primary
//! as ever. A backup that waits too long pulls the batch instead; the log then commits past a relay
//! that is dead or slow, and only a backup that has all that is committed is chosen.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};
use mendlog_store::Batch;

use crate::cluster::gossip::Peers;
use crate::context::Context;
use crate::message::Body;

/// A primary's part: choosing each batch's way.
#[derive(Default)]
pub(crate) struct RelayPicker {
    last: Option<ReplicaId>,
}

/// The backups that a batch is for.
pub(crate) struct Audience {
    pub all: ReplicaSet,
    /// Those that have all that is committed.
    pub abreast: ReplicaSet,
}

impl RelayPicker {
    pub fn send(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        audience: Audience,
        (view, commit): (View, Head),
        batch: &Batch,
    ) {
        let mut direct = audience.all;
        if let Some((relay, onward)) = self.choose(cx, peers, &audience, batch) {
            direct = direct.without(relay).minus(onward);
            let to_relay = ReplicaSet::NONE.with(relay);
            push(cx, to_relay, batch, |batch| Body::Prepare {
                view,
                commit,
                batch,
                onward,
            });
            let (start, head) = (batch.start(), batch.head());
            cx.broadcast(
                onward,
                Body::Expect {
                    view,
                    commit,
                    relay,
                    start,
                    head,
                },
            );
        }
        push(cx, direct, batch, |batch| Body::Prepare {
            view,
            commit,
            batch,
            onward: ReplicaSet::NONE,
        });
    }

    /// A relay, and the backups that can hear it.
    fn choose(
        &mut self,
        cx: &Context,
        peers: &Peers,
        audience: &Audience,
        batch: &Batch,
    ) -> Option<(ReplicaId, ReplicaSet)> {
        if (batch.blocks().len() as u64) < cx.tuning.relay_blocks {
            return None;
        }
        let (lively, last) = (peers.detector.punctual(cx), self.last.unwrap_or(cx.me));
        let fit = audience
            .abreast
            .iter()
            .filter(|&peer| lively.contains(peer) && audience.all.contains(peer));
        let relay = fit.min_by_key(|&peer| cx.quorums.turn(last, peer))?;
        self.last = Some(relay);
        let hearers = peers
            .gossip(cx)
            .filter(|(_, gossip)| gossip.hears.contains(relay));
        let onward = hearers
            .map(|(peer, _)| peer)
            .filter(|&peer| peer != relay && audience.all.contains(peer));
        Some((relay, onward.collect()))
    }
}

/// A relay's part.
pub(crate) fn pass_on(cx: &mut Context, view: View, batch: &Batch, onward: ReplicaSet) {
    let onward = cx
        .peers()
        .iter()
        .filter(|&peer| onward.contains(peer))
        .collect();
    push(cx, onward, batch, |batch| Body::Passed { view, batch });
}

fn push(cx: &mut Context, to: ReplicaSet, batch: &Batch, wrap: impl FnOnce(Batch) -> Body) {
    if !to.is_empty() {
        cx.counters.pushed_blocks += (to.len() * batch.blocks().len()) as u64;
        cx.broadcast(to, wrap(batch.clone()));
    }
}

/// The other backups' part: knowing which batches are on their way, and how long to wait for them.
#[derive(Default)]
pub(crate) struct PendingRelays {
    /// By first block: each one's relay, and when we were told of it.
    batches: BTreeMap<u64, (ReplicaId, Instant)>,
    /// About the longest that a batch has lately taken to come.
    usual: Duration,
    /// Relays that were waited for in vain, and have passed nothing on since.
    failed: ReplicaSet,
}

impl PendingRelays {
    pub fn add(&mut self, cx: &Context, start: u64, relay: ReplicaId) {
        self.batches.insert(start, (relay, cx.now));
        // Those that were given up on are kept a while, to learn from if they come after all.
        self.batches = self
            .batches
            .split_off(&start.saturating_sub(cx.tuning.max_lag_blocks()));
    }

    pub fn on_passed(&mut self, cx: &Context, start: u64, relay: ReplicaId) {
        self.failed = self.failed.without(relay);
        if let Some((_, told_at)) = self.batches.remove(&start) {
            self.usual = (self.usual * 7 / 8)
                .max(cx.now - told_at)
                .min(cx.tuning.timeout);
        }
    }

    /// Whether the batch that starts at this block is still worth waiting for. On links that are
    /// merely full, a pull would only fill them more.
    pub fn is_coming(&mut self, cx: &mut Context, peers: &Peers, start: u64) -> bool {
        let Some(&(relay, told_at)) = self.batches.get(&start) else {
            return false;
        };
        let wait = cx.tuning.relay_timeout(self.usual);
        if !peers.detector.reachable(cx).contains(relay) || cx.due(told_at + wait) {
            self.failed.insert(relay);
        }
        !self.failed.contains(relay)
    }
}
