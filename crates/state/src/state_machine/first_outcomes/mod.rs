//! Answers [`Query::FirstOutcomes`](crate::Query): the one place that decides whether a transfer was
//! paid before.
//!
//! It finds the earlier uses of each ID through the caller's own [look-ups](super::lookup), so it can
//! reveal nothing that the caller could not ask for. `search` says where to look, and `judge` says
//! what the uses mean. `promise` keeps back whatever the ledger would not hold to.

mod judge;
mod later_holds;
mod promise;
mod search;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Caller, IdOwner, Outcome};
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
        let mut asked = self.asked_by(caller, question, position)?;
        let (_, unshared_through) = self.with_ledger(|it| it.unshared_through());
        let mut search = Search {
            state_machine: self,
            caller,
            may_wait: question.may_wait,
            since: Timestamp(0),
            unsearched: 0,
        };
        let mut repeats: Vec<Repeat> = match question.stage {
            Stage::Logged(_, ref outcomes) => {
                let is_unverifiable = |it: &&mut Asked| it.outcome == Some(Outcome::IdUnverifiable);
                let wanted = asked.iter_mut();
                let wanted = wanted.filter(|it| it.outcome.is_some_and(first_use::is_repeat));
                let (unverifiable, others) = wanted.partition(is_unverifiable);
                search.find_all(Doubt::UntilOwnerIsFound, others)?;
                search.find_all(Doubt::OnlyIfInUse, unverifiable)?;
                asked
                    .iter_mut()
                    .for_each(|it| it.drop_superseded(unshared_through));
                let uses = chains(&asked).flat_map(judge::logged).enumerate();
                let explained = uses.zip(outcomes);
                let explained = explained.filter(|it| first_use::is_repeat(*it.1));
                explained.map(|it| it.0).collect()
            }
            // The ledger refuses only the IDs that it remembers, so this also seeks those that it has forgotten.
            Stage::Unsent {
                trusts_dates,
                since,
            } => {
                search.since = since;
                let doubt = Doubt::UntilPaid { trusts_dates };
                search.find_all(doubt, asked.iter_mut().collect())?;
                asked
                    .iter_mut()
                    .for_each(|it| it.drop_superseded(unshared_through));
                let uses = chains(&asked).flat_map(judge::unsent).enumerate();
                uses.filter_map(|(nth, it)| Some((nth, it?))).collect()
            }
        };
        self.withhold_unless_final(position, question, &asked, &mut repeats, &mut search)?;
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

    /// The transfers of a question that is answered at `position`, with no uses found yet.
    fn asked_by<'a>(
        &self,
        caller: Caller,
        question: &'a FirstOutcomes,
        position: Position,
    ) -> Result<Vec<Asked<'a>>, Damage> {
        let request = &question.request;
        let items = request.operations().zip(request.annexed_items()).zip(0..);
        let mut asked = Vec::from_iter(items.map(|((operation, (_, annex)), nth)| {
            let (last, outcome) = match &question.stage {
                Stage::Logged(first, outcomes) => (*first + nth, outcomes.get(nth as usize)),
                Stage::Unsent { .. } => (position + 1, None),
            };
            Asked {
                caller,
                transfer: *operation.as_transfer().expect("it asks about transfers"),
                annex,
                owner: IdOwner::Sender(caller),
                last,
                outcome: outcome.copied(),
                uses: Vec::new(),
                is_in_doubt: false,
            }
        }));
        // Without TLS the operator is the only sender, and owns every ID.
        let is_shared = |it: &&mut Asked| {
            caller == Caller::Operator
                && request.author().is_some()
                && it.transfer.kind.closes().is_none()
                && it.outcome.is_none_or(first_use::is_repeat)
        };
        for asked in asked.iter_mut().filter(is_shared) {
            match self.owner_of_operators(position, asked) {
                Ok(owner) => asked.owner = owner,
                Err(damage) if question.may_wait => return Err(damage),
                Err(_) => asked.is_in_doubt = true,
            }
        }
        Ok(asked)
    }

    /// The owner of the ID of the operator's transfer. If that has been logged, it is the owner at that time, so
    /// that opening the debit account does not change the answer to a retry.
    fn owner_of_operators(&self, position: Position, asked: &Asked) -> Result<IdOwner, Damage> {
        let debit = asked.transfer.debit;
        let (_, (owner, was_debited_early)) = self.with_ledger(|ledger| {
            let owner = ledger.id_owner(Caller::Operator, Some(debit));
            (owner, ledger.was_debited_early(debit))
        });
        if let IdOwner::Sender(Caller::Bank(bank)) = owner
            && was_debited_early
            && asked.outcome.is_some()
            && !self.read(position, |it| it.is_in_feed(bank, asked.last))?
        {
            return Ok(IdOwner::Account(debit));
        }
        Ok(owner)
    }
}

/// A transfer that is not linked to any other is a chain of one.
fn chains<'a, 'b>(asked: &'a [Asked<'b>]) -> impl Iterator<Item = &'a [Asked<'b>]> {
    asked.split_inclusive(|it| !it.transfer.linked)
}
