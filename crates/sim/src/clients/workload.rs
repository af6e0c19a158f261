//! Generates the random clients' requests and queries: mostly valid payments, with enough invalid
//! ones to produce every outcome.

use mendlog_base::Position;
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Currency, MAX_AMOUNT, MAX_BANK_AMOUNT, MAX_ITEMS,
    Operation, Reason, Reference, Request, RequestId, Transfer, TransferId, TransferKind,
};
use mendlog_state::Query;

use super::enquiries::Enquiries;
use super::late_traffic::LateTraffic;
use crate::Rng;

/// How many banks own the accounts.
pub(super) const BANKS: u64 = 3;

/// The generator of random requests and queries. It remembers the accounts, transfer IDs and holds
/// that it has used, so that later requests can refer to them.
pub(super) struct Workload {
    rng: Rng,
    /// The ID of the last request that each client has made.
    clients: Vec<RequestId>,
    /// The highest account number that has been requested. The account may not be open yet.
    accounts: u64,
    largest: u64,
    transfers: Vec<TransferId>,
    holds: Vec<Transfer>,
    pub(super) enquiries: Enquiries,
    /// Alters the requests so that they test the ID window. It is `None` unless the run has a small
    /// ID window.
    pub(super) late_traffic: Option<LateTraffic>,
}

impl Workload {
    pub(super) fn draw(mut rng: Rng) -> Self {
        let clients = (0..rng.scale(1..=12)).map(|_| {
            let caller = if rng.one_in(3) {
                bank_of(rng.any())
            } else {
                Caller::Operator
            };
            RequestId {
                caller,
                client: ClientId(rng.uuid()),
                number: 0,
            }
        });
        let mut clients: Vec<RequestId> = clients.collect();
        // Give a bank the same client ID as the operator, to check that the ledger keeps the two
        // callers' requests apart.
        clients[0].caller = Caller::Operator;
        clients.push(RequestId {
            caller: bank_of(0),
            ..clients[0]
        });
        let largest = rng.of(&[1, 4, 4, 20, 120]);
        Self {
            enquiries: Enquiries::new(Rng::new(clients[0].client.0 as u64), BANKS),
            rng,
            clients,
            accounts: 0,
            largest,
            transfers: Vec::new(),
            holds: Vec::new(),
            late_traffic: None,
        }
    }

    /// Draws a request that opens accounts or makes transfers.
    pub(super) fn write(&mut self) -> Request {
        if self.accounts == 0 || self.rng.one_in(25) {
            let count = self.rng.scale(4..=4 + self.largest);
            let accounts: Vec<Operation> = (0..count)
                .map(|_| Operation::Account(self.new_account()))
                .collect();
            return self.request(0, &accounts);
        }
        let count = self.rng.scale(1..=self.largest) as usize;
        let request = self.payments(count);
        match &mut self.late_traffic {
            Some(late) => late.vary_write(request, &mut self.clients),
            None => request,
        }
    }

    pub(super) fn largest_write(&mut self) -> Request {
        self.payments(MAX_ITEMS)
    }

    /// Builds a request with the same client ID and number as `original`, but different contents.
    pub(super) fn conflicting_request(&mut self, original: &Request) -> Request {
        let transfer = Operation::Transfer(self.transfer(original.id().caller));
        Request::new(original.id(), &[transfer]).expect("it is well-formed")
    }

    /// Draws a query and its caller. `end` is roughly where the log ends.
    pub(super) fn read(&mut self, end: Position) -> (Caller, Query) {
        let caller = if self.rng.one_in(4) {
            bank_of(self.rng.any())
        } else {
            Caller::Operator
        };
        let count = self.rng.scale(1..=12);
        let somewhere = Position(self.rng.within(0..=end.0 + 2));
        let query = match self.rng.below(4) {
            0 => Query::Accounts((0..count).map(|_| self.account()).collect()),
            1 => {
                let ids: Vec<_> = (0..count).map(|_| self.old_id()).collect();
                let sender = self.clients[self.rng.below(self.clients.len())].caller;
                let late_traffic = self.late_traffic.as_mut();
                if let Some(search) = late_traffic.and_then(|it| it.search(sender, &ids)) {
                    search
                } else if self.rng.one_in(3) {
                    Query::TransfersFrom(sender, ids)
                } else {
                    Query::Transfers(ids)
                }
            }
            2 => Query::Statement {
                account: self.account(),
                before: self.rng.one_in(2).then_some(somewhere + 1),
                limit: self.rng.scale(1..=40) as usize,
            },
            _ => Query::Log {
                after: somewhere,
                limit: self.rng.scale(1..=100) as usize,
            },
        };
        let account = match query {
            Query::Statement { account, .. } => account,
            _ => AccountId(count),
        };
        (
            caller,
            self.enquiries.read(account, somewhere).unwrap_or(query),
        )
    }

    fn payments(&mut self, count: usize) -> Request {
        let client = self.rng.below(self.clients.len());
        let link_odds = if count > 200 {
            200
        } else {
            self.rng.of(&[2, 5, 100])
        };
        let transfers = (1..=count).map(|nth| {
            let linked = nth < count && self.rng.one_in(link_odds);
            Operation::Transfer(Transfer {
                linked,
                ..self.transfer(self.clients[client].caller)
            })
        });
        let transfers: Vec<Operation> = transfers.collect();
        self.request(client, &transfers)
    }

