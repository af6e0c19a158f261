//! The rules once more, as plainly as they can be written: wide numbers, and a copy to undo a chain with.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

#[derive(Clone, Default)]
pub struct Model {
    accounts: BTreeMap<AccountId, Account>,
    /// Every accepted transfer. All else is worked out from these.
    history: Vec<(Position, Timestamp, Transfer)>,
    owned: BTreeSet<TransferId>,
}

impl Model {
    pub fn open(&mut self, caller: Caller, account: Account) -> Outcome {
        if self.standing(account.id).is_some() {
            DuplicateId
        } else if caller != Caller::Operator {
            NotPermitted
        } else {
            self.accounts.insert(account.id, account);
            Accepted
        }
    }

    pub fn request(
        &mut self,
        caller: Caller,
        time: Timestamp,
        first: Position,
        all: &[Transfer],
    ) -> Vec<Posting> {
        let mut postings = Vec::<Posting>::new();
        for chain in all.split_inclusive(|transfer| !transfer.linked) {
            let (before, start, mut failed) = (self.history.clone(), postings.len(), false);
            for transfer in chain {
                let duplicate = transfer.id != TransferId::NIL && !self.owned.insert(transfer.id);
                let outcome = match (duplicate, failed) {
                    (true, _) => DuplicateId,
                    (_, true) => ChainFailed,
                    _ => self.judge(caller, transfer),
                };
                let trail = |id| {
                    let standing = self.standing(id).filter(|_| outcome == Accepted)?;
                    Some(Trail { previous: standing.newest, ordinal: standing.count + 1 })
                };
                let posting =
                    Posting { outcome, debit: trail(transfer.debit), credit: trail(transfer.credit) };
                if outcome == Accepted {
                    self.history.push((first + postings.len() as u64, time, *transfer));
                } else if !std::mem::replace(&mut failed, true) {
                    self.history = before.clone();
                    postings[start..].fill(ChainFailed.into());
                }
                postings.push(posting);
            }
        }
        postings
    }

    fn judge(&self, caller: Caller, transfer: &Transfer) -> Outcome {
        let (Some(payer), Some(payee)) = (self.standing(transfer.debit), self.standing(transfer.credit))
        else {
            return AccountNotFound;
        };
        let (payer, payee, amount) = (payer.state, payee.state, i128::from(transfer.amount));
        let owns =
            |state: AccountState| caller == Caller::Operator || caller == Caller::Bank(state.account.bank);
        let closes = transfer.kind.closes().is_some();
        let hold = self.holds().into_iter().find(|(_, hold)| Some(hold.id) == transfer.kind.closes());
        let misfit = hold.is_some_and(|(_, hold)| {
            let short = transfer.amount < hold.amount && !moves(transfer);
            (hold.debit, hold.credit) != (transfer.debit, transfer.credit)
                || transfer.amount > hold.amount
                || short
        });
        let left = i128::from(payer.balance) - i128::from(payer.held) - amount;
        let refusals = [
            (NotPermitted, !(owns(payer) || closes && owns(payee))),
            (CurrencyMismatch, payer.account.currency != payee.account.currency),
            (HoldNotOpen, closes && hold.is_none()),
            (HoldMismatch, misfit),
            (InsufficientFunds, !closes && left < -i128::from(payer.account.overdraft_limit)),
            (Overflow, moves(transfer) && i128::from(payee.balance) + amount > i64::MAX.into()),
        ];
        refusals
            .into_iter()
            .filter(|&(_, applies)| applies)
            .map(|(refusal, _)| refusal)
            .min()
            .unwrap_or(Accepted)
    }

    pub fn standing(&self, id: AccountId) -> Option<Standing> {
        let held =
            self.holds().iter().filter(|(_, hold)| hold.debit == id).map(|(_, hold)| hold.amount).sum();
        let state = AccountState { account: *self.accounts.get(&id)?, balance: 0, held };
        let mut standing = Standing { state, newest: None, count: 0 };
        for (position, _, transfer) in
            self.history.iter().filter(|(.., it)| it.debit == id || it.credit == id)
        {
            let (side, sign) = if transfer.debit == id { (Side::Debit, -1) } else { (Side::Credit, 1) };
            standing.state.balance += if moves(transfer) { sign * transfer.amount as i64 } else { 0 };
            standing.newest = Some(Link { position: *position, side });
            standing.count += 1;
        }
        Some(standing)
    }

    /// The open holds with their deadlines, soonest first.
    pub fn holds(&self) -> Vec<(Timestamp, Transfer)> {
        let mut holds = Vec::new();
        for &(_, time, transfer) in &self.history {
            if let TransferKind::Hold { timeout_seconds } = transfer.kind {
                holds.push((Timestamp(time.0 + u64::from(timeout_seconds) * 1_000_000_000), transfer));
            } else if let Some(closed) = transfer.kind.closes() {
                holds.retain(|(_, hold)| hold.id != closed);
            }
        }
        holds.sort_by_key(|&(deadline, _)| deadline);
        holds
    }
}

fn moves(transfer: &Transfer) -> bool {
    matches!(transfer.kind, TransferKind::Immediate | TransferKind::Post { .. })
}
