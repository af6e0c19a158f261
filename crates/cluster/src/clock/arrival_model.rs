//! An exhaustive model of the rule in [`arrival`](super::arrival): one request, four replicas, and every
//! order in which clocks go wrong, are corrected and are read, with at most two wrong at a time.

use std::collections::BTreeSet;

const PRIMARY: usize = 0;
/// The replica that is a standby, if a [`Rule`] has one.
const STANDBY: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Clock {
    Right,
    /// The wall clock is behind. The replica's upper bound rests on other clocks, and so is right.
    Slow,
    /// The replica was suspended before the request was sent, and has not noticed.
    Stopped,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    clocks: [Clock; 4],
    /// The frontend's clock when it forwarded the request.
    carried: Option<Clock>,
    /// Each peer's clock when it answered the primary, after that.
    replies: [Option<Clock>; 4],
}

#[derive(Clone, Copy)]
struct Rule {
    /// How many replicas' readings are needed, the primary's among them.
    needed: usize,
    /// Whether the readings are upper bounds, and not wall clocks.
    reads_bounds: bool,
    counts_carried: bool,
    standby: Standby,
}

/// The promise is about the voters' clocks, so a standby's may be wrong beside two of them.
#[derive(Clone, Copy, PartialEq)]
enum Standby {
    Absent,
    Ignored,
    Counted,
}

impl Rule {
    /// Whether the request may be admitted now, with a timestamp from before it was sent.
    fn stamps_early(self, state: State, frontend: usize) -> bool {
        let is_low = |it| it == Clock::Stopped || it == Clock::Slow && !self.reads_bounds;
        let has_low_reading = |&peer: &usize| {
            let carried = state
                .carried
                .filter(|_| self.counts_carried && peer == frontend);
            carried.into_iter().chain(state.replies[peer]).any(is_low)
        };
        let counted = (1..4).filter(|&it| it != STANDBY || self.standby != Standby::Ignored);
        state.clocks[PRIMARY] == Clock::Stopped
            && 1 + counted.filter(has_low_reading).count() >= self.needed
    }

    fn is_safe(self) -> bool {
        let mut seen = BTreeSet::new();
        let start = State {
            clocks: [Clock::Right; 4],
            carried: None,
            replies: [None; 4],
        };
        (0..4).all(|frontend| {
            let mut unvisited = vec![start];
            while let Some(state) = unvisited.pop() {
                if self.stamps_early(state, frontend) {
                    return false;
                }
                let next = successors(self, state, frontend).into_iter();
                unvisited.extend(next.filter(|&it| seen.insert((frontend, it))));
            }
            true
        })
    }
}

fn successors(rule: Rule, state: State, frontend: usize) -> Vec<State> {
    let mut all = Vec::new();
    let mut add = |change: &dyn Fn(&mut State)| {
        let mut next = state;
        change(&mut next);
        all.push(next);
    };
    for replica in 0..4 {
        // A clock counts as right only once the primary's readings of it have grown too old to use.
        add(&|it| {
            it.clocks[replica] = Clock::Right;
            it.replies[replica].take_if(|_| !rule.reads_bounds);
        });
        add(&|it| it.clocks[replica] = Clock::Slow);
        match state.carried {
            None => add(&|it| it.clocks[replica] = Clock::Stopped),
            Some(_) => add(&|it| it.replies[replica] = Some(it.clocks[replica])),
        }
    }
    add(&|it| it.carried = it.carried.or(Some(it.clocks[frontend])));
    let voters = if rule.standby == Standby::Absent {
        4
    } else {
        STANDBY
    };
    let is_wrong = |it: &&Clock| **it != Clock::Right;
    all.retain(|it| it.clocks[..voters].iter().filter(is_wrong).count() <= 2);
    all
}

#[test]
fn three_upper_bounds_or_three_fresh_clocks_cover_an_arrival_and_nothing_less_does() {
    for (needed, reads_bounds, counts_carried, is_safe) in [
        (3, true, true, true),
        (3, false, false, true),
        (3, false, true, false),
        (2, true, true, false),
        (2, false, false, false),
    ] {
        let rule = Rule {
            needed,
            reads_bounds,
            counts_carried,
            standby: Standby::Absent,
        };
        assert_eq!(
            rule.is_safe(),
            is_safe,
            "{needed} {reads_bounds} {counts_carried}"
        );
    }
}

/// A standby in the primary's site would save holds a round trip, but the whole site can be suspended.
#[test]
fn a_standbys_upper_bound_cannot_stand_in_for_a_voters() {
    let rule = |standby| Rule {
        needed: 3,
        reads_bounds: true,
        counts_carried: true,
        standby,
    };
    assert!(rule(Standby::Ignored).is_safe());
    assert!(!rule(Standby::Counted).is_safe());
}
