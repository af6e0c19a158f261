//! `recover` and `restore` bring the golden ledger of every level to the newest level, whichever of
//! their writes is the last before a crash.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, MemoryBucket, Outage, OutageCause, PutMode};
use mendlog_base::{Level, Position, ReplicaId};
use mendlog_ledger::{
    Author, BankId, CertificateSerial, Control, Limit, Name, Operation, Outcome, SetLimit, Step,
};
use mendlog_offline::restore::{
    Assignment, Caution, Destination, History, Member, Plan, RestoreError, Sequential, Settings,
    Sources, Survey,
};
use mendlog_replica::{Call, Cluster, OpenError, WaitKind};
use mendlog_state::{Found, Query};
use mendlog_store::{Disk, FileName, MemoryDisk};

use crate::host::{self, FOUNDED_AT, Host};
use crate::script::from_operator;
use crate::{Golden, contents, dump, read_log, replay};

/// A disk and a bucket, all of whose writes fail once some number of them have been made.
struct Machine {
    disk: Arc<MemoryDisk>,
    /// What a power cut would leave of the disk.
    flushed: Arc<MemoryDisk>,
    bucket: Arc<MemoryBucket>,
    writes_left: AtomicI64,
}

impl Machine {
    fn new(disk: &Arc<MemoryDisk>, bucket: &Arc<MemoryBucket>, writes: i64) -> Arc<Self> {
        Arc::new(Self {
            disk: disk.clone(),
            flushed: dump::to_disk(&dump::of_disk(disk)),
            bucket: bucket.clone(),
            writes_left: writes.into(),
        })
    }

    fn count_write(&self) -> io::Result<()> {
        match self.writes_left.fetch_sub(1, Ordering::Relaxed) {
            1.. => Ok(()),
            _ => Err(io::Error::other("the machine has crashed")),
        }
    }

    fn sources(self: &Arc<Self>, tool: Tool) -> Sources {
        let survey = || Survey::take(self.clone(), Some(&assignment())).unwrap();
        Sources {
            buckets: vec![self.clone()],
            surveys: Vec::from_iter((tool == Tool::Recover).then(survey)),
            ..Sources::default()
        }
    }

    fn plan(self: &Arc<Self>, tool: Tool) -> Plan {
        let settings = Settings {
            is_in_place: tool == Tool::Recover,
            ..Settings::default()
        };
        Plan::new(&self.sources(tool), &settings, &Sequential).unwrap()
    }

    fn carry_out(self: &Arc<Self>, plan: &Plan, tool: Tool) -> Result<(), RestoreError> {
        let sources = self.sources(tool);
        // Each attempt has a number of its own, as a random one would be.
        plan.fence(&sources, self.writes_left.load(Ordering::Relaxed) as u64)?;
        if tool == Tool::Recover {
            let members = [Member {
                disk: self.clone(),
                assignment: assignment(),
                machine: host::installer(ReplicaId(0)),
            }];
            plan.claim_members(&members)?;
            plan.publish(&sources, &Sequential)?;
            plan.apply(&sources, &members[0])?;
        } else {
            let destinations = [Destination {
                disk: self.clone(),
                replica: ReplicaId(0),
                seed: 1,
                machine: host::installer(ReplicaId(0)),
            }];
            plan.claim(&sources, &destinations)?;
            plan.publish(&sources, &Sequential)?;
            plan.install(&sources, &destinations, History::All, &Sequential)?;
        }
        Ok(())
    }
}

