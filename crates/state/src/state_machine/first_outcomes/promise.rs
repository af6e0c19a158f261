//! Decides what an answer may promise, whether or not the transfer has been logged.
//!
//! A refusal, a conflict or "never ran" lets the sender pay under a new ID. So it is given only if the ledger,
//! which refuses the transfer now, will do so for ever.

use mendlog_base::{Level, Position};
use mendlog_ledger::{Caller, IdOwner, Outcome};
use mendlog_store::Damage;

use super::chains;
use super::judge::Asked;
use crate::state_machine::protection::Protection;
use crate::{FirstOutcomes, FirstUse, Repeat, Stage, StateMachine};

impl StateMachine {
    /// Replaces each of `repeats` that would free its sender, unless that is safe.
    pub(super) fn withhold_unless_final(
        &self,
        position: Position,
        question: &FirstOutcomes,
        asked: &[Asked],
        repeats: &mut [Repeat],
    ) -> Result<(), Damage> {
        let mut rest = repeats;
        let mut end = 0;
        for chain in chains(asked) {
            end += chain.len();
            let told;
            (told, rest) = rest.split_at_mut(rest.partition_point(|it| it.0 < end));
            let frees_sender = |it: &Repeat| {
                !matches!(
                    it.1,
                    FirstUse::Unknown | FirstUse::Same(_, Outcome::Accepted)
                )
            };
            // A chain is sent whole or not at all, so before it is logged its members are judged together.
            let together = match question.stage {
                Stage::Logged(..) => 1,
                Stage::Unsent { .. } => chain.len(),
            };
            for told in told
                .chunks_mut(together)
                .filter(|it| it.iter().all(frees_sender))
            {
                let instead = match self.instead_of(told, position, question, asked) {
                    Err(_) if !question.may_wait => Some(FirstUse::Unknown),
                    decided => decided?,
                };
                told.iter_mut()
                    .for_each(|it| it.1 = instead.unwrap_or(it.1));
            }
        }
        Ok(())
    }

    /// What to say instead of `told`, if it is not final.
    fn instead_of(
        &self,
        told: &[Repeat],
        position: Position,
        question: &FirstOutcomes,
        asked: &[Asked],
    ) -> Result<Option<FirstUse>, Damage> {
        let nth = told[0].0;
        let is_provisional = match &question.stage {
            Stage::Logged(_, outcomes) if outcomes[nth] == Outcome::IdUnverifiable => {
                return Ok(Some(FirstUse::Unknown));
            }
            _ if self.stats().level < Level::V6 => false,
            Stage::Logged(..) => {
                let record = self.read(position, |it| it.record(asked[nth].last))?;
                record.is_provisional()
            }
            Stage::Unsent { .. } => {
                let has_author = question.request.author().is_some();
                let mut are_provisional = true;
                for asked in told.iter().map(|it| &asked[it.0]) {
                    are_provisional = are_provisional
                        && !asked.was_paid()
                        && self.protection(asked, has_author)? == Protection::ForNow;
                }
                are_provisional
            }
        };
        Ok(is_provisional.then_some(FirstUse::Provisional))
    }

    /// For how long the ledger would refuse a transfer, whichever sender of its ID sent it.
    fn protection(&self, asked: &Asked, has_author: bool) -> Result<Protection, Damage> {
        let transfer = asked.transfer;
        let of = |sender| Ok::<_, Damage>(self.protections(sender, &[transfer])?[0]);
        let is_shared =
            has_author && asked.caller == Caller::Operator && transfer.kind.closes().is_none();
        let shared_with = is_shared.then_some(transfer.debit);
        let (_, owner) = self.with_ledger(|it| it.id_owner(asked.caller, shared_with));
        let own = of(asked.caller)?;
        // Only the owner's IDs can refuse it for ever.
        Ok(match owner {
            IdOwner::Sender(owner) if owner == asked.caller => own,
            IdOwner::Sender(bank) => of(bank)?.max(own.min(Protection::ForNow)),
            IdOwner::Account(_) => own.min(Protection::ForNow),
        })
    }
}
