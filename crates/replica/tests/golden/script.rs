//! The sequence of requests that made the golden ledgers. It logs every kind of entry, and makes
//! every section of a snapshot non-empty.

pub mod finality;
pub mod level_6;
pub mod level_7;

use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::MemoryBucket;
use mendlog_base::{Level, ReplicaId, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, Annex, BankId, BankStatus, Caller, CertificateSerial,
    ClientId, Control, Currency, IdWindow, Limit, Operation, Outcome, Reason, Reference, Request,
    RequestId, SetLimit, Step, Transfer, TransferId, TransferKind,
};
use mendlog_state::{Found, Query, WriteAnswer};
use mendlog_store::MemoryDisk;

use crate::host::{self, FOUNDED_AT, Host};

const GBP: Currency = Currency(*b"GBP");
/// The ID of a hold that the script leaves open.
pub const OPEN_HOLD: u128 = 10;

/// A transfer of 10 from account 1 to account 2.
pub fn transfer(id: u128, kind: TransferKind) -> Transfer {
    Transfer {
        id: TransferId(id),
        kind,
        debit: AccountId(1),
        credit: AccountId(2),
        amount: 10,
        linked: false,
        reference: Reference::new("golden").unwrap(),
        created_at: None,
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    }
}

/// Builds request number 1 from this client of bank 1.
pub fn from_bank(client: u128, transfers: &[Transfer]) -> Request {
    request(BankId(1), client, transfers, [])
}

/// Builds request number 1 from this client of this bank.
pub fn request<const N: usize>(
    bank: BankId,
    client: u128,
    transfers: &[Transfer],
    annexes: [Annex; N],
) -> Request {
    let id = RequestId {
        caller: Caller::Bank(bank),
        client: ClientId(client),
        number: 1,
    };
    let operations: Vec<_> = transfers.iter().copied().map(Operation::Transfer).collect();
    Request::with_annexes(id, &operations, annexes).unwrap()
}

/// Builds the operator's request of this number.
pub fn from_operator(number: u64, operations: &[Operation]) -> Request {
    let id = RequestId {
        caller: Caller::Operator,
        client: ClientId(99),
        number,
    };
    Request::new(id, operations).unwrap()
}

/// The script's first payment, which has left the ID window by the end of the script.
pub fn first_payment() -> Request {
    from_bank(1, &[transfer(1, TransferKind::Immediate)])
}

struct Script {
    host: Host,
    requests: u64,
}

/// Founds a ledger as `release`, and returns its disk and its archive at the end of the script.
pub fn run() -> (Arc<MemoryDisk>, Arc<MemoryBucket>) {
    let disk = Arc::new(MemoryDisk::default());
    let bucket = Arc::new(MemoryBucket::default());
    let id_window = IdWindow {
        seconds: 5,
        entries: 8,
    };
    mendlog_offline::format(&*disk, &host::cluster(), ReplicaId(0), Some(id_window), 1).unwrap();
    let offered = Level::NEWEST;
    let host = Host::start(&disk, &bucket, offered, FOUNDED_AT);
    let mut script = Script { host, requests: 0 };
    script.load_legs();
    script.load();
    script.open_accounts([1, 2, 3, 4, 5]);
    script.pay();
    script.send_controls(offered);
    script.fill_receipt_tree();
    script.meet_safeguards();
    script.hold_firmly();
    script.use_ids();
    script.sweep_and_recover();
    script.settle();
    script.return_leg();
    script.date_ahead(1);
    script.use_roles();
    script.fill(100..104);

    let (plan, disk) = host::restore(&bucket);
    script.host = Host::start(&disk, &bucket, offered, script.host.now.wall);
    script.control(&[Control::Open {
        incarnation: plan.founding.incarnation,
    }]);
    script.mark_by_two(Some(level_6::PAYEE));
    script.mark_after_restore();
    script.date_ahead(2);
    // The restore has closed the earlier proposal.
    script.take_step(Step::Proposes, Outcome::Proposed);
    script.fill(200..214);
    (disk, bucket)
}

impl Script {
    /// Sends the operator's next request, all of whose items must be accepted.
    fn operate(&mut self, operations: &[Operation]) -> WriteAnswer {
        // Skip a number each time, so that the client's used numbers form several ranges.
        self.requests += 2;
        let request = from_operator(self.requests, operations);
        let receipt = self
            .host
            .write(request.with_certificate(Some(CertificateSerial([9; 20]))));
        assert!(
            receipt.outcomes.iter().all(|&it| it == Outcome::Accepted),
            "{operations:?}: {receipt:?}"
        );
        receipt
    }

    fn control(&mut self, controls: &[Control]) {
        let operations: Vec<_> = controls.iter().copied().map(Operation::Control).collect();
        self.operate(&operations);
    }

    fn open_accounts<const N: usize>(&mut self, banks: [u32; N]) {
        let account = |id: u32| {
            Operation::Account(Account {
                id: AccountId(id.into()),
                bank: BankId(id),
                currency: GBP,
                overdraft_limit: 1000,
            })
        };
        self.operate(&banks.map(account));
    }

