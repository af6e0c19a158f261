//! The golden cluster whose members have changed. It has four seats, the fewest for a replacement.
//! Member 4 has replaced a founder, which has stayed as a standby.

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::MemoryBucket;
use mendlog_base::{Level, ReplicaId, Timestamp};
use mendlog_ledger::{Control, MemberAddress, MemberKey, Operation, Outcome};
use mendlog_offline::restore::{Assignment, Member, Plan, Sequential, Settings, Sources, Survey};
use mendlog_replica::{Call, CallToken, Cluster, MemberChange, Reply, Role};
use mendlog_store::MemoryDisk;

use crate::host::{self, FOUNDED_AT, Host, TICK};
use crate::script::from_operator;
use crate::{Golden, RELEASED, dump, replay};

const SEATS: u8 = 4;
const SUCCESSOR: ReplicaId = ReplicaId(SEATS);

#[derive(Default)]
struct Members {
    hosts: Vec<Host>,
    bucket: Arc<MemoryBucket>,
}

fn cluster() -> Cluster {
    Cluster {
        replicas: SEATS,
        ..host::cluster()
    }
}

impl Members {
    /// Starts the next member on this disk.
    fn start(&mut self, disk: &Arc<MemoryDisk>, wall: Timestamp) {
        let me = ReplicaId(self.hosts.len() as u8);
        let host = Host::start_in(cluster(), me, disk, &self.bucket, Level::NEWEST, wall);
        self.hosts.push(host);
    }

    fn run_for(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / TICK.as_millis() {
            for from in 0..self.hosts.len() {
                self.hosts[from].run_for(TICK);
                for (to, message) in std::mem::take(&mut self.hosts[from].sent) {
                    if let Some(to) = self.hosts.get_mut(to.index()) {
                        to.replica.receive(to.now, ReplicaId(from as u8), message);
                    }
                }
            }
        }
    }

    fn settle(&mut self) {
        self.run_for(Duration::from_secs(10));
    }

    fn primary(&self) -> usize {
        let leads = |host: &Host| host.replica.status().role == Role::Primary;
        self.hosts.iter().position(leads).expect("nobody leads")
    }

    fn call(&mut self, member: usize, call: Call) -> Reply {
        let host = &mut self.hosts[member];
        host.replica.call(host.now, CallToken(0), call);
        self.settle();
        self.hosts[member].reply.take().unwrap().unwrap()
    }

    fn change(&mut self, change: MemberChange) {
        let reply = self.call(self.primary(), Call::ChangeMembers(change));
        assert!(matches!(reply, Reply::MembersProposed(Ok(_))), "{reply:?}");
    }

    /// Sends a control, which must be accepted, as the operator's request of this number.
    fn control(&mut self, number: u64, control: Control) {
        let request = from_operator(number, &[Operation::Control(control)]);
        let reply = self.call(self.primary(), Call::Write(request));
        assert!(
            matches!(&reply, Reply::Written(it) if *it.outcomes == [Outcome::Accepted]),
            "{reply:?}"
        );
    }
}

fn move_successor(port: u64) -> Control {
    Control::MemberAddress {
        member: SUCCESSOR,
        address: MemberAddress::new(&format!("successor.example:{port}")).unwrap(),
    }
}

/// Who has each place, where the successor listens, and which entry has its key.
fn describe_members(host: &Host) -> String {
    let status = host.replica.status();
    let places: Vec<_> = status
        .roster
        .members()
        .map(|(place, member)| (place.0, member.0))
        .collect();
    let address = &host.replica.addresses().by_member[&SUCCESSOR];
    format!("{places:?} {address} {}", status.key_entries[&SUCCESSOR])
}

