//! Decides whether the repeat of an accepted post or void may be meant for a later hold.
//!
//! A post or void names its hold only by ID and accounts, and a random ID can be held again after the ID window.
//! "Already released" would then free a payer whose second hold is open, or has been posted.

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{Annex, Caller, IdOwner, Outcome, Transfer, TransferId, TransferKind};
use mendlog_store::Damage;

use super::judge::{Asked, Use};
use super::search::Search;
use crate::FirstUse;

impl Search<'_> {
    /// What to say of a transfer that was accepted at `first`.
    pub(super) fn verdict_on_paid(
        &mut self,
        asked: &Asked,
        first: Position,
    ) -> Result<FirstUse, Damage> {
        let paid = FirstUse::Same(first, Outcome::Accepted);
        let in_doubt = FirstUse::InDoubt(first, Outcome::Accepted);
        let closing = &asked.transfer;
        let Some(id) = closing.kind.closes() else {
            return Ok(paid);
        };
        let (_, (deadline, payer)) = (self.state_machine)
            .with_ledger(|it| (it.deadline_for(closing), it.bank_of(closing.debit)));
        if deadline.is_some() {
            return Ok(in_doubt);
        }
        // An ID with a date in it is too old to be held again once it is forgotten.
        let closed = asked.uses.iter().find(|it| it.position == first);
        let Some(closed) = closed.filter(|_| id.date().is_none()) else {
            return Ok(paid);
        };
        // A date from before a hold that has itself left the ID window can only mean the first one.
        let has_first_date =
            closing.created_at.is_some() && closing.created_at == closed.transfer.created_at;
        let is_hold = |it: &&Use| is_hold_for(it, closing);
        let mut verdict = paid;
        let placers = payer.map(Caller::Bank).into_iter();
        for placer in placers.chain([Caller::Operator]) {
            let mut hold = hold_of(asked, id, placer);
            let forgotten = self.find_remembered(placer, &mut hold)?;
            // While the ledger remembers a hold, no later one with its ID can have been forgotten.
            if let Some(times) = forgotten
                && !has_first_date
                && !hold.uses.iter().any(|it| is_hold(&it))
            {
                // The caller's bound is on the history of its own ID, and not on that of the hold's.
                let since = std::mem::replace(&mut self.since, Timestamp(0));
                let times = closed.time.max(*times.start())..=*times.end();
                let searched = self.find_throughout(placer, &mut [&mut hold], times);
                self.since = since;
                searched?;
            }
            if hold.uses.iter().rfind(is_hold).map(|it| it.position) > Some(first) {
                return Ok(in_doubt);
            }
            if hold.is_in_doubt {
                verdict = FirstUse::Unknown;
            }
        }
        Ok(verdict)
    }
}

/// A question about every use of the hold's `id` by `placer`, under any date, before the post or void in `closing`.
fn hold_of(closing: &Asked, id: TransferId, placer: Caller) -> Asked<'static> {
    Asked {
        caller: closing.caller,
        transfer: Transfer {
            id,
            kind: TransferKind::Immediate,
            created_at: None,
            named_by_date: false,
            ..closing.transfer
        },
        annex: Annex::NONE,
        owner: IdOwner::Sender(placer),
        last: closing.last,
        outcome: None,
        uses: Vec::new(),
        is_in_doubt: false,
    }
}

/// Whether `it` placed a hold between the accounts that `closing` names.
fn is_hold_for(it: &Use, closing: &Transfer) -> bool {
    let Transfer {
        kind,
        debit,
        credit,
        ..
    } = it.transfer;
    it.outcome == Outcome::Accepted
        && matches!(
            kind,
            TransferKind::Hold { .. } | TransferKind::FirmHold { .. }
        )
        && (debit, credit) == (closing.debit, closing.credit)
}
