//! A reference model of the ledger, written from `ledger.proto` to be obviously correct rather than
//! fast.
//!
//! It uses the product's data types but none of its logic. For example, it rolls a failed chain
//! back by restoring a copy of the whole state.

pub(super) mod loading;
mod shared_ids;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, AccountRange, AccountState, AccountStatus, BankId, BankPosition, BankState,
    BankStatus, Caller, Control, Currency, Cycle, CycleStart, IncarnationFlags, Limit, MacKey,
    Operation, Original, Outcome, RecordStore, RequestId, SetLimit, StoreName, StoreState,
    Transfer, TransferId, TransferKind,
};
use mendlog_state::{BankLimits, Entry, LimitValue, Returnable};

use self::shared_ids::SharedIdsModel;
pub(crate) use self::shared_ids::{Owner, Sender};
use super::approvals::ApprovalsModel;
use super::id_window::{WindowModel, date_in};
use super::scheme::SchemeModel;
use super::unused_ids::OldIdsModel;
use crate::{KEY_SEED, seconds};

/// The ledger's expected state after some prefix of the log.
#[derive(Default)]
pub(crate) struct Model {
    money: Money,
    pub(crate) window: WindowModel,
    pub(crate) old_ids: OldIdsModel,
    pub(crate) approvals: ApprovalsModel,
    shared: SharedIdsModel,
    pub(crate) loading: loading::LoadingModel,
    /// For each transfer ID except the nil ID, the sender and position of every entry that used the
    /// ID and came to own it, oldest first.
    owners: BTreeMap<TransferId, Vec<(Caller, Position)>>,
    /// The position and sender of every entry that owns its ID for good.
    pub(crate) kept: BTreeMap<Position, Caller>,
    /// The names that duplicates have spent from level 6: a sender, an ID, and its date or none.
    spent: BTreeSet<(Caller, TransferId, Option<Timestamp>)>,
    /// The position and sender of every duplicate that has spent a name for good.
    spent_for_good: BTreeMap<Position, Caller>,
    /// The entries whose IDs a level below 6 lets the window forget, although they have no date in them.
    forgettable: BTreeSet<Position>,
    /// How many of each sender's kept IDs are of version 8, and came with a date.
    imported: BTreeMap<Caller, u64>,
    /// The deadline of every hold that has ever been accepted, grouped by the hold's ID and
    /// accounts.
    timeouts: BTreeMap<HoldName, Vec<Timestamp>>,
    pub(crate) opened_at: BTreeMap<AccountId, Position>,
    /// What the debited bank would have been told, for each of the operator's transfers that an
    /// account's or a bank's standing stopped from level 5.
    pub(crate) told_to_payer: BTreeMap<Position, Outcome>,
    /// What each accepted sweep moved.
    pub(crate) swept: BTreeMap<Position, u64>,
    cycles: Vec<Cycle>,
    /// Each accepted immediate transfer and post, by position, with the time and the log
    /// incarnation in which it was logged.
    payments: BTreeMap<Position, (Transfer, Timestamp, u64)>,
    /// The position of the latest accepted hold of each name.
    placed: BTreeMap<HoldName, Position>,
    /// The position of each posted hold's post, by the hold's.
    posts: BTreeMap<Position, Position>,
    /// For each restore or recovery, the kept positions that it could not vouch for, and its
    /// incarnation. From level 3, the MACs of the payments there are of that incarnation.
    doubted: Vec<(Range<Position>, u64)>,
    /// The key for the message authentication codes (MACs) by which a return proves its original
    /// payment. These codes are the only thing that the model computes with the product's own code.
    pub(super) mac_key: Option<MacKey>,
    founding_level: Level,
}

/// What identifies a hold to a post, void or expiry: its ID, debit account and credit account.
pub(crate) type HoldName = (TransferId, AccountId, AccountId);

/// The ID and accounts of the hold that `transfer` posts, voids or expires. For any other kind of
/// transfer, returns the transfer's own ID and accounts, which identify it if it is a hold.
pub(crate) fn hold_name(transfer: Transfer) -> HoldName {
    (
        transfer.kind.closes().unwrap_or(transfer.id),
        transfer.debit,
        transfer.credit,
    )
}

/// The deadline of the hold that `transfer` places at `time`, if it places one.
pub(crate) fn deadline_of(transfer: Transfer, time: Timestamp) -> Option<Timestamp> {
    match transfer.kind {
        TransferKind::Hold { timeout_seconds } if !transfer.loaded => {
            Some(time + seconds(timeout_seconds.into()))
        }
        TransferKind::Hold { timeout_seconds } | TransferKind::FirmHold { timeout_seconds } => {
            Some(transfer.created_at? + seconds(timeout_seconds.into()))
        }
        _ => None,
    }
}

/// The most that a bank may move or hold in one chain of linked transfers, or overdraw an account
/// by, in the currency's minor units.
const BANK_RANGE: i128 = 1 << 56;

/// The part of the model's state that is rolled back when a chain of linked transfers fails.
#[derive(Clone, Default)]
struct Money {
    accounts: BTreeMap<AccountId, AccountState>,
    open_holds: BTreeMap<HoldName, (Caller, Transfer, Timestamp)>,
    /// The time from which each hold cannot be posted, which a release does not bring forward.
    post_before: BTreeMap<HoldName, Timestamp>,
    /// Every accepted change of a limit, in order.
    limit_changes: Vec<SetLimit>,
    /// The log incarnation that the last restore began, or 0 if there has been no restore.
    incarnation: u64,
    /// Whether the ledger has been restored and the operator has not yet reopened it for writes.
    closed: bool,
    scheme: SchemeModel,
    /// The name of each store that the log records, and whether it is in use.
    stores: Vec<(StoreName, bool)>,
    level: Level,
}

impl Model {
    /// The model of an empty ledger that was founded at `level`.
    pub(crate) fn new(level: Level) -> Self {
        let mut model = Self::default();
        model.money.level = level;
        model.founding_level = level;
        model
    }

    /// The first position of `log` at level 4, from which a leaf hides a lack of funds.
    pub(crate) fn masked_from(&self, log: &[Entry]) -> Option<Position> {
        let level_set_by = |entry: &Entry| entry.result?.0.raises_level();
        let is_final =
            |it: &&Entry| level_set_by(it).max(Some(self.founding_level)) >= Some(Level::V4);
        log.iter().find(is_final).map(|entry| entry.position)
    }

    /// Takes note of an accepted change that the primary made to the set of stores.
    pub(crate) fn record_store(&mut self, change: RecordStore) {
        let index = usize::from(change.index);
        let old = index..self.money.stores.len().min(index + 1);
        let new = (change.record).map(|it| (it.name, it.state == StoreState::InUse));
        self.money.stores.splice(old, new);
    }

    pub(crate) fn level(&self) -> Level {
        self.money.level
    }

    pub(crate) fn account(&self, id: AccountId) -> Option<AccountState> {
        self.money.accounts.get(&id).copied()
    }

    pub(crate) fn may_see(&self, caller: Caller, id: AccountId) -> bool {
        self.account(id).is_some_and(|state| owns(caller, state))
    }

    /// Whether the ledger is closed after a restore, so that only controls may be logged.
    pub(crate) fn is_closed(&self) -> bool {
        self.money.closed
    }

    /// The refusal that the next entry must get, if the last restore's plan has logged it to keep one.
    pub(crate) fn kept_refusal(&self, entry: &Entry) -> Option<Outcome> {
        self.refusal_kept_by(entry.request?)
    }

