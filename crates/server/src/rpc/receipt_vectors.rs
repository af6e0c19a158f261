//! Tests that freeze the format of receipts. They build a log with every kind of entry, and compare
//! its receipts with `clients/conformance/receipts.json`, the vectors that every verifier must pass.
//!
//! After adding a vector, run these tests with `UPDATE_VECTORS=1`. An existing vector that changes
//! means that replicas of different versions would sign different trees.

mod vectors;

use buffa::Message;
use mendlog_base::{Hash, Level, Position, ReplicaId, Roster, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, BankId, BankStatus, Caller, CertificateSerial, ClientId,
    Control, Currency, Horizon, IdWindow, Limit, MemberAddress, MemberKey, Operation, Original,
    Outcome, Reason, Reference, RequestId, Restored, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_receipt::{Origin, leaf_hash};
use mendlog_state::{Entry, LeafEncoder};

use super::encode;

const VECTORS: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../clients/conformance/receipts.json"
);
const SECRET: [u8; 32] = [7; 32];
const FIRST_POSITION: u64 = 1001;
const ORIGIN: Origin = Origin {
    ledger: 0x025d_1c0e_7a9b_3f24,
    incarnation: 0,
};
const RESTORED: Origin = Origin {
    incarnation: 0x1_0000_0000_00ab,
    ..ORIGIN
};
const OTHER_LEDGER: Origin = Origin {
    ledger: 99,
    ..ORIGIN
};

/// The indexes in [`entries`] of an accepted payment, and of one from a frozen account.
const PAID: u64 = 0;
const REFUSED: u64 = 1;

/// Entries of every kind.
fn entries() -> Vec<Entry> {
    let account = AccountId(101);
    let bank = BankId(1);
    let currency = Currency(*b"GBP");
    let hold = TransferId(0xa << 124 | 1);
    let reason = Reason::new("AC04").unwrap();
    let payment = Transfer {
        id: TransferId(0x7f1c9d1e_5b0a_4c57_9a63_2f8e4d6b1a90),
        kind: TransferKind::Immediate,
        debit: account,
        credit: AccountId(201),
        amount: 45_000,
        linked: false,
        reference: Reference::new("Café 88").unwrap(),
        created_at: Some(Timestamp(1_798_000_000_000_000_000)),
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    };
    let of_kind = |kind| Transfer {
        kind,
        reference: Reference::EMPTY,
        created_at: None,
        ..payment
    };
    let original = Original {
        id: hold,
        position: Position(1 << 44),
        time: Timestamp(1_798_000_000_123_456_789),
        amount: i64::MAX as u64,
        mac: u64::MAX - 1,
    };
    let transfers = [
        payment,
        payment,
        of_kind(TransferKind::Hold {
            timeout_seconds: 3600,
        }),
        of_kind(TransferKind::Post { hold }),
        of_kind(TransferKind::Void { hold, reason }),
        Transfer {
            id: TransferId::NIL,
            ..of_kind(TransferKind::Expire { hold })
        },
        // This is the longest kind of entry. Its protobuf length takes two bytes.
        Transfer {
            kind: TransferKind::Return { original, reason },
            debit: AccountId(u64::MAX),
            credit: AccountId(u64::MAX - 1),
            amount: i64::MAX as u64,
            linked: true,
            reference: Reference::new(&"x".repeat(Reference::MAX_LENGTH)).unwrap(),
            ..payment
        },
    ];
    let opened = Account {
        id: account,
        bank,
        currency,
        overdraft_limit: 1_000_000,
    };
    let set_limit = |bank, value| {
        let limit = Limit::OpenHolds;
        Control::SetLimit(SetLimit { bank, limit, value })
    };
    let set_cap = |cap| Control::SetNetDebitCap {
        bank,
        currency,
        cap,
    };
    let controls = [
        set_limit(Some(bank), Some(0)),
        set_limit(None, None),
        Control::Restored(Restored {
            incarnation: 5,
            parent: 4,
            parent_hash: Hash([3; 16]),
            cursors: mendlog_ledger::CursorLimits::NONE,
        }),
        Control::Open { incarnation: 5 },
        Control::Archived { epochs: 6 },
        Control::AcceptArchiveLoss { epochs: 7 },
        Control::SetIdWindow(IdWindow {
            seconds: 8,
            entries: 9,
        }),
        Control::MoveHorizon(Horizon {
            epochs: 10,
            position: Position(11),
            time: Timestamp(12),
        }),
        Control::FreezeAccount {
            account,
            debits: true,
            credits: false,
        },
        Control::CloseAccount(account),
        Control::SetOverdraftLimit { account, limit: 13 },
        Control::SetBankStatus {
            bank,
            status: BankStatus::Releasing,
        },
        set_cap(Some(0)),
        set_cap(None),
        Control::CloseCycle { cycle: 0 },
        Control::CloseCycle { cycle: 14 },
        Control::RaiseLevel(Level(2)),
        Control::SetAccountRange {
            bank,
            range: AccountRange::from_ends(15, u64::MAX),
        },
        Control::AllowDates {
            until: Timestamp(16),
        },
    ];
    // The controls come last, so that a new kind can be appended without moving any other entry.
    let operations = (transfers
        .map(|it| Some(Operation::Transfer(it)))
        .into_iter())
    .chain([Some(Operation::Account(opened)), None])
    .chain(controls.map(|it| Some(Operation::Control(it))));
    operations.zip(0..).map(entry).collect()
}

