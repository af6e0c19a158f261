//! A minimal stand-in for the server, which runs one replica on an in-memory disk and bucket.

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{Bucket, MemoryBucket, Reading, Record, Register};
use mendlog_base::{Instant, Level, MachineId, ReplicaId, Timestamp};
use mendlog_ledger::{Caller, KeySeed, Request};
use mendlog_offline::restore::{
    Destination, History, Installer, Plan, Sequential, Settings, Sources, Survey,
};
use mendlog_replica::{
    ArchiveConfig, Call, CallToken, Cluster, Config, Effect, FixedKey, Machine, Message, Now,
    OpenError, Rejection, Replica, Reply, Tuning,
};
use mendlog_state::{Found, Query, WriteAnswer};
use mendlog_store::{Geometry, MemoryDisk};

/// The wall-clock time at which the golden ledgers were created, in nanoseconds since the Unix
/// epoch.
pub const FOUNDED_AT: Timestamp = Timestamp(1_800_000_000_000_000_000);
pub const TICK: Duration = Duration::from_millis(10);

/// The configuration of the cluster that wrote the golden ledgers. Its geometry is so small that a
/// few dozen requests produce every kind of table.
pub fn cluster() -> Cluster {
    let geometry = Geometry {
        log_file_blocks: 8,
        segment_blocks: 4,
        merge_width: 2,
        epoch_tiers: 1,
        skip_key_gap: 2,
        clients: 2,
        client_ranges: 2,
        account_table_accounts: 4,
    };
    Cluster {
        name: "golden".into(),
        replicas: 1,
        geometry,
    }
}

/// The machine on which a member always runs.
pub fn machine_of(member: ReplicaId) -> MachineId {
    MachineId::of(&[member.0])
}

/// That machine, when a plan is carried out on it.
pub fn installer(member: ReplicaId) -> Option<Installer> {
    Some(Installer {
        id: machine_of(member),
        has_had_a_disk: false,
    })
}

/// A running replica, with its clock.
pub struct Host {
    pub replica: Replica,
    pub now: Now,
    /// The messages that it has sent, each with its recipient.
    pub sent: Vec<(ReplicaId, Message)>,
    pub disk: Arc<MemoryDisk>,
    pub reply: Option<Result<Reply, Rejection>>,
}

impl Host {
    /// Starts the replica as `release`, with its wall clock at `wall`, and runs it for a second.
    pub fn start(
        disk: &Arc<MemoryDisk>,
        bucket: &Arc<MemoryBucket>,
        offered: Level,
        wall: Timestamp,
    ) -> Self {
        Self::start_in(cluster(), ReplicaId(0), disk, bucket, offered, wall)
    }

    /// Like [`start`](Self::start), for a member of another cluster than the golden one.
    pub fn start_in(
        cluster: Cluster,
        me: ReplicaId,
        disk: &Arc<MemoryDisk>,
        bucket: &Arc<MemoryBucket>,
        offered: Level,
        wall: Timestamp,
    ) -> Self {
        Self::try_start_in(cluster, me, disk, bucket, offered, wall).unwrap()
    }

    /// Like [`start_in`](Self::start_in), but returns the replica's refusal of its disk.
    pub fn try_start_in(
        cluster: Cluster,
        me: ReplicaId,
        disk: &Arc<MemoryDisk>,
        bucket: &Arc<MemoryBucket>,
        offered: Level,
        wall: Timestamp,
    ) -> Result<Self, OpenError> {
        let config = Config {
            cluster,
            expected_founding: None,
            watermark: Default::default(),
            machine: Some(Machine {
                id: machine_of(me),
                renamed_since: None,
                sealed: None,
            }),
            environment: 0,
            me,
            tuning: Tuning::default(),
            archive: ArchiveConfig {
                buckets: vec![bucket.clone()],
                keep: Duration::MAX,
                scratch: None,
                addresses: None,
                anchor: None,
            },
            key_seed: KeySeed([7; 32]),
            uptime: None,
            hash_seed: mendlog_replica::HashSeed(1),
            receipt_key: Arc::new(FixedKey([8 + me.0; 32])),
            offered,
        };
        let now = Now {
            instant: Instant(0),
            wall,
        };
        let replica = Replica::open(config, disk.clone(), wall.0 + u64::from(me.0), now)?;
        let mut host = Self {
            replica,
            now,
            disk: disk.clone(),
            sent: Vec::new(),
            reply: None,
        };
        host.run_for(Duration::from_secs(1));
        Ok(host)
    }