/// Founds the cluster, changes its members, and passes each golden file's name and text to `write`.
pub fn record(write: impl Fn(&str, String)) {
    let mut members = Members::default();
    for founder in 0..SEATS {
        let disk = Arc::new(MemoryDisk::default());
        let seed = u64::from(founder) + 1;
        mendlog_offline::format(&*disk, &cluster(), ReplicaId(founder), None, seed).unwrap();
        members.start(&disk, FOUNDED_AT);
    }
    members.settle();
    members.control(1, move_successor(1));
    members.change(MemberChange::Add(SUCCESSOR));
    // A host runs by itself for its first second.
    let wall = Timestamp(members.hosts[0].now.wall.0 - 1_000_000_000);
    members.start(&Arc::default(), wall);
    members.settle();
    let leaver = ReplicaId((members.primary() as u8 + 1) % SEATS);
    members.change(MemberChange::Replace {
        pairs: vec![(leaver, SUCCESSOR)],
        is_forced: true,
    });
    let key = MemberKey {
        member: SUCCESSOR,
        replica: leaver,
        incarnation: members.hosts[0].replica.roster().incarnation,
        key: [3; 32],
    };
    members.control(2, Control::MemberKey(key));
    // These fill an epoch, so that the members are in a snapshot and in the archive's base.
    for number in 3..20 {
        members.control(number, move_successor(number));
    }
    members.run_for(Duration::from_secs(60));

    for (member, host) in members.hosts.iter().enumerate() {
        write(
            &format!("members-directory-{member}.txt"),
            dump::of_disk(&host.disk),
        );
    }
    write("members-archive.txt", dump::of_bucket(&members.bucket));
    let state = replay(&members.bucket);
    let described = describe_members(&members.hosts[0]);
    write("members-facts.txt", format!("{state}\n{described}\n"));
}

/// Recovers the disks of the seated members, and asserts that those then serve in the same seats.
fn assert_migrates_with_its_members(
    mut members: Members,
    disks: &[Arc<MemoryDisk>],
    described: &str,
) {
    let leaver = (0..SEATS).find(|it| described.contains(&format!("({it}, {SUCCESSOR})")));
    let leaver = ReplicaId(leaver.unwrap());
    let member = |(replica, disk): (ReplicaId, &Arc<MemoryDisk>)| Member {
        disk: disk.clone(),
        assignment: Assignment {
            cluster: cluster(),
            replica,
            label: 1,
        },
        machine: host::installer(replica),
    };
    let all = Vec::from_iter((0..=SEATS).map(ReplicaId).zip(disks).map(member));
    let seated = Vec::from_iter(
        all.iter()
            .filter(|it| it.assignment.replica != leaver)
            .cloned(),
    );
    let survey = |it: &Member| Survey::take(it.disk.clone(), Some(&it.assignment)).unwrap();
    let sources = Sources {
        buckets: vec![members.bucket.clone()],
        surveys: seated.iter().map(survey).collect(),
        ..Sources::default()
    };
    let settings = Settings {
        is_in_place: true,
        ..Settings::default()
    };
    let plan = Plan::new(&sources, &settings, &Sequential).unwrap();
    plan.fence(&sources, 1).unwrap();
    plan.claim_members(&seated).unwrap();
    plan.publish(&sources, &Sequential).unwrap();
    for member in &seated {
        plan.apply(&sources, member).unwrap();
    }
    assert_eq!(plan.seat_of(SUCCESSOR), Some(leaver));

    for (member, disk) in disks.iter().enumerate() {
        let disk = if member == leaver.index() {
            &Arc::default()
        } else {
            disk
        };
        members.start(disk, FOUNDED_AT + Duration::from_secs(3600));
    }
    members.settle();
    members.control(100, move_successor(100));
    let successor = members.hosts[SUCCESSOR.index()].replica.status();
    assert!(matches!(successor.role, Role::Primary | Role::Backup));
    assert_eq!(successor.level, Level::NEWEST);
}

#[test]
fn a_golden_cluster_starts_with_the_members_that_it_changed_to() {
    for level in (Level::V4.0..=RELEASED.0).map(Level) {
        let text = |file: &str| Golden::text(level, &format!("members-{file}.txt"));
        let facts = text("facts");
        let (state, described) = facts.trim().split_once('\n').unwrap();
        let mut members = Members {
            hosts: Vec::new(),
            bucket: dump::to_bucket(&text("archive")),
        };
        assert_eq!(replay(&members.bucket), state);
        let disks = (0..=SEATS).map(|it| dump::to_disk(&text(&format!("directory-{it}"))));
        let disks = Vec::from_iter(disks);
        for disk in &disks {
            let verification = mendlog_offline::verify(disk.clone()).unwrap();
            assert!(verification.damage.is_empty(), "{verification:?}");
        }
        if level < Level::OLDEST_SERVED {
            assert_migrates_with_its_members(members, &disks, described);
            continue;
        }

        host::found_anchor(level, &disks[0], &members.bucket);
        for disk in &disks {
            members.start(disk, FOUNDED_AT + Duration::from_secs(3600));
        }
        members.settle();
        for member in 0..members.hosts.len() {
            let Reply::StateHash(position, hash) = members.call(member, Call::StateHash) else {
                panic!("member {member} gave no state hash");
            };
            assert_eq!(format!("{position} {hash}"), state);
            assert_eq!(describe_members(&members.hosts[member]), described);
        }
        members.control(100, move_successor(100));
    }
}