fn entry((operation, index): (Option<Operation>, u64)) -> Entry {
    let caller = match operation {
        Some(Operation::Transfer(transfer)) if transfer.id == TransferId::NIL => None,
        Some(Operation::Control(control)) if control.is_cluster_written() => None,
        Some(Operation::Control(_)) => Some(Caller::Operator),
        _ => Some(Caller::Bank(BankId(1))),
    };
    let outcome = match index {
        REFUSED => Outcome::AccountFrozen,
        _ => Outcome::Accepted,
    };
    Entry {
        annex: Default::default(),
        position: Position(FIRST_POSITION + index),
        time: Timestamp(1_798_000_001_000_000_000 + index / 3),
        request: caller.map(|caller| RequestId {
            caller,
            client: ClientId(0xc11e_4700 << 96 | 5),
            number: 40 + index,
        }),
        result: operation.map(|operation| (operation, outcome)),
        author: (caller == Some(Caller::Operator)).then(|| {
            Box::new(mendlog_ledger::Author::unnamed(CertificateSerial(
                [0x0b; 20],
            )))
        }),
    }
}

#[test]
fn a_leaf_has_the_entry_that_the_api_shows_to_a_payee() {
    let mut encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
    let gave_up = Control::GaveUp(mendlog_ledger::GaveUp {
        token: Hash([1; 16]),
        loss: Hash([2; 16]),
        first: Position(3),
        last: Position(4),
    });
    let (old, member) = (ReplicaId(0), ReplicaId(6));
    let mut machines = mendlog_base::Machines::none(3);
    machines.extend((0..9).map(|it| (ReplicaId(it), mendlog_base::MachineId::of(&[it]))));
    let members = [
        Control::Members(
            Roster::founders(6, 0)
                .with_standby()
                .unwrap()
                .vacated(&[(old, member)])
                .unwrap(),
        ),
        Control::Members(Roster::founders(6, 0)),
        Control::Machines(machines),
        Control::MemberAddress {
            member,
            address: MemberAddress::new("g:7500").unwrap(),
        },
        Control::MemberKey(MemberKey {
            member,
            replica: ReplicaId(2),
            incarnation: 3,
            key: [4; 32],
        }),
        Control::SettleCycle(mendlog_ledger::Settlement {
            cycle: 5,
            bank: None,
            currency: None,
        }),
        Control::SettleCycle(mendlog_ledger::Settlement {
            cycle: 5,
            bank: Some(BankId(6)),
            currency: Some(Currency(*b"GBP")),
        }),
    ]
    .map(|it| entry((Some(Operation::Control(it)), 101)));
    let gave_up = entry((Some(Operation::Control(gave_up)), 100));
    for mut entry in entries().into_iter().chain(members).chain([gave_up]) {
        let (leaf, _) = encoder.leaf(&entry);
        assert_eq!(encoder.hash(&entry), leaf_hash(&leaf));
        entry.redact_for(Caller::Bank(BankId(2)));
        let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
        assert_eq!(decoded, encode::entry(entry));
    }
}

