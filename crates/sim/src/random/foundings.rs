//! The nemesis's faults that involve cluster identity. A cluster's *founding* is its first start,
//! when the newly formatted replicas agree on the ledger's identity. The faults are an interrupted
//! founding, disks that are formatted by mistake, and disks or blocks from an earlier cluster with
//! the same name.

use mendlog_base::{ReplicaId, ReplicaSet};

use super::nemesis::{Action, Nemesis};
use super::special_scenarios::await_health;
use crate::check::{Guarantee, ensure};
use crate::{
    Cluster, CrashKind, DiskCondition, Fault, Machine, Mark, World, is_superblock, millis, numbers,
    seconds,
};

const EMPTY: DiskCondition = DiskCondition {
    old: false,
    empty: true,
};

/// The most payments, each in its own log block, that are committed on the earlier cluster whose
/// disks some faults use. Most runs' logs grow past this length, so the earlier cluster's log is
/// sometimes longer than the real log and sometimes shorter.
const EARLIER_FOUNDING_BLOCKS: u64 = 24;

impl Nemesis {
    /// Crashes, partitions and wipes replicas while the new cluster is starting for the first time,
    /// and then lets the replicas finish forming the cluster.
    pub(super) fn disturb_founding(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        let round_trip = Self::round_trip(&cluster.world);
        for _ in 0..self.rng.within(1..=5) {
            cluster
                .run_for(self.rng.span(round_trip / 8, round_trip * 2))
                .heal();
            let victim = self.rng.pick(everyone.iter()).expect("there is a replica");
            let victims = self.victims_with(&cluster.world, victim);
            cluster
                .world
                .inject(Fault::InterruptedFounding, format_args!("{victims:?}"));
            match self.rng.below(8) {
                0 if cluster.world.may_put_in_condition(victim, EMPTY) => {
                    cluster.world.wipe(victim)
                }
                1 | 2 => _ = cluster.partition(numbers(victims)),
                3 | 4 => victims
                    .iter()
                    .for_each(|victim| cluster.world.end(victim, CrashKind::Kill)),
                _ => victims
                    .iter()
                    .for_each(|victim| cluster.world.end(victim, CrashKind::PowerCut)),
            }
            cluster.start(cluster.all());
        }

        let members = |cluster: &Cluster| cluster.world.those(is_member);
        let wiped = cluster
            .heal()
            .world
            .those(|machine| machine.condition.empty);
        if !wiped.is_empty()
            && !cluster.wait(seconds(1), millis(10), |cluster| {
                !members(cluster).is_empty()
            })
        {
            // A replica with a blank directory never starts a new cluster, so the operator has to
            // format the wiped disks again.
            cluster.format(numbers(wiped)).start(numbers(wiped));
        }
        cluster.run_until("the cluster is founded", |cluster| {
            members(cluster) == everyone
        });
    }

    /// Injects [`Fault::MistakenFormat`], [`Fault::ForeignDisk`] or [`Fault::ForeignBlocks`].
    pub(super) fn mix_foundings(&mut self, cluster: &mut Cluster, fault: Fault, victim: ReplicaId) {
        if fault != Fault::ForeignBlocks && !cluster.world.may_put_in_condition(victim, EMPTY) {
            return;
        }
        if fault == Fault::MistakenFormat {
            return cluster.world.format(victim);
        }
        if self.earlier_founding.is_empty() {
            self.earlier_founding =
                cluster.earlier_founding(self.rng.scale(1..=EARLIER_FOUNDING_BLOCKS) as usize);
        }
        if fault == Fault::ForeignDisk {
            cluster
                .world
                .mount_foreign(victim, &self.earlier_founding[victim.index()]);
        } else if !cluster.world.machine(victim).condition.empty {
            self.plant_foreign_blocks(&mut cluster.world, victim);
        }
    }

