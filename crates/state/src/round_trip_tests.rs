//! Tests that every request which validation admits decodes to itself once it is sealed, at every level and
//! with every field at its edges. A request that did not would be logged without running.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::num::NonZeroU64;

use fastrand::Rng;
use mendlog_base::{Hash, Level, Position, ReplicaId, Timestamp};
use mendlog_ledger::*;

use crate::decode::Decoded;
use crate::payload::tests::{NOW, assert_holds, seal_at};

/// A number of up to `bits` bits that is at, or next to, a power of two or one of the API's limits.
fn edge(rng: &mut Rng, bits: u32) -> u64 {
    let bases = [
        1 << rng.u32(..bits),
        1 << (bits - 1 - rng.u32(..3)),
        0,
        rng.u64(..),
        MAX_TIMEOUT_SECONDS.into(),
    ];
    let number = rng
        .choice(bases)
        .unwrap()
        .wrapping_add_signed(rng.i64(-2..=2));
    number & (u64::MAX >> (64 - bits))
}

/// An edge, or the nearest whole number of one of `units` below it.
fn edge_in_units(rng: &mut Rng, edge: u64, units: [u64; 4]) -> u64 {
    edge - edge % rng.choice(units).unwrap()
}

fn near(rng: &mut Rng, base: u64) -> u64 {
    match rng.u8(..3) {
        0 => base.wrapping_add(edge(rng, 64)),
        1 => base.wrapping_sub(edge(rng, 64)),
        _ => edge(rng, 64),
    }
}

fn time(rng: &mut Rng, now: Timestamp) -> Timestamp {
    let nanos = near(rng, now.0);
    Timestamp(edge_in_units(
        rng,
        nanos,
        [1, 1_000, 1_000_000, 1_000_000_000],
    ))
}

fn uuid(rng: &mut Rng, now: Timestamp) -> u128 {
    let tail = u128::from(edge(rng, 16)) << 64 | u128::from(edge(rng, 64));
    u128::from(near(rng, now.0 / 1_000_000)) << 80 | tail
}

fn bank(rng: &mut Rng) -> BankId {
    BankId(edge(rng, 32) as u32)
}

fn currency(rng: &mut Rng) -> Currency {
    Currency(rng.choice([*b"AAA", *b"ZZZ"]).unwrap())
}

fn name(rng: &mut Rng) -> Name {
    let length = rng.choice([1, Name::MAX_LENGTH]).unwrap();
    Name::new(&vec![b'a'; length]).unwrap()
}

/// Text of `length` characters, which all have the same width in bytes.
fn text(rng: &mut Rng, length: usize) -> String {
    let character = rng.choice(["\0", "\x7f", "£", "\u{ffff}", "\u{10ffff}"]);
    character.unwrap().repeat(length)
}

fn transfer(rng: &mut Rng, now: Timestamp, loaded: bool) -> Transfer {
    let seconds = edge(rng, 32);
    let timeout_seconds = edge_in_units(rng, seconds, [1, 60, 3_600, 86_400]) as u32;
    let hold = TransferId(uuid(rng, now));
    let reason = Reason::new(rng.choice(["", "0", "ZZZZ"]).unwrap()).unwrap();
    let original = Original {
        id: hold,
        position: Position(edge(rng, 64)),
        time: time(rng, now),
        amount: edge(rng, 63),
        mac: edge(rng, 64),
    };
    let kinds = [
        TransferKind::Immediate,
        TransferKind::Funding,
        TransferKind::Note,
        TransferKind::Hold { timeout_seconds },
        TransferKind::FirmHold { timeout_seconds },
        TransferKind::Post { hold },
        TransferKind::Void { hold, reason },
        TransferKind::Return { original, reason },
    ];
    let kind = rng.choice(kinds).unwrap();
    let terms = Terms {
        up_to: NonZeroU64::new(edge(rng, 63)).filter(|_| rng.u8(..8) == 0),
        despite_freeze: rng.u8(..8) == 0,
    };
    let has_amount = terms.up_to.is_none() && kind != TransferKind::Note;
    let length = rng.choice([0, 1, 8, 11, 17, 35]).unwrap();
    Transfer {
        id: TransferId(uuid(rng, now)),
        kind,
        debit: AccountId(edge(rng, 64)),
        credit: AccountId(edge(rng, 64)),
        amount: if has_amount { edge(rng, 63) } else { 0 },
        linked: rng.u8(..4) == 0,
        reference: Reference::new(&text(rng, length)).unwrap_or(Reference::EMPTY),
        created_at: rng.bool().then(|| time(rng, now)),
        named_by_date: rng.u8(..4) == 0,
        id_checked: rng.u8(..8) == 0,
        terms,
        loaded,
    }
}

