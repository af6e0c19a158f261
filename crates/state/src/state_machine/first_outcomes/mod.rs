//! Answers [`Query::FirstOutcomes`](crate::Query): the one place that decides whether a transfer was
//! paid before.
//!
//! It finds the earlier uses of each ID through the caller's own [look-ups](super::lookup), so it can
//! reveal nothing that the caller could not ask for. `search` says where to look, and `judge` says
//! what the uses mean. `promise` keeps back whatever the ledger would not hold to.

mod judge;
mod promise;
mod search;

use std::collections::BTreeMap;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, Outcome};
use mendlog_store::Damage;

use self::judge::Asked;
use self::search::{Doubt, Search};
use crate::{FirstOutcomes, Found, Repeat, Stage, StateMachine, first_use};

impl StateMachine {
    /// Answers `caller`'s question about the first uses of some transfers' IDs.
    pub(crate) fn first_outcomes(
        &self,
        caller: Caller,
        question: &FirstOutcomes,
    ) -> Result<(Position, Found), Damage> {
        let position = self.position();
        let mut asked = asked_by(caller, question, position);
        let mut search = Search {
            state_machine: self,
            caller,
            may_wait: question.may_wait,
            since: Timestamp(0),
            unsearched: 0,
        };
        let mut repeats: Vec<Repeat> = match question.stage {
            Stage::Logged(_, ref outcomes) => {
                let mut indexes = first_use::repeats(outcomes).peekable();
                let wanted = asked.iter_mut().zip(0..);
                let wanted = wanted.filter(|(_, nth)| indexes.next_if_eq(nth).is_some());
                let (unverifiable, others): (Vec<_>, Vec<_>) =
                    wanted.partition(|it| outcomes[it.1] == Outcome::IdUnverifiable);
                for (doubt, wanted) in [
                    (Doubt::UntilOwnerIsFound, others),
                    (Doubt::OnlyIfInUse, unverifiable),
                ] {
                    let mut wanted = Vec::from_iter(wanted.into_iter().map(|it| it.0));
                    if !wanted.is_empty() {
                        search.find(caller, doubt, reborrowed(&mut wanted))?;
                    }
                    // A bank's own IDs have all that the operator sent for it.
                    if caller == Caller::Operator && question.request.author().is_some() {
                        self.find_other_senders(&mut search, doubt, wanted)?;
                    }
                }
                let uses = Vec::from_iter(chains(&asked).flat_map(judge::logged));
                first_use::repeats(outcomes)
                    .map(|nth| (nth, uses[nth]))
                    .collect()
            }
            Stage::Unsent {
                trusts_dates,
                since,
            } => {
                search.since = since;
                self.check_unsent(&mut search, &mut asked, trusts_dates)?
            }
        };
        self.withhold_unless_final(position, question, &asked, &mut repeats)?;
        let unsearched = search.unsearched;
        let sweeps = repeats.iter();
        let sweeps = sweeps.filter_map(|&(nth, it)| Some((nth, asked[nth].moved_by(it)?)));
        let found = Found::FirstOutcomes {
            moved: sweeps.collect(),
            repeats,
            unsearched,
        };
        Ok((position, found))
    }

    /// The ledger refuses only the IDs that it remembers, so this also seeks those that it has
    /// forgotten, of either sender that can debit a transfer's account.
    fn check_unsent(
        &self,
        search: &mut Search,
        asked: &mut [Asked],
        trusts_dates: bool,
    ) -> Result<Vec<Repeat>, Damage> {
        let caller = search.caller;
        let doubt = Doubt::UntilPaid { trusts_dates };
        search.find(caller, doubt, asked.iter_mut().collect())?;
        self.find_other_senders(search, doubt, asked.iter_mut().collect())?;
        let uses = chains(asked).flat_map(judge::unsent).enumerate();
        Ok(uses.filter_map(|(nth, it)| Some((nth, it?))).collect())
    }

    /// Adds the uses by the other sender that can debit each transfer's account.
    fn find_other_senders(
        &self,
        search: &mut Search,
        doubt: Doubt,
        wanted: Vec<&mut Asked>,
    ) -> Result<(), Damage> {
        let caller = search.caller;
        // A hold closes only once, so the other sender's posts and voids do not matter.
        let unpaid = wanted.into_iter();
        let unpaid = unpaid.filter(|it| it.transfer.kind.closes().is_none() && !it.was_paid());
        let mut by_other = BTreeMap::<Caller, Vec<&mut Asked>>::new();
        for asked in unpaid {
            let (_, bank) = self.with_ledger(|it| it.bank_of(asked.transfer.debit));
            let other = match (caller, bank.map(Caller::Bank)) {
                (Caller::Operator, Some(bank)) => bank,
                (_, bank) if bank == Some(caller) => Caller::Operator,
                _ => continue,
            };
            by_other.entry(other).or_default().push(asked);
        }
        for (other, wanted) in by_other {
            search.find(other, doubt, wanted)?;
        }
        Ok(())
    }
}

/// A shorter loan of the same transfers.
fn reborrowed<'a, 'b>(asked: &'a mut [&mut Asked<'b>]) -> Vec<&'a mut Asked<'b>> {
    asked.iter_mut().map(|it| &mut **it).collect()
}

/// The transfers of a question that is answered at `position`, with no uses found yet.
fn asked_by(caller: Caller, question: &FirstOutcomes, position: Position) -> Vec<Asked<'_>> {
    let request = &question.request;
    let items = request.operations().zip(request.annexed_items()).zip(0..);
    let asked = items.map(|((operation, (_, annex)), nth)| Asked {
        caller,
        transfer: *operation.as_transfer().expect("it asks about transfers"),
        annex,
        last: match &question.stage {
            Stage::Logged(first, _) => *first + nth,
            Stage::Unsent { .. } => position + 1,
        },
        is_duplicate: matches!(&question.stage, Stage::Logged(_, it) if it[nth as usize] == Outcome::DuplicateId),
        uses: Vec::new(),
        is_in_doubt: false,
    });
    asked.collect()
}

/// A transfer that is not linked to any other is a chain of one.
fn chains<'a, 'b>(asked: &'a [Asked<'b>]) -> impl Iterator<Item = &'a [Asked<'b>]> {
    asked.split_inclusive(|it| !it.transfer.linked)
}
