//! A simulated operator and banks that use the payment scheme's features during a random run: they
//! freeze and close accounts, suspend banks, set net debit caps, close and settle cycles, sweep accounts, return
//! payments, and read the results.
//!
//! They make one call at a time, concurrently with the other clients and on the same accounts. Most
//! controls lift a restriction, so that most of the other clients' payments still go through.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, BankId, BankStatus, Caller, ClientId, Control, Currency,
    Limit, MAX_AMOUNT, Operation, Original, Reason, Request, RequestId, SetLimit, Settlement,
    Terms, Transfer, TransferId, TransferKind,
};
use mendlog_replica::{Call, Reply};
use mendlog_state::{Answer, Found, Query, Returnable};

use super::workload::BANKS;
use crate::Rng;

/// In these simulated calls, banks open some accounts themselves. Those accounts are numbered from
/// here up, far above the numbers that the other simulated clients use, so that the two never
/// collide.
const FIRST_OWN_ACCOUNT: u64 = 3_000_000;
/// Most controls on accounts, such as freezes, are aimed at accounts 1 to `BUSY_ACCOUNTS`. The
/// other simulated clients use the lowest-numbered accounts most, so controls on those affect the
/// most payments.
const BUSY_ACCOUNTS: u64 = 6;

/// Draws the operator's and banks' calls that use the payment scheme's features. It sends writes
/// under a client ID of its own.
pub(super) struct SchemeTraffic {
    rng: Rng,
    client: ClientId,
    requests: u64,
    cycles: u64,
    /// The log position of the first entry of this client's latest write.
    last_written: Position,
    returnable: Vec<Returnable>,
    /// The latest request of sweeps, which may be sent again under a new number.
    swept: Option<(Caller, Vec<Operation>)>,
}

impl SchemeTraffic {
    pub(super) fn new(mut rng: Rng) -> Self {
        Self {
            client: ClientId(rng.uuid()),
            rng,
            requests: 0,
            cycles: 0,
            last_written: Position(0),
            returnable: Vec::new(),
            swept: None,
        }
    }

    /// Remembers what later calls need from a reply: the log position of a write, or the details
    /// that are required to return a payment.
    pub(super) fn observe(&mut self, reply: &Reply) {
        match reply {
            Reply::Written(receipt) => self.last_written = receipt.first,
            Reply::Read(Answer {
                found: Found::Returnable(found),
                ..
            }) => self.returnable.extend(*found),
            _ => {}
        }
    }

    /// Draws the next call.
    pub(super) fn next_call(&mut self) -> Call {
        match self.rng.below(15) {
            12.. => self.sweep(),
            0..=2 => {
                let mut controls = Vec::new();
                for _ in 0..self.rng.within(1..=4) {
                    controls.extend(self.controls().into_iter().map(Operation::Control));
                }
                self.write(Caller::Operator, &controls)
            }
            3 | 4 | 10 if self.rng.one_in(2) => self.settle(),
            3 if self.rng.one_in(3) => self.set_ranges(),
            3 => self.open_accounts(),
            4..=6 if !self.returnable.is_empty() => self.return_payment(),
            4..=8 => {
                let position = self.rng.within(0..=self.last_written.0 + 2);
                Call::Read(self.caller(), Query::Returnable(Position(position)))
            }
            9 => Call::Read(self.caller(), Query::Positions(self.asked_bank())),
            _ => {
                let number = (!self.rng.one_in(4)).then(|| self.rng.within(1..=self.cycles + 1));
                let bank = self.asked_bank();
                Call::Read(self.caller(), Query::Cycle { number, bank })
            }
        }
    }

