//! Pins the bytes of every message between replicas, every kind of log entry, the superblock and
//! the archive's metadata, against `testing/golden/encodings.txt`.
//!
//! Most of these encodings are derived from the order of a type's fields or variants. Fields of a
//! sample have different values where their types allow, so a change to that order fails this test.
//! See `testing/golden/README.md` for how to add a sample.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_archive::{BucketId, EpochMarker, Fork, Identity, Origin};
use mendlog_base::{Hash, Head, Level, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_datadir::Membership;
use mendlog_datadir::RecordedLevels;
use mendlog_datadir::superblock::{Critical, Gap, Loss, State, Superblock};
use mendlog_ledger::{
    Account, AccountId, AccountRange, Annex, Author, BankId, BankStatus, Caller, CertificateSerial,
    ClientId, Control, Currency, Horizon, IdWindow, KeySeed, Limit, Name, Operation, Original,
    Outcome, Reason, RecordStore, Reference, Request, RequestId, Restored, SetLimit, Step,
    StoreName, StoreRecord, StoreState, Subject, Transfer, TransferId, TransferKind,
};
use mendlog_offline::restore::Target;
use mendlog_state::{Checkpoint, Sealing, WriteAnswer, seal, seal_control, seal_with};
use mendlog_store::{
    Address, Batch, BlockRef, ClusterId, Geometry, LedgerId, PruneFloor, Table, TableKind,
    TableName,
};
use mendlog_vsr::{self as vsr, BootId, HardState, Progress, ReadId, Report, TrustLevel};

use crate::levels::LevelClaim;
use crate::message::{
    Alarms, Announcement, ArchiveGossip, Blocks, Body, BucketGossip, CallId, Claim, Clearance,
    ClockSample, CommitHash, ElectionId, Gossip, LogEnd, Ping, RequestBlocks, TreeRoot, Verdict,
    WantedTimeouts,
};
use crate::{Cluster, Founding, Message, Rejection, Role, WireVersion};

const FILE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../testing/golden/encodings.txt"
);

const FOUNDING: Founding = Founding {
    ledger: LedgerId(0xa1),
    incarnation: 0xa2,
};
const BOOT: BootId = BootId(0xb1);
const VIEW: View = View(0xc1);
const GEOMETRY: Geometry = Geometry {
    log_file_blocks: 0xd1,
    segment_blocks: 0xd2,
    merge_width: 3,
    epoch_tiers: 4,
    skip_key_gap: 0xd5,
    clients: 0xd6,
    client_ranges: 0xd7,
    account_table_accounts: 0xd8,
};

#[test]
fn every_encoding_has_its_golden_bytes() {
    let mut samples = Samples::default();
    samples.add_messages();
    samples.add_parts_of_messages();
    samples.add_entries();
    samples.add_stored_records();

    let mut text = std::fs::read_to_string(FILE).unwrap();
    if std::env::var_os("ADD_GOLDEN").is_some() {
        for (name, hex) in &samples.0 {
            if !text
                .lines()
                .any(|line| line.split(' ').next() == Some(name))
            {
                writeln!(text, "{name} {hex}").unwrap();
            }
        }
        std::fs::write(FILE, &text).unwrap();
    }
    for (name, golden) in text.lines().filter_map(|line| line.split_once(' ')) {
        let actual = samples.0.remove(name);
        assert_eq!(
            actual.as_deref(),
            Some(golden),
            "the encoding of {name} has changed"
        );
    }
    let unpinned: Vec<_> = samples.0.keys().collect();
    assert!(
        unpinned.is_empty(),
        "run this test with ADD_GOLDEN=1 to pin {unpinned:?}"
    );
}

/// Each sample's bytes in hexadecimal, by the sample's name.
#[derive(Default)]
struct Samples(BTreeMap<String, String>);

impl Samples {
    fn add_bytes(&mut self, name: impl Into<String>, bytes: &[u8]) {
        assert_eq!(
            self.0.insert(name.into(), hex(bytes)),
            None,
            "two samples have one name"
        );
    }

    /// Adds a value, and checks that its bytes decode to a value with the same encoding.
    fn add<T: BorshSerialize + BorshDeserialize>(&mut self, name: impl Into<String>, value: &T) {
        let bytes = borsh::to_vec(value).unwrap();
        assert_eq!(
            borsh::to_vec(&T::try_from_slice(&bytes).unwrap()).unwrap(),
            bytes
        );
        self.add_bytes(name, &bytes);
    }

