//! The samples of the entries, batches and records that level 6 and wire version 14 add.

use std::num::NonZeroU64;

use mendlog_archive::Record;
use mendlog_base::{Level, Position, ReplicaId, Timestamp};
use mendlog_ledger::{
    BankId, ClientId, Control, Currency, Operation, Outcome, Reason, Request, Settlement, Terms,
    Transfer, TransferId, TransferKind,
};
use mendlog_state::{Sealing, WriteAnswer, seal_with};
use mendlog_store::{Batch, ClusterId};

use super::entries::{requests, transfer};
use super::{BOOT, FOUNDING, GEOMETRY, Samples, VIEW, head, replicas};
use crate::Message;
use crate::levels::LevelClaim;
use crate::message::{Body, Packer, Unpacker};

const NOW: Timestamp = Timestamp(1_800_000_000_123_456_789);

impl Samples {
    pub(super) fn add_level_6(&mut self) {
        for (name, operation) in operations() {
            let mut bytes = Vec::new();
            operation.encode(&mut bytes);
            assert_eq!(Operation::decode(&bytes), Some(operation));
            self.add_bytes(format!("operation/{name}"), &bytes);
        }
        let answer = WriteAnswer {
            first: Position(3),
            outcomes: [Outcome::IdUnverifiable, Outcome::Accepted]
                .into_iter()
                .collect(),
            moved: [(1, 0x51)].into_iter().collect(),
        };
        self.add("answer/moved", &answer);
        self.add("batch/compact", &compact_batch());
        self.add_packed_batches();
        let record = Record {
            incarnation: 1,
            start: Some(2),
            token: Some(head(3).hash),
            unsettled: vec![4],
            sealed: vec![5],
            machines: vec![(ReplicaId(1), 6)],
            addresses: vec![(ReplicaId(2), 7)],
            anchors: Vec::new(),
            time: Timestamp(8),
            level_5_moves: 9,
        };
        self.add("archive/anchor-record", &record);
    }

    /// Adds one batch twice on one connection, since the second refers to the first.
    fn add_packed_batches(&mut self) {
        let cluster = ClusterId::new("golden", 6, GEOMETRY);
        let message = Message {
            body: Body::Prepare {
                view: VIEW,
                commit: head(2),
                batch: compact_batch(),
                onward: replicas(3),
            },
            stamp: None,
            founding: Some(FOUNDING),
            boot: BOOT,
            levels: LevelClaim {
                offered: Level(0xe1),
                in_force: Level(0xe2),
            },
        };
        let mut packer = Packer::default();
        let mut unpacker = Unpacker::default();
        for name in ["first", "again"] {
            let mut bytes = Vec::new();
            assert!(message.pack(cluster, &mut packer, &mut bytes));
            Message::unpack(cluster, &mut unpacker, &bytes).unwrap();
            self.add_bytes(format!("packed/{name}"), &bytes);
        }
    }
}

fn operations() -> Vec<(&'static str, Operation)> {
    let dated = Transfer {
        created_at: Some(NOW),
        ..transfer(TransferKind::Immediate)
    };
    let with_terms = |up_to, despite_freeze| Transfer {
        amount: if up_to == 0 { 500 } else { 0 },
        terms: Terms {
            up_to: NonZeroU64::new(up_to),
            despite_freeze,
        },
        ..dated
    };
    let transfers = [
        (
            "named-by-date",
            Transfer {
                named_by_date: true,
                ..dated
            },
        ),
        (
            "id-checked",
            Transfer {
                id_checked: true,
                ..dated
            },
        ),
        (
            "loaded",
            Transfer {
                loaded: true,
                ..dated
            },
        ),
        ("sweep", with_terms(600, false)),
        ("despite-freeze", with_terms(0, true)),
    ];
    let settlement = Settlement {
        cycle: 1,
        bank: Some(BankId(2)),
        currency: Some(Currency(*b"GBP")),
    };
    let client = ClientId(0x0102);
    let controls = [
        ("settle-cycle", Control::SettleCycle(settlement)),
        ("begin-loading", Control::BeginLoading { client }),
        ("end-loading", Control::EndLoading),
    ];
    let transfers = transfers.map(|(name, it)| (name, Operation::Transfer(it)));
    let controls = controls.map(|(name, it)| (name, Operation::Control(it)));
    [&transfers[..], &controls].concat()
}

/// A batch with each kind of transfer that has a compact form, under IDs of both versions.
fn compact_batch() -> Batch {
    let dated = u128::from(NOW.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
    let random = 0xa1a2a3a4_b1b2_4c1c_8d1d_e1e2e3e4e500;
    let mut operations = Vec::new();
    for first in [dated, random] {
        let hold = TransferId(first + 1);
        let reason = Reason::new("AC04").unwrap();
        let kinds = [
            TransferKind::Immediate,
            TransferKind::Hold {
                timeout_seconds: 60,
            },
            TransferKind::FirmHold { timeout_seconds: 7 },
            TransferKind::Post { hold },
            TransferKind::Void { hold, reason },
        ];
        operations.extend(kinds.into_iter().zip(first..).map(|(kind, id)| {
            Operation::Transfer(Transfer {
                id: TransferId(id),
                created_at: (first == random || kind.is_firm()).then_some(NOW),
                named_by_date: first == random,
                ..transfer(kind)
            })
        }));
    }
    let request = Request::new(requests()[0].id(), &operations).unwrap();
    let sealing = Sealing {
        level: Level::V6,
        key_seed: None,
    };
    seal_with(
        FOUNDING.ledger,
        head(1),
        VIEW,
        NOW,
        &[request],
        &[],
        sealing,
    )
}
