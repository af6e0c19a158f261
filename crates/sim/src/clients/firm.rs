//! Two simulated banks that pay each other with firm holds. They answer late, in part, without a
//! reason and out of turn. They also sign off, list the holds in their favour, and return payments
//! by their first IDs, while the operator changes the period for returns.
//!
//! No other client uses their accounts, so a bank that has signed off refuses no other traffic.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, BankId, Caller, ClientId, Control, Limit, Operation, Outcome, Reason, Request,
    RequestId, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_replica::{Call, Reply};
use mendlog_state::{Answer, Found, Query, Returnable};

use super::workload::BANKS;
use crate::Rng;

/// The first of four accounts, which belong to the two banks in turn.
const FIRST_ACCOUNT: u64 = 6_000_000;
/// How many of the latest holds may be answered.
const RECENT_HOLDS: usize = 3;

/// Draws each call after the previous one has been answered.
pub(super) struct FirmTraffic {
    rng: Rng,
    client: ClientId,
    requests: u64,
    /// The transfers of the latest write.
    sent: Vec<Transfer>,
    holds: Vec<Transfer>,
    /// The positions of the accepted transfers.
    accepted: Vec<Position>,
    payments: Vec<Returnable>,
}

impl FirmTraffic {
    pub(super) fn new(mut rng: Rng) -> Self {
        Self {
            client: ClientId(rng.uuid()),
            rng,
            requests: 0,
            sent: Vec::new(),
            holds: Vec::new(),
            accepted: Vec::new(),
            payments: Vec::new(),
        }
    }

    /// Remembers the holds and payments that later calls can name.
    pub(super) fn observe(&mut self, reply: &Reply) {
        match reply {
            Reply::Written(receipt) => {
                for (nth, &transfer) in self.sent.iter().enumerate() {
                    if receipt.outcomes[nth] == Outcome::Accepted {
                        self.accepted.push(receipt.first + nth as u64);
                        self.holds
                            .extend(transfer.kind.timeout_seconds().map(|_| transfer));
                    }
                }
            }
            Reply::Read(Answer {
                found: Found::Returns(payment, _),
                ..
            }) => self.payments.extend(*payment),
            _ => {}
        }
    }

    /// Returns the next call. `now` is the true time.
    pub(super) fn next_call(&mut self, now: Timestamp) -> Call {
        if self.requests == 0 {
            let open = |id| {
                Operation::Account(Account {
                    bank: bank_of(id),
                    overdraft_limit: 1_000_000,
                    ..crate::account(id)
                })
            };
            return self.write(
                Caller::Operator,
                (FIRST_ACCOUNT..FIRST_ACCOUNT + 4).map(open).collect(),
            );
        }
        let bank = bank_of(self.rng.within(0..=1));
        match self.rng.below(20) {
            0 => {
                let control = Control::SetReceiving {
                    bank,
                    firm_only: self.rng.of(&[None, Some(false), Some(true)]),
                    signed_off: Some(self.rng.one_in(3)),
                };
                let caller = self.usually(bank);
                self.write(caller, vec![Operation::Control(control)])
            }
            1 if self.rng.one_in(3) => {
                let change = SetLimit {
                    bank: None,
                    limit: Limit::ReturnDays,
                    value: self.rng.of(&[None, Some(0), Some(1), Some(u64::MAX)]),
                };
                self.write(
                    Caller::Operator,
                    vec![Operation::Control(Control::SetLimit(change))],
                )
            }
            2..=6 => Call::Read(self.usually(bank), self.query(bank, now)),
            _ => {
                let (bank, first) = self.transfer(now);
                let mut transfers = vec![first];
                if self.rng.one_in(6) {
                    transfers[0].linked = true;
                    transfers.push(self.transfer(now).1);
                }
                let caller = match self.usually(bank) {
                    Caller::Bank(own) if own == bank && first.kind == TransferKind::Funding => {
                        Caller::Operator
                    }
                    other => other,
                };
                self.write(
                    caller,
                    transfers.into_iter().map(Operation::Transfer).collect(),
                )
            }
        }
    }

