//! The nemesis's faults of the network and of job scheduling, which leave replicas disagreeing
//! about what has happened.

use mendlog_base::{ReplicaId, ReplicaSet};

use super::nemesis::{Action, LANES, Nemesis};
use crate::{Cluster, Fault, Link, Messages, RuleAction, World, millis, numbers, seconds};

/// The kinds of message that may be held back. Delaying such a message leaves a replica between two
/// steps of the protocol.
pub(super) const KINDS: [&str; 16] = [
    "start-view-change",
    "do-view-change",
    "confirm-view-change-ok",
    "refuse",
    "resign",
    "heartbeat",
    "prepare-ok",
    "prepare",
    "pulled",
    "recovery-response",
    "read-index-ok",
    "blocks",
    "forward",
    "answer",
    "ack",
    "batch-slots",
];

impl Nemesis {
    /// Cuts, slows or flaps the links between the victims and the other replicas, for a while.
    pub(super) fn disrupt_links(&mut self, world: &mut World, fault: Fault, victim: ReplicaId) {
        let side = self.victims_with(world, victim);
        let rest = world.setup.everyone().minus(side);
        // Sometimes leave a few replicas connected to both sides of the partition.
        let rest = if self.rng.one_in(3) {
            rest.iter().filter(|_| self.rng.one_in(2)).collect()
        } else {
            rest
        };
        let (from, to) = self.rng.of(&[(side, rest), (rest, side)]);
        let link = match fault {
            Fault::FlappingLink => Link {
                flaps: Some(self.rng.span(millis(10), seconds(1))),
                ..Link::default()
            },
            Fault::SlowLink => Link {
                delay: self.rng.span(millis(10), millis(500)),
                ..Link::default()
            },
            _ => Link {
                cut: true,
                ..Link::default()
            },
        };
        world.inject(fault, format_args!("{from:?} to {to:?}, {link:?}"));
        world.network.change(from, to, |old| *old = link);
        if fault != Fault::OneWayPartition {
            world.network.change(to, from, |old| *old = link);
        }
        self.later(world.now(), Action::HealLinks(from, to));
    }

    /// Isolates the primary with too few backups to commit, and sends it writes and reads. The
    /// isolated replicas' logs then have entries that the other replicas may never see.
    pub(super) fn isolate_primary(&mut self, cluster: &mut Cluster) {
        let (Some(primary), Some(clients)) =
            (cluster.leader().map(ReplicaId), &mut cluster.clients)
        else {
            return;
        };
        let world = &mut cluster.world;
        let subscribers = self.rng.below(world.setup.quorum());
        let backups = world.setup.everyone().without(primary);
        let side: ReplicaSet = self
            .rng
            .several(subscribers.saturating_sub(1), backups.iter())
            .into_iter()
            .collect();
        let (side, rest) = (side.with(primary), backups.minus(side));
        world.inject(
            Fault::IsolatedPrimary,
            format_args!("r{primary}, with {side:?}"),
        );
        world.network.change(side, rest, |link| link.cut = true);
        world.network.change(rest, side, |link| link.cut = true);
        let now = world.now();
        let timeout = world.setup.tuning.timeout;
        clients.burst(now, timeout / 4, Some(primary));
        // Sometimes pause the primary too, and send it a read just as it resumes, before it can
        // learn that it has been replaced.
        if self.rng.one_in(3) {
            let freezes = now + self.rng.about(timeout / 4);
            let wakes = now + self.rng.about(timeout * 3);
            self.at(freezes, Action::Pause(primary));
            self.at(wakes, Action::Resume(primary));
            clients.read_at(wakes, primary, world.history.seen());
        }
        let mut healed = now + self.rng.about(timeout * 4);
        // Sometimes damage the isolated replicas' uncommitted entries, and heal the partition
        // before the other replicas have formed a view. The view change then finds that the most
        // advanced log is a damaged one.
        if self.rng.one_in(4) {
            healed = now + self.rng.about(timeout / 2);
            self.at(healed, Action::DamageUncommittedTail(side));
        }
        self.at(healed, Action::HealLinks(side, rest));
    }

    /// Holds back one kind of message to or from the victims, for a while.
    pub(super) fn hold_messages(&mut self, world: &mut World, victim: ReplicaId) {
        let kind = Messages::of(self.rng.of(&KINDS));
        let some = numbers(self.victims_with(world, victim));
        let messages = if self.rng.one_in(2) {
            kind.from(some)
        } else {
            kind.to(some)
        };
        world.inject(Fault::HeldMessages, format_args!("{messages:?}"));
        world
            .network
            .rules
            .push((messages.clone(), RuleAction::Held));
        let released = world.now() + self.rng.span(millis(20), seconds(2));
        self.at(released, Action::Release(messages));
    }

    /// Stalls one lane of the victims' jobs, for a while.
    pub(super) fn stall_jobs(&mut self, world: &mut World, victim: ReplicaId) {
        let lane = self.rng.of(&LANES);
        for victim in self.victims_with(world, victim).iter() {
            world.inject(Fault::StalledJobs, format_args!("r{victim}, {lane:?}"));
            world.stall(victim, lane, true);
            self.later(world.now(), Action::Unstall(victim, lane));
        }
    }
}