    /// The refusal that such a plan asks for each of the `operations` of the request that starts
    /// with `entry`.
    pub(crate) fn asked_refusals(
        &self,
        entry: &Entry,
        operations: &[Operation],
    ) -> Option<Vec<Outcome>> {
        let refusal = self.kept_refusal(entry)?;
        let id = entry.request?;
        let [culprit, before, after] =
            [(id.client.0 >> 72) as u64, id.number >> 32, id.number >> 48]
                .map(|it| usize::from(it as u16).checked_sub(1));
        let age = |it: &Transfer| [it.created_at, date_in(it.id)].into_iter().flatten().min();
        let transfers = Vec::from_iter(operations.iter().filter_map(Operation::as_transfer));
        let mut asked = Vec::new();
        for chain in transfers.split_inclusive(|it| !it.linked) {
            for (nth, member) in chain.iter().enumerate() {
                let is_before =
                    age(member).is_some() && age(member) <= before.and_then(|it| age(chain[it]));
                let is_after = after.is_some_and(|it| member.created_at >= chain[it].created_at);
                asked.push(match culprit {
                    _ if is_before || is_after => Outcome::TooOld,
                    Some(other) if other != nth => Outcome::ChainFailed,
                    _ => refusal,
                });
            }
        }
        Some(asked)
    }

    fn refusal_kept_by(&self, id: RequestId) -> Option<Outcome> {
        let client = id.client.0.to_be_bytes();
        let is_plans = self.is_closed()
            && client.starts_with(b"again")
            && client.ends_with(&self.money.incarnation.to_be_bytes());
        Outcome::from_number(client[7]).filter(|&it| is_plans && it != Outcome::Accepted)
    }

    /// The ID and deadline of each open hold.
    pub(crate) fn deadlines(&self) -> impl Iterator<Item = (TransferId, Timestamp)> {
        self.money
            .open_holds
            .iter()
            .map(|(&(id, ..), &(.., deadline))| (id, deadline))
    }

    /// Whether a hold that `expiry` names had timed out by `time`, whether or not the hold is still
    /// open.
    pub(crate) fn was_due(&self, expiry: Transfer, time: Timestamp) -> bool {
        self.timeouts
            .get(&hold_name(expiry))
            .is_some_and(|deadlines| deadlines.iter().any(|&it| it <= time))
    }

    /// The position of the open hold that a sender placed under an ID.
    pub(crate) fn open_hold(&self, sender: Caller, id: TransferId) -> Option<Position> {
        let mut holds = self.money.open_holds.iter();
        let (name, _) = holds.find(|(_, it)| (it.0, it.1.id) == (sender, id))?;
        Some(self.placed[name])
    }

