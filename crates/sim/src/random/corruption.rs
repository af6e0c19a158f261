//! The nemesis's faults that damage a disk, and the limits that keep them within the guarantees.
//!
//! Damage to the log or to tables is not limited: the cluster must stay correct whatever is lost,
//! though it may refuse to serve. The guarantees do limit how many replicas may lose their
//! *protocol state*. So at most one disk is *old* (silently rolled back) at a time, a quorum of
//! disks is never *empty* (without a usable superblock), and no disk is replaced while it holds the
//! only copy of a committed block. A fault that would break one of these limits is skipped.

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_store::{BLOCK_SIZE, FileName, NoteKind};

use super::nemesis::{Action, Nemesis};
use crate::{
    ArmedFault, BlockLocation, Corruption, CrashKind, DiskCondition, Fault, Files, World,
    is_superblock,
};

const CORRUPTIONS: [Corruption; 5] = [
    Corruption::FlipBit,
    Corruption::FlipBit,
    Corruption::GarbleSector,
    Corruption::Zero,
    Corruption::Unreadable,
];

impl Nemesis {
    /// Injects a disk fault on the victim, and possibly on other replicas too.
    pub(super) fn inject_disk_fault(&mut self, world: &mut World, fault: Fault, victim: ReplicaId) {
        use Fault::*;
        match fault {
            BitFlip => self.corrupt_random_blocks(world, victim, Corruption::FlipBit),
            GarbledSector => self.corrupt_random_blocks(world, victim, Corruption::GarbleSector),
            ZeroedBlock => self.corrupt_random_blocks(world, victim, Corruption::Zero),
            UnreadableSector => self.corrupt_random_blocks(world, victim, Corruption::Unreadable),
            DamageOnEveryCopy => self.damage_every_copy(world, victim),
            MissingFile | TruncatedFile | OverlongFile => self.damage_file(world, fault, victim),
            MissingMiddleFile => self.lose_middle_file(world, victim),
            StraySuperblockSector => self.plant_stray_sectors(world, victim),
            MisdirectedSuperblockWrites => self.misdirect_superblock_writes(world, victim),
            ErasedLogEnd => self.erase_log_end(world, victim),
            DestroyedSuperblock => self.destroy_superblock(world, victim),
            LostSuperblockWrites | WipedDisk | RolledBackDisk | RolledBackFiles => {
                self.lose_state(world, fault, victim)
            }
            _ => {
                for victim in self.victims_with(world, victim).iter() {
                    let files = self
                        .rng
                        .of(&[Files::Any, Files::Any, Files::Log, Files::Tables]);
                    let mut drive = world.drive(victim);
                    // Keep at most three faults waiting on one disk. More could all hit the reads
                    // of an intact superblock, and make it look destroyed, although the disk is not
                    // counted among those that may be empty. Longer runs of read errors are
                    // injected by `begin_outage`.
                    if drive.armed_faults.len() < 3 {
                        drive.armed_faults.push(ArmedFault {
                            fault,
                            after: self.rng.scale(0..=12) as u32,
                            files,
                        });
                    }
                }
            }
        }
        if !self.may_lose_entries {
            self.keep_a_copy_of_each_entry(world);
        }
    }

