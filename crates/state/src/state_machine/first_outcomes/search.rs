//! Finds the earlier uses of transfer IDs at any age, and reads no more of the archive than it must.
//!
//! The index has the ID window, and the undated IDs from before it. Any other ID may have been
//! forgotten. A date says where to look for it. For a random ID, the ledger knows in which stretch of
//! history the sender has forgotten any, which is usually none. Below level 4 nothing checked the date
//! in an ID, so that history may have any ID until the raise to level 6 has checked it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use mendlog_base::{Level, Position, Timestamp};
use mendlog_ledger::{
    Caller, IdOwner, MAX_ALLOWED_LEAD, MAX_DATE_LEAD, Outcome, Transfer, TransferId,
};
use mendlog_store::Damage;

use super::judge::{Asked, Use};
use crate::state_machine::lookup::{epochs_during, prefetch_candidates};
use crate::{Entry, Found, StateMachine};

/// Searches that start this close together are made as one. Their first step covers twice as long,
/// since most transfers run soon after their dates.
const FIRST_STEP: Duration = Duration::from_secs(2 * 3600);
/// How far on each side of its date a payment is sought before that, in turn. Two hours can be hundreds of epochs.
const NEAR_SPANS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// How many times longer each further step is.
const STEP_GROWTH: u32 = 8;
/// How many look-ups of one ID in one epoch fetch their blocks together.
const PREFETCHED_LOOK_UPS: usize = 32;

/// How long the search for an ID goes on.
#[derive(Clone, Copy)]
pub(super) enum Doubt {
    /// The ledger has refused the transfer, and only the entry that it did so for is wanted.
    UntilOwnerIsFound,
    /// The ledger cannot verify the ID. Every new payment of such a sender gets that outcome, so the
    /// archive is searched only for an old date, or if the index has a use, which could hide a forgotten payment.
    OnlyIfInUse,
    /// The ledger may accept the transfer. A refusal is not enough to stop at, since it may be the
    /// late retry of a payment.
    UntilPaid { trusts_dates: bool },
    /// The archive is not searched.
    None,
}

impl Doubt {
    /// Whether only the history from a transfer's date on is searched.
    pub fn trusts_date(self, transfer: &Transfer) -> bool {
        let is_vouched_for = matches!(self, Self::UntilPaid { trusts_dates: true });
        transfer.named_by_date || is_vouched_for && transfer.created_at.is_some()
    }

    /// Whether the uses found so far leave the archive to be searched.
    fn remains(self, asked: &Asked, forgotten: &Forgotten) -> bool {
        match self {
            Self::None => false,
            Self::OnlyIfInUse => {
                let is_old = asked
                    .transfer
                    .created_at
                    .is_some_and(|it| it <= forgotten.until);
                (is_old || !asked.uses.is_empty()) && !asked.was_paid()
            }
            Self::UntilPaid { .. } => {
                let is_paid = asked.was_paid() || asked.has_paid_name();
                !is_paid || forgotten.may_have_run_before(asked)
            }
            Self::UntilOwnerIsFound => {
                // Below level 5, the other sender's use left the caller free to pay, before it or after.
                let may_have_paid_too =
                    !asked.was_paid() && !asked.decided().any(|it| it.sender == Some(asked.caller));
                asked.may_never_have_run()
                    || may_have_paid_too
                    || forgotten.may_have_run_before(asked)
            }
        }
    }
}

/// Where one sender's forgotten IDs are.
struct Forgotten {
    /// The end of the history that has left the ID window.
    until: Timestamp,
    /// When random IDs were logged that have been forgotten.
    random: Option<RangeInclusive<Timestamp>>,
    /// The end of the history from below level 4, if there is any.
    unchecked_until: Option<Timestamp>,
    /// If these are a bank's IDs, the last position at which the operator may have used one without
    /// taking it for that bank. Otherwise it is 0.
    unshared_through: Position,
}

impl Forgotten {
    /// Whether the bank may have paid the transfer, although the operator has used its ID for another.
    fn may_be_hidden(&self, asked: &Asked) -> bool {
        let is_unshared =
            |it: &Use| it.sender == Some(Caller::Operator) && it.position <= self.unshared_through;
        !asked.was_paid() && asked.decided().next().is_some() && asked.decided().all(is_unshared)
    }