    /// The sender and position of every entry that used this ID and was not refused as a duplicate,
    /// oldest first.
    pub(crate) fn owners(&self, id: TransferId) -> &[(Caller, Position)] {
        self.owners.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The expected answer to a read of limits.
    pub(crate) fn limits(&self, caller: Caller, asked: Option<BankId>) -> Vec<BankLimits> {
        let money = &self.money;
        let view = |bank: Option<BankId>| BankLimits {
            bank,
            limits: Limit::ALL.map(|limit| LimitValue {
                limit,
                value: money.limit(bank, limit),
                is_set: money.setting(bank, limit).is_some(),
            }),
            open_holds: money.holds_of(bank),
            undated_ids: self.undated_ids(bank.map_or(Caller::Operator, Caller::Bank)),
        };
        match (caller, asked) {
            (Caller::Bank(own), _) if asked.is_some_and(|asked| asked != own) => Vec::new(),
            (Caller::Bank(bank), _) | (Caller::Operator, Some(bank)) => vec![view(Some(bank))],
            (Caller::Operator, None) => {
                let changed = money.limit_changes.iter().filter_map(|change| change.bank);
                let banks: BTreeSet<BankId> = changed.chain(money.hold_senders()).collect();
                let is_listed = |it: &BankLimits| {
                    it.open_holds > 0 || it.limits.iter().any(|limit| limit.is_set)
                };
                [view(None)]
                    .into_iter()
                    .chain(banks.into_iter().map(Some).map(view).filter(is_listed))
                    .collect()
            }
        }
    }

    pub(crate) fn open_cycle(&self) -> CycleStart {
        self.cycles
            .last()
            .map_or(CycleStart::FIRST, |last| CycleStart {
                number: last.start.number + 1,
                position: last.last + 1,
                time: last.closed_at,
            })
    }

    /// The expected answer to a read of banks' settlement positions.
    pub(crate) fn banks(&self, caller: Caller, asked: Option<BankId>) -> Vec<BankState> {
        let Money {
            accounts, scheme, ..
        } = &self.money;
        let view = |bank| {
            let mut currencies = self.money.currencies(bank);
            currencies.extend(scheme.caps.keys().filter(|it| it.0 == bank).map(|it| it.1));
            BankState {
                bank,
                status: scheme.status(bank),
                own_accounts: scheme.own_accounts.get(&bank).copied().unwrap_or(0),
                account_range: scheme.ranges.get(&bank).copied(),
                receiving: scheme.receiving(bank),
                debts: scheme.debts_of(bank).collect(),
                positions: currencies
                    .into_iter()
                    .map(|it| self.money.position(bank, it))
                    .collect(),
            }
        };
        match (caller, asked) {
            (Caller::Bank(own), _) if asked.is_some_and(|asked| asked != own) => Vec::new(),
            (Caller::Bank(bank), _) | (Caller::Operator, Some(bank)) => vec![view(bank)],
            (Caller::Operator, None) => {
                let mut banks: BTreeSet<_> = accounts.values().map(|it| it.account.bank).collect();
                banks.extend(scheme.caps.keys().map(|it| it.0));
                banks.extend(scheme.ranges.keys());
                let choosers = scheme
                    .receiving
                    .iter()
                    .filter(|it| it.1.firm_only || it.1.signed_off);
                banks.extend(choosers.map(|it| it.0));
                banks.extend(
                    scheme
                        .statuses
                        .keys()
                        .filter(|&&it| scheme.status(it) != BankStatus::Active),
                );
                banks.into_iter().map(view).collect()
            }
        }
    }

    /// The expected answer to a read of a closed settlement cycle.
    pub(crate) fn cycle(
        &self,
        caller: Caller,
        number: Option<u64>,
        asked: Option<BankId>,
    ) -> Option<Cycle> {
        let is_wanted = |cycle: &&Cycle| number.is_none_or(|number| number == cycle.start.number);
        let mut cycle = self.cycles.iter().rfind(is_wanted)?.clone();
        cycle
            .totals
            .retain(|it| asked.is_none_or(|asked| asked == it.bank));
        cycle
            .totals
            .retain(|it| caller == Caller::Operator || caller == Caller::Bank(it.bank));
        Some(cycle)
    }

    /// The expected answer to a read of the details that are needed to return the payment at
    /// `position`.
    pub(crate) fn returnable(
        &self,
        caller: Caller,
        position: Position,
        now: Timestamp,
    ) -> Option<Returnable> {
        let post = self.posts.get(&position).copied();
        self.describe_payment(caller, post.unwrap_or(position), post.is_some(), now)
    }

    /// The details of the payment at `position`, under its own ID or, if `by_hold`, its hold's.
    fn describe_payment(
        &self,
        caller: Caller,
        position: Position,
        by_hold: bool,
        now: Timestamp,
    ) -> Option<Returnable> {
        let &(payment, time, logged_in) = self.payments.get(&position)?;
        let doubt = self.doubted.iter().rfind(|it| it.0.contains(&position));
        let doubt = doubt.filter(|_| self.money.level >= Level::SAFEGUARDS);
        let incarnation = doubt.map_or(logged_in, |it| it.1);
        let mut original = Original {
            id: if by_hold {
                payment.kind.closes()?
            } else {
                payment.id
            },
            position,
            time,
            amount: payment.amount,
            mac: 0,
        };
        original.mac = self
            .mac_key?
            .mac(&original, payment.debit, payment.credit, incarnation);
        let remaining = payment.amount - self.money.scheme.returned(original) as u64;
        let is_party = self.may_see(caller, payment.debit) || self.may_see(caller, payment.credit);
        is_party.then_some(Returnable {
            original,
            debit: payment.credit,
            credit: payment.debit,
            remaining: if self.money.scheme.is_too_late(original, now) {
                0
            } else {
                remaining
            },
        })
    }

    /// Whether a transfer is a return that quotes a real payment correctly, with the payment's
    /// debit and credit accounts swapped.
    fn is_genuine_return(&self, transfer: Transfer, now: Timestamp) -> bool {
        let TransferKind::Return { original, .. } = transfer.kind else {
            return false;
        };
        [false, true]
            .into_iter()
            .filter_map(|by_hold| {
                self.describe_payment(Caller::Operator, original.position, by_hold, now)
            })
            .any(|real| {
                (real.original, real.debit, real.credit)
                    == (original, transfer.debit, transfer.credit)
            })
    }

    /// Derives `mac_key`, the key that authenticates returnable payments, if `id` is the operator's
    /// first request. Call this before running each request.
    pub(crate) fn note_request(&mut self, id: RequestId, time: Timestamp) {
        if id.caller == Caller::Operator && self.refusal_kept_by(id).is_none() {
            self.mac_key
                .get_or_insert_with(|| MacKey::derive(id, time, Some(&KEY_SEED)));
        }
    }

    fn control(
        &mut self,
        caller: Caller,
        position: Position,
        time: Timestamp,
        control: Control,
    ) -> Outcome {
        let start = self.open_cycle();
        if caller == Caller::Operator
            && let Err(refusal) = self.approvals.control(control, time)
        {
            return refusal;
        }
        let level = self.level();
        let has_accounts = !self.money.accounts.is_empty();
        let outcome = self.money.control(caller, time, control);
        let levels = [self.founding_level, level, self.level()];
        self.old_ids
            .note_levels(levels, position, self.window.horizon);
        if level < Level::V5 && self.level() >= Level::V5 {
            self.window.carried = self.window.horizon.position + 1..position;
            let horizon = self.window.horizon;
            let holds = self.money.open_holds.values();
            self.window.carried_holds = holds
                .filter(|it| date_in(it.1.id).is_none_or(|date| date > horizon.time))
                .filter_map(|it| self.open_hold(it.0, it.1.id))
                .filter(|&it| it <= horizon.position)
                .collect();
        }
        match control {
            _ if outcome != Outcome::Accepted => {}
            _ if self.loading.control(control, has_accounts) != Outcome::Accepted => {
                return Outcome::NotPermitted;
            }
            Control::Restored(restored) => {
                let count = IncarnationFlags::voided_seals(restored.incarnation, position);
                let first = Position(position.0.saturating_sub(count));
                self.doubted.push((first..position, restored.incarnation));
            }
            Control::CloseCycle { cycle } if cycle != 0 && cycle != start.number => {
                return Outcome::NotPermitted;
            }
            Control::CloseCycle { .. } => {
                let most = self.money.limit(None, Limit::UnsettledCycles);
                let Some(totals) = self.money.scheme.close_cycle(start.number, most) else {
                    return Outcome::TooManyUnsettledCycles;
                };
                self.cycles.push(Cycle {
                    start,
                    last: position,
                    closed_at: time,
                    totals,
                });
            }
            Control::SetBankStatus {
                status: BankStatus::Releasing,
                ..
            } => {
                for (&name, &(.., deadline)) in &self.money.open_holds {
                    self.timeouts.entry(name).or_default().push(deadline);
                }
            }
            _ => {}
        }
        outcome
    }

    /// Runs one request, or one expiry, whose entries start with `entry`. Returns their outcomes.
    pub(crate) fn run(
        &mut self,
        caller: Caller,
        entry: &Entry,
        operations: &[Operation],
    ) -> Vec<Outcome> {
        let first = entry.position;
        let time = entry.time;
        let author = entry.author.as_deref().copied();
        let first_transfer = operations[0].as_transfer();
        if first_transfer.is_some_and(|it| it.loaded) {
            return self.load(entry, operations);
        }
        let is_shut_out =
            self.loading.is_closed() && (caller != Caller::Operator || first_transfer.is_some());
        let kept_refusals = self.asked_refusals(entry, operations);
        let withheld = match (&kept_refusals, entry.sender()) {
            (Some(asked), _) => asked.iter().copied().map(Some).collect(),
            _ if is_shut_out => vec![Some(Outcome::NotPermitted); operations.len()],
            (None, Some(Caller::Operator)) => {
                self.approvals
                    .review(author, (first, time), operations, self.level())
            }
            _ => vec![None; operations.len()],
        };
        if withheld[0] == Some(Outcome::Proposed) {
            return vec![Outcome::Proposed; operations.len()];
        }
        let is_linked =
            |operation: &Operation| matches!(operation, Operation::Transfer(t) if t.linked);
        let ids = operations
            .iter()
            .filter_map(|it| Some(it.as_transfer()?.id));
        let held: BTreeSet<TransferId> = match self.window.horizon.epochs {
            0 => BTreeSet::new(),
            _ => ids
                .filter(|&id| self.open_hold(caller, id).is_some())
                .collect(),
        };
        let sender = (caller, author.is_some());
        let refuses_undated = kept_refusals.is_none() && self.is_at_limit(sender, operations, time);
        let verifies_ids = kept_refusals.is_none() && self.level() >= Level::V6;
        let transfers = operations.iter().filter_map(Operation::as_transfer);
        let unshared: BTreeSet<TransferId> = transfers
            .map(|it| it.id)
            .filter(|&id| {
                verifies_ids && caller != Caller::Operator && self.is_unshared(caller, id)
            })
            .collect();
        let may_be_operators = |it: Transfer| {
            it.kind.closes().is_none() && !it.id_checked && unshared.contains(&it.id)
        };
        // The operations, with the amount that each sweep came to.
        let mut sized = operations.to_vec();
        // A bank's hold owns its ID in every request that begins while it is open.
        let transfers = operations.iter().filter_map(Operation::as_transfer);
        let held_by_owner = BTreeMap::from_iter(transfers.filter_map(|&it| {
            let owner = self.owner_of(sender, it);
            let Owner::Sender(bank) = owner else {
                return None;
            };
            let hold = (bank != caller).then(|| self.open_hold(bank, it.id))?;
            Some(((owner, it.id), hold?))
        }));
        let mut outcomes = Vec::new();
        for chain in operations.split_inclusive(|operation| !is_linked(operation)) {
            let start = outcomes.len();
            let before = (chain.len() > 1).then(|| self.money.clone());
            let mut failed = false;
            let mut chain_total = 0;
            let links = Vec::from_iter(chain.iter().filter_map(Operation::as_transfer).copied());
            let is_undated = |it| self.is_undated(sender, it, time);
            let may_be_early = |it: Transfer| {
                self.old_ids.has_unchecked_early_ids()
                    && date_in(it.id).is_some()
                    && it.kind.closes().is_none()
                    && !self.window.is_before(it)
            };
            let is_unverifiable = |&it: &Transfer| {
                may_be_operators(it)
                    || !it.id_checked && may_be_early(it)
                    || !it.id_checked && is_undated(it) && self.may_have_forgotten(sender, it)
            };
            let chain_refusal = if verifies_ids && links.iter().any(is_unverifiable) {
                Some(Outcome::IdUnverifiable)
            } else {
                let meets_limit = refuses_undated && links.iter().any(|&it| is_undated(it));
                (meets_limit && self.level() >= Level::V5).then_some(Outcome::TooManyUndatedIds)
            };
            for operation in chain {
                let id_refusal = operation.as_transfer().and_then(|&transfer| {
                    let at = (first + outcomes.len() as u64, time);
                    let hold = held_by_owner.get(&(self.owner_of(sender, transfer), transfer.id));
                    let shared_use = hold.copied().or(self.shared_use(sender, transfer));
                    let is_taken = self.is_taken(caller, transfer);
                    let refusal = if held.contains(&transfer.id) {
                        Some(Outcome::DuplicateId)
                    } else if shared_use.is_some() && !is_taken {
                        self.lose(sender, transfer, at);
                        Some(Outcome::DuplicateId)
                    } else if chain_refusal.is_some()
                        && !is_taken
                        && (!self.window.is_before(transfer) || may_be_operators(transfer))
                    {
                        chain_refusal
                    } else {
                        self.claim(sender, transfer, at, refuses_undated)
                    };
                    self.share(sender, transfer, at, (shared_use, refusal));
                    refusal
                });
                if let Some(refusal) = withheld[outcomes.len()] {
                    outcomes.push(id_refusal.unwrap_or(refusal));
                    continue;
                }
                let outcome = match *operation {
                    Operation::Account(account) => {
                        let outcome = self.money.open(caller, account);
                        if outcome == Outcome::Accepted {
                            self.opened_at
                                .insert(account.id, first + outcomes.len() as u64);
                        }
                        outcome
                    }
                    Operation::Control(control) => {
                        self.control(caller, first + outcomes.len() as u64, time, control)
                    }
                    Operation::Transfer(_) if id_refusal.is_some() || failed => {
                        id_refusal.unwrap_or(Outcome::ChainFailed)
                    }
                    Operation::Transfer(transfer) => {
                        let transfer = self.money.size_sweep(transfer);
                        sized[outcomes.len()] = Operation::Transfer(transfer);
                        if !matches!(transfer.kind, TransferKind::Void { .. }) {
                            chain_total += i128::from(transfer.amount);
                        }
                        let is_genuine = self.is_genuine_return(transfer, time);
                        self.money
                            .transfer(caller, time, transfer, chain_total, is_genuine)
                    }
                };
                failed |= outcome != Outcome::Accepted;
                outcomes.push(outcome);
            }
            if let Some(before) = before.filter(|_| failed) {
                self.money = before;
                let undone = outcomes[start..]
                    .iter_mut()
                    .filter(|outcome| **outcome == Outcome::Accepted);
                undone.for_each(|outcome| *outcome = Outcome::ChainFailed);
            }
        }
        self.old_ids.has_checked_early |= operations[0].raises_level() >= Some(Level::V6)
            && entry
                .request
                .is_some_and(|it| it.client.0.to_be_bytes().starts_with(b"early-id"));
        for (nth, operation) in operations.iter().enumerate() {
            if let (&Operation::Transfer(transfer), Outcome::DuplicateId) =
                (operation, outcomes[nth])
                && self.level() >= Level::V6
            {
                self.spend(sender, transfer, (first + nth as u64, time));
            }
        }
        if self.level() >= Level::V6
            && entry.sender() == Some(Caller::Operator)
            && author.is_none()
            && operations[0]
                .as_transfer()
                .is_some_and(|it| it.id != TransferId::NIL)
        {
            self.old_ids.unshared_through = first + (operations.len() as u64 - 1);
        }
        for (nth, (operation, &outcome)) in sized.iter().zip(&outcomes).enumerate() {
            if let (Operation::Transfer(sweep), Outcome::Accepted) = (operation, outcome)
                && sweep.terms.up_to.is_some()
            {
                self.swept.insert(first + nth as u64, sweep.amount);
            }
            if let (Operation::Transfer(transfer), 16..=18) = (operation, outcome as u8)
                && author.is_some()
                && withheld[nth].is_none()
                && self.level() >= Level::V5
                && let Some((debit, credit)) = self
                    .account(transfer.debit)
                    .zip(self.account(transfer.credit))
                && let Some(told) = self.money.scheme.status_refusal(
                    Caller::Bank(debit.account.bank),
                    debit,
                    credit,
                )
            {
                self.told_to_payer.insert(first + nth as u64, told);
            }
            if let (&Operation::Transfer(transfer), Outcome::Accepted) = (operation, outcome) {
                self.note_accepted(transfer, first + nth as u64, time);
            }
        }
        outcomes
    }

    /// Remembers a payment or a hold that has been accepted for good.
    fn note_accepted(&mut self, transfer: Transfer, position: Position, time: Timestamp) {
        let name = hold_name(transfer);
        if matches!(
            transfer.kind,
            TransferKind::Immediate | TransferKind::Post { .. }
        ) {
            self.payments
                .insert(position, (transfer, time, self.money.incarnation));
            if transfer.kind.closes().is_some() {
                self.posts.insert(self.placed[&name], position);
            }
        }
        if let Some(deadline) = deadline_of(transfer, time) {
            self.placed.insert(name, position);
            self.timeouts.entry(name).or_default().push(deadline);
        }
    }

    /// Judges a transfer's ID and dates, and returns the refusal that they earn, if any. Records the
    /// entry if it comes to own the ID. The nil ID, which expiries have, is never recorded.
    fn claim(
        &mut self,
        sender @ (caller, _): (Caller, bool),
        transfer: Transfer,
        (position, time): (Position, Timestamp),
        refuses_undated: bool,
    ) -> Option<Outcome> {
        if transfer.id == TransferId::NIL {
            return None;
        }
        if self.is_taken(caller, transfer) {
            // One that loses to the operator is still its own sender's first use of the ID.
            if self
                .uses_among(Owner::Sender(caller), transfer.id)
                .next()
                .is_none()
                && !self.is_spent(caller, transfer)
            {
                self.owners
                    .entry(transfer.id)
                    .or_default()
                    .push((caller, position));
            }
            return Some(Outcome::DuplicateId);
        }
        let is_too_old = self.window.is_too_old(transfer, time, self.level())
            && (!self.is_closed() || self.window.is_before(transfer));
        let is_level_5 = self.level() >= Level::V5;
        if is_level_5 || !is_too_old && self.level() >= Level::V4 {
            let by_date = !is_level_5 || self.names_by_date(sender, transfer);
            let is_before_window = transfer
                .created_at
                .is_some_and(|it| it <= self.window.horizon.time);
            match self.window.refusing_date(transfer, time, by_date) {
                Some(date) => {
                    self.window.rely_on(position, date.max(time));
                    if date_in(transfer.id).is_none() {
                        self.forgettable
                            .extend((self.level() < Level::V6).then_some(position));
                        self.old_ids.note_forgettable(self.level(), caller, time);
                    }
                }
                None if is_before_window && (refuses_undated || by_date) => {
                    self.forgettable
                        .extend((self.level() < Level::V6).then_some(position));
                    self.old_ids.note_forgettable(self.level(), caller, time)
                }
                None if refuses_undated => return Some(Outcome::TooManyUndatedIds),
                None => {
                    self.kept.insert(position, caller);
                    let is_line = is_imported_line(&transfer);
                    *self.imported.entry(caller).or_default() += u64::from(is_line);
                }
            }
        }
        let owners = self.owners.entry(transfer.id).or_default();
        owners.push((caller, position));
        is_too_old.then_some(Outcome::TooOld)
    }

    /// Whether an earlier use among its sender's own IDs makes a transfer a duplicate.
    fn is_taken(&self, caller: Caller, transfer: Transfer) -> bool {
        let uses = |sender| self.uses_among(Owner::Sender(sender), transfer.id);
        self.is_spent(caller, transfer)
            || uses(caller).next().is_some()
            || self.level() < Level::V6
                && transfer.kind.closes().is_none()
                && uses(Caller::Operator).any(|at| at < self.window.carried.end)
    }

    /// Whether a transfer would be a duplicate now, unless that is for an open hold.
    pub(crate) fn is_duplicate(&self, sender: Sender, transfer: Transfer) -> bool {
        self.is_taken(sender.0, transfer) || self.shared_use(sender, transfer).is_some()
    }

    /// Whether no date will refuse a repeat of a transfer that is logged at `time`.
    fn is_undated(&self, sender: Sender, transfer: Transfer, time: Timestamp) -> bool {
        let by_date = self.names_by_date(sender, transfer);
        transfer.id != TransferId::NIL
            && !self.window.is_before(transfer)
            && self.window.refusing_date(transfer, time, by_date).is_none()
    }

    /// Whether a duplicate has spent a transfer's date among the IDs of `owner`, or its random ID by itself.
    fn is_spent(&self, owner: Caller, transfer: Transfer) -> bool {
        let id = transfer.id;
        let date = date_in(id).or(transfer.created_at);
        let is_spent = |name| self.spent.contains(&(owner, id, name));
        let is_recent = date > Some(self.window.horizon.time);
        is_spent(None) && (is_recent || !transfer.named_by_date) || is_recent && is_spent(date)
    }

    /// Has a duplicate spend its name among its owner's IDs, once its request has run.
    fn spend(
        &mut self,
        sender: Sender,
        transfer: Transfer,
        (position, time): (Position, Timestamp),
    ) {
        let (caller, id) = (sender.0, transfer.id);
        let owner @ Owner::Sender(among) = self.owner_of(sender, transfer) else {
            return;
        };
        let first_use = self.uses_among(owner, id).find(|&it| it <= position);
        let is_settled = match first_use {
            Some(at) => self.lasts(owner, id, at),
            None => self.is_spent(among, transfer),
        };
        let name = date_in(id).or(transfer.created_at.filter(|_| transfer.named_by_date));
        let horizon = self.window.horizon;
        let is_too_old = horizon.epochs > 0 && name.is_some_and(|it| it <= horizon.time);
        if is_settled || is_too_old || self.spent.contains(&(among, id, name)) {
            return;
        }
        let refusing_date = name.filter(|&it| it <= self.window.latest_date(time));
        match refusing_date {
            Some(date) => self.window.rely_on(position, date),
            None if !self.is_closed() && self.would_pass_limit(caller, 1, 0) => return,
            None if first_use.is_none() && among == caller => {
                _ = self.kept.insert(position, caller)
            }
            None => _ = self.spent_for_good.insert(position, caller),
        }
        // With no first use among its owner's IDs, the duplicate takes the ID itself.
        match first_use {
            Some(_) => _ = self.spent.insert((among, id, name)),
            None if among == caller => self.owners.entry(id).or_default().push((caller, position)),
            None => self.take_for(owner, id, position, refusing_date),
        }
    }

    /// Whether a transfer would be a duplicate or too old, however far the ID window moved from here.
    /// Only its owner's IDs count, so the answer is the same for a bank and for the operator in its place.
    pub(crate) fn refuses_for_ever(&self, sender: Sender, transfer: Transfer) -> bool {
        let id = transfer.id;
        let date = date_in(id).into_iter().chain(transfer.created_at).min();
        let refuses = |owner, at| {
            self.lasts(owner, id, at) || date.is_some_and(|it| self.window.will_refuse(at, it))
        };
        let owner = self.owner_of(sender, transfer);
        let mut owners = self
            .former_owner(sender, transfer)
            .into_iter()
            .chain([owner]);
        let operator = Owner::Sender(Caller::Operator);
        let mut carried = self.uses_among(operator, id);
        self.window.is_before(transfer)
            || matches!(owner, Owner::Sender(it) if self.is_spent(it, transfer))
            || owners.any(|owner| self.uses_among(owner, id).any(|at| refuses(owner, at)))
            || carried.any(|at| at < self.window.carried.end && refuses(operator, at))
    }

    /// Whether the ledger was at level 6 when it logged the entry at `position`.
    pub(crate) fn was_at_level_6(&self, position: Position) -> bool {
        self.level() >= Level::V6 && self.old_ids.raised_at < Some(position)
    }

    /// Whether a level below 6 gave the answer at `position`, and lets the window forget that ID's owner
    /// without its sender having asked for that.
    pub(crate) fn was_forgotten_by_older_rules(&self, id: TransferId, position: Position) -> bool {
        let mut owners = self.owners(id).iter();
        self.old_ids.raised_at.is_none_or(|it| position < it)
            && owners.any(|it| it.1 <= position && self.forgettable.contains(&it.1))
    }

    /// Whether a lower level may have forgotten a use of a transfer's ID, if that is undated.
    fn may_have_forgotten(&self, (caller, has_author): (Caller, bool), transfer: Transfer) -> bool {
        let debited = self.account(transfer.debit).map(|it| it.account.bank);
        let sent_for = debited.filter(|_| has_author && transfer.kind.closes().is_none());
        let senders = [sent_for.map_or(caller, Caller::Bank), Caller::Operator];
        self.money.limit(bank_of(caller), Limit::UnverifiableIds) == 0
            && self
                .old_ids
                .may_have_forgotten(senders, self.window.horizon)
    }

    /// Whether a sender has no room for the undated IDs of a request.
    fn is_at_limit(
        &self,
        sender @ (caller, _): (Caller, bool),
        operations: &[Operation],
        time: Timestamp,
    ) -> bool {
        let limit = |limit| self.money.limit(bank_of(caller), limit);
        if self.level() < Level::V6 {
            return self.window.bounds_undated
                && self.undated_ids(caller) >= limit(Limit::UndatedIds);
        }
        let would_be_kept = |it: &&Transfer| {
            let by_date = self.names_by_date(sender, **it);
            it.id != TransferId::NIL
                && self.window.refusing_date(**it, time, by_date).is_none()
                && !(by_date && self.window.is_before(**it))
        };
        let transfers = operations.iter().filter_map(Operation::as_transfer);
        let new = Vec::from_iter(transfers.filter(would_be_kept));
        let lines = new.iter().filter(|it| is_imported_line(it)).count();
        self.would_pass_limit(caller, new.len() as u64, lines as u64)
    }

    /// Whether `added` more undated IDs, of which `lines` are an import's, are too many from level 6.
    fn would_pass_limit(&self, caller: Caller, added: u64, lines: u64) -> bool {
        let limit = |limit| self.money.limit(bank_of(caller), limit);
        let total = (self.kept.len() + self.spent_for_good.len()) as u64 + added;
        // Counting the caller's own takes long, and cannot matter while all callers' together fit.
        let lowest = limit(Limit::UndatedIds).min(limit(Limit::TotalUndatedIds));
        if total <= lowest {
            return false;
        }
        let own = added + self.kept_by(caller);
        let lines = lines + self.imported.get(&caller).unwrap_or(&0);
        own - lines + lines.div_ceil(100) > limit(Limit::UndatedIds)
            || total > limit(Limit::TotalUndatedIds) && own > limit(Limit::ReservedUndatedIds)
    }

    /// Whether a transfer is named by its date. At level 5 the operator had to choose that for
    /// everyone who could repeat it.
    fn names_by_date(&self, (caller, has_author): (Caller, bool), transfer: Transfer) -> bool {
        if self.level() >= Level::V6 {
            return transfer.named_by_date && date_in(transfer.id).is_none();
        }
        let has_choice = |bank| self.money.setting(bank, Limit::IdWithDate) == Some(1);
        let debited = self.account(transfer.debit).map(|it| it.account.bank);
        let is_shared = has_author && transfer.kind.closes().is_none();
        match caller {
            Caller::Bank(bank) => has_choice(Some(bank)),
            Caller::Operator => {
                has_choice(None) && (!is_shared || debited.is_some() && has_choice(debited))
            }
        }
    }

    /// Whether the entry at `position`, which came to own `id`, still does after the ID window.
    pub(crate) fn keeps(&self, id: TransferId, position: Position) -> bool {
        self.kept.contains_key(&position)
            || self.loading.accepted.contains(&position)
            || self.window.carries(id, position)
    }

    /// How many IDs and names a sender keeps for good.
    fn kept_by(&self, sender: Caller) -> u64 {
        let senders = self.kept.values().chain(self.spent_for_good.values());
        senders.filter(|&&it| it == sender).count() as u64
    }

    fn undated_ids(&self, sender: Caller) -> u64 {
        let all = self.kept_by(sender);
        let imported = self.imported.get(&sender).copied().unwrap_or(0);
        all - imported + imported.div_ceil(100)
    }
}

/// Whether a transfer has a version 8 ID and a date.
fn is_imported_line(transfer: &Transfer) -> bool {
    let bytes = transfer.id.0.to_be_bytes();
    bytes[6] >> 4 == 8 && bytes[8] >> 6 == 2 && transfer.created_at.is_some()
}

fn bank_of(caller: Caller) -> Option<BankId> {
    match caller {
        Caller::Bank(bank) => Some(bank),
        Caller::Operator => None,
    }
}

fn owns(caller: Caller, state: AccountState) -> bool {
    caller == Caller::Operator || caller == Caller::Bank(state.account.bank)
}

impl Money {
    fn open(&mut self, caller: Caller, account: Account) -> Outcome {
        if self.accounts.contains_key(&account.id) {
            return Outcome::DuplicateId;
        }
        if let Caller::Bank(bank) = caller {
            let is_admitted = self.currencies(bank).contains(&account.currency);
            if account.bank != bank || account.overdraft_limit > 0 || !is_admitted {
                return Outcome::NotPermitted;
            }
            let [first, last] = AccountRange::ends(self.scheme.ranges.get(&bank).copied());
            if self.level >= Level::SAFEGUARDS && !(first..=last).contains(&account.id.0) {
                return Outcome::NotPermitted;
            }
            if self.scheme.status(bank) != BankStatus::Active {
                return Outcome::BankSuspended;
            }
            let quota = self.limit(Some(bank), Limit::OwnAccounts);
            let opened = self.scheme.own_accounts.entry(bank).or_default();
            if *opened >= quota {
                return Outcome::TooManyAccounts;
            }
            *opened += 1;
        }
        let state = AccountState {
            account,
            balance: 0,
            held: 0,
            status: AccountStatus::default(),
        };
        self.accounts.insert(account.id, state);
        Outcome::Accepted
    }

