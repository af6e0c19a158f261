//! The nemesis's faults that target a replica's recovery from its own disk at startup: disk
//! outages, writes destroyed by a power cut, missing log files, and stray sectors in the
//! superblock.

use mendlog_base::ReplicaId;
use mendlog_store::superblock::{self, STAMP};
use mendlog_store::{BLOCK_SIZE, EndMark, FileName};

use super::nemesis::{Action, Nemesis};
use crate::{
    ArmedFault, Cluster, Corruption, CrashKind, DiskCondition, Fault, Files, Medium, Outage, Rng,
    SECTOR_SIZE, SimulatedDisk, World, is_superblock,
};

/// The most reads that one outage makes fail. A starting replica retries unreadable sectors for ten
/// seconds before it treats them as permanently bad, and makes more than this many reads in that
/// time. So every such outage ends before the replica gives up. A longer one would make the disk
/// empty, which "Wary" in `docs/guarantees.md` allows for only so many.
const MOST_FAILED_READS: u64 = 300;

impl World {
    /// Counts the victim's disk as one that may be empty, if its superblock is intact so far and
    /// the guarantees tolerate one more such disk. Returns whether they do.
    fn count_as_empty(&mut self, victim: ReplicaId) -> bool {
        let empty = DiskCondition {
            old: false,
            empty: true,
        };
        let is_whole = self.drive(victim).medium.superblock_is_whole();
        let is_allowed = is_whole && self.may_put_in_condition(victim, empty);
        self.machine(victim).condition.empty |= is_allowed;
        is_allowed
    }

    /// Keeps count of a stopped replica's disk that three separate faults may have made empty: a
    /// stamp that is damaged or that landed alone in a power cut, damage to one of the next
    /// superblock's slots, and damage to the log. Those are the bytes of a disk that has lost an
    /// acknowledged batch (rule 14).
    ///
    /// "Empty disks do not count" toward the four that keep serving, says `docs/guarantees.md`. So
    /// if this disk would leave fewer than a quorum that are not empty, or make up a quorum with an
    /// old disk and the empty ones ("Wary"), the slot is put back. Both steps keep random runs away
    /// from the stall that the README lists as A177.
    pub fn count_a_hidden_superblock(&mut self, replica: ReplicaId) {
        let machine = &self.machines[replica.index()];
        let medium = {
            let medium = &machine.disk.drive().medium;
            let is_damaged = !medium.superblock_is_whole() && medium.has_damage_in(Files::Log);
            if machine.is_up() || machine.condition.empty || !is_damaged {
                return;
            }
            medium.superblock_files()
        };
        let reading = superblock::read(&SimulatedDisk::new(medium, Rng::new(0)));
        let Some(slot) = reading.silent_slot() else {
            return;
        };
        let empty = DiskCondition {
            old: false,
            empty: true,
        };
        if self.may_put_in_condition(replica, empty) {
            self.trace(format_args!("r{replica} may have lost a superblock"));
            self.machine(replica).condition.empty = true;
        } else {
            self.trace(format_args!("a superblock slot is put back on r{replica}"));
            self.drive(replica).medium.put_back(slot, 0..BLOCK_SIZE);
        }
    }
}

impl Nemesis {
    /// Makes one or two superblock writes land on other slots, on the victim and possibly on other
    /// replicas, which crash soon after. Such a disk may be unsure, but it is not old: it must
    /// forget nothing.
    pub(super) fn misdirect_superblock_writes(&mut self, world: &mut World, victim: ReplicaId) {
        for victim in self.victims_with(world, victim).iter() {
            // A third fault on the same writes could leave the bytes of an old disk.
            let is_armed = !world.drive(victim).armed_faults.is_empty();
            if is_armed || !world.count_as_empty(victim) {
                continue;
            }
            let fault = Fault::MisdirectedSuperblockWrites;
            let mut drive = world.drive(victim);
            for _ in 0..self.rng.within(1..=2) {
                drive.armed_faults.push(ArmedFault {
                    fault,
                    after: self.rng.below(3) as u32,
                    files: Files::Superblock,
                });
            }
            drive.crash_after_ops = Some(self.rng.within(3..=16) as u32);
        }
    }

