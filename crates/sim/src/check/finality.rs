//! Checks that an answer which lets a sender pay under a new ID is final: that transfer never runs later.
//!
//! It knows nothing of how the ledger achieves that. The model is asked about the transfer too, so a
//! breach is found even if the run ends before the transfer is sent again.

use std::collections::BTreeMap;

use mendlog_base::Position;
use mendlog_ledger::{Caller, Outcome, Transfer, TransferId};
use mendlog_state::{Entry, FirstUse, Repeat};

use super::model::Model;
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
        let frees_sender = |it: &&Repeat| {
            !matches!(
                it.1,
                FirstUse::Unknown | FirstUse::Provisional | FirstUse::Same(_, Outcome::Accepted)
            )
        };
        let indexes = repeats.iter().filter(frees_sender).map(|it| it.0);
        refused.extend(indexes.map(|it| &log[first.0 as usize - 1 + it]));
    }

    let mut paid = BTreeMap::<(Option<Caller>, TransferId), Vec<&Entry>>::new();
    for entry in log {
        if let Some((transfer, Outcome::Accepted)) = transfer_of(entry) {
            let payments = paid.entry((entry.sender(), transfer.id));
            payments.or_default().push(entry);
        }
    }
    for entry in refused {
        let (transfer, _) = transfer_of(entry).expect("only transfers are listed");
        let Some(sender) = entry.sender() else {
            continue;
        };
        if model.was_forgotten_by_older_rules(transfer.id, entry.position) {
            continue;
        }
        let payments = paid.get(&(Some(sender), transfer.id)).into_iter().flatten();
        let mut later = payments.filter(|it| it.position > entry.position);
        let again = later.find(|it| transfer_of(it).is_some_and(|it| it.0 == transfer));
        ensure!(
            again.is_none(),
            Guarantee::Once,
            "{entry:?} was finally refused, and then paid as {again:?}"
        );
        ensure!(
            model.refuses_for_ever(sender, transfer),
            Guarantee::Once,
            "{entry:?} was finally refused, and would be paid once the ID window has moved"
        );
    }
}

fn transfer_of(entry: &Entry) -> Option<(Transfer, Outcome)> {
    let (operation, outcome) = entry.result?;
    Some((operation.as_transfer()?.as_sent(), outcome))
}