    /// The currencies in which a bank has an account.
    fn currencies(&self, bank: BankId) -> BTreeSet<Currency> {
        let accounts = self.accounts.values().map(|state| state.account);
        accounts
            .filter(|it| it.bank == bank)
            .map(|it| it.currency)
            .collect()
    }

    fn position(&self, bank: BankId, currency: Currency) -> BankPosition {
        let counts = |hold: &Transfer| {
            let [debit, credit] = [hold.debit, hold.credit].map(|id| self.accounts[&id].account);
            debit.bank == bank && credit.bank != bank && debit.currency == currency
        };
        let holds = self
            .open_holds
            .values()
            .map(|(_, hold, _)| hold)
            .filter(|hold| counts(hold));
        BankPosition {
            totals: self.scheme.totals(bank, currency),
            held: holds.map(|hold| u128::from(hold.amount)).sum(),
            unsettled: (self.scheme.debts_of(bank))
                .filter(|it| it.currency == currency)
                .map(|it| it.amount)
                .sum(),
            cap: self.scheme.caps.get(&(bank, currency)).copied(),
        }
    }

    /// Whether paying or holding `amount` from `debit` to `credit` would take the debit account's
    /// bank over its net debit cap. From level 3, the bank's holds alone must fit in the cap too.
    fn passes_cap(&self, debit: Account, credit: Account, amount: i128, is_hold: bool) -> bool {
        let Some(&cap) = self.scheme.caps.get(&(debit.bank, debit.currency)) else {
            return false;
        };
        let BankPosition {
            totals,
            held,
            unsettled,
            ..
        } = self.position(debit.bank, debit.currency);
        let lasting = held + unsettled + amount as u128;
        let owed = totals.sent + lasting;
        let holds_too_much = is_hold && self.level >= Level::SAFEGUARDS && lasting > cap.into();
        debit.bank != credit.bank && (owed > totals.received + u128::from(cap) || holds_too_much)
    }

