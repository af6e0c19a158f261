//! What a script can do to processes, disks and the network.

use std::ops::Range;
use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_replica::Lane;
use mendlog_store::{BLOCK_SIZE, FileName};

use super::Cluster;
use crate::{
    Drive, Ending, Fate, Fault, Files, Image, Lie, Link, Medium, Messages, Outage, Packet, Rng,
    Spot, World,
};
use crate::{SECTOR_SIZE, Setup, Trace, replicas};

/// A way to damage some of a block's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// One of their bits.
    FlipBit,
    /// The sector in which one of them lies.
    GarbleSector,
    /// The whole block.
    Zero,
    Unreadable,
}

impl Harm {
    pub fn apply(self, medium: &mut Medium, spot: Spot, span: Range<usize>, rng: &mut Rng) {
        let byte = span.start + rng.below(span.len());
        match self {
            Self::FlipBit => medium.edit(spot, |bytes| bytes[byte] ^= 1 << rng.below(8)),
            Self::GarbleSector => {
                medium.edit(spot, |bytes| {
                    rng.fill(&mut bytes[byte - byte % SECTOR_SIZE..][..SECTOR_SIZE])
                });
            }
            Self::Zero => medium.edit(spot, |bytes| bytes.fill(0)),
            Self::Unreadable => medium.make_unreadable(spot),
        }
    }
}

impl World {
    pub fn harm(&mut self, replica: ReplicaId, harm: Harm, spot: Spot, span: Range<usize>) {
        let fault = match harm {
            Harm::FlipBit => Fault::BitFlip,
            Harm::GarbleSector => Fault::GarbledSector,
            Harm::Zero => Fault::ZeroedBlock,
            Harm::Unreadable => Fault::UnreadableSector,
        };
        self.inject(
            fault,
            format_args!("r{replica}, block {} of {}", spot.1, spot.0),
        );
        harm.apply(
            &mut self.machines[replica.index()].disk.drive().medium,
            spot,
            span,
            &mut self.rng,
        );
    }
}

/// Processes.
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

    pub fn start(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::start)
    }

    /// Kills them. Their unflushed writes stay unflushed, and their peers see the connections
    /// close.
    pub fn stop(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| world.end(replica, Ending::Kill))
    }

    /// Cuts their power.
    pub fn crash(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| world.end(replica, Ending::PowerCut))
    }

    /// Cuts their power once their disks have taken this many more writes, flushes and removals.
    pub fn crash_after(&mut self, whom: impl IntoIterator<Item = u8>, calls: u32) -> &mut Self {
        self.each(whom, |world, replica| {
            world.machine(replica).doom = Ending::PowerCut;
            world.drive(replica).fuse = Some(calls);
        })
    }

    pub fn pause(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::pause)
    }

    pub fn resume(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| world.resume(replica, false))
    }

    /// Keeps their jobs of one lane from starting, across restarts too. A crash loses those jobs.
    pub fn stall(&mut self, whom: impl IntoIterator<Item = u8>, lane: Lane) -> &mut Self {
        self.each(whom, |world, replica| world.stall(replica, lane, true))
    }

    pub fn unstall(&mut self, whom: impl IntoIterator<Item = u8>, lane: Lane) -> &mut Self {
        self.each(whom, |world, replica| world.stall(replica, lane, false))
    }

    /// Sets their wall clocks forward or back.
    pub fn jump_clock(&mut self, whom: impl IntoIterator<Item = u8>, seconds: i64) -> &mut Self {
        self.each(whom, |world, replica| {
            world.inject(Fault::ClockJump, format_args!("r{replica}, by {seconds} s"));
            world.machine(replica).clock.skew += seconds * 1_000_000_000;
        })
    }
}

/// Disks.
impl Cluster {
    /// Flips one bit of an entry's own bytes, on each of these, which must all have written it.
    pub fn damage(&mut self, whom: impl IntoIterator<Item = u8>, position: Position) -> &mut Self {
        self.damage_with(whom, position, Harm::FlipBit)
    }

