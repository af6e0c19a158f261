//! Tells the operator, well in advance, when senders' undated IDs will be refused.

use std::time::Duration;

use mendlog_base::Timestamp;
use mendlog_ledger::{Caller, UndatedIds};

use super::id_room::{IdRoom, Shortage};

/// How many senders a notice names.
const NAMED_SENDERS: usize = 5;
/// The operator is told once the budget would run out within this time.
const FORECAST_NOTICE: Duration = Duration::from_secs(30 * 24 * 3600);

/// What to tell the operator of a ledger at `level`, 6 or above, whose IDs from below level 4 have not been checked.
pub(crate) fn early_ids_notice(level: mendlog_base::Level) -> String {
    format!(
        "transfers with version 7 IDs are refused until the history from below level 4 has been checked; run `mendlog level raise {level}`"
    )
}

const ADVICE: &str = "have payments sent with version 7 IDs, or named by their dates";

/// What to tell the operator, once a sender has used half of a limit of its own. `applies` is false
/// while the limit waits for the first archived epoch, as it does at level 5.
pub(crate) fn undated_ids_notice(senders: &[UndatedIds], applies: bool) -> Option<String> {
    let describe =
        |ids: &UndatedIds| format!("{} has used {} of {}", name(ids), ids.count, ids.limit);
    let near = senders
        .iter()
        .filter(|ids| ids.count >= ids.limit.div_ceil(2));
    let named: Vec<String> = near.take(NAMED_SENDERS).map(describe).collect();
    let when = match applies {
        true => "transfers with random IDs are refused",
        false => "once an epoch has been archived, transfers with random IDs will be refused",
    };
    (!named.is_empty()).then(|| {
        format!(
            "{when} at the limit of undated IDs, of which {}; {ADVICE}, or use `mendlog limits set --undated-ids`",
            named.join(", ")
        )
    })
}

/// What to tell the operator once half of the budget is used, or a hundredth and the rest would not
/// last long. The rate of a smaller part may be only that of one import.
pub(crate) fn budget_notice(room: &IdRoom, now: Timestamp) -> Option<String> {
    let (used, limit) = (room.budget.used, room.budget.limit);
    let left = room.budget.time_left(now);
    let is_soon = used >= limit / 100 && left.is_some_and(|it| it < FORECAST_NOTICE);
    if used == 0 || used < limit / 2 && !is_soon {
        return None;
    }
    let forecast = match left {
        _ if used >= limit => ", so transfers with random IDs are refused".to_owned(),
        Some(left) => format!(
            ", and at the recent rate will have no room in {}",
            rounded_down(left)
        ),
        None => String::new(),
    };
    let (bound, remedy) = match room.shortage {
        None => (
            "its budget allows beyond the banks' reserves",
            "use `mendlog limits set --default --total-undated-ids`",
        ),
        Some(Shortage::Memory) => ("this replica's memory holds", "add memory"),
        Some(Shortage::Disk) => ("this replica's disk holds", "make room on the disks"),
    };
    Some(format!(
        "the ledger keeps {used} undated IDs of the {limit} that {bound}{forecast}; {ADVICE}, or {remedy}"
    ))
}

fn rounded_down(span: Duration) -> String {
    match span.as_secs() / 60 {
        0..2 => "under 2 minutes".to_owned(),
        minutes @ 2..120 => format!("{minutes} minutes"),
        minutes @ 120..2880 => format!("{} hours", minutes / 60),
        minutes => format!("{} days", minutes / 1440),
    }
}

/// What to tell the operator before undated IDs begin to be refused as unverifiable. `is_everyone` says
/// that this will happen whoever sends them.
pub(crate) fn unverifiable_notice(senders: &[UndatedIds], is_everyone: bool) -> Option<String> {
    let affected = Vec::from_iter(senders.iter().filter(|it| it.will_be_unverifiable));
    // The operator may have paid for any bank.
    let who = if is_everyone || affected.first()?.sender == Caller::Operator {
        "every sender".to_owned()
    } else {
        Vec::from_iter(affected.into_iter().map(name)).join(", ")
    };
    Some(format!(
        "at level 6, once the ledger has forgotten random IDs from a lower level, it cannot tell whether an undated ID is \
         new, and refuses those of {who}; {ADVICE}, or see \"IDs from before level 6\" in docs/bank-controls.md"
    ))
}

fn name(ids: &UndatedIds) -> String {
    match ids.sender {
        Caller::Bank(bank) => format!("bank {}", bank.0),
        Caller::Operator => "the operator".to_owned(),
    }
}