    /// Whether the transfer may have run and been forgotten before its ID came with another date.
    fn may_have_run_before(&self, asked: &Asked) -> bool {
        let date = asked.transfer.created_at;
        let is_redated = |it: &Use| it.transfer.named_by_date || asked.transfer.named_by_date;
        let is_redated = |it: &Use| is_redated(it) && asked.transfer.id.date().is_none();
        self.random.is_some()
            && date.is_some_and(|it| it <= self.until)
            && !asked.decided().any(|it| {
                // An ID that is named by its date can have been paid under two dates.
                it.transfer.created_at == date || it.is_payment() && !is_redated(it)
            })
    }
}

/// The state of one question's searches.
pub(super) struct Search<'a> {
    pub state_machine: &'a StateMachine,
    pub caller: Caller,
    /// See [`FirstOutcomes::may_wait`](crate::FirstOutcomes).
    pub may_wait: bool,
    /// The archive is searched from this time on.
    pub since: Timestamp,
    /// Without `may_wait`, the size of the longest search that no date limits, as IDs times epochs.
    pub unsearched: u64,
}

impl Search<'_> {
    /// Adds the uses of their IDs to `wanted`, by every sender that could have sent them. The owner's IDs come
    /// first, and no others are searched for a transfer that was paid.
    pub fn find_all(&mut self, doubt: Doubt, mut wanted: Vec<&mut Asked>) -> Result<(), Damage> {
        let senders = Vec::from_iter(wanted.iter().map(|it| self.senders_of(it)));
        for turn in 0..3 {
            let mut by_sender = BTreeMap::<Caller, Vec<&mut Asked>>::new();
            for (asked, senders) in wanted.iter_mut().zip(&senders) {
                if let Some(&sender) = senders.get(turn).filter(|_| !asked.was_paid()) {
                    by_sender.entry(sender).or_default().push(asked);
                }
            }
            for (sender, wanted) in by_sender {
                // A bank's own IDs have all that the operator sent for it, but for the unshared uses that it has
                // reused. The search of its archived IDs finds even those.
                let is_covered = |it: &&mut Asked| {
                    self.caller != Caller::Operator
                        && sender != self.caller
                        && it.outcome.is_some()
                        && it.transfer.kind.closes().is_none()
                };
                let (covered, others) = wanted.into_iter().partition(is_covered);
                self.find(sender, Doubt::None, covered)?;
                self.find(sender, doubt, others)?;
            }
        }
        Ok(())
    }

    /// The senders whose IDs may have a use of the transfer's, in the order of the search.
    fn senders_of(&self, asked: &Asked) -> Vec<Caller> {
        let Transfer {
            kind,
            debit,
            credit,
            ..
        } = asked.transfer;
        let (_, ([payer, payee], has_unshared_ids)) = self.state_machine.with_ledger(|it| {
            let banks = [debit, credit].map(|account| it.bank_of(account).map(Caller::Bank));
            let was_raised = it.carried_ids().is_some();
            (banks, was_raised || it.unshared_through() > Position(0))
        });
        let caller = self.caller;
        let is_party = caller == Caller::Operator || [payer, payee].contains(&Some(caller));
        let is_logged = asked.outcome.is_some();
        let mut senders = vec![caller];
        match asked.owner {
            // Either bank or the operator can close a hold.
            _ if kind.closes().is_some() && is_party => {
                for sender in [Some(Caller::Operator), payer, payee].into_iter().flatten() {
                    if !senders.contains(&sender) {
                        senders.push(sender);
                    }
                }
            }
            IdOwner::Sender(bank) if bank != caller => senders.insert(0, bank),
            // The ledger may once have had TLS, and banks.
            IdOwner::Sender(Caller::Operator) => senders.extend(payer),
            _ if payer == Some(caller) && (!is_logged || has_unshared_ids) => {
                senders.push(Caller::Operator)
            }
            _ => {}
        }
        senders
    }

    /// Adds `sender`'s uses of their IDs to `wanted`.
    fn find(
        &mut self,
        sender: Caller,
        doubt: Doubt,
        mut wanted: Vec<&mut Asked>,
    ) -> Result<(), Damage> {
        if wanted.is_empty() {
            return Ok(());
        }
        let forgotten = match self.find_in_use(sender, &mut wanted) {
            Ok(Some(forgotten)) if !matches!(doubt, Doubt::None) => forgotten,
            Ok(_) => return Ok(()),
            Err(damage) if self.may_wait => return Err(damage),
            // One entry that cannot be read must not leave the other transfers in doubt.
            Err(_) if wanted.len() > 1 => {
                let rest = wanted.split_off(wanted.len() / 2);
                self.find(sender, doubt, wanted)?;
                return self.find(sender, doubt, rest);
            }
            Err(_) => {
                wanted.iter_mut().for_each(|it| it.is_in_doubt = true);
                return Ok(());
            }
        };
        if let Some(times) = forgotten.random.clone() {
            self.find_forgotten_owners(sender, &mut wanted, times)?;
        }
        let remains = |it: &Asked| doubt.remains(it, &forgotten) || forgotten.may_be_hidden(it);
        // No use by one sender rules out another's post or void.
        let is_others = |it: &Asked| sender != self.caller && it.transfer.kind.closes().is_some();
        let remains = |it: &Asked| {
            if is_others(it) {
                !it.was_paid()
            } else {
                remains(it)
            }
        };
        let old_date = |date: Option<Timestamp>| date.filter(|&it| it <= forgotten.until);

        let after_date = |it: &Asked| {
            let Transfer { id, created_at, .. } = it.transfer;
            // An attempt that was too old may itself repeat a payment, under an earlier date.
            let too_old = it.uses.iter().filter(|it| it.outcome == Outcome::TooOld);
            let earlier = too_old
                .filter_map(|earlier| earlier.transfer.created_at.filter(|_| it.is_duplicate()));
            let date = id
                .date()
                .into_iter()
                .chain(created_at)
                .chain(earlier)
                .min()?;
            let start = before(date, MAX_DATE_LEAD);
            // Once the date has left the ID window, a retry searches from `start`. If nothing has settled the
            // answer yet, this must find the same uses now.
            let is_unsettled =
                it.outcome.is_some() && id.date().is_none() && it.may_never_have_run();
            old_date(Some(if is_unsettled { start } else { date }))?;
            let may_be_forgotten = id.date().is_some() || forgotten.random.is_some();
            (may_be_forgotten && remains(it)).then_some(start..=forgotten.until)
        };
        for span in NEAR_SPANS {
            self.find_paid_near_dates(sender, &mut wanted, span, after_date)?;
        }
        self.find_forward(sender, &mut wanted, after_date)?;

        wanted.retain(|it| remains(it) && !doubt.trusts_date(&it.transfer));
        let before_date = |it: &Asked| {
            let date = old_date(it.transfer.id.date()).filter(|_| it.may_never_have_run())?;
            Some(before(date, MAX_ALLOWED_LEAD)..=date)
        };
        self.find_forward(sender, &mut wanted, before_date)?;

        let Some(times) = forgotten.random.clone() else {
            return Ok(());
        };
        // A hold closes only once, so no search of all history is made for another sender's post or void.
        wanted.retain(|it| remains(it) && !is_others(it));
        let has_date = |it: &&mut Asked| it.transfer.id.date().is_some();
        let (mut dated, mut random): (Vec<_>, Vec<_>) = wanted.into_iter().partition(has_date);
        if let Some(until) = forgotten.unchecked_until {
            let unchecked = *times.start()..=until.min(*times.end());
            self.keep_if_maybe_early(&mut dated)?;
            self.find_throughout(sender, &mut dated, unchecked)?;
        }
        self.find_throughout(sender, &mut random, times)
    }

    /// Keeps the version 7 IDs that may have been used below level 4, and forgotten. Once that history has been
    /// [checked](mendlog_ledger::Ledger::has_unchecked_early_ids), the operator has logged each of those again, unless
    /// its date is before the ID window. So a new ID needs no archive.
    fn keep_if_maybe_early(&self, dated: &mut Vec<&mut Asked>) -> Result<(), Damage> {
        if dated.is_empty() || self.state_machine.stats().level < Level::V6 {
            return Ok(());
        }
        let operator = Caller::Operator;
        let found = (self.state_machine).transfers(operator, Some(operator), &ids_of(dated), true);
        let (entries, horizon, forgotten) = match found {
            Ok((_, Found::TransfersOrKept(entries, horizon, it))) => (entries, horizon, it),
            Ok(_) => unreachable!("a look-up returns its own kind of result"),
            Err(damage) if self.may_wait => return Err(damage),
            Err(_) => return Ok(()),
        };
        let logged = BTreeSet::from_iter(entries.iter().filter_map(transfer_of).map(|it| it.id));
        // That check leaves out posts and voids. None has been accepted while its hold is open.
        let may_have_closed = |it: &Transfer| {
            it.kind.closes().is_some()
                && self
                    .state_machine
                    .with_ledger(|ledger| ledger.deadline_for(it))
                    .1
                    .is_none()
        };
        dated.retain(|it| {
            forgotten.has_unchecked_early_ids
                || may_have_closed(&it.transfer)
                || !it.uses.is_empty()
                || logged.contains(&it.transfer.id)
                || it.transfer.id.date() <= Some(horizon.time)
        });
        Ok(())
    }

    /// Adds the uses by `sender` that the index has. Returns when that sender's forgotten random IDs were logged.
    pub fn find_remembered(
        &self,
        sender: Caller,
        asked: &mut Asked,
    ) -> Result<Option<RangeInclusive<Timestamp>>, Damage> {
        Ok(self
            .find_in_use(sender, &mut [asked])?
            .and_then(|it| it.random))
    }

    /// Looks the IDs up in the index. Returns where any others are, unless it has all of history.
    fn find_in_use(
        &self,
        sender: Caller,
        wanted: &mut [&mut Asked],
    ) -> Result<Option<Forgotten>, Damage> {
        let ids = ids_of(wanted);
        let (position, found) =
            self.state_machine
                .transfers(self.caller, Some(sender), &ids, true)?;
        let Found::TransfersOrKept(entries, horizon, forgotten) = found else {
            unreachable!("a look-up returns its own kind of result");
        };
        self.add(position, sender, wanted, entries, |_, _| true)?;
        let unchecked_until = forgotten.kept_since.unwrap_or(horizon.time);
        let unshared_through = match sender != Caller::Operator {
            true => self.state_machine.unshared_through(),
            false => Position(0),
        };
        Ok((horizon.epochs > 0).then(|| Forgotten {
            unshared_through,
            until: horizon.time,
            random: forgotten.times,
            unchecked_until: Some(unchecked_until).filter(|&it| it > Timestamp(0)),
        }))
    }

    /// Searches `times` back from its end, in growing steps, for the owners that duplicates have
    /// [outlasted](crate::state_machine::spent_names). No date of theirs says where those are.
    fn find_forgotten_owners(
        &self,
        sender: Caller,
        wanted: &mut [&mut Asked],
        times: RangeInclusive<Timestamp>,
    ) -> Result<(), Damage> {
        let mut orphans = Vec::from_iter(wanted.iter_mut().map(|it| &mut **it));
        let mut end = *times.end();
        let mut step = 2 * FIRST_STEP;
        loop {
            orphans.retain(|it| {
                let mut uses = it.uses.iter();
                it.is_duplicate()
                    && it.transfer.named_by_date
                    && uses.all(|it| it.outcome == Outcome::DuplicateId)
            });
            if orphans.is_empty() {
                return Ok(());
            }
            let start = before(end, step).max(*times.start());
            self.find_during(sender, &mut orphans, start..=end, bears_on)?;
            // How much else a step finds depends on where the ID window is now.
            let (_, unshared_through) = self.state_machine.with_ledger(|it| it.unshared_through());
            orphans
                .iter_mut()
                .for_each(|it| it.drop_before_holder(unshared_through));
            if start == *times.start() {
                return Ok(());
            }
            end = Timestamp(start.0 - 1);
            step = step.saturating_mul(STEP_GROWTH);
        }
    }

    /// Searches the part of each transfer's `range` that is within about `span` of its date. Only the same
    /// transfer's payment counts, since no other use that the rest of the range has could change that answer.
    fn find_paid_near_dates(
        &self,
        sender: Caller,
        wanted: &mut [&mut Asked],
        span: Duration,
        range: impl Fn(&Asked) -> Option<RangeInclusive<Timestamp>>,
    ) -> Result<(), Damage> {
        let mut by_date = BTreeMap::<u64, (RangeInclusive<Timestamp>, Vec<&mut Asked>)>::new();
        for asked in wanted.iter_mut().filter(|_| self.may_wait) {
            let date = asked.transfer.id.date().or(asked.transfer.created_at);
            if let Some((date, own)) = date.zip(range(asked)) {
                let group = by_date.entry(date.0 / nanos(span));
                group.or_insert((own, Vec::new())).1.push(asked);
            }
        }
        for (nth, (range, mut members)) in by_date {
            let [start, end] = [nth.saturating_sub(1), nth + 2];
            let [start, end] = [start, end].map(|it| Timestamp(it.saturating_mul(nanos(span))));
            let times = start.max(self.since)..=end.min(*range.end());
            let is_payment = |asked: &Asked, entry: &Entry| {
                let unchanged = transfer_of(entry) == Some(asked.transfer);
                unchanged && entry.result.is_some_and(|it| it.1 == Outcome::Accepted)
            };
            if !times.is_empty() {
                self.find_during(sender, &mut members, times, is_payment)?;
            }
        }
        Ok(())
    }

    /// Searches each transfer's `range` from its start, in growing steps, for as long as it has one.
    fn find_forward(
        &self,
        sender: Caller,
        wanted: &mut [&mut Asked],
        range: impl Fn(&Asked) -> Option<RangeInclusive<Timestamp>>,
    ) -> Result<(), Damage> {
        let mut by_start = BTreeMap::<u64, (RangeInclusive<Timestamp>, Vec<&mut Asked>)>::new();
        for asked in wanted {
            if let Some(own) = range(asked) {
                let group = by_start.entry(own.start().0 / nanos(FIRST_STEP));
                let (times, members) = group.or_insert((own.clone(), Vec::new()));
                *times = *times.start().min(own.start())..=*times.end().max(own.end());
                members.push(asked);
            }
        }
        for (times, mut members) in by_start.into_values() {
            let mut start = self.since.max(*times.start());
            let mut step = 2 * FIRST_STEP;
            while start <= *times.end() && !members.is_empty() {
                let end = Timestamp(start.0.saturating_add(nanos(step))).min(*times.end());
                self.find_during(sender, &mut members, start..=end, bears_on)?;
                members.retain(|it| range(it).is_some());
                start = Timestamp(end.0 + 1);
                step = step.saturating_mul(STEP_GROWTH);
            }
        }
        Ok(())
    }

    /// Searches a stretch of history that no date has narrowed.
    pub fn find_throughout(
        &mut self,
        sender: Caller,
        wanted: &mut [&mut Asked],
        times: RangeInclusive<Timestamp>,
    ) -> Result<(), Damage> {
        let times = self.since.max(*times.start())..=*times.end();
        if wanted.is_empty() || times.is_empty() {
            return Ok(());
        }
        if !self.may_wait {
            let size = self.old_epochs(&times)?.len() * wanted.len();
            self.unsearched = self.unsearched.max(size as u64);
        }
        self.find_during(sender, wanted, times, bears_on)
    }

    fn find_during(
        &self,
        sender: Caller,
        wanted: &mut [&mut Asked],
        times: RangeInclusive<Timestamp>,
        counts: fn(&Asked, &Entry) -> bool,
    ) -> Result<(), Damage> {
        if !self.may_wait {
            wanted.iter_mut().for_each(|it| it.is_in_doubt = true);
            return Ok(());
        }
        let state_machine = self.state_machine;
        let epochs = self.old_epochs(&times)?;
        let at_once = (PREFETCHED_LOOK_UPS / epochs.len().max(1)).max(1);
        for wanted in wanted.chunks_mut(at_once) {
            let ids = ids_of(wanted);
            for epochs in epochs.chunks(PREFETCHED_LOOK_UPS) {
                let position = state_machine.position();
                state_machine.read(position, |reader| {
                    let each_id = |&epoch| ids.iter().map(move |&id| (epoch, id));
                    prefetch_candidates(reader, Some(sender), epochs.iter().flat_map(each_id));
                    Ok(())
                })?;
                // This leaves what was fetched in the memo, before the cache can drop it.
                for &epoch in epochs {
                    let who = (self.caller, Some(sender));
                    state_machine.candidates_during(position, who, epoch..epoch + 1, &ids)?;
                }
            }
            let (position, found) =
                state_machine.transfers_during(self.caller, Some(sender), &ids, &times)?;
            let Found::Transfers(entries, _) = found else {
                unreachable!("a look-up returns its own kind of result");
            };
            self.add(position, sender, wanted, entries, counts)?;
        }
        Ok(())
    }

    /// The epochs before the ID window that have entries from `times`.
    fn old_epochs(&self, times: &RangeInclusive<Timestamp>) -> Result<Vec<u32>, Damage> {
        let state_machine = self.state_machine;
        let (position, window) = state_machine.with_ledger(|it| it.window());
        let horizon = window.horizon.epochs;
        state_machine.read(position, |reader| {
            let ranges = epochs_during(reader, horizon, times).into_iter();
            Ok(Vec::from_iter(
                ranges.map(|it| it.start).filter(|&it| it < horizon),
            ))
        })
    }

    /// Gives each transfer the `entries` that have its ID, which were found among those of `sender`. Another
    /// sender's entry counts only if it has the same owner.
    fn add(
        &self,
        position: Position,
        sender: Caller,
        wanted: &mut [&mut Asked],
        entries: Vec<Entry>,
        counts: impl Fn(&Asked, &Entry) -> bool,
    ) -> Result<(), Damage> {
        let mut by_id = BTreeMap::<TransferId, Vec<Entry>>::new();
        for mut entry in entries {
            self.restore_attachment(position, &mut entry)?;
            if let Some(transfer) = transfer_of(&entry) {
                by_id.entry(transfer.id).or_default().push(entry);
            }
        }
        for asked in wanted {
            for entry in by_id.get_mut(&asked.transfer.id).into_iter().flatten() {
                let has_same_owner = self.has_same_owner(sender, asked, entry);
                if !counts(asked, entry) || sender != self.caller && !has_same_owner {
                    continue;
                }
                if entry.annex.omitted() > 0 && asked.resembles(entry) {
                    self.state_machine.attach(position, vec![entry])?;
                }
                asked.add(entry, has_same_owner);
            }
        }
        Ok(())
    }

    /// Whether an entry among the IDs of `sender` has used the ID for the owner of the transfer's.
    fn has_same_owner(&self, sender: Caller, asked: &Asked, entry: &Entry) -> bool {
        if asked.owner == IdOwner::Sender(sender) {
            return true;
        }
        // Another sender's post or void matters only if it is the same, since its ID is often the hold's. A
        // logged one has a refusal of its own, which only a payment overrides.
        if asked.transfer.kind.closes().is_some() {
            let is_payment = entry.result.is_some_and(|it| it.1 == Outcome::Accepted)
                && transfer_of(entry).is_some_and(|it| asked.has_name_of(&it));
            return asked.resembles(entry) && (asked.outcome.is_none() || is_payment);
        }
        // The only bank whose IDs are searched is the debited one. The operator's use took no key of that bank's
        // if it had no TLS, or if the account was not open.
        sender != Caller::Operator
            || transfer_of(entry).is_some_and(|it| {
                let is_unshared = entry.position <= self.state_machine.last_unshared();
                let owner = self.state_machine.sent_for(entry).filter(|_| is_unshared);
                let is_own_account = it.debit == asked.transfer.debit && it.kind.closes().is_none();
                is_own_account || owner.map(IdOwner::Sender) == Some(asked.owner)
            })
    }

    /// A bank is not shown the attachment of another sender's refused transfer, but its repeat must be compared with it.
    fn restore_attachment(&self, position: Position, entry: &mut Entry) -> Result<(), Damage> {
        let is_hidden = self.caller != Caller::Operator
            && entry.sender() != Some(self.caller)
            && entry.result.is_some_and(|it| it.1 != Outcome::Accepted);
        if is_hidden {
            let wanted = vec![entry.position];
            for whole in self.state_machine.entries_in_order(position, wanted)? {
                entry.annex = whole.annex;
            }
        }
        Ok(())
    }
}

/// Whether an entry from the archive says anything about a transfer with its ID. A duplicate was refused for an
/// entry in the ID window, whatever its date.
fn bears_on(asked: &Asked, entry: &Entry) -> bool {
    asked.is_duplicate() || !asked.is_namesake(entry) || asked.resembles(entry)
}

/// The IDs of `wanted`, each once.
fn ids_of(wanted: &[&mut Asked]) -> Vec<TransferId> {
    let mut ids = Vec::from_iter(wanted.iter().map(|it| it.transfer.id));
    ids.sort_unstable();
    ids.dedup();
    ids
}

fn transfer_of(entry: &Entry) -> Option<Transfer> {
    entry.result?.0.as_transfer().copied()
}

fn before(time: Timestamp, lead: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(nanos(lead)))
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}