    /// Injects [`Fault::OtherMachine`], on the victim and perhaps on others, or on the whole cluster.
    pub(super) fn start_on_other_machine(&mut self, world: &mut World, victim: ReplicaId) {
        let victims = self.victims_with(world, victim).iter();
        let victims: Vec<_> = victims.filter(|&it| world.is_bound(it)).collect();
        for victim in victims {
            world.copy_to_other_machine(victim);
            if self.rng.one_in(3) && world.may_put_in_condition(victim, EMPTY) {
                world.wipe(victim);
            }
            world.start(victim);
            self.later(world.now(), Action::ReturnToOwnMachine(victim));
        }
    }

    /// Overwrites one block, or a whole file, on the victim's disk with the same part of an earlier
    /// cluster's disk.
    fn plant_foreign_blocks(&mut self, world: &mut World, victim: ReplicaId) {
        let foreign = &self.earlier_founding[victim.index()].medium;
        let Some(file) = self.rng.pick(
            foreign
                .list()
                .into_iter()
                .filter(|&file| !is_superblock(file)),
        ) else {
            return;
        };
        let count = self.rng.of(&[1, usize::MAX]);
        let own = world.drive(victim).medium.written(file);
        world.inject(Fault::ForeignBlocks, format_args!("r{victim}, {file}"));
        for index in self.rng.several(count.min(own.len()), own) {
            if let Some(block) = foreign.intended((file, index)) {
                world
                    .drive(victim)
                    .medium
                    .edit((file, index), |bytes| bytes.copy_from_slice(block));
            }
        }
        self.given_foreign_blocks.insert(victim);
        if !self.may_lose_entries {
            self.keep_a_copy_of_each_entry(world);
        }
    }

    /// Wipes the disk of each replica in `among` whose disk holds another ledger, as the replica's
    /// error message tells an operator to do.
    pub(super) fn replace_foreign_disks(&mut self, world: &mut World, among: ReplicaSet) {
        for replica in world
            .those(|machine| machine.foreign)
            .iter()
            .filter(|&it| among.contains(it))
        {
            world.wipe(replica);
        }
    }

    /// Formats a majority of the disks, while the other replicas are up, down or partitioned. No
    /// formatted replica may count toward a quorum or start a new ledger, and no entry may be
    /// missing once the original disks are put back.
    pub(super) fn format_a_majority(&mut self, cluster: &mut Cluster) {
        let everyone = cluster.world.setup.everyone();
        let quorum = cluster.world.setup.quorum();
        if everyone.len() == quorum {
            return;
        }
        let count = quorum + self.rng.below(everyone.len() - quorum);
        let victims = numbers(
            self.rng
                .several(count, everyone.iter())
                .into_iter()
                .collect(),
        );
        cluster.world.trace(format_args!(
            "== {victims:?} are to be formatted by mistake"
        ));
        let founding = cluster.status(victims[0]).founding;
        cluster.crash(victims.clone());
        let disks: Vec<_> = victims
            .iter()
            .map(|&victim| cluster.disk_image(victim))
            .collect();
        match self.rng.below(3) {
            0 => cluster.crash(cluster.all()),
            1 => cluster.partition(victims.clone()),
            _ => cluster,
        };
        cluster
            .format(victims.clone())
            .start(victims.clone())
            .run_for(self.rng.about(seconds(1)));
        cluster
            .start(cluster.all())
            .heal()
            .run_for(self.rng.about(seconds(1)));
        for &victim in &victims {
            let joined = cluster.status(victim).founding;
            ensure!(
                joined.is_none() || joined == founding,
                Guarantee::Durable,
                "a second ledger was founded"
            );
            ensure!(
                !cluster.is_caught_up(victim),
                Guarantee::Wary,
                "replica {victim} counts, though formatted"
            );
        }
        for (&victim, disk) in victims.iter().zip(&disks) {
            cluster.roll_back(victim, disk);
        }
        self.prepare_core(cluster, everyone);
        await_health(cluster);
        cluster.world.coverage.reach(Mark::SecondFoundingRefused);
    }
}

fn is_member(machine: &Machine) -> bool {
    machine
        .status()
        .is_some_and(|status| status.founding.is_some())
}
