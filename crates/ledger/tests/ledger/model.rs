//! A reference model of the ledger's rules, written as simply as possible: it uses wide integers,
//! and undoes a chain by restoring a copy.

use std::collections::{BTreeMap, BTreeSet};

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::Outcome::*;
use mendlog_ledger::*;

#[derive(Clone, Default)]
pub struct Model {
    pub level: Level,
    /// The sender of each undated ID, from level 4.
    undated: Vec<Caller>,
    accounts: BTreeMap<AccountId, Account>,
    /// Every accepted transfer. Balances, holds and totals are all computed from this list.
    history: Vec<(Position, Timestamp, Caller, Transfer)>,
    owned: BTreeSet<(Caller, TransferId)>,
    /// Every accepted change of a limit.
    changes: Vec<SetLimit>,
    /// Every accepted control other than a change of a limit, with its position.
    controls: Vec<(Position, Control)>,
    /// The bank of each account that a bank opened for itself.
    self_opened: Vec<BankId>,
}

impl Model {
    pub fn open(&mut self, caller: Caller, account: Account) -> Outcome {
        if self.account_head(account.id).is_some() {
            return DuplicateId;
        }
        if let Caller::Bank(bank) = caller {
            let is_admitted = self
                .accounts
                .values()
                .any(|it| (it.bank, it.currency) == (bank, account.currency));
            let opened = self.self_opened.iter().filter(|&&it| it == bank).count();
            if account.bank != bank || account.overdraft_limit > 0 || !is_admitted {
                return NotPermitted;
            } else if self.status(bank) != BankStatus::Active {
                return BankSuspended;
            } else if opened >= self.limit(bank, Limit::OwnAccounts) {
                return TooManyAccounts;
            }
            self.self_opened.push(bank);
        }
        self.accounts.insert(account.id, account);
        Accepted
    }

    /// Applies one of the operator's controls on accounts, banks and cycles.
    pub fn control(&mut self, position: Position, control: Control) -> Outcome {
        let state = control
            .account()
            .map(|id| self.account_head(id).map(|it| it.state));
        match (control, state) {
            (_, Some(None)) => return AccountNotFound,
            (_, Some(Some(state))) if state.status.closed => return AccountClosed,
            (Control::CloseAccount(_), Some(Some(state)))
                if state.balance != 0 || state.held != 0 =>
            {
                return AccountNotEmpty;
            }
            (Control::SetBankStatus { bank, status }, _) => {
                let has_holds = self
                    .holds()
                    .iter()
                    .any(|(_, it)| self.accounts[&it.debit].bank == bank);
                if has_holds
                    && self.status(bank) == BankStatus::Releasing
                    && status != BankStatus::Releasing
                {
                    return ReleaseInProgress;
                }
            }
            _ => {}
        }
        self.controls.push((position, control));
        Accepted
    }

    fn status(&self, of: BankId) -> BankStatus {
        let last = self
            .controls
            .iter()
            .rev()
            .find_map(|&(_, control)| match control {
                Control::SetBankStatus { bank, status } if bank == of => Some(status),
                _ => None,
            });
        last.unwrap_or(BankStatus::Active)
    }

    /// The settlement position of an account's bank, in that account's currency.
    pub fn position(&self, id: AccountId) -> Option<BankPosition> {
        let Account { bank, currency, .. } = *self.accounts.get(&id)?;
        let mut start = Position(0);
        let mut cap = None;
        for &(position, control) in &self.controls {
            match control {
                Control::CloseCycle { .. } => start = position,
                Control::SetNetDebitCap {
                    bank: of,
                    currency: unit,
                    cap: new,
                } if (of, unit) == (bank, currency) => cap = new,
                _ => {}
            }
        }
        let is_own =
            |id| self.accounts[&id].bank == bank && self.accounts[&id].currency == currency;
        let mut totals = Totals::zero(bank, currency);
        for (.., it) in self
            .history
            .iter()
            .filter(|it| it.0 > start && moves(&it.3))
        {
            if is_own(it.debit) && !is_own(it.credit) {
                totals.sent += u128::from(it.amount);
                totals.sent_count += 1;
            } else if is_own(it.credit) && !is_own(it.debit) {
                totals.received += u128::from(it.amount);
                totals.received_count += 1;
            }
        }
        let holds = self
            .holds()
            .into_iter()
            .filter(|(_, it)| is_own(it.debit) && !is_own(it.credit));
        let held = holds.map(|(_, it)| u128::from(it.amount)).sum();
        Some(BankPosition {
            totals,
            held,
            unsettled: 0,
            cap,
        })
    }

    /// The accepted immediate transfers and posts, with their positions and times.
    pub fn payments(&self) -> Vec<(Position, Timestamp, Transfer)> {
        let payments = self
            .history
            .iter()
            .filter(|it| moves(&it.3) && original_of(&it.3).is_none());
        payments
            .map(|&(position, time, _, it)| (position, time, it))
            .collect()
    }

