//! The `cluster` and `equipped` fuzz targets: running replicas that receive forged messages and restart on forged
//! superblocks.
//!
//! This target cannot use the simulator, which stops at the first violated guarantee, because a
//! forged message can violate any guarantee. It has its own simpler `World`, which runs the
//! replicas in lockstep and checks no guarantees. The input also restarts, wipes, damages and
//! partitions replicas, so that forgeries reach them in every role and with every kind of request
//! outstanding.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, MachineId, ReplicaId, ReplicaSet, Timestamp};
use mendlog_ledger::Caller;
use mendlog_replica::{
    ArchiveConfig, Call, CallToken, Config, Effect, Job, Message, Now, Replica, WatermarkFile,
};
use mendlog_sim::{Medium, Packet, Rng, Setup, SimulatedBucket, SimulatedDisk, millis};
use mendlog_store::superblock::{self, Change};
use mendlog_store::{BLOCK_SIZE, FileName, LedgerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::input::Edits;
use crate::{Input, sample};

/// The most actions that one input performs.
const STEPS: usize = 24;
const TICK: Duration = millis(12);
/// How many rounds of messages and jobs run in one [`TICK`].
const TURNS: usize = 6;
const CHECKSUM_SIZE: usize = 8;
/// The offset of the ledger ID in a block's header.
const LEDGER_OFFSET: usize = 32;

/// The kinds of message that the `cluster` target forges. The test requires each to be forged at least once.
pub const MESSAGE_KINDS: [&str; 28] = [
    "pre-vote",
    "pre-vote-ok",
    "start-view-change",
    "do-view-change",
    "confirm-view-change",
    "confirm-view-change-ok",
    "refuse",
    "heartbeat",
    "prepare-ok",
    "resign",
    "recovery",
    "recovery-response",
    "read-index",
    "read-index-ok",
    "gossip",
    "forward",
    "answer",
    "prepare",
    "pull",
    "pulled",
    "expect",
    "passed",
    "request-blocks",
    "blocks",
    "ack",
    "batch-slots",
    "announce",
    "commit-hash",
];

/// The kinds that the `equipped` target forges. They have a target of their own, since a longer list would
/// change what the regression inputs do.
pub const FURTHER_KINDS: [&str; 15] = [
    "read-records",
    "read-records-ok",
    "record-commit",
    "sent",
    "archived",
    "clearance",
    "clock",
    "commit-recorded",
    "testimony",
    "environment",
    "machine",
    "place",
    "roster",
    "tree-root",
    "watermark",
];

/// Runs the `cluster` target on one input.
pub fn run(input: &mut Input) {
    let &replicas = input.of(&[3, 3, 6, 1]);
    let setup = Setup::of(replicas);
    run_in(World::new(setup, &MESSAGE_KINDS), input);
}

/// Runs the `equipped` target, whose replicas have stores, machine IDs and watermarks.
pub fn run_equipped(input: &mut Input) {
    let setup = Setup {
        buckets: *input.of(&[0, 1, 2]),
        has_machine_ids: !input.one_in(4),
        keeps_watermarks: !input.one_in(4),
        ..Setup::of(*input.of(&[3, 3, 6]))
    };
    let mut world = World::new(setup, &FURTHER_KINDS);
    world.pass(input.below(4) * 40 * TURNS, input);
    run_in(world, input);
}

fn run_in(mut world: World, input: &mut Input) {
    for _ in 0..STEPS {
        if input.is_empty() {
            break;
        }
        world.act(input);
        world.pass(input.below(32) * input.below(4), input);
    }
    world.pass(40 * TURNS, input);
}

struct World {
    setup: Setup,
    /// The kinds of message that are forged.
    kinds: &'static [&'static str],
    buckets: Vec<Arc<SimulatedBucket>>,
    machines: Vec<Machine>,
    now: Duration,
    packets: Vec<Packet>,
    /// The last delivered message of each kind. Forged messages are edited copies of these.
    last_messages: BTreeMap<&'static str, Packet>,
    /// For each kind of message: the edits to apply to upcoming messages of that kind, and how many
    /// more messages to edit.
    pending_edits: BTreeMap<&'static str, (Edits, usize)>,
    cut_off: ReplicaSet,
    counter: u64,
    requests: u64,
}