#[test]
fn a_page_of_either_form_has_the_entries_that_other_calls_show() {
    use mendlog_api::entry::Operation::{Note, Transfer};

    let mut entries = entries();
    entries.extend(entries.clone());
    let date = 1 << 60;
    let dates = [0, date, date, 0, date, date + 9, date - 9, u64::MAX, 1, 1];
    let namings = [true, false].map(|is_named| dates.map(|it| (it, is_named && it != 0)));
    let mut dates = namings.into_iter().flatten().cycle();
    entries[1].annex = mendlog_ledger::Annex::new(&"€".repeat(35), &[0xab; 4096]).into();
    for (index, entry) in entries.iter_mut().enumerate() {
        entry.position = Position(entry.position.0 + (index * index) as u64);
        entry.time = Timestamp(1 << 60 | (index as u64 / 3));
        if let Some(request) = &mut entry.request {
            request.client = ClientId(1 + index as u128 / 4);
        }
        if let Some((Operation::Transfer(transfer), _)) = &mut entry.result {
            let (date, is_named) = dates.next().unwrap();
            transfer.created_at = (date != 0).then_some(Timestamp(date));
            transfer.named_by_date = is_named;
        }
        if index % 3 == 2 {
            entry.redact_for(Caller::Bank(BankId(2)));
        }
    }
    let expected = mendlog_api::ReadLogResponse {
        entries: encode::entries(entries.clone()),
        through_position: 9000,
        incarnation: 7,
        ..Default::default()
    };
    let encoded = |is_compact| {
        let mut buffer = Vec::new();
        let mut encoder = mendlog_state::feed::PageEncoder::new(&mut buffer, is_compact);
        entries.iter().for_each(|entry| encoder.push(entry));
        encoder.finish(Position(9000), 7).to_vec()
    };
    let decode = |bytes: &[u8]| mendlog_api::ReadLogResponse::decode_from_slice(bytes).unwrap();
    assert_eq!(decode(&encoded(false)), expected);

    let bytes = encoded(true);
    let view: mendlog_api::ReadLogResponseView =
        buffa::DecodeOptions::new().decode_view(&bytes).unwrap();
    let mut reader = mendlog_api::compact::PageReader::default();
    let mut page = decode(&bytes);
    let spell = |bytes: &mut Vec<u8>| {
        let id = mendlog_api::id::from_bytes(&std::mem::take(bytes));
        id.map(mendlog_api::id::format).unwrap_or_default()
    };
    let mut steps = std::collections::BTreeSet::new();
    for (entry, view) in page.entries.iter_mut().zip(view.entries.iter()) {
        let heading = reader.read(view).unwrap();
        entry.position = heading.position;
        entry.time = heading.time;
        entry.client_id = (heading.client_id.map(mendlog_api::id::format)).unwrap_or_default();
        entry.binary_client_id.clear();
        entry.position_step = 0;
        entry.time_step = 0;
        if let Some(Transfer(transfer) | Note(transfer)) = &mut entry.operation {
            let date = heading.created_at.unwrap_or(0);
            if transfer.created_at != date {
                steps.insert(entry.date_step.take());
            }
            transfer.created_at = date;
            transfer.id = spell(&mut transfer.binary_id);
            transfer.hold_id = spell(&mut transfer.binary_hold_id);
        }
    }
    assert_eq!(page, expected);
    assert_eq!(Vec::from_iter(steps), [None, Some(-18), Some(0), Some(9)]);
}

#[test]
fn a_leaf_has_an_attachment_only_if_its_transfer_was_accepted() {
    let mut encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
    let reference = "€".repeat(35);
    let annex = mendlog_ledger::Annex::new(&reference, &[0xab; 4096]);
    for index in [PAID, REFUSED] {
        for kind in [TransferKind::Immediate, TransferKind::Note] {
            let mut entry = entries().swap_remove(index as usize);
            entry.annex = annex.into();
            if let Some((Operation::Transfer(transfer), _)) = &mut entry.result {
                transfer.kind = kind;
            }
            let (leaf, _) = encoder.leaf(&entry);
            assert_eq!(
                leaf.windows(4096).any(|it| it == annex.attachment),
                index == PAID
            );
            entry.redact_for(Caller::Bank(BankId(2)));
            let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
            assert_eq!(decoded, encode::entry(entry));
        }
    }
}