    /// Adds the values of an enum, which must include every variant. Each sample is named by its
    /// place in `values`, so a new variant goes at the end.
    fn add_variants<T: BorshSerialize + BorshDeserialize>(&mut self, name: &str, values: &[T]) {
        assert_has_every_variant(name, values);
        for (nth, value) in values.iter().enumerate() {
            self.add(format!("{name}/{nth:02}"), value);
        }
    }

    fn add_messages(&mut self) {
        let cluster = ClusterId::new("golden", 6, GEOMETRY);
        self.add("cluster-id", &cluster.0);
        let golden = std::fs::read_to_string(FILE).unwrap();
        let bodies = bodies();
        assert_has_every_variant("message", &bodies);
        for body in bodies {
            let message = Message {
                body,
                stamp: None,
                founding: Some(FOUNDING),
                boot: BootId(0xb2),
                levels: LevelClaim {
                    offered: Level(0xe1),
                    in_force: Level(0xe2),
                },
            };
            let mut bytes = Vec::new();
            message.encode(cluster, &mut bytes);
            let mut again = Vec::new();
            Message::decode(cluster, &bytes)
                .unwrap()
                .encode(cluster, &mut again);
            assert_eq!(again, bytes);
            // A sample is named after the version that added its kind, which may no longer be spoken.
            let suffix = format!("/{}", message.kind());
            let line_end = format!("{suffix} {}", hex(&bytes));
            let pinned = golden
                .lines()
                .find_map(|it| it.strip_prefix("wire-")?.strip_suffix(&line_end));
            let added_in =
                pinned.map_or(WireVersion::NEWEST, |it| WireVersion(it.parse().unwrap()));
            assert_eq!(
                message.since(),
                added_in.max(WireVersion::OLDEST),
                "wire{suffix} has changed, or would be sent to a release that cannot decode it"
            );
            self.add_bytes(format!("wire-{added_in}{suffix}"), &bytes);
        }
    }

    fn add_parts_of_messages(&mut self) {
        assert_has_every_variant("protocol message", &protocol_messages());
        self.add_variants(
            "bucket-news",
            &[
                crate::message::BucketNews::Incomplete,
                crate::message::BucketNews::Recheck {
                    epoch: 1,
                    is_finished: true,
                },
                crate::message::BucketNews::Whole { epoch: 1, twin: 2 },
                crate::message::BucketNews::Overtaken,
                crate::message::BucketNews::AtHome,
            ],
        );
        self.add_variants(
            "role",
            &[
                Role::Primary,
                Role::Backup,
                Role::ChangingView,
                Role::Recovering,
            ],
        );
        self.add_variants(
            "trust-level",
            &[
                TrustLevel::Empty,
                TrustLevel::Unsure {
                    max_acked_blocks: 1,
                },
                TrustLevel::Suspect,
                TrustLevel::CaughtUp,
            ],
        );
        self.add_variants(
            "progress",
            &[
                Progress::Suspect {
                    boot: BOOT,
                    round: 1,
                },
                Progress::CaughtUp {
                    round: 1,
                    ack: Some(head(1)),
                },
            ],
        );
        self.add_variants(
            "claim",
            &[
                Claim::Empty,
                Claim::Formatted,
                Claim::Proposed(FOUNDING),
                Claim::Member(FOUNDING),
            ],
        );
        self.add_variants("caller", &[Caller::Operator, Caller::Bank(BankId(1))]);
        self.add_variants(
            "address",
            &[Address::Log(1), Address::Table(table(1).name, 2)],
        );
        assert_has_every_variant("rejection", &Rejection::ALL);
        for rejection in Rejection::ALL {
            self.add(format!("rejection/{}", rejection.reason()), &rejection);
        }
        let setters: [fn(&mut Alarms); 8] = [
            |it| it.lost = true,
            |it| it.awaiting_archive = true,
            |it| it.archive_lost = true,
            |it| it.full = true,
            |it| it.recomputing = true,
            |it| it.fetching = Some(7),
            |it| it.unfit_to_lead = true,
            |it| it.loading = true,
        ];
        for (nth, set) in setters.iter().enumerate() {
            let mut alarms = Alarms::default();
            set(&mut alarms);
            self.add(format!("alarm/{nth}"), &alarms);
        }
    }

    /// Adds the encoding of every kind of operation, a batch that the cluster wrote, and a batch of
    /// clients' requests.
    fn add_entries(&mut self) {
        for (name, operation) in operations() {
            let mut bytes = Vec::new();
            operation.encode(&mut bytes);
            assert_eq!(Operation::decode(&bytes), Some(operation));
            self.add_bytes(format!("operation/{name}"), &bytes);
        }
        let control = Control::Archived { epochs: 1 };
        let own = seal_control(FOUNDING.ledger, head(1), VIEW, Timestamp(0x99), control);
        self.add("batch/cluster-written", &own);
        self.add("batch/requests", &batch());
        self.add_authors();
    }