impl Disk for Machine {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        self.disk.read(file, first_block, blocks)
    }

    fn write(&self, file: FileName, first_block: u64, blocks: &[Bytes]) -> io::Result<()> {
        self.count_write()?;
        self.disk.write(file, first_block, blocks)
    }

    fn flush(&self, file: FileName) -> io::Result<()> {
        self.count_write()?;
        if self.disk.list()?.contains(&file) {
            let contents = self.disk.edit(file, |it| it.clone());
            self.flushed.edit(file, |it| *it = contents);
        }
        self.disk.flush(file)
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        self.count_write()?;
        self.flushed.remove(file)?;
        self.disk.remove(file)
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        self.disk.list()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

impl Bucket for Machine {
    fn name(&self) -> &str {
        self.bucket.name()
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        self.count_write().map_err(|error| Outage {
            cause: OutageCause::Unreachable,
            detail: error.to_string(),
        })?;
        self.bucket.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.bucket.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.bucket.list(prefix, after, limit)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tool {
    Recover,
    Restore,
}

fn assignment() -> Assignment {
    Assignment {
        cluster: host::cluster(),
        replica: ReplicaId(0),
        label: 1,
    }
}

impl Golden {
    /// Recovers the ledger in place, starts it at the newest level, opens it, and marks every sender.
    pub fn migrate(&self) -> Host {
        let machine = Machine::new(&self.disk, &self.bucket, i64::MAX);
        let plan = machine.plan(Tool::Recover);
        machine.carry_out(&plan, Tool::Recover).unwrap();
        let mut host = self.start_as_it_is();
        let open = Operation::Control(Control::Open {
            incarnation: plan.founding.incarnation,
        });
        let opened = host.write(from_operator(900, &[open]));
        assert_eq!(*opened.outcomes, [Outcome::Accepted]);
        // The scripts use no bank above 9.
        let senders = (1..=9).map(|it| Some(BankId(it))).chain([None]);
        let marks = senders.map(|bank| {
            Operation::Control(Control::SetLimit(SetLimit {
                bank,
                limit: Limit::Reconciled,
                value: Some(plan.founding.incarnation),
            }))
        });
        // Some of the ledgers are under the two-person rule.
        let marks = Vec::from_iter(marks);
        let mut send = |number, name: &[u8], step| {
            let author = Author {
                certificate: CertificateSerial([name[0]; 20]),
                name: Name::new(name),
                step,
            };
            host.write(from_operator(number, &marks).with_author(author).unwrap())
        };
        let proposal = send(901, b"dave", Step::Proposes).first;
        let proposer = Name::new(b"dave").unwrap();
        let marked = send(902, b"erin", Step::Approves { proposal, proposer });
        assert_eq!(*marked.outcomes, [Outcome::Accepted; 10]);
        host
    }

    /// Asserts that the disk holds all that the released build showed, closed and at the newest level.
    fn assert_is_migrated(&self, plan: &Plan) {
        let verification = mendlog_offline::verify(self.disk.clone()).unwrap();
        assert!(verification.damage.is_empty(), "{verification:?}");
        let mut host = self.start_as_it_is();
        let end = plan.kept.position;
        let entries = contents::entries(&mut host, end, self.level >= Level::RECEIPTS);
        self.expect("entries:", &format!("{end} {entries}"));
        self.expect("balances:", &contents::balances(&mut host));

        let added = read_log(&mut host).split_off(end.0 as usize);
        let added = Vec::from_iter(added.iter().map(|it| it.result.unwrap()));
        assert!(
            added.iter().all(|it| it.1 == Outcome::Accepted),
            "{added:?}"
        );
        let raises = added.iter().filter_map(|it| it.0.raises_level());
        let due = (self.level < Level::NEWEST).then_some(Level::NEWEST);
        assert_eq!(Vec::from_iter(raises), due.as_slice());
        let is_record =
            |it: &(Operation, _)| matches!(it.0, Operation::Control(Control::GaveUp(_)));
        assert!(
            added.iter().any(is_record),
            "the plan's token is not logged"
        );
        let Found::Restores(restores) = host.read(Query::Restores) else {
            panic!("that is not the list of restores");
        };
        assert!(restores.is_closed());
        assert_eq!(restores.restored_at(), Some(end + 1));
        host.run_for(Duration::from_secs(10));
        assert_eq!(replay(&self.bucket), host.state());
    }
}

/// Crashes `tool` after each number of writes in turn, and then finishes its plan.
fn crash_at_each_write(tool: Tool, is_power_cut: bool) {
    for level in Golden::all().map(|it| it.level) {
        for writes in 0.. {
            let mut golden = Golden::of(level);
            if tool == Tool::Restore {
                golden.disk = Arc::default();
            }
            let machine = Machine::new(&golden.disk, &golden.bucket, writes);
            let plan = machine.plan(tool);
            let migrates = plan.report().cautions.contains(&Caution::Migration(level));
            assert_eq!(migrates, level < Level::NEWEST);
            let is_finished = machine.carry_out(&plan, tool).is_ok();
            if is_power_cut {
                golden.disk = machine.flushed.clone();
            }
            if !is_finished {
                let restarted = Machine::new(&golden.disk, &golden.bucket, i64::MAX);
                let resumed = restarted.carry_out(&plan, tool);
                assert!(
                    resumed.is_ok(),
                    "level {level}, write {writes}: {resumed:?}"
                );
            }
            golden.assert_is_migrated(&plan);
            if is_finished {
                assert!(writes > 10, "the writes were not counted");
                break;
            }
        }
    }
}

#[test]
fn a_recovery_migrates_every_level_although_it_is_killed_at_any_write() {
    crash_at_each_write(Tool::Recover, false);
}

#[test]
fn a_recovery_migrates_every_level_although_the_power_is_cut_at_any_write() {
    crash_at_each_write(Tool::Recover, true);
}

#[test]
fn a_restore_migrates_every_level_although_it_is_killed_at_any_write() {
    crash_at_each_write(Tool::Restore, false);
}

#[test]
fn a_restore_migrates_every_level_although_the_power_is_cut_at_any_write() {
    crash_at_each_write(Tool::Restore, true);
}

#[test]
fn no_replica_starts_on_a_disk_below_level_5_or_writes_to_it() {
    for golden in Golden::all().filter(|it| it.level < Level::OLDEST_SERVED) {
        let before = dump::of_disk(&golden.disk);
        let (cluster, me) = (host::cluster(), ReplicaId(0));
        let (disk, bucket) = (&golden.disk, &golden.bucket);
        let refusal = Host::try_start_in(cluster, me, disk, bucket, Level::NEWEST, FOUNDED_AT);
        assert!(
            matches!(refusal, Err(OpenError::LevelTooOld(it)) if it == golden.level),
            "a replica has started at level {}",
            golden.level
        );
        assert!(dump::of_disk(&golden.disk) == before);
    }
}

fn recover_without_stores(sources: &Sources, disk: &Arc<MemoryDisk>, cluster: Cluster) -> Plan {
    let members = [Member {
        disk: disk.clone(),
        assignment: Assignment {
            cluster,
            ..assignment()
        },
        machine: host::installer(ReplicaId(0)),
    }];
    let settings = Settings {
        is_in_place: true,
        ..Settings::default()
    };
    let plan = Plan::new(sources, &settings, &Sequential).unwrap();
    plan.claim_members(&members).unwrap();
    plan.apply(sources, &members[0]).unwrap();
    plan
}

/// The first builds of level 3 left that entry to the primary. These disks have three entries, and
/// had lost their superblocks, so none of the three is known to have been committed.
#[test]
fn a_disk_that_was_recovered_without_its_restored_entry_is_migrated_with_its_doubt() {
    for level in [Level(2), Level(3)] {
        let path = Golden::path(level, &format!("../recovered-at-level-{level}.txt"));
        let disk = dump::to_disk(&std::fs::read_to_string(path).unwrap());
        let survey = Survey::take(disk.clone(), None).unwrap();
        let cluster = survey.cluster().clone();
        let sources = Sources {
            surveys: vec![survey],
            ..Sources::default()
        };
        recover_without_stores(&sources, &disk, cluster.clone());

        let (me, bucket) = (ReplicaId(0), Arc::default());
        let mut host = Host::start_in(cluster, me, &disk, &bucket, Level::NEWEST, FOUNDED_AT);
        host.run_for(Duration::from_secs(5));
        // These disks are days older than the host's clock.
        let wait = host.replica.status().wait.expect("the start is in doubt");
        assert_eq!(wait.decision.kind, WaitKind::Time);
        host.call(Call::EndWait(wait.decision));
        let Found::Restores(restores) = host.read(Query::Restores) else {
            panic!("that is not the list of restores");
        };
        assert_eq!(restores.restored_at(), Some(Position(4)));
        assert!(restores.check_cursor(0, Position(1)).is_err());
        assert_eq!(host.replica.status().level, Level::NEWEST);
    }
}

/// Below level 3 a `Restored` entry has no field for this doubt, so the incarnation's number holds it.
#[test]
fn a_migration_from_level_2_refuses_a_cursor_at_an_entry_that_may_not_have_been_committed() {
    let mut golden = Golden::of(Level::RECEIPTS);
    golden.bucket = Arc::default();
    let survey = Survey::take(golden.disk.clone(), None).unwrap();
    let old = survey.founding().unwrap().incarnation;
    for file in [FileName::Superblock, FileName::SpareSuperblock] {
        golden.disk.remove(file).unwrap();
    }
    let sources = Sources {
        surveys: vec![Survey::take(golden.disk.clone(), Some(&assignment())).unwrap()],
        ..Sources::default()
    };
    let plan = recover_without_stores(&sources, &golden.disk, host::cluster());
    let committed = plan.report().committed.position;
    assert!(committed < plan.kept.position);

    let Found::Restores(restores) = golden.start_as_it_is().read(Query::Restores) else {
        panic!("that is not the list of restores");
    };
    // The count of doubted entries is rounded up, by at most a sixteenth.
    let vouched_for = Position(committed.0.saturating_sub(plan.kept.position.0 / 16));
    assert!(restores.check_cursor(old, vouched_for).is_ok());
    assert!(restores.check_cursor(old, committed + 1).is_err());
}
