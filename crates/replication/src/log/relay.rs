//! Relaying, which gets a batch to all the backups without sending it twice over one link.
//!
//! The primary sends the batch to one backup of a group, chosen in turn, and that *relay* passes it
//! on. The group's other backups are told to expect the batch, so that they do not pull it when later
//! batches overtake it.
//!
//! In a cluster at one site, the primary's own link would limit the throughput, so all the backups
//! are one group. Otherwise the lines between sites are the limit, and a second crossing would cost
//! milliseconds. Each other site is then a group, and the primary's neighbours get their own copies.
//!
//! Small batches go directly to every backup, which saves a hop, except at a site that has lately
//! fallen behind.
//!
//! A relay with a bad link holds its whole site back, so that its backups all seem equally slow. But
//! each gets its own heartbeats. So at another site, the turns go to the backup that has least often
//! trailed a neighbour, in blocks or in heartbeats.
//!
//! Safety does not depend on the relay: a batch is accepted only if its hash chains to the log, and
//! acks go directly to the primary. A backup that waits too long pulls the batch instead. A dead or
//! slow relay then falls behind the commit point, and is not chosen again until it has caught up.

use std::collections::BTreeMap;
use std::time::Duration;

use mendlog_base::{Head, Instant, ReplicaId, ReplicaSet, View};
use mendlog_cluster::gossip::Peers;
use mendlog_replica_api::Role;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{Body, Gossip};
use mendlog_store::Batch;
use mendlog_vsr::Node;

/// What each sample in which a backup trails a neighbour adds to its demerits. Every sample takes
/// off a 64th, so one such lapse is forgotten in about eight seconds of traffic.
const DEMERITS_FOR_TRAILING: u32 = 1024;

/// How long a site's small batches go on being relayed after it has caught up.
const LAG_MEMORY: Duration = Duration::from_secs(5);

/// The primary's side: chooses how each batch is sent.
#[derive(Default)]
pub struct RelayPicker {
    /// How many batches have been relayed, and what that count was after each peer's last turn.
    turns: u64,
    last_turn: [u64; ReplicaId::LIMIT as usize],
    /// The log's length at the last two samples, the older first, and when the newer was taken.
    samples: [u64; 2],
    sampled_at: Instant,
    /// Each backup's [progress](Node::progress_of) at the newer sample, and the view of that sample.
    progress: [[u64; 2]; ReplicaId::LIMIT as usize],
    sampled_in: View,
    /// How often each backup has lately been a whole sample behind one of its neighbours.
    demerits: [u32; ReplicaId::LIMIT as usize],
    /// For each backup, when its last lag is forgotten.
    steady_at: [Instant; ReplicaId::LIMIT as usize],
}

/// The backups that a batch is sent to.
pub struct Audience {
    pub all: ReplicaSet,
    /// The backups that have every committed block, and so may act as the relay.
    pub caught_up: ReplicaSet,
    /// The backups that have [`RelayPicker::due_blocks`].
    pub keeping_up: ReplicaSet,
}

impl RelayPicker {
    /// Notes how far the log and the backups have got, if the last sample is old enough. The log now
    /// ends at `head`.
    pub fn sample(&mut self, cx: &Context, peers: &Peers, node: &Node, head: Head) {
        if cx.now - self.sampled_at < cx.tuning.heartbeat_overdue() {
            return;
        }
        self.samples = [self.samples[1], head.blocks];
        self.sampled_at = cx.now;
        let view = node.hard_state().view;
        if std::mem::replace(&mut self.sampled_in, view) != view {
            self.progress = Default::default();
        }
        let earlier = self.progress;
        for peer in cx.peers().iter() {
            self.progress[peer.index()] = node.progress_of(peer);
        }
        self.demerits = self.demerits.map(|it| it * 63 / 64);
        for site in peers.sites.remote(cx, cx.peers()) {
            for peer in site.iter() {
                let [blocks, round] = self.progress[peer.index()];
                let mut others = site.without(peer).iter().map(|it| earlier[it.index()]);
                // A backup that has answered nothing is only assumed to have the view's starting log.
                if others.any(|[had, answered]| answered > round || answered > 0 && had > blocks) {
                    self.demerits[peer.index()] += DEMERITS_FOR_TRAILING;
                }
            }
        }
    }

    /// How many blocks a backup has if its line is not congested, now that the log ends at `head`.
    pub fn due_blocks(&self, cx: &Context, head: Head) -> u64 {
        self.samples[0].max(head.blocks.saturating_sub(cx.tuning.far_direct_blocks()))
    }

