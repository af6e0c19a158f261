//! Quorum stress: a fault phase that targets the view change rules.
//!
//! Independent random faults seldom produce the cases that those rules exist for. For example, a
//! write must be held by a bare quorum, one member of that quorum must lose the write, and the next
//! view must be formed by that member and the replicas that never had the write.
//!
//! So this phase runs in steps. In each step only about a quorum of replicas, the *side*, is
//! connected. A step ends at a critical moment: a view change message is in transit, a view has
//! just started, or a write has just committed. Between steps, replicas crash together and disks
//! are rolled back.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_replica::Event;

use super::nemesis::Nemesis;
use crate::{Cluster, CrashKind, Fault, Link, Machine, Messages, RuleAction, numbers};

/// The kinds of message that do most harm if they arrive after their sender has moved to another
/// view or lost its state.
const RISKY_MESSAGES: [&str; 10] = [
    "do-view-change",
    "do-view-change",
    "confirm-view-change-ok",
    "heartbeat",
    "prepare-ok",
    "prepare",
    "pulled",
    "recovery-response",
    "ack",
    "batch-slots",
];

impl Nemesis {
    pub(super) fn quorum_stress(&mut self, cluster: &mut Cluster, steps: u64) {
        cluster.world.trace(format_args!("== quorum stress"));
        cluster.world.network.fault_rates.repetition = 0.05;
        let mut side = cluster.world.setup.everyone();
        let fault_odds = self.rng.of(&[2, 3, 6]);
        for _ in 0..steps {
            self.between_steps(cluster, side, fault_odds);
            side = self.next_side(cluster, side);
            self.run_step(cluster, side);
        }
    }

    /// Injects the faults between two steps: crashes replicas, and rolls back or wipes disks. The
    /// victims are mostly in `side`, the replicas that were connected in the last step. A power cut
    /// happens with probability `1 / fault_odds`, and most other faults' odds scale likewise.
    fn between_steps(&mut self, cluster: &mut Cluster, side: ReplicaSet, fault_odds: u64) {
        let world = &mut cluster.world;
        let victim = |nemesis: &mut Self| {
            nemesis
                .rng
                .pick(side.iter())
                .expect("a side is never empty")
        };
        if self.rng.one_in(fault_odds) {
            let victims = if self.rng.one_in(3) {
                world.setup.everyone()
            } else {
                let victim = victim(self);
                self.victims_with(world, victim)
            };
            world.inject(Fault::SharedPowerCut, format_args!("{victims:?}"));
            victims
                .iter()
                .for_each(|victim| world.end(victim, CrashKind::PowerCut));
        }
        for (fault, odds) in [
            (Fault::RolledBackDisk, 2),
            (Fault::WipedDisk, 2 * fault_odds),
            (Fault::WipedDisk, 2 * fault_odds),
        ] {
            if self.rng.one_in(odds) {
                let victim = victim(self);
                self.inject_disk_fault(world, fault, victim);
            }
        }
        if self.rng.one_in(fault_odds) {
            let victim = victim(self);
            self.inject_fault(cluster, victim);
        }
    }

    /// Chooses the replicas that are connected in the next step, and partitions them from the rest.
    /// They are usually a bare quorum that overlaps `last`, the previous step's set, as little as
    /// possible.
    fn next_side(&mut self, cluster: &mut Cluster, last: ReplicaSet) -> ReplicaSet {
        let world = &mut cluster.world;
        let everyone = world.setup.everyone();
        let quorum = world.setup.quorum();
        let size = self
            .rng
            .of(&[quorum, quorum, quorum, quorum + 1, everyone.len()]);
        let fresh = if self.rng.one_in(3) {
            ReplicaSet::NONE
        } else {
            everyone.minus(last)
        };
        let others = self.rng.several(
            size.saturating_sub(fresh.len()),
            everyone.minus(fresh).iter(),
        );
        let side: ReplicaSet = fresh.iter().chain(others).collect();
        let rest = everyone.minus(side);
        world.inject(Fault::Partition, format_args!("{side:?} from {rest:?}"));
        world
            .network
            .change(everyone, everyone, |link| *link = Link::default());
        for (from, to) in [(side, rest), (rest, side)] {
            world.network.change(from, to, |link| link.cut = true);
        }
        // Sometimes connect one replica to both sides of the partition, so that two primaries can
        // compete for its vote.
        if let Some(go_between) = self.rng.pick(side.iter()).filter(|_| self.rng.one_in(4)) {
            let go_between = ReplicaSet::NONE.with(go_between);
            world
                .network
                .change(go_between, rest, |link| link.cut = false);
            world
                .network
                .change(rest, go_between, |link| link.cut = false);
        }
        side
    }