    /// Picks a block that the victim has written, often near the end of its log. Returns `None` if
    /// the disk has no block of the kind that was drawn.
    ///
    /// A superblock slot is picked only if all copies of the superblock are intact and no other
    /// fault is armed on the disk. More could make the disk empty, and "empty disks do not count"
    /// toward the four that serve. The faults that go further keep count of such disks.
    fn pick_block(&mut self, world: &World, victim: ReplicaId) -> Option<BlockLocation> {
        let drive = world.drive(victim);
        let medium = &drive.medium;
        let files = drive.medium.list().into_iter();
        let mut log_files = files
            .clone()
            .filter(|file| matches!(file, FileName::LogFile(_)));
        let file =
            match self.rng.below(8) {
                0..=2 => {
                    let file = log_files.next_back()?;
                    let written = medium.written(file);
                    return Some((
                        file,
                        *written
                            .iter()
                            .rev()
                            .take(self.rng.scale(1..=4) as usize)
                            .next_back()?,
                    ));
                }
                3 | 4 => self.rng.pick(log_files)?,
                5 | 6 => self.rng.pick(files.filter(|file| {
                    matches!(file, FileName::Table(_) | FileName::Statements { .. })
                }))?,
                _ if medium.superblock_is_whole() && drive.armed_faults.is_empty() => {
                    self.rng.pick(files.filter(|&file| is_superblock(file)))?
                }
                _ => return None,
            };
        Some((file, self.rng.pick(medium.written(file))?))
    }

    /// Damages a block. The damage is usually aimed at the block's header or at an entry, because
    /// much of a block is often padding.
    fn corrupt(
        &mut self,
        world: &mut World,
        victim: ReplicaId,
        corruption: Corruption,
        location: BlockLocation,
    ) {
        let block = world
            .log_block(victim, location)
            .filter(|_| !self.rng.one_in(3));
        let entry = block.and_then(|block| {
            let piece = block.last_piece().map(|it| it.1);
            self.rng
                .pick(block.entries().map(|entry| entry.span).chain(piece))
        });
        let span = entry.unwrap_or_else(|| 0..self.rng.of(&[64, BLOCK_SIZE]));
        world.corrupt(victim, corruption, location, span);
    }

    fn corrupt_random_blocks(
        &mut self,
        world: &mut World,
        victim: ReplicaId,
        corruption: Corruption,
    ) {
        for victim in self.victims_with(world, victim).iter() {
            for _ in 0..self.rng.scale(1..=5) {
                if let Some(location) = self.pick_block(world, victim) {
                    self.corrupt(world, victim, corruption, location);
                }
            }
        }
    }

    fn damage_every_copy(&mut self, world: &mut World, victim: ReplicaId) {
        let Some(location) = self
            .pick_block(world, victim)
            .filter(|&(file, _)| !is_superblock(file))
        else {
            return;
        };
        world.inject(
            Fault::DamageOnEveryCopy,
            format_args!("block {} of {}", location.1, location.0),
        );
        for replica in world.setup.everyone().iter() {
            let corruption = self.rng.of(&CORRUPTIONS);
            self.corrupt(world, replica, corruption, location);
        }
    }

    /// Damages every copy of an uncommitted block that only an isolated minority has, and restarts
    /// those replicas. The next candidate for primary must then either rebuild the block from the
    /// damaged copies, or choose a log without the block (rule 8 of the view change protocol).
    /// Random damage seldom tests either path.
    pub(super) fn damage_uncommitted_tail(&mut self, world: &mut World, side: ReplicaSet) {
        let rest = world.setup.everyone().minus(side);
        let uncommitted = world
            .uncommitted(side)
            .into_iter()
            .filter(|block| world.holders(block, rest).is_empty());
        let Some(block) = self
            .rng
            .pick(uncommitted)
            .filter(|_| side.len() < world.setup.quorum())
        else {
            return;
        };
        world.inject(
            Fault::DamagedUncommittedTail,
            format_args!("{side:?}, block {}", block.index()),
        );
        for holder in world.holders(&block, side).iter() {
            let corruption = self.rng.of(&CORRUPTIONS);
            world.end(holder, CrashKind::Kill);
            self.corrupt(world, holder, corruption, world.truth.location(&block));
            self.at(world.now(), Action::Start(holder));
        }
    }