    /// Crashes the victim and possibly other replicas, erases the ends of their logs, and damages
    /// the superblocks that recorded those ends. Such a disk may be empty, but it is not old: it
    /// must not pass for one with a shorter log.
    pub(super) fn erase_log_end(&mut self, world: &mut World, victim: ReplicaId) {
        let blocks = self.rng.scale(1..=8) as usize;
        let crash_kind = self.rng.of(&[CrashKind::Kill, CrashKind::PowerCut]);
        for victim in self.victims_with(world, victim).iter() {
            // See `destroy_superblock` for the foreign blocks.
            if self.given_foreign_blocks.contains(victim) || !world.count_as_empty(victim) {
                continue;
            }
            world.end(victim, crash_kind);
            world.inject(Fault::ErasedLogEnd, format_args!("r{victim}"));
            let written = world.drive(victim).medium.written_in_log();
            // Erase the end marks that a lost write has left in the log too. Otherwise the disk
            // could have the very bytes of an old one.
            let is_stale_mark = |&(file, index): &(FileName, u64)| {
                let bytes = world.drive(victim).medium.read(file, index, 1);
                bytes.is_ok_and(|it| EndMark::is_in(&it))
            };
            let end = written.len().saturating_sub(blocks);
            let stale = written[..end].iter().copied().filter(is_stale_mark);
            let erased: Vec<_> = stale.chain(written[end..].iter().copied()).collect();
            for location in erased {
                world.corrupt(victim, Corruption::Zero, location, 0..BLOCK_SIZE);
            }
            if let Some(&(file, index)) = written.get(end).filter(|_| self.rng.one_in(3)) {
                let length = index * BLOCK_SIZE as u64;
                world.drive(victim).medium.truncate(file, length);
            }
            let slots = [&[0, 256][..], &[1, 257], &[0, 1], &[0, 1, 256, 257]];
            for &slot in self.rng.of(&slots) {
                let corruption = self.rng.of(&[Corruption::Zero, Corruption::Unreadable]);
                world.corrupt(victim, corruption, (FileName::Superblock, slot), 0..1);
            }
        }
    }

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

            if world.count_as_empty(victim) {
                world.inject(
                    Fault::MissingFile,
                    format_args!("r{victim}, {}", FileName::Superblock),
                );
                world.drive(victim).medium.lose_file(FileName::Superblock);
                world.end(victim, CrashKind::Kill);
            }
        }
    }

    /// Overwrites sectors of the superblock, on the victim and possibly on other replicas, with the
    /// same sectors from another disk. The other disk is a peer's or an earlier cluster's. Either
    /// one of the two copies of each superblock slot stays intact, or the disk counts as empty.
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
            // See `destroy_superblock` for the foreign blocks.
            if self.rng.one_in(3)
                && !self.given_foreign_blocks.contains(victim)
                && world.count_as_empty(victim)
            {
                let source = source.superblock_files();
                self.replace_superblock_with_strays(world, victim, &source);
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

    /// Kills the victim, destroys all of its superblock but perhaps one slot, and fills two or three
    /// slots from `source`. Four could be a peer's whole `superblock` file, which is refused just as
    /// its whole directory would be.
    fn replace_superblock_with_strays(
        &mut self,
        world: &mut World,
        victim: ReplicaId,
        source: &Medium,
    ) {
        world.end(victim, CrashKind::Kill);
        world.inject(
            Fault::StraySuperblockSector,
            format_args!("r{victim}, in place of its own"),
        );
        let medium = &mut world.drive(victim).medium;
        let files = [FileName::Superblock, FileName::SpareSuperblock];
        let slots_of = |file| medium.written(file).into_iter().map(move |it| (file, it));
        let slots: Vec<_> = files
            .into_iter()
            .flat_map(slots_of)
            .filter(|&it| it != STAMP)
            .collect();
        let strays = self.rng.of(&[2, 3]);
        let count = slots.len().saturating_sub(self.rng.below(2));
        for (nth, slot) in self.rng.several(count, slots).into_iter().enumerate() {
            let length = self.rng.of(&[SECTOR_SIZE, BLOCK_SIZE]);
            medium.edit(slot, |bytes| {
                bytes.fill(0);
                if let Some(stray) = source.intended(slot).filter(|_| nth < strays) {
                    bytes[..length].copy_from_slice(&stray[..length]);
                }
            });
            if nth >= strays && self.rng.one_in(4) {
                medium.make_unreadable(slot);
            }
        }
    }
}
