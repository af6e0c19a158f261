//! Samples of every message between replicas.

use borsh::BorshDeserialize;
use bytes::Bytes;
use mendlog_archive::BucketId;
use mendlog_base::{Level, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_ledger::{BankId, Outcome};
use mendlog_state::WriteAnswer;
use mendlog_store::Address;
use mendlog_vsr::{self as vsr, BootId, Progress, ReadId, Report, TrustLevel};

use super::entries::{batch, requests};
use super::{BOOT, FOUNDING, VIEW, block_ref, checkpoint, head, machines, replicas};
use crate::message::{
    Alarms, Announcement, ArchiveGossip, Blocks, Body, BucketGossip, CallId, Claim, Clearance,
    ClockSample, CommitHash, ElectionId, Gossip, LogEnd, Ping, RequestBlocks, TreeRoot, Verdict,
    WantedTimeouts,
};
use crate::{Rejection, Role};

pub(super) fn protocol_messages() -> Vec<vsr::Message> {
    use vsr::Message::*;

    let asker = BOOT;
    let view = VIEW;
    let commit = head(1);
    let read = ReadId::try_from_slice(&5u64.to_le_bytes()).unwrap();
    let report = Report {
        boot: BootId(1),
        trust_level: TrustLevel::Suspect,
        log_view: View(3),
        head: head(2),
        commit,
    };
    let progress = Progress::CaughtUp {
        round: 2,
        ack: Some(head(2)),
    };
    vec![
        PreVote { asker, sent: 1 },
        PreVoteOk {
            asker,
            sent: 1,
            view,
            commit,
        },
        StartViewChange { asker, view },
        DoViewChange {
            asker,
            view,
            report,
        },
        ConfirmViewChange { asker, view },
        ConfirmViewChangeOk {
            asker,
            view,
            report,
        },
        Refuse {
            view,
            seen: View(1),
        },
        Heartbeat {
            view,
            start: head(2),
            counted: vec![BOOT],
            head: head(3),
            commit,
            round: 2,
            isolated: true,
        },
        PrepareOk {
            view,
            received: 1,
            progress,
        },
        Resign { view },
        Successor {
            view,
            replica: ReplicaId(3),
        },
        Sent { view, blocks: 0xd1 },
        CheckRecord {
            asker,
            view,
            round: 1,
        },
        CheckRecordOk {
            asker,
            view,
            round: 1,
            blocks: 2,
        },
        ReadRecords { asker, read },
        ReadRecordsOk {
            asker,
            read,
            view,
            blocks: 0xd3,
            is_caught_up: true,
        },
        Reached {
            view,
            ack: Some(head(1)),
            recorded: 0xd2,
        },
        RecordWithAck {
            view,
            head: head(1),
        },
        Recovery { asker },
        RecoveryResponse {
            asker,
            view,
            leading: Some(head(1)),
        },
        ReadIndex { asker, read },
        ReadIndexOk {
            asker,
            read,
            view,
            commit,
        },
        Ack {
            view,
            head: head(1),
        },
    ]
}

fn gossip() -> Gossip {
    let ping = |sent| Ping { boot: BOOT, sent };
    let mut echoes = [None; ReplicaId::LIMIT as usize];
    echoes[1] = Some((ping(0x51), Timestamp(0x52)));
    let bucket = BucketGossip {
        id: BucketId(0x53),
        log_end: LogEnd::at(head(4)),
        is_fit: true,
        uploading_up_to: Some(0x54),
        reading: Some(0x55),
        marker_writes: 0x56,
    };
    Gossip {
        boot: BOOT,
        view: VIEW,
        role: Role::Recovering,
        trust_level: TrustLevel::Suspect,
        alarms: Alarms::default(),
        hears: replicas(3),
        diverged: replicas(4),
        commit: head(1),
        rank: (View(0x57), 0x58),
        is_proven_unforked: true,
        applied: Position(0x59),
        checkpoints: [checkpoint(2), checkpoint(3)],
        load_blocks: 0x5a,
        pruned_epochs: 0x5b,
        damaged_blocks: 0x5c,
        missing_blocks: 0x5d,
        clock_sample: ClockSample {
            ping: ping(0x5e),
            wall: Timestamp(0x5f),
            echoes,
        },
        latency_micros: 0x60,
        timeouts: WantedTimeouts {
            as_observer: 0x61,
            as_primary: 0x62,
        },
        archive: ArchiveGossip {
            configured: 2,
            buckets: [Some(bucket), None],
            verified_epochs: 0x63,
            missing: Some((0x64, Address::Log(0x65))),
        },
        level: Level(0x66),
    }
}

/// One message of every kind.
pub(super) fn bodies() -> Vec<Body> {
    let frontend = BOOT;
    let view = VIEW;
    let commit = head(2);
    let block = batch().blocks()[0].block().clone();
    let receipt = WriteAnswer {
        first: Position(3),
        outcomes: (0..=27).filter_map(Outcome::from_number).collect(),
        moved: Default::default(),
    };
    let mut bodies = vec![
        Body::Gossip(Box::new(gossip())),
        Body::Forward {
            frontend,
            requests: (1..).map(CallId).zip(requests()).collect(),
        },
        Body::ForwardChecked {
            frontend,
            revision: 3,
            upper_bound: Some(Timestamp(5)),
            requests: (1..).map(CallId).zip(requests()).take(1).collect(),
        },
        Body::Answer {
            frontend,
            answers: vec![
                (CallId(1), Ok(receipt)),
                (CallId(2), Err(Rejection::DataLoss)),
            ],
        },
        Body::Prepare {
            view,
            commit,
            batch: batch(),
            onward: replicas(3),
        },
        Body::Expect {
            view,
            commit,
            relay: ReplicaId(1),
            start: 2,
            head: head(3),
        },
        Body::Passed {
            view,
            batch: batch(),
        },
        Body::Pull { view, from: 1 },
        Body::Pulled {
            view,
            from: 2,
            batches: vec![batch()],
        },
        Body::RequestBlocks(RequestBlocks {
            asker: BOOT,
            number: 2,
            blocks: vec![block_ref()],
            ancestors: 3,
            damaged_copies: true,
        }),
        Body::Blocks(Blocks {
            asker: BOOT,
            number: 2,
            blocks: vec![block],
            ancestors: Vec::new(),
            damaged_copies: vec![(block_ref(), vec![(3, Bytes::from("torn"))])],
        }),
        Body::BatchSlots {
            frontend,
            head: head(1),
            slots: vec![(2, CallId(3))],
        },
        Body::Announce(Announcement {
            claim: Claim::Member(FOUNDING),
            echo: Some(BOOT),
            wants_reply: true,
        }),
        Body::CommitHash(CommitHash {
            boot: BOOT,
            index: 2,
            hash: Some(head(1).hash),
        }),
        Body::TreeRoot(Box::new(TreeRoot {
            size: 1,
            root: [2; 32],
            signature: Some(([3; 32], [4; 64])),
        })),
        Body::Roster(Box::new(crate::message::RosterClaim {
            echo: Some(BootId(0xb3)),
            status: crate::message::RosterStatus {
                roster: mendlog_base::Roster::founders(6, 0xc1)
                    .with_standby()
                    .unwrap(),
                stored: 1,
                trust: crate::message::Trust::CaughtUp,
                is_whole: false,
                feeder: Some(ReplicaId(3)),
            },
            addresses: mendlog_base::Addresses {
                revision: 2,
                by_member: [(ReplicaId(6), "g:7".into())].into(),
            },
            lineage: None,
        })),
        Body::Place(crate::message::Place {
            distance_micros: 0xd2,
            is_preferred: true,
            neighbours: ReplicaSet::NONE.with(ReplicaId(3)),
        }),
        Body::DiskPace(crate::message::DiskPace {
            pending_micros: 1,
            recent_micros: 2,
            superblock_micros: 3,
            usual_micros: 4,
        }),
        Body::Lateness { micros: 1 },
        Body::Archived { epochs: 1 },
        Body::Clock {
            sample: Box::new(gossip().clock_sample),
            wants_reply: true,
        },
        Body::ClockWithBound {
            sample: Box::new(gossip().clock_sample),
            upper_bound: Timestamp(1),
        },
        Body::AcceptedTime(Timestamp(1)),
        Body::WindowCapacity { entries: 1 },
        Body::BucketNews(
            BucketId(1),
            crate::message::BucketNews::Recheck {
                epoch: 2,
                is_finished: true,
            },
        ),
        Body::BucketNews(BucketId(1), crate::message::BucketNews::Overtaken),
        Body::PullPart {
            view,
            from: 1,
            until: 2,
        },
        Body::LedgerDigests(Box::new([
            gossip().checkpoints[0].map(|it| (it, mendlog_base::Hash([0xd1; 16]))),
            None,
        ])),
        Body::WindowDivision {
            entries: 4,
            division: crate::message::Division {
                free: 1,
                by_bank: [(BankId(2), 3)].into(),
            },
        },
        Body::KnownTime {
            earliest: Timestamp(1),
        },
        Body::Environment(Box::new(crate::message::EnvironmentClaim {
            current: 1,
            last: Some(2),
            known: Default::default(),
        })),
        Body::EarlierHash(mendlog_datadir::walk::last_block(head(1))),
        Body::RecordCommit {
            view: VIEW,
            commit: head(1),
        },
        Body::Watermark(Box::new(crate::message::WatermarkClaim {
            head: Some(head(1)),
            heard: Some(head(2)),
            is_new_machine: true,
        })),
        Body::Machine(Box::new(crate::message::MachineClaim {
            echo: Some(mendlog_vsr::BootId(4)),
            id: Some(mendlog_base::MachineId::of(&[0])),
            is_renamed: true,
            addresses: 5,
            machines: machines(),
        })),
        Body::CommitRecorded { blocks: 1 },
        Body::Opening,
        Body::Withdrawn,
        Body::NamedClearance {
            changes: 1,
            account: Box::new((
                Clearance {
                    stores: vec![(
                        "a".into(),
                        Verdict::Checked {
                            id: BucketId(2),
                            mark: 3,
                        },
                    )],
                    ..Clearance::default()
                },
                crate::message::ClearanceNames {
                    cold_start: Some(ElectionId {
                        view: VIEW,
                        voters: 4,
                    }),
                    revoked_start: Some(ElectionId {
                        view: VIEW,
                        voters: 5,
                    }),
                    revoked_view: None,
                },
                address_status(),
            )),
        },
        Body::Clearance {
            changes: 1,
            account: Box::new(Clearance {
                election: Some(ElectionId {
                    view: VIEW,
                    voters: 2,
                }),
                is_cleared: true,
                has_served: false,
                revocations: 3,
                halted_at: Some(4),
                are_disks_accepted: true,
                stores: vec![
                    ("a".into(), Verdict::Agrees(BucketId(5))),
                    ("b".into(), Verdict::Contradicts(None)),
                ],
                waived: vec!["c".into()],
                owed: vec!["d".into()],
            }),
        },
    ];
    bodies.extend(protocol_messages().into_iter().map(Body::Protocol));
    bodies.extend(lineage_bodies());
    bodies
}

fn address_status() -> crate::message::AddressStatus {
    let addresses = mendlog_archive::Addresses {
        replica: 1,
        peer: "b:2".into(),
        client: None,
    };
    let place = (addresses, Some(3));
    crate::message::AddressStatus {
        place: Some(place.clone()),
        tokens: vec![4],
        homes: vec![("c".into(), vec![(place, 5)])],
    }
}

fn lineage_bodies() -> [Body; 2] {
    use mendlog_vsr::{Cause, Doubt, Lineage, Part, Stalemate, StartName, Witness};
    let mut lineage = Lineage::unknown_through(View(1));
    lineage.begin(StartName {
        view: View(3),
        candidate: BootId(4),
    });
    lineage.enrol(ReplicaId(5), &lineage.clone());
    let report = Report {
        boot: BootId(1),
        trust_level: TrustLevel::Suspect,
        log_view: View(3),
        head: head(2),
        commit: head(1),
    };
    let stalemate = Stalemate {
        view: VIEW,
        doubt: Doubt {
            cause: Cause::LostTail,
            suspects: ReplicaSet::all(2),
            acceptable: Some(head(3)),
            is_bare_majority: false,
        },
        witnesses: vec![Witness {
            replica: ReplicaId(2),
            report,
            lineage: lineage.clone(),
            part: Part::Departed,
            is_doubted: false,
        }],
        is_confirmed: true,
    };
    let disk_report = crate::message::DiskReport {
        report,
        lineage: lineage.clone(),
        is_flushed: true,
        following: View(6),
        diverged: ReplicaSet::all(3),
        stalemate: Some(stalemate),
    };
    let promise = mendlog_vsr::Message::DoViewChange {
        asker: BootId(7),
        view: VIEW,
        report,
    };
    [
        Body::WithLineage(Box::new((promise, lineage))),
        Body::DiskReport(Box::new(disk_report)),
    ]
}
