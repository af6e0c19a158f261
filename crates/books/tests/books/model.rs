//! The books as a list of entries that is searched from end to end. The rules of money are the ledger's.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Position, Timestamp};
use mendlog_books::{Entry, Found, Query, Recall, Receipt, Verdict};
use mendlog_ledger::{
    AccountId, Caller, Ledger, Operation, Outcome, Request, RequestId, Transfer, TransferId,
};

pub struct Model {
    ledger: Ledger,
    pub log: Vec<Entry>,
    ids: BTreeSet<TransferId>,
    requests: BTreeMap<RequestId, (Request, Receipt)>,
}

impl Model {
    pub fn new() -> Self {
        Self { ledger: Ledger::new(0), log: Vec::new(), ids: BTreeSet::new(), requests: BTreeMap::new() }
    }

    pub fn apply(&mut self, time: Timestamp, requests: &[Request], expiries: &[Transfer]) -> Vec<Verdict> {
        let verdicts = requests.iter().map(|request| self.submit(time, request)).collect();
        for &expiry in expiries {
            self.run(time, None, &[Operation::Transfer(expiry)]);
        }
        verdicts
    }

    fn submit(&mut self, time: Timestamp, request: &Request) -> Verdict {
        if self.requests.contains_key(&request.id()) {
            (0..request.count()).for_each(|_| self.push(time, Some(request.id()), None));
            return Verdict::Repeated;
        }
        let receipt = self.run(time, Some(request.id()), &request.operations().collect::<Vec<_>>());
        self.requests.insert(request.id(), (request.clone(), receipt.clone()));
        Verdict::Ran(receipt)
    }

    fn run(&mut self, time: Timestamp, request: Option<RequestId>, operations: &[Operation]) -> Receipt {
        let is_taken = |it: &Operation| matches!(it, Operation::Transfer(it) if !self.ids.insert(it.id));
        let taken: Vec<bool> = operations.iter().map(is_taken).collect();
        let (first, mut postings) = (Position(self.log.len() as u64 + 1), Vec::new());
        let caller = request.map_or(Caller::Operator, |id| id.caller);
        self.ledger.apply(caller, time, first, operations, &taken, &mut postings);
        for (&operation, posting) in operations.iter().zip(&postings) {
            self.push(time, request, Some((operation, posting.outcome)));
        }
        Receipt { first, outcomes: postings.iter().map(|posting| posting.outcome).collect() }
    }

    fn push(&mut self, time: Timestamp, request: Option<RequestId>, result: Option<(Operation, Outcome)>) {
        self.log.push(Entry { position: Position(self.log.len() as u64 + 1), time, request, result });
    }

    pub fn recall(&self, request: &Request) -> Recall {
        match self.requests.get(&request.id()) {
            Some((original, receipt)) if original == request => Recall::Same(receipt.clone()),
            Some(_) => Recall::OtherContents,
            None => Recall::NeverRan,
        }
    }

    /// A page of the log is as long as it can be.
    pub fn query(&self, caller: Caller, query: &Query) -> Found {
        let may_see =
            |id| caller == Caller::Operator || self.ledger.bank_of(id).map(Caller::Bank) == Some(caller);
        let account = |id| self.ledger.account(id).filter(|_| may_see(id)).map(|standing| standing.state);
        let visible =
            |entry: &&Entry| caller == Caller::Operator || accounts_of(entry).into_iter().any(may_see);
        match *query {
            Query::Accounts(ref ids) => Found::Accounts(ids.iter().copied().filter_map(account).collect()),
            Query::Transfers(ref ids) => {
                let owner =
                    |&id| self.log.iter().find(|entry| transfer_of(entry).is_some_and(|it| it.id == id));
                Found::Transfers(ids.iter().filter_map(owner).filter(visible).cloned().collect())
            }
            Query::Statement { account: id, before, limit } => {
                let lines = self.log.iter().rev().filter(|entry| {
                    matches!(entry.result, Some((Operation::Transfer(_), Outcome::Accepted)))
                        && accounts_of(entry).contains(&id)
                        && before.is_none_or(|before| entry.position < before)
                });
                let lines = lines.take(limit).cloned().collect();
                account(id).map_or(Found::NoAccount, |state| Found::Statement(state, lines))
            }
            Query::Log { after, limit } => {
                let page = self.log.iter().skip(after.0 as usize).take(limit);
                Found::Log {
                    through: after + page.len() as u64,
                    entries: page.filter(visible).cloned().collect(),
                }
            }
        }
    }
}

pub fn transfer_of(entry: &Entry) -> Option<Transfer> {
    match entry.result? {
        (Operation::Transfer(transfer), _) => Some(transfer),
        (Operation::Account(_), _) => None,
    }
}

fn accounts_of(entry: &Entry) -> Vec<AccountId> {
    match entry.result {
        Some((Operation::Account(account), _)) => vec![account.id],
        Some((Operation::Transfer(transfer), _)) => vec![transfer.debit, transfer.credit],
        None => Vec::new(),
    }
}
