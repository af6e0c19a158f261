//! Samples of every kind of operation, and of a batch.

use mendlog_base::{Hash, Level, Position, ReplicaId, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, BankId, BankStatus, Caller, CertificateSerial, ClientId,
    Control, Currency, Horizon, IdWindow, KeySeed, Limit, Operation, Original, Reason, RecordStore,
    Reference, Request, RequestId, Restored, SetLimit, StoreName, StoreRecord, StoreState, Subject,
    Transfer, TransferId, TransferKind,
};
use mendlog_state::{Sealing, seal_with};
use mendlog_store::Batch;

use super::{FOUNDING, VIEW, head, machines};

pub(super) fn transfer(kind: TransferKind) -> Transfer {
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

pub(super) fn operations() -> Vec<(&'static str, Operation)> {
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
pub(super) fn requests() -> [Request; 2] {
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
pub(super) fn batch() -> Batch {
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
