//! A reference model of the ledger, written from `ledger.proto` to be obviously correct rather than
//! fast.
//!
//! It uses the product's data types but none of its logic. For example, it rolls a failed chain
//! back by restoring a copy of the whole state.

pub(super) mod loading;
mod money;
mod shared_ids;
mod transfer_ids;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    AccountId, AccountState, BankId, BankState, BankStatus, Caller, Control, Cycle, CycleStart,
    IncarnationFlags, Limit, MacKey, Operation, Original, Outcome, RecordStore, RequestId,
    SetLimit, StoreName, StoreState, Transfer, TransferId, TransferKind,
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
    /// The last incarnation that a plan left closed, and each later one.
    since_loss: Vec<u64>,
    /// When the first of those was opened, if that was at level 7.
    opened_at: Option<Timestamp>,
    /// The holds whose voids came again after a restore and found nothing, each with its debited bank.
    lost_voids: BTreeSet<(BankId, TransferId)>,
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
        self.first_at(Level::V4, log)
    }

    /// The first position of `log` at `level` or above.
    pub(crate) fn first_at(&self, level: Level, log: &[Entry]) -> Option<Position> {
        let level_set_by = |entry: &Entry| entry.result?.0.raises_level();
        let is_final = |it: &&Entry| level_set_by(it).max(Some(self.founding_level)) >= Some(level);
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

    /// The bank of an account, if it exists.
    pub(crate) fn bank_of(&self, account: AccountId) -> Option<BankId> {
        Some(self.money.accounts.get(&account)?.account.bank)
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
        if self.is_closed() && self.level() >= Level::V6 {
            self.money.since_loss = vec![self.money.incarnation];
        }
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
        // A change of the period for returns closes nothing while payments can be loaded.
        let is_backdated = matches!(control, Control::SetLimit(it) if it.limit == Limit::ReturnDays)
            && level >= Level::V7
            && self.loadable_from().is_some();
        let since = if is_backdated { Timestamp(0) } else { time };
        let outcome = self.money.control(caller, since, control);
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
            for (nth, operation) in (start..).zip(chain) {
                if let (&Operation::Transfer(void), Outcome::HoldNotOpen, None) =
                    (operation, outcomes[nth], withheld[nth])
                {
                    self.money.note_lost_void(caller, void);
                }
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

pub(crate) fn moves_money(transfer: Transfer) -> bool {
    matches!(
        transfer.kind,
        TransferKind::Immediate
            | TransferKind::Funding
            | TransferKind::Post { .. }
            | TransferKind::Return { .. }
    )
}