    fn amend(&mut self, id: AccountId, change: impl FnOnce(&mut AccountState)) -> Outcome {
        let Some(&(mut state)) = self.accounts.get(&id) else {
            return Outcome::AccountNotFound;
        };
        if state.status.closed {
            return Outcome::AccountClosed;
        }
        change(&mut state);
        if state.status.closed && (state.balance != 0 || state.held != 0) {
            return Outcome::AccountNotEmpty;
        }
        self.accounts.insert(id, state);
        Outcome::Accepted
    }

    /// Changes a bank's status. Changing it to `Releasing` also makes every hold that debits one of
    /// the bank's accounts due at `time`, unless it is due already. A bank cannot leave `Releasing`
    /// while such a hold is still open.
    fn set_status(&mut self, bank: BankId, status: BankStatus, time: Timestamp) -> Outcome {
        let was_releasing = self.scheme.status(bank) == BankStatus::Releasing;
        for (_, hold, deadline) in self.open_holds.values_mut() {
            if self.accounts[&hold.debit].account.bank != bank {
                continue;
            }
            if status == BankStatus::Releasing {
                *deadline = time.min(*deadline);
            } else if was_releasing {
                return Outcome::ReleaseInProgress;
            }
        }
        self.scheme.statuses.insert(bank, status);
        Outcome::Accepted
    }

