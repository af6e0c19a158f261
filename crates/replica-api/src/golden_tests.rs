//! Pins the bytes of every message between replicas, every kind of log entry, the superblock and
//! the archive's metadata, against `testing/golden/encodings.txt`.
//!
//! Most of these encodings are derived from the order of a type's fields or variants. Fields of a
//! sample have different values where their types allow, so a change to that order fails this test.
//! See `testing/golden/README.md` for how to add a sample.

mod entries;
mod level_6;
mod level_7;
mod messages;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::{BucketId, EpochMarker, Fork, Identity, Origin};
use mendlog_base::{Hash, Head, Level, Position, ReplicaId, ReplicaSet, Timestamp, View};
use mendlog_datadir::Membership;
use mendlog_datadir::RecordedLevels;
use mendlog_datadir::superblock::{Critical, Gap, Loss, State, Superblock};
use mendlog_ledger::{
    Annex, Author, BankId, Caller, CertificateSerial, Control, IdWindow, Name, Operation,
    Reference, Request, Step, Transfer, TransferKind,
};
use mendlog_offline::restore::Target;
use mendlog_state::{Checkpoint, seal, seal_control};
use mendlog_store::{
    Address, BlockRef, ClusterId, Geometry, LedgerId, PruneFloor, Table, TableKind, TableName,
};
use mendlog_vsr::{BootId, HardState, Progress, TrustLevel};

use self::entries::{batch, operations, requests, transfer};
use self::messages::{bodies, protocol_messages};
use crate::levels::LevelClaim;
use crate::message::{Alarms, Claim};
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
    samples.add_level_6();
    samples.add_level_7();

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