    fn controls(&mut self) -> Vec<Control> {
        let account = self.account();
        let bank = self.bank();
        let set_status = |status| Control::SetBankStatus { bank, status };
        vec![match self.rng.below(12) {
            0 | 1 => Control::FreezeAccount {
                account,
                debits: self.rng.one_in(4),
                credits: self.rng.one_in(4),
            },
            2 => Control::CloseAccount(account),
            3 => Control::SetOverdraftLimit {
                account,
                limit: self.rng.of(&[0, 500, 100_000, MAX_AMOUNT]),
            },
            4 if self.rng.one_in(2) => set_status(BankStatus::Suspended),
            4 => {
                return vec![
                    set_status(BankStatus::Releasing),
                    set_status(BankStatus::Active),
                ];
            }
            5 | 6 => set_status(BankStatus::Active),
            7 => Control::SetNetDebitCap {
                bank,
                currency: self.currency(),
                cap: self
                    .rng
                    .of(&[None, Some(0), Some(300), Some(5000), Some(u64::MAX)]),
            },
            8 => Control::SetLimit(SetLimit {
                bank: Some(bank),
                limit: self.rng.of(&[Limit::OwnAccounts, Limit::ReturnedPayments]),
                value: self.rng.of(&[None, Some(0), Some(1), Some(2)]),
            }),
            _ => {
                self.cycles += 1;
                Control::CloseCycle {
                    cycle: if self.rng.one_in(4) { self.cycles } else { 0 },
                }
            }
        }]
    }

    /// Draws changes to the limit on unsettled cycles, closes and settlements. They have a request of
    /// their own, because it is refused whole below level 6.
    fn settle(&mut self) -> Call {
        let mut controls = Vec::new();
        if self.cycles < 2 || self.rng.one_in(3) {
            controls.push(Control::SetLimit(SetLimit {
                bank: None,
                limit: Limit::UnsettledCycles,
                value: self.rng.of(&[None, Some(1), Some(2), Some(100), Some(100)]),
            }));
        }
        if self.rng.one_in(2) {
            self.cycles += 1;
            controls.push(Control::CloseCycle { cycle: 0 });
        }
        for _ in 0..self.rng.within(1..=3) {
            controls.push(Control::SettleCycle(Settlement {
                cycle: self.rng.within(1..=self.cycles + 1),
                bank: self.rng.one_in(2).then(|| self.bank()),
                currency: self.rng.one_in(3).then(|| self.currency()),
            }));
        }
        let operations = Vec::from_iter(controls.into_iter().map(Operation::Control));
        self.write(Caller::Operator, &operations)
    }

    /// Draws ranges among the numbers that [`Self::open_accounts`] uses, which often overlap. They
    /// have a request of their own, because it is refused whole below level 3.
    fn set_ranges(&mut self) -> Call {
        let controls = [(); 3].map(|()| {
            let first = FIRST_OWN_ACCOUNT + self.rng.scale(0..=20);
            let range = AccountRange::from_ends(first, first + self.rng.within(0..=6));
            Operation::Control(Control::SetAccountRange {
                bank: self.bank(),
                range: range.filter(|_| !self.rng.one_in(8)),
            })
        });
        self.write(Caller::Operator, &controls)
    }

    fn open_accounts(&mut self) -> Call {
        let bank = self.bank();
        let accounts = [(); 2].map(|()| {
            Operation::Account(Account {
                id: AccountId(FIRST_OWN_ACCOUNT + self.rng.scale(0..=20)),
                bank: if self.rng.one_in(8) {
                    self.bank()
                } else {
                    bank
                },
                currency: self.currency(),
                overdraft_limit: self.rng.one_in(8).into(),
            })
        });
        self.write(Caller::Bank(bank), &accounts)
    }