fn account(rng: &mut Rng) -> Account {
    Account {
        id: AccountId(edge(rng, 64)),
        bank: bank(rng),
        currency: currency(rng),
        overdraft_limit: edge(rng, 64),
    }
}

fn subject(rng: &mut Rng) -> Subject {
    let subjects = [
        Subject::Bank(bank(rng)),
        Subject::Certificate(CertificateSerial([edge(rng, 8) as u8; 20])),
        Subject::Holder(Holder::BankReader(bank(rng))),
        Subject::Holder(Holder::Operator(rng.bool().then(|| name(rng)))),
        Subject::Holder(Holder::Auditor(rng.bool().then(|| name(rng)))),
        Subject::Holder(Holder::Monitor(rng.bool().then(|| name(rng)))),
    ];
    rng.choice(subjects).unwrap()
}

/// One control of each kind that a request can have.
fn controls(rng: &mut Rng, now: Timestamp) -> Vec<Control> {
    let account = AccountId(edge(rng, 64));
    let bank = bank(rng);
    let currency = currency(rng);
    let number = edge(rng, 64);
    let other = edge(rng, 64);
    let hash = Hash([edge(rng, 8) as u8; Hash::SIZE]);
    let member = ReplicaId(edge(rng, 8) as u8);
    let host = "h".repeat(rng.choice([1, StoreName::MAX_LENGTH - 6]).unwrap());
    let limits = CursorLimits {
        unproven: edge(rng, 32) as u32,
        abandoned: [(number, Position(other)), (other, Position(number))],
        is_recovery: rng.bool(),
    };
    vec![
        Control::SetLimit(SetLimit {
            bank: rng.bool().then_some(bank),
            limit: rng.choice(Limit::ALL).unwrap(),
            value: rng.bool().then_some(number),
        }),
        Control::Restored(Restored {
            incarnation: number,
            parent: other,
            parent_hash: hash,
            cursors: rng.choice([limits, CursorLimits::NONE]).unwrap(),
        }),
        Control::GaveUp(GaveUp {
            token: hash,
            loss: hash,
            first: Position(number),
            last: Position(other),
        }),
        Control::Open {
            incarnation: number,
        },
        Control::BeginLoading {
            client: ClientId(uuid(rng, now)),
        },
        Control::EndLoading,
        Control::AcceptArchiveLoss {
            epochs: edge(rng, 32) as u32,
        },
        Control::DropStore {
            name: StoreName::of(&host.repeat(rng.usize(..3))),
            cancel: rng.bool(),
        },
        Control::MemberAddress {
            member,
            address: MemberAddress::new(&format!("{host}:65535")).unwrap(),
        },
        Control::MemberKey(MemberKey {
            member,
            replica: ReplicaId(edge(rng, 8) as u8),
            incarnation: number,
            key: [edge(rng, 8) as u8; 32],
        }),
        Control::SetAccess {
            subject: subject(rng),
            is_allowed: rng.bool(),
        },
        Control::RequireApproval {
            is_required: rng.bool(),
        },
        Control::WithdrawProposal(Position(number)),
        Control::FreezeAccount {
            account,
            debits: rng.bool(),
            credits: rng.bool(),
        },
        Control::SetFrozen {
            account,
            debits: rng.bool().then(|| rng.bool()),
            credits: rng.bool().then(|| rng.bool()),
        },
        Control::CloseAccount(account),
        Control::SetOverdraftLimit {
            account,
            limit: number,
        },
        Control::SetBankStatus {
            bank,
            status: BankStatus::from_number(rng.u8(1..=3)).unwrap(),
        },
        Control::SetReceiving {
            bank,
            firm_only: rng.bool().then(|| rng.bool()),
            signed_off: rng.bool().then(|| rng.bool()),
        },
        Control::SetNetDebitCap {
            bank,
            currency,
            cap: rng.bool().then_some(number),
        },
        Control::CloseCycle { cycle: number },
        Control::SettleCycle(Settlement {
            cycle: number,
            bank: rng.bool().then_some(bank),
            currency: rng.bool().then_some(currency),
        }),
        // A replica stops at a raise that it does not implement, so the primary logs none.
        Control::RaiseLevel(Level(rng.u8(..=Level::NEWEST.0))),
        Control::SetAccountRange {
            bank,
            range: AccountRange::from_ends(number, other),
        },
    ]
}