    /// Runs one step of the quorum stress phase, in which the replicas in `side` are connected. The
    /// step ends shortly after a write commits or a deadline passes. Some steps end sooner: when a
    /// view starts, or when the network holds back a message.
    fn run_step(&mut self, cluster: &mut Cluster, side: ReplicaSet) {
        let everyone = cluster.world.setup.everyone();
        for replica in everyone.iter() {
            self.start(cluster, replica);
            if self.rng.one_in(2) {
                self.take_image(&cluster.world, replica);
            }
        }
        self.settle_old_messages(cluster, side);
        let now = cluster.world.now();
        let tuning = cluster.world.setup.tuning.clone();
        let deposed = cluster
            .leader()
            .map(ReplicaId)
            .filter(|&primary| !side.contains(primary));
        if let (Some(clients), Some(primary)) = (&mut cluster.clients, deposed) {
            clients.burst(now, tuning.timeout / 4, Some(primary));
        }

        let replica_events = cluster.world.replica_events.len();
        let held = cluster.world.network.held.len();
        let committed = cluster.world.truth.commit_position();
        let stop_at_view = self.rng.one_in(4);
        let stop_at_held = self.rng.one_in(2);
        let deadline = now + tuning.grace + tuning.timeout * 3;
        self.pass_time(cluster, deadline, |world| {
            let has_view = || {
                world.replica_events[replica_events..]
                    .iter()
                    .any(|(_, event)| matches!(event, Event::Leading { .. }))
            };
            world.truth.commit_position() > committed
                || stop_at_view && has_view()
                || stop_at_held && world.network.held.len() > held
        });
        let round_trip = Self::round_trip(&cluster.world);
        let linger = if self.rng.one_in(4) {
            tuning.timeout
        } else {
            self.rng.span(round_trip / 16, round_trip * 2)
        };
        self.pass_time(cluster, cluster.world.now() + linger, |_| false);
        for replica in cluster
            .world
            .those(Machine::is_running)
            .iter()
            .filter(|_| self.rng.one_in(3))
        {
            let now = cluster.world.now();
            let seen = cluster.world.history.seen();
            cluster
                .clients
                .iter_mut()
                .for_each(|clients| clients.read_at(now, replica, seen));
        }
    }

    /// Sometimes delivers the messages that earlier steps held back, and chooses which messages
    /// this step holds back or duplicates.
    fn settle_old_messages(&mut self, cluster: &mut Cluster, side: ReplicaSet) {
        cluster.world.network.rules.clear();
        if self.rng.one_in(2) {
            let longest = self.rng.of(&[
                Self::round_trip(&cluster.world),
                cluster.world.setup.tuning.timeout * 2,
            ]);
            for packet in std::mem::take(&mut cluster.world.network.held) {
                cluster.world.deliver(packet, self.rng.about(longest));
            }
        }
        if self.rng.one_in(2) {
            let kind = Messages::of(self.rng.of(&RISKY_MESSAGES));
            let count = 1 + self.rng.below(side.len());
            let some = numbers(self.rng.several(count, side.iter()).into_iter().collect());
            let messages = if self.rng.one_in(2) {
                kind.from(some).to(numbers(side))
            } else {
                kind.to(some).from(numbers(side))
            };
            cluster
                .world
                .inject(Fault::HeldMessages, format_args!("{messages:?}"));
            cluster.world.network.rules.push((
                messages,
                self.rng.of(&[RuleAction::Held, RuleAction::Copied]),
            ));
        }
    }
}