    fn damage_file(&mut self, world: &mut World, fault: Fault, victim: ReplicaId) {
        let Some((file, _)) = self.pick_block(world, victim) else {
            return;
        };
        let victims = if is_superblock(file) {
            ReplicaSet::NONE.with(victim)
        } else {
            self.victims_with(world, victim)
        };
        for victim in victims.iter() {
            world.inject(fault, format_args!("r{victim}, {file}"));
            let medium = &mut world.drive(victim).medium;
            // Keep the first two blocks of a superblock file, so that truncation leaves one copy of
            // each superblock slot. `erase_log_end` takes more, and counts the disk as empty.
            let least = if is_superblock(file) {
                2 * BLOCK_SIZE as u64
            } else {
                0
            };
            match fault {
                Fault::OverlongFile => medium.lengthen(file, &mut self.rng),
                Fault::MissingFile if file != FileName::Superblock => medium.lose_file(file),
                _ => medium.truncate(
                    file,
                    self.rng.within(least..=medium.length(file).max(least)),
                ),
            }
        }
    }

    /// Destroys some or all copies of the superblock. No copy reverts to an earlier version, so the
    /// replica may have to start as empty, but is never silently rolled back.
    fn destroy_superblock(&mut self, world: &mut World, victim: ReplicaId) {
        let whole = world.drive(victim).medium.superblock_is_whole();
        // Skip a disk into which an earlier fault has copied blocks from another ledger. Without
        // its superblock, those blocks might be the only readable ones, and the replica would
        // rightly refuse the disk, as it must "a disk from another founding".
        let could_pass_for_foreign = self.given_foreign_blocks.contains(victim);
        if !whole
            || could_pass_for_foreign
            || !world.may_put_in_condition(
                victim,
                DiskCondition {
                    old: false,
                    empty: true,
                },
            )
        {
            return;
        }
        world.inject(Fault::DestroyedSuperblock, format_args!("r{victim}"));
        world.machine(victim).condition.empty = true;
        for (file, first) in [
            (FileName::Superblock, 0),
            (FileName::Superblock, 1),
            (FileName::SpareSuperblock, 0),
        ] {
            let copies = self.rng.of(&[&[][..], &[0], &[0, 256], &[0, 256]]);
            for copy in copies {
                world.corrupt(
                    victim,
                    self.rng.of(&[Corruption::Zero, Corruption::Unreadable]),
                    (file, first + copy),
                    0..1,
                );
            }
        }
        if self.rng.one_in(4) {
            world.drive(victim).medium.lose_file(FileName::Superblock);
        }
        if self.rng.one_in(2) {
            world.end(victim, CrashKind::Kill);
        }
    }