#[test]
fn a_leaf_says_that_a_hold_is_firm_and_what_a_bank_has_chosen() {
    let mut encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
    let (payment, _) = entries()[PAID as usize].result.unwrap();
    let hold = Transfer {
        kind: TransferKind::FirmHold { timeout_seconds: 7 },
        named_by_date: true,
        ..*payment.as_transfer().unwrap()
    };
    let checked = Transfer {
        named_by_date: false,
        id_checked: true,
        ..hold
    };
    let loaded = Transfer {
        named_by_date: false,
        loaded: true,
        ..hold
    };
    let client = ClientId(5);
    let choice = Control::SetReceiving {
        bank: BankId(3),
        firm_only: Some(false),
        signed_off: Some(true),
    };
    for operation in [
        Operation::Transfer(hold),
        Operation::Transfer(checked),
        Operation::Transfer(loaded),
        Operation::Control(Control::BeginLoading { client }),
        Operation::Control(Control::EndLoading),
        Operation::Control(choice),
        Operation::Control(Control::SetFrozen {
            account: AccountId(3),
            debits: None,
            credits: Some(false),
        }),
    ] {
        let mut entry = entry((Some(operation), PAID));
        let (leaf, _) = encoder.leaf(&entry);
        entry.redact_for(Caller::Bank(BankId(2)));
        let decoded = mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap();
        assert_eq!(decoded, encode::entry(entry));
    }
}

#[test]
fn a_salt_depends_on_the_secret_the_position_and_the_time_alone() {
    let at = |position, time| Entry {
        position: Position(position),
        time: Timestamp(time),
        ..entry((None, 0))
    };
    let salt = |secret, entry: &Entry| LeafEncoder::new(secret, None).leaf(entry).1.salt;
    let mut reused = LeafEncoder::new(&SECRET, None);
    let mut seen = std::collections::BTreeSet::new();
    for entry in
        (1..200).flat_map(|position| [at(position, 1), at(position, 2), at(position + 200, 2)])
    {
        assert_eq!(reused.leaf(&entry).1.salt, salt(&SECRET, &entry));
        assert!(seen.insert(salt(&SECRET, &entry)));
        assert!(seen.insert(salt(&[8; 32], &entry)));
    }
}

#[test]
fn a_sweeps_leaf_has_what_it_moved_unless_it_is_only_proposed_and_has_terms_only_below_level_7() {
    for (outcome, moved, amount) in [
        (Outcome::Accepted, 700, 700),
        (Outcome::InsufficientFunds, 0, 0),
        (Outcome::Proposed, 0, 90_000),
    ] {
        let mut entry = entries().swap_remove(PAID as usize);
        let mut sweep = *entry.result.unwrap().0.as_transfer().unwrap();
        sweep.amount = moved;
        sweep.terms.up_to = 90_000.try_into().ok();
        sweep.terms.despite_freeze = true;
        entry.result = Some((Operation::Transfer(sweep), outcome));

        let leaf_if_raised_at = |position| {
            let encoder = LeafEncoder::new(&SECRET, Some(Position(1)));
            let (leaf, _) = encoder.with_public_from(Some(position)).leaf(&entry);
            mendlog_api::Entry::decode_from_slice(&leaf[33..]).unwrap()
        };
        let earlier = leaf_if_raised_at(entry.position + 1);
        let later = leaf_if_raised_at(entry.position);

        entry.redact_for(Caller::Bank(BankId(2)));
        let mut expected = encode::entry(entry);
        assert_eq!(later, expected);
        let Some(mendlog_api::entry::Operation::Transfer(shown)) = &mut expected.operation else {
            panic!("it is a transfer");
        };
        assert_eq!(
            (shown.amount, shown.up_to, shown.despite_freeze),
            (amount, 0, false)
        );
        shown.up_to = 90_000;
        shown.despite_freeze = true;
        assert_eq!(earlier, expected);
    }
}