    /// Lets time pass, and carries out the replica's effects.
    pub fn run_for(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            self.now = Now {
                instant: self.now.instant + TICK,
                wall: self.now.wall + TICK,
            };
            let mut effects = Vec::new();
            self.replica.poll(self.now, &mut effects);
            for effect in effects {
                match effect {
                    Effect::Run(job) => self.replica.finish(self.now, job.run()),
                    Effect::Write(write) => {
                        let result = write.data().perform(&*self.disk);
                        self.replica.finish(self.now, write.finish(result));
                    }
                    Effect::Reply(_, reply) => self.reply = Some(reply),
                    Effect::Send(to, message) => self.sent.push((to, message)),
                    Effect::Broadcast(to, message) => {
                        self.sent.extend(to.iter().map(|to| (to, message.clone())));
                    }
                    Effect::Event(_) => {}
                }
            }
        }
    }

    /// Makes a call, which must succeed.
    pub fn call(&mut self, call: Call) -> Reply {
        self.try_call(call).unwrap()
    }

    /// Makes a call, and returns its answer.
    pub fn try_call(&mut self, call: Call) -> Result<Reply, Rejection> {
        self.replica.call(self.now, CallToken(0), call);
        for _ in 0..100_000 {
            self.run_for(TICK);
            if let Some(reply) = self.reply.take() {
                return reply;
            }
        }
        panic!("the call was never answered: {:?}", self.replica.status());
    }

    /// Sends a write in the present incarnation, and returns its answer.
    pub fn write(&mut self, request: Request) -> WriteAnswer {
        let founding = self.replica.status().founding.unwrap();
        match self.call(Call::WriteInIncarnation(request, founding.incarnation)) {
            Reply::Written(receipt) | Reply::Repeated(receipt, ..) => receipt,
            other => panic!("a write got {other:?}"),
        }
    }

    /// Sends a query as the operator, and returns what it found.
    pub fn read(&mut self, query: Query) -> Found {
        match self.call(Call::Read(Caller::Operator, query)) {
            Reply::Read(answer) => answer.found,
            other => panic!("a read got {other:?}"),
        }
    }

    /// The replica's position and state hash, as text.
    pub fn state(&mut self) -> String {
        match self.call(Call::StateHash) {
            Reply::StateHash(position, hash) => format!("{position} {hash}"),
            other => panic!("a state hash got {other:?}"),
        }
    }
}

/// Restores the ledger that is archived in `bucket`, with all its history, to a new disk.
pub fn restore(bucket: &Arc<MemoryBucket>) -> (Plan, Arc<MemoryDisk>) {
    let sources = Sources {
        buckets: vec![bucket.clone()],
        ..Sources::default()
    };
    let disk = Arc::new(MemoryDisk::default());
    let destinations = [Destination {
        disk: disk.clone(),
        replica: ReplicaId(0),
        seed: 1,
        machine: installer(ReplicaId(0)),
    }];
    let plan = Plan::new(&sources, &Settings::default(), &Sequential).unwrap();
    plan.fence(&sources, 1).unwrap();
    plan.claim(&sources, &destinations).unwrap();
    plan.publish(&sources, &Sequential).unwrap();
    plan.install(&sources, &destinations, History::All, &Sequential)
        .unwrap();
    (plan, disk)
}

/// Makes `bucket` the anchor of the ledger on `disk`, as the first primary of this release does in a
/// rolling upgrade. A cold start at level 5 waits without one. From level 6 the golden bucket is one already.
pub fn found_anchor(level: Level, disk: &Arc<MemoryDisk>, bucket: &Arc<MemoryBucket>) {
    if level >= Level::V6 {
        return;
    }
    let survey = Survey::take(disk.clone(), None).unwrap();
    let founding = survey.founding().unwrap();
    let reading = Reading::read(bucket.clone(), founding.ledger).unwrap();
    let level_5_moves = reading.level_5_moves().unwrap();
    let mut register = Register::new(founding.ledger, vec![reading]);
    let record = Record {
        incarnation: founding.incarnation,
        start: Some(1),
        token: None,
        unsettled: Vec::new(),
        sealed: Vec::new(),
        machines: Vec::new(),
        addresses: Vec::new(),
        anchors: vec![register.enrol(bucket.name(), true, 2).unwrap()],
        time: FOUNDED_AT,
        level_5_moves,
    };
    register.write(record, 3).unwrap();
}
