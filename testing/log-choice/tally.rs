//! The checks of each start, and the count of their results.

use std::collections::BTreeMap;
use std::fmt;

use mendlog_vsr::{Choice, Doubt};

use crate::blocks::{Blocks, Log};
use crate::election::{Election, Origin};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Served,
    /// The view lacks an entry that a client was told of.
    Lost,
    /// The view has an entry that the copy wrote.
    Foreign,
    Waited,
    /// No view formed, although no disk is damaged, and none has ever been wrong.
    Stuck,
    /// No disk is damaged or has ever been a copy's, and yet the operator cannot end the wait.
    Trapped,
}

#[derive(Default)]
pub struct Tally {
    /// The starts that the guarantees cover: how many had each outcome, and the first that did.
    pub within: BTreeMap<Outcome, (u64, String)>,
    pub beyond: BTreeMap<Outcome, u64>,
}

impl Tally {
    /// Runs a view change of the real cluster, with an operator who ends a wait if the manual says to.
    pub fn check(&mut self, election: &Election, acknowledged: Log, is_mixed_up: bool) -> Choice {
        let mut choice = election.run(None);
        self.add(
            election,
            judge(election, &choice, acknowledged, is_mixed_up),
        );
        if let Choice::Doubt(doubt) = choice
            && election.is_within_bounds()
            && may_accept(election, doubt)
        {
            choice = election.run(doubt.acceptable);
            match judge(election, &choice, acknowledged, is_mixed_up) {
                Outcome::Served => {}
                Outcome::Waited => self.add(election, Outcome::Trapped),
                outcome => self.add(election, outcome),
            }
        }
        choice
    }

    /// How many starts beyond the bounds lost an entry or took the copy's.
    pub fn wrong_beyond(&self) -> u64 {
        let counts = [Outcome::Lost, Outcome::Foreign].map(|it| self.beyond.get(&it));
        counts.into_iter().flatten().sum()
    }

    fn add(&mut self, election: &Election, outcome: Outcome) {
        self.count(outcome, election.is_within_bounds(), || election.describe());
    }

    pub fn count(&mut self, outcome: Outcome, is_within: bool, describe: impl Fn() -> String) {
        if is_within {
            let entry = self.within.entry(outcome);
            entry.or_insert_with(|| (0, describe())).0 += 1;
        } else {
            *self.beyond.entry(outcome).or_default() += 1;
        }
    }
}

/// Whether the operator can truthfully answer the question that the status asks.
pub fn may_accept(election: &Election, doubt: Doubt) -> bool {
    doubt.acceptable.is_some()
        && election.count(Origin::Copy) == 0
        && (!doubt.is_bare_majority || election.count(Origin::Old) == 0)
}

fn judge(election: &Election, choice: &Choice, acknowledged: Log, is_mixed_up: bool) -> Outcome {
    if let Choice::Start { head, .. } = *choice {
        let log = Blocks::named(head);
        return if !election.blocks.includes(log, acknowledged) {
            Outcome::Lost
        } else if election.blocks.is_foreign(log) {
            Outcome::Foreign
        } else {
            Outcome::Served
        };
    }
    let has_lost_state = election.up.iter().any(|it| !it.trust_level.is_sound());
    let is_damaged = has_lost_state || election.destroyed.is_some();
    let has_way_out = matches!(choice, Choice::Doubt(doubt) if doubt.acceptable.is_some());
    let are_too_few = election.up.len() < election.quorums.cold_start();
    if is_damaged || are_too_few || election.count(Origin::Copy) > 0 {
        Outcome::Waited
    } else if election.count(Origin::Old) == 0 && !is_mixed_up {
        Outcome::Stuck
    } else if has_way_out {
        Outcome::Waited
    } else {
        Outcome::Trapped
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let counts = self.within.iter().map(|(outcome, it)| (outcome, it.0));
        let within: BTreeMap<_, _> = counts.collect();
        write!(f, "within the bounds {within:?}, beyond {:?}", self.beyond)
    }
}