    /// Adds a request for each step of an author who has a name, and a batch of them.
    fn add_authors(&mut self) {
        let name = |text: &str| Name::new(text.as_bytes()).unwrap();
        let approves = Step::Approves {
            proposal: Position(0x87),
            proposer: name("bob"),
        };
        let authored = [Step::Alone, Step::Proposes, approves].map(|step| {
            let author = Author {
                certificate: CertificateSerial([0x85; 20]),
                name: Some(name("alice")),
                step,
            };
            let [_, control] = requests();
            control.with_author(author).unwrap()
        });
        self.add("requests/authored", &authored);
        let batch = seal(
            FOUNDING.ledger,
            head(1),
            VIEW,
            Timestamp(0x99),
            &authored,
            &[],
        );
        self.add("batch/authored", &batch);

        let note = Transfer {
            amount: 0,
            reference: Reference::EMPTY,
            ..transfer(TransferKind::Note)
        };
        let reference = "£".repeat(35);
        let annexes = [
            Annex::new(&reference, b"short"),
            Annex::new("", &[0x87; 4096]),
        ];
        let notes =
            Request::with_annexes(requests()[0].id(), &[Operation::Transfer(note); 2], annexes)
                .unwrap();
        self.add("request/annexes", &notes);
        self.add(
            "batch/annexes",
            &seal(
                FOUNDING.ledger,
                head(1),
                VIEW,
                Timestamp(0x99),
                &[notes],
                &[],
            ),
        );
    }

