//! The faults that scripted tests can inject into processes, disks and the network.

use std::ops::Range;
use std::time::Duration;

use mendlog_base::{Level, Position, ReplicaId};
use mendlog_replica::Lane;
use mendlog_store::{BLOCK_SIZE, FileName};

use super::Cluster;
use crate::{
    ArmedFault, BlockLocation, CrashKind, Drive, Fault, Files, Image, Link, Medium, Messages,
    Outage, Packet, Rng, RuleAction, World,
};
use crate::{SECTOR_SIZE, Setup, Trace, replicas};

/// A way to damage a stored block. [`Corruption::apply`] takes a range of the block's bytes, which
/// only `FlipBit` and `GarbleSector` use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    /// Flips one random bit within the given range of bytes.
    FlipBit,
    /// Overwrites one 512-byte sector with random bytes. The sector overlaps the given range of
    /// bytes.
    GarbleSector,
    /// Fills the whole block with zeros.
    Zero,
    /// Makes reads of the block fail.
    Unreadable,
}

impl Corruption {
    /// Damages the block at `location`. A flipped bit or a garbled sector is placed within the
    /// bytes in `span`.
    pub fn apply(
        self,
        medium: &mut Medium,
        location: BlockLocation,
        span: Range<usize>,
        rng: &mut Rng,
    ) {
        let byte = span.start + rng.below(span.len());
        match self {
            Self::FlipBit => medium.edit(location, |bytes| bytes[byte] ^= 1 << rng.below(8)),
            Self::GarbleSector => {
                medium.edit(location, |bytes| {
                    rng.fill(&mut bytes[byte - byte % SECTOR_SIZE..][..SECTOR_SIZE])
                });
            }
            Self::Zero => medium.edit(location, |bytes| bytes.fill(0)),
            Self::Unreadable => medium.make_unreadable(location),
        }
    }
}

impl World {
    /// Damages a block on a replica's disk, and counts the fault.
    pub fn corrupt(
        &mut self,
        replica: ReplicaId,
        corruption: Corruption,
        location: BlockLocation,
        span: Range<usize>,
    ) {
        let fault = match corruption {
            Corruption::FlipBit => Fault::BitFlip,
            Corruption::GarbleSector => Fault::GarbledSector,
            Corruption::Zero => Fault::ZeroedBlock,
            Corruption::Unreadable => Fault::UnreadableSector,
        };
        self.inject(
            fault,
            format_args!("r{replica}, block {} of {}", location.1, location.0),
        );
        corruption.apply(
            &mut self.machines[replica.index()].disk.drive().medium,
            location,
            span,
            &mut self.rng,
        );
    }
}

/// Faults that affect replicas' processes and clocks, and the operations that end those faults.
impl Cluster {
    fn each(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        mut act: impl FnMut(&mut World, ReplicaId),
    ) -> &mut Self {
        whom.into_iter()
            .for_each(|replica| act(&mut self.world, ReplicaId(replica)));
        self
    }

    /// Starts these replicas, unless they are up already.
    pub fn start(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::start)
    }

    /// Kills these replicas. Their unflushed writes stay in the page cache, and their peers see the
    /// connections close.
    pub fn stop(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| world.end(replica, CrashKind::Kill))
    }

    /// Installs a release on these machines. Each runs it from its replica's next start.
    pub fn install(&mut self, whom: impl IntoIterator<Item = u8>, offered: Level) -> &mut Self {
        self.each(whom, |world, replica| {
            world.machine(replica).offered = offered
        })
    }

    /// Cuts the power of these replicas.
    pub fn crash(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| {
            world.end(replica, CrashKind::PowerCut)
        })
    }

    /// Arranges for each of these replicas to lose power once its disk has completed `calls` more
    /// writes, flushes or file removals.
    pub fn crash_after(&mut self, whom: impl IntoIterator<Item = u8>, calls: u32) -> &mut Self {
        self.each(whom, |world, replica| {
            world.machine(replica).crash_kind = CrashKind::PowerCut;
            world.drive(replica).crash_after_ops = Some(calls);
        })
    }

    /// Freezes these replicas' processes.
    pub fn pause(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::pause)
    }

    /// Resumes these replicas' processes.
    pub fn resume(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| world.resume(replica, false))
    }

    /// Keeps these replicas' jobs in one lane from starting, until [`unstall`](Self::unstall). The
    /// stall lasts across restarts, but a crash discards the jobs that are waiting.
    pub fn stall(&mut self, whom: impl IntoIterator<Item = u8>, lane: Lane) -> &mut Self {
        self.each(whom, |world, replica| world.stall(replica, lane, true))
    }

    /// Lets these replicas' jobs in one lane start again.
    pub fn unstall(&mut self, whom: impl IntoIterator<Item = u8>, lane: Lane) -> &mut Self {
        self.each(whom, |world, replica| world.stall(replica, lane, false))
    }

    /// Sets these replicas' wall clocks forward, or back if `seconds` is negative.
    pub fn jump_clock(&mut self, whom: impl IntoIterator<Item = u8>, seconds: i64) -> &mut Self {
        self.each(whom, |world, replica| {
            world.inject(Fault::ClockJump, format_args!("r{replica}, by {seconds} s"));
            world.machine(replica).step_clock(seconds * 1_000_000_000);
        })
    }
}

