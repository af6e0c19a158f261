//! A reference model of the ledger's rules, written as simply as possible: it uses wide integers,
//! and undoes a chain by restoring a copy.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

#[derive(Clone, Default)]
pub struct Model {
    accounts: BTreeMap<AccountId, Account>,
    /// Every accepted transfer. All else is worked out from these.
    history: Vec<(Position, Timestamp, Caller, Transfer)>,
    owned: BTreeSet<(Caller, TransferId)>,
    /// Every accepted change of a limit.
    changes: Vec<SetLimit>,
}

impl Model {
    pub fn open(&mut self, caller: Caller, account: Account) -> Outcome {
        if self.account_head(account.id).is_some() {
            DuplicateId
        } else if caller != Caller::Operator {
            NotPermitted
        } else {
            self.accounts.insert(account.id, account);
            Accepted
        }
    }

    pub fn set_limit(&mut self, caller: Caller, change: SetLimit) -> Outcome {
        if caller != Caller::Operator {
            return NotPermitted;
        }
        self.changes.push(change);
        Accepted
    }

    fn limit(&self, bank: BankId, limit: Limit) -> usize {
        let last = |bank| {
            self.changes
                .iter()
                .rfind(|it| (it.bank, it.limit) == (bank, limit))?
                .value
        };
        last(Some(bank)).or(last(None)).unwrap_or(limit.built_in()) as usize
    }

    fn is_at_hold_limit(&self, caller: Caller) -> bool {
        let Caller::Bank(bank) = caller else {
            return false;
        };
        let senders = Vec::from_iter(
            self.holds_with_senders()
                .into_iter()
                .map(|(_, sender, _)| sender),
        );
        let own = senders.iter().filter(|&&sender| sender == caller).count();
        let total = senders
            .iter()
            .filter(|&&sender| sender != Caller::Operator)
            .count();
        own >= self.limit(bank, Limit::OpenHolds)
            || own >= self.limit(bank, Limit::ReservedHolds)
                && total >= self.limit(bank, Limit::TotalOpenHolds)
    }

    /// The holds to expire next: every queue's first overdue hold, then every queue's second, and
    /// so on. The queue that has been overdue longest goes first in each round.
    pub fn due(&self, now: Timestamp, limit: usize) -> Vec<Transfer> {
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for (deadline, sender, hold) in self
            .holds_with_senders()
            .into_iter()
            .filter(|&(deadline, ..)| deadline <= now)
        {
            let &(position, ..) = self
                .history
                .iter()
                .find(|it| (it.2, it.3) == (sender, hold))
                .unwrap();
            let queue = (sender == Caller::Operator, self.accounts[&hold.debit].bank);
            queues
                .entry(queue)
                .or_default()
                .push((deadline, position, hold));
        }
        let mut ranked = Vec::new();
        for (queue, holds) in &queues {
            ranked.extend(
                holds
                    .iter()
                    .enumerate()
                    .map(|(round, hold)| ((round, holds[0].0, queue), hold)),
            );
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.truncate(limit);
        ranked.sort_by_key(|&(_, &(deadline, position, _))| (deadline, position));
        ranked.into_iter().map(|(_, &(.., hold))| hold).collect()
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
            let before = self.history.clone();
            let start = postings.len();
            let mut failed = false;
            for transfer in chain {
                let duplicate =
                    transfer.id != TransferId::NIL && !self.owned.insert((caller, transfer.id));
                let outcome = match (duplicate, failed) {
                    (true, _) => DuplicateId,
                    _ if transfer.created_at > Some(Timestamp(time.0 + 3_600_000_000_000)) => {
                        TooOld
                    }
                    (_, true) => ChainFailed,
                    _ => self.check_transfer(caller, transfer, &self.history[before.len()..]),
                };
                let moved = match transfer.kind {
                    TransferKind::Hold { .. }
                    | TransferKind::Void { .. }
                    | TransferKind::Expire { .. } => 0,
                    _ => transfer.amount.cast_signed(),
                };
                let closed_hold = self.history.iter().rfind(|(.., hold)| {
                    matches!(hold.kind, TransferKind::Hold { .. })
                        && (Some(hold.id), hold.debit, hold.credit)
                            == (transfer.kind.closes(), transfer.debit, transfer.credit)
                });
                let link = |id, change: i64| {
                    let account_head = self.account_head(id).filter(|_| outcome == Accepted)?;
                    Some(StatementLink {
                        previous: account_head.newest,
                        ordinal: account_head.count + 1,
                        bank: account_head.state.account.bank,
                        balance: account_head.state.balance + change,
                    })
                };
                let posting = Posting {
                    outcome,
                    debit: link(transfer.debit, -moved),
                    credit: link(transfer.credit, moved),
                    closed_hold: closed_hold.map(|it| it.0).filter(|_| outcome == Accepted),
                };
                if outcome == Accepted {
                    self.history
                        .push((first + postings.len() as u64, time, caller, *transfer));
                } else if !std::mem::replace(&mut failed, true) {
                    self.history = before.clone();
                    postings[start..].fill(ChainFailed.into());
                }
                postings.push(posting);
            }
        }
        postings
    }

