//! The nemesis's faults that target a replica's recovery from its own disk at startup: disk
//! outages, writes destroyed by a power cut, missing log files, and stray sectors in the
//! superblock.

use mendlog_base::ReplicaId;
use mendlog_store::{BLOCK_SIZE, FileName};

use super::nemesis::{Action, Nemesis};
use crate::{
    Cluster, CrashKind, DiskCondition, Fault, Files, Outage, SECTOR_SIZE, World, is_superblock,
};

/// The most reads that one outage makes fail. A starting replica retries unreadable sectors for ten
/// seconds before it treats them as permanently bad, and makes more than this many reads in that
/// time. So every such outage ends before the replica gives up.
const MOST_FAILED_READS: u64 = 300;

impl Nemesis {
    /// Begins an outage on some or all disks, and usually restarts their replicas during it.
    pub(super) fn begin_outage(&mut self, world: &mut World, fault: Fault, victim: ReplicaId) {
        let victims = if self.rng.one_in(3) {
            world.setup.everyone()
        } else {
            self.victims_with(world, victim)
        };
        let files = self.rng.of(&[
            Files::Any,
            Files::Any,
            Files::Superblock,
            Files::Log,
            Files::Tables,
        ]);
        let crash_kind = self
            .rng
            .of(&[None, Some(CrashKind::Kill), Some(CrashKind::PowerCut)]);
        for victim in victims.iter() {
            let outage = match fault {
                Fault::ReadOutage => Outage::Reads {
                    files,
                    failures: self.rng.scale(2..=MOST_FAILED_READS) as u32,
                    succeeds_one_in: self.rng.of(&[u64::MAX, u64::MAX, 8, 3]),
                },
                Fault::UnopenableFiles => Outage::Open(files),
                _ => Outage::List,
            };
            if let Some(crash_kind) = crash_kind {
                world.end(victim, crash_kind);
                self.at(world.now(), Action::Start(victim));
            }
            world.begin_outage(victim, outage);
            self.later(world.now(), Action::EndOutage(victim));
        }
    }

    /// From now on, lets a power cut destroy the blocks that are being written on any disk. Also
    /// schedules power cuts on most replicas during a burst of writes.
    pub(super) fn destroy_writes_in_flight(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        let round_trip = Self::round_trip(&cluster.world);
        cluster
            .clients
            .iter_mut()
            .for_each(|clients| clients.burst(now, round_trip, None));
        let world = &mut cluster.world;
        for replica in world.setup.everyone().iter() {
            world.drive(replica).medium.destroys_writes = true;
            // Crash each replica partway through its own writes, so that all of them have something
            // in flight.
            if !self.rng.one_in(4) {
                world.machine(replica).crash_kind = CrashKind::PowerCut;
                world.drive(replica).crash_after_ops = Some(self.rng.scale(1..=12) as u32);
            }
        }
    }

    /// Deletes a log file other than the last, on the victim and possibly on other replicas. Also
    /// deletes the main superblock file and kills the replica, if the superblock is intact so far
    /// and the guarantees tolerate one more replica starting as empty.
    pub(super) fn lose_middle_file(&mut self, world: &mut World, victim: ReplicaId) {
        for victim in self.victims_with(world, victim).iter() {
            let mut files = world.drive(victim).medium.list();
            files.retain(|file| matches!(file, FileName::LogFile(_)));
            files.pop();
            let recent = self.rng.scale(1..=files.len().max(1) as u64) as usize;
            let Some(&file) = files.iter().rev().nth(recent - 1) else {
                continue;
            };
            world.inject(Fault::MissingMiddleFile, format_args!("r{victim}, {file}"));
            world.drive(victim).medium.lose_file(file);

            let is_whole = world.drive(victim).medium.superblock_is_whole();
            if is_whole
                && world.may_put_in_condition(
                    victim,
                    DiskCondition {
                        old: false,
                        empty: true,
                    },
                )
            {
                world.inject(
                    Fault::MissingFile,
                    format_args!("r{victim}, {}", FileName::Superblock),
                );
                world.machine(victim).condition.empty = true;
                world.drive(victim).medium.lose_file(FileName::Superblock);
                world.end(victim, CrashKind::Kill);
            }
        }
    }

    /// Overwrites sectors of the superblock, on the victim and possibly on other replicas, with the
    /// same sectors from another disk. The other disk is a peer's or an earlier cluster's. One of
    /// the two copies of each superblock slot stays intact.
    pub(super) fn plant_stray_sectors(&mut self, world: &mut World, victim: ReplicaId) {
        for victim in self.victims_with(world, victim).iter() {
            let peer = self.rng.pick(world.setup.everyone().without(victim).iter());
            let earlier = self
                .earlier_founding
                .get(victim.index())
                .filter(|_| self.rng.one_in(2));
            let peers = peer.map(|peer| world.drive(peer).medium.clone());
            let Some(source) = earlier.map(|image| &image.medium).or(peers.as_ref()) else {
                continue;
            };
            let is_whole = world.drive(victim).medium.superblock_is_whole();
            if !is_whole || !world.drive(victim).armed_faults.is_empty() {
                continue;
            }
            let Some(file) = self.rng.pick(
                source
                    .list()
                    .into_iter()
                    .filter(|&file| is_superblock(file)),
            ) else {
                continue;
            };
            let Some(index) = self.rng.pick(source.written(file)) else {
                continue;
            };
            let stray = source.intended((file, index)).expect("it was written");
            let start = self.rng.below(BLOCK_SIZE / SECTOR_SIZE) * SECTOR_SIZE;
            let span = if self.rng.one_in(2) {
                0..BLOCK_SIZE
            } else {
                start..start + SECTOR_SIZE
            };
            world.inject(
                Fault::StraySuperblockSector,
                format_args!("r{victim}, block {index} of {file}"),
            );
            let overwrite =
                |bytes: &mut [u8]| bytes[span.clone()].copy_from_slice(&stray[span.clone()]);
            world.drive(victim).medium.edit((file, index), overwrite);
            if self.rng.one_in(2) {
                world.end(victim, CrashKind::Kill);
            }
        }
    }
}