    fn drop_store(&mut self, name: StoreName, cancel: bool) -> Outcome {
        match self.stores.iter_mut().find(|it| it.0 == name) {
            Some((_, is_in_use)) => *is_in_use = cancel,
            _ => return Outcome::NotPermitted,
        }
        Outcome::Accepted
    }

    fn control(&mut self, caller: Caller, time: Timestamp, control: Control) -> Outcome {
        let is_own =
            matches!(control, Control::SetReceiving { bank, .. } if caller == Caller::Bank(bank));
        if caller != Caller::Operator && !is_own {
            return Outcome::NotPermitted;
        }
        match control {
            Control::SetLimit(it) if it.limit == Limit::IdWithDate && self.level >= Level::V6 => {
                return Outcome::NotPermitted;
            }
            Control::SetLimit(change) => {
                self.limit_changes.push(change);
                if change.limit == Limit::ReturnDays {
                    self.scheme
                        .return_days
                        .push((time, change.value.unwrap_or(30)));
                }
            }
            Control::SetReceiving {
                bank,
                firm_only,
                signed_off,
            } => {
                assert!(self.level >= Level::V4, "{control:?} was logged too soon");
                let choices = self.scheme.receiving.entry(bank).or_default();
                choices.firm_only = firm_only.unwrap_or(choices.firm_only);
                choices.signed_off = signed_off.unwrap_or(choices.signed_off);
            }
            Control::Restored(restored) => {
                self.incarnation = restored.incarnation;
                self.closed = true;
                self.stores.clear();
            }
            Control::GaveUp(_) => {
                assert!(self.level >= Level::V4, "{control:?} was logged too soon")
            }
            Control::Open { incarnation } if incarnation == self.incarnation => self.closed = false,
            Control::SetAccess { .. }
            | Control::RequireApproval { .. }
            | Control::WithdrawProposal(_)
            | Control::MemberAddress { .. }
            | Control::AcceptArchiveLoss { .. }
            | Control::BeginLoading { .. }
            | Control::EndLoading
            | Control::CloseCycle { .. } => {}
            Control::RaiseLevel(level) => self.level = self.level.max(level),
            Control::SetAccountRange { bank, range } => {
                assert!(
                    self.level >= Level::SAFEGUARDS,
                    "{control:?} was logged too soon"
                );
                return self.scheme.set_range(bank, range);
            }
            Control::FreezeAccount {
                account,
                debits,
                credits,
            } => {
                return self.amend(account, |state| {
                    state.status.debits_frozen = debits;
                    state.status.credits_frozen = credits;
                });
            }
            Control::CloseAccount(account) => {
                return self.amend(account, |state| state.status.closed = true);
            }
            Control::SetOverdraftLimit { account, limit } => {
                return self.amend(account, |state| state.account.overdraft_limit = limit);
            }
            Control::SetBankStatus { bank, status } => return self.set_status(bank, status, time),
            Control::SetNetDebitCap {
                bank,
                currency,
                cap,
            } => {
                self.scheme.caps.remove(&(bank, currency));
                self.scheme
                    .caps
                    .extend(cap.map(|cap| ((bank, currency), cap)));
            }
            Control::SettleCycle(paid) => {
                assert!(self.level >= Level::V6, "{control:?} was logged too soon");
                return self.scheme.settle(paid);
            }
            Control::DropStore { name, cancel } => return self.drop_store(name, cancel),
            Control::Archived { .. }
            | Control::RecordStore(_)
            | Control::Members(_)
            | Control::MemberKey(_)
            | Control::Machines(_)
            | Control::AcceptDisks { .. }
            | Control::SetIdWindow(_)
            | Control::MoveHorizon(_)
            | Control::AllowDates { .. } => {
                unreachable!("no request has {control:?}")
            }
            Control::Open { .. } => return Outcome::NotPermitted,
        }
        Outcome::Accepted
    }