    /// Wipes or rolls back the victim's disk, or makes the disk lose superblock writes. Does
    /// nothing if the fault would exceed what the guarantees tolerate.
    fn lose_state(&mut self, world: &mut World, fault: Fault, victim: ReplicaId) {
        let images = &self.images[victim.index()];
        let image = images
            .iter()
            .rev()
            .nth(self.rng.scale(1..=images.len().max(1) as u64) as usize - 1);
        let only_blocks = fault == Fault::RolledBackFiles && self.rng.one_in(2);
        let condition = match (fault, image) {
            (Fault::WipedDisk, _) => DiskCondition {
                old: false,
                empty: true,
            },
            (Fault::RolledBackDisk, Some(image)) => DiskCondition {
                old: true,
                ..image.condition
            },
            (Fault::RolledBackFiles, _) if world.machine(victim).foreign => return,
            (Fault::RolledBackFiles, Some(_)) if only_blocks => DiskCondition::default(),
            // Count this disk toward the limit on empty disks as well as the limit on rolled-back
            // ones. An old superblock over a newer log may refer to blocks that no disk has any
            // more, and the replica then has to discard its state.
            (Fault::RolledBackFiles, Some(_)) | (Fault::LostSuperblockWrites, _) => DiskCondition {
                old: true,
                empty: true,
            },
            _ => return,
        };
        // At an odd size, a rollback that meets the loss of an entry's other copies leaves nothing to
        // show that the entry was committed. Durable needs one copy to survive. See bug A31.
        let could_hide_loss = self.may_lose_entries && world.setup.replicas % 2 == 1;
        if !world.may_put_in_condition(victim, condition) || condition.old && could_hide_loss {
            return;
        }
        match (fault, image) {
            (Fault::RolledBackDisk, Some(image)) => return world.roll_back(victim, image),
            (Fault::RolledBackFiles, Some(image)) => {
                world.end(victim, CrashKind::PowerCut);
                world.inject(
                    fault,
                    format_args!(
                        "r{victim}, {}",
                        if only_blocks { "blocks" } else { "superblock" }
                    ),
                );
                // The directory's mark is neither superblock nor blocks, and only its name matters.
                let is_chosen = |file| {
                    !matches!(file, FileName::Directory(_)) && is_superblock(file) != only_blocks
                };
                let note = FileName::Note(NoteKind::Lineage, 0);
                let lineage = world.drive(victim).medium.intended((note, 0)).cloned();
                world.machine(victim).has_old_lineage |=
                    lineage.as_ref() != image.medium.intended((note, 0));
                world
                    .drive(victim)
                    .medium
                    .roll_back(&image.medium, is_chosen);
            }
            (Fault::WipedDisk, _) => return world.wipe(victim),
            _ => {
                world.inject(fault, format_args!("r{victim}"));
                let lost_write = ArmedFault {
                    fault: Fault::LostWrite,
                    after: 0,
                    files: Files::Superblock,
                };
                let count = self.rng.scale(2..=12);
                let mut drive = world.drive(victim);
                drive
                    .armed_faults
                    .extend(std::iter::repeat_n(lost_write, count as usize));
                drive.crash_after_ops = Some(self.rng.within(count..=3 * count) as u32);
            }
        }
        let was = &mut world.machine(victim).condition;
        *was = DiskCondition {
            old: was.old || condition.old,
            empty: was.empty || condition.empty,
        };
    }

    /// Undoes just enough damage for every committed entry to have one intact copy, which is the
    /// least that the guarantees require.
    pub(super) fn keep_a_copy_of_each_entry(&mut self, world: &mut World) {
        for loss in world.committed_losses(world.setup.everyone()) {
            if let Some(holder) = self.rng.pick(loss.holders.iter()) {
                world.put_back(holder, &loss);
            }
        }
    }
}

impl World {
    /// Whether the victim's disk may be rolled back or emptied, as `condition` says, without
    /// exceeding the number of such disks that the guarantees tolerate.
    pub(super) fn may_put_in_condition(&self, victim: ReplicaId, condition: DiskCondition) -> bool {
        let replicas = usize::from(self.setup.replicas);
        // Four disks of another ledger would serve that ledger, whichever machines they were on.
        let standbys = self.those(|it| !it.foreign).minus(self.possible_voters());
        let quorum = self.setup.quorum();
        let old = self.those(|machine| machine.condition.old).with(victim);
        let empty = self
            .those(|machine| machine.condition.empty)
            .minus(standbys)
            .with(victim);
        // Wary allows one old disk at a time. Durable also needs one copy of each entry to survive,
        // so the old disk and the empty ones together must not make up a quorum. And "empty disks
        // do not count" toward the four that keep serving, so a quorum is never empty.
        let faulty = self
            .those(|machine| machine.condition != DiskCondition::default())
            .minus(standbys);
        let has_old = condition.old
            || faulty
                .iter()
                .any(|it| self.machines[it.index()].condition.old);
        // A bare majority can start only if every seat answers, which a vacant one does not.
        let needed = if self.setup.spares > 0 {
            self.setup.cold_start_quorum()
        } else {
            quorum
        };
        let is_empty_or_old = condition != DiskCondition::default();
        (!condition.old || old.len() == 1)
            && !(is_empty_or_old && has_old && faulty.with(victim).len() >= quorum)
            && (!condition.empty || replicas >= empty.len() + needed)
            && self.can_spare(ReplicaSet::NONE.with(victim))
    }
}
