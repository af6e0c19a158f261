//! Tells the operator, well in advance, of senders that are nearing their limit of undated IDs.

use mendlog_ledger::{Caller, UndatedIds};

/// How many senders a notice names.
const NAMED_SENDERS: usize = 5;

/// What to tell the operator, once a sender has used half of its limit.
pub(crate) fn undated_ids_notice(senders: &[UndatedIds]) -> Option<String> {
    let describe = |ids: &UndatedIds| {
        let sender = match ids.sender {
            Caller::Bank(bank) => format!("bank {}", bank.0),
            Caller::Operator => "the operator".to_owned(),
        };
        format!("{sender} has used {} of {}", ids.count, ids.limit)
    };
    let near = senders
        .iter()
        .filter(|ids| ids.count >= ids.limit.div_ceil(2));
    let named: Vec<String> = near.take(NAMED_SENDERS).map(describe).collect();
    (!named.is_empty()).then(|| {
        format!(
            "transfers with no date are refused at the limit of undated IDs, of which {}; have them sent with \
             version 7 IDs or with created_at, or use `mendlog limits set --undated-ids`",
            named.join(", ")
        )
    })
}