struct Machine {
    disk: Arc<SimulatedDisk>,
    /// The running replica, or `None` if it refused to start on its disk.
    replica: Option<Replica>,
    jobs: Vec<Job>,
}

impl World {
    fn new(setup: Setup, kinds: &'static [&'static str]) -> Self {
        let mut setup = setup.tiny();
        let bucket = |nth| Arc::new(SimulatedBucket::new(nth, 0));
        let buckets = (0..setup.buckets).map(bucket).collect();
        setup.tuning.grace = millis(50);
        setup.tuning.relay_blocks = 1;
        let machine = |me| {
            let disk = Arc::new(SimulatedDisk::new(Medium::default(), Rng::new(0)));
            mendlog_offline::format(&*disk, &setup.cluster(), me, None, me.0.into())
                .expect("the disk is blank");
            Machine {
                disk,
                replica: None,
                jobs: Vec::new(),
            }
        };
        let machines = setup.everyone().iter().map(machine).collect();
        let (now, packets, last_messages, pending_edits, cut_off, counter, requests) =
            Default::default();
        let mut world = Self {
            setup,
            kinds,
            buckets,
            machines,
            now,
            packets,
            last_messages,
            pending_edits,
            cut_off,
            counter,
            requests,
        };
        world.setup.everyone().iter().for_each(|me| world.start(me));
        world
    }

    fn act(&mut self, input: &mut Input) {
        let me = ReplicaId(input.below(self.machines.len()) as u8);
        match input.below(20) {
            0..=4 => {
                for _ in 0..=input.below(6) {
                    self.call(me, Call::Write(sample::request(self.requests)));
                    self.requests += 1;
                    self.pass(1, input);
                }
            }
            5 => self.call(
                me,
                Call::Read(Caller::Operator, input.of(&sample::queries()).clone()),
            ),
            6 => self.call(me, input.of(&[Call::Scrub, Call::StateHash]).clone()),
            7..=10 => {
                _ = self
                    .pending_edits
                    .insert(*input.of(self.kinds), (input.edits(), 1 + input.below(8)))
            }
            11..=13 => self.replay(me, input),
            14 => {
                self.cut_off = if self.cut_off.is_empty() {
                    self.cut_off.with(me)
                } else {
                    ReplicaSet::NONE
                }
            }
            15 => self.start(me),
            16 => {
                self.machines[me.index()].disk.drive().medium = Medium::default();
                self.start(me);
            }
            17 => self.damage(me, input),
            _ => self.forge_superblock(me, input),
        }
    }

    fn clock(&self) -> Now {
        Now {
            instant: Instant(1) + self.now,
            wall: Timestamp(1 << 60) + self.now,
        }
    }

    fn start(&mut self, me: ReplicaId) {
        let config = Config {
            offered: mendlog_base::Level::NEWEST,
            expected_founding: None,
            watermark: match self.setup.keeps_watermarks {
                true => WatermarkFile::Kept(None),
                false => WatermarkFile::NotKept,
            },
            machine: self
                .setup
                .has_machine_ids
                .then(|| mendlog_replica::Machine {
                    id: MachineId::of(&[me.0]),
                    renamed_since: None,
                    sealed: None,
                }),
            environment: 0,
            cluster: self.setup.cluster(),
            me,
            tuning: self.setup.tuning.clone(),
            archive: ArchiveConfig {
                buckets: self.buckets.iter().map(|it| it.link(me)).collect(),
                ..ArchiveConfig::default()
            },
            key_seed: mendlog_ledger::KeySeed([1; 32]),
            uptime: None,
            hash_seed: mendlog_replica::HashSeed(1),
            receipt_key: Arc::new(mendlog_replica::FixedKey([1; 32])),
        };
        let now = self.clock();
        let machine = &mut self.machines[me.index()];
        self.counter += 1;
        machine.jobs.clear();
        machine.replica = Replica::open(config, machine.disk.clone(), self.counter, now).ok();
    }

    fn call(&mut self, me: ReplicaId, call: Call) {
        let now = self.clock();
        self.counter += 1;
        if let Some(replica) = &mut self.machines[me.index()].replica {
            replica.call(now, CallToken(self.counter), call);
        }
    }

    /// Sends one or eight edited copies of an earlier message. The replica `other` may replace the
    /// message's receiver or its sender.
    fn replay(&mut self, other: ReplicaId, input: &mut Input) {
        let Some(mut packet) = self.last_messages.get(input.of(self.kinds)).cloned() else {
            return;
        };
        match input.below(3) {
            0 => packet.to = other,
            1 => packet.from = other,
            _ => {}
        }
        for edits in if input.one_in(2) {
            input.edits_at_each_offset()
        } else {
            vec![input.edits()]
        } {
            self.packets
                .extend(self.forge(packet.clone(), &edits, input));
            self.pass(2, input);
        }
    }

    /// Applies edits to a message and recomputes its hashes and checksum. Returns `None` if the
    /// result does not decode, or if its sender or receiver is not running.
    fn forge(&self, packet: Packet, edits: &Edits, input: &mut Input) -> Option<Packet> {
        let cluster = self.setup.cluster().id();
        let mut original = Vec::new();
        packet.message.encode(cluster, &mut original);
        let mut garbled = original.clone();
        edits.apply(&mut garbled);
        assert!(
            garbled == original || Message::decode(cluster, &garbled).is_err(),
            "a bad checksum passed"
        );

        let mut bytes = original[..original.len() - CHECKSUM_SIZE].to_vec();
        // A message ends with its sender's boot ID. Write the claimed sender's boot ID there, or
        // the receiver would drop the message unread.
        let boot = self.machines[packet.from.index()]
            .replica
            .as_ref()?
            .boot_id()
            .to_le_bytes();
        *bytes.last_chunk_mut()? = boot;
        edits.apply(&mut bytes);
        let ledger = packet
            .message
            .founding()
            .map_or(LedgerId::NONE, |founding| founding.ledger);
        let is_block =
            |&start: &usize| original[start + LEDGER_OFFSET..].starts_with(&ledger.0.to_le_bytes());
        for start in (0..bytes
            .len()
            .min(original.len())
            .saturating_sub(BLOCK_SIZE - 1))
            .filter(is_block)
        {
            sample::rehash(&mut bytes[start..]);
        }
        bytes.extend(xxh3_64_with_seed(&bytes, cluster.0).to_le_bytes());
        let message = Message::decode(cluster, &bytes).ok()?;
        let role = self.machines[packet.to.index()]
            .replica
            .as_ref()?
            .status()
            .role;
        input.reach(message.kind());
        input.reach(format!("{role:?}"));
        Some(Packet { message, ..packet })
    }

    /// Restarts a replica on a superblock that has been edited and given a valid hash.
    fn forge_superblock(&mut self, me: ReplicaId, input: &mut Input) {
        let disk = &*self.machines[me.index()].disk;
        let Some(mut copy) = superblock::read(disk).newest else {
            return;
        };
        // Aim the edits at the part of the superblock that holds the replica's state. Cut off the
        // padding, where an edit would change nothing. Seven times in eight, also spare the first
        // 31 bytes, where an edit to the cluster's name would only make startup refuse the disk.
        copy.contents.truncate(
            copy.contents
                .iter()
                .rposition(|&byte| byte != 0)
                .map_or(0, |last| last + 8),
        );
        let identity = if input.one_in(8) {
            0
        } else {
            copy.contents.len().min(31)
        };
        let mut state = copy.contents.split_off(identity);
        input.edits().apply(&mut state);
        copy.contents.extend(state);
        copy.contents.truncate(superblock::CONTENTS_SIZE);
        let sequence = if input.one_in(16) {
            input.edge()
        } else {
            copy.sequence + 1
        };
        superblock::write(disk, sequence, &copy.contents, Change::Critical)
            .expect("the disk has room");
        if input.one_in(8) {
            disk.drive().medium.lose_file(FileName::Superblock);
        }
        self.start(me);
        input.reach("superblock");
    }

    /// Corrupts one block, either on replica `me` or on every replica, and sometimes gives the
    /// block a valid hash. Then has `me` scrub its disk.
    fn damage(&mut self, me: ReplicaId, input: &mut Input) {
        let spots: Vec<_> = {
            let medium = &self.machines[me.index()].disk.drive().medium;
            let spots = |file| {
                medium
                    .written(file)
                    .into_iter()
                    .map(move |index| (file, index))
            };
            medium.list().into_iter().flat_map(spots).collect()
        };
        if spots.is_empty() {
            return;
        }
        let spot = *input.of(&spots);
        let victims = if input.one_in(2) {
            1
        } else {
            self.machines.len()
        };
        for victim in self.machines.iter().cycle().skip(me.index()).take(victims) {
            victim.disk.drive().medium.edit(spot, |block| {
                let mut bytes = block.to_vec();
                input.edits().apply(&mut bytes);
                bytes.resize(BLOCK_SIZE, 0);
                if input.one_in(4) {
                    sample::rehash(&mut bytes);
                }
                block.copy_from_slice(&bytes);
            });
        }
        self.call(me, Call::Scrub);
    }

    /// Runs `turns` rounds, each of which delivers the queued messages and polls every replica.
    fn pass(&mut self, turns: usize, input: &mut Input) {
        for _ in 0..turns {
            self.now += TICK / TURNS as u32;
            for packet in std::mem::take(&mut self.packets) {
                self.deliver(packet, input);
            }
            self.setup.everyone().iter().for_each(|me| self.turn(me));
        }
        self.machines
            .iter()
            .filter_map(|machine| machine.replica.as_ref())
            .for_each(|it| _ = it.status());
    }

    fn deliver(&mut self, mut packet: Packet, input: &mut Input) {
        let now = self.clock();
        let kind = packet.message.kind();
        self.last_messages.insert(kind, packet.clone());
        if let Some((edits, left)) = self
            .pending_edits
            .remove(kind)
            .filter(|&(_, left)| left > 0)
        {
            packet = self.forge(packet.clone(), &edits, input).unwrap_or(packet);
            self.pending_edits.insert(kind, (edits, left - 1));
        }
        let linked = !self.cut_off.contains(packet.from) && !self.cut_off.contains(packet.to);
        if let Some(replica) = self.machines[packet.to.index()]
            .replica
            .as_mut()
            .filter(|_| linked)
        {
            replica.receive(now, packet.from, packet.message);
        }
    }

    /// Runs one replica's jobs, polls it, and queues its effects.
    fn turn(&mut self, from: ReplicaId) {
        let now = self.clock();
        let mut effects = Vec::new();
        let Machine {
            replica: Some(replica),
            jobs,
            disk,
        } = &mut self.machines[from.index()]
        else {
            return;
        };
        jobs.drain(..)
            .for_each(|job| replica.finish(now, job.run()));
        replica.poll(now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Run(job) => jobs.push(job),
                Effect::Write(write) => {
                    let disk = disk.clone();
                    jobs.push(write.into_job(move |data| data.perform(&*disk)));
                }
                Effect::Send(to, message) => self.packets.push(Packet { from, to, message }),
                Effect::Broadcast(all, message) => {
                    self.packets.extend(all.iter().map(|to| Packet {
                        from,
                        to,
                        message: message.clone(),
                    }));
                }
                Effect::Reply(..) | Effect::Event(_) => {}
            }
        }
    }
}