    /// `chain` is the part of the history that the transfer's chain has added.
    fn check_transfer(
        &self,
        caller: Caller,
        transfer: &Transfer,
        chain: &[(Position, Timestamp, Caller, Transfer)],
    ) -> Outcome {
        let (Some(payer), Some(payee)) = (
            self.account_head(transfer.debit),
            self.account_head(transfer.credit),
        ) else {
            return AccountNotFound;
        };
        let payer = payer.state;
        let payee = payee.state;
        let amount = i128::from(transfer.amount);
        let owns = |state: AccountState| {
            caller == Caller::Operator || caller == Caller::Bank(state.account.bank)
        };
        let closes = transfer.kind.closes().is_some();
        let holds = self.holds_with_senders();
        let own = holds
            .iter()
            .find(|(_, sender, hold)| *sender == caller && Some(hold.id) == transfer.kind.closes());
        let hold = holds
            .iter()
            .find(|(.., hold)| is_closed_by(hold, transfer))
            .or(own);
        let twin = holds.iter().any(|(.., hold)| {
            (hold.id, hold.debit, hold.credit) == (transfer.id, transfer.debit, transfer.credit)
        });
        let misfit = hold.is_some_and(|(.., hold)| {
            let short = transfer.amount < hold.amount && !moves(transfer);
            (hold.debit, hold.credit) != (transfer.debit, transfer.credit)
                || transfer.amount > hold.amount
                || short
        });
        let left = i128::from(payer.balance) - i128::from(payer.held) - amount;
        let chain = chain.iter().map(|(.., it)| it).chain([transfer]);
        let not_voids = chain.filter(|it| !matches!(it.kind, TransferKind::Void { .. }));
        let total: i128 = not_voids.map(|it| i128::from(it.amount)).sum();
        let refusals = [
            (NotPermitted, !(owns(payer) || closes && owns(payee))),
            (
                CurrencyMismatch,
                payer.account.currency != payee.account.currency,
            ),
            (HoldNotOpen, closes && hold.is_none()),
            (HoldMismatch, misfit),
            (
                InsufficientFunds,
                !closes && left < -i128::from(payer.account.overdraft_limit),
            ),
            (
                Overflow,
                moves(transfer) && i128::from(payee.balance) + amount > i64::MAX.into(),
            ),
            (
                Overflow,
                caller != Caller::Operator && (total > 1 << 56 || !closes && left < -(1 << 56)),
            ),
            (
                HoldIdInUse,
                matches!(transfer.kind, TransferKind::Hold { .. }) && twin,
            ),
            (
                TooManyHolds,
                matches!(transfer.kind, TransferKind::Hold { .. }) && self.is_at_hold_limit(caller),
            ),
        ];
        refusals
            .into_iter()
            .filter(|&(_, applies)| applies)
            .map(|(refusal, _)| refusal)
            .min()
            .unwrap_or(Accepted)
    }

    pub fn account_head(&self, id: AccountId) -> Option<AccountHead> {
        let held = self
            .holds()
            .iter()
            .filter(|(_, hold)| hold.debit == id)
            .map(|(_, hold)| hold.amount)
            .sum();
        let state = AccountState {
            account: *self.accounts.get(&id)?,
            balance: 0,
            held,
        };
        let mut account_head = AccountHead {
            state,
            newest: None,
            count: 0,
        };
        for (position, .., transfer) in self
            .history
            .iter()
            .filter(|(.., it)| it.debit == id || it.credit == id)
        {
            let (side, sign) = if transfer.debit == id {
                (Side::Debit, -1)
            } else {
                (Side::Credit, 1)
            };
            account_head.state.balance += if moves(transfer) {
                sign * transfer.amount as i64
            } else {
                0
            };
            account_head.newest = Some(Link {
                position: *position,
                side,
            });
            account_head.count += 1;
        }
        Some(account_head)
    }

    /// The open holds with their deadlines, soonest first.
    pub fn holds(&self) -> Vec<(Timestamp, Transfer)> {
        self.holds_with_senders()
            .into_iter()
            .map(|(deadline, _, hold)| (deadline, hold))
            .collect()
    }

    fn holds_with_senders(&self) -> Vec<(Timestamp, Caller, Transfer)> {
        let mut holds = Vec::new();
        for &(_, time, sender, transfer) in &self.history {
            if let TransferKind::Hold { timeout_seconds } = transfer.kind {
                holds.push((
                    Timestamp(time.0 + u64::from(timeout_seconds) * 1_000_000_000),
                    sender,
                    transfer,
                ));
            } else if transfer.kind.closes().is_some() {
                holds.retain(|(.., hold)| !is_closed_by(hold, &transfer));
            }
        }
        holds.sort_by_key(|&(deadline, ..)| deadline);
        holds
    }
}

fn is_closed_by(hold: &Transfer, closing: &Transfer) -> bool {
    (Some(hold.id), hold.debit, hold.credit)
        == (closing.kind.closes(), closing.debit, closing.credit)
}

fn moves(transfer: &Transfer) -> bool {
    matches!(
        transfer.kind,
        TransferKind::Immediate | TransferKind::Post { .. }
    )
}
