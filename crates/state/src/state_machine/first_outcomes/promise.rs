//! Decides what an answer may promise, whether or not the transfer has been logged.
//!
//! A refusal, a conflict or "never ran" lets the sender pay under a new ID. So it is given only if the search has
//! finished, and the ledger refuses that exact transfer for ever, whoever sends it.
//!
//! A post is the exception. Both banks and the operator may post one hold, each under any ID, so only the end of the
//! hold frees its payer. No answer about a post does, and a check calls no post refused while its hold is open.
//!
//! "Already posted" and "already released" are withheld if a [later hold](super::later_holds) may be meant.

use mendlog_base::{Level, Position};
use mendlog_ledger::{Caller, IdOwner, Outcome, TransferKind};
use mendlog_store::Damage;

use super::chains;
use super::judge::Asked;
use super::search::Search;
use crate::state_machine::protection::Protection;
use crate::{FirstOutcomes, FirstUse, Repeat, Stage, StateMachine};

impl StateMachine {
    /// Replaces each of `repeats` that would free its sender, unless that is safe. Each member of a chain is
    /// judged alone, since it could be sent again alone.
    pub(super) fn withhold_unless_final(
        &self,
        position: Position,
        question: &FirstOutcomes,
        asked: &[Asked],
        repeats: &mut [Repeat],
        search: &mut Search,
    ) -> Result<(), Damage> {
        for (nth, told) in repeats.iter_mut() {
            let asked = &asked[*nth];
            let verdict = match (*told, &question.stage) {
                (FirstUse::Same(first, Outcome::Accepted), _) => {
                    search.verdict_on_paid(asked, first)
                }
                _ if !told.frees_sender() => continue,
                (_, Stage::Logged(..)) => self.verdict_on_logged(position, asked, *told),
                (_, Stage::Unsent { .. }) => self.verdict_on_unsent(asked, *told),
            };
            *told = match verdict {
                Err(_) if !question.may_wait => FirstUse::Unknown,
                decided => decided?,
            };
        }
        if let Stage::Unsent { .. } = question.stage {
            let mut rest = repeats;
            let mut end = 0;
            for chain in chains(asked) {
                end += chain.len();
                let told;
                (told, rest) = rest.split_at_mut(rest.partition_point(|it| it.0 < end));
                agree_on_sending(asked, told);
            }
        }
        Ok(())
    }

    /// Logging a duplicate has made it final, unless its record says otherwise.
    fn verdict_on_logged(
        &self,
        position: Position,
        asked: &Asked,
        told: FirstUse,
    ) -> Result<FirstUse, Damage> {
        let instead = if asked.outcome == Some(Outcome::IdUnverifiable) {
            FirstUse::Unverifiable
        } else if self.stats().level >= Level::V6
            && (self.read(position, |it| it.record(asked.last))?).is_provisional()
        {
            FirstUse::Provisional
        } else {
            return Ok(told);
        };
        // Both of those say that it has not been paid, but it may have been in another chain.
        Ok(if asked.was_paid() {
            in_doubt(asked)
        } else {
            instead
        })
    }

    fn verdict_on_unsent(&self, asked: &Asked, told: FirstUse) -> Result<FirstUse, Damage> {
        let transfer = &asked.transfer;
        if let FirstUse::Same(position, outcome) = told
            && transfer.kind.closes().is_some()
        {
            let (_, deadline) = self.with_ledger(|it| it.deadline_for(transfer));
            let can_pay = deadline.is_some() && matches!(transfer.kind, TransferKind::Post { .. });
            return Ok(match can_pay {
                true => FirstUse::InDoubt(position, outcome),
                false => told,
            });
        }
        Ok(match self.protection(asked)? {
            Protection::ForEver => told,
            // Below level 6 no refusal is promised to last, and logging the transfer would not change that.
            Protection::ForNow if self.stats().level < Level::V6 => told,
            Protection::ForNow if !asked.was_paid() => FirstUse::Provisional,
            // To call this provisional would have it sent, and paid.
            Protection::ForNow | Protection::None => match told {
                FirstUse::Same(position, outcome) => FirstUse::InDoubt(position, outcome),
                _ => in_doubt(asked),
            },
        })
    }

    /// For how long the ledger would refuse a transfer, whichever sender of its ID sent it.
    fn protection(&self, asked: &Asked) -> Result<Protection, Damage> {
        let transfer = asked.transfer;
        let of = |sender| Ok::<_, Damage>(self.protections(sender, &[transfer])?[0]);
        let own = of(asked.caller)?;
        // Only the owner's IDs can refuse it for ever.
        Ok(match asked.owner {
            IdOwner::Sender(Caller::Operator) => own,
            IdOwner::Sender(bank) if bank == asked.caller => {
                let is_for_ever =
                    own == Protection::ForEver || self.is_reserved_by_operator(&transfer)?;
                if is_for_ever {
                    Protection::ForEver
                } else {
                    own
                }
            }
            IdOwner::Sender(bank) => of(bank)?.max(own.min(Protection::ForNow)),
            IdOwner::Account(_) => own.min(Protection::ForNow),
        })
    }
}

/// The answer that names the use which matters most, and promises nothing.
fn in_doubt(asked: &Asked) -> FirstUse {
    let named = asked.rival().or(asked.uses.first());
    named.map_or(FirstUse::Unknown, |it| {
        // A refusal here would say that this post was refused, and that its hold is open.
        let is_post = matches!(asked.transfer.kind, TransferKind::Post { .. });
        let would_mislead = is_post && !it.is_same && it.outcome != Outcome::Accepted;
        let outcome = if would_mislead {
            Outcome::DuplicateId
        } else {
            it.outcome
        };
        FirstUse::InDoubt(it.position, outcome)
    })
}

/// A provisional answer has the transfer sent, and a chain is sent whole. So if one listed member of a chain is
/// provisional, either all are, or none is.
fn agree_on_sending(asked: &[Asked], told: &mut [Repeat]) {
    if told.iter().all(|it| it.1 != FirstUse::Provisional) {
        return;
    }
    let is_sendable = |&(nth, it): &Repeat| {
        it == FirstUse::Provisional || it.frees_sender() && !asked[nth].was_paid()
    };
    let may_send = told.iter().all(is_sendable);
    for (nth, it) in told {
        if may_send {
            *it = FirstUse::Provisional;
        } else if *it == FirstUse::Provisional {
            *it = in_doubt(&asked[*nth]);
        }
    }
}
