//! Relaying, which gets a large batch to all the backups while the primary sends it only once.
//!
//! Without relaying, the primary's network link would limit the cluster's throughput. The primary
//! sends the batch to one backup, chosen in turn, and that *relay* passes it on. The other backups
//! are told to expect the batch, so that they do not pull it when later batches overtake it. Small
//! batches go directly to every backup, which saves a hop. Between distant sites the hop costs
//! milliseconds, so medium-sized batches also go directly there, as long as little of the log is
//! uncommitted. If the primary's link cannot keep up, the uncommitted log grows, and relaying
//! resumes.
//!
//! Safety does not depend on the relay: a batch is accepted only if its hash chains to the log, and
//! acks go directly to the primary. A backup that waits too long pulls the batch instead. A dead or
//! slow relay then falls behind the commit point, and is not chosen again until it has caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};
use mendlog_store::Batch;

use crate::cluster::gossip::Peers;
use crate::context::Context;
use crate::message::Body;

/// The primary's side: chooses how each batch is sent.
#[derive(Default)]
pub(crate) struct RelayPicker {
    last: Option<ReplicaId>,
}

/// The backups that a batch is sent to.
pub(crate) struct Audience {
    pub all: ReplicaSet,
    /// The backups that have every committed block, and so may act as the relay.
    pub caught_up: ReplicaSet,
    /// Whether a majority of the replicas is a long round trip from the primary.
    pub is_far: bool,
}

impl RelayPicker {
    /// Sends a new batch to the backups, through a relay if it is large.
    pub fn send(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        backups_with: Audience,
        (view, commit): (View, Head),
        batch: &Batch,
    ) {
        let mut direct = backups_with.all;
        if let Some((relay, onward)) = self.choose(cx, peers, &backups_with, commit, batch) {
            direct = direct.without(relay).minus(onward);
            let to_relay = ReplicaSet::NONE.with(relay);
            push(cx, to_relay, batch, |batch| Body::Prepare {
                view,
                commit,
                batch,
                onward,
            });
            let start = batch.start();
            let head = batch.head();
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

    /// Picks the next relay in rotation, among the backups that are caught up and recently heard
    /// from. Returns the relay and the backups that can hear it, or `None` if the batch should be
    /// sent directly.
    fn choose(
        &mut self,
        cx: &Context,
        peers: &Peers,
        backups_with: &Audience,
        commit: Head,
        batch: &Batch,
    ) -> Option<(ReplicaId, ReplicaSet)> {
        let is_small = (batch.blocks().len() as u64) < cx.tuning.relay_blocks;
        let uncommitted = batch.head().blocks - commit.blocks;
        if is_small || backups_with.is_far && uncommitted < cx.tuning.far_direct_blocks() {
            return None;
        }
        let punctual = peers.detector.punctual(cx);
        let last = self.last.unwrap_or(cx.me);
        let fit = backups_with
            .caught_up
            .iter()
            .filter(|&peer| punctual.contains(peer) && backups_with.all.contains(peer));
        let relay = fit.min_by_key(|&peer| cx.quorums.turn(last, peer))?;
        self.last = Some(relay);
        let listeners = peers
            .gossip(cx)
            .filter(|(_, gossip)| gossip.hears.contains(relay));
        let onward = listeners
            .map(|(peer, _)| peer)
            .filter(|&peer| peer != relay && backups_with.all.contains(peer));
        Some((relay, onward.collect()))
    }
}

/// On the relay: passes a batch on to the `onward` backups.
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

/// On a backup that is not the relay: tracks which batches are on their way from a relay, and how
/// long to wait for them.
#[derive(Default)]
pub(crate) struct PendingRelays {
    /// Each expected batch's relay and when it was announced, by the index of its first block.
    batches: BTreeMap<u64, (ReplicaId, Instant)>,
    /// An estimate of how long a relayed batch takes to arrive: the longest recent delay, with
    /// older delays given less and less weight.
    usual: Duration,
    /// The relays that have timed out, and have passed nothing on since.
    failed: ReplicaSet,
}

impl PendingRelays {
    /// Records that a relay will bring the batch that starts at this block.
    pub fn add(&mut self, cx: &Context, start: u64, relay: ReplicaId) {
        self.batches.insert(start, (relay, cx.now));
        // Forget only the expected batches that are far behind `start`. One that has merely timed
        // out is kept for a while, so that if it arrives late, its delay is still measured and
        // lengthens the timeout.
        self.batches = self
            .batches
            .split_off(&start.saturating_sub(cx.tuning.max_lag_blocks()));
    }

    /// Records that the batch that starts at block `start` has arrived from `relay`, and updates
    /// the estimate of how long relaying takes.
    pub fn on_passed(&mut self, cx: &Context, start: u64, relay: ReplicaId) {
        self.failed = self.failed.without(relay);
        if let Some((_, announced_at)) = self.batches.remove(&start) {
            self.usual = (self.usual * 7 / 8)
                .max(cx.now - announced_at)
                .min(cx.tuning.timeout);
        }
    }

    /// Whether the batch that starts at block `start` is still expected from a relay. Waiting is
    /// better than pulling when the links are merely saturated, since a pull would add to their
    /// load.
    pub fn is_coming(&mut self, cx: &mut Context, peers: &Peers, start: u64) -> bool {
        let Some(&(relay, announced_at)) = self.batches.get(&start) else {
            return false;
        };
        let wait = cx.tuning.relay_timeout(self.usual);
        if !peers.detector.reachable(cx).contains(relay) || cx.due(announced_at + wait) {
            self.failed.insert(relay);
        }
        !self.failed.contains(relay)
    }
}