    fn pay(&mut self) {
        let paid = self.host.write(first_payment());
        let immediate = |id| transfer(id, TransferKind::Immediate);
        let hold = |id, timeout_seconds| transfer(id, TransferKind::Hold { timeout_seconds });
        let now = self.host.now.wall;
        let whole_seconds = Timestamp(now.0 - now.0 % 1_000_000_000);
        let reason = Reason::new("AC04").unwrap();
        self.host.write(from_bank(
            2,
            &[
                Transfer {
                    linked: true,
                    created_at: Some(now),
                    ..immediate(2)
                },
                Transfer {
                    created_at: Some(whole_seconds),
                    ..immediate(3)
                },
                Transfer {
                    amount: 1_000_000,
                    ..immediate(4)
                },
                immediate(1),
                hold(5, 60),
                hold(6, 60),
                hold(7, 1),
                hold(OPEN_HOLD, 30 * 86_400),
            ],
        ));
        self.host.write(from_bank(
            3,
            &[
                transfer(
                    8,
                    TransferKind::Post {
                        hold: TransferId(5),
                    },
                ),
                transfer(
                    9,
                    TransferKind::Void {
                        hold: TransferId(6),
                        reason,
                    },
                ),
            ],
        ));
        let Found::Returnable(Some(returnable)) = self.host.read(Query::Returnable(paid.first))
        else {
            panic!("the first payment cannot be returned");
        };
        let original = returnable.original;
        self.operate(&[Operation::Transfer(Transfer {
            debit: AccountId(2),
            credit: AccountId(1),
            amount: 4,
            ..transfer(11, TransferKind::Return { original, reason })
        })]);
        self.host.run_for(Duration::from_secs(3));
    }

    fn send_controls(&mut self, offered: Level) {
        self.control(&[
            Control::SetLimit(SetLimit {
                bank: Some(BankId(2)),
                limit: Limit::OpenHolds,
                value: Some(50),
            }),
            Control::FreezeAccount {
                account: AccountId(3),
                debits: true,
                credits: false,
            },
            Control::CloseAccount(AccountId(4)),
            Control::SetOverdraftLimit {
                account: AccountId(1),
                limit: 2000,
            },
            Control::SetBankStatus {
                bank: BankId(5),
                status: BankStatus::Suspended,
            },
            Control::SetNetDebitCap {
                bank: BankId(1),
                currency: GBP,
                cap: Some(5000),
            },
            Control::CloseCycle { cycle: 0 },
            Control::AcceptArchiveLoss { epochs: 0 },
        ]);
        self.control(&[Control::RaiseLevel(offered)]);
    }

    /// Has bank 1 open accounts inside and outside its range, and place a hold that only what it has
    /// received would cover. The balances end as they were.
    fn meet_safeguards(&mut self) {
        self.control(&[Control::SetAccountRange {
            bank: BankId(1),
            range: AccountRange::from_ends(100, 199),
        }]);
        let account = |id| {
            Operation::Account(Account {
                id: AccountId(id),
                bank: BankId(1),
                currency: GBP,
                overdraft_limit: 0,
            })
        };
        let id = RequestId {
            caller: Caller::Bank(BankId(1)),
            client: ClientId(5),
            number: 1,
        };
        let opened = self
            .host
            .write(Request::new(id, &[199, 200].map(account)).unwrap());
        assert_eq!(*opened.outcomes, [Outcome::Accepted, Outcome::NotPermitted]);

        let set_cap = |cap| Control::SetNetDebitCap {
            bank: BankId(1),
            currency: GBP,
            cap: Some(cap),
        };
        self.control(&[set_cap(19)]);
        self.operate(&[Operation::Transfer(Transfer {
            debit: AccountId(2),
            credit: AccountId(1),
            ..transfer(12, TransferKind::Immediate)
        })]);
        let hold = transfer(
            13,
            TransferKind::Hold {
                timeout_seconds: 60,
            },
        );
        let paid = self
            .host
            .write(from_bank(6, &[hold, transfer(14, TransferKind::Immediate)]));
        assert_eq!(
            *paid.outcomes,
            [Outcome::NetDebitCapExceeded, Outcome::Accepted]
        );
        self.control(&[set_cap(5000)]);
    }

    /// Logs enough entries for a segment to store nodes of the receipt tree at two heights. All the
    /// entries are refused, so that the golden ledgers of all levels have the same balances.
    fn fill_receipt_tree(&mut self) {
        let too_large = |id| Transfer {
            amount: 1_000_000,
            ..transfer(id, TransferKind::Immediate)
        };
        let transfers: Vec<_> = (1000..1130).map(too_large).collect();
        self.host.write(from_bank(4, &transfers));
    }

    /// Makes one payment for each ID, slowly enough for history to be archived and to leave the ID
    /// window.
    fn fill(&mut self, ids: std::ops::Range<u128>) {
        for id in ids {
            self.host
                .write(from_bank(id, &[transfer(id, TransferKind::Immediate)]));
            self.host.run_for(Duration::from_secs(2));
        }
        self.host.run_for(Duration::from_secs(60));
    }
}