    fn setting(&self, bank: Option<BankId>, limit: Limit) -> Option<u64> {
        self.limit_changes
            .iter()
            .filter(|_| limit != Limit::IdWithDate || self.level < Level::V6)
            .rfind(|change| change.bank == bank && change.limit == limit)?
            .value
    }

    fn limit(&self, bank: Option<BankId>, limit: Limit) -> u64 {
        self.setting(bank, limit)
            .or(self
                .setting(None, limit)
                .filter(|_| limit != Limit::Reconciled))
            .unwrap_or_else(|| match limit {
                Limit::UndatedIds if self.level >= Level::V6 => self
                    .limit(None, Limit::TotalUndatedIds)
                    .max(self.limit(bank, Limit::ReservedUndatedIds)),
                _ => limit.built_in(),
            })
    }

    /// The bank that sent each open hold, leaving out the operator's.
    fn hold_senders(&self) -> impl Iterator<Item = BankId> {
        self.open_holds
            .values()
            .filter_map(|&(sender, ..)| match sender {
                Caller::Bank(bank) => Some(bank),
                Caller::Operator => None,
            })
    }

    /// The number of open holds that `bank` has placed. With `None`, the number that all banks have
    /// placed.
    fn holds_of(&self, bank: Option<BankId>) -> u64 {
        self.hold_senders()
            .filter(|&sender| bank.is_none_or(|bank| bank == sender))
            .count() as u64
    }

    fn is_at_hold_limit(&self, caller: Caller) -> bool {
        let Caller::Bank(bank) = caller else {
            return false;
        };
        let has_reached = |limit| self.holds_of(Some(bank)) >= self.limit(Some(bank), limit);
        let total_reached = self.holds_of(None) >= self.limit(None, Limit::TotalOpenHolds);
        has_reached(Limit::OpenHolds) || has_reached(Limit::ReservedHolds) && total_reached
    }

    /// Gives a sweep the amount that it comes to now. If that is nothing, it is tried with 1, and refused.
    fn size_sweep(&self, transfer: Transfer) -> Transfer {
        let Some(most) = transfer.terms.up_to else {
            return transfer;
        };
        let mut bounds = vec![i128::from(most.get())];
        let debit = self.accounts.get(&transfer.debit);
        bounds.extend(debit.map(|it| i128::from(it.balance) - i128::from(it.held)));
        if let TransferKind::Return { original, .. } = transfer.kind {
            bounds.push(i128::from(original.amount) - self.scheme.returned(original) as i128);
        }
        Transfer {
            amount: bounds.into_iter().min().map_or(1, |it| it.max(1) as u64),
            ..transfer
        }
    }

    /// Applies one transfer. `chain_total` is the amount that the transfer's chain moves or holds,
    /// up to and including this transfer. `is_genuine` says whether the transfer is a return of a
    /// real payment.
    fn transfer(
        &mut self,
        caller: Caller,
        time: Timestamp,
        transfer: Transfer,
        chain_total: i128,
        is_genuine: bool,
    ) -> Outcome {
        let accounts = (
            self.accounts.get(&transfer.debit),
            self.accounts.get(&transfer.credit),
        );
        let (Some(&(mut debit)), Some(&(mut credit))) = accounts else {
            return Outcome::AccountNotFound;
        };
        if let Some(refusal) = self.refusal(
            (caller, time),
            transfer,
            debit,
            credit,
            chain_total,
            is_genuine,
        ) {
            return refusal;
        }
        if let Some((_, hold, _)) = transfer
            .kind
            .closes()
            .and_then(|_| self.open_holds.remove(&hold_name(transfer)))
        {
            debit.held -= hold.amount;
        }
        if let Some(deadline) = deadline_of(transfer, time) {
            debit.held += transfer.amount;
            self.post_before
                .retain(|name, _| self.open_holds.contains_key(name));
            self.post_before.insert(hold_name(transfer), deadline);
            self.open_holds
                .insert(hold_name(transfer), (caller, transfer, deadline));
        }
        if moves_money(transfer) {
            debit.balance -= transfer.amount as i64;
            credit.balance += transfer.amount as i64;
            let Account { bank, currency, .. } = debit.account;
            if bank != credit.account.bank
                && transfer.kind != TransferKind::Funding
                && !transfer.loaded
            {
                self.scheme
                    .pay(bank, credit.account.bank, currency, transfer.amount);
            }
        }
        if let TransferKind::Return { original, .. } = transfer.kind {
            self.scheme
                .returns
                .push((original, caller, transfer.amount));
        }
        self.accounts
            .extend([(transfer.debit, debit), (transfer.credit, credit)]);
        Outcome::Accepted
    }