    /// Draws transfers that move up to an amount or pass a freeze, or repeats the last ones. The first
    /// often pays the account that the others empty.
    fn sweep(&mut self) -> Call {
        if let Some((caller, again)) = self.swept.take().filter(|_| self.rng.one_in(2)) {
            return self.write(caller, &again);
        }
        let emptied = self.rng.within(1..=BUSY_ACCOUNTS);
        let other = 1 + (emptied + self.rng.within(0..=BUSY_ACCOUNTS - 2)) % BUSY_ACCOUNTS;
        let count = self.rng.within(1..=4);
        let mut transfers = Vec::new();
        for nth in 1..=count {
            let amount = self.rng.of(&[1, 40, 700, 100_000]);
            let mut transfer = match nth < count && self.rng.one_in(2) {
                true => crate::transfer(other, emptied, amount),
                false => self.with_terms(crate::transfer(emptied, other, amount)),
            };
            transfer.id = TransferId(self.rng.uuid());
            transfer.linked = nth < count && self.rng.one_in(3);
            if self.rng.one_in(8) {
                transfer.kind = TransferKind::Funding;
            }
            transfers.push(Operation::Transfer(transfer));
        }
        let caller = match self.rng.one_in(3) {
            true => Caller::Bank(BankId(1 + (emptied % BANKS) as u32)),
            false => Caller::Operator,
        };
        self.swept = Some((caller, transfers.clone()));
        self.write(caller, &transfers)
    }

    fn with_terms(&mut self, exact: Transfer) -> Transfer {
        let most = self.rng.of(&[0, exact.amount, exact.amount, MAX_AMOUNT]);
        let terms = Terms {
            up_to: std::num::NonZeroU64::new(most),
            despite_freeze: most == 0 || self.rng.one_in(3),
        };
        Transfer { terms, ..exact }.as_sent()
    }

    /// Draws a request with one to three returns of the same payment. Each return may be linked to
    /// the next, and may deliberately misquote the payment's details.
    fn return_payment(&mut self) -> Call {
        let payment = self.returnable[self.rng.below(self.returnable.len())];
        let count = self.rng.within(1..=3);
        let has_terms = self.rng.one_in(3);
        let returns = (1..=count).map(|nth| {
            let mut transfer = self.return_of(payment);
            if has_terms {
                transfer = self.with_terms(transfer);
            }
            transfer.linked = nth < count && self.rng.one_in(2);
            Operation::Transfer(transfer)
        });
        let returns: Vec<_> = returns.collect();
        let caller = if self.rng.one_in(3) {
            Caller::Operator
        } else {
            Caller::Bank(BankId(1 + (payment.debit.0 % BANKS) as u32))
        };
        self.write(caller, &returns)
    }

    fn return_of(&mut self, payment: Returnable) -> Transfer {
        let real = payment.original;
        let original = match self.rng.below(16) {
            0 => Original {
                amount: MAX_AMOUNT,
                ..real
            },
            1 => Original {
                position: real.position + 1,
                ..real
            },
            2 => Original {
                time: Timestamp(1),
                ..real
            },
            _ => real,
        };
        let reason = Reason::new(self.rng.of(&["", "AC04", "X"])).expect("it is well-formed");
        let amount = self.rng.of(&[1, real.amount.div_ceil(2), real.amount]);
        let is_reversed = self.rng.one_in(16);
        let [debit, credit] = match is_reversed {
            true => [payment.credit, payment.debit],
            false => [payment.debit, payment.credit],
        };
        Transfer {
            id: TransferId(self.rng.uuid()),
            kind: TransferKind::Return { original, reason },
            ..crate::transfer(debit.0, credit.0, amount)
        }
    }

    fn write(&mut self, caller: Caller, operations: &[Operation]) -> Call {
        self.requests += 1;
        let id = RequestId {
            caller,
            client: self.client,
            number: self.requests,
        };
        Call::Write(Request::new(id, operations).expect("it is well-formed"))
    }

    fn account(&mut self) -> AccountId {
        let first = if self.rng.one_in(5) {
            FIRST_OWN_ACCOUNT
        } else {
            1
        };
        AccountId(first + self.rng.within(0..=BUSY_ACCOUNTS - 1))
    }

    fn currency(&mut self) -> Currency {
        Currency(if self.rng.one_in(6) { *b"EUR" } else { *b"GBP" })
    }

    fn bank(&mut self) -> BankId {
        BankId(self.rng.within(1..=BANKS) as u32)
    }

    fn asked_bank(&mut self) -> Option<BankId> {
        self.rng.one_in(3).then(|| self.bank())
    }

    fn caller(&mut self) -> Caller {
        self.asked_bank().map_or(Caller::Operator, Caller::Bank)
    }
}