    /// Sends a new batch to the backups, through relays where that helps.
    pub fn send(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        mut backups_with: Audience,
        (view, commit): (View, Head),
        batch: &Batch,
    ) {
        // A backup that has fallen silent, and that the others commit without, gets nothing. Its copies
        // would only fill the line that it shares with its neighbours. It pulls them if it returns.
        let absent = backups_with
            .all
            .minus(peers.detector.punctual(cx))
            .minus(backups_with.caught_up);
        let present = backups_with.all.minus(absent);
        let mut direct = present;
        let is_large = batch.blocks().len() as u64 >= cx.tuning.relay_blocks;
        let mut groups = peers.sites.remote(cx, present);
        backups_with.keeping_up = self.steady(cx, present, backups_with.keeping_up);
        if groups.is_empty() {
            groups.extend(is_large.then_some(present));
        } else if !is_large {
            groups.retain(|site| !site.minus(backups_with.keeping_up).is_empty());
        }
        for group in groups {
            let Some((relay, onward)) = self.choose(cx, peers, group, backups_with.caught_up)
            else {
                continue;
            };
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

    /// The backups that have been `keeping_up` for some time. Relaying ends the lag on a narrow line,
    /// and going back to two copies at once would keep the line's queue full.
    fn steady(&mut self, cx: &Context, present: ReplicaSet, keeping_up: ReplicaSet) -> ReplicaSet {
        for peer in present.minus(keeping_up).iter() {
            self.steady_at[peer.index()] = cx.now + LAG_MEMORY;
        }
        let is_steady = |peer: &ReplicaId| cx.now >= self.steady_at[peer.index()];
        keeping_up.iter().filter(is_steady).collect()
    }

    /// Picks a group's next relay, among its backups that were recently heard from. Returns the relay
    /// and the others of the group that can hear it, or `None` if the batch should be sent directly.
    ///
    /// Of those with the fewest demerits, one that is not `caught_up` is the last choice. The farthest
    /// site may have no other.
    fn choose(
        &mut self,
        cx: &Context,
        peers: &Peers,
        group: ReplicaSet,
        caught_up: ReplicaSet,
    ) -> Option<(ReplicaId, ReplicaSet)> {
        let punctual = peers.detector.punctual(cx);
        let relay = group
            .iter()
            .filter(|&peer| punctual.contains(peer))
            .min_by_key(|&peer| {
                let nth = peer.index();
                (
                    self.demerits[nth],
                    !caught_up.contains(peer),
                    self.last_turn[nth],
                )
            })?;
        self.turns += 1;
        self.last_turn[relay.index()] = self.turns;
        let listeners = peers
            .gossip(cx)
            .filter(|(_, gossip)| gossip.hears.contains(relay));
        let onward = listeners
            .map(|(peer, _)| peer)
            .filter(|&peer| peer != relay && group.contains(peer));
        Some((relay, onward.collect()))
    }
}

/// On the relay: passes a batch on to the `onward` backups.
pub fn pass_on(cx: &mut Context, view: View, batch: &Batch, onward: ReplicaSet) {
    let onward = cx
        .audience()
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
pub struct PendingRelays {
    /// Each expected batch's relay and when it was announced, by the index of its first block.
    batches: BTreeMap<u64, (ReplicaId, Instant)>,
    /// An estimate of how long a relayed batch takes to arrive: the longest recent delay, with
    /// older delays given less and less weight.
    usual: Duration,
    /// The relays that have timed out, and have passed nothing on since.
    failed: ReplicaSet,
    /// For each relay, the first block of the latest batch that it has passed on.
    passed: [u64; ReplicaId::LIMIT as usize],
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
        self.passed[relay.index()] = start;
        if let Some((_, announced_at)) = self.batches.remove(&start) {
            self.usual = (self.usual * 7 / 8)
                .max(cx.now - announced_at)
                .min(cx.tuning.timeout);
        }
    }

    /// Whether the batch that starts at block `start` is still expected from a relay. Waiting is
    /// better than pulling when the links are merely saturated, since a pull would add to their
    /// load.
    pub fn is_coming(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        primary: ReplicaId,
        start: u64,
    ) -> bool {
        let Some(&(relay, announced_at)) = self.batches.get(&start) else {
            return false;
        };
        // A neighbour that still hears the primary, and has not skipped the batch, is probably
        // receiving it over the very line that a pull would use.
        let follows = |(peer, gossip): (ReplicaId, &Gossip)| {
            peer == relay && gossip.role == Role::Backup && gossip.hears.contains(primary)
        };
        let shares_the_line = peers.sites.neighbours(cx).contains(relay)
            && !peers.sites.neighbours(cx).contains(primary)
            && peers.detector.punctual(cx).contains(relay)
            && peers.gossip(cx).any(follows)
            && self.passed[relay.index()] <= start;
        let wait = if shares_the_line {
            cx.tuning.max_queue_delay
        } else {
            cx.tuning.relay_timeout(self.usual)
        };
        if !peers.detector.reachable(cx).contains(relay) || cx.due(announced_at + wait) {
            self.failed.insert(relay);
        }
        !self.failed.contains(relay)
    }
}