    fn add_stored_records(&mut self) {
        self.add("superblock", &superblock());
        self.add_variants(
            "membership",
            &[
                Membership::None,
                Membership::Proposed(FOUNDING),
                Membership::Member(FOUNDING),
            ],
        );
        self.add_variants(
            "restore-target",
            &[
                Target::End,
                Target::Position(Position(1)),
                Target::Time(Timestamp(1)),
            ],
        );
        let identity = Identity {
            ledger: FOUNDING.ledger,
            bucket: BucketId(1),
            cluster: "golden".into(),
            replicas: 6,
            geometry: GEOMETRY,
        };
        self.add("archive/identity", &identity);
        let parent = Some(Fork {
            incarnation: 2,
            head: head(1),
        });
        self.add("archive/origin", &Origin { parent, identity });
        self.add(
            "archive/epoch-marker",
            &EpochMarker {
                head: head(1),
                manifest: table(2),
            },
        );
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Fails if the enum `T` decodes a tag that none of `values` has.
fn assert_has_every_variant<T: BorshSerialize + BorshDeserialize>(name: &str, values: &[T]) {
    let is_known = |&tag: &u8| {
        let error = T::try_from_slice(&[tag]).err();
        error.is_none_or(|error| !error.to_string().contains("Unexpected variant"))
    };
    let known: BTreeSet<u8> = (0..=u8::MAX).filter(is_known).collect();
    let sampled = values.iter().map(|value| borsh::to_vec(value).unwrap()[0]);
    assert_eq!(
        known,
        sampled.collect(),
        "every kind of {name} needs a sample"
    );
}

fn machines<const N: usize>() -> mendlog_base::Machines<N> {
    let mut machines = mendlog_base::Machines::none(3);
    machines.extend([2, 6].map(|it| (ReplicaId(it), mendlog_base::MachineId::of(&[it]))));
    machines
}

/// A head whose fields differ from each other, and from those of every other `nth`.
fn head(nth: u8) -> Head {
    let first = 0x10 * u64::from(nth);
    Head {
        blocks: first + 1,
        position: Position(first + 2),
        time: Timestamp(first + 3),
        hash: Hash([0x10 * nth + 4; Hash::SIZE]),
    }
}

fn table(nth: u8) -> Table {
    let first = 0x10 * u32::from(nth);
    Table {
        name: TableName {
            kind: TableKind::Manifest,
            first: first + 5,
            end: first + 6,
        },
        leaves: first + 7,
        root: Hash([0x10 * nth + 8; Hash::SIZE]),
    }
}

fn checkpoint(nth: u8) -> Option<Checkpoint> {
    Some(Checkpoint {
        head: head(nth),
        manifest: table(nth),
    })
}

fn block_ref() -> BlockRef {
    BlockRef {
        address: Address::Log(0x71),
        hash: Hash([0x72; Hash::SIZE]),
    }
}

fn replicas(only: u8) -> ReplicaSet {
    ReplicaSet::NONE.with(ReplicaId(only))
}

fn transfer(kind: TransferKind) -> Transfer {
    Transfer {
        id: TransferId(0x0102),
        kind,
        debit: AccountId(3),
        credit: AccountId(4),
        amount: 500,
        linked: false,
        reference: Reference::new("rent").unwrap(),
        created_at: None,
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    }
}

fn expiry() -> Transfer {
    Transfer {
        id: TransferId::NIL,
        reference: Reference::EMPTY,
        ..transfer(TransferKind::Expire {
            hold: TransferId(6),
        })
    }
}

fn operations() -> Vec<(&'static str, Operation)> {
    let hold = TransferId(6);
    let reason = Reason::new("AC04").unwrap();
    let original = Original {
        id: TransferId(7),
        position: Position(8),
        time: Timestamp(9),
        amount: 1000,
        mac: 11,
    };
    let immediate = transfer(TransferKind::Immediate);
    let dated = |nanos| Transfer {
        created_at: Some(Timestamp(nanos)),
        ..immediate
    };
    let transfers = [
        ("immediate", immediate),
        (
            "linked",
            Transfer {
                linked: true,
                ..immediate
            },
        ),
        ("dated-in-seconds", dated(12_000_000_000)),
        ("dated-in-nanoseconds", dated(12_000_000_013)),
        (
            "hold",
            transfer(TransferKind::Hold {
                timeout_seconds: 14,
            }),
        ),
        (
            "firm-hold",
            Transfer {
                kind: TransferKind::FirmHold {
                    timeout_seconds: 14,
                },
                ..dated(12_000_000_013)
            },
        ),
        ("post", transfer(TransferKind::Post { hold })),
        ("void", transfer(TransferKind::Void { hold, reason })),
        (
            "return",
            transfer(TransferKind::Return { original, reason }),
        ),
        ("expiry", expiry()),
    ];
    let account = AccountId(1);
    let bank = BankId(2);
    let currency = Currency(*b"GBP");
    let controls = [
        (
            "set-limit",
            Control::SetLimit(SetLimit {
                bank: Some(bank),
                limit: Limit::OwnAccounts,
                value: Some(3),
            }),
        ),
        (
            "set-id-window",
            Control::SetIdWindow(IdWindow {
                seconds: 1,
                entries: 2,
            }),
        ),
        (
            "move-horizon",
            Control::MoveHorizon(Horizon {
                epochs: 1,
                position: Position(2),
                time: Timestamp(3),
            }),
        ),
        ("archived", Control::Archived { epochs: 1 }),
        (
            "record-store",
            Control::RecordStore(RecordStore {
                revision: 1,
                index: 2,
                record: Some(StoreRecord {
                    id: 3,
                    name: StoreName::of("s3://a"),
                    state: StoreState::Dropping { proven_epochs: 4 },
                    is_incomplete: true,
                }),
            }),
        ),
        (
            "drop-store",
            Control::DropStore {
                name: StoreName::of("s3://a"),
                cancel: true,
            },
        ),
        (
            "accept-archive-loss",
            Control::AcceptArchiveLoss { epochs: 1 },
        ),
        (
            "restored",
            Control::Restored(Restored {
                incarnation: 1,
                parent: 2,
                parent_hash: head(1).hash,
                cursors: mendlog_ledger::CursorLimits::NONE,
            }),
        ),
        (
            "restored-with-limits",
            Control::Restored(Restored {
                incarnation: 1,
                parent: 2,
                parent_hash: head(1).hash,
                cursors: mendlog_ledger::CursorLimits {
                    unproven: 3,
                    abandoned: [(4, Position(5)), (6, Position(7))],
                    is_recovery: false,
                },
            }),
        ),
        ("open", Control::Open { incarnation: 1 }),
        (
            "require-approval",
            Control::RequireApproval { is_required: true },
        ),
        (
            "withdraw-proposal",
            Control::WithdrawProposal(Position(0x87)),
        ),
        (
            "deny-holder",
            Control::SetAccess {
                subject: "operator-alice".parse().unwrap(),
                is_allowed: false,
            },
        ),
        (
            "freeze-account",
            Control::FreezeAccount {
                account,
                debits: true,
                credits: false,
            },
        ),
        ("close-account", Control::CloseAccount(account)),
        (
            "set-overdraft-limit",
            Control::SetOverdraftLimit { account, limit: 2 },
        ),
        (
            "set-bank-status",
            Control::SetBankStatus {
                bank,
                status: BankStatus::Releasing,
            },
        ),
        (
            "set-net-debit-cap",
            Control::SetNetDebitCap {
                bank,
                currency,
                cap: Some(3),
            },
        ),
        (
            "deny-bank",
            Control::SetAccess {
                subject: Subject::Bank(BankId(2)),
                is_allowed: false,
            },
        ),
        (
            "allow-certificate",
            Control::SetAccess {
                subject: Subject::Certificate(CertificateSerial([3; 20])),
                is_allowed: true,
            },
        ),
        (
            "member-address",
            Control::MemberAddress {
                member: ReplicaId(6),
                address: mendlog_ledger::MemberAddress::new("g:7500").unwrap(),
            },
        ),
        ("machines", Control::Machines(machines())),
        (
            "member-key",
            Control::MemberKey(mendlog_ledger::MemberKey {
                member: ReplicaId(6),
                replica: ReplicaId(2),
                incarnation: 3,
                key: [4; 32],
            }),
        ),
        (
            "set-receiving",
            Control::SetReceiving {
                bank,
                firm_only: None,
                signed_off: Some(true),
            },
        ),
        ("close-cycle", Control::CloseCycle { cycle: 1 }),
        ("raise-level", Control::RaiseLevel(Level(2))),
        (
            "set-account-range",
            Control::SetAccountRange {
                bank,
                range: AccountRange::from_ends(4, 500),
            },
        ),
        (
            "gave-up",
            Control::GaveUp(mendlog_ledger::GaveUp {
                token: Hash([1; 16]),
                loss: Hash([2; 16]),
                first: Position(3),
                last: Position(400),
            }),
        ),
        (
            "allow-dates",
            Control::AllowDates {
                until: Timestamp(1),
            },
        ),
    ];
    let opened = Account {
        id: account,
        bank,
        currency,
        overdraft_limit: 300,
    };
    let mut all = vec![("account", Operation::Account(opened))];
    all.extend(transfers.map(|(name, it)| (name, Operation::Transfer(it))));
    all.extend(controls.map(|(name, it)| (name, Operation::Control(it))));
    all
}

/// A bank's request with two transfers, and an operator's control with a certificate.
fn requests() -> [Request; 2] {
    let id = |caller| RequestId {
        caller,
        client: ClientId(0x8182),
        number: 0x83,
    };
    let payment = Operation::Transfer(transfer(TransferKind::Immediate));
    let control = Operation::Control(Control::CloseCycle { cycle: 1 });
    [
        Request::new(id(Caller::Bank(BankId(0x84))), &[payment; 2]).unwrap(),
        Request::new(id(Caller::Operator), &[control])
            .unwrap()
            .with_certificate(Some(CertificateSerial([0x85; 20]))),
    ]
}

/// A batch whose entries use the payload tags for a request, a certificate, an expiry and a key
/// seed.
fn batch() -> Batch {
    let seed = KeySeed([0x86; 32]);
    seal_with(
        FOUNDING.ledger,
        head(1),
        VIEW,
        Timestamp(0x99),
        &requests(),
        &[expiry()],
        Sealing {
            level: Level::V5,
            key_seed: Some(&seed),
        },
    )
}

fn protocol_messages() -> Vec<vsr::Message> {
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
fn bodies() -> Vec<Body> {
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
        Body::PeerStores(
            [(
                ReplicaId(1),
                crate::message::StoreIds {
                    urls: vec![3, 4],
                    ..gossip().archive.store_ids()
                },
            )]
            .into(),
        ),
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

/// A superblock in which every optional field is present.
pub fn superblock() -> Superblock {
    let critical = Critical {
        roster: None,
        machines: None,
        levels: RecordedLevels {
            required: Level(0xe1),
            in_force: Level(0xe2),
        },
        hard_state: HardState {
            view: VIEW,
            log_view: View(2),
            lost_state: true,
            max_acked_blocks: Some(3),
            vouched: None,
        },
        truncations: 4,
        checkpoint: checkpoint(1),
        previous: checkpoint(2),
        gap: Some(Gap {
            lacks_checkpoint_tables: true,
            from: 5,
            until: 6,
            tail: 7,
        }),
        floor: PruneFloor {
            segments: 8,
            blocks: 9,
        },
        loss: Some(Loss {
            block: block_ref(),
            more: true,
        }),
        membership: Membership::Member(FOUNDING),
        id_window: Some(IdWindow {
            seconds: 10,
            entries: 11,
        }),
    };
    Superblock {
        cluster: Cluster {
            name: "golden".into(),
            replicas: 6,
            geometry: GEOMETRY,
        },
        me: ReplicaId(5),
        state: State {
            critical,
            head: head(3),
            commit: head(4),
            scrubbed: 12,
            lost_in_archive: None,
            continued_from: None,
            last_move: None,
        },
    }
}