/// Faults that affect replicas' disks, and the operations that inspect or restore those disks.
impl Cluster {
    /// Flips one bit of an entry on each of these replicas, which must all have written it.
    pub fn damage(&mut self, whom: impl IntoIterator<Item = u8>, position: Position) -> &mut Self {
        self.damage_with(whom, position, Corruption::FlipBit)
    }

    /// Like [`damage`](Self::damage), with a choice of corruption.
    pub fn damage_with(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        position: Position,
        corruption: Corruption,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            let (location, span) = world
                .find_entry(replica, position)
                .expect("the replica never wrote that entry");
            world.corrupt(replica, corruption, location, span);
        })
    }

    /// Damages a block of any file, on each of these replicas.
    pub fn damage_block(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        location: BlockLocation,
        corruption: Corruption,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.corrupt(replica, corruption, location, 0..BLOCK_SIZE)
        })
    }

    /// Undoes the damage to one entry's bytes on these replicas. Any other damage in the same block
    /// remains.
    pub fn put_back(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        position: Position,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            let (location, span) = world
                .find_entry(replica, position)
                .expect("the replica never wrote that entry");
            world.trace(format_args!("entry {position} is put back on r{replica}"));
            world.drive(replica).medium.put_back(location, span);
        })
    }

    /// Makes any other change to these replicas' disks, such as
    /// `tamper([0], |drive| drive.medium.lose_file(name))`.
    pub fn tamper(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        act: impl Fn(&mut Drive),
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.trace(format_args!("r{replica}'s disk is tampered with"));
            act(&mut world.drive(replica));
        })
    }

    /// Tells the checkers that these replicas are allowed to start with no usable superblock.
    /// Without this call, the checkers fail the run when that happens, because the replica would
    /// seem to have discarded a healthy disk.
    pub fn may_be_empty(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| {
            world.machine(replica).condition.empty = true
        })
    }

    /// Sets up `fault`, such as a lost write or a failed read, on each of these replicas' disks. It
    /// fires once, on the next operation of the matching kind on one of `files`.
    pub fn arm_fault(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        fault: Fault,
        files: Files,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.drive(replica).armed_faults.push(ArmedFault {
                fault,
                after: 0,
                files,
            })
        })
    }

    /// Starts an outage on these replicas' disks, which lasts across restarts. `None` ends it.
    pub fn outage(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        outage: Option<Outage>,
    ) -> &mut Self {
        self.each(whom, |world, replica| match outage {
            Some(outage) => world.begin_outage(replica, outage),
            None => world.drive(replica).outage = None,
        })
    }

    /// Makes operations on these replicas' disks take `times` as long.
    pub fn slow_disk(&mut self, whom: impl IntoIterator<Item = u8>, times: u32) -> &mut Self {
        self.each(whom, |world, replica| {
            world.inject(Fault::SlowDisk, format_args!("r{replica}, {times} times"));
            world.machine(replica).slowness = times;
        })
    }

    /// Makes each flush of these replicas' disks take `time` longer. Zero ends the fault.
    pub fn slow_flushes(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        time: Duration,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.inject(
                Fault::SlowDisk,
                format_args!("r{replica}, {time:?} a flush"),
            );
            world.machine(replica).flush_time = time;
        })
    }

    /// Sets the capacity of these replicas' disks so that each has exactly `bytes` of free space.
    pub fn leave_room(&mut self, whom: impl IntoIterator<Item = u8>, bytes: u64) -> &mut Self {
        self.each(whom, |world, replica| {
            world.inject(
                Fault::FullDisk,
                format_args!("r{replica}, with {bytes} bytes free"),
            );
            let drive = &mut *world.drive(replica);
            drive.capacity = drive.medium.used_bytes() + bytes;
        })
    }

    /// Cuts these replicas' power, and gives them blank disks.
    pub fn wipe(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::wipe)
    }

    /// Cuts these replicas' power, and gives them newly formatted disks.
    pub fn format(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::format)
    }

    /// Runs a separate cluster with the same name until it has committed `blocks` blocks, and
    /// returns images of its disks. Tests use them as the disks of an earlier cluster that this one
    /// has replaced.
    pub fn earlier_founding(&self, blocks: usize) -> Vec<Image> {
        let setup = &self.world.setup;
        let mut earlier = Self::with(Setup {
            seed: !setup.seed,
            trace: Trace::Off,
            ..setup.clone()
        });
        earlier
            .commit_blocks(blocks)
            .assert_converges()
            .settle()
            .crash(self.all());
        self.all()
            .into_iter()
            .map(|replica| earlier.disk_image(replica))
            .collect()
    }

    /// Cuts these replicas' power, and replaces the disk of each replica `n` with `disks[n]`, which
    /// holds another ledger.
    pub fn mount_foreign(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        disks: &[Image],
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.mount_foreign(replica, &disks[replica.index()])
        })
    }

    /// Gives these replicas another list of addresses from their next start. They begin with 0.
    pub fn readdress(&mut self, whom: impl IntoIterator<Item = u8>, list: u64) -> &mut Self {
        self.each(whom, |world, replica| {
            world.machine(replica).environment = list
        })
    }

    /// Copies a replica's disk as it is now, whether or not the replica is running.
    pub fn disk_image(&self, replica: u8) -> Image {
        self.world.machines[usize::from(replica)].image()
    }

    /// Cuts a replica's power, and restores an earlier image of its disk.
    pub fn roll_back(&mut self, replica: u8, image: &Image) -> &mut Self {
        self.world.roll_back(ReplicaId(replica), image);
        self
    }

    /// The files on a replica's disk.
    pub fn files(&self, replica: u8) -> Vec<FileName> {
        self.world.drive(ReplicaId(replica)).medium.list()
    }
}

