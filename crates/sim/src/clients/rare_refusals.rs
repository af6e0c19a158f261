//! A simulated bank that runs into the refusals that random calls seldom reach: a payment to a closed
//! account, an account over the bank's quota, a return over the bank's limit, and a hold that only
//! what the bank has received would cover, which it tries to post in the next cycle. Then the operator
//! tries to close a cycle too many.
//!
//! The bank and its accounts are used by no other client, so the limits that the operator sets for
//! it refuse none of the other clients' calls.

use mendlog_base::Position;
use mendlog_ledger::{
    Account, AccountId, AccountRange, BankId, Caller, ClientId, Control, Currency, Limit,
    Operation, Reason, Request, RequestId, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_replica::{Call, Reply};
use mendlog_state::{Answer, Found, Query, Returnable};

use super::workload::BANKS;
use crate::Rng;

const BANK: BankId = BankId(BANKS as u32 + 1);
const PAYER: u64 = 5_000_000;
const PAYEE: u64 = PAYER + 1;
const CLOSED: u64 = PAYER + 2;
const OVER_QUOTA: u64 = PAYER + 3;
/// An account of another bank, which no other client uses either.
const ABROAD: u64 = PAYER + 4;

/// Makes a fixed series of calls, each after the previous one has been answered.
pub(super) struct RareRefusals {
    rng: Rng,
    client: ClientId,
    calls: u64,
    /// The log position of the first entry of this client's latest write.
    last_written: Position,
    payment: Option<Returnable>,
    hold: TransferId,
}

impl RareRefusals {
    pub(super) fn new(mut rng: Rng) -> Self {
        Self {
            client: ClientId(rng.uuid()),
            rng,
            calls: 0,
            last_written: Position(0),
            payment: None,
            hold: TransferId::NIL,
        }
    }

    /// Remembers what the next call needs from a reply: the log position of a write, or the details
    /// that are required to return a payment.
    pub(super) fn observe(&mut self, reply: &Reply) {
        match reply {
            Reply::Written(receipt) => self.last_written = receipt.first,
            Reply::Read(Answer {
                found: Found::Returnable(found),
                ..
            }) => self.payment = *found,
            _ => {}
        }
    }

    /// Returns the next call, or `None` once the series has ended.
    pub(super) fn next_call(&mut self) -> Option<Call> {
        let (operator, bank) = (Caller::Operator, Caller::Bank(BANK));
        self.calls += 1;
        let (caller, operations) = match self.calls {
            1 => (
                operator,
                vec![open(PAYER, 1000), open(PAYEE, 0), open(CLOSED, 0)],
            ),
            2 => (
                operator,
                vec![
                    Operation::Control(Control::CloseAccount(AccountId(CLOSED))),
                    set_limit(Limit::OwnAccounts, 0),
                    set_limit(Limit::ReturnedPayments, 0),
                ],
            ),
            3 => (
                operator,
                vec![Operation::Control(Control::SetAccountRange {
                    bank: BANK,
                    range: AccountRange::from_ends(PAYER, OVER_QUOTA),
                })],
            ),
            4 => (bank, vec![open(OVER_QUOTA, 0)]),
            5 => (bank, vec![self.pay(PAYEE), self.pay(CLOSED)]),
            6 => return Some(Call::Read(bank, Query::Returnable(self.last_written))),
            // Call 7 is refused, because the bank's limit on returned payments is 0. Call 8 raises
            // the limit to 1, so that call 9 can succeed.
            7 | 9 => (bank, vec![self.return_payment()?]),
            8 => (operator, vec![set_limit(Limit::ReturnedPayments, 1)]),
            10 => (
                operator,
                vec![Operation::Account(Account {
                    bank: BankId(BANK.0 + 1),
                    ..crate::account(ABROAD)
                })],
            ),
            11 => (
                operator,
                vec![Operation::Control(Control::SetNetDebitCap {
                    bank: BANK,
                    currency: Currency(*b"GBP"),
                    cap: Some(100),
                })],
            ),
            12 => {
                self.hold = TransferId(self.rng.uuid());
                let receipt = self.identify(crate::transfer(ABROAD, PAYER, 500));
                let hold = Transfer {
                    id: self.hold,
                    ..crate::hold(PAYER, ABROAD, 600, 5)
                };
                (operator, vec![receipt, Operation::Transfer(hold)])
            }
            13 => (
                operator,
                vec![Operation::Control(Control::CloseCycle { cycle: 0 })],
            ),
            14 => {
                let post = Transfer {
                    kind: TransferKind::Post { hold: self.hold },
                    ..crate::transfer(PAYER, ABROAD, 600)
                };
                (operator, vec![self.identify(post)])
            }
            15 => (
                operator,
                vec![self.identify(crate::transfer(ABROAD, PAYER, 700))],
            ),
            16 => {
                let allow = |value| {
                    Control::SetLimit(SetLimit {
                        bank: None,
                        limit: Limit::UnsettledCycles,
                        value,
                    })
                };
                let close = Control::CloseCycle { cycle: 0 };
                let controls = [allow(Some(1)), close, close, allow(None)];
                (operator, controls.map(Operation::Control).into())
            }
            _ => return None,
        };
        let id = RequestId {
            caller,
            client: self.client,
            number: self.calls,
        };
        let request = Request::new(id, &operations).expect("it is well-formed");
        Some(Call::Write(request))
    }

    fn pay(&mut self, payee: u64) -> Operation {
        self.identify(crate::transfer(PAYER, payee, 10))
    }

    /// Gives a transfer a new ID.
    fn identify(&mut self, transfer: Transfer) -> Operation {
        Operation::Transfer(Transfer {
            id: TransferId(self.rng.uuid()),
            ..transfer
        })
    }

    fn return_payment(&mut self) -> Option<Operation> {
        let original = self.payment?.original;
        let reason = Reason::new("AC04").expect("it is well-formed");
        Some(Operation::Transfer(Transfer {
            id: TransferId(self.rng.uuid()),
            kind: TransferKind::Return { original, reason },
            ..crate::transfer(PAYEE, PAYER, original.amount)
        }))
    }
}

fn open(account: u64, overdraft_limit: u64) -> Operation {
    Operation::Account(Account {
        id: AccountId(account),
        bank: BANK,
        currency: Currency(*b"GBP"),
        overdraft_limit,
    })
}

fn set_limit(limit: Limit, value: u64) -> Operation {
    Operation::Control(Control::SetLimit(SetLimit {
        bank: Some(BANK),
        limit,
        value: Some(value),
    }))
}
