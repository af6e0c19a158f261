//! Checks that an answer which lets a sender pay under a new ID is final: that transfer never runs later,
//! whether its bank sends it or the operator does.
//!
//! It knows nothing of how the ledger achieves that. The model is asked about the transfer too, so a
//! breach is found even if the run ends before the transfer is sent again.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_ledger::{Operation, Outcome, Transfer, TransferId};
use mendlog_state::{Entry, Repeat};

use super::model::{Model, Owner, Sender};
use super::{Guarantee, ensure};

/// Checks every refusal in `log`. `answers` has the repeats that were given for the requests at some positions.
pub(super) fn check<'a>(
    model: &Model,
    log: &[Entry],
    answers: impl Iterator<Item = (Position, &'a [Repeat])>,
) {
    let mut refused = Vec::from_iter(log.iter().filter(|it| {
        transfer_of(it)
            .is_some_and(|(_, outcome)| outcome.is_final_refusal() && outcome != Outcome::TooOld)
    }));
    for (first, repeats) in answers {
        let indexes = repeats
            .iter()
            .filter(|it| it.1.frees_sender())
            .map(|it| it.0);
        refused.extend(indexes.map(|it| &log[first.0 as usize - 1 + it]));
    }

    let ids = refused.iter().filter_map(|it| Some(transfer_of(it)?.0.id));
    let mut paid: BTreeMap<TransferId, Vec<&Entry>> = ids.map(|id| (id, Vec::new())).collect();
    for entry in log {
        if let Some((transfer, Outcome::Accepted)) = transfer_of(entry)
            && let Some(payments) = paid.get_mut(&transfer.id)
        {
            payments.push(entry);
        }
    }
    // A loaded transfer that is refused does not use its ID.
    refused.retain(|it| !super::reads::is_loaded(it));
    for entry in refused {
        let (transfer, outcome) = transfer_of(entry).expect("only transfers are listed");
        let Some(sender) = sender_of(entry) else {
            continue;
        };
        let owner = model.owner_of(sender, transfer);
        let is_at_level_6 = model.was_at_level_6(entry.position);
        let is_for_another = owner != Owner::Sender(sender.0);
        let is_duplicate = outcome == Outcome::DuplicateId;
        if model.was_forgotten_by_older_rules(transfer.id, entry.position)
            || is_for_another && is_duplicate && !is_at_level_6
        {
            continue;
        }
        // From level 6 the date matters only if the transfer is named by it.
        let named = |it: Transfer| Transfer {
            created_at: it
                .created_at
                .filter(|_| transfer.named_by_date || !is_at_level_6),
            named_by_date: transfer.named_by_date,
            id_checked: false,
            ..it
        };
        let is_again = |payment: &&&Entry| {
            let (paid, _) = transfer_of(payment).expect("only transfers are listed");
            let has_same_owner = |payer: Sender| {
                model.owner_of(payer, paid) == owner
                    || payer.0 == sender.0 && !(is_for_another && is_duplicate)
            };
            payment.position > entry.position
                && named(paid) == named(transfer)
                && sender_of(payment).is_some_and(has_same_owner)
        };
        let again = paid.get(&transfer.id).into_iter().flatten().find(is_again);
        ensure!(
            again.is_none(),
            Guarantee::Once,
            "{entry:?} was finally refused, and then paid as {again:?}"
        );
        let payer = match owner {
            Owner::Sender(bank) => (bank, false),
            Owner::Account(_) => sender,
        };
        ensure!(
            model.refuses_for_ever(payer, named(transfer)),
            Guarantee::Once,
            "{entry:?} was finally refused, and would be paid once the ID window has moved, after {}",
            history_of(log, transfer.id)
        );
    }
}

/// A line for each entry with `id`, and for each opening of an account that they debit.
pub(super) fn history_of(log: &[Entry], id: TransferId) -> String {
    let uses = log
        .iter()
        .filter_map(transfer_of)
        .filter(|it| it.0.id == id);
    let debited = Vec::from_iter(uses.map(|it| it.0.debit));
    let line = |entry: &Entry| {
        let (operation, outcome) = entry.result?;
        let is_wanted = match operation {
            Operation::Account(it) => outcome == Outcome::Accepted && debited.contains(&it.id),
            Operation::Transfer(it) => it.id == id,
            Operation::Control(_) => operation.raises_level().is_some(),
        };
        let (position, sender) = (entry.position, sender_of(entry));
        is_wanted.then(|| format!("\n  {position} by {sender:?}: {outcome:?} for {operation:?}"))
    };
    log.iter().filter_map(line).collect()
}

fn sender_of(entry: &Entry) -> Option<Sender> {
    Some((entry.sender()?, entry.author.is_some()))
}

fn transfer_of(entry: &Entry) -> Option<(Transfer, Outcome)> {
    let (operation, outcome) = entry.result?;
    Some((operation.as_transfer()?.as_sent(), outcome))
}