/// Faults that affect the network. They apply to messages sent from now on, so messages that are
/// already in transit still arrive.
impl Cluster {
    /// Cuts the links from each of `from` to each of `to`, in that direction only.
    pub fn cut(
        &mut self,
        from: impl IntoIterator<Item = u8>,
        to: impl IntoIterator<Item = u8>,
    ) -> &mut Self {
        let from = replicas(from);
        let to = replicas(to);
        self.world
            .trace(format_args!("{from:?} can no longer reach {to:?}"));
        self.world.network.change(from, to, |link| link.cut = true);
        self
    }

    /// Sets the extra delay of every message from one of `from` to one of `to`, replacing any
    /// earlier delay on those links.
    pub fn delay(
        &mut self,
        from: impl IntoIterator<Item = u8>,
        to: impl IntoIterator<Item = u8>,
        by: Duration,
    ) -> &mut Self {
        self.world
            .network
            .change(replicas(from), replicas(to), |link| link.delay = by);
        self
    }

    /// Cuts the links between these replicas and the rest, in both directions.
    pub fn partition(&mut self, side: impl IntoIterator<Item = u8>) -> &mut Self {
        let side: Vec<u8> = side.into_iter().collect();
        let rest = self.all_but(side.clone());
        self.cut(side.clone(), rest.clone()).cut(rest, side)
    }

    /// Restores every link to its normal state, and removes all message rules. Messages that are
    /// already held stay held.
    pub fn heal(&mut self) -> &mut Self {
        let everyone = self.world.setup.everyone();
        self.world.trace(format_args!("the network heals"));
        self.world
            .network
            .change(everyone, everyone, |link| *link = Link::default());
        self.world.network.rules.clear();
        self
    }

    /// Drops these messages from now on. If several rules match a message, the latest one applies.
    pub fn lose(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, RuleAction::Dropped)
    }

    /// Holds these messages from now on, until [`release`](Self::release).
    pub fn hold(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, RuleAction::Held)
    }

    /// Delivers these messages from now on, and also holds a copy of each until
    /// [`release`](Self::release).
    pub fn tap(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, RuleAction::Copied)
    }

    /// Delivers these messages from now on, even over a link that is cut.
    pub fn allow(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, RuleAction::Delivered)
    }

    fn rule(&mut self, messages: Messages, action: RuleAction) -> &mut Self {
        self.world
            .trace(format_args!("from now on, {messages:?} are {action:?}"));
        self.world.network.rules.push((messages, action));
        self
    }

    /// How many messages that match the filter the network is holding back.
    pub fn held(&self, messages: &Messages) -> usize {
        self.world
            .network
            .held
            .iter()
            .filter(|packet| messages.matches(packet))
            .count()
    }

    /// Runs until a matching message is being held.
    #[track_caller]
    pub fn run_until_held(&mut self, messages: Messages) -> &mut Self {
        self.run_until(&format!("one of {messages:?} is held"), |cluster| {
            cluster.held(&messages) > 0
        })
    }

    /// Delivers the matching held messages, even if their receiver has restarted. The rules that
    /// hold messages stay in place for later ones.
    pub fn release(&mut self, messages: Messages) -> &mut Self {
        let packets = self.take_held(messages);
        self.deliver(packets)
    }

    /// Takes held messages out of the network, to be [delivered](Self::deliver) later or never.
    pub fn take_held(&mut self, messages: Messages) -> Vec<Packet> {
        self.world
            .network
            .held
            .extract_if(.., |packet| messages.matches(packet))
            .collect()
    }

    /// Delivers messages, ignoring all rules and cut links.
    pub fn deliver(&mut self, packets: impl IntoIterator<Item = Packet>) -> &mut Self {
        for packet in packets {
            self.world.trace(format_args!(
                "r{} <- r{} at last: {:?}",
                packet.to, packet.from, packet.message
            ));
            self.world.deliver(packet, Duration::ZERO);
        }
        self
    }
}