    /// When a hold is due: at its deadline, or at once if it has been released.
    pub fn due_at(&self, deadline: Timestamp, hold: &Transfer) -> Timestamp {
        match self.status(self.accounts[&hold.debit].bank) {
            BankStatus::Releasing => Timestamp(0),
            _ => deadline,
        }
    }

    /// The outcomes with which freezes, closed accounts and suspended banks would refuse a payment
    /// or a hold between these accounts.
    fn blocks(&self, caller: Caller, payer: AccountState, payee: AccountState) -> Vec<Outcome> {
        let mut refusals = Vec::new();
        for (state, is_frozen) in [
            (payer, payer.status.debits_frozen),
            (payee, payee.status.credits_frozen),
        ] {
            let bank = state.account.bank;
            let is_own = caller == Caller::Operator || caller == Caller::Bank(bank);
            let is_suspended = self.status(bank) != BankStatus::Active;
            for (refusal, applies) in [
                (AccountClosed, state.status.closed),
                (AccountFrozen, is_frozen),
                (BankSuspended, is_suspended),
            ] {
                refusals.extend(applies.then_some(if is_own {
                    refusal
                } else {
                    CounterpartyUnavailable
                }));
            }
        }
        refusals
    }

    /// Checks the rules that apply only to a return. The model does not check the return's
    /// authentication code, and assumes that it is the one that the ledger issued.
    fn refusals_of_return(
        &self,
        caller: Caller,
        time: Timestamp,
        transfer: &Transfer,
    ) -> Vec<Outcome> {
        let Some(original) = original_of(transfer) else {
            return Vec::new();
        };
        let is_old = |it: Original| it.time.0 + 30 * 86_400_000_000_000 < time.0;
        let is_real = self.payments().iter().any(|&(position, time, it)| {
            (position, time, it.id, it.amount)
                == (
                    original.position,
                    original.time,
                    original.id,
                    original.amount,
                )
                && (it.debit, it.credit) == (transfer.credit, transfer.debit)
        });
        let mut returned = 0;
        let mut first_senders = BTreeMap::new();
        for (.., sender, earlier) in &self.history {
            if let Some(of) = original_of(earlier).filter(|&of| !is_old(of)) {
                first_senders.entry(of.position).or_insert(*sender);
                returned += if of == original {
                    u128::from(earlier.amount)
                } else {
                    0
                };
            }
        }
        let counted = first_senders
            .values()
            .filter(|&&sender| sender == caller)
            .count();
        let is_at_limit = matches!(caller, Caller::Bank(bank) if counted >= self.limit(bank, Limit::ReturnedPayments));
        let refusals = [
            (ReturnTooLate, is_old(original)),
            (OriginalNotFound, !is_real),
            (
                ReturnExceedsOriginal,
                returned + u128::from(transfer.amount) > original.amount.into(),
            ),
            (TooManyReturns, returned == 0 && is_at_limit),
        ];
        refusals
            .into_iter()
            .filter_map(|(refusal, applies)| applies.then_some(refusal))
            .collect()
    }

    pub fn set_limit(&mut self, caller: Caller, change: SetLimit) -> Outcome {
        if caller != Caller::Operator {
            return NotPermitted;
        }
        self.changes.push(change);
        Accepted
    }

    fn limit(&self, bank: BankId, limit: Limit) -> usize {
        self.setting(bank, limit).unwrap_or(limit.built_in()) as usize
    }

    fn setting(&self, bank: BankId, limit: Limit) -> Option<u64> {
        let last = |bank| {
            self.changes
                .iter()
                .rfind(|it| (it.bank, it.limit) == (bank, limit))?
                .value
        };
        last(Some(bank)).or(last(None))
    }

    fn is_at_undated_limit(&self, caller: Caller, request: &[Transfer]) -> bool {
        // No limit is set for bank 0, so the operator gets the default.
        let bank = BankId(caller.number().saturating_sub(1) as u32);
        let count = self.undated.iter().filter(|&&it| it == caller).count();
        if self.level >= Level::V6 {
            let new = request.iter().filter(|it| it.id != TransferId::NIL).count();
            return count + new > self.limit(bank, Limit::UndatedIds);
        }
        let has_archive = self
            .controls
            .iter()
            .any(|it| matches!(it.1, Control::Archived { .. }));
        has_archive && count >= self.limit(bank, Limit::UndatedIds)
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
        let has_share = self.level >= Level::V7 && self.setting(bank, Limit::OpenHolds).is_none();
        let for_others = if has_share { 2 * own } else { 0 };
        own >= self.limit(bank, Limit::OpenHolds)
            || own >= self.limit(bank, Limit::ReservedHolds)
                && total + for_others >= self.limit(bank, Limit::TotalOpenHolds)
    }