    /// The reason to refuse a transfer, if any. If several reasons apply, returns the first in
    /// `ledger.proto`'s order.
    fn refusal(
        &self,
        (caller, time): (Caller, Timestamp),
        transfer: Transfer,
        debit: AccountState,
        credit: AccountState,
        chain_total: i128,
        is_genuine: bool,
    ) -> Option<Outcome> {
        let closes = transfer.kind.closes();
        let amount = i128::from(transfer.amount);
        let named = self.open_holds.get(&hold_name(transfer));
        let own = || {
            self.open_holds
                .values()
                .find(|(sender, hold, _)| (*sender, Some(hold.id)) == (caller, closes))
        };
        let hold = match transfer.kind {
            TransferKind::Immediate
            | TransferKind::Funding
            | TransferKind::Hold { .. }
            | TransferKind::FirmHold { .. }
            | TransferKind::Return { .. }
            | TransferKind::Note => None,
            TransferKind::Post { .. } if self.level >= Level::V4 => named
                .or_else(own)
                .filter(|it| time < self.post_before[&hold_name(it.1)]),
            TransferKind::Post { .. } | TransferKind::Void { .. } => named.or_else(own),
            TransferKind::Expire { .. } => named.filter(|&&(.., deadline)| deadline <= time),
        };
        let hold = hold.map(|&(_, hold, _)| hold);
        let closes_firm = hold.is_some() && named.is_some_and(|it| it.1.kind.is_firm());
        let lacks_reason = matches!(transfer.kind, TransferKind::Void { reason, .. } if reason.as_str().is_empty());
        let is_firm = transfer.kind.is_firm();
        let is_funding = transfer.kind == TransferKind::Funding;
        assert!(
            !(is_firm || is_funding) || self.level >= Level::V4,
            "{transfer:?} was logged too soon"
        );
        let receiving_refusal = self
            .scheme
            .receiving_refusal(credit.account.bank, transfer)
            .filter(|_| debit.account.bank != credit.account.bank && !transfer.loaded);
        let fits = |hold: Transfer| {
            let in_part = moves_money(transfer) && transfer.amount < hold.amount && !closes_firm;
            (hold.debit, hold.credit) == (transfer.debit, transfer.credit)
                && (in_part || transfer.amount == hold.amount)
        };
        let has_terms = transfer.terms != mendlog_ledger::Terms::NONE;
        assert!(
            !has_terms || self.level >= Level::V6,
            "{transfer:?} was logged too soon"
        );
        let overdraft = if has_terms {
            0
        } else {
            debit.account.overdraft_limit
        };
        let available = i128::from(debit.balance) - i128::from(debit.held) + i128::from(overdraft);
        let mut thawed = debit;
        thawed.status.debits_frozen &= !transfer.terms.despite_freeze;
        let room = i128::from(i64::MAX) - i128::from(credit.balance);
        let overdrawn = amount + i128::from(debit.held) - i128::from(debit.balance);
        let beyond_banks = chain_total > BANK_RANGE || closes.is_none() && overdrawn > BANK_RANGE;
        let is_release = closes.is_some() && !moves_money(transfer);
        let status_refusal = self
            .scheme
            .status_refusal(caller, thawed, credit)
            .filter(|_| !is_release);
        let original = match transfer.kind {
            TransferKind::Return { original, .. } => Some(original),
            _ => None,
        };
        let is_at_return_limit = |original| match caller {
            Caller::Bank(bank) if self.scheme.returned(original) == 0 => {
                self.scheme.returned_payments(caller, time)
                    >= self.limit(Some(bank), Limit::ReturnedPayments)
            }
            _ => false,
        };
        let is_hold = deadline_of(transfer, time).is_some();
        let refusals = [
            (
                Outcome::NotPermitted,
                !(owns(caller, debit) || closes.is_some() && owns(caller, credit))
                    || (is_funding || transfer.terms.despite_freeze) && caller != Caller::Operator,
            ),
            (
                Outcome::CurrencyMismatch,
                debit.account.currency != credit.account.currency,
            ),
            (Outcome::HoldNotOpen, closes.is_some() && hold.is_none()),
            (Outcome::NotPermitted, closes_firm && !owns(caller, credit)),
            (Outcome::HoldMismatch, closes_firm && lacks_reason),
            (Outcome::HoldMismatch, hold.is_some_and(|hold| !fits(hold))),
            (
                status_refusal.unwrap_or(Outcome::Accepted),
                status_refusal.is_some(),
            ),
            (
                Outcome::DeadlinePassed,
                is_firm && deadline_of(transfer, time) <= Some(time),
            ),
            (
                receiving_refusal.unwrap_or(Outcome::Accepted),
                receiving_refusal.is_some(),
            ),
            (
                Outcome::ReturnTooLate,
                original.is_some_and(|it| self.scheme.is_too_late(it, time)),
            ),
            (Outcome::OriginalNotFound, original.is_some() && !is_genuine),
            (
                Outcome::ReturnExceedsOriginal,
                original
                    .is_some_and(|it| self.scheme.returned(it) + amount as u128 > it.amount.into()),
            ),
            (
                Outcome::InsufficientFunds,
                closes.is_none() && amount > available && !transfer.loaded,
            ),
            (
                Outcome::Overflow,
                transfer.loaded && closes.is_none() && overdrawn > i64::MAX.into(),
            ),
            (Outcome::Overflow, moves_money(transfer) && amount > room),
            (
                Outcome::Overflow,
                caller != Caller::Operator && beyond_banks,
            ),
            (Outcome::NotPermitted, transfer.is_long_hold()),
            (
                Outcome::TooManyHolds,
                is_hold && self.is_at_hold_limit(caller),
            ),
            (Outcome::HoldIdInUse, is_hold && named.is_some()),
            (
                Outcome::NetDebitCapExceeded,
                closes.is_none()
                    && !is_funding
                    && !transfer.loaded
                    && self.passes_cap(debit.account, credit.account, amount, is_hold),
            ),
            (
                Outcome::TooManyReturns,
                original.is_some_and(is_at_return_limit),
            ),
        ];
        // Only the first two apply to a note.
        let is_note = transfer.kind == TransferKind::Note;
        refusals
            .into_iter()
            .take(if is_note { 2 } else { usize::MAX })
            .find_map(|(outcome, applies)| applies.then_some(outcome))
    }
}

pub(crate) fn moves_money(transfer: Transfer) -> bool {
    matches!(
        transfer.kind,
        TransferKind::Immediate
            | TransferKind::Funding
            | TransferKind::Post { .. }
            | TransferKind::Return { .. }
    )
}
