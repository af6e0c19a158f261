//! Tells the operator, well in advance, of senders that are nearing their limit of undated IDs.

use mendlog_ledger::{Caller, UndatedIds};

/// How many senders a notice names.
const NAMED_SENDERS: usize = 5;

/// What to tell the operator, once a sender has used half of its limit.
pub(crate) fn undated_ids_notice(senders: &[UndatedIds]) -> Option<String> {
    let describe =
        |ids: &UndatedIds| format!("{} has used {} of {}", name(ids), ids.count, ids.limit);
    let near = senders
        .iter()
        .filter(|ids| ids.count >= ids.limit.div_ceil(2));
    let named: Vec<String> = near.take(NAMED_SENDERS).map(describe).collect();
    (!named.is_empty()).then(|| {
        format!(
            "transfers with random IDs are refused at the limit of undated IDs, of which {}; have them sent with \
             version 7 IDs, or from level 6 named by their dates, or use `mendlog limits set --undated-ids`",
            named.join(", ")
        )
    })
}

/// What to tell the operator of a ledger that could be raised to level 5, and has not been.
/// `is_window_held` says whether the ID window is waiting for that.
pub(crate) fn raise_notice(senders: &[UndatedIds], is_window_held: bool) -> Option<String> {
    let named = Vec::from_iter(senders.iter().filter(|it| it.has_dated_random).map(name));
    let held = is_window_held.then(|| {
        "the ID window is growing, so that no ID is forgotten before `mendlog level raise 5`"
            .to_owned()
    });
    let choice = (!named.is_empty()).then(|| {
        format!(
            "from level 5, random IDs with dates count toward the limit of undated IDs, and they have been sent by {}; \
             give each enough room with `mendlog limits set --undated-ids`",
            named.join(", ")
        )
    });
    held.into_iter()
        .chain(choice)
        .reduce(|a, b| format!("{a}; {b}"))
}

fn name(ids: &UndatedIds) -> String {
    match ids.sender {
        Caller::Bank(bank) => format!("bank {}", bank.0),
        Caller::Operator => "the operator".to_owned(),
    }
}