    fn query(&mut self, bank: BankId, now: Timestamp) -> Query {
        let position = self
            .rng
            .pick(self.accepted.iter().copied())
            .unwrap_or(Position(1));
        let limit = self.rng.scale(1..=8) as usize;
        match self.rng.below(8) {
            0 => Query::Positions(Some(bank)),
            1 => Query::Holds(vec![position]),
            2 | 3 => Query::IncomingHolds {
                bank,
                after: (self.rng.of(&[Timestamp(0), now]), Position(0)),
                limit,
            },
            _ => Query::Returns {
                payment: position,
                after: self.rng.of(&[0, 0, 0, 10]),
                limit,
            },
        }
    }

    /// A random transfer, and the bank that ought to send it.
    fn transfer(&mut self, now: Timestamp) -> (BankId, Transfer) {
        let hold = self
            .rng
            .pick(self.holds.iter().rev().take(RECENT_HOLDS).copied());
        let payment = self.rng.pick(self.payments.iter().copied());
        let transfer = match (self.rng.below(10), hold, payment) {
            (0..=3, Some(hold), _) => self.answer(hold),
            (4 | 5, _, Some(payment)) => Transfer {
                kind: TransferKind::Return {
                    original: payment.original,
                    reason: Reason::NONE,
                },
                ..crate::transfer(payment.debit.0, payment.credit.0, 10)
            },
            _ => self.payment(now),
        };
        let sender = match transfer.kind.closes() {
            Some(_) => transfer.credit,
            None => transfer.debit,
        };
        let id = TransferId(self.rng.uuid());
        (bank_of(sender.0), Transfer { id, ..transfer })
    }

    fn payment(&mut self, now: Timestamp) -> Transfer {
        let debit = self.rng.within(0..=3);
        let credit = (debit + self.rng.within(1..=3)) % 4;
        let timeout_seconds = self.rng.within(1..=3) as u32;
        let age = self.rng.of(&[0, 0, 500_000_000, 1_500_000_000]);
        Transfer {
            kind: match self.rng.below(6) {
                0 if age > 0 => TransferKind::Funding,
                0 => TransferKind::Immediate,
                1 => TransferKind::Hold { timeout_seconds },
                _ => TransferKind::FirmHold { timeout_seconds },
            },
            created_at: Some(Timestamp(now.0 - age)),
            named_by_date: self.rng.one_in(4),
            ..crate::transfer(FIRST_ACCOUNT + debit, FIRST_ACCOUNT + credit, 30)
        }
    }

    fn answer(&mut self, hold: Transfer) -> Transfer {
        let reason = Reason::new(self.rng.of(&["", "AC04"])).expect("it is well-formed");
        let amount = hold.amount - u64::from(self.rng.one_in(6));
        Transfer {
            kind: match self.rng.one_in(4) {
                true => TransferKind::Void {
                    hold: hold.id,
                    reason,
                },
                false => TransferKind::Post { hold: hold.id },
            },
            ..crate::transfer(hold.debit.0, hold.credit.0, amount)
        }
    }

    /// `bank`, or sometimes the operator or either bank.
    fn usually(&mut self, bank: BankId) -> Caller {
        match self.rng.below(8) {
            0 => Caller::Operator,
            1 | 2 => Caller::Bank(bank_of(self.rng.within(0..=1))),
            _ => Caller::Bank(bank),
        }
    }

    fn write(&mut self, caller: Caller, operations: Vec<Operation>) -> Call {
        self.requests += 1;
        self.sent = operations
            .iter()
            .filter_map(|it| it.as_transfer().copied())
            .collect();
        let id = RequestId {
            caller,
            client: self.client,
            number: self.requests,
        };
        Call::Write(Request::new(id, &operations).expect("it is well-formed"))
    }
}

fn bank_of(account: u64) -> BankId {
    BankId(BANKS as u32 + 3 + (account % 2) as u32)
}
