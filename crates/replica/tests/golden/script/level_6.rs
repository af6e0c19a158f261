//! The part of the script that uses what level 6 adds. It has two banks of its own, so that the other
//! accounts have the same balances at every level.

use std::num::NonZeroU64;

use mendlog_base::Timestamp;
use mendlog_ledger::{
    AccountId, BankId, Caller, ClientId, Control, Limit, Operation, Outcome, Reason, Request,
    RequestId, SetLimit, Settlement, Step, Terms, Transfer, TransferId, TransferKind,
};
use mendlog_state::{Found, Query};

use super::finality::{approval, by_two};
use super::{GBP, Script, request, transfer};
use crate::host::FOUNDED_AT;

pub const PAYER: BankId = BankId(8);
pub const PAYEE: BankId = BankId(9);
/// The cycle whose debt the payer has not settled.
pub const UNSETTLED_CYCLE: u64 = 3;

const DAY: u32 = 86_400;
pub(super) const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// A transfer of 10 from the payer's account to the payee's.
pub fn payment(id: u128, kind: TransferKind) -> Transfer {
    Transfer {
        debit: AccountId(8),
        credit: AccountId(9),
        ..transfer(id, kind)
    }
}

/// A version 7 ID.
pub(super) fn dated_id(date: Timestamp, nth: u128) -> u128 {
    u128::from(date.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62 | nth
}

/// The older system's time, this many days before the founding.
pub fn days_ago(days: u32) -> Timestamp {
    Timestamp(FOUNDED_AT.0 - u64::from(days * DAY) * NANOS_PER_SECOND)
}

/// The older system's transfers, in order. The second is a long hold that stays open.
pub fn history() -> [Transfer; 8] {
    let hold = |timeout_seconds| TransferKind::Hold { timeout_seconds };
    let post = TransferKind::Post {
        hold: TransferId(42),
    };
    let void = TransferKind::Void {
        hold: TransferId(43),
        reason: Reason::NONE,
    };
    let mut days = (1..=9).rev();
    [
        payment(40, TransferKind::Immediate),
        payment(41, hold(400 * DAY)),
        payment(42, hold(3 * DAY)),
        payment(43, hold(3 * DAY)),
        payment(44, post),
        payment(45, void),
        payment(46, TransferKind::Funding),
        payment(dated_id(days_ago(2), 47), TransferKind::Immediate),
    ]
    .map(|it| Transfer {
        created_at: days.next().map(days_ago),
        loaded: true,
        ..it
    })
}

/// A loaded transfer, as its bank sends it again.
pub fn repeat_of(loaded: Transfer) -> Transfer {
    Transfer {
        created_at: None,
        loaded: false,
        ..loaded
    }
}

/// A sweep back to the payer's account, which takes all that the payee's has.
pub fn sweep() -> Transfer {
    Transfer {
        debit: AccountId(9),
        credit: AccountId(8),
        amount: 0,
        terms: Terms {
            up_to: NonZeroU64::new(1_000_000),
            despite_freeze: false,
        },
        ..transfer(60, TransferKind::Immediate)
    }
}

pub(super) fn limit(bank: Option<BankId>, limit: Limit, value: u64) -> Control {
    Control::SetLimit(SetLimit {
        bank,
        limit,
        value: Some(value),
    })
}

impl Script {
    /// Loads the history in two runs, of which the first stops at a bad line.
    pub(super) fn load(&mut self) {
        let mut lines = history();
        lines[3].credit = AccountId(404);
        let mut outcomes = [Outcome::Accepted; 5];
        outcomes[3..].copy_from_slice(&[Outcome::AccountNotFound, Outcome::ChainFailed]);
        self.control(&[Control::BeginLoading {
            client: ClientId(81),
        }]);
        self.open_accounts([PAYER.0, PAYEE.0]);
        self.load_as(ClientId(81), &lines[..5], &outcomes);
        self.control(&[Control::BeginLoading {
            client: ClientId(82),
        }]);
        self.load_as(ClientId(82), &history()[3..], &[Outcome::Accepted; 5]);
        self.control(&[Control::EndLoading]);
    }

    pub(super) fn load_as(&mut self, client: ClientId, lines: &[Transfer], expected: &[Outcome]) {
        let id = RequestId {
            caller: Caller::Operator,
            client,
            number: 1,
        };
        let lines = Vec::from_iter(lines.iter().copied().map(Operation::Transfer));
        let answer = self.host.write(Request::new(id, &lines).unwrap());
        assert_eq!(*answer.outcomes, *expected);
    }

    #[track_caller]
    pub(super) fn send(&mut self, bank: BankId, transfers: &[Transfer], expected: &[Outcome]) {
        self.requests += 1;
        let request = request(bank, self.requests.into(), transfers, []);
        assert_eq!(*self.host.write(request).outcomes, *expected);
    }

    /// Sends IDs of each kind, transfers of each kind that has a compact form, and repeats that spend a name.
    pub(super) fn use_ids(&mut self) {
        self.control(&[
            limit(None, Limit::TotalUndatedIds, 1_000_000),
            limit(Some(PAYER), Limit::ReservedUndatedIds, 1000),
            limit(Some(PAYEE), Limit::UnverifiableIds, 1),
        ]);
        let now = self.host.now.wall;
        let id = |nth| dated_id(now, nth);
        let hold = |timeout_seconds| TransferKind::Hold { timeout_seconds };
        let post = TransferKind::Post {
            hold: TransferId(id(3)),
        };
        let void = TransferKind::Void {
            hold: TransferId(id(4)),
            reason: Reason::new("CUST").unwrap(),
        };
        let named = Transfer {
            created_at: Some(now),
            named_by_date: true,
            ..payment(50, TransferKind::Immediate)
        };
        let transfers = [
            Transfer {
                linked: true,
                ..payment(id(1), TransferKind::Immediate)
            },
            Transfer {
                created_at: Some(now),
                ..payment(id(2), TransferKind::Immediate)
            },
            payment(id(3), hold(3600)),
            payment(id(4), hold(61)),
            payment(id(5), post),
            payment(id(6), void),
            named,
            Transfer {
                id_checked: true,
                ..payment(51, TransferKind::Immediate)
            },
        ];
        self.send(PAYER, &transfers, &[Outcome::Accepted; 8]);

        let repeats = [
            repeat_of(history()[1]),
            Transfer {
                created_at: Some(Timestamp(now.0 + NANOS_PER_SECOND)),
                ..named
            },
            payment(50, TransferKind::Immediate),
        ];
        self.send(PAYER, &repeats, &[Outcome::DuplicateId; 3]);
    }

    /// Sweeps an account, and recovers from a frozen one by returning a loaded payment.
    pub(super) fn sweep_and_recover(&mut self) {
        let empty = Transfer {
            id: TransferId(61),
            ..sweep()
        };
        let outcomes = [Outcome::Accepted, Outcome::InsufficientFunds];
        self.send(PAYEE, &[sweep(), empty], &outcomes);

        let more = Transfer {
            amount: 7,
            ..payment(62, TransferKind::Immediate)
        };
        self.send(PAYER, &[more], &[Outcome::Accepted]);
        let freeze = |debits| Control::FreezeAccount {
            account: AccountId(9),
            debits,
            credits: false,
        };
        self.control(&[freeze(true)]);
        let loading = self.host.replica.status().loading;
        // The first stretch is level 7's.
        let first = loading.stretches()[1].first;
        let Found::Returnable(Some(returnable)) = self.host.read(Query::Returnable(first)) else {
            panic!("the first loaded payment cannot be returned");
        };
        let kind = TransferKind::Return {
            original: returnable.original,
            reason: Reason::new("FRAD").unwrap(),
        };
        let recovery = Transfer {
            id: TransferId(63),
            kind,
            terms: Terms {
                despite_freeze: true,
                ..sweep().terms
            },
            ..sweep()
        };
        let answer = self.operate(&[Operation::Transfer(recovery)]);
        assert_eq!(answer.moved.get(0), 7);
        self.control(&[freeze(false)]);
    }

    /// Closes two cycles with debts, and settles only the first.
    pub(super) fn settle(&mut self) {
        self.control(&[
            limit(None, Limit::UnsettledCycles, 2),
            Control::CloseCycle { cycle: 2 },
        ]);
        let owed = payment(70, TransferKind::Immediate);
        self.send(PAYER, &[owed], &[Outcome::Accepted]);
        self.control(&[Control::CloseCycle {
            cycle: UNSETTLED_CYCLE,
        }]);
        self.requests += 1;
        let close = [Operation::Control(Control::CloseCycle { cycle: 0 })];
        let refused = self.host.write(super::from_operator(self.requests, &close));
        assert_eq!(*refused.outcomes, [Outcome::TooManyUnsettledCycles]);
        let settle = |bank, currency| {
            Control::SettleCycle(Settlement {
                cycle: 2,
                bank,
                currency,
            })
        };
        self.control(&[settle(Some(BankId(6)), Some(GBP)), settle(None, None)]);
    }

    /// Has two operators mark a bank, or the operator, as reconciled with the restore.
    pub(super) fn mark_by_two(&mut self, bank: Option<BankId>) {
        let founding = self.host.replica.status().founding.unwrap();
        let control = limit(bank, Limit::Reconciled, founding.incarnation);
        self.requests += 2;
        let proposed = self
            .host
            .write(by_two(self.requests - 1, control, Step::Proposes));
        let approved = self
            .host
            .write(by_two(self.requests, control, approval(proposed.first)));
        assert_eq!(*approved.outcomes, [Outcome::Accepted]);
    }
}
