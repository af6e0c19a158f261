//! Random requests and queries, drawn from ranges so narrow that transfer IDs and request IDs often
//! collide.

use fastrand::Rng;
use mendlog_base::Position;
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Currency, Operation, Reference, Request,
    RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::Query;

const ACCOUNTS: u64 = 12;
const BANKS: u32 = 3;

pub fn request(
    client: u128,
    number: u64,
    operations: impl IntoIterator<Item = Operation>,
) -> Request {
    let id = RequestId {
        caller: Caller::Operator,
        client: ClientId(client),
        number,
    };
    Request::new(id, &operations.into_iter().collect::<Vec<_>>()).unwrap()
}

pub fn account(id: u64) -> Operation {
    let bank = BankId(id as u32 % BANKS + 1);
    let currency = Currency(*b"GBP");
    Operation::Account(Account {
        id: AccountId(id),
        bank,
        currency,
        overdraft_limit: 1_000_000,
    })
}

pub fn transfer(id: u128, debit: u64, credit: u64) -> Transfer {
    Transfer {
        id: TransferId(id),
        kind: TransferKind::Immediate,
        debit: AccountId(debit),
        credit: AccountId(credit),
        amount: 1,
        linked: false,
        created_at: None,
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
        reference: Reference::EMPTY,
    }
}

pub fn payment(id: u128, debit: u64, credit: u64) -> Operation {
    Operation::Transfer(transfer(id, debit, credit))
}

pub struct Traffic {
    pub rng: Rng,
    pub sent: Vec<Request>,
    ids: u128,
    holds: Vec<Transfer>,
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            sent: Vec::new(),
            ids: 1,
            holds: Vec::new(),
        }
    }

    pub fn requests(&mut self) -> Vec<Request> {
        let requests = (0..self.rng.usize(1..5)).map(|_| {
            let request = match self.rng.choice(&self.sent).cloned() {
                Some(old) if self.rng.u8(..8) == 0 => old,
                Some(_) if self.rng.u8(..8) == 0 => self.sent[self.sent.len() - 1].clone(),
                _ => self.request(),
            };
            self.sent.push(request.clone());
            request
        });
        requests.collect()
    }

    /// Returns a random request. Its request ID is drawn from a small range, so an earlier request
    /// may have had the same ID.
    pub fn request(&mut self) -> Request {
        let numbers = self.sent.len() as u64 / 3 + 2;
        let client = ClientId(self.rng.u128(1..4));
        let number = self.rng.u64(1..=numbers);
        let id = RequestId {
            caller: self.caller(),
            client,
            number,
        };
        let operations: Vec<Operation> = if self.sent.len() < 4 || self.rng.u8(..10) == 0 {
            (0..self.rng.usize(1..8))
                .map(|_| account(self.rng.u64(1..=ACCOUNTS)))
                .collect()
        } else {
            let count = if self.rng.u8(..20) == 0 {
                self.rng.usize(80..200)
            } else {
                self.rng.usize(1..5)
            };
            (1..=count)
                .map(|nth| Operation::Transfer(self.transfer(nth < count)))
                .collect()
        };
        Request::new(id, &operations).unwrap()
    }

    fn transfer(&mut self, may_link: bool) -> Transfer {
        self.ids += 1;
        let id = if self.rng.u8(..8) == 0 {
            self.rng.u128(1..=self.ids)
        } else {
            self.ids
        };
        let debit = self.rng.u64(1..=ACCOUNTS);
        let mut transfer = transfer(
            id,
            debit,
            (debit + self.rng.u64(..ACCOUNTS - 1)) % ACCOUNTS + 1,
        );
        match (self.rng.u8(..8), self.rng.choice(&self.holds)) {
            (0, _) => {
                transfer.kind = TransferKind::Hold {
                    timeout_seconds: self.rng.u32(1..20),
                };
                self.holds.push(transfer);
            }
            (1, Some(&hold)) => {
                transfer = Transfer {
                    id: transfer.id,
                    kind: TransferKind::Post { hold: hold.id },
                    ..hold
                }
            }
            _ => {
                transfer.amount = if self.rng.u8(..20) == 0 {
                    u32::MAX.into()
                } else {
                    self.rng.u64(1..1000)
                }
            }
        }
        let reference =
            Reference::new(&"x".repeat(self.rng.usize(..=Reference::MAX_LENGTH))).unwrap();
        Transfer {
            reference,
            linked: may_link && self.rng.u8(..8) == 0,
            ..transfer
        }
    }

    pub fn caller(&mut self) -> Caller {
        if self.rng.u8(..3) == 0 {
            Caller::Bank(BankId(self.rng.u32(1..=BANKS)))
        } else {
            Caller::Operator
        }
    }

    pub fn query(&mut self, entries: usize) -> Query {
        let sender = self.caller();
        let rng = &mut self.rng;
        let position = Position(rng.u64(..entries as u64 + 3));
        let limit = rng.usize(1..40);
        match rng.u8(..4) {
            0 => Query::Accounts(
                (0..5)
                    .map(|_| AccountId(rng.u64(1..ACCOUNTS + 2)))
                    .collect(),
            ),
            1 => {
                let ids = (0..limit)
                    .map(|_| TransferId(rng.u128(1..self.ids + 5)))
                    .collect();
                if rng.bool() {
                    Query::Transfers(ids)
                } else {
                    Query::TransfersFrom(sender, ids)
                }
            }
            2 => {
                let account = AccountId(rng.u64(1..ACCOUNTS + 2));
                let before = rng.choice([None, Some(position), Some(position)]);
                Query::Statement {
                    account,
                    before: before.flatten(),
                    limit,
                }
            }
            _ => Query::Log {
                after: position,
                limit,
            },
        }
    }
}