fn author(rng: &mut Rng) -> Author {
    let approves = Step::Approves {
        proposal: Position(edge(rng, 64)),
        proposer: name(rng),
    };
    Author {
        certificate: CertificateSerial([edge(rng, 8) as u8; 20]),
        name: rng.bool().then(|| name(rng)),
        step: rng
            .choice([Step::Alone, Step::Alone, Step::Proposes, approves])
            .unwrap(),
    }
}

/// Draws a request, and returns it with its operations if validation admits it.
fn request(rng: &mut Rng, now: Timestamp) -> Option<(Request, Vec<Operation>)> {
    let id = RequestId {
        caller: match rng.bool() {
            true => Caller::Operator,
            false => Caller::Bank(bank(rng)),
        },
        client: ClientId(uuid(rng, now)),
        number: edge(rng, 64),
    };
    let sort = rng.u8(..10);
    let count = rng.choice([1, 1, 2, 3, 60]).unwrap();
    let mut operations = Vec::new();
    for _ in 0..count {
        let operation = match sort {
            0 => Operation::Account(account(rng)),
            1 | 2 => {
                let controls = controls(rng, now);
                Operation::Control(rng.choice(controls)?)
            }
            _ => Operation::Transfer(transfer(rng, now, sort == 3)),
        };
        // The second copy ends the chain, so that a linked transfer is admitted too.
        let last = match operation {
            Operation::Transfer(it) => Operation::Transfer(Transfer {
                linked: false,
                ..it
            }),
            other => other,
        };
        if Request::new(id, &[last]).is_ok() {
            operations.push(operation);
            operations.extend((last != operation).then_some(last));
        }
    }
    let length = rng.choice([0, 0, 36, 140]).unwrap();
    let reference = text(rng, length);
    let attachment = vec![0xff; rng.choice([0, 0, 0, 1, 4096]).unwrap()];
    let annex = |operation: &Operation| match operation.as_transfer() {
        Some(it) if it.reference == Reference::EMPTY => Annex::new(&reference, &attachment),
        _ => Annex::NONE,
    };
    let mut request = Request::with_annexes(id, &operations, operations.iter().map(annex)).ok()?;
    if id.caller == Caller::Operator && rng.bool() {
        request = request.with_author(author(rng)).ok()?;
    }
    Some((request, operations))
}

#[test]
fn every_admitted_request_decodes_to_itself_with_every_field_at_its_edges() {
    let accounts = Ledger::new(1).account_index();
    let mut kinds = BTreeSet::new();
    for seed in 0..400 {
        let rng = &mut Rng::with_seed(seed);
        let now = Timestamp([NOW.0, NOW.0, edge(rng, 64)][rng.usize(..3)]);
        let mut admitted = Vec::new();
        for (request, operations) in (0..60).filter_map(|_| request(rng, now)) {
            for (item, &operation) in request.items().zip(&operations) {
                assert_eq!(Operation::decode(item), Some(operation), "seed {seed}");
            }
            let forwarded = borsh::from_slice(&borsh::to_vec(&request).unwrap()).ok();
            assert_eq!(forwarded.as_ref(), Some(&request), "seed {seed}");
            kinds.extend(operations.iter().map(|operation| match operation {
                Operation::Account(_) => "account".to_owned(),
                Operation::Transfer(it) => format!("transfer {:?}", discriminant(&it.kind)),
                Operation::Control(it) => format!("control {:?}", discriminant(it)),
            }));
            admitted.push(request);
        }
        for level in (Level::FIRST.0..=Level::NEWEST.0).map(Level) {
            let requests =
                Vec::from_iter(admitted.iter().filter(|it| it.level() <= level).cloned());
            if requests.is_empty() {
                continue;
            }
            let batch = seal_at(level, now, &requests);
            assert_holds(batch.blocks(), &requests);
            let Decoded {
                groups,
                unknown_entry,
                ..
            } = Decoded::new(batch, &accounts);
            assert_eq!(unknown_entry, None, "seed {seed}, level {level}");
            let decoded = groups.iter().map(|it| (it.request, it.operations.len()));
            let sealed = requests.iter().map(|it| (Some(it.id()), it.count()));
            assert!(decoded.eq(sealed), "seed {seed}, level {level}");
        }
    }
    let control_kinds = controls(&mut Rng::with_seed(0), NOW).len();
    assert_eq!(kinds.len(), 1 + 8 + control_kinds, "{kinds:?}");
}