    /// The holds to expire next: every queue's first overdue hold, then every queue's second, and
    /// so on. The queue that has been overdue longest goes first in each round.
    pub fn due(&self, now: Timestamp, limit: usize) -> Vec<Transfer> {
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        for (deadline, sender, hold) in self
            .holds_with_senders()
            .into_iter()
            .filter(|(deadline, _, hold)| self.due_at(*deadline, hold) <= now)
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
                holds.iter().enumerate().map(|(round, hold)| {
                    ((round, self.due_at(holds[0].0, &holds[0].2), queue), hold)
                }),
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
        let is_at_undated_limit = self.is_at_undated_limit(caller, all);
        for chain in all.split_inclusive(|transfer| !transfer.linked) {
            let before = self.history.clone();
            let start = postings.len();
            let mut failed = false;
            for transfer in chain {
                let duplicate =
                    transfer.id != TransferId::NIL && !self.owned.insert((caller, transfer.id));
                let is_undated = self.level >= Level::V4
                    && transfer.id != TransferId::NIL
                    && (transfer.created_at.is_none() || self.level >= Level::V5);
                let outcome = match (duplicate, failed) {
                    (true, _) => DuplicateId,
                    _ if is_undated && is_at_undated_limit => {
                        self.owned.remove(&(caller, transfer.id));
                        TooManyUndatedIds
                    }
                    _ if transfer.created_at > Some(Timestamp(time.0 + 3_600_000_000_000)) => {
                        TooOld
                    }
                    (_, true) => ChainFailed,
                    _ => self.check_transfer(caller, time, transfer, &self.history[before.len()..]),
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
                        previous: mendlog_ledger::PackedLink::of(account_head.newest),
                        ordinal: account_head.count + 1,
                        bank: account_head.state.account.bank,
                        balance: account_head.state.balance + change,
                    })
                };
                let posting = Posting {
                    outcome,
                    debit: link(transfer.debit, -moved),
                    credit: link(transfer.credit, moved),
                    moved: if outcome == Accepted { moved as u64 } else { 0 },
                    closed_hold: closed_hold.map(|it| it.0).filter(|_| outcome == Accepted),
                    keeps_id: is_undated && !duplicate && !is_at_undated_limit,
                };
                self.undated.extend(posting.keeps_id.then_some(caller));
                if outcome == Accepted {
                    self.history
                        .push((first + postings.len() as u64, time, caller, *transfer));
                } else if !std::mem::replace(&mut failed, true) {
                    self.history = before.clone();
                    for undone in &mut postings[start..] {
                        *undone = Posting {
                            keeps_id: undone.keeps_id,
                            ..ChainFailed.into()
                        };
                    }
                }
                postings.push(posting);
            }
        }
        postings
    }

    /// Checks a transfer against the rules. `chain` holds the transfers that have already been
    /// accepted in the same chain.
    fn check_transfer(
        &self,
        caller: Caller,
        time: Timestamp,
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
            .or(own)
            .filter(|it| self.level < Level::V4 || !moves(transfer) || time < it.0);
        let is_hold_id_in_use = holds.iter().any(|(.., hold)| {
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
        let position = self.position(transfer.debit).unwrap();
        let owed = (position.totals.sent + position.held).cast_signed()
            - position.totals.received.cast_signed();
        let passes_cap = position.cap.is_some_and(|cap| owed + amount > cap.into());
        let blocks = self.blocks(caller, payer, payee);
        let refusals = [
            (
                NetDebitCapExceeded,
                !closes && payer.account.bank != payee.account.bank && passes_cap,
            ),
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
                matches!(transfer.kind, TransferKind::Hold { .. }) && is_hold_id_in_use,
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
            .chain(blocks.into_iter().filter(|_| !closes || moves(transfer)))
            .chain(self.refusals_of_return(caller, time, transfer))
            .min_by_key(|&refusal| match refusal as u8 {
                number @ 16..=22 => (HoldMismatch as u8, number),
                number => (number, 0),
            })
            .unwrap_or(Accepted)
    }

    pub fn account_head(&self, id: AccountId) -> Option<AccountHead> {
        let held = self
            .holds()
            .iter()
            .filter(|(_, hold)| hold.debit == id)
            .map(|(_, hold)| hold.amount)
            .sum();
        let mut state = AccountState {
            account: *self.accounts.get(&id)?,
            balance: 0,
            held,
            status: AccountStatus::default(),
        };
        for (_, control) in self.controls.iter().filter(|it| it.1.account() == Some(id)) {
            match *control {
                Control::FreezeAccount {
                    debits, credits, ..
                } => {
                    state.status.debits_frozen = debits;
                    state.status.credits_frozen = credits;
                }
                Control::SetOverdraftLimit { limit, .. } => state.account.overdraft_limit = limit,
                _ => state.status.closed = true,
            }
        }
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

fn original_of(transfer: &Transfer) -> Option<Original> {
    match transfer.kind {
        TransferKind::Return { original, .. } => Some(original),
        _ => None,
    }
}

fn moves(transfer: &Transfer) -> bool {
    matches!(
        transfer.kind,
        TransferKind::Immediate | TransferKind::Post { .. } | TransferKind::Return { .. }
    )
}