    fn request(&mut self, client: usize, operations: &[Operation]) -> Request {
        self.clients[client].number += if self.rng.one_in(6) {
            self.rng.scale(2..=1000)
        } else {
            1
        };
        Request::new(self.clients[client], operations).expect("it is well-formed")
    }

    fn new_account(&mut self) -> Account {
        self.accounts += u64::from(self.accounts == 0 || !self.rng.one_in(10));
        Account {
            id: AccountId(self.accounts),
            bank: BankId(1 + (self.accounts % BANKS) as u32),
            currency: Currency(if self.rng.one_in(12) {
                *b"EUR"
            } else {
                *b"GBP"
            }),
            overdraft_limit: self.rng.of(&[0, 500, 100_000, 100_000, MAX_AMOUNT]),
        }
    }

    /// Picks an account. Low numbers are far more likely, and occasionally the account is not open
    /// yet.
    fn account(&mut self) -> AccountId {
        let last = self.accounts.max(2) + u64::from(self.rng.one_in(8));
        AccountId(self.rng.scale(1..=last))
    }

    fn old_id(&mut self) -> TransferId {
        if self.transfers.is_empty() || self.rng.one_in(8) {
            return TransferId(self.rng.uuid());
        }
        self.transfers
            [self.transfers.len() - self.rng.scale(1..=self.transfers.len() as u64) as usize]
    }

    fn transfer(&mut self, caller: Caller) -> Transfer {
        if !self.holds.is_empty() && self.rng.one_in(20) {
            return self.rival_hold(caller);
        }
        let id = if self.rng.one_in(20) {
            self.old_id()
        } else {
            let id = TransferId(self.rng.uuid());
            self.late_traffic
                .as_mut()
                .map_or(id, |late| late.vary_id(id))
        };
        self.transfers.push(id);
        let text = &"invoice 2027/0042, with our thanks."[..self.rng.scale(0..=35) as usize];
        let template = match self.rng.below(8) {
            0 | 1 if !self.holds.is_empty() => self.closing(),
            2 | 3 => {
                let kind = TransferKind::Hold {
                    timeout_seconds: self.rng.of(&[1, 2, 5, 3600, 86_400]),
                };
                let hold = Transfer {
                    id,
                    kind,
                    ..self.payment(caller)
                };
                self.holds.push(hold);
                hold
            }
            _ => self.payment(caller),
        };
        Transfer {
            id,
            reference: Reference::new(text).expect("it fits"),
            ..template
        }
    }

    /// Draws a hold that reuses the ID of a recent hold. The recent hold is often another sender's,
    /// and is sometimes between the same two accounts, which tests that the two are not confused.
    fn rival_hold(&mut self, caller: Caller) -> Transfer {
        let original =
            self.holds[self.holds.len() - self.rng.scale(1..=self.holds.len() as u64) as usize];
        let elsewhere = Transfer {
            id: original.id,
            kind: original.kind,
            ..self.payment(caller)
        };
        let rival = if self.rng.one_in(2) {
            original
        } else {
            elsewhere
        };
        self.transfers.push(rival.id);
        self.holds.push(rival);
        rival
    }

    fn payment(&mut self, caller: Caller) -> Transfer {
        let is_theirs =
            |debit: &AccountId| caller == Caller::Operator || caller == bank_of(debit.0);
        let debit = (0..6)
            .map(|_| self.account())
            .find(is_theirs)
            .unwrap_or(AccountId(1));
        let credit = (0..3)
            .map(|_| self.account())
            .find(|&credit| credit != debit);
        let huge = self.rng.one_in(30);
        let amount = if huge {
            self.rng.of(&[MAX_AMOUNT, MAX_AMOUNT / 2, MAX_BANK_AMOUNT])
        } else {
            self.rng.scale(1..=1000)
        };
        crate::transfer(
            debit.0,
            credit.map_or(debit.0 + 1, |credit| credit.0),
            amount,
        )
    }

    /// Draws a post or a void of an earlier hold, sometimes with the wrong amount or accounts.
    fn closing(&mut self) -> Transfer {
        let nth = self.holds.len() - self.rng.scale(1..=self.holds.len() as u64) as usize;
        let hold = if self.rng.one_in(4) {
            self.holds[nth]
        } else {
            self.holds.remove(nth)
        };
        let post = Transfer {
            kind: TransferKind::Post { hold: hold.id },
            ..hold
        };
        match self.rng.below(10) {
            0..=2 => Transfer {
                kind: TransferKind::Void {
                    hold: hold.id,
                    reason: Reason::new("CUST").expect("it is well-formed"),
                },
                ..hold
            },
            3 => Transfer {
                kind: TransferKind::Void {
                    hold: hold.id,
                    reason: Reason::NONE,
                },
                amount: 1,
                ..hold
            },
            4 => Transfer {
                debit: hold.credit,
                credit: hold.debit,
                ..post
            },
            5 | 6 => Transfer {
                amount: self.rng.within(1..=MAX_AMOUNT.min(hold.amount + 2)),
                ..post
            },
            _ => post,
        }
    }
}

pub(super) fn bank_of(account: u64) -> Caller {
    Caller::Bank(BankId(1 + (account % BANKS) as u32))
}
