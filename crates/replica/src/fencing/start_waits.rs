//! The waits of a cold start, as the status words them.

use mendlog_base::{Head, ReplicaId};
use mendlog_ledger::StoreName;

use super::stores::Awaited;
use crate::message::Verdict;
use crate::{Decision, Wait, WaitKind};

/// The halt for a store that contradicts the log. `finders` are the members that have such a store.
pub(super) fn old_disks_wait(
    start: Head,
    answers: &[&[(String, Verdict)]],
    finders: Vec<ReplicaId>,
) -> Wait {
    let mut all = answers.iter().copied().flatten();
    let witness = all.find(|it| matches!(it.1, Verdict::Contradicts(_)));
    let mut store = witness.map_or("the archive", |it| &it.0).to_owned();
    if (1..answers.len()).contains(&finders.len()) {
        let finders = Vec::from_iter(finders.iter().map(|it| it.0));
        store += &format!(", as only members {finders:?} see it,");
    }
    let position = start.position;
    Wait {
        doubt: format!(
            "{store} was found to hold entries that the disks lack, and the disks end at position {position}; if they \
             are old copies, stop every replica, and start on the current disks, or keep those entries with `mendlog recover` or \
             `mendlog restore`; only if a copy of the cluster wrote them, stop the copy and every replica"
        ),
        decision: Decision {
            kind: WaitKind::OldDisks,
            subject: start.hash.to_string(),
        },
    }
}

/// The wait for the operator's word that the cluster has moved.
pub(super) fn move_wait(store: StoreName) -> Wait {
    Wait {
        doubt: format!(
            "the store {store} says that this cluster last ran on other machines, which may only be stopped or cut \
             off; if this is a copy, stop it, and give it an archive of its own"
        ),
        decision: Decision {
            kind: WaitKind::Move,
            subject: String::new(),
        },
    }
}

/// The wait for a store's answer.
pub(super) fn store_wait(store: &Awaited) -> Wait {
    let name = &store.name;
    let problem = store.problem();
    Wait {
        doubt: format!(
            "the whole cluster has started, and only its stores can show that its disks are not old or replaced, \
             but {name} {problem}"
        ),
        decision: Decision {
            kind: WaitKind::Store,
            subject: name.clone(),
        },
    }
}
