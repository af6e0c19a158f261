//! The ledger as `ledger.proto` tells it, written to be obviously right rather than quick.
//!
//! It shares the product's vocabulary and none of its rules. A chain is undone by putting back a copy.

use std::collections::BTreeMap;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountState, Caller, Operation, Outcome, Transfer, TransferId, TransferKind,
};

use crate::seconds;

#[derive(Default)]
pub(crate) struct Model {
    money: Money,
    /// The first entry to use each ID.
    pub(crate) owners: BTreeMap<TransferId, Position>,
}

#[derive(Clone, Default)]
struct Money {
    accounts: BTreeMap<AccountId, AccountState>,
    open_holds: BTreeMap<TransferId, (Transfer, Timestamp)>,
}

impl Model {
    pub(crate) fn account(&self, id: AccountId) -> Option<AccountState> {
        self.money.accounts.get(&id).copied()
    }

    pub(crate) fn may_see(&self, caller: Caller, id: AccountId) -> bool {
        self.account(id).is_some_and(|state| owns(caller, state))
    }

    /// When each open hold times out.
    pub(crate) fn deadlines(&self) -> impl Iterator<Item = (TransferId, Timestamp)> {
        self.money.open_holds.iter().map(|(&id, &(_, deadline))| (id, deadline))
    }

    /// Runs one request, or one expiry, whose entries start at `first`.
    pub(crate) fn run(
        &mut self,
        caller: Caller,
        (first, time): (Position, Timestamp),
        operations: &[Operation],
    ) -> Vec<Outcome> {
        let is_linked = |operation: &Operation| matches!(operation, Operation::Transfer(t) if t.linked);
        let mut outcomes = Vec::new();
        for chain in operations.split_inclusive(|operation| !is_linked(operation)) {
            let (start, before) = (outcomes.len(), (chain.len() > 1).then(|| self.money.clone()));
            let mut failed = false;
            for operation in chain {
                let outcome = match *operation {
                    Operation::Account(account) => self.money.open(account),
                    Operation::Transfer(transfer) if !self.claim(transfer, first + outcomes.len() as u64) => {
                        Outcome::DuplicateId
                    }
                    Operation::Transfer(_) if failed => Outcome::ChainFailed,
                    Operation::Transfer(transfer) => self.money.transfer(caller, time, transfer),
                };
                failed |= outcome != Outcome::Accepted;
                outcomes.push(outcome);
            }
            if let Some(before) = before.filter(|_| failed) {
                self.money = before;
                let undone = outcomes[start..].iter_mut().filter(|outcome| **outcome == Outcome::Accepted);
                undone.for_each(|outcome| *outcome = Outcome::ChainFailed);
            }
        }
        outcomes
    }

    fn claim(&mut self, transfer: Transfer, position: Position) -> bool {
        transfer.id == TransferId::NIL || *self.owners.entry(transfer.id).or_insert(position) == position
    }
}

fn owns(caller: Caller, state: AccountState) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(state.account.bank)
}

impl Money {
    fn open(&mut self, account: Account) -> Outcome {
        if self.accounts.contains_key(&account.id) {
            return Outcome::DuplicateId;
        }
        self.accounts.insert(account.id, AccountState { account, balance: 0, held: 0 });
        Outcome::Accepted
    }

    fn transfer(&mut self, caller: Caller, time: Timestamp, transfer: Transfer) -> Outcome {
        let accounts = (self.accounts.get(&transfer.debit), self.accounts.get(&transfer.credit));
        let (Some(&(mut debit)), Some(&(mut credit))) = accounts else { return Outcome::AccountNotFound };
        if let Some(refusal) = self.refusal(caller, transfer, debit, credit) {
            return refusal;
        }
        if let Some((hold, _)) = transfer.kind.closes().and_then(|hold| self.open_holds.remove(&hold)) {
            debit.held -= hold.amount;
        }
        if let TransferKind::Hold { timeout_seconds } = transfer.kind {
            debit.held += transfer.amount;
            self.open_holds.insert(transfer.id, (transfer, time + seconds(timeout_seconds.into())));
        }
        if moves_money(transfer) {
            debit.balance -= transfer.amount as i64;
            credit.balance += transfer.amount as i64;
        }
        self.accounts.extend([(transfer.debit, debit), (transfer.credit, credit)]);
        Outcome::Accepted
    }

    /// The lowest that applies.
    fn refusal(
        &self,
        caller: Caller,
        transfer: Transfer,
        debit: AccountState,
        credit: AccountState,
    ) -> Option<Outcome> {
        let (closes, amount) = (transfer.kind.closes(), i128::from(transfer.amount));
        let hold = closes.and_then(|hold| self.open_holds.get(&hold)).map(|&(hold, _)| hold);
        let fits = |hold: Transfer| {
            let in_part = moves_money(transfer) && transfer.amount < hold.amount;
            (hold.debit, hold.credit) == (transfer.debit, transfer.credit)
                && (in_part || transfer.amount == hold.amount)
        };
        let available =
            i128::from(debit.balance) - i128::from(debit.held) + i128::from(debit.account.overdraft_limit);
        let room = i128::from(i64::MAX) - i128::from(credit.balance);
        let refusals = [
            (Outcome::NotPermitted, !(owns(caller, debit) || closes.is_some() && owns(caller, credit))),
            (Outcome::CurrencyMismatch, debit.account.currency != credit.account.currency),
            (Outcome::HoldNotOpen, closes.is_some() && hold.is_none()),
            (Outcome::HoldMismatch, hold.is_some_and(|hold| !fits(hold))),
            (Outcome::InsufficientFunds, closes.is_none() && amount > available),
            (Outcome::Overflow, moves_money(transfer) && amount > room),
        ];
        refusals.into_iter().find_map(|(outcome, applies)| applies.then_some(outcome))
    }
}

fn moves_money(transfer: Transfer) -> bool {
    matches!(transfer.kind, TransferKind::Immediate | TransferKind::Post { .. })
}