    pub fn damage_with(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        position: Position,
        harm: Harm,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            let (spot, span) = world
                .find_entry(replica, position)
                .expect("the replica never wrote that entry");
            world.harm(replica, harm, spot, span);
        })
    }

    /// Damages a block of any file.
    pub fn damage_block(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        spot: Spot,
        harm: Harm,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.harm(replica, harm, spot, 0..BLOCK_SIZE)
        })
    }

    /// Undoes the damage to an entry's own bytes, and to no others.
    pub fn put_back(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        position: Position,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            let (spot, span) = world
                .find_entry(replica, position)
                .expect("the replica never wrote that entry");
            world.tell(format_args!("entry {position} is put back on r{replica}"));
            world.drive(replica).medium.put_back(spot, span);
        })
    }

    /// Does anything else to their disks: `tamper([0], |drive| drive.medium.lose_file(name))`.
    pub fn tamper(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        act: impl Fn(&mut Drive),
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.tell(format_args!("r{replica}'s disk is tampered with"));
            act(&mut world.drive(replica));
        })
    }

    /// Lets them give up their disks as damaged beyond repair, which otherwise fails a test.
    pub fn may_be_empty(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, |world, replica| {
            world.machine(replica).condition.empty = true
        })
    }

    /// Has the next fitting call to each of their disks be lost, misdirected or failed.
    pub fn lie(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        fault: Fault,
        files: Files,
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.drive(replica).lies.push(Lie {
                fault,
                after: 0,
                files,
            })
        })
    }

    /// Has calls to their disks fail, across restarts too. `None` ends that.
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

    pub fn slow_disk(&mut self, whom: impl IntoIterator<Item = u8>, times: u32) -> &mut Self {
        self.each(whom, |world, replica| {
            world.inject(Fault::SlowDisk, format_args!("r{replica}, {times} times"));
            world.machine(replica).slowness = times;
        })
    }

    /// Leaves them only so many bytes free.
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

    /// Cuts their power, and leaves them blank disks.
    pub fn wipe(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::wipe)
    }

    /// Cuts their power, and leaves them newly formatted disks.
    pub fn format(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        self.each(whom, World::format)
    }

    /// The disks of an earlier founding under the same name, whose log grew by so many blocks
    /// before it was stopped.
    pub fn rehearsal(&self, blocks: usize) -> Vec<Image> {
        let setup = &self.world.setup;
        let mut earlier = Self::with(Setup {
            seed: !setup.seed,
            trace: Trace::Off,
            ..setup.clone()
        });
        earlier
            .pass_blocks(blocks)
            .assert_converges()
            .settle()
            .crash(self.all());
        self.all()
            .into_iter()
            .map(|replica| earlier.snapshot(replica))
            .collect()
    }

    /// Cuts their power, and gives each its disk from among those of another ledger.
    pub fn mount_foreign(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        disks: &[Image],
    ) -> &mut Self {
        self.each(whom, |world, replica| {
            world.mount_foreign(replica, &disks[replica.index()])
        })
    }

    /// A copy of a disk as it is now, running or not.
    pub fn snapshot(&self, replica: u8) -> Image {
        self.world.machines[usize::from(replica)].image()
    }

    /// Cuts its power, and puts an old copy of its disk back.
    pub fn roll_back(&mut self, replica: u8, image: &Image) -> &mut Self {
        self.world.roll_back(ReplicaId(replica), image);
        self
    }

    pub fn files(&self, replica: u8) -> Vec<FileName> {
        self.world.drive(ReplicaId(replica)).medium.list()
    }
}

/// The network. What is already on its way still arrives.
impl Cluster {
    /// Loses all that some send to others, but not the answers.
    pub fn cut(
        &mut self,
        from: impl IntoIterator<Item = u8>,
        to: impl IntoIterator<Item = u8>,
    ) -> &mut Self {
        let (from, to) = (replicas(from), replicas(to));
        self.world
            .tell(format_args!("{from:?} can no longer reach {to:?}"));
        self.world.network.change(from, to, |link| link.cut = true);
        self
    }

    /// Makes each message from one of `from` to one of `to` take so much longer.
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

    /// These reach one another and nobody else.
    pub fn partition(&mut self, side: impl IntoIterator<Item = u8>) -> &mut Self {
        let side: Vec<u8> = side.into_iter().collect();
        let rest = self.all_but(side.clone());
        self.cut(side.clone(), rest.clone()).cut(rest, side)
    }

    /// Mends every link and forgets every rule. Held messages stay held.
    pub fn heal(&mut self) -> &mut Self {
        let everyone = self.world.setup.everyone();
        self.world.tell(format_args!("the network heals"));
        self.world
            .network
            .change(everyone, everyone, |link| *link = Link::default());
        self.world.network.rules.clear();
        self
    }

    /// From now on, these are lost. Of the rules that match a message, the last one made decides.
    pub fn lose(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, Fate::Dropped)
    }

    /// From now on, these wait for [`release`](Self::release).
    pub fn hold(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, Fate::Held)
    }

    /// From now on, these arrive, and a copy of each waits for [`release`](Self::release).
    pub fn tap(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, Fate::Copied)
    }

    /// From now on, these arrive, even over a cut link.
    pub fn allow(&mut self, messages: Messages) -> &mut Self {
        self.rule(messages, Fate::Delivered)
    }

    fn rule(&mut self, messages: Messages, fate: Fate) -> &mut Self {
        self.world
            .tell(format_args!("from now on, {messages:?} are {fate:?}"));
        self.world.network.rules.push((messages, fate));
        self
    }

    pub fn held(&self, messages: &Messages) -> usize {
        self.world
            .network
            .held
            .iter()
            .filter(|packet| messages.matches(packet))
            .count()
    }

    /// Waits until such a message is being held.
    #[track_caller]
    pub fn run_until_held(&mut self, messages: Messages) -> &mut Self {
        self.run_until(&format!("one of {messages:?} is held"), |cluster| {
            cluster.held(&messages) > 0
        })
    }

    /// Sends these held messages on, to whichever boot is there now. The rules stay as they are.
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

    /// Sends messages on, past every rule and cut link.
    pub fn deliver(&mut self, packets: impl IntoIterator<Item = Packet>) -> &mut Self {
        for packet in packets {
            self.world.tell(format_args!(
                "r{} <- r{} at last: {:?}",
                packet.to, packet.from, packet.message
            ));
            self.world.deliver(packet, Duration::ZERO);
        }
        self
    }
}
